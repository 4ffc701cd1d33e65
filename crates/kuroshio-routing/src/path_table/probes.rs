//! Sends probes, and detects the peers that do not answer.

use kuroshio_proto::{NodeId, RegionId};

use super::PathTable;
use super::peer::PROBE_INTERVAL_US;
use crate::message::{OnwardPath, Probe};
use crate::timer_queue::TICK_US;

/// The time beyond the round trip after which an unanswered probe or query shows a failure, and the minimum of that timeout.
/// The minimum exceeds the replacement of a silent leader, whose requests would gain nothing from another path.
const ANSWER_MARGIN_US: u64 = 100_000;
const MIN_ANSWER_TIMEOUT_US: u64 = 400_000;
/// A follower notices this delay well before a gateway takes the same delay for a failure.
const SLOW_LEADER_DELAY_US: u64 = 100_000;
/// While all relays of a region have failed, this many of its other nodes get a probe per interval. The rate bounds the
/// handshakes that a region gets at the end of its outage.
const SCAN_NODE_COUNT: usize = 3;
const SCAN_INTERVAL_US: u64 = 1_000_000;
/// After a longer pause, a scan starts again with the first nodes.
const SCAN_RESTART_US: u64 = 60_000_000;
/// A timer that fires this late shows a pause of this process.
const PAUSE_THRESHOLD_US: u64 = 2 * TICK_US;

/// What one run of the timers has found.
#[derive(Default)]
pub(crate) struct PeerChanges {
    pub has_new_failure: bool,
    pub has_new_late_peer: bool,
}

impl PathTable {
    /// Returns the probes that the router must send.
    pub fn take_probes(&mut self) -> Vec<(NodeId, Probe)> {
        std::mem::take(&mut self.unsent_probes)
    }

    /// Returns the time at which [`Self::check_peers`] has work.
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        self.next_check_us
    }

    /// Probes `peer`, unless its last probe is within `interval_us`.
    pub fn probe_peer(&mut self, now_us: u64, peer: NodeId, interval_us: u64) {
        if self.get_peer(peer).try_record_probe(now_us, interval_us) {
            self.get_peer(peer).paced_probe_us = now_us + self.get_pacing_us(now_us, peer);
            self.send_probe(peer, Probe { sent_us: now_us, destination: None });
        }
    }

    /// Returns the least time from a question to `peer` until the next one. Few nodes of another region ask the same peer.
    pub fn get_pacing_us(&self, now_us: u64, peer: NodeId) -> u64 {
        let state = self.peers.get(&peer).filter(|_| peer.get_region() == self.node.get_region());
        state.map_or(0, |state| state.get_pacing_us(now_us))
    }

    /// Probes `leader`, and returns whether it is too slow to be worth a relay through this node.
    pub fn check_slow_leader(&mut self, now_us: u64, leader: NodeId) -> bool {
        self.probe_peer(now_us, leader, SLOW_LEADER_DELAY_US);
        self.get_peer(leader).get_answer_delay_us(now_us) > self.get_rtt_us(leader) + SLOW_LEADER_DELAY_US
    }

    /// Probes `peer`, which has left a request unanswered, and with `includes_alternatives` the other relays of its region.
    pub fn probe_overdue_peer(&mut self, now_us: u64, peer: NodeId, includes_alternatives: bool) {
        self.probe_peer(now_us, peer, PROBE_INTERVAL_US);
        if includes_alternatives {
            for relay in self.list_relays(now_us, peer.get_region()) {
                self.probe_peer(now_us, relay.hop.get_node(), PROBE_INTERVAL_US);
            }
        }
    }

    pub(super) fn send_probe(&mut self, peer: NodeId, probe: Probe) {
        self.unsent_probes.push((peer, probe));
        self.await_acknowledgment(probe.sent_us, peer);
        self.await_answer(probe.sent_us, peer);
    }

    /// Records that `peer` was sent a small message which it answers or acknowledges promptly.
    pub fn await_acknowledgment(&mut self, now_us: u64, peer: NodeId) {
        if self.get_peer(peer).lateness.record_message(now_us) {
            self.schedule_check(now_us, peer);
        }
    }

    /// Records that `peer` was sent a message which it answers at once.
    pub fn await_answer(&mut self, now_us: u64, peer: NodeId) {
        self.get_peer(peer).awaited_since_us.get_or_insert(now_us);
        self.schedule_check(now_us, peer);
    }

    pub fn record_failure(&mut self, now_us: u64, peer: NodeId) {
        self.get_peer(peer).failed_us.get_or_insert(now_us);
        self.schedule_check(now_us, peer);
    }

    /// Records the time that a request and its result have spent between this router and that of `peer`.
    pub fn record_latency(&mut self, now_us: u64, peer: NodeId, latency_us: u64) {
        let state = self.get_peer(peer);
        state.record_latency(now_us, latency_us);
        if state.latency.is_rising(now_us) {
            self.schedule_check(now_us, peer);
        }
    }

    pub fn handle_pong(&mut self, now_us: u64, peer: NodeId, probe: Probe, onward_path: Option<OnwardPath>) {
        let is_first_answer = self.get_relays(peer.get_region()).iter().all(|&relay| self.has_failed(relay));
        self.get_peer(peer).record_pong(now_us, probe.sent_us);
        self.schedule_check(now_us, peer);
        if let Some(destination) = probe.destination {
            self.record_report(now_us, peer, destination, probe.sent_us, onward_path);
        }
        if let Some(region) = self.regions.get_mut(&peer.get_region())
            && is_first_answer
            && peer.get_region() != self.node.get_region()
            && region.nodes.contains(&peer)
            && !region.relays.contains(&peer)
        {
            region.relays.truncate(self.ingress_count);
            region.relays.push(peer);
            // One answer does not show that its path is better than that of the failed ingresses.
            self.get_peer(peer).lateness.set_max_penalty(now_us);
        }
    }

    /// Probes `peer` for some time, because a request has avoided it.
    pub(super) fn monitor_peer(&mut self, now_us: u64, peer: NodeId) {
        self.get_peer(peer).extend_monitoring(now_us);
        self.schedule_check(now_us, peer);
    }

    /// Probes further nodes of a region whose relays have all failed. It starts with the first, which are the oldest of each zone.
    pub(super) fn scan_region(&mut self, now_us: u64, id: RegionId) {
        let Some(region) = self.regions.get_mut(&id).filter(|region| region.next_scan_us <= now_us) else {
            return;
        };
        let mut nodes: Vec<_> =
            region.nodes.iter().copied().filter(|node| !region.relays.contains(node)).collect();
        if region.next_scan_us + SCAN_RESTART_US <= now_us {
            region.scanned_count = 0;
        }
        let first_index = region.scanned_count % nodes.len().max(1);
        nodes.rotate_left(first_index);
        nodes.truncate(SCAN_NODE_COUNT);
        region.scanned_count += nodes.len();
        region.next_scan_us = now_us + SCAN_INTERVAL_US;
        // No request depends on these nodes, so their answers are not awaited.
        let probe = Probe { sent_us: now_us, destination: None };
        self.unsent_probes.extend(nodes.into_iter().map(|node| (node, probe)));
    }

    /// Runs the timers that are due.
    pub fn check_peers(&mut self, now_us: u64) -> PeerChanges {
        let mut changes = PeerChanges::default();
        let Some(check_us) = self.next_check_us.take_if(|check_us| *check_us <= now_us) else {
            return changes;
        };
        if check_us + PAUSE_THRESHOLD_US <= now_us {
            self.resumed_us = now_us;
        }
        for peer in std::mem::take(&mut self.timed_peers) {
            if self.get_late_deadline_us(peer).is_some_and(|deadline_us| deadline_us <= now_us) {
                changes.has_new_late_peer |= self.handle_late_reply(now_us, peer);
            }
            if self.get_answer_deadline_us(peer).is_some_and(|deadline_us| deadline_us <= now_us) {
                self.get_peer(peer).failed_us = Some(now_us);
                changes.has_new_failure = true;
            }
            if self.get_peer(peer).get_next_probe_us(now_us).is_some_and(|probe_us| probe_us <= now_us) {
                self.probe_peer(now_us, peer, 0);
            }
            self.schedule_check(now_us, peer);
        }
        changes
    }

    /// Returns whether `peer` is now late. Behind a bottleneck, the message may still be in this node's own send queue.
    fn handle_late_reply(&mut self, now_us: u64, peer: NodeId) -> bool {
        let state = self.get_peer(peer);
        if state.has_bottleneck() {
            state.acknowledge_messages(now_us);
            return false;
        }
        state.lateness.mark_late(now_us);
        let is_ingress = state.is_ingress;
        if is_ingress {
            state.start_burst(now_us);
        }
        self.probe_overdue_peer(now_us, peer, is_ingress);
        true
    }

    fn get_late_deadline_us(&self, peer: NodeId) -> Option<u64> {
        let state = self.peers.get(&peer)?;
        let silence_start_us = self.resumed_us.max(state.answered_us.unwrap_or(0));
        // The transport's measurement of an idle link keeps the samples of its peer's last pause.
        let rtts_us = self.get_relays(peer.get_region()).iter().map(|&relay| self.get_rtt_us(relay));
        state.lateness.get_deadline_us(
            rtts_us.fold(self.get_rtt_us(peer), u64::min),
            &state.latency,
            silence_start_us,
        )
    }

    fn get_answer_deadline_us(&self, peer: NodeId) -> Option<u64> {
        let start_us = self.peers.get(&peer).filter(|state| !state.has_failed())?.awaited_since_us?;
        Some(start_us + self.get_answer_timeout_us(peer))
    }

    /// Returns the time within which `peer` answers a probe or has failed.
    pub fn get_answer_timeout_us(&self, peer: NodeId) -> u64 {
        (self.get_rtt_us(peer) + ANSWER_MARGIN_US).max(MIN_ANSWER_TIMEOUT_US)
    }

    pub(super) fn schedule_check(&mut self, now_us: u64, peer: NodeId) {
        let deadlines_us = [
            self.get_peer(peer).get_next_probe_us(now_us),
            self.get_answer_deadline_us(peer),
            self.get_late_deadline_us(peer),
        ];
        if let Some(deadline_us) = deadlines_us.into_iter().flatten().min() {
            self.timed_peers.insert(peer);
            self.next_check_us =
                Some(self.next_check_us.map_or(deadline_us, |check_us| check_us.min(deadline_us)));
        }
    }
}
