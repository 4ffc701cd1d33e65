//! The balance of cost and projected size among the shared shards of the region.
//!
//! A load is a vector of both, in units of the shards' mean. Databases move only between two shards that differ by
//! more than a tolerance, and each lowers the sum of the squared loads by a margin. The mean does not change with a
//! move, so a steady load reaches a fixed point, and balancing one dimension never undoes the other's balance.
//! Disk space bounds each move: it makes no shard oversized, and no node fuller than the tolerance or than the ones it relieves.

use std::ops::{Add, Sub};

use kuroshio_catalog::{DatabaseRecord, ShardRecord, Survive, Topology};
use kuroshio_proto::{NodeId, RegionId, ShardId};

use super::databases::has_dominant_database;
use super::shard_sizes::ROOM_FRACTION;
use super::space::{FILL_TOLERANCE, Size};
use super::{MAX_MOVE_COUNT, Observation, Planner, iter_shared_shards};
use crate::PlacementConfig;
use crate::hysteresis::Condition;
use crate::report::ShardReport;

/// The difference between two shards, as a fraction of the mean, above which databases move.
const TOLERANCE: f64 = 1.0 / 3.0;
/// The least load, as a fraction of the mean, that a shard must be able to give away.
const MIN_MOVABLE_LOAD: f64 = TOLERANCE / 4.0;
/// The least ratio of the difference between two shards to the load of a database that moves. At 1, the move would
/// only exchange the two shards' loads.
const MIN_DIFFERENCE_RATIO: f64 = 1.5;
/// The fraction of a hot database's cost or a large size at which the mean region-survivable shard has too much load.
const SHORTAGE_FRACTION: f64 = 0.25;

/// A cost and a size, each divided by its unit.
#[derive(Debug, Clone, Copy, Default)]
struct Load {
    cost: f64,
    size: f64,
}

impl Load {
    fn compute_dot_product(self, other: Self) -> f64 {
        self.cost * other.cost + self.size * other.size
    }

    fn get_max_component(self) -> f64 {
        self.cost.max(self.size)
    }
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { cost: self.cost + other.cost, size: self.size + other.size }
    }
}

impl Sub for Load {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { cost: self.cost - other.cost, size: self.size - other.size }
    }
}

/// The disk space of a shard.
struct Space {
    /// Its members in the region, each with its fill and its usable bytes.
    members: Vec<(NodeId, f64, f64)>,
    /// The size that fits below its limit and on its disks.
    capacity_bytes: u64,
}

impl Space {
    fn iter_distinct_members(&self, other: &Self) -> impl Iterator<Item = (f64, f64)> {
        let members =
            self.members.iter().filter(|member| other.members.iter().all(|other| other.0 != member.0));
        members.map(|&(_, fill, usable_bytes)| (fill, usable_bytes))
    }

    /// Returns the projected size that may move here from `source`.
    fn compute_capacity_bytes(&self, source: &Self, tolerated_fill: f64) -> u64 {
        let max_fill =
            source.iter_distinct_members(self).map(|(fill, _)| fill).fold(tolerated_fill, f64::max);
        let capacities = self
            .iter_distinct_members(source)
            .map(|(fill, usable_bytes)| ((max_fill - fill) * usable_bytes) as u64);
        capacities.fold(self.capacity_bytes, u64::min)
    }
}

/// A shard that gives and takes databases.
struct Participant<'a> {
    id: ShardId,
    /// The loads with the lower and with the higher of the smoothed and the latest cost. A source is judged by the
    /// first and a target by the second, so the delay of the smoothing never repeats a move.
    min_load: Load,
    max_load: Load,
    /// The reported databases, heaviest first.
    databases: Vec<(&'a DatabaseRecord, Load, Size)>,
    space: Space,
    /// Whether the leader's node is saturated.
    is_saturated: bool,
    /// Whether the shard's report reflects all of its moves.
    is_settled: bool,
}

/// The databases that one shard could give to another.
struct Step<'a> {
    target: ShardId,
    is_target_settled: bool,
    databases: Vec<&'a DatabaseRecord>,
    /// The decrease of the sum of the squared loads.
    gain: f64,
}

fn plan_step<'a>(
    planner: &Planner,
    source: &Participant<'a>,
    target: &Participant,
    mean: Load,
) -> Option<Step<'a>> {
    let (mut source_load, mut target_load) = (source.min_load, target.max_load);
    let Load { cost, size } = source_load - target_load;
    if cost.max(size) <= TOLERANCE || target.is_saturated {
        return None;
    }
    let get_excess = |load: Load| if cost > size { (load - mean).cost } else { (load - mean).size };
    let mut step =
        Step { target: target.id, is_target_settled: target.is_settled, databases: Vec::new(), gain: 0.0 };
    let mut spare_bytes =
        target.space.compute_capacity_bytes(&source.space, planner.mean_fill + FILL_TOLERANCE);
    let mut movable_load = source_load;
    for &(record, load, Size { projected_bytes, .. }) in &source.databases {
        let product = load.compute_dot_product(source_load - target_load);
        let square = load.compute_dot_product(load);
        if product <= MIN_DIFFERENCE_RATIO * square || projected_bytes > spare_bytes {
            movable_load = movable_load - load;
            continue;
        }
        step.databases.push(record);
        step.gain += 2.0 * (product - square);
        (source_load, target_load, spare_bytes) =
            (source_load - load, target_load + load, spare_bytes - projected_bytes);
        // Further databases would have to move again, to or from a third shard.
        if get_excess(target_load) >= 0.0 || get_excess(source_load) <= -TOLERANCE / 2.0 {
            break;
        }
    }
    Some(step)
        .filter(|step| !step.databases.is_empty() && movable_load.get_max_component() >= MIN_MOVABLE_LOAD)
}

/// Returns the mean cost and the mean projected size of `reports`.
fn compute_mean_load<'a>(reports: impl ExactSizeIterator<Item = &'a ShardReport>) -> [f64; 2] {
    let count = reports.len() as f64;
    reports.fold([0.0; 2], |[cost, size_bytes], report| {
        [cost + report.cost / count, size_bytes + report.projected_bytes as f64 / count]
    })
}

/// Returns the load of `reports` on `shard_count` region-survivable shards, as a fraction of the load that needs another.
pub(super) fn compute_shortage_ratio<'a>(
    config: &PlacementConfig,
    reports: impl Iterator<Item = &'a ShardReport>,
    shard_count: usize,
) -> f64 {
    let [cost, size] = reports.fold([0.0; 2], |[cost, size], report| {
        [cost + report.cost, size + report.stored_bytes as f64 / config.get_large_database_bytes() as f64]
    });
    f64::max(cost, size) / shard_count as f64 / SHORTAGE_FRACTION
}

/// Returns whether `region` needs another shared shard that survives it. It has at most one per node.
pub(super) fn has_region_shard_shortage(
    topology: &Topology,
    region: RegionId,
    config: &PlacementConfig,
    observation: &Observation,
) -> bool {
    let reports = iter_shared_shards(topology, region, Survive::Region).map(|shard| {
        let has_several_databases =
            observation.databases.counts.get(&shard.id).is_some_and(|&count| count > 1);
        let report = observation.get_shard_report(shard.id)?;
        (has_several_databases && !has_dominant_database(config, report)).then_some(report)
    });
    reports.collect::<Option<Vec<_>>>().is_some_and(|reports| {
        reports.len() < topology.iter_region_nodes(region).count()
            && compute_shortage_ratio(config, reports.iter().copied(), reports.len()) >= 1.0
    })
}

impl<'a> Planner<'a> {
    fn measure_space(&self, shard: ShardId) -> Space {
        let shard = &self.topology.shards[&shard];
        let members = self
            .iter_local_members(shard)
            .map(|node| (node, self.compute_interim_fill(node, 0.0), self.get_usable_bytes(node)));
        let max_bytes = self
            .get_shard_limit_bytes(shard)
            .map_or(f64::INFINITY, |limit_bytes| ROOM_FRACTION * limit_bytes as f64);
        let room_bytes = (max_bytes - self.project_shard_bytes(shard.id) as f64) as u64;
        Space {
            members: members.collect(),
            capacity_bytes: room_bytes.min(self.compute_move_capacity_bytes(&shard.members)),
        }
    }

    /// Returns the shards that take part, and their mean load.
    fn list_participants(&mut self, survive: Survive) -> (Vec<Participant<'a>>, Load) {
        let observation = self.observation;
        let shards = iter_shared_shards(self.topology, self.region, survive)
            .filter_map(|shard| Some((shard, observation.get_shard_report(shard.id)?)))
            .filter(|(_, report)| !self.has_isolable_database(report));
        let shards: Vec<_> = shards.collect();
        let mean_load = compute_mean_load(shards.iter().map(|&(_, report)| report));
        let negligible_load = self.config.get_negligible_load();
        let units = [0, 1].map(|index| mean_load[index].max(negligible_load[index] / TOLERANCE));
        let participants =
            shards.into_iter().map(|(shard, report)| self.build_participant(shard, report, units));
        (participants.collect(), Load { cost: mean_load[0] / units[0], size: mean_load[1] / units[1] })
    }

    fn build_participant(
        &mut self,
        shard: &ShardRecord,
        report: &ShardReport,
        [unit_rate, unit_bytes]: [f64; 2],
    ) -> Participant<'a> {
        let Observation { statuses, databases: inventory, .. } = self.observation;
        let build_load = |cost: f64, projected_bytes: u64| Load {
            cost: cost / unit_rate,
            size: projected_bytes as f64 / unit_bytes,
        };
        let ShardReport { cost, latest_cost, projected_bytes, .. } = *report;
        let databases = report.databases.iter().filter_map(|load| {
            let record =
                inventory.records.get(&load.database).filter(|record| record.route.shard == shard.id)?;
            Some((&**record, build_load(load.cost, load.projected_bytes), load.get_size()))
        });
        let mut databases: Vec<_> = databases.collect();
        databases.retain(|(record, ..)| self.hysteresis.permits_move(record.route));
        databases.sort_by(|(_, a, _), (_, b, _)| b.get_max_component().total_cmp(&a.get_max_component()));
        Participant {
            id: shard.id,
            min_load: build_load(cost.min(latest_cost), projected_bytes),
            max_load: build_load(cost.max(latest_cost), projected_bytes),
            databases,
            space: self.measure_space(shard.id),
            is_saturated: self.is_saturated(statuses[&shard.id].leader),
            is_settled: self.confirm_settled_shard(shard.id),
        }
    }

    /// Lets each shard, heaviest first, give databases to the one where they gain the most.
    pub(super) fn balance_databases(&mut self, survive: Survive) {
        let (mut participants, mean) = self.list_participants(survive);
        participants
            .sort_by(|a, b| b.min_load.get_max_component().total_cmp(&a.min_load.get_max_component()));
        for index in 0..participants.len() {
            let source = &participants[index];
            let steps: Vec<_> =
                participants.iter().filter_map(|target| plan_step(self, source, target, mean)).collect();
            let condition = Condition::DatabaseSurplus(source.id);
            if steps.is_empty() || !self.hysteresis.confirm_condition(condition, self.config.balance_delay_ms)
            {
                continue;
            }
            // A step that gains far less than one with a busy target would cause further moves later.
            let min_gain = steps.iter().map(|step| step.gain).fold(0.0, f64::max) / 2.0;
            let ready_steps = (steps.iter()).filter(|step| {
                step.gain >= min_gain && step.is_target_settled && self.is_ready_for_move(step.target)
            });
            if source.is_settled
                && self.is_ready_for_move(source.id)
                && self.plan.moves.len() < MAX_MOVE_COUNT
                && let Some(step) = ready_steps.max_by(|a, b| a.gain.total_cmp(&b.gain))
                && self.request_member_reports(step.target)
            {
                self.start_moves(&step.databases, step.target);
                participants
                    .iter_mut()
                    .for_each(|participant| participant.space = self.measure_space(participant.id));
            }
        }
    }
}
