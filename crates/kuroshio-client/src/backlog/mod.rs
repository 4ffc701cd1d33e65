//! The calls that wait in the client, so that the queues of sockets and streams, which are not fair, stay short.
//!
//! A call needs a [`Permit`] of two windows: that of its flow, which confines the backlog of one database, and that of the client,
//! which bounds the sum of many light flows. Each flow is first in, first out, and flows take turns for the client's window.
//!
//! The client's window protects only the queues that all flows share. So a flow whose answers show no delay passes it, and a
//! call stops counting in it once it is refused or overdue. The outage or overload of a region then does not delay the others.

mod baseline;
mod flow;
mod window;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;
use slab::Slab;

use self::baseline::Sample;
pub(crate) use self::flow::FlowKey;
use self::flow::{FLOW_POLICY, Flow};
use self::window::{DelayWindow, WindowPolicy};

/// Twice that of a flow, so that one flow cannot fill the client's window. With a slow start, the answers of a few idle nodes
/// would outweigh those of saturated ones.
const CLIENT_POLICY: WindowPolicy = WindowPolicy {
    target_delay_ms: 2.0 * FLOW_POLICY.target_delay_ms,
    burst_size: 2.0 * FLOW_POLICY.burst_size,
    slow_start_gain: 0.0,
};
/// A call is overdue after twice the latency that 95% of the answers stay below, within these bounds. With a fixed time, the calls
/// of an overload that has exceeded it would escape the client's window.
const MIN_OVERDUE_MS: f64 = 1000.0;
const MAX_OVERDUE_MS: f64 = 5000.0;
/// The changes of that time by a later and by an earlier answer.
const OVERDUE_GROWTH: f64 = 1.01;
const OVERDUE_DECAY: f64 = 0.9995;
/// The unused turns that a flow may make up for. With thousands of flows a round takes a second, which the calls of a flow below
/// its share would otherwise wait for.
const MAX_SAVED_TURN_COUNT: u64 = 16;
/// The round of the turns that need no capacity of the client's window.
const PRIORITY_ROUND: u64 = 0;
/// The time for which an idle flow keeps its baseline.
const IDLE_FLOW_TIMEOUT_MS: u64 = 60_000;

/// The position of one call in the windows.
pub(crate) struct Permit {
    flow_index: usize,
    sent_ms: u64,
    /// The calls of the flow that were in flight at `sent_ms`.
    load: u32,
    /// The time until which the call counts in the client's window, or `None` once it has left that.
    expiry_ms: Option<u64>,
    /// The latency of a refused call includes its backoffs.
    was_refused: bool,
}

pub(crate) struct Backlog {
    flows: Slab<Flow>,
    flow_indexes: HashMap<FlowKey, usize>,
    client_window: DelayWindow,
    overdue_ms: f64,
    /// The flows that wait only for `client_window`: the round of each, a number that orders those of one round, and its index.
    turns: BinaryHeap<Reverse<(u64, u64, usize)>>,
    turn_count: u64,
    /// The latest round in which a flow has had its turn.
    round: u64,
    /// The flow whose queue was the longest when it last grew. It may have been removed.
    longest_index: usize,
    /// The next element of `flows` that is tested for idleness.
    sweep_index: usize,
}

impl Backlog {
    pub(crate) fn new() -> Self {
        Self {
            flows: Slab::new(),
            flow_indexes: HashMap::default(),
            client_window: DelayWindow::new(CLIENT_POLICY),
            overdue_ms: MIN_OVERDUE_MS,
            turns: BinaryHeap::new(),
            turn_count: 0,
            round: PRIORITY_ROUND + 1 + MAX_SAVED_TURN_COUNT,
            longest_index: 0,
            sweep_index: 0,
        }
    }

    /// Returns the index of the flow with `key`, which stays valid while that flow has a call.
    pub(crate) fn open_flow(&mut self, now_ms: u64, key: &FlowKey) -> usize {
        if let Some(&index) = self.flow_indexes.get(key) {
            return index;
        }
        // Two tests per insertion bound the table by twice the recent flows.
        for _ in 0..2 {
            self.sweep_index = (self.sweep_index + 1) % self.flows.capacity().max(1);
            let is_expired =
                |flow: &Flow| flow.is_idle() && now_ms >= flow.progress_ms + IDLE_FLOW_TIMEOUT_MS;
            if self.flows.get(self.sweep_index).is_some_and(is_expired) {
                self.flow_indexes.remove(&self.flows.remove(self.sweep_index).key);
            }
        }
        let index = self.flows.insert(Flow::new(now_ms, key.clone()));
        self.flow_indexes.insert(key.clone(), index);
        index
    }

    pub(crate) fn count_waiting_calls(&self, flow_index: usize) -> usize {
        self.flows.get(flow_index).map_or(0, |flow| flow.waiting_tags.len())
    }

    pub(crate) fn is_stalled(&self, now_ms: u64, flow_index: usize) -> bool {
        self.flows[flow_index].is_stalled(now_ms)
    }

    /// Returns the time since which the queue of the flow has been draining without a stall.
    pub(crate) fn get_drain_start_ms(&self, flow_index: usize) -> u64 {
        self.flows[flow_index].drain_start_ms
    }

    /// Returns whether a new call of the flow is expected to wait for more than `max_wait_ms`.
    pub(crate) fn exceeds_wait(&self, now_ms: u64, flow_index: usize, max_wait_ms: u64) -> bool {
        self.flows[flow_index].exceeds_wait(now_ms, max_wait_ms)
    }

    /// Returns the newest call of the longest queue, if that would still be longer than the queue of `flow_index`.
    pub(crate) fn find_evictable_call(&self, flow_index: usize) -> Option<u64> {
        let tags = &self.flows.get(self.longest_index)?.waiting_tags;
        tags.last().copied().filter(|_| tags.len() > self.count_waiting_calls(flow_index) + 1)
    }

    /// Returns a permit for the new call `tag`, or else queues it.
    pub(crate) fn add_call(&mut self, now_ms: u64, flow_index: usize, tag: u64) -> Option<Permit> {
        let flow = &mut self.flows[flow_index];
        let has_capacity = self.client_window.has_capacity();
        assert!(
            !has_capacity || self.turns.is_empty(),
            "{} flows wait for a window with capacity",
            self.turns.len()
        );
        if flow.waiting_tags.is_empty()
            && flow.has_capacity(now_ms)
            && (has_capacity || flow.priority_count > 0)
        {
            return Some(self.issue_permit(now_ms, flow_index));
        }
        flow.push_call(now_ms, tag);
        if flow.waiting_tags.len() > self.count_waiting_calls(self.longest_index) {
            self.longest_index = flow_index;
        }
        self.request_turn(now_ms, flow_index);
        None
    }

    pub(crate) fn remove_waiting_call(&mut self, flow_index: usize, tag: u64) {
        let was_waiting = self.flows[flow_index].waiting_tags.remove(&tag);
        assert!(was_waiting, "the call {tag} is not in the queue of the flow {flow_index}");
    }

    /// Returns the flow and the tag of the next call for which both windows have capacity. It stays in its queue until
    /// [`Self::release_call`] or [`Self::remove_waiting_call`].
    pub(crate) fn peek_call(&mut self) -> Option<(usize, u64)> {
        while let Some(&Reverse((round, _, flow_index))) = self.turns.peek()
            && (round == PRIORITY_ROUND || self.client_window.has_capacity())
        {
            let flow = &mut self.flows[flow_index];
            if let Some(&tag) = flow.waiting_tags.first() {
                return Some((flow_index, tag));
            }
            flow.has_turn = false;
            self.turns.pop();
        }
        None
    }

    /// Removes the call that [`Self::peek_call`] has returned, and ends the turn of its flow.
    pub(crate) fn release_call(&mut self, now_ms: u64) -> Permit {
        let Reverse((round, _, flow_index)) = self.turns.pop().expect("peek_call has returned a call");
        let flow = &mut self.flows[flow_index];
        self.round = self.round.max(round);
        flow.next_round = flow.next_round.max(round + 1);
        flow.has_turn = false;
        flow.waiting_tags.pop_first();
        let permit = self.issue_permit(now_ms, flow_index);
        self.request_turn(now_ms, flow_index);
        permit
    }

    fn issue_permit(&mut self, now_ms: u64, flow_index: usize) -> Permit {
        let flow = &mut self.flows[flow_index];
        let expiry_ms = (!flow.is_stalled(now_ms)).then_some(now_ms + self.overdue_ms as u64);
        flow.record_sent_call(now_ms, self.overdue_ms as u64);
        self.client_window.in_flight_count += u32::from(expiry_ms.is_some());
        Permit {
            flow_index,
            sent_ms: now_ms,
            load: flow.window.in_flight_count,
            expiry_ms,
            was_refused: false,
        }
    }

    fn request_turn(&mut self, now_ms: u64, flow_index: usize) {
        let flow = &mut self.flows[flow_index];
        if !flow.has_turn && !flow.waiting_tags.is_empty() && flow.has_capacity(now_ms) {
            flow.has_turn = true;
            let round = match flow.priority_count {
                0 => flow.next_round.max(self.round - MAX_SAVED_TURN_COUNT),
                _ => PRIORITY_ROUND,
            };
            self.turn_count += 1;
            self.turns.push(Reverse((round, self.turn_count, flow_index)));
        }
    }

    /// Records the answer to the call with `permit`. [`Self::return_permit`] must follow.
    pub(crate) fn record_answer(&mut self, now_ms: u64, permit: &Permit) {
        let latency_ms = now_ms.saturating_sub(permit.sent_ms) as f64;
        let delay_ms =
            self.flows[permit.flow_index].record_answer(now_ms, Sample { latency_ms, load: permit.load });
        if !permit.was_refused {
            self.client_window.record_answer(latency_ms, delay_ms);
            let factor = if 2.0 * latency_ms > self.overdue_ms { OVERDUE_GROWTH } else { OVERDUE_DECAY };
            self.overdue_ms = (self.overdue_ms * factor).clamp(MIN_OVERDUE_MS, MAX_OVERDUE_MS);
        }
    }

    /// Records that an attempt was refused as `Overloaded`. The call keeps `permit`, so that no other takes its turn.
    pub(crate) fn record_overload(&mut self, now_ms: u64, permit: &mut Permit) {
        permit.was_refused = true;
        self.leave_client_window(permit);
        let flow = &mut self.flows[permit.flow_index];
        flow.record_reply(now_ms);
        flow.window.record_refusal();
        self.request_turn(now_ms, permit.flow_index);
    }

    /// Removes `permit` from the client's window if its call is overdue.
    pub(crate) fn expire_permit(&mut self, now_ms: u64, permit: &mut Permit) {
        if now_ms >= permit.get_expiry_ms() {
            self.leave_client_window(permit);
        }
    }

    fn leave_client_window(&mut self, permit: &mut Permit) {
        self.client_window.in_flight_count -= u32::from(permit.expiry_ms.take().is_some());
    }

    pub(crate) fn return_permit(&mut self, now_ms: u64, mut permit: Permit) {
        self.leave_client_window(&mut permit);
        self.flows[permit.flow_index].record_ended_call(now_ms);
        self.request_turn(now_ms, permit.flow_index);
    }
}

#[cfg(test)]
impl Backlog {
    /// Returns whether no window or queue has a call.
    pub(crate) fn is_empty(&self) -> bool {
        self.client_window.in_flight_count == 0 && self.flows.iter().all(|(_, flow)| flow.is_idle())
    }
}

impl Permit {
    pub(crate) fn get_flow_index(&self) -> usize {
        self.flow_index
    }

    /// Returns the time for [`Backlog::expire_permit`], or `u64::MAX` if that would change nothing.
    pub(crate) fn get_expiry_ms(&self) -> u64 {
        self.expiry_ms.unwrap_or(u64::MAX)
    }
}
