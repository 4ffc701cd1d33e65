//! The part of the path table that concerns one database which is busy with reads.
//!
//! Its *read servers* are the followers in this region and its read replicas. The router's own node is preferred, because a result
//! of another one passes through it anyway. The others are ranked by their latency and their unanswered reads.
//!
//! For a router of another region, its ingresses take that role. The results then leave the home region through many nodes, and
//! an ingress with a copy needs no further hop. Few reads stay on the first ingress, where they share packets with the commits.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use kuroshio_proto::{NodeId, RequestClass, Route, ShardRequest};

use super::PathTable;
use super::candidates::PathRequest;
use super::latency::LATENCY_MARGIN_US;
use super::ranking::{Candidate, Candidates};
use crate::READ_REPORT_INTERVAL_US;
use crate::attempts::Hop;
use crate::leader_table::ShardState;
use crate::read_planner::PlannedReplica;

/// The time for which the leader's router is believed that a database is busy.
const HINT_LIFETIME_US: u64 = 3_000_000;
/// The time beyond twice a server's usual latency after which the leader gets the read.
const LATE_READ_US: u64 = 50_000;
/// A server that has answered nothing while a read became late gets none for as long as it has been silent, up to this time.
const MAX_SUSPENSION_US: u64 = 1_000_000;
const SATURATED_LATENCY_US: u64 = 30_000;
/// The weight of a latency's previous samples against a new one.
const SMOOTHING_FACTOR: u64 = 16;
/// The resolution in which latencies are compared, so that the unanswered reads decide among fast servers.
const LATENCY_STEP_US: u64 = 2_000;
/// The unanswered reads that the first ingress may have before others get any. That is about 400 per second between regions.
const MAX_FIRST_INGRESS_READ_COUNT: u64 = 64;

/// A follower's reads cost more and delay commits. So it gets none while a read replica is not saturated, and otherwise counts this many times.
/// An ingress that must pass a read to another node counts the same.
const FOLLOWER_COST_FACTOR: u64 = 8;

/// What this router has measured about the reads of one database on one node.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadServer {
    pub is_read_replica: bool,
    unanswered_count: u64,
    latency_us: u64,
    has_new_sample: bool,
    answered_us: u64,
    /// It stays set until the next answer.
    suspension_end_us: Option<u64>,
}

impl ReadServer {
    /// After a suspension, the server gets one read at a time.
    fn accepts_read(&self, now_us: u64) -> bool {
        self.suspension_end_us.is_none_or(|end_us| end_us <= now_us && self.unanswered_count == 0)
    }

    /// Records a transmission, and returns its timeout without the round trip of a read barrier.
    pub fn start_read(&mut self) -> u64 {
        self.unanswered_count += 1;
        LATE_READ_US + 2 * self.latency_us
    }

    /// Records that a read no longer waits for this server. A refusal counts as a late answer.
    pub fn finish_read(&mut self, latency_us: u64, is_answered: bool) {
        self.unanswered_count = self.unanswered_count.saturating_sub(1);
        let latency_us = if is_answered { latency_us } else { self.latency_us.max(LATE_READ_US) };
        self.latency_us = (self.latency_us * (SMOOTHING_FACTOR - 1) + latency_us) / SMOOTHING_FACTOR;
        self.has_new_sample = true;
    }

    pub fn record_answer(&mut self, now_us: u64) {
        (self.answered_us, self.suspension_end_us) = (now_us, None);
    }

    /// Records that the read of `sent_us` is overdue. Returns whether the server is suspended.
    pub fn record_overdue_read(&mut self, now_us: u64, sent_us: u64) -> bool {
        if self.answered_us < sent_us.midpoint(now_us) {
            self.suspension_end_us = Some(now_us + (now_us - self.answered_us).min(MAX_SUSPENSION_US));
        }
        self.suspension_end_us.is_some()
    }
}

#[derive(Default)]
pub(super) struct BusyDatabase {
    end_us: u64,
    servers: Vec<(NodeId, ReadServer)>,
}

impl PathTable {
    /// Records that the database at `route` is busy. `members` are the nodes with a replica of its shard.
    pub fn set_read_servers(
        &mut self,
        now_us: u64,
        route: Route,
        members: &[NodeId],
        replicas: &[PlannedReplica],
    ) {
        let region = self.node.get_region();
        let near_members = members.iter().copied().filter(|node| node.get_region() == region);
        let replicas = replicas.iter().filter(|replica| replica.is_serving).map(|replica| replica.node);
        self.renew_servers(now_us, route, near_members.chain(replicas));
        for (node, server) in &mut self.busy_databases.entry(route).or_default().servers {
            server.is_read_replica = !members.contains(node);
        }
    }

    /// Records that `ingress` has read servers for the database at `route`, which is in another region.
    pub fn spread_remote_reads(&mut self, now_us: u64, route: Route, ingress: NodeId, is_read_replica: bool) {
        let is_recent =
            |database: &BusyDatabase| now_us + HINT_LIFETIME_US < database.end_us + READ_REPORT_INTERVAL_US;
        if !self.busy_databases.get(&route).is_some_and(is_recent) {
            self.remove_expired_read_servers(now_us);
            let relays = self.get_relays(route.shard.get_region()).to_vec();
            self.renew_servers(now_us, route, relays.into_iter().take(self.ingress_count));
        }
        if let Some(server) = self.find_read_server(route, ingress) {
            server.is_read_replica = is_read_replica;
        }
    }

    fn renew_servers(&mut self, now_us: u64, route: Route, nodes: impl Iterator<Item = NodeId>) {
        let database = self.busy_databases.entry(route).or_default();
        let renew_server = |node| {
            let known = database.servers.iter().find(|&&(other, _)| other == node);
            let server = known.map(|&(_, server)| server).unwrap_or_default();
            // An avoided server gets no reads that could show its recovery.
            let latency_us = if server.has_new_sample { server.latency_us } else { server.latency_us / 2 };
            (node, ReadServer { latency_us, has_new_sample: false, ..server })
        };
        let servers = nodes.map(renew_server).collect();
        *database = BusyDatabase { end_us: now_us + HINT_LIFETIME_US, servers };
    }

    /// Forgets the databases that are no longer busy.
    pub fn remove_expired_read_servers(&mut self, now_us: u64) {
        self.busy_databases.retain(|_, database| now_us < database.end_us);
    }

    pub fn has_read_servers(&self, route: Route) -> bool {
        self.busy_databases.contains_key(&route)
    }

    /// Returns whether `request` carries the feed, and `node` is a saturated read server. Such a request needs the fair
    /// queue of the leader, because the read replicas wait for it.
    pub(super) fn is_too_slow_for(&self, request: &ShardRequest, node: NodeId) -> bool {
        let is_slow = |&(other, server): &(NodeId, ReadServer)| {
            other == node && server.latency_us > SATURATED_LATENCY_US
        };
        request.class == RequestClass::Feed
            && self
                .busy_databases
                .get(&request.route)
                .is_some_and(|database| database.servers.iter().any(is_slow))
    }

    /// Returns whether a read of `route` would gain nothing from another ingress than `first`. Each of the others still gets
    /// one read per interval, because only its replies show that it has a read replica.
    pub(super) fn is_first_ingress_sufficient(
        &self,
        shard: &ShardState,
        route: Route,
        first: &Candidate,
    ) -> bool {
        let Some(BusyDatabase { servers, .. }) = self.busy_databases.get(&route) else { return true };
        let first_node = first.hop.get_node();
        let has_capacity = |(node, server): &(NodeId, ReadServer)| {
            *node == first_node
                && server.unanswered_count < MAX_FIRST_INGRESS_READ_COUNT
                && server.latency_us <= LATENCY_MARGIN_US
        };
        let needs_read = |(node, server): &(NodeId, ReadServer)| {
            let is_sampled = server.has_new_sample || server.unanswered_count > 0;
            shard.leader != Some(*node) && (server.is_read_replica || !is_sampled)
        };
        !first.is_silent()
            && shard.leader != Some(first_node)
            && servers.iter().any(has_capacity)
            && !servers.iter().any(needs_read)
    }

    pub fn find_read_server(&mut self, route: Route, node: NodeId) -> Option<&mut ReadServer> {
        let servers = &mut self.busy_databases.get_mut(&route)?.servers;
        servers.iter_mut().find(|(other, _)| *other == node).map(|(_, server)| server)
    }

    /// Returns this node if it is a read server for `request`, and the best other one.
    pub(super) fn list_read_servers(
        &mut self,
        now_us: u64,
        shard: &ShardState,
        request: &PathRequest,
    ) -> Candidates {
        let is_new_read = request.request.allows_read_server && request.attempts.count_transmissions() == 0;
        let database = is_new_read.then(|| self.busy_databases.get(&request.request.route)).flatten();
        let Some(BusyDatabase { servers, .. }) = database.filter(|database| now_us < database.end_us) else {
            return Candidates::new();
        };
        let mut failed_nodes = Vec::new();
        let (mut local, mut best) = (None, None);
        let has_replica = servers.iter().any(|(_, server)| server.is_read_replica);
        // Any ingress can take the work of the link between regions, so a remote router excludes none.
        let has_free_replica = servers.iter().any(|(node, server)| {
            server.is_read_replica
                && server.latency_us <= SATURATED_LATENCY_US
                && server.accepts_read(now_us)
                && node.get_region() == self.node.get_region()
                && !self.has_failed(*node)
        });
        let is_usable = |(node, server): &&(NodeId, ReadServer)| {
            shard.leader != Some(*node)
                && server.accepts_read(now_us)
                && (server.is_read_replica || !has_free_replica)
        };
        let get_factor = |server: &ReadServer| {
            if has_replica && !server.is_read_replica { FOLLOWER_COST_FACTOR } else { 1 }
        };
        let get_cost = |(node, server): &(NodeId, ReadServer)| {
            let tiebreaker = FixedState::default().hash_one((request.token, node));
            (
                (server.latency_us / LATENCY_STEP_US + 1).pow(2)
                    * (server.unanswered_count + 1)
                    * get_factor(server),
                tiebreaker,
            )
        };
        for entry @ &(node, ref server) in servers.iter().filter(is_usable) {
            if node == self.node && get_factor(server) == 1 {
                local = Some(entry);
            } else if self.has_failed(node) {
                failed_nodes.push(node);
            } else if best.is_none_or(|best| get_cost(entry) < get_cost(best)) {
                best = Some(entry);
            }
        }
        let build_candidate = |&(node, server): &(NodeId, ReadServer)| Candidate {
            latency_us: Some(server.latency_us),
            ..self.build_candidate(Hop::Replica(node))
        };
        let candidates = local.into_iter().chain(best).map(build_candidate).collect();
        failed_nodes.into_iter().for_each(|node| self.monitor_peer(now_us, node));
        candidates
    }
}
