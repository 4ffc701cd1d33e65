//! Tokens on a node whose copy of the catalog lags, and revocation during a request.

use std::sync::Arc;

use futures::{StreamExt, stream};
use kuroshio_catalog::{Catalog, MemoryControlStorage};
use kuroshio_gateway::GatewayLimits;
use kuroshio_proto::UnknownReason;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;

use crate::grpc::{Fixture, authorize_request};
use crate::harness::{TestGateway, WAIT_TIMEOUT, fetch_json, get_token_id, wait_until};
use crate::local_cluster::NODE;

#[tokio::test]
async fn new_token_is_not_accepted_with_the_record_of_a_deleted_database() {
    let gateway = TestGateway::start().await;
    let storage = Arc::new(MemoryControlStorage::default());
    let catalog = Catalog::new(NODE, gateway.spec.clone(), gateway.cluster.clone(), storage);
    let find_revision = || catalog.get_cached_database("game").map(|record| record.get_confirmed_revision());
    // The copy advances only while this future is polled.
    let mut replication = Box::pin(catalog.run_replication());
    tokio::select! {
        _ = &mut replication => unreachable!("replication never ends"),
        () = wait_until("the copy has the database", async || find_revision().is_some()) => {}
    }
    let deleted_revision = find_revision();

    gateway.recreate_database().await;
    let token = gateway.create_token("game", "read").await;
    let refusal = catalog.resolve_token(&token).await.unwrap_err();
    assert_eq!(refusal.reason, UnknownReason::Unavailable);
    assert!(catalog.authenticate_token(&token).is_err());

    tokio::select! {
        _ = &mut replication => unreachable!("replication never ends"),
        grant = catalog.resolve_token(&token) => assert!(grant.is_ok(), "{grant:?}"),
    }
    assert!(find_revision() > deleted_revision);
}

#[tokio::test]
async fn revocation_ends_an_idle_stream_and_an_unfinished_upload() {
    let Fixture { gateway, mut stub, .. } = Fixture::start(GatewayLimits::default()).await;
    let token = gateway.create_token("game", "write").await;
    let mut replies =
        stub.exchange(authorize_request(&token, futures::stream::pending())).await.unwrap().into_inner();
    let body = r#"{"request_id": "late"}"#;
    let head = format!(
        "POST /v1/databases/game/commit HTTP/1.1\r\nhost: gateway\r\nauthorization: Bearer {token}\r\n\
         expect: 100-continue\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    let (reader, mut writer) = TcpStream::connect(gateway.address).await.unwrap().into_split();
    let mut lines = BufReader::new(reader).lines();
    writer.write_all(head.as_bytes()).await.unwrap();
    // The gateway asks for the body once it has authorized the request.
    for expected in ["HTTP/1.1 100 Continue", ""] {
        assert_eq!(lines.next_line().await.unwrap().unwrap(), expected);
    }

    let path = format!("/v1/tokens/{}", token.split('_').nth(1).unwrap());
    assert_eq!(fetch_json(gateway.build_request(reqwest::Method::DELETE, &path)).await.0, 200);
    writer.write_all(body.as_bytes()).await.unwrap();
    assert_eq!(lines.next_line().await.unwrap().unwrap(), "HTTP/1.1 401 Unauthorized");
    let status = tokio::time::timeout(WAIT_TIMEOUT, replies.message()).await.unwrap().unwrap_err();
    assert_eq!(status.code(), tonic::Code::Unauthenticated);
}

#[tokio::test]
async fn null_expiry_is_refused() {
    let gateway = TestGateway::start().await;
    let definition = json!({"databases": ["game"], "access": "read", "expires_at_ms": null});
    assert_eq!(gateway.post_json("/v1/tokens", definition).await.0, 400);
}

#[tokio::test]
async fn connection_of_an_expired_token_is_evicted_first() {
    let max_connection_count = 8;
    let limits = GatewayLimits { max_connection_count, ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    gateway.cluster.set_clock_frozen(true);
    let expires_at_ms = gateway.catalog.estimate_time_ms() + 1;
    let definition = json!({"databases": ["game"], "access": "read", "expires_at_ms": expires_at_ms});
    let (_, issued) = gateway.post_json("/v1/tokens", definition).await;
    let token = issued["token"].as_str().unwrap();
    let head = format!(
        "GET /v1/databases/game/incarnation HTTP/1.1\r\nhost: gateway\r\nauthorization: Bearer {token}\r\n\r\n"
    );
    let mut connection = BufReader::new(TcpStream::connect(gateway.address).await.unwrap());
    connection.write_all(head.as_bytes()).await.unwrap();
    let mut lines = connection.lines();
    assert_eq!(lines.next_line().await.unwrap().unwrap(), "HTTP/1.1 200 OK");
    let open_connections = async || {
        let mut connections = Vec::new();
        for _ in 0..max_connection_count {
            connections.push(TcpStream::connect(gateway.address).await.unwrap());
        }
        connections
    };
    // An eviction examines the token while it is valid.
    let mut earlier_connections = open_connections().await;
    assert_eq!(earlier_connections[0].read(&mut [0]).await.unwrap_or(0), 0);

    gateway.cluster.set_clock_frozen(false);
    wait_until("the token has expired", async || gateway.catalog.authenticate_token(token).is_err()).await;
    let _later_connections = open_connections().await;
    let read_to_end = async { while let Ok(Some(_)) = lines.next_line().await {} };
    tokio::time::timeout(WAIT_TIMEOUT, read_to_end).await.expect("the connection is closed");
}

#[tokio::test]
async fn revocation_ends_a_reflection_stream() {
    let gateway = TestGateway::start().await;
    let token = gateway.create_token("game", "read").await;
    let endpoint = tonic::transport::Endpoint::new(format!("http://{}", gateway.address)).unwrap();
    let mut stub = ServerReflectionClient::new(endpoint.connect().await.unwrap());
    let message_request = Some(MessageRequest::ListServices(String::new()));
    let request = ServerReflectionRequest { message_request, ..Default::default() };
    let requests = stream::iter([request]).chain(stream::pending());
    let mut replies =
        stub.server_reflection_info(authorize_request(&token, requests)).await.unwrap().into_inner();
    replies.message().await.unwrap().unwrap();
    assert_eq!(gateway.revoke_token(&token).await, 200);
    let status = tokio::time::timeout(WAIT_TIMEOUT, replies.message()).await.unwrap().unwrap_err();
    assert_eq!(status.code(), tonic::Code::Unauthenticated);
}

#[tokio::test]
async fn shutdown_waits_for_the_new_secret_of_a_rotation() {
    let gateway = TestGateway::start().await;
    let token = gateway.create_token("game", "read").await;
    let path = format!("/v1/tokens/{}/rotate", get_token_id(&token));
    let stop_gateway = async {
        wait_until("the rotation is recorded", async || gateway.catalog.authenticate_token(&token).is_err())
            .await;
        gateway.shutdown.cancel();
    };
    let ((status, issued), ()) = tokio::join!(gateway.post_json(&path, json!({})), stop_gateway);
    assert_eq!(status, 200);
    gateway.catalog.resolve_token(issued["token"].as_str().unwrap()).await.unwrap();
    tokio::time::timeout(WAIT_TIMEOUT, gateway.server).await.unwrap().unwrap();
}
