//! The records of the log, and the state that they leave behind.

use bytes::Bytes;
use kuroshio_proto::ShardId;
use serde::{Deserialize, Serialize};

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
}

impl LogRecord {
    /// Returns an upper bound of the encoded size.
    pub fn get_size_bytes(&self) -> usize {
        const MAX_OVERHEAD_BYTES: usize = 26;
        match self {
            Self::Entry { payload, .. } | Self::State { payload, .. } => MAX_OVERHEAD_BYTES + payload.len(),
            Self::Compact { .. } | Self::Reset { .. } | Self::Remove { .. } => MAX_OVERHEAD_BYTES,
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
