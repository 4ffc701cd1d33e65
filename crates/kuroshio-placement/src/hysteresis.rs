//! The time for which each condition has held without interruption. The planner acts only on conditions that last,
//! and repeats a move with exponential backoff.

use std::collections::BTreeMap;

use kuroshio_proto::{DatabaseId, NodeId, Route, ShardId};

/// The bound on the growth of a move's backoff, as a power of two.
const MAX_BACKOFF_EXPONENT: u32 = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Condition {
    /// The node has no report.
    SilentNode(NodeId),
    /// The shard has never had a leader.
    UnfoundedShard(ShardId),
    /// The shard's preferred leader is healthy and does not lead.
    DisplacedLeader(ShardId),
    /// A replica of the shard could be in a better failure domain.
    PoorSpread(ShardId),
    /// The node could give a replica to a less loaded one.
    ReplicaSurplus(NodeId),
    /// The node has no spare disk space, and another could take one of its replicas.
    FullNode(NodeId),
    /// The node could give a leadership to a less loaded one.
    LeaderSurplus(NodeId),
    /// The database is hot or large, and shares its shard.
    DominantDatabase(DatabaseId),
    /// The shard could give databases to a less loaded one.
    DatabaseSurplus(ShardId),
    /// The shard has a report, and takes part in no move.
    SettledShard(ShardId),
    /// The shared shards that survive the region are too few for their load.
    RegionShardShortage,
    /// The database of the dedicated shard is neither hot nor large.
    IdleDedicatedShard(ShardId),
}

#[derive(Debug, Default)]
pub(super) struct Hysteresis {
    now_ms: u64,
    /// The start times of the conditions that held in the previous round, and in this one so far.
    previous: BTreeMap<Condition, u64>,
    current: BTreeMap<Condition, u64>,
    /// The recent moves, by their source.
    move_backoffs: BTreeMap<(DatabaseId, ShardId), MoveBackoff>,
}

#[derive(Debug, Default)]
struct MoveBackoff {
    attempt_count: u32,
    end_ms: u64,
    /// The time at which a further attempt counts as the first.
    expiry_ms: u64,
}

impl Hysteresis {
    /// Removes the conditions that the round that ended did not observe.
    pub fn begin_round(&mut self, now_ms: u64) {
        (self.now_ms, self.previous) = (now_ms, std::mem::take(&mut self.current));
        self.move_backoffs.retain(|_, backoff| backoff.expiry_ms > now_ms);
    }

    /// Records that `condition` holds, and returns whether it has held in every round for `delay_ms`.
    pub fn confirm_condition(&mut self, condition: Condition, delay_ms: u32) -> bool {
        let start_ms = self.previous.get(&condition).copied().unwrap_or(self.now_ms);
        self.current.insert(condition, start_ms);
        self.now_ms - start_ms >= delay_ms.into()
    }

    /// Records a move from `route`. If the database is there again, as after an abort, the next move waits for
    /// `delay_ms`, which doubles with each attempt.
    pub fn record_move(&mut self, route: Route, delay_ms: u32) {
        let backoff = self.move_backoffs.entry((route.database, route.shard)).or_default();
        backoff.end_ms =
            self.now_ms + (u64::from(delay_ms) << backoff.attempt_count.min(MAX_BACKOFF_EXPONENT));
        backoff.expiry_ms = backoff.end_ms + (u64::from(delay_ms) << MAX_BACKOFF_EXPONENT);
        backoff.attempt_count += 1;
    }

    /// Returns whether the backoff of the moves from `route` has ended.
    pub fn permits_move(&self, route: Route) -> bool {
        self.move_backoffs
            .get(&(route.database, route.shard))
            .is_none_or(|backoff| backoff.end_ms <= self.now_ms)
    }

    /// Makes `condition` last for its whole delay again.
    pub fn restart_condition(&mut self, condition: Condition) {
        self.previous.remove(&condition);
        self.current.remove(&condition);
    }
}
