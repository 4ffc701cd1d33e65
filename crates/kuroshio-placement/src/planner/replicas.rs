//! The choice of nodes for replicas: for repair, for draining, for new shards and for a better spread.
//!
//! The failure domain always decides first, and the load only among nodes of an equally good domain.

use std::collections::BTreeSet;

use kuroshio_catalog::{
    REPLICA_COUNT, ShardRecord, ShardState, Survive, count_control_replicas, get_control_shard,
};
use kuroshio_proto::{NodeId, ShardId, ShardStatus};

use super::Planner;
use crate::hysteresis::{Attempt, Condition};

/// The transfers for repairs and drains that a node leads, and that it receives, at the same time. More would share the same
/// rate, and only delay the first to end.
pub(super) const MAX_REPAIR_TRANSFER_COUNT: usize = 3;

/// A node's disk reserve grows with its data, by up to about this much.
const MAX_RESERVE_GROWTH_BYTES: u64 = 4 << 30;
/// The space for the log of a replica that moves only to be nearer.
const LOG_MARGIN_BYTES: u64 = 256 << 20;
/// The first backoff of the transfers to a node that could not hold a replica, in balance delays.
const RECEIVER_BACKOFF_DELAY_COUNT: u32 = 10;

/// How poorly a node complements the other members of a shard. Lower is better.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct DomainCost {
    same_region_count: usize,
    same_zone_count: usize,
    is_remote: bool,
    home_rtt_us: u64,
}

impl DomainCost {
    /// Returns the part that concerns failure domains, without the distance.
    pub fn get_shared_domain_counts(self) -> (usize, usize) {
        (self.same_region_count, self.same_zone_count)
    }
}

/// The nodes in the best available failure domain for a replica, least loaded first.
pub(super) struct Candidates {
    pub cost: DomainCost,
    pub nodes: Vec<NodeId>,
}

/// A snapshot that is under way or planned.
pub(super) struct Transfer {
    pub shard: ShardId,
    pub leader: NodeId,
    pub receiver: NodeId,
}

impl Planner<'_> {
    fn iter_incoming_shards(&self, node: NodeId) -> impl Iterator<Item = ShardId> {
        self.transfers.iter().filter(move |transfer| transfer.receiver == node).map(|transfer| transfer.shard)
    }

    pub(super) fn record_shard_sizes(&mut self) {
        let sizes_bytes = &mut self.hysteresis.shard_sizes_bytes;
        sizes_bytes.retain(|shard, _| self.topology.shards.contains_key(shard));
        for &shard in self.observation.statuses.keys() {
            sizes_bytes
                .extend(self.observation.get_shard_report(shard).map(|report| (shard, report.size_bytes)));
        }
    }

    /// Returns whether a transfer of `shard` must wait for the report of its size. The wait is bounded, so that a leader
    /// that cannot report prevents no repair.
    fn awaits_size_report(&mut self, shard: ShardId) -> bool {
        let delay_ms = u32::try_from(self.get_transfer_retention_ms()).unwrap_or(u32::MAX);
        !self.hysteresis.shard_sizes_bytes.contains_key(&shard)
            && !self.hysteresis.confirm_condition(Condition::UnreportedShard(shard), delay_ms)
    }

    /// Returns the size of `shard`, and of the other replicas and the databases whose space the report of `node` may omit.
    pub(super) fn sum_incoming_bytes(&self, node: NodeId, shard: Option<ShardId>) -> u64 {
        let shards = self.iter_incoming_shards(node).chain(self.hysteresis.iter_recent_transfers(node));
        let shards = BTreeSet::from_iter(shards.chain(shard)).into_iter();
        let sizes_bytes = shards.filter_map(|shard| self.hysteresis.shard_sizes_bytes.get(&shard));
        sizes_bytes.chain(self.move_bytes.get(&node)).sum()
    }

    /// Makes `node` the last choice for replicas, and no choice for balance, during a backoff.
    pub(super) fn begin_receiver_backoff(&mut self, node: NodeId) {
        if !self.is_receiver_in_backoff(node) {
            let delay_ms = self.config.balance_delay_ms.saturating_mul(RECEIVER_BACKOFF_DELAY_COUNT);
            self.hysteresis.record_move(Attempt::ReplicaTransfer(node), delay_ms);
        }
    }

    pub(super) fn is_receiver_in_backoff(&self, node: NodeId) -> bool {
        !self.hysteresis.permits_move(Attempt::ReplicaTransfer(node))
    }

    fn count_led_transfers(&self, leader: NodeId) -> usize {
        self.transfers.iter().filter(|transfer| transfer.leader == leader).count()
    }

    pub(super) fn compute_domain_cost(
        &self,
        shard: &ShardRecord,
        node: NodeId,
        other_members: &[NodeId],
    ) -> DomainCost {
        let home = shard.id.get_region();
        let get_spec = |node: NodeId| &self.topology.nodes[&node].spec;
        let same_region = || other_members.iter().filter(|other| other.get_region() == node.get_region());
        DomainCost {
            same_region_count: same_region().count(),
            same_zone_count: same_region()
                .filter(|&&other| get_spec(other).shares_domain(get_spec(node), Survive::Zone))
                .count(),
            is_remote: node.get_region() != home,
            home_rtt_us: (self.topology.get_rtt_ms(home, node.get_region()) * 1000.0) as u64,
        }
    }

    /// Returns the nodes that could join `other_members` in `shard`. One member is in the home region, unless
    /// the shard is adopted.
    pub(super) fn find_candidates(
        &self,
        shard: &ShardRecord,
        other_members: &[NodeId],
    ) -> Option<Candidates> {
        let home = shard.id.get_region();
        let allows_other_region = shard.spans_regions()
            && (home != self.region || other_members.iter().any(|node| node.get_region() == home));
        let eligible_nodes = self.observation.reports.iter().filter(|&(&node, report)| {
            let incoming_bytes = self.sum_incoming_bytes(node, Some(shard.id));
            (allows_other_region || node.get_region() == home)
                && report.spare_bytes > incoming_bytes + incoming_bytes.min(MAX_RESERVE_GROWTH_BYTES)
                && !shard.members.contains(&node)
                && !other_members.contains(&node)
                && self.is_available(node)
        });
        let costs: Vec<_> = eligible_nodes
            .map(|(&node, _)| (self.compute_domain_cost(shard, node, other_members), node))
            .collect();
        let (cost, _) = *costs.iter().min()?;
        let weight = self.get_weights(shard.id).replica_weight;
        let get_load = |node| self.divide_by_cores(node, self.loads[&node].replica_weight + weight);
        let mut nodes: Vec<_> =
            costs.iter().filter(|(other, _)| *other == cost).map(|&(_, node)| node).collect();
        if !nodes.iter().all(|&node| self.is_receiver_in_backoff(node)) {
            nodes.retain(|&node| !self.is_receiver_in_backoff(node));
        }
        nodes.sort_by(|&a, &b| get_load(a).total_cmp(&get_load(b)));
        nodes.sort_by_cached_key(|&node| self.topology.is_hot_leader(node));
        Some(Candidates { cost, nodes })
    }

    /// Replaces `old_member`, or adds a member if it is `None`. It does nothing, and returns false, while the
    /// leader or all of `candidates` have `max_transfer_count` other transfers, or the shard's size is awaited.
    pub(super) fn start_transfer(
        &mut self,
        shard: &ShardRecord,
        status: &ShardStatus,
        old_member: Option<NodeId>,
        candidates: &[NodeId],
        max_transfer_count: usize,
    ) -> bool {
        if self.awaits_size_report(shard.id) {
            return false;
        }
        let count_received = |node: &NodeId| self.iter_incoming_shards(*node).count();
        let led_count = self.count_led_transfers(status.leader);
        let receiver = candidates.iter().copied().min_by_key(count_received);
        let Some(receiver) = receiver.filter(|node| count_received(node).max(led_count) < max_transfer_count)
        else {
            return false;
        };
        self.transfers.push(Transfer { shard: shard.id, leader: status.leader, receiver });
        let members = [list_other_members(shard, old_member), vec![receiver]].concat();
        self.replace_members(shard, status, members, Some(receiver));
        true
    }

    fn replace_members(
        &mut self,
        shard: &ShardRecord,
        status: &ShardStatus,
        mut members: Vec<NodeId>,
        new_member: Option<NodeId>,
    ) {
        let preferred = shard.members[0];
        // Without the preferred leader, the current one stays if it can, which saves a transfer of the leadership.
        let leader = if members.contains(&preferred) { preferred } else { status.leader };
        let get_rank = |node: NodeId| {
            (node.get_region() != shard.id.get_region(), node != leader, Some(node) != new_member)
        };
        let first_index = (0..members.len()).min_by_key(|&index| get_rank(members[index]));
        members[..=first_index.expect("a shard keeps a member")].rotate_right(1);
        self.set_members(shard, members);
    }

    /// Replaces failed, stalled and draining members, and adds missing ones. The control shard and the catalog go first,
    /// because every other repair needs them, and then the shards with the fewest healthy replicas.
    pub(super) fn repair_shards(&mut self) {
        let mut shards = self.list_changeable_shards();
        shards.retain(|(shard, _)| !shard.spans_regions() || self.observation.has_remote_reports);
        shards.sort_by_key(|(shard, status)| {
            (
                shard.id != get_control_shard(self.region),
                shard.id != ShardId::CATALOG,
                status.healthy_nodes.len(),
            )
        });
        let iter_nodes = || self.topology.iter_region_nodes(self.region).filter(|node| !node.is_draining);
        let live_nodes = iter_nodes().filter(|node| !self.dead_nodes.contains(&node.spec.id));
        let control_replica_count =
            count_control_replicas(iter_nodes().count(), live_nodes.map(|node| &node.spec));
        for (shard, status) in shards {
            let is_stalled = |node: &NodeId| self.stalled_members.contains(&(shard.id, *node));
            let stalled_members: Vec<_> = shard.members.iter().copied().filter(is_stalled).collect();
            if self.cancel_optional_transfer(shard, status, &stalled_members) {
                continue;
            }
            let failed_members = shard.members.iter().filter(|&&node| self.has_failed(status, node));
            let draining_members = shard
                .members
                .iter()
                .filter(|&node| self.topology.nodes[node].is_draining || self.is_partitioned(shard, *node));
            let old_members: Vec<_> =
                failed_members.chain(&stalled_members).chain(draining_members).copied().map(Some).collect();
            let is_control_shard = shard.id == get_control_shard(self.region);
            let replica_count = if is_control_shard { control_replica_count } else { REPLICA_COUNT };
            if shard.members.len() > replica_count && self.shrink_shard(shard, status, replica_count) {
                continue;
            }
            let addition = (shard.members.len() < REPLICA_COUNT).then_some(None);
            // The replacement of a single member would leave the shard on one disk.
            let old_members = old_members.into_iter().filter(|_| shard.members.len() > 1);
            let replacement = old_members.chain(addition).find_map(|old_member| {
                let mut members = list_other_members(shard, old_member);
                let candidates = self.find_candidates(shard, &members)?;
                members.push(candidates.nodes[0]);
                // A draining member still votes, so it stays until a replacement preserves the failure domains.
                let must_wait = old_member.is_some_and(|node| !self.has_failed(status, node))
                    && self.adds_domain_deficit(shard, &members);
                (!must_wait).then_some((old_member, candidates))
            });
            if let Some((old_member, candidates)) = replacement {
                self.start_transfer(shard, status, old_member, &candidates.nodes, MAX_REPAIR_TRANSFER_COUNT);
                if let Some(node) =
                    old_member.filter(|&node| stalled_members.contains(&node) && self.is_available(node))
                {
                    self.begin_receiver_backoff(node);
                }
                self.changeable_shards.remove(&shard.id);
            } else if !self.retain_departing_voter(shard, status)
                && (REPLICA_COUNT..replica_count).contains(&shard.members.len())
            {
                self.grow_shard(shard, status, replica_count);
            }
        }
    }

    /// Makes a departing voter that need not leave a member again instead of a stalled one, and returns whether it did.
    fn cancel_optional_transfer(
        &mut self,
        shard: &ShardRecord,
        status: &ShardStatus,
        stalled_members: &[NodeId],
    ) -> bool {
        let may_stay = |node: &NodeId| self.is_available(*node) && !self.observation.is_node_full(*node);
        let voter = iter_departing_voters(shard, status).find(may_stay);
        let Some((&stalled_member, voter)) = stalled_members.first().zip(voter) else { return false };
        let members = [list_other_members(shard, Some(stalled_member)), vec![voter]].concat();
        let is_safe = !self.adds_domain_deficit(shard, &members);
        if is_safe {
            self.replace_members(shard, status, members, Some(voter));
            self.begin_receiver_backoff(stalled_member);
        }
        is_safe
    }

    /// Makes a departing voter a member again instead of a failed one, and returns whether it did. The leader would
    /// otherwise defer the promotion of that voter's replacement until the failed member returns.
    fn retain_departing_voter(&mut self, shard: &ShardRecord, status: &ShardStatus) -> bool {
        let failed_member = shard.members.iter().copied().find(|&node| self.has_failed(status, node));
        let mut members = list_other_members(shard, failed_member);
        let departing_voter = iter_departing_voters(shard, status)
            .min_by_key(|&node| self.compute_domain_cost(shard, node, &members));
        let Some(voter) = failed_member.and(departing_voter) else { return false };
        members.push(voter);
        self.replace_members(shard, status, members, Some(voter));
        true
    }

    fn adds_domain_deficit(&self, shard: &ShardRecord, members: &[NodeId]) -> bool {
        self.topology.find_domain_deficit(shard, &shard.members).is_none()
            && self.topology.find_domain_deficit(shard, members).is_some()
    }

    /// Adds all missing members in one change or none, because one of three zones would have half of four voters.
    fn grow_shard(&mut self, shard: &ShardRecord, status: &ShardStatus, replica_count: usize) {
        let mut members = shard.members.clone();
        while members.len() < replica_count {
            let candidates =
                self.find_candidates(shard, &members).into_iter().flat_map(|candidates| candidates.nodes);
            let Some(node) = candidates.min_by_key(|&node| self.iter_incoming_shards(node).count()) else {
                return;
            };
            members.push(node);
        }
        let receivers = &members[shard.members.len()..];
        let has_capacity = self.count_led_transfers(status.leader) + receivers.len()
            <= MAX_REPAIR_TRANSFER_COUNT
            && receivers
                .iter()
                .all(|&node| self.iter_incoming_shards(node).count() < MAX_REPAIR_TRANSFER_COUNT);
        if has_capacity && !self.adds_domain_deficit(shard, &members) && !self.awaits_size_report(shard.id) {
            let create_transfer = |&receiver| Transfer { shard: shard.id, leader: status.leader, receiver };
            self.transfers.extend(receivers.iter().map(create_transfer));
            self.set_members(shard, members);
        }
    }

    /// Removes all surplus members in one change: failed ones, and then those of the zones that have the most. Returns
    /// false, and removes none, if the others are not healthy or lack a failure domain.
    fn shrink_shard(&mut self, shard: &ShardRecord, status: &ShardStatus, replica_count: usize) -> bool {
        let mut members = shard.members.clone();
        while members.len() > replica_count {
            // Among equals this is the last member, so that the leader stays.
            let surplus_member = members.iter().copied().max_by_key(|&node| {
                let other_members: Vec<_> = members.iter().copied().filter(|&other| other != node).collect();
                let cost = self.compute_domain_cost(shard, node, &other_members);
                (self.has_failed(status, node), cost, self.topology.nodes[&node].is_draining)
            });
            members.retain(|&node| Some(node) != surplus_member);
        }
        let is_safe = members.iter().all(|node| status.healthy_nodes.contains(node))
            && !self.adds_domain_deficit(shard, &members);
        if is_safe {
            self.replace_members(shard, status, members, None);
        }
        is_safe
    }

    /// Returns whether the shard is at rest with all of its members, so that an optional change is harmless.
    pub(super) fn is_fully_healthy(shard: &ShardRecord, status: &ShardStatus) -> bool {
        shard.state == ShardState::Stable
            && shard.members.iter().all(|node| status.healthy_nodes.contains(node))
    }

    /// Moves replicas out of a shared zone or region once a better one is available.
    pub(super) fn improve_spread(&mut self) {
        for (shard, status) in self.list_changeable_shards() {
            let improvements = shard.members.iter().filter_map(|&member| {
                let other_members = list_other_members(shard, Some(member));
                let cost = Some(self.compute_domain_cost(shard, member, &other_members))
                    .filter(|&cost| cost > DomainCost::default())?;
                let mut candidates = self.find_candidates(shard, &other_members)?;
                // A node may have given up this replica for lack of space, which only its own controller knows.
                if candidates.cost.get_shared_domain_counts() == cost.get_shared_domain_counts() {
                    candidates.nodes.retain(|&node| {
                        self.observation.reports[&node].spare_bytes
                            > 2 * self.sum_incoming_bytes(node, Some(shard.id)) + LOG_MARGIN_BYTES
                    });
                }
                (candidates.cost < cost && !candidates.nodes.is_empty()).then_some((cost, member, candidates))
            });
            // Among equals this is the last member, so that the leader stays.
            let improvement = improvements.max_by_key(|&(cost, ..)| cost);
            if let Some((_, member, candidates)) =
                improvement.filter(|_| Self::is_fully_healthy(shard, status))
            {
                if self
                    .hysteresis
                    .confirm_condition(Condition::PoorSpread(shard.id), self.config.leader_delay_ms)
                {
                    self.start_transfer(shard, status, Some(member), &candidates.nodes, 1);
                }
                self.changeable_shards.remove(&shard.id);
            }
        }
    }
}

/// Iterates over the departing nodes that are still healthy voters.
fn iter_departing_voters(shard: &ShardRecord, status: &ShardStatus) -> impl Iterator<Item = NodeId> {
    let nodes = shard.departing_nodes.iter().copied();
    nodes.filter(|node| status.voters.contains(node) && status.healthy_nodes.contains(node))
}

pub(super) fn list_other_members(shard: &ShardRecord, member: Option<NodeId>) -> Vec<NodeId> {
    shard.members.iter().copied().filter(|&node| Some(node) != member).collect()
}
