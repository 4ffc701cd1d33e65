//! The disk space of shards and nodes. All sizes are bytes on disk.
//!
//! Whether a copy *fits* depends on a node's measured spare bytes. Where it is *best* depends on the node's **fill**: the
//! projected size of its shards, with every planned change, as a fraction of its usable space. Neither garbage nor an
//! unfinished copy affects a fill, so no decision is repeated while the disks lag behind it. But a node receives data by its
//! *interim* fill, which includes what it has yet to free.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_catalog::{DatabaseRecord, REPLICA_COUNT, ShardRecord};
use kuroshio_proto::{NodeId, RegionId, Route, ShardId};

use super::Planner;
use crate::compute_shard_limit_bytes;
use crate::hysteresis::Condition;
use crate::report::{NodeReport, ShardReport};

/// The excess of a node's fill over the region's mean from which it gives replicas away, and receives no optional data.
pub(super) const FILL_TOLERANCE: f64 = 0.04;
/// The ratio of a copy's size to what it needs in addition, for its log and its unfinished compactions.
const COPY_MARGIN_DIVISOR: u64 = 8;
/// The ratio of its size, or of half its limit if that is more, to the projected growth from which a shard counts as growing.
const GROWTH_DIVISOR: u64 = 10;
/// The mean fill beyond which no growth is projected, except the least ratio of the projected size to the present one.
const MAX_PROJECTED_FILL: f64 = 0.85;
const MIN_PROJECTION_FACTOR: f64 = 1.2;
/// The spare space below which a target's leader refuses a move.
const MOVE_MARGIN_BYTES: u64 = 128 << 20;

/// The size of a shard or a database.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Size {
    pub disk_bytes: u64,
    /// With the growth that is expected within minutes.
    pub projected_bytes: u64,
}

impl std::ops::AddAssign for Size {
    fn add_assign(&mut self, other: Self) {
        self.disk_bytes += other.disk_bytes;
        self.projected_bytes += other.projected_bytes;
    }
}

/// Returns the spare space that a copy of `size_bytes` needs.
pub(super) fn add_copy_margin(size_bytes: u64) -> u64 {
    size_bytes + size_bytes / COPY_MARGIN_DIVISOR
}

/// Scales the projected growth in the `reports` of `region` down to what its disks can take. A quick load ends there at the latest.
pub(crate) fn limit_projections(region: RegionId, reports: &mut BTreeMap<NodeId, NodeReport>) {
    let iter_reports =
        || reports.iter().filter(|(node, _)| node.get_region() == region).map(|(_, report)| report);
    let Some(usable_bytes) =
        iter_reports().map(|report| Some(report.capacity?.usable_bytes as f64)).sum::<Option<f64>>()
    else {
        return;
    };
    let sum_replicas = |select: fn(&ShardReport) -> u64| {
        REPLICA_COUNT as f64
            * iter_reports().flat_map(|report| report.shards.values()).map(select).sum::<u64>() as f64
    };
    let (disk_bytes, projected_bytes) =
        (sum_replicas(|shard| shard.disk_bytes), sum_replicas(|shard| shard.projected_bytes));
    let max_bytes = (MAX_PROJECTED_FILL * usable_bytes).max(MIN_PROJECTION_FACTOR * disk_bytes);
    if projected_bytes <= max_bytes {
        return;
    }
    let factor = (max_bytes - disk_bytes) / (projected_bytes - disk_bytes);
    let scale_growth = |disk_bytes: u64, projected_bytes: &mut u64| {
        *projected_bytes = disk_bytes + (factor * projected_bytes.saturating_sub(disk_bytes) as f64) as u64;
    };
    for shard in reports.values_mut().flat_map(|report| report.shards.values_mut()) {
        scale_growth(shard.disk_bytes, &mut shard.projected_bytes);
        shard.databases.iter_mut().for_each(|load| scale_growth(load.disk_bytes, &mut load.projected_bytes));
    }
}

impl Planner<'_> {
    /// Counts the garbage of each node, as far as it exceeds the mean, as space that is yet to be freed.
    pub(super) fn count_garbage(&mut self) {
        let measure_garbage = |node: NodeId| {
            let report = &self.observation.reports[&node];
            let sizes = report
                .replicas
                .iter()
                .map(|(&shard, replica)| replica.size_bytes.min(self.get_shard_size(shard).disk_bytes));
            let usable_bytes = report.capacity?.usable_bytes;
            let garbage_bytes = usable_bytes.saturating_sub(report.spare_bytes.saturating_add(sizes.sum()));
            Some((node, garbage_bytes as f64 / usable_bytes.max(1) as f64))
        };
        let fills = Vec::from_iter(self.iter_available_nodes().filter_map(measure_garbage));
        let mean_fill = fills.iter().map(|(_, fill)| fill).sum::<f64>() / fills.len() as f64;
        for (node, fill) in fills {
            let garbage_bytes = (fill - mean_fill).max(0.0) * self.get_usable_bytes(node);
            self.loads.entry(node).or_default().departing_bytes += garbage_bytes;
        }
    }

    /// Remembers the size of each shard: from its leader, or else from its largest replica.
    pub(super) fn record_shard_sizes(&mut self) {
        let (sizes, observation) = (&mut self.hysteresis.shard_sizes, self.observation);
        sizes.retain(|shard, _| self.topology.shards.get(shard).is_some_and(|shard| !shard.is_discarded()));
        for shard in self.topology.shards.values() {
            if let Some(report) = observation.get_shard_report(shard.id) {
                let (disk_bytes, projected_bytes) = (report.disk_bytes, report.projected_bytes);
                sizes.insert(shard.id, Size { disk_bytes, projected_bytes });
            } else if shard.id.get_region() != self.region || !sizes.contains_key(&shard.id) {
                let replicas = shard.iter_nodes().filter_map(|node| observation.get_replica(node, shard.id));
                let disk_bytes = replicas.map(|replica| replica.size_bytes).max();
                sizes.extend(
                    disk_bytes.map(|disk_bytes| (shard.id, Size { disk_bytes, projected_bytes: disk_bytes })),
                );
            }
        }
    }

    /// Returns the last reported size of `shard`.
    pub(super) fn get_shard_size(&self, shard: ShardId) -> Size {
        self.hysteresis.shard_sizes.get(&shard).copied().unwrap_or_default()
    }

    /// Returns the projected size of `shard` with the databases that are moving to it.
    pub(super) fn project_shard_bytes(&self, shard: ShardId) -> u64 {
        self.get_shard_size(shard).projected_bytes
            + self.shard_arrivals.get(&shard).map_or(0, |size| size.projected_bytes)
    }

    /// Returns whether a transfer of `shard` must wait for the report of its size. The wait is bounded, so that a leader
    /// that cannot report prevents no repair.
    pub(super) fn awaits_size_report(&mut self, shard: ShardId) -> bool {
        let delay_ms = self.get_report_delay_ms();
        !self.hysteresis.shard_sizes.contains_key(&shard)
            && !self.hysteresis.confirm_condition(Condition::UnreportedShard(shard), delay_ms)
    }

    /// Returns the size that a shard on `node` may have. It is unknown before cluster version 9.
    pub(super) fn get_node_limit_bytes(&self, node: NodeId) -> Option<u64> {
        Some(compute_shard_limit_bytes(self.observation.reports.get(&node)?.capacity?.total_bytes))
    }

    pub(super) fn get_shard_limit_bytes(&self, shard: &ShardRecord) -> Option<u64> {
        shard.members.iter().filter_map(|&node| self.get_node_limit_bytes(node)).min()
    }

    pub(super) fn is_growing(&self, shard: &ShardRecord) -> bool {
        let size = self.get_shard_size(shard.id);
        let growth_bytes = size.projected_bytes.saturating_sub(size.disk_bytes);
        self.get_shard_limit_bytes(shard)
            .is_some_and(|limit_bytes| growth_bytes > size.disk_bytes.max(limit_bytes / 2) / GROWTH_DIVISOR)
    }

    /// Returns the space that the shards of `node` have and may still take.
    pub(super) fn get_usable_bytes(&self, node: NodeId) -> f64 {
        let report = &self.observation.reports[&node];
        let estimated_bytes = || report.spare_bytes as f64 + self.loads[&node].projected_bytes;
        report.capacity.map_or_else(estimated_bytes, |capacity| capacity.usable_bytes as f64).max(1.0)
    }

    /// Returns the fill of `node`, which has a report, with `added_bytes`.
    pub(super) fn compute_fill(&self, node: NodeId, added_bytes: f64) -> f64 {
        let arriving_bytes = self.node_arrivals.get(&node).map_or(0, |size| size.projected_bytes);
        (self.loads[&node].projected_bytes + arriving_bytes as f64 + added_bytes)
            / self.get_usable_bytes(node)
    }

    /// Returns the fill that `node` may reach with `added_bytes` before its replicas have left and its new shards have grown.
    pub(super) fn compute_expected_fill(&self, node: NodeId, added_bytes: f64) -> f64 {
        let load = &self.loads[&node];
        (load.expected_bytes + load.departing_bytes + added_bytes) / self.get_usable_bytes(node)
    }

    /// Returns the fill of `node` until its replicas have left and its garbage is collected.
    pub(super) fn compute_interim_fill(&self, node: NodeId, added_bytes: f64) -> f64 {
        self.compute_fill(node, self.loads[&node].departing_bytes + added_bytes)
    }

    /// Returns the mean fill of the region's available nodes, without the databases that are moving.
    pub(super) fn compute_mean_fill(&self) -> f64 {
        let sum_nodes = |select: &dyn Fn(NodeId) -> f64| self.iter_available_nodes().map(select).sum::<f64>();
        sum_nodes(&|node| self.loads[&node].projected_bytes)
            / sum_nodes(&|node| self.get_usable_bytes(node)).max(1.0)
    }

    /// Returns the part of a replica of `shard` that is not yet on the disk of `node`.
    fn compute_uncopied_bytes(&self, node: NodeId, shard: ShardId) -> u64 {
        let copied_bytes = self.observation.get_replica(node, shard).map_or(0, |replica| replica.size_bytes);
        self.get_shard_size(shard).disk_bytes.saturating_sub(copied_bytes)
    }

    /// Returns the spare bytes of `node`, less those of the replicas and databases that its report may omit.
    pub(super) fn compute_unclaimed_bytes(&self, node: NodeId) -> u64 {
        let shards = self.iter_incoming_shards(node).chain(self.hysteresis.iter_recent_transfers(node));
        let copy_sizes =
            BTreeSet::from_iter(shards).into_iter().map(|shard| self.compute_uncopied_bytes(node, shard));
        let claimed_bytes = copy_sizes.chain(self.node_arrivals.get(&node).map(|size| size.disk_bytes)).sum();
        self.observation
            .reports
            .get(&node)
            .map_or(0, |report| report.spare_bytes.saturating_sub(claimed_bytes))
    }

    /// Returns the space that `node` lacks for a replica of `shard`. A full node lacks some for an empty one too.
    pub(super) fn compute_replica_shortfall(&self, node: NodeId, shard: ShardId) -> u64 {
        let required_bytes = add_copy_margin(self.get_shard_size(shard).disk_bytes) + 1;
        required_bytes.saturating_sub(self.compute_unclaimed_bytes(node))
    }

    /// Returns whether `node` can take a replica of `shard` that is no repair, and keep it as it grows.
    pub(super) fn accepts_optional_replica(&self, node: NodeId, shard: &ShardRecord) -> bool {
        let size = self.get_shard_size(shard.id);
        let would_exceed_limit = |limit_bytes| {
            size.disk_bytes > limit_bytes
                && self.get_shard_limit_bytes(shard).is_some_and(|current| current > limit_bytes)
        };
        self.compute_unclaimed_bytes(node) > add_copy_margin(add_copy_margin(size.projected_bytes))
            && !self.get_node_limit_bytes(node).is_some_and(would_exceed_limit)
            && !self.is_receiver_in_backoff(node)
    }

    /// Returns an upper bound of the size of `database`, if its shard has a report.
    pub(super) fn estimate_database_size(&self, database: &DatabaseRecord) -> Option<Size> {
        let report = self.observation.get_shard_report(database.route.shard)?;
        if let Some(load) = report.databases.iter().find(|load| load.database == database.route.database) {
            return Some(load.get_size());
        }
        // Half of the reported databases are the largest.
        let mut sizes = Vec::from_iter(report.databases.iter().map(|load| load.disk_bytes));
        sizes.sort_unstable();
        let disk_bytes =
            sizes.get(sizes.len() / 2).copied().unwrap_or(report.disk_bytes.min(report.stored_bytes));
        let disk_bytes = if database.state.is_visible() { disk_bytes } else { 0 };
        Some(Size { disk_bytes, projected_bytes: disk_bytes })
    }

    /// Initializes the arrivals, also with the moves that a user or an earlier controller began.
    pub(super) fn count_unfinished_moves(&mut self) {
        for database in self.observation.databases.records.values() {
            if let Some(target) = &database.move_target {
                self.record_incoming_database(database, target.shard);
            }
        }
        for (target, size) in Vec::from_iter(self.hysteresis.iter_incoming_databases()) {
            self.add_arrival(target, size);
        }
    }

    /// Counts a move that this round starts.
    pub(super) fn reserve_move_space(&mut self, database: &DatabaseRecord, target: ShardId) {
        let size = self.record_incoming_database(database, target);
        self.add_arrival(target, size.unwrap_or_default());
    }

    fn record_incoming_database(&mut self, database: &DatabaseRecord, target: ShardId) -> Option<Size> {
        let size = self.estimate_database_size(database)?;
        let (route, retention_ms) = (Route { shard: target, ..database.route }, self.get_report_delay_ms());
        self.hysteresis.record_incoming_database(route, size, retention_ms);
        Some(size)
    }

    fn add_arrival(&mut self, target: ShardId, size: Size) {
        *self.shard_arrivals.entry(target).or_default() += size;
        for &node in self.topology.shards.get(&target).iter().flat_map(|shard| &shard.members) {
            *self.node_arrivals.entry(node).or_default() += size;
        }
    }

    /// Returns the size of the databases that may still move to all of `nodes` that have a report.
    pub(super) fn compute_move_capacity_bytes(&self, nodes: &[NodeId]) -> u64 {
        let nodes = nodes.iter().filter(|node| self.observation.reports.contains_key(node));
        let unclaimed_bytes = nodes.map(|&node| self.compute_unclaimed_bytes(node)).min().unwrap_or(0);
        unclaimed_bytes.saturating_sub(MOVE_MARGIN_BYTES) / (COPY_MARGIN_DIVISOR + 1) * COPY_MARGIN_DIVISOR
    }

    /// Returns whether each member of `target` has a report. The next round also reads those of other regions.
    pub(super) fn request_member_reports(&mut self, target: ShardId) -> bool {
        let shard = &self.topology.shards[&target];
        if shard.spans_regions() {
            self.hysteresis.confirm_condition(Condition::MoveAcrossRegions, 0);
        }
        shard.members.iter().all(|node| self.observation.reports.contains_key(node))
    }
}
