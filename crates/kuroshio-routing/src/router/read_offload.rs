//! Moves the reads of a busy database from its leader to its read servers.
//!
//! Each router of the leader's region reports the work of its reads to the router of the leader's node. That one adds the reports, and
//! answers them while the database is busy. The answers are hints: a read server refuses what it cannot answer, and the leader
//! then gets the read, as it does after a late answer.

use kuroshio_proto::{NodeId, Now, RequestClass, Route};

use super::{Pending, Router, RouterOutput, Target};
use crate::attempts::Hop;
use crate::message::Header;
use crate::read_planner::{PlannedReplica, ReadCapacity, ReadOffloadConfig, ReadReplicaState, ReadReport};

/// The clients of a saturated leader send it few reads. So its threshold is lower by this factor.
const HOT_LEADER_DIVISOR: u64 = 8;

impl<C> Pending<C> {
    /// The pages that a read replica loads must not call for further read replicas. A relay meters the reads that it forwards.
    fn is_metered_read(&self) -> bool {
        self.request.allows_read_server
            && self.request.class != RequestClass::Control
            && matches!(self.target, Target::Sent(hop) if !matches!(hop, Hop::Relay(_)))
    }
}

impl<C> Router<C> {
    /// Sets the `config`, and the `nodes` of this region that may hold read replicas: the active ones except hot leaders.
    pub fn configure_read_offload(&mut self, config: ReadOffloadConfig, nodes: Vec<NodeId>) {
        (self.read_offload, self.read_replica_candidates) = (config, nodes);
        self.read_meter.set_resolution(self.get_report_threshold(config.busy_us_per_s.get()));
    }

    /// Tells the leader's router the `state` of this node's read replica. The host calls it once per
    /// [`READ_REPORT_INTERVAL_US`](crate::READ_REPORT_INTERVAL_US).
    pub fn report_read_replica(&mut self, now: Now, route: Route, state: ReadReplicaState) {
        self.send_read_report(now.monotonic_us, route, ReadReport::Replica(state));
    }

    /// Returns the nodes whose read replicas serve the database at `route`, if this node leads it.
    pub fn list_read_replicas(&self, now: Now, route: Route) -> Option<Vec<NodeId>> {
        let view = self.shards.get(&route.shard)?.local_view.as_ref()?;
        (view.leader == Some(self.node))
            .then(|| self.read_planner.list_serving_nodes(now.monotonic_us, route))
    }

    /// Returns the work from which the database at `route` is busy.
    fn get_busy_threshold(&self, route: Route) -> u64 {
        let leader = self.shards.get(&route.shard).and_then(|state| state.leader);
        let is_hot = leader.is_some_and(|leader| !self.read_replica_candidates.contains(&leader));
        self.read_offload.busy_us_per_s.get().div_ceil(if is_hot { HOT_LEADER_DIVISOR } else { 1 })
    }

    /// Returns the work from which a database is reported. All routers together then omit at most half of `busy_us_per_s`.
    fn get_report_threshold(&self, busy_us_per_s: u64) -> u64 {
        busy_us_per_s / (2 * self.read_replica_candidates.len().max(1) as u64)
    }

    /// Handles the `result` with which `sender` has answered the pending read `token`.
    pub(super) fn record_read_result(&mut self, now_us: u64, sender: NodeId, token: u64, result: &[u8]) {
        let Pending { ref request, target: Target::Sent(hop), .. } = self.pending[&token] else {
            return;
        };
        if let Some(server) = self.paths.find_read_server(request.route, sender) {
            server.record_answer(now_us);
        }
        let loads = match self.pending[&token].is_metered_read() {
            true => self.read_meter.record_read(now_us, request, result),
            false => Vec::new(),
        };
        self.release_read_server(now_us, token, sender == hop.get_node());
        if !loads.is_empty() {
            self.paths.remove_expired_read_servers(now_us);
        }
        for (route, work_us_per_s) in loads {
            if work_us_per_s >= self.get_report_threshold(self.get_busy_threshold(route))
                || self.paths.has_read_servers(route)
            {
                self.send_read_report(now_us, route, ReadReport::Work(work_us_per_s));
            }
        }
    }

    /// Ends the wait of the request `token` for a read server, if it has one.
    pub(super) fn release_read_server(&mut self, now_us: u64, token: u64, is_answered: bool) {
        let pending = self.pending.get_mut(&token).expect("the request is pending");
        let Some(node) = pending.read_server.take() else { return };
        if pending.target == Target::from_replica(node) {
            self.metrics.offloaded_read_count += u64::from(is_answered);
            self.metrics.returned_read_count += u64::from(!is_answered);
        }
        let expected_us =
            pending.attempts.get_latest_start_us().unwrap_or(now_us) + self.paths.get_rtt_us(node);
        if let Some(server) = self.paths.find_read_server(pending.request.route, node) {
            server.finish_read(now_us.saturating_sub(expected_us), is_answered);
        }
    }

    /// Returns whether the overdue request `token` waits for a read server that answers nothing.
    pub(super) fn is_read_server_silent(&mut self, now_us: u64, token: u64) -> bool {
        let Pending {
            ref request,
            ref attempts,
            read_server: Some(node),
            target: Target::Sent(Hop::Replica(_)),
            ..
        } = self.pending[&token]
        else {
            return false;
        };
        let sent_us = attempts.get_latest_start_us().unwrap_or(now_us);
        let server = self.paths.find_read_server(request.route, node);
        let is_silent = server.is_none_or(|server| server.record_overdue_read(now_us, sent_us));
        if is_silent && node != self.node {
            self.paths.probe_overdue_peer(now_us, node, false);
        }
        is_silent
    }

    /// Returns a bound on the round trip of a read barrier, for which a strong read waits on any server.
    pub(super) fn get_barrier_rtt_us(&self, route: Route) -> u64 {
        let members = self.shards.get(&route.shard).into_iter().flat_map(|state| &state.members);
        let region = self.node.get_region();
        members.map(|member| self.paths.get_region_rtt_us(region, member.get_region())).max().unwrap_or(0)
    }

    fn send_read_report(&mut self, now_us: u64, route: Route, report: ReadReport) {
        match self.shards.get(&route.shard).and_then(|state| state.leader) {
            Some(leader) if leader == self.node => self.handle_read_report(now_us, leader, route, report),
            Some(leader) if leader.get_region() == self.node.get_region() => {
                self.send_header(leader, &Header::ReadReport(route, report))
            }
            _ => {}
        }
    }

    pub(super) fn handle_read_report(
        &mut self,
        now_us: u64,
        sender: NodeId,
        route: Route,
        report: ReadReport,
    ) {
        let view = self.shards.get(&route.shard).and_then(|state| state.local_view.as_ref());
        let Some(view) = view.filter(|view| view.leader == Some(self.node)) else { return };
        let busy_us_per_s = self.get_busy_threshold(route);
        let plan = self.read_planner.open_plan(now_us, route);
        plan.record_report(now_us, sender, report);
        plan.update_server_count(now_us, busy_us_per_s, &self.read_offload);
        let region = self.node.get_region();
        // The routers of another region do not find the leader themselves.
        let has_replicas = plan.is_busy() && route.shard.get_region() == region;
        let candidates = self.read_replica_candidates.iter().copied().take_while(|_| has_replicas);
        let capacity = ReadCapacity {
            follower_count: view
                .members
                .iter()
                .filter(|&&node| node != self.node && node.get_region() == region)
                .count(),
            candidates: &Vec::from_iter(candidates.filter(|node| !view.members.contains(node))),
        };
        let mut recipients = plan.update_replicas(now_us, route, &capacity, &self.read_offload);
        if plan.is_busy() && !recipients.contains(&sender) {
            recipients.push(sender);
        }
        let replicas = plan.list_replicas();
        for node in recipients {
            if node == self.node {
                self.handle_read_servers(now_us, route, &replicas);
            } else {
                self.send_header(node, &Header::ReadServers(route, replicas.clone()));
            }
        }
    }

    pub(super) fn handle_read_servers(&mut self, now_us: u64, route: Route, replicas: &[PlannedReplica]) {
        if replicas.iter().any(|replica| replica.node == self.node) {
            self.outputs.push(RouterOutput::KeepReadReplica(route));
        }
        let members = &self.shards.entry(route.shard).or_default().members;
        self.paths.set_read_servers(now_us, route, members, replicas);
    }
}
