//! Estimates the latency of a peer so that neither a lost packet nor a lucky sample changes a ranking.
//!
//! Samples are averaged over short intervals. The estimate rises only to the lowest mean of the latest three, and falls only to
//! the highest mean of a much longer series. So a node that is slow half of the time counts as slow all the time.

/// The difference in latency below which two paths are equally good. It exceeds the cost of a lost packet and of two ticks.
pub(super) const LATENCY_MARGIN_US: u64 = 15_000;
const INTERVAL_US: u64 = 200_000;
/// An interval with this many samples ignores its highest, because one retransmission would dominate the mean.
const MIN_TRIMMED_SAMPLE_COUNT: u64 = 10;
const RISE_INTERVAL_COUNT: usize = 3;
const FALL_INTERVAL_COUNT: u32 = 20;
/// A sample that began this long after the last interval starts a new estimate.
const MAX_GAP_US: u64 = 3_000_000;

#[derive(Default)]
pub(super) struct LatencyEstimate {
    estimate_us: Option<u64>,
    /// The means of the latest intervals. The first is that of the current one.
    means_us: [Option<u64>; RISE_INTERVAL_COUNT],
    interval_start_us: u64,
    interval_sum_us: u64,
    interval_max_us: u64,
    interval_sample_count: u64,
    /// The highest mean and the number of the finished intervals since the estimate was last confirmed.
    peak_us: u64,
    lower_interval_count: u32,
}

impl LatencyEstimate {
    pub fn get_estimate_us(&self) -> Option<u64> {
        self.estimate_us
    }

    /// Returns whether a sample that begins at `now_us` continues the estimate.
    pub fn is_current(&self, now_us: u64) -> bool {
        self.estimate_us.is_some() && now_us < self.interval_start_us + MAX_GAP_US
    }

    /// Returns whether the current interval suggests that the estimate is about to rise.
    pub fn is_rising(&self, now_us: u64) -> bool {
        self.is_current(now_us)
            && self.means_us[0] > self.estimate_us.map(|estimate_us| estimate_us + LATENCY_MARGIN_US)
    }

    pub fn record_sample(&mut self, now_us: u64, latency_us: u64) {
        if !self.is_current(now_us.saturating_sub(latency_us)) {
            *self = Self { interval_start_us: now_us, ..Self::default() };
        } else if now_us >= self.interval_start_us + INTERVAL_US {
            self.start_interval(now_us);
        }
        self.interval_sum_us += latency_us;
        self.interval_sample_count += 1;
        self.interval_max_us = self.interval_max_us.max(latency_us);
        self.means_us[0] = Some(self.compute_mean_us());
        let lowest_mean_us = self.means_us.into_iter().flatten().min();
        if lowest_mean_us > self.estimate_us || self.means_us.contains(&None) {
            self.estimate_us = lowest_mean_us;
        }
    }

    fn compute_mean_us(&self) -> u64 {
        match self.interval_sample_count >= MIN_TRIMMED_SAMPLE_COUNT {
            true => (self.interval_sum_us - self.interval_max_us) / (self.interval_sample_count - 1),
            false => self.interval_sum_us / self.interval_sample_count,
        }
    }

    fn start_interval(&mut self, now_us: u64) {
        self.peak_us = self.peak_us.max(self.compute_mean_us());
        self.lower_interval_count += 1;
        if Some(self.peak_us) >= self.estimate_us || self.lower_interval_count == FALL_INTERVAL_COUNT {
            self.estimate_us = self.estimate_us.min(Some(self.peak_us));
            (self.peak_us, self.lower_interval_count) = (0, 0);
        }
        self.means_us.rotate_right(1);
        self.interval_max_us = 0;
        (self.interval_start_us, self.interval_sum_us, self.interval_sample_count) = (now_us, 0, 0);
    }
}
