//! The tree of the relays of one feed. Each node derives it from its own topology, and a disagreement costs only time.
//!
//! The nodes of a region are ordered by a rendezvous hash, with the shard's members last, and form a heap. The root of the home region
//! polls a follower, and the root of another region subscribes in the home region. A follower's node polls its own replica. The
//! leader's node, and the leader of any hot shard, relay nothing.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use kuroshio_catalog::Topology;
use kuroshio_proto::{NodeId, RegionId, Route};

/// The children that a relay has in its own region.
const FAN_OUT: usize = 4;
/// The nodes at the top of a region's order that can replace its root, and that share the children in other regions.
const ROOT_COUNT: usize = 3;

/// Returns the nodes from which `node` may receive the feed of `route`, in the order of preference. Without one, it polls the shard.
pub fn list_parents(topology: &Topology, route: Route, node: NodeId) -> Vec<NodeId> {
    let members = topology.shards.get(&route.shard).map_or(&[][..], |shard| &shard.members);
    if members.iter().skip(1).any(|&follower| follower == node) {
        return Vec::new();
    }
    let list_relays = |region: RegionId| {
        let nodes = topology
            .iter_region_nodes(region)
            .filter(|record| record.is_active())
            .map(|record| record.spec.id);
        let mut relays: Vec<_> =
            nodes.filter(|&id| members.first() != Some(&id) && !topology.is_hot_leader(id)).collect();
        relays.sort_by_cached_key(|id| {
            (members.contains(id), FixedState::default().hash_one((route.database, id)))
        });
        relays
    };
    let relays = list_relays(node.get_region());
    let index = relays.iter().position(|&relay| relay == node).unwrap_or(relays.len());
    let ancestors = std::iter::successors(Some(index), |index| Some(index.checked_sub(1)? / FAN_OUT)).skip(1);
    let mut parents: Vec<_> = ancestors.chain(1..index.min(ROOT_COUNT)).map(|index| relays[index]).collect();
    if node.get_region() != route.shard.get_region() {
        let mut roots = list_relays(route.shard.get_region());
        roots.truncate(ROOT_COUNT);
        let region_rank =
            usize::from(node.get_region().0) - usize::from(node.get_region() > route.shard.get_region());
        if let Some(equal_roots) =
            roots.chunk_by_mut(|left, right| members.contains(left) == members.contains(right)).next()
        {
            equal_roots.rotate_left(region_rank % equal_roots.len());
        }
        parents.extend(roots);
    }
    parents
}
