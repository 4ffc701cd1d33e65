//! The state store of the node: RocksDB, and the history segments beside it.

mod job_queue;

use std::path::Path;
use std::sync::Arc;

use kuroshio_pipeline::decode_history_time_ms;
use kuroshio_proto::ShardId;
use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{HistoryOptions, OsFileSystem, SegmentedStore, StorageError};
use parking_lot::Mutex;

use self::job_queue::JobQueue;

/// It is inside the store's directory, because neither is valid without the other.
const HISTORY_DIRECTORY: &str = "history";
/// The tail of the history takes a third of the store's memory, up to this size.
const MAX_TAIL_BYTES: usize = 256 << 20;
/// The store's memory per running job of each queue.
const JOB_MEMORY_BYTES: usize = 20 << 20;
/// The memory that the memtables may have allocated beyond their records.
const MEMTABLE_OVERHEAD_BYTES: u64 = 8 << 20;

pub(crate) struct NodeStore {
    /// Only for statistics and compaction. Reads and writes go through `segmented`.
    pub rocksdb: Arc<RocksStore>,
    pub segmented: Arc<SegmentedStore>,
    pub apply_queue: Arc<JobQueue>,
    /// It is separate, so that no apply waits behind a repair.
    pub snapshot_queue: Arc<JobQueue>,
    /// Serializes the reclamation of both parts on a disk that may have space for only one.
    pub reclamation_lock: Mutex<()>,
}

impl NodeStore {
    /// `options.memory_bytes` covers both parts.
    pub fn open(path: &Path, mut options: RocksOptions) -> Result<Self, StorageError> {
        let thread_count = options.memory_bytes.div_ceil(JOB_MEMORY_BYTES);
        let (apply_queue, snapshot_queue) = (JobQueue::new(thread_count), JobQueue::new(thread_count));
        let tail_bytes = MAX_TAIL_BYTES.min(options.memory_bytes / 3);
        options.memory_bytes -= tail_bytes;
        let history_path = path.join(HISTORY_DIRECTORY);
        if history_path.is_dir() {
            SegmentedStore::remove_temporary_files(&OsFileSystem::open(&history_path)?)?;
        }
        let rocksdb = Arc::new(RocksStore::open(path, options)?);
        let file_system = Arc::new(OsFileSystem::open(history_path)?);
        let history_options = HistoryOptions::new(decode_history_time_ms, tail_bytes);
        let segmented = Arc::new(SegmentedStore::open(rocksdb.clone(), file_system, history_options)?);
        Ok(Self { rocksdb, segmented, apply_queue, snapshot_queue, reclamation_lock: Mutex::default() })
    }

    /// Estimates the disk space of the replica of `shard`.
    pub fn estimate_shard_bytes(&self, ShardId(shard): ShardId) -> u64 {
        self.rocksdb.estimate_range_bytes(&shard.to_be_bytes(), &(shard + 1).to_be_bytes())
            + self.segmented.get_statistics().shard_bytes.get(&shard).unwrap_or(&0)
    }

    /// Estimates the size that a flush would write now. It blocks.
    pub fn estimate_flush_bytes(&self) -> Result<u64, StorageError> {
        let memory_bytes =
            self.rocksdb.get_statistics()?.memtable_bytes + self.segmented.get_unsealed_bytes() as u64;
        Ok(memory_bytes.saturating_sub(MEMTABLE_OVERHEAD_BYTES))
    }

    /// Returns the disk space that flushes and compactions may need beyond what the files occupy now. It blocks.
    pub fn estimate_compaction_bytes(&self) -> Result<u64, StorageError> {
        Ok(self.rocksdb.estimate_compaction_bytes()? + self.segmented.get_unused_reserve_bytes())
    }
}
