//! The requests that wait for a credit, in one fair queue per shard.
//!
//! A request chooses its hop when it leaves the queue, so a change of the leader or of the path moves nothing. It is first in, first
//! out among those of its flow from the same gateway. It ends in the queue only once its result could not arrive before its deadline.
//! Otherwise a lasting overload would serve exactly the requests that are about to expire.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_admission::{FairQueue, ItemLimits};
use kuroshio_proto::{Flow, RequestClass, Route, ShardId, UnknownReason};

use super::credits::{CreditShortage, needs_credit};
use super::{Pending, Router, Target, encode_unknown};
use crate::attempts::Hop;
use crate::timer_queue::TICK_US;

/// A shard that has answered nothing for this long is unavailable, and not overloaded.
const OUTAGE_TIMEOUT_US: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct Backlog {
    /// The tokens of all requests whose target is `Queued`, and of some that have left that state. No queue is empty.
    queues: BTreeMap<ShardId, FairQueue<Flow, u64>>,
    /// The shards with a queue that have got credits since the router last served it, and the time of the latest.
    credited_shards: BTreeSet<ShardId>,
    credited_us: u64,
    pub next_sweep_us: Option<u64>,
}

impl Backlog {
    pub fn record_credit(&mut self, now_us: u64, shard: ShardId) {
        if self.queues.contains_key(&shard) {
            self.credited_shards.insert(shard);
        }
        self.credited_us = now_us;
    }
}

impl<C> Router<C> {
    /// Returns whether the new request `token` must wait behind others of its flow.
    pub(super) fn has_queued_predecessor(&self, token: u64) -> bool {
        let request = &self.pending[&token].request;
        let queue = self.backlog.queues.get(&request.route.shard);
        queue.is_some_and(|queue| queue.has_flow(request.get_flow())) && needs_credit(request)
    }

    pub(super) fn queue_request(&mut self, now_us: u64, token: u64) {
        let pending = self.pending.get_mut(&token).expect("only a pending request is queued");
        // A relay's refusal must reach the gateway before the deadline, which is half a round trip earlier there.
        let return_us = match pending.origin.get_gateway(self.node) {
            gateway if gateway == self.node => 0,
            gateway => self.paths.get_rtt_us(gateway) + 2 * TICK_US,
        };
        let timeout_us = pending.deadline_us - pending.arrival_us;
        (pending.target, pending.resend_at_us) =
            (Target::Queued, pending.deadline_us - return_us.min(timeout_us / 2));
        let Pending { ref request, ref origin, arrival_us, deadline_us, .. } = *pending;
        let limits = ItemLimits {
            cost_us: request.estimate_cost_us(),
            // The router itself bounds the memory.
            size_bytes: 0,
            deadline_us,
            holder: request.get_holder(),
            source: origin.get_gateway(self.node).0.into(),
        };
        let queue = self.backlog.queues.entry(request.route.shard).or_default();
        queue.push_item(arrival_us, request.get_flow(), token, limits);
        self.metrics.queued_count += 1;
        self.backlog.next_sweep_us.get_or_insert(now_us + TICK_US);
        self.schedule_check(now_us, token);
    }

    /// Serves the queues for which credits have returned. It runs once per batch of inputs, because it may visit every flow.
    pub(super) fn serve_credited_queues(&mut self) {
        while let Some(shard) = self.backlog.credited_shards.pop_first() {
            self.serve_queue(self.backlog.credited_us, shard);
        }
    }

    /// Serves all queues, because links and paths change without returning a credit.
    pub(super) fn sweep_queues(&mut self, now_us: u64) {
        if self.backlog.next_sweep_us.is_none_or(|sweep_us| now_us < sweep_us) {
            return;
        }
        for shard in Vec::from_iter(self.backlog.queues.keys().copied()) {
            self.serve_queue(now_us, shard);
            // The requests that hold the credits may all have ended, and with them their timers.
            if self.backlog.queues.contains_key(&shard)
                && self.shards.entry(shard).or_default().is_direct(self.node, shard)
            {
                self.query_silent_leader(now_us, shard);
            }
        }
        self.backlog.next_sweep_us = (!self.backlog.queues.is_empty()).then_some(now_us + TICK_US);
    }

    fn is_queued(&self, token: u64) -> bool {
        self.pending.get(&token).is_some_and(|pending| pending.target == Target::Queued)
    }

    fn serve_queue(&mut self, now_us: u64, shard: ShardId) {
        let mut is_leader_full = false;
        while let Some((token, hop)) = self.pop_credited_request(now_us, shard, &mut is_leader_full) {
            match hop {
                Some(hop) if self.is_too_late(now_us, token, hop) => self.shed_request(now_us, token),
                Some(hop) => self.transmit_request(now_us, token, Target::Sent(hop)),
                None => {}
            }
        }
    }

    /// Removes the next token from the queue of `shard` that has a hop with a credit, or no hop because it is no longer queued.
    fn pop_credited_request(
        &mut self,
        now_us: u64,
        shard: ShardId,
        is_leader_full: &mut bool,
    ) -> Option<(u64, Option<Hop>)> {
        let (mut queue, mut next_hop) = (self.backlog.queues.remove(&shard)?, None);
        // The timer of each request ends it at its deadline.
        queue.sweep_items(now_us);
        let item = queue.pop_ready_item(now_us, |flow, &token| {
            next_hop = None;
            if !self.is_queued(token) {
                return true;
            }
            // These flows have the same path and connection, so one search for a hop answers for all of them.
            let needs_leader = !matches!(flow.class, RequestClass::EventualRead | RequestClass::Control)
                && !self.paths.has_read_servers(Route { shard, database: flow.database });
            if needs_leader && *is_leader_full {
                return false;
            }
            let shortage = match self.choose_target(now_us, token) {
                Target::Sent(hop) => self.find_credit_shortage(token, *next_hop.insert(hop)),
                Target::Queued | Target::Parked => Some(CreditShortage::Connection),
            };
            *is_leader_full |= needs_leader && shortage == Some(CreditShortage::Connection);
            shortage.is_none()
        });
        if !queue.is_empty() {
            self.backlog.queues.insert(shard, queue);
        }
        item.map(|(token, _)| (token, next_hop))
    }

    /// Returns whether the result of the queued request `token` would probably miss its deadline. A request that has
    /// waited for less than half of its timeout is always sent.
    fn is_too_late(&self, now_us: u64, token: u64, hop: Hop) -> bool {
        let Pending { ref request, ref origin, arrival_us, deadline_us, .. } = self.pending[&token];
        let return_us = self.paths.get_rtt_us(origin.get_gateway(self.node));
        let margin_us = 2 * self.estimate_answer_us(now_us, request, hop) + return_us;
        now_us + margin_us.min((deadline_us - arrival_us) / 2) >= deadline_us
    }

    /// Ends the queued request `token`.
    pub(super) fn shed_request(&mut self, now_us: u64, token: u64) {
        let Pending { request, attempts, .. } = &self.pending[&token];
        let (shard, silence_us) =
            (request.route.shard, self.memory.silences.measure_silence_us(now_us, request));
        let (reason, state) = match silence_us < OUTAGE_TIMEOUT_US {
            _ if attempts.may_take_effect() => (UnknownReason::Timeout, "did not answer"),
            true => (UnknownReason::Overloaded, "is overloaded"),
            false => (UnknownReason::Unavailable, "does not answer"),
        };
        self.metrics.shed_count += 1;
        let message =
            format!("shard {shard} or the path to it {state}, and granted no credit before the deadline");
        self.finish_request(now_us, token, None, encode_unknown(reason, message));
    }
}
