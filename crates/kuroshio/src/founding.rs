//! The files of a new cluster, which `init` and `dev` both write:
//!
//! ```text
//! founding.json      the cluster id, the admin token, the certificate authority and the specification
//! nodes/NAME/        everything that one node needs
//!   node.toml  spec.json  authority.crt  node.crt  node.key  data/
//! ```

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kuroshio_client::{ClusterFile, ClusterNode};
use kuroshio_control::{ClusterSpec, NodeSpec, RegionSpec, Topology};
use kuroshio_node::files::{read_json_file, write_json_file, write_private_file};
use kuroshio_node::{DataDirectory, DiskOwner, NodeConfig};
use kuroshio_transport::ClusterAuthority;
use serde::{Deserialize, Serialize};

pub const CLUSTER_FILE: &str = "cluster.json";
pub const CONFIG_FILE: &str = "node.toml";
pub const DATA_DIRECTORY: &str = "data";
const FOUNDING_FILE: &str = "founding.json";

/// The secrets and the specification of a cluster. Nodes never get this file.
#[derive(Serialize, Deserialize)]
pub struct Founding {
    cluster_id: String,
    admin_token: String,
    authority_pem: String,
    pub spec: ClusterSpec,
}

/// The settings of one node that its specification does not hold.
pub struct NodeSettings {
    pub client_listen_address: SocketAddr,
    pub peer_listen_address: SocketAddr,
    pub memory_mib: usize,
    pub worker_thread_count: usize,
}

pub fn get_node_directory(directory: &Path, node_name: &str) -> PathBuf {
    directory.join("nodes").join(node_name)
}

/// Accepts the names that are safe as the name of a directory.
pub fn validate_node_name(name: &str) -> Result<()> {
    let is_valid_character = |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
    ensure!(
        !name.is_empty() && !name.starts_with('.') && name.chars().all(is_valid_character),
        "node name {name:?} is invalid, expected letters, digits, '-', '_' and '.', and no leading '.'"
    );
    Ok(())
}

/// Copies the fields of `overrides` into `table`, recursively.
pub fn merge_table(table: &mut toml::Table, overrides: &toml::Table) {
    for (key, value) in overrides {
        match (table.get_mut(key), value) {
            (Some(toml::Value::Table(inner)), toml::Value::Table(overrides)) => merge_table(inner, overrides),
            _ => drop(table.insert(key.clone(), value.clone())),
        }
    }
}

impl Founding {
    /// Places the shards and generates the secrets.
    pub fn plan_founding(
        regions: Vec<RegionSpec>,
        nodes: Vec<NodeSpec>,
        shards_per_node: usize,
    ) -> Result<Self> {
        nodes.iter().try_for_each(|node| validate_node_name(&node.name))?;
        let admin_token = hex::encode(rand::random::<[u8; 32]>());
        Ok(Self {
            cluster_id: hex::encode(rand::random::<[u8; 8]>()),
            spec: ClusterSpec::plan_cluster(regions, nodes, shards_per_node, &admin_token)?,
            admin_token,
            authority_pem: ClusterAuthority::generate()?.to_pem(),
        })
    }

    /// Returns the cluster that was founded in `directory`, if there is one.
    pub fn load_founding(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(FOUNDING_FILE);
        path.exists().then(|| read_json_file(&path)).transpose()
    }

    /// Writes the certificates and the data directory of each node. The founding file comes last, so that an
    /// interrupted run starts over.
    pub fn write_founding(&self, directory: &Path) -> Result<()> {
        for node in &self.spec.nodes {
            let data_directory = get_node_directory(directory, &node.name).join(DATA_DIRECTORY);
            ensure!(
                data_directory.read_dir().map_or(0, Iterator::count) <= 1,
                "{} holds the data of another cluster, expected an unused directory",
                data_directory.display()
            );
            self.write_node_files(directory, node)?;
            DataDirectory::initialize_directory(&data_directory, self.get_owner(&node.name), node.disk)?;
        }
        self.save_founding(directory)
    }

    pub fn save_founding(&self, directory: &Path) -> Result<()> {
        write_json_file(&directory.join(FOUNDING_FILE), self)
    }

    /// Issues the certificate of `node`, and writes it with the specification.
    pub fn write_node_files(&self, directory: &Path, node: &NodeSpec) -> Result<()> {
        let node_directory = get_node_directory(directory, &node.name);
        let credentials = ClusterAuthority::from_pem(&self.authority_pem)?.issue_node_credentials(node.id)?;
        write_private_file(&node_directory.join("authority.crt"), credentials.authority_pem.as_bytes())?;
        write_private_file(&node_directory.join("node.crt"), credentials.certificate_pem.as_bytes())?;
        write_private_file(&node_directory.join("node.key"), credentials.key_pem.as_bytes())?;
        write_json_file(&node_directory.join("spec.json"), &self.spec)
    }

    pub fn get_owner(&self, node_name: &str) -> DiskOwner {
        DiskOwner { cluster_id: self.cluster_id.clone(), node_name: node_name.into() }
    }

    /// Returns the validated text of `node.toml`, with `overrides` applied.
    pub fn render_config(
        &self,
        node_name: &str,
        settings: &NodeSettings,
        overrides: &toml::Table,
    ) -> Result<String> {
        let (name, cluster_id) = (node_name.to_owned(), self.cluster_id.clone());
        let client_listen_address = settings.client_listen_address.to_string();
        let peer_listen_address = settings.peer_listen_address.to_string();
        let memory_mib = i64::try_from(settings.memory_mib)?;
        let worker_thread_count = i64::try_from(settings.worker_thread_count)?;
        let mut table = toml::toml! {
            name = name
            cluster_id = cluster_id
            spec_file = "spec.json"
            data_directory = DATA_DIRECTORY
            client_listen_address = client_listen_address
            peer_listen_address = peer_listen_address
            memory_mib = memory_mib
            worker_thread_count = worker_thread_count

            [peer_tls]
            authority_file = "authority.crt"
            certificate_file = "node.crt"
            key_file = "node.key"
        };
        merge_table(&mut table, overrides);
        let text = toml::to_string(&table)?;
        let validate_text = || toml::from_str::<NodeConfig>(&text)?.validate_fields();
        validate_text().with_context(|| format!("the configuration of node {node_name:?} is invalid"))?;
        Ok(text)
    }

    /// Describes the cluster to its clients.
    pub fn build_cluster_file(&self) -> ClusterFile {
        let Topology { regions, nodes, .. } = Topology::from_spec(&self.spec);
        let describe_node = |node: &NodeSpec| ClusterNode {
            name: node.name.clone(),
            region: regions[&node.id.get_region()].name.clone(),
            url: node.client_url.clone(),
            pid: None,
            data_directory: None,
            command: None,
        };
        ClusterFile {
            admin_token: self.admin_token.clone(),
            regions: regions.values().map(|region| region.name.clone()).collect(),
            rtt_ms: regions.values().map(|region| region.rtt_ms.clone()).collect(),
            nodes: nodes.values().map(|node| describe_node(&node.spec)).collect(),
        }
    }
}
