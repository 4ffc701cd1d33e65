//! The number of calls that may be in flight, which follows the queue delay that their answers show.

/// The smallest size, which keeps a light flow from being limited by the queue of another.
pub(super) const MIN_SIZE: f64 = 16.0;
/// The growth per round trip by which small windows gain on large ones, so that clients converge to equal shares.
const FAIRNESS_GAIN: f64 = 4.0;
/// The largest decrease per answer. A whole window of such answers halves the size.
const MAX_STEP: f64 = 0.5;
/// The part of its unused size that a window loses with each answer above the target.
const UNUSED_SIZE_DECAY: f64 = 0.05;

/// The parameters of a [`DelayWindow`].
#[derive(Clone, Copy)]
pub(super) struct WindowPolicy {
    /// The queue delay at which the size is constant.
    pub target_delay_ms: f64,
    /// The initial size, and the calls that the window takes beyond twice its load.
    pub burst_size: f64,
    /// The additional growth per answer while the delay is low.
    pub slow_start_gain: f64,
}

impl WindowPolicy {
    /// Returns whether an answer with `delay_ms` has passed no long queue.
    pub fn is_delay_low(&self, delay_ms: f64) -> bool {
        delay_ms < self.target_delay_ms / 4.0
    }
}

pub(super) struct DelayWindow {
    policy: WindowPolicy,
    pub size: f64,
    pub in_flight_count: u32,
}

impl DelayWindow {
    pub fn new(policy: WindowPolicy) -> Self {
        Self { policy, size: policy.burst_size, in_flight_count: 0 }
    }

    pub fn has_capacity(&self) -> bool {
        f64::from(self.in_flight_count) < self.size
    }

    /// In one round trip, the size moves half of the way to that which has the target delay by Little's law.
    pub fn record_answer(&mut self, latency_ms: f64, delay_ms: f64) {
        let error =
            MAX_STEP * ((self.policy.target_delay_ms - delay_ms) / latency_ms.max(1.0)).clamp(-1.0, 1.0);
        if error < 0.0 {
            // The unused part delays nothing, so a light user of a full queue would otherwise keep it for thousands of answers.
            self.size -= UNUSED_SIZE_DECAY * (self.size - f64::from(self.in_flight_count)).max(0.0);
        }
        let slow_start_gain =
            if self.policy.is_delay_low(delay_ms) { self.policy.slow_start_gain } else { 0.0 };
        self.change_size(error + slow_start_gain + FAIRNESS_GAIN / self.size);
    }

    pub fn record_refusal(&mut self) {
        self.change_size(-MAX_STEP);
    }

    fn change_size(&mut self, change: f64) {
        let max_size = 2.0 * f64::from(self.in_flight_count) + self.policy.burst_size;
        self.size = (self.size + change).clamp(MIN_SIZE, max_size);
    }
}
