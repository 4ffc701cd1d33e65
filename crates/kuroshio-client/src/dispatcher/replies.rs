//! Completes calls with their replies, and schedules the retries of refused ones.

use kuroshio_grpc::v1::{ReplyBatch, StreamReply, stream_reply};
use kuroshio_proto::{RequestClass, RequestError, Unknown, UnknownReason};

use super::call::{Call, CallState, start_backoff};
use super::{CallSender, Dispatcher, convert_to_ms};

impl Dispatcher {
    /// Returns the calls that `batch` completes. The caller delivers them after releasing its lock.
    pub(crate) fn handle_replies(
        &mut self,
        now_ms: u64,
        index: usize,
        batch: ReplyBatch,
    ) -> Vec<(CallSender, StreamReply)> {
        let ReplyBatch { replies, gateway_id, upload_ms, is_unready } = batch;
        if let Some(gateway_id) = gateway_id {
            self.affinity.record_gateway(index, gateway_id);
        }
        let gateway = &mut self.gateways[index];
        gateway.is_silent = false;
        self.ranking.record_batch(index);
        (gateway.is_unready, gateway.is_uploading) = (is_unready, upload_ms > 0);
        let batch_bytes = std::mem::take(&mut gateway.input_bytes);
        gateway.transfer_ms += u64::from(upload_ms);
        gateway.silence_start_ms = now_ms;
        gateway.batch_wait_start_ms = now_ms;
        gateway.unanswered_count = gateway.unanswered_count.saturating_sub(replies.len());
        let mut completions = Vec::with_capacity(replies.len());
        for reply in replies {
            let refusal =
                get_refusal(&reply).or_else(|| self.calls.get_mut(&reply.tag)?.adopt_incarnation(&reply));
            if let Some(refusal) = refusal {
                self.handle_refusal(now_ms, index, reply.tag, refusal);
            } else if let Some(mut call) = self.calls.remove(&reply.tag) {
                if let Some(permit) = call.permit.take() {
                    // A gateway returns a final error without asking the database.
                    if !matches!(reply.result, Some(stream_reply::Result::Error(_))) {
                        self.backlog.record_answer(now_ms, &permit);
                    }
                    self.backlog.return_permit(now_ms, permit);
                }
                let reply = call.convert_invalid_retry(reply);
                self.record_bulk_answer(now_ms, index, &call, batch_bytes);
                self.affinity.record_reply(&call.flow_key.database, &reply);
                self.stalled_databases.record_answer(&call.flow_key.database);
                self.retry_budget.record_answer(&call.flow_key.database, call.has_taken_token);
                if call.flow_key.class == RequestClass::Feed {
                    self.feed_affinity.record_answer(&call.flow_key.database, index);
                }
                completions.push((call.sender, reply));
            }
        }
        self.serve_backlog(now_ms);
        completions
    }

    /// Measures the speed of gateway `index`, which has answered `call` in a batch of `batch_bytes`.
    fn record_bulk_answer(&mut self, now_ms: u64, index: usize, call: &Call, batch_bytes: usize) {
        let Some(bulk) = &call.bulk_state else { return };
        if let Some((_, sent_ms)) = bulk.open_attempts.iter().find(|(open_index, _)| *open_index == index) {
            let (size_bytes, timeout_ms) =
                (call.request.len() + batch_bytes, convert_to_ms(self.config.attempt_timeout));
            self.gateways[index].copy_allowance.record_answer(
                now_ms,
                size_bytes,
                now_ms.saturating_sub(*sent_ms),
                timeout_ms,
            );
        }
    }

    fn handle_refusal(&mut self, now_ms: u64, index: usize, tag: u64, refusal: Unknown) {
        self.request_check_after(index, &refusal);
        let Some(call) = self.calls.get_mut(&tag) else { return };
        self.metrics.refusal_count += 1;
        call.close_attempt(index);
        if call.flow_key.class == RequestClass::Feed {
            self.feed_affinity.record_failure(now_ms, &call.flow_key.database, index);
        }
        call.ineffective_attempt_count += u32::from(refusal.reason.excludes_effect());
        // Any other cause, such as a quota, may concern only this call, which must not block its flow.
        if let Some(permit) = call.permit.take_if(|_| refusal.reason != UnknownReason::Overloaded) {
            self.backlog.return_permit(now_ms, permit);
        } else if let Some(permit) = &mut call.permit {
            self.backlog.record_overload(now_ms, permit);
        }
        call.last_refusal = Some(Box::new(refusal));
        // In any other state, a later attempt is already under way.
        if call.state == CallState::Sent(index) {
            call.state = CallState::Refused(index);
            start_backoff(&mut self.timers, now_ms, tag, call);
        }
    }
}

/// Returns the error in `reply` if it calls for a retry. `NotSeen` does not: it is the answer to a lookup.
fn get_refusal(reply: &StreamReply) -> Option<Unknown> {
    let Some(stream_reply::Result::Error(error)) = &reply.result else { return None };
    match error.clone().into() {
        RequestError::Unknown(cause)
            if cause.reason.is_retryable() && cause.reason != UnknownReason::NotSeen =>
        {
            Some(cause)
        }
        _ => None,
    }
}
