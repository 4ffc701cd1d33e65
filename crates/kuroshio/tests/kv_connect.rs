//! Unmodified Deno and npm `@deno/kv` against real node processes. The scripts are in `stock_clients/`.

mod common;

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use common::{TestCluster, WAIT_TIMEOUT, install_test_tools, wait_until};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

const CLUSTER_FLAGS: &[&str] = &["--regions=1", "--fsync-delay-ms=2"];
/// The proxy resets a connection in place of one in this many chunks.
const CHUNKS_PER_RESET: u32 = 200;

#[derive(Debug, Clone, Copy)]
enum Runtime {
    Deno,
    Node,
}

fn build_script_command(runtime: Runtime, script_name: &str, url: &str, cluster: &TestCluster) -> Command {
    let (crate_directory, tools_directory) = (Path::new(env!("CARGO_MANIFEST_DIR")), install_test_tools());
    let mut command = match runtime {
        Runtime::Deno => {
            let mut command = Command::new(tools_directory.join("node_modules/deno/deno"));
            command.args(["run", "--unstable-kv", "--allow-net=127.0.0.1", "--allow-env", "--no-config"]);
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
        ("DENO_LOG", "off"),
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

/// A TCP proxy that discards a chunk at random, in either direction, and resets the connection.
#[derive(Default)]
struct ResettingProxy {
    node_addresses: Vec<String>,
    /// The node that receives new connections.
    node_index: AtomicUsize,
    is_reliable: AtomicBool,
    reset_count: AtomicUsize,
}

impl ResettingProxy {
    async fn serve_clients(self: Arc<Self>, listener: TcpListener) {
        loop {
            let (mut client, _) = listener.accept().await.unwrap();
            let proxy = self.clone();
            tokio::spawn(async move {
                let mut node =
                    TcpStream::connect(&proxy.node_addresses[proxy.node_index.load(Relaxed)]).await?;
                for stream in [&client, &node] {
                    stream.set_nodelay(true)?;
                    stream.set_zero_linger()?;
                }
                let ((client_reader, client_writer), (node_reader, node_writer)) =
                    (client.split(), node.split());
                tokio::select! {
                    result = proxy.forward_chunks(client_reader, node_writer) => result,
                    result = proxy.forward_chunks(node_reader, client_writer) => result,
                }
            });
        }
    }

    async fn forward_chunks(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
    ) -> std::io::Result<()> {
        let mut chunk = Vec::with_capacity(64 << 10);
        while reader.read_buf(&mut chunk).await? > 0 {
            if !self.is_reliable.load(Relaxed) && rand::random_ratio(1, CHUNKS_PER_RESET) {
                self.reset_count.fetch_add(1, Relaxed);
                break;
            }
            writer.write_all(&chunk).await?;
            chunk.clear();
        }
        Ok(())
    }
}

async fn run_sums_under_faults(runtime: Runtime) {
    let mut cluster = TestCluster::start(CLUSTER_FLAGS).await;
    cluster.create_database("game", &cluster.file.regions[0]).await;
    let node_addresses = cluster.file.nodes.iter().map(|node| node.url.replace("http://", "")).collect();
    let proxy = Arc::new(ResettingProxy { node_addresses, ..ResettingProxy::default() });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(proxy.clone().serve_clients(listener));

    let mut command = build_script_command(runtime, "sums_under_faults.mjs", &url, &cluster);
    let mut script = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let acknowledged_count = Arc::new(AtomicUsize::new(0));
    let mut lines = BufReader::new(script.stdout.take().unwrap()).lines();
    tokio::spawn({
        let acknowledged_count = acknowledged_count.clone();
        async move {
            while lines.next_line().await.unwrap().is_some() {
                acknowledged_count.fetch_add(1, Relaxed);
            }
        }
    });

    // Every node is killed while it is the gateway, and one of them is also the leader.
    for node_index in 0..cluster.file.nodes.len() {
        let (min_acknowledged_count, min_reset_count) =
            (acknowledged_count.load(Relaxed) + 2000, proxy.reset_count.load(Relaxed) + 10);
        wait_until("writes have succeeded and connections were reset", async || {
            let has_progressed = acknowledged_count.load(Relaxed) >= min_acknowledged_count;
            has_progressed && proxy.reset_count.load(Relaxed) >= min_reset_count
        })
        .await;
        let name = cluster.file.nodes[node_index].name.clone();
        cluster.kill_node(&name).await;
        proxy.node_index.store((node_index + 1) % cluster.file.nodes.len(), Relaxed);
        cluster.restart_node(&name);
        cluster.wait_until_ready().await;
    }
    proxy.is_reliable.store(true, Relaxed);
    println!("{runtime:?}: reset_count {}", proxy.reset_count.load(Relaxed));
    drop(script.stdin.take());
    expect_success(runtime, script).await;
}

#[tokio::test]
async fn deno_never_applies_a_sum_twice() {
    run_sums_under_faults(Runtime::Deno).await;
}

#[tokio::test]
async fn npm_client_never_applies_a_sum_twice() {
    run_sums_under_faults(Runtime::Node).await;
}
