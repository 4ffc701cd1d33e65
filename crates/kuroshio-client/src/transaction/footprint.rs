//! The keys and ranges that runs read and write. Two runs conflict if one writes what the other reads.

use std::collections::BTreeMap;

use kuroshio_proto::{Bundle, Check, Key, KeyRange, Mutation};

use super::read_set::CheckedRead;

/// A multiset of keys and non-empty ranges.
#[derive(Clone, Default)]
pub(super) struct KeySet {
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

    fn count_key_overlaps(&self, key: &Key) -> usize {
        let ranges = self.ranges.iter().filter(|((start, end), _)| start <= key && key < end);
        ranges.map(|(_, count)| count).chain(self.keys.get(key)).sum()
    }

    fn count_overlaps(&self, other: &Self) -> usize {
        let range_counts = other.ranges.keys().map(|range| self.count_range_overlaps(range));
        other.keys.keys().map(|key| self.count_key_overlaps(key)).chain(range_counts).sum()
    }

    pub(super) fn has_key(&self, key: &Key) -> bool {
        self.keys.contains_key(key)
    }

    pub(super) fn has_range(&self, range: &KeyRange) -> bool {
        self.ranges.contains_key(&(range.start.clone(), range.end.clone()))
    }

    /// Adds the reads of `reader` that `writer` overwrites.
    pub(super) fn insert_overwritten_reads(&mut self, reader: &Footprint, writer: &Footprint) {
        let Self { keys, ranges } = reader.reads.select_elements(
            |key| writer.writes.count_key_overlaps(key) > 0,
            |range| writer.writes.count_range_overlaps(range) > 0,
        );
        self.keys.extend(keys);
        self.ranges.extend(ranges);
    }

    /// Returns the keys and ranges that no single element of `other` contains.
    fn select_uncovered(&self, other: &Self) -> Self {
        self.select_elements(
            |key| other.count_key_overlaps(key) == 0,
            |(start, end)| !other.ranges.keys().any(|outer| outer.0 <= *start && *end <= outer.1),
        )
    }

    fn select_elements(
        &self,
        accepts_key: impl Fn(&Key) -> bool,
        accepts_range: impl Fn(&(Key, Key)) -> bool,
    ) -> Self {
        let ranges = self.ranges.keys().filter(|range| accepts_range(range));
        Self {
            keys: self.keys.keys().filter(|key| accepts_key(key)).map(|key| (key.clone(), 1)).collect(),
            ranges: ranges.map(|range| (range.clone(), 1)).collect(),
        }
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

    /// It has the whole range of each page, because the next run's page may cover another part of it.
    pub(super) fn from_reads(reads: &[CheckedRead]) -> Self {
        let mut footprint = Self::default();
        for read in reads {
            match read {
                CheckedRead::Key(key, _) => footprint.reads.insert_key(key),
                CheckedRead::Page(read, _) => footprint.reads.insert_range(read.range.clone()),
            }
        }
        footprint
    }

    /// Returns a footprint that conflicts with every access to the database.
    pub(super) fn new_exclusive() -> Self {
        let mut all_keys = KeySet::default();
        all_keys.insert_range(KeyRange::from_prefix(&Key::default()));
        Self { reads: all_keys.clone(), writes: all_keys }
    }

    pub(super) fn has_reads(&self) -> bool {
        !(self.reads.keys.is_empty() && self.reads.ranges.is_empty())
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

    /// Returns the reads and the writes that `claim` lacks.
    pub(super) fn select_uncovered(&self, claim: &Self) -> Self {
        Self {
            reads: self.reads.select_uncovered(&claim.reads),
            writes: self.writes.select_uncovered(&claim.writes),
        }
    }
}
