//! Nodes and shards that stop answering.

use std::time::{Duration, Instant};

use futures::future::join_all;
use kuroshio_client::{BundleBuilder, DatabaseDefinition, key};
use rustix::process::Signal;
use serde_json::json;

use crate::common::{TestCluster, expect_commit, run_program, wait_until};

#[tokio::test]
async fn new_databases_avoid_a_shard_without_a_quorum() {
    let cluster = TestCluster::start(&["--regions=2", "--nodes-per-region=6", "--rtt-ms=2"]).await;
    let region = &cluster.file.regions[1];
    let client = cluster.connect_client(&cluster.file.regions[0]).await;
    let list_names = |prefix| (0..6).map(move |index| format!("{prefix}-{index}"));
    let define_databases =
        |prefix| list_names(prefix).map(|name| DatabaseDefinition::new(name, region)).collect();
    client.create_databases(define_databases("old")).await.unwrap();
    for name in &client.describe_database("old-3").await.unwrap().replicas[..2] {
        cluster.signal_node(name, Signal::KILL);
    }

    client.create_databases(define_databases("bulk")).await.unwrap();
    let creations =
        list_names("single").map(|name| client.create_databases(vec![DatabaseDefinition::new(name, region)]));
    join_all(creations).await.into_iter().for_each(|result| drop(result.unwrap()));
    for name in list_names("bulk").chain(list_names("single")) {
        let bundle = BundleBuilder::new().add_to_counter(key!["gold"], 1);
        assert_eq!(expect_commit(client.get_database(&name).commit(bundle).await).versionstamp.sequence, 1);
        client.delete_database(&name).await.unwrap();
    }
}

#[tokio::test]
async fn blocked_node_ends_and_paused_node_continues() {
    let cluster = TestCluster::start(&["--regions=1", "--set=worker_thread_count = 2"]).await;
    let [blocked, paused] = [1, 2].map(|index| &cluster.file.nodes[index]);
    cluster.signal_node(&paused.name, Signal::STOP);
    let request =
        cluster.http.put(format!("{}/v1/node/faults", blocked.url)).bearer_auth(&cluster.file.admin_token);
    // The node may block before it replies.
    let _ = request.json(&json!({"blocks_event_loops": true})).timeout(Duration::from_secs(10)).send().await;
    let lock_file = std::fs::File::open(cluster.get_data_directory(&blocked.name).join("lock")).unwrap();
    wait_until("the blocked node has ended", async || lock_file.try_lock().is_ok()).await;
    let log = std::fs::read_to_string(cluster.get_log_path(&blocked.name)).unwrap();
    cluster.signal_node(&paused.name, Signal::CONT);
    assert!(log.contains("every event loop is blocked"), "{log}");
    wait_until("the paused node is ready", async || cluster.is_node_ready(&paused.name).await).await;
}

#[tokio::test]
async fn node_with_one_blocked_shard_loop_ends() {
    let cluster = TestCluster::start(&["--regions=1", "--set=worker_thread_count = 4"]).await;
    let blocked = &cluster.file.nodes[1];
    let request =
        cluster.http.put(format!("{}/v1/node/faults", blocked.url)).bearer_auth(&cluster.file.admin_token);
    // The reply may be queued on the event loop that blocks.
    let _ = request.json(&json!({"blocks_shard_loop": true})).timeout(Duration::from_secs(10)).send().await;
    let lock_file = std::fs::File::open(cluster.get_data_directory(&blocked.name).join("lock")).unwrap();
    wait_until("the blocked node has ended", async || lock_file.try_lock().is_ok()).await;
    let log = std::fs::read_to_string(cluster.get_log_path(&blocked.name)).unwrap();
    assert!(log.contains("loop is blocked; stopping the node"), "{log}");
}

#[tokio::test]
async fn cluster_command_does_not_wait_for_a_silent_first_node() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    cluster.signal_node(&cluster.file.nodes[0].name, Signal::STOP);
    let (directory, start_time) = (cluster.get_cluster_path().with_file_name(""), Instant::now());
    let output = run_program(&["cluster", "--directory", directory.to_str().unwrap(), "show"]);
    cluster.signal_node(&cluster.file.nodes[0].name, Signal::CONT);
    assert!(output.status.success(), "{output:?}");
    // The timeout of a request is 30 s.
    assert!(start_time.elapsed() < Duration::from_secs(30), "the command took {:?}", start_time.elapsed());
}
