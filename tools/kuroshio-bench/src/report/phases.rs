//! The figures of each phase, by tenant and home region.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Percentiles;
use super::latency::Latencies;
use super::results::RunResults;
use super::traces::TraceReport;

/// The transactions of one phase, tenant and home region, or a sum of those.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct CellStatistics {
    pub offered_count: u64,
    pub completed_count: u64,
    /// The transactions without a final outcome, by the reason of their last request.
    pub unknown_counts: BTreeMap<String, u64>,
    /// Of local and remote clients.
    pub commit_excess: Latencies<2>,
    pub read_excess: Latencies<2>,
}

impl CellStatistics {
    pub fn merge_from(&mut self, other: &Self) {
        self.offered_count += other.offered_count;
        self.completed_count += other.completed_count;
        for (cause, count) in &other.unknown_counts {
            *self.unknown_counts.entry(cause.clone()).or_default() += count;
        }
        self.commit_excess.merge_from(&other.commit_excess);
        self.read_excess.merge_from(&other.read_excess);
    }
}

/// A [`CellStatistics`] in the report.
#[derive(Debug, Serialize)]
pub struct PhaseRow {
    /// `None` for the sum over all tenants.
    pub tenant: Option<String>,
    /// `None` for the sum over all regions.
    pub home_region: Option<String>,
    pub offered_per_s: f64,
    pub completed_per_s: f64,
    pub unknown_counts: BTreeMap<String, u64>,
    pub commit_excess_ms: Percentiles,
    pub read_excess_ms: Percentiles,
}

#[derive(Debug, Serialize)]
pub struct PhaseReport {
    /// After the warm-up.
    pub start_s: f64,
    pub duration_s: f64,
    /// Those that had transactions.
    pub rows: Vec<PhaseRow>,
    /// `None` if no commit was traced.
    pub traces: Option<TraceReport>,
}

pub fn build_phase_reports(results: &RunResults) -> Vec<PhaseReport> {
    let RunResults { statistics, tenant_names, region_names, .. } = results;
    let ends = statistics.phase_starts.iter().skip(1).chain([&statistics.duration]);
    let cells_by_phase = statistics.cells.chunks(tenant_names.len() * region_names.len());
    let reports = statistics.phase_starts.iter().zip(ends).zip(cells_by_phase).zip(&statistics.traces).map(
        |(((start, end), cells), traces)| {
            let mut sums: BTreeMap<_, CellStatistics> = BTreeMap::new();
            for (index, cell) in
                cells.iter().enumerate().filter(|(_, cell)| cell.offered_count + cell.completed_count > 0)
            {
                let (tenant, region) = (Some(index / region_names.len()), Some(index % region_names.len()));
                for key in [(tenant, region), (tenant, None), (None, region), (None, None)] {
                    sums.entry(key).or_default().merge_from(cell);
                }
            }
            let duration_s = (*end - *start).as_secs_f64();
            let rows = sums.into_iter().map(|((tenant, region), sum)| PhaseRow {
                tenant: tenant.map(|index| tenant_names[index].clone()),
                home_region: region.map(|index| region_names[index].clone()),
                offered_per_s: sum.offered_count as f64 / duration_s,
                completed_per_s: sum.completed_count as f64 / duration_s,
                commit_excess_ms: Percentiles::new(&sum.commit_excess),
                read_excess_ms: Percentiles::new(&sum.read_excess),
                unknown_counts: sum.unknown_counts,
            });
            PhaseReport {
                start_s: start.as_secs_f64(),
                duration_s,
                rows: rows.collect(),
                traces: traces.build_report(),
            }
        },
    );
    reports.collect()
}
