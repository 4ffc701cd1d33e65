//! Requests of any token that are delayed, before or behind the gateway, until their database or secret has a successor.

use std::sync::Arc;

use kuroshio_catalog::{Binding, Catalog, DatabaseDefinition, MemoryControlStorage};
use kuroshio_gateway::GatewayLimits;
use kuroshio_grpc::v1::{self, stream_request};
use kuroshio_proto::{Bundle, Operation, RequestId, Response, UnknownReason, codec};
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::grpc::{Fixture, authorize_request, get_reason};
use crate::harness::*;
use crate::incarnations::{GAME, describe_game, fetch_status, read_game, send_request};
use crate::kv_connect::encode_sum;
use crate::local_cluster::NODE;
use crate::stored_tokens::{open_catalog, run_with_replication};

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
async fn every_interface_requires_the_incarnation_for_a_string_id() {
    use UnknownReason::{Conflict, IncarnationRequired};
    for is_copy_stale in [false, true] {
        let mut fixture = Fixture::start(GatewayLimits::default()).await;
        let token = fixture.gateway.create_token("game*", "write").await;
        let mut stream = fixture.open_stream(&token).await;
        let gateway = &fixture.gateway;
        if is_copy_stale {
            gateway.replication.abort();
        }
        recreate_through_other_node(gateway).await;
        gateway.cluster.state.lock().is_catalog_unavailable = is_copy_stale;
        let status = wait_until("the node has learned of the successor", async || {
            Some(fetch_status(gateway, &token, Method::POST, "/read?incarnation=1", json!({})).await)
                .filter(|&status| status != 503)
        });
        assert_eq!(status.await, 200);
        for (incarnation, expected_reason) in [
            (None, Some(IncarnationRequired)),
            (Some(0), Some(Conflict)),
            (Some(u64::MAX), Some(Conflict)),
            (Some(1), None),
        ] {
            assert_eq!(gateway.post_json(&format!("{GAME}/read"), json!({})).await.1["sequence"], 1);
            let commit = v1::CommitRequest { incarnation, ..build_grpc_commit("grpc") };
            let cancellation =
                v1::OutcomeRequest { database: "game".into(), request_id: "cancelled".into(), incarnation };
            stream.send_batch([
                stream_request::Operation::Commit(commit.clone()),
                stream_request::Operation::Cancel(cancellation.clone()),
            ]);
            let mut reasons: Vec<_> = stream.receive_results(2).await.iter().map(get_reason).collect();
            for result in [
                fixture.stub.commit(authorize_request(&token, commit)).await,
                fixture.stub.cancel(authorize_request(&token, cancellation)).await,
            ] {
                reasons.push(get_reason(&result.map_err(|status| kuroshio_grpc::parse_status(&status))));
            }
            for (operation, body) in
                [("commit", build_json_commit("http")), ("cancel", json!({"request_id": "cancelled"}))]
            {
                let mut line = json!({"database": "game", operation: body});
                if let Some(incarnation) = incarnation {
                    line["incarnation"] = incarnation.to_string().into();
                }
                let request = gateway.build_request(Method::POST, &format!("{GAME}/{operation}"));
                let (_, reply) = fetch_json(request.query(&[("incarnation", incarnation)]).json(&body)).await;
                for reply in [&reply, &gateway.post_json("/v1/batch", line).await.1["body"]] {
                    let is_refusal = reply["sequence"].is_null();
                    reasons
                        .push(is_refusal.then(|| serde_json::from_value(reply["reason"].clone()).unwrap()));
                }
            }
            assert_eq!(
                reasons, [expected_reason; 8],
                "incarnation {incarnation:?}, is_copy_stale {is_copy_stale}"
            );
        }
    }
}

#[tokio::test]
async fn request_that_cannot_take_effect_twice_needs_no_incarnation() {
    let gateway = TestGateway::start().await;
    gateway.recreate_database().await;
    let bound_token = gateway.create_token("game", "admin").await;
    let timed_id = kuroshio_client::generate_request_id().to_string();
    for (token, method, suffix, body) in [
        (ADMIN_TOKEN, Method::POST, "/commit", build_json_commit(&timed_id)),
        (ADMIN_TOKEN, Method::POST, "/cancel", json!({"request_id": timed_id})),
        (ADMIN_TOKEN, Method::PUT, "", json!({"home_region": "home"})),
        (
            ADMIN_TOKEN,
            Method::PUT,
            "?revision=1000000001",
            json!({"home_region": "home", "max_feed_bytes": 9000}),
        ),
        (&bound_token, Method::PUT, "", json!({"home_region": "home", "max_feed_bytes": 8000})),
        (&bound_token, Method::POST, "/commit", build_json_commit("order")),
        (ADMIN_TOKEN, Method::GET, "/requests/order", Json::Null),
    ] {
        assert_eq!(fetch_status(&gateway, token, method, suffix, body).await, 200, "{suffix}");
    }
}

#[tokio::test]
async fn every_interface_refuses_a_uuid_from_before_the_deletion() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    let gateway = &fixture.gateway;
    let old_id = RequestId::from_time(gateway.catalog.estimate_time_ms() - 2000, &[0; 10]).to_string();
    gateway.recreate_database().await;

    gateway.cluster.state.lock().operations.clear();
    let new_commit = build_json_commit(&kuroshio_client::generate_request_id().to_string());
    assert_eq!(fetch_status(gateway, ADMIN_TOKEN, Method::POST, "/commit", new_commit).await, 200);
    let is_query = |operation: &Operation| matches!(operation, Operation::Describe | Operation::Lookup(_));
    assert_eq!(gateway.cluster.count_operations(is_query), 0);

    stream.send_batch([stream_request::Operation::Commit(build_grpc_commit(&old_id))]);
    let unary = fixture.stub.commit(authorize_request(ADMIN_TOKEN, build_grpc_commit(&old_id))).await;
    let reasons = [
        get_reason(&stream.receive_results(1).await[0]),
        get_reason(&unary.map_err(|status| kuroshio_grpc::parse_status(&status))),
    ];
    assert_eq!(reasons, [Some(UnknownReason::IncarnationRequired); 2]);
    let commit = build_json_commit(&old_id);
    let (_, line) = gateway.post_json("/v1/batch", json!({"database": "game", "commit": commit})).await;
    assert_eq!(line["body"]["reason"], "incarnation_required");
    let kv_write =
        gateway.build_request(Method::POST, "/kv/game/atomic_write").body(encode_sum(Some(&old_id)));
    assert_eq!(kv_write.send().await.unwrap().status(), 409);
    // An id with a record cannot execute, so the last request gets its outcome.
    for (suffix, expected_status) in [("/commit", 409), ("/commit?incarnation=1", 200), ("/commit", 200)] {
        let status = fetch_status(gateway, ADMIN_TOKEN, Method::POST, suffix, commit.clone()).await;
        assert_eq!(status, expected_status, "{suffix}");
    }
}

/// See `journal/bugs/open/fast-uuid-reaches-successor.md`.
#[tokio::test]
#[should_panic(expected = "the delayed commit has applied in the successor")]
async fn delayed_uuid_of_a_fast_clock_is_refused_after_a_recreation() {
    let gateway = TestGateway::start().await;
    let request_id = RequestId::from_time(gateway.catalog.estimate_time_ms() + 600_000, &[0; 10]);
    gateway.recreate_database().await;
    let commit = build_json_commit(&request_id.to_string());
    let status = fetch_status(&gateway, ADMIN_TOKEN, Method::POST, "/commit", commit).await;
    assert_ne!(status, 200, "the delayed commit has applied in the successor");
}

#[tokio::test]
async fn restarted_node_refuses_a_uuid_from_before_the_deletion() {
    let gateway = TestGateway::start().await;
    let build_binding = |age_ms| {
        Binding::for_commit(
            &RequestId::from_time(gateway.catalog.estimate_time_ms() - age_ms, &[0; 10]),
            None,
        )
    };
    let old_binding = build_binding(2000);
    gateway.recreate_database().await;
    let later_binding = build_binding(100);
    let storage = Arc::<MemoryControlStorage>::default();
    let is_stored = async || open_catalog(&gateway, storage.clone()).is_ready();
    run_with_replication(
        &open_catalog(&gateway, storage.clone()),
        wait_until("the copy is stored", is_stored),
    )
    .await;

    let (catalog, grant) =
        (open_catalog(&gateway, storage), gateway.catalog.authenticate_token(ADMIN_TOKEN).unwrap());
    let database = catalog.authorize_database(&grant, &catalog.get_cached_database("game").unwrap()).unwrap();
    let result = catalog.require_binding(&grant, "game", &database, old_binding, WAIT_TIMEOUT).await;
    assert_eq!(get_reason(&result), Some(UnknownReason::IncarnationRequired));
    // The node has kept the time of the creation.
    assert!(catalog.is_binding_satisfied(&grant, "game", &database, later_binding));
}

/// Returns the response to a write under a string id, by a KV client that has opened `path`.
pub async fn send_kv_write(gateway: &TestGateway, token: &str, path: &str) -> reqwest::Response {
    let response = send_request(gateway, token, Method::POST, path, json!({"supportedVersions": [3]})).await;
    let base_url = response.url().clone();
    let metadata: Json = response.json().await.unwrap();
    let endpoint = base_url.join(metadata["endpoints"][0]["url"].as_str().unwrap()).unwrap();
    let write = gateway.client.post(format!("{endpoint}/atomic_write")).bearer_auth(token);
    write.body(encode_sum(Some("order/7"))).send().await.unwrap()
}

#[tokio::test]
async fn metadata_exchange_never_binds_a_kv_client_to_another_incarnation() {
    let gateway = TestGateway::start().await;
    gateway.recreate_database().await;
    let bound_token = gateway.create_token("game", "write").await;
    for (token, path, expected_status) in [
        (ADMIN_TOKEN, "/kv/game", 409),
        (ADMIN_TOKEN, "/kv/game/incarnations/0", 409),
        (ADMIN_TOKEN, "/kv/game/incarnations/1", 200),
        (ADMIN_TOKEN, "/kv/game/incarnations/1/", 200),
        (&bound_token, "/kv/game", 200),
    ] {
        let response = send_kv_write(&gateway, token, path).await;
        assert_eq!(response.status(), expected_status, "{path}");
        assert!(expected_status == 200 || response.text().await.unwrap().contains("/kv/game/incarnations/1"));
    }
}

#[tokio::test]
async fn token_that_has_recreated_its_database_implies_no_incarnation() {
    let gateway = TestGateway::start().await;
    let token = gateway.create_token("game", "admin").await;
    let send = async |method, suffix: &str, body| fetch_status(&gateway, &token, method, suffix, body).await;
    for (incarnation, revision) in [(1, 1), (2, 1_000_000_001)] {
        assert_eq!(send(Method::DELETE, &format!("?revision={revision}"), Json::Null).await, 200);
        assert_eq!(send(Method::PUT, "?incarnation=0", json!({"home_region": "home"})).await, 409);
        assert_eq!(send(Method::PUT, "", json!({"home_region": "home"})).await, 201);
        assert_eq!(send(Method::POST, "/commit", build_json_commit("order")).await, 409);
        assert_eq!(
            send(Method::POST, &format!("/commit?incarnation={incarnation}"), build_json_commit("order"))
                .await,
            200
        );
    }
}

#[tokio::test]
async fn elapsed_time_of_an_earlier_sdk_is_ignored() {
    let gateway = TestGateway::start().await;
    let request =
        gateway.build_request(Method::POST, &format!("{GAME}/commit")).header("kuroshio-elapsed-ms", 5000);
    assert_eq!(fetch_json(request.json(&build_json_commit("order"))).await.0, 200);
    let operation = Some(stream_request::Operation::Commit(build_grpc_commit("order")));
    let retry = prost::Message::encode_to_vec(&v1::StreamRequest { tag: 1, operation, elapsed_ms: 5000 });
    assert!(matches!(kuroshio_grpc::decode_stream_request(retry.into()), Ok((1, Ok(_)))));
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
