//! Commits that have reached the gateway, and wait in their connection until their database has a successor.

use bytes::{Buf, Bytes, BytesMut};
use h2::RecvStream;
use kuroshio_grpc::v1::{self, stream_request::Operation};
use kuroshio_proto::{Bundle, OperationResult, UnknownReason};
use prost::Message;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::decoding::encode_batch;
use crate::grpc::{build_read, get_reason};
use crate::harness::*;
use crate::open_requests::Http2Client;

pub const EXCHANGE_PATH: &str = "/kuroshio.v1.Kuroshio/Exchange";

fn encode_commit(request_id: &str, incarnation: Option<u64>) -> Bytes {
    let commit = v1::CommitRequest::new("game".into(), &request_id.parse().unwrap(), Bundle::default());
    encode_batch(vec![Operation::Commit(v1::CommitRequest { incarnation, ..commit })]).into()
}

/// Returns all results of an `Exchange` call, in the order of their arrival.
pub async fn collect_results(mut body: RecvStream) -> Vec<OperationResult> {
    let (mut content, mut results) = (BytesMut::new(), Vec::new());
    while let Some(data) = body.data().await.transpose().unwrap() {
        body.flow_control().release_capacity(data.len()).unwrap();
        content.extend_from_slice(&data);
    }
    while !content.is_empty() {
        let message_bytes = content.get_uint(5) as usize;
        let batch = v1::ReplyBatch::decode(content.split_to(message_bytes)).unwrap();
        results.extend(batch.replies.into_iter().map(v1::StreamReply::parse_result));
    }
    results
}

#[tokio::test]
async fn stream_refuses_only_the_commit_that_began_to_arrive_before_a_deletion() {
    // The commit is in the frame of a read with an unread refusal, is in a later frame, or lacks its last byte.
    for (has_read, shares_frame, late_bytes) in [(true, true, 0), (true, false, 0), (false, false, 1)] {
        let gateway = TestGateway::start().await;
        let token = gateway.create_token("game*", "write").await;
        let mut commit = encode_commit("old", None);
        let mut first_frame = Vec::new();
        if has_read {
            first_frame = encode_batch(vec![Operation::Read(build_read("other", Vec::new()))]);
        }
        if shares_frame {
            first_frame.extend(std::mem::take(&mut commit));
        }
        let client = Http2Client::connect(&gateway, 10).await;
        let (response, mut requests) =
            client.send_post(EXCHANGE_PATH, &token, first_frame.into(), false).await;
        let mut replies = response.await.unwrap().into_body();
        wait_until("the reply is blocked", async || {
            !has_read || replies.flow_control().used_capacity() == 10
        })
        .await;
        requests.send_data(commit.split_to(commit.len() - late_bytes), false).unwrap();
        gateway.recreate_database().await;
        let earlier_count = gateway.count_commits();
        requests.send_data([commit, encode_commit("new", Some(1))].concat().into(), true).unwrap();

        let results = collect_results(replies).await;
        let mut reasons: Vec<_> = results[has_read.into()..].iter().map(get_reason).collect();
        reasons.sort_by_key(Option::is_none);
        let case = format!("has_read {has_read}, shares_frame {shares_frame}");
        assert_eq!(reasons, [Some(UnknownReason::IncarnationRequired), None], "{case}");
        assert_eq!(gateway.count_commits(), earlier_count + 1, "{case}");
    }
}

async fn send_post(connection: &mut TcpStream, route: &str, body: serde_json::Value) {
    let body = body.to_string();
    let headers = format!("host: a\r\nauthorization: Bearer {ADMIN_TOKEN}");
    let head =
        format!("POST /v1/databases/game/{route} HTTP/1.1\r\n{headers}\r\ncontent-length: {}", body.len());
    connection.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
}

/// Appends the input of `connection` to `text` until that has `count` status lines, and returns their codes.
async fn read_statuses(connection: &mut TcpStream, text: &mut String, count: usize) -> Vec<u16> {
    let mut buffer = vec![0; 1 << 20];
    loop {
        let statuses: Vec<_> =
            text.split("HTTP/1.1 ").skip(1).filter_map(|rest| rest.get(..3)?.parse().ok()).collect();
        if statuses.len() == count {
            return statuses;
        }
        let size_bytes = connection.read(&mut buffer).await.unwrap();
        assert!(size_bytes > 0, "the connection ended after the statuses {statuses:?}");
        // The values of the read consist of `x`.
        text.extend(buffer[..size_bytes].iter().filter(|byte| **byte != b'x').map(|byte| char::from(*byte)));
    }
}

#[tokio::test]
async fn pipelined_commits_behind_an_unread_reply_do_not_reach_the_successor() {
    let gateway = TestGateway::start().await;
    gateway.set_key(json!(["a"]), &"x".repeat(60_000)).await;
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket.set_nodelay(true).unwrap();
    let mut connection = socket.connect(gateway.address).await.unwrap();
    // The reply exceeds the socket buffers.
    send_post(&mut connection, "read", json!({"keys": vec![["a"]; 250]})).await;
    connection.peek(&mut [0]).await.unwrap();
    // The gateway reads the first commit on arrival, and leaves the others in the socket.
    for request_id in ["first", "second", "third"] {
        send_post(&mut connection, "commit", json!({"request_id": request_id})).await;
        gateway.set_key(json!(["b"]), "").await;
    }
    gateway.recreate_database().await;
    let mut text = String::new();
    assert_eq!(read_statuses(&mut connection, &mut text, 4).await, [200, 409, 409, 409]);
    send_post(&mut connection, "commit?incarnation=1", json!({"request_id": "new"})).await;
    assert_eq!(read_statuses(&mut connection, &mut text, 5).await[4], 200);
}
