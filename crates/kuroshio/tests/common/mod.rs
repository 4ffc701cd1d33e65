//! Starts `kuroshio dev` for a test, and controls its node processes.

// Each test binary uses a different part of this module.
#![allow(dead_code)]

mod small_file_system;

use std::fs::File;
use std::net::{TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::Once;
use std::time::Duration;

use kuroshio_client::{
    Client, ClientConfig, ClusterFile, ClusterNode, Commit, CommitOutcome, Database, DatabaseDefinition,
};
pub use kuroshio_testing::{WAIT_TIMEOUT, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value as Json;
use tempfile::TempDir;

#[allow(unused_imports)]
pub use self::small_file_system::SmallFileSystem;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_kuroshio");
/// The client ports of one test cluster.
const PORT_BLOCK_SIZE: u16 = 50;
/// The distance from a node's client port to its peer port.
pub const PEER_PORT_OFFSET: u16 = 1000;

/// Returns whether a node could listen on `client_port` and on its peer port.
fn are_node_ports_free(client_port: u16) -> bool {
    let peer_address = ("127.0.0.1", client_port + PEER_PORT_OFFSET);
    TcpListener::bind(("127.0.0.1", client_port)).is_ok()
        && TcpListener::bind(peer_address).is_ok()
        && UdpSocket::bind(peer_address).is_ok()
}

/// Reserves a block of ports below the ephemeral range, for as long as the returned listener is open.
pub fn reserve_base_port() -> (u16, TcpListener) {
    let base_ports = (10_000..20_000).step_by(PORT_BLOCK_SIZE.into()).filter(|port| port % 2000 < 1000);
    let mut reservations = base_ports.filter_map(|port| {
        let listener = TcpListener::bind(("127.0.0.1", port + PORT_BLOCK_SIZE - 1)).ok()?;
        (port..port + PORT_BLOCK_SIZE - 1).all(are_node_ports_free).then_some((port, listener))
    });
    reservations.next().expect("a block of ports is free")
}

pub fn run_program(arguments: &[&str]) -> Output {
    Command::new(PROGRAM).args(arguments).output().unwrap()
}

#[track_caller]
pub fn assert_failure(output: &Output, expected_text: &str) {
    let error_text = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error_text.contains(expected_text), "{error_text}");
}

#[track_caller]
pub fn expect_commit(outcome: CommitOutcome) -> Commit {
    match outcome {
        CommitOutcome::Committed(commit) => commit,
        outcome => panic!("expected a commit, got {outcome:?}"),
    }
}

/// Returns the absolute form of `path`, which starts at the root of the repository.
pub fn resolve_repository_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap().join(path)
}

/// Installs the programs that tests run, and returns their directory.
pub fn install_test_tools() -> PathBuf {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let status = Command::new(resolve_repository_path("scripts/install-test-tools.sh")).status();
        assert!(status.unwrap().success(), "scripts/install-test-tools.sh failed");
    });
    resolve_repository_path(".test-tools")
}

/// Compiles `tests/DIRECTORY/NAME.rs` for `LD_PRELOAD`, and returns the path of the library.
pub fn build_preload_library(directory: &str, name: &str) -> PathBuf {
    let output_directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut command = Command::new("rustc");
    command
        .args(["--edition=2024", "--crate-type=cdylib", "-O", "-Dwarnings", "--out-dir"])
        .arg(output_directory.path());
    command.arg(resolve_repository_path(&format!("crates/kuroshio/tests/{directory}/{name}.rs")));
    assert!(command.status().unwrap().success(), "rustc failed for {name}.rs");
    let file_name = format!("lib{name}.so");
    let path = output_directory.path().with_file_name(&file_name);
    std::fs::rename(output_directory.path().join(file_name), &path).unwrap();
    path
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A running `kuroshio dev`. Dropping it stops every node, prints their logs if the test failed, and fails the test if
/// a node panicked.
pub struct TestCluster {
    pub file: ClusterFile,
    pub http: reqwest::Client,
    pub directory: TempDir,
    arguments: Vec<String>,
    dev: Option<Child>,
    restarted_nodes: Vec<Child>,
    _port_reservation: TcpListener,
}

impl TestCluster {
    /// Starts a cluster with the given flags of `kuroshio dev`.
    pub async fn start(flags: &[&str]) -> Self {
        let (base_port, port_reservation) = reserve_base_port();
        let mut cluster = Self {
            file: ClusterFile::default(),
            http: reqwest::Client::builder().no_proxy().timeout(WAIT_TIMEOUT).build().unwrap(),
            directory: TempDir::new().unwrap(),
            arguments: flags
                .iter()
                .map(ToString::to_string)
                .chain([format!("--base-port={base_port}")])
                .collect(),
            dev: None,
            restarted_nodes: Vec::new(),
            _port_reservation: port_reservation,
        };
        cluster.reopen_cluster().await;
        cluster
    }

    /// Stops the nodes that still run, and runs `kuroshio dev` again on the same directory.
    pub async fn reopen_cluster(&mut self) {
        self.stop_processes();
        let cluster_path = self.get_cluster_path();
        let _ = std::fs::remove_file(&cluster_path);
        let mut command = Command::new(PROGRAM);
        command
            .arg("dev")
            .arg("--data-dir")
            .arg(self.directory.path())
            .args(&self.arguments)
            .stdout(Stdio::null());
        let dev = self.dev.insert(command.spawn().unwrap());
        self.file = wait_until("cluster.json exists", async || {
            assert_eq!(dev.try_wait().unwrap(), None, "`kuroshio dev` ended");
            ClusterFile::load(&cluster_path).ok()
        })
        .await;
    }

    pub fn get_cluster_path(&self) -> PathBuf {
        self.directory.path().join("cluster.json")
    }

    pub fn get_node(&self, name: &str) -> &ClusterNode {
        self.file.nodes.iter().find(|node| node.name == name).unwrap()
    }

    /// Connects with the admin token to the gateways of `region`.
    pub async fn connect_client(&self, region: &str) -> Client {
        connect_test_client(self.file.build_client_config(region)).await
    }

    /// Like `connect_client`, but without an `overload_timeout`. A bulk load can overload nodes that lack CPU time, and its calls
    /// then wait for credits.
    pub async fn connect_bulk_client(&self, region: &str) -> Client {
        let config = self.file.build_client_config(region);
        connect_test_client(ClientConfig { overload_timeout: Duration::MAX, ..config }).await
    }

    /// Creates a database, and returns it through a client in its home region.
    pub async fn create_database(&self, name: &str, home_region: &str) -> Database {
        let client = self.connect_client(home_region).await;
        client.create_databases(vec![DatabaseDefinition::new(name, home_region)]).await.unwrap();
        client.get_database(name)
    }

    /// Waits until the shard of `database` has a leader, and returns the name of its node.
    pub async fn find_leader(&self, database: &str) -> String {
        let client = self.connect_client(&self.file.regions[0]).await;
        wait_until("the database has a leader", async || {
            client.describe_database(database).await.ok()?.leader
        })
        .await
    }

    /// Sends an HTTP request with the admin token, and returns the status code and the JSON body.
    pub async fn send_request(
        &self,
        node_name: &str,
        method: &str,
        path: &str,
        body: Option<Json>,
    ) -> (u16, Json) {
        let url = format!("{}{path}", self.get_node(node_name).url);
        let request = self.http.request(method.parse().unwrap(), url).bearer_auth(&self.file.admin_token);
        let response = body.iter().fold(request, |request, body| request.json(body)).send().await.unwrap();
        (response.status().as_u16(), response.json().await.unwrap())
    }

    /// Returns the lines of a node's metrics that are samples.
    pub async fn fetch_samples(&self, node_name: &str) -> String {
        let response = self.http.get(format!("{}/metrics", self.get_node(node_name).url)).send().await;
        let text = response.unwrap().text().await.unwrap();
        text.split_inclusive('\n').filter(|line| !line.starts_with('#')).collect()
    }

    /// Returns the sum of the samples of the metric `name` on a node.
    pub async fn read_metric(&self, node_name: &str, name: &str) -> f64 {
        let text = self.fetch_samples(node_name).await;
        let samples = text.lines().filter(|line| line.split(['{', ' ']).next() == Some(name));
        let values = samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
        values.reduce(|sum, value| sum + value).unwrap_or_else(|| panic!("the metric {name} does not exist"))
    }

    pub async fn is_node_ready(&self, name: &str) -> bool {
        let response = self.http.get(format!("{}/readyz", self.get_node(name).url)).send().await;
        response.is_ok_and(|response| response.status().is_success())
    }

    /// Also waits for the replicas that `/readyz` does not require.
    pub async fn wait_until_ready(&self) {
        for ClusterNode { name, .. } in &self.file.nodes {
            wait_until(&format!("{name} is ready"), async || {
                self.is_node_ready(name).await
                    && self.send_request(name, "GET", "/v1/node/status", None).await.1["problems"][0]
                        .is_null()
            })
            .await;
        }
    }

    /// Repeats `force-recovery --accept-data-loss` until the nodes with `names` are ready.
    pub async fn accept_data_loss(&self, names: &[String]) {
        let cluster_flag = format!("--cluster={}", self.get_cluster_path().display());
        for name in names {
            wait_until(&format!("{name} is ready after the override"), async || {
                run_program(&["force-recovery", &cluster_flag, "--accept-data-loss"]);
                self.is_node_ready(name).await
            })
            .await;
        }
    }

    pub fn signal_node(&self, name: &str, signal: Signal) {
        send_signal(self.get_node(name).pid.unwrap(), signal);
    }

    /// Sends `signal` to a node, and waits until the node has released its data directory.
    pub async fn stop_node(&self, name: &str, signal: Signal) {
        let lock_file = File::open(self.get_data_directory(name).join("lock")).unwrap();
        self.signal_node(name, signal);
        let url = format!("{}/healthz", self.get_node(name).url);
        let has_ended = async || lock_file.try_lock().is_ok() && self.http.get(&url).send().await.is_err();
        wait_until(&format!("{name} has ended"), has_ended).await;
        // A child that another test is spawning shares the descriptor until its `exec`, and would keep the lock.
        lock_file.unlock().unwrap();
    }

    pub async fn kill_node(&self, name: &str) {
        self.stop_node(name, Signal::KILL).await;
    }

    /// Starts a stopped node with the `command` of cluster.json, and records its new pid there.
    pub fn restart_node(&mut self, name: &str) {
        let log_file = File::options().append(true).open(self.get_log_path(name)).unwrap();
        let node = self.file.nodes.iter_mut().find(|node| node.name == name).unwrap();
        let command = node.command.as_ref().unwrap();
        let child = Command::new(&command[0]).args(&command[1..]).stderr(log_file).spawn().unwrap();
        node.pid = Some(child.id());
        self.restarted_nodes.push(child);
        kuroshio_node::files::write_json_file(&self.get_cluster_path(), &self.file).unwrap();
    }

    pub fn get_data_directory(&self, name: &str) -> &Path {
        self.get_node(name).data_directory.as_deref().unwrap()
    }

    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("nodes").join(name).join("node.log")
    }

    fn stop_processes(&mut self) {
        for mut child in self.restarted_nodes.drain(..) {
            child.kill().unwrap();
            child.wait().unwrap();
        }
        if let Some(mut dev) = self.dev.take()
            && dev.try_wait().unwrap().is_none()
        {
            send_signal(dev.id(), Signal::TERM);
            dev.wait().unwrap();
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        for node in self.file.nodes.iter().filter(|_| std::thread::panicking()) {
            let log = std::fs::read_to_string(self.get_log_path(&node.name)).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("--- {}\n{}", node.name, lines[lines.len().saturating_sub(30)..].join("\n"));
        }
        self.stop_processes();
        // The other replicas hide the end of one node from most tests.
        let mut panicked_nodes = Vec::new();
        for ClusterNode { name, .. } in &self.file.nodes {
            let log = std::fs::read_to_string(self.get_log_path(name)).unwrap_or_default();
            let lines: Vec<_> =
                log.lines().skip_while(|line| !line.contains(" panicked at ")).take(40).collect();
            if !lines.is_empty() {
                eprintln!("--- the first panic of {name}\n{}", lines.join("\n"));
                panicked_nodes.push(name);
            }
        }
        assert!(
            panicked_nodes.is_empty() || std::thread::panicking(),
            "the nodes {panicked_nodes:?} panicked"
        );
    }
}

/// Connects a client whose calls wait for up to `WAIT_TIMEOUT`.
pub async fn connect_test_client(config: ClientConfig) -> Client {
    Client::connect(ClientConfig { total_timeout: WAIT_TIMEOUT, ..config }).await.unwrap()
}
