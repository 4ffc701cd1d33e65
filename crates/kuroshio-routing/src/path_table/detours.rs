//! Paths to a region through a relay outside it.
//!
//! While the direct path is cut or slow, a gateway asks one relay of every other region, and a neighbor, about their own path.
//! A third region is presumed to have one, so the first detour waits for no answer. That presumption ends when any of them
//! reports a failure, because the destination itself is then probably down.

use kuroshio_proto::{NodeId, RegionId};

use super::PathTable;
use super::peer::{PROBE_INTERVAL_US, is_recent};
use super::ranking::{Candidate, find_best_candidate};
use crate::message::{OnwardPath, Probe};

/// The time that is added to the latency of a detour, because it costs a second link and a third node's CPU.
const DETOUR_PENALTY_US: u64 = 35_000;
const REPORT_LIFETIME_US: u64 = 10_000_000;
/// The time after its last result for which a detour is listed.
const LISTING_DURATION_US: u64 = 5_000_000;

/// A path on which requests avoid a link that is cut or slow.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Detour {
    /// The region of the leader.
    pub destination: RegionId,
    /// The next hop.
    pub relay: NodeId,
}

#[derive(Default, Clone, Copy)]
pub(super) struct DetourReport {
    requested_us: Option<u64>,
    received_us: Option<u64>,
    /// The relay's latency to the destination, or `None` if it has no path.
    latency_us: Option<u64>,
    /// A lower bound on the time, by this node's clock, at which the destination last answered the relay.
    answered_us: Option<u64>,
}

impl DetourReport {
    fn is_current(&self, now_us: u64) -> bool {
        is_recent(now_us, self.received_us, REPORT_LIFETIME_US)
    }

    fn shows_failure(&self, now_us: u64) -> bool {
        self.is_current(now_us) && self.latency_us.is_none()
    }
}

impl PathTable {
    /// Returns the detours to `destination`, the shortest first, if its `direct` relays have failed or are slow.
    pub(super) fn find_detours(
        &mut self,
        now_us: u64,
        destination: RegionId,
        direct: &[Candidate],
    ) -> Vec<Candidate> {
        let local_region = self.node.get_region();
        let max_latency_us = self.get_max_direct_latency_us(destination);
        let is_good = |relay: &Candidate| !relay.is_silent() && relay.latency_us <= Some(max_latency_us);
        if direct.is_empty() || direct.iter().any(is_good) {
            return Vec::new();
        }
        let is_cut = direct.iter().all(Candidate::is_silent);
        // An answer from before a cut does not show that the reporter's path has survived it.
        let cut_us = direct
            .iter()
            .filter_map(|relay| self.peers.get(&relay.hop.get_node()))
            .filter_map(|peer| peer.lateness.late_us.or(peer.failed_us))
            .max()
            .filter(|_| is_cut);
        let is_destination_suspect = (self.regions[&destination].reports.iter())
            .any(|(&region, report)| region != local_region && report.shows_failure(now_us));
        // A neighbor shares most of this node's path, so it is the last resort.
        let is_candidate = |&region: &RegionId| region != destination && (is_cut || region != local_region);
        let mut candidates = Vec::new();
        for region in Vec::from_iter(self.regions.keys().copied().filter(is_candidate)) {
            let Some(relay) =
                find_best_candidate(&self.list_relays(now_us, region)).filter(|relay| !relay.is_silent())
            else {
                continue;
            };
            let node = relay.hop.get_node();
            let report = self.request_report(now_us, node, destination);
            let onward_us = if report.is_current(now_us) && report.answered_us > cut_us {
                report.latency_us
            } else {
                (region != local_region && !is_destination_suspect && is_cut)
                    .then(|| self.get_region_rtt_us(region, destination))
            };
            let first_leg_us = relay.latency_us.unwrap_or_else(|| self.get_rtt_us(node));
            candidates.extend(onward_us.map(|onward_us| Candidate {
                latency_us: (region != local_region).then_some(first_leg_us + onward_us + DETOUR_PENALTY_US),
                ..relay
            }));
        }
        // The order must not depend on measurements, or two similar detours would alternate.
        candidates.sort_unstable_by_key(|detour| {
            let region = detour.hop.get_node().get_region();
            (
                region == local_region,
                self.get_region_rtt_us(local_region, region) + self.get_region_rtt_us(region, destination),
                region,
            )
        });
        candidates
    }

    /// Records that the path through `relay` has lost a message. If losses have made it slower than a detour may be, all relays
    /// of its region are presumed to share them. Each would otherwise look good after a few lucky probes, and be tried in turn.
    pub fn record_loss(&mut self, now_us: u64, relay: NodeId) {
        let region = relay.get_region();
        let max_latency_us = self.get_max_direct_latency_us(region);
        if region != self.node.get_region()
            && self.get_peer(relay).latency.get_estimate_us() > Some(max_latency_us)
        {
            for node in self.get_relays(region).to_vec() {
                self.get_peer(node).lateness.presume_loss(now_us);
            }
        }
    }

    /// Returns the latency to `destination` up to which no detour is considered.
    fn get_max_direct_latency_us(&self, destination: RegionId) -> u64 {
        self.get_region_rtt_us(self.node.get_region(), destination) + DETOUR_PENALTY_US
    }

    /// Returns the latest report from the region of `relay`, and asks for the next one if that is due.
    fn request_report(&mut self, now_us: u64, relay: NodeId, destination: RegionId) -> DetourReport {
        let report =
            self.regions.entry(destination).or_default().reports.entry(relay.get_region()).or_default();
        let latest_report = *report;
        if !is_recent(now_us, report.requested_us, PROBE_INTERVAL_US) {
            report.requested_us = Some(now_us);
            self.send_probe(relay, Probe { sent_us: now_us, destination: Some(destination) });
        }
        latest_report
    }

    /// Returns this router's direct path to `destination`, for a peer that considers a detour, and probes it for the next report.
    pub fn report_onward_path(&mut self, now_us: u64, destination: RegionId) -> Option<OnwardPath> {
        let relay = find_best_candidate(&self.measure_ingresses(now_us, destination))?;
        let node = relay.hop.get_node();
        self.probe_peer(now_us, node, PROBE_INTERVAL_US);
        (!relay.has_failed).then(|| OnwardPath {
            latency_us: relay
                .latency_us
                .unwrap_or_else(|| self.get_rtt_us(node))
                .try_into()
                .unwrap_or(u32::MAX),
            answer_age_us: self
                .get_peer(node)
                .answered_us
                .map(|answered_us| now_us.saturating_sub(answered_us)),
        })
    }

    pub(super) fn record_report(
        &mut self,
        now_us: u64,
        relay: NodeId,
        destination: RegionId,
        requested_us: u64,
        path: Option<OnwardPath>,
    ) {
        if let Some(region) = self.regions.get_mut(&destination) {
            let report = region.reports.entry(relay.get_region()).or_default();
            report.received_us = Some(now_us);
            report.latency_us = path.map(|path| path.latency_us.into());
            // The previous report may be that of another relay, which has used the path more recently.
            let answered_us = path.and_then(|path| requested_us.checked_sub(path.answer_age_us?));
            report.answered_us = path.and(answered_us.max(report.answered_us));
        }
    }

    /// Returns whether the region of `relay` has reported that it has no path to `destination`.
    pub fn lacks_onward_path(&self, now_us: u64, relay: NodeId, destination: RegionId) -> bool {
        let report =
            self.regions.get(&destination).and_then(|region| region.reports.get(&relay.get_region()));
        report.is_some_and(|report| report.shows_failure(now_us))
    }

    pub fn record_detour_result(&mut self, now_us: u64, detour: Detour) {
        if self.used_detours.insert(detour, now_us).is_none() {
            self.used_detours.retain(|_, result_us| now_us < *result_us + LISTING_DURATION_US);
        }
    }

    pub fn list_detours(&self, now_us: u64) -> Vec<Detour> {
        let recent_detours =
            self.used_detours.iter().filter(|&(_, result_us)| now_us < result_us + LISTING_DURATION_US);
        recent_detours.map(|(&detour, _)| detour).collect()
    }
}
