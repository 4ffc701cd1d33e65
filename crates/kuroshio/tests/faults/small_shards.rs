//! A shard on small disks is divided and removed again, and a repair without space is reported.

use kuroshio_catalog::{ShardState, Topology};
use kuroshio_client::{BundleBuilder, Database, ReadRequest, key};
use serde_json::json;

use crate::common::{TestCluster, expect_commit, wait_until};
use crate::full_disks::{mount_disk, write_bundles};

const FLAGS: [&str; 3] = [
    "--regions=1",
    "--set=memory_mib = 512",
    "--set=placement = { interval_ms = 200, repair_delay_ms = 2000, balance_delay_ms = 300, large_database_mib = 1000000 }",
];
/// Four databases of this many bundles exceed an eighth of a disk of 768 MiB.
const BUNDLE_COUNT: u32 = 26;

async fn count_shards(cluster: &TestCluster, state: ShardState) -> usize {
    let (_, topology) = cluster.send_request(&cluster.file.nodes[0].name, "GET", "/v1/cluster", None).await;
    let topology: Topology = serde_json::from_value(topology).unwrap_or_default();
    topology.shards.values().filter(|shard| shard.state == state).count()
}

async fn has_row(database: &Database, bundle_index: u32) -> bool {
    let request = ReadRequest { keys: vec![key!["blob", bundle_index, 0u32]], ..ReadRequest::default() };
    database.read(request).await.unwrap().entries[0].is_some()
}

#[tokio::test]
async fn shard_above_an_eighth_of_the_disk_is_divided_and_the_surplus_is_removed() {
    let mut cluster = TestCluster::start(&FLAGS).await;
    let (region, node) = (cluster.file.regions[0].clone(), cluster.file.nodes[2].name.clone());
    let _disk = mount_disk(&mut cluster, &node).await;
    let (client, mut databases) = (cluster.connect_bulk_client(&region).await, Vec::new());
    for name in (0..12).map(|index| format!("game-{index}")) {
        let settings = json!({"home_region": region, "max_feed_bytes": 1 << 20});
        assert_eq!(
            cluster.send_request(&node, "PUT", &format!("/v1/databases/{name}"), Some(settings)).await.0,
            201
        );
        databases.push(client.get_database(&name));
    }
    futures::future::join_all(databases.iter().map(|database| write_bundles(database, 0..BUNDLE_COUNT)))
        .await;
    wait_until("a shard is founded", async || count_shards(&cluster, ShardState::Stable).await > 4).await;

    for database in &databases {
        assert!(has_row(database, BUNDLE_COUNT - 1).await);
        for bundle_index in 1..BUNDLE_COUNT {
            let delete_row =
                |bundle: BundleBuilder, index: u32| bundle.delete_key(key!["blob", bundle_index, index]);
            expect_commit(database.commit((0..16).fold(BundleBuilder::new(), delete_row)).await);
        }
    }
    wait_until("only the catalog and three shards remain", async || {
        count_shards(&cluster, ShardState::Removed).await > 0
            && cluster.read_status(&node).await.replicas.len() == 4
    })
    .await;
    for database in &databases {
        assert_eq!((has_row(database, 0).await, has_row(database, 1).await), (true, false));
    }
}

#[tokio::test]
async fn repair_without_space_is_reported_and_starts_once_the_space_returns() {
    let mut cluster = TestCluster::start(&[&FLAGS[..], &["--nodes-per-region=4"]].concat()).await;
    let [lost_node, node, _, receiver] = [0, 1, 2, 3].map(|index| cluster.file.nodes[index].name.clone());
    let disk = mount_disk(&mut cluster, &receiver).await;
    disk.write_foreign_file(60);
    cluster.wait_until_ready().await;
    cluster.kill_node(&lost_node).await;
    let has_obstacle = async || {
        let (_, status) = cluster.send_request(&node, "GET", "/v1/cluster/status", None).await;
        status["problems"]
            .to_string()
            .contains("cannot proceed: no eligible node has the disk space; at least")
    };
    wait_until("the status names the missing bytes", &has_obstacle).await;
    let survivors = cluster.file.nodes[1..].iter().map(|node| cluster.fetch_samples(&node.name));
    let samples = futures::future::join_all(survivors).await.concat();
    let gauges =
        samples.lines().filter(|line| line.starts_with("kuroshio_placement_obstacles{task=\"repair\"}"));
    assert!(gauges.clone().any(|line| !line.ends_with(" 0.0")), "{:?}", Vec::from_iter(gauges));

    disk.remove_foreign_file();
    wait_until("every shard has three voters", async || {
        let replicas = cluster.read_status(&receiver).await.replicas;
        replicas.len() == 5
            && replicas.iter().all(|replica| replica.voters.len() == 3)
            && !has_obstacle().await
    })
    .await;
}

#[tokio::test]
async fn requested_move_without_space_is_reported() {
    let mut cluster = TestCluster::start(&["--regions=2", "--rtt-ms=10", FLAGS[1]]).await;
    let [home, target] = [0, 1].map(|index| cluster.file.regions[index].clone());
    let [node, full_node] = [0, 5].map(|index| cluster.file.nodes[index].name.clone());
    write_bundles(&cluster.create_database("game", &home).await, 0..20).await;
    let disk = mount_disk(&mut cluster, &full_node).await;
    disk.write_foreign_file(150);
    wait_until("the node has measured its disk", async || {
        cluster.read_status(&full_node).await.disk.free_bytes < 200 << 20
    })
    .await;
    let body = json!({"home_region": target});
    assert_eq!(cluster.send_request(&node, "POST", "/v1/databases/game/move", Some(body)).await.0, 202);
    wait_until("the status names the move", async || {
        let notices =
            cluster.send_request(&node, "GET", "/v1/cluster/status", None).await.1["notices"].to_string();
        notices.contains(r#"the move of database \"game\" cannot proceed"#)
            && notices.contains("MiB) are missing")
    })
    .await;
}
