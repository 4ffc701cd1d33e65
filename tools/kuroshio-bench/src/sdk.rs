//! The connection to a real cluster, through the Rust SDK.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use kuroshio_client::{
    Client, ClientConfig, ClusterFile, CommitOutcome, DatabaseDefinition, EncodedChanges, NotCommitted,
};
use kuroshio_proto::{
    Bundle, ChangesRequest, Outcome, OutcomeReply, ReadRequest, ReadResponse, RequestError, RequestId,
};

use crate::connection::{Connection, ConnectionSettings, Connector, SERVER_TIMING};
use crate::plan::Topology;
use crate::run::Cluster;
use crate::server_cpu::MetricsEndpoints;

/// The size quota of the run's databases. The model has no quota, so it must be out of reach.
const MAX_DATABASE_BYTES: u64 = 1 << 50;

/// Reads a cluster file.
pub fn load_cluster(path: &Path) -> Result<Cluster> {
    let file = ClusterFile::load(path)?;
    validate_regions(&file).with_context(|| format!("cluster file {}", path.display()))?;
    let nodes = file.nodes.iter().map(|node| (node.name.clone(), node.url.clone())).collect();
    Ok(Cluster {
        topology: Topology { region_names: file.regions.clone(), rtt_ms: file.rtt_ms.clone() },
        metrics: MetricsEndpoints {
            nodes,
            token: file.admin_token.clone(),
            authority_pem: file.authority_pem.clone(),
        },
        connector: Arc::new(file),
    })
}

fn validate_regions(file: &ClusterFile) -> Result<()> {
    let region_count = file.regions.len();
    ensure!(region_count > 0, "regions is empty, expected at least one region");
    let is_square =
        file.rtt_ms.len() == region_count && file.rtt_ms.iter().all(|row| row.len() == region_count);
    ensure!(is_square, "rtt_ms is {:?}, expected {region_count} rows of {region_count} numbers", file.rtt_ms);
    Ok(())
}

#[async_trait]
impl Connector for ClusterFile {
    async fn connect_region(
        &self,
        region: usize,
        settings: ConnectionSettings,
    ) -> Result<Arc<dyn Connection>> {
        let defaults = self.build_client_config(&self.regions[region]);
        let config = ClientConfig {
            // No workload calls `transact`.
            transaction_cache_bytes: 0,
            attempt_timeout: settings.attempt_timeout,
            total_timeout: settings.total_timeout,
            overload_timeout: if settings.waits_during_overload {
                settings.total_timeout
            } else {
                defaults.overload_timeout
            },
            // The generators bound the transactions in flight themselves.
            max_pending_call_count: usize::MAX,
            handle_server_timing: settings.is_traced.then_some(store_server_timing),
            ..defaults
        };
        Ok(Arc::new(Client::connect(config).await?))
    }
}

fn store_server_timing(timing: &str) {
    SERVER_TIMING.with(|latest_timing| latest_timing.replace(Some(timing.to_owned())));
}

fn convert_outcome(outcome: CommitOutcome) -> Result<Outcome, RequestError> {
    match outcome {
        CommitOutcome::Committed(commit) => Ok(Outcome::Committed(commit)),
        CommitOutcome::NotCommitted(NotCommitted::Rejected(rejection)) => {
            Ok(Outcome::NotCommitted(rejection))
        }
        CommitOutcome::NotCommitted(NotCommitted::Invalid(error)) => Err(error.into()),
        CommitOutcome::Unknown { cause, .. } => Err(cause.into()),
    }
}

#[async_trait]
impl Connection for Client {
    async fn create_databases(&self, mut databases: Vec<DatabaseDefinition>) -> Result<()> {
        for definition in &mut databases {
            definition.settings.max_size_bytes = Some(MAX_DATABASE_BYTES);
        }
        Client::create_databases(self, databases).await?;
        Ok(())
    }

    async fn commit_bundle(
        &self,
        database: &str,
        id: RequestId,
        bundle: Bundle,
        read: Option<ReadRequest>,
    ) -> Result<OutcomeReply, RequestError> {
        let database = self.get_database(database);
        let Some(read) = read else {
            return convert_outcome(database.commit_with_id(id, bundle).await).map(Into::into);
        };
        let (outcome, read) = Box::pin(database.commit_and_read_with_id(id, bundle, read)).await;
        Ok(OutcomeReply {
            outcome: convert_outcome(outcome)?,
            read: Some(read.map_err(RequestError::into_unknown)),
        })
    }

    async fn cancel_request(&self, database: &str, id: RequestId) -> Result<Outcome, RequestError> {
        convert_outcome(self.get_database(database).cancel(id).await)
    }

    async fn read_keys(&self, database: &str, request: ReadRequest) -> Result<ReadResponse, RequestError> {
        self.get_database(database).read(request).await
    }

    async fn get_changes(
        &self,
        database: &str,
        request: ChangesRequest,
    ) -> Result<EncodedChanges, RequestError> {
        self.get_database(database).get_encoded_changes(request).await
    }
}
