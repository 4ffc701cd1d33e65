//! No pattern of small frames makes `h2`, which Deno uses, close its connection. With the default window of 64 KiB, it
//! tolerates about 130 unread ones.

use denokv_proto::datapath::{AtomicWriteOutput, AtomicWriteStatus, Watch, WatchKey};
use futures::future::join_all;
use kuroshio_client::key;
use prost::Message;
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::harness::*;
use crate::kv_connect::encode_sum;
use crate::open_requests::Http2Client;

const WINDOW_BYTES: u32 = 65_535;
/// Their first chunks fit in the window after padding.
const STREAM_COUNT: usize = 220;

#[tokio::test]
async fn unread_watches_and_event_streams_keep_their_connection() {
    let gateway = TestGateway::start().await;
    let watch = Watch { keys: vec![WatchKey { key: key!["absent"].to_vec() }] }.encode_to_vec();
    for is_event_stream in [false, true] {
        let client = Http2Client::connect_with_windows(&gateway, WINDOW_BYTES, WINDOW_BYTES).await;
        let responses = join_all((0..STREAM_COUNT).map(async |_| {
            let response = match is_event_stream {
                true => client.send_get("/v1/databases/game/changes?after=now", ADMIN_TOKEN, 0).await,
                false => client.send_post("/kv/game/watch", ADMIN_TOKEN, watch.clone().into(), true).await.0,
            };
            response.await.unwrap()
        }))
        .await;
        assert_eq!(client.send_get("/healthz", ADMIN_TOKEN, 0).await.await.unwrap().status(), 200);
        for response in responses {
            let chunk = response.into_body().data().await.unwrap().unwrap();
            assert!(chunk.len() >= 256, "the chunk is {chunk:?}, expected at least 256 bytes");
        }
    }
}

#[tokio::test]
async fn padded_reply_of_a_batch_is_one_line_of_json() {
    let gateway = TestGateway::start().await;
    let call = json!({"database": "game", "get_incarnation": {}});
    let request = gateway.build_request(Method::POST, "/v1/batch").json(&call).build().unwrap();
    let text = build_direct_http2_client().execute(request).await.unwrap().text().await.unwrap();
    let lines = Vec::from_iter(text.lines().filter(|line| !line.is_empty()));
    assert!(lines.len() == 1 && text.len() >= 256, "text is {text:?}");
    assert_eq!(serde_json::from_str::<Json>(lines[0]).unwrap()["body"], json!({"incarnation": 0}));
}

#[tokio::test]
async fn unread_replies_of_writes_keep_their_connection() {
    let gateway = TestGateway::start().await;
    let client = Http2Client::connect_with_windows(&gateway, 2 * WINDOW_BYTES, WINDOW_BYTES).await;
    let responses = join_all((0..STREAM_COUNT).map(async |_| {
        let write = client.send_post("/kv/game/atomic_write", ADMIN_TOKEN, encode_sum(None).into(), true);
        write.await.0.await.unwrap().into_body()
    }));
    let mut bodies = responses.await;
    for body in &mut bodies {
        let flow_control = body.flow_control().clone();
        wait_until("the reply is buffered", async || flow_control.used_capacity() > 0).await;
    }
    for mut body in bodies {
        let output = AtomicWriteOutput::decode(body.data().await.unwrap().unwrap()).unwrap();
        assert!(
            output.status() == AtomicWriteStatus::AwSuccess && body.is_end_stream(),
            "output is {output:?}"
        );
    }
}

#[tokio::test]
async fn unread_grpc_replies_keep_their_connection() {
    let gateway = TestGateway::start().await;
    let client = Http2Client::connect_with_windows(&gateway, WINDOW_BYTES, WINDOW_BYTES).await;
    let (path, empty_message) = ("/kuroshio.v1.Kuroshio/GetClusterTime", [0; 5].as_slice());
    let mut bodies = Vec::new();
    while bodies.len() < STREAM_COUNT && client.can_send_request().await {
        let response = client.send_post(path, ADMIN_TOKEN, empty_message.into(), true).await.0.await;
        let Ok(mut body) = response.map(|response| response.into_body()) else { break };
        let flow_control = body.flow_control().clone();
        let has_arrived = async || flow_control.used_capacity() > 0 || !client.can_send_request().await;
        wait_until("the reply has arrived", has_arrived).await;
        bodies.push(body);
    }
    let unread_count = bodies.len();
    assert!(unread_count > 100, "unread_count is {unread_count}, expected over 100");
    assert!(
        client.can_send_request().await,
        "the client closed its connection at unread_count {unread_count}"
    );
    for mut body in bodies {
        let chunk = body.data().await.unwrap().unwrap();
        assert_eq!(chunk[1..5], (chunk.len() as u32 - 5).to_be_bytes());
        assert!(kuroshio_grpc::v1::ClusterTime::decode(&chunk[5..]).unwrap().time_ms > 0);
    }
}
