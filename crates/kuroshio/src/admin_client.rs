//! Calls the administrative HTTP routes of the nodes in a cluster file.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use futures::{StreamExt, stream};
use kuroshio_catalog::RegionSpec;
use kuroshio_client::{ClusterFile, ClusterNode};
use kuroshio_node::files::read_pem_file;
use kuroshio_node::{
    ClusterStatus, DatabaseRanking, FORCE_RECOVERY_PATH, ForcedRecovery, INSPECTION_MESSAGE,
    NODE_NONCE_HEADER, NODE_PROOF_HEADER, NodeAnswer, NodeProofKey, NodeStatus,
};
use kuroshio_progress::print_notice;
use reqwest::{Certificate, ClientBuilder, RequestBuilder, Response};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value as Json};

use crate::founding::{NODE_KEY_FILE, get_node_directory};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A node answers these routes from memory.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The node may first wait for a token lease, and then for the absent nodes.
const OVERRIDE_REQUEST_TIMEOUT: Duration = Duration::from_secs(12);
/// Below the usual limit on open files.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 256;

#[derive(Deserialize)]
pub struct ErrorBody {
    pub message: String,
    #[serde(default)]
    pub retryable: bool,
}

/// Runs a command on a single-threaded runtime.
pub fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

/// Returns a client that trusts the authorities of `cluster`, or the system's if it has none.
pub fn build_http_client(cluster: &ClusterFile, timeout: Duration) -> Result<reqwest::Client> {
    let pem = cluster.authority_pem.as_deref().unwrap_or_default();
    let authorities = Certificate::from_pem_bundle(pem.as_bytes()).context("authority_pem is invalid")?;
    let builder = reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_TIMEOUT).timeout(timeout);
    let builder = builder.pool_max_idle_per_host(0).tls_built_in_root_certs(authorities.is_empty());
    Ok(authorities.into_iter().fold(builder, ClientBuilder::add_root_certificate).build()?)
}

/// Like [`ClusterFile::load`], and warns of unknown fields. A later release may have written them, so they are no error.
pub fn load_cluster_file(path: impl AsRef<Path>) -> Result<ClusterFile> {
    let (path, cluster) = (path.as_ref(), ClusterFile::load(&path)?);
    // A pipe can be read only once.
    let text = if path.is_file() { std::fs::read_to_string(path).unwrap_or_default() } else { String::new() };
    let fields: Map<_, _> = serde_json::from_str(text.trim_start_matches('\u{feff}')).unwrap_or_default();
    let all_fields =
        ClusterFile { authority_pem: Some(String::new()), allow_plaintext: true, ..ClusterFile::default() };
    let all_fields: Json = serde_json::to_value(all_fields)?;
    for field in fields.keys().filter(|field| all_fields.get(field).is_none()) {
        print_notice!("warning: ignoring the unknown field {field:?} of {}", path.display());
    }
    Ok(cluster)
}

/// Fails if the node refused the token or has an invalid certificate. It then runs, although it gave no status.
pub fn require_no_refusal(answer: &NodeAnswer) -> Result<()> {
    const REFUSALS: [&str; 5] =
        ["HTTP 401", "HTTP 403", "HTTP 429", "invalid peer certificate", NODE_PROOF_HEADER];
    match &answer.error {
        Some(error) if REFUSALS.iter().any(|refusal| error.contains(refusal)) => bail!(
            "node {:?} answers, expected a node that is down: {error}. If another server has its address now, change \
             its url in the cluster file",
            answer.name
        ),
        _ => Ok(()),
    }
}

pub struct AdminClient<'a> {
    cluster: &'a ClusterFile,
    /// It may have the nodes' keys, which a node without a quorum requires.
    directory: PathBuf,
    http: reqwest::Client,
}

impl<'a> AdminClient<'a> {
    pub fn new(cluster: &'a ClusterFile, directory: &Path) -> Result<Self> {
        Ok(Self { cluster, directory: directory.into(), http: build_http_client(cluster, REQUEST_TIMEOUT)? })
    }

    pub fn get_key_path(&self, node_name: &str) -> PathBuf {
        get_node_directory(&self.directory, node_name).join(NODE_KEY_FILE)
    }

    /// Returns `None` if the node's key file does not exist.
    pub fn load_proof_key(&self, node_name: &str) -> Result<Option<NodeProofKey>> {
        let path = self.get_key_path(node_name);
        let load_key = || {
            NodeProofKey::from_pem(&read_pem_file(&path)?)
                .with_context(|| format!("{} is invalid", path.display()))
        };
        path.exists().then(load_key).transpose()
    }

    /// Asks every node for its status, and diagnoses the cluster.
    pub async fn fetch_cluster_status(&self) -> ClusterStatus {
        let ask_node = async |node: &ClusterNode| {
            let result = self.inspect_node(node, "/v1/node/status", &[]).await;
            let result = result.and_then(|status| require_own_status(node, status));
            NodeAnswer::new(node.name.clone(), node.region.clone(), result.map_err(|error| error.to_string()))
        };
        let answers = stream::iter(&self.cluster.nodes).map(ask_node).buffered(MAX_CONCURRENT_REQUEST_COUNT);
        let regions = self.cluster.regions.iter().cloned().zip(self.cluster.rtt_ms.iter().cloned());
        ClusterStatus::new(
            regions.map(|(name, rtt_ms)| RegionSpec { name, rtt_ms }).collect(),
            answers.collect().await,
        )
    }

    /// Makes each of `nodes` query all nodes over its links. Returns the name of each node that answered, with the name of a
    /// node that received the answer. A failed request contributes no names.
    pub async fn survey_peers(&self, nodes: &[&ClusterNode]) -> BTreeMap<String, String> {
        let ask_node = async |node: &&ClusterNode| {
            let survey: Json = self.inspect_node(node, "/v1/cluster/status", &[]).await.ok()?;
            let names =
                survey["nodes"].as_array()?.iter().filter_map(|answer| answer["status"]["name"].as_str());
            Some(Vec::from_iter(names.map(|name| (name.to_owned(), node.name.clone()))))
        };
        let surveys = stream::iter(nodes).map(ask_node).buffered(MAX_CONCURRENT_REQUEST_COUNT);
        surveys.flat_map(|names| stream::iter(names.unwrap_or_default())).collect().await
    }

    /// Makes `node` rank the databases by the parameters of `query`.
    pub async fn fetch_database_ranking(
        &self,
        node: &ClusterNode,
        query: &[(&str, &str)],
    ) -> Result<DatabaseRanking> {
        self.inspect_node(node, "/v1/cluster/databases/status", query).await
    }

    /// Sends `request` to `node`, with a proof if the caller has the node's key and its `override_nonce`.
    pub async fn force_recovery(
        &self,
        node: &ClusterNode,
        request: &ForcedRecovery,
        proof_inputs: Option<(&NodeProofKey, &str)>,
    ) -> Result<()> {
        let body = serde_json::to_vec(request)?;
        let mut request = self.http.post(format!("{}{FORCE_RECOVERY_PATH}", node.url));
        if let Some((key, override_nonce)) = proof_inputs {
            request = request.header(NODE_PROOF_HEADER, key.compute_proof(override_nonce, &body));
        }
        let response = self.send_request(node, request.body(body).timeout(OVERRIDE_REQUEST_TIMEOUT)).await?;
        require_own_status(node, parse_response(node, response).await?).map(drop)
    }

    /// Gets the status at `path`, with a proof if the node requires one and its key is available.
    async fn inspect_node<T: DeserializeOwned>(
        &self,
        node: &ClusterNode,
        path: &str,
        query: &[(&str, &str)],
    ) -> Result<T> {
        let send_with_proof = |proof: Option<String>| {
            let request = self.http.get(format!("{}{path}", node.url)).query(query);
            let add_proof = |request: RequestBuilder, proof| request.header(NODE_PROOF_HEADER, proof);
            self.send_request(node, proof.into_iter().fold(request, add_proof))
        };
        // A node with a quorum needs no key, so an unreadable one is no error here. An empty proof asks for the nonce.
        let key = self.load_proof_key(&node.name).ok().flatten();
        let mut response = send_with_proof(key.as_ref().map(|_| String::new())).await?;
        let nonce = response.headers().get(NODE_NONCE_HEADER).and_then(|nonce| nonce.to_str().ok());
        if let Some(proof) = key.zip(nonce).map(|(key, nonce)| key.compute_proof(nonce, INSPECTION_MESSAGE)) {
            response = send_with_proof(Some(proof)).await?;
        }
        if response.headers().contains_key(NODE_NONCE_HEADER) {
            let (message, path) = (read_error_message(response).await, self.get_key_path(&node.name));
            bail!("{}: {message}; copy that key to {}", node.url, path.display());
        }
        parse_response(node, response).await
    }

    async fn send_request(&self, node: &ClusterNode, request: RequestBuilder) -> Result<Response> {
        let result = request.bearer_auth(&self.cluster.admin_token).send().await;
        result.map_err(|error| describe_error(node, error))
    }
}

fn describe_error(node: &ClusterNode, error: reqwest::Error) -> anyhow::Error {
    anyhow!("{}: {}", node.url, anyhow::Error::from(error).root_cause())
}

async fn read_error_message(response: Response) -> String {
    response.json().await.map(|body: ErrorBody| body.message).unwrap_or_default()
}

async fn parse_response<T: DeserializeOwned>(node: &ClusterNode, response: Response) -> Result<T> {
    let status_code = response.status();
    if !status_code.is_success() {
        bail!("{}: HTTP {status_code}: {}", node.url, read_error_message(response).await);
    }
    response.json().await.map_err(|error| describe_error(node, error))
}

fn require_own_status(node: &ClusterNode, status: NodeStatus) -> Result<NodeStatus> {
    if status.name != node.name {
        bail!("{} is served by node {:?}, expected {:?}", node.url, status.name, node.name);
    }
    Ok(status)
}
