//! The transaction pipeline of a shard: everything that knows what a database is.
//!
//! ```text
//! admission > dedupe > sequencer > fetch > resolve > writer > (Raft) > output gate > replies
//!                                    ^        |                  |
//!                                    + overlay +                 +> Applier > state store
//! ```
//!
//! The leader runs a [`Pipeline`] for one epoch. It evaluates bundles against the results of earlier ones
//! that are not yet durable, and emits Raft entries that hold effects and outcomes. Every replica turns
//! committed entries into store writes with an [`Applier`]; followers never evaluate.
//!
//! The crate reads no clock, starts no thread and performs no blocking I/O on the caller's event loop. Work
//! that may block is handed to the caller as a [`PipelineJob`].

mod applier;
mod backup_leases;
mod bundle_writes;
mod commit_read;
mod config;
mod context;
mod coverage;
mod database;
mod database_copy;
mod disk_share;
mod encoded_entries;
mod evaluator;
mod export;
mod feed;
mod feed_retention;
mod fetch;
mod format;
mod gate;
mod history_writes;
mod id_hash;
mod inline_snapshot;
mod inspection;
mod job;
mod key_map;
mod maintenance;
mod memory_waiters;
mod metrics;
mod overlay;
mod pipeline;
mod quorum_time;
mod range_set;
mod read;
mod recent_ids;
mod record_limit;
mod record_upload;
mod request_cost;
mod request_export;
mod requests;
mod resolved_batch;
mod result_meter;
mod route_confirmation;
mod sequencer;
mod state_reader;
#[cfg(test)]
mod tests;
mod unapplied_index;
mod usage;
mod work;
mod write_set;
mod writer;

pub use applier::Applier;
pub use config::{BufferConfig, PipelineConfig};
pub use database_copy::DatabaseCopy;
pub use format::layout::decode_history_time_ms;
pub use inspection::{
    DatabaseDigest, compute_database_digest, find_written_value, has_tenant_database, list_move_statuses,
    list_request_sizes, list_stored_sizes, list_written_deadlines, measure_stored_databases,
};
pub use job::{PipelineJob, PipelineJobResult};
pub use metrics::PipelineMetrics;
pub use pipeline::Pipeline;
pub use quorum_time::{MAX_TIME_LEAD_MS, QuorumTime};
pub use route_confirmation::UnconfirmedAccess;
pub use state_reader::{CommittedView, ReadProgress, SnapshotRead};
pub use unapplied_index::UnappliedIndex;
pub use usage::{DatabaseLoad, DatabaseUsage};
