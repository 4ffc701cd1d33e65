//! The state that results from applying a shard's committed entries one at a time.
//!
//! A checksum is the XOR of the hashes of all items, so the reference updates its own with each write.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use kuroshio_admission::NodeBudget;
use kuroshio_proto::{
    Consistency, DatabaseId, EntryPosition, NodeId, ReadRequest, ReadResponse, Response, ShardId, ShardReply,
};
use kuroshio_replica::put_term_gap;
use kuroshio_routing::decode_result;
use kuroshio_state::{Applier, CommittedView, ReadProgress, SnapshotRead};
use kuroshio_storage::{
    Direction, MemoryStore, ReadMode, StateStore, StorageError, StoreSnapshot, Table, WriteBatch,
    WriteOperation,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

fn hash_item(table: Table, key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64_with_seed(key, table as u64))
}

/// Returns the checksum of the replicated tables of `shard` in `state`.
pub(super) fn compute_checksum(shard: ShardId, state: &dyn StoreSnapshot) -> u64 {
    let (start, end) = (shard.0.to_be_bytes(), (shard.0 + 1).to_be_bytes());
    let mut checksum = 0;
    for table in Table::ALL.into_iter().filter(|&table| table != Table::Replica) {
        let mut add_item = |key: &[u8], value: &[u8]| {
            checksum ^= hash_item(table, key, value);
            ControlFlow::Continue(())
        };
        state
            .scan_range(table, &start, &end, Direction::Forward, ReadMode::Blocking, &mut add_item)
            .unwrap_or_else(|error| panic!("equal state: {error}"));
    }
    checksum
}

pub(super) struct ReferenceState {
    pub checksum: u64,
    shard: ShardId,
    pub store: MemoryStore,
    applier: Applier,
    item_hashes: BTreeMap<(Table, Vec<u8>), u64>,
}

impl ReferenceState {
    pub fn new(shard: ShardId) -> Self {
        Self {
            checksum: 0,
            shard,
            store: MemoryStore::new(),
            applier: Applier::new(shard),
            item_hashes: BTreeMap::new(),
        }
    }

    pub fn apply_entry(&mut self, term: u64, data: Bytes) -> Result<(), StorageError> {
        let mut batch = WriteBatch::default();
        self.applier.build_write_batch(&*self.store.take_snapshot(), &[(term, data)], &mut batch)?;
        self.write_batch(&batch)
    }

    /// Records that the entry at `next` follows the one at `previous`.
    pub fn apply_boundary(
        &mut self,
        previous: EntryPosition,
        next: EntryPosition,
    ) -> Result<(), StorageError> {
        let mut batch = WriteBatch::default();
        put_term_gap(&mut batch, self.shard, (previous, next));
        if batch.is_empty() { Ok(()) } else { self.write_batch(&batch) }
    }

    fn write_batch(&mut self, batch: &WriteBatch) -> Result<(), StorageError> {
        for (table, operation) in batch.iter_operations() {
            self.checksum ^= match operation {
                WriteOperation::Put(key, value) => {
                    let hash = hash_item(table, key, value);
                    hash ^ self.item_hashes.insert((table, key.to_vec()), hash).unwrap_or(0)
                }
                WriteOperation::Delete(key) => self.item_hashes.remove(&(table, key.to_vec())).unwrap_or(0),
                WriteOperation::DeleteRange(start, end) => {
                    let removed = self
                        .item_hashes
                        .extract_if((table, start.to_vec())..(table, end.to_vec()), |_, _| true);
                    removed.fold(0, |total, (_, hash)| total ^ hash)
                }
            };
        }
        self.store.write_batch(batch)
    }

    /// Returns the sequence number of `database`, or `None` unless it is active.
    pub fn read_sequence(&self, database: DatabaseId) -> Option<u64> {
        let request = ReadRequest { consistency: Consistency::Eventual, ..ReadRequest::default() };
        self.read_database(database, request).map(|read| read.sequence)
    }

    /// Returns the answer to the eventual read `request`, or `None` unless `database` is active.
    pub fn read_database(&self, database: DatabaseId, request: ReadRequest) -> Option<ReadResponse> {
        let limit = NodeBudget::new(1 << 30).build_result_limit(NodeId(0), None);
        let view = CommittedView::from_snapshot(self.shard, database, self.store.take_snapshot());
        let reply = SnapshotRead::from(request).read_slice(&view, &limit);
        let ReadProgress::Answered(ShardReply::Done(result) | ShardReply::DoneInPlace { result, .. }) =
            reply.expect("the reference store has no fault")
        else {
            return None;
        };
        match decode_result(&result) {
            Ok(Response::Read(read)) => Some(read),
            _ => None,
        }
    }
}
