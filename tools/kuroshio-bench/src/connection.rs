//! The operations that the benchmark needs from a cluster. The Rust SDK implements them, and so does the
//! faulty in-memory cluster of the tests.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use async_trait::async_trait;
use futures::future::try_join_all;
use kuroshio_client::{DatabaseDefinition, EncodedChanges};
use kuroshio_proto::{
    Bundle, ChangesRequest, Outcome, OutcomeReply, ReadRequest, ReadResponse, RequestError, RequestId,
};

use crate::plan::Topology;

/// The settings of the requests on a connection.
#[derive(Debug, Clone, Copy)]
pub struct ConnectionSettings {
    /// The time after which a request is sent again under the same id.
    pub attempt_timeout: Duration,
    /// The time after which a request's outcome is unknown.
    pub total_timeout: Duration,
    /// Whether a request to an overloaded database waits for all of `total_timeout`.
    pub waits_during_overload: bool,
    /// Whether the answers set [`SERVER_TIMING`].
    pub is_traced: bool,
}

tokio::task_local! {
    /// The times of the latest answer that a traced connection gave to this task.
    pub static SERVER_TIMING: RefCell<Option<String>>;
}

/// Opens connections to a cluster.
#[async_trait]
pub trait Connector: Send + Sync {
    /// Connects to the gateways of `region`. The connection's tasks run on the caller's runtime.
    async fn connect_region(
        &self,
        region: usize,
        settings: ConnectionSettings,
    ) -> Result<Arc<dyn Connection>>;
}

/// A client in one region. Every method retries until the total timeout.
#[async_trait]
pub trait Connection: Send + Sync {
    /// Creates the databases that do not exist yet.
    async fn create_databases(&self, databases: Vec<DatabaseDefinition>) -> Result<()>;
    async fn commit_bundle(
        &self,
        database: &str,
        id: RequestId,
        bundle: Bundle,
        read: Option<ReadRequest>,
    ) -> Result<OutcomeReply, RequestError>;
    async fn cancel_request(&self, database: &str, id: RequestId) -> Result<Outcome, RequestError>;
    async fn read_keys(&self, database: &str, request: ReadRequest) -> Result<ReadResponse, RequestError>;
    async fn get_changes(
        &self,
        database: &str,
        request: ChangesRequest,
    ) -> Result<EncodedChanges, RequestError>;
}

/// The independent clients in each of some regions.
#[derive(Clone)]
pub struct RegionConnections {
    /// No list is empty.
    regions: Vec<(usize, Vec<Arc<dyn Connection>>)>,
}

impl RegionConnections {
    /// Connects the given number of clients in each of `regions`.
    pub async fn connect_regions(
        connector: &dyn Connector,
        topology: &Topology,
        regions: impl Iterator<Item = (usize, usize)>,
        settings: ConnectionSettings,
    ) -> Result<Self> {
        let regions = regions.filter(|&(_, count)| count > 0).map(|(region, client_count)| async move {
            // Each client opens a connection to every gateway, so they start one after another.
            let mut connections = Vec::new();
            for _ in 0..client_count {
                let connection = connector.connect_region(region, settings).await;
                let name = &topology.region_names[region];
                connections.push(connection.with_context(|| format!("connecting to region {name}"))?);
            }
            anyhow::Ok((region, connections))
        });
        Ok(Self { regions: try_join_all(regions).await? })
    }

    /// Returns the first client of `region`, or of the first region if `region` has none.
    pub fn get_connection(&self, region: usize) -> &Arc<dyn Connection> {
        self.select_connection(region, 0)
    }

    /// Like [`Self::get_connection`], but `hash` selects among the region's clients.
    pub fn select_connection(&self, region: usize, hash: u64) -> &Arc<dyn Connection> {
        let clients = self.regions.iter().find(|(connected_region, _)| *connected_region == region);
        let (_, connections) = clients.unwrap_or(&self.regions[0]);
        &connections[hash as usize % connections.len()]
    }
}
