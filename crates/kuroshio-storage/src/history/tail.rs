//! The tail: the writes that are not indexed yet, in memory, and their sealing into segments.
//!
//! Nothing here calls the base store, so the base store can seal the tail from within a flush.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use imbl::{OrdMap, Vector};
use kuroshio_proto::prefetch_memory;
use parking_lot::{Condvar, Mutex};

use super::key::HistoryKey;
use super::operations::{Deletion, DeletionMap, Record, ShardOperations};
use super::segment::{SegmentDirectory, SegmentWriter};
use crate::{FileSystem, StorageError};

/// The number of records by which loading runs ahead of copying. In key order, values are scattered over all runs.
const PREFETCH_DISTANCE: usize = 8;

/// The operations of one write batch on one shard.
pub(super) struct Run {
    pub operations: ShardOperations,
    pub values: Vec<u8>,
    /// The effect of the deletions, in key order.
    disjoint_deletions: Vec<Deletion>,
}

impl Run {
    pub fn new(shard: u32, previous_number: u64, record_count: usize, value_bytes: usize) -> Self {
        let (last_number, deletions, records) =
            (previous_number, Vec::new(), Vec::with_capacity(record_count));
        let operations = ShardOperations { shard, previous_number, last_number, deletions, records };
        Self { operations, values: Vec::with_capacity(value_bytes), disjoint_deletions: Vec::new() }
    }

    /// Prepares the complete run for [`Self::find_operations`].
    pub fn sort_operations(&mut self) {
        self.operations.records.sort_by_key(|record| record.key);
        self.disjoint_deletions = DeletionMap::new(&self.operations.deletions).iter_deletions().collect();
    }

    /// Returns the records from the start of `range` on, and the deletions that overlap it.
    pub fn find_operations(&self, range: &Range<HistoryKey>) -> (&[Record], impl Iterator<Item = &Deletion>) {
        let (records, deletions) = (&self.operations.records, &self.disjoint_deletions);
        let deletions = &deletions[deletions.partition_point(|deletion| deletion.range.end <= range.start)..];
        let records = &records[records.partition_point(|record| record.key < range.start)..];
        (records, deletions.iter().take_while(|deletion| deletion.range.start < range.end))
    }

    pub fn get_value(&self, record: &Record) -> &[u8] {
        &self.values[record.offset as usize..][..record.value_bytes as usize]
    }

    /// Includes the copy of the operations that sealing makes.
    fn get_memory_bytes(&self) -> usize {
        let ShardOperations { records, deletions, .. } = &self.operations;
        let operation_bytes = records.len() * size_of::<Record>() + deletions.len() * size_of::<Deletion>();
        size_of::<Self>()
            + self.values.capacity()
            + size_of_val(&self.disjoint_deletions[..])
            + 2 * operation_bytes
    }
}

/// What a snapshot needs besides one of the base store.
#[derive(Clone, Default)]
pub(super) struct Version {
    /// Each shard's runs, in order. A run is added before its batch is written, and removed after it is indexed.
    pub runs: OrdMap<u32, Vector<Arc<Run>>>,
    /// The segments to which the index may refer. A file is not removed while its pin is shared.
    pub segment_pins: OrdMap<u64, Arc<()>>,
    /// An upper bound of the keys of `segment_pins`. Each insertion replaces the allocation.
    last_pinned_segment: Arc<u64>,
}

#[derive(Default)]
pub(super) struct TailState {
    pub version: Arc<Version>,
    /// The number of each shard's last operation whose batch the base store has written.
    pub written_numbers: BTreeMap<u32, u64>,
    unsealed_runs: Vec<Arc<Run>>,
    pub unsealed_bytes: usize,
    /// The memory of all runs.
    pub memory_bytes: usize,
    /// The durable segments that are not indexed, in order.
    sealed_segments: VecDeque<SegmentDirectory>,
    /// The replaced values of [`Version::last_pinned_segment`], which only snapshots hold.
    snapshot_segment_bounds: Vec<Weak<u64>>,
}

impl TailState {
    pub fn get_written_number(&self, shard: u32) -> u64 {
        self.written_numbers.get(&shard).copied().unwrap_or(0)
    }

    pub fn push_run(&mut self, run: Arc<Run>) {
        let ShardOperations { shard, previous_number, .. } = run.operations;
        let runs = Arc::make_mut(&mut self.version).runs.entry(shard).or_default();
        let last_number = runs.back().map(|last| last.operations.last_number);
        runs.push_back(run.clone());
        let last_number = last_number.unwrap_or_else(|| self.get_written_number(shard));
        assert_eq!(previous_number, last_number, "shard {shard} must write one batch at a time");
        self.unsealed_bytes += run.get_memory_bytes();
        self.memory_bytes += run.get_memory_bytes();
        self.unsealed_runs.push(run);
    }

    pub fn insert_segment_pin(&mut self, segment: u64) {
        let version = Arc::make_mut(&mut self.version);
        version.segment_pins.insert(segment, Arc::new(()));
        self.snapshot_segment_bounds.push(Arc::downgrade(&version.last_pinned_segment));
        version.last_pinned_segment = Arc::new(segment.max(*version.last_pinned_segment));
        self.snapshot_segment_bounds.retain(|bound| bound.strong_count() > 0);
    }

    /// Returns the last segment that a snapshot retains. It ignores the snapshots taken since the last segment was added.
    pub fn find_last_retained_segment(&self) -> Option<u64> {
        self.snapshot_segment_bounds.iter().filter_map(|bound| Some(*bound.upgrade()?)).max()
    }

    pub fn has_unsealed_deletion(&self) -> bool {
        self.unsealed_runs.iter().any(|run| !run.operations.deletions.is_empty())
    }

    /// Returns whether the base store has written every batch of the oldest sealed segment. If it were indexed earlier,
    /// a snapshot or a crash could keep a batch's history without its rows.
    pub fn has_indexable_segment(&self) -> bool {
        let is_written = |operations: &ShardOperations| {
            operations.last_number <= self.get_written_number(operations.shard)
        };
        self.sealed_segments.front().is_some_and(|directory| directory.shards.iter().all(is_written))
    }

    pub fn pop_indexable_segment(&mut self) -> Option<SegmentDirectory> {
        self.has_indexable_segment().then(|| self.sealed_segments.pop_front()).flatten()
    }

    /// Removes the runs of `shard` up to `indexed_number`. The caller frees them after it has released the lock.
    pub fn remove_runs(&mut self, shard: u32, indexed_number: u64, removed_runs: &mut Vec<Arc<Run>>) {
        let version = Arc::make_mut(&mut self.version);
        let mut runs = version.runs.remove(&shard).unwrap_or_default();
        while runs.front().is_some_and(|run| run.operations.last_number <= indexed_number)
            && let Some(run) = runs.pop_front()
        {
            self.memory_bytes -= run.get_memory_bytes();
            removed_runs.push(run);
        }
        if !runs.is_empty() {
            version.runs.insert(shard, runs);
        }
    }
}

pub(super) struct Tail {
    pub file_system: Arc<dyn FileSystem>,
    pub state: Mutex<TailState>,
    /// Signals that the tail should be sealed, or that a segment can be indexed.
    pub work_signal: Condvar,
    pub last_segment: AtomicU64,
    /// Held while a segment is sealed, so that a caller also waits for the runs that an earlier one took.
    seal_lock: Mutex<()>,
    failure: OnceLock<StorageError>,
}

impl Tail {
    pub fn new(file_system: Arc<dyn FileSystem>) -> Self {
        let (state, work_signal, last_segment, seal_lock, failure) = Default::default();
        Self { file_system, state, work_signal, last_segment, seal_lock, failure }
    }

    /// Runs `update` unless an earlier one has failed, after which the memory no longer describes the disk.
    pub fn run_update<T>(&self, update: impl FnOnce() -> Result<T, StorageError>) -> Result<T, StorageError> {
        match self.failure.get() {
            Some(error) => Err(error.clone()),
            None => update().map_err(|error| self.failure.get_or_init(|| error).clone()),
        }
    }

    pub fn create_segment(&self) -> Result<SegmentWriter<'_>, StorageError> {
        SegmentWriter::create_file(&*self.file_system, self.last_segment.fetch_add(1, Ordering::Relaxed) + 1)
    }

    /// Blocks while another thread seals a segment.
    pub fn wait_for_seal(&self) {
        drop(self.seal_lock.lock());
    }

    /// Makes every run durable. It blocks.
    pub fn seal_runs(&self) -> Result<(), StorageError> {
        let _seal_guard = self.seal_lock.lock();
        self.run_update(|| {
            let mut runs = {
                let mut state = self.state.lock();
                state.unsealed_bytes = 0;
                std::mem::take(&mut state.unsealed_runs)
            };
            if runs.is_empty() {
                return Ok(());
            }
            runs.sort_by_key(|run| run.operations.shard);
            let mut writer = self.create_segment()?;
            let shards = (runs.chunk_by(|first, second| first.operations.shard == second.operations.shard))
                .map(|runs| write_runs(runs, &mut writer))
                .collect::<Result<_, _>>()?;
            let directory = writer.finish_file(shards)?;
            self.state.lock().sealed_segments.push_back(directory);
            self.work_signal.notify_one();
            Ok(())
        })
    }
}

/// Merges consecutive `runs` of one shard.
fn write_runs(runs: &[Arc<Run>], writer: &mut SegmentWriter<'_>) -> Result<ShardOperations, StorageError> {
    let mut sources = Vec::with_capacity(runs.iter().map(|run| run.operations.records.len()).sum());
    for run in runs {
        sources.extend(run.operations.records.iter().map(|record| (record, run.get_value(record))));
    }
    // The sort is stable, and merges the sorted runs.
    sources.sort_by(|first, second| Ord::cmp(&first.0.key, &second.0.key));
    let mut records = Vec::with_capacity(sources.len());
    for (index, &(record, value)) in sources.iter().enumerate() {
        if let Some((_, later_value)) = sources.get(index + PREFETCH_DISTANCE) {
            prefetch_memory(*later_value);
        }
        records.push(Record { offset: writer.append_value(record.key, value)?, ..*record });
    }
    Ok(ShardOperations {
        shard: runs[0].operations.shard,
        previous_number: runs[0].operations.previous_number,
        last_number: runs[runs.len() - 1].operations.last_number,
        deletions: runs.iter().flat_map(|run| &run.operations.deletions).cloned().collect(),
        records,
    })
}
