//! Deleted data is compacted when that saves more than it costs, and not before.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::path::Path;

use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{Direction, LiveScan, ReadMode, StateStore, StoreSnapshot, Table, WriteBatch};

/// They take about 33 MB.
const ROW_COUNT: u64 = 300_000;

fn open_store(path: &Path) -> RocksStore {
    RocksStore::open(path, RocksOptions::default()).unwrap()
}

fn create_store(path: &Path, row_count: u64, value_bytes: usize) -> RocksStore {
    let (store, mut batch, value) = (open_store(path), WriteBatch::default(), vec![1; value_bytes]);
    (0..row_count).for_each(|key| batch.put_key(Table::Data, &key.to_be_bytes(), &value));
    write_and_flush(&store, &batch);
    store
}

fn write_and_flush(store: &RocksStore, batch: &WriteBatch) {
    store.write_batch(batch).unwrap();
    store.flush_writes().unwrap();
}

fn delete_rows(store: &RocksStore, keys: impl Iterator<Item = u64>) {
    let mut batch = WriteBatch::default();
    keys.for_each(|key| batch.delete_key(Table::Data, &key.to_be_bytes()));
    write_and_flush(store, &batch);
}

/// Runs two rounds, and returns the number of compactions since the store was opened.
fn reclaim_garbage(store: &RocksStore) -> u64 {
    store.reclaim_garbage().unwrap();
    store.reclaim_garbage().unwrap();
    store.get_statistics().unwrap().reclamation_count
}

fn get_row_file_bytes(store: &RocksStore) -> u64 {
    store.get_statistics().unwrap().table_file_bytes[Table::Data as usize]
}

fn count_rows(snapshot: &dyn StoreSnapshot, end: u64, direction: Direction) -> u64 {
    let scan = LiveScan {
        start: &[0],
        end: &end.to_be_bytes(),
        direction,
        mode: ReadMode::Blocking,
        time_ms: 0,
        get_deadline_ms: |_| None,
        slice_count: 1,
        passed_row_count: &Cell::new(0),
    };
    let mut row_count = 0;
    let visitor = &mut |_: &[u8], _: &[u8]| {
        row_count += 1;
        ControlFlow::Continue(())
    };
    snapshot.scan_live_rows(scan, visitor).unwrap();
    row_count
}

/// Returns the live rows before `end`, and the tombstones that their scan passed.
fn measure_scan(store: &RocksStore, end: u64, direction: Direction) -> (u64, u64) {
    let previous_count = store.get_statistics().unwrap().passed_tombstone_count;
    let row_count = count_rows(&*store.take_snapshot(), end, direction);
    (row_count, store.get_statistics().unwrap().passed_tombstone_count - previous_count)
}

#[test]
fn short_runs_of_tombstones_are_compacted_once_scans_have_cost_as_much() {
    for direction in [Direction::Forward, Direction::Reverse] {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path(), ROW_COUNT, 100);
        delete_rows(&store, (0..10_000).filter(|key| key % 50 != 0));
        for (scan_count, expected_compaction_count) in [(0, 0), (40, 0), (160, 1)] {
            for _ in 0..scan_count {
                assert_eq!(measure_scan(&store, 10_000, direction), (200, 9800));
            }
            assert_eq!(reclaim_garbage(&store), expected_compaction_count, "after {scan_count} scans");
        }
        assert_eq!(measure_scan(&store, 10_000, direction), (200, 0));
        assert_eq!(reclaim_garbage(&store), 1);
    }
}

#[test]
fn rare_scans_and_scans_that_skip_a_gap_cause_no_compaction() {
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path(), ROW_COUNT, 100);
    delete_rows(&store, (0..20_000).filter(|key| *key < 10_000 || key % 50 != 0));
    for _ in 0..200 {
        assert_eq!(measure_scan(&store, 10_000, Direction::Forward).0, 0);
    }
    for _ in 0..200 {
        assert_eq!(reclaim_garbage(&store), 0);
        assert!(measure_scan(&store, 20_000, Direction::Forward).1 >= 9800);
    }
}

#[test]
fn popped_rows_leave_the_disk_without_a_scan_also_after_a_restart() {
    for (row_count, value_bytes) in [(ROW_COUNT, 100), (20_000, 1500)] {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path(), row_count, value_bytes);
        let full_bytes = get_row_file_bytes(&store);
        delete_rows(&store, 0..row_count / 2);
        drop(store);
        let store = open_store(directory.path());
        assert_eq!(reclaim_garbage(&store), 1);
        assert!(get_row_file_bytes(&store) < full_bytes * 6 / 10);
        assert_eq!(measure_scan(&store, row_count, Direction::Forward), (row_count / 2, 0));
    }
}

#[test]
fn old_snapshot_keeps_its_rows_and_does_not_repeat_the_compaction() {
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path(), ROW_COUNT, 100);
    let snapshot = store.take_snapshot();
    delete_rows(&store, 0..ROW_COUNT);
    assert_eq!([(); 3].map(|()| reclaim_garbage(&store)), [1; 3]);
    assert_eq!(count_rows(&*snapshot, ROW_COUNT, Direction::Forward), ROW_COUNT);
}

#[test]
fn deleted_ranges_are_compacted_once_they_are_a_tenth_of_their_files() {
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path(), ROW_COUNT, 100);
    let full_bytes = get_row_file_bytes(&store);
    for (start, expected_compaction_count) in [(0, 0), (ROW_COUNT / 2, 1)] {
        let mut batch = WriteBatch::default();
        batch.delete_range(Table::Data, &start.to_be_bytes(), &(start + ROW_COUNT / 15).to_be_bytes());
        write_and_flush(&store, &batch);
        assert_eq!(reclaim_garbage(&store), expected_compaction_count);
    }
    assert!(get_row_file_bytes(&store) < full_bytes * 9 / 10);
}
