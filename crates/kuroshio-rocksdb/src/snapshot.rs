//! Reads from a RocksDB snapshot.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use kuroshio_storage::{
    Direction, GapIndex, LiveScan, LiveScanner, LookupStep, ReadError, ReadMode, ScanEnd, ScanLimits,
    ScanVisitor, StoreSnapshot, Table,
};
use rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};
use rocksdb::{DB, ReadOptions, ReadTier, Snapshot};
use self_cell::self_cell;

use crate::error::convert_read_error;
use crate::file_reads::{IS_IN_LONG_SCAN, run_lookup};
use crate::hot_rows::record_row_read;
use crate::reclamation::Reclamation;
use crate::store::get_family;

/// The number of tombstones and obsolete versions that one step of a `CachedOnly` scan may skip. It bounds
/// the time for which the scan occupies an event loop.
const MAX_CACHED_SKIP_COUNT: u64 = 4096;
/// A forward scan reads ahead after rows of this size. A `Bulk` one is long, unless it only tests for a row.
const LONG_SCAN_BYTES: usize = 512 << 10;
const LONG_BULK_SCAN_BYTES: usize = 16 << 10;
/// A scan counts toward the hot rows once per block, and only in its first blocks.
const SAMPLE_INTERVAL_BYTES: usize = 4 << 10;
const MAX_SAMPLED_BYTES: usize = 128 << 10;

/// Returns the number of tombstones that the iterators of this thread pass during `move_iterator`.
fn count_passed_tombstones(move_iterator: impl FnOnce()) -> u64 {
    let context = PerfContext::default();
    let previous_count = context.metric(PerfMetric::InternalDeleteSkippedCount);
    set_perf_stats(PerfStatsLevel::EnableCount);
    move_iterator();
    set_perf_stats(PerfStatsLevel::Disable);
    context.metric(PerfMetric::InternalDeleteSkippedCount) - previous_count
}

struct SnapshotState<'a> {
    /// The options of point reads, by `ReadMode`. They refer to `snapshot`, so they are dropped first.
    point_options: [OnceLock<ReadOptions>; 3],
    snapshot: Snapshot<'a>,
    gaps: Arc<GapIndex>,
    reclamation: Arc<Reclamation>,
}

impl SnapshotState<'_> {
    fn build_read_options(&self, mode: ReadMode) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(&self.snapshot);
        options.fill_cache(mode != ReadMode::Bulk);
        if mode == ReadMode::CachedOnly {
            options.set_read_tier(ReadTier::BlockCache);
            options.set_max_skippable_internal_keys(MAX_CACHED_SKIP_COUNT);
        }
        options
    }
}

self_cell!(
    /// A snapshot that keeps its database open.
    pub(crate) struct RocksSnapshot {
        owner: Arc<DB>,
        #[covariant]
        dependent: SnapshotState,
    }
);

impl RocksSnapshot {
    pub(crate) fn from_database(
        database: Arc<DB>,
        gaps: Arc<GapIndex>,
        reclamation: Arc<Reclamation>,
    ) -> Self {
        Self::new(database, |database| SnapshotState {
            point_options: Default::default(),
            snapshot: database.snapshot(),
            gaps,
            reclamation,
        })
    }

    fn iterate_range(
        &self,
        table: Table,
        Range { start, end }: Range<&[u8]>,
        direction: Direction,
        mode: ReadMode,
        mut options: ReadOptions,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<(), ReadError> {
        if start >= end {
            return Ok(());
        }
        let database = self.borrow_owner();
        options.set_iterate_lower_bound(start);
        options.set_iterate_upper_bound(end);
        let mut iterator = database.raw_iterator_cf_opt(get_family(database, table), options);
        let mut sampled_bytes: usize = 0;
        let mut sample_row = |key: &[u8], value: &[u8]| {
            if table == Table::Data && mode != ReadMode::Bulk && sampled_bytes < MAX_SAMPLED_BYTES {
                let sample_offset = sampled_bytes.next_multiple_of(SAMPLE_INTERVAL_BYTES);
                sampled_bytes += key.len() + value.len();
                if sample_offset < sampled_bytes {
                    record_row_read(key);
                }
            }
        };
        let mut visited_bytes = 0;
        let long_bytes = if mode == ReadMode::Bulk { LONG_BULK_SCAN_BYTES } else { LONG_SCAN_BYTES };
        let tombstone_count = count_passed_tombstones(|| {
            match direction {
                Direction::Forward => iterator.seek(start),
                Direction::Reverse => iterator.seek_to_last(),
            }
            while let Some((key, value)) = iterator.item() {
                sample_row(key, value);
                if visitor(key, value).is_break() {
                    break;
                }
                visited_bytes += key.len() + value.len();
                IS_IN_LONG_SCAN.set(visited_bytes >= long_bytes && direction == Direction::Forward);
                match direction {
                    Direction::Forward => iterator.next(),
                    Direction::Reverse => iterator.prev(),
                }
            }
        });
        IS_IN_LONG_SCAN.set(false);
        let result = iterator.status().map_err(convert_read_error);
        if table == Table::Data && tombstone_count > 0 {
            let (first_key, bound) =
                if direction == Direction::Forward { (start, end) } else { (end, start) };
            // A failed iterator does not report its position.
            let last_key = iterator.key().unwrap_or(if result.is_ok() { bound } else { first_key });
            let reclamation = &self.borrow_dependent().reclamation;
            reclamation.record_scan(first_key.min(last_key), first_key.max(last_key), tombstone_count);
        }
        result
    }
}

impl StoreSnapshot for RocksSnapshot {
    fn get_value(&self, table: Table, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        let (database, state) = (self.borrow_owner(), self.borrow_dependent());
        let options = state.point_options[mode as usize].get_or_init(|| state.build_read_options(mode));
        let value = database.get_pinned_cf_opt(get_family(database, table), key, options);
        let value = value.map_err(convert_read_error)?;
        if table == Table::Data && mode != ReadMode::Bulk && value.is_some() {
            record_row_read(key);
        }
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn advance_lookup(&self, key: &[u8], step: LookupStep) -> Result<Option<Bytes>, ReadError> {
        run_lookup(step, || self.get_value(Table::Data, key, ReadMode::Blocking))
            .unwrap_or(Err(ReadError::NotCached))
    }

    fn scan_range(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        mode: ReadMode,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<(), ReadError> {
        self.iterate_range(
            table,
            start..end,
            direction,
            mode,
            self.borrow_dependent().build_read_options(mode),
            visitor,
        )
    }

    fn scan_live_rows(
        &self,
        scan: LiveScan<'_>,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<ScanEnd, ReadError> {
        let state = self.borrow_dependent();
        let scan_store =
            &|start: &[u8], end: &[u8], max_skip_count: Option<usize>, visitor: &mut ScanVisitor<'_>| {
                let mut options = state.build_read_options(scan.mode);
                // RocksDB takes 0 for no limit.
                options.set_max_skippable_internal_keys(max_skip_count.unwrap_or(0) as u64);
                self.iterate_range(Table::Data, start..end, scan.direction, scan.mode, options, visitor)
            };
        let version = state.snapshot.sequence_number();
        LiveScanner { scan, index: &state.gaps, version, limits: ScanLimits::default(), scan_store }
            .visit_rows(visitor)
    }
}
