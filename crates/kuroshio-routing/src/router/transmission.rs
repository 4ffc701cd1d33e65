//! Chooses the target of a request and sends it.

use kuroshio_proto::{MIN_TRACKED_BYTES, NodeId, ReplyAddress, RequestClass, Route, ShardId, ShardRequest};

use super::{
    OVERLOAD_MARGIN_US, Pending, QUERY_INTERVAL_US, RELAY_MARGIN_US, Router, RouterOutput, Target,
    get_poll_check_us,
};
use crate::attempts::Hop;
use crate::message::{Relay, encode_request};
use crate::path_table::PathRequest;

/// The time after which a direct request is first overdue. Only a broken connection or a full queue loses one.
const DIRECT_RESEND_US: u64 = 1_000_000;
/// The bound on the exponential growth of a retransmission timeout, as a power of two.
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// The time allowed for each byte of a large message: 2 MB/s.
const TRANSFER_NS_PER_BYTE: u64 = 500;

impl<C> Router<C> {
    /// Returns the best target of the pending request `token`.
    pub(super) fn choose_target(&mut self, now_us: u64, token: u64) -> Target {
        self.rank_targets(now_us, token, false)
    }

    /// Like [`Self::choose_target`], for a request that a replica has refused with `NotLeader`.
    pub(super) fn choose_leader_target(&mut self, now_us: u64, token: u64) -> Target {
        self.rank_targets(now_us, token, true)
    }

    fn rank_targets(&mut self, now_us: u64, token: u64, needs_leader: bool) -> Target {
        let Pending { ref request, ref attempts, scope, arrival_us, .. } = self.pending[&token];
        let state = self.shards.entry(request.route.shard).or_default();
        let request = PathRequest { request, attempts, scope, arrival_us, token, needs_leader };
        self.paths.choose_hop(now_us, state, &request).map_or(Target::Parked, Target::Sent)
    }

    pub(super) fn send_request(&mut self, now_us: u64, token: u64) {
        let target = self.choose_target(now_us, token);
        self.transmit_request(now_us, token, target);
    }

    /// Avoids `peer` until it answers, and sends its requests through other hops.
    pub(super) fn avoid_peer(&mut self, now_us: u64, peer: NodeId) {
        if !self.paths.has_failed(peer) {
            self.paths.record_failure(now_us, peer);
            self.reroute_requests(now_us);
        }
    }

    /// Sends, in arrival order, each request whose path is broken and which now has a working one.
    pub(super) fn reroute_requests(&mut self, now_us: u64) {
        for token in self.find_tokens(|pending| self.is_path_broken(now_us, pending, pending.target)) {
            let target = self.choose_target(now_us, token);
            if target != self.pending[&token].target
                && !self.is_path_broken(now_us, &self.pending[&token], target)
                && !self.await_announced_result(now_us, token)
            {
                self.transmit_request(now_us, token, target);
            }
        }
    }

    fn is_path_broken(&self, now_us: u64, pending: &Pending<C>, target: Target) -> bool {
        let shard = pending.request.route.shard;
        match target {
            Target::Queued => false,
            Target::Parked => true,
            Target::Sent(Hop::Replica(peer)) => self.paths.has_failed(peer),
            // A member needs no path to the home region if the leader has left it.
            Target::Sent(Hop::Relay(peer)) => {
                self.paths.has_failed(peer)
                    || (self.paths.lacks_onward_path(now_us, peer, shard.get_region())
                        && self.shards.get(&shard).is_none_or(|state| !state.members.contains(&peer)))
            }
        }
    }

    /// Returns the round-trip time through `hop` to the replica that answers for `shard`.
    pub(super) fn get_path_rtt_us(&self, shard: ShardId, hop: Hop) -> u64 {
        let onward_us = match (hop, self.shards.get(&shard)) {
            (Hop::Relay(peer), Some(state)) => {
                self.paths.get_region_rtt_us(peer.get_region(), state.get_leader_region(shard))
            }
            _ => 0,
        };
        self.paths.get_rtt_us(hop.get_node()) + onward_us
    }

    pub(super) fn transmit_request(&mut self, now_us: u64, token: u64, target: Target) {
        self.release_read_server(now_us, token, false);
        let pending = self.pending.get_mut(&token).expect("only a pending request is transmitted");
        // The request outlives its deadline only for a transfer that has begun.
        if pending.deadline_us < now_us && pending.attempts.may_take_effect() {
            return self.schedule_check(now_us, token);
        }
        pending.is_refused = false;
        if target != pending.target {
            self.outputs.extend(pending.withdraw_request(token));
            pending.announcement = None;
        }
        let timeout_ms = pending.deadline_us.saturating_sub(now_us).div_ceil(1000);
        pending.request.timeout_ms = u32::try_from(timeout_ms).unwrap_or(u32::MAX);
        pending.request.limit_wait(pending.wait_end_us.saturating_sub(now_us).div_ceil(1000) as u32);
        let route @ Route { shard, .. } = pending.request.route;
        let is_new_read = pending.request.allows_read_server && pending.attempts.count_transmissions() == 0;
        let hop = match target {
            Target::Queued => unreachable!("target is Queued, which only the backlog sets"),
            Target::Parked => return self.park_request(now_us, token),
            Target::Sent(hop) if !self.has_credit(token, hop) => return self.queue_request(now_us, token),
            Target::Sent(hop) => hop,
        };
        self.spend_credits(now_us, token, hop);
        let rtt_us = self.get_path_rtt_us(shard, hop);
        let state = self.shards.entry(shard).or_default();
        let replaces_leader = matches!(hop, Hop::Relay(_)) && state.is_direct(self.node, shard);
        let is_offloaded = is_new_read && state.leader != Some(hop.get_node());
        let read_server = is_offloaded.then(|| self.paths.find_read_server(route, hop.get_node())).flatten();
        let read_timeout_us = read_server
            .map(|server| server.start_read())
            .map(|timeout_us| timeout_us + self.get_barrier_rtt_us(route));
        let state = &self.shards[&shard];
        let pending = self.pending.get_mut(&token).expect("found above");
        pending.trace_transmission(now_us);
        pending.read_server = read_timeout_us.map(|_| hop.get_node());
        let read_timeout_us = read_timeout_us.filter(|_| matches!(hop, Hop::Replica(_)));
        let is_follower_poll = pending.request.class == RequestClass::Feed
            && matches!(hop, Hop::Replica(peer) if state.leader != Some(peer));
        let is_replica_page = read_timeout_us.is_some() && pending.request.class == RequestClass::Control;
        let follower_request = (is_follower_poll || read_timeout_us.is_some())
            .then(|| ShardRequest { allows_follower: true, ..pending.request.clone() });
        let request = follower_request.as_ref().unwrap_or(&pending.request);
        let wait_us = u64::from(request.wait_ms) * 1000;
        let (peer, relay, base_timeout_us, hold_us) = match hop {
            Hop::Replica(peer) if is_follower_poll || is_replica_page => {
                (peer, None, DIRECT_RESEND_US / 2, 0)
            }
            Hop::Replica(peer) if request.allows_follower => {
                (peer, None, read_timeout_us.unwrap_or(RELAY_MARGIN_US), 0)
            }
            Hop::Replica(peer) if peer.get_region() == self.node.get_region() => {
                (peer, None, DIRECT_RESEND_US, wait_us)
            }
            Hop::Replica(peer) => (peer, None, DIRECT_RESEND_US / 2, wait_us),
            Hop::Relay(peer) => {
                let relay = Relay { hop_count: pending.hop_count + 1, replaces_leader };
                let mut hold_us = get_poll_check_us(request);
                let allowance_bytes = &mut self.paths.get_peer(peer).allowance_bytes;
                *allowance_bytes = allowance_bytes.map(|bytes| bytes.saturating_sub(request.operation.len()));
                if allowance_bytes.is_some() {
                    hold_us += OVERLOAD_MARGIN_US;
                }
                (peer, Some(relay), RELAY_MARGIN_US, hold_us)
            }
        };
        let send_count = pending.attempts.count_transmissions();
        let transfer_us = request.operation.len() as u64 * TRANSFER_NS_PER_BYTE / 1000;
        let backoff_us = (base_timeout_us + transfer_us) << send_count.min(MAX_BACKOFF_EXPONENT);
        pending.resend_at_us = now_us + rtt_us + hold_us + backoff_us;
        if pending.get_outgoing_request().is_some() {
            // A copy would wait behind the original.
            return self.schedule_check(now_us, token);
        }
        // A relay ignores a copy of a request that it holds.
        if relay.is_some()
            && request.wait_ms == 0
            && request.operation.len() < MIN_TRACKED_BYTES
            && pending.attempts.count_transmissions_through(hop) == 0
        {
            self.paths.await_acknowledgment(now_us, peer);
        }
        self.outputs.push(if peer == self.node {
            let build_output = if state.local_view.is_some() {
                RouterOutput::Request
            } else {
                RouterOutput::ReadReplicaRequest
            };
            build_output(ReplyAddress { node: peer, token }, request.clone())
        } else {
            let message = encode_request(token, relay, request);
            RouterOutput::Send(peer, pending.track_request(now_us, peer, message))
        });
        self.metrics.retransmitted_count += u64::from(send_count > 0);
        pending.attempts.record_transmission(now_us, hop);
        pending.target = target;
        self.schedule_check(now_us, token);
        if replaces_leader {
            // The answers show whether the members still reach the leader, and whether this router does again.
            self.query_group(now_us, shard);
        }
    }

    pub(super) fn park_request(&mut self, now_us: u64, token: u64) {
        let pending = self.pending.get_mut(&token).expect("only a pending request is parked");
        let shard = pending.request.route.shard;
        pending.target = Target::Parked;
        pending.resend_at_us =
            now_us + if pending.request.allows_follower { QUERY_INTERVAL_US } else { DIRECT_RESEND_US };
        self.schedule_check(now_us, token);
        self.query_group(now_us, shard);
    }
}
