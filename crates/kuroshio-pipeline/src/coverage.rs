//! The key ranges of a database whose live rows are all in memory.
//!
//! Inside a covered range, a range operation needs no store access: a key that is not listed has no live row.
//! Keys are copied, because a slice would retain its whole request.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included};

use kuroshio_proto::{Key, KeyRange};

use crate::range_set::RangeSet;

const KEY_OVERHEAD_BYTES: usize = 64;
/// The number by which the ranges may exceed the listed keys before those without a key are evicted.
const MAX_EMPTY_RANGE_COUNT: usize = 4096;

/// Disjoint key ranges, with the keys in them that have a row after the newest evaluated bundle. The key of a row
/// that is expired for every later bundle need not be listed.
#[derive(Default)]
pub(crate) struct Coverage {
    ranges: RangeSet,
    keys: BTreeSet<Key>,
    /// Whether a covered key that is not listed may have an expired row.
    has_unlisted_rows: bool,
    /// The start of the range that `evict_empty_ranges` visited last.
    eviction_cursor: Key,
}

impl Coverage {
    /// Returns the end of the covered range that contains `key`.
    pub fn get_range_end(&self, key: &[u8]) -> Option<&Key> {
        self.ranges.find_range(key).map(|(_, end)| end)
    }

    /// Returns whether `key`, which is not listed, is known to have no row, not even an expired one.
    pub fn proves_absence(&self, key: &[u8]) -> bool {
        !self.has_unlisted_rows && self.ranges.find_range(key).is_some()
    }

    /// Iterates over the keys in `start..end`, where `start <= end`.
    pub fn iter_keys(&self, start: &Key, end: &Key) -> impl Iterator<Item = &Key> + use<'_> {
        self.keys.range::<Key, _>((Included(start), Excluded(end)))
    }

    /// Covers `range`. The caller then reports each of its live rows with [`Self::update_key`].
    pub fn add_range(&mut self, range: KeyRange, has_expired_rows: bool) {
        self.has_unlisted_rows = has_expired_rows || (self.has_unlisted_rows && self.get_range_count() > 0);
        let [start, end] = [range.start, range.end].map(|key| Key::copy_from_slice(&key));
        self.ranges.add_range(KeyRange { start, end });
    }

    /// Records whether `key` has a row, if it is covered.
    pub fn update_key(&mut self, key: &Key, has_row: bool) {
        if !has_row {
            self.keys.remove(key);
        } else if self.ranges.find_range(key).is_some() {
            self.keys.insert(Key::copy_from_slice(key));
        }
    }

    pub fn remove_expired_key(&mut self, key: &Key) {
        self.has_unlisted_rows |= self.keys.remove(key);
    }

    /// Uncovers `key`, whose row leaves memory, together with the parts around it that have no listed key.
    pub fn uncover_key(&mut self, key: &[u8]) {
        let Some(key) = self.keys.take(key) else { return };
        let start = self.ranges.find_range(&key).expect("a listed key is covered").0.clone();
        let end = self.ranges.remove_range(&start);
        let next_key = self.iter_keys(&key, &end).next().cloned();
        if let Some(start) = next_key {
            self.ranges.add_range(KeyRange { start, end });
        }
        if self.iter_keys(&start, &key).next().is_some() {
            self.ranges.add_range(KeyRange { start, end: key });
        }
    }

    /// Visits up to `max_step_count` ranges in rotation while there are too many, and evicts those without a key.
    pub fn evict_empty_ranges(&mut self, max_step_count: usize) {
        for _ in 0..max_step_count {
            if self.get_range_count() <= MAX_EMPTY_RANGE_COUNT + self.keys.len() {
                return;
            }
            let range = self.ranges.find_next_range(&self.eviction_cursor);
            self.eviction_cursor = range.map(|(start, _)| start.clone()).unwrap_or_default();
            if range.is_some_and(|(start, end)| self.iter_keys(start, end).next().is_none()) {
                self.ranges.remove_range(&self.eviction_cursor);
            }
        }
    }

    pub fn get_range_count(&self) -> usize {
        self.ranges.get_range_count()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.ranges.get_memory_bytes() + self.keys.len() * KEY_OVERHEAD_BYTES
    }
}
