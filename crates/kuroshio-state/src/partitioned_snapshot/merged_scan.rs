//! A scan of the active buffer, the frozen buffer and the base, in which the newest record of each key counts.
//!
//! It advances by *segments*: a hole of the map, a fetched page, or a [hidden range](super::hidden_ranges). The store's own
//! live scan cannot read a buffer outside hidden ranges, because an expired row there still hides the older ones.

use std::collections::VecDeque;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_proto::{CheckpointId, Key, KeyRange};
use kuroshio_storage::{Direction, LiveScan, ReadError, ReadMode, ScanEnd, ScanVisitor};

use super::fetched_base::{Page, begins_within};
use super::{DATABASE_PREFIX_BYTES, PartitionedSnapshot, Version};
use crate::format::buffers::{MARKER, Slot};
use crate::format::layout::{Section, StoreKey};

/// The records that a cursor first reads. It then doubles their number.
const MIN_CHUNK_LENGTH: usize = 16;
/// The size after which a chunk ends.
const MAX_CHUNK_BYTES: usize = 256 << 10;
/// The markers and expired rows that a scan passes on an event loop.
const MAX_CACHED_PASS_COUNT: usize = 512;
/// The markers and expired rows of one slice of a live scan.
const SLICE_PASS_COUNT: usize = 16_384;
/// The passed records from which a range between two visible rows is remembered.
const MIN_HIDDEN_COUNT: usize = 32;

/// The end of the scan, or the bound from which it continues.
type Step = ControlFlow<ScanEnd, Key>;

/// Removes the keys up to `key` in `direction` from `range`.
fn advance_past_key(range: &mut KeyRange, key: &Key, direction: Direction) {
    match direction {
        Direction::Forward => range.start = key.get_successor(),
        Direction::Reverse => range.end = key.clone(),
    }
}

/// Reads one segment of one buffer in chunks.
struct Cursor {
    slot: Slot,
    /// It is empty once the last chunk is read.
    unread: KeyRange,
    records: VecDeque<(Key, Bytes)>,
    chunk_length: usize,
}

/// The scanned keys since the last visited record. For a live scan, only those of the lower layers end a run.
#[derive(Default)]
struct HiddenRun {
    last_visible_key: Option<Key>,
    passed_count: usize,
    /// The time from which the passed rows of the lower layers are expired.
    min_time_ms: u64,
}

/// The frozen buffer and the base within one segment.
#[derive(Clone, Copy)]
enum LowerLayers<'a> {
    Hidden,
    /// There is no page in a hole of the map, or where the frozen buffer hides the base.
    Visible(Option<&'a Arc<Page>>),
}

pub(super) struct MergedScan<'a, 'b> {
    snapshot: &'a PartitionedSnapshot,
    section: Section,
    version: Version,
    direction: Direction,
    mode: ReadMode,
    visitor: &'a mut ScanVisitor<'b>,
    /// The keys of the base after the finished segments.
    remainder: KeyRange,
    /// The store key of the last visited record.
    store_key: StoreKey,
    passed_count: usize,
    /// The latest deadline among the rows of the base that the scan has skipped without a fetch.
    skipped_deadline_ms: u64,
    run: HiddenRun,
}

impl<'a, 'b> MergedScan<'a, 'b> {
    pub fn new(
        snapshot: &'a PartitionedSnapshot,
        (section, version): (Section, Version),
        (start, end): (&[u8], &[u8]),
        direction: Direction,
        mode: ReadMode,
        visitor: &'a mut ScanVisitor<'b>,
    ) -> Self {
        let store_key = StoreKey::from_slice(&start[..DATABASE_PREFIX_BYTES]);
        let [start, end] = [start, end].map(|key| Key::copy_from_slice(&key[DATABASE_PREFIX_BYTES..]));
        let (remainder, run) = (KeyRange { start, end }, HiddenRun::default());
        Self {
            snapshot,
            section,
            version,
            direction,
            mode,
            visitor,
            remainder,
            store_key,
            passed_count: 0,
            skipped_deadline_ms: 0,
            run,
        }
    }

    /// Visits the records until the visitor breaks. With `live`, it omits expired rows, and may be interrupted.
    pub fn visit_records(mut self, live: Option<LiveScan<'_>>) -> Result<ScanEnd, ReadError> {
        let layout = self.version.layout;
        while !self.remainder.is_empty() {
            let flow = if let Some(segment) = self.find_empty_part().filter(|_| live.is_none()) {
                Continue(self.get_far_bound(&segment))
            } else if let Some((segment, _)) =
                self.find_hidden_part(layout.get_latest_id(), &self.remainder, live)
            {
                match live {
                    Some(scan) => self.visit_hidden_segment(&segment, scan)?,
                    None => self.merge_segment(&segment, LowerLayers::Hidden, None)?,
                }
            } else if let Some((segment, time_ms)) =
                self.find_hidden_part(layout.base_id, &self.remainder, live)
            {
                self.skipped_deadline_ms = self.skipped_deadline_ms.max(time_ms);
                self.merge_segment(&segment, LowerLayers::Visible(None), live)?
            } else {
                let (segment, page) = self.find_segment()?;
                self.merge_segment(&segment, LowerLayers::Visible(page.as_ref()), live)?
            };
            match flow {
                Break(end) => return Ok(end),
                Continue(bound) => self.remainder = self.split_remainder(bound).1,
            }
        }
        Ok(ScanEnd::Finished)
    }

    /// Returns the parts of the remainder that the scan meets before and after `bound`.
    fn split_remainder(&self, bound: Key) -> (KeyRange, KeyRange) {
        let KeyRange { start, end } = self.remainder.clone();
        let (lower, upper) = (KeyRange { start, end: bound.clone() }, KeyRange { start: bound, end });
        if self.direction == Direction::Forward { (lower, upper) } else { (upper, lower) }
    }

    /// Returns the bound at which the scan leaves `segment`.
    fn get_far_bound(&self, segment: &KeyRange) -> Key {
        (if self.direction == Direction::Forward { &segment.end } else { &segment.start }).clone()
    }

    /// Returns the bounds that the scan meets directly before and after `key`.
    fn build_bounds(&self, key: &Key) -> (Key, Key) {
        if self.direction == Direction::Forward {
            (key.clone(), key.get_successor())
        } else {
            (key.get_successor(), key.clone())
        }
    }

    fn find_empty_part(&self) -> Option<KeyRange> {
        let state = (self.version.layout.get_latest_id(), &self.version, 0);
        self.snapshot
            .empty_ranges
            .lock()
            .find_part(state, &self.remainder, self.direction)
            .map(|(part, _)| part)
    }

    /// Returns the first part of `range` if the buffers hide the state of `checkpoint_id` there.
    fn find_hidden_part(
        &self,
        checkpoint_id: CheckpointId,
        range: &KeyRange,
        live: Option<LiveScan<'_>>,
    ) -> Option<(KeyRange, u64)> {
        let state = (checkpoint_id, &self.version, live.map_or(0, |scan| scan.time_ms));
        [&self.snapshot.hidden_ranges, &self.snapshot.cache.hidden_ranges]
            .into_iter()
            .find_map(|ranges| ranges.lock().find_part(state, range, self.direction))
    }

    fn visit_hidden_segment(&mut self, segment: &KeyRange, scan: LiveScan<'_>) -> Result<Step, ReadError> {
        let (snapshot, mut flow) = (self.snapshot, Continue(()));
        let [start, end] = self.build_slot_bounds(self.version.layout.active_slot, segment);
        let end = snapshot.local.scan_live_rows(
            LiveScan { start: &start, end: &end, ..scan },
            &mut |key, row| {
                flow = self.visit_record(&key[DATABASE_PREFIX_BYTES + 1..], row);
                flow
            },
        )?;
        Ok(match end {
            ScanEnd::Finished if flow.is_break() => Break(ScanEnd::Finished),
            ScanEnd::Finished => Continue(self.get_far_bound(segment)),
            ScanEnd::Interrupted(mut bound) => {
                bound[DATABASE_PREFIX_BYTES] = self.section as u8;
                Break(ScanEnd::Interrupted(bound))
            }
        })
    }

    /// Returns the next segment with the page that covers it, or without one if it lies in no partition.
    fn find_segment(&self) -> Result<(KeyRange, Option<Arc<Page>>), ReadError> {
        let (remainder, is_forward) = (&self.remainder, self.direction == Direction::Forward);
        let map = self.snapshot.load_map(&self.version.layout, self.mode)?;
        let partitions = map.find_partitions(&remainder.start, &remainder.end);
        let Some(partition) = (if is_forward { partitions.first() } else { partitions.last() }) else {
            return Ok((remainder.clone(), None));
        };
        let part = partition.range.intersect_range(remainder).expect("the partition intersects the range");
        if !begins_within(remainder, &part, self.direction) {
            let (start, end) =
                if is_forward { (&remainder.start, &part.start) } else { (&part.end, &remainder.end) };
            return Ok((KeyRange { start: start.clone(), end: end.clone() }, None));
        }
        let mut base = self.snapshot.base.lock();
        let find_shared_page =
            || self.snapshot.cache.pages.lock().find_page(&self.version.layout, &part, self.direction);
        if let Some(page) = base.find_page(&part, self.direction).or_else(find_shared_page) {
            return Ok((page.range.intersect_range(&part).expect("the page begins the part"), Some(page)));
        }
        let index = map.find_partition_index(&part.start).expect("the part lies in a partition");
        base.request_range(part, self.direction, index);
        Err(ReadError::NeedsBase)
    }

    fn merge_segment(
        &mut self,
        segment: &KeyRange,
        lower: LowerLayers<'_>,
        live: Option<LiveScan<'_>>,
    ) -> Result<Step, ReadError> {
        let (layout, is_forward) = (self.version.layout, self.direction == Direction::Forward);
        let build_cursor = |slot| Cursor {
            slot,
            unread: segment.clone(),
            records: VecDeque::new(),
            chunk_length: MIN_CHUNK_LENGTH,
        };
        let (mut frozen, page) = match lower {
            LowerLayers::Visible(page) => (layout.get_frozen_slot().map(build_cursor), page),
            LowerLayers::Hidden => (None, None),
        };
        let (mut active, mut unshared_page) = (build_cursor(layout.active_slot), page);
        let records = page.map_or(&[][..], |page| &page.records);
        let [start_index, end_index] =
            [&segment.start, &segment.end].map(|bound| records.partition_point(|(key, _)| key < bound));
        let mut base_records = records[start_index..end_index].iter();
        let mut base =
            std::iter::from_fn(|| if is_forward { base_records.next() } else { base_records.next_back() })
                .peekable();
        loop {
            [Some(&mut active), frozen.as_mut()]
                .into_iter()
                .flatten()
                .try_for_each(|cursor| self.fill_cursor(cursor))?;
            let heads = [
                active.records.front(),
                frozen.as_ref().and_then(|cursor| cursor.records.front()),
                base.peek().copied(),
            ];
            let keys = heads.into_iter().flatten().map(|(key, _)| key);
            let Some(key) = (if is_forward { keys.min() } else { keys.max() }).cloned() else { break };
            let pop_record =
                |cursor: &mut Cursor| Some(cursor.records.pop_front_if(|record| record.0 == key)?.1);
            let (active_value, frozen_value) =
                (pop_record(&mut active), frozen.as_mut().and_then(pop_record));
            let base_value = base.next_if(|record| record.0 == key).map(|record| &record.1);
            let value =
                active_value.as_ref().or(frozen_value.as_ref()).or(base_value).expect("a layer has the key");

            let deadline_ms = live
                .and_then(|scan| (scan.get_deadline_ms)(value).filter(|&time_ms| time_ms <= scan.time_ms));
            if value != MARKER && deadline_ms.is_none() {
                let flow = self.visit_record(&key[1..], value);
                let ends_run = live.is_none() || active_value.is_none() || flow.is_break();
                if ends_run && self.is_run_valuable(page.is_some() && self.run.passed_count > 0) {
                    self.record_run(self.build_bounds(&key).0, live);
                }
                if flow.is_break() {
                    return Ok(Break(ScanEnd::Finished));
                }
                if ends_run {
                    self.run = HiddenRun { last_visible_key: Some(key), ..HiddenRun::default() };
                }
                continue;
            }
            (self.passed_count, self.run.passed_count) = (self.passed_count + 1, self.run.passed_count + 1);
            if self.mode == ReadMode::CachedOnly && self.passed_count > MAX_CACHED_PASS_COUNT {
                return Err(ReadError::NotCached);
            }
            if let Some(page) = unshared_page.take_if(|_| base_value.is_some()) {
                self.snapshot.cache.pages.lock().insert_page(&layout, page);
            }
            if let Some(deadline_ms) = deadline_ms.filter(|_| active_value.is_none() && value != MARKER) {
                // A scan that includes expired rows has the time 0.
                self.run.min_time_ms = self.run.min_time_ms.max(deadline_ms).max(1);
            }
            // A short run is not remembered, so it must not interrupt the scan: a repetition would end at the same key.
            if self.run.passed_count.is_multiple_of(MIN_HIDDEN_COUNT)
                && let LowerLayers::Visible(_) = lower
                && let Some(step) = self.try_end_segment(&key, live)
            {
                return Ok(step);
            }
        }
        if self.is_run_valuable(page.is_some()) {
            self.record_run(self.get_far_bound(segment), live);
        }
        Ok(Continue(self.get_far_bound(segment)))
    }

    /// Counts the last passed records of a long run. Ends the segment after `key` if the slices of a `live` scan are used, or
    /// if a hidden range follows.
    fn try_end_segment(&mut self, key: &Key, live: Option<LiveScan<'_>>) -> Option<Step> {
        let is_exhausted = live.is_some_and(|scan| {
            scan.passed_row_count.update(|count| count + MIN_HIDDEN_COUNT);
            scan.passed_row_count.get() >= scan.slice_count * SLICE_PASS_COUNT
        });
        let (_, bound) = self.build_bounds(key);
        let (_, later) = self.split_remainder(bound.clone());
        if later.is_empty()
            || !(is_exhausted
                || self.find_hidden_part(self.version.layout.get_latest_id(), &later, live).is_some())
        {
            return None;
        }
        self.record_run(bound.clone(), live);
        Some(match is_exhausted {
            true => Break(ScanEnd::Interrupted([&self.store_key[..DATABASE_PREFIX_BYTES], &bound].concat())),
            false => Continue(bound),
        })
    }

    /// A run is worth its memory if it is long, or if it begins the scan and `saves_fetch`.
    fn is_run_valuable(&self, saves_fetch: bool) -> bool {
        self.run.passed_count >= MIN_HIDDEN_COUNT || (saves_fetch && self.run.last_visible_key.is_none())
    }

    /// Remembers the part of the run that lies in the current segment before `bound`.
    fn record_run(&self, bound: Key, live: Option<LiveScan<'_>>) {
        let (passed, _) = self.split_remainder(bound);
        let mut range = passed.clone();
        self.run.last_visible_key.iter().for_each(|key| advance_past_key(&mut range, key, self.direction));
        if let Some(range) = range.intersect_range(&passed) {
            let own_ranges =
                if live.is_some() { &self.snapshot.hidden_ranges } else { &self.snapshot.empty_ranges };
            for ranges in [own_ranges, &self.snapshot.cache.hidden_ranges] {
                ranges.lock().add_range(
                    &self.version,
                    self.run.min_time_ms.max(self.skipped_deadline_ms),
                    range.clone(),
                );
            }
        }
    }

    fn visit_record(&mut self, suffix: &[u8], value: &[u8]) -> ControlFlow<()> {
        self.store_key.truncate(DATABASE_PREFIX_BYTES);
        self.store_key.push(self.section as u8);
        self.store_key.extend_from_slice(suffix);
        (self.visitor)(&self.store_key, value)
    }

    fn build_slot_bounds(&self, slot: Slot, range: &KeyRange) -> [StoreKey; 2] {
        [&range.start, &range.end].map(|bound| self.snapshot.build_slot_key(slot, self.section, bound))
    }

    /// Reads the next chunk, if `cursor` has no record left.
    fn fill_cursor(&self, cursor: &mut Cursor) -> Result<(), ReadError> {
        if !cursor.records.is_empty() || cursor.unread.is_empty() {
            return Ok(());
        }
        let [start, end] = self.build_slot_bounds(cursor.slot, &cursor.unread);
        let (mut size_bytes, mut is_full) = (0, false);
        self.snapshot.local.scan_range(
            self.section.get_table(),
            &start,
            &end,
            self.direction,
            self.mode,
            &mut |key, value| {
                let base_key = self.section.build_base_key(&key[DATABASE_PREFIX_BYTES + 1..]);
                cursor.records.push_back((base_key, Bytes::copy_from_slice(value)));
                size_bytes += key.len() + value.len();
                is_full = cursor.records.len() == cursor.chunk_length || size_bytes >= MAX_CHUNK_BYTES;
                if is_full { Break(()) } else { Continue(()) }
            },
        )?;
        match cursor.records.back().filter(|_| is_full) {
            Some((key, _)) => advance_past_key(&mut cursor.unread, key, self.direction),
            None => cursor.unread.end = Key::default(),
        }
        cursor.chunk_length = cursor.chunk_length.saturating_mul(2);
        Ok(())
    }
}
