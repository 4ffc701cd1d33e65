//! Overlapping runs of `backup` on one location, whose writes arrive in another order than their listings.

use std::fs;
use std::future::{pending, ready};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use kuroshio_backup::{Backup, Connection, Location};
use kuroshio_client::{Client, DatabaseDefinition};
use kuroshio_proto::transfer::Partition;
use serde_json::Value as Json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::backup_locations::push_value;
use crate::common::{TestCluster, WAIT_TIMEOUT};
use crate::model::*;
use crate::program::*;

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn find_object_directory(location: &Path) -> PathBuf {
    list_paths(location).into_iter().find(|path| path.is_dir()).unwrap()
}

/// Returns `location` to its state before its first object. The returned function stores the objects again.
fn withhold_objects(location: &Path) -> impl FnOnce() {
    let directory = find_object_directory(location);
    let withheld_directory = location.with_file_name("withheld");
    fs::rename(&directory, &withheld_directory).unwrap();
    fs::create_dir(&directory).unwrap();
    fs::copy(location.join("origin.json"), location.join("manifest.json")).unwrap();
    move || {
        for path in list_paths(&withheld_directory) {
            fs::rename(&path, directory.join(path.file_name().unwrap())).unwrap();
        }
    }
}

async fn create_used_database(client: &Client, name: &str) {
    client.create_database(DatabaseDefinition::new(name, REGION)).await.unwrap();
    push_value(&client.get_database(name)).await;
}

/// Starts a run that stores no feed object before `follow_feed`.
async fn open_run(client: &Client, location: &str) -> Backup {
    let connection = Connection::from_client(client.clone(), "", Duration::from_secs(60));
    let partition = Partition { number: 1, count: 1 };
    Backup::create_or_extend_all(connection, Location::open(location).unwrap(), partition, true)
        .await
        .unwrap()
}

async fn check_delayed_scan(has_recreation: bool) {
    let (cluster, new_cluster) = tokio::join!(start_cluster(), start_cluster());
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    for name in ["game", "other"] {
        create_used_database(&client, name).await;
    }
    run_json_command(&cluster, &format!("backup --all --to {location}")).await;
    let store_objects = withhold_objects(location.as_ref());
    client.delete_database("game").await.unwrap();
    if has_recreation {
        create_used_database(&client, "game").await;
    }

    let mut later_run = open_run(&client, &location).await;
    store_objects();
    let last_extension = later_run.follow_feed(None, ready(()), |_| Ok(()));
    tokio::time::timeout(WAIT_TIMEOUT, last_extension).await.unwrap().unwrap();
    drop(later_run);

    let summary = run_json_command(&new_cluster, &format!("restore --all --from {location}")).await;
    assert_eq!(summary["restored_count"], 1 + u64::from(has_recreation), "{summary}");
    if has_recreation {
        let restored = new_cluster.connect_client(REGION).await.get_database("game");
        assert_equal_states(&read_state(&restored).await, &read_state(&client.get_database("game")).await);
    }
}

#[tokio::test]
async fn backup_has_a_recreated_database_although_another_run_stores_its_predecessor() {
    check_delayed_scan(true).await;
}

#[tokio::test]
async fn backup_ends_the_chain_that_another_run_stores_for_a_deleted_database() {
    check_delayed_scan(false).await;
}

/// Stores the first pass of a run only after the commands `command_lines` and a second run. Returns the report of that.
async fn store_late_pass(cluster: &TestCluster, location: &str, command_lines: &[&str]) -> Json {
    let mut late_run = open_run(&cluster.connect_client(REGION).await, location).await;
    // The late run's time bounds are then earlier by more than `HORIZON_MARGIN_MS`.
    tokio::time::sleep(Duration::from_secs(3)).await;
    // Blocking the test's only thread pauses the late run.
    let run_blocking =
        |line: &str| build_command(cluster, &format!("{line} --json")).as_std_mut().output().unwrap();
    command_lines.iter().for_each(|line| drop(expect_exit_code(&run_blocking(line), 0)));
    let report = parse_lines(&run_blocking(&format!("backup --all --to {location}")), 0).remove(0);
    let first_report = late_run.follow_feed(None, pending(), |_| anyhow::bail!("reported"));
    assert_eq!(
        tokio::time::timeout(WAIT_TIMEOUT, first_report).await.unwrap().unwrap_err().to_string(),
        "reported"
    );
    report
}

/// Restores all databases at the `last_time_ms` of `report`, and returns their number.
async fn restore_reported_time(location: &str, report: &Json) -> Json {
    let command_line = format!("restore --all --from {location} --time {}", report["last_time_ms"]);
    run_json_command(&start_cluster().await, &command_line).await["restored_count"].take()
}

/// Returns a cluster with a database, and the location of its backup.
async fn start_cluster_with_backup() -> (TestCluster, String) {
    let cluster = start_cluster().await;
    create_used_database(&cluster.connect_client(REGION).await, "idle").await;
    let location = build_path(&cluster, "backup");
    run_json_command(&cluster, &format!("backup --all --to {location}")).await;
    (cluster, location)
}

#[tokio::test]
async fn late_run_does_not_revive_a_deleted_database() {
    let (cluster, location) = start_cluster_with_backup().await;
    create_used_database(&cluster.connect_client(REGION).await, "game").await;
    let report = store_late_pass(&cluster, &location, &["db delete game --yes"]).await;
    let summary = run_json_command(&start_cluster().await, &format!("restore --all --from {location}")).await;
    assert_eq!(summary["restored_count"], 1, "{summary}");
    assert_eq!(restore_reported_time(&location, &report).await, 1);
}

#[tokio::test]
async fn late_run_keeps_the_time_that_another_run_has_reported() {
    let (cluster, location) = start_cluster_with_backup().await;
    create_used_database(&cluster.connect_client(REGION).await, "game").await;
    let report = store_late_pass(&cluster, &location, &[]).await;
    assert_eq!(restore_reported_time(&location, &report).await, 2);
}

#[tokio::test]
async fn late_manifest_keeps_the_time_that_an_idle_run_has_reported() {
    let (cluster, location) = start_cluster_with_backup().await;
    let manifest_path = format!("{location}/manifest.json");
    let manifest = fs::read(&manifest_path).unwrap();
    let report = run_json_command(&cluster, &format!("backup --all --to {location}")).await;
    fs::write(&manifest_path, manifest).unwrap();
    assert_eq!(restore_reported_time(&location, &report).await, 1);
}

/// Returns the first report of `follower` whose `last_time_ms` is after the call.
async fn wait_for_later_report(follower: &mut Child) -> Json {
    let start_time_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let mut lines = BufReader::new(follower.stdout.as_mut().unwrap()).lines();
    loop {
        // An earlier reader may have consumed a part of the first line.
        let report =
            serde_json::from_str::<Json>(&lines.next_line().await.unwrap().unwrap()).unwrap_or_default();
        if report["last_time_ms"].as_u64() > Some(start_time_ms) {
            return report;
        }
    }
}

async fn start_idle_follower(cluster: &TestCluster, location: &str) -> Child {
    let command_line = format!("backup --all --to {location} --follow --interval-ms 500 --json");
    let mut follower = build_command(cluster, &command_line).spawn().unwrap();
    wait_for_later_report(&mut follower).await;
    follower
}

#[tokio::test]
async fn idle_follower_reports_restorable_times_after_the_object_of_another_run() {
    let (cluster, location) = start_cluster_with_backup().await;
    let mut follower = start_idle_follower(&cluster, &location).await;
    run_json_command(&cluster, &format!("backup --all --to {location}")).await;
    let report = wait_for_later_report(&mut follower).await;
    follower.kill().await.unwrap();
    assert_eq!(restore_reported_time(&location, &report).await, 1);
}

#[tokio::test]
#[should_panic(expected = "the backup covers")]
async fn late_write_keeps_the_time_that_a_killed_idle_follower_has_reported() {
    let (cluster, location) = start_cluster_with_backup().await;
    let mut follower = start_idle_follower(&cluster, &location).await;
    wait_for_later_report(&mut follower).await;
    let paths = [
        find_object_directory(location.as_ref()).join("progress"),
        Path::new(&location).join("manifest.json"),
    ];
    let contents = paths.each_ref().map(|path| fs::read(path).unwrap());
    let report = wait_for_later_report(&mut follower).await;
    follower.kill().await.unwrap();
    paths.iter().zip(contents).for_each(|(path, content)| fs::write(path, content).unwrap());
    assert_eq!(restore_reported_time(&location, &report).await, 1);
}
