//! Concurrent calls of `transact` on one client.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use futures::future::{self, join_all};
use kuroshio_client::*;
use kuroshio_proto::Operation;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Notify;

use crate::mock_database::{MockDatabase, get_counter};
use crate::mock_gateway::MockCluster;

const CALL_COUNT: i64 = 200;

struct Fixture {
    cluster: MockCluster,
    model: Arc<Mutex<MockDatabase>>,
    commit_count: Arc<AtomicUsize>,
    database: Database,
}

impl Fixture {
    /// `intercept_commit` gets the index of each commit before the model applies it.
    async fn start(
        max_run_count: u32,
        mut intercept_commit: impl FnMut(usize, &mut MockDatabase) + Send + 'static,
    ) -> Self {
        let mut cluster = MockCluster::start(1, None);
        let (model, commit_count) = <(Arc<Mutex<MockDatabase>>, Arc<AtomicUsize>)>::default();
        let (served_model, served_count) = (model.clone(), commit_count.clone());
        cluster.answer_attempts(move |attempt| {
            let mut model = served_model.lock();
            if let Operation::Commit { bundle, .. } = &attempt.operation {
                bundle.validate_limits().unwrap();
                intercept_commit(served_count.fetch_add(1, SeqCst), &mut model);
            }
            attempt.send_result(model.apply_operation(&attempt.operation))
        });
        let client = cluster.connect_client(|config| config.max_transaction_run_count = max_run_count).await;
        Self { database: client.get_database("game"), cluster, model, commit_count }
    }

    fn list_counters(&self, prefix: Key) -> Vec<i64> {
        let entries = self.model.lock().list_entries(&KeyRange::from_prefix(&prefix));
        entries.into_iter().map(|entry| get_counter(Some(entry.value))).collect()
    }

    /// Calls `function` concurrently with each index below `CALL_COUNT`.
    async fn run_calls<T>(
        &self,
        function: impl AsyncFn(&mut Transaction, i64) -> Result<T, i64>,
    ) -> Vec<Result<TransactionOutput<T>, TransactionError<i64>>> {
        // The mock has no latency, so only a warm cache lets all first runs end before the first commit does.
        let keys = (0..CALL_COUNT as u32).map(|index| key![index]).chain([key!["counter", 0]]).collect();
        self.database.read(ReadRequest { keys, ..ReadRequest::default() }).await.unwrap();
        let function = &function;
        let start_call =
            |index| self.database.transact(async move |transaction| function(transaction, index).await);
        join_all((0..CALL_COUNT).map(start_call)).await
    }
}

async fn increment_key(transaction: &mut Transaction, key: Key) -> i64 {
    let counter = get_counter(transaction.get_value(key.clone()).await.unwrap()) + 1;
    transaction.set_value(key, counter);
    counter
}

async fn increment_counter(transaction: &mut Transaction) -> i64 {
    increment_key(transaction, key!["counter", 0]).await
}

fn sort_values(results: &[Result<TransactionOutput<i64>, TransactionError<i64>>]) -> Vec<i64> {
    let mut values = Vec::from_iter(results.iter().flatten().map(|output| output.value));
    values.sort_unstable();
    values
}

#[tokio::test]
async fn calls_on_one_key_take_two_commits_and_get_their_own_results() {
    let fixture = Fixture::start(1, |_, _| {}).await;
    let results = fixture
        .run_calls(async |transaction, index| {
            // Without the removal of overwritten sets, these would fill 12 bundles.
            transaction.set_value(key!["document"], vec![0; 60_000]);
            transaction.add_to_counter(key!["own", index as u32], index);
            Ok(increment_counter(transaction).await)
        })
        .await;
    assert_eq!(sort_values(&results), Vec::from_iter(1..=CALL_COUNT));
    assert_eq!(
        (fixture.list_counters(key!["counter"]), fixture.commit_count.load(SeqCst)),
        (vec![CALL_COUNT], 2)
    );
    for (index, result) in (0..).zip(results) {
        let expected =
            [MutationResult::Empty, MutationResult::Value(Value::Int(index)), MutationResult::Empty];
        assert_eq!(result.unwrap().commit.unwrap().results, expected);
    }
}

#[tokio::test]
async fn calls_without_a_conflict_are_not_combined() {
    let fixture = Fixture::start(1, |_, _| {}).await;
    let results = fixture
        .run_calls(async |transaction, index| {
            transaction.get_value(key!["settings"]).await.unwrap();
            transaction.add_to_counter(key!["total"], 1);
            Ok(increment_key(transaction, key![index as u32]).await)
        })
        .await;
    assert_eq!((sort_values(&results), fixture.commit_count.load(SeqCst)), (vec![1; 200], 200));
}

#[tokio::test]
async fn batch_ends_at_the_limit_on_checks() {
    let fixture = Fixture::start(1, |_, _| {}).await;
    let results = fixture
        .run_calls(async |transaction, index| {
            increment_key(transaction, key![index as u32]).await;
            Ok(increment_counter(transaction).await)
        })
        .await;
    assert_eq!(
        (sort_values(&results), fixture.commit_count.load(SeqCst)),
        (Vec::from_iter(1..=CALL_COUNT), 4)
    );
}

#[tokio::test]
async fn errors_and_rejections_fail_no_other_call() {
    let fixture = Fixture::start(1, |_, _| {}).await;
    let results = fixture
        .run_calls(async |transaction, index| {
            let counter = increment_counter(transaction).await;
            let overdraft = CounterOperation::Add(-1, Bounds { min: Some(0), ..Bounds::default() });
            match index % 10 {
                1 => return Err(index),
                2 => transaction.update_counter(key!["gold", index as u32], overdraft, None),
                3 => transaction.set_value(key!["large"], vec![0; limits::MAX_VALUE_BYTES + 1]),
                _ => transaction.set_value(key!["large"], 0),
            }
            Ok(counter)
        })
        .await;
    assert_eq!(
        (sort_values(&results), fixture.list_counters(key!["counter"])),
        (Vec::from_iter(1..=140), vec![140])
    );
    for (index, result) in (0..).zip(results) {
        match (index % 10, result) {
            (1, Err(TransactionError::Aborted(error))) => assert_eq!(error, index),
            (2, Err(TransactionError::NotCommitted(NotCommitted::Rejected(rejection)))) => {
                assert_eq!(
                    (rejection.reason, rejection.mutation_index),
                    (RejectionReason::OutOfBounds, Some(1))
                )
            }
            (3, Err(TransactionError::NotCommitted(NotCommitted::Invalid(_)))) | (0 | 4.., Ok(_)) => {}
            (_, result) => panic!("call {index} has the result {result:?}"),
        }
    }
    // The first call, a rejected batch and a committed one, and the 20 overdrafts, of which 19 are concurrent.
    assert_eq!(fixture.commit_count.load(SeqCst), 23);
}

#[tokio::test]
async fn call_without_writes_does_not_fail_on_a_commit_of_its_own_client() {
    let fixture = Fixture::start(1, |_, _| {}).await;
    let mut has_written = false;
    let output = fixture.database.transact(async |transaction| {
        let counter = get_counter(transaction.get_value(key!["counter", 0]).await?);
        if !std::mem::replace(&mut has_written, true) {
            let increment =
                async |transaction: &mut Transaction| Ok::<_, ()>(increment_counter(transaction).await);
            fixture.database.transact(increment).await.unwrap();
        }
        // A second read request makes a validation necessary.
        transaction.get_value(key!["other"]).await.map(|_| counter)
    });
    assert_eq!(output.await.unwrap().value, 1);
}

#[tokio::test]
async fn error_never_follows_from_writes_that_did_not_commit() {
    let fixture = Fixture::start(2, |commit_index, model| {
        if commit_index == 1 {
            model.apply_bundle(&BundleBuilder::new().set_value(key!["counter", 0], -1000).into());
        }
    })
    .await;
    let results = fixture
        .run_calls(async |transaction, index| {
            Some(increment_counter(transaction).await).filter(|&counter| counter <= 50).ok_or(index)
        })
        .await;
    assert_eq!(sort_values(&results), Vec::from_iter((-999..=-801).chain([1])));
    assert_eq!(fixture.commit_count.load(SeqCst), 3);
}

#[tokio::test]
async fn unknown_outcome_of_a_batch_is_not_run_again() {
    let fixture = Fixture::start(20, |commit_index, model| {
        model.commit_refusal = (commit_index == 1).then_some(UnknownReason::RequestIdExpired);
    })
    .await;
    let results = fixture.run_calls(async |transaction, _| Ok(increment_counter(transaction).await)).await;
    let unknown_count =
        results.iter().filter(|result| matches!(result, Err(TransactionError::Unknown { .. }))).count();
    assert_eq!((unknown_count, fixture.list_counters(key!["counter"])), (199, vec![CALL_COUNT]));
}

#[tokio::test]
async fn dropped_and_stalled_calls_block_no_other_call() {
    let batch_signal = Arc::new(Notify::new());
    let sent_signal = batch_signal.clone();
    let fixture = Fixture::start(1, move |commit_index, _| {
        if commit_index == 1 {
            sent_signal.notify_one();
        }
    })
    .await;
    fixture.database.get_entry(key!["counter", 0]).await.unwrap();
    let turn_signal = Notify::new();
    let start_call = |stalled_run_count| {
        let (mut run_count, turn_signal) = (0, &turn_signal);
        Box::pin(fixture.database.transact(async move |transaction| {
            let counter = increment_counter(transaction).await;
            run_count += 1;
            if run_count == stalled_run_count {
                turn_signal.notify_one();
                future::pending::<()>().await;
            }
            Ok::<_, i64>(counter)
        }))
    };
    let mut calls = Vec::from_iter([0, 2, 0, 0, 2, 0].map(start_call));
    for call in &mut calls {
        assert!(futures::poll!(call).is_pending());
    }
    let [first, dropped_in_turn, dropped_in_flight, second, stalled, third] = calls.try_into().ok().unwrap();
    let interruptions = async {
        tokio::join!(
            async { drop(future::select(Box::pin(turn_signal.notified()), dropped_in_turn).await) },
            async { drop(future::select(Box::pin(batch_signal.notified()), dropped_in_flight).await) },
            stalled,
        )
    };
    tokio::select! {
        _ = interruptions => panic!("the stalled call has ended"),
        results = join_all([first, second, third]) => assert_eq!(sort_values(&results), [1, 3, 4]),
    }
    assert_eq!(fixture.list_counters(key!["counter"]), [4]);
}

#[tokio::test]
async fn lists_see_the_insertions_and_pushes_of_earlier_calls() {
    for uses_push in [false, true] {
        let fixture = Fixture::start(2, |_, _| {}).await;
        let results = fixture
            .run_calls(async |transaction, index| {
                let members =
                    transaction.list_values(KeyRange::from_prefix(&key!["guild"]), 100, false).await.unwrap();
                match members.len() {
                    30.. => return Err(index),
                    _ if uses_push => transaction.push_value(key!["guild"], index),
                    _ => transaction.set_value(key!["guild", index as u32], index),
                }
                Ok(members.len() as i64)
            })
            .await;
        assert_eq!(
            (sort_values(&results), fixture.list_counters(key!["guild"]).len()),
            (Vec::from_iter(0..30), 30)
        );
        assert!(results.iter().all(|result| matches!(result, Ok(_) | Err(TransactionError::Aborted(_)))));
    }
}

#[tokio::test]
async fn call_with_dependent_reads_and_no_writes_ends_beside_writers() {
    let fixture = Fixture::start(4, |_, _| {}).await;
    let writers = join_all((0..8).map(async |_| {
        loop {
            let call = fixture
                .database
                .transact(async |transaction| Ok::<_, ()>(increment_counter(transaction).await));
            call.await.unwrap();
        }
    }));
    let reader = fixture.database.transact(async |transaction| {
        let counter = get_counter(transaction.get_value(key!["counter", 0]).await?);
        for index in 0..10 {
            transaction.get_value(key!["item", counter as u32, index]).await?;
        }
        Ok::<_, RequestError>(())
    });
    tokio::select! {
        _ = writers => unreachable!("the writers never end"),
        result = reader => assert_eq!(result, Ok(TransactionOutput { value: (), commit: None })),
    }
}

/// Each call increments two of 12 counters. In a serial order, the values that the calls return for a counter count up from 1.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn overlapping_calls_of_two_clients_have_a_serial_order() {
    let fixture = Fixture::start(1000, |_, _| {}).await;
    let client = fixture.cluster.connect_client(|config| config.max_transaction_run_count = 1000).await;
    let databases = [fixture.database.clone(), client.get_database("game")];
    let tasks = (0..60).map(|seed| {
        let (database, mut random) = (databases[seed % 2].clone(), StdRng::seed_from_u64(seed as u64));
        tokio::spawn(async move {
            let mut calls = Vec::new();
            for _ in 0..10 {
                let first = random.random_range(0..12_u32);
                let second = (first + random.random_range(1..12)) % 12;
                let output = database.transact(async move |transaction| {
                    let first_value = increment_key(transaction, key!["counter", first]).await;
                    let second_value = increment_key(transaction, key!["counter", second]).await;
                    Ok::<_, ()>([(first, first_value), (second, second_value)])
                });
                calls.push(output.await.unwrap().value);
            }
            calls
        })
    });
    let mut calls = Vec::from_iter(join_all(tasks).await.into_iter().flat_map(Result::unwrap));
    let mut counters = BTreeMap::from_iter((0..12).map(|index| (index, 0)));
    while !calls.is_empty() {
        let next_index =
            calls.iter().position(|call| call.iter().all(|(index, value)| counters[index] + 1 == *value));
        counters.extend(calls.swap_remove(next_index.expect("no call follows from the state")));
    }
    assert_eq!(fixture.list_counters(key!["counter"]), Vec::from_iter(counters.into_values()));
}
