//! The list of the valid admin tokens, in a cluster of several nodes that `08ba9a9b` has run.

use std::fs;
use std::process::Command;

use kuroshio_catalog::TokenHash;
use kuroshio_node::files::{read_json_file, write_json_file};
use rustix::process::Signal;
use serde_json::{Value as Json, json};

use crate::common::{TestCluster, resolve_repository_path, wait_until};
use crate::deployment::assert_success;

const NODE_NAME: &str = "us-east-1";

/// Runs the test `name` in a private network namespace, and returns false. In that run, it returns true.
fn enter_network_namespace(name: &str) -> bool {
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

/// Returns a cluster on the files that `kuroshio dev --regions=1 --base-port=10000` of `08ba9a9b` has left. Their catalog has
/// those ports, which only a private network namespace can provide.
async fn start_legacy_cluster() -> TestCluster {
    let mut cluster = TestCluster::start(&["--regions=1", "--set=memory_mib=512"]).await;
    for node in &cluster.file.nodes {
        cluster.kill_node(&node.name).await;
        let data_directory = cluster.get_data_directory(&node.name);
        fs::remove_dir_all(data_directory).unwrap();
        fs::remove_dir_all(data_directory.with_file_name("watermarks")).unwrap();
    }
    let directory = cluster.directory.path();
    let archive_path = resolve_repository_path("crates/kuroshio/tests/fixtures/cluster-08ba9a9b.tar.gz");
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
    cluster.reopen_cluster().await;
    cluster
}

#[tokio::test]
async fn list_of_admin_tokens_needs_the_agreement_of_all_nodes() {
    if !enter_network_namespace("legacy_admin_tokens::list_of_admin_tokens_needs_the_agreement_of_all_nodes")
    {
        return;
    }
    let cluster = start_legacy_cluster().await;
    let (current_url, current_token) = (&cluster.get_node(NODE_NAME).url, &cluster.file.admin_token);
    let stale_name = "us-east-3";
    let stale_url = &cluster.get_node(stale_name).url;
    let spec_path = cluster.get_data_directory(stale_name).with_file_name("spec.json");

    // Returns the status code and the unconfirmed nodes, unless the error is retryable.
    let post_confirmation = async |url: &str, subject: &str, token: &str| {
        let request = cluster.http.post(format!("{url}/v1/{subject}/confirm")).bearer_auth(token);
        let response = request.send().await.ok().filter(|response| !response.status().is_server_error())?;
        let status_code = response.status().as_u16();
        Some((status_code, response.json::<Json>().await.unwrap()["unconfirmed_nodes"].take()))
    };
    let wait_for_reply = async |url: &str, subject: &str, token: &str, expected: (u16, Json)| {
        wait_until(&format!("{url} confirms the {subject} with {expected:?}"), async || {
            post_confirmation(url, subject, token).await.as_ref() == Some(&expected)
        })
        .await
    };
    let load_admin_tokens = |active: &str, standby: Option<&str>| {
        let mut spec: Json = read_json_file(&spec_path).unwrap();
        assert!(spec.get("retired_admin_token_hashes").is_none());
        spec["admin_token_hash"] = json!(TokenHash::from_token(active));
        spec["standby_admin_token_hash"] = json!(standby.map(TokenHash::from_token));
        write_json_file(&spec_path, &spec).unwrap();
        cluster.signal_node(stale_name, Signal::HUP);
    };
    let (success, refusal) = (|| (200, json!([])), || (401, Json::Null));
    wait_for_reply(stale_url, "tokens", current_token, success()).await;

    // The node has missed the last step of a rotation, or all of them.
    for (active, standby) in [(current_token.as_str(), Some("previous")), ("retired", None)] {
        load_admin_tokens(active, standby);
        let stale_token = standby.unwrap_or(active);
        wait_for_reply(stale_url, "tokens", stale_token, success()).await;
        wait_for_reply(stale_url, "cluster", stale_token, (202, json!([NODE_NAME, "us-east-2"]))).await;
        wait_for_reply(current_url, "cluster", current_token, (202, json!([stale_name]))).await;
    }
    load_admin_tokens(current_token, None);
    wait_for_reply(current_url, "cluster", current_token, success()).await;

    load_admin_tokens("retired", None);
    wait_for_reply(stale_url, "tokens", current_token, refusal()).await;
    let send_retired_token = async || post_confirmation(stale_url, "cluster", "retired").await;
    assert_eq!(wait_until("the node decides", send_retired_token).await, refusal());
    wait_for_reply(current_url, "tokens", current_token, success()).await;
}
