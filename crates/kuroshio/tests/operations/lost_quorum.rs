//! What a node without a quorum shows to a monitor token, and to an operator with or without its key.

use std::fs;

use kuroshio_node::NODE_PROOF_HEADER;
use serde_json::Value as Json;

use crate::common::{assert_failure, run_program, wait_until};
use crate::deployment::{Deployment, assert_success};

#[tokio::test]
async fn node_without_a_quorum_shows_its_health_to_tokens_and_its_status_to_its_key() {
    let mut deployment = Deployment::found_cluster(&["east"; 3], "");
    deployment.start_cluster().await;
    let output =
        deployment.run_client_command(&["token", "create", "--database=*", "--access=monitor", "--json"]);
    let monitor_token =
        serde_json::from_slice::<Json>(&output.stdout).unwrap()["token"].as_str().unwrap().to_owned();
    let fetch_text = async |deployment: &Deployment, path: &str, token: &str| {
        let response = deployment.send_request(2, path, token).await?;
        Some((response.status().as_u16(), response.text().await.unwrap()))
    };
    wait_until("the monitor token gets all metrics", async || {
        fetch_text(&deployment, "/metrics", &monitor_token).await.unwrap().1.contains("kuroshio_replica_term")
    })
    .await;
    for index in 0..3 {
        deployment.stop_node(index).await;
    }
    deployment.start_node(2);

    for token in [monitor_token, deployment.load_cluster_file().admin_token] {
        let metrics = wait_until("the metrics show the awaited nodes", async || {
            let (status_code, text) = fetch_text(&deployment, "/metrics", &token).await?;
            let is_waiting =
                |line: &str| line.starts_with("kuroshio_replica_awaited_nodes{") && !line.ends_with(" 0.0");
            (status_code == 200 && text.lines().any(is_waiting)).then_some(text)
        })
        .await;
        let names =
            metrics.lines().filter_map(|line| line.strip_prefix("# TYPE kuroshio_")?.split(' ').next());
        let expected = ["node_is_ready", "replica_is_leader", "replica_is_ready", "replica_awaited_nodes"];
        assert_eq!(Vec::from_iter(names), expected, "{metrics}");
        for path in ["/v1/node/status", "/v1/cluster/status", "/v1/cluster/databases/status"] {
            let (status_code, text) = fetch_text(&deployment, path, &token).await.unwrap();
            assert!(
                status_code == 503 && text.contains("is recovering and waits for"),
                "{path}: {status_code} {text}"
            );
        }
    }
    assert_eq!(fetch_text(&deployment, "/metrics", "wrong").await.unwrap().0, 401);

    // This copy of the cluster file has no key beside it, and then that of another node.
    let cluster_path = deployment.resolve_path("cluster.json");
    fs::copy(deployment.resolve_path("cluster/cluster.json"), &cluster_path).unwrap();
    let override_command = ["force-recovery", "--absent=n0,n1", "--accept-data-loss"];
    for has_wrong_key in [false, true] {
        if has_wrong_key {
            fs::create_dir_all(deployment.resolve_path("nodes/n2")).unwrap();
            let paths =
                ["cluster/nodes/n0/node.key", "nodes/n2/node.key"].map(|path| deployment.resolve_path(path));
            fs::copy(&paths[0], &paths[1]).unwrap();
        }
        let output = run_program(&["status", "--json", "--cluster", &cluster_path]);
        let answer = &serde_json::from_slice::<Json>(&output.stdout).unwrap()["nodes"][2];
        assert!(answer["status"].is_null(), "{answer}");
        assert!(answer["error"].as_str().unwrap().contains("is recovering and waits for"), "{answer}");
        let output = run_program(&[&override_command[..], &["--cluster", &cluster_path]].concat());
        assert_failure(&output, NODE_PROOF_HEADER);
    }

    let status: Json =
        serde_json::from_slice(&deployment.run_client_command(&["status", "--json"]).stdout).unwrap();
    assert_eq!(status["nodes"][2]["status"]["replicas"][0]["role"], "recovering", "{status}");
    assert_success(&deployment.run_client_command(&override_command));
}
