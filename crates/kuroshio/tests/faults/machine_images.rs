//! Restarted voters that may run on an image of their whole machine, with its watermarks.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use kuroshio_proto::TERMS_PER_ACCEPTED_LOSS;
use kuroshio_verify::{copy_directory, reset_directory};
use rustix::process::Signal;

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

#[tokio::test(flavor = "multi_thread")]
async fn override_without_the_watermarks_of_the_other_region_needs_an_accepted_loss() {
    let (mut cluster, _, [absent, survivor, removed]) =
        start_with_two_voters(&["--regions=2", "--rtt-ms=20"]).await;
    let mut names = cluster.list_node_names();
    names.retain(|name| *name != removed);
    futures::future::join_all(names.iter().map(|name| cluster.kill_node(name))).await;
    cluster.restart_node(&survivor);
    cluster.read_status(&survivor).await;
    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let output =
        run_program(&["force-recovery", &cluster_flag, "--absent", &absent, "--confirm-current-disks"]);
    assert_failure(&output, "nothing was changed. The other regions that keep the remote watermarks");
}

async fn restart_nodes(cluster: &mut TestCluster, names: &[String], change_machine: impl Fn(&Path, &Path)) {
    futures::future::join_all(names.iter().map(|name| cluster.kill_node(name))).await;
    for name in names {
        let machine_directory = cluster.get_data_directory(name).parent().unwrap();
        change_machine(machine_directory, &cluster.directory.path().join(name));
    }
    names.iter().for_each(|name| cluster.restart_node(name));
}

async fn is_loss_reported(cluster: &TestCluster, names: &[String]) -> bool {
    let statuses = futures::future::join_all(names.iter().map(|name| cluster.read_status(name))).await;
    statuses
        .iter()
        .flat_map(|status| &status.warnings)
        .any(|warning| warning.contains("shard 1.1 has resumed from old"))
}

#[tokio::test(flavor = "multi_thread")]
async fn loss_that_a_late_watermark_shows_is_reported_until_the_operator_accepts_it() {
    let mut cluster = TestCluster::start(&["--regions=2", "--rtt-ms=20"]).await;
    let all_names = cluster.list_node_names();
    let (other_names, names) = all_names.split_at(3);
    restart_nodes(&mut cluster, names, |machine, image| copy_directory(machine, image).unwrap()).await;
    // The remote watermark then has the highest term of several restarts.
    for _ in 0..3 {
        cluster.wait_until_ready().await;
        restart_nodes(&mut cluster, names, |_, _| ()).await;
    }
    cluster.wait_until_ready().await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(!is_loss_reported(&cluster, names).await);

    other_names.iter().for_each(|name| cluster.signal_node(name, Signal::STOP));
    restart_nodes(&mut cluster, names, |machine, image| copy_directory(image, machine).unwrap()).await;
    wait_until("the control shard has resumed", async || {
        let replicas = cluster.read_status(&names[0]).await.replicas;
        replicas.iter().any(|replica| replica.shard == "1.1" && replica.is_ready)
    })
    .await;
    other_names.iter().for_each(|name| cluster.signal_node(name, Signal::CONT));
    wait_until("the status reports the loss", async || is_loss_reported(&cluster, names).await).await;
    // The lost position does not stop a restart, and the next leader finds it again.
    restart_nodes(&mut cluster, names, |_, _| ()).await;
    cluster.wait_until_ready().await;
    wait_until("the status reports the loss again", async || is_loss_reported(&cluster, names).await).await;

    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    assert_failure(
        &run_program(&["force-recovery", &cluster_flag, "--confirm-current-disks"]),
        "lack acknowledged commits",
    );
    let output = run_program(&["force-recovery", &cluster_flag, "--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    cluster.wait_until_ready().await;
    let replicas = cluster.read_status(&names[0]).await.replicas;
    assert!(replicas.iter().any(|replica| replica.shard == "1.1" && replica.term > TERMS_PER_ACCEPTED_LOSS));
    assert!(!is_loss_reported(&cluster, names).await);
}
