//! The compaction that a run of tombstones starts before level 0 is full.

use std::path::Path;
use std::time::{Duration, Instant};

use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{StateStore, Table, WriteBatch};

/// Returns a store with one file of `row_count` rows, and one of their tombstones.
fn create_emptied_queue(path: &Path, row_count: u64) -> RocksStore {
    let store = RocksStore::open(path, RocksOptions::default()).unwrap();
    let [mut pushes, mut pops] = [(); 2].map(|()| WriteBatch::default());
    for key in (0..row_count).map(u64::to_be_bytes) {
        pushes.put_key(Table::Data, &key, b"value");
        pops.delete_key(Table::Data, &key);
    }
    for batch in [pushes, pops] {
        store.write_batch(&batch).unwrap();
        store.flush_writes().unwrap();
    }
    store
}

fn get_row_file_bytes(store: &RocksStore) -> u64 {
    store.get_statistics().unwrap().table_file_bytes[Table::Data as usize]
}

#[test]
fn only_a_long_run_of_tombstones_is_compacted_at_once() {
    let directory = tempfile::tempdir().unwrap();
    let short_queue = create_emptied_queue(&directory.path().join("short"), 20_000);
    let long_queue = create_emptied_queue(&directory.path().join("long"), 140_000);
    let deadline = Instant::now() + Duration::from_secs(120);
    while get_row_file_bytes(&long_queue) > 0 {
        assert!(Instant::now() < deadline, "the tombstones of 140,000 rows were not compacted");
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(get_row_file_bytes(&short_queue) > 0);
}
