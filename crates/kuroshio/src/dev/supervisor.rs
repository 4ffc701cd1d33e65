//! Starts the node processes of `kuroshio dev`, waits until they are ready, and stops them on a signal.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::stream::{FuturesUnordered, StreamExt};
use kuroshio_client::{ClusterFile, ClusterNode};
use kuroshio_node::files::write_json_file;
use kuroshio_progress::{print_message, print_notice};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use crate::founding::{CLUSTER_FILE, get_node_directory};

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The interval at which the reason for a slow start is printed.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(15);
/// The time after SIGTERM at which a node is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

fn get_log_path(directory: &Path, node: &ClusterNode) -> PathBuf {
    get_node_directory(directory, &node.name).join("node.log")
}

fn spawn_node(directory: &Path, node: &ClusterNode) -> Result<Child> {
    let command = node.command.as_deref().expect("a local node has a command");
    let log_file = File::options().create(true).append(true).open(get_log_path(directory, node))?;
    Command::new(&command[0])
        .args(&command[1..])
        .stdin(Stdio::null())
        .stdout(log_file.try_clone()?)
        .stderr(log_file)
        .kill_on_drop(true)
        .spawn()
        .with_context(|| format!("cannot start node {}", node.name))
}

async fn wait_until_ready(cluster: &ClusterFile) -> Result<()> {
    let client = reqwest::Client::builder().no_proxy().timeout(PROGRESS_INTERVAL).build()?;
    let mut next_progress = tokio::time::Instant::now() + PROGRESS_INTERVAL;
    for node in &cluster.nodes {
        loop {
            // The token tells this cluster's nodes from those of another that holds the same ports.
            let request =
                client.get(format!("{}/v1/node/status", node.url)).bearer_auth(&cluster.admin_token);
            let read_status = async { request.send().await?.error_for_status()?.json().await };
            let cause = match read_status.await {
                Ok(kuroshio_node::NodeStatus { problems, .. }) if problems.is_empty() => break,
                Ok(status) => status.problems.join("; "),
                Err(error) => error.to_string(),
            };
            if tokio::time::Instant::now() >= next_progress {
                next_progress += PROGRESS_INTERVAL;
                print_notice!("Waiting for node {}: {cause}", node.name);
            }
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// Announces the cluster once it is ready, and then reports nodes that exit. It returns only an error.
async fn watch_nodes(cluster: &ClusterFile, directory: &Path, children: &mut [Child]) -> Result<()> {
    let waits = children.iter_mut().zip(&cluster.nodes);
    let mut exits: FuturesUnordered<_> =
        waits.map(|(child, node)| async move { (node, child.wait().await) }).collect();
    tokio::select! {
        result = wait_until_ready(cluster) => result?,
        Some((node, status)) = exits.next() => {
            let log_path = get_log_path(directory, node);
            let log = std::fs::read_to_string(&log_path).unwrap_or_default();
            let last_line = log.lines().last().unwrap_or_default();
            bail!("node {} ended with {} (see {}): {last_line}", node.name, status?, log_path.display());
        }
    }
    let cluster_path = directory.join(CLUSTER_FILE);
    write_json_file(&cluster_path, cluster)?;
    for region in &cluster.regions {
        print_message!("{region:<12} {}", cluster.get_gateway_urls(region).join(" "));
    }
    print_message!(
        "{} nodes are ready. The admin token is in {}. Ctrl-C stops them.",
        cluster.nodes.len(),
        cluster_path.display()
    );
    while let Some((node, status)) = exits.next().await {
        print_notice!("Node {} ended with {}.", node.name, status?);
    }
    std::future::pending().await
}

async fn stop_nodes(children: &mut [Child]) {
    for pid in children.iter().filter_map(|child| Pid::from_raw(child.id()? as i32)) {
        // A paused node handles SIGTERM only after SIGCONT. An error means that the node has already ended.
        let _ = kill_process(pid, Signal::TERM).and_then(|()| kill_process(pid, Signal::CONT));
    }
    let waits = futures::future::join_all(children.iter_mut().map(Child::wait));
    if tokio::time::timeout(STOP_TIMEOUT, waits).await.is_err() {
        futures::future::join_all(children.iter_mut().map(Child::kill)).await;
    }
}

pub async fn supervise_nodes(mut cluster: ClusterFile, directory: &Path) -> Result<()> {
    let stop_signal = kuroshio_node::listen_for_stop_signal()?;
    let mut children = Vec::new();
    for node in &mut cluster.nodes {
        let child = spawn_node(directory, node)?;
        node.pid = child.id();
        children.push(child);
    }
    let result = tokio::select! {
        result = watch_nodes(&cluster, directory, &mut children) => result,
        () = stop_signal => Ok(()),
    };
    stop_nodes(&mut children).await;
    result
}
