//! The part of a node's status that concerns placement: the copies of replicas, and the changes that cannot proceed.

use std::collections::BTreeMap;

use itertools::Itertools;
use kuroshio_catalog::Topology;
use kuroshio_moves::{BlockedMove, MoveDriver};
use kuroshio_placement::{Subject, Task};
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::status::NodeAnswer;

/// The shards or nodes that one line names. The JSON form has all.
const MAX_SUBJECT_COUNT: usize = 6;

/// The copy of one replica.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct TransferReport {
    /// `repair`, `drain` or `balance`.
    pub task: String,
    /// The shard, as `REGION.INDEX`.
    pub shard: String,
    /// The name of the node that gets the replica, or `None` while the copy waits for others.
    pub receiver: Option<String>,
    /// The uncompressed size that has arrived.
    pub copied_bytes: u64,
    /// The uncompressed size of the shard.
    pub total_bytes: u64,
    /// The time until the end at the mean rate so far, once there is one.
    pub remaining_s: Option<u64>,
}

/// A change that cannot proceed.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ObstacleReport {
    /// `repair`, `drain`, `move` or `balance`.
    pub task: String,
    /// `shard REGION.INDEX`, `node NAME` or `database "NAME"`.
    pub subject: String,
    /// The cause.
    pub reason: String,
    /// The disk space that would at least be needed in addition, or 0 if the cause is another.
    pub missing_bytes: u64,
}

impl Node {
    pub(crate) fn list_transfer_reports(&self, topology: &Topology) -> Vec<TransferReport> {
        let status = self.placement_status.lock();
        let reports = status.iter().flat_map(|status| &status.transfers).map(|transfer| TransferReport {
            task: transfer.task.get_name().into(),
            shard: transfer.shard.to_string(),
            receiver: transfer.receiver.map(|node| topology.get_node_name(node)),
            copied_bytes: transfer.copied_bytes,
            total_bytes: transfer.total_bytes,
            remaining_s: transfer.remaining_s,
        });
        reports.collect()
    }

    pub(crate) fn list_obstacle_reports(&self, topology: &Topology) -> Vec<ObstacleReport> {
        let status = self.placement_status.lock();
        let reports = status.iter().flat_map(|status| &status.obstacles).map(|obstacle| ObstacleReport {
            task: obstacle.task.get_name().into(),
            subject: match obstacle.subject {
                Subject::Shard(shard) => format!("shard {shard}"),
                Subject::Node(node) => format!("node {}", topology.get_node_name(node)),
            },
            reason: obstacle.reason.clone(),
            missing_bytes: obstacle.missing_bytes,
        });
        reports.chain(self.list_blocked_move_reports(topology)).collect()
    }

    /// Describes the moves from this node's shards that were aborted for lack of space, whoever has requested them.
    fn list_blocked_move_reports(&self, topology: &Topology) -> Vec<ObstacleReport> {
        let moves = self.move_driver.get().map(MoveDriver::list_blocked_moves).unwrap_or_default();
        let names = self.get_catalog().find_database_names(&Vec::from_iter(moves.keys().copied()));
        let loads = self.activity.get_database_loads();
        let reports = names.into_iter().filter_map(|(database, name)| {
            // Without a sample, the database has been deleted or has left.
            let stored_bytes =
                loads.samples.iter().find(|sample| sample.database == database)?.get_stored_bytes();
            let BlockedMove { target, copied_bytes, .. } = &moves[&database];
            let region = topology.get_region_name(target.get_region());
            Some(ObstacleReport {
                task: Task::Move.get_name().into(),
                subject: format!("database {name:?}"),
                reason: format!(
                    "a disk of the source, or of the target in region {region}, is near its reserve"
                ),
                missing_bytes: stored_bytes.saturating_sub(*copied_bytes),
            })
        });
        reports.collect()
    }
}

fn describe_transfer(transfer: &TransferReport) -> String {
    let TransferReport { task, shard, copied_bytes, total_bytes, .. } = transfer;
    let (copied_mib, total_mib) = (copied_bytes >> 20, total_bytes >> 20);
    let Some(receiver) = &transfer.receiver else {
        return format!("shard {shard}: its {task} of {total_mib} MiB waits for other copies");
    };
    let remainder = transfer.remaining_s.map(|remaining_s| format!(", and needs about {remaining_s} s more"));
    format!(
        "shard {shard}: its {task} has copied {copied_mib} of {total_mib} MiB to {receiver}{}",
        remainder.unwrap_or_default()
    )
}

/// Returns the problems and the notices of the controllers among `nodes`. A blocked move or balance endangers no data yet.
pub(crate) fn describe_placement(nodes: &[NodeAnswer]) -> (Vec<String>, Vec<String>) {
    let (mut problems, mut notices) = (Vec::new(), Vec::new());
    for (region, status) in nodes.iter().filter_map(|node| Some((&node.region, node.status.as_ref()?))) {
        notices.extend(status.transfers.iter().map(describe_transfer));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for obstacle in &status.obstacles {
            groups.entry((obstacle.task.as_str(), &obstacle.reason)).or_default().push(obstacle);
        }
        for ((task, reason), obstacles) in groups {
            let mut subjects =
                obstacles.iter().take(MAX_SUBJECT_COUNT).map(|obstacle| &obstacle.subject).join(", ");
            if obstacles.len() > MAX_SUBJECT_COUNT {
                subjects += &format!(" and {} more", obstacles.len() - MAX_SUBJECT_COUNT);
            }
            let shortfall = match obstacles.iter().map(|obstacle| obstacle.missing_bytes).max() {
                Some(missing_bytes @ 1..) => {
                    format!(
                        "; at least {missing_bytes} bytes ({} MiB) are missing",
                        missing_bytes.div_ceil(1 << 20)
                    )
                }
                _ => String::new(),
            };
            let is_problem = [Task::Repair, Task::Drain].map(Task::get_name).contains(&task);
            let messages = if is_problem { &mut problems } else { &mut notices };
            messages.push(format!(
                "region {region}: the {task} of {subjects} cannot proceed: {reason}{shortfall}"
            ));
        }
    }
    (problems, notices)
}
