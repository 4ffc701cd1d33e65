//! The status and the readiness while links within a region are down.

use std::fs;

use crate::common::{TestCluster, run_program, wait_until};
use crate::deployment::assert_success;

const GATEWAY: &str = "us-east-4";

/// Starts a cluster in which `GATEWAY` has no replica.
async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=4"]).await;
    assert_success(&run_program(&[
        "cluster",
        "--directory",
        cluster.directory.path().to_str().unwrap(),
        "drain",
        GATEWAY,
    ]));
    cluster
}

#[tokio::test]
async fn status_names_a_down_link_between_nodes_that_share_no_shard() {
    let cluster = start_cluster().await;
    cluster.kill_node(GATEWAY).await;
    // Without the node in the file, the command learns of it only through the links.
    let (mut file, path) = (cluster.file.clone(), cluster.directory.path().join("earlier.json"));
    file.nodes.retain(|node| node.name != GATEWAY);
    fs::write(&path, serde_json::to_vec(&file).unwrap()).unwrap();
    for node in ["us-east-1", "us-east-2", "us-east-3"] {
        let problem = format!("{node}: the link to {GATEWAY} is down");
        wait_until(&problem, async || {
            let output = run_program(&["status", "--cluster", path.to_str().unwrap()]);
            !output.status.success() && String::from_utf8_lossy(&output.stdout).contains(&problem)
        })
        .await;
        let samples = cluster.fetch_samples(node).await;
        assert!(
            samples.contains(&format!("kuroshio_link_is_connected{{peer=\"{GATEWAY}\"}} 0")),
            "{samples}"
        );
        wait_until("the node is ready", async || cluster.is_node_ready(node).await).await;
    }
}
