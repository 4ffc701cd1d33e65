//! Keeps large rows in blob files, so that a compaction rewrites only their keys (`journal/decisions/large-values.md`).
//!
//! A compaction that drops a key counts its blob as garbage, and a file without a live blob is removed. RocksDB's own
//! garbage collection rewrites the oldest files in every compaction, whether they have garbage or not, so it is off.
//! [`RocksStore::collect_blob_garbage`] requests it only when the freed space is worth it.

use std::sync::atomic::Ordering;

use kuroshio_proto::codec;
use kuroshio_storage::{StorageError, Table};
use librocksdb_sys::{rocksdb_column_family_handle_t, rocksdb_options_t, rocksdb_t};
use rocksdb::{AsColumnFamilyRef, AsRawPtr, Cache, LiveFile, Options};

use crate::RocksStore;
use crate::error::convert_error;
use crate::garbage::{GarbageRange, get_file_bounds};
use crate::level_sizes::LevelSizes;
use crate::reclamation::{DELETED_RANGE_REWRITE_RATIO, LAST_LEVEL};
use crate::store::{build_write_options, get_family};

/// A smaller row shares its page with others, and a scan reads them together.
const MIN_BLOB_BYTES: u64 = 4096;
/// The bytes that are rewritten, at most, to free one byte. So garbage stays below half of the live size.
const GARBAGE_REWRITE_RATIO: u64 = 2;
/// A collection also flushes the memtables of all tables, however small its input.
const MIN_COST_BYTES: u64 = 10 << 20;
/// Every flush creates a file, however small. Each one beyond this count is worth a rewrite of `EXCESS_FILE_BYTES`.
const EXPECTED_FILE_COUNT: usize = 256;
const EXCESS_FILE_BYTES: u64 = 4 << 20;
/// One collection rewrites `LevelSizes::get_collection_bytes`, or this part of all blob files if that is more.
const COLLECTION_DIVISOR: u64 = 8;
/// The keys are compacted once the uncounted garbage may exceed this part of the blobs that the tables refer to.
const UNCOUNTED_GARBAGE_DIVISOR: u64 = 10;
/// The key, in the default column family, of the number of the newest blob file that may hold the blobs of deleted ranges.
/// It exists while a series of collections removes those, each of which leaves too few to justify the next.
const LAST_SERIES_FILE_KEY: &str = "last_series_file";

#[repr(C)]
#[derive(Debug, Clone, Copy, Default)]
struct BlobFile {
    number: u64,
    size_bytes: u64,
    garbage_bytes: u64,
}

unsafe extern "C" {
    fn kuroshio_add_blob_sampler(options: *mut rocksdb_options_t);
    fn kuroshio_estimate_blob_bytes(
        database: *mut rocksdb_t,
        family: *mut rocksdb_column_family_handle_t,
        start: *const u8,
        start_bytes: usize,
        end: *const u8,
        end_bytes: usize,
    ) -> u64;
    fn kuroshio_estimate_upper_blob_bytes(
        database: *mut rocksdb_t,
        family: *mut rocksdb_column_family_handle_t,
    ) -> u64;
    fn kuroshio_list_blob_files(
        database: *mut rocksdb_t,
        family: *mut rocksdb_column_family_handle_t,
        files: *mut BlobFile,
        capacity: usize,
    ) -> usize;
    fn kuroshio_rewrite_blob_files(
        database: *mut rocksdb_t,
        family: *mut rocksdb_column_family_handle_t,
        file_fraction: f64,
    );
}

pub(crate) fn enable_blob_files(options: &mut Options, cache: &Cache) {
    options.set_enable_blob_files(true);
    options.set_min_blob_size(MIN_BLOB_BYTES);
    options.set_blob_cache(cache);
    // SAFETY: `blob_files.cc` declares the same type, and `options` is borrowed exclusively.
    unsafe { kuroshio_add_blob_sampler(options.as_raw_ptr()) }
}

/// Returns the most that one collection writes before it removes its input, if the blob files have `blob_bytes`.
pub(crate) fn compute_collection_bytes(blob_bytes: u64, sizes: LevelSizes) -> u64 {
    sizes.get_collection_bytes().max(blob_bytes / COLLECTION_DIVISOR).min(blob_bytes)
}

fn sum_garbage_bytes(files: &[BlobFile]) -> u64 {
    files.iter().map(|file| file.garbage_bytes).sum()
}

fn sum_live_bytes(files: &[BlobFile]) -> u64 {
    files.iter().map(|file| file.size_bytes - file.garbage_bytes).sum()
}

/// The blob files to rewrite now.
#[derive(Debug, PartialEq, Eq)]
struct Collection {
    /// They are the oldest ones. RocksDB cannot select others.
    file_count: usize,
    /// See [`LAST_SERIES_FILE_KEY`].
    last_series_file: Option<u64>,
}

/// Returns the collection that is due, if any. `deleted_bytes` of the garbage of `files` belong to deleted ranges, and each
/// collection also rewrites `table_bytes`. `last_series_file` is that of the previous collection.
fn select_collection(
    files: &[BlobFile],
    table_bytes: u64,
    deleted_bytes: u64,
    last_series_file: Option<u64>,
    sizes: LevelSizes,
) -> Option<Collection> {
    let compute_deleted_benefit =
        |files| DELETED_RANGE_REWRITE_RATIO * deleted_bytes.min(sum_garbage_bytes(files));
    let cost_bytes = MIN_COST_BYTES.max(table_bytes + sum_live_bytes(files));
    let last_series_file = if compute_deleted_benefit(files) >= cost_bytes {
        files.last().map(|file| file.number)
    } else {
        last_series_file.filter(|&number| {
            compute_deleted_benefit(&files[..files.partition_point(|file| file.number <= number)]) > 0
        })
    };
    let benefit_bytes = (GARBAGE_REWRITE_RATIO * sum_garbage_bytes(files))
        .max(compute_deleted_benefit(files))
        + EXCESS_FILE_BYTES * files.len().saturating_sub(EXPECTED_FILE_COUNT) as u64;
    (last_series_file.is_some() || benefit_bytes >= cost_bytes)
        .then(|| Collection { file_count: select_file_count(files, table_bytes, sizes), last_series_file })
}

/// Returns the number of the oldest `files` whose collection frees most for its cost.
fn select_file_count(files: &[BlobFile], table_bytes: u64, sizes: LevelSizes) -> usize {
    let blob_bytes: u64 = files.iter().map(|file| file.size_bytes).sum();
    // Old files without garbage are rewritten too, because a later collection then reaches the ones after them.
    let (mut freed_bytes, mut live_bytes, mut best_count, mut best_ratio) = (0, 0, 1, 0.0);
    for (file_count, file) in (1..).zip(files) {
        freed_bytes += file.garbage_bytes + EXCESS_FILE_BYTES.saturating_sub(file.size_bytes);
        live_bytes += file.size_bytes - file.garbage_bytes;
        let ratio = freed_bytes as f64 / (MIN_COST_BYTES + table_bytes + live_bytes) as f64;
        if ratio >= best_ratio && live_bytes <= compute_collection_bytes(blob_bytes, sizes) {
            (best_count, best_ratio) = (file_count, ratio);
        }
    }
    best_count
}

/// Returns how many of the oldest `files` a collection can rewrite within `max_copy_bytes`, together with `table_bytes`.
fn count_fitting_files(files: &[BlobFile], table_bytes: u64, max_copy_bytes: u64) -> usize {
    let mut required_bytes = table_bytes;
    let has_space = |file: &&BlobFile| {
        required_bytes += file.size_bytes - file.garbage_bytes;
        required_bytes <= max_copy_bytes
    };
    files.iter().take_while(has_space).count()
}

impl RocksStore {
    fn get_raw_handles(&self) -> (*mut rocksdb_t, *mut rocksdb_column_family_handle_t) {
        // SAFETY: The callers use the pointer only while they borrow `self`.
        (unsafe { self.database.as_raw_ptr() }, get_family(&self.database, Table::Data).inner())
    }

    /// Estimates the size of the blobs of the keys in `start..end`, from samples in the table files. It distinguishes keys
    /// by their first 16 bytes. RocksDB's own estimate would charge the blobs to the ranges with the most small rows.
    pub(crate) fn estimate_blob_bytes(&self, start: &[u8], end: &[u8]) -> u64 {
        let (database, family) = self.get_raw_handles();
        // SAFETY: The handles and the slices are valid during the call.
        unsafe {
            kuroshio_estimate_blob_bytes(
                database,
                family,
                start.as_ptr(),
                start.len(),
                end.as_ptr(),
                end.len(),
            )
        }
    }

    /// Returns the blob files, oldest first.
    fn list_blob_files(&self) -> Vec<BlobFile> {
        let ((database, family), mut files) = (self.get_raw_handles(), Vec::new());
        loop {
            let capacity = files.len();
            // SAFETY: The handles are valid during the call, and `files` has `capacity` elements.
            let file_count =
                unsafe { kuroshio_list_blob_files(database, family, files.as_mut_ptr(), capacity) };
            files.resize(file_count, BlobFile::default());
            if file_count <= capacity {
                return files;
            }
        }
    }

    /// Returns the span of the keys that may hide overwritten blobs, with their estimated size, if that is large. A blob
    /// counts as garbage only once a compaction has dropped its key, and RocksDB compacts by the size of the keys. `files`
    /// are the table files of the rows, ordered by level.
    pub(crate) fn find_uncounted_garbage(&self, files: &[&LiveFile]) -> Option<GarbageRange> {
        let blob_bytes = sum_live_bytes(&self.list_blob_files());
        let upper_files = &files[..files.partition_point(|file| file.level < LAST_LEVEL)];
        // With more keys than blobs, the compaction would cost more than it can free.
        if upper_files.is_empty() || blob_bytes <= files.iter().map(|file| file.size as u64).sum() {
            return None;
        }
        let (database, family) = self.get_raw_handles();
        // SAFETY: The handles are valid during the call.
        let upper_blob_bytes = unsafe { kuroshio_estimate_upper_blob_bytes(database, family) };
        // Each row above the last level may replace a blob of its own size, or one of the mean size.
        let count_entries = |files: &[&LiveFile]| files.iter().map(|file| file.num_entries).sum::<u64>();
        let benefit_bytes =
            upper_blob_bytes.max(blob_bytes / count_entries(files).max(1) * count_entries(upper_files));
        let bounds = upper_files.iter().map(|file| get_file_bounds(file));
        let (start, end) = bounds.reduce(|span, bounds| (span.0.min(bounds.0), span.1.max(bounds.1)))?;
        (benefit_bytes > blob_bytes / UNCOUNTED_GARBAGE_DIVISOR).then(|| GarbageRange {
            start: start.into(),
            end: end.into(),
            benefit_bytes,
        })
    }

    /// Returns the collection that is due, and records its series. The next flush makes that record durable.
    fn plan_collection(
        &self,
        files: &[BlobFile],
        table_bytes: u64,
        deleted_bytes: u64,
    ) -> Result<Option<Collection>, StorageError> {
        let value = self.database.get(LAST_SERIES_FILE_KEY).map_err(convert_error)?;
        let previous_file = (value.map(|value| codec::decode(&value)).transpose())
            .map_err(|error| StorageError::UnsupportedFormat(format!("{LAST_SERIES_FILE_KEY}: {error}")))?;
        let collection = select_collection(files, table_bytes, deleted_bytes, previous_file, self.sizes);
        let options = build_write_options(false);
        match collection.as_ref().and_then(|collection| collection.last_series_file) {
            last_file if last_file == previous_file => Ok(()),
            Some(number) => self.database.put_opt(LAST_SERIES_FILE_KEY, codec::encode(&number), &options),
            None => self.database.delete_opt(LAST_SERIES_FILE_KEY, &options),
        }
        .map_err(convert_error)?;
        Ok(collection)
    }

    /// Rewrites the oldest blob files if that is due, as far as the disk budget permits. `table_bytes` is the size of the
    /// rows' table files. It blocks.
    pub(crate) fn collect_blob_garbage(&self, table_bytes: u64) -> Result<(), StorageError> {
        let (files, deleted_bytes) =
            (self.list_blob_files(), self.reclamation.deleted_blob_bytes.load(Ordering::Relaxed));
        let Some(collection) = self.plan_collection(&files, table_bytes, deleted_bytes)? else {
            return Ok(());
        };
        let max_copy_bytes = self.get_max_copy_bytes(Table::Data);
        let step_bytes = table_bytes.min(self.sizes.get_max_input_bytes());
        let file_count = count_fitting_files(&files[..collection.file_count], step_bytes, max_copy_bytes);
        if file_count == 0 {
            return Ok(());
        }
        let copy_bytes = sum_live_bytes(&files[..file_count]) + step_bytes;
        let Some(_reservation) = self.try_reserve_copy(Table::Data, copy_bytes) else { return Ok(()) };
        let _suspension = collection.last_series_file.map(|_| self.suspend_compaction_pacing());
        let (database, family) = self.get_raw_handles();
        // RocksDB rounds the number of files down. It applies the fraction anew in each step, so the later ones may rewrite
        // further files. A step that fills the disk is abandoned.
        let file_fraction = f64::min(1.0, (file_count as f64 + 0.5) / files.len() as f64);
        // SAFETY: The handles are valid during the call.
        if !self.try_compaction(|| unsafe { kuroshio_rewrite_blob_files(database, family, file_fraction) })? {
            return Ok(());
        }
        let freed_bytes = sum_garbage_bytes(&files[..file_count]);
        self.reclamation.deleted_blob_bytes.fetch_sub(deleted_bytes.min(freed_bytes), Ordering::Relaxed);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `groups` is a number of files of 100 MiB, and their garbage in MiB.
    fn select_among(groups: &[(usize, u64)], table_mib: u64, deleted_mib: u64) -> Option<usize> {
        let build_files = |&(file_count, garbage_mib): &(usize, u64)| {
            vec![BlobFile { number: 0, size_bytes: 100 << 20, garbage_bytes: garbage_mib << 20 }; file_count]
        };
        let files = Vec::from_iter(groups.iter().flat_map(build_files));
        select_collection(&files, table_mib << 20, deleted_mib << 20, None, LevelSizes::new(1 << 30, 1 << 40))
            .map(|collection| collection.file_count)
    }

    #[test]
    fn collection_starts_when_garbage_is_half_of_the_live_size() {
        assert_eq!(select_among(&[], 0, 100), None);
        assert_eq!(select_among(&[(4, 80), (6, 0)], 0, 0), None);
        assert_eq!(select_among(&[(4, 80), (5, 0)], 0, 0), Some(4));
        assert_eq!(select_among(&[(4, 80), (5, 0)], 100, 0), None);
    }

    #[test]
    fn deleted_ranges_are_collected_at_a_tenth() {
        assert_eq!(select_among(&[(10, 10)], 0, 80), None);
        assert_eq!(select_among(&[(10, 10)], 0, 100), Some(10));
        assert_eq!(select_among(&[(10, 0)], 0, 100), None);
    }

    #[test]
    fn one_collection_fits_the_disk_reserve() {
        assert_eq!(select_among(&[(20, 0), (20, 90)], 0, 0), Some(10));
        assert_eq!(select_among(&[(200, 0), (200, 90)], 0, 0), Some(50));
    }

    #[test]
    fn one_collection_fits_the_free_space() {
        let files = [BlobFile { number: 0, size_bytes: 100, garbage_bytes: 10 }; 5];
        assert_eq!(
            [109, 110, 300, 1000].map(|max_copy_bytes| count_fitting_files(&files, 20, max_copy_bytes)),
            [0, 1, 3, 5]
        );
    }

    #[test]
    fn many_small_files_are_merged() {
        let files = [BlobFile { number: 0, size_bytes: 100_000, garbage_bytes: 0 }; 300];
        assert_eq!(
            select_collection(&files[..EXPECTED_FILE_COUNT], 0, 0, None, LevelSizes::new(1 << 30, 1 << 40)),
            None
        );
        assert_eq!(
            select_collection(&files, 0, 0, None, LevelSizes::new(1 << 30, 1 << 40)),
            Some(Collection { file_count: 300, last_series_file: None })
        );
    }
}
