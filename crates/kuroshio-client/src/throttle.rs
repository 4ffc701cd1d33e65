//! Flow control for a database that the cluster has refused as overloaded.
//!
//! A refusal costs the cluster almost half as much as a commit, so the excess must wait in the client. From the
//! first refusal until the backlog is empty, the calls of the database pass through a queue. Each answer releases
//! one call and a fraction of another, and a refusal releases none, so the calls in flight converge to the number
//! that the cluster accepts. Once refusals have stopped for long enough, the retry budget releases further calls.

use std::collections::VecDeque;

use kuroshio_proto::Unknown;

/// The answers after which one additional call is released. About one call in this many is refused.
const ANSWERS_PER_INCREASE: u32 = 32;
/// While answers release calls, the time without a refusal after which the overload counts as ended.
const RECOVERY_MS: u64 = 300;

pub(crate) struct Throttle {
    /// The tags of the waiting calls, oldest first. Calls that have ended are skipped.
    pub(crate) tags: VecDeque<u64>,
    pub(crate) first_refusal: Unknown,
    last_refusal_ms: u64,
    /// The time from which the retry budget releases calls.
    resume_ms: u64,
    answer_count: u32,
}

impl Throttle {
    pub(crate) fn new(first_refusal: Unknown) -> Self {
        Self { tags: VecDeque::new(), first_refusal, last_refusal_ms: 0, resume_ms: 0, answer_count: 0 }
    }

    pub(crate) fn record_refusal(&mut self, now_ms: u64, backoff_ms: u64) {
        self.last_refusal_ms = now_ms;
        self.resume_ms = self.resume_ms.max(now_ms + backoff_ms);
    }

    /// Returns whether the retry budget may release calls.
    pub(crate) fn can_resume(&self, now_ms: u64) -> bool {
        self.resume_ms <= now_ms
    }

    /// Records an answered call, and returns the number of calls to release.
    pub(crate) fn record_answer(&mut self) -> usize {
        self.resume_ms = self.resume_ms.max(self.last_refusal_ms + RECOVERY_MS);
        self.answer_count = (self.answer_count + 1) % ANSWERS_PER_INCREASE;
        1 + usize::from(self.answer_count == 0)
    }
}
