//! Decides, on the node of a leader, which databases are busy with reads, and which nodes hold their read replicas.
//!
//! All of it is soft state, which the reports of the other routers rebuild on a new leader's node. Candidates are ordered by a
//! rendezvous hash, so that node chooses the read replicas that exist already.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::num::NonZeroU64;

use foldhash::fast::FixedState;
use kuroshio_proto::{NodeId, Route};
use serde::{Deserialize, Serialize};

use crate::DeterministicMap;

/// The time for which a router's report counts.
const REPORT_LIFETIME_US: u64 = 1_500_000;
/// The time for which a database stays busy, and keeps its read replicas, after its work has fallen.
const PEAK_LIFETIME_US: u64 = 5_000_000;
/// The silence after which a read replica is replaced, and the time for which its node is then no candidate.
const REPLICA_TIMEOUT_US: u64 = 2_500_000;
const SILENT_NODE_DELAY_US: u64 = 5_000_000;
/// The same time for a node that lacks the memory.
const FULL_NODE_DELAY_US: u64 = 300_000_000;

/// The settings that move reads away from a leader. Their CPU times are estimated from the rows and bytes of the reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReadOffloadConfig {
    /// The CPU time per second from which the reads of a database leave its leader. An eighth suffices if that is a hot leader.
    pub busy_us_per_s: NonZeroU64,
    /// The CPU time per second for which a busy database gets one read server.
    pub server_us_per_s: NonZeroU64,
    /// The most read replicas of one database.
    pub max_replica_count: usize,
}

impl ReadOffloadConfig {
    /// Returns the settings with which every database that is read is busy, and gets `replica_count` read replicas.
    pub fn for_any_load(replica_count: usize) -> Self {
        Self {
            busy_us_per_s: NonZeroU64::MIN,
            server_us_per_s: NonZeroU64::MIN,
            max_replica_count: replica_count,
        }
    }
}

impl Default for ReadOffloadConfig {
    fn default() -> Self {
        Self {
            busy_us_per_s: const { NonZeroU64::new(100_000).unwrap() },
            server_us_per_s: const { NonZeroU64::new(150_000).unwrap() },
            max_replica_count: 14,
        }
    }
}

/// What a read replica reports about itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadReplicaState {
    /// It loads the database, or is behind the leader.
    CatchingUp,
    /// It answers reads.
    Serving,
    /// The database does not fit into the memory of its node, so it has ended.
    OutOfMemory,
}

/// A message to the router of the leader's node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ReadReport {
    /// The microseconds per second that the sender's reads cost their servers.
    Work(u64),
    /// The state of the sender's read replica.
    Replica(ReadReplicaState),
}

/// A node that should hold a read replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PlannedReplica {
    pub node: NodeId,
    pub is_serving: bool,
}

/// The nodes that can take reads from a leader.
pub(crate) struct ReadCapacity<'a> {
    /// The followers in the leader's region.
    pub follower_count: usize,
    /// The nodes that may hold a read replica.
    pub candidates: &'a [NodeId],
}

#[derive(Default)]
pub(crate) struct ReadPlan {
    /// The time and the work of each router's latest report.
    reports: BTreeMap<NodeId, (u64, u64)>,
    /// The number of read servers that the highest recent work needs, or 0 unless the database is busy.
    server_count: usize,
    peak_us: u64,
    /// Each with the time of its latest report.
    replicas: Vec<(PlannedReplica, u64)>,
    /// The time until which each node is no candidate.
    exclusions: BTreeMap<NodeId, u64>,
}

impl ReadPlan {
    pub fn is_busy(&self) -> bool {
        self.server_count > 0
    }

    pub fn list_replicas(&self) -> Vec<PlannedReplica> {
        self.replicas.iter().map(|&(replica, _)| replica).collect()
    }

    pub fn record_report(&mut self, now_us: u64, sender: NodeId, report: ReadReport) {
        match report {
            ReadReport::Work(work_us_per_s) => _ = self.reports.insert(sender, (now_us, work_us_per_s)),
            ReadReport::Replica(ReadReplicaState::OutOfMemory) => {
                self.exclusions.insert(sender, now_us + FULL_NODE_DELAY_US);
            }
            ReadReport::Replica(state) => {
                if let Some(entry) = self.replicas.iter_mut().find(|(replica, _)| replica.node == sender) {
                    *entry = (
                        PlannedReplica { node: sender, is_serving: state == ReadReplicaState::Serving },
                        now_us,
                    );
                }
            }
        }
    }

    /// Adapts the number of read servers to the reports.
    pub fn update_server_count(&mut self, now_us: u64, busy_us_per_s: u64, config: &ReadOffloadConfig) {
        self.reports.retain(|_, (report_us, _)| now_us < *report_us + REPORT_LIFETIME_US);
        let work_us_per_s = self.reports.values().fold(0_u64, |sum, &(_, work)| sum.saturating_add(work));
        let count_servers = |work_us_per_s: u64| match work_us_per_s >= busy_us_per_s {
            true => work_us_per_s.div_ceil(config.server_us_per_s.get()) as usize,
            false => 0,
        };
        // A server stays until the work has fallen by a third, so that a steady load does not replace it again and again.
        let (min_count, max_count) =
            (count_servers(work_us_per_s), count_servers(work_us_per_s.saturating_add(work_us_per_s / 2)));
        if self.server_count <= max_count || now_us >= self.peak_us + PEAK_LIFETIME_US {
            (self.server_count, self.peak_us) = (self.server_count.clamp(min_count, max_count), now_us);
        }
    }

    /// Replaces the read replicas that are silent or no longer candidates. Returns the added nodes.
    pub fn update_replicas(
        &mut self,
        now_us: u64,
        route: Route,
        capacity: &ReadCapacity,
        config: &ReadOffloadConfig,
    ) -> Vec<NodeId> {
        for &(replica, report_us) in &self.replicas {
            if now_us >= report_us + REPLICA_TIMEOUT_US {
                self.exclusions.entry(replica.node).or_insert(now_us + SILENT_NODE_DELAY_US);
            }
        }
        self.exclusions.retain(|_, end_us| now_us < *end_us);
        let is_candidate = |node: &NodeId| !self.exclusions.contains_key(node);
        self.replicas.retain(|(replica, _)| {
            capacity.candidates.contains(&replica.node) && is_candidate(&replica.node)
        });
        let replica_count =
            self.server_count.saturating_sub(capacity.follower_count).min(config.max_replica_count);
        self.replicas.truncate(replica_count);
        let is_unused = |node: &NodeId| self.replicas.iter().all(|(replica, _)| replica.node != *node);
        let mut nodes: Vec<_> =
            capacity.candidates.iter().copied().filter(is_candidate).filter(is_unused).collect();
        nodes.sort_by_cached_key(|node| FixedState::default().hash_one((route.database, node)));
        // The voters and each complete copy supply one new copy at a time, so that the first copies serve early.
        let serving_count = self.replicas.iter().filter(|(replica, _)| replica.is_serving).count();
        let max_count = 2 * serving_count + capacity.follower_count + 1;
        nodes.truncate(replica_count.min(max_count).saturating_sub(self.replicas.len()));
        self.replicas.extend(nodes.iter().map(|&node| (PlannedReplica { node, is_serving: false }, now_us)));
        nodes
    }
}

#[derive(Default)]
pub(crate) struct ReadPlanner {
    plans: DeterministicMap<Route, ReadPlan>,
    next_cleanup_us: u64,
}

impl ReadPlanner {
    /// Returns the plan of `route`, for which a report has arrived.
    pub fn open_plan(&mut self, now_us: u64, route: Route) -> &mut ReadPlan {
        if now_us >= self.next_cleanup_us {
            self.next_cleanup_us = now_us + PEAK_LIFETIME_US;
            self.plans.retain(|_, plan| now_us < plan.peak_us + 2 * PEAK_LIFETIME_US);
        }
        self.plans.entry(route).or_default()
    }

    /// Returns the nodes whose read replicas of `route` have recently reported that they serve reads.
    pub fn list_serving_nodes(&self, now_us: u64, route: Route) -> Vec<NodeId> {
        let replicas = self.plans.get(&route).into_iter().flat_map(|plan| &plan.replicas);
        replicas
            .filter(|(replica, report_us)| replica.is_serving && now_us < report_us + REPLICA_TIMEOUT_US)
            .map(|(replica, _)| replica.node)
            .collect()
    }
}
