//! Runs random operations on both state stores, and compares every read with a model.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{
    Direction, MemoryStore, MemoryStoreOptions, ReadError, ReadMode, StateStore, StoreSnapshot, Table,
    WriteBatch, WriteOperation,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

type Key = Vec<u8>;
type Model = BTreeMap<(Table, Key), Vec<u8>>;

#[derive(Debug, Clone)]
enum Step {
    Write(WriteBatch),
    Flush,
    Restart,
    TakeSnapshot,
    /// Reads `start` and scans `start..end`, in the current state and in an earlier snapshot.
    Read {
        snapshot: Index,
        table: Table,
        start: Key,
        end: Key,
        limit: usize,
    },
}

fn generate_key() -> impl Strategy<Value = Key> {
    vec(select(&[0, 1, 127, 255][..]), 0..4)
}

fn generate_step() -> impl Strategy<Value = Step> {
    let operation = (select(&Table::ALL[..]), 0..20, generate_key(), generate_key(), 0..1000usize);
    let batch = vec(operation, 0..40).prop_map(|operations| {
        let mut batch = WriteBatch::default();
        for (table, kind, first, second, repeat_count) in operations {
            match kind {
                0 => batch.delete_range(table, &first, &second),
                1..5 => batch.delete_key(table, &first),
                _ => batch.put_key(table, &first, &second.repeat(repeat_count)),
            }
        }
        batch
    });
    let read = (any::<Index>(), select(&Table::ALL[..]), generate_key(), generate_key(), 1..40usize)
        .prop_map(|(snapshot, table, start, end, limit)| Step::Read { snapshot, table, start, end, limit });
    prop_oneof![
        10 => batch.prop_map(Step::Write),
        2 => Just(Step::Flush),
        1 => Just(Step::Restart),
        2 => Just(Step::TakeSnapshot),
        30 => read,
    ]
}

fn apply_batch(model: &mut Model, batch: &WriteBatch) {
    for (table, operation) in batch.iter_operations() {
        match operation {
            WriteOperation::Put(key, value) => drop(model.insert((table, key.into()), value.into())),
            WriteOperation::Delete(key) => drop(model.remove(&(table, key.into()))),
            WriteOperation::DeleteRange(start, end) => {
                model.retain(|(owner, key), _| *owner != table || !(start..end).contains(&&key[..]));
            }
        }
    }
}

fn verify_reads(
    snapshot: &dyn StoreSnapshot,
    model: &Model,
    table: Table,
    start: &Key,
    end: &Key,
    limit: usize,
) {
    for mode in [ReadMode::CachedOnly, ReadMode::Blocking] {
        let may_miss = |error: &ReadError| mode == ReadMode::CachedOnly && *error == ReadError::NotCached;
        match snapshot.get_value(table, start, mode) {
            Ok(value) => assert_eq!(value.as_deref(), model.get(&(table, start.clone())).map(Vec::as_slice)),
            Err(error) => assert!(may_miss(&error), "unexpected error {error}"),
        }
        for direction in [Direction::Forward, Direction::Reverse] {
            let mut expected: Vec<_> = (model.iter())
                .filter(|((owner, key), _)| *owner == table && (start..end).contains(&key))
                .map(|((_, key), value)| (key.clone(), value.clone()))
                .collect();
            if direction == Direction::Reverse {
                expected.reverse();
            }
            expected.truncate(limit);
            let mut visited = Vec::new();
            let result = snapshot.scan_range(table, start, end, direction, mode, &mut |key, value| {
                visited.push((key.to_vec(), value.to_vec()));
                if visited.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
            match result {
                Ok(()) => assert_eq!(visited, expected),
                Err(error) => assert!(may_miss(&error) && expected.starts_with(&visited), "error {error}"),
            }
        }
    }
}

fn run_steps<S: StateStore>(steps: &[Step], mut store: S, restart_store: impl Fn(S) -> S) {
    let mut model = Model::new();
    // The state after each write since the last flush. A store may flush on its own.
    let mut versions = vec![Model::new()];
    let mut snapshots: Vec<(Arc<dyn StoreSnapshot>, Model)> = Vec::new();
    for step in steps {
        match step {
            Step::Write(batch) => {
                store.write_batch(batch).unwrap();
                apply_batch(&mut model, batch);
                versions.push(model.clone());
            }
            Step::Flush | Step::Restart => {
                store.flush_writes().unwrap();
                versions = vec![model.clone()];
                if matches!(step, Step::Restart) {
                    snapshots.clear();
                    store = restart_store(store);
                }
            }
            Step::TakeSnapshot => snapshots.push((store.take_snapshot(), model.clone())),
            Step::Read { snapshot, table, start, end, limit } => {
                verify_reads(&*store.take_snapshot(), &model, *table, start, end, *limit);
                if !snapshots.is_empty() {
                    let (snapshot, model) = snapshot.get(&snapshots);
                    verify_reads(&**snapshot, model, *table, start, end, *limit);
                }
                let durable = store.get_durable_value(*table, start).unwrap().map(Vec::from);
                assert!(
                    versions.iter().any(|version| version.get(&(*table, start.clone())) == durable.as_ref())
                );
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, max_shrink_time: 20_000, ..ProptestConfig::default() })]

    #[test]
    fn both_stores_match_the_model(steps in vec(generate_step(), 1..300), seed: u64) {
        let options = MemoryStoreOptions { seed, not_cached_probability: 0.1, ..Default::default() };
        let restart_store = |store: MemoryStore| MemoryStore::from_image(store.take_image(), options.clone());
        run_steps(&steps, MemoryStore::with_options(options.clone()), restart_store);

        let directory = tempfile::tempdir().unwrap();
        let open_store = || RocksStore::open(directory.path(), RocksOptions::default()).unwrap();
        run_steps(&steps, open_store(), |store| {
            drop(store);
            open_store()
        });
    }
}
