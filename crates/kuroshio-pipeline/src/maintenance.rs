//! Expiry, purges, erasures and trimming: when a database needs them, and what they remove.
//!
//! A descriptor implies the time of its database's next maintenance run. One ordered [`Schedule`] per shard
//! holds those times, and a new leader rebuilds it from the descriptors, so an idle database has no timer.
//! A run scans a snapshot from the floors in the descriptor, which skips the tombstones of earlier runs.
//! Overdue and purged keys then become system bundles, and old records become one range deletion per section, which takes no number.
//! Trimming reads only the index of the history.

mod erasure;
mod purge;

use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};

use foldhash::HashMap;
use kuroshio_proto::{DatabaseId, Key, KeyRange};
use kuroshio_state::feed::load_last_position;
use kuroshio_state::feed_retention::EarlyTrim;
use kuroshio_state::format::descriptor::{Contents, Descriptor, select_earliest};
use kuroshio_state::format::entry::append_write;
use kuroshio_state::format::erasure::Sweep;
use kuroshio_state::format::layout::{Section, StoreKey, StoreView, split_suffix};
use kuroshio_state::format::purge::{PurgeId, PurgeProgress};
use kuroshio_state::format::request_record::{
    BUCKET_MS, decode_first_sequence, measure_timed_value, purge_outcomes,
};
use kuroshio_state::format::row::Row;
use kuroshio_state::{DatabaseLoad, DatabaseUsage};
use kuroshio_storage::{Direction, ReadError, RecordSummary};

/// The records of one kind that a run removes. A database with more runs again at once.
const MAX_RECORD_COUNT: usize = 65_536;
/// The size of the request records that a purge scans.
const MAX_SCANNED_BYTES: u64 = 256 << 20;
/// The overdue keys of a run in a database that writes no deadlines. Its later bundles wait for their removal.
const MIN_OVERDUE_KEY_COUNT: usize = 8000;
/// The size of the overdue keys of a run.
const MAX_OVERDUE_KEY_BYTES: usize = 4 << 20;
/// The overdue keys that a run puts into one system bundle, which is evaluated in a turn of its own.
pub(crate) const EXPIRY_BUNDLE_KEY_COUNT: usize = 250;
/// The size of the purged records that a run writes.
const MAX_PURGE_WRITE_BYTES: usize = 1 << 20;
const DESCRIPTOR_PAGE_COUNT: usize = 4096;

/// Returns the time by which the removal of a key with `ttl_ms` is deferred, to batch it with others.
pub(crate) fn compute_expiry_delay_ms(ttl_ms: u64) -> u64 {
    (ttl_ms / 4).clamp(100, 5000)
}

/// The result of a maintenance scan.
#[derive(Clone)]
pub(crate) struct TrimPlan {
    /// The plan is void if the database's revision or `loss_count` changes.
    pub revision: u64,
    pub loss_count: u64,
    /// The deletions, encoded for a batch record.
    pub writes: Vec<u8>,
    /// The horizon that the next run needs to trim the other records that are due.
    pub horizon_ms: u64,
    trimmed_feed_bytes: u64,
    trimmed_request_bytes: u64,
    purge_progress: Vec<(PurgeId, PurgeProgress)>,
    sweep: Option<Sweep>,
    /// The size by which the sweep has shortened permanent records.
    erased_bytes: u64,
    /// The key suffix before which `writes` trim the records of UUIDv7s.
    request_trim_end: StoreKey,
    /// The floors after the deletions, as far as the snapshot shows them.
    contents: Contents,
}

impl TrimPlan {
    /// Updates `contents`. `later` holds the lower bounds of what the plan's snapshot may lack.
    pub fn update_contents(&self, contents: &mut Contents, later: &Floors) {
        let planned = &self.contents;
        let count_ranges = |contents: &Contents| {
            (contents.purges.count_unfinished_purges(), contents.erasure_queue.erasures.len())
        };
        let (purge_count, erasure_count) = count_ranges(contents);
        self.purge_progress.iter().for_each(|(id, progress)| contents.purges.record_progress(*id, progress));
        if let Some(sweep) = &self.sweep {
            contents.erasure_queue.record_progress(sweep);
            contents.size_bytes = contents.size_bytes.strict_sub(self.erased_bytes);
            contents.excess_growth_bytes = contents.excess_growth_bytes.saturating_sub(self.erased_bytes);
        }
        let (remaining_purge_count, remaining_erasure_count) = count_ranges(contents);
        if let Some(buffers) = &mut contents.buffers {
            buffers.active.purge_count += (purge_count - remaining_purge_count) as u64;
            buffers.active.erasure_count += (erasure_count - remaining_erasure_count) as u64;
        }
        contents.feed_bytes -= self.trimmed_feed_bytes;
        contents.set_trimmed_position(planned.get_trimmed_position());
        contents.feed_early_trim_time_ms = planned.feed_early_trim_time_ms;
        contents.request_floor_ms = planned.request_floor_ms;
        contents.timed_records.remove_bytes(self.trimmed_request_bytes);
        contents.timed_records.purge_suffix = planned.timed_records.purge_suffix;
        contents.oldest_feed_time_ms = select_earliest(planned.oldest_feed_time_ms, later.time_ms);
        contents.oldest_request_time_ms = select_earliest(planned.oldest_request_time_ms, later.time_ms);
        contents.earliest_deadline_ms = select_earliest(planned.earliest_deadline_ms, later.deadline_ms);
    }
}

/// The earliest commit time and the earliest written deadline of some batches.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Floors {
    pub time_ms: Option<u64>,
    pub deadline_ms: Option<u64>,
}

impl Floors {
    pub fn merge_floors(self, other: Self) -> Self {
        Self {
            time_ms: select_earliest(self.time_ms, other.time_ms),
            deadline_ms: select_earliest(self.deadline_ms, other.deadline_ms),
        }
    }
}

/// The part of a deleted range whose overdue keys may be removed although expiry is paused. The deletion skips them.
#[derive(Clone)]
pub(crate) struct ExpiryGrant {
    pub range: KeyRange,
    pub remaining_key_count: usize,
}

/// Finds what is due at `time_ms`, in a snapshot at or after the `applied` descriptor.
#[derive(Clone)]
pub(crate) struct MaintenanceScan {
    applied: Descriptor,
    pub time_ms: u64,
    pub max_overdue_key_count: usize,
    /// The rows and index records of purges that the scan visits. It also bounds the work of erasures.
    pub max_purge_row_count: usize,
    /// The scan replaces it with its remainder.
    pub expiry_grant: Option<ExpiryGrant>,
    /// Includes the purged keys.
    pub overdue_keys: Vec<Key>,
    /// Whether further keys are overdue or purged.
    pub has_expiry_backlog: bool,
    pub plan: TrimPlan,
}

impl MaintenanceScan {
    /// A run grows with the `written_deadline_count` during the previous one, so that removals outpace writes.
    pub fn new(applied: Descriptor, time_ms: u64, written_deadline_count: usize) -> Self {
        let max_overdue_key_count = (MIN_OVERDUE_KEY_COUNT + written_deadline_count).min(MAX_RECORD_COUNT);
        let (revision, contents) = (applied.header.revision, applied.contents.clone());
        let plan = TrimPlan {
            revision,
            loss_count: applied.header.loss_count,
            writes: Vec::new(),
            horizon_ms: 0,
            trimmed_feed_bytes: 0,
            trimmed_request_bytes: 0,
            purge_progress: Vec::new(),
            sweep: None,
            erased_bytes: 0,
            request_trim_end: StoreKey::new(),
            contents,
        };
        Self {
            applied,
            time_ms,
            max_overdue_key_count,
            max_purge_row_count: 0,
            expiry_grant: None,
            overdue_keys: Vec::new(),
            has_expiry_backlog: false,
            plan,
        }
    }

    pub fn scan_records(&mut self, view: StoreView<'_>) -> Result<(), ReadError> {
        let (database, now_ms) = (view.key_space.database, self.time_ms);
        let is_due = |time_ms: Option<u64>| time_ms.is_some_and(|time_ms| time_ms <= now_ms);
        if let Some(grant) = self.expiry_grant.take() {
            self.scan_granted_range(view, grant)?;
        } else if self.max_overdue_key_count > 0 && is_due(self.applied.get_expiry_time_ms()) {
            self.scan_deadlines(view)?;
        }
        let max_row_count = self.max_purge_row_count;
        self.scan_purges(view)?;
        if is_due(self.applied.get_feed_trim_time_ms(database)) {
            self.scan_feed(view)?;
        }
        if is_due(self.applied.get_request_trim_time_ms(database)) {
            match self.plan.contents.timed_records.purge_suffix.take() {
                Some(start) => self.scan_deleted_outcomes(view, &start)?,
                None => self.scan_requests(view)?,
            }
        }
        self.sweep_records(view, max_row_count)
    }

    fn scan_granted_range(&mut self, view: StoreView<'_>, grant: ExpiryGrant) -> Result<(), ReadError> {
        let ExpiryGrant { range: KeyRange { start, end }, mut remaining_key_count } = grant;
        let mut row_count = 0;
        view.scan_section(Section::Rows, &start, Some(&end), Direction::Forward, |key, record| {
            let key = Key(key.to_vec().into());
            if row_count == EXPIRY_BUNDLE_KEY_COUNT {
                let range = KeyRange { start: key, end: end.clone() };
                self.expiry_grant = Some(ExpiryGrant { range, remaining_key_count });
                return Ok(Break(()));
            }
            row_count += 1;
            if Row::decode_deadline_ms(record).is_some_and(|deadline_ms| deadline_ms <= self.time_ms) {
                self.overdue_keys.push(key);
                remaining_key_count -= 1;
            }
            Ok(if remaining_key_count == 0 { Break(()) } else { Continue(()) })
        })
    }

    fn scan_deadlines(&mut self, view: StoreView<'_>) -> Result<(), ReadError> {
        let start = self.plan.contents.earliest_deadline_ms.take().unwrap_or(0).to_be_bytes();
        let mut key_bytes = 0;
        view.scan_section(Section::Deadlines, &start, None, Direction::Forward, |suffix, _| {
            let (deadline_ms, key) = split_suffix(suffix)?;
            let is_full =
                self.overdue_keys.len() == self.max_overdue_key_count || key_bytes > MAX_OVERDUE_KEY_BYTES;
            if deadline_ms > self.time_ms || is_full {
                self.has_expiry_backlog = deadline_ms <= self.time_ms;
                self.plan.contents.earliest_deadline_ms = Some(deadline_ms);
                return Ok(Break(()));
            }
            key_bytes += key.len();
            self.overdue_keys.push(Key(key.to_vec().into()));
            Ok(Continue(()))
        })
    }

    fn scan_feed(&mut self, view: StoreView<'_>) -> Result<(), ReadError> {
        let (settings, plan) = (&self.applied.header.settings, &mut self.plan);
        let feed_bytes = self.applied.contents.feed_bytes;
        // Trimming to below the limit leaves room for many batches before the next run.
        let target_bytes = settings.max_feed_bytes - settings.max_feed_bytes / 16;
        let excess_bytes = if feed_bytes > settings.max_feed_bytes { feed_bytes - target_bytes } else { 0 };
        let start = (plan.contents.feed_trimmed_sequence + 1).to_be_bytes();
        let mut record_count = 0;
        plan.contents.oldest_feed_time_ms = None;
        view.scan_summaries(Section::Feed, &start, |suffix, RecordSummary { time_ms, value_bytes }| {
            let is_retained = time_ms.saturating_add(settings.feed_retention_ms) > self.time_ms
                && plan.trimmed_feed_bytes >= excess_bytes;
            if is_retained || record_count == MAX_RECORD_COUNT {
                plan.contents.oldest_feed_time_ms = Some(time_ms);
                return Ok(Break(()));
            }
            record_count += 1;
            plan.trimmed_feed_bytes += value_bytes as u64;
            plan.contents.feed_trimmed_sequence = split_suffix(suffix)?.0;
            let is_early = self.time_ms.saturating_sub(time_ms) < settings.feed_retention_ms;
            plan.contents.feed_early_trim_time_ms = is_early.then_some(time_ms);
            Ok(Continue(()))
        })?;
        if record_count > 0 {
            let (sequence, head) = (plan.contents.feed_trimmed_sequence, self.applied.header.get_position());
            let position = if sequence == head.sequence { head } else { load_last_position(view, sequence)? };
            plan.contents.set_trimmed_position(position);
            let end = (sequence + 1).to_be_bytes();
            append_write((Section::FeedTrim, &start, Some(&end)), &mut plan.writes);
        }
        Ok(())
    }

    /// Purges the outcomes of a deleted database, from the key suffix `start`.
    fn scan_deleted_outcomes(&mut self, view: StoreView<'_>, start: &[u8]) -> Result<(), ReadError> {
        let TrimPlan { writes, contents, .. } = &mut self.plan;
        let (floor, records) = (contents.request_floor_ms.to_be_bytes(), &mut contents.timed_records);
        let max_write_bytes = writes.len() + MAX_PURGE_WRITE_BYTES;
        let (mut record_count, mut scanned_bytes) = (0, 0);
        view.scan_section(
            Section::TimedRequests,
            start.max(&floor),
            None,
            Direction::Forward,
            |suffix, value| {
                if record_count == MAX_RECORD_COUNT
                    || scanned_bytes > MAX_SCANNED_BYTES
                    || writes.len() > max_write_bytes
                {
                    records.purge_suffix = suffix.try_into().ok();
                    return Ok(Break(()));
                }
                record_count += 1;
                scanned_bytes += value.len() as u64;
                if decode_first_sequence(suffix)? <= records.uncounted_sequence
                    && let Some(purged_value) = purge_outcomes(value)?
                {
                    append_write((Section::TimedRequests, suffix, Some(&purged_value)), writes);
                }
                Ok(Continue(()))
            },
        )
    }

    /// Trims only behind the applied horizon, so that the range deletion meets no record that the snapshot lacks. The
    /// batch that carries the plan raises the horizon past the other due records, so the next run trims those.
    fn scan_requests(&mut self, view: StoreView<'_>) -> Result<(), ReadError> {
        let (header, plan) = (&self.applied.header, &mut self.plan);
        let start = plan.contents.request_floor_ms.to_be_bytes();
        let (mut record_count, mut deferred_count, mut end) = (0, 0, StoreKey::new());
        let horizon_bucket_ms = header.horizon_ms - header.horizon_ms % BUCKET_MS;
        plan.contents.request_floor_ms = horizon_bucket_ms;
        plan.contents.oldest_request_time_ms = None;
        view.scan_summaries(Section::TimedRequests, &start, |suffix, summary| {
            let bucket_ms = split_suffix(suffix)?.0;
            let time_ms = summary.time_ms.max(bucket_ms.saturating_add(BUCKET_MS));
            let is_retained = time_ms.saturating_add(header.settings.request_retention_ms) > self.time_ms;
            if is_retained || bucket_ms >= horizon_bucket_ms || record_count == MAX_RECORD_COUNT {
                plan.contents.request_floor_ms = plan.contents.request_floor_ms.min(bucket_ms);
                plan.contents.oldest_request_time_ms.get_or_insert(time_ms);
                if is_retained || deferred_count == MAX_RECORD_COUNT {
                    return Ok(Break(()));
                }
                (deferred_count, plan.horizon_ms) = (deferred_count + 1, bucket_ms + BUCKET_MS);
                return Ok(Continue(()));
            }
            (record_count, end) = (record_count + 1, StoreKey::from_slice(suffix));
            if decode_first_sequence(suffix)? > plan.contents.timed_records.uncounted_sequence {
                plan.trimmed_request_bytes += measure_timed_value(summary.value_bytes);
            }
            Ok(Continue(()))
        })?;
        if record_count > 0 {
            end.push(0);
            append_write((Section::RequestTrim, &start, Some(&end)), &mut plan.writes);
            plan.request_trim_end = end;
        }
        Ok(())
    }
}

/// One page of the scan with which a new leader rebuilds its [`Schedule`], and learns the databases' sizes.
#[derive(Default)]
pub(crate) struct ScheduleScan {
    pub due_times: Vec<(DatabaseId, u64)>,
    pub loads: Vec<DatabaseLoad>,
    pub early_trims: Vec<(DatabaseId, EarlyTrim)>,
    pub next_database: Option<DatabaseId>,
}

impl ScheduleScan {
    /// Starts at the database of `view`.
    pub fn scan_descriptors(&mut self, view: StoreView<'_>) -> Result<(), ReadError> {
        let mut descriptor_count = 0;
        view.scan_descriptors(|database, record| {
            if descriptor_count == DESCRIPTOR_PAGE_COUNT {
                self.next_database = Some(database);
                return Ok(Break(()));
            }
            descriptor_count += 1;
            let descriptor = Descriptor::decode_record(record)?;
            self.loads.push(descriptor.get_load(database, DatabaseUsage::default()));
            self.early_trims.extend(EarlyTrim::from_descriptor(&descriptor).map(|trim| (database, trim)));
            // Loading a database assigns its move or its checkpoint to the new leader, and schedules its freeze.
            let time_ms = if descriptor.header.is_moving() || descriptor.contents.buffers.is_some() {
                Some(0)
            } else {
                descriptor.get_maintenance_time_ms(database, 0, 0)
            };
            self.due_times.extend(time_ms.map(|time_ms| (database, time_ms)));
            Ok(Continue(()))
        })
    }
}

/// For each database, a time that is not after its next maintenance run.
#[derive(Default)]
pub(crate) struct Schedule {
    queue: BTreeSet<(u64, DatabaseId)>,
    due_times_ms: HashMap<DatabaseId, u64>,
}

impl Schedule {
    /// Has no effect if `database` is scheduled earlier.
    pub fn schedule_database(&mut self, database: DatabaseId, time_ms: u64) {
        let due_time_ms = self.due_times_ms.entry(database).or_insert(u64::MAX);
        if time_ms < *due_time_ms {
            self.queue.remove(&(*due_time_ms, database));
            self.queue.insert((time_ms, database));
            *due_time_ms = time_ms;
        }
    }

    pub fn get_next_time_ms(&self) -> Option<u64> {
        self.queue.first().map(|(time_ms, _)| *time_ms)
    }

    pub fn pop_due_database(&mut self, time_ms: u64) -> Option<DatabaseId> {
        self.get_next_time_ms().filter(|due_time_ms| *due_time_ms <= time_ms)?;
        let (_, database) = self.queue.pop_first()?;
        self.due_times_ms.remove(&database);
        Some(database)
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_state::maintenance_times::compute_trim_time_ms;

    use super::*;

    const RETENTION_MS: u64 = 160_000;

    fn compute_time_ms(database: u64, oldest_time_ms: u64) -> u64 {
        compute_trim_time_ms(DatabaseId(database), Some(oldest_time_ms), RETENTION_MS).unwrap()
    }

    #[test]
    fn databases_that_were_written_together_are_trimmed_throughout_the_margin() {
        let mut trim_counts = [0; 15];
        for database in 0..15_000 {
            let delay_ms = compute_time_ms(database, 7) - 7 - RETENTION_MS;
            assert!((2501..=10_000).contains(&delay_ms), "delay_ms is {delay_ms}");
            trim_counts[(delay_ms as usize - 2501) / 500] += 1;
        }
        assert!(trim_counts.iter().all(|count| (850..1150).contains(count)), "{trim_counts:?}");
    }

    #[test]
    fn records_near_the_bound_of_a_trim_share_the_next_one() {
        for database in 0..100 {
            let time_ms = compute_time_ms(database, 1_000_000);
            for oldest_time_ms in [time_ms - RETENTION_MS - 2000, time_ms - RETENTION_MS + 2000] {
                assert_eq!(compute_time_ms(database, oldest_time_ms), time_ms + 7500);
            }
        }
    }
}
