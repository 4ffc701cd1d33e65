//! Backup, restore and import, as clients of a running cluster. `docs/operating/backup.md` is the manual.
//!
//! A backup holds one database or all. For each it has a scan whose pages see different sequence numbers, and the change feed
//! from before the first page.
//! A change holds the resulting value, so replaying the feed over the pages gives the exact state at any sequence
//! number from that of the newest page on. Restore and import write into a database that serves no other client
//! until they have finished.

mod backup;
mod binding_history;
mod bundle_sender;
mod chain;
mod connection;
mod deletion;
mod directory;
mod feed_object;
mod import;
mod late_pass;
mod load;
mod location;
mod manifest;
mod object;
mod reader;
mod receipt;
mod record;
mod restore;
mod restore_all;
mod restore_group;
mod restore_queue;
mod selection;
mod settings;
mod skipped_sequences;
mod snapshot;
mod snapshot_memory;
mod sole_source;
mod stall;
#[cfg(test)]
mod tests;
mod tokens;
mod upload_limiter;

pub use backup::Backup;
pub use chain::{Chain, ObjectSeries, Point};
pub use connection::{Connection, FAILOVER_DELAY};
pub use import::{AcceptedLoss, ImportSource, ImportSummary, import_database};
pub use location::Location;
pub use manifest::{Manifest, Scope};
pub use restore::RestorePoint;
pub use restore_all::RestoreSummary;
pub use restore_group::Restorer;
pub use tokens::KeptTokens;

/// The HTTP client takes its cryptography from the process-wide default.
#[allow(deprecated, reason = "ring has no post-quantum key exchange; the other algorithms are current")]
fn install_crypto_provider() {
    // An error means that one is installed already.
    _ = rustls::crypto::ring::default_provider().install_default();
}
