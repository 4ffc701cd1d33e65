//! Copies the requests of a late relay to another one. The first answer completes a request.
//!
//! The original attempt may still succeed, so the failure of one attempt does not end a request while the other is awaited.

use kuroshio_proto::{MIN_TRACKED_BYTES, NodeId, OperationResult, RequestError, UnknownReason, codec};

use super::{Pending, Router, Target};
use crate::attempts::Hop;
use crate::is_ok_result;

impl<C> Pending<C> {
    /// Returns whether a copy would neither repeat a large transfer nor shorten a backoff.
    fn is_hedgeable(&self) -> bool {
        self.request.operation.len() < MIN_TRACKED_BYTES && self.announcement.is_none() && !self.is_refused
    }
}

/// Returns whether another attempt could have a better result. `NotSeen` is the answer to a lookup.
fn is_failure(result: &[u8]) -> bool {
    !is_ok_result(result)
        && matches!(codec::decode(result), Ok(OperationResult::Err(RequestError::Unknown(cause)))
            if cause.reason != UnknownReason::NotSeen)
}

impl<C> Router<C> {
    /// Hedges the requests that wait for a late relay, in arrival order and long polls last, as far as the budget lasts.
    pub(super) fn hedge_requests(&mut self, now_us: u64) {
        let mut tokens = self.find_tokens(|pending| {
            matches!(pending.target, Target::Sent(Hop::Relay(peer)) if self.paths.is_late(peer))
                && pending.is_hedgeable()
                && !self.is_window_reduced(now_us, pending)
        });
        tokens.sort_by_key(|token| self.pending[token].request.wait_ms > 0);
        for token in tokens {
            let request_bytes = self.pending[&token].request.operation.len();
            if let target @ Target::Sent(hop) = self.choose_target(now_us, token)
                && self.paths.get_peer(hop.get_node()).accepts_hedge(now_us)
                && self.has_credit(token, hop)
            {
                if !self.retry_budget.try_acquire_retry(now_us, request_bytes) {
                    return;
                }
                self.metrics.hedged_count += 1;
                self.pending.get_mut(&token).expect("found above").attempts.mark_latest_hedged();
                self.transmit_request(now_us, token, target);
            }
        }
    }

    /// Returns whether `result` from `sender` is a failure, and the request `token` keeps waiting for another relay.
    pub(super) fn await_other_attempt(
        &mut self,
        now_us: u64,
        token: u64,
        sender: NodeId,
        result: &[u8],
    ) -> bool {
        if !is_failure(result) {
            return false;
        }
        let pending = self.pending.get_mut(&token).expect("only a pending request has a result");
        pending.attempts.finish_hedged_attempt(sender);
        let Target::Sent(Hop::Relay(relay)) = pending.target else { return pending.target == Target::Queued };
        if relay != sender {
            return true;
        }
        let Some(hop) = pending.attempts.resume_hedged_attempt(|node| !self.paths.has_failed(node)) else {
            return false;
        };
        pending.target = Target::Sent(hop);
        pending.resend_at_us = now_us + self.paths.get_answer_timeout_us(hop.get_node());
        self.schedule_check(now_us, token);
        true
    }
}
