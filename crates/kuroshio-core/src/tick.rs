//! Chooses how often an event loop runs.
//!
//! At a few thousand events per second, nearly every event would wake a thread with cold caches and cause a packet of
//! its own, which costs several times its useful work. So a loop that has run out of work pauses until its *tick* ends,
//! and then handles everything that has arrived together.
//!
//! The tick is the shortest that keeps the loop's busy time at a target share, and a quiet loop has none. Each hop of a
//! request waits half a tick on average, so the log's sync time limits the length. The end of a sync also ends the
//! tick, whose records then start the next sync at once.
//! `journal/tick.md` has the measurements.

/// The share of the time in which a loop should be busy.
const TARGET_BUSY_PERCENT: u64 = 12;
/// The interval at which the length is adjusted.
const MEASUREMENT_INTERVAL_US: u64 = 100_000;
/// A shorter tick saves less than the wake-up that ends it costs.
const MIN_LENGTH_US: u64 = 200;
/// The longest tick as a share of the sync time. Twice as much saves 16% of the CPU, and adds 6 ms at p99.
const MAX_SYNC_PERCENT: u64 = 31;
/// Below this rate, few requests would share a packet, so that limit falls with the square of the rate.
const FULL_LENGTH_REQUESTS_PER_S: u64 = 2_000;
/// The bounds of that limit, for a fast or idle log and for a slow one.
const MIN_LIMIT_US: u64 = 500;
const MAX_LIMIT_US: u64 = 4_000;
/// The share of a tick after which the end of a sync ends it.
const EARLIEST_END_PERCENT: u64 = 65;

/// The monotonic times at which a loop's pause ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Pause {
    /// From this time on, the end of a log sync ends the pause.
    pub earliest_end_us: u64,
    /// The pause ends at this time at the latest.
    pub latest_end_us: u64,
}

/// The tick length of one event loop.
#[derive(Debug, Default)]
pub struct TickPolicy {
    length_us: u64,
    measurement_start_us: u64,
    /// The busy time and the requests since `measurement_start_us`.
    busy_us: u64,
    request_count: u64,
}

impl TickPolicy {
    /// Records requests that have reached the gateway or a replica.
    pub fn record_requests(&mut self, request_count: usize) {
        self.request_count += request_count as u64;
    }

    /// Records that the loop ran out of work at `now_us`, after `busy_us` of it. `get_sync_us` returns the mean duration
    /// of the log's syncs, or 0 for an idle log.
    pub fn record_work(&mut self, now_us: u64, busy_us: u64, get_sync_us: impl FnOnce() -> u64) {
        self.busy_us += busy_us;
        let elapsed_us = now_us - self.measurement_start_us;
        if elapsed_us >= MEASUREMENT_INTERVAL_US {
            let target_us = elapsed_us * TARGET_BUSY_PERCENT / 100;
            let length_us = self.length_us.max(MIN_LENGTH_US) * self.busy_us.min(2 * target_us) / target_us;
            let rate = (self.request_count * 1_000_000 / elapsed_us).min(FULL_LENGTH_REQUESTS_PER_S);
            let full_length_us = get_sync_us() * MAX_SYNC_PERCENT / 100;
            let limit_us = (full_length_us * rate.pow(2) / FULL_LENGTH_REQUESTS_PER_S.pow(2))
                .clamp(MIN_LIMIT_US, MAX_LIMIT_US);
            *self =
                Self { length_us: length_us.min(limit_us), measurement_start_us: now_us, ..Self::default() };
        }
    }

    /// Returns the rest of the tick that began at `start_us`, or `None` if the next event is handled at once.
    pub fn plan_pause(&self, now_us: u64, start_us: u64) -> Option<Pause> {
        let earliest_end_us = start_us + self.length_us * EARLIEST_END_PERCENT / 100;
        let latest_end_us = start_us + self.length_us;
        (self.length_us >= MIN_LENGTH_US && now_us < latest_end_us)
            .then_some(Pause { earliest_end_us, latest_end_us })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A loop for which a wake-up costs 100 µs, and a request 20 µs.
    #[derive(Default)]
    struct LoopModel {
        policy: TickPolicy,
        now_us: u64,
    }

    impl LoopModel {
        /// Returns the interval between wake-ups after 2 s with a request every `event_interval_us`.
        fn measure_interval_us(&mut self, event_interval_us: u64, sync_us: u64) -> u64 {
            let (end_us, mut interval_us) = (self.now_us + 2_000_000, event_interval_us);
            while self.now_us < end_us {
                let (start_us, busy_us) = (self.now_us, 100 + 20 * interval_us / event_interval_us);
                self.policy.record_requests(interval_us.div_ceil(event_interval_us) as usize);
                self.policy.record_work(start_us + busy_us, busy_us, || sync_us);
                let pause = self.policy.plan_pause(start_us + busy_us, start_us);
                interval_us =
                    pause.map_or(busy_us, |pause| pause.latest_end_us - start_us).max(event_interval_us);
                self.now_us += interval_us;
            }
            interval_us
        }
    }

    #[test]
    fn length_keeps_the_busy_share_at_its_target_and_is_zero_once_the_load_ends() {
        let mut model = LoopModel::default();
        // The events take 5% of the time, and the wake-ups may take the rest of the target.
        let expected_us = 100 * 100 / (TARGET_BUSY_PERCENT - 5);
        let interval_us = model.measure_interval_us(400, 8_000);
        assert!(interval_us.abs_diff(expected_us) < expected_us / 20, "interval_us is {interval_us}");
        model.measure_interval_us(5_000, 8_000);
        assert_eq!(model.policy.plan_pause(model.now_us, model.now_us), None);
    }

    #[test]
    fn busy_loop_with_few_requests_has_a_short_tick() {
        let mut policy = TickPolicy::default();
        for now_us in (1..=10).map(|second| second * 1_000_000) {
            policy.record_requests(FULL_LENGTH_REQUESTS_PER_S as usize / 2);
            policy.record_work(now_us, 500_000, || 8_000);
        }
        assert_eq!(policy.plan_pause(0, 0).unwrap().latest_end_us, 80 * MAX_SYNC_PERCENT / 4);
    }

    #[test]
    fn sync_time_limits_the_length() {
        let mut model = LoopModel::default();
        for (sync_us, expected_us) in
            [(8_000, 80 * MAX_SYNC_PERCENT), (0, MIN_LIMIT_US), (1_000_000, MAX_LIMIT_US)]
        {
            assert_eq!(model.measure_interval_us(50, sync_us), expected_us);
        }
        assert_eq!(model.policy.plan_pause(MAX_LIMIT_US, 0), None, "a saturated loop must not pause");
    }
}
