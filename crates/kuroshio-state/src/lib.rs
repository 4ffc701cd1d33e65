//! The committed state of a shard's databases: its stored formats, the [`Applier`] that writes it, and the readers that
//! leaders, followers and read replicas share.
//!
//! The crate evaluates no bundle, reads no clock and starts no thread. The pipeline uses its modules; all other crates use
//! only the names at its root.

#![expect(missing_docs, reason = "the modules expose their fields and accessors to the pipeline alone")]

mod applier;
pub mod buffer_export;
mod database_copy;
pub mod encoded_entries;
pub mod export;
pub mod feed;
pub mod feed_retention;
pub mod format;
pub mod history_writes;
pub mod inline_snapshot;
mod inspection;
pub mod maintenance_times;
mod move_steps;
pub mod partitioned_snapshot;
pub mod read;
pub mod request_export;
pub mod result_meter;
pub mod state_reader;
mod unapplied_index;
mod usage;
pub mod work;
mod write_set;

pub use applier::Applier;
pub use database_copy::DatabaseCopy;
pub use format::layout::decode_history_time_ms;
pub use inspection::{
    DatabaseDigest, compute_database_digest, find_written_value, has_tenant_database, list_move_statuses,
    list_request_sizes, list_stored_sizes, list_written_deadlines, measure_stored_databases,
};
pub use partitioned_snapshot::ShardBaseCache;
pub use state_reader::{CommittedView, ReadProgress, SnapshotRead};
pub use unapplied_index::UnappliedIndex;
pub use usage::{DatabaseLoad, DatabaseUsage};
