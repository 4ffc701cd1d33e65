//! The founders of new shards.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kuroshio_catalog::{REPLICA_COUNT, ShardPurpose, ShardRecord, Survive, get_control_shard};
use kuroshio_proto::{NodeId, ShardId};

use super::replicas::Candidates;
use super::space::FILL_TOLERANCE;
use super::{
    Planner, has_avoidable_deficit, has_region_shard_shortage, iter_shared_shards, lacks_region_shard,
};
use crate::hysteresis::Condition;

/// What the first database of a new shard needs from its nodes.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Demand {
    pub disk_bytes: u64,
    /// The database's current shard, if the database is hot and so needs the most cores.
    pub hot_source: Option<ShardId>,
}

impl Planner<'_> {
    /// Creates shards until the region has `shards_per_node` for each available node, and enough that
    /// survive the region.
    pub(super) fn create_missing_shards(&mut self, shards_per_node: usize) {
        let node_count = self.iter_available_nodes().count();
        let shards = iter_shared_shards(self.topology, self.region, Survive::Zone);
        for _ in shards.count()..node_count * shards_per_node {
            self.create_shard(Survive::Zone, ShardPurpose::Shared, Demand::default());
        }
        let has_shortage =
            has_region_shard_shortage(self.topology, self.region, self.config, self.observation)
                && self
                    .hysteresis
                    .confirm_condition(Condition::RegionShardShortage, self.config.balance_delay_ms);
        if has_shortage || lacks_region_shard(self.topology, self.region) {
            self.create_shard(Survive::Region, ShardPurpose::Shared, Demand::default());
        }
    }

    pub(super) fn create_shard(
        &mut self,
        survive: Survive,
        purpose: ShardPurpose,
        demand: Demand,
    ) -> Option<ShardRecord> {
        let shard = self.plan_shard(survive, purpose, demand)?;
        self.last_shard_index = shard.id.get_index();
        self.write_shard(shard.clone());
        Some(shard)
    }

    /// Returns the space that the emptiest node of the region's fullest zone lacks for `demand`.
    pub(super) fn compute_founding_shortfall(&self, demand: Demand) -> u64 {
        let mut capacities_bytes = BTreeMap::new();
        for node in self.iter_available_nodes() {
            let capacity_bytes = capacities_bytes.entry(self.zones[&node]).or_default();
            *capacity_bytes = self.compute_move_capacity_bytes(&[node]).max(*capacity_bytes);
        }
        demand.disk_bytes.saturating_sub(capacities_bytes.into_values().min().unwrap_or(0))
    }

    /// Returns a new shard whose founders are bound to the disks that they reported, if there are enough nodes.
    /// It waits for a zone whose nodes are silent but not yet dead, or have no disk space for `demand`.
    pub(super) fn plan_shard(
        &self,
        survive: Survive,
        purpose: ShardPurpose,
        demand: Demand,
    ) -> Option<ShardRecord> {
        let index = self.last_shard_index.checked_add(1)?;
        let mut shard =
            ShardRecord::from_founders(ShardId::new(self.region, index), survive, purpose, Vec::new());
        while shard.members.len() < REPLICA_COUNT
            && let Some(Candidates { mut nodes, cost }) = self.find_candidates(&shard, &shard.members)
            && (survive == Survive::Zone || cost.get_shared_domain_counts().0 == 0)
        {
            nodes.retain(|&node| self.compute_move_capacity_bytes(&[node]) >= demand.disk_bytes);
            if nodes.is_empty() {
                return None;
            }
            if shard.members.is_empty() {
                let get_load = |node| self.divide_by_cores(node, self.loads[&node].leader_weight + 1.0);
                let get_fill = |node| self.compute_expected_fill(node, 0.0);
                let max_fill = get_fill(nodes[0]) + FILL_TOLERANCE;
                let emptiest_count = nodes.iter().take_while(|&&node| get_fill(node) <= max_fill).count();
                nodes[..emptiest_count].sort_by(|&a, &b| get_load(a).total_cmp(&get_load(b)));
            }
            nodes.sort_by_cached_key(|&node| {
                let core_count = demand.hot_source.map(|source| self.count_unshared_cores(node, source));
                (Reverse(core_count), self.topology.is_hot_leader(node))
            });
            shard.members.push(nodes[0]);
            shard.founders.push((nodes[0], self.observation.reports[&nodes[0]].disk));
        }
        let active_count =
            self.topology.iter_region_nodes(self.region).filter(|node| node.is_active()).count();
        // Only a region whose databases are already on a single node founds further shards on it.
        let control_shard = self.topology.shards.get(&get_control_shard(self.region));
        let is_single_node =
            control_shard.is_some_and(|shard| shard.is_founded() && shard.members.len() == 1);
        let min_count = if is_single_node { 1 } else { 2 };
        let required_count = if survive == Survive::Zone {
            active_count.clamp(min_count, REPLICA_COUNT)
        } else {
            REPLICA_COUNT
        };
        (shard.members.len() >= required_count && !has_avoidable_deficit(self.topology, &shard))
            .then_some(shard)
    }

    /// Returns the cores of `node` for the database of `source`, which shares them with the node's other hot shards.
    fn count_unshared_cores(&self, node: NodeId, source: ShardId) -> usize {
        let other_shards = self.topology.hot_leaders.keys().filter(|&&shard| shard != source);
        let records = other_shards.filter_map(|shard| self.topology.shards.get(shard));
        self.get_core_count(node).div_ceil(1 + records.filter(|shard| shard.members.contains(&node)).count())
    }

    /// Returns the cores that `shard` offers to the database of `source`: of its best leader, and of its smallest member.
    pub(super) fn measure_capacity(&self, shard: &ShardRecord, source: ShardId) -> [Option<usize>; 2] {
        let count_cores = |&node: &NodeId| self.count_unshared_cores(node, source);
        let home_members = shard.members.iter().filter(|node| node.get_region() == self.region);
        [home_members.map(count_cores).max(), shard.members.iter().map(count_cores).min()]
    }
}
