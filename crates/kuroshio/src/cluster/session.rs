//! The connection to a cluster's membership API, and the files that record its answers.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::select_ok;
use kuroshio_catalog::{Finalization, MembershipChange, RegionDatabases, Topology};
use kuroshio_client::{ClusterFile, ClusterNode};
use kuroshio_node::files::write_json_file;
use kuroshio_progress::print_notice;
use kuroshio_transport::list_external_authorities;
use rustls::CertificateError;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::admin_client::{AdminClient, ErrorBody, build_http_client, load_cluster_file};
use crate::founding::{CLUSTER_FILE, ClientCertificates, Founding, lock_directory};

/// Longer than a node takes to report that the catalog is unavailable.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The number of nodes that answer with a retryable error before the command fails.
const MAX_REFUSAL_COUNT: usize = 3;
/// The time without an answer after which twice as many further nodes are probed.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const COMPARISON_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time without progress after which the wait for the comparison fails.
const COMPARISON_STALL_TIMEOUT: Duration = Duration::from_secs(60);

const CLUSTER_PATH: &str = "/v1/cluster";

#[derive(Deserialize)]
struct Confirmation {
    unconfirmed_nodes: Vec<String>,
}

pub struct Session {
    pub directory: PathBuf,
    pub founding: Founding,
    pub cluster: ClusterFile,
    http: reqwest::Client,
    lock: Option<File>,
}

impl Session {
    /// Reads the files of `directory`, for a command that writes none.
    pub fn open(directory: &Path) -> Result<Self> {
        let founding = Founding::load_founding(directory)?.with_context(|| {
            format!(
                "--directory {} holds no cluster, expected the output of `init` or `dev`",
                directory.display()
            )
        })?;
        let cluster_path = directory.join(CLUSTER_FILE);
        let cluster = if cluster_path.exists() {
            load_cluster_file(cluster_path)?
        } else {
            founding.build_cluster_file()?
        };
        let http = build_http_client(&cluster, REQUEST_TIMEOUT)?;
        Ok(Self { directory: std::path::absolute(directory)?, founding, cluster, http, lock: None })
    }

    /// Excludes other commands, and reads the files again.
    pub fn acquire_lock(self) -> Result<Self> {
        let lock = Some(lock_directory(&self.directory)?);
        Ok(Self { lock, ..Self::open(&self.directory)? })
    }

    /// Admits other commands, after the last write and before a long wait.
    pub fn release_lock(&mut self) {
        self.lock = None;
    }

    /// Fails if the nodes show that another copy of the directory has rotated a secret. Files from this copy would
    /// make the old secret valid again. Returns whether a majority of the nodes has shown the opposite.
    /// `is_finish` states whether the command is the last step of a rotation.
    pub async fn require_current_secrets(&self, is_finish: bool) -> Result<bool> {
        let known_hashes = self.founding.list_known_secret_hashes()?;
        // Earlier releases recorded no state before their `finish`. Files with the nodes' active secrets alone revive none.
        let finished_hash = self.founding.hash_secrets()?;
        let finished_hash =
            Some(finished_hash).filter(|_| is_finish && self.founding.earlier_secret_hashes.is_empty());
        let answers = AdminClient::new(&self.cluster, &self.directory)?.fetch_cluster_status().await.nodes;
        let mut refusals = vec![format!("HTTP {}", reqwest::StatusCode::UNAUTHORIZED)];
        if !matches!(self.founding.client_certificates, ClientCertificates::External { .. }) {
            refusals.push(rustls::Error::from(CertificateError::UnknownIssuer).to_string());
        }
        let errors = answers.iter().flat_map(|answer| &answer.error);
        let refusal_count =
            errors.filter(|error| refusals.iter().any(|refusal| error.contains(refusal))).count();
        let statuses = answers.iter().flat_map(|answer| &answer.status);
        let (known, unknown): (Vec<_>, Vec<_>) =
            statuses.map(|status| &status.credentials_digest).partition(|digest| {
                known_hashes.contains(&digest.secrets)
                    || finished_hash.as_ref() == Some(&digest.active_secrets)
            });
        // A minority may have missed a rotation.
        ensure!(
            unknown.len() + refusal_count < known.len().max(1),
            "the nodes have other secrets than --directory {}, expected its latest copy; if it is the latest, \
             distribute the files in its nodes/ first",
            self.directory.display()
        );
        Ok(2 * known.len() > answers.len())
    }

    /// Adopts the current regions and nodes, which another copy of the directory may have changed.
    pub async fn refresh_topology(&mut self) -> Result<()> {
        let topology = self.fetch_topology().await?;
        self.founding.adopt_topology(topology);
        Ok(())
    }

    pub async fn fetch_topology(&self) -> Result<Topology> {
        self.call_any_node(CLUSTER_PATH, None, |url| self.http.get(url)).await
    }

    pub async fn fetch_region_databases(&self, region: &str) -> Result<RegionDatabases> {
        let path = format!("{CLUSTER_PATH}/regions/{region}/databases");
        self.call_any_node(&path, None, |url| self.http.get(url)).await
    }

    pub async fn select_copy(&self, database: &str, shard: &str, database_id: Option<u64>) -> Result<()> {
        let path = format!("{CLUSTER_PATH}/select-copy");
        let mut body = serde_json::json!({"database": database, "shard": shard});
        if let Some(id) = database_id {
            body["database_id"] = id.to_string().into();
        }
        self.call_any_node::<serde::de::IgnoredAny>(&path, None, |url| self.http.post(url).json(&body))
            .await
            .map(drop)
    }

    pub async fn finalize_upgrade(&self) -> Result<Finalization> {
        self.call_any_node("/v1/cluster/finalize", None, |url| self.http.post(url)).await
    }

    /// Makes `change`, and records the resulting regions and nodes in the directory.
    pub async fn change_membership(&mut self, change: &MembershipChange) -> Result<Topology> {
        // A node is cut off by its own removal, so it would answer only with a timeout.
        let removed_name = if let MembershipChange::RemoveNode(name) = change { Some(name) } else { None };
        let topology: Topology =
            self.call_any_node(CLUSTER_PATH, removed_name, |url| self.http.post(url).json(change)).await?;
        self.founding.adopt_topology(topology.clone());
        self.save_files()?;
        Ok(topology)
    }

    /// Fails unless every shard confirms the fences of all earlier revocations, rotations and removals.
    pub async fn confirm_fences(&self) -> Result<()> {
        let problem = "shards of these nodes have not confirmed, and may still accept a removed node or a revoked token";
        self.require_confirmation("/v1/tokens/confirm", problem, "token confirm").await
    }

    /// Fails unless every node confirms that its copy has all earlier changes to the catalog.
    pub async fn confirm_copies(&self) -> Result<()> {
        let problem = "these nodes have not confirmed their copy of the catalog";
        self.require_confirmation("/v1/cluster/confirm", problem, "cluster confirm").await
    }

    /// Waits until the records and the shards have the changes that either has lost. Each node's copy must already show the loss.
    pub async fn wait_for_comparison(&self) -> Result<()> {
        let (client, mut min_count, mut progress_time) =
            (AdminClient::new(&self.cluster, &self.directory)?, usize::MAX, Instant::now());
        loop {
            let answers = client.fetch_cluster_status().await.nodes;
            // A node that has missed a poll may have databases left.
            let counts = answers
                .iter()
                .map(|answer| answer.status.as_ref().map_or(1, |status| status.uncompared_database_count));
            let (names, counts): (Vec<_>, Vec<_>) = answers
                .iter()
                .map(|answer| answer.name.as_str())
                .zip(counts)
                .filter(|&(_, count)| count > 0)
                .unzip();
            let count: usize = counts.into_iter().sum();
            if count == 0 {
                return Ok(());
            }
            if min_count == usize::MAX {
                print_notice!("Waiting until the nodes have compared their databases with the catalog.");
            }
            if count < min_count {
                (min_count, progress_time) = (count, Instant::now());
            }
            ensure!(
                progress_time.elapsed() < COMPARISON_STALL_TIMEOUT,
                "these nodes have not compared all their databases with the catalog: {}; run `kuroshio cluster confirm` \
                 once `kuroshio status` succeeds",
                names.join(", ")
            );
            tokio::time::sleep(COMPARISON_POLL_INTERVAL).await;
        }
    }

    async fn require_confirmation(&self, path: &str, problem: &str, command: &str) -> Result<()> {
        let Confirmation { unconfirmed_nodes } =
            self.call_any_node(path, None, |url| self.http.post(url)).await?;
        ensure!(
            unconfirmed_nodes.is_empty(),
            "{problem}: {}; run `kuroshio {command}` once they are reachable",
            unconfirmed_nodes.join(", ")
        );
        Ok(())
    }

    /// Writes the founding file, and the cluster file that follows from it.
    pub fn save_files(&mut self) -> Result<()> {
        assert!(self.lock.is_some(), "{} is not locked", self.directory.display());
        self.founding.save_founding(&self.directory)?;
        self.cluster = self.merge_cluster_file(&self.founding)?;
        write_json_file(&self.directory.join(CLUSTER_FILE), &self.cluster)
    }

    /// Returns the cluster file of `founding`, with the operator's additions to the current one.
    pub fn merge_cluster_file(&self, founding: &Founding) -> Result<ClusterFile> {
        let mut cluster = founding.build_cluster_file()?;
        cluster.allow_plaintext |= self.cluster.allow_plaintext;
        let list_authorities =
            |file: &ClusterFile| list_external_authorities(file.authority_pem.as_deref().unwrap_or_default());
        let founding_authorities = list_authorities(&cluster)?;
        for pem in list_authorities(&self.cluster)?.iter().filter(|pem| !founding_authorities.contains(pem)) {
            cluster.authority_pem.get_or_insert_default().extend(["\n", pem]);
        }
        let is_local = self.cluster.nodes.iter().any(|node| node.command.is_some());
        for node in &mut cluster.nodes {
            match self.cluster.nodes.iter().find(|known| known.name == node.name) {
                Some(known) => node.clone_from(known),
                None if is_local => crate::dev::describe_local_node(&self.directory, node)?,
                None => {}
            }
        }
        Ok(cluster)
    }

    /// Returns the index of the first of `nodes` to answer a probe, which unlike a change may go to several at once.
    async fn find_responsive_node(&self, nodes: &[&ClusterNode]) -> reqwest::Result<usize> {
        let probes = nodes.iter().enumerate().map(|(index, node)| {
            Box::pin(async move {
                tokio::time::sleep(PROBE_INTERVAL * (index + 1).ilog2()).await;
                self.http.get(format!("{}/healthz", node.url)).send().await.map(|_| index)
            })
        });
        Ok(select_ok(probes).await?.0)
    }

    async fn call_any_node<T: DeserializeOwned>(
        &self,
        path: &str,
        excluded_name: Option<&String>,
        build_request: impl Fn(String) -> reqwest::RequestBuilder,
    ) -> Result<T> {
        let (mut last_error, mut refusal_count) = (anyhow!("{CLUSTER_FILE} lists no node"), 0);
        let mut nodes: Vec<_> =
            self.cluster.nodes.iter().filter(|node| Some(&node.name) != excluded_name).collect();
        while !nodes.is_empty() {
            let node = match self.find_responsive_node(&nodes).await {
                Ok(index) => nodes.remove(index),
                Err(_) if refusal_count > 0 => break,
                Err(error) => {
                    last_error = error.into();
                    break;
                }
            };
            let request = build_request(format!("{}{path}", node.url)).bearer_auth(&self.cluster.admin_token);
            match request.send().await {
                Ok(response) if response.status().is_success() => return Ok(response.json().await?),
                Ok(response) => {
                    let ErrorBody { message, retryable } = response.json().await?;
                    refusal_count += 1;
                    if !retryable || refusal_count == MAX_REFUSAL_COUNT {
                        bail!(message);
                    }
                    last_error = anyhow!(message);
                }
                Err(error) => last_error = error.into(),
            }
        }
        Err(last_error.context("no node of the cluster performed the request"))
    }
}
