//! A node that is installed over the data of another node refuses to start, and keeps that data.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use kuroshio_client::Value;

use crate::cluster_directory::format_addition;
use crate::common::{reserve_base_port, run_program, wait_until};
use crate::deployment::{Deployment, assert_success};
use crate::load::{assert_committed, build_large_bundle, increment_counter, read_counter};

/// Earlier versions did not write these.
const OWNER_FILES: [&str; 2] = ["log/owner.json", "store/owner.json"];
/// `n2` has a replica of each shard of `east`, except the catalog's.
const FOUR_NODE_REGIONS: [&str; 4] = ["east", "east", "east", "west"];

async fn start_node_with_commit() -> Deployment {
    let mut deployment = Deployment::found_cluster(&["east"], "");
    deployment.start_cluster().await;
    assert_committed(increment_counter(&deployment.create_database("game").await).await);
    let catalog_path = deployment.get_machine_directory(0).join("data/catalog");
    wait_until("the node has stored the catalog", async || catalog_path.exists()).await;
    deployment
}

/// Copies a node's directory over the machine with `index`, as docs/operating/deployment.md does.
fn install_node(source_directory: &str, deployment: &Deployment, index: usize) {
    let mut command = Command::new("cp");
    command.args(["-r", &format!("{source_directory}/.")]).arg(deployment.get_machine_directory(index));
    assert_success(&command.output().unwrap());
}

/// Starts the machine with `index` without the data files `removed_names`.
async fn assert_refusal(
    deployment: &mut Deployment,
    index: usize,
    removed_names: &[&str],
    expected_text: &str,
) {
    let machine_directory = deployment.get_machine_directory(index);
    for name in removed_names {
        fs::remove_file(machine_directory.join("data").join(name)).unwrap();
    }
    fs::remove_file(machine_directory.join("node.log")).unwrap();
    deployment.start_node(index);
    let log = wait_until("the start succeeds or fails", async || {
        Some(deployment.read_log(index))
            .filter(|log| log.contains("cannot start") || log.contains("serving clients"))
    })
    .await;
    assert!(log.contains(expected_text), "{log}");
    assert!(!deployment.wait_for_exit(index).await);
}

/// Makes the stopped machine with `index` look as if an earlier version had written its content.
fn remove_ownership(deployment: &Deployment, index: usize) {
    let data_directory = deployment.get_machine_directory(index).join("data");
    OWNER_FILES.iter().for_each(|name| fs::remove_file(data_directory.join(name)).unwrap());
}

fn adopt_data(deployment: &Deployment, index: usize) {
    let config_path = deployment.get_machine_directory(index).join("node.toml");
    assert_success(&run_program(&["adopt-data", "--config", config_path.to_str().unwrap()]));
}

/// Stops the node with `index` once it has stored the catalog, and installs that of another cluster of `node_regions`.
async fn install_with_earlier_version(deployment: &mut Deployment, node_regions: &[&str], index: usize) {
    let catalog_path = deployment.get_machine_directory(index).join("data/catalog");
    wait_until("the node has stored the catalog", async || catalog_path.exists()).await;
    deployment.stop_node(index).await;
    let other = Deployment::found_cluster(node_regions, "");
    install_node(&other.resolve_path(&format!("cluster/nodes/n{index}")), deployment, index);
    remove_ownership(deployment, index);
}

#[tokio::test]
async fn installation_over_another_cluster_is_refused() {
    let mut deployment = start_node_with_commit().await;
    deployment.stop_node(0).await;
    let other = Deployment::found_cluster(&["east"], "");
    install_node(&other.resolve_path("cluster/nodes/n0"), &deployment, 0);
    assert_refusal(&mut deployment, 0, &[], "holds the data of node").await;
    assert_refusal(&mut deployment, 0, &OWNER_FILES, "holds the catalog of another cluster").await;
    let catalog_path = deployment.get_machine_directory(0).join("data/catalog");
    let catalog = fs::read(&catalog_path).unwrap();
    assert_refusal(&mut deployment, 0, &["catalog"], "holds a replica of the catalog of another cluster")
        .await;

    fs::write(catalog_path, catalog).unwrap();
    install_node(&deployment.resolve_path("cluster/nodes/n0"), &deployment, 0);
    deployment.start_cluster().await;
    assert_eq!(
        read_counter(&deployment.connect_client("east").await.get_database("game")).await,
        Value::Int(1)
    );
}

#[tokio::test]
async fn installation_of_an_earlier_version_over_another_cluster_is_refused_without_its_catalog() {
    let mut deployment = start_node_with_commit().await;
    install_with_earlier_version(&mut deployment, &["east"], 0).await;
    assert_refusal(&mut deployment, 0, &["catalog"], "holds a replica of the catalog of another cluster")
        .await;
    adopt_data(&deployment, 0);
    assert_refusal(&mut deployment, 0, &[], "holds a replica of the catalog of another cluster").await;
}

#[tokio::test]
async fn databases_of_an_earlier_version_open_only_with_evidence_of_their_cluster() {
    let mut deployment = Deployment::found_cluster(&FOUR_NODE_REGIONS, "");
    deployment.start_cluster().await;
    let game = deployment.create_database("game").await;
    assert_committed(increment_counter(&game).await);
    // Each flush writes one blob file, so the first flush is complete when there is a second file.
    let (data_directory, mut blob_paths) =
        (deployment.get_machine_directory(2).join("data"), BTreeSet::new());
    while blob_paths.len() < 2 {
        assert_committed(game.commit(build_large_bundle()).await);
        let paths = fs::read_dir(data_directory.join("store")).unwrap().map(|entry| entry.unwrap().path());
        blob_paths.extend(paths.filter(|path| path.extension() == Some("blob".as_ref())));
    }
    deployment.stop_node(2).await;
    remove_ownership(&deployment, 2);
    assert_refusal(&mut deployment, 2, &["catalog"], "holds replicas that name no cluster").await;

    fs::copy(deployment.get_machine_directory(0).join("data/catalog"), data_directory.join("catalog"))
        .unwrap();
    deployment.start_node(2);
    deployment.wait_until_healthy().await;
    assert_eq!(read_counter(&game).await, Value::Int(1));
}

#[tokio::test]
async fn founder_of_an_earlier_version_that_has_never_stored_the_catalog_opens_after_its_adoption() {
    let mut deployment = Deployment::found_cluster(&FOUR_NODE_REGIONS, "");
    deployment.start_node(2);
    wait_until("the node has started", async || deployment.read_log(2).contains("serving clients")).await;
    deployment.stop_node(2).await;
    remove_ownership(&deployment, 2);
    assert_refusal(&mut deployment, 2, &[], "kuroshio adopt-data").await;
    adopt_data(&deployment, 2);
    deployment.start_cluster().await;
}

#[tokio::test]
async fn foreign_replicas_of_an_earlier_version_are_refused_without_a_flushed_database() {
    let mut deployment = Deployment::found_cluster(&FOUR_NODE_REGIONS, "");
    deployment.start_cluster().await;
    install_with_earlier_version(&mut deployment, &FOUR_NODE_REGIONS, 2).await;
    assert_refusal(&mut deployment, 2, &["catalog"], "holds replicas that name no cluster").await;
}

#[tokio::test]
async fn installation_over_another_node_of_the_cluster_is_refused() {
    let (mut deployment, (port, _reservation)) =
        (Deployment::found_cluster(&["east", "west"], ""), reserve_base_port());
    deployment.start_cluster().await;
    assert_committed(increment_counter(&deployment.create_database("game").await).await);
    assert_success(&deployment.run_in_directory("cluster", &format_addition(port)));
    deployment.stop_node(0).await;
    install_node(&deployment.resolve_path("cluster/nodes/added"), &deployment, 0);
    assert_refusal(&mut deployment, 0, &[], "holds the data of node").await;
    assert_refusal(
        &mut deployment,
        0,
        &OWNER_FILES,
        "holds the replica of shard 0.0 of the node with id 0.0",
    )
    .await;
}
