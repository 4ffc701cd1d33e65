//! The changes of role that follow from a step of `raft`. The module `role` lists all transitions.

use kuroshio_proto::Now;
use raft::StateRole;

use crate::Replica;
use crate::leader::{Leader, StepDownReason};
use crate::membership::Address;
use crate::role::RoleState;

impl Replica {
    /// Ends the leader's epoch because a stage of its pipeline has failed. It discards all speculative state.
    pub fn abort_epoch(&mut self, now: Now) {
        self.context.update_time(now);
        if self.role.is_leader() {
            self.step_down(StepDownReason::EpochFailed);
        }
    }

    pub(super) fn step_down(&mut self, reason: StepDownReason) {
        self.become_follower(self.context.raft.term);
        if reason == StepDownReason::EpochFailed {
            self.campaign_within(self.context.config.timing.election_stagger_us);
        }
    }

    /// Makes `role` agree with the state and the term of `raft`.
    pub(super) fn update_role(&mut self) {
        let (state, term) = (self.context.raft.state, self.context.raft.term);
        let has_role_ended = match &self.role {
            RoleState::Leader(leader) => state != StateRole::Leader || leader.get_term() != term,
            RoleState::Candidate => matches!(state, StateRole::Follower | StateRole::PreCandidate),
            RoleState::Recovering(_) | RoleState::Follower(_) | RoleState::Removing(_) => false,
        };
        if has_role_ended && let RoleState::Leader(leader) = self.role.enter_role(RoleState::new_follower()) {
            self.end_leadership(*leader);
        }
        if state == StateRole::Candidate && !self.role.is_candidate() {
            self.role.enter_role(RoleState::Candidate);
        } else if state == StateRole::Leader && !self.role.is_leader() {
            self.begin_leadership();
        }
    }

    fn begin_leadership(&mut self) {
        tracing::info!(shard = %self.context.config.shard, term = self.context.raft.term, "became the leader");
        self.context.metrics.leadership_count += 1;
        self.recovery.led_term = Some(self.context.raft.term);
        let leader = Leader::new(&mut self.context, self.log_reader.clone());
        self.role.enter_role(RoleState::Leader(Box::new(leader)));
        self.record_leader_contact(Address { node: self.context.config.node, id: self.context.raft.id });
    }

    fn end_leadership(&mut self, leader: Leader) {
        tracing::info!(shard = %self.context.config.shard, term = leader.get_term(), "stepped down");
        self.election.leader_contact_us = self.context.clock.time_us;
        self.reset_election_timer();
        // During a peer's recovery the voters raise their terms one after another, and this log is the newest. At
        // other times a higher term has a candidate, and two leaders that campaign at once depose each other forever.
        let is_contested =
            self.context.raft.vote != raft::INVALID_ID || self.context.raft.leader_id != raft::INVALID_ID;
        if self.is_peer_recovering() && !is_contested && !leader.is_transferring() {
            self.campaign_within(0);
        }
        let waiters = leader.discard_epoch(&mut self.context);
        self.redirect_requests(waiters);
        self.redirect_held_requests();
    }
}
