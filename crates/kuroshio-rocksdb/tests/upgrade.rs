//! The disk space of a store that was upgraded from format version 1.

use std::path::Path;
use std::sync::Arc;

use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{
    HistoryOptions, OsFileSystem, ReadMode, SegmentedStore, StateStore, Table, WriteBatch,
};

const OPTIONS: RocksOptions = RocksOptions { memory_bytes: 64 << 20, background_thread_count: 2 };
const RECORD_COUNT: u64 = 3000;
const VALUE: [u8; 4000] = [7; 4000];
/// The tables and section bytes of feed records and of the records of UUIDv7s, in format version 1.
const SECTIONS: [(Table, u8); 2] = [(Table::History, 2), (Table::Requests, 3)];

fn build_key(section: u8, number: u64) -> Vec<u8> {
    [&[0; 12][..], &[section], &number.to_be_bytes()].concat()
}

fn create_unsegmented_store(path: &Path) {
    let (store, mut batch) = (RocksStore::open(path, OPTIONS).unwrap(), WriteBatch::default());
    for (table, section) in SECTIONS {
        (0..RECORD_COUNT).for_each(|number| batch.put_key(table, &build_key(section, number), &VALUE));
    }
    store.write_batch(&batch).and_then(|()| store.flush_writes()).unwrap();
    drop(store);
    let options = rocksdb::Options::default();
    let families = rocksdb::DB::list_cf(&options, path).unwrap();
    rocksdb::DB::open_cf(&options, path, families).unwrap().put("format_version", "1").unwrap();
}

fn open_store(path: &Path) -> (Arc<RocksStore>, SegmentedStore) {
    let base = Arc::new(RocksStore::open(path, OPTIONS).unwrap());
    let file_system = Arc::new(OsFileSystem::open(path.join("history")).unwrap());
    (base.clone(), SegmentedStore::open(base, file_system, HistoryOptions::new(|_, _| 0, 16 << 20)).unwrap())
}

#[test]
fn migrated_records_leave_the_tables_despite_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    create_unsegmented_store(directory.path());
    drop(open_store(directory.path()));
    for expected_compaction_count in [SECTIONS.len() as u64, 0] {
        let (base, store) = open_store(directory.path());
        base.finish_upgrade().unwrap();
        let statistics = base.get_statistics().unwrap();
        let file_bytes: u64 = statistics.table_file_bytes.iter().sum();
        assert!(file_bytes < 1 << 20, "the tables have {file_bytes} bytes");
        assert_eq!(statistics.reclamation_count, expected_compaction_count);
        for (_, section) in SECTIONS {
            let key = build_key(section, RECORD_COUNT - 1);
            let value = store.take_snapshot().get_value(Table::History, &key, ReadMode::Blocking).unwrap();
            assert_eq!(value.as_deref(), Some(&VALUE[..]));
        }
    }
}

#[test]
fn tables_are_not_compacted_before_their_migration_has_ended() {
    let directory = tempfile::tempdir().unwrap();
    create_unsegmented_store(directory.path());
    let store = RocksStore::open(directory.path(), OPTIONS).unwrap();
    let list_table_files = || -> Vec<_> {
        let paths = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "sst")).collect()
    };
    let mut written_files = Vec::new();
    for number in 0..40 {
        let mut batch = WriteBatch::default();
        SECTIONS
            .into_iter()
            .for_each(|(table, section)| batch.put_key(table, &build_key(section, number), &VALUE));
        store.write_batch(&batch).and_then(|()| store.flush_writes()).unwrap();
        written_files.extend(list_table_files());
    }
    assert!(written_files.iter().all(|path| path.exists()), "a compaction has rewritten a table file");
}
