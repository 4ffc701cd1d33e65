//! A scan of the live rows of `Table::Data` whose work does not grow with the tombstones and expired rows.
//!
//! A scan that meets no long run of those never touches the [`GapIndex`]. Otherwise it skips the known gaps, passes
//! one slice of the others, and records what it has passed for the next scan.

use std::cell::Cell;
use std::ops::ControlFlow::{Break, Continue};

use parking_lot::MutexGuard;

use crate::gap_index::{GapIndex, Gaps, OwnedRange, ScanState};
use crate::{Direction, ReadError, ReadMode, ScanVisitor};

/// An expired row counts as one more for each multiple of this size.
const BYTES_PER_ROW: usize = 512;
/// The store iterators that a `CachedOnly` scan creates at most.
const MAX_CACHED_SEEK_COUNT: usize = 6;
/// The expired rows that the `CachedOnly` scans of one task pass, in units of [`ScanLimits::run_row_count`].
const MAX_CACHED_RUN_COUNT: usize = 8;

/// The arguments of [`StoreSnapshot::scan_live_rows`](crate::StoreSnapshot::scan_live_rows).
#[derive(Clone, Copy)]
pub struct LiveScan<'a> {
    /// The inclusive lower bound.
    pub start: &'a [u8],
    /// The exclusive upper bound.
    pub end: &'a [u8],
    /// The order of the rows.
    pub direction: Direction,
    /// A `CachedOnly` scan also fails with [`ReadError::NotCached`] instead of passing a long run.
    pub mode: ReadMode,
    /// A row whose deadline is at or before this time is expired.
    pub time_ms: u64,
    /// Returns the deadline in a stored value. All scans of a store must pass the same function.
    pub get_deadline_ms: fn(&[u8]) -> Option<u64>,
    /// The slices after which the scans that share `passed_row_count` are interrupted; at least 1.
    pub slice_count: usize,
    /// The work of the caller's earlier scans. The scan adds its own.
    pub passed_row_count: &'a Cell<usize>,
}

/// The end of a [`LiveScan`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ScanEnd {
    /// The range ended, or the visitor broke.
    Finished,
    /// The scan used its slices. The key is the bound between the scanned part and the remainder.
    Interrupted(Vec<u8>),
}

/// The sizes by which a store divides the work of a [`LiveScan`].
#[derive(Debug, Clone, Copy)]
pub struct ScanLimits {
    /// The consecutive tombstones, or expired rows, above which a run becomes a gap.
    pub run_row_count: usize,
    /// The expired rows of one slice.
    pub slice_row_count: usize,
}

impl Default for ScanLimits {
    fn default() -> Self {
        Self { run_row_count: 128, slice_row_count: 16_384 }
    }
}

/// Scans `Table::Data` from the first key to the second, in the direction and mode of the [`LiveScan`]. Given a
/// count, it fails with [`ReadError::NotCached`] at a run of more tombstones.
pub type StoreScan<'a> =
    dyn Fn(&[u8], &[u8], Option<usize>, &mut ScanVisitor<'_>) -> Result<(), ReadError> + 'a;

/// What a snapshot provides to execute a [`LiveScan`].
pub struct LiveScanner<'a> {
    /// The request.
    pub scan: LiveScan<'a>,
    /// The gaps of the store.
    pub index: &'a GapIndex,
    /// The version of the snapshot.
    pub version: u64,
    /// The limits of the store.
    pub limits: ScanLimits,
    /// Reads the snapshot.
    pub scan_store: &'a StoreScan<'a>,
}

/// The reason that the scan of a segment between two gaps ended.
#[derive(PartialEq)]
enum Stop {
    VisitorBroke,
    SegmentEnded,
    LongRun,
}

impl LiveScanner<'_> {
    /// Visits the live rows until `visitor` breaks.
    pub fn visit_rows(&self, visitor: &mut ScanVisitor<'_>) -> Result<ScanEnd, ReadError> {
        let LiveScan { direction, mode, time_ms, .. } = self.scan;
        let state = ScanState { version: self.version, time_ms };
        let mut remainder = self.scan.start.to_vec()..self.scan.end.to_vec();
        let (mut uses_index, mut has_live_row) = (false, false);
        for seek_count in 0.. {
            let mut next_gap = None;
            if uses_index {
                let mut gaps = self.lock_gaps()?;
                // Fragments between live rows are usually empty, and each would cost a seek.
                uses_index = !(gaps.skip_gaps(&mut remainder, direction, state) && has_live_row);
                next_gap = gaps.find_gap(&remainder, direction, state).filter(|_| uses_index);
            }
            if remainder.is_empty() {
                break;
            }
            if mode == ReadMode::CachedOnly && seek_count == MAX_CACHED_SEEK_COUNT {
                return Err(ReadError::NotCached);
            }
            let build_segment = |remainder: &OwnedRange| match (&next_gap, direction) {
                (None, _) => remainder.clone(),
                (Some(gap), Direction::Forward) => remainder.start.clone()..gap.start.clone(),
                (Some(gap), Direction::Reverse) => gap.end.clone()..remainder.end.clone(),
            };
            has_live_row = false;
            let segment = build_segment(&remainder);
            let (stop, deadline_ms) = self.scan_segment(&segment, &mut |key, value| {
                has_live_row = true;
                self.advance_past_key(&mut remainder, key);
                visitor(key, value)
            })?;
            match stop {
                Stop::VisitorBroke => break,
                Stop::SegmentEnded if next_gap.is_none() => break,
                Stop::SegmentEnded => {
                    if !has_live_row {
                        self.add_gap(&segment, deadline_ms)?;
                    }
                    self.advance_past_range(&mut remainder, segment);
                }
                Stop::LongRun if !uses_index => (uses_index, has_live_row) = (true, false),
                Stop::LongRun if mode == ReadMode::CachedOnly => return Err(ReadError::NotCached),
                Stop::LongRun => {
                    has_live_row = false;
                    if let Some(end) = self.pass_run(build_segment(&remainder), &mut remainder, visitor)? {
                        return Ok(end);
                    }
                }
            }
        }
        Ok(ScanEnd::Finished)
    }

    /// Visits the live rows of `segment` up to the first long run. Also returns the latest passed deadline.
    fn scan_segment(
        &self,
        segment: &OwnedRange,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<(Stop, u64), ReadError> {
        let (max_row_count, passed_row_count) = (self.limits.run_row_count, self.scan.passed_row_count);
        let (mut stop, mut run_row_count, mut latest_deadline_ms) = (Stop::SegmentEnded, 0, 0);
        let result =
            (self.scan_store)(&segment.start, &segment.end, Some(max_row_count), &mut |key, value| {
                let Some(deadline_ms) = self.get_passed_deadline_ms(value) else {
                    run_row_count = 0;
                    return visitor(key, value).map_break(|()| stop = Stop::VisitorBroke);
                };
                latest_deadline_ms = deadline_ms.max(latest_deadline_ms);
                run_row_count += count_rows(value);
                // Short runs leave no gap, so a repeated blocking scan would be interrupted at the same key.
                let is_exhausted = self.scan.mode == ReadMode::CachedOnly && {
                    passed_row_count.update(|count| count + count_rows(value));
                    passed_row_count.get() > MAX_CACHED_RUN_COUNT * max_row_count
                };
                if run_row_count > max_row_count || is_exhausted {
                    stop = Stop::LongRun;
                    return Break(());
                }
                Continue(())
            });
        match result {
            Err(ReadError::NotCached) => Ok((Stop::LongRun, latest_deadline_ms)),
            result => result.map(|()| (stop, latest_deadline_ms)),
        }
    }

    /// Records the run at the near end of `segment` as a gap, and visits the live row after it. Returns `None` if
    /// the scan continues.
    fn pass_run(
        &self,
        segment: OwnedRange,
        remainder: &mut OwnedRange,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<Option<ScanEnd>, ReadError> {
        let LiveScan { direction, slice_count, passed_row_count, .. } = self.scan;
        let (mut gap, mut latest_deadline_ms, mut end) = (segment.clone(), None, None);
        self.advance_past_range(remainder, segment.clone());
        (self.scan_store)(&segment.start, &segment.end, None, &mut |key, value| {
            let deadline_ms = self.get_passed_deadline_ms(value);
            let is_exhausted = latest_deadline_ms.is_some()
                && passed_row_count.get() >= slice_count * self.limits.slice_row_count;
            if deadline_ms.is_some() && !is_exhausted {
                latest_deadline_ms = latest_deadline_ms.max(deadline_ms);
                passed_row_count.update(|count| count + count_rows(value));
                return Continue(());
            }
            let bound = if direction == Direction::Forward { &mut gap.end } else { &mut gap.start };
            *bound = if direction == Direction::Forward { key.to_vec() } else { [key, &[0]].concat() };
            end = match deadline_ms {
                Some(_) => Some(ScanEnd::Interrupted(bound.clone())),
                None => visitor(key, value).is_break().then_some(ScanEnd::Finished),
            };
            self.advance_past_key(remainder, key);
            Break(())
        })?;
        self.add_gap(&gap, latest_deadline_ms.unwrap_or(0))?;
        Ok(end)
    }

    fn get_passed_deadline_ms(&self, value: &[u8]) -> Option<u64> {
        (self.scan.get_deadline_ms)(value).filter(|deadline_ms| *deadline_ms <= self.scan.time_ms)
    }

    fn add_gap(&self, range: &OwnedRange, latest_deadline_ms: u64) -> Result<(), ReadError> {
        self.lock_gaps()?.add_gap(range, ScanState { version: self.version, time_ms: latest_deadline_ms });
        Ok(())
    }

    /// An event loop does not wait for the lock.
    fn lock_gaps(&self) -> Result<MutexGuard<'_, Gaps>, ReadError> {
        match self.scan.mode {
            ReadMode::CachedOnly => self.index.0.try_lock().ok_or(ReadError::NotCached),
            ReadMode::Blocking | ReadMode::Bulk => Ok(self.index.0.lock()),
        }
    }

    fn advance_past_key(&self, remainder: &mut OwnedRange, key: &[u8]) {
        match self.scan.direction {
            Direction::Forward => {
                key.clone_into(&mut remainder.start);
                remainder.start.push(0);
            }
            Direction::Reverse => key.clone_into(&mut remainder.end),
        }
    }

    fn advance_past_range(&self, remainder: &mut OwnedRange, passed: OwnedRange) {
        match self.scan.direction {
            Direction::Forward => remainder.start = passed.end,
            Direction::Reverse => remainder.end = passed.start,
        }
    }
}

fn count_rows(value: &[u8]) -> usize {
    1 + value.len() / BYTES_PER_ROW
}
