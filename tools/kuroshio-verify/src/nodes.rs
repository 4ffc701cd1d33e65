//! Control of the node processes of a cluster on this machine.
//!
//! A process is addressed by a pidfd, and only after its command line was compared with that in cluster.json,
//! so a stale file or a reused pid never directs a signal at another program.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kuroshio_client::{ClusterFile, ClusterNode};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use serde_json::Value as Json;
use tokio::process::Command;

const HTTP_TIMEOUT: Duration = Duration::from_secs(30);

/// The processes of a cluster, by their index in `file.nodes`.
pub(crate) struct NodeControl {
    pub(crate) file: ClusterFile,
    path: PathBuf,
    pidfds: Vec<OwnedFd>,
    http: reqwest::Client,
}

fn open_pidfd(pid: u32) -> Result<OwnedFd> {
    Ok(pidfd_open(Pid::from_raw(pid as i32).context("pid is 0")?, PidfdFlags::empty())?)
}

fn attach_process(node: &ClusterNode) -> Result<OwnedFd> {
    let (Some(pid), Some(command), Some(_)) = (node.pid, &node.command, &node.data_directory) else {
        bail!(
            "node {} has no pid, command or data_directory; use --no-faults for a remote cluster",
            node.name
        );
    };
    let pidfd = open_pidfd(pid).with_context(|| format!("node {} does not run with pid {pid}", node.name))?;
    let command_line = std::fs::read_to_string(format!("/proc/{pid}/cmdline"))?;
    let actual: Vec<_> = command_line.split_terminator('\0').collect();
    ensure!(actual == *command, "pid {pid} of node {} runs {actual:?}, expected {command:?}", node.name);
    Ok(pidfd)
}

impl NodeControl {
    /// Attaches to the running nodes of the cluster file at `path`.
    pub(crate) fn attach(path: &Path) -> Result<Self> {
        let file = ClusterFile::load(path)?;
        let pidfds = file.nodes.iter().map(attach_process).collect::<Result<_>>()?;
        let http =
            reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).timeout(HTTP_TIMEOUT).build()?;
        Ok(Self { file, path: path.to_owned(), pidfds, http })
    }

    pub(crate) fn get_name(&self, index: usize) -> &str {
        &self.file.nodes[index].name
    }

    pub(crate) fn get_data_directory(&self, index: usize) -> &Path {
        self.file.nodes[index].data_directory.as_deref().expect("checked by attach_process")
    }

    /// Returns the file to which `kuroshio dev` directs the node's log.
    pub(crate) fn get_log_path(&self, index: usize) -> PathBuf {
        self.get_data_directory(index).with_file_name("node.log")
    }

    pub(crate) fn has_exited(&self, index: usize) -> bool {
        let mut descriptors = [PollFd::new(&self.pidfds[index], PollFlags::IN)];
        poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
    }

    /// Sends `signal`, unless the node has exited.
    pub(crate) fn signal_node(&self, index: usize, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.pidfds[index], signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal node {}", self.get_name(index))),
        }
    }

    /// Sends `signal` to all of `indexes`, and then waits until they have exited.
    pub(crate) async fn stop_nodes(
        &self,
        indexes: &[usize],
        signal: Signal,
        timeout: Duration,
    ) -> Result<()> {
        for &index in indexes {
            self.signal_node(index, signal)?;
            self.signal_node(index, Signal::CONT)?;
        }
        let deadline = tokio::time::Instant::now() + timeout;
        while let Some(&index) = indexes.iter().find(|&&index| !self.has_exited(index)) {
            let name = self.get_name(index);
            ensure!(
                tokio::time::Instant::now() < deadline,
                "node {name} still runs {timeout:?} after {signal:?}"
            );
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }

    /// Starts a stopped or a newly added node, and records its new pid in the cluster file.
    pub(crate) fn start_node(&mut self, index: usize) -> Result<()> {
        let log_file = File::options().create(true).append(true).open(self.get_log_path(index))?;
        let node = &mut self.file.nodes[index];
        let arguments = node.command.as_deref().expect("checked by attach_process");
        let mut command = Command::new(&arguments[0]);
        command.args(&arguments[1..]).stdin(Stdio::null()).stdout(log_file.try_clone()?).stderr(log_file);
        let mut child =
            command.process_group(0).spawn().with_context(|| format!("cannot start node {}", node.name))?;
        node.pid = child.id();
        let pidfd = open_pidfd(node.pid.expect("the child was not awaited"))?;
        match self.pidfds.get_mut(index) {
            Some(previous) => *previous = pidfd,
            None => self.pidfds.push(pidfd),
        }
        tokio::spawn(async move { child.wait().await });
        let new_file = tempfile::NamedTempFile::new_in(self.path.with_file_name("."))?;
        std::fs::write(&new_file, serde_json::to_vec_pretty(&self.file)?)?;
        new_file.persist(&self.path)?;
        Ok(())
    }

    /// Runs `kuroshio cluster` with `arguments`, which may add or remove the last node of the cluster file.
    pub(crate) async fn run_cluster_command(&mut self, arguments: &[&str]) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["cluster", "--directory"]).arg(self.path.with_file_name(".")).args(arguments);
        let output = command.kill_on_drop(true).output().await?;
        // A removal is recorded even if another fault keeps a node from confirming it. The injector runs
        // `cluster confirm` after that fault.
        let is_removed = String::from_utf8_lossy(&output.stdout).contains("Removed node ");
        ensure!(
            output.status.success() || is_removed,
            "`kuroshio cluster {}` failed: {}",
            arguments.join(" "),
            String::from_utf8_lossy(&output.stderr).trim_end()
        );
        // The command sorts the file by region, and the indexes must stay.
        let mut file = ClusterFile::load(&self.path)?;
        let find_index = |name: &str| self.file.nodes.iter().position(|known| known.name == name);
        file.nodes.sort_by_key(|node| find_index(&node.name).unwrap_or(usize::MAX));
        self.file = file;
        self.pidfds.truncate(self.file.nodes.len());
        Ok(())
    }

    /// Waits until the node's copy of the catalog lists every current node.
    pub(crate) async fn refresh_topology(&self, index: usize) -> Result<()> {
        self.send_request(index, self.http.get(format!("{}/v1/cluster", self.file.nodes[index].url)))
            .await
            .map(drop)
    }

    /// Replaces the node's injected faults with `faults`, the body of `PUT /v1/node/faults`.
    pub(crate) async fn put_faults(&self, index: usize, faults: &Json) -> Result<()> {
        let request = self.http.put(format!("{}/v1/node/faults", self.file.nodes[index].url)).json(faults);
        self.send_request(index, request).await.map(drop)
    }

    /// Fails with the node's own explanation if any of its replicas is not ready, which `/readyz` may tolerate.
    pub(crate) async fn check_readiness(&self, index: usize) -> Result<()> {
        let request = self.http.get(format!("{}/v1/node/status", self.file.nodes[index].url));
        let status: Json = self.send_request(index, request).await?.json().await?;
        let problems = &status["problems"];
        ensure!(
            problems.as_array().is_some_and(Vec::is_empty),
            "node {} has the problems {problems}",
            self.get_name(index)
        );
        Ok(())
    }

    async fn send_request(
        &self,
        index: usize,
        request: reqwest::RequestBuilder,
    ) -> Result<reqwest::Response> {
        let name = self.get_name(index);
        let response = request.bearer_auth(&self.file.admin_token).send().await;
        let response = response.with_context(|| format!("node {name} does not answer"))?;
        let status = response.status();
        ensure!(status.is_success(), "node {name} answers {status}: {}", response.text().await?.trim_end());
        Ok(response)
    }
}
