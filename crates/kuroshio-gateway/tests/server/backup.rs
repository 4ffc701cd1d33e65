//! Backups and restores while replicas or the catalog's copy lag.

use kuroshio_backup::{Backup, Connection, Location};
use kuroshio_catalog::{Credential, DatabaseDefinition, Incarnation, Rebinding, SettingsUpdate};
use kuroshio_client::{Client, ClientConfig};
use kuroshio_grpc::v1::ListHeadsRequest;
use kuroshio_proto::ChangesRequest;
use kuroshio_proto::transfer::LoadEnd;
use reqwest::Method;
use serde_json::json;

use crate::harness::*;
use crate::incarnations::{describe_game, fetch_status};

async fn connect_client(gateway: &TestGateway) -> Client {
    Client::connect(ClientConfig::new([format!("http://{}", gateway.address)], ADMIN_TOKEN)).await.unwrap()
}

#[tokio::test]
async fn trimmed_feed_is_not_reported_as_lost_commits_while_a_follower_lags() {
    let (gateway, directory) = (TestGateway::start().await, tempfile::tempdir().unwrap());
    let connection = Connection::from_client(connect_client(&gateway).await, "game", WAIT_TIMEOUT);
    let run_backup = || {
        Backup::create_or_extend(
            connection.clone(),
            Location::open(directory.path().to_str().unwrap()).unwrap(),
            false,
        )
    };
    gateway.set_key(json!(["key"]), "first").await;
    drop(run_backup().await.unwrap());
    gateway.set_key(json!(["key"]), "second").await;
    let request =
        ChangesRequest { after: Some(1), limit: 1, wait_ms: 0, prefix: None, ..ChangesRequest::default() };
    let event = connection.get_changes(&request).await.unwrap().events.remove(0);
    gateway.cluster.state.lock().follower_event = Some(event);
    gateway.set_key(json!(["key"]), "third").await;
    let definition = json!({"home_region": "home", "feed_retention_ms": 1});
    assert_eq!(fetch_status(&gateway, ADMIN_TOKEN, Method::PUT, "", definition).await, 200);
    wait_until("the feed is trimmed", async || describe_game(&gateway).await["feed_bytes"] == 0).await;

    let message = run_backup().await.err().unwrap().to_string();
    assert!(message.contains("the feed was trimmed"), "{message}");
}

#[tokio::test]
async fn database_whose_load_may_have_ended_is_listed_as_complete_and_without_a_head() {
    let gateway = TestGateway::start().await;
    let update_load = async |next_load_id| {
        let settings = SettingsUpdate { load_id: Some(7), next_load_id, ..SettingsUpdate::default() };
        gateway
            .catalog
            .create_databases(vec![DatabaseDefinition {
                settings,
                ..DatabaseDefinition::new("copy", "home")
            }])
            .await
    };
    update_load(None).await.unwrap();
    // The shard opens the database, and its reply does not arrive.
    gateway.cluster.set_paused(true);
    let list_copy = async {
        wait_until("the shard has answered", async || gateway.cluster.count_held_results() > 0).await;
        let _held_results = gateway.cluster.detach_held_results();
        let request = ListHeadsRequest { partition_number: 1, partition_count: 1, ..Default::default() };
        let page = connect_client(&gateway).await.list_heads(request).await.unwrap();
        page.databases.into_iter().find(|head| head.definition.as_ref().unwrap().name == "copy").unwrap()
    };
    tokio::select! {
        result = update_load(Some(LoadEnd { term: 1, horizon_s: 0 }.encode_load_id())) => panic!("the update returned {result:?}"),
        head = list_copy => assert_eq!((head.definition.unwrap().settings.unwrap().load_id, head.position), (None, None)),
    }
}

#[tokio::test]
async fn token_stays_valid_while_a_restore_rebinds_it() {
    let gateway = TestGateway::start().await;
    let credential = Credential::from_token(&gateway.create_token("game", "read").await);
    wait_until("the copy has the token", async || {
        gateway.catalog.authenticate_credential(&credential).is_ok()
    })
    .await;
    gateway.replication.abort();
    let token = gateway.catalog.export_tokens().remove(0);
    let rebinding =
        Rebinding { name: "game".into(), source: Incarnation(0), source_time_ms: 0, copy: Incarnation(1) };
    gateway.catalog.import_token(&token.id, token.record.as_deref(), Some(&rebinding)).await.unwrap();
    gateway.catalog.authenticate_credential(&credential).unwrap();
}
