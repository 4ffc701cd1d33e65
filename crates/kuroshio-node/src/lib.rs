//! The server process. It owns the clocks, threads, sockets and files, and hosts the sans-I/O `kuroshio-core`:
//!
//! ```text
//! gateway --ClusterClient--> core <--messages--> transport
//!                              |
//!                     one task per shard replica --> log writer (group commit)
//!                              `--> blocking jobs: evaluation, apply, flush, snapshots --> RocksDB
//! ```
//!
//! The core has no task of its own: whichever task has an input calls it (`dispatch`). With one worker thread, a
//! request therefore crosses a node without waking another thread.

mod activity;
mod admin;
mod admin_token_list;
mod capacity;
mod catalog_file;
mod clock;
mod cluster_version;
mod config;
mod conflicting_histories;
mod control;
mod cpu_time;
mod credentials;
mod data_directory;
mod database_ranking;
mod database_usage;
mod dispatch;
mod faults;
mod file_sync;
pub mod files;
mod forced_recovery;
mod inspector;
mod job_pool;
mod load_meter;
mod log_output;
mod loop_threads;
mod maintenance;
mod memory;
mod metrics;
mod metrics_latency;
mod migration;
mod node;
mod partitions;
mod placement_status;
mod scan_monitor;
mod scheduling;
mod server;
mod shard_task;
mod shutdown;
mod slow_nodes;
mod status;
mod status_survey;
mod store;
mod tick;
mod watchdog;
mod watermark_files;

pub use capacity::DatabaseSize;
pub use config::*;
pub use credentials::CredentialsDigest;
pub use data_directory::{DataDirectory, DiskOwner};
pub use database_ranking::{DatabaseRanking, LatencyPercentiles, MAX_RANKING_LENGTH, RankedDatabase};
pub use faults::{Faults, Stage};
pub use forced_recovery::{ForcedRecovery, INSPECTION_MESSAGE, NodeProofKey};
pub use kuroshio_gateway::{FORCE_RECOVERY_PATH, NODE_NONCE_HEADER, NODE_PROOF_HEADER};
pub use kuroshio_replica::{MissingEvidence, OVERRIDE_LIFETIME};
pub use log_output::{flush_before_exit, start_log_output};
pub use memory::{must_release_memory, set_memory_limit};
pub use migration::migrate_directories;
pub use placement_status::{ObstacleReport, TransferReport};
pub use server::run_node;
pub use shutdown::listen_for_stop_signal;
pub use status::*;
