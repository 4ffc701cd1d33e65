//! HTTP/1.1 clients that close their sending side, and those that disconnect.

use std::sync::Arc;
use std::time::Duration;

use kuroshio_gateway::{GatewayLimits, GatewayMemory};
use serde_json::json;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::harness::*;

const READ_LINE: &str = "POST /v1/databases/game/read HTTP/1.1";
const BATCH_LINE: &str = "POST /v1/batch HTTP/1.1";
const READ: &str = r#"{"keys": [[1]]}"#;
const BATCHED_READ: &str = r#"{"database": "game", "read": {"keys": [[1]]}}"#;

fn format_requests(requests: &[(&str, &str)]) -> String {
    let format_request = |(line, body): &(&str, &str)| {
        format!(
            "{line}\r\nauthorization: bearer {ADMIN_TOKEN}\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        )
    };
    requests.iter().map(format_request).collect()
}

async fn send_requests(gateway: &TestGateway, requests: &[(&str, &str)]) -> TcpStream {
    let mut stream = TcpStream::connect(gateway.address).await.unwrap();
    stream.write_all(format_requests(requests).as_bytes()).await.unwrap();
    stream
}

async fn read_until(stream: &mut (impl AsyncRead + Unpin), expected_text: &str) -> String {
    let mut bytes = Vec::new();
    while !String::from_utf8_lossy(&bytes).contains(expected_text) {
        let result = tokio::time::timeout(WAIT_TIMEOUT, stream.read_buf(&mut bytes)).await;
        assert!(
            matches!(result, Ok(Ok(1..))),
            "{:?} lacks {expected_text:?}",
            String::from_utf8_lossy(&bytes)
        );
    }
    String::from_utf8(bytes).unwrap()
}

#[tokio::test]
async fn half_closed_client_gets_its_delayed_replies() {
    let gateway = TestGateway::start().await;
    let commit = ("POST /v1/databases/game/commit HTTP/1.1", r#"{"request_id": "a"}"#);
    for (requests, status_line) in [
        (&[commit][..], "HTTP/1.1 200 OK"),
        (&[("POST /v1/databases/game/commit HTTP/1.0", commit.1)], "HTTP/1.0 200 OK"),
        (&[(READ_LINE, READ)], "HTTP/1.1 200 OK"),
        (&[(BATCH_LINE, BATCHED_READ)], "HTTP/1.1 200 OK"),
        (&[commit, (READ_LINE, READ), commit], "HTTP/1.1 200 OK"),
    ] {
        gateway.cluster.set_paused(true);
        let mut stream = send_requests(&gateway, requests).await;
        stream.shutdown().await.unwrap();
        wait_until("the result is ready", async || gateway.cluster.count_held_results() == 1).await;
        let mut text = read_until(&mut stream, "HTT").await;
        gateway.cluster.set_paused(false);
        stream.read_to_string(&mut text).await.unwrap();
        let counts = [status_line, "HTTP", r#""sequence":"#].map(|part| text.matches(part).count());
        assert!(text.starts_with(status_line) && counts == [requests.len(); 3], "{requests:?}: {text}");
    }
}

#[tokio::test]
#[allow(deprecated, reason = "ring has no post-quantum key exchange")]
async fn half_close_without_a_tls_alert_gets_its_replies() {
    let (gateway, certificate) = TestGateway::start_with_tls().await;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate).unwrap();
    let config = rustls::ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let connector = TlsConnector::from(Arc::new(config.with_no_client_auth()));
    for requests in [&[(READ_LINE, READ)][..], &[(BATCH_LINE, BATCHED_READ)], &[(READ_LINE, READ); 3]] {
        gateway.cluster.set_paused(true);
        let stream = TcpStream::connect(gateway.address).await.unwrap();
        let mut stream = connector.connect(gateway.address.ip().into(), stream).await.unwrap();
        stream.write_all(format_requests(requests).as_bytes()).await.unwrap();
        stream.flush().await.unwrap();
        stream.get_mut().0.shutdown().await.unwrap();
        let mut text = read_until(&mut stream, "HTT").await;
        gateway.cluster.set_paused(false);
        stream.read_to_string(&mut text).await.unwrap();
        assert_eq!(text.matches(r#""sequence":"#).count(), requests.len(), "{requests:?}: {text}");
    }
}

#[tokio::test]
async fn half_closed_client_gets_all_of_a_large_reply() {
    let gateway = TestGateway::start().await;
    gateway.set_key(json!([1]), &"x".repeat(60_000)).await;
    for key_count in [1, 15, 300] {
        let read = json!({"keys": vec![[1]; key_count]}).to_string();
        let mut stream = send_requests(&gateway, &[(READ_LINE, &read)]).await;
        stream.shutdown().await.unwrap();
        let mut text = String::new();
        stream.read_to_string(&mut text).await.unwrap();
        assert!(text.ends_with("}\n") || text.ends_with("\r\n0\r\n\r\n"), "key_count is {key_count}");
        assert!(text.len() > key_count * 60_000, "key_count is {key_count}");
    }
}

#[tokio::test]
async fn disconnect_cancels_reads_polls_batches_and_event_streams() {
    let memory = GatewayMemory::new(24 << 20);
    let limits = GatewayLimits {
        memory: memory.clone(),
        request_timeout: Duration::from_secs(600),
        ..Default::default()
    };
    let gateway = TestGateway::start_with(limits, None).await;
    let get_request_bytes =
        || memory.open_requests.get_reserved_bytes() + memory.feed_requests.get_reserved_bytes();
    // A request of this size has a reservation while it is open.
    let send_request = async |line: &str, body: &str| {
        send_requests(&gateway, &[(&format!("{line}\r\npadding: {}", "x".repeat(12_000)), body)]).await
    };
    let disconnect_client = async |stream: TcpStream| {
        wait_until("the request is open", async || get_request_bytes() > 0).await;
        drop(stream);
        wait_until("the request is cancelled", async || get_request_bytes() == 0).await;
    };
    wait_until("no request is open", async || get_request_bytes() == 0).await;

    let events_line = "GET /v1/databases/game/changes?after=now HTTP/1.1\r\naccept: text/event-stream";
    let mut stream = send_request(events_line, "").await;
    read_until(&mut stream, "\n\n\r\n").await;
    disconnect_client(stream).await;

    gateway.cluster.set_paused(true);
    let poll_line = "GET /v1/databases/game/changes?after=0&wait_ms=60000 HTTP/1.1";
    for (line, body) in [(READ_LINE, READ), (poll_line, "")] {
        disconnect_client(send_request(line, body).await).await;
    }
    let mut stream = send_request(BATCH_LINE, BATCHED_READ).await;
    read_until(&mut stream, "\r\n1\r\n\n\r\n").await;
    disconnect_client(stream).await;
}
