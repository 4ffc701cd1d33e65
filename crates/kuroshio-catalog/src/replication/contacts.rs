//! The nodes through which a node finds the cluster after all nodes of its own topology have left.
//!
//! They come from its specification, and from its region's controller, which announces some to each node that does not
//! report. A starting node also counts the unknown peers that connect to it.
//! A contact is only asked for a copy like any other peer, so an outdated one does no harm.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::NodeId;

use super::message::PeerMessage;
use crate::{Catalog, NodeRecord, Topology};

/// The contacts in one announcement.
const MAX_ANNOUNCED_COUNT: usize = 8;

/// The peer address of each node.
pub type Contacts = BTreeMap<NodeId, String>;

fn build_contact(node: &NodeRecord) -> (NodeId, String) {
    (node.spec.id, node.spec.peer_address.clone())
}

fn is_node_unknown(topology: &Topology, node: NodeId) -> bool {
    !topology.nodes.contains_key(&node) && !topology.removed_nodes.contains(&node)
}

impl Catalog {
    /// Sends `recipient` the addresses of the first few `nodes`.
    pub fn announce_contacts(&self, recipient: NodeId, nodes: impl Iterator<Item = NodeId>) {
        let topology = self.get_topology();
        let records = nodes.filter_map(|node| topology.nodes.get(&node)).take(MAX_ANNOUNCED_COUNT);
        self.peers.send_message(recipient, &PeerMessage::Contacts(records.map(build_contact).collect()));
    }

    pub(super) fn record_contacts(&self, contacts: Contacts) {
        if std::mem::replace(&mut *self.announced_contacts.write(), contacts.clone()) != contacts {
            self.cache.notify_topology_subscribers();
        }
    }

    /// Returns the contacts that have joined after `topology`. A change counts as one of [`Self::subscribe_topology`].
    pub fn list_contacts(&self, topology: &Topology) -> Contacts {
        let specified_nodes = self.spec.later_topology.iter().flat_map(|topology| topology.nodes.values());
        let contacts = specified_nodes.map(build_contact).chain(self.announced_contacts.read().clone());
        contacts.filter(|&(node, _)| is_node_unknown(topology, node)).collect()
    }

    /// Takes the peers that have a connection to this node. They need no address to be asked for a copy.
    pub fn set_connected_peers(&self, peers: Vec<NodeId>) {
        *self.connected_peers.write() = peers;
    }

    /// Returns those peers of [`Self::set_connected_peers`] that have joined after `topology`.
    pub fn list_unknown_peers(&self, topology: &Topology) -> BTreeSet<NodeId> {
        self.connected_peers.read().iter().copied().filter(|&node| is_node_unknown(topology, node)).collect()
    }
}
