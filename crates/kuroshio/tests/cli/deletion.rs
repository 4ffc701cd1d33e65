//! Deletion while a node with a replica is cut off.

use std::time::Duration;

use futures::future::join_all;
use kuroshio_client::{BundleBuilder, key};
use kuroshio_testing::wait_until;
use serde_json::json;

use crate::common::{TestCluster, assert_failure, expect_commit};
use crate::program::{REGION, build_command, expect_exit_code, open_database, wait_for_output};

async fn check_deletion_during_partition(flags: &[&str], survive: &str) {
    let cluster = TestCluster::start(flags).await;
    let [home, other, isolated] = &cluster.file.nodes[..] else { panic!("expected 3 nodes") };
    let (http, token) = (&cluster.http, &cluster.file.admin_token);
    let run_at_home = async |command_line: &str| {
        let mut command = build_command(&cluster, command_line);
        wait_for_output(command.env("KUROSHIO_URL", &home.url).env("KUROSHIO_TOKEN", token).spawn().unwrap())
            .await
    };
    let count_replies_with_row = async || {
        let url = format!("{}/v1/databases/game", isolated.url);
        let read = json!({"ranges": [{"prefix": []}], "consistency": "eventual"});
        let requests = [
            http.post(format!("{url}/read")).json(&read),
            http.post(format!("{}/v1/batch", isolated.url)).json(&json!({"database": "game", "read": read})),
            // The node's shared tail of the feed holds the event.
            http.get(format!("{url}/changes?after=0&wait_ms=1000")),
        ];
        let replies = requests.map(async |request| {
            request.bearer_auth(token).timeout(Duration::from_secs(2)).send().await?.text().await
        });
        join_all(replies).await.into_iter().flatten().filter(|text| text.contains("gold")).count()
    };
    let creation_line = format!("db create game --home-region {REGION} --survive {survive}");
    expect_exit_code(&run_at_home(&creation_line).await, 0);
    assert_eq!(count_replies_with_row().await, 0);
    let stream = http.get(format!("{}/v1/databases/game/changes?after=0", isolated.url));
    let _stream = stream.bearer_auth(token).header("accept", "text/event-stream").send().await.unwrap();
    let addition = BundleBuilder::new().add_to_counter(key!["gold"], 1);
    expect_commit(open_database(&cluster, "game").await.commit(addition).await);
    wait_until("the node returns the row", async || count_replies_with_row().await == 3).await;

    for (node, peers) in [(isolated, vec![home, other]), (home, vec![isolated]), (other, vec![isolated])] {
        let faults = json!({"blocked_peers": Vec::from_iter(peers.iter().map(|peer| &peer.name))});
        let request = http.put(format!("{}/v1/node/faults", node.url)).bearer_auth(token).json(&faults);
        assert_eq!(request.send().await.unwrap().status(), 200);
    }
    expect_exit_code(&run_at_home(&format!("db move game --home-region {REGION} --survive zone")).await, 0);
    expect_exit_code(&run_at_home("db delete game --yes").await, 0);
    assert_eq!(count_replies_with_row().await, 0);

    expect_exit_code(&run_at_home(&creation_line).await, 0);
    assert_failure(
        &run_at_home("db delete game --yes --revision 1").await,
        "has revision 1000000001, expected 1",
    );
}

#[tokio::test]
async fn isolated_node_returns_no_row_after_a_deletion() {
    check_deletion_during_partition(&["--regions=1"], "zone").await;
}

#[tokio::test]
async fn isolated_region_returns_no_row_after_a_deletion() {
    check_deletion_during_partition(&["--regions=3", "--nodes-per-region=1", "--rtt-ms=10"], "region").await;
}
