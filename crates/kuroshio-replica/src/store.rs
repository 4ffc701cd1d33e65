//! What every role knows of the state store: its applied position, and the delays of the node's storage.

use std::sync::Arc;

use kuroshio_storage::StateStore;

use crate::context::Context;
use crate::entry_log::{EntryPosition, TermBoundary};
use crate::failure_detector::DecayingMaximum;

pub(crate) struct Store {
    pub handle: Arc<dyn StateStore>,
    /// The last entry that the store reflects. It is in the log unless `is_installing`.
    pub applied: EntryPosition,
    /// Whether the replicated tables hold part of a snapshot. The replica then votes, but accepts no entry.
    pub is_installing: bool,
    /// The term gaps up to `applied`, and those of the running apply.
    pub term_gaps: Vec<TermBoundary>,
    /// The start time of the running job that writes to the store. There is at most one.
    pub write_started_us: Option<u64>,
    /// The part of `max_apply_extension_bytes` that the speed of the previous apply permits.
    pub apply_extension_bytes: u64,
    /// A commit index of a leader since the last start, admission, install or isolation.
    pub catch_up_index: Option<u64>,
    /// The index up to which no member needs the log, according to the leader.
    pub replicated_index: u64,
    /// The index after which the log is retained for a member that is catching up, as of the last heartbeat.
    pub releasable_index: u64,
    /// The same without the members that make no progress.
    pub urgent_releasable_index: u64,
    /// The durations of completed fsyncs and applies.
    write_durations: DecayingMaximum,
}

impl Store {
    pub fn new(
        handle: Arc<dyn StateStore>,
        applied: EntryPosition,
        is_installing: bool,
        term_gaps: Vec<TermBoundary>,
    ) -> Self {
        Self {
            handle,
            applied,
            is_installing,
            term_gaps,
            write_started_us: None,
            apply_extension_bytes: 0,
            catch_up_index: None,
            replicated_index: 0,
            releasable_index: u64::MAX,
            urgent_releasable_index: u64::MAX,
            write_durations: DecayingMaximum::default(),
        }
    }
}

impl Context {
    /// Returns whether the store has reached `catch_up_index`.
    pub fn is_caught_up(&self) -> bool {
        self.store.catch_up_index.is_some_and(|index| self.store.applied.index >= index)
    }

    /// Returns the age of the oldest unfinished fsync or write to the store.
    pub fn get_storage_delay_us(&self) -> u64 {
        let start_times_us = [self.writes.get_oldest_submission_us(), self.store.write_started_us];
        start_times_us.into_iter().flatten().min().map_or(0, |start_us| self.clock.time_us - start_us)
    }

    /// Returns the longest duration of a running or recent fsync or write to the store.
    pub fn get_recent_storage_delay_us(&self) -> u64 {
        self.get_storage_delay_us().max(self.store.write_durations.get_duration_us(self.clock.age_us))
    }

    /// Records the completion of an fsync or an apply. The limit keeps one long stall from counting for minutes.
    pub fn record_storage_duration(&mut self, start_us: Option<u64>) {
        let (time_us, max_us) = (self.clock.time_us, 2 * self.config.timing.stall_timeout_us);
        let duration_us = (time_us - start_us.unwrap_or(time_us)).min(max_us);
        self.store.write_durations.record_duration(self.clock.age_us, duration_us);
    }

    pub fn is_storage_stalled(&self) -> bool {
        self.get_storage_delay_us() >= self.config.timing.stall_timeout_us / 2
            || self.is_log_stalled()
            || self.is_disk_exhausted()
    }

    /// Returns whether the node's log has stalled for so long that even an idle replica should not lead.
    pub fn is_log_stalled(&self) -> bool {
        self.budget.get_log_stall_us() >= self.config.timing.stalled_member_timeout_us
    }
}
