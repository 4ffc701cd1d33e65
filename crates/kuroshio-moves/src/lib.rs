//! Transfers a database from one shard to another while it commits.
//!
//! The catalog numbers the moves and records their results, and the pipelines of the two shards perform each step. This
//! crate orders those steps and streams the data. It reaches shards and clocks only through `ClusterClient`.

mod driver;
mod transfer;

pub use driver::{BlockedMove, MoveConfig, MoveDriver, MoveMetrics};
