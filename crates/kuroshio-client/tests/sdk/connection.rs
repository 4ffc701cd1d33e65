//! Opening and closing a client, and the cluster file.

use std::sync::atomic::Ordering;
use std::time::Duration;

use kuroshio_client::*;
use tonic::transport::Identity;

use crate::calls::spawn_commit;
use crate::mock_gateway::{MockCluster, TOKEN, build_commit, wait_until};

#[tokio::test]
async fn wrong_token_is_reported_for_each_gateway() {
    let cluster = MockCluster::start(2, None);
    let result = Client::connect(ClientConfig { token: "wrong".into(), ..cluster.build_config() }).await;
    let Some(ConnectError::NoGateway(causes)) = result.err() else { panic!("expected NoGateway") };
    assert_eq!(
        causes.iter().map(|cause| cause.reason).collect::<Vec<_>>(),
        [UnknownReason::Unauthenticated; 2]
    );
}

#[tokio::test]
async fn unresponsive_gateway_does_not_delay_the_connection() {
    let cluster = MockCluster::start(1, None);
    let unserved_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut config = ClientConfig { connect_timeout: crate::mock_gateway::NEVER, ..cluster.build_config() };
    config.gateway_urls.insert(0, format!("http://{}", unserved_listener.local_addr().unwrap()));
    assert_eq!(Client::connect(config).await.unwrap().get_metrics().connected_gateway_count, 1);
}

#[tokio::test]
async fn malformed_urls_are_refused() {
    for urls in [&[][..], &["not a url"], &["no-scheme"]] {
        let result = Client::connect(ClientConfig::new(urls.iter().copied(), TOKEN)).await;
        assert!(matches!(result.err(), Some(ConnectError::InvalidConfig(_))), "{urls:?}");
    }
}

#[tokio::test]
async fn dropping_the_client_closes_its_streams() {
    let cluster = MockCluster::start(2, None);
    let client = cluster.connect_client(|_| {}).await;
    assert_eq!(cluster.open_stream_count.load(Ordering::SeqCst), 2);
    drop(client);
    wait_until("the streams are closed", async || cluster.open_stream_count.load(Ordering::SeqCst) == 0)
        .await;
}

#[tokio::test]
async fn https_requires_the_right_authority() {
    let generate_certificate = || rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (server, other) = (generate_certificate(), generate_certificate());
    let identity = Identity::from_pem(server.cert.pem(), server.signing_key.serialize_pem());
    let mut cluster = MockCluster::start(1, Some(identity));
    let result =
        Client::connect(ClientConfig { authority_pem: Some(other.cert.pem()), ..cluster.build_config() })
            .await;
    let message = result.err().expect("the certificate is not trusted").to_string();
    assert!(message.contains("certificate"), "{message}");

    let client = cluster.connect_client(|config| config.authority_pem = Some(server.cert.pem())).await;
    cluster.answer_attempts(|attempt| attempt.send_commit(1));
    assert_eq!(spawn_commit(&client).await.unwrap(), CommitOutcome::Committed(build_commit(1)));
}

#[tokio::test]
async fn unanswered_tls_handshake_is_followed_by_a_new_connection() {
    let server = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let identity = Identity::from_pem(server.cert.pem(), server.signing_key.serialize_pem());
    let cluster = MockCluster::start(1, Some(identity));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let configure = |config: &mut ClientConfig| {
        config.gateway_urls.push(format!("https://{}", listener.local_addr().unwrap()));
        (config.authority_pem, config.connect_timeout) = (Some(server.cert.pem()), Duration::from_secs(5));
    };
    let _client = cluster.connect_client(configure).await;
    let _first_connection = listener.accept().await.unwrap();
    let second_connection = tokio::time::timeout(Duration::from_secs(30), listener.accept()).await;
    assert!(second_connection.is_ok(), "the client still waits for its first handshake");
}

#[test]
fn cluster_file_loads_with_a_byte_order_mark_and_without_local_fields() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.json");
    assert!(matches!(ClusterFile::load(&path), Err(ClusterFileError::Unreadable(..))));
    let text = r#"{"admin_token": "t", "regions": ["a", "b"], "rtt_ms": [[0, 1.5], [1.5, 0]], "nodes": [
        {"name": "a-1", "region": "a", "url": "url-a"},
        {"name": "b-1", "region": "b", "url": "url-b", "pid": 7, "data_directory": "d", "command": ["c"]}]}"#;
    std::fs::write(&path, format!("\u{feff}{text}\r\n")).unwrap();
    let file = ClusterFile::load(&path).unwrap();
    assert_eq!(
        (file.get_gateway_urls("b"), file.nodes[0].pid, file.nodes[1].pid),
        (vec!["url-b".into()], None, Some(7))
    );
    std::fs::write(&path, "{}").unwrap();
    assert!(ClusterFile::load(&path).unwrap_err().to_string().contains("admin_token"));
}

#[test]
fn cluster_file_neither_prints_its_token_nor_allows_plaintext_by_default() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let load_with_fields = |fields: &str| {
        let text = format!(
            r#"{{{fields} "admin_token": "secret", "regions": ["a"], "rtt_ms": [[0]],
                "nodes": [{{"name": "a-1", "region": "a", "url": "http://a-1.invalid:4500"}}]}}"#
        );
        std::fs::write(&file, text).unwrap();
        ClusterFile::load(&file)
    };
    assert!(matches!(load_with_fields(""), Err(ClusterFileError::PlaintextUrl(..))));
    let cluster = load_with_fields(r#""allow_plaintext": true,"#).unwrap();
    assert!(cluster.build_client_config("a").allow_plaintext);
    let text = format!("{cluster:?}");
    assert!(text.contains("a-1") && !text.contains("secret"), "{text}");
}
