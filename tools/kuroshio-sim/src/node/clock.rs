//! The clocks of one machine, as functions of the virtual time, and the node's time that follows from them.

use std::time::Duration;

use kuroshio_core::{CLOCK_AGREEMENT_DURATION, NodeClock, SystemReading};
use kuroshio_proto::{NodeId, Now};

/// The Unix time at which every run starts.
pub(crate) const START_WALL_MS: u64 = 1_800_000_000_000;
pub(crate) const NOMINAL_RATE: u64 = 1000;
/// Longer than the faults and scenarios that reset a time, so that they test the quorum time without the node's correction.
const UNNOTICED_RESET_DURATION: Duration = Duration::from_secs(120);
const FOUNDER_COMPARISON_DELAY: Duration = Duration::from_secs(30);

/// How wrong the clocks of a machine have been in one direction.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct ClockErrors {
    /// The largest error of the wall clock or of the node's time.
    pub max_us: u64,
    /// The largest error of the wall clock that the node may take without a peer's time: at a start, or after it has
    /// lasted for `CLOCK_AGREEMENT_DURATION`.
    pub max_trusted_us: u64,
    /// The sum of the errors that wrong rates and stops have caused.
    pub drift_us: u64,
}

/// The clocks read `base` at the virtual time `base_time_us`, and advance at `rate` from there.
pub(crate) struct Clock {
    node: NodeId,
    base_time_us: u64,
    base: SystemReading,
    /// Thousandths of the correct rate.
    rate: u64,
    /// The elapsed time at the last step of the wall clock.
    last_step_us: i64,
    node_clock: NodeClock,
    /// The errors and the highest rate up to `base_time_us`.
    pub leads: ClockErrors,
    pub lags: ClockErrors,
    pub max_rate: u64,
}

fn get_correct_time_us(time_us: u64) -> i64 {
    (START_WALL_MS * 1000 + time_us) as i64
}

impl Clock {
    pub fn new(node: NodeId) -> Self {
        let base = SystemReading { monotonic_us: 0, elapsed_us: 0, wall_us: get_correct_time_us(0) };
        Self {
            node,
            base_time_us: 0,
            base,
            rate: NOMINAL_RATE,
            last_step_us: 0,
            node_clock: NodeClock::new(node, base),
            leads: ClockErrors::default(),
            lags: ClockErrors::default(),
            max_rate: NOMINAL_RATE,
        }
    }

    pub fn read_now(&self, time_us: u64) -> Now {
        self.node_clock.convert_reading(self.read_system_clocks(time_us))
    }

    pub fn read_wall_and_node_times_us(&self, time_us: u64) -> [i64; 2] {
        let reading = self.read_system_clocks(time_us);
        [reading.wall_us, self.node_clock.get_time_us(reading)]
    }

    /// Returns the virtual time in which the monotonic clock advances by `duration_us`.
    pub fn convert_duration(&self, duration_us: u64) -> u64 {
        duration_us.saturating_mul(NOMINAL_RATE).div_ceil(self.rate)
    }

    /// Calls `update`, which may change the node's time.
    pub fn update_node_clock<T>(
        &mut self,
        time_us: u64,
        update: impl FnOnce(&NodeClock, SystemReading) -> T,
    ) -> T {
        self.move_base(time_us);
        let result = update(&self.node_clock, self.base);
        self.move_base(time_us);
        result
    }

    /// Sets the wall clock to the correct time plus `offset_ms`.
    pub fn set_wall_offset(&mut self, time_us: u64, offset_ms: i64) {
        self.move_base(time_us);
        self.base.wall_us = get_correct_time_us(time_us) + offset_ms * 1000;
        self.last_step_us = self.base.elapsed_us;
        self.move_base(time_us);
    }

    /// Makes all clocks advance at `rate` thousandths of the correct rate.
    pub fn set_rate(&mut self, time_us: u64, rate: u64) {
        self.move_base(time_us);
        self.rate = rate;
    }

    /// Starts the monotonic clock at zero, and the node's time at the wall clock. The founders of a run have exact clocks,
    /// and defer their comparison, so that a scenario's set-up does not depend on it.
    pub fn start_process(&mut self, time_us: u64) {
        self.move_base(time_us);
        self.base.monotonic_us = 0;
        self.node_clock = NodeClock::new(self.node, self.base);
        if time_us == 0 {
            self.node_clock.reset_time(self.base, FOUNDER_COMPARISON_DELAY);
        }
        self.record_trusted_error();
    }

    /// Sets the node's time to the wall clock, unnoticed for `UNNOTICED_RESET_DURATION`.
    pub fn reset_node_time(&mut self, time_us: u64) {
        self.move_base(time_us);
        self.node_clock.reset_time(self.base, UNNOTICED_RESET_DURATION);
        self.record_trusted_error();
    }

    /// Makes all clocks ignore the time from `start_us` to `end_us`, in which nothing has read them.
    pub fn skip_interval(&mut self, start_us: u64, end_us: u64) {
        let rate = self.rate;
        self.set_rate(start_us.max(self.base_time_us), 0);
        self.set_rate(end_us, rate);
    }

    /// Brings `base_time_us` up to `time_us`, which changes no reading.
    pub fn move_base(&mut self, time_us: u64) {
        let reading = self.read_system_clocks(time_us);
        let drift_us = reading.elapsed_us - self.base.elapsed_us - (time_us - self.base_time_us) as i64;
        self.select_errors(drift_us).drift_us += drift_us.unsigned_abs();
        (self.base_time_us, self.base) = (time_us, reading);
        for clock_time_us in [reading.wall_us, self.node_clock.get_time_us(reading)] {
            let error_us = clock_time_us - get_correct_time_us(time_us);
            let errors = self.select_errors(error_us);
            errors.max_us = errors.max_us.max(error_us.unsigned_abs());
        }
        if reading.elapsed_us - self.last_step_us >= CLOCK_AGREEMENT_DURATION.as_micros() as i64 {
            self.record_trusted_error();
        }
        self.max_rate = self.max_rate.max(self.rate);
    }

    fn record_trusted_error(&mut self) {
        let error_us = self.base.wall_us - get_correct_time_us(self.base_time_us);
        let errors = self.select_errors(error_us);
        errors.max_trusted_us = errors.max_trusted_us.max(error_us.unsigned_abs());
    }

    fn select_errors(&mut self, error_us: i64) -> &mut ClockErrors {
        if error_us > 0 { &mut self.leads } else { &mut self.lags }
    }

    fn read_system_clocks(&self, time_us: u64) -> SystemReading {
        let duration_us = (time_us - self.base_time_us) * self.rate / NOMINAL_RATE;
        SystemReading {
            monotonic_us: self.base.monotonic_us + duration_us,
            elapsed_us: self.base.elapsed_us + duration_us as i64,
            wall_us: self.base.wall_us + duration_us as i64,
        }
    }
}
