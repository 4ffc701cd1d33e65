//! Backups and restores with wrong clocks.

use std::time::Duration;

use kuroshio_client::{BundleBuilder, Database, RequestId, generate_request_id};
use kuroshio_proto::DELETION_MARGIN;
use kuroshio_proto::transfer::HORIZON_MARGIN_MS;
use serde_json::{Value as Json, json};

use crate::backup_chains::{assert_deposits_apply_once, deposit_gold};
use crate::common::{TestCluster, assert_failure, build_preload_library, expect_commit};
use crate::model::*;
use crate::program::*;

const DAY_MS: u64 = 86_400_000;

#[tokio::test]
async fn restore_ignores_the_clock_of_its_machine() {
    let (cluster, library_path) = (start_cluster().await, build_preload_library("cli", "clock_offset"));
    let (source, location) = (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    let mut previous = expect_commit(deposit_gold(&source, &generate_request_id()).await);
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    for (name, offset_s) in [("fast", 3_000_000), ("slow", -600), ("slower", -3_000_000)] {
        let mut command = build_command(&cluster, &format!("restore {name} --from {location}"));
        command.env("LD_PRELOAD", &library_path).env("CLOCK_OFFSET_S", offset_s.to_string());
        expect_exit_code(&wait_for_output(command.spawn().unwrap()).await, 0);
        let commit = commit_bundle(&open_database(&cluster, name).await, BundleBuilder::new()).await;
        let (sequence, expected) =
            (commit.versionstamp.sequence, previous.versionstamp.sequence + 1..commit.time_ms * 1000);
        assert!(expected.contains(&sequence), "the sequence of {name} is {sequence}, expected {expected:?}");
        previous = commit;
    }
}

async fn inject_faults(cluster: &TestCluster, faults: Json) {
    assert_eq!(
        cluster.send_request(&cluster.file.nodes[0].name, "PUT", "/v1/node/faults", Some(faults)).await.0,
        200
    );
}

async fn inject_clock_offset(cluster: &TestCluster, clock_offset_ms: u64, resets_time: bool) {
    inject_faults(cluster, json!({"clock_offset_ms": clock_offset_ms, "resets_time": resets_time})).await;
}

/// Gives the node the time of a start with `clock_offset_ms`.
pub async fn set_clock_offset(cluster: &TestCluster, clock_offset_ms: u64) {
    inject_clock_offset(cluster, clock_offset_ms, true).await;
}

/// Commits a deposit under a UUIDv7 that is `lead_ms` ahead of the real time, and returns that id.
async fn deposit_with_lead(database: &Database, lead_ms: u64) -> RequestId {
    let id = RequestId::from_time(generate_request_id().get_time_ms().unwrap() + lead_ms, &rand::random());
    expect_commit(deposit_gold(database, &id).await);
    id
}

/// Backs up `game` to `earlier`, and then commits once while the clock is one day ahead.
async fn start_cluster_with_corrected_clock(resets_time: bool) -> (TestCluster, Database) {
    let cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=1"]).await;
    let database = cluster.create_database("game", REGION).await;
    run_json_command(&cluster, &format!("backup game --to {}", build_path(&cluster, "earlier"))).await;
    for clock_offset_ms in [DAY_MS, 0] {
        inject_clock_offset(&cluster, clock_offset_ms, resets_time).await;
        let request_id = clock_offset_ms.to_string().parse().unwrap();
        let commit = expect_commit(database.commit_with_id(request_id, BundleBuilder::new()).await);
        assert_eq!(commit.time_ms > generate_request_id().get_time_ms().unwrap() + DAY_MS / 2, resets_time);
    }
    (cluster, database)
}

#[tokio::test]
async fn backup_after_corrected_clocks_restores_with_its_request_ids() {
    let (cluster, database) = start_cluster_with_corrected_clock(true).await;
    let (location, mut ids) = (build_path(&cluster, "later"), Vec::new());
    // The first ids are in the snapshot, and the others in the feed.
    for _ in 0..2 {
        for lead_ms in [0, DAY_MS / 2] {
            ids.push(deposit_with_lead(&database, lead_ms).await);
        }
        run_json_command(&cluster, &format!("backup game --to {location}")).await;
    }
    let extension = format!("backup game --to {}", build_path(&cluster, "earlier"));
    assert_failure(&run_command(&cluster, &extension).await, "back up to a new location");
    let restore = format!("restore copy --from {}", build_path(&cluster, "earlier"));
    assert_failure(&run_command(&cluster, &restore).await, "behind the backup");

    // The name keeps its commit time.
    cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
    for name in ["copy", "game"] {
        run_json_command(&cluster, &format!("restore {name} --from {location}")).await;
        let database = open_database(&cluster, name).await;
        assert_deposits_apply_once(&database, &ids).await;
        commit_bundle(&database, BundleBuilder::new()).await;
    }
}

async fn restore_backup_that_spans_fast_clocks(resets_time: bool) {
    let (cluster, _database) = start_cluster_with_corrected_clock(resets_time).await;
    let location = build_path(&cluster, "earlier");
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    run_json_command(&cluster, &format!("restore copy --from {location}")).await;
}

#[tokio::test]
async fn backup_that_spans_fast_clocks_restores_to_its_end() {
    restore_backup_that_spans_fast_clocks(false).await;
}

#[tokio::test]
#[should_panic(expected = "back up to a new location")]
async fn backup_that_spans_a_start_with_fast_clocks_restores_to_its_end() {
    restore_backup_that_spans_fast_clocks(true).await;
}

/// Restores a deposit while the clock is one day ahead, corrects the clock, and backs the copy up. Returns the location,
/// and the id of the deposit.
async fn back_up_copy_from_fast_clock(resets_time: bool) -> (TestCluster, String, RequestId) {
    let cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=1"]).await;
    let database = cluster.create_database("game", REGION).await;
    let [first_location, location] = ["first", "second"].map(|name| build_path(&cluster, name));
    inject_clock_offset(&cluster, DAY_MS, resets_time).await;
    let id = deposit_with_lead(&database, DAY_MS).await;
    run_json_command(&cluster, &format!("backup game --to {first_location}")).await;
    run_json_command(&cluster, &format!("restore first --from {first_location}")).await;
    inject_clock_offset(&cluster, 0, resets_time).await;
    let first_copy = open_database(&cluster, "first").await;
    expect_commit(first_copy.commit_with_id("corrected".parse().unwrap(), BundleBuilder::new()).await);
    let output = run_command(&cluster, &format!("backup first --to {location}")).await;
    expect_exit_code(&output, 0);
    assert_eq!(
        String::from_utf8_lossy(&output.stderr).contains("cannot be restored before then"),
        resets_time
    );
    (cluster, location, id)
}

#[tokio::test]
async fn restore_refuses_a_snapshot_that_lacks_ids_ahead_of_the_clock() {
    let (cluster, location, _) = back_up_copy_from_fast_clock(true).await;
    assert_failure(
        &run_command(&cluster, &format!("restore copy --from {location}")).await,
        "behind the backup",
    );
}

async fn restore_copy_from_fast_clock(resets_time: bool) {
    let (cluster, location, id) = back_up_copy_from_fast_clock(resets_time).await;
    run_json_command(&cluster, &format!("restore copy --from {location}")).await;
    assert_deposits_apply_once(&open_database(&cluster, "copy").await, &[id]).await;
}

#[tokio::test]
async fn backup_of_a_copy_that_was_restored_during_a_clock_step_restores() {
    restore_copy_from_fast_clock(false).await;
}

#[tokio::test]
#[should_panic(expected = "behind the backup")]
async fn backup_of_a_copy_that_was_restored_after_a_start_with_fast_clocks_restores() {
    restore_copy_from_fast_clock(true).await;
}

#[tokio::test]
async fn backup_keeps_the_ids_of_a_second_clock_error_behind_the_commit_time() {
    let (cluster, database) = start_cluster_with_corrected_clock(true).await;
    let location = build_path(&cluster, "later");
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    let mut ids = Vec::new();
    for clock_offset_ms in [600_000, 0] {
        set_clock_offset(&cluster, clock_offset_ms).await;
        ids.push(deposit_with_lead(&database, clock_offset_ms).await);
    }
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    run_json_command(&cluster, &format!("restore copy --from {location}")).await;
    assert_deposits_apply_once(&open_database(&cluster, "copy").await, &ids).await;
}

#[tokio::test]
async fn restore_succeeds_after_a_clock_step_during_a_report() {
    let cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=1"]).await;
    let location = build_path(&cluster, "backup");
    cluster.create_database("game", REGION).await;
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    // The stored report does not expire within this step, so nothing advances the commit time of its database.
    let clock_offset_ms = DAY_MS * 3 / 4;
    // A report starts every 2 s and has a timeout of 4 s. It gets its commit time before the step, and its reply after it.
    inject_faults(&cluster, json!({"is_writer_paused": true})).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    inject_faults(
        &cluster,
        json!({"is_writer_paused": true, "clock_offset_ms": clock_offset_ms, "resets_time": true}),
    )
    .await;
    set_clock_offset(&cluster, clock_offset_ms).await;
    run_json_command(&cluster, &format!("restore copy --from {location}")).await;
}

#[tokio::test]
async fn restore_to_a_deleted_name_keeps_request_ids_from_before_the_deletion() {
    let cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=1"]).await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    // A backup has the records of only those UUIDv7s that lead their commit time.
    let lead_ms = 2 * HORIZON_MARGIN_MS;
    let id = deposit_with_lead(&database, lead_ms).await;
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    tokio::time::sleep(Duration::from_millis(lead_ms) + 2 * DELETION_MARGIN).await;
    cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
    run_json_command(&cluster, &format!("restore game --from {location}")).await;
    assert_deposits_apply_once(&open_database(&cluster, "game").await, &[id]).await;
}
