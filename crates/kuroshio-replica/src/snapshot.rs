//! The format of a snapshot: the shard's keys at one committed index, in chunks that each cover a range of keys.
//!
//! The replicated tables are equal on all replicas at the same index, so any replica with a view at that index can
//! supply any range. Only a leader begins a transfer. No later term changes committed state, so the sources continue in
//! any role, and the next leader only waits for the result.

use std::cmp::Ordering;
use std::ops::{ControlFlow, Range};

use kuroshio_proto::{ShardId, codec};
use kuroshio_storage::{Direction, ReadMode, ScanVisitor, StorageError, StoreSnapshot, Table};
use serde::{Deserialize, Serialize};

use crate::message::{Chunk, ChunkRequest};
use crate::records::{self, REPLICATED_TABLES};

/// The number of chunks that may be requested and not yet passed to a job that writes them.
pub(crate) const WINDOW_CHUNK_COUNT: usize = 16;
/// The time without a message from the other side after which a transfer is abandoned.
pub(crate) const ABANDON_TIMEOUT_US: u64 = 10_000_000;

/// Identifies a transfer. A later transfer to the same replica has a higher id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TransferId {
    /// The term of the leader that began it.
    pub term: u64,
    pub number: u64,
    /// That leader's `Replica` value. A sole voter that crashes can lead the same term twice.
    pub instance: u64,
    /// The applied index of every view from which it reads.
    pub index: u64,
}

/// A bound of a range of items: an index into `REPLICATED_TABLES`, and a key without the shard's prefix.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Cursor {
    table_index: usize,
    key: Vec<u8>,
}

impl Cursor {
    fn from_table(table_index: usize) -> Self {
        Self { table_index, key: Vec::new() }
    }

    /// Returns the range of all items of a shard.
    pub fn build_full_range() -> Range<Self> {
        Self::from_table(0)..Self::from_table(REPLICATED_TABLES.len())
    }
}

/// Iterates over the tables, keys and values of a chunk. `None` marks a malformed item, and is the last.
pub(crate) fn iter_chunk_items(mut items: &[u8]) -> impl Iterator<Item = Option<(Table, &[u8], &[u8])>> {
    std::iter::from_fn(move || {
        if items.is_empty() {
            return None;
        }
        let decoded = codec::decode_prefix::<(usize, &[u8], &[u8])>(std::mem::take(&mut items)).ok();
        Some(decoded.and_then(|((table_index, key, value), remainder)| {
            let table = *REPLICATED_TABLES.get(table_index)?;
            items = remainder;
            Some((table, key, value))
        }))
    })
}

/// Returns whether `items` are well formed, and ascend within `start..end`.
pub(crate) fn are_items_valid(items: &[u8], start: &Cursor, end: &Cursor) -> bool {
    let (start, end) = ((start.table_index, &start.key[..]), (end.table_index, &end.key[..]));
    let mut previous = None;
    iter_chunk_items(items).all(|item| {
        let position = item.and_then(|(table, key, _)| {
            Some((REPLICATED_TABLES.iter().position(|&other| other == table)?, key))
        });
        std::mem::replace(&mut previous, position) < position && (Some(start)..Some(end)).contains(&position)
    })
}

/// Reads the chunks of one shard from one view.
pub(crate) struct ChunkReader<'a> {
    pub view: &'a dyn StoreSnapshot,
    pub shard: ShardId,
}

impl ChunkReader<'_> {
    /// Returns about `max_bytes` of items from the start of the requested range.
    pub fn read_chunk(&self, request: ChunkRequest, max_bytes: usize) -> Result<Chunk, StorageError> {
        let ChunkRequest { range, should_split, .. } = request;
        let (mut items, mut remainder_starts) = (Vec::with_capacity(max_bytes + max_bytes / 8), Vec::new());
        for table_index in range.start.table_index..REPLICATED_TABLES.len() {
            let start = range.start.clone().max(Cursor::from_table(table_index));
            let mut last_item = None;
            self.scan_table(&start, &range.end, &mut |key, value| {
                codec::encode_into(&table_index, &mut items);
                for bytes in [key, value] {
                    // The encoding of a byte string, without serde's call per byte.
                    codec::encode_into(&bytes.len(), &mut items);
                    items.extend_from_slice(bytes);
                }
                if items.len() < max_bytes {
                    return ControlFlow::Continue(());
                }
                last_item = Some(Cursor { table_index, key: key.to_vec() });
                ControlFlow::Break(())
            })?;
            // The scan stops before the next item, whose value may be larger than a chunk. So the remainder may be empty.
            if let Some(last_item) = last_item {
                let split = if should_split { self.find_split(&last_item, &range.end)? } else { None };
                let successor = Cursor { table_index, key: [&last_item.key[..], &[0]].concat() };
                remainder_starts
                    .extend([successor].into_iter().chain(split).filter(|start| *start < range.end));
                break;
            }
        }
        Ok(Chunk { range, items: items.into(), remainder_starts })
    }

    /// Returns the table of `start`, and its keys in `start..end` with the shard's prefix.
    fn build_key_range(&self, start: &Cursor, end: &Cursor) -> (Table, Range<Vec<u8>>) {
        let add_prefix = |key: &[u8]| [&records::get_key_prefix(self.shard)[..], key].concat();
        let end_key = match end.table_index.cmp(&start.table_index) {
            Ordering::Less => add_prefix(&start.key),
            Ordering::Equal => add_prefix(&end.key),
            Ordering::Greater => records::get_key_limit(self.shard).to_vec(),
        };
        (REPLICATED_TABLES[start.table_index], add_prefix(&start.key)..end_key)
    }

    /// Visits the items of the table of `start` that are in `start..end`, without the shard's prefix.
    fn scan_table(
        &self,
        start: &Cursor,
        end: &Cursor,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<(), StorageError> {
        let ((table, keys), prefix) = (self.build_key_range(start, end), records::get_key_prefix(self.shard));
        let mut visit_item = |key: &[u8], value: &[u8]| visitor(&key[prefix.len()..], value);
        self.view
            .scan_range(table, &keys.start, &keys.end, Direction::Forward, ReadMode::Bulk, &mut visit_item)
            .map_err(records::convert_read_error)
    }

    /// Returns whether `scan_table` would visit no item.
    fn is_range_empty(&self, start: &Cursor, end: &Cursor) -> Result<bool, StorageError> {
        let mut is_empty = true;
        let mut record_item = || {
            is_empty = false;
            ControlFlow::Break(())
        };
        match self.build_key_range(start, end) {
            // The index answers without a read of a segment.
            (Table::History, keys) => (self.view)
                .scan_summaries(&keys.start, &keys.end, ReadMode::Bulk, |_, _| 0, &mut |_, _| record_item())
                .map_err(records::convert_read_error)?,
            _ => self.scan_table(start, end, &mut |_, _| record_item())?,
        }
        Ok(is_empty)
    }

    /// Returns a bound between the item `first` and `end`, unless that is the only item. Within a table, it is the middle
    /// of the first byte in which the keys differ. That takes about 15 seeks.
    fn find_split(&self, first: &Cursor, end: &Cursor) -> Result<Option<Cursor>, StorageError> {
        let &Cursor { table_index, ref key } = first;
        if Cursor::from_table(table_index + 1) < *end {
            return Ok(Some(Cursor::from_table(table_index + 1)));
        }
        let build_cursor = |offset: usize, byte: usize| Cursor {
            table_index,
            key: [&key[..offset], &[byte as u8]].concat(),
        };
        let is_empty_from = |start: Cursor| self.is_range_empty(&start, end);
        let offsets: Vec<_> = (0..key.len()).filter(|&offset| key[offset] < u8::MAX).collect();
        let get_next_byte = |offset: usize| usize::from(key[offset]) + 1;
        let shared_count = find_partition_point(0..offsets.len(), |index| {
            is_empty_from(build_cursor(offsets[index], get_next_byte(offsets[index])))
        })?;
        let Some(&offset) = offsets.get(shared_count) else { return Ok(None) };
        let end_byte = find_partition_point(get_next_byte(offset)..256, |byte| {
            Ok(!is_empty_from(build_cursor(offset, byte))?)
        })?;
        Ok(Some(build_cursor(offset, get_next_byte(offset).midpoint(end_byte - 1))))
    }
}

/// Returns the first number of `range` for which the monotonic `predicate` is false, or else its end.
fn find_partition_point(
    mut range: Range<usize>,
    predicate: impl Fn(usize) -> Result<bool, StorageError>,
) -> Result<usize, StorageError> {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end - 1);
        range = if predicate(middle)? { middle + 1..range.end } else { range.start..middle };
    }
    Ok(range.start)
}
