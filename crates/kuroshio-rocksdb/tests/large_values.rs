//! Large rows in blob files, and the pacing of flushes and compactions.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::ControlFlow;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kuroshio_admission::{DiskBudget, DiskSpace};
use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{
    Direction, Prefetch, ReadError, ReadMode, StateStore, StorageError, StoreSnapshot, Table, WriteBatch,
};

const DOCUMENT_BYTES: usize = 32 << 10;
const DOCUMENT_COUNT: u32 = 1024;
const TOTAL_BYTES: u64 = DOCUMENT_BYTES as u64 * DOCUMENT_COUNT as u64;

type Rows = BTreeMap<Vec<u8>, Bytes>;

/// A store, and the rows that it must hold.
struct Fixture {
    store: RocksStore,
    rows: Rows,
    write_count: u32,
    directory: tempfile::TempDir,
}

fn build_key(index: u32) -> Vec<u8> {
    [[0; 4], index.to_be_bytes()].concat()
}

fn scan_rows(snapshot: &dyn StoreSnapshot, direction: Direction, mode: ReadMode) -> Result<Rows, ReadError> {
    let mut rows = Rows::new();
    snapshot.scan_range(Table::Data, &[], &[255], direction, mode, &mut |key, value| {
        rows.insert(key.into(), Bytes::copy_from_slice(value));
        ControlFlow::Continue(())
    })?;
    Ok(rows)
}

impl Fixture {
    /// Returns a store with `DOCUMENT_COUNT` documents in four blob files, each of which spans all keys.
    fn new() -> Self {
        // Unlike `/tmp` or the target directory, it is never in memory.
        let directory = tempfile::tempdir_in("/var/tmp").unwrap();
        let store = RocksStore::open(directory.path(), RocksOptions::default()).unwrap();
        let mut fixture = Self { store, rows: Rows::new(), write_count: 0, directory };
        (0..4).for_each(|start| fixture.flush_rows((start..DOCUMENT_COUNT).step_by(4), DOCUMENT_BYTES));
        fixture
    }

    fn reopen_store(mut self) -> Self {
        drop(self.store);
        self.store = RocksStore::open(self.directory.path(), RocksOptions::default()).unwrap();
        self
    }

    fn write_rows(&mut self, indexes: impl Iterator<Item = u32>, value_bytes: usize) {
        let mut batch = WriteBatch::default();
        for key in indexes.map(build_key) {
            self.write_count += 1;
            let value = self.write_count.to_be_bytes().repeat(value_bytes / 4);
            batch.put_key(Table::Data, &key, &value);
            self.rows.insert(key, value.into());
        }
        self.store.write_batch(&batch).unwrap();
    }

    fn flush_rows(&mut self, indexes: impl Iterator<Item = u32>, value_bytes: usize) {
        self.write_rows(indexes, value_bytes);
        self.store.flush_writes().unwrap();
    }

    fn list_blob_files(&self) -> BTreeMap<PathBuf, u64> {
        let paths = self.directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
        let paths = paths.filter(|path| path.extension() == Some("blob".as_ref()));
        paths.filter_map(|path| Some((path.clone(), path.metadata().ok()?.len()))).collect()
    }

    fn evict_blob_files(&self) {
        for file in self.list_blob_files().keys().flat_map(File::open) {
            // SAFETY: `posix_fadvise` takes no pointer.
            unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
        }
    }

    /// Reclaims garbage, and asserts that at most `max_bytes` of blob files remain, with the expected rows.
    #[track_caller]
    fn assert_reclaimed(&self, max_bytes: u64) {
        (0..5).for_each(|_| self.store.reclaim_garbage().unwrap());
        let deadline = Instant::now() + Duration::from_secs(20);
        // A background thread removes the files.
        while let Some(size_bytes) =
            Some(self.list_blob_files().values().sum::<u64>()).filter(|&size| size > max_bytes)
        {
            assert!(Instant::now() < deadline, "size_bytes is {size_bytes}, expected at most {max_bytes}");
            std::thread::sleep(Duration::from_millis(10));
        }
        assert!(
            scan_rows(&*self.store.take_snapshot(), Direction::Forward, ReadMode::Bulk).unwrap() == self.rows
        );
    }
}

#[test]
fn compaction_leaves_large_values_in_their_files() {
    let mut fixture = Fixture::new();
    let files = fixture.list_blob_files();
    fixture.flush_rows(2000..22_000, 200);
    let mut batch = WriteBatch::default();
    batch.delete_range(Table::Data, &build_key(DOCUMENT_COUNT - 8), &[255]);
    fixture.store.write_batch(&batch).unwrap();
    fixture.rows.split_off(&build_key(DOCUMENT_COUNT - 8));
    fixture.assert_reclaimed(u64::MAX);
    let statistics = fixture.store.get_statistics().unwrap();
    assert_eq!((statistics.reclamation_count, files.len(), fixture.list_blob_files()), (1, 4, files));
    assert_eq!(statistics.table_file_bytes[Table::Data as usize] >> 20, TOTAL_BYTES >> 20);
    assert!(fixture.store.estimate_compaction_bytes().unwrap() > TOTAL_BYTES * 3 / 4);
}

#[test]
fn overwritten_values_take_at_most_half_of_the_live_size_and_snapshots_keep_theirs() {
    let mut fixture = Fixture::new();
    // Each flush leaves one live value in the file before it. The sixteenth file starts a compaction.
    for start in 0..12 {
        fixture.flush_rows(start..DOCUMENT_COUNT / 4, DOCUMENT_BYTES);
    }
    while fixture.store.get_statistics().unwrap().pending_compaction_bytes > 0 {
        std::thread::sleep(Duration::from_millis(10));
    }
    let (snapshot, rows) = (fixture.store.take_snapshot(), fixture.rows.clone());
    fixture.flush_rows(0..16, DOCUMENT_BYTES);
    fixture.assert_reclaimed(TOTAL_BYTES * 3 / 2);
    assert!(scan_rows(&*snapshot, Direction::Reverse, ReadMode::Blocking).unwrap() == rows);
}

#[test]
fn overwritten_values_leave_the_disk_without_an_automatic_compaction() {
    for (step, value_bytes) in [(1, DOCUMENT_BYTES), (2, 100)] {
        let mut fixture = Fixture::new();
        for _ in 0..2 {
            fixture.flush_rows((0..DOCUMENT_COUNT).step_by(step), value_bytes);
            let live_bytes: usize = fixture.rows.values().map(Bytes::len).sum();
            fixture.assert_reclaimed(live_bytes as u64 * 17 / 10);
        }
    }
}

#[test]
fn deleted_range_leaves_the_disk_in_several_collections_and_across_restarts() {
    let mut fixture = Fixture::new();
    let max_bytes = delete_first_documents(&mut fixture);
    for _ in 0..8 {
        // A collection can then rewrite only one of the four files.
        let budget = Arc::new(DiskBudget::default());
        budget.set_space(DiskSpace::new(TOTAL_BYTES / 3, 0));
        drop(fixture.store);
        fixture.store =
            RocksStore::open_with_budget(fixture.directory.path(), RocksOptions::default(), budget).unwrap();
        (0..2).for_each(|_| fixture.store.reclaim_garbage().unwrap());
    }
    fixture.assert_reclaimed(max_bytes);
}

#[test]
fn deleted_values_leave_the_disk_of_an_idle_store() {
    for is_range in [true, false] {
        let mut fixture = Fixture::new().reopen_store();
        let (mut batch, deleted_count) =
            (WriteBatch::default(), DOCUMENT_COUNT / if is_range { 8 } else { 2 });
        match is_range {
            true => batch.delete_range(Table::Data, &build_key(0), &build_key(deleted_count)),
            false => (0..deleted_count).for_each(|index| batch.delete_key(Table::Data, &build_key(index))),
        }
        fixture.store.write_batch(&batch).unwrap();
        fixture.store.flush_writes().unwrap();
        fixture.rows = fixture.rows.split_off(&build_key(deleted_count));
        fixture.assert_reclaimed((fixture.rows.len() * DOCUMENT_BYTES) as u64 * 101 / 100);
    }
}

/// Durably deletes the first eighth of the documents, and returns the size that the blob files should then reach.
fn delete_first_documents(fixture: &mut Fixture) -> u64 {
    let (mut batch, end) = (WriteBatch::default(), build_key(DOCUMENT_COUNT / 8));
    batch.delete_range(Table::Data, &build_key(0), &end);
    fixture.store.write_batch(&batch).and_then(|()| fixture.store.flush_writes()).unwrap();
    fixture.rows = fixture.rows.split_off(&end);
    TOTAL_BYTES * 89 / 100
}

#[test]
fn deleted_range_leaves_the_disk_after_a_restart() {
    for round_count in 0..3 {
        let mut fixture = Fixture::new();
        let max_bytes = delete_first_documents(&mut fixture);
        (0..round_count).for_each(|_| fixture.store.reclaim_garbage().unwrap());
        fixture.reopen_store().reopen_store().assert_reclaimed(max_bytes);
    }
}

#[test]
fn deleted_range_leaves_the_disk_after_a_snapshot_that_outlasts_many_rounds() {
    let mut fixture = Fixture::new();
    let snapshot = fixture.store.take_snapshot();
    let max_bytes = delete_first_documents(&mut fixture);
    (0..5).for_each(|_| fixture.store.reclaim_garbage().unwrap());
    let _later_snapshot = fixture.store.take_snapshot();
    drop(snapshot);
    fixture.assert_reclaimed(max_bytes);
}

#[test]
fn size_of_a_range_includes_only_its_own_large_values() {
    let mut fixture = Fixture::new();
    fixture.flush_rows(2000..22_000, 200);
    for (start, end, expected_mib) in
        [(0, 256, 8.0), (256, DOCUMENT_COUNT, 24.0), (2000, 22_000, 4.0), (9, 9, 0.0)]
    {
        let size_mib =
            fixture.store.estimate_range_bytes(&build_key(start), &build_key(end)) as f64 / 1048576.0;
        assert!(
            (size_mib - expected_mib).abs() < 1.0,
            "{start}..{end} has {size_mib} MiB, expected {expected_mib}"
        );
    }
}

#[test]
fn cached_only_reads_fail_until_the_value_is_cached() {
    let fixture = Fixture::new().reopen_store();
    let snapshot = fixture.store.take_snapshot();
    let read_value = |index, mode| snapshot.get_value(Table::Data, &build_key(index), mode);
    (0..DOCUMENT_COUNT)
        .filter(|&index| index != 500)
        .for_each(|index| drop(read_value(index, ReadMode::Blocking)));
    assert_eq!(read_value(500, ReadMode::CachedOnly), Err(ReadError::NotCached));
    for direction in [Direction::Forward, Direction::Reverse] {
        assert_eq!(scan_rows(&*snapshot, direction, ReadMode::CachedOnly).err(), Some(ReadError::NotCached));
    }
    for mode in [ReadMode::Blocking, ReadMode::CachedOnly] {
        assert_eq!(read_value(500, mode).unwrap().as_ref(), fixture.rows.get(&build_key(500)));
    }
    assert!(scan_rows(&*snapshot, Direction::Forward, ReadMode::CachedOnly).unwrap() == fixture.rows);
}

#[test]
fn lookups_do_not_wait_for_their_values() {
    let fixture = Fixture::new().reopen_store();
    let snapshot = fixture.store.take_snapshot();
    // This opens the files and caches the blocks of the keys.
    (0..4).for_each(|index| drop(snapshot.get_value(Table::Data, &build_key(index), ReadMode::Blocking)));
    fixture.evict_blob_files();
    let keys: Vec<_> = (4..100).map(build_key).collect();
    let prefetch = Prefetch::new(snapshot, keys.clone());
    assert!(keys.iter().filter(|_| prefetch.start_lookup()).count() > 0, "every lookup waited for the disk");
    while prefetch.resume_lookups() {}
    for key in &keys {
        assert_eq!(
            prefetch.get_value(Table::Data, key, ReadMode::CachedOnly).unwrap().as_ref(),
            fixture.rows.get(key)
        );
    }
}

#[test]
fn damaged_blob_file_is_reported_as_corruption() {
    let damages: [fn(&mut Vec<u8>); 4] = [
        |content| content[1000] ^= 1,
        |content| content[0] ^= 1,
        |content| content.truncate(1 << 20),
        Vec::clear,
    ];
    let mut fixture = Fixture::new();
    let path = fixture.list_blob_files().pop_first().unwrap().0;
    let original = fs::read(&path).unwrap();
    for damage_content in damages.map(Some).into_iter().chain([None]) {
        let mut content = original.clone();
        match damage_content {
            Some(damage_content) => {
                damage_content(&mut content);
                fs::write(&path, content).unwrap();
            }
            None => fs::remove_file(&path).unwrap(),
        }
        fixture = fixture.reopen_store();
        let snapshot = fixture.store.take_snapshot();
        for error in [
            snapshot.get_value(Table::Data, &build_key(0), ReadMode::Blocking).err(),
            scan_rows(&*snapshot, Direction::Forward, ReadMode::Blocking).err(),
        ] {
            assert!(
                matches!(error, Some(ReadError::Storage(StorageError::Corruption(_)))),
                "error is {error:?}"
            );
        }
    }
}

#[test]
fn gradual_flush_is_spread_over_time() {
    let mut fixture = Fixture::new().reopen_store();
    for value_bytes in [DOCUMENT_BYTES, 2048] {
        let start_time = Instant::now();
        // The rate is then 4 MiB/s.
        fixture.write_rows(0..(2 << 20) / value_bytes as u32, value_bytes);
        fixture.store.flush_writes_gradually().unwrap();
        let elapsed = start_time.elapsed();
        assert!(elapsed > Duration::from_millis(400), "2 MiB of {value_bytes}-byte values took {elapsed:?}");
        fixture = fixture.reopen_store();
        fixture.assert_reclaimed(u64::MAX);
    }
}

/// Returns the bytes that this thread has requested from the disk.
fn get_disk_read_bytes() -> usize {
    let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
    counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap()
}

#[test]
fn bulk_scan_reads_ahead_and_a_short_one_does_not() {
    let fixture = Fixture::new().reopen_store();
    fixture.evict_blob_files();
    let read_ratios = [(ReadMode::Blocking, 0), (ReadMode::Bulk, 512)].map(|(mode, first_index)| {
        let (snapshot, start_bytes) = (fixture.store.take_snapshot(), get_disk_read_bytes());
        for index in (first_index..first_index + 512).step_by(64) {
            let (start, end) = (build_key(index), build_key(index + 4));
            snapshot
                .scan_range(Table::Data, &start, &end, Direction::Forward, mode, &mut |_, _| {
                    ControlFlow::Continue(())
                })
                .unwrap();
        }
        (get_disk_read_bytes() - start_bytes) / (32 * DOCUMENT_BYTES)
    });
    assert!(read_ratios[0] <= 1 && read_ratios[1] >= 2, "read_ratios is {read_ratios:?}");
}
