//! The balance of replicas and leaders among the nodes of the region.
//!
//! Disk space decides first: a node that is full, or clearly fuller than the mean, gives replicas to emptier ones. No other
//! move makes a node that full. For the load, a replica or a leadership moves only if its new node then has clearly less load per core than the old one
//! had. Each move therefore lowers the larger of the two loads, and a steady load reaches a fixed point.

use kuroshio_catalog::ShardRecord;
use kuroshio_proto::{NodeId, ShardId, ShardOperation, ShardStatus};

use super::replicas::list_other_members;
use super::space::FILL_TOLERANCE;
use super::{NodeLoad, Planner};
use crate::hysteresis::Condition;
use crate::status::{Subject, Task};

/// The least decrease of the larger of two fills for which a replica moves.
const MIN_FILL_GAIN: f64 = 0.01;
/// The excess of a node's fill over the mean from which the operator learns that it cannot be lowered.
const REPORTED_EXCESS_FILL: f64 = 0.11;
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
        let statuses = self.observation.statuses.iter().filter(|(id, _)| id.get_region() != self.region);
        let shards = statuses.map(|(id, status)| (&self.topology.shards[id], status));
        shards
            .filter(|(shard, status)| shard.revision == status.revision && !self.is_written(shard.id))
            .collect()
    }

    /// Returns the nodes that could take the replica of `shard` from `source` in an equally good failure domain. A full
    /// source accepts a more distant one.
    fn list_balance_targets(&self, shard: &ShardRecord, source: NodeId) -> Vec<NodeId> {
        let other_members = list_other_members(shard, Some(source));
        let cost = self.compute_domain_cost(shard, source, &other_members);
        let candidates = self.find_candidates(shard, &other_members).filter(|candidates| {
            candidates.cost <= cost
                || (self.observation.is_node_full(source)
                    && candidates.cost.get_shared_domain_counts() <= cost.get_shared_domain_counts())
        });
        let nodes = candidates.into_iter().flat_map(|candidates| candidates.nodes);
        nodes.filter(|&node| self.accepts_optional_replica(node, shard)).collect()
    }

    /// Returns the healthy shards of known size whose members this round may change. Unless that `is_urgent`, they are
    /// the region's own, and not growing: a shard gives no database away during a copy, and occupies both nodes.
    fn list_movable_shards(&self, is_urgent: bool) -> Vec<(&'a ShardRecord, &'a ShardStatus)> {
        let mut shards = self.list_changeable_shards();
        shards.retain(|(shard, _)| shard.id.get_region() == self.region);
        shards.extend(is_urgent.then(|| self.list_changeable_foreign_shards()).into_iter().flatten());
        shards.retain(|(shard, status)| {
            self.observation.get_shard_report(shard.id).is_some()
                && Self::is_fully_healthy(shard, status)
                && (is_urgent || !self.is_growing(shard))
        });
        shards
    }

    /// Returns the shards that `source` could give away, each with its targets, the most useful first.
    fn list_reliefs(&self, source: NodeId) -> Vec<(&'a ShardRecord, &'a ShardStatus, Vec<NodeId>)> {
        let (is_full, source_fill) = (self.observation.is_node_full(source), self.compute_fill(source, 0.0));
        let mut reliefs = Vec::new();
        for (shard, status) in self.list_movable_shards(is_full) {
            // The catch-up of a new member would prolong the move of a database, and its use of disk space.
            let is_moving = self.observation.databases.moving_shards.contains(&shard.id);
            if !shard.members.contains(&source) || (is_moving && !is_full) {
                continue;
            }
            let size_bytes = self.get_weights(shard.id).projected_bytes;
            let get_max_fill = |node| {
                self.compute_interim_fill(node, size_bytes).max(self.compute_fill(source, -size_bytes))
            };
            let mut targets = self.list_balance_targets(shard, source);
            targets.retain(|&node| is_full || get_max_fill(node) <= source_fill - MIN_FILL_GAIN);
            targets.sort_by(|&a, &b| {
                self.compute_interim_fill(a, size_bytes).total_cmp(&self.compute_interim_fill(b, size_bytes))
            });
            if let Some(&target) = targets.first() {
                reliefs.push((
                    if is_full { -size_bytes } else { get_max_fill(target) },
                    (shard, status, targets),
                ));
            }
        }
        reliefs.sort_by(|a, b| a.0.total_cmp(&b.0));
        reliefs.into_iter().map(|(_, relief)| relief).collect()
    }

    /// Moves a replica off each node that is full or clearly fuller than the mean, the fullest first.
    pub(super) fn balance_disks(&mut self) {
        let mut sources =
            Vec::from_iter(self.iter_available_nodes().map(|node| (self.compute_fill(node, 0.0), node)));
        sources.retain(|&(fill, node)| {
            self.observation.is_node_full(node) || fill > self.mean_fill + FILL_TOLERANCE
        });
        sources.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (fill, source) in sources {
            let (is_full, condition) = (self.observation.is_node_full(source), Condition::FullNode(source));
            // A full node gives one replica at a time, because that may free enough space.
            if is_full && self.departing_nodes.contains(&source) {
                continue;
            }
            let delay_ms = self.config.balance_delay_ms / if is_full { 1 } else { 4 };
            if !self.hysteresis.confirm_condition(condition, delay_ms) {
                continue;
            }
            let reliefs = self.list_reliefs(source);
            if reliefs.is_empty() && !self.departing_nodes.contains(&source) {
                self.unrelieved_nodes.insert(source);
                self.report_full_node(source, fill);
            }
            let mut reliefs = reliefs.into_iter();
            if reliefs
                .any(|(shard, status, targets)| self.start_transfer(shard, status, Some(source), &targets, 1))
            {
                self.departing_nodes.insert(source);
                if is_full {
                    self.begin_receiver_backoff(source);
                    self.hysteresis.restart_condition(condition);
                }
            }
        }
    }

    /// Reports that no replica can leave `node`, if it is full or its `fill` is far above the mean.
    fn report_full_node(&mut self, node: NodeId, fill: f64) {
        let shortfalls = self.topology.iter_node_shards(node).filter_map(|shard| {
            let other_members = list_other_members(shard, Some(node));
            let get_domain_counts =
                |node| self.compute_domain_cost(shard, node, &other_members).get_shared_domain_counts();
            let targets = self.iter_eligible_nodes(shard, &other_members);
            let targets = targets.filter(|&target| get_domain_counts(target) <= get_domain_counts(node));
            targets.map(|target| self.compute_replica_shortfall(target, shard.id)).min()
        });
        // A region in which each node has every shard has nothing to balance.
        let Some(shortfall_bytes) = shortfalls.max() else { return };
        let excess_bytes =
            ((fill - self.mean_fill - REPORTED_EXCESS_FILL) * self.get_usable_bytes(node)) as u64;
        if excess_bytes > 0 || self.observation.is_node_full(node) {
            let reason = "no node of its failure domain is empty enough for one of its replicas".into();
            let missing_bytes = if excess_bytes > 0 { excess_bytes } else { shortfall_bytes };
            self.report_obstacle(Task::Balance, Subject::Node(node), reason, missing_bytes);
        }
    }

    /// Moves replicas off the nodes with the most load.
    pub(super) fn balance_replicas(&mut self) {
        // No move leaves its new node with less than this. The bound spares a balanced region every search.
        let get_target_load =
            |node| (self.divide_by_cores(node, self.loads[&node].replica_weight + 1.0), node);
        let mut target_loads = Vec::from_iter(self.iter_available_nodes().map(get_target_load));
        target_loads.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut shards = self.list_movable_shards(false);
        shards.retain(|(shard, _)| !self.observation.databases.moving_shards.contains(&shard.id));
        for (shard, status) in shards {
            let weights = self.get_weights(shard.id);
            let get_load = |node| self.divide_by_cores(node, self.loads[&node].replica_weight);
            let mut sources = shard.members.clone();
            sources.retain(|&node| node.get_region() == self.region);
            sources.sort_by(|&a, &b| {
                get_load(b).total_cmp(&get_load(a)).then((a == status.leader).cmp(&(b == status.leader)))
            });
            for source in sources {
                let is_useful = |planner: &Self, &target: &NodeId| {
                    let zone = planner.zones[&target];
                    (zone == planner.zones[&source]
                        || shard.members.iter().all(|member| planner.zones[member] != zone))
                        && planner.improves_balance(source, target, weights, |load| load.replica_weight)
                        && planner.compute_interim_fill(target, weights.projected_bytes)
                            <= planner.mean_fill + FILL_TOLERANCE
                };
                let max_load =
                    MAX_LOAD_RATIO * self.divide_by_cores(source, self.loads[&source].replica_weight);
                let mut lighter_nodes = target_loads.iter().take_while(|&&(load, _)| load < max_load);
                if !lighter_nodes.any(|(_, node)| is_useful(self, node))
                    || !self
                        .hysteresis
                        .confirm_condition(Condition::ReplicaSurplus(source), self.config.balance_delay_ms)
                {
                    continue;
                }
                let mut targets = self.list_balance_targets(shard, source);
                targets.retain(|node| is_useful(self, node));
                if !targets.is_empty() && self.start_transfer(shard, status, Some(source), &targets, 1) {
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
