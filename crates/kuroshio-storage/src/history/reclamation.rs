//! Returns the space of dead records to the file system.
//!
//! The records of a segment have the same age, so with one retention they die together and the file is removed. A
//! shorter retention, a size limit or a deletion leaves garbage among live records. Only if that is too much or too old
//! are the live ones copied to a new segment. If the disk has no space for the copy, the dead ones are deallocated.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use kuroshio_admission::{DiskPriority, SpaceKind};

use super::SegmentedStore;
use super::extent::{Extent, Location, scan_extents_of_ranges};
use super::manifest::{IndexHeader, ManifestRecord, SegmentUsage, decode_record};
use super::operations::{Record, ShardOperations};
use super::segment::{SegmentDirectory, ValueReader, format_file_name};
use crate::{PacingSuspension, ReadError, ReadMode, StorageError, Table, WritePacer};

/// Segments are rewritten while their records exceed their garbage by less than this factor.
const MIN_TOTAL_TO_GARBAGE_RATIO: u64 = 8;
/// A segment is also rewritten if its records exceed those of deleted databases and replicas by less than this factor.
const MIN_SEGMENT_TO_DELETED_RATIO: u64 = 20;
/// The bounds on the work of one call, so that it soon removes the files that it has made obsolete.
const MAX_REWRITE_COUNT: usize = 8;
const MAX_SOURCE_COUNT: usize = 256;
/// The extents that are relocated in one change of the index, for which indexing waits.
const RELOCATED_EXTENT_COUNT: usize = 1024;
/// The time for which a deletion waits for a seal that happens anyway.
const SEAL_DELAY_MS: u64 = 5000;
/// The same while the tail exceeds `BUSY_TAIL_BYTES`. Indexing the trims of any segment passes most of the index, which
/// grows with the number of segments.
const BUSY_SEAL_DELAY_MS: u64 = 20_000;
const BUSY_TAIL_BYTES: usize = 8 << 20;
/// The time for which obsolete segments wait for a flush that happens anyway, while the history is `MINOR_SIZE_RATIO`
/// times as large. Additional flushes cause compactions.
const MINOR_FLUSH_DELAY_MS: u64 = 60_000;
const MINOR_SIZE_RATIO: u64 = 32;

struct ObsoleteSegment {
    segment: u64,
    /// Its obsolete ranges, unless it is obsolete as a whole.
    dead_ranges: Option<Vec<Range<u64>>>,
    /// The size of the obsolete part.
    file_bytes: u64,
    /// Its share of the segment to which it was rewritten, if it was.
    copied_bytes: u64,
    /// Whether a deletion made it obsolete, whose space must not wait for a later flush.
    is_urgent: bool,
    /// The first revision of the index that does not refer to it.
    revision: u64,
    pin: Arc<()>,
    time_ms: u64,
}

#[derive(Default)]
pub(super) struct Reclamation {
    obsolete_segments: Vec<ObsoleteSegment>,
    /// The last indexed segment and the time, when the tail after that segment was first found to have a deletion.
    unsealed_deletion: Option<(u64, u64)>,
}

impl SegmentUsage {
    /// Returns the size of the live records with their share of the directory.
    fn estimate_copy_bytes(&self) -> u64 {
        self.get_live_bytes().saturating_mul(self.size.file_bytes) / self.size.record_bytes.max(1)
    }

    fn has_many_deleted_records(&self) -> bool {
        MIN_SEGMENT_TO_DELETED_RATIO * self.deleted_bytes > self.size.record_bytes
    }
}

impl SegmentedStore {
    /// Removes and rewrites the segments that are due at the monotonic time `now_ms`. Call it every few seconds, and at
    /// once if it returns `true`, which means that more are due. It blocks.
    pub fn reclaim_segments(&self, now_ms: u64) -> Result<bool, StorageError> {
        let reclamation = &mut *self.reclamation.lock();
        self.index_deletions(reclamation, now_ms)?;
        self.retire_segments(reclamation, now_ms)?;
        for _ in 0..MAX_REWRITE_COUNT {
            let (sources, copy_bytes) = self.select_rewritten_segments(reclamation, now_ms);
            let budget = self.tail.file_system.get_budget();
            let reservation = budget.try_reserve(SpaceKind::Temporary, DiskPriority::Reclamation, copy_bytes);
            if sources.is_empty() || reservation.is_none() {
                break;
            }
            let is_urgent = self.index.lock().segments[&sources[0]].has_many_deleted_records();
            let _suspension = is_urgent.then(|| self.suspend_pacing());
            let copied_bytes = self.rewrite_segments(&sources)?;
            self.retire_segments(reclamation, now_ms)?;
            let obsolete_segments =
                reclamation.obsolete_segments.iter_mut().filter(|obsolete| obsolete.dead_ranges.is_none());
            for source in obsolete_segments.filter(|obsolete| sources.contains(&obsolete.segment)) {
                source.copied_bytes = copied_bytes / sources.len() as u64;
            }
        }
        self.remove_files(&mut reclamation.obsolete_segments, now_ms)?;
        Ok(!self.select_rewritten_segments(reclamation, now_ms).0.is_empty()
            || self.retire_dead_ranges(reclamation, now_ms)?)
    }

    /// Lets segments be written at full speed until the result is dropped.
    pub fn suspend_pacing(&self) -> Option<PacingSuspension<'_>> {
        self.tail.file_system.get_pacer().map(WritePacer::suspend_pacing)
    }

    /// Returns the disk space that sealing and rewriting may need before they free any.
    pub fn get_reserve_bytes(&self) -> u64 {
        let rewritten_bytes = 2 * MAX_REWRITE_COUNT as u64 * self.options.get_segment_bytes() as u64;
        let statistics = self.get_statistics();
        statistics.memory_bytes as u64 + rewritten_bytes.min(statistics.get_live_bytes())
    }

    /// Returns the part of [`Self::get_reserve_bytes`] that no rewrite occupies, so that a rewrite does not take the disk
    /// below its reserve.
    pub fn get_unused_reserve_bytes(&self) -> u64 {
        let statistics = self.get_statistics();
        self.get_reserve_bytes().saturating_sub(statistics.copied_bytes).max(statistics.memory_bytes as u64)
    }

    /// A snapshot may retain its segments for hours. They are rewritten only while the copies whose sources still exist fit
    /// in [`Self::get_reserve_bytes`], but later segments always are.
    fn find_first_rewritable_segment(&self, reclamation: &Reclamation) -> u64 {
        let copied_bytes: u64 =
            reclamation.obsolete_segments.iter().map(|obsolete| obsolete.copied_bytes).sum();
        if copied_bytes <= (MAX_REWRITE_COUNT * self.options.get_segment_bytes()) as u64 {
            return 0;
        }
        self.tail.state.lock().find_last_retained_segment().map_or(0, |segment| segment + 1)
    }

    fn index_deletions(&self, reclamation: &mut Reclamation, now_ms: u64) -> Result<(), StorageError> {
        self.index_segments()?;
        if !self.tail.state.lock().has_unsealed_deletion() {
            return Ok(());
        }
        let indexed_segment = self.index.lock().header.indexed_segment;
        let is_busy = self.tail.state.lock().memory_bytes > BUSY_TAIL_BYTES;
        let delay_ms = if is_busy { BUSY_SEAL_DELAY_MS } else { SEAL_DELAY_MS };
        reclamation.unsealed_deletion.take_if(|(segment, _)| *segment != indexed_segment);
        if now_ms >= reclamation.unsealed_deletion.get_or_insert((indexed_segment, now_ms)).1 + delay_ms {
            self.persist_tail()?;
        }
        Ok(())
    }

    /// Removes the segments without a live record from the manifest.
    fn retire_segments(&self, reclamation: &mut Reclamation, now_ms: u64) -> Result<(), StorageError> {
        let (revision, retired) = self.update_index(|update| {
            let retired: Vec<_> = (update.index.segments.iter())
                .filter(|(_, usage)| usage.get_live_bytes() == 0)
                .map(|(&segment, usage)| (segment, usage.size.file_bytes, usage.has_many_deleted_records()))
                .collect();
            retired.iter().for_each(|&(segment, ..)| update.remove_segment(segment));
            Ok((update.index.header.revision + 1, retired))
        })?;
        for (segment, file_bytes, is_urgent) in retired {
            let pin = Arc::make_mut(&mut self.tail.state.lock().version).segment_pins.remove(&segment);
            let pin = pin.expect("every segment of the manifest has a pin");
            reclamation.obsolete_segments.push(ObsoleteSegment {
                segment,
                dead_ranges: None,
                file_bytes,
                copied_bytes: 0,
                is_urgent,
                revision,
                pin,
                time_ms: now_ms,
            });
        }
        Ok(())
    }

    /// Makes the dead records of segments whose rewrite is due obsolete, and returns whether there were any.
    fn retire_dead_ranges(&self, reclamation: &mut Reclamation, now_ms: u64) -> Result<bool, StorageError> {
        let first_segment = self.find_first_rewritable_segment(reclamation);
        let segments: Vec<_> = (self.list_due_segments(&self.index.lock().segments, first_segment, now_ms))
            .into_iter()
            .filter(|(_, usage)| {
                usage.get_garbage_bytes() > usage.deallocated_bytes + self.options.min_garbage_bytes
            })
            .map(|(&segment, _)| segment)
            .take(MAX_REWRITE_COUNT)
            .collect();
        for &segment in &segments {
            let mut live_ranges: Vec<_> = (self.list_live_extents(&[segment])?.iter())
                .map(|(_, records)| records[0].offset..records[records.len() - 1].get_end_offset())
                .collect();
            live_ranges.sort_unstable_by_key(|range| range.start);
            let live_bytes: u64 = live_ranges.iter().map(|range| range.end - range.start).sum();
            let index = &mut *self.index.lock();
            let usage = index.segments.get_mut(&segment).expect("only reclamation removes a segment");
            assert!(live_bytes >= usage.get_live_bytes(), "segment {segment} has an unlisted live record");
            usage.deallocated_bytes = usage.size.record_bytes - live_bytes;
            let starts = [0].into_iter().chain(live_ranges.iter().map(|range| range.end));
            let ends = live_ranges.iter().map(|range| range.start).chain([usage.size.record_bytes]);
            let dead_ranges =
                starts.zip(ends).map(|(start, end)| start..end).filter(|range| !range.is_empty());
            // A snapshot with the new pin is later than `live_ranges`.
            let pin =
                Arc::make_mut(&mut self.tail.state.lock().version).segment_pins.insert(segment, Arc::new(()));
            reclamation.obsolete_segments.push(ObsoleteSegment {
                segment,
                dead_ranges: Some(dead_ranges.collect()),
                file_bytes: usage.deallocated_bytes,
                copied_bytes: 0,
                is_urgent: true,
                revision: index.header.revision,
                pin: pin.expect("every segment of the manifest has a pin"),
                time_ms: now_ms,
            });
        }
        Ok(!segments.is_empty())
    }

    /// Removes the files and ranges that neither a snapshot nor the state after a crash refers to.
    fn remove_files(
        &self,
        obsolete_segments: &mut Vec<ObsoleteSegment>,
        now_ms: u64,
    ) -> Result<(), StorageError> {
        if obsolete_segments.is_empty() {
            return Ok(());
        }
        let read_durable_revision = || {
            let header = self.base.get_durable_value(Table::Replica, &ManifestRecord::Header.build_key(0))?;
            decode_record(header).map(|header: IndexHeader| header.revision)
        };
        let mut durable_revision = read_durable_revision()?;
        let unflushed = &obsolete_segments
            [obsolete_segments.partition_point(|obsolete| obsolete.revision <= durable_revision)..];
        let unflushed_bytes: u64 = unflushed.iter().map(|obsolete| obsolete.file_bytes).sum();
        let max_unflushed_bytes = (self.statistics.lock().file_bytes / MINOR_SIZE_RATIO)
            .min((MAX_REWRITE_COUNT * self.options.get_segment_bytes()) as u64)
            .max(self.options.min_garbage_bytes);
        if unflushed_bytes > max_unflushed_bytes
            || (unflushed_bytes > self.options.min_garbage_bytes
                && unflushed.iter().any(|obsolete| obsolete.is_urgent))
            || unflushed.first().is_some_and(|oldest| now_ms >= oldest.time_ms + MINOR_FLUSH_DELAY_MS)
        {
            self.base.flush_writes_gradually()?;
            durable_revision = read_durable_revision()?;
        }
        // An earlier pin of a segment also retains what became obsolete later.
        let mut retained_segments = BTreeSet::new();
        let is_unused = |obsolete: &mut ObsoleteSegment| {
            if obsolete.revision > durable_revision || Arc::get_mut(&mut obsolete.pin).is_none() {
                retained_segments.insert(obsolete.segment);
            }
            !retained_segments.contains(&obsolete.segment)
        };
        for obsolete in obsolete_segments.extract_if(.., is_unused) {
            let name = format_file_name(obsolete.segment);
            if let Some(dead_ranges) = obsolete.dead_ranges {
                let file = self.tail.file_system.open_file(&name)?;
                dead_ranges.into_iter().for_each(|range| file.deallocate_range(range));
            } else {
                self.tail.file_system.remove_file(&name)?;
            }
        }
        let mut statistics = self.statistics.lock();
        statistics.copied_bytes = obsolete_segments.iter().map(|obsolete| obsolete.copied_bytes).sum();
        let deleted_segments = obsolete_segments.iter().filter(|obsolete| obsolete.is_urgent);
        statistics.pinned_bytes = deleted_segments.map(|obsolete| obsolete.file_bytes).sum();
        statistics.obsolete_bytes = obsolete_segments.iter().map(|obsolete| obsolete.file_bytes).sum();
        Ok(())
    }

    /// Returns those of `segments` from `first_segment` on whose dead records are too many or too old.
    fn list_due_segments<'a>(
        &self,
        segments: &'a BTreeMap<u64, SegmentUsage>,
        first_segment: u64,
        now_ms: u64,
    ) -> Vec<(&'a u64, &'a SegmentUsage)> {
        let (options, iter_segments) = (&self.options, || segments.range(first_segment..));
        let total_bytes: u64 = iter_segments().map(|(_, usage)| usage.size.record_bytes).sum();
        let mut garbage_bytes: u64 = iter_segments().map(|(_, usage)| usage.get_garbage_bytes()).sum();
        let max_garbage_bytes = options.min_garbage_bytes.max(total_bytes / MIN_TOTAL_TO_GARBAGE_RATIO);
        let mut candidates: Vec<(&u64, &SegmentUsage)> = Vec::new();
        if garbage_bytes > max_garbage_bytes {
            candidates.extend(iter_segments().filter(|(_, usage)| usage.get_garbage_bytes() > 0));
            candidates
                .sort_by_cached_key(|(_, usage)| 1024 * usage.get_live_bytes() / usage.size.record_bytes);
            candidates.retain(|(_, usage)| {
                let is_needed = garbage_bytes > max_garbage_bytes;
                garbage_bytes -= usage.get_garbage_bytes();
                is_needed
            });
        } else {
            let is_overdue = |time_ms: u64| now_ms - time_ms >= options.max_garbage_age_ms;
            candidates.extend(iter_segments().filter(|(_, usage)| usage.has_many_deleted_records()));
            if candidates.iter().map(|(_, usage)| usage.deleted_bytes).sum::<u64>()
                <= options.min_garbage_bytes
            {
                candidates = iter_segments()
                    .filter(|(_, usage)| usage.garbage_time_ms.is_some_and(is_overdue))
                    .collect();
            }
        }
        candidates
    }

    /// Returns the segments whose live records should be copied into one new segment, and its size, for which the
    /// disk has space.
    fn select_rewritten_segments(&self, reclamation: &Reclamation, now_ms: u64) -> (Vec<u64>, u64) {
        let first_segment = self.find_first_rewritable_segment(reclamation);
        let max_copy_bytes =
            self.tail.file_system.get_budget().get_credit().get_bytes(DiskPriority::Reclamation);
        let (options, segments) = (&self.options, &mut self.index.lock().segments);
        let segment_bytes = options.get_segment_bytes() as u64;
        for (_, usage) in segments.range_mut(first_segment..) {
            if usage.get_garbage_bytes() > 0 {
                usage.garbage_time_ms.get_or_insert(now_ms);
            }
        }
        let iter_segments = || segments.range(first_segment..);
        let mut candidates = self.list_due_segments(segments, first_segment, now_ms);
        candidates.retain(|(_, usage)| usage.estimate_copy_bytes() <= max_copy_bytes);
        let is_merge = candidates.is_empty();
        if is_merge {
            candidates
                .extend(iter_segments().filter(|(_, usage)| usage.size.record_bytes < segment_bytes / 8));
            if candidates.len() <= options.max_small_segment_count {
                candidates.clear();
            }
        }
        let (mut copied_bytes, mut required_bytes) = (0, 0);
        let has_space = |(_, usage): &(&u64, &SegmentUsage)| {
            let is_first = copied_bytes == 0;
            copied_bytes += usage.get_live_bytes();
            required_bytes += usage.estimate_copy_bytes();
            (is_first || copied_bytes <= segment_bytes / 2) && required_bytes <= max_copy_bytes
        };
        let sources: Vec<_> = candidates
            .into_iter()
            .take(MAX_SOURCE_COUNT)
            .take_while(has_space)
            .map(|(&segment, _)| segment)
            .collect();
        let copy_bytes = sources.iter().map(|segment| segments[segment].estimate_copy_bytes()).sum();
        if is_merge && sources.len() == 1 { (Vec::new(), 0) } else { (sources, copy_bytes) }
    }

    /// Returns the extents that refer to `segments`, in key order.
    fn list_live_extents(&self, segments: &[u64]) -> Result<Vec<(Location, Vec<Record>)>, StorageError> {
        let (base, mut extents) = (self.base.take_snapshot(), Vec::new());
        let share_window =
            |first: &Record, second: &Record| first.key.get_window_start() == second.key.get_window_start();
        for &segment in segments {
            for mut operations in SegmentDirectory::read_file(&*self.tail.file_system, segment)?.shards {
                // The extents of a rewritten segment can overlap.
                operations.records.sort_unstable_by_key(|record| record.key);
                let ranges: Vec<_> = (operations.records.chunk_by(share_window))
                    .map(|window| window[0].key..window[window.len() - 1].key.get_successor())
                    .collect();
                scan_extents_of_ranges(&*base, &ranges, |extent| {
                    if extent.location.segment == segment {
                        extents.push((extent.location, extent.decode_records()?));
                    }
                    Ok(())
                })?;
            }
        }
        extents.sort_by_key(|(_, records)| records[0].key);
        Ok(extents)
    }

    /// Copies the live records of `sources` without holding the index, and then relocates those that are still live.
    /// Returns the size of the new segment.
    fn rewrite_segments(&self, sources: &[u64]) -> Result<u64, StorageError> {
        let extents = self.list_live_extents(sources)?;
        let mut writer = self.tail.create_segment()?;
        let mut shards = BTreeMap::new();
        let mut relocations = Vec::with_capacity(extents.len());
        for (location, records) in extents {
            let (shard, mut reader, mut offset_change) = (records[0].key.shard, ValueReader::default(), 0);
            let operations = shards
                .entry(shard)
                .or_insert_with(|| ShardOperations { shard, ..ShardOperations::default() });
            for (index, record) in records.iter().enumerate() {
                let value =
                    reader.read_value(&*self.tail.file_system, location.segment, &records[index..])?;
                let offset = writer.append_value(record.key, value)?;
                operations.records.push(Record { offset, ..*record });
                offset_change = offset.wrapping_sub(record.offset);
            }
            self.statistics.lock().copied_bytes +=
                records.iter().map(|record| record.get_end_offset() - record.offset).sum::<u64>();
            relocations.push((location.build_index_key(&records), offset_change));
        }
        let SegmentDirectory { segment, size, .. } = writer.finish_file(shards.into_values().collect())?;
        self.statistics.lock().rewritten_bytes += size.file_bytes;
        self.update_index(|update| {
            update.insert_segment(segment, size);
            Ok(())
        })?;
        for relocations in relocations.chunks(RELOCATED_EXTENT_COUNT) {
            self.update_index(|update| {
                let base = self.base.take_snapshot();
                for (key, offset_change) in relocations {
                    // An extent that has kept its key has lost at most its first records.
                    let value = base.get_value(Table::History, key, ReadMode::Blocking);
                    let Some(value) = value.map_err(ReadError::into_storage_error)? else { continue };
                    let extent = Extent::decode_entry(key, &value)?;
                    let old_records = extent.decode_records()?;
                    let mut records = old_records.clone();
                    records
                        .iter_mut()
                        .for_each(|record| record.offset = record.offset.wrapping_add(*offset_change));
                    update.replace_extent((extent.location, &old_records), (segment, &records))?;
                }
                Ok(())
            })?;
        }
        Ok(size.file_bytes)
    }
}
