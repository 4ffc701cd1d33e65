//! The watermarks, by which nodes recognize old data directories that the restart rule alone would accept.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use kuroshio_client::Survive;
use kuroshio_proto::{Consistency, Value};
use kuroshio_verify::{copy_directory, reset_directory};

use crate::common::{TestCluster, WAIT_TIMEOUT, assert_failure, run_program, wait_until};
use crate::ledger::{AMOUNT, Ledger};
use crate::restart::assert_unavailable;
use crate::second_failure::{start_cluster, wait_for_removal};

/// Returns a stopped cluster with 200 additions, its two voters and its removed node. The second voter has a data
/// directory with only 100 additions.
async fn stop_with_old_voter() -> (TestCluster, Arc<Ledger>, [String; 3]) {
    let (mut cluster, ledger) = start_cluster(Survive::Zone).await;
    let [current, old, removed] = cluster.list_roles().await;
    cluster.kill_node(&removed).await;
    wait_for_removal(&cluster, &removed).await;
    let image_directory = cluster.directory.path().join("image");
    cluster.kill_node(&old).await;
    copy_directory(cluster.get_data_directory(&old), &image_directory).unwrap();
    cluster.restart_node(&old);
    wait_for_removal(&cluster, &removed).await;
    ledger.commit_additions(100).await;
    tokio::join!(cluster.kill_node(&current), cluster.kill_node(&old));
    copy_directory(&image_directory, cluster.get_data_directory(&old)).unwrap();
    (cluster, ledger, [current, old, removed])
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_and_old_disk_wait_for_the_disk_that_has_the_commits() {
    let (mut cluster, ledger, names) = stop_with_old_voter().await;
    let [erased, old, _] = &names;
    let original_directory = cluster.directory.path().join("original");
    copy_directory(cluster.get_data_directory(erased), &original_directory).unwrap();
    reset_directory(cluster.get_data_directory(erased)).unwrap();
    names.iter().for_each(|name| cluster.restart_node(name));
    assert_unavailable(&cluster, &ledger, [old, erased]).await;
    let problems = cluster.read_status(old).await.problems;
    assert!(problems.iter().any(|problem| problem.contains("disk lacks commits")), "{problems:?}");

    cluster.kill_node(erased).await;
    copy_directory(&original_directory, cluster.get_data_directory(erased)).unwrap();
    cluster.restart_node(erased);
    cluster.wait_until_ready().await;
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn override_resumes_from_an_old_disk_only_if_the_operator_accepts_the_loss() {
    let (mut cluster, ledger, [absent, old, removed]) = stop_with_old_voter().await;
    [&old, &removed].into_iter().for_each(|name| cluster.restart_node(name));
    assert_unavailable(&cluster, &ledger, [&old, &removed]).await;
    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let run_override = |flag| run_program(&["force-recovery", &cluster_flag, "--absent", &absent, flag]);
    assert_failure(&run_override("--confirm-current-disks"), "lack acknowledged commits");

    let output = run_override("--accept-data-loss");
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains(&format!("The catalog may lose moves that {absent} still follow")), "{text}");
    wait_until("the removed node is a voter again", async || cluster.is_node_ready(&removed).await).await;
    let client = cluster.connect_gateway(&old, WAIT_TIMEOUT).await;
    assert_eq!(ledger.read_total(&client, Consistency::Strong).await.unwrap(), Value::Int(100 * AMOUNT));

    // The store of the absent node has the lost commits, so no read may come from it.
    cluster.restart_node(&absent);
    cluster.read_status(&absent).await;
    let client = cluster.connect_gateway(&absent, WAIT_TIMEOUT).await;
    for _ in 0..30 {
        assert_eq!(
            ledger.read_total(&client, Consistency::Eventual).await.unwrap(),
            Value::Int(100 * AMOUNT)
        );
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    // The watermarks of the absent node still name the lost commits.
    cluster.kill_node(&absent).await;
    reset_directory(cluster.get_data_directory(&absent)).unwrap();
    cluster.restart_node(&absent);
    cluster.wait_until_ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_an_empty_disk_still_refuses_a_removed_node() {
    let placement = "--set=placement = { interval_ms = 200, repair_delay_ms = 2000 }";
    let mut cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=4", placement]).await;
    let (ledger, names) = (Ledger::create(&cluster).await, cluster.list_node_names());
    // The first node shares its zone with the last, and the second is in every shard.
    let (removed, erased) = (&names[0], &names[1]);
    cluster.kill_node(removed).await;
    let directory_flag = format!("--directory={}", cluster.directory.path().display());
    for command in ["drain", "remove"] {
        let output = run_program(&["cluster", &directory_flag, command, removed]);
        assert!(output.status.success(), "{output:?}");
    }
    ledger.commit_additions(100).await;
    futures::future::join_all(names[1..].iter().map(|name| cluster.kill_node(name))).await;

    reset_directory(cluster.get_data_directory(erased)).unwrap();
    [removed, erased].into_iter().for_each(|name| cluster.restart_node(name));
    assert_unavailable(&cluster, &ledger, [removed, erased]).await;
    let replicas = cluster.read_status(removed).await.replicas;
    let has_no_answer = replicas.iter().all(|replica| replica.waiting_for.contains(erased));
    assert!(!replicas.is_empty() && has_no_answer, "{replicas:?}");
    wait_until("the erased node refuses a connection", async || {
        fs::read_to_string(cluster.get_log_path(erased)).unwrap().contains("was removed from the cluster")
    })
    .await;
}

/// Restores `old_disk_count` images from before a rolling restart, and checks the ledger after the override.
async fn resume_after_rolling_restart(old_disk_count: usize, expected_commit_count: i64) {
    let (mut cluster, ledger) = start_cluster(Survive::Zone).await;
    let (names, image_directory) = (cluster.list_node_names(), cluster.directory.path().to_owned());
    futures::future::join_all(names.iter().map(|name| cluster.kill_node(name))).await;
    for name in &names {
        copy_directory(cluster.get_data_directory(name), &image_directory.join(name)).unwrap();
    }
    names.iter().for_each(|name| cluster.restart_node(name));
    for name in &names {
        cluster.wait_until_ready().await;
        cluster.kill_node(name).await;
        wait_for_removal(&cluster, name).await;
        cluster.restart_node(name);
    }
    cluster.wait_until_ready().await;
    // The last node then has every commit.
    cluster.kill_node(&names[0]).await;
    ledger.commit_additions(100).await;
    futures::future::join_all(names[1..].iter().map(|name| cluster.kill_node(name))).await;
    for name in &names[..old_disk_count] {
        copy_directory(&image_directory.join(name), cluster.get_data_directory(name)).unwrap();
    }
    for name in &names {
        cluster.restart_node(name);
        cluster.read_status(name).await;
    }
    assert_unavailable(&cluster, &ledger, [&names[0], &names[1]]).await;

    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let output = run_program(&["force-recovery", &cluster_flag, "--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    cluster.wait_until_ready().await;
    let client = cluster.connect_gateway(&names[0], WAIT_TIMEOUT).await;
    let total = ledger.read_total(&client, Consistency::Strong).await.unwrap();
    assert_eq!(total, Value::Int(expected_commit_count * AMOUNT));
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_resumes_old_disks_whose_replica_ids_were_replaced() {
    resume_after_rolling_restart(3, 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_resumes_the_current_disk_beside_two_whose_replica_ids_were_replaced() {
    resume_after_rolling_restart(2, 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn override_names_a_node_that_only_the_old_disks_know() {
    let (mut cluster, ledger, [absent, old, _]) = stop_with_old_voter().await;
    cluster.restart_node(&old);
    wait_until("the node waits", async || {
        cluster.read_status(&old).await.replicas.iter().any(|replica| replica.waiting_for.contains(&absent))
    })
    .await;
    // The cluster file as after a replacement of the absent node.
    let (path, text) = (
        cluster.directory.path().join("later.json"),
        fs::read_to_string(cluster.get_cluster_path()).unwrap(),
    );
    fs::write(&path, text.replace(&absent, "replacement")).unwrap();
    let flags = [format!("--cluster={}", path.display()), format!("--absent={absent},replacement")];
    let output = run_program(&["force-recovery", &flags[0], &flags[1], "--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    let client = cluster.connect_gateway(&old, WAIT_TIMEOUT).await;
    assert_eq!(ledger.read_total(&client, Consistency::Strong).await.unwrap(), Value::Int(100 * AMOUNT));
}

#[tokio::test(flavor = "multi_thread")]
async fn override_resumes_only_the_newer_of_a_replaced_node_and_its_replacement() {
    let placement = "--set=placement = { interval_ms = 200, repair_delay_ms = 2000 }";
    let mut cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=4", placement]).await;
    let (ledger, names) = (Ledger::create(&cluster).await, cluster.list_node_names());
    // The first node shares its zone with the last.
    let (replaced, replacement) = (&names[0], &names[3]);
    cluster.kill_node(replaced).await;
    let directory_flag = format!("--directory={}", cluster.directory.path().display());
    let output = run_program(&["cluster", &directory_flag, "drain", replaced]);
    assert!(output.status.success(), "{output:?}");
    ledger.commit_additions(100).await;
    futures::future::join_all(names[1..].iter().map(|name| cluster.kill_node(name))).await;
    for name in [replaced, replacement] {
        cluster.restart_node(name);
        cluster.read_status(name).await;
    }

    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let output = run_program(&[
        "force-recovery",
        &cluster_flag,
        "--absent",
        &names[1..3].join(","),
        "--accept-data-loss",
    ]);
    assert!(output.status.success(), "{output:?}");
    for _ in 0..20 {
        let replicas = cluster.read_status(replaced).await.replicas;
        assert!(replicas.iter().all(|replica| replica.voters != names[..1]), "{replicas:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
