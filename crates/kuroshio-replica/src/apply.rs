//! Applies committed entries to the store, flushes it, and truncates the log.
//!
//! Entries are applied in coalesced runs, by one job at a time, with the applied position in the same write.
//! The log is truncated only up to the position that a flush has made durable.

use std::sync::Arc;

use kuroshio_pipeline::{Applier, Pipeline};
use kuroshio_proto::ShardId;
use kuroshio_storage::{LogRecord, StateStore, StorageError, Table, WriteBatch};

use crate::entry_log::{EntryPosition, collect_entries};
use crate::job::{Completion, JobKind};
use crate::records::{AppliedState, StoreState, decode_record, get_store_state_key, put_store_state};
use crate::{Replica, ReplicaConfig};

/// The time for which a requested compaction retains the log for an absent member, so that a restart needs no snapshot.
const MAX_SHORT_ABSENCE_US: u64 = 60_000_000;

/// A backlog of this size accumulates for several apply intervals. The store's cost follows the number of
/// databases and keys in a run, not the number of writes, so a longer run costs less per commit.
const BUSY_BACKLOG_BYTES: u64 = 32 << 10;
const BUSY_INTERVAL_COUNT: u64 = 5;

/// The times at which committed entries began to accumulate, and at which they are applied.
#[derive(Clone, Copy)]
struct Backlog {
    start_us: u64,
    apply_us: u64,
}

pub(crate) struct Store {
    pub handle: Arc<dyn StateStore>,
    /// The last entry that the store reflects. It is in the log unless `is_installing`.
    pub applied: EntryPosition,
    /// Whether the replicated tables hold part of a snapshot. The replica then votes, but accepts no entry.
    pub is_installing: bool,
    /// The number of installs begun, which invalidates the result of an earlier flush.
    pub install_count: u64,
    /// The start time of the running job that writes to the store. There is at most one.
    pub write_started_us: Option<u64>,
    /// A commit index of a leader since the last start, admission, install or isolation.
    pub catch_up_index: Option<u64>,
    /// The index up to which no member needs the log, according to the leader.
    pub replicated_index: u64,
    /// The last `replicated_index`, and the last age at which it changed or covered everything that is applied.
    observed_replicated_index: u64,
    replication_progress_us: u64,
    /// The index after which the log is retained for a member that is catching up, as of the last heartbeat.
    pub releasable_index: u64,
    /// Absent while a job holds it, and after an install.
    applier: Option<Applier>,
    backlog: Option<Backlog>,
    durable_index: u64,
    is_flushing: bool,
    /// The time of the next flush, and the applied index at the previous one.
    flush_us: u64,
    flush_index: u64,
    is_compaction_requested: bool,
}

impl Store {
    pub fn new(
        handle: Arc<dyn StateStore>,
        config: &ReplicaConfig,
        applied: EntryPosition,
        durable_index: u64,
        is_installing: bool,
    ) -> Self {
        Self {
            handle,
            applied,
            is_installing,
            install_count: 0,
            write_started_us: None,
            catch_up_index: None,
            replicated_index: 0,
            observed_replicated_index: 0,
            replication_progress_us: 0,
            releasable_index: u64::MAX,
            applier: None,
            backlog: None,
            durable_index: durable_index.min(applied.index),
            is_flushing: false,
            flush_us: config.flush_interval_us,
            flush_index: applied.index,
            is_compaction_requested: false,
        }
    }

    pub fn begin_install(&mut self) {
        (self.is_installing, self.catch_up_index, self.backlog) = (true, None, None);
        self.install_count += 1;
    }

    /// Records that the store durably holds the snapshot at `position`.
    pub fn complete_install(&mut self, position: EntryPosition) {
        (self.is_installing, self.applier, self.applied) = (false, None, position);
        (self.durable_index, self.flush_index) = (position.index, position.index);
    }
}

pub(crate) fn read_durable_index(store: &dyn StateStore, shard: ShardId) -> Result<u64, StorageError> {
    match decode_record(store.get_durable_value(Table::Replica, &get_store_state_key(shard))?)? {
        Some(StoreState::Applied(applied)) => Ok(applied.position.index),
        Some(StoreState::Installing) | None => Ok(0),
    }
}

impl Replica {
    /// Flushes the store and truncates the log as far as the other members permit, because the shard's old
    /// records keep the node from reusing a log segment.
    pub fn request_compaction(&mut self) {
        self.store.is_compaction_requested = true;
    }

    /// Returns whether the store has reached `catch_up_index`.
    pub(crate) fn is_caught_up(&self) -> bool {
        self.store.catch_up_index.is_some_and(|index| self.store.applied.index >= index)
    }

    /// Returns the age of the oldest unfinished fsync or write to the store.
    pub(crate) fn get_storage_delay_us(&self) -> u64 {
        let start_times_us = [self.writes.get_oldest_submission_us(), self.store.write_started_us];
        start_times_us.into_iter().flatten().min().map_or(0, |start_us| self.clock.time_us - start_us)
    }

    /// Returns the longest duration of a running or recent fsync or write to the store.
    pub(crate) fn get_recent_storage_delay_us(&self) -> u64 {
        self.get_storage_delay_us().max(self.storage_durations.get_duration_us(self.clock.age_us))
    }

    /// Records the completion of an fsync or an apply. The limit keeps one long stall from counting for minutes.
    pub(crate) fn record_storage_duration(&mut self, start_us: Option<u64>) {
        let (time_us, max_us) = (self.clock.time_us, 2 * self.config.timing.stall_timeout_us);
        let duration_us = (time_us - start_us.unwrap_or(time_us)).min(max_us);
        self.storage_durations.record_duration(self.clock.age_us, duration_us);
    }

    pub(crate) fn is_storage_stalled(&self) -> bool {
        self.get_storage_delay_us() >= self.config.timing.stall_timeout_us / 2
    }

    pub(crate) fn get_apply_deadline_us(&self) -> Option<u64> {
        self.store.backlog.map(|backlog| backlog.apply_us).filter(|_| self.store.write_started_us.is_none())
    }

    pub(crate) fn advance_store(&mut self) {
        if self.store.is_installing {
            return;
        }
        self.start_apply();
        self.start_flush();
        let log = self.raft.mut_store();
        let unneeded_index =
            self.store.replicated_index.max(log.find_suffix_start(self.config.entry_cache_bytes));
        log.evict_through(unneeded_index.min(self.store.applied.index));
    }

    fn start_apply(&mut self) {
        let (log, applied_index) = (self.raft.store(), self.store.applied.index);
        let last_index = self.raft.raft_log.committed.min(self.raft.raft_log.persisted);
        if last_index <= applied_index {
            self.store.backlog = None;
            return;
        }
        let backlog_bytes = log.measure_bytes(applied_index, last_index);
        let start_us = self.store.backlog.map_or(self.clock.time_us, |backlog| backlog.start_us);
        let interval_count = if backlog_bytes >= BUSY_BACKLOG_BYTES { BUSY_INTERVAL_COUNT } else { 1 };
        let apply_us = start_us + interval_count * self.config.apply_interval_us;
        self.store.backlog = Some(Backlog { start_us, apply_us });
        // During an election every replica applies its backlog, because the winner cannot start before.
        let is_due = self.clock.time_us >= apply_us
            || backlog_bytes >= self.config.apply_threshold_bytes
            || self.get_leader().is_none()
            || !self.is_caught_up()
            || self
                .leadership
                .as_ref()
                .is_some_and(|leadership| leadership.pipeline.as_ref().is_none_or(Pipeline::is_apply_urgent));
        if !is_due || self.store.write_started_us.is_some() {
            return;
        }
        let entries = log.iter_cached(applied_index + 1).expect("unapplied entries are cached");
        let entries = entries.take((last_index - applied_index) as usize);
        let entries = collect_entries(entries, 2 * self.config.apply_threshold_bytes);
        let position = log.get_position(applied_index + entries.len() as u64).expect("the entry is cached");
        if position.index == last_index {
            self.store.backlog = None;
        }
        self.store.write_started_us = Some(self.clock.time_us);
        let (shard, store) = (self.config.shard, self.store.handle.clone());
        let mut applier = self.store.applier.take().unwrap_or_else(|| Applier::new(shard));
        let state =
            StoreState::Applied(AppliedState { position, membership: self.history.committed.clone() });
        self.outbox.start_job(JobKind::Apply, move || {
            let data: Vec<_> =
                entries.iter().filter_map(|entry| Some((entry.get_term(), entry.get_data()?))).collect();
            let mut batch = WriteBatch::default();
            applier.build_write_batch(&*store.take_snapshot(), &data, &mut batch)?;
            put_store_state(&mut batch, shard, &state);
            store.write_batch(&batch)?;
            Ok(Completion::Applied { position, applier })
        });
    }

    pub(crate) fn handle_applied(&mut self, position: EntryPosition, applier: Applier) {
        self.record_storage_duration(self.store.write_started_us);
        (self.store.applied, self.store.applier, self.store.write_started_us) =
            (position, Some(applier), None);
        self.metrics.apply_count += 1;
    }

    fn start_flush(&mut self) {
        let index = self.store.replicated_index;
        if index != self.store.observed_replicated_index || index >= self.store.applied.index {
            self.store.observed_replicated_index = index;
            self.store.replication_progress_us = self.clock.age_us;
        }
        // A flush releases nothing while the log is retained for another member, and the host keeps asking.
        if self.store.is_compaction_requested
            && !self.budget.is_disk_full()
            && self.find_compaction_index() <= self.store.durable_index
        {
            self.compact_log();
        }
        let (store, log) = (&mut self.store, self.raft.store());
        let is_due = store.is_compaction_requested
            || self.clock.age_us >= store.flush_us
            || log.measure_bytes(store.flush_index, store.applied.index) >= self.config.flush_threshold_bytes;
        if !is_due || store.is_flushing {
            return;
        }
        // A flush covers every shard of the node. Requiring only what was applied one period ago lets a flush
        // by another shard, or by the store itself, make this one unnecessary.
        let required_index =
            if store.is_compaction_requested { store.applied.index } else { store.flush_index };
        store.flush_us = self.clock.age_us + self.config.flush_interval_us;
        store.flush_index = store.applied.index;
        if required_index <= store.durable_index {
            return self.compact_log();
        }
        store.is_flushing = true;
        let (shard, install_count, store) = (self.config.shard, store.install_count, store.handle.clone());
        self.outbox.start_job(JobKind::Flush, move || {
            if read_durable_index(&*store, shard)? < required_index {
                store.flush_writes()?;
            }
            Ok(Completion::Flushed { install_count, durable_index: read_durable_index(&*store, shard)? })
        });
    }

    pub(crate) fn handle_flushed(&mut self, install_count: u64, durable_index: u64) {
        self.store.is_flushing = false;
        if install_count == self.store.install_count
            && !self.store.is_installing
            && self.admission.removal.is_none()
        {
            self.store.durable_index = durable_index.min(self.store.applied.index);
            self.compact_log();
        }
    }

    /// Returns the index up to which the log may be truncated once the store is durable.
    fn find_compaction_index(&self) -> u64 {
        let is_absence_long = self.clock.age_us - self.store.replication_progress_us >= MAX_SHORT_ABSENCE_US;
        let retained_bytes =
            if self.store.is_compaction_requested && (is_absence_long || self.budget.is_disk_full()) {
                0
            } else {
                self.config.log_retention_bytes
            };
        let retained_index = self.raft.store().find_suffix_start(retained_bytes);
        self.store.replicated_index.max(retained_index).min(self.get_releasable_index())
    }

    fn compact_log(&mut self) {
        let index = self.find_compaction_index().min(self.store.durable_index);
        self.store.is_compaction_requested = false;
        if index > self.raft.store().get_base().index {
            self.metrics.compaction_count += 1;
            self.raft.mut_store().compact_through(index);
            self.write_hard_state();
            self.writes.push_record(LogRecord::Compact { shard: self.config.shard, index });
        }
    }
}
