//! `kuroshio migrate` opens a stopped cluster whose version this program does not support.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use kuroshio_client::Value;
use kuroshio_proto::ProtocolVersion;

use crate::cluster_fixture::{NODE_NAME, enter_network_namespace, extract_cluster_fixture};
use crate::common::{
    PROGRAM, TestCluster, assert_failure, reserve_base_port, resolve_repository_path, run_program, wait_until,
};
use crate::deployment::{Deployment, assert_success};
use crate::formats::{FIXTURE_DIRECTORY, extract_unmigrated_fixture, replay_exchanges};
use crate::load::{assert_committed, increment_counter, read_counter};
use crate::upgrade::Program;

const REMEDIES: &str = "either run release a86b05b0 on every node and then `kuroshio cluster finalize`, or stop every \
                        node of the cluster and run `kuroshio migrate --config FILE` for each";

fn run_with_config(command: &str, config_path: &Path) -> Output {
    run_program(&[command, "--config", config_path.to_str().unwrap()])
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let read_entry = |path: PathBuf| match path.is_dir() {
        true => read_files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(directory).unwrap().flat_map(|entry| read_entry(entry.unwrap().path())).collect()
}

#[test]
fn node_on_data_of_version_7_changes_nothing_and_names_both_remedies() {
    for release in ["0.1.0", "46e4bfa", "08ba9a9b", "3fea47d4"] {
        let archive_path = resolve_repository_path(FIXTURE_DIRECTORY).join(format!("node-{release}.tar.gz"));
        let (base_port, _reservation) = reserve_base_port();
        let directory = extract_unmigrated_fixture(&archive_path, base_port);
        let files = read_files(directory.path());
        assert_failure(&run_with_config("node", &directory.path().join("node.toml")), REMEDIES);
        assert!(read_files(directory.path()) == files, "the start has changed the files of {release}");
    }
}

#[test]
fn supported_version_is_not_migrated() {
    let archive_path = resolve_repository_path(FIXTURE_DIRECTORY).join("node-a86b05b0.tar.gz");
    let directory = extract_unmigrated_fixture(&archive_path, 0);
    let files = read_files(directory.path());
    let output = run_with_config("migrate", &directory.path().join("node.toml"));
    assert!(String::from_utf8_lossy(&output.stdout).contains("needs no migration"), "{output:?}");
    assert!(read_files(directory.path()) == files, "the command has changed the files");
}

async fn verify_cluster(cluster: &TestCluster, expected_version: ProtocolVersion) {
    for node in &cluster.file.nodes {
        let (_, status) = cluster.send_request(&node.name, "GET", "/v1/node/status", None).await;
        assert_eq!(status["cluster_version"], expected_version.0);
        replay_exchanges(cluster.directory.path(), &node.url).await;
    }
}

#[tokio::test]
async fn dev_opens_a_finalized_cluster_and_keeps_its_version() {
    if enter_network_namespace("migration::dev_opens_a_finalized_cluster_and_keeps_its_version") {
        let mut cluster = extract_cluster_fixture("a86b05b0-finalized").await;
        cluster.reopen_cluster().await;
        verify_cluster(&cluster, ProtocolVersion::V8).await;
    }
}

/// The recorded replies are those after a finalization by the release.
#[tokio::test]
async fn dev_completes_an_interrupted_migration_with_the_results_of_a_finalization() {
    if !enter_network_namespace(
        "migration::dev_completes_an_interrupted_migration_with_the_results_of_a_finalization",
    ) {
        return;
    }
    let mut cluster = extract_cluster_fixture("a86b05b0-unfinalized").await;
    // The first node is migrated by hand. It is killed while it waits for the others, which refuse to start.
    let config_path = cluster.get_data_directory(NODE_NAME).with_file_name("node.toml");
    assert_success(&run_with_config("migrate", &config_path));
    cluster.restart_node(NODE_NAME);
    let url = format!("{}/readyz", cluster.get_node(NODE_NAME).url);
    let response = wait_until("the node answers", async || cluster.http.get(&url).send().await.ok()).await;
    assert_eq!(response.status(), 503);
    cluster.kill_node(NODE_NAME).await;

    for _ in 0..2 {
        cluster.reopen_cluster().await;
        verify_cluster(&cluster, ProtocolVersion::LATEST).await;
    }
}

/// Migrates two nodes of a cluster of `cluster_version` from `old` to `new`, while the third one keeps running.
async fn migrate_beside_running_node(cluster_version: u16, old: Program, new: Program) {
    let mut deployment = Deployment::found_cluster(&["east"; 3], "");
    for index in 0..3 {
        deployment.edit_json(&format!("machines/n{index}/spec.json"), |spec| {
            spec["cluster_version"] = cluster_version.into()
        });
        old.start_node(&mut deployment, index);
    }
    deployment.wait_until_healthy().await;
    let database = deployment.create_database("game").await;
    assert_committed(increment_counter(&database).await);
    let run_migration = |deployment: &Deployment, index| {
        let config_path = new.write_config(deployment, index);
        Command::new(PROGRAM).args(["migrate", "--config"]).arg(config_path).output().unwrap()
    };
    for index in [0, 1] {
        deployment.kill_node(index).await;
    }
    for index in [0, 1] {
        assert_success(&run_migration(&deployment, index));
        new.start_node(&mut deployment, index);
    }
    assert_failure(&run_migration(&deployment, 2), "another process uses data_directory");

    // The running node is a voter of every shard, so the others wait for it.
    deployment
        .wait_for_problem("n0: the link to n2 is down: the peer has no protocol version in common")
        .await;
    deployment
        .wait_for_problem(&format!("n0: the migration from cluster version {cluster_version} waits"))
        .await;
    deployment.kill_node(2).await;
    new.start_node(&mut deployment, 2);
    assert!(!deployment.wait_for_exit(2).await && deployment.read_log(2).contains(REMEDIES));
    assert_success(&run_migration(&deployment, 2));
    old.start_node(&mut deployment, 2);
    assert!(!deployment.wait_for_exit(2).await && deployment.read_log(2).contains("is finalized"));

    new.start_node(&mut deployment, 2);
    deployment.wait_until_healthy().await;
    assert_committed(increment_counter(&database).await);
    assert_eq!(read_counter(&database).await, Value::Int(2));
}

#[tokio::test]
async fn old_node_that_still_runs_takes_no_part_in_the_migration() {
    let cluster_version = ProtocolVersion::LATEST.get_oldest_supported().0;
    migrate_beside_running_node(cluster_version, Program::get_current(), Program::get_emulated_next()).await;
}

#[tokio::test]
#[ignore = "needs a build of the previous release; scripts/check-rolling-upgrade.sh runs it"]
async fn previous_release_that_still_runs_takes_no_part_in_the_migration() {
    let previous = Program::get_previous_release();
    migrate_beside_running_node(previous.version - 1, previous, Program::get_current()).await;
}
