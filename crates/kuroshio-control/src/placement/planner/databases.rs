//! The moves of databases among the shards of the region.
//!
//! A hot or large database that shares its shard gets a dedicated one. It keeps that shard until it has been far
//! below both thresholds for ten times as long; the vacant shard then waits for the next such database. A hot
//! shared shard gives its busiest databases to the least loaded one. The purposes in the catalog say where each
//! database belongs, so a later controller finishes what an earlier one began.

use std::collections::BTreeSet;

use kuroshio_proto::ShardId;

use super::Planner;
use crate::placement::hysteresis::Condition;
use crate::placement::report::DatabaseReport;
use crate::{DatabaseRecord, ShardPurpose, ShardRecord, ShardState};

/// The ratio of the delay before a database loses its dedicated shard to the delay before it gets one.
const RELEASE_DELAY_FACTOR: u32 = 10;
/// The fractions of the thresholds below which a database loses its dedicated shard.
const RELEASE_RATE_FRACTION: f64 = 0.25;
const RELEASE_SIZE_FRACTION: f64 = 0.5;

impl<'a> Planner<'a> {
    fn get_request_rate(&self, shard: ShardId) -> f64 {
        self.get_shard_report(shard).map_or(0.0, |report| report.requests_per_s)
    }

    fn is_dominant(&self, load: &DatabaseReport) -> bool {
        load.requests_per_s >= self.config.hot_requests_per_s.into()
            || load.size_bytes >= self.config.get_large_database_bytes()
    }

    fn iter_shards(&self) -> impl Iterator<Item = &'a ShardRecord> + use<'a> {
        self.topology.iter_region_shards(self.region).filter(|shard| shard.state != ShardState::Abandoned)
    }

    fn find_dedicated_shard(&self, database: &DatabaseRecord) -> Option<&'a ShardRecord> {
        self.iter_shards().find(|shard| {
            shard.survive == database.survive
                && matches!(&shard.purpose, ShardPurpose::Dedicated(name) if *name == database.name)
        })
    }

    /// Returns whether `shard` may send or receive a database: it is at rest, and takes part in no other move.
    fn is_ready_for_move(&self, shard: ShardId) -> bool {
        self.changeable_shards.contains(&shard)
            && !self.observation.databases.moving_shards.contains(&shard)
            && Self::is_fully_healthy(&self.topology.shards[&shard], &self.observation.statuses[&shard])
    }

    fn find_lightest_shared_shard(&self, like: &ShardRecord) -> Option<ShardId> {
        let shards = self
            .iter_shards()
            .filter(|shard| shard.purpose == ShardPurpose::Shared && shard.survive == like.survive);
        let ready_shards =
            shards.map(|shard| shard.id).filter(|&shard| shard != like.id && self.is_ready_for_move(shard));
        ready_shards.min_by(|&a, &b| {
            self.get_weights(a).replica_weight.total_cmp(&self.get_weights(b).replica_weight)
        })
    }

    fn start_moves(&mut self, databases: &[&DatabaseRecord], target: ShardId) {
        for database in databases {
            self.changeable_shards.remove(&database.route.shard);
            self.changeable_shards.remove(&target);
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
                None => self.find_lightest_shared_shard(source),
            };
            if let Some(target) = target.filter(|&target| target != source.id)
                && self.is_ready_for_move(source.id)
                && self.is_ready_for_move(target)
            {
                self.start_moves(&[database], target);
            }
        }
        for shard in self.iter_shards().filter(|shard| shard.purpose == ShardPurpose::Shared) {
            self.offload_shard(shard);
        }
    }

    /// Vacates a dedicated shard whose database has left the region, or has long been neither hot nor large.
    fn reconcile_dedication(&mut self, shard: &ShardRecord, name: &str) {
        let databases = &self.observation.databases;
        let is_in_region =
            databases.records.values().any(|record| record.name == name && record.survive == shard.survive);
        let is_idle = self
            .get_shard_report(shard.id)
            .zip(databases.dedicated_sizes.get(&shard.id))
            .is_some_and(|(report, &size_bytes)| {
                report.requests_per_s < RELEASE_RATE_FRACTION * f64::from(self.config.hot_requests_per_s)
                    && (size_bytes as f64)
                        < RELEASE_SIZE_FRACTION * self.config.get_large_database_bytes() as f64
            });
        let delay_ms = self.config.balance_delay_ms.saturating_mul(RELEASE_DELAY_FACTOR);
        let is_released =
            is_idle && self.hysteresis.confirm_condition(Condition::IdleDedicatedShard(shard.id), delay_ms);
        if (is_released || !is_in_region) && self.changeable_shards.contains(&shard.id) {
            self.write_shard(ShardRecord { purpose: ShardPurpose::Vacant, ..shard.clone() });
        }
    }

    /// Dedicates a vacant or a new shard to a database that dominates `shard`. A region has at most one
    /// dedicated shard per node. `claimed_shards` are those for which this round has dedicated one.
    fn isolate_dominant_database(&mut self, shard: &ShardRecord, claimed_shards: &mut BTreeSet<ShardId>) {
        let databases = &self.observation.databases;
        let is_shared = databases.counts.get(&shard.id).is_some_and(|&count| count > 1);
        for load in self.get_shard_report(shard.id).iter().flat_map(|report| &report.databases) {
            let Some(database) =
                databases.records.get(&load.database).filter(|record| record.route.shard == shard.id)
            else {
                continue;
            };
            // A large database may have few requests, so it is not in every report. Its size does not fluctuate.
            let is_large = load.size_bytes >= self.config.get_large_database_bytes();
            let delay_ms = if is_large { 0 } else { self.config.balance_delay_ms };
            if !is_shared
                || !self.is_dominant(load)
                || self.find_dedicated_shard(database).is_some()
                || !self.hysteresis.confirm_condition(Condition::DominantDatabase(load.database), delay_ms)
                || !claimed_shards.insert(shard.id)
            {
                continue;
            }
            let purpose = ShardPurpose::Dedicated(database.name.clone());
            let is_vacant = |other: &&ShardRecord| {
                other.purpose == ShardPurpose::Vacant && other.survive == shard.survive
            };
            let reserved_count = self
                .iter_shards()
                .filter(|other| matches!(other.purpose, ShardPurpose::Dedicated(_)) || is_vacant(other))
                .count();
            let mut vacant_shards = self.iter_shards().filter(is_vacant);
            if let Some(vacant) = vacant_shards
                .find(|other| self.is_ready_for_move(other.id) && !databases.counts.contains_key(&other.id))
            {
                self.write_shard(ShardRecord { purpose, ..vacant.clone() });
            } else if reserved_count + claimed_shards.len()
                <= self.topology.iter_region_nodes(self.region).count()
            {
                self.found_shard(shard.survive, purpose);
            }
        }
    }

    /// Moves databases from a hot shard to one with less than half of its load, without reversing their order.
    fn offload_shard(&mut self, source: &ShardRecord) {
        let Some((report, target)) =
            self.get_shard_report(source.id).zip(self.find_lightest_shared_shard(source))
        else {
            return;
        };
        let (source_rate, target_rate) = (report.requests_per_s, self.get_request_rate(target));
        if source_rate < self.config.hot_requests_per_s.into()
            || source_rate < 2.0 * target_rate
            || report.databases.iter().any(|load| self.is_dominant(load))
        {
            return;
        }
        let (mut databases, mut moved_rate) = (Vec::new(), 0.0);
        for load in &report.databases {
            if 2.0 * (moved_rate + load.requests_per_s) <= source_rate - target_rate
                && let Some(database) = self.observation.databases.records.get(&load.database)
                && database.route.shard == source.id
            {
                moved_rate += load.requests_per_s;
                databases.push(&**database);
            }
        }
        let condition = Condition::DatabaseSurplus(source.id);
        if !databases.is_empty()
            && self.hysteresis.confirm_condition(condition, self.config.balance_delay_ms)
            && self.is_ready_for_move(source.id)
        {
            self.start_moves(&databases, target);
            // The rates follow a move with a delay, so only a small step may be repeated at once.
            if moved_rate > source_rate / 16.0 {
                self.hysteresis.restart_condition(condition);
            }
        }
    }
}
