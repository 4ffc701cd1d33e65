//! A token bucket that bounds timeout-driven retransmissions to a small share of the requests.
//!
//! Few requests are lost, so their retransmissions always fit. When queueing delays all requests beyond their
//! timeout, the bound keeps the copies from multiplying the load. The bucket also fills with time, so a router
//! without new requests still retransmits.
//!
//! The loss of a burst exceeds that bound. A retransmission that is answered promptly shows a loss and not a queue, so it earns
//! two more, and their number doubles with each round trip. A second result shows that one was unnecessary, and cancels that credit.

/// The cost of a retransmission. The bucket gains 1 per microsecond, which allows 200 per second.
const RETRY_COST: u64 = 5_000;
/// The gain per request, which allows one retransmission per 50 requests.
const REQUEST_CREDIT: u64 = RETRY_COST / 50;
/// The capacity of the bucket, which allows a burst of 1,000 retransmissions.
const CAPACITY: u64 = 1_000 * RETRY_COST;

/// The retransmissions that a successful one earns.
const RECOVERY_CREDIT_COUNT: u64 = 2;
/// The time after the latest successful retransmission at which the earned ones expire.
const RECOVERY_CREDIT_LIFETIME_US: u64 = 1_000_000;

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
    /// The earned retransmissions, in the units of `count_units`.
    earned_count: u64,
    earned_expiry_us: u64,
}

impl RetryBudget {
    /// Adds the credit of one new request.
    pub fn record_request(&mut self, request_bytes: usize) {
        self.deficit = self.deficit.saturating_sub(REQUEST_CREDIT * count_units(request_bytes));
    }

    /// Adds the credit of a retransmission that was answered promptly.
    pub fn record_recovery(&mut self, now_us: u64, request_bytes: usize) {
        self.earned_count =
            self.get_earned_count(now_us) + RECOVERY_CREDIT_COUNT * count_units(request_bytes);
        self.earned_expiry_us = now_us + RECOVERY_CREDIT_LIFETIME_US;
    }

    /// Records a result for a request that has ended.
    pub fn record_surplus_result(&mut self) {
        self.earned_count = self.earned_count.saturating_sub(RECOVERY_CREDIT_COUNT);
    }

    fn get_earned_count(&self, now_us: u64) -> u64 {
        if now_us < self.earned_expiry_us { self.earned_count } else { 0 }
    }

    /// Deducts one retransmission, or returns `false` if the balance is too low. A large one may overdraw it.
    pub fn try_acquire_retry(&mut self, now_us: u64, request_bytes: usize) -> bool {
        if let Some(earned_count) = self.get_earned_count(now_us).checked_sub(count_units(request_bytes)) {
            self.earned_count = earned_count;
            return true;
        }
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
    fn recoveries_earn_retries_until_surplus_results_or_their_expiry() {
        let mut budget = RetryBudget::default();
        assert_eq!(count_retries(&mut budget, 0), 1_000);
        (0..1_000).for_each(|_| budget.record_recovery(0, 0));
        (0..100).for_each(|_| budget.record_surplus_result());
        assert_eq!(count_retries(&mut budget, 0), 1_800);
        (0..1_000).for_each(|_| budget.record_recovery(0, 0));
        assert_eq!(count_retries(&mut budget, RECOVERY_CREDIT_LIFETIME_US), 200);
    }

    #[test]
    fn large_requests_count_by_their_size() {
        let mut budget = RetryBudget::default();
        assert_eq!((0..1000).filter(|_| budget.try_acquire_retry(0, 1 << 20)).count(), 16);
    }
}
