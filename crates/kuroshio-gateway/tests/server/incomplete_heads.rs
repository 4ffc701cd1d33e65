//! The memory of request heads that have not arrived completely.

use futures::future::select_all;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::harness::*;
use crate::kv_connect::encode_frame;
use crate::open_requests::start_gateway;

/// Returns the start and the end of a large head: over HTTP/1.1, in one HTTP/2 frame, and in two.
fn build_heads() -> [(Vec<u8>, Vec<u8>); 3] {
    let http1_start = format!(
        "GET /healthz HTTP/1.1\r\nauthorization: bearer {ADMIN_TOKEN}\r\nvia: {}",
        "a".repeat(60_000)
    );
    let preface = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &encode_frame(0x4, 0, 0, &[])].concat();
    let field = [&b"\0\x03via\x64"[..], &[b'a'; 100]].concat();
    let block = [&[0x82, 0x86, 0x84][..], &field.repeat(400)].concat();
    let mut single_frame = [&preface[..], &encode_frame(0x1, 0x5, 1, &block)].concat();
    let last_byte = single_frame.split_off(single_frame.len() - 1);
    [
        (http1_start.into(), b"\r\n\r\n".into()),
        (single_frame, last_byte),
        ([preface, encode_frame(0x1, 0x1, 1, &block[..3])].concat(), encode_frame(0x9, 0x4, 1, &field)),
    ]
}

#[tokio::test]
async fn large_head_is_reserved_until_it_is_complete() {
    for (start, end) in build_heads() {
        let (gateway, memory) = start_gateway().await;
        let mut stream = TcpStream::connect(gateway.address).await.unwrap();
        stream.write_all(&start).await.unwrap();
        wait_until("the head is reserved", async || {
            memory.anonymous_requests.get_reserved_bytes() > start.len()
        })
        .await;
        stream.write_all(&end).await.unwrap();
        wait_until("the head is released", async || memory.anonymous_requests.get_reserved_bytes() == 0)
            .await;
    }
}

#[tokio::test]
async fn incomplete_heads_beyond_the_budget_are_closed_and_exclude_no_other_client() {
    for (start, _) in build_heads() {
        let (gateway, _) = start_gateway().await;
        let mut closures = Vec::new();
        for _ in 0..50 {
            let mut stream = TcpStream::connect(gateway.address).await.unwrap();
            stream.write_all(&start).await.ok();
            closures.push(Box::pin(async move { stream.read_to_end(&mut Vec::new()).await }));
        }
        let _open_connections = timeout(WAIT_TIMEOUT, select_all(closures)).await.unwrap();
        gateway.set_key(json!(["a"]), &"x".repeat(60_000)).await;
    }
}
