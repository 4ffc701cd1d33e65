//! The flush hook, on which the durability of the history depends.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{BaseStore, StateStore, Table, WriteBatch};

const OPTIONS: RocksOptions = RocksOptions { memory_bytes: 8 << 20, background_thread_count: 2 };

fn read_durable_counter(store: &RocksStore) -> u64 {
    let value = store.get_durable_value(Table::Replica, b"counter").unwrap();
    value.map_or(0, |value| u64::from_be_bytes(value[..].try_into().unwrap()))
}

#[test]
fn no_write_becomes_durable_before_a_hook_that_began_after_it() {
    let directory = tempfile::tempdir().unwrap();
    let store = RocksStore::open(&directory, OPTIONS).unwrap();
    let [begun_counter, covered_counter] = [(); 2].map(|()| Arc::new(AtomicU64::new(0)));
    let (begun, covered) = (begun_counter.clone(), covered_counter.clone());
    store.set_flush_hook(Box::new(move || {
        let counter = begun.load(SeqCst);
        // The writer fills further memtables meanwhile.
        std::thread::sleep(std::time::Duration::from_millis(20));
        covered.store(counter, SeqCst);
        Ok(())
    }));
    for counter in 1..=2000u64 {
        let mut batch = WriteBatch::default();
        batch.put_key(Table::Replica, b"counter", &counter.to_be_bytes());
        batch.put_key(Table::Data, &counter.to_be_bytes(), &[7; 20_000]);
        begun_counter.store(counter, SeqCst);
        store.write_batch(&batch).unwrap();
        assert!(read_durable_counter(&store) <= covered_counter.load(SeqCst));
    }
    assert!(read_durable_counter(&store) > 0, "RocksDB must have flushed by itself");
    // Closing flushes too.
    drop(store);
    assert!(
        read_durable_counter(&RocksStore::open(&directory, OPTIONS).unwrap()) <= covered_counter.load(SeqCst)
    );
}

#[test]
fn backlog_is_reported_before_a_blocked_flush_stalls_writes() {
    let directory = tempfile::tempdir().unwrap();
    let store = RocksStore::open(&directory, RocksOptions { memory_bytes: 64 << 20, ..OPTIONS }).unwrap();
    let flush_lock = Arc::new(parking_lot::Mutex::new(()));
    let (guard, hook_lock) = (flush_lock.lock(), flush_lock.clone());
    store.set_flush_hook(Box::new(move || {
        drop(hook_lock.lock());
        Ok(())
    }));
    for counter in 0u64.. {
        assert!(!store.get_statistics().unwrap().is_write_stalled, "no backlog after {counter} writes");
        if store.has_write_backlog().unwrap() {
            break;
        }
        let mut batch = WriteBatch::default();
        batch.put_key(Table::Data, &counter.to_be_bytes(), &[7; 20_000]);
        store.write_batch(&batch).unwrap();
    }
    drop(guard);
    store.flush_writes().unwrap();
    assert!(!store.has_write_backlog().unwrap());
}
