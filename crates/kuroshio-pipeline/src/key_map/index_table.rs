//! A hash table from key hashes to entry indexes, with linear probing.
//!
//! A lookup usually reads one cache line, whose address follows from the hash alone, so it can be prefetched. A lookup in
//! `hashbrown` reads a control line and then a bucket, and its interface permits no prefetch of the first.

use kuroshio_proto::prefetch_memory;

const MIN_BUCKET_COUNT: usize = 4;
const EMPTY_BUCKET: Bucket = Bucket { hash: 0, index: u32::MAX };

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Bucket {
    /// Its low bits select the first position of the probe sequence.
    pub hash: u32,
    pub index: u32,
}

#[derive(Default)]
pub(super) struct IndexTable {
    /// The length is zero or a power of two. At most five eighths are occupied.
    buckets: Box<[Bucket]>,
    entry_count: usize,
}

impl IndexTable {
    pub fn with_capacity(entry_count: usize) -> Self {
        let bucket_count = (entry_count * 8).div_ceil(5).next_power_of_two().max(MIN_BUCKET_COUNT);
        Self { buckets: vec![EMPTY_BUCKET; bucket_count].into(), entry_count: 0 }
    }

    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    pub fn iter_buckets(&self) -> impl Iterator<Item = Bucket> {
        self.buckets.iter().copied().filter(|bucket| *bucket != EMPTY_BUCKET)
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: u32) {
        self.buckets.get(self.wrap_position(hash as usize)).into_iter().for_each(prefetch_memory);
    }

    /// Returns the first index with `hash` for which `has_key` holds.
    #[inline]
    pub fn find_index(&self, hash: u32, has_key: impl Fn(usize) -> bool) -> Option<usize> {
        let position =
            self.probe_buckets(hash, |bucket| bucket.hash == hash && has_key(bucket.index as usize))?;
        Some(self.buckets[position])
            .filter(|bucket| *bucket != EMPTY_BUCKET)
            .map(|bucket| bucket.index as usize)
    }

    pub fn insert_bucket(&mut self, bucket: Bucket) {
        if (self.entry_count + 1) * 8 > self.buckets.len() * 5 {
            self.resize_buckets(self.entry_count + 1);
        }
        let position = self.probe_buckets(bucket.hash, |_| false).expect("the table has buckets");
        self.buckets[position] = bucket;
        self.entry_count += 1;
    }

    pub fn replace_index(&mut self, bucket: Bucket, index: u32) {
        self.buckets[self.find_position(bucket)].index = index;
    }

    /// Removes `bucket`, and moves later ones back so that no probe sequence has an empty bucket.
    pub fn remove_bucket(&mut self, bucket: Bucket) {
        let mut empty_position = self.find_position(bucket);
        let mut position = self.wrap_position(empty_position + 1);
        while self.buckets[position] != EMPTY_BUCKET {
            let get_distance = |start: usize| self.wrap_position(position.wrapping_sub(start));
            if get_distance(self.buckets[position].hash as usize) >= get_distance(empty_position) {
                self.buckets[empty_position] = self.buckets[position];
                empty_position = position;
            }
            position = self.wrap_position(position + 1);
        }
        self.buckets[empty_position] = EMPTY_BUCKET;
        self.entry_count -= 1;
        if self.entry_count < self.buckets.len() / 8 {
            self.resize_buckets(2 * self.entry_count);
        }
    }

    fn resize_buckets(&mut self, entry_count: usize) {
        let previous = std::mem::replace(self, Self::with_capacity(entry_count));
        previous.iter_buckets().for_each(|bucket| self.insert_bucket(bucket));
    }

    fn find_position(&self, bucket: Bucket) -> usize {
        let position = self.probe_buckets(bucket.hash, |other| other == bucket);
        let position = position.filter(|&position| self.buckets[position] == bucket);
        position.unwrap_or_else(|| panic!("entry {} is not in the table of its hash", bucket.index))
    }

    /// Returns the first position in the probe sequence of `hash` that is empty or matches, or `None` without buckets.
    #[inline]
    fn probe_buckets(&self, hash: u32, is_match: impl Fn(Bucket) -> bool) -> Option<usize> {
        let mut position = self.wrap_position(hash as usize);
        loop {
            let bucket = *self.buckets.get(position)?;
            if bucket == EMPTY_BUCKET || is_match(bucket) {
                return Some(position);
            }
            position = self.wrap_position(position + 1);
        }
    }

    #[inline]
    fn wrap_position(&self, position: usize) -> usize {
        position & self.buckets.len().wrapping_sub(1)
    }
}
