//! Packs the resolved batches of many databases into Raft entries, and tracks the entries until they are applied.
//!
//! An entry with many bundles is encoded by a job, while later batches are resolved. Jobs finish in any order, and
//! entries leave in the order of their batches. Any other entry is encoded when the host polls it.

use std::collections::VecDeque;

use bytes::Bytes;
use kuroshio_proto::DatabaseId;
use kuroshio_state::format::descriptor::Descriptor;
use kuroshio_state::format::entry::{
    BatchKind, DatabasePosition, MAX_BATCH_HEADER_BYTES, append_batch_header, append_entry_header,
};
use kuroshio_state::format::request_record::RequestRecord;

use crate::requests::RequestIndex;
use crate::resolved_batch::{EncodedWrites, ResolvedBatch};

/// The bytes whose copying costs as much as the encoding of a small bundle.
const BYTES_PER_BUNDLE: usize = 4096;

/// A job encodes a larger entry even on a node with one event loop, whose heartbeats would otherwise wait for it.
const MAX_INLINE_ENTRY_BYTES: usize = 3 << 20;

struct DraftBatch {
    database: DatabaseId,
    predecessor: DatabasePosition,
    kind: BatchKind,
    descriptor_bytes: usize,
    batch: ResolvedBatch,
}

/// An entry before its encoding.
#[derive(Default)]
pub(crate) struct EntryDraft {
    header: Bytes,
    batches: Vec<DraftBatch>,
    /// The encoded descriptors of `batches`.
    descriptors: Vec<u8>,
    size_bytes: usize,
    bundle_count: usize,
}

pub(crate) struct EncodedBatch {
    pub database: DatabaseId,
    /// Slices of the entry. `feed_record` is empty if the batch has no feed event.
    pub writes: Bytes,
    pub feed_record: Bytes,
    pub records: Vec<(RequestIndex, RequestRecord)>,
}

#[derive(Default)]
pub(crate) struct EncodedEntry {
    pub payload: Bytes,
    pub batches: Vec<EncodedBatch>,
}

impl EntryDraft {
    pub fn count_batches(&self) -> usize {
        self.batches.len()
    }

    pub fn encode_entry(self) -> EncodedEntry {
        let max_bytes = self.header.len() + self.size_bytes + self.batches.len() * MAX_BATCH_HEADER_BYTES;
        let mut payload = Vec::with_capacity(max_bytes);
        payload.extend_from_slice(&self.header);
        let mut descriptors = &self.descriptors[..];
        let encode_batch = |DraftBatch { database, predecessor, kind, descriptor_bytes, batch }| {
            let descriptor =
                descriptors.split_off(..descriptor_bytes).expect("every batch added its descriptor");
            append_batch_header(
                (database, predecessor, kind),
                descriptor,
                batch.measure_writes(),
                &mut payload,
            );
            let start = payload.len();
            (database, batch.encode_writes(&mut payload), start..payload.len())
        };
        let batches: Vec<_> = self.batches.into_iter().map(encode_batch).collect();
        let payload = Bytes::from(payload);
        let slice_batch = |(database, EncodedWrites { feed_range, records }, write_range)| EncodedBatch {
            database,
            writes: payload.slice(write_range),
            feed_record: payload.slice(feed_range),
            records,
        };
        EncodedEntry { batches: batches.into_iter().map(slice_batch).collect(), payload }
    }
}

enum UnpolledEntry {
    Draft(EntryDraft),
    /// A job holds the draft.
    Encoding,
    Encoded(EncodedEntry),
}

/// The entries of one epoch that are not applied yet.
pub(crate) struct Writer {
    /// The start of every entry.
    header: Bytes,
    max_entry_bytes: usize,
    /// The last one still takes batches if it is a draft.
    unpolled_entries: VecDeque<UnpolledEntry>,
    /// The number of the first of `unpolled_entries`.
    first_unpolled_number: u64,
    /// For each polled and unapplied entry, the database of each of its batches.
    polled_entries: VecDeque<Vec<DatabaseId>>,
    committed_count: usize,
}

impl Writer {
    pub fn new(term: u64, max_entry_bytes: usize) -> Self {
        let mut header = Vec::new();
        append_entry_header(term, &mut header);
        Self {
            header: header.into(),
            max_entry_bytes,
            unpolled_entries: VecDeque::new(),
            first_unpolled_number: 0,
            polled_entries: VecDeque::new(),
            committed_count: 0,
        }
    }

    pub fn prepend_header(&mut self, prefix: &[u8]) {
        self.header = [prefix, &self.header].concat().into();
    }

    /// Appends `batch`, which leads from `predecessor` to `descriptor`, and returns its size.
    pub fn append_batch(
        &mut self,
        database: DatabaseId,
        predecessor: DatabasePosition,
        descriptor: &Descriptor,
        kind: BatchKind,
        batch: ResolvedBatch,
    ) -> usize {
        let write_bytes = batch.measure_writes();
        let has_capacity = matches!(self.unpolled_entries.back(),
            Some(UnpolledEntry::Draft(draft)) if draft.size_bytes + write_bytes < self.max_entry_bytes);
        if !has_capacity {
            let draft = EntryDraft { header: self.header.clone(), ..EntryDraft::default() };
            self.unpolled_entries.push_back(UnpolledEntry::Draft(draft));
        }
        let Some(UnpolledEntry::Draft(draft)) = self.unpolled_entries.back_mut() else {
            unreachable!("the last entry is a draft");
        };
        let start = draft.descriptors.len();
        draft.descriptors.reserve(size_of::<Descriptor>());
        descriptor.encode_into(&mut draft.descriptors);
        let descriptor_bytes = draft.descriptors.len() - start;
        draft.size_bytes += descriptor_bytes + write_bytes;
        draft.bundle_count += batch.count_events();
        draft.batches.push(DraftBatch { database, predecessor, kind, descriptor_bytes, batch });
        descriptor_bytes + write_bytes
    }

    /// Removes a draft that is at least as expensive as `min_bundle_count` small bundles, and returns it with its number.
    pub fn take_large_draft(&mut self, min_bundle_count: usize) -> Option<(u64, EntryDraft)> {
        (self.first_unpolled_number..).zip(&mut self.unpolled_entries).find_map(|(number, entry)| match entry
        {
            UnpolledEntry::Draft(draft)
                if draft.bundle_count + draft.size_bytes / BYTES_PER_BUNDLE >= min_bundle_count
                    || draft.size_bytes > MAX_INLINE_ENTRY_BYTES =>
            {
                let draft = std::mem::take(draft);
                *entry = UnpolledEntry::Encoding;
                Some((number, draft))
            }
            _ => None,
        })
    }

    /// Accepts the encoding of the draft with `number`.
    pub fn complete_entry(&mut self, number: u64, entry: EncodedEntry) {
        let state = &mut self.unpolled_entries[(number - self.first_unpolled_number) as usize];
        assert!(matches!(state, UnpolledEntry::Encoding), "entry {number} has no job");
        *state = UnpolledEntry::Encoded(entry);
    }

    /// Returns the size of the oldest unpolled entry, unless it is being encoded.
    pub fn measure_next_entry(&self) -> Option<u64> {
        match self.unpolled_entries.front()? {
            UnpolledEntry::Draft(draft) => Some(draft.size_bytes as u64),
            UnpolledEntry::Encoded(entry) => Some(entry.payload.len() as u64),
            UnpolledEntry::Encoding => None,
        }
    }

    /// Returns the oldest entry, unless it is being encoded or exceeds `max_bytes`.
    pub fn poll_entry(&mut self, max_bytes: u64) -> Option<EncodedEntry> {
        self.measure_next_entry().filter(|&size_bytes| size_bytes <= max_bytes)?;
        let entry = match self.unpolled_entries.pop_front()? {
            UnpolledEntry::Draft(draft) => draft.encode_entry(),
            UnpolledEntry::Encoded(entry) => entry,
            UnpolledEntry::Encoding => unreachable!("an entry that is being encoded has no size"),
        };
        self.first_unpolled_number += 1;
        self.polled_entries.push_back(entry.batches.iter().map(|batch| batch.database).collect());
        Some(entry)
    }

    /// Marks the oldest uncommitted entry as committed, and returns the database of each of its batches.
    pub fn commit_entry(&mut self) -> Vec<DatabaseId> {
        let polled_count = self.polled_entries.len();
        assert!(
            self.committed_count < polled_count,
            "all {polled_count} unapplied entries are already committed"
        );
        self.committed_count += 1;
        self.polled_entries[self.committed_count - 1].clone()
    }

    /// Removes the `entry_count` oldest entries, and returns the database of each of their batches.
    pub fn remove_applied_entries(&mut self, entry_count: usize) -> Vec<DatabaseId> {
        let committed_count = self.committed_count;
        assert!(
            entry_count <= committed_count,
            "entry_count {entry_count} exceeds committed_count {committed_count}"
        );
        self.committed_count -= entry_count;
        self.polled_entries.drain(..entry_count).flatten().collect()
    }
}
