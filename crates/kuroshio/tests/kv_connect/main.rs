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

#[tokio::test]
async fn stock_clients_share_data_with_the_native_api() {
    let cluster = TestCluster::start(CLUSTER_FLAGS).await;
    cluster.create_database("game", &cluster.file.regions[0]).await;
    for (runtime, node) in [Runtime::Deno, Runtime::Node].into_iter().zip(&cluster.file.nodes) {
        let script = build_script_command(runtime, "semantics.mjs", &node.url, &cluster).spawn().unwrap();
        expect_success(runtime, script).await;
    }
}
