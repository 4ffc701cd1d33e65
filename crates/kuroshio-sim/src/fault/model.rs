//! The promised fault model: at any time, a minority of a shard's voters may have lost data.
//!
//! A node is damaged from a destructive fault until a later process of it has caught up with the shard or has
//! left it. Faults that lose no synced data are not limited.

use std::collections::BTreeMap;

use kuroshio_proto::{NodeId, ShardId};

use crate::audit::ShardAudit;
use crate::node::ProcessId;

#[derive(Default)]
pub(crate) struct FaultModel {
    /// For each damaged replica, the node's start count at the time of the fault.
    damaged_replicas: BTreeMap<(ShardId, NodeId), u64>,
    /// The target of each `SetMembers` that has not been acknowledged.
    pub requested_targets: BTreeMap<ShardId, Vec<NodeId>>,
}

impl FaultModel {
    pub fn record_damage(&mut self, shard: ShardId, node: NodeId, start_count: u64) {
        self.damaged_replicas.insert((shard, node), start_count);
    }

    pub fn record_repair(&mut self, shard: ShardId, process: ProcessId) {
        let key = (shard, process.node);
        if self.damaged_replicas.get(&key).is_some_and(|&start_count| start_count < process.start_count) {
            self.damaged_replicas.remove(&key);
        }
    }

    /// Records that `process` has started without a replica of `shard`.
    pub fn record_absence(&mut self, shard: ShardId, process: ProcessId, audit: &ShardAudit) {
        if audit.iter_voter_sets().all(|voters| !voters.contains(&process.node)) {
            self.record_repair(shard, process);
        }
    }

    pub fn is_damaged(&self, node: NodeId) -> bool {
        self.damaged_replicas.keys().any(|&(_, damaged_node)| damaged_node == node)
    }

    /// Returns whether the damaged nodes of `shard`, with `victim`, are a minority of `voters`. Damaged former
    /// members count too, because an old disk makes them voters in their own view.
    pub fn is_minority(&self, shard: ShardId, victim: Option<NodeId>, voters: &[NodeId]) -> bool {
        let damaged_nodes = self.damaged_replicas.range((shard, NodeId(0))..=(shard, NodeId(u32::MAX)));
        let other_count = damaged_nodes.filter(|((_, node), _)| Some(*node) != victim).count();
        2 * (other_count + usize::from(victim.is_some())) < voters.len()
    }

    /// Returns whether `victim` may lose its data of `shard`, in every membership that the shard may come to have.
    pub fn permits_damage(&self, shard: ShardId, victim: NodeId, audit: &ShardAudit) -> bool {
        let targets =
            self.requested_targets.get(&shard).into_iter().chain([&audit.target]).map(Vec::as_slice);
        audit.iter_voter_sets().chain(targets).all(|voters| self.is_minority(shard, Some(victim), voters))
    }
}
