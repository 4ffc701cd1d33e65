//! Waiting requests, unread watches and silent gateways do not stall the other calls of a client.

use std::time::Duration;

use bytes::Bytes;
use denokv_proto::datapath::{Watch, WatchKey};
use futures::future::join_all;
use h2::RecvStream;
use kuroshio_client::*;
use kuroshio_gateway::{GatewayLimits, GatewayMemory};
use kuroshio_grpc::v1::{self, stream_request::Operation};
use prost::Message;
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::grpc::{Fixture, build_read, get_reason};
use crate::harness::*;
use crate::open_requests::Http2Client;

pub async fn read_to_end(mut body: RecvStream) {
    while let Some(data) = body.data().await {
        body.flow_control().release_capacity(data.unwrap().len()).unwrap();
    }
}

#[tokio::test]
async fn only_unread_watches_retire_their_connection_and_they_block_no_reply() {
    let gateway = TestGateway::start().await;
    let client = Http2Client::connect_with_windows(&gateway, 2 << 20, 5 << 20).await;
    let start_watch = async |name: &str| {
        let request = Watch { keys: vec![WatchKey { key: key![name].to_vec() }] }.encode_to_vec();
        client
            .send_post("/kv/game/watch", ADMIN_TOKEN, request.into(), true)
            .await
            .0
            .await
            .unwrap()
            .into_body()
    };
    let set_values = async |name: &str| {
        for _ in 0..200 {
            gateway.set_key(json!([name]), &"x".repeat(60_000)).await;
            // A busy feed is polled every 10 ms, and a page makes one frame.
            sleep(Duration::from_millis(5)).await;
        }
    };
    let consumer = tokio::spawn(read_to_end(start_watch("read").await));
    set_values("read").await;
    let _unread_watches = join_all(["unread"; 10].map(&start_watch)).await;
    let (response, mut request) =
        client.send_post("/v1/databases/game/read", ADMIN_TOKEN, "{".into(), false).await;
    assert!(!consumer.is_finished());

    set_values("unread").await;
    request.send_data("}".into(), true).unwrap();
    read_to_end(response.await.unwrap().into_body()).await;
    timeout(WAIT_TIMEOUT, consumer).await.unwrap().unwrap();
}

#[tokio::test]
async fn stream_is_read_beyond_its_requests_for_a_stalled_shard() {
    const BATCH_COUNT: usize = 40;
    const BATCH_LENGTH: usize = 4096;
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    let cluster = &fixture.gateway.cluster;
    cluster.set_paused(true);
    for _ in 0..BATCH_COUNT {
        stream.send_batch(vec![Operation::Read(build_read("game", Vec::new())); BATCH_LENGTH]);
    }
    let request_count = BATCH_COUNT * BATCH_LENGTH;
    wait_until("all requests are read", async || cluster.count_held_results() == request_count).await;
    cluster.set_paused(false);
    assert_eq!(stream.receive_results(request_count).await.iter().flatten().count(), request_count);
}

#[tokio::test]
async fn surplus_polls_of_a_stream_leave_memory_to_commits() {
    let memory = GatewayMemory::new(16 << 20);
    let mut fixture =
        Fixture::start(GatewayLimits { memory: memory.clone(), ..GatewayLimits::default() }).await;
    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    let poll = ChangesRequest {
        after: Some(0),
        limit: 1,
        wait_ms: 60_000,
        prefix: None,
        ..ChangesRequest::default()
    };
    let polls = vec![Operation::Changes(v1::ChangesRequest::new("game".into(), poll)); 100];
    (0..80).for_each(|_| stream.send_batch(polls.clone()));
    assert_eq!(get_reason(&stream.receive_results(1).await[0]), Some(UnknownReason::Overloaded));
    // The stream has handled every poll once it answers a later read.
    stream.send_batch(vec![Operation::Read(build_read("game", Vec::new()))]);
    while stream.receive_results(1).await.iter().all(|result| get_reason(result).is_some()) {}
    assert!(memory.in_flight.get_reserved_bytes() < 3 << 20, "{memory:?}");

    let mut other_stream = fixture.open_stream(ADMIN_TOKEN).await;
    other_stream.send_batch(polls);
    other_stream.send_batch(vec![Operation::Read(build_read("game", Vec::new()))]);
    let reasons = Vec::from_iter(other_stream.receive_results(1).await.iter().map(get_reason));
    assert_eq!(reasons, [None], "the polls of a stream with few tasks were refused: {memory:?}");
}

#[tokio::test]
async fn incomplete_request_message_is_reported() {
    let gateway = TestGateway::start().await;
    let client = Http2Client::connect(&gateway, 1 << 20).await;
    let prefix = Bytes::from_static(&[0, 0, 1, 0, 0]);
    let (response, mut request) =
        client.send_post("/kuroshio.v1.Kuroshio/Exchange", ADMIN_TOKEN, prefix, false).await;
    let mut body = response.await.unwrap().into_body();
    tokio::spawn(async move {
        while request.send_data("x".into(), false).is_ok() {
            sleep(Duration::from_millis(20)).await;
        }
    });
    let message = timeout(WAIT_TIMEOUT, body.data()).await.unwrap().unwrap().unwrap();
    assert!(v1::ReplyBatch::decode(&message[5..]).unwrap().upload_ms >= 100);
}

#[tokio::test]
async fn administration_calls_leave_a_silent_gateway() {
    let gateway = TestGateway::start().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = [listener.local_addr().unwrap(), gateway.address].map(|address| format!("http://{address}"));
    let (pause, address) = (CancellationToken::new(), gateway.address);
    let proxy = tokio::spawn({
        let pause = pause.clone();
        async move {
            let mut sockets =
                (listener.accept().await.unwrap().0, TcpStream::connect(address).await.unwrap());
            pause.run_until_cancelled(tokio::io::copy_bidirectional(&mut sockets.0, &mut sockets.1)).await;
            sockets
        }
    });
    // The keepalive closes the silent connection after 20 s.
    let config =
        ClientConfig { total_timeout: Duration::from_secs(18), ..ClientConfig::new(urls, ADMIN_TOKEN) };
    let client = Client::connect(config).await.unwrap();
    wait_until("both gateways are connected", async || client.get_metrics().connected_gateway_count == 2)
        .await;
    pause.cancel();
    let _sockets = proxy.await.unwrap();
    join_all((0..10).map(async |index| {
        let token = TokenDefinition {
            databases: vec!["game".into()],
            access: Access::Read,
            description: String::new(),
        };
        let definition = DatabaseDefinition::new(format!("shop-{index}"), "home");
        tokio::try_join!(
            client.describe_database("game"),
            client.create_database(definition),
            client.create_token(token)
        )
        .unwrap();
    }))
    .await;
}
