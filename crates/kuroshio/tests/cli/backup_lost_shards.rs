//! Restores after a shard has lost its databases, which the catalog still lists.

use futures::future::join_all;
use kuroshio_client::{RequestError, UnknownReason};
use kuroshio_verify::reset_directory;

use crate::backup_locations::push_value;
use crate::backup_regions::{list_pages, withhold_page};
use crate::common::{TestCluster, assert_failure, wait_until};
use crate::program::*;

/// Erases the nodes of the second region, which has no voter of the catalog, and accepts the loss.
pub async fn lose_remote_shards(cluster: &mut TestCluster) {
    let lost_names = &Vec::from_iter(cluster.file.nodes[3..].iter().map(|node| node.name.clone()));
    join_all(lost_names.iter().map(|name| cluster.kill_node(name))).await;
    for name in lost_names {
        reset_directory(cluster.get_data_directory(name)).unwrap();
        cluster.restart_node(name);
    }
    for node in &cluster.file.nodes[3..] {
        wait_until(&format!("{} has opened its replicas", node.name), async || {
            let request = cluster.http.get(format!("{}/v1/node/status", node.url));
            let response = request.bearer_auth(&cluster.file.admin_token).send().await.ok()?;
            let status: serde_json::Value = response.json().await.ok()?;
            status["replicas"].as_array()?.iter().any(|replica| replica["shard"] == "1.1").then_some(())
        })
        .await;
    }
    expect_exit_code(&run_command(cluster, "force-recovery --accept-data-loss").await, 0);
    cluster.wait_until_ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_of_all_databases_fails_for_one_that_its_shard_has_lost() {
    let mut cluster = TestCluster::start(&["--regions=2", "--rtt-ms=20"]).await;
    let location = build_path(&cluster, "backup");
    for (name, region) in [("intact", REGION), ("lost", "us-west")] {
        push_value(&cluster.create_database(name, region).await).await;
    }
    run_json_command(&cluster, &format!("backup --all --to {location}")).await;
    lose_remote_shards(&mut cluster).await;
    let client = cluster.connect_client(REGION).await;
    wait_until("the shard does not find the database", async || {
        let result = client.describe_database("lost").await;
        matches!(result, Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::DatabaseNotFound)
    })
    .await;

    let restore = format!("restore --all --from {location}");
    let output = run_command(&cluster, &format!("{restore} --json")).await;
    let summary = parse_lines(&output, 1).pop().unwrap();
    assert_eq!([&summary["existing_count"], &summary["failed_count"]], [1, 1]);
    assert_failure(&output, "kuroshio db delete lost");

    client.delete_database("lost").await.unwrap();
    let summary = run_json_command(&cluster, &restore).await;
    assert_eq!([&summary["existing_count"], &summary["restored_count"]], [1, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_of_all_databases_fails_for_one_of_a_retired_region() {
    // The retirement waits for the repair of the shards that span both regions.
    let placement = "--set=placement = { interval_ms = 200, repair_delay_ms = 5000 }";
    let cluster = TestCluster::start(&["--regions=2", "--rtt-ms=20", placement]).await;
    let location = build_path(&cluster, "backup");
    for (name, region) in [("intact", REGION), ("lost", "us-west")] {
        push_value(&cluster.create_database(name, region).await).await;
    }
    run_json_command(&cluster, &format!("backup --all --to {location}")).await;
    join_all(cluster.file.nodes[3..].iter().map(|node| cluster.kill_node(&node.name))).await;
    let directory = cluster.directory.path().display();
    let retirement = format!(
        "cluster --directory {directory} retire-region us-west --new-home {REGION} --accept-data-loss"
    );
    wait_until("the region is retired", async || run_command(&cluster, &retirement).await.status.success())
        .await;

    let flags = format!("--from {location} --home-region {REGION}");
    let output = run_command(&cluster, &format!("restore --all {flags} --json")).await;
    let summary = parse_lines(&output, 1).pop().unwrap();
    assert_eq!([&summary["existing_count"], &summary["failed_count"]], [1, 1]);
    assert_failure(&output, "kuroshio restore NEW_NAME --source lost");
    run_json_command(&cluster, &format!("restore copy --source lost {flags}")).await;
}

#[tokio::test]
async fn database_that_is_deleted_during_a_restore_of_all_databases_is_not_lost() {
    let cluster = start_cluster().await;
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    for name in ["absent", "deleted"] {
        push_value(&cluster.create_database(name, REGION).await).await;
    }
    run_json_command(&cluster, &format!("backup --all --to {location}")).await;
    client.delete_database("absent").await.unwrap();
    let page_servers = Vec::from_iter(list_pages(&location).into_iter().map(withhold_page));
    let restore =
        build_command(&cluster, &format!("restore --all --from {location} --json")).spawn().unwrap();
    wait_until("the restore has created the database", async || {
        client.describe_database("absent").await.is_ok()
    })
    .await;
    client.delete_database("deleted").await.unwrap();
    page_servers.into_iter().for_each(|serve_page| serve_page());
    let summary = parse_lines(&wait_for_output(restore).await, 0).pop().unwrap();
    assert_eq!([&summary["existing_count"], &summary["restored_count"]], [1, 1]);
}
