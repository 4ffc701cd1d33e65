//! The sizes of the history, for metrics and placement.

use std::collections::BTreeMap;

use super::manifest::SegmentUsage;

/// The gauges and counters of a [`SegmentedStore`](super::SegmentedStore).
#[derive(Debug, Clone, Default)]
pub struct HistoryStatistics {
    /// The indexed segments.
    pub segment_count: usize,
    /// The size of their files.
    pub file_bytes: u64,
    /// The size of each shard's live records in them.
    pub shard_bytes: BTreeMap<u32, u64>,
    /// The size of the segments and ranges without a live record, which wait for a flush or for a snapshot to end.
    pub obsolete_bytes: u64,
    /// The part of `obsolete_bytes` that deletions of databases and replicas have caused.
    pub pinned_bytes: u64,
    /// The size of the copies, finished or not, whose sources still exist.
    pub copied_bytes: u64,
    /// The memory of the records that are not indexed yet.
    pub memory_bytes: usize,
    /// The size of the segments that were added since the store was opened.
    pub written_bytes: u64,
    /// The part of `written_bytes` that reclamation copied from other segments.
    pub rewritten_bytes: u64,
}

impl HistoryStatistics {
    /// Returns the size of the live records in the segments.
    pub fn get_live_bytes(&self) -> u64 {
        self.shard_bytes.values().sum()
    }

    pub(super) fn measure_segments(&mut self, segments: &BTreeMap<u64, SegmentUsage>) {
        self.segment_count = segments.len();
        self.file_bytes = segments.values().map(|usage| usage.size.file_bytes).sum();
        self.shard_bytes.clear();
        for &(shard, size_bytes) in segments.values().flat_map(|usage| &usage.shard_bytes) {
            *self.shard_bytes.entry(shard).or_default() += size_bytes;
        }
    }
}
