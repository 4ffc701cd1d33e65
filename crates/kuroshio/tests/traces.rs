//! `?trace=true` on real processes.

mod common;

use std::collections::BTreeMap;

use common::TestCluster;
use serde_json::{Value as Json, json};

/// Returns the status, and the milliseconds of `Server-Timing` by name.
async fn post_request(
    cluster: &TestCluster,
    node: &str,
    path: &str,
    body: Json,
) -> (u16, BTreeMap<String, f64>) {
    let url = format!("{}/v1/databases/shop/{path}", cluster.get_node(node).url);
    let request = cluster.http.post(url).bearer_auth(&cluster.file.admin_token).body(body.to_string());
    let response = request.send().await.unwrap();
    let header = response.headers().get("server-timing").map_or("", |value| value.to_str().unwrap());
    let parts = header.split(", ").filter_map(|part| part.split_once(";dur="));
    (
        response.status().as_u16(),
        parts.map(|(name, time_ms)| (name.to_owned(), time_ms.parse().unwrap())).collect(),
    )
}

#[tokio::test]
async fn the_header_shows_the_wan_and_the_quorum_of_commits_and_reads() {
    let cluster = TestCluster::start(&["--regions=2", "--rtt-ms=60", "--fsync-delay-ms=20"]).await;
    cluster.create_database("shop", "us-east").await;
    let create_bundle =
        |id: &str| json!({"request_id": id, "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]});
    assert_eq!(
        post_request(&cluster, "us-west-1", "commit", create_bundle("untraced")).await,
        (200, BTreeMap::new())
    );

    for node in ["us-west-1", "us-west-2", "us-east-1", "us-east-2", "us-east-3"] {
        for (path, body) in
            [("commit?trace=true", create_bundle(node)), ("read?trace=true", json!({"keys": [["gold"]]}))]
        {
            let (status, mut times_ms) = post_request(&cluster, node, path, body).await;
            let description = format!("{path} at {node} has {times_ms:?}");
            assert_eq!((status, times_ms.len()), (200, 9), "{description}");
            // After a retransmission, the times of the home region are those of the copy that was answered.
            let total_ms = times_ms.remove("total").unwrap();
            assert!(times_ms.values().sum::<f64>() >= total_ms - 1.0, "{description}");
            assert!(times_ms.values().all(|&time_ms| time_ms <= total_ms), "{description}");
            assert_eq!(times_ms["wan"] > 0.0, node.starts_with("us-west"), "{description}");
            assert!(
                path.starts_with("read") || total_ms > 90.0 || times_ms["quorum"] >= 15.0,
                "{description}"
            );
        }
    }
    assert_eq!(
        post_request(&cluster, "us-east-1", "commit?trace=maybe", create_bundle("invalid")).await.0,
        400
    );
}

#[tokio::test]
async fn a_request_that_times_out_shows_where_it_waited() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    cluster.create_database("shop", "us-east").await;
    let leader = cluster.find_leader("shop").await;
    assert_eq!(post_request(&cluster, &leader, "commit", json!({"request_id": "first"})).await.0, 200);
    for node in cluster.file.nodes.iter().filter(|node| node.name != leader) {
        cluster.kill_node(&node.name).await;
    }
    let (status, times_ms) =
        post_request(&cluster, &leader, "commit?trace=true", json!({"request_id": "second"})).await;
    assert!(status >= 500 && times_ms.contains_key("gateway-queue"), "{status} with {times_ms:?}");
}
