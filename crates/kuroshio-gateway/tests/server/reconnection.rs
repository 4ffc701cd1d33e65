//! The cases in which the client of a watch moves to a new connection.

use std::time::Duration;

use denokv_proto::datapath::{Watch, WatchKey};
use futures::future::join_all;
use kuroshio_gateway::GatewayLimits;
use kuroshio_grpc::v1;
use kuroshio_proto::key;
use prost::Message;
use reqwest::Method;
use serde_json::json;
use tokio::time::timeout;

use crate::decoding::encode_grpc_message;
use crate::delayed_input::EXCHANGE_PATH;
use crate::harness::*;
use crate::open_requests::{Http2Client, start_gateway};
use crate::shared_connections::read_to_end;

const WATCH_PATH: &str = "/kv/game/watch";
const GRPC_WATCH_PATH: &str = "/kuroshio.v1.Kuroshio/WatchChanges";

fn encode_watch() -> Vec<u8> {
    Watch { keys: vec![WatchKey { key: key!["a"].to_vec() }] }.encode_to_vec()
}

#[tokio::test]
async fn watch_ends_with_its_connection_only_on_a_cut_off_node() {
    let limits = GatewayLimits { request_timeout: Duration::from_secs(2), ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    let start_watch = async || {
        let client = Http2Client::connect(&gateway, 1 << 20).await;
        (
            client.send_post(WATCH_PATH, ADMIN_TOKEN, encode_watch().into(), true).await.0.await.unwrap(),
            client,
        )
    };
    let (response, client) = start_watch().await;
    let http1_response =
        gateway.build_request(Method::POST, WATCH_PATH).body(encode_watch()).send().await.unwrap();
    assert_eq!(http1_response.headers()["connection"], "close");
    assert!(response.status() == 200 && http1_response.status() == 200 && client.can_send_request().await);

    gateway.cluster.state.lock().are_tenants_unavailable = true;
    // It takes effect all the same, which ends the poll in flight.
    gateway.post_json("/v1/databases/game/commit", json!({"request_id": "a"})).await;
    let mut watch = Box::pin(read_to_end(response.into_body()));
    timeout(Duration::from_secs(4), &mut watch)
        .await
        .expect_err("an outage of the database alone ends no watch");
    let (refusal, refused_client) = start_watch().await;
    assert_eq!(refusal.status(), 503);
    assert_eq!(refused_client.send_get("/healthz", "", 0).await.await.unwrap().status(), 200);
    assert!(client.can_send_request().await && refused_client.can_send_request().await);

    gateway.cluster.state.lock().is_node_cut_off = true;
    timeout(WAIT_TIMEOUT, watch).await.unwrap();
    http1_response.bytes().await.unwrap();
    let (refusal, refused_client) = start_watch().await;
    assert_eq!(refusal.status(), 503);
    for client in [client, refused_client] {
        wait_until("the client has a GOAWAY", async || !client.can_send_request().await).await;
    }
}

#[tokio::test]
async fn feed_streams_end_and_failed_calls_close_their_connection_only_on_a_cut_off_node() {
    const READ_PATH: &str = "/v1/databases/game/read";
    let limits = GatewayLimits { request_timeout: Duration::from_secs(2), ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    let (watch_client, client) =
        (Http2Client::connect(&gateway, 1 << 20).await, Http2Client::connect(&gateway, 1 << 20).await);
    let changes = encode_grpc_message(&v1::ChangesRequest { database: "game".into(), ..Default::default() });
    let grpc_watch = watch_client.send_post(GRPC_WATCH_PATH, ADMIN_TOKEN, changes.into(), true).await.0;
    let grpc_watch = grpc_watch.await.unwrap().into_body();
    let request = gateway.build_request(Method::GET, "/v1/databases/game/changes?after=0");
    let event_stream = request.header("accept", "text/event-stream").send().await.unwrap();
    let send_reads = async || {
        let response = client.send_post(READ_PATH, ADMIN_TOKEN, "{}".into(), true).await.0.await.unwrap();
        let http1_response = gateway.build_request(Method::POST, READ_PATH).body("{}").send().await.unwrap();
        assert!(response.status() == 503 && http1_response.status() == 503);
        http1_response.headers().contains_key("connection")
    };

    gateway.cluster.state.lock().are_tenants_unavailable = true;
    // It takes effect all the same, which ends the poll in flight.
    gateway.post_json("/v1/databases/game/commit", json!({"request_id": "a"})).await;
    assert!(!send_reads().await && client.can_send_request().await);

    gateway.cluster.state.lock().is_node_cut_off = true;
    timeout(WAIT_TIMEOUT, read_to_end(grpc_watch)).await.unwrap();
    timeout(WAIT_TIMEOUT, event_stream.bytes()).await.unwrap().unwrap();
    let probe = gateway.build_request(Method::GET, "/readyz").send().await.unwrap();
    assert!(probe.status() == 503 && !probe.headers().contains_key("connection"));
    assert!(send_reads().await);
    for client in [watch_client, client] {
        wait_until("the client has a GOAWAY", async || !client.can_send_request().await).await;
    }
}

#[tokio::test]
async fn client_leaves_a_connection_before_its_watches_take_every_stream() {
    let gateway = TestGateway::start().await;
    let client = Http2Client::connect(&gateway, 1 << 20).await;
    let mut watches = Vec::new();
    for _ in 0..16_001 {
        watches.push(client.send_post(WATCH_PATH, ADMIN_TOKEN, Default::default(), false).await);
    }
    wait_until("the client has a GOAWAY", async || !client.can_send_request().await).await;
    let (response, mut request) = watches.pop().unwrap();
    request.send_data(encode_watch().into(), true).unwrap();
    assert_eq!(response.await.unwrap().status(), 200);
}

/// Makes `call_count` calls that are all open at the same time.
async fn run_burst(gateway: &TestGateway, client: &Http2Client, call_count: usize) {
    gateway.cluster.set_paused(true);
    let mut responses = Vec::new();
    for _ in 0..call_count {
        responses.push(client.send_get("/v1/databases/game/requests/a", ADMIN_TOKEN, 0).await);
    }
    wait_until("all calls are open", async || gateway.cluster.count_held_results() >= call_count).await;
    gateway.cluster.set_paused(false);
    assert!(join_all(responses).await.into_iter().all(|response| response.unwrap().status() == 404));
}

#[tokio::test]
async fn only_tables_beyond_their_limit_retire_a_connection_with_all_its_streams() {
    let (gateway, memory) = start_gateway().await;
    let changes = encode_grpc_message(&v1::ChangesRequest { database: "game".into(), ..Default::default() });
    let mut clients = Vec::new();
    for _ in 0..3 {
        let client = Http2Client::connect(&gateway, 1 << 20).await;
        let exchange = client.send_post(EXCHANGE_PATH, ADMIN_TOKEN, Default::default(), false).await;
        let responses = [
            client.send_post(WATCH_PATH, ADMIN_TOKEN, encode_watch().into(), true).await.0,
            client.send_post(GRPC_WATCH_PATH, ADMIN_TOKEN, changes.clone().into(), true).await.0,
            client.send_get("/v1/databases/game/changes?after=now", ADMIN_TOKEN, 0).await,
            exchange.0,
        ];
        let bodies = join_all(responses).await.into_iter().map(|response| response.unwrap().into_body());
        let streams: Vec<_> = bodies.map(|body| tokio::spawn(read_to_end(body))).collect();
        run_burst(&gateway, &client, 3000).await;
        clients.push((streams, client, exchange.1));
    }
    let count_ended_streams =
        || clients.iter().flat_map(|(streams, ..)| streams).filter(|stream| stream.is_finished()).count();
    wait_until("one table is released", async || {
        memory.open_requests.get_reserved_bytes() < 8 << 20 && count_ended_streams() == 4
    })
    .await;
}

#[tokio::test]
async fn busy_node_keeps_a_connection_between_its_bursts() {
    let (gateway, memory) = start_gateway().await;
    let mut other_requests = memory.open_requests.create_reservation(None);
    other_requests.force_bytes(memory.open_requests.get_max_bytes() / 2);
    let client = Http2Client::connect(&gateway, 1 << 20).await;
    for _ in 0..5 {
        run_burst(&gateway, &client, 200).await;
        gateway.set_key(json!(["a"]), "").await;
        assert!(client.can_send_request().await);
    }
}
