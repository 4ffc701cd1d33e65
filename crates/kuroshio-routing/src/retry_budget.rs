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

/// A request counts once more for each multiple of this size, because the cost of a large one follows its bytes.
const UNIT_BYTES: usize = 16 << 10;

fn count_units(request_bytes: usize) -> u64 {
    1 + (request_bytes / UNIT_BYTES) as u64
}

/// See the module documentation. It starts full.
#[derive(Default)]
pub struct RetryBudget {
    /// The capacity minus the balance, at `refill_time_us`.
    deficit: u64,
    refill_time_us: u64,
}

impl RetryBudget {
    /// Adds the credit of one new request.
    pub fn record_request(&mut self, request_bytes: usize) {
        self.deficit = self.deficit.saturating_sub(REQUEST_CREDIT * count_units(request_bytes));
    }

    /// Deducts one retransmission, or returns `false` if the balance is too low. A large one may overdraw it.
    pub fn try_acquire_retry(&mut self, now_us: u64, request_bytes: usize) -> bool {
        self.deficit = self.deficit.saturating_sub(now_us.saturating_sub(self.refill_time_us));
        self.refill_time_us = now_us;
        let is_allowed = self.deficit + RETRY_COST <= CAPACITY;
        if is_allowed {
            self.deficit += RETRY_COST * count_units(request_bytes);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_retries(budget: &mut RetryBudget, now_us: u64) -> usize {
        (0..10_000).filter(|_| budget.try_acquire_retry(now_us, 0)).count()
    }

    #[test]
    fn retries_are_bounded_by_the_burst_the_requests_and_the_time() {
        let mut budget = RetryBudget::default();
        assert_eq!(count_retries(&mut budget, 0), 1_000);
        (0..500).for_each(|_| budget.record_request(0));
        assert_eq!(count_retries(&mut budget, 0), 10);
        assert_eq!(count_retries(&mut budget, 1_000_000), 200);
        assert_eq!(count_retries(&mut budget, 3_600_000_000), 1_000);
    }

    #[test]
    fn large_requests_count_by_their_size() {
        let mut budget = RetryBudget::default();
        assert_eq!((0..1000).filter(|_| budget.try_acquire_retry(0, 1 << 20)).count(), 16);
    }
}
