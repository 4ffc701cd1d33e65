//! The state of a database that committed while all clocks were ahead.

use kuroshio_client::{BundleBuilder, key};
use serde_json::json;

use crate::common::{TestCluster, expect_commit, run_program, wait_until};

const DAY_MS: u64 = 86_400_000;

async fn set_clock_offsets(cluster: &TestCluster, clock_offset_ms: u64) {
    for node in &cluster.file.nodes {
        let faults = json!({"clock_offset_ms": clock_offset_ms});
        assert_eq!(cluster.send_request(&node.name, "PUT", "/v1/node/faults", Some(faults)).await.0, 200);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_a_database_whose_commit_time_is_ahead_of_the_clocks() {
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

    let run_status = || run_program(&["status", "--cluster", cluster.get_cluster_path().to_str().unwrap()]);
    wait_until("the status names the database", async || {
        let output = run_status();
        !output.status.success()
            && String::from_utf8_lossy(&output.stdout).contains("the commit time of database \"game\" is 86")
    })
    .await;
    cluster.connect_client("us-east").await.delete_database("game").await.unwrap();
    wait_until("the cluster is healthy", async || run_status().status.success()).await;
}
