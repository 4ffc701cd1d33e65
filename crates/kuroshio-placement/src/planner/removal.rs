//! Removes the shards that the region no longer needs. It requires cluster version 9.
//!
//! 1. A surplus shard becomes *vacant*, so it gets no new database, and its databases and tombstones move away.
//! 2. It stays empty for a long delay, and still forwards the requests of nodes with an outdated copy of the catalog.
//! 3. It is *sealed*: its leader refuses every request. No database can then be created on it, and it grants no token lease.
//! 4. The controller reads the catalog, which records each creation and move before the shard hears of it. If a record
//!    names the shard, it is unsealed.
//! 5. Otherwise it is recorded as removed once its token leases have expired. Fences then omit it, and nodes delete it.

use kuroshio_catalog::{
    LEASE_EXPIRY_DELAY, ShardPurpose, ShardRecord, ShardState, Survive, get_control_shard,
};
use kuroshio_proto::{ProtocolVersion, SEAL_REVISION_STEP, is_revision_sealed};

use super::shard_sizes::ROOM_FRACTION;
use super::shared_shards::compute_shortage_ratio;
use super::{Planner, iter_shared_shards};
use crate::hysteresis::Condition;

/// The time for which a shard is surplus before it is vacated, and again empty before it is sealed, in balance delays.
const REMOVAL_DELAY_COUNT: u32 = 10;
/// The fraction of their limits that the remaining shards may reach on average.
const MERGE_FRACTION: f64 = 0.4;
/// The ratio of the region's nodes to the shards that are emptied at the same time.
const NODES_PER_VACATED_SHARD: usize = 4;

impl Planner<'_> {
    fn get_removal_delay_ms(&self) -> u32 {
        self.config.balance_delay_ms.saturating_mul(REMOVAL_DELAY_COUNT)
    }

    pub(super) fn remove_surplus_shards(&mut self, shards_per_node: usize) {
        if self.topology.cluster_version.active < ProtocolVersion::V9 {
            return;
        }
        // Dead nodes count, so that an outage merges nothing.
        let node_count =
            self.topology.iter_region_nodes(self.region).filter(|node| !node.is_draining).count();
        for survive in [Survive::Zone, Survive::Region] {
            if let Some(shard) = self.find_surplus_shard(survive, node_count, shards_per_node)
                && self
                    .hysteresis
                    .confirm_condition(Condition::ShardSurplus(survive), self.get_removal_delay_ms())
                && self.count_unemptied_shards() < node_count.div_ceil(NODES_PER_VACATED_SHARD)
                && self.is_ready_for_move(shard.id)
            {
                self.write_shard(ShardRecord { purpose: ShardPurpose::Vacant, ..shard });
            }
        }
        for shard in self.iter_shards().filter(|shard| shard.purpose == ShardPurpose::Vacant) {
            self.advance_removal(shard);
        }
    }

    fn count_unemptied_shards(&self) -> usize {
        let shards = self.iter_shards().filter(|shard| shard.purpose == ShardPurpose::Vacant);
        shards.filter(|shard| self.observation.databases.referenced_shards.contains(&shard.id)).count()
    }

    /// Returns the smallest shared shard, if the others can hold its databases without a founding.
    fn find_surplus_shard(
        &self,
        survive: Survive,
        node_count: usize,
        shards_per_node: usize,
    ) -> Option<ShardRecord> {
        let shards = Vec::from_iter(iter_shared_shards(self.topology, self.region, survive));
        let has_surplus = match survive {
            Survive::Zone => shards.len() > node_count * shards_per_node,
            Survive::Region => {
                let reports = shards.iter().filter_map(|shard| self.observation.get_shard_report(shard.id));
                shards.len() > node_count
                    || compute_shortage_ratio(self.config, reports, shards.len().checked_sub(1)?) < 0.5
            }
        };
        if !has_surplus || shards.len() < 2 {
            return None;
        }
        let mut share_sum = 0.0;
        for shard in &shards {
            let limit_bytes = self.get_shard_limit_bytes(shard).filter(|_| shard.is_founded())?;
            share_sum += (self.project_shard_bytes(shard.id) as f64 / limit_bytes as f64).min(1.0);
        }
        let candidates = shards.iter().filter(|shard| shard.id != get_control_shard(self.region));
        let shard = *candidates.min_by_key(|shard| self.project_shard_bytes(shard.id))?;
        let max_bytes = (ROOM_FRACTION - MERGE_FRACTION) * self.get_shard_limit_bytes(shard)? as f64;
        (share_sum <= MERGE_FRACTION * (shards.len() - 1) as f64
            && self.project_shard_bytes(shard.id) as f64 <= max_bytes)
            .then(|| shard.clone())
    }

    /// Takes steps 2 to 5 for the vacant `shard`.
    fn advance_removal(&mut self, shard: &ShardRecord) {
        let (observation, is_changeable) = (self.observation, self.changeable_shards.contains(&shard.id));
        // A shard with data and without a record has a database that the catalog has lost.
        let is_used = observation.databases.referenced_shards.contains(&shard.id)
            || observation.get_shard_report(shard.id).is_some_and(|report| report.stored_bytes > 0);
        let is_empty = !is_used && observation.get_shard_report(shard.id).is_some();
        let toggle_seal = || ShardRecord {
            state: ShardState::Changing,
            revision: shard.revision + SEAL_REVISION_STEP,
            ..shard.clone()
        };
        if !is_revision_sealed(shard.revision) {
            // An election leaves the shard without a report, and does not restart the delay.
            if !is_used
                && self
                    .hysteresis
                    .confirm_condition(Condition::EmptyShard(shard.id), self.get_removal_delay_ms())
                && is_empty
                && self.is_ready_for_move(shard.id)
            {
                self.write_shard(toggle_seal());
            }
        } else if is_used {
            if !self.is_written(shard.id) {
                self.write_shard(toggle_seal());
            }
        } else {
            let condition = Condition::SealedShard(shard.id, shard.revision / SEAL_REVISION_STEP);
            let has_seal =
                observation.sealed_shards.contains(&shard.id) || self.hysteresis.had_condition(condition);
            let delay_ms = LEASE_EXPIRY_DELAY.as_millis() as u32;
            if has_seal
                && self.hysteresis.confirm_condition(condition, delay_ms)
                && observation.sealed_shards.contains(&shard.id)
                && is_empty
                && is_changeable
            {
                let (members, departing_nodes, revision) = (Vec::new(), Vec::new(), shard.revision + 1);
                self.write_shard(ShardRecord {
                    state: ShardState::Removed,
                    members,
                    departing_nodes,
                    revision,
                    ..shard.clone()
                });
            }
        }
    }
}
