//! The receiving side of replication.
//!
//! An append that overtakes its predecessor waits in a bounded buffer, so reordering costs no round trip.
//! One acknowledgment covers all appends that an fsync made durable. Heartbeats are answered without an fsync:
//! the reply asserts only that this replica has not entered a later term.

use std::collections::{BTreeMap, VecDeque};

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use crate::Replica;
use crate::membership::Address;
use crate::message::{Append, Body, Heartbeat, HeartbeatReply};
use crate::replication::MAX_INFLIGHT_MESSAGE_COUNT;

/// The state that belongs to the leader of one term.
#[derive(Default)]
pub(crate) struct Follower {
    term: u64,
    /// The appends that start after the end of the log, by the index of their predecessor.
    early_appends: BTreeMap<u64, Append>,
    early_bytes: u64,
    /// The time at which the gap before `early_appends` is reported to the leader.
    pub gap_timeout_us: Option<u64>,
    /// The write ids and the indexes to acknowledge when they are durable, both increasing.
    acknowledgments: VecDeque<(u64, u64)>,
    leader_commit_index: Option<u64>,
}

impl Follower {
    pub fn queue_acknowledgment(&mut self, write_id: u64, index: u64) {
        match self.acknowledgments.back_mut() {
            Some((_, last_index)) if *last_index >= index => {}
            Some((last_write_id, last_index)) if *last_write_id == write_id => *last_index = index,
            _ => self.acknowledgments.push_back((write_id, index)),
        }
    }
}

fn measure_append_bytes(append: &Append) -> u64 {
    append.entries.iter().map(|entry| entry.0.len() as u64).sum()
}

impl Replica {
    /// Returns whether `sender` is the current leader, and follows it if so.
    pub(crate) fn accept_leader(&mut self, sender: Address, term: u64) -> bool {
        if term < self.raft.term {
            self.outbox.send_message(sender, self.raft.term, &Body::AppendAccepted { index: 0 });
            return false;
        }
        if term == self.raft.term && self.leadership.is_some() {
            return false;
        }
        if term > self.raft.term || self.raft.state != StateRole::Follower {
            self.raft.become_follower(term, sender.id);
        }
        if self.follower.term != term {
            self.follower = Follower { term, ..Follower::default() };
            tracing::info!(shard = %self.config.shard, term, leader = %sender.node, "following a leader");
        }
        self.raft.leader_id = sender.id;
        self.clock.resume_time();
        self.record_leader_contact(sender);
        self.detector.watch_leader(sender.node, self.clock.time_us);
        self.outages.record_leader_contact(self.clock.age_us);
        self.process_raft_changes();
        true
    }

    pub(crate) fn handle_append(&mut self, leader: Address, append: Append) {
        if self.store.is_installing {
            return;
        }
        let is_early = append.previous.index > self.get_last_position().index && !append.entries.is_empty();
        let follower = &mut self.follower;
        if is_early
            && follower.early_appends.len() < MAX_INFLIGHT_MESSAGE_COUNT
            && follower.early_bytes < self.config.max_inflight_bytes
        {
            self.metrics.reordered_append_count += 1;
            follower.early_bytes += measure_append_bytes(&append);
            let replaced = follower.early_appends.insert(append.previous.index, append);
            follower.early_bytes -= replaced.as_ref().map_or(0, measure_append_bytes);
            follower.gap_timeout_us.get_or_insert(self.clock.time_us + self.config.timing.reorder_timeout_us);
            return;
        }
        self.step_append(leader, append);
        while let Some(first) = self.follower.early_appends.first_entry()
            && *first.key() <= self.raft.store().get_last().index
        {
            let append = first.remove();
            self.follower.early_bytes -= measure_append_bytes(&append);
            self.follower.gap_timeout_us = (!self.follower.early_appends.is_empty())
                .then_some(self.clock.time_us + self.config.timing.reorder_timeout_us);
            self.step_append(leader, append);
        }
    }

    fn step_append(&mut self, leader: Address, Append { mut previous, commit_index, mut entries }: Append) {
        // `raft` ignores a whole append that begins in the committed prefix, so skip that part of it.
        let committed_count = self.raft.raft_log.committed.saturating_sub(previous.index) as usize;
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
        self.step_raft(leader, self.raft.term, MessageType::MsgAppend, message);
    }

    pub(crate) fn handle_heartbeat(&mut self, leader: Address, heartbeat: Heartbeat) {
        if !self.store.is_installing && heartbeat.commit_index <= self.get_last_position().index {
            self.raft.raft_log.commit_to(heartbeat.commit_index);
            self.process_raft_changes();
            // Under load the commit index always trails the latest heartbeat, so compare with the previous one.
            let expected_index = self.follower.leader_commit_index.or(heartbeat.leader_commit_index);
            if expected_index.is_some_and(|index| self.raft.raft_log.committed >= index) {
                self.store.catch_up_index.get_or_insert(self.raft.raft_log.committed);
            }
        }
        self.follower.leader_commit_index =
            self.follower.leader_commit_index.max(heartbeat.leader_commit_index);
        self.store.replicated_index = heartbeat.replicated_index;
        self.store.releasable_index = heartbeat.releasable_index;
        if let Some(handover) = &mut self.handover {
            handover.is_permitted = heartbeat.permits_stop;
        }
        let reply = HeartbeatReply {
            round: heartbeat.round,
            can_lead: self.can_campaign() && self.handover.is_none() && !self.is_storage_stalled(),
            storage_delay_us: self.get_recent_storage_delay_us(),
            install: self.get_install_state(),
            is_disk_full: self.budget.is_disk_full(),
            is_quiescent: heartbeat.is_quiescent && self.quiesce_follower(),
            is_stopping: self.handover.is_some() && self.is_voter(),
        };
        self.outbox.send_message(leader, self.raft.term, &Body::HeartbeatReply(reply));
    }

    pub(crate) fn advance_follower(&mut self) {
        let is_current = self.follower.term == self.raft.term && !self.store.is_installing;
        let Some(leader) = self.election.last_leader.filter(|_| is_current) else {
            self.follower = Follower { term: self.follower.term, ..Follower::default() };
            return;
        };
        if self.follower.gap_timeout_us.take_if(|timeout_us| *timeout_us <= self.clock.time_us).is_some()
            && self.raft.state == StateRole::Follower
            && let Some(&Append { previous, commit_index, .. }) = self.follower.early_appends.values().next()
        {
            // Raft rejects this, which makes the leader send the missing entries.
            self.step_append(leader, Append { previous, commit_index, entries: Vec::new() });
        }
        let lag_bytes =
            self.raft.store().measure_bytes(self.store.applied.index, self.raft.raft_log.committed);
        if lag_bytes <= self.config.max_apply_lag_bytes {
            let acknowledgments = &mut self.follower.acknowledgments;
            let durable_count = acknowledgments.partition_point(|&(id, _)| id <= self.writes.durable_id);
            if let Some((_, index)) = acknowledgments.drain(..durable_count).next_back() {
                self.outbox.send_message(leader, self.raft.term, &Body::AppendAccepted { index });
            }
        }
    }
}
