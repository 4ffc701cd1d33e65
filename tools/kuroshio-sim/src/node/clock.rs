//! The clocks of one node, as functions of the virtual time.

use kuroshio_proto::Now;

/// The Unix time at which every run starts.
pub(crate) const START_WALL_MS: u64 = 1_800_000_000_000;
pub(crate) const NOMINAL_RATE: u64 = 1000;

/// Both clocks read `base` at the virtual time `base_time_us`, and advance at `rate` from there.
#[derive(Debug)]
pub(crate) struct Clock {
    base_time_us: u64,
    base_monotonic_us: u64,
    base_wall_us: u64,
    /// Thousandths of the correct rate.
    rate: u64,
    /// The most by which the wall clock was ahead and behind, and the highest rate, up to `base_time_us`.
    pub max_lead_us: u64,
    pub max_lag_us: u64,
    pub max_rate: u64,
}

impl Default for Clock {
    fn default() -> Self {
        Self {
            base_time_us: 0,
            base_monotonic_us: 0,
            base_wall_us: START_WALL_MS * 1000,
            rate: NOMINAL_RATE,
            max_lead_us: 0,
            max_lag_us: 0,
            max_rate: NOMINAL_RATE,
        }
    }
}

impl Clock {
    pub fn read_now(&self, time_us: u64) -> Now {
        let elapsed_us = self.measure_elapsed_us(time_us);
        Now {
            monotonic_us: self.base_monotonic_us + elapsed_us,
            wall_ms: (self.base_wall_us + elapsed_us) / 1000,
        }
    }

    /// Returns the virtual time in which the monotonic clock advances by `duration_us`.
    pub fn convert_duration(&self, duration_us: u64) -> u64 {
        duration_us.saturating_mul(NOMINAL_RATE).div_ceil(self.rate)
    }

    /// Sets the wall clock to the correct time plus `offset_ms`.
    pub fn set_wall_offset(&mut self, time_us: u64, offset_ms: i64) {
        self.move_base(time_us);
        self.base_wall_us = START_WALL_MS.strict_add_signed(offset_ms) * 1000 + time_us;
        self.move_base(time_us);
    }

    /// Makes both clocks advance at `rate` thousandths of the correct rate.
    pub fn set_rate(&mut self, time_us: u64, rate: u64) {
        self.move_base(time_us);
        self.rate = rate;
    }

    /// Starts the monotonic clock at zero, as a new process does.
    pub fn reset_monotonic(&mut self, time_us: u64) {
        self.move_base(time_us);
        self.base_monotonic_us = 0;
    }

    /// Makes both clocks ignore the time from `start_us` to `end_us`, in which nothing has read them.
    pub fn skip_interval(&mut self, start_us: u64, end_us: u64) {
        self.move_base(start_us.max(self.base_time_us));
        self.base_time_us = end_us;
        self.move_base(end_us);
    }

    /// Brings `base_time_us` up to `time_us`, which changes no reading.
    pub fn move_base(&mut self, time_us: u64) {
        let elapsed_us = self.measure_elapsed_us(time_us);
        self.base_time_us = time_us;
        self.base_monotonic_us += elapsed_us;
        self.base_wall_us += elapsed_us;
        let correct_wall_us = START_WALL_MS * 1000 + time_us;
        self.max_lead_us = self.max_lead_us.max(self.base_wall_us.saturating_sub(correct_wall_us));
        self.max_lag_us = self.max_lag_us.max(correct_wall_us.saturating_sub(self.base_wall_us));
        self.max_rate = self.max_rate.max(self.rate);
    }

    fn measure_elapsed_us(&self, time_us: u64) -> u64 {
        (time_us - self.base_time_us) * self.rate / NOMINAL_RATE
    }
}
