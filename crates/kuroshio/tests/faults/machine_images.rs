//! Restarted voters that may run on an image of their whole machine, with its watermarks.

use std::sync::Arc;

use kuroshio_verify::{copy_directory, reset_directory};

use crate::common::{TestCluster, assert_failure, run_program, wait_until};
use crate::ledger::Ledger;
use crate::restart::assert_unavailable;
use crate::second_failure::wait_for_removal;

/// Returns a cluster whose ledger has two voters, those voters and the removed node.
async fn start_with_two_voters(flags: &[&str]) -> (TestCluster, Arc<Ledger>, [String; 3]) {
    let cluster = TestCluster::start(flags).await;
    let ledger = Ledger::create(&cluster).await;
    ledger.commit_additions(100).await;
    let names = cluster.list_roles().await;
    cluster.kill_node(&names[2]).await;
    wait_for_removal(&cluster, &names[2]).await;
    (cluster, ledger, names)
}

#[tokio::test(flavor = "multi_thread")]
async fn override_refuses_a_machine_image_whose_age_another_region_knows() {
    let (mut cluster, ledger, [absent, survivor, removed]) =
        start_with_two_voters(&["--regions=2", "--rtt-ms=20"]).await;
    let machine_directory = cluster.get_data_directory(&survivor).parent().unwrap().to_owned();
    let image_directory = cluster.directory.path().join("image");
    tokio::join!(cluster.kill_node(&absent), cluster.kill_node(&survivor));
    copy_directory(&machine_directory, &image_directory).unwrap();
    [&absent, &survivor].into_iter().for_each(|name| cluster.restart_node(name));
    wait_for_removal(&cluster, &removed).await;
    ledger.commit_additions(100).await;
    tokio::join!(cluster.kill_node(&absent), cluster.kill_node(&survivor));
    copy_directory(&image_directory, &machine_directory).unwrap();
    for name in [&survivor, &removed] {
        cluster.restart_node(name);
        cluster.read_status(name).await;
    }

    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let output =
        run_program(&["force-recovery", &cluster_flag, "--absent", &absent, "--confirm-current-disks"]);
    assert_failure(&output, "lack acknowledged commits");
    cluster.restart_node(&absent);
    cluster.wait_until_ready().await;
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_survivor_beside_a_new_machine_waits_for_the_operator() {
    let (mut cluster, ledger, [replaced, survivor, removed]) = start_with_two_voters(&["--regions=1"]).await;
    tokio::join!(cluster.kill_node(&replaced), cluster.kill_node(&survivor));
    reset_directory(cluster.get_data_directory(&replaced)).unwrap();
    std::fs::remove_dir_all(cluster.get_log_path(&replaced).with_file_name("watermarks")).unwrap();
    [&replaced, &survivor].into_iter().for_each(|name| cluster.restart_node(name));
    assert_unavailable(&cluster, &ledger, [&survivor, &replaced]).await;
    wait_until("the status names the command", async || {
        let problems = cluster.read_status(&survivor).await.problems;
        problems.iter().any(|problem| problem.contains("force-recovery --confirm-current-disks"))
    })
    .await;

    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let output = run_program(&["force-recovery", &cluster_flag, "--confirm-current-disks"]);
    let expected_text = format!("Risk: nothing proves that the disks of {survivor} are current");
    assert!(
        output.status.success() && String::from_utf8_lossy(&output.stdout).contains(&expected_text),
        "{output:?}"
    );
    ledger.commit_additions(100).await;
    cluster.restart_node(&removed);
    cluster.wait_until_ready().await;
    ledger.check_ledger().await;
}
