//! Replies that take a large part of their budget.

use denokv_proto::datapath::{ReadRange, SnapshotRead, SnapshotReadOutput};
use futures::future::join_all;
use kuroshio_client::{BundleBuilder, Check, key};
use kuroshio_grpc::v1;
use kuroshio_proto::{Bundle, KeyRange, RangeRead, UnknownReason};
use prost::Message;
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::decoding::{encode_batch, encode_grpc_message};
use crate::harness::*;
use crate::open_requests::{Http2Client, start_gateway};

#[tokio::test]
async fn large_outcome_of_a_commit_waits_for_memory() {
    let (gateway, memory) = start_gateway().await;
    gateway.set_key(json!(["a"]), &"x".repeat(65_536)).await;
    let json_commit =
        json!({"request_id": "a", "checks": vec![json!({"key": ["a"], "versionstamp": null}); 8]});
    let bundle = Bundle {
        checks: vec![Check::Versionstamp { key: key!["a"], expected: None }; 8],
        ..BundleBuilder::new().into()
    };
    let grpc_commit =
        encode_grpc_message(&v1::CommitRequest::new("game".into(), &"a".parse().unwrap(), bundle));
    let client = Http2Client::connect(&gateway, 1000).await;
    for (path, body, repetition_failure) in [
        ("/v1/databases/game/commit", json_commit.to_string().into(), None),
        ("/kuroshio.v1.Kuroshio/Commit", grpc_commit.into(), None),
        ("/v1/databases/game/commit", json_commit.to_string().into(), Some(UnknownReason::Overloaded)),
    ] {
        wait_until("the memory is free", async || memory.get_reserved_bytes() == 0).await;
        let mut other_replies = memory.open_requests.create_reservation(None);
        other_replies.force_bytes(other_replies.get_free_bulk_bytes());
        gateway.cluster.set_paused(true);
        let (response, _) = client.send_post(path, ADMIN_TOKEN, body, true).await;
        wait_until("the outcome is ready", async || gateway.cluster.count_held_results() == 1).await;
        gateway.cluster.set_paused(false);
        gateway.set_key(json!(["b"]), "").await;
        gateway.cluster.state.lock().commit_failures.extend(repetition_failure);
        drop(other_replies);
        let response = response.await.unwrap();
        if repetition_failure.is_some() {
            assert_eq!(response.status(), 503, "429 would claim that the call had no effect");
        } else {
            assert!(
                response.status() == 200 && !response.headers().contains_key("grpc-status"),
                "{response:?}"
            );
            assert!(memory.open_requests.get_reserved_bytes() > 8 * 65_536, "{path}: {memory:?}");
        }
    }
}

#[tokio::test]
async fn large_read_is_formatted_in_parts_that_form_the_same_reply() {
    let (gateway, memory) = start_gateway().await;
    join_all(
        (0..3).map(async |index| gateway.set_key(json!([index]), &index.to_string().repeat(60_000)).await),
    )
    .await;
    let keys: Vec<_> = (0..1000).map(|index| [index % 4]).collect();
    let read = json!({"keys": keys, "ranges": [{"prefix": [], "limit": 2}]});
    let small_read = json!({"keys": keys[..4], "ranges": read["ranges"]});
    let (_, mut expected) = gateway.post_json("/v1/databases/game/read", small_read).await;
    expected["entries"] =
        expected["entries"].as_array().unwrap().iter().cycle().take(keys.len()).cloned().collect();
    for (path, body, pointer) in [
        ("/v1/databases/game/read", &read, ""),
        ("/v1/batch", &json!({"database": "game", "read": read}), "/body"),
    ] {
        let response = gateway.build_request(Method::POST, path).json(body).send().await.unwrap();
        assert_eq!(response.content_length(), None);
        let get_reserved_bytes = || memory.in_flight.get_reserved_bytes();
        wait_until("the unread reply is reserved", async || get_reserved_bytes() >= 12 << 20).await;
        let mut reply = response.json::<Json>().await.unwrap().pointer_mut(pointer).unwrap().take();
        reply["time_ms"] = expected["time_ms"].clone();
        assert!(reply == expected, "path {path}");
        wait_until("the memory is released", async || get_reserved_bytes() == 0).await;
    }
}

/// Returns the body of the reply to `request`, and checks that it is reserved and sent in parts.
async fn fetch_reply_parts(path: &str, request: Vec<u8>) -> Vec<u8> {
    let (gateway, memory) = start_gateway().await;
    for index in 0..3 {
        gateway.set_key(json!([index]), &index.to_string().repeat(60_000)).await;
    }
    let client = reqwest::Client::builder().no_proxy().http2_prior_knowledge().http2_max_frame_size(1 << 20);
    let builder = client.build().unwrap().post(format!("http://{}{path}", gateway.address));
    let mut response = builder.bearer_auth(ADMIN_TOKEN).body(request).send().await.unwrap();
    let (content_length, mut body) = (response.content_length(), Vec::new());
    while let Some(chunk) = response.chunk().await.unwrap() {
        assert!(
            chunk.len() < 61_000,
            "{path}: a frame has {} bytes, expected one value at most",
            chunk.len()
        );
        body.extend_from_slice(&chunk);
        if (1 << 20..2 << 20).contains(&body.len()) {
            assert!(memory.in_flight.get_reserved_bytes() >= 12 << 20, "{path}: {memory:?}");
        }
    }
    wait_until("the memory is released", async || memory.in_flight.get_reserved_bytes() == 0).await;
    // Unlike a gRPC message, a reply of KV Connect has no length prefix that reveals a truncation.
    assert_eq!(content_length, path.starts_with("/kv/").then_some(body.len() as u64));
    body
}

/// Skips the heartbeats before the last gRPC message of `body`.
fn decode_last_message<M: Message + Default>(body: &[u8]) -> M {
    match body[5..].split_at(u32::from_be_bytes(body[1..5].try_into().unwrap()) as usize) {
        (message, []) => M::decode(message).unwrap(),
        (_, later_messages) => decode_last_message(later_messages),
    }
}

#[tokio::test]
async fn large_read_is_encoded_in_parts_for_grpc_and_kv_connect() {
    let keys: Vec<_> = (0..1000).map(|index| key![index % 4].0).collect();
    let build_value = |index: usize| (index % 4 < 3).then(|| (index % 4).to_string().repeat(60_000));
    let range = RangeRead {
        range: KeyRange { start: key![0], end: key![3] },
        limit: 2,
        reverse: false,
        count_only: true,
    };
    let read = v1::ReadRequest {
        incarnation: None,
        min_sequence: None,
        database: "game".into(),
        keys: keys.clone(),
        ranges: vec![range.into()],
        consistency: 0,
        ranks: Vec::new(),
    };
    let unary_reply = fetch_reply_parts("/kuroshio.v1.Kuroshio/Read", encode_grpc_message(&read)).await;
    let batch = encode_batch(vec![v1::stream_request::Operation::Read(read)]);
    let mut batch: v1::ReplyBatch =
        decode_last_message(&fetch_reply_parts("/kuroshio.v1.Kuroshio/Exchange", batch).await);
    let Some(v1::stream_reply::Result::Read(batched_response)) = batch.replies.remove(0).result else {
        panic!("the reply of Exchange is not a read result");
    };
    for response in [decode_last_message(&unary_reply), batched_response] {
        assert_eq!((response.sequence, response.ranges.len()), (3, 1));
        let values = response.entries.into_iter().map(|result| result.entry?.value?.kind);
        assert!(values.eq((0..1000).map(|index| build_value(index).map(v1::value::Kind::String))));
    }

    let ranges = keys.iter().map(|key| ReadRange {
        start: key.to_vec(),
        end: [key, &[0][..]].concat(),
        limit: 1,
        reverse: false,
    });
    let reply = fetch_reply_parts(
        "/kv/game/snapshot_read",
        SnapshotRead { ranges: ranges.collect() }.encode_to_vec(),
    )
    .await;
    let output = SnapshotReadOutput::decode(&*reply).unwrap();
    assert!(output.read_is_strongly_consistent && output.ranges.len() == keys.len());
    for (index, range) in output.ranges.iter().enumerate() {
        match (&range.values[..], build_value(index)) {
            ([entry], Some(value)) => {
                assert!(entry.key == keys[index] && entry.value.ends_with(value.as_bytes()))
            }
            (entries, value) => assert!(entries.is_empty() && value.is_none(), "index is {index}"),
        }
    }
}
