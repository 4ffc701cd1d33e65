//! Lookups that start their disk reads without waiting, and the alignment of blocks.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use bytes::Bytes;
use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{
    Prefetch, ReadError, ReadMode, StateStore, StorageError, StoreSnapshot, Table, WriteBatch,
};

const ROW_COUNT: u32 = 20_000;
const FILL_BYTE: u8 = 0xab;

fn build_key(index: u32) -> Vec<u8> {
    [[0; 4], index.to_be_bytes()].concat()
}

fn build_value(index: u32) -> Bytes {
    [&index.to_be_bytes()[..], &vec![FILL_BYTE; 64 + index as usize * 37 % 448]].concat().into()
}

/// Returns a store whose even keys have rows, and their table file.
fn create_store() -> (tempfile::TempDir, PathBuf) {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let store = RocksStore::open(directory.path(), RocksOptions::default()).unwrap();
    let mut batch = WriteBatch::default();
    for index in (0..2 * ROW_COUNT).step_by(2) {
        batch.put_key(Table::Data, &build_key(index), &build_value(index));
    }
    store.write_batch(&batch).unwrap();
    store.flush_writes().unwrap();
    let paths = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
    let table_path = paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    (directory, table_path)
}

/// Reads `indexes` with empty caches. Returns the number of lookups that did not end at once, and the results.
fn read_cold_keys(
    (directory, table_path): &(tempfile::TempDir, PathBuf),
    indexes: &[u32],
) -> (usize, Vec<Result<Option<Bytes>, ReadError>>) {
    let store = RocksStore::open(directory.path(), RocksOptions::default()).unwrap();
    let file = File::open(table_path).unwrap();
    // SAFETY: `posix_fadvise` takes no pointer.
    unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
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
