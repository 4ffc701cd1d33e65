//! Lists the next hops that can serve a request, in the order of preference.
//!
//! | The router is | Candidates |
//! |---|---|
//! | In the shard's home region, or has a replica | The preferred readers; the leader; other readers; members that reach a failed leader; a detour to the members |
//! | Elsewhere | A leader that has left its home; the ingresses; detours; the members of a region-survivable shard, or the ingresses of their regions |
//!
//! A *reader* is a replica that may answer in place of the leader. Requests to system databases may also use a neighbor.

use std::collections::BTreeSet;

use kuroshio_proto::{NodeId, RegionId, ShardRequest};

use super::PathTable;
use super::latency::LATENCY_MARGIN_US;
use super::peer::{PROBE_INTERVAL_US, PeerState};
use super::ranking::{Candidate, Candidates, find_best_candidate};
use crate::attempts::{Attempts, Hop};
use crate::leader_table::ShardState;

/// The age from which an unanswered request to a system database may use a neighbor.
const NEIGHBOR_DELAY_US: u64 = 1_000_000;

/// The relays that a request may use besides the ingresses. Each relay has a narrower scope than the router that chose it,
/// so nothing loops.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum RelayScope {
    /// The request is at its first gateway.
    All,
    /// The request was relayed to this router.
    Members,
    /// The sender has chosen this router because it has a replica that reaches the leader.
    None,
}

/// What the choice of a hop depends on.
pub(crate) struct PathRequest<'a> {
    pub request: &'a ShardRequest,
    pub attempts: &'a Attempts,
    pub scope: RelayScope,
    pub arrival_us: u64,
    /// Spreads requests over equal readers.
    pub token: u64,
    /// Whether a replica has just refused the request, because only the leader can answer it.
    pub needs_leader: bool,
}

fn have_all_failed(candidates: &[Candidate]) -> bool {
    candidates.iter().all(|candidate| candidate.has_failed)
}

impl PathTable {
    pub(super) fn list_candidates(
        &mut self,
        now_us: u64,
        shard: &ShardState,
        request: &PathRequest,
    ) -> Candidates {
        let route = request.request.route;
        let mut candidates = match shard.is_direct(self.node, route.shard) {
            true => self.list_direct_candidates(now_us, shard, request),
            false => self.list_remote_candidates(now_us, shard, request),
        };
        // This node learns the topology from such requests, so its own may be too old to name any node of their shard.
        if route.database.is_system()
            && request.scope == RelayScope::All
            && request.arrival_us + NEIGHBOR_DELAY_US <= now_us
        {
            let neighbors = self.get_relays(self.node.get_region());
            candidates.extend(neighbors.iter().map(|&node| self.build_candidate(Hop::Relay(node))));
        }
        candidates
    }

    pub(super) fn build_candidate(&self, hop: Hop) -> Candidate {
        let peer = self.peers.get(&hop.get_node());
        Candidate {
            hop,
            has_failed: peer.is_some_and(PeerState::has_failed),
            is_late: matches!(hop, Hop::Relay(_)) && peer.is_some_and(PeerState::is_late),
            stalled_us: None,
            miss_count: 0,
            latency_us: None,
        }
    }

    /// Returns the relays of `region`, with their latencies.
    pub(super) fn list_relays(&self, now_us: u64, region: RegionId) -> Candidates {
        let mut has_penalty = false;
        let build_relay = |&node: &NodeId| {
            let peer = self.peers.get(&node);
            let penalty_us = peer.map_or(0, |peer| peer.lateness.get_penalty_us(now_us));
            has_penalty |= penalty_us > 0;
            let latency_us = peer.and_then(|peer| peer.latency.get_estimate_us());
            // The successor of a late relay is needed a round trip before its first probe returns.
            let latency_us = latency_us.or_else(|| has_penalty.then(|| self.get_rtt_us(node)));
            Candidate {
                latency_us: latency_us.map(|latency_us| latency_us + penalty_us),
                ..self.build_candidate(Hop::Relay(node))
            }
        };
        self.get_relays(region).iter().map(build_relay).collect()
    }

    /// Like [`Self::list_relays`], and probes them all if the first may not be the best.
    pub(super) fn measure_ingresses(&mut self, now_us: u64, region: RegionId) -> Candidates {
        let relays = self.list_relays(now_us, region);
        let Some(first) = relays.first() else { return relays };
        let expected_us = self.get_region_rtt_us(self.node.get_region(), region) + LATENCY_MARGIN_US;
        let may_be_faster = |other: &Candidate| {
            !other.has_failed
                && (other.is_faster(first)
                    || (other.latency_us.is_none() && first.latency_us > Some(expected_us)))
        };
        let peer = self.get_peer(first.hop.get_node());
        if first.has_failed || peer.needs_comparison(now_us) || relays.iter().any(may_be_faster) {
            relays.iter().for_each(|relay| self.probe_peer(now_us, relay.hop.get_node(), PROBE_INTERVAL_US));
        }
        if have_all_failed(&relays) {
            self.scan_region(now_us, region);
        } else if relays.len() > self.ingress_count
            && relays[..self.ingress_count].iter().all(|relay| !relay.has_failed)
        {
            self.regions.entry(region).or_default().relays.truncate(self.ingress_count);
        }
        relays
    }

    /// Returns the ingresses of another `region`, and the detours if `scope` permits them.
    fn list_region_paths(&mut self, now_us: u64, region: RegionId, scope: RelayScope) -> Candidates {
        let mut candidates = self.measure_ingresses(now_us, region);
        if scope == RelayScope::All {
            let detours = self.find_detours(now_us, region, &candidates);
            candidates.extend(detours);
        }
        candidates
    }

    fn list_remote_candidates(
        &mut self,
        now_us: u64,
        shard: &ShardState,
        request: &PathRequest,
    ) -> Candidates {
        let home = request.request.route.shard.get_region();
        let mut candidates = self.list_region_paths(now_us, home, request.scope);
        if candidates
            .first()
            .is_some_and(|first| !self.is_first_ingress_sufficient(shard, request.request.route, first))
            && let Some(server) = self.list_read_servers(now_us, shard, request).first()
            && let Some(index) =
                candidates.iter().position(|relay| relay.hop.get_node() == server.hop.get_node())
        {
            candidates[..=index].rotate_right(1);
            // The latency of its reads includes that of the path, and follows the load sooner. So only a detour can be faster.
            let ingresses = candidates.iter().filter(|relay| relay.hop.get_node().get_region() == home);
            candidates[0].latency_us = ingresses.filter_map(|relay| relay.latency_us).min();
        }
        let ingresses = self.get_relays(home);
        let members = self.list_member_relays(now_us, shard, request, &candidates[..ingresses.len()]);
        candidates.extend(members);
        // A link to the leader from every gateway would be cold, and their number would grow with the cluster.
        if let Some(leader) = shard.leader
            && ((self.prefers_leader && ingresses.contains(&leader))
                || (leader.get_region() != home && leader != self.node && shard.members.contains(&leader)))
        {
            let index = candidates.iter().position(|candidate| candidate.hop == Hop::Relay(leader));
            let ingress = index.map(|index| candidates.remove(index)).filter(|_| leader.get_region() == home);
            candidates.insert(0, ingress.unwrap_or_else(|| self.build_candidate(Hop::Relay(leader))));
        }
        candidates
    }

    /// Returns the members, or ingresses of their regions, that relay if the home region's `ingresses` do not reach the leader.
    fn list_member_relays(
        &self,
        now_us: u64,
        shard: &ShardState,
        request: &PathRequest,
        ingresses: &[Candidate],
    ) -> Candidates {
        let home = request.request.route.shard.get_region();
        let is_unusable =
            |ingress: &Candidate| ingress.has_failed || shard.paths.get_stall_us(ingress.hop).is_some();
        if ingresses.len() > 1 && !ingresses.iter().all(is_unusable) {
            return Candidates::new();
        }
        // An outage of the shard stalls every hop, and must not connect every gateway to the members of other regions. Few
        // gateways have only members as ingresses, and those may be partitioned from the majority.
        let allows_remote_member = ingresses.len() == 1
            || (ingresses.iter())
                .all(|ingress| ingress.has_failed || shard.members.contains(&ingress.hop.get_node()));
        let is_relay = |&node: &NodeId| {
            node != self.node
                && (allows_remote_member || node.get_region() == self.node.get_region())
                && !self.get_relays(home).contains(&node)
        };
        let members = shard.members.iter().copied().filter(is_relay);
        let mut relays: Candidates = members.map(|node| self.build_candidate(Hop::Relay(node))).collect();
        relays.sort_by_key(|member| member.hop.get_node().get_region() == home);
        // An ingress of a member's region needs no further connection, and relays to that member once its own ingresses stall.
        if relays.is_empty() && request.scope == RelayScope::All {
            let mut regions = BTreeSet::from_iter(shard.members.iter().map(|member| member.get_region()));
            regions.retain(|&region| region != home && region != self.node.get_region());
            let find_ingress = |region| find_best_candidate(&self.list_relays(now_us, region));
            relays.extend(
                regions
                    .into_iter()
                    .filter_map(find_ingress)
                    .map(|ingress| Candidate { latency_us: None, ..ingress }),
            );
        }
        relays
    }

    fn list_direct_candidates(
        &mut self,
        now_us: u64,
        shard: &ShardState,
        request: &PathRequest,
    ) -> Candidates {
        let mut candidates = self.list_read_servers(now_us, shard, request);
        let mut add_replica = |node: NodeId| {
            if node != self.node || shard.local_view.is_some() {
                candidates.push(self.build_candidate(Hop::Replica(node)));
            }
        };
        self.list_preferred_readers(shard, request)
            .into_iter()
            .chain(shard.leader)
            .for_each(&mut add_replica);
        let needs_no_leader = request.request.allows_follower && !request.needs_leader;
        shard.members.iter().copied().take_while(|_| needs_no_leader).for_each(add_replica);
        if let Some(leader) = shard.leader {
            candidates.retain(|candidate| {
                candidate.hop.get_node() == leader
                    || !self.is_too_slow_for(request.request, candidate.hop.get_node())
            });
        }
        if needs_no_leader {
            return candidates;
        }
        if request.scope == RelayScope::None {
            return candidates;
        }
        // A direct request measures no latency, so the ingresses of a distant leader's region stand for the leader.
        if let Some(leader) = shard.leader.filter(|leader| leader.get_region() != self.node.get_region())
            && request.scope == RelayScope::All
            && let Some(path) =
                find_best_candidate(&self.list_region_paths(now_us, leader.get_region(), request.scope))
            && path.hop.get_node().get_region() != leader.get_region()
        {
            candidates.insert(candidates.len() - 1, path);
        }
        let mut views: Vec<_> = (shard.paths.iter_member_views(now_us))
            .filter(|&(_, leader)| {
                shard.leader.is_none_or(|known| known == leader) && self.has_failed(leader)
            })
            .collect();
        views.sort_unstable_by_key(|&(member, leader)| {
            (
                self.get_rtt_us(member) + self.get_region_rtt_us(member.get_region(), leader.get_region()),
                member,
            )
        });
        candidates.extend(views.into_iter().map(|(member, _)| self.build_candidate(Hop::Relay(member))));
        if request.scope == RelayScope::All && have_all_failed(&candidates) {
            candidates.extend(self.list_member_detours(now_us, shard));
        }
        candidates
    }

    /// Returns a path to the region of each failed member, unless a majority of the members answers. Only a majority is
    /// certain to name the next leader, so the relay must find it.
    fn list_member_detours(&mut self, now_us: u64, shard: &ShardState) -> Candidates {
        let mut failed_members = shard.members.clone();
        failed_members.retain(|&member| self.has_failed(member));
        if 2 * failed_members.len() < shard.members.len() {
            return Candidates::new();
        }
        let failed_us = failed_members.iter().filter_map(|member| self.peers.get(member)?.failed_us).max();
        failed_members.retain(|member| member.get_region() != self.node.get_region());
        let find_path = |member: NodeId| {
            // Direct requests do not test the ingresses, whose failure starts the search for detours.
            self.probe_overdue_peer(now_us, member, true);
            let region = member.get_region();
            let path = find_best_candidate(&self.list_region_paths(now_us, region, RelayScope::All))?;
            let relay = path.hop.get_node();
            // An answer from before the failure does not show that the link to an ingress has survived it.
            let has_answered = !path.has_failed && self.get_peer(relay).answered_us > failed_us;
            (relay.get_region() != region || has_answered).then_some(path)
        };
        failed_members.into_iter().filter_map(find_path).collect()
    }

    /// Returns the replicas that `request` tries before the leader.
    fn list_preferred_readers(&self, shard: &ShardState, request: &PathRequest) -> Vec<NodeId> {
        let is_near = |node: NodeId| node.get_region() == self.node.get_region();
        if request.attempts.count_transmissions() > 0 {
            return Vec::new();
        }
        // The leader's state is the freshest, so an eventual read prefers only a replica that saves a trip to another region.
        let &ShardRequest { allows_follower, prefers_follower, .. } = request.request;
        if allows_follower && !prefers_follower {
            return Vec::from_iter((!shard.leader.is_some_and(is_near)).then_some(self.node));
        }
        // A feed page for the leader's own router would pass through its node anyway. The hedge of a read must avoid the leader.
        if !prefers_follower || (!allows_follower && shard.leader.is_none_or(|leader| leader == self.node)) {
            return Vec::new();
        }
        if shard.local_view.is_some() && shard.leader != Some(self.node) {
            return vec![self.node];
        }
        let is_follower = |&node: &NodeId| Some(node) != shard.leader && is_near(node);
        let mut followers: Vec<_> = shard.members.iter().copied().filter(is_follower).collect();
        let first_index = request.token.checked_rem(followers.len() as u64).unwrap_or(0);
        followers.rotate_left(first_index as usize);
        followers
    }
}
