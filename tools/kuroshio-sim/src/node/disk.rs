//! The data directory of a node, which outlives its processes.

use std::sync::Arc;

use bytes::Bytes;
use kuroshio_admission::DiskBudget;
use kuroshio_catalog::{ControlStorage, MemoryControlStorage};
use kuroshio_core::NodeWatermarks;
use kuroshio_proto::DiskId;
use kuroshio_state::decode_history_time_ms;
use kuroshio_storage::{
    FileSystemImage, HistoryOptions, MemoryFileSystem, MemoryStore, MemoryStoreImage, MemoryStoreOptions,
    ScanLimits, SegmentedStore, StorageError,
};
use rand::Rng;

use crate::random::Random;

/// The capacity of a disk without a foreign file.
const CAPACITY_BYTES: u64 = 64 << 30;

/// The durable content of a data directory at one moment.
#[derive(Clone)]
pub struct DiskImage {
    pub(crate) id: DiskId,
    log: FileSystemImage,
    store: MemoryStoreImage,
    history: FileSystemImage,
    catalog_frames: Vec<Bytes>,
    watermarks: NodeWatermarks,
}

/// The parts of a data directory that a rollback replaces.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RollbackScope {
    /// All of it, and the node's watermarks, as an image of the whole machine does.
    Directory,
    /// All of it. The node keeps its watermarks.
    DataDisk,
    /// The log and the watermarks.
    Log,
    /// The state store and the watermarks.
    Store,
}

pub(crate) struct Disk {
    pub id: DiskId,
    pub file_system: MemoryFileSystem,
    pub store: Arc<MemoryStore>,
    /// The directory of the store's segments.
    pub history: MemoryFileSystem,
    pub catalog_storage: MemoryControlStorage,
    /// They are outside the data directory.
    pub watermarks: NodeWatermarks,
    /// Whether the next start discards the content.
    pub is_marked_corrupt: bool,
    /// The space that something other than the node occupies.
    pub foreign_bytes: u64,
}

impl Disk {
    pub fn new(id: DiskId, random: &mut Random) -> Self {
        Self {
            id,
            file_system: MemoryFileSystem::new(random.random()),
            store: Arc::default(),
            history: MemoryFileSystem::new(random.random()),
            catalog_storage: MemoryControlStorage::default(),
            watermarks: NodeWatermarks::default(),
            is_marked_corrupt: false,
            foreign_bytes: 0,
        }
    }

    pub fn get_free_bytes(&self) -> u64 {
        let used_bytes =
            self.file_system.get_used_bytes() + self.history.get_used_bytes() + self.store.measure_sizes().0;
        CAPACITY_BYTES.saturating_sub(self.foreign_bytes + used_bytes)
    }

    /// Checks that the node has used neither the last of the space, nor that of the store's next flush.
    pub fn assert_free_space(&self) {
        let (free_bytes, flush_bytes) = (self.get_free_bytes(), self.store.measure_sizes().1);
        assert!(
            free_bytes > flush_bytes,
            "the node has filled its disk: free_bytes is {free_bytes}, expected more than flush_bytes {flush_bytes}"
        );
    }

    /// A file system reuses no block before its release is durable, so the foreign file cannot have the space of a file
    /// that reappears.
    pub fn simulate_power_loss(&mut self) {
        let measure_files = |disk: &Self| disk.file_system.get_used_bytes() + disk.history.get_used_bytes();
        let used_bytes = measure_files(self);
        self.file_system.simulate_power_loss();
        self.history.simulate_power_loss();
        let restored_bytes = measure_files(self).saturating_sub(used_bytes);
        self.foreign_bytes = self.foreign_bytes.saturating_sub(restored_bytes);
    }

    pub fn erase_data(&mut self, id: DiskId, random: &mut Random) {
        *self = Self { watermarks: std::mem::take(&mut self.watermarks), ..Self::new(id, random) };
    }

    pub fn take_image(&self) -> DiskImage {
        DiskImage {
            id: self.id,
            log: self.file_system.take_image(),
            store: self.store.take_image(),
            history: self.history.take_image(),
            catalog_frames: self.catalog_storage.load_frames().expect("memory storage cannot fail"),
            watermarks: self.watermarks.clone(),
        }
    }

    pub fn restore_image(&mut self, image: DiskImage, scope: RollbackScope, random: &mut Random) {
        self.foreign_bytes = 0;
        if scope != RollbackScope::DataDisk {
            self.watermarks = image.watermarks;
        }
        if matches!(scope, RollbackScope::Directory | RollbackScope::DataDisk) {
            self.erase_data(image.id, random);
            // The memory storage writes when it is called, so its futures need no polling.
            image.catalog_frames.into_iter().for_each(|frame| drop(self.catalog_storage.append_frame(frame)));
        }
        if scope != RollbackScope::Store {
            self.file_system = MemoryFileSystem::from_image(image.log, random.random());
        }
        if scope != RollbackScope::Log {
            self.store = Arc::new(MemoryStore::from_image(image.store, MemoryStoreOptions::default()));
            self.history = MemoryFileSystem::from_image(image.history, random.random());
        }
    }

    /// Opens the store for a new process, without the errors that were injected into the previous one.
    pub fn reopen_store(&mut self, not_cached_probability: f64, random: &mut Random) {
        let seed = random.random();
        let mut options = MemoryStoreOptions { seed, not_cached_probability, ..Default::default() };
        // Most processes get limits at which a few expired or deleted rows make a gap and interrupt a scan.
        if seed % 4 != 0 {
            options.tombstone_run_probability = 0.1;
            options.scan_limits = ScanLimits { run_row_count: 0, slice_row_count: 1 };
        }
        self.store = Arc::new(MemoryStore::from_image(self.store.take_image(), options));
    }

    /// Recovers the history, with limits at which a short run seals, rewrites and merges segments.
    pub fn open_segments(
        &self,
        budget: Arc<DiskBudget>,
        random: &mut Random,
    ) -> Result<Arc<SegmentedStore>, StorageError> {
        let options = HistoryOptions {
            min_garbage_bytes: 1 << random.random_range(10..20),
            max_garbage_age_ms: random.random_range(0..10_000),
            max_small_segment_count: 16,
            ..HistoryOptions::new(decode_history_time_ms, 1 << random.random_range(13..22))
        };
        SegmentedStore::open(self.store.clone(), Arc::new(self.history.clone().with_budget(budget)), options)
            .map(Arc::new)
    }
}
