//! Lookups that start their disk reads without waiting, and the alignment of blocks.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::ControlFlow;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{
    Direction, Prefetch, ReadError, ReadLimiter, ReadMode, StateStore, StorageError, StoreSnapshot, Table,
    WriteBatch, perform_file_read,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const ROW_COUNT: u32 = 20_000;
const FILL_BYTE: u8 = 0xab;

fn build_key(index: u32) -> Vec<u8> {
    [[0; 4], index.to_be_bytes()].concat()
}

fn build_value(index: u32) -> Bytes {
    [&index.to_be_bytes()[..], &vec![FILL_BYTE; 64 + index as usize * 37 % 448]].concat().into()
}

fn write_rows(store: &RocksStore, indexes: impl IntoIterator<Item = u32>, build_row: impl Fn(u32) -> Bytes) {
    let mut batch = WriteBatch::default();
    for index in indexes {
        batch.put_key(Table::Data, &build_key(index), &build_row(index));
    }
    store.write_batch(&batch).unwrap();
}

/// Returns a store whose even keys have rows, and their table file.
fn create_store() -> (tempfile::TempDir, PathBuf) {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let store = RocksStore::open(directory.path(), RocksOptions::default()).unwrap();
    write_rows(&store, (0..2 * ROW_COUNT).step_by(2), build_value);
    store.flush_writes().unwrap();
    let paths = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
    let table_path = paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    (directory, table_path)
}

/// Removes the files in `directory` from the page cache.
fn evict_files(directory: &Path) {
    for file in directory.read_dir().unwrap().flat_map(|entry| File::open(entry?.path())) {
        // SAFETY: `posix_fadvise` takes no pointer.
        unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
    }
}

/// Reads `indexes` with empty caches. Returns the number of lookups that did not end at once, and the results.
fn read_cold_keys(
    (directory, _): &(tempfile::TempDir, PathBuf),
    indexes: &[u32],
) -> (usize, Vec<Result<Option<Bytes>, ReadError>>) {
    let store = RocksStore::open(directory.path(), RocksOptions::default()).unwrap();
    evict_files(directory.path());
    let keys: Vec<_> = indexes.iter().copied().map(build_key).collect();
    let prefetch = Prefetch::new(store.take_snapshot(), keys.clone());
    let started_count = keys.iter().filter(|_| prefetch.start_lookup()).count();
    while prefetch.resume_lookups() {}
    (
        started_count,
        keys.iter().map(|key| prefetch.get_value(Table::Data, key, ReadMode::CachedOnly)).collect(),
    )
}

#[test]
fn lookups_run_together_and_leave_no_disk_read_to_the_job() {
    // Their values exceed what a prefetch retains.
    let indexes: Vec<_> = (0..2 * ROW_COUNT).step_by(29).collect();
    let (started_count, results) = read_cold_keys(&create_store(), &indexes);
    assert!(started_count > 0, "every lookup waited for the disk");
    for (index, result) in indexes.into_iter().zip(results) {
        assert_eq!(result, Ok((index % 2 == 0).then(|| build_value(index))), "index {index}");
    }
}

#[test]
fn lookup_in_a_damaged_block_reports_corruption() {
    let store = create_store();
    let mut content = fs::read(&store.1).unwrap();
    content[100] ^= 1;
    fs::write(&store.1, content).unwrap();
    File::open(&store.1).unwrap().sync_all().unwrap();
    let results = read_cold_keys(&store, &[0, ROW_COUNT]).1;
    assert!(matches!(results[0], Err(ReadError::Storage(StorageError::Corruption(_)))), "{:?}", results[0]);
    assert_eq!(results[1], Ok(Some(build_value(ROW_COUNT))));
}

#[test]
fn small_rows_do_not_cross_pages_and_padding_is_small() {
    let (_directory, table_path) = create_store();
    let content = fs::read(table_path).unwrap();
    let boundaries = (4096..content.len() - 4).step_by(4096);
    assert_eq!(boundaries.filter(|offset| content[offset - 4..offset + 4] == [FILL_BYTE; 8]).count(), 0);
    let value_bytes: usize = (0..ROW_COUNT).map(|index| build_value(2 * index).len()).sum();
    assert!(content.len() < value_bytes * 115 / 100, "{} bytes hold {value_bytes}", content.len());
}

/// Compares lookups of random keys with `expected` while files are evicted, and returns how many met a failed read.
fn compare_lookups(
    snapshot: &Arc<dyn StoreSnapshot>,
    directory: &Path,
    expected: &BTreeMap<Vec<u8>, Bytes>,
    seed: u64,
) -> usize {
    let mut random = SmallRng::seed_from_u64(seed);
    let compare_round = |_| {
        let keys: Vec<_> = (0..32).map(|_| build_key(random.random_range(0..ROW_COUNT))).collect();
        let prefetch = Prefetch::new(snapshot.clone(), keys.clone());
        evict_files(directory);
        let started_count = keys.iter().filter(|_| prefetch.start_lookup()).count();
        if random.random_ratio(1, 4) {
            evict_files(directory);
        }
        while prefetch.resume_lookups() {}
        for key in &keys {
            // The plain snapshot shows that the failed reads have left nothing behind.
            for source in [&*prefetch, &**snapshot] {
                assert_eq!(
                    source.get_value(Table::Data, key, ReadMode::Blocking),
                    Ok(expected.get(key).cloned()),
                    "{key:?}"
                );
            }
        }
        started_count
    };
    (0..20).map(compare_round).sum()
}

/// A failed read must not make RocksDB return an older version or no row, damage a table that it opens meanwhile, or
/// stop flushes and compactions.
#[test]
fn failed_reads_change_no_result_during_writes_flushes_and_restarts() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (path, mut random, mut rows) = (directory.path(), SmallRng::seed_from_u64(1), BTreeMap::new());
    let mut started_count = 0;
    for _ in 0..6 {
        let store =
            RocksStore::open(path, RocksOptions { memory_bytes: 8 << 20, ..Default::default() }).unwrap();
        for _ in 0..4 {
            let (snapshot, expected) = (&store.take_snapshot(), &rows.clone());
            std::thread::scope(|scope| {
                let seeds: [u64; 3] = random.random();
                let readers =
                    seeds.map(|seed| scope.spawn(move || compare_lookups(snapshot, path, expected, seed)));
                let mut batch = WriteBatch::default();
                for _ in 0..4000 {
                    let (key, value) =
                        (build_key(random.random_range(0..ROW_COUNT)), build_value(random.random()));
                    if random.random_ratio(1, 4) {
                        batch.delete_key(Table::Data, &key);
                        rows.remove(&key);
                    } else {
                        batch.put_key(Table::Data, &key, &value);
                        rows.insert(key, value);
                    }
                }
                let start_index = random.random_range(0..ROW_COUNT);
                let range = build_key(start_index)..build_key(start_index + 500);
                batch.delete_range(Table::Data, &range.start, &range.end);
                rows.retain(|key, _| !range.contains(key));
                store.write_batch(&batch).unwrap();
                store.flush_writes().unwrap();
                started_count += readers.map(|reader| reader.join().unwrap()).iter().sum::<usize>();
            });
        }
    }
    assert!(started_count > 100, "started_count is {started_count}, expected many failed reads");
}

#[test]
fn cold_scan_waits_for_the_read_window() {
    let (directory, _) = create_store();
    let store = RocksStore::open(directory.path(), RocksOptions::default()).unwrap();
    evict_files(directory.path());
    let limiter = Arc::new(ReadLimiter::default());
    let count_rows = || {
        let mut row_count = 0;
        let visitor = &mut |_: &[u8], _: &[u8]| {
            row_count += 1;
            ControlFlow::Continue(())
        };
        let snapshot = store.take_snapshot();
        snapshot
            .scan_range(Table::Data, &[0], &[1], Direction::Forward, ReadMode::Blocking, visitor)
            .unwrap();
        row_count
    };
    std::thread::scope(|scope| {
        let start_scan_with_full_window = || {
            let scan = scope.spawn(|| limiter.run_limited(count_rows));
            while !scan.is_finished() && limiter.update_window(|window| window.get_waiting_read_count()) == 0
            {
                std::thread::yield_now();
            }
            assert!(!scan.is_finished());
            scan
        };
        let scan = limiter.run_limited(|| perform_file_read(-1, 0, 1 << 30, start_scan_with_full_window));
        assert_eq!(scan.join().unwrap(), ROW_COUNT);
    });
}

#[test]
fn only_rows_that_were_read_twice_are_in_the_page_cache_after_a_flush() {
    // Other tests of the process read the lower indexes.
    const FIRST_INDEX: u32 = 1 << 30;
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let store = RocksStore::open(directory.path(), RocksOptions::default()).unwrap();
    write_rows(&store, FIRST_INDEX..FIRST_INDEX + 10 * ROW_COUNT, build_value);
    let [hot_keys, cold_keys] = [0, 500].map(|offset| -> Vec<_> {
        (FIRST_INDEX + offset..FIRST_INDEX + 10 * ROW_COUNT).step_by(1000).map(build_key).collect()
    });
    for key in [&hot_keys, &hot_keys, &cold_keys].into_iter().flatten() {
        assert!(store.take_snapshot().get_value(Table::Data, key, ReadMode::CachedOnly).unwrap().is_some());
    }
    store.flush_writes().unwrap();
    // The kernel counts the disk reads of this thread.
    let read_disk_bytes = || -> usize {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")).unwrap().parse().unwrap()
    };
    let [hot_miss_count, cold_miss_count] = [hot_keys, cold_keys].map(|keys| {
        let is_miss = |key: &&Vec<u8>| {
            let previous_bytes = read_disk_bytes();
            assert!(store.take_snapshot().get_value(Table::Data, key, ReadMode::Blocking).unwrap().is_some());
            read_disk_bytes() > previous_bytes
        };
        keys.iter().filter(is_miss).count()
    });
    // The reads of other tests take a few slots.
    assert!(hot_miss_count < 20 && cold_miss_count > 180, "{hot_miss_count} and {cold_miss_count} of 200");
}

#[test]
fn filters_are_pinned_only_while_they_fit_in_their_share_of_the_cache() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let options = RocksOptions { memory_bytes: 8 << 20, ..Default::default() };
    let store = RocksStore::open(directory.path(), options).unwrap();
    let is_next_filter_whole = |value: &'static [u8]| {
        store.flush_writes().unwrap();
        store.update_filter_layout().unwrap();
        write_rows(&store, [u32::MAX - value.len() as u32], |_| Bytes::from_static(value));
        store.flush_writes().unwrap();
        let contains_bytes =
            |content: &[u8], part: &[u8]| content.windows(part.len()).any(|other| other == part);
        // A compaction may replace the file during a pass.
        let paths = std::iter::repeat_with(|| directory.path().read_dir().unwrap()).flatten();
        let mut contents = paths.flat_map(|entry| fs::read(entry?.path()));
        contains_bytes(&contents.find(|content| contains_bytes(content, value)).unwrap(), b"fullfilter.")
    };
    assert!(is_next_filter_whole(b"first marked value"));
    // 2 MiB hold the filters of 1.68 million rows.
    for start in (0..1_700_000).step_by(10_000) {
        write_rows(&store, start..start + 10_000, |_| Bytes::new());
    }
    assert!(!is_next_filter_whole(b"second marked value"));
}
