//! Tokens on a node whose copy of the catalog lags, and revocation during a request.

use std::sync::Arc;

use kuroshio_catalog::{Catalog, MemoryControlStorage};
use kuroshio_gateway::GatewayLimits;
use kuroshio_proto::UnknownReason;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::grpc::{Fixture, authorize_request};
use crate::harness::{TestGateway, WAIT_TIMEOUT, fetch_json, wait_until};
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
