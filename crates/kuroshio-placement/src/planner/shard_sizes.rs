//! Keeps each shared shard below its limit, and empties the shards that must not keep their databases.
//!
//! Such a *source* lists the databases that should leave. Each is assigned to a shared shard with room, also to one that
//! cannot take it in this round. What has no room anywhere gets new shards, so their number follows the data.
//! A shard with a member that is too full is a source too, if its replica cannot move, but only for targets on emptier nodes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kuroshio_catalog::{DatabaseRecord, Record, RegionSpace, ShardPurpose, ShardRecord, Survive};
use kuroshio_proto::ShardId;

use super::new_shards::Demand;
use super::space::{FILL_TOLERANCE, Size};
use super::{MAX_MOVE_COUNT, Planner, has_avoidable_deficit, iter_shared_shards};
use crate::hysteresis::Condition;
use crate::report::ShardReport;
use crate::status::{Subject, Task};

/// The fraction of its limit at which the projected size of a shard makes it give databases away.
const TRIGGER_FRACTION: f64 = 0.9;
/// The fraction to which it then shrinks.
const GOAL_FRACTION: f64 = 0.6;
/// The fraction up to which a shard takes databases.
pub(super) const ROOM_FRACTION: f64 = 0.75;
/// The fraction that the other databases may add to one that nearly exceeds the limit by itself.
const COMPANION_FRACTION: f64 = 0.1;
/// The fraction below which a shard is empty, and takes a database of any size.
const EMPTY_FRACTION: f64 = 0.01;
/// The fraction below which a shard always gets new databases, and the margin by which a shard must exceed it to get none.
const OPEN_FRACTION: f64 = 0.4;
const CLOSING_MARGIN: f64 = 0.1;
/// The shards of a node that are expected to relieve it at the same time.
const RELIEVING_SHARD_COUNT: f64 = 2.0;
/// The databases that leave one source in one round.
const MAX_DEPARTURE_COUNT: usize = 64;

/// The databases that should leave one shard.
struct Departures<'a> {
    source: &'a ShardRecord,
    databases: Vec<(&'a DatabaseRecord, Size)>,
    /// Whether they leave only to relieve a node.
    is_optional: bool,
}

/// A shared shard, with the databases that this round has assigned to it.
struct Target<'a> {
    shard: &'a ShardRecord,
    /// It is infinite before cluster version 9.
    limit_bytes: f64,
    projected_bytes: f64,
    is_ready: bool,
}

impl Target<'_> {
    fn is_empty(&self) -> bool {
        self.projected_bytes <= EMPTY_FRACTION * self.limit_bytes
    }

    fn has_room(&self, size: Size) -> bool {
        self.is_empty()
            || self.projected_bytes + size.projected_bytes as f64 <= ROOM_FRACTION * self.limit_bytes
    }
}

impl<'a> Planner<'a> {
    /// Returns the reported databases of `shard` that may move, the largest first. The very largest stays, because its move costs
    /// the most.
    fn list_movable_databases(
        &self,
        shard: &ShardRecord,
        report: &ShardReport,
    ) -> Vec<(&'a DatabaseRecord, Size)> {
        let mut loads = Vec::from_iter(report.databases.iter().filter(|load| load.projected_bytes > 0));
        loads.sort_by_key(|load| Reverse(load.projected_bytes));
        let databases = loads.into_iter().skip(1).filter_map(|load| {
            let record = self.observation.databases.records.get(&load.database)?;
            (record.route.shard == shard.id && self.hysteresis.permits_move(record.route))
                .then(|| (&**record, load.get_size()))
        });
        databases.collect()
    }

    /// Returns the size that `shard` should give away for its members.
    fn compute_relief_bytes(&self, shard: &ShardRecord) -> f64 {
        let is_growing = self.is_growing(shard);
        let members =
            self.iter_local_members(shard).filter(|node| is_growing || self.unrelieved_nodes.contains(node));
        let excesses =
            members.map(|node| (self.compute_fill(node, 0.0) - self.mean_fill, self.get_usable_bytes(node)));
        let excesses = excesses.filter(|&(excess_fill, _)| excess_fill > FILL_TOLERANCE);
        excesses
            .map(|(excess_fill, usable_bytes)| excess_fill * usable_bytes / RELIEVING_SHARD_COUNT)
            .fold(0.0, f64::max)
    }

    /// Returns the databases that bring the shared `source` to its goal if it is oversized, or else relieve its members.
    fn plan_excess_departures(&self, source: &'a ShardRecord) -> Option<Departures<'a>> {
        let report = self
            .observation
            .get_shard_report(source.id)
            .filter(|report| !self.has_isolable_database(report))?;
        let (size_bytes, limit_bytes) =
            (report.projected_bytes as f64, self.get_shard_limit_bytes(source)? as f64);
        let largest_bytes = report.databases.iter().map(|load| load.projected_bytes).max()? as f64;
        let is_optional = size_bytes
            <= (TRIGGER_FRACTION * limit_bytes).max(largest_bytes + COMPANION_FRACTION * limit_bytes);
        let mut excess_bytes = match is_optional {
            true => Some(self.compute_relief_bytes(source)).filter(|&relief_bytes| relief_bytes > 0.0)?,
            false => size_bytes - GOAL_FRACTION * limit_bytes,
        };
        let mut databases = self.list_movable_databases(source, report);
        databases.retain(|(_, size)| {
            let is_leaving = excess_bytes > if is_optional { size.projected_bytes as f64 / 2.0 } else { 0.0 };
            excess_bytes -= if is_leaving { size.projected_bytes as f64 } else { 0.0 };
            is_leaving
        });
        Some(Departures { source, databases, is_optional })
    }

    /// Returns half of `source`, whose replica fits on no node of the failure domain that it lacks. Each node there may still
    /// have space for a part.
    fn plan_halving(&self, source: &'a ShardRecord) -> Option<Departures<'a>> {
        let report = self.observation.get_shard_report(source.id)?;
        let mut excess_bytes = self.get_shard_limit_bytes(source).map(|_| report.projected_bytes / 2)?;
        let databases = self.list_movable_databases(source, report).into_iter().take_while(|(_, size)| {
            let remaining_bytes = excess_bytes.saturating_sub(size.projected_bytes);
            std::mem::replace(&mut excess_bytes, remaining_bytes) > 0
        });
        Some(Departures { source, databases: databases.collect(), is_optional: false })
    }

    /// Returns the databases and tombstones on the vacant or dedicated `shard` that belong on a shared one.
    fn list_misplaced_databases(&self, shard: &ShardRecord) -> Vec<(&'a DatabaseRecord, Size)> {
        let records = self.observation.databases.records.values().filter(|record| {
            record.route.shard == shard.id
                && !record.state.is_pending()
                && !(record.state.is_visible() && self.find_dedicated_shard(record).is_some())
                && self.hysteresis.permits_move(record.route)
        });
        let databases = records.filter_map(|record| Some((&**record, self.estimate_database_size(record)?)));
        databases.take(MAX_DEPARTURE_COUNT).collect()
    }

    /// Returns the departures from the shards whose reports reflect all of their moves, the largest source first.
    fn list_departures(&mut self, survive: Survive) -> Vec<Departures<'a>> {
        let mut departures = Vec::new();
        for source in self.iter_shards().filter(|shard| shard.survive == survive) {
            let is_settled = self.confirm_settled_shard(source.id);
            departures.extend(match source.purpose {
                ShardPurpose::Shared if is_settled && self.unspread_shards.contains(&source.id) => {
                    self.plan_halving(source)
                }
                _ if !is_settled || !self.is_ready_for_move(source.id) => None,
                ShardPurpose::Catalog => None,
                ShardPurpose::Shared => self.plan_excess_departures(source),
                ShardPurpose::Dedicated(_) | ShardPurpose::Vacant => Some(Departures {
                    source,
                    databases: self.list_misplaced_databases(source),
                    is_optional: false,
                }),
            });
        }
        departures.retain(|departures| !departures.databases.is_empty());
        departures.sort_by_key(|departures| {
            (departures.is_optional, Reverse(self.project_shard_bytes(departures.source.id)))
        });
        departures
    }

    /// Returns the amount by which the fullest member of `shard` would exceed the mean fill with `added_bytes`.
    fn compute_excess_fill(&self, shard: &ShardRecord, added_bytes: u64) -> f64 {
        let get_fill = |node| self.compute_interim_fill(node, added_bytes as f64);
        self.iter_local_members(shard).map(get_fill).fold(0.0, f64::max) - self.mean_fill
    }

    fn list_targets(&self, survive: Survive) -> Vec<Target<'a>> {
        let shards = iter_shared_shards(self.topology, self.region, survive)
            .filter(|shard| !shard.is_founded() || !has_avoidable_deficit(self.topology, shard));
        let targets = shards.map(|shard| Target {
            shard,
            limit_bytes: self
                .get_shard_limit_bytes(shard)
                .map_or(f64::INFINITY, |limit_bytes| limit_bytes as f64),
            projected_bytes: self.project_shard_bytes(shard.id) as f64,
            is_ready: self.is_at_rest(shard.id) && self.observation.get_shard_report(shard.id).is_some(),
        });
        targets.collect()
    }

    /// Starts the moves out of oversized, vacant and dedicated shards, and founds the shards that they need.
    pub(super) fn shrink_shards(&mut self, survive: Survive) {
        let departures = self.list_departures(survive);
        if departures.is_empty() {
            return;
        }
        let mut targets = self.list_targets(survive);
        let required_departures = departures.iter().filter(|departures| !departures.is_optional);
        let required_sources =
            BTreeSet::from_iter(required_departures.map(|departures| departures.source.id));
        targets.retain(|target| !required_sources.contains(&target.shard.id));
        let mut unassigned_databases = Vec::new();
        for Departures { source, databases, is_optional } in departures {
            // An optional source may have become a target.
            if !self.changeable_shards.contains(&source.id) {
                continue;
            }
            let mut previous_index = None;
            for (database, size) in databases {
                previous_index =
                    self.assign_database(database, size, is_optional, &mut targets, previous_index);
                match previous_index {
                    None if is_optional => break,
                    None => unassigned_databases.push((source.id, size)),
                    Some(_) => {}
                }
            }
        }
        self.found_required_shards(survive, &unassigned_databases);
    }

    /// Assigns `database` to the best of `targets` with room, starts its move if that is possible now, and returns the index of
    /// that target. The departures of a source share their target while they can, so that the other shards stay free to move.
    fn assign_database(
        &mut self,
        database: &DatabaseRecord,
        size: Size,
        is_optional: bool,
        targets: &mut [Target],
        previous_index: Option<usize>,
    ) -> Option<usize> {
        let compute_shortfall = |index: usize| {
            size.disk_bytes.saturating_sub(self.compute_move_capacity_bytes(&targets[index].shard.members))
        };
        // Beyond this, a further shard on other nodes is better. In a small zone, every shard has a member that is too full.
        let source_excess_fill = self.compute_excess_fill(&self.topology.shards[&database.route.shard], 0);
        let max_excess_fill = source_excess_fill.max(FILL_TOLERANCE) + FILL_TOLERANCE;
        // It is `None` for a target without room, and 0 for one whose members stay within the tolerance.
        let rank_fill = |index: usize| {
            let target = Some(&targets[index])
                .filter(|target| target.has_room(size) && target.shard.id != database.route.shard)?;
            let excess_fill = self.compute_excess_fill(target.shard, size.projected_bytes);
            let is_permitted = match is_optional {
                true => excess_fill < FILL_TOLERANCE && target.is_ready,
                false => excess_fill < max_excess_fill || target.is_empty(),
            };
            is_permitted.then_some((excess_fill / FILL_TOLERANCE) as u64)
        };
        let previous_index =
            previous_index.filter(|&index| rank_fill(index) == Some(0) && compute_shortfall(index) == 0);
        let index = previous_index.or_else(|| {
            let ranks = (0..targets.len()).filter_map(|index| {
                let (target, fill_rank) = (&targets[index], rank_fill(index)?);
                let share = (10.0 * target.projected_bytes / target.limit_bytes) as u64;
                let weight = (10.0 * self.get_weights(target.shard.id).replica_weight) as u64;
                Some((fill_rank, !target.is_ready, share, weight, index))
            });
            BTreeSet::from_iter(ranks)
                .into_iter()
                .map(|(.., index)| index)
                .find(|&index| compute_shortfall(index) == 0)
        });
        let Some(index) = index else {
            // A further empty shard would have the same nodes.
            let empty_indexes = (0..targets.len()).filter(|&index| !is_optional && targets[index].is_empty());
            let (missing_bytes, index) =
                empty_indexes.map(|index| (compute_shortfall(index), index)).min()?;
            self.report_move_obstacle(database.route.shard, missing_bytes);
            return Some(index);
        };
        let target = &mut targets[index];
        target.projected_bytes += size.projected_bytes as f64;
        if target.is_ready
            && self.plan.moves.len() < MAX_MOVE_COUNT
            && self.request_member_reports(target.shard.id)
        {
            self.start_moves(&[database], target.shard.id);
        }
        Some(index)
    }

    pub(super) fn report_move_obstacle(&mut self, source: ShardId, missing_bytes: u64) {
        let reason = "no shard whose nodes have space can take the databases that must leave";
        self.report_obstacle(Task::Move, Subject::Shard(source), reason.into(), missing_bytes);
    }

    /// Founds shards for `databases`, which have no room. Each has its source.
    fn found_required_shards(&mut self, survive: Survive, databases: &[(ShardId, Size)]) {
        let mut room_bytes = 0.0;
        for &(source, size) in databases {
            if room_bytes <= 0.0 {
                let demand = Demand { disk_bytes: size.disk_bytes, hot_source: None };
                if survive == Survive::Region {
                    self.hysteresis.confirm_condition(Condition::MoveAcrossRegions, 0);
                }
                let Some(shard) = self.create_shard(survive, ShardPurpose::Shared, demand) else {
                    let missing_bytes = self.compute_founding_shortfall(demand);
                    self.report_move_obstacle(source, missing_bytes);
                    continue;
                };
                let limit_bytes = self.get_shard_limit_bytes(&shard);
                room_bytes =
                    limit_bytes.map_or(f64::INFINITY, |limit_bytes| GOAL_FRACTION * limit_bytes as f64);
            }
            room_bytes -= size.projected_bytes as f64;
        }
    }

    /// Returns the shared shards that should get no new database: those with a full member, and the larger or fuller half of
    /// the others, unless they are small.
    fn list_full_shards(&self, survive: Survive, previous: Option<&RegionSpace>) -> BTreeSet<ShardId> {
        let shards = iter_shared_shards(self.topology, self.region, survive).filter_map(|shard| {
            let share = self.project_shard_bytes(shard.id) as f64 / self.get_shard_limit_bytes(shard)? as f64;
            Some((shard.id, share + f64::from(self.compute_excess_fill(shard, 0) > 1.5 * FILL_TOLERANCE)))
        });
        let scores = BTreeMap::from_iter(shards);
        let mut sorted_scores = Vec::from_iter(scores.values().copied());
        sorted_scores.sort_by(f64::total_cmp);
        let median = sorted_scores.get(scores.len().saturating_sub(1) / 2).copied().unwrap_or(0.0);
        let is_full = |&(shard, score): &(ShardId, f64)| {
            let was_full = previous.is_some_and(|space| space.full_shards.contains(&shard));
            score > median.max(OPEN_FRACTION) + if was_full { 0.0 } else { CLOSING_MARGIN }
                || self.topology.shards[&shard]
                    .members
                    .iter()
                    .any(|&node| self.observation.is_node_full(node))
        };
        scores.into_iter().filter(is_full).map(|(shard, _)| shard).collect()
    }

    /// Records the region's shard limit and its full shards. Every node applies each record, so a change must last.
    pub(super) fn publish_region_space(&mut self) {
        let previous = self.topology.region_spaces.get(&self.region);
        let nodes = self.topology.iter_region_nodes(self.region).filter(|node| node.is_active());
        let previous_limit_bytes = previous.map(|space| space.shard_limit_bytes);
        let limits =
            nodes.filter_map(|node| self.get_node_limit_bytes(node.spec.id).or(previous_limit_bytes));
        let Some(shard_limit_bytes) = limits.min() else { return };
        let full_shards =
            [Survive::Zone, Survive::Region].map(|survive| self.list_full_shards(survive, previous));
        let space =
            RegionSpace { shard_limit_bytes, full_shards: full_shards.into_iter().flatten().collect() };
        let delay_ms = previous.map_or(0, |_| self.get_report_delay_ms());
        if previous != Some(&space)
            && self.hysteresis.confirm_condition(Condition::OutdatedRegionSpace, delay_ms)
        {
            self.hysteresis.restart_condition(Condition::OutdatedRegionSpace);
            self.plan.records.push(Record::RegionSpace(self.region, space));
        }
    }
}
