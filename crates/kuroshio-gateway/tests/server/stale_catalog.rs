//! A gateway whose copy of the catalog is stale gives the current answer, or a retryable error.

use kuroshio_catalog::{DatabaseDefinition, Grant};
use kuroshio_gateway::GatewayLimits;
use kuroshio_grpc::v1::{self, stream_request::Operation};
use kuroshio_proto::{Bundle, UnknownReason, key};
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::grpc::{Fixture, authorize_request, build_read, get_reason};
use crate::harness::*;
use crate::incarnations::{GAME, describe_game, fetch_status, send_request};
use crate::successors::{create_other_node, recreate_through_other_node};

async fn update_through_other_node(gateway: &TestGateway) {
    let mut definition = DatabaseDefinition::new("game", "home");
    definition.settings.max_commits_per_s = Some(Some(5));
    create_other_node(gateway).create_databases(vec![definition]).await.unwrap();
}

async fn list_databases(gateway: &TestGateway, token: &str) -> Json {
    send_request(gateway, token, Method::GET, "/v1/databases", Json::Null).await.json().await.unwrap()
}

#[tokio::test]
async fn scoped_list_comes_from_the_catalog() {
    for scope in ["game", "game*"] {
        let gateway = TestGateway::start().await;
        let token = gateway.create_token(scope, "read").await;
        assert_eq!(list_databases(&gateway, &token).await["databases"][0]["name"], "game");
        gateway.replication.abort();

        gateway.cluster.state.lock().is_catalog_unavailable = true;
        assert_eq!(list_databases(&gateway, &token).await["reason"], "unavailable", "{scope}");
        gateway.cluster.state.lock().is_catalog_unavailable = false;
        update_through_other_node(&gateway).await;
        assert_eq!(list_databases(&gateway, &token).await["databases"][0]["max_commits_per_s"], 5, "{scope}");
        create_other_node(&gateway).delete_database("game", None).await.unwrap();
        assert_eq!(list_databases(&gateway, &token).await["databases"], json!([]), "{scope}");
    }
}

#[tokio::test]
async fn description_requires_the_confirmation_of_the_shard_or_the_catalog() {
    let gateway = TestGateway::start().await;
    gateway.replication.abort();
    let describe_during_outage = async |is_catalog_unavailable, are_tenants_unavailable| {
        gateway.cluster.state.lock().is_catalog_unavailable = is_catalog_unavailable;
        gateway.cluster.state.lock().are_tenants_unavailable = are_tenants_unavailable;
        describe_game(&gateway).await
    };
    assert_eq!(describe_during_outage(true, false).await["sequence"], 0);
    assert_eq!(describe_during_outage(false, true).await["revision"], 1);
    assert_eq!(describe_during_outage(true, true).await["reason"], "unavailable");
    assert_eq!(describe_during_outage(false, false).await["revision"], 1);
    update_through_other_node(&gateway).await;
    assert_eq!(describe_during_outage(true, false).await["reason"], "unavailable");
    assert_eq!(describe_during_outage(false, false).await["max_commits_per_s"], 5);
}

#[tokio::test]
async fn successor_is_not_described_with_the_record_of_the_deleted_database() {
    let gateway = TestGateway::start().await;
    gateway.replication.abort();
    recreate_through_other_node(&gateway).await;
    gateway.cluster.state.lock().is_catalog_unavailable = true;
    // The shard refuses the first request, and answers the second for the successor.
    for _ in 0..2 {
        assert_eq!(describe_game(&gateway).await["reason"], "unavailable");
    }
    gateway.cluster.state.lock().is_catalog_unavailable = false;
    assert_eq!(describe_game(&gateway).await["revision"], 1_000_000_001);
}

#[tokio::test]
async fn stale_record_is_described_only_on_request_and_for_the_same_database() {
    let fixture = Fixture::start(GatewayLimits::default()).await;
    let gateway = &fixture.gateway;
    gateway.replication.abort();
    let describe_without_catalog = async |allows_stale_record| {
        gateway.cluster.state.lock().is_catalog_unavailable = true;
        let request = v1::DatabaseName { name: "game".into(), allows_stale_record };
        let result = fixture.stub.clone().describe_database(authorize_request(ADMIN_TOKEN, request)).await;
        gateway.cluster.state.lock().is_catalog_unavailable = false;
        result.map(|response| response.into_inner().revision).map_err(|status| status.code())
    };
    update_through_other_node(gateway).await;
    assert_eq!(describe_without_catalog(true).await, Ok(1));
    assert_eq!(describe_without_catalog(false).await, Err(tonic::Code::Unavailable));
    let other_node = create_other_node(gateway);
    other_node.delete_database("game", Some(2)).await.unwrap();
    other_node.create_databases(vec![DatabaseDefinition::new("game", "home")]).await.unwrap();
    for _ in 0..2 {
        assert_eq!(describe_without_catalog(true).await, Err(tonic::Code::Unavailable));
    }
}

#[tokio::test]
async fn stale_binding_causes_no_final_refusal() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let (_, issued) =
        fixture.gateway.post_json("/v1/tokens", json!({"databases": ["game"], "access": "admin"})).await;
    let (token, token_id) = (issued["token"].as_str().unwrap(), issued["id"].as_str().unwrap());
    let mut stream = fixture.open_stream(token).await;
    let gateway = &fixture.gateway;
    gateway.replication.abort();

    let other_node = create_other_node(gateway);
    let grant = Grant::Scoped(other_node.describe_token(token_id).await.unwrap().unwrap());
    // Both calls would wait for the confirmation of the gateway, so they are dropped after their effect.
    let wait_for_count = async |expected_count| {
        let count_databases = async || other_node.list_databases(None, 1).await.unwrap().0.len();
        wait_until("the change has its effect", async || count_databases().await == expected_count).await
    };
    tokio::select! {
        result = other_node.delete_database_as(&grant, "game", 1) => result.unwrap(),
        _ = wait_for_count(0) => {}
    }
    let definitions = vec![DatabaseDefinition::new("game", "home")];
    tokio::select! {
        result = other_node.create_databases_as(&grant, u64::MAX, &definitions, |_| async { Ok(usize::MAX) }) => drop(result.unwrap()),
        _ = wait_for_count(1) => {}
    }

    // The first request makes the gateway learn of the successor.
    for (method, suffix, body) in [
        (Method::POST, "/read", json!({"keys": [["a"]]})),
        (Method::POST, "/commit", json!({"request_id": "http"})),
        (Method::GET, "/changes?after=1", Json::Null),
        (Method::GET, "", Json::Null),
        (Method::POST, "/move", json!({"home_region": "home"})),
        (Method::POST, "/move?revision=1000000001", json!({"home_region": "home"})),
        (Method::DELETE, "?revision=1000000001", Json::Null),
    ] {
        assert_eq!(
            fetch_status(gateway, token, method.clone(), suffix, body).await,
            503,
            "{method} {suffix}"
        );
    }
    let response = send_request(gateway, token, Method::POST, "/kv/game/snapshot_read", Json::Null).await;
    assert_eq!(response.status(), 503);
    assert_eq!(list_databases(gateway, token).await["reason"], "unavailable");
    let commit = v1::CommitRequest::new("game".into(), &"stream".parse().unwrap(), Bundle::default());
    stream.send_batch([Operation::Commit(commit), Operation::Read(build_read("game", vec![key!["a"]]))]);
    for result in stream.receive_results(2).await {
        assert_eq!(get_reason(&result), Some(UnknownReason::Unavailable), "{result:?}");
    }
}

#[tokio::test]
async fn region_that_the_copy_lacks_is_invalid_only_if_the_catalog_lacks_it() {
    let gateway = TestGateway::start().await;
    for (is_catalog_unavailable, expected_status) in [(false, 400), (true, 503)] {
        gateway.cluster.state.lock().is_catalog_unavailable = is_catalog_unavailable;
        for (method, suffix) in [(Method::PUT, ""), (Method::POST, "/move")] {
            let status =
                fetch_status(&gateway, ADMIN_TOKEN, method, suffix, json!({"home_region": "new"})).await;
            assert_eq!(status, expected_status, "{GAME}{suffix}");
        }
    }
}
