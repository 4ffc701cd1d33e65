//! Finds a shard that two separate sets of voters serve, as after an override of nodes that were only cut off.
//!
//! If each side has declared the nodes of the other dead and replaced them, the replicas exchange no message. So a node asks
//! the dead nodes for their status, and the voters of another history that its replicas have heard of. Machine images do not know
//! the later nodes at all, so a node also asks the connected peers that its topology lacks.
//! Neither history is chosen: both refuse tenants until one is stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use kuroshio_core::ShardInput;
use kuroshio_proto::NodeId;

use crate::node::Node;
use crate::status::{NodeAnswer, ReplicaReport};
use crate::status_survey::{SurveyAnswer, SurveyQuery};

const SURVEY_INTERVAL: Duration = Duration::from_secs(2);

/// Returns whether `replica` and `other` are ready replicas of one shard, and have no voter in common.
fn are_histories_separate(replica: &ReplicaReport, other: &ReplicaReport) -> bool {
    replica.shard == other.shard
        && replica.is_ready
        && other.is_ready
        && !replica.voters.iter().any(|voter| other.voters.contains(voter))
}

/// Names the shards that have two leaders with separate voters.
pub(crate) fn list_history_conflicts(nodes: &[NodeAnswer]) -> Vec<String> {
    let replicas = nodes.iter().flat_map(|node| &node.status).flat_map(|status| &status.replicas);
    let mut shard_leaders = BTreeMap::<_, Vec<_>>::new();
    for replica in replicas.filter(|replica| replica.role == "leader") {
        shard_leaders.entry(&replica.shard).or_default().push(replica);
    }
    let pairs = shard_leaders.into_values().flat_map(|leaders| leaders.into_iter().tuple_combinations());
    let conflicts = pairs.filter(|&(leader, other)| are_histories_separate(leader, other));
    let problems = conflicts.map(|(leader, other)| {
        format!(
            "shard {}: it has two histories, on the voters {} and on the voters {}; stop the nodes of one",
            leader.shard,
            leader.voters.join(", "),
            other.voters.join(", ")
        )
    });
    problems.collect()
}

/// The shards that conflicted in the recent surveys.
#[derive(Default)]
struct ConflictDetector {
    /// Those of the last survey. One does not suffice: a node that resumes after a pause briefly reports its former state.
    suspected_shards: BTreeSet<String>,
    /// They remain for one further survey, so that a lost answer does not end the refusal.
    confirmed_shards: BTreeSet<String>,
}

impl ConflictDetector {
    /// Takes the result of a survey, and returns the shards whose local replicas must refuse requests.
    fn record_survey(&mut self, local: &[ReplicaReport], remote: &[ReplicaReport]) -> BTreeSet<String> {
        // A quorum ends the history of a sole voter itself.
        let has_conflict = |replica: &&ReplicaReport| {
            remote.iter().any(|other| other.voters.len() > 1 && are_histories_separate(replica, other))
        };
        let shards =
            BTreeSet::from_iter(local.iter().filter(has_conflict).map(|replica| replica.shard.clone()));
        self.confirmed_shards.retain(|shard| shards.contains(shard) || self.suspected_shards.contains(shard));
        self.confirmed_shards.extend(shards.intersection(&self.suspected_shards).cloned());
        self.suspected_shards = shards;
        self.confirmed_shards.clone()
    }
}

impl Node {
    /// Sends no message while no node is dead or unknown, and no replica has heard of another history.
    pub(crate) async fn monitor_histories(&self) {
        let (mut detector, mut refusing_shards) = (ConflictDetector::default(), BTreeSet::new());
        loop {
            tokio::time::sleep(SURVEY_INTERVAL).await;
            let answers = self.ask_nodes(self.list_surveyed_nodes(), SurveyQuery::Status).await;
            let remote_replicas = Vec::from_iter(answers.into_values().flat_map(|answer| match answer {
                SurveyAnswer::Status(status) => status.replicas,
                _ => Vec::new(),
            }));
            let local_replicas = match remote_replicas.is_empty() {
                true => Vec::new(),
                false => self.list_replica_reports(&self.get_catalog().get_topology()),
            };
            let shards = detector.record_survey(&local_replicas, &remote_replicas);
            if shards == refusing_shards {
                continue;
            }
            tracing::warn!(?shards, "the set of shards that have two histories has changed");
            refusing_shards = shards;
            self.broadcast_shard_input(|| {
                let shards = refusing_shards.clone();
                ShardInput::from_call(move |replica, _| {
                    replica.set_conflicting_history(shards.contains(&replica.get_shard().to_string()))
                })
            });
        }
    }

    /// Returns the dead nodes of the regions in which this node's shards have members, the foreign voters and the unknown peers.
    fn list_surveyed_nodes(&self) -> BTreeSet<NodeId> {
        let (topology, reports) = (self.get_catalog().get_topology(), self.core.list_shard_reports());
        let members = reports.values().flat_map(|report| &report.status.members);
        let regions = BTreeSet::from_iter(members.map(|member| member.get_region()));
        let nodes =
            topology.nodes.iter().filter(|(id, node)| node.is_dead && regions.contains(&id.get_region()));
        let foreign_voters = reports.values().flat_map(|report| &report.status.foreign_voters);
        let unknown_peers = self.iter_connected_peers().filter(|peer| !topology.nodes.contains_key(peer));
        nodes
            .map(|(id, _)| id)
            .chain(foreign_voters)
            .copied()
            .chain(unknown_peers)
            .filter(|&id| id != self.id)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterStatus, NodeStatus};

    fn build_leader(shard: &str, voters: &str) -> ReplicaReport {
        let voters = voters.chars().map(String::from).collect();
        ReplicaReport {
            shard: shard.into(),
            role: "leader".into(),
            voters,
            is_ready: true,
            ..Default::default()
        }
    }

    #[test]
    fn status_fails_if_two_leaders_of_a_shard_have_separate_voters() {
        let list_problems = |other: ReplicaReport| {
            let nodes = [build_leader("0.0", "abc"), other].map(|replica| {
                let status = NodeStatus { replicas: vec![replica], ..Default::default() };
                NodeAnswer::new(String::new(), String::new(), Ok(status))
            });
            ClusterStatus::new(Vec::new(), nodes.into()).problems
        };
        assert_eq!(
            list_problems(build_leader("0.0", "def")),
            [
                "shard 0.0: it has two histories, on the voters a, b, c and on the voters d, e, f; stop the nodes of one"
            ]
        );
        assert!(list_problems(build_leader("0.0", "cde")).is_empty());
        assert!(list_problems(build_leader("0.1", "def")).is_empty());
    }

    #[test]
    fn refusal_begins_and_ends_after_two_equal_surveys() {
        let (mut detector, local) = (ConflictDetector::default(), [build_leader("0.1", "abc")]);
        let remote_voters = ["def", "bcd", "d", "d", "def", "de", "", "def", "", "", "def"];
        let counts =
            remote_voters.map(|voters| detector.record_survey(&local, &[build_leader("0.1", voters)]).len());
        assert_eq!(counts, [0, 0, 0, 0, 0, 1, 1, 1, 1, 0, 0]);
    }
}
