//! The configuration of RocksDB. `journal/decisions/state-store.md` has the measurements behind it.
//!
//! One block cache holds data, index and filter blocks, and the memtables are charged to it, so its capacity
//! is the memory budget of the whole store.

use std::fs::OpenOptions;
use std::ops::RangeInclusive;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use kuroshio_storage::{StorageError, Table, measure_disk_bytes};
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, BlockBasedTablePinningTier, Cache, ColumnFamilyDescriptor,
    DBCompactionStyle, DBCompressionType, DEFAULT_COLUMN_FAMILY_NAME, Env, LogLevel, Options,
    WriteBufferManager,
};
use rustix::process::{Resource, getrlimit};

use crate::blob_files::enable_blob_files;
use crate::error::convert_error;
use crate::file_format::{CHECKSUM_TYPE, TABLE_FORMAT_VERSION};
use crate::file_reads::get_environment;
use crate::hot_rows::observe_written_rows;
use crate::level_sizes::LevelSizes;

const MIN_MEMORY_BYTES: usize = 8 << 20;
const MAX_BACKGROUND_THREAD_COUNT: usize = 256;
/// A block of this size fits in a page, with its trailer.
const PAGE_BLOCK_BYTES: usize = 4096 - 8;
pub(crate) const FILTER_BITS_PER_KEY: u64 = 10;
/// The bounds of the open table and blob files. Every flush creates a blob file, and a lookup in a closed file opens it.
const OPEN_FILE_COUNTS: RangeInclusive<u64> = 512..=65_536;
/// The settings of compressed tables (`journal/decisions/compression.md`). Upper levels hold a tenth of the rows, and most
/// of the reads and rewrites.
pub(crate) const COMPRESSION_SETTINGS: [(&str, &str); 4] = [
    ("bottommost_compression", "kZSTD"),
    ("bottommost_compression_opts", "{enabled=true;level=1}"),
    ("blob_compression_type", "kZSTD"),
    ("blob_compression_opts", "{level=1}"),
];
/// A flush or compaction thread gets a third of the CPU share of a foreground thread. RocksDB's own setting, 19,
/// gets 1.5%, which starves compaction on a saturated machine until writes stall.
const BACKGROUND_NICE_INCREMENT: i32 = 5;

/// The resources of a [`RocksStore`](crate::RocksStore).
#[derive(Debug, Clone)]
pub struct RocksOptions {
    /// The budget for the block cache, memtables, indexes and filters together; at least 8 MiB. Memory is
    /// allocated as it is used.
    pub memory_bytes: usize,
    /// The number of low-priority compaction threads, which all stores of a process share. One more thread,
    /// at the same priority, flushes memtables.
    pub background_thread_count: usize,
}

impl Default for RocksOptions {
    fn default() -> Self {
        Self { memory_bytes: 256 << 20, background_thread_count: 2 }
    }
}

/// Returns the name of the column family of `table`. It is part of the file format.
pub(crate) fn get_family_name(table: Table) -> &'static str {
    match table {
        Table::Replica => "replica",
        Table::Metadata => "metadata",
        Table::Data => "data",
        Table::Requests => "requests",
        Table::History => "feed",
    }
}

/// Returns the number of files that a store keeps open at most: a quarter of the limit of the process.
pub fn get_max_open_file_count() -> u64 {
    let process_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (process_count / 4).clamp(*OPEN_FILE_COUNTS.start(), *OPEN_FILE_COUNTS.end())
}

impl RocksOptions {
    pub(crate) fn validate_limits(&self) -> Result<(), StorageError> {
        let Self { memory_bytes, background_thread_count } = *self;
        if memory_bytes < MIN_MEMORY_BYTES {
            let message = format!("memory_bytes is {memory_bytes}, expected at least {MIN_MEMORY_BYTES}");
            return Err(StorageError::Io(message));
        }
        if !(1..=MAX_BACKGROUND_THREAD_COUNT).contains(&background_thread_count) {
            return Err(StorageError::Io(format!(
                "background_thread_count is {background_thread_count}, expected 1..={MAX_BACKGROUND_THREAD_COUNT}"
            )));
        }
        Ok(())
    }

    pub(crate) fn compute_level_sizes(&self, path: &Path) -> Result<LevelSizes, StorageError> {
        Ok(LevelSizes::new(self.memory_bytes as u64, measure_disk_bytes(path)?))
    }

    /// Starts the flush and compaction threads from a thread with a raised nice value, which on Linux they inherit.
    pub(crate) fn start_background_threads(&self) -> Result<(), StorageError> {
        let thread_count = self.background_thread_count as i32;
        let starter = std::thread::spawn(move || {
            if cfg!(target_os = "linux") {
                // SAFETY: `nice` takes no pointer. If it fails, the threads run at normal priority.
                unsafe { libc::nice(BACKGROUND_NICE_INCREMENT) };
            }
            Env::new().map(|mut environment| {
                environment.set_high_priority_background_threads(1);
                environment.set_low_priority_background_threads(thread_count)
            })
        });
        starter.join().expect("starting the compaction threads does not panic").map_err(convert_error)
    }

    pub(crate) fn build_database_options(&self, path: &Path, cache: &Cache) -> Result<Options, StorageError> {
        let uses_direct_io = supports_direct_io(path);
        // These settings have no setter. Writers insert in parallel only within one write group, so the
        // size limit of a group must admit the batches of all shards.
        let settings = format!(
            "max_background_flushes=1;max_background_compactions={};allow_fallocate=false;\
             max_write_batch_group_size_bytes={};use_direct_io_for_compaction_reads={uses_direct_io}",
            self.background_thread_count,
            256 << 20
        );
        let mut options = Options::default().get_options_from_string(settings).map_err(convert_error)?;
        options.set_env(&get_environment());
        options.create_missing_column_families(true);
        options.set_atomic_flush(true);
        let memtable_budget = WriteBufferManager::new_write_buffer_manager_with_cache(
            self.memory_bytes / 2,
            false,
            cache.clone(),
        );
        options.set_write_buffer_manager(&memtable_budget);
        // A writer that waits for another shard's batch would spin for nothing: a batch takes milliseconds.
        options.set_enable_write_thread_adaptive_yield(false);
        // Otherwise the reader that releases the last reference to a file deletes it.
        options.set_avoid_unnecessary_blocking_io(true);
        // Through the page cache, every byte of a compaction would need a new page, and a written one a writeback.
        options.set_use_direct_io_for_flush_and_compaction(uses_direct_io);
        // Each input file of a compaction has a buffer of this size.
        options.set_compaction_readahead_size(512 << 10);
        // Gradual writeback keeps a flush or a compaction from delaying the log's syncs.
        options.set_bytes_per_sync(1 << 20);
        options.set_max_open_files(get_max_open_file_count() as i32);
        options.set_table_cache_num_shard_bits(2);
        options.set_max_file_opening_threads(1);
        options.set_max_manifest_file_size(16 << 20);
        options.set_log_level(LogLevel::Warn);
        options.set_max_log_file_size(1 << 20);
        options.set_keep_log_file_num(3);
        options.set_stats_dump_period_sec(0);
        options.set_stats_persist_period_sec(0);
        Ok(options)
    }

    /// Describes the column family of each table, and the default one, which holds the format version.
    pub(crate) fn build_families(
        &self,
        path: &Path,
        cache: &Cache,
    ) -> Result<Vec<ColumnFamilyDescriptor>, StorageError> {
        let sizes = self.compute_level_sizes(path)?;
        (Table::ALL.into_iter().map(|table| (get_family_name(table), table)))
            .chain([(DEFAULT_COLUMN_FAMILY_NAME, Table::Replica)])
            .map(|(name, table)| {
                let mut options = self.build_table_options(table, sizes, cache)?;
                // `RocksStore::reserve_compaction_space` enables those of the tables.
                options.set_disable_auto_compactions(name != DEFAULT_COLUMN_FAMILY_NAME);
                Ok(ColumnFamilyDescriptor::new(name, options))
            })
            .collect()
    }

    fn build_table_options(
        &self,
        table: Table,
        sizes: LevelSizes,
        cache: &Cache,
    ) -> Result<Options, StorageError> {
        let mut options = build_file_options(table, cache)?;
        options.set_write_buffer_size(sizes.memtable_bytes as usize);
        options.set_max_write_buffer_number(4);
        options.set_arena_block_size(256 << 10);
        options.set_max_bytes_for_level_base(sizes.get_level_bytes());
        options.set_max_compaction_bytes(sizes.get_max_input_bytes() / 2);
        options.set_target_file_size_base(sizes.get_file_bytes());
        // Files grow with their level, so that a large store has few.
        options.set_target_file_size_multiplier(2);
        // A write stall ends the epochs of the node's leaders, which costs more than slower reads do.
        options.set_level_zero_slowdown_writes_trigger(48);
        options.set_level_zero_stop_writes_trigger(64);
        if table == Table::Data {
            options.set_memtable_prefix_bloom_ratio(0.02);
            options.set_memtable_whole_key_filtering(true);
            enable_blob_files(&mut options, cache);
            observe_written_rows(&mut options);
        }
        options.set_level_zero_file_num_compaction_trigger(sizes.get_trigger_count(table) as i32);
        if matches!(table, Table::Requests | Table::History) {
            options.set_compaction_style(DBCompactionStyle::Universal);
        }
        let settings = [
            // Each read after a range deletion sorts all range deletions of the memtable again.
            "memtable_max_range_deletions=4096",
            // Each insertion of a sorted batch resumes the skip list search at the shard's previous key. The
            // write option for this applies only to writers that insert concurrently.
            "memtable_insert_with_hint_prefix_extractor=fixed:4",
            // No file below level 0 spans two shards. So the files of a new replica overlap none, and enter the last level.
            "sst_partitioner_factory={id=SstPartitionerFixedPrefixFactory;length=4}",
        ];
        options.get_options_from_string(settings.join(";")).map_err(convert_error)
    }
}

/// Returns whether the file system of the directory `path` accepts `O_DIRECT`.
fn supports_direct_io(path: &Path) -> bool {
    let probe_path = path.join("direct-io-probe");
    let mut options = OpenOptions::new();
    options.write(true).create(true).custom_flags(libc::O_DIRECT);
    let is_supported = options.open(&probe_path).is_ok();
    // A failed open may have created the file. A file that remains is harmless.
    let _ = std::fs::remove_file(probe_path);
    is_supported
}

/// Returns the settings that determine the content of an uncompressed file of `table`.
pub(crate) fn build_file_options(table: Table, cache: &Cache) -> Result<Options, StorageError> {
    let mut options = Options::default();
    options.set_block_based_table_factory(&build_block_options(table, cache));
    options.set_compression_type(DBCompressionType::None);
    // A block that would cross a page boundary starts at it instead, if that wastes less than a sixth of a page.
    // `block_align` always pads, which doubles the size of 2 KiB rows.
    let settings = "block_based_table_factory={super_block_alignment_size=4096;\
                    super_block_alignment_space_overhead_ratio=6;block_size_deviation=16}";
    options.get_options_from_string(settings).map_err(convert_error)
}

fn build_block_options(table: Table, cache: &Cache) -> BlockBasedOptions {
    let mut options = BlockBasedOptions::default();
    options.set_format_version(TABLE_FORMAT_VERSION as i32);
    options.set_checksum_type(CHECKSUM_TYPE);
    options.set_block_cache(cache);
    options.set_cache_index_and_filter_blocks(true);
    // With partitions, a cache miss loads 4 KiB of a file's index or filter instead of all of it.
    options.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    options.set_pin_top_level_index_and_filter(true);
    // `RocksStore::update_filter_layout` bounds the size of the filters without partitions.
    options.set_unpartitioned_pinning_tier(BlockBasedTablePinningTier::All);
    if table != Table::History {
        options.set_block_size(PAGE_BLOCK_BYTES);
        options.set_bloom_filter(FILTER_BITS_PER_KEY as f64, false);
        options.set_partition_filters(true);
    }
    options
}
