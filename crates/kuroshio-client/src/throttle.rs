//! Flow control for a database that the cluster has refused as overloaded.
//!
//! A refusal costs the cluster almost half as much as a commit, so the excess must wait in the client. From the
//! first refusal until the backlog is empty, the calls of the database pass through a queue. Each answer releases
//! one call and a fraction of another, and a refusal releases none, so the calls in flight converge to the number
//! that the cluster accepts. The fraction grows with the time since the last refusal. A timer restarts the flow
//! if there are no answers, within the retry budget.
//!
//! Calls leave the queue in order until its head has waited too long, and then newest first. In a lasting overload
//! the oldest call would otherwise always reach its deadline in flight, and no call would complete.

use std::collections::VecDeque;
use std::sync::Arc;

use kuroshio_proto::Unknown;

/// The time without a refusal in which the fraction of an additional call per answer doubles.
const DOUBLING_MS: u64 = 250;
/// The credit for one additional call. An answer directly after a refusal earns 1.
const CALL_CREDIT: u32 = 32;
/// The calls that one run of the timers releases without a recent answer, and with one.
const RESTART_CALL_COUNT: usize = 256;
const PROBE_CALL_COUNT: usize = 2;
/// The time after a refusal from which the timer releases calls although answers do too.
const PROBE_DELAY_MS: u64 = 20;

/// The calls that share a throttle.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct ThrottleKey {
    pub(crate) database: Arc<str>,
    /// An eventual read needs no quorum, so it must not wait behind calls that do.
    pub(crate) is_eventual_read: bool,
}

pub(crate) struct Throttle {
    /// The tags of the waiting calls, oldest first. Calls that have ended are skipped.
    pub(crate) tags: VecDeque<u64>,
    pub(crate) first_refusal: Unknown,
    last_refusal_ms: u64,
    last_answer_ms: Option<u64>,
    /// The time from which the timer releases calls.
    resume_ms: u64,
    credit: u32,
}

impl Throttle {
    pub(crate) fn new(first_refusal: Unknown) -> Self {
        Self {
            tags: VecDeque::new(),
            first_refusal,
            last_refusal_ms: 0,
            last_answer_ms: None,
            resume_ms: 0,
            credit: 0,
        }
    }

    pub(crate) fn record_refusal(&mut self, now_ms: u64, backoff_ms: u64) {
        self.last_refusal_ms = now_ms;
        self.resume_ms = now_ms + backoff_ms;
    }

    /// Records an answered call, and returns the number of calls to release.
    pub(crate) fn record_answer(&mut self, now_ms: u64) -> usize {
        self.last_answer_ms = Some(now_ms);
        let doubling_count = now_ms.saturating_sub(self.last_refusal_ms) / DOUBLING_MS;
        self.credit += 1 << doubling_count.min(CALL_CREDIT.ilog2().into());
        let additional_count = self.credit / CALL_CREDIT;
        self.credit %= CALL_CREDIT;
        1 + additional_count as usize
    }

    /// Returns the number of calls that a run of the timers may release.
    pub(crate) fn count_timer_releases(&self, now_ms: u64) -> usize {
        match self.last_answer_ms {
            _ if now_ms < self.resume_ms.min(self.last_refusal_ms + PROBE_DELAY_MS) => 0,
            Some(answer_ms) if now_ms < answer_ms + DOUBLING_MS => PROBE_CALL_COUNT,
            _ if now_ms < self.resume_ms => 0,
            _ => RESTART_CALL_COUNT,
        }
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::UnknownReason;

    use super::*;

    #[test]
    fn releases_grow_with_the_time_since_the_last_refusal() {
        let mut throttle = Throttle::new(Unknown::new(UnknownReason::Overloaded, "refused"));
        throttle.record_refusal(1000, 20);
        assert_eq!([1019, 1020].map(|now_ms| throttle.count_timer_releases(now_ms)), [0, RESTART_CALL_COUNT]);
        let mut count_releases = |now_ms| (0..320).map(|_| throttle.record_answer(now_ms)).sum::<usize>();
        assert_eq!([1100, 1300, 5000].map(&mut count_releases), [330, 340, 640]);
        assert_eq!(throttle.count_timer_releases(5010), PROBE_CALL_COUNT);
    }
}
