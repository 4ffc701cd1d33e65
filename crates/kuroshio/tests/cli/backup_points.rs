//! The settings, times and sequence numbers of restored points.

use std::time::Duration;

use kuroshio_client::{BundleBuilder, DatabaseDefinition, SettingsUpdate, key};
use serde_json::json;
use tokio::time::sleep;

use crate::backup_locations::{push_value, restore_copy, start_follower, stop_follower};
use crate::common::{TestCluster, assert_failure, wait_until};
use crate::model::*;
use crate::program::*;

fn read_clock_us() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

pub async fn create_database_at_sequence(cluster: &TestCluster, name: &str, initial_sequence: u64) {
    let settings = SettingsUpdate { initial_sequence: Some(initial_sequence), ..SettingsUpdate::default() };
    let definition = DatabaseDefinition { settings, ..DatabaseDefinition::new(name, REGION) };
    cluster.connect_client(REGION).await.create_database(definition).await.unwrap();
}

#[tokio::test]
async fn restore_has_the_settings_and_placement_of_its_point() {
    let cluster = TestCluster::start(&["--regions=2", "--nodes-per-region=1", "--rtt-ms=2"]).await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    let first_sequence = push_value(&database).await;
    let (follower, other_region) =
        (start_follower(&cluster, &location).await, cluster.file.regions[1].as_str());
    run_json_command(&cluster, "db update game --request-retention-ms 86400000").await;
    run_json_command(&cluster, &format!("db move game --home-region {other_region}")).await;
    let last_sequence = push_value(&database).await;
    stop_follower(follower).await;
    for (flags, expected) in [
        (String::new(), json!([other_region, 86_400_000])),
        (format!("--sequence {last_sequence}"), json!([other_region, 86_400_000])),
        (format!("--sequence {first_sequence}"), json!([REGION, 3_600_000])),
    ] {
        let description = restore_copy(&cluster, &location, &flags).await.1;
        assert_eq!(
            json!([description["home_region"], description["request_retention_ms"]]),
            expected,
            "{flags}"
        );
    }
}

#[tokio::test]
async fn restore_to_a_time_has_every_commit_up_to_it_or_is_refused() {
    let cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    let backup = format!("backup game --to {location}");
    let add_gold = || commit_bundle(&database, BundleBuilder::new().add_to_counter(key!["gold"], 100));
    let restore_time = async |name: &str, time_ms: u64| {
        run_command(&cluster, &format!("restore {name} --from {location} --time {time_ms} --json")).await
    };
    let set_faults = async |faults: serde_json::Value| {
        for node in &cluster.file.nodes {
            assert_eq!(
                cluster.send_request(&node.name, "PUT", "/v1/node/faults", Some(faults.clone())).await.0,
                200
            );
        }
    };
    let idle_time_ms = add_gold().await.time_ms + 100;
    wait_until("the backup covers a time after its last commit", async || {
        run_json_command(&cluster, &backup).await;
        restore_time("idle", idle_time_ms).await.status.success()
    })
    .await;

    // The extension runs while the commit has its time and is not durable.
    set_faults(json!({"fsync_stall_ms": 700})).await;
    let (commit, report) = tokio::join!(add_gold(), async {
        sleep(Duration::from_millis(100)).await;
        run_json_command(&cluster, &backup).await
    });
    set_faults(json!({})).await;
    let output = restore_time("copy", commit.time_ms).await;
    if report["last_sequence"] == commit.versionstamp.sequence {
        assert_eq!(parse_lines(&output, 0)[0]["source_sequence"], commit.versionstamp.sequence);
    } else {
        assert_failure(&output, "the backup covers");
    }
}

#[tokio::test]
async fn later_restore_starts_higher_after_the_clock_has_passed_the_source() {
    let cluster = start_cluster().await;
    let (location, initial_sequence) = (build_path(&cluster, "backup"), read_clock_us() + 4_000_000);
    create_database_at_sequence(&cluster, "game", initial_sequence).await;
    let mut sequences = vec![push_value(&open_database(&cluster, "game").await).await];
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    for name in ["first", "second"] {
        run_json_command(&cluster, &format!("restore {name} --from {location}")).await;
        sequences.push(push_value(&open_database(&cluster, name).await).await);
        wait_until("the clock has passed the source", async || read_clock_us() > initial_sequence + 10_000)
            .await;
        push_value(&open_database(&cluster, "game").await).await;
        run_json_command(&cluster, &format!("backup game --to {location}")).await;
    }
    assert!(sequences.is_sorted(), "{sequences:?}");
}

#[tokio::test]
async fn database_with_the_highest_initial_sequence_is_restored_repeatedly() {
    let cluster = start_cluster().await;
    create_database_at_sequence(&cluster, "game", 1 << 62).await;
    for (source, target) in [("game", "first"), ("first", "second")] {
        let (database, location) = (open_database(&cluster, source).await, build_path(&cluster, source));
        let sequence = push_value(&database).await;
        run_json_command(&cluster, &format!("backup {source} --to {location}")).await;
        run_json_command(&cluster, &format!("restore {target} --from {location}")).await;
        let restored = open_database(&cluster, target).await;
        assert_equal_states(&read_state(&restored).await, &read_state(&database).await);
        assert!(push_value(&restored).await > sequence);
    }
}
