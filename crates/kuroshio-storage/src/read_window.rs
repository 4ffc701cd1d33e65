//! The limit of the disk reads that a node's lookups and scans have in flight. The log's syncs queue behind them in the device.
//!
//! The limit halves while the disk makes syncs slower than their baseline, and otherwise grows while it is reached. Syncs
//! that stay slow at the smallest limit have another cause, and become the new baseline.

use std::time::Duration;

const MIN_READ_COUNT: usize = 4;
const INITIAL_READ_COUNT: usize = 32;
const MAX_READ_COUNT: usize = 256;
const MAX_GUARANTEED_READ_COUNT: usize = 8;
/// Syncs are slow if they exceed the baseline by this time and by a `TOLERANCE_DIVISOR`-th of it.
const TOLERANCE: Duration = Duration::from_micros(500);
const TOLERANCE_DIVISOR: u32 = 8;

/// The counters of the log's syncs.
#[derive(Clone, Copy, Default)]
pub struct SyncTotals {
    /// The completed syncs.
    pub sync_count: u64,
    /// Their total duration.
    pub sync_time: Duration,
    /// The time for which the log's threads were runnable without a CPU, inside syncs or outside.
    pub cpu_wait_time: Duration,
}

/// The disk reads in flight, and their limit.
pub struct ReadWindow {
    max_read_count: usize,
    read_count: usize,
    /// The part of `read_count` that scans have.
    scan_read_count: usize,
    /// The reads that scans wait to start.
    pub(crate) waiting_read_count: usize,
    /// The largest `read_count` since the last adjustment.
    peak_read_count: usize,
    sync_totals: SyncTotals,
    /// It starts at zero, so a node that starts under load finds it by lowering the limit.
    baseline_sync_time: Duration,
    were_syncs_slow: bool,
}

impl Default for ReadWindow {
    fn default() -> Self {
        Self {
            max_read_count: INITIAL_READ_COUNT,
            read_count: 0,
            scan_read_count: 0,
            waiting_read_count: 0,
            peak_read_count: 0,
            sync_totals: SyncTotals::default(),
            baseline_sync_time: Duration::ZERO,
            were_syncs_slow: false,
        }
    }
}

impl ReadWindow {
    /// Returns the reads that lookups may start. Waiting scans have precedence.
    pub fn get_free_read_count(&self) -> usize {
        self.max_read_count.saturating_sub(self.read_count + self.waiting_read_count)
    }

    /// Returns the reads that each round of lookups, and all scans together, may have even if others fill the window.
    pub fn get_guaranteed_read_count(&self) -> usize {
        (self.max_read_count / 8).clamp(1, MAX_GUARANTEED_READ_COUNT)
    }

    /// Returns the reads that scans wait to start.
    pub fn get_waiting_read_count(&self) -> usize {
        self.waiting_read_count
    }

    /// Counts reads that have started.
    pub fn add_reads(&mut self, read_count: usize) {
        self.read_count += read_count;
        self.peak_read_count = self.peak_read_count.max(self.read_count);
    }

    /// Counts reads that have ended.
    pub fn remove_reads(&mut self, read_count: usize) {
        self.read_count -= read_count;
    }

    pub(crate) fn try_add_scan_reads(&mut self, read_count: usize) -> bool {
        let is_allowed =
            self.read_count < self.max_read_count || self.scan_read_count < self.get_guaranteed_read_count();
        if is_allowed {
            self.scan_read_count += read_count;
            self.add_reads(read_count);
        }
        is_allowed
    }

    pub(crate) fn remove_scan_reads(&mut self, read_count: usize) {
        self.scan_read_count -= read_count;
        self.remove_reads(read_count);
    }

    /// Follows the syncs since the previous call.
    pub fn adjust_limit(&mut self, totals: SyncTotals) {
        let previous = std::mem::replace(&mut self.sync_totals, totals);
        let sync_count = u32::try_from(totals.sync_count - previous.sync_count).unwrap_or(u32::MAX);
        let peak_read_count = std::mem::replace(&mut self.peak_read_count, self.read_count);
        let used_read_count = peak_read_count.min(self.max_read_count);
        let mut increment = used_read_count;
        if let Some(sync_time) = (totals.sync_time - previous.sync_time).checked_div(sync_count) {
            if used_read_count <= MIN_READ_COUNT || sync_time < self.baseline_sync_time {
                self.baseline_sync_time = sync_time;
            }
            let baseline = self.baseline_sync_time;
            let cpu_wait_time = totals.cpu_wait_time.saturating_sub(previous.cpu_wait_time) / sync_count;
            let delay = sync_time.saturating_sub(cpu_wait_time + baseline + baseline / TOLERANCE_DIVISOR);
            let were_syncs_slow = std::mem::replace(&mut self.were_syncs_slow, delay > TOLERANCE);
            if delay > TOLERANCE {
                // One slow period is usually a burst of writes.
                if were_syncs_slow {
                    self.max_read_count = MIN_READ_COUNT.max(used_read_count / 2);
                }
                return;
            }
            if !delay.is_zero() {
                increment /= 4;
            }
        }
        if used_read_count == self.max_read_count {
            self.max_read_count = MAX_READ_COUNT.min(used_read_count + increment);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps `window` full for 100 periods, and returns its smallest and largest limit in the last 50. `get_sync_us` returns
    /// the times for which a sync waits for the disk and for a CPU.
    fn measure_limits(
        window: &mut ReadWindow,
        mut get_sync_us: impl FnMut(u64) -> (u64, u64),
    ) -> (usize, usize) {
        let run_period = |_| {
            let read_count = window.get_free_read_count();
            window.add_reads(read_count);
            window.remove_reads(read_count);
            let (mut totals, (disk_us, cpu_wait_us)) = (window.sync_totals, get_sync_us(read_count as u64));
            totals.sync_count += 1;
            totals.sync_time += Duration::from_micros(disk_us + cpu_wait_us);
            totals.cpu_wait_time += Duration::from_micros(cpu_wait_us);
            window.adjust_limit(totals);
            read_count
        };
        let limits = (0..100).map(run_period).collect::<Vec<_>>().split_off(50);
        (*limits.iter().min().unwrap(), *limits.iter().max().unwrap())
    }

    #[test]
    fn limit_stays_where_reads_begin_to_delay_syncs() {
        for (parallel_read_count, expected) in [(100, 50..=150), (40, 20..=64), (1, 4..=16)] {
            let (min_count, max_count) = measure_limits(&mut ReadWindow::default(), |read_count| {
                (1000 + 100 * read_count.saturating_sub(parallel_read_count), 0)
            });
            assert!(
                expected.contains(&min_count) && expected.contains(&max_count),
                "the limit is {min_count}..={max_count}, expected within {expected:?}"
            );
        }
    }

    #[test]
    fn slow_syncs_with_another_cause_do_not_keep_the_limit_low() {
        let mut window = ReadWindow::default();
        for sync_us in [500, 20_000] {
            assert_eq!(measure_limits(&mut window, |_| (sync_us, 0)), (MAX_READ_COUNT, MAX_READ_COUNT));
        }
    }

    #[test]
    fn busy_cpu_and_single_slow_periods_do_not_lower_the_limit() {
        let mut disk_times_us = [500, 500, 9000].into_iter().cycle();
        let limits = measure_limits(&mut ReadWindow::default(), |read_count| {
            (disk_times_us.next().unwrap(), 50 * read_count)
        });
        assert_eq!(limits, (MAX_READ_COUNT, MAX_READ_COUNT));
    }
}
