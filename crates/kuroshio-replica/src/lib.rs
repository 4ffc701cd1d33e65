//! One replica of a shard, as a deterministic state machine without I/O.
//!
//! The host passes requests, messages, fsync completions and job results to a [`Replica`], calls
//! [`Replica::poll_outputs`] once per loop iteration, and performs the returned [`ReplicaOutput`]s.
//!
//! The `raft` crate decides votes, log matching and the commit index. This crate owns all timers, the wire
//! format, flow control, snapshots, membership and the restart rule:
//!
//! | Module | Responsibility |
//! |---|---|
//! | `role`, `context` | The roles and their transitions; the state that every role can reach |
//! | `leader` | Runs the pipeline, replicates its entries, changes the membership, and detects its own stall |
//! | `follower` | Reorders and acknowledges a leader's appends |
//! | `replica::{consensus, election, transitions}` | Steps Raft, and persists its state before messages depend on it |
//! | `replica::recovery`, `watermark` | Treats every start as a possible loss of acknowledged state |
//! | `replica::lifecycle`, `membership` | Joins and leaves the shard |
//! | `replica::{apply, flush, truncation, startup}` | Keeps the state store and the log consistent with each other |
//! | `failure_detector`, `liveness` | Adapts the timeouts to observed delays; tells a failed peer from a busy one |
//! | `outage`, `replica::handover` | Removes dead members early, so that a recovery does not wait for them |
//! | `snapshot_source`, `snapshot_download`, `replica::snapshot_receiver`, `throttle` | Brings a follower that lags up to date |
//!
//! Messages may be lost, duplicated, reordered or malformed. Safety does not depend on any clock.

mod clock;
mod config;
mod context;
mod entry_log;
mod entry_space;
mod failure_detector;
mod follower;
mod inspection;
mod job;
mod leader;
mod liveness;
mod log_rate;
mod membership;
mod message;
mod node_speed;
mod outage;
mod outbox;
mod records;
mod replica;
mod role;
mod snapshot;
mod snapshot_download;
mod snapshot_source;
mod snapshot_writer;
mod store;
mod term_gaps;
mod throttle;
mod watermark;
mod write_queue;

pub use config::{ReplicaConfig, Timing};
pub use inspection::{EntryContent, decode_log_entry};
pub use job::{Job, JobKind, JobResult};
pub use message::{OpeningCause, OutgoingMessage, get_opening_cause};
pub use node_speed::{NodeSpeed, SharedNodeSpeed, Slowness};
pub use outbox::{MessagePriority, ReplicaOutput};
pub use replica::{MissingEvidence, OVERRIDE_LIFETIME, Replica, ReplicaMetrics, ReplicaStatus, Role};
pub use term_gaps::put_term_gap;
pub use watermark::{CatalogView, Placement, RemoteWatermarkPolicy, Watermark};
