//! Steps `raft` with the messages of a leader.
//!
//! Heartbeats are answered without an fsync: the reply asserts only that this replica has not entered a later term.

use kuroshio_state::measure_stored_databases;
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use crate::Replica;
use crate::context::Context;
use crate::follower::Follower;
use crate::job::{Completion, JobKind};
use crate::membership::Address;
use crate::message::{Append, Body, Heartbeat, HeartbeatReply};

impl Replica {
    /// Returns the role that `accept_leader` has established.
    fn get_follower(&mut self) -> (&mut Follower, &mut Context) {
        let name = self.role.get_name();
        let follower =
            self.role.as_follower_mut().unwrap_or_else(|| panic!("the role is {name}, expected Follower"));
        (follower, &mut self.context)
    }

    /// Returns whether `sender` is the current leader, and follows it if so.
    pub(super) fn accept_leader(&mut self, sender: Address, term: u64) -> bool {
        if term < self.context.raft.term {
            self.context.outbox.send_message(
                sender,
                self.context.raft.term,
                &Body::AppendAccepted { index: 0 },
            );
            return false;
        }
        if term == self.context.raft.term && self.role.is_leader() {
            return false;
        }
        if term > self.context.raft.term || self.context.raft.state != StateRole::Follower {
            self.context.raft.become_follower(term, sender.id);
        }
        self.context.raft.leader_id = sender.id;
        self.context.clock.resume_time();
        self.record_leader_contact(sender);
        self.context.detector.watch_leader(sender.node, self.context.clock.time_us);
        self.context.outages.record_leader_contact(self.context.clock.age_us);
        self.process_raft_changes();
        let (follower, context) = self.get_follower();
        if follower.get_term() != term {
            *follower = Follower::new(term);
            tracing::info!(shard = %context.config.shard, term, leader = %sender.node, "following a leader");
        }
        true
    }

    pub(super) fn handle_append(&mut self, leader: Address, append: Append) {
        if self.context.store.is_installing {
            return;
        }
        if self.replaces_protected_entry(&append) {
            tracing::warn!(shard = %self.context.config.shard, "the leader lacks an entry that may have been committed");
            return self.replace_identity(None);
        }
        let (follower, context) = self.get_follower();
        let mut next_append = follower.reorder_append(context, append);
        while let Some(append) = next_append.filter(|append| self.context.try_reserve_append(append)) {
            self.step_append(leader, append);
            let (follower, context) = self.get_follower();
            next_append = follower.pop_contiguous_append(context);
        }
    }

    fn step_append(
        &mut self,
        leader: Address,
        Append { mut previous, commit_index, mut entries, .. }: Append,
    ) {
        // `raft` ignores a whole append that begins in the committed prefix, so skip that part of it.
        let committed_count = self.context.raft.raft_log.committed.saturating_sub(previous.index) as usize;
        if (1..=entries.len()).contains(&committed_count) {
            previous.term = entries[committed_count - 1].get_term();
            previous.index += committed_count as u64;
            entries.drain(..committed_count);
        }
        let entries = entries.into_iter().zip(previous.index + 1..);
        let message = Message {
            index: previous.index,
            log_term: previous.term,
            commit: commit_index,
            entries: entries.map(|(entry, index)| entry.into_raft_entry(index)).collect(),
            ..Default::default()
        };
        self.step_raft(leader, self.context.raft.term, MessageType::MsgAppend, message);
    }

    pub(super) fn handle_heartbeat(&mut self, leader: Address, heartbeat: Heartbeat) {
        if !self.context.store.is_installing
            && heartbeat.commit_index <= self.context.get_last_position().index
        {
            self.context.raft.raft_log.commit_to(heartbeat.commit_index);
            self.process_raft_changes();
            let (follower, context) = self.get_follower();
            follower.check_catch_up(context, &heartbeat);
        }
        let (follower, context) = self.get_follower();
        follower.record_heartbeat(context, &heartbeat);
        self.context.outages.inherit_silences(&heartbeat.silences_us, self.context.clock.age_us);
        self.context.throttle.is_bypassed = heartbeat.is_quorum_lagging;
        if let Some(shard_bytes) = heartbeat.shard_bytes {
            self.install_backoff.record_shard_bytes(shard_bytes);
            self.start_copy_measurement();
        }
        if let Some(handover) = &mut self.handover {
            handover.is_permitted = heartbeat.permits_stop;
        }
        let reply = HeartbeatReply {
            round: heartbeat.round,
            can_lead: self.can_campaign()
                && self.handover.is_none()
                && self.request_outage.is_none()
                && !self.context.is_storage_stalled(),
            speed: self.context.config.node_speed.get_speed(),
            storage_delay_us: self.context.get_recent_storage_delay_us(),
            log_stall_us: self.context.budget.get_log_stall_us(),
            is_probe_durable: self.probe_log(heartbeat.is_voter_stopping),
            install: self.get_install_state(),
            disk_credit: (!self.lacks_snapshot_space()).then(|| self.context.config.disk_budget.get_credit()),
            copy_bytes: self.get_follower().0.copy_bytes,
            is_quiescent: heartbeat.is_quiescent && self.quiesce_follower(),
            is_stopping: self.handover.is_some(),
        };
        self.context.outbox.send_message(leader, self.context.raft.term, &Body::HeartbeatReply(reply));
    }

    /// Measures the space that a snapshot would free, once per applied index.
    fn start_copy_measurement(&mut self) {
        let (follower, context) = self.get_follower();
        let applied_index = context.store.applied.index;
        if !context.store.is_installing
            && follower.measured_index.replace(applied_index) != Some(applied_index)
        {
            follower.copy_bytes = None;
            let (shard, store) = (context.config.shard, context.store.handle.clone());
            context.outbox.start_job(JobKind::ReadSnapshot, move || {
                Ok(Completion::CopyMeasured {
                    size_bytes: measure_stored_databases(shard, &*store.take_snapshot())?,
                })
            });
        }
    }

    pub(super) fn handle_copy_measured(&mut self, size_bytes: u64) {
        if let Some(follower) = self.role.as_follower_mut() {
            follower.copy_bytes = Some(size_bytes);
        }
    }

    pub(super) fn advance_follower(&mut self) {
        let (Some(follower), context) = (self.role.as_follower_mut(), &self.context) else { return };
        let is_current = follower.get_term() == context.raft.term && !context.store.is_installing;
        let Some(leader) = self.election.last_leader.filter(|_| is_current) else {
            *follower = Follower::new(follower.get_term());
            return;
        };
        if let Some(probe) = follower.poll_gap_probe(context.clock.time_us)
            && context.raft.state == StateRole::Follower
        {
            self.step_append(leader, probe);
        }
        let (follower, context) = self.get_follower();
        follower.send_acknowledgment(context, leader);
    }
}
