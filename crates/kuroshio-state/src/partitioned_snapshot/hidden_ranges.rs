//! The ranges in which only the active buffer can have a live row.
//!
//! Behind the head of a queue, markers hide the rows of the frozen buffer and of the partitions. A scan that has passed such
//! rows records their range, and later scans read only the active buffer there, whose runs of markers the store skips.
//! Between two changes of the layout, the lower layers are constant and the active buffer loses no key. So a range stays
//! hidden in every later state of that layout, at every later time.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use kuroshio_proto::{Key, KeyRange};
use kuroshio_storage::Direction;

use super::Version;
use super::fetched_base::begins_within;
use crate::format::buffers::BufferLayout;

/// The size of the bounds at which all ranges are forgotten.
const MAX_SIZE_BYTES: usize = 256 << 10;
/// The memory of a range besides its bounds.
const RANGE_OVERHEAD_BYTES: usize = 128;

struct HiddenRange {
    range: KeyRange,
    /// The earliest state in which the range is known to be hidden.
    min_batch_count: u64,
    /// The latest deadline among the expired rows of the lower layers.
    min_time_ms: u64,
}

#[derive(Default)]
pub(super) struct HiddenRanges {
    layout: BufferLayout,
    history: (u64, u64),
    /// The newest state that has added a range.
    batch_count: u64,
    /// By their starts. They are disjoint.
    ranges: BTreeMap<Key, HiddenRange>,
    size_bytes: usize,
}

impl HiddenRanges {
    fn matches_version(&self, version: &Version) -> bool {
        (self.layout, self.history) == (version.layout, version.history)
    }

    /// Returns the first part of the non-empty `range` in `direction`, if that is hidden in `version` at `time_ms`.
    pub fn find_part(
        &self,
        version: &Version,
        time_ms: u64,
        range: &KeyRange,
        direction: Direction,
    ) -> Option<KeyRange> {
        let bound =
            if direction == Direction::Forward { Included(&range.start) } else { Excluded(&range.end) };
        let (_, hidden) = self.ranges.range::<Key, _>((Unbounded, bound)).next_back()?;
        let is_valid = self.matches_version(version)
            && hidden.min_batch_count <= version.batch_count
            && hidden.min_time_ms <= time_ms;
        hidden
            .range
            .intersect_range(range)
            .filter(|_| is_valid && begins_within(range, &hidden.range, direction))
    }

    /// Records that `range` is hidden in `version` from `min_time_ms`, and merges it with the ranges that it touches.
    pub fn add_range(&mut self, version: &Version, min_time_ms: u64, range: KeyRange) {
        if !self.matches_version(version) && version.batch_count < self.batch_count {
            return;
        }
        if !self.matches_version(version) || self.size_bytes > MAX_SIZE_BYTES {
            *self = Self { layout: version.layout, history: version.history, ..Self::default() };
        }
        self.batch_count = self.batch_count.max(version.batch_count);
        let mut merged = HiddenRange { range, min_batch_count: version.batch_count, min_time_ms };
        while let Some((start, _)) = self
            .ranges
            .range::<Key, _>(..=&merged.range.end)
            .next_back()
            .filter(|(_, other)| other.range.end >= merged.range.start)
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
