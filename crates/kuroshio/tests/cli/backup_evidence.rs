//! A restore has every commit that `backup` reported, or fails and names what is missing.

use std::fs;
use std::path::{Path, PathBuf};

use kuroshio_client::{BundleBuilder, Client, CommitOutcome, Database, DatabaseDefinition, SettingsUpdate};
use kuroshio_proto::key;
use rustix::process::Signal;
use serde_json::Value as Json;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::backup_locations::{
    is_trimmed, push_value, read_manifest, restore_copy, start_follower, stop_follower,
};
use crate::backup_points::create_database_at_sequence;
use crate::common::{TestCluster, assert_failure, resolve_repository_path, send_signal, wait_until};
use crate::model::*;
use crate::program::*;

/// Returns the objects whose names begin with `prefix`, in the order of their indexes.
fn list_objects(location: &str, prefix: &str) -> Vec<PathBuf> {
    let list_directory = |path| fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut paths = Vec::from_iter(list_directory(PathBuf::from(location)).flat_map(list_directory));
    paths.retain(|path| get_file_name(path).starts_with(prefix));
    paths.sort();
    paths
}

fn get_file_name(path: &Path) -> &str {
    path.file_name().unwrap().to_str().unwrap()
}

/// Returns a time that is after every earlier commit, and that a later backup covers.
async fn wait_for_elapsed_time(client: &Client) -> u64 {
    let time_ms = client.get_cluster_time_ms().await.unwrap() + 200;
    wait_until("time_ms has passed", async || client.get_cluster_time_ms().await.unwrap() > time_ms + 500)
        .await;
    time_ms
}

async fn push_values(database: &Database, commit_count: usize) {
    for _ in 0..commit_count {
        push_value(database).await;
    }
}

/// Runs `backup --all`, and returns its standard error.
async fn back_up_all(cluster: &TestCluster, location: &str) -> String {
    let output = run_command(cluster, &format!("backup --all --to {location}")).await;
    expect_exit_code(&output, 0);
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn lost_object_is_named_although_the_manifest_does_not_count_it() {
    let cluster = start_cluster().await;
    let database = cluster.create_database("game", REGION).await;
    for (name, selection, run_count) in [("sole", "game", 1), ("all", "--all", 1), ("idle", "--all", 2)] {
        let location = build_path(&cluster, name);
        let (backup, manifest_path) =
            (format!("backup {selection} --to {location}"), format!("{location}/manifest.json"));
        let (mut manifests, mut sequences, mut start_indexes) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..4 {
            sequences.push(push_value(&database).await);
            // A run of `--all` can store a further object without a commit, and a repeated run does.
            start_indexes.push(list_objects(&location, "feed-").len());
            for _ in 0..run_count {
                run_json_command(&cluster, &backup).await;
            }
            manifests.push(fs::read(&manifest_path).unwrap());
        }
        fs::write(&manifest_path, &manifests[0]).unwrap();
        let paths = list_objects(&location, "feed-");
        // An earlier release writes no receipts, so only a later object shows the loss.
        let runs = [(&paths[start_indexes[3]..], true), (&paths[start_indexes[2]..start_indexes[3]], false)];
        // Each object of a run is lost alone, and then all of them together.
        let losses = runs.into_iter().flat_map(|(run_paths, has_receipts)| {
            let selections = run_paths.chunks(1).chain((run_paths.len() > 1).then_some(run_paths));
            selections.map(move |lost_paths| (lost_paths, has_receipts))
        });
        for (lost_paths, has_receipts) in losses {
            if !has_receipts {
                list_objects(&location, "receipt-").iter().for_each(|path| fs::remove_file(path).unwrap());
            }
            let contents = Vec::from_iter(lost_paths.iter().map(|path| fs::read(path).unwrap()));
            let restore = format!("restore copy --source game --from {location}");
            lost_paths.iter().for_each(|path| fs::remove_file(path).unwrap());
            let point_restore = format!("{restore} --sequence {}", sequences[3]);
            // The last commit needs no object after its own.
            let is_point_affected = lost_paths[0] <= paths[start_indexes[3]];
            for command_line in
                [&restore, &backup].into_iter().chain(is_point_affected.then_some(&point_restore))
            {
                assert_failure(
                    &run_command(&cluster, command_line).await,
                    &format!("{} is missing", get_file_name(&lost_paths[0])),
                );
            }
            restore_copy(&cluster, &location, &format!("--source game --sequence {}", sequences[1])).await;
            lost_paths.iter().zip(contents).for_each(|(path, content)| fs::write(path, content).unwrap());
        }
    }
}

#[tokio::test]
async fn both_commands_count_the_commits_that_a_deletion_has_removed() {
    let cluster = start_cluster().await;
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    for name in ["game", "idle", "recreated"] {
        push_value(&cluster.create_database(name, REGION).await).await;
    }
    let [state, idle_state] =
        [read_state(&client.get_database("game")).await, read_state(&client.get_database("idle")).await];
    back_up_all(&cluster, &location).await;
    let time_ms = wait_for_elapsed_time(&client).await;
    push_values(&client.get_database("game"), 3).await;
    push_values(&client.get_database("recreated"), 2).await;
    futures::future::try_join_all(["game", "idle", "recreated"].map(|name| client.delete_database(name)))
        .await
        .unwrap();
    push_value(&cluster.create_database("recreated", REGION).await).await;

    let loss = "\"game\" was deleted, and the backup lacks its last 3 commits, after sequence 1";
    let stderr = back_up_all(&cluster, &location).await;
    assert!(stderr.contains(loss) && !stderr.contains("idle"), "{stderr}");
    assert!(
        stderr.contains("\"recreated\" was deleted, and the backup lacks its last 2 commits"),
        "{stderr}"
    );
    let (object_count, manifest) = (list_objects(&location, "feed-").len(), read_manifest(&location));
    assert!(!back_up_all(&cluster, &location).await.contains("warning"));
    // An idle run stores only its times.
    assert_eq!(list_objects(&location, "feed-").len(), object_count + 1);
    assert_eq!(read_manifest(&location)["deletions"], manifest["deletions"]);
    assert_failure(&run_command(&cluster, &format!("restore game --from {location}")).await, loss);
    for (flags, expected) in [
        ("--source game --sequence 1".to_owned(), &state),
        ("--source idle".to_owned(), &idle_state),
        (format!("--source idle --time {time_ms}"), &idle_state),
    ] {
        assert_equal_states(&restore_copy(&cluster, &location, &flags).await.0, expected);
    }
}

#[tokio::test]
async fn follower_of_one_database_records_its_deletion() {
    let cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    push_value(&database).await;
    let follower = start_follower(&cluster, &location).await;
    send_signal(follower.id().unwrap(), Signal::STOP);
    push_values(&database, 2).await;
    cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
    send_signal(follower.id().unwrap(), Signal::CONT);
    assert_failure(&wait_for_output(follower).await, "lacks its last 2 commits");
    for selection in ["game", "--all"] {
        let output = run_command(&cluster, &format!("restore {selection} --from {location}")).await;
        assert_failure(&output, "lacks its last 2 commits");
    }
    run_json_command(&cluster, &format!("restore game --from {location} --sequence 1")).await;
}

/// Deletes the database `name` while a client commits to it, and returns the last acknowledged sequence number.
async fn delete_during_commits(client: &Client, name: &str) -> u64 {
    let database = client.get_database(name);
    let mut last_sequence = push_value(&database).await;
    let commit_until_refused = async {
        let bundle = BundleBuilder::new().add_to_counter(key!["gold"], 1);
        while let CommitOutcome::Committed(commit) = database.commit(bundle.clone()).await {
            last_sequence = commit.versionstamp.sequence;
        }
    };
    tokio::join!(client.delete_database(name), commit_until_refused).0.unwrap();
    last_sequence
}

#[tokio::test]
async fn followers_store_every_commit_before_a_deletion() {
    let cluster = start_cluster().await;
    let client = cluster.connect_client(REGION).await;
    push_value(&cluster.create_database("game", REGION).await).await;
    let [sole_location, all_location] = ["sole", "all"].map(|name| build_path(&cluster, name));
    let mut followers = Vec::new();
    for arguments in [format!("game --to {sole_location}"), format!("--all --to {all_location}")] {
        let command_line = format!("backup {arguments} --follow --interval-ms 3600000 --json");
        let mut follower = build_command(&cluster, &command_line).spawn().unwrap();
        let mut reports = BufReader::new(follower.stdout.take().unwrap()).lines();
        reports.next_line().await.unwrap().unwrap();
        followers.push((follower, reports));
    }
    // No pass has listed it.
    cluster.create_database("match", REGION).await;
    let (game_sequence, match_sequence) =
        tokio::join!(delete_during_commits(&client, "game"), delete_during_commits(&client, "match"));
    let [(sole_follower, _sole_reports), (all_follower, _all_reports)] = followers.try_into().unwrap();
    stop_follower(all_follower).await;
    assert_failure(&wait_for_output(sole_follower).await, "was deleted");
    for (index, (location, name, sequence)) in [
        (&sole_location, "game", game_sequence),
        (&all_location, "game", game_sequence),
        (&all_location, "match", match_sequence),
    ]
    .into_iter()
    .enumerate()
    {
        let report =
            run_json_command(&cluster, &format!("restore copy-{index} --source {name} --from {location}"))
                .await;
        assert_eq!(report["source_sequence"], sequence);
    }
}

#[tokio::test]
#[should_panic(expected = "the backup lacks the trimmed point")]
async fn follower_has_the_points_of_a_feed_that_is_trimmed_between_its_passes() {
    let cluster = start_cluster().await;
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    let settings = SettingsUpdate { feed_retention_ms: Some(1), ..SettingsUpdate::default() };
    client
        .create_database(DatabaseDefinition { settings, ..DatabaseDefinition::new("game", REGION) })
        .await
        .unwrap();
    let database = client.get_database("game");
    let command_line = format!("backup --all --to {location} --follow --interval-ms 3600000 --json");
    let mut follower = build_command(&cluster, &command_line).spawn().unwrap();
    let mut reports = BufReader::new(follower.stdout.take().unwrap()).lines();
    reports.next_line().await.unwrap().unwrap();
    send_signal(follower.id().unwrap(), Signal::STOP);
    let (sequence, last_sequence) = (push_value(&database).await, push_value(&database).await);
    wait_until("the feed is trimmed", async || is_trimmed(&database, last_sequence).await).await;
    send_signal(follower.id().unwrap(), Signal::CONT);
    stop_follower(follower).await;
    let output =
        run_command(&cluster, &format!("restore copy --source game --from {location} --sequence {sequence}"))
            .await;
    assert!(output.status.success(), "the backup lacks the trimmed point: {output:?}");
}

#[tokio::test]
async fn backup_of_one_database_that_starts_after_its_deletion_records_it() {
    let (cluster, other_cluster) = tokio::join!(start_cluster(), start_cluster());
    for (name, is_recreated) in [("game", false), ("recreated", true)] {
        let (database, location) = (cluster.create_database(name, REGION).await, build_path(&cluster, name));
        let backup = format!("backup {name} --to {location}");
        push_value(&database).await;
        run_json_command(&cluster, &backup).await;
        other_cluster.create_database(name, REGION).await;
        other_cluster.connect_client(REGION).await.delete_database(name).await.unwrap();
        assert_failure(&run_command(&other_cluster, &backup).await, "does not exist");
        restore_copy(&cluster, &location, "").await;

        push_values(&database, 2).await;
        cluster.connect_client(REGION).await.delete_database(name).await.unwrap();
        if is_recreated {
            cluster.create_database(name, REGION).await;
        }
        for command_line in [format!("{backup} --follow"), format!("restore copy --from {location}")] {
            assert_failure(&run_command(&cluster, &command_line).await, "lacks its last 2 commits");
        }
        assert_failure(&run_command(&cluster, &backup).await, "was deleted");
        restore_copy(&cluster, &location, "--sequence 1").await;
    }
}

#[tokio::test]
async fn unfinished_loads_are_no_lost_databases_but_one_between_them_is() {
    let cluster = start_cluster().await;
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    push_value(&cluster.create_database("game", REGION).await).await;
    back_up_all(&cluster, &location).await;
    client.delete_database("game").await.unwrap();
    back_up_all(&cluster, &location).await;
    let replace_database = async |load_id| {
        client.delete_database("game").await.unwrap();
        let settings = SettingsUpdate { load_id, ..SettingsUpdate::default() };
        let definition = DatabaseDefinition { settings, ..DatabaseDefinition::new("game", REGION) };
        client.create_database(definition).await.unwrap();
    };
    // A pass sees first the successor of two loads, and then the tombstone of a load that has replaced another.
    for load_id in 1..=3 {
        replace_database(Some(load_id)).await;
    }
    assert!(!back_up_all(&cluster, &location).await.contains("warning"));
    replace_database(Some(4)).await;
    client.delete_database("game").await.unwrap();
    assert!(!back_up_all(&cluster, &location).await.contains("warning"));
    restore_copy(&cluster, &location, "--source game").await;

    for load_id in [Some(5), None, Some(6), Some(7)] {
        replace_database(load_id).await;
    }
    let loss = "was deleted before its first scan";
    assert!(back_up_all(&cluster, &location).await.contains(loss));
    assert_failure(&run_command(&cluster, &format!("restore game --from {location}")).await, loss);
}

#[tokio::test]
async fn restore_to_a_time_names_each_database_that_no_pass_has_seen() {
    let (cluster, new_cluster) = tokio::join!(start_cluster(), start_cluster());
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    push_value(&cluster.create_database("game", REGION).await).await;
    back_up_all(&cluster, &location).await;
    let earlier_time_ms = wait_for_elapsed_time(&client).await;
    for name in ["match", "recreated"] {
        push_value(&cluster.create_database(name, REGION).await).await;
    }
    let time_ms = wait_for_elapsed_time(&client).await;
    futures::future::try_join_all(["match", "recreated"].map(|name| client.delete_database(name)))
        .await
        .unwrap();
    cluster.create_database("recreated", REGION).await;
    let later_time_ms = wait_for_elapsed_time(&client).await;
    assert!(back_up_all(&cluster, &location).await.contains("\"match\" was deleted before its first scan"));

    let restore_time = async |time_ms: u64| {
        run_command(&new_cluster, &format!("restore --all --from {location} --time {time_ms}")).await
    };
    let output = restore_time(time_ms).await;
    for name in ["match", "recreated"] {
        assert_failure(&output, &format!("cannot restore database {name:?}"));
    }
    assert!(!String::from_utf8_lossy(&restore_time(earlier_time_ms).await.stderr).contains("match"));
    expect_exit_code(&restore_time(later_time_ms).await, 0);
    // Every name of the backup exists by now, but the source may have had others.
    assert_failure(&restore_time(later_time_ms + 3_600_000).await, "the list of databases only before");
}

#[tokio::test]
async fn restore_of_all_databases_refuses_a_backup_without_a_pass() {
    let cluster = start_cluster().await;
    let location = build_path(&cluster, "backup");
    back_up_all(&cluster, &location).await;
    assert_eq!(
        run_json_command(&cluster, &format!("restore --all --from {location}")).await["restored_count"],
        0
    );
    // A run that fails before its first object leaves only its first manifest.
    list_objects(&location, "").iter().for_each(|path| fs::remove_file(path).unwrap());
    fs::copy(format!("{location}/origin.json"), format!("{location}/manifest.json")).unwrap();
    assert_failure(
        &run_command(&cluster, &format!("restore --all --from {location}")).await,
        "holds no complete backup",
    );
}

#[tokio::test]
async fn time_that_an_idle_follower_has_reported_is_restored_after_its_kill() {
    let cluster = start_cluster().await;
    let location = build_path(&cluster, "backup");
    push_value(&cluster.create_database("game", REGION).await).await;
    let command_line = format!("backup --all --to {location} --follow --interval-ms 500 --json");
    let mut follower = build_command(&cluster, &command_line).spawn().unwrap();
    let mut reports = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut time_ms = Json::Null;
    for _ in 0..4 {
        time_ms = serde_json::from_str::<Json>(&reports.next_line().await.unwrap().unwrap()).unwrap()["last_time_ms"].take();
    }
    follower.kill().await.unwrap();
    restore_copy(&cluster, &location, &format!("--source game --time {time_ms}")).await;
}

#[tokio::test]
async fn damage_after_a_time_does_not_prevent_its_restore() {
    let cluster = start_cluster().await;
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    let [busy, quiet] =
        [cluster.create_database("busy", REGION).await, cluster.create_database("quiet", REGION).await];
    let extend_backup = async |database| {
        push_value(database).await;
        // A run can store a further object without a commit, before or after the one with it.
        let start_index = list_objects(&location, "feed-").len();
        back_up_all(&cluster, &location).await;
        list_objects(&location, "feed-").split_off(start_index)
    };
    extend_backup(&quiet).await;
    let earlier_paths = extend_backup(&quiet).await;
    let (state, time_ms) = (read_state(&quiet).await, wait_for_elapsed_time(&client).await);
    let later_paths = [extend_backup(&busy).await, extend_backup(&quiet).await];
    extend_backup(&quiet).await;
    let flags = format!("--source quiet --time {time_ms}");
    for path in later_paths.iter().flatten() {
        fs::remove_file(path).unwrap();
        assert_equal_states(&restore_copy(&cluster, &location, &flags).await.0, &state);
    }
    let restore = format!("restore copy --from {location}");
    assert_failure(&run_command(&cluster, &format!("{restore} --source quiet")).await, "is missing");
    // Only the loss of an object without a commit can leave the exact state.
    let (mut failure_count, moved_path) = (0, build_path(&cluster, "object"));
    for (index, path) in earlier_paths.iter().enumerate() {
        fs::rename(path, &moved_path).unwrap();
        let name = format!("copy-{index}");
        let output = run_command(&cluster, &format!("restore {name} --from {location} {flags}")).await;
        if output.status.success() {
            assert_equal_states(&read_state(&client.get_database(&name)).await, &state);
        } else {
            assert_failure(&output, &format!("{} is missing", get_file_name(path)));
            assert_failure(&run_command(&cluster, &format!("db show {name}")).await, "does not exist");
            failure_count += 1;
        }
        fs::rename(&moved_path, path).unwrap();
    }
    assert!(failure_count > 0, "no restore needs one of {earlier_paths:?}");
    assert_failure(&run_command(&cluster, "db show copy").await, "does not exist");
}

#[tokio::test]
async fn restore_has_every_commit_although_an_object_without_one_is_lost() {
    let cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    push_value(&database).await;
    back_up_all(&cluster, &location).await;
    back_up_all(&cluster, &location).await;
    let idle_path = list_objects(&location, "feed-").pop().unwrap();
    push_value(&database).await;
    back_up_all(&cluster, &location).await;
    fs::remove_file(idle_path).unwrap();
    let (restored_state, _) = restore_copy(&cluster, &location, "--source game").await;
    assert_equal_states(&restored_state, &read_state(&database).await);
}

#[tokio::test]
async fn scan_before_the_first_commit_does_not_raise_the_restored_sequence_numbers() {
    let cluster = start_cluster().await;
    create_database_at_sequence(&cluster, "game", 1000).await;
    let mut sequences = Vec::new();
    for name in ["first", "second"] {
        let location = build_path(&cluster, name);
        back_up_all(&cluster, &location).await;
        run_json_command(&cluster, &format!("restore {name} --source game --from {location}")).await;
        sequences.push(push_value(&open_database(&cluster, name).await).await);
        push_value(&open_database(&cluster, "game").await).await;
    }
    assert!(sequences.is_sorted(), "{sequences:?}");
}

#[tokio::test]
async fn backup_of_all_databases_by_each_release_keeps_its_deleted_database() {
    for name in ["backup-v3-3fea47d4", "backup-v4", "backup-v4-a86b05b0"] {
        let (cluster, location) =
            (start_cluster().await, resolve_repository_path("crates/kuroshio/tests/fixtures").join(name));
        let run_restore = async |arguments: &str| -> Json {
            let mut command = build_command(&cluster, &format!("restore {arguments} --json --from"));
            parse_lines(&wait_for_output(command.arg(&location).spawn().unwrap()).await, 0).pop().unwrap()
        };
        assert_eq!(run_restore("--all").await["restored_count"], 1);
        assert_eq!(run_restore("deleted").await["source_sequence"], 1);
    }
}
