//! Leaders whose node is slow, busy or paused.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kuroshio_client::{BundleBuilder, KeyRange, key};
use kuroshio_node::Faults;
use rustix::process::Signal;

use crate::affinity::pin_thread;
use crate::common::{TestCluster, expect_commit, run_program, wait_until};
use crate::ledger::{DATABASE_NAME, Ledger};

/// Waits until `kuroshio status` has printed `cause` for the node `name`, and that node has transferred its database.
async fn wait_for_departure(cluster: &TestCluster, name: &str, cause: &str) {
    let expected = format!("{name}: its {cause} is slow");
    wait_until(&expected, async || {
        let path = cluster.get_cluster_path();
        let output = tokio::task::spawn_blocking(move || {
            run_program(&["status", "--cluster", path.to_str().unwrap()])
        });
        String::from_utf8_lossy(&output.await.unwrap().stdout).contains(&expected)
    })
    .await;
    wait_until("another node leads", async || cluster.find_leader(DATABASE_NAME).await != name).await;
}

fn count_log_lines(cluster: &TestCluster, text: &str) -> usize {
    let paths = cluster.file.nodes.iter().map(|node| cluster.get_log_path(&node.name));
    paths.map(|path| std::fs::read_to_string(path).unwrap().matches(text).count()).sum()
}

async fn read_penalty_ms(cluster: &TestCluster, name: &str) -> u32 {
    let response = reqwest::get(format!("{}/healthz", cluster.get_node(name).url)).await.unwrap();
    response.headers()["kuroshio-penalty-ms"].to_str().unwrap().parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn leadership_leaves_a_node_with_a_slow_network_or_disk() {
    for (faults, cause) in [
        (Faults { send_delay_ms: 60, ..Faults::default() }, "CPU or network"),
        (Faults { fsync_stall_ms: 200, ..Faults::default() }, "disk"),
    ] {
        let cluster = TestCluster::start(&["--regions=1"]).await;
        let ledger = Ledger::create(&cluster).await;
        let (load, [leader, ..]) = (ledger.start_load(200.0), cluster.list_roles().await);
        cluster.inject_faults(&leader, faults.clone()).await;
        wait_for_departure(&cluster, &leader, cause).await;
        if faults.send_delay_ms > 0 {
            assert!(read_penalty_ms(&cluster, &leader).await >= 100);
            assert_eq!(cluster.read_metric(&leader, "kuroshio_node_is_slow").await, 1.0);
        }
        cluster.inject_faults(&leader, Faults::default()).await;
        wait_until("the penalty ends", async || read_penalty_ms(&cluster, &leader).await < 100).await;
        load.finish_load().await;
        ledger.check_ledger().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn leadership_leaves_a_node_that_runs_half_of_the_time() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    let ledger = Ledger::create(&cluster).await;
    let (load, [leader, ..]) = (ledger.start_load(200.0), cluster.list_roles().await);
    let pauses = async {
        for signal in [Signal::STOP, Signal::CONT].into_iter().cycle() {
            cluster.signal_node(&leader, signal);
            tokio::time::sleep(Duration::from_millis(80)).await;
        }
    };
    tokio::select! {
        () = pauses => unreachable!("the cycle is endless"),
        () = wait_for_departure(&cluster, &leader, "CPU or network") => cluster.signal_node(&leader, Signal::CONT),
    }
    load.finish_load().await;
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_wait_for_a_leader_that_computes_and_not_for_one_that_is_paused() {
    let cluster = TestCluster::start(&["--regions=1", "--set=worker_thread_count = 1"]).await;
    let ledger = Ledger::create(&cluster).await;
    let load = ledger.start_load(200.0);
    // Without probes, every attempt ends with an election. A starved host can cause one in some.
    wait_until("a turn of 1.5 s leaves the term unchanged", async || {
        let term = ledger.commit_additions(1).await[0].versionstamp.term;
        let leader = cluster.find_leader(DATABASE_NAME).await;
        cluster.inject_faults(&leader, Faults { busy_turn_ms: 1_500, ..Faults::default() }).await;
        tokio::time::sleep(Duration::from_millis(1_500)).await;
        ledger.commit_additions(1).await[0].versionstamp.term == term
    })
    .await;
    let leader = cluster.find_leader(DATABASE_NAME).await;
    let count_timeouts = || count_log_lines(&cluster, "a liveness probe timed out");
    let initial_count = count_timeouts();
    cluster.signal_node(&leader, Signal::STOP);
    wait_until("a probe times out", async || count_timeouts() > initial_count).await;
    ledger.wait_for_commits(100).await;
    cluster.signal_node(&leader, Signal::CONT);
    load.finish_load().await;
    ledger.check_ledger().await;
}

/// Returns the elections minus the transfers of each shard. A transfer is logged before its election.
fn count_elections(cluster: &TestCluster) -> BTreeMap<String, i64> {
    let mut counts = BTreeMap::new();
    for node in &cluster.file.nodes {
        for line in std::fs::read_to_string(cluster.get_log_path(&node.name)).unwrap().lines() {
            let change = i64::from(line.contains("became the leader"))
                - i64::from(line.contains("transferring the leadership"));
            if change != 0 {
                let shard = line.split(' ').find_map(|field| field.strip_prefix("shard=")).unwrap();
                *counts.entry(shard.to_owned()).or_default() += change;
            }
        }
    }
    counts
}

/// Each deletion has a new cluster. A single one can miss a regression.
#[tokio::test(flavor = "multi_thread")]
async fn large_deletion_on_an_eighth_of_a_core_causes_no_election() {
    for _ in 0..6 {
        delete_range_on_an_eighth_of_a_core().await;
    }
}

async fn delete_range_on_an_eighth_of_a_core() {
    let cluster = TestCluster::start(&["--regions=1", "--set=worker_thread_count = 1"]).await;
    let database = cluster.create_database("game", &cluster.file.regions[0]).await;
    let commit_bundle = async |bundle: BundleBuilder| expect_commit(database.commit(bundle).await);
    for index in 0..25 {
        let keys = (0..400).map(|number| key!["key", index, format!("{number:01990}")]);
        commit_bundle(keys.fold(BundleBuilder::new(), |bundle, key| {
            bundle.set_value_with_ttl(key, 1, Duration::from_secs(10_000))
        }))
        .await;
    }
    let initial_counts = count_elections(&cluster);
    pin_thread(&cluster.get_node(&cluster.find_leader("game").await).pid.unwrap().to_string());
    let contention = Arc::new(());
    for _ in 0..7 {
        let contention = Arc::downgrade(&contention);
        std::thread::spawn(move || {
            pin_thread(
                std::fs::read_link("/proc/thread-self").unwrap().file_name().unwrap().to_str().unwrap(),
            );
            while contention.strong_count() > 0 {
                std::hint::spin_loop();
            }
        });
    }
    commit_bundle(BundleBuilder::new().delete_range(KeyRange::from_prefix(&key!["key"]))).await;
    commit_bundle(BundleBuilder::new()).await;
    // The node is slow, so it may transfer its leaderships.
    let counts = count_elections(&cluster);
    assert!(
        counts.iter().all(|(shard, count)| *count <= initial_counts[shard]),
        "the elections are {counts:?}, expected {initial_counts:?}"
    );
}
