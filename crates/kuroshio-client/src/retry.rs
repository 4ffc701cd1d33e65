//! The delay and the rate of retries.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;

/// The reason that the last refusal of a call does not exclude an effect.
pub(crate) const UNSETTLED_ATTEMPT_CAUSE: &str = "one attempt may take effect, and another was refused";
const FIRST_BACKOFF_MS: u64 = 20;
const MAX_BACKOFF_MS: u64 = 1000;
/// The burst of retries that a full budget permits.
const MIN_BUDGET_CAPACITY: f64 = 10_000.0;
/// The retries that each answered call adds to the budget.
const RETRIES_PER_ANSWER: f64 = 0.1;
/// A database leaves this many tokens to the others for each that it has taken and not returned.
const RESERVED_TOKENS_PER_DEBT: f64 = 5.0;
const MAX_DEBT: f64 = 100.0;
/// The table of debts starts again at this size.
const MAX_DATABASE_COUNT: usize = 100_000;

/// Returns the delay after `failure_count` earlier failures: a random time between half of and all of a limit
/// that doubles with each failure.
pub(crate) fn draw_backoff(failure_count: u32) -> Duration {
    let limit_ms = (FIRST_BACKOFF_MS << failure_count.min(16)).min(MAX_BACKOFF_MS);
    Duration::from_millis(rand::random_range(limit_ms / 2..=limit_ms))
}

/// A token bucket that bounds the retries of a client.
///
/// Backoff alone does not prevent a retry storm: under sustained overload the backlog of refused calls grows
/// for `total_timeout`, and each of them would retry every second. The budget limits unsuccessful retries to a
/// tenth of the goodput plus a fixed rate. A retried call that is answered returns its token, so a backlog
/// drains at full speed once the cluster has recovered. The last tokens go to the databases that owe the
/// fewest, so failing ones cannot stop the retries of the others.
pub(crate) struct RetryBudget {
    token_count: f64,
    capacity: f64,
    tokens_per_ms: f64,
    refill_time_ms: u64,
    /// The tokens that each database has taken and not returned.
    debts: HashMap<Arc<str>, f64>,
}

impl RetryBudget {
    pub(crate) fn new(min_retries_per_s: u32) -> Self {
        let tokens_per_s = f64::from(min_retries_per_s);
        let capacity = tokens_per_s.max(MIN_BUDGET_CAPACITY);
        Self {
            token_count: capacity,
            capacity,
            tokens_per_ms: tokens_per_s / 1000.0,
            refill_time_ms: 0,
            debts: HashMap::default(),
        }
    }

    pub(crate) fn record_answer(&mut self, database: &str, has_taken_token: bool) {
        let token_count = RETRIES_PER_ANSWER + f64::from(has_taken_token);
        self.add_tokens(token_count);
        match self.debts.get_mut(database) {
            Some(debt) if *debt > token_count => *debt -= token_count,
            Some(_) => drop(self.debts.remove(database)),
            None => {}
        }
    }

    /// Takes the token for one retry, or returns false if there is none for `database`.
    pub(crate) fn take_token(&mut self, now_ms: u64, database: &Arc<str>) -> bool {
        self.add_tokens(now_ms.saturating_sub(self.refill_time_ms) as f64 * self.tokens_per_ms);
        self.refill_time_ms = self.refill_time_ms.max(now_ms);
        let debt = self.debts.get(database).copied().unwrap_or(0.0);
        if self.token_count < 1.0 + RESERVED_TOKENS_PER_DEBT * debt {
            return false;
        }
        self.token_count -= 1.0;
        if self.debts.len() >= MAX_DATABASE_COUNT {
            self.debts.clear();
        }
        self.debts.insert(database.clone(), MAX_DEBT.min(debt + 1.0));
        true
    }

    fn add_tokens(&mut self, token_count: f64) {
        self.token_count = (self.token_count + token_count).min(self.capacity);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failing_databases_leave_tokens_to_another() {
        for database_count in [1, 2000] {
            let mut budget = RetryBudget::new(100);
            for now_ms in 0..50_000 {
                budget.take_token(now_ms, &(now_ms % database_count).to_string().into());
            }
            for _ in 0..1000 {
                assert!(budget.take_token(0, &"healthy".into()));
                budget.record_answer("healthy", true);
            }
        }
    }
}
