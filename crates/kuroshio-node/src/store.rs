//! The state store of the node: RocksDB, and the history segments beside it.

mod job_queue;

use std::path::Path;
use std::sync::Arc;

use kuroshio_admission::{DiskBudget, DiskSpace};
use kuroshio_proto::ShardId;
use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_state::decode_history_time_ms;
use kuroshio_storage::{HistoryOptions, OsFileSystem, SegmentedStore, StorageError};

use self::job_queue::JobQueue;

/// It is inside the store's directory, because neither is valid without the other.
const HISTORY_DIRECTORY: &str = "history";
/// The tail of the history takes a third of the store's memory, up to this size.
const MAX_TAIL_BYTES: usize = 256 << 20;
/// The store's memory per running job of each queue.
const JOB_MEMORY_BYTES: usize = 20 << 20;

pub(crate) struct NodeStore {
    /// Only for statistics and compaction. Reads and writes go through `segmented`.
    pub rocksdb: Arc<RocksStore>,
    pub segmented: Arc<SegmentedStore>,
    pub apply_queue: Arc<JobQueue>,
    /// It is separate, so that no apply waits behind a repair.
    pub snapshot_queue: Arc<JobQueue>,
}

impl NodeStore {
    /// `options.memory_bytes` covers both parts.
    pub fn open(
        path: &Path,
        mut options: RocksOptions,
        budget: &Arc<DiskBudget>,
    ) -> Result<Self, StorageError> {
        let thread_count = options.memory_bytes.div_ceil(JOB_MEMORY_BYTES);
        let (apply_queue, snapshot_queue) = (JobQueue::new(thread_count), JobQueue::new(thread_count));
        let tail_bytes = MAX_TAIL_BYTES.min(options.memory_bytes / 3);
        options.memory_bytes -= tail_bytes;
        let history_path = path.join(HISTORY_DIRECTORY);
        if history_path.is_dir() {
            SegmentedStore::remove_temporary_files(&OsFileSystem::open(&history_path)?)?;
        }
        let rocksdb = Arc::new(RocksStore::open_with_budget(path, options, budget.clone())?);
        let file_system = Arc::new(OsFileSystem::open(history_path)?.with_budget(budget.clone()));
        let history_options = HistoryOptions::new(decode_history_time_ms, tail_bytes);
        let segmented = Arc::new(SegmentedStore::open(rocksdb.clone(), file_system, history_options)?);
        Ok(Self { rocksdb, segmented, apply_queue, snapshot_queue })
    }

    /// Estimates the disk space of the replica of `shard`.
    pub fn estimate_shard_bytes(&self, ShardId(shard): ShardId) -> u64 {
        self.rocksdb.estimate_range_bytes(&shard.to_be_bytes(), &(shard + 1).to_be_bytes())
            + self.segmented.get_statistics().shard_bytes.get(&shard).unwrap_or(&0)
    }

    /// Returns the size of the store's files, with their garbage.
    pub fn measure_file_bytes(&self) -> u64 {
        let table_bytes =
            self.rocksdb.get_statistics().map_or(0, |statistics| statistics.table_file_bytes.iter().sum());
        table_bytes + self.segmented.get_statistics().file_bytes
    }

    /// Returns the store's part of a measurement of the disk. It blocks.
    pub fn measure_space(&self) -> Result<DiskSpace, StorageError> {
        let history = self.segmented.get_statistics();
        let flush_bytes = self.rocksdb.estimate_flush_bytes()? + history.memory_bytes as u64;
        let partial_output_bytes = self.rocksdb.measure_partial_output_bytes()?;
        Ok(DiskSpace {
            flush_bytes,
            partial_output_bytes,
            compaction_bytes: self.rocksdb.estimate_compaction_bytes()?.saturating_sub(partial_output_bytes)
                + self.segmented.get_unused_reserve_bytes(),
            pinned_bytes: self.rocksdb.estimate_pinned_bytes() + history.pinned_bytes,
            ..DiskSpace::default()
        })
    }
}
