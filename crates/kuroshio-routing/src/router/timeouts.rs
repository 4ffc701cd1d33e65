//! The timers of pending requests: retransmission, detection of silent peers, and deadlines.

use kuroshio_proto::{NodeId, Now, ShardId, UnknownReason};

use super::transit::TRANSIT_CHECK_INTERVAL_US;
use super::{
    LONG_POLL_CHECK_US, OVERLOAD_MARGIN_US, Origin, Pending, QUERY_INTERVAL_US, RELAY_MARGIN_US, Router,
    Target, encode_unknown, get_poll_check_us,
};
use crate::message::Header;

/// The silence of a leader after which a router with unanswered requests asks who leads.
const LEADER_SILENCE_US: u64 = 80_000;
/// The average time between two checks for a silent leader, which bounds their CPU time under a large backlog.
const CHECK_SPACING_US: u64 = 5;
/// The interval between pings to a suspect ingress.
const PING_INTERVAL_US: u64 = 250_000;

impl<C> Router<C> {
    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Now) {
        while let Some(tokens) = self.timers.pop_due_tokens(now.monotonic_us) {
            for token in tokens {
                self.check_request(now.monotonic_us, token);
            }
        }
        self.sweep_queues(now.monotonic_us);
        self.check_outgoing_results(now.monotonic_us);
        for peer in self.ingresses.take_ping_targets(now.monotonic_us, PING_INTERVAL_US) {
            self.send_header(peer, &Header::Ping);
        }
    }

    /// Returns the time at which [`Self::handle_timeout`] has work.
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        let deadlines_us = [
            self.stages.get_sweep_deadline_us(),
            self.timers.get_next_deadline_us(),
            self.outgoing_results.next_check_us,
        ];
        deadlines_us.into_iter().flatten().min()
    }

    /// Ensures that a timer fires when the request next needs attention.
    pub(super) fn schedule_check(&mut self, now_us: u64, token: u64) {
        let min_check_us = now_us + self.pending.len() as u64 * CHECK_SPACING_US;
        let pending = self.pending.get_mut(&token).expect("only a pending request has a timer");
        let next_query_us = match pending.target {
            Target::Queued | Target::Ingress(_) => u64::MAX,
            Target::Replica(_) if pending.request.wait_ms > 0 => {
                now_us + LONG_POLL_CHECK_US.max(get_poll_check_us(&pending.request))
            }
            Target::Replica(peer) => now_us + self.ingresses.get_rtt_us(peer) + LEADER_SILENCE_US / 2,
            Target::Parked => now_us + 2 * QUERY_INTERVAL_US,
        };
        let transit_check_us =
            pending.get_outgoing_request().map_or(u64::MAX, |_| now_us + TRANSIT_CHECK_INTERVAL_US);
        let check_at_us = next_query_us
            .min(transit_check_us)
            .max(min_check_us)
            .min(pending.resend_at_us)
            .min(pending.deadline_us);
        if check_at_us < pending.check_at_us {
            pending.check_at_us = check_at_us;
            self.timers.schedule_token(check_at_us, token);
        }
    }

    fn check_request(&mut self, now_us: u64, token: u64) {
        let Some(pending) = self.pending.get_mut(&token).filter(|pending| pending.check_at_us <= now_us)
        else {
            return;
        };
        pending.check_at_us = u64::MAX;
        if self.await_announced_result(now_us, token) || !self.check_outgoing_request(now_us, token) {
            return;
        }
        let pending = self.pending.get_mut(&token).expect("found above");
        let (shard, target) = (pending.request.route.shard, pending.target);
        if pending.deadline_us <= now_us {
            if !self.await_slow_request(now_us, token) {
                self.update_ingress_bypass(now_us, token);
                self.expire_request(now_us, token);
            }
            return;
        }
        let request_bytes = pending.request.operation.len();
        // While answers are late, a request that is as late is probably queued, and its ingress alive.
        let queue_margin_us = match target {
            Target::Ingress(_) => {
                let window = self.stages.get_region_window(shard.get_region());
                (2 * window.map_or(0, |window| window.get_mean_delay_us(now_us)))
                    .saturating_sub(RELAY_MARGIN_US)
            }
            Target::Queued | Target::Parked | Target::Replica(_) => 0,
        };
        let queue_margin_us = queue_margin_us.min(2 * OVERLOAD_MARGIN_US);
        if pending.resend_at_us > now_us {
            self.schedule_check(now_us, token);
        } else if pending.deferral.as_ref().is_some_and(|deferral| deferral.is_active) {
            self.resend_deferred_request(now_us, token);
        } else if pending.resend_at_us + queue_margin_us > now_us {
            pending.check_at_us = (pending.resend_at_us + queue_margin_us).min(pending.deadline_us);
            self.timers.schedule_token(pending.check_at_us, token);
        } else if let Target::Ingress(peer) = target
            && let margin_us = if self.is_path_overloaded(now_us, shard, peer) {
                2 * OVERLOAD_MARGIN_US
            } else {
                queue_margin_us
            }
            && let state = self.ingresses.get_peer(peer)
            && !state.is_suspect
            && state.last_message_us + RELAY_MARGIN_US + margin_us <= now_us
        {
            self.suspect_ingress(now_us, peer);
        } else if let Target::Ingress(peer) | Target::Replica(peer) = target
            && let state = self.ingresses.get_peer(peer)
            && !state.is_suspect
            && (state.is_link_full() || !self.retry_budget.try_acquire_retry(now_us, request_bytes))
        {
            // The request is probably still queued. Copies would sustain the overload after its cause ends.
            self.pending.get_mut(&token).expect("found above").resend_at_us = now_us + RELAY_MARGIN_US;
            self.schedule_check(now_us, token);
        } else if let Some(neighbor) = self.choose_relay_node(token) {
            self.transmit_request(now_us, token, Target::Ingress(neighbor));
        } else {
            self.update_ingress_bypass(now_us, token);
            self.resend_request(now_us, token);
        }
        let is_leader_silent =
            self.shards.entry(shard).or_default().last_reply_us + LEADER_SILENCE_US <= now_us;
        if target == Target::Parked || (matches!(target, Target::Replica(_)) && is_leader_silent) {
            self.query_group(now_us, shard);
        }
    }

    /// Returns a neighbor through which to repeat an unanswered request to a system database. This node learns the
    /// topology from such requests, so its own may be too old to name any node of their shard.
    fn choose_relay_node(&mut self, token: u64) -> Option<NodeId> {
        let Pending { origin, request, target, .. } = &self.pending[&token];
        let is_unanswered = match *target {
            Target::Ingress(peer) => {
                peer.get_region() != self.node.get_region() && self.ingresses.get_peer(peer).is_suspect
            }
            Target::Parked | Target::Replica(_) => true,
            Target::Queued => false,
        };
        let is_eligible =
            is_unanswered && matches!(origin, Origin::Caller(_)) && request.route.database.is_system();
        is_eligible.then(|| self.ingresses.choose_neighbor())?
    }

    pub(super) fn expire_request(&mut self, now_us: u64, token: u64) {
        let Pending { ref request, target, .. } = self.pending[&token];
        self.metrics.timeout_count += 1;
        let shard = request.route.shard;
        let result = match target {
            Target::Queued => encode_unknown(
                UnknownReason::Timeout,
                format!("the path to shard {shard} had no capacity before the deadline"),
            ),
            Target::Parked => {
                encode_unknown(UnknownReason::Unavailable, format!("shard {shard} has no reachable leader"))
            }
            Target::Replica(peer) | Target::Ingress(peer) => encode_unknown(
                UnknownReason::Timeout,
                format!("shard {shard} did not answer through node {peer} before the deadline"),
            ),
        };
        if matches!(target, Target::Replica(_) | Target::Ingress(_)) {
            self.stages.expired_requests.add_request(now_us, token, request.get_flow());
        }
        self.finish_request(now_us, token, None, result);
    }

    fn is_path_overloaded(&mut self, now_us: u64, shard: ShardId, ingress: NodeId) -> bool {
        self.ingresses.get_peer(ingress).allowance_bytes.is_some()
            || self
                .stages
                .get_region_window(shard.get_region())
                .is_some_and(|window| window.is_limited(now_us))
    }

    /// Avoids `peer` until it sends a message, and sends its requests through another ingress.
    pub(super) fn suspect_ingress(&mut self, now_us: u64, peer: NodeId) {
        if !std::mem::replace(&mut self.ingresses.get_peer(peer).is_suspect, true) {
            for token in self.find_tokens(|pending| pending.target == Target::Ingress(peer)) {
                if !self.await_announced_result(now_us, token) {
                    self.resend_request(now_us, token);
                }
            }
        }
    }
}
