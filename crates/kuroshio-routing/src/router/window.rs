//! A limit on a gateway's requests in flight to one destination, which exists only during an overload.
//!
//! The signal is the *queue delay*: the lowest latency of a round's answers minus the usual value of that minimum. It
//! covers every standing queue on the path, whether in a link, a socket, an event loop or a disk. It ignores jitter.
//!
//! - **Start.** The limit starts after several rounds in which a high delay rose further, or in which later hops
//!   refused requests. After a stall the delay falls, and after a change of the path it is constant, so neither starts it.
//! - **Size.** By Little's law, the limit is the answer rate times the mean latency, with a target in place of the queue
//!   delay. It adds a few requests, so that heavy flows through one bottleneck yield to light ones.
//! - **Databases.** The target grows as a database's share of the requests in flight falls. A database that fills the
//!   window therefore holds the delay below the point at which the others are refused. While one database has most of
//!   the answers, only its latency counts, because the others bypass its queue at the leader, and only it is limited.
//! - **End.** The limit ends after 2 s without a refusal. It also ends if the rate falls to a fraction of its
//!   first value and the delay stays: that delay is no queue, and becomes part of the usual latency.

use std::collections::VecDeque;

use kuroshio_proto::{RequestError, UnknownReason};

use crate::{decode_result, is_ok_result};

const ROUND_US: u64 = 100_000;
/// The queue delay at which a database is held that has all requests in flight, and one that has none. The requests
/// of many databases cost less in larger batches, so a shorter queue would lower the capacity.
const HEAVY_TARGET_US: f64 = 50_000.0;
const LIGHT_TARGET_US: f64 = 200_000.0;
/// The queue delay that starts the limit without a refusal. A slow node sustains its load with a lower one, and a
/// limit would then lengthen the tail.
const START_DELAY_US: f64 = 400_000.0;
/// The amount by which a round's delay must exceed the earlier ones to count toward the start without a refusal.
const MIN_RISE_US: f64 = 10_000.0;
const START_ROUND_COUNT: u32 = 3;
/// The time beyond the usual latency after which a request is presumed lost, and no longer occupies the window.
const LOST_DELAY_US: u64 = 600_000;
/// The requests that the limit adds to the square root of its size, which covers the variance of arrivals.
const SPARE_REQUEST_COUNT: f64 = 2.0;
/// The share of the requests in flight below which a database is not limited beside a dominant one.
const LIGHT_SHARE: f64 = 0.125;
/// The additional growth of the limit while the delay is below half of `HEAVY_TARGET_US`.
const EMPTY_QUEUE_GAIN: f64 = 1.5;
/// The weights of one round in the usual latency. A higher latency is adopted in about 10 s.
const FALLING_WEIGHT: f64 = 0.25;
const RISING_WEIGHT: f64 = 0.01;
/// The time without a refusal after which the limit ends, and without an answer after which a delay is obsolete.
const QUIET_US: u64 = 2_000_000;
/// The fraction of the first answer rate below which a limit is ineffective, and the rounds until it then ends.
const INEFFECTIVE_RATE_FRACTION: f64 = 0.3;
const INEFFECTIVE_ROUND_COUNT: u32 = 10;

/// The way in which a request ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Completion {
    Answered,
    /// The result is `Overloaded`.
    Refused,
    /// The result is another error, whose latency says nothing about the queues.
    Failed,
}

impl Completion {
    pub fn from_result(encoded_result: &[u8]) -> Self {
        if is_ok_result(encoded_result) {
            return Self::Answered;
        }
        match decode_result(encoded_result) {
            Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::Overloaded => Self::Refused,
            _ => Self::Failed,
        }
    }
}

#[derive(Default)]
struct Round {
    start_us: u64,
    answer_count: u64,
    min_latency_us: u64,
    total_latency_us: u64,
    /// The answers for a database that had most of the requests in flight, and their lowest latency.
    heavy_answer_count: u64,
    min_heavy_latency_us: u64,
    /// Whether a later hop refused a request as overloaded.
    has_refusal: bool,
}

/// The consecutive rounds with a delay above `HEAVY_TARGET_US`.
#[derive(Default)]
struct Onset {
    max_delay_us: f64,
    /// The rounds that count toward the start.
    round_count: u32,
}

#[derive(Clone, Copy)]
struct Flow {
    answers_per_us: f64,
    /// The mean latency without the queue delay.
    unqueued_latency_us: f64,
}

struct Limit {
    /// The average of the recent rounds.
    flow: Flow,
    first_answers_per_us: f64,
    /// The time of the start, or of this window's latest refusal.
    last_refusal_us: u64,
    ineffective_round_count: u32,
}

/// See the module documentation.
#[derive(Default)]
pub(super) struct Window {
    /// The requests in flight, counted by `start_us / ROUND_US` in ascending order, without those presumed lost.
    cohorts: VecDeque<(u64, u32)>,
    /// The sum over `cohorts`.
    in_flight_count: u32,
    round: Round,
    usual_latency_us: Option<f64>,
    /// The mean latency of the latest round minus the usual latency.
    mean_delay_us: u64,
    /// Whether one database had most answers of the latest round.
    is_dominated: bool,
    onset: Onset,
    limit: Option<Limit>,
}

impl Window {
    /// Returns whether a database with `database_count` requests in flight may send another.
    pub fn check_capacity(&mut self, now_us: u64, database_count: u32) -> bool {
        let lost_start_us = now_us.saturating_sub(self.get_lost_age_us());
        while let Some((_, count)) =
            self.cohorts.pop_front_if(|(number, _)| *number < lost_start_us / ROUND_US)
        {
            self.in_flight_count -= count;
        }
        self.limit.take_if(|limit| now_us >= limit.last_refusal_us + QUIET_US);
        let Some(limit) = &mut self.limit else {
            return true;
        };
        let in_flight_count = f64::from(self.in_flight_count);
        let share = (f64::from(database_count) / in_flight_count.max(1.0)).min(1.0);
        let target_us = LIGHT_TARGET_US + share * (HEAVY_TARGET_US - LIGHT_TARGET_US);
        let max_count = limit.flow.answers_per_us * (limit.flow.unqueued_latency_us + target_us);
        let has_capacity = (self.is_dominated && share < LIGHT_SHARE)
            || in_flight_count < max_count + max_count.sqrt() + SPARE_REQUEST_COUNT;
        if !has_capacity {
            limit.last_refusal_us = now_us;
        }
        has_capacity
    }

    /// Returns the mean time by which the latest answers were late. It is at most `LOST_DELAY_US`.
    pub fn get_mean_delay_us(&self, now_us: u64) -> u64 {
        if now_us < self.round.start_us + QUIET_US { self.mean_delay_us } else { 0 }
    }

    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    pub fn add_request(&mut self, now_us: u64) {
        match self.cohorts.back_mut() {
            Some((number, count)) if *number == now_us / ROUND_US => *count += 1,
            _ => self.cohorts.push_back((now_us / ROUND_US, 1)),
        }
        self.in_flight_count += 1;
    }

    /// Removes the request that was added at `start_us`, one of `database_count` of its database.
    pub fn remove_request(
        &mut self,
        now_us: u64,
        start_us: u64,
        database_count: u32,
        completion: Completion,
    ) {
        let is_heavy = 2 * database_count >= self.in_flight_count;
        if let Some((_, count)) = self.cohorts.iter_mut().rfind(|(number, _)| *number == start_us / ROUND_US)
        {
            *count -= 1;
            self.in_flight_count -= 1;
        }
        if completion != Completion::Answered {
            self.round.has_refusal |= completion == Completion::Refused;
            return;
        }
        if now_us >= self.round.start_us + ROUND_US || self.round.answer_count == 0 {
            let round = Round {
                start_us: now_us,
                min_latency_us: u64::MAX,
                min_heavy_latency_us: u64::MAX,
                ..Round::default()
            };
            let round = std::mem::replace(&mut self.round, round);
            if round.answer_count > 0 {
                self.finish_round(now_us, &round);
            }
        }
        if is_heavy {
            self.round.heavy_answer_count += 1;
            self.round.min_heavy_latency_us = self.round.min_heavy_latency_us.min(now_us - start_us);
        }
        self.round.answer_count += 1;
        self.round.min_latency_us = self.round.min_latency_us.min(now_us - start_us);
        self.round.total_latency_us += (now_us - start_us).min(self.get_lost_age_us());
    }

    fn get_lost_age_us(&self) -> u64 {
        self.usual_latency_us.unwrap_or(0.0) as u64 + LOST_DELAY_US
    }

    fn finish_round(&mut self, now_us: u64, round: &Round) {
        self.is_dominated = 2 * round.heavy_answer_count > round.answer_count;
        let min_latency_us =
            if self.is_dominated { round.min_heavy_latency_us } else { round.min_latency_us } as f64;
        let usual_latency_us = self.usual_latency_us.get_or_insert(min_latency_us);
        let delay_us = min_latency_us - *usual_latency_us;
        let mean_latency_us = round.total_latency_us as f64 / round.answer_count as f64;
        let jitter_us = (mean_latency_us - min_latency_us).max(0.0);
        let is_recent = now_us < round.start_us + QUIET_US;
        self.mean_delay_us = if is_recent { (mean_latency_us - *usual_latency_us) as u64 } else { 0 };
        let flow = Flow {
            answers_per_us: round.answer_count as f64 / (now_us - round.start_us) as f64,
            unqueued_latency_us: *usual_latency_us + jitter_us,
        };
        *usual_latency_us += FALLING_WEIGHT * delay_us.min(0.0);
        let Some(limit) = &mut self.limit else {
            *usual_latency_us += RISING_WEIGHT * delay_us.max(0.0);
            if self.onset.record_round(delay_us, round.has_refusal) {
                self.limit = Some(Limit::new(now_us, flow));
            }
            return;
        };
        limit.record_round(round.start_us, flow, delay_us);
        if limit.ineffective_round_count >= INEFFECTIVE_ROUND_COUNT {
            *usual_latency_us = min_latency_us;
            self.limit = None;
        }
    }
}

impl Onset {
    /// Returns whether the limit starts.
    fn record_round(&mut self, delay_us: f64, has_refusal: bool) -> bool {
        let is_rising = delay_us >= self.max_delay_us + MIN_RISE_US;
        self.max_delay_us = if is_rising { delay_us } else { self.max_delay_us };
        self.round_count += u32::from(is_rising || has_refusal);
        let is_high = delay_us > HEAVY_TARGET_US;
        let is_start = is_high
            && self.round_count >= START_ROUND_COUNT
            && (has_refusal || (is_rising && delay_us > START_DELAY_US));
        if is_start || !is_high {
            *self = Self::default();
        }
        is_start
    }
}

impl Limit {
    fn new(now_us: u64, flow: Flow) -> Self {
        Self {
            flow,
            first_answers_per_us: flow.answers_per_us,
            last_refusal_us: now_us,
            ineffective_round_count: 0,
        }
    }

    fn record_round(&mut self, start_us: u64, sample: Flow, delay_us: f64) {
        let flow = &mut self.flow;
        // Answers arrive in bursts that repeat with the latency, so the samples are averaged over that time.
        let weight = ROUND_US as f64 / (2.0 * ROUND_US as f64 + flow.unqueued_latency_us);
        let gain = if delay_us < HEAVY_TARGET_US / 2.0 { EMPTY_QUEUE_GAIN } else { 1.0 };
        flow.answers_per_us += weight * (gain * sample.answers_per_us - flow.answers_per_us);
        flow.unqueued_latency_us += weight * (sample.unqueued_latency_us - flow.unqueued_latency_us);
        let is_ineffective = self.last_refusal_us >= start_us
            && delay_us > HEAVY_TARGET_US
            && flow.answers_per_us < INEFFECTIVE_RATE_FRACTION * self.first_answers_per_us;
        self.ineffective_round_count = if is_ineffective { self.ineffective_round_count + 1 } else { 0 };
    }
}
