//! Repeats a request inside the region, or through an overloaded relay, only once its receiver has stated that it does not hold it.
//!
//! TCP loses nothing, so an overdue request is usually in the queue of a slow receiver, and a copy would add to its load.
//! But a full send queue, a new connection or a closed replica does drop messages.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::{NodeId, ProtocolVersion, ReplyAddress, ShardId};

use super::{LONG_POLL_CHECK_US, RELAY_MARGIN_US, Router, RouterOutput, Target};
use crate::attempts::Hop;
use crate::message::Header;

/// The least time between two rounds of queries.
const ROUND_INTERVAL_US: u64 = 250_000;

#[derive(Default)]
pub(super) struct RequestQueries {
    /// The overdue requests of the next round, by receiver.
    tokens: BTreeMap<(NodeId, ShardId), BTreeSet<u64>>,
    next_round_us: u64,
}

impl RequestQueries {
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        (!self.tokens.is_empty()).then_some(self.next_round_us)
    }
}

impl<C> Router<C> {
    /// Adds the overdue request `token` to the next round, if a loss is unlikely and `hop` is still its best. Returns whether it did.
    pub(super) fn query_overdue_request(&mut self, now_us: u64, token: u64, hop: Hop) -> bool {
        let is_queried = self.cluster_version >= ProtocolVersion::V9
            && (hop.get_node().get_region() == self.node.get_region()
                || self.get_queue_delay_us(now_us, &self.pending[&token]) > RELAY_MARGIN_US)
            && self.choose_target(now_us, token) == Target::Sent(hop);
        if is_queried {
            let pending = self.pending.get_mut(&token).expect("only a pending request has a timer");
            let wait_us = now_us - pending.attempts.get_latest_start_us().unwrap_or(now_us);
            pending.resend_at_us = now_us + (wait_us / 2).clamp(RELAY_MARGIN_US, LONG_POLL_CHECK_US);
            self.request_queries
                .tokens
                .entry((hop.get_node(), pending.request.route.shard))
                .or_default()
                .insert(token);
        }
        is_queried
    }

    pub(super) fn send_request_queries(&mut self, now_us: u64) {
        if self.request_queries.get_next_deadline_us().is_none_or(|round_us| now_us < round_us) {
            return;
        }
        let mut interval_us = ROUND_INTERVAL_US;
        for ((peer, shard), tokens) in std::mem::take(&mut self.request_queries.tokens) {
            let tokens = Vec::from_iter(tokens.into_iter().filter(|token| self.pending.get(token).is_some()));
            if peer == self.node {
                self.handle_request_query(peer, shard, tokens);
            } else if !tokens.is_empty() {
                interval_us = interval_us.max(self.paths.get_pacing_us(now_us, peer));
                self.send_header(peer, &Header::QueryRequests(shard, tokens));
            }
        }
        self.request_queries.next_round_us = now_us + interval_us;
    }

    /// Handles the `QueryRequests` of `sender`, which may be this node.
    pub(super) fn handle_request_query(&mut self, sender: NodeId, shard: ShardId, tokens: Vec<u64>) {
        let addresses = tokens.into_iter().map(|token| ReplyAddress { node: sender, token });
        let addresses = Vec::from_iter(addresses.filter(|&address| {
            !self.relayed_addresses.contains(&address) && !self.outgoing_results.is_in_transit(address)
        }));
        if !addresses.is_empty() {
            self.outputs.push(RouterOutput::RequestQuery(shard, addresses));
        }
    }
}
