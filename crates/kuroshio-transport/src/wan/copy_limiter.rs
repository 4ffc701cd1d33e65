//! Keeps copies from displacing first transmissions on a link of limited bandwidth.
//!
//! - While the send backlog has exceeded 8 KiB for 20 ms, no copies are sent. If it also exceeds
//!   48 KiB after 100 ms, the link is congested, and the caller should refuse new requests.
//! - After the congestion controller has measured a bottleneck, the copy count is limited to what fits
//!   in it at the current message rate. The measurement expires after 2 s, so a transient stall has a
//!   short effect. Each recurrence quadruples that time, up to 32 s, so a permanent limit is rarely probed.
//! - While that measurement is valid, the caller gets an allowance that keeps the backlog at 40 ms, so it refuses
//!   only the excess and the link stays full. The link is then congested only at three times that backlog.

use std::time::{Duration, Instant};

use super::congestion::{Bottleneck, OVERFLOW_LIFETIME};
use crate::config::MAX_COPY_COUNT;

const BACKLOG_THRESHOLD_BYTES: usize = 8 << 10;
const CONGESTION_THRESHOLD_BYTES: usize = 48 << 10;
const SUSPENSION_DELAY: Duration = Duration::from_millis(20);
/// Longer than the pacing of a burst of large messages on an uncongested path.
const CONGESTION_DELAY: Duration = Duration::from_millis(100);
const MIN_BOTTLENECK_LIFETIME: Duration = Duration::from_secs(2);
const MAX_BOTTLENECK_LIFETIME: Duration = Duration::from_secs(32);
/// The fraction of the bottleneck that messages and their copies may use.
const TARGET_UTILIZATION: f64 = 0.8;
const TARGET_BACKLOG_DELAY: Duration = Duration::from_millis(40);
/// The multiple of the target backlog above which a link with a bottleneck is congested.
const CONGESTION_FACTOR: usize = 3;

pub(super) struct CopyLimiter {
    backlog_bytes: usize,
    backlog_since: Option<Instant>,
    bottleneck: Option<Bottleneck>,
    bottleneck_lifetime: Duration,
    bandwidth_copy_limit: usize,
    /// `None` without a valid measurement of a bottleneck.
    target_backlog_bytes: Option<usize>,
}

impl CopyLimiter {
    pub fn new() -> Self {
        Self {
            backlog_bytes: 0,
            backlog_since: None,
            bottleneck: None,
            bottleneck_lifetime: MIN_BOTTLENECK_LIFETIME,
            bandwidth_copy_limit: MAX_COPY_COUNT,
            target_backlog_bytes: None,
        }
    }

    /// Records the bytes that congestion control did not permit to send.
    pub fn record_backlog(&mut self, now: Instant, backlog_bytes: usize) {
        self.backlog_bytes = backlog_bytes;
        self.backlog_since =
            (backlog_bytes > BACKLOG_THRESHOLD_BYTES).then(|| self.backlog_since.unwrap_or(now));
    }

    /// Records the current rate of first transmissions, the rate that the window permits, and the controller's latest bottleneck.
    pub fn record_rates(
        &mut self,
        now: Instant,
        message_bytes_per_s: f64,
        window_bytes_per_s: f64,
        bottleneck: Option<Bottleneck>,
    ) {
        let Some(bottleneck) = bottleneck else { return };
        if let Some(previous) = self.bottleneck.replace(bottleneck) {
            let interval = bottleneck.measured_at - previous.measured_at;
            if interval > self.bottleneck_lifetime + MAX_BOTTLENECK_LIFETIME {
                self.bottleneck_lifetime = MIN_BOTTLENECK_LIFETIME;
            } else if interval > self.bottleneck_lifetime {
                self.bottleneck_lifetime = (self.bottleneck_lifetime * 4).min(MAX_BOTTLENECK_LIFETIME);
            }
        }
        if bottleneck.has_overflowed {
            self.bottleneck_lifetime = self.bottleneck_lifetime.max(OVERFLOW_LIFETIME);
        }
        let is_valid = now < bottleneck.measured_at + self.bottleneck_lifetime;
        let target_bytes = (window_bytes_per_s * TARGET_BACKLOG_DELAY.as_secs_f64()) as usize;
        self.target_backlog_bytes = is_valid.then_some(target_bytes.max(CONGESTION_THRESHOLD_BYTES));
        self.bandwidth_copy_limit = if is_valid {
            let transmission_count =
                TARGET_UTILIZATION * bottleneck.bytes_per_s / message_bytes_per_s.max(1.0);
            (transmission_count as usize).saturating_sub(1)
        } else {
            MAX_COPY_COUNT
        };
    }

    pub fn get_copy_limit(&self, now: Instant) -> usize {
        if self.has_backlog_for(now, SUSPENSION_DELAY) { 0 } else { self.bandwidth_copy_limit }
    }

    pub fn is_congested(&self, now: Instant) -> bool {
        let threshold_bytes =
            self.target_backlog_bytes.map_or(CONGESTION_THRESHOLD_BYTES, |bytes| CONGESTION_FACTOR * bytes);
        self.backlog_bytes > threshold_bytes && self.has_backlog_for(now, CONGESTION_DELAY)
    }

    pub fn get_allowance_bytes(&self) -> Option<usize> {
        self.target_backlog_bytes.map(|target_bytes| target_bytes.saturating_sub(self.backlog_bytes))
    }

    fn has_backlog_for(&self, now: Instant, duration: Duration) -> bool {
        self.backlog_since.is_some_and(|since| now >= since + duration)
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    #[test]
    fn a_lasting_backlog_suspends_copies_and_then_reports_congestion() {
        let start = Instant::now();
        let mut limiter = CopyLimiter::new();
        // Each step: the time and the backlog, then the expected copy limit and congestion.
        let steps = [
            (0, 1 << 20, 3, false),
            (20, 1 << 20, 0, false),
            (100, 1 << 20, 0, true),
            (110, 10_000, 0, false),
            (120, 0, 3, false),
        ];
        for (time_ms, backlog_bytes, copy_limit, is_congested) in steps {
            let now = start + Duration::from_millis(time_ms);
            limiter.record_backlog(now, backlog_bytes);
            assert_eq!((limiter.get_copy_limit(now), limiter.is_congested(now)), (copy_limit, is_congested));
        }
    }

    #[test]
    fn a_bottleneck_gives_an_allowance_up_to_the_target_backlog() {
        let start = Instant::now();
        let mut limiter = CopyLimiter::new();
        let bottleneck = Some(Bottleneck { bytes_per_s: 1e7, measured_at: start, has_overflowed: true });
        // Each step: the time and the backlog, then the expected allowance and congestion.
        let steps = [
            (0, 100_000, Some(300_000), false),
            (1, 500_000, Some(0), false),
            (7, 1_300_000, Some(0), true),
            (8, 0, None, false),
        ];
        for (time_s, backlog_bytes, allowance_bytes, is_congested) in steps {
            let now = start + Duration::from_secs(time_s);
            limiter.record_rates(now, 1e7, 1e7, bottleneck);
            limiter.record_backlog(now, backlog_bytes);
            assert_eq!(
                (limiter.get_allowance_bytes(), limiter.is_congested(now)),
                (allowance_bytes, is_congested)
            );
        }
    }

    #[test]
    fn a_bottleneck_limits_copies_for_longer_when_it_recurs() {
        let start = Instant::now();
        let mut limiter = CopyLimiter::new();
        // Each step: the time, the time of the bottleneck and the message rate, then the expected limit.
        let steps = [
            (0, 0, 700.0, 0),
            (1, 0, 300.0, 1),
            (2, 0, 700.0, 3),
            (3, 3, 700.0, 0),
            (10, 3, 700.0, 0),
            (11, 3, 700.0, 3),
        ];
        for (time_s, measured_at_s, message_bytes_per_s, copy_limit) in steps {
            let [now, measured_at] =
                [time_s, measured_at_s].map(|seconds| start + Duration::from_secs(seconds));
            limiter.record_rates(
                now,
                message_bytes_per_s,
                1000.0,
                Some(Bottleneck { bytes_per_s: 1000.0, measured_at, has_overflowed: false }),
            );
            assert_eq!(limiter.get_copy_limit(now), copy_limit, "time_s {time_s}");
        }
    }
}
