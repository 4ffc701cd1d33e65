//! The memory of open requests: their heads, their HTTP/2 streams and their unsent replies.

use bytes::Bytes;
use futures::future::join_all;
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use kuroshio_gateway::GatewayMemory;
use reqwest::Method;
use serde_json::json;
use tokio::net::TcpStream;

use crate::harness::*;

pub async fn start_gateway() -> (TestGateway, GatewayMemory) {
    let memory = GatewayMemory::new(24 << 20);
    (TestGateway::start_with(build_retaining_limits(&memory), None).await, memory)
}

/// An HTTP/2 connection that accepts `window_bytes` of each response body.
pub struct Http2Client(SendRequest<Bytes>);

impl Http2Client {
    pub async fn connect(gateway: &TestGateway, window_bytes: u32) -> Self {
        Self::connect_with_windows(gateway, window_bytes, 1 << 30).await
    }

    pub async fn connect_with_windows(
        gateway: &TestGateway,
        stream_bytes: u32,
        connection_bytes: u32,
    ) -> Self {
        let socket = TcpStream::connect(gateway.address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let mut builder = h2::client::Builder::new();
        builder
            .enable_push(false)
            .initial_window_size(stream_bytes)
            .initial_connection_window_size(connection_bytes);
        let (sender, connection) = builder.handshake(socket).await.unwrap();
        tokio::spawn(connection);
        Self(sender)
    }

    /// Returns `false` after a GOAWAY.
    pub async fn can_send_request(&self) -> bool {
        self.0.clone().ready().await.is_ok()
    }

    /// Sends a `POST` that begins with `content`, and returns the stream of its body too.
    pub async fn send_post(
        &self,
        path: &str,
        token: &str,
        content: Bytes,
        is_complete: bool,
    ) -> (ResponseFuture, SendStream<Bytes>) {
        let request = axum::http::Request::post(format!("http://gateway{path}"));
        let mut request = request.header("authorization", format!("Bearer {token}"));
        if path.starts_with("/kv/") && is_complete {
            // The signature of `@deno/kv` on Node.js, whose writes need no request id.
            request = request.header("user-agent", "node").header("content-length", content.len());
        }
        let request = request.body(()).unwrap();
        let (response, mut body) =
            self.0.clone().ready().await.unwrap().send_request(request, false).unwrap();
        body.send_data(content, is_complete).unwrap();
        (response, body)
    }

    /// Sends a `GET` with `header_count` additional headers. A feed that starts at `now` is an event stream.
    pub async fn send_get(&self, path: &str, token: &str, header_count: usize) -> ResponseFuture {
        let request = axum::http::Request::get(format!("http://gateway{path}"));
        let request =
            if path.ends_with("after=now") { request.header("accept", "text/event-stream") } else { request };
        let request = (0..header_count).fold(request, |request, _| request.header("via", ""));
        let request = request.header("authorization", format!("Bearer {token}")).body(()).unwrap();
        self.0.clone().ready().await.unwrap().send_request(request, true).unwrap().0
    }
}

#[tokio::test]
async fn unread_anonymous_streams_are_bounded_and_exclude_no_other_client() {
    let (gateway, memory) = start_gateway().await;
    let client = Http2Client::connect(&gateway, 0).await;
    let responses = join_all((0..3000).map(async |_| client.send_get("/healthz", "", 0).await.await)).await;
    let errors: Vec<_> = responses.iter().filter_map(|response| response.as_ref().err()).collect();
    assert!(errors.len() > 2000, "{} streams were refused", errors.len());
    assert!(errors.iter().all(|error| error.reason() == Some(h2::Reason::REFUSED_STREAM)));
    assert_eq!(memory.open_requests.get_reserved_bytes(), 0);

    let other_client = Http2Client::connect(&gateway, 0).await;
    let mut other_responses = Vec::new();
    for token in [""].into_iter().chain([ADMIN_TOKEN; 100]) {
        other_responses.push(other_client.send_get("/healthz", token, 0).await.await.unwrap());
    }
    assert!(other_responses.iter().all(|response| response.status() == 200));
    drop((responses, client, other_responses, other_client));
    wait_until("all memory is released", async || memory.get_reserved_bytes() == 0).await;
}

#[tokio::test]
async fn cancelled_replies_are_released_while_their_connection_stays_open() {
    // A reply waits for the window of its stream in the first case, and for that of the connection in the second.
    for (stream_bytes, connection_bytes) in [(1000, 1 << 30), (1 << 20, 65_535)] {
        let (gateway, memory) = start_gateway().await;
        gateway.set_key(json!(["save"]), &"x".repeat(65_536)).await;
        let token = gateway.create_token("game", "read").await;
        let client = Http2Client::connect_with_windows(&gateway, stream_bytes, connection_bytes).await;
        let poll = client.send_get("/v1/databases/game/changes?after=1&wait_ms=60000", &token, 0).await;
        let read = Bytes::from(json!({"keys": vec![["save"]; 4]}).to_string());
        let mut previous_body = None;
        for _ in 0..200 {
            let response = client.send_post("/v1/databases/game/read", &token, read.clone(), true).await.0;
            let response = response.await.unwrap();
            assert_eq!(response.status(), 200);
            // This cancels the previous reply.
            previous_body.insert(response.into_body()).data().await.unwrap().unwrap();
        }
        let reserved_bytes =
            memory.open_requests.get_reserved_bytes() + memory.feed_requests.get_reserved_bytes();
        assert!(reserved_bytes < 32 << 10, "reserved_bytes {reserved_bytes}, stream_bytes {stream_bytes}");
        gateway.set_key(json!(["a"]), "value").await;
        assert_eq!(poll.await.unwrap().status(), 200);
    }
}

#[tokio::test]
async fn idle_streams_leave_memory_for_the_commits_of_their_token() {
    let (gateway, memory) = start_gateway().await;
    let mut reservation = memory.feed_requests.create_reservation(None);
    reservation.force_bytes(memory.feed_requests.get_max_bytes() - (5 << 20));
    let token = gateway.create_token("game", "write").await;
    let client = Http2Client::connect(&gateway, 65_535).await;
    let mut streams = Vec::new();
    for _ in 0..800 {
        streams.push(client.send_get("/v1/databases/game/changes?after=now", &token, 0).await.await.unwrap());
        if streams.last().unwrap().status() != 200 {
            break;
        }
    }
    assert_eq!([streams[100].status(), streams.last().unwrap().status()], [200, 429]);
    let commits = (0..20).map(async |index| {
        let bundle = json!({"request_id": format!("id-{index}")}).to_string().into();
        client.send_post("/v1/databases/game/commit", &token, bundle, true).await.0.await.unwrap().status()
    });
    assert_eq!(join_all(commits).await, [200; 20]);
}

#[tokio::test]
async fn header_lists_count_toward_the_share_of_their_token() {
    const POLL_PATH: &str = "/v1/databases/game/changes?after=0&wait_ms=60000";
    let (gateway, memory) = start_gateway().await;
    let (token, other_token) =
        (gateway.create_token("game", "read").await, gateway.create_token("game", "read").await);
    let client = Http2Client::connect(&gateway, 65_535).await;
    let mut polls = Vec::new();
    for _ in 0..200 {
        polls.push(client.send_get(POLL_PATH, &token, 1800).await);
    }
    assert_eq!(polls.pop().unwrap().await.unwrap().status(), 429);
    assert!((18 << 20..20 << 20).contains(&memory.feed_requests.get_reserved_bytes()), "{memory:?}");
    let other_poll = client.send_get(POLL_PATH, &other_token, 1800).await;
    gateway.set_key(json!(["a"]), "value").await;
    assert_eq!(other_poll.await.unwrap().status(), 200);
}

#[tokio::test]
async fn header_lists_without_a_valid_token_have_their_own_budget() {
    let (gateway, memory) = start_gateway().await;
    let mut reservation = memory.anonymous_requests.create_reservation(None);
    reservation.force_bytes(memory.anonymous_requests.get_max_bytes() - 100_000);
    let client = Http2Client::connect(&gateway, 65_535).await;
    let token = format!("kuro_{}_{}", "0".repeat(16), "0".repeat(64));
    for (header_count, expected_status) in [(1800, 429), (0, 401)] {
        let response = client.send_get("/v1/databases", &token, header_count).await.await.unwrap();
        assert_eq!(response.status(), expected_status);
    }
}

#[tokio::test]
async fn unread_outcomes_count_toward_the_share_of_their_token() {
    let (gateway, memory) = start_gateway().await;
    gateway.set_key(json!(["save"]), &"x".repeat(65_536)).await;
    let bundle =
        json!({"request_id": "a", "checks": vec![json!({"key": ["save"], "versionstamp": null}); 32]});
    assert_eq!(gateway.post_json("/v1/databases/game/commit", bundle.clone()).await.0, 200);
    let token = gateway.create_token("game", "write").await;
    let client = Http2Client::connect(&gateway, 1000).await;
    let mut responses = Vec::new();
    for _ in 0..12 {
        responses.push(client.send_get("/v1/databases/game/requests/a", &token, 0).await.await.unwrap());
    }
    assert_eq!([responses[0].status(), responses[11].status()], [200, 429]);
    let commit = gateway.client.post(format!("http://{}/v1/databases/game/commit", gateway.address));
    let (_, reply) = fetch_json(commit.bearer_auth(&token).json(&bundle)).await;
    assert_eq!(reply["reason"], "unavailable", "a submitted commit must not be `overloaded`");
    assert_eq!(fetch_json(gateway.build_request(Method::GET, "/v1/databases/game/requests/a")).await.0, 200);
    drop((responses, client));
    wait_until("all memory is released", async || memory.get_reserved_bytes() == 0).await;
}
