//! Clusters of three nodes on the files of an earlier release.

use std::fs;
use std::process::Command;

use kuroshio_node::files::{read_json_file, write_json_file};
use serde_json::Value as Json;

use crate::common::{TestCluster, resolve_repository_path};
use crate::deployment::assert_success;

pub const NODE_NAME: &str = "us-east-1";

/// Runs the test `name` in a private network namespace, and returns false. In that run, it returns true.
pub fn enter_network_namespace(name: &str) -> bool {
    const VARIABLE: &str = "KUROSHIO_TEST_HAS_NAMESPACE";
    if std::env::var_os(VARIABLE).is_some() {
        return true;
    }
    let mut command = Command::new("unshare");
    command.args([
        "--user",
        "--map-root-user",
        "--net",
        "sh",
        "-c",
        "ip link set lo up && exec \"$0\" --exact $1",
    ]);
    let output = command.arg(std::env::current_exe().unwrap()).arg(name).env(VARIABLE, "1").output().unwrap();
    assert_success(&output);
    assert!(String::from_utf8_lossy(&output.stdout).contains(" 1 passed"), "no test is named {name}");
    false
}

/// Returns a stopped cluster with the files of the fixture `name`, which `kuroshio dev --regions=1 --base-port=10000` has left.
/// Their catalog has those ports, which only a private network namespace can provide.
pub async fn extract_cluster_fixture(name: &str) -> TestCluster {
    let cluster = TestCluster::start(&["--regions=1", "--set=memory_mib=512"]).await;
    for node in &cluster.file.nodes {
        cluster.kill_node(&node.name).await;
        let data_directory = cluster.get_data_directory(&node.name);
        fs::remove_dir_all(data_directory).unwrap();
        fs::remove_dir_all(data_directory.with_file_name("watermarks")).unwrap();
    }
    let directory = cluster.directory.path();
    let archive_path =
        resolve_repository_path(&format!("crates/kuroshio/tests/fixtures/cluster-{name}.tar.gz"));
    assert_success(
        &Command::new("tar").arg("-xzf").arg(archive_path).current_dir(directory).output().unwrap(),
    );

    let data_directory = cluster.get_data_directory(NODE_NAME);
    let identity: Json = read_json_file(&data_directory.join("identity.json")).unwrap();
    let mut founding: Json = read_json_file(&directory.join("founding.json")).unwrap();
    founding["spec"] = read_json_file(&data_directory.with_file_name("spec.json")).unwrap();
    founding["cluster_id"] = identity["owner"]["cluster_id"].clone();
    founding["admin_token"]["active"] = fs::read_to_string(directory.join("admin-token")).unwrap().into();
    assert_eq!(founding["spec"]["nodes"][0]["client_url"], cluster.get_node(NODE_NAME).url);
    write_json_file(&directory.join("founding.json"), &founding).unwrap();
    for node in &cluster.file.nodes {
        let config_path = cluster.get_data_directory(&node.name).with_file_name("node.toml");
        let mut config: toml::Table = fs::read_to_string(&config_path).unwrap().parse().unwrap();
        config["cluster_id"] = founding["cluster_id"].as_str().unwrap().into();
        fs::write(config_path, config.to_string()).unwrap();
    }
    cluster
}
