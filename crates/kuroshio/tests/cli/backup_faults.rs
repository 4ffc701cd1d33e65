//! Damaged backups, trimmed feeds, refused tokens and interrupted restores.

use std::fs;
use std::future::pending;
use std::path::PathBuf;

use kuroshio_backup::{Backup, Connection, Location};
use kuroshio_client::{Access, BundleBuilder, ChangesRequest, ClientConfig, key};
use kuroshio_proto::transfer::Partition;
use rustix::process::Signal;

use crate::backup_all::issue_token;
use crate::backup_locations::push_value;
use crate::common::{WAIT_TIMEOUT, assert_failure, send_signal, wait_until};
use crate::model::*;
use crate::program::*;

/// Returns `manifest.json`, `origin.json` and then the objects that a restore needs.
fn list_files(location: &str) -> Vec<PathBuf> {
    let list_directory = |path: PathBuf| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let (directories, mut files): (Vec<_>, Vec<_>) =
        list_directory(location.into()).partition(|path| path.is_dir());
    files.sort();
    files.extend(directories.into_iter().flat_map(list_directory));
    files.retain(|path| !path.to_string_lossy().contains("/receipt-"));
    files
}

#[tokio::test]
async fn damage_to_any_file_is_refused_and_leaves_no_database() {
    let cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    for index in 0..3 {
        commit_bundle(&database, BundleBuilder::new().set_value(key!["item", index], "sword")).await;
        run_json_command(&cluster, &format!("backup game --to {location}")).await;
    }
    let (files, restore) = (list_files(&location), format!("restore copy --from {location}"));
    assert_eq!(files.len(), 5);
    for (index, path) in files.iter().enumerate() {
        let content = fs::read(path).unwrap();
        let mut flipped = content.clone();
        flipped[content.len() / 2] ^= 1;
        let other_content = fs::read(&files[(index + 2) % 3 + 2]).unwrap();
        for damaged in [Some(flipped), Some(content[..content.len() - 1].to_vec()), Some(other_content), None]
        {
            let is_manifest_missing = index == 0 && damaged.is_none();
            damaged.map_or_else(|| fs::remove_file(path), |damaged| fs::write(path, damaged)).unwrap();
            let expected_text =
                if is_manifest_missing { "no complete backup" } else { "the backup is damaged" };
            assert_failure(&run_command(&cluster, &restore).await, expected_text);
            assert_failure(&run_command(&cluster, "db show copy").await, "does not exist");
        }
        fs::write(path, content).unwrap();
    }
    let manifest = fs::read_to_string(&files[0]).unwrap();
    fs::write(&files[0], manifest.replace(r#""format_version":3"#, r#""format_version":5"#)).unwrap();
    assert_failure(&run_command(&cluster, &restore).await, "format_version 5, expected 1..=4");
    fs::write(&files[0], manifest).unwrap();
    run_json_command(&cluster, &restore).await;
    assert_equal_states(
        &read_state(&open_database(&cluster, "copy").await).await,
        &read_state(&database).await,
    );
}

#[tokio::test]
async fn extension_adopts_uncounted_objects_and_refuses_a_trimmed_feed_or_another_database() {
    let cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    let (backup, manifest_path) =
        (format!("backup game --to {location}"), format!("{location}/manifest.json"));
    let push_value = async || commit_bundle(&database, BundleBuilder::new().push_value(key!["log"], 1)).await;
    run_json_command(&cluster, &backup).await;
    let old_manifest = fs::read(&manifest_path).unwrap();
    push_value().await;
    run_json_command(&cluster, &backup).await;
    // As after a crash between an object and the manifest.
    fs::write(&manifest_path, old_manifest).unwrap();
    let last_sequence = push_value().await.versionstamp.sequence;
    assert_eq!(run_json_command(&cluster, &backup).await["last_sequence"], last_sequence);
    let expected_state = read_state(&database).await;

    cluster.create_database("other", REGION).await;
    assert_failure(
        &run_command(&cluster, &format!("backup other --to {location}")).await,
        "another database",
    );

    run_json_command(&cluster, "db update game --feed-retention-ms 1").await;
    let request = ChangesRequest {
        after: Some(last_sequence),
        limit: 1,
        wait_ms: 0,
        prefix: None,
        ..ChangesRequest::default()
    };
    wait_until("the feed is trimmed", async || {
        push_value().await;
        database.get_changes(request.clone()).await.err()
    })
    .await;
    assert_failure(&run_command(&cluster, &format!("{backup} --follow")).await, "the feed was trimmed");
    run_json_command(&cluster, &format!("restore copy --from {location}")).await;
    assert_equal_states(&read_state(&open_database(&cluster, "copy").await).await, &expected_state);
}

#[tokio::test]
async fn interrupted_restore_serves_no_client_and_is_fenced_by_the_next() {
    let cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    History::fill_database(&database).await;
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    // A page that is a named pipe blocks the restore after it has begun.
    let page_path = list_files(&location).into_iter().skip(2).max().unwrap();
    let page = fs::read(&page_path).unwrap();
    fs::remove_file(&page_path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&page_path).status().unwrap().success());
    let restore = format!("restore copy --from {location}");
    let interrupted = build_command(&cluster, &restore).spawn().unwrap();
    let client = cluster.connect_client(REGION).await;
    let find_partial_copy =
        async || client.describe_database("copy").await.ok().filter(|copy| copy.size_bytes > Some(0));
    let load_id = wait_until("the restore has written keys", find_partial_copy).await.record.settings.load_id;
    send_signal(interrupted.id().unwrap(), Signal::KILL);

    assert_eq!(run_json_command(&cluster, "db show copy").await["state"], "incomplete");
    let node_name = &cluster.file.nodes[0].name;
    for (method, path, body) in [
        ("POST", "read", Some(serde_json::json!({"keys": [["item", 1]]}))),
        ("POST", "read", Some(serde_json::json!({"keys": [["item", 1]], "consistency": "eventual"}))),
        ("POST", "commit", Some(serde_json::json!({"request_id": "early"}))),
        ("GET", "changes?after=now", None),
        ("GET", "requests/early", None),
    ] {
        let (status_code, reply) =
            cluster.send_request(node_name, method, &format!("/v1/databases/copy/{path}"), body).await;
        assert!(status_code == 503 && reply["message"].as_str().unwrap().contains("incomplete"), "{reply}");
    }
    let backup_of_copy = format!("backup copy --to {}", build_path(&cluster, "other"));
    assert_failure(&run_command(&cluster, &backup_of_copy).await, "incomplete");

    fs::remove_file(&page_path).unwrap();
    fs::write(&page_path, page).unwrap();
    run_json_command(&cluster, &restore).await;
    let delayed_bundle = serde_json::json!({
        "request_id": "delayed",
        "checks": [{"key": ["$load", load_id.unwrap().to_string()], "versionstamp": null}],
        "mutations": [{"op": "delete", "key": ["item", 1]}],
    });
    let (status_code, _) = cluster
        .send_request(node_name, "POST", "/v1/databases/copy/commit?incarnation=1", Some(delayed_bundle))
        .await;
    assert_eq!(status_code, 503);
    assert_equal_states(
        &read_state(&open_database(&cluster, "copy").await).await,
        &read_state(&database).await,
    );
}

#[tokio::test]
async fn follower_ends_if_only_its_fetches_have_an_invalid_token() {
    let cluster = start_cluster().await;
    let (client, database) =
        (cluster.connect_client(REGION).await, cluster.create_database("game", REGION).await);
    let (issued, config) =
        (issue_token(&client, &["*"], Access::Read).await, cluster.file.build_client_config(REGION));
    // Only the connections for the data prefer a region.
    let list_configs = move |region: Option<&str>| {
        let token = if region.is_some() { &issued.token } else { &config.token }.clone();
        Ok(vec![ClientConfig { token, ..config.clone() }])
    };
    let connection = Connection::connect("", None, WAIT_TIMEOUT, list_configs).await.unwrap();
    let (location, partition) =
        (Location::create(&build_path(&cluster, "backup")).unwrap(), Partition { number: 1, count: 1 });
    let mut backup = Backup::create_or_extend_all(connection, location, partition, true).await.unwrap();
    let first_report = backup.follow_feed(None, pending(), |backup| {
        anyhow::ensure!(backup.get_manifest().get_end_time_ms().is_none(), "scanned");
        Ok(())
    });
    assert_eq!(first_report.await.unwrap_err().to_string(), "scanned");
    client.revoke_token(&issued.record.id).await.unwrap();
    push_value(&database).await;
    let result = tokio::time::timeout(WAIT_TIMEOUT, backup.follow_feed(None, pending(), |_| Ok(()))).await;
    let error = result.expect("the follower still runs").unwrap_err();
    assert!(error.to_string().contains("token"), "{error}");
}
