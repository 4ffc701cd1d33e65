//! Checks the safety of every shard after each turn of a replica, from the log records, the replies and the
//! stores. A violation panics, with a message that begins with the name of the invariant.
//!
//! | Invariant | Meaning |
//! |---|---|
//! | unique stamps | One process sequences in a term, and a term and an index identify one entry |
//! | quorum durability | An entry counts as committed only after a quorum has synced it |
//! | committed prefix | All replicas commit the same entry at each index |
//! | visibility | A reply depends on no sequence number that is not committed |
//! | equal state | A store equals a reference that applies the committed entries one at a time |
//! | exact move | A move activates exactly the sealed state, on the sealed target, and frees the other copy |
//! | exact base | When a buffer is dropped, the partitions equal the state at its freeze |
//! | exact fetch | A fetch returns the base of its snapshot |
//! | current read | No partition refuses a reader whose snapshot has the latest buffers and map |
//! | empty removal | Every database with a commit has left a shard that is removed |

mod log;
mod moves;
mod partitions;
mod reference;
mod shard;

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_catalog::{ClusterSpec, ShardRecord, ShardState, Topology, get_control_shard};
use kuroshio_proto::{DiskId, NodeId, ShardId};

pub(crate) use self::log::LogAudit;
use self::moves::MoveAudit;
use self::partitions::PartitionAudit;
pub(crate) use self::shard::{ShardAudit, list_voter_sets};

pub(crate) struct Auditor {
    shards: BTreeMap<ShardId, ShardAudit>,
    abandoned_shards: BTreeSet<ShardId>,
    /// Each shard that got other founders, with the revision of that record.
    refoundings: BTreeSet<(ShardId, u64)>,
    pub moves: MoveAudit,
    pub partitions: PartitionAudit,
    /// The founders of new shards, which the fault model has yet to take.
    pub new_founders: Vec<(ShardId, NodeId, DiskId)>,
}

impl Auditor {
    pub fn new(spec: &ClusterSpec) -> Self {
        let audits =
            spec.shards.iter().map(|shard| (shard.id, ShardAudit::new(shard.id, shard.founders.clone())));
        Self {
            shards: audits.collect(),
            abandoned_shards: BTreeSet::new(),
            refoundings: BTreeSet::new(),
            moves: MoveAudit::default(),
            partitions: PartitionAudit::default(),
            new_founders: Vec::new(),
        }
    }

    /// Records a shard that a controller may have founded, or that is abandoned or lost, and returns whether it is new.
    pub fn record_shard(&mut self, topology: &Topology, shard: &ShardRecord) -> bool {
        // A control shard whose founder was removed during the founding begins another history.
        if shard.state == ShardState::Founding
            && shard.revision > 0
            && self.refoundings.insert((shard.id, shard.revision))
            && let Some(audit) = self.shards.remove(&shard.id)
        {
            assert_eq!(shard.id, get_control_shard(shard.id.get_region()), "a shard is founded twice");
            assert!(
                !audit.voters.iter().any(|node| topology.nodes.contains_key(node))
                    && !audit.has_tenant_commit(),
                "shard {} is founded again although it has a tenant's commit or a registered voter",
                shard.id
            );
        }
        let is_new = !self.shards.contains_key(&shard.id);
        let list_founders = || shard.founders.iter().map(|&(node, _)| node).collect();
        self.shards.entry(shard.id).or_insert_with(|| ShardAudit::new(shard.id, list_founders()));
        if is_new {
            self.new_founders.extend(shard.founders.iter().map(|&(node, disk)| (shard.id, node, disk)));
        }
        if shard.state == ShardState::Removed && !self.abandoned_shards.contains(&shard.id) {
            let audit = &self.shards[&shard.id];
            let database =
                audit.iter_used_databases().find(|&database| !self.moves.has_left(database, shard.id));
            assert!(
                audit.is_ended || database.is_none(),
                "empty removal: shard {} holds {database:?}",
                shard.id
            );
        }
        if (shard.is_discarded() || shard.state == ShardState::Lost)
            && self.abandoned_shards.insert(shard.id)
            && shard.state == ShardState::Removed
        {
            self.moves.record_lost_shard(shard.id);
        }
        is_new
    }

    pub fn end_audits(&mut self) {
        self.shards.values_mut().for_each(|audit| audit.is_ended = true);
        self.partitions.is_ended = true;
    }

    /// Checks the changes of buffers that `shard` has committed since the last call, and returns their steps.
    pub fn check_buffer_batches(&mut self, shard: ShardId) -> Vec<crate::RarePath> {
        let batches = std::mem::take(&mut self.get_shard(shard).buffer_batches);
        batches.into_iter().flat_map(|batch| self.partitions.record_batch(batch, &self.shards)).collect()
    }

    pub fn get_shard(&mut self, shard: ShardId) -> &mut ShardAudit {
        self.shards.get_mut(&shard).expect("every shard is recorded before it is opened")
    }

    pub fn iter_shards(&self) -> impl Iterator<Item = (ShardId, &ShardAudit)> {
        self.shards
            .iter()
            .filter(|(shard, _)| !self.abandoned_shards.contains(shard))
            .map(|(&shard, audit)| (shard, audit))
    }
}
