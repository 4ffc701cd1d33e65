//! The decisions of one round, as a pure function of the topology, an observation and the age of each condition.
//!
//! In order of priority, a round marks dead nodes, advances the changes that are under way, replaces dead and
//! draining replicas, founds shards, improves the spread, evens out the disks, separates hot leaders, moves databases,
//! removes shards, and balances the load.
//! It changes each shard at most once and by at most one member, and only while that shard has a leader.
//! Each node paces its own transfers, so repairs start together, on as many nodes as possible. Optional transfers
//! use only nodes that have no other.
//!
//! A shard belongs to the controller of its home region. While that whole region is silent, the controller of the
//! region that has the shard's leader adopts it, for repair and spread only. A replica on a full node is moved by the
//! controller of that node, which alone reads its reports.

mod balance;
mod databases;
mod hot_leaders;
mod new_shards;
mod progress;
mod removal;
mod repairs;
mod replicas;
mod shard_sizes;
mod shared_shards;
mod space;
#[cfg(test)]
mod tests;
mod zones;

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_catalog::{
    NodeRecord, NodeSpec, REPLICA_COUNT, Record, ShardPurpose, ShardRecord, ShardState, Survive, Topology,
    get_control_shard,
};
use kuroshio_proto::{NodeId, RegionId, ShardId, ShardOperation, ShardStatus, is_revision_sealed};

use self::databases::has_dominant_database;
use self::replicas::Transfer;
use self::shared_shards::has_region_shard_shortage;
pub(super) use self::space::{Size, limit_projections};
use super::hysteresis::{Condition, Hysteresis};
use super::inventory::Inventory;
use super::report::{NodeReport, ShardReport};
use super::{PlacementConfig, PlacementStatus, ReplicaSample};

/// The records of one round. They fit in one bundle; the next round plans the others again.
const MAX_RECORD_COUNT: usize = 256;
/// The moves of one round, above which it starts no further ones. Each writes the catalog twice.
const MAX_MOVE_COUNT: usize = 512;
/// The bound on the growth of the timeout of a founding, as a power of two.
const MAX_FOUNDING_BACKOFF_EXPONENT: usize = 10;
/// The intervals after which a live node's report includes the disk space of a transfer that has ended.
const REPORT_DELAY_INTERVAL_COUNT: u32 = 4;
/// The share of its cores above which a node receives nothing for balance.
const SATURATED_CPU_FRACTION: f64 = 0.7;

/// What the controller has read in one round.
#[derive(Debug, Default)]
pub(super) struct Observation {
    /// The reports of the live nodes.
    pub reports: BTreeMap<NodeId, NodeReport>,
    /// Whether `reports` covers the other regions too.
    pub has_remote_reports: bool,
    /// The regions that the controller's node reaches through a third one.
    pub detoured_regions: BTreeSet<RegionId>,
    /// The region's shards that have a leader, and those of [`list_foreign_shards`].
    pub statuses: BTreeMap<ShardId, ShardStatus>,
    pub databases: Inventory,
    /// The result of [`list_sealed_shards`], if `databases` has every record that was written before `statuses` were read.
    pub sealed_shards: BTreeSet<ShardId>,
}

impl Observation {
    /// Returns the report of the shard's leader.
    fn get_shard_report(&self, shard: ShardId) -> Option<&ShardReport> {
        self.reports.get(&self.statuses.get(&shard)?.leader)?.shards.get(&shard)
    }

    fn get_replica(&self, node: NodeId, shard: ShardId) -> Option<&ReplicaSample> {
        self.reports.get(&node)?.replicas.get(&shard)
    }

    fn is_node_full(&self, node: NodeId) -> bool {
        self.reports.get(&node).is_some_and(|report| report.spare_bytes == 0)
    }
}

/// Returns the other regions' shards whose status the planner needs: those that a node with one of the local `reports`
/// leads, or holds without spare disk space.
pub(super) fn list_foreign_shards(
    topology: &Topology,
    region: RegionId,
    reports: &BTreeMap<NodeId, NodeReport>,
) -> BTreeSet<ShardId> {
    let led_shards = reports.values().flat_map(|report| report.shards.keys().copied());
    let full_nodes = reports.iter().filter(|(_, report)| report.spare_bytes == 0);
    let held_shards = full_nodes.flat_map(|(&node, _)| topology.iter_node_shards(node)).map(|shard| shard.id);
    let shards = led_shards.chain(held_shards);
    shards.filter(|shard| shard.get_region() != region && topology.shards.contains_key(shard)).collect()
}

/// Returns the shards of `region` that have committed the seal of their record.
pub(super) fn list_sealed_shards(
    topology: &Topology,
    region: RegionId,
    statuses: &BTreeMap<ShardId, ShardStatus>,
) -> BTreeSet<ShardId> {
    let shards = topology.iter_region_shards(region).filter(|shard| {
        is_revision_sealed(shard.revision)
            && statuses.get(&shard.id).is_some_and(|status| status.revision == shard.revision)
    });
    shards.map(|shard| shard.id).collect()
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct Plan {
    /// The records to write to the catalog.
    pub records: Vec<Record>,
    /// The operations that bring shards to their existing records.
    pub operations: Vec<(ShardId, ShardOperation)>,
    /// The databases to move, by name, with their source and target shards.
    pub moves: Vec<(String, ShardId, ShardId)>,
}

/// Returns whether the round may have to place data in another region. In a healthy, balanced cluster it does not,
/// so controllers exchange no traffic.
pub(super) fn requires_remote_reports(
    topology: &Topology,
    region: RegionId,
    config: &PlacementConfig,
    observation: &Observation,
    hysteresis: &Hysteresis,
) -> bool {
    let Observation { statuses, databases, .. } = observation;
    let nearest_regions = topology.list_nearest_current_regions(region);
    let get_rtt_ms = |other| topology.get_rtt_ms(region, other);
    let max_rtt_ms = nearest_regions.iter().copied().map(get_rtt_ms).fold(0.0, f64::max);
    let is_ideal = |shard: &ShardRecord, status: &ShardStatus| {
        let is_serving = |node: &NodeId| {
            let record = &topology.nodes[node];
            status.healthy_nodes.contains(node)
                && !record.is_draining
                && !(record.is_dead && node.get_region() == region)
        };
        let regions: BTreeSet<_> = shard.members.iter().map(|node| node.get_region()).collect();
        shard.members.len() >= REPLICA_COUNT.min(topology.nodes.len())
            && shard.members.iter().all(is_serving)
            && !has_avoidable_deficit(topology, shard)
            && regions.len() >= nearest_regions.len()
            && regions.into_iter().all(|other| get_rtt_ms(other) <= max_rtt_ms)
    };
    let mut wide_shards = topology.iter_region_shards(region).filter(|shard| shard.spans_regions());
    let may_isolate_database = |shard: &ShardRecord| {
        databases.counts.get(&shard.id).is_some_and(|&count| count > 1)
            && observation
                .get_shard_report(shard.id)
                .is_some_and(|report| has_dominant_database(config, report))
    };
    statuses.keys().any(|shard| shard.get_region() != region)
        || hysteresis.has_condition(Condition::MoveAcrossRegions)
        || lacks_region_shard(topology, region)
        || has_region_shard_shortage(topology, region, config, observation)
        || iter_shared_shards(topology, region, Survive::Region).any(may_isolate_database)
        || wide_shards.any(|shard| statuses.get(&shard.id).is_some_and(|status| !is_ideal(shard, status)))
}

/// Returns whether `shard` is the control shard of an added region, and has only its founder. It must get no database.
fn awaits_second_member(shard: &ShardRecord) -> bool {
    shard.id == get_control_shard(shard.id.get_region()) && shard.state == ShardState::Founding
}

/// Returns whether the members of `shard` lack a failure domain that the active nodes have.
fn has_avoidable_deficit(topology: &Topology, shard: &ShardRecord) -> bool {
    topology.find_domain_deficit(shard, &shard.members).is_some_and(|deficit| deficit.is_avoidable())
}

/// Iterates over the shared shards of `region` with `survive`, including those that are being founded.
fn iter_shared_shards(
    topology: &Topology,
    region: RegionId,
    survive: Survive,
) -> impl Iterator<Item = &ShardRecord> {
    topology.iter_region_shards(region).filter(move |shard| {
        shard.survive == survive && shard.purpose == ShardPurpose::Shared && !shard.is_discarded()
    })
}

fn lacks_region_shard(topology: &Topology, region: RegionId) -> bool {
    topology.iter_current_regions().count() >= REPLICA_COUNT
        && iter_shared_shards(topology, region, Survive::Region).next().is_none()
}

/// Returns, for each node, the first node of its zone.
fn list_zones(topology: &Topology) -> BTreeMap<NodeId, NodeId> {
    let mut first_nodes: Vec<&NodeSpec> = Vec::new();
    let zones = topology.nodes.values().map(|NodeRecord { spec, .. }| {
        let first_node =
            first_nodes.iter().rfind(|first| first.shares_domain(spec, Survive::Zone)).map(|first| first.id);
        first_nodes.extend(first_node.is_none().then_some(spec));
        (spec.id, first_node.unwrap_or(spec.id))
    });
    zones.collect()
}

/// Plans one round for `region`.
pub(super) fn plan_round(
    topology: &Topology,
    region: RegionId,
    shards_per_node: usize,
    config: &PlacementConfig,
    observation: &Observation,
    hysteresis: &mut Hysteresis,
) -> (Plan, PlacementStatus) {
    let mut planner = Planner::new(topology, region, config, observation, hysteresis);
    planner.count_unfinished_moves();
    planner.mark_dead_nodes();
    for shard in topology.iter_region_shards(region).chain(planner.list_adopted_shards()) {
        planner.advance_shard(shard);
    }
    planner.report_leaderless_shards();
    planner.repair_shards();
    planner.create_missing_shards(shards_per_node);
    planner.improve_spread();
    planner.balance_disks();
    planner.changeable_shards.retain(|shard| shard.get_region() == region);
    planner.record_hot_leaders();
    planner.separate_hot_leaders();
    planner.place_databases();
    for survive in [Survive::Zone, Survive::Region] {
        planner.shrink_shards(survive);
        planner.balance_databases(survive);
    }
    planner.remove_surplus_shards(shards_per_node);
    planner.balance_replicas();
    planner.balance_leaders();
    planner.return_leaderships();
    planner.publish_region_space();
    let retention_ms = planner.get_report_delay_ms();
    for transfer in &planner.transfers {
        planner.hysteresis.record_transfer(transfer.receiver, transfer.shard, retention_ms);
    }
    planner.plan.records.truncate(MAX_RECORD_COUNT);
    let status = planner.finish_status();
    (planner.plan, status)
}

/// The sums of the weights of a node's shards.
#[derive(Debug, Clone, Copy, Default)]
struct NodeLoad {
    replica_weight: f64,
    leader_weight: f64,
    projected_bytes: f64,
    /// Like `projected_bytes`, but a shared shard counts as at least the mean one, to which a new one soon grows.
    expected_bytes: f64,
    /// The projected size of the replicas that the node keeps until their replacements are complete, and its garbage.
    departing_bytes: f64,
}

struct Planner<'a> {
    topology: &'a Topology,
    region: RegionId,
    config: &'a PlacementConfig,
    observation: &'a Observation,
    hysteresis: &'a mut Hysteresis,
    /// The loads with this round's changes so far.
    loads: BTreeMap<NodeId, NodeLoad>,
    /// For each node, the first node of its zone.
    zones: BTreeMap<NodeId, NodeId>,
    /// The region's dedicated shards, by the name and the mode of their database.
    dedicated_shards: BTreeMap<(&'a str, Survive), &'a ShardRecord>,
    /// The nodes that have been silent for the repair delay.
    dead_nodes: BTreeSet<NodeId>,
    transfers: Vec<Transfer>,
    /// The size of the planned, unfinished and recent moves to each shard, and to the shards of each node.
    shard_arrivals: BTreeMap<ShardId, Size>,
    node_arrivals: BTreeMap<NodeId, Size>,
    /// The mean projected size of the region's shared shards.
    mean_shard_bytes: f64,
    /// The mean fill of its available nodes, before this round's changes.
    mean_fill: f64,
    /// For each pair of a preferred leader and another member, in both orders, the number of such shards.
    pair_counts: BTreeMap<(NodeId, NodeId), i32>,
    /// The members that are no voters, and whose catch-up is not worth waiting for.
    stalled_members: BTreeSet<(ShardId, NodeId)>,
    /// The nodes that are leaving a shard.
    departing_nodes: BTreeSet<NodeId>,
    /// The nodes that are too full, and that no move of a replica helps.
    unrelieved_nodes: BTreeSet<NodeId>,
    /// The healthy shards that lack a failure domain, because its nodes have too little space.
    unspread_shards: BTreeSet<ShardId>,
    /// The shards that have a leader, no pending work and no change in this round.
    changeable_shards: BTreeSet<ShardId>,
    /// The index of the region's last shard. The next ones are provisional, and the controller replaces them.
    last_shard_index: u16,
    plan: Plan,
    status: PlacementStatus,
}

impl<'a> Planner<'a> {
    fn new(
        topology: &'a Topology,
        region: RegionId,
        config: &'a PlacementConfig,
        observation: &'a Observation,
        hysteresis: &'a mut Hysteresis,
    ) -> Self {
        let mut planner = Self {
            topology,
            region,
            config,
            observation,
            hysteresis,
            loads: topology.nodes.keys().map(|&node| (node, NodeLoad::default())).collect(),
            zones: list_zones(topology),
            dedicated_shards: (topology.iter_region_shards(region).filter(|shard| !shard.is_discarded()))
                .filter_map(|shard| match &shard.purpose {
                    ShardPurpose::Dedicated(name) => Some(((name.as_str(), shard.survive), shard)),
                    _ => None,
                })
                .collect(),
            dead_nodes: BTreeSet::new(),
            transfers: Vec::new(),
            shard_arrivals: BTreeMap::new(),
            node_arrivals: BTreeMap::new(),
            mean_shard_bytes: 0.0,
            mean_fill: 0.0,
            pair_counts: BTreeMap::new(),
            stalled_members: BTreeSet::new(),
            departing_nodes: topology
                .shards
                .values()
                .flat_map(|shard| shard.departing_nodes.clone())
                .collect(),
            unrelieved_nodes: BTreeSet::new(),
            unspread_shards: BTreeSet::new(),
            changeable_shards: BTreeSet::new(),
            last_shard_index: topology
                .iter_region_shards(region)
                .last()
                .map_or(0, |shard| shard.id.get_index()),
            plan: Plan::default(),
            status: PlacementStatus::default(),
        };
        planner.record_shard_sizes();
        let shards = iter_shared_shards(topology, region, Survive::Zone);
        let sizes_bytes =
            Vec::from_iter(shards.map(|shard| planner.get_shard_size(shard.id).projected_bytes));
        planner.mean_shard_bytes = sizes_bytes.iter().sum::<u64>() as f64 / sizes_bytes.len().max(1) as f64;
        for shard in topology.shards.values() {
            planner.add_load(shard, 1);
        }
        planner.count_garbage();
        planner.mean_fill = planner.compute_mean_fill();
        planner
    }

    /// Returns what a shard adds to the load of its nodes. An idle, empty shard has weight 1. A hot database's cost adds 2,
    /// and the size of a large database adds 1 to a replica.
    fn get_weights(&self, shard: ShardId) -> NodeLoad {
        let cost = self.observation.get_shard_report(shard).map_or(0.0, |report| report.cost);
        let (leader_weight, size) = (1.0 + 2.0 * cost, self.get_shard_size(shard));
        let size_weight = size.disk_bytes as f64 / self.config.get_large_database_bytes() as f64;
        let projected_bytes = size.projected_bytes as f64;
        NodeLoad {
            replica_weight: leader_weight + size_weight,
            leader_weight,
            projected_bytes,
            expected_bytes: projected_bytes,
            departing_bytes: 0.0,
        }
    }

    /// Adds the weights of `shard`, times `sign`, to the loads of its members.
    fn add_load(&mut self, shard: &ShardRecord, sign: i32) {
        let (mut weights, factor) = (self.get_weights(shard.id), f64::from(sign));
        if (&shard.purpose, shard.survive) == (&ShardPurpose::Shared, Survive::Zone) {
            weights.expected_bytes = weights.expected_bytes.max(self.mean_shard_bytes);
        }
        for (index, &member) in shard.members.iter().enumerate() {
            let load = self.loads.entry(member).or_default();
            load.replica_weight += factor * weights.replica_weight;
            load.projected_bytes += factor * weights.projected_bytes;
            load.expected_bytes += factor * weights.expected_bytes;
            if index == 0 {
                load.leader_weight += factor * weights.leader_weight;
            } else if member.get_region() == self.region {
                for pair in [(shard.members[0], member), (member, shard.members[0])] {
                    *self.pair_counts.entry(pair).or_default() += sign;
                }
            }
        }
        for &node in &shard.departing_nodes {
            self.loads.entry(node).or_default().departing_bytes += factor * weights.projected_bytes;
        }
    }

    /// Returns the time after which the reports of all live nodes reflect a change.
    fn get_report_delay_ms(&self) -> u32 {
        REPORT_DELAY_INTERVAL_COUNT.saturating_mul(self.config.interval_ms)
    }

    fn iter_shards(&self) -> impl Iterator<Item = &'a ShardRecord> + use<'a> {
        self.topology.iter_region_shards(self.region).filter(|shard| !shard.is_discarded())
    }

    fn iter_available_nodes(&self) -> impl Iterator<Item = NodeId> {
        let nodes = self.topology.iter_region_nodes(self.region).map(|node| node.spec.id);
        nodes.filter(|&node| self.is_available(node))
    }

    /// Iterates over the members of `shard` that are available nodes of the region.
    fn iter_local_members(&self, shard: &ShardRecord) -> impl Iterator<Item = NodeId> {
        shard
            .members
            .iter()
            .copied()
            .filter(|&node| node.get_region() == self.region && self.is_available(node))
    }

    /// Returns whether this round has changed the record of `shard`.
    fn is_written(&self, shard: ShardId) -> bool {
        self.plan.records.iter().any(|record| matches!(record, Record::Shard(written) if written.id == shard))
    }

    fn get_core_count(&self, node: NodeId) -> usize {
        self.topology.nodes[&node].spec.core_count
    }

    fn divide_by_cores(&self, node: NodeId, weight: f64) -> f64 {
        weight / self.get_core_count(node) as f64
    }

    /// Returns whether `node` is alive and may take on work.
    fn is_available(&self, node: NodeId) -> bool {
        self.observation.reports.contains_key(&node)
            && self.topology.nodes.get(&node).is_some_and(|record| !record.is_draining)
    }

    /// Returns whether `node` has too little spare CPU for optional work. A move costs CPU before it saves any, so
    /// among saturated nodes it would only add to the overload.
    fn is_saturated(&self, node: NodeId) -> bool {
        let report = self.observation.reports.get(&node);
        self.topology.is_hot_leader(node)
            || report
                .is_some_and(|report| self.divide_by_cores(node, report.used_cores) >= SATURATED_CPU_FRACTION)
    }

    fn list_changeable_shards(&self) -> Vec<(&'a ShardRecord, &'a ShardStatus)> {
        let shards = self.changeable_shards.iter();
        shards.map(|id| (&self.topology.shards[id], &self.observation.statuses[id])).collect()
    }

    fn write_shard(&mut self, shard: ShardRecord) {
        if let Some(previous) = self.topology.shards.get(&shard.id) {
            self.add_load(previous, -1);
        }
        self.add_load(&shard, 1);
        self.changeable_shards.remove(&shard.id);
        self.plan.records.push(Record::Shard(Box::new(shard)));
    }

    fn set_members(&mut self, shard: &ShardRecord, members: Vec<NodeId>) {
        let departing_nodes = shard.iter_nodes().filter(|node| !members.contains(node)).collect();
        let (state, revision) = (ShardState::Changing, shard.revision + 1);
        self.write_shard(ShardRecord { state, members, departing_nodes, revision, ..shard.clone() });
    }

    fn mark_dead_nodes(&mut self) {
        for (&node, record) in &self.topology.nodes {
            let is_local = node.get_region() == self.region;
            if !is_local && !self.observation.has_remote_reports {
                continue;
            }
            let is_dead = !self.observation.reports.contains_key(&node)
                && (record.is_dead
                    || self
                        .hysteresis
                        .confirm_condition(Condition::SilentNode(node), self.config.repair_delay_ms));
            if is_dead {
                self.dead_nodes.insert(node);
            }
            if is_local && is_dead != record.is_dead {
                self.plan.records.push(Record::Node(Box::new(NodeRecord { is_dead, ..record.clone() })));
            }
        }
    }

    /// Returns the shards whose leader is in this region, and whose home region has only dead nodes.
    fn list_adopted_shards(&self) -> Vec<&'a ShardRecord> {
        let is_adopted = |home: RegionId, status: &ShardStatus| {
            home != self.region
                && status.leader.get_region() == self.region
                && self.topology.iter_region_nodes(home).all(|node| self.dead_nodes.contains(&node.spec.id))
        };
        let statuses =
            self.observation.statuses.iter().filter(|(id, status)| is_adopted(id.get_region(), status));
        let shards = statuses.map(|(id, _)| &self.topology.shards[id]);
        shards.filter(|shard| !shard.is_discarded()).collect()
    }

    /// Returns whether both the reports and the shard's leader consider `node` lost.
    fn has_failed(&self, status: &ShardStatus, node: NodeId) -> bool {
        self.dead_nodes.contains(&node) && !status.healthy_nodes.contains(&node)
    }

    /// Returns whether `node` is dead for its own region, and so can take part in `shard` only through other regions.
    fn is_partitioned(&self, shard: &ShardRecord, node: NodeId) -> bool {
        shard.spans_regions() && node.get_region() == self.region && self.dead_nodes.contains(&node)
    }

    /// Finds the members that are no voters and are draining, or have been full or without a learner for the repair delay.
    /// Beyond a cut link, the leader would not reach a replacement either.
    fn mark_stalled_members(&mut self, shard: &ShardRecord, status: &ShardStatus) {
        for &node in shard.members.iter().filter(|node| !status.voters.contains(node)) {
            let is_unreachable = status.revision == shard.revision
                && self.observation.reports.contains_key(&node)
                && !self.observation.detoured_regions.contains(&node.get_region())
                && !status.learners.contains(&node);
            let condition = Condition::StalledMember(shard.id, node);
            if self.topology.nodes[&node].is_draining
                || ((is_unreachable || self.observation.is_node_full(node))
                    && self.hysteresis.confirm_condition(condition, self.config.repair_delay_ms))
            {
                self.stalled_members.insert((shard.id, node));
            }
        }
    }

    /// Takes the next step of the founding or the membership change that `shard` records.
    fn advance_shard(&mut self, shard: &ShardRecord) {
        let Some(status) = self.observation.statuses.get(&shard.id) else {
            return self.abandon_overdue_founding(shard);
        };
        // A founder that starts late needs an answer from every other, so until then the shard survives no failure.
        if shard.state == ShardState::Founding
            && !status.voters.iter().all(|node| status.healthy_nodes.contains(node))
        {
            return self.abandon_overdue_founding(shard);
        }
        // Such a status shows that the topology is outdated.
        if status.revision > shard.revision {
            return;
        }
        if status.revision < shard.revision {
            let (revision, nodes) = (shard.revision, shard.members.clone());
            self.plan.operations.push((shard.id, ShardOperation::SetMembers { revision, nodes }));
        }
        // Such a leader would not reach its replacement.
        if self.is_partitioned(shard, status.leader)
            && let Some(&successor) =
                status.voters.iter().find(|node| status.can_lead(**node) && !self.dead_nodes.contains(node))
        {
            self.plan.operations.push((shard.id, ShardOperation::TransferLeadership(successor)));
        }
        self.mark_stalled_members(shard, status);
        let needs_replacement = |node: &NodeId| {
            self.has_failed(status, *node) || self.stalled_members.contains(&(shard.id, *node))
        };
        // The promotion of a learner that has caught up may wait for the replacement of a failed member.
        let has_failed_member = shard.members.iter().any(needs_replacement);
        // A member that the leader of a stable shard has removed as dead receives nothing until it is a learner.
        let is_awaited = |node: &NodeId| {
            let has_replica =
                status.voters.contains(node) || (has_failed_member && status.healthy_nodes.contains(node));
            !has_replica
                && !needs_replacement(node)
                && (shard.state != ShardState::Stable || status.learners.contains(node))
        };
        let awaited_nodes: Vec<_> = shard.members.iter().copied().filter(is_awaited).collect();
        let has_departing_node =
            status.voters.iter().chain(&status.learners).any(|node| !shard.members.contains(node));
        if self.readmit_returned_node(shard, status, &awaited_nodes) {
            return;
        }
        if !awaited_nodes.is_empty() {
            self.transfers.extend(awaited_nodes.into_iter().map(|receiver| Transfer {
                shard: shard.id,
                leader: status.leader,
                receiver,
            }));
        } else if status.revision == shard.revision
            && shard.state != ShardState::Stable
            && !has_departing_node
            && !awaits_second_member(shard)
        {
            self.write_shard(ShardRecord {
                state: ShardState::Stable,
                departing_nodes: Vec::new(),
                ..shard.clone()
            });
        } else if status.revision == shard.revision {
            self.changeable_shards.insert(shard.id);
        }
    }

    /// A founding needs every founder, so it never ends if one has died. The record of an abandoned shard is permanent,
    /// so the timeout of available founders doubles with each founding that the same nodes have failed.
    fn abandon_overdue_founding(&mut self, shard: &ShardRecord) {
        if shard.state != ShardState::Founding || shard.id == get_control_shard(self.region) {
            return;
        }
        let mut timeout_ms = self.config.get_founding_timeout_ms();
        if shard
            .founders
            .iter()
            .all(|&(node, disk)| self.is_available(node) && self.observation.reports[&node].disk == disk)
        {
            let failures = self.topology.iter_region_shards(self.region).filter(|other| {
                other.state == ShardState::Abandoned
                    && shard.founders.iter().all(|founder| other.founders.contains(founder))
            });
            timeout_ms = timeout_ms.saturating_mul(1 << failures.count().min(MAX_FOUNDING_BACKOFF_EXPONENT));
        }
        if self.hysteresis.confirm_condition(Condition::UnfoundedShard(shard.id), timeout_ms) {
            self.write_shard(ShardRecord {
                state: ShardState::Abandoned,
                members: Vec::new(),
                ..shard.clone()
            });
        }
    }
}
