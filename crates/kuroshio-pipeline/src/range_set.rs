//! A set of keys, held as ranges.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use kuroshio_proto::{Key, KeyRange};

const RANGE_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
pub(crate) struct RangeSet {
    /// Maps the start of each range to its end. Ranges neither overlap nor touch.
    ranges: BTreeMap<Key, Key>,
    memory_bytes: usize,
}

impl RangeSet {
    /// Returns the start and the end of the range that contains `key`.
    pub fn find_range(&self, key: &[u8]) -> Option<(&Key, &Key)> {
        self.ranges.range::<[u8], _>((Unbounded, Included(key))).next_back().filter(|(_, end)| key < &end[..])
    }

    /// Returns the start and the end of the first range that starts after `key`.
    pub fn find_next_range(&self, key: &[u8]) -> Option<(&Key, &Key)> {
        self.ranges.range::<[u8], _>((Excluded(key), Unbounded)).next()
    }

    pub fn add_range(&mut self, KeyRange { mut start, mut end }: KeyRange) {
        if start >= end {
            return;
        }
        while let Some((other_start, other_end)) = self.ranges.range::<Key, _>(..=&end).next_back()
            && *other_end >= start
        {
            let other_start = other_start.clone();
            end = end.max(self.remove_range(&other_start));
            start = start.min(other_start);
        }
        self.memory_bytes += RANGE_OVERHEAD_BYTES + start.len() + end.len();
        self.ranges.insert(start, end);
    }

    /// Removes the range that begins at `start`, and returns its end.
    pub fn remove_range(&mut self, start: &Key) -> Key {
        let end = self.ranges.remove(start).expect("start is that of a range");
        self.memory_bytes -= RANGE_OVERHEAD_BYTES + start.len() + end.len();
        end
    }

    pub fn get_range_count(&self) -> usize {
        self.ranges.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }
}
