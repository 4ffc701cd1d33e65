//! Accepts or refuses new requests, and accounts for the memory of the pending ones.

use kuroshio_budget::compute_share_index;
use kuroshio_proto::{Now, ReplyAddress, ShardRequest, UnknownReason};

use super::window::Completion;
use super::{MAX_HOP_COUNT, Origin, Pending, Router, RouterOutput, Target, encode_unknown};
use crate::message::{Header, Relay};

/// The memory of a pending request beyond its operation.
const PENDING_OVERHEAD_BYTES: usize = 256;

pub(super) fn get_memory_bytes(request: &ShardRequest) -> usize {
    request.operation.len() + PENDING_OVERHEAD_BYTES
}

pub(super) fn get_share_index(request: &ShardRequest) -> usize {
    compute_share_index(request.route.database.0)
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
        let gateway = if let Origin::Gateway(address) = origin { Some(address.node) } else { None };
        let ingress = if let Target::Ingress(peer) = target { Some(peer) } else { None };
        let congested_peer = gateway.into_iter().chain(ingress).find(|&peer| {
            let state = self.ingresses.get_peer(peer);
            state.is_congested || (ingress == Some(peer) && state.allowance_bytes == Some(0))
        });
        let share_bytes = self.share_bytes[get_share_index(&request)];
        let refusal = match congested_peer {
            _ if self.pending_bytes + share_bytes / 2 >= self.config.max_pending_bytes => Some(format!(
                "node {} holds {} bytes of pending requests, and the database's {share_bytes} are its whole \
                 share of max_pending_bytes {}",
                self.node, self.pending_bytes, self.config.max_pending_bytes
            )),
            Some(peer) => Some(format!("the link from node {} to node {peer} is congested", self.node)),
            None => None,
        };
        if let Some(message) = refusal {
            return self.refuse_request(origin, message);
        }
        let permit = match origin {
            Origin::Gateway(_) => None,
            Origin::Caller(_) => match self.windows.acquire_permit(now_us, &request) {
                Ok(permit) => permit,
                Err(refusal) => {
                    self.metrics.shed_count += 1;
                    return self.deliver_result(origin, None, refusal);
                }
            },
        };
        let token = self.next_token;
        self.next_token += 1;
        self.pending_bytes += get_memory_bytes(&request);
        self.share_bytes[get_share_index(&request)] += get_memory_bytes(&request);
        self.retry_budget.record_request(request.operation.len());
        let deadline_us = now_us + timeout_us;
        let (send_count, resend_at_us, check_at_us) = (0, 0, u64::MAX);
        let pending = Pending {
            origin,
            request,
            permit,
            hop_count,
            deadline_us,
            target,
            send_count,
            resend_at_us,
            check_at_us,
        };
        self.pending.insert(token, pending);
        self.transmit_request(now_us, token, target);
    }

    pub(super) fn refuse_request(&mut self, origin: Origin<C>, message: String) {
        self.metrics.refused_count += 1;
        self.deliver_result(origin, None, encode_unknown(UnknownReason::Overloaded, message));
    }

    pub(super) fn remove_request(
        &mut self,
        now_us: u64,
        token: u64,
        completion: Completion,
    ) -> Option<Pending<C>> {
        let mut pending = self.pending.remove(&token)?;
        if let Some(permit) = pending.permit.take() {
            self.windows.release_permit(now_us, permit, completion);
        }
        self.pending_bytes -= get_memory_bytes(&pending.request);
        self.share_bytes[get_share_index(&pending.request)] -= get_memory_bytes(&pending.request);
        Some(pending)
    }
}
