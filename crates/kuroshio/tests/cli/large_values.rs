//! Large values and results: their round trips, their memory and their limits.

use std::time::{Duration, Instant};

use futures::future::join_all;
use kuroshio_client::limits::MAX_VALUE_BYTES;
use kuroshio_client::*;

use crate::common::{TestCluster, expect_commit};
use crate::program::*;

/// Returns a bundle that sets `key_count` keys under `prefix` to incompressible values.
fn build_writes(prefix: &str, key_count: u32, value_bytes: usize) -> BundleBuilder {
    let generate_value = || Vec::from_iter(rand::random_iter::<u8>().take(value_bytes));
    (0..key_count)
        .fold(BundleBuilder::new(), |bundle, index| bundle.set_value(key![prefix, index], generate_value()))
}

#[tokio::test]
async fn large_saves_and_loads_take_one_round_trip_on_an_idle_and_lossy_link() {
    const RTT: Duration = Duration::from_secs(1);
    let cluster =
        TestCluster::start(&["--regions=2", "--nodes-per-region=1", "--rtt-ms=1000", "--loss-percent=1"])
            .await;
    cluster.create_database("game", REGION).await;
    let game = cluster.connect_client("us-west").await.get_database("game");
    game.get_entry(key!["first"]).await.unwrap();
    for (key_count, value_bytes) in [(1, 140_000), (100, 1400), (1, MAX_VALUE_BYTES), (3, 140_000)] {
        let (bundle, start_time) = (build_writes("row", key_count, value_bytes), Instant::now());
        expect_commit(game.commit(bundle).await);
        let save_duration = start_time.elapsed();
        let read = RangeRead {
            range: KeyRange::from_prefix(&key!["row"]),
            limit: key_count,
            reverse: false,
            count_only: false,
        };
        let response = game.read(ReadRequest { ranges: vec![read], ..ReadRequest::default() }).await.unwrap();
        let durations = [save_duration, start_time.elapsed() - save_duration];
        assert_eq!(
            durations.map(|duration| duration.div_duration_f64(RTT) as u32),
            [1, 1],
            "{key_count} x {value_bytes}: {durations:?}"
        );
        let sizes = response.ranges[0].entries.iter().map(|entry| entry.value.get_size_bytes());
        assert_eq!(Vec::from_iter(sizes), vec![value_bytes; key_count as usize]);
    }
}

#[tokio::test]
async fn concurrent_reads_of_many_small_values_are_not_refused() {
    let cluster = start_cluster().await;
    expect_commit(cluster.create_database("game", REGION).await.commit(build_writes("row", 1000, 200)).await);
    let body = serde_json::json!({"keys": Vec::from_iter((0..1000).map(|index| ("row", index)))});
    for _ in 0..5 {
        let send_read =
            |_| cluster.send_request("us-east-1", "POST", "/v1/databases/game/read", Some(body.clone()));
        for (status_code, reply) in join_all((0..16).map(send_read)).await {
            assert_eq!(status_code, 200, "{reply}");
        }
    }
}

#[tokio::test]
async fn value_read_and_outcome_beyond_their_limits_are_refused() {
    let cluster = start_cluster().await;
    let game = cluster.create_database("game", REGION).await;
    let outcome = game.commit(build_writes("row", 1, MAX_VALUE_BYTES + 1)).await;
    assert!(matches!(outcome, CommitOutcome::NotCommitted(NotCommitted::Invalid(_))), "{outcome:?}");
    expect_commit(game.commit(build_writes("row", 1, MAX_VALUE_BYTES)).await);

    let build_read =
        |key_count| ReadRequest { keys: vec![key!["row", 0]; key_count], ..ReadRequest::default() };
    assert_eq!(game.read(build_read(319)).await.unwrap().entries.iter().flatten().count(), 319);
    let result = game.read(build_read(320)).await.map(drop);
    assert!(matches!(&result, Err(RequestError::Invalid(error)) if error.is_too_large), "{result:?}");

    for (check_count, expected) in
        [(27, (RejectionReason::CheckFailed, 27)), (28, (RejectionReason::ResultTooLarge, 0))]
    {
        let bundle =
            (0..check_count).fold(BundleBuilder::new(), |bundle, _| bundle.check_absent(key!["row", 0]));
        let request_id = format!("checks-{check_count}").parse().unwrap();
        let CommitOutcome::NotCommitted(NotCommitted::Rejected(rejection)) =
            game.commit_with_id(request_id, bundle).await
        else {
            panic!("the bundle of {check_count} checks was not rejected")
        };
        assert_eq!((rejection.reason, rejection.failed_checks.len()), expected);
    }
    let location = build_path(&cluster, "backup");
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    run_json_command(&cluster, &format!("restore copy --from {location}")).await;
    let fetch_value = async |name| {
        open_database(&cluster, name).await.get_entry(key!["row", 0]).await.unwrap().unwrap().value
    };
    assert!(fetch_value("copy").await == fetch_value("game").await);
}
