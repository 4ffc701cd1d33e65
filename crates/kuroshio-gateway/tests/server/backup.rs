//! A backup whose source's replicas have trimmed different parts of the feed.

use kuroshio_backup::{Backup, Connection, Location};
use kuroshio_client::{Client, ClientConfig};
use kuroshio_proto::ChangesRequest;
use reqwest::Method;
use serde_json::json;

use crate::harness::*;
use crate::incarnations::{describe_game, fetch_status};

#[tokio::test]
async fn trimmed_feed_is_not_reported_as_lost_commits_while_a_follower_lags() {
    let (gateway, directory) = (TestGateway::start().await, tempfile::tempdir().unwrap());
    let client = Client::connect(ClientConfig::new([format!("http://{}", gateway.address)], ADMIN_TOKEN))
        .await
        .unwrap();
    let connection = Connection::from_client(client, "game", WAIT_TIMEOUT);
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
