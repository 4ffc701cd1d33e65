//! Decides whether a database takes further bundles, from the progress of its earlier ones.
//!
//! The cost of a bundle depends on cold rows, ranges and the disk, so its size does not predict it. A database instead takes
//! as many unevaluated bundles as it has recently evaluated. The rest waits in the replica's queue.

use super::Database;
use crate::context::Context;

/// A database's unevaluated bundles are the work of one to two of these periods.
const PERIOD_US: u64 = 10_000;
/// The unevaluated bundles that a database may have in addition, which is all that an idle one may have.
const SPARE_BUNDLE_COUNT: u64 = 256;
/// A database whose fetches have no result for this long takes no bundle. The spare bundles of hundreds of cold databases
/// would otherwise be seconds of disk reads.
const MAX_FETCH_DELAY_US: u64 = PERIOD_US;
/// The size of a database's uncommitted batches, behind which the other databases wait for the log.
const MAX_UNCOMMITTED_BYTES: usize = 8 << 20;
/// The time without a commit after which the log is stalled, not saturated. Evaluation then continues speculatively.
const LOG_STALL_US: u64 = 200_000;
/// A link between regions may need seconds for that size, so there a database may have only what it has committed in the
/// last one to two of these periods, and at least the minimum.
const REMOTE_PERIOD_US: u64 = 500_000;
const MIN_REMOTE_UNCOMMITTED_BYTES: usize = 1 << 20;
/// The same rule bounds the sum of a shard's databases, with the latency of its idle log as the period, and at least this one.
/// At a longer delay, the windows of the gateways would limit the other databases.
const MIN_SHARD_PERIOD_US: u64 = 150_000;
/// Beyond that sum, a database may still have this fraction of an equal share, so that a light one does not wait in the queue.
const SHARE_DIVISOR: usize = 2;
/// The bound of that share, because the databases that have no batch yet do not count.
const MAX_SHARE_BYTES: usize = 32 << 10;
/// The longest time for which an admitted bundle counts without a batch. A retry never gets one.
const MAX_EVALUATION_US: u64 = 200_000;
/// A shorter time without a commit may be the transfer of one entry.
const REMOTE_LOG_STALL_US: u64 = 4 * REMOTE_PERIOD_US;

/// Numbers the periods of a pipeline. A longer time between two turns counts as one period, because a database evaluates
/// nothing while its event loop runs other tasks or waits for a core.
#[derive(Default)]
pub(crate) struct ProgressClock {
    turn_us: u64,
    elapsed_us: u64,
}

impl ProgressClock {
    pub fn start_turn(&mut self, now_us: u64) {
        self.elapsed_us += now_us.saturating_sub(self.turn_us).min(PERIOD_US);
        self.turn_us = now_us;
    }

    fn get_period_number(&self) -> u64 {
        self.elapsed_us / PERIOD_US
    }
}

/// The sums of a quantity in two consecutive periods.
#[derive(Default)]
struct RecentSum {
    /// The period of the latest addition.
    period_number: u64,
    /// The sums of that period and of the one before.
    sums: [u64; 2],
}

impl RecentSum {
    fn add_amount(&mut self, period_number: u64, amount: u64) {
        (self.sums, self.period_number) = (self.get_sums(period_number), period_number);
        self.sums[0] += amount;
    }

    fn get_sums(&self, period_number: u64) -> [u64; 2] {
        match period_number.saturating_sub(self.period_number) {
            0 => self.sums,
            1 => [0, self.sums[0]],
            _ => [0, 0],
        }
    }

    fn get_total(&self, period_number: u64) -> u64 {
        self.get_sums(period_number).iter().sum()
    }
}

/// The recent progress of a shard's log.
#[derive(Default)]
pub(crate) struct LogMeter {
    committed_bytes: RecentSum,
    uncommitted_bytes: usize,
    /// The latency of the latest batch that found no uncommitted one, and whether the next commit measures another.
    idle_latency_us: u64,
    was_idle: bool,
    /// The databases with uncommitted batches.
    database_count: usize,
    /// The time of the latest commit, or of a later evaluation that found no uncommitted batch.
    progress_us: u64,
    /// The size of the admitted bundles minus that of the later batches, and the time at which that estimate expires.
    admitted_bytes: usize,
    admission_end_us: u64,
}

impl LogMeter {
    pub fn record_admission(&mut self, now_us: u64, bundle_bytes: usize) {
        if self.admitted_bytes == 0 || now_us >= self.admission_end_us {
            (self.admitted_bytes, self.admission_end_us) = (0, now_us + MAX_EVALUATION_US);
        }
        self.admitted_bytes += bundle_bytes;
    }

    fn get_period_number(&self, now_us: u64) -> u64 {
        now_us / self.idle_latency_us.clamp(MIN_SHARD_PERIOD_US, REMOTE_PERIOD_US)
    }

    /// Returns the bytes that are uncommitted, or will be once their bundles are evaluated.
    fn get_expected_bytes(&self, now_us: u64) -> usize {
        self.uncommitted_bytes + if now_us < self.admission_end_us { self.admitted_bytes } else { 0 }
    }
}

/// The recent progress of a database's bundles.
#[derive(Default)]
pub(crate) struct ProgressMeter {
    evaluated_bundles: RecentSum,
    committed_bytes: RecentSum,
    uncommitted_bytes: usize,
    /// The bundles whose request id is being looked up in the store.
    pub lookup_count: usize,
}

impl ProgressMeter {
    pub fn record_evaluation(&mut self, context: &mut Context, bundle_count: u64, size_bytes: usize) {
        self.evaluated_bundles.add_amount(context.progress_clock.get_period_number(), bundle_count);
        let log = &mut context.log_meter;
        if log.uncommitted_bytes == 0 {
            (log.progress_us, log.was_idle) = (context.now.monotonic_us, true);
        }
        log.database_count += usize::from(self.uncommitted_bytes == 0 && size_bytes > 0);
        log.uncommitted_bytes += size_bytes;
        log.admitted_bytes = log.admitted_bytes.saturating_sub(size_bytes);
        self.uncommitted_bytes += size_bytes;
    }

    pub fn record_commit(&mut self, context: &mut Context, size_bytes: usize) {
        let (now_us, log) = (context.now.monotonic_us, &mut context.log_meter);
        self.uncommitted_bytes -= size_bytes;
        self.committed_bytes.add_amount(now_us / REMOTE_PERIOD_US, size_bytes as u64);
        log.uncommitted_bytes -= size_bytes;
        // The periods are numbered anew, so that a change of their length keeps the sums.
        if std::mem::take(&mut log.was_idle) {
            log.committed_bytes.add_amount(log.get_period_number(now_us), 0);
            log.idle_latency_us = now_us.saturating_sub(log.progress_us);
            log.committed_bytes.period_number = log.get_period_number(now_us);
        }
        log.committed_bytes.add_amount(log.get_period_number(now_us), size_bytes as u64);
        log.database_count -= usize::from(self.uncommitted_bytes == 0 && size_bytes > 0);
        log.progress_us = now_us;
    }

    /// Returns whether the log takes a bundle of `bundle_bytes` from this database.
    pub fn has_log_capacity(&self, context: &Context, bundle_bytes: usize) -> bool {
        let (now_us, log) = (context.now.monotonic_us, &context.log_meter);
        let uncommitted_bytes = self.uncommitted_bytes;
        if !context.spans_regions {
            return uncommitted_bytes < MAX_UNCOMMITTED_BYTES || now_us >= log.progress_us + LOG_STALL_US;
        }
        let max_bytes = (self.committed_bytes.get_total(now_us / REMOTE_PERIOD_US) as usize)
            .clamp(MIN_REMOTE_UNCOMMITTED_BYTES, MAX_UNCOMMITTED_BYTES);
        let max_shard_bytes = (log.committed_bytes.get_total(log.get_period_number(now_us)) as usize)
            .max(MIN_REMOTE_UNCOMMITTED_BYTES);
        let share_bytes = (max_shard_bytes / (SHARE_DIVISOR * (log.database_count + 1))).min(MAX_SHARE_BYTES);
        let fits_shard = log.get_expected_bytes(now_us) < max_shard_bytes
            || uncommitted_bytes + bundle_bytes <= share_bytes;
        (uncommitted_bytes < max_bytes && fits_shard) || now_us >= log.progress_us + REMOTE_LOG_STALL_US
    }
}

impl Database {
    /// Returns the last sequence number that the sequencer has issued.
    pub fn get_stamped_sequence(&self) -> u64 {
        self.unresolved_batches.back().map_or(&self.evaluated.header, |batch| &batch.header).sequence
    }

    /// See the module documentation.
    pub fn has_bundle_capacity(&self, context: &Context, bundle_bytes: usize) -> bool {
        let (now_us, progress) = (context.now.monotonic_us, &self.progress);
        let unstamped_count =
            self.arrivals.len() + progress.lookup_count + self.sequencer.count_queued_inputs();
        let unevaluated_count = unstamped_count as u64
            + self.get_stamped_sequence().saturating_sub(self.evaluated.header.sequence);
        unevaluated_count
            < SPARE_BUNDLE_COUNT
                + progress.evaluated_bundles.get_total(context.progress_clock.get_period_number())
            && self.tasks.get_fetch_delay_us(now_us) < MAX_FETCH_DELAY_US
            && progress.has_log_capacity(context, bundle_bytes)
    }
}
