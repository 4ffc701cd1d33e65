//! Lets a gateway tell a silent relay from one that waits for its leader.
//!
//! A reply to one request covers all that arrived before it. A relay sends `Acknowledgment` only if a request has had no such
//! reply for `ACKNOWLEDGMENT_DELAY_US`, so a healthy path carries none, and a stalled one at most one per delay.

use std::collections::VecDeque;

use kuroshio_proto::{NodeId, ReplyAddress};

use super::Router;
use crate::attempts::Hop;
use crate::message::Header;
use crate::path_table::ACKNOWLEDGMENT_DELAY_US;
use crate::timer_queue::TICK_US;
use crate::{DeterministicMap, TOKEN_INDEX_SHIFT};

struct Arrival {
    /// This router's token, which increases in arrival order.
    token: u64,
    address: ReplyAddress,
    due_us: u64,
}

/// The relayed requests that no reply covers, by the router that sent them.
#[derive(Default)]
pub(super) struct UnacknowledgedRequests {
    arrivals: DeterministicMap<(NodeId, u64), VecDeque<Arrival>>,
    pub next_check_us: Option<u64>,
}

fn get_router_id(address: ReplyAddress) -> (NodeId, u64) {
    (address.node, address.token >> TOKEN_INDEX_SHIFT)
}

impl UnacknowledgedRequests {
    pub fn add_request(&mut self, now_us: u64, token: u64, address: ReplyAddress) {
        let due_us = (now_us + ACKNOWLEDGMENT_DELAY_US).next_multiple_of(TICK_US);
        self.arrivals.entry(get_router_id(address)).or_default().push_back(Arrival {
            token,
            address,
            due_us,
        });
        self.next_check_us.get_or_insert(due_us);
    }

    /// Records that the result of the request `token` is sent to `address`.
    pub fn record_result(&mut self, token: u64, address: ReplyAddress) {
        let Some(arrivals) = self.arrivals.get_mut(&get_router_id(address)) else { return };
        while arrivals.front().is_some_and(|arrival| arrival.token <= token) {
            arrivals.pop_front();
        }
    }

    /// Returns the latest request of each router whose earliest one is due.
    fn take_due_addresses(&mut self, now_us: u64) -> Vec<ReplyAddress> {
        if self.next_check_us.is_none_or(|check_us| now_us < check_us) {
            return Vec::new();
        }
        let addresses = (self.arrivals)
            .extract_if(|_, arrivals| arrivals.front().is_none_or(|arrival| arrival.due_us <= now_us))
            .filter_map(|(_, arrivals)| Some(arrivals.back()?.address))
            .collect();
        self.next_check_us = self.arrivals.values().map(|arrivals| arrivals[0].due_us).min();
        addresses
    }
}

impl<C> Router<C> {
    pub(super) fn send_acknowledgments(&mut self, now_us: u64) {
        for ReplyAddress { node, token } in self.unacknowledged_requests.take_due_addresses(now_us) {
            self.send_header(node, &Header::Acknowledgment { token });
        }
    }

    /// Handles an `Acknowledgment` of the request `token`, or its result.
    pub(super) fn handle_acknowledgment(&mut self, now_us: u64, sender: NodeId, token: u64) {
        // A long poll may have left before the link failed.
        let Some(pending) = self.pending.get(&token).filter(|pending| pending.request.wait_ms == 0) else {
            return;
        };
        let peer = self.paths.get_peer(sender);
        peer.record_answer(now_us);
        if let Some(sent_us) = pending.attempts.get_start_us(Hop::Relay(sender)) {
            peer.acknowledge_messages(sent_us);
        }
    }
}
