//! Backlogs that are no overload refuse nothing. The clients have the default settings, except for a `total_timeout` that suits
//! a loaded machine.

use std::time::Duration;

use futures::future::join_all;
use kuroshio_client::{BundleBuilder, Client, ClientConfig, Database, key};
use kuroshio_node::Faults;
use rustix::process::Signal;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use crate::common::{TestCluster, WAIT_TIMEOUT, expect_commit};

const DATABASE_NAME: &str = "game";
const OUTAGE_DURATION: Duration = Duration::from_secs(3);

async fn open_database(cluster: &TestCluster, region: &str) -> Database {
    let config = ClientConfig { total_timeout: WAIT_TIMEOUT, ..cluster.file.build_client_config(region) };
    Client::connect(config).await.unwrap().get_database(DATABASE_NAME)
}

async fn commit_increment(database: Database) {
    expect_commit(database.commit(BundleBuilder::new().add_to_counter(key!["total"], 1)).await);
}

async fn assert_total(database: &Database, expected_total: usize) {
    let entry = database.get_entry(key!["total"]).await.unwrap().unwrap();
    assert_eq!(entry.value, (expected_total as i64).into());
}

#[tokio::test]
async fn burst_of_100000_commits_completes_whole() {
    const COMMIT_COUNT: usize = 100_000;
    let cluster = TestCluster::start(&["--regions=2", "--rtt-ms=100", "--fsync-delay-ms=8"]).await;
    cluster.create_database(DATABASE_NAME, &cluster.file.regions[0]).await;
    for (index, region) in cluster.file.regions.iter().enumerate() {
        let database = open_database(&cluster, region).await;
        join_all((0..COMMIT_COUNT).map(|_| commit_increment(database.clone()))).await;
        assert_total(&database, (index + 1) * COMMIT_COUNT).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pause_link_outage_and_failover_refuse_no_commit_of_a_fixed_rate() {
    let cluster = TestCluster::start(&["--regions=2", "--rtt-ms=100", "--fsync-delay-ms=8"]).await;
    let regions = &cluster.file.regions;
    cluster.create_database(DATABASE_NAME, &regions[0]).await;
    let databases = join_all(regions.iter().map(|region| open_database(&cluster, region))).await;
    let names = cluster.list_node_names();
    let (home_names, remote_names) = names.split_at(3);

    let inject_faults = async {
        sleep(OUTAGE_DURATION / 3).await;
        for signal in [Signal::STOP, Signal::CONT] {
            home_names.iter().for_each(|name| cluster.signal_node(name, signal));
            sleep(OUTAGE_DURATION).await;
        }
        for is_blocked in [true, false] {
            for (senders, receivers) in [(home_names, remote_names), (remote_names, home_names)] {
                for sender in senders {
                    let blocked_peers = if is_blocked { receivers.to_vec() } else { Vec::new() };
                    cluster.inject_faults(sender, Faults { blocked_peers, ..Faults::default() }).await;
                }
            }
            sleep(OUTAGE_DURATION).await;
        }
        cluster.kill_node(&cluster.find_leader(DATABASE_NAME).await).await;
        sleep(OUTAGE_DURATION).await;
    };
    let (mut commits, mut ticks) = (JoinSet::new(), interval(Duration::from_millis(1)));
    let generate_load = async {
        loop {
            ticks.tick().await;
            databases.iter().for_each(|database| drop(commits.spawn(commit_increment(database.clone()))));
        }
    };
    tokio::select! {
        () = inject_faults => {}
        () = generate_load => {}
    }
    assert_total(&databases[0], commits.join_all().await.len()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn burst_of_large_http_commits_in_a_pause_is_not_overloaded() {
    let cluster = TestCluster::start(&["--regions=1", "--set=memory_mib=512"]).await;
    let names = cluster.list_node_names();
    cluster.create_database("game", &cluster.file.regions[0]).await;
    let stall_disks = async |fsync_stall_ms| {
        let faults = Faults { fsync_stall_ms, ..Faults::default() };
        join_all(names.iter().map(|name| cluster.inject_faults(name, faults.clone()))).await;
    };
    let mutations =
        json!(vec![json!({"op": "set", "key": ["a"], "value": {"string": "x".repeat(60_000)}}); 15])
            .to_string();
    let send_commit = async |index| {
        let request = cluster.http.post(format!("{}/v1/databases/game/commit", cluster.file.nodes[0].url));
        let body = format!(r#"{{"request_id": "{index}", "mutations": {mutations}}}"#);
        request.bearer_auth(&cluster.file.admin_token).body(body).send().await.unwrap().status().as_u16()
    };
    stall_disks(1000).await;
    let end_pause = async {
        sleep(Duration::from_secs(1)).await;
        stall_disks(0).await;
    };
    let (statuses, ()) = tokio::join!(join_all((0..40).map(send_commit)), end_pause);
    assert!(statuses.contains(&200) && !statuses.contains(&429), "statuses is {statuses:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn burst_beyond_the_memory_of_a_gateway_in_a_pause_completes_whole() {
    let cluster = TestCluster::start(&["--regions=1", "--set=memory_mib=512"]).await;
    let (names, region) = (cluster.list_node_names(), &cluster.file.regions[0]);
    cluster.create_database(DATABASE_NAME, region).await;
    let mut config = ClientConfig { total_timeout: WAIT_TIMEOUT, ..cluster.file.build_client_config(region) };
    config.gateway_urls.truncate(1);
    let stall_disks = async |fsync_stall_ms| {
        let faults = Faults { fsync_stall_ms, ..Faults::default() };
        join_all(names.iter().map(|name| cluster.inject_faults(name, faults.clone()))).await;
    };
    for (commit_count, value_count, value_bytes) in [(100, 15, 60_000), (5000, 1, 15_000), (50_000, 1, 800)] {
        // One client, or those whose windows an earlier burst has shrunk, would keep the burst behind them.
        let clients = join_all((0..50).map(async |_| Client::connect(config.clone()).await.unwrap())).await;
        let count_refusals = || clients.iter().map(|client| client.get_metrics().refusal_count).sum::<u64>();
        let send_commit = async |index: usize| {
            let database = clients[index % clients.len()].get_database(DATABASE_NAME);
            let add_value =
                |bundle: BundleBuilder, index| bundle.set_value(key![index], vec![7_u8; value_bytes]);
            expect_commit(database.commit((0..value_count).fold(BundleBuilder::new(), add_value)).await);
        };
        stall_disks(2000).await;
        let end_pause = async {
            sleep(Duration::from_secs(2)).await;
            stall_disks(0).await;
        };
        tokio::join!(join_all((0..commit_count).map(send_commit)), end_pause);
        assert!(count_refusals() > 0, "{commit_count} commits fit the memory");
    }
}
