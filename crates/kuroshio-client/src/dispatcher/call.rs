//! One unfinished call, and its timer.
//!
//! Timers are entries in per-millisecond buckets, and are never removed: an entry counts only if its call still exists and
//! still names that bucket.

use std::collections::BTreeMap;

use bytes::Bytes;
use kuroshio_grpc::v1::{StreamReply, StreamRequest, stream_reply, stream_request};
use kuroshio_proto::{DELETION_MARGIN, RequestError, RequestId, Unknown, UnknownReason};
use prost::Message;

use super::{CallSender, convert_to_ms};
use crate::backlog::{FlowKey, Permit};
use crate::database::read_unix_time_ms;
use crate::feed_affinity::PollGuard;
use crate::retry::{UNSETTLED_ATTEMPT_CAUSE, draw_backoff};

/// A call that is sent with less time left would probably expire in flight, and waste the capacity that it uses.
const MIN_REMAINING_MS: u64 = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CallState {
    /// The tag is in the backlog's queue of the flow with this index.
    Waiting(usize),
    /// No gateway is connected.
    Unassigned,
    /// The tag is in the queue of this gateway.
    Queued(usize),
    /// The latest attempt went to this gateway.
    Sent(usize),
    /// This gateway refused the latest attempt.
    Refused(usize),
}

pub(super) struct Call {
    pub flow_key: FlowKey,
    pub request: Bytes,
    pub sender: CallSender,
    pub state: CallState,
    /// The client's attempt timeout plus the time for which the request asks to be held.
    pub attempt_timeout_ms: u64,
    pub start_ms: u64,
    pub deadline_ms: u64,
    /// The end of the current backoff or attempt timeout.
    pub timeout_ms: u64,
    /// The bucket of the call's one valid timer: the earliest of `timeout_ms`, `deadline_ms` and the expiry of `permit`.
    pub timer_ms: u64,
    pub attempt_count: u32,
    /// The attempts whose refusal excludes an effect.
    pub ineffective_attempt_count: u32,
    pub backoff_count: u32,
    /// Whether an attempt took a token of the retry budget.
    pub has_taken_token: bool,
    pub last_refusal: Option<Box<Unknown>>,
    pub bulk_state: Option<Box<BulkState>>,
    /// `None` for a waiting call, for a poll, and after an error other than `Overloaded`.
    pub permit: Option<Permit>,
    pub _poll_guard: Option<PollGuard>,
}

#[derive(Default)]
pub(super) struct BulkState {
    /// The gateways that owe a reply to an attempt, with the time at which it was sent.
    pub open_attempts: Vec<(usize, u64)>,
    /// The part of [`Gateway::transfer_ms`] that precedes the latest attempt, or its latest timer.
    pub counted_transfer_ms: u64,
    /// The same for [`Gateway::total_input_bytes`].
    pub counted_input_bytes: u64,
    pub attempt_start_ms: u64,
}

impl Call {
    /// Returns the time after which a waiting call is not sent any more.
    pub fn get_send_deadline_ms(&self) -> u64 {
        self.deadline_ms - MIN_REMAINING_MS.min((self.deadline_ms - self.start_ms) / 2)
    }

    pub fn has_open_bulk_attempt(&self, index: usize) -> bool {
        self.bulk_state
            .as_ref()
            .is_some_and(|bulk| bulk.open_attempts.iter().any(|&(open_index, _)| open_index == index))
    }

    pub fn close_attempt(&mut self, index: usize) {
        if let Some(bulk) = &mut self.bulk_state {
            bulk.open_attempts.retain(|&(open_index, _)| open_index != index);
        }
    }

    /// Binds a commit under a new UUIDv7 to the incarnation that `reply` requires, and then returns the refusal. The id is
    /// less than [`DELETION_MARGIN`] old, so it does not precede the deletion: this machine's clock is slow.
    pub fn adopt_incarnation(&mut self, reply: &StreamReply) -> Option<Unknown> {
        let Some(stream_reply::Result::Error(error)) = &reply.result else { return None };
        let refusal = RequestError::from(error.clone()).into_unknown();
        let incarnation =
            refusal.incarnation.filter(|_| refusal.reason == UnknownReason::IncarnationRequired)?;
        let mut request = StreamRequest::decode(self.request.clone()).ok()?;
        let Some(stream_request::Operation::Commit(commit)) = &mut request.operation else { return None };
        let id_time_ms = commit.request_id.parse::<RequestId>().ok()?.get_time_ms()?;
        if read_unix_time_ms().saturating_sub(id_time_ms) >= convert_to_ms(DELETION_MARGIN) {
            return None;
        }
        commit.incarnation.get_or_insert(incarnation);
        self.request = request.encode_to_vec().into();
        Some(refusal)
    }

    /// Replaces the final error `invalid` in `reply` if another attempt may take effect. That attempt may have reached a
    /// gateway of a later version, which accepts more than the one that has replied.
    pub fn convert_invalid_retry(&self, mut reply: StreamReply) -> StreamReply {
        if let Some(stream_reply::Result::Error(error)) = &mut reply.result
            && self.flow_key.class.can_have_effect()
            && self.ineffective_attempt_count + 1 < self.attempt_count
        {
            *error = RequestError::from(RequestError::from(error.clone()).into_unknown()).into();
        }
        reply
    }

    /// Ends the call with `cause`, which excludes an effect only if the refusals of all attempts did.
    pub fn send_failure(self, mut cause: Unknown) {
        if self.flow_key.class.can_have_effect() && self.ineffective_attempt_count < self.attempt_count {
            cause = cause.mark_possible_effect(UNSETTLED_ATTEMPT_CAUSE);
        }
        let _ = self.sender.send(Err(cause));
    }
}

pub(super) fn set_timer(timers: &mut BTreeMap<u64, Vec<u64>>, tag: u64, call: &mut Call, time_ms: u64) {
    call.timeout_ms = time_ms;
    call.timer_ms =
        time_ms.min(call.deadline_ms).min(call.permit.as_ref().map_or(u64::MAX, Permit::get_expiry_ms));
    timers.entry(call.timer_ms).or_default().push(tag);
}

pub(super) fn start_backoff(timers: &mut BTreeMap<u64, Vec<u64>>, now_ms: u64, tag: u64, call: &mut Call) {
    let backoff = draw_backoff(call.backoff_count);
    call.backoff_count += 1;
    set_timer(timers, tag, call, now_ms + convert_to_ms(backoff));
}
