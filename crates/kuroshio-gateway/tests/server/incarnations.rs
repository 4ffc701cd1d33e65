//! Tokens and delayed requests that meet a later database of the same name.

use kuroshio_client::{BundleBuilder, Client, ClientConfig, generate_request_id, key};
use kuroshio_gateway::GatewayLimits;
use kuroshio_grpc::v1::{self, stream_request::Operation};
use kuroshio_proto::UnknownReason;
use reqwest::Method;
use serde_json::{Value as Json, json};
use tonic::Code;

use crate::grpc::{Fixture, authorize_request, build_read, get_reason};
use crate::harness::*;
use crate::kv_connect::encode_sum;
use crate::successors::recreate_through_other_node;

pub const GAME: &str = "/v1/databases/game";

pub async fn send_request(
    gateway: &TestGateway,
    token: &str,
    method: Method,
    path: &str,
    body: Json,
) -> reqwest::Response {
    let request =
        gateway.client.request(method, format!("http://{}{path}", gateway.address)).bearer_auth(token);
    let request = if path.ends_with("/atomic_write") { request.body(encode_sum(None)) } else { request };
    if body.is_null() { request } else { request.json(&body) }.send().await.unwrap()
}

pub async fn fetch_status(
    gateway: &TestGateway,
    token: &str,
    method: Method,
    suffix: &str,
    body: Json,
) -> u16 {
    send_request(gateway, token, method, &format!("{GAME}{suffix}"), body).await.status().as_u16()
}

pub async fn read_game(gateway: &TestGateway, token: &str) -> u16 {
    fetch_status(gateway, token, Method::POST, "/read", json!({"keys": [["a"]]})).await
}

async fn put_game(gateway: &TestGateway, token: &str) -> u16 {
    fetch_status(gateway, token, Method::PUT, "", json!({"home_region": "home"})).await
}

pub async fn describe_game(gateway: &TestGateway) -> Json {
    fetch_json(gateway.build_request(Method::GET, GAME)).await.1
}

async fn delete_game(gateway: &TestGateway, token: &str) -> u16 {
    let revision = describe_game(gateway).await["revision"].as_u64().unwrap_or(0);
    fetch_status(gateway, token, Method::DELETE, &format!("?revision={revision}"), Json::Null).await
}

#[tokio::test]
async fn token_of_one_name_does_not_reach_a_later_database() {
    for is_copy_stale in [false, true] {
        let mut fixture = Fixture::start(GatewayLimits::default()).await;
        let token = fixture.gateway.create_token("game", "admin").await;
        let mut stream = fixture.open_stream(&token).await;
        let gateway = &fixture.gateway;
        assert_eq!(read_game(gateway, &token).await, 200);
        if is_copy_stale {
            gateway.replication.abort();
        }
        recreate_through_other_node(gateway).await;
        let mutations = json!([{"op": "set", "key": ["a"], "value": {"string": "secret"}}]);
        let bundle = json!({"request_id": "recorded", "mutations": mutations});
        wait_until("the successor accepts the commit", async || {
            let status =
                fetch_status(gateway, ADMIN_TOKEN, Method::POST, "/commit?incarnation=1", bundle.clone())
                    .await;
            assert!(matches!(status, 200 | 503), "status is {status}, expected 200 or 503");
            status == 200
        })
        .await;
        let (_, outcome) = gateway.post_json(&format!("{GAME}/commit?incarnation=1"), bundle.clone()).await;
        assert_eq!(outcome["sequence"], 2);

        let addition = BundleBuilder::new().add_to_counter(key!["b"], 1).into();
        let commit = v1::CommitRequest::new("game".into(), &generate_request_id(), addition);
        let changes = v1::ChangesRequest { database: "game".into(), ..Default::default() };
        // Each size takes another path through the stream.
        let reads =
            [0, 10, 200].map(|key_count| Operation::Read(build_read("game", vec![key!["a"]; key_count])));
        stream.send_batch(reads.into_iter().chain([Operation::Commit(commit), Operation::Changes(changes)]));
        for result in stream.receive_results(5).await {
            assert_eq!(get_reason(&result), Some(UnknownReason::PermissionDenied), "{result:?}");
        }
        for path in ["/kv/game/snapshot_read", "/kv/game/eventual/snapshot_read", "/kv/game/watch"] {
            assert_eq!(
                send_request(gateway, &token, Method::POST, path, Json::Null).await.status(),
                403,
                "{path}"
            );
        }
        for (method, suffix, body) in [
            (Method::POST, "/read", json!({"keys": [["a"]]})),
            (Method::POST, "/read", json!({"keys": [["a"]], "consistency": "eventual"})),
            (Method::POST, "/commit", bundle),
            (Method::POST, "/commit", json!({"request_id": "new", "mutations": mutations})),
            (Method::POST, "/cancel", json!({"request_id": "cancelled"})),
            (Method::GET, "/requests/recorded", Json::Null),
            (Method::GET, "/changes?after=1", Json::Null),
            (Method::GET, "/changes?after=1&wait_ms=2000", Json::Null),
            (Method::GET, "", Json::Null),
            // These read the catalog itself, and so update a stale copy.
            (Method::PUT, "", json!({"home_region": "home", "feed_retention_ms": 1})),
            (Method::POST, "/move", json!({"home_region": "home"})),
            (Method::DELETE, "?revision=1000000001", Json::Null),
        ] {
            let status = fetch_status(gateway, &token, method.clone(), suffix, body).await;
            assert_eq!(status, 403, "{method} {suffix}, is_copy_stale {is_copy_stale}");
        }
        let list = send_request(gateway, &token, Method::GET, "/v1/databases", Json::Null).await;
        assert_eq!(list.json::<Json>().await.unwrap()["databases"], json!([]));
        assert_eq!(describe_game(gateway).await["sequence"], 2);
    }
}

#[tokio::test]
async fn binding_follows_the_time_of_issue_and_survives_rotation() {
    let gateway = TestGateway::start().await;
    let (_, early) = gateway.post_json("/v1/tokens", json!({"databases": ["game"], "access": "read"})).await;
    let prefix_token = gateway.create_token("game*", "read").await;
    assert_eq!(delete_game(&gateway, ADMIN_TOKEN).await, 200);
    let next_token = gateway.create_token("game", "admin").await;
    assert_eq!(put_game(&gateway, &next_token).await, 201);
    let rotation_path = format!("/v1/tokens/{}/rotate", early["id"].as_str().unwrap());
    let (_, rotated) = gateway.post_json(&rotation_path, Json::Null).await;
    assert_eq!(read_game(&gateway, rotated["token"].as_str().unwrap()).await, 403);
    assert_eq!(read_game(&gateway, &prefix_token).await, 200);
    assert_eq!(read_game(&gateway, &next_token).await, 200);
}

#[tokio::test]
async fn token_follows_a_name_only_if_it_both_deletes_and_creates_it() {
    let gateway = TestGateway::start().await;
    let (owner, other) =
        (gateway.create_token("game", "admin").await, gateway.create_token("game", "admin").await);
    for _ in 0..2 {
        assert_eq!(delete_game(&gateway, &owner).await, 200);
        // Repeating the deletion of another token earns no right to the name.
        assert_eq!(delete_game(&gateway, &other).await, 200);
        assert_eq!(put_game(&gateway, &other).await, 403);
        assert_eq!(put_game(&gateway, &owner).await, 201);
        assert_eq!((read_game(&gateway, &owner).await, read_game(&gateway, &other).await), (200, 403));
    }
    assert_eq!(delete_game(&gateway, &owner).await, 200);
    assert_eq!(put_game(&gateway, ADMIN_TOKEN).await, 201);
    assert_eq!((put_game(&gateway, &owner).await, read_game(&gateway, &owner).await), (403, 403));
    assert_eq!(delete_game(&gateway, ADMIN_TOKEN).await, 200);
    assert_eq!(put_game(&gateway, &owner).await, 403);
}

#[tokio::test]
async fn delayed_administration_does_not_change_a_later_database() {
    let Fixture { gateway, mut stub, .. } = Fixture::start(GatewayLimits::default()).await;
    gateway.recreate_database().await;
    let expected = describe_game(&gateway).await;
    for (method, suffix, body, expected_status) in [
        (Method::DELETE, "", Json::Null, 400),
        (Method::DELETE, "?revision=1", Json::Null, 409),
        (Method::PUT, "?revision=1", json!({"home_region": "home", "feed_retention_ms": 1}), 409),
        (Method::PUT, "?revision=0", json!({"home_region": "home", "feed_retention_ms": 1}), 409),
        (Method::POST, "/move?revision=1", json!({"home_region": "home"}), 409),
    ] {
        assert_eq!(
            fetch_status(&gateway, ADMIN_TOKEN, method, suffix, body).await,
            expected_status,
            "{suffix}"
        );
    }
    let deletion = v1::DeleteDatabaseRequest { name: "game".into(), revision: None };
    let status = stub.delete_database(authorize_request(ADMIN_TOKEN, deletion)).await.unwrap_err();
    assert_eq!(status.code(), Code::InvalidArgument);
    let client = Client::connect(ClientConfig::new([format!("http://{}", gateway.address)], ADMIN_TOKEN))
        .await
        .unwrap();
    assert_eq!(
        get_reason(&client.delete_database_at_revision("game", 1).await),
        Some(UnknownReason::Conflict)
    );
    assert_eq!(describe_game(&gateway).await, expected);
}
