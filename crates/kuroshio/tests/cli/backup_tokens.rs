//! `restore NAME --keep-tokens`.

use std::path::Path;

use futures::future::{OptionFuture, join_all};
use kuroshio_client::{Access, IssuedToken};
use serde_json::json;

use crate::backup_all::{can_read, issue_token};
use crate::backup_locations::{convert_to_format_version_1, push_value};
use crate::common::{TestCluster, assert_failure};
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

#[tokio::test]
async fn token_of_a_repeated_incarnation_does_not_reach_the_copy() {
    let mut cluster = start_cluster().await;
    let location = build_path(&cluster, "backup");
    cluster.create_database("game", REGION).await;
    let first_token = issue_token(&cluster.connect_client(REGION).await, &["game"], Access::Read).await;
    run_json_command(&cluster, &format!("backup --all --to {location}")).await;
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

/// Restarts all nodes. The first call takes an image of each machine, and a later one restores it, which no node notices.
async fn restart_on_images(cluster: &mut TestCluster) {
    join_all(cluster.file.nodes.iter().map(|node| cluster.kill_node(&node.name))).await;
    for node in &cluster.file.nodes {
        let directory = cluster.get_data_directory(&node.name).parent().unwrap();
        let image = Path::new(&build_path(cluster, &format!("image-{}", node.name))).to_owned();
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
        restart_on_images(&mut cluster).await;
        cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
        cluster.create_database("game", REGION).await;
        run_json_command(&cluster, &format!("backup game --to {other_location}")).await;
        restart_on_images(&mut cluster).await;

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
            restart_on_images(&mut cluster).await;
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
