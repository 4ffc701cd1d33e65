//! What placement samples: the state of each replica, and the CPU time of each database.
//!
//! A turn serves many databases, so only a shard's time is measured. Its databases share that time by their estimated work.
//! The host adds the time of the jobs that serve one database, such as scans.

use std::collections::BTreeMap;

use futures::channel::oneshot;
use kuroshio_placement::{DatabaseSample, ReplicaSample};
use kuroshio_proto::{NodeId, ShardId};
use kuroshio_replica::{ReplicaStatus, Role};
use kuroshio_state::DatabaseLoad;

use crate::{NodeCore, Outputs, ShardInput, ShardReport};

/// Twice the cost of a row that is not cached. More time is not due to requests, but to a move, a purge or an expiry.
const MAX_CPU_US_PER_WORK_UNIT: f64 = 100.0;

fn apportion_cpu_time(loads: Vec<DatabaseLoad>, shard_cpu_us: u64) -> Vec<DatabaseSample> {
    let unit_count: u64 = loads.iter().map(|load| load.usage.work_unit_count).sum();
    let unit_cpu_us = (shard_cpu_us as f64 / unit_count.max(1) as f64).min(MAX_CPU_US_PER_WORK_UNIT);
    let convert_load = |DatabaseLoad { database, usage, size_bytes, total_bytes, feed_bytes, .. }| {
        let cpu_us = (usage.work_unit_count as f64 * unit_cpu_us) as u64;
        DatabaseSample {
            database,
            request_count: usage.request_count,
            cpu_us,
            size_bytes,
            total_bytes,
            feed_bytes,
        }
    };
    loads.into_iter().map(convert_load).collect()
}

/// Returns whether the replica has yet to take part in the founding of its shard, and knows of no commit.
fn awaits_founding(status: &ReplicaStatus) -> bool {
    status.role == Role::Recovering && status.last_index == 0 && !status.lacks_commits
}

impl ShardInput {
    /// Returns the input for [`kuroshio_placement::PlacementHost::found_shard_without`].
    pub fn from_absent_founders(absent_nodes: Vec<NodeId>) -> Self {
        Self::from_call(move |replica, now| {
            if awaits_founding(&replica.get_status()) {
                replica.force_recovery(now, &absent_nodes);
            }
        })
    }
}

impl NodeCore {
    /// Returns the state of each replica. `estimate_bytes` returns the size of one on disk.
    pub fn sample_replicas(
        &self,
        estimate_bytes: impl Fn(ShardId) -> u64,
    ) -> BTreeMap<ShardId, ReplicaSample> {
        let build_sample = |shard, ShardReport { status, metrics, .. }: &ShardReport| ReplicaSample {
            size_bytes: estimate_bytes(shard),
            snapshot_bytes: status.is_installing_snapshot.then_some(status.snapshot_bytes),
            compacted_index: status.compacted_index,
            last_index: status.last_index,
            log_bytes: metrics.log_bytes,
            awaited_founders: if awaits_founding(status) { status.waiting_for.clone() } else { Vec::new() },
        };
        let reports = self.list_shard_reports().into_iter();
        reports.map(|(shard, report)| (shard, build_sample(shard, &report))).collect()
    }

    /// Requests the use of each database of `shard` since the last call. The receiver is cancelled unless the replica is a
    /// serving leader.
    pub fn sample_databases(
        &self,
        shard: ShardId,
        outputs: &mut Outputs,
    ) -> oneshot::Receiver<Vec<DatabaseSample>> {
        let (sender, receiver) = oneshot::channel();
        if let Some(handle) = self.shards.load().get(&shard) {
            let cpu_us = handle.take_cpu_us();
            let call = ShardInput::from_call(move |replica, _| {
                if let Some(loads) = replica.take_database_loads() {
                    // The receiver is gone after its timeout.
                    drop(sender.send(apportion_cpu_time(loads, cpu_us)));
                }
            });
            handle.send_input(call, outputs);
        }
        receiver
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::DatabaseId;
    use kuroshio_state::DatabaseUsage;

    use super::*;

    #[test]
    fn databases_share_the_cpu_time_by_their_work_up_to_a_bound() {
        let list_cpu_times = |shard_cpu_us| {
            let loads = [0, 10, 90].map(|work_unit_count| {
                let usage = DatabaseUsage { request_count: 10, work_unit_count };
                DatabaseLoad {
                    database: DatabaseId(1),
                    usage,
                    size_bytes: 0,
                    total_bytes: 0,
                    feed_bytes: 0,
                    time_ms: 0,
                    head: None,
                }
            });
            Vec::from_iter(apportion_cpu_time(loads.into(), shard_cpu_us).iter().map(|sample| sample.cpu_us))
        };
        assert_eq!(list_cpu_times(2_000), [0, 200, 1_800]);
        assert_eq!(list_cpu_times(2_000_000), [0, 1_000, 9_000]);
    }
}
