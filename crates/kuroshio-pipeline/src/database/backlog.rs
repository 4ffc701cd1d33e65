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

/// The recent progress of a database's bundles.
#[derive(Default)]
pub(super) struct ProgressMeter {
    /// The period of the latest evaluation.
    period_number: u64,
    /// The bundles that were evaluated in that period and in the one before.
    bundle_counts: [u64; 2],
    uncommitted_bytes: usize,
    /// The time from which the log counts as stalled.
    log_stall_us: u64,
    /// The bundles whose request id is being looked up in the store.
    pub lookup_count: usize,
}

impl ProgressMeter {
    pub fn record_evaluation(&mut self, clock: &ProgressClock, bundle_count: u64, size_bytes: usize) {
        self.bundle_counts = self.get_bundle_counts(clock);
        self.period_number = clock.get_period_number();
        self.bundle_counts[0] += bundle_count;
        self.uncommitted_bytes += size_bytes;
    }

    pub fn record_commit(&mut self, now_us: u64, size_bytes: usize) {
        self.uncommitted_bytes -= size_bytes;
        self.log_stall_us = now_us + LOG_STALL_US;
    }

    fn get_bundle_counts(&self, clock: &ProgressClock) -> [u64; 2] {
        match clock.get_period_number() - self.period_number {
            0 => self.bundle_counts,
            1 => [0, self.bundle_counts[0]],
            _ => [0, 0],
        }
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
        let unstamped_count =
            self.arrivals.len() + progress.lookup_count + self.sequencer.count_queued_inputs();
        let unevaluated_count = unstamped_count as u64
            + self.get_stamped_sequence().saturating_sub(self.evaluated.header.sequence);
        unevaluated_count
            < SPARE_BUNDLE_COUNT + progress.get_bundle_counts(&context.progress_clock).iter().sum::<u64>()
            && self.tasks.get_fetch_delay_us(now_us) < MAX_FETCH_DELAY_US
            && (progress.uncommitted_bytes < MAX_UNCOMMITTED_BYTES || now_us >= progress.log_stall_us)
    }
}
