//! The segmented history, compared with a plain store under crashes, and its use of the disk.

use std::ops::ControlFlow;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use kuroshio_admission::DiskSpace;
use kuroshio_proto::ShardId;
use kuroshio_storage::{
    Direction, FileOperation, FileSystem, HistoryOptions, MemoryFileSystem, MemoryStore, MemoryStoreImage,
    MemoryStoreOptions, OsFileSystem, ReadError, ReadMode, SegmentedStore, StateStore, StorageError,
    StoreSnapshot, Table, WriteBatch,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

type Records = Vec<(Vec<u8>, Vec<u8>)>;

/// Follows the keys of all shards.
const END_KEY: [u8; 1] = [1];

fn decode_time_ms(_: &[u8], value: &[u8]) -> u64 {
    value.first().map_or(0, |&byte| byte.into())
}

fn build_key(shard: u32, database: u64, section: u8, suffix: &[u64]) -> Vec<u8> {
    let prefix = [&shard.to_be_bytes()[..], &database.to_be_bytes(), &[section]].concat();
    prefix.into_iter().chain(suffix.iter().flat_map(|number| number.to_be_bytes())).collect()
}

fn scan_records(
    snapshot: &dyn StoreSnapshot,
    table: Table,
    start: &[u8],
    end: &[u8],
) -> Result<Records, ReadError> {
    let mut records = Vec::new();
    snapshot.scan_range(table, start, end, Direction::Forward, ReadMode::Blocking, &mut |key, value| {
        records.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    })?;
    Ok(records)
}

fn list_history(snapshot: &dyn StoreSnapshot) -> Records {
    scan_records(snapshot, Table::History, &[], &END_KEY).unwrap()
}

struct Disk {
    base: Arc<MemoryStore>,
    files: MemoryFileSystem,
    options: HistoryOptions,
}

impl Disk {
    fn new(seed: u64, memory_bytes: usize) -> Self {
        let options =
            HistoryOptions { min_garbage_bytes: 0, ..HistoryOptions::new(decode_time_ms, memory_bytes) };
        Self { base: Arc::default(), files: MemoryFileSystem::new(seed), options }
    }

    /// Keeps only the flushed writes of the base store.
    fn open_store(&mut self) -> Result<SegmentedStore, StorageError> {
        let options = MemoryStoreOptions { seed: self.files.generate_salt(), ..Default::default() };
        self.base = Arc::new(MemoryStore::from_image(self.base.take_image(), options));
        SegmentedStore::open(self.base.clone(), Arc::new(self.files.clone()), self.options.clone())
    }

    /// Crashes, and then crashes during some starts.
    fn restart_store(&mut self, random: &mut SmallRng) -> SegmentedStore {
        loop {
            if random.random() {
                self.base.simulate_crash_with_partial_flush();
            }
            if random.random() {
                self.files.simulate_power_loss();
            }
            self.files.fail_after_operations(random.random_range(0..40));
            let result = self.open_store();
            self.files.clear_injected_errors();
            match result {
                Err(StorageError::Io(_)) => {}
                result => return result.unwrap(),
            }
        }
    }

    fn measure_files(&self) -> u64 {
        let names = self.files.list_files().unwrap();
        names.iter().map(|name| self.files.open_file(name).unwrap().get_size_bytes().unwrap()).sum()
    }
}

fn generate_key(shard: u32, random: &mut SmallRng) -> Vec<u8> {
    let suffix = [random.random_range(0..24) * 2000, random.random_range(0..2)];
    let section = random.random_range(2..4);
    build_key(shard, random.random_range(0..2), section, &suffix[..usize::from(section) - 1])
}

fn generate_batch(batch_number: usize, random: &mut SmallRng) -> WriteBatch {
    let (mut batch, shard) = (WriteBatch::default(), random.random_range(1..3u32));
    for _ in 0..random.random_range(0..16) {
        let mut key = generate_key(shard, random);
        match random.random_range(0..300) {
            0 => batch.delete_range(Table::History, &shard.to_be_bytes(), &(shard + 1).to_be_bytes()),
            1..5 => {
                key.resize(random.random_range(4..33), 0);
                batch.delete_range(Table::History, &key, &generate_key(shard, random));
            }
            5..15 => batch.delete_range(Table::History, &key[..13], &[&key[..], &[0]].concat()),
            15..40 => batch.delete_key(Table::History, &key),
            _ => batch.put_key(Table::History, &key, &vec![random.random(); random.random_range(0..40)]),
        }
    }
    batch.put_key(Table::Data, b"batch", &batch_number.to_le_bytes());
    batch
}

fn assert_equal_range(actual: &dyn StoreSnapshot, expected: &dyn StoreSnapshot, random: &mut SmallRng) {
    let [start, end] = [(); 2].map(|()| generate_key(random.random_range(1..3), random));
    let read_range = |snapshot: &dyn StoreSnapshot| {
        let mut summaries = Vec::new();
        let result =
            snapshot.scan_summaries(&start, &end, ReadMode::Blocking, decode_time_ms, &mut |key, summary| {
                summaries.push((key.to_vec(), summary));
                if summaries.len() < 20 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
        let value = snapshot.get_value(Table::History, &start, ReadMode::Blocking);
        (result, summaries, value, scan_records(snapshot, Table::History, &start, &end))
    };
    assert_eq!(read_range(actual), read_range(expected));
}

#[test]
fn history_equals_a_plain_store_at_the_same_batch_after_any_crash() {
    compare_with_plain_store(false);
}

#[test]
fn deallocation_alters_no_snapshot_and_no_state_after_a_crash() {
    compare_with_plain_store(true);
}

fn compare_with_plain_store(is_space_limited: bool) {
    let (mut rewritten_bytes, mut crash_count) = (0, 0);
    for seed in 0..150 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut disk = Disk::new(seed, 1 << random.random_range(9..17));
        disk.options.max_small_segment_count = 3;
        let (mut store, mut model) = (disk.open_store().unwrap(), MemoryStore::new());
        let (mut images, mut snapshots) = (vec![MemoryStoreImage::default()], Vec::new());
        let mut flushed_number = 0;
        for step in 0..300 {
            let mut result = Ok(());
            match random.random_range(0..30) {
                0 => disk.files.fail_after_operations(random.random_range(0..12)),
                1 => result = store.flush_writes().map(|()| flushed_number = images.len() - 1),
                2..5 => result = store.maintain_tail(),
                5..8 => {
                    limit_capacity(&disk.files, (is_space_limited && step % 4 > 0).then_some(0));
                    result = store.reclaim_segments(step * 1000).map(drop);
                    limit_capacity(&disk.files, None);
                }
                8 => snapshots.push((store.take_snapshot(), model.take_snapshot())),
                9 => snapshots.clear(),
                _ => {
                    let batch = generate_batch(images.len(), random);
                    model.write_batch(&batch).and_then(|()| model.flush_writes()).unwrap();
                    images.push(model.take_image());
                    result = store.write_batch(&batch);
                }
            }
            if let Err(error) = result {
                assert!(matches!(error, StorageError::Io(_)), "seed {seed}: {error}");
                snapshots.clear();
                rewritten_bytes += store.get_statistics().rewritten_bytes;
                (store, crash_count) = (disk.restart_store(random), crash_count + 1);
                let value = store.get_durable_value(Table::Data, b"batch").unwrap();
                let number = value.map_or(0, |value| usize::from_le_bytes(value[..].try_into().unwrap()));
                assert!(number >= flushed_number, "seed {seed}: batch {flushed_number} was flushed");
                images.truncate(number + 1);
                model = MemoryStore::from_image(images[number].clone(), MemoryStoreOptions::default());
                assert_eq!(
                    list_history(&*store.take_snapshot()),
                    list_history(&*model.take_snapshot()),
                    "seed {seed}"
                );
            }
            for (actual, expected) in
                snapshots.iter().chain([&(store.take_snapshot(), model.take_snapshot())])
            {
                assert_equal_range(&**actual, &**expected, random);
            }
        }
    }
    assert!(
        rewritten_bytes > 0 && crash_count > 500,
        "{rewritten_bytes} bytes rewritten, {crash_count} crashes"
    );
}

#[test]
fn migration_that_crashes_at_any_point_moves_every_record_once() {
    for seed in 0..100 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (mut disk, expected) = (Disk::new(seed, 600), MemoryStore::new());
        let (mut old_batch, mut new_batch) = (WriteBatch::default(), WriteBatch::default());
        for index in 0..200u8 {
            let (section, old_table, new_table) = [
                (2, Table::History, Table::History),
                (3, Table::Requests, Table::History),
                (4, Table::Requests, Table::Requests),
                (5, Table::Requests, Table::Requests),
                (6, Table::History, Table::History),
            ][random.random_range(0..5)];
            let key =
                build_key(random.random_range(0..3), random.random_range(0..9), section, &[random.random()]);
            old_batch.put_key(old_table, &key, &[index; 9]);
            new_batch.put_key(new_table, &key, &[index; 9]);
        }
        disk.base.write_batch(&old_batch).and_then(|()| disk.base.flush_writes()).unwrap();
        expected.write_batch(&new_batch).unwrap();

        let snapshots = [disk.restart_store(random).take_snapshot(), expected.take_snapshot()];
        for table in [Table::History, Table::Requests] {
            let [actual, expected] =
                snapshots.each_ref().map(|snapshot| scan_records(&**snapshot, table, &[], &END_KEY));
            assert_eq!(actual, expected, "seed {seed}");
        }
        assert_eq!(list_history(&*disk.base.take_snapshot()), [], "seed {seed}");
    }
}

/// Appends one record of 2,000 bytes per second and database, and trims each database to its `retentions_s`.
fn append_and_trim(store: &SegmentedStore, second: u64, retentions_s: &[u64]) {
    let mut batch = WriteBatch::default();
    for (database, &retention_s) in (0..).zip(retentions_s) {
        let build_feed_key = |second| build_key(1, database, 2, &[second]);
        batch.put_key(Table::History, &build_feed_key(second), &[database as u8 + 1; 2000]);
        batch.delete_range(
            Table::History,
            &build_feed_key(0),
            &build_feed_key((second + 1).saturating_sub(retention_s)),
        );
    }
    store.write_batch(&batch).and_then(|()| store.maintain_tail()).unwrap();
    store.reclaim_segments(second * 1000).unwrap();
}

#[test]
fn equal_retentions_never_read_or_rewrite_a_segment() {
    let mut disk = Disk::new(1, 32 << 10);
    let store = disk.open_store().unwrap();
    disk.files.inject_error(FileOperation::Read);
    for second in 0..400 {
        append_and_trim(&store, second, &[100, 100, 103]);
        assert!(store.get_statistics().memory_bytes <= 32 << 10);
        assert!(disk.measure_files() <= 303 * 2000 * 11 / 10, "{} bytes at {second} s", disk.measure_files());
    }
    let mut record_count = 0;
    let count_record = &mut |_: &[u8], _| {
        record_count += 1;
        ControlFlow::Continue(())
    };
    store
        .take_snapshot()
        .scan_summaries(&[], &END_KEY, ReadMode::Blocking, decode_time_ms, count_record)
        .unwrap();
    assert_eq!((record_count, store.get_statistics().rewritten_bytes), (303, 0));
}

#[test]
fn long_retention_does_not_pin_the_records_of_short_ones() {
    let mut disk = Disk::new(1, 64 << 10);
    let store = disk.open_store().unwrap();
    (0..500).for_each(|second| append_and_trim(&store, second, &[1000, 20, 20, 20]));
    assert!(disk.measure_files() <= 560 * 2000 * 12 / 10, "{} bytes", disk.measure_files());
    assert!(store.get_statistics().rewritten_bytes <= 500 * 2000, "a record was rewritten more than once");
}

#[test]
fn deleted_records_leave_the_disk_once_no_snapshot_needs_them() {
    let mut disk = Disk::new(1, 256 << 10);
    let store = disk.open_store().unwrap();
    (0..10).for_each(|second| append_and_trim(&store, second, &[1000; 30]));
    let has_deleted_value = || {
        disk.files.list_files().unwrap().iter().any(|name| {
            disk.files
                .open_file(name)
                .unwrap()
                .read_content()
                .unwrap()
                .windows(100)
                .any(|bytes| bytes == [8; 100])
        })
    };
    let (snapshot, mut batch) =
        (store.take_shard_snapshot(kuroshio_proto::ShardId(1)), WriteBatch::default());
    batch.delete_range(Table::History, &build_key(1, 7, 2, &[]), &build_key(1, 7, 3, &[]));
    store.write_batch(&batch).unwrap();
    for now_ms in [20_000, 30_000, 30_000 + disk.options.max_garbage_age_ms] {
        assert_eq!(store.get_statistics().rewritten_bytes, 0);
        store.reclaim_segments(now_ms).unwrap();
    }
    assert_eq!((list_history(&*snapshot).len(), has_deleted_value()), (300, true));
    drop(snapshot);
    store.reclaim_segments(100_000 + disk.options.max_garbage_age_ms).unwrap();
    assert_eq!((list_history(&*store.take_snapshot()).len(), has_deleted_value()), (290, false));
}

#[test]
fn deleted_database_with_a_twelfth_of_the_history_leaves_the_disk_also_after_a_restart() {
    for has_restart in [false, true] {
        let mut disk = Disk::new(1, 256 << 10);
        let mut store = disk.open_store().unwrap();
        (0..120).for_each(|second| append_and_trim(&store, second, &[1000; 12]));
        store.flush_writes().unwrap();
        let (initial_bytes, mut batch) = (disk.measure_files(), WriteBatch::default());
        batch.delete_range(Table::History, &build_key(1, 7, 2, &[]), &build_key(1, 7, 3, &[]));
        store.write_batch(&batch).unwrap();
        for minute in 2..12 {
            store.reclaim_segments(minute * 60_000).unwrap();
            if has_restart && minute == 3 {
                store.flush_writes().unwrap();
                store = disk.open_store().unwrap();
            }
        }
        assert!(
            disk.measure_files() <= initial_bytes - 120 * 2000,
            "{} of {initial_bytes} bytes",
            disk.measure_files()
        );
        assert_eq!(list_history(&*store.take_snapshot()).len(), 120 * 11);
    }
}

#[test]
fn rewrites_stay_within_the_reserve_while_a_snapshot_retains_their_sources() {
    let mut disk = Disk::new(1, 64 << 10);
    let store = disk.open_store().unwrap();
    (0..300).for_each(|second| append_and_trim(&store, second, &[1000; 4]));
    store.flush_writes().unwrap();
    let (snapshot, initial_bytes, mut batch) =
        (store.take_snapshot(), disk.measure_files(), WriteBatch::default());
    batch.delete_range(Table::History, &build_key(1, 0, 2, &[]), &build_key(1, 0, 3, &[]));
    store.write_batch(&batch).unwrap();
    (5..30).for_each(|minute| _ = store.reclaim_segments(minute * 60_000).unwrap());
    assert!(
        disk.measure_files() <= initial_bytes + store.get_reserve_bytes(),
        "{} bytes",
        disk.measure_files()
    );
    drop(snapshot);
    while store.reclaim_segments(30 * 60_000).unwrap() {}
    assert!(disk.measure_files() <= initial_bytes * 4 / 5, "{} bytes", disk.measure_files());
}

/// Returns a store with 12 databases of equal size, of which one has just been deleted.
fn open_store_with_deletion(disk: &mut Disk) -> SegmentedStore {
    let (store, mut batch) = (disk.open_store().unwrap(), WriteBatch::default());
    (0..120).for_each(|second| append_and_trim(&store, second, &[1000; 12]));
    batch.delete_range(Table::History, &build_key(1, 7, 2, &[]), &build_key(1, 7, 3, &[]));
    store
        .write_batch(&batch)
        .and_then(|()| store.flush_writes())
        .and_then(|()| store.maintain_tail())
        .unwrap();
    store
}

/// Sets the capacity of `files`, and reports the resulting free space to their budget.
fn limit_capacity(files: &MemoryFileSystem, capacity_bytes: Option<u64>) {
    files.set_capacity_bytes(capacity_bytes);
    let free_bytes = capacity_bytes.unwrap_or(u64::MAX).saturating_sub(files.get_used_bytes());
    files.get_budget().set_space(DiskSpace::new(free_bytes, 1 << 20));
}

fn reclaim_with_capacity(store: &SegmentedStore, files: &MemoryFileSystem, capacity_bytes: u64) {
    for _ in 0..files.list_files().unwrap().len() {
        limit_capacity(files, Some(capacity_bytes));
        while store.reclaim_segments(120_000).unwrap() {}
    }
}

#[test]
fn rewrites_use_only_the_free_space() {
    let mut disk = Disk::new(1, 256 << 10);
    let store = open_store_with_deletion(&mut disk);
    let initial_bytes = disk.measure_files();
    reclaim_with_capacity(&store, &disk.files, initial_bytes + (30 << 10));
    assert_eq!(store.get_statistics().rewritten_bytes, 0);

    reclaim_with_capacity(&store, &disk.files, initial_bytes + (300 << 10));
    assert!(disk.measure_files() <= initial_bytes - 120 * 2000, "{} bytes", disk.measure_files());
    assert_eq!(list_history(&*store.take_snapshot()).len(), 120 * 11);
}

#[test]
fn deletion_is_deallocated_on_a_disk_without_space_for_a_rewrite() {
    let mut disk = Disk::new(1, 256 << 10);
    let store = open_store_with_deletion(&mut disk);
    let count_nonzero_bytes = |files: &MemoryFileSystem| {
        let names = files.list_files().unwrap();
        let content = names.iter().flat_map(|name| files.open_file(name).unwrap().read_content().unwrap());
        content.filter(|&byte| byte != 0).count()
    };
    let (initial_bytes, records) = (count_nonzero_bytes(&disk.files), list_history(&*store.take_snapshot()));
    reclaim_with_capacity(&store, &disk.files, disk.measure_files());
    let freed_bytes = initial_bytes - count_nonzero_bytes(&disk.files);
    assert!(freed_bytes >= 119 * 2000, "freed_bytes is {freed_bytes}");
    assert_eq!(reopen_and_read(&mut disk), Ok(records));
}

#[test]
fn deallocation_frees_the_blocks_of_a_real_file() {
    let directory = tempfile::tempdir().unwrap();
    let file = OsFileSystem::open(directory.path()).unwrap().create_file("file").unwrap();
    file.write_range(0, &vec![1; 1_000_000]).and_then(|()| file.sync_data()).unwrap();
    file.deallocate_range(100_000..900_000);
    let content = file.read_content().unwrap();
    assert!(
        [&content[..100_000], &content[900_000..]].concat() == vec![1; 200_000],
        "other bytes have changed"
    );
    let allocated_bytes = directory.path().join("file").metadata().unwrap().blocks() * 512;
    assert!(allocated_bytes < 300_000, "allocated_bytes is {allocated_bytes}");
}

/// Shows journal/bugs/open/snapshot-retains-deleted-records.md.
#[test]
#[should_panic(expected = "the snapshot of another shard retains")]
fn deleted_database_leaves_the_disk_during_the_snapshot_of_another_shard() {
    let mut disk = Disk::new(1, 256 << 10);
    let store = open_store_with_deletion(&mut disk);
    let (initial_bytes, _snapshot) = (disk.measure_files(), store.take_shard_snapshot(ShardId(2)));
    while store.reclaim_segments(120_000).unwrap() {}
    assert!(
        disk.measure_files() < initial_bytes,
        "the snapshot of another shard retains the deleted records"
    );
}

#[test]
fn deleted_database_is_reported_as_pinned_until_the_snapshot_of_another_shard_ends() {
    let mut disk = Disk::new(1, 256 << 10);
    let store = open_store_with_deletion(&mut disk);
    let (initial_bytes, snapshot) = (disk.measure_files(), store.take_shard_snapshot(ShardId(2)));
    while store.reclaim_segments(120_000).unwrap() {}
    assert!(store.get_statistics().pinned_bytes >= 120 * 2000);
    drop(snapshot);
    while store.reclaim_segments(120_000).unwrap() {}
    assert_eq!(store.get_statistics().pinned_bytes, 0);
    assert!(disk.measure_files() < initial_bytes);
}

#[test]
fn copies_count_against_the_reserve_until_their_sources_are_removed() {
    let mut disk = Disk::new(1, 256 << 10);
    let store = open_store_with_deletion(&mut disk);
    let (snapshot, initial_bytes) = (store.take_snapshot(), disk.measure_files());
    store.reclaim_segments(120_000).unwrap();
    let copied_bytes = disk.measure_files() - initial_bytes;
    assert!(copied_bytes > 0);
    assert_eq!(store.get_unused_reserve_bytes(), store.get_reserve_bytes() - copied_bytes);
    drop(snapshot);
    while store.reclaim_segments(120_000).unwrap() {}
    assert_eq!(store.get_unused_reserve_bytes(), store.get_reserve_bytes());
}

#[test]
fn snapshot_does_not_stop_the_rewrites_of_later_segments() {
    let mut disk = Disk::new(1, 256 << 10);
    let store = open_store_with_deletion(&mut disk);
    let snapshot = store.take_snapshot();
    while store.reclaim_segments(120_000).unwrap() {}
    let initial_bytes = disk.measure_files();
    (120..520).for_each(|second| append_and_trim(&store, second, &[1000, 1, 1, 1]));
    let growth_bytes = disk.measure_files() - initial_bytes;
    assert!(growth_bytes < 2 * 400 * 2000, "growth_bytes is {growth_bytes}");
    assert_eq!(list_history(&*snapshot).len(), 120 * 11);
}

#[test]
fn small_segments_are_merged() {
    let mut disk = Disk::new(1, 1 << 20);
    disk.options.max_small_segment_count = 40;
    let store = disk.open_store().unwrap();
    for second in 0..300 {
        append_and_trim(&store, second, &[1000]);
        store.flush_writes().unwrap();
        assert!(disk.files.list_files().unwrap().len() < 55);
    }
    assert_eq!(list_history(&*store.take_snapshot()).len(), 300);
}

/// Returns a disk with some indexed segments and a last one that is not indexed, and its records.
fn build_sealed_disk(seed: u64) -> (Disk, Records) {
    let mut disk = Disk::new(seed, 1 << 20);
    let store = disk.open_store().unwrap();
    for index in 0..3 {
        let mut batch = WriteBatch::default();
        batch.put_key(Table::History, &build_key(1, 1, 2, &[index]), &[7; 30]);
        store
            .maintain_tail()
            .and_then(|()| store.write_batch(&batch))
            .and_then(|()| store.flush_writes())
            .unwrap();
    }
    (disk, list_history(&*store.take_snapshot()))
}

fn reopen_and_read(disk: &mut Disk) -> Result<Records, StorageError> {
    let snapshot = disk.open_store()?.take_snapshot();
    scan_records(&*snapshot, Table::History, &[], &END_KEY).map_err(ReadError::into_storage_error)
}

#[test]
fn damage_is_reported_as_corruption() {
    for (index, is_removed) in [(0, true), (0, false), (2, true), (2, false)] {
        let (mut disk, _) = build_sealed_disk(1);
        let name = &disk.files.list_files().unwrap()[index];
        match is_removed {
            true => disk.files.remove_file(name).unwrap(),
            false => disk.files.open_file(name).unwrap().set_size_bytes(10).unwrap(),
        }
        let result = reopen_and_read(&mut disk);
        assert!(
            matches!(result, Err(StorageError::Corruption(_))),
            "{name}, is_removed {is_removed}: {result:?}"
        );
    }
    let mut detected_count = 0;
    for seed in 0..300 {
        let (mut disk, expected) = build_sealed_disk(seed);
        disk.files.flip_random_bit().unwrap();
        match reopen_and_read(&mut disk) {
            Err(StorageError::Corruption(_)) => detected_count += 1,
            // The directory of an indexed segment is read only for a rewrite.
            result => assert_eq!(result, Ok(expected), "seed {seed}"),
        }
    }
    assert!(detected_count > 100, "detected_count is {detected_count}");
}

#[test]
fn newer_segment_format_is_not_corruption() {
    let (mut disk, _) = build_sealed_disk(1);
    let names = disk.files.list_files().unwrap();
    let file = disk.files.open_file(&names[2]).unwrap();
    let mut content = file.read_content().unwrap();
    let (directory_offset, footer_offset) = (34, content.len() - 16);
    content[directory_offset] = 9;
    let checksum = xxhash_rust::xxh3::xxh3_64(&content[directory_offset..footer_offset]);
    content[footer_offset + 8..].copy_from_slice(&checksum.to_le_bytes());
    file.write_range(0, &content).unwrap();
    let message = format!("history segment {} has format version 9, expected 1", names[2]);
    assert_eq!(reopen_and_read(&mut disk), Err(StorageError::UnsupportedFormat(message)));
    assert_eq!(disk.files.list_files().unwrap(), names);
}

#[test]
fn trims_are_indexed_across_more_extents_than_one_scan_passes() {
    let mut disk = Disk::new(1, 8 << 10);
    let store = disk.open_store().unwrap();
    (0..220).for_each(|second| append_and_trim(&store, second, &[200, 3, 1000, 150]));
    assert_eq!(list_history(&*store.take_snapshot()).len(), 200 + 3 + 220 + 150);
}
