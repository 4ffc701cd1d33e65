//! A node that is installed over the data of another node refuses to start, and keeps that data.

use std::fs;
use std::process::Command;

use kuroshio_client::Value;

use crate::common::{reserve_base_port, run_program, wait_until};
use crate::deployment::{Deployment, assert_success};
use crate::load::{assert_committed, increment_counter, read_counter};

/// Earlier versions did not write these.
const OWNER_FILES: [&str; 2] = ["log/owner.json", "store/owner.json"];

async fn start_node_with_commit() -> Deployment {
    let mut deployment = Deployment::found_cluster(&["east"], "");
    deployment.start_cluster().await;
    assert_committed(increment_counter(&deployment.create_database("game").await).await);
    let catalog_path = deployment.get_machine_directory(0).join("data/catalog");
    wait_until("the node has stored the catalog", async || catalog_path.exists()).await;
    deployment
}

/// Copies a node's directory over the machine of `n0`, as docs/deployment.md does.
fn install_node(source_directory: &str, deployment: &Deployment) {
    let mut command = Command::new("cp");
    command.args(["-r", &format!("{source_directory}/.")]).arg(deployment.get_machine_directory(0));
    assert_success(&command.output().unwrap());
}

/// Starts the machine of `n0` without the data files `removed_names`.
async fn assert_refusal(deployment: &mut Deployment, removed_names: &[&str], expected_text: &str) {
    let machine_directory = deployment.get_machine_directory(0);
    for name in removed_names {
        fs::remove_file(machine_directory.join("data").join(name)).unwrap();
    }
    fs::remove_file(machine_directory.join("node.log")).unwrap();
    deployment.start_node(0);
    let log = wait_until("the start succeeds or fails", async || {
        Some(deployment.read_log(0))
            .filter(|log| log.contains("cannot start") || log.contains("serving clients"))
    })
    .await;
    assert!(log.contains(expected_text), "{log}");
    assert!(!deployment.wait_for_exit(0).await);
}

#[tokio::test]
async fn installation_over_another_cluster_is_refused() {
    let mut deployment = start_node_with_commit().await;
    deployment.stop_node(0).await;
    let other = Deployment::found_cluster(&["east"], "");
    install_node(&other.resolve_path("cluster/nodes/n0"), &deployment);
    assert_refusal(&mut deployment, &[], "holds the data of node").await;
    assert_refusal(&mut deployment, &OWNER_FILES, "holds the catalog of another cluster").await;
    let catalog_path = deployment.get_machine_directory(0).join("data/catalog");
    let catalog = fs::read(&catalog_path).unwrap();
    assert_refusal(&mut deployment, &["catalog"], "holds replicas that are older than identity.json").await;

    fs::write(catalog_path, catalog).unwrap();
    install_node(&deployment.resolve_path("cluster/nodes/n0"), &deployment);
    deployment.start_cluster().await;
    assert_eq!(
        read_counter(&deployment.connect_client("east").await.get_database("game")).await,
        Value::Int(1)
    );
}

/// A known issue: see `journal/bug-upgrade-adopts-foreign-replicas.md`.
#[tokio::test]
#[should_panic(expected = "serving clients")]
async fn installation_of_an_earlier_version_over_another_cluster_is_refused_without_its_catalog() {
    let mut deployment = start_node_with_commit().await;
    deployment.stop_node(0).await;
    let other = Deployment::found_cluster(&["east"], "");
    install_node(&other.resolve_path("cluster/nodes/n0"), &deployment);
    let identity_path = deployment.get_machine_directory(0).join("data/identity.json");
    let mut identity: serde_json::Value = serde_json::from_slice(&fs::read(&identity_path).unwrap()).unwrap();
    identity.as_object_mut().unwrap().remove("expects_owner_files").unwrap();
    fs::write(identity_path, identity.to_string()).unwrap();
    assert_refusal(&mut deployment, &[&OWNER_FILES[..], &["catalog"]].concat(), "cannot start").await;
}

#[tokio::test]
async fn installation_over_another_node_of_the_cluster_is_refused() {
    let mut deployment = start_node_with_commit().await;
    let (port, _reservation) = reserve_base_port();
    let flags = format!(
        "--region=east --zone=z1 --host=127.0.0.1 --client-port={port} --peer-port={} --core-count=1 --memory-mib=512",
        port + 1000
    );
    let directory = deployment.resolve_path("cluster");
    let arguments =
        ["cluster", "--directory", &directory, "add-node", "n1"].into_iter().chain(flags.split(' '));
    assert_success(&run_program(&arguments.collect::<Vec<_>>()));
    deployment.stop_node(0).await;
    install_node(&deployment.resolve_path("cluster/nodes/n1"), &deployment);
    assert_refusal(&mut deployment, &[], "holds the data of node").await;
    assert_refusal(&mut deployment, &OWNER_FILES, "holds the replica of shard 0.0 of the node with id 0.0")
        .await;
}
