//! Begins the purges and erasures of a database, indexes the later writes into purged ranges, and paces their maintenance runs.

use foldhash::HashMap;
use kuroshio_admission::{DiskPriority, MemoryPriority};
use kuroshio_proto::limits::MAX_FAILED_CHECK_BYTES;
use kuroshio_proto::transfer::{ERASURE_KEY, build_purge_key};
use kuroshio_proto::{Bundle, DatabaseId, Key, KeyRange, codec};
use kuroshio_state::format::descriptor::Contents;
use kuroshio_state::format::purge::{PurgeId, PurgeSet};

use super::{Database, PAUSED_EXPIRY_INTERVAL_MS};
use crate::context::Context;
use crate::evaluator::RowSource;
use crate::maintenance::EXPIRY_BUNDLE_KEY_COUNT;
use crate::overlay::Overlay;
use crate::resolved_batch::ResolvedBatch;

/// The time that a shard takes for each row of its purges, over all its databases: 50,000 rows per second.
const ROW_INTERVAL_US: u64 = 20;
/// The rows of one run. The bundles that arrive during it wait for their removal.
const MAX_RUN_ROW_COUNT: usize = 4 * EXPIRY_BUNDLE_KEY_COUNT;
/// The stored size of a database up to which the sweeps of its erasures reserve no memory.
const MAX_UNRESERVED_SWEEP_BYTES: usize = 1 << 20;

/// A database's reservation of a part of its shard's rate.
#[derive(Default)]
struct PurgePacing {
    /// The time at which the next run may start, once it is reserved.
    start_us: Option<u64>,
    /// The rows of the next run. It doubles with each one, so that small purges reserve little.
    row_count: usize,
}

/// The reservations of the databases with unfinished purges or erasures. A database keeps its own while it is unloaded.
#[derive(Default)]
pub(crate) struct PurgeSchedule {
    pacings: HashMap<DatabaseId, PurgePacing>,
    /// The monotonic time up to which runs are reserved.
    next_start_us: u64,
}

impl PurgeSchedule {
    /// Reserves the first free interval from `min_start_us` for a run of `database`.
    fn append_run(&mut self, database: DatabaseId, row_count: usize, min_start_us: u64) {
        let row_count = row_count.clamp(EXPIRY_BUNDLE_KEY_COUNT, MAX_RUN_ROW_COUNT);
        let start_us = self.next_start_us.max(min_start_us);
        self.pacings.insert(database, PurgePacing { start_us: Some(start_us), row_count });
        self.next_start_us = start_us + row_count as u64 * ROW_INTERVAL_US;
    }
}

/// Adds the purges and erasures of `bundle`, which has committed as `sequence`, to `contents` and to the next event of `resolved`.
/// The purges of `lease_ranges` take the indexes after those of its mutations.
pub(super) fn begin_background_ranges(
    bundle: &Bundle,
    lease_ranges: &[KeyRange],
    sequence: u64,
    contents: &mut Contents,
    resolved: &mut ResolvedBatch,
) {
    if bundle.iter_background_ranges().next().is_none() || bundle.is_record_upload() {
        return;
    }
    let purges = bundle.iter_purges().chain((bundle.mutations.len()..).zip(lease_ranges));
    for (index, range) in purges.filter(|(_, range)| !range.is_empty()) {
        contents.purges.begin_purge(PurgeId { sequence, mutation_index: index as u16 }, range);
        resolved.add_pseudo_change((build_purge_key(range), range.end.0.clone()));
    }
    for erasure in bundle.iter_erasures(sequence) {
        contents.erasure_queue.begin_erasure(&erasure);
        resolved.add_pseudo_change((Key::copy_from_slice(ERASURE_KEY), codec::encode(&erasure)));
    }
}

/// Indexes the row writes of `resolved` from `first_index`, which `overlay` does not have yet. A batch that `is_large`
/// leaves the records of removed rows in the index, so that it holds their keys only once.
pub(super) fn index_writes(
    purges: &mut PurgeSet,
    overlay: &mut Overlay,
    resolved: &mut ResolvedBatch,
    first_index: usize,
    is_large: bool,
) {
    for (key, row) in resolved.row_writes[first_index..].iter().filter(|(_, row)| row.is_some() || !is_large)
    {
        let Some(id) = purges.find_purge(key) else { continue };
        id.append_index_write(
            key,
            overlay.get_row_metadata(key).flatten(),
            row.as_ref(),
            &mut resolved.other_writes,
        );
        if row.is_some() {
            purges.record_index_write(id);
            overlay.reveal_key(key);
        }
    }
}

impl Database {
    /// Reserves the next run of an unfinished purge or erasure. The databases of a shard take turns.
    pub(super) fn reserve_purge_run(&self, context: &mut Context) {
        let schedule = &mut context.purge_schedule;
        if !self.applied.contents.has_background_ranges() {
            schedule.pacings.remove(&self.id);
            return;
        }
        let pacing = schedule.pacings.entry(self.id).or_default();
        if pacing.start_us.is_none() {
            let row_count = 2 * pacing.row_count;
            schedule.append_run(self.id, row_count, context.now.monotonic_us);
        }
    }

    /// Reserves the largest record that a due sweep can meet, because its size is unknown until it is in memory. Returns
    /// `false` if the node has no room. The database then has a later run.
    pub(super) fn reserve_sweep_memory(&mut self, context: &mut Context) -> bool {
        let contents = &self.applied.contents;
        let stored_bytes = (contents.size_bytes + contents.timed_records.size_bytes) as usize;
        if contents.erasure_queue.erasures.is_empty()
            || stored_bytes <= MAX_UNRESERVED_SWEEP_BYTES
            || self.get_purge_time_ms(context) > 0
        {
            return true;
        }
        let mut reservation =
            context.budget.node.get_sweep_budget().create_reservation(Some(context.shard.0.into()));
        if reservation
            .add_bytes_within(stored_bytes.min(MAX_FAILED_CHECK_BYTES), MemoryPriority::Overcommit)
            .is_ok()
        {
            self.sweep_reservation = Some(reservation);
            return true;
        }
        let min_start_us = context.now.monotonic_us + EXPIRY_BUNDLE_KEY_COUNT as u64 * ROW_INTERVAL_US;
        context.purge_schedule.append_run(self.id, EXPIRY_BUNDLE_KEY_COUNT, min_start_us);
        false
    }

    /// Returns the quorum time at which the next run of a purge is due, which is 0 if it can start now.
    pub(super) fn get_purge_time_ms(&self, context: &Context) -> u64 {
        let start_us = context.purge_schedule.pacings.get(&self.id).and_then(|pacing| pacing.start_us);
        let wait_ms = match context.has_disk_space(self.id, DiskPriority::Delete)
            && !self.is_base_maintenance_paused(context)
        {
            true => start_us.unwrap_or(0).saturating_sub(context.now.monotonic_us).div_ceil(1000),
            false => PAUSED_EXPIRY_INTERVAL_MS,
        };
        if wait_ms == 0 { 0 } else { context.quorum_time.estimate_ms + wait_ms }
    }

    /// Returns the number of rows of purges that the maintenance run which starts now may visit.
    pub(super) fn start_purge_run(&self, context: &mut Context) -> usize {
        if self.get_purge_time_ms(context) > 0 {
            return 0;
        }
        // A started run is always completed, so it is small on a full disk.
        let pacing = context.purge_schedule.pacings.get_mut(&self.id);
        match pacing.and_then(|pacing| pacing.start_us.take().map(|_| pacing.row_count)) {
            Some(row_count) if context.has_disk_space(self.id, DiskPriority::Growth) => row_count,
            _ => EXPIRY_BUNDLE_KEY_COUNT,
        }
    }
}
