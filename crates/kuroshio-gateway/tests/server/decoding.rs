//! The memory and the time that decoded requests take, and the bound of a stream whose client does not read.

use bytes::Bytes;
use denokv_proto::datapath;
use kuroshio_client::*;
use kuroshio_gateway::GatewayLimits;
use kuroshio_grpc::v1::{self, stream_request::Operation};
use prost::Message;
use reqwest::Method;
use serde_json::json;

use crate::grpc::{Fixture, authorize_request, build_read};
use crate::harness::*;
use crate::open_requests::{Http2Client, start_gateway};

pub fn encode_grpc_message(message: &impl Message) -> Vec<u8> {
    [&message.encoded_len().to_be_bytes()[3..], &message.encode_to_vec()].concat()
}

pub fn encode_batch(operations: Vec<Operation>) -> Vec<u8> {
    let encode_request = |operation| {
        v1::StreamRequest { operation: Some(operation), ..Default::default() }.encode_to_vec().into()
    };
    let requests = operations.into_iter().map(encode_request).collect();
    encode_grpc_message(&kuroshio_grpc::RequestBatch { requests, timeout_ms: None })
}

fn build_commit(bundle: BundleBuilder) -> v1::CommitRequest {
    v1::CommitRequest::new("game".into(), &generate_request_id(), bundle.into())
}

#[tokio::test]
async fn waiting_requests_reserve_their_decoded_size_on_every_interface() {
    let mut commit =
        build_commit((0..1000).fold(BundleBuilder::new(), |bundle, _| bundle.delete_key(key![true])));
    commit.checks.push(Check::Versionstamp { key: key!["$request_id", "a"], expected: None }.into());
    commit.request_id = "a".into();
    let deletion = datapath::Mutation {
        key: key![true].to_vec(),
        mutation_type: datapath::MutationType::MDelete.into(),
        ..Default::default()
    };
    let kv_write = datapath::AtomicWrite { mutations: vec![deletion; 1000], ..Default::default() };
    let json_commit =
        json!({"request_id": "a", "mutations": vec![json!({"op": "delete", "key": [true]}); 1000]});
    let read = build_read("game", vec![key![true]; 1000]);
    for (path, body, is_read) in [
        ("/kv/game/atomic_write", kv_write.encode_to_vec(), false),
        ("/v1/databases/game/commit", json_commit.to_string().into(), false),
        ("/kuroshio.v1.Kuroshio/Commit", encode_grpc_message(&commit), false),
        ("/kuroshio.v1.Kuroshio/Exchange", encode_batch(vec![Operation::Commit(commit)]), false),
        ("/kuroshio.v1.Kuroshio/Read", encode_grpc_message(&read), true),
        ("/kuroshio.v1.Kuroshio/Exchange", encode_batch(vec![Operation::Read(read)]), true),
    ] {
        let (gateway, memory) = start_gateway().await;
        gateway.cluster.set_paused(true);
        let client = Http2Client::connect(&gateway, 1 << 20).await;
        let call = client.send_post(path, ADMIN_TOKEN, body.into(), true).await;
        wait_until(path, async || gateway.cluster.count_held_results() == 1).await;
        let (budget, expected_bytes) =
            if is_read { (&memory.open_requests, 70_000) } else { (&memory.in_flight, 130_000) };
        assert!(budget.get_reserved_bytes() > expected_bytes, "{path}: {memory:?}");
        drop(call);
        wait_until("the memory is released", async || memory.get_reserved_bytes() == 0).await;
    }
}

/// The runtime has one thread for blocking work, which the test occupies.
#[test]
fn large_requests_are_decoded_outside_the_event_loop() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build();
    runtime.unwrap().block_on(async {
        let limits = GatewayLimits::default();
        let (memory, mut fixture) = (limits.memory.clone(), Fixture::start(limits).await);
        let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        let invalid_commit = build_commit(BundleBuilder::new().set_value(key!["a"], vec![7; 1 << 20]));
        stream.send_batch([
            Operation::Read(build_read("game", Vec::new())),
            Operation::Commit(invalid_commit.clone()),
            Operation::Commit(build_commit(BundleBuilder::new())),
        ]);
        let mut stub = fixture.stub.clone();
        let unary =
            tokio::spawn(async move { stub.commit(authorize_request(ADMIN_TOKEN, invalid_commit)).await });
        let request = fixture.gateway.build_request(Method::POST, "/kv/game/atomic_write");
        let kv_write = tokio::spawn(request.body(vec![0; 1 << 20]).send());
        wait_until("all three wait", async || {
            memory.in_flight.get_reserved_bytes() > 2 << 20
                && memory.open_requests.get_reserved_bytes() > 1 << 20
        })
        .await;
        assert!(stream.receive_results(1).await[0].is_ok());
        for _ in 0..20 {
            fixture.gateway.set_key(json!(["b"]), "").await;
        }
        assert!(!unary.is_finished() && !kv_write.is_finished() && fixture.gateway.count_commits() == 20);

        drop(sender);
        assert!(matches!(stream.receive_results(2).await[..], [Err(RequestError::Invalid(_)), Ok(_)]));
        assert_eq!(unary.await.unwrap().unwrap_err().code(), tonic::Code::InvalidArgument);
        assert_eq!(kv_write.await.unwrap().unwrap().status(), 400);
    });
}

#[tokio::test]
async fn large_metadata_request_is_refused() {
    let gateway = TestGateway::start().await;
    for (version_count, expected_status) in [(3, 200), (20_000, 400)] {
        let request = gateway.build_request(Method::POST, "/kv/game");
        let response = request.json(&json!({"supportedVersions": vec![3; version_count]})).send().await;
        assert_eq!(response.unwrap().status(), expected_status);
    }
}

#[tokio::test]
async fn stream_is_not_read_beyond_its_bound_of_unsent_results() {
    const VALUE_BYTES: usize = 64 << 10;
    /// 64 MiB hold slightly fewer than 1,024 results.
    const READ_COUNT: usize = 1100;
    const POSITION_BYTES: usize = 20;
    let gateway = TestGateway::start().await;
    gateway.set_key(json!(["a"]), &"x".repeat(VALUE_BYTES)).await;
    gateway.cluster.set_paused(true);
    let client = Http2Client::connect(&gateway, VALUE_BYTES as u32).await;
    let reads = encode_batch(vec![Operation::Read(build_read("game", vec![key!["a"]])); READ_COUNT]);
    let (response, mut requests) =
        client.send_post("/kuroshio.v1.Kuroshio/Exchange", ADMIN_TOKEN, reads.into(), false).await;
    wait_until("all reads are answered", async || gateway.cluster.count_held_results() == READ_COUNT).await;
    gateway.cluster.set_paused(false);
    let commit = encode_batch(vec![Operation::Commit(build_commit(BundleBuilder::new()))]);
    requests.send_data(Bytes::from(commit), true).unwrap();

    let (mut replies, mut received_bytes, mut resumption_bytes) =
        (response.await.unwrap().into_body(), 0, None);
    while let Some(data) = replies.data().await {
        if gateway.count_commits() == 2 {
            resumption_bytes.get_or_insert(received_bytes);
        }
        let size_bytes = data.unwrap().len();
        received_bytes += size_bytes;
        replies.flow_control().release_capacity(size_bytes).unwrap();
    }
    let unreceived_count = READ_COUNT - resumption_bytes.expect("the commit was read") / VALUE_BYTES;
    assert!((1019..=1026).contains(&unreceived_count), "unreceived_count is {unreceived_count}");
    assert_eq!(received_bytes / (VALUE_BYTES + POSITION_BYTES), READ_COUNT);
    assert_eq!(replies.trailers().await.unwrap().unwrap()["grpc-status"], "0");
}

/// The gateway shares the test's only thread, so all requests are in their sockets before it reads one.
#[tokio::test]
async fn concurrent_bodies_of_one_token_do_not_delay_another_token() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    const CONNECTION_COUNT: usize = 100;
    const BODY_BYTES: usize = 15_000;

    let gateway = TestGateway::start().await;
    let tokens = [gateway.create_token("game", "write").await, gateway.create_token("game", "write").await];
    let url = gateway.build_request(Method::GET, "/").build().unwrap().url().clone();
    for path in ["/v1/databases/game/commit", "/kv/game/atomic_write", "/kuroshio.v1.Kuroshio/Commit"] {
        let mut connections = Vec::new();
        for _ in 0..=CONNECTION_COUNT {
            let mut connection = tokio::net::TcpStream::connect(url.authority()).await.unwrap();
            connection.write_all(b"HEAD /unknown HTTP/1.1\r\nhost: a\r\n\r\n").await.unwrap();
            assert!(connection.read(&mut [0; 4096]).await.unwrap() > 0);
            connections.push(connection.into_std().unwrap());
        }
        for (index, connection) in connections.iter_mut().enumerate() {
            let (token, body) = (&tokens[index / CONNECTION_COUNT], "?".repeat(BODY_BYTES));
            let headers = format!("host: a\r\nauthorization: Bearer {token}\r\ncontent-length: {BODY_BYTES}");
            let request = format!("POST {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}");
            std::io::Write::write_all(connection, request.as_bytes()).unwrap();
        }
        let is_answered = |connection: &std::net::TcpStream| matches!(connection.peek(&mut [0]), Ok(1));
        let mut other_connection = tokio::net::TcpStream::from_std(connections.pop().unwrap()).unwrap();
        other_connection.read_u8().await.unwrap();
        let answered_count = connections.iter().filter(|connection| is_answered(connection)).count();
        assert!(answered_count < CONNECTION_COUNT / 2, "{path}: answered_count is {answered_count}");
        wait_until("all requests are answered", async || connections.iter().all(is_answered)).await;
    }
}

#[tokio::test]
async fn compressed_commit_is_refused_without_an_outcome() {
    let gateway = TestGateway::start().await;
    for (encoding, expected_status) in
        [("gzip", "unknown"), ("deflate", "unknown"), ("identity", "committed")]
    {
        let request = gateway.build_request(reqwest::Method::POST, "/v1/databases/game/commit");
        let (_, reply) =
            fetch_json(request.header("content-encoding", encoding).body(r#"{"request_id": "a"}"#)).await;
        assert_eq!(reply["status"], expected_status, "reply is {reply}");
        assert!(
            reply["message"].as_str().is_none_or(|message| message.contains(encoding)),
            "reply is {reply}"
        );
    }
}
