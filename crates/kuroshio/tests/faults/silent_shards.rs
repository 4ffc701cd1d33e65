//! Requests that wait for a stopped region leave a gateway's memory to the same token's other databases.

use std::time::Duration;

use denokv_proto::datapath::{AtomicWrite, Mutation, MutationType};
use futures::future::join_all;
use kuroshio_client::key;
use prost::Message;
use rustix::process::Signal;
use serde_json::{Value as Json, json};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::common::TestCluster;

const DATABASE_COUNT: usize = 100;
/// The gateway holds the padding and the router does not, so 400 requests would fill only the gateway.
const PADDING_BYTES: usize = 64_000;
const REQUEST_COUNT: usize = 450;
const INTERFACES: [&str; 4] = ["commit", "read", "batch", "kv"];

fn pad_json(document: Json) -> Vec<u8> {
    (document.to_string() + &" ".repeat(PADDING_BYTES)).into()
}

/// Returns the path and the body of a request through `interface`.
fn build_request(interface: &str, database: &str) -> (String, Vec<u8>) {
    let commit = json!({"request_id": "a", "mutations": [{"op": "delete", "key": ["a"]}]});
    match interface {
        "commit" => (format!("/v1/databases/{database}/commit"), pad_json(commit)),
        "large commit" => {
            let build_set =
                |index| json!({"op": "set", "key": [index], "value": {"string": "x".repeat(60_000)}});
            let commit = json!({"request_id": "large", "mutations": Vec::from_iter((0..14).map(build_set))});
            (format!("/v1/databases/{database}/commit"), commit.to_string().into())
        }
        "small commit" => (format!("/v1/databases/{database}/commit"), commit.to_string().into()),
        "small read" => {
            (format!("/v1/databases/{database}/read"), json!({"keys": [["a"]]}).to_string().into())
        }
        "read" => (format!("/v1/databases/{database}/read"), pad_json(json!({"keys": [["a"]]}))),
        "batch" => ("/v1/batch".into(), pad_json(json!({"database": database, "commit": commit}))),
        _ => {
            let mutation = Mutation {
                key: key!["a"].to_vec(),
                mutation_type: MutationType::MDelete.into(),
                ..Mutation::default()
            };
            let mut body =
                AtomicWrite { mutations: vec![mutation], ..AtomicWrite::default() }.encode_to_vec();
            prost::encoding::bytes::encode(100, &vec![0; PADDING_BYTES], &mut body);
            (format!("/kv/{database}/atomic_write"), body)
        }
    }
}

/// Fills a gateway through each of `interfaces`, and sends a `local_request`. With `starts_with_burst`, the requests from
/// before the shards count as silent are padded too.
async fn commit_beside_stopped_region(interfaces: &[&str], local_request: &str, starts_with_burst: bool) {
    let flags = ["--regions=3", "--set=memory_mib=512"];
    let cluster = TestCluster::start(&flags).await;
    let (regions, names) = (&cluster.file.regions, cluster.list_node_names());
    cluster.create_database("local", &regions[0]).await;
    let databases: Vec<_> = (0..DATABASE_COUNT)
        .map(|index| json!({"name": format!("remote-{index}"), "home_region": regions[2]}))
        .collect();
    let creation = Some(json!({"databases": databases}));
    assert_eq!(cluster.send_request(&names[0], "POST", "/v1/databases", creation).await.0, 200);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let send_request = |interface: &str, database: &str| {
        let (path, body) = build_request(interface, database);
        let request = client.post(format!("{}{path}", cluster.get_node(&names[0]).url));
        // The signature of `@deno/kv` on Node.js, whose writes need no request id.
        let request =
            request.header("host", "node").header("connection", "keep-alive").header("user-agent", "node");
        let response = request.bearer_auth(&cluster.file.admin_token).body(body).send();
        // A refusal during an upload may close the connection.
        async { response.await?.bytes().await }
    };
    for interface in interfaces {
        names[6..].iter().for_each(|name| cluster.signal_node(name, Signal::STOP));
        let mut requests = JoinSet::new();
        for index in 0..REQUEST_COUNT {
            // Reads and commits have separate silences.
            let small_request = if *interface == "read" { "small read" } else { "small commit" };
            let interface =
                if starts_with_burst || index > DATABASE_COUNT { interface } else { small_request };
            requests.spawn(send_request(interface, &format!("remote-{}", index % DATABASE_COUNT)));
            // A shard is silent 500 ms after its first request.
            sleep(Duration::from_millis(if index == DATABASE_COUNT { 1500 } else { 1 })).await;
        }
        let mut refusals = Vec::new();
        while refusals.len() < 50 {
            refusals.push(requests.join_next().await.unwrap().unwrap());
        }
        sleep(Duration::from_millis(500)).await;
        for reply in join_all((0..3).map(|_| send_request(local_request, "local"))).await {
            let outcome: Json = serde_json::from_slice(&reply.unwrap()).unwrap();
            assert_eq!(
                outcome["status"], "committed",
                "outcome {outcome} after {:?} through {interface}",
                refusals[0]
            );
        }
        names[6..].iter().for_each(|name| cluster.signal_node(name, Signal::CONT));
        requests.join_all().await;
    }
}

#[tokio::test]
async fn requests_to_a_stopped_region_leave_memory_for_a_local_database() {
    commit_beside_stopped_region(&INTERFACES, "commit", true).await;
}

#[tokio::test]
async fn requests_to_a_stopped_region_leave_memory_for_large_commits() {
    commit_beside_stopped_region(&INTERFACES, "large commit", false).await;
}

#[tokio::test]
#[should_panic(expected = "exceed the requester's share")]
async fn burst_at_the_start_of_an_outage_leaves_memory_for_large_commits() {
    commit_beside_stopped_region(&["kv"], "large commit", true).await;
}
