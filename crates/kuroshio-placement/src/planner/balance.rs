//! The balance of replicas and leaders among the nodes of the region.
//!
//! A replica or a leadership moves only if its new node then has clearly less load per core than the old one
//! had. Each move therefore lowers the larger of the two loads, and a steady load reaches a fixed point.

use kuroshio_catalog::{Record, ShardRecord};
use kuroshio_proto::{NodeId, ShardId, ShardOperation, ShardStatus};

use super::replicas::list_other_members;
use super::{NodeLoad, Planner};
use crate::hysteresis::Condition;

/// The highest ratio of the new node's load after a move to the old node's load before it.
const MAX_LOAD_RATIO: f64 = 0.85;

impl<'a> Planner<'a> {
    /// Returns whether moving `weights` from `source` to `target` improves the load that `select` picks.
    fn improves_balance(
        &self,
        source: NodeId,
        target: NodeId,
        weights: NodeLoad,
        select: fn(NodeLoad) -> f64,
    ) -> bool {
        let target_load = self.divide_by_cores(target, select(self.loads[&target]) + select(weights));
        target_load < MAX_LOAD_RATIO * self.divide_by_cores(source, select(self.loads[&source]))
            && !self.is_saturated(target)
    }

    /// Restarts the delays of the members of `shard`, whose load is about to change with a database's move.
    pub(super) fn defer_node_balance(&mut self, shard: ShardId) {
        for &node in &self.topology.shards[&shard].members {
            self.hysteresis.restart_condition(Condition::ReplicaSurplus(node));
            self.hysteresis.restart_condition(Condition::LeaderSurplus(node));
        }
    }

    /// Returns the other regions' shards that have reached their records, and have no change in this round.
    fn list_changeable_foreign_shards(&self) -> Vec<(&'a ShardRecord, &'a ShardStatus)> {
        let is_written = |id| {
            self.plan.records.iter().any(|record| matches!(record, Record::Shard(shard) if shard.id == id))
        };
        let statuses = self.observation.statuses.iter().filter(|(id, _)| id.get_region() != self.region);
        let shards = statuses.map(|(id, status)| (&self.topology.shards[id], status));
        shards.filter(|(shard, status)| shard.revision == status.revision && !is_written(shard.id)).collect()
    }

    /// Returns whether `node` can keep a replica of `shard` even if its reserve grows by the whole size.
    fn accepts_optional_replica(&self, node: NodeId, shard: ShardId) -> bool {
        self.observation.reports[&node].spare_bytes > 2 * self.sum_incoming_bytes(node, Some(shard))
            && !self.is_receiver_in_backoff(node)
    }

    /// Moves replicas off the nodes with the most load, or with no spare disk space.
    pub(super) fn balance_replicas(&mut self) {
        // No move leaves its new node with less than this. The bound spares a balanced region every search.
        let nodes = self.topology.iter_region_nodes(self.region).map(|node| node.spec.id);
        let target_loads = nodes
            .filter(|&node| self.is_available(node))
            .map(|node| self.divide_by_cores(node, self.loads[&node].replica_weight + 1.0));
        let min_target_load = target_loads.fold(f64::INFINITY, f64::min);
        let mut shards = [self.list_changeable_shards(), self.list_changeable_foreign_shards()].concat();
        // The size of a shard without a report is unknown.
        shards.retain(|(shard, _)| self.observation.get_shard_report(shard.id).is_some());
        for (shard, status) in shards {
            let weights = self.get_weights(shard.id);
            let mut sources: Vec<_> =
                shard.members.iter().copied().filter(|node| node.get_region() == self.region).collect();
            let get_load = |node| self.divide_by_cores(node, self.loads[&node].replica_weight);
            let (observation, is_local) = (self.observation, shard.id.get_region() == self.region);
            let is_full = |node| observation.is_node_full(node);
            // A full node gives one replica at a time, because that may free enough space.
            sources.retain(|&node| !is_full(node) || !self.departing_nodes.contains(&node));
            // The catch-up of a new member would prolong the move of a database, and its use of disk space.
            let may_balance = is_local && !observation.databases.moving_shards.contains(&shard.id);
            sources.retain(|&node| {
                is_full(node) || (may_balance && min_target_load < MAX_LOAD_RATIO * get_load(node))
            });
            sources.sort_by(|&a, &b| {
                get_load(b).total_cmp(&get_load(a)).then((a == status.leader).cmp(&(b == status.leader)))
            });
            for source in sources.into_iter().filter(|_| Self::is_fully_healthy(shard, status)) {
                let other_members = list_other_members(shard, Some(source));
                let Some(mut candidates) = self.find_candidates(shard, &other_members) else { continue };
                candidates.nodes.retain(|&target| {
                    is_full(source)
                        || (self.accepts_optional_replica(target, shard.id)
                            && self.improves_balance(source, target, weights, |load| load.replica_weight))
                });
                let condition = if is_full(source) {
                    Condition::FullNode(source)
                } else {
                    Condition::ReplicaSurplus(source)
                };
                let cost = self.compute_domain_cost(shard, source, &other_members);
                let preserves_domains =
                    candidates.cost.get_shared_domain_counts() <= cost.get_shared_domain_counts();
                if !candidates.nodes.is_empty()
                    && (candidates.cost <= cost || (is_full(source) && preserves_domains))
                    && self.hysteresis.confirm_condition(condition, self.config.balance_delay_ms)
                    && self.start_transfer(shard, status, Some(source), &candidates.nodes, 1)
                {
                    if is_full(source) {
                        self.departing_nodes.insert(source);
                        self.begin_receiver_backoff(source);
                        self.hysteresis.restart_condition(condition);
                    }
                    break;
                }
            }
        }
    }

    /// Returns whether the member `node` may become the leader of `shard`.
    pub(super) fn may_lead(&self, shard: &ShardRecord, node: NodeId) -> bool {
        node.get_region() == self.region
            && self.is_available(node)
            && !self.leads_other_hot_shard(node, shard.id)
    }

    pub(super) fn find_lightest_leader(
        &self,
        shard: ShardId,
        nodes: impl Iterator<Item = NodeId>,
    ) -> Option<NodeId> {
        let weight = self.get_weights(shard).leader_weight;
        let get_load = |node| self.divide_by_cores(node, self.loads[&node].leader_weight + weight);
        nodes.min_by(|&a, &b| get_load(a).total_cmp(&get_load(b)))
    }

    pub(super) fn set_preferred_leader(&mut self, shard: &ShardRecord, leader: NodeId) {
        self.set_members(shard, [vec![leader], list_other_members(shard, Some(leader))].concat());
    }

    /// Changes the preferred leader of shards whose node leads too much.
    pub(super) fn balance_leaders(&mut self) {
        for (shard, status) in self.list_changeable_shards() {
            let (source, weights) = (shard.members[0], self.get_weights(shard.id));
            let followers = shard.members[1..]
                .iter()
                .copied()
                .filter(|&node| self.may_lead(shard, node) && status.can_lead(node));
            if let Some(target) = self.find_lightest_leader(shard.id, followers)
                && !self.topology.hot_leaders.contains_key(&shard.id)
                && Self::is_fully_healthy(shard, status)
                && self.improves_balance(source, target, weights, |load| load.leader_weight)
                && self
                    .hysteresis
                    .confirm_condition(Condition::LeaderSurplus(source), self.config.balance_delay_ms)
            {
                self.set_preferred_leader(shard, target);
            }
        }
    }

    /// Gives each shard back to its preferred leader, which is in the home region.
    pub(super) fn return_leaderships(&mut self) {
        for (shard, status) in self.list_changeable_shards() {
            let (preferred, condition) = (shard.members[0], Condition::DisplacedLeader(shard.id));
            let delay_ms = match self.topology.is_hot_leader(status.leader) {
                true => self.config.interval_ms / 2,
                false => self.config.leader_delay_ms,
            };
            if status.leader != preferred
                && status.can_lead(preferred)
                && self.is_available(preferred)
                && self.hysteresis.confirm_condition(condition, delay_ms)
            {
                self.hysteresis.restart_condition(condition);
                self.plan.operations.push((shard.id, ShardOperation::TransferLeadership(preferred)));
            }
        }
    }
}
