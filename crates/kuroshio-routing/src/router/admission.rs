//! Accepts or refuses new requests, and accounts for the memory of the pending ones.

use bytes::Bytes;
use kuroshio_budget::{compute_free_bytes, compute_share_index};
use kuroshio_proto::{NodeId, Now, ReplyAddress, ShardRequest, UnknownReason};

use super::scheduling::{Permits, REFUSAL, is_scheduled};
use super::{MAX_HOP_COUNT, Origin, Pending, Router, RouterOutput, Target, encode_unknown};
use crate::message::{Header, Relay};

pub(super) fn get_share_index(request: &ShardRequest) -> usize {
    // Only the low half of the ids is consecutive, which spreads them evenly.
    compute_share_index(request.route.database.0 & u64::from(u32::MAX))
}

impl<C> Router<C> {
    /// Accepts a request of a local `caller`, which gets exactly one [`RouterOutput::Result`].
    pub fn submit_request(&mut self, now: Now, caller: C, request: ShardRequest, timeout_us: u64) {
        self.metrics.submitted_count += 1;
        let timeout_us = timeout_us + u64::from(request.wait_ms) * 1000;
        self.admit_request(now.monotonic_us, Origin::Caller(caller), request, timeout_us, 0);
    }

    pub(super) fn handle_request(
        &mut self,
        now_us: u64,
        address: ReplyAddress,
        relay: Option<Relay>,
        request: ShardRequest,
    ) {
        if self.outgoing_results.is_in_transit(address) {
            return;
        }
        let Some(Relay { hop_count }) = relay else {
            if self.shards.get(&request.route.shard).is_some_and(|state| state.local_view.is_some()) {
                self.outputs.push(RouterOutput::Request(address, request));
            } else {
                self.send_header(address.node, &Header::NotLeader { token: address.token, leader: None });
            }
            return;
        };
        if hop_count <= MAX_HOP_COUNT && self.relayed_addresses.insert(address) {
            self.metrics.relayed_count += 1;
            let timeout_us = u64::from(request.timeout_ms) * 1000;
            self.admit_request(now_us, Origin::Gateway(address), request, timeout_us, hop_count);
        }
    }

    fn admit_request(
        &mut self,
        now_us: u64,
        origin: Origin<C>,
        request: ShardRequest,
        timeout_us: u64,
        hop_count: u8,
    ) {
        let target = self.choose_target(request.route.shard, request.allows_follower, 0);
        let share_bytes = self.share_bytes[get_share_index(&request)];
        // Later chunks and the requests of a sealed database stay pending until a step of the move arrives, so a
        // refusal of that step would last until their deadline. The driver's window bounds the memory of its steps.
        if compute_free_bytes(self.config.max_pending_bytes, self.pending_bytes, share_bytes) == 0
            && !request.is_move_step()
        {
            let message = format!(
                "node {} holds {} bytes of pending requests, and the database's {share_bytes} are its whole \
                 share of max_pending_bytes {}",
                self.node, self.pending_bytes, self.config.max_pending_bytes
            );
            // A gateway must not take the backlog of a failover for an overload of the database.
            let reason =
                if target == Target::Parked { UnknownReason::Unavailable } else { UnknownReason::Overloaded };
            self.metrics.refused_count += 1;
            return self.deliver_result(now_us, origin, None, encode_unknown(reason, message), None);
        }
        let is_scheduled = is_scheduled(&origin, &request);
        if is_scheduled && !self.stages.check_admission(now_us, request.get_flow()) {
            self.metrics.shed_count += 1;
            return self.deliver_result(now_us, origin, None, REFUSAL.clone(), Some(0));
        }
        let token = self.next_token;
        self.next_token += 1;
        self.pending_bytes += request.get_memory_bytes();
        self.share_bytes[get_share_index(&request)] += request.get_memory_bytes();
        self.retry_budget.record_request(request.operation.len());
        let deadline_us = now_us + timeout_us;
        let (send_count, resend_at_us, check_at_us) = (0, 0, u64::MAX);
        let pending = Pending {
            origin,
            request,
            permits: Permits::default(),
            hop_count,
            deadline_us,
            target,
            send_count,
            unsettled_count: 0,
            resend_at_us,
            check_at_us,
            outgoing: None,
            announcement: None,
        };
        self.pending.insert(token, pending);
        if is_scheduled {
            self.schedule_request(now_us, token);
        } else {
            self.transmit_request(now_us, token, target);
        }
    }

    /// Removes the pending request `token`, and returns `result` to its origin.
    pub(super) fn finish_request(&mut self, now_us: u64, token: u64, leader: Option<NodeId>, result: Bytes) {
        let mut pending = self.pending.remove(&token).expect("the request is pending");
        self.outputs.extend(pending.withdraw_request(token));
        self.pending_bytes -= pending.request.get_memory_bytes();
        self.share_bytes[get_share_index(&pending.request)] -= pending.request.get_memory_bytes();
        let credit_count = self.record_result(now_us, &pending, &result);
        let result = pending.qualify_refusal(result);
        self.deliver_result(now_us, pending.origin, leader, result, credit_count);
    }
}
