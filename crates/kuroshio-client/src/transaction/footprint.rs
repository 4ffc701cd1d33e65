//! The keys and ranges that runs read and write. Two runs conflict if one writes what the other reads.

use std::collections::BTreeMap;

use kuroshio_proto::{Bundle, Check, Key, KeyRange, Mutation};

/// A multiset of keys and non-empty ranges.
#[derive(Clone, Default)]
struct KeySet {
    keys: BTreeMap<Key, usize>,
    ranges: BTreeMap<(Key, Key), usize>,
}

fn update_counts<T: Ord + Clone>(counts: &mut BTreeMap<T, usize>, changes: &BTreeMap<T, usize>, sign: isize) {
    for (element, &change) in changes {
        let count = counts.entry(element.clone()).or_default();
        *count =
            count.checked_add_signed(sign * change as isize).expect("a removed element was added before");
        if *count == 0 {
            counts.remove(element);
        }
    }
}

impl KeySet {
    fn insert_key(&mut self, key: &Key) {
        self.keys.insert(key.clone(), 1);
    }

    fn insert_range(&mut self, range: KeyRange) {
        if !range.is_empty() {
            self.ranges.insert((range.start, range.end), 1);
        }
    }

    fn count_range_overlaps(&self, (start, end): &(Key, Key)) -> usize {
        let ranges =
            self.ranges.iter().filter(|((other_start, other_end), _)| other_start < end && start < other_end);
        self.keys
            .range::<Key, _>(start..end)
            .map(|(_, count)| count)
            .chain(ranges.map(|(_, count)| count))
            .sum()
    }

    fn count_overlaps(&self, other: &Self) -> usize {
        let count_key_overlaps = |key: &Key| -> usize {
            let ranges = self.ranges.iter().filter(|((start, end), _)| start <= key && key < end);
            ranges.map(|(_, count)| count).chain(self.keys.get(key)).sum()
        };
        let range_counts = other.ranges.keys().map(|range| self.count_range_overlaps(range));
        other.keys.keys().map(count_key_overlaps).chain(range_counts).sum()
    }
}

/// The accesses of one run, or the sum of those of several.
#[derive(Clone, Default)]
pub(super) struct Footprint {
    reads: KeySet,
    writes: KeySet,
}

impl Footprint {
    pub(super) fn from_bundle(bundle: &Bundle) -> Self {
        let Self { mut reads, mut writes } = Self::default();
        for check in &bundle.checks {
            match check {
                Check::Versionstamp { key, .. } => reads.insert_key(key),
                Check::RangeUnchanged(token) => reads.insert_range(token.range.clone()),
                _ => unreachable!("a run has the check {check:?}"),
            }
        }
        for mutation in &bundle.mutations {
            match mutation {
                Mutation::Set { key, .. } | Mutation::Delete { key } | Mutation::Counter { key, .. } => {
                    writes.insert_key(key)
                }
                Mutation::DeleteRange { range } => writes.insert_range(range.clone()),
                Mutation::Push { prefix, .. } => writes.insert_range(KeyRange::from_prefix(prefix)),
                _ => unreachable!("a run has the mutation {mutation:?}"),
            }
        }
        Self { reads, writes }
    }

    pub(super) fn add_footprint(&mut self, other: &Self) {
        self.update_counts(other, 1);
    }

    pub(super) fn remove_footprint(&mut self, other: &Self) {
        self.update_counts(other, -1);
    }

    fn update_counts(&mut self, other: &Self, sign: isize) {
        for (set, changes) in [(&mut self.reads, &other.reads), (&mut self.writes, &other.writes)] {
            update_counts(&mut set.keys, &changes.keys, sign);
            update_counts(&mut set.ranges, &changes.ranges, sign);
        }
    }

    /// The count of a sum of footprints is the sum of their counts.
    pub(super) fn count_conflicts(&self, other: &Self) -> usize {
        self.reads.count_overlaps(&other.writes) + self.writes.count_overlaps(&other.reads)
    }

    pub(super) fn has_conflict(&self, other: &Self) -> bool {
        self.count_conflicts(other) > 0
    }

    /// Iterates over the ranges that this reads and in which `writer` writes.
    pub(super) fn iter_overwritten_ranges(&self, writer: &Self) -> impl Iterator<Item = KeyRange> {
        let ranges = self.reads.ranges.keys().filter(|range| writer.writes.count_range_overlaps(range) > 0);
        ranges.cloned().map(|(start, end)| KeyRange { start, end })
    }
}
