//! Keeps the data of a replica that another history has retired after an override, because that history may lack its commits.
//!
//! Only a leader of that history ends that: it admits the replica, or confirms that it has the replica's whole log.
//! Otherwise the data stays until the operator erases it.
//!
//! A leader has every commit, so an entry that it lacks was never acknowledged. That is false after an accepted loss, which
//! the leader's term shows even if no watermark does. Any entry of the pipeline may then have been acknowledged before the replica learned of its commit.
//!
//! A quorum that resumes from old disks begins no generation, so only its term differs. A tombstone has no term, and without
//! an accepted loss, the term rises no more than in a restart. So every other retired replica waits too.
//! It deletes its data after a notice from a voter of the committed membership in the term of its last entry, or after the
//! leader's confirmation of its last committed entry.

use kuroshio_proto::NodeId;

use crate::Replica;
use crate::entry_log::EntryPosition;
use crate::membership::Address;
use crate::message::{Append, Body};
use crate::term_gaps::TERMS_PER_POSSIBLE_LOSS;

impl Replica {
    /// Returns whether this replica is no member, and has a log that the shard's history is not known to continue.
    pub(in crate::replica) fn awaits_history_confirmation(&self) -> bool {
        let last = self.context.get_last_position();
        let has_voter_evidence = !self.is_override_known() && self.get_voter_term() == Some(last.term);
        let is_confirmed = self.context.history.overridden.is_none()
            && self.lifecycle.confirmed_position >= Some(self.find_queried_entry());
        !has_voter_evidence
            && !is_confirmed
            && self.context.history.committed.find_member(self.context.raft.id).is_none()
            && last.index > 0
            && !self.context.store.is_installing
    }

    /// Returns whether this replica awaits the confirmation, and knows of an override or has the leader's refusal. Skipped
    /// terms are no evidence, because a restart skips as many.
    pub(in crate::replica) fn retains_overridden_data(&self) -> bool {
        (self.is_override_known() || self.lifecycle.refused_position == Some(self.find_queried_entry()))
            && self.awaits_history_confirmation()
    }

    /// Returns whether a voter has reported this replica's removal, and only the leader's answer or its replacement delays the deletion.
    pub(in crate::replica) fn awaits_deletion(&self) -> bool {
        self.is_removed_from_shard()
            && self.get_voter_term().is_some()
            && (self.awaits_history_confirmation() || self.awaits_readmission())
            && !self.retains_overridden_data()
    }

    fn is_override_known(&self) -> bool {
        self.context.history.overridden.is_some() || self.predates_possible_loss(self.context.raft.term)
    }

    /// Returns the term in which a voter of the committed membership has last sent that membership.
    fn get_voter_term(&self) -> Option<u64> {
        let (version, term) = self.lifecycle.voter_notice?;
        (version == self.context.history.committed.version).then_some(term)
    }

    /// Returns the entry that a leader must confirm before this replica deletes its data.
    fn find_queried_entry(&self) -> EntryPosition {
        if self.is_override_known() {
            self.context.get_last_position()
        } else {
            self.find_last_committed_entry()
        }
    }

    /// Returns whether the operator has accepted a loss of commits between the last entry of the log and `term`.
    fn predates_possible_loss(&self, term: u64) -> bool {
        self.context.get_last_position().term / TERMS_PER_POSSIBLE_LOSS < term / TERMS_PER_POSSIBLE_LOSS
    }

    /// Stores the `term` of a notice or a confirmation in a retired replica, if only that term shows a possible loss. A quorum that
    /// resumes from old disks begins no generation.
    pub(in crate::replica) fn record_possible_loss(&mut self, term: u64) {
        if self.identity.first_version.is_none()
            && self.context.history.overridden.is_none()
            && self.predates_possible_loss(term)
        {
            self.adopt_term(term);
        }
    }

    /// Returns the last entry that the leader of `leader_term` must have to admit this replica.
    pub(in crate::replica) fn find_last_protected_entry(&self, leader_term: u64) -> EntryPosition {
        let (log, committed) = (self.context.raft.store(), self.find_last_committed_entry());
        if !self.predates_possible_loss(leader_term) {
            return committed;
        }
        let Some(entries) = log.iter_cached(committed.index + 1) else { return log.get_last() };
        let last_data_entry =
            entries.zip(committed.index + 1..).filter(|(entry, _)| entry.get_data().is_some()).last();
        last_data_entry.map_or(committed, |(entry, index)| EntryPosition { term: entry.get_term(), index })
    }

    /// Returns whether `append` would replace a protected entry of this member, which has returned before its removal. An entry
    /// of a later term before the loss may replace it, because the leader of that term had every commit.
    pub(in crate::replica) fn replaces_protected_entry(&self, append: &Append) -> bool {
        let (log, leader_term) = (self.context.raft.store(), self.context.raft.term);
        if !self.predates_possible_loss(leader_term) || !log.contains_position(append.previous) {
            return false;
        }
        let protected = self.find_last_protected_entry(leader_term);
        let terms = append.entries.iter().map(|entry| entry.get_term());
        (terms.zip(append.previous.index + 1..=protected.index))
            .find(|&(term, index)| !log.contains_position(EntryPosition { term, index }))
            .is_some_and(|(term, _)| term < protected.term || self.predates_possible_loss(term))
    }

    pub(in crate::replica) fn handle_history_confirmation(&mut self, term: u64, last: EntryPosition) {
        // The query may precede the evidence of an override, and then names too early an entry.
        self.record_possible_loss(term);
        if last == self.find_queried_entry() {
            self.context.history.overridden = None;
            self.lifecycle.confirmed_position = Some(last);
        }
    }

    pub(in crate::replica) fn send_history_query(&mut self, node: NodeId) {
        let (committed, last) = (&self.context.history.committed, self.find_queried_entry());
        if self.awaits_history_confirmation() && committed.excludes_node(self.context.config.node) {
            let query = Body::HistoryQuery { generation: committed.get_generation(), last };
            self.context.outbox.send_to_node(node, self.context.raft.term, &query);
        }
    }

    pub(in crate::replica) fn handle_history_query(
        &mut self,
        sender: Address,
        generation: u64,
        last: EntryPosition,
    ) {
        let committed = &self.context.history.committed;
        if !self.role.is_leader() || generation != committed.get_generation() {
            return;
        }
        let may_lack_entry = self.context.may_lack_position(last);
        // A deposed leader may lack committed entries, but then has not usually committed the sender's removal.
        let reply = if may_lack_entry && committed.excludes_node(sender.node) {
            Body::HistoryRefusal { last }
        } else if !may_lack_entry
            && last <= self.context.get_commit_position()
            && !self.context.lacks_second_voter()
        {
            Body::HistoryConfirmation { last }
        } else {
            return;
        };
        self.context.outbox.send_message(sender, self.context.raft.term, &reply);
    }
}
