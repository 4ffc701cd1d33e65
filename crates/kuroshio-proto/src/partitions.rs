//! The interface between a large database's shard, its *owner*, and its partitions.
//!
//! The state of such a database is an *active* buffer over a *frozen* buffer over the *base*. The owner stores the buffers,
//! and the partitions store the base. A *checkpoint* freezes the active buffer, writes it to the partitions and drops it.
//!
//! Rows, deadlines, the records of string ids and the index of purges form one key space, [`BASE_KEY_RANGE`]. Only the
//! owner interprets its keys and values. Everything here needs cluster version 9.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_FAILED_CHECK_BYTES, MAX_KEY_BYTES};
use crate::{InvalidRequest, Key, KeyRange, RangeRead, Route, ShardId};

/// The `load_id` of every partition. A database with this id never gets partitions itself.
pub const PARTITION_LOAD_ID: u64 = 0xfffe << 48;

/// The keys of the base. Each is the tag of its kind of record, then that record's key.
pub const BASE_KEY_RANGE: KeyRange =
    KeyRange { start: Key(Bytes::from_static(&[0x01])), end: Key(Bytes::from_static(&[0x10])) };

/// An upper bound of the size of a key of the base.
pub const MAX_BASE_KEY_BYTES: usize = MAX_KEY_BYTES + 16;
/// An upper bound of the size of a value of the base. Only the outcomes of string ids exceed a row.
pub const MAX_BASE_VALUE_BYTES: usize = MAX_FAILED_CHECK_BYTES + (1 << 20);

/// Identifies the state of a database at one freeze. It is random, because a counter repeats after a loss of commits.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CheckpointId(pub u64);

impl CheckpointId {
    /// The base before the first drop, which has no record. No freeze has this id, and no fetch has it as its `base_id`.
    pub const EMPTY: Self = Self(0);
}

/// One element of a [`PartitionMap`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionEntry {
    /// The keys that the owner reads from the partition.
    pub range: KeyRange,
    /// The partition's name in the catalog.
    pub name: Arc<str>,
    /// The partition's location when the map was installed.
    pub route: Route,
}

/// The partitions of a database. A key outside all their ranges is absent from the base.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionMap {
    /// Random like a [`CheckpointId`], and 0 before the first installation.
    pub version: u64,
    /// In key order. The ranges are disjoint and not empty.
    pub partitions: Vec<PartitionEntry>,
}

impl PartitionMap {
    /// Returns the partitions whose ranges intersect the non-empty range `start..end`.
    pub fn find_partitions(&self, start: &[u8], end: &[u8]) -> &[PartitionEntry] {
        let later = &self.partitions[self.partitions.partition_point(|entry| &*entry.range.end <= start)..];
        &later[..later.partition_point(|entry| &*entry.range.start < end)]
    }

    /// Returns the index of the partition whose range contains `key`.
    pub fn find_partition_index(&self, key: &[u8]) -> Option<usize> {
        let index = self.partitions.partition_point(|entry| &*entry.range.end <= key);
        self.partitions.get(index)?.range.contains_key(key).then_some(index)
    }

    /// Fails unless the map may be installed.
    pub fn validate_map(&self) -> Result<(), InvalidRequest> {
        if self.version == 0 {
            return Err(InvalidRequest::new("map.version is 0, expected a random number"));
        }
        let mut previous_end = &Key::default();
        for (index, PartitionEntry { range, .. }) in self.partitions.iter().enumerate() {
            if range.is_empty() || range.start < *previous_end {
                return Err(InvalidRequest::new(format!(
                    "map.partitions[{index}].range is {range:?}, expected a non-empty range at or after {previous_end:?}"
                )));
            }
            previous_end = &range.end;
        }
        Ok(())
    }
}

/// One step of a checkpoint. The owner's leader answers all but `ReadBuffer` after a read barrier. A step whose condition
/// fails has no effect, so a delayed or repeated copy changes nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckpointStep {
    /// Returns the [`CheckpointStatus`].
    Describe,
    /// Returns the first [`BufferPage`] of `range` in the frozen buffer, or `Conflict` if that has another id.
    ReadBuffer {
        /// The expected id.
        frozen_id: CheckpointId,
        /// The keys to read.
        range: KeyRange,
        /// The size of the keys and values after which the page takes no further record.
        max_bytes: u32,
        /// The number of records after which it takes none.
        max_count: u32,
    },
    /// Replaces the map if `frozen_id` and `map_version` are current, and returns the [`CheckpointStatus`].
    InstallMap {
        /// The expected id of the frozen buffer, which implies that of the base.
        frozen_id: CheckpointId,
        /// The expected version of the installed map.
        map_version: u64,
        /// The new map.
        map: PartitionMap,
    },
    /// Removes the frozen buffer under the same condition, and returns the [`CheckpointStatus`]. `frozen_id` becomes the
    /// `base_id`, so the partitions of the map must hold every record of that buffer.
    Drop {
        /// The expected id of the frozen buffer.
        frozen_id: CheckpointId,
        /// The expected version of the installed map.
        map_version: u64,
    },
}

/// The buffers and partitions of a database, in the applied state of its leader.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointStatus {
    /// The answering owner. It is `None` only in the default.
    pub shard: Option<ShardId>,
    /// The Raft term of its leader.
    pub term: u64,
    /// See [`crate::DatabaseStatus::revision`].
    pub revision: u64,
    /// Whether the database has had a freeze. Otherwise all later fields have their defaults.
    pub is_partitioned: bool,
    /// Whether the owner is the source of a move. No freeze, installation or drop takes effect meanwhile.
    pub is_moving: bool,
    /// The checkpoint that the partitions hold completely.
    pub base_id: CheckpointId,
    /// The checkpoint that is being written to them.
    pub frozen_id: Option<CheckpointId>,
    /// The installed map.
    pub map: PartitionMap,
    /// The size of the writes to the active buffer. A key counts once per write.
    pub active_bytes: u64,
    /// The same for the frozen buffer.
    pub frozen_bytes: u64,
    /// The time since the oldest write that only the buffers hold, or 0 without one.
    pub checkpoint_age_ms: u64,
}

/// Consecutive records of a frozen buffer.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BufferPage {
    /// In key order. A value of `None` removes the key from the base. It is empty only if the page `is_complete`.
    pub records: Vec<(Key, Option<Bytes>)>,
    /// Whether the range has no later record.
    pub is_complete: bool,
}

/// A frozen buffer, which the node of the owner's leader must write to the partitions and drop.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CheckpointAssignment {
    /// The database, on its owner.
    pub route: Route,
    /// The leader's term. The leader of a later term gets its own assignment.
    pub term: u64,
    /// The id of the buffer.
    pub frozen_id: CheckpointId,
}

/// A read of the base from one partition. The host returns exactly one [`BaseResult`] for it.
///
/// The result must come from one state of the partition, whose control row covers all keys and ranges, and either is
/// `(base_id, complete)` or has `frozen_id`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BaseFetch {
    /// Identifies the fetch within the epoch of its leader.
    pub id: u64,
    /// The partition, whose range includes `keys` and `ranges`.
    pub partition: PartitionEntry,
    /// That of the reader's snapshot.
    pub base_id: CheckpointId,
    /// That of the reader's snapshot.
    pub frozen_id: Option<CheckpointId>,
    /// The point keys.
    pub keys: Vec<Key>,
    /// The ranges. None is `count_only`.
    pub ranges: Vec<RangeRead>,
    /// The time after which the result should be [`BaseError::Unavailable`].
    pub timeout_ms: u32,
}

/// The result of a [`BaseFetch`].
pub type BaseResult = Result<BasePage, BaseError>;

/// The records that a [`BaseFetch`] has read.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct BasePage {
    /// One element per point key.
    pub values: Vec<Option<Bytes>>,
    /// One element per range.
    pub ranges: Vec<BaseRange>,
}

/// The records of one range of a [`BaseFetch`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct BaseRange {
    /// In the direction of the read.
    pub records: Vec<(Key, Bytes)>,
    /// The part of the range that was not read. The first range of a fetch has one only after a record.
    pub remainder: Option<KeyRange>,
}

/// The reason that a [`BaseFetch`] has no records.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BaseError {
    /// The control row of the partition's leader does not permit the read.
    #[error("the partition holds another checkpoint or key range than the database expects")]
    Mismatch,
    /// No replica has given an acceptable answer in time.
    #[error("{0}")]
    Unavailable(String),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DatabaseId;

    fn build_map(ranges: &[(u8, u8)]) -> PartitionMap {
        let build_entry = |&(start, end): &(u8, u8)| PartitionEntry {
            range: KeyRange { start: Key::copy_from_slice(&[start]), end: Key::copy_from_slice(&[end]) },
            name: start.to_string().into(),
            route: Route { shard: ShardId(1), database: DatabaseId(start.into()) },
        };
        PartitionMap { version: 1, partitions: ranges.iter().map(build_entry).collect() }
    }

    #[test]
    fn lookups_equal_a_linear_search_of_a_map_with_holes() {
        let map = build_map(&[(2, 4), (4, 5), (7, 9)]);
        for start in 0..11 {
            let index = map.partitions.iter().position(|entry| entry.range.contains_key(&[start]));
            assert_eq!(map.find_partition_index(&[start]), index);
            for end in start + 1..12 {
                let range = &build_map(&[(start, end)]).partitions[0].range;
                let expected =
                    map.partitions.iter().filter(|entry| entry.range.intersect_range(range).is_some());
                assert!(map.find_partitions(&[start], &[end]).iter().eq(expected), "{range:?}");
            }
        }
    }

    #[test]
    fn map_needs_a_version_and_ordered_disjoint_ranges() {
        assert_eq!(build_map(&[(2, 4), (4, 5), (7, 9)]).validate_map(), Ok(()));
        assert!(PartitionMap::default().validate_map().is_err());
        for ranges in [[(2, 4), (3, 5)], [(2, 4), (5, 5)], [(4, 5), (2, 3)]] {
            let message = build_map(&ranges).validate_map().unwrap_err().message;
            assert!(message.starts_with("map.partitions[1].range"), "{message}");
        }
    }
}
