//! The file `cluster.json`, which describes a running cluster to its clients.

use std::fmt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{ClientConfig, is_remote_plaintext_url};

/// The content of `cluster.json`.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// The token that is valid for every operation.
    pub admin_token: String,
    /// The authorities of the nodes' TLS certificates, unless the system's root certificates include them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority_pem: Option<String>,
    /// Whether the URLs of other machines may have the scheme `http`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_plaintext: bool,
    /// The names of the regions.
    pub regions: Vec<String>,
    /// The round-trip time between each pair of `regions`.
    pub rtt_ms: Vec<Vec<f64>>,
    /// The nodes of all regions.
    pub nodes: Vec<ClusterNode>,
}

/// Omits the admin token, so that a log line does not disclose it.
impl fmt::Debug for ClusterFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ClusterFile")
            .field("regions", &self.regions)
            .field("rtt_ms", &self.rtt_ms)
            .field("nodes", &self.nodes)
            .finish_non_exhaustive()
    }
}

/// One node of a [`ClusterFile`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterNode {
    /// The node's name.
    pub name: String,
    /// The name of its region.
    pub region: String,
    /// The URL of its gateway.
    pub url: String,
    /// Its process id, if it runs on this machine.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    /// Its data directory, if it runs on this machine.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_directory: Option<PathBuf>,
    /// The argument vector that starts it again, if it runs on this machine.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub command: Option<Vec<String>>,
}

/// The reason that a cluster file cannot be loaded.
#[derive(Debug, thiserror::Error)]
pub enum ClusterFileError {
    /// The file at the path cannot be read as text.
    #[error("cannot read the cluster file {0}: {1}")]
    Unreadable(PathBuf, std::io::Error),
    /// The file at the path does not have the expected form.
    #[error("the cluster file {0} is malformed: {1}")]
    Malformed(PathBuf, serde_json::Error),
    /// The file at the path has the `http` URL of another machine, and does not allow that.
    #[error(
        "the cluster file {0} has the URL {1}, which would send the token unencrypted, expected https, a loopback \
         address or the field \"allow_plaintext\": true"
    )]
    PlaintextUrl(PathBuf, String),
}

impl ClusterFile {
    /// Reads the file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ClusterFileError> {
        let path = path.as_ref();
        let text = std::fs::read_to_string(path)
            .map_err(|error| ClusterFileError::Unreadable(path.into(), error))?;
        let file: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| ClusterFileError::Malformed(path.into(), error))?;
        match file.nodes.iter().find(|node| !file.allow_plaintext && is_remote_plaintext_url(&node.url)) {
            Some(node) => Err(ClusterFileError::PlaintextUrl(path.into(), node.url.clone())),
            None => Ok(file),
        }
    }

    /// Returns the default settings of a client in `region` that uses the admin token.
    pub fn build_client_config(&self, region: &str) -> ClientConfig {
        let config = ClientConfig::new(self.get_gateway_urls(region), &self.admin_token);
        ClientConfig {
            authority_pem: self.authority_pem.clone(),
            allow_plaintext: self.allow_plaintext,
            ..config
        }
    }

    /// Returns the URLs of the nodes in `region`.
    pub fn get_gateway_urls(&self, region: &str) -> Vec<String> {
        self.nodes.iter().filter(|node| node.region == region).map(|node| node.url.clone()).collect()
    }
}
