//! A second failure beside a dead node, after which each of its shards has two voters.

use std::path::Path;
use std::sync::Arc;

use kuroshio_client::Survive;
use kuroshio_verify::{copy_directory, reset_directory};
use rustix::process::Signal;

use crate::common::{TestCluster, assert_failure, run_program, wait_until};
use crate::ledger::Ledger;

/// Starts three nodes, in one region or in one each, and commits to a ledger.
pub async fn start_cluster(survive: Survive) -> (TestCluster, Arc<Ledger>) {
    let flags = match survive {
        Survive::Zone => ["--regions=1", "--nodes-per-region=3"],
        Survive::Region => ["--regions=3", "--nodes-per-region=1"],
    };
    let cluster = TestCluster::start(&flags).await;
    let ledger = Ledger::create_with_survival(&cluster, survive).await;
    ledger.commit_additions(100).await;
    (cluster, ledger)
}

pub async fn wait_for_removal(cluster: &TestCluster, dead: &str) {
    for name in cluster.list_node_names().iter().filter(|name| *name != dead) {
        wait_until(&format!("{name} knows that {dead} is no voter"), async || {
            let replicas = cluster.read_status(name).await.replicas;
            replicas
                .iter()
                .all(|replica| replica.is_ready && replica.voters.iter().all(|voter| voter != dead))
        })
        .await;
        // The status shows a membership before its commit is known.
        for earlier in cluster.read_status(name).await.replicas {
            wait_until(
                &format!("{name} knows that shard {} has committed the removal", earlier.shard),
                async || {
                    let replicas = cluster.read_status(name).await.replicas;
                    replicas.iter().any(|later| {
                        later.shard == earlier.shard && later.commit_index >= earlier.last_entry.1
                    })
                },
            )
            .await;
        }
    }
    // The next fault follows this long after the commit.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
}

/// Checks that the ledger and the catalog commit without `dead`, and that the cluster is ready once it returns.
async fn check_service(mut cluster: TestCluster, ledger: Arc<Ledger>, dead: &str) {
    ledger.commit_additions(100).await;
    cluster.create_database("later", &cluster.file.regions[0]).await;
    cluster.restart_node(dead);
    cluster.wait_until_ready().await;
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_voter_restarts_beside_a_dead_or_silent_leader() {
    for signal in [Signal::KILL, Signal::STOP] {
        let (mut cluster, ledger) = start_cluster(Survive::Zone).await;
        let [dead, others @ ..] = cluster.list_roles().await;
        cluster.signal_node(&dead, signal);
        wait_for_removal(&cluster, &dead).await;
        if signal == Signal::STOP {
            cluster.kill_node(&dead).await;
        }
        for name in others {
            cluster.kill_node(&name).await;
            cluster.restart_node(&name);
            ledger.commit_additions(100).await;
        }
        check_service(cluster, ledger, &dead).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn graceful_restart_immediately_after_a_death_needs_no_operator() {
    for (survive, restarted_index) in [(Survive::Zone, 0), (Survive::Region, 0), (Survive::Region, 1)] {
        let (mut cluster, ledger) = start_cluster(survive).await;
        let names = cluster.list_node_names();
        cluster.kill_node(&names[2]).await;
        cluster.stop_node(&names[restarted_index], Signal::TERM).await;
        cluster.restart_node(&names[restarted_index]);
        check_service(cluster, ledger, &names[2]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn graceful_restart_without_the_home_region_needs_no_operator() {
    let (mut cluster, ledger) = start_cluster(Survive::Region).await;
    let names = cluster.list_node_names();
    cluster.kill_node(&names[0]).await;
    cluster.stop_node(&names[1], Signal::TERM).await;
    cluster.restart_node(&names[1]);
    let client = cluster.connect_client(&cluster.file.regions[2]).await;
    ledger.commit_operation(&client, ledger.build_addition()).await;
    cluster.restart_node(&names[0]);
    cluster.wait_until_ready().await;
    ledger.check_ledger().await;
}

/// Lets `damage_disk` change the directory of one of two voters, given a copy from before the third died.
async fn damage_one_of_two_voters(damage_disk: impl FnOnce(&Path, &Path)) {
    let (mut cluster, ledger) = start_cluster(Survive::Zone).await;
    let [_, damaged, dead] = cluster.list_roles().await;
    let image_directory = cluster.directory.path().join("image");
    cluster.kill_node(&damaged).await;
    copy_directory(cluster.get_data_directory(&damaged), &image_directory).unwrap();
    cluster.restart_node(&damaged);
    cluster.wait_until_ready().await;

    cluster.kill_node(&dead).await;
    wait_for_removal(&cluster, &dead).await;
    ledger.commit_additions(100).await;
    cluster.kill_node(&damaged).await;
    damage_disk(cluster.get_data_directory(&damaged), &image_directory);
    cluster.restart_node(&damaged);
    check_service(cluster, ledger, &dead).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_two_voters_returns_with_an_empty_or_old_disk() {
    damage_one_of_two_voters(|directory, _| reset_directory(directory).unwrap()).await;
    damage_one_of_two_voters(|directory, image| copy_directory(image, directory).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_continues_with_one_survivor_of_two() {
    let (mut cluster, ledger) = start_cluster(Survive::Zone).await;
    let [absent, survivor, removed] = cluster.list_roles().await;
    cluster.kill_node(&removed).await;
    wait_for_removal(&cluster, &removed).await;
    ledger.commit_additions(100).await;
    cluster.kill_node(&absent).await;
    cluster.restart_node(&removed);
    wait_until("every replica of the survivor waits for the other voter", async || {
        let replicas = cluster.read_status(&survivor).await.replicas;
        replicas.iter().all(|replica| replica.waiting_for == [absent.as_str()])
    })
    .await;
    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let output =
        run_program(&["force-recovery", &cluster_flag, "--absent", &absent, "--confirm-current-disks"]);
    assert!(output.status.success(), "{output:?}");
    wait_until("the removed node is a voter again", async || cluster.is_node_ready(&removed).await).await;
    check_service(cluster, ledger, &absent).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn override_fails_for_one_voter_of_three_until_the_operator_accepts_data_loss() {
    let (mut cluster, ledger) = start_cluster(Survive::Zone).await;
    let [survivor, absent, replaced] = cluster.list_roles().await;
    futures::future::join_all([&absent, &replaced].map(|name| cluster.kill_node(name))).await;
    wait_until("no replica of the survivor has a leader", async || {
        cluster.read_status(&survivor).await.replicas.iter().all(|replica| replica.leader.is_none())
    })
    .await;
    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let absent_flag = format!("--absent={absent},{replaced}");
    let run_override = |flag| run_program(&["force-recovery", &cluster_flag, &absent_flag, flag]);
    assert_failure(&run_override("--confirm-current-disks"), "still have no leader");

    ledger.database.lock_history().record_accepted_loss();
    let output = run_override("--accept-data-loss");
    assert!(output.status.success(), "{output:?}");
    reset_directory(cluster.get_data_directory(&replaced)).unwrap();
    cluster.restart_node(&replaced);
    wait_until("the replaced node is a voter again", async || cluster.is_node_ready(&replaced).await).await;
    check_service(cluster, ledger, &absent).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn override_immediately_after_the_second_death_resumes_every_shard() {
    let (cluster, _) = start_cluster(Survive::Zone).await;
    let [survivor, absent, removed] = cluster.list_roles().await;
    cluster.kill_node(&removed).await;
    wait_for_removal(&cluster, &removed).await;
    cluster.kill_node(&absent).await;
    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let output =
        run_program(&["force-recovery", &cluster_flag, "--absent", &absent, "--confirm-current-disks"]);
    assert!(output.status.success(), "{output:?}");
    let replicas = cluster.read_status(&survivor).await.replicas;
    let is_resumed =
        replicas.iter().all(|replica| replica.role == "leader" && replica.voters == [survivor.as_str()]);
    assert!(replicas.len() > 1 && is_resumed, "{replicas:?}");
}
