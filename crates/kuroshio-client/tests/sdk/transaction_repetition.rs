//! When `transact` repeats a run, and that every call ends.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kuroshio_client::*;
use kuroshio_proto::{Operation, OperationResult, Response};
use parking_lot::Mutex;
use tokio::sync::mpsc::unbounded_channel;

use crate::mock_database::{MockDatabase, get_counter};
use crate::mock_gateway::MockCluster;

struct Fixture {
    _cluster: MockCluster,
    model: Arc<Mutex<MockDatabase>>,
    database: Database,
}

impl Fixture {
    /// `intercept` gets each operation before the model does, and may answer it.
    async fn start(
        configure: impl FnOnce(&mut ClientConfig),
        mut intercept: impl FnMut(&Operation, &mut MockDatabase) -> Option<OperationResult> + Send + 'static,
    ) -> Self {
        let (mut cluster, model) = (MockCluster::start(1, None), Arc::<Mutex<MockDatabase>>::default());
        let served_model = model.clone();
        cluster.answer_attempts(move |attempt| {
            let model = &mut served_model.lock();
            let result = intercept(&attempt.operation, model);
            attempt.send_result(result.unwrap_or_else(|| model.apply_operation(&attempt.operation)))
        });
        let database = cluster.connect_client(configure).await.get_database("game");
        Self { _cluster: cluster, model, database }
    }

    async fn start_with_limit(max_run_count: u32) -> Self {
        Self::start(|config| config.max_transaction_run_count = max_run_count, |_, _| None).await
    }

    /// Commits as another client does.
    fn apply_bundle(&self, bundle: BundleBuilder) {
        self.model.lock().apply_bundle(&bundle.into());
    }

    async fn cache_keys(&self, keys: &[Key]) {
        self.database.read(ReadRequest { keys: keys.to_vec(), ..ReadRequest::default() }).await.unwrap();
    }

    /// Reads the counter and replaces it, or deletes it if `value` is `None`.
    async fn replace_counter(&self, value: Option<Value>) -> Result<(), TransactionError<RequestError>> {
        let call = self.database.transact(async |transaction| {
            transaction.get_value(key!["counter"]).await?;
            match value.clone() {
                Some(value) => transaction.set_value(key!["counter"], value),
                None => transaction.delete_key(key!["counter"]),
            }
            Ok(())
        });
        call.await.map(drop)
    }
}

async fn increment_counter(transaction: &mut Transaction) -> Result<(), RequestError> {
    let counter = get_counter(transaction.get_value(key!["counter"]).await?);
    transaction.set_value(key!["counter"], counter + 1);
    Ok(())
}

fn build_overdraft(amount: i64) -> CounterOperation {
    CounterOperation::Add(-amount, Bounds { min: Some(0), ..Bounds::default() })
}

#[tokio::test]
async fn run_that_loops_on_the_writes_of_an_earlier_run_of_its_batch_is_discarded() {
    let fixture = Fixture::start_with_limit(20).await;
    fixture.apply_bundle(BundleBuilder::new().set_value(key!["follower"], 1));
    fixture.cache_keys(&[key!["counter"], key!["follower"], key!["follows", 1]]).await;
    fixture
        .apply_bundle(BundleBuilder::new().set_value(key!["follower"], 2).set_value(key!["follows", 2], 1));
    let mut read_count = 0;
    let (first, second, third) = futures::join!(
        fixture.database.transact(increment_counter),
        fixture.database.transact(async |transaction| {
            increment_counter(transaction).await?;
            let follower = get_counter(transaction.get_value(key!["follower"]).await?);
            transaction.set_value(key!["follows", follower as u32], 3 - follower);
            Ok::<_, RequestError>(())
        }),
        fixture.database.transact(async |transaction| {
            increment_counter(transaction).await?;
            let mut player = 1;
            while let Some(next) = transaction.get_value(key!["follows", player]).await? {
                (player, read_count) = (get_counter(Some(next)) as u32, read_count + 1);
                assert!(read_count < 1000, "the run follows a cycle that no committed state has");
            }
            Ok::<_, RequestError>(player)
        }),
    );
    assert!(first.is_ok() && second.is_ok());
    assert_eq!(third.unwrap().value, 1);
}

#[tokio::test]
async fn invalid_set_fails_its_call_although_a_later_call_overwrites_it() {
    let deep_document = Value::Json(format!("{}{}", "[".repeat(65), "]".repeat(65)).into());
    for invalid_value in [deep_document, Value::Json("{".into()), Value::String(vec![0xff].into())] {
        let fixture = Fixture::start_with_limit(1).await;
        fixture.cache_keys(&[key!["counter"]]).await;
        let values = [Value::Int(1), invalid_value, Value::Int(3)];
        let results = join_all(values.map(|value| fixture.replace_counter(Some(value)))).await;
        assert!(
            matches!(
                results[..],
                [Ok(()), Err(TransactionError::NotCommitted(NotCommitted::Invalid(_))), Ok(())]
            ),
            "{results:?}"
        );
    }
}

#[tokio::test]
async fn conflicts_of_a_run_whose_counter_update_is_expected_to_fail_are_counted() {
    let fixture = Fixture::start_with_limit(5).await;
    fixture.cache_keys(&[key!["gold"]]).await;
    let mut run_count = 0;
    let call = fixture.database.transact(async |transaction| {
        transaction.get_value(key!["price"]).await?;
        transaction.update_counter(key!["gold"], build_overdraft(1), None);
        run_count += 1;
        if run_count < 100 {
            fixture.apply_bundle(BundleBuilder::new().add_to_counter(key!["price"], 1));
        }
        Ok::<_, RequestError>(())
    });
    assert_eq!(call.await, Err(TransactionError::TooManyConflicts(5)));
    assert_eq!(run_count, 5);
}

#[tokio::test]
async fn counter_update_that_fails_leaves_the_view_of_the_run_unchanged() {
    let fixture = Fixture::start_with_limit(1).await;
    fixture.apply_bundle(BundleBuilder::new().set_value(key!["counter"], 10));
    let mut values = Vec::new();
    let call = fixture.database.transact(async |transaction| {
        transaction.update_counter(key!["counter"], build_overdraft(100), None);
        transaction.add_to_counter(key!["counter"], i64::MAX);
        transaction.add_to_counter(key!["counter"], 1);
        transaction.update_counter(key!["absent"], build_overdraft(1), None);
        transaction.get_values(&[key!["counter"], key!["absent"]]).await.map(|read| values.extend(read))
    });
    assert!(matches!(call.await, Err(TransactionError::NotCommitted(NotCommitted::Rejected(_)))));
    assert_eq!(values, [Some(Value::Int(11)), None]);
}

#[tokio::test]
async fn commit_of_the_same_client_fails_no_call_with_a_limit_of_one_run() {
    for (uses_list, cache_bytes, later_read_count) in
        [(true, 1 << 20, 0), (false, 0, 0), (false, 1 << 20, 300)]
    {
        let configure = |config: &mut ClientConfig| {
            (config.max_transaction_run_count, config.transaction_cache_bytes) = (1, cache_bytes)
        };
        let (fixture, mut has_written) = (Fixture::start(configure, |_, _| None).await, false);
        let call = fixture.database.transact(async |transaction| {
            match uses_list {
                true => drop(transaction.list_values(KeyRange::from_prefix(&key![]), 10, false).await?),
                false => drop(transaction.get_value(key!["counter"]).await?),
            }
            if !std::mem::replace(&mut has_written, true) {
                fixture.database.transact(increment_counter).await.unwrap();
            }
            for _ in 0..later_read_count {
                transaction.get_value(key!["other"]).await?;
            }
            transaction.set_value(key!["result"], 1);
            Ok::<_, RequestError>(())
        });
        call.await.unwrap();
    }
}

#[tokio::test]
async fn call_whose_every_run_reads_another_key_ends_beside_the_writes_of_its_client() {
    let (fixture, mut other_calls) = (Fixture::start_with_limit(1).await, Vec::new());
    let call = fixture.database.transact(async |transaction| {
        let (database, prefix) = (fixture.database.clone(), key![other_calls.len() as u32]);
        transaction.list_values(KeyRange::from_prefix(&prefix), 1, false).await?;
        let mut other_call = Some(tokio::spawn(async move {
            let push_value = async move |other: &mut Transaction| {
                other.push_value(prefix.clone(), 1);
                Ok::<_, ()>(())
            };
            database.transact(push_value).await.unwrap();
        }));
        // An exclusive turn blocks the third.
        if let Some(other_call) = other_call.take_if(|_| other_calls.len() < 2) {
            other_call.await.unwrap();
        }
        other_calls.push(other_call);
        transaction.set_value(key!["result"], 1);
        Ok::<_, RequestError>(())
    });
    call.await.unwrap();
    assert!(other_calls.len() >= 3);
    other_calls.pop().flatten().unwrap().await.unwrap();
}

#[tokio::test]
async fn call_ends_although_each_batch_that_it_joins_has_a_failed_check_of_another_call() {
    let (sender, mut purchase_signals) = unbounded_channel();
    let mut commit_count = 0;
    let change_price = move |operation: &Operation, model: &mut MockDatabase| {
        commit_count += u32::from(matches!(operation, Operation::Commit { .. }));
        if matches!(operation, Operation::Commit { .. }) && commit_count < 100 {
            model.apply_bundle(&BundleBuilder::new().add_to_counter(key!["price"], 1).into());
            let _ = sender.send(());
        }
        None
    };
    let fixture = Fixture::start(|config| config.max_transaction_run_count = 2, change_price).await;
    fixture.cache_keys(&[key!["counter"], key!["price"]]).await;
    let buy_item = async |transaction: &mut Transaction| {
        transaction.get_value(key!["price"]).await?;
        increment_counter(transaction).await
    };
    let signals = futures::stream::poll_fn(|context| purchase_signals.poll_recv(context));
    let purchases = futures::StreamExt::for_each_concurrent(signals, None, async |()| {
        drop(fixture.database.transact(buy_item).await)
    });
    let mut run_count = 0;
    let call = fixture.database.transact(async |transaction| {
        run_count += 1;
        increment_counter(transaction).await
    });
    tokio::select! {
        biased;
        _ = futures::future::join(fixture.database.transact(buy_item), purchases) => unreachable!("the signals never end"),
        result = call => drop(result.unwrap()),
    }
    assert!(run_count <= 20, "{run_count} runs");
}

#[tokio::test]
async fn waiting_call_fails_in_an_outage_without_waiting_for_the_turns_of_all_earlier_calls() {
    let mut cluster = MockCluster::start(1, None);
    let database = cluster
        .connect_client(|config| config.total_timeout = Duration::from_millis(100))
        .await
        .get_database("game");
    cluster.answer_attempts(|attempt| {
        if matches!(&attempt.operation, Operation::Read(request) if request.keys == [key!["counter"]]) {
            attempt.send_result(MockDatabase::default().apply_operation(&attempt.operation));
        }
    });
    while database.get_entry(key!["counter"]).await.is_err() {}
    let (database, run_count) = (&database, &Cell::new(0));
    let start_call = |index| {
        // The first runs conflict without a request. Each later one holds its turn until its read fails.
        let mut key = key!["counter"];
        database.transact(async move |transaction| {
            run_count.set(run_count.get() + 1);
            transaction.get_value(std::mem::replace(&mut key, key![index])).await?;
            transaction.set_value(key!["counter"], 1);
            Ok::<_, RequestError>(())
        })
    };
    assert!(join_all((0..100).map(start_call)).await.iter().all(Result::is_err));
    assert!(run_count.get() < 150, "{} runs", run_count.get());
}

#[tokio::test]
async fn refusal_of_growth_does_not_fail_a_deletion_in_the_same_bundle() {
    let is_large = |mutation: &Mutation| matches!(mutation, Mutation::Set { value: Value::Bytes(_), .. });
    let refuse_growth = move |operation: &Operation, _: &mut MockDatabase| match operation {
        Operation::Commit { bundle, .. } if bundle.mutations.iter().any(is_large) => {
            Some(Err(Unknown::new(UnknownReason::RequestIdQuotaExceeded, "from the mock").into()))
        }
        Operation::Cancel(_) => {
            let rejection = kuroshio_checker::Model::default().build_rejection(2, RejectionReason::Cancelled);
            Some(Ok(Response::Outcome(Outcome::NotCommitted(rejection))))
        }
        _ => None,
    };
    let fixture = Fixture::start(|_| {}, refuse_growth).await;
    fixture.cache_keys(&[key!["counter"]]).await;
    let values = [Some(Value::Int(1)), None, Some(vec![0; 1000].into())];
    let results = join_all(values.map(|value| fixture.replace_counter(value))).await;
    assert!(matches!(results[..], [Ok(()), Ok(()), Err(TransactionError::Unknown { .. })]), "{results:?}");
    assert_eq!(fixture.database.get_entry(key!["counter"]).await, Ok(None));
}

#[tokio::test]
async fn validation_in_several_parts_notices_a_purge_that_the_feed_does_not_show_yet() {
    let mut read_count = 0;
    // The first two reads fill the cache, and the next two validate it.
    let purge_keys = move |operation: &Operation, model: &mut MockDatabase| {
        read_count += u32::from(matches!(operation, Operation::Read(_)));
        if read_count == 4 && matches!(operation, Operation::Read(_)) {
            model.apply_bundle(&BundleBuilder::new().purge_range(KeyRange::from_prefix(&key![])).into());
        }
        None
    };
    let fixture = Fixture::start(|_| {}, purge_keys).await;
    let keys = Vec::from_iter((0..=1000).map(|index| key![index]));
    fixture.apply_bundle(BundleBuilder::new().set_value(key![0], 1));
    fixture.cache_keys(&keys[..1000]).await;
    fixture.cache_keys(&keys[1000..]).await;
    fixture.apply_bundle(BundleBuilder::new().set_value(key![1000], 1));
    let output = fixture.database.transact(async |transaction| transaction.get_values(&keys).await).await;
    assert_eq!(output.unwrap().value.iter().flatten().count(), 0);
}

#[tokio::test]
async fn reads_of_more_bytes_than_one_result_holds_are_divided() {
    let refusal_count = Arc::new(Mutex::new(0));
    let counted_refusals = refusal_count.clone();
    let limit_result = move |operation: &Operation, _: &mut MockDatabase| match operation {
        Operation::Read(request)
            if request.keys.len() * limits::MAX_VALUE_BYTES > limits::MAX_READ_RESULT_BYTES =>
        {
            *counted_refusals.lock() += 1;
            Some(Err(InvalidRequest::new_too_large("divide the read").into()))
        }
        _ => None,
    };
    let fixture = Fixture::start(|_| {}, limit_result).await;
    let (keys, value) = (Vec::from_iter((0..330).map(|index| key![index])), Value::from(vec![0; 260_000]));
    keys.iter()
        .for_each(|key| fixture.apply_bundle(BundleBuilder::new().set_value(key.clone(), value.clone())));
    let call = fixture.database.transact(async |transaction| {
        let value_count = transaction.get_values(&keys).await?.iter().flatten().count();
        // After a read of another snapshot, the validation reads all values again.
        fixture.apply_bundle(BundleBuilder::new().add_to_counter(key!["other"], 1));
        transaction.get_value(key!["absent"]).await.map(|_| value_count)
    });
    assert_eq!((call.await.unwrap().value, *refusal_count.lock()), (keys.len(), 1));
}
