//! Requests and streams that were authenticated before their token became invalid.

use std::sync::Arc;

use kuroshio_catalog::{
    Catalog, Credential, DatabaseDefinition, Freshness, MemoryControlStorage, run_authenticated_change,
};
use kuroshio_gateway::GatewayLimits;
use kuroshio_grpc::v1::ListHeadsRequest;
use kuroshio_proto::{NodeId, RegionId, UnknownReason, build_invalid_token_error, codec};
use kuroshio_routing::ClusterClient;
use kuroshio_service::{PageStream, Service, TokioHost};
use reqwest::header::AUTHORIZATION;
use reqwest::{Method, RequestBuilder, Response};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::grpc::{Fixture, authorize_request};
use crate::harness::*;
use crate::kv_connect::encode_sum;
use crate::late_retries::has_lease;
use crate::local_cluster::NODE;

fn build_post(gateway: &TestGateway, token: &str, path: &str) -> RequestBuilder {
    gateway.client.post(format!("http://{}{path}", gateway.address)).bearer_auth(token)
}

async fn open_event_stream(gateway: &TestGateway, token: &str) -> Response {
    let url = format!("http://{}/v1/databases/game/changes?after=now", gateway.address);
    let request = gateway.client.get(url).bearer_auth(token).header("accept", "text/event-stream");
    let mut response = request.send().await.unwrap();
    response.chunk().await.unwrap().unwrap();
    response
}

#[tokio::test]
async fn shard_refuses_the_delayed_requests_of_every_interface_after_the_revocation() {
    let gateway = TestGateway::start().await;
    let (token, unrelated_token) =
        (gateway.create_token("game", "write").await, gateway.create_token("game", "write").await);
    gateway.cluster.state.lock().requests.clear();
    for (path, body) in [
        ("/v1/databases/game/commit", br#"{"request_id": "http"}"#.to_vec()),
        ("/v1/databases/game/cancel", br#"{"request_id": "cancelled"}"#.to_vec()),
        ("/v1/databases/game/read", b"{}".to_vec()),
        ("/v1/batch", br#"{"database": "game", "commit": {"request_id": "batch"}}"#.to_vec()),
        ("/v1/batch", br#"{"database": "game", "read": {}}"#.to_vec()),
        ("/kv/game/atomic_write", encode_sum(None)),
    ] {
        let response = build_post(&gateway, &token, path).body(body).send().await.unwrap();
        response.error_for_status().unwrap().bytes().await.unwrap();
    }
    let requests = gateway.cluster.state.lock().requests.clone();
    assert_eq!(requests.len(), 6);
    let cluster: &dyn ClusterClient = &*gateway.cluster;
    for (revoked_token, expected) in
        [(&unrelated_token, None), (&token, Some(build_invalid_token_error().into()))]
    {
        assert_eq!(gateway.revoke_token(revoked_token).await, 200);
        for copy in &requests {
            let operation = codec::decode(&copy.operation).unwrap();
            let result = cluster.call_operation(copy.get_fenced_route(), &operation, WAIT_TIMEOUT).await;
            assert_eq!(result.err(), expected, "{operation:?}");
        }
    }
}

#[tokio::test]
async fn catalog_refuses_the_delayed_change_of_a_retired_admin_token() {
    let gateway = TestGateway::start().await;
    let (catalog, token) = (&gateway.catalog, gateway.create_token("game", "read").await);
    let authentication = catalog.build_authentication(&Credential::from_token(ADMIN_TOKEN));
    gateway.replace_admin_token();
    assert_eq!(catalog.confirm_fences().await, Ok(Vec::new()));

    run_authenticated_change(authentication, async {
        catalog.create_databases(vec![DatabaseDefinition::new("late", "home")]).await.unwrap_err();
        catalog.delete_database("game", None).await.unwrap_err();
        catalog.revoke_token(get_token_id(&token)).await.unwrap_err();
    })
    .await;
    let (databases, _) = catalog.list_databases(None, 10).await.unwrap();
    assert_eq!(Vec::from_iter(databases.iter().map(|record| &record.name)), ["game"]);
    assert!(catalog.resolve_token(&token).await.is_ok());
}

#[tokio::test]
async fn kv_write_starts_no_attempt_after_the_revocation() {
    let gateway = TestGateway::start().await;
    let token = gateway.create_token("game", "write").await;
    gateway.cluster.state.lock().commit_failures = vec![UnknownReason::Unavailable; 1000];
    let request = build_post(&gateway, &token, "/kv/game/atomic_write").body(encode_sum(Some("retried")));
    let write = tokio::spawn(request.send());
    wait_until("the write has started", async || gateway.count_commits() > 0).await;
    assert_eq!(gateway.revoke_token(&token).await, 200);
    let commit_count = gateway.count_commits();
    gateway.cluster.state.lock().commit_failures.clear();
    assert_eq!(write.await.unwrap().unwrap().status(), 401);
    assert_eq!(gateway.count_commits(), commit_count);
}

#[tokio::test]
async fn result_that_arrives_after_the_revocation_is_withheld() {
    let gateway = TestGateway::start().await;
    let token = gateway.create_token("game", "read").await;
    gateway.cluster.set_paused(true);
    let read = build_post(&gateway, &token, "/v1/databases/game/read").json(&json!({"keys": [["gold"]]}));
    let read = tokio::spawn(fetch_json(read));
    wait_until("the read is routed", async || gateway.cluster.count_held_results() > 0).await;
    assert_eq!(gateway.revoke_token(&token).await, 200);
    gateway.cluster.set_paused(false);
    assert_eq!(read.await.unwrap().0, 401);
}

#[tokio::test]
async fn listed_head_that_arrives_after_the_revocation_is_withheld() {
    let Fixture { gateway, mut stub, .. } = Fixture::start(GatewayLimits::default()).await;
    let token = gateway.create_token("game", "read").await;
    gateway.cluster.set_paused(true);
    let request = ListHeadsRequest { partition_number: 1, partition_count: 1, ..Default::default() };
    let mut pages = stub.list_heads(authorize_request(&token, request)).await.unwrap().into_inner();
    wait_until("the listing is routed", async || gateway.cluster.count_held_results() > 0).await;
    assert_eq!(gateway.revoke_token(&token).await, 200);
    gateway.cluster.set_paused(false);
    assert_eq!(pages.message().await.unwrap_err().code(), tonic::Code::Unauthenticated);
}

#[tokio::test]
async fn eventual_result_that_arrives_after_the_token_lease_has_expired_is_withheld() {
    let gateway = TestGateway::start().await;
    gateway.set_key(json!(["gold"]), "secret").await;
    let token = gateway.create_token("game", "read").await;
    let authentication = gateway.catalog.build_authentication(&Credential::from_token(&token));
    let has_token_lease = || gateway.catalog.has_token_lease(Some(authentication));
    wait_until("the node has both leases", async || has_lease(&gateway) && has_token_lease()).await;
    gateway.cluster.set_paused(true);
    let mut replies = Vec::new();
    // A batch dispatches a read according to its `key_count`.
    for (consistency, key_count) in
        ["eventual", "strong"].into_iter().flat_map(|name| [(name, 1), (name, 20), (name, 128)])
    {
        let read = json!({"keys": vec![["gold"]; key_count], "consistency": consistency});
        let call = json!({"database": "game", "read": read});
        for (path, body) in [("/v1/databases/game/read", read), ("/v1/batch", call)] {
            let request = build_post(&gateway, &token, path).body(body.to_string());
            let reply = tokio::spawn(async move { request.send().await.unwrap().text().await.unwrap() });
            replies.push((consistency, reply));
        }
    }
    wait_until("the reads are routed", async || gateway.cluster.count_held_results() >= replies.len()).await;
    gateway.cluster.state.lock().is_catalog_unavailable = true;
    gateway.cluster.state.lock().are_tenants_unavailable = true;
    wait_until("the token lease has expired", async || !has_token_lease()).await;
    gateway.cluster.set_paused(false);
    for (consistency, reply) in replies {
        let reply = reply.await.unwrap();
        assert_eq!(reply.contains("secret"), consistency == "strong", "{consistency}: {reply}");
        assert_eq!(reply.contains("unavailable"), consistency == "eventual", "{consistency}: {reply}");
    }
}

#[tokio::test]
async fn cluster_route_refuses_a_body_that_follows_the_replacement_of_the_admin_token() {
    let gateway = TestGateway::start().await;
    let response = gateway.build_request(Method::POST, "/v1/cluster").body("{}").send().await.unwrap();
    assert_eq!(response.text().await.unwrap(), "{}");
    let head = format!(
        "POST /v1/cluster HTTP/1.1\r\nhost: gateway\r\nauthorization: Bearer {ADMIN_TOKEN}\r\n\
         expect: 100-continue\r\ncontent-length: 2\r\n\r\n"
    );
    let (reader, mut writer) = TcpStream::connect(gateway.address).await.unwrap().into_split();
    let mut lines = BufReader::new(reader).lines();
    writer.write_all(head.as_bytes()).await.unwrap();
    for expected in ["HTTP/1.1 100 Continue", ""] {
        assert_eq!(lines.next_line().await.unwrap().unwrap(), expected);
    }
    gateway.replace_admin_token();
    assert_eq!(gateway.catalog.confirm_fences().await, Ok(Vec::new()));
    writer.write_all(b"{}").await.unwrap();
    assert_eq!(lines.next_line().await.unwrap().unwrap(), "HTTP/1.1 401 Unauthorized");
}

#[tokio::test]
async fn stream_of_a_silent_shard_has_keep_alives_and_ends_after_the_revocation() {
    let gateway = TestGateway::start().await;
    let token = gateway.create_token("game", "read").await;
    let limits = GatewayLimits::default();
    let feeds = crate::harness::create_feed_hub(&gateway.cluster, &gateway.catalog, &limits);
    let inspector = Arc::new(RecoveringNode(gateway.cluster.clone()));
    let service = Arc::new(Service::new(
        Arc::new(TokioHost),
        gateway.cluster.clone(),
        gateway.catalog.clone(),
        feeds,
        inspector,
        &limits,
    ));
    let open_stream = async |token: &str| {
        let headers = [(AUTHORIZATION, format!("Bearer {token}").parse().unwrap())].into_iter().collect();
        let session = service.open_session(&headers, &Default::default()).await.unwrap();
        PageStream::new(&service, session, "game", 0.into(), Default::default())
    };
    let receive_position = async |stream: &mut PageStream| {
        let result = timeout(WAIT_TIMEOUT, stream.receive_page()).await.unwrap().unwrap();
        result.map(|page| page.position.sequence).map_err(|error| error.to_string())
    };
    let (mut valid_stream, mut revoked_stream) = (open_stream(ADMIN_TOKEN).await, open_stream(&token).await);
    gateway.set_key(json!([0]), "first").await;

    gateway.cluster.set_paused(true);
    let (position, refusal, status) = tokio::join!(
        receive_position(&mut valid_stream),
        receive_position(&mut revoked_stream),
        gateway.revoke_token(&token)
    );
    assert_eq!((position, status), (Ok(0), 200));
    let refusal = if refusal.is_ok() { receive_position(&mut revoked_stream).await } else { refusal };
    assert!(refusal.unwrap_err().contains("the bearer token is not valid"));
    gateway.cluster.set_paused(false);
    assert_eq!(receive_position(&mut valid_stream).await, Ok(1));
}

#[tokio::test]
async fn expiry_ends_requests_and_streams_without_the_catalog() {
    let gateway = TestGateway::start().await;
    let create_token = async |expires_at_ms: u64| {
        let definition = json!({"databases": ["game"], "access": "read", "expires_at_ms": expires_at_ms});
        gateway.post_json("/v1/tokens", definition).await
    };
    gateway.cluster.set_clock_frozen(true);
    let now_ms = gateway.catalog.estimate_time_ms();
    for invalid_time_ms in [now_ms / 1000, now_ms, now_ms * 1000] {
        assert_eq!(create_token(invalid_time_ms).await.0, 400, "expires_at_ms {invalid_time_ms}");
    }
    let (_, issued) = create_token(now_ms + 1).await;
    assert_eq!(issued["expires_at_ms"], now_ms + 1);
    let token = issued["token"].as_str().unwrap();
    let read_status =
        async || fetch_json(build_post(&gateway, token, "/v1/databases/game/read").json(&json!({}))).await.0;
    assert_eq!(read_status().await, 200);
    let events = open_event_stream(&gateway, token).await;

    gateway.cluster.set_clock_frozen(false);
    assert!(events.text().await.unwrap().contains("has passed its expires_at_ms"));
    let rotation_path = format!("/v1/tokens/{}/rotate", get_token_id(token));
    assert_eq!(gateway.post_json(&rotation_path, json!({})).await.0, 409);
    gateway.cluster.state.lock().is_catalog_unavailable = true;
    assert_eq!(read_status().await, 401);
}

#[tokio::test]
async fn removed_node_ends_its_streams_and_refuses_every_token_retryably() {
    let gateway = TestGateway::start().await;
    let token = gateway.create_token("game", "read").await;
    let streams = [open_event_stream(&gateway, &token).await, open_event_stream(&gateway, ADMIN_TOKEN).await];
    gateway.catalog.record_own_removal();
    for token in [&token, ADMIN_TOKEN] {
        let read = build_post(&gateway, token, "/v1/databases/game/read").json(&json!({}));
        assert_eq!(fetch_json(read).await.1["reason"], "unavailable");
    }
    for events in streams {
        assert!(!events.text().await.unwrap().contains("unauthenticated"));
    }
}

#[tokio::test]
async fn node_that_the_catalog_lacks_refuses_scoped_tokens() {
    let gateway = TestGateway::start().await;
    let token = gateway.create_token("game", "read").await;
    let storage = Arc::new(MemoryControlStorage::default());
    let unlisted_id = NodeId::new(RegionId(9), 0);
    for (id, expected_error) in [(NODE, None), (unlisted_id, Some("the catalog has no record of this node"))]
    {
        let node = Catalog::new(id, gateway.spec.clone(), gateway.cluster.clone(), storage.clone());
        let has_expected_result = async || {
            node.get_freshness() == Freshness::Catalog
                && Catalog::is_own_copy(&*storage, &gateway.spec).is_some()
                && node.authenticate_token(&token).err().map(|error| error.message).as_deref()
                    == expected_error
        };
        tokio::select! {
            () = node.run_replication() => unreachable!("run_replication never returns"),
            () = wait_until("the authentication has the expected result", has_expected_result) => {}
        }
    }
}

#[tokio::test]
async fn first_page_of_a_stream_that_arrives_after_the_token_lease_has_expired_is_withheld() {
    let gateway = TestGateway::start().await;
    gateway.set_key(json!(["gold"]), "secret").await;
    let authentication = gateway.catalog.build_authentication(&Credential::from_token(ADMIN_TOKEN));
    let has_token_lease = || gateway.catalog.has_token_lease(Some(authentication));
    wait_until("the node has both leases", async || has_lease(&gateway) && has_token_lease()).await;
    gateway.cluster.set_paused(true);
    let request = gateway.build_request(Method::GET, "/v1/databases/game/changes?after=0");
    let response = tokio::spawn(request.header("accept", "text/event-stream").send());
    wait_until("the fetch is routed", async || gateway.cluster.count_held_results() > 0).await;
    gateway.cluster.state.lock().is_catalog_unavailable = true;
    gateway.cluster.state.lock().are_tenants_unavailable = true;
    wait_until("the token lease has expired", async || !has_token_lease()).await;
    gateway.cluster.set_paused(false);
    assert_eq!(response.await.unwrap().unwrap().status(), 503);
}

#[tokio::test]
async fn revocation_aborts_only_the_moves_of_its_token() {
    // No driver runs, so a move ends only by an abort.
    let gateway = TestGateway::start_in_regions(&["home", "away"], GatewayLimits::default(), None).await;
    let names = ["game", "other", "third"];
    let definitions = names.map(|name| DatabaseDefinition::new(name, "home"));
    gateway.catalog.create_databases(definitions.into()).await.unwrap();
    let tokens = [
        gateway.create_token("game", "admin").await,
        gateway.create_token("other", "admin").await,
        ADMIN_TOKEN.into(),
    ];
    for (name, token) in names.iter().zip(&tokens) {
        let request = build_post(&gateway, token, &format!("/v1/databases/{name}/move"));
        assert_eq!(fetch_json(request.json(&json!({"home_region": "away"}))).await.0, 202);
    }
    assert_eq!(gateway.revoke_token(&tokens[0]).await, 200);
    for name in names {
        let record = gateway.catalog.fetch_database(name).await.unwrap().unwrap();
        assert_eq!(
            (record.home_region, record.move_target.is_some()),
            (RegionId(0), name != "game"),
            "{name}"
        );
    }
}

#[tokio::test]
async fn move_continues_until_every_token_that_has_requested_it_is_revoked() {
    let gateway = TestGateway::start_in_regions(&["home", "away"], GatewayLimits::default(), None).await;
    gateway.catalog.create_databases(vec![DatabaseDefinition::new("game", "home")]).await.unwrap();
    let tokens = [gateway.create_token("game", "admin").await, gateway.create_token("game", "admin").await];
    for token in &tokens {
        let request = build_post(&gateway, token, "/v1/databases/game/move");
        assert_eq!(fetch_json(request.json(&json!({"home_region": "away"}))).await.0, 202);
    }
    for (token, is_moving) in tokens.iter().zip([true, false]) {
        assert_eq!(gateway.revoke_token(token).await, 200);
        let record = gateway.catalog.fetch_database("game").await.unwrap().unwrap();
        assert_eq!(record.move_target.is_some(), is_moving);
    }
}
