//! Tells a peer that has failed from one that is busy, when its messages stop.
//!
//! The host asks a thread of the peer that does nothing else. No answer ends the wait long before the election timeout. An
//! answer that the peer's event loops are late, but computing, extends it. Only shards within one region use probes.
//! Between regions, the host's report that the peer acknowledges no packet replaces the result of a probe.

use std::collections::BTreeMap;

use kuroshio_proto::{LivenessProbe, NodeId, PeerLiveness};

use crate::ReplicaOutput;
use crate::context::Context;
use crate::outage::ConnectionFailure;

/// The shortest silence that starts a probe, and the interval between probes.
pub(crate) const PROBE_INTERVAL_US: u64 = 25_000;
/// A container's CPU quota pauses a process for less than this.
const MIN_PROBE_TIMEOUT_US: u64 = 100_000;
/// The pause of its leader that costs a busy shard less than an election would.
const BUSY_SHARD_PAUSE_US: u64 = 450_000;
/// The silence after which a busy peer counts as failed.
const MAX_BUSY_SILENCE_US: u64 = 3_000_000;
/// The longest pause of a leader in another region that causes no election. Tolerating a pause delays the failover by as much.
const MAX_REMOTE_PAUSE_US: u64 = 1_000_000;
const MAX_PROBED_ROUND_TRIP_US: u64 = 5_000;

/// The probes of one peer since its last message.
#[derive(Default)]
struct ProbeSeries {
    running_probe: Option<LivenessProbe>,
    next_probe_us: u64,
    /// The latest number of `PeerLiveness::Busy`, and the time at which it was new.
    progress: Option<(u64, u64)>,
    has_timed_out: bool,
    /// Whether a probe took at least `MIN_PROBE_TIMEOUT_US`.
    has_late_result: bool,
}

#[derive(Default)]
pub(crate) struct Liveness {
    series: BTreeMap<NodeId, ProbeSeries>,
}

fn is_probe_late(probe: LivenessProbe, time_us: u64) -> bool {
    time_us - probe.started_us >= MIN_PROBE_TIMEOUT_US
}

impl Context {
    /// Returns a timeout that exceeds the recent pauses by a quarter.
    fn get_probe_timeout_us(&self) -> u64 {
        (self.detector.get_recent_pause_us(&self.clock) * 5 / 4)
            .max(MIN_PROBE_TIMEOUT_US)
            .max(self.get_tolerated_pause_us())
    }

    /// Returns the pause of a leader that causes no election, whatever the recent delays.
    pub fn get_tolerated_pause_us(&self) -> u64 {
        if self.is_shard_busy() { BUSY_SHARD_PAUSE_US } else { 0 }
    }

    /// Records a message from `node`, which ends its silence and makes the result of a running probe obsolete.
    pub fn record_peer_message(&mut self, node: NodeId) {
        let was_paused = self.liveness.series.remove(&node).is_some_and(|series| {
            series.has_timed_out
                || series.has_late_result
                || series.running_probe.is_some_and(|probe| is_probe_late(probe, self.clock.time_us))
        });
        let is_remote = node.get_region() != self.config.node.get_region();
        self.detector.record_message(node, was_paused || is_remote, &self.clock);
    }

    /// Returns whether the connection to `node` in another region has stalled for longer than its recent delays, or than
    /// `MAX_REMOTE_PAUSE_US`.
    pub fn has_stall_timed_out(&self, node: NodeId) -> bool {
        let max_silence_us = MAX_REMOTE_PAUSE_US + self.config.timing.heartbeat_interval_us;
        let timeout_us = self.get_probe_timeout_us().min(max_silence_us);
        self.outages.get_failure(node) == Some(ConnectionFailure::Stall)
            && self.outages.measure_silence_us(node, self.clock.age_us) >= timeout_us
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
        series.has_late_result |= is_probe_late(probe, self.clock.time_us);
        match result {
            PeerLiveness::Silent => series.has_timed_out = true,
            PeerLiveness::Busy(number) if series.progress.is_none_or(|(previous, _)| previous != number) => {
                series.progress = Some((number, self.clock.time_us));
            }
            PeerLiveness::Busy(_) | PeerLiveness::Inconclusive => {}
        }
        true
    }

    /// Returns whether `node`, which has sent nothing for `silence_us`, is computing and still worth the wait.
    pub fn is_peer_busy(&self, node: NodeId, silence_us: u64) -> bool {
        let Some(ProbeSeries { progress: Some((_, progress_us)), has_timed_out: false, .. }) =
            self.liveness.series.get(&node)
        else {
            return false;
        };
        silence_us < MAX_BUSY_SILENCE_US
            && self.clock.time_us - progress_us < self.config.timing.election_timeout_us * 2 / 3
    }

    /// Returns whether a probe of `node` is unanswered, and within half of `MIN_PROBE_TIMEOUT_US` of its timeout.
    pub fn is_probe_overdue(&self, node: NodeId) -> bool {
        let probe = self.liveness.series.get(&node).and_then(|series| series.running_probe);
        probe.is_some_and(|probe| {
            self.clock.time_us - probe.started_us >= probe.timeout_us - MIN_PROBE_TIMEOUT_US / 2
        })
    }
}
