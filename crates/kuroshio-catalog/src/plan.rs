//! The initial placement of shards.
//!
//! Each node is the first leader of `shards_per_node` zone-survivable shards. Every further replica goes to
//! the node that shares a failure domain with the fewest earlier replicas of its shard, and among those to
//! the node with the fewest replicas. A node that already exchanges Raft messages with the leader comes first
//! while it has less than its share, because messages to the same node share packets (`journal/measurements/node-count.md`).
//! The result depends only on the arguments.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::{NodeId, ProtocolVersion, RegionId, ShardId};

use crate::spec::{require, validate_founding_nodes, validate_new_rtts, validate_regions};
use crate::topology::{group_by_zone, validate_zone_name};
use crate::{
    ClusterSpec, MIN_DOMAIN_COUNT, NodeSpec, RegionSpec, ShardSpec, SpecError, Survive, TokenHash,
    get_control_shard,
};

/// The replicas of a shard, except for a large region's control shard.
pub const REPLICA_COUNT: usize = 3;
/// Every repair in a region needs its control shard, so in a large region that shard tolerates two failures.
const CONTROL_REPLICA_COUNT: usize = 5;
const LARGE_REGION_NODE_COUNT: usize = 12;
/// Index 0 is reserved for the catalog, and one index for the region-survivable shard.
const MAX_ZONE_SHARD_COUNT: usize = u16::MAX as usize - 1;

impl ClusterSpec {
    /// Places the catalog shard and, in each region, `shards_per_node` zone-survivable shards per node. With at
    /// least 3 regions, each region also gets one region-survivable shard.
    pub fn plan_cluster(
        regions: Vec<RegionSpec>,
        nodes: Vec<NodeSpec>,
        shards_per_node: usize,
        admin_token: &str,
    ) -> Result<Self, SpecError> {
        validate_regions(&regions)?;
        regions.iter().try_for_each(validate_new_rtts)?;
        validate_founding_nodes(&regions, &nodes)?;
        for (index, node) in nodes.iter().enumerate() {
            validate_zone_name(node, &nodes[..index])?;
        }
        require!(shards_per_node > 0, "shards_per_node is 0, expected at least 1");
        require!(!admin_token.is_empty(), "admin_token is empty, expected at least 1 character");

        let mut planner = Planner {
            nodes: &nodes,
            replica_counts: BTreeMap::new(),
            even_replica_count: shards_per_node.saturating_mul(REPLICA_COUNT - 1),
            peers: BTreeSet::new(),
            shards: Vec::new(),
        };
        let mut next_shard_ids = Vec::new();
        for (region, RegionSpec { name, .. }) in (0..).map(RegionId).zip(&regions) {
            let leaders: Vec<_> = nodes.iter().filter(|node| node.id.get_region() == region).collect();
            let shard_count = leaders.len().saturating_mul(shards_per_node);
            require!(
                shard_count <= MAX_ZONE_SHARD_COUNT,
                "shards_per_node {shards_per_node} gives region {name:?} {shard_count} shards, \
                 expected at most {MAX_ZONE_SHARD_COUNT}"
            );
            for (index, leader) in (1..=shard_count as u16).zip(leaders.into_iter().cycle()) {
                planner.place_shard(ShardId::new(region, index), Survive::Zone, leader, &[region]);
            }
            next_shard_ids.push(ShardId::new(region, shard_count as u16 + 1));
        }

        // These come last, so that they go to the nodes with the fewest replicas.
        let mut wide_shard_ids = vec![ShardId::CATALOG];
        if regions.len() >= REPLICA_COUNT {
            wide_shard_ids.extend(next_shard_ids);
        }
        for id in wide_shard_ids {
            let rtts_ms = regions[usize::from(id.get_region().0)].rtt_ms.iter().copied();
            let nearest_regions = list_nearest_regions((0..).map(RegionId).zip(rtts_ms), id.get_region());
            let leader = planner.choose_node(&[], &[id.get_region()]).expect("every region has a node");
            let survive = if regions.len() >= REPLICA_COUNT { Survive::Region } else { Survive::Zone };
            planner.place_shard(id, survive, leader, &nearest_regions);
        }

        planner.add_control_replicas();

        let mut shards = planner.shards;
        shards.sort_by_key(|shard| shard.id);
        let admin_token_hash = TokenHash::from_token(admin_token);
        Ok(Self {
            regions,
            nodes,
            shards,
            admin_token_hash,
            standby_admin_token_hash: None,
            retired_admin_token_hashes: Some(Vec::new()),
            shards_per_node,
            cluster_version: ProtocolVersion::LATEST,
            later_topology: None,
        })
    }
}

/// Returns the number of replicas of the control shard of a region with `node_count` nodes, of which `live_nodes` can
/// hold one. It has no further replicas if they would give one zone the majority that it lacks without them.
pub fn count_control_replicas<'a>(
    node_count: usize,
    live_nodes: impl IntoIterator<Item = &'a NodeSpec>,
) -> usize {
    let zones = group_by_zone(live_nodes);
    let capacity: usize = zones.iter().map(|nodes| nodes.len().min(CONTROL_REPLICA_COUNT / 2)).sum();
    let preserves_survival = capacity >= CONTROL_REPLICA_COUNT || zones.len() < MIN_DOMAIN_COUNT;
    if node_count >= LARGE_REGION_NODE_COUNT && preserves_survival {
        CONTROL_REPLICA_COUNT
    } else {
        REPLICA_COUNT
    }
}

/// Returns `home` and up to two other regions of `home_rtts_ms`, nearest first.
pub(crate) fn list_nearest_regions(
    home_rtts_ms: impl Iterator<Item = (RegionId, f64)>,
    home: RegionId,
) -> Vec<RegionId> {
    let mut by_distance: Vec<_> = home_rtts_ms.collect();
    by_distance.sort_by(|a, b| (a.0 != home).cmp(&(b.0 != home)).then(a.1.total_cmp(&b.1)));
    by_distance.into_iter().take(REPLICA_COUNT).map(|(region, _)| region).collect()
}

struct Planner<'a> {
    nodes: &'a [NodeSpec],
    /// Counts the replicas that each node holds, except those of the zone-survivable shards that it leads,
    /// whose number is the same on all nodes.
    replica_counts: BTreeMap<NodeId, usize>,
    /// The value of `replica_counts` on every node after an even placement of the zone-survivable shards.
    even_replica_count: usize,
    /// The pairs of a leader and one of its followers, in both orders.
    peers: BTreeSet<(NodeId, NodeId)>,
    shards: Vec<ShardSpec>,
}

impl<'a> Planner<'a> {
    fn place_shard(&mut self, id: ShardId, survive: Survive, leader: &'a NodeSpec, regions: &[RegionId]) {
        let mut founders = vec![leader];
        while founders.len() < REPLICA_COUNT
            && let Some(node) = self.choose_node(&founders, regions)
        {
            founders.push(node);
        }
        for node in &founders[usize::from(survive == Survive::Zone)..] {
            *self.replica_counts.entry(node.id).or_default() += 1;
        }
        for node in &founders[1..] {
            self.peers.extend([(leader.id, node.id), (node.id, leader.id)]);
        }
        self.shards.push(ShardSpec { id, survive, founders: founders.iter().map(|node| node.id).collect() });
    }

    /// Adds the further replicas of the control shards. They come last, so that they displace no other replica.
    fn add_control_replicas(&mut self) {
        for index in 0..self.shards.len() {
            let ShardSpec { id, founders, .. } = &self.shards[index];
            if *id != get_control_shard(id.get_region()) {
                continue;
            }
            let (id, region_nodes) =
                (*id, self.nodes.iter().filter(|node| node.id.get_region() == id.get_region()));
            let replica_count = count_control_replicas(region_nodes.clone().count(), region_nodes.clone());
            let mut founders: Vec<_> = region_nodes.filter(|node| founders.contains(&node.id)).collect();
            while founders.len() < replica_count
                && let Some(node) = self.choose_node(&founders, &[id.get_region()])
            {
                founders.push(node);
                *self.replica_counts.entry(node.id).or_default() += 1;
                self.shards[index].founders.push(node.id);
            }
        }
    }

    /// Returns the best node in `regions` that is not among `founders`.
    fn choose_node(&self, founders: &[&NodeSpec], regions: &[RegionId]) -> Option<&'a NodeSpec> {
        let candidates = self.nodes.iter().filter(|node| {
            regions.contains(&node.id.get_region()) && founders.iter().all(|founder| founder.id != node.id)
        });
        candidates.min_by_key(|node| {
            let region = node.id.get_region();
            let same_region = founders.iter().filter(|founder| founder.id.get_region() == region);
            let replica_count = self.replica_counts.get(&node.id).copied().unwrap_or(0);
            let is_peer = founders.first().is_some_and(|leader| self.peers.contains(&(leader.id, node.id)));
            (
                same_region.clone().count(),
                same_region.filter(|founder| founder.zone == node.zone).count(),
                regions.iter().position(|&candidate| candidate == region),
                !is_peer || replica_count >= self.even_replica_count,
                replica_count,
                // Ties go to the nodes after the leader, so that the last shards still have a choice.
                founders.first().is_some_and(|leader| node.id < leader.id),
            )
        })
    }
}
