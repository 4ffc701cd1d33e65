//! Checks the safety of every shard after each turn of a replica, from the log records, the replies and the
//! stores. A violation panics, with a message that begins with the name of the invariant.
//!
//! | Invariant | Meaning |
//! |---|---|
//! | unique stamps | One process sequences in a term, and a term and an index identify one entry |
//! | quorum durability | An entry counts as committed only after a majority of the voters has synced it |
//! | committed prefix | All replicas commit the same entry at each index |
//! | visibility | A reply depends on no sequence number that is not committed |
//! | equal state | A store equals a reference that applies the committed entries one at a time |

mod log;
mod reference;
mod shard;

use std::collections::BTreeMap;

use kuroshio_control::ClusterSpec;
use kuroshio_proto::ShardId;

pub(crate) use self::log::LogAudit;
pub(crate) use self::shard::ShardAudit;

pub(crate) struct Auditor {
    shards: BTreeMap<ShardId, ShardAudit>,
}

impl Auditor {
    pub fn new(spec: &ClusterSpec) -> Self {
        let audits =
            spec.shards.iter().map(|shard| (shard.id, ShardAudit::new(shard.id, shard.founders.clone())));
        Self { shards: audits.collect() }
    }

    pub fn get_shard(&mut self, shard: ShardId) -> &mut ShardAudit {
        self.shards.get_mut(&shard).expect("every shard is founded by the specification")
    }

    pub fn iter_shards(&self) -> impl Iterator<Item = (ShardId, &ShardAudit)> {
        self.shards.iter().map(|(&shard, audit)| (shard, audit))
    }
}
