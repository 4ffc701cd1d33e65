//! Removes the claimed entries whose keys before the claim lie in both a purge and an erasure of one bundle.
//!
//! The leases of each *depth*, which is the part count of a queue's prefix, are in the order of their queues. So those of the
//! queues that a range covers are one range, which can be purged. The end of a lease precedes the rest of its key, so the
//! leases of a queue that a bound divides are visited, and deleted one by one.

use std::collections::BTreeSet;
use std::ops::Range;

use kuroshio_proto::limits::{
    MAX_BOUND_BYTES, MAX_KEY_BYTES, MAX_POP_COUNT, MAX_PURGE_BYTES, MAX_PURGE_COUNT,
};
use kuroshio_proto::{Bundle, Key, KeyRange, RejectionReason, iter_part_offsets, key};
use kuroshio_state::format::lease_key::{CLAIM_PART, matches_queue_key, parse_lease_depth};
use kuroshio_state::format::row::Row;
use kuroshio_state::work::OPERATION_NS;

use super::{Abort, Missing, RowSource, Transaction};

/// The leases of covered queues that a bundle deletes. Further ones are purged.
const MAX_DELETED_COUNT: usize = MAX_POP_COUNT as usize;
/// The factor by which purges of leases may exceed the limits of unfinished purges, whose admission cannot count them.
const PURGE_LIMIT_FACTOR: usize = 2;
/// The depths that may each take a round of fetches. One more round fetches a lease of every remaining depth.
const MAX_SEQUENTIAL_DEPTH_COUNT: usize = 16;

/// The state of one bundle.
#[derive(Default)]
pub(super) struct LeaseRemoval {
    /// The ranges of leases whose purge begins once the bundle has committed.
    pub purged_ranges: Vec<KeyRange>,
    /// The leases that were listed in ranges of covered queues.
    covered_count: usize,
    /// The bounds of the ranges whose remaining leases already count toward `MAX_RANGE_KEY_COUNT`.
    visited_ranges: BTreeSet<(Key, Key)>,
}

/// Returns the prefix of the queue with `depth` parts that has possible keys on both sides of `bound`.
fn find_divided_queue(bound: &Key, depth: usize) -> Option<&[u8]> {
    let (prefix, remainder) = bound.split_at(iter_part_offsets(bound).nth(depth)?);
    // No part begins with either byte.
    remainder.first().is_some_and(|byte| ![0x00, 0xff].contains(byte)).then_some(prefix)
}

/// Returns the range of the leases of the queues with `depth` parts that `range` covers, and those of the divided queues.
fn build_lease_ranges(range: &KeyRange, depth: usize) -> (KeyRange, Vec<KeyRange>) {
    let leases = key!["$claim", depth as u32];
    let [first_queue, last_queue] = [&range.start, &range.end].map(|bound| {
        find_divided_queue(bound, depth).map(|prefix| KeyRange::from_prefix(&leases.append_bytes(prefix)))
    });
    let start =
        first_queue.as_ref().map_or_else(|| leases.append_bytes(&range.start), |queue| queue.end.clone());
    let end =
        last_queue.as_ref().map_or_else(|| leases.append_bytes(&range.end), |queue| queue.start.clone());
    // A restore repeats the purge as a mutation. No key is long enough to compare differently with a truncated bound.
    let [start, end] = [start, end].map(|bound| Key(bound.0.slice(..bound.len().min(MAX_BOUND_BYTES))));
    (KeyRange { start, end }, first_queue.into_iter().chain(last_queue).collect())
}

impl<S: RowSource> Transaction<'_, S> {
    /// Follows the purge of `purged_range` by `bundle`.
    pub(super) fn remove_erased_leases(
        &mut self,
        bundle: &Bundle,
        purged_range: &KeyRange,
    ) -> Result<(), Abort> {
        let ranges = Vec::from_iter(bundle.iter_erased_parts(purged_range));
        if ranges.is_empty() {
            return Ok(());
        }
        for depth in self.list_lease_depths()? {
            // The key of an entry that was claimed from other leases does not begin with that of its first queue.
            let mut visited_ranges =
                vec![KeyRange::from_prefix(&key!["$claim", depth as u32].append_bytes(CLAIM_PART))];
            for range in &ranges {
                self.scan_work.charge_work(OPERATION_NS + range.get_size_bytes() as u64)?;
                let (covered_range, divided_ranges) = build_lease_ranges(range, depth);
                self.remove_covered_leases(covered_range, &ranges)?;
                visited_ranges.extend(divided_ranges);
            }
            visited_ranges.dedup();
            visited_ranges.into_iter().try_for_each(|range| self.visit_leases(range, &ranges))?;
        }
        Ok(())
    }

    /// Returns the depths that have a lease. It ends the evaluation until all are known, because each round repeats it.
    fn list_lease_depths(&mut self) -> Result<Vec<usize>, Abort> {
        let (mut depths, mut min_depth, missing_count) = (Vec::new(), 0, self.missing.ranges.len());
        while let Some(depth) = self.find_lease_depth(min_depth..MAX_KEY_BYTES)? {
            depths.push(depth);
            min_depth = depth + 1;
        }
        if self.missing.ranges.len() == missing_count {
            return Ok(depths);
        }
        if depths.len() >= MAX_SEQUENTIAL_DEPTH_COUNT {
            for depth in min_depth..MAX_KEY_BYTES {
                self.find_lease_depth(depth..depth + 1)?;
            }
        }
        Err(Abort::Missing(Missing::default()))
    }

    /// Returns the lowest of `depths` that has a lease.
    fn find_lease_depth(&mut self, depths: Range<usize>) -> Result<Option<usize>, Abort> {
        let [start, end] = [depths.start, depths.end].map(|depth| key!["$claim", depth as u32]);
        let rows = self.list_live_rows(&KeyRange { start, end }, 1, false)?.0;
        Ok(rows.first().and_then(|(key, _)| parse_lease_depth(key)))
    }

    fn remove_covered_leases(&mut self, range: KeyRange, erased_ranges: &[KeyRange]) -> Result<(), Abort> {
        let max_count = MAX_DELETED_COUNT.saturating_sub(self.lease_removal.covered_count);
        let rows = self.list_live_rows(&range, max_count + 1, false)?.0;
        self.lease_removal.covered_count += rows.len();
        if rows.len() <= max_count {
            return self.delete_leases(rows, erased_ranges).map(drop);
        }
        let ranges = self.lease_removal.purged_ranges.iter().chain([&range]);
        let purge_count = self.purges.get_purges().len() + ranges.clone().count();
        let size_bytes = self.purges.measure_keys() + ranges.map(KeyRange::get_size_bytes).sum::<usize>();
        if purge_count > PURGE_LIMIT_FACTOR * MAX_PURGE_COUNT
            || size_bytes > PURGE_LIMIT_FACTOR * MAX_PURGE_BYTES
        {
            return self.visit_leases(range, erased_ranges);
        }
        self.purge_range(&range)?;
        self.lease_removal.purged_ranges.push(range);
        Ok(())
    }

    /// Deletes those leases of `range` whose keys before the claim lie in `erased_ranges`.
    fn visit_leases(&mut self, range: KeyRange, erased_ranges: &[KeyRange]) -> Result<(), Abort> {
        let (rows, listed_range) = self.list_live_rows(&range, usize::MAX, false)?;
        let remaining_count = self.delete_leases(rows, erased_ranges)?;
        if self.lease_removal.visited_ranges.insert((range.start, range.end.clone())) {
            self.count_range_keys(remaining_count)?;
        }
        if listed_range.end < range.end && self.missing.is_empty() {
            return Err(RejectionReason::ResultTooLarge.into());
        }
        Ok(())
    }

    /// Deletes those of the live `rows` whose keys before the claim lie in `erased_ranges`. Returns the number of the others.
    fn delete_leases(
        &mut self,
        mut rows: Vec<(Key, Row)>,
        erased_ranges: &[KeyRange],
    ) -> Result<usize, Abort> {
        let (row_count, key_bytes) = (rows.len(), rows.iter().map(|(key, _)| key.len()).sum::<usize>());
        self.scan_work.charge_work((key_bytes * (8 + erased_ranges.len() / 4)) as u64)?;
        let is_erased = |key: &[u8]| erased_ranges.iter().any(|range| range.contains_key(key));
        rows.retain(|(key, _)| matches_queue_key(key, is_erased));
        self.remove_rows(&rows, None)?;
        Ok(row_count - rows.len())
    }
}
