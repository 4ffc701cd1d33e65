//! The boundary to `raft::Raft`.
//!
//! After every call into it, `process_raft_changes` queues the new hard state and entries for the log, updates
//! the membership, changes the role, and translates its messages. A vote, a vote request and an
//! acknowledgment leave only when the state that they assert is durable.

use kuroshio_storage::LogRecord;
use raft::StateRole;
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, Message, MessageType,
};

use crate::Replica;
use crate::entry_log::{EntryLog, EntryPosition};
use crate::membership::{Address, Identity, Membership, ReplicaId};
use crate::message::Body;
use crate::records::{HardState, encode_record};

/// The fields that tell one `HardState` from another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct StateVersion {
    identity: Identity,
    term: u64,
    vote: ReplicaId,
    base: EntryPosition,
    membership_version: u64,
}

impl Replica {
    /// Steps a validated `message` of `message_type`, whose other fields the caller has set.
    pub(super) fn step_raft(
        &mut self,
        sender: Address,
        term: u64,
        message_type: MessageType,
        message: Message,
    ) {
        let message =
            Message { msg_type: message_type, from: sender.id, to: self.context.raft.id, term, ..message };
        self.context.raft.step(message).expect("only a proposal can be refused");
        self.process_raft_step(Some(sender));
    }

    pub(super) fn process_raft_changes(&mut self) {
        self.process_raft_step(None);
    }

    fn process_raft_step(&mut self, sender: Option<Address>) {
        if let Some(leader) = self.role.as_leader() {
            leader.defer_commits_before_promotion(&mut self.context);
        }
        // The term precedes the entries in the log, so that no durable entry has a term above the durable one.
        self.write_hard_state();
        self.context.write_entries();
        self.context.history.commit_through(self.context.raft.raft_log.committed);
        self.write_hard_state();
        self.update_role();
        if let Some(leader) = self.role.as_leader_mut() {
            leader.report_committed_entries(&self.context);
        }
        self.activate_membership(self.context.raft.raft_log.persisted);
        for message in std::mem::take(&mut self.context.raft.msgs) {
            let sender = sender.filter(|sender| sender.id == message.to);
            if let Some(to) = sender.or_else(|| self.context.membership.find_member(message.to)) {
                self.translate_message(to, &message);
            }
        }
    }

    /// Becomes a follower without a leader if `term` is higher than the current one.
    pub(super) fn adopt_term(&mut self, term: u64) {
        if term > self.context.raft.term {
            self.become_follower(term);
        }
    }

    pub(super) fn become_follower(&mut self, term: u64) {
        self.context.raft.become_follower(term, raft::INVALID_ID);
        self.process_raft_changes();
    }

    /// Records a membership that a peer knows to be committed.
    pub(super) fn adopt_membership(&mut self, membership: Membership) {
        if membership.version <= self.context.history.committed.version {
            return;
        }
        // Votes and acknowledgments that were counted under another membership do not carry over.
        if self.context.raft.state != StateRole::Follower && membership != self.context.membership {
            self.become_follower(self.context.raft.term);
        }
        // A sole voter wrote its membership itself. If the log lacks it, the log is old, and no other voter exists
        // to tell the restart rule what was lost. If a running sole voter lacks a successor, its log has diverged.
        let is_log_lost = (membership.is_sole_voter(self.context.raft.id) || self.is_running_sole_voter())
            && membership != *self.context.history.get_latest();
        self.context.history.adopt_committed(membership);
        self.process_raft_changes();
        if is_log_lost {
            self.replace_identity(None);
        }
    }

    /// Discards every entry, and continues the log after `base`, which the store reflects.
    pub(super) fn reset_log(&mut self, base: EntryPosition) {
        let log = &mut self.context.raft.raft_log;
        log.store = EntryLog::new(base);
        (log.committed, log.persisted, log.unstable.offset) = (base.index, base.index, base.index + 1);
        self.context.history.truncate_from(0);
        self.context.writes.discard_entries();
        self.context.writes.push_record(LogRecord::Reset { shard: self.context.config.shard });
        self.lifecycle.has_stored_data = true;
        self.process_raft_changes();
    }

    pub(super) fn release_held_messages(&mut self) {
        while let Some(message) = self.context.writes.release_message() {
            if message.is_vote() && message.term == self.context.raft.term {
                self.reset_election_timer();
            }
            self.context.outbox.send_message(message.to, message.term, &message.body);
        }
    }

    pub(super) fn write_hard_state(&mut self) {
        let (identity, term, vote) = (self.identity, self.context.raft.term, self.context.raft.vote);
        let (base, membership) = (self.context.raft.store().get_base(), &self.context.history.committed);
        let version = StateVersion { identity, term, vote, base, membership_version: membership.version };
        self.lifecycle.has_stored_data |= identity.first_version.is_some();
        if self.written_state != Some(version) && self.lifecycle.has_stored_data && !self.role.is_removing() {
            self.written_state = Some(version);
            let payload =
                encode_record(&HardState { identity, term, vote, base, membership: membership.clone() });
            self.context.writes.push_record(LogRecord::State { shard: self.context.config.shard, payload });
        }
    }

    /// Puts the latest membership into effect.
    ///
    /// A leader first waits until its proposal is durable, and sends it to no follower before. Otherwise a new
    /// voter could help to commit an entry, and a crash could erase every record that it was a voter.
    pub(super) fn activate_membership(&mut self, durable_index: u64) {
        let is_durable =
            self.context.history.pending.as_ref().is_none_or(|&(index, _)| index <= durable_index);
        let latest = self.context.history.get_latest();
        if *latest == self.context.membership || (self.role.is_leader() && !is_durable) {
            return;
        }
        let previous = std::mem::replace(&mut self.context.membership, latest.clone());
        let commit_index = self.context.raft.raft_log.committed;
        self.configure_raft();
        tracing::debug!(shard = %self.context.config.shard, membership = ?self.context.membership, "membership changed");
        if let Some(leader) = self.role.as_leader_mut() {
            leader.handle_membership_change(&mut self.context, &previous, commit_index);
        }
    }

    /// Makes the configuration of `raft` equal to the membership.
    ///
    /// A leader may commit under each intermediate configuration. Its memberships are consecutive, so only one of these
    /// changes affects its quorums. A follower may skip memberships, or return to an earlier one.
    fn configure_raft(&mut self) {
        let (raft, membership) = (&mut self.context.raft, &self.context.membership);
        let build_step =
            |change_type, node_id| ConfChangeSingle { change_type, node_id, ..Default::default() };
        let add_voter = |voter: &Address| build_step(ConfChangeType::AddNode, voter.id);
        let mut changes = Vec::new();
        if !raft.prs().conf().to_conf_state().voters_outgoing.is_empty() {
            // The empty change leaves a joint configuration.
            changes.push(ConfChangeV2::default());
        }
        let voters = if membership.is_joint() { &membership.previous_voters } else { &membership.voters };
        let learners = membership.iter_members().filter(|member| !voters.contains(member));
        let removed_ids =
            raft.prs().iter().map(|(&id, _)| id).filter(|&id| membership.find_member(id).is_none());
        let steps = voters
            .iter()
            .map(add_voter)
            .chain(learners.map(|learner| build_step(ConfChangeType::AddLearnerNode, learner.id)))
            .chain(removed_ids.map(|id| build_step(ConfChangeType::RemoveNode, id)));
        changes.extend(steps.map(|step| ConfChangeV2 { changes: vec![step].into(), ..Default::default() }));
        if membership.is_joint() {
            let steps = membership.voters.iter().map(|voter| match membership.target.contains(&voter.node) {
                true => add_voter(voter),
                false => build_step(ConfChangeType::RemoveNode, voter.id),
            });
            let transition = ConfChangeTransition::Explicit;
            changes.push(ConfChangeV2 { transition, changes: steps.collect(), ..Default::default() });
        }
        for change in changes {
            // `raft` keeps the last voter of a membership that is truncated before any other is known.
            if let Err(error) = raft.apply_conf_change(&change) {
                assert!(membership.voters.is_empty(), "raft refuses {change:?} for {membership:?}: {error}");
            }
        }
    }

    fn translate_message(&mut self, to: Address, message: &Message) {
        let &Message { msg_type, term, index, log_term, reject, reject_hint, .. } = message;
        let is_pre_vote =
            matches!(msg_type, MessageType::MsgRequestPreVote | MessageType::MsgRequestPreVoteResponse);
        let body = match msg_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                Body::VoteRequest { is_pre_vote, last: EntryPosition { term: log_term, index } }
            }
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
                let last = if self.is_unpromoted_learner() {
                    EntryPosition::default()
                } else {
                    self.context.get_last_position()
                };
                let minimum = last.max(self.recovery.minimum_position);
                Body::VoteReply { is_pre_vote, is_granted: !reject, minimum }
            }
            MessageType::MsgAppendResponse if reject => {
                Body::AppendRejected { index, hint: EntryPosition { term: log_term, index: reject_hint } }
            }
            MessageType::MsgAppendResponse => {
                let follower = self.role.as_follower_mut().expect("only a follower steps an append");
                return follower.queue_acknowledgment(self.context.writes.get_covering_id(), index);
            }
            // `replication` builds the appends.
            _ => return,
        };
        if is_pre_vote || reject {
            self.context.outbox.send_message(to, term, &body);
        } else {
            self.context.writes.hold_message(to, term, body);
        }
    }
}
