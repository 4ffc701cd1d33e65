//! Replies that take a large part of their budget.

use futures::future::join_all;
use kuroshio_client::{BundleBuilder, Check, key};
use kuroshio_grpc::v1;
use kuroshio_proto::{Bundle, UnknownReason};
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::decoding::encode_grpc_message;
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
