//! An in-memory [`StateStore`] for tests and simulation.
//!
//! Each table is a persistent ordered map, so a snapshot, a flush and a disk image cost one reference count.
//! All injected faults derive from a seed.

use std::ops::{Bound, ControlFlow};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use imbl::OrdMap;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{
    BaseStore, Direction, FlushHook, GapIndex, LiveScan, LiveScanner, ReadError, ReadMode, ScanEnd,
    ScanLimits, ScanVisitor, SortedRun, StateStore, StorageError, StoreSnapshot, Table, WriteBatch,
    WriteOperation,
};

/// The content of a [`MemoryStore`] at one moment. Cloning it takes constant time.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MemoryStoreImage {
    tables: [OrdMap<Bytes, Bytes>; Table::ALL.len()],
    /// The size of all keys and values.
    size_bytes: u64,
}

impl MemoryStoreImage {
    fn apply_operation(&mut self, table: Table, operation: WriteOperation<'_>) {
        match operation {
            WriteOperation::Put(key, value) => {
                let previous = self.tables[table as usize]
                    .insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
                self.size_bytes += (key.len() + value.len()) as u64;
                self.size_bytes -= previous.map_or(0, |previous| key.len() + previous.len()) as u64;
            }
            WriteOperation::Delete(key) => self.remove_key(table, key),
            WriteOperation::DeleteRange(start, end) if start < end => {
                let keys: Vec<_> = self.iter_range(table, start, end).map(|(key, _)| key.clone()).collect();
                for key in keys {
                    self.remove_key(table, &key);
                }
            }
            WriteOperation::DeleteRange(..) => {}
        }
    }

    fn remove_key(&mut self, table: Table, key: &[u8]) {
        self.size_bytes -=
            self.tables[table as usize].remove(key).map_or(0, |value| key.len() + value.len()) as u64;
    }

    fn iter_range<'a>(
        &'a self,
        table: Table,
        start: &'a [u8],
        end: &'a [u8],
    ) -> impl DoubleEndedIterator<Item = (&'a Bytes, &'a Bytes)> {
        self.tables[table as usize].range::<_, [u8]>((Bound::Included(start), Bound::Excluded(end)))
    }
}

/// The faults that a [`MemoryStore`] injects.
#[derive(Debug, Clone, Default)]
pub struct MemoryStoreOptions {
    /// The seed of every random choice.
    pub seed: u64,
    /// The probability that a [`ReadMode::CachedOnly`] point read, or one step of such a scan, fails with
    /// [`ReadError::NotCached`].
    pub not_cached_probability: f64,
    /// The probability that a step of a live scan meets a long run of tombstones, which this store does not keep.
    pub tombstone_run_probability: f64,
    /// The limits of live scans.
    pub scan_limits: ScanLimits,
}

/// The operations of a [`MemoryStore`] into which an error can be injected.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StoreOperation {
    /// A point read or a scan.
    Read,
    /// [`StateStore::write_batch`].
    Write,
    /// [`StateStore::flush_writes`].
    Flush,
}

#[derive(Debug)]
struct FaultInjector {
    random: SmallRng,
    options: MemoryStoreOptions,
    pending_errors: Vec<(StoreOperation, StorageError)>,
}

impl FaultInjector {
    fn take_error(&mut self, operation: StoreOperation) -> Result<(), StorageError> {
        match self.pending_errors.iter().position(|(target, _)| *target == operation) {
            Some(index) => Err(self.pending_errors.remove(index).1),
            None => Ok(()),
        }
    }
}

#[derive(Debug)]
struct Versions {
    current: MemoryStoreImage,
    flushed: MemoryStoreImage,
    /// A reservoir sample of `flushed` and the `unflushed_write_count` versions after it.
    sampled: MemoryStoreImage,
    unflushed_write_count: u64,
    /// The version of `current` in `gaps`.
    write_count: u64,
    gaps: Arc<GapIndex>,
}

impl Versions {
    fn from_image(image: MemoryStoreImage) -> Self {
        Self {
            current: image.clone(),
            flushed: image.clone(),
            sampled: image,
            unflushed_write_count: 0,
            write_count: 0,
            gaps: Arc::default(),
        }
    }
}

/// The in-memory implementation of the state store.
pub struct MemoryStore {
    flush_hook: OnceLock<FlushHook>,
    /// Keeps a write from beginning between the hook and its flush.
    write_lock: Mutex<()>,
    versions: Mutex<Versions>,
    faults: Arc<Mutex<FaultInjector>>,
}

impl Default for MemoryStore {
    fn default() -> Self {
        Self::new()
    }
}

impl MemoryStore {
    /// Creates an empty store that injects no fault.
    pub fn new() -> Self {
        Self::with_options(MemoryStoreOptions::default())
    }

    /// Creates an empty store.
    pub fn with_options(options: MemoryStoreOptions) -> Self {
        Self::from_image(MemoryStoreImage::default(), options)
    }

    /// Creates a store whose durable content is `image`.
    pub fn from_image(image: MemoryStoreImage, options: MemoryStoreOptions) -> Self {
        let faults = FaultInjector {
            random: SmallRng::seed_from_u64(options.seed),
            options,
            pending_errors: Vec::new(),
        };
        Self {
            flush_hook: OnceLock::new(),
            write_lock: Mutex::new(()),
            versions: Mutex::new(Versions::from_image(image)),
            faults: Arc::new(Mutex::new(faults)),
        }
    }

    /// Returns the flushed content, as a copy of the disk would hold it.
    pub fn take_image(&self) -> MemoryStoreImage {
        self.versions.lock().flushed.clone()
    }

    /// Returns the size of the flushed content, and the size that a flush would add to it.
    pub fn measure_sizes(&self) -> (u64, u64) {
        let Versions { current, flushed, .. } = &*self.versions.lock();
        (flushed.size_bytes, current.size_bytes.saturating_sub(flushed.size_bytes))
    }

    /// Discards every write since the last flush.
    pub fn simulate_crash(&self) {
        let mut versions = self.versions.lock();
        *versions = Versions::from_image(versions.flushed.clone());
    }

    /// Keeps a random prefix of the writes since the last flush, as a background flush would, and discards
    /// the rest.
    pub fn simulate_crash_with_partial_flush(&self) {
        let mut versions = self.versions.lock();
        *versions = Versions::from_image(versions.sampled.clone());
    }

    /// Makes the next `operation` fail with `error` and have no effect.
    pub fn inject_error(&self, operation: StoreOperation, error: StorageError) {
        self.faults.lock().pending_errors.push((operation, error));
    }

    /// Changes [`MemoryStoreOptions::not_cached_probability`], for existing snapshots too.
    pub fn set_not_cached_probability(&self, probability: f64) {
        self.faults.lock().options.not_cached_probability = probability;
    }

    fn run_flush_hook(&self) -> Result<(), StorageError> {
        self.flush_hook.get().map_or(Ok(()), |hook| hook())
    }
}

/// Ingests its rows after random ones, so that they are durable before earlier writes. It writes the last ones as a batch.
struct MemoryRun {
    store: Arc<MemoryStore>,
    rows: WriteBatch,
    last_key: Vec<u8>,
}

impl SortedRun for MemoryRun {
    fn add_row(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        const MEAN_FILE_ROW_COUNT: u32 = 8;
        assert!(*key > *self.last_key, "key {key:?} does not follow last_key {:?}", self.last_key);
        key.clone_into(&mut self.last_key);
        self.rows.put_key(Table::Data, key, value);
        if !self.store.faults.lock().random.random_ratio(1, MEAN_FILE_ROW_COUNT) {
            return Ok(());
        }
        let rows = std::mem::take(&mut self.rows);
        self.store.write_batch(&rows)?;
        let Versions { flushed, sampled, .. } = &mut *self.store.versions.lock();
        for (table, operation) in rows.iter_operations() {
            flushed.apply_operation(table, operation);
            sampled.apply_operation(table, operation);
        }
        Ok(())
    }

    fn finish_run(self: Box<Self>) -> Result<(), StorageError> {
        self.store.write_batch(&self.rows)
    }
}

impl BaseStore for MemoryStore {
    fn set_flush_hook(&self, hook: FlushHook) {
        assert!(self.flush_hook.set(hook).is_ok(), "the store already has a flush hook");
    }
}

impl StateStore for MemoryStore {
    fn take_snapshot(&self) -> Arc<dyn StoreSnapshot> {
        let Versions { current, write_count, gaps, .. } = &*self.versions.lock();
        Arc::new(MemorySnapshot {
            image: current.clone(),
            version: *write_count,
            gaps: gaps.clone(),
            faults: self.faults.clone(),
        })
    }

    fn write_batch(&self, batch: &WriteBatch) -> Result<(), StorageError> {
        let _write_guard = self.write_lock.lock();
        self.faults.lock().take_error(StoreOperation::Write)?;
        let unflushed_write_count = self.versions.lock().unflushed_write_count + 1;
        let is_sampled = self.faults.lock().random.random_range(0..=unflushed_write_count) == 0;
        if is_sampled {
            self.run_flush_hook()?;
        }
        let mut versions = self.versions.lock();
        // The hook of a background flush also covers the writes that began after the flushed ones.
        let excludes_write = is_sampled && self.faults.lock().random.random();
        let previous = excludes_write.then(|| versions.current.clone());
        versions.gaps.clone().track_write(batch, || {
            for (table, operation) in batch.iter_operations() {
                versions.current.apply_operation(table, operation);
            }
            versions.write_count += 1;
            Ok::<_, StorageError>(versions.write_count)
        })?;
        versions.unflushed_write_count = unflushed_write_count;
        if is_sampled {
            versions.sampled = previous.unwrap_or_else(|| versions.current.clone());
        }
        Ok(())
    }

    fn begin_sorted_run(self: Arc<Self>) -> Box<dyn SortedRun> {
        Box::new(MemoryRun { store: self, rows: WriteBatch::default(), last_key: Vec::new() })
    }

    fn flush_writes(&self) -> Result<(), StorageError> {
        let _write_guard = self.write_lock.lock();
        self.faults.lock().take_error(StoreOperation::Flush)?;
        self.run_flush_hook()?;
        let mut versions = self.versions.lock();
        let (write_count, gaps) = (versions.write_count, versions.gaps.clone());
        *versions = Versions { write_count, gaps, ..Versions::from_image(versions.current.clone()) };
        Ok(())
    }

    fn get_durable_value(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        self.faults.lock().take_error(StoreOperation::Read)?;
        Ok(self.versions.lock().flushed.tables[table as usize].get(key).cloned())
    }
}

struct MemorySnapshot {
    image: MemoryStoreImage,
    version: u64,
    gaps: Arc<GapIndex>,
    faults: Arc<Mutex<FaultInjector>>,
}

impl MemorySnapshot {
    fn draw_tombstone_run(&self) -> bool {
        let mut faults = self.faults.lock();
        let probability = faults.options.tombstone_run_probability;
        probability > 0.0 && faults.random.random_bool(probability)
    }

    fn inject_read_faults(&self, mode: ReadMode) -> Result<(), ReadError> {
        let mut faults = self.faults.lock();
        faults.take_error(StoreOperation::Read)?;
        let probability = faults.options.not_cached_probability;
        if mode == ReadMode::CachedOnly && probability > 0.0 && faults.random.random_bool(probability) {
            return Err(ReadError::NotCached);
        }
        Ok(())
    }
}

impl StoreSnapshot for MemorySnapshot {
    fn get_value(&self, table: Table, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        self.inject_read_faults(mode)?;
        Ok(self.image.tables[table as usize].get(key).cloned())
    }

    fn scan_live_rows(
        &self,
        scan: LiveScan<'_>,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<ScanEnd, ReadError> {
        let scan_store =
            &|start: &[u8], end: &[u8], max_skip_count: Option<usize>, visitor: &mut ScanVisitor<'_>| {
                let mut result = Ok(());
                self.scan_range(Table::Data, start, end, scan.direction, scan.mode, &mut |key, value| {
                    if max_skip_count.is_some() && self.draw_tombstone_run() {
                        result = Err(ReadError::NotCached);
                        return ControlFlow::Break(());
                    }
                    visitor(key, value)
                })?;
                result
            };
        let limits = self.faults.lock().options.scan_limits;
        LiveScanner { scan, index: &self.gaps, version: self.version, limits, scan_store }.visit_rows(visitor)
    }

    fn scan_range(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        mode: ReadMode,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<(), ReadError> {
        if start >= end {
            return Ok(());
        }
        let mut entries = self.image.iter_range(table, start, end);
        loop {
            self.inject_read_faults(mode)?;
            let entry = match direction {
                Direction::Forward => entries.next(),
                Direction::Reverse => entries.next_back(),
            };
            if entry.is_none_or(|(key, value)| visitor(key, value).is_break()) {
                return Ok(());
            }
        }
    }
}
