//! Requests and results whose transfer can take longer than any timeout.
//!
//! Only the sender of a message knows whether it is still in transit. The sender of a request then restarts its timer with
//! each answer of the peer. The sender of a result ignores copies of the request, and announces the result periodically,
//! which suspends the timers of the requester. A message that nobody awaits any more is withdrawn from the send queue.

use kuroshio_proto::{MIN_TRACKED_BYTES, NodeId, Now, ReplyAddress, TransitTracker, UnknownReason};

use super::{Origin, Pending, RELAY_MARGIN_US, Router, RouterOutput, Target, encode_unknown};
use crate::DeterministicMap;
use crate::message::{Header, MessageId, OutgoingMessage};

/// The size above which a result may take a stream, and is announced by `ResultFollows`.
const LARGE_RESULT_BYTES: usize = 100 * 1024;
const ANNOUNCEMENT_INTERVAL_US: u64 = 250_000;
/// The time for which `ResultFollows` suspends the timers of its request, and that time if the sender is suspect.
const ANNOUNCEMENT_TIMEOUT_US: u64 = 3_000_000;
const SUSPECT_ANNOUNCEMENT_TIMEOUT_US: u64 = 2 * ANNOUNCEMENT_INTERVAL_US + RELAY_MARGIN_US;
/// The interval at which the peer of a request in transit must show that it receives messages.
pub(super) const TRANSIT_CHECK_INTERVAL_US: u64 = 50_000;
/// The time in transit from which a request may outlive its deadline.
const SLOW_TRANSFER_US: u64 = 1_000_000;
/// The most that a transfer adds to a deadline, because a continuous excess of datagrams can stop a stream.
const MAX_DEADLINE_EXTENSION_US: u64 = 300_000_000;

/// The latest transmission of a request of at least `MIN_TRACKED_BYTES`.
pub(super) struct OutgoingRequest {
    tracker: TransitTracker,
    peer: NodeId,
    sent_us: u64,
    resend_timeout_us: u64,
    /// No client waits for a step of a move, so its deadline also measures only the silence of the peer.
    is_move_step: bool,
    /// The time until which the result is awaited in spite of the deadline, because the transfer was slow.
    result_deadline_us: u64,
    /// The number of checks since the deadline at which it was in transit.
    overdue_check_count: u32,
}

/// The latest `ResultFollows` for a request.
#[derive(Clone, Copy)]
pub(super) struct Announcement {
    pub sender: NodeId,
    received_us: u64,
    first_received_us: u64,
}

struct OutgoingResult {
    tracker: TransitTracker,
    is_announced: bool,
}

/// The results of at least `MIN_TRACKED_BYTES` that were in transit at the last check.
#[derive(Default)]
pub(super) struct OutgoingResults {
    results: DeterministicMap<ReplyAddress, OutgoingResult>,
    pub next_check_us: Option<u64>,
}

impl OutgoingResults {
    pub fn is_in_transit(&self, address: ReplyAddress) -> bool {
        self.results.get(&address).is_some_and(|result| result.tracker.is_in_transit())
    }
}

impl<C> Pending<C> {
    /// Returns the transmission to `target`, if it is in transit.
    pub(super) fn get_outgoing_request(&self) -> Option<&OutgoingRequest> {
        self.outgoing.as_deref().filter(|outgoing| outgoing.tracker.is_in_transit())
    }

    /// Returns `message`, which carries this request to `peer`, in the form that the host must send.
    pub(super) fn track_request(
        &mut self,
        now_us: u64,
        peer: NodeId,
        mut message: OutgoingMessage,
    ) -> OutgoingMessage {
        if message.content.len() < MIN_TRACKED_BYTES {
            return message;
        }
        let outgoing = OutgoingRequest {
            tracker: TransitTracker::default(),
            peer,
            sent_us: now_us,
            resend_timeout_us: self.resend_at_us - now_us,
            is_move_step: self.request.is_move_step(),
            result_deadline_us: 0,
            overdue_check_count: 0,
        };
        message.content =
            self.outgoing.insert(Box::new(outgoing)).tracker.create_guard().attach_to(message.content);
        message
    }

    /// Forgets the latest transmission. Returns the output that withdraws it, if it is in transit.
    pub(super) fn withdraw_request(&mut self, token: u64) -> Option<RouterOutput<C>> {
        let outgoing = self.outgoing.take().filter(|outgoing| outgoing.tracker.is_in_transit())?;
        Some(RouterOutput::Withdraw(outgoing.peer, MessageId::Request(token)))
    }
}

impl<C> Router<C> {
    /// Sets the function that returns whether a caller has stopped waiting for its result.
    pub fn set_cancellation_check(&mut self, is_caller_cancelled: fn(&C) -> bool) {
        self.is_caller_cancelled = is_caller_cancelled;
    }

    /// Sends a `message` from [`take_reply_message`](crate::take_reply_message). The host must pass every one of at least
    /// `MIN_TRACKED_BYTES` to the router that received the request.
    pub fn send_replica_result(&mut self, now: Now, address: ReplyAddress, message: OutgoingMessage) {
        self.send_result(now.monotonic_us, address, message);
    }

    /// Sends the `Done` `message`, unless another result for `address` is in transit.
    pub(super) fn send_result(&mut self, now_us: u64, address: ReplyAddress, mut message: OutgoingMessage) {
        if message.content.len() >= MIN_TRACKED_BYTES {
            if self.outgoing_results.is_in_transit(address) {
                return;
            }
            let (tracker, is_announced) =
                (TransitTracker::default(), message.content.len() > LARGE_RESULT_BYTES);
            message.content = tracker.create_guard().attach_to(message.content);
            self.outgoing_results.results.insert(address, OutgoingResult { tracker, is_announced });
            self.outgoing_results.next_check_us.get_or_insert(now_us + ANNOUNCEMENT_INTERVAL_US);
            if is_announced {
                self.announce_result(address);
            }
        }
        self.outputs.push(RouterOutput::Send(address.node, message));
    }

    fn announce_result(&mut self, ReplyAddress { node, token }: ReplyAddress) {
        self.send_header(node, &Header::ResultFollows { token });
    }

    /// Forgets the results that the transport has released, and announces the others again.
    pub(super) fn check_outgoing_results(&mut self, now_us: u64) {
        let OutgoingResults { results, next_check_us } = &mut self.outgoing_results;
        if next_check_us.is_none_or(|check_us| now_us < check_us) {
            return;
        }
        results.retain(|_, result| result.tracker.is_in_transit());
        *next_check_us = (!results.is_empty()).then_some(now_us + ANNOUNCEMENT_INTERVAL_US);
        let announced_results = results.iter().filter(|(_, result)| result.is_announced);
        for address in Vec::from_iter(announced_results.map(|(&address, _)| address)) {
            self.announce_result(address);
        }
    }

    pub(super) fn handle_announcement(&mut self, now_us: u64, sender: NodeId, token: u64) {
        self.remove_cancelled_request(now_us, token);
        let Some(pending) = self.pending.get_mut(&token) else {
            return self.send_header(sender, &Header::CancelResult { token });
        };
        let first_received_us = pending.announcement.map_or(now_us, |earlier| earlier.first_received_us);
        pending.announcement = Some(Announcement { sender, received_us: now_us, first_received_us });
        if pending.target != Target::Queued {
            pending.resend_at_us = now_us;
        }
        if let Origin::Gateway(address) = pending.origin {
            self.announce_result(address);
        }
    }

    /// Ends the request `token` if its caller no longer waits. Returns whether it did.
    fn remove_cancelled_request(&mut self, now_us: u64, token: u64) -> bool {
        let origin = self.pending.get(&token).map(|pending| &pending.origin);
        let is_cancelled =
            matches!(origin, Some(Origin::Caller(caller)) if (self.is_caller_cancelled)(caller));
        if is_cancelled {
            let result = encode_unknown(UnknownReason::Timeout, "the caller stopped waiting".to_owned());
            self.finish_request(now_us, token, None, result);
        }
        is_cancelled
    }

    /// Returns whether the result of the pending request `token` is in transit. A timer then fires at the timeout of
    /// its announcement.
    pub(super) fn await_announced_result(&mut self, now_us: u64, token: u64) -> bool {
        let pending = self.pending.get_mut(&token).expect("the request is pending");
        let Some(Announcement { sender, received_us, first_received_us }) = pending.announcement else {
            return false;
        };
        // After the deadline no other node can be asked, so a shorter wait would gain nothing.
        // A result that is not announced again has left its sender, perhaps in datagrams that were lost.
        let may_be_lost = received_us < first_received_us + ANNOUNCEMENT_INTERVAL_US;
        let is_suspect = (may_be_lost || self.paths.has_failed(sender)) && now_us < pending.deadline_us;
        let timeout_us = if is_suspect { SUSPECT_ANNOUNCEMENT_TIMEOUT_US } else { ANNOUNCEMENT_TIMEOUT_US };
        let end_us = (received_us + timeout_us).min(pending.deadline_us + MAX_DEADLINE_EXTENSION_US);
        if end_us <= now_us {
            pending.announcement = None;
        } else if end_us < pending.check_at_us {
            pending.check_at_us = end_us;
            self.timers.schedule_token(end_us, token);
        }
        pending.announcement.is_some()
    }

    /// While the request `token` is in transit, restarts its timers at the latest answer of the peer, and asks for
    /// another. Returns whether the request is still pending.
    pub(super) fn check_outgoing_request(&mut self, now_us: u64, token: u64) -> bool {
        let Some(&OutgoingRequest { peer, sent_us, resend_timeout_us, is_move_step, .. }) =
            self.pending[&token].get_outgoing_request()
        else {
            return true;
        };
        if is_move_step && self.remove_cancelled_request(now_us, token) {
            return false;
        }
        let pending = self.pending.get_mut(&token).expect("found above");
        let answered_us = self.paths.get_peer(peer).answered_us.unwrap_or(0);
        pending.resend_at_us = pending.resend_at_us.max(answered_us + resend_timeout_us);
        let start_us = answered_us.min(sent_us + MAX_DEADLINE_EXTENSION_US);
        if is_move_step {
            pending.deadline_us =
                pending.deadline_us.max(start_us + u64::from(pending.request.timeout_ms) * 1000);
        } else if let Some(outgoing) =
            pending.outgoing.as_mut().filter(|_| start_us >= sent_us + SLOW_TRANSFER_US)
        {
            outgoing.result_deadline_us = start_us + ANNOUNCEMENT_TIMEOUT_US;
        }
        self.paths.probe_peer(now_us, peer, TRANSIT_CHECK_INTERVAL_US);
        true
    }

    /// Withdraws the request `token`, which has reached its deadline, if it is still queued. Returns whether its transfer
    /// has begun, and its result is awaited. Behind a backlog that is true of every request that the link carries, so
    /// none would succeed otherwise.
    pub(super) fn await_slow_request(&mut self, now_us: u64, token: u64) -> bool {
        let pending = self.pending.get_mut(&token).expect("the request is pending");
        let Some(outgoing) =
            pending.outgoing.as_mut().filter(|outgoing| now_us < outgoing.result_deadline_us)
        else {
            return false;
        };
        match (outgoing.tracker.is_in_transit(), outgoing.overdue_check_count) {
            (true, 0) => self.outputs.push(RouterOutput::Withdraw(outgoing.peer, MessageId::Request(token))),
            (false, 1) => return false,
            _ => {}
        }
        outgoing.overdue_check_count += u32::from(outgoing.tracker.is_in_transit());
        pending.check_at_us = now_us + TRANSIT_CHECK_INTERVAL_US;
        self.timers.schedule_token(pending.check_at_us, token);
        true
    }
}
