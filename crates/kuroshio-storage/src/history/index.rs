//! Changes to the index. One lock orders them, and each is one write batch of the base store.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::SegmentedStore;
use super::extent::{Location, build_index_bound, scan_extents_of_ranges};
use super::manifest::{IndexHeader, ManifestRecord, SegmentUsage};
use super::operations::{Deletion, DeletionMap, Record, ShardOperations};
use super::segment::{SegmentDirectory, SegmentSize, report_corruption};
use crate::{StorageError, Table, WriteBatch};

/// The copy of the manifest in memory.
#[derive(Default)]
pub(super) struct Index {
    pub header: IndexHeader,
    pub segments: BTreeMap<u64, SegmentUsage>,
}

/// A change that is being prepared.
pub(super) struct IndexUpdate<'a> {
    store: &'a SegmentedStore,
    pub index: &'a mut Index,
    batch: WriteBatch,
    changed_segments: BTreeSet<u64>,
}

impl IndexUpdate<'_> {
    pub fn insert_segment(&mut self, segment: u64, size: SegmentSize) {
        self.store.tail.state.lock().insert_segment_pin(segment);
        self.index.segments.insert(segment, SegmentUsage { size, ..SegmentUsage::default() });
        self.changed_segments.insert(segment);
        self.store.statistics.lock().written_bytes += size.file_bytes;
    }

    pub fn remove_segment(&mut self, segment: u64) {
        if self.index.segments.remove(&segment).is_some_and(|usage| usage.deleted_bytes > 0) {
            self.batch.delete_key(Table::Replica, &ManifestRecord::DeletedBytes.build_key(segment));
        }
        self.changed_segments.insert(segment);
    }

    /// Adds `records` of one shard, whose keys ascend.
    fn insert_records(&mut self, location: Location, records: &[Record]) -> Result<(), StorageError> {
        location.put_extents(records, &mut self.batch);
        self.account_records(location.segment, records, 1)
    }

    /// Replaces the extent of `old_records` with some of them, whose values are in `segment`.
    pub fn replace_extent(
        &mut self,
        (location, old_records): (Location, &[Record]),
        (segment, new_records): (u64, &[Record]),
    ) -> Result<(), StorageError> {
        if new_records.last().map(|last| last.key) != old_records.last().map(|last| last.key) {
            self.batch.delete_key(Table::History, &location.build_index_key(old_records));
        }
        self.account_records(location.segment, old_records, -1)?;
        self.insert_records(Location { segment, ..location }, new_records)
    }

    fn account_records(&mut self, segment: u64, records: &[Record], sign: i64) -> Result<(), StorageError> {
        let Some(first) = records.first() else { return Ok(()) };
        let usage = (self.index.segments.get_mut(&segment))
            .ok_or_else(|| report_corruption(segment, "has an extent, but is not in the manifest"))?;
        let stored_bytes: u64 = records.iter().map(Record::get_stored_bytes).sum();
        usage.change_shard_bytes(first.key.shard, sign * stored_bytes as i64);
        self.changed_segments.insert(segment);
        Ok(())
    }

    /// Counts those of `records` in `segment` that `purges` remove.
    fn account_purges(&mut self, segment: u64, records: &[Record], purges: &DeletionMap) {
        let purged_bytes: u64 =
            records.iter().filter(|record| purges.is_deleted(record)).map(Record::get_stored_bytes).sum();
        self.index.segments.entry(segment).and_modify(|usage| usage.deleted_bytes += purged_bytes);
    }

    /// Applies the operations of the next sealed segment.
    pub fn apply_segment(&mut self, directory: SegmentDirectory) -> Result<(), StorageError> {
        let SegmentDirectory { segment, size, shards } = directory;
        self.insert_segment(segment, size);
        self.index.header.indexed_segment = segment;
        for ShardOperations { shard, last_number, deletions, mut records, .. } in shards {
            let deletion_map = DeletionMap::new(&deletions);
            let purges = DeletionMap::new(deletions.iter().filter(|deletion| !deletion.is_trim()));
            match deletions.iter().find(|deletion| deletion.covers_shard(shard)) {
                Some(deletion) => self.remove_shard(shard, deletion),
                None => self.remove_records(&deletion_map, &purges)?,
            }
            records.dedup_by(|later, earlier| {
                let is_overwrite = later.key == earlier.key;
                if is_overwrite {
                    *earlier = *later;
                }
                is_overwrite
            });
            self.account_purges(segment, &records, &purges);
            deletion_map.remove_deleted_records(&mut records);
            self.insert_records(Location { origin: segment, segment }, &records)?;
            ManifestRecord::IndexedNumber.put_record(shard.into(), &last_number, &mut self.batch);
        }
        Ok(())
    }

    /// Reads no extent, because a shard can have millions.
    fn remove_shard(&mut self, shard: u32, Deletion { range, .. }: &Deletion) {
        self.batch.delete_range(
            Table::History,
            &build_index_bound(range.start),
            &build_index_bound(range.end),
        );
        for (&segment, usage) in &mut self.index.segments {
            if let size_bytes @ 1.. = usage.get_shard_bytes(shard) {
                usage.change_shard_bytes(shard, -(size_bytes as i64));
                usage.deleted_bytes += size_bytes;
                self.changed_segments.insert(segment);
            }
        }
    }

    fn remove_records(&mut self, deletions: &DeletionMap, purges: &DeletionMap) -> Result<(), StorageError> {
        scan_extents_of_ranges(&*self.store.base.take_snapshot(), &deletions.list_spans(), |extent| {
            let records = extent.decode_records()?;
            let mut retained = records.clone();
            deletions.remove_deleted_records(&mut retained);
            if retained.len() < records.len() {
                self.account_purges(extent.location.segment, &records, purges);
                self.replace_extent((extent.location, &records), (extent.location.segment, &retained))?;
            }
            Ok(())
        })
    }
}

impl Deletion {
    /// Returns whether it removes a part of one stream. The deletion of a database removes whole streams and single keys.
    fn is_trim(&self) -> bool {
        let Range { start, end } = self.range;
        start.get_stream() == end.get_stream() && end != start.get_successor()
    }

    fn covers_shard(&self, shard: u32) -> bool {
        usize::from(self.range.start.size_bytes) <= size_of_val(&shard) && self.range.end.shard > shard
    }
}

impl SegmentedStore {
    /// Prepares a change with `prepare`, and writes it unless it is empty. It blocks.
    pub(super) fn update_index<T>(
        &self,
        prepare: impl FnOnce(&mut IndexUpdate<'_>) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let index = &mut *self.index.lock();
        self.tail.run_update(|| {
            let was_migrated = index.header.is_migrated;
            let mut update = IndexUpdate {
                store: self,
                index,
                batch: WriteBatch::default(),
                changed_segments: BTreeSet::new(),
            };
            let result = prepare(&mut update)?;
            let IndexUpdate { index, mut batch, changed_segments, .. } = update;
            if changed_segments.is_empty() && index.header.is_migrated == was_migrated {
                return Ok(result);
            }
            for segment in changed_segments {
                match index.segments.get(&segment) {
                    Some(usage) => {
                        ManifestRecord::Segment.put_record(segment, usage, &mut batch);
                        if usage.deleted_bytes > 0 {
                            ManifestRecord::DeletedBytes.put_record(
                                segment,
                                &usage.deleted_bytes,
                                &mut batch,
                            );
                        }
                    }
                    None => batch.delete_key(Table::Replica, &ManifestRecord::Segment.build_key(segment)),
                }
            }
            index.header.revision += 1;
            ManifestRecord::Header.put_record(0, &index.header, &mut batch);
            self.base.write_batch(&batch)?;
            self.statistics.lock().measure_segments(&index.segments);
            Ok(result)
        })
    }

    /// Indexes the sealed segments, and frees their runs. It blocks.
    pub(super) fn index_segments(&self) -> Result<(), StorageError> {
        let _indexing_guard = self.indexing_lock.lock();
        loop {
            let Some(directory) = self.tail.state.lock().pop_indexable_segment() else { return Ok(()) };
            let numbers: Vec<_> = directory
                .shards
                .iter()
                .map(|operations| (operations.shard, operations.last_number))
                .collect();
            self.update_index(|update| update.apply_segment(directory))?;
            let mut removed_runs = Vec::new();
            for (shard, indexed_number) in numbers {
                self.tail.state.lock().remove_runs(shard, indexed_number, &mut removed_runs);
            }
        }
    }
}
