//! Runs the program in an empty environment.

use std::process::{Output, Stdio};

use kuroshio_client::Database;
use serde_json::Value as Json;
use tokio::process::{Child, Command};

use crate::common::{PROGRAM, TestCluster, WAIT_TIMEOUT};

pub const REGION: &str = "us-east";

pub async fn start_cluster() -> TestCluster {
    TestCluster::start(&["--regions=1"]).await
}

pub async fn open_database(cluster: &TestCluster, name: &str) -> Database {
    cluster.connect_client(REGION).await.get_database(name)
}

/// Returns a path in the cluster's temporary directory.
pub fn build_path(cluster: &TestCluster, name: &str) -> String {
    cluster.directory.path().join(name).to_str().unwrap().to_owned()
}

/// `command_line` is split at spaces.
pub fn build_command(cluster: &TestCluster, command_line: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(command_line.split(' ')).env_clear().env("KUROSHIO_CLUSTER", cluster.get_cluster_path());
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    command
}

pub async fn wait_for_output(child: Child) -> Output {
    tokio::time::timeout(2 * WAIT_TIMEOUT, child.wait_with_output())
        .await
        .expect("the command timed out")
        .unwrap()
}

pub async fn run_command(cluster: &TestCluster, command_line: &str) -> Output {
    wait_for_output(build_command(cluster, command_line).spawn().unwrap()).await
}

#[track_caller]
pub fn expect_exit_code(output: &Output, expected_code: i32) -> String {
    assert_eq!(output.status.code(), Some(expected_code), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout.clone()).unwrap()
}

#[track_caller]
pub fn parse_lines(output: &Output, expected_code: i32) -> Vec<Json> {
    expect_exit_code(output, expected_code).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Runs a command that must succeed with `--json`, and returns its last line.
pub async fn run_json_command(cluster: &TestCluster, command_line: &str) -> Json {
    parse_lines(&run_command(cluster, &format!("{command_line} --json")).await, 0).pop().unwrap()
}
