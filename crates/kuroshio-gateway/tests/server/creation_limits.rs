//! The memory of bulk creations and of the catalog.

use std::ops::Range;

use kuroshio_catalog::{CREATION_GROUP_LENGTH, DatabaseDefinition};
use kuroshio_gateway::GatewayLimits;
use kuroshio_proto::limits::MAX_BULK_DATABASE_COUNT;
use reqwest::RequestBuilder;
use serde_json::json;

use crate::harness::*;
use crate::open_requests::start_gateway;
use crate::successors::create_other_node;

fn build_creation(gateway: &TestGateway, token: &str, prefix: &str, indexes: Range<usize>) -> RequestBuilder {
    let databases: Vec<_> =
        indexes.map(|index| json!({"name": format!("{prefix}{index}"), "home_region": "home"})).collect();
    let request = gateway.client.post(format!("http://{}/v1/databases", gateway.address));
    request.bearer_auth(token).json(&json!({"databases": databases}))
}

#[tokio::test]
async fn token_adds_names_only_within_its_share() {
    let limits = GatewayLimits { max_database_count: 31, ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    let (first_token, second_token) =
        (gateway.create_token("a*", "admin").await, gateway.create_token("b*", "admin").await);
    for (token, prefix, indexes, expected_status) in [
        (&*first_token, "a", 0..21, 403),
        (&first_token, "a", 0..20, 200),
        (&first_token, "a", 20..21, 403),
        (&second_token, "b", 0..6, 200),
        (ADMIN_TOKEN, "c", 0..40, 200),
        (&second_token, "b", 6..7, 403),
        (&first_token, "a", 0..20, 200),
    ] {
        let (status, reply) = fetch_json(build_creation(&gateway, token, prefix, indexes.clone())).await;
        assert_eq!(status, expected_status, "{prefix} {indexes:?}: {reply}");
    }
    assert_eq!(gateway.catalog.count_database_names(), 67);
}

#[tokio::test]
async fn small_gateway_admits_a_bulk_creation_of_half_its_memory() {
    let (gateway, _) = start_gateway().await;
    let token = gateway.create_token("a*", "admin").await;
    let creation = build_creation(&gateway, &token, "a", 0..MAX_BULK_DATABASE_COUNT / 3);
    let (status, reply) = fetch_json(creation).await;
    assert_eq!(status, 200, "{reply}");
}

#[tokio::test]
async fn bulk_creation_stops_once_concurrent_creations_have_used_its_share() {
    let limits =
        GatewayLimits { max_database_count: CREATION_GROUP_LENGTH * 3 / 2 + 10, ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    let token = gateway.create_token("a*", "admin").await;
    gateway.cluster.set_paused(true);
    let creation =
        tokio::spawn(fetch_json(build_creation(&gateway, &token, "a", 0..CREATION_GROUP_LENGTH + 1)));
    wait_until("the shard has requests", async || gateway.cluster.count_held_results() > 0).await;
    let other_creation = tokio::spawn(fetch_json(build_creation(&gateway, ADMIN_TOKEN, "b", 0..20)));
    wait_until("the other names are recorded", async || gateway.catalog.has_database_name("b19")).await;
    gateway.cluster.set_paused(false);
    assert_eq!([creation.await.unwrap().0, other_creation.await.unwrap().0], [403, 200]);
    assert!(!gateway.catalog.has_database_name(&format!("a{CREATION_GROUP_LENGTH}")));
}

#[tokio::test]
async fn simultaneous_creations_use_exactly_the_share_of_names() {
    let limits = GatewayLimits { max_database_count: 31, ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    let token = gateway.create_token("a*", "admin").await;
    let create_names =
        |index: usize| fetch_json(build_creation(&gateway, &token, "a", 10 * index..10 * index + 10));
    let replies = futures::future::join_all((0..6).map(create_names)).await;
    let mut statuses: Vec<_> = replies.iter().map(|(status, _)| *status).collect();
    statuses.sort_unstable();
    assert_eq!(statuses, [200, 200, 403, 403, 403, 403], "{replies:?}");
    assert_eq!(gateway.catalog.count_database_names(), 21);
}

#[tokio::test]
async fn share_of_names_includes_those_that_the_copy_lacks() {
    let limits = GatewayLimits { max_database_count: 31, ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    let token = gateway.create_token("a*", "admin").await;
    assert_eq!(fetch_json(build_creation(&gateway, &token, "a", 0..1)).await.0, 200);
    gateway.replication.abort();
    let definitions = (1..20).map(|index| DatabaseDefinition::new(format!("a{index}"), "home")).collect();
    create_other_node(&gateway).create_databases(definitions).await.unwrap();
    let (status, reply) = fetch_json(build_creation(&gateway, &token, "a", 20..30)).await;
    // The copy cannot tell whose names it lacks, so the refusal is retryable.
    assert_eq!(status, 503, "{reply}");
    assert_eq!(gateway.catalog.list_databases(None, 100).await.unwrap().0.len(), 21);
}

#[tokio::test]
async fn bulk_creation_is_reserved_and_applied_in_groups() {
    let (gateway, memory) = start_gateway().await;
    let build_request = |prefix| build_creation(&gateway, ADMIN_TOKEN, prefix, 0..CREATION_GROUP_LENGTH + 1);
    let last_indexes = CREATION_GROUP_LENGTH - 1..CREATION_GROUP_LENGTH;
    assert_eq!(fetch_json(build_creation(&gateway, ADMIN_TOKEN, "a", last_indexes)).await.0, 200);
    gateway.cluster.set_paused(true);
    let creation = tokio::spawn(fetch_json(build_request("a")));
    wait_until("the shard has requests", async || gateway.cluster.count_held_results() > 0).await;
    // The other name is `game`.
    assert!(gateway.catalog.count_database_names() <= CREATION_GROUP_LENGTH + 1);
    assert_eq!(fetch_json(build_request("b")).await.0, 429);
    gateway.cluster.set_paused(false);
    let expected: Vec<_> =
        (0..=CREATION_GROUP_LENGTH).map(|index| index != CREATION_GROUP_LENGTH - 1).collect();
    assert!(creation.await.unwrap() == (200, json!({"created": expected})));
    wait_until("the memory is released", async || memory.get_reserved_bytes() == 0).await;
}
