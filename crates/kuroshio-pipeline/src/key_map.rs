//! A hash map from keys to values that grows without a long pause, and has a cursor for the CLOCK algorithm.
//!
//! Doubling one table of millions of entries stops the event loop for hundreds of milliseconds. This map uses
//! extendible hashing: a directory maps the low bits of a key's hash to a segment of bounded size, and a full
//! segment splits in two. The directory's hash is fixed, so the order of the cursor is deterministic. Each segment
//! hashes with a random seed, so keys that were chosen to collide only make one segment large.

use std::hash::BuildHasher;
use std::hint::black_box;
use std::ops::Index;

use foldhash::fast::{FixedState, RandomState};
use indexmap::IndexMap;
use indexmap::map::raw_entry_v1::{RawEntryApiV1, RawEntryMut};
use smallvec::{SmallVec, smallvec};

/// The capacity of a table with 4,096 buckets.
const MAX_SEGMENT_ENTRY_COUNT: usize = 3584;
/// Bounds the directory to 2^16 elements. Segments of this depth grow without splitting.
const MAX_DEPTH: u32 = 16;

/// A short key is stored in its entry, which saves a cache miss per lookup.
pub(crate) type InlineKey = SmallVec<[u8; 32]>;

struct Segment<V> {
    entries: IndexMap<InlineKey, V, RandomState>,
    /// The number of low bits on which the directory hashes of all its keys agree.
    depth: u32,
}

pub(crate) struct KeyMap<V> {
    /// The map of a small database has one segment, and allocates nothing else.
    segments: SmallVec<[Segment<V>; 1]>,
    /// Indexes of `segments`. The length is a power of two.
    directory: SmallVec<[u16; 8]>,
    entry_count: usize,
    /// The segment index and the entry index of the cursor.
    cursor: (usize, usize),
}

impl<V> Default for KeyMap<V> {
    fn default() -> Self {
        let segment = Segment { entries: IndexMap::default(), depth: 0 };
        Self { segments: smallvec![segment], directory: smallvec![0], entry_count: 0, cursor: (0, 0) }
    }
}

fn compute_directory_hash(key: &[u8]) -> usize {
    (FixedState::default().hash_one(key) >> 32) as usize
}

impl<V> KeyMap<V> {
    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    pub fn get_value(&self, key: &[u8]) -> Option<&V> {
        self.segments[self.find_segment(key)].entries.get(key)
    }

    pub fn get_value_mut(&mut self, key: &[u8]) -> Option<&mut V> {
        let segment_index = self.find_segment(key);
        self.segments[segment_index].entries.get_mut(key)
    }

    /// Returns the value of `key`, and whether this call inserted it.
    pub fn get_or_insert_default(&mut self, key: &[u8]) -> (&mut V, bool)
    where
        V: Default,
    {
        let mut segment_index = self.find_segment(key);
        let segment = &self.segments[segment_index];
        if segment.entries.len() >= MAX_SEGMENT_ENTRY_COUNT && segment.depth < MAX_DEPTH {
            self.split_segment(segment_index, compute_directory_hash(key));
            segment_index = self.find_segment(key);
        }
        match self.segments[segment_index].entries.raw_entry_mut_v1().from_key(key) {
            RawEntryMut::Occupied(entry) => (entry.into_mut(), false),
            RawEntryMut::Vacant(entry) => {
                self.entry_count += 1;
                (entry.insert(InlineKey::from_slice(key), V::default()).1, true)
            }
        }
    }

    /// Loads the entries of `keys` into the CPU cache, if the map is too large to be there. `read_value` reads
    /// the fields that the caller will need.
    ///
    /// A lookup waits for three cache misses in a row. These loops compare no key and are short, so the CPU
    /// overlaps the misses of many iterations.
    pub fn prefetch_entries<'a>(&self, keys: impl Iterator<Item = &'a [u8]>, read_value: impl Fn(&V) -> u64) {
        if self.segments.len() == 1 {
            return;
        }
        let locate_key = |key| {
            let entries = &self.segments[self.find_segment(key)].entries;
            (entries, entries.hasher().hash_one(key))
        };
        let locations: Vec<_> = keys.map(locate_key).collect();
        let find_entry = |(entries, hash): (&'_ IndexMap<InlineKey, V, RandomState>, u64)| {
            entries.raw_entry_v1().index_from_hash(hash, |_| true)
        };
        let indexes: Vec<_> = locations.iter().copied().map(find_entry).collect();
        let entries =
            locations.iter().zip(indexes).filter_map(|((entries, _), index)| entries.get_index(index?));
        black_box(entries.fold(0, |sum, (key, value)| sum ^ key.len() as u64 ^ read_value(value)));
    }

    /// Passes the entry at the cursor to `is_retained`, removes it if that returns `false`, and advances the
    /// cursor. Returns `false`, and restarts, if the cursor is at the end.
    pub fn visit_next_entry(&mut self, is_retained: impl FnOnce(&[u8], &mut V) -> bool) -> bool {
        let (segment_index, entry_index) = self.cursor;
        let entries = &mut self.segments[segment_index].entries;
        if let Some((key, value)) = entries.get_index_mut(entry_index) {
            if !is_retained(key, value) {
                entries.swap_remove_index(entry_index);
                self.entry_count -= 1;
            }
            self.cursor.1 += 1;
            return true;
        }
        if entries.len() < entries.capacity() / 4 {
            entries.shrink_to_fit();
        }
        self.cursor = ((segment_index + 1) % self.segments.len(), 0);
        self.cursor.0 != 0
    }

    fn find_segment(&self, key: &[u8]) -> usize {
        match self.directory.len() {
            1 => 0,
            length => self.directory[compute_directory_hash(key) & (length - 1)].into(),
        }
    }

    /// Splits the segment at `segment_index`, to which the directory maps `hash`.
    fn split_segment(&mut self, segment_index: usize, hash: usize) {
        let new_index = u16::try_from(self.segments.len()).expect("MAX_DEPTH bounds the number of segments");
        let segment = &mut self.segments[segment_index];
        let split_bit = 1 << segment.depth;
        segment.depth += 1;
        let mut entries = IndexMap::with_capacity_and_hasher(MAX_SEGMENT_ENTRY_COUNT, RandomState::default());
        entries.extend(segment.entries.extract_if(.., |key, _| compute_directory_hash(key) & split_bit != 0));
        let depth = segment.depth;
        self.segments.push(Segment { entries, depth });
        if self.directory.len() == split_bit {
            self.directory = self.directory.repeat(2).into();
        }
        let first_index = hash % split_bit + split_bit;
        self.directory[first_index..].iter_mut().step_by(2 * split_bit).for_each(|index| *index = new_index);
    }
}

impl<V> Index<&[u8]> for KeyMap<V> {
    type Output = V;

    fn index(&self, key: &[u8]) -> &V {
        self.get_value(key).expect("the key is in the map")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn map_equals_a_btree_map_across_splits_and_removals() {
        let (mut map, mut expected) = (KeyMap::<u32>::default(), BTreeMap::<Vec<u8>, u32>::new());
        for step in 0..200_000_u32 {
            let key = (step.wrapping_mul(2_654_435_761) % 70_001).to_be_bytes();
            let (value, is_new) = map.get_or_insert_default(&key);
            assert_eq!((!is_new).then_some(*value), expected.insert(key.to_vec(), step));
            *value = step;
            map.visit_next_entry(|key, value| step % 3 != 0 || expected.remove(key) != Some(*value));
        }
        assert!(map.segments.len() > 8, "segment count is {}", map.segments.len());
        assert!(map.segments.iter().all(|segment| segment.entries.len() <= MAX_SEGMENT_ENTRY_COUNT));
        assert!(expected.iter().all(|(key, value)| map.get_value(key) == Some(value)));
        while map.get_entry_count() > 0 {
            map.visit_next_entry(|key, value| expected.remove(key) != Some(*value));
        }
        assert_eq!(expected, BTreeMap::new());
    }
}
