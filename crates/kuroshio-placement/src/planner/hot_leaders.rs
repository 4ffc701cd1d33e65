//! The leaders of hot shards, whose nodes give up all work that another node can do.
//!
//! The catalog's record makes the other nodes choose another ingress, gateway and relay. The planner then moves the node's
//! other leaderships away, and the hot shard's own to its largest member. Nothing here copies data, so one interval of
//! evidence is enough.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kuroshio_catalog::{Record, ShardRecord, get_control_shard};
use kuroshio_proto::{NodeId, ShardId, ShardStatus};

use super::Planner;
use crate::hysteresis::Condition;
use crate::report::ShardReport;

/// The least ratio of a hot shard's cost per core of its leader to the region's other cost per core. In an evenly busy
/// region, no node can take over another's work.
const MIN_COST_RATIO: f64 = 2.0;
/// The factor by which a recorded shard's cost must fall below the threshold, or below that of a competitor.
const RETENTION_FACTOR: f64 = 2.0;
/// The available nodes of a region for each hot leader.
const NODES_PER_HOT_LEADER: usize = 3;

/// Returns whether one database was hot in the last interval. Moves divide the cost of many small ones.
fn has_hot_database(report: &ShardReport) -> bool {
    let smoothing_ratio = (report.cost / report.latest_cost).min(1.0);
    report.databases.iter().any(|load| load.cost >= smoothing_ratio)
}

/// Returns the first `max_count` of `candidates` that have different leaders.
fn select_distinct_leaders(
    candidates: impl Iterator<Item = (ShardId, NodeId)>,
    max_count: usize,
) -> BTreeMap<ShardId, NodeId> {
    let mut nodes = BTreeSet::new();
    candidates.filter(|&(_, leader)| nodes.insert(leader)).take(max_count).collect()
}

impl Planner<'_> {
    fn get_latest_cost(&self, shard: ShardId) -> f64 {
        self.observation.get_shard_report(shard).map_or(0.0, |report| report.latest_cost)
    }

    /// Records the hot shards of the region with their current leaders, the most costly first.
    pub(super) fn record_hot_leaders(&mut self) {
        let nodes: Vec<_> = self.iter_available_nodes().collect();
        let core_count: usize = nodes.iter().map(|&node| self.get_core_count(node)).sum();
        let shards: Vec<_> = self.topology.iter_region_shards(self.region).map(|shard| shard.id).collect();
        let total_cost: f64 = shards.iter().map(|&shard| self.get_latest_cost(shard)).sum();

        let (mut candidates, mut retained_leaders) = (Vec::new(), Vec::new());
        for shard in shards {
            let recorded_leader = self.topology.hot_leaders.get(&shard).copied();
            let leader =
                self.observation.statuses.get(&shard).map(|status| status.leader).or(recorded_leader);
            let Some(leader) = leader.filter(|leader| nodes.contains(leader)) else { continue };
            let cost = self.get_latest_cost(shard);
            let threshold = (MIN_COST_RATIO * (total_cost - cost) / core_count as f64).max(1.0);
            let factor = if recorded_leader.is_some() { RETENTION_FACTOR } else { 1.0 };
            let priority = factor * self.divide_by_cores(leader, cost);
            let is_hot = priority >= threshold
                && (recorded_leader.is_some()
                    || (self.observation.get_shard_report(shard).is_some_and(has_hot_database)
                        && self
                            .hysteresis
                            .confirm_condition(Condition::HotShard(shard), self.config.interval_ms)));
            candidates.extend(is_hot.then_some((priority, shard, leader)));
            retained_leaders.extend(recorded_leader.map(|_| (shard, leader)));
        }

        candidates.sort_by(|a, b| b.0.total_cmp(&a.0));
        let max_count = nodes.len() / NODES_PER_HOT_LEADER;
        let candidates = candidates.into_iter().map(|(_, shard, leader)| (shard, leader));
        let best_leaders = select_distinct_leaders(candidates.clone(), max_count);
        // The first report of a new leader covers only a part of its interval, so one low cost proves nothing.
        retained_leaders.retain(|&(shard, _)| {
            let is_hot = candidates.clone().any(|(other, _)| other == shard);
            let delay_ms = if is_hot { self.config.balance_delay_ms } else { self.config.leader_delay_ms };
            best_leaders.contains_key(&shard)
                || !self.hysteresis.confirm_condition(Condition::ColdShard(shard), delay_ms)
        });
        let leaders = select_distinct_leaders(retained_leaders.into_iter().chain(candidates), max_count);
        let recorded =
            self.topology.hot_leaders.iter().filter(|(shard, _)| shard.get_region() == self.region);
        if !recorded.eq(&leaders) {
            self.plan.records.push(Record::HotLeaders(self.region, leaders));
        }
    }

    /// Returns whether `node` is the hot leader of a shard other than `shard`.
    pub(super) fn leads_other_hot_shard(&self, node: NodeId, shard: ShardId) -> bool {
        self.topology.hot_leaders.iter().any(|(&other, &leader)| leader == node && other != shard)
    }

    /// Changes the preferred leaders of the hot shards, and of the other shards of their nodes. The control shard keeps its
    /// leader, because a new controller starts all delays and backoffs again, also those of repairs.
    pub(super) fn separate_hot_leaders(&mut self) {
        for (shard, status) in self.list_changeable_shards() {
            if Self::is_fully_healthy(shard, status)
                && shard.id != get_control_shard(self.region)
                && let Some(leader) = self.choose_separate_leader(shard, status)
                && leader != shard.members[0]
            {
                self.set_preferred_leader(shard, leader);
            }
        }
    }

    fn choose_separate_leader(&self, shard: &ShardRecord, status: &ShardStatus) -> Option<NodeId> {
        let candidates = shard
            .members
            .iter()
            .copied()
            .filter(|&node| self.may_lead(shard, node) && !status.slow_nodes.contains(&node));
        if self.topology.hot_leaders.contains_key(&shard.id) {
            // After a failover the new leader stays, because a transfer would empty the caches once more.
            let get_rank = |&node: &NodeId| (Reverse(self.get_core_count(node)), node != status.leader);
            candidates.min_by_key(get_rank)
        } else if self.topology.is_hot_leader(shard.members[0]) {
            self.find_lightest_leader(shard.id, candidates)
        } else {
            None
        }
    }
}
