//! Live scans return exactly the unexpired rows, and pass a run of tombstones or expired rows once.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{
    Direction, LiveScan, MemoryStore, MemoryStoreOptions, ReadError, ReadMode, ScanEnd, ScanLimits,
    StateStore, StoreSnapshot, Table, WriteBatch,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};

const NO_DEADLINE_MS: u64 = u64::MAX;

/// Sets the deadline of the rows of `keys`, or deletes them.
fn write_rows(store: &dyn StateStore, keys: impl IntoIterator<Item = u32>, deadline_ms: Option<u64>) {
    let mut batch = WriteBatch::default();
    for key in keys {
        match deadline_ms {
            Some(deadline_ms) => batch.put_key(Table::Data, &key.to_be_bytes(), &deadline_ms.to_be_bytes()),
            None => batch.delete_key(Table::Data, &key.to_be_bytes()),
        }
    }
    store.write_batch(&batch).unwrap();
}

#[derive(Debug, Clone)]
struct Scan {
    range: Range<u32>,
    direction: Direction,
    mode: ReadMode,
    time_ms: u64,
    limit: usize,
}

impl Scan {
    fn for_first_row(direction: Direction) -> Self {
        Self { range: 0..u32::MAX, direction, mode: ReadMode::Blocking, time_ms: 10, limit: 1 }
    }

    fn list_keys(&self, snapshot: &dyn StoreSnapshot) -> Result<(Vec<u32>, ScanEnd), ReadError> {
        let scan = LiveScan {
            start: &self.range.start.to_be_bytes(),
            end: &self.range.end.to_be_bytes(),
            direction: self.direction,
            mode: self.mode,
            time_ms: self.time_ms,
            get_deadline_ms: |value| Some(u64::from_be_bytes(value.try_into().unwrap())),
            slice_count: 1,
            passed_row_count: &Cell::new(0),
        };
        let mut keys = Vec::new();
        let end = snapshot.scan_live_rows(scan, &mut |key, _| {
            keys.push(u32::from_be_bytes(key.try_into().unwrap()));
            if keys.len() < self.limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok((keys, end))
    }

    /// Returns the keys, and the number of stored entries that RocksDB's iterators passed.
    fn measure_scan(&self, store: &RocksStore) -> (Result<Vec<u32>, ReadError>, u64) {
        set_perf_stats(PerfStatsLevel::EnableCount);
        let mut context = PerfContext::default();
        context.reset();
        let keys = self.list_keys(&*store.take_snapshot()).map(|(keys, _)| keys);
        let metrics = [PerfMetric::InternalDeleteSkippedCount, PerfMetric::InternalKeySkippedCount];
        (keys, metrics.map(|metric| context.metric(metric)).iter().sum())
    }
}

#[test]
fn head_of_a_queue_is_found_without_passing_its_tombstones_again() {
    for direction in [Direction::Forward, Direction::Reverse] {
        let directory = tempfile::tempdir().unwrap();
        let store = RocksStore::open(&directory, RocksOptions::default()).unwrap();
        let get_key = |index: u32| if direction == Direction::Forward { index } else { 1_000_000 - index };
        let scan = Scan::for_first_row(direction);
        let cached_scan = Scan { mode: ReadMode::CachedOnly, ..scan.clone() };
        for head_index in (500..=50_000).step_by(500) {
            write_rows(&store, (head_index - 500..=head_index).map(get_key), Some(NO_DEADLINE_MS));
            write_rows(&store, (head_index - 500..head_index).map(get_key), None);
            let head = Ok(vec![get_key(head_index)]);
            for (scan, expected, max_entry_count) in [
                (&cached_scan, Err(ReadError::NotCached), 400),
                (&scan, head.clone(), 2000),
                (&cached_scan, head, 200),
            ] {
                let (keys, entry_count) = scan.measure_scan(&store);
                assert_eq!(keys, expected);
                assert!(
                    (1..=max_entry_count).contains(&entry_count),
                    "{scan:?} passed {entry_count} entries"
                );
            }
        }
    }
}

#[test]
fn expired_rows_are_passed_once_in_slices() {
    let directory = tempfile::tempdir().unwrap();
    let store = RocksStore::open(&directory, RocksOptions::default()).unwrap();
    write_rows(&store, 0..100_000, Some(10));
    write_rows(&store, [100_000], Some(11));
    let scan = Scan::for_first_row(Direction::Forward);
    let (results, entry_counts): (Vec<_>, Vec<_>) = (0..20).map(|_| scan.measure_scan(&store)).unzip();
    assert_eq!((&results[0], &results[6]), (&Ok(vec![]), &Ok(vec![100_000])));
    assert!(entry_counts.iter().all(|count| *count < 17_000), "{entry_counts:?}");
    assert!(entry_counts.iter().sum::<u64>() < 105_000, "{entry_counts:?}");
    assert_eq!(Scan { time_ms: 9, ..scan }.measure_scan(&store).0, Ok(vec![0]));
}

/// Writes runs of up to `max_run_count` keys, and scans current and old snapshots at any time.
fn compare_with_model(store: &dyn StateStore, max_run_count: u32, seed: u64) {
    let (mut random, key_count) = (StdRng::seed_from_u64(seed), max_run_count * 4);
    let mut model = BTreeMap::new();
    let mut snapshots = vec![(store.take_snapshot(), model.clone()); 4];
    for _ in 0..100 {
        let run_count = [1, 2, random.random_range(1..=max_run_count)][random.random_range(0..3)];
        let keys = (random.random_range(0..key_count)..key_count).take(run_count as usize);
        let deadline_ms = random.random_bool(0.6).then(|| random.random_range(0..6));
        write_rows(store, keys.clone(), deadline_ms);
        model.extend(keys.map(|key| (key, deadline_ms)));
        snapshots[random.random_range(0..4)] = (store.take_snapshot(), model.clone());
        for _ in 0..20 {
            let (snapshot, model) = &snapshots[random.random_range(0..4)];
            let start = random.random_range(0..key_count);
            let scan = Scan {
                range: start..random.random_range(start..=key_count),
                direction: [Direction::Forward, Direction::Reverse][random.random_range(0..2)],
                mode: [ReadMode::Blocking, ReadMode::CachedOnly][random.random_range(0..2)],
                time_ms: random.random_range(0..5),
                limit: [1, 5, usize::MAX][random.random_range(0..3)],
            };
            let rows =
                model.range(scan.range.clone()).filter(|(_, deadline_ms)| **deadline_ms > Some(scan.time_ms));
            let mut expected: Vec<u32> = rows.map(|(key, _)| *key).collect();
            if scan.direction == Direction::Reverse {
                expected.reverse();
            }
            expected.truncate(scan.limit);
            match scan.list_keys(&**snapshot) {
                Ok((keys, ScanEnd::Finished)) => assert_eq!(keys, expected, "seed {seed}, {scan:?}"),
                Ok((keys, ScanEnd::Interrupted(_))) => {
                    assert!(expected.starts_with(&keys), "seed {seed}, {scan:?}")
                }
                Err(error) => assert_eq!((error, scan.mode), (ReadError::NotCached, ReadMode::CachedOnly)),
            }
        }
    }
}

#[test]
fn live_scans_of_both_stores_match_the_model() {
    for seed in 0..200 {
        let scan_limits =
            ScanLimits { run_row_count: seed as usize % 3, slice_row_count: 1 + seed as usize % 7 };
        let options = MemoryStoreOptions {
            seed,
            not_cached_probability: 0.02,
            tombstone_run_probability: 0.1,
            scan_limits,
        };
        compare_with_model(&MemoryStore::with_options(options), 30, seed);
    }
    for seed in 0..5 {
        let directory = tempfile::tempdir().unwrap();
        compare_with_model(&RocksStore::open(&directory, RocksOptions::default()).unwrap(), 500, seed);
    }
}
