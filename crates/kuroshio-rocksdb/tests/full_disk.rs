//! A foreign file that takes the space of a flush or a compaction. The store's budget is unlimited, so it starts both.

#[allow(dead_code)]
#[path = "../../kuroshio/tests/common/small_file_system.rs"]
mod small_file_system;

use std::ops::Range;
use std::time::{Duration, Instant};

use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{StateStore, Table, WriteBatch, count_space_retries, enable_space_waits};
use small_file_system::SmallFileSystem;
use tempfile::TempDir;

const TOTAL_BYTES: usize = 24 << 20;
/// The values of a table file, and those of a blob file.
const VALUE_SIZES: [usize; 2] = [2000, 20_000];

fn open_store(file_system: &SmallFileSystem) -> RocksStore {
    enable_space_waits();
    RocksStore::open(&file_system.path, RocksOptions::default()).unwrap()
}

fn mount_file_system() -> (TempDir, SmallFileSystem) {
    let directory = TempDir::new().unwrap();
    let file_system = SmallFileSystem::adopt_directory(directory.path(), 96);
    (directory, file_system)
}

fn build_row(index: usize, value_bytes: usize) -> ([u8; 8], Vec<u8>) {
    (index.to_be_bytes(), index.to_le_bytes().repeat(value_bytes / 8))
}

fn write_rows(store: &RocksStore, indexes: Range<usize>, value_bytes: usize) {
    let mut batch = WriteBatch::default();
    for (key, value) in indexes.map(|index| build_row(index, value_bytes)) {
        batch.put_key(Table::Data, &key, &value);
    }
    store.write_batch(&batch).unwrap();
}

fn assert_durable_rows(store: &RocksStore, indexes: Range<usize>, value_bytes: usize) {
    for (key, value) in indexes.map(|index| build_row(index, value_bytes)) {
        assert!(store.get_durable_value(Table::Data, &key).unwrap().unwrap() == value, "{key:?}");
    }
}

fn wait_until(description: &str, mut predicate: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !predicate() {
        assert!(Instant::now() < deadline, "timeout: {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn flush_resumes_after_a_partial_write_once_the_space_returns() {
    for value_bytes in VALUE_SIZES {
        let ((_directory, file_system), row_count) = (mount_file_system(), TOTAL_BYTES / value_bytes);
        let store = open_store(&file_system);
        write_rows(&store, 0..row_count, value_bytes);
        file_system.write_foreign_file(5);
        let retry_count = count_space_retries();
        std::thread::scope(|scope| {
            let flush = scope.spawn(|| store.flush_writes());
            wait_until("the flush retries", || {
                flush.is_finished() || count_space_retries() > retry_count + 2
            });
            file_system.remove_foreign_file();
            flush.join().unwrap().unwrap();
        });
        assert!(count_space_retries() > retry_count);
        drop(store);
        assert_durable_rows(&open_store(&file_system), 0..row_count, value_bytes);
    }
}

#[test]
fn compaction_without_space_frees_its_output_and_is_repeated() {
    for value_bytes in VALUE_SIZES {
        let ((_directory, file_system), row_count) = (mount_file_system(), TOTAL_BYTES / value_bytes);
        let store = open_store(&file_system);
        write_rows(&store, 0..row_count, value_bytes);
        store.flush_writes().unwrap();
        let mut batch = WriteBatch::default();
        batch.delete_range(Table::Data, &0usize.to_be_bytes(), &(row_count / 2).to_be_bytes());
        store.write_batch(&batch).unwrap();
        store.flush_writes().unwrap();
        let initial_free_mib = file_system.measure_free_mib();

        file_system.write_foreign_file(5);
        (0..3).for_each(|_| store.reclaim_garbage().unwrap());
        wait_until("the output is freed", || file_system.measure_free_mib() >= 5);
        write_rows(&store, row_count..row_count + 10, value_bytes);
        store.flush_writes().unwrap();

        file_system.remove_foreign_file();
        assert!(file_system.measure_free_mib() <= initial_free_mib + 1, "the compaction must not have fit");
        (0..5).for_each(|_| store.reclaim_garbage().unwrap());
        wait_until("the deleted rows are freed", || file_system.measure_free_mib() >= initial_free_mib + 10);
        assert_durable_rows(&store, row_count / 2..row_count + 10, value_bytes);
    }
}
