//! Log entries, and the in-memory index of a shard's log.
//!
//! The index holds the term and the size of every retained entry, and the content of a suffix that includes
//! every unapplied entry. Older content is read from the disk when a follower needs it.

pub(crate) use kuroshio_proto::EntryPosition;
use std::collections::VecDeque;

use bytes::Bytes;
use kuroshio_proto::codec;
use serde::{Deserialize, Serialize};

use crate::membership::Membership;

const KIND_EMPTY: u8 = 0;
const KIND_DATA: u8 = 1;
const KIND_MEMBERSHIP: u8 = 2;
/// Stands for an applied `KIND_DATA` entry while the log is loaded, and is never valid. The content is that entry's size.
const KIND_SUMMARY: u8 = 3;
const HEADER_BYTES: usize = 9;

/// An entry in its wire and disk form: one byte for the kind, the little-endian term, and the content.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry(#[serde(deserialize_with = "codec::deserialize_bytes")] pub Bytes);

impl Entry {
    fn new(kind: u8, term: u64, content: &[u8]) -> Self {
        Self([&[kind][..], &term.to_le_bytes(), content].concat().into())
    }

    pub fn new_empty(term: u64) -> Self {
        Self::new(KIND_EMPTY, term, &[])
    }

    pub fn from_data(term: u64, data: &[u8]) -> Self {
        Self::new(KIND_DATA, term, data)
    }

    pub fn from_membership(term: u64, membership: &Membership) -> Self {
        Self::new(KIND_MEMBERSHIP, term, &codec::encode(membership))
    }

    /// Returns whether the other methods may be called.
    pub fn is_valid(&self) -> bool {
        self.0.len() >= HEADER_BYTES
            && self.get_term() > 0
            && (matches!(self.0[0], KIND_EMPTY | KIND_DATA) || self.decode_membership().is_some())
    }

    pub fn get_term(&self) -> u64 {
        u64::from_le_bytes(self.0[1..HEADER_BYTES].try_into().expect("the term has 8 bytes"))
    }

    /// Returns the content of an entry of the pipeline.
    pub fn get_data(&self) -> Option<Bytes> {
        (self.0[0] == KIND_DATA).then(|| self.0.slice(HEADER_BYTES..))
    }

    pub fn decode_membership(&self) -> Option<Membership> {
        let content = (self.0[0] == KIND_MEMBERSHIP).then(|| &self.0[HEADER_BYTES..])?;
        codec::decode(content).ok().filter(Membership::is_valid)
    }

    /// Replaces the content of a valid entry of the pipeline with its size.
    pub fn summarize_data(self) -> Self {
        if !self.is_valid() || self.0[0] != KIND_DATA {
            return self;
        }
        Self::new(KIND_SUMMARY, self.get_term(), &(self.0.len() as u64).to_le_bytes())
    }

    /// Returns the size of the original entry if this is a summary.
    pub fn get_summarized_bytes(&self) -> Option<u64> {
        let content = self.0.strip_prefix(&[KIND_SUMMARY])?.get(HEADER_BYTES - 1..)?;
        Some(u64::from_le_bytes(content.try_into().ok()?))
    }

    pub fn into_raft_entry(self, index: u64) -> raft::eraftpb::Entry {
        raft::eraftpb::Entry { index, term: self.get_term(), data: self.0, ..Default::default() }
    }
}

/// The last entry of a term, and the entry that follows it.
pub(crate) type TermBoundary = (EntryPosition, EntryPosition);

#[derive(Clone, Copy)]
struct Header {
    term: u64,
    /// The total size of the entries up to and including this one, from an arbitrary origin.
    end_offset: u64,
}

pub(crate) struct EntryLog {
    base_index: u64,
    /// One header for `base_index`, then one for each retained entry.
    headers: VecDeque<Header>,
    /// The content of the last entries.
    cache: VecDeque<Entry>,
}

impl EntryLog {
    /// Returns an empty log that continues after `base`.
    pub fn new(base: EntryPosition) -> Self {
        let headers = [Header { term: base.term, end_offset: 0 }].into();
        Self { base_index: base.index, headers, cache: VecDeque::new() }
    }

    pub fn get_base(&self) -> EntryPosition {
        EntryPosition { term: self.headers[0].term, index: self.base_index }
    }

    pub fn get_last(&self) -> EntryPosition {
        let entry_count = self.headers.len() - 1;
        EntryPosition { term: self.headers[entry_count].term, index: self.base_index + entry_count as u64 }
    }

    pub fn get_position(&self, index: u64) -> Option<EntryPosition> {
        let header = self.headers.get(index.checked_sub(self.base_index)? as usize)?;
        Some(EntryPosition { term: header.term, index })
    }

    pub fn contains_position(&self, position: EntryPosition) -> bool {
        self.get_position(position.index) == Some(position)
    }

    /// Iterates over the changes of the term, from the base on.
    pub fn iter_term_boundaries(&self) -> impl Iterator<Item = TermBoundary> {
        let find_boundary = |term: u64| {
            let index = self.base_index + self.headers.partition_point(|header| header.term <= term) as u64;
            Some((self.get_position(index - 1)?, self.get_position(index)?))
        };
        std::iter::successors(find_boundary(self.get_base().term), move |(_, next)| find_boundary(next.term))
    }

    fn get_end_offset(&self, index: u64) -> u64 {
        self.headers[(index.saturating_sub(self.base_index) as usize).min(self.headers.len() - 1)].end_offset
    }

    /// Returns the size of the retained entries after `after_index` up to and including `last_index`.
    pub fn measure_bytes(&self, after_index: u64, last_index: u64) -> u64 {
        self.get_end_offset(last_index).saturating_sub(self.get_end_offset(after_index))
    }

    /// Returns the lowest index after which the log holds at most `max_bytes`.
    pub fn find_suffix_start(&self, max_bytes: u64) -> u64 {
        let start_offset = self.get_end_offset(u64::MAX).saturating_sub(max_bytes);
        self.base_index + self.headers.partition_point(|header| header.end_offset < start_offset) as u64
    }

    fn get_first_cached_index(&self) -> u64 {
        self.get_last().index + 1 - self.cache.len() as u64
    }

    /// Iterates from `first_index` to the end of the log, or returns `None` if that entry is not in memory.
    pub fn iter_cached(&self, first_index: u64) -> Option<impl Iterator<Item = &Entry>> {
        Some(self.cache.range(first_index.checked_sub(self.get_first_cached_index())? as usize..))
    }

    /// Stores `entry` at `index`, in place of any entries from that index on.
    pub fn append_entry(&mut self, index: u64, entry: Entry) {
        let indexes = self.get_first_cached_index()..=self.get_last().index + 1;
        assert!(indexes.contains(&index), "the index of an appended entry is {index}, expected {indexes:?}");
        let removed_count = (self.get_last().index + 1 - index) as usize;
        self.headers.truncate(self.headers.len() - removed_count);
        self.cache.truncate(self.cache.len() - removed_count);
        let end_offset = self.get_end_offset(u64::MAX) + entry.0.len() as u64;
        self.headers.push_back(Header { term: entry.get_term(), end_offset });
        self.cache.push_back(entry);
    }

    /// Appends an entry whose content is only on the disk, like that of all earlier entries from now on.
    pub fn append_evicted_entry(&mut self, term: u64, size_bytes: u64) {
        self.cache.clear();
        self.headers.push_back(Header { term, end_offset: self.get_end_offset(u64::MAX) + size_bytes });
    }

    /// Drops the content of the entries up to `index` from memory.
    pub fn evict_through(&mut self, index: u64) {
        self.cache.drain(..(index + 1).saturating_sub(self.get_first_cached_index()) as usize);
    }

    pub fn compact_through(&mut self, index: u64) {
        let indexes = self.base_index..=self.get_last().index;
        assert!(indexes.contains(&index), "the truncation index is {index}, expected {indexes:?}");
        self.evict_through(index);
        self.headers.drain(..(index - self.base_index) as usize);
        self.base_index = index;
    }
}

/// Returns the leading entries that fit in `max_bytes`, and at least one if there is any.
pub(crate) fn collect_entries<'a>(entries: impl Iterator<Item = &'a Entry>, max_bytes: u64) -> Vec<Entry> {
    let mut total_bytes = 0;
    let fits_limit = |entry: &&Entry| {
        let is_first = total_bytes == 0;
        total_bytes += entry.0.len() as u64;
        is_first || total_bytes <= max_bytes
    };
    entries.take_while(fits_limit).cloned().collect()
}

/// Gives `raft` the terms only. It then never builds an append or a snapshot; `replication` does.
impl raft::Storage for EntryLog {
    fn initial_state(&self) -> raft::Result<raft::RaftState> {
        Ok(raft::RaftState::default())
    }

    fn entries(
        &self,
        _: u64,
        _: u64,
        _: impl Into<Option<u64>>,
        _: raft::GetEntriesContext,
    ) -> raft::Result<Vec<raft::eraftpb::Entry>> {
        Err(raft::StorageError::LogTemporarilyUnavailable.into())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.get_position(index).ok_or(raft::StorageError::Unavailable)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base_index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<raft::eraftpb::Snapshot> {
        Err(raft::StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
