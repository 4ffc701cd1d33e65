//! The interface of the ordered store that holds the applied state of every shard on a node.
//!
//! A write is atomic and immediately visible, but becomes durable only at a later flush. After a crash the
//! store holds a prefix of the writes, and replicas replay the rest from the Raft log.
//!
//! Every key begins with the 4 big-endian bytes of its shard id, so that a shard is transferred or removed
//! without knowledge of its content.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_proto::ShardId;

use crate::{LiveScan, ScanEnd};

/// A key space with its own access pattern. Writes are atomic across tables.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Table {
    /// The state of each replica: applied index and membership. A snapshot transfer does not copy it.
    Replica,
    /// Database descriptors and the indexes of pending maintenance: small, and often overwritten.
    Metadata,
    /// The tenants' keys and values.
    Data,
    /// The records of permanent request ids, and the index of deadlines.
    Requests,
    /// Feed records, the records of UUIDv7s and move logs: written once, and removed by ranges in about the same order.
    History,
}

impl Table {
    /// Every table, in the order of declaration.
    pub const ALL: [Self; 5] = [Self::Replica, Self::Metadata, Self::Data, Self::Requests, Self::History];
}

/// A local storage failure. It stops the process, because the replica can no longer trust its disk.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// Stored bytes are missing, fail a checksum or contradict each other. The node discards its data.
    #[error("storage is corrupt: {0}")]
    Corruption(String),
    /// Intact bytes have a version or an encoding that this program does not know. The node keeps its data.
    #[error("unsupported storage format: {0}")]
    UnsupportedFormat(String),
    /// The operating system reported an error.
    #[error("storage I/O failed: {0}")]
    Io(String),
}

/// One element of a [`WriteBatch`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WriteOperation<'a> {
    /// Sets the key (first) to the value (second).
    Put(&'a [u8], &'a [u8]),
    /// Removes the key.
    Delete(&'a [u8]),
    /// Removes the keys from the start (first, inclusive) to the end (second, exclusive).
    DeleteRange(&'a [u8], &'a [u8]),
}

#[derive(Debug, Clone, Copy)]
enum WriteKind {
    Put,
    Delete,
    DeleteRange,
}

/// Writes that apply atomically and in order. All keys and values share one buffer.
#[derive(Debug, Clone, Default)]
pub struct WriteBatch {
    buffer: Vec<u8>,
    /// The table, the kind and the sizes of the two operands of each operation.
    headers: Vec<(Table, WriteKind, usize, usize)>,
}

impl WriteBatch {
    /// Allocates for `operation_count` more operations with `size_bytes` of keys and values, and for a few small ones.
    pub fn reserve_capacity(&mut self, operation_count: usize, size_bytes: usize) {
        self.headers.reserve(operation_count + 4);
        self.buffer.reserve(size_bytes + 1024);
    }

    /// Sets `key` to `value`.
    pub fn put_key(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.push_operation(table, WriteKind::Put, key, value);
    }

    /// Removes `key`.
    pub fn delete_key(&mut self, table: Table, key: &[u8]) {
        self.push_operation(table, WriteKind::Delete, key, &[]);
    }

    /// Removes the keys in `start..end`. Many range deletions slow reads until they are compacted.
    pub fn delete_range(&mut self, table: Table, start: &[u8], end: &[u8]) {
        self.push_operation(table, WriteKind::DeleteRange, start, end);
    }

    /// Appends `operation`.
    pub fn add_operation(&mut self, table: Table, operation: WriteOperation<'_>) {
        match operation {
            WriteOperation::Put(key, value) => self.put_key(table, key, value),
            WriteOperation::Delete(key) => self.delete_key(table, key),
            WriteOperation::DeleteRange(start, end) => self.delete_range(table, start, end),
        }
    }

    /// Returns whether the batch holds no operation.
    pub fn is_empty(&self) -> bool {
        self.headers.is_empty()
    }

    /// Returns the total size of the keys and values.
    pub fn get_size_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Iterates over the operations in order.
    pub fn iter_operations(&self) -> impl Iterator<Item = (Table, WriteOperation<'_>)> {
        let mut remainder = self.buffer.as_slice();
        self.headers.iter().map(move |&(table, kind, first_bytes, second_bytes)| {
            let operands;
            (operands, remainder) = remainder.split_at(first_bytes + second_bytes);
            let (first, second) = operands.split_at(first_bytes);
            let operation = match kind {
                WriteKind::Put => WriteOperation::Put(first, second),
                WriteKind::Delete => WriteOperation::Delete(first),
                WriteKind::DeleteRange => WriteOperation::DeleteRange(first, second),
            };
            (table, operation)
        })
    }

    fn push_operation(&mut self, table: Table, kind: WriteKind, first: &[u8], second: &[u8]) {
        self.buffer.extend_from_slice(first);
        self.buffer.extend_from_slice(second);
        self.headers.push((table, kind, first.len(), second.len()));
    }
}

/// The order of a scan.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// Ascending keys.
    Forward,
    /// Descending keys.
    Reverse,
}

/// Whether a read may wait for the disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReadMode {
    /// The read may block.
    Blocking,
    /// The read fails with [`ReadError::NotCached`] instead of blocking, so an event loop may perform it.
    CachedOnly,
    /// The read may block, and adds nothing to the cache. It is for data that is read once.
    Bulk,
}

/// A call of [`StoreSnapshot::advance_lookup`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LookupStep {
    /// The first one for a key. It may block briefly, but waits for no read of a row.
    Start,
    /// A later one, which waits for the disk read that the previous one started.
    Resume,
}

/// The failure of a read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// A `CachedOnly` read needs the disk. A scan may have visited some entries.
    #[error("the read needs data that is not cached")]
    NotCached,
    /// The record may be in a partition, from which the snapshot has not fetched it. A scan may have visited some entries.
    /// No store returns this error, only the snapshot that merges a large database's buffers with its partitions.
    #[error("the read needs data from a partition")]
    NeedsBase,
    /// The store failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl ReadError {
    /// Converts the error of a read that was allowed to block.
    pub fn into_storage_error(self) -> StorageError {
        match self {
            Self::Storage(error) => error,
            Self::NotCached | Self::NeedsBase => unreachable!("a blocking read of the store failed: {self}"),
        }
    }
}

/// What trimming needs to know about a record of [`Table::History`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RecordSummary {
    /// The result of the [`TimeDecoder`].
    pub time_ms: u64,
    /// The size of the value.
    pub value_bytes: usize,
}

/// Returns the time of a record of [`Table::History`] from its key and its value.
pub type TimeDecoder = fn(&[u8], &[u8]) -> u64;

/// Receives the key and the summary of each scanned record.
pub type SummaryVisitor<'a> = dyn FnMut(&[u8], RecordSummary) -> ControlFlow<()> + 'a;

/// Receives the key and the value of each scanned entry.
pub type ScanVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// An immutable view of the store.
pub trait StoreSnapshot: Send + Sync {
    /// Returns the value of `key`.
    fn get_value(&self, table: Table, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError>;

    /// Returns the value of `key` in [`Table::Data`], or starts the next disk read for it and fails with
    /// [`ReadError::NotCached`]. One thread can thus have the reads of many keys in flight.
    fn advance_lookup(&self, key: &[u8], step: LookupStep) -> Result<Option<Bytes>, ReadError> {
        let mode = if step == LookupStep::Start { ReadMode::CachedOnly } else { ReadMode::Blocking };
        self.get_value(Table::Data, key, mode)
    }

    /// Visits the entries in `start..end` until `visitor` breaks. It visits none if `start >= end`.
    fn scan_range(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        mode: ReadMode,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<(), ReadError>;

    /// Like a forward scan of [`Table::History`], without the values. A [`SegmentedStore`](crate::SegmentedStore),
    /// whose options must have the same `decode_time_ms`, answers it from its index.
    fn scan_summaries(
        &self,
        start: &[u8],
        end: &[u8],
        mode: ReadMode,
        decode_time_ms: TimeDecoder,
        visitor: &mut SummaryVisitor<'_>,
    ) -> Result<(), ReadError> {
        self.scan_range(Table::History, start, end, Direction::Forward, mode, &mut |key, value| {
            visitor(key, RecordSummary { time_ms: decode_time_ms(key, value), value_bytes: value.len() })
        })
    }

    /// Visits the unexpired rows of a range of [`Table::Data`]. A long run of tombstones or expired rows is passed
    /// by one scan, and skipped by later ones.
    fn scan_live_rows(&self, scan: LiveScan<'_>, visitor: &mut ScanVisitor<'_>)
    -> Result<ScanEnd, ReadError>;
}

/// Writes rows of [`Table::Data`] in ascending order, at a fraction of the cost of batches.
///
/// The rows bypass the order of the writes: any of them may become visible and durable at any time, even if the run is
/// dropped, and even in an earlier snapshot that no range deletion of their keys has followed. So their range must serve no
/// reader, get no other write, and have no unflushed one. Both methods may block.
pub trait SortedRun: Send {
    /// Sets `key`, which exceeds the previous one, to `value`.
    fn add_row(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError>;

    /// Completes the write of all rows. They are durable after the next flush.
    fn finish_run(self: Box<Self>) -> Result<(), StorageError>;
}

/// The ordered store of one node.
pub trait StateStore: Send + Sync {
    /// Returns a view that includes every completed write. It never blocks on the disk.
    fn take_snapshot(&self) -> Arc<dyn StoreSnapshot>;

    /// Like [`Self::take_snapshot`], for a long-lived view that reads only `shard`. It retains no memory of the others.
    fn take_shard_snapshot(&self, _shard: ShardId) -> Arc<dyn StoreSnapshot> {
        self.take_snapshot()
    }

    /// Returns whether flushes or compactions are so far behind that further writes would soon stall.
    fn has_write_backlog(&self) -> Result<bool, StorageError> {
        Ok(false)
    }

    /// Applies `batch` atomically. It may block.
    fn write_batch(&self, batch: &WriteBatch) -> Result<(), StorageError>;

    /// Like [`Self::write_batch`]. A store that copies `batch` frees it before the write.
    fn write_owned_batch(&self, batch: WriteBatch) -> Result<(), StorageError> {
        self.write_batch(&batch)
    }

    /// Returns an empty run. It performs no I/O.
    fn begin_sorted_run(self: Arc<Self>) -> Box<dyn SortedRun>;

    /// Makes every completed write durable. It blocks.
    fn flush_writes(&self) -> Result<(), StorageError>;

    /// Like [`Self::flush_writes`], at the rate of a [`WritePacer`](crate::WritePacer). It can take many seconds.
    fn flush_writes_gradually(&self) -> Result<(), StorageError> {
        self.flush_writes()
    }

    /// Returns a value of `key` that a crash cannot undo: the flushed one. It may block.
    fn get_durable_value(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError>;
}

/// Makes durable whatever the writes to a [`BaseStore`] so far depend on. It must not call the store.
pub type FlushHook = Box<dyn Fn() -> Result<(), StorageError> + Send + Sync>;

/// A store on which a [`SegmentedStore`](crate::SegmentedStore) can be built.
pub trait BaseStore: StateStore {
    /// From now on, a write becomes durable only once a call of `hook` that began after the write began has succeeded.
    /// Call it at most once.
    fn set_flush_hook(&self, hook: FlushHook);
}
