//! Retry, failover and the finality of outcomes.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use kuroshio_client::*;
use kuroshio_grpc::convert_to_status;
use kuroshio_proto::{Operation, Response};
use tokio::task::JoinHandle;
use tonic::Status;

use crate::mock_gateway::{MockCluster, NEVER, WAIT_TIMEOUT, build_commit, wait_until};

pub fn spawn_commit(client: &Client) -> JoinHandle<CommitOutcome> {
    let database = client.get_database("game");
    tokio::spawn(async move { database.commit(BundleBuilder::new().add_to_counter(key!["gold"], 100)).await })
}

#[track_caller]
fn get_unknown_reason(outcome: CommitOutcome) -> UnknownReason {
    match outcome {
        CommitOutcome::Unknown { cause, .. } => cause.reason,
        outcome => panic!("the outcome is {outcome:?}, expected Unknown"),
    }
}

#[tokio::test]
async fn calls_use_the_preferred_gateway_until_it_fails() {
    let mut cluster = MockCluster::start(4, None);
    let client = cluster.connect_client(|_| {}).await;
    let run_calls = async |cluster: &mut MockCluster| {
        let mut gateway_indexes = BTreeSet::new();
        for _ in 0..8 {
            let call = spawn_commit(&client);
            let attempt = cluster.receive_attempt().await;
            attempt.send_commit_with_preference(2);
            assert_eq!(call.await.unwrap(), CommitOutcome::Committed(build_commit(1)));
            gateway_indexes.insert(attempt.gateway_index);
        }
        gateway_indexes
    };
    run_calls(&mut cluster).await;
    assert_eq!(run_calls(&mut cluster).await, [2].into());
    cluster.kill_gateway(2);
    wait_until("the gateways are connected", async || client.get_metrics().connected_gateway_count == 3)
        .await;
    assert_eq!(run_calls(&mut cluster).await, [0, 1, 3].into());
}

#[tokio::test]
async fn late_reply_to_the_first_attempt_completes_the_call() {
    let mut cluster = MockCluster::start(2, None);
    let client = cluster.connect_client(|config| config.attempt_timeout = Duration::from_millis(20)).await;
    let call = spawn_commit(&client);
    let first = cluster.receive_attempt().await;
    first.send_unready_heartbeat();
    loop {
        let retry = cluster.receive_attempt().await;
        assert_eq!(retry.operation, first.operation);
        if retry.gateway_index != first.gateway_index {
            break;
        }
    }
    assert!(matches!(first.operation, Operation::Commit { request_id: RequestId::Timed(_), .. }));
    first.send_commit(7);
    assert_eq!(call.await.unwrap(), CommitOutcome::Committed(build_commit(7)));
}

#[tokio::test]
async fn retryable_refusals_are_retried_under_the_same_id() {
    use UnknownReason::*;
    let mut cluster = MockCluster::start(2, None);
    let client = cluster.connect_client(|_| {}).await;
    let call = spawn_commit(&client);
    let mut attempt = cluster.receive_attempt().await;
    for reason in [Overloaded, RateLimited, DiskFull, Unavailable, Timeout] {
        attempt.send_unknown(reason);
        let retry = cluster.receive_attempt().await;
        assert_eq!(retry.operation, attempt.operation);
        assert_ne!(retry.gateway_index, attempt.gateway_index);
        attempt = retry;
    }
    attempt.send_commit(1);
    assert_eq!(call.await.unwrap(), CommitOutcome::Committed(build_commit(1)));
    assert_eq!((client.get_metrics().attempt_count, client.get_metrics().refusal_count), (6, 5));
}

#[tokio::test]
async fn other_refusals_are_unknown_and_not_retried() {
    use UnknownReason::*;
    let mut cluster = MockCluster::start(1, None);
    let client = cluster.connect_client(|_| {}).await;
    for reason in [NotSeen, PermissionDenied, DatabaseNotFound, RequestIdConflict, RequestIdExpired] {
        let call = spawn_commit(&client);
        cluster.receive_attempt().await.send_unknown(reason);
        assert_eq!(get_unknown_reason(call.await.unwrap()), reason);
    }
    let call = spawn_commit(&client);
    cluster.receive_attempt().await.send_malformed_reply();
    assert_eq!(get_unknown_reason(call.await.unwrap()), Unavailable);
    assert_eq!(client.get_metrics().attempt_count, 6);
}

#[tokio::test]
async fn invalid_retry_is_final_only_if_no_other_attempt_can_take_effect() {
    let mut cluster = MockCluster::start(1, None);
    let client = cluster.connect_client(|_| {}).await;
    for request_id in ["reward/1".parse().unwrap(), generate_request_id()] {
        for first_reason in [UnknownReason::Unavailable, UnknownReason::RateLimited] {
            let (database, request_id) = (client.get_database("game"), request_id.clone());
            let call =
                tokio::spawn(async move { database.commit_with_id(request_id, BundleBuilder::new()).await });
            cluster.receive_attempt().await.send_unknown(first_reason);
            cluster
                .receive_attempt()
                .await
                .send_result(Err(InvalidRequest::new("the field 7 is unknown").into()));
            let outcome = call.await.unwrap();
            if first_reason.excludes_effect() {
                assert!(
                    matches!(outcome, CommitOutcome::NotCommitted(NotCommitted::Invalid(_))),
                    "{outcome:?}"
                );
            } else {
                assert_eq!(get_unknown_reason(outcome), UnknownReason::InvalidRequest);
            }
        }
    }
}

#[tokio::test]
async fn only_a_new_uuid_adopts_the_incarnation_of_a_refusal() {
    let mut cluster = MockCluster::start(1, None);
    let database = cluster.connect_client(|_| {}).await.get_database("game");
    cluster.answer_attempts(|attempt| match attempt.incarnation {
        Some(incarnation) => attempt.send_commit(incarnation),
        None => {
            let refusal = Unknown::new(UnknownReason::IncarnationRequired, "from the mock");
            attempt.send_result(Err(Unknown { incarnation: Some(3), ..refusal }.into()));
        }
    });
    let now_ms = generate_request_id().get_time_ms().unwrap();
    let commit_at =
        |time_ms| database.commit_with_id(RequestId::from_time(time_ms, &[0; 10]), Bundle::default());
    assert_eq!(get_unknown_reason(commit_at(now_ms - 1000).await), UnknownReason::IncarnationRequired);
    // This id stays new on a slow machine.
    assert_eq!(commit_at(now_ms + 600_000).await, CommitOutcome::Committed(build_commit(3)));
}

#[tokio::test]
async fn repeated_read_of_a_commit_is_discarded_if_the_database_no_longer_has_the_outcome() {
    for (lookup_sequence, expected_reason) in [(1, None), (7, Some(UnknownReason::Conflict))] {
        let mut cluster = MockCluster::start(1, None);
        let database = cluster.connect_client(|_| {}).await.get_database("game");
        cluster.answer_attempts(move |attempt| match attempt.operation {
            Operation::Read(_) => attempt.send_result(Ok(Response::Read(ReadResponse {
                sequence: 9,
                time_ms: 0,
                position: 9.into(),
                ranks: Vec::new(),
                entries: Vec::new(),
                ranges: Vec::new(),
            }))),
            Operation::Lookup(_) => attempt.send_commit(lookup_sequence),
            _ => attempt.send_commit(1),
        });
        let (outcome, read) = database.commit_and_read(Bundle::default(), ReadRequest::default()).await;
        assert_eq!(outcome, CommitOutcome::Committed(build_commit(1)));
        assert_eq!(read.err().map(|error| error.into_unknown().reason), expected_reason);
    }
}

#[tokio::test]
async fn deadline_yields_unknown_with_the_request_id() {
    let cluster = MockCluster::start(1, None);
    let client = cluster.connect_client(|config| config.total_timeout = Duration::from_millis(50)).await;
    let expected_id = generate_request_id();
    let outcome = client.get_database("game").commit_with_id(expected_id.clone(), Bundle::default()).await;
    assert!(matches!(&outcome, CommitOutcome::Unknown { request_id, .. } if *request_id == expected_id));
    assert_eq!(get_unknown_reason(outcome), UnknownReason::Timeout);
}

#[tokio::test]
async fn calls_fail_over_from_a_killed_gateway_without_a_timeout() {
    let mut cluster = MockCluster::start(2, None);
    let client = cluster.connect_client(|_| {}).await;
    let call = spawn_commit(&client);
    let first = cluster.receive_attempt().await;
    cluster.kill_gateway(first.gateway_index);
    let second = cluster.receive_attempt().await;
    assert_eq!((&second.operation, second.gateway_index), (&first.operation, 1 - first.gateway_index));
    second.send_commit(1);
    assert_eq!(call.await.unwrap(), CommitOutcome::Committed(build_commit(1)));
}

#[tokio::test]
async fn silent_gateway_is_avoided_until_it_replies() {
    let mut cluster = MockCluster::start(2, None);
    let client = cluster.connect_client(|config| config.silence_timeout = Duration::from_millis(50)).await;
    let call = spawn_commit(&client);
    let first = cluster.receive_attempt().await;
    let second = cluster.receive_attempt().await;
    assert_eq!((&second.operation, second.gateway_index), (&first.operation, 1 - first.gateway_index));
    second.send_commit(1);
    assert_eq!(call.await.unwrap(), CommitOutcome::Committed(build_commit(1)));
    cluster.answer_attempts(|attempt| attempt.send_commit(attempt.gateway_index as u64));
    let find_next_gateway = async || match spawn_commit(&client).await.unwrap() {
        CommitOutcome::Committed(commit) => commit.versionstamp.sequence as usize,
        outcome => panic!("the outcome is {outcome:?}, expected Committed"),
    };
    for _ in 0..4 {
        assert_eq!(find_next_gateway().await, second.gateway_index);
    }
    first.send_commit(1);
    let find_recovered_gateway = async { while find_next_gateway().await != first.gateway_index {} };
    tokio::time::timeout(Duration::from_secs(60), find_recovered_gateway).await.unwrap();
}

#[tokio::test]
async fn stream_failure_is_never_final_and_the_stream_reopens() {
    let mut cluster = MockCluster::start(1, None);
    let client = cluster.connect_client(|_| {}).await;
    let call = spawn_commit(&client);
    let mut attempt = cluster.receive_attempt().await;
    for status in
        [Status::invalid_argument("from a proxy"), convert_to_status(InvalidRequest::new("bad batch"))]
    {
        attempt.end_stream(status);
        let retry = cluster.receive_attempt().await;
        assert_eq!(retry.operation, attempt.operation);
        attempt = retry;
    }
    attempt.send_commit(1);
    assert_eq!(call.await.unwrap(), CommitOutcome::Committed(build_commit(1)));
}

#[tokio::test]
async fn revoked_token_ends_pending_calls_as_unknown() {
    let mut cluster = MockCluster::start(1, None);
    let client = cluster.connect_client(|_| {}).await;
    let call = spawn_commit(&client);
    let status = convert_to_status(Unknown::new(UnknownReason::Unauthenticated, "revoked"));
    cluster.receive_attempt().await.end_stream(status);
    assert_eq!(get_unknown_reason(call.await.unwrap()), UnknownReason::Unauthenticated);
}

#[tokio::test]
async fn invalid_bundle_is_final_but_invalid_cancellation_is_not() {
    let mut cluster = MockCluster::start(1, None);
    let client = cluster.connect_client(|_| {}).await;
    let database = client.get_database("game");
    for value in [Value::from(vec![0; limits::MAX_VALUE_BYTES + 1]), Value::String(vec![0xff].into())] {
        let outcome = database.commit(BundleBuilder::new().set_value(key!["a"], value)).await;
        assert!(matches!(outcome, CommitOutcome::NotCommitted(NotCommitted::Invalid(_))), "{outcome:?}");
    }
    assert_eq!(client.get_metrics().attempt_count, 0);
    cluster.answer_attempts(|attempt| attempt.send_result(Err(InvalidRequest::new("from the mock").into())));
    assert!(matches!(database.commit(Bundle::default()).await, CommitOutcome::NotCommitted(_)));
    assert!(matches!(database.cancel(generate_request_id()).await, CommitOutcome::Unknown { .. }));
}

#[tokio::test]
async fn concurrent_calls_use_all_gateways_and_get_their_own_replies() {
    let mut cluster = MockCluster::start(3, None);
    let client = cluster.connect_client(|_| {}).await;
    cluster.answer_attempts(|attempt| {
        let Operation::Lookup(request_id) = &attempt.operation else { panic!("expected a lookup") };
        attempt
            .send_commit(request_id.to_string().parse::<u64>().unwrap() * 3 + attempt.gateway_index as u64);
    });
    let database = client.get_database("game");
    let outcomes = join_all((0..5000).map(|index| database.lookup(index.to_string().parse().unwrap()))).await;
    let mut gateway_indexes = BTreeSet::new();
    for (index, outcome) in outcomes.into_iter().enumerate() {
        let CommitOutcome::Committed(commit) = outcome else { panic!("the outcome is {outcome:?}") };
        assert_eq!(commit.versionstamp.sequence / 3, index as u64);
        gateway_indexes.insert(commit.versionstamp.sequence % 3);
    }
    assert_eq!((gateway_indexes.len(), client.get_metrics().attempt_count), (3, 5000));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retry_budget_bounds_the_attempts_under_overload() {
    const CALL_COUNT: u64 = 10_000;
    const BUDGET_CAPACITY: u64 = 10_000;
    let mut cluster = MockCluster::start(1, None);
    let client = cluster
        .connect_client(|config| {
            (config.total_timeout, config.min_retries_per_s) = (Duration::from_secs(3), 0)
        })
        .await;
    cluster.answer_attempts(|attempt| attempt.send_unknown(UnknownReason::Overloaded));
    for outcome in join_all((0..CALL_COUNT).map(|_| spawn_commit(&client))).await {
        assert!(get_unknown_reason(outcome.unwrap()).is_retryable());
    }
    let attempt_count = client.get_metrics().attempt_count;
    assert!(attempt_count <= CALL_COUNT + BUDGET_CAPACITY, "attempt_count is {attempt_count}");
}

#[tokio::test]
async fn backlog_of_a_database_waits_in_the_client_and_delays_no_other() {
    const CALL_COUNT: u64 = 5000;
    let mut cluster = MockCluster::start(1, None);
    let client = cluster.connect_client(|config| config.total_timeout = NEVER).await;
    let calls: Vec<_> = (0..CALL_COUNT).map(|_| spawn_commit(&client)).collect();
    wait_until("the calls have started", async || client.get_metrics().call_count == CALL_COUNT).await;
    let read = tokio::spawn({
        let request = ReadRequest { keys: vec![key!["gold"]], ..ReadRequest::default() };
        let database = client.get_database("game");
        async move { database.read(request).await }
    });
    let mut held_attempts = Vec::new();
    let read_attempt = loop {
        match cluster.receive_attempt().await {
            attempt if matches!(attempt.operation, Operation::Read(_)) => break attempt,
            attempt => held_attempts.push(attempt),
        }
    };
    assert!(held_attempts.len() <= 1024, "{} commits have passed the window", held_attempts.len());
    read_attempt.send_unknown(UnknownReason::DatabaseNotFound);
    assert_eq!(
        read.await.unwrap(),
        Err(Unknown::new(UnknownReason::DatabaseNotFound, "from the mock").into())
    );

    held_attempts.iter().for_each(|attempt| attempt.send_commit(1));
    cluster.answer_attempts(|attempt| attempt.send_commit(1));
    for outcome in join_all(calls).await {
        assert_eq!(outcome.unwrap(), CommitOutcome::Committed(build_commit(1)));
    }
    assert_eq!(client.get_metrics().attempt_count, CALL_COUNT + 1);
}

#[tokio::test]
async fn call_is_not_overloaded_if_an_earlier_attempt_may_take_effect() {
    for first_reason in [None, Some(UnknownReason::Timeout)] {
        let mut cluster = MockCluster::start(1, None);
        let client = cluster.connect_client(|config| config.total_timeout = Duration::from_secs(3)).await;
        let call = spawn_commit(&client);
        let first_attempt = cluster.receive_attempt().await;
        match first_reason {
            Some(reason) => first_attempt.send_unknown(reason),
            None => first_attempt.end_stream(tonic::Status::unavailable("the stream ended")),
        }
        cluster.answer_attempts(|attempt| attempt.send_unknown(UnknownReason::Overloaded));
        let outcome = tokio::time::timeout(WAIT_TIMEOUT, call).await.unwrap().unwrap();
        assert_eq!(get_unknown_reason(outcome), UnknownReason::Unavailable);
    }
}

#[tokio::test]
async fn pending_calls_are_bounded() {
    let cluster = MockCluster::start(1, None);
    let client = cluster.connect_client(|config| config.max_pending_call_count = 1).await;
    let _pending_call = spawn_commit(&client);
    wait_until("the calls have started", async || client.get_metrics().call_count == 1).await;
    assert_eq!(get_unknown_reason(spawn_commit(&client).await.unwrap()), UnknownReason::Overloaded);
}

#[tokio::test]
async fn caller_that_retries_at_the_call_limit_does_not_block_its_thread() {
    let cluster = MockCluster::start(1, None);
    let client = cluster.connect_client(|config| config.max_pending_call_count = 1).await;
    let _pending_call = spawn_commit(&client);
    wait_until("the call has started", async || client.get_metrics().call_count == 1).await;
    let other_task = tokio::spawn(async {});
    for _ in 0..1000 {
        let outcome = client.get_database("game").commit(BundleBuilder::new()).await;
        assert_eq!(get_unknown_reason(outcome), UnknownReason::Overloaded);
    }
    assert!(other_task.is_finished());
}

#[tokio::test]
async fn feed_resumes_after_a_failover_and_ends_when_trimmed() {
    let mut cluster = MockCluster::start(2, None);
    let client = cluster.connect_client(|_| {}).await;
    let feed = client.get_database("game").watch_changes(None, None);
    let items = tokio::spawn(feed.map_ok(|event| event.versionstamp.sequence).collect::<Vec<_>>());
    let build_event = |sequence| FeedEvent {
        versionstamp: Versionstamp { sequence, term: 1 },
        time_ms: 5,
        changes: Vec::new(),
    };
    let build_page = |after: u64, next_after: u64| {
        let events = (after + 1..=next_after).map(build_event).collect();
        Ok(Response::Changes(ChangesResponse::new(build_event(after).get_position(), events)))
    };
    let receive_poll = async |cluster: &mut MockCluster, expected_after: Option<u64>| {
        let attempt = cluster.receive_attempt().await;
        let expected = expected_after.map(|after| build_event(after).get_position());
        assert!(
            matches!(&attempt.operation, Operation::Changes(request) if request.get_position() == expected)
        );
        attempt
    };
    receive_poll(&mut cluster, None).await.send_result(build_page(10, 10));
    receive_poll(&mut cluster, Some(10)).await.send_result(build_page(10, 12));
    let index = receive_poll(&mut cluster, Some(12)).await.gateway_index;
    cluster.kill_gateway(index);
    receive_poll(&mut cluster, Some(12)).await.send_malformed_reply();
    receive_poll(&mut cluster, Some(12)).await.send_result(build_page(12, 13));
    receive_poll(&mut cluster, Some(13)).await.send_unknown(UnknownReason::FeedTrimmed);
    let trimmed = Unknown::new(UnknownReason::FeedTrimmed, "from the mock");
    assert_eq!(items.await.unwrap(), [Ok(11), Ok(12), Ok(13), Err(trimmed.into())]);
}

#[tokio::test]
async fn invalid_filter_ends_only_its_own_feed_stream() {
    let mut cluster = MockCluster::start(1, None);
    let database = cluster.connect_client(|_| {}).await.get_database("game");
    let spawn_stream = |key: Key| {
        let mut events = database.watch_changes(Some(0), FeedFilter::new(vec![key], Vec::new(), false));
        tokio::spawn(async move { events.next().await.unwrap().map(|event| event.versionstamp.sequence) })
    };
    let streams = [spawn_stream(key!["valid"]), spawn_stream(key!["invalid"])];
    let (mut has_shared_poll, mut held_attempts) = (false, Vec::new());
    cluster.answer_attempts(move |attempt| {
        let Operation::Changes(request) = &attempt.operation else { panic!("the attempt is no poll") };
        has_shared_poll |= request.filter.get_keys().len() == 2;
        if !has_shared_poll || request.after != Some(0) {
            return held_attempts.push(attempt);
        }
        if request.filter.get_keys().contains(&key!["invalid"]) {
            return attempt.send_result(Err(InvalidRequest::new("from the mock").into()));
        }
        let event = FeedEvent {
            versionstamp: Versionstamp { sequence: 1, term: 1 },
            time_ms: 5,
            changes: Vec::new(),
        };
        attempt.send_result(Ok(Response::Changes(ChangesResponse::new(0.into(), vec![event]))));
    });
    let results = tokio::time::timeout(WAIT_TIMEOUT, join_all(streams)).await.unwrap();
    assert!(matches!(results[..], [Ok(Ok(1)), Ok(Err(RequestError::Invalid(_)))]), "{results:?}");
}

#[tokio::test]
async fn eventual_read_requires_the_highest_seen_sequence_until_the_database_is_below_it() {
    let mut cluster = MockCluster::start(1, None);
    let client = cluster.connect_client(|_| {}).await;
    let commit = spawn_commit(&client);
    cluster.receive_attempt().await.send_commit(7);
    assert_eq!(commit.await.unwrap(), CommitOutcome::Committed(build_commit(7)));
    for (name, consistency, min_sequence, expected_min_sequence, sequence) in [
        ("other", Consistency::Eventual, None, None, 50),
        ("game", Consistency::Eventual, None, Some(7), 8),
        ("game", Consistency::Eventual, Some(0), Some(0), 2),
        ("game", Consistency::Eventual, None, Some(8), 8),
        ("game", Consistency::Strong, None, None, 9),
        ("game", Consistency::Eventual, None, Some(9), 3),
        ("game", Consistency::Eventual, None, Some(3), 3),
    ] {
        let (database, request) =
            (client.get_database(name), ReadRequest { consistency, min_sequence, ..ReadRequest::default() });
        let read = tokio::spawn(async move { database.read(request).await });
        let attempt = cluster.receive_attempt().await;
        assert_eq!(attempt.operation.get_read().unwrap().min_sequence, expected_min_sequence);
        attempt.send_result(Ok(kuroshio_proto::Response::Read(kuroshio_proto::ReadResponse {
            sequence,
            time_ms: 0,
            position: sequence.into(),
            ranks: Vec::new(),
            entries: Vec::new(),
            ranges: Vec::new(),
        })));
        read.await.unwrap().unwrap();
    }
}
