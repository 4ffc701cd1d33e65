//! Handles the replies to pending requests, and returns results to their origin.

use bytes::Bytes;
use kuroshio_proto::limits::UNRESERVED_RESULT_BYTES;
use kuroshio_proto::{
    Forwarding, Grant, MIN_TRACKED_BYTES, NodeId, Now, OperationResult, RequestClass, RequestError, ShardId,
    ShardReply, ShardRequest, Shortage, Trace, Unknown, codec,
};

use super::{MAX_HOP_COUNT, Origin, Pending, Router, RouterOutput, Target};
use crate::attempts::Hop;
use crate::message::{Header, OutgoingMessage, RelayReport};
use crate::path_table::{Detour, RelayScope};
use crate::{decode_result, is_ok_result};

/// The time after which a request is repeated if its receiver had no memory for it.
const REFUSAL_BACKOFF_US: u64 = 100_000;

fn decode_shortage(result: &[u8]) -> Option<Shortage> {
    match (!is_ok_result(result)).then(|| decode_result(result))? {
        Err(RequestError::Unknown(cause)) => cause.shortage,
        _ => None,
    }
}

/// Returns the error in `result` if it excludes an effect.
fn decode_refusal(result: &[u8]) -> Option<Unknown> {
    match (!is_ok_result(result)).then(|| decode_result(result))? {
        Err(RequestError::Unknown(refusal)) if refusal.reason.excludes_effect() => Some(refusal),
        _ => None,
    }
}

impl<C> Pending<C> {
    /// Returns whether the request is a write of which a transmission may take effect.
    pub(super) fn may_have_outcome(&self) -> bool {
        self.attempts.may_take_effect() && self.request.class.can_have_effect()
    }

    /// Returns `result` without a promise that an unsettled transmission could break.
    pub(super) fn qualify_refusal(&self, result: Bytes) -> Bytes {
        if self.may_have_outcome()
            && let Some(refusal) = decode_refusal(&result)
        {
            let error =
                refusal.mark_possible_effect("one transmission may take effect, and another was refused");
            return codec::encode::<OperationResult>(&Err(error.into()));
        }
        result
    }
}

impl<C> Router<C> {
    /// Sets the grant that the next replies of this node's replica of `shard` carry.
    pub fn set_local_grant(&mut self, shard: ShardId, grant: Grant) {
        self.shards.entry(shard).or_default().grant = Some(grant);
    }

    /// Handles the `reply` of this node's replica to this router's request with `token`.
    pub fn handle_local_reply(&mut self, now: Now, token: u64, reply: ShardReply) {
        let (now_us, node) = (now.monotonic_us, self.node);
        match reply {
            ShardReply::Done(result) => self.handle_result(now_us, node, token, None, result),
            ShardReply::DoneInPlace { result, reservation } => {
                // A relayed result is reserved again in the same budget, and must not count twice.
                drop(reservation);
                self.handle_result(now_us, node, token, None, result)
            }
            ShardReply::NotLeader(leader) => self.handle_not_leader(now_us, node, token, leader),
            ShardReply::Moved(forwarding) => self.handle_moved(now_us, node, token, forwarding),
        }
    }

    pub(super) fn handle_result(
        &mut self,
        now_us: u64,
        sender: NodeId,
        token: u64,
        report: Option<RelayReport>,
        mut result: Bytes,
    ) {
        let trace = Trace::detach_from(&mut result);
        if sender != self.node {
            self.handle_acknowledgment(now_us, sender, token);
        }
        if let Some(report) = report {
            self.measure_path(now_us, sender, token, report, &result);
            self.record_hold_time(now_us, sender, token, report.hold_us);
        }
        let shortage = decode_shortage(&result);
        let is_repeated = shortage == Some(Shortage::Queue) && self.is_repeatable(now_us, sender, token);
        // A repeated request keeps its credits, so a full receiver gets at most one window per backoff.
        if !is_repeated {
            self.return_credits(now_us, sender, token, is_ok_result(&result));
        }
        let Some(&Pending { ref request, target, .. }) = self.pending.get(&token) else {
            return self.retry_budget.record_surplus_result();
        };
        let state = self.shards.entry(request.route.shard).or_default();
        match target {
            Target::Sent(Hop::Relay(_)) if state.local_view.is_none() => {
                state.leader = report.and_then(|report| report.leader).or(state.leader)
            }
            _ if state.leader == Some(sender) => state.last_reply_us = now_us,
            _ => {}
        }
        if is_ok_result(&result) {
            self.memory.silences.record_answer(request);
            if !request.allows_follower {
                state.paths.record_result(now_us, sender);
            }
        } else if shortage.is_none() {
            // A shortage is no answer, because a stall causes one.
            self.memory.silences.record_error(token, request);
        }
        let known_leader = state.leader;
        if request.allows_read_server && is_ok_result(&result) {
            self.record_read_result(now_us, sender, token, &result);
        }
        if let Some(report) = report.filter(|_| is_ok_result(&result)) {
            self.record_recovered_request(now_us, token, sender, report.hold_us);
        }
        let pending = self.pending.get_mut(&token).expect("found above");
        pending.trace_result(trace);
        if decode_refusal(&result).is_some() {
            pending.attempts.settle_transmission(sender);
        }
        if is_repeated {
            (pending.is_refused, pending.resend_at_us) = (true, now_us + REFUSAL_BACKOFF_US);
            self.schedule_check(now_us, token);
        } else if !self.await_other_attempt(now_us, token, sender, &result) {
            self.finish_request(now_us, token, known_leader, result);
        }
    }

    /// Returns whether the request `token`, for which the queues of `sender` had no memory, waits here instead.
    fn is_repeatable(&self, now_us: u64, sender: NodeId, token: u64) -> bool {
        self.pending.get(&token).is_some_and(|pending| {
            !matches!(pending.request.class, RequestClass::Feed | RequestClass::Control)
                && matches!(pending.target, Target::Sent(hop) if hop.get_node() == sender)
                && now_us + 2 * REFUSAL_BACKOFF_US + self.paths.get_rtt_us(sender) < pending.deadline_us
        })
    }

    /// Tells the path table what the `result` of the request `token` shows about the path through `sender`.
    fn measure_path(
        &mut self,
        now_us: u64,
        sender: NodeId,
        token: u64,
        RelayReport { leader, hold_us, has_read_servers, is_read_replica }: RelayReport,
        result: &[u8],
    ) {
        let Some(Pending { request, attempts, .. }) = self.pending.get(&token) else { return };
        if let Some(start_us) = attempts.get_sole_start_us(Hop::Relay(sender))
            && request.operation.len().max(result.len()) < MIN_TRACKED_BYTES
            && !self.paths.get_peer(sender).has_bottleneck()
            && let Some(latency_us) = now_us.checked_sub(start_us.saturating_add(hold_us))
        {
            self.paths.record_latency(now_us, sender, latency_us);
        }
        let shard = request.route.shard;
        if has_read_servers && self.shards.get(&shard).is_some_and(|state| !state.is_direct(self.node, shard))
        {
            self.paths.spread_remote_reads(now_us, request.route, sender, is_read_replica);
        }
        if let Some(leader) = leader.filter(|&leader| leader != sender)
            && (![shard.get_region(), leader.get_region()].contains(&sender.get_region())
                || shard.get_region() == self.node.get_region())
            && is_ok_result(result)
        {
            self.metrics.detoured_count += 1;
            self.paths
                .record_detour_result(now_us, Detour { destination: leader.get_region(), relay: sender });
        }
    }

    pub(super) fn handle_not_leader(
        &mut self,
        now_us: u64,
        sender: NodeId,
        token: u64,
        leader: Option<NodeId>,
    ) {
        let is_missing = leader == Some(sender);
        let is_target = |hop| hop == Hop::Replica(sender) || (is_missing && hop == Hop::Relay(sender));
        let is_awaited = self
            .pending
            .get(&token)
            .is_some_and(|pending| matches!(pending.target, Target::Sent(hop) if is_target(hop)));
        // The repetition of a lost request reuses its credits.
        if !(is_awaited && is_missing) {
            self.return_credits(now_us, sender, token, false);
        }
        let Some(pending) = self.pending.get_mut(&token).filter(|_| is_awaited) else { return };
        self.outputs.extend(pending.withdraw_request(token));
        let shard = pending.request.route.shard;
        let state = self.shards.entry(shard).or_default();
        if state.leader == Some(sender) && !is_missing {
            state.leader = None;
            // The hint of a replica in another region saves a slow query. In the region, a query is quick and
            // its term prevents a loop between two stale hints.
            if sender.get_region() != self.node.get_region() && leader.is_some() {
                state.leader = leader;
                return self.redirect_requests(now_us, shard);
            }
        }
        let target = self.choose_leader_target(now_us, token);
        self.transmit_request(now_us, token, target);
    }

    pub(super) fn handle_moved(&mut self, now_us: u64, sender: NodeId, token: u64, forwarding: Forwarding) {
        self.return_credits(now_us, sender, token, true);
        if self.pending.get(&token).is_none_or(|pending| pending.target != Target::from_replica(sender)) {
            return;
        }
        self.release_read_server(now_us, token, false);
        let pending = self.pending.get_mut(&token).expect("found above");
        self.memory.silences.record_answer(&pending.request);
        pending.request.follow_forwarding(forwarding);
        self.outputs.extend(pending.withdraw_request(token));
        pending.attempts.reset_send_counts();
        if pending.scope == RelayScope::None {
            pending.scope = RelayScope::Members;
        }
        pending.attempts.settle_transmission(sender);
        pending.hop_count = pending.hop_count.saturating_add(1).min(MAX_HOP_COUNT);
        if pending.hop_count < MAX_HOP_COUNT {
            self.send_request(now_us, token)
        } else {
            self.expire_request(now_us, token)
        }
    }

    pub(super) fn deliver_result(
        &mut self,
        now_us: u64,
        origin: Origin<C>,
        request: &ShardRequest,
        report: RelayReport,
        result: Bytes,
    ) {
        match origin {
            Origin::Caller(caller) => self.outputs.push(RouterOutput::Result(caller, result)),
            Origin::Gateway(address) => {
                self.relayed_addresses.remove(&address);
                let grant = self.shards.get(&request.route.shard).and_then(|state| state.grant);
                let header = Header::from_result(address.token, Some(report), grant);
                let message = self.build_relayed_result(address.node, request, &header, result);
                self.send_result(now_us, address, message);
            }
        }
    }

    /// Returns the message with `result`, or with a refusal if that exceeds the share of `gateway`. The replica's
    /// reservation ended on arrival here, so it does not bound the results that wait for a slow link.
    /// The gateway holds and repeats a write whose result was discarded, which returns the recorded outcome.
    fn build_relayed_result(
        &self,
        gateway: NodeId,
        request: &ShardRequest,
        header: &Header,
        result: Bytes,
    ) -> OutgoingMessage {
        let build_message =
            |result| OutgoingMessage::from_result(request.route.shard, header.prepend_to(result));
        let is_refusable = result.len() > UNRESERVED_RESULT_BYTES
            && request.class != RequestClass::Control
            && !request.route.database.is_system();
        let message = build_message(result);
        let Some(budget) = self.result_budget.as_ref().filter(|_| is_refusable) else { return message };
        let mut reservation = budget.create_reservation(Some(gateway.0.into()));
        match reservation.resize_by_size_class(message.content.len()) {
            Ok(()) => OutgoingMessage {
                is_result: false,
                content: reservation.attach_to(message.content),
                ..message
            },
            Err(mut refusal) => {
                if request.class.can_have_effect() {
                    let cause = "the request may have taken effect, and a relay discarded its result";
                    refusal = refusal.mark_possible_effect(cause).mark_shortage(Shortage::Queue);
                }
                build_message(codec::encode::<OperationResult>(&Err(refusal.into())))
            }
        }
    }
}
