//! Opens the database, writes to it and flushes it.

mod compaction_space;
mod filter_layout;
mod format_version;
mod ingestion;
mod unverified;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kuroshio_admission::DiskBudget;
use kuroshio_storage::{
    BaseStore, FlushHook, GapIndex, SortedRun, StateStore, StorageError, StoreSnapshot, Table, WriteBatch,
    WriteOperation, create_directory,
};
use parking_lot::Mutex;
use rocksdb::{
    Cache, ColumnFamily, DB, DEFAULT_COLUMN_FAMILY_NAME, FlushOptions, ReadOptions, ReadTier, WriteOptions,
    properties,
};

use self::compaction_space::CompactionState;
use self::filter_layout::FilterLayout;
use self::ingestion::{FileRun, remove_unfinished_files};
use crate::RocksOptions;
use crate::error::convert_error;
use crate::file_format::check_directory;
use crate::flush_listener::FlushListener;
use crate::level_sizes::LevelSizes;
use crate::manifest::recover_manifest;
use crate::options::get_family_name;
use crate::reclamation::{PENDING_DELETIONS_KEY, Reclamation};
use crate::snapshot::RocksSnapshot;
use crate::write_pacing::StorePacers;

pub(crate) fn get_family(database: &DB, table: Table) -> &ColumnFamily {
    database.cf_handle(get_family_name(table)).expect("the store opens the column family of every table")
}

#[derive(Default)]
pub(crate) struct Progress {
    /// A snapshot that includes every completed write. Readers share it until the next write completes.
    snapshot: Option<Arc<RocksSnapshot>>,
    pub write_count: u64,
    pub write_time: Duration,
    pub flush_count: u64,
}

/// The state store of a node. The database closes when the store and all its snapshots are dropped.
pub struct RocksStore {
    pub(crate) database: Arc<DB>,
    /// Its versions are RocksDB's sequence numbers.
    gaps: Arc<GapIndex>,
    pub(crate) progress: Mutex<Progress>,
    pub(crate) reclamation: Arc<Reclamation>,
    /// The `write_count` at the start of the last flush. The lock is held during a flush, so that all
    /// callers that arrive meanwhile share the next one.
    flushed_write_count: Mutex<u64>,
    flush_listener: Arc<FlushListener>,
    budget: Arc<DiskBudget>,
    compaction_states: Mutex<[CompactionState; Table::ALL.len()]>,
    filter_layout: Mutex<FilterLayout>,
    pub(crate) pacers: Arc<StorePacers>,
    pub(crate) sizes: LevelSizes,
    is_compressed: AtomicBool,
    cache: Cache,
    /// The number of files that sorted runs have begun.
    run_file_count: AtomicU64,
}

impl RocksStore {
    /// Opens the store in the directory `path`, or creates it. Its disk budget is unlimited.
    pub fn open(path: impl AsRef<Path>, options: RocksOptions) -> Result<Self, StorageError> {
        Self::open_with_budget(path, options, Arc::default())
    }

    /// Like [`Self::open`]. Compactions reserve their space from `budget`.
    pub fn open_with_budget(
        path: impl AsRef<Path>,
        options: RocksOptions,
        budget: Arc<DiskBudget>,
    ) -> Result<Self, StorageError> {
        options.validate_limits()?;
        create_directory(path.as_ref()).map_err(|error| {
            StorageError::Io(format!("cannot create {}: {error}", path.as_ref().display()))
        })?;
        let has_database = check_directory(path.as_ref())?;
        if has_database {
            recover_manifest(path.as_ref())?;
        }
        options.start_background_threads()?;
        let cache = Cache::new_hyper_clock_cache(options.memory_bytes, 0);
        let (mut database_options, families) = (
            options.build_database_options(path.as_ref(), &cache)?,
            options.build_families(path.as_ref(), &cache)?,
        );
        // RocksDB takes an inaccessible `CURRENT` for a missing one.
        database_options.create_if_missing(!has_database);
        let flush_listener = Arc::new(FlushListener::default());
        flush_listener.clone().register_listener(&mut database_options);
        let pacers = Arc::new(StorePacers::default());
        pacers.clone().register_limiter(&mut database_options);
        let sizes = options.compute_level_sizes(path.as_ref())?;
        let database = DB::open_cf_descriptors(&database_options, path, families).map_err(convert_error)?;
        let store = Self {
            database: Arc::new(database),
            gaps: Arc::default(),
            progress: Mutex::default(),
            reclamation: Arc::default(),
            flushed_write_count: Mutex::new(0),
            flush_listener,
            compaction_states: Mutex::new(Table::ALL.map(|_| CompactionState::new(&budget))),
            budget,
            filter_layout: Mutex::new(FilterLayout::new(options.memory_bytes)),
            pacers,
            sizes,
            is_compressed: AtomicBool::new(false),
            cache,
            run_file_count: AtomicU64::new(0),
        };
        store.check_format_version()?;
        remove_unfinished_files(store.database.path())?;
        store.load_pending_deletions()?;
        store.reserve_compaction_space()?;
        store.update_filter_layout()?;
        Ok(store)
    }

    /// Makes a completed write visible to later snapshots.
    fn complete_write(&self, start_time: Instant) {
        let mut progress = self.progress.lock();
        progress.write_count += 1;
        progress.write_time += start_time.elapsed();
        // Releasing a snapshot takes RocksDB's mutex, so it happens after the lock is released.
        let stale_snapshot = progress.snapshot.take();
        drop(progress);
        drop(stale_snapshot);
    }
}

pub(crate) fn build_write_options(has_range_deletion: bool) -> WriteOptions {
    let mut options = WriteOptions::default();
    options.disable_wal(true);
    // With a hint, each insertion of a sorted batch resumes the skip list search at the previous key. RocksDB
    // 11.8 uses one hint for both skip lists of a memtable, that of keys and that of range deletions, so a batch
    // with both would link entries into the wrong list (`MemTable::Add`, when writers insert in parallel).
    options.set_memtable_insert_hint_per_batch(!has_range_deletion);
    options
}

impl BaseStore for RocksStore {
    fn set_flush_hook(&self, hook: FlushHook) {
        assert!(self.flush_listener.hook.set(hook).is_ok(), "the store already has a flush hook");
    }
}

impl StateStore for RocksStore {
    fn take_snapshot(&self) -> Arc<dyn StoreSnapshot> {
        let create_snapshot = || {
            Arc::new(RocksSnapshot::from_database(
                self.database.clone(),
                self.gaps.clone(),
                self.reclamation.clone(),
            ))
        };
        self.progress.lock().snapshot.get_or_insert_with(create_snapshot).clone()
    }

    fn has_write_backlog(&self) -> Result<bool, StorageError> {
        for table in [Table::Data, Table::Requests] {
            // A table stalls at 3 memtables that wait for a flush. While its compactions are enabled, it also stalls at 48 files
            // in level 0, and at 64 GiB of pending compactions.
            let is_compacted = || self.compaction_states.lock()[table as usize].is_enabled;
            if self.get_property(table, properties::NUM_IMMUTABLE_MEM_TABLE)? >= 2
                || ((self.get_property(table, properties::num_files_at_level(0))? >= 36
                    || self.get_property(table, properties::ESTIMATE_PENDING_COMPACTION_BYTES)? >= 48 << 30)
                    && is_compacted())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn begin_sorted_run(self: Arc<Self>) -> Box<dyn SortedRun> {
        Box::new(FileRun::new(self))
    }

    fn write_batch(&self, batch: &WriteBatch) -> Result<(), StorageError> {
        if batch.is_empty() {
            return Ok(());
        }
        let start_time = Instant::now();
        let families = Table::ALL.map(|table| get_family(&self.database, table));
        let mut encoded = rocksdb::WriteBatch::with_capacity_bytes(batch.get_size_bytes() * 5 / 4);
        let mut deletion_sequence = None;
        for (table, operation) in batch.iter_operations() {
            let family = families[table as usize];
            match operation {
                WriteOperation::Put(key, value) => encoded.put_cf(family, key, value),
                WriteOperation::Delete(key) => encoded.delete_cf(family, key),
                WriteOperation::DeleteRange(start, end) if start < end => {
                    deletion_sequence.get_or_insert_with(|| self.reclamation.deletion_sequence.lock());
                    self.record_deleted_range(table, start, end);
                    encoded.delete_range_cf(family, start, end);
                }
                WriteOperation::DeleteRange(..) => {}
            }
        }
        self.update_pacers(batch.get_size_bytes())?;
        let has_range_deletion = deletion_sequence.is_some();
        if has_range_deletion {
            encoded.put(PENDING_DELETIONS_KEY, self.reclamation.encode_pending_deletions());
        }
        self.gaps.track_write(batch, || {
            self.database
                .write_opt(encoded, &build_write_options(has_range_deletion))
                .map_err(convert_error)?;
            Ok::<_, StorageError>(self.database.latest_sequence_number())
        })?;
        if let Some(mut sequence) = deletion_sequence {
            *sequence = self.database.latest_sequence_number();
        }
        self.complete_write(start_time);
        Ok(())
    }

    fn flush_writes(&self) -> Result<(), StorageError> {
        let _suspension = self.pacers.flush.suspend_pacing();
        self.flush_writes_gradually()
    }

    fn flush_writes_gradually(&self) -> Result<(), StorageError> {
        let required_write_count = self.progress.lock().write_count;
        let mut flushed_write_count = self.flushed_write_count.lock();
        if *flushed_write_count < required_write_count {
            let write_count = self.progress.lock().write_count;
            let mut families = Table::ALL.map(|table| get_family(&self.database, table)).to_vec();
            families.push(
                self.database.cf_handle(DEFAULT_COLUMN_FAMILY_NAME).expect("the default family is open"),
            );
            self.database.flush_cfs_opt(&families, &FlushOptions::default()).map_err(convert_error)?;
            *flushed_write_count = write_count;
            self.progress.lock().flush_count += 1;
        }
        Ok(())
    }

    fn get_durable_value(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        let mut options = ReadOptions::default();
        options.set_read_tier(ReadTier::Persisted);
        let value = self.database.get_cf_opt(get_family(&self.database, table), key, &options);
        Ok(value.map_err(convert_error)?.map(Bytes::from))
    }
}
