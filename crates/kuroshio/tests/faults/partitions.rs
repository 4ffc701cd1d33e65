//! A database that outgrows `placement.max_local_database_mib`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join;
use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_client::{
    BundleBuilder, Client, CommitOutcome, Database, DatabaseDescription, Key, KeyRange, MutationResult,
    Value, generate_request_id, key,
};
use kuroshio_proto::limits::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

use crate::common::{TestCluster, expect_commit, wait_until};

const VALUE_BYTES: usize = 32 << 10;
/// 24 MiB.
const ROW_COUNT: i32 = 768;

fn build_value(index: i32) -> Value {
    Value::from(index.to_le_bytes().repeat(VALUE_BYTES / 4))
}

/// Retries through every failure, because a bundle may wait for a failover.
async fn commit_bundle(database: &Database, bundle: BundleBuilder) -> kuroshio_client::Commit {
    let request_id = generate_request_id();
    let attempt_commit = async || match database.commit_with_id(request_id.clone(), bundle.clone()).await {
        CommitOutcome::Unknown { .. } => None,
        outcome => Some(expect_commit(outcome)),
    };
    wait_until("the bundle has an outcome", attempt_commit).await
}

async fn write_rows(database: &Database, indexes: impl Iterator<Item = i32>) {
    let write_row = |index| {
        commit_bundle(database, BundleBuilder::new().set_value(key!["row", index], build_value(index)))
    };
    stream::iter(indexes).map(write_row).buffer_unordered(16).count().await;
}

async fn check_rows(database: &Database, indexes: impl Iterator<Item = i32>) {
    let entries = database.list_entries(KeyRange::from_prefix(&key!["row"]), false);
    let rows: BTreeMap<Key, Value> =
        entries.map_ok(|entry| (entry.key, entry.value)).try_collect().await.unwrap();
    let expected = BTreeMap::from_iter(indexes.map(|index| (key!["row", index], build_value(index))));
    assert!(
        rows == expected,
        "the database has {} rows, expected {} with other values",
        rows.len(),
        expected.len()
    );
}

/// Waits until the database has `partition_count` or more partitions, and its owner less than one full buffer.
async fn wait_for_partitions(
    client: &Client,
    partition_count: u64,
    max_buffer_bytes: u64,
) -> DatabaseDescription {
    wait_until("the partitions have the rows", async || {
        client.describe_database("large").await.ok().filter(|description| {
            description.partition_count >= Some(partition_count)
                && description.buffer_bytes.is_some_and(|size_bytes| size_bytes <= max_buffer_bytes)
        })
    })
    .await
}

async fn sum_metric(cluster: &TestCluster, name: &str) -> f64 {
    let names = cluster.list_node_names();
    futures::future::join_all(names.iter().map(|node| cluster.read_metric(node, name))).await.iter().sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn database_converts_splits_and_survives_the_loss_of_nodes() {
    let flags = ["--regions=1", "--set=placement.max_local_database_mib = 16"];
    let mut cluster = TestCluster::start(&flags).await;
    let region = cluster.file.regions[0].clone();
    let (database, client) =
        (cluster.create_database("large", &region).await, cluster.connect_client(&region).await);
    write_rows(&database, (0..ROW_COUNT / 2).map(|index| 4 * index)).await;
    assert_eq!(client.describe_database("large").await.unwrap().partition_count, Some(0));
    write_rows(&database, (ROW_COUNT / 2..ROW_COUNT).map(|index| 4 * index)).await;
    wait_for_partitions(&client, 2, 4 << 20).await;
    check_rows(&database, (0..ROW_COUNT).map(|index| 4 * index)).await;

    // Rows between the existing ones make the splits copy. Each failure interrupts that load.
    let is_stopped = AtomicBool::new(false);
    let count_increments = async {
        let mut count = 0;
        while !is_stopped.load(Ordering::Relaxed) {
            count += 1;
            let bundle = BundleBuilder::new()
                .check_equals(key!["row", 4 * (count % ROW_COUNT)], build_value(4 * (count % ROW_COUNT)))
                .add_to_counter(key!["count"], 1);
            assert_eq!(
                commit_bundle(&database, bundle).await.results,
                [MutationResult::Value(Value::Int(count.into()))]
            );
        }
    };
    let run_failures = async {
        // Every node has a replica of each partition. The last failure is that of the owner's leader.
        let mut killed_nodes = Vec::new();
        for offset in 1..=3 {
            let owner_leader = cluster.find_leader("large").await;
            let is_spared = |node: &String| *node == owner_leader || killed_nodes.contains(node);
            let other_node =
                cluster.list_node_names().into_iter().find(|node| offset < 3 && !is_spared(node));
            let victim = other_node.unwrap_or(owner_leader);
            killed_nodes.push(victim.clone());
            let mut indexes = (0..ROW_COUNT).map(|index| 4 * index + offset);
            write_rows(&database, indexes.by_ref().take(ROW_COUNT as usize / 2)).await;
            join(cluster.kill_node(&victim), write_rows(&database, indexes)).await;
            check_rows(&database, (0..4 * ROW_COUNT).filter(|index| index % 4 <= offset)).await;
            cluster.restart_node(&victim);
            cluster.wait_until_ready().await;
        }
        is_stopped.store(true, Ordering::Relaxed);
    };
    join(count_increments, run_failures).await;
    // The 92 MiB outside the buffer need at least 6 partitions.
    let description = wait_for_partitions(&client, 6, 4 << 20).await;
    assert!(description.size_bytes > Some(4 * ROW_COUNT as u64 * VALUE_BYTES as u64), "{description:?}");
    check_rows(&database, 0..4 * ROW_COUNT).await;
    assert!(sum_metric(&cluster, "kuroshio_partition_fetches_total").await > 0.0);
}

/// The rows and the outcomes of a partition's parent exceed the limits of a client's bundle.
#[tokio::test(flavor = "multi_thread")]
async fn largest_records_return_from_partitions_that_no_client_sees() {
    let cluster = TestCluster::start(&["--regions=1", "--set=placement.max_local_database_mib = 0"]).await;
    let region = &cluster.file.regions[0];
    let (database, client) =
        (cluster.create_database("large", region).await, cluster.connect_client(region).await);
    let keys =
        Vec::from_iter((0..20).map(|index| key![format!("{index:k>width$}", width = MAX_KEY_BYTES - 2)]));
    let value = Value::from(vec![7; MAX_VALUE_BYTES]);
    for key in &keys {
        commit_bundle(&database, BundleBuilder::new().set_value(key.clone(), value.clone())).await;
    }
    let checks = keys.iter().fold(BundleBuilder::new(), |bundle, key| bundle.check_absent(key.clone()));
    let commit_checks = async || database.commit_with_id("checks".parse().unwrap(), checks.clone()).await;
    wait_for_partitions(&client, 20, 0).await;
    let CommitOutcome::NotCommitted(rejection) = commit_checks().await else {
        panic!("the checks must fail")
    };
    wait_for_partitions(&client, 21, 0).await;
    assert!(commit_checks().await == CommitOutcome::NotCommitted(rejection));
    for key in keys {
        assert!(database.get_entry(key).await.unwrap().unwrap().value == value);
    }
    let (records, _) = client.list_databases(None, 1000).await.unwrap();
    assert_eq!(Vec::from_iter(records.into_iter().map(|record| record.name)), ["large"]);
    let size_bytes = client.describe_database("large").await.unwrap().size_bytes.unwrap();
    wait_until("the ranking has only the database, with the size of its partitions", async || {
        let node = &cluster.file.nodes[0].name;
        let ranking = cluster.send_request(node, "GET", "/v1/cluster/databases/status", None).await.1;
        ranking["match_count"] == 1 && ranking["databases"][0]["size_bytes"] == size_bytes
    })
    .await;
}
