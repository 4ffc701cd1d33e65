//! Copies the small calls of a late gateway to the others, long before `silence_timeout` moves all of them.

use super::Dispatcher;
use super::call::{Call, CallState};
use crate::ranking::HedgeScope;

/// A late gateway's stream has been silent for one part in this many of its silence limit.
const SILENCE_LIMIT_DIVISOR: u64 = 8;
/// A larger request may be what delays the probe.
const MAX_REQUEST_BYTES: usize = 4 << 10;

impl Dispatcher {
    /// Handles a probe that gateway `index` has not answered, although another gateway has. A saturated gateway keeps sending
    /// replies, so its calls are not hedged. Neither are polls, or the calls of a flow with a backlog.
    pub(crate) fn handle_late_probe(&mut self, now_ms: u64, index: usize, scope: HedgeScope) {
        let gateway = &mut self.gateways[index];
        let silence_start_ms = gateway.silence_start_ms;
        if scope == HedgeScope::AllCalls && gateway.is_overdue(now_ms, silence_start_ms) {
            gateway.is_uploading = false;
        }
        if now_ms < silence_start_ms + gateway.silence_limit_ms / SILENCE_LIMIT_DIVISOR
            || !self.ranking.avoid_late_gateway(index)
        {
            return;
        }
        let is_hedged = |call: &Call| {
            call.state == CallState::Sent(index)
                && (scope == HedgeScope::AllCalls || call.start_ms >= silence_start_ms)
                && call.request.len() < MAX_REQUEST_BYTES
                && (call.permit.as_ref())
                    .is_some_and(|permit| self.backlog.count_waiting_calls(permit.get_flow_index()) == 0)
        };
        let mut tags =
            Vec::from_iter(self.calls.iter().filter(|(_, call)| is_hedged(call)).map(|(&tag, _)| tag));
        tags.sort_unstable();
        for tag in tags {
            // Nearly every hedged call is answered, so a token that it returned would bound nothing.
            if self.retry_budget.take_token(now_ms, &self.calls[&tag].flow_key.database) {
                self.metrics.failover_count += 1;
                self.assign_new_call(now_ms, tag, None);
            }
        }
    }
}
