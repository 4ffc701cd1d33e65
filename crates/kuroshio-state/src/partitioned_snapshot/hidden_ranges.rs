//! The ranges in which only one buffer can have a live row.
//!
//! Behind the head of a queue, markers hide the rows of the frozen buffer and of the partitions. A scan that has passed such
//! rows records their range, and later scans read only the active buffer there, whose runs of markers the store skips.
//!
//! Each buffer lies over the state at one checkpoint, which never changes, and the buffer loses no key. So a range in which
//! it hides that state stays hidden in every later state, at every later time. Once the buffer is frozen, the range still
//! needs no fetch.

use std::ops::Bound::{Excluded, Included, Unbounded};

use imbl::OrdMap;
use kuroshio_proto::{CheckpointId, Key, KeyRange};
use kuroshio_storage::Direction;

use super::Version;
use super::fetched_base::begins_within;

/// The size of the bounds at which the ranges of a checkpoint are forgotten.
const MAX_SIZE_BYTES: usize = 256 << 10;
/// The memory of a range besides its bounds.
const RANGE_OVERHEAD_BYTES: usize = 128;

#[derive(Clone)]
struct HiddenRange {
    range: KeyRange,
    /// The earliest state in which the range is known to be hidden.
    min_batch_count: u64,
    /// The latest deadline among the expired rows of the checkpoint.
    min_time_ms: u64,
}

/// The ranges in which the rows of one checkpoint are hidden.
#[derive(Clone, Default)]
struct Generation {
    /// The checkpoint, and [`Version::history`].
    identity: (CheckpointId, (u64, u64)),
    /// By their starts. They are disjoint.
    ranges: OrdMap<Key, HiddenRange>,
    size_bytes: usize,
}

/// Cloning it takes constant time.
#[derive(Clone, Default)]
pub(super) struct HiddenRanges {
    /// The latest checkpoint, and its predecessor.
    generations: [Generation; 2],
    /// The newest state that has added a range.
    batch_count: u64,
}

impl HiddenRanges {
    /// Returns the first part of the non-empty `range` in `direction`, if `version` shows no row of `checkpoint_id` there at
    /// `time_ms`, with the time from which that holds.
    pub fn find_part(
        &self,
        (checkpoint_id, version, time_ms): (CheckpointId, &Version, u64),
        range: &KeyRange,
        direction: Direction,
    ) -> Option<(KeyRange, u64)> {
        let generation = self
            .generations
            .iter()
            .find(|generation| generation.identity == (checkpoint_id, version.history))?;
        let bound =
            if direction == Direction::Forward { Included(&range.start) } else { Excluded(&range.end) };
        let (_, hidden) = generation.ranges.range::<_, Key>((Unbounded, bound)).next_back()?;
        let is_valid = hidden.min_batch_count <= version.batch_count && hidden.min_time_ms <= time_ms;
        let part = hidden
            .range
            .intersect_range(range)
            .filter(|_| is_valid && begins_within(range, &hidden.range, direction))?;
        Some((part, hidden.min_time_ms))
    }

    /// Records that the active buffer of `version` hides `range` from `min_time_ms`, and merges it with the ranges that it touches.
    pub fn add_range(&mut self, version: &Version, min_time_ms: u64, range: KeyRange) {
        let identity = (version.layout.get_latest_id(), version.history);
        if self.generations[0].identity != identity && version.batch_count >= self.batch_count {
            self.generations.swap(0, 1);
            self.generations[0] = Generation { identity, ..Generation::default() };
        }
        self.batch_count = self.batch_count.max(version.batch_count);
        if let Some(generation) =
            self.generations.iter_mut().find(|generation| generation.identity == identity)
        {
            generation.insert_range(HiddenRange { range, min_batch_count: version.batch_count, min_time_ms });
        }
    }
}

impl Generation {
    fn insert_range(&mut self, mut merged: HiddenRange) {
        if self.size_bytes > MAX_SIZE_BYTES {
            (self.ranges, self.size_bytes) = (OrdMap::new(), 0);
        }
        while let Some((start, _)) =
            self.ranges.get_prev(&merged.range.end).filter(|(_, other)| other.range.end >= merged.range.start)
        {
            let other = self.ranges.remove(&start.clone()).expect("the range was just found");
            self.size_bytes -= RANGE_OVERHEAD_BYTES + other.range.get_size_bytes();
            merged = HiddenRange {
                range: KeyRange {
                    start: merged.range.start.min(other.range.start),
                    end: merged.range.end.max(other.range.end),
                },
                min_batch_count: merged.min_batch_count.max(other.min_batch_count),
                min_time_ms: merged.min_time_ms.max(other.min_time_ms),
            };
        }
        // A bound may be a slice of a fetched page.
        let [start, end] = [&merged.range.start, &merged.range.end].map(|key| Key::copy_from_slice(key));
        merged.range = KeyRange { start, end };
        self.size_bytes += RANGE_OVERHEAD_BYTES + merged.range.get_size_bytes();
        self.ranges.insert(merged.range.start.clone(), merged);
    }
}
