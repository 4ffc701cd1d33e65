//! Attempt timeouts, backoffs and deadlines.

use std::time::Duration;

use kuroshio_proto::{RequestClass, Unknown, UnknownReason};

use super::call::{Call, CallState, set_timer, start_backoff};
use super::gateways::Gateway;
use super::{Dispatcher, convert_to_ms};
use crate::copy_allowance::CopyAllowance;

/// The interval of the test for silent gateways, and the shortest backoff.
const MAX_TIMER_DELAY_MS: u64 = 10;
/// A stream is busy if transfers take more than 1/4 of the attempt timeout.
const BUSY_LINK_DIVISOR: u64 = 4;

impl Dispatcher {
    /// Runs the timers that are due, and returns the delay until the next call, or `None` if the client is idle.
    /// The delay is short enough for every timer that can be set in the meantime.
    pub(crate) fn handle_timers(&mut self, now_ms: u64) -> Option<Duration> {
        self.detect_silent_gateways(now_ms);
        while let Some(bucket) = self.timers.first_entry().filter(|bucket| *bucket.key() <= now_ms) {
            let (timer_ms, tags) = bucket.remove_entry();
            for tag in tags {
                self.handle_call_timer(now_ms, tag, timer_ms);
            }
        }
        self.serve_backlog(now_ms);
        if self.calls.is_empty() {
            self.timers.clear();
        }
        let next_timer_ms = *self.timers.first_key_value()?.0;
        let max_delay_ms = convert_to_ms(self.config.attempt_timeout).clamp(1, MAX_TIMER_DELAY_MS);
        Some(Duration::from_millis((next_timer_ms - now_ms).min(max_delay_ms)))
    }

    fn handle_call_timer(&mut self, now_ms: u64, tag: u64, timer_ms: u64) {
        let Some(call) = self.calls.get_mut(&tag).filter(|call| call.timer_ms == timer_ms) else { return };
        if now_ms >= call.deadline_ms || call.sender.is_closed() {
            return self.fail_call(now_ms, tag);
        }
        if let Some(permit) = &mut call.permit {
            self.backlog.expire_permit(now_ms, permit);
        }
        if now_ms < call.timeout_ms {
            let timeout_ms = call.timeout_ms;
            return set_timer(&mut self.timers, tag, call, timeout_ms);
        }
        if now_ms >= call.start_ms + call.attempt_timeout_ms && call.flow_key.class != RequestClass::Feed {
            self.stalled_databases.record_overdue_call(&call.flow_key.database, tag);
        }
        let next_timer_ms = now_ms + call.attempt_timeout_ms;
        let (CallState::Queued(index) | CallState::Sent(index) | CallState::Refused(index)) = call.state
        else {
            return set_timer(&mut self.timers, tag, call, next_timer_ms);
        };
        if call.state == CallState::Sent(index) {
            let mut is_transfer_overdue = false;
            if let Some(bulk) = &mut call.bulk_state {
                let Gateway { transfer_ms, total_input_bytes, .. } = self.gateways[index];
                let input_bytes =
                    total_input_bytes - std::mem::replace(&mut bulk.counted_input_bytes, total_input_bytes);
                let recent_transfer_ms =
                    transfer_ms - std::mem::replace(&mut bulk.counted_transfer_ms, transfer_ms);
                let timeout_ms = convert_to_ms(self.config.attempt_timeout);
                // Only this gateway may be slow, although no call has shown that.
                let max_timer_ms = bulk.attempt_start_ms + (call.deadline_ms - call.start_ms) / 3 * 2;
                let extended_timer_ms = max_timer_ms.min(now_ms + timeout_ms);
                is_transfer_overdue = recent_transfer_ms > timeout_ms / BUSY_LINK_DIVISOR;
                if is_transfer_overdue && extended_timer_ms > now_ms {
                    set_timer(&mut self.timers, tag, call, extended_timer_ms);
                    self.gateways[index].copy_allowance = CopyAllowance::default();
                    return self.copy_to_faster_gateway(now_ms, tag, input_bytes);
                }
            }
            self.check_signals[index].notify_one();
            // A ready gateway still holds the request, and a copy would only lengthen the queue that delays it.
            let gateway = &self.gateways[index];
            if !is_transfer_overdue && gateway.is_ready() && !gateway.is_unready {
                return set_timer(&mut self.timers, tag, call, next_timer_ms);
            }
            if call.flow_key.class == RequestClass::Feed {
                self.feed_affinity.record_failure(now_ms, &call.flow_key.database, index);
            }
        }
        let is_retry_useful = self.is_retry_useful(&self.calls[&tag]);
        let call = self.calls.get_mut(&tag).expect("found above");
        if !is_retry_useful {
            return set_timer(&mut self.timers, tag, call, next_timer_ms);
        }
        if call.state != CallState::Queued(index) {
            if !self.retry_budget.take_token(now_ms, &call.flow_key.database) {
                return start_backoff(&mut self.timers, now_ms, tag, call);
            }
            call.has_taken_token = true;
        }
        self.assign_call(now_ms, tag, index + 1);
    }

    /// Copies the call `tag`, whose gateway has delivered `input_bytes` since its previous timeout, if an allowance covers it.
    fn copy_to_faster_gateway(&mut self, now_ms: u64, tag: u64, input_bytes: u64) {
        let call = &self.calls[&tag];
        let index = self.gateways.iter_mut().enumerate().position(|(index, gateway)| {
            gateway.is_responsive()
                && !call.has_open_bulk_attempt(index)
                && gateway.copy_allowance.take_copy(now_ms, call.request.len(), input_bytes)
        });
        if let Some(index) = index {
            self.assign_call(now_ms, tag, index);
        }
    }

    /// Returns whether `call`, whose timer has expired, should be assigned to the next gateway.
    fn is_retry_useful(&self, call: &Call) -> bool {
        let find_next_gateway =
            |index| self.find_responsive_gateway(index + 1, |other| !call.has_open_bulk_attempt(other));
        match call.state {
            CallState::Queued(index) => find_next_gateway(index)
                .is_some_and(|other| self.gateways[other].queue.len() < self.gateways[index].queue.len()),
            CallState::Sent(index) => find_next_gateway(index).is_some_and(|other| other != index),
            _ => true,
        }
    }

    pub(super) fn describe_timeout(&self, attempt_count: u32) -> Unknown {
        let total_timeout = self.config.total_timeout;
        let mut message =
            format!("no reply to {attempt_count} attempts within the total_timeout of {total_timeout:?}");
        if let Some(failures) = self.get_total_failure() {
            message += &format!("; no gateway is connected: {}", failures[0]);
        }
        Unknown::new(UnknownReason::Timeout, message)
    }
}
