//! The reports through which a controller learns the health and the load of nodes.
//!
//! A report is one key of a regional system database. Each node rewrites its own once per interval.

mod builder;
mod encoding;

use std::collections::BTreeMap;
use std::time::Duration;

use kuroshio_catalog::{RegionalDatabase, build_response_type_error};
use kuroshio_proto::limits::MAX_READ_ENTRY_COUNT;
use kuroshio_proto::{
    Bundle, DatabaseId, DiskId, Expiry, Key, KeyPart, KeyRange, Mutation, NodeId, Operation, Outcome,
    RangeRead, ReadRequest, RegionId, RequestError, Response, ShardId, UnknownReason, Value, Versionstamp,
    key,
};
use serde::{Deserialize, Serialize};

pub(super) use self::builder::ReportBuilder;
use self::encoding::{decode_report, encode_report};
use super::planner::Size;
use super::{DiskCapacity, Placement, ReplicaSample};

/// The time after which the report of a removed node disappears.
const RETENTION_MS: u64 = 24 * 3_600_000;
/// A node whose log has stalled for this time sends no report, so that the controller replaces its replicas.
const MAX_LOG_STALL_US: u64 = 3_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct DatabaseReport {
    pub database: DatabaseId,
    /// See [`crate::PlacementConfig::compute_cost`].
    pub cost: f64,
    /// The uncompressed size of its rows.
    pub size_bytes: u64,
    /// Its share of the shard's `disk_bytes`, and of its `projected_bytes`.
    pub disk_bytes: u64,
    pub projected_bytes: u64,
}

impl DatabaseReport {
    pub fn get_size(&self) -> Size {
        Size { disk_bytes: self.disk_bytes, projected_bytes: self.projected_bytes }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ShardReport {
    /// The smoothed cost of all tenant databases.
    pub cost: f64,
    /// The cost in the last interval, which shows the effect of a move at once.
    pub latest_cost: f64,
    /// The disk space that a further replica would take.
    pub disk_bytes: u64,
    /// The same with the growth that is expected within minutes.
    pub projected_bytes: u64,
    /// The uncompressed size of the rows and feeds of all tenant databases.
    pub stored_bytes: u64,
    /// The largest and the busiest tenant databases, unless the shard's load is negligible.
    pub databases: Vec<DatabaseReport>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct NodeReport {
    pub disk: DiskId,
    pub spare_bytes: u64,
    /// It is `None`, and `replicas` is empty, before cluster version 9.
    pub capacity: Option<DiskCapacity>,
    pub used_cores: f64,
    /// The shards that the node leads.
    pub shards: BTreeMap<ShardId, ShardReport>,
    pub replicas: BTreeMap<ShardId, ReplicaSample>,
}

#[cfg(test)]
impl NodeReport {
    pub fn from_spare_bytes(disk: DiskId, spare_bytes: u64) -> Self {
        let (shards, replicas) = Default::default();
        Self { disk, spare_bytes, capacity: None, used_cores: 0.0, shards, replicas }
    }
}

pub(super) type StoredReports = BTreeMap<NodeId, (Versionstamp, NodeReport)>;

impl Placement<'_> {
    pub(super) async fn run_reporting(&self) {
        let client = self.catalog.get_client();
        let key = Key::from_parts(&["node".into(), KeyPart::Bytes(self.node.0.to_be_bytes().into())]);
        let (mut builder, mut previous_us) =
            (ReportBuilder::default(), client.get_cluster().read_clock().monotonic_us);
        loop {
            let delay_ms = client.compute_aligned_delay_ms(self.config.interval_ms, 0);
            client.get_cluster().sleep_for(Duration::from_millis(delay_ms.into())).await;
            let sample = self.host.sample_node().await;
            *self.sampled_databases.lock() = (sample.shards.iter())
                .map(|shard| (shard.shard, shard.databases.iter().map(|sample| sample.database).collect()))
                .collect();
            *self.awaited_founders.lock() = (sample.replicas.iter())
                .filter(|(_, replica)| !replica.awaited_founders.is_empty())
                .map(|(&shard, replica)| (shard, replica.awaited_founders.clone()))
                .collect();
            let now_us = client.get_cluster().read_clock().monotonic_us;
            let elapsed = Duration::from_micros(now_us - std::mem::replace(&mut previous_us, now_us));
            let is_log_stalled = sample.log_stall_us >= MAX_LOG_STALL_US;
            let report = builder.build_report(&self.config, sample, elapsed);
            // A node without a copy of the catalog could not learn that it is a founder.
            if self.catalog.is_ready() && !is_log_stalled {
                let value =
                    Value::Bytes(encode_report(self.node, &report, self.catalog.get_cluster_version()));
                let expiry = Some(Expiry::AfterMs(RETENTION_MS));
                let mutations = vec![Mutation::Set { key: key.clone(), value, expiry }];
                if let Err(error) = self.commit_report(mutations).await {
                    tracing::debug!(%error, "cannot write the node's report");
                }
            }
        }
    }

    /// Corrects a clock that is wrong at startup, without waiting for the first report.
    pub(super) async fn synchronize_clock(&self) {
        let mut attempt_index = 0u32;
        while !self.catalog.is_ready() || self.commit_report(Vec::new()).await.is_err() {
            self.catalog.get_client().sleep_backoff(attempt_index).await;
            attempt_index = attempt_index.saturating_add(1);
        }
    }

    /// Commits `mutations` to the region's reports, and corrects the node's clock with the commit time.
    async fn commit_report(&self, mutations: Vec<Mutation>) -> Result<(), RequestError> {
        let (client, timeout) = (self.catalog.get_client(), 2 * self.config.get_interval());
        let route = RegionalDatabase::Reports.get_route(self.node.get_region());
        let commit = client.build_commit(Bundle { checks: Vec::new(), mutations });
        match client.get_cluster().call_operation(route, &commit, timeout).await {
            Ok(Response::Outcome(Outcome::Committed(commit))) => {
                client.correct_clock(route, commit.time_ms, timeout).await;
                Ok(())
            }
            Ok(_) => Err(build_response_type_error().into()),
            Err(RequestError::Unknown(error)) if error.reason == UnknownReason::RequestIdExpired => {
                // The id is behind the last commit, or behind the quorum's clocks. A refusal does not advance the commit time.
                let call =
                    async |operation| client.get_cluster().call_operation(route, &operation, timeout).await;
                if let (Response::Read(response), Response::Database(status)) =
                    (call(Operation::Read(ReadRequest::default())).await?, call(Operation::Describe).await?)
                {
                    client.observe_commit_time(response.time_ms.max(status.min_next_time_ms));
                }
                Err(error.into())
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the latest report of each node of `region`.
    pub(super) async fn read_reports(
        &self,
        region: RegionId,
        timeout: Duration,
    ) -> Result<StoredReports, RequestError> {
        let route = RegionalDatabase::Reports.get_route(region);
        let (mut reports, mut remainder) = (BTreeMap::new(), Some(KeyRange::from_prefix(&key!["node"])));
        while let Some(range) = remainder {
            let ranges =
                vec![RangeRead { range, limit: MAX_READ_ENTRY_COUNT, reverse: false, count_only: false }];
            let read = Operation::Read(ReadRequest { ranges, ..ReadRequest::default() });
            let page =
                match self.catalog.get_client().get_cluster().call_operation(route, &read, timeout).await? {
                    Response::Read(mut response) => response.ranges.pop(),
                    _ => None,
                };
            let page = page.ok_or_else(build_response_type_error)?;
            for entry in page.entries {
                // A report in another format must not make its node look dead, so it fails the round.
                let decoded = match &entry.value {
                    Value::Bytes(bytes) => decode_report(bytes),
                    _ => None,
                };
                let Some((node, report)) = decoded else {
                    return Err(build_response_type_error().into());
                };
                reports.insert(node, (entry.versionstamp, report));
            }
            remainder = page.remainder;
        }
        Ok(reports)
    }
}
