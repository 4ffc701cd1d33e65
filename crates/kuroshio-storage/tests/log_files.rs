//! The disk usage, the failure handling and the format version of the log.

use std::sync::Arc;

use bytes::Bytes;
use kuroshio_admission::DiskSpace;
use kuroshio_proto::ShardId;
use kuroshio_storage::{
    FileOperation, FileSystem, Log, LogOptions, LogRecord, MemoryFileSystem, OsFileSystem, StorageError,
};

const BUSY_SHARD: ShardId = ShardId(1);
const IDLE_SHARD: ShardId = ShardId(2);
const OPTIONS: LogOptions =
    LogOptions { segment_bytes: 4096, max_spare_segment_count: 2, target_size_bytes: 20_000 };

fn create_entry(shard: ShardId, index: u64) -> LogRecord {
    LogRecord::Entry { shard, index, payload: vec![index as u8; 500].into() }
}

fn open_log(file_system: &MemoryFileSystem) -> Result<Log, StorageError> {
    Ok(Log::open(Arc::new(file_system.clone()), OPTIONS)?.0)
}

#[test]
fn compacting_the_pinning_shard_frees_segments_and_keeps_its_state() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(OsFileSystem::open(directory.path().join("nested/log")).unwrap());
    let (mut log, _) = Log::open(file_system.clone(), OPTIONS).unwrap();
    let state = Bytes::from("term 3");
    log.append_records(&[LogRecord::State { shard: IDLE_SHARD, payload: state.clone() }]).unwrap();
    log.append_records(&[create_entry(IDLE_SHARD, 1)]).unwrap();
    assert_eq!(log.get_pinning_shards(), []);
    for index in 1..=50 {
        let compaction = LogRecord::Compact { shard: BUSY_SHARD, index: index - 1 };
        log.append_records(&[create_entry(BUSY_SHARD, index), compaction]).unwrap();
        log.sync_records().unwrap();
    }
    assert_eq!(log.get_pinning_shards(), [IDLE_SHARD]);
    assert!(log.get_size_bytes() > 25_000);

    log.append_records(&[LogRecord::Compact { shard: IDLE_SHARD, index: 1 }]).unwrap();
    log.sync_records().unwrap();
    assert_eq!(log.get_pinning_shards(), []);
    assert!(log.get_size_bytes() < 10_000);
    assert!(file_system.list_files().unwrap().len() <= 5);

    drop(log);
    let (_, shards) = Log::open(file_system, OPTIONS).unwrap();
    assert_eq!(shards[&IDLE_SHARD].state, Some(state));
    assert_eq!(shards[&BUSY_SHARD].entries, [(50, vec![50; 500].into())]);
}

#[test]
fn new_log_fits_in_half_a_mebibyte() {
    let file_system = MemoryFileSystem::new(0);
    file_system.set_capacity_bytes(Some(512 << 10));
    Log::open(Arc::new(file_system), LogOptions::default()).unwrap();
}

#[test]
fn failed_write_or_sync_poisons_the_log() {
    for operation in [FileOperation::Write, FileOperation::Sync] {
        let file_system = MemoryFileSystem::new(0);
        let mut log = open_log(&file_system).unwrap();
        file_system.inject_error(operation);
        let result = log.append_records(&[create_entry(BUSY_SHARD, 1)]).and_then(|()| log.sync_records());
        assert!(result.is_err());
        assert_eq!(log.sync_records(), result);
        assert_eq!(log.append_records(&[]), result);
    }
}

#[test]
fn full_disk_fails_the_log_and_loses_no_synced_entry() {
    let file_system = MemoryFileSystem::new(0);
    file_system.set_capacity_bytes(Some(20_000));
    let mut log = open_log(&file_system).unwrap();
    let synced_count = (1..100)
        .take_while(|&index| {
            log.append_records(&[create_entry(BUSY_SHARD, index)]).and_then(|()| log.sync_records()).is_ok()
        })
        .count();
    assert!((1..40).contains(&synced_count), "synced_count is {synced_count}");
    file_system.simulate_power_loss();
    file_system.set_capacity_bytes(None);
    let (_, shards) = Log::open(Arc::new(file_system), OPTIONS).unwrap();
    assert!(shards[&BUSY_SHARD].entries.len() >= synced_count);
}

#[test]
fn reader_reports_damage() {
    let file_system = MemoryFileSystem::new(0);
    let mut log = open_log(&file_system).unwrap();
    log.append_records(&[create_entry(BUSY_SHARD, 1)]).unwrap();
    file_system.open_file("0000000000000001.log").unwrap().write_range(400, b"damage").unwrap();
    let result = log.get_reader().read_entries(BUSY_SHARD, 1, usize::MAX);
    assert!(matches!(result, Err(StorageError::Corruption(_))), "unexpected result {result:?}");
}

#[test]
fn unknown_format_version_is_refused() {
    let file_system = MemoryFileSystem::new(0);
    let mut content = [2u64, 0, 1].map(u64::to_le_bytes).concat();
    content.extend(xxhash_rust::xxh3::xxh3_64(&content).to_le_bytes());
    file_system.create_file("manifest").unwrap().write_range(0, &content).unwrap();
    let expected = StorageError::UnsupportedFormat("the log has format version 2, expected 1".into());
    assert_eq!(open_log(&file_system).err(), Some(expected));
}

#[test]
fn directory_cannot_be_opened_twice() {
    let directory = tempfile::tempdir().unwrap();
    let _first = OsFileSystem::open(directory.path()).unwrap();
    let error = OsFileSystem::open(directory.path()).unwrap_err();
    assert!(error.to_string().contains("locked by another process"), "unexpected error {error}");
}

#[test]
fn default_log_reuses_every_segment_of_a_truncation_at_its_target_size() {
    let (file_system, defaults) = (MemoryFileSystem::new(0), LogOptions::default());
    let target_size_bytes = defaults.target_size_bytes / defaults.segment_bytes * OPTIONS.segment_bytes;
    let options = LogOptions { segment_bytes: OPTIONS.segment_bytes, target_size_bytes, ..defaults };
    let (mut log, mut index) = (Log::open(Arc::new(file_system.clone()), options).unwrap().0, 0);
    // The log continues to grow during the flush that permits the truncation.
    while log.get_size_bytes() < target_size_bytes * 9 / 8 {
        index += 1;
        log.append_records(&[create_entry(BUSY_SHARD, index)]).unwrap();
        log.sync_records().unwrap();
    }
    let file_count = file_system.list_files().unwrap().len();
    log.append_records(&[LogRecord::Compact { shard: BUSY_SHARD, index }]).unwrap();
    log.sync_records().unwrap();
    assert!(log.get_size_bytes() < 2 * OPTIONS.segment_bytes);
    assert_eq!(file_system.list_files().unwrap().len(), file_count);
}

/// Appends 500 bytes of garbage for each of `indexes`, and for every tenth an entry that is never compacted.
fn append_mixed_entries(log: &mut Log, indexes: std::ops::Range<u64>) -> Result<(), StorageError> {
    for index in indexes {
        log.append_records(&[
            create_entry(BUSY_SHARD, index),
            LogRecord::Compact { shard: BUSY_SHARD, index },
        ])?;
        if index % 10 == 0 {
            log.append_records(&[create_entry(IDLE_SHARD, index / 10)])?;
        }
        log.sync_records()?;
    }
    Ok(())
}

fn list_expected_entries(entry_count: u64) -> Vec<(u64, Bytes)> {
    (0..entry_count).map(|index| (index, vec![index as u8; 500].into())).collect()
}

#[test]
fn entries_that_are_never_compacted_do_not_retain_the_garbage_of_other_shards() {
    let file_system = MemoryFileSystem::new(0);
    for round in 1..=10 {
        let mut log = open_log(&file_system).unwrap();
        for index in (round - 1) * 100..round * 100 {
            append_mixed_entries(&mut log, index..index + 1).unwrap();
            let max_bytes =
                OPTIONS.target_size_bytes * 3 / 2 + 2 * 550 * (index / 10) + 2 * OPTIONS.segment_bytes;
            assert!(
                log.get_size_bytes() <= max_bytes,
                "the log has {} bytes at entry {index}",
                log.get_size_bytes()
            );
        }
        let entries = log.get_reader().read_entries(IDLE_SHARD, 0, usize::MAX).unwrap();
        assert_eq!(entries, list_expected_entries(round * 10));
        file_system.simulate_power_loss();
    }
}

#[test]
fn power_loss_at_every_step_of_a_relocation_keeps_the_synced_entries() {
    for operation_count in 0.. {
        let file_system = MemoryFileSystem::new(operation_count);
        let mut log = open_log(&file_system).unwrap();
        file_system.fail_after_operations(operation_count);
        let synced_count =
            (0..200).take_while(|&index| append_mixed_entries(&mut log, index..index + 1).is_ok()).count();
        file_system.simulate_power_loss();
        file_system.clear_injected_errors();
        let (_, mut shards) = Log::open(Arc::new(file_system), OPTIONS).unwrap();
        let entries = shards.remove(&IDLE_SHARD).unwrap_or_default().entries;
        assert_eq!(entries, list_expected_entries(entries.len().max(synced_count.div_ceil(10)) as u64));
        if synced_count == 200 {
            return assert!(log.get_relocation_count() >= 10);
        }
    }
}

#[test]
fn log_without_garbage_relocates_nothing() {
    let mut log = open_log(&MemoryFileSystem::new(0)).unwrap();
    for index in 0..500 {
        log.append_records(&[create_entry(IDLE_SHARD, index)]).unwrap();
        log.sync_records().unwrap();
    }
    assert_eq!(log.get_relocation_count(), 0);
}

#[test]
fn full_disk_removes_the_spare_segments() {
    let file_system = MemoryFileSystem::new(0);
    let options = LogOptions { max_spare_segment_count: 40, ..OPTIONS };
    let (mut log, _) = Log::open(Arc::new(file_system.clone()), options).unwrap();
    for _ in 0..2 {
        file_system.get_budget().set_space(DiskSpace::new(2 << 20, 1 << 20));
        append_mixed_entries(&mut log, 0..100).unwrap();
        log.append_records(&[LogRecord::Reset { shard: IDLE_SHARD }]).unwrap();
        log.sync_records().unwrap();
        assert!(file_system.list_files().unwrap().len() > 8);
        file_system.get_budget().set_space(DiskSpace::new(500_000, 1 << 20));
        log.sync_records().unwrap();
        assert_eq!(file_system.list_files().unwrap().len(), 3, "expected the manifest and two segments");
    }
}

#[test]
fn relocation_waits_until_the_disk_has_space_for_the_copies() {
    let file_system = MemoryFileSystem::new(0);
    let options = LogOptions { target_size_bytes: 200_000, ..OPTIONS };
    let (mut log, _) = Log::open(Arc::new(file_system.clone()), options).unwrap();
    log.append_records(&[LogRecord::Entry { shard: ShardId(3), index: 1, payload: vec![1; 20_000].into() }])
        .unwrap();
    append_mixed_entries(&mut log, 0..200).unwrap();
    file_system.set_capacity_bytes(Some(log.get_size_bytes() + 15_000));
    file_system.get_budget().set_space(DiskSpace::new(15_000, 64 << 10));
    log.sync_records().unwrap();
    assert_eq!(log.get_relocation_count(), 0);
    file_system.set_capacity_bytes(Some(log.get_size_bytes() + 60_000));
    file_system.get_budget().set_space(DiskSpace::new(60_000, 64 << 10));
    log.sync_records().unwrap();
    assert!(log.get_relocation_count() > 0);
}
