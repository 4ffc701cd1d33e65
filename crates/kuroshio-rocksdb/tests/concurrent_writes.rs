//! Shards write at the same time, which makes RocksDB insert their batches into one memtable in parallel.

use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{ReadMode, StateStore, Table, WriteBatch};

const KEYS_PER_BATCH: u8 = 40;

/// Each batch deletes the keys of the previous one by a range, between its own puts.
fn write_and_read_back(store: &RocksStore, shard: u8) {
    let build_key = |round: u16, index: u8| [&[shard][..], &round.to_be_bytes(), &[index]].concat();
    for round in 1..500 {
        let mut batch = WriteBatch::default();
        for index in 0..KEYS_PER_BATCH {
            if index == round as u8 % KEYS_PER_BATCH {
                batch.delete_range(Table::Data, &build_key(round - 1, 0), &build_key(round, 0));
            }
            batch.put_key(Table::Data, &build_key(round, index), &[index]);
        }
        store.write_batch(&batch).unwrap();
        let snapshot = store.take_snapshot();
        let read_key = |key: Vec<u8>| snapshot.get_value(Table::Data, &key, ReadMode::Blocking).unwrap();
        for index in 0..KEYS_PER_BATCH {
            assert_eq!(read_key(build_key(round, index)).as_deref(), Some(&[index][..]), "round {round}");
            assert_eq!(read_key(build_key(round - 1, index)), None, "round {round}");
        }
    }
}

#[test]
fn concurrent_batches_with_puts_and_range_deletions_lose_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let store = &RocksStore::open(directory.path(), RocksOptions::default()).unwrap();
    std::thread::scope(|scope| {
        for shard in 0..8 {
            scope.spawn(move || write_and_read_back(store, shard));
        }
    });
}
