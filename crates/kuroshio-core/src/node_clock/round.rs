//! One comparison of a node's clocks with those of its peers. Each region has one vote per node, and at most three,
//! which its queried nodes share.
//!
//! A clock is represented by its *origin*: its time at which this node's [`SystemReading::elapsed_us`] was 0.
//!
//! [`SystemReading::elapsed_us`]: super::SystemReading::elapsed_us

use std::collections::BTreeMap;

use kuroshio_catalog::Topology;
use kuroshio_proto::{NodeId, RegionId};

/// Two clocks agree if they differ by at most this.
pub(super) const MAX_AGREED_DIFFERENCE_US: i64 = 1_000_000;
/// Another region is represented by as many of this node's ingresses, whose links exist anyway.
const MAX_REGION_VOTE_COUNT: usize = 3;
/// The shares of a region's nodes are rounded down, so that exactly half of the votes is no majority.
const VOTE_WEIGHT: u64 = 1 << 32;

/// The origins that a clock may have. A peer reads its clocks at an unknown time between the query and the answer.
#[derive(Debug, Clone, Copy)]
pub(super) struct OriginBounds {
    pub min_us: i64,
    pub max_us: i64,
}

impl OriginBounds {
    pub fn is_before(self, origin_us: i64) -> bool {
        self.max_us + MAX_AGREED_DIFFERENCE_US < origin_us
    }

    pub fn is_after(self, origin_us: i64) -> bool {
        self.min_us - MAX_AGREED_DIFFERENCE_US > origin_us
    }

    pub fn agrees_with(self, origin_us: i64) -> bool {
        !self.is_before(origin_us) && !self.is_after(origin_us)
    }
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Answer {
    pub time: OriginBounds,
    pub wall: OriginBounds,
    /// Whether a majority of all regions has agreed with the peer's time.
    pub is_confirmed: bool,
}

/// Selects the time or the wall clock of an answer.
pub(super) type ClockSelector = fn(&Answer) -> OriginBounds;

/// The regions whose votes count.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Electorate {
    AllRegions,
    /// The node's own region, and those from which a node has answered.
    ReachedRegions,
}

/// The lower and the upper median of the clocks. They differ if the votes are tied, or some are missing.
#[derive(Debug, Clone, Copy)]
pub(super) struct Medians {
    /// The latest clock that a majority has reached.
    pub lower: OriginBounds,
    /// The earliest clock that a majority has not passed.
    pub upper: OriginBounds,
}

pub(super) struct Round {
    region: RegionId,
    /// The votes of each region. The queried nodes also have those of the dead ones.
    vote_counts: BTreeMap<RegionId, u64>,
    /// The elapsed time of the first query.
    pub start_us: i64,
    pub answers: BTreeMap<NodeId, Option<Answer>>,
}

impl Round {
    /// Selects the live nodes of the region of `node`, and a few of each other region.
    pub fn new(node: NodeId, start_us: i64, topology: &Topology) -> Self {
        let region = node.get_region();
        let local_peers = topology.iter_region_nodes(region).map(|record| record.spec.id);
        let remote_peers = (topology.regions.keys().filter(|&&other| other != region))
            .flat_map(|&other| topology.iter_ingresses(other, node).take(MAX_REGION_VOTE_COUNT));
        let peers =
            local_peers.chain(remote_peers).filter(|peer| *peer != node && !topology.nodes[peer].is_dead);
        let count_votes =
            |region| topology.iter_region_nodes(region).take(MAX_REGION_VOTE_COUNT).count() as u64;
        let vote_counts = topology.regions.keys().map(|&region| (region, count_votes(region))).collect();
        Self { region, vote_counts, start_us, answers: peers.map(|peer| (peer, None)).collect() }
    }

    pub fn iter_silent_peers(&self) -> impl Iterator<Item = NodeId> {
        self.answers.iter().filter(|(_, answer)| answer.is_none()).map(|(&peer, _)| peer)
    }

    /// Returns the selected clocks and `own_origin_us` with their weights, and the lowest weight of a majority.
    fn list_votes(
        &self,
        electorate: Electorate,
        select_clock: ClockSelector,
        own_origin_us: i64,
    ) -> (Vec<(OriginBounds, u64)>, u64) {
        let own_clock = OriginBounds { min_us: own_origin_us, max_us: own_origin_us };
        let mut regions = BTreeMap::from([(self.region, vec![Some(own_clock)])]);
        for (peer, answer) in &self.answers {
            regions.entry(peer.get_region()).or_default().push(answer.as_ref().map(select_clock));
        }
        regions
            .retain(|_, clocks| electorate == Electorate::AllRegions || clocks.iter().any(Option::is_some));
        // A joining node's topology may lack the node itself.
        let get_weight = |region| VOTE_WEIGHT * self.vote_counts.get(region).map_or(1, |&count| count.max(1));
        let votes = Vec::from_iter(regions.iter().flat_map(|(region, clocks)| {
            let weight = get_weight(region) / clocks.len() as u64;
            clocks.iter().flatten().map(move |&clock| (clock, weight))
        }));
        (votes, regions.keys().map(get_weight).sum::<u64>() / 2 + 1)
    }

    /// Returns the medians of the selected clocks and `own_origin_us` in the regions that have answered, or `None` unless
    /// a majority of those has.
    pub fn find_medians(&self, select_clock: ClockSelector, own_origin_us: i64) -> Option<Medians> {
        let (votes, majority_weight) =
            self.list_votes(Electorate::ReachedRegions, select_clock, own_origin_us);
        // Returns the lowest key that a majority does not exceed.
        let find_median_key = |get_key: fn(OriginBounds) -> i64| {
            let mut keys = Vec::from_iter(votes.iter().map(|&(clock, weight)| (get_key(clock), weight)));
            keys.sort_unstable();
            let mut weight_sum = 0;
            keys.into_iter().find_map(|(key, weight)| {
                weight_sum += weight;
                (weight_sum >= majority_weight).then_some(key)
            })
        };
        Some(Medians {
            lower: OriginBounds {
                min_us: -find_median_key(|clock| -clock.min_us)?,
                max_us: -find_median_key(|clock| -clock.max_us)?,
            },
            upper: OriginBounds {
                min_us: find_median_key(|clock| clock.min_us)?,
                max_us: find_median_key(|clock| clock.max_us)?,
            },
        })
    }

    /// Returns whether a majority of all regions agrees with `own_origin_us`.
    pub fn confirms_origin(&self, select_clock: ClockSelector, own_origin_us: i64) -> bool {
        let (votes, majority_weight) = self.list_votes(Electorate::AllRegions, select_clock, own_origin_us);
        let agreeing_votes = votes.iter().filter(|(clock, _)| clock.agrees_with(own_origin_us));
        agreeing_votes.map(|(_, weight)| weight).sum::<u64>() >= majority_weight
    }

    fn iter_local_answers(&self) -> impl Iterator<Item = Option<Answer>> {
        self.answers.iter().filter(|(peer, _)| peer.get_region() == self.region).map(|(_, &answer)| answer)
    }

    pub fn has_agreeing_local_peer(&self, select_clock: ClockSelector, own_origin_us: i64) -> bool {
        self.iter_local_answers().flatten().any(|answer| select_clock(&answer).agrees_with(own_origin_us))
    }

    /// Returns whether a node of the region has the time `own_origin_us`, and a majority has confirmed it.
    pub fn has_confirmed_local_peer(&self, own_origin_us: i64) -> bool {
        self.iter_local_answers()
            .flatten()
            .any(|answer| answer.is_confirmed && answer.time.agrees_with(own_origin_us))
    }

    /// Returns whether no other node of the region agrees with `own_origin_us`, and one has answered if there is any.
    /// Otherwise the nodes that share the origin may be the correct majority of a shard's voters.
    pub fn is_local_outlier(&self, select_clock: ClockSelector, own_origin_us: i64) -> bool {
        (self.iter_local_answers().next().is_none()
            || self.iter_local_answers().any(|answer| answer.is_some()))
            && !self.has_agreeing_local_peer(select_clock, own_origin_us)
    }
}
