//! The data directory of a node, which outlives its processes.

use std::sync::Arc;

use bytes::Bytes;
use kuroshio_catalog::{ControlStorage, MemoryControlStorage};
use kuroshio_proto::DiskId;
use kuroshio_storage::{
    FileSystemImage, MemoryFileSystem, MemoryStore, MemoryStoreImage, MemoryStoreOptions, ScanLimits,
};
use rand::Rng;

use crate::random::Random;

/// The durable content of a data directory at one moment.
#[derive(Clone)]
pub struct DiskImage {
    pub(crate) id: DiskId,
    log: FileSystemImage,
    store: MemoryStoreImage,
    catalog_frames: Vec<Bytes>,
}

/// The parts of a data directory that a rollback replaces.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RollbackScope {
    /// All of it.
    Directory,
    /// The log alone.
    Log,
    /// The state store alone.
    Store,
}

pub(crate) struct Disk {
    pub id: DiskId,
    pub file_system: MemoryFileSystem,
    pub store: Arc<MemoryStore>,
    pub catalog_storage: MemoryControlStorage,
    /// Whether the next start discards the content.
    pub is_marked_corrupt: bool,
}

impl Disk {
    pub fn new(id: DiskId, random: &mut Random) -> Self {
        Self {
            id,
            file_system: MemoryFileSystem::new(random.random()),
            store: Arc::default(),
            catalog_storage: MemoryControlStorage::default(),
            is_marked_corrupt: false,
        }
    }

    pub fn take_image(&self) -> DiskImage {
        DiskImage {
            id: self.id,
            log: self.file_system.take_image(),
            store: self.store.take_image(),
            catalog_frames: self.catalog_storage.load_frames().expect("memory storage cannot fail"),
        }
    }

    pub fn restore_image(&mut self, image: DiskImage, scope: RollbackScope, random: &mut Random) {
        if scope == RollbackScope::Directory {
            *self = Self::new(image.id, random);
            // The memory storage writes when it is called, so its futures need no polling.
            image.catalog_frames.into_iter().for_each(|frame| drop(self.catalog_storage.append_frame(frame)));
        }
        if scope != RollbackScope::Store {
            self.file_system = MemoryFileSystem::from_image(image.log, random.random());
        }
        if scope != RollbackScope::Log {
            self.store = Arc::new(MemoryStore::from_image(image.store, MemoryStoreOptions::default()));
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
}
