//! The records of the base that one snapshot has fetched, and those that its reads have lacked.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use kuroshio_proto::limits::{MAX_READ_KEY_COUNT, MAX_READ_RANGE_COUNT, READ_PAGE_BYTES};
use kuroshio_proto::{BaseFetch, BasePage, BaseRange, Key, KeyRange, PartitionMap, RangeRead};
use kuroshio_storage::{Direction, ReadError};

use super::Version;
use crate::format::layout::Section;
use crate::format::row_bounds::RowBounds;

/// The rows that a scan requests beyond those that it expects to need.
const SPARE_ROW_COUNT: usize = 2;
/// The records that a scan of unknown length first requests. Each further page is four times as long.
const MIN_PAGE_LENGTH: usize = 64;
/// The records that one fetch requests in all its ranges.
const MAX_PAGE_LENGTH: usize = 4096;
/// The estimated size after which a round requests nothing further.
const MAX_ROUND_BYTES: usize = 8 << 20;
/// Above this size, a round first frees the records that the last attempt has not read. A task that continues at a cursor
/// so holds about two rounds, and one that starts again keeps all that it needs.
const MAX_RETAINED_BYTES: usize = 1 << 20;
/// The records of string ids in one fetch. Each may have 8 MiB, and the result of a read is limited.
const MAX_OUTCOME_COUNT: usize = 8;
/// The memory of a record besides its key and value.
const RECORD_OVERHEAD_BYTES: usize = 96;

/// All records of the base in a range.
pub(super) struct Page {
    pub range: KeyRange,
    /// In key order.
    pub records: Vec<(Key, Bytes)>,
    pub size_bytes: usize,
}

/// A fetched `content`, with its memory and whether the current attempt has read it.
struct Retained<T> {
    content: T,
    size_bytes: usize,
    is_used: bool,
}

#[derive(Default)]
pub(super) struct FetchedBase {
    /// The live rows that the running scan needs, if that is known.
    pub expected_row_count: Option<usize>,
    /// A bound of the values of `missing_keys`, which may be below that of the database.
    pub max_value_bytes: Option<usize>,
    /// `None` for a key that is requested.
    values: HashMap<Key, Option<Retained<Option<Bytes>>>>,
    pages: Vec<Retained<Arc<Page>>>,
    size_bytes: usize,
    /// What the next round fetches, in the order of the reads, each with the index of its partition.
    missing_keys: Vec<(usize, Key)>,
    missing_ranges: Vec<(usize, RangeRead)>,
    /// The keys and ranges of each fetch of the current round.
    requests: Vec<(Vec<Key>, Vec<RangeRead>)>,
}

impl FetchedBase {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns the result of a read of `key`, if it has been requested.
    pub fn find_value(&mut self, key: &[u8]) -> Option<Result<Option<Bytes>, ReadError>> {
        let Some(value) = self.values.get_mut(key)? else { return Some(Err(ReadError::NeedsBase)) };
        value.is_used = true;
        Some(Ok(value.content.clone()))
    }

    pub fn request_key(&mut self, key: Key, partition_index: usize) {
        self.values.insert(key.clone(), None);
        self.missing_keys.push((partition_index, key));
    }

    /// Returns a page that holds the first keys of the non-empty `range` in `direction`.
    pub fn find_page(&mut self, range: &KeyRange, direction: Direction) -> Option<Arc<Page>> {
        let page =
            self.pages.iter_mut().rev().find(|page| begins_within(range, &page.content.range, direction))?;
        page.is_used = true;
        Some(page.content.clone())
    }

    pub fn request_range(&mut self, range: KeyRange, direction: Direction, partition_index: usize) {
        let is_predecessor = |page: &&Retained<Arc<Page>>| match direction {
            Direction::Forward => page.content.range.end == range.start,
            Direction::Reverse => page.content.range.start == range.end,
        };
        let limit = self.expected_row_count.map_or(MIN_PAGE_LENGTH, |row_count| row_count + SPARE_ROW_COUNT);
        // A scan that has passed a whole page is longer than expected, or meets markers and deadlines.
        let passed_count = self.pages.iter().find(is_predecessor).map(|page| page.content.records.len());
        let limit =
            passed_count.map_or(limit, |record_count| limit.max(MIN_PAGE_LENGTH).max(4 * record_count));
        let limit = limit.min(MAX_PAGE_LENGTH);
        let read = RangeRead {
            range,
            limit: limit as u32,
            reverse: direction == Direction::Reverse,
            count_only: false,
        };
        let is_equal = |other: &RangeRead| (&other.range, other.reverse) == (&read.range, read.reverse);
        match self.missing_ranges.iter_mut().find(|(_, other)| is_equal(other)) {
            Some((_, other)) => other.limit = read.limit,
            None => self.missing_ranges.push((partition_index, read)),
        }
    }

    pub fn plan_fetches(
        &mut self,
        version: &Version,
        map: &PartitionMap,
        first_id: u64,
        timeout_ms: u32,
    ) -> (Vec<BaseFetch>, usize) {
        self.release_unused_records();
        let RowBounds { key_bytes, value_bytes } = version.row_bounds;
        let record_bytes = RECORD_OVERHEAD_BYTES + key_bytes + value_bytes;
        let point_record_bytes = self.max_value_bytes.take().map_or(record_bytes, |max_bytes| {
            record_bytes.min(RECORD_OVERHEAD_BYTES + key_bytes + max_bytes)
        });
        let (mut keys, mut ranges) =
            (std::mem::take(&mut self.missing_keys), std::mem::take(&mut self.missing_ranges));
        // The first key and the first range are always fetched, so that the task advances.
        for (_, key) in keys.drain(keys.len().min((MAX_ROUND_BYTES / point_record_bytes).max(1))..) {
            self.values.remove(&key);
        }
        let mut round_bytes = keys.len() * point_record_bytes;
        let max_bytes = round_bytes + MAX_ROUND_BYTES;
        ranges.retain(|(_, read)| {
            let has_space = round_bytes < max_bytes;
            round_bytes +=
                if has_space { (read.limit as usize * record_bytes).min(READ_PAGE_BYTES) } else { 0 };
            has_space
        });

        let mut fetches: Vec<BaseFetch> = Vec::new();
        let select_fetch =
            |fetches: &mut Vec<BaseFetch>, index: usize, has_space: &dyn Fn(&BaseFetch) -> bool| {
                let partition = &map.partitions[index];
                if !fetches
                    .last()
                    .is_some_and(|fetch| fetch.partition.range == partition.range && has_space(fetch))
                {
                    fetches.push(BaseFetch {
                        id: first_id + fetches.len() as u64,
                        partition: partition.clone(),
                        base_id: version.layout.base_id,
                        frozen_id: version.layout.frozen_id,
                        keys: Vec::new(),
                        ranges: Vec::new(),
                        timeout_ms,
                    });
                }
                fetches.len() - 1
            };
        keys.sort_by_key(|(index, _)| *index);
        for (index, key) in keys {
            let is_outcome = key[0] == Section::PermanentRequests as u8;
            let max_count = if is_outcome { MAX_OUTCOME_COUNT } else { MAX_READ_KEY_COUNT / 2 };
            let index = select_fetch(&mut fetches, index, &|fetch| fetch.keys.len() < max_count);
            fetches[index].keys.push(key);
        }
        ranges.sort_by_key(|(index, _)| *index);
        for (index, read) in ranges {
            let index = select_fetch(&mut fetches, index, &|fetch| {
                let record_count: u32 = fetch.ranges.iter().chain([&read]).map(|read| read.limit).sum();
                fetch.ranges.len() < MAX_READ_RANGE_COUNT && record_count as usize <= MAX_PAGE_LENGTH
            });
            fetches[index].ranges.push(read);
        }
        assert!(!fetches.is_empty(), "a read that needs the base must request a key or a range");
        self.requests = fetches.iter().map(|fetch| (fetch.keys.clone(), fetch.ranges.clone())).collect();
        (fetches, round_bytes)
    }

    fn release_unused_records(&mut self) {
        let (is_large, size_bytes) = (self.size_bytes > MAX_RETAINED_BYTES, &mut self.size_bytes);
        let mut is_retained = |record_bytes: usize, is_used: &mut bool| {
            let is_retained = std::mem::take(is_used) || !is_large;
            *size_bytes -= if is_retained { 0 } else { record_bytes };
            is_retained
        };
        self.values.retain(|_, value| {
            value.as_mut().is_none_or(|value| is_retained(value.size_bytes, &mut value.is_used))
        });
        self.pages.retain_mut(|page| is_retained(page.size_bytes, &mut page.is_used));
    }

    pub fn get_requested_keys(&self, index: usize) -> &[Key] {
        &self.requests[index].0
    }

    pub fn insert_page(&mut self, index: usize, page: BasePage) {
        let (keys, reads) = std::mem::take(&mut self.requests[index]);
        assert_eq!(
            (page.values.len(), page.ranges.len()),
            (keys.len(), reads.len()),
            "a page must have one element per key and range of its fetch"
        );
        for (key, content) in keys.into_iter().zip(page.values) {
            let size_bytes = RECORD_OVERHEAD_BYTES + key.len() + content.as_ref().map_or(0, Bytes::len);
            self.size_bytes += size_bytes;
            self.values.insert(key, Some(Retained { content, size_bytes, is_used: false }));
        }
        for (RangeRead { mut range, reverse, .. }, BaseRange { mut records, remainder }) in
            reads.into_iter().zip(page.ranges)
        {
            match remainder {
                Some(remainder) if reverse => range.start = remainder.end,
                Some(remainder) => range.end = remainder.start,
                None => {}
            }
            if reverse {
                records.reverse();
            }
            debug_assert!(records.is_sorted() && records.iter().all(|(key, _)| range.contains_key(key)));
            let size_bytes =
                records.iter().map(|(key, value)| RECORD_OVERHEAD_BYTES + key.len() + value.len()).sum();
            let size_bytes = RECORD_OVERHEAD_BYTES.max(size_bytes);
            self.size_bytes += size_bytes;
            self.pages.push(Retained {
                content: Arc::new(Page { range, records, size_bytes }),
                size_bytes,
                is_used: false,
            });
        }
    }
}

/// Returns whether the first keys of the non-empty `range` in `direction` lie in `outer`.
pub(super) fn begins_within(range: &KeyRange, outer: &KeyRange, direction: Direction) -> bool {
    match direction {
        Direction::Forward => outer.contains_key(&range.start),
        Direction::Reverse => outer.start < range.end && range.end <= outer.end,
    }
}
