//! The promised fault model: at any time, a minority of a shard's voters, or one of two, may have lost data.
//!
//! A node is damaged from a destructive fault until a later process of it has caught up with the shard or has
//! left it. Faults that lose no synced data are not limited.
//!
//! A leader that does not know of recent or latent damage may propose a membership with more damaged voters than
//! that. To stay within the model, the simulator kills that leader before it writes the proposal.
//!
//! A controller may likewise found a shard on too many nodes with latent damage. The simulator kills such a founder before
//! the first turn of its replica, so that its next start detects the damage and the shard confirms nothing on that disk.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::{NodeId, ShardId};
use kuroshio_replica::{ReplicaOutput, decode_log_entry};
use kuroshio_storage::LogRecord;

use crate::audit::{ShardAudit, list_voter_sets};
use crate::node::ProcessId;

#[derive(Default)]
pub(crate) struct FaultModel {
    /// For each damaged replica, the node's start count at the time of the fault.
    damaged_replicas: BTreeMap<(ShardId, NodeId), u64>,
    /// The target of each `SetMembers` that has not been acknowledged.
    pub requested_targets: BTreeMap<ShardId, Vec<NodeId>>,
    /// The shards in which the operator has chosen one survivor of two voters. A second override could choose the other.
    pub forced_shards: BTreeSet<ShardId>,
}

fn is_tolerated(damaged_count: usize, voter_count: usize) -> bool {
    2 * damaged_count < voter_count || (damaged_count, voter_count) == (1, 2)
}

impl FaultModel {
    pub fn record_damage(&mut self, shard: ShardId, node: NodeId, start_count: u64) {
        self.damaged_replicas.insert((shard, node), start_count);
    }

    /// Extends the unrepaired damage of every node to the newly founded `shard`. If it is latent, it destroys that
    /// replica too.
    pub fn extend_damage(&mut self, shard: ShardId) {
        for ((_, node), start_count) in self.damaged_replicas.clone() {
            let latest_start_count = self.damaged_replicas.entry((shard, node)).or_default();
            *latest_start_count = start_count.max(*latest_start_count);
        }
    }

    /// Records damage that preceded the node's current process, unless later damage is recorded.
    pub fn record_earlier_damage(&mut self, shard: ShardId, node: NodeId) {
        self.damaged_replicas.entry((shard, node)).or_default();
    }

    pub fn record_repair(&mut self, shard: ShardId, process: ProcessId) {
        let key = (shard, process.node);
        if self.damaged_replicas.get(&key).is_some_and(|&start_count| start_count < process.start_count) {
            self.damaged_replicas.remove(&key);
        }
    }

    /// Records that `process` has no replica of `shard`. A leader may still promote the lost replica of a target.
    /// The survivor of two voters needs each learner's replica, so that loss lasts until its removal is committed.
    pub fn record_absence(&mut self, shard: ShardId, process: ProcessId, audit: &ShardAudit) {
        if self.iter_targets(shard, audit).all(|target| !target.contains(&process.node))
            && !audit.is_learner_of_two_voters(process.node)
        {
            self.record_non_voter(shard, process, audit);
        }
    }

    /// Records that `process` does not vote in `shard`. That ends the damage unless a membership counts on its vote.
    pub fn record_non_voter(&mut self, shard: ShardId, process: ProcessId, audit: &ShardAudit) {
        if audit.iter_voter_sets().all(|voters| !voters.contains(&process.node)) {
            self.record_repair(shard, process);
        }
    }

    /// Returns whether a leader's `output` proposes no membership that is outside the model.
    pub fn permits_output(&self, shard: ShardId, output: &ReplicaOutput) -> bool {
        let ReplicaOutput::AppendLog { records, .. } = output else { return true };
        records.iter().all(|record| {
            let LogRecord::Entry { payload, .. } = record else { return true };
            let Some((_, content)) = decode_log_entry(payload.clone()) else { return true };
            list_voter_sets(&content).iter().all(|voters| {
                // The survivor of two voters depends on the learners and on the voter that was removed last.
                2 * self.count_damaged_voters(shard, voters) < voters.len()
                    || self.tolerates_damage(shard, None, voters)
            })
        })
    }

    /// Returns whether `process` may run a new replica of `shard`. Damage during the same process is still latent.
    pub fn permits_founding(&self, shard: ShardId, process: ProcessId, audit: &ShardAudit) -> bool {
        self.damaged_replicas.get(&(shard, process.node)) != Some(&process.start_count)
            || audit.iter_voter_sets().all(|voters| {
                !voters.contains(&process.node)
                    || is_tolerated(self.count_damaged_voters(shard, voters), voters.len())
            })
    }

    fn count_damaged_voters(&self, shard: ShardId, voters: &[NodeId]) -> usize {
        voters.iter().filter(|&&voter| self.damaged_replicas.contains_key(&(shard, voter))).count()
    }

    pub fn list_damaged_shards(&self, node: NodeId) -> Vec<ShardId> {
        self.damaged_replicas.keys().filter(|(_, other)| *other == node).map(|&(shard, _)| shard).collect()
    }

    /// Returns whether the damaged nodes of `shard`, with `failed_node`, are few enough for `voters`. Damaged former
    /// members count too, because an old disk makes them voters in their own view.
    pub fn tolerates_damage(&self, shard: ShardId, failed_node: Option<NodeId>, voters: &[NodeId]) -> bool {
        let damaged_nodes = self.damaged_replicas.range((shard, NodeId(0))..=(shard, NodeId(u32::MAX)));
        let other_count = damaged_nodes.filter(|((_, node), _)| Some(*node) != failed_node).count();
        is_tolerated(other_count + usize::from(failed_node.is_some()), voters.len())
    }

    /// Returns whether `failed_node` may lose its data of `shard`, in every membership that the shard may come to have.
    pub fn permits_damage(&self, shard: ShardId, failed_node: NodeId, audit: &ShardAudit) -> bool {
        audit
            .iter_voter_sets()
            .chain(self.iter_targets(shard, audit))
            .all(|voters| self.tolerates_damage(shard, Some(failed_node), voters))
    }

    fn iter_targets<'a>(
        &'a self,
        shard: ShardId,
        audit: &'a ShardAudit,
    ) -> impl Iterator<Item = &'a [NodeId]> {
        self.requested_targets.get(&shard).into_iter().chain([&audit.target]).map(Vec::as_slice)
    }
}
