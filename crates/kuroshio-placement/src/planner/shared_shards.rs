//! The balance of cost and stored bytes among the shared shards of the region.
//!
//! A load is a vector of both, in units of the shards' mean. Databases move only between two shards that differ by
//! more than a tolerance, and each lowers the sum of the squared loads by a margin. The mean does not change with a
//! move, so a steady load reaches a fixed point, and balancing one dimension never undoes the other's balance.

use std::ops::{Add, Sub};

use kuroshio_catalog::{DatabaseRecord, ShardRecord, Survive, Topology};
use kuroshio_proto::{RegionId, ShardId};

use super::databases::has_dominant_database;
use super::{Observation, Planner, iter_shared_shards};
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
/// The intervals after a move within which both shards report a sample that began after it.
const SETTLING_INTERVAL_COUNT: u32 = 2;
/// The moves of one round, above which no further pair of shards starts any. Each writes the catalog twice.
const MAX_MOVE_COUNT: usize = 512;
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

/// A shard that gives and takes databases.
struct Participant<'a> {
    id: ShardId,
    /// The loads with the lower and with the higher of the smoothed and the latest cost. A source is judged by the
    /// first and a target by the second, so the delay of the smoothing never repeats a move.
    min_load: Load,
    max_load: Load,
    /// The reported databases, heaviest first, with their loads and stored bytes.
    databases: Vec<(&'a DatabaseRecord, Load, u64)>,
    /// Whether the leader's node is saturated.
    is_saturated: bool,
    /// Whether the shard's report reflects all of its moves.
    is_settled: bool,
}

/// The databases that one shard could give to another.
struct Step<'a> {
    target: &'a Participant<'a>,
    databases: Vec<&'a DatabaseRecord>,
    /// The decrease of the sum of the squared loads.
    gain: f64,
}

fn plan_step<'a>(
    planner: &Planner,
    source: &Participant<'a>,
    target: &'a Participant<'a>,
    mean: Load,
) -> Option<Step<'a>> {
    let (mut source_load, mut target_load) = (source.min_load, target.max_load);
    let Load { cost, size } = source_load - target_load;
    if cost.max(size) <= TOLERANCE || target.is_saturated {
        return None;
    }
    let get_excess = |load: Load| if cost > size { (load - mean).cost } else { (load - mean).size };
    let mut step = Step { target, databases: Vec::new(), gain: 0.0 };
    let mut spare_bytes = planner.compute_move_capacity_bytes(&planner.topology.shards[&target.id].members);
    let mut movable_load = source_load;
    for &(record, load, stored_bytes) in &source.databases {
        let product = load.compute_dot_product(source_load - target_load);
        let square = load.compute_dot_product(load);
        if product <= MIN_DIFFERENCE_RATIO * square || stored_bytes > spare_bytes {
            movable_load = movable_load - load;
            continue;
        }
        step.databases.push(record);
        step.gain += 2.0 * (product - square);
        (source_load, target_load, spare_bytes) =
            (source_load - load, target_load + load, spare_bytes - stored_bytes);
        // Further databases would have to move again, to or from a third shard.
        if get_excess(target_load) >= 0.0 || get_excess(source_load) <= -TOLERANCE / 2.0 {
            break;
        }
    }
    Some(step)
        .filter(|step| !step.databases.is_empty() && movable_load.get_max_component() >= MIN_MOVABLE_LOAD)
}

/// Returns the mean cost and the mean stored bytes of `reports`.
fn compute_mean_load<'a>(reports: impl ExactSizeIterator<Item = &'a ShardReport>) -> [f64; 2] {
    let count = reports.len() as f64;
    reports.fold([0.0; 2], |[cost, size_bytes], report| {
        [cost + report.cost / count, size_bytes + report.stored_bytes as f64 / count]
    })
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
        let [cost, size_bytes] = compute_mean_load(reports.iter().copied());
        reports.len() < topology.iter_region_nodes(region).count()
            && (cost >= SHORTAGE_FRACTION
                || size_bytes >= SHORTAGE_FRACTION * config.get_large_database_bytes() as f64)
    })
}

impl<'a> Planner<'a> {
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
        let build_load = |cost: f64, stored_bytes: u64| Load {
            cost: cost / unit_rate,
            size: stored_bytes as f64 / unit_bytes,
        };
        let ShardReport { cost, latest_cost, stored_bytes, .. } = *report;
        let databases = report.databases.iter().filter_map(|load| {
            let record =
                inventory.records.get(&load.database).filter(|record| record.route.shard == shard.id)?;
            Some((&**record, build_load(load.cost, load.stored_bytes), load.stored_bytes))
        });
        let mut databases: Vec<_> = databases.collect();
        databases.retain(|(record, ..)| self.hysteresis.permits_move(record.route));
        databases.sort_by(|(_, a, _), (_, b, _)| b.get_max_component().total_cmp(&a.get_max_component()));
        let settling_ms = SETTLING_INTERVAL_COUNT.saturating_mul(self.config.interval_ms);
        Participant {
            id: shard.id,
            min_load: build_load(cost.min(latest_cost), stored_bytes),
            max_load: build_load(cost.max(latest_cost), stored_bytes),
            databases,
            is_saturated: self.is_saturated(statuses[&shard.id].leader),
            is_settled: !inventory.moving_shards.contains(&shard.id)
                && self.hysteresis.confirm_condition(Condition::SettledShard(shard.id), settling_ms),
        }
    }

    /// Lets each shard, heaviest first, give databases to the one where they gain the most.
    pub(super) fn balance_databases(&mut self, survive: Survive) {
        let (mut participants, mean) = self.list_participants(survive);
        participants
            .sort_by(|a, b| b.min_load.get_max_component().total_cmp(&a.min_load.get_max_component()));
        for source in &participants {
            let steps: Vec<_> =
                participants.iter().filter_map(|target| plan_step(self, source, target, mean)).collect();
            let condition = Condition::DatabaseSurplus(source.id);
            if steps.is_empty() || !self.hysteresis.confirm_condition(condition, self.config.balance_delay_ms)
            {
                continue;
            }
            // A step that gains far less than one with a busy target would cause further moves later.
            let min_gain = steps.iter().map(|step| step.gain).fold(0.0, f64::max) / 2.0;
            let is_ready = |shard: &Participant| shard.is_settled && self.is_ready_for_move(shard.id);
            let ready_steps = steps.iter().filter(|step| step.gain >= min_gain && is_ready(step.target));
            if let Some(step) = ready_steps.max_by(|a, b| a.gain.total_cmp(&b.gain))
                && is_ready(source)
                && self.plan.moves.len() < MAX_MOVE_COUNT
                && self.request_member_reports(step.target.id)
            {
                self.start_moves(&step.databases, step.target.id);
            }
        }
    }
}
