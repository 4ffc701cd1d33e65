//! Counts and latency distributions, which merge across generators and workers.
//!
//! Latencies, rejections and unknown outcomes belong to the transactions that were *scheduled* in the measured
//! time. Throughput counts what *finished* in it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::latency::Latencies;
use super::phases::CellStatistics;
use super::traces::TraceStatistics;
use crate::plan::Plan;

/// The two requests of a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RequestKind {
    Read,
    Commit,
}

/// The properties of a transaction that select its counters and histograms.
#[derive(Debug, Clone, Copy)]
pub struct Sample {
    pub tenant: usize,
    pub home_region: usize,
    /// The scheduled time, since the start of the warm-up.
    pub scheduled_offset: Duration,
    /// The configured RTT to the home region, or `None` for a client in that region.
    pub remote_rtt_us: Option<u64>,
}

/// One second of one tenant.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SecondStatistics {
    pub completed_count: u64,
    pub remote_commit_excess: Latencies<2>,
    pub local_commit: Latencies<2>,
}

/// The measured time of one tenant.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct TenantStatistics {
    pub offered_count: u64,
    pub completed_count: u64,
    pub committed_count: u64,
    pub not_committed_count: u64,
    pub unknown_count: u64,
    pub remote_commit_excess: Latencies,
    pub remote_read_excess: Latencies,
    pub local_commit: Latencies,
    pub local_read: Latencies,
    pub seconds: Vec<SecondStatistics>,
    /// One bit per millisecond, which is set if a `committed` outcome arrived in it.
    commit_bitmap: Vec<u8>,
}

/// The statistics of a run, or of a part of its load.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Statistics {
    warmup: Duration,
    pub duration: Duration,
    pub tenants: Vec<TenantStatistics>,
    /// The measured time at which each phase begins. The first is 0.
    pub phase_starts: Vec<Duration>,
    region_count: usize,
    /// By phase, then tenant, then home region.
    pub cells: Vec<CellStatistics>,
    /// By phase.
    pub traces: Vec<TraceStatistics>,
    /// The time from a transaction's scheduled time to its first request: the generator's share of the latency.
    pub send_delay: Latencies,
    /// The time from a commit to a remote subscriber, minus half of the round trip.
    pub remote_feed_excess: Latencies,
    /// Includes the warm-up, like all following fields.
    pub total_completed_count: u64,
    /// The time after which each request without an answer ended.
    pub unknown_delay: Latencies,
    pub warmup_unknown_count: u64,
    pub shed_count: u64,
    pub lagging_subscriber_count: u64,
    /// The number of requests that ended without an answer, by reason.
    pub error_counts: BTreeMap<String, u64>,
}

impl Statistics {
    /// Creates empty statistics for a run of `plan`.
    pub fn new(plan: &Plan) -> Self {
        let workload = &plan.workload;
        let duration = Duration::from_secs_f64(workload.duration_s);
        let tenant = TenantStatistics {
            seconds: vec![SecondStatistics::default(); workload.duration_s.ceil() as usize],
            commit_bitmap: vec![0; duration.as_millis() as usize / 8 + 1],
            ..Default::default()
        };
        let tenants = vec![tenant; workload.tenants.len()];
        let starts = workload.phases.iter().map(|phase| Duration::from_secs_f64(phase.start_s));
        let mut phase_starts =
            Vec::from_iter([Duration::ZERO].into_iter().chain(starts.filter(|&start| start < duration)));
        phase_starts.dedup();
        let region_count = plan.get_region_count();
        let cells = vec![CellStatistics::default(); phase_starts.len() * tenants.len() * region_count];
        let warmup = Duration::from_secs_f64(workload.warmup_s);
        let traces = vec![TraceStatistics::default(); phase_starts.len()];
        Self { warmup, duration, tenants, phase_starts, region_count, cells, traces, ..Default::default() }
    }

    fn find_phase(&self, offset: Duration) -> Option<usize> {
        let time = self.get_measured_time(offset)?;
        Some(self.phase_starts.partition_point(|&start| start <= time) - 1)
    }

    /// Records where a commit with `latency` waited.
    pub fn record_trace(&mut self, sample: &Sample, latency: Duration, server_timing: &str) {
        if let Some(phase) = self.find_phase(sample.scheduled_offset) {
            let rtt_ms = sample.remote_rtt_us.unwrap_or(0) as f64 / 1000.0;
            self.traces[phase].record_commit(latency.as_secs_f64() * 1000.0, rtt_ms, server_timing);
        }
    }

    /// Returns the cell of `sample` in the phase of `offset`, unless that is outside the measurement.
    fn select_cell(&mut self, sample: &Sample, offset: Duration) -> Option<&mut CellStatistics> {
        let phase = self.find_phase(offset)?;
        Some(
            &mut self.cells
                [(phase * self.tenants.len() + sample.tenant) * self.region_count + sample.home_region],
        )
    }

    fn select_cell_latencies(&mut self, sample: &Sample, kind: RequestKind) -> Option<&mut Latencies<2>> {
        let cell = self.select_cell(sample, sample.scheduled_offset)?;
        Some(if kind == RequestKind::Commit { &mut cell.commit_excess } else { &mut cell.read_excess })
    }

    /// Converts a time since the start of the warm-up to a time inside the measurement.
    pub fn get_measured_time(&self, offset: Duration) -> Option<Duration> {
        offset.checked_sub(self.warmup).filter(|&time| time < self.duration)
    }

    /// Counts a scheduled transaction.
    pub fn record_arrival(&mut self, sample: &Sample) {
        if let Some(cell) = self.select_cell(sample, sample.scheduled_offset) {
            cell.offered_count += 1;
            self.tenants[sample.tenant].offered_count += 1;
        }
    }

    /// Records that a transaction that was scheduled at `offset` started `delay` later.
    pub fn record_send_delay(&mut self, offset: Duration, delay: Duration) {
        if self.get_measured_time(offset).is_some() {
            self.send_delay.record_latency(delay.as_micros() as u64, 1);
        }
    }

    /// Records the `latency` of an answered request.
    pub fn record_latency(&mut self, sample: &Sample, kind: RequestKind, latency: Duration) {
        let excess_us = (latency.as_micros() as u64).saturating_sub(sample.remote_rtt_us.unwrap_or(0));
        if let Some((total, second)) = self.select_latencies(sample, kind) {
            total.record_latency(excess_us, 1);
            second.into_iter().for_each(|second| second.record_latency(excess_us, 1));
        }
        self.select_cell_latencies(sample, kind)
            .into_iter()
            .for_each(|cell| cell.record_latency(excess_us, 1));
    }

    /// Returns the distribution of the whole measurement and, for a commit, that of the scheduled second.
    fn select_latencies(
        &mut self,
        sample: &Sample,
        kind: RequestKind,
    ) -> Option<(&mut Latencies, Option<&mut Latencies<2>>)> {
        let time = self.get_measured_time(sample.scheduled_offset)?;
        let tenant = &mut self.tenants[sample.tenant];
        let second = &mut tenant.seconds[time.as_secs() as usize];
        Some(match (kind, sample.remote_rtt_us) {
            (RequestKind::Commit, Some(_)) => {
                (&mut tenant.remote_commit_excess, Some(&mut second.remote_commit_excess))
            }
            (RequestKind::Commit, None) => (&mut tenant.local_commit, Some(&mut second.local_commit)),
            (RequestKind::Read, Some(_)) => (&mut tenant.remote_read_excess, None),
            (RequestKind::Read, None) => (&mut tenant.local_read, None),
        })
    }

    /// Counts a `committed` outcome that arrived at `offset`.
    pub fn record_commit(&mut self, tenant: usize, offset: Duration) {
        if let Some(time) = self.get_measured_time(offset) {
            let (tenant, time_ms) = (&mut self.tenants[tenant], time.as_millis() as usize);
            tenant.committed_count += 1;
            tenant.commit_bitmap[time_ms / 8] |= 1 << (time_ms % 8);
        }
    }

    /// Counts a transaction whose last answer arrived at `offset`.
    pub fn record_completion(&mut self, sample: &Sample, offset: Duration, is_rejected: bool) {
        self.total_completed_count += 1;
        self.select_cell(sample, offset).into_iter().for_each(|cell| cell.completed_count += 1);
        if is_rejected && self.get_measured_time(sample.scheduled_offset).is_some() {
            self.tenants[sample.tenant].not_committed_count += 1;
        }
        if let Some(time) = self.get_measured_time(offset) {
            let tenant = &mut self.tenants[sample.tenant];
            tenant.completed_count += 1;
            tenant.seconds[time.as_secs() as usize].completed_count += 1;
        }
    }

    /// Counts a transaction without a final outcome, and the requests of it that have no answer.
    pub fn record_unknown(&mut self, sample: &Sample, cause: &str, lacks_read: bool, lacks_commit: bool) {
        match self.select_cell(sample, sample.scheduled_offset) {
            Some(cell) => {
                *cell.unknown_counts.entry(cause.to_owned()).or_default() += 1;
                self.tenants[sample.tenant].unknown_count += 1;
            }
            None => self.warmup_unknown_count += 1,
        }
        let kinds = [lacks_read.then_some(RequestKind::Read), lacks_commit.then_some(RequestKind::Commit)];
        for kind in kinds.into_iter().flatten() {
            if let Some((total, second)) = self.select_latencies(sample, kind) {
                total.record_unanswered();
                second.into_iter().for_each(Latencies::record_unanswered);
            }
            self.select_cell_latencies(sample, kind).into_iter().for_each(Latencies::record_unanswered);
        }
    }

    /// Adds the statistics of another part of the same run.
    pub fn merge_from(&mut self, other: Self) {
        self.tenants.iter_mut().zip(&other.tenants).for_each(|(tenant, other)| tenant.merge_from(other));
        self.cells.iter_mut().zip(&other.cells).for_each(|(cell, other)| cell.merge_from(other));
        self.traces.iter_mut().zip(&other.traces).for_each(|(traces, other)| traces.merge_from(other));
        self.send_delay.merge_from(&other.send_delay);
        self.remote_feed_excess.merge_from(&other.remote_feed_excess);
        self.unknown_delay.merge_from(&other.unknown_delay);
        self.total_completed_count += other.total_completed_count;
        self.warmup_unknown_count += other.warmup_unknown_count;
        self.shed_count += other.shed_count;
        self.lagging_subscriber_count += other.lagging_subscriber_count;
        for (reason, count) in other.error_counts {
            *self.error_counts.entry(reason).or_default() += count;
        }
    }
}

impl TenantStatistics {
    /// Adds `other`, which covers the same time.
    pub fn merge_from(&mut self, other: &Self) {
        self.offered_count += other.offered_count;
        self.completed_count += other.completed_count;
        self.committed_count += other.committed_count;
        self.not_committed_count += other.not_committed_count;
        self.unknown_count += other.unknown_count;
        self.remote_commit_excess.merge_from(&other.remote_commit_excess);
        self.remote_read_excess.merge_from(&other.remote_read_excess);
        self.local_commit.merge_from(&other.local_commit);
        self.local_read.merge_from(&other.local_read);
        for (second, other) in self.seconds.iter_mut().zip(&other.seconds) {
            second.completed_count += other.completed_count;
            second.remote_commit_excess.merge_from(&other.remote_commit_excess);
            second.local_commit.merge_from(&other.local_commit);
        }
        self.commit_bitmap.iter_mut().zip(&other.commit_bitmap).for_each(|(byte, other)| *byte |= other);
    }

    /// Returns the longest run of whole milliseconds in `duration` in which no `committed` outcome arrived.
    pub fn get_max_commit_gap_ms(&self, duration: Duration) -> u64 {
        let (mut gap_ms, mut max_gap_ms) = (0, 0);
        for time_ms in 0..duration.as_millis() as usize {
            let has_commit = self.commit_bitmap[time_ms / 8] & (1 << (time_ms % 8)) != 0;
            gap_ms = if has_commit { 0 } else { gap_ms + 1 };
            max_gap_ms = max_gap_ms.max(gap_ms);
        }
        max_gap_ms
    }
}
