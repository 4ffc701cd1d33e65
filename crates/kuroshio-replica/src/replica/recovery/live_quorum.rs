//! Keeps two histories apart if the nodes that the operator declared absent have kept a quorum, as in a partition.
//!
//! The override's memberships would retire that quorum's replicas. So a member that has a leader adopts no membership of a
//! sole voter or of another generation, and forwards it to that leader. The later history answers the earlier one's messages
//! as a lost replica, so its higher term deposes no leader.
//!
//! A sole voter stays in the generation that it has left until it may acknowledge commits. So it retires no later generation,
//! and no quorum that has made as many changes as it has, even if that runs a program which knows no generations.
//! A member without a leader yields only to a descendant of its generation, because nothing orders separate overrides.
//! A voter also needs the approval of that history's leader (`retirement`).
//!
//! | The other history has | Result |
//! |---|---|
//! | The same generation and one voter, and so has acknowledged no tenant's commit | The leader moves to a higher version, which retires that voter |
//! | A higher generation | The earlier history marks its version as contested, so that a restart retires no replica either. The members of both exchange their memberships, and their hosts make both refuse the requests of tenants |

use kuroshio_proto::NodeId;

use crate::Replica;
use crate::membership::{Address, Membership, list_nodes};
use crate::message::Body;

/// The election timeouts without a leader for which a member still assumes a quorum. They cover a failover.
const LEADERLESS_TIMEOUT_COUNT: u64 = 6;
const NOTICE_INTERVAL_US: u64 = 1_000_000;
/// The time without a notice after which the other history is forgotten.
pub(super) const FOREIGN_HISTORY_TIMEOUT_US: u64 = 10_000_000;

/// The voters of another generation, with the ages of their last notice and of the next one to them.
#[derive(Default)]
pub(super) struct ForeignHistory {
    nodes: Vec<NodeId>,
    received_us: u64,
    next_notice_us: u64,
}

impl Replica {
    /// Takes the host's finding of whether separate voters serve this shard too. A leader then refuses the requests of
    /// tenants, and gives no read index.
    pub fn set_conflicting_history(&mut self, has_conflicting_history: bool) {
        self.context.is_conflict_reported = has_conflicting_history;
    }

    /// Returns whether this replica has completed its recovery as the sole voter. Only it can then write a later membership.
    pub(in crate::replica) fn is_running_sole_voter(&self) -> bool {
        self.context.history.get_latest().is_sole_voter(self.context.raft.id) && !self.role.is_recovering()
    }

    /// Returns whether `sender`, which is in `term`, can lead only a history that an override has left. Such a history may
    /// still list this replica's id.
    pub(in crate::replica) fn is_overridden_sender(&self, sender: Address, term: u64) -> bool {
        self.context.history.get_latest().find_member(sender.id).is_none()
            && (self.is_running_sole_voter() || term < self.context.get_commit_position().term)
    }

    /// Returns whether this replica's quorum can acknowledge commits without the voters of `membership`.
    fn has_live_quorum(&self, membership: &Membership) -> bool {
        let timeout_us = LEADERLESS_TIMEOUT_COUNT * self.context.config.timing.election_timeout_us;
        let current = self.context.history.get_latest();
        current.find_member(self.context.raft.id).is_some()
            && !self.context.lacks_second_voter()
            && self.election.last_leader.is_some_and(|leader| !membership.has_voter(leader.id))
            && self.get_leaderless_us() < timeout_us
            && current.has_quorum(|voter| !membership.has_voter(voter.id))
    }

    /// Returns whether a peer's committed `membership` is of a history to which this replica must not yield.
    pub(in crate::replica) fn reject_foreign_membership(&mut self, membership: &Membership) -> bool {
        let is_imposed = membership.lacks_second_voter(self.context.requires_second_voter);
        // The membership that begins a generation may be committed without this replica's knowledge.
        let is_same_generation =
            membership.get_generation() == self.context.history.get_latest().get_generation();
        let (is_successor, has_live_quorum) =
            (is_same_generation && !is_imposed, self.has_live_quorum(membership));
        let awaits_approval = (is_successor || !has_live_quorum)
            && self.request_retirement_approval(membership)
            && membership.version > self.context.history.committed.version;
        if awaits_approval || is_successor {
            return awaits_approval;
        }
        if !has_live_quorum {
            let (committed, latest) = (&self.context.history.committed, self.context.history.get_latest());
            let is_descendant =
                membership.version > latest.version && latest.is_known_ancestor_of(membership);
            let is_unordered = !is_descendant && latest.find_member(self.context.raft.id).is_some();
            return !is_same_generation
                && membership.version > committed.version
                && (latest.is_contested() || is_unordered)
                && membership.find_member(self.context.raft.id).is_none()
                && self.recovery.latest_override.is_none();
        }
        self.record_foreign_voters(membership);
        if membership.version < self.context.history.committed.version {
            return true;
        }
        if let Some(leader) = self.role.as_leader_mut() {
            leader.reject_override(&self.context, membership);
        } else if let Some(leader) = self.get_leader() {
            let notice = Body::MembershipNotice { membership: membership.clone(), is_invitation: false };
            self.context.outbox.send_to_node(leader, self.context.raft.term, &notice);
        }
        true
    }

    pub(super) fn record_foreign_voters(&mut self, membership: &Membership) {
        let foreign = &mut self.recovery.foreign_history;
        (foreign.nodes, foreign.received_us) = (list_nodes(&membership.voters), self.context.clock.age_us);
    }

    /// Returns the nodes that may be the voters of another history.
    pub(in crate::replica) fn list_foreign_voters(&self) -> Vec<NodeId> {
        let ForeignHistory { nodes, received_us, .. } = &self.recovery.foreign_history;
        let is_recent = self.context.clock.age_us - received_us < FOREIGN_HISTORY_TIMEOUT_US;
        nodes.iter().copied().filter(|&node| is_recent && node != self.context.config.node).collect()
    }

    pub(super) fn notify_foreign_voters(&mut self) {
        if self.context.clock.age_us >= self.recovery.foreign_history.next_notice_us {
            for node in self.list_foreign_voters() {
                self.recovery.foreign_history.next_notice_us = self.context.clock.age_us + NOTICE_INTERVAL_US;
                self.context.send_membership_notice(node, false);
                if self.context.clock.age_us < self.context.conflict_end_us {
                    self.send_retirement_query(node);
                }
            }
        }
    }
}
