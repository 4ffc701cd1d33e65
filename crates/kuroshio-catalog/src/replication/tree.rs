//! The tree of a region's nodes, and the rule by which a node picks its source in it.
//!
//! Every node ranks its region from its own topology, and follows only a node of a lower rank. Nodes with different
//! topologies can form a cycle, which ends because they pass the later topology to each other.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::{NodeId, RegionId, ShardId};

use super::message::PeerStatus;
use crate::{ShardRecord, Topology, get_control_shard};

/// The children of a node. A region of 108 nodes has two levels below its roots.
pub(super) const FAN_OUT: usize = 8;
/// Consecutive ranks are in different zones, so this many include a node outside any failed zone or two.
const ALTERNATIVE_COUNT: usize = 3;
/// The peers with a copy that must answer before a node trusts one. A removed node does not know of its removal, so
/// its word alone is not enough. A node with fewer reachable candidates is a root.
pub(super) const WITNESS_COUNT: usize = 2;

impl Topology {
    /// Returns the nodes of `region` in the order of their ranks in the catalog's tree. The replicas of the catalog and
    /// of the control shard, and then the inactive nodes, come last, so that they are leaves.
    pub fn rank_tree_nodes(&self, region: RegionId) -> Vec<NodeId> {
        let shards = [ShardId::CATALOG, get_control_shard(region)].map(|shard| self.shards.get(&shard));
        let busy_nodes: BTreeSet<_> =
            shards.into_iter().flatten().flat_map(ShardRecord::iter_nodes).collect();
        let mut nodes = self.list_ingress_nodes(region);
        nodes.sort_by_key(|node| busy_nodes.contains(node));
        let active_nodes = BTreeSet::from_iter(nodes.iter().copied());
        let all_nodes = self.iter_region_nodes(region).map(|node| node.spec.id);
        nodes.extend(all_nodes.filter(|node| !active_nodes.contains(node)));
        nodes
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct TreePosition {
    pub(super) rank: usize,
    /// The nodes that may be the parent, in the order of preference. The first two ranks have none.
    pub(super) candidates: Vec<NodeId>,
}

/// Returns the parent and its successors, then the top of the tree, and then ranks that approach `rank` by halves. So if
/// any prefix of the ranks fails, the other nodes still have two roots, and a logarithmic depth.
fn list_candidate_ranks(rank: usize) -> Vec<usize> {
    let parent_rank = rank.saturating_sub(WITNESS_COUNT) / FAN_OUT;
    let nearer_ranks = (1..usize::BITS).map(|shift| rank - (rank >> shift)).chain([rank.saturating_sub(2)]);
    let ranks =
        (parent_rank..parent_rank + ALTERNATIVE_COUNT).chain(0..ALTERNATIVE_COUNT).chain(nearer_ranks);
    let mut listed_ranks = BTreeSet::new();
    ranks
        .filter(|&candidate| rank >= WITNESS_COUNT && candidate < rank && listed_ranks.insert(candidate))
        .collect()
}

impl TreePosition {
    pub(super) fn new(topology: &Topology, node: NodeId) -> Self {
        let nodes = topology.rank_tree_nodes(node.get_region());
        let rank = nodes.iter().position(|&other| other == node).unwrap_or(nodes.len());
        Self { rank, candidates: list_candidate_ranks(rank).into_iter().map(|rank| nodes[rank]).collect() }
    }
}

/// What one round of probes shows, without the peers that any answer names as removed. A false claim of that kind only
/// sends the node to the catalog itself.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct PeerSurvey {
    /// The candidates that answered, in the order of preference, each with the sequence number of its copy.
    pub(super) parents: Vec<(NodeId, Option<u64>)>,
    /// The peer with the latest copy, if [`WITNESS_COUNT`] peers have one.
    pub(super) latest_copy: Option<(NodeId, u64)>,
}

impl PeerSurvey {
    pub(super) fn new(candidates: &[NodeId], mut statuses: BTreeMap<NodeId, PeerStatus>) -> Self {
        let removed_nodes: BTreeSet<_> =
            statuses.values().flat_map(|status| &status.removed_nodes).copied().collect();
        statuses.retain(|peer, _| !removed_nodes.contains(peer));
        let copies: Vec<_> =
            statuses.iter().filter_map(|(&peer, status)| Some((peer, status.sequence?))).collect();
        let latest_copy = copies.iter().copied().max_by_key(|&(_, sequence)| sequence);
        Self {
            parents: candidates
                .iter()
                .filter_map(|peer| Some((*peer, statuses.get(peer)?.sequence)))
                .collect(),
            latest_copy: latest_copy.filter(|_| copies.len() >= WITNESS_COUNT),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of roots, the highest number of children and the depth, if only live nodes are parents.
    fn measure_tree(node_count: usize, is_live: impl Fn(usize) -> bool) -> (usize, usize, usize) {
        let (mut root_count, mut child_counts, mut depths) = (0, vec![0; node_count], vec![0; node_count]);
        for rank in (0..node_count).filter(|&rank| is_live(rank)) {
            match Vec::from_iter(list_candidate_ranks(rank).into_iter().filter(|&other| is_live(other)))[..] {
                [parent_rank, _, ..] => {
                    child_counts[parent_rank] += 1;
                    depths[rank] = depths[parent_rank] + 1;
                }
                _ => root_count += 1,
            }
        }
        (root_count, child_counts.into_iter().max().unwrap(), depths.into_iter().max().unwrap())
    }

    #[test]
    fn live_nodes_form_a_shallow_tree_with_two_roots() {
        assert_eq!(measure_tree(108, |_| true), (2, FAN_OUT, 2));
        for zone_index in 0..3 {
            let (root_count, child_count, depth) = measure_tree(108, |rank| rank % 3 != zone_index);
            assert!(root_count == 2 && child_count <= 2 * FAN_OUT && depth <= 3, "zone {zone_index}");
        }
        for failed_count in 1..107 {
            let (root_count, _, depth) = measure_tree(108, |rank| rank >= failed_count);
            assert!(root_count == 2 && depth <= 8, "{failed_count} failed nodes give depth {depth}");
        }
    }

    #[test]
    fn copy_is_trusted_only_with_a_second_peer_and_never_from_a_removed_node() {
        let [removed, first, second] = [0, 1, 2].map(|index| NodeId::new(RegionId(0), index));
        let build_status = |sequence, removed_nodes: &[NodeId]| PeerStatus {
            sequence,
            removed_nodes: removed_nodes.iter().copied().collect(),
        };
        let mut statuses =
            BTreeMap::from([(removed, build_status(Some(99), &[])), (first, build_status(None, &[]))]);
        assert_eq!(PeerSurvey::new(&[removed, first], statuses.clone()).latest_copy, None);

        statuses.extend([(first, build_status(Some(5), &[])), (second, build_status(Some(7), &[removed]))]);
        let expected = PeerSurvey { parents: vec![(first, Some(5))], latest_copy: Some((second, 7)) };
        assert_eq!(PeerSurvey::new(&[removed, first], statuses), expected);
    }
}
