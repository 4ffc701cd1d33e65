//! The limit of the disk reads that a node's lookups have in flight. The log's syncs queue behind them in the device.
//!
//! The limit halves while syncs are slower than their baseline, and otherwise grows while it is reached. Syncs that stay
//! slow at the smallest limit have another cause, and become the new baseline.

use std::time::Duration;

/// Below this, rounds are too small to save CPU time.
const MIN_READ_COUNT: usize = 32;
const MAX_READ_COUNT: usize = 256;
/// Syncs are slow if they exceed the baseline by this time and by a `TOLERANCE_DIVISOR`-th of it. A busy CPU alone adds about 1 ms.
const TOLERANCE: Duration = Duration::from_micros(1500);
const TOLERANCE_DIVISOR: u32 = 8;

/// The number and the total duration of the log's syncs so far.
pub(crate) type SyncTotals = (u64, Duration);

pub(crate) struct ReadWindow {
    max_read_count: usize,
    read_count: usize,
    /// The largest `read_count` since the last adjustment.
    peak_read_count: usize,
    sync_totals: SyncTotals,
    baseline_sync_time: Option<Duration>,
}

impl Default for ReadWindow {
    fn default() -> Self {
        Self {
            max_read_count: MIN_READ_COUNT,
            read_count: 0,
            peak_read_count: 0,
            sync_totals: SyncTotals::default(),
            baseline_sync_time: None,
        }
    }
}

impl ReadWindow {
    pub fn get_free_read_count(&self) -> usize {
        self.max_read_count.saturating_sub(self.read_count)
    }

    pub fn add_reads(&mut self, read_count: usize) {
        self.read_count += read_count;
        self.peak_read_count = self.peak_read_count.max(self.read_count);
    }

    pub fn remove_reads(&mut self, read_count: usize) {
        self.read_count -= read_count;
    }

    /// Follows the syncs since the previous call.
    pub fn adjust_limit(&mut self, totals: SyncTotals) {
        let previous = std::mem::replace(&mut self.sync_totals, totals);
        let sync_count = u32::try_from(totals.0 - previous.0).unwrap_or(u32::MAX);
        let peak_read_count = std::mem::replace(&mut self.peak_read_count, self.read_count);
        let used_read_count = peak_read_count.min(self.max_read_count);
        if let Some(sync_time) = (totals.1 - previous.1).checked_div(sync_count) {
            let baseline = self.baseline_sync_time.filter(|_| used_read_count > MIN_READ_COUNT);
            let baseline =
                *self.baseline_sync_time.insert(baseline.map_or(sync_time, |time| time.min(sync_time)));
            if sync_time > baseline + baseline / TOLERANCE_DIVISOR + TOLERANCE {
                self.max_read_count = MIN_READ_COUNT.max(used_read_count / 2);
                return;
            }
        }
        if used_read_count == self.max_read_count {
            self.max_read_count = MAX_READ_COUNT.min(used_read_count + used_read_count / 4);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps `window` full for 100 periods, and returns its smallest and largest limit in the last 50.
    fn measure_limits(window: &mut ReadWindow, get_sync_us: impl Fn(u64) -> u64) -> (usize, usize) {
        let run_period = |_| {
            let read_count = window.get_free_read_count();
            window.add_reads(read_count);
            window.remove_reads(read_count);
            let (sync_count, sync_time) = window.sync_totals;
            window.adjust_limit((
                sync_count + 1,
                sync_time + Duration::from_micros(get_sync_us(read_count as u64)),
            ));
            read_count
        };
        let limits = (0..100).map(run_period).collect::<Vec<_>>().split_off(50);
        (*limits.iter().min().unwrap(), *limits.iter().max().unwrap())
    }

    #[test]
    fn limit_stays_where_reads_begin_to_delay_syncs() {
        let (min_count, max_count) = measure_limits(&mut ReadWindow::default(), |read_count| {
            1000 + 100 * read_count.saturating_sub(100)
        });
        assert!(
            min_count >= 50 && max_count <= 150,
            "the limit is {min_count}..={max_count}, expected about 100"
        );
    }

    #[test]
    fn slow_syncs_with_another_cause_do_not_keep_the_limit_low() {
        let mut window = ReadWindow::default();
        for sync_us in [500, 20_000] {
            assert_eq!(measure_limits(&mut window, |_| sync_us), (MAX_READ_COUNT, MAX_READ_COUNT));
        }
    }
}
