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
//! | `consensus`, `election`, `follower` | Steps Raft, and persists its state before messages depend on it |
//! | `leader`, `replication`, `transfer` | Runs the pipeline, replicates its entries, and ends the epoch |
//! | `failure_detector` | Adapts the timeouts to observed delays |
//! | `recovery` | Treats every start as a possible loss of acknowledged state |
//! | `outage`, `handover` | Removes dead members early, so that a recovery does not wait for them |
//! | `membership`, `reconfiguration`, `admission` | Changes the set of replicas |
//! | `catch_up`, `snapshot_sender`, `snapshot_receiver` | Brings a follower that lags up to date |
//! | `apply`, `startup` | Keeps the state store and the log consistent with each other |
//!
//! Messages may be lost, duplicated, reordered or malformed. Safety does not depend on any clock.

mod admission;
mod apply;
mod catch_up;
mod clock;
mod config;
mod consensus;
mod election;
mod entry_log;
mod failure_detector;
mod follower;
mod handover;
mod inspection;
mod job;
mod leader;
mod membership;
mod message;
mod outage;
mod outbox;
mod quiescence;
mod reconfiguration;
mod records;
mod recovery;
mod replica;
mod replication;
mod requests;
mod snapshot;
mod snapshot_receiver;
mod snapshot_sender;
mod startup;
mod status;
mod transfer;
mod write_queue;

pub use config::{ReplicaConfig, Timing};
pub use inspection::{EntryContent, decode_log_entry};
pub use job::{Job, JobKind, JobResult};
pub use message::should_open_replica;
pub use outbox::{MessagePriority, ReplicaOutput};
pub use replica::Replica;
pub use status::{ReplicaMetrics, ReplicaStatus, Role};
