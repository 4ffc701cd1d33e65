//! A hash map from keys to values that grows without a long pause, and has a cursor for the CLOCK algorithm.
//!
//! Doubling one table of millions of entries stops the event loop for hundreds of milliseconds. Here the entries are a
//! dense list, in chunks, that a growing map never moves. Their indexes are found by extendible hashing: a directory maps
//! some bits of a key's hash to a table of bounded size, and a full table splits in two. The hash has a random seed, but the
//! cursor follows the list, so its order is deterministic.

mod index_table;
mod inline_key;

use std::hash::BuildHasher;
use std::ops::Index;

use foldhash::quality::RandomState;
use kuroshio_proto::prefetch_memory;
use smallvec::{SmallVec, smallvec};

use self::index_table::{Bucket, IndexTable};
pub(crate) use self::inline_key::InlineKey;
use self::inline_key::MAX_COPIED_KEY_BYTES;

/// The capacity of a table with 16,384 buckets.
const MAX_SEGMENT_ENTRY_COUNT: usize = 10_240;
/// Bounds the directory to 2^16 elements. Segments of this depth grow without splitting.
const MAX_DEPTH: u32 = 16;
const CHUNK_ENTRY_COUNT: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
struct KeyHash(u32);

impl KeyHash {
    fn get_directory_bits(self) -> usize {
        self.0 as usize >> (u32::BITS - MAX_DEPTH)
    }
}

#[derive(Default)]
struct Segment {
    table: IndexTable,
    /// The number of low directory bits on which the hashes of all its keys agree.
    depth: u32,
}

pub(crate) struct KeyMap<V> {
    /// All but the last have `CHUNK_ENTRY_COUNT` entries, and none is empty.
    chunks: SmallVec<[Vec<(InlineKey, V)>; 1]>,
    segments: SmallVec<[Segment; 1]>,
    /// Indexes of `segments`. The length is a power of two.
    directory: SmallVec<[u16; 8]>,
    hasher: RandomState,
    entry_count: usize,
    cursor: usize,
}

impl<V> Default for KeyMap<V> {
    fn default() -> Self {
        Self {
            chunks: SmallVec::new(),
            segments: smallvec![Segment::default()],
            directory: smallvec![0],
            hasher: RandomState::default(),
            entry_count: 0,
            cursor: 0,
        }
    }
}

impl<V> KeyMap<V> {
    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    pub fn get_value(&self, key: &[u8]) -> Option<&V> {
        Some(&self.get_entry(self.find_index(self.hash_key(key), key)?).1)
    }

    pub fn get_value_mut(&mut self, key: &[u8]) -> Option<&mut V> {
        Some(&mut self.get_entry_mut(self.find_index(self.hash_key(key), key)?).1)
    }

    /// Returns a reference to the map's own copy of `key`, if it has one and `key` is long.
    pub fn share_key(&self, key: &[u8]) -> Option<InlineKey> {
        let index =
            (key.len() > MAX_COPIED_KEY_BYTES).then(|| self.find_index(self.hash_key(key), key))??;
        Some(self.get_entry(index).0.clone())
    }

    /// Returns the value of `key`, and whether this call inserted it.
    pub fn get_or_insert_default(&mut self, key: &[u8]) -> (&mut V, bool)
    where
        V: Default,
    {
        let hash = self.hash_key(key);
        let existing_index = self.find_index(hash, key);
        let index = existing_index.unwrap_or_else(|| self.insert_entry(hash, key, V::default()));
        (&mut self.get_entry_mut(index).1, existing_index.is_none())
    }

    /// Loads the entries of `keys` into the CPU cache, if the map is too large to be there.
    ///
    /// A lookup waits for two cache misses in a row. These loops compare no key and are short, so the CPU
    /// overlaps the misses of many iterations.
    pub fn prefetch_entries<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        if self.entry_count <= CHUNK_ENTRY_COUNT {
            return;
        }
        let mut locations = SmallVec::<[_; 64]>::new();
        keys.map(|key| self.hash_key(key))
            .for_each(|hash| locations.push((&self.segments[self.find_segment(hash)].table, hash.0)));
        locations.iter().for_each(|(table, hash)| table.prefetch_bucket(*hash));
        let indexes = locations.iter().filter_map(|(table, hash)| table.find_index(*hash, |_| true));
        let entries: SmallVec<[_; 64]> = indexes.map(|index| self.get_entry(index)).collect();
        entries.iter().for_each(|entry| prefetch_memory(*entry));
    }

    /// Passes the entry at the cursor to `is_retained`, removes it if that returns `false`, and advances the
    /// cursor. Returns `false`, and restarts, if the cursor is at the end.
    pub fn visit_next_entry(&mut self, is_retained: impl FnOnce(&[u8], &mut V) -> bool) -> bool {
        if self.cursor >= self.entry_count {
            self.cursor = 0;
            return false;
        }
        let (key, value) = self.get_entry_mut(self.cursor);
        if !is_retained(key, value) {
            self.remove_entry(self.cursor);
        }
        self.cursor += 1;
        true
    }

    fn hash_key(&self, key: &[u8]) -> KeyHash {
        KeyHash(self.hasher.hash_one(key) as u32)
    }

    fn find_segment(&self, hash: KeyHash) -> usize {
        self.directory[hash.get_directory_bits() & (self.directory.len() - 1)].into()
    }

    fn find_index(&self, hash: KeyHash, key: &[u8]) -> Option<usize> {
        self.segments[self.find_segment(hash)]
            .table
            .find_index(hash.0, |index| *self.get_entry(index).0 == *key)
    }

    fn get_entry(&self, index: usize) -> &(InlineKey, V) {
        &self.chunks[index / CHUNK_ENTRY_COUNT][index % CHUNK_ENTRY_COUNT]
    }

    fn get_entry_mut(&mut self, index: usize) -> &mut (InlineKey, V) {
        &mut self.chunks[index / CHUNK_ENTRY_COUNT][index % CHUNK_ENTRY_COUNT]
    }

    /// Adds `key`, which is not in the map, and returns its index.
    fn insert_entry(&mut self, hash: KeyHash, key: &[u8], value: V) -> usize {
        let index = self.entry_count;
        self.entry_count += 1;
        if index.is_multiple_of(CHUNK_ENTRY_COUNT) {
            self.chunks.push(Vec::with_capacity(index.min(CHUNK_ENTRY_COUNT)));
        }
        self.chunks[index / CHUNK_ENTRY_COUNT].push((InlineKey::from_slice(key), value));
        let segment = &self.segments[self.find_segment(hash)];
        if segment.table.get_entry_count() >= MAX_SEGMENT_ENTRY_COUNT && segment.depth < MAX_DEPTH {
            self.split_segment(hash);
        }
        let segment_index = self.find_segment(hash);
        let short_index = u32::try_from(index).expect("the cache budget bounds the number of keys");
        self.segments[segment_index].table.insert_bucket(Bucket { hash: hash.0, index: short_index });
        index
    }

    /// Replaces the entry at `index` with the last one.
    fn remove_entry(&mut self, index: usize) {
        let last_index = self.entry_count - 1;
        let (table, bucket) = self.find_bucket(index);
        table.remove_bucket(bucket);
        if index < last_index {
            let (table, bucket) = self.find_bucket(last_index);
            table.replace_index(bucket, index as u32);
        }
        self.entry_count = last_index;
        let chunk = &mut self.chunks[last_index / CHUNK_ENTRY_COUNT];
        let last_entry = chunk.pop().expect("no chunk is empty");
        if chunk.is_empty() {
            self.chunks.pop();
        } else if last_index < chunk.capacity() / 4 {
            chunk.shrink_to_fit();
        }
        if index < last_index {
            *self.get_entry_mut(index) = last_entry;
        }
    }

    fn find_bucket(&mut self, index: usize) -> (&mut IndexTable, Bucket) {
        let hash = self.hash_key(&self.get_entry(index).0);
        let segment_index = self.find_segment(hash);
        (&mut self.segments[segment_index].table, Bucket { hash: hash.0, index: index as u32 })
    }

    /// Splits the segment to which the directory maps `hash`.
    fn split_segment(&mut self, hash: KeyHash) {
        let new_index = u16::try_from(self.segments.len()).expect("MAX_DEPTH bounds the number of segments");
        let segment_index = self.find_segment(hash);
        let Segment { table, depth } = std::mem::take(&mut self.segments[segment_index]);
        let mut halves = [(); 2].map(|()| Segment {
            table: IndexTable::with_capacity(MAX_SEGMENT_ENTRY_COUNT),
            depth: depth + 1,
        });
        table.iter_buckets().for_each(|bucket| {
            halves[KeyHash(bucket.hash).get_directory_bits() >> depth & 1].table.insert_bucket(bucket)
        });
        let [first_half, second_half] = halves;
        self.segments[segment_index] = first_half;
        self.segments.push(second_half);
        let split_bit = 1 << depth;
        if self.directory.len() == split_bit {
            self.directory = self.directory.repeat(2).into();
        }
        let first_index = hash.get_directory_bits() % split_bit + split_bit;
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
        for step in 0..800_000_u32 {
            let key = (step.wrapping_mul(2_654_435_761) % 280_001).to_be_bytes();
            let (value, is_new) = map.get_or_insert_default(&key);
            assert_eq!((!is_new).then_some(*value), expected.insert(key.to_vec(), step));
            *value = step;
            map.visit_next_entry(|key, value| step % 3 != 0 || expected.remove(key) != Some(*value));
        }
        assert!(map.segments.len() > 8, "segment count is {}", map.segments.len());
        assert!(
            map.segments.iter().all(|segment| segment.table.get_entry_count() <= MAX_SEGMENT_ENTRY_COUNT)
        );
        assert!(expected.iter().all(|(key, value)| map.get_value(key) == Some(value)));
        while map.get_entry_count() > 0 {
            map.visit_next_entry(|key, value| expected.remove(key) != Some(*value));
        }
        assert_eq!(expected, BTreeMap::new());
    }
}
