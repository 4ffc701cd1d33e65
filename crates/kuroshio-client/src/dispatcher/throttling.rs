//! Sends or refuses the calls that wait in a [`Throttle`].

use kuroshio_proto::{Unknown, UnknownReason};

use super::call::{Call, CallState};
use super::{Dispatcher, convert_to_ms};
use crate::throttle::{Throttle, ThrottleKey};

/// The throttles that one run of the timers visits, so that its cost does not grow with the number of databases.
pub(super) const MAX_RESUMED_THROTTLE_COUNT: usize = 256;

impl Dispatcher {
    /// Returns the index of the throttle of `key`. A reply with a `credit_count` of 0 starts one.
    pub(super) fn find_throttle(
        &mut self,
        now_ms: u64,
        key: ThrottleKey,
        credit_count: Option<u32>,
    ) -> Option<usize> {
        self.throttles.get_index_of(&key).or_else(|| {
            (credit_count == Some(0)).then(|| {
                let throttle = Throttle::new(now_ms, convert_to_ms(self.config.overload_timeout));
                self.throttles.insert_full(key, throttle).0
            })
        })
    }

    /// Refuses the excess of the throttle at `throttle_index`, and sends the calls for which it has credits.
    pub(super) fn serve_throttle(&mut self, now_ms: u64, throttle_index: usize) {
        while let Some(tag) = self.throttles[throttle_index].pop_excess_call(now_ms) {
            let mut call = self.calls.remove(&tag).expect("a call that ends leaves its throttle");
            let cause = call.last_refusal.take().map_or_else(describe_overload, |refusal| *refusal);
            call.send_failure(cause);
        }
        while let Some((tag, index)) =
            self.throttles[throttle_index].pop_credited_call(|index| self.ranking.is_avoided(index))
        {
            self.assign_call(now_ms, tag, index);
        }
    }

    /// Sends the next call of the throttle at `throttle_index` without a credit, and returns it.
    pub(super) fn release_call(&mut self, now_ms: u64, throttle_index: usize) -> Option<&mut Call> {
        let tag = self.throttles[throttle_index].pop_call()?;
        let CallState::Throttled(first_index) = self.calls[&tag].state else {
            unreachable!("a call in a throttle has the state Throttled")
        };
        self.assign_call(now_ms, tag, first_index);
        self.calls.get_mut(&tag)
    }

    /// Serves a random sample of the throttles, and releases their calls that need no credit.
    pub(super) fn resume_throttles(&mut self, now_ms: u64) {
        let throttle_count = self.throttles.len();
        let sample_count = throttle_count.min(MAX_RESUMED_THROTTLE_COUNT);
        let mut indexes = rand::seq::index::sample(&mut rand::rng(), throttle_count, sample_count).into_vec();
        indexes.sort_unstable();
        // A removal changes only higher indexes.
        for throttle_index in indexes.into_iter().rev() {
            self.serve_throttle(now_ms, throttle_index);
            if self.throttles[throttle_index].is_expired(now_ms) {
                while self.release_call(now_ms, throttle_index).is_some() {}
                self.throttles.swap_remove_index(throttle_index);
            } else if self.throttles[throttle_index].take_probe(now_ms)
                && let Some((key, _)) = self.throttles.get_index(throttle_index)
                && self.retry_budget.take_token(now_ms, &key.database)
                && let Some(call) = self.release_call(now_ms, throttle_index)
            {
                call.has_taken_token = true;
            }
        }
    }
}

pub(super) fn describe_overload() -> Unknown {
    Unknown::new(
        UnknownReason::Overloaded,
        "the database is overloaded, and no gateway granted a credit for the call",
    )
}
