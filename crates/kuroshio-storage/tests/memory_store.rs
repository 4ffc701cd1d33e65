//! The faults of the in-memory store. The conformance test in `kuroshio-rocksdb` covers its other behavior.

use std::collections::BTreeSet;

use kuroshio_storage::{
    MemoryStore, MemoryStoreOptions, ReadMode, StateStore, StorageError, StoreOperation, Table, WriteBatch,
};

fn write_counter(store: &MemoryStore, counter: u8) -> Result<(), StorageError> {
    let mut batch = WriteBatch::default();
    batch.put_key(Table::Data, b"counter", &[counter]);
    store.write_batch(&batch)
}

fn read_counter(store: &MemoryStore) -> u8 {
    store.take_snapshot().get_value(Table::Data, b"counter", ReadMode::Blocking).unwrap().unwrap()[0]
}

#[test]
fn crash_keeps_the_flushed_writes_and_optionally_any_prefix_of_the_others() {
    let collect_counters = |crash_store: fn(&MemoryStore)| -> BTreeSet<u8> {
        let run_seed = |seed| {
            let store = MemoryStore::with_options(MemoryStoreOptions { seed, ..Default::default() });
            (0..=1).for_each(|counter| write_counter(&store, counter).unwrap());
            store.flush_writes().unwrap();
            (2..=4).for_each(|counter| write_counter(&store, counter).unwrap());
            crash_store(&store);
            read_counter(&store)
        };
        (0..100).map(run_seed).collect()
    };
    assert_eq!(collect_counters(MemoryStore::simulate_crash), [1].into());
    assert_eq!(collect_counters(MemoryStore::simulate_crash_with_partial_flush), [1, 2, 3, 4].into());
}

#[test]
fn injected_error_fails_one_operation_without_effect() {
    let (store, error) = (MemoryStore::new(), StorageError::Io("injected".into()));
    write_counter(&store, 1).unwrap();
    store.inject_error(StoreOperation::Write, error.clone());
    assert_eq!(write_counter(&store, 2), Err(error));
    assert_eq!(read_counter(&store), 1);
    write_counter(&store, 3).unwrap();
}
