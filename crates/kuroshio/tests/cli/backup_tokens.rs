//! `restore NAME --keep-tokens`.

use futures::future::join_all;
use kuroshio_client::Access;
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
