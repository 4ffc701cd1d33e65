//! Requests of any token that are delayed, before or behind the gateway, until their database or secret has a successor.

use std::sync::Arc;

use kuroshio_catalog::{Catalog, DatabaseDefinition, MemoryControlStorage};
use kuroshio_gateway::GatewayLimits;
use kuroshio_grpc::v1::{self, stream_request};
use kuroshio_proto::{Bundle, Response, UnknownReason, codec};
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::grpc::{Fixture, authorize_request, get_reason};
use crate::harness::*;
use crate::incarnations::{GAME, describe_game, fetch_status, read_game, send_request};
use crate::local_cluster::NODE;

pub fn create_other_node(gateway: &TestGateway) -> Arc<Catalog> {
    let storage = Arc::new(MemoryControlStorage::default());
    Catalog::new(NODE, gateway.spec.clone(), gateway.cluster.clone(), storage)
}

pub async fn recreate_through_other_node(gateway: &TestGateway) {
    let other_node = create_other_node(gateway);
    other_node.delete_database("game", Some(1)).await.unwrap();
    other_node.create_databases(vec![DatabaseDefinition::new("game", "home")]).await.unwrap();
}

fn build_json_commit(request_id: &str) -> Json {
    json!({"request_id": request_id, "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]})
}

fn build_grpc_commit(request_id: &str) -> v1::CommitRequest {
    v1::CommitRequest::new("game".into(), &request_id.parse().unwrap(), Bundle::default())
}

#[tokio::test]
async fn shard_refuses_the_delayed_copy_of_every_request_in_the_successor() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let tokens = [
        ADMIN_TOKEN.into(),
        fixture.gateway.create_token("game*", "write").await,
        fixture.gateway.create_token("game", "write").await,
    ];
    fixture.gateway.cluster.state.lock().requests.clear();
    for token in &tokens {
        let mut stream = fixture.open_stream(token).await;
        stream.send_batch([stream_request::Operation::Commit(build_grpc_commit("stream"))]);
        stream.receive_results(1).await.remove(0).unwrap();
        fixture.stub.commit(authorize_request(token, build_grpc_commit("unary"))).await.unwrap();
        for (method, path, body) in [
            (Method::POST, format!("{GAME}/commit"), build_json_commit("http")),
            (Method::POST, format!("{GAME}/cancel"), json!({"request_id": "cancelled"})),
            (Method::POST, format!("{GAME}/read"), json!({"keys": [["gold"]]})),
            (Method::GET, format!("{GAME}/requests/http"), Json::Null),
            (Method::GET, format!("{GAME}/changes?after=0"), Json::Null),
            (
                Method::POST,
                "/v1/batch".into(),
                json!({"database": "game", "commit": build_json_commit("batch")}),
            ),
            (Method::POST, "/kv/game/atomic_write".into(), Json::Null),
        ] {
            let response = send_request(&fixture.gateway, token, method, &path, body).await;
            assert_eq!(response.status(), 200, "{path}");
            response.bytes().await.unwrap();
        }
    }
    let gateway = &fixture.gateway;
    let copies = std::mem::take(&mut gateway.cluster.state.lock().requests);
    assert!(copies.len() >= 27, "the gateway sent {} requests, expected at least 27", copies.len());
    gateway.recreate_database().await;
    let expected_description = describe_game(gateway).await;
    let cluster: Arc<dyn kuroshio_routing::ClusterClient> = gateway.cluster.clone();
    for copy in copies {
        let route = copy.get_fenced_route();
        let operation = codec::decode(&copy.operation).unwrap();
        let result = cluster.call_operation(route, &operation, WAIT_TIMEOUT).await;
        assert!(matches!(result, Ok(Response::Superseded { .. })), "{operation:?} got {result:?}");
    }
    assert_eq!(describe_game(gateway).await, expected_description);
}

#[tokio::test]
async fn gateway_refuses_the_changes_that_it_reads_together_with_a_deletion() {
    for is_copy_stale in [false, true] {
        let mut fixture = Fixture::start(GatewayLimits::default()).await;
        let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
        let gateway = &fixture.gateway;
        if is_copy_stale {
            gateway.replication.abort();
        }
        gateway.cluster.set_clock_frozen(true);
        recreate_through_other_node(gateway).await;
        wait_until("the successor is readable", async || read_game(gateway, ADMIN_TOKEN).await == 200).await;
        let changes = [
            (Method::POST, "/commit", build_json_commit("order/7"), 200),
            (Method::POST, "/cancel", json!({"request_id": "order/8"}), 200),
            (Method::PUT, "", json!({"home_region": "home", "max_size_bytes": 1000}), 200),
            (Method::POST, "/move", json!({"home_region": "home"}), 202),
        ];
        for (method, suffix, body, _) in changes.clone() {
            assert_eq!(fetch_status(gateway, ADMIN_TOKEN, method, suffix, body).await, 503, "{suffix}");
        }
        let commit = stream_request::Operation::Commit(build_grpc_commit("order/9"));
        stream.send_batch([commit.clone()]);
        assert_eq!(get_reason(&stream.receive_results(1).await[0]), Some(UnknownReason::Unavailable));
        let description = describe_game(gateway).await;
        assert_eq!([&description["sequence"], &description["revision"]], [1, 1_000_000_001]);

        gateway.cluster.set_clock_frozen(false);
        wait_until("the open stream commits to the successor", async || {
            stream.send_batch([commit.clone()]);
            stream.receive_results(1).await[0].is_ok()
        })
        .await;
        for (method, suffix, body, expected_status) in changes {
            assert_eq!(
                fetch_status(gateway, ADMIN_TOKEN, method, suffix, body).await,
                expected_status,
                "{suffix}"
            );
        }
    }
}

#[tokio::test]
async fn delayed_creation_does_not_undo_a_deletion() {
    let gateway = TestGateway::start().await;
    gateway.cluster.set_clock_frozen(true);
    create_other_node(&gateway).delete_database("game", Some(1)).await.unwrap();
    let definitions = json!({"databases": [{"name": "game", "home_region": "home", "revision": 0}]});
    assert_eq!(gateway.post_json("/v1/databases", definitions).await.0, 503);
    assert_eq!(read_game(&gateway, ADMIN_TOKEN).await, 404);
}

#[tokio::test]
async fn delayed_rotation_keeps_the_secret_of_its_retry() {
    let gateway = TestGateway::start().await;
    let (_, issued) = gateway.post_json("/v1/tokens", json!({"databases": ["*"], "access": "read"})).await;
    let path = format!("/v1/tokens/{}/rotate", issued["id"].as_str().unwrap());
    let (_, rotated) = gateway.post_json(&path, Json::Null).await;
    assert_eq!(gateway.post_json(&path, Json::Null).await.0, 409);
    assert_eq!(read_game(&gateway, rotated["token"].as_str().unwrap()).await, 200);
    assert_eq!(gateway.post_json(&path, json!({"issued_at_ms": rotated["issued_at_ms"]})).await.0, 200);
}

#[tokio::test]
async fn deleted_database_returns_no_outcome_through_a_stale_copy() {
    let gateway = TestGateway::start().await;
    let request_id = kuroshio_client::generate_request_id().to_string();
    let commit = build_json_commit(&request_id);
    assert_eq!(fetch_status(&gateway, ADMIN_TOKEN, Method::POST, "/commit", commit.clone()).await, 200);
    gateway.replication.abort();
    create_other_node(&gateway).delete_database("game", Some(1)).await.unwrap();
    for (suffix, body) in [("/commit", commit), ("/cancel", json!({"request_id": request_id}))] {
        assert_eq!(fetch_status(&gateway, ADMIN_TOKEN, Method::POST, suffix, body).await, 404, "{suffix}");
    }
}
