//! The production driver and fetcher against modelled shards, with overlapping drivers, duplicates, lagging replicas, old
//! snapshots and losses of commits. `KUROSHIO_PARTITION_SEEDS=COUNT` sets the number of random schedules.

mod cluster;
mod shards;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kuroshio_partitions::{CheckpointConfig, CheckpointMetrics};
use kuroshio_proto::{BaseError, BaseFetch, BasePage, BaseResult, Key, KeyRange, RangeRead};
use rand::Rng;

use crate::cluster::{Cluster, State};
use crate::shards::{OwnerState, get_partition_index};

const VALUE_BYTES: usize = 97;
/// A record with its prefix has 100 bytes, and the control row and the name have less than one together.
const MAX_PARTITION_BYTES: u64 = 700;
const SAFETY_DELAY: Duration = Duration::from_millis(10);
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(60);

fn create_cluster(seed: u64) -> Cluster {
    let (max_partition_bytes, safety_delay) = (MAX_PARTITION_BYTES, SAFETY_DELAY);
    Cluster::new(
        seed,
        CheckpointConfig {
            max_partition_bytes,
            page_bytes: 150,
            concurrent_partition_count: 3,
            safety_delay,
        },
    )
}

fn build_key(number: u8) -> Key {
    Key::copy_from_slice(&[1, number])
}

fn set_records(state: &mut State, numbers: impl IntoIterator<Item = u8>) {
    for number in numbers {
        let value = Bytes::copy_from_slice(&state.random.random::<[u8; VALUE_BYTES]>());
        state.write_record(build_key(number), Some(value));
    }
}

fn is_dropped(state: &State) -> bool {
    state.get_owner().status.frozen_id.is_none()
}

/// Completes the current checkpoint, or else a new one.
fn run_checkpoint(cluster: &mut Cluster) -> CheckpointMetrics {
    if is_dropped(&cluster.lock_state()) {
        cluster.lock_state().freeze_buffer();
    }
    let (driver, _task) = cluster.start_driver();
    assert!(cluster.run_until(CHECKPOINT_TIMEOUT, is_dropped), "{:?}", driver.list_stalled_checkpoints());
    cluster.run_for(Duration::from_millis(100));
    driver.get_metrics()
}

/// Returns a fetch of the key `number` and of the range after it, unless the map of `owner` has no partition for it.
fn build_fetch(owner: &OwnerState, number: u8, has_range: bool) -> Option<BaseFetch> {
    let (key, status) = (build_key(number), &owner.status);
    let partition = status.map.partitions[status.map.find_partition_index(&key)?].clone();
    let range = KeyRange { start: key.clone(), end: partition.range.end.clone() };
    Some(BaseFetch {
        id: number.into(),
        partition,
        base_id: status.base_id,
        frozen_id: status.frozen_id,
        keys: vec![key],
        ranges: Vec::from_iter(has_range.then_some(RangeRead {
            range,
            limit: 5,
            reverse: false,
            count_only: false,
        })),
        timeout_ms: 250,
    })
}

/// Requires that the buffers of `owner` over the `records` of the base in `range` are the expected state.
fn check_merged_records(
    owner: &OwnerState,
    range: &KeyRange,
    records: impl IntoIterator<Item = (Key, Bytes)>,
) {
    let mut merged = BTreeMap::from_iter(records.into_iter().map(|(key, value)| (key, Some(value))));
    merged.extend(owner.frozen.clone().into_iter().chain(owner.active.clone()));
    let actual = merged.into_iter().filter_map(|(key, value)| Some((key, value?)));
    let select_range = |(key, _): &(Key, Bytes)| range.contains_key(key);
    let expected = owner.expected.clone().into_iter().filter(select_range);
    assert!(
        actual.filter(select_range).eq(expected),
        "exact base: a read of {range:?} differs from its snapshot"
    );
}

fn get_point_range(key: &Key) -> KeyRange {
    KeyRange { start: key.clone(), end: key.get_successor() }
}

fn check_page(owner: &OwnerState, fetch: &BaseFetch, BasePage { values, ranges }: BasePage) {
    assert_eq!((values.len(), ranges.len()), (fetch.keys.len(), fetch.ranges.len()));
    for (key, value) in fetch.keys.iter().zip(values) {
        check_merged_records(owner, &get_point_range(key), value.map(|value| (key.clone(), value)));
    }
    for (read, page) in fetch.ranges.iter().zip(ranges) {
        let end = page.remainder.map_or(read.range.end.clone(), |remainder| remainder.start);
        check_merged_records(owner, &KeyRange { end, ..read.range.clone() }, page.records);
    }
}

/// The keys, the failure if there is one, and the index of the snapshot, of each ended fetch.
type FetchResults = Rc<RefCell<Vec<(u64, Option<BaseError>, usize)>>>;

/// Reads the keys `numbers` in the snapshot at `snapshot_index`, and checks each accepted page.
fn start_reads(cluster: &Cluster, snapshot_index: usize, numbers: &[u8], results: &FetchResults) {
    let owner = cluster.lock_state().owner_states[snapshot_index].clone();
    let mut fetches = BTreeMap::new();
    for &number in numbers {
        match build_fetch(&owner, number, number % 3 == 0) {
            Some(fetch) => drop(fetches.insert(fetch.id, fetch)),
            None => check_merged_records(&owner, &get_point_range(&build_key(number)), []),
        }
    }
    let results = results.clone();
    cluster.start_fetches(fetches.values().cloned().collect(), move |id, result: BaseResult| {
        let error = result.map(|page| check_page(&owner, &fetches[&id], page)).err();
        results.borrow_mut().push((id, error, snapshot_index));
    });
}

/// Reads the keys `numbers` in the current state, and returns the failures within `duration`. All reads must end by then.
fn read_keys(
    cluster: &mut Cluster,
    numbers: impl IntoIterator<Item = u8>,
    duration_ms: u64,
) -> Vec<(u64, BaseError)> {
    let (numbers, results) = (Vec::from_iter(numbers), FetchResults::default());
    let snapshot_index = cluster.lock_state().owner_states.len() - 1;
    let owner = cluster.lock_state().get_owner().clone();
    start_reads(cluster, snapshot_index, &numbers, &results);
    cluster.run_for(Duration::from_millis(duration_ms));
    let fetch_count = numbers.iter().filter_map(|&number| build_fetch(&owner, number, false)).count();
    assert_eq!(results.borrow().len(), fetch_count, "each fetch has one result in {duration_ms} ms");
    results.take().into_iter().filter_map(|(id, error, _)| Some((id, error?))).collect()
}

/// Returns the numbers of accepted reads, of refused reads, and of deleted partitions.
fn run_schedule(seed: u64) -> [usize; 3] {
    const KEY_COUNT: u8 = 24;
    let (mut cluster, has_losses) = (create_cluster(seed), seed % 2 == 1);
    let (mut drivers, results) = (Vec::new(), FetchResults::default());
    cluster.lock_state().fault_probability = [0.0, 0.02, 0.1][seed as usize % 3];
    for step_index in 0..1500 {
        let mut state = cluster.lock_state();
        let (number, state_count) = (state.random.random_range(0..KEY_COUNT), state.owner_states.len());
        let max_age = [1, 5, 100][state.random.random_range(0..3)];
        let recent_index = state_count.saturating_sub(state.random.random_range(1..=max_age));
        match state.random.random_range(0..1000) {
            // The database grows and shrinks in turns.
            0..100 if step_index / 400 % 2 == 0 => set_records(&mut state, [number]),
            0..100 => (number..number + 3).for_each(|number| state.write_record(build_key(number), None)),
            100..140 => {
                if is_dropped(&state) {
                    state.freeze_buffer();
                }
                drop(state);
                drivers.insert(0, cluster.start_driver());
                drivers.truncate(3);
                continue;
            }
            140 if has_losses => {
                let earlier = state.owner_states[recent_index].clone();
                state.owner_states.push(earlier);
            }
            141..144 if has_losses && !state.partitions.is_empty() => {
                let (partition_count, age) = (state.partitions.len(), state.random.random_range(2..5));
                let states = &mut state.partitions[usize::from(number) % partition_count].states;
                states.push(states[states.len().saturating_sub(age)].clone());
            }
            200..500 => {
                drop(state);
                start_reads(&cluster, recent_index, &[number, number + 1, number + 2], &results);
                continue;
            }
            _ => {}
        }
        drop(state);
        cluster.run_for(Duration::from_millis(2));
        let state = cluster.lock_state();
        for (id, error, snapshot_index) in results.borrow().iter().rev().take(3) {
            let is_current = *snapshot_index + 1 == state.owner_states.len();
            assert!(
                has_losses || !is_current || *error != Some(BaseError::Mismatch),
                "a current read of {id} is refused"
            );
        }
    }
    if !has_losses {
        cluster.lock_state().fault_probability = 0.0;
        cluster.run_for(Duration::from_secs(1));
        (0..2).for_each(|_| _ = run_checkpoint(&mut cluster));
        assert_eq!(read_keys(&mut cluster, 0..KEY_COUNT, 10), []);
        let state = cluster.lock_state();
        let partitions = Vec::from_iter(state.partitions.iter().filter(|partition| !partition.is_deleted));
        assert_eq!(partitions.len(), state.get_owner().status.map.partitions.len(), "no orphan remains");
        let states = partitions.iter().map(|partition| partition.states.last().unwrap());
        assert!(states.clone().all(|state| state.measure_rows() <= MAX_PARTITION_BYTES));
        assert_eq!(states.map(|state| state.0.len() - 2).sum::<usize>(), state.get_owner().expected.len());
    }
    let refused_count = results.borrow().iter().filter(|(_, error, _)| error.is_some()).count();
    let deleted_count =
        cluster.lock_state().partitions.iter().filter(|partition| partition.is_deleted).count();
    [results.borrow().len() - refused_count, refused_count, deleted_count]
}

#[test]
fn accepted_reads_equal_their_snapshots_in_random_schedules() {
    let seed_count = std::env::var("KUROSHIO_PARTITION_SEEDS").map_or(200, |count| count.parse().unwrap());
    let mut totals = [0; 3];
    for seed in 0..seed_count {
        let counts =
            std::panic::catch_unwind(|| run_schedule(seed)).unwrap_or_else(|_| panic!("seed {seed} fails"));
        totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
    }
    println!("accepted reads, refused reads and deleted partitions: {totals:?}");
    assert!(totals.iter().all(|&total| total as u64 > seed_count), "{totals:?}");
}

/// Returns a cluster whose base has the even keys below `2 * record_count`.
fn create_converted_cluster(record_count: u8) -> Cluster {
    let mut cluster = create_cluster(0);
    set_records(&mut cluster.lock_state(), (0..record_count).map(|index| 2 * index));
    run_checkpoint(&mut cluster);
    cluster
}

fn count_partitions(cluster: &Cluster) -> usize {
    cluster.lock_state().get_owner().status.map.partitions.len()
}

#[test]
fn appended_keys_are_never_copied_and_consumed_partitions_are_deleted() {
    let mut cluster = create_cluster(0);
    for first in (0..100).step_by(5) {
        let mut state = cluster.lock_state();
        set_records(&mut state, first..first + 5);
        (0..first.saturating_sub(10)).for_each(|number| state.write_record(build_key(number), None));
        drop(state);
        let metrics = run_checkpoint(&mut cluster);
        assert_eq!((metrics.flushed_bytes, metrics.copied_bytes), (500, 0));
        assert!(count_partitions(&cluster) <= 4);
        assert_eq!(read_keys(&mut cluster, 0..100, 10), []);
    }
}

#[test]
fn split_waits_for_the_catalog_while_checkpoints_continue() {
    let mut cluster = create_converted_cluster(5);
    cluster.lock_state().is_catalog_available = false;
    set_records(&mut cluster.lock_state(), [1, 3, 5, 7]);
    run_checkpoint(&mut cluster);
    assert_eq!(count_partitions(&cluster), 1);
    cluster.lock_state().is_catalog_available = true;
    assert_eq!(run_checkpoint(&mut cluster).copied_bytes, 600);
    assert_eq!(count_partitions(&cluster), 3);
    assert_eq!(read_keys(&mut cluster, 0..10, 10), []);
}

#[test]
fn flush_repeats_the_commits_that_a_partition_loses_before_the_drop() {
    // The flush takes three bundles. The partition loses the latest one, in the middle of the flush or after it.
    for bundle_count in 2..=3 {
        let mut cluster = create_converted_cluster(5);
        cluster.config.max_partition_bytes = u64::MAX;
        let state_count = cluster.lock_state().partitions[0].states.len();
        set_records(&mut cluster.lock_state(), [0, 2, 4, 6, 8]);
        cluster.lock_state().freeze_buffer();
        let _driver = cluster.start_driver();
        assert!(cluster.run_until(CHECKPOINT_TIMEOUT, |state| state.partitions[0].states.len()
            == state_count + bundle_count));
        cluster.lock_state().partitions[0].states.pop();
        assert!(cluster.run_until(CHECKPOINT_TIMEOUT, is_dropped));
        assert_eq!(read_keys(&mut cluster, 0..10, 10), []);
    }
}

#[test]
fn partition_that_has_lost_a_dropped_checkpoint_is_refused_and_reported() {
    let mut cluster = create_converted_cluster(6);
    let earlier = cluster.lock_state().partitions[0].states.last().unwrap().clone();
    set_records(&mut cluster.lock_state(), [2]);
    run_checkpoint(&mut cluster);
    cluster.lock_state().partitions[0].states.push(earlier);
    assert_eq!(read_keys(&mut cluster, [2, 10], 10), [(2, BaseError::Mismatch)]);

    cluster.lock_state().freeze_buffer();
    let (driver, _task) = cluster.start_driver();
    assert!(!cluster.run_until(CHECKPOINT_TIMEOUT, is_dropped));
    assert_eq!(driver.list_stalled_checkpoints().len(), 1);
}

#[test]
fn follower_answers_a_batch_of_fetches_for_a_silent_leader() {
    let mut cluster = create_converted_cluster(5);
    cluster.lock_state().is_unanswered = |request| !request.prefers_follower;
    assert_eq!(read_keys(&mut cluster, [1, 2, 4, 8], 11), []);
    let metrics = cluster.fetcher.get_metrics();
    assert_eq!((metrics.fetch_count, metrics.request_count, metrics.hedge_count), (4, 1, 1));
}

#[test]
fn silent_shard_fails_only_its_range_and_at_once_after_one_timeout() {
    let mut cluster = create_converted_cluster(6);
    cluster.lock_state().is_unanswered = |request| get_partition_index(request.route) == 0;
    for duration_ms in [250, 3, 3] {
        let failures = read_keys(&mut cluster, [2, 10], duration_ms);
        assert!(matches!(failures[..], [(2, BaseError::Unavailable(_))]), "{failures:?}");
    }
    cluster.lock_state().is_unanswered = |_| false;
    cluster.run_for(Duration::from_millis(1100));
    assert_eq!(read_keys(&mut cluster, [2, 10], 3), []);
}
