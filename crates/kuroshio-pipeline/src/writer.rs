//! Encodes evaluated batches, packs those of many databases into Raft entries, and tracks the entries until
//! they are applied.

use std::collections::VecDeque;

use bytes::Bytes;
use kuroshio_proto::{DatabaseId, Key, OperationResult, Outcome, RequestId, Response, Versionstamp, codec};

use crate::format::descriptor::Descriptor;
use crate::format::entry::{BatchKind, BatchRecord, DatabasePosition, append_entry_header, append_write};
use crate::format::feed_record::FeedRecordBuilder;
use crate::format::layout::{Section, join_suffix};
use crate::format::request_record::{
    RequestRecord, encode_timed_records, get_bucket_ms, measure_timed_value,
};
use crate::requests::{RequestIndex, RequestTable};

/// Collects the records of one batch. Its buffers are reused for all batches of a pipeline.
#[derive(Default)]
pub(crate) struct BatchBuilder {
    pub feed: FeedRecordBuilder,
    first_sequence: u64,
    time_ms: u64,
    writes: Vec<u8>,
    replies: Vec<u8>,
    /// Each request with the end of its reply in `replies`.
    reply_ends: Vec<(RequestIndex, usize)>,
    value_buffer: Vec<u8>,
}

impl BatchBuilder {
    pub fn begin_batch(&mut self, first_versionstamp: Versionstamp, time_ms: u64) {
        self.feed.begin_record(first_versionstamp, time_ms);
        self.first_sequence = first_versionstamp.sequence;
        self.time_ms = time_ms;
        self.writes.clear();
        self.replies.clear();
    }

    pub fn get_size_bytes(&self) -> usize {
        self.feed.get_record().len() + self.writes.len() + self.replies.len()
    }

    /// Returns the size of the encoded outcome.
    pub fn append_outcome(&mut self, request: RequestIndex, outcome: Outcome) -> usize {
        let start = self.replies.len();
        codec::encode_into::<OperationResult>(&Ok(Response::Outcome(outcome)), &mut self.replies);
        self.reply_ends.push((request, self.replies.len()));
        self.replies.len() - start
    }

    /// Moves `key` in the deadline index.
    pub fn replace_deadline(
        &mut self,
        key: &Key,
        old_deadline_ms: Option<u64>,
        new_deadline_ms: Option<u64>,
    ) {
        for (deadline_ms, value) in [(old_deadline_ms, None), (new_deadline_ms, Some(&[][..]))] {
            if let Some(deadline_ms) = deadline_ms {
                append_write((Section::Deadlines, &join_suffix(deadline_ms, key), value), &mut self.writes);
            }
        }
    }

    /// Adds writes that are already encoded.
    pub fn append_writes(&mut self, writes: &[u8]) {
        self.writes.extend_from_slice(writes);
    }

    pub fn get_writes(&self) -> &[u8] {
        &self.writes
    }

    /// Adds the write of the feed record, and returns the record.
    pub fn finish_feed_record(&mut self, last_sequence: u64) -> Bytes {
        let record = self.feed.get_record();
        append_write((Section::Feed, &last_sequence.to_be_bytes(), Some(record)), &mut self.writes);
        Bytes::copy_from_slice(record)
    }

    /// Adds the writes of the request records, and returns the records in sequence order, with the stored size of those
    /// of UUIDv7s.
    pub fn finish_request_records(
        &mut self,
        requests: &RequestTable,
    ) -> (Vec<(RequestIndex, RequestRecord)>, u64) {
        let mut replies = Bytes::copy_from_slice(&self.replies);
        let build_record = |(index, end): (RequestIndex, usize)| {
            let reply = replies.split_to(end - (self.replies.len() - replies.len()));
            (index, RequestRecord { bundle_hash: requests[index].bundle_hash, reply })
        };
        let records: Vec<_> = self.reply_ends.drain(..).map(build_record).collect();

        let mut timed_records = smallvec::SmallVec::<[_; 8]>::new();
        for (index, record) in &records {
            match &requests[*index].id {
                id @ RequestId::Timed(uuid) => {
                    timed_records.push((get_bucket_ms(id).unwrap_or(0), uuid, record))
                }
                RequestId::Permanent(text) => {
                    self.value_buffer.clear();
                    record.encode_into(&mut self.value_buffer);
                    let write = (Section::PermanentRequests, text.as_bytes(), Some(&self.value_buffer[..]));
                    append_write(write, &mut self.writes);
                }
            }
        }
        timed_records.sort_by_key(|(bucket_ms, ..)| *bucket_ms);
        let mut timed_bytes = 0;
        for bucket in timed_records.chunk_by(|first, second| first.0 == second.0) {
            self.value_buffer.clear();
            let bucket_records = bucket.iter().map(|&(_, uuid, record)| (uuid, record));
            encode_timed_records(self.time_ms, bucket_records, &mut self.value_buffer);
            timed_bytes += measure_timed_value(&self.value_buffer);
            let suffix = join_suffix(bucket[0].0, &self.first_sequence.to_be_bytes());
            append_write((Section::TimedRequests, &suffix, Some(&self.value_buffer)), &mut self.writes);
        }
        drop(timed_records);
        (records, timed_bytes)
    }
}

/// The entries of one epoch that are not applied yet.
pub(crate) struct Writer {
    pub builder: BatchBuilder,
    term: u64,
    max_entry_bytes: usize,
    /// The entries that were not polled yet. The last one still takes batches.
    payloads: VecDeque<Vec<u8>>,
    /// For each unapplied entry, the database of each of its batches.
    entries: VecDeque<Vec<DatabaseId>>,
    committed_count: usize,
}

impl Writer {
    pub fn new(term: u64, max_entry_bytes: usize) -> Self {
        let (payloads, entries) = (VecDeque::new(), VecDeque::new());
        Self {
            builder: BatchBuilder::default(),
            term,
            max_entry_bytes,
            payloads,
            entries,
            committed_count: 0,
        }
    }

    /// Appends the builder's batch, which leads from `predecessor` to `descriptor`, and returns its size.
    pub fn append_batch(
        &mut self,
        database: DatabaseId,
        predecessor: DatabasePosition,
        descriptor: &Descriptor,
        kind: BatchKind,
    ) -> usize {
        let BatchBuilder { writes, value_buffer, .. } = &mut self.builder;
        value_buffer.clear();
        descriptor.encode_into(value_buffer);
        let size_bytes = value_buffer.len() + writes.len();
        if self.payloads.back().is_none_or(|payload| payload.len() + size_bytes > self.max_entry_bytes) {
            let mut payload = Vec::with_capacity(size_bytes + 64);
            append_entry_header(self.term, &mut payload);
            self.payloads.push_back(payload);
            self.entries.push_back(Vec::new());
        }
        let record = BatchRecord { database, predecessor, kind, descriptor: value_buffer, writes };
        record.encode_into(self.payloads.back_mut().expect("an entry is open"));
        self.entries.back_mut().expect("an entry is open").push(database);
        size_bytes
    }

    pub fn poll_entry(&mut self) -> Option<Bytes> {
        self.payloads.pop_front().map(Bytes::from)
    }

    /// Marks the oldest uncommitted entry as committed, and returns the database of each of its batches.
    pub fn commit_entry(&mut self) -> Vec<DatabaseId> {
        let polled_count = self.entries.len() - self.payloads.len();
        assert!(
            self.committed_count < polled_count,
            "all {polled_count} unapplied entries are already committed"
        );
        self.committed_count += 1;
        self.entries[self.committed_count - 1].clone()
    }

    /// Removes the `entry_count` oldest entries, and returns the database of each of their batches.
    pub fn remove_applied_entries(&mut self, entry_count: usize) -> Vec<DatabaseId> {
        let committed_count = self.committed_count;
        assert!(
            entry_count <= committed_count,
            "entry_count {entry_count} exceeds committed_count {committed_count}"
        );
        self.committed_count -= entry_count;
        self.entries.drain(..entry_count).flatten().collect()
    }
}
