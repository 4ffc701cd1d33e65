//! A router's cache of the members and the leader of each shard. A stale entry costs time only.

use kuroshio_proto::{NodeId, ShardId};

use crate::DeterministicMap;
use crate::message::GroupView;
use crate::router::{FeedOffload, MemberRelay};

#[derive(Default)]
pub(crate) struct ShardState {
    /// The nodes with a replica.
    pub members: Vec<NodeId>,
    /// The members according to the host. A delayed view may replace `members` with nodes that have all left.
    pub configured_members: Vec<NodeId>,
    /// The presumed leader. While it is `None`, direct requests are parked.
    pub leader: Option<NodeId>,
    /// The highest term in which a replica reported a leader.
    term: u64,
    /// The view of this node's own replica.
    pub local_view: Option<GroupView>,
    /// The time at which the leader last answered a request.
    pub last_reply_us: u64,
    /// The earliest time of the next `QueryGroup`.
    pub next_query_us: u64,
    /// The time of the first `QueryGroup` since the leader last answered or changed.
    pub first_query_us: Option<u64>,
    pub feed_offload: FeedOffload,
    pub member_relay: Option<MemberRelay>,
}

impl ShardState {
    /// Returns the nodes to ask who leads.
    pub fn list_query_targets(&self) -> Vec<NodeId> {
        let other_nodes = self.configured_members.iter().filter(|node| !self.members.contains(node));
        self.members.iter().chain(other_nodes).copied().collect()
    }

    /// Adopts the view of the replica on `sender` if it is authoritative, and returns whether the leader changed.
    ///
    /// Within a known term only the leader's own word counts: its followers still name it after it has
    /// stepped down. Without a known leader, that word also counts in an earlier term, in which an operator may have
    /// resumed the shard.
    pub fn merge_view(&mut self, sender: NodeId, view: &GroupView) -> bool {
        let is_authoritative = view.term > self.term
            || ((view.term == self.term || self.leader.is_none()) && view.leader == Some(sender));
        if !is_authoritative || view.leader.is_none() {
            return false;
        }
        if view.term != self.term {
            self.first_query_us = None;
        }
        self.term = view.term;
        self.members.clone_from(&view.members);
        std::mem::replace(&mut self.leader, view.leader) != view.leader
    }
}

pub(crate) type LeaderTable = DeterministicMap<ShardId, ShardState>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leader_of_an_earlier_term_is_adopted_only_while_none_is_known() {
        let build_view = |term, node| GroupView { term, leader: Some(NodeId(node)), members: Vec::new() };
        let mut state = ShardState::default();
        assert!(state.merge_view(NodeId(1), &build_view(9, 1)));
        assert!(!state.merge_view(NodeId(2), &build_view(5, 2)));
        state.leader = None;
        assert!(!state.merge_view(NodeId(3), &build_view(5, 2)));
        assert!(state.merge_view(NodeId(2), &build_view(5, 2)));
    }
}
