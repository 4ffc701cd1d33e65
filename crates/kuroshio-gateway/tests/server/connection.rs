//! Protocols, incomplete and oversized requests, overload and shutdown.

use kuroshio_gateway::{GatewayLimits, GatewayMemory};
use reqwest::{Client, Method, Version};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;

const COMMIT_PATH: &str = "/v1/databases/game/commit";

/// Sends the head of an HTTP/1.1 commit with one more `header`, and then `body`.
async fn start_raw_commit(gateway: &TestGateway, header: &str, body: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(gateway.address).await.unwrap();
    let head =
        format!("POST {COMMIT_PATH} HTTP/1.1\r\nauthorization: bearer {ADMIN_TOKEN}\r\n{header}\r\n\r\n");
    stream.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
    stream
}

/// Reads a response up to the end of its JSON body.
async fn read_raw_response(stream: &mut TcpStream) -> String {
    let mut response = Vec::new();
    while !response.ends_with(b"}\n") {
        assert_ne!(stream.read_buf(&mut response).await.unwrap(), 0, "response {response:?} is incomplete");
    }
    String::from_utf8(response).unwrap()
}

#[tokio::test]
async fn tls_serves_both_http_versions() {
    let (gateway, certificate) = TestGateway::start_with_tls().await;
    let root = reqwest::Certificate::from_der(&certificate).unwrap();
    for (builder, version) in
        [(Client::builder(), Version::HTTP_2), (Client::builder().http1_only(), Version::HTTP_11)]
    {
        let client = builder.no_proxy().add_root_certificate(root.clone()).build().unwrap();
        let response = client.get(format!("https://{}/readyz", gateway.address)).send().await.unwrap();
        assert_eq!((response.version(), response.status().as_u16()), (version, 503));
        assert_eq!(response.headers()["retry-after"], "1");
    }
    assert!(gateway.build_request(Method::GET, "/healthz").send().await.is_err());
}

#[tokio::test]
async fn http2_carries_bodies_larger_than_its_windows() {
    let mut gateway = TestGateway::start().await;
    gateway.client = Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    let text = "x".repeat(60_000);
    for index in 0..300 {
        gateway.set_key(json!([index]), &text).await;
    }
    let keys: Vec<_> = (0..300).map(|index| json!([index])).collect();
    let (_, reply) = gateway.post_json("/v1/databases/game/read", json!({"keys": keys})).await;
    assert!((0..300).all(|index| reply["entries"][index]["value"]["string"] == text));
}

#[tokio::test]
async fn truncated_upload_is_unknown_and_is_not_submitted() {
    let gateway = TestGateway::start().await;
    for (header, body) in [
        ("content-length: 100", r#"{"request_id": "a", "mut"#),
        ("content-length: 100", r#"{"request_id": "a"}"#),
        ("transfer-encoding: chunked", "13\r\n{\"request_id\": \"a\"}\r\n"),
    ] {
        let mut stream = start_raw_commit(&gateway, header, body.as_bytes()).await;
        stream.shutdown().await.unwrap();
        let response = read_raw_response(&mut stream).await;
        assert!(response.contains(r#"{"status":"unknown","retryable":true"#), "response {response}");
    }
    assert_eq!(gateway.count_commits(), 0);
}

#[tokio::test]
async fn oversized_body_is_refused_to_a_client_that_sends_all_of_it_first() {
    let gateway = TestGateway::start().await;
    let body = vec![b' '; 20 << 20];
    let chunked_body = [format!("{:x}\r\n", body.len()).as_bytes(), &body, b"\r\n0\r\n\r\n"].concat();
    for (header, body) in [
        (format!("content-length: {}", body.len()), &body[..]),
        ("transfer-encoding: chunked".into(), &chunked_body),
        ("content-length: 99999999999".into(), b""),
    ] {
        let response = read_raw_response(&mut start_raw_commit(&gateway, &header, body).await).await;
        assert!(
            response.starts_with("HTTP/1.1 413")
                && response.contains(r#"{"status":"unknown","retryable":false"#),
            "response {response}"
        );
    }
}

#[tokio::test]
async fn bytes_in_flight_are_bounded_and_released() {
    let limits = GatewayLimits {
        memory: GatewayMemory::new(250_000),
        request_timeout: std::time::Duration::from_secs(1),
        ..GatewayLimits::default()
    };
    let gateway = TestGateway::start_with(limits, None).await;
    let send_commit = || {
        let body = r#"{"request_id": "a"}"#.to_owned() + &" ".repeat(50_000);
        fetch_json(gateway.build_request(Method::POST, COMMIT_PATH).body(body))
    };
    let mut stalled_upload = None;
    wait_until("a commit is refused", async || {
        // The commit may get its memory before the upload.
        stalled_upload = Some(start_raw_commit(&gateway, "content-length: 70000", &[b' '; 60_000]).await);
        let (status, reply) = send_commit().await;
        status == 429 && reply["reason"] == "overloaded" && reply["status"] == "unknown"
    })
    .await;
    drop(stalled_upload);
    wait_until("a commit is admitted", async || send_commit().await.0 == 200).await;
}

#[tokio::test]
async fn large_upload_is_reserved_before_its_body_and_leaves_memory_to_small_ones() {
    let memory = GatewayMemory::new(4 << 20);
    let gateway =
        TestGateway::start_with(GatewayLimits { memory: memory.clone(), ..GatewayLimits::default() }, None)
            .await;
    let body = r#"{"request_id": "a"}"#.to_owned() + &" ".repeat(1_000_000);
    let mut upload = start_raw_commit(&gateway, &format!("content-length: {}", body.len()), b"").await;
    wait_until("the body is reserved", async || memory.in_flight.get_reserved_bytes() > body.len()).await;
    let second_upload =
        tokio::spawn(fetch_json(gateway.build_request(Method::POST, COMMIT_PATH).body(body.clone())));
    wait_until("the second body waits", async || memory.in_flight.has_claims()).await;
    assert_eq!(fetch_json(gateway.build_request(Method::POST, "/v1/batch").body(body.clone())).await.0, 429);
    gateway.set_key(json!(["small"]), "value").await;
    upload.write_all(body.as_bytes()).await.unwrap();
    assert!(read_raw_response(&mut upload).await.contains(r#""status":"committed""#));
    assert_eq!(second_upload.await.unwrap().0, 200);
}

#[tokio::test]
async fn one_token_leaves_bytes_in_flight_to_the_others() {
    const BODY_BYTES: usize = 20_000;
    const REQUEST_COUNT: usize = 60;
    let memory = GatewayMemory::new(1_000_000);
    let limits =
        GatewayLimits { memory: memory.clone(), request_timeout: WAIT_TIMEOUT, ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    let send_commit = |token: &str| {
        let body = r#"{"request_id": "a"}"#.to_owned() + &" ".repeat(BODY_BYTES);
        let request = gateway.client.post(format!("http://{}{COMMIT_PATH}", gateway.address));
        tokio::spawn(fetch_json(request.bearer_auth(token).body(body)))
    };
    let token = gateway.create_token("game", "write").await;
    gateway.cluster.set_paused(true);
    let mut commits = Vec::from([token.as_str(); REQUEST_COUNT].map(send_commit));
    wait_until("the token's share is full", async || {
        memory.in_flight.has_claims()
            && memory.in_flight.get_reserved_bytes() / (BODY_BYTES / 2 * 5 + 4096) == gateway.count_commits()
    })
    .await;
    let admitted_count = gateway.count_commits();
    assert!(admitted_count < REQUEST_COUNT / 5, "admitted_count is {admitted_count}");
    commits.push(send_commit(ADMIN_TOKEN));
    wait_until("the other token is admitted", async || gateway.count_commits() > admitted_count).await;
    gateway.cluster.set_paused(false);
    let replies = futures::future::try_join_all(commits).await.unwrap();
    assert!(replies.iter().all(|reply| reply.0 == 200));
    assert_eq!(send_commit(&token).await.unwrap().0, 200);
}

/// Sends an HTTP/1.1 request for the description of `game` on `stream`, and returns the status line.
async fn describe_game(stream: &mut TcpStream, token: &str) -> String {
    let head = format!("GET /v1/databases/game HTTP/1.1\r\nauthorization: bearer {token}\r\n\r\n");
    stream.write_all(head.as_bytes()).await.unwrap();
    read_raw_response(stream).await.lines().next().unwrap().to_owned()
}

#[tokio::test]
async fn connections_without_a_token_or_beyond_its_share_lock_out_no_client() {
    const MAX_CONNECTION_COUNT: usize = 32;
    let limits = GatewayLimits { max_connection_count: MAX_CONNECTION_COUNT, ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    let (token, other_token) =
        (gateway.create_token("game", "read").await, gateway.create_token("game", "read").await);
    let open_connection = async |token: Option<&str>| {
        let mut stream = TcpStream::connect(gateway.address).await.unwrap();
        if let Some(token) = token {
            describe_game(&mut stream, token).await;
        }
        stream
    };
    let mut established_stream = open_connection(Some(&other_token)).await;
    let http2_client = Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    let request = gateway.build_request(Method::GET, "/v1/databases/game/changes?after=now");
    let request = request.header("accept", "text/event-stream").build().unwrap();
    let mut events = http2_client.execute(request).await.unwrap();

    for idle_token in [None, Some("wrong"), Some(token.as_str())] {
        let mut idle_streams = Vec::new();
        for _ in 0..3 * MAX_CONNECTION_COUNT {
            idle_streams.push(open_connection(idle_token).await);
        }
        let mut new_stream = open_connection(Some(&other_token)).await;
        let evicted_stream = &mut idle_streams[MAX_CONNECTION_COUNT];
        let read_result = tokio::time::timeout(WAIT_TIMEOUT, evicted_stream.read(&mut [0])).await.unwrap();
        assert_eq!(read_result.unwrap(), 0);
        for _ in 0..MAX_CONNECTION_COUNT {
            idle_streams.push(open_connection(idle_token).await);
        }
        for stream in [&mut established_stream, &mut new_stream] {
            assert_eq!(describe_game(stream, &other_token).await, "HTTP/1.1 200 OK");
        }
    }
    gateway.set_key(json!([0]), "last").await;
    while !str::from_utf8(&events.chunk().await.unwrap().unwrap()).unwrap().contains("last") {}
}

#[tokio::test]
async fn replaced_secret_protects_no_connection() {
    const MAX_CONNECTION_COUNT: usize = 32;
    let limits = GatewayLimits { max_connection_count: MAX_CONNECTION_COUNT, ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    let old_token = gateway.create_token("game", "read").await;
    let open_connections = async |token: &str, connection_count| {
        let mut streams = Vec::new();
        for _ in 0..connection_count {
            streams.push(TcpStream::connect(gateway.address).await.unwrap());
            describe_game(streams.last_mut().unwrap(), token).await;
        }
        streams
    };
    let mut old_streams = open_connections(&old_token, 24).await;
    let (issued, _) = gateway.catalog.rotate_token(get_token_id(&old_token), None).await.unwrap().unwrap();
    let mut reused_stream = old_streams.remove(0);
    describe_game(&mut reused_stream, &issued.token).await;
    let mut new_streams = open_connections(&issued.token, 4).await;

    let _anonymous_streams = open_connections("wrong", 2 * MAX_CONNECTION_COUNT).await;
    for stream in new_streams.iter_mut().chain([&mut reused_stream]) {
        assert_eq!(describe_game(stream, &issued.token).await, "HTTP/1.1 200 OK");
    }
    for stream in &mut old_streams {
        assert_eq!(tokio::time::timeout(WAIT_TIMEOUT, stream.read(&mut [0])).await.unwrap().unwrap(), 0);
    }
}

#[tokio::test]
async fn metrics_require_a_token_for_every_database_and_a_monitor_token_reaches_no_data() {
    let gateway = TestGateway::start().await;
    let send_get = async |path: &str, token: &str| {
        gateway
            .client
            .get(format!("http://{}{path}", gateway.address))
            .bearer_auth(token)
            .send()
            .await
            .unwrap()
    };
    let monitor_token = gateway.create_token("*", "monitor").await;
    for (token, expected_status) in [
        ("", 401),
        (&gateway.create_token("game*", "admin").await, 403),
        (&monitor_token, 200),
        (ADMIN_TOKEN, 200),
    ] {
        assert_eq!(send_get("/metrics", token).await.status(), expected_status);
    }
    for path in ["/v1/databases/game", "/v1/databases/game/changes?after=0", "/v1/databases/game/requests/a"]
    {
        assert_eq!(send_get(path, &monitor_token).await.status(), 403, "{path}");
    }
    let page: serde_json::Value = send_get("/v1/databases", &monitor_token).await.json().await.unwrap();
    assert_eq!(page["databases"], json!([]));
}

#[tokio::test]
async fn unsent_read_results_count_as_bytes_in_flight() {
    let limits = GatewayLimits { memory: GatewayMemory::new(50 << 20), ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    gateway.set_key(json!([0]), &"x".repeat(60_000)).await;
    // The result exceeds the socket buffers and half of max_in_flight_bytes.
    let request = json!({"keys": vec![[0]; 600]});
    let start_read = || gateway.build_request(Method::POST, "/v1/databases/game/read").json(&request).send();
    let unread_response = start_read().await.unwrap();
    assert_eq!(start_read().await.unwrap().status(), 429);
    assert!(unread_response.bytes().await.unwrap().len() > 600 * 60_000);
    wait_until("a read is admitted", async || start_read().await.unwrap().status() == 200).await;
}

#[tokio::test]
async fn shutdown_answers_requests_in_flight_and_ends_streams_cleanly() {
    let limits = GatewayLimits { shutdown_timeout: 10 * WAIT_TIMEOUT, ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    let mut streams = Vec::new();
    for builder in [Client::builder(), Client::builder().http2_prior_knowledge()] {
        let request = gateway.build_request(Method::GET, "/v1/databases/game/changes?after=now");
        let request = request.header("accept", "text/event-stream").build().unwrap();
        streams.push(builder.no_proxy().build().unwrap().execute(request).await.unwrap());
    }
    let mut upload = start_raw_commit(&gateway, "expect: 100-continue\r\ncontent-length: 19", b"").await;
    upload.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();

    gateway.shutdown.cancel();
    for stream in streams {
        assert!(stream.text().await.unwrap().starts_with("event: position\nid: 0-0-0000\n"));
    }
    upload.write_all(br#"{"request_id": "a"}"#).await.unwrap();
    assert!(read_raw_response(&mut upload).await.contains(r#""status":"committed""#));
    tokio::time::timeout(WAIT_TIMEOUT, gateway.server).await.unwrap().unwrap();
}

#[tokio::test]
async fn burst_of_connections_fits_the_backlog() {
    let gateway = TestGateway::start().await;
    gateway.set_key(serde_json::json!(["started"]), "").await;
    // The gateway runs on this thread, so it accepts none of them meanwhile.
    let open_connection = |_| std::net::TcpStream::connect_timeout(&gateway.address, WAIT_TIMEOUT);
    let connections: Result<Vec<_>, _> = (0..300).map(open_connection).collect();
    assert!(connections.is_ok(), "{connections:?}");
}

#[tokio::test]
async fn replies_of_both_http_versions_have_the_date() {
    let gateway = TestGateway::start().await;
    for client in [&gateway.client, &build_direct_http2_client()] {
        for path in ["/healthz", "/v1/tokens"] {
            let earliest_time = std::time::SystemTime::now() - std::time::Duration::from_secs(60);
            let response = client.get(format!("http://{}{path}", gateway.address)).send().await.unwrap();
            let date = httpdate::parse_http_date(response.headers()["date"].to_str().unwrap()).unwrap();
            assert!(date > earliest_time, "the date of {path} is {date:?}");
        }
    }
}
