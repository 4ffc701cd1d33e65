//! The gateways through which a request reaches the leader of its shard without a hop inside a region.
//!
//! With n nodes in a region, a node forwards requests over n - 1 connections, so in a large region nearly every
//! forwarded request and reply has a packet of its own. A client avoids that hop if it sends a local database's
//! requests to the leader, and a remote one's to the gateway whose first ingress is the leader. Gateways name that
//! node in their replies. It is only a hint: any gateway serves any database (`journal/measurements/node-count.md`).

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use kuroshio_proto::{NodeId, Route, ShardId};

use crate::DeterministicMap;
use crate::path_table::get_first_ingress_index;

/// The preferred gateways of one region, as one of its nodes tells them to its clients.
#[derive(Debug)]
pub struct GatewayAffinity {
    node: NodeId,
    /// No list is empty.
    gateways: DeterministicMap<ShardId, Vec<NodeId>>,
}

impl GatewayAffinity {
    /// Creates the table of `node`, with no preference for any shard.
    pub fn new(node: NodeId) -> Self {
        Self { node, gateways: DeterministicMap::default() }
    }

    /// Adds the shards that the nodes of one region lead. `home_nodes` are that region's nodes and `local_nodes` this
    /// one's, as in [`Router::set_region`](crate::Router::set_region).
    pub fn add_shards(
        &mut self,
        leaders: impl IntoIterator<Item = (ShardId, NodeId)>,
        home_nodes: &[NodeId],
        local_nodes: &[NodeId],
    ) {
        for (shard, leader) in leaders {
            let is_preferred = |&gateway: &NodeId| match leader.get_region() == gateway.get_region() {
                true => gateway == leader,
                false => home_nodes.get(get_first_ingress_index(gateway, home_nodes.len())) == Some(&leader),
            };
            let gateways: Vec<_> = local_nodes.iter().copied().filter(is_preferred).collect();
            if !gateways.is_empty() {
                self.gateways.insert(shard, gateways);
            }
        }
    }

    /// Returns this node, or `None` if no shard has a preferred gateway.
    pub fn get_local_gateway(&self) -> Option<NodeId> {
        (!self.gateways.is_empty()).then_some(self.node)
    }

    /// Returns the preferred gateway for `route`. A shard's databases are spread over its preferred gateways.
    pub fn choose_gateway(&self, route: Route) -> Option<NodeId> {
        let gateways = self.gateways.get(&route.shard)?;
        Some(gateways[FixedState::default().hash_one(route.database) as usize % gateways.len()])
    }
}
