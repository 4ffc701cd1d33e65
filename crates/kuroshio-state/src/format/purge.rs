//! The unfinished purges of a database.
//!
//! A row is *purged* if its key lies in a remaining range of a purge, and an earlier bundle than the purge's wrote it. Like an
//! expired row, it is absent to every bundle and read, and stays in the store until a system bundle removes it.
//!
//! A range may hold millions of purged rows, so no scan passes them. Each row that is written into a remaining range also gets
//! a record in [`Section::PurgeIndex`], and a scan of that range visits these records instead.

use kuroshio_proto::{Key, KeyRange, Versionstamp, codec};
use serde::{Deserialize, Serialize};

use super::entry::append_write;
use super::layout::{Section, StoreKey, join_suffix};
use super::row::Row;

/// The mutation that began a purge.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeId {
    pub sequence: u64,
    pub mutation_index: u16,
}

impl PurgeId {
    /// Returns the suffix of the index record of `key`.
    pub fn build_index_suffix(self, key: &[u8]) -> StoreKey {
        let mut suffix = join_suffix(self.sequence, &self.mutation_index.to_be_bytes());
        suffix.extend_from_slice(key);
        suffix
    }

    /// Returns whether `row` was written after the purge began. Its bundle has deleted its own earlier writes.
    pub fn precedes_row(self, row: &Row) -> bool {
        self.sequence <= row.versionstamp.sequence
    }

    /// Appends the write that keeps the index current when `new_row` replaces `old_row`, if it needs one.
    pub fn append_index_write(
        self,
        key: &[u8],
        old_row: Option<&Row>,
        new_row: Option<&Row>,
        writes: &mut Vec<u8>,
    ) {
        let get_deadline =
            |row: Option<&Row>| row.filter(|row| self.precedes_row(row)).map(|row| row.expires_at_ms);
        if get_deadline(old_row) != get_deadline(new_row) {
            let record =
                new_row.map(|row| codec::encode(&(Versionstamp { sequence: 0, term: 0 }, row.expires_at_ms)));
            append_write((Section::PurgeIndex, &self.build_index_suffix(key), record.as_deref()), writes);
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    pub id: PurgeId,
    /// The remaining ranges, in key order.
    pub ranges: Vec<KeyRange>,
    /// A lower bound of the keys in its index. `None` if the index is empty.
    pub index_start: Option<Key>,
}

/// What one maintenance run has removed of a purge.
#[derive(Clone)]
pub enum PurgeProgress {
    /// The purged rows before this key.
    Rows(Key),
    /// The index records before this key, or all of them.
    Index(Option<Key>),
}

/// The purges in the order of their start. No two of their ranges overlap.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeSet(Vec<Purge>);

impl PurgeSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_purges(&self) -> &[Purge] {
        &self.0
    }

    /// Returns the number of purges that have rows left to remove.
    pub fn count_unfinished_purges(&self) -> usize {
        self.0.iter().filter(|purge| !purge.ranges.is_empty()).count()
    }

    /// Returns the size of all stored keys.
    pub fn measure_keys(&self) -> usize {
        let index_bytes: usize =
            self.0.iter().flat_map(|purge| &purge.index_start).map(|key| key.len()).sum();
        index_bytes + self.iter_ranges().map(|(_, range)| range.get_size_bytes()).sum::<usize>()
    }

    fn iter_ranges(&self) -> impl Iterator<Item = (PurgeId, &KeyRange)> {
        self.0.iter().flat_map(|purge| purge.ranges.iter().map(|range| (purge.id, range)))
    }

    /// Returns the purge in whose remaining ranges `key` lies.
    pub fn find_purge(&self, key: &[u8]) -> Option<PurgeId> {
        self.iter_ranges().find(|(_, range)| range.contains_key(key)).map(|(id, _)| id)
    }

    /// Returns whether `row`, whose key is `key`, is purged.
    #[inline]
    pub fn contains_row(&self, key: &[u8], row: &Row) -> bool {
        !self.is_empty() && self.find_purge(key).is_some_and(|id| !id.precedes_row(row))
    }

    /// Divides `range` into parts in key order, each with the purge whose index lists its rows.
    pub fn split_range(&self, range: &KeyRange) -> Vec<(KeyRange, Option<PurgeId>)> {
        let purged_parts =
            self.iter_ranges().filter_map(|(id, purged)| Some((purged.intersect_range(range)?, id)));
        let mut purged_parts: Vec<_> = purged_parts.collect();
        purged_parts.sort_unstable_by(|first, second| first.0.start.cmp(&second.0.start));
        let (mut parts, mut start) = (Vec::new(), range.start.clone());
        for (part, id) in purged_parts {
            let start = std::mem::replace(&mut start, part.end.clone());
            parts.extend([(KeyRange { start, end: part.start.clone() }, None), (part, Some(id))]);
        }
        parts.push((KeyRange { start, end: range.end.clone() }, None));
        parts.retain(|(part, _)| !part.is_empty());
        parts
    }

    /// Begins a purge of the non-empty `range`, which the earlier purges no longer cover.
    pub fn begin_purge(&mut self, id: PurgeId, range: &KeyRange) {
        let [start, end] = [&range.start, &range.end].map(|key| Key::copy_from_slice(key));
        let range = KeyRange { start, end };
        self.0.iter_mut().for_each(|purge| purge.subtract_range(&range));
        self.0.push(Purge { id, ranges: vec![range], index_start: None });
        self.remove_finished_purges();
    }

    /// Records that the index of the purge `id` has a record.
    pub fn record_index_write(&mut self, id: PurgeId) {
        self.0
            .iter_mut()
            .filter(|purge| purge.id == id)
            .for_each(|purge| purge.index_start = Some(Key::default()));
    }

    pub fn record_progress(&mut self, id: PurgeId, progress: &PurgeProgress) {
        match (self.0.iter_mut().find(|purge| purge.id == id), progress) {
            (Some(purge), PurgeProgress::Rows(end)) => {
                purge.subtract_range(&KeyRange { start: Key::default(), end: end.clone() })
            }
            (Some(purge), PurgeProgress::Index(start)) => purge.index_start.clone_from(start),
            (None, _) => {}
        }
        self.remove_finished_purges();
    }

    fn remove_finished_purges(&mut self) {
        self.0.retain(|purge| !purge.ranges.is_empty() || purge.index_start.is_some());
    }
}

impl Purge {
    fn subtract_range(&mut self, removed: &KeyRange) {
        let split_range = |KeyRange { start, end }: &KeyRange| {
            [
                KeyRange { start: start.clone(), end: end.min(&removed.start).clone() },
                KeyRange { start: start.max(&removed.end).clone(), end: end.clone() },
            ]
        };
        self.ranges = self.ranges.iter().flat_map(split_range).filter(|range| !range.is_empty()).collect();
    }
}
