//! The restart rule: a node that returns with an old, empty or corrupt disk can make no commit disappear.

use std::path::Path;
use std::time::Duration;

use kuroshio_proto::{Consistency, ShardId};
use kuroshio_verify::{copy_directory, flip_bit, list_files, reset_directory};
use rustix::process::Signal;
use serde_json::json;

use crate::absent_nodes::{load_proof_key, send_override};
use crate::common::{TestCluster, wait_until};
use crate::ledger::Ledger;

/// Several election timeouts, after which a shard that could wrongly elect a leader has one.
const OUTAGE_DURATION: Duration = Duration::from_secs(3);

/// Asserts that no strong read succeeds through `names`, and that none of them is ready.
pub async fn assert_unavailable(cluster: &TestCluster, ledger: &Ledger, names: [&str; 2]) {
    for name in names {
        cluster.read_status(name).await;
        let client = cluster.connect_gateway(name, OUTAGE_DURATION).await;
        let result = ledger.read_total(&client, Consistency::Strong).await;
        assert!(result.is_err(), "{name} answered a strong read with {result:?}");
    }
    assert!(!cluster.is_node_ready(names[0]).await, "{} is ready", names[0]);
}

/// Commits on the leader and one follower only, lets `damage_disk` change that follower's directory, given an
/// earlier copy, and pauses the leader. The two followers then form a majority that lacks the commits.
async fn restart_follower_without_its_commits(damage_disk: impl FnOnce(&Path, &Path)) {
    let mut cluster = TestCluster::start(&["--regions=1"]).await;
    let ledger = Ledger::create(&cluster).await;
    ledger.commit_additions(100).await;
    let [_, damaged, _] = cluster.list_roles().await;
    let image_directory = cluster.directory.path().join("image");
    cluster.kill_node(&damaged).await;
    copy_directory(cluster.get_data_directory(&damaged), &image_directory).unwrap();
    cluster.restart_node(&damaged);
    cluster.wait_until_ready().await;

    let others: Vec<_> = cluster.list_roles().await.into_iter().filter(|name| *name != damaged).collect();
    let (complete, lagging) = (&others[0], &others[1]);
    cluster.block_peer(complete, lagging).await;
    cluster.block_peer(&damaged, lagging).await;
    let client = cluster.connect_gateway(complete, crate::common::WAIT_TIMEOUT).await;
    for _ in 0..20 {
        ledger.commit_operation(&client, ledger.build_addition()).await;
    }
    cluster.signal_node(complete, Signal::STOP);
    cluster.kill_node(&damaged).await;
    damage_disk(cluster.get_data_directory(&damaged), &image_directory);
    cluster.restart_node(&damaged);
    assert_unavailable(&cluster, &ledger, [&damaged, lagging]).await;

    cluster.signal_node(complete, Signal::CONT);
    cluster.inject_faults(complete, Default::default()).await;
    cluster.wait_until_ready().await;
    // The two others now hold the only copies.
    cluster.kill_node(complete).await;
    ledger.commit_additions(100).await;
    ledger.check_ledger().await;
}

/// Flips a bit near the start of each file whose path under `data_directory` starts with `prefix`.
fn corrupt_files(data_directory: &Path, prefix: &str) {
    let mut files = list_files(data_directory).unwrap();
    files
        .retain(|(path, _)| path.strip_prefix(data_directory).unwrap().to_str().unwrap().starts_with(prefix));
    assert!(!files.is_empty(), "no file starts with {prefix}");
    for (path, size_bytes) in files {
        flip_bit(&path, (size_bytes / 2).min(200) * 8).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_disk_forms_no_quorum_without_the_newest_commit() {
    restart_follower_without_its_commits(|directory, image| copy_directory(image, directory).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_disk_forms_no_quorum_without_the_newest_commit() {
    restart_follower_without_its_commits(|directory, _| reset_directory(directory).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_disk_forms_no_quorum_without_the_newest_commit() {
    restart_follower_without_its_commits(|directory, _| corrupt_files(directory, "log/")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_repairs_each_type_of_corrupt_file() {
    let mut cluster = TestCluster::start(&["--regions=1"]).await;
    let ledger = Ledger::create(&cluster).await;
    let load = ledger.start_load(1000.0);
    for prefix in ["log/", "store/MANIFEST", "store/CURRENT", "catalog", "identity.json"] {
        ledger.wait_for_commits(100).await;
        let [leader, ..] = cluster.list_roles().await;
        cluster.kill_node(&leader).await;
        corrupt_files(cluster.get_data_directory(&leader), prefix);
        cluster.restart_node(&leader);
        cluster.wait_until_ready().await;
    }
    load.finish_load().await;
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn whole_cluster_recovers_from_sigkill_under_load() {
    let mut cluster = TestCluster::start(&["--regions=1", "--fsync-delay-ms=8"]).await;
    let ledger = Ledger::create(&cluster).await;
    let _observers = ledger.start_observers(cluster.connect_each_gateway().await);
    let (load, names) = (ledger.start_load(5000.0), cluster.list_node_names());
    for _ in 0..3 {
        ledger.wait_for_commits(3000).await;
        futures::future::join_all(names.iter().map(|name| cluster.kill_node(name))).await;
        names.iter().for_each(|name| cluster.restart_node(name));
        cluster.wait_until_ready().await;
        ledger.commit_additions(1).await;
    }
    load.finish_load().await;
    let summary = ledger.check_ledger().await;
    assert!(summary.term_change_count >= 3, "{summary:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn restart_at_the_time_of_a_death_stops_until_the_operator_overrides() {
    override_after_restart_and_death(false).await;
    override_after_restart_and_death(true).await;
}

/// With `has_lease`, the catalog spans two regions, keeps its quorum and grants a token lease, and the override has no proof.
async fn override_after_restart_and_death(has_lease: bool) {
    let mut cluster = TestCluster::start(&[if has_lease { "--regions=2" } else { "--regions=1" }]).await;
    let ledger = Ledger::create(&cluster).await;
    let [survivor, restarted, dead] = cluster.list_roles().await;
    ledger.commit_additions(100).await;
    tokio::join!(cluster.kill_node(&dead), cluster.kill_node(&restarted));
    cluster.restart_node(&restarted);
    assert_unavailable(&cluster, &ledger, [&restarted, &survivor]).await;
    wait_until("every replica waits for the dead node only", async || {
        let mut replicas = cluster.read_status(&restarted).await.replicas;
        replicas.retain(|replica| !has_lease || replica.shard != ShardId::CATALOG.to_string());
        (!replicas.is_empty() && replicas.iter().all(|replica| replica.waiting_for == [dead.as_str()]))
            .then_some(())
    })
    .await;
    let response =
        cluster.http.get(format!("{}/readyz", cluster.get_node(&restarted).url)).send().await.unwrap();
    assert_eq!(response.status(), 503);
    assert!(response.text().await.unwrap().contains(&format!("waits for {dead}")));

    let body = json!({"absent_nodes": [dead]});
    let key = load_proof_key(&cluster, &restarted);
    let compute_proof = |nonce: &str, body: &[u8]| (!has_lease).then(|| key.compute_proof(nonce, body));
    // The catalog may still be electing a leader.
    let status_code = wait_until("the node decides on the override", async || {
        let status_code = send_override(&cluster, &restarted, &body, compute_proof).await;
        (!has_lease || status_code != 503).then_some(status_code)
    })
    .await;
    assert_eq!(status_code, 200);
    ledger.commit_additions(100).await;
    cluster.restart_node(&dead);
    cluster.wait_until_ready().await;
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_is_ready_only_after_it_has_caught_up() {
    let mut cluster = TestCluster::start(&["--regions=1"]).await;
    let ledger = Ledger::create(&cluster).await;
    let [leader, other, restarted] = cluster.list_roles().await;
    cluster.kill_node(&restarted).await;
    ledger.commit_additions(20_000).await;
    let leader_replicas = cluster.read_status(&leader).await.replicas;
    cluster.block_peer(&other, &restarted).await;
    cluster.block_peer(&leader, &restarted).await;
    cluster.restart_node(&restarted);
    cluster.read_status(&restarted).await;
    tokio::time::sleep(OUTAGE_DURATION).await;
    assert!(!cluster.is_node_ready(&restarted).await);

    for name in [&leader, &other] {
        cluster.inject_faults(name, Default::default()).await;
    }
    cluster.wait_until_ready().await;
    let replicas = cluster.read_status(&restarted).await.replicas;
    assert_eq!(replicas.len(), leader_replicas.len());
    for (replica, earlier) in replicas.iter().zip(&leader_replicas) {
        assert!(replica.applied_index >= earlier.commit_index, "{replica:?} is ready but behind {earlier:?}");
    }
    ledger.check_ledger().await;
}
