//! Locations that several processes or databases write, and that disappear.

use std::fs;

use kuroshio_client::{BundleBuilder, ChangesRequest, Database, key};
use rustix::process::Signal;
use serde_json::{Value as Json, json};
use tokio::process::Child;
use xxhash_rust::xxh3::xxh3_128;

use crate::backup_outages::wait_for_lines;
use crate::backup_points::create_database_at_sequence;
use crate::common::{TestCluster, assert_failure, send_signal, wait_until};
use crate::model::*;
use crate::program::*;

/// Commits a new key, and returns the sequence number.
pub async fn push_value(database: &Database) -> u64 {
    let bundle = BundleBuilder::new().push_value(key!["log"], rand::random::<i64>());
    commit_bundle(database, bundle).await.versionstamp.sequence
}

pub async fn is_trimmed(database: &Database, sequence: u64) -> bool {
    let request = ChangesRequest {
        after: Some(sequence - 1),
        limit: 1,
        wait_ms: 0,
        prefix: None,
        ..ChangesRequest::default()
    };
    database.get_changes(request).await.is_err()
}

/// Starts `backup game --follow`, and waits for its first report.
pub async fn start_follower(cluster: &TestCluster, location: &str) -> Child {
    let command_line = format!("backup game --to {location} --follow --interval-ms 50 --json");
    let mut follower = build_command(cluster, &command_line).spawn().unwrap();
    wait_for_lines(&mut follower.stdout, "last_sequence", 1).await;
    follower
}

pub async fn stop_follower(follower: Child) {
    send_signal(follower.id().unwrap(), Signal::TERM);
    expect_exit_code(&wait_for_output(follower).await, 0);
}

/// Restores with `flags` under a new name. Returns the state and the description.
pub async fn restore_copy(cluster: &TestCluster, location: &str, flags: &str) -> (State, Json) {
    let name = format!("copy-{}", rand::random::<u64>());
    run_json_command(cluster, format!("restore {name} --from {location} {flags}").trim_end()).await;
    (
        read_state(&open_database(cluster, &name).await).await,
        run_json_command(cluster, &format!("db show {name}")).await,
    )
}

#[tokio::test]
async fn late_write_of_an_earlier_manifest_loses_no_reported_point() {
    let cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    let (backup, manifest_path) =
        (format!("backup game --to {location}"), format!("{location}/manifest.json"));
    // The first manifest is that of a deleted backup.
    let mut earlier_manifests = Vec::new();
    for _ in 0..2 {
        _ = fs::remove_dir_all(&location);
        push_value(&database).await;
        run_json_command(&cluster, &backup).await;
        earlier_manifests.push(fs::read(&manifest_path).unwrap());
    }
    run_json_command(&cluster, "db update game --max-commits-per-s 5000").await;
    push_value(&database).await;
    run_json_command(&cluster, &backup).await;
    let sequence = push_value(&database).await;
    let time_ms = run_json_command(&cluster, &backup).await["last_time_ms"].clone();
    for manifest in earlier_manifests.iter().rev() {
        fs::write(&manifest_path, manifest).unwrap();
        for flags in [String::new(), format!("--sequence {sequence}"), format!("--time {time_ms}")] {
            let (state, description) = restore_copy(&cluster, &location, &flags).await;
            assert_equal_states(&state, &read_state(&database).await);
            assert_eq!(description["max_commits_per_s"], 5000);
        }
    }
}

#[tokio::test]
async fn followed_backup_writes_only_to_the_directory_that_holds_it() {
    let cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    let (backup, volume_path) = (format!("backup game --to {location}"), build_path(&cluster, "volume"));
    let mut follower = start_follower(&cluster, &location).await;
    // An unmounted volume leaves an empty mount point.
    fs::rename(&location, &volume_path).unwrap();
    fs::create_dir(&location).unwrap();
    push_value(&database).await;
    wait_for_lines(&mut follower.stderr, "unmounted", 1).await;
    fs::rename(&volume_path, &location).unwrap();
    push_value(&database).await;
    stop_follower(follower).await;
    assert_equal_states(&restore_copy(&cluster, &location, "").await.0, &read_state(&database).await);

    let follower = start_follower(&cluster, &location).await;
    fs::remove_dir_all(&location).unwrap();
    run_json_command(&cluster, &backup).await;
    let expected_state = read_state(&database).await;
    push_value(&database).await;
    assert_failure(&wait_for_output(follower).await, "the backup was replaced");
    assert_equal_states(&restore_copy(&cluster, &location, "").await.0, &expected_state);
}

#[tokio::test]
async fn restore_waits_for_a_directory_that_is_unmounted_during_it() {
    let mut cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=1"]).await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    for _ in 0..2 {
        push_value(&database).await;
        run_json_command(&cluster, &format!("backup game --to {location}")).await;
    }
    // The restore has read the manifest once it waits for the cluster.
    cluster.kill_node("us-east-1").await;
    let mut restore =
        build_command(&cluster, &format!("restore copy --from {location} --json")).spawn().unwrap();
    wait_for_lines(&mut restore.stderr, "retrying", 1).await;
    let volume_path = build_path(&cluster, "volume");
    fs::rename(&location, &volume_path).unwrap();
    fs::create_dir(&location).unwrap();
    cluster.restart_node("us-east-1");
    wait_for_lines(&mut restore.stderr, "unmounted", 1).await;
    fs::rename(&volume_path, &location).unwrap();
    assert_eq!(parse_lines(&wait_for_output(restore).await, 0)[0]["source_sequence"], 2);
}

pub fn read_manifest(location: &str) -> Json {
    serde_json::from_slice::<Json>(&fs::read(format!("{location}/manifest.json")).unwrap()).unwrap()["backup"]
        .take()
}

#[tokio::test]
async fn extension_refuses_a_backup_that_lacks_an_object() {
    let cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    let backup = format!("backup game --to {location}");
    for _ in 0..3 {
        push_value(&database).await;
        run_json_command(&cluster, &backup).await;
    }
    for name in ["feed-0000000000", "snapshot-0000000000"] {
        fs::remove_file(format!(
            "{location}/{}/{name}",
            read_manifest(&location)["backup_id"].as_str().unwrap()
        ))
        .unwrap();
        assert_failure(&run_command(&cluster, &backup).await, &format!("{name} is missing"));
    }
}

/// Rewrites a backup that has no feed object.
pub fn convert_to_format_version_1(location: &str) {
    let manifest = read_manifest(location);
    let mut backup = manifest["chains"]["0"].clone();
    backup["backup_id"] = manifest["backup_id"].clone();
    backup["feed"] = manifest["feed"].clone();
    backup.as_object_mut().unwrap().retain(|name, _| {
        !["settings_changes", "min_next_time_ms", "snapshot_horizon_ms"].contains(&name.as_str())
    });
    backup["settings"].as_object_mut().unwrap().retain(|name, _| name != "instance_id" && name != "version");
    backup["current_at_ms"] = backup["last_point"]["time_ms"].clone();
    write_manifest(location, 1, backup);
    _ = fs::remove_file(format!("{location}/origin.json"));
}

pub fn write_manifest(location: &str, format_version: u32, backup: Json) {
    let checksum = format!("{:032x}", xxh3_128(backup.to_string().as_bytes()));
    let envelope = json!({"format_version": format_version, "checksum": checksum, "backup": backup});
    fs::write(format!("{location}/manifest.json"), envelope.to_string()).unwrap();
}

#[tokio::test]
async fn earlier_backup_of_a_database_that_the_first_release_restored_is_not_extended() {
    let cluster = start_cluster().await;
    create_database_at_sequence(&cluster, "game", 1 << 40).await;
    let location = build_path(&cluster, "backup");
    let backup = format!("backup game --to {location}");
    for _ in 0..2 {
        run_json_command(&cluster, &backup).await;
    }
    convert_to_format_version_1(&location);
    assert_failure(&run_command(&cluster, &backup).await, "may lack request ids");
}

#[tokio::test]
async fn only_a_backup_without_objects_may_lack_its_subdirectory() {
    let cluster = start_cluster().await;
    for (name, is_legacy) in [("legacy", true), ("current", false)] {
        let (database, location) = (cluster.create_database(name, REGION).await, build_path(&cluster, name));
        let backup = format!("backup {name} --to {location}");
        run_json_command(&cluster, &backup).await;
        let subdirectory = format!("{location}/{}", read_manifest(&location)["backup_id"].as_str().unwrap());
        fs::remove_dir(&subdirectory).unwrap();
        if is_legacy {
            convert_to_format_version_1(&location);
        }
        assert_equal_states(&restore_copy(&cluster, &location, "").await.0, &read_state(&database).await);
        push_value(&database).await;
        run_json_command(&cluster, &backup).await;
        assert_equal_states(&restore_copy(&cluster, &location, "").await.0, &read_state(&database).await);

        fs::remove_dir_all(&subdirectory).unwrap();
        assert_failure(&run_command(&cluster, &backup).await, &subdirectory);
        assert!(!fs::exists(&subdirectory).unwrap());
    }
}

#[tokio::test]
async fn database_of_another_cluster_cannot_extend_a_backup_whose_last_event_is_trimmed() {
    let (cluster, other_cluster) = tokio::join!(start_cluster(), start_cluster());
    let databases =
        [cluster.create_database("game", REGION).await, other_cluster.create_database("game", REGION).await];
    let [current, upgraded, legacy] =
        ["current", "upgraded", "legacy"].map(|name| build_path(&cluster, name));
    let run_backup =
        async |cluster, location| run_command(cluster, &format!("backup game --to {location}")).await;
    for database in &databases {
        assert_eq!(push_value(database).await, 1);
    }
    for location in [&current, &upgraded, &legacy] {
        expect_exit_code(&run_backup(&cluster, location).await, 0);
    }
    convert_to_format_version_1(&upgraded);
    convert_to_format_version_1(&legacy);
    expect_exit_code(&run_backup(&cluster, &upgraded).await, 0);
    for (cluster, database) in [&cluster, &other_cluster].into_iter().zip(&databases) {
        run_json_command(cluster, "db update game --feed-retention-ms 1").await;
        wait_until("the event is trimmed", async || is_trimmed(database, 1).await).await;
        run_json_command(cluster, "db update game --feed-retention-ms 3600000").await;
        push_value(database).await;
    }
    for location in [&current, &upgraded, &legacy] {
        assert_failure(&run_backup(&other_cluster, location).await, "another database");
    }
    for location in [&current, &upgraded] {
        expect_exit_code(&run_backup(&cluster, location).await, 0);
        assert_equal_states(&restore_copy(&cluster, location, "").await.0, &read_state(&databases[0]).await);
    }
}
