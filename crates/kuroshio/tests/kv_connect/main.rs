//! Unmodified Deno and npm `@deno/kv` against real node processes. The scripts are in `stock_clients/`.

mod at_most_once;
#[path = "../common/mod.rs"]
mod common;
mod differential;
mod load_balancer;
mod resetting_proxy;

use std::path::Path;

use common::{TestCluster, WAIT_TIMEOUT, install_test_tools};
use tokio::process::{Child, Command};

const CLUSTER_FLAGS: &[&str] = &["--regions=1", "--fsync-delay-ms=2"];

#[derive(Debug, Clone, Copy)]
enum Runtime {
    Deno,
    /// npm's client, on Deno's `fetch`.
    NpmOnDeno,
    Node,
}

fn build_script_command(runtime: Runtime, script_name: &str, url: &str, cluster: &TestCluster) -> Command {
    let (crate_directory, tools_directory) = (Path::new(env!("CARGO_MANIFEST_DIR")), install_test_tools());
    let mut command = match runtime {
        Runtime::Deno | Runtime::NpmOnDeno => {
            let mut command = Command::new(tools_directory.join("node_modules/deno/deno"));
            command.args(["run", "--allow-net=127.0.0.1", "--allow-env", "--no-config"]);
            if matches!(runtime, Runtime::NpmOnDeno) {
                command.arg("--allow-read");
            } else {
                // With this flag, npm's client would delegate to `Deno.openKv`.
                command.arg("--unstable-kv");
                let directory = cluster.directory.path().display();
                command.args([format!("--allow-read={directory}"), format!("--allow-write={directory}")]);
            }
            command
        }
        Runtime::Node => Command::new("node"),
    };
    command.arg(crate_directory.join("tests/stock_clients").join(script_name)).kill_on_drop(true).envs([
        ("KV_URL", format!("{url}/kv/game").as_str()),
        ("DENO_KV_ACCESS_TOKEN", &cluster.file.admin_token),
        ("TEST_TOOLS_DIRECTORY", tools_directory.to_str().unwrap()),
        ("DENO_DIR", cluster.directory.path().join("deno").to_str().unwrap()),
        ("DENO_NO_UPDATE_CHECK", "1"),
        // Deno logs every re-send otherwise.
        ("DENO_LOG", "error,denokv_remote=off"),
        ("NO_PROXY", "127.0.0.1"),
    ]);
    command
}

async fn expect_success(runtime: Runtime, mut script: Child) {
    let status =
        tokio::time::timeout(WAIT_TIMEOUT, script.wait()).await.expect("the script timed out").unwrap();
    assert!(status.success(), "the script failed on {runtime:?}");
}

async fn run_script_on_both_clients(script_name: &str) {
    let cluster = TestCluster::start(CLUSTER_FLAGS).await;
    cluster.create_database("game", &cluster.file.regions[0]).await;
    for (runtime, node) in [Runtime::Deno, Runtime::Node].into_iter().zip(&cluster.file.nodes) {
        let script = build_script_command(runtime, script_name, &node.url, &cluster).spawn().unwrap();
        expect_success(runtime, script).await;
    }
}

#[tokio::test]
async fn stock_clients_share_data_with_the_native_api() {
    run_script_on_both_clients("semantics.mjs").await;
}

#[tokio::test]
async fn stock_clients_bind_string_ids_in_the_metadata_exchange() {
    run_script_on_both_clients("incarnations.mjs").await;
}

#[tokio::test]
async fn unread_watches_fail_no_write() {
    run_script_on_both_clients("unread_watches.mjs").await;
}

#[tokio::test]
async fn gateway_with_a_wrong_clock_creates_a_database_and_commits_stock_writes() {
    let cluster = TestCluster::start(CLUSTER_FLAGS).await;
    let node = &cluster.file.nodes[0];
    for offset_hours in [-2, -48, 2, 48i64] {
        let faults = serde_json::json!({"clock_offset_ms": offset_hours * 3_600_000, "resets_time": true});
        let definition = serde_json::json!({"home_region": node.region});
        for (path, body) in [("/v1/node/faults", faults), ("/v1/databases/game", definition)] {
            let (status, reply) = cluster.send_request(&node.name, "PUT", path, Some(body)).await;
            assert!(status < 300, "offset_hours {offset_hours}, reply {reply}");
        }
        for runtime in [Runtime::Deno, Runtime::Node] {
            let mut command = build_script_command(runtime, "write_policy.mjs", &node.url, &cluster);
            command.env("KEY_PREFIX", format!("{runtime:?} {offset_hours}"));
            expect_success(runtime, command.spawn().unwrap()).await;
        }
    }
}
