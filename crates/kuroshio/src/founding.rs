//! The files of a new cluster, which `init` and `dev` both write:
//!
//! ```text
//! founding.json      the cluster id, the admin token, the certificate authorities and the specification
//! cluster.json       the URLs, the admin token and the authority, for clients
//! cluster.lock       locked by each command from its first read to its last write
//! client-authority.crt
//! nodes/NAME/        everything that one node needs
//!   node.toml  spec.json  authority.crt  node.crt  node.key  gateway.crt  gateway.key  data/
//! ```

use std::collections::BTreeSet;
use std::fs::File;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kuroshio_catalog::{ClusterSpec, NodeSpec, RegionSpec, TokenHash, Topology};
use kuroshio_client::{ClusterFile, ClusterNode, is_remote_plaintext_url};
use kuroshio_node::files::{
    create_directory, read_pem_file, read_versioned_file, write_private_file, write_versioned_file,
};
use kuroshio_node::{CredentialsDigest, DataDirectory, DiskOwner, NodeConfig};
use kuroshio_progress::print_notice;
use kuroshio_proto::NodeId;
use kuroshio_transport::{ClusterAuthority, GATEWAY_ALIAS};
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};

use crate::rotating_secret::RotatingSecret;

pub const CLUSTER_FILE: &str = "cluster.json";
pub const CONFIG_FILE: &str = "node.toml";
pub const DATA_DIRECTORY: &str = "data";
const FOUNDING_FILE: &str = "founding.json";
const LOCK_FILE: &str = "cluster.lock";
const CLIENT_AUTHORITY_FILE: &str = "client-authority.crt";
/// Earlier releases wrote it. It lacks the constraints on IP addresses.
const BORINGSSL_AUTHORITY_FILE: &str = "client-authority-boringssl.crt";
const AUTHORITY_FILE: &str = "authority.crt";
const NODE_CERTIFICATE_FILE: &str = "node.crt";
pub const NODE_KEY_FILE: &str = "node.key";
const GATEWAY_CERTIFICATE_FILE: &str = "gateway.crt";
const GATEWAY_KEY_FILE: &str = "gateway.key";
/// The longest lifetime that Apple's platforms accept from a private authority.
const GATEWAY_CERTIFICATE_LIFETIME: Duration = Duration::from_secs(825 * 24 * 3600);

/// The secrets and the specification of a cluster. Nodes never get this file.
#[derive(Clone, Serialize, Deserialize)]
pub struct Founding {
    cluster_id: String,
    pub admin_token: RotatingSecret,
    /// The certificate and the key of the authority for the links between nodes.
    pub peer_authority: RotatingSecret,
    pub client_certificates: ClientCertificates,
    pub spec: ClusterSpec,
    /// Whether a rotation has yet to write the files of some nodes.
    #[serde(default)]
    pub has_unwritten_files: bool,
    /// The results of [`Self::hash_secrets`] before each step of a rotation.
    #[serde(default)]
    pub earlier_secret_hashes: BTreeSet<String>,
    /// The ids that `spec` once had and the catalog later lacked, because it resumed from old disks.
    #[serde(default)]
    pub lost_node_ids: BTreeSet<NodeId>,
    /// The plan's `[config]` as TOML, unless an earlier release wrote the file.
    #[serde(default)]
    pub planned_config: Option<String>,
}

/// The source of the certificates that clients see.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientCertificates {
    /// The cluster has an authority for them. Each names its node's host and all of `shared_hosts`.
    Generated {
        authority: RotatingSecret,
        shared_hosts: Vec<String>,
        /// The hosts beyond the current ones for which a new authority is valid.
        #[serde(default)]
        permitted_hosts: Vec<String>,
    },
    /// The operator provides them, or clients use plain text.
    External { authority_pem: Option<String> },
}

/// The settings of one node that its specification does not hold.
pub struct NodeSettings {
    pub client_listen_address: SocketAddr,
    pub peer_listen_address: SocketAddr,
    pub memory_mib: usize,
    pub worker_thread_count: usize,
}

impl NodeSettings {
    /// Listens on all interfaces, unless `host` is a loopback address.
    pub fn new(host: &str, [client_port, peer_port]: [u16; 2], memory_mib: usize, core_count: usize) -> Self {
        let listen_ip = match host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        Self {
            client_listen_address: SocketAddr::new(listen_ip, client_port),
            peer_listen_address: SocketAddr::new(listen_ip, peer_port),
            memory_mib,
            worker_thread_count: choose_event_loop_count(core_count),
        }
    }
}

/// Returns the default `worker_thread_count`. On two cores, a second event loop would cause more packets and wake-ups,
/// and compete with the log, the store and the kernel's network work (`journal/decisions/tick.md`).
pub fn choose_event_loop_count(core_count: usize) -> usize {
    if core_count == 2 { 1 } else { core_count }
}

/// Accepts an IP address or a DNS name as the value of `field`.
pub fn validate_host(field: &str, host: &str) -> Result<()> {
    ensure!(
        ServerName::try_from(host).is_ok(),
        "{field} is {host:?}, expected a DNS name or an IP address, without a port"
    );
    Ok(())
}

/// Returns `host:port`, with brackets around an IPv6 address.
pub fn format_address(host: &str, port: u16) -> String {
    host.parse().map_or_else(|_| format!("{host}:{port}"), |ip| SocketAddr::new(ip, port).to_string())
}

/// Returns the section of `node.toml` that selects the generated certificate for clients.
pub fn build_client_tls_section() -> toml::Table {
    toml::toml! {
        [client_tls]
        certificate_file = GATEWAY_CERTIFICATE_FILE
        key_file = GATEWAY_KEY_FILE
    }
}

pub fn generate_admin_token() -> Result<String> {
    Ok(hex::encode(rand::random::<[u8; 32]>()))
}

pub fn generate_authority() -> Result<String> {
    Ok(ClusterAuthority::generate()?.to_pem())
}

fn parse_client_host(node: &NodeSpec) -> Result<String> {
    let url = reqwest::Url::parse(&node.client_url)?;
    Ok(url.host_str().unwrap_or_default().trim_matches(['[', ']']).into())
}

/// Returns an authority that is valid only for `nodes` and for `other_hosts`.
pub fn generate_client_authority<'a>(
    nodes: impl IntoIterator<Item = &'a NodeSpec>,
    other_hosts: [&[String]; 2],
) -> Result<String> {
    let mut hosts = other_hosts.concat();
    for node in nodes {
        hosts.push(parse_client_host(node)?);
    }
    Ok(ClusterAuthority::generate_for_hosts(&hosts)?.to_pem())
}

/// Returns the certificates of the valid authorities, without their keys.
fn build_trust_bundle(authority: &RotatingSecret) -> Result<String> {
    authority
        .iter_valid_secrets()
        .map(|pem| Ok(ClusterAuthority::from_pem(pem)?.get_certificate_pem().to_owned()))
        .collect()
}

/// Waits until no other command changes `directory`, and excludes them until the returned file is closed.
pub fn lock_directory(directory: &Path) -> Result<File> {
    let acquire_lock = || {
        create_directory(directory)?;
        let file = File::options().append(true).create(true).mode(0o600).open(directory.join(LOCK_FILE))?;
        if file.try_lock().is_err() {
            print_notice!("Waiting for another command in {}.", directory.display());
            file.lock()?;
        }
        anyhow::Ok(file)
    };
    acquire_lock().with_context(|| format!("cannot lock {}", directory.display()))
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

/// Returns the instructions for clients that reach a node by its IP address through BoringSSL.
pub fn describe_boringssl_settings() -> String {
    format!(
        "Clients that use BoringSSL, such as gRPC for C++ or Python, need {CLIENT_AUTHORITY_FILE} and the channel \
         option grpc.ssl_target_name_override={GATEWAY_ALIAS}."
    )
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
        let admin_token = generate_admin_token()?;
        Ok(Self {
            cluster_id: hex::encode(rand::random::<[u8; 8]>()),
            spec: ClusterSpec::plan_cluster(regions, nodes, shards_per_node, &admin_token)?,
            admin_token: RotatingSecret::new(admin_token),
            peer_authority: RotatingSecret::new(generate_authority()?),
            client_certificates: ClientCertificates::External { authority_pem: None },
            has_unwritten_files: false,
            earlier_secret_hashes: BTreeSet::new(),
            lost_node_ids: BTreeSet::new(),
            planned_config: None,
        })
    }

    /// Returns the cluster that was founded in `directory`, if there is one.
    pub fn load_founding(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(FOUNDING_FILE);
        path.exists().then(|| read_versioned_file(&path)).transpose()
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
        if let Some(pem) = self.build_client_trust_bundle()? {
            write_private_file(&directory.join(CLIENT_AUTHORITY_FILE), pem.as_bytes())?;
        }
        // From the first step of a rotation, the file would lack a valid authority.
        let outdated_path = directory.join(BORINGSSL_AUTHORITY_FILE);
        if self.peer_authority.get_standby_secret().is_some() && outdated_path.exists() {
            std::fs::remove_file(&outdated_path)
                .with_context(|| format!("cannot remove {}", outdated_path.display()))?;
            print_notice!("Removed {BORINGSSL_AUTHORITY_FILE}. {}", describe_boringssl_settings());
        }
        write_versioned_file(&directory.join(FOUNDING_FILE), self)
    }

    /// Issues the certificates of `node`, and writes them with the specification.
    pub fn write_node_files(&self, directory: &Path, node: &NodeSpec) -> Result<()> {
        let node_directory = get_node_directory(directory, &node.name);
        let write_file = |name, text: &str| write_private_file(&node_directory.join(name), text.as_bytes());
        let credentials =
            ClusterAuthority::from_pem(&self.peer_authority.active)?.issue_node_credentials(node.id)?;
        write_file(AUTHORITY_FILE, &build_trust_bundle(&self.peer_authority)?)?;
        write_file(NODE_CERTIFICATE_FILE, &credentials.certificate_pem)?;
        write_file(NODE_KEY_FILE, &credentials.key_pem)?;
        if let ClientCertificates::Generated { authority, shared_hosts, .. } = &self.client_certificates {
            let hosts = [&[parse_client_host(node)?], &shared_hosts[..]].concat();
            let authority = ClusterAuthority::from_pem(&authority.active)?;
            let issued = authority.issue_server_certificate(hosts, GATEWAY_CERTIFICATE_LIFETIME)?;
            write_file(GATEWAY_CERTIFICATE_FILE, &issued.certificate_pem)?;
            write_file(GATEWAY_KEY_FILE, &issued.key_pem)?;
        }
        write_versioned_file(&node_directory.join("spec.json"), &self.build_node_spec())
    }

    /// Records the current regions and nodes.
    pub fn adopt_topology(&mut self, topology: Topology) {
        let Topology { nodes, removed_nodes, .. } = Topology::from_spec(&self.spec);
        self.lost_node_ids.extend(nodes.into_keys().chain(removed_nodes));
        self.lost_node_ids
            .retain(|id| !topology.nodes.contains_key(id) && !topology.removed_nodes.contains(id));
        self.spec.later_topology = Some(topology);
    }

    fn build_node_spec(&self) -> ClusterSpec {
        ClusterSpec {
            admin_token_hash: TokenHash::from_token(&self.admin_token.active),
            standby_admin_token_hash: self.admin_token.get_standby_secret().map(TokenHash::from_token),
            retired_admin_token_hashes: Some(
                self.spec.retired_admin_token_hashes.clone().unwrap_or_default(),
            ),
            ..self.spec.clone()
        }
    }

    /// Returns the hash that a node reports if it accepts exactly the valid authorities and admin tokens.
    pub fn hash_secrets(&self) -> Result<String> {
        Ok(CredentialsDigest::hash_secrets(
            &build_trust_bundle(&self.peer_authority)?,
            &self.build_node_spec(),
        ))
    }

    /// Returns the results of [`Self::hash_secrets`] now and before earlier steps.
    pub fn list_known_secret_hashes(&self) -> Result<BTreeSet<String>> {
        let mut hashes = self.earlier_secret_hashes.clone();
        // Earlier releases recorded no hash for their steps.
        for admin_token in [self.admin_token.clone(), self.admin_token.revert_step()] {
            for peer_authority in [self.peer_authority.clone(), self.peer_authority.revert_step()] {
                hashes.insert(
                    Self { admin_token: admin_token.clone(), peer_authority, ..self.clone() }
                        .hash_secrets()?,
                );
            }
        }
        Ok(hashes)
    }

    /// Returns whether a node with `digest` has loaded the current secrets, and the certificates in its directory.
    pub fn is_digest_current(
        &self,
        directory: &Path,
        node_name: &str,
        digest: &CredentialsDigest,
    ) -> Result<bool> {
        let is_loaded = |name, hash: &String| {
            let pem = read_pem_file(&get_node_directory(directory, node_name).join(name));
            pem.is_ok_and(|pem| CredentialsDigest::hash_certificate(&pem) == *hash)
        };
        let is_external = matches!(self.client_certificates, ClientCertificates::External { .. });
        Ok(digest.secrets == self.hash_secrets()?
            && is_loaded(NODE_CERTIFICATE_FILE, &digest.peer_certificate)
            && digest
                .client_certificate
                .iter()
                .all(|hash| is_external || is_loaded(GATEWAY_CERTIFICATE_FILE, hash)))
    }

    /// Fails if clients would refuse the generated certificate of a new node on `host`.
    pub fn validate_new_host(&self, host: &str) -> Result<()> {
        let ClientCertificates::Generated { authority, .. } = &self.client_certificates else {
            return Ok(());
        };
        for pem in [authority.active.as_str()].into_iter().chain(authority.get_next_secret()) {
            ensure!(
                ClusterAuthority::from_pem(pem)?.permits_host(host)?,
                "--host is {host:?}, expected a host for which the clients' certificate authority is valid; run \
                 `kuroshio cluster rotate authority prepare --permit-host {host}` and its `switch` step first"
            );
        }
        Ok(())
    }

    fn build_client_trust_bundle(&self) -> Result<Option<String>> {
        match &self.client_certificates {
            ClientCertificates::Generated { authority, .. } => build_trust_bundle(authority).map(Some),
            ClientCertificates::External { authority_pem } => Ok(authority_pem.clone()),
        }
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
            authority_file = AUTHORITY_FILE
            certificate_file = NODE_CERTIFICATE_FILE
            key_file = NODE_KEY_FILE
        };
        merge_table(&mut table, overrides);
        let text = toml::to_string(&table)?;
        let validate_text = || toml::from_str::<NodeConfig>(&text)?.validate_fields();
        validate_text().with_context(|| format!("the configuration of node {node_name:?} is invalid"))?;
        Ok(text)
    }

    /// Describes the cluster to its clients.
    pub fn build_cluster_file(&self) -> Result<ClusterFile> {
        let Topology { regions, nodes, .. } = Topology::from_spec(&self.spec);
        let describe_node = |node: &NodeSpec| ClusterNode {
            name: node.name.clone(),
            region: regions[&node.id.get_region()].name.clone(),
            url: node.client_url.clone(),
            pid: None,
            data_directory: None,
            command: None,
        };
        Ok(ClusterFile {
            admin_token: self.admin_token.active.clone(),
            authority_pem: self.build_client_trust_bundle()?,
            // A node has such a URL only if its operator set `allow_plaintext_clients`.
            allow_plaintext: nodes.values().any(|node| is_remote_plaintext_url(&node.spec.client_url)),
            regions: regions.values().map(|region| region.name.clone()).collect(),
            rtt_ms: regions.values().map(|region| region.rtt_ms.clone()).collect(),
            nodes: nodes.values().map(|node| describe_node(&node.spec)).collect(),
        })
    }
}
