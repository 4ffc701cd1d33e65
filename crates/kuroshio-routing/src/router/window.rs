//! Congestion control for a gateway's requests to one region. It limits them only during an overload.
//!
//! Sockets, links and event loops queue requests where no scheduler sees them. The window moves that backlog to the
//! gateway's own queue. Its signal is the *queue delay*: the lowest latency of a round's answers minus the baseline of that
//! minimum. It ignores jitter, and the wait of one database at its leader.
//!
//! - **Start.** The limit starts when the delay is high and the requests in flight keep growing. After a stall they fall,
//!   and after a change of the path they are constant, so neither starts it.
//! - **Size.** By Little's law, the limit is the answer rate times the mean latency, with a target in place of the queue
//!   delay. It adds a few requests, so that busy gateways behind one bottleneck yield to the others.
//! - **End.** The limit ends 2 s after the window was last full. It also ends if the rate falls to a fraction of its
//!   first value and the delay stays: that delay is no queue, and becomes part of the baseline.

use std::collections::VecDeque;

use kuroshio_scheduler::OverloadDetector;

const ROUND_US: u64 = 100_000;
/// The queue delay under a limit. It exceeds a leader's own target, so that the leader chooses what to refuse.
const TARGET_DELAY_US: f64 = 50_000.0;
/// The lowest queue delay that starts the limit. A slow node sustains its load in large batches behind a lower one, and a
/// limit would then lengthen the tail.
const START_DELAY_US: f64 = 400_000.0;
/// The time beyond the baseline after which a request is presumed lost, and no longer occupies the window.
const LOST_DELAY_US: u64 = 600_000;
/// The requests that the limit adds to the square root of its size, which covers the variance of arrivals.
const SPARE_REQUEST_COUNT: f64 = 2.0;
/// Above the limit, this many results release one request, so that light flows keep their turns while the excess drains.
const RESULTS_PER_EXCESS_REQUEST: u32 = 4;
/// The additional growth of the limit while the delay is below half of its target.
const EMPTY_QUEUE_GAIN: f64 = 1.5;
/// The weights of one round in the baseline. A higher latency is adopted in about 10 s.
const FALLING_WEIGHT: f64 = 0.25;
const RISING_WEIGHT: f64 = 0.01;
/// The time with a free window after which the limit ends, and without an answer after which a delay is obsolete.
const IDLE_TIMEOUT_US: u64 = 2_000_000;
/// The fraction of the first answer rate below which a limit is ineffective, and the time until it then ends.
const INEFFECTIVE_RATE_FRACTION: f64 = 0.3;
const INEFFECTIVE_TIMEOUT_US: u64 = 1_000_000;

#[derive(Default)]
struct Round {
    start_us: u64,
    answer_count: u64,
    min_latency_us: u64,
    total_latency_us: u64,
}

#[derive(Clone, Copy)]
struct Estimate {
    answers_per_us: f64,
    /// The mean latency without the queue delay.
    unqueued_latency_us: f64,
}

struct Limit {
    /// The average of the recent rounds.
    estimate: Estimate,
    first_answers_per_us: f64,
    /// The time of the start, or the latest at which the window was full.
    last_full_us: u64,
    last_effective_us: u64,
}

/// See the module documentation.
#[derive(Default)]
pub(super) struct RequestWindow {
    /// The requests in flight, counted by `start_us / ROUND_US` in ascending order, without those presumed lost.
    counts_by_round: VecDeque<(u64, u32)>,
    /// The sum over `counts_by_round`.
    in_flight_count: u32,
    /// The same with those presumed lost.
    unanswered_count: usize,
    /// The results since the latest request.
    recent_result_count: u32,
    round: Round,
    baseline_us: Option<f64>,
    /// The mean latency of the latest round minus the baseline.
    mean_delay_us: u64,
    detector: OverloadDetector,
    limit: Option<Limit>,
}

impl RequestWindow {
    /// Returns whether another request may be sent.
    pub fn check_capacity(&mut self, now_us: u64) -> bool {
        let lost_number = now_us.saturating_sub(self.get_lost_age_us()) / ROUND_US;
        while let Some((_, count)) = self.counts_by_round.pop_front_if(|(number, _)| *number < lost_number) {
            self.in_flight_count -= count;
        }
        self.limit.take_if(|limit| now_us >= limit.last_full_us + IDLE_TIMEOUT_US);
        let Some(limit) = &mut self.limit else { return true };
        let max_count =
            limit.estimate.answers_per_us * (limit.estimate.unqueued_latency_us + TARGET_DELAY_US);
        let has_capacity =
            f64::from(self.in_flight_count) < max_count + max_count.sqrt() + SPARE_REQUEST_COUNT;
        if !has_capacity {
            limit.last_full_us = now_us;
        }
        has_capacity || self.recent_result_count >= RESULTS_PER_EXCESS_REQUEST
    }

    /// Returns the mean time by which the latest answers were late. It is at most `LOST_DELAY_US`.
    pub fn get_mean_delay_us(&self, now_us: u64) -> u64 {
        if now_us < self.round.start_us + IDLE_TIMEOUT_US { self.mean_delay_us } else { 0 }
    }

    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    pub fn add_request(&mut self, now_us: u64) {
        match self.counts_by_round.back_mut() {
            Some((number, count)) if *number == now_us / ROUND_US => *count += 1,
            _ => self.counts_by_round.push_back((now_us / ROUND_US, 1)),
        }
        self.in_flight_count += 1;
        self.unanswered_count += 1;
        self.recent_result_count = 0;
    }

    /// Removes the request that was added at `start_us`. The latency of an error says nothing about the queues.
    pub fn remove_request(&mut self, now_us: u64, start_us: u64, is_error: bool) {
        if let Some((_, count)) =
            self.counts_by_round.iter_mut().rfind(|(number, _)| *number == start_us / ROUND_US)
        {
            *count -= 1;
            self.in_flight_count -= 1;
        }
        self.unanswered_count -= 1;
        self.recent_result_count += 1;
        if is_error {
            return;
        }
        if now_us >= self.round.start_us + ROUND_US || self.round.answer_count == 0 {
            let round = Round { start_us: now_us, min_latency_us: u64::MAX, ..Round::default() };
            let round = std::mem::replace(&mut self.round, round);
            if round.answer_count > 0 {
                self.finish_round(now_us, &round);
            }
        }
        let latency_us = now_us.saturating_sub(start_us);
        self.round.answer_count += 1;
        self.round.min_latency_us = self.round.min_latency_us.min(latency_us);
        self.round.total_latency_us += latency_us.min(self.get_lost_age_us());
    }

    fn get_lost_age_us(&self) -> u64 {
        self.baseline_us.unwrap_or(0.0) as u64 + LOST_DELAY_US
    }

    fn finish_round(&mut self, now_us: u64, round: &Round) {
        let min_latency_us = round.min_latency_us as f64;
        let baseline_us = self.baseline_us.get_or_insert(min_latency_us);
        let delay_us = min_latency_us - *baseline_us;
        let mean_latency_us = round.total_latency_us as f64 / round.answer_count as f64;
        let jitter_us = (mean_latency_us - min_latency_us).max(0.0);
        let is_recent = now_us < round.start_us + IDLE_TIMEOUT_US;
        self.mean_delay_us = if is_recent { (mean_latency_us - *baseline_us) as u64 } else { 0 };
        let estimate = Estimate {
            answers_per_us: round.answer_count as f64 / (now_us - round.start_us) as f64,
            unqueued_latency_us: *baseline_us + jitter_us,
        };
        *baseline_us += FALLING_WEIGHT * delay_us.min(0.0);
        let Some(limit) = &mut self.limit else {
            *baseline_us += RISING_WEIGHT * delay_us.max(0.0);
            self.detector.record_delay(now_us, delay_us as u64, self.unanswered_count);
            if delay_us > START_DELAY_US && self.detector.is_overloaded(now_us) {
                self.detector = OverloadDetector::default();
                let first_answers_per_us = estimate.answers_per_us;
                self.limit = Some(Limit {
                    estimate,
                    first_answers_per_us,
                    last_full_us: now_us,
                    last_effective_us: now_us,
                });
            }
            return;
        };
        limit.record_round(now_us, estimate, delay_us);
        if now_us >= limit.last_effective_us + INEFFECTIVE_TIMEOUT_US {
            *baseline_us = min_latency_us;
            self.limit = None;
        }
    }
}

impl Limit {
    fn record_round(&mut self, now_us: u64, sample: Estimate, delay_us: f64) {
        let estimate = &mut self.estimate;
        // Answers arrive in bursts that repeat with the latency, so the samples are averaged over that time.
        let weight = ROUND_US as f64 / (2.0 * ROUND_US as f64 + estimate.unqueued_latency_us);
        let gain = if delay_us < TARGET_DELAY_US / 2.0 { EMPTY_QUEUE_GAIN } else { 1.0 };
        estimate.answers_per_us += weight * (gain * sample.answers_per_us - estimate.answers_per_us);
        estimate.unqueued_latency_us += weight * (sample.unqueued_latency_us - estimate.unqueued_latency_us);
        let is_ineffective = delay_us > TARGET_DELAY_US
            && estimate.answers_per_us < INEFFECTIVE_RATE_FRACTION * self.first_answers_per_us;
        if !is_ineffective {
            self.last_effective_us = now_us;
        }
    }
}
