//! Chooses how many syncs of the log may overlap.
//!
//! With `n` evenly staggered syncs of duration `T`, a submission is durable after at most `T + T / n`. Overlap therefore
//! helps until it lengthens `T`, as it does on a device that serializes flushes or on a saturated machine. The limit moves
//! by one step at a time toward the lowest measured value of that bound. `journal/decisions/log.md` has the measurements.

use std::time::Duration;

/// A fourth sync would cost about 5% of a core, and save 0.4 ms on an 8 ms disk.
pub(crate) const MAX_OVERLAP: usize = 3;
/// The syncs of one measurement. Their median ignores a short stall.
const SAMPLE_COUNT: usize = 15;
/// The measurements after which a higher limit that was slower is tried again, by the number of failed retries. The first
/// retry is early, because the cause is usually a burst of other writes.
const RETRY_MEASUREMENT_COUNTS: [usize; 4] = [2, 8, 32, 128];

#[derive(Default)]
pub(crate) struct SyncOverlap {
    /// The limit minus one.
    index: usize,
    /// The latest median sync time at each limit, or zero if that limit should be tried.
    sync_times: [Duration; MAX_OVERLAP],
    samples: Vec<Duration>,
    /// The measurements below the highest limit since the last retry.
    measurement_count: usize,
    retry_index: usize,
}

impl SyncOverlap {
    /// Returns the number of syncs that may run at once.
    pub fn get_limit(&self) -> usize {
        self.index + 1
    }

    pub fn record_sync(&mut self, sync_time: Duration) {
        self.samples.push(sync_time);
        if self.samples.len() < SAMPLE_COUNT {
            return;
        }
        let median = *self.samples.select_nth_unstable(SAMPLE_COUNT / 2).1;
        self.samples.clear();
        self.sync_times[self.index] = median;
        // Less overlap never lengthens a sync, so a longer time at a lower limit is obsolete.
        self.sync_times[..self.index].iter_mut().for_each(|time| *time = median.min(*time));
        self.measurement_count += usize::from(self.get_limit() < MAX_OVERLAP);
        if self.measurement_count >= RETRY_MEASUREMENT_COUNTS[self.retry_index] {
            self.measurement_count = 0;
            self.retry_index = (self.retry_index + 1).min(RETRY_MEASUREMENT_COUNTS.len() - 1);
            self.sync_times[self.index + 1..].fill(Duration::ZERO);
        }
        let compute_latency =
            |&index: &usize| self.sync_times[index] * (index as u32 + 2) / (index as u32 + 1);
        // A lower limit takes precedence over a higher one that is only untried.
        let neighbors =
            self.index.checked_sub(1).into_iter().chain(self.index + 1..MAX_OVERLAP.min(self.index + 2));
        let mut better_indexes =
            neighbors.filter(|index| compute_latency(index) < compute_latency(&self.index));
        match better_indexes.next() {
            Some(index) => self.index = index,
            None if self.get_limit() == MAX_OVERLAP => self.retry_index = 0,
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 10,000 syncs that take `sync_times_us[limit - 1]`, with a stall in every tenth. Returns the syncs at each limit.
    fn count_syncs(overlap: &mut SyncOverlap, sync_times_us: [u64; MAX_OVERLAP]) -> [usize; MAX_OVERLAP] {
        let mut sync_counts = [0; MAX_OVERLAP];
        for sync_index in 0..10_000 {
            let noise_us = if sync_index % 10 == 0 { 500_000 } else { sync_index % 7 * 50 };
            sync_counts[overlap.get_limit() - 1] += 1;
            overlap.record_sync(Duration::from_micros(sync_times_us[overlap.get_limit() - 1] + noise_us));
        }
        sync_counts
    }

    #[test]
    fn limit_returns_soon_after_a_burst_of_slow_syncs() {
        let mut overlap = SyncOverlap::default();
        for _ in 0..3 {
            let sync_counts = count_syncs(&mut overlap, [8_000; MAX_OVERLAP]);
            assert!(sync_counts[MAX_OVERLAP - 1] >= 9_900, "sync_counts is {sync_counts:?}");
            (0..SAMPLE_COUNT).for_each(|_| overlap.record_sync(Duration::from_millis(11)));
        }
    }

    #[test]
    fn limit_follows_a_device_whose_behavior_changes() {
        let mut overlap = SyncOverlap::default();
        for (sync_times_us, expected_limit, min_sync_count) in [
            ([8_000, 8_000, 8_000], 3, 9_900),
            // The device becomes slower for a reason other than the overlap, and recovers.
            ([30_000, 30_000, 30_000], 3, 9_900),
            ([8_000, 8_000, 8_000], 3, 9_900),
            // It runs two flushes at once, and then one.
            ([8_000, 8_000, 12_000], 2, 9_800),
            ([8_000, 16_000, 24_000], 1, 9_800),
            // Only a retry can discover this.
            ([8_000, 8_000, 8_000], 3, 8_000),
        ] {
            let sync_counts = count_syncs(&mut overlap, sync_times_us);
            assert!(
                sync_counts[expected_limit - 1] >= min_sync_count,
                "sync_counts is {sync_counts:?} for sync_times_us {sync_times_us:?}"
            );
        }
    }
}
