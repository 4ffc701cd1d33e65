//! Starts the fetches of a batch within its memory limits, and adds their results to the overlay.
//!
//! Fetched rows cannot be evicted until their batch is applied, so they are charged as memory in flight until then. A
//! batch may wait long for its turn, so the prefetches of all databases share one limit.

use kuroshio_admission::release_bytes;
use kuroshio_state::work::{RANGE_ROW_NS, estimate_copy_ns};
use kuroshio_storage::StorageError;

use super::Database;
use crate::context::Context;
use crate::evaluator::Missing;
use crate::fetch::{Fetch, FetchOptions};
use crate::job::Task;

/// The memory of one round of fetches of the first unresolved batch. The `n`-th batch gets an `n`-th of it.
const MAX_ROUND_BYTES: usize = 2 << 20;
/// The memory that is read ahead, divided among the covered ranges and then limited to `READ_AHEAD_RANGE_BYTES`.
const READ_AHEAD_DATABASE_BYTES: usize = 1 << 20;
const READ_AHEAD_RANGE_BYTES: (usize, usize) = (8 << 10, 256 << 10);
/// A database's fetched rows may use this fraction of the memory that admission would allow its requests.
const FETCHED_MEMORY_DIVISOR: usize = 4;
/// The memory of a round while the database or the node is short of memory.
pub(super) const MIN_ROUND_BYTES: usize = 64 << 10;

impl Database {
    /// Returns whether evaluation should wait until an apply releases fetched rows.
    pub(super) fn is_fetch_memory_full(&self, context: &Context) -> bool {
        self.fetched_bytes > MIN_ROUND_BYTES
            && !self.evaluated_batches.is_empty()
            && !context.budget.can_admit(self.fetched_bytes * FETCHED_MEMORY_DIVISOR)
    }

    /// `is_required` states that an evaluation is blocked on `missing`.
    pub(super) fn start_fetches(
        &mut self,
        batch_index: usize,
        missing: Missing,
        is_required: bool,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let time_ms = self.unresolved_batches[0].header.time_ms;
        let earliest_deadline_ms = self.applied.contents.earliest_deadline_ms;
        let mut options = FetchOptions {
            is_required,
            time_ms,
            has_expired_rows: earliest_deadline_ms.is_some_and(|deadline_ms| deadline_ms <= time_ms)
                || !self.evaluated.contents.purges.is_empty(),
            max_bytes: MIN_ROUND_BYTES,
            read_ahead_bytes: 0,
        };
        let held_bytes = if is_required { self.fetched_bytes } else { context.fetched_bytes };
        // Each round repeats the evaluation, so a bundle that has reserved its memory gets full rounds.
        if (is_required && self.expansion.has_bundle_reservation())
            || context.budget.can_admit((held_bytes + MAX_ROUND_BYTES) * FETCHED_MEMORY_DIVISOR)
        {
            let range_count = self.overlay.get_covered_range_count() + missing.ranges.len();
            let (min_bytes, max_bytes) = READ_AHEAD_RANGE_BYTES;
            options.read_ahead_bytes =
                (READ_AHEAD_DATABASE_BYTES / range_count.max(1)).clamp(min_bytes, max_bytes);
            options.max_bytes = MAX_ROUND_BYTES / (batch_index + 1);
        } else if !is_required && !context.budget.can_admit(held_bytes * FETCHED_MEMORY_DIVISOR) {
            options.max_bytes = 0;
        }
        let batch = &mut self.unresolved_batches[batch_index];
        batch.fetched_range_count += missing.ranges.len();
        let fetches = Fetch::plan_fetches(missing, options, context.config.job_read_count);
        batch.unfinished_task_count = fetches.len();
        batch.snapshot_sequence =
            fetches.iter().any(Fetch::has_ranges).then_some(self.applied.header.sequence);
        let read_count = fetches.iter().map(Fetch::count_reads).sum();
        let batch_number = self.resolved_batch_count + batch_index as u64;
        fetches.into_iter().try_for_each(|mut fetch| {
            if fetch.has_ranges() {
                fetch.purges = self.evaluated.contents.purges.clone();
            }
            if !is_required {
                fetch.reserved_bytes = fetch.compute_max_memory_bytes(self.evaluated.contents.row_bounds);
                context.fetched_bytes += fetch.reserved_bytes;
            }
            self.dispatch_task(Task::Fetch { batch_number, fetch }, Some(read_count), context)
        })
    }

    pub(super) fn complete_fetch(&mut self, batch_number: u64, fetch: Fetch, context: &mut Context) {
        let size_bytes = fetch.get_memory_bytes();
        self.unresolved_batches[(batch_number - self.resolved_batch_count) as usize].fetched_bytes +=
            size_bytes;
        self.fetched_bytes += size_bytes;
        context.fetched_bytes += size_bytes;
        release_bytes(&mut context.fetched_bytes, fetch.reserved_bytes);
        self.charge_memory(size_bytes, context);
        if fetch.has_ranges() {
            self.range_fetches.push_back((batch_number, fetch));
        } else {
            self.insert_fetch(batch_number, fetch, context);
        }
    }

    /// Inserts the oldest completed range fetch, or indexes a slice of the written keys for it.
    pub(super) fn insert_range_fetch(&mut self, context: &mut Context) {
        let (_, fetch) = &self.range_fetches[0];
        let copy_ns = estimate_copy_ns(fetch.get_memory_bytes());
        if !context.work.admit_step(copy_ns + RANGE_ROW_NS * fetch.count_fetched_keys() as u64) {
            return;
        }
        let key_count = self.overlay.index_written_keys(context.config.slice_row_count);
        context.metrics.scanned_row_count += key_count as u64;
        let fetch = self.range_fetches.pop_front_if(|_| self.overlay.are_written_keys_indexed());
        let row_count =
            fetch.map_or(0, |(batch_number, fetch)| self.insert_fetch(batch_number, fetch, context));
        context.work.charge_work(copy_ns + RANGE_ROW_NS * (1 + key_count + row_count) as u64);
    }

    fn insert_fetch(&mut self, batch_number: u64, fetch: Fetch, context: &mut Context) -> usize {
        let batch = &mut self.unresolved_batches[(batch_number - self.resolved_batch_count) as usize];
        self.overlay.assert_versions_retained(batch.snapshot_sequence.unwrap_or(batch.pinned_sequence - 1));
        let fetched_key_count = fetch.count_fetched_keys();
        let written_key_count =
            fetch.insert_rows(&mut self.overlay, batch.pinned_sequence, context.config.slice_row_count);
        context.metrics.fetched_key_count += fetched_key_count as u64;
        context.metrics.scanned_row_count += written_key_count as u64;
        batch.unfinished_task_count -= 1;
        if batch.unfinished_task_count == 0 && batch.snapshot_sequence.take().is_some() {
            self.release_overlay_versions(context);
        }
        fetched_key_count + written_key_count
    }
}
