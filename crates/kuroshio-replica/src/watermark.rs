//! What is known of a shard's history apart from a replica's log and store, which may be old copies.
//!
//! Both kinds of knowledge state only what is committed. So they stay true for ever, may come from any node, and never
//! exclude a replica that holds every commit.

use std::cmp::Reverse;

use kuroshio_proto::{NodeId, ProtocolVersion};
use serde::{Deserialize, Serialize};

use crate::entry_log::EntryPosition;
use crate::membership::Membership;

/// The newest entry and membership of a shard that a node knows to be committed. The host stores it outside the data
/// directory.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub(crate) position: EntryPosition,
    pub(crate) membership: Membership,
}

impl Watermark {
    /// Takes `other` if it is newer, and returns whether it is.
    pub fn merge_watermark(&mut self, other: &Self) -> bool {
        self.merge_parts(other.position, &other.membership)
    }

    pub(crate) fn merge_parts(&mut self, position: EntryPosition, membership: &Membership) -> bool {
        // After an accepted loss of commits, only the position continues to increase.
        let is_newer = (position, membership.version) > (self.position, self.membership.version);
        if is_newer {
            self.position = position;
            if self.membership != *membership {
                self.membership = membership.clone();
            }
        }
        is_newer
    }

    /// Returns whether `node` has left the shard, although the catalog's record with `revision` lists it.
    pub fn proves_departure(&self, node: NodeId, revision: u64) -> bool {
        self.membership.is_valid()
            && self.membership.revision >= revision
            && self.membership.excludes_node(node)
    }
}

/// The nodes that a record of the catalog lists for a shard. The catalog lists a node before a leader adds it, and until
/// its removal is committed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The revision of the newest `SetMembers`.
    pub revision: u64,
    /// The members and the departing nodes. It is empty if the record is unknown.
    pub nodes: Vec<NodeId>,
}

impl Placement {
    /// Within one revision, only the departing nodes change.
    pub(crate) fn is_newer_than(&self, other: &Self) -> bool {
        let get_order = |placement: &Self| {
            (!placement.nodes.is_empty(), placement.revision, Reverse(placement.nodes.len()))
        };
        get_order(self) > get_order(other)
    }

    /// Returns whether the removal of a member of `membership` is committed.
    pub(crate) fn supersedes_membership(&self, membership: &Membership) -> bool {
        !self.nodes.is_empty()
            && membership.revision <= self.revision
            && membership.iter_members().any(|member| !self.nodes.contains(&member.node))
    }
}

/// How long a recovery that needs the remote watermark waits for it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum RemoteWatermarkPolicy {
    /// No other shard keeps one.
    #[default]
    NotKept,
    /// For the result of one read, because the shards that keep it may wait for this one, or fail in a way that it must survive.
    Attempted,
    /// For an answer. After an override, the result of one read suffices.
    Required,
}

/// What the host's copy of the catalog implies for one replica.
#[derive(Debug, Clone, Default)]
pub struct CatalogView {
    /// The shard's record.
    pub placement: Placement,
    /// The nodes of `placement`, grouped by the zone or region whose loss the shard must survive.
    pub failure_domains: Vec<Vec<NodeId>>,
    /// The nodes of `placement` that have fewer cores than this one.
    pub smaller_nodes: Vec<NodeId>,
    /// Whether the record proves that the shard has committed an entry.
    pub has_commits: bool,
    /// Whether the shard must refuse tenants' commits while it has one voter, even if its target has no other.
    pub requires_second_voter: bool,
    /// The use of the remote watermark.
    pub remote_watermark_policy: RemoteWatermarkPolicy,
    /// The reads for which a quorum that may have restarted waits, unless one of them is conclusive.
    pub max_remote_read_count: u32,
    /// The nodes of the catalog's shard, until it has confirmed that the copy is not older than this process.
    pub awaited_catalog_nodes: Vec<NodeId>,
    /// Whether the host drops the requests of other nodes for this shard, because it has no copy.
    pub drops_peer_requests: bool,
    /// Whether the host calls [`Replica::confirm_routes`](crate::Replica::confirm_routes).
    pub has_route_confirmation: bool,
    /// A version that every node supports. An old copy has a lower one than the catalog.
    pub cluster_version: ProtocolVersion,
}
