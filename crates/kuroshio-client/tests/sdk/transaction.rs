//! The round trips and the results of `transact`.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use kuroshio_client::*;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::mock_database::{MockDatabase, get_counter};
use crate::mock_gateway::MockCluster;

type TestResult<T> = Result<T, TransactionError<&'static str>>;

struct Fixture {
    cluster: MockCluster,
    model: Arc<Mutex<MockDatabase>>,
    client: Client,
    database: Database,
}

impl Fixture {
    async fn start(configure: impl FnOnce(&mut ClientConfig)) -> Self {
        let mut cluster = MockCluster::start(1, None);
        let model = Arc::new(Mutex::new(MockDatabase::default()));
        let served_model = model.clone();
        cluster.answer_attempts(move |attempt| {
            attempt.send_result(served_model.lock().apply_operation(&attempt.operation))
        });
        let client = cluster.connect_client(configure).await;
        Self { database: client.get_database("game"), cluster, model, client }
    }

    /// Writes as another client does.
    fn set_value(&self, key: Key, value: i64) {
        self.model.lock().apply_bundle(&BundleBuilder::new().set_value(key, value).into());
    }

    /// Returns the result of a transaction and its number of round trips.
    async fn count_trips<T>(
        &self,
        function: impl AsyncFnMut(&mut Transaction) -> Result<T, &'static str>,
    ) -> (TestResult<T>, u64) {
        let attempt_count = self.client.get_metrics().attempt_count;
        let result = self.database.transact(function).await.map(|output| output.value);
        (result, self.client.get_metrics().attempt_count - attempt_count)
    }
}

async fn read_gold(transaction: &mut Transaction) -> Result<i64, &'static str> {
    transaction.get_value(key!["gold"]).await.map(get_counter).map_err(|_| "the read failed")
}

async fn spend_gold(transaction: &mut Transaction) -> Result<i64, &'static str> {
    let gold = read_gold(transaction).await? - 100;
    if gold < 0 {
        return Err("too little gold");
    }
    transaction.set_value(key!["gold"], gold);
    Ok(gold)
}

#[tokio::test]
async fn key_of_an_erased_failed_check_is_read_again() {
    let fixture = Fixture::start(|_| {}).await;
    fixture.set_value(key!["gold"], 1000);
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(900), 2));
    fixture.set_value(key!["gold"], 500);
    fixture.model.lock().erases_failed_checks = true;
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(400), 3));
}

#[tokio::test]
async fn cold_and_stale_transactions_cost_two_trips_and_a_warm_one_costs_one() {
    let fixture = Fixture::start(|_| {}).await;
    fixture.set_value(key!["gold"], 1000);
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(900), 2));
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(800), 1));
    fixture.set_value(key!["gold"], 500);
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(400), 2));
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(300), 1));
}

#[tokio::test]
async fn run_without_writes_never_returns_a_stale_value() {
    let fixture = Fixture::start(|_| {}).await;
    assert_eq!(fixture.count_trips(read_gold).await, (Ok(0), 1));
    assert_eq!(fixture.count_trips(read_gold).await, (Ok(0), 1));
    fixture.set_value(key!["gold"], 5);
    assert_eq!(fixture.count_trips(read_gold).await, (Ok(5), 1));
    assert_eq!(fixture.count_trips(async |_| Ok(())).await, (Ok(()), 0));
}

#[tokio::test]
async fn error_is_returned_only_from_current_values() {
    let fixture = Fixture::start(|_| {}).await;
    let aborted = Err(TransactionError::Aborted("too little gold"));
    assert_eq!(fixture.count_trips(spend_gold).await, (aborted.clone(), 1));
    fixture.set_value(key!["gold"], 200);
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(100), 2));
    // The rejection confirms the value from which the second run fails.
    fixture.set_value(key!["gold"], 0);
    assert_eq!(fixture.count_trips(spend_gold).await, (aborted, 1));
}

#[tokio::test]
async fn invalid_bundle_from_a_stale_value_runs_again() {
    let fixture = Fixture::start(|_| {}).await;
    let write_padding = async |transaction: &mut Transaction| {
        let length = read_gold(transaction).await?;
        transaction.set_value(key!["padding"], vec![0; length as usize]);
        Ok(length)
    };
    fixture.set_value(key!["gold"], limits::MAX_VALUE_BYTES as i64 + 1);
    let (result, _) = fixture.count_trips(write_padding).await;
    assert!(matches!(result, Err(TransactionError::NotCommitted(NotCommitted::Invalid(_)))), "{result:?}");
    fixture.set_value(key!["gold"], 10);
    assert_eq!(fixture.count_trips(write_padding).await, (Ok(10), 2));
}

#[tokio::test]
async fn reads_from_different_snapshots_are_validated() {
    let fixture = Fixture::start(|_| {}).await;
    let (result, _) = fixture
        .count_trips(async |transaction| {
            let gold = read_gold(transaction).await?;
            if gold == 0 {
                fixture.set_value(key!["gold"], 1);
                fixture.set_value(key!["silver"], 1);
            }
            Ok((gold, get_counter(transaction.get_value(key!["silver"]).await.unwrap())))
        })
        .await;
    assert_eq!(result, Ok((1, 1)));
}

#[tokio::test]
async fn insertion_into_a_read_range_is_a_conflict() {
    // With a write: list, rejection, list, commit. Without: list, get, validation, list.
    for has_write in [true, false] {
        let fixture = Fixture::start(|_| {}).await;
        let result = fixture.count_trips(async |transaction| {
            let members =
                transaction.list_values(KeyRange::from_prefix(&key!["guild"]), 10, false).await.unwrap();
            if members.is_empty() {
                fixture.set_value(key!["guild", 1], 0);
            }
            if has_write {
                transaction.set_value(key!["size"], members.len() as i64);
            } else {
                read_gold(transaction).await?;
            }
            Ok(members.len())
        });
        assert_eq!(result.await, (Ok(1), 4), "has_write {has_write}");
    }
}

#[tokio::test]
async fn unknown_outcome_is_not_run_again() {
    let fixture = Fixture::start(|_| {}).await;
    fixture.set_value(key!["gold"], 1000);
    fixture.model.lock().commit_refusal = Some(UnknownReason::RequestIdExpired);
    let (result, trip_count) = fixture.count_trips(spend_gold).await;
    assert!(
        matches!(result, Err(TransactionError::Unknown { .. })) && trip_count == 2,
        "{result:?}, {trip_count}"
    );
    assert_eq!(fixture.count_trips(read_gold).await, (Ok(900), 1));
}

#[tokio::test]
async fn refused_commit_of_a_stale_run_is_repeated_only_if_no_copy_can_commit() {
    for (reason, is_stale, expected) in [
        (UnknownReason::RequestIdQuotaExceeded, true, Err(TransactionError::Aborted("too little gold"))),
        (UnknownReason::PermissionDenied, true, Err(TransactionError::Aborted("too little gold"))),
        (UnknownReason::RequestIdQuotaExceeded, false, Ok(900)),
        (UnknownReason::PermissionDenied, false, Ok(900)),
    ] {
        let fixture = Fixture::start(|_| {}).await;
        fixture.set_value(key!["gold"], 1000);
        assert_eq!(fixture.count_trips(read_gold).await.0, Ok(1000));
        if is_stale {
            fixture.set_value(key!["gold"], 0);
        }
        fixture.model.lock().commit_refusal = Some(reason);
        assert_eq!(fixture.count_trips(spend_gold).await.0, expected);
    }
}

#[tokio::test]
async fn rate_limited_commit_of_a_stale_run_is_repeated_after_an_unsettled_attempt() {
    let fixture = Fixture::start(|config| config.total_timeout = std::time::Duration::from_secs(5)).await;
    fixture.set_value(key!["gold"], 1000);
    assert_eq!(fixture.count_trips(read_gold).await.0, Ok(1000));
    fixture.set_value(key!["gold"], 0);
    fixture.model.lock().next_commit_refusal = Some(UnknownReason::Unavailable);
    fixture.model.lock().commit_refusal = Some(UnknownReason::RateLimited);
    assert_eq!(fixture.count_trips(spend_gold).await.0, Err(TransactionError::Aborted("too little gold")));
}

#[tokio::test]
async fn ignored_read_error_prevents_the_commit() {
    let fixture = Fixture::start(|_| {}).await;
    let (result, trip_count) = fixture
        .count_trips(async |transaction| {
            let _ = transaction.get_value(key![vec![1; limits::MAX_KEY_BYTES]]).await;
            transaction.set_value(key!["gold"], 1);
            Ok(())
        })
        .await;
    assert!(matches!(result, Err(TransactionError::Read(_))) && trip_count == 0, "{result:?}, {trip_count}");
}

#[tokio::test]
async fn runs_are_bounded() {
    let fixture = Fixture::start(|config| config.max_transaction_run_count = 3).await;
    fixture.set_value(key!["gold"], 1000);
    let result = fixture.count_trips(async |transaction| {
        spend_gold(transaction).await.inspect(|_| fixture.set_value(key!["gold"], 1000))
    });
    assert_eq!(result.await, (Err(TransactionError::TooManyConflicts(3)), 4));
}

#[tokio::test]
async fn cache_is_bounded_and_separates_databases() {
    let fixture = Fixture::start(|config| config.transaction_cache_bytes = 0).await;
    fixture.set_value(key!["gold"], 1000);
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(900), 2));
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(800), 2));

    let mut fixture = Fixture::start(|_| {}).await;
    fixture.set_value(key!["gold"], 1000);
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(900), 2));
    fixture.database = fixture.client.get_database("other");
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(800), 2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn concurrent_transactions_lose_no_update() {
    let fixture = Fixture::start(|_| {}).await;
    fixture.set_value(key!["gold"], 100 * 100);
    let mut tasks = Vec::new();
    for _ in 0..4 {
        let client = fixture.cluster.connect_client(|config| config.max_transaction_run_count = 1000).await;
        tasks.push(tokio::spawn(async move {
            let (database, mut balances) = (client.get_database("game"), Vec::new());
            while let Ok(output) = database.transact(async |transaction| spend_gold(transaction).await).await
            {
                balances.push(output.value / 100);
            }
            balances
        }));
    }
    let mut balances: Vec<_> = join_all(tasks).await.into_iter().flat_map(Result::unwrap).collect();
    balances.sort_unstable();
    assert_eq!(balances, Vec::from_iter(0..100));
}

/// Each read inside a run must equal the same read on a model to which the run's writes were applied.
#[tokio::test]
async fn reads_see_the_writes_of_their_run() {
    let fixture = Fixture::start(|_| {}).await;
    fixture.model.lock().max_page_length = Some(3);
    let mut expected = MockDatabase::default();
    let list_expected = |model: &MockDatabase, range: &KeyRange| -> Vec<_> {
        model.list_entries(range).into_iter().map(|entry| (entry.key, entry.value)).collect()
    };
    for seed in 0..300 {
        let mut run_count = 0;
        let function = async |transaction: &mut Transaction| {
            run_count += 1;
            let mut random = StdRng::seed_from_u64(seed);
            for _ in 0..10 {
                let (index, amount) = (random.random_range(0..12), random.random_range(1..100));
                let range = KeyRange { start: key![index], end: key![index + random.random_range(1..8)] };
                let (key, mut bundle) = (key![index], BundleBuilder::new());
                match random.random_range(0..12) {
                    0..4 => {
                        transaction.set_value(key.clone(), amount);
                        bundle = bundle.set_value(key, amount);
                    }
                    4..6 => {
                        transaction.add_to_counter(key.clone(), amount);
                        bundle = bundle.add_to_counter(key, amount);
                    }
                    6 => {
                        transaction.delete_key(key.clone());
                        bundle = bundle.delete_key(key);
                    }
                    7 => {
                        transaction.delete_range(range.clone());
                        bundle = bundle.delete_range(range);
                    }
                    8..10 => {
                        let values =
                            list_expected(&expected, &KeyRange { end: key.get_successor(), ..range });
                        let expected_value = values.first().map(|(_, value)| value.clone());
                        let value = transaction.get_value(key).await.unwrap();
                        assert_eq!(value, expected_value, "seed {seed}");
                    }
                    _ => {
                        let (limit, reverse) = (random.random_range(0..8), random.random());
                        let mut values = list_expected(&expected, &range);
                        if reverse {
                            values.reverse();
                        }
                        values.truncate(limit);
                        assert_eq!(
                            transaction.list_values(range, limit, reverse).await.unwrap(),
                            values,
                            "seed {seed}"
                        );
                    }
                }
                expected.apply_bundle(&bundle.into());
            }
            Ok(())
        };
        assert_eq!(fixture.count_trips(function).await.0, Ok(()), "seed {seed}");
        assert_eq!(run_count, 1, "seed {seed}");
        // A range deletion leaves cached keys stale that its run did not touch. This refreshes them.
        let keys: Vec<_> = (0..12).map(|index| key![index]).collect();
        fixture.database.transact(async |transaction| transaction.get_values(&keys).await).await.unwrap();
    }
}

#[tokio::test]
async fn counters_and_deletions_warm_the_cache() {
    let fixture = Fixture::start(|_| {}).await;
    fixture.set_value(key!["gold"], 1000);
    let add_gold = async |transaction: &mut Transaction| {
        transaction.add_to_counter(key!["gold"], 50);
        transaction.delete_key(key!["offer"]);
        Ok(())
    };
    assert_eq!(fixture.count_trips(add_gold).await, (Ok(()), 1));
    let result = fixture.count_trips(async |transaction| {
        assert_eq!(transaction.get_value(key!["offer"]).await, Ok(None));
        spend_gold(transaction).await
    });
    assert_eq!(result.await, (Ok(950), 1));
}

#[tokio::test]
async fn reads_and_commits_keep_the_cache_current() {
    let fixture = Fixture::start(|_| {}).await;
    let database = &fixture.database;
    let _ = database
        .commit(BundleBuilder::new().set_value(key!["gold"], 1).add_to_counter(key!["gold"], 999))
        .await;
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(900), 1));
    fixture.set_value(key!["gold"], 800);
    database.get_entry(key!["gold"]).await.unwrap();
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(700), 1));
    fixture.set_value(key!["gold"], 600);
    database.list_entries(KeyRange::from_prefix(&key![]), false).try_next().await.unwrap();
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(500), 1));
    fixture.set_value(key!["gold"], 400);
    let _ = database.commit(BundleBuilder::new().check_absent(key!["gold"])).await;
    assert_eq!(fixture.count_trips(spend_gold).await, (Ok(300), 1));
}

#[tokio::test]
async fn cache_holds_the_stored_value_of_a_key_that_a_bundle_sets_and_then_changes() {
    let fixture = Fixture::start(|_| {}).await;
    let (key, document) = (key!["active", 1], Value::Json(r#"{"b": 1, "a": 2}"#.into()));
    let set =
        |key: &Key, value: &Value| Mutation::Set { key: key.clone(), value: value.clone(), expiry: None };
    let pop = |prefix, into| Mutation::Pop { prefix, count: 1, min_count: 1, into };
    let operations = vec![PatchOperation { path: "/a".into(), action: PatchAction::Remove }];
    for later_mutations in [
        Vec::new(),
        vec![Mutation::Patch { key: key.clone(), operations }],
        vec![
            pop(key!["active"], None),
            set(&key!["queued", 1], &Value::Int(7)),
            pop(key!["queued"], Some(key!["active"])),
        ],
    ] {
        let mutations = [vec![set(&key, &document)], later_mutations].concat();
        let outcome = fixture.database.commit(Bundle { checks: Vec::new(), mutations }).await;
        assert!(matches!(outcome, CommitOutcome::Committed(_)), "{outcome:?}");
        let output =
            fixture.database.transact(async |transaction| transaction.get_value(key.clone()).await).await;
        let stored = fixture.model.lock().list_entries(&KeyRange::from_prefix(&key!["active"])).remove(0);
        assert_eq!(output.unwrap().value, Some(stored.value));
    }
}

#[tokio::test]
async fn listing_follows_pages_in_both_directions() {
    let fixture = Fixture::start(|_| {}).await;
    fixture.model.lock().max_page_length = Some(3);
    (0..10).for_each(|index| fixture.set_value(key!["item", index], index.into()));
    for reverse in [false, true] {
        let entries = fixture.database.list_entries(KeyRange::from_prefix(&key!["item"]), reverse);
        let values: Vec<_> =
            entries.map_ok(|entry| get_counter(Some(entry.value))).try_collect().await.unwrap();
        assert_eq!(values, Vec::from_iter((0..10).map(|index| if reverse { 9 - index } else { index })));
    }
}

#[tokio::test]
async fn counter_options_reach_the_reads_of_the_run_and_the_commit() {
    let fixture = Fixture::start(|_| {}).await;
    fixture.set_value(key!["gold"], 10);
    let result = fixture.count_trips(async |transaction| {
        let bounds = Bounds { min: Some(0), max: None, clamp: true };
        transaction.update_counter(key!["gold"], CounterOperation::Add(-100, bounds), None);
        let clamped_gold = read_gold(transaction).await?;
        transaction.add_to_counter(key!["gold"], 7);
        transaction.update_counter(key!["gold"], CounterOperation::Min(5), None);
        transaction.update_counter(key!["score"], CounterOperation::Max(-3), Some(Duration::from_secs(2)));
        Ok((clamped_gold, read_gold(transaction).await?))
    });
    assert_eq!(result.await, (Ok((0, 5)), 2));
    let entries = fixture.model.lock().list_entries(&KeyRange::from_prefix(&key![]));
    let stored: Vec<_> = entries.into_iter().map(|entry| (entry.value, entry.expires_at_ms)).collect();
    assert_eq!(stored, [(Value::Int(5), None), (Value::Int(-3), Some(2000))]);
}

#[tokio::test]
async fn error_for_too_many_reads_names_the_reads() {
    let fixture = Fixture::start(|_| {}).await;
    let (result, _) = fixture
        .count_trips(async |transaction| {
            transaction.get_values(&Vec::from_iter((0..101).map(|index| key![index]))).await.unwrap();
            transaction.delete_key(key![0]);
            Ok(())
        })
        .await;
    let message = result.unwrap_err().to_string();
    assert!(message.contains("has read 101 keys and range pages, expected at most 100"), "{message}");
}

#[tokio::test]
async fn read_refuses_the_fields_that_it_cannot_send() {
    let fixture = Fixture::start(|_| {}).await;
    for request in [
        ReadRequest { paging: kuroshio_proto::Paging::Disabled, ..Default::default() },
        ReadRequest { min_revision: 1, ..Default::default() },
    ] {
        assert!(matches!(fixture.database.read(request).await, Err(RequestError::Invalid(_))));
    }
}

fn list_slot_keys(indexes: std::ops::Range<u32>) -> Vec<Key> {
    indexes.map(|index| key!["slot", index]).collect()
}

#[tokio::test]
async fn chain_of_stale_keys_causes_one_conflict() {
    let fixture = Fixture::start(|config| config.max_transaction_run_count = 2).await;
    let keys = list_slot_keys(0..30);
    fixture.database.transact(async |transaction| transaction.get_values(&keys).await).await.unwrap();
    keys[..25].iter().for_each(|key| fixture.set_value(key.clone(), 1));
    let output = fixture.database.transact(async |transaction| {
        let mut index = 0;
        while transaction.get_value(keys[index].clone()).await?.is_some() {
            index += 1;
        }
        transaction.set_value(keys[index].clone(), 1);
        Ok::<_, RequestError>(index)
    });
    assert_eq!(output.await.unwrap().value, 25);
}

#[tokio::test]
async fn run_that_loops_on_stale_values_is_discarded() {
    let fixture = Fixture::start(|_| {}).await;
    let find_leader = async |transaction: &mut Transaction| {
        let mut player = 1;
        for _ in 0..100_000 {
            match get_counter(transaction.get_value(key!["follows", player]).await.unwrap()) {
                0 => return Ok(player),
                next_player => player = next_player as u32,
            }
        }
        panic!("the run follows a cycle that no committed state has");
    };
    fixture.set_value(key!["follows", 1], 2);
    fixture
        .database
        .transact(async |transaction| transaction.get_value(key!["follows", 1]).await)
        .await
        .unwrap();
    fixture.set_value(key!["follows", 1], 0);
    fixture.set_value(key!["follows", 2], 1);
    assert_eq!(fixture.count_trips(find_leader).await.0, Ok(1));
}

#[tokio::test]
async fn reads_beyond_one_request_are_validated_as_one_snapshot() {
    let mut cluster = MockCluster::start(1, None);
    let keys = list_slot_keys(0..1200);
    let (mut model, mut read_count) = (MockDatabase::default(), 0);
    // After each read, one unit moves between the two requests' keys. Later, only an unrelated key changes.
    cluster.answer_attempts(move |attempt| {
        attempt.send_result(model.apply_operation(&attempt.operation));
        read_count += 1;
        let bundle = match read_count {
            ..=5 => {
                BundleBuilder::new().add_to_counter(key!["slot", 0], -1).add_to_counter(key!["slot", 1199], 1)
            }
            _ => BundleBuilder::new().add_to_counter(key!["other"], 1),
        };
        model.apply_bundle(&bundle.into());
    });
    let database = cluster.connect_client(|_| {}).await.get_database("game");
    for _ in 0..2 {
        let output = database.transact(async |transaction| transaction.get_values(&keys).await).await;
        assert_eq!(output.unwrap().value.into_iter().map(get_counter).sum::<i64>(), 0);
    }
}

#[tokio::test]
async fn list_after_a_range_deletion_depends_only_on_nearby_keys() {
    for (reverse, deleted_indexes, expected_index) in [(false, 0..300, 300), (true, 700..1000, 699)] {
        let fixture = Fixture::start(|_| {}).await;
        list_slot_keys(0..1000).into_iter().for_each(|key| fixture.set_value(key, 1));
        let result = fixture.count_trips(async |transaction| {
            let [start, end] = [deleted_indexes.start, deleted_indexes.end].map(|index| key!["slot", index]);
            transaction.delete_range(KeyRange { start, end });
            let values =
                transaction.list_values(KeyRange::from_prefix(&key!["slot"]), 1, reverse).await.unwrap();
            fixture.set_value(key!["slot", 500], 2);
            Ok(values[0].0.clone())
        });
        assert_eq!(result.await.0, Ok(key!["slot", expected_index]));
    }
}

/// Keys 0 and 1000 are written at sequence number 1, after the first read, and both expire at sequence number 2.
#[tokio::test]
async fn validation_in_several_parts_notices_an_expiry_that_the_feed_does_not_show_yet() {
    use kuroshio_proto::{ChangesResponse, FeedPosition, Operation, ReadResponse, Response};
    let (mut cluster, mut sequences) = (MockCluster::start(1, None), [0, 1, 1, 2].into_iter());
    cluster.answer_attempts(move |attempt| {
        let Operation::Read(request) = &attempt.operation else {
            let event = FeedEvent {
                versionstamp: Versionstamp { sequence: 2, term: 1 },
                time_ms: 2,
                changes: Vec::new(),
            };
            return attempt.send_result(Ok(Response::Changes(ChangesResponse::new(1.into(), vec![event]))));
        };
        let (sequence, versionstamp) = (sequences.next().unwrap_or(2), Versionstamp { sequence: 1, term: 1 });
        let entry = Entry { key: key![0], value: Value::Int(1), versionstamp, expires_at_ms: Some(2) };
        let entries = request
            .keys
            .iter()
            .map(|key| (*key == entry.key && sequence == 1).then(|| entry.clone()))
            .collect();
        attempt.send_result(Ok(Response::Read(ReadResponse {
            sequence,
            time_ms: sequence,
            position: FeedPosition::from_event(Versionstamp { sequence, term: 1 }, sequence),
            entries,
            ranges: Vec::new(),
            ranks: Vec::new(),
        })));
    });
    let database = cluster.connect_client(|_| {}).await.get_database("game");
    let keys: Vec<_> = (0..=1000).map(|index| key![index]).collect();
    for keys in [&keys[1000..], &keys] {
        let output = database.transact(async |transaction| transaction.get_values(keys).await).await.unwrap();
        assert_eq!(output.value[0], None);
    }
}
