//! The node's report on its own health, for `/readyz` and `/v1/node/status`.

use std::sync::atomic::Ordering;

use kuroshio_control::Topology;
use kuroshio_gateway::NodeInspector;
use kuroshio_proto::{NodeId, ShardId};
use kuroshio_replica::ReplicaStatus;
use serde::{Deserialize, Serialize};

use crate::node::Node;

/// The reply to `GET /v1/node/status`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's name.
    pub name: String,
    /// The reasons for which the node is not ready. It is empty on a ready node.
    pub problems: Vec<String>,
    /// The replicas that the node hosts.
    pub replicas: Vec<ReplicaReport>,
}

/// The state of one replica.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// The shard, as `REGION.INDEX`.
    pub shard: String,
    /// `leader`, `follower`, `candidate`, `learner`, `recovering`, `joining` or `removing`.
    pub role: String,
    /// The Raft term.
    pub term: u64,
    /// The name of the leader's node.
    pub leader: Option<String>,
    /// The names of the voters' nodes.
    pub voters: Vec<String>,
    /// Whether the replica is a voter that has caught up with a leader.
    pub is_ready: bool,
    /// The names of the nodes whose answer the restart rule still requires.
    pub waiting_for: Vec<String>,
    /// The highest log index that is known to be committed.
    pub commit_index: u64,
    /// The highest log index that the state store reflects.
    pub applied_index: u64,
}

impl ReplicaReport {
    fn new(topology: &Topology, shard: ShardId, status: &ReplicaStatus) -> Self {
        let list_names = |nodes: &[NodeId]| nodes.iter().map(|&node| topology.get_node_name(node)).collect();
        Self {
            shard: shard.to_string(),
            role: format!("{:?}", status.role).to_lowercase(),
            term: status.term,
            leader: status.leader.map(|node| topology.get_node_name(node)),
            voters: list_names(&status.voters),
            is_ready: status.is_ready,
            waiting_for: list_names(&status.waiting_for),
            commit_index: status.commit_index,
            applied_index: status.applied_index,
        }
    }

    fn describe_problem(&self) -> Option<String> {
        let Self { shard, role, .. } = self;
        match &self.leader {
            _ if self.is_ready => None,
            _ if !self.waiting_for.is_empty() => {
                Some(format!("shard {shard} is {role} and waits for {}", self.waiting_for.join(", ")))
            }
            None => Some(format!("shard {shard} has no leader (local role: {role})")),
            Some(leader) => {
                Some(format!("shard {shard} has not caught up with {leader} (local role: {role})"))
            }
        }
    }
}

impl Node {
    pub(crate) fn collect_status(&self) -> NodeStatus {
        let topology = self.get_catalog().get_topology();
        let reports = self.list_shard_reports();
        let replicas: Vec<_> = reports
            .iter()
            .map(|(&shard, report)| ReplicaReport::new(&topology, shard, &report.status))
            .collect();
        let mut problems: Vec<_> = replicas.iter().filter_map(ReplicaReport::describe_problem).collect();
        if !self.get_catalog().is_ready() {
            problems.push("the node has no copy of the catalog yet".into());
        }
        if topology.removed_nodes.contains(&self.id) {
            problems.push("the node was removed from the cluster".into());
        }
        if self.is_stopping.load(Ordering::Relaxed) {
            problems.push("the node is stopping".into());
        }
        NodeStatus { name: self.config.name.clone(), problems, replicas }
    }
}

impl NodeInspector for Node {
    fn get_readiness(&self) -> Result<(), String> {
        let NodeStatus { problems, .. } = self.collect_status();
        if problems.is_empty() { Ok(()) } else { Err(problems.join("; ")) }
    }

    fn render_metrics(&self) -> String {
        crate::metrics::render_metrics(self)
    }
}
