//! The receiving side of replication.
//!
//! An append that overtakes its predecessor waits in a bounded buffer, so reordering costs no round trip.
//! One acknowledgment covers all appends that an fsync made durable.

use std::collections::{BTreeMap, VecDeque};

use crate::context::Context;
use crate::membership::Address;
use crate::message::{Append, Body, Heartbeat, MAX_INFLIGHT_MESSAGE_COUNT};

/// The state that belongs to the leader of one term.
#[derive(Default)]
pub(crate) struct Follower {
    term: u64,
    /// The appends that start after the end of the log, by the index of their predecessor.
    early_appends: BTreeMap<u64, Append>,
    early_bytes: u64,
    /// The time at which the gap before `early_appends` is reported to the leader.
    gap_timeout_us: Option<u64>,
    /// The write ids and the indexes to acknowledge when they are durable, both increasing.
    acknowledgments: VecDeque<(u64, u64)>,
    leader_commit_index: Option<u64>,
    /// Whether this leader has deferred the promotion of this replica.
    pub is_promotion_deferred: bool,
    /// Whether this leader has had no reply for so long that it may remove this replica before the next one arrives.
    pub is_removal_imminent: bool,
    /// The applied index at which the last measurement of the databases began, and its result.
    pub measured_index: Option<u64>,
    pub copy_bytes: Option<u64>,
}

impl Follower {
    pub fn new(term: u64) -> Self {
        Self { term, ..Self::default() }
    }

    pub fn get_term(&self) -> u64 {
        self.term
    }

    pub fn get_gap_deadline_us(&self) -> Option<u64> {
        self.gap_timeout_us
    }

    /// Returns `append`, unless it starts after the end of the log and the buffer has capacity for it.
    pub fn reorder_append(&mut self, context: &mut Context, append: Append) -> Option<Append> {
        let is_early =
            append.previous.index > context.get_last_position().index && !append.entries.is_empty();
        if !is_early
            || self.early_appends.len() >= MAX_INFLIGHT_MESSAGE_COUNT
            || self.early_bytes >= context.config.max_inflight_bytes
        {
            return Some(append);
        }
        context.metrics.reordered_append_count += 1;
        self.early_bytes += append.measure_bytes();
        let replaced = self.early_appends.insert(append.previous.index, append);
        self.early_bytes -= replaced.as_ref().map_or(0, Append::measure_bytes);
        self.gap_timeout_us.get_or_insert(context.clock.time_us + context.config.timing.reorder_timeout_us);
        None
    }

    /// Returns the first buffered append if the log has reached its predecessor.
    pub fn pop_contiguous_append(&mut self, context: &Context) -> Option<Append> {
        let last_index = context.get_last_position().index;
        let append = self.early_appends.first_entry().filter(|first| *first.key() <= last_index)?.remove();
        self.early_bytes -= append.measure_bytes();
        assert_eq!(
            self.early_bytes == 0,
            self.early_appends.is_empty(),
            "early_bytes is {} for {} appends",
            self.early_bytes,
            self.early_appends.len()
        );
        self.gap_timeout_us = (!self.early_appends.is_empty())
            .then_some(context.clock.time_us + context.config.timing.reorder_timeout_us);
        Some(append)
    }

    /// Returns an empty append once a gap has timed out. Raft rejects it, so the leader sends the missing entries.
    pub fn poll_gap_probe(&mut self, time_us: u64) -> Option<Append> {
        self.gap_timeout_us.take_if(|timeout_us| *timeout_us <= time_us)?;
        Some(Append { entries: Vec::new(), ..*self.early_appends.values().next()? })
    }

    /// Sets `Store::catch_up_index` if the commit index has reached the leader's. It precedes `record_heartbeat`.
    pub fn check_catch_up(&self, context: &mut Context, heartbeat: &Heartbeat) {
        let commit_index = context.raft.raft_log.committed;
        // Under load the commit index always trails the latest heartbeat, so compare with the previous one.
        let expected_index = self.leader_commit_index.or(heartbeat.leader_commit_index);
        if expected_index.is_some_and(|index| commit_index >= index) {
            context.store.catch_up_index.get_or_insert(commit_index);
        }
    }

    pub fn record_heartbeat(&mut self, context: &mut Context, heartbeat: &Heartbeat) {
        self.leader_commit_index = self.leader_commit_index.max(heartbeat.leader_commit_index);
        self.is_promotion_deferred |= heartbeat.is_promotion_deferred;
        // A silence includes the preceding quiescence.
        let timing = context.config.timing;
        let max_silence_us = (timing.silent_member_timeout_us / 2).max(2 * timing.quiescent_interval_us);
        self.is_removal_imminent = (heartbeat.silences_us.iter())
            .any(|&(node, silence_us)| node == context.config.node && silence_us >= max_silence_us);
        // Readiness would permit the loss of another voter just when only two remain.
        if heartbeat.is_removal_pending {
            context.store.catch_up_index = None;
        }
        context.store.replicated_index = heartbeat.replicated_index;
        context.store.releasable_index = heartbeat.releasable_index;
        context.store.urgent_releasable_index = heartbeat.urgent_releasable_index;
    }

    /// Acknowledges the durable entries, unless the store lags by more than `max_apply_lag_bytes`.
    pub fn send_acknowledgment(&mut self, context: &mut Context, leader: Address) {
        let lag_bytes =
            context.raft.store().measure_bytes(context.store.applied.index, context.raft.raft_log.committed);
        if lag_bytes > context.config.max_apply_lag_bytes + 2 * context.store.apply_extension_bytes {
            return;
        }
        let durable_count = self.acknowledgments.partition_point(|&(id, _)| id <= context.writes.durable_id);
        if let Some((_, index)) = self.acknowledgments.drain(..durable_count).next_back() {
            context.outbox.send_message(leader, context.raft.term, &Body::AppendAccepted { index });
        }
    }

    pub fn queue_acknowledgment(&mut self, write_id: u64, index: u64) {
        match self.acknowledgments.back_mut() {
            Some((_, last_index)) if *last_index >= index => {}
            Some((last_write_id, last_index)) if *last_write_id == write_id => *last_index = index,
            _ => self.acknowledgments.push_back((write_id, index)),
        }
    }
}
