//! One token stays within its share of each budget, whatever its requests and their replies are.

use bytes::Bytes;
use denokv_proto::datapath::{Watch, WatchKey};
use futures::future::join_all;
use kuroshio_catalog::DatabaseDefinition;
use kuroshio_gateway::{GatewayLimits, GatewayMemory};
use kuroshio_grpc::{RequestBatch, v1};
use kuroshio_proto::{Bundle, Mutation, Value, key};
use prost::Message;
use reqwest::Method;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::harness::*;
use crate::open_requests::{Http2Client, start_gateway};

const EXCHANGE_PATH: &str = "/kuroshio.v1.Kuroshio/Exchange";

pub fn add_grpc_prefix(message: &[u8]) -> Bytes {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat().into()
}

fn build_lookup() -> v1::OutcomeRequest {
    v1::OutcomeRequest { database: "game".into(), request_id: "a".into(), incarnation: None }
}

#[track_caller]
fn assert_within_share(budget: &kuroshio_admission::ByteBudget) {
    assert!(budget.get_reserved_bytes() < budget.get_max_bytes() / 10 * 7, "{budget:?}");
}

async fn declare_body(gateway: &TestGateway, path: &str, token: &str, size_bytes: usize) -> TcpStream {
    let mut stream = TcpStream::connect(gateway.address).await.unwrap();
    let head = format!(
        "POST {path} HTTP/1.1\r\nauthorization: bearer {token}\r\ncontent-length: {size_bytes}\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    stream
}

#[tokio::test]
async fn declared_bodies_stay_within_the_share_and_release_it() {
    let (gateway, memory) = start_gateway().await;
    let token = gateway.create_token("game", "write").await;
    let _upload = declare_body(&gateway, "/v1/databases/game/commit", &token, 6 << 20).await;
    wait_until("the body is reserved", async || memory.in_flight.get_reserved_bytes() > 6 << 20).await;
    let mut status_line = [0; 12];
    let mut batch = declare_body(&gateway, "/v1/batch", &token, 2 << 20).await;
    timeout(WAIT_TIMEOUT, batch.read_exact(&mut status_line)).await.unwrap().unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 413");
    wait_until("only the head is reserved", async || {
        (1..8192).contains(&memory.in_flight.get_reserved_bytes())
    })
    .await;
}

#[tokio::test]
async fn unread_refusals_of_exchanges_exclude_no_other_token() {
    let (gateway, memory) = start_gateway().await;
    let token = gateway.create_token("other", "read").await;
    let request = v1::StreamRequest {
        tag: 1,
        operation: Some(v1::stream_request::Operation::Lookup(build_lookup())),
        elapsed_ms: 0,
    };
    let batch = RequestBatch { requests: vec![request.encode_to_vec().into(); 16_384], timeout_ms: None };
    let message = add_grpc_prefix(&batch.encode_to_vec());
    let (client, mut streams) = (Http2Client::connect(&gateway, 1000).await, Vec::new());
    for _ in 0..30 {
        let (response, _) = client.send_post(EXCHANGE_PATH, &token, message.clone(), true).await;
        let mut replies = response.await.unwrap().into_body();
        replies.data().await;
        streams.push(replies);
    }
    assert_within_share(&memory.in_flight);
    assert_within_share(&memory.open_requests);
    assert_eq!(streams[29].trailers().await.unwrap().unwrap()["grpc-status"], "8");
    gateway.set_key(json!(["a"]), "value").await;
}

#[tokio::test]
async fn unread_small_results_stay_within_the_share() {
    const BATCH_COUNT: usize = 30;
    let (gateway, memory) = start_gateway().await;
    gateway.set_key(json!(["a"]), &"x".repeat(780)).await;
    let token = gateway.create_token("game", "read").await;
    let body =
        Bytes::from((json!({"database": "game", "read": {"keys": [["a"]]}}).to_string() + "\n").repeat(1024));
    let (client, mut streams) = (Http2Client::connect(&gateway, 1000).await, Vec::new());
    gateway.cluster.set_paused(true);
    for _ in 0..BATCH_COUNT {
        streams.push(client.send_post("/v1/batch", &token, body.clone(), true).await);
    }
    wait_until("all reads are answered", async || gateway.cluster.count_held_results() == BATCH_COUNT * 1024)
        .await;
    gateway.cluster.set_paused(false);
    gateway.set_key(json!(["b"]), "value").await;
    assert_within_share(&memory.in_flight);
}

#[tokio::test]
async fn incomplete_messages_of_exchanges_are_reserved() {
    let (gateway, memory) = start_gateway().await;
    let token = gateway.create_token("game", "read").await;
    let content = add_grpc_prefix(&vec![0; 4 << 20]).slice(..3 << 20);
    let (client, mut streams) = (Http2Client::connect(&gateway, 1000).await, Vec::new());
    for stream_count in 1..=5 {
        streams.push(client.send_post(EXCHANGE_PATH, &token, content.clone(), false).await);
        let is_reserved =
            async || memory.open_requests.get_reserved_bytes() >= stream_count * (content.len() - 5);
        wait_until("the message is reserved", is_reserved).await;
    }
    let (response, _body) = client.send_post(EXCHANGE_PATH, &token, content, false).await;
    assert_eq!(response.await.unwrap().into_body().trailers().await.unwrap().unwrap()["grpc-status"], "8");
}

#[tokio::test]
async fn unread_outcomes_of_unary_calls_are_reserved() {
    let (gateway, memory) = start_gateway().await;
    gateway.set_key(json!(["save"]), &"x".repeat(65_536)).await;
    let bundle = json!({"request_id": "a", "checks": [{"key": ["save"], "versionstamp": null}]});
    assert_eq!(gateway.post_json("/v1/databases/game/commit", bundle).await.0, 200);
    let client = Http2Client::connect(&gateway, 1000).await;
    let message = add_grpc_prefix(&build_lookup().encode_to_vec());
    let (response, _) = client.send_post("/kuroshio.v1.Kuroshio/Lookup", ADMIN_TOKEN, message, true).await;
    let _response = response.await.unwrap();
    assert!(memory.open_requests.get_reserved_bytes() > 65_536, "{memory:?}");
}

#[tokio::test]
async fn unread_frames_and_escaped_events_stay_within_the_share() {
    for uses_watches in [true, false] {
        let (gateway, memory) = start_gateway().await;
        let token = gateway.create_token("game", "read").await;
        let watch =
            Bytes::from(Watch { keys: vec![WatchKey { key: key!["a"].to_vec() }; 10] }.encode_to_vec());
        let (client, mut streams) = (Http2Client::connect(&gateway, 1000).await, Vec::new());
        for _ in 0..100 {
            let response = match uses_watches {
                true => client.send_post("/kv/game/watch", &token, watch.clone(), true).await.0,
                false => client.send_get("/v1/databases/game/changes?after=now", &token, 0).await,
            };
            let mut stream = response.await.unwrap().into_body();
            stream.data().await.unwrap().unwrap();
            streams.push(stream);
        }
        gateway.set_key(json!(["a"]), &"\u{1}".repeat(65_536)).await;
        for stream in &mut streams {
            stream.data().await;
        }
        assert!(memory.stream_pages.get_reserved_bytes() > 8 << 20, "{memory:?}");
        assert_within_share(&memory.stream_pages);
    }
}

#[tokio::test]
async fn read_with_too_many_escapes_is_refused() {
    let (gateway, _) = start_gateway().await;
    gateway.set_key(json!(["a"]), &"\u{1}".repeat(65_536)).await;
    let read = json!({"keys": vec![["a"]; 210]});
    assert_eq!(gateway.post_json("/v1/databases/game/read", read.clone()).await.0, 413);
    assert_eq!(
        gateway.post_json("/v1/batch", json!({"database": "game", "read": read})).await.1["status_code"],
        413
    );
}

#[tokio::test]
async fn list_reserves_its_page_before_it_reads() {
    let (gateway, memory) = start_gateway().await;
    let mut reservation = memory.in_flight.create_reservation(None);
    reservation.force_bytes(reservation.get_free_bulk_bytes());
    for (limit, expected_status) in [(10_000, 429), (10, 200)] {
        let request = gateway.build_request(Method::GET, &format!("/v1/databases?limit={limit}"));
        assert_eq!(fetch_json(request).await.0, expected_status);
    }
}

#[tokio::test]
async fn idle_streams_of_several_tokens_exclude_no_commit() {
    let (gateway, _) = start_gateway().await;
    let tokens = [gateway.create_token("game", "write").await, gateway.create_token("game", "read").await];
    let (client, mut streams) = (Http2Client::connect(&gateway, 65_535).await, Vec::new());
    for (token, header_count) in tokens.iter().flat_map(|token| [(token, 1800), (token, 0)]) {
        while let response =
            client.send_get("/v1/databases/game/changes?after=now", token, header_count).await.await.unwrap()
            && response.status() == 200
        {
            streams.push(response);
        }
    }
    let bundle = json!({"request_id": "small"}).to_string().into();
    let (response, _) = client.send_post("/v1/databases/game/commit", &tokens[0], bundle, true).await;
    let status = response.await.unwrap().status().as_u16();

    let set = Mutation::Set { key: key!["a"], value: Value::Bytes(vec![0; 60_000].into()), expiry: None };
    let bundle = Bundle { checks: vec![], mutations: vec![set; 15] };
    let commit = v1::CommitRequest::new("game".into(), &"large".parse().unwrap(), bundle);
    let request = v1::StreamRequest {
        tag: 1,
        operation: Some(v1::stream_request::Operation::Commit(commit)),
        elapsed_ms: 0,
    };
    let batch = RequestBatch { requests: vec![request.encode_to_vec().into()], timeout_ms: None };
    let (response, _) =
        client.send_post(EXCHANGE_PATH, &tokens[0], add_grpc_prefix(&batch.encode_to_vec()), true).await;
    response.await.unwrap().into_body().data().await;
    assert_eq!((status, gateway.count_commits()), (200, 2));
}

fn build_large_commit(index: usize, value_count: usize) -> serde_json::Value {
    let mutation = json!({"op": "set", "key": ["a"], "value": {"string": "x".repeat(60_000)}});
    json!({"request_id": index.to_string(), "mutations": vec![mutation; value_count]})
}

#[tokio::test]
async fn burst_beyond_the_share_waits_in_its_sockets_and_delays_no_small_commit() {
    for (commit_count, value_count) in [(20, 15), (140, 2)] {
        let memory = GatewayMemory::new(24 << 20);
        let limits =
            GatewayLimits { memory: memory.clone(), request_timeout: WAIT_TIMEOUT, ..Default::default() };
        let gateway = TestGateway::start_with(limits, None).await;
        let token = gateway.create_token("game", "write").await;
        let send_commit = async |index, value_count| {
            let request = gateway.client.post(format!("http://{}/v1/databases/game/commit", gateway.address));
            fetch_json(request.bearer_auth(&token).json(&build_large_commit(index, value_count))).await.0
        };
        gateway.cluster.set_paused(true);
        let end_pause = async {
            wait_until("the share is full", async || {
                memory.in_flight.has_claims() && gateway.cluster.count_held_results() * value_count > 60
            })
            .await;
            assert_within_share(&memory.in_flight);
            let deliver_results = gateway.cluster.detach_held_results();
            assert_eq!(send_commit(commit_count, 0).await, 200);
            deliver_results();
        };
        let burst = join_all((0..commit_count).map(|index| send_commit(index, value_count)));
        assert_eq!(tokio::join!(burst, end_pause).0, vec![200; commit_count]);
    }
}

#[tokio::test]
async fn requests_to_silent_shards_leave_memory_for_large_requests() {
    let (gateway, _) = start_gateway().await;
    gateway.set_key(json!(["a"]), &"x".repeat(60_000)).await;
    let token = gateway.create_token("*", "write").await;
    gateway.catalog.create_databases(vec![DatabaseDefinition::new("silent", "home")]).await.unwrap();
    let (client, mut calls) = (Http2Client::connect(&gateway, 1 << 20).await, Vec::new());
    gateway.cluster.set_paused(true);
    // The router admits requests to silent shards only while the gateway reports free memory.
    while gateway.cluster.state.lock().caller_memories.last().unwrap().free_bytes > 0 {
        let body = build_large_commit(calls.len(), 1).to_string().into();
        calls.push(client.send_post("/v1/databases/silent/commit", &token, body, true).await);
        wait_until("the commit is routed", async || gateway.cluster.count_held_results() == calls.len())
            .await;
    }
    let _held_results = gateway.cluster.detach_held_results();
    let body = build_large_commit(0, 14).to_string().into();
    let (response, _) = client.send_post("/v1/databases/game/commit", &token, body, true).await;
    assert_eq!(response.await.unwrap().status(), 200);
    assert_eq!(gateway.post_json("/v1/databases/game/read", json!({"keys": vec![["a"]; 64]})).await.0, 200);
}
