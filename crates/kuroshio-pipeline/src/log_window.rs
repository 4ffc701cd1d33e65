//! Keeps the backlog of an overloaded database out of the path that it shares with the others.
//!
//! After its evaluation, a batch passes jobs, sockets, run queues and the replicas' logs, in order with the batches of all other
//! databases. The *window* bounds the work that an overloaded database has there, so that its backlog waits in its own flow of
//! the replica's queue. A database that is not overloaded, or has no active neighbor, has no window.
//!
//! The *latency* is the time from the evaluation of a batch to its commit, and the *baseline* is the latency while no database has
//! much work. By Little's law the latency of a saturated path is proportional to the window, which gives the size that has the
//! target latency. A latency that remains at the smallest size has another cause, and becomes the baseline.
//! `journal/shared-path.md` has the measurements.

use kuroshio_proto::DatabaseId;

/// The unit of work is a small bundle. This many bytes of a batch cost the path as much.
const BYTES_PER_UNIT: usize = 1024;
/// The smallest size of the window, and the work of a database that causes no queue.
const MIN_SIZE: f64 = 256.0;
const MAX_UNLOADED_WORK: u64 = 512;
/// The target exceeds the baseline by the larger of this time and this part of it.
const MIN_TARGET_DELAY_US: f64 = 2_500.0;
const TARGET_DELAY_FRACTION: f64 = 0.2;
/// The size changes once per round, which lasts for the baseline and at least for this time.
const MIN_ROUND_US: u64 = 5_000;
/// The part of the computed change that one round makes, and the largest growth.
const GAIN: f64 = 0.5;
/// The part of the window that must be in use for it to grow.
const FULL_FRACTION: f64 = 0.8;
/// The time after its latest commit for which a neighbor is active.
const NEIGHBOR_TIMEOUT_US: u64 = 1_000_000;
/// The weights of a round in the baseline: with little work, and with much work and a lower latency.
const UNLOADED_WEIGHT: f64 = 0.125;
const LOADED_WEIGHT: f64 = 0.02;

/// Returns the work of a batch.
pub(crate) fn measure_work(bundle_count: u64, size_bytes: usize) -> u64 {
    bundle_count + (size_bytes / BYTES_PER_UNIT) as u64
}

/// The commit of one batch of a tenant.
pub(crate) struct CommitSample {
    pub database: DatabaseId,
    pub work: u64,
    /// The uncommitted work of its database, with the batch.
    pub database_work: u64,
    pub latency_us: u64,
    pub is_overloaded: bool,
}

#[derive(Default)]
struct Round {
    start_us: u64,
    work: u64,
    /// The sum of the batches' latencies, each multiplied by its work.
    weighted_latency_us: u64,
    peak_database_work: u64,
    has_overload: bool,
}

/// See the module documentation.
#[derive(Default)]
pub(crate) struct LogWindow {
    round: Round,
    baseline_us: Option<f64>,
    last_database: Option<DatabaseId>,
    neighbor_deadline_us: u64,
    size: Option<f64>,
}

impl LogWindow {
    /// Returns whether an overloaded database may add to its `work`, which is unevaluated or uncommitted.
    pub fn has_capacity(&self, work: u64) -> bool {
        self.size.is_none_or(|size| (work as f64) < size)
    }

    pub fn is_active(&self) -> bool {
        self.size.is_some()
    }

    pub fn record_commit(&mut self, now_us: u64, sample: CommitSample) {
        let last_database = self.last_database.replace(sample.database);
        if !sample.is_overloaded && last_database.is_some_and(|database| database != sample.database) {
            self.neighbor_deadline_us = now_us + NEIGHBOR_TIMEOUT_US;
        }
        let round = &mut self.round;
        if round.work == 0 {
            round.start_us = now_us;
        }
        round.work += sample.work;
        round.weighted_latency_us += sample.work * sample.latency_us;
        round.peak_database_work = round.peak_database_work.max(sample.database_work);
        round.has_overload |= sample.is_overloaded;
        if now_us >= round.start_us + MIN_ROUND_US.max(self.baseline_us.unwrap_or(0.0) as u64) {
            let round = std::mem::take(round);
            self.finish_round(now_us, &round);
        }
    }

    fn finish_round(&mut self, now_us: u64, round: &Round) {
        let latency_us = (round.weighted_latency_us / round.work).max(1) as f64;
        let baseline_us = self.baseline_us.get_or_insert(latency_us);
        // One stall must not raise the baseline much.
        *baseline_us += match round.peak_database_work <= MAX_UNLOADED_WORK {
            true => UNLOADED_WEIGHT * (latency_us - *baseline_us).min(*baseline_us + MIN_TARGET_DELAY_US),
            false => LOADED_WEIGHT * (latency_us - *baseline_us).min(0.0),
        };
        let target_us = *baseline_us + MIN_TARGET_DELAY_US.max(TARGET_DELAY_FRACTION * *baseline_us);
        let peak_work = round.peak_database_work as f64;
        let size = self.size.unwrap_or(peak_work);
        let max_change = if peak_work >= FULL_FRACTION * size { 1.0 } else { 0.0 };
        let size = size * (1.0 + GAIN * (target_us / latency_us - 1.0).min(max_change));
        self.size = (round.has_overload && now_us < self.neighbor_deadline_us).then_some(size.max(MIN_SIZE));
    }
}

#[cfg(test)]
mod tests;
