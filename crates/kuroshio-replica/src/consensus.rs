//! The boundary to `raft::Raft`.
//!
//! After every call into it, `process_raft_changes` queues the new hard state and entries for the log, updates
//! the membership, begins or ends the leadership, and translates its messages. A vote, a vote request and an
//! acknowledgment leave only when the state that they assert is durable.

use kuroshio_storage::LogRecord;
use raft::StateRole;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, Message, MessageType};

use crate::Replica;
use crate::entry_log::{Entry, EntryLog, EntryPosition};
use crate::membership::{Address, Identity, Membership, ReplicaId};
use crate::message::Body;
use crate::records::{HardState, encode_record};

/// The fields that tell one `HardState` from another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct StateVersion {
    identity: Identity,
    term: u64,
    vote: ReplicaId,
    base: EntryPosition,
    membership_version: u64,
}

impl Replica {
    /// Steps a validated `message` of `message_type`, whose other fields the caller has set.
    pub(crate) fn step_raft(
        &mut self,
        sender: Address,
        term: u64,
        message_type: MessageType,
        message: Message,
    ) {
        let message = Message { msg_type: message_type, from: sender.id, to: self.raft.id, term, ..message };
        self.raft.step(message).expect("only a proposal can be refused");
        self.process_raft_step(Some(sender));
    }

    pub(crate) fn process_raft_changes(&mut self) {
        self.process_raft_step(None);
    }

    fn process_raft_step(&mut self, sender: Option<Address>) {
        self.defer_commits_before_promotion();
        // The term precedes the entries in the log, so that no durable entry has a term above the durable one.
        self.write_hard_state();
        self.write_entries();
        self.history.commit_through(self.raft.raft_log.committed);
        self.write_hard_state();
        self.update_leadership();
        self.activate_membership(self.raft.raft_log.persisted);
        for message in std::mem::take(&mut self.raft.msgs) {
            let sender = sender.filter(|sender| sender.id == message.to);
            if let Some(to) = sender.or_else(|| self.membership.find_member(message.to)) {
                self.translate_message(to, &message);
            }
        }
    }

    /// Becomes a follower without a leader if `term` is higher than the current one.
    pub(crate) fn adopt_term(&mut self, term: u64) {
        if term > self.raft.term {
            self.become_follower(term);
        }
    }

    pub(crate) fn become_follower(&mut self, term: u64) {
        self.raft.become_follower(term, raft::INVALID_ID);
        self.process_raft_changes();
    }

    /// Records a membership that a peer knows to be committed.
    pub(crate) fn adopt_membership(&mut self, membership: Membership) {
        if membership.version <= self.history.committed.version {
            return;
        }
        // Votes and acknowledgments that were counted under another membership do not carry over.
        if self.raft.state != StateRole::Follower && membership != self.membership {
            self.become_follower(self.raft.term);
        }
        // A sole voter wrote its membership itself. If the log lacks it, the log is old, and no other voter exists
        // to tell the restart rule what was lost.
        let is_log_lost = membership.is_sole_voter(self.raft.id) && membership != *self.history.get_latest();
        self.history.adopt_committed(membership);
        self.process_raft_changes();
        if is_log_lost {
            self.replace_identity(None);
        }
    }

    /// Appends `entry` to the leader's log, and returns its index.
    pub(crate) fn propose_entry(&mut self, entry: Entry) -> u64 {
        assert_eq!((self.raft.state, self.raft.term), (StateRole::Leader, entry.get_term()));
        let index = self.get_last_position().index + 1;
        self.raft.raft_log.append(&[entry.into_raft_entry(index)]);
        self.write_entries();
        index
    }

    /// Discards every entry, and continues the log after `base`, which the store reflects.
    pub(crate) fn reset_log(&mut self, base: EntryPosition) {
        let log = &mut self.raft.raft_log;
        log.store = EntryLog::new(base);
        (log.committed, log.persisted, log.unstable.offset) = (base.index, base.index, base.index + 1);
        self.history.truncate_from(0);
        self.writes.discard_entries();
        self.writes.push_record(LogRecord::Reset { shard: self.config.shard });
        self.admission.has_stored_data = true;
        self.process_raft_changes();
    }

    pub(crate) fn release_held_messages(&mut self) {
        while let Some(message) = self.writes.release_message() {
            if message.is_vote() && message.term == self.raft.term {
                self.reset_election_timer();
            }
            self.outbox.send_message(message.to, message.term, &message.body);
        }
    }

    pub(crate) fn write_hard_state(&mut self) {
        let (identity, term, vote) = (self.identity, self.raft.term, self.raft.vote);
        let (base, membership) = (self.raft.store().get_base(), &self.history.committed);
        let version = StateVersion { identity, term, vote, base, membership_version: membership.version };
        self.admission.has_stored_data |= identity.first_version.is_some();
        if self.written_state != Some(version) && self.admission.is_log_writable() {
            self.written_state = Some(version);
            let payload =
                encode_record(&HardState { identity, term, vote, base, membership: membership.clone() });
            self.writes.push_record(LogRecord::State { shard: self.config.shard, payload });
        }
    }

    fn write_entries(&mut self) {
        let unstable = &mut self.raft.raft_log.unstable;
        let Some(last_index) = unstable.entries.last().map(|entry| entry.index) else { return };
        self.history.truncate_from(unstable.offset);
        (unstable.offset, unstable.entries_size) = (last_index + 1, 0);
        for raft::eraftpb::Entry { term, index, data, .. } in std::mem::take(&mut unstable.entries) {
            let entry = if data.is_empty() { Entry::new_empty(term) } else { Entry(data) };
            if let Some(membership) = entry.decode_membership() {
                self.history.append_entry(index, membership);
            }
            let record = LogRecord::Entry { shard: self.config.shard, index, payload: entry.0.clone() };
            self.writes.push_entry(EntryPosition { term, index }, record);
            self.raft.mut_store().append_entry(index, entry);
        }
    }

    /// Puts the latest membership into effect.
    ///
    /// A leader first waits until its proposal is durable, and sends it to no follower before. Otherwise a new
    /// voter could help to commit an entry, and a crash could erase every record that it was a voter.
    pub(crate) fn activate_membership(&mut self, durable_index: u64) {
        let is_durable = self.history.pending.as_ref().is_none_or(|&(index, _)| index <= durable_index);
        let latest = self.history.get_latest();
        if *latest == self.membership || (self.leadership.is_some() && !is_durable) {
            return;
        }
        let previous = std::mem::replace(&mut self.membership, latest.clone());
        if let (Some(leadership), Some((index, _))) = (&mut self.leadership, &self.history.pending)
            && self.membership.voters.len() > previous.voters.len()
        {
            leadership.reconfiguration.promotion_indexes = self.raft.raft_log.committed..*index;
        }
        let (voters, learners) = (&self.membership.voters, &self.membership.learners);
        let added_voters = voters.iter().map(|voter| (ConfChangeType::AddNode, voter.id));
        let added_learners = learners.iter().map(|learner| (ConfChangeType::AddLearnerNode, learner.id));
        let removed =
            previous.iter_members().filter(|member| self.membership.find_member(member.id).is_none());
        let removed = removed.map(|member| (ConfChangeType::RemoveNode, member.id));
        for (change_type, node_id) in added_voters.chain(added_learners).chain(removed) {
            let changes = vec![ConfChangeSingle { change_type, node_id, ..Default::default() }].into();
            // This fails only for the last voter, of a membership that is truncated before any is known.
            if let Err(error) = self.raft.apply_conf_change(&ConfChangeV2 { changes, ..Default::default() }) {
                tracing::warn!(shard = %self.config.shard, node_id, %error, "ignored a membership change");
            }
        }
        tracing::debug!(shard = %self.config.shard, membership = ?self.membership, "membership changed");
        self.defer_commits_before_promotion();
        self.update_peers();
    }

    /// Lets the entries before a promotion commit only together with it. Otherwise the new voter could help to
    /// commit them while it is a learner in its own log, and would not report them after the leader's disk is lost.
    fn defer_commits_before_promotion(&mut self) {
        if let Some(leadership) = &self.leadership
            && let indexes = &leadership.reconfiguration.promotion_indexes
            && indexes.contains(&self.raft.raft_log.committed)
        {
            self.raft.raft_log.committed = indexes.start;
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
                let minimum = self.get_last_position().max(self.recovery.minimum_position);
                Body::VoteReply { is_pre_vote, is_granted: !reject, minimum }
            }
            MessageType::MsgAppendResponse if reject => {
                Body::AppendRejected { index, hint: EntryPosition { term: log_term, index: reject_hint } }
            }
            MessageType::MsgAppendResponse => {
                return self.follower.queue_acknowledgment(self.writes.get_covering_id(), index);
            }
            // `replication` builds the appends.
            _ => return,
        };
        if is_pre_vote || reject {
            self.outbox.send_message(to, term, &body);
        } else {
            self.writes.hold_message(to, term, body);
        }
    }
}
