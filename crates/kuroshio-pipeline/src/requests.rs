//! The request ids of one database that are between admission and apply.
//!
//! An id stays here until its record is visible in store snapshots, and every further copy joins it. So an id
//! that is not here either has no record or has one in every later snapshot, and it is never sequenced twice.
//!
//! The host copies an outcome for each waiter, so each reserves its memory. Those that cannot stay in their request,
//! which reads the record again once it is applied and the budget has room.

use std::hash::BuildHasher;
use std::hint::black_box;
use std::ops::{Index, IndexMut};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use kuroshio_admission::Reservation;
use kuroshio_proto::limits::UNRESERVED_RESULT_BYTES;
use kuroshio_proto::transfer::{ExportedOutcome, RequestStatus};
use kuroshio_proto::{
    Bundle, BundleHash, DatabaseId, OrderedSlab, ReplyAddress, RequestId, Unknown, UnknownReason,
    prefetch_later_element,
};
use kuroshio_state::format::erasure::{ErasureFilter, ErasureQueue};
use kuroshio_state::format::recorded_reply::decode_record_sequence;
use kuroshio_state::format::request_record::{RequestRecord, export_record};
use kuroshio_state::work::OPERATION_NS;
use kuroshio_storage::StorageError;
use smallvec::SmallVec;

use crate::context::Context;
use crate::evaluator::Work;
use crate::gate::{Gate, Waiter, encode_full_queue, encode_unknown};
use crate::id_hash::localize_hash;

/// The copies of one request that wait at the same time.
const MAX_WAITER_COUNT: usize = 64;
/// The capacity above which an empty table frees its memory.
const MAX_IDLE_CAPACITY: usize = 16;
const MIN_PREFETCHED_COUNT: usize = 8;
/// The size of a restored record up to which it may stand for an unknown outcome.
const MAX_UNKNOWN_RECORD_BYTES: usize = 4096;

/// A request's handle in its [`RequestTable`].
#[derive(Debug, Clone, Copy)]
pub(crate) struct RequestIndex(usize);

/// The operation with which a waiter named the request id.
#[derive(Clone, Copy)]
pub(crate) enum WaiterKind {
    Commit(BundleHash),
    Cancellation,
    Lookup,
}

impl WaiterKind {
    /// Returns `None` if the waiter matches any bundle.
    pub fn get_bundle_hash(self) -> Option<BundleHash> {
        if let Self::Commit(bundle_hash) = self { Some(bundle_hash) } else { None }
    }
}

/// The first copy of a request id, with the waiters of all copies.
pub(crate) struct Request {
    pub id: RequestId,
    /// `None` for a cancellation.
    pub bundle_hash: Option<BundleHash>,
    /// Whether the keys that the bundle names are preloaded, so that its computed keys can be predicted.
    pub has_preloaded_rows: bool,
    /// `None` once the request is sequenced, or its record was found.
    pub work: Option<Work>,
    pub cost_bytes: usize,
    pub waiters: SmallVec<[(Waiter, WaiterKind); 1]>,
    /// Set only when the record is durable.
    pub record: Option<RequestRecord>,
    /// `record` under the erasures that the latest copy has met.
    pub erased_record: Option<Arc<ErasedRecord>>,
}

/// An unapplied record under the unfinished erasures of one time. All copies until the next erasure share its filtering.
pub(crate) struct ErasedRecord {
    id: RequestId,
    original: RequestRecord,
    filter: ErasureFilter,
    filtered: OnceLock<RequestRecord>,
}

/// The reply to a copy of a request. Its filtering decodes the whole outcome, so it waits for a slice of a turn.
pub(crate) struct UnfilteredReply {
    waiter: Waiter,
    kind: WaiterKind,
    record: Arc<ErasedRecord>,
    reservation: Option<Reservation>,
}

impl UnfilteredReply {
    pub fn estimate_work_ns(&self) -> u64 {
        let ErasedRecord { original, filter, filtered, .. } = &*self.record;
        OPERATION_NS + if filtered.get().is_some() { 0 } else { filter.estimate_work_ns(&original.reply) }
    }

    pub fn send_reply(self, database: DatabaseId, gate: &mut Gate) {
        let ErasedRecord { id, original, filter, filtered } = &*self.record;
        let record = filtered.get_or_init(|| {
            let erased_reply = filter.erase_reply(&original.reply).expect("this leader encoded the reply");
            RequestRecord {
                reply: erased_reply.map_or_else(|| original.reply.clone(), Bytes::from),
                ..*original
            }
        });
        let reply = attach_reservation(select_reply(id, record, self.kind), self.reservation);
        gate.hold_reply(database, self.waiter, reply);
    }
}

impl Request {
    /// Returns the bundle, until the request is sequenced. A cancellation has none.
    pub fn get_bundle(&self) -> Option<&Bundle> {
        if let Some(Work::Bundle(bundle)) = &self.work { Some(bundle) } else { None }
    }

    /// Returns the load to which the bundle belongs, until the request is sequenced.
    pub fn get_load_id(&self) -> Option<u64> {
        self.get_bundle()?.get_load_id()
    }

    /// Returns the waiter with the latest deadline.
    pub fn find_last_waiter(&self, gate: &Gate) -> &Waiter {
        let waiters = self.waiters.iter().map(|(waiter, _)| waiter);
        waiters.max_by_key(|waiter| gate.get_deadline_us(waiter)).expect("an unanswered request has a waiter")
    }

    /// Adds another copy. The record is not applied yet, so `committed` holds every committed erasure that follows it.
    #[must_use]
    pub fn join_waiter(
        &mut self,
        database: DatabaseId,
        waiter: Waiter,
        kind: WaiterKind,
        committed: &ErasureQueue,
        context: &mut Context,
    ) -> Option<UnfilteredReply> {
        if let Some(record) = &self.record
            && let Ok(reservation) = reserve_reply(record, &waiter, context)
        {
            if !committed.erasures.is_empty() {
                self.erased_record.take_if(|erased| erased.filter.started_count != committed.started_count);
                let erased = self.erased_record.get_or_insert_with(|| {
                    let (id, original) = (self.id.clone(), record.clone());
                    Arc::new(ErasedRecord {
                        id,
                        original,
                        filter: committed.into(),
                        filtered: OnceLock::new(),
                    })
                });
                return Some(UnfilteredReply { waiter, kind, record: Arc::clone(erased), reservation });
            }
            let reply = attach_reservation(select_reply(&self.id, record, kind), reservation);
            context.gate.hold_reply(database, waiter, reply);
        } else if self.waiters.len() < MAX_WAITER_COUNT {
            self.waiters.push((waiter, kind));
        } else {
            let message =
                format!("request_id {} has {MAX_WAITER_COUNT} waiting copies, the maximum", self.id);
            context.gate.send_reply(waiter, encode_full_queue(message));
        }
        None
    }

    /// Publishes the `record` of a batch that has just committed. That commit confirms the leadership for the
    /// first copy, which arrived before the batch was proposed.
    pub fn publish_commit(&mut self, database: DatabaseId, record: RequestRecord, context: &mut Context) {
        assert!(self.record.is_none(), "request_id {} is committed although it has a record", self.id);
        prefetch_later_element(self);
        let (waiter, kind) = self.waiters.remove(0);
        let address = context.gate.get_address(&waiter);
        context.gate.send_reply(waiter, select_reply(&self.id, &record, kind));
        self.answer_waiters(database, &record, address, context);
        self.record = Some(record);
    }

    /// Answers the waiters with `reserved_address`, and those that can reserve the durable `record`. They wait for a read
    /// barrier, because a newer leader may have deleted the database, and the record with it.
    pub fn answer_waiters(
        &mut self,
        database: DatabaseId,
        record: &RequestRecord,
        reserved_address: ReplyAddress,
        context: &mut Context,
    ) {
        for (waiter, kind) in std::mem::take(&mut self.waiters) {
            // A router sends one result at a time to an address, so its retransmissions need no further memory.
            let is_reserved = context.gate.get_address(&waiter) == reserved_address;
            match if is_reserved { Ok(None) } else { reserve_reply(record, &waiter, context) } {
                Ok(reservation) => {
                    let reply = attach_reservation(select_reply(&self.id, record, kind), reservation);
                    context.gate.hold_reply(database, waiter, reply);
                }
                Err(_) => self.waiters.push((waiter, kind)),
            }
        }
    }
}

/// Reserves the copy of `record` that `waiter` receives, unless it is small.
fn reserve_reply(
    record: &RequestRecord,
    waiter: &Waiter,
    context: &Context,
) -> Result<Option<Reservation>, Unknown> {
    if record.reply.len() <= UNRESERVED_RESULT_BYTES {
        return Ok(None);
    }
    let mut reservation = context.create_result_reservation(context.gate.get_requester(waiter));
    reservation.resize_by_size_class(record.reply.len()).map(|()| Some(reservation))
}

fn attach_reservation(reply: Bytes, reservation: Option<Reservation>) -> Bytes {
    match reservation {
        Some(reservation) => reservation.attach_to(reply),
        None => reply,
    }
}

/// Returns the encoded `OperationResult` that `record` gives an operation of `kind`.
pub(crate) fn select_reply(request_id: &RequestId, record: &RequestRecord, kind: WaiterKind) -> Bytes {
    match (record.bundle_hash, kind.get_bundle_hash()) {
        (Some(recorded), Some(received)) if recorded != received => encode_unknown(
            UnknownReason::RequestIdConflict,
            format!("request_id {request_id} is recorded with a different bundle"),
        ),
        _ => record.get_result().unwrap_or_else(|status| encode_lost_outcome(request_id, status)),
    }
}

fn encode_lost_outcome(request_id: &RequestId, status: RequestStatus) -> Bytes {
    let cause = match status {
        RequestStatus::Committed => "has committed, but the restored backup lacks its outcome",
        RequestStatus::NotCommitted => "was rejected or cancelled, but the restored backup lacks its outcome",
        RequestStatus::Unknown => "was used in a deleted database of this name",
    };
    encode_unknown(UnknownReason::RequestIdExpired, format!("request_id {request_id} {cause}"))
}

/// Returns `record` unless it was written at or below `initial_sequence`. That outcome belongs to a deleted database:
/// its effects are gone, and its values may be another tenant's.
pub(crate) fn discard_deleted_record(
    record: Option<RequestRecord>,
    initial_sequence: u64,
) -> Result<Option<RequestRecord>, StorageError> {
    let Some(record) = record.filter(|record| !record.reply.is_empty()) else { return Ok(None) };
    let is_current = initial_sequence == 0 || decode_record_sequence(&record.reply)? > initial_sequence;
    Ok(is_current.then_some(record))
}

/// Like [`discard_deleted_record`], for clients: a permanent id of a deleted database is new, and a UUIDv7 is refused.
pub(crate) fn hide_deleted_record(
    request_id: &RequestId,
    record: Option<RequestRecord>,
    initial_sequence: u64,
) -> Result<Option<RequestRecord>, StorageError> {
    if record.is_none() {
        return Ok(None);
    }
    // A restored database, which never starts at 0, inherits such UUIDv7s from its source as unknown outcomes.
    if let Some(record) = discard_deleted_record(record, initial_sequence)?
        && (initial_sequence == 0
            || request_id.get_time_ms().is_none()
            || record.reply.len() > MAX_UNKNOWN_RECORD_BYTES
            || export_record(None, &record.reply, &ErasureFilter::default())?
                != ExportedOutcome::Status(RequestStatus::Unknown))
    {
        return Ok(Some(record));
    }
    Ok(request_id.get_time_ms().map(|_| RequestRecord {
        bundle_hash: None,
        reply: encode_lost_outcome(request_id, RequestStatus::Unknown),
    }))
}

fn hash_id(hasher: &RandomState, request_id: &RequestId) -> u64 {
    let hash = hasher.hash_one(request_id);
    request_id.get_time_ms().map_or(hash, |time_ms| localize_hash(time_ms, 1, hash))
}

#[derive(Default)]
pub(crate) struct RequestTable {
    /// The keys of `requests`, by the hash of their id. Without the ids it is small enough for the CPU cache.
    indexes: HashTable<u32>,
    hasher: RandomState,
    requests: OrderedSlab<Request>,
}

impl RequestTable {
    pub fn find_request(&mut self, request_id: &RequestId) -> Option<&mut Request> {
        let has_id = |index: &u32| self.requests[*index as usize].id == *request_id;
        let index = *self.indexes.find(hash_id(&self.hasher, request_id), has_id)?;
        Some(&mut self.requests[index as usize])
    }

    /// Adds a request whose id is not in the table.
    pub fn insert_request(&mut self, request: Request) -> RequestIndex {
        assert!(self.find_request(&request.id).is_none(), "request_id {} is already in flight", request.id);
        let index = self.requests.insert(request);
        let hash_request = |index: &u32| hash_id(&self.hasher, &self.requests[*index as usize].id);
        let short_index = u32::try_from(index).expect("admission bounds the number of requests");
        self.indexes.insert_unique(hash_request(&short_index), short_index, hash_request);
        RequestIndex(index)
    }

    /// Loads what the removal of `indexes` reads into the CPU cache. Short loops overlap their cache misses.
    pub fn prefetch_requests(&self, indexes: &[RequestIndex]) {
        if indexes.len() < MIN_PREFETCHED_COUNT {
            return;
        }
        let hashes: Vec<u64> = indexes.iter().map(|&index| hash_id(&self.hasher, &self[index].id)).collect();
        let candidates = hashes.into_iter().filter_map(|hash| self.indexes.iter_hash(hash).next());
        black_box(candidates.fold(0, |sum, index| sum ^ index));
    }

    pub fn remove_request(&mut self, index: RequestIndex) -> Request {
        let request = self.requests.remove(index.0);
        let entry =
            self.indexes.find_entry(hash_id(&self.hasher, &request.id), |other| *other as usize == index.0);
        entry.expect("every request is indexed").remove();
        if self.requests.is_empty() && self.requests.capacity() > MAX_IDLE_CAPACITY {
            *self = Self::default();
        }
        request
    }
}

impl Index<RequestIndex> for RequestTable {
    type Output = Request;

    fn index(&self, index: RequestIndex) -> &Request {
        &self.requests[index.0]
    }
}

impl IndexMut<RequestIndex> for RequestTable {
    fn index_mut(&mut self, index: RequestIndex) -> &mut Request {
        &mut self.requests[index.0]
    }
}
