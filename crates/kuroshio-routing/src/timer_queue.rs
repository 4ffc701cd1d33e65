//! Coarse timers for very many requests. Most never fire usefully, so there is no cancellation: the owner
//! ignores a token whose request is gone.

use std::collections::BTreeMap;

/// Timers fire at most this much late.
pub(crate) const TICK_US: u64 = 10_000;

#[derive(Default)]
pub(crate) struct TimerQueue {
    tokens_by_tick: BTreeMap<u64, Vec<u64>>,
}

impl TimerQueue {
    pub fn schedule_token(&mut self, deadline_us: u64, token: u64) {
        self.tokens_by_tick.entry(deadline_us.div_ceil(TICK_US)).or_default().push(token);
    }

    pub fn get_next_deadline_us(&self) -> Option<u64> {
        self.tokens_by_tick.first_key_value().map(|(tick, _)| tick * TICK_US)
    }

    /// Removes and returns the tokens of the earliest tick, if it is due.
    pub fn pop_due_tokens(&mut self, now_us: u64) -> Option<Vec<u64>> {
        self.tokens_by_tick
            .first_entry()
            .filter(|entry| entry.key() * TICK_US <= now_us)
            .map(|entry| entry.remove())
    }
}
