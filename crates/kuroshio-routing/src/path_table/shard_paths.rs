//! The part of the path table that concerns one shard.

use kuroshio_proto::NodeId;

use crate::attempts::Hop;

/// The time beyond the round trip for which a request waits, while its shard returns no result, before its hop has stalled.
/// An ordinary failover ends earlier, and an overloaded leader still returns results.
const STALL_TIMEOUT_US: u64 = 600_000;
/// The time after which a stalled hop gets another chance, although a different one returns results.
const STALL_LIFETIME_US: u64 = 60_000_000;
const MEMBER_VIEW_LIFETIME_US: u64 = 10_000_000;
/// A member that still names a leader of its region after this time has had prompt answers from it.
const MEMBER_VIEW_CONFIRMATION_US: u64 = 200_000;

/// The leader that a member named in its latest answer to a query.
struct MemberView {
    member: NodeId,
    leader: NodeId,
    confirmation_us: u64,
    received_us: u64,
}

#[derive(Default)]
pub(crate) struct ShardPaths {
    /// The time of the latest successful result that only the leader can give.
    last_result_us: u64,
    /// The stalled hops, each with the time of its latest stall.
    stalls: Vec<(Hop, u64)>,
    member_views: Vec<MemberView>,
}

impl ShardPaths {
    pub fn record_result(&mut self, now_us: u64, sender: NodeId) {
        self.last_result_us = now_us;
        self.stalls
            .retain(|&(hop, stalled_us)| hop.get_node() != sender && now_us < stalled_us + STALL_LIFETIME_US);
    }

    /// Records that a request has waited for `hop` since `start_us`, on a path with a round-trip time of `rtt_us`.
    pub fn record_overdue_request(&mut self, now_us: u64, hop: Hop, start_us: u64, rtt_us: u64) {
        let start_us = start_us.max(self.last_result_us).max(self.get_stall_us(hop).unwrap_or(0));
        if start_us + rtt_us + STALL_TIMEOUT_US <= now_us {
            self.record_stall(now_us, hop);
        }
    }

    pub fn record_stall(&mut self, now_us: u64, hop: Hop) {
        self.stalls.retain(|&(other, _)| other != hop);
        self.stalls.push((hop, now_us));
    }

    pub(super) fn get_stall_us(&self, hop: Hop) -> Option<u64> {
        self.stalls.iter().find(|&&(other, _)| other == hop).map(|&(_, stalled_us)| stalled_us)
    }

    /// Records that `member` names `leader`. Returns whether that makes it a new relay to the leader.
    pub fn record_member_view(&mut self, now_us: u64, member: NodeId, leader: Option<NodeId>) -> bool {
        let is_relay = |paths: &Self| {
            paths.iter_member_views(now_us).any(|view| (view.0, Some(view.1)) == (member, leader))
        };
        let was_relay = is_relay(self);
        self.member_views.retain(|view| {
            (view.member != member || Some(view.leader) == leader)
                && now_us < view.received_us + MEMBER_VIEW_LIFETIME_US
        });
        match self.member_views.iter_mut().find(|view| view.member == member) {
            Some(view) => view.received_us = now_us,
            None => self.member_views.extend((leader.filter(|&leader| leader != member)).map(|leader| {
                MemberView {
                    member,
                    leader,
                    confirmation_us: now_us
                        + MEMBER_VIEW_CONFIRMATION_US * u64::from(leader.get_region() == member.get_region()),
                    received_us: now_us,
                }
            })),
        }
        !was_relay && is_relay(self)
    }

    /// Iterates over the followers that reach a leader, each with that leader.
    pub(super) fn iter_member_views(&self, now_us: u64) -> impl Iterator<Item = (NodeId, NodeId)> {
        let views = self.member_views.iter().filter(move |view| {
            view.confirmation_us <= view.received_us && now_us < view.received_us + MEMBER_VIEW_LIFETIME_US
        });
        views.map(|view| (view.member, view.leader))
    }
}
