//! The format of a snapshot: the shard's keys, read from one view of the store in numbered chunks.
//!
//! Only a leader begins a transfer. The view holds committed state, which no later term changes, so the sender
//! continues in any role, and the next leader only waits for the result.

use std::ops::ControlFlow;

use bytes::Bytes;
use kuroshio_proto::{ShardId, codec};
use kuroshio_storage::{Direction, ReadMode, StorageError, StoreSnapshot, Table};
use serde::{Deserialize, Serialize};

use crate::records::{self, REPLICATED_TABLES};

/// The number of chunks that may be sent and not yet written.
pub(crate) const WINDOW_CHUNK_COUNT: u64 = 16;
/// The time without a message from the other side after which a transfer is abandoned.
pub(crate) const ABANDON_TIMEOUT_US: u64 = 10_000_000;

/// Identifies a transfer. A later transfer to the same replica has a higher id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TransferId {
    /// The term in which the sender began it as the leader.
    pub term: u64,
    pub number: u64,
    /// The sender's `Replica` value. A sole voter that crashes can lead the same term twice.
    pub instance: u64,
}

/// The next item to read: an index into `REPLICATED_TABLES`, and a key without the shard's prefix.
#[derive(Default)]
pub(crate) struct Cursor {
    table_index: usize,
    key: Vec<u8>,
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

/// Returns about `max_bytes` of items from `cursor` on, and the cursor of the next chunk if there is one.
pub(crate) fn read_chunk(
    view: &dyn StoreSnapshot,
    shard: ShardId,
    mut cursor: Cursor,
    max_bytes: usize,
) -> Result<(Bytes, Option<Cursor>), StorageError> {
    let (prefix, end) = (records::get_key_prefix(shard), records::get_key_limit(shard));
    let mut items = Vec::new();
    for (table_index, &table) in REPLICATED_TABLES.iter().enumerate().skip(cursor.table_index) {
        let start = [&prefix[..], &std::mem::take(&mut cursor.key)].concat();
        let mut next_cursor = None;
        let mut visit_item = |key: &[u8], value: &[u8]| {
            let key = &key[prefix.len()..];
            if items.len() >= max_bytes.max(1) {
                next_cursor = Some(Cursor { table_index, key: key.to_vec() });
                return ControlFlow::Break(());
            }
            codec::encode_into(&table_index, &mut items);
            for bytes in [key, value] {
                // The encoding of a byte string, without serde's call per byte.
                codec::encode_into(&bytes.len(), &mut items);
                items.extend_from_slice(bytes);
            }
            ControlFlow::Continue(())
        };
        view.scan_range(table, &start, &end, Direction::Forward, ReadMode::Bulk, &mut visit_item)
            .map_err(records::convert_read_error)?;
        if next_cursor.is_some() {
            return Ok((items.into(), next_cursor));
        }
    }
    Ok((items.into(), None))
}
