//! A router's cache of the members and the leader of each shard. A stale entry costs time only.

use kuroshio_proto::{Grant, NodeId, RegionId, ShardId};

use crate::DeterministicMap;
use crate::message::GroupView;
use crate::path_table::ShardPaths;

/// The duration of queries without a result after which a leader of an earlier term is accepted.
const TERM_TIMEOUT_US: u64 = 1_000_000;
/// A longer pause between the queries about a shard ends their series.
pub(crate) const MAX_QUERY_BACKOFF_US: u64 = 500_000;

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
    /// The time at which the leader last answered a request or a query.
    pub last_reply_us: u64,
    /// The earliest time of the next `QueryGroup`.
    pub next_query_us: u64,
    /// The time of the first `QueryGroup` since the leader last answered or changed.
    pub first_query_us: Option<u64>,
    /// The slow members, each with the earliest time of its next `QueryGroup`.
    paced_members: Vec<(NodeId, u64)>,
    /// The grant of the latest result that had one.
    pub grant: Option<Grant>,
    pub paths: ShardPaths,
}

impl ShardState {
    /// Returns whether the router of `node` finds the leader of `shard` itself, and needs no ingress.
    pub fn is_direct(&self, node: NodeId, shard: ShardId) -> bool {
        shard.get_region() == node.get_region() || self.local_view.is_some()
    }

    /// Returns the presumed region of the leader of `shard`.
    pub fn get_leader_region(&self, shard: ShardId) -> RegionId {
        self.leader.map_or(shard.get_region(), NodeId::get_region)
    }

    /// Returns the nodes to ask who leads.
    pub fn list_query_targets(&self) -> Vec<NodeId> {
        let other_nodes = self.configured_members.iter().filter(|node| !self.members.contains(node));
        self.members.iter().chain(other_nodes).copied().collect()
    }

    /// Records a query to `member`, which starts a pause of `pacing_us`, unless a pause lasts. Returns whether it did.
    pub fn try_record_query(&mut self, now_us: u64, member: NodeId, pacing_us: u64) -> bool {
        self.paced_members.retain(|&(_, end_us)| now_us < end_us);
        let is_due = self.paced_members.iter().all(|&(other, _)| other != member);
        self.paced_members.extend(is_due.then_some((member, now_us + pacing_us)));
        is_due
    }

    /// Returns `first_query_us` if the queries have continued until `now_us`.
    pub fn get_query_start_us(&self, now_us: u64) -> Option<u64> {
        self.first_query_us.filter(|_| now_us <= self.next_query_us + MAX_QUERY_BACKOFF_US)
    }

    /// Adopts the view of the replica on `sender` if it is authoritative, and returns whether the leader changed.
    ///
    /// Within a known term only the leader's own word counts: its followers still name it after it has
    /// stepped down. Once that leader stays silent, the word also counts in an earlier term, in which an operator may have
    /// resumed the shard.
    pub fn merge_view(&mut self, now_us: u64, sender: NodeId, view: &GroupView) -> bool {
        let is_silent = self
            .get_query_start_us(now_us)
            .is_some_and(|first_us| now_us > first_us.max(self.last_reply_us) + TERM_TIMEOUT_US);
        let is_authoritative =
            view.term > self.term || ((view.term == self.term || is_silent) && view.leader == Some(sender));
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
    fn leader_of_an_earlier_term_is_adopted_only_after_a_silence() {
        let build_view = |term, node| GroupView { term, leader: Some(NodeId(node)), members: Vec::new() };
        let mut state = ShardState::default();
        assert!(state.merge_view(2 * TERM_TIMEOUT_US, NodeId(1), &build_view(9, 1)));
        assert!(!state.merge_view(2 * TERM_TIMEOUT_US, NodeId(2), &build_view(5, 2)));
        state.first_query_us = Some(0);
        assert!(!state.merge_view(2 * TERM_TIMEOUT_US, NodeId(2), &build_view(5, 2)), "the router was idle");
        state.next_query_us = 2 * TERM_TIMEOUT_US;
        assert!(!state.merge_view(2 * TERM_TIMEOUT_US, NodeId(3), &build_view(5, 2)));
        assert!(state.merge_view(2 * TERM_TIMEOUT_US, NodeId(2), &build_view(5, 2)));
    }
}
