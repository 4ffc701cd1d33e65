//! Notices that a peer has stopped answering, about one round trip after the first message that it leaves unanswered.
//!
//! A relay acknowledges the requests that it holds, so a slow leader does not make it late. Any reply covers all
//! earlier messages. A peer whose queue grows keeps answering, so an overload does not make it late either.

use std::collections::VecDeque;

use super::latency::LatencyEstimate;
use crate::timer_queue::TICK_US;

/// The time after which a relay acknowledges a request that has no result, at its next tick.
pub(crate) const ACKNOWLEDGMENT_DELAY_US: u64 = 25_000;
/// The time beyond the usual latency after which a reply is late. It leaves 20 ms for lost packets and long turns.
const LATE_MARGIN_US: u64 = ACKNOWLEDGMENT_DELAY_US + TICK_US + 20_000;
/// A peer is late only after this time without any answer.
const MIN_SILENCE_US: u64 = 30_000;
/// A reply also covers the messages that were sent this much later, because they may have arrived first.
const REORDERING_US: u64 = 2_000;
/// Each late reply makes its peer count as this much slower, because the latency estimate takes a second to rise, and much longer
/// from probes alone. The penalties expire one after another.
const PENALTY_US: u64 = 100_000;
const PENALTY_DURATION_US: u64 = 2_000_000;
const MAX_PENALTY_DURATION_US: u64 = 5 * PENALTY_DURATION_US;

#[derive(Default)]
pub(super) struct Lateness {
    /// The send times of the messages that no reply covers, in ascending order.
    unacknowledged_us: VecDeque<u64>,
    /// The time at which a reply was late, if the peer has not answered since.
    pub late_us: Option<u64>,
    penalty_end_us: u64,
}

impl Lateness {
    /// Returns whether no earlier message awaits a reply.
    pub fn record_message(&mut self, now_us: u64) -> bool {
        let is_first = self.unacknowledged_us.is_empty() && self.late_us.is_none();
        if self.late_us.is_none() && self.unacknowledged_us.back().is_none_or(|&sent_us| sent_us < now_us) {
            self.unacknowledged_us.push_back(now_us);
        }
        is_first
    }

    /// Records a reply to the message of `sent_us`.
    pub fn acknowledge_messages(&mut self, sent_us: u64) {
        while self.unacknowledged_us.front().is_some_and(|&first_us| first_us <= sent_us + REORDERING_US) {
            self.unacknowledged_us.pop_front();
        }
    }

    /// Returns the tick at which the peer is late, if its silence since `silence_start_us` lasts.
    pub fn get_deadline_us(
        &self,
        rtt_us: u64,
        latency: &LatencyEstimate,
        silence_start_us: u64,
    ) -> Option<u64> {
        let sent_us = *self.unacknowledged_us.front()?;
        // The last samples of an unused peer may be those of a pause.
        let latency_us = latency.get_estimate_us().filter(|_| latency.is_current(sent_us));
        let due_us = sent_us + rtt_us.max(latency_us.unwrap_or(0)) + LATE_MARGIN_US;
        Some(due_us.max(silence_start_us + MIN_SILENCE_US).next_multiple_of(TICK_US))
    }

    pub fn mark_late(&mut self, now_us: u64) {
        self.unacknowledged_us.clear();
        self.late_us = Some(now_us);
        self.penalty_end_us =
            (self.penalty_end_us.max(now_us) + PENALTY_DURATION_US).min(now_us + MAX_PENALTY_DURATION_US);
    }

    /// Removes the penalty of the reply that was late at `late_us`, unless the peer had another. On a lossy path, several lost
    /// probes in a row look like an outage.
    pub fn remove_sole_penalty(&mut self, late_us: u64) {
        if self.penalty_end_us <= late_us + PENALTY_DURATION_US {
            self.penalty_end_us = 0;
        }
    }

    /// Ensures a penalty that lasts until enough probes have tested the peer's loss rate.
    pub fn presume_loss(&mut self, now_us: u64) {
        self.penalty_end_us = self.penalty_end_us.max(now_us + 2 * PENALTY_DURATION_US);
    }

    pub fn set_max_penalty(&mut self, now_us: u64) {
        self.penalty_end_us = now_us + MAX_PENALTY_DURATION_US;
    }

    pub fn get_penalty_us(&self, now_us: u64) -> u64 {
        PENALTY_US * self.penalty_end_us.saturating_sub(now_us).div_ceil(PENALTY_DURATION_US)
    }
}
