//! A token bucket that bounds timeout-driven retransmissions to a small share of the requests.
//!
//! Few requests are lost, so their retransmissions always fit. When queueing delays all requests beyond their
//! timeout, the bound keeps the copies from multiplying the load. The bucket also fills with time, so a router
//! without new requests still retransmits.

/// The cost of a retransmission. The bucket gains 1 per microsecond, which allows 200 per second.
const RETRY_COST: u64 = 5_000;
/// The gain per request, which allows one retransmission per 50 requests.
const REQUEST_CREDIT: u64 = RETRY_COST / 50;
/// The capacity of the bucket, which allows a burst of 1,000 retransmissions.
const CAPACITY: u64 = 1_000 * RETRY_COST;

/// See the module documentation. It starts full.
#[derive(Default)]
pub struct RetryBudget {
    /// The capacity minus the balance, at `refill_time_us`.
    deficit: u64,
    refill_time_us: u64,
}

impl RetryBudget {
    /// Adds the credit of one new request.
    pub fn record_request(&mut self) {
        self.deficit = self.deficit.saturating_sub(REQUEST_CREDIT);
    }

    /// Deducts one retransmission, or returns `false` if the balance is too low.
    pub fn try_acquire_retry(&mut self, now_us: u64) -> bool {
        self.deficit = self.deficit.saturating_sub(now_us.saturating_sub(self.refill_time_us));
        self.refill_time_us = now_us;
        let is_allowed = self.deficit + RETRY_COST <= CAPACITY;
        if is_allowed {
            self.deficit += RETRY_COST;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_retries(budget: &mut RetryBudget, now_us: u64) -> usize {
        (0..10_000).filter(|_| budget.try_acquire_retry(now_us)).count()
    }

    #[test]
    fn retries_are_bounded_by_the_burst_the_requests_and_the_time() {
        let mut budget = RetryBudget::default();
        assert_eq!(count_retries(&mut budget, 0), 1_000);
        (0..500).for_each(|_| budget.record_request());
        assert_eq!(count_retries(&mut budget, 0), 10);
        assert_eq!(count_retries(&mut budget, 1_000_000), 200);
        assert_eq!(count_retries(&mut budget, 3_600_000_000), 1_000);
    }
}
