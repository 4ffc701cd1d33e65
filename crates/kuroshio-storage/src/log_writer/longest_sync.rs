//! The longest recent sync. One stall of the disk sets a p99, and hardly changes the mean.

use std::time::{Duration, Instant};

/// A sync is reported for at least this time, which is the longest usual scrape interval, and for less than twice as long.
const PERIOD: Duration = Duration::from_secs(60);

/// The start and the longest sync of the latest two periods, newest first. A period starts with a sync.
#[derive(Default)]
pub(crate) struct LongestSync([Option<(Instant, Duration)>; 2]);

impl LongestSync {
    pub fn record_sync(&mut self, now: Instant, sync_time: Duration) {
        match &mut self.0[0] {
            Some((start_time, max_time)) if now < *start_time + PERIOD => {
                *max_time = sync_time.max(*max_time)
            }
            period => self.0 = [Some((now, sync_time)), *period],
        }
    }

    pub fn get_duration(&self, now: Instant) -> Duration {
        let periods = self.0.into_iter().flatten().filter(|&(start_time, _)| now < start_time + 2 * PERIOD);
        periods.map(|(_, max_time)| max_time).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_is_reported_for_one_to_two_periods() {
        let (start_time, mut longest) = (Instant::now(), LongestSync::default());
        for (time_s, sync_ms, expected_ms) in
            [(0, 8, 8), (59, 250, 250), (60, 9, 250), (119, 8, 250), (120, 8, 9)]
        {
            let now = start_time + Duration::from_secs(time_s);
            longest.record_sync(now, Duration::from_millis(sync_ms));
            assert_eq!(longest.get_duration(now).as_millis(), expected_ms, "time_s is {time_s}");
        }
        assert_eq!(longest.get_duration(start_time + 4 * PERIOD), Duration::ZERO);
    }
}
