//! `backup --all` and `restore --all`.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use kuroshio_backup::{Location, Manifest};
use kuroshio_client::{
    Access, BundleBuilder, Client, Database, DatabaseDefinition, DatabaseRecord, IssuedToken, KeyRange,
    ScoreMode, TokenDefinition, key,
};
use rand::random_range;
use rustix::process::Signal;
use tokio::process::Child;

use crate::backup_locations::{is_trimmed, push_value, stop_follower};
use crate::backup_outages::wait_for_lines;
use crate::common::{TestCluster, assert_failure, send_signal, wait_until};
use crate::model::*;
use crate::program::*;

async fn create_databases(client: &Client, database_count: usize) -> Vec<Database> {
    let names = (0..database_count).map(|index| format!("game-{index}"));
    client
        .create_databases(names.clone().map(|name| DatabaseDefinition::new(name, REGION)).collect())
        .await
        .unwrap();
    names.map(|name| client.get_database(name)).collect()
}

/// Returns the definition and every row of every database.
async fn read_cluster(cluster: &TestCluster) -> BTreeMap<String, (DatabaseRecord, State)> {
    let client = cluster.connect_client(REGION).await;
    let read_database = async |mut record: DatabaseRecord| {
        record.settings.initial_sequence = 0;
        let state = read_state(&client.get_database(&record.name)).await;
        (record.name.clone(), (record, state))
    };
    join_all(client.list_databases(None, 1000).await.unwrap().0.into_iter().map(read_database))
        .await
        .into_iter()
        .collect()
}

async fn assert_cluster_equals(cluster: &TestCluster, expected: &BTreeMap<String, (DatabaseRecord, State)>) {
    let actual = read_cluster(cluster).await;
    assert_eq!(Vec::from_iter(actual.keys()), Vec::from_iter(expected.keys()));
    for ((record, state), (expected_record, expected_state)) in actual.values().zip(expected.values()) {
        assert_eq!(record, expected_record);
        assert_equal_states(state, expected_state);
    }
}

async fn load_manifest(location: &str) -> Manifest {
    Manifest::load(&Location::open(location).unwrap(), None).await.unwrap().unwrap()
}

async fn start_worker(cluster: &TestCluster, location: &str, partition: &str) -> Child {
    let command_line =
        format!("backup --all --to {location} --partition {partition} --follow --interval-ms 30 --json");
    let mut worker = build_command(cluster, &command_line).spawn().unwrap();
    wait_for_lines(&mut worker.stdout, "database_count", 1).await;
    worker
}

/// Waits until the followed backup covers a time after the call, and returns that time.
async fn wait_for_current_time(client: &Client, location: &str) -> u64 {
    let time_ms = client.get_cluster_time_ms().await.unwrap() + 100;
    wait_until("the backup is current", async || {
        load_manifest(location).await.get_end_time_ms() > Some(time_ms + 500)
    })
    .await;
    time_ms
}

fn generate_bundle() -> BundleBuilder {
    let choose_key = || key!["item", random_range(0..3), random_range(0..20)];
    let bundle = BundleBuilder::new()
        .add_to_counter(key!["gold"], 1)
        .set_value(choose_key(), random_range(0..1000))
        .set_value_with_ttl(choose_key(), "session", Duration::from_secs(86_400))
        .set_value_with_ttl(key!["lock", random_range(0..20)], 1, Duration::from_millis(50))
        .set_score(key!["board"], random_range(0..100), random_range(0..1000), ScoreMode::Set)
        .delete_key(choose_key());
    match random_range(0..20) {
        0 => BundleBuilder::new().purge_range(KeyRange::from_prefix(&key!["item", random_range(0..3)])),
        _ => bundle,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn partitions_restore_every_row_after_crashes_and_changes_of_the_catalog() {
    let flags = ["--regions=2", "--rtt-ms=2"];
    let (mut cluster, new_cluster) = tokio::join!(TestCluster::start(&flags), TestCluster::start(&flags));
    let (client, other_region) = (cluster.connect_client(REGION).await, cluster.file.regions[1].clone());
    let databases = create_databases(&client, 40).await;
    let (first, second) = (build_path(&cluster, "first"), build_path(&cluster, "second"));
    let mut history = History::fill_database(&databases[0]).await;
    let (writers, should_stop) = (Writers::start_writers(&databases[0]), AtomicBool::new(false));
    push_value(&databases[1]).await;
    let write_bundles = async |_| {
        while !should_stop.load(Ordering::Relaxed) {
            commit_bundle(&databases[random_range(10..40)], generate_bundle()).await;
        }
    };
    let inject_faults = async {
        let (mut killed, second_worker) =
            tokio::join!(start_worker(&cluster, &first, "1/2"), start_worker(&cluster, &second, "2/2"));
        wait_for_current_time(&client, &first).await;
        killed.kill().await.unwrap();
        // Two processes then extend one location.
        let first_workers =
            tokio::join!(start_worker(&cluster, &first, "1/2"), start_worker(&cluster, &first, "1/2"));
        let middle_sequence = client.describe_database("game-0").await.unwrap().sequence.unwrap();
        for name in ["game-10", "game-11", "game-4"] {
            client.move_database(name, &other_region, None).await.unwrap();
            client.wait_for_move(name).await.unwrap();
        }
        join_all(
            ["game-1", "game-2", "game-3"].map(async |name| client.delete_database(name).await.unwrap()),
        )
        .await;
        for name in ["game-1", "game-2", "new"] {
            push_value(&cluster.create_database(name, REGION).await).await;
        }
        run_json_command(&cluster, "db update game-5 --max-commits-per-s 5000").await;
        let leader = cluster.find_leader("game-0").await;
        cluster.kill_node(&leader).await;
        wait_for_current_time(&client, &second).await;
        cluster.restart_node(&leader);
        should_stop.store(true, Ordering::Relaxed);
        ([first_workers.0, first_workers.1, second_worker], middle_sequence)
    };
    let (_, (workers, middle_sequence)) = tokio::join!(join_all((0..4).map(write_bundles)), inject_faults);
    writers.stop_writers(&mut history).await;
    join_all(workers.map(stop_follower)).await;

    let (expected, mut restored_count) = (read_cluster(&cluster).await, 0);
    for location in [&first, &second] {
        let summary = run_json_command(&new_cluster, &format!("restore --all --from {location}")).await;
        assert_eq!(summary["existing_count"], 0);
        restored_count += summary["restored_count"].as_u64().unwrap();
    }
    assert_eq!((restored_count, expected.len()), (40, 40));
    assert_cluster_equals(&new_cluster, &read_cluster(&cluster).await).await;

    let mut outputs = Vec::new();
    for location in [&first, &second] {
        let command_line =
            format!("restore copy --source game-0 --sequence {middle_sequence} --from {location}");
        outputs.push(run_command(&new_cluster, &command_line).await);
    }
    outputs.sort_by_key(|output| output.status.success());
    assert_failure(&outputs[0], "belongs to partition");
    expect_exit_code(&outputs[1], 0);
    assert_equal_states(
        &read_state(&open_database(&new_cluster, "copy").await).await,
        &history.compute_state(middle_sequence),
    );
}

#[tokio::test]
async fn restore_to_a_time_has_the_databases_of_that_time_and_idle_passes_store_no_object() {
    let (cluster, new_cluster) = tokio::join!(start_cluster(), start_cluster());
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    let databases = create_databases(&client, 5).await;
    join_all(databases[..4].iter().map(push_value)).await;
    let worker = start_worker(&cluster, &location, "1/1").await;
    client.delete_database("game-0").await.unwrap();
    wait_for_current_time(&client, &location).await;
    let (expected, object_count) =
        (read_cluster(&cluster).await, load_manifest(&location).await.feed.object_count);
    let time_ms = wait_for_current_time(&client, &location).await;
    assert_eq!(load_manifest(&location).await.feed.object_count, object_count);

    push_value(&databases[1]).await;
    wait_for_current_time(&client, &location).await;
    // The worker misses the time in which the name is unused.
    send_signal(worker.id().unwrap(), Signal::STOP);
    client.delete_database("game-2").await.unwrap();
    cluster.create_database("empty", REGION).await;
    for name in ["game-0", "game-2"] {
        push_value(&cluster.create_database(name, REGION).await).await;
    }
    send_signal(worker.id().unwrap(), Signal::CONT);
    stop_follower(worker).await;
    run_json_command(&new_cluster, &format!("restore --all --from {location} --time {time_ms}")).await;
    assert_cluster_equals(&new_cluster, &expected).await;
    run_json_command(&new_cluster, &format!("restore copy --source game-2 --from {location}")).await;
    assert_equal_states(
        &read_state(&open_database(&new_cluster, "copy").await).await,
        &read_state(&databases[2]).await,
    );
}

#[tokio::test]
async fn restore_to_a_time_between_two_passes_omits_a_later_database() {
    let flags = ["--regions=2", "--rtt-ms=2"];
    let (cluster, new_cluster) = tokio::join!(TestCluster::start(&flags), TestCluster::start(&flags));
    let client = cluster.connect_client(REGION).await;
    let [location, later_location] = ["backup", "later"].map(|name| build_path(&cluster, name));
    cluster.create_database("recreated", REGION).await;
    client.delete_database("recreated").await.unwrap();
    run_json_command(&cluster, &format!("backup --all --to {location}")).await;
    push_value(&create_databases(&client, 2).await[0]).await;
    let expected = read_cluster(&cluster).await;
    let time_ms = client.get_cluster_time_ms().await.unwrap() + 500;
    wait_until("time_ms has passed", async || client.get_cluster_time_ms().await.unwrap() > time_ms + 500)
        .await;

    for name in ["empty", "moved", "recreated"] {
        cluster.create_database(name, REGION).await;
    }
    push_value(&cluster.create_database("written", REGION).await).await;
    client.move_database("moved", &cluster.file.regions[1], None).await.unwrap();
    client.wait_for_move("moved").await.unwrap();
    // The later location does not know when the first database of the name "recreated" was deleted.
    for (location, is_failure_expected) in [(&location, false), (&later_location, true)] {
        run_json_command(&cluster, &format!("backup --all --to {location}")).await;
        let output =
            run_command(&new_cluster, &format!("restore --all --from {location} --time {time_ms}")).await;
        expect_exit_code(&output, is_failure_expected.into());
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(
            stderr.matches("cannot restore database").count(),
            usize::from(is_failure_expected),
            "{stderr}"
        );
        assert_eq!(stderr.contains("\"recreated\""), is_failure_expected, "{stderr}");
        assert_cluster_equals(&new_cluster, &expected).await;
    }
}

#[tokio::test]
async fn trimmed_feed_is_scanned_again_and_a_failed_restore_continues() {
    let (cluster, new_cluster) = tokio::join!(start_cluster(), start_cluster());
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    let (backup, restore) =
        (format!("backup --all --to {location}"), format!("restore --all --from {location}"));
    let databases = create_databases(&client, 3).await;
    run_json_command(&cluster, &backup).await;
    run_json_command(&cluster, "db update game-0 --feed-retention-ms 1").await;
    let sequence = join_all(databases.iter().map(push_value)).await[0];
    wait_until("the feed is trimmed", async || is_trimmed(&databases[0], sequence).await).await;
    let output = run_command(&cluster, &backup).await;
    expect_exit_code(&output, 0);
    assert!(String::from_utf8_lossy(&output.stderr).contains("scanning database \"game-0\" again"));
    for (cluster, command_line) in [
        (&new_cluster, backup.clone()),
        (&cluster, format!("{backup} --partition 1/2")),
        (&cluster, format!("backup game-1 --to {location}")),
    ] {
        assert_failure(&run_command(cluster, &command_line).await, "holds a backup of partition 1/1");
    }

    let list_directory = |path| fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut paths = list_directory(location.clone().into()).flat_map(list_directory);
    let page_path: std::path::PathBuf =
        paths.find(|path| path.to_string_lossy().contains("snapshot-")).unwrap();
    let page = fs::read(&page_path).unwrap();
    fs::write(&page_path, &page[1..]).unwrap();
    assert_failure(
        &run_command(&new_cluster, &restore).await,
        "cannot restore database \"game-0\": the backup is damaged",
    );
    fs::write(&page_path, page).unwrap();
    let summary = run_json_command(&new_cluster, &restore).await;
    assert_eq!([&summary["restored_count"], &summary["existing_count"]], [1, 2]);
    assert_cluster_equals(&new_cluster, &read_cluster(&cluster).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_ends_while_active_databases_keep_appearing_and_is_restored_without_an_error() {
    let flags = ["--regions=2", "--nodes-per-region=1", "--rtt-ms=150"];
    let (cluster, new_cluster) = tokio::join!(TestCluster::start(&flags), TestCluster::start(&flags));
    let (home_region, location) = (&cluster.file.regions[1], build_path(&cluster, "backup"));
    let (client, created_count) = (cluster.connect_client(home_region).await, AtomicUsize::new(0));
    let write_databases = async {
        let mut writers = tokio::task::JoinSet::new();
        loop {
            let name = format!("match-{}", created_count.load(Ordering::Relaxed));
            client.create_database(DatabaseDefinition::new(&name, home_region)).await.unwrap();
            let database = client.get_database(name);
            writers.spawn(tokio::time::timeout(Duration::from_secs(6), async move {
                loop {
                    push_value(&database).await;
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            }));
            created_count.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    let run_backup = async {
        wait_until("3 databases exist", async || created_count.load(Ordering::Relaxed) >= 3).await;
        run_json_command(&cluster, &format!("backup --all --to {location}")).await
    };
    let report = tokio::select! { report = run_backup => report, () = write_databases => unreachable!() };
    let summary = run_json_command(&new_cluster, &format!("restore --all --from {location}")).await;
    assert!(summary["restored_count"].as_u64() >= Some(3), "{summary}");
    assert_eq!(summary["restored_count"], report["database_count"]);
    let report = run_json_command(&cluster, &format!("backup --all --to {location}")).await;
    assert!(report["database_count"].as_u64() >= Some(created_count.into_inner() as u64), "{report}");
}

pub async fn issue_token(client: &Client, scopes: &[&str], access: Access) -> IssuedToken {
    let databases = scopes.iter().map(|&scope| scope.into()).collect();
    client.create_token(TokenDefinition { databases, access, description: String::new() }).await.unwrap()
}

pub async fn can_read(cluster: &TestCluster, issued: &IssuedToken, name: &str) -> bool {
    let output = run_command(cluster, &format!("db show {name} --token {}", issued.token)).await;
    if !output.status.success() {
        assert_failure(&output, "token");
    }
    output.status.success()
}

#[tokio::test]
async fn only_keep_tokens_restores_tokens_and_none_reaches_another_database() {
    let (cluster, new_cluster) = tokio::join!(start_cluster(), start_cluster());
    let client = cluster.connect_client(REGION).await;
    let [early, late, scoped] = ["early", "late", "scoped"].map(|name| build_path(&cluster, name));
    create_databases(&client, 4).await;
    let [shared, prefix, revoked, replaced, outdated] = join_all(
        [&["game-0", "game-1", "game-2"][..], &["game-*"], &["game-0"], &["game-0"], &["game-3"]]
            .map(|scopes| issue_token(&client, scopes, Access::Admin)),
    )
    .await
    .try_into()
    .ok()
    .unwrap();
    assert_eq!(run_json_command(&cluster, &format!("backup --all --to {early}")).await["token_count"], 5);
    let summary =
        run_json_command(&cluster, &format!("backup --all --to {scoped} --token {}", shared.token)).await;
    assert_eq!([&summary["database_count"], &summary["token_count"]], [3, 0]);
    let (_, rotated, ()) = tokio::try_join!(
        client.revoke_token(&revoked.record.id),
        client.rotate_token(&replaced.record.id),
        client.delete_database("game-3")
    )
    .unwrap();
    let rotated = rotated.unwrap();
    // In a location that both kinds of token extend, the stored tokens could lack a revocation from before its end.
    for (arguments, expected) in [
        (format!("{early} --token {}", prefix.token), "with its tokens, expected"),
        (scoped.clone(), "without tokens, expected"),
    ] {
        assert_failure(&run_command(&cluster, &format!("backup --all --to {arguments}")).await, expected);
    }
    cluster.create_database("game-3", REGION).await;
    assert_eq!(run_json_command(&cluster, &format!("backup --all --to {late}")).await["token_count"], 4);

    let restore_new_cluster = async {
        run_json_command(&new_cluster, &format!("restore game-2 --from {late}")).await;
        assert_eq!(new_cluster.connect_client(REGION).await.list_tokens().await.unwrap(), []);
        for location in [&late, &early] {
            run_json_command(&new_cluster, &format!("restore --all --keep-tokens --from {location}")).await;
            for (issued, name, is_expected) in [
                (&shared, "game-0", true),
                (&shared, "game-1", true),
                (&shared, "game-2", false),
                (&prefix, "game-3", true),
                (&rotated, "game-0", true),
                (&replaced, "game-0", false),
                (&revoked, "game-0", false),
                (&outdated, "game-3", false),
            ] {
                assert_eq!(
                    can_read(&new_cluster, issued, name).await,
                    is_expected,
                    "{:?} on {name}",
                    issued.record
                );
            }
        }
    };
    let restore_in_place = async {
        join_all(
            ["game-0", "game-1", "game-2"].map(async |name| client.delete_database(name).await.unwrap()),
        )
        .await;
        let command_line = format!("restore game-0 --keep-tokens --from {early}");
        let output = run_command(&cluster, &format!("{command_line} --token {}", prefix.token)).await;
        assert_failure(&output, "requires the admin token");
        run_json_command(&cluster, &command_line).await;
        run_json_command(&cluster, &format!("restore game-1 --keep-tokens --from {scoped}")).await;
        run_json_command(&cluster, &format!("restore game-2 --from {early}")).await;
        for (issued, name, is_expected) in [
            (&shared, "game-0", true),
            (&shared, "game-1", true),
            (&shared, "game-2", false),
            (&rotated, "game-0", true),
            (&replaced, "game-0", false),
            (&revoked, "game-0", false),
        ] {
            assert_eq!(can_read(&cluster, issued, name).await, is_expected, "{:?} on {name}", issued.record);
        }
    };
    tokio::join!(restore_new_cluster, restore_in_place);
}
