//! Spreads one kind of background write over time, so that the log's syncs never queue behind a burst of it.
//!
//! A flush writes in a fraction of a second what took many seconds to accumulate. It only has to finish before the next one
//! is due, so twice the rate of its input is enough. The pacer needs no estimate of the disk's bandwidth, which a node could
//! only obtain by delaying syncs, and which it may share with other processes (`journal/decisions/large-values.md`).

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The largest write between two calls of [`WritePacer::wait_for_turn`].
pub const PACED_WRITE_BYTES: usize = 256 << 10;
/// The ratio of the permitted rate to the mean rate of the input, or of the output if that is higher.
const RATE_FACTOR: f64 = 2.0;
const MIN_BYTES_PER_S: f64 = (4 << 20) as f64;
/// The time constants of the mean input rates. The first follows a rise, and the second bridges pauses.
const INPUT_PERIODS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];
/// While the output is limited without pause, its rate grows by a factor of e in this time. So any write amplification is met.
const OUTPUT_PERIOD: Duration = Duration::from_secs(30);
/// After this long without input, no commit can be delayed, and the output is not limited.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time that a writer may make up after it has slept too long.
const MAX_CATCH_UP_TIME: Duration = Duration::from_millis(10);

/// An exponentially weighted mean of a rate.
#[derive(Debug, Default)]
struct MeanRate {
    bytes_per_s: f64,
    update_time: Option<Instant>,
}

impl MeanRate {
    fn get_bytes_per_s(&self, now: Instant, period: Duration) -> f64 {
        let elapsed = self.update_time.map_or(Duration::ZERO, |time| now - time);
        self.bytes_per_s * (-elapsed.div_duration_f64(period)).exp()
    }

    fn add_bytes(&mut self, now: Instant, period: Duration, size_bytes: usize) {
        self.bytes_per_s = self.get_bytes_per_s(now, period) + size_bytes as f64 / period.as_secs_f64();
        self.update_time = Some(now);
    }
}

#[derive(Debug, Default)]
struct Schedule {
    input_rates: [MeanRate; INPUT_PERIODS.len()],
    output_rate: MeanRate,
    backlog_level: u8,
    suspension_count: usize,
    next_write_time: Option<Instant>,
}

impl Schedule {
    fn record_input(&mut self, now: Instant, size_bytes: usize) {
        for (rate, period) in self.input_rates.iter_mut().zip(INPUT_PERIODS) {
            rate.add_bytes(now, period, size_bytes);
        }
    }

    /// Returns the time at which a write of `size_bytes` may start.
    fn reserve_turn(&mut self, now: Instant, size_bytes: usize) -> Instant {
        let is_idle = self.input_rates[0].update_time.is_none_or(|time| now >= time + IDLE_TIMEOUT);
        if is_idle || self.suspension_count > 0 {
            return now;
        }
        let mean_bytes_per_s = (self.input_rates.iter().zip(INPUT_PERIODS))
            .map(|(rate, period)| rate.get_bytes_per_s(now, period))
            .fold(self.output_rate.get_bytes_per_s(now, OUTPUT_PERIOD), f64::max);
        let bytes_per_s =
            MIN_BYTES_PER_S.max(RATE_FACTOR * mean_bytes_per_s) * f64::from(self.backlog_level).exp2();
        self.output_rate.add_bytes(now, OUTPUT_PERIOD, size_bytes);
        let start_time = self.next_write_time.filter(|time| now < *time + MAX_CATCH_UP_TIME).unwrap_or(now);
        self.next_write_time = Some(start_time + Duration::from_secs_f64(size_bytes as f64 / bytes_per_s));
        start_time.max(now)
    }
}

/// Limits the rate of one kind of background write.
#[derive(Debug, Default)]
pub struct WritePacer {
    schedule: Mutex<Schedule>,
}

impl WritePacer {
    /// Reports a foreground write, which causes about as many bytes of background writes.
    pub fn record_input(&self, size_bytes: usize) {
        self.schedule.lock().record_input(Instant::now(), size_bytes);
    }

    /// Reports how far the background writes have fallen behind. Each level above 0 doubles their rate.
    pub fn set_backlog_level(&self, backlog_level: usize) {
        self.schedule.lock().backlog_level = backlog_level.try_into().unwrap_or(u8::MAX);
    }

    /// Blocks until a background write of `size_bytes` may start.
    pub fn wait_for_turn(&self, size_bytes: usize) {
        let start_time = self.schedule.lock().reserve_turn(Instant::now(), size_bytes);
        std::thread::sleep(start_time - Instant::now());
    }

    /// Lifts the limit until the result is dropped, because the caller waits for the background writes.
    pub fn suspend_pacing(&self) -> PacingSuspension<'_> {
        self.schedule.lock().suspension_count += 1;
        PacingSuspension(self)
    }
}

/// The result of [`WritePacer::suspend_pacing`].
#[must_use]
pub struct PacingSuspension<'a>(&'a WritePacer);

impl Drop for PacingSuspension<'_> {
    fn drop(&mut self) {
        self.0.schedule.lock().suspension_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INPUT_MIB_PER_S: usize = 10;

    /// Runs `schedule` for `duration_s` of virtual time. Every 5 s, `amplification` times their input becomes due. Returns the
    /// most MiB written in one second, and the MiB that are still due.
    fn run_schedule(mut schedule: Schedule, amplification: usize, duration_s: usize) -> (usize, usize) {
        let (start_time, mut due_bytes, mut max_bytes) = (Instant::now(), 0, 0);
        let mut write_time = start_time;
        for second in 0..duration_s {
            let mut written_bytes = 0;
            if second > 0 && second % 5 == 0 {
                due_bytes += (5 * amplification * INPUT_MIB_PER_S) << 20;
            }
            for step in 100 * second..100 * (second + 1) {
                let now = start_time + Duration::from_millis(10 * step as u64);
                schedule.record_input(now, (INPUT_MIB_PER_S << 20) / 100);
                while due_bytes > 0 && write_time < now + Duration::from_millis(10) {
                    write_time = schedule.reserve_turn(now.max(write_time), PACED_WRITE_BYTES);
                    (due_bytes, written_bytes) =
                        (due_bytes - PACED_WRITE_BYTES, written_bytes + PACED_WRITE_BYTES);
                }
            }
            max_bytes = written_bytes.max(max_bytes);
        }
        (max_bytes >> 20, due_bytes >> 20)
    }

    #[test]
    fn burst_is_spread_at_twice_the_input_rate() {
        assert_eq!(run_schedule(Schedule::default(), 1, 60), (2 * INPUT_MIB_PER_S, 0));
    }

    #[test]
    fn rate_grows_to_meet_a_high_write_amplification() {
        assert_eq!(run_schedule(Schedule::default(), 20, 300).1, 0);
    }

    #[test]
    fn backlog_doubles_the_rate_and_suspension_lifts_the_limit() {
        let (max_mib, _) = run_schedule(Schedule { backlog_level: 1, ..Schedule::default() }, 1, 60);
        assert_eq!(max_mib, 4 * INPUT_MIB_PER_S);
        let (max_mib, _) = run_schedule(Schedule { suspension_count: 1, ..Schedule::default() }, 20, 10);
        assert_eq!(max_mib, 5 * 20 * INPUT_MIB_PER_S);
    }

    #[test]
    fn output_is_not_limited_without_input() {
        let (mut schedule, start_time) = (Schedule::default(), Instant::now());
        schedule.record_input(start_time, 1);
        let mut measure_delay =
            |now| (0..17).map(|_| schedule.reserve_turn(now, PACED_WRITE_BYTES) - now).max();
        assert_eq!(measure_delay(start_time), Some(Duration::from_secs(1)));
        assert_eq!(measure_delay(start_time + IDLE_TIMEOUT), Some(Duration::ZERO));
    }
}
