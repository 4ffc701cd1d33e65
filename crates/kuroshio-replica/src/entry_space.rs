//! Reserves the disk space of log entries, from their append until their apply.
//!
//! A follower drops an append that gets no reservation, and the leader repeats it like a lost one. The follower's heartbeat
//! replies carry its credit, so the leader rarely accepts a request or sends an entry that would not fit.

use kuroshio_admission::{DiskCredit, DiskPriority, ENTRY_SPACE_FACTOR};

use crate::context::Context;
use crate::message::Append;

/// Returns the priority of the entries for a follower that has `credit` and lacks `lag_bytes` of the log. A part of a backlog
/// brings no later deletion, so it uses the reserve only if a commit waits for it.
pub(crate) fn select_append_priority(credit: &DiskCredit, lag_bytes: u64, is_awaited: bool) -> DiskPriority {
    if credit.permits_write(DiskPriority::Log, lag_bytes.saturating_mul(ENTRY_SPACE_FACTOR)) {
        DiskPriority::Log
    } else if is_awaited {
        DiskPriority::Repair
    } else {
        DiskPriority::Growth
    }
}

impl Context {
    /// Returns whether this node's disk has too little space for the entries of a leader.
    pub fn is_disk_exhausted(&self) -> bool {
        self.config.disk_budget.get_credit().is_exhausted()
    }

    /// Returns whether this follower has reserved the space of the entries of `append`.
    pub fn try_reserve_append(&mut self, append: &Append) -> bool {
        if append.entries.is_empty() {
            return true;
        }
        let (budget, size_bytes) = (&self.config.disk_budget, ENTRY_SPACE_FACTOR * append.measure_bytes());
        // The backlog may contain this replica's promotion, so only the leader knows whether it is a voter.
        let is_awaited = self.throttle.is_bypassed || append.previous.index >= append.commit_index;
        let priority = select_append_priority(&budget.get_credit(), append.lag_bytes, is_awaited);
        let is_reserved = self.entry_reservation.try_grow(priority, size_bytes);
        if is_reserved && append.is_removal {
            budget.record_removal(size_bytes);
        }
        is_reserved
    }

    /// Ends an iteration of the event loop. A leader's entries take over the space that its pipeline has reserved.
    pub fn update_entry_reservation(&mut self) {
        // An install discards the log.
        let applied_index = if self.store.is_installing { u64::MAX } else { self.store.applied.index };
        let unapplied_bytes = self.raft.store().measure_bytes(applied_index, u64::MAX);
        self.entry_reservation.set_remaining_size(ENTRY_SPACE_FACTOR * unapplied_bytes);
    }
}
