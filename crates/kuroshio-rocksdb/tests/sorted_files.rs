//! Sorted runs, which become table files, and compression.

use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::Arc;

use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{
    Direction, ReadError, ReadMode, SortedRun, StateStore, StorageError, Table, WriteBatch,
};

fn open_store(directory: &Path) -> Arc<RocksStore> {
    Arc::new(RocksStore::open(directory, RocksOptions::default()).unwrap())
}

fn build_key(shard: u32, index: u32) -> Vec<u8> {
    [shard.to_be_bytes(), index.to_be_bytes()].concat()
}

/// Every eighth value is large enough for a blob file.
fn build_value(index: u32) -> Vec<u8> {
    format!("{{\"player\":{index},\"level\":1}}")
        .repeat(if index.is_multiple_of(8) { 250 } else { 20 })
        .into()
}

fn begin_run(store: &Arc<RocksStore>, shard: u32, indexes: Range<u32>) -> Box<dyn SortedRun> {
    let mut run = store.clone().begin_sorted_run();
    indexes.for_each(|index| run.add_row(&build_key(shard, index), &build_value(index)).unwrap());
    run
}

fn write_rows(store: &RocksStore, shard: u32, indexes: Range<u32>) {
    let mut batch = WriteBatch::default();
    indexes.for_each(|index| batch.put_key(Table::Data, &build_key(shard, index), &build_value(index)));
    store.write_batch(&batch).unwrap();
}

/// Returns the indexes of the rows of `shard`, after comparing their values.
fn list_indexes(store: &RocksStore, shard: u32) -> Result<Vec<u32>, ReadError> {
    let (start, end, mut indexes) = (build_key(shard, 0), build_key(shard + 1, 0), Vec::new());
    let visitor = &mut |key: &[u8], value: &[u8]| {
        let index = u32::from_be_bytes(key[4..].try_into().unwrap());
        assert_eq!(value, build_value(index));
        indexes.push(index);
        ControlFlow::Continue(())
    };
    store.take_snapshot().scan_range(
        Table::Data,
        &start,
        &end,
        Direction::Forward,
        ReadMode::Bulk,
        visitor,
    )?;
    Ok(indexes)
}

fn list_files(directory: &Path, extension: &str) -> Vec<std::path::PathBuf> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension() == Some(extension.as_ref())).collect()
}

fn measure_row_bytes(store: &RocksStore) -> u64 {
    store.get_statistics().unwrap().table_file_bytes[Table::Data as usize]
}

#[test]
fn runs_between_other_shards_enter_the_last_level() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    [1, 3].into_iter().for_each(|shard| write_rows(&store, shard, 0..100));
    store.flush_writes().unwrap();
    let earlier_snapshot = store.take_snapshot();
    for indexes in [5000..9000, 9000..9010, 0..5000] {
        begin_run(&store, 2, indexes).finish_run().unwrap();
    }
    assert_eq!(list_indexes(&store, 2), Ok(Vec::from_iter(0..9010)));
    store.flush_writes().unwrap();
    drop((store, earlier_snapshot));
    assert_eq!(list_indexes(&open_store(directory.path()), 2), Ok(Vec::from_iter(0..9010)));

    let options = rocksdb::Options::default();
    let database = rocksdb::DB::open_cf_for_read_only(&options, directory.path(), ["data"], false).unwrap();
    let files = database.live_files().unwrap().into_iter().filter(|file| file.num_entries > 1000);
    assert_eq!(Vec::from_iter(files.map(|file| file.level)), [6; 2]);
}

#[test]
fn run_replaces_a_deleted_range_that_an_earlier_snapshot_still_shows() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    write_rows(&store, 2, 5000..5100);
    let (earlier_snapshot, mut batch) = (store.take_snapshot(), WriteBatch::default());
    batch.delete_range(Table::Data, &build_key(2, 0), &build_key(3, 0));
    store.write_batch(&batch).unwrap();
    store.flush_writes().unwrap();
    begin_run(&store, 2, 0..4000).finish_run().unwrap();
    assert_eq!(list_indexes(&store, 2), Ok(Vec::from_iter(0..4000)));
    let has_row = |index| {
        earlier_snapshot.get_value(Table::Data, &build_key(2, index), ReadMode::Blocking).unwrap().is_some()
    };
    assert_eq!([1, 5000].map(has_row), [false, true]);
}

#[test]
fn dropped_or_interrupted_run_leaves_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let run = begin_run(&store, 2, 0..4000);
    let [path] = &list_files(directory.path(), "ingest")[..] else { panic!("expected one unfinished file") };
    let content = std::fs::read(path).unwrap();
    drop((run, store));
    assert!(!path.exists());
    std::fs::write(path, content).unwrap();
    assert_eq!(list_indexes(&open_store(directory.path()), 2), Ok(Vec::new()));
    assert!(!path.exists());
}

#[test]
fn damage_to_an_ingested_file_is_corruption() {
    let directory = tempfile::tempdir().unwrap();
    begin_run(&open_store(directory.path()), 2, 0..4000).finish_run().unwrap();
    let path =
        list_files(directory.path(), "sst").into_iter().max_by_key(|path| path.metadata().unwrap().len());
    let (path, mut content) = path.map(|path| (path.clone(), std::fs::read(path).unwrap())).unwrap();
    content[100] ^= 1;
    std::fs::write(path, content).unwrap();
    let result = list_indexes(&open_store(directory.path()), 2);
    assert!(matches!(result, Err(ReadError::Storage(StorageError::Corruption(_)))), "{result:?}");
}

#[test]
fn files_are_compressed_only_once_that_is_enabled_and_also_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let value_bytes: u64 = (0..4000).map(|index| build_value(index).len() as u64).sum();
    let blob_bytes: u64 = (0..4000).step_by(8).map(|index| build_value(index).len() as u64).sum();
    // Returns whether a run and a flush have compressed their rows.
    let write_shards = |store: &Arc<RocksStore>, shard| {
        let initial_bytes = measure_row_bytes(store);
        begin_run(store, shard, 0..4000).finish_run().unwrap();
        let run_bytes = measure_row_bytes(store) - initial_bytes;
        write_rows(store, shard + 1, 0..4000);
        store.flush_writes().unwrap();
        let flushed_bytes = measure_row_bytes(store) - initial_bytes - run_bytes;
        [run_bytes < value_bytes / 2, flushed_bytes < value_bytes - blob_bytes / 2]
    };
    let store = open_store(directory.path());
    assert_eq!(write_shards(&store, 0), [false; 2]);
    store.enable_compression().unwrap();
    assert_eq!(write_shards(&store, 2), [true; 2]);
    drop(store);
    let store = open_store(directory.path());
    assert_eq!(write_shards(&store, 4), [true; 2]);
    (0..6).for_each(|shard| assert_eq!(list_indexes(&store, shard), Ok(Vec::from_iter(0..4000))));
}
