//! The calls of one database and class that wait for credits.
//!
//! A refusal costs a gateway almost as much as a commit, so the excess must not leave the client. From the first reply without
//! a credit, the calls pass through a queue, and each credit releases one. A timer releases a few more, so that a client
//! without credits gains some.
//!
//! The backlog of a burst or a failover shrinks, and that of callers with a fixed concurrency is constant. Those complete
//! whole, in order. While the backlog grows steeply, the newest call goes first, so that the released calls are fast. An overload
//! starts when it has grown for `overload_timeout`, and needs as long to drain, or when all replies of that time were refusals.
//! Calls that get no credit quickly are then refused.

use std::collections::BTreeMap;
use std::sync::Arc;

use kuroshio_proto::RequestClass;

/// The credits of an answer that names none, because its gateway does not limit the flow.
const UNLIMITED_CREDIT_COUNT: u32 = 8;
/// The consecutive calls that use the credits of one gateway, and so can share a batch.
const CALLS_PER_TURN: u64 = 16;
/// The interval at which the timer releases a call.
const PROBE_INTERVAL_MS: u64 = 10;
/// The time without a reply that names credits after which the throttle ends.
const EXPIRY_MS: u64 = 1000;
/// The interval at which the growth of the backlog is tested. Only an answer or a refusal as `Overloaded` ends one, so a stall
/// of any length counts once.
const GROWTH_INTERVAL_MS: u64 = 100;
/// The backlog has grown if it exceeds its maximum by more than one call for this many answers.
const ANSWERS_PER_EXCESS_CALL: i64 = 32;
/// The growth, as a percentage of the answers, that leads to an overload soon after `overload_timeout`.
const STEEP_GROWTH_PERCENT: i64 = 80;
/// The part of the peak answer rate that remains after an interval.
const PEAK_RETENTION_PERCENT: i64 = 90;
/// The longest wait for a credit during an overload.
const MAX_OVERLOAD_WAIT_MS: u64 = 40;

/// The calls that share a throttle.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct ThrottleKey {
    pub(crate) database: Arc<str>,
    pub(crate) class: RequestClass,
}

#[derive(Default)]
pub(crate) struct Throttle {
    overload_timeout_ms: u64,
    /// The start times of the waiting calls by their tags, which ascend with the start.
    waiting_calls: BTreeMap<u64, u64>,
    /// The unspent credits, by the index of the gateway that granted them. No count is 0.
    credit_counts: BTreeMap<usize, u32>,
    /// The index of the gateway whose credit was spent last, and the consecutive calls that it got.
    turn_index: usize,
    turn_call_count: u64,
    /// The time of the latest reply that named credits.
    last_limit_ms: u64,
    last_probe_ms: u64,
    /// The started calls minus the answered ones, and the highest value of that at the end of an interval.
    excess_count: i64,
    max_excess_count: i64,
    interval_start_ms: u64,
    interval_answer_count: i64,
    /// The most answers of a recent interval. It decays slowly, so that a short loss of capacity is no overload.
    peak_answer_count: i64,
    /// The duration of the intervals with growth, minus that of the others. It is at most `overload_timeout_ms`.
    growth_ms: u64,
    /// The duration of the consecutive intervals without an answer.
    refusal_ms: u64,
    /// Whether the previous interval had steep growth.
    was_growth_steep: bool,
    /// An overload lasts until `growth_ms` is 0.
    is_overloaded: bool,
}

impl Throttle {
    pub(crate) fn new(now_ms: u64, overload_timeout_ms: u64) -> Self {
        Self {
            overload_timeout_ms,
            last_limit_ms: now_ms,
            last_probe_ms: now_ms,
            interval_start_ms: now_ms,
            ..Self::default()
        }
    }

    pub(crate) fn add_new_call(&mut self, now_ms: u64, tag: u64) {
        self.excess_count += 1;
        self.waiting_calls.insert(tag, now_ms);
    }

    pub(crate) fn add_refused_call(&mut self, tag: u64, start_ms: u64) {
        self.waiting_calls.insert(tag, start_ms);
    }

    pub(crate) fn remove_call(&mut self, tag: u64) {
        self.waiting_calls.remove(&tag);
    }

    fn record_credits(&mut self, now_ms: u64, gateway_index: usize, credit_count: Option<u32>) {
        if credit_count.is_some() {
            self.last_limit_ms = now_ms;
        }
        // A gateway that withholds a credit has enough requests, so its earlier credits are obsolete.
        let unspent_count = self.credit_counts.remove(&gateway_index).unwrap_or(0);
        if let count @ 1.. = credit_count.unwrap_or(UNLIMITED_CREDIT_COUNT) {
            self.credit_counts.insert(gateway_index, unspent_count.saturating_add(count));
        }
    }

    /// Records a retryable error other than `Overloaded`. A stall causes those, so they prolong the throttle but not its overload.
    pub(crate) fn record_failure(&mut self, now_ms: u64, gateway_index: usize, credit_count: Option<u32>) {
        self.record_credits(now_ms, gateway_index, credit_count);
        if now_ms >= self.interval_start_ms + EXPIRY_MS {
            (self.growth_ms, self.refusal_ms, self.is_overloaded) = (0, 0, false);
        }
    }

    /// Records an answer or a refusal as `Overloaded` from the gateway with `gateway_index`.
    pub(crate) fn record_reply(
        &mut self,
        now_ms: u64,
        gateway_index: usize,
        credit_count: Option<u32>,
        is_answer: bool,
    ) {
        self.record_credits(now_ms, gateway_index, credit_count);
        self.excess_count -= i64::from(is_answer);
        self.interval_answer_count += i64::from(is_answer);
        if now_ms >= self.interval_start_ms + GROWTH_INTERVAL_MS {
            self.finish_interval(now_ms);
        }
    }

    fn is_growth_steep(&self) -> bool {
        100 * (self.excess_count - self.max_excess_count) > STEEP_GROWTH_PERCENT * self.interval_answer_count
    }

    fn finish_interval(&mut self, now_ms: u64) {
        self.was_growth_steep = self.is_growth_steep();
        let answer_count = std::mem::take(&mut self.interval_answer_count);
        self.interval_start_ms = now_ms;
        self.peak_answer_count = answer_count.max(self.peak_answer_count * PEAK_RETENTION_PERCENT / 100);
        let has_grown = self.excess_count > self.max_excess_count + answer_count / ANSWERS_PER_EXCESS_CALL;
        let has_backlog = !self.waiting_calls.is_empty();
        self.max_excess_count =
            if has_backlog { self.max_excess_count.max(self.excess_count) } else { self.excess_count };
        self.refusal_ms = if answer_count == 0 { self.refusal_ms + GROWTH_INTERVAL_MS } else { 0 };
        if self.refusal_ms >= self.overload_timeout_ms.max(1) {
            (self.growth_ms, self.is_overloaded) = (self.overload_timeout_ms, true);
        } else if has_backlog && has_grown {
            self.growth_ms = self.overload_timeout_ms.min(self.growth_ms + GROWTH_INTERVAL_MS);
            let drain_ms =
                self.waiting_calls.len() as u64 * GROWTH_INTERVAL_MS / self.peak_answer_count.max(1) as u64;
            self.is_overloaded |= self.growth_ms.min(drain_ms) == self.overload_timeout_ms;
        } else {
            self.growth_ms = self.growth_ms.saturating_sub(GROWTH_INTERVAL_MS);
            self.is_overloaded &= self.growth_ms > 0;
        }
    }

    /// Removes a call that ends as `Overloaded`.
    pub(crate) fn pop_excess_call(&mut self, now_ms: u64) -> Option<u64> {
        let oldest_call = self.waiting_calls.first_entry()?;
        (self.is_overloaded && now_ms > oldest_call.get() + MAX_OVERLOAD_WAIT_MS)
            .then(|| oldest_call.remove_entry().0)
    }

    /// Spends a credit on a call, and returns its tag with the index of the gateway that granted the credit.
    ///
    /// The gateways take turns. Each answer grants credits, so the gateway with the most credits would soon get all calls.
    pub(crate) fn pop_credited_call(&mut self, is_avoided: impl Fn(usize) -> bool) -> Option<(u64, usize)> {
        let first_index = self.turn_index + usize::from(self.turn_call_count >= CALLS_PER_TURN);
        let (&gateway_index, &credit_count) =
            self.credit_counts.iter().min_by_key(|&(&index, _)| (is_avoided(index), index < first_index))?;
        let tag = self.pop_call()?;
        let is_same_turn = std::mem::replace(&mut self.turn_index, gateway_index) == gateway_index;
        self.turn_call_count = if is_same_turn { self.turn_call_count + 1 } else { 1 };
        match credit_count {
            1 => self.credit_counts.remove(&gateway_index),
            _ => self.credit_counts.insert(gateway_index, credit_count - 1),
        };
        Some((tag, gateway_index))
    }

    /// Removes the call that is sent next.
    pub(crate) fn pop_call(&mut self) -> Option<u64> {
        let is_growing = self.was_growth_steep || self.is_growth_steep() || self.is_overloaded;
        let call = if is_growing { self.waiting_calls.pop_last() } else { self.waiting_calls.pop_first() };
        call.map(|(tag, _)| tag)
    }

    pub(crate) fn is_expired(&self, now_ms: u64) -> bool {
        now_ms >= self.last_limit_ms + EXPIRY_MS
    }

    /// Returns whether the timer releases a call without a credit now.
    pub(crate) fn take_probe(&mut self, now_ms: u64) -> bool {
        let is_due = now_ms >= self.last_probe_ms + PROBE_INTERVAL_MS && !self.waiting_calls.is_empty();
        if is_due {
            self.last_probe_ms = now_ms;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY_PER_MS: u64 = 10;
    const OVERLOAD_TIMEOUT_MS: u64 = 700;

    /// A throttle in front of a gateway that returns one credit per answer.
    struct Model {
        throttle: Throttle,
        now_ms: u64,
        /// By tag.
        start_times_ms: Vec<u64>,
        sent_waits_ms: Vec<u64>,
        refused_waits_ms: Vec<u64>,
    }

    impl Model {
        fn new() -> Self {
            Self {
                throttle: Throttle::new(0, OVERLOAD_TIMEOUT_MS),
                now_ms: 0,
                start_times_ms: Vec::new(),
                sent_waits_ms: Vec::new(),
                refused_waits_ms: Vec::new(),
            }
        }

        fn run_load(&mut self, duration_ms: u64, calls_per_ms: u64, answers_per_ms: u64) {
            for _ in 0..duration_ms {
                self.now_ms += 1;
                for _ in 0..calls_per_ms {
                    self.throttle.add_new_call(self.now_ms, self.start_times_ms.len() as u64);
                    self.start_times_ms.push(self.now_ms);
                }
                (0..answers_per_ms).for_each(|_| self.throttle.record_reply(self.now_ms, 0, Some(1), true));
                while let Some(tag) = self.throttle.pop_excess_call(self.now_ms) {
                    self.refused_waits_ms.push(self.now_ms - self.start_times_ms[tag as usize]);
                }
                while let Some((tag, _)) = self.throttle.pop_credited_call(|_| false) {
                    self.sent_waits_ms.push(self.now_ms - self.start_times_ms[tag as usize]);
                }
            }
        }
    }

    #[test]
    fn gateways_with_credits_get_equal_shares_except_an_avoided_one() {
        let (mut throttle, mut call_counts) = (Throttle::new(0, OVERLOAD_TIMEOUT_MS), [0; 4]);
        (0..4).for_each(|index| throttle.record_reply(0, index, None, true));
        for tag in 0..30 * CALLS_PER_TURN {
            throttle.add_new_call(0, tag);
            let (_, index) = throttle.pop_credited_call(|index| index == 1).unwrap();
            call_counts[index] += 1;
            throttle.record_reply(0, index, None, true);
        }
        assert_eq!(call_counts, [10, 0, 10, 10].map(|turn_count| turn_count * CALLS_PER_TURN));
    }

    #[test]
    fn overload_sends_only_recent_calls_and_refuses_the_others_within_the_timeout() {
        for calls_per_ms in [3 * CAPACITY_PER_MS, 10 * CAPACITY_PER_MS] {
            let mut model = Model::new();
            model.run_load(3000, calls_per_ms, CAPACITY_PER_MS);
            model.run_load(100, 1, CAPACITY_PER_MS);
            assert_eq!(model.sent_waits_ms.len() + model.refused_waits_ms.len(), model.start_times_ms.len());
            assert!(model.sent_waits_ms.len() as u64 >= 3000 * CAPACITY_PER_MS);
            assert!(model.sent_waits_ms.iter().all(|&wait_ms| wait_ms <= MAX_OVERLOAD_WAIT_MS));
            assert_eq!(model.refused_waits_ms.iter().max(), Some(&(OVERLOAD_TIMEOUT_MS - 1)));
        }
    }

    #[test]
    fn slight_excess_is_refused_only_once_calls_wait_for_the_timeout() {
        let mut model = Model::new();
        model.run_load(3000, CAPACITY_PER_MS + 2, CAPACITY_PER_MS);
        assert_eq!(model.refused_waits_ms.len(), 0);
        model.run_load(3000, CAPACITY_PER_MS + 2, CAPACITY_PER_MS);
        assert!(model.refused_waits_ms.len() > 11_000);
        assert!(model.sent_waits_ms.iter().chain(&model.refused_waits_ms).all(|&wait_ms| wait_ms < 800));
    }

    #[test]
    fn short_loss_of_most_capacity_causes_no_refusal() {
        let mut model = Model::new();
        model.run_load(700, CAPACITY_PER_MS, CAPACITY_PER_MS - 1);
        model.run_load(300, CAPACITY_PER_MS, 1);
        model.run_load(1000, 0, CAPACITY_PER_MS);
        assert_eq!(model.sent_waits_ms.len(), model.start_times_ms.len());
    }

    #[test]
    fn burst_stall_and_fixed_concurrency_cause_no_refusal() {
        let mut model = Model::new();
        model.run_load(500, 200, CAPACITY_PER_MS);
        model.run_load(5000, CAPACITY_PER_MS, CAPACITY_PER_MS);
        for _ in 0..10 {
            model.run_load(3000, 8, 0);
            model.run_load(1000, 8, CAPACITY_PER_MS);
        }
        model.run_load(40_000, 0, CAPACITY_PER_MS);
        assert_eq!(model.sent_waits_ms.len(), model.start_times_ms.len());
    }

    #[test]
    fn calls_end_after_the_timeout_if_all_replies_are_refusals() {
        for (answer_interval_ms, expected_wait_ms) in [(500, None), (5000, Some(&(OVERLOAD_TIMEOUT_MS + 1)))]
        {
            let mut model = Model::new();
            model.run_load(1, 1000 * CAPACITY_PER_MS, 0);
            for _ in 0..300 {
                model.run_load(PROBE_INTERVAL_MS, 0, 0);
                model.throttle.record_reply(model.now_ms, 0, Some(0), model.now_ms % answer_interval_ms == 1);
            }
            assert_eq!(model.refused_waits_ms.last(), expected_wait_ms);
        }
    }

    #[test]
    fn failures_of_a_stall_end_an_overload() {
        let mut model = Model::new();
        model.run_load(2000, 3 * CAPACITY_PER_MS, CAPACITY_PER_MS);
        let refusal_counts = [(); 2].map(|()| {
            for _ in 0..EXPIRY_MS {
                model.run_load(1, 1, 0);
                model.throttle.record_failure(model.now_ms, 0, Some(0));
            }
            model.refused_waits_ms.len()
        });
        assert!(refusal_counts[0] > 0);
        assert_eq!(refusal_counts[1], refusal_counts[0]);
    }

    #[test]
    fn constant_backlog_is_served_in_order() {
        let mut model = Model::new();
        model.run_load(1, 1000 * CAPACITY_PER_MS, 0);
        model.run_load(10_000, CAPACITY_PER_MS, CAPACITY_PER_MS);
        assert_eq!(model.sent_waits_ms.last(), Some(&1000));
    }

    #[test]
    fn burst_after_the_end_of_an_overload_causes_no_refusal() {
        let mut model = Model::new();
        model.run_load(2000, 3 * CAPACITY_PER_MS, CAPACITY_PER_MS);
        // Occasional waits below the capacity do not prolong the overload.
        for _ in 0..4 {
            model.run_load(60, 8, 0);
            model.run_load(390, 8, 8);
        }
        model.refused_waits_ms.clear();
        model.run_load(1, 2000 * CAPACITY_PER_MS, 0);
        model.run_load(2200, 0, CAPACITY_PER_MS);
        assert_eq!((model.refused_waits_ms.len(), model.throttle.pop_call()), (0, None));
    }
}
