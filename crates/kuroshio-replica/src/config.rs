//! The parameters of a replica.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use kuroshio_admission::DiskBudget;
use kuroshio_pipeline::PipelineConfig;
use kuroshio_proto::{DiskId, NodeId, ShardId};

use crate::SharedNodeSpeed;

/// The intervals and timeouts of the replication protocol. They affect availability, never safety.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timing {
    /// The longest configured round trip between two replicas.
    pub round_trip_us: u64,
    /// The interval between the leader's heartbeats.
    pub heartbeat_interval_us: u64,
    /// The time that a shard with nothing to do adds to that interval. It adds 1.5 times as much to the election timeout.
    pub quiescent_interval_us: u64,
    /// The time without a message from the leader after which the first follower campaigns.
    pub election_timeout_us: u64,
    /// The additional delay of each further follower, which avoids split votes.
    pub election_stagger_us: u64,
    /// The time without an acknowledgment after which a message is sent again.
    pub retransmit_timeout_us: u64,
    /// The time for which a follower waits for the predecessor of an append that arrived early.
    pub reorder_timeout_us: u64,
    /// The age of a job or an fsync at which the leader steps down.
    pub stall_timeout_us: u64,
    /// The time for which a recovering replica hears a leader before it asks to be readmitted as a learner.
    pub readmission_timeout_us: u64,
    /// The time without a reply after which the leader removes a member whose connection was reset, or any member
    /// while a voter is stopping.
    pub reset_member_timeout_us: u64,
    /// The same for a member in another region whose connection acknowledges no packet. A member whose log has stalled
    /// for this time is unhealthy, and is removed if a voter is stopping.
    pub stalled_member_timeout_us: u64,
    /// The same for any other member, also one that answers while its log has stalled.
    pub silent_member_timeout_us: u64,
}

impl Timing {
    /// Returns the timing of a shard whose replicas are at most `max_round_trip` apart.
    pub fn for_round_trip(max_round_trip: Duration) -> Self {
        let round_trip_us = max_round_trip.as_micros() as u64;
        Self {
            round_trip_us,
            heartbeat_interval_us: 75_000 + round_trip_us / 4,
            quiescent_interval_us: 2_000_000,
            election_timeout_us: 300_000 + 2 * round_trip_us,
            election_stagger_us: 40_000 + 3 * round_trip_us / 2,
            retransmit_timeout_us: 60_000 + 5 * round_trip_us / 4,
            reorder_timeout_us: 2_000 + round_trip_us / 8,
            stall_timeout_us: 1_000_000,
            readmission_timeout_us: 3_000_000 + 8 * round_trip_us,
            reset_member_timeout_us: 1_000_000,
            stalled_member_timeout_us: 3_000_000,
            silent_member_timeout_us: 10_000_000,
        }
    }

    /// Returns the most by which the timer clock advances between two inputs.
    pub(crate) fn get_max_step_us(&self) -> u64 {
        self.heartbeat_interval_us * 4 / 3
    }
}

/// The identity and the limits of a replica.
#[derive(Clone)]
pub struct ReplicaConfig {
    /// The shard.
    pub shard: ShardId,
    /// The node that hosts the replica.
    pub node: NodeId,
    /// The node's data directory.
    pub disk: DiskId,
    /// The space of that disk, which all replicas of the node share. By default it is unlimited.
    pub disk_budget: Arc<DiskBudget>,
    /// The speed of the node. By default it is never slow.
    pub node_speed: Arc<SharedNodeSpeed>,
    /// Requests a turn of the replica from any thread, once memory that it awaits is free. By default it does nothing.
    pub waker: Waker,
    /// The source of nonces, replica ids and timer jitter. It must differ at every `Replica::open`.
    pub seed: u64,
    /// The intervals and timeouts.
    pub timing: Timing,
    /// The parameters of the leader's pipeline.
    pub pipeline: PipelineConfig,
    /// The time for which committed entries accumulate before they are applied in one write. A busy shard waits
    /// four times as long.
    pub apply_interval_us: u64,
    /// The size of committed entries that starts an apply before that time has elapsed.
    pub apply_threshold_bytes: u64,
    /// The size by which that threshold grows while the store is fast. `max_apply_lag_bytes` then grows twice as much.
    /// `Replica::set_memory_shares` raises it if there is memory.
    pub max_apply_extension_bytes: u64,
    /// The size of committed, unapplied entries above which a follower withholds acknowledgments. It bounds
    /// the follower's memory and the work that precedes its first commit as a leader.
    pub max_apply_lag_bytes: u64,
    /// The interval between flushes of the store, each of which permits a truncation of the log.
    pub flush_interval_us: u64,
    /// The size of applied entries that starts a flush before `flush_interval_us` has elapsed.
    pub flush_threshold_bytes: u64,
    /// The size of applied entries that stay in memory for a follower that lags.
    pub entry_cache_bytes: u64,
    /// The size of log that is retained for an unreachable member, so that it needs no snapshot.
    pub log_retention_bytes: u64,
    /// The lag of a member above which it limits the rate of proposals. One that makes no progress loses the log once
    /// its lag, or the log of all shards of the node, exceeds this size.
    pub max_log_bytes: u64,
    /// The size of the requests that wait for the pipeline.
    pub max_request_queue_bytes: usize,
    /// The size of unacknowledged entries per follower.
    pub max_inflight_bytes: u64,
    /// The size of one message of a snapshot, or of old entries.
    pub snapshot_chunk_bytes: usize,
    /// The most that snapshots and old entries take of the node's bulk rate. Twice the growth of the log is added.
    pub max_snapshot_bytes_per_s: u64,
}

impl ReplicaConfig {
    /// Returns the defaults for a shard whose replicas are in one region.
    pub fn new(shard: ShardId, node: NodeId, disk: DiskId, seed: u64) -> Self {
        Self {
            shard,
            node,
            disk,
            disk_budget: Arc::default(),
            node_speed: Arc::default(),
            waker: Waker::noop().clone(),
            seed,
            timing: Timing::for_round_trip(Duration::ZERO),
            pipeline: PipelineConfig::default(),
            apply_interval_us: 250_000,
            apply_threshold_bytes: 4 << 20,
            max_apply_extension_bytes: 0,
            max_apply_lag_bytes: 16 << 20,
            flush_interval_us: 30_000_000,
            flush_threshold_bytes: 64 << 20,
            entry_cache_bytes: 16 << 20,
            log_retention_bytes: 256 << 20,
            max_log_bytes: 1 << 30,
            max_request_queue_bytes: 64 << 20,
            max_inflight_bytes: 16 << 20,
            snapshot_chunk_bytes: 256 << 10,
            max_snapshot_bytes_per_s: u64::MAX,
        }
    }
}
