//! What the node measures about its own work: commit latency, job durations, CPU use and the use of each database.
//!
//! A commit's latency runs from its submission to the router until its outcome returns to this gateway. Recording
//! it costs two increments, and one lock for each batch of results. Every [`WINDOW_DURATION`] the current
//! histograms become the recent ones, which the status reports, and are added to the totals for Prometheus.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use kuroshio_core::{RequestSample, SampleStatus};
use kuroshio_placement::{DatabaseSample, ShardSample};
use kuroshio_proto::{DatabaseId, RegionId, ShardId};
use kuroshio_replica::{Job, JobKind, JobResult};
use parking_lot::Mutex;

use crate::cpu_time::read_cpu_time;
use crate::database_usage::{RequestCounts, UsageMap};

const WINDOW_DURATION: Duration = Duration::from_secs(5);
const MIN_LATENCY_US: u64 = 32;
const MAX_LATENCY_US: u64 = 120_000_000;
/// Two digits bound the error at 1%.
const SIGNIFICANT_DIGIT_COUNT: u8 = 2;

/// Latencies in microseconds.
pub(crate) type Histogram = hdrhistogram::Histogram<u64>;
/// The latencies of the commits to each home region.
pub(crate) type RegionHistograms = BTreeMap<RegionId, Histogram>;

/// The measurements of the last complete window.
#[derive(Default)]
pub(crate) struct ActivityWindow {
    pub duration: Duration,
    pub cpu_time: Duration,
    pub latencies: RegionHistograms,
    commit_counts: BTreeMap<(SampleStatus, RegionId), u64>,
    request_counts: RequestCounts,
}

impl ActivityWindow {
    /// Returns the rate of the commits with `status`, to one home region or to all.
    pub fn compute_commit_rate(&self, status: SampleStatus, home_region: Option<RegionId>) -> f64 {
        let counts = self
            .commit_counts
            .iter()
            .filter(|(key, _)| key.0 == status && home_region.is_none_or(|region| key.1 == region));
        counts.map(|(_, count)| count).sum::<u64>() as f64 / self.duration.as_secs_f64().max(f64::EPSILON)
    }

    pub fn compute_used_cores(&self) -> f64 {
        self.cpu_time.as_secs_f64() / self.duration.as_secs_f64().max(f64::EPSILON)
    }
}

#[derive(Default)]
struct History {
    recent_window: Arc<ActivityWindow>,
    /// The latencies of all complete windows.
    latencies: RegionHistograms,
}

/// The use of the databases between two samples of the placement reporter.
#[derive(Default)]
pub(crate) struct DatabaseLoads {
    /// The shards whose databases are empty and idle unless they are in `samples`.
    pub sampled_shards: Vec<ShardId>,
    pub duration: Duration,
    /// The tenants of the shards that the node leads.
    pub samples: Vec<DatabaseSample>,
    /// The CPU time of the node's work for other databases, as a follower or a read replica.
    other_cpu_times: HashMap<DatabaseId, Duration>,
    /// The largest database of each shard that the node leads.
    pub largest_samples: BTreeMap<ShardId, DatabaseSample>,
    end_time: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Activity {
    /// Locked before `current_window`.
    history: Mutex<History>,
    current_window: Mutex<ActivityWindow>,
    /// The number and the total duration of the finished jobs.
    jobs: Mutex<BTreeMap<JobKind, (u64, Duration)>>,
    database_loads: Mutex<Arc<DatabaseLoads>>,
    /// The CPU time of the work for single databases since `database_loads`.
    database_cpu_times: Mutex<HashMap<DatabaseId, Duration>>,
}

fn create_histogram() -> Histogram {
    Histogram::new_with_bounds(MIN_LATENCY_US, MAX_LATENCY_US, SIGNIFICANT_DIGIT_COUNT)
        .expect("the bounds are valid")
}

fn add_histograms(sums: &mut RegionHistograms, addends: &RegionHistograms) {
    for (&region, histogram) in addends {
        *sums.entry(region).or_insert_with(create_histogram) += histogram;
    }
}

/// Returns the resident set size of the process.
pub(crate) fn read_memory_bytes() -> u64 {
    let text = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let page_count: u64 = text.split(' ').nth(1).and_then(|field| field.parse().ok()).unwrap_or(0);
    page_count * rustix::param::page_size() as u64
}

impl Activity {
    pub fn record_requests(&self, samples: &[RequestSample]) {
        let mut window = self.current_window.lock();
        samples.iter().for_each(|sample| window.request_counts.record_request(sample));
        for &RequestSample { home_region, status, latency_us, .. } in samples {
            if matches!(status, SampleStatus::Read | SampleStatus::RefusedRead) {
                continue;
            }
            *window.commit_counts.entry((status, home_region)).or_default() += 1;
            if status != SampleStatus::RefusedCommit {
                window
                    .latencies
                    .entry(home_region)
                    .or_insert_with(create_histogram)
                    .saturating_record(latency_us);
            }
        }
    }

    pub fn record_database_cpu_time(&self, database: DatabaseId, cpu_time: Duration) {
        *self.database_cpu_times.lock().entry(database).or_default() += cpu_time;
    }

    pub fn run_job(&self, job: Job) -> JobResult {
        let (kind, start_time) = (job.get_kind(), Instant::now());
        let result = job.perform_work();
        let mut jobs = self.jobs.lock();
        let (job_count, duration) = jobs.entry(kind).or_default();
        (*job_count, *duration) = (*job_count + 1, *duration + start_time.elapsed());
        result
    }

    /// Takes the samples of all shards that the node leads, and adds the CPU time of each database's own jobs to them.
    pub fn record_database_samples<'a>(&self, shards: impl Iterator<Item = &'a mut ShardSample>) {
        let mut cpu_times = std::mem::take(&mut *self.database_cpu_times.lock());
        let (mut samples, mut largest_samples, mut sampled_shards) =
            (Vec::new(), BTreeMap::new(), Vec::new());
        for shard in shards {
            sampled_shards.push(shard.shard);
            for sample in &mut shard.databases {
                sample.cpu_us += cpu_times.remove(&sample.database).unwrap_or_default().as_micros() as u64;
            }
            let tenants = shard.databases.iter().copied().filter(|sample| !sample.database.is_system());
            samples.extend(tenants.clone());
            let largest = tenants.max_by_key(DatabaseSample::get_stored_bytes);
            largest_samples.extend(largest.map(|sample| (shard.shard, sample)));
        }
        let (now, mut loads) = (Instant::now(), self.database_loads.lock());
        let sizes = DatabaseLoads { largest_samples, end_time: Some(now), ..Default::default() };
        *loads = Arc::new(match loads.end_time {
            Some(start_time) => DatabaseLoads {
                duration: now - start_time,
                samples,
                sampled_shards,
                other_cpu_times: cpu_times,
                ..sizes
            },
            // The first samples cover an unknown duration.
            None => sizes,
        });
    }

    pub async fn rotate_windows(&self) {
        loop {
            let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time());
            tokio::time::sleep(WINDOW_DURATION).await;
            self.end_window(start_time.elapsed(), read_cpu_time() - start_cpu_time);
        }
    }

    fn end_window(&self, duration: Duration, cpu_time: Duration) {
        let mut history = self.history.lock();
        let mut current = self.current_window.lock();
        let request_counts = current.request_counts.create_successor();
        let window =
            std::mem::replace(&mut *current, ActivityWindow { request_counts, ..Default::default() });
        drop(current);
        add_histograms(&mut history.latencies, &window.latencies);
        history.recent_window = Arc::new(ActivityWindow { duration, cpu_time, ..window });
    }

    pub fn get_recent_window(&self) -> Arc<ActivityWindow> {
        self.history.lock().recent_window.clone()
    }

    /// Returns the latencies since the start of the process.
    pub fn sum_latencies(&self) -> RegionHistograms {
        let history = self.history.lock();
        let mut sums = self.current_window.lock().latencies.clone();
        add_histograms(&mut sums, &history.latencies);
        sums
    }

    pub fn get_job_totals(&self) -> BTreeMap<JobKind, (u64, Duration)> {
        self.jobs.lock().clone()
    }

    pub fn get_database_loads(&self) -> Arc<DatabaseLoads> {
        self.database_loads.lock().clone()
    }

    /// Returns the node's share of each database that `is_selected`.
    pub fn sum_usages(&self, is_selected: impl Fn(DatabaseId) -> bool, needs_latencies: bool) -> UsageMap {
        let (window, loads) = (self.get_recent_window(), self.get_database_loads());
        let mut usages = window.request_counts.sum_requests(window.duration, &is_selected, needs_latencies);
        for sample in loads.samples.iter().filter(|sample| is_selected(sample.database)) {
            let usage = usages.entry(sample.database).or_default();
            (usage.size_bytes, usage.feed_bytes) = (sample.total_bytes, sample.feed_bytes);
            usage.used_cores += Duration::from_micros(sample.cpu_us).div_duration_f64(loads.duration);
        }
        for (&database, cpu_time) in
            loads.other_cpu_times.iter().filter(|(database, _)| is_selected(**database))
        {
            usages.entry(database).or_default().used_cores += cpu_time.div_duration_f64(loads.duration);
        }
        usages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn totals_outlive_windows() {
        let activity = Activity::default();
        let build_sample = |status, latency_us| RequestSample {
            database: DatabaseId(77),
            home_region: RegionId(2),
            status,
            latency_us,
            size_bytes: 0,
        };
        activity.record_requests(&[build_sample(SampleStatus::Committed, 150_000)]);
        activity.end_window(WINDOW_DURATION, Duration::ZERO);
        activity.record_requests(&[
            build_sample(SampleStatus::Rejected, 300_000),
            build_sample(SampleStatus::RefusedCommit, 1),
        ]);
        let recent = &activity.get_recent_window().latencies[&RegionId(2)];
        assert!(recent.len() == 1 && recent.equivalent(recent.max(), 150_000));
        assert_eq!(activity.sum_latencies()[&RegionId(2)].len(), 2);
        activity.end_window(Duration::from_secs(1), Duration::ZERO);
        let statuses = [SampleStatus::Committed, SampleStatus::Rejected, SampleStatus::RefusedCommit];
        assert_eq!(
            statuses.map(|status| activity.get_recent_window().compute_commit_rate(status, None)),
            [0.0, 1.0, 1.0]
        );
    }
}
