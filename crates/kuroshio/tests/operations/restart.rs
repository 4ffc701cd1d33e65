//! Rolling restarts, and the override of the restart rule.

use kuroshio_client::CommitOutcome;
use rustix::process::Signal;

use crate::common::assert_failure;
use crate::deployment::{Deployment, assert_success};
use crate::load::{Load, assert_committed, increment_counter};

const PLAINTEXT: &str = "config.allow_plaintext_clients = true";
const CLIENTS_PER_NODE: usize = 4;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rolling_restart_gives_no_client_an_error() {
    let mut deployment =
        Deployment::found_cluster(&["east", "east", "east", "west", "west", "west"], PLAINTEXT);
    deployment.start_cluster().await;
    let database = deployment.create_database("game").await;
    let (cluster, mut load) =
        (deployment.load_cluster_file(), Load::start_on_all_nodes(&deployment, CLIENTS_PER_NODE).await);
    for index in 0..cluster.nodes.len() {
        load.wait_for_commits().await;
        deployment.stop_node(index).await;
        load.wait_for_commits().await;
        deployment.start_node(index);
        deployment.wait_until_healthy().await;
    }
    load.verify_counter(&database).await;
    assert!((0..3).any(|index| deployment.read_log(index).contains("transferring the leadership")));

    // With no successor left, each node still ends by itself, and every line of its log is a JSON event.
    for index in 0..cluster.nodes.len() {
        deployment.signal_node(index, Signal::TERM);
    }
    for index in 0..cluster.nodes.len() {
        assert!(deployment.wait_for_exit(index).await);
        let log = deployment.read_log(index);
        let events: Vec<serde_json::Value> =
            log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert_eq!(events.iter().filter(|event| event["message"] == "stopped").count(), 2);
    }
}

#[tokio::test]
async fn status_names_the_awaited_node_and_the_override_resumes_commits() {
    let mut deployment = Deployment::found_cluster(&["east"; 3], "");
    deployment.start_cluster().await;
    let database = deployment.create_database("game").await;
    assert_committed(increment_counter(&database).await);
    let run_override = |deployment: &Deployment, flags: &[&str]| {
        deployment.run_client_command(&[&["force-recovery"], flags].concat())
    };
    assert_failure(&run_override(&deployment, &["--absent=n2"]), "\"n2\", which answers");
    assert_failure(&run_override(&deployment, &["--absent=n9"]), "\"n9\", expected the name of a node");

    deployment.stop_node(2).await;
    deployment.wait_for_problem("n2: the node is unreachable").await;
    deployment.wait_for_problem("n2: its replicas do not answer").await;
    assert_failure(&run_override(&deployment, &["--absent=n2"]), "no reachable node waits for n2");
    deployment.start_node(2);
    deployment.wait_until_healthy().await;

    // Two nodes that fail together leave no quorum that could remove either.
    (1..3).for_each(|index| deployment.signal_node(index, Signal::KILL));
    for index in 1..3 {
        deployment.wait_for_exit(index).await;
    }
    deployment.start_node(1);
    deployment.wait_for_problem("n1: shard 0.1 is recovering and waits for n2").await;
    let table = String::from_utf8(deployment.run_client_command(&["status"]).stdout).unwrap();
    assert!(
        table.contains("unreachable") && table.contains("not ready") && table.contains("waits for n2"),
        "{table}"
    );

    assert_failure(&run_override(&deployment, &["--absent=n2"]), "nothing was changed");
    assert_success(&run_override(&deployment, &["--absent=n2", "--confirm-current-disks"]));
    let outcome = increment_counter(&database).await;
    assert!(matches!(outcome, CommitOutcome::Committed(commit) if commit.versionstamp.sequence == 2));
    deployment.start_node(2);
    deployment.wait_until_healthy().await;
}
