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

/// The recent progress of a database's bundles.
#[derive(Default)]
pub(super) struct ProgressMeter {
    evaluated_bundles: RecentSum,
    committed_bytes: RecentSum,
    uncommitted_bytes: usize,
    /// The time of the latest commit, or of a later evaluation that found no uncommitted batch.
    log_progress_us: u64,
    /// The bundles whose request id is being looked up in the store.
    pub lookup_count: usize,
}

impl ProgressMeter {
    pub fn record_evaluation(&mut self, context: &Context, bundle_count: u64, size_bytes: usize) {
        self.evaluated_bundles.add_amount(context.progress_clock.get_period_number(), bundle_count);
        if self.uncommitted_bytes == 0 {
            self.log_progress_us = context.now.monotonic_us;
        }
        self.uncommitted_bytes += size_bytes;
    }

    pub fn record_commit(&mut self, now_us: u64, size_bytes: usize) {
        self.uncommitted_bytes -= size_bytes;
        self.committed_bytes.add_amount(now_us / REMOTE_PERIOD_US, size_bytes as u64);
        self.log_progress_us = now_us;
    }

    fn has_log_capacity(&self, now_us: u64, spans_regions: bool) -> bool {
        let (max_bytes, stall_us) = if spans_regions {
            let committed_bytes = self.committed_bytes.get_total(now_us / REMOTE_PERIOD_US) as usize;
            (committed_bytes.clamp(MIN_REMOTE_UNCOMMITTED_BYTES, MAX_UNCOMMITTED_BYTES), REMOTE_LOG_STALL_US)
        } else {
            (MAX_UNCOMMITTED_BYTES, LOG_STALL_US)
        };
        self.uncommitted_bytes < max_bytes || now_us >= self.log_progress_us + stall_us
    }
}

impl Database {
    /// Returns the last sequence number that the sequencer has issued.
    pub fn get_stamped_sequence(&self) -> u64 {
        self.unresolved_batches.back().map_or(&self.evaluated.header, |batch| &batch.header).sequence
    }

    /// See the module documentation.
    pub fn has_bundle_capacity(&self, context: &Context) -> bool {
        let (now_us, progress) = (context.now.monotonic_us, &self.progress);
        let unstamped_count = self.arrivals.len()
            + progress.lookup_count
            + self.parked.as_ref().map_or(0, |parked| parked.new_requests.len())
            + self.sequencer.count_queued_inputs();
        let unevaluated_count = unstamped_count as u64
            + self.get_stamped_sequence().saturating_sub(self.evaluated.header.sequence);
        unevaluated_count
            < SPARE_BUNDLE_COUNT
                + progress.evaluated_bundles.get_total(context.progress_clock.get_period_number())
            && self.tasks.get_fetch_delay_us(now_us) < MAX_FETCH_DELAY_US
            && self.has_fetch_capacity(true)
            && progress.has_log_capacity(now_us, context.spans_regions)
    }
}
