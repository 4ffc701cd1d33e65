//! Chooses how often an event loop runs.
//!
//! At a few thousand events per second, nearly every event would wake a thread with cold caches and cause a packet of
//! its own, which costs several times its useful work. So a loop that has run out of work pauses until its *tick* ends,
//! and then handles everything that has arrived together.
//!
//! A remote commit waits half a tick at each of five hops, so the length is a small share of the log's sync time, and a
//! quiet loop has no tick. Only a loop that lacks CPU time gets a longer one. The end of a sync also ends the tick, whose
//! records then start the next sync at once. `journal/decisions/tick.md` has the measurements.

/// The interval at which the length is adjusted.
const MEASUREMENT_INTERVAL_US: u64 = 100_000;
/// A loop with a lower share of busy time does not pause.
const MIN_BUSY_PERCENT: u64 = 10;
/// Below this share, fewer than one event arrives in `MIN_LENGTH_US`, so a pause of that length would only add a wake-up.
const MIN_LENGTH_BUSY_PERCENT: u64 = 30;
/// The bounds of the length, for a fast or idle log and for a slow one.
const MIN_LENGTH_US: u64 = 500;
const MAX_LENGTH_US: u64 = 4_000;
/// The length with spare CPU time, as a share of the sync time. Two ticks span the interval between overlapped syncs.
const NORMAL_SYNC_PERCENT: u64 = 18;
/// The length without spare CPU time. One tick spans that interval.
const MAX_SYNC_PERCENT: u64 = 36;
/// Below this rate, few requests would share a packet, so the normal length falls with the square of the rate.
const FULL_LENGTH_REQUESTS_PER_S: u64 = 2_000;
/// The time after which the end of a sync ends a tick.
const EARLIEST_END_US: u64 = 325;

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
            let busy_percent = self.busy_us * 100 / elapsed_us;
            let rate = (self.request_count * 1_000_000 / elapsed_us).min(FULL_LENGTH_REQUESTS_PER_S);
            let normal_percent = NORMAL_SYNC_PERCENT * rate.pow(2) / FULL_LENGTH_REQUESTS_PER_S.pow(2);
            // Busy time is elapsed time, so it includes the waits for a core and for the hypervisor. From a share of 60%
            // to one of 85%, the length doubles.
            let pressure_percent = (busy_percent.pow(2) / 200).clamp(NORMAL_SYNC_PERCENT, MAX_SYNC_PERCENT);
            let length_us = get_sync_us() * normal_percent * pressure_percent / (100 * NORMAL_SYNC_PERCENT);
            let min_busy_percent =
                if length_us < MIN_LENGTH_US { MIN_LENGTH_BUSY_PERCENT } else { MIN_BUSY_PERCENT };
            let length_us = if busy_percent < min_busy_percent {
                0
            } else {
                length_us.clamp(MIN_LENGTH_US, MAX_LENGTH_US)
            };
            *self = Self { length_us, measurement_start_us: now_us, ..Self::default() };
        }
    }

    /// Uses `length_us` until the next adjustment, unless the loop is too quiet to pause.
    pub fn replace_length(&mut self, length_us: u64) {
        if self.length_us > 0 {
            self.length_us = length_us;
        }
    }

    /// Returns the rest of the tick that began at `start_us`, or `None` if the next event is handled at once.
    pub fn plan_pause(&self, now_us: u64, start_us: u64) -> Option<Pause> {
        // Otherwise every sync would end a tick, and none could be longer than their interval.
        let min_length_us =
            if self.length_us > MAX_LENGTH_US { self.length_us * 2 / 3 } else { EARLIEST_END_US };
        let earliest_end_us = start_us + min_length_us;
        let latest_end_us = start_us + self.length_us;
        (now_us < latest_end_us).then_some(Pause { earliest_end_us, latest_end_us })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the tick length after one more second with the given load.
    fn measure_length_us(
        policy: &mut TickPolicy,
        request_count: usize,
        busy_percent: u64,
        sync_us: u64,
    ) -> u64 {
        policy.record_requests(request_count);
        policy.record_work(policy.measurement_start_us + 1_000_000, busy_percent * 10_000, || sync_us);
        policy.plan_pause(0, 0).map_or(0, |pause| pause.latest_end_us)
    }

    #[test]
    fn length_follows_the_request_rate_and_doubles_only_without_spare_cpu_time() {
        let mut policy = TickPolicy::default();
        let loads = [
            (600, 30),
            (1_500, 30),
            (2_000, 30),
            (50_000, 60),
            (50_000, 71),
            (2_000, 90),
            (600, 90),
            (2_000, 5),
            (2_000, 20),
            (600, 20),
        ];
        let lengths_us =
            loads.map(|(rate, busy_percent)| measure_length_us(&mut policy, rate, busy_percent, 10_000));
        assert_eq!(lengths_us, [500, 1_000, 1_800, 1_800, 2_500, 3_600, 500, 0, 1_800, 0]);
    }

    #[test]
    fn replaced_length_applies_only_to_a_busy_loop() {
        let mut policy = TickPolicy::default();
        let pauses = [(50, 6_000), (50, 0), (5, 6_000)].map(|(busy_percent, length_us)| {
            measure_length_us(&mut policy, 2_000, busy_percent, 10_000);
            policy.replace_length(length_us);
            policy.plan_pause(0, 0)
        });
        assert_eq!(pauses, [Some(Pause { earliest_end_us: 4_000, latest_end_us: 6_000 }), None, None]);
    }

    #[test]
    fn length_is_bounded_for_an_idle_log_and_for_a_stalled_one() {
        let mut policy = TickPolicy::default();
        let lengths_us = [0, 1_000_000].map(|sync_us| measure_length_us(&mut policy, 50_000, 90, sync_us));
        assert_eq!(lengths_us, [MIN_LENGTH_US, MAX_LENGTH_US]);
        assert_eq!(policy.plan_pause(MAX_LENGTH_US, 0), None, "a saturated loop must not pause");
    }
}
