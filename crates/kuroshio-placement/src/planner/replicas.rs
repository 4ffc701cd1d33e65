//! The choice of nodes for replicas: for repair, for draining, for new shards and for a better spread.
//!
//! The failure domain decides first, then the disk space, and the load only among nodes that are about equally full.

use kuroshio_catalog::{ShardRecord, ShardState};
use kuroshio_proto::{NodeId, ShardId, ShardStatus};

use super::space::FILL_TOLERANCE;
use super::{Planner, has_avoidable_deficit};
use crate::hysteresis::{Attempt, Condition};
use crate::status::{Subject, Task};

/// The shards that a leader and another node should have in common. Their messages share packets, but each further one is a
/// source less for the repair of either node.
const PREFERRED_PAIR_COUNT: i32 = 2;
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

/// The nodes in the best available failure domain for a replica, the best first.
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
    pub(super) fn iter_incoming_shards(&self, node: NodeId) -> impl Iterator<Item = ShardId> {
        self.transfers.iter().filter(move |transfer| transfer.receiver == node).map(|transfer| transfer.shard)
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

    pub(super) fn count_led_transfers(&self, leader: NodeId) -> usize {
        self.transfers.iter().filter(|transfer| transfer.leader == leader).count()
    }

    pub(super) fn compute_domain_cost(
        &self,
        shard: &ShardRecord,
        node: NodeId,
        other_members: &[NodeId],
    ) -> DomainCost {
        let home = shard.id.get_region();
        let same_region = || other_members.iter().filter(|other| other.get_region() == node.get_region());
        DomainCost {
            same_region_count: same_region().count(),
            same_zone_count: same_region().filter(|other| self.zones[other] == self.zones[&node]).count(),
            is_remote: node.get_region() != home,
            home_rtt_us: (self.topology.get_rtt_ms(home, node.get_region()) * 1000.0) as u64,
        }
    }

    /// Iterates over the nodes that could join `other_members` in `shard` if they had the space. One member is in the home
    /// region, unless the shard is adopted.
    pub(super) fn iter_eligible_nodes(
        &self,
        shard: &ShardRecord,
        other_members: &[NodeId],
    ) -> impl Iterator<Item = NodeId> {
        let home = shard.id.get_region();
        let allows_other_region = shard.spans_regions()
            && (home != self.region || other_members.iter().any(|node| node.get_region() == home));
        self.observation.reports.keys().copied().filter(move |&node| {
            (allows_other_region || node.get_region() == home)
                && !shard.members.contains(&node)
                && !other_members.contains(&node)
                && self.is_available(node)
        })
    }

    /// Returns the eligible nodes that have space for a replica of `shard`.
    pub(super) fn find_candidates(
        &self,
        shard: &ShardRecord,
        other_members: &[NodeId],
    ) -> Option<Candidates> {
        let costs: Vec<_> = (self.iter_eligible_nodes(shard, other_members))
            .filter(|&node| self.compute_replica_shortfall(node, shard.id) == 0)
            .map(|node| (self.compute_domain_cost(shard, node, other_members), node))
            .collect();
        let (cost, _) = *costs.iter().min()?;
        let mut nodes: Vec<_> =
            costs.iter().filter(|(other, _)| *other == cost).map(|&(_, node)| node).collect();
        if !nodes.iter().all(|&node| self.is_receiver_in_backoff(node)) {
            nodes.retain(|&node| !self.is_receiver_in_backoff(node));
        }
        let weights = self.get_weights(shard.id);
        let get_load =
            |node| self.divide_by_cores(node, self.loads[&node].replica_weight + weights.replica_weight);
        let measure_node =
            |node| (get_load(node), self.compute_expected_fill(node, weights.expected_bytes), node);
        let mut measures = Vec::from_iter(nodes.into_iter().map(measure_node));
        measures.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (min_load, min_fill) =
            (measures[0].0, measures.iter().map(|measure| measure.1).fold(f64::INFINITY, f64::min));
        measures.sort_by_cached_key(|&(load, fill, node)| {
            let pair_count = other_members.first().and_then(|&leader| self.pair_counts.get(&(leader, node)));
            // Packets decide only among the nodes that are less than one replica apart.
            let packet_rank = match pair_count.copied().unwrap_or(0) {
                _ if load >= min_load + self.divide_by_cores(node, 1.0) => 3,
                0 => 1,
                pair_count if pair_count < PREFERRED_PAIR_COUNT => 0,
                _ => 2,
            };
            (((fill - min_fill) / FILL_TOLERANCE) as u64, self.topology.is_hot_leader(node), packet_rank)
        });
        let nodes = measures.into_iter().map(|(.., node)| node).collect();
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

    pub(super) fn replace_members(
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

    /// Returns whether the shard is at rest with all of its members, so that an optional change is harmless.
    pub(super) fn is_fully_healthy(shard: &ShardRecord, status: &ShardStatus) -> bool {
        shard.state == ShardState::Stable
            && shard.members.iter().all(|node| status.healthy_nodes.contains(node))
    }

    /// Reports the space that the nodes outside the zones of `shard` lack for a replica.
    fn report_unspread_shard(&mut self, shard: &ShardRecord) {
        let nodes = self.iter_eligible_nodes(shard, &shard.members);
        let nodes =
            nodes.filter(|node| shard.members.iter().all(|member| self.zones[member] != self.zones[node]));
        if let Some(missing_bytes @ 1..) =
            nodes.map(|node| self.compute_replica_shortfall(node, shard.id)).min()
        {
            self.unspread_shards.insert(shard.id);
            let reason = "no node in a further failure domain has the disk space".into();
            self.report_obstacle(Task::Balance, Subject::Shard(shard.id), reason, missing_bytes);
        }
    }

    /// Moves replicas out of a shared zone or region once a better one is available.
    pub(super) fn improve_spread(&mut self) {
        for (shard, status) in self.list_changeable_shards() {
            let improvements = shard.members.iter().filter_map(|&member| {
                let other_members = list_other_members(shard, Some(member));
                let same_region_count = if shard.spans_regions() { 0 } else { other_members.len() };
                let cost = Some(self.compute_domain_cost(shard, member, &other_members))
                    .filter(|&cost| cost > DomainCost { same_region_count, ..DomainCost::default() })?;
                let mut candidates = self.find_candidates(shard, &other_members)?;
                // A node may have given up this replica for lack of space, which only its own controller knows.
                if candidates.cost.get_shared_domain_counts() == cost.get_shared_domain_counts() {
                    candidates.nodes.retain(|&node| {
                        self.compute_unclaimed_bytes(node)
                            > 2 * self.get_shard_size(shard.id).projected_bytes + LOG_MARGIN_BYTES
                    });
                }
                (candidates.cost < cost && !candidates.nodes.is_empty()).then_some((cost, member, candidates))
            });
            // Among equals this is the last member, so that the leader stays.
            let improvement = improvements.max_by_key(|&(cost, ..)| cost);
            if improvement.is_none()
                && Self::is_fully_healthy(shard, status)
                && has_avoidable_deficit(self.topology, shard)
            {
                self.report_unspread_shard(shard);
            }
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

pub(super) fn list_other_members(shard: &ShardRecord, member: Option<NodeId>) -> Vec<NodeId> {
    shard.members.iter().copied().filter(|&node| Some(node) != member).collect()
}
