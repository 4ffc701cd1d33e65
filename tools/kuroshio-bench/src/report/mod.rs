//! The report of a run, as JSON and as a table. `docs/reference/bench.md` describes every field.

pub mod latency;
mod phases;
pub mod results;
pub mod statistics;
mod table;
mod traces;

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use serde::Serialize;

use crate::verify::TenantFindings;
use latency::Latencies;
use phases::{PhaseReport, build_phase_reports};
use results::{RunResults, StageSpan};
use statistics::TenantStatistics;

const VIOLATION_EXIT_CODE: u8 = 1;
const INCOMPLETE_EXIT_CODE: u8 = 3;

/// The percentiles of a latency distribution, which are 0 if `count` is.
#[derive(Debug, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
    pub answered_p99: f64,
}

impl Percentiles {
    fn new<const PRECISION: u8>(latencies: &Latencies<PRECISION>) -> Self {
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| latencies.get_quantile_ms(quantile));
        Self {
            count: latencies.count_samples(),
            p50,
            p99,
            p999,
            max,
            answered_p99: latencies.get_answered_quantile_ms(0.99),
        }
    }
}

/// The figures of one tenant, or of all.
#[derive(Debug, Serialize)]
pub struct Summary {
    pub offered_per_s: f64,
    pub completed_per_s: f64,
    pub committed_per_s: f64,
    pub not_committed_count: u64,
    pub unknown_count: u64,
    pub verified_count: u64,
    pub violation_count: u64,
    pub remote_commit_excess_ms: Percentiles,
    pub remote_read_excess_ms: Percentiles,
    pub local_commit_ms: Percentiles,
    pub local_read_ms: Percentiles,
    pub max_commit_gap_ms: u64,
    /// Pairs of quantile and milliseconds, for each distribution that has samples.
    pub quantile_curves: BTreeMap<&'static str, Vec<[f64; 2]>>,
}

impl Summary {
    fn new(statistics: &TenantStatistics, findings: &[TenantFindings], duration: Duration) -> Self {
        let get_rate = |count: u64| count as f64 / duration.as_secs_f64();
        let distributions = [
            ("remote_commit_excess_ms", &statistics.remote_commit_excess),
            ("remote_read_excess_ms", &statistics.remote_read_excess),
            ("local_commit_ms", &statistics.local_commit),
            ("local_read_ms", &statistics.local_read),
        ];
        let sampled_distributions =
            distributions.iter().filter(|(_, latencies)| latencies.count_samples() > 0);
        Self {
            offered_per_s: get_rate(statistics.offered_count),
            completed_per_s: get_rate(statistics.completed_count),
            committed_per_s: get_rate(statistics.committed_count),
            not_committed_count: statistics.not_committed_count,
            unknown_count: statistics.unknown_count,
            verified_count: findings.iter().map(|tenant| tenant.verified_count).sum(),
            violation_count: findings.iter().map(|tenant| tenant.violation_count).sum(),
            remote_commit_excess_ms: Percentiles::new(&statistics.remote_commit_excess),
            remote_read_excess_ms: Percentiles::new(&statistics.remote_read_excess),
            local_commit_ms: Percentiles::new(&statistics.local_commit),
            local_read_ms: Percentiles::new(&statistics.local_read),
            max_commit_gap_ms: statistics.get_max_commit_gap_ms(duration),
            quantile_curves: sampled_distributions
                .map(|(name, latencies)| (*name, build_curve(latencies)))
                .collect(),
        }
    }
}

/// Returns 10 points for each nine of the quantile, up to 0.99999, and the maximum.
fn build_curve(latencies: &Latencies) -> Vec<[f64; 2]> {
    let quantiles = (0..=50).map(|step| ((1.0 - 0.1f64.powf(f64::from(step) / 10.0)) * 1e7).round() / 1e7);
    quantiles.chain([1.0]).map(|quantile| [quantile, latencies.get_quantile_ms(quantile)]).collect()
}

/// One second of one tenant.
#[derive(Debug, Serialize)]
pub struct TimelinePoint {
    pub second: usize,
    pub tenant: String,
    pub completed_count: u64,
    pub remote_commit_excess_p99_ms: f64,
    pub remote_commit_excess_p999_ms: f64,
    pub local_commit_p99_ms: f64,
}

/// The JSON report.
#[derive(Debug, Serialize)]
pub struct Report {
    pub workload: String,
    pub run_id: String,
    pub start_time_ms: u64,
    pub duration_s: f64,
    #[serde(flatten)]
    pub total: Summary,
    pub server_cpu_us_per_transaction: Option<f64>,
    pub client_cpu_us_per_transaction: Option<f64>,
    pub node_cpu_cores: BTreeMap<String, f64>,
    pub send_delay_ms: Percentiles,
    pub unknown_delay_ms: Percentiles,
    pub shed_count: u64,
    pub warmup_unknown_count: u64,
    pub error_counts: BTreeMap<String, u64>,
    pub remote_feed_excess_ms: Percentiles,
    pub lagging_subscriber_count: u64,
    pub feed_trimmed_count: u64,
    pub system_bundle_count: u64,
    pub trimmed_gap_count: u64,
    pub incomplete_database_count: u64,
    pub sampled_database_count: u64,
    pub is_verified: bool,
    pub violations: Vec<String>,
    pub stages: BTreeMap<String, StageSpan>,
    pub phases: Vec<PhaseReport>,
    pub tenants: BTreeMap<String, Summary>,
    /// Empty in the report of one of several workers, whose `worker_results` hold it in less space.
    pub timeline: Vec<TimelinePoint>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub worker_results: Option<String>,
}

impl Report {
    /// Computes the report of `results`. The report of a worker of a split run `is_mergeable`.
    pub fn new(results: &RunResults, is_mergeable: bool) -> Self {
        let RunResults { statistics, findings, .. } = results;
        let duration = statistics.duration;
        let mut total = statistics.tenants[0].clone();
        statistics.tenants[1..].iter().for_each(|tenant| total.merge_from(tenant));
        let tenants = results.tenant_names.iter().zip(&statistics.tenants).enumerate().map(
            |(index, (name, tenant))| {
                let tenant_findings = findings.tenants.get(index..=index).unwrap_or_default();
                (name.clone(), Summary::new(tenant, tenant_findings, duration))
            },
        );
        let get_us_per_transaction =
            |cpu_s: f64| (total.completed_count > 0).then(|| cpu_s * 1e6 / total.completed_count as f64);
        let has_server_cpu = !results.node_cpu_s.is_empty() && !results.is_partial();
        let node_cpu_cores =
            results.node_cpu_s.iter().map(|(name, cpu_s)| (name.clone(), cpu_s / duration.as_secs_f64()));
        Self {
            workload: results.workload_name.clone(),
            run_id: results.run_id.clone(),
            start_time_ms: results.start_time_ms,
            duration_s: duration.as_secs_f64(),
            total: Summary::new(&total, &findings.tenants, duration),
            server_cpu_us_per_transaction: get_us_per_transaction(results.node_cpu_s.values().sum())
                .filter(|_| has_server_cpu),
            client_cpu_us_per_transaction: get_us_per_transaction(results.client_cpu_s),
            node_cpu_cores: node_cpu_cores.collect(),
            send_delay_ms: Percentiles::new(&statistics.send_delay),
            unknown_delay_ms: Percentiles::new(&statistics.unknown_delay),
            shed_count: statistics.shed_count,
            warmup_unknown_count: statistics.warmup_unknown_count,
            error_counts: statistics.error_counts.clone(),
            remote_feed_excess_ms: Percentiles::new(&statistics.remote_feed_excess),
            lagging_subscriber_count: statistics.lagging_subscriber_count,
            feed_trimmed_count: findings.feed_trimmed_count,
            system_bundle_count: findings.system_bundle_count,
            trimmed_gap_count: findings.trimmed_gap_count,
            incomplete_database_count: findings.incomplete_database_count,
            sampled_database_count: findings.sampled_database_count,
            is_verified: results.is_verified,
            violations: findings.messages.clone(),
            stages: results.stages.clone(),
            phases: build_phase_reports(results),
            tenants: tenants.collect(),
            timeline: if results.is_partial() { Vec::new() } else { build_timeline(results) },
            worker_results: is_mergeable.then(|| results.encode_compact()),
        }
    }

    /// Returns success only if the verification is complete and found no violation.
    pub fn get_exit_code(&self) -> ExitCode {
        match (self.total.violation_count, self.incomplete_database_count) {
            (0, 0) if self.is_verified => ExitCode::SUCCESS,
            (0, _) => INCOMPLETE_EXIT_CODE.into(),
            _ => VIOLATION_EXIT_CODE.into(),
        }
    }
}

fn build_timeline(results: &RunResults) -> Vec<TimelinePoint> {
    let mut timeline = Vec::new();
    for (name, tenant) in results.tenant_names.iter().zip(&results.statistics.tenants) {
        timeline.extend(tenant.seconds.iter().enumerate().map(|(second, statistics)| TimelinePoint {
            second,
            tenant: name.clone(),
            completed_count: statistics.completed_count,
            remote_commit_excess_p99_ms: statistics.remote_commit_excess.get_quantile_ms(0.99),
            remote_commit_excess_p999_ms: statistics.remote_commit_excess.get_quantile_ms(0.999),
            local_commit_p99_ms: statistics.local_commit.get_quantile_ms(0.99),
        }));
    }
    timeline.sort_by_key(|point| point.second);
    timeline
}
