//! The cases in which the client of a watch moves to a new connection.

use std::time::Duration;

use denokv_proto::datapath::{Watch, WatchKey};
use kuroshio_gateway::GatewayLimits;
use kuroshio_proto::key;
use prost::Message;
use reqwest::Method;
use serde_json::json;
use tokio::time::timeout;

use crate::harness::*;
use crate::open_requests::Http2Client;
use crate::shared_connections::read_to_end;

const WATCH_PATH: &str = "/kv/game/watch";

fn encode_watch() -> Vec<u8> {
    Watch { keys: vec![WatchKey { key: key!["a"].to_vec() }] }.encode_to_vec()
}

#[tokio::test]
async fn watch_of_an_unreachable_feed_ends_with_its_connection() {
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
    timeout(WAIT_TIMEOUT, read_to_end(response.into_body())).await.unwrap();
    http1_response.bytes().await.unwrap();
    let (refusal, refused_client) = start_watch().await;
    assert_eq!(refusal.status(), 503);
    for client in [client, refused_client] {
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
