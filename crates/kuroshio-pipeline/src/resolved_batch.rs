//! The results of a batch, and their encoding as store writes.
//!
//! The serial section only collects the results and adds up their encoded sizes, on which the descriptor depends.
//! [`ResolvedBatch::encode_writes`] runs on any thread. It copies each key and value once, from its request to the entry.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use kuroshio_proto::transfer::HORIZON_MARGIN_MS;
use kuroshio_proto::{
    BundleHash, LoweredBundle, OperationResult, Outcome, RequestId, Response, Versionstamp, codec,
    prefetch_later_element,
};
use kuroshio_state::format::buffers::Slot;
use kuroshio_state::format::entry::{
    SLOT_SELECTION_BYTES, append_put_header, append_slot_selection, append_write, iter_writes, measure_put,
};
use kuroshio_state::format::feed_record::{
    PseudoChange, append_event, append_feed_header, measure_event, measure_feed_header,
};
use kuroshio_state::format::layout::{Section, join_suffix};
use kuroshio_state::format::recorded_reply::{append_result_keys, measure_original_reply};
use kuroshio_state::format::request_record::{
    RECORD_OVERHEAD_BYTES, RequestRecord, encode_timed_records, get_bucket_ms, measure_record,
    measure_timed_header, measure_timed_record,
};
use kuroshio_state::format::row::RowWrite;
use smallvec::SmallVec;

use crate::requests::{Request, RequestIndex};
use crate::sequencer::StampedWork;

/// The sizes of the key suffixes of a feed record, and of the records of UUIDv7s.
const FEED_SUFFIX_BYTES: usize = 8;
const TIMED_SUFFIX_BYTES: usize = 16;

/// The request of a bundle or a cancellation.
struct EventRequest {
    index: RequestIndex,
    id: RequestId,
    bundle_hash: Option<BundleHash>,
    reply_bytes: usize,
    is_committed: bool,
}

impl EventRequest {
    /// Returns the id, with whether its bundle committed, if the feed exports it.
    fn get_exported_id(&self, min_time_ms: u64) -> Option<(Cow<'_, str>, bool)> {
        let text = match &self.id {
            RequestId::Permanent(text) => Cow::Borrowed(&**text),
            id if id.get_time_ms() >= Some(min_time_ms) => Cow::Owned(id.to_string()),
            RequestId::Timed(_) => return None,
        };
        Some((text, self.is_committed))
    }
}

/// The result of one sequence number.
struct Event {
    pseudo_change_count: usize,
    write_count: usize,
    request: Option<EventRequest>,
}

pub(crate) struct ResolvedBatch {
    pub first_versionstamp: Versionstamp,
    pub time_ms: u64,
    /// The feed exports the UUIDv7s from this time on.
    min_exported_time_ms: u64,
    /// The writes of all events, in sequence order.
    pub row_writes: Vec<RowWrite>,
    /// The pseudo changes of all events, and the number of those that belong to the next one.
    pseudo_changes: Vec<PseudoChange>,
    next_pseudo_change_count: usize,
    /// The encoded writes other than the feed record and the request records.
    pub other_writes: Vec<u8>,
    /// Held so that the thread that encodes the batch frees them.
    pub finished_bundles: Vec<StampedWork>,
    /// The buffer that takes the writes, if the database has partitions.
    slot: Option<Slot>,
    events: Vec<Event>,
    /// The outcomes of the requests. Measuring an outcome costs as much as encoding it.
    replies: Vec<u8>,
    event_bytes: usize,
    permanent_write_bytes: usize,
    /// The time buckets of the UUIDv7s in ascending order, each with the size of its value.
    buckets: SmallVec<[(u64, usize); 2]>,
}

/// The parts of an encoded batch that the leader needs until the batch is applied.
pub(crate) struct EncodedWrites {
    /// The position of the feed record in the entry.
    pub feed_range: Range<usize>,
    /// In sequence order. They do not refer to the entry, which a slow client would otherwise retain.
    pub records: Vec<(RequestIndex, RequestRecord)>,
}

impl ResolvedBatch {
    /// `bundle_count` is an estimate.
    pub fn new(first_versionstamp: Versionstamp, time_ms: u64, clock_ms: u64, bundle_count: usize) -> Self {
        Self {
            first_versionstamp,
            time_ms,
            // A restore cannot wait for a commit time that leads the clocks, so it needs every id.
            min_exported_time_ms: if time_ms > clock_ms + HORIZON_MARGIN_MS {
                0
            } else {
                time_ms + HORIZON_MARGIN_MS
            },
            row_writes: Vec::with_capacity(2 * bundle_count),
            pseudo_changes: Vec::new(),
            next_pseudo_change_count: 0,
            other_writes: Vec::new(),
            finished_bundles: Vec::new(),
            slot: None,
            events: Vec::with_capacity(bundle_count),
            replies: Vec::with_capacity(32 * bundle_count),
            event_bytes: 0,
            permanent_write_bytes: 0,
            buckets: SmallVec::new(),
        }
    }

    /// Returns a batch without bundles.
    pub fn from_writes(other_writes: Vec<u8>) -> Self {
        Self { other_writes, ..Self::new(Versionstamp { sequence: 0, term: 0 }, 0, 0, 0) }
    }

    /// Frees the capacity that was reserved for bundles which a later batch holds.
    pub fn shrink_buffers(&mut self) {
        self.row_writes.shrink_to_fit();
        self.events.shrink_to_fit();
        self.replies.shrink_to_fit();
    }

    pub fn count_events(&self) -> usize {
        self.events.len()
    }

    /// Adds `change` to the next event.
    pub fn add_pseudo_change(&mut self, change: PseudoChange) {
        self.pseudo_changes.push(change);
        self.next_pseudo_change_count += 1;
    }

    /// Adds the event of a system bundle, which made the last `write_count` of `row_writes`.
    pub fn add_system_event(&mut self, write_count: usize) {
        self.add_event(write_count, None);
    }

    /// Like [`Self::add_system_event`], for `request`. Returns the size of the recorded reply that counts toward the
    /// quota, so that a restored record counts as much as its original.
    pub fn add_request_event(
        &mut self,
        write_count: usize,
        (index, request): (RequestIndex, &Request),
        bundle: Option<LoweredBundle<'_>>,
        outcome: Outcome,
        restored_record: Option<Box<RequestRecord>>,
    ) -> usize {
        let (is_committed, start) = (matches!(outcome, Outcome::Committed(_)), self.replies.len());
        match &restored_record {
            Some(record) => self.replies.extend_from_slice(&record.reply),
            None => {
                bundle.inspect(|&bundle| append_result_keys(bundle, &outcome, &mut self.replies));
                codec::encode_into::<OperationResult>(&Ok(Response::Outcome(outcome)), &mut self.replies);
            }
        }
        let bundle_hash = restored_record.map_or(request.bundle_hash, |record| record.bundle_hash);
        let (id, reply_bytes) = (request.id.clone(), self.replies.len() - start);
        match &id {
            RequestId::Permanent(text) => {
                self.permanent_write_bytes +=
                    measure_put(text.len(), measure_record(bundle_hash, reply_bytes));
            }
            RequestId::Timed(_) => {
                let bucket_ms = get_bucket_ms(&id).unwrap_or(0);
                let position = self.buckets.partition_point(|bucket| bucket.0 < bucket_ms);
                if self.buckets.get(position).is_none_or(|bucket| bucket.0 != bucket_ms) {
                    self.buckets.insert(position, (bucket_ms, measure_timed_header(self.time_ms)));
                }
                self.buckets[position].1 += measure_timed_record(bundle_hash, reply_bytes);
            }
        }
        self.add_event(write_count, Some(EventRequest { index, id, bundle_hash, reply_bytes, is_committed }));
        measure_original_reply(&self.replies[start..])
    }

    fn add_event(&mut self, write_count: usize, request: Option<EventRequest>) {
        let exported_id =
            request.as_ref().and_then(|request| request.get_exported_id(self.min_exported_time_ms));
        let pseudo_change_count = std::mem::take(&mut self.next_pseudo_change_count);
        let pseudo_changes = &self.pseudo_changes[self.pseudo_changes.len() - pseudo_change_count..];
        self.event_bytes += measure_event(
            exported_id,
            pseudo_changes,
            &self.row_writes[self.row_writes.len() - write_count..],
        );
        self.events.last().into_iter().for_each(prefetch_later_element);
        self.events.push(Event { pseudo_change_count, write_count, request });
    }

    /// Returns a lower bound of [`Self::measure_writes`] in constant time.
    pub fn estimate_size_bytes(&self) -> usize {
        self.event_bytes + self.other_writes.len() + self.replies.len()
    }

    /// Returns 0 if the batch has no feed record.
    pub fn measure_feed_record(&self) -> usize {
        match self.events.len() {
            0 => 0,
            _ => measure_feed_header(self.first_versionstamp, self.time_ms) + self.event_bytes,
        }
    }

    /// Returns the size that the records of the UUIDv7s count toward their limit.
    pub fn measure_timed_records(&self) -> u64 {
        self.buckets.iter().map(|(_, value_bytes)| (RECORD_OVERHEAD_BYTES + value_bytes) as u64).sum()
    }

    /// Directs the writes to the buffer in `slot`, and returns about the size that they add to it.
    pub fn select_slot(&mut self, slot: Slot) -> u64 {
        self.slot = Some(slot);
        let other_sizes = iter_writes(&self.other_writes)
            .map(|write| write.expect("the pipeline has encoded the writes"))
            .filter(|(section, ..)| {
                *section == Section::DeadlineRemoval || Section::PARTITIONED.contains(section)
            })
            .map(|(_, suffix, value)| measure_put(suffix.len(), value.map_or(0, <[u8]>::len)));
        let row_bytes = if self.row_writes.is_empty() { 0 } else { self.event_bytes };
        (row_bytes + self.permanent_write_bytes + other_sizes.sum::<usize>()) as u64
    }

    /// Returns the size of the output of [`Self::encode_writes`].
    pub fn measure_writes(&self) -> usize {
        let feed_bytes = match self.measure_feed_record() {
            0 => 0,
            record_bytes => measure_put(FEED_SUFFIX_BYTES, record_bytes),
        };
        let timed_bytes: usize =
            self.buckets.iter().map(|bucket| measure_put(TIMED_SUFFIX_BYTES, bucket.1)).sum();
        let slot_bytes = self.slot.map_or(0, |_| SLOT_SELECTION_BYTES);
        slot_bytes + feed_bytes + self.permanent_write_bytes + timed_bytes + self.other_writes.len()
    }

    /// Appends the store writes of the batch to `entry`.
    pub fn encode_writes(mut self, entry: &mut Vec<u8>) -> EncodedWrites {
        let expected_end = entry.len() + self.measure_writes();
        self.slot.inspect(|&slot| append_slot_selection(slot, entry));
        let feed_range = self.encode_feed_record(entry);
        let records = self.encode_request_records(entry);
        entry.extend_from_slice(&self.other_writes);
        assert_eq!(entry.len(), expected_end, "the writes must have their measured size");
        EncodedWrites { feed_range, records }
    }

    fn encode_feed_record(&mut self, entry: &mut Vec<u8>) -> Range<usize> {
        if self.events.is_empty() {
            return 0..0;
        }
        let last_sequence = self.first_versionstamp.sequence + self.events.len() as u64 - 1;
        let range =
            append_put_header(Section::Feed, &last_sequence.to_be_bytes(), self.measure_feed_record(), entry);
        append_feed_header(self.first_versionstamp, self.time_ms, entry);
        let (mut later_writes, mut later_pseudo_changes) =
            (&mut self.row_writes[..], &self.pseudo_changes[..]);
        for Event { pseudo_change_count, write_count, request } in &self.events {
            let writes = later_writes.split_off_mut(..*write_count).expect("every event added its writes");
            writes.sort_unstable_by(|first, second| first.0.cmp(&second.0));
            append_event(
                request.as_ref().and_then(|request| request.get_exported_id(self.min_exported_time_ms)),
                later_pseudo_changes
                    .split_off(..*pseudo_change_count)
                    .expect("every event added its pseudo changes"),
                writes,
                entry,
            );
        }
        assert_eq!(entry.len(), range.end, "the feed record must have its measured size");
        range
    }

    fn encode_request_records(&self, entry: &mut Vec<u8>) -> Vec<(RequestIndex, RequestRecord)> {
        let requests = self.events.iter().filter_map(|event| event.request.as_ref());
        let mut replies = Bytes::copy_from_slice(&self.replies);
        let mut records = Vec::with_capacity(self.events.len());
        records.extend(requests.clone().map(|&EventRequest { index, bundle_hash, reply_bytes, .. }| {
            (index, RequestRecord { bundle_hash, reply: replies.split_to(reply_bytes) })
        }));

        let mut timed_records = SmallVec::<[_; 8]>::with_capacity(records.len());
        for (request, (_, record)) in requests.zip(&records) {
            match &request.id {
                id @ RequestId::Timed(uuid) => timed_records.push((get_bucket_ms(id), uuid, record)),
                RequestId::Permanent(text) => {
                    let record_bytes = measure_record(record.bundle_hash, record.reply.len());
                    append_put_header(Section::PermanentRequests, text.as_bytes(), record_bytes, entry);
                    record.encode_into(entry);
                }
            }
        }
        timed_records.sort_by_key(|(bucket_ms, ..)| *bucket_ms);
        let groups = timed_records.chunk_by(|first, second| first.0 == second.0);
        for (group, &(bucket_ms, value_bytes)) in groups.zip(&self.buckets) {
            let suffix = join_suffix(bucket_ms, &self.first_versionstamp.sequence.to_be_bytes());
            let range = append_put_header(Section::TimedRequests, &suffix, value_bytes, entry);
            encode_timed_records(self.time_ms, group.iter().map(|&(_, uuid, record)| (uuid, record)), entry);
            assert_eq!(
                entry.len(),
                range.end,
                "the records of bucket {bucket_ms} must have their measured size"
            );
        }
        drop(timed_records);
        records
    }
}

/// Appends the write that removes `deadline_ms` of the key of the batch's row write at `write_index`.
pub(crate) fn append_deadline_removal(deadline_ms: u64, write_index: usize, writes: &mut Vec<u8>) {
    let suffix = join_suffix(deadline_ms, &(write_index as u64).to_be_bytes());
    append_write((Section::DeadlineRemoval, &suffix, None), writes);
}

/// Appends the writes that move `key` in the deadline index.
pub(crate) fn append_deadline_writes(
    key: &[u8],
    old_deadline_ms: Option<u64>,
    new_deadline_ms: Option<u64>,
    writes: &mut Vec<u8>,
) {
    for (deadline_ms, value) in [(old_deadline_ms, None), (new_deadline_ms, Some(&[][..]))] {
        if let Some(deadline_ms) = deadline_ms {
            append_write((Section::Deadlines, &join_suffix(deadline_ms, key), value), writes);
        }
    }
}
