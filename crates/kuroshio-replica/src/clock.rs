//! The replica's timer clock and random numbers.
//!
//! Timers run on a clock that advances by at most `max_step_us` between two inputs, and the replica asks to be
//! woken at least that often. A process that was descheduled therefore does not count the pause against its
//! peers or its jobs: it reads their queued messages before any timeout expires.

use kuroshio_proto::Now;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) struct Clock {
    /// The host's latest reading.
    pub now: Now,
    /// The time for which the replica has been running, without pauses.
    pub time_us: u64,
    max_step_us: u64,
}

impl Clock {
    pub fn new(now: Now, max_step_us: u64) -> Self {
        Self { now, time_us: 0, max_step_us }
    }

    pub fn update_time(&mut self, now: Now) {
        self.time_us += now.monotonic_us.saturating_sub(self.now.monotonic_us).min(self.max_step_us);
        self.now = Now { monotonic_us: now.monotonic_us.max(self.now.monotonic_us), ..now };
    }

    /// Returns the monotonic time at which the host must call the replica for a timer at `deadline_us`.
    pub fn convert_deadline(&self, deadline_us: u64) -> u64 {
        self.now.monotonic_us + deadline_us.saturating_sub(self.time_us).min(self.max_step_us)
    }
}

/// A deterministic sequence of random numbers.
pub(crate) struct Random {
    seed: u64,
    draw_count: u64,
}

impl Random {
    pub fn new(seed: u64) -> Self {
        Self { seed, draw_count: 0 }
    }

    pub fn draw_number(&mut self) -> u64 {
        self.draw_count += 1;
        xxh3_64_with_seed(&self.draw_count.to_le_bytes(), self.seed)
    }

    /// Returns a number in `0..=max`.
    pub fn draw_up_to(&mut self, max: u64) -> u64 {
        self.draw_number() % (max + 1)
    }
}
