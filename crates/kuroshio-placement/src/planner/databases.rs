//! The dedicated shards of the region.
//!
//! A hot or large database that shares its shard gets a dedicated one. It keeps that shard until it has been far
//! below both thresholds for ten times as long; the vacant shard then waits for the next such database. The
//! purposes in the catalog say where each database belongs, so a later controller finishes what an earlier one began.

use std::collections::BTreeSet;

use kuroshio_catalog::{DatabaseRecord, ShardPurpose, ShardRecord, ShardState};
use kuroshio_proto::ShardId;

use super::{Planner, has_avoidable_deficit, iter_shared_shards};
use crate::PlacementConfig;
use crate::hysteresis::Condition;
use crate::report::{DatabaseReport, ShardReport};

/// The ratio of the delay before a database loses its dedicated shard to the delay before it gets one.
const RELEASE_DELAY_FACTOR: u32 = 10;
/// The fractions of the thresholds below which a database loses its dedicated shard.
const RELEASE_RATE_FRACTION: f64 = 0.25;
const RELEASE_SIZE_FRACTION: f64 = 0.5;

fn is_dominant(config: &PlacementConfig, load: &DatabaseReport) -> bool {
    load.requests_per_s >= config.hot_requests_per_s.into()
        || load.size_bytes >= config.get_large_database_bytes()
}

/// Returns whether a database of `report` is hot or large.
pub(super) fn has_dominant_database(config: &PlacementConfig, report: &ShardReport) -> bool {
    report.databases.iter().any(|load| is_dominant(config, load))
}

impl<'a> Planner<'a> {
    fn iter_shards(&self) -> impl Iterator<Item = &'a ShardRecord> + use<'a> {
        self.topology.iter_region_shards(self.region).filter(|shard| shard.state != ShardState::Abandoned)
    }

    fn find_dedicated_shard(&self, database: &DatabaseRecord) -> Option<&'a ShardRecord> {
        self.iter_shards().find(|shard| {
            shard.survive == database.survive
                && matches!(&shard.purpose, ShardPurpose::Dedicated(name) if *name == database.name)
        })
    }

    /// Returns whether `shard` may send or receive a database: it is at rest in its failure domains, and takes part
    /// in no other move.
    pub(super) fn is_ready_for_move(&self, shard: ShardId) -> bool {
        self.changeable_shards.contains(&shard)
            && !self.observation.databases.moving_shards.contains(&shard)
            && !has_avoidable_deficit(self.topology, &self.topology.shards[&shard])
            && Self::is_fully_healthy(&self.topology.shards[&shard], &self.observation.statuses[&shard])
    }

    fn has_space_for_database(&self, shard: ShardId, database: &DatabaseRecord) -> bool {
        let capacity_bytes = self.compute_move_capacity_bytes(&self.topology.shards[&shard].members);
        self.estimate_stored_bytes(database).is_some_and(|stored_bytes| stored_bytes <= capacity_bytes)
    }

    fn find_lightest_shared_shard(&self, like: &ShardRecord, database: &DatabaseRecord) -> Option<ShardId> {
        let shards = iter_shared_shards(self.topology, self.region, like.survive)
            .filter(|shard| self.has_space_for_database(shard.id, database));
        let ready_shards =
            shards.map(|shard| shard.id).filter(|&shard| shard != like.id && self.is_ready_for_move(shard));
        ready_shards.min_by(|&a, &b| {
            self.get_weights(a).replica_weight.total_cmp(&self.get_weights(b).replica_weight)
        })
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
        for database in self.observation.databases.records.values() {
            let source = &self.topology.shards[&database.route.shard];
            let target = match self.find_dedicated_shard(database) {
                Some(dedicated) => Some(dedicated.id),
                None if source.purpose == ShardPurpose::Shared => None,
                None => self.find_lightest_shared_shard(source, database),
            };
            if let Some(target) = target.filter(|&target| target != source.id)
                && self.hysteresis.permits_move(database.route)
                && self.is_ready_for_move(source.id)
                && self.is_ready_for_move(target)
                && self.request_member_reports(target)
                && self.has_space_for_database(target, database)
            {
                self.start_moves(&[database], target);
            }
        }
    }

    /// Vacates a dedicated shard whose database has left the region, or has long been neither hot nor large.
    fn reconcile_dedication(&mut self, shard: &ShardRecord, name: &str) {
        let databases = &self.observation.databases;
        let is_in_region =
            databases.records.values().any(|record| record.name == name && record.survive == shard.survive);
        let max_size_bytes = RELEASE_SIZE_FRACTION * self.config.get_large_database_bytes() as f64;
        // A database that is yet to arrive is neither counted nor reported.
        let is_idle = databases.counts.contains_key(&shard.id)
            && self.observation.get_shard_report(shard.id).is_some_and(|report| {
                report.requests_per_s < RELEASE_RATE_FRACTION * f64::from(self.config.hot_requests_per_s)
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
        let databases = &self.observation.databases;
        let is_shared = databases.counts.get(&shard.id).is_some_and(|&count| count > 1);
        for load in self.observation.get_shard_report(shard.id).iter().flat_map(|report| &report.databases) {
            let Some(database) =
                databases.records.get(&load.database).filter(|record| record.route.shard == shard.id)
            else {
                continue;
            };
            // A size does not fluctuate as a rate does.
            let is_large = load.size_bytes >= self.config.get_large_database_bytes();
            let delay_ms = if is_large { 0 } else { self.config.balance_delay_ms };
            if !is_shared
                || !is_dominant(self.config, load)
                || self.find_dedicated_shard(database).is_some()
                || !self.hysteresis.confirm_condition(Condition::DominantDatabase(load.database), delay_ms)
                || !self.can_isolate_database(database, load)
                || !claimed_shards.insert(shard.id)
            {
                continue;
            }
            let purpose = ShardPurpose::Dedicated(database.name.clone());
            if let Some(vacant) = self.find_vacant_shard(database) {
                self.defer_node_balance(shard.id);
                self.write_shard(ShardRecord { purpose, ..vacant.clone() });
            } else if claimed_shards.len() <= self.count_unreserved_shards() {
                self.defer_node_balance(shard.id);
                self.create_shard(shard.survive, purpose, load.stored_bytes);
            }
        }
    }

    fn find_vacant_shard(&self, database: &DatabaseRecord) -> Option<&'a ShardRecord> {
        self.iter_shards().find(|shard| {
            shard.purpose == ShardPurpose::Vacant
                && shard.survive == database.survive
                && self.has_space_for_database(shard.id, database)
                && self.is_ready_for_move(shard.id)
                && !self.observation.databases.counts.contains_key(&shard.id)
        })
    }

    /// Returns whether a vacant or a new shard has space for `database`.
    fn can_isolate_database(&self, database: &DatabaseRecord, load: &DatabaseReport) -> bool {
        self.find_vacant_shard(database).is_some()
            || (self.count_unreserved_shards() > 0
                && self.plan_shard(database.survive, ShardPurpose::Vacant, load.stored_bytes).is_some())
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
            record.is_some_and(|record| match self.find_dedicated_shard(record) {
                Some(shard) => record.move_target.is_some() || self.has_space_for_database(shard.id, record),
                None => self.can_isolate_database(record, load),
            })
        })
    }
}
