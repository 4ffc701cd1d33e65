//! A run of `backup --all` stores its records of a database only after that was deleted, and after the next run has started.

use std::fs;
use std::future::ready;
use std::path::Path;
use std::time::Duration;

use kuroshio_backup::{Backup, Connection, Location};
use kuroshio_client::{Client, DatabaseDefinition};
use kuroshio_proto::transfer::Partition;

use crate::backup_locations::push_value;
use crate::common::WAIT_TIMEOUT;
use crate::model::*;
use crate::program::*;

/// Returns `location` to its state before its first object. The returned function stores the objects again.
fn withhold_objects(location: &Path) -> impl FnOnce() {
    let list_paths =
        |path: &Path| Vec::from_iter(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
    let directory = list_paths(location).into_iter().find(|path| path.is_dir()).unwrap();
    let withheld_directory = location.with_file_name("withheld");
    fs::rename(&directory, &withheld_directory).unwrap();
    fs::create_dir(&directory).unwrap();
    fs::copy(location.join("origin.json"), location.join("manifest.json")).unwrap();
    move || {
        for path in list_paths(&withheld_directory) {
            fs::rename(&path, directory.join(path.file_name().unwrap())).unwrap();
        }
    }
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
    run_json_command(&cluster, &format!("backup --all --to {location}")).await;
    let store_objects = withhold_objects(location.as_ref());
    client.delete_database("game").await.unwrap();
    if has_recreation {
        create_used_database(&client, "game").await;
    }

    // The run stores no feed object before `follow_feed`.
    let connection = Connection::from_client(client.clone(), "", Duration::from_secs(60));
    let partition = Partition { number: 1, count: 1 };
    let open_backup =
        Backup::create_or_extend_all(connection, Location::open(&location).unwrap(), partition, true);
    let mut later_run = open_backup.await.unwrap();
    store_objects();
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
