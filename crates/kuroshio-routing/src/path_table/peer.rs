//! What a router knows about its round trips to one peer.
//!
//! Only an *answer* to a recent message shows that both directions work. The peer's own requests do not, and neither does
//! the result of a long poll.

use super::latency::LatencyEstimate;
use super::lateness::Lateness;

pub(super) const PROBE_INTERVAL_US: u64 = 250_000;
/// The interval for a failed ingress that no request needs.
const IDLE_PROBE_INTERVAL_US: u64 = 1_000_000;
/// The time for which a peer that a request has avoided gets probes, so that the next request knows of its recovery.
const MONITORING_DURATION_US: u64 = 10_000_000;
/// A sample that is this late starts a burst of probes, because sparse requests would take seconds to confirm it.
const BURST_THRESHOLD_US: u64 = 40_000;
const BURST_PROBE_INTERVAL_US: u64 = 30_000;
const BURST_DURATION_US: u64 = 700_000;
/// The minimum time between the starts of two bursts, which bounds their cost on saturated nodes.
const BURST_SPACING_US: u64 = 10_000_000;
/// A peer that was late for this long has had an outage, which shows nothing about its speed or its loss rate.
const MIN_OUTAGE_US: u64 = 3 * PROBE_INTERVAL_US;
/// It covers the rest of a graceful stop.
const STOP_ANNOUNCEMENT_LIFETIME_US: u64 = 10_000_000;
/// The longest pause between the questions to a slow or silent peer.
const MAX_PACING_US: u64 = 1_000_000;

#[derive(Default)]
pub(crate) struct PeerState {
    /// The time of the latest answer.
    pub answered_us: Option<u64>,
    /// Whether the link's send queue is over its bound.
    pub is_congested: bool,
    /// The bytes of requests that a link with a bottleneck takes until the host's next report.
    pub allowance_bytes: Option<usize>,
    /// The round-trip time that the transport measures, or 0.
    pub measured_rtt_us: u64,
    /// The time at which an answer was overdue or the connection was lost, if the peer has not answered since.
    pub(super) failed_us: Option<u64>,
    /// The time at which the peer announced its stop, unless it has since failed and answered again.
    pub stopping_us: Option<u64>,
    /// The time of the first probe or query since the latest answer.
    pub(super) awaited_since_us: Option<u64>,
    /// The recent time from such a question to the next answer. It falls by at most half per answer.
    answer_delay_us: u64,
    /// The earliest time of the next probe, if the peer is in this region.
    pub(super) paced_probe_us: u64,
    pub(super) latency: LatencyEstimate,
    pub(super) lateness: Lateness,
    /// Whether it is one of the ingresses to which the host keeps a warm link.
    pub(super) is_ingress: bool,
    last_probe_us: Option<u64>,
    first_unanswered_probe_us: Option<u64>,
    monitoring_end_us: u64,
    burst_start_us: Option<u64>,
}

/// Returns whether `event_us` is less than `duration_us` before `now_us`.
pub(super) fn is_recent(now_us: u64, event_us: Option<u64>, duration_us: u64) -> bool {
    event_us.is_some_and(|event_us| now_us < event_us + duration_us)
}

impl PeerState {
    pub fn has_failed(&self) -> bool {
        self.failed_us.is_some()
    }

    pub fn is_late(&self) -> bool {
        self.lateness.late_us.is_some()
    }

    /// Returns `stopping_us` unless it has expired, because a router without requests does not notice the restart.
    pub(super) fn get_stopping_us(&self, now_us: u64) -> Option<u64> {
        self.stopping_us.filter(|&stopping_us| now_us < stopping_us + STOP_ANNOUNCEMENT_LIFETIME_US)
    }

    pub fn is_link_full(&self) -> bool {
        self.is_congested || self.allowance_bytes == Some(0)
    }

    /// Returns whether a copy through this peer is likely to overtake a late attempt. Among saturated nodes none is.
    pub fn accepts_hedge(&self, now_us: u64) -> bool {
        !self.has_failed() && !self.has_bottleneck() && self.lateness.get_penalty_us(now_us) == 0
    }

    /// Returns whether the link has a bottleneck. Requests then measure this node's own send queue, which probes overtake.
    pub fn has_bottleneck(&self) -> bool {
        self.is_congested || self.allowance_bytes.is_some()
    }

    /// Returns whether the results of this ingress do not show that it is as good as before.
    pub(super) fn needs_comparison(&self, now_us: u64) -> bool {
        self.latency.is_rising(now_us) || self.has_bottleneck()
    }

    /// Returns the time that the peer takes to answer a probe or a query, as far as it is known.
    pub fn get_answer_delay_us(&self, now_us: u64) -> u64 {
        self.answer_delay_us.max(self.awaited_since_us.map_or(0, |start_us| now_us.saturating_sub(start_us)))
    }

    /// Returns the pause after a question. Every node of a region may ask the same slow peer, and each question costs it as much
    /// as a request, so the pause grows with the delay of its answers.
    pub fn get_pacing_us(&self, now_us: u64) -> u64 {
        self.get_answer_delay_us(now_us).max(4 * self.answer_delay_us).min(MAX_PACING_US)
    }

    pub fn record_answer(&mut self, now_us: u64) {
        if let Some(start_us) = self.awaited_since_us.take() {
            self.answer_delay_us =
                now_us.saturating_sub(start_us).min(MAX_PACING_US).max(self.answer_delay_us / 2);
        }
        self.answered_us = Some(now_us);
        if let Some(late_us) =
            self.lateness.late_us.take().filter(|late_us| late_us + MIN_OUTAGE_US <= now_us)
        {
            self.lateness.remove_sole_penalty(late_us);
        }
        if self.failed_us.take().is_some() {
            (self.monitoring_end_us, self.stopping_us) = (0, None);
        }
    }

    /// Records a reply to the message of `sent_us`.
    pub fn acknowledge_messages(&mut self, sent_us: u64) {
        self.lateness.acknowledge_messages(sent_us);
    }

    pub(super) fn record_latency(&mut self, now_us: u64, latency_us: u64) {
        self.latency.record_sample(now_us, latency_us);
        if self.latency.is_rising(now_us)
            && latency_us.checked_sub(BURST_THRESHOLD_US) > self.latency.get_estimate_us()
        {
            self.start_burst(now_us);
        }
    }

    pub(super) fn start_burst(&mut self, now_us: u64) {
        if !is_recent(now_us, self.burst_start_us, BURST_SPACING_US) && !self.has_failed() {
            self.burst_start_us = Some(now_us);
        }
    }

    /// Records a probe, unless the last one is within `interval_us`. Returns whether it did.
    pub(super) fn try_record_probe(&mut self, now_us: u64, interval_us: u64) -> bool {
        let is_due = !is_recent(now_us, self.last_probe_us, interval_us) && now_us >= self.paced_probe_us;
        if is_due {
            self.last_probe_us = Some(now_us);
            self.first_unanswered_probe_us.get_or_insert(now_us);
        }
        is_due
    }

    /// Records the answer to the probe of `sent_us`. The loss of earlier probes counts as latency, as it would for a request.
    pub(super) fn record_pong(&mut self, now_us: u64, sent_us: u64) {
        let start_us = self
            .first_unanswered_probe_us
            .take_if(|first_us| *first_us <= sent_us)
            .filter(|&first_us| self.latency.is_current(first_us))
            .unwrap_or(sent_us);
        // The time of a previous process's probe may be in the future.
        if let Some(latency_us) = now_us.checked_sub(start_us) {
            self.record_latency(now_us, latency_us);
        }
        self.record_answer(now_us);
        self.acknowledge_messages(sent_us);
    }

    pub(super) fn extend_monitoring(&mut self, now_us: u64) {
        self.monitoring_end_us = now_us + MONITORING_DURATION_US;
    }

    /// Returns the time of the next probe that needs no request as its cause.
    pub(super) fn get_next_probe_us(&self, now_us: u64) -> Option<u64> {
        let (previous_us, interval_us) = if is_recent(now_us, self.burst_start_us, BURST_DURATION_US) {
            (self.last_probe_us, BURST_PROBE_INTERVAL_US)
        } else if now_us < self.monitoring_end_us {
            (self.last_probe_us, PROBE_INTERVAL_US)
        } else if self.is_ingress && self.has_failed() {
            (self.last_probe_us, IDLE_PROBE_INTERVAL_US)
        } else {
            return None;
        };
        Some(previous_us.map_or(now_us, |previous_us| previous_us + interval_us).max(self.paced_probe_us))
    }
}
