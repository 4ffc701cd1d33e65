//! Crashes, damage, caching, memory use and the format version of the RocksDB store.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use kuroshio_admission::{DiskBudget, DiskSpace};
use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{ReadError, ReadMode, StateStore, StorageError, StoreSnapshot, Table, WriteBatch};

const OPTIONS: RocksOptions = RocksOptions { memory_bytes: 16 << 20, background_thread_count: 2 };

/// Sets the counter of `shard` in every table, and adds `padding_bytes` under a new key.
fn write_counter(store: &RocksStore, shard: u8, counter: u64, padding_bytes: usize) {
    let mut batch = WriteBatch::default();
    for table in Table::ALL {
        batch.put_key(table, &[shard], &counter.to_be_bytes());
    }
    batch.put_key(Table::Data, &[&[shard][..], &counter.to_be_bytes()].concat(), &vec![7; padding_bytes]);
    store.write_batch(&batch).unwrap();
}

/// Returns the counter of `shard`, and asserts that all tables agree on it.
fn read_counter(snapshot: &dyn StoreSnapshot, shard: u8) -> u64 {
    let values = Table::ALL.map(|table| snapshot.get_value(table, &[shard], ReadMode::Blocking).unwrap());
    assert!(values.iter().all(|value| *value == values[0]), "the tables disagree: {values:?}");
    values[0].as_ref().map_or(0, |value| u64::from_be_bytes(value[..].try_into().unwrap()))
}

fn find_largest_table_file(directory: &Path) -> PathBuf {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let table_files = paths.filter(|path| path.extension() == Some("sst".as_ref()));
    table_files.max_by_key(|path| path.metadata().unwrap().len()).unwrap()
}

fn create_flushed_store() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let store = RocksStore::open(directory.path(), OPTIONS).unwrap();
    write_counter(&store, 0, 1, 4000);
    store.flush_writes().unwrap();
    directory
}

/// Runs itself in a child process, which writes until it is killed and prints its durable counters.
#[test]
fn kill_leaves_whole_batches_including_the_durable_ones() {
    const CHILD_VARIABLE: &str = "KUROSHIO_TEST_STORE_DIRECTORY";
    const SHARD_COUNT: u8 = 3;
    if let Some(path) = std::env::var_os(CHILD_VARIABLE) {
        let store = &RocksStore::open(path, OPTIONS).unwrap();
        return std::thread::scope(|scope| {
            for shard in 0..SHARD_COUNT {
                scope.spawn(move || {
                    for counter in read_counter(&*store.take_snapshot(), shard) + 1.. {
                        write_counter(store, shard, counter, 20_000);
                        assert_eq!(read_counter(&*store.take_snapshot(), shard), counter);
                        if counter % 200 == 0 {
                            store.flush_writes().unwrap();
                            println!("durable {shard} {counter}");
                        } else if let Some(value) = store.get_durable_value(Table::Replica, &[shard]).unwrap()
                        {
                            println!("durable {shard} {}", u64::from_be_bytes(value[..].try_into().unwrap()));
                        }
                    }
                });
            }
        });
    }
    let directory = tempfile::tempdir().unwrap();
    for line_count in [100, 317, 555, 901] {
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", "kill_leaves_whole_batches_including_the_durable_ones", "--nocapture"])
            .env(CHILD_VARIABLE, directory.path())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut output = BufReader::new(child.stdout.take().unwrap());
        let reports: Vec<(u8, u64)> = ((&mut output).lines())
            .filter_map(|line| {
                let line = line.unwrap();
                let (shard, counter) = line.strip_prefix("durable ")?.split_once(' ')?;
                Some((shard.parse().unwrap(), counter.parse().unwrap()))
            })
            .take(line_count)
            .collect();
        child.kill().unwrap();
        assert_eq!(String::from_utf8_lossy(&child.wait_with_output().unwrap().stderr), "");
        assert_eq!(reports.len(), line_count);
        let snapshot = RocksStore::open(directory.path(), OPTIONS).unwrap().take_snapshot();
        for (shard, counter) in reports {
            assert!(read_counter(&*snapshot, shard) >= counter);
        }
    }
}

#[test]
fn durable_value_changes_only_at_a_flush_and_redundant_flushes_are_skipped() {
    let directory = tempfile::tempdir().unwrap();
    let store = RocksStore::open(directory.path(), OPTIONS).unwrap();
    for counter in 1..=2u64 {
        let previous = store.get_durable_value(Table::Replica, &[0]).unwrap();
        write_counter(&store, 0, counter, 0);
        assert_eq!(store.get_durable_value(Table::Replica, &[0]).unwrap(), previous);
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| store.flush_writes().unwrap());
            }
        });
        assert_eq!(
            store.get_durable_value(Table::Replica, &[0]).unwrap().unwrap()[..],
            counter.to_be_bytes()
        );
        assert_eq!(store.get_statistics().unwrap().flush_count, counter);
    }
}

#[test]
fn cached_only_read_fails_until_its_block_is_cached() {
    let directory = create_flushed_store();
    let store = RocksStore::open(directory.path(), OPTIONS).unwrap();
    let read_value = |mode| store.take_snapshot().get_value(Table::Data, &[0], mode);
    assert_eq!(read_value(ReadMode::CachedOnly), Err(ReadError::NotCached));
    let value = read_value(ReadMode::Blocking).unwrap();
    assert_eq!(read_value(ReadMode::CachedOnly), Ok(value));

    write_counter(&store, 0, 2, 0);
    assert_eq!(read_value(ReadMode::CachedOnly).unwrap().unwrap()[..], 2u64.to_be_bytes());
}

#[test]
fn memory_use_stays_near_the_budget() {
    let directory = tempfile::tempdir().unwrap();
    let store = RocksStore::open(directory.path(), OPTIONS).unwrap();
    let mut peak_bytes = 0;
    for counter in 0..20_000 {
        write_counter(&store, 0, counter, 4000);
        let statistics = store.get_statistics().unwrap();
        peak_bytes = peak_bytes.max(statistics.memory_bytes.max(statistics.memtable_bytes) as usize);
    }
    let expected = OPTIONS.memory_bytes / 2..OPTIONS.memory_bytes * 3 / 2;
    assert!(expected.contains(&peak_bytes), "peak_bytes is {peak_bytes}, expected {expected:?}");
    assert!(store.get_statistics().unwrap().table_file_bytes[Table::Data as usize] > 60_000_000);
}

#[test]
fn damaged_block_is_reported_as_corruption() {
    let directory = create_flushed_store();
    let path = find_largest_table_file(directory.path());
    let mut content = fs::read(&path).unwrap();
    content[1000] ^= 1;
    fs::write(path, content).unwrap();
    let snapshot = RocksStore::open(directory.path(), OPTIONS).unwrap().take_snapshot();
    let result = snapshot.get_value(Table::Data, &[0, 0, 0, 0, 0, 0, 0, 0, 1], ReadMode::Blocking);
    assert!(matches!(result, Err(ReadError::Storage(StorageError::Corruption(_)))), "result is {result:?}");
}

#[test]
fn missing_file_is_reported_as_corruption() {
    for find_path in [find_largest_table_file, |directory: &Path| directory.join("CURRENT")] {
        let directory = create_flushed_store();
        fs::remove_file(find_path(directory.path())).unwrap();
        let error = RocksStore::open(directory.path(), OPTIONS).err();
        assert!(matches!(error, Some(StorageError::Corruption(_))), "error is {error:?}");
    }
}

#[test]
fn unknown_format_version_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    rocksdb::DB::open_default(directory.path()).unwrap().put("format_version", "4").unwrap();
    let expected =
        StorageError::UnsupportedFormat("the state store has format version 4, expected 1 to 3".into());
    assert_eq!(RocksStore::open(directory.path(), OPTIONS).err(), Some(expected));
}

#[test]
fn bulk_scans_leave_the_cache_alone() {
    let directory = tempfile::tempdir().unwrap();
    let store = RocksStore::open(directory.path(), RocksOptions::default()).unwrap();
    let mut batch = WriteBatch::default();
    for index in 0..100u8 {
        batch.put_key(Table::Data, &[index], &[7; 50_000]);
    }
    store.write_batch(&batch).unwrap();
    store.flush_writes().unwrap();
    drop(store);
    let store = RocksStore::open(directory.path(), RocksOptions::default()).unwrap();
    let scans = [(Table::Data, ReadMode::Bulk), (Table::Data, ReadMode::Blocking)];
    let is_cached = scans.map(|(table, mode)| {
        let mut row_count = 0;
        let mut count_row = |_: &[u8], _: &[u8]| {
            row_count += 1;
            std::ops::ControlFlow::Continue(())
        };
        let direction = kuroshio_storage::Direction::Forward;
        store.take_snapshot().scan_range(table, &[0], &[255], direction, mode, &mut count_row).unwrap();
        assert_eq!(row_count, 100);
        store.get_statistics().unwrap().memory_bytes > 4_000_000
    });
    assert_eq!(is_cached, [false, true]);
}

/// The distances of two fields of the footer from the end of a table file.
const CHECKSUM_TYPE_DISTANCE: usize = 53;
const TABLE_VERSION_DISTANCE: usize = 12;

/// Returns the error of opening the store while the file at `path` is changed by `edit_content`, and asserts that the
/// data is whole once the change is undone. The store has no valid length file, as if another version had written it.
fn open_with_edited_file(path: &Path, edit_content: impl FnOnce(&mut Vec<u8>)) -> Option<StorageError> {
    let (directory, original) = (path.parent().unwrap(), fs::read(path).unwrap());
    let manifest_path = find_newest_file(directory, "MANIFEST-");
    fs::remove_file(manifest_path.to_str().unwrap().replace("MANIFEST-", "") + ".synced").unwrap();
    let mut content = original.clone();
    edit_content(&mut content);
    fs::write(path, content).unwrap();
    let error = RocksStore::open(directory, OPTIONS).err();
    fs::write(path, original).unwrap();
    assert_eq!(read_counter(&*RocksStore::open(directory, OPTIONS).unwrap().take_snapshot(), 0), 1);
    error
}

fn find_newest_file(directory: &Path, prefix: &str) -> PathBuf {
    let names = directory.read_dir().unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    directory.join(names.filter(|name| name.starts_with(prefix)).max().unwrap())
}

#[track_caller]
fn assert_unsupported_format(error: Option<StorageError>, expected_text: &str) {
    let is_expected =
        matches!(&error, Some(StorageError::UnsupportedFormat(text)) if text.contains(expected_text));
    assert!(is_expected, "error is {error:?}, expected an unsupported format with {expected_text:?}");
}

#[test]
fn table_format_is_pinned_and_a_newer_one_is_refused() {
    let directory = create_flushed_store();
    for (distance, pinned_value, value, expected_text) in [
        (TABLE_VERSION_DISTANCE, 7, 8, "table format_version 8, expected at most 7"),
        (TABLE_VERSION_DISTANCE, 7, 99, "table format_version 99"),
        (CHECKSUM_TYPE_DISTANCE, 4, 9, "checksum type 9, expected at most 4"),
    ] {
        let error = open_with_edited_file(&find_largest_table_file(directory.path()), |content| {
            let offset = content.len() - distance;
            assert_eq!(std::mem::replace(&mut content[offset], value), pinned_value);
        });
        assert_unsupported_format(error, expected_text);
    }
}

#[test]
fn flipped_bit_in_a_footer_is_reported_as_corruption() {
    let directory = create_flushed_store();
    for distance in [1, TABLE_VERSION_DISTANCE - 1, TABLE_VERSION_DISTANCE, 30, CHECKSUM_TYPE_DISTANCE] {
        let error = open_with_edited_file(&find_largest_table_file(directory.path()), |content| {
            let offset = content.len() - distance;
            content[offset] ^= 8;
        });
        assert!(matches!(error, Some(StorageError::Corruption(_))), "error at {distance} is {error:?}");
    }
}

#[test]
fn unknown_footer_is_corruption_if_this_version_opened_the_store_last() {
    for distances in [
        CHECKSUM_TYPE_DISTANCE..=CHECKSUM_TYPE_DISTANCE,
        TABLE_VERSION_DISTANCE..=TABLE_VERSION_DISTANCE,
        9..=512,
    ] {
        let directory = create_flushed_store();
        let path = find_largest_table_file(directory.path());
        let mut content = fs::read(&path).unwrap();
        let size_bytes = content.len();
        distances.for_each(|distance| content[size_bytes - distance] ^= 0x30);
        fs::write(path, content).unwrap();
        let error = RocksStore::open(directory.path(), OPTIONS).err();
        assert!(matches!(error, Some(StorageError::Corruption(_))), "error is {error:?}");
    }
}

#[test]
fn unknown_manifest_record_is_corruption_only_with_a_wrong_checksum() {
    const UNKNOWN_TAG: u8 = 99;
    for (record_type, expected_text) in [(1, "unknown tag"), (99, "unknown record type")] {
        for checksum_error in [0, 1] {
            let directory = create_flushed_store();
            let error = open_with_edited_file(&find_newest_file(directory.path(), "MANIFEST-"), |content| {
                let record = [record_type, UNKNOWN_TAG];
                let checksum = crc32c::crc32c(&record).rotate_right(15).wrapping_add(0xa282_ead8);
                content.extend([&(checksum ^ checksum_error).to_le_bytes()[..], &[1, 0], &record].concat());
            });
            match checksum_error {
                0 => assert_unsupported_format(error, expected_text),
                _ => assert!(matches!(error, Some(StorageError::Corruption(_))), "error is {error:?}"),
            }
        }
    }
}

#[test]
fn unknown_column_family_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    rocksdb::DB::open_default(directory.path()).unwrap().create_cf("ranks", &Default::default()).unwrap();
    assert_unsupported_format(RocksStore::open(directory.path(), OPTIONS).err(), "ranks");
}

#[test]
fn options_file_of_a_newer_version_has_no_effect() {
    let directory = create_flushed_store();
    let error = open_with_edited_file(&find_newest_file(directory.path(), "OPTIONS-"), |content| {
        *content =
            b"[Version]\nrocksdb_version=99.0.0\noptions_file_version=9.0\n[DBOptions]\nnew=1\n".into();
    });
    assert_eq!(error, None);
}

#[test]
fn inaccessible_file_is_not_reported_as_corruption() {
    for prefix in ["CURRENT", "MANIFEST-", "table"] {
        let directory = create_flushed_store();
        let path = match prefix {
            "table" => find_largest_table_file(directory.path()),
            _ => find_newest_file(directory.path(), prefix),
        };
        // A link to itself fails with ELOOP, also for a user whom no permission restricts.
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
        let error = RocksStore::open(directory.path(), OPTIONS).err();
        assert!(matches!(error, Some(StorageError::Io(_))), "error of {prefix} is {error:?}");
    }
}

#[test]
fn automatic_compactions_wait_for_free_space() {
    let directory = tempfile::tempdir().unwrap();
    let budget = std::sync::Arc::new(DiskBudget::default());
    let store = RocksStore::open_with_budget(directory.path(), OPTIONS, budget.clone()).unwrap();
    let get_file_bytes = || store.get_statistics().unwrap().table_file_bytes[Table::Data as usize];
    let mut batch = WriteBatch::default();
    (0..100u32).for_each(|index| batch.put_key(Table::Data, &index.to_be_bytes(), &[1; 1000]));
    for _ in 0..30 {
        budget.set_space(DiskSpace::new(50_000, 1 << 20));
        store.reserve_compaction_space().unwrap();
        store.write_batch(&batch).and_then(|()| store.flush_writes()).unwrap();
    }
    assert!(get_file_bytes() > 3_000_000, "a compaction has left {} bytes", get_file_bytes());

    budget.set_space(DiskSpace::new(1 << 30, 1 << 20));
    store.reserve_compaction_space().unwrap();
    let is_compacted = (0..6000).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        get_file_bytes() < 1_000_000
    });
    assert!(is_compacted, "the compactions have not resumed");
}

#[test]
fn automatic_compactions_resume_after_a_failed_write_of_the_options() {
    let directory = tempfile::tempdir().unwrap();
    let budget = std::sync::Arc::new(DiskBudget::default());
    let store = RocksStore::open_with_budget(directory.path(), OPTIONS, budget.clone()).unwrap();
    let mut batch = WriteBatch::default();
    for table in Table::ALL {
        (0..100u32).for_each(|index| batch.put_key(table, &index.to_be_bytes(), &[1; 1000]));
    }
    store.write_batch(&batch).and_then(|()| store.flush_writes()).unwrap();
    let file_bytes = store.get_statistics().unwrap().table_file_bytes[Table::Replica as usize];
    // A directory with the name of the temporary file makes its creation fail.
    let paths =
        Vec::from_iter((0..200).map(|number| directory.path().join(format!("OPTIONS-{number:06}.dbtmp"))));
    paths.iter().for_each(|path| fs::create_dir(path).unwrap());
    budget.set_space(DiskSpace::new(0, 1 << 20));
    store.reserve_compaction_space().unwrap_err();
    store.reserve_compaction_space().expect("the write is not retried while the disk is full");

    paths.iter().for_each(|path| drop(fs::remove_dir(path)));
    budget.set_space(DiskSpace::new(1 << 30, 1 << 20));
    store.reserve_compaction_space().unwrap();
    for _ in 0..40 {
        store.write_batch(&batch).and_then(|()| store.flush_writes()).unwrap();
    }
    let get_max_file_bytes = || store.get_statistics().unwrap().table_file_bytes.into_iter().max().unwrap();
    let is_compacted = (0..3000).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        get_max_file_bytes() < 30 * file_bytes
    });
    assert!(
        is_compacted,
        "the tables have {:?} bytes, in files of {file_bytes}",
        store.get_statistics().unwrap().table_file_bytes
    );
}

#[test]
fn every_column_family_has_automatic_compactions() {
    let directory = create_flushed_store();
    let options = fs::read_to_string(find_newest_file(directory.path(), "OPTIONS-")).unwrap();
    assert_eq!(options.matches("disable_auto_compactions=false").count(), Table::ALL.len() + 1);
}
