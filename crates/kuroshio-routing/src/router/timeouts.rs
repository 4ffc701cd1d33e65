//! The timers of pending requests: retransmission, detection of silent peers, and deadlines.

use kuroshio_proto::{NodeId, Now, RequestClass, ShardId, UnknownReason};

use super::transit::TRANSIT_CHECK_INTERVAL_US;
use super::{
    LONG_POLL_CHECK_US, OVERLOAD_MARGIN_US, Pending, QUERY_INTERVAL_US, RELAY_MARGIN_US, Router, Target,
    encode_unknown, get_poll_check_us,
};
use crate::attempts::Hop;
use crate::leader_table::ShardState;

/// The silence of a leader after which a router with unanswered requests asks who leads.
const LEADER_SILENCE_US: u64 = 80_000;
/// The average time between two checks for a silent leader, which bounds their CPU time under a large backlog.
const CHECK_SPACING_US: u64 = 5;

impl<C> Router<C> {
    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Now) {
        self.send_acknowledgments(now.monotonic_us);
        let changes = self.paths.check_peers(now.monotonic_us);
        if changes.has_new_failure {
            self.reroute_requests(now.monotonic_us);
        }
        if changes.has_new_late_peer {
            self.hedge_requests(now.monotonic_us);
        }
        while let Some(tokens) = self.timers.pop_due_tokens(now.monotonic_us) {
            for token in tokens {
                self.check_request(now.monotonic_us, token);
            }
        }
        self.send_request_queries(now.monotonic_us);
        self.check_credits(now.monotonic_us);
        self.sweep_queues(now.monotonic_us);
        self.check_outgoing_results(now.monotonic_us);
    }

    /// Returns the time at which [`Self::handle_timeout`] has work.
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        let deadlines_us = [
            self.backlog.next_sweep_us,
            self.credits.next_check_us,
            self.request_queries.get_next_deadline_us(),
            self.timers.get_next_deadline_us(),
            self.outgoing_results.next_check_us,
            self.unacknowledged_requests.next_check_us,
            self.paths.get_next_deadline_us(),
        ];
        deadlines_us.into_iter().flatten().min()
    }

    /// Ensures that a timer fires when the request next needs attention.
    pub(super) fn schedule_check(&mut self, now_us: u64, token: u64) {
        let min_check_us = now_us + self.pending.len() as u64 * CHECK_SPACING_US;
        let pending = self.pending.get_mut(&token).expect("only a pending request has a timer");
        let next_query_us = match pending.target {
            Target::Queued | Target::Sent(Hop::Relay(_)) => u64::MAX,
            Target::Sent(Hop::Replica(_)) if pending.request.wait_ms > 0 => {
                now_us + LONG_POLL_CHECK_US.max(get_poll_check_us(&pending.request))
            }
            Target::Sent(Hop::Replica(peer)) => now_us + self.paths.get_rtt_us(peer) + LEADER_SILENCE_US / 2,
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
        let pending = &self.pending[&token];
        let (shard, target) = (pending.request.route.shard, pending.target);
        if pending.deadline_us <= now_us {
            if !self.await_slow_request(now_us, token) {
                self.record_overdue_request(now_us, token);
                self.expire_request(now_us, token);
            }
            return;
        }
        // While answers are late, a request that is as late is probably queued, and its receiver alive.
        let queue_margin_us = (2 * self.get_queue_delay_us(now_us, pending)).saturating_sub(RELAY_MARGIN_US);
        let pending = self.pending.get_mut(&token).expect("found above");
        if pending.resend_at_us > now_us {
            self.schedule_check(now_us, token);
        } else if pending.is_refused {
            self.send_request(now_us, token);
        } else if pending.resend_at_us + queue_margin_us > now_us {
            pending.check_at_us = (pending.resend_at_us + queue_margin_us).min(pending.deadline_us);
            self.timers.schedule_token(pending.check_at_us, token);
        } else if let Target::Sent(hop) = target {
            self.handle_overdue_request(now_us, token, hop);
        } else if target == Target::Queued {
            self.shed_request(now_us, token);
        } else {
            self.send_request(now_us, token);
        }
        match target {
            Target::Parked => self.query_group(now_us, shard),
            Target::Sent(Hop::Replica(_)) => self.query_silent_leader(now_us, shard),
            Target::Queued | Target::Sent(Hop::Relay(_)) => {}
        }
    }

    /// Asks who leads `shard` if its leader has been silent for longer than its recent answers took.
    pub(super) fn query_silent_leader(&mut self, now_us: u64, shard: ShardId) {
        let ShardState { leader, last_reply_us, .. } = *self.shards.entry(shard).or_default();
        let delay_us = leader.map_or(0, |leader| self.get_leader_delay_us(shard, leader));
        if last_reply_us + LEADER_SILENCE_US.max(2 * delay_us) <= now_us {
            self.query_group(now_us, shard);
        }
    }

    /// Handles the retransmission timeout of the request `token`, which was sent through `hop`.
    fn handle_overdue_request(&mut self, now_us: u64, token: u64, hop: Hop) {
        let request = &self.pending[&token].request;
        let (request_bytes, is_poll) = (request.operation.len(), request.wait_ms > 0);
        if let Hop::Relay(peer) = hop {
            self.paths.probe_overdue_peer(now_us, peer, !is_poll);
        }
        self.record_overdue_request(now_us, token);
        let is_read_server_silent = self.is_read_server_silent(now_us, token);
        let state = self.paths.get_peer(hop.get_node());
        let is_lost = is_read_server_silent || (state.has_failed() && matches!(hop, Hop::Relay(_)));
        let is_link_full = state.is_link_full();
        if !is_lost && self.query_overdue_request(now_us, token, hop) {
            self.schedule_check(now_us, token);
        } else if is_lost || (!is_link_full && self.retry_budget.try_acquire_retry(now_us, request_bytes)) {
            let send_count = self.pending[&token].attempts.count_transmissions();
            self.send_request(now_us, token);
            if let Some(Pending { attempts, .. }) = self.pending.get_mut(&token)
                && attempts.count_transmissions() > send_count
                && !is_lost
            {
                attempts.mark_latest_retried(now_us);
            }
        } else {
            // The request is probably still queued. Copies would sustain the overload after its cause ends.
            self.pending.get_mut(&token).expect("found above").resend_at_us = now_us + RELAY_MARGIN_US;
            self.schedule_check(now_us, token);
        }
    }

    /// Credits the retry budget if the result that `relay` has held for `hold_us` is the prompt answer to a retransmission. In a
    /// queue, the relay would have received the original earlier, or the answer would take longer.
    pub(super) fn record_recovered_request(&mut self, now_us: u64, token: u64, relay: NodeId, hold_us: u64) {
        let Pending { request, attempts, .. } = &self.pending[&token];
        let Some(retry_us) = attempts.get_retry_us(Hop::Relay(relay)) else { return };
        let rtt_us = self.paths.get_rtt_us(relay);
        let max_hold_us = self.get_path_rtt_us(request.route.shard, Hop::Relay(relay)) + OVERLOAD_MARGIN_US;
        let latency_us = now_us.checked_sub(retry_us.saturating_add(hold_us));
        if latency_us.is_some_and(|latency_us| (rtt_us / 2..=rtt_us + RELAY_MARGIN_US).contains(&latency_us))
            && hold_us <= max_hold_us
        {
            self.retry_budget.record_recovery(now_us, request.operation.len());
            self.paths.record_loss(now_us, relay);
        }
    }

    /// Tells the path table that the request `token` has no result, which may show that its hop has stalled.
    fn record_overdue_request(&mut self, now_us: u64, token: u64) {
        let Pending { ref request, ref attempts, target, deadline_us, .. } = self.pending[&token];
        let (Target::Sent(hop), Some(start_us)) = (target, attempts.get_latest_start_us()) else { return };
        let rtt_us = self.get_path_rtt_us(request.route.shard, hop);
        let state = self.shards.entry(request.route.shard).or_default();
        match hop {
            // Probes show the recovery of a failed peer sooner than the end of a stall would.
            _ if self.paths.has_failed(hop.get_node()) => {}
            // A long poll is retransmitted while it waits for an event.
            Hop::Relay(_) if request.wait_ms == 0 || deadline_us <= now_us => {
                state.paths.record_overdue_request(now_us, hop, start_us, rtt_us)
            }
            // A follower holds a poll only briefly.
            Hop::Replica(peer)
                if request.class == RequestClass::Feed
                    && state.leader.is_some_and(|leader| leader != peer) =>
            {
                state.paths.record_stall(now_us, hop)
            }
            Hop::Relay(_) | Hop::Replica(_) => {}
        }
    }

    pub(super) fn expire_request(&mut self, now_us: u64, token: u64) {
        let Pending { ref request, target, .. } = self.pending[&token];
        let shard = request.route.shard;
        let result = match target {
            Target::Queued => return self.shed_request(now_us, token),
            Target::Parked => {
                encode_unknown(UnknownReason::Unavailable, format!("shard {shard} has no reachable leader"))
            }
            Target::Sent(hop) => encode_unknown(
                UnknownReason::Timeout,
                format!("shard {shard} did not answer through node {} before the deadline", hop.get_node()),
            ),
        };
        self.metrics.timeout_count += 1;
        self.finish_request(now_us, token, None, result);
    }
}
