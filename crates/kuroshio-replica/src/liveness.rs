//! Tells a peer that has failed from one that is busy, when its messages stop.
//!
//! The host asks a thread of the peer that does nothing else. No answer ends the wait long before the election timeout. An
//! answer that the peer's event loops are late, but computing, extends it. Only shards within one region use probes.

use std::collections::BTreeMap;

use kuroshio_proto::{LivenessProbe, NodeId, PeerLiveness};

use crate::ReplicaOutput;
use crate::context::Context;
use crate::failure_detector::DecayingMaximum;

/// The shortest silence that starts a probe, and the interval between probes.
pub(crate) const PROBE_INTERVAL_US: u64 = 25_000;
/// A container's CPU quota pauses a process for less than this.
const MIN_PROBE_TIMEOUT_US: u64 = 100_000;
/// A peer that sends a message this soon after a probe's timeout had not failed, and doubles that timeout for a while.
const MAX_FALSE_SILENCE_US: u64 = 1_000_000;
/// The silence after which a busy peer counts as failed.
const MAX_BUSY_SILENCE_US: u64 = 3_000_000;
const MAX_PROBED_ROUND_TRIP_US: u64 = 5_000;

/// The probes of one peer since its last message.
#[derive(Default)]
struct ProbeSeries {
    running_probe: Option<LivenessProbe>,
    next_probe_us: u64,
    /// The latest number of `PeerLiveness::Busy`, and the time at which it was new.
    progress: Option<(u64, u64)>,
    /// The time at which the first probe timed out.
    timed_out_us: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Liveness {
    series: BTreeMap<NodeId, ProbeSeries>,
    required_timeout: DecayingMaximum,
}

impl Context {
    fn get_probe_timeout_us(&self) -> u64 {
        self.liveness.required_timeout.get_duration_us(self.clock.age_us).max(MIN_PROBE_TIMEOUT_US)
    }

    /// Records a message from `node`, which makes the result of a running probe obsolete.
    pub fn end_probes(&mut self, node: NodeId) {
        if let Some(ProbeSeries { timed_out_us: Some(timed_out_us), .. }) = self.liveness.series.remove(&node)
            && self.clock.age_us - timed_out_us <= MAX_FALSE_SILENCE_US
        {
            let timeout_us = 2 * self.get_probe_timeout_us();
            self.liveness.required_timeout.record_duration(self.clock.age_us, timeout_us);
        }
    }

    /// Returns the earliest time of the next probe of `node`, or `None` if one is running or none is possible.
    pub fn get_next_probe_us(&self, node: NodeId) -> Option<u64> {
        let series = self.liveness.series.get(&node);
        (node.get_region() == self.config.node.get_region()
            && self.config.timing.round_trip_us <= MAX_PROBED_ROUND_TRIP_US
            && series.is_none_or(|series| series.running_probe.is_none()))
        .then(|| series.map_or(0, |series| series.next_probe_us))
    }

    /// Probes `node` unless its last probe is running or recent.
    pub fn probe_peer(&mut self, node: NodeId) {
        let started_us = self.clock.time_us;
        if self.get_next_probe_us(node).is_some_and(|next_us| started_us >= next_us) {
            let probe = LivenessProbe { node, timeout_us: self.get_probe_timeout_us(), started_us };
            self.liveness.series.entry(node).or_default().running_probe = Some(probe);
            self.metrics.liveness_probe_count += 1;
            self.outbox.outputs.push(ReplicaOutput::ProbeLiveness(probe));
        }
    }

    /// Records the result of `probe`, and returns whether its peer has sent nothing since its start.
    pub fn record_probe_result(&mut self, probe: LivenessProbe, result: PeerLiveness) -> bool {
        let series = self.liveness.series.get_mut(&probe.node);
        let Some(series) = series.filter(|series| series.running_probe == Some(probe)) else { return false };
        (series.running_probe, series.next_probe_us) = (None, self.clock.time_us + PROBE_INTERVAL_US);
        match result {
            PeerLiveness::Silent => _ = series.timed_out_us.get_or_insert(self.clock.age_us),
            PeerLiveness::Busy(number) if series.progress.is_none_or(|(previous, _)| previous != number) => {
                series.progress = Some((number, self.clock.time_us));
            }
            PeerLiveness::Busy(_) | PeerLiveness::Inconclusive => {}
        }
        true
    }

    /// Returns whether `node`, which has sent nothing for `silence_us`, is computing and still worth the wait.
    pub fn is_peer_busy(&self, node: NodeId, silence_us: u64) -> bool {
        let Some(ProbeSeries { progress: Some((_, progress_us)), timed_out_us: None, .. }) =
            self.liveness.series.get(&node)
        else {
            return false;
        };
        silence_us < MAX_BUSY_SILENCE_US
            && self.clock.time_us - progress_us < self.config.timing.election_timeout_us * 2 / 3
    }

    /// Returns whether a probe of `node` has been unanswered for half of its timeout.
    pub fn is_probe_overdue(&self, node: NodeId) -> bool {
        let probe = self.liveness.series.get(&node).and_then(|series| series.running_probe);
        probe.is_some_and(|probe| self.clock.time_us - probe.started_us >= probe.timeout_us / 2)
    }
}
