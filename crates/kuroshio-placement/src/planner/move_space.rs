//! The disk space that moves of databases take on the members of their targets.

use kuroshio_catalog::DatabaseRecord;
use kuroshio_proto::{NodeId, Route, ShardId};

use super::Planner;
use crate::hysteresis::Condition;

/// A moved byte is in the store and in the log, and raises the disk reserve.
const MOVE_SPACE_FACTOR: u64 = 3;

impl Planner<'_> {
    /// Returns an upper bound of the stored bytes of `database`, if its shard has a report.
    pub(super) fn estimate_stored_bytes(&self, database: &DatabaseRecord) -> Option<u64> {
        let report = self.observation.get_shard_report(database.route.shard)?;
        let load = report.databases.iter().find(|load| load.database == database.route.database);
        // Half of the reported databases are the largest.
        let max_unreported_bytes = report.stored_bytes / (report.databases.len() as u64 / 2 + 1);
        Some(load.map_or(max_unreported_bytes, |load| load.stored_bytes))
    }

    /// Initializes `move_bytes`, also with the moves that a user or an earlier controller began.
    pub(super) fn count_unfinished_moves(&mut self) {
        for database in self.observation.databases.records.values() {
            if let Some(target) = &database.move_target {
                self.record_incoming_database(database, target.shard);
            }
        }
        for (target, stored_bytes) in Vec::from_iter(self.hysteresis.iter_incoming_databases()) {
            self.add_move_bytes(target, stored_bytes);
        }
    }

    /// Counts a move that this round starts.
    pub(super) fn reserve_move_space(&mut self, database: &DatabaseRecord, target: ShardId) {
        let stored_bytes = self.record_incoming_database(database, target);
        self.add_move_bytes(target, stored_bytes.unwrap_or(0));
    }

    fn record_incoming_database(&mut self, database: &DatabaseRecord, target: ShardId) -> Option<u64> {
        let stored_bytes = self.estimate_stored_bytes(database)?;
        let (route, retention_ms) =
            (Route { shard: target, ..database.route }, self.get_transfer_retention_ms());
        self.hysteresis.record_incoming_database(route, stored_bytes, retention_ms);
        Some(stored_bytes)
    }

    fn add_move_bytes(&mut self, target: ShardId, stored_bytes: u64) {
        for &node in self.topology.shards.get(&target).iter().flat_map(|shard| &shard.members) {
            *self.move_bytes.entry(node).or_default() += stored_bytes;
        }
    }

    /// Returns the stored bytes that may still move to all of `nodes` that have a report.
    pub(super) fn compute_move_capacity_bytes(&self, nodes: &[NodeId]) -> u64 {
        let capacities = nodes.iter().filter_map(|&node| {
            let spare_bytes = self.observation.reports.get(&node)?.spare_bytes;
            Some((spare_bytes / MOVE_SPACE_FACTOR).saturating_sub(self.sum_incoming_bytes(node, None)))
        });
        capacities.min().unwrap_or(0)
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
