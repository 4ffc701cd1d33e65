//! Remembers the key ranges of [`Table::Data`] that hold only tombstones and expired rows, so that a scan skips
//! what an earlier scan has passed.
//!
//! A version is a number that orders the states of the store. Invariant: a gap has no live row in any state from
//! its version on. A write cuts its keys out of the gaps before it becomes visible, and a new gap is cut by the
//! writes that followed the snapshot in which it was found. The index is a cache: losing a gap costs only time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;

use parking_lot::{Mutex, MutexGuard};

use crate::{Direction, Table, WriteBatch, WriteOperation};

/// The memory of the gaps, and separately that of the recently written keys.
const MAX_MEMORY_BYTES: usize = 4 << 20;
const ELEMENT_OVERHEAD_BYTES: usize = 160;
/// A write with more keys in one gap removes everything between the first and the last of them.
const MAX_CUT_COUNT: usize = 16;
/// A merged gap is useless to a snapshot that is older than its newest part. So a scan that skips twice this many
/// adjacent gaps merges only the first half, which for a queue are the oldest.
const MERGED_GAP_COUNT: usize = 32;

pub(crate) type OwnedRange = Range<Vec<u8>>;

/// A state of the store, and a time at which the deadlines of its rows are judged.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct ScanState {
    pub version: u64,
    pub time_ms: u64,
}

#[derive(Debug, Clone)]
struct Gap {
    end: Vec<u8>,
    /// The gap holds for scans whose version and time are at least these.
    valid_from: ScanState,
    last_use_number: u64,
    /// Whether it is the remainder of a larger gap, and so may be too short to be worth a seek.
    is_fragment: bool,
}

/// The keys that one write batch puts, in order.
#[derive(Debug, Default)]
struct WrittenKeys {
    write_number: u64,
    /// Every snapshot of at least this version includes the write. `u64::MAX` until the write has completed.
    version: u64,
    buffer: Vec<u8>,
    key_ranges: Vec<Range<usize>>,
}

impl WrittenKeys {
    fn from_batch(batch: &WriteBatch) -> Self {
        let (mut buffer, mut key_ranges) = (Vec::new(), Vec::new());
        for operation in batch.iter_operations() {
            if let (Table::Data, WriteOperation::Put(key, _)) = operation {
                key_ranges.push(buffer.len()..buffer.len() + key.len());
                buffer.extend_from_slice(key);
            }
        }
        key_ranges.sort_by_key(|range| &buffer[range.clone()]);
        Self { write_number: 0, version: u64::MAX, buffer, key_ranges }
    }

    fn get_key(&self, index: usize) -> &[u8] {
        &self.buffer[self.key_ranges[index].clone()]
    }

    fn count_keys_before(&self, key: &[u8]) -> usize {
        self.key_ranges.partition_point(|range| &self.buffer[range.clone()] < key)
    }

    fn get_memory_bytes(&self) -> usize {
        ELEMENT_OVERHEAD_BYTES + self.buffer.len() + size_of_val(&self.key_ranges[..])
    }
}

/// The gaps of one store.
#[derive(Debug, Default)]
pub struct GapIndex(pub(crate) Mutex<Gaps>);

impl GapIndex {
    /// Calls `apply_batch`, which makes `batch` visible and returns a version whose snapshots include it.
    pub fn track_write<E>(
        &self,
        batch: &WriteBatch,
        apply_batch: impl FnOnce() -> Result<u64, E>,
    ) -> Result<(), E> {
        let keys = WrittenKeys::from_batch(batch);
        if keys.key_ranges.is_empty() {
            return apply_batch().map(drop);
        }
        let write_number = self.0.lock().begin_write(keys);
        let result = apply_batch();
        self.0.lock().finish_write(write_number, *result.as_ref().unwrap_or(&0));
        result.map(drop)
    }

    /// Like [`Self::track_write`], for rows anywhere from `first_key` through `last_key`. The version must be new.
    pub fn track_ingestion<E>(
        &self,
        first_key: &[u8],
        last_key: &[u8],
        ingest_rows: impl FnOnce() -> Result<u64, E>,
    ) -> Result<(), E> {
        let mut gaps = self.0.lock();
        gaps.ingestion_count += 1;
        gaps.cut_range(first_key, &build_successor(last_key));
        let result = MutexGuard::unlocked(&mut gaps, ingest_rows);
        gaps.ingestion_count -= 1;
        gaps.min_version = gaps.min_version.max(result?);
        Ok(())
    }
}

#[derive(Debug, Default)]
pub(crate) struct Gaps {
    /// By start key. They may touch, and do not overlap.
    gaps: BTreeMap<Vec<u8>, Gap>,
    gap_bytes: usize,
    use_count: u64,
    /// Holds every write that a snapshot of `min_version` may lack.
    writes: VecDeque<WrittenKeys>,
    write_bytes: usize,
    write_count: u64,
    min_version: u64,
    /// The running ingestions, during which no gap is added.
    ingestion_count: usize,
}

impl Gaps {
    /// Moves the near end of `range` past the gaps there, and returns whether the last one was a fragment.
    pub fn skip_gaps(&mut self, range: &mut OwnedRange, direction: Direction, state: ScanState) -> bool {
        self.use_count += 1;
        let (mut starts, mut is_fragment) = (Vec::new(), false);
        while let Some(found) = self.find_gap(range, direction, state) {
            match direction {
                Direction::Forward if found.start <= range.start => range.start = found.end,
                Direction::Reverse if found.end >= range.end => range.end.clone_from(&found.start),
                _ => break,
            }
            let gap = self.gaps.get_mut(&found.start).expect("the gap was just found");
            (gap.last_use_number, is_fragment) = (self.use_count, gap.is_fragment);
            starts.push(found.start);
        }
        if starts.len() >= 2 * MERGED_GAP_COUNT {
            starts.truncate(starts.len() - MERGED_GAP_COUNT);
            self.merge_gaps(starts);
        }
        is_fragment
    }

    /// Returns the first gap in `direction` that overlaps `range` and holds in `state`.
    pub fn find_gap(&self, range: &OwnedRange, direction: Direction, state: ScanState) -> Option<OwnedRange> {
        if range.is_empty() {
            return None;
        }
        let mut gaps = self.iter_overlapping(&range.start, &range.end).filter(|(_, gap)| {
            gap.valid_from.version <= state.version && gap.valid_from.time_ms <= state.time_ms
        });
        let (start, gap) = if direction == Direction::Forward { gaps.next() } else { gaps.next_back() }?;
        Some(start.clone()..gap.end.clone())
    }

    /// Records that `range` has no live row in `valid_from`.
    pub fn add_gap(&mut self, range: &OwnedRange, valid_from: ScanState) {
        if range.is_empty() || valid_from.version < self.min_version || self.ingestion_count > 0 {
            return;
        }
        self.use_count += 1;
        self.cut_range(&range.start, &range.end);
        let gap =
            Gap { end: range.end.clone(), valid_from, last_use_number: self.use_count, is_fragment: false };
        self.insert_gap(range.start.clone(), gap);
        let writes = std::mem::take(&mut self.writes);
        for keys in writes.iter().filter(|keys| keys.version > valid_from.version) {
            self.cut_keys(keys, keys.count_keys_before(&range.start)..keys.count_keys_before(&range.end));
        }
        self.writes = writes;
        self.evict_gaps();
    }

    fn begin_write(&mut self, mut keys: WrittenKeys) -> u64 {
        let key_count = keys.key_ranges.len();
        let (mut index, end) = (0, build_successor(keys.get_key(key_count - 1)));
        while index < key_count {
            let Some((start, gap)) = self.iter_overlapping(keys.get_key(index), &end).next() else { break };
            let indexes = keys.count_keys_before(start)..keys.count_keys_before(&gap.end);
            index = indexes.end;
            self.cut_keys(&keys, indexes);
        }
        self.evict_gaps();
        self.write_count += 1;
        keys.write_number = self.write_count;
        self.write_bytes += keys.get_memory_bytes();
        self.writes.push_back(keys);
        self.write_count
    }

    fn finish_write(&mut self, write_number: u64, version: u64) {
        let index = (write_number - self.writes[0].write_number) as usize;
        self.writes[index].version = version;
        while self.write_bytes > MAX_MEMORY_BYTES
            && let Some(keys) = self.writes.pop_front_if(|keys| keys.version != u64::MAX)
        {
            self.write_bytes -= keys.get_memory_bytes();
            self.min_version = self.min_version.max(keys.version);
        }
    }

    fn cut_keys(&mut self, keys: &WrittenKeys, indexes: Range<usize>) {
        if indexes.len() > MAX_CUT_COUNT {
            self.cut_range(keys.get_key(indexes.start), &build_successor(keys.get_key(indexes.end - 1)));
        } else {
            indexes
                .map(|index| keys.get_key(index))
                .for_each(|key| self.cut_range(key, &build_successor(key)));
        }
    }

    fn cut_range(&mut self, start: &[u8], end: &[u8]) {
        let gap_starts: Vec<_> = self.iter_overlapping(start, end).map(|(start, _)| start.clone()).collect();
        for gap_start in gap_starts {
            let gap = Gap { is_fragment: true, ..self.remove_gap(&gap_start) };
            self.insert_gap(gap_start, Gap { end: start.to_vec(), ..gap });
            self.insert_gap(end.to_vec(), gap);
        }
    }

    fn merge_gaps(&mut self, mut starts: Vec<Vec<u8>>) {
        starts.sort();
        let mut merged = self.remove_gap(&starts[0]);
        for start in &starts[1..] {
            let Gap { end, valid_from, .. } = self.remove_gap(start);
            merged.end = end;
            merged.valid_from.version = merged.valid_from.version.max(valid_from.version);
            merged.valid_from.time_ms = merged.valid_from.time_ms.max(valid_from.time_ms);
        }
        self.insert_gap(starts.swap_remove(0), merged);
    }

    /// Removes the least recently used half of the gaps if they exceed their memory.
    fn evict_gaps(&mut self) {
        while self.gap_bytes > MAX_MEMORY_BYTES {
            let mut use_numbers: Vec<u64> = self.gaps.values().map(|gap| gap.last_use_number).collect();
            let median_number = *use_numbers.select_nth_unstable((self.gaps.len() - 1) / 2).1;
            for (start, gap) in self.gaps.extract_if(.., |_, gap| gap.last_use_number <= median_number) {
                self.gap_bytes -= ELEMENT_OVERHEAD_BYTES + start.len() + gap.end.len();
            }
        }
    }

    /// Requires `start < end`.
    fn iter_overlapping(
        &self,
        start: &[u8],
        end: &[u8],
    ) -> std::collections::btree_map::Range<'_, Vec<u8>, Gap> {
        let previous = self.gaps.range::<[u8], _>((Unbounded, Included(start))).next_back();
        let start = previous.filter(|(_, gap)| &gap.end[..] > start).map_or(start, |(start, _)| start);
        self.gaps.range::<[u8], _>((Included(start), Excluded(end)))
    }

    fn insert_gap(&mut self, start: Vec<u8>, gap: Gap) {
        if start < gap.end {
            self.gap_bytes += ELEMENT_OVERHEAD_BYTES + start.len() + gap.end.len();
            self.gaps.insert(start, gap);
        }
    }

    fn remove_gap(&mut self, start: &[u8]) -> Gap {
        let gap = self.gaps.remove(start).expect("start is that of a gap");
        self.gap_bytes -= ELEMENT_OVERHEAD_BYTES + start.len() + gap.end.len();
        gap
    }
}

fn build_successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put_key(index: &GapIndex, key: &[u8], version: u64, during_write: impl FnOnce()) {
        let mut batch = WriteBatch::default();
        batch.put_key(Table::Data, key, b"");
        let apply_batch = || {
            during_write();
            Ok::<_, ()>(version)
        };
        index.track_write(&batch, apply_batch).unwrap();
    }

    fn is_in_gap(index: &GapIndex, key: &[u8]) -> bool {
        let state = ScanState { version: u64::MAX, time_ms: 0 };
        index.0.lock().find_gap(&(key.to_vec()..build_successor(key)), Direction::Forward, state).is_some()
    }

    #[test]
    fn gap_excludes_the_key_of_an_unfinished_write() {
        let index = GapIndex::default();
        put_key(&index, &[5], 1, || {
            index.0.lock().add_gap(&(vec![0]..vec![9]), ScanState::default());
            assert_eq!([4, 5, 6].map(|key| is_in_gap(&index, &[key])), [true, false, true]);
        });
    }

    #[test]
    fn no_scan_before_the_end_of_an_ingestion_hides_its_rows() {
        let index = GapIndex::default();
        let add_gap = || index.0.lock().add_gap(&(vec![0]..vec![9]), ScanState { version: 1, time_ms: 0 });
        add_gap();
        let ingest_rows = || {
            add_gap();
            Ok::<_, ()>(2)
        };
        index.track_ingestion(&[3], &[5], ingest_rows).unwrap();
        add_gap();
        assert_eq!([2, 3, 5, 6].map(|key| is_in_gap(&index, &[key])), [true, false, false, true]);
    }

    #[test]
    fn memory_is_bounded_and_a_snapshot_before_the_retained_writes_adds_no_gap() {
        let index = GapIndex::default();
        let used_range = vec![1]..vec![2];
        index.0.lock().add_gap(&used_range, ScanState::default());
        put_key(&index, &[5], 1, || ());
        for version in 2..50_000_u64 {
            put_key(&index, &[9], version, || ());
            let (key, state) = (version.to_be_bytes(), ScanState { version, time_ms: 0 });
            let mut gaps = index.0.lock();
            gaps.add_gap(&(key.to_vec()..build_successor(&key)), state);
            gaps.skip_gaps(&mut used_range.clone(), Direction::Forward, state);
            assert!(gaps.gap_bytes.max(gaps.write_bytes) <= MAX_MEMORY_BYTES);
        }
        index.0.lock().add_gap(&(vec![4]..vec![6]), ScanState::default());
        assert_eq!([1, 5].map(|key| is_in_gap(&index, &[key])), [true, false]);
    }
}
