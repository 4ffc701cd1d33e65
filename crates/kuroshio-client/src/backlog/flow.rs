//! The calls of one class to one database.

use std::collections::BTreeSet;
use std::sync::Arc;

use kuroshio_proto::RequestClass;

use super::baseline::{Baseline, FlowLoad, Sample};
use super::window::{DelayWindow, MIN_SIZE, WindowPolicy};

pub(super) const FLOW_POLICY: WindowPolicy =
    WindowPolicy { target_delay_ms: 150.0, burst_size: 1024.0, slow_start_gain: 0.5 };

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct FlowKey {
    pub(crate) database: Arc<str>,
    pub(crate) class: RequestClass,
}

pub(super) struct Flow {
    pub key: FlowKey,
    pub window: DelayWindow,
    /// Tags ascend with the start of their calls.
    pub waiting_tags: BTreeSet<u64>,
    /// Whether the flow is in `Backlog::turns`.
    pub has_turn: bool,
    /// The round in which the flow has its next turn, unless it has `priority_count`.
    pub next_round: u64,
    /// The calls that may still pass a full window of the client, because answers have shown no delay.
    pub priority_count: u32,
    baseline: Option<Baseline>,
    /// The later of the latest reply and the time at which the window ceased to be empty.
    pub progress_ms: u64,
    /// The flow is stalled once its calls in flight have had no reply for this time.
    stall_timeout_ms: u64,
    /// Whether the latest call that left the window did so during a stall, which then outlasts an empty window.
    was_stalled: bool,
    /// The later of the end of the latest stall and the time at which the queue ceased to be empty.
    pub drain_start_ms: u64,
    /// The calls that were sent since `drain_start_ms`.
    drained_count: u64,
}

impl Flow {
    pub fn new(now_ms: u64, key: FlowKey) -> Self {
        Self {
            key,
            window: DelayWindow::new(FLOW_POLICY),
            waiting_tags: BTreeSet::new(),
            has_turn: false,
            next_round: 0,
            priority_count: 0,
            baseline: None,
            progress_ms: now_ms,
            stall_timeout_ms: 0,
            was_stalled: false,
            drain_start_ms: now_ms,
            drained_count: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.window.in_flight_count == 0 && self.waiting_tags.is_empty() && !self.has_turn
    }

    pub fn is_stalled(&self, now_ms: u64) -> bool {
        self.window.in_flight_count > 0 && now_ms >= self.progress_ms + self.stall_timeout_ms
    }

    /// A stalled flow has the smallest window, so that the backlog of an outage does not fill the gateways' memory.
    pub fn has_capacity(&self, now_ms: u64) -> bool {
        self.window.has_capacity()
            && (f64::from(self.window.in_flight_count) < MIN_SIZE || !self.is_stalled(now_ms))
    }

    /// Returns whether the queue needs more than `max_wait_ms` to drain. The rate of a shorter period, or that of a stall,
    /// predicts nothing.
    pub fn exceeds_wait(&self, now_ms: u64, max_wait_ms: u64) -> bool {
        let elapsed_ms = now_ms.saturating_sub(self.drain_start_ms) as f64;
        let max_wait_ms = max_wait_ms as f64;
        elapsed_ms >= max_wait_ms
            && self.waiting_tags.len() as f64 * elapsed_ms > self.drained_count as f64 * max_wait_ms
            && !self.is_stalled(now_ms)
    }

    pub fn push_call(&mut self, now_ms: u64, tag: u64) {
        if self.waiting_tags.is_empty() {
            (self.drain_start_ms, self.drained_count) = (now_ms, 0);
        }
        self.waiting_tags.insert(tag);
    }

    pub fn record_sent_call(&mut self, now_ms: u64, stall_timeout_ms: u64) {
        self.stall_timeout_ms = stall_timeout_ms;
        if self.window.in_flight_count == 0 && !self.was_stalled {
            self.progress_ms = now_ms;
        }
        self.window.in_flight_count += 1;
        self.drained_count += 1;
        self.priority_count = self.priority_count.saturating_sub(1);
    }

    pub fn record_ended_call(&mut self, now_ms: u64) {
        self.was_stalled = self.is_stalled(now_ms);
        self.window.in_flight_count -= 1;
    }

    pub fn record_reply(&mut self, now_ms: u64) {
        if self.is_stalled(now_ms) {
            (self.drain_start_ms, self.drained_count) = (now_ms, 0);
        }
        self.progress_ms = now_ms;
    }

    /// Returns the queue delay in `sample`.
    pub fn record_answer(&mut self, now_ms: u64, sample: Sample) -> f64 {
        self.record_reply(now_ms);
        let flow_load = match self.waiting_tags.is_empty() {
            true => FlowLoad::Unlimited,
            false if self.window.size < 2.0 * MIN_SIZE => FlowLoad::Minimal,
            false => FlowLoad::Backlogged,
        };
        let baseline = self.baseline.get_or_insert_with(|| Baseline::new(now_ms, sample));
        let delay_ms = baseline.record_sample(now_ms, sample, flow_load);
        self.window.record_answer(sample.latency_ms, delay_ms);
        self.priority_count = match FLOW_POLICY.is_delay_low(delay_ms) {
            true => (self.priority_count + 2).min(self.window.in_flight_count + 1),
            false => 0,
        };
        delay_ms
    }
}
