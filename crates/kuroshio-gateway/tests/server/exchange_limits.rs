//! The time and the memory that the gRPC streams and polls of one token take from others.

use bytes::Bytes;
use kuroshio_client::*;
use kuroshio_grpc::v1::{self, stream_request::Operation};
use serde_json::json;

use crate::decoding::{encode_batch, encode_grpc_message};
use crate::delayed_input::{EXCHANGE_PATH, collect_results};
use crate::grpc::build_read;
use crate::harness::*;
use crate::incarnations::read_game;
use crate::open_requests::{Http2Client, start_gateway};

/// The gateway shares the test's only thread, so all messages are sent before it reads one.
#[tokio::test]
async fn concurrent_streams_of_one_token_do_not_delay_another_token() {
    const STREAM_COUNT: usize = 50;
    const READ_COUNT: usize = 16;
    let read = Operation::Read(build_read("game", vec![key![vec![7u8; 900]]]));
    for content in [encode_batch(vec![read.clone(); READ_COUNT]), encode_batch(vec![read]).repeat(READ_COUNT)]
    {
        let gateway = TestGateway::start().await;
        let tokens = [gateway.create_token("game", "read").await, ADMIN_TOKEN.into()];
        let mut streams = Vec::new();
        // The other token connects first and sends last, because the handshake leaves the latest socket ready.
        for index in (0..=STREAM_COUNT).rev() {
            let client = Http2Client::connect(&gateway, 1 << 20).await;
            let (response, requests) =
                client.send_post(EXCHANGE_PATH, &tokens[index / STREAM_COUNT], Bytes::new(), false).await;
            streams.insert(0, (response.await.unwrap().into_body(), requests));
        }
        let bundle = BundleBuilder::new().set_value(key!["a"], vec![7; 2000]);
        let commit = v1::CommitRequest::new("game".into(), &generate_request_id(), bundle.into());
        let contents = [content, encode_batch(vec![Operation::Commit(commit)])].map(Bytes::from);
        gateway.cluster.state.lock().requests.clear();
        for (index, (_, requests)) in streams.iter_mut().enumerate() {
            requests.send_data(contents[index / STREAM_COUNT].clone(), true).unwrap();
        }
        let mut result_count = 0;
        for (replies, _) in streams {
            result_count += collect_results(replies).await.iter().flatten().count();
        }
        assert_eq!(result_count, STREAM_COUNT * READ_COUNT + 1);
        let state = gateway.cluster.state.lock();
        let commit_index = state.requests.iter().position(|request| request.operation.len() > 2000).unwrap();
        assert!(commit_index < result_count / 2, "commit_index is {commit_index} of {result_count}");
    }
}

#[tokio::test]
async fn rest_of_a_frame_is_reserved_while_its_stream_waits_for_the_client() {
    let (gateway, memory) = start_gateway().await;
    let token = gateway.create_token("game", "read").await;
    let refused_read = encode_batch(vec![Operation::Read(build_read("other", Vec::new()))]);
    let rest = encode_batch(vec![Operation::Read(build_read("game", vec![key![vec![7u8; 1000]]; 15]))]);
    let client = Http2Client::connect(&gateway, 1).await;
    let (response, _) =
        client.send_post(EXCHANGE_PATH, &token, [&refused_read[..], &rest].concat().into(), true).await;
    let mut replies = response.await.unwrap().into_body();
    wait_until("the refusal is blocked", async || replies.flow_control().used_capacity() == 1).await;
    assert!(memory.open_requests.get_reserved_bytes() >= rest.len(), "{memory:?}");
    assert!(matches!(collect_results(replies).await[..], [Err(_), Ok(_)]));
    drop(client);
    wait_until("all memory is released", async || memory.get_reserved_bytes() == 0).await;
}

#[tokio::test]
async fn waiting_grpc_polls_exclude_no_large_read_of_another_token() {
    const POLL_COUNT: usize = 2000;
    let poll = ChangesRequest {
        after: Some(1),
        limit: 1,
        wait_ms: 60_000,
        prefix: None,
        ..ChangesRequest::default()
    };
    let poll = v1::ChangesRequest::new("game".into(), poll);
    for (path, content, call_count) in [
        ("/kuroshio.v1.Kuroshio/GetChanges", encode_grpc_message(&poll), POLL_COUNT),
        (EXCHANGE_PATH, encode_batch(vec![Operation::Changes(poll); POLL_COUNT]), 1),
    ] {
        let (gateway, memory) = start_gateway().await;
        gateway.set_key(json!(["a"]), &"x".repeat(60_000)).await;
        let token = gateway.create_token("game", "read").await;
        assert_eq!(read_game(&gateway, &token).await, 200);
        let client = Http2Client::connect(&gateway, 1 << 20).await;
        let mut calls = Vec::new();
        for _ in 0..call_count {
            calls.push(client.send_post(path, &token, content.clone().into(), true).await);
        }
        wait_until("the polls count as feed requests", async || {
            memory.feed_requests.get_reserved_bytes() > POLL_COUNT * 3800
                && memory.in_flight.get_reserved_bytes() < POLL_COUNT * 512
        })
        .await;
        let read = json!({"keys": vec![["a"]; 200]});
        assert_eq!(gateway.post_json("/v1/databases/game/read", read).await.0, 200, "{path}");
        drop((calls, client));
        wait_until("all memory is released", async || memory.get_reserved_bytes() == 0).await;
    }
}
