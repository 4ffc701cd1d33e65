//! A run of `backup --all` stores its records of a database only after that was deleted, and after the next run has started.

use std::future::{pending, ready};
use std::time::Duration;

use kuroshio_backup::{Backup, Connection, Location};
use kuroshio_client::{Client, DatabaseDefinition};
use kuroshio_proto::transfer::Partition;

use crate::backup_locations::push_value;
use crate::backup_regions::list_pages;
use crate::common::{WAIT_TIMEOUT, wait_until};
use crate::model::*;
use crate::program::*;

/// Starts a run that reads the cluster, but stores no feed object before [`Backup::follow_feed`].
async fn open_backup(client: &Client, location: &str) -> Backup {
    let connection = Connection::from_client(client.clone(), "", Duration::from_secs(60));
    let (location, partition) = (Location::create(location).unwrap(), Partition { number: 1, count: 1 });
    Backup::create_or_extend_all(connection, location, partition, true).await.unwrap()
}

async fn create_used_database(client: &Client, name: &str) {
    client.create_database(DatabaseDefinition::new(name, REGION)).await.unwrap();
    push_value(&client.get_database(name)).await;
}

async fn check_delayed_scan(has_recreation: bool) {
    let (cluster, new_cluster) = tokio::join!(start_cluster(), start_cluster());
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    for name in ["game", "other"] {
        create_used_database(&client, name).await;
    }
    let mut earlier_run = open_backup(&client, &location).await;
    wait_until("both databases are scanned", async || list_pages(&location).len() >= 2).await;
    client.delete_database("game").await.unwrap();
    if has_recreation {
        create_used_database(&client, "game").await;
    }

    let mut later_run = open_backup(&client, &location).await;
    let result = earlier_run.follow_feed(None, pending(), |_| anyhow::bail!("interrupted")).await;
    assert_eq!(result.unwrap_err().to_string(), "interrupted");
    drop(earlier_run);
    let last_extension = later_run.follow_feed(None, ready(()), |_| Ok(()));
    tokio::time::timeout(WAIT_TIMEOUT, last_extension).await.unwrap().unwrap();
    drop(later_run);

    let summary = run_json_command(&new_cluster, &format!("restore --all --from {location}")).await;
    assert_eq!(summary["restored_count"], 1 + u64::from(has_recreation), "{summary}");
    if has_recreation {
        let restored = new_cluster.connect_client(REGION).await.get_database("game");
        assert_equal_states(&read_state(&restored).await, &read_state(&client.get_database("game")).await);
    }
}

#[tokio::test]
async fn backup_has_a_recreated_database_although_another_run_stores_its_predecessor() {
    check_delayed_scan(true).await;
}

#[tokio::test]
async fn backup_ends_the_chain_that_another_run_stores_for_a_deleted_database() {
    check_delayed_scan(false).await;
}
