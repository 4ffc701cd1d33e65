//! Requests that precede the reconciliation of a catalog which has lost changes that the shard has.

use kuroshio_catalog::Incarnation;
use kuroshio_proto::{DatabaseSettings, Operation};
use kuroshio_routing::ClusterClient;
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::harness::*;
use crate::incarnations::{GAME, describe_game, fetch_status, read_game};
use crate::successors::create_other_node;

/// Changes `game` only on its shard.
async fn configure_shard(gateway: &TestGateway, revision: u64, settings: DatabaseSettings) {
    let mut route = None;
    gateway.catalog.visit_databases(|record| route = Some(record.route));
    let cluster: &dyn ClusterClient = &*gateway.cluster;
    cluster
        .call_operation(route.unwrap(), &Operation::Configure { revision, settings }, WAIT_TIMEOUT)
        .await
        .unwrap();
}

async fn recreate_on_shard(gateway: &TestGateway) {
    let revision = Incarnation::from_revision(1).get_max_revision() + 2;
    configure_shard(gateway, revision, DatabaseSettings::default()).await;
}

async fn start_with_lost_retention() -> TestGateway {
    let gateway = TestGateway::start().await;
    configure_shard(&gateway, 3, DatabaseSettings { feed_retention_ms: 77_000_000, ..Default::default() })
        .await;
    gateway
}

async fn put_definition(gateway: &TestGateway, definition: Json) -> (u16, Json) {
    fetch_json(gateway.build_request(Method::PUT, GAME).json(&definition)).await
}

#[tokio::test]
async fn update_keeps_the_lost_settings_that_it_does_not_name() {
    for is_finished_by_other_node in [false, true] {
        let gateway = start_with_lost_retention().await;
        gateway.cluster.set_paused(is_finished_by_other_node);
        let update = put_definition(&gateway, json!({"home_region": "home", "max_commits_per_s": 500}));
        let finish_update = async {
            if is_finished_by_other_node {
                wait_until("the update is pending", async || gateway.cluster.count_held_results() > 0).await;
                let deliver_results = gateway.cluster.detach_held_results();
                // A move to the present region only finishes the pending change.
                create_other_node(&gateway).move_database("game", "home", None).await.unwrap();
                deliver_results();
            }
        };
        assert_eq!(tokio::join!(update, finish_update).0.0, 200);
        let game = describe_game(&gateway).await;
        assert_eq!([&game["feed_retention_ms"], &game["max_commits_per_s"]], [77_000_000, 500]);
    }
}

#[tokio::test]
async fn update_to_the_value_in_the_catalog_replaces_the_lost_value() {
    let gateway = start_with_lost_retention().await;
    let feed_retention_ms = DatabaseSettings::default().feed_retention_ms;
    let definition = json!({"home_region": "home", "feed_retention_ms": feed_retention_ms});
    assert_eq!(put_definition(&gateway, definition).await.0, 200);
    let game = describe_game(&gateway).await;
    assert_eq!([&game["revision"], &game["feed_retention_ms"]], [4, feed_retention_ms]);
}

#[tokio::test]
async fn lost_recreation_on_an_unavailable_shard_is_not_reported_as_created() {
    let gateway = TestGateway::start().await;
    assert_eq!(fetch_status(&gateway, ADMIN_TOKEN, Method::DELETE, "?revision=1", Json::Null).await, 200);
    recreate_on_shard(&gateway).await;
    gateway.cluster.set_paused(true);
    gateway.cluster.state.lock().are_tenants_unavailable = true;
    let end_outage = async {
        wait_until("the shard is asked", async || gateway.cluster.count_held_results() > 0).await;
        // Longer than the timeout of one description.
        tokio::time::sleep(std::time::Duration::from_millis(2100)).await;
        gateway.cluster.state.lock().are_tenants_unavailable = false;
        gateway.cluster.set_paused(false);
    };
    let ((status, reply), ()) =
        tokio::join!(put_definition(&gateway, json!({"home_region": "home"})), end_outage);
    assert_eq!((status, &reply["created"]), (200, &json!(false)), "reply {reply}");
}

#[tokio::test]
async fn token_that_deleted_its_database_is_not_bound_to_a_lost_successor() {
    let gateway = TestGateway::start().await;
    let token = gateway.create_token("game", "admin").await;
    assert_eq!(fetch_status(&gateway, &token, Method::DELETE, "?revision=1", Json::Null).await, 200);
    recreate_on_shard(&gateway).await;
    assert_eq!(fetch_status(&gateway, &token, Method::PUT, "", json!({"home_region": "home"})).await, 403);
    assert_eq!([read_game(&gateway, &token).await, read_game(&gateway, ADMIN_TOKEN).await], [403, 200]);
}
