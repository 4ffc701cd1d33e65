//! The memory of the polls that outlast their subscribers, and of the streams whose clients do not read.

use std::time::{Duration, Instant};

use bytes::Bytes;
use denokv_proto::datapath::{Watch, WatchKey};
use kuroshio_admission::ByteBudget;
use kuroshio_catalog::DatabaseDefinition;
use kuroshio_feed::FEED_TASK_BYTES;
use kuroshio_gateway::{GatewayLimits, GatewayMemory};
use kuroshio_grpc::v1;
use kuroshio_proto::limits::RESERVED_FEED_PAGE_BYTES;
use kuroshio_proto::{Operation, key};
use prost::Message;
use reqwest::Method;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpSocket;

use crate::decoding::encode_grpc_message;
use crate::harness::*;
use crate::open_requests::Http2Client;

const STREAM_PATH: &str = "/v1/databases/game/changes?after=now";

async fn start_gateway(task_count: usize, stream_stall_timeout: Duration) -> (TestGateway, GatewayMemory) {
    let feed_tasks = ByteBudget::new("tests", task_count * FEED_TASK_BYTES);
    let memory = GatewayMemory { feed_tasks, ..GatewayMemory::new(24 << 20) };
    let limits = GatewayLimits { memory: memory.clone(), stream_stall_timeout, ..GatewayLimits::default() };
    (TestGateway::start_with(limits, None).await, memory)
}

fn count_long_polls(gateway: &TestGateway) -> usize {
    gateway
        .cluster
        .count_operations(|operation| matches!(operation, Operation::Changes(poll) if poll.wait_ms > 1000))
}

/// Commits a value of `value_bytes` to `game`, and waits until a stream of `token` has delivered it.
async fn deliver_event(gateway: &TestGateway, token: &str, value_bytes: usize) {
    let client = Http2Client::connect(gateway, 1 << 30).await;
    let mut stream = client.send_get(STREAM_PATH, token, 0).await.await.unwrap().into_body();
    wait_until("the tail polls", async || count_long_polls(gateway) > 0).await;
    gateway.set_key(json!(["a"]), &"x".repeat(value_bytes)).await;
    let receive_event = async {
        let mut received_bytes = 0;
        while received_bytes < value_bytes {
            received_bytes +=
                stream.data().await.unwrap().unwrap().iter().filter(|byte| **byte == b'x').count();
        }
    };
    tokio::time::timeout(WAIT_TIMEOUT, receive_event).await.expect("the event is delivered");
}

#[tokio::test]
async fn answered_polls_leave_no_more_polls_than_the_share_of_their_token() {
    let (gateway, memory) = start_gateway(20, WAIT_TIMEOUT).await;
    let names = Vec::from_iter((0..100).map(|index| format!("tenant-{index}")));
    let definitions = names.iter().map(|name| DatabaseDefinition::new(name, "home"));
    gateway.catalog.create_databases(definitions.collect()).await.unwrap();
    let token = gateway.create_token("tenant-*", "read").await;
    let start_time = Instant::now();
    for name in &names {
        let url = format!(
            "http://{}/v1/databases/{name}/changes?after=0&wait_ms=1&omit_empty=true",
            gateway.address
        );
        assert_eq!(fetch_json(gateway.client.get(url).bearer_auth(&token)).await.0, 200);
    }
    // The token may have 10 tails, whose polls last 10 s.
    let (poll_count, max_count) =
        (count_long_polls(&gateway), 10 * (1 + start_time.elapsed().as_secs() as usize / 10));
    assert!((10..=max_count).contains(&poll_count), "poll_count is {poll_count}");
    wait_until("the polls have ended", async || memory.get_reserved_bytes() == 0).await;
}

#[tokio::test]
async fn subscribers_without_a_tail_miss_no_event_and_pay_for_the_polls_that_they_leave() {
    let (gateway, memory) = start_gateway(0, WAIT_TIMEOUT).await;
    let build_poll = |after: u64| {
        gateway.build_request(Method::GET, &format!("/v1/databases/game/changes?after={after}&wait_ms=60000"))
    };
    let commit_event = async {
        wait_until("the subscriber polls", async || count_long_polls(&gateway) == 1).await;
        gateway.set_key(json!(["a"]), "x").await;
    };
    let ((_, page), ()) = tokio::join!(fetch_json(build_poll(0)), commit_event);
    assert_eq!(page["next_after"], 1, "page {page}");

    tokio::select! {
        reply = fetch_json(build_poll(1)) => panic!("unexpected reply {reply:?}"),
        () = wait_until("the subscriber polls", async || count_long_polls(&gateway) == 2) => {}
    }
    wait_until("the poll is reserved", async || memory.feed_requests.get_reserved_bytes() == FEED_TASK_BYTES)
        .await;
    deliver_event(&gateway, ADMIN_TOKEN, 200_000).await;
}

#[tokio::test]
async fn pages_of_other_tokens_delay_no_large_event() {
    let (gateway, memory) = start_gateway(20, WAIT_TIMEOUT).await;
    let mut unread_pages = memory.stream_pages.create_reservation(None);
    unread_pages.force_bytes(memory.stream_pages.get_max_bytes() / 7 * 6);
    deliver_event(&gateway, &gateway.create_token("game", "read").await, 200_000).await;
}

#[tokio::test]
async fn unread_streams_of_every_protocol_end_only_while_their_memory_is_needed() {
    const STALL_TIMEOUT: Duration = Duration::from_millis(50);
    let watch = Watch { keys: vec![WatchKey { key: key!["a"].to_vec() }] }.encode_to_vec();
    let changes = encode_grpc_message(&v1::ChangesRequest { database: "game".into(), ..Default::default() });
    let posts = [("/kv/game/watch", watch), ("/kuroshio.v1.Kuroshio/WatchChanges", changes)];
    for post in posts.map(Some).into_iter().chain([None]) {
        let (gateway, memory) = start_gateway(20, STALL_TIMEOUT).await;
        let client = Http2Client::connect(&gateway, 1000).await;
        let open_stream = async || {
            let response = match &post {
                Some((path, body)) => {
                    client.send_post(path, ADMIN_TOKEN, Bytes::from(body.clone()), true).await.0
                }
                None => client.send_get(STREAM_PATH, ADMIN_TOKEN, 0).await,
            };
            let mut stream = response.await.unwrap().into_body();
            stream.data().await.unwrap().unwrap();
            stream
        };
        let pages = &memory.stream_pages;
        let _first_stream = open_stream().await;
        gateway.set_key(json!(["a"]), &"x".repeat(60_000)).await;
        wait_until("the page is reserved", async || pages.get_reserved_bytes() > 50_000).await;
        // The timers of this runtime fire in their order, however busy the machine is.
        for _ in 0..10 {
            tokio::time::sleep(STALL_TIMEOUT).await;
        }
        assert!(pages.get_reserved_bytes() > 50_000, "{memory:?}");

        let mut other_pages = pages.create_reservation(None);
        other_pages.force_bytes(other_pages.get_free_bulk_bytes() - RESERVED_FEED_PAGE_BYTES / 2);
        let mut stream = open_stream().await;
        gateway.set_key(json!(["a"]), &"y".repeat(60_000)).await;
        let wait_for_reset = async { while stream.data().await.unwrap().is_ok() {} };
        tokio::time::timeout(Duration::from_secs(50), wait_for_reset).await.expect("the stream is reset");
        let unread_bytes = || pages.get_reserved_bytes() - other_pages.get_size_bytes();
        wait_until("only the first page remains", async || unread_bytes() < 100_000).await;
    }
}

#[tokio::test]
async fn unread_http1_stream_ends_while_its_memory_is_needed() {
    let (gateway, memory) = start_gateway(20, Duration::from_millis(50)).await;
    let mut other_pages = memory.stream_pages.create_reservation(None);
    other_pages.force_bytes(other_pages.get_free_bulk_bytes() - RESERVED_FEED_PAGE_BYTES / 2);
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let mut connection = socket.connect(gateway.address).await.unwrap();
    let head = format!(
        "GET {STREAM_PATH} HTTP/1.1\r\nhost: a\r\naccept: text/event-stream\r\nauthorization: Bearer {ADMIN_TOKEN}\r\n\r\n"
    );
    connection.write_all(head.as_bytes()).await.unwrap();
    wait_until("the tail polls", async || count_long_polls(&gateway) > 0).await;
    // The events exceed the buffers of the sockets.
    for _ in 0..200 {
        gateway.set_key(json!(["a"]), &"x".repeat(100_000)).await;
    }
    // A write fails once the gateway has closed its socket.
    let wait_for_close = wait_until("a write fails", async || connection.write_all(b"\r\n").await.is_err());
    tokio::time::timeout(Duration::from_secs(30), wait_for_close).await.expect("the connection is closed");
    assert_eq!(memory.stream_pages.get_reserved_bytes(), other_pages.get_size_bytes());
}
