//! The key ranges of a database whose rows are all in memory.
//!
//! Inside a covered range, evaluation needs no store access: a key that is not listed has no row. A queue is
//! therefore scanned in the store once, and later pops never pass over the tombstones of earlier ones.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use kuroshio_proto::{Key, KeyRange};

const RANGE_OVERHEAD_BYTES: usize = 128;
const KEY_OVERHEAD_BYTES: usize = 64;

/// Disjoint key ranges, with the keys in them that have a row after the newest evaluated bundle.
#[derive(Default)]
pub(crate) struct Coverage {
    /// Maps the start of each range to its end. Ranges neither overlap nor touch.
    ranges: BTreeMap<Key, Key>,
    keys: BTreeSet<Key>,
    range_bytes: usize,
}

impl Coverage {
    /// Returns the end of the covered range that contains `key`.
    pub fn get_range_end(&self, key: &[u8]) -> Option<&Key> {
        self.find_range(key).map(|(_, end)| end)
    }

    /// Iterates over the keys in `start..end`, where `start <= end`.
    pub fn iter_keys(&self, start: &Key, end: &Key) -> impl Iterator<Item = &Key> + use<'_> {
        self.keys.range::<Key, _>((Included(start), Excluded(end)))
    }

    /// Covers the non-empty `range`. The caller then reports each of its rows with [`Self::update_key`].
    pub fn add_range(&mut self, KeyRange { mut start, mut end }: KeyRange) {
        while let Some((other_start, other_end)) = self.ranges.range::<Key, _>(..=&end).next_back()
            && *other_end >= start
        {
            let other_start = other_start.clone();
            end = end.max(self.remove_range(&other_start));
            start = start.min(other_start);
        }
        self.insert_range(start, end);
    }

    /// Records whether `key` has a row, if it is covered.
    pub fn update_key(&mut self, key: &Key, has_row: bool) {
        if !has_row {
            self.keys.remove(key);
        } else if self.find_range(key).is_some() {
            self.keys.insert(key.clone());
        }
    }

    /// Ends the range that contains `key` just before it, because its row leaves memory.
    pub fn truncate_at(&mut self, key: &[u8]) {
        let Some((start, _)) = self.find_range(key) else { return };
        let (start, key) = (start.clone(), Key(key.to_vec().into()));
        let end = self.remove_range(&start);
        self.keys.extract_if(key.clone()..end, |_| true).for_each(drop);
        if start < key {
            self.insert_range(start, key);
        }
    }

    pub fn get_range_count(&self) -> usize {
        self.ranges.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.range_bytes + self.keys.len() * KEY_OVERHEAD_BYTES
    }

    fn find_range(&self, key: &[u8]) -> Option<(&Key, &Key)> {
        self.ranges.range::<[u8], _>((Unbounded, Included(key))).next_back().filter(|(_, end)| key < &end[..])
    }

    fn insert_range(&mut self, start: Key, end: Key) {
        self.range_bytes += RANGE_OVERHEAD_BYTES + start.len() + end.len();
        self.ranges.insert(start, end);
    }

    fn remove_range(&mut self, start: &Key) -> Key {
        let end = self.ranges.remove(start).expect("start is that of a covered range");
        self.range_bytes -= RANGE_OVERHEAD_BYTES + start.len() + end.len();
        end
    }
}
