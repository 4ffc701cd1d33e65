//! The nodes that `force-recovery --absent` accepts among those that do not answer the command.

use kuroshio_client::Survive;
use rustix::process::Signal;

use crate::common::{assert_failure, run_program, wait_until};
use crate::second_failure::{start_cluster, wait_for_removal};

#[tokio::test(flavor = "multi_thread")]
async fn node_that_answers_only_its_peers_is_not_absent() {
    let (mut cluster, ledger) = start_cluster(Survive::Zone).await;
    let [dead, restarted, unreachable] = cluster.list_roles().await;
    tokio::join!(cluster.kill_node(&dead), cluster.kill_node(&restarted));
    cluster.restart_node(&restarted);
    wait_until("every replica waits for the dead node only", async || {
        let replicas = cluster.read_status(&restarted).await.replicas;
        !replicas.is_empty() && replicas.iter().all(|replica| replica.waiting_for == [dead.as_str()])
    })
    .await;
    let (mut operator_file, operator_path) =
        (cluster.file.clone(), cluster.directory.path().join("operator.json"));
    operator_file.nodes.iter_mut().find(|node| node.name == unreachable).unwrap().url =
        cluster.get_node(&dead).url.clone();
    kuroshio_node::files::write_json_file(&operator_path, &operator_file).unwrap();
    let cluster_flag = format!("--cluster={}", operator_path.display());
    let run_override =
        |absent: &str, flag| run_program(&["force-recovery", &cluster_flag, "--absent", absent, flag]);
    for flag in ["--accept-data-loss", "--confirm-current-disks"] {
        let expected_text = format!("{unreachable:?}, which answers node {restarted:?}");
        assert_failure(&run_override(&format!("{dead},{unreachable}"), flag), &expected_text);
    }

    let output = run_override(&dead, "--confirm-current-disks");
    assert!(output.status.success(), "{output:?}");
    ledger.commit_additions(100).await;
    cluster.restart_node(&dead);
    cluster.wait_until_ready().await;
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_node_is_absent_although_its_connections_are_open() {
    let (cluster, _) = start_cluster(Survive::Zone).await;
    let [survivor, paused, removed] = cluster.list_roles().await;
    cluster.kill_node(&removed).await;
    wait_for_removal(&cluster, &removed).await;
    cluster.signal_node(&paused, Signal::STOP);
    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let output =
        run_program(&["force-recovery", &cluster_flag, "--absent", &paused, "--confirm-current-disks"]);
    cluster.kill_node(&paused).await;
    assert!(output.status.success(), "{output:?}");
    wait_until("the survivor is ready", async || cluster.is_node_ready(&survivor).await).await;
}
