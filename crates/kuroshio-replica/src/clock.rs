//! The replica's timer clock.
//!
//! Timers run on a clock that advances by at most `max_step_us` between two inputs, and the replica asks to be
//! woken at least that often. A process that was descheduled therefore does not count the pause against its
//! peers or its jobs: it reads their queued messages before any timeout expires. A quiescent replica
//! suspends the clock, and needs no wake-up until the suspension ends.

use kuroshio_proto::Now;

/// The timer clock does not pass `limit_us` until the monotonic time has passed `end_us`.
#[derive(Clone, Copy)]
struct Suspension {
    limit_us: u64,
    end_us: u64,
}

pub(crate) struct Clock {
    /// The host's latest reading.
    pub now: Now,
    /// The time for which the replica has been running, without pauses and suspensions.
    pub time_us: u64,
    /// The same with suspensions, for the timers that do not depend on other replicas.
    pub age_us: u64,
    pub max_step_us: u64,
    suspension: Option<Suspension>,
}

impl Clock {
    pub fn new(now: Now, max_step_us: u64) -> Self {
        Self { now, time_us: 0, age_us: 0, max_step_us, suspension: None }
    }

    pub fn update_time(&mut self, now: Now) {
        let mut elapsed_us = now.monotonic_us.saturating_sub(self.now.monotonic_us);
        let monotonic_us = self.now.monotonic_us + elapsed_us;
        if let Some(Suspension { limit_us, end_us }) = self.suspension {
            let suspended_us = elapsed_us.min(end_us - self.now.monotonic_us);
            self.time_us = limit_us.min(self.time_us + suspended_us);
            self.age_us += suspended_us;
            elapsed_us -= suspended_us;
            self.suspension.take_if(|_| monotonic_us > end_us);
        }
        self.time_us += elapsed_us.min(self.max_step_us);
        self.age_us += elapsed_us.min(self.max_step_us);
        self.now = Now { monotonic_us, ..now };
    }

    /// Lets the timer clock run for `run_us` more, and then stops it for `duration_us`, unless it is suspended.
    pub fn suspend_time(&mut self, run_us: u64, duration_us: u64) {
        let (limit_us, end_us) = (self.time_us + run_us, self.now.monotonic_us + run_us + duration_us);
        self.suspension.get_or_insert(Suspension { limit_us, end_us });
    }

    /// Ends the suspension, and returns whether there was one.
    pub fn resume_time(&mut self) -> bool {
        self.suspension.take().is_some()
    }

    /// Returns the monotonic time at which the host must call the replica for a timer at `deadline_us`.
    pub fn convert_deadline(&self, deadline_us: u64) -> u64 {
        let (monotonic_us, time_us) = match self.suspension {
            Some(Suspension { limit_us, end_us }) if deadline_us > limit_us => (end_us, limit_us),
            _ => (self.now.monotonic_us, self.time_us),
        };
        monotonic_us + deadline_us.saturating_sub(time_us).min(self.max_step_us)
    }
}
