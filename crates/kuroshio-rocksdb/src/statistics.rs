//! The sizes, memory use and stalls of the store, for metrics.

use std::sync::atomic::Ordering;
use std::time::Duration;

use kuroshio_storage::{StorageError, Table};
use rocksdb::{CStrLike, properties};

use crate::RocksStore;
use crate::blob_files::compute_collection_bytes;
use crate::error::convert_error;
use crate::store::get_family;

/// The gauges and counters of a [`RocksStore`].
#[derive(Debug, Clone, Default)]
pub struct RocksStatistics {
    /// The size of the live table and blob files of each table, in the order of [`Table::ALL`].
    pub table_file_bytes: [u64; Table::ALL.len()],
    /// The used part of [`RocksOptions::memory_bytes`](crate::RocksOptions::memory_bytes).
    pub memory_bytes: u64,
    /// The part of `memory_bytes` that memtables occupy.
    pub memtable_bytes: u64,
    /// RocksDB's estimate of the bytes that compaction has yet to rewrite.
    pub pending_compaction_bytes: u64,
    /// Whether writes are being delayed or stopped until flushes or compactions catch up.
    pub is_write_stalled: bool,
    /// The completed calls of `write_batch`.
    pub write_count: u64,
    /// The total duration of those calls, including stalls.
    pub write_time: Duration,
    /// The calls of `flush_writes` that performed a flush.
    pub flush_count: u64,
    /// The tombstones that scans of rows have passed.
    pub passed_tombstone_count: u64,
    /// The compactions that [`RocksStore::reclaim_garbage`] has completed.
    pub reclamation_count: u64,
}

const LIVE_BLOB_FILE_SIZE: &str = "rocksdb.live-blob-file-size";

impl RocksStore {
    /// Returns the disk space that flushes and compactions may need beyond what the live files occupy. A compaction writes
    /// its output before it deletes its input.
    pub fn estimate_compaction_bytes(&self) -> Result<u64, StorageError> {
        let blob_bytes = self.get_property(Table::Data, LIVE_BLOB_FILE_SIZE)?;
        let input_bytes: u64 =
            Table::ALL.into_iter().map(|table| self.get_max_input_bytes(table)).sum::<Result<_, _>>()?;
        Ok(input_bytes + compute_collection_bytes(blob_bytes, self.sizes) + self.estimate_flush_bytes()?)
    }

    /// Returns the size of the unflushed memtables, which exceeds what a flush writes.
    pub fn estimate_flush_bytes(&self) -> Result<u64, StorageError> {
        Table::ALL
            .into_iter()
            .map(|table| self.get_property(table, properties::CUR_SIZE_ALL_MEM_TABLES))
            .sum()
    }

    /// Returns what the running flushes and compactions have written. It blocks.
    pub fn measure_partial_output_bytes(&self) -> Result<u64, StorageError> {
        let get_count = |name| self.get_property(Table::Data, name);
        if get_count(properties::NUM_RUNNING_COMPACTIONS)? + get_count(properties::NUM_RUNNING_FLUSHES)? == 0
        {
            return Ok(0);
        }
        // A file that a compaction deletes during the scan counts as empty.
        let files = self.database.path().read_dir().into_iter().flatten().flatten();
        let files =
            files.filter(|file| file.path().extension().is_some_and(|name| name == "sst" || name == "blob"));
        let directory_bytes: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
        Ok(directory_bytes.saturating_sub(self.get_statistics()?.table_file_bytes.iter().sum()))
    }

    /// Returns a bound of the size of the files in level 0 beyond those that start its compaction, which reads them all.
    pub(crate) fn measure_level_zero_backlog(&self, table: Table) -> Result<u64, StorageError> {
        let file_count = self.get_property(table, properties::num_files_at_level(0))?;
        Ok(file_count.saturating_sub(self.sizes.get_trigger_count(table)) * self.sizes.memtable_bytes)
    }

    /// Returns the most that an automatic compaction of `table` reads while level 0 has no backlog. A universal one can
    /// rewrite the whole table.
    pub(crate) fn get_max_input_bytes(&self, table: Table) -> Result<u64, StorageError> {
        let size_bytes = self.get_property(table, properties::LIVE_SST_FILES_SIZE)?;
        Ok(match table {
            Table::Requests | Table::History => size_bytes,
            Table::Data | Table::Replica | Table::Metadata => {
                size_bytes.min(self.sizes.get_max_input_bytes())
            }
        })
    }

    pub(crate) fn get_property(&self, table: Table, name: impl CStrLike) -> Result<u64, StorageError> {
        let value = self.database.property_int_value_cf(get_family(&self.database, table), name);
        Ok(value.map_err(convert_error)?.unwrap_or(0))
    }

    pub(crate) fn get_file_bytes(&self, table: Table) -> Result<u64, StorageError> {
        Ok(self.get_property(table, properties::LIVE_SST_FILES_SIZE)?
            + self.get_property(table, LIVE_BLOB_FILE_SIZE)?)
    }

    /// Returns the current statistics. It performs no I/O.
    pub fn get_statistics(&self) -> Result<RocksStatistics, StorageError> {
        let mut statistics = {
            let progress = self.progress.lock();
            RocksStatistics {
                write_count: progress.write_count,
                write_time: progress.write_time,
                flush_count: progress.flush_count,
                passed_tombstone_count: self.reclamation.passed_tombstone_count.load(Ordering::Relaxed),
                reclamation_count: self.reclamation.compaction_count.load(Ordering::Relaxed),
                ..RocksStatistics::default()
            }
        };
        // These three properties describe the whole database, whichever column family is named.
        statistics.memory_bytes = self.get_property(Table::Data, properties::BLOCK_CACHE_USAGE)?;
        statistics.is_write_stalled = self.get_property(Table::Data, properties::IS_WRITE_STOPPED)? > 0
            || self.get_property(Table::Data, properties::ACTUAL_DELAYED_WRITE_RATE)? > 0;
        for table in Table::ALL {
            statistics.table_file_bytes[table as usize] = self.get_file_bytes(table)?;
            statistics.memtable_bytes += self.get_property(table, properties::SIZE_ALL_MEM_TABLES)?;
            statistics.pending_compaction_bytes +=
                self.get_property(table, properties::ESTIMATE_PENDING_COMPACTION_BYTES)?;
        }
        Ok(statistics)
    }
}
