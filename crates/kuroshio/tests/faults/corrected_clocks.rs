//! Steps of wall clocks, and nodes that start with wrong ones.

use std::time::Duration;

use kuroshio_client::{BundleBuilder, key};
use kuroshio_node::Faults;
use serde_json::{Value as Json, json};

use crate::common::{TestCluster, build_preload_library, expect_commit, run_program, wait_until};

const DAY_MS: u64 = 86_400_000;

async fn step_wall_clocks(cluster: &TestCluster, names: &[String], offset_ms: i64) {
    for name in names {
        cluster.inject_faults(name, Faults { clock_offset_ms: offset_ms, ..Faults::default() }).await;
    }
}

/// Gives every node the time of a start with `offset_ms`.
async fn set_clock_offsets(cluster: &TestCluster, offset_ms: u64) {
    for node in &cluster.file.nodes {
        let faults = Faults { clock_offset_ms: offset_ms as i64, resets_time: true, ..Faults::default() };
        cluster.inject_faults(&node.name, faults).await;
    }
}

/// Waits until `status` fails with `expected_text`, or succeeds if that is `None`.
async fn wait_for_status(cluster: &TestCluster, expected_text: Option<&str>) {
    wait_until(expected_text.unwrap_or("the cluster is healthy"), async || {
        let output = run_program(&["status", "--cluster", cluster.get_cluster_path().to_str().unwrap()]);
        output.status.success() == expected_text.is_none()
            && String::from_utf8_lossy(&output.stdout).contains(expected_text.unwrap_or_default())
    })
    .await;
}

/// Restarts the first node, and returns its name.
async fn restart_with_wall_offset(cluster: &mut TestCluster, offset_s: i64) -> String {
    let name = cluster.file.nodes[0].name.clone();
    let preload = format!("LD_PRELOAD={}", build_preload_library("cli", "clock_offset").display());
    let command = cluster.file.nodes[0].command.as_mut().unwrap();
    command.splice(..0, ["env".into(), preload, format!("CLOCK_OFFSET_S={offset_s}")]);
    cluster.kill_node(&name).await;
    cluster.restart_node(&name);
    name
}

async fn set_expiring_key(cluster: &TestCluster, name: &str, ttl_ms: u64) -> Json {
    let mutation = json!({"op": "set", "key": [name], "value": {"int": 1}, "ttl_ms": ttl_ms});
    let bundle = json!({"request_id": name, "mutations": [mutation]});
    cluster
        .send_request(&cluster.file.nodes[0].name, "POST", "/v1/databases/game/commit", Some(bundle))
        .await
        .1
}

#[tokio::test(flavor = "multi_thread")]
async fn step_of_most_wall_clocks_neither_removes_nor_retains_a_key() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    let (database, names) = (cluster.create_database("game", "us-east").await, cluster.list_node_names());
    assert_eq!(set_expiring_key(&cluster, "long", 3_600_000).await["status"], "committed");
    for node_count in [2, 3] {
        step_wall_clocks(&cluster, &names[..node_count], DAY_MS as i64).await;
        let warning = format!("{}: its wall clock is 86400 s ahead", names[node_count - 1]);
        wait_for_status(&cluster, Some(&warning)).await;
        // The nodes compare their clocks once per second.
        tokio::time::sleep(Duration::from_secs(3)).await;
        let [during_name, after_name] = ["during", "after"].map(|name| format!("{name}-{node_count}"));
        let time_ms = set_expiring_key(&cluster, &during_name, 60_000).await["time_ms"].as_u64().unwrap();
        let entry = database.get_entry(key![during_name]).await.unwrap().unwrap();
        assert!(
            entry.expires_at_ms > Some(time_ms + DAY_MS),
            "the TTL of {entry:?} counts from time_ms {time_ms}"
        );

        step_wall_clocks(&cluster, &names, 0).await;
        assert!(database.get_entry(key!["long"]).await.unwrap().is_some());
        assert_eq!(set_expiring_key(&cluster, &after_name, 100).await["status"], "committed");
        wait_until("the key expires", async || {
            database.get_entry(key![after_name.as_str()]).await == Ok(None)
        })
        .await;
    }
    wait_for_status(&cluster, None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_started_with_a_wrong_wall_clock_is_reported_until_its_correction() {
    let mut cluster = TestCluster::start(&["--regions=1"]).await;
    let name = restart_with_wall_offset(&mut cluster, 86_400).await;
    wait_for_status(&cluster, Some(&format!("{name}: its wall clock is 86400 s ahead of the node's time")))
        .await;
    step_wall_clocks(&cluster, &[name], -(DAY_MS as i64)).await;
    wait_for_status(&cluster, None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn region_that_starts_with_fast_wall_clocks_keeps_its_keys() {
    let mut cluster = TestCluster::start(&["--regions=3", "--nodes-per-region=1"]).await;
    let database = cluster.create_database("game", "us-east").await;
    assert_eq!(set_expiring_key(&cluster, "lock", 3_600_000).await["status"], "committed");
    let name = restart_with_wall_offset(&mut cluster, 86_400).await;
    wait_for_status(&cluster, Some(&format!("{name}: its wall clock is 86400 s ahead"))).await;
    assert!(database.get_entry(key!["lock"]).await.unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn region_whose_time_is_ahead_in_a_tie_is_reported() {
    let cluster = TestCluster::start(&["--regions=2", "--nodes-per-region=1"]).await;
    let name = cluster.file.nodes[0].name.clone();
    cluster
        .inject_faults(
            &name,
            Faults { clock_offset_ms: DAY_MS as i64, resets_time: true, ..Faults::default() },
        )
        .await;
    wait_for_status(&cluster, Some(&format!("{name}: its time is 86400 s ahead of that of other nodes")))
        .await;
    cluster.inject_faults(&name, Faults { resets_time: true, ..Faults::default() }).await;
    wait_for_status(&cluster, None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_whose_time_stays_behind_the_others_are_reported() {
    let cluster = TestCluster::start(&["--regions=2"]).await;
    for node in &cluster.file.nodes[..2] {
        let faults = Faults { clock_offset_ms: -(DAY_MS as i64), resets_time: true, ..Faults::default() };
        cluster.inject_faults(&node.name, faults).await;
    }
    let name = &cluster.file.nodes[1].name;
    wait_for_status(&cluster, Some(&format!("{name}: its time is 86400 s behind the cluster's median")))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn database_whose_commit_time_is_ahead_of_the_clocks_fails_the_status_and_refuses_ttls() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    let database = cluster.create_database("game", "us-east").await;
    let fetch_commit_time_ms = async || {
        let request_id = rand::random::<u64>().to_string().parse().unwrap();
        let bundle = BundleBuilder::new().add_to_counter(key!["counter"], 1);
        expect_commit(database.commit_with_id(request_id, bundle).await).time_ms
    };
    let start_ms = fetch_commit_time_ms().await;
    set_clock_offsets(&cluster, DAY_MS).await;
    wait_until("the commit time is ahead", async || fetch_commit_time_ms().await > start_ms + DAY_MS).await;
    set_clock_offsets(&cluster, 0).await;

    wait_for_status(&cluster, Some("the commit time of database \"game\" is 86")).await;
    let reply = set_expiring_key(&cluster, "lock", 1000).await;
    assert_eq!([&reply["status"], &reply["reason"]], ["unknown", "conflict"]);
    assert!(reply.to_string().contains("a key would expire 86"), "reply is {reply}");
    assert_eq!(database.get_entry(key!["lock"]).await, Ok(None));
    fetch_commit_time_ms().await;
    cluster.connect_client("us-east").await.delete_database("game").await.unwrap();
    wait_for_status(&cluster, None).await;
}
