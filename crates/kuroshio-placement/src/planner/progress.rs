//! The [`PlacementStatus`] of a round.

use kuroshio_catalog::{ShardRecord, ShardState};
use kuroshio_proto::{NodeId, ShardId};

use super::Planner;
use crate::ReplicaSample;
use crate::hysteresis::Condition;
use crate::status::{Obstacle, PlacementStatus, Subject, Task, TransferProgress};

impl Planner<'_> {
    /// Reports an obstacle once it has outlasted the delay of the reports. The first one of a task and subject counts.
    pub(super) fn report_obstacle(
        &mut self,
        task: Task,
        subject: Subject,
        reason: String,
        missing_bytes: u64,
    ) {
        let condition = Condition::Obstacle(task, subject);
        if !self.hysteresis.has_condition(condition)
            && self.hysteresis.confirm_condition(condition, self.get_report_delay_ms())
        {
            self.status.obstacles.push(Obstacle { task, subject, reason, missing_bytes });
        }
    }

    /// Reports the shards with a dead or draining member that have no leader to replace it.
    pub(super) fn report_leaderless_shards(&mut self) {
        for shard in self.iter_shards().filter(|shard| shard.is_founded()) {
            let lost_member = shard.members.iter().find(|node| !self.topology.nodes[node].is_active());
            if let Some(&member) = lost_member.filter(|_| !self.observation.statuses.contains_key(&shard.id))
            {
                let reason = "without a leader no member can change".into();
                self.report_obstacle(
                    self.classify_replacement(Some(member)),
                    Subject::Shard(shard.id),
                    reason,
                    0,
                );
            }
        }
    }

    /// Returns the purpose of the replacement of `old_member`, or of an addition.
    pub(super) fn classify_replacement(&self, old_member: Option<NodeId>) -> Task {
        let is_drained = |node| self.topology.nodes[&node].is_draining && !self.dead_nodes.contains(&node);
        if old_member.is_some_and(is_drained) { Task::Drain } else { Task::Repair }
    }

    fn classify_transfer(&self, shard: &ShardRecord) -> Task {
        let voters = &self.observation.statuses[&shard.id].voters;
        let departing_voter = shard.departing_nodes.iter().find(|node| voters.contains(node));
        match departing_voter.and_then(|node| self.topology.nodes.get(node)) {
            Some(node) if node.is_active() => Task::Balance,
            node => self.classify_replacement(node.map(|node| node.spec.id)),
        }
    }

    fn get_stored_bytes(&self, shard: ShardId) -> u64 {
        let report = self.observation.get_shard_report(shard);
        report.map_or_else(|| self.get_shard_size(shard).disk_bytes, |report| report.stored_bytes)
    }

    /// Returns what `node` must still receive of `shard`, up to its stored bytes: the rest of its snapshot, or the entries that
    /// it lacks if `leader` has all of them.
    pub(super) fn estimate_remaining_bytes(&self, shard: ShardId, leader: NodeId, node: NodeId) -> u64 {
        let stored_bytes = self.get_stored_bytes(shard);
        let [source, replica] = [leader, node].map(|node| self.observation.get_replica(node, shard));
        match (source, replica) {
            (_, Some(ReplicaSample { snapshot_bytes: Some(copied_bytes), .. })) => {
                stored_bytes.saturating_sub(*copied_bytes)
            }
            (Some(source), Some(replica)) if replica.last_index >= source.compacted_index.max(1) => {
                let entry_bytes = source.log_bytes / (source.last_index - source.compacted_index).max(1);
                stored_bytes.min(entry_bytes * source.last_index.saturating_sub(replica.last_index))
            }
            _ => stored_bytes,
        }
    }

    /// Reports a replacement that waits for the end of other transfers.
    pub(super) fn report_waiting_transfer(&mut self, task: Task, shard: ShardId) {
        let total_bytes = self.get_stored_bytes(shard);
        let progress =
            TransferProgress { task, shard, receiver: None, copied_bytes: 0, total_bytes, remaining_s: None };
        self.status.transfers.push(progress);
    }

    /// Adds the transfers that earlier rounds have recorded, and returns the status.
    pub(super) fn finish_status(&mut self) -> PlacementStatus {
        for transfer in &self.transfers {
            let (shard, receiver) = (&self.topology.shards[&transfer.shard], transfer.receiver);
            if !shard.members.contains(&receiver) || shard.state == ShardState::Founding {
                continue;
            }
            let total_bytes = self.get_stored_bytes(shard.id);
            let copied_bytes =
                total_bytes - self.estimate_remaining_bytes(shard.id, transfer.leader, receiver);
            let bytes_per_s = self.hysteresis.measure_transfer_rate(receiver, shard.id, copied_bytes);
            self.status.transfers.push(TransferProgress {
                task: self.classify_transfer(shard),
                shard: shard.id,
                receiver: Some(receiver),
                copied_bytes,
                total_bytes,
                remaining_s: bytes_per_s
                    .map(|bytes_per_s| (total_bytes - copied_bytes).div_ceil(bytes_per_s)),
            });
        }
        std::mem::take(&mut self.status)
    }
}
