//! The credits that a sender has from one receiver.
//!
//! A request spends credits, and only the receiver returns them. Each answer carries the receiver's *target delay*, and returns more
//! credits than its request spent if it took less than that, and fewer otherwise. By Little's law the size then converges to the answer
//! rate times the target delay. So the windows of any number of senders add up to the receiver's service rate times that delay, and a
//! silent receiver gets no further request.

/// The most by which a returned credit raises the size, which therefore at most doubles in a round trip.
const MAX_GAIN: f32 = 1.0;
/// Each round trip adds this fraction of the minimum size.
const FAIRNESS_FRACTION: f32 = 0.25;
/// A size above the initial one is at most this multiple of the credits in use.
const HEADROOM_FACTOR: u32 = 4;
/// After this time without a late answer, the size is at least the initial one again.
const RECOVERY_US: u64 = 2_000_000;

/// The sizes that a [`CreditWindow`] has without a grant.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct WindowBounds {
    /// The size that no late answer takes away.
    pub min_size: u32,
    /// The size of a window without a recent late answer.
    pub initial_size: u32,
}

/// A reply that returns credits.
#[derive(Debug, Clone, Copy)]
pub struct CreditReturn {
    /// The credits that the request spent.
    pub credit_count: u32,
    /// The time at which it spent them.
    pub sent_us: u64,
    /// The latency that leaves the size unchanged.
    pub target_us: u64,
    /// Whether the request was served. Otherwise a short latency shows no capacity.
    pub is_served: bool,
}

/// See the module documentation.
#[derive(Debug)]
pub struct CreditWindow {
    bounds: WindowBounds,
    size: f32,
    spent_count: u32,
    /// The value of `spent_count` after the latest request. Answers arrive in batches, which lower that for a moment.
    load_count: u32,
    /// The latest late answer plus `RECOVERY_US`.
    recovery_us: u64,
    returned_us: u64,
    /// The latencies of the first request of the last two round trips, and the time of the later answer.
    latencies_us: [u64; 2],
    round_start_us: u64,
}

impl CreditWindow {
    /// Returns a window of the initial size.
    pub fn new(bounds: WindowBounds) -> Self {
        assert!((1..=bounds.initial_size).contains(&bounds.min_size), "{bounds:?} are not ordered");
        let size = bounds.initial_size as f32;
        Self {
            bounds,
            size,
            spent_count: 0,
            load_count: 0,
            recovery_us: 0,
            returned_us: 0,
            latencies_us: [0; 2],
            round_start_us: 0,
        }
    }

    /// Returns whether another request may be sent. A large one may overdraw the window.
    pub fn has_credit(&self) -> bool {
        self.spent_count < self.size as u32
    }

    /// Returns the credits that the receiver has not returned.
    pub fn count_spent_credits(&self) -> u32 {
        self.spent_count
    }

    /// Returns the latency that has lasted for two round trips, which one pause does not raise.
    pub fn get_latency_us(&self) -> u64 {
        self.latencies_us[0].min(self.latencies_us[1])
    }

    /// Returns whether an answer was recently late.
    pub fn is_reduced(&self, now_us: u64) -> bool {
        now_us < self.recovery_us
    }

    /// Returns whether a new window would have the same credits.
    pub fn is_initial(&self, now_us: u64) -> bool {
        self.spent_count == 0 && self.size == self.bounds.initial_size as f32 && !self.is_reduced(now_us)
    }

    /// Returns whether the window has had no request for so long that its size and its latency are obsolete.
    pub fn is_idle(&self, now_us: u64) -> bool {
        self.spent_count == 0 && now_us >= self.returned_us + RECOVERY_US
    }

    /// Records that a request is sent.
    pub fn spend_credits(&mut self, credit_count: u32) {
        assert!(
            self.has_credit(),
            "credits: spent_count {} has reached size {}",
            self.spent_count,
            self.size
        );
        self.spent_count += credit_count;
        self.load_count = self.spent_count;
    }

    /// Records a reply of the receiver.
    pub fn return_credits(&mut self, now_us: u64, reply: CreditReturn) {
        let CreditReturn { credit_count, sent_us, target_us, is_served } = reply;
        let (latency_us, WindowBounds { min_size, initial_size }) =
            (now_us.saturating_sub(sent_us), self.bounds);
        let ratio = target_us as f32 / latency_us.max(1) as f32;
        let cost = credit_count as f32;
        // Without it, windows behind a queue that is not fair would keep whatever shares they have.
        let fairness_gain = FAIRNESS_FRACTION * min_size as f32 / self.size;
        if latency_us > target_us {
            if !self.is_reduced(now_us) {
                // Unused credits have not contributed to the delay.
                self.size = self.size.min(self.load_count as f32);
            }
            // Near the target, half of the correction prevents an oscillation.
            self.size = (self.size + (fairness_gain - (1.0 - ratio) * (1.0 - ratio / 2.0)) * cost)
                .max(min_size as f32);
            self.recovery_us = now_us + RECOVERY_US;
        } else if is_served {
            let gain = ((ratio - 1.0) / 2.0 + fairness_gain).min(MAX_GAIN);
            let max_size = initial_size.max(HEADROOM_FACTOR * self.load_count) as f32;
            let floor_size = if self.is_reduced(now_us) { min_size } else { initial_size } as f32;
            self.size = (self.size + gain * cost).min(max_size.max(self.size - cost)).max(floor_size);
        }
        if sent_us >= self.round_start_us && (is_served || latency_us > target_us) {
            (self.latencies_us, self.round_start_us) = ([latency_us, self.latencies_us[0]], now_us);
        }
        self.spent_count -= credit_count;
        self.returned_us = now_us;
    }
}
