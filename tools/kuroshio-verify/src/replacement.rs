//! The temporary replacement of a node, through `kuroshio cluster`.
//!
//! A spare node joins and another node of its region drains. Later that node resumes, and the spare drains and is
//! removed, so the cluster ends with the nodes that the clients know. Only the commands are awaited: the
//! replicas move while other faults are injected.

use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;

use crate::nodes::NodeControl;

/// The distance from a node's client port to its peer port in `kuroshio dev`.
const PEER_PORT_OFFSET: u16 = 1000;

/// A replacement in progress. The spare is the last node of the cluster file.
pub(crate) struct Replacement {
    spare_name: String,
    /// The node that drains, until it has resumed.
    replaced_name: Option<String>,
}

impl Replacement {
    /// Adds a spare to the region of the node at `index`, and starts to drain that node.
    pub(crate) async fn start(nodes: &mut NodeControl, index: usize, spare_name: String) -> Result<Self> {
        let (replaced_name, region) =
            (nodes.get_name(index).to_owned(), nodes.file.nodes[index].region.clone());
        let ports =
            nodes.file.nodes.iter().filter_map(|node| node.url.rsplit(':').next()?.parse::<u16>().ok());
        let port = ports.max().context("no url has a port")? + 1;
        let flags = format!(
            "--zone=spare --host=127.0.0.1 --client-port={port} --peer-port={} --core-count=1 --memory-mib=512",
            port + PEER_PORT_OFFSET
        );
        let arguments = ["add-node", &spare_name, "--region", &region].into_iter().chain(flags.split(' '));
        nodes.run_cluster_command(&arguments.collect::<Vec<_>>()).await?;
        nodes.start_node(nodes.file.nodes.len() - 1)?;
        nodes.run_cluster_command(&["drain", &replaced_name, "--no-wait"]).await?;
        Ok(Self { spare_name, replaced_name: Some(replaced_name) })
    }

    /// Resumes the replaced node and starts to drain the spare. Returns false if that was done before.
    pub(crate) async fn reverse_direction(&mut self, nodes: &mut NodeControl) -> Result<bool> {
        let Some(replaced_name) = self.replaced_name.take() else { return Ok(false) };
        nodes.run_cluster_command(&["resume", &replaced_name]).await?;
        nodes.run_cluster_command(&["drain", &self.spare_name, "--no-wait"]).await?;
        Ok(true)
    }

    /// Waits until the spare has no replica, and removes it.
    pub(crate) async fn finish(mut self, nodes: &mut NodeControl, timeout: Duration) -> Result<()> {
        self.reverse_direction(nodes).await?;
        let drain = ["drain", &self.spare_name];
        let result = tokio::time::timeout(timeout, nodes.run_cluster_command(&drain)).await;
        result
            .with_context(|| format!("node {} still has replicas after {timeout:?}", self.spare_name))??;
        let index = nodes.file.nodes.len() - 1;
        let data_directory = nodes.get_data_directory(index).to_owned();
        nodes.stop_nodes(&[index], Signal::KILL, timeout).await?;
        nodes.run_cluster_command(&["remove", &self.spare_name]).await?;
        Ok(std::fs::remove_dir_all(data_directory)?)
    }
}
