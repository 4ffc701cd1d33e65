//! A cluster that is deployed as an operator does it: `init`, then a copy of each node's directory on its "machine".

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command, Output};

use kuroshio_client::{Client, ClusterFile, Database, DatabaseDefinition};
use rustix::process::Signal;
use serde_json::Value as Json;
use tempfile::TempDir;

use crate::common::{
    PROGRAM, WAIT_TIMEOUT, connect_test_client, reserve_base_port, run_program, send_signal, wait_until,
};

/// The regions `east` and `west`, or the first of them, with nodes `n0`, `n1`, ... on loopback.
pub struct Deployment {
    pub directory: TempDir,
    processes: Vec<Option<Child>>,
    _port_reservation: TcpListener,
}

#[track_caller]
pub fn assert_success(output: &Output) {
    let [output_text, error_text] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{output_text}{error_text}");
}

impl Deployment {
    /// Founds a cluster with a node in each of `node_regions`. `plan_lines` are added to the plan.
    pub fn found_cluster(node_regions: &[&str], plan_lines: &str) -> Self {
        Self::found_cluster_with_program(PROGRAM, node_regions, plan_lines)
    }

    /// Like [`Self::found_cluster`], with the `init` of `program`.
    pub fn found_cluster_with_program(program: &str, node_regions: &[&str], plan_lines: &str) -> Self {
        let (base_port, port_reservation) = reserve_base_port();
        let mut plan = match node_regions.contains(&"west") {
            true => format!("regions = ['east', 'west']\nrtt_ms = [[0, 1], [1, 0]]\n{plan_lines}\n"),
            false => format!("regions = ['east']\nrtt_ms = [[0]]\n{plan_lines}\n"),
        };
        for (index, region) in (0..).zip(node_regions) {
            let (client_port, peer_port) = (base_port + index, base_port + 1000 + index);
            plan += &format!(
                "[[node]]\nname = 'n{index}'\nregion = '{region}'\nzone = 'z{index}'\nhost = '127.0.0.1'\n\
                 client_port = {client_port}\npeer_port = {peer_port}\ncore_count = 1\nmemory_mib = 512\n"
            );
        }
        let processes = node_regions.iter().map(|_| None).collect();
        let deployment =
            Self { directory: TempDir::new().unwrap(), processes, _port_reservation: port_reservation };
        let [plan_path, output_directory] =
            ["plan.toml", "cluster"].map(|name| deployment.resolve_path(name));
        fs::write(&plan_path, plan).unwrap();
        let arguments = ["init", "--plan", &plan_path, "--output-directory", &output_directory];
        assert_success(&Command::new(program).args(arguments).output().unwrap());
        let mut copy = Command::new("cp");
        copy.args(["-a", &deployment.resolve_path("cluster/nodes"), &deployment.resolve_path("machines")]);
        assert_success(&copy.output().unwrap());
        deployment
    }

    pub fn resolve_path(&self, path: &str) -> String {
        self.directory.path().join(path).display().to_string()
    }

    pub fn get_machine_directory(&self, index: usize) -> PathBuf {
        self.resolve_path(&format!("machines/n{index}")).into()
    }

    pub fn load_cluster_file(&self) -> ClusterFile {
        ClusterFile::load(self.resolve_path("cluster/cluster.json")).unwrap()
    }

    /// Runs a command that takes `--cluster`.
    pub fn run_client_command(&self, arguments: &[&str]) -> Output {
        run_program(&[arguments, &["--cluster", &self.resolve_path("cluster/cluster.json")]].concat())
    }

    pub fn build_node_command(&self, index: usize) -> Command {
        let mut command = Command::new(PROGRAM);
        command
            .args(["node", "--log-format=json", "--config"])
            .arg(self.get_machine_directory(index).join("node.toml"));
        command
    }

    pub fn read_log(&self, index: usize) -> String {
        fs::read_to_string(self.get_machine_directory(index).join("node.log")).unwrap_or_default()
    }

    pub fn start_node(&mut self, index: usize) {
        self.spawn_node(index, self.build_node_command(index));
    }

    pub fn spawn_node(&mut self, index: usize, mut command: Command) {
        let log_path = self.get_machine_directory(index).join("node.log");
        let log_file = File::options().create(true).append(true).open(log_path).unwrap();
        self.processes[index] = Some(command.stderr(log_file).spawn().unwrap());
    }

    pub async fn start_cluster(&mut self) {
        (0..self.processes.len()).for_each(|index| self.start_node(index));
        self.wait_until_healthy().await;
    }

    pub fn signal_node(&self, index: usize, signal: Signal) {
        send_signal(self.processes[index].as_ref().unwrap().id(), signal);
    }

    /// Waits until a node has ended, and returns whether it reported success.
    pub async fn wait_for_exit(&mut self, index: usize) -> bool {
        let process = self.processes[index].as_mut().unwrap();
        wait_until("the node ends", async || process.try_wait().unwrap()).await.success()
    }

    pub async fn kill_node(&mut self, index: usize) {
        self.signal_node(index, Signal::KILL);
        self.wait_for_exit(index).await;
    }

    /// Stops a node with SIGTERM.
    pub async fn stop_node(&mut self, index: usize) {
        self.signal_node(index, Signal::TERM);
        assert!(self.wait_for_exit(index).await);
    }

    /// Waits with `kuroshio status`, as the procedure for a rolling restart does.
    pub async fn wait_until_healthy(&self) {
        let mut command = tokio::process::Command::new(PROGRAM);
        command.args(["status", "--cluster", &self.resolve_path("cluster/cluster.json")]);
        assert_success(&command.arg(format!("--wait-s={}", WAIT_TIMEOUT.as_secs())).output().await.unwrap());
    }

    /// Waits until `kuroshio status` fails with a problem that contains `text`.
    pub async fn wait_for_problem(&self, text: &str) {
        wait_until(&format!("the status has the problem {text:?}"), async || {
            let output = self.run_client_command(&["status", "--json"]);
            let status: Json = serde_json::from_slice(&output.stdout).unwrap();
            let problems = status["problems"].as_array().unwrap();
            assert_eq!(output.status.success(), problems.is_empty());
            problems.iter().any(|problem| problem.as_str().unwrap().contains(text)).then_some(())
        })
        .await;
    }

    pub async fn connect_client(&self, region: &str) -> Client {
        connect_test_client(self.load_cluster_file().build_client_config(region)).await
    }

    /// Creates a database in `east`.
    pub async fn create_database(&self, name: &str) -> Database {
        let client = self.connect_client("east").await;
        client.create_databases(vec![DatabaseDefinition::new(name, "east")]).await.unwrap();
        client.get_database(name)
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for process in self.processes.iter_mut().flatten() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
        for index in (0..self.processes.len()).filter(|_| std::thread::panicking()) {
            let log = self.read_log(index);
            let lines: Vec<_> = log.lines().collect();
            eprintln!("--- n{index}\n{}", lines[lines.len().saturating_sub(20)..].join("\n"));
        }
    }
}
