//! What the snapshots of databases with partitions share. Nothing in it changes a result.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use kuroshio_proto::{CheckpointId, DatabaseId, Key, KeyRange, PartitionMap};
use kuroshio_storage::Direction;
use parking_lot::Mutex;

use super::fetched_base::{Page, begins_within};
use super::hidden_ranges::HiddenRanges;
use crate::format::buffers::BufferLayout;

/// The memory of each of the two generations of a [`RecordCache`].
const GENERATION_BYTES: usize = 2 << 20;
/// The memory of a cached record besides its key and value.
const RECORD_OVERHEAD_BYTES: usize = 128;
/// The databases at which a [`ShardBaseCache`] forgets all.
const MAX_DATABASE_COUNT: usize = 16;
/// The limits of a [`PageCache`]. It keeps its newest page in any case.
const MAX_PAGE_COUNT: usize = 32;
const MAX_PAGE_BYTES: usize = 4 << 20;

/// The cache of one database.
#[derive(Default)]
pub struct BaseCache {
    /// The most recently decoded one.
    pub(super) map: Mutex<Arc<PartitionMap>>,
    pub(super) hidden_ranges: Mutex<HiddenRanges>,
    pub(super) pages: Mutex<PageCache>,
    /// A leader has none, because its overlay keeps the rows.
    pub(super) records: Option<Arc<Mutex<RecordCache>>>,
}

impl BaseCache {
    /// Returns the memory of the pages, which outweighs the rest.
    pub fn get_memory_bytes(&self) -> usize {
        self.pages.lock().size_bytes
    }
}

/// The latest pages in which a scan has met removed rows, as at the head of a queue.
///
/// Without it, each read fetches the rows that were popped while the previous one waited. A slow fetch then makes the next
/// one larger, until all reads time out. With it, one large page serves many reads.
#[derive(Default)]
pub(super) struct PageCache {
    /// Each with the layout of its fetch. The newest is the last.
    pages: VecDeque<(BufferLayout, Arc<Page>)>,
    size_bytes: usize,
}

impl PageCache {
    /// Returns a page that holds the first keys of `range` in `direction`, and that a fetch for `layout` could have returned.
    pub fn find_page(
        &self,
        layout: &BufferLayout,
        range: &KeyRange,
        direction: Direction,
    ) -> Option<Arc<Page>> {
        let is_usable = |(fetched, page): &&(BufferLayout, Arc<Page>)| {
            fetched.base_id == layout.base_id
                && (fetched.frozen_id.is_none() || fetched.frozen_id == layout.frozen_id)
                && begins_within(range, &page.range, direction)
        };
        self.pages
            .iter()
            .filter(is_usable)
            .max_by_key(|(_, page)| page.records.len())
            .map(|(_, page)| page.clone())
    }

    pub fn insert_page(&mut self, layout: &BufferLayout, page: &Arc<Page>) {
        if self.pages.iter().any(|(_, other)| Arc::ptr_eq(page, other)) {
            return;
        }
        self.size_bytes += page.size_bytes;
        while (self.pages.len() == MAX_PAGE_COUNT || self.size_bytes > MAX_PAGE_BYTES)
            && let Some((_, oldest)) = self.pages.pop_front()
        {
            self.size_bytes -= oldest.size_bytes;
        }
        self.pages.push_back((*layout, page.clone()));
    }
}

/// The caches of the databases that one follower reads.
#[derive(Default)]
pub struct ShardBaseCache {
    databases: Mutex<HashMap<DatabaseId, Arc<BaseCache>>>,
    records: Arc<Mutex<RecordCache>>,
}

impl ShardBaseCache {
    pub(crate) fn get_database_cache(&self, database: DatabaseId) -> Arc<BaseCache> {
        let mut databases = self.databases.lock();
        if databases.len() == MAX_DATABASE_COUNT && !databases.contains_key(&database) {
            databases.clear();
        }
        let create_cache =
            || Arc::new(BaseCache { records: Some(self.records.clone()), ..BaseCache::default() });
        databases.entry(database).or_insert_with(create_cache).clone()
    }
}

/// Recently used records, for rows that are read often and written rarely.
///
/// An entry states what a key held at one checkpoint, which never changes. A key that is fetched is in neither buffer, so it
/// holds the same at `base_id` and at `frozen_id`. Stored under the later one, it stays useful after the next drop.
#[derive(Default)]
pub(super) struct RecordCache {
    /// The current generation, and the previous one.
    generations: [HashMap<Key, (CheckpointId, Option<Bytes>)>; 2],
    current_bytes: usize,
}

impl RecordCache {
    /// Returns the record of `key`, which neither buffer of `layout` has, if it is known.
    pub fn find_record(&mut self, layout: &BufferLayout, key: &[u8]) -> Option<Option<Bytes>> {
        let (index, (id, value)) = self
            .generations
            .iter()
            .enumerate()
            .find_map(|(index, records)| Some((index, records.get(key)?)))?;
        if *id != layout.base_id && Some(*id) != layout.frozen_id {
            return None;
        }
        let value = value.clone();
        if index > 0 || *id != layout.get_latest_id() {
            self.insert_record(layout, key, value.as_deref());
        }
        Some(value)
    }

    /// Copies the record, because a fetched one may be a slice of a whole page.
    pub fn insert_record(&mut self, layout: &BufferLayout, key: &[u8], value: Option<&[u8]>) {
        let size_bytes = RECORD_OVERHEAD_BYTES + key.len() + value.map_or(0, <[u8]>::len);
        if size_bytes > GENERATION_BYTES / 4 {
            return;
        }
        if self.current_bytes + size_bytes > GENERATION_BYTES {
            (self.generations[1], self.current_bytes) = (std::mem::take(&mut self.generations[0]), 0);
        }
        self.current_bytes += size_bytes;
        let record = (layout.get_latest_id(), value.map(Bytes::copy_from_slice));
        self.generations[0].insert(Key::copy_from_slice(key), record);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_layout(base_id: u64, frozen_id: Option<u64>) -> BufferLayout {
        BufferLayout {
            base_id: CheckpointId(base_id),
            frozen_id: frozen_id.map(CheckpointId),
            ..BufferLayout::default()
        }
    }

    #[test]
    fn record_outlasts_a_drop_only_if_a_reader_has_found_it_outside_the_frozen_buffer() {
        let mut cache = RecordCache::default();
        [b"read", b"idle"].into_iter().for_each(|key| cache.insert_record(&build_layout(1, None), key, None));
        assert_eq!(cache.find_record(&build_layout(1, Some(2)), b"read"), Some(None));
        assert_eq!(
            [b"read", b"idle"].map(|key| cache.find_record(&build_layout(2, None), key)),
            [Some(None), None]
        );
        assert_eq!(cache.find_record(&build_layout(1, None), b"read"), None);
    }

    #[test]
    fn used_record_stays_while_others_pass_through() {
        let (mut cache, layout) = (RecordCache::default(), build_layout(1, None));
        for index in 0..10_000_u32 {
            cache.insert_record(&layout, &index.to_be_bytes(), Some(&[7; 1000]));
            assert!(cache.find_record(&layout, &[0; 4]).is_some(), "index is {index}");
        }
        assert!(cache.generations.iter().all(|records| records.len() * 1000 < GENERATION_BYTES));
    }
}
