//! Ranks the databases of the cluster by their recent use, for `GET /v1/cluster/databases/status`.
//!
//! A database's use is spread over its replicas and all gateways, and no node can send 60,000 rows to every viewer. So a ranking
//! takes two surveys: each node first names its highest candidates, and then reports its share of the best of all those.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use kuroshio_catalog::DatabaseRecord;
use kuroshio_proto::{DatabaseId, InvalidRequest, Route, ShardId};
use kuroshio_state::list_stored_sizes;
use kuroshio_storage::StateStore;
use serde::{Deserialize, Serialize};

use crate::database_usage::{DatabaseUsage, LatencyCounts, UsageMap};
use crate::node::Node;
use crate::status_survey::{SurveyAnswer, SurveyQuery};

/// The upper bound of `limit`.
pub const MAX_RANKING_LENGTH: usize = 100;
const MAX_SEARCH_BYTES: usize = 128;
/// The candidates per row of the result. The first survey misses the shares that are not among a node's candidates.
const CANDIDATE_FACTOR: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum SortKey {
    Cpu,
    Size,
    Traffic,
    Commits,
    Reads,
    Rejections,
    Refusals,
}

impl SortKey {
    fn get_value(self, usage: &DatabaseUsage) -> f64 {
        match self {
            Self::Cpu => usage.used_cores,
            Self::Size => usage.get_sizes().unwrap_or_default().0 as f64,
            Self::Traffic => usage.traffic_bytes_per_s,
            Self::Commits => usage.commits_per_s,
            Self::Reads => usage.reads_per_s,
            Self::Rejections => usage.rejections_per_s,
            Self::Refusals => usage.refusals_per_s,
        }
    }
}

/// The query string.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct RankingQuery {
    /// A part of the name.
    search: String,
    sort: SortKey,
    limit: usize,
}

impl Default for RankingQuery {
    fn default() -> Self {
        Self { search: String::new(), sort: SortKey::Cpu, limit: 10 }
    }
}

impl RankingQuery {
    pub fn validate_limits(&self) -> Result<(), InvalidRequest> {
        let message = match (self.limit, self.search.len()) {
            (1..=MAX_RANKING_LENGTH, ..=MAX_SEARCH_BYTES) => return Ok(()),
            (limit, ..=MAX_SEARCH_BYTES) => format!("limit is {limit}, expected 1..={MAX_RANKING_LENGTH}"),
            (_, size_bytes) => format!("search has {size_bytes} bytes, expected at most {MAX_SEARCH_BYTES}"),
        };
        Err(InvalidRequest::new(message))
    }

    /// Orders two names with their values. The database whose whole name was searched is first.
    fn compare_rows(&self, first: (&str, f64), second: (&str, f64)) -> std::cmp::Ordering {
        let [is_first_exact, is_second_exact] = [first.0, second.0].map(|name| name == self.search);
        is_second_exact
            .cmp(&is_first_exact)
            .then(second.1.total_cmp(&first.1))
            .then_with(|| first.0.cmp(second.0))
    }
}

/// The reply to `GET /v1/cluster/databases/status`.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DatabaseRanking {
    /// The highest of the matching databases.
    pub databases: Vec<RankedDatabase>,
    /// The number of all matching databases.
    pub match_count: usize,
    /// The names of the nodes whose shares are missing.
    pub unreachable_nodes: Vec<String>,
}

/// The recent use of one database in the whole cluster.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RankedDatabase {
    /// Its name.
    pub name: String,
    /// The name of its home region.
    pub home_region: String,
    /// The name of the node that leads its shard.
    pub leader: Option<String>,
    /// The CPU time per second of its leader, its read replicas and its reads on followers.
    pub used_cores: f64,
    /// The size that counts toward its quota.
    pub size_bytes: u64,
    /// The size of its retained feed.
    pub feed_bytes: u64,
    /// Whether both sizes are 0 only because no replica has reported them.
    pub is_size_unknown: bool,
    /// The size of its commits, reads and their results per second.
    pub traffic_bytes_per_s: f64,
    /// The rate of `committed` outcomes.
    pub commits_per_s: f64,
    /// The rate of answered reads and lookups.
    pub reads_per_s: f64,
    /// The rate of `not_committed` outcomes.
    pub rejections_per_s: f64,
    /// The rate of commits and reads that were refused or timed out.
    pub refusals_per_s: f64,
    /// The latency of the commits that have an outcome.
    pub commit_latency: Option<LatencyPercentiles>,
    /// The latency of the answered reads.
    pub read_latency: Option<LatencyPercentiles>,
    /// The names of the nodes whose read replicas have caught up.
    pub read_replicas: Vec<String>,
}

/// Percentiles over the requests of all gateways.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct LatencyPercentiles {
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
}

impl RankedDatabase {
    fn new(name: &str, home_region: String, usage: DatabaseUsage) -> Self {
        let find_percentiles = |counts: &LatencyCounts| {
            Some(LatencyPercentiles {
                p50_ms: counts.find_quantile_ms(0.5)?,
                p99_ms: counts.find_quantile_ms(0.99)?,
            })
        };
        let (size_bytes, feed_bytes) = usage.get_sizes().unwrap_or_default();
        Self {
            name: name.to_owned(),
            home_region,
            is_size_unknown: usage.get_sizes().is_none(),
            leader: usage.leader,
            used_cores: usage.used_cores,
            size_bytes,
            feed_bytes,
            traffic_bytes_per_s: usage.traffic_bytes_per_s,
            commits_per_s: usage.commits_per_s,
            reads_per_s: usage.reads_per_s,
            rejections_per_s: usage.rejections_per_s,
            refusals_per_s: usage.refusals_per_s,
            commit_latency: find_percentiles(&usage.commit_latencies),
            read_latency: find_percentiles(&usage.read_latencies),
            read_replicas: usage.read_replicas,
        }
    }
}

impl Node {
    pub(crate) async fn rank_databases(&self, query: &RankingQuery) -> DatabaseRanking {
        let topology = self.get_catalog().get_topology();
        let answers = self
            .ask_nodes(topology.nodes.keys().copied().collect(), SurveyQuery::Candidates(query.clone()))
            .await;
        let (nodes, mut values) = (BTreeSet::from_iter(answers.keys().copied()), HashMap::default());
        for answer in answers.into_values() {
            let SurveyAnswer::Candidates(candidates) = answer else { continue };
            for (database, value) in candidates {
                let total: &mut f64 = values.entry(database).or_default();
                // Each replica reports the whole size.
                *total = if query.sort == SortKey::Size { total.max(value) } else { *total + value };
            }
        }
        let owned_query = query.clone();
        let (records, match_count) =
            self.run_in_background(move |node| node.select_records(&owned_query, &values)).await;

        let routes = records.iter().map(|record| record.route).collect();
        let answers = self.ask_nodes(nodes, SurveyQuery::Usages(routes)).await;
        let missing_nodes = topology.nodes.keys().filter(|node| !answers.contains_key(node));
        let unreachable_nodes = missing_nodes.map(|&node| topology.get_node_name(node)).collect();
        let mut rows = Vec::from_iter(records.iter().map(|record| (record, DatabaseUsage::default())));
        for answer in answers.into_values() {
            let SurveyAnswer::Usages(usages) = answer else { continue };
            rows.iter_mut().zip(usages).for_each(|((_, total), usage)| total.add_usage(usage));
        }
        rows.sort_by(|first, second| {
            query.compare_rows(
                (&first.0.name, query.sort.get_value(&first.1)),
                (&second.0.name, query.sort.get_value(&second.1)),
            )
        });
        let databases = rows.into_iter().take(query.limit).map(|(record, usage)| {
            RankedDatabase::new(&record.name, topology.get_region_name(record.home_region), usage)
        });
        DatabaseRanking { databases: databases.collect(), match_count, unreachable_nodes }
    }

    fn list_matching_records(&self, search: &str) -> Vec<Arc<DatabaseRecord>> {
        let mut records = Vec::new();
        self.get_catalog().visit_databases(|record| {
            let is_listed = record.state.is_visible() && record.get_parent().is_none();
            records.extend((is_listed && record.name.contains(search)).then(|| record.clone()))
        });
        records
    }

    /// Returns the matching databases with the highest `values`, and the number of all that match.
    fn select_records(
        &self,
        query: &RankingQuery,
        values: &HashMap<DatabaseId, f64>,
    ) -> (Vec<Arc<DatabaseRecord>>, usize) {
        let records = self.list_matching_records(&query.search);
        let rows =
            records.iter().map(|record| (record, values.get(&record.route.database).copied().unwrap_or(0.0)));
        let rows = rows.k_smallest_by(CANDIDATE_FACTOR * query.limit, |first, second| {
            query.compare_rows((&first.0.name, first.1), (&second.0.name, second.1))
        });
        (rows.map(|(record, _)| record.clone()).collect(), records.len())
    }

    /// Returns the matching databases of which this node has the highest values.
    pub(crate) fn list_candidates(
        &self,
        RankingQuery { search, sort, limit }: &RankingQuery,
    ) -> Vec<(DatabaseId, f64)> {
        let matches = (!search.is_empty()).then(|| {
            HashSet::from_iter(self.list_matching_records(search).iter().map(|record| record.route.database))
        });
        let is_selected = |database| matches.as_ref().is_none_or(|ids| ids.contains(&database));
        let mut usages = self.activity.sum_usages(is_selected, false);
        if *sort == SortKey::Size {
            self.add_stored_sizes(&mut usages, |_| true, is_selected);
        }
        let values = usages.iter().map(|(&database, usage)| (database, sort.get_value(usage)));
        values.k_largest_by(CANDIDATE_FACTOR * limit, |first, second| first.1.total_cmp(&second.1)).collect()
    }

    /// Adds the sizes in this node's replicas of the selected shards that it has not sampled as their leader.
    fn add_stored_sizes(
        &self,
        usages: &mut UsageMap,
        is_shard_selected: impl Fn(ShardId) -> bool,
        is_selected: impl Fn(DatabaseId) -> bool,
    ) {
        let (loads, snapshot) = (self.activity.get_database_loads(), self.store.segmented.take_snapshot());
        for (&shard, record) in &self.get_catalog().get_topology().shards {
            if !record.members.contains(&self.id)
                || !is_shard_selected(shard)
                || loads.sampled_shards.contains(&shard)
            {
                continue;
            }
            // The replica itself reports a failure of its store.
            for (database, size_bytes, feed_bytes) in list_stored_sizes(shard, &*snapshot).unwrap_or_default()
            {
                if !database.is_system() && is_selected(database) {
                    usages.entry(database).or_default().stored_sizes = Some((size_bytes, feed_bytes));
                }
            }
        }
    }

    /// Returns this node's share of each of `routes`.
    pub(crate) fn list_usages(&self, routes: &[Route]) -> Vec<DatabaseUsage> {
        let ids = HashSet::from_iter(routes.iter().map(|route| route.database));
        // Fetched first, so that `usages` has the samples of these shards.
        let loads = self.activity.get_database_loads();
        let mut usages = self.activity.sum_usages(|database| ids.contains(&database), true);
        let is_shard_selected = |shard| routes.iter().any(|route| route.shard == shard);
        self.add_stored_sizes(&mut usages, is_shard_selected, |database| ids.contains(&database));
        let topology = self.get_catalog().get_topology();
        let build_usage = |&route: &Route| {
            let read_replicas =
                self.update_core(|core, now, outputs| core.list_read_replicas(now, route, outputs));
            DatabaseUsage {
                is_sample_missing: !loads.sampled_shards.contains(&route.shard),
                leader: read_replicas.is_some().then(|| self.config.name.clone()),
                read_replicas: read_replicas
                    .into_iter()
                    .flatten()
                    .map(|node| topology.get_node_name(node))
                    .collect(),
                ..usages.remove(&route.database).unwrap_or_default()
            }
        };
        routes.iter().map(build_usage).collect()
    }
}
