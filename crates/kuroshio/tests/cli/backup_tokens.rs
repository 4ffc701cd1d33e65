//! `restore NAME --keep-tokens`.

use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use futures::future::{OptionFuture, join_all};
use kuroshio_client::{Access, DatabaseDefinition, IssuedToken, SettingsUpdate};
use serde_json::json;

use crate::backup_all::{can_read, issue_token};
use crate::backup_clocks::set_clock_offset;
use crate::backup_locations::{convert_to_format_version_1, push_value, read_manifest, write_manifest};
use crate::backup_lost_shards::lose_remote_shards;
use crate::common::{TestCluster, assert_failure, wait_until};
use crate::program::*;

/// Returns the standard error of a restore that must succeed.
async fn restore_game(cluster: &TestCluster, location: &str) -> String {
    let output = run_command(cluster, &format!("restore game --keep-tokens --from {location}")).await;
    expect_exit_code(&output, 0);
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn restore_of_one_database_imports_invalidations_and_the_prefixes_that_reach_no_other() {
    let (cluster, standby) = tokio::join!(start_cluster(), start_cluster());
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    let backup = format!("backup --all --to {location}");
    cluster.create_database("game", REGION).await;
    standby.create_database("gallery", REGION).await;
    let mut tokens = Vec::new();
    for scopes in [&["game*"][..], &["game*"], &["game*"], &["ga*"], &["game", "gal*"]] {
        tokens.push(issue_token(&client, scopes, Access::Read).await);
    }
    let [kept, revoked, replaced, wide, mixed] = &tokens[..] else { unreachable!() };
    run_json_command(&cluster, &backup).await;
    let stderr = restore_game(&standby, &location).await;
    for (issued, is_expected) in
        [(kept, true), (revoked, true), (replaced, true), (wide, false), (mixed, false)]
    {
        assert_eq!(can_read(&standby, issued, "game").await, is_expected, "{:?}", issued.record);
        assert_eq!(stderr.contains(&issued.record.id), !is_expected, "{stderr}");
    }
    assert!(!can_read(&standby, mixed, "gallery").await);

    let (_, rotated) =
        tokio::try_join!(client.revoke_token(&revoked.record.id), client.rotate_token(&replaced.record.id))
            .unwrap();
    run_json_command(&cluster, &backup).await;
    standby.connect_client(REGION).await.delete_database("game").await.unwrap();
    restore_game(&standby, &location).await;
    for (issued, is_expected) in
        [(kept, true), (revoked, false), (replaced, false), (&rotated.unwrap(), true)]
    {
        assert_eq!(can_read(&standby, issued, "game").await, is_expected, "{:?}", issued.record);
    }
}

#[tokio::test]
async fn token_follows_each_restore_of_its_database_and_implies_the_incarnation() {
    let cluster = start_cluster().await;
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    push_value(&cluster.create_database("game", REGION).await).await;
    let issued = issue_token(&client, &["game"], Access::Write).await;
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    client.delete_database("game").await.unwrap();
    restore_game(&cluster, &location).await;
    let issued = client.rotate_token(&issued.record.id).await.unwrap().unwrap();
    let later = issue_token(&client, &["game"], Access::Write).await;
    client.delete_database("game").await.unwrap();

    let stderr = restore_game(&cluster, &location).await;
    assert!(stderr.contains(&later.record.id) && !stderr.contains(&issued.record.id), "{stderr}");
    assert!(!can_read(&cluster, &later, "game").await);
    assert!(can_read(&cluster, &issued, "game").await);
    let url = format!("{}/v1/databases/game/commit", cluster.file.nodes[0].url);
    let request =
        cluster.http.post(url).bearer_auth(&issued.token).body(json!({"request_id": "order"}).to_string());
    assert_eq!(request.send().await.unwrap().status(), 200);
}

#[tokio::test]
async fn token_issued_after_the_backup_follows_each_restore() {
    let cluster = start_cluster().await;
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    push_value(&cluster.create_database("game", REGION).await).await;
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    let issued = issue_token(&client, &["game"], Access::Read).await;
    for _ in 0..2 {
        client.delete_database("game").await.unwrap();
        assert!(!restore_game(&cluster, &location).await.contains(&issued.record.id));
        assert!(can_read(&cluster, &issued, "game").await);
    }
}

/// Kills all nodes, and deletes their data.
async fn erase_disks(cluster: &TestCluster) {
    join_all(cluster.file.nodes.iter().map(|node| cluster.kill_node(&node.name))).await;
    for node in &cluster.file.nodes {
        // With only its first identity, a node founds the shards again.
        let data_directory = cluster.get_data_directory(&node.name);
        let identity = std::fs::read(data_directory.join("identity.json")).unwrap();
        std::fs::remove_dir_all(data_directory).unwrap();
        std::fs::remove_dir_all(data_directory.with_file_name("watermarks")).unwrap();
        std::fs::create_dir(data_directory).unwrap();
        std::fs::write(data_directory.join("identity.json"), identity).unwrap();
    }
}

#[tokio::test]
async fn token_of_a_repeated_incarnation_does_not_reach_the_copy() {
    let mut cluster = start_cluster().await;
    let location = build_path(&cluster, "backup");
    cluster.create_database("game", REGION).await;
    let first_token = issue_token(&cluster.connect_client(REGION).await, &["game"], Access::Read).await;
    run_json_command(&cluster, &format!("backup --all --to {location}")).await;
    erase_disks(&cluster).await;
    cluster.reopen_cluster().await;

    let client = cluster.connect_client(REGION).await;
    cluster.create_database("game", REGION).await;
    let second_token = issue_token(&client, &["game"], Access::Read).await;
    // The tombstone is that of the repeated incarnation at the first restore, and that of the copy at the second.
    for _ in 0..2 {
        client.delete_database("game").await.unwrap();
        assert!(restore_game(&cluster, &location).await.contains(&second_token.record.id));
        assert!(can_read(&cluster, &first_token, "game").await);
        assert!(!can_read(&cluster, &second_token, "game").await);
    }
}

/// Restarts all nodes. The first call with an `image_name` takes an image of each machine, and a later one restores it, which no node notices.
async fn restart_on_images(cluster: &mut TestCluster, image_name: &str) {
    join_all(cluster.file.nodes.iter().map(|node| cluster.kill_node(&node.name))).await;
    for node in &cluster.file.nodes {
        let directory = cluster.get_data_directory(&node.name).parent().unwrap();
        let image = Path::new(&build_path(cluster, &format!("{image_name}-{}", node.name))).to_owned();
        let mut paths = [directory, &image];
        if image.exists() {
            std::fs::remove_dir_all(directory).unwrap();
            paths.reverse();
        }
        assert!(std::process::Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }
    cluster.reopen_cluster().await;
}

async fn assert_token_is_listed(cluster: &TestCluster, location: &str, issued: &IssuedToken) {
    let stderr = restore_game(cluster, location).await;
    assert!(!can_read(cluster, issued, "game").await, "the token reaches the database of another tenant");
    assert!(stderr.contains(&issued.record.id), "{stderr}");
}

#[tokio::test]
async fn earlier_token_that_gets_a_repeated_incarnation_does_not_reach_the_copy() {
    for is_restored in [true, false] {
        let mut cluster = start_cluster().await;
        let [own_location, other_location] = ["own", "other"].map(|name| build_path(&cluster, name));
        cluster.create_database("game", REGION).await;
        let issued = issue_token(&cluster.connect_client(REGION).await, &["game"], Access::Admin).await;
        run_json_command(&cluster, &format!("backup game --to {own_location}")).await;
        restart_on_images(&mut cluster, "image").await;
        cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
        cluster.create_database("game", REGION).await;
        run_json_command(&cluster, &format!("backup game --to {other_location}")).await;
        restart_on_images(&mut cluster, "image").await;

        let client = cluster.connect_client(REGION).await;
        if is_restored {
            client.delete_database("game").await.unwrap();
            restore_game(&cluster, &own_location).await;
        } else {
            let url = format!("{}/v1/databases/game", cluster.file.nodes[0].url);
            let creation = cluster.http.put(&url).body(json!({"home_region": REGION}).to_string());
            for request in [cluster.http.delete(format!("{url}?revision=1")), creation] {
                request.bearer_auth(&issued.token).send().await.unwrap().error_for_status().unwrap();
            }
        }
        client.delete_database("game").await.unwrap();
        // A further database replaces the tombstone of the repeated incarnation.
        cluster.create_database("game", REGION).await;
        cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
        assert_token_is_listed(&cluster, &other_location, &issued).await;
    }
}

#[tokio::test]
async fn stored_token_of_a_repeated_incarnation_without_a_chain_does_not_reach_the_copy() {
    for is_token_lost in [true, false] {
        let (mut cluster, standby) = tokio::join!(start_cluster(), start_cluster());
        let (location, mut tokens) = (build_path(&cluster, "backup"), Vec::new());
        for has_chain in [!is_token_lost, is_token_lost] {
            restart_on_images(&mut cluster, "image").await;
            let client = cluster.connect_client(REGION).await;
            // A token that is issued for an unused name belongs to its next database.
            let database =
                OptionFuture::from(has_chain.then(|| cluster.create_database("game", REGION))).await;
            tokens.push(issue_token(&client, &["game"], Access::Read).await);
            if let Some(database) = database {
                push_value(&database).await;
            }
            run_json_command(&cluster, &format!("backup --all --to {location}")).await;
        }
        let [own_token, other_token] =
            [is_token_lost, !is_token_lost].map(|index| &tokens[usize::from(index)]);
        assert_token_is_listed(&standby, &location, other_token).await;
        assert!(can_read(&standby, own_token, "game").await);
    }
}

#[tokio::test]
async fn token_follows_the_backup_of_a_deleted_copy_into_another_cluster() {
    let (cluster, standby) = tokio::join!(start_cluster(), start_cluster());
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    let backup = format!("backup --all --to {location}");
    cluster.create_database("game", REGION).await;
    let issued = issue_token(&client, &["game"], Access::Read).await;
    run_json_command(&cluster, &backup).await;
    client.delete_database("game").await.unwrap();
    restore_game(&cluster, &location).await;
    run_json_command(&cluster, &backup).await;
    let later = issue_token(&client, &["game"], Access::Read).await;
    client.delete_database("game").await.unwrap();
    run_json_command(&cluster, &backup).await;
    let stderr = restore_game(&standby, &location).await;
    for issued in [&issued, &later] {
        assert!(can_read(&standby, issued, "game").await && !stderr.contains(&issued.record.id), "{stderr}");
    }
}

#[tokio::test]
async fn tokens_of_the_source_follow_each_restore() {
    let (cluster, standby) = tokio::join!(start_cluster(), start_cluster());
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    let backup = format!("backup --all --to {location}");
    let names = ["game", "chat"];
    for name in names {
        push_value(&cluster.create_database(name, REGION).await).await;
    }
    let mut tokens = vec![issue_token(&client, &names, Access::Read).await];
    for generation in 0..2 {
        run_json_command(&cluster, &backup).await;
        if generation == 0 {
            tokens.push(issue_token(&client, &names, Access::Read).await);
        }
        for name in names {
            client.delete_database(name).await.unwrap();
        }
        for name in names {
            // The extension before the second name has the tokens with their new binding of the first.
            run_json_command(&cluster, &backup).await;
            let restore = format!("restore {name} --keep-tokens --from {location}");
            let targets = if generation == 0 { vec![&cluster] } else { vec![&standby, &cluster] };
            for target in targets {
                expect_exit_code(&run_command(target, &restore).await, 0);
                for (index, issued) in tokens.iter().enumerate() {
                    assert!(
                        can_read(target, issued, name).await,
                        "token {index}, {name}, generation {generation}"
                    );
                }
            }
        }
    }
}

#[tokio::test]
async fn token_of_a_repeated_incarnation_does_not_reach_the_copy_after_a_start_on_images() {
    for is_extended in [false, true] {
        let mut cluster = start_cluster().await;
        let location = build_path(&cluster, "backup");
        let backup = format!("backup --all --to {location}");
        // Both histories have this token, which belongs to the next database of its name.
        issue_token(&cluster.connect_client(REGION).await, &["game"], Access::Read).await;
        restart_on_images(&mut cluster, "image").await;
        push_value(&cluster.create_database("game", REGION).await).await;
        let own_token = issue_token(&cluster.connect_client(REGION).await, &["game"], Access::Read).await;
        wait_for_later_extension(&cluster, &backup).await;
        restart_on_images(&mut cluster, "image").await;

        let client = cluster.connect_client(REGION).await;
        cluster.create_database("game", REGION).await;
        let other_token = issue_token(&client, &["game"], Access::Read).await;
        client.delete_database("game").await.unwrap();
        if is_extended {
            run_json_command(&cluster, &backup).await;
        }
        assert_token_is_listed(&cluster, &select_point(&location, is_extended), &other_token).await;
        assert!(can_read(&cluster, &own_token, "game").await);
    }
}

/// Returns the arguments after `--from`. An extension records the deletion of the repeated incarnation, after which `restore`
/// refuses the end of the source.
fn select_point(location: &str, is_extended: bool) -> String {
    if is_extended { format!("{location} --sequence 1") } else { location.into() }
}

/// Runs `backup`, which is of all databases, until its end is later than the call.
async fn wait_for_later_extension(cluster: &TestCluster, backup: &str) {
    let start_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    wait_until("the backup ends after the call", async || {
        run_json_command(cluster, backup).await["last_time_ms"].as_u64() > Some(start_ms)
    })
    .await;
}

/// Backs up `source`, which is a name or `--all`. After a loss of the catalog, a restore gives the repeated incarnation to a
/// token that another cluster has issued during the life of the source. Returns the location of the backup and that token.
async fn import_token_after_loss(source: &str) -> (TestCluster, String, IssuedToken) {
    let (mut cluster, other_cluster) = tokio::join!(start_cluster(), start_cluster());
    let [location, other_location] = ["own", "other"].map(|name| build_path(&cluster, name));
    let backup = format!("backup {source} --to {location}");
    restart_on_images(&mut cluster, "image").await;
    let database = cluster.create_database("game", REGION).await;
    other_cluster.create_database("game", REGION).await;
    let issued = issue_token(&other_cluster.connect_client(REGION).await, &["game"], Access::Read).await;
    run_json_command(&other_cluster, &format!("backup --all --to {other_location}")).await;
    push_value(&database).await;
    match source {
        "--all" => wait_for_later_extension(&cluster, &backup).await,
        // The backup of one database ends after its last commit.
        _ => drop(run_json_command(&cluster, &backup).await),
    }
    restart_on_images(&mut cluster, "image").await;

    restore_game(&cluster, &other_location).await;
    assert!(can_read(&cluster, &issued, "game").await);
    cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
    (cluster, location, issued)
}

async fn verify_imported_token(source: &str, is_extended: bool) {
    let (cluster, location, issued) = import_token_after_loss(source).await;
    if is_extended {
        run_json_command(&cluster, &format!("backup {source} --to {location}")).await;
    }
    assert_token_is_listed(&cluster, &select_point(&location, is_extended), &issued).await;
}

#[tokio::test]
async fn imported_token_does_not_reach_the_copy_of_a_lost_database() {
    for is_extended in [false, true] {
        verify_imported_token("--all", is_extended).await;
    }
}

#[tokio::test]
async fn imported_token_does_not_reach_the_copy_from_a_backup_without_tokens() {
    verify_imported_token("game", false).await;
}

#[tokio::test]
async fn imported_token_does_not_reach_the_copy_after_a_further_database_of_the_name() {
    let (cluster, location, issued) = import_token_after_loss("game").await;
    cluster.create_database("game", REGION).await;
    cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
    assert_token_is_listed(&cluster, &location, &issued).await;
}

#[tokio::test]
async fn token_of_a_concurrent_history_does_not_reach_the_copy() {
    for is_tombstone_replaced in [false, true] {
        let mut cluster = start_cluster().await;
        let location = build_path(&cluster, "backup");
        restart_on_images(&mut cluster, "empty").await;
        push_value(&cluster.create_database("game", REGION).await).await;
        restart_on_images(&mut cluster, "first").await;
        restart_on_images(&mut cluster, "empty").await;
        // The second history repeats the incarnation, and the first continues afterwards.
        cluster.create_database("game", REGION).await;
        let issued = issue_token(&cluster.connect_client(REGION).await, &["game"], Access::Read).await;
        restart_on_images(&mut cluster, "second").await;
        restart_on_images(&mut cluster, "first").await;
        push_value(&cluster.connect_client(REGION).await.get_database("game")).await;
        run_json_command(&cluster, &format!("backup game --to {location}")).await;
        restart_on_images(&mut cluster, "second").await;

        let client = cluster.connect_client(REGION).await;
        client.delete_database("game").await.unwrap();
        if is_tombstone_replaced {
            cluster.create_database("game", REGION).await;
            client.delete_database("game").await.unwrap();
        }
        assert_token_is_listed(&cluster, &location, &issued).await;
    }
}

#[tokio::test]
async fn stored_token_of_a_concurrent_history_does_not_reach_the_copy() {
    for has_chain in [true, false] {
        let (mut cluster, standby) = tokio::join!(start_cluster(), start_cluster());
        let location = build_path(&cluster, "backup");
        let backup = format!("backup --all --to {location}");
        restart_on_images(&mut cluster, "empty").await;
        cluster.create_database("game", REGION).await;
        let own_token = issue_token(&cluster.connect_client(REGION).await, &["game"], Access::Read).await;
        restart_on_images(&mut cluster, "first").await;
        restart_on_images(&mut cluster, "empty").await;
        if has_chain {
            push_value(&cluster.create_database("game", REGION).await).await;
        }
        let other_token = issue_token(&cluster.connect_client(REGION).await, &["game"], Access::Read).await;
        run_json_command(&cluster, &backup).await;
        restart_on_images(&mut cluster, "first").await;
        push_value(&cluster.connect_client(REGION).await.get_database("game")).await;
        wait_for_later_extension(&cluster, &backup).await;
        assert_token_is_listed(&standby, &location, &other_token).await;
        assert!(can_read(&standby, &own_token, "game").await);
    }
}

#[tokio::test]
async fn token_issued_after_the_backup_is_kept_after_a_restore_that_has_bound_no_token() {
    let cluster = start_cluster().await;
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    push_value(&cluster.create_database("game", REGION).await).await;
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    let issued = issue_token(&client, &["game"], Access::Read).await;
    client.delete_database("game").await.unwrap();
    // A restore that is killed after the creation leaves such an unfinished load.
    let settings = SettingsUpdate { load_id: Some(7), ..SettingsUpdate::default() };
    client
        .create_database(DatabaseDefinition { settings, ..DatabaseDefinition::new("game", REGION) })
        .await
        .unwrap();
    assert!(!restore_game(&cluster, &location).await.contains(&issued.record.id));
    assert!(can_read(&cluster, &issued, "game").await);
}

/// Deletes and restores `game`.
async fn assert_token_is_kept(cluster: &TestCluster, location: &str, issued: &IssuedToken) {
    cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
    let stderr = restore_game(cluster, location).await;
    assert!(!stderr.contains(&issued.record.id), "the token of the source is not kept: {stderr}");
    assert!(can_read(cluster, issued, "game").await);
}

/// Loses the shard of `game`, but not the catalog, and repeats the creation, which gives the database another creation time.
async fn verify_token_after_shard_loss(has_predecessor: bool) {
    let mut cluster = TestCluster::start(&["--regions=2", "--rtt-ms=20"]).await;
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    let definition = DatabaseDefinition::new("game", "us-west");
    if has_predecessor {
        client.create_database(definition.clone()).await.unwrap();
        client.delete_database("game").await.unwrap();
    }
    push_value(&cluster.create_database("game", "us-west").await).await;
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    let issued = issue_token(&client, &["game"], Access::Read).await;

    lose_remote_shards(&mut cluster).await;
    wait_until("the shard has the database again", async || {
        client.create_database(definition.clone()).await.is_ok() && can_read(&cluster, &issued, "game").await
    })
    .await;
    assert_token_is_kept(&cluster, &location, &issued).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn token_is_kept_after_a_lost_shard_has_created_its_database_again() {
    verify_token_after_shard_loss(false).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the token of the source is not kept")]
async fn token_of_a_later_incarnation_is_kept_after_a_lost_shard_has_created_its_database_again() {
    verify_token_after_shard_loss(true).await;
}

#[tokio::test]
async fn token_of_a_database_that_was_created_under_a_fast_clock_is_kept() {
    for is_corrected_before_backup in [true, false] {
        let cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=1"]).await;
        let location = build_path(&cluster, "backup");
        let issued = issue_token(&cluster.connect_client(REGION).await, &["game"], Access::Read).await;
        set_clock_offset(&cluster, 15_000).await;
        cluster.create_database("game", REGION).await;
        if is_corrected_before_backup {
            set_clock_offset(&cluster, 0).await;
        }
        run_json_command(&cluster, &format!("backup game --to {location}")).await;
        set_clock_offset(&cluster, 0).await;
        // The deletion lowers the creation time on the shard.
        assert_token_is_kept(&cluster, &location, &issued).await;
    }
}

/// `3fea47d4` stores no id, and the time of the last listing without the database.
fn replace_creation_by_listing_time(location: &str) {
    let mut manifest = read_manifest(location);
    for chain in manifest["chains"].as_object_mut().unwrap().values_mut() {
        chain.as_object_mut().unwrap().remove("unique_id");
        chain["absent_at_ms"] = json!(chain["absent_at_ms"].as_u64().unwrap() + 1);
    }
    write_manifest(location, 4, manifest);
}

#[tokio::test]
async fn token_is_kept_after_an_extension_of_a_chain_with_the_time_of_a_listing() {
    for (has_predecessor, has_new_commit) in [(false, false), (true, true)] {
        let cluster = start_cluster().await;
        let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
        if has_predecessor {
            cluster.create_database("game", REGION).await;
            client.delete_database("game").await.unwrap();
        }
        let database = cluster.create_database("game", REGION).await;
        push_value(&database).await;
        run_json_command(&cluster, &format!("backup --all --to {location}")).await;
        replace_creation_by_listing_time(&location);
        if has_new_commit {
            push_value(&database).await;
        }
        run_json_command(&cluster, &format!("backup --all --to {location}")).await;
        let issued = issue_token(&client, &["game"], Access::Read).await;
        assert_token_is_kept(&cluster, &location, &issued).await;
    }
}

#[tokio::test]
#[should_panic(expected = "the token of the source is not kept")]
async fn token_is_kept_if_an_earlier_release_has_listed_the_databases_during_the_creation() {
    let cluster = start_cluster().await;
    let location = build_path(&cluster, "backup");
    push_value(&cluster.create_database("game", REGION).await).await;
    run_json_command(&cluster, &format!("backup --all --to {location}")).await;
    replace_creation_by_listing_time(&location);
    let issued = issue_token(&cluster.connect_client(REGION).await, &["game"], Access::Read).await;
    assert_token_is_kept(&cluster, &location, &issued).await;
}

#[tokio::test]
#[should_panic(expected = "the revoked token reads the copy")]
async fn token_revoked_after_the_end_of_the_backup_does_not_reach_the_copy_in_another_cluster() {
    let (cluster, standby) = tokio::join!(start_cluster(), start_cluster());
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    cluster.create_database("game", REGION).await;
    let issued = issue_token(&client, &["game"], Access::Read).await;
    run_json_command(&cluster, &format!("backup --all --to {location}")).await;
    client.revoke_token(&issued.record.id).await.unwrap();
    restore_game(&standby, &location).await;
    assert!(!can_read(&standby, &issued, "game").await, "the revoked token reads the copy");
}

#[tokio::test]
async fn repeated_restore_of_an_extended_backup_revokes_a_token_of_a_complete_copy() {
    let (cluster, standby) = tokio::join!(start_cluster(), start_cluster());
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    cluster.create_database("game", REGION).await;
    let issued = issue_token(&client, &["game"], Access::Read).await;
    for is_revoked in [false, true] {
        if is_revoked {
            client.revoke_token(&issued.record.id).await.unwrap();
        }
        run_json_command(&cluster, &format!("backup --all --to {location}")).await;
        run_json_command(&standby, &format!("restore --all --keep-tokens --from {location}")).await;
        assert_eq!(can_read(&standby, &issued, "game").await, !is_revoked);
    }
}

#[tokio::test]
async fn flag_is_refused_if_it_can_keep_no_token() {
    let (cluster, new_cluster) = tokio::join!(start_cluster(), start_cluster());
    let location = build_path(&cluster, "backup");
    cluster.create_database("game", REGION).await;
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
    let restore = format!("restore game --keep-tokens --from {location}");
    assert_failure(&run_command(&new_cluster, &restore).await, "can keep no token");
    convert_to_format_version_1(&location);
    assert_failure(&run_command(&cluster, &restore).await, "can keep no token");
}
