//! The replacement of failed, stalled and draining members, and the number of members.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kuroshio_catalog::{REPLICA_COUNT, ShardRecord, ShardState, count_control_replicas, get_control_shard};
use kuroshio_proto::{NodeId, ShardId, ShardStatus};

use super::Planner;
use super::replicas::{Candidates, Transfer, list_other_members};
use super::zones::ZoneHold;
use crate::hysteresis::Attempt;
use crate::status::{Subject, Task};

/// The transfers for repairs and drains that a node leads, and that it receives, at the same time. More would share the same
/// rate, and only delay the first to end.
pub(super) const MAX_REPAIR_TRANSFER_COUNT: usize = 3;
/// The first backoff of the readmissions of a node to a shard, in repair delays. A node that keeps failing is thus replaced.
const READMISSION_BACKOFF_DELAY_COUNT: u32 = 20;

impl Planner<'_> {
    /// Replaces failed, stalled and draining members, and adds missing ones. The control shard and the catalog go first,
    /// because every other repair needs them, then the shards with the fewest healthy replicas, and among those the largest,
    /// which are the hardest to fit.
    pub(super) fn repair_shards(&mut self) {
        let mut shards = self.list_changeable_shards();
        shards.retain(|(shard, _)| !shard.spans_regions() || self.observation.has_remote_reports);
        shards.sort_by_key(|(shard, status)| {
            (
                shard.id != get_control_shard(self.region),
                shard.id != ShardId::CATALOG,
                status.healthy_nodes.len(),
                Reverse(self.get_shard_size(shard.id).disk_bytes),
            )
        });
        let zone_holds = self.list_zone_holds();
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
            let old_members = Vec::from_iter(old_members.chain(addition));
            let find_hold = |old_member| self.find_zone_hold(shard, old_member, &zone_holds);
            let replacement = old_members.iter().find_map(|&old_member| {
                let members = list_other_members(shard, old_member);
                let Candidates { nodes, .. } = self.find_candidates(shard, &members)?;
                self.permits_replacement(shard, status, old_member, nodes[0], find_hold(old_member).is_some())
                    .then_some((old_member, nodes))
            });
            if let (None, Some(&old_member)) = (&replacement, old_members.first()) {
                self.report_missing_receiver(shard, status, old_member, find_hold(old_member));
            }
            if let Some((old_member, candidates)) = replacement {
                if !self.start_transfer(shard, status, old_member, &candidates, MAX_REPAIR_TRANSFER_COUNT) {
                    self.report_waiting_transfer(self.classify_replacement(old_member), shard.id);
                }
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

    /// Returns the hold of the zone of `old_member`. Every other repair needs the control shard and the catalog, so they have none.
    fn find_zone_hold<'h>(
        &self,
        shard: &ShardRecord,
        old_member: Option<NodeId>,
        zone_holds: &'h BTreeMap<NodeId, ZoneHold>,
    ) -> Option<&'h ZoneHold> {
        let is_exempt = [get_control_shard(self.region), ShardId::CATALOG].contains(&shard.id);
        zone_holds.get(&old_member?).filter(|_| !is_exempt)
    }

    /// Returns whether the failure domain of `node` lets it replace `old_member`. A draining member still votes, and one that
    /// `is_held` will probably return, so each stays until a replacement preserves the domains.
    fn permits_replacement(
        &self,
        shard: &ShardRecord,
        status: &ShardStatus,
        old_member: Option<NodeId>,
        node: NodeId,
        is_held: bool,
    ) -> bool {
        let may_stay = is_held || old_member.is_some_and(|member| !self.has_failed(status, member));
        !may_stay
            || !self.adds_domain_deficit(shard, &[list_other_members(shard, old_member), vec![node]].concat())
    }

    /// Reports why no node can replace `old_member`.
    fn report_missing_receiver(
        &mut self,
        shard: &ShardRecord,
        status: &ShardStatus,
        old_member: Option<NodeId>,
        hold: Option<&ZoneHold>,
    ) {
        let other_members = list_other_members(shard, old_member);
        let nodes = Vec::from_iter(self.iter_eligible_nodes(shard, &other_members));
        let shortfalls = (nodes.iter().copied())
            .filter(|&node| self.permits_replacement(shard, status, old_member, node, false))
            .map(|node| self.compute_replica_shortfall(node, shard.id));
        let (reason, missing_bytes) = match (shortfalls.min(), hold) {
            // The region has fewer nodes than a shard has replicas.
            (None, _) if old_member.is_none() => return,
            (None, _) if nodes.is_empty() => ("no further node is available".into(), 0),
            (None, _) => ("no available node is in a failure domain that the other members lack".into(), 0),
            (_, Some(ZoneHold { reason, missing_bytes })) => {
                let subject = Subject::Node(old_member.expect("only a member has a hold"));
                return self.report_obstacle(Task::Repair, subject, reason.clone(), *missing_bytes);
            }
            (Some(missing_bytes), None) => ("no eligible node has the disk space".into(), missing_bytes),
        };
        self.report_obstacle(
            self.classify_replacement(old_member),
            Subject::Shard(shard.id),
            reason,
            missing_bytes,
        );
    }

    /// Makes a failed node that has returned a member again instead of its replacement among `awaited_nodes`, if it needs fewer
    /// bytes. Returns whether it did.
    pub(super) fn readmit_returned_node(
        &mut self,
        shard: &ShardRecord,
        status: &ShardStatus,
        awaited_nodes: &[NodeId],
    ) -> bool {
        let (&[replacement], ShardState::Changing) = (awaited_nodes, shard.state) else { return false };
        let remaining_bytes = self.estimate_remaining_bytes(shard.id, status.leader, replacement);
        let other_members = list_other_members(shard, Some(replacement));
        let compute_cost = |node| self.compute_domain_cost(shard, node, &other_members);
        let returned_node = shard.departing_nodes.iter().copied().find(|&node| {
            !status.voters.contains(&node)
                && self.is_available(node)
                && !self.observation.is_node_full(node)
                && !self.is_receiver_in_backoff(node)
                && self.hysteresis.permits_move(Attempt::Readmission(shard.id, node))
                && compute_cost(node) <= compute_cost(replacement)
                && self.estimate_remaining_bytes(shard.id, status.leader, node) < remaining_bytes
        });
        let Some(node) = returned_node else { return false };
        let delay_ms = self.config.repair_delay_ms.saturating_mul(READMISSION_BACKOFF_DELAY_COUNT);
        self.hysteresis.record_move(Attempt::Readmission(shard.id, node), delay_ms);
        self.replace_members(shard, status, [other_members, vec![node]].concat(), Some(node));
        true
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
}

/// Iterates over the departing nodes that are still healthy voters.
fn iter_departing_voters(shard: &ShardRecord, status: &ShardStatus) -> impl Iterator<Item = NodeId> {
    let nodes = shard.departing_nodes.iter().copied();
    nodes.filter(|node| status.voters.contains(node) && status.healthy_nodes.contains(node))
}
