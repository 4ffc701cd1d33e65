//! The parts of a leader's work that can end its role, and the order of its steps. `Leader` does the rest.

use kuroshio_storage::StorageError;
use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};

use crate::Replica;
use crate::context::Context;
use crate::entry_log::EntryPosition;
use crate::leader::Leader;
use crate::membership::Address;
use crate::message::Header;

impl Replica {
    /// Injects a fault: until the epoch ends, or a call with `false`, a leader evaluates bundles but proposes none.
    pub fn set_writer_paused(&mut self, is_paused: bool) {
        self.with_leader(|leader, _| leader.set_writer_paused(is_paused));
    }

    /// Calls `action` if this replica is the leader.
    pub(super) fn with_leader<T>(
        &mut self,
        action: impl FnOnce(&mut Leader, &mut Context) -> T,
    ) -> Option<T> {
        self.role.as_leader_mut().map(|leader| action(leader, &mut self.context))
    }

    /// Returns whether a follower's reply is for the current leadership, and records the contact.
    pub(super) fn accept_follower(&mut self, sender: Address, header: Header) -> bool {
        self.adopt_term(header.term);
        self.with_leader(|leader, context| leader.accept_follower(context, sender, header)).unwrap_or(false)
    }

    pub(super) fn handle_append_accepted(&mut self, sender: Address, index: u64) {
        let progress = self.context.get_progress_mut(sender.id);
        // `raft` ends a probe only if the matched index increases, which a probe without entries may not cause.
        if progress.state == ProgressState::Probe
            && index == progress.matched
            && index + 1 == progress.next_idx
        {
            progress.become_replicate();
        }
        if index <= self.context.get_matched_index(sender.id)
            || index > self.context.get_last_position().index
        {
            return;
        }
        let term = self.context.raft.term;
        let matched_index = self.context.get_matched_index(sender.id);
        self.step_raft(sender, term, MessageType::MsgAppendResponse, Message { index, ..Default::default() });
        if let Some(leader) = self.role.as_leader_mut() {
            leader.record_acknowledgment(&self.context, sender, matched_index, index);
        }
    }

    pub(super) fn handle_append_rejected(&mut self, sender: Address, index: u64, hint: EntryPosition) {
        let matched_index = self.context.get_matched_index(sender.id);
        if index <= matched_index || index > self.context.get_last_position().index {
            return;
        }
        let is_overtaken = |leader: &mut Leader, context: &mut Context| {
            leader.is_entry_in_transit(context, sender.id, hint.index + 1)
        };
        if self.with_leader(is_overtaken) == Some(true) {
            return;
        }
        let message = Message {
            index,
            reject: true,
            reject_hint: hint.index,
            log_term: hint.term,
            ..Default::default()
        };
        self.step_raft(sender, self.context.raft.term, MessageType::MsgAppendResponse, message);
        // `raft` 0.7.0 lets a delayed rejection move the next index to or below the matched one.
        if let Some(progress) = self.context.raft.mut_prs().get_mut(sender.id) {
            progress.next_idx = progress.next_idx.max(matched_index + 1);
        }
    }

    pub(super) fn advance_leader(&mut self) -> Result<(), StorageError> {
        let is_stopping = self.handover.is_some();
        let should_transfer = self.check_request_outage()
            || is_stopping
            || self.context.is_log_stalled()
            || self.context.is_disk_exhausted();
        let Some(leader) = self.role.as_leader_mut() else { return Ok(()) };
        let is_voter_stopping = leader.check_stopping_voters(&self.context, is_stopping);
        self.context.throttle.is_bypassed = leader.is_quorum_lagging(&self.context);
        leader.limit_proposals(&self.context);
        // A change of the membership can commit entries.
        self.process_raft_changes();
        let is_probe_durable = self.probe_log(is_voter_stopping);

        let Some(leader) = self.role.as_leader_mut() else { return Ok(()) };
        leader.is_probe_durable = is_probe_durable;
        if let Some(reason) = leader.check_health(&mut self.context, &mut self.stalls, should_transfer) {
            self.step_down(reason);
            return Ok(());
        }
        leader.start_pipeline(&mut self.context, &mut self.random);
        self.serve_held_requests();

        let (Some(leader), context) = (self.role.as_leader_mut(), &mut self.context) else { return Ok(()) };
        leader.advance_pipeline(context)?;
        if let Some(reason) = leader.advance_transfer(context) {
            self.step_down(reason);
            return Ok(());
        }
        leader.advance_reconfiguration(context);
        leader.begin_outgoing_snapshots(context);
        leader.send_appends(context);
        leader.answer_read_indexes(context);
        if context.clock.time_us >= leader.get_heartbeat_deadline_us() {
            let is_settled = self.is_settled();
            self.with_leader(|leader, context| leader.send_heartbeats(context, is_settled));
        }
        Ok(())
    }
}
