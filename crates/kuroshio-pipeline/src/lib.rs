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
//! committed entries into store writes with an [`Applier`](kuroshio_state::Applier); followers never evaluate.
//!
//! The crate reads no clock, starts no thread and performs no blocking I/O on the caller's event loop. Work
//! that may block is handed to the caller as a [`PipelineJob`].

mod backup_leases;
mod bundle_writes;
mod commit_read;
mod config;
mod context;
mod coverage;
mod database;
mod disk_share;
mod evaluator;
mod fetch;
mod gate;
mod id_hash;
mod job;
mod key_map;
mod maintenance;
mod memory_waiters;
mod metrics;
mod overlay;
mod pipeline;
mod quorum_time;
mod quorum_waits;
mod range_set;
mod recent_ids;
mod record_limit;
mod record_upload;
mod request_cost;
mod requests;
mod resolved_batch;
mod route_confirmation;
mod sequencer;
#[cfg(test)]
mod tests;
mod writer;

pub use config::{BufferConfig, PipelineConfig};
pub use job::{PipelineJob, PipelineJobResult};
pub use metrics::PipelineMetrics;
pub use pipeline::Pipeline;
pub use quorum_time::{MAX_TIME_LEAD_MS, QuorumTime};
pub use route_confirmation::UnconfirmedAccess;
