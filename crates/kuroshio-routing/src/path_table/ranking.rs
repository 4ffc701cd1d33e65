//! Chooses among the candidates of a request.

use smallvec::SmallVec;

use super::latency::LATENCY_MARGIN_US;
use super::{PathRequest, PathTable};
use crate::attempts::Hop;
use crate::leader_table::ShardState;

#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub hop: Hop,
    pub has_failed: bool,
    pub is_late: bool,
    /// The time at which the hop last stalled for the shard. Stalled hops take turns, the earliest first.
    pub stalled_us: Option<u64>,
    /// The request's transmissions through the hop, if each one is a reason to try another.
    pub miss_count: u32,
    /// The latency to the destination's region, if it is measured and may decide.
    pub latency_us: Option<u64>,
}

/// Hops in the order of preference.
pub(super) type Candidates = SmallVec<[Candidate; 4]>;

impl Candidate {
    pub fn is_silent(&self) -> bool {
        self.has_failed || self.is_late
    }

    fn outranks(&self, preferred: &Self) -> bool {
        let get_rank = |candidate: &Self| {
            (candidate.has_failed, candidate.is_silent(), candidate.miss_count, candidate.stalled_us)
        };
        get_rank(self) < get_rank(preferred)
            || (get_rank(self) == get_rank(preferred) && self.is_faster(preferred))
    }

    pub fn is_faster(&self, other: &Self) -> bool {
        self.latency_us.is_some_and(|latency_us| Some(latency_us + LATENCY_MARGIN_US) < other.latency_us)
    }
}

pub(super) fn find_best_candidate(candidates: &[Candidate]) -> Option<Candidate> {
    candidates
        .iter()
        .reduce(|best, candidate| if candidate.outranks(best) { candidate } else { best })
        .copied()
}

impl PathTable {
    /// Returns the best next hop of `request`, or `None` if it must wait for a leader or a topology. The peer of the hop
    /// has failed only if those of all candidates have.
    pub fn choose_hop(&mut self, now_us: u64, shard: &ShardState, request: &PathRequest) -> Option<Hop> {
        let mut candidates = self.list_candidates(now_us, shard, request);
        for candidate in &mut candidates {
            let is_replica = matches!(candidate.hop, Hop::Replica(_));
            if candidate.is_silent() || (is_replica && request.request.allows_follower) {
                candidate.miss_count = request.attempts.count_transmissions_through(candidate.hop);
            }
            // A follower that has stalled may since have been elected.
            if Some(candidate.hop) != shard.leader.map(Hop::Replica) {
                candidate.stalled_us = shard.paths.get_stall_us(candidate.hop);
            }
            if let Hop::Relay(relay) = candidate.hop {
                let stopping_us = self.peers.get(&relay).and_then(|peer| peer.get_stopping_us(now_us));
                candidate.stalled_us = candidate.stalled_us.max(stopping_us);
            }
        }
        let best = find_best_candidate(&candidates)?;
        let mut is_preferred = true;
        for candidate in &candidates {
            is_preferred &= candidate.hop != best.hop;
            if candidate.is_silent() || (is_preferred && best.is_faster(candidate)) {
                self.monitor_peer(now_us, candidate.hop.get_node());
            }
        }
        Some(best.hop)
    }
}
