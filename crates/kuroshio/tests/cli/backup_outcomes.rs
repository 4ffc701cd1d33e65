//! The outcomes of requests after a restore.

use futures::future::join_all;
use kuroshio_client::{Bundle, BundleBuilder, CommitOutcome, Database, RequestId, UnknownReason, Value, key};
use kuroshio_proto::limits::{MAX_CHECK_COUNT, MAX_KEY_BYTES};
use kuroshio_proto::{Key, Mutation};
use rustix::process::Signal;

use crate::backup::read_last_sequence;
use crate::common::{send_signal, wait_until};
use crate::model::*;
use crate::program::*;

struct RecordedRequest {
    id: RequestId,
    bundle: Bundle,
    outcome: CommitOutcome,
}

pub fn get_unknown_reason(outcome: &CommitOutcome) -> Option<UnknownReason> {
    if let CommitOutcome::Unknown { cause, .. } = outcome { Some(cause.reason) } else { None }
}

fn build_long_key(index: usize) -> Key {
    key![format!("{index:0width$}", width = MAX_KEY_BYTES - 2)]
}

/// Records each kind of outcome under an id that begins with `prefix`. The last is the largest possible.
async fn record_requests(database: &Database, prefix: &str) -> Vec<RecordedRequest> {
    let document = Value::from_json_text(r#"{"item": "sword"}"#).unwrap();
    let deposit = BundleBuilder::new().add_to_counter(key!["gold"], 100);
    let pop = Mutation::Pop { prefix: key!["queue"], count: 1, min_count: 1, into: None };
    let large_checks =
        (0..MAX_CHECK_COUNT).map(build_long_key).fold(deposit.clone(), BundleBuilder::check_absent);
    let bundles: [Bundle; _] = [
        deposit.clone().into(),
        deposit.clone().push_value(key!["queue"], document).into(),
        Bundle { checks: Vec::new(), mutations: vec![pop] },
        deposit.check_absent(key!["gold"]).into(),
        large_checks.into(),
    ];
    let mut requests = Vec::new();
    for (index, bundle) in bundles.into_iter().enumerate() {
        let id: RequestId = format!("{prefix}/{index}").parse().unwrap();
        let outcome = match index {
            0 => database.cancel(id.clone()).await,
            _ => database.commit_with_id(id.clone(), bundle.clone()).await,
        };
        assert_eq!(get_unknown_reason(&outcome), None);
        assert_eq!(matches!(outcome, CommitOutcome::Committed(_)), matches!(index, 1 | 2), "request {id}");
        requests.push(RecordedRequest { id, bundle, outcome });
    }
    requests
}

async fn assert_original_outcomes(database: &Database, requests: &[RecordedRequest]) {
    for RecordedRequest { id, bundle, outcome } in requests {
        let retry = database.commit_with_id(id.clone(), bundle.clone()).await;
        for actual in [retry, database.lookup(id.clone()).await, database.cancel(id.clone()).await] {
            assert!(
                actual == *outcome,
                "the outcome of {id} in {} is {:.300}",
                database.get_name(),
                format!("{actual:?}")
            );
        }
        let other_outcome = database.commit_with_id(id.clone(), BundleBuilder::new()).await;
        let is_cancelled = id.to_string().ends_with("/0");
        assert_eq!(
            get_unknown_reason(&other_outcome),
            (!is_cancelled).then_some(UnknownReason::RequestIdConflict)
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_restore_returns_the_original_outcomes_up_to_its_point() {
    let cluster = start_cluster().await;
    let database = cluster.create_database("game", REGION).await;
    let [location, second_location] = ["first", "second"].map(|name| build_path(&cluster, name));
    for index in 0..MAX_CHECK_COUNT {
        let value = Value::Bytes(vec![index as u8; 64 << 10].into());
        commit_bundle(&database, BundleBuilder::new().set_value(build_long_key(index), value)).await;
    }
    let mut requests = record_requests(&database, "snapshot-1").await;
    requests.extend(record_requests(&database, "snapshot-2").await);
    let follow = format!("backup game --to {location} --follow --interval-ms 50");
    let follower = build_command(&cluster, &follow).spawn().unwrap();
    wait_until("the backup exists", async || read_last_sequence(&location)).await;
    requests.extend(record_requests(&database, "feed-1").await);
    let (earlier_count, earlier_state) = (requests.len(), read_state(&database).await);
    let earlier_sequence = commit_bundle(&database, BundleBuilder::new()).await.versionstamp.sequence;
    requests.extend(record_requests(&database, "feed-2").await);
    let last_state = read_state(&database).await;
    send_signal(follower.id().unwrap(), Signal::TERM);
    expect_exit_code(&wait_for_output(follower).await, 0);

    let size_bytes = run_json_command(&cluster, "db show game").await["size_bytes"].take();
    run_json_command(&cluster, &format!("restore earlier --from {location} --sequence {earlier_sequence}"))
        .await;
    let earlier = open_database(&cluster, "earlier").await;
    assert_original_outcomes(&earlier, &requests[..earlier_count]).await;
    for outcome in
        join_all(requests[earlier_count..].iter().map(|request| earlier.lookup(request.id.clone()))).await
    {
        assert_eq!(get_unknown_reason(&outcome), Some(UnknownReason::NotSeen));
    }
    assert_equal_states(&read_state(&earlier).await, &earlier_state);

    cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
    run_json_command(&cluster, &format!("restore game --from {location}")).await;
    run_json_command(&cluster, &format!("backup game --to {second_location}")).await;
    run_json_command(&cluster, &format!("restore copy --from {second_location}")).await;
    for name in ["game", "copy"] {
        let restored = open_database(&cluster, name).await;
        assert_original_outcomes(&restored, &requests).await;
        assert_equal_states(&read_state(&restored).await, &last_state);
        assert_eq!(run_json_command(&cluster, &format!("db show {name}")).await["size_bytes"], size_bytes);
    }
}

#[tokio::test]
#[should_panic(expected = "RequestIdExpired")]
async fn uuid_within_its_retention_keeps_its_outcome_after_a_restore() {
    let cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    let time_ms = cluster.connect_client(REGION).await.get_cluster_time_ms().await.unwrap();
    let (id, bundle) =
        (RequestId::from_time(time_ms, &[7; 10]), BundleBuilder::new().add_to_counter(key!["gold"], 1));
    let outcome = database.commit_with_id(id.clone(), bundle.clone()).await;
    assert!(matches!(outcome, CommitOutcome::Committed(_)));
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    run_json_command(&cluster, &format!("restore copy --from {location}")).await;
    assert_eq!(open_database(&cluster, "copy").await.commit_with_id(id, bundle).await, outcome);
}
