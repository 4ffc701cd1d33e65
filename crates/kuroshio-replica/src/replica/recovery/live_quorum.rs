//! Protects a quorum that has kept working while the operator declared it absent, as in a partition.
//!
//! The override has made another node the sole voter, under a membership that would retire the quorum's replicas. A sole
//! voter has acknowledged no tenant's commit, so its history ends instead:
//!
//! 1. The sole voter answers the quorum's messages as a lost replica. Its higher term thus deposes no leader.
//! 2. A voter that has a leader does not adopt that membership, and forwards it to the leader.
//! 3. The leader removes the sole voter, and proposes memberships until its version is the higher one.
//! 4. The sole voter adopts that version under a new id. It keeps its log, with which no leader admits it.
//!
//! Once the override's history has a second voter, both histories may have acknowledged commits. If they exchange
//! memberships, the higher version retires the replicas of the other. If each has replaced the nodes of the other, they
//! exchange no message. Their hosts then find the conflict, and both refuse the requests of tenants.

use crate::Replica;
use crate::membership::{Address, Membership};
use crate::message::Body;

/// The election timeouts without a leader for which a voter still assumes a quorum. They cover a failover.
const LEADERLESS_TIMEOUT_COUNT: u64 = 6;

impl Replica {
    /// Takes the host's finding of whether separate voters serve this shard too. A leader then refuses the requests of
    /// tenants, and gives no read index.
    pub fn set_conflicting_history(&mut self, has_conflicting_history: bool) {
        self.context.has_conflicting_history = has_conflicting_history;
    }

    /// Returns whether this replica has completed its recovery as the sole voter. Only it can then write a later membership.
    pub(in crate::replica) fn is_running_sole_voter(&self) -> bool {
        self.context.history.get_latest().is_sole_voter(self.context.raft.id) && !self.role.is_recovering()
    }

    /// Returns whether `sender` belongs to a history that the override of this sole voter has ended.
    pub(in crate::replica) fn is_overridden_sender(&self, sender: Address) -> bool {
        self.is_running_sole_voter() && self.context.history.get_latest().find_member(sender.id).is_none()
    }

    /// Returns whether `membership` is that of an override's sole voter, and this replica's quorum works without that one.
    pub(in crate::replica) fn reject_imposed_membership(&mut self, membership: &Membership) -> bool {
        // Without an override, only a target of one node has a sole voter.
        let ([sole_voter], [_, _, ..]) = (&membership.voters[..], &membership.target[..]) else {
            return false;
        };
        let current = self.context.history.get_latest();
        let timeout_us = LEADERLESS_TIMEOUT_COUNT * self.context.config.timing.election_timeout_us;
        let has_live_quorum = self.context.is_voter()
            && self.election.last_leader.is_some_and(|leader| leader.node != sole_voter.node)
            && self.get_leaderless_us() < timeout_us
            && current.has_quorum(|voter| voter.node != sole_voter.node);
        if !has_live_quorum {
            return false;
        }
        if membership.version < self.context.history.committed.version {
            self.context.send_membership_notice(sole_voter.node, false);
        } else if let Some(leader) = self.role.as_leader_mut() {
            leader.supersede_membership(&self.context, *sole_voter, membership.version);
        } else if let Some(leader) = self.get_leader() {
            let notice = Body::MembershipNotice { membership: membership.clone(), is_invitation: false };
            self.context.outbox.send_to_node(leader, self.context.raft.term, &notice);
        }
        true
    }
}
