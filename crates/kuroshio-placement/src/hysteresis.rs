//! The time for which each condition has held without interruption. The planner acts only on conditions that last,
//! and repeats a move with exponential backoff.

use std::collections::BTreeMap;

use kuroshio_catalog::Survive;
use kuroshio_proto::{DatabaseId, NodeId, Route, ShardId};

use crate::planner::Size;
use crate::status::{Subject, Task};

/// The bound on the growth of a move's backoff, as a power of two.
const MAX_BACKOFF_EXPONENT: u32 = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Condition {
    /// The node has no report.
    SilentNode(NodeId),
    /// Most nodes of the zone whose first node this is have no report.
    SilentZone(NodeId),
    /// The shard has never had a leader.
    UnfoundedShard(ShardId),
    /// The member of the shard is no voter, and has no spare disk space or does not reach the leader.
    StalledMember(ShardId, NodeId),
    /// The shard needs a transfer, and no leader has reported its size to this controller.
    UnreportedShard(ShardId),
    /// The shard's preferred leader is healthy and does not lead.
    DisplacedLeader(ShardId),
    /// A replica of the shard could be in a better failure domain.
    PoorSpread(ShardId),
    /// The node could give a replica to a less loaded one.
    ReplicaSurplus(NodeId),
    /// The node has no spare disk space, or is clearly fuller than the mean.
    FullNode(NodeId),
    /// The node could give a leadership to a less loaded one.
    LeaderSurplus(NodeId),
    /// The shard is hot for the cores of its leader, and is not recorded as such.
    HotShard(ShardId),
    /// The shard is recorded as hot, and is far below the threshold or below the shards that could replace it.
    ColdShard(ShardId),
    /// The database is hot or large, and shares its shard or could have larger nodes.
    DominantDatabase(DatabaseId),
    /// The shard could give databases to a less loaded one.
    DatabaseSurplus(ShardId),
    /// The shard has a report, and takes part in no move.
    SettledShard(ShardId),
    /// The shared shards that survive the region are too few for their load.
    RegionShardShortage,
    /// The database of the dedicated shard is neither hot nor large.
    IdleDedicatedShard(ShardId),
    /// A database could move to a shard with members in other regions, whose reports show their space.
    MoveAcrossRegions,
    /// The catalog's record of the region's space differs from the reports.
    OutdatedRegionSpace,
    /// The region has more shared shards than its nodes and its data need.
    ShardSurplus(Survive),
    /// The shard is vacant, and no record names it.
    EmptyShard(ShardId),
    /// The shard has committed the seal with this number.
    SealedShard(ShardId, u64),
    /// The task cannot proceed.
    Obstacle(Task, Subject),
}

/// What the planner repeats only with exponential backoff.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Attempt {
    /// A move of the database from the shard, where it is again after an abort.
    DatabaseMove(DatabaseId, ShardId),
    /// A transfer to the node, which could not hold an earlier replica.
    ReplicaTransfer(NodeId),
    /// The readmission of the node to the shard in place of its replacement.
    Readmission(ShardId, NodeId),
}

impl From<Route> for Attempt {
    fn from(route: Route) -> Self {
        Self::DatabaseMove(route.database, route.shard)
    }
}

#[derive(Debug, Default)]
pub(super) struct Hysteresis {
    now_ms: u64,
    /// The start times of the conditions that held in the previous round, and in this one so far.
    previous: BTreeMap<Condition, u64>,
    current: BTreeMap<Condition, u64>,
    move_backoffs: BTreeMap<Attempt, MoveBackoff>,
    /// The unfinished and recent transfers, by receiver and shard.
    transfers: BTreeMap<(NodeId, ShardId), TransferHistory>,
    /// For each target shard and database, its size and the time until which a report may omit that.
    incoming_databases: BTreeMap<(ShardId, DatabaseId), (Size, u64)>,
    /// The last reported size of each shard. The report of a new leader lacks it for up to an interval.
    pub shard_sizes: BTreeMap<ShardId, Size>,
}

#[derive(Debug, Default)]
struct TransferHistory {
    /// The time until which the receiver's report may omit the space of the replica.
    expiry_ms: u64,
    /// The time and the copied bytes from which the rate is measured.
    start: Option<(u64, u64)>,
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
        self.transfers.retain(|_, transfer| transfer.expiry_ms > now_ms);
        self.incoming_databases.retain(|_, (_, expiry_ms)| *expiry_ms > now_ms);
    }

    /// Records that `condition` holds, and returns whether it has held in every round for `delay_ms`.
    pub fn confirm_condition(&mut self, condition: Condition, delay_ms: u32) -> bool {
        let start_ms = self.previous.get(&condition).copied().unwrap_or(self.now_ms);
        self.current.insert(condition, start_ms);
        self.now_ms - start_ms >= delay_ms.into()
    }

    /// Records that `condition` has held since `start_ms`, before the first round.
    pub fn resume_condition(&mut self, condition: Condition, start_ms: u64) {
        self.current.insert(condition, start_ms);
    }

    /// Makes the next such `attempt` wait for `delay_ms`, which doubles with each one.
    pub fn record_move(&mut self, attempt: impl Into<Attempt>, delay_ms: u32) {
        let backoff = self.move_backoffs.entry(attempt.into()).or_default();
        backoff.end_ms =
            self.now_ms + (u64::from(delay_ms) << backoff.attempt_count.min(MAX_BACKOFF_EXPONENT));
        backoff.expiry_ms = backoff.end_ms + (u64::from(delay_ms) << MAX_BACKOFF_EXPONENT);
        backoff.attempt_count += 1;
    }

    /// Returns whether the backoff of `attempt` has ended.
    pub fn permits_move(&self, attempt: impl Into<Attempt>) -> bool {
        self.move_backoffs.get(&attempt.into()).is_none_or(|backoff| backoff.end_ms <= self.now_ms)
    }

    /// Records that `receiver` is copying `shard`, and remembers it for `retention_ms`.
    pub fn record_transfer(&mut self, receiver: NodeId, shard: ShardId, retention_ms: u32) {
        self.transfers.entry((receiver, shard)).or_default().expiry_ms =
            self.now_ms + u64::from(retention_ms);
    }

    /// Returns the mean bytes per second of a recorded transfer that has reached `copied_bytes`, once it has progressed.
    pub fn measure_transfer_rate(
        &mut self,
        receiver: NodeId,
        shard: ShardId,
        copied_bytes: u64,
    ) -> Option<u64> {
        let start = &mut self.transfers.get_mut(&(receiver, shard))?.start;
        start.take_if(|&mut (_, start_bytes)| start_bytes == 0 || copied_bytes < start_bytes);
        let &mut (start_ms, start_bytes) = start.get_or_insert((self.now_ms, copied_bytes));
        (1000 * (copied_bytes - start_bytes)).checked_div(self.now_ms - start_ms).filter(|&rate| rate > 0)
    }

    /// Iterates over the shards that `receiver` was recently copying.
    pub fn iter_recent_transfers(&self, receiver: NodeId) -> impl Iterator<Item = ShardId> {
        let transfers = self.transfers.range((receiver, ShardId(0))..=(receiver, ShardId(u32::MAX)));
        transfers.map(|(&(_, shard), _)| shard)
    }

    /// Records that a database of `size` is moving to `target`, and remembers it for `retention_ms`.
    pub fn record_incoming_database(&mut self, target: Route, size: Size, retention_ms: u32) {
        self.incoming_databases
            .insert((target.shard, target.database), (size, self.now_ms + u64::from(retention_ms)));
    }

    /// Iterates over the target shard and the size of each unfinished or recent move.
    pub fn iter_incoming_databases(&self) -> impl Iterator<Item = (ShardId, Size)> {
        self.incoming_databases.iter().map(|(&(shard, _), &(size, _))| (shard, size))
    }

    /// Returns whether the latest round observed `condition`.
    pub fn has_condition(&self, condition: Condition) -> bool {
        self.current.contains_key(&condition)
    }

    /// Returns whether the round before that observed `condition`.
    pub fn had_condition(&self, condition: Condition) -> bool {
        self.previous.contains_key(&condition)
    }

    /// Makes `condition` last for its whole delay again.
    pub fn restart_condition(&mut self, condition: Condition) {
        self.previous.remove(&condition);
        self.current.remove(&condition);
    }
}
