//! The node's part in a rolling upgrade.

use std::collections::BTreeMap;
use std::io;

use anyhow::{Context, Result};
use kuroshio_catalog::{Catalog, ClusterSpec, Topology, VersionRecord};
use kuroshio_proto::ProtocolVersion;

use crate::catalog_file::FileControlStorage;
use crate::node::{Node, exit_process};
use crate::status::NodeAnswer;
use crate::{DataDirectory, NodeConfig};

/// Returns the record of `directory`. Releases before `3fea47d4` stored none, so their copy of the catalog stands in.
pub(crate) fn find_version_record(directory: &DataDirectory, spec: &ClusterSpec) -> Option<VersionRecord> {
    directory.get_version_record().or_else(|| {
        let storage = FileControlStorage::new(directory.get_catalog_path());
        Catalog::read_copy_version(&storage, spec).map(VersionRecord::from_founding_version)
    })
}

/// Fails if the data directory or `spec`, which has the topology of a joining node, shows that this program must not start.
pub(crate) fn require_supported_version(
    config: &NodeConfig,
    directory: &DataDirectory,
    spec: &ClusterSpec,
) -> Result<()> {
    let program = config.get_protocol_version();
    // The specification is not updated, so its version is only a lower bound.
    let spec_version = Topology::from_spec(spec).cluster_version.active.max(program);
    VersionRecord::from_founding_version(spec_version).require_support(program)?;
    (find_version_record(directory, spec).map_or(Ok(()), |record| record.require_support(program)))
        .with_context(|| format!("cannot use data_directory {}", config.data_directory.display()))
}

impl Node {
    /// Returns the versions that the node offers to its peers. After a finalization they exclude the earlier program,
    /// which an empty disk would not refuse. During a migration they do too, because that program may still be running.
    pub(crate) fn list_protocol_versions(&self, topology: &Topology) -> Vec<ProtocolVersion> {
        let program = self.config.get_protocol_version();
        let stored = self.directory.get_version_record().unwrap_or_default();
        let oldest =
            topology.cluster_version.active.max(stored.active).clamp(program.get_oldest_supported(), program);
        (oldest.0..=program.0).rev().map(ProtocolVersion).collect()
    }

    /// Returns the reason for which the node is not ready, if `topology` is from before the end of a migration.
    pub(crate) fn describe_migration(&self, topology: &Topology) -> Option<String> {
        let active = topology.cluster_version.active;
        (self.get_catalog().is_ready() && active < self.config.get_protocol_version().get_oldest_supported())
            .then(|| format!("the migration from cluster version {active} waits for a quorum of the catalog"))
    }

    /// Keeps the data directory's record current, and ends the process if the cluster version excludes its program.
    pub(crate) async fn follow_cluster_version(&self) {
        let store_record = |record: VersionRecord| {
            let node = self.share_node();
            let write =
                self.background_pool.spawn_blocking(move || node.directory.write_version_record(record));
            async { write.await?.map_err(|error| io::Error::other(format!("{error:#}"))) }
        };
        let (program, stored) = (self.config.get_protocol_version(), self.directory.get_version_record());
        let error = self.get_catalog().follow_cluster_version(program, stored, store_record).await;
        tracing::error!(%error, "stopping the node");
        exit_process(1)
    }
}

/// Describes an upgrade that has begun and is not finalized.
pub(crate) fn describe_upgrade(nodes: &[NodeAnswer], cluster_version: ProtocolVersion) -> Option<String> {
    let statuses = || nodes.iter().flat_map(|node| &node.status);
    let mut node_counts = BTreeMap::<_, usize>::new();
    statuses().for_each(|status| *node_counts.entry(status.protocol_version).or_default() += 1);
    let (latest, upgraded_count) =
        node_counts.pop_last().filter(|&(latest, _)| latest == cluster_version.get_next())?;
    let advice = match statuses().any(|status| status.min_protocol_version > cluster_version) {
        true => "its finalization has not ended, so repeat `kuroshio cluster finalize`",
        false => "a downgrade works until `kuroshio cluster finalize`",
    };
    Some(format!("{upgraded_count} of {} nodes have protocol version {latest}; {advice}", nodes.len()))
}
