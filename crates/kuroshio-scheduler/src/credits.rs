//! The credits of the flows that a queue has refused.
//!
//! A refusal opens the flow's account with no credit. Each request then spends one. An answer returns it with a fraction
//! of another, and a refusal returns none, so the requests in flight converge to what the queue serves in time. Credits are
//! relative, so no party needs to know the capacity, the round-trip time or the number of gateways and clients.

use std::hash::Hash;

use crate::{DeterministicMap, OVERLOAD_TIMEOUT_US};

/// Directly after a refusal, this many answers earn one additional credit.
const ANSWERS_PER_CREDIT: u32 = 32;
/// The time without a refusal in which the gain per answer doubles.
const DOUBLING_US: u64 = 200_000;
/// The time after its latest request at which a flow may send one without a credit.
const PROBE_INTERVAL_US: u64 = 10_000;

#[derive(Default)]
struct Account {
    credit_count: u32,
    /// In units of `1 / ANSWERS_PER_CREDIT`.
    fraction: u32,
    last_refusal_us: u64,
    last_request_us: u64,
}

impl Account {
    fn is_open(&self, now_us: u64) -> bool {
        now_us < self.last_refusal_us + OVERLOAD_TIMEOUT_US
    }
}

/// The accounts of one gateway, by the key of their flow. See the module documentation.
pub struct CreditAccounts<K> {
    accounts: DeterministicMap<K, Account>,
    next_cleanup_us: u64,
}

impl<K> Default for CreditAccounts<K> {
    fn default() -> Self {
        Self { accounts: DeterministicMap::default(), next_cleanup_us: 0 }
    }
}

impl<K: Eq + Hash> CreditAccounts<K> {
    /// Returns whether the flow of `key` may send a request. A flow without an account needs no credit.
    pub fn try_spend_credit(&mut self, now_us: u64, key: &K) -> bool {
        let Some(account) = self.find_account(now_us, key) else { return true };
        if account.credit_count == 0 && now_us < account.last_request_us + PROBE_INTERVAL_US {
            return false;
        }
        (account.credit_count, account.last_request_us) = (account.credit_count.saturating_sub(1), now_us);
        true
    }

    /// Records that a queue refused a request of the flow.
    pub fn record_refusal(&mut self, now_us: u64, key: K) {
        let account =
            self.accounts.entry(key).or_insert(Account { last_request_us: now_us, ..Account::default() });
        if !account.is_open(now_us) {
            account.credit_count = 0;
        }
        account.last_refusal_us = now_us;
    }

    /// Records any other result. Returns the credits that it earns, or `None` if the flow needs none.
    pub fn record_answer(&mut self, now_us: u64, key: &K) -> Option<u8> {
        let account = self.find_account(now_us, key)?;
        let doubling_count = now_us.saturating_sub(account.last_refusal_us) / DOUBLING_US;
        account.fraction += 1 << doubling_count;
        let credit_count = 1 + u8::from(account.fraction >= ANSWERS_PER_CREDIT);
        account.fraction %= ANSWERS_PER_CREDIT;
        account.credit_count = account.credit_count.saturating_add(credit_count.into());
        Some(credit_count)
    }

    fn find_account(&mut self, now_us: u64, key: &K) -> Option<&mut Account> {
        if self.accounts.is_empty() {
            return None;
        }
        if now_us >= self.next_cleanup_us {
            self.next_cleanup_us = now_us + OVERLOAD_TIMEOUT_US;
            self.accounts.retain(|_, account| account.is_open(now_us));
        }
        self.accounts.get_mut(key).filter(|account| account.is_open(now_us))
    }
}
