//! Compacts the ranges whose obsolete data wastes more than their compaction costs (`journal/decisions/compaction.md`).
//!
//! RocksDB compacts only as new writes arrive. Until then deleted data stays on the disk, and scans pass its tombstones.

use std::sync::atomic::{AtomicU64, Ordering};

use kuroshio_proto::codec;
use kuroshio_storage::{StorageError, Table};
use parking_lot::Mutex;
use rocksdb::{BottommostLevelCompaction, CompactOptions, LiveFile, Range, properties};

use crate::RocksStore;
use crate::error::convert_error;
use crate::garbage::{GarbageList, GarbageRange, estimate_cost_bytes, get_file_bounds, select_compaction};
use crate::options::get_family_name;
use crate::store::{build_write_options, get_family};

/// The bytes that are rewritten, at most, to free one byte of a deleted range.
pub(crate) const DELETED_RANGE_REWRITE_RATIO: u64 = 10;
/// The same for a deleted row, which is taken to have the mean size. New writes usually compact those anyway.
const DELETED_ROW_REWRITE_RATIO: u64 = 3;
/// The least benefit of removing a tombstone from a file. It bounds the first scan of a queue after a failover or restart.
const STORED_TOMBSTONE_BYTES: u64 = 512;
/// A compaction rewrites this many bytes in the time in which a scan passes a tombstone and the row that it hides.
const PASSED_TOMBSTONE_BYTES: u64 = 32;
/// Only the scan that completes a multiple of this many tombstones records its range.
const SAMPLE_TOMBSTONE_COUNT: u64 = 16_384;
/// The mean number of rounds for which a scan counts. RocksDB's own compactions remove its tombstones unnoticed.
const SCAN_ROUND_COUNT: u64 = 16;
/// RocksDB rewrites the files of its last level by itself, once no snapshot needs their tombstones.
pub(crate) const LAST_LEVEL: i32 = 6;
/// The key, in the default column family, of [`PendingDeletions`]. Each batch with a range deletion also writes it.
pub(crate) const PENDING_DELETIONS_KEY: &str = "pending_deletions";

/// [`Reclamation::deleted_blob_bytes`], and for each table the deleted ranges whose compaction has not ended.
type PendingDeletions = (u64, [Vec<GarbageRange>; Table::ALL.len()]);

#[derive(Default)]
struct TableGarbage {
    /// Deleted ranges pass through three lists. Those in the first two may still be visible to a snapshot.
    recent_ranges: GarbageList,
    waiting_ranges: GarbageList,
    deleted_ranges: GarbageList,
    /// A sequence number at which all `waiting_ranges` are deleted.
    waiting_sequence: u64,
    scanned_ranges: GarbageList,
    /// The span of the running compaction, which replaces the deleted ranges in it.
    running_span: Option<GarbageRange>,
    /// Whether the previous round found a compaction, and deferred it.
    is_due: bool,
}

impl TableGarbage {
    /// Releases the ranges that no snapshot sees. An earlier compaction would keep their data, and not be repeated.
    fn release_ranges(&mut self, deletion_sequence: u64, oldest_snapshot_sequence: u64) {
        if self.waiting_sequence <= oldest_snapshot_sequence {
            self.deleted_ranges.take_ranges(&mut self.waiting_ranges);
            self.waiting_ranges.take_ranges(&mut self.recent_ranges);
            self.waiting_sequence = deletion_sequence;
        }
        if deletion_sequence <= oldest_snapshot_sequence {
            self.deleted_ranges.take_ranges(&mut self.waiting_ranges);
        }
    }

    fn list_pending_ranges(&self) -> Vec<GarbageRange> {
        let lists = [&self.recent_ranges, &self.waiting_ranges, &self.deleted_ranges];
        lists.into_iter().flat_map(|list| &list.0).chain(&self.running_span).cloned().collect()
    }

    /// Ends a round, and returns the span to compact now with the size of its output. `files` are those of the table,
    /// ordered by level. With its blob files, it has `size_bytes`. One step of a compaction reads at most `max_input_bytes`,
    /// and its output must fit in `max_copy_bytes`.
    fn select_due_span(
        &mut self,
        table: Table,
        files: &[&LiveFile],
        size_bytes: u64,
        uncounted_garbage: Option<GarbageRange>,
        max_input_bytes: u64,
        max_copy_bytes: u64,
    ) -> Option<(GarbageRange, u64)> {
        let mut tombstones = Vec::new();
        if table == Table::Data {
            tombstones.extend(iter_stored_tombstones(files, size_bytes));
        }
        let ranges =
            [&self.deleted_ranges.0[..], &self.scanned_ranges.0, &tombstones, uncounted_garbage.as_slice()]
                .concat();
        let estimate_output_bytes = |span: &GarbageRange, input_bytes: u64| {
            let sum_benefits = |ranges: &[GarbageRange]| -> u64 {
                let covered =
                    ranges.iter().filter(|range| span.start <= range.start && range.end <= span.end);
                covered.map(|range| range.benefit_bytes).sum()
            };
            let dropped_bytes = sum_benefits(&self.deleted_ranges.0) / DELETED_RANGE_REWRITE_RATIO
                + sum_benefits(&tombstones) / DELETED_ROW_REWRITE_RATIO;
            input_bytes.saturating_sub(dropped_bytes).min(max_input_bytes)
        };
        let has_space =
            |span: &GarbageRange, input_bytes| estimate_output_bytes(span, input_bytes) <= max_copy_bytes;
        self.scanned_ranges.0.retain_mut(|range| {
            range.benefit_bytes -= range.benefit_bytes.div_ceil(SCAN_ROUND_COUNT);
            range.benefit_bytes > 0
        });
        let was_due = std::mem::take(&mut self.is_due);
        let span = select_compaction(files, ranges, has_space)?;
        if !was_due {
            self.is_due = true;
            return None;
        }
        let output_bytes = estimate_output_bytes(&span, estimate_cost_bytes(files, &span));
        Some((span, output_bytes))
    }

    /// Returns the deleted ranges that `span` replaces.
    fn begin_compaction(&mut self, span: &GarbageRange) -> GarbageList {
        self.running_span = Some(span.clone());
        self.deleted_ranges.remove_covered_ranges(span)
    }
}

fn iter_stored_tombstones(files: &[&LiveFile], size_bytes: u64) -> impl Iterator<Item = GarbageRange> {
    let row_count: u64 = files.iter().map(|file| file.num_entries.saturating_sub(file.num_deletions)).sum();
    let mean_row_bytes = size_bytes.checked_div(row_count).unwrap_or(0);
    let tombstone_bytes = STORED_TOMBSTONE_BYTES.max(DELETED_ROW_REWRITE_RATIO * mean_row_bytes);
    files.iter().filter(|file| file.num_deletions > 0 && file.level < LAST_LEVEL).map(move |file| {
        let (start, end) = get_file_bounds(file);
        GarbageRange {
            start: start.into(),
            end: end.into(),
            benefit_bytes: file.num_deletions * tombstone_bytes,
        }
    })
}

/// What the writes and scans of a store have reported.
#[derive(Default)]
pub(crate) struct Reclamation {
    tables: Mutex<[TableGarbage; Table::ALL.len()]>,
    pub passed_tombstone_count: AtomicU64,
    pub compaction_count: AtomicU64,
    /// The size of the blobs of deleted ranges, less what collections have freed since.
    pub deleted_blob_bytes: AtomicU64,
    /// A sequence number at which all recorded ranges are deleted. The lock is held from the recording of a range until its
    /// deletion is written, and for every write of [`PendingDeletions`], so that no older value replaces a newer one.
    pub deletion_sequence: Mutex<u64>,
}

impl Reclamation {
    pub fn encode_pending_deletions(&self) -> bytes::Bytes {
        let ranges = self.tables.lock().each_ref().map(TableGarbage::list_pending_ranges);
        let deletions: PendingDeletions = (self.deleted_blob_bytes.load(Ordering::Relaxed), ranges);
        codec::encode(&deletions)
    }

    /// Records that a scan of `Table::Data` passed `tombstone_count` tombstones from `start` through `end`. It never blocks.
    pub fn record_scan(&self, start: &[u8], end: &[u8], tombstone_count: u64) {
        let previous_count = self.passed_tombstone_count.fetch_add(tombstone_count, Ordering::Relaxed);
        let sample_count =
            (previous_count % SAMPLE_TOMBSTONE_COUNT + tombstone_count) / SAMPLE_TOMBSTONE_COUNT;
        if sample_count > 0
            && let Some(mut tables) = self.tables.try_lock()
        {
            let benefit_bytes = sample_count * SAMPLE_TOMBSTONE_COUNT * PASSED_TOMBSTONE_BYTES;
            tables[Table::Data as usize].scanned_ranges.add_range(start, end, benefit_bytes);
        }
    }
}

impl RocksStore {
    fn estimate_table_bytes(&self, table: Table, start: &[u8], end: &[u8]) -> u64 {
        let family = get_family(&self.database, table);
        self.database.get_approximate_sizes_cf(family, &[Range::new(start, end)]).into_iter().sum()
    }

    /// Estimates the size of the files that hold the keys in `start..end`, over all tables.
    pub fn estimate_range_bytes(&self, start: &[u8], end: &[u8]) -> u64 {
        Table::ALL.into_iter().map(|table| self.estimate_table_bytes(table, start, end)).sum::<u64>()
            + self.estimate_blob_bytes(start, end)
    }

    pub(crate) fn record_deleted_range(&self, table: Table, start: &[u8], end: &[u8]) {
        let blob_bytes = if table == Table::Data { self.estimate_blob_bytes(start, end) } else { 0 };
        self.reclamation.deleted_blob_bytes.fetch_add(blob_bytes, Ordering::Relaxed);
        let benefit_bytes =
            (self.estimate_table_bytes(table, start, end) + blob_bytes) * DELETED_RANGE_REWRITE_RATIO;
        if benefit_bytes > 0 {
            self.reclamation.tables.lock()[table as usize].recent_ranges.add_range(start, end, benefit_bytes);
        }
    }

    /// Resumes the reclamation of the ranges that were deleted before the store was opened.
    pub(crate) fn load_pending_deletions(&self) -> Result<(), StorageError> {
        let Some(value) = self.database.get(PENDING_DELETIONS_KEY).map_err(convert_error)? else {
            return Ok(());
        };
        let (blob_bytes, ranges): PendingDeletions = codec::decode(&value)
            .map_err(|error| StorageError::UnsupportedFormat(format!("{PENDING_DELETIONS_KEY}: {error}")))?;
        self.reclamation.deleted_blob_bytes.store(blob_bytes, Ordering::Relaxed);
        for (table, ranges) in self.reclamation.tables.lock().iter_mut().zip(ranges) {
            table.deleted_ranges = GarbageList(ranges);
        }
        Ok(())
    }

    /// The next flush makes the record durable. A crash before that only repeats a compaction.
    fn save_pending_deletions(&self) -> Result<(), StorageError> {
        let _deletion_guard = self.reclamation.deletion_sequence.lock();
        let value = self.reclamation.encode_pending_deletions();
        self.database
            .put_opt(PENDING_DELETIONS_KEY, value, &build_write_options(false))
            .map_err(convert_error)
    }

    fn release_deleted_ranges(&self) -> Result<(), StorageError> {
        let deletion_sequence = self.reclamation.deletion_sequence.lock();
        // It is 0 without a snapshot.
        let oldest_sequence =
            self.database.property_int_value("rocksdb.oldest-snapshot-sequence").map_err(convert_error)?;
        let oldest_sequence = oldest_sequence.filter(|&sequence| sequence > 0).unwrap_or(u64::MAX);
        for table in self.reclamation.tables.lock().iter_mut() {
            table.release_ranges(*deletion_sequence, oldest_sequence);
        }
        Ok(())
    }

    /// Estimates the size of the deleted ranges that a snapshot may still see.
    pub fn estimate_pinned_bytes(&self) -> u64 {
        let tables = self.reclamation.tables.lock();
        let ranges =
            tables.iter().flat_map(|table| table.recent_ranges.0.iter().chain(&table.waiting_ranges.0));
        ranges.map(|range| range.benefit_bytes / DELETED_RANGE_REWRITE_RATIO).sum()
    }

    /// Runs the manual compaction `compact`, which reports no error itself. Returns `false` if it may have been abandoned for
    /// lack of space. After any other failure RocksDB refuses writes, which report it.
    pub(crate) fn try_compaction(&self, compact: impl FnOnce()) -> Result<bool, StorageError> {
        let count_errors =
            || self.database.property_int_value(properties::BACKGROUND_ERRORS).map_err(convert_error);
        let error_count = count_errors()?;
        compact();
        let is_complete = count_errors()? == error_count;
        self.reclamation.compaction_count.fetch_add(is_complete.into(), Ordering::Relaxed);
        Ok(is_complete)
    }

    /// Performs one round, which compacts at most one span per table, and only if one was already due at the previous
    /// round. Call it every few seconds: the delay lets the snapshots end that still see the deleted data. It blocks.
    pub fn reclaim_garbage(&self) -> Result<(), StorageError> {
        let compaction_count = self.reclamation.compaction_count.load(Ordering::Relaxed);
        self.release_deleted_ranges()?;
        let mut all_files = self.database.live_files().map_err(convert_error)?;
        all_files.sort_by_key(|file| file.level);
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        for table in Table::ALL {
            let files: Vec<_> =
                all_files.iter().filter(|file| file.column_family_name == get_family_name(table)).collect();
            let size_bytes = self.get_file_bytes(table)?;
            let (max_input_bytes, max_copy_bytes) =
                (self.get_max_input_bytes(table)?, self.get_max_copy_bytes(table));
            let uncounted_garbage =
                (table == Table::Data).then(|| self.find_uncounted_garbage(&files)).flatten();
            let span = self.reclamation.tables.lock()[table as usize].select_due_span(
                table,
                &files,
                size_bytes,
                uncounted_garbage,
                max_input_bytes,
                max_copy_bytes,
            );
            if let Some((span, output_bytes)) = span
                && let Some(_reservation) = self.try_reserve_copy(table, output_bytes)
            {
                let mut covered_ranges =
                    self.reclamation.tables.lock()[table as usize].begin_compaction(&span);
                let family = get_family(&self.database, table);
                let is_complete = self.try_compaction(|| {
                    self.database.compact_range_cf_opt(family, Some(&span.start), Some(&span.end), &options)
                })?;
                let garbage = &mut self.reclamation.tables.lock()[table as usize];
                garbage.running_span = None;
                if is_complete {
                    // Scans passed the tombstones until the compaction ended.
                    garbage.scanned_ranges.remove_covered_ranges(&span);
                } else {
                    garbage.deleted_ranges.take_ranges(&mut covered_ranges);
                }
            }
        }
        self.collect_blob_garbage(self.get_property(Table::Data, properties::LIVE_SST_FILES_SIZE)?)?;
        if self.reclamation.compaction_count.load(Ordering::Relaxed) > compaction_count {
            self.save_pending_deletions()?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deleted_range_stays_pending_until_its_compaction_fits_the_free_space() {
        let (file, mut garbage) = (crate::garbage::tests::build_file(6, 0, 99, 100), TableGarbage::default());
        garbage.deleted_ranges.add_range(&[0], &[20], DELETED_RANGE_REWRITE_RATIO * (20 << 20));
        let is_compacted = [79, 79, 79, 80, 80].map(|max_copy_mib| {
            garbage
                .select_due_span(Table::Data, &[&file], 100 << 20, None, 100 << 20, max_copy_mib << 20)
                .is_some()
        });
        assert_eq!(is_compacted, [false, false, false, false, true]);
    }
}
