//! The dedicated shards of the region.
//!
//! A hot or large database that shares its shard, and is no partition, gets a dedicated one, and a hot one gets the largest nodes. It keeps
//! that shard until it has been far below both thresholds for ten times as long; the vacant shard then waits for the next
//! such database, or is removed. The purposes in the catalog say where each database belongs,
//! so a later controller finishes what an earlier one began.

use std::collections::BTreeSet;

use kuroshio_catalog::{DatabaseRecord, ShardPurpose, ShardRecord};
use kuroshio_proto::{ShardId, is_revision_sealed};

use super::new_shards::Demand;
use super::{Planner, has_avoidable_deficit};
use crate::PlacementConfig;
use crate::hysteresis::Condition;
use crate::report::{DatabaseReport, ShardReport};
use crate::status::{Subject, Task};

/// The intervals after a move within which both shards report a sample that began after it.
const SETTLING_INTERVAL_COUNT: u32 = 2;
/// The ratio of the delay before a database loses its dedicated shard to the delay before it gets one.
const RELEASE_DELAY_FACTOR: u32 = 10;
/// The fractions of the thresholds below which a database loses its dedicated shard.
const RELEASE_COST_FRACTION: f64 = 0.25;
const RELEASE_SIZE_FRACTION: f64 = 0.5;
/// The intervals after which a database leaves a hot shard, if that gives it clearly more CPU.
const URGENT_DELAY_INTERVAL_COUNT: u32 = 2;
/// The share of a shard's cost below which a hot database gains clearly from a shard of its own.
const URGENT_COST_FRACTION: f64 = 0.75;

fn is_dominant(config: &PlacementConfig, load: &DatabaseReport) -> bool {
    load.cost >= 1.0 || load.size_bytes >= config.get_large_database_bytes()
}

fn build_demand(database: &DatabaseRecord, load: &DatabaseReport) -> Demand {
    Demand { disk_bytes: load.disk_bytes, hot_source: (load.cost >= 1.0).then_some(database.route.shard) }
}

/// Returns whether a database of `report` is hot or large.
pub(super) fn has_dominant_database(config: &PlacementConfig, report: &ShardReport) -> bool {
    report.databases.iter().any(|load| is_dominant(config, load))
}

impl<'a> Planner<'a> {
    pub(super) fn find_dedicated_shard(&self, database: &DatabaseRecord) -> Option<&'a ShardRecord> {
        self.dedicated_shards.get(&(database.name.as_str(), database.survive)).copied()
    }

    /// Returns whether `shard` is at rest in its failure domains, and this round has not used it.
    pub(super) fn is_at_rest(&self, shard: ShardId) -> bool {
        self.changeable_shards.contains(&shard)
            && !has_avoidable_deficit(self.topology, &self.topology.shards[&shard])
            && Self::is_fully_healthy(&self.topology.shards[&shard], &self.observation.statuses[&shard])
    }

    /// Returns whether `shard` is at rest, and takes part in no move.
    pub(super) fn is_ready_for_move(&self, shard: ShardId) -> bool {
        !self.observation.databases.moving_shards.contains(&shard) && self.is_at_rest(shard)
    }

    /// Returns whether the report of `shard` reflects all of its moves.
    pub(super) fn confirm_settled_shard(&mut self, shard: ShardId) -> bool {
        let settling_ms = SETTLING_INTERVAL_COUNT.saturating_mul(self.config.interval_ms);
        self.observation.get_shard_report(shard).is_some()
            && !self.observation.databases.moving_shards.contains(&shard)
            && self.hysteresis.confirm_condition(Condition::SettledShard(shard), settling_ms)
    }

    /// Returns the space that the members of `shard` lack for `database`, once its size is known.
    fn compute_move_shortfall(&self, shard: ShardId, database: &DatabaseRecord) -> Option<u64> {
        let capacity_bytes = self.compute_move_capacity_bytes(&self.topology.shards[&shard].members);
        Some(self.estimate_database_size(database)?.disk_bytes.saturating_sub(capacity_bytes))
    }

    fn has_space_for_database(&self, shard: ShardId, database: &DatabaseRecord) -> bool {
        self.compute_move_shortfall(shard, database) == Some(0)
    }

    pub(super) fn start_moves(&mut self, databases: &[&DatabaseRecord], target: ShardId) {
        for database in databases {
            for shard in [database.route.shard, target] {
                self.changeable_shards.remove(&shard);
                self.defer_node_balance(shard);
                self.hysteresis.restart_condition(Condition::SettledShard(shard));
            }
            self.hysteresis.record_move(database.route, self.config.balance_delay_ms);
            self.reserve_move_space(database, target);
            self.plan.moves.push((database.name.clone(), database.route.shard, target));
        }
    }

    pub(super) fn place_databases(&mut self) {
        let mut claimed_shards = BTreeSet::new();
        for shard in self.iter_shards() {
            match &shard.purpose {
                ShardPurpose::Dedicated(name) => self.reconcile_dedication(shard, name),
                ShardPurpose::Shared => self.isolate_dominant_database(shard, &mut claimed_shards),
                ShardPurpose::Catalog | ShardPurpose::Vacant => {}
            }
        }
        for database in self.observation.databases.records.values().filter(|record| record.state.is_visible())
        {
            let source = database.route.shard;
            if let Some(target) =
                self.find_dedicated_shard(database).map(|shard| shard.id).filter(|&target| target != source)
                && self.hysteresis.permits_move(database.route)
                && self.is_ready_for_move(source)
                && self.is_ready_for_move(target)
                && self.request_member_reports(target)
            {
                match self.compute_move_shortfall(target, database) {
                    Some(0) => self.start_moves(&[database], target),
                    Some(missing_bytes) => self.report_isolation_obstacle(database, missing_bytes),
                    None => {}
                }
            }
        }
    }

    fn report_isolation_obstacle(&mut self, database: &DatabaseRecord, missing_bytes: u64) {
        let reason =
            format!("no nodes have the disk space for a dedicated shard of database {:?}", database.name);
        self.report_obstacle(Task::Move, Subject::Shard(database.route.shard), reason, missing_bytes);
    }

    /// Vacates a dedicated shard whose database has left the region, or has long been neither hot nor large.
    fn reconcile_dedication(&mut self, shard: &ShardRecord, name: &str) {
        let databases = &self.observation.databases;
        let is_in_region = (databases.records.values()).any(|record| {
            record.name == name && record.survive == shard.survive && record.state.is_visible()
        });
        let max_disk_bytes =
            RELEASE_SIZE_FRACTION * self.get_shard_limit_bytes(shard).unwrap_or(u64::MAX) as f64;
        let max_size_bytes = RELEASE_SIZE_FRACTION * self.config.get_large_database_bytes() as f64;
        // A database that is yet to arrive is neither counted nor reported.
        let is_idle = databases.counts.contains_key(&shard.id)
            && self.observation.get_shard_report(shard.id).is_some_and(|report| {
                report.cost < RELEASE_COST_FRACTION
                    && (report.projected_bytes as f64) < max_disk_bytes
                    && report.databases.iter().all(|load| (load.size_bytes as f64) < max_size_bytes)
            });
        let delay_ms = self.config.balance_delay_ms.saturating_mul(RELEASE_DELAY_FACTOR);
        let is_released =
            is_idle && self.hysteresis.confirm_condition(Condition::IdleDedicatedShard(shard.id), delay_ms);
        if (is_released || !is_in_region) && self.changeable_shards.contains(&shard.id) {
            self.write_shard(ShardRecord { purpose: ShardPurpose::Vacant, ..shard.clone() });
        }
    }

    /// Dedicates a vacant or a new shard to a database that dominates `shard`. `claimed_shards` are those
    /// for which this round has dedicated one.
    fn isolate_dominant_database(&mut self, shard: &ShardRecord, claimed_shards: &mut BTreeSet<ShardId>) {
        let Some(report) = self.observation.get_shard_report(shard.id) else { return };
        let records = &self.observation.databases.records;
        let loads = report.databases.iter().filter(|load| is_dominant(self.config, load));
        let (leaving, staying): (Vec<_>, Vec<_>) = loads
            .filter_map(|load| Some((&**records.get(&load.database)?, load)))
            .filter(|(database, _)| database.get_parent().is_none())
            .partition(|(database, _)| {
                database.route.shard != shard.id || self.find_dedicated_shard(database).is_some()
            });
        let remaining_cost = report.cost - leaving.iter().map(|(_, load)| load.cost).sum::<f64>();
        let database_count = self.observation.databases.counts.get(&shard.id).copied().unwrap_or(0);
        let leaving_count = leaving.iter().filter(|(database, _)| database.route.shard == shard.id).count();
        let is_shared = database_count > leaving_count + 1;
        for (database, load) in staying {
            let demand = build_demand(database, load);
            let has_larger_nodes = self.has_larger_nodes(shard, demand);
            let is_urgent =
                demand.hot_source.is_some_and(|source| self.topology.hot_leaders.contains_key(&source))
                    && (has_larger_nodes
                        || load.cost < URGENT_COST_FRACTION * remaining_cost.min(report.latest_cost));
            // A size does not fluctuate as a cost does.
            let delay_ms = if load.size_bytes >= self.config.get_large_database_bytes() && is_shared {
                0
            } else if is_urgent {
                URGENT_DELAY_INTERVAL_COUNT
                    .saturating_mul(self.config.interval_ms)
                    .min(self.config.balance_delay_ms)
            } else {
                self.config.balance_delay_ms
            };
            if !(is_shared || has_larger_nodes)
                || !self.hysteresis.confirm_condition(Condition::DominantDatabase(load.database), delay_ms)
            {
                continue;
            }
            if !self.can_isolate_database(database, load) {
                if let missing_bytes @ 1.. = self.compute_founding_shortfall(demand) {
                    self.report_isolation_obstacle(database, missing_bytes);
                }
                continue;
            }
            if !claimed_shards.insert(shard.id) {
                continue;
            }
            let purpose = ShardPurpose::Dedicated(database.name.clone());
            if let Some(vacant) = self.find_vacant_shard(database, demand) {
                self.defer_node_balance(shard.id);
                self.write_shard(ShardRecord { purpose, ..vacant.clone() });
            } else if claimed_shards.len() <= self.count_unreserved_shards() {
                self.defer_node_balance(shard.id);
                self.create_shard(shard.survive, purpose, demand);
            }
        }
    }

    /// Returns whether `demand` is of a hot database, and a new shard would offer it more cores than `shard`.
    fn has_larger_nodes(&self, shard: &ShardRecord, demand: Demand) -> bool {
        let Some(source) = demand.hot_source.filter(|_| self.count_unreserved_shards() > 0) else {
            return false;
        };
        self.plan_shard(shard.survive, ShardPurpose::Vacant, demand).is_some_and(|planned| {
            self.measure_capacity(&planned, source) > self.measure_capacity(shard, source)
        })
    }

    fn find_vacant_shard(&self, database: &DatabaseRecord, demand: Demand) -> Option<&'a ShardRecord> {
        self.iter_shards().find(|shard| {
            shard.purpose == ShardPurpose::Vacant
                && !is_revision_sealed(shard.revision)
                && shard.survive == database.survive
                && self.has_space_for_database(shard.id, database)
                && self.is_ready_for_move(shard.id)
                && !self.observation.databases.counts.contains_key(&shard.id)
                && !self.has_larger_nodes(shard, demand)
        })
    }

    /// Returns whether a vacant or a new shard has space for `database`.
    fn can_isolate_database(&self, database: &DatabaseRecord, load: &DatabaseReport) -> bool {
        let demand = build_demand(database, load);
        self.find_vacant_shard(database, demand).is_some()
            || (self.count_unreserved_shards() > 0
                && self.plan_shard(database.survive, ShardPurpose::Vacant, demand).is_some())
    }

    /// Returns the number of shards that the region may still dedicate: it has at most one per node.
    fn count_unreserved_shards(&self) -> usize {
        let is_reserved =
            |shard: &&ShardRecord| matches!(shard.purpose, ShardPurpose::Dedicated(_) | ShardPurpose::Vacant);
        let node_count = self.topology.iter_region_nodes(self.region).count();
        node_count.saturating_sub(self.iter_shards().filter(is_reserved).count())
    }

    /// Returns whether a database of `report` is hot or large, and has or can get a shard of its own.
    pub(super) fn has_isolable_database(&self, report: &ShardReport) -> bool {
        report.databases.iter().filter(|load| is_dominant(self.config, load)).any(|load| {
            let record = self.observation.databases.records.get(&load.database);
            record.filter(|record| record.get_parent().is_none()).is_some_and(|record| {
                match self.find_dedicated_shard(record) {
                    Some(shard) => {
                        record.move_target.is_some() || self.has_space_for_database(shard.id, record)
                    }
                    None => self.can_isolate_database(record, load),
                }
            })
        })
    }
}
