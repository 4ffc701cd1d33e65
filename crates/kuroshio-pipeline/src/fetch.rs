//! Reads the rows that a batch needs from a store snapshot.
//!
//! Large values are omitted where evaluation needs only a row's metadata, and once a prefetch has reached its
//! memory limit. Evaluation requests an omitted value again if it needs it.

use std::ops::ControlFlow;

use kuroshio_proto::{Key, KeyRange};
use kuroshio_storage::{Direction, ReadError};

use crate::evaluator::RangeAccess;
use crate::format::layout::{Section, StoreView};
use crate::format::row::Row;
use crate::overlay::Overlay;

/// The size of the large values that a prefetch or a range fetch keeps.
const MAX_KEPT_VALUE_BYTES: usize = 1 << 20;
/// The rows that a range fetch reads at least, so that consecutive pops share one scan.
const MIN_RANGE_ROW_COUNT: usize = 64;
/// The factor by which the fetches of a batch with many keys exceed the configured size, to save hand-offs.
const MAX_FETCH_GROWTH: usize = 4;
/// The scanned rows that cost as much as one point read.
pub(crate) const ROWS_PER_READ: usize = 8;

/// The store reads of one job, and their results.
#[derive(Debug, Default)]
pub(crate) struct Fetch {
    /// Keys, each with whether its value is needed.
    keys: Vec<(Key, bool)>,
    ranges: Vec<RangeAccess>,
    /// Whether an evaluation is blocked on `keys`, so that no needed value may be omitted.
    is_required: bool,
    key_rows: Vec<Option<Row>>,
    /// The scanned part of each range, with its rows.
    range_rows: Vec<(KeyRange, Vec<(Key, Row)>)>,
}

impl Fetch {
    /// Divides the reads into fetches of `read_count` to `MAX_FETCH_GROWTH * read_count` reads.
    pub fn plan_fetches(
        keys: Vec<(Key, bool)>,
        ranges: impl IntoIterator<Item = RangeAccess>,
        is_required: bool,
        read_count: usize,
    ) -> Vec<Self> {
        let mut fetches: Vec<Self> = Vec::new();
        let key_count =
            (keys.len() / MAX_FETCH_GROWTH).min(read_count * MAX_FETCH_GROWTH).max(read_count).max(1);
        let mut keys = keys.into_iter();
        while keys.len() > 0 {
            let keys = keys.by_ref().take(key_count).collect();
            fetches.push(Self { keys, is_required, ..Self::default() });
        }
        for mut access in ranges {
            access.row_count = access.row_count.max(MIN_RANGE_ROW_COUNT);
            match fetches.last_mut() {
                Some(fetch) if fetch.count_reads() + access.row_count / ROWS_PER_READ <= read_count => {
                    fetch.ranges.push(access);
                }
                _ => fetches.push(Self { ranges: vec![access], ..Self::default() }),
            }
        }
        fetches
    }

    /// Estimates the cost in point reads.
    pub fn count_reads(&self) -> usize {
        self.keys.len() + self.ranges.iter().map(|access| access.row_count / ROWS_PER_READ).sum::<usize>()
    }

    pub fn has_ranges(&self) -> bool {
        !self.ranges.is_empty()
    }

    /// Continues after the last completed read, if an earlier call failed with `NotCached`.
    pub fn read_rows(&mut self, view: StoreView<'_>) -> Result<(), ReadError> {
        let mut kept_bytes = 0;
        let mut limit_value = |mut row: Row, needs_value: bool| {
            if needs_value && kept_bytes < MAX_KEPT_VALUE_BYTES {
                kept_bytes += row.get_value_bytes();
            } else {
                row.omit_large_value();
            }
            row
        };
        for (key, needs_value) in &self.keys[self.key_rows.len()..] {
            let row = Row::load_record(view, key)?;
            let keeps_value = self.is_required && *needs_value;
            self.key_rows.push(if keeps_value { row } else { row.map(|row| limit_value(row, *needs_value)) });
        }
        for RangeAccess { range, row_count, needs_values } in &self.ranges[self.range_rows.len()..] {
            let (mut scanned, mut rows) = (range.clone(), Vec::new());
            view.scan_section(
                Section::Rows,
                &range.start,
                Some(&range.end),
                Direction::Forward,
                |key, record| {
                    let key = Key(key.to_vec().into());
                    if rows.len() == *row_count {
                        scanned.end = key;
                        return Ok(ControlFlow::Break(()));
                    }
                    rows.push((key, limit_value(Row::decode_record(record)?, *needs_values)));
                    Ok(ControlFlow::Continue(()))
                },
            )?;
            self.range_rows.push((scanned, rows));
        }
        Ok(())
    }

    /// Adds the results to `overlay`, pinned until `sequence`, and returns the number of keys.
    pub fn insert_rows(self, overlay: &mut Overlay, sequence: u64) -> usize {
        let mut key_count = self.keys.len();
        for ((key, _), row) in self.keys.iter().zip(self.key_rows) {
            overlay.insert_fetched_row(key, row, sequence);
        }
        for (range, rows) in self.range_rows {
            key_count += rows.len();
            overlay.insert_fetched_range(range, rows, sequence);
        }
        key_count
    }
}
