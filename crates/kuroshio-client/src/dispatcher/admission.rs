//! Passes calls through the [`Backlog`](crate::backlog::Backlog), and refuses those that cannot leave it in time.

use kuroshio_proto::{Unknown, UnknownReason};

use super::call::{Call, CallState, set_timer};
use super::{Dispatcher, convert_to_ms};

/// A gateway may have twice the unanswered calls of another, plus this number, before calls that have waited avoid it.
const MAX_LOAD_EXCESS_COUNT: usize = 64;

impl Dispatcher {
    /// Sends or queues the new `call`, unless the queue of its flow cannot drain in time.
    pub(super) fn admit_call(
        &mut self,
        now_ms: u64,
        tag: u64,
        flow_index: usize,
        mut call: Call,
    ) -> Result<(), Unknown> {
        let max_wait_ms = self.get_wait_end_ms(&call, now_ms).saturating_sub(now_ms);
        if self.backlog.exceeds_wait(now_ms, flow_index, max_wait_ms) {
            let waiting_count = self.backlog.count_waiting_calls(flow_index);
            let cause = format!("its {waiting_count} waiting calls cannot be sent within {max_wait_ms} ms");
            return Err(describe_overload(&call, &cause));
        }
        call.permit = self.backlog.add_call(now_ms, flow_index, tag);
        if call.permit.is_some() {
            let preferred_index = self.find_preferred_gateway(now_ms, &call.flow_key.database);
            self.calls.insert(tag, call);
            self.assign_new_call(now_ms, tag, preferred_index);
        } else {
            call.state = CallState::Waiting(flow_index);
            let timer_ms = now_ms + call.attempt_timeout_ms;
            set_timer(&mut self.timers, tag, &mut call, timer_ms);
            self.calls.insert(tag, call);
            // Threads read the clock before they take the lock, so a flow that was stalled may not be so at `now_ms`.
            self.serve_backlog(now_ms);
        }
        Ok(())
    }

    /// Returns the time until which `call` may be sent, if its wait counts from `start_ms`.
    fn get_wait_end_ms(&self, call: &Call, start_ms: u64) -> u64 {
        call.get_send_deadline_ms().min(start_ms + convert_to_ms(self.config.overload_timeout))
    }

    fn find_preferred_gateway(&mut self, now_ms: u64, database: &str) -> Option<usize> {
        self.affinity.choose_gateway(now_ms, database).filter(|&index| !self.ranking.is_avoided(index))
    }

    /// Sends the waiting calls for which the windows have capacity. It must follow every change of the backlog's permits.
    pub(super) fn serve_backlog(&mut self, now_ms: u64) {
        while let Some((flow_index, tag)) = self.backlog.peek_call() {
            let call = &self.calls[&tag];
            // A stall is no overload, so it does not count toward `overload_timeout`.
            let start_ms = call.start_ms.max(self.backlog.get_drain_start_ms(flow_index));
            if now_ms > self.get_wait_end_ms(call, start_ms) || call.sender.is_closed() {
                self.fail_call(now_ms, tag);
                continue;
            }
            let call = self.calls.get_mut(&tag).expect("a call that ends leaves its queue");
            call.permit = Some(self.backlog.release_call(now_ms));
            let database = call.flow_key.database.clone();
            let preferred_index = self.find_preferred_gateway(now_ms, &database);
            let first_index = preferred_index.unwrap_or(self.next_gateway % self.gateways.len());
            self.assign_new_call(now_ms, tag, self.find_less_loaded_gateway(first_index).or(preferred_index));
        }
    }

    /// Returns a gateway with far fewer unanswered calls than gateway `index`. The slowest one would otherwise hold all permits.
    fn find_less_loaded_gateway(&self, index: usize) -> Option<usize> {
        let count_calls =
            |index: usize| self.gateways[index].unanswered_count + self.gateways[index].queue.len();
        (0..self.gateways.len())
            .filter(|&other| 2 * count_calls(other) + MAX_LOAD_EXCESS_COUNT < count_calls(index))
            .filter(|&other| self.gateways[other].is_ready() && !self.ranking.is_avoided(other))
            .min_by_key(|&other| count_calls(other))
    }

    /// Refuses the newest call of the longest queue in favor of a call of the flow `flow_index`. Returns whether there was one.
    pub(super) fn evict_call(&mut self, now_ms: u64, flow_index: usize) -> bool {
        let Some(tag) = self.backlog.find_evictable_call(flow_index) else { return false };
        let call = self.remove_call(now_ms, tag);
        let cause = format!("the client has reached its max_pending_call_count of {}", self.calls.len() + 1);
        let refusal = describe_overload(&call, &cause);
        call.send_failure(refusal);
        true
    }

    /// Removes the call `tag`, with its permit or its position in a queue.
    pub(super) fn remove_call(&mut self, now_ms: u64, tag: u64) -> Call {
        let mut call = self.calls.remove(&tag).expect("the caller has found the call");
        match (call.permit.take(), call.state) {
            (Some(permit), _) => self.backlog.return_permit(now_ms, permit),
            (None, CallState::Waiting(flow_index)) => self.backlog.remove_waiting_call(flow_index, tag),
            (None, _) => {}
        }
        call
    }

    /// Ends the call `tag`, whose time has run out.
    pub(super) fn fail_call(&mut self, now_ms: u64, tag: u64) {
        let mut call = self.remove_call(now_ms, tag);
        let cause = match (call.last_refusal.take(), call.state) {
            (Some(refusal), _) => *refusal,
            (None, CallState::Waiting(flow_index)) if !self.backlog.is_stalled(now_ms, flow_index) => {
                let wait_ms = now_ms.saturating_sub(call.start_ms);
                describe_overload(&call, &format!("the call has waited in the client for {wait_ms} ms"))
            }
            (None, _) => self.describe_timeout(call.attempt_count),
        };
        call.send_failure(cause);
    }
}

fn describe_overload(call: &Call, cause: &str) -> Unknown {
    assert_eq!(call.attempt_count, 0, "a call that has been sent may take effect");
    let message = format!("database `{}` is overloaded, and {cause}", call.flow_key.database);
    Unknown::new(UnknownReason::Overloaded, message)
}
