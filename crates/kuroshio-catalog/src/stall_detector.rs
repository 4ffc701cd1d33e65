//! Measures the pauses of this process, during which requests and events wait in its sockets.

use std::time::Duration;

use crate::succession::DRAIN_DURATION;

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(200);
const MIN_STALL_US: u64 = 2 * TICK_INTERVAL.as_micros() as u64;

#[derive(Default)]
pub(crate) struct StallDetector {
    last_tick_us: Option<u64>,
    stall_start_us: u64,
    /// The time by which the input from the latest stall has been read.
    drain_end_us: u64,
}

impl StallDetector {
    pub(crate) fn record_tick(&mut self, now_us: u64) {
        if self.find_overdue_tick_us(now_us).is_some() {
            self.stall_start_us = now_us - self.measure_stall_us(now_us);
            self.drain_end_us = now_us + DRAIN_DURATION.as_micros() as u64;
        }
        self.last_tick_us = Some(now_us);
    }

    /// Returns the time for which stalls may have delayed the input that was read at `read_us`.
    pub(crate) fn measure_stall_us(&self, read_us: u64) -> u64 {
        let start_us = (read_us < self.drain_end_us)
            .then_some(self.stall_start_us)
            .or(self.find_overdue_tick_us(read_us));
        start_us.map_or(0, |start_us| read_us.saturating_sub(start_us))
    }

    fn find_overdue_tick_us(&self, now_us: u64) -> Option<u64> {
        self.last_tick_us.filter(|tick_us| tick_us + MIN_STALL_US < now_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_counts_before_the_next_tick_and_until_the_sockets_are_drained() {
        let mut detector = StallDetector::default();
        detector.record_tick(1_000_000);
        assert_eq!([1_300_000, 3_000_000].map(|read_us| detector.measure_stall_us(read_us)), [0, 2_000_000]);
        [3_000, 3_500, 3_800, 4_100, 4_400]
            .into_iter()
            .for_each(|tick_ms| detector.record_tick(tick_ms * 1000));
        assert_eq!([4_400_000, 4_500_000].map(|read_us| detector.measure_stall_us(read_us)), [3_400_000, 0]);
    }
}
