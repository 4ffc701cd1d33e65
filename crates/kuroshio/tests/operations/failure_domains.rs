//! What `init`, `status` and the metrics report about clusters with too few zones.

use std::fs;

use serde_json::{Value as Json, json};

use crate::cluster_directory::{format_addition, start_single_node};
use crate::common::{TestCluster, WAIT_TIMEOUT, assert_failure, reserve_base_port, run_program, wait_until};
use crate::deployment::{Deployment, assert_success};

const DEFICIT_TEXT: &str = r#"the active nodes are in the zones ["a", "b"], expected at least 3 zones"#;

#[tokio::test]
async fn cluster_in_two_zones_is_unhealthy_without_the_declaration() {
    let mut cluster =
        TestCluster::start(&["--regions=1", "--nodes-per-region=2", "--set=memory_mib=512"]).await;
    let (names, cluster_flag) =
        (["us-east-1", "us-east-2"], format!("--cluster={}", cluster.get_cluster_path().display()));
    let count_deficient_shards = async |cluster: &TestCluster| {
        let reads = names.map(|name| cluster.read_metric(name, "kuroshio_replica_lacks_failure_domains"));
        futures::future::join_all(reads).await.into_iter().sum::<f64>()
    };
    let output = run_program(&["status", &cluster_flag, &format!("--wait-s={}", WAIT_TIMEOUT.as_secs())]);
    assert_success(&output);
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(
        text.contains("Notice: region us-east: the loss of zone") && text.contains(DEFICIT_TEXT),
        "{text}"
    );
    assert_eq!(count_deficient_shards(&cluster).await, 0.0);

    // The configuration of an earlier version has no declaration.
    for name in names {
        cluster.kill_node(name).await;
        let path = cluster.get_data_directory(name).with_file_name("node.toml");
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config.remove("allow_fewer_zones").unwrap();
        fs::write(&path, config.to_string()).unwrap();
        cluster.restart_node(name);
    }
    cluster.wait_until_ready().await;
    wait_until(
        "the command, the page and the metrics report the catalog and both other shards",
        async || {
            let output = run_program(&["status", &cluster_flag, "--json"]);
            let command_status: Json = serde_json::from_slice(&output.stdout).unwrap();
            let (_, page_status) = cluster.send_request(names[0], "GET", "/v1/cluster/status", None).await;
            let has_problem = |status: &Json| {
                status["problems"][0].as_str().is_some_and(|problem| problem.contains(DEFICIT_TEXT))
                    && status["notices"] == json!([])
            };
            let is_unhealthy =
                !output.status.success() && has_problem(&command_status) && has_problem(&page_status);
            (is_unhealthy && count_deficient_shards(&cluster).await == 3.0).then_some(())
        },
    )
    .await;
}

#[tokio::test]
async fn single_node_has_a_notice_until_its_region_gets_a_second_node() {
    let mut deployment = Deployment::found_cluster(&["east", "west"], "");
    deployment.start_cluster().await;
    let text = String::from_utf8(deployment.run_client_command(&["status"]).stdout).unwrap();
    assert!(text.contains(r#"Notice: region east: the loss of zone "z0""#), "{text}");

    let (port, _reservation) = reserve_base_port();
    assert_success(&deployment.run_in_directory("cluster", &format_addition(port)));
    deployment.wait_for_problem(r#"zones ["z0", "z1"], expected at least 3 zones"#).await;
}

/// An image of the catalog's only voter would lead beside the later voters.
#[tokio::test]
async fn cluster_of_one_node_does_not_grow() {
    let (deployment, (port, _reservation)) = (start_single_node().await, reserve_base_port());
    for arguments in [&format_addition(port), "add-region west --rtt-ms=20"] {
        assert_failure(&deployment.run_in_directory("cluster", arguments), "has 1 node and cannot grow");
    }
    assert_success(&deployment.run_client_command(&["status"]));
    assert_success(&deployment.run_in_directory("cluster", "confirm"));
}
