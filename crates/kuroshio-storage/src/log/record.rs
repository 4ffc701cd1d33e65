//! The records of the log, and the state that they leave behind.

use bytes::Bytes;
use kuroshio_proto::ShardId;
use serde::{Deserialize, Serialize};

/// The most that the encoding adds to a payload.
const MAX_OVERHEAD_BYTES: usize = 26;

/// One change to the log of a shard. Records become durable in the order in which they are appended.
// The index of a variant is part of the file format: add variants at the end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRecord {
    /// Stores an entry, and removes the shard's entries at `index` and above. If `index` does not follow
    /// or overlap the stored entries, it removes all of them, so that they are always contiguous.
    Entry {
        /// The shard that owns the entry.
        shard: ShardId,
        /// The Raft index.
        index: u64,
        /// The opaque entry.
        payload: Bytes,
    },
    /// Replaces the shard's state.
    State {
        /// The shard that owns the state.
        shard: ShardId,
        /// The opaque state, such as the term and the vote.
        payload: Bytes,
    },
    /// Removes the shard's entries at `index` and below.
    Compact {
        /// The shard that owns the entries.
        shard: ShardId,
        /// The highest index that is no longer needed.
        index: u64,
    },
    /// Removes all entries of the shard, and keeps its state.
    Reset {
        /// The shard that owns the entries.
        shard: ShardId,
    },
    /// Removes the entries and the state of the shard.
    Remove {
        /// The shard to remove.
        shard: ShardId,
    },
    /// Repeats live entries, so that their earlier segment can be recycled. It changes no content, and only the log
    /// itself appends it.
    Relocation {
        /// The shard that owns the entries.
        shard: ShardId,
        /// The index of the first of `payloads`.
        first_index: u64,
        /// The index of the shard's last entry, which a replay without the recycled segments may not have seen.
        shard_last_index: u64,
        /// Consecutive entries.
        payloads: Vec<Bytes>,
    },
}

impl LogRecord {
    /// Iterates over the shard, index and payload of each entry in the record.
    pub(super) fn iter_entries(&self) -> impl Iterator<Item = (ShardId, u64, &Bytes)> {
        let entries = match self {
            Self::Entry { shard, index, payload } => Some((*shard, *index, std::slice::from_ref(payload))),
            Self::Relocation { shard, first_index, payloads, .. } => {
                Some((*shard, *first_index, &payloads[..]))
            }
            _ => None,
        };
        entries.into_iter().flat_map(|(shard, first_index, payloads)| {
            (first_index..=u64::MAX).zip(payloads).map(move |(index, payload)| (shard, index, payload))
        })
    }

    /// Returns an upper bound of the encoded size.
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Entry { payload, .. } | Self::State { payload, .. } => MAX_OVERHEAD_BYTES + payload.len(),
            Self::Compact { .. } | Self::Reset { .. } | Self::Remove { .. } => MAX_OVERHEAD_BYTES,
            Self::Relocation { payloads, .. } => {
                MAX_OVERHEAD_BYTES
                    + payloads.iter().map(|payload| MAX_OVERHEAD_BYTES + payload.len()).sum::<usize>()
            }
        }
    }
}

/// What the log holds for one shard after a restart.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RecoveredShard {
    /// The payload of the latest [`LogRecord::State`].
    pub state: Option<Bytes>,
    /// The index and payload of each entry after the compaction point. The indexes are contiguous.
    pub entries: Vec<(u64, Bytes)>,
}
