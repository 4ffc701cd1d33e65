//! Backups and restores with wrong clocks.

use kuroshio_client::{BundleBuilder, Database, RequestId, generate_request_id};
use serde_json::json;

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

/// Backs up `game` to `earlier`, and then commits once while the clock is one day ahead.
async fn start_cluster_with_corrected_clock() -> (TestCluster, Database) {
    let cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=1"]).await;
    let database = cluster.create_database("game", REGION).await;
    run_json_command(&cluster, &format!("backup game --to {}", build_path(&cluster, "earlier"))).await;
    for clock_offset_ms in [DAY_MS, 0] {
        let (node, faults) = (&cluster.file.nodes[0].name, json!({"clock_offset_ms": clock_offset_ms}));
        assert_eq!(cluster.send_request(node, "PUT", "/v1/node/faults", Some(faults)).await.0, 200);
        let request_id = clock_offset_ms.to_string().parse().unwrap();
        let commit = expect_commit(database.commit_with_id(request_id, BundleBuilder::new()).await);
        assert!(commit.time_ms > generate_request_id().get_time_ms().unwrap() + DAY_MS / 2);
    }
    (cluster, database)
}

#[tokio::test]
async fn backup_after_corrected_clocks_restores_with_its_request_ids() {
    let (cluster, database) = start_cluster_with_corrected_clock().await;
    let (location, mut ids) = (build_path(&cluster, "later"), Vec::new());
    // The first ids are in the snapshot, and the others in the feed.
    for _ in 0..2 {
        for lead_ms in [0, DAY_MS / 2] {
            let id =
                RequestId::from_time(generate_request_id().get_time_ms().unwrap() + lead_ms, &rand::random());
            expect_commit(deposit_gold(&database, &id).await);
            ids.push(id);
        }
        run_json_command(&cluster, &format!("backup game --to {location}")).await;
    }
    let extension = format!("backup game --to {}", build_path(&cluster, "earlier"));
    assert_failure(&run_command(&cluster, &extension).await, "back up to a new location");

    // The name keeps its commit time.
    cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
    for name in ["copy", "game"] {
        run_json_command(&cluster, &format!("restore {name} --from {location}")).await;
        let database = open_database(&cluster, name).await;
        assert_deposits_apply_once(&database, &ids).await;
        commit_bundle(&database, BundleBuilder::new()).await;
    }
}

#[tokio::test]
#[should_panic(expected = "behind the backup")]
async fn backup_that_spans_fast_clocks_restores_to_its_end() {
    let (cluster, _database) = start_cluster_with_corrected_clock().await;
    let location = build_path(&cluster, "earlier");
    run_command(&cluster, &format!("backup game --to {location}")).await;
    run_json_command(&cluster, &format!("restore copy --from {location}")).await;
}
