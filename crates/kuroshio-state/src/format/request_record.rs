//! Request records: the bundle hash and the outcome of each request id.
//!
//! A permanent id has a store key of its own, which a Bloom filter can rule out. The UUIDv7s of one batch
//! that fall in one time bucket share a store key, whose value is the commit time and then one
//! `(id, hash, reply)` per bundle. A lookup scans the id's bucket.
//!
//! The records of UUIDv7s outlast the deletion of their database, so that no id executes twice. Their outcomes are then
//! never returned, and maintenance purges them: it leaves the id, with an empty reply.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use kuroshio_admission::Reservation;
use kuroshio_proto::limits::UNRESERVED_RESULT_BYTES;
use kuroshio_proto::transfer::{ExportedOutcome, RequestStatus};
use kuroshio_proto::{BundleHash, RequestId, codec};
use kuroshio_storage::{Direction, ReadError, ReadMode, StorageError};

use super::erasure::ErasureFilter;
use super::layout::{Section, StoreView, split_suffix};
use super::recorded_reply::{RecordedReply, find_result, is_erased_reply};
use super::{Reader, append_slice, measure_slice};

/// Wider buckets save store keys and lengthen lookups: 8 ms holds 4,000 ids at 500,000 bundles/s.
pub const BUCKET_MS: u64 = 8;

/// The distance ahead of the commit time from which a UUIDv7 counts toward the size quota. It exceeds the error of a
/// wrong time zone.
const CHARGED_LEAD_MS: u64 = 24 * 3600 * 1000;
/// The size that a record adds to its id and outcome in the size quota.
pub const RECORD_OVERHEAD_BYTES: usize = 32;
/// A purge passes through the log, so it rewrites only a value that shrinks by at least this factor.
const MIN_PURGE_RATIO: usize = 2;
/// The size of the records after which a scan leaves the event loop.
const MAX_INLINE_SCAN_BYTES: usize = 1 << 20;
/// The work above which the erasures of one record are applied in a job.
const MAX_INLINE_FILTER_NS: u64 = 2000;

/// The record of an id, if it has one.
pub type RecordLookup = Result<Option<RequestRecord>, UnreservedOutcome>;

/// A recorded outcome that was not loaded, because its reservation could not grow to `size_bytes`.
#[derive(Debug, Clone, Copy)]
pub struct UnreservedOutcome {
    pub size_bytes: usize,
}

/// The durable answer to a request id.
#[derive(Debug, Clone)]
pub struct RequestRecord {
    /// `None` for a cancellation, which matches every bundle.
    pub bundle_hash: Option<BundleHash>,
    /// The encoded [`RecordedReply`]. Empty if it was purged.
    pub reply: Bytes,
}

impl RequestRecord {
    /// Returns the record that the upload of `exported` writes at `sequence`.
    pub fn from_export(exported: ExportedOutcome, sequence: u64) -> Self {
        let (bundle_hash, outcome, result_keys) = match exported {
            ExportedOutcome::Status(status) => (None, Err(status), Vec::new()),
            ExportedOutcome::Original { bundle_hash, outcome } => (bundle_hash, Ok(outcome), Vec::new()),
            ExportedOutcome::OriginalWithKeys { bundle_hash, outcome, result_keys } => {
                (bundle_hash, Ok(outcome), result_keys)
            }
        };
        let reply = RecordedReply { restored_sequence: Some(sequence), result_keys, outcome };
        Self { bundle_hash, reply: reply.encode_reply().into() }
    }

    /// Returns the encoded `OperationResult`, or the request's status if a restore lacked its outcome.
    pub fn get_result(&self) -> Result<Bytes, RequestStatus> {
        find_result(&self.reply).map(|result| self.reply.slice_ref(result))
    }

    pub fn encode_into(&self, output: &mut Vec<u8>) {
        codec::encode_into(&self.bundle_hash, output);
        append_slice(&self.reply, output);
    }
}

/// Returns the size of the output of [`RequestRecord::encode_into`].
pub fn measure_record(bundle_hash: Option<BundleHash>, reply_bytes: usize) -> usize {
    1 + bundle_hash.map_or(0, |hash| hash.0.len()) + measure_slice(reply_bytes)
}

/// Returns the size that the record of `request_id`, committed at `time_ms`, adds to its database besides its outcome.
/// Returns `None` if the record is trimmed soon and does not count. The charge lasts as long as the database.
pub fn get_charged_bytes(request_id: &RequestId, time_ms: u64) -> Option<usize> {
    let id_bytes = match request_id {
        RequestId::Permanent(text) => text.len(),
        RequestId::Timed(uuid) if request_id.get_time_ms() > Some(time_ms + CHARGED_LEAD_MS) => uuid.len(),
        RequestId::Timed(_) => return None,
    };
    Some(RECORD_OVERHEAD_BYTES + id_bytes)
}

/// Returns the start of the time bucket of a UUIDv7.
pub fn get_bucket_ms(request_id: &RequestId) -> Option<u64> {
    request_id.get_time_ms().map(|time_ms| time_ms - time_ms % BUCKET_MS)
}

/// Appends the value of a store key that holds the `records` of UUIDv7s.
pub fn encode_timed_records<'a>(
    time_ms: u64,
    records: impl Iterator<Item = (&'a [u8; 16], &'a RequestRecord)>,
    output: &mut Vec<u8>,
) {
    codec::encode_into(&time_ms, output);
    for (uuid, record) in records {
        append_slice(uuid, output);
        record.encode_into(output);
    }
}

/// Returns the size of the output of [`encode_timed_records`] without any record.
pub fn measure_timed_header(time_ms: u64) -> usize {
    codec::measure_encoding(&time_ms)
}

/// Returns the size that a record adds to the output of [`encode_timed_records`].
pub fn measure_timed_record(bundle_hash: Option<BundleHash>, reply_bytes: usize) -> usize {
    measure_slice(16) + measure_record(bundle_hash, reply_bytes)
}

/// Returns the commit time of a value that [`encode_timed_records`] produced.
pub fn decode_commit_time_ms(value: &[u8]) -> Result<u64, StorageError> {
    Reader(value).read_value()
}

/// Returns the size that a value of [`encode_timed_records`] and its key count toward the limit.
pub fn measure_timed_value(value_bytes: usize) -> u64 {
    (RECORD_OVERHEAD_BYTES + value_bytes) as u64
}

/// Returns the first sequence number of the batch that wrote the records of UUIDv7s under `suffix`.
pub fn decode_first_sequence(suffix: &[u8]) -> Result<u64, StorageError> {
    Ok(split_suffix(split_suffix(suffix)?.1)?.0)
}

/// Returns a `value` of [`encode_timed_records`] without its hashes and outcomes, unless that saves too little.
pub fn purge_outcomes(value: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
    let mut reader = Reader(value);
    let mut purged_value = Vec::new();
    codec::encode_into(&reader.read_value::<u64>()?, &mut purged_value);
    for record in reader.into_values::<(&[u8], Option<BundleHash>, &[u8])>() {
        append_slice(record?.0, &mut purged_value);
        RequestRecord { bundle_hash: None, reply: Bytes::new() }.encode_into(&mut purged_value);
    }
    Ok((purged_value.len() * MIN_PURGE_RATIO <= value.len()).then_some(purged_value))
}

/// Returns a `value` of [`encode_timed_records`] without its erased values, if it has any, and the number of its records.
pub fn erase_timed_records(
    value: &[u8],
    filter: &ErasureFilter,
) -> Result<(Option<Vec<u8>>, usize), StorageError> {
    let (mut reader, mut output, mut record_count) = (Reader(value), Vec::with_capacity(value.len()), 0);
    codec::encode_into(&reader.read_value::<u64>()?, &mut output);
    for record in reader.into_values::<(&[u8], Option<BundleHash>, &[u8])>() {
        let (uuid, bundle_hash, reply) = record?;
        append_slice(uuid, &mut output);
        codec::encode_into(&bundle_hash, &mut output);
        append_slice(filter.erase_reply(reply)?.as_deref().unwrap_or(reply), &mut output);
        record_count += 1;
    }
    Ok(((output != value).then_some(output), record_count))
}

/// Returns whether `value` is a result of [`purge_outcomes`] or [`erase_timed_records`].
pub fn is_rewritten(value: &[u8]) -> bool {
    let mut reader = Reader(value);
    reader.read_value::<u64>().is_ok()
        && (reader.into_values::<(&[u8], Option<BundleHash>, &[u8])>().map_while(Result::ok))
            .any(|(.., reply)| reply.is_empty() || is_erased_reply(reply))
}

/// Visits the id, hash and reply of each UUIDv7 in the buckets that start in `time_range_ms`.
pub fn scan_timed_records(
    view: StoreView<'_>,
    time_range_ms: Range<u64>,
    mut visitor: impl FnMut(&[u8], Option<BundleHash>, &[u8]) -> ControlFlow<()>,
) -> Result<(), ReadError> {
    let (start, end) = (time_range_ms.start.to_be_bytes(), time_range_ms.end.to_be_bytes());
    let max_bytes = if view.mode == ReadMode::CachedOnly { MAX_INLINE_SCAN_BYTES } else { usize::MAX };
    let mut scanned_bytes = 0;
    view.scan_section(Section::TimedRequests, &start, Some(&end), Direction::Forward, |_, value| {
        scanned_bytes += value.len();
        if scanned_bytes > max_bytes {
            return Ok(ControlFlow::Break(()));
        }
        let mut reader = Reader(value);
        reader.read_value::<u64>()?;
        for record in reader.into_values() {
            let (uuid, bundle_hash, reply) = record?;
            if visitor(uuid, bundle_hash, reply).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    })?;
    if scanned_bytes > max_bytes { Err(ReadError::NotCached) } else { Ok(()) }
}

/// Returns what a backup keeps of a record.
pub fn export_record(
    bundle_hash: Option<BundleHash>,
    reply: &[u8],
    filter: &ErasureFilter,
) -> Result<ExportedOutcome, StorageError> {
    let reply = RecordedReply::decode_reply(filter.erase_reply(reply)?.as_deref().unwrap_or(reply))?;
    Ok(reply.outcome.map_or_else(ExportedOutcome::Status, |outcome| {
        ExportedOutcome::from_record(bundle_hash, outcome, reply.result_keys)
    }))
}

/// Returns the hash and the reply in the stored `value` of a permanent id.
pub fn decode_permanent_record(value: &[u8]) -> Result<(Option<BundleHash>, &[u8]), StorageError> {
    Reader(value).read_value()
}

/// Returns whether one store read finds both ids.
pub fn share_bucket(first: &RequestId, second: &RequestId) -> bool {
    get_bucket_ms(first).is_some_and(|bucket_ms| get_bucket_ms(second) == Some(bucket_ms))
}

/// Visits the hash and the reply of each record of `request_ids`, which are sorted and distinct, with the index of its id.
/// The newest record of an id comes last.
pub fn visit_records(
    view: StoreView<'_>,
    request_ids: &[RequestId],
    mut visitor: impl FnMut(usize, Option<BundleHash>, &[u8]),
) -> Result<(), ReadError> {
    let mut first_index = 0;
    for group in request_ids.chunk_by(share_bucket) {
        if let Some(bucket_ms) = get_bucket_ms(&group[0]) {
            scan_timed_records(view, bucket_ms..bucket_ms + BUCKET_MS, |uuid, bundle_hash, reply| {
                if let Ok(uuid) = uuid.try_into()
                    && let Ok(index) = group.binary_search(&RequestId::Timed(uuid))
                {
                    visitor(first_index + index, bundle_hash, reply);
                }
                ControlFlow::Continue(())
            })?;
        } else if let RequestId::Permanent(text) = &group[0]
            && let Some(value) = view.get_record(Section::PermanentRequests, text.as_bytes())?
        {
            let (bundle_hash, reply) = decode_permanent_record(&value)?;
            visitor(first_index, bundle_hash, reply);
        }
        first_index += group.len();
    }
    Ok(())
}

/// Returns the record of each of `request_ids`, which are sorted and distinct. Of the records of a UUIDv7 in a deleted
/// database and in its restored successor, it returns the newest. Each outcome takes over its id's element of `reservations`.
pub fn find_records(
    view: StoreView<'_>,
    request_ids: &[RequestId],
    reservations: &mut [Reservation],
    filter: &ErasureFilter,
) -> Result<Vec<RecordLookup>, ReadError> {
    let mut records = vec![Ok(None); request_ids.len()];
    let set_record = |index: usize, bundle_hash, reply: &[u8]| {
        let is_reserved = reply.len() <= UNRESERVED_RESULT_BYTES
            || reservations[index].resize_by_size_class(reply.len()).is_ok();
        records[index] = (is_reserved.then(|| Some((bundle_hash, reply.to_vec()))))
            .ok_or(UnreservedOutcome { size_bytes: reply.len() });
    };
    visit_records(view, request_ids, set_record)?;
    for (_, reply) in records.iter_mut().flatten().flatten() {
        if view.mode == ReadMode::CachedOnly && filter.estimate_work_ns(reply) > MAX_INLINE_FILTER_NS {
            return Err(ReadError::NotCached);
        }
        if let Some(erased_reply) = filter.erase_reply(reply)? {
            *reply = erased_reply;
        }
    }
    let build_record = |(bundle_hash, reply), reservation: &mut Reservation| RequestRecord {
        bundle_hash,
        reply: reservation.take_all().attach_to(reply),
    };
    let lookups = records.into_iter().zip(reservations);
    Ok(lookups
        .map(|(record, reservation)| Ok(record?.map(|record| build_record(record, reservation))))
        .collect())
}
