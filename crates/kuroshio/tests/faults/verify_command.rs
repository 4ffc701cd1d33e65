//! `kuroshio verify` passes on a correct cluster, and fails with an explanation otherwise.

use std::process::Output;

use kuroshio_client::{BundleBuilder, key};
use rustix::process::Signal;
use tokio::process::Command;

use crate::common::{PROGRAM, TestCluster, reserve_base_port, wait_until};

/// Returns the exit code and the output.
async fn run_verify(flags: &[&str]) -> (Option<i32>, String) {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(PROGRAM);
    command
        .env("TMPDIR", directory.path())
        .args(["verify", "--rate=2000", "--databases=6", "--seed=1"])
        .args(flags);
    let Output { status, stdout, stderr } = command.output().await.unwrap();
    (status.code(), String::from_utf8([stdout, stderr].concat()).unwrap())
}

fn build_cluster_flag(cluster: &TestCluster) -> String {
    format!("--cluster={}", cluster.get_cluster_path().display())
}

#[tokio::test(flavor = "multi_thread")]
async fn mixed_faults_break_no_promise() {
    let (base_port, _reservation) = reserve_base_port();
    let port_flag = format!("--base-port={base_port}");
    let (exit_code, output) =
        run_verify(&["--duration-s=30", "--round-s=10", "--", "--regions=1", &port_flag]).await;
    assert_eq!(exit_code, Some(0), "{output}");
    for expected in ["recovered", "HTTP calls", "restores", "PASSED"] {
        assert!(output.contains(expected), "expected {expected:?} in {output}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn partitioned_databases_break_no_promise_under_mixed_faults() {
    let (base_port, _reservation) = reserve_base_port();
    let port_flag = format!("--base-port={base_port}");
    let flags = ["--partitions", "--duration-s=30", "--round-s=10", "--", "--regions=1", &port_flag];
    let (exit_code, output) = run_verify(&flags).await;
    assert_eq!(exit_code, Some(0), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_database_gets_a_dedicated_shard_under_faults() {
    let (base_port, _reservation) = reserve_base_port();
    let port_flag = format!("--base-port={base_port}");
    // The low threshold makes a database hot however slow the machine is.
    let threshold_flag = "--set=placement.hot_requests_per_s = 20";
    let flags = ["--duration-s=30", "--faults=kill", "--", "--regions=1", &port_flag, threshold_flag];
    let (exit_code, output) = run_verify(&flags).await;
    assert_eq!(exit_code, Some(0), "{output}");
    assert!(output.contains("dedicated shards") && output.contains("begun moves"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn read_replicas_break_no_promise_under_mixed_faults() {
    let (base_port, _reservation) = reserve_base_port();
    let port_flag = format!("--base-port={base_port}");
    let flags = ["--duration-s=30", "--round-s=10", "--", "--regions=1", "--nodes-per-region=5", &port_flag];
    let (exit_code, output) = run_verify(&flags).await;
    assert_eq!(exit_code, Some(0), "{output}");
    assert!(output.contains("read replicas"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn partial_cuts_and_slow_nodes_break_no_promise() {
    let (base_port, _reservation) = reserve_base_port();
    let port_flag = format!("--base-port={base_port}");
    let (exit_code, output) =
        run_verify(&["--duration-s=20", "--faults=partial-cut,slow-node", "--", "--regions=3", &port_flag])
            .await;
    assert_eq!(exit_code, Some(0), "{output}");
    assert!(output.contains("PartialCut: "), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn lasting_faults_leave_other_databases_available_and_logs_bounded() {
    // Each run writes over 1 GB, so they do not overlap.
    for (fault_flag, region_flag) in
        [("--faults=hung-disk", "--regions=1"), ("--faults=lasting-partition", "--regions=3")]
    {
        let (base_port, _reservation) = reserve_base_port();
        let port_flag = format!("--base-port={base_port}");
        let (exit_code, output) =
            run_verify(&["--duration-s=5", fault_flag, "--", region_flag, &port_flag]).await;
        assert_eq!(exit_code, Some(0), "{output}");
        assert!(output.contains("log truncations"), "{output}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unrecorded_write_is_reported_as_a_violation() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    let client = cluster.connect_client(&cluster.file.regions[0]).await;
    let cluster_flag = build_cluster_flag(&cluster);
    let flags = [&cluster_flag, "--no-faults", "--duration-s=120", "--round-s=1"];
    let write_to_databases = async {
        loop {
            let (records, _) = client.list_databases(None, 1000).await.unwrap();
            for record in records {
                let _ = client
                    .get_database(record.name)
                    .commit(BundleBuilder::new().add_to_counter(key!["total"], 1))
                    .await;
            }
        }
    };
    let (exit_code, output) = tokio::select! {
        result = run_verify(&flags) => result,
        () = write_to_databases => unreachable!(),
    };
    assert_eq!(exit_code, Some(1), "{output}");
    assert!(output.contains("UnexplainedEffect") && output.contains("belongs to no request"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_that_does_not_recover_fails_the_run() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    let client = cluster.connect_client(&cluster.file.regions[0]).await;
    let cluster_flag = build_cluster_flag(&cluster);
    let flags = [&cluster_flag, "--no-faults", "--duration-s=120", "--round-s=1", "--recovery-timeout-s=1"];
    let stop_majority = async {
        let has_load = async || {
            client
                .list_databases(None, 1000)
                .await
                .unwrap()
                .0
                .iter()
                .any(|record| record.name.contains("short"))
        };
        wait_until("the load has begun", has_load).await;
        for name in &cluster.list_node_names()[1..] {
            cluster.stop_node(name, Signal::KILL).await;
        }
    };
    let ((exit_code, output), ()) = tokio::join!(run_verify(&flags), stop_majority);
    assert_eq!(exit_code, Some(1), "{output}");
    assert!(output.contains("within 1s"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn pid_of_another_program_is_refused() {
    let mut cluster = TestCluster::start(&["--regions=1"]).await;
    cluster.file.nodes[0].pid = Some(std::process::id());
    kuroshio_node::files::write_json_file(&cluster.get_cluster_path(), &cluster.file).unwrap();
    let (exit_code, output) =
        run_verify(&[&build_cluster_flag(&cluster), "--faults=disk-stall", "--duration-s=1"]).await;
    assert_eq!(exit_code, Some(1), "{output}");
    assert!(output.contains(&format!("pid {} of node us-east-1 runs", std::process::id())), "{output}");
}
