//! The reports through which a controller learns the health and the load of nodes.
//!
//! A report is one key of a regional system database. Each node rewrites its own once per interval.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use kuroshio_catalog::{RegionalDatabase, build_response_type_error};
use kuroshio_proto::limits::MAX_READ_ENTRY_COUNT;
use kuroshio_proto::{
    Bundle, DatabaseId, DiskId, Expiry, Key, KeyPart, KeyRange, Mutation, NodeId, Operation, Outcome,
    RangeRead, ReadRequest, RegionId, RequestError, Response, ShardId, UnknownReason, Value, Versionstamp,
    codec, key,
};
use serde::{Deserialize, Serialize};

use super::{DatabaseSample, NodeSample, Placement, PlacementConfig};

const FORMAT_VERSION: u8 = 1;
/// The time after which the report of a removed node disappears.
const RETENTION_MS: u64 = 24 * 3_600_000;
/// A node whose log has stalled for this time sends no report, so that the controller replaces its replicas.
const MAX_LOG_STALL_US: u64 = 3_000_000;
/// The databases per shard in a report.
const MAX_DATABASE_COUNT: usize = 64;
/// The databases in a report. With its shards, they fit in one value.
const MAX_TOTAL_DATABASE_COUNT: usize = 512;
/// The weight of the latest sample in a shard's cost.
const SMOOTHING_FACTOR: f64 = 0.25;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct DatabaseReport {
    pub database: DatabaseId,
    /// See [`PlacementConfig::compute_cost`].
    pub cost: f64,
    /// The size that counts toward its quota.
    pub size_bytes: u64,
    /// `size_bytes` and the size of the feed.
    pub stored_bytes: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ShardReport {
    /// The smoothed cost of all tenant databases.
    pub cost: f64,
    /// The cost in the last interval, which shows the effect of a move at once.
    pub latest_cost: f64,
    /// The size on disk. It includes the databases that have left until they are compacted.
    pub size_bytes: u64,
    /// The sum of `stored_bytes` over all tenant databases.
    pub stored_bytes: u64,
    /// The largest and the busiest tenant databases, unless the shard's load is negligible.
    pub databases: Vec<DatabaseReport>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct NodeReport {
    pub disk: DiskId,
    pub spare_bytes: u64,
    pub used_cores: f64,
    /// The shards that the node leads.
    pub shards: BTreeMap<ShardId, ShardReport>,
}

pub(super) type StoredReports = BTreeMap<NodeId, (Versionstamp, NodeReport)>;

/// Returns up to `max_count` of `samples`: the largest for one half, and the busiest of the rest for the other.
fn select_databases(samples: &mut [DatabaseSample], max_count: usize) -> &[DatabaseSample] {
    if (1..samples.len()).contains(&max_count) {
        let largest_count = max_count / 2;
        samples.select_nth_unstable_by_key(largest_count, |load| Reverse(load.size_bytes + load.feed_bytes));
        samples[largest_count..].select_nth_unstable_by_key(max_count - largest_count, |load| {
            Reverse((load.cpu_us, load.request_count, load.size_bytes + load.feed_bytes))
        });
    }
    &samples[..max_count.min(samples.len())]
}

/// Converts the samples of `elapsed` into costs, and smooths those of shards with `previous`.
pub(super) fn build_report(
    config: &PlacementConfig,
    sample: NodeSample,
    elapsed: Duration,
    previous: Option<&NodeReport>,
) -> NodeReport {
    let NodeSample { disk, spare_bytes, used_cores, shards, .. } = sample;
    let max_database_count = MAX_DATABASE_COUNT.min(MAX_TOTAL_DATABASE_COUNT / shards.len().max(1));
    let shards = shards.into_iter().map(|mut shard| {
        shard.databases.retain(|load| !load.database.is_system());
        let latest_cost = shard.databases.iter().map(|load| config.compute_cost(load, elapsed)).sum();
        let previous = previous.and_then(|report| report.shards.get(&shard.shard));
        let previous_cost = previous.map_or(latest_cost, |report| report.cost);
        let cost = previous_cost + SMOOTHING_FACTOR * (latest_cost - previous_cost);
        let stored_bytes = shard.databases.iter().map(|load| load.size_bytes + load.feed_bytes).sum();

        let [negligible_cost, negligible_bytes] = config.get_negligible_load();
        let is_negligible = cost <= negligible_cost && stored_bytes as f64 <= negligible_bytes;
        let databases =
            select_databases(&mut shard.databases, if is_negligible { 0 } else { max_database_count });
        let databases = databases.iter().map(|load| DatabaseReport {
            database: load.database,
            // A burst is scaled down, so that the databases exceed neither cost of their shard.
            cost: config.compute_cost(load, elapsed) * (cost / latest_cost).min(1.0),
            size_bytes: load.size_bytes,
            stored_bytes: load.size_bytes + load.feed_bytes,
        });
        let report = ShardReport {
            cost,
            latest_cost,
            size_bytes: shard.size_bytes,
            stored_bytes,
            databases: databases.collect(),
        };
        (shard.shard, report)
    });
    NodeReport { disk, spare_bytes, used_cores, shards: shards.collect() }
}

impl Placement<'_> {
    pub(super) async fn run_reporting(&self) {
        let client = self.catalog.get_client();
        let key = Key::from_parts(&["node".into(), KeyPart::Bytes(self.node.0.to_be_bytes().into())]);
        let (mut previous_report, mut previous_us) = (None, client.get_cluster().read_clock().monotonic_us);
        loop {
            let delay_ms = client.compute_aligned_delay_ms(self.config.interval_ms, 0);
            client.get_cluster().sleep_for(Duration::from_millis(delay_ms.into())).await;
            let sample = self.host.sample_node().await;
            *self.sampled_databases.lock() = (sample.shards.iter())
                .map(|shard| (shard.shard, shard.databases.iter().map(|sample| sample.database).collect()))
                .collect();
            let now_us = client.get_cluster().read_clock().monotonic_us;
            let elapsed = Duration::from_micros(now_us - std::mem::replace(&mut previous_us, now_us));
            let is_log_stalled = sample.log_stall_us >= MAX_LOG_STALL_US;
            let report = build_report(&self.config, sample, elapsed, previous_report.as_ref());
            // A node without a copy of the catalog could not learn that it is a founder.
            if self.catalog.is_ready() && !is_log_stalled {
                let value = Value::Bytes(codec::encode(&(FORMAT_VERSION, self.node, &report)));
                let expiry = Some(Expiry::AfterMs(RETENTION_MS));
                let mutations = vec![Mutation::Set { key: key.clone(), value, expiry }];
                if let Err(error) = self.commit_report(mutations).await {
                    tracing::debug!(%error, "cannot write the node's report");
                }
            }
            previous_report = Some(report);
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
                    Value::Bytes(bytes) => codec::decode(bytes).ok(),
                    _ => None,
                };
                let Some((FORMAT_VERSION, node, report)) = decoded else {
                    return Err(build_response_type_error().into());
                };
                reports.insert(node, (entry.versionstamp, report));
            }
            remainder = page.remainder;
        }
        Ok(reports)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ShardSample;

    /// Returns the report on one shard with the given `(request_count, size_bytes)` in 2 s.
    fn report_databases(loads: &[(u64, u64)], previous: Option<&NodeReport>) -> NodeReport {
        let databases =
            (DatabaseId::FIRST_TENANT.0 - 1..).zip(loads).map(|(id, &(request_count, size_bytes))| {
                DatabaseSample {
                    database: DatabaseId(id),
                    request_count,
                    cpu_us: 0,
                    size_bytes,
                    feed_bytes: size_bytes / 4,
                }
            });
        let shard = ShardSample { shard: ShardId(1), size_bytes: 0, databases: databases.collect() };
        let sample = NodeSample {
            disk: DiskId(1),
            spare_bytes: 0,
            used_cores: 0.0,
            log_stall_us: 0,
            shards: vec![shard],
        };
        build_report(&PlacementConfig::default(), sample, Duration::from_secs(2), previous)
    }

    #[test]
    fn report_sums_tenant_databases_and_smooths_the_cost() {
        let first = report_databases(&[(1 << 30, 1 << 30), (10_000, 400), (30_000, 800)], None);
        let shard = &first.shards[&ShardId(1)];
        let costs: Vec<_> = shard.databases.iter().map(|load| load.cost).collect();
        assert_eq!((shard.cost, shard.stored_bytes, costs), (2.0, 1_500, vec![0.5, 1.5]));
        let shard = &report_databases(&[], Some(&first)).shards[&ShardId(1)];
        assert_eq!((shard.cost, shard.latest_cost), (1.5, 0.0));
    }

    #[test]
    fn report_names_the_largest_and_the_busiest_databases_unless_the_load_is_negligible() {
        let list_indexes = |loads: &[(u64, u64)]| {
            let databases = &report_databases(loads, None).shards[&ShardId(1)].databases;
            let mut indexes: Vec<_> =
                databases.iter().map(|load| load.database.0 + 1 - DatabaseId::FIRST_TENANT.0).collect();
            indexes.sort_unstable();
            indexes
        };
        assert_eq!(list_indexes(&[(0, 0), (600, 1 << 20), (200, 1 << 20)]), [0u64; 0]);
        assert_eq!(list_indexes(&[(0, 0), (0, 1 << 30), (2, 0)]), [1, 2]);
        let loads: Vec<_> = (0..=200).map(|index| (200 - index, index << 20)).collect();
        assert_eq!(list_indexes(&loads), Vec::from_iter((1..=32).chain(169..=200)));
    }
}
