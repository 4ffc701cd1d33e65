//! Reads the rows that a batch needs from a store snapshot.
//!
//! Large values are omitted where evaluation needs only a row's metadata, and once a prefetch has reached its
//! memory limit. A range ends early at that limit, or after one slice of expired rows, which are never loaded.
//! Evaluation requests what it still needs.

use std::ops::ControlFlow;

use indexmap::IndexMap;
use kuroshio_proto::{Key, KeyRange};
use kuroshio_state::format::layout::{ScanAllowance, Section, StoreView};
use kuroshio_state::format::purge::PurgeSet;
use kuroshio_state::format::row::Row;
use kuroshio_state::format::row_bounds::RowBounds;
use kuroshio_state::partitioned_snapshot::PartitionedSnapshot;
use kuroshio_state::read::ROWS_PER_READ;
use kuroshio_storage::{Direction, ReadError};

use crate::evaluator::{Missing, RangeAccess};
use crate::overlay::{Overlay, SLOT_OVERHEAD_BYTES};

/// The rows up to which a range fetch reads ahead, so that consecutive pops share one scan.
const READ_AHEAD_ROW_COUNT: usize = 64;
/// The factor by which the fetches of a batch with many keys exceed the configured size, to save hand-offs.
const MAX_FETCH_GROWTH: usize = 4;
/// A needed value of this size is never omitted, because its slot takes about as much. It covers the leaves of ranked sets.
const MAX_UNLIMITED_VALUE_BYTES: usize = 2 * SLOT_OVERHEAD_BYTES;

/// The parameters that the fetches of one round share.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct FetchOptions {
    /// Whether an evaluation is blocked on the keys, so that no needed value may be omitted.
    pub is_required: bool,
    /// No bundle with an earlier commit time is evaluated any more.
    pub time_ms: u64,
    /// Whether the applied state may hold rows that are purged, or expired at `time_ms`.
    pub has_expired_rows: bool,
    /// The memory of the requested rows. Each range gets the key of one row in any case.
    pub max_bytes: usize,
    /// The memory of the rows that are read ahead, for each range.
    pub read_ahead_bytes: usize,
}

/// The store reads of one job, and their results.
#[derive(Debug, Default)]
pub(crate) struct Fetch {
    /// Keys, each with whether its value is needed.
    keys: Vec<(Key, bool)>,
    ranges: Vec<RangeAccess>,
    /// Its `max_bytes` is the share of `keys`, and of each range.
    options: FetchOptions,
    /// Those of the evaluated state. Only `ranges` need them.
    pub purges: PurgeSet,
    /// Its part of `Context::fetched_bytes` until it is complete.
    pub reserved_bytes: usize,
    key_rows: Vec<Option<Row>>,
    key_value_bytes: usize,
    /// The scanned part of each range, with its live rows.
    range_rows: Vec<(KeyRange, Vec<(Key, Row)>)>,
    range_bytes: usize,
    partial_range: PartialRange,
}

/// The rows that the scan of one range has visited.
#[derive(Debug, Default)]
struct PartialRange {
    rows: Vec<(Key, Row)>,
    size_bytes: usize,
    /// The limit of `size_bytes`, once the scan has started.
    max_bytes: Option<usize>,
}

impl Fetch {
    /// Divides the reads into fetches of `read_count` to `MAX_FETCH_GROWTH * read_count` reads.
    pub fn plan_fetches(
        Missing { keys, ranges }: Missing,
        mut options: FetchOptions,
        read_count: usize,
    ) -> Vec<Self> {
        let mut fetches: Vec<Self> = Vec::new();
        let key_count =
            (keys.len() / MAX_FETCH_GROWTH).min(read_count * MAX_FETCH_GROWTH).max(read_count).max(1);
        let ranges = merge_accesses(ranges);
        options.max_bytes /= (keys.len().div_ceil(key_count) + ranges.len()).max(1);
        let mut keys = keys.into_iter();
        while keys.len() > 0 {
            let keys = keys.by_ref().take(key_count).collect();
            fetches.push(Self { keys, options, ..Self::default() });
        }
        for access in ranges {
            match fetches.last_mut() {
                Some(fetch) if fetch.count_reads() + count_range_reads(&access) <= read_count => {
                    fetch.ranges.push(access);
                }
                _ => fetches.push(Self { ranges: vec![access], options, ..Self::default() }),
            }
        }
        fetches
    }

    /// Returns a fetch of `keys` that omits large values once it has `max_bytes` of them.
    pub fn from_keys(keys: Vec<(Key, bool)>, max_bytes: usize) -> Self {
        Self { keys, options: FetchOptions { max_bytes, ..FetchOptions::default() }, ..Self::default() }
    }

    pub fn into_key_rows(self) -> Vec<(Key, Option<Row>)> {
        self.keys.into_iter().map(|(key, _)| key).zip(self.key_rows).collect()
    }

    pub fn is_required(&self) -> bool {
        self.options.is_required
    }

    /// Makes `snapshot`, which `view` reads, request the remaining keys and the first rows of the remaining ranges.
    pub fn request_base_records(
        &self,
        snapshot: &PartitionedSnapshot,
        view: StoreView<'_>,
    ) -> Result<(), ReadError> {
        view.request_records(
            Section::Rows,
            self.keys[self.key_rows.len()..].iter().map(|(key, _)| &key[..]),
        )?;
        let allowance = ScanAllowance::new(self.options.time_ms, &self.purges, 1);
        // A range that has rows already has requested its next page.
        let started_count = self.range_rows.len() + usize::from(!self.partial_range.rows.is_empty());
        self.ranges[started_count..].iter().try_for_each(|RangeAccess { range, row_count, .. }| {
            snapshot.request_rows(
                view,
                range,
                Direction::Forward,
                &allowance,
                READ_AHEAD_ROW_COUNT.max(*row_count) + 1,
            )
        })
    }

    /// Estimates the cost in point reads.
    pub fn count_reads(&self) -> usize {
        self.keys.len() + self.ranges.iter().map(count_range_reads).sum::<usize>()
    }

    pub fn has_ranges(&self) -> bool {
        !self.ranges.is_empty()
    }

    /// Returns the keys that remain to be read, unless there is a range too.
    pub fn list_point_keys(&self) -> Option<impl Iterator<Item = &Key>> {
        self.ranges.is_empty().then(|| self.keys[self.key_rows.len()..].iter().map(|(key, _)| key))
    }

    pub fn count_fetched_keys(&self) -> usize {
        self.keys.len() + self.range_rows.iter().map(|(_, rows)| rows.len()).sum::<usize>()
    }

    /// Returns the memory of the results, without the keys that the requests name and are charged for.
    pub fn get_memory_bytes(&self) -> usize {
        self.key_value_bytes + self.range_bytes
    }

    /// Returns about the most that [`Self::get_memory_bytes`] of a prefetch becomes, if the rows are within `bounds`.
    pub fn compute_max_memory_bytes(&self, bounds: RowBounds) -> usize {
        let value_count = self.keys.iter().filter(|(_, needs_value)| *needs_value).count();
        let row_bytes = SLOT_OVERHEAD_BYTES + bounds.key_bytes + bounds.value_bytes;
        let range_sizes = self.ranges.iter().map(|access| {
            (access.row_count * row_bytes)
                + (READ_AHEAD_ROW_COUNT * row_bytes).min(self.options.read_ahead_bytes)
        });
        let sizes = range_sizes.chain([value_count * bounds.value_bytes]);
        sizes.map(|size_bytes| size_bytes.min(self.options.max_bytes)).sum()
    }

    /// Continues after the last completed row, if an earlier call failed with `NotCached` or `NeedsBase`.
    pub fn read_rows(&mut self, view: StoreView<'_>) -> Result<(), ReadError> {
        let FetchOptions { is_required, max_bytes, time_ms, .. } = self.options;
        for (key, needs_value) in &self.keys[self.key_rows.len()..] {
            let mut row = Row::load_record(view, key)?;
            if let Some(row) = &mut row {
                if *needs_value
                    && (is_required
                        || row.get_value_bytes() <= MAX_UNLIMITED_VALUE_BYTES
                        || self.key_value_bytes + row.get_value_bytes() <= max_bytes)
                {
                    self.key_value_bytes += row.get_value_bytes();
                } else {
                    row.omit_large_value();
                }
            }
            self.key_rows.push(row);
        }
        let purges = self.purges.clone();
        let allowance = ScanAllowance::new(time_ms, &purges, 1);
        while self.range_rows.len() < self.ranges.len() {
            self.read_next_range(view, &allowance)?;
        }
        Ok(())
    }

    fn read_next_range(
        &mut self,
        view: StoreView<'_>,
        allowance: &ScanAllowance<'_>,
    ) -> Result<(), ReadError> {
        let RangeAccess { range, row_count, needs_values } = &self.ranges[self.range_rows.len()];
        let PartialRange { rows, size_bytes, max_bytes } = &mut self.partial_range;
        let max_bytes = max_bytes.get_or_insert(self.options.max_bytes);
        let start = rows.last().map_or_else(|| range.start.clone(), |(key, _)| key.get_successor());
        let (unread, mut end) = (KeyRange { start, end: range.end.clone() }, range.end.clone());
        let interrupted_end =
            view.scan_live_rows(&unread, Direction::Forward, allowance, |key, record| {
                let (key, mut row) = (Key(key.to_vec().into()), Row::decode_record(record)?);
                if rows.len() == *row_count {
                    *max_bytes = (*max_bytes).min(*size_bytes + self.options.read_ahead_bytes);
                }
                let fits =
                    *size_bytes + SLOT_OVERHEAD_BYTES + key.len() + row.get_value_bytes() <= *max_bytes;
                if rows.len() == READ_AHEAD_ROW_COUNT.max(*row_count) || !(fits || rows.is_empty()) {
                    end = key;
                    return Ok(ControlFlow::Break(()));
                }
                if !(*needs_values && fits) {
                    row.omit_large_value();
                }
                *size_bytes += SLOT_OVERHEAD_BYTES
                    + key.len()
                    + row.get_value().map_or(0, |value| value.get_size_bytes());
                rows.push((key, row));
                Ok(ControlFlow::Continue(()))
            })?;
        let PartialRange { rows, size_bytes, .. } = std::mem::take(&mut self.partial_range);
        self.range_bytes += size_bytes;
        self.range_rows
            .push((KeyRange { start: range.start.clone(), end: interrupted_end.unwrap_or(end) }, rows));
        Ok(())
    }

    /// Adds the results to `overlay`, pinned until `sequence`, and returns the written keys that it visited.
    pub fn insert_rows(self, overlay: &mut Overlay, sequence: u64, slice_row_count: usize) -> usize {
        for ((key, _), row) in self.keys.iter().zip(self.key_rows) {
            overlay.insert_fetched_row(key, row, sequence);
        }
        let has_expired_rows = self.options.has_expired_rows;
        (self.range_rows.into_iter())
            .map(|(range, rows)| {
                overlay.insert_fetched_range(range, rows, has_expired_rows, sequence, slice_row_count)
            })
            .sum()
    }
}

fn count_range_reads(access: &RangeAccess) -> usize {
    access.row_count.max(READ_AHEAD_ROW_COUNT) / ROWS_PER_READ
}

/// Combines the accesses of each range, because consecutive pops take different rows.
fn merge_accesses(accesses: Vec<RangeAccess>) -> Vec<RangeAccess> {
    if accesses.len() < 2 {
        return accesses;
    }
    let mut totals: IndexMap<KeyRange, (usize, bool), foldhash::fast::RandomState> = IndexMap::default();
    for RangeAccess { range, row_count, needs_values } in accesses {
        let total = totals.entry(range).or_default();
        *total = (total.0 + row_count, total.1 || needs_values);
    }
    totals
        .into_iter()
        .map(|(range, (row_count, needs_values))| RangeAccess { range, row_count, needs_values })
        .collect()
}
