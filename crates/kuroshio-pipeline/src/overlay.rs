//! The speculative overlay of one database, which doubles as its row cache.
//!
//! A hash map holds the newest evaluated version of each key in memory. The first write of a batch to a key
//! moves the previous version to an undo log, through which a read finds the newest committed version. So a
//! commit costs nothing per key, and an applied version simply remains as a cached row.
//!
//! In a large database, a large value that nobody has read is held only by the undo record of its write, and
//! leaves memory with that record. Caching it would fill the cache, and free cold memory on every write.
//!
//! The keys and values of a bundle are slices of its request, which is charged until it is applied. Whatever may stay
//! longer is copied.
//!
//! Eviction rule: version `n` leaves the undo log, and may leave the map, only when `n` is applied and every
//! unfinished fetch uses a snapshot at or after `n`. Point fetches pin their keys; range fetches hold back
//! `evictable_sequence`. Therefore a key that is not in the map has its current row in every such snapshot.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Included};

use itertools::Either;
use kuroshio_admission::release_bytes;
use kuroshio_proto::{Entry, Key, KeyRange, RangeRead, Value, prefetch_later_element};
use kuroshio_state::format::descriptor::Header;
use kuroshio_state::format::purge::PurgeSet;
use kuroshio_state::format::row::Row;
use kuroshio_state::read::{CaptureCost, LoadTicket, RangeOverlay, UnappliedRows};

use crate::coverage::Coverage;
use crate::evaluator::{RowIterator, RowSource};
use crate::key_map::{InlineKey, KeyMap};

pub(crate) const SLOT_OVERHEAD_BYTES: usize = 224;
/// The writes without a range access after which the ordered index is no longer maintained.
const MAX_UNUSED_INDEX_WRITE_COUNT: usize = 100_000;

#[derive(Default)]
struct Version {
    row: Option<Row>,
    /// The bundle that wrote the row, or 0 if the row was read from the store.
    sequence: u64,
    /// The position of the previous version in the undo log. Valid while `sequence` is not evictable.
    undo_position: u64,
}

#[derive(Default)]
struct Slot {
    /// `None` while the key is being fetched.
    version: Option<Version>,
    /// The slot stays until this number is evictable. It is at least `version.sequence`.
    pinned_sequence: u64,
    /// The reference bit of the CLOCK algorithm.
    is_referenced: bool,
    /// Whether a read or a bundle has needed the value, so that later values stay in the slot.
    is_value_read: bool,
}

impl Slot {
    fn get_row(&self) -> Option<&Row> {
        self.version.as_ref()?.row.as_ref()
    }
}

struct UndoRecord {
    key: InlineKey,
    sequence: u64,
    previous: Version,
    /// The last row that the batch wrote, if its version omits the value.
    written_row: Option<Row>,
}

/// The rows of one database that are in memory.
#[derive(Default)]
pub(crate) struct Overlay {
    slots: KeyMap<Slot>,
    /// In sequence order. Holds exactly the writes after `evictable_sequence`.
    undo_log: VecDeque<UndoRecord>,
    first_undo_position: u64,
    /// The keys of the undo log in order. Built on demand, because point workloads do not need it.
    /// A value is the bundle that deleted the key, if that is its newest version. `None` implies nothing.
    written_keys: Option<BTreeMap<Key, Option<u64>>>,
    /// The undo records before this position are not in `written_keys` yet.
    indexed_undo_position: u64,
    unused_index_write_count: usize,
    coverage: Coverage,
    evictable_sequence: u64,
    /// The highest sequence number of a version that has left the map.
    max_evicted_sequence: u64,
    /// The calls of [`Self::take_contents`].
    reset_count: u64,
    slot_bytes: usize,
}

impl UnappliedRows for Overlay {
    fn is_applied(&self, sequence: u64) -> bool {
        sequence <= self.evictable_sequence
    }

    fn get_committed_row(&self, key: &[u8], committed_sequence: u64) -> Option<Option<&Row>> {
        let mut version = self.slots.get_value(key)?.version.as_ref()?;
        while version.sequence > committed_sequence {
            version = &self.get_undo_record(version).previous;
        }
        let row = self.get_version_row(version);
        (!row.is_some_and(Row::is_omitted)).then_some(row)
    }

    fn capture_range(
        &mut self,
        read: &RangeRead,
        committed: &Header,
        purges: &PurgeSet,
        cost: &mut CaptureCost,
    ) -> Option<RangeOverlay> {
        let mut rows = Vec::new();
        if read.range.is_empty() || self.is_applied(committed.sequence) {
            return Some(rows);
        }
        let indexed_key_count = self.index_written_keys(cost.slice_row_count);
        cost.passed_row_count += indexed_key_count;
        cost.indexed_key_count += indexed_key_count;
        if !self.are_written_keys_indexed() {
            return None;
        }
        let keys = self.iter_written_keys(&read.range);
        let max_live_row_count = cost.live_row_count + read.limit as usize;
        for (key, deletion_sequence) in
            if read.reverse { Either::Left(keys.rev()) } else { Either::Right(keys) }
        {
            // A read of a queue's head passes every unapplied pop, and a lookup in `slots` misses the CPU cache.
            let row = if deletion_sequence.is_some_and(|sequence| sequence <= committed.sequence) {
                debug_assert!(matches!(self.get_committed_row(key, committed.sequence), Some(None)));
                Some(None)
            } else {
                self.get_committed_row(key, committed.sequence)
            };
            rows.extend(row.map(|row| (key.clone(), row.cloned())));
            if row
                .flatten()
                .is_some_and(|row| row.is_live_at(committed.time_ms) && !purges.contains_row(key, row))
            {
                cost.live_row_count += 1;
            } else {
                cost.passed_row_count += 1;
            }
            if cost.passed_row_count.max(cost.live_row_count) > cost.slice_row_count {
                return None;
            }
            if cost.live_row_count > max_live_row_count {
                break;
            }
        }
        Some(rows)
    }

    fn start_load(&self) -> LoadTicket {
        LoadTicket { evictable_sequence: self.evictable_sequence, reset_count: self.reset_count }
    }

    fn cache_loaded_rows(&mut self, ticket: LoadTicket, rows: Vec<(Key, Option<Row>)>) {
        if self.is_load_current(ticket) {
            for (key, row) in rows {
                self.insert_fetched_row(&key, row, 0);
            }
        }
    }
}

impl RowSource for Overlay {
    fn get_row(&self, key: &[u8]) -> Option<Option<&Row>> {
        match self.slots.get_value(key).and_then(|slot| slot.version.as_ref()) {
            Some(version) => Some(self.get_version_row(version)),
            None => self.coverage.proves_absence(key).then_some(None),
        }
    }

    fn get_row_metadata(&self, key: &[u8]) -> Option<Option<&Row>> {
        match self.slots.get_value(key).and_then(|slot| slot.version.as_ref()) {
            Some(version) => Some(version.row.as_ref()),
            None => self.get_row(key),
        }
    }

    fn scan_rows(&self, range: &KeyRange) -> (Key, RowIterator<'_>) {
        let known_end = self.get_known_end(range);
        let rows = self.coverage.iter_keys(&range.start, &known_end);
        let rows = rows.map(|key| (key, self.get_row(key).flatten().expect("a covered key has a row")));
        (known_end, Box::new(rows))
    }
}

impl Overlay {
    /// Keeps `key` in memory until `sequence` is applied, and returns whether the caller must fetch it.
    /// It returns `false` if an earlier batch is already fetching the key.
    pub fn pin_key(&mut self, key: &[u8], needs_value: bool, sequence: u64) -> bool {
        let (slot, is_new) = pin_slot(&mut self.slots, &mut self.slot_bytes, &self.coverage, key, sequence);
        slot.is_value_read |= needs_value;
        if is_new {
            return slot.version.is_none();
        }
        let is_omitted = |version: &Version| {
            version.sequence <= self.evictable_sequence && version.row.as_ref().is_some_and(Row::is_omitted)
        };
        needs_value && slot.version.as_ref().is_some_and(is_omitted)
    }

    /// Like [`Self::pin_key`], and returns the row with its value. After `None` the caller must fetch it, because only a later
    /// batch may be doing so.
    pub fn pin_row(&mut self, key: &[u8], sequence: u64) -> Option<Option<&Row>> {
        let slot = pin_slot(&mut self.slots, &mut self.slot_bytes, &self.coverage, key, sequence).0;
        slot.is_value_read = true;
        let version = slot.version.as_ref()?;
        match &version.row {
            Some(row) if row.is_omitted() => (version.sequence > self.evictable_sequence).then(|| {
                self.undo_log[(version.undo_position - self.first_undo_position) as usize]
                    .written_row
                    .as_ref()
            }),
            row => Some(row.as_ref()),
        }
    }

    /// Loads the slots of `keys` into the CPU cache.
    pub fn prefetch_slots<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        self.slots.prefetch_entries(keys.map(|key| &key[..]));
    }

    /// Checks the eviction rule for a fetch whose snapshot includes `snapshot_sequence`, or whose keys are pinned beyond it.
    pub fn assert_versions_retained(&self, snapshot_sequence: u64) {
        assert!(
            self.evictable_sequence <= snapshot_sequence,
            "evictable_sequence is {}, but a fetch needs the versions after {snapshot_sequence}",
            self.evictable_sequence
        );
    }

    /// Adds the stored `row` of `key`, unless a newer version is in memory, and pins it until `sequence`.
    /// Returns whether the key now has a row.
    pub fn insert_fetched_row(&mut self, key: &Key, row: Option<Row>, sequence: u64) -> bool {
        let slot = get_or_insert_slot(&mut self.slots, &mut self.slot_bytes, key, sequence);
        let version = slot.version.get_or_insert_with(|| {
            self.slot_bytes += get_loaded_bytes(row.as_ref());
            Version { row: row.clone(), ..Version::default() }
        });
        if let (Some(current), Some(fetched)) = (&mut version.row, row)
            && current.is_omitted()
            && current.versionstamp == fetched.versionstamp
        {
            self.slot_bytes += get_loaded_bytes(Some(&fetched));
            *current = fetched;
        }
        version.row.is_some()
    }

    /// Adds the live stored `rows` of the non-empty `range`, from a snapshot at or after `evictable_sequence`. It
    /// stops after `slice_row_count` written keys, which must be indexed, and returns their number.
    pub fn insert_fetched_range(
        &mut self,
        mut range: KeyRange,
        rows: Vec<(Key, Row)>,
        has_expired_rows: bool,
        sequence: u64,
        slice_row_count: usize,
    ) -> usize {
        let mut written_keys: Vec<Key> =
            self.iter_written_keys(&range).take(slice_row_count + 1).map(|(key, _)| key.clone()).collect();
        if written_keys.len() > slice_row_count {
            range.end = written_keys.swap_remove(slice_row_count);
        }
        self.coverage.add_range(range.clone(), has_expired_rows);
        for (key, row) in rows.into_iter().take_while(|(key, _)| *key < range.end) {
            let has_row = self.insert_fetched_row(&key, Some(row), sequence);
            self.coverage.update_key(&key, has_row);
        }
        for key in &written_keys {
            self.coverage.update_key(key, self.slots[&key[..]].get_row().is_some());
        }
        written_keys.len()
    }

    /// Hides `keys`, whose rows are expired or purged for every later bundle, from range operations.
    pub fn hide_expired_keys(&mut self, keys: &[Key]) {
        keys.iter().for_each(|key| self.coverage.remove_expired_key(key));
    }

    /// Reverses [`Self::hide_expired_keys`] for `key`, which is about to get a live row.
    pub fn reveal_key(&mut self, key: &Key) {
        self.coverage.update_key(key, true);
    }

    /// Caches an entry that was just read at the committed sequence number.
    pub fn cache_entry(&mut self, entry: &Entry) {
        if let Some(slot) = self.slots.get_value_mut(&entry.key) {
            (slot.is_referenced, slot.is_value_read) = (true, true);
            if !slot.get_row().is_some_and(Row::is_omitted) {
                return;
            }
        }
        self.insert_fetched_row(&entry.key, Some(entry.into()), 0);
    }

    /// Returns whether every version that is newer than the snapshot of the load with `ticket` is still in memory.
    pub fn is_load_current(&self, ticket: LoadTicket) -> bool {
        ticket.reset_count == self.reset_count && self.max_evicted_sequence <= ticket.evictable_sequence
    }

    /// Empties the overlay, because the store's rows were replaced.
    pub fn take_contents(&mut self) -> Self {
        std::mem::replace(self, Self { reset_count: self.reset_count + 1, ..Self::default() })
    }

    /// Records that bundle `sequence`, of the batch that starts at `batch_sequence`, wrote `row`. The key was
    /// known to [`RowSource::get_row`]. Returns the deadline of the replaced row. An unread large value is
    /// cached only if the overlay has at most `max_small_row_count` keys.
    pub fn write_row(
        &mut self,
        key: &Key,
        mut row: Option<Row>,
        sequence: u64,
        batch_sequence: u64,
        max_small_row_count: usize,
    ) -> Option<u64> {
        let is_large_database = self.slots.get_entry_count() > max_small_row_count;
        // One range deletion writes up to 20 MB of keys within a turn.
        let shared_key = self.slots.share_key(key);
        let slot = get_or_insert_slot(&mut self.slots, &mut self.slot_bytes, key, sequence);
        let is_cached =
            !is_large_database || slot.is_value_read || self.coverage.get_range_end(key).is_some();
        let written_row = row.as_mut().filter(|_| !is_cached).and_then(Row::omit_large_value);
        row.iter_mut().for_each(Row::detach_value);
        let previous = slot.version.take().unwrap_or_default();
        assert!(
            previous.sequence <= sequence && self.evictable_sequence < batch_sequence,
            "bundle {sequence} of batch {batch_sequence} writes after bundle {}, with evictable_sequence {}",
            previous.sequence,
            self.evictable_sequence
        );
        let previous_deadline_ms = previous.row.as_ref().and_then(|row| row.expires_at_ms);
        self.slot_bytes += get_loaded_bytes(row.as_ref());
        release_bytes(&mut self.slot_bytes, get_loaded_bytes(previous.row.as_ref()));
        // A row with a deadline may be hidden.
        if row.is_some() != previous.row.is_some() || previous_deadline_ms.is_some() {
            self.coverage.update_key(key, row.is_some());
        }
        let deletion_sequence = row.is_none().then_some(sequence);
        let mut undo_position = previous.undo_position;
        if previous.sequence < batch_sequence {
            self.undo_log.back().into_iter().for_each(prefetch_later_element);
            undo_position = self.first_undo_position + self.undo_log.len() as u64;
            let key = shared_key.unwrap_or_else(|| InlineKey::from_slice(key));
            if let Some(written_keys) = &mut self.written_keys {
                written_keys.insert(key.to_key(), deletion_sequence);
                self.unused_index_write_count += 1;
            }
            self.undo_log.push_back(UndoRecord { key, sequence, previous, written_row });
        } else {
            self.undo_log[(undo_position - self.first_undo_position) as usize].written_row = written_row;
            if let Some(indexed_sequence) = self.written_keys.as_mut().and_then(|keys| keys.get_mut(key)) {
                *indexed_sequence = deletion_sequence;
            }
        }
        slot.version = Some(Version { row, sequence, undo_position });
        previous_deadline_ms
    }

    pub fn is_covered(&self, key: &Key) -> bool {
        self.coverage.get_range_end(key).is_some()
    }

    pub fn get_covered_range_count(&self) -> usize {
        self.coverage.get_range_count()
    }

    /// Bounds the number of covered ranges. A partly resolved batch may still need them all.
    pub fn limit_coverage(&mut self, max_step_count: usize) {
        self.coverage.evict_empty_ranges(max_step_count);
    }

    /// Declares the versions up to `sequence`, the end of a batch, evictable, and moves the values that
    /// leave memory to `released_values`.
    pub fn release_versions(&mut self, sequence: u64, released_values: &mut Vec<Value>) {
        assert!(
            sequence >= self.evictable_sequence,
            "sequence {sequence} is below evictable_sequence {}",
            self.evictable_sequence
        );
        self.evictable_sequence = sequence;
        let releases_all = self.undo_log.back().is_none_or(|record| record.sequence <= sequence);
        if releases_all || self.unused_index_write_count > MAX_UNUSED_INDEX_WRITE_COUNT {
            self.written_keys = None;
        }
        while let Some(record) = self.undo_log.pop_front_if(|record| record.sequence <= sequence) {
            self.first_undo_position += 1;
            if let Some(written_keys) = &mut self.written_keys
                && self.slots[&record.key[..]]
                    .version
                    .as_ref()
                    .is_some_and(|version| version.sequence <= sequence)
            {
                written_keys.remove(&record.key[..]);
            }
            released_values.extend(record.previous.row.and_then(Row::into_allocated_value));
            released_values.extend(record.written_row.and_then(Row::into_allocated_value));
        }
        if releases_all {
            self.undo_log.shrink_to(4);
        }
    }

    /// Advances the CLOCK hand by one slot, and evicts that slot if it is unused. Returns `false`, and
    /// restarts, if the hand is at the end.
    pub fn advance_clock(&mut self) -> bool {
        self.slots.visit_next_entry(|key, slot| {
            let is_retained =
                slot.pinned_sequence > self.evictable_sequence || std::mem::take(&mut slot.is_referenced);
            if !is_retained {
                let sequence = slot.version.as_ref().map_or(0, |version| version.sequence);
                self.max_evicted_sequence = self.max_evicted_sequence.max(sequence);
                release_bytes(
                    &mut self.slot_bytes,
                    SLOT_OVERHEAD_BYTES + key.len() + get_loaded_bytes(slot.get_row()),
                );
                if slot.get_row().is_some() {
                    self.coverage.uncover_key(key);
                }
            }
            is_retained
        })
    }

    pub fn is_empty(&self) -> bool {
        self.slots.get_entry_count() == 0
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.slot_bytes + self.coverage.get_memory_bytes()
    }

    /// Returns the record of the batch that wrote `version`, which is not evictable.
    fn get_undo_record(&self, version: &Version) -> &UndoRecord {
        &self.undo_log[(version.undo_position - self.first_undo_position) as usize]
    }

    /// Returns the row of `version`. Its value is omitted only if every new snapshot contains the version.
    fn get_version_row<'a>(&'a self, version: &'a Version) -> Option<&'a Row> {
        let row = version.row.as_ref()?;
        if row.is_omitted() && version.sequence > self.evictable_sequence {
            return Some(
                self.get_undo_record(version).written_row.as_ref().expect("an unapplied value is kept"),
            );
        }
        Some(row)
    }

    fn get_known_end(&self, range: &KeyRange) -> Key {
        self.coverage.get_range_end(&range.start).map_or(&range.start, |end| end.min(&range.end)).clone()
    }

    /// Adds up to `max_key_count` keys of the undo log to the ordered index, newest first, and returns their number.
    pub fn index_written_keys(&mut self, max_key_count: usize) -> usize {
        self.unused_index_write_count = 0;
        let written_keys = self.written_keys.get_or_insert_with(|| {
            self.indexed_undo_position = self.first_undo_position + self.undo_log.len() as u64;
            BTreeMap::new()
        });
        let end_index = self.indexed_undo_position.saturating_sub(self.first_undo_position) as usize;
        let key_count = end_index.min(max_key_count);
        let records = self.undo_log.range(end_index - key_count..end_index);
        written_keys.extend(records.map(|record| (record.key.to_key(), None)));
        self.indexed_undo_position -= key_count as u64;
        key_count
    }

    pub fn are_written_keys_indexed(&self) -> bool {
        self.written_keys.is_some() && self.indexed_undo_position <= self.first_undo_position
    }

    fn iter_written_keys(&self, range: &KeyRange) -> impl DoubleEndedIterator<Item = (&Key, &Option<u64>)> {
        let keys = self.written_keys.as_ref().filter(|_| self.are_written_keys_indexed());
        keys.expect("the written keys are indexed")
            .range::<Key, _>((Included(&range.start), Excluded(&range.end)))
    }
}

/// Also returns whether the slot is new.
#[inline]
fn pin_slot<'a>(
    slots: &'a mut KeyMap<Slot>,
    slot_bytes: &mut usize,
    coverage: &Coverage,
    key: &[u8],
    sequence: u64,
) -> (&'a mut Slot, bool) {
    let (slot, is_new) = slots.get_or_insert_default(key);
    slot.pinned_sequence = slot.pinned_sequence.max(sequence);
    slot.is_referenced = !is_new;
    if is_new {
        *slot_bytes += SLOT_OVERHEAD_BYTES + key.len();
        slot.version = coverage.proves_absence(key).then(Version::default);
    }
    (slot, is_new)
}

fn get_or_insert_slot<'a>(
    slots: &'a mut KeyMap<Slot>,
    slot_bytes: &mut usize,
    key: &Key,
    pinned_sequence: u64,
) -> &'a mut Slot {
    let (slot, is_new) = slots.get_or_insert_default(key);
    if is_new {
        *slot_bytes += SLOT_OVERHEAD_BYTES + key.len();
    }
    slot.pinned_sequence = slot.pinned_sequence.max(pinned_sequence);
    slot
}

fn get_loaded_bytes(row: Option<&Row>) -> usize {
    row.and_then(Row::get_value).map_or(0, |value| value.get_size_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_is_discarded_if_a_later_version_has_left_memory() {
        let (mut overlay, key) = (Overlay::default(), Key::copy_from_slice(&[7]));
        let ticket = overlay.start_load();
        overlay.write_row(&key, None, 1, 1, 0);
        overlay.release_versions(1, &mut Vec::new());
        while !overlay.is_empty() {
            overlay.advance_clock();
        }
        for (ticket, expected) in [(ticket, None), (overlay.start_load(), Some(None))] {
            overlay.cache_loaded_rows(ticket, vec![(key.clone(), None)]);
            assert_eq!(overlay.get_committed_row(&key, 1), expected);
        }
    }

    #[test]
    fn write_of_a_long_key_does_not_copy_it() {
        let (mut overlay, key) = (Overlay::default(), Key::copy_from_slice(&[7; 2000]));
        overlay.pin_key(&key, false, 1);
        overlay.index_written_keys(1);
        overlay.write_row(&key, None, 1, 1, 0);
        let slot_key = overlay.slots.share_key(&key).unwrap();
        let indexed_key = overlay.written_keys.unwrap().pop_first().unwrap().0;
        assert_eq!([overlay.undo_log[0].key.as_ptr(), indexed_key.as_ptr()], [slot_key.as_ptr(); 2]);
    }
}
