//! Gives the replies that refuse a request a lower priority than all other work of a node.
//!
//! A caller that ignores credits retries soon after its refusal, and each refusal costs a write to a socket. Thousands of them
//! would fill the event loops' run queue, behind which every step of an admitted request waits. So only a few refusals are sent
//! per pass over the run queue. An idle node makes its passes in microseconds, and a saturated one slows the retries down.

use std::collections::VecDeque;

/// The refusals that are sent in one pass.
const PASS_REFUSAL_COUNT: usize = 8;

/// The refusals that wait to be sent, oldest first.
pub struct RefusalQueue<T> {
    refusals: VecDeque<T>,
}

impl<T> Default for RefusalQueue<T> {
    fn default() -> Self {
        Self { refusals: VecDeque::new() }
    }
}

impl<T> RefusalQueue<T> {
    /// Returns whether no refusal waits. Until then, the host calls [`Self::take_refusals`] once per pass over its run queue.
    pub fn is_empty(&self) -> bool {
        self.refusals.is_empty()
    }

    /// Appends `refusal`, and returns whether the queue was empty.
    pub fn push_refusal(&mut self, refusal: T) -> bool {
        self.refusals.push_back(refusal);
        self.refusals.len() == 1
    }

    /// Removes the refusals that the current pass sends. Those that satisfy `is_abandoned` are dropped and do not count.
    pub fn take_refusals(&mut self, is_abandoned: impl Fn(&T) -> bool) -> Vec<T> {
        let refusals = std::iter::from_fn(|| self.refusals.pop_front());
        refusals.filter(|refusal| !is_abandoned(refusal)).take(PASS_REFUSAL_COUNT).collect()
    }
}
