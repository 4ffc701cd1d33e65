//! Limits the requests in flight to what is answered without a long queue, wherever that queue is.
//!
//! The signal is the *queue delay*: the lowest latency of a round's answers minus the baseline of that minimum. It ignores
//! jitter, and includes sockets, links and event loops, where no scheduler sees a request.
//!
//! - **Start.** The limit starts when the delay is high and keeps rising, or at a refusal. After a stall the delay falls, and
//!   after a change of the path it is constant.
//! - **Variation.** A delay that fell without a limit, or did not respond to one, has another cause, such as a machine that waits for
//!   its cores. The start delay and the target stay above that variation, because a smaller size would only lower the answer rate.
//! - **Credits.** Each request then spends a credit, and each result returns none, one or two. Credits are relative, so no
//!   party needs to know the capacity, the round-trip time or the number of gateways and clients.
//! - **Size.** The size is the requests in flight plus the credits. By Little's law the latency is proportional to it, which gives
//!   the size that has the target delay. A delay that does not respond to the size is no queue of these requests, and becomes
//!   part of the baseline.
//! - **Shares.** The windows behind one queue see the same delay, so small errors would make their shares drift apart. The aim
//!   therefore rises with the wait in front of the window, which is longest where the share is too small. An overload has no such wait.
//! - **End.** The limit ends after one to two seconds without a delay above the target and without a refusal. It also ends if the
//!   answer rate collapses without a refusal. A latency that varies between rounds, such as that of a contended disk, is above
//!   the target too briefly to enter the baseline, and would otherwise shrink the size to a few requests for as long as it varies.

use crate::{OVERLOAD_TIMEOUT_US, TARGET_DELAY_US};

/// A round lasts until it has the first duration and this many answers, or the second duration.
const MIN_ROUND_US: u64 = 25_000;
const ROUND_ANSWER_COUNT: u32 = 8;
const MAX_ROUND_US: u64 = 100_000;
/// The limit starts after this many rounds in which the delay exceeded its maximum by `MIN_RISE_US`.
const RISE_COUNT: u32 = 3;
const MIN_RISE_US: f64 = 5_000.0;
/// The part of the added start delay that the target gains.
const TARGET_SCALING_FRACTION: f64 = 0.06;
/// The part of the wait in front of the window that the aim gains, and the bound of that gain.
const BACKLOG_DELAY_FRACTION: f64 = 0.125;
const MAX_BACKLOG_AIM_US: f64 = 200_000.0;
/// The weight of a lower latency in the baseline, and the time in which a higher one is adopted without a limit.
const FALLING_WEIGHT: f64 = 0.25;
const RISING_TIME_US: f64 = 10_000_000.0;
/// The multiples of the variation to which the start delay and the target are raised.
const START_VARIATION_FACTOR: f64 = 3.0;
const TARGET_VARIATION_FACTOR: f64 = 2.0;
/// The bound of the variation, which limits the effect of one stall on a later overload, and the time constant of its decay.
const MAX_VARIATION_US: f64 = 100_000.0;
const VARIATION_DECAY_US: f64 = 10_000_000.0;
/// The variation has no effect on more requests in flight. They can cause it themselves, and saturate a gateway if the limit is late.
const MAX_VARIATION_REQUEST_COUNT: u32 = 2000;
/// The bounds on the change of the size per answer.
const MIN_GAIN: f64 = -0.5;
const MAX_GAIN: f64 = 1.0;
/// The aimed delay as a part of the target, so that the delay falls below the target if it responds.
const AIM_FRACTION: f64 = 0.75;
/// The aim rises by this part of the time since the delay last exceeded the target, which finds a higher capacity quickly.
const AIM_GROWTH_RATE: f64 = 1.0 / 16.0;
/// The time over which the sustained answer rate is averaged, and the weight of a round with a higher one.
const RATE_AVERAGING_US: f64 = 400_000.0;
const HIGHER_RATE_WEIGHT: f64 = 0.25;
/// The part of that rate which a short queue restores at once, and that below which a long queue is none of these requests.
const RESTORED_RATE_FRACTION: f64 = 0.9;
const INEFFECTIVE_RATE_FRACTION: f64 = 0.65;
/// Replaces the latter while a backlog raises the aim, because the size then stops shrinking before the rate has fallen far.
const BACKLOG_RATE_FRACTION: f64 = 0.85;
/// The most that the latency of an earlier round adds to the peak. That of a stall would let the size shrink for three times as long.
const MAX_RETAINED_LATENCY_US: u64 = 1_000_000;
/// The requests that every size has in addition, so that large windows behind one bottleneck yield to small ones.
const SPARE_REQUEST_COUNT: f64 = 1.0;
/// The round trips that a limit lasts in addition, in which a size that refusals have emptied recovers.
const REGROWTH_ROUND_TRIP_COUNT: u64 = 3;
/// The answer rate has collapsed if its mean over this interval is below this fraction of the highest mean under the limit.
const COLLAPSE_INTERVAL_US: u64 = 1_000_000;
const COLLAPSED_RATE_FRACTION: f64 = 0.25;
/// The time without an answer after which a delay is obsolete.
const IDLE_TIMEOUT_US: u64 = 2_000_000;
/// The time since the start of the latest round after which the requests are not being served.
const STALL_TIMEOUT_US: u64 = 2 * MAX_ROUND_US;
/// A later answer was probably retransmitted, and counts with this delay.
const MAX_MEAN_DELAY_US: u64 = 600_000;

/// The queue delays of a [`RequestWindow`].
#[derive(Debug, Clone, Copy)]
pub struct WindowPolicy {
    /// The lowest delay that starts the limit.
    pub start_delay_us: f64,
    /// The delay under the limit.
    pub target_delay_us: f64,
    /// The multiple of the baseline to which the start delay is raised. A window on a long path recovers slowly from a needless limit.
    pub baseline_weight: f64,
    /// The longest time between two rises of the delay. A queue grows steadily, and a path in steps.
    pub max_rise_interval_us: u64,
}

/// The presence of one request in a window.
#[derive(Debug, Clone, Copy)]
pub struct Permit {
    /// The start of its latency.
    pub start_us: u64,
    window_size: u32,
}

/// The way in which a request leaves a window.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ResultKind {
    /// Its latency is a sample of the delay.
    Answer,
    /// A later stage is overloaded.
    Refusal,
    /// Any other error, which says nothing about the queues.
    Error,
}

#[derive(Default)]
struct Round {
    start_us: u64,
    answer_count: u32,
    min_latency_us: u64,
    total_latency_us: u64,
    total_delay_us: u64,
    /// The sum of the sizes with which the answered requests were sent.
    total_size: u64,
    peak_in_flight_count: u32,
}

/// Compares the answer rates of the intervals of one limit.
#[derive(Default)]
struct CollapseDetector {
    interval_us: u64,
    answer_count: u32,
    peak_answers_per_us: f64,
}

impl CollapseDetector {
    /// Adds a round of `round_us` with `answer_count` answers. Returns whether it ends an interval with a collapsed rate.
    fn record_round(&mut self, round_us: u64, answer_count: u32) -> bool {
        // The bound on `round_us` keeps one stall from counting as a collapse.
        self.interval_us += round_us.min(STALL_TIMEOUT_US);
        self.answer_count += answer_count;
        if self.interval_us < COLLAPSE_INTERVAL_US {
            return false;
        }
        let answers_per_us = f64::from(self.answer_count) / self.interval_us as f64;
        *self = Self { peak_answers_per_us: self.peak_answers_per_us.max(answers_per_us), ..Self::default() };
        answers_per_us < COLLAPSED_RATE_FRACTION * self.peak_answers_per_us
    }
}

#[derive(Default)]
struct Limit {
    collapse_detector: CollapseDetector,
    credit_count: u32,
    /// The earned part of the next credit.
    credit_fraction: f64,
    goal_size: f64,
    /// The average answer rate with a queue. It does not fall while the delay exceeds the target.
    sustained_answers_per_us: Option<f64>,
    /// The latest time of a refusal or of a delay above the target.
    last_congestion_us: u64,
    last_refusal_us: Option<u64>,
    /// The latest time at which the delay was below the target, and the highest latency of a round since.
    last_effective_us: u64,
    peak_latency_us: u64,
}

/// See the module documentation.
pub struct RequestWindow {
    policy: WindowPolicy,
    in_flight_count: u32,
    round: Round,
    baseline_us: Option<f64>,
    /// Whether the delay has exceeded the target since a stall, which may have changed the path.
    is_baseline_stale: bool,
    mean_delay_us: u64,
    /// The highest delay since the queue was last short, and the rounds that raised it.
    peak_delay_us: f64,
    rise_count: u32,
    last_rise_us: u64,
    /// The decaying maximum of the delays that were no lasting queue of these requests.
    variation_us: f64,
    /// The time for which the latest request waited in front of the window, beyond the wait of an overload.
    backlog_delay_us: u64,
    limit: Option<Limit>,
}

impl RequestWindow {
    /// Returns a window without a limit.
    pub fn new(policy: WindowPolicy) -> Self {
        Self {
            policy,
            in_flight_count: 0,
            round: Round::default(),
            baseline_us: None,
            is_baseline_stale: false,
            mean_delay_us: 0,
            peak_delay_us: 0.0,
            rise_count: 0,
            last_rise_us: 0,
            variation_us: 0.0,
            backlog_delay_us: 0,
            limit: None,
        }
    }

    /// Returns a window without a limit for a part of this one's requests. It starts with this baseline and variation, because its own first
    /// answers may be late already.
    pub fn derive_window(&self, policy: WindowPolicy) -> Self {
        Self { baseline_us: self.baseline_us, variation_us: self.variation_us, ..Self::new(policy) }
    }

    /// Returns whether requests need credits.
    pub fn is_limited(&self, now_us: u64) -> bool {
        self.limit.as_ref().is_some_and(|limit| {
            let regrowth_us = REGROWTH_ROUND_TRIP_COUNT * self.baseline_us.unwrap_or(0.0) as u64;
            now_us < limit.last_congestion_us + OVERLOAD_TIMEOUT_US + regrowth_us.min(OVERLOAD_TIMEOUT_US)
        })
    }

    /// Returns the number of permits that were not returned.
    pub fn count_permits(&self) -> usize {
        self.in_flight_count as usize
    }

    /// Returns whether the window has neither a limit nor a request.
    pub fn is_idle(&self, now_us: u64) -> bool {
        self.in_flight_count == 0 && !self.is_limited(now_us)
    }

    /// Returns whether another request may be sent. An empty window takes one without a credit.
    pub fn has_capacity(&self, now_us: u64) -> bool {
        self.in_flight_count == 0
            || !self.is_limited(now_us)
            || self.limit.as_ref().is_some_and(|limit| limit.credit_count > 0)
    }

    /// Returns whether a request was answered recently. Otherwise a refusal may be due to the backlog of a stall.
    pub fn has_recent_answer(&self, now_us: u64) -> bool {
        self.round.answer_count > 0 && now_us < self.round.start_us + STALL_TIMEOUT_US
    }

    /// Returns the mean time by which the latest answers were late.
    pub fn get_mean_delay_us(&self, now_us: u64) -> u64 {
        if now_us < self.round.start_us + IDLE_TIMEOUT_US { self.mean_delay_us } else { 0 }
    }

    /// Records that a request is sent.
    pub fn add_request(&mut self, now_us: u64) -> Permit {
        self.in_flight_count += 1;
        let credit_count = self.limit.as_mut().map_or(0, |limit| {
            limit.credit_count = limit.credit_count.saturating_sub(1);
            limit.credit_count
        });
        Permit { start_us: now_us, window_size: self.in_flight_count + credit_count }
    }

    /// Records that the latest request waited for `delay_us` in front of the window.
    pub fn record_backlog_delay(&mut self, delay_us: u64) {
        self.backlog_delay_us = delay_us.saturating_sub(TARGET_DELAY_US);
    }

    /// Records the result of a request. Returns the credits that it earns, or `None` if requests need none.
    pub fn remove_request(&mut self, now_us: u64, permit: Permit, kind: ResultKind) -> Option<u8> {
        if !self.is_limited(now_us) {
            self.limit = None;
        }
        match kind {
            ResultKind::Answer => self.record_answer(now_us, permit),
            ResultKind::Refusal => self.record_refusal(now_us),
            ResultKind::Error => {}
        }
        self.in_flight_count -= 1;
        let limit = self.limit.as_mut()?;
        Some(if kind == ResultKind::Refusal { 0 } else { limit.earn_credits(self.in_flight_count + 1) })
    }

    /// Records that a later stage refused a request.
    pub fn record_refusal(&mut self, now_us: u64) {
        let limit = self.limit.get_or_insert(Limit::new(now_us, self.in_flight_count));
        (limit.last_congestion_us, limit.last_refusal_us) = (now_us, Some(now_us));
    }

    fn record_answer(&mut self, now_us: u64, permit: Permit) {
        let round_us = if self.round.answer_count < ROUND_ANSWER_COUNT { MAX_ROUND_US } else { MIN_ROUND_US };
        if now_us >= self.round.start_us + round_us || self.round.answer_count == 0 {
            let round = Round { start_us: now_us, min_latency_us: u64::MAX, ..Round::default() };
            let round = std::mem::replace(&mut self.round, round);
            if round.answer_count > 0 {
                self.finish_round(now_us, &round);
            }
        }
        let (round, latency_us) = (&mut self.round, now_us.saturating_sub(permit.start_us));
        let baseline_us = self.baseline_us.map_or(latency_us, |baseline_us| baseline_us as u64);
        round.answer_count += 1;
        round.min_latency_us = round.min_latency_us.min(latency_us);
        round.total_latency_us += latency_us;
        round.total_delay_us += latency_us.saturating_sub(baseline_us).min(MAX_MEAN_DELAY_US);
        round.total_size += u64::from(permit.window_size);
        round.peak_in_flight_count = round.peak_in_flight_count.max(self.in_flight_count);
    }

    fn finish_round(&mut self, now_us: u64, round: &Round) {
        let min_latency_us = round.min_latency_us as f64;
        let baseline_us = self.baseline_us.get_or_insert(min_latency_us);
        *baseline_us += FALLING_WEIGHT * (min_latency_us - *baseline_us).min(0.0);
        let delay_us = (min_latency_us - *baseline_us).max(0.0);
        let added_delay_us =
            (self.policy.baseline_weight * *baseline_us - self.policy.start_delay_us).max(0.0);
        let round_us = now_us - round.start_us;
        self.variation_us =
            self.variation_us.min(MAX_VARIATION_US) / (1.0 + round_us as f64 / VARIATION_DECAY_US);
        let variation_us =
            if round.peak_in_flight_count > MAX_VARIATION_REQUEST_COUNT { 0.0 } else { self.variation_us };
        let start_delay_us =
            (self.policy.start_delay_us + added_delay_us).max(START_VARIATION_FACTOR * variation_us);
        let target_delay_us = (self.policy.target_delay_us + TARGET_SCALING_FRACTION * added_delay_us)
            .max(TARGET_VARIATION_FACTOR * variation_us);
        self.mean_delay_us =
            if round_us < IDLE_TIMEOUT_US { round.total_delay_us / u64::from(round.answer_count) } else { 0 };
        if self.limit.is_none() {
            *baseline_us += delay_us * round_us.min(MAX_ROUND_US) as f64 / RISING_TIME_US;
            if delay_us > self.peak_delay_us + MIN_RISE_US {
                let is_steady = now_us < self.last_rise_us + self.policy.max_rise_interval_us;
                self.rise_count = if is_steady { self.rise_count + 1 } else { 1 };
                (self.peak_delay_us, self.last_rise_us) = (delay_us, now_us);
                if delay_us > start_delay_us && self.rise_count >= RISE_COUNT {
                    (self.peak_delay_us, self.rise_count) = (0.0, 0);
                    self.limit = Some(Limit::new(now_us, self.in_flight_count));
                }
            } else if delay_us < self.peak_delay_us / 2.0 {
                self.variation_us = self.variation_us.max(self.peak_delay_us);
                (self.peak_delay_us, self.rise_count) = (delay_us, 0);
            }
        }
        self.is_baseline_stale =
            round_us >= OVERLOAD_TIMEOUT_US || (self.is_baseline_stale && delay_us > target_delay_us);
        // With a baseline that is too low, a higher aim would keep the size from shrinking until that is corrected.
        let backlog_delay_us = if self.is_baseline_stale { 0 } else { self.backlog_delay_us };
        let Some(limit) = &mut self.limit else { return };
        if !limit.record_round(now_us, round, *baseline_us, target_delay_us, backlog_delay_us) {
            (*baseline_us, self.variation_us) = (min_latency_us, self.variation_us.max(delay_us));
        }
        // If the capacity has really fallen, the rising delay starts a new limit, which has a lower peak rate.
        if limit.collapse_detector.record_round(round_us, round.answer_count)
            && limit.last_refusal_us.is_none_or(|refusal_us| now_us >= refusal_us + 2 * OVERLOAD_TIMEOUT_US)
        {
            self.limit = None;
        }
    }
}

impl Limit {
    fn new(now_us: u64, size: u32) -> Self {
        Self {
            goal_size: size.into(),
            last_congestion_us: now_us,
            last_effective_us: now_us,
            ..Self::default()
        }
    }

    /// Sets the goal. Returns `false` if a smaller size has lowered the answer rate and not the delay.
    fn record_round(
        &mut self,
        now_us: u64,
        round: &Round,
        baseline_us: f64,
        target_delay_us: f64,
        backlog_delay_us: u64,
    ) -> bool {
        let (answer_count, round_us) = (f64::from(round.answer_count), (now_us - round.start_us) as f64);
        let delay_us = (round.min_latency_us as f64 - baseline_us).max(0.0);
        // Little's law overestimates the rate during refusals, and a count does if answers arrive in bursts.
        let mut answers_per_us = round.total_size as f64 / round.total_latency_us.max(1) as f64;
        let measured_per_us = answers_per_us.min(answer_count / round_us);
        let sustained_per_us = self.sustained_answers_per_us.get_or_insert(measured_per_us);
        if delay_us > target_delay_us {
            self.last_congestion_us = now_us;
            self.peak_latency_us =
                self.peak_latency_us.min(MAX_RETAINED_LATENCY_US).max(round.min_latency_us);
        } else {
            (self.last_effective_us, self.peak_latency_us) = (now_us, 0);
        }
        let added_aim_us = (BACKLOG_DELAY_FRACTION * backlog_delay_us as f64).min(MAX_BACKLOG_AIM_US);
        let mut change_us = AIM_FRACTION * target_delay_us + added_aim_us - delay_us;
        if self
            .last_refusal_us
            .is_some_and(|refusal_us| refusal_us + round.min_latency_us + MAX_ROUND_US >= now_us)
        {
            (answers_per_us, change_us) = (measured_per_us, change_us.min(0.0));
        }
        if delay_us < target_delay_us / 2.0 {
            answers_per_us = answers_per_us.max(RESTORED_RATE_FRACTION * *sustained_per_us);
        } else if measured_per_us > *sustained_per_us {
            *sustained_per_us += HIGHER_RATE_WEIGHT * (measured_per_us - *sustained_per_us);
        } else if delay_us <= target_delay_us {
            *sustained_per_us +=
                (answers_per_us - *sustained_per_us) * round_us / (round_us + RATE_AVERAGING_US);
        }
        change_us += AIM_GROWTH_RATE * (now_us - self.last_congestion_us) as f64;
        self.goal_size =
            answers_per_us * (round.total_latency_us as f64 / answer_count + change_us) + SPARE_REQUEST_COUNT;
        // Clients that have become idle never spend their credits.
        self.credit_count = self.credit_count.min(round.peak_in_flight_count);
        let min_rate_fraction =
            if added_aim_us > MIN_RISE_US { BACKLOG_RATE_FRACTION } else { INEFFECTIVE_RATE_FRACTION };
        answers_per_us >= min_rate_fraction * *sustained_per_us
            || now_us <= self.last_effective_us + 3 * self.peak_latency_us + MAX_ROUND_US
    }

    fn earn_credits(&mut self, in_flight_count: u32) -> u8 {
        let gain = self.goal_size / f64::from(in_flight_count + self.credit_count) - 1.0;
        self.credit_fraction += 1.0 + if gain < 0.0 { MIN_GAIN } else { gain.min(MAX_GAIN) };
        let credit_count = self.credit_fraction as u8;
        self.credit_fraction -= f64::from(credit_count);
        self.credit_count += u32::from(credit_count);
        credit_count
    }
}
