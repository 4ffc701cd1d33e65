//! A [`StateStore`] that keeps [`Table::History`] in append-only segment files, and all other tables in a base store.
//!
//! ```text
//! write batch --> tail (memory) --seal--> segment (file) --index--> extents (base store)
//! ```
//!
//! A record is written once. Deleting it changes only the index, and a segment without a live record is removed whole.
//!
//! A batch's history enters the tail first. The rest of the batch then goes to the base store, together with the number
//! of the shard's last history operation. That number decides what a snapshot sees and what survives a crash, so the
//! batch is atomic. Before the base store flushes, it seals the tail: **a segment is durable before the applied index
//! that covers it.**

mod extent;
mod index;
mod key;
mod manifest;
mod migration;
mod operations;
mod reclamation;
mod recovery;
mod segment;
mod snapshot;
mod statistics;
mod tail;

use std::sync::Arc;

use bytes::Bytes;
use kuroshio_proto::ShardId;
use parking_lot::Mutex;

use self::index::Index;
use self::key::HistoryKey;
pub use self::key::MAX_HISTORY_KEY_BYTES;
use self::manifest::ManifestRecord;
use self::operations::{Deletion, Record, ShardOperations};
use self::reclamation::Reclamation;
use self::snapshot::SegmentedSnapshot;
pub use self::statistics::HistoryStatistics;
use self::tail::{Run, Tail, TailState};
use crate::{
    BaseStore, SortedRun, StateStore, StorageError, StoreSnapshot, Table, TimeDecoder, WriteBatch,
    WriteOperation, WritePacer,
};

/// The configuration of a [`SegmentedStore`].
#[derive(Debug, Clone)]
pub struct HistoryOptions {
    /// Returns the time that [`StoreSnapshot::scan_summaries`] reports for a record.
    pub decode_time_ms: TimeDecoder,
    /// The memory of the tail. It is sealed at half of this, and writers wait above all of it.
    pub memory_bytes: usize,
    /// Dead records up to this size cause neither a rewrite nor an early flush.
    pub min_garbage_bytes: u64,
    /// The time after which a segment is rewritten for any dead record, so that deleted data leaves the disk.
    pub max_garbage_age_ms: u64,
    /// The number of small segments above which the oldest ones are merged.
    pub max_small_segment_count: usize,
}

impl HistoryOptions {
    /// Returns the production settings.
    pub fn new(decode_time_ms: TimeDecoder, memory_bytes: usize) -> Self {
        Self {
            decode_time_ms,
            memory_bytes,
            min_garbage_bytes: 1 << 20,
            max_garbage_age_ms: 6 * 3600 * 1000,
            max_small_segment_count: 2048,
        }
    }

    fn get_segment_bytes(&self) -> usize {
        self.memory_bytes.div_ceil(2)
    }
}

/// The state store of a node.
///
/// Each shard writes one batch at a time. In [`Table::History`], a key has at most [`MAX_HISTORY_KEY_BYTES`], a
/// deletion stays within one shard, and scans go forward.
pub struct SegmentedStore {
    base: Arc<dyn BaseStore>,
    tail: Arc<Tail>,
    options: HistoryOptions,
    // The locks are taken in this order, and before those of the tail.
    reclamation: Mutex<Reclamation>,
    indexing_lock: Mutex<()>,
    index: Mutex<Index>,
    statistics: Mutex<HistoryStatistics>,
}

impl SegmentedStore {
    /// Returns the current statistics. It performs no I/O.
    pub fn get_statistics(&self) -> HistoryStatistics {
        let memory_bytes = self.tail.state.lock().memory_bytes;
        HistoryStatistics { memory_bytes, ..self.statistics.lock().clone() }
    }

    /// Blocks until [`Self::maintain_tail`] has work.
    pub fn wait_for_tail(&self) {
        self.tail.work_signal.wait_while(&mut self.tail.state.lock(), |state| !self.has_tail_work(state));
    }

    /// Seals the tail if it is large enough, and indexes the sealed segments. It blocks. Unless a thread calls it, the
    /// writers do this work when the tail's memory is full.
    pub fn maintain_tail(&self) -> Result<(), StorageError> {
        if self.tail.state.lock().unsealed_bytes >= self.options.get_segment_bytes() {
            self.tail.seal_runs()?;
        }
        self.index_segments()
    }

    fn has_tail_work(&self, state: &TailState) -> bool {
        state.unsealed_bytes >= self.options.get_segment_bytes() || state.has_indexable_segment()
    }

    fn build_snapshot(&self) -> SegmentedSnapshot {
        // The lock keeps a run from being indexed and removed between the two.
        let state = self.tail.state.lock();
        let (base, version) = (self.base.take_snapshot(), state.version.clone());
        SegmentedSnapshot { base, version, file_system: self.tail.file_system.clone() }
    }

    fn persist_tail(&self) -> Result<(), StorageError> {
        self.tail.seal_runs()?;
        self.index_segments()
    }

    /// Returns the history operations of `batch` by shard, and its other operations.
    fn split_batch(&self, batch: &WriteBatch) -> Result<(Vec<Run>, WriteBatch), StorageError> {
        let (mut base_count, mut record_count, mut value_bytes) = (0, 0, 0);
        for (table, operation) in batch.iter_operations() {
            match (table, operation) {
                (Table::History, WriteOperation::Put(_, value)) => {
                    (record_count, value_bytes) = (record_count + 1, value_bytes + value.len());
                }
                _ => base_count += 1,
            }
        }
        let (mut runs, mut base_batch) = (Vec::<Run>::new(), WriteBatch::default());
        base_batch.reserve_capacity(base_count, batch.get_size_bytes() - value_bytes);
        for (table, operation) in batch.iter_operations() {
            if table != Table::History {
                base_batch.add_operation(table, operation);
                continue;
            }
            let Some(range) = parse_operation(operation)? else { continue };
            let shard = range.start.shard;
            let index = runs.iter().position(|run| run.operations.shard == shard).unwrap_or(runs.len());
            if index == runs.len() {
                let previous_number = self.tail.state.lock().get_written_number(shard);
                runs.push(Run::new(shard, previous_number, record_count, value_bytes));
                (record_count, value_bytes) = (0, 0);
            }
            let Run { operations, values, .. } = &mut runs[index];
            operations.last_number += 1;
            let number = operations.last_number;
            if let WriteOperation::Put(key, value) = operation {
                let (time_ms, offset) = ((self.options.decode_time_ms)(key, value), values.len() as u64);
                let value_bytes = value.len().try_into().expect("a record is smaller than its Raft entry");
                operations.records.push(Record { key: range.start, number, time_ms, offset, value_bytes });
                values.extend_from_slice(value);
            } else {
                operations.deletions.push(Deletion { range, number });
            }
        }
        runs.iter_mut().for_each(Run::sort_operations);
        Ok((runs, base_batch))
    }

    fn write_runs(&self, runs: Vec<Run>, mut base_batch: WriteBatch) -> Result<(), StorageError> {
        if runs.is_empty() {
            return self.base.write_batch(&base_batch);
        }
        let (memory_bytes, pacer) = (self.tail.state.lock().memory_bytes, self.tail.file_system.get_pacer());
        if let Some(pacer) = pacer {
            pacer.record_input(runs.iter().map(|run| run.values.len()).sum());
            // A seal begins at half of the memory, and normally ends at 6/8 of it.
            pacer.set_backlog_level(
                2 * (8 * memory_bytes / self.options.memory_bytes.max(1)).saturating_sub(6),
            );
        }
        if memory_bytes > self.options.memory_bytes {
            let _suspension = pacer.map(WritePacer::suspend_pacing);
            self.tail.wait_for_seal();
            self.index_segments()?;
            if self.tail.state.lock().memory_bytes > self.options.memory_bytes {
                self.persist_tail()?;
            }
        }
        self.tail.run_update(|| {
            let mut written_numbers = Vec::with_capacity(runs.len());
            for run in runs {
                let ShardOperations { shard, last_number, .. } = run.operations;
                ManifestRecord::WrittenNumber.put_record(shard.into(), &last_number, &mut base_batch);
                written_numbers.push((shard, last_number));
                self.tail.state.lock().push_run(Arc::new(run));
            }
            self.base.write_batch(&base_batch)?;
            let mut state = self.tail.state.lock();
            state.written_numbers.extend(written_numbers);
            if self.has_tail_work(&state) {
                self.tail.work_signal.notify_one();
            }
            Ok(())
        })
    }
}

/// Returns the keys that an `operation` on the history writes, unless there are none.
fn parse_operation(
    operation: WriteOperation<'_>,
) -> Result<Option<std::ops::Range<HistoryKey>>, StorageError> {
    match operation {
        WriteOperation::Put(key, _) | WriteOperation::Delete(key) => {
            if !(size_of::<u32>()..=MAX_HISTORY_KEY_BYTES).contains(&key.len()) {
                return Err(StorageError::UnsupportedFormat(format!(
                    "a history key has {} bytes, expected 4..={MAX_HISTORY_KEY_BYTES}",
                    key.len()
                )));
            }
            let key = HistoryKey::from_bytes(key);
            Ok(Some(key..key.get_successor()))
        }
        WriteOperation::DeleteRange(start, end) => {
            let range = HistoryKey::from_bytes(start)..HistoryKey::from_bytes(end);
            let shard_end = HistoryKey::from_bytes(&range.start.shard.saturating_add(1).to_be_bytes());
            assert!(range.end <= shard_end, "the deletion of {range:?} must stay within one shard");
            Ok(Some(range).filter(|range| !range.is_empty()))
        }
    }
}

impl StateStore for SegmentedStore {
    fn take_snapshot(&self) -> Arc<dyn StoreSnapshot> {
        Arc::new(self.build_snapshot())
    }

    fn take_shard_snapshot(&self, ShardId(shard): ShardId) -> Arc<dyn StoreSnapshot> {
        let mut snapshot = self.build_snapshot();
        let runs = &mut Arc::make_mut(&mut snapshot.version).runs;
        *runs = runs.remove_with_key(&shard).into_iter().collect();
        Arc::new(snapshot)
    }

    fn has_write_backlog(&self) -> Result<bool, StorageError> {
        self.base.has_write_backlog()
    }

    fn write_batch(&self, batch: &WriteBatch) -> Result<(), StorageError> {
        let (runs, base_batch) = self.split_batch(batch)?;
        self.write_runs(runs, base_batch)
    }

    fn write_owned_batch(&self, batch: WriteBatch) -> Result<(), StorageError> {
        let (runs, base_batch) = self.split_batch(&batch)?;
        drop(batch);
        self.write_runs(runs, base_batch)
    }

    fn begin_sorted_run(self: Arc<Self>) -> Box<dyn SortedRun> {
        self.base.clone().begin_sorted_run()
    }

    fn flush_writes(&self) -> Result<(), StorageError> {
        let _suspension = self.tail.file_system.get_pacer().map(WritePacer::suspend_pacing);
        self.base.flush_writes()
    }

    fn flush_writes_gradually(&self) -> Result<(), StorageError> {
        self.base.flush_writes_gradually()
    }

    fn get_durable_value(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        assert_ne!(table, Table::History, "only the base store distinguishes durable values");
        self.base.get_durable_value(table, key)
    }
}
