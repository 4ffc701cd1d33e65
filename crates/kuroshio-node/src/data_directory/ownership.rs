//! Binds the content of a data directory to its cluster, its node and its disk id.
//!
//! An installation replaces the identity file and keeps everything else, so that file does not prove whose the content is.
//! The log and the store therefore each have an owner file. The content is examined too, because earlier versions wrote none.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Error, Result, anyhow, ensure};
use kuroshio_catalog::{Catalog, ClusterSpec, Topology};
use kuroshio_proto::{DiskId, Key, NodeId, Route, Value, codec};
use kuroshio_replica::{EntryContent, Replica, decode_log_entry};
use kuroshio_state::{find_written_value, has_tenant_database};
use kuroshio_storage::StoreSnapshot;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    CATALOG_FILE, DataDirectory, DiskOwner, IDENTITY_FILE, LOG_DIRECTORY, STORE_DIRECTORY, is_access_error,
};
use crate::NodeConfig;
use crate::catalog_file::FileControlStorage;
use crate::files::{read_json_file, write_json_file};
use crate::node::RecoveredShards;

pub(super) const OWNER_FILE: &str = "owner.json";

#[derive(PartialEq, Serialize, Deserialize)]
struct OwnerFile {
    owner: DiskOwner,
    /// A node that is added under the name of a removed one has another id.
    node: NodeId,
    disk: DiskId,
    checksum: u32,
}

impl OwnerFile {
    fn new(owner: &DiskOwner, node: NodeId, disk: DiskId) -> Self {
        Self {
            owner: owner.clone(),
            node,
            disk,
            checksum: xxh3_64(&codec::encode(&(owner, node, disk))) as u32,
        }
    }
}

/// Returns a value that the store or an unapplied entry of the log holds for `key`.
fn find_replica_value(
    route: Route,
    key: &Key,
    shards: &RecoveredShards,
    snapshot: &dyn StoreSnapshot,
) -> Option<Value> {
    let payloads = shards.get(&route.shard).into_iter().flat_map(|shard| &shard.entries);
    let entries = payloads.filter_map(|(_, payload)| match decode_log_entry(payload.clone())? {
        (_, EntryContent::Data(entry)) => Some(entry),
        _ => None,
    });
    find_written_value(route, key, snapshot, entries).ok()?
}

impl DataDirectory {
    pub(super) fn list_owner_paths(&self) -> [PathBuf; 2] {
        [LOG_DIRECTORY, STORE_DIRECTORY].map(|name| self.path.join(name).join(OWNER_FILE))
    }

    /// Returns the owner files that exist and are intact.
    fn read_owner_files(&self) -> Result<Vec<OwnerFile>> {
        let mut files = Vec::new();
        for path in self.list_owner_paths() {
            match read_json_file::<OwnerFile>(&path) {
                Ok(file) if file == OwnerFile::new(&file.owner, file.node, file.disk) => files.push(file),
                Err(error) if is_access_error(&error) => return Err(error),
                _ => {}
            }
        }
        Ok(files)
    }

    fn build_refusal(&self, node: NodeId, content: &str) -> Error {
        let DiskOwner { cluster_id, node_name } = &self.identity.owner;
        anyhow!(
            "data_directory {} holds {content}, expected the data of node {node_name:?} (id {node}) of cluster \
             {cluster_id}; to start empty, move {LOG_DIRECTORY}, {STORE_DIRECTORY} and {CATALOG_FILE} out of it",
            self.path.display()
        )
    }

    /// Fails if an owner file does not name `node`. Returns the distinct disk ids of those files.
    pub(super) fn verify_owner_files(&self, node: NodeId) -> Result<Vec<DiskId>> {
        let mut disks = Vec::new();
        for file in self.read_owner_files()? {
            if (&file.owner, file.node) != (&self.identity.owner, node) {
                let DiskOwner { cluster_id, node_name } = file.owner;
                let content =
                    format!("the data of node {node_name:?} (id {}) of cluster {cluster_id}", file.node);
                return Err(self.build_refusal(node, &content));
            }
            disks.push(file.disk);
        }
        disks.dedup();
        Ok(disks)
    }

    /// Returns whether the identity file is as a power loss leaves an unsynced copy: empty, or with zeros at its end.
    pub(super) fn is_identity_unwritten(&self) -> bool {
        fs::read(self.path.join(IDENTITY_FILE))
            .is_ok_and(|content| content.last().is_none_or(|&byte| byte == 0))
    }

    /// Fails if the copy of the catalog is from another cluster. Returns whether an intact copy exists.
    pub(crate) fn verify_catalog_copy(&self, node: NodeId, spec: &ClusterSpec) -> Result<bool> {
        match Catalog::is_own_copy(&FileControlStorage::new(self.get_catalog_path()), spec) {
            Some(false) => Err(self.build_refusal(node, "the catalog of another cluster")),
            is_own_copy => Ok(is_own_copy.is_some()),
        }
    }

    /// Fails unless the recovered `shards` and the store of `snapshot` belong to `node` of the cluster of `spec`.
    pub(crate) fn verify_replicas(
        &self,
        node: NodeId,
        spec: &ClusterSpec,
        shards: &RecoveredShards,
        snapshot: &dyn StoreSnapshot,
        has_catalog_copy: bool,
    ) -> Result<()> {
        for (shard, recovered) in shards {
            if let Some(owner) = Replica::find_owner(recovered)?.filter(|&owner| owner != node) {
                return Err(self.build_refusal(
                    node,
                    &format!("the replica of shard {shard} of the node with id {owner}"),
                ));
            }
        }
        // A failed read gives no evidence. The replica repeats it, and handles the error.
        match Catalog::is_own_replica(spec, |route, key| find_replica_value(route, key, shards, snapshot)) {
            Some(false) => Err(self.build_refusal(node, "a replica of the catalog of another cluster")),
            None if !has_catalog_copy
                && self.read_owner_files()?.is_empty()
                && (!shards.is_empty() || has_tenant_database(snapshot).unwrap_or(false)) =>
            {
                let refusal = self.build_refusal(node, "replicas that name no cluster");
                Err(anyhow!(
                    "{refusal}; if they are this node's, run `kuroshio adopt-data --config FILE` once"
                ))
            }
            _ => Ok(()),
        }
    }

    /// Records the operator's statement that the content belongs to the stopped node of `config`. Content that names another
    /// cluster or node is still refused, here or at the start.
    pub fn adopt_content(config: &NodeConfig) -> Result<()> {
        let path = &config.data_directory;
        ensure!(
            path.join(STORE_DIRECTORY).try_exists()?,
            "data_directory {} has no {STORE_DIRECTORY}",
            path.display()
        );
        let (directory, node) = Self::open_own_directory(config, &config.load_spec()?)?;
        directory.claim_content(node)
    }

    /// Opens the directory of the node of `config`, and returns it with the id that `spec` gives that node.
    pub(crate) fn open_own_directory(config: &NodeConfig, spec: &ClusterSpec) -> Result<(Self, NodeId)> {
        let node = Topology::from_spec(spec).find_node(&config.name).map(|record| record.spec.id);
        let node =
            node.with_context(|| format!("name {:?} is not in {}", config.name, config.spec_file.display()))?;
        let owner = DiskOwner { cluster_id: config.cluster_id.clone(), node_name: config.name.clone() };
        let directory = Self::open(&config.data_directory, owner, Some(node))?;
        directory.verify_catalog_copy(node, spec)?;
        Ok((directory, node))
    }

    /// Writes the owner files. Call it after [`Self::verify_replicas`], and before a replica opens.
    pub(crate) fn claim_content(&self, node: NodeId) -> Result<()> {
        let paths = self.list_owner_paths();
        if self.read_owner_files()?.len() < paths.len() {
            let file = OwnerFile::new(&self.identity.owner, node, self.get_disk());
            paths.iter().try_for_each(|path| write_json_file(path, &file))?;
        }
        Ok(())
    }
}
