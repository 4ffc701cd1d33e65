//! The nodes through which requests enter a region, and the gateways that clients should prefer.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::{NodeId, RegionId};
use kuroshio_routing::{GatewayAffinity, Router, get_first_ingress_index};

use super::{NodeRecord, ShardPurpose, Topology};

/// In a smaller region, a hot database's leader would become the gateway of most of its local calls. Calls from other
/// regions have their gateway there, so they only save a hop.
const MIN_LOCAL_AFFINITY_NODE_COUNT: usize = 4;

impl Topology {
    /// Returns whether `node` leads a hot shard, and so should get no work that another node can do.
    pub fn is_hot_leader(&self, node: NodeId) -> bool {
        self.hot_leaders.values().any(|&leader| leader == node)
    }

    /// Returns the active nodes of `region`, or all if none is active. They alternate between the zones that have
    /// further nodes.
    pub(crate) fn list_ingress_nodes(&self, region: RegionId) -> Vec<NodeId> {
        let has_active_node = self.iter_region_nodes(region).any(NodeRecord::is_active);
        let mut zone_counts = BTreeMap::new();
        let mut ranked_nodes = Vec::new();
        for node in self.iter_region_nodes(region).filter(|node| node.is_active() || !has_active_node) {
            let zone_count = zone_counts.entry(&node.spec.zone).or_insert(0);
            ranked_nodes.push((*zone_count, &node.spec.zone, node.spec.id));
            *zone_count += 1;
        }
        ranked_nodes.sort_unstable();
        ranked_nodes.into_iter().map(|(_, _, id)| id).collect()
    }

    /// Returns the number of nodes in the region of `node` that have a lower id. Unlike the ids, the ranks are consecutive.
    fn find_node_rank(&self, node: NodeId) -> usize {
        self.nodes.range(NodeId::new(node.get_region(), 0)..node).count()
    }

    /// Like [`Self::list_ingress_nodes`], and the first ingress of `gateway` is followed by one node of each other zone. So
    /// the loss of a zone leaves it an ingress, whatever the sizes of the zones. A hot leader is never the first, and
    /// only the gateways that would use it change their ingresses.
    fn order_ingress_nodes(&self, region: RegionId, gateway: NodeId) -> Vec<NodeId> {
        let mut nodes = self.list_ingress_nodes(region);
        let (gateway_rank, node_count) = (self.find_node_rank(gateway), nodes.len());
        nodes.rotate_left(gateway_rank % node_count.max(1));
        let needs_substitute = nodes.first().is_some_and(|&node| self.is_hot_leader(node));
        nodes.sort_by_cached_key(|&node| self.is_hot_leader(node));
        if needs_substitute {
            // The gateways of different regions choose different substitutes.
            let other_count = nodes.partition_point(|&node| !self.is_hot_leader(node));
            let gateway_number = usize::from(gateway.get_region().0) + gateway_rank;
            nodes[..other_count].rotate_left(gateway_number % other_count.max(1));
        }
        let mut zones = BTreeSet::new();
        let (mut nodes, further_nodes): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|node| zones.insert(&self.nodes[node].spec.zone));
        nodes.extend(further_nodes);
        nodes.rotate_right(get_first_ingress_index(gateway, node_count));
        nodes
    }

    /// Iterates over the nodes of another `region` in the order in which `gateway` uses them as ingresses.
    pub fn iter_ingresses(&self, region: RegionId, gateway: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        let mut nodes = self.order_ingress_nodes(region, gateway);
        let first_index = get_first_ingress_index(gateway, nodes.len());
        nodes.rotate_left(first_index);
        nodes.into_iter()
    }

    /// Tells the `router` of `node` about the regions and shards. Returns the peers that need a warm link.
    pub fn configure_router<C>(&self, node: NodeId, router: &mut Router<C>) -> BTreeSet<NodeId> {
        let local_region = node.get_region();
        let mut warm_peers = BTreeSet::new();
        for &region in self.regions.keys() {
            for &other in self.regions.keys() {
                router.set_region_rtt(region, other, (self.get_rtt_ms(region, other) * 1000.0) as u64);
            }
            warm_peers.extend(router.set_region(region, &self.order_ingress_nodes(region, node)));
        }
        for shard in self.shards.values() {
            if shard.id.get_region() == local_region || shard.spans_regions() {
                router.set_shard_members(shard.id, &shard.iter_nodes().collect::<Vec<_>>());
            }
        }
        warm_peers
    }

    /// Returns the gateways that the clients of `node` should prefer. A dedicated shard has none, because its
    /// database may be too hot for one gateway. Neither has a shard of a hot leader.
    pub fn build_gateway_affinity(&self, node: NodeId) -> GatewayAffinity {
        let mut affinity = GatewayAffinity::new(node);
        let mut local_nodes = self.list_ingress_nodes(node.get_region());
        local_nodes.retain(|&gateway| !self.is_hot_leader(gateway));
        for &region in self.regions.keys() {
            let home_nodes = self.list_ingress_nodes(region);
            let min_node_count = if region == node.get_region() { MIN_LOCAL_AFFINITY_NODE_COUNT } else { 2 };
            if home_nodes.len() >= min_node_count {
                let shards = self.iter_region_shards(region);
                let shards = shards.filter(|shard| shard.purpose == ShardPurpose::Shared);
                let leaders = shards.filter_map(|shard| Some((shard.id, *shard.members.first()?)));
                let leaders = leaders.filter(|&(_, leader)| !self.is_hot_leader(leader));
                affinity.add_shards(leaders, &home_nodes, &local_nodes);
            }
        }
        affinity
    }
}
