//! Opens the history after a crash.
//!
//! The base store holds a prefix of the write batches, and with it each shard's written number. The segments hold at
//! least those operations. Recovery indexes them, and discards the later ones, which the replicas replay from the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;

use super::index::Index;
use super::manifest::ManifestRecord;
use super::segment::{
    SegmentDirectory, TEMPORARY_EXTENSION, format_file_name, parse_file_name, report_corruption,
};
use super::tail::Tail;
use super::{HistoryOptions, SegmentedStore};
use crate::{BaseStore, FileSystem, StorageError};

impl SegmentedStore {
    /// Opens the segments of `base` in `file_system`, and moves the history that an earlier version stored in `base` there.
    pub fn open(
        base: Arc<dyn BaseStore>,
        file_system: Arc<dyn FileSystem>,
        options: HistoryOptions,
    ) -> Result<Self, StorageError> {
        let snapshot = base.take_snapshot();
        let mut index = Index {
            header: ManifestRecord::Header.load_records(&*snapshot)?.remove(&0).unwrap_or_default(),
            segments: ManifestRecord::Segment.load_records(&*snapshot)?,
        };
        for (segment, deleted_bytes) in ManifestRecord::DeletedBytes.load_records(&*snapshot)? {
            index.segments.entry(segment).and_modify(|usage| usage.deleted_bytes = deleted_bytes);
        }
        let load_numbers = |kind: ManifestRecord| {
            let numbers = kind.load_records::<u64>(&*snapshot)?;
            Ok::<BTreeMap<_, _>, _>(
                numbers.into_iter().map(|(shard, number)| (shard as u32, number)).collect(),
            )
        };
        let indexed_numbers: Result<_, StorageError> = load_numbers(ManifestRecord::IndexedNumber);
        let mut tail = Tail::new(file_system);
        let state = tail.state.get_mut();
        state.written_numbers = load_numbers(ManifestRecord::WrittenNumber)?;
        Arc::make_mut(&mut state.version).segment_pins =
            index.segments.keys().map(|&segment| (segment, Arc::new(()))).collect();
        drop(snapshot);

        let (indexing_lock, reclamation, statistics) = Default::default();
        let (tail, index) = (Arc::new(tail), Mutex::new(index));
        let store = Self { base, tail: tail.clone(), options, index, indexing_lock, reclamation, statistics };
        store.statistics.lock().measure_segments(&store.index.lock().segments);
        store.recover_segments(indexed_numbers?)?;
        store.base.set_flush_hook(Box::new(move || tail.seal_runs()));
        store.migrate_records()?;
        Ok(store)
    }

    /// Removes the incomplete segments of a store that is not open. It needs no free space, unlike opening the base store.
    pub fn remove_temporary_files(file_system: &dyn FileSystem) -> Result<(), StorageError> {
        let names = file_system.list_files()?;
        names
            .iter()
            .filter(|name| name.ends_with(TEMPORARY_EXTENSION))
            .try_for_each(|name| file_system.remove_file(name))
    }

    fn recover_segments(&self, mut indexed_numbers: BTreeMap<u32, u64>) -> Result<(), StorageError> {
        let file_system = &*self.tail.file_system;
        let names = file_system.list_files()?;
        let mut unlisted_segments: BTreeSet<_> =
            names.iter().filter_map(|name| parse_file_name(name)).collect();
        let indexed_segment = self.index.lock().header.indexed_segment;
        let last_segment =
            unlisted_segments.last().map_or(indexed_segment, |&last| last.max(indexed_segment));
        self.tail.last_segment.store(last_segment, std::sync::atomic::Ordering::Relaxed);
        if let Some(&segment) =
            self.index.lock().segments.keys().find(|segment| !unlisted_segments.remove(segment))
        {
            return Err(report_corruption(segment, "is missing"));
        }

        let written_numbers = self.tail.state.lock().written_numbers.clone();
        let mut directories = Vec::new();
        for &segment in unlisted_segments.range(indexed_segment + 1..) {
            let mut directory = SegmentDirectory::read_file(file_system, segment)?;
            directory.shards.retain_mut(|operations| {
                let (shard, previous_number) = (operations.shard, operations.previous_number);
                let last_number =
                    operations.last_number.min(written_numbers.get(&shard).copied().unwrap_or(0));
                if last_number <= previous_number
                    || indexed_numbers.get(&shard).unwrap_or(&0) != &previous_number
                {
                    return false;
                }
                indexed_numbers.insert(shard, last_number);
                operations.last_number = last_number;
                operations.records.retain(|record| record.number <= last_number);
                operations.deletions.retain(|deletion| deletion.number <= last_number);
                true
            });
            directories.extend((!directory.shards.is_empty()).then_some(directory));
        }
        if let Some((shard, expected)) =
            written_numbers.iter().find(|(shard, number)| indexed_numbers.get(shard) != Some(number))
        {
            let number = indexed_numbers.get(shard).unwrap_or(&0);
            return Err(StorageError::Corruption(format!(
                "a history segment is missing: those of shard {shard} end at operation {number}, expected {expected}"
            )));
        }

        for directory in &directories {
            unlisted_segments.remove(&directory.segment);
        }
        Self::remove_temporary_files(file_system)?;
        for name in unlisted_segments.into_iter().map(format_file_name) {
            file_system.remove_file(&name)?;
        }
        // New operations reuse the numbers of the discarded ones, so no later recovery may find those again.
        file_system.sync_directory()?;
        for directory in directories {
            self.update_index(|update| update.apply_segment(directory))?;
        }
        self.base.flush_writes()
    }
}
