//! Applies committed entries to the store.
//!
//! Entries are applied in coalesced runs, by one job at a time, with the applied position in the same write. A run
//! that shares a core with the event loop sets the p99 of commits, so the host is told which ones may yield to that loop.

use kuroshio_pipeline::Pipeline;
use kuroshio_state::Applier;
use kuroshio_storage::WriteBatch;

use crate::Replica;
use crate::entry_log::{EntryPosition, collect_entries};
use crate::job::Completion;
use crate::records::{AppliedState, StoreState, put_store_state};
use crate::term_gaps::{is_term_gap, put_term_gap};

/// The entry size above which the applies of a node take turns. Only range deletions over long keys exceed it.
const LARGE_ENTRY_BYTES: usize = 8 << 20;
/// The time within which the store is expected to flush such an entry by itself.
const LARGE_APPLY_INTERVAL_US: u64 = 30_000_000;
/// A backlog of this size accumulates for several apply intervals. The store's cost follows the number of
/// databases and keys in a run, not the number of writes, so a longer run costs less per commit.
const BUSY_BACKLOG_BYTES: u64 = 32 << 10;
const BUSY_INTERVAL_COUNT: u64 = 4;
/// A run of this size competes with the event loop for about 10 ms, so a longer one would raise the p99 on one core.
const LARGE_BACKLOG_BYTES: u64 = 1 << 20;
const LARGE_INTERVAL_COUNT: u64 = 2;
/// A run is extended only as far as the store, at the speed of the previous run, applies it in this time.
const MAX_EXTENDED_RUN_US: u64 = 150_000;
/// After a longer run, none has slack for that time. On a busy core, a lower priority would bring it near the stall timeout.
const MAX_RUN_WITH_SLACK_US: u64 = 125_000;
const SLACK_SUSPENSION_US: u64 = 5_000_000;

/// The times at which committed entries began to accumulate, and at which they are applied.
#[derive(Clone, Copy)]
struct Backlog {
    start_us: u64,
    apply_us: u64,
}

#[derive(Default)]
pub(super) struct Apply {
    /// Absent while a job holds it, and after an install.
    applier: Option<Applier>,
    backlog: Option<Backlog>,
    /// The age of the replica from which runs may have slack.
    slack_resume_us: u64,
}

impl Replica {
    pub(super) fn get_apply_deadline_us(&self) -> Option<u64> {
        self.apply
            .backlog
            .map(|backlog| backlog.apply_us)
            .filter(|_| self.context.store.write_started_us.is_none())
    }

    pub(super) fn advance_store(&mut self) {
        if self.context.store.is_installing {
            return;
        }
        self.start_apply();
        self.advance_truncation();
        self.start_flush();
        let log = self.context.raft.mut_store();
        let (mut unneeded_index, cache_bytes) =
            (self.context.store.replicated_index, self.context.config.entry_cache_bytes);
        // The search misses the processor's cache, and matters only while a member lags.
        if log.measure_bytes(unneeded_index, u64::MAX) > cache_bytes {
            unneeded_index = log.find_suffix_start(cache_bytes);
        }
        log.evict_through(unneeded_index.min(self.context.store.applied.index));
    }

    fn start_apply(&mut self) {
        let (log, applied_index) = (self.context.raft.store(), self.context.store.applied.index);
        let last_index = self.context.raft.raft_log.committed.min(self.context.raft.raft_log.persisted);
        if last_index <= applied_index {
            self.apply.backlog = None;
            return;
        }
        let backlog_bytes = log.measure_bytes(applied_index, last_index);
        let start_us = self.apply.backlog.map_or(self.context.clock.time_us, |backlog| backlog.start_us);
        let interval_count = match backlog_bytes {
            ..BUSY_BACKLOG_BYTES => 1,
            BUSY_BACKLOG_BYTES..LARGE_BACKLOG_BYTES => BUSY_INTERVAL_COUNT,
            LARGE_BACKLOG_BYTES.. => LARGE_INTERVAL_COUNT,
        };
        let apply_us = start_us + interval_count * self.context.config.apply_interval_us;
        self.apply.backlog = Some(Backlog { start_us, apply_us });
        let view_index = self.context.outgoing_snapshots.find_awaited_index();
        // Beyond `max_apply_lag_bytes`, a follower acknowledges nothing, so its backlog would stop growing.
        let threshold_bytes =
            self.context.config.apply_threshold_bytes.min(self.context.config.max_apply_lag_bytes);
        // During an election every replica applies its backlog, because the winner cannot start before.
        let is_urgent = backlog_bytes >= threshold_bytes + self.context.store.apply_extension_bytes
            || view_index.is_some()
            || self.get_leader().is_none()
            || !self.context.is_caught_up()
            || self
                .role
                .as_leader()
                .is_some_and(|leader| leader.get_pipeline().is_none_or(Pipeline::is_apply_urgent));
        let is_due = is_urgent || self.context.clock.time_us >= apply_us;
        if !is_due || self.context.store.write_started_us.is_some() {
            return;
        }
        let entries = log.iter_cached(applied_index + 1).expect("unapplied entries are cached");
        let entries = entries.take((last_index.min(view_index.unwrap_or(u64::MAX)) - applied_index) as usize);
        let max_bytes =
            2 * self.context.config.apply_threshold_bytes + self.context.store.apply_extension_bytes;
        let entries = collect_entries(entries, max_bytes);
        let position = log.get_position(applied_index + entries.len() as u64).expect("the entry is cached");
        let boundaries = log.iter_term_boundaries().filter(is_term_gap);
        let term_gaps = Vec::from_iter(
            boundaries.filter(|(_, next)| (applied_index + 1..=position.index).contains(&next.index)),
        );
        self.context.store.term_gaps.extend(&term_gaps);
        if position.index == last_index {
            self.apply.backlog = None;
        }
        self.context.store.write_started_us = Some(self.context.clock.time_us);
        let (shard, store) = (self.context.config.shard, self.context.store.handle.clone());
        let mut applier = self.apply.applier.take().unwrap_or_else(|| Applier::new(shard));
        let history = &self.context.history;
        let membership = history.overridden.as_ref().unwrap_or(&history.committed).clone();
        let state = StoreState::Applied(AppliedState { position, membership });
        let (budget, now_us) = (self.context.budget.clone(), self.context.clock.now.monotonic_us);
        // A smaller run ends within a tick.
        let has_slack = !is_urgent
            && backlog_bytes >= BUSY_BACKLOG_BYTES
            && self.context.clock.age_us >= self.apply.slack_resume_us;
        self.context.outbox.start_apply_job(has_slack, move || {
            let data: Vec<_> =
                entries.iter().filter_map(|entry| Some((entry.get_term(), entry.get_data()?))).collect();
            let is_large = data.iter().any(|(_, entry)| entry.len() > LARGE_ENTRY_BYTES);
            let mut guard = is_large.then(|| budget.lock_large_apply());
            let previous_us = guard.as_mut().and_then(|time_us| time_us.replace(now_us));
            if previous_us.is_some_and(|previous_us| now_us < previous_us + LARGE_APPLY_INTERVAL_US) {
                // The memtables may still hold the previous large entry, far beyond their limit.
                store.flush_writes()?;
            }
            let mut batch = WriteBatch::default();
            applier.build_write_batch(&*store.take_snapshot(), &data, &mut batch)?;
            term_gaps.into_iter().for_each(|gap| put_term_gap(&mut batch, shard, gap));
            put_store_state(&mut batch, shard, &state);
            store.write_owned_batch(batch)?;
            Ok(Completion::Applied { position, applier })
        });
    }

    pub(super) fn handle_applied(&mut self, position: EntryPosition, applier: Applier) {
        let previous = self.context.store.applied;
        assert!(
            position.index > previous.index && self.context.raft.store().contains_position(position),
            "the applied {position:?} must be in the log, after {previous:?}"
        );
        self.record_run_duration(self.context.raft.store().measure_bytes(previous.index, position.index));
        self.context.record_storage_duration(self.context.store.write_started_us);
        (self.context.store.applied, self.apply.applier, self.context.store.write_started_us) =
            (position, Some(applier), None);
        self.context.metrics.apply_count += 1;
    }

    fn record_run_duration(&mut self, run_bytes: u64) {
        let (config, store) = (&self.context.config, &mut self.context.store);
        let duration_us = store.write_started_us.map_or(0, |start_us| self.context.clock.time_us - start_us);
        if duration_us > MAX_RUN_WITH_SLACK_US {
            self.apply.slack_resume_us = self.context.clock.age_us + SLACK_SUSPENSION_US;
        }
        store.apply_extension_bytes = (run_bytes * MAX_EXTENDED_RUN_US / duration_us.max(1))
            .saturating_sub(config.apply_threshold_bytes)
            .min(config.max_apply_extension_bytes);
    }
}
