//! Turns a node's samples into its report: smoothed costs, sizes on disk, and their projections.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use kuroshio_proto::{DatabaseId, ShardId};

use super::{DatabaseReport, NodeReport, ShardReport};
use crate::{DatabaseSample, NodeSample, PlacementConfig, ShardSample, compute_shard_limit_bytes};

/// The databases per shard in a report.
const MAX_DATABASE_COUNT: usize = 64;
/// The databases in a report. With its shards, they fit in one value.
const MAX_TOTAL_DATABASE_COUNT: usize = 512;
/// The weight of the latest sample in a shard's cost, and in a database's rate of growth.
const SMOOTHING_FACTOR: f64 = 0.25;
/// The time for which a database is expected to keep growing, in intervals.
const GROWTH_INTERVAL_COUNT: f64 = 150.0;
/// The most that a database is expected to grow, as a multiple of its size. So a short burst projects little.
const MAX_GROWTH_FACTOR: f64 = 2.0;
/// The share of the presumed garbage that counts as data again with each sample, because the store has kept it.
const GARBAGE_DECAY_FACTOR: f64 = 0.01;
/// The bounds on the ratio of a database's size on disk to its stored bytes.
const MIN_DISK_RATIO: f64 = 1.0 / 16.0;
const MAX_DISK_RATIO: f64 = 4.0;
/// The share of the shard limit below which no database has to leave a shard.
const NEGLIGIBLE_LIMIT_FRACTION: f64 = 0.125;

/// What the next report of a shard needs from the previous one.
#[derive(Debug)]
struct ShardHistory {
    cost: f64,
    measured_bytes: f64,
    live_bytes: f64,
    stored_bytes: f64,
    /// The size of each database, and its smoothed growth per second.
    databases: BTreeMap<DatabaseId, (u64, f64)>,
}

impl ShardHistory {
    /// Returns the part of `measured_bytes` that a copy of the shard would take. The files keep the databases that have left
    /// until their compaction.
    fn estimate_live_bytes(&self, measured_bytes: f64, stored_bytes: f64) -> f64 {
        let retained_bytes = self.live_bytes * (stored_bytes / self.stored_bytes).min(1.0);
        let live_bytes = retained_bytes + (measured_bytes - self.measured_bytes).max(0.0);
        measured_bytes.min(live_bytes + GARBAGE_DECAY_FACTOR * (measured_bytes - live_bytes))
    }
}

#[derive(Debug, Default)]
pub(crate) struct ReportBuilder {
    histories: BTreeMap<ShardId, ShardHistory>,
}

/// Returns up to `max_count` of `samples`: the largest for one half, and the busiest of the rest for the other.
fn select_databases(samples: &mut [DatabaseSample], max_count: usize) -> &[DatabaseSample] {
    if (1..samples.len()).contains(&max_count) {
        let largest_count = max_count / 2;
        samples.select_nth_unstable_by_key(largest_count, |load| Reverse(load.get_stored_bytes()));
        samples[largest_count..].select_nth_unstable_by_key(max_count - largest_count, |load| {
            Reverse((load.cpu_us, load.request_count, load.get_stored_bytes()))
        });
    }
    &samples[..max_count.min(samples.len())]
}

fn smooth_value(previous: f64, latest: f64) -> f64 {
    previous + SMOOTHING_FACTOR * (latest - previous)
}

impl ReportBuilder {
    /// Converts the `sample` of the `elapsed` time since the previous call.
    pub fn build_report(
        &mut self,
        config: &PlacementConfig,
        sample: NodeSample,
        elapsed: Duration,
    ) -> NodeReport {
        let NodeSample { disk, spare_bytes, capacity, used_cores, shards, replicas, .. } = sample;
        let max_database_count = MAX_DATABASE_COUNT.min(MAX_TOTAL_DATABASE_COUNT / shards.len().max(1));
        let limit_bytes = compute_shard_limit_bytes(capacity.total_bytes) as f64;
        let [negligible_cost, negligible_bytes] = config.get_negligible_load();
        let negligible_bytes = negligible_bytes.min(NEGLIGIBLE_LIMIT_FRACTION * limit_bytes);
        let mut previous_histories = std::mem::take(&mut self.histories);
        let shards = shards.into_iter().map(|sample| {
            let (shard, previous) = (sample.shard, previous_histories.remove(&sample.shard));
            let (mut report, history) =
                build_shard_report(config, sample, elapsed, previous, max_database_count);
            if report.cost <= negligible_cost && report.projected_bytes as f64 <= negligible_bytes {
                report.databases.clear();
            }
            self.histories.insert(shard, history);
            (shard, report)
        });
        NodeReport {
            disk,
            spare_bytes,
            capacity: Some(capacity),
            used_cores,
            shards: shards.collect(),
            replicas,
        }
    }
}

fn build_shard_report(
    config: &PlacementConfig,
    ShardSample { size_bytes, mut databases, .. }: ShardSample,
    elapsed: Duration,
    previous: Option<ShardHistory>,
    max_database_count: usize,
) -> (ShardReport, ShardHistory) {
    databases.retain(|load| !load.database.is_system());
    let latest_cost = databases.iter().map(|load| config.compute_cost(load, elapsed)).sum();
    let cost = previous.as_ref().map_or(latest_cost, |previous| smooth_value(previous.cost, latest_cost));
    let measured_bytes = size_bytes as f64;
    let stored_bytes = databases.iter().map(DatabaseSample::get_stored_bytes).sum::<u64>() as f64;
    let live_bytes = (previous.as_ref())
        .map_or(measured_bytes, |previous| previous.estimate_live_bytes(measured_bytes, stored_bytes))
        .max(MIN_DISK_RATIO * stored_bytes);
    let disk_ratio = (live_bytes / stored_bytes).min(MAX_DISK_RATIO);

    // A database that has just arrived from another shard does not count as growth.
    let rates = databases.iter().map(|load| {
        let previous = previous.as_ref().and_then(|previous| previous.databases.get(&load.database));
        let bytes_per_s = previous.map_or(0.0, |&(size_bytes, bytes_per_s)| {
            smooth_value(bytes_per_s, (load.size_bytes as f64 - size_bytes as f64) / elapsed.as_secs_f64())
        });
        (load.database, (load.size_bytes, bytes_per_s))
    });
    let history = ShardHistory { cost, measured_bytes, live_bytes, stored_bytes, databases: rates.collect() };
    let horizon_s = GROWTH_INTERVAL_COUNT * f64::from(config.interval_ms) / 1000.0;
    let project_growth_bytes = |&(size_bytes, bytes_per_s): &(u64, f64)| {
        let max_bytes = MAX_GROWTH_FACTOR * size_bytes as f64;
        disk_ratio * (bytes_per_s * horizon_s).clamp(-max_bytes, max_bytes)
    };
    let growth_bytes = history.databases.values().map(project_growth_bytes).sum::<f64>().max(0.0);

    let databases = select_databases(&mut databases, max_database_count).iter().map(|load| {
        let disk_bytes = disk_ratio * load.get_stored_bytes() as f64;
        let own_growth_bytes =
            project_growth_bytes(&history.databases[&load.database]).clamp(0.0, growth_bytes);
        DatabaseReport {
            database: load.database,
            // A burst is scaled down, so that the databases exceed neither cost of their shard.
            cost: config.compute_cost(load, elapsed) * (cost / latest_cost).min(1.0),
            size_bytes: load.size_bytes,
            disk_bytes: disk_bytes as u64,
            projected_bytes: (disk_bytes + own_growth_bytes) as u64,
        }
    });
    let report = ShardReport {
        cost,
        latest_cost,
        disk_bytes: live_bytes as u64,
        projected_bytes: (live_bytes + growth_bytes) as u64,
        stored_bytes: stored_bytes as u64,
        databases: databases.collect(),
    };
    (report, history)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    /// Returns the report on one shard of `measured_bytes` with the given `(request_count, size_bytes)` in 2 s. The first
    /// database is a system database.
    fn report_databases(
        builder: &mut ReportBuilder,
        measured_bytes: u64,
        loads: &[(u64, u64)],
    ) -> ShardReport {
        let databases =
            (DatabaseId::FIRST_TENANT.0 - 1..).zip(loads).map(|(id, &(request_count, size_bytes))| {
                let feed_bytes = size_bytes / 4;
                DatabaseSample {
                    database: DatabaseId(id),
                    request_count,
                    cpu_us: 0,
                    size_bytes,
                    total_bytes: size_bytes,
                    feed_bytes,
                }
            });
        let shard =
            ShardSample { shard: ShardId(1), size_bytes: measured_bytes, databases: databases.collect() };
        let sample = NodeSample::from_shard(shard, 1 << 40);
        let mut report = builder.build_report(&PlacementConfig::default(), sample, Duration::from_secs(2));
        report.shards.remove(&ShardId(1)).unwrap()
    }

    #[test]
    fn report_sums_tenant_databases_and_smooths_the_cost() {
        let builder = &mut ReportBuilder::default();
        let shard = report_databases(builder, 0, &[(GIB, GIB), (10_000, 400), (30_000, 800)]);
        let costs: Vec<_> = shard.databases.iter().map(|load| load.cost).collect();
        assert_eq!((shard.cost, shard.stored_bytes, costs), (2.0, 1_500, vec![0.5, 1.5]));
        let shard = report_databases(builder, 0, &[]);
        assert_eq!((shard.cost, shard.latest_cost), (1.5, 0.0));
    }

    #[test]
    fn report_names_the_largest_and_the_busiest_databases_unless_the_load_is_negligible() {
        let list_indexes = |loads: &[(u64, u64)]| {
            let measured_bytes = loads.iter().map(|(_, size_bytes)| size_bytes).sum();
            let databases = report_databases(&mut ReportBuilder::default(), measured_bytes, loads).databases;
            let mut indexes: Vec<_> =
                databases.iter().map(|load| load.database.0 + 1 - DatabaseId::FIRST_TENANT.0).collect();
            indexes.sort_unstable();
            indexes
        };
        assert_eq!(list_indexes(&[(0, 0), (600, 1 << 20), (200, 1 << 20)]), [0u64; 0]);
        assert_eq!(list_indexes(&[(0, 0), (0, GIB), (2, 0)]), [1, 2]);
        let loads: Vec<_> = (0..=200).map(|index| (200 - index, index << 20)).collect();
        assert_eq!(list_indexes(&loads), Vec::from_iter((1..=32).chain(169..=200)));
    }

    #[test]
    fn sizes_are_compressed_and_omit_a_database_that_has_left() {
        let builder = &mut ReportBuilder::default();
        let shard = report_databases(builder, 5 * GIB, &[(0, 0), (0, 12 * GIB), (0, 4 * GIB)]);
        assert_eq!((shard.disk_bytes, shard.databases[1].disk_bytes), (5 * GIB, 5 * GIB / 4));
        let shard = report_databases(builder, 5 * GIB, &[(0, 0), (0, 12 * GIB)]);
        assert!((15 * GIB / 4..4 * GIB).contains(&shard.disk_bytes), "{shard:?}");
    }

    #[test]
    fn projection_adds_the_growth_up_to_twice_the_size_and_ignores_an_arrival() {
        let builder = &mut ReportBuilder::default();
        report_databases(builder, 5 * GIB, &[(0, 0), (0, 4 * GIB)]);
        let shard = report_databases(builder, 10 * GIB, &[(0, 0), (0, 4 * GIB), (0, 4 * GIB)]);
        assert_eq!(shard.projected_bytes, 10 * GIB);
        let shard = report_databases(builder, 15 * GIB, &[(0, 0), (0, 4 * GIB), (0, 8 * GIB)]);
        assert_eq!((shard.projected_bytes, shard.databases[1].projected_bytes), (31 * GIB, 26 * GIB));
    }
}
