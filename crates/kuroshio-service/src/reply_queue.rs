//! The requests in flight on one batching stream, and the results that wait to be sent.
//!
//! The router delivers results from its own thread, so this does no more than move bytes under a lock. One
//! reservation covers the requests and the results. The part for a result passes to the message that carries it.
//!
//! A large read result or the outcome of a write that does not fit is dropped. Its request becomes a [`Repetition`], which a
//! task sends again once it has the memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::LazyLock;
use std::task::Waker;
use std::time::Instant;

use bytes::Bytes;
use kuroshio_admission::{MemoryPriority, PartitionCharge};
use kuroshio_feed::{EventPage, SharedEvent};
use kuroshio_proto::limits::SMALL_RESULT_BYTES;
use kuroshio_proto::{
    ChangesResponse, NodeId, OperationResult, Response, ShardRequest, Trace, Unknown, codec,
};
use kuroshio_routing::{Delivery, ResultSink, is_ok_result};
use parking_lot::Mutex;

use super::query::decode_shared_result;
use super::shortage::describe_discarded_result;
use super::tag_table::{TagTable, is_sparse};
use super::{FeedPage, Reservation, ServiceHost};

/// The size that is reserved for every reply from the admission of its request. A refusal for a lack of memory fits in it.
pub const MIN_REPLY_BYTES: usize = 256;
/// The memory of a request with a task, besides its encoding.
pub const TASK_OVERHEAD_BYTES: usize = 4096;
/// The stream is not read while its unsent results have this size. Requests in flight do not count, because those of an
/// unreachable shard would delay all others. The node's budget and the router refuse their excess.
const MAX_UNSENT_RESULT_BYTES: usize = 64 << 20;
/// A larger result is copied if it can hold a reservation of a local replica, which must not wait for the client.
const MAX_SHARED_RESULT_BYTES: usize = 1024;
/// The memory of a queued result besides its encoding.
const RESULT_OVERHEAD_BYTES: usize = size_of::<(PendingRequest, QueuedResult)>();
/// A batch holds one result of any size, or several within this size.
pub const MAX_BATCH_BYTES: usize = 128 << 10;

/// A request that has no result yet.
#[derive(Default)]
pub struct PendingRequest {
    /// The client's number for it.
    pub client_tag: u64,
    /// Its share of the node's byte budget.
    pub size_bytes: usize,
    /// Identifies its database.
    pub partition: u64,
    pub charge: Option<PartitionCharge>,
    /// Whether it can have an effect.
    pub is_write: bool,
    /// Whether it is a routed read that a follower may answer.
    pub needs_token_lease: bool,
    /// The hint that its reply carries.
    pub preferred_gateway: Option<NodeId>,
    /// A routed write until its reply is encoded, or a read with `max_result_bytes` until its result arrives.
    pub retained: Option<Box<RetainedRequest>>,
    /// Whether it is a write that was repeated. `size_bytes` then covers its reply.
    pub is_repeated: bool,
    /// Set with the result of a traced request.
    pub trace: Option<Box<Trace>>,
}

impl PendingRequest {
    /// Returns the part of `size_bytes` that a result does not take over.
    fn get_retained_bytes(&self) -> usize {
        self.retained.as_ref().filter(|_| self.is_write).map_or(0, |write| write.request.operation.len())
    }
}

pub struct RetainedRequest {
    /// Shares its operation with the router's copy.
    pub request: ShardRequest,
    pub deadline: Instant,
}

/// A pending request whose result was dropped.
pub struct Repetition {
    pub tag: u64,
    pub retained: Box<RetainedRequest>,
    pub kind: RepetitionKind,
}

pub enum RepetitionKind {
    /// See [`Response::ResultTooLarge`].
    Read { element_bytes: usize },
    /// The write needs `missing_bytes`. It waits as an open request with `charge`, so that such writes do not block each other.
    Write { missing_bytes: usize, charge: Reservation },
}

/// A result that waits to be sent.
pub enum QueuedResult {
    /// From the router.
    Encoded(Bytes),
    /// From a task.
    Decoded(Box<OperationResult>),
    /// From a feed request.
    Page(Box<EventPage>),
}

impl QueuedResult {
    /// Removes the events of a feed page, which [`Self::into_result`] omits.
    pub fn take_events(&mut self) -> Vec<Arc<SharedEvent>> {
        if let Self::Page(page) = self { std::mem::take(&mut page.events) } else { Vec::new() }
    }

    pub fn into_result(self) -> OperationResult {
        match self {
            Self::Page(page) => Ok(Response::Changes(ChangesResponse::new(page.position, Vec::new()))),
            Self::Encoded(result) => decode_shared_result(&result),
            Self::Decoded(result) => *result,
        }
    }
}

/// What the stream's task takes from the queue at once.
pub struct Deliveries {
    /// The results of one batch.
    pub results: Vec<(PendingRequest, QueuedResult)>,
    /// Covers `results`.
    pub reservation: Reservation,
    pub repetitions: Vec<Repetition>,
}

/// The unanswered requests and the unsent results of one stream.
pub struct ReplyQueue(Mutex<QueueState>);

struct QueueState {
    host: Arc<dyn ServiceHost>,
    /// Indexed by the tag of the submission. Clients may repeat their own tags.
    pending_requests: TagTable<PendingRequest>,
    /// Holds the `size_bytes` of `pending_requests` and of `results`.
    reservation: Reservation,
    /// Requests with their results. `size_bytes` is now that of the result.
    results: VecDeque<(PendingRequest, QueuedResult)>,
    result_bytes: usize,
    repetitions: Vec<Repetition>,
    /// An empty reservation in the token's share of open requests.
    request_share: Reservation,
    waker: Option<Waker>,
}

impl ReplyQueue {
    /// Both reservations must be empty.
    pub fn new(host: Arc<dyn ServiceHost>, reservation: Reservation, request_share: Reservation) -> Self {
        Self(Mutex::new(QueueState {
            host,
            pending_requests: TagTable::new(),
            reservation,
            results: VecDeque::new(),
            result_bytes: 0,
            repetitions: Vec::new(),
            request_share,
            waker: None,
        }))
    }

    /// Returns for each of `requests` the tag under which its result must be delivered, or its client's tag and its refusal.
    pub fn admit_requests(&self, requests: Vec<PendingRequest>) -> Vec<Result<u64, (u64, Unknown)>> {
        let size_bytes = requests.iter().map(|request| request.size_bytes).sum();
        let QueueState { pending_requests, reservation, .. } = &mut *self.0.lock();
        let is_reserved = !reservation.get_budget().needs_partition_charge(size_bytes)
            && reservation.add_bulk_bytes(size_bytes).is_ok();
        let admit_request = |mut request: PendingRequest| {
            if !is_reserved {
                request.charge = reserve_request(reservation, &request)
                    .map_err(|refusal| (request.client_tag, refusal))?;
            }
            Ok(pending_requests.insert_value(request))
        };
        requests.into_iter().map(admit_request).collect()
    }

    /// Removes the admitted requests with `tags`, which were not started.
    pub fn remove_requests(&self, tags: impl Iterator<Item = u64>) {
        let QueueState { pending_requests, reservation, .. } = &mut *self.0.lock();
        reservation.release_bytes(tags.map(|tag| pending_requests.remove_value(tag).size_bytes).sum());
        pending_requests.release_sparse_slab();
    }

    /// Keeps `request` if it is a write, so that it can be repeated until `deadline`.
    pub fn retain_write(&self, tag: u64, request: &ShardRequest, deadline: Instant) {
        let mut state = self.0.lock();
        let pending = state.pending_requests.get_value_mut(tag);
        pending.retained =
            pending.is_write.then(|| Box::new(RetainedRequest { request: request.clone(), deadline }));
    }

    /// Adds `reservation` to the `write` of a [`Repetition`], before it is sent again.
    pub fn resume_write(&self, tag: u64, write: Box<RetainedRequest>, reservation: Reservation) {
        let mut state = self.0.lock();
        let pending = state.pending_requests.get_value_mut(tag);
        pending.size_bytes += reservation.get_size_bytes();
        pending.retained = Some(write);
        state.reservation.merge_from(reservation);
    }

    /// Returns whether the answered call with `client_tag` is pending again, until its encoded reply of `reply_bytes` fits.
    pub fn defer_reply(
        &self,
        client_tag: u64,
        write: Option<Box<RetainedRequest>>,
        reply_bytes: usize,
    ) -> bool {
        let mut is_deferred = false;
        self.update_state(|state| {
            // This replaces a part of the reservation of the discarded reply.
            state.reservation.force_bytes(MIN_REPLY_BYTES);
            let request = PendingRequest {
                client_tag,
                size_bytes: MIN_REPLY_BYTES,
                is_write: true,
                retained: write,
                ..Default::default()
            };
            let size_bytes = state.measure_result(request.get_retained_bytes(), reply_bytes);
            let tag = state.pending_requests.insert_value(request);
            is_deferred = state.repeat_write(tag, size_bytes);
            if !is_deferred {
                state.reservation.release_bytes(state.pending_requests.remove_value(tag).size_bytes);
            }
        });
        is_deferred
    }

    /// Returns the number of admitted requests whose results have not been taken.
    pub fn count_unanswered(&self) -> usize {
        let state = self.0.lock();
        state.pending_requests.count_values() + state.results.len()
    }

    /// Returns whether the stream may read more requests.
    pub fn has_capacity(&self) -> bool {
        self.0.lock().result_bytes < MAX_UNSENT_RESULT_BYTES
    }

    /// Takes the results for one batch. If there are none, the next delivery wakes `waker`.
    pub fn take_deliveries(&self, waker: &Waker) -> Deliveries {
        let mut state = self.0.lock();
        let (mut result_count, mut batch_bytes, mut reserved_bytes) = (0, 0, 0);
        for (request, _) in &state.results {
            let result_bytes = request.size_bytes - request.get_retained_bytes();
            if result_count > 0 && batch_bytes + result_bytes > MAX_BATCH_BYTES {
                break;
            }
            result_count += 1;
            batch_bytes += result_bytes;
            reserved_bytes += request.size_bytes;
        }
        if result_count == 0 {
            state.waker = Some(waker.clone());
        }
        state.result_bytes -= batch_bytes;
        let results = state.results.drain(..result_count).collect();
        if is_sparse(state.results.len(), state.results.capacity()) {
            state.results.shrink_to_fit();
        }
        Deliveries {
            results,
            reservation: state.reservation.split_off(reserved_bytes),
            repetitions: std::mem::take(&mut state.repetitions),
        }
    }

    /// Delivers the `result` of a task, whose memory `reservation` covers.
    pub fn deliver_result(&self, tag: u64, result: OperationResult, mut reservation: Reservation) {
        if result.is_err() {
            reservation.release_bytes(reservation.get_size_bytes());
        }
        self.queue_result(tag, QueuedResult::Decoded(Box::new(result)), reservation);
    }

    /// Queues a page of the feed as the result of the request `tag`.
    pub fn deliver_page(&self, tag: u64, FeedPage { events, position, reservation }: FeedPage) {
        self.queue_result(tag, QueuedResult::Page(Box::new(EventPage { events, position })), reservation);
    }

    fn queue_result(&self, tag: u64, result: QueuedResult, mut reservation: Reservation) {
        reservation.force_bytes(MIN_REPLY_BYTES.max(RESULT_OVERHEAD_BYTES + size_of::<OperationResult>()));
        self.update_state(|state| {
            let (request, size_bytes) =
                (state.pending_requests.remove_value(tag), reservation.get_size_bytes());
            state.reservation.merge_from(reservation);
            state.reservation.release_bytes(request.size_bytes);
            state.push_result(PendingRequest { size_bytes, retained: None, ..request }, result);
        });
    }

    fn update_state(&self, update: impl FnOnce(&mut QueueState)) {
        let mut state = self.0.lock();
        update(&mut state);
        state.pending_requests.release_sparse_slab();
        let waker = state.waker.take();
        drop(state);
        if let Some(waker) = waker {
            waker.wake();
        }
    }
}

impl QueueState {
    fn measure_result(&self, retained_bytes: usize, result_bytes: usize) -> usize {
        let result_bytes = self.reservation.get_budget().measure_buffer(result_bytes);
        MIN_REPLY_BYTES.max(retained_bytes + RESULT_OVERHEAD_BYTES + result_bytes)
    }

    fn push_result(&mut self, request: PendingRequest, result: QueuedResult) {
        self.result_bytes += request.size_bytes - request.get_retained_bytes();
        self.results.push_back((request, result));
    }

    /// Returns whether the request with `tag` is a read that will be repeated with a reservation.
    fn repeat_read(&mut self, tag: u64, element_bytes: usize) -> bool {
        let request = self.pending_requests.get_value_mut(tag);
        let Some(retained) = request.retained.take_if(|_| !request.is_write) else { return false };
        self.repetitions.push(Repetition { tag, retained, kind: RepetitionKind::Read { element_bytes } });
        true
    }

    /// Returns whether the request with `tag` is a write that will be repeated with a reservation of `size_bytes`.
    fn repeat_write(&mut self, tag: u64, size_bytes: usize) -> bool {
        let (request, mut charge) =
            (self.pending_requests.get_value_mut(tag), self.request_share.create_sibling());
        let task_bytes = TASK_OVERHEAD_BYTES + request.get_retained_bytes();
        let can_wait = |write: &mut Box<RetainedRequest>| {
            request.is_write
                && self.host.read_time() < write.deadline
                && charge.add_bytes_within(task_bytes, MemoryPriority::Medium).is_ok()
        };
        let Some(retained) = request.retained.take_if(can_wait) else { return false };
        self.reservation.release_bytes(request.size_bytes - MIN_REPLY_BYTES);
        (request.size_bytes, request.is_repeated) = (MIN_REPLY_BYTES, true);
        let kind = RepetitionKind::Write { missing_bytes: size_bytes - MIN_REPLY_BYTES, charge };
        self.repetitions.push(Repetition { tag, retained, kind });
        true
    }
}

fn reserve_request(
    reservation: &mut Reservation,
    &PendingRequest { size_bytes, partition, .. }: &PendingRequest,
) -> Result<Option<PartitionCharge>, Unknown> {
    let priority = MemoryPriority::from_size(size_bytes);
    reservation.add_bytes_within(size_bytes, priority)?;
    reservation
        .charge_partition(partition, size_bytes, priority)
        .inspect_err(|_| reservation.release_bytes(size_bytes))
}

/// Returns the `element_bytes` of a `ResultTooLarge`. It decodes no other result.
fn parse_result_too_large(result: &[u8]) -> Option<usize> {
    static ENCODING: LazyLock<Bytes> = LazyLock::new(|| {
        codec::encode::<OperationResult>(&Ok(Response::ResultTooLarge { element_bytes: 0 }))
    });
    codec::decode(result.strip_prefix(&ENCODING[..ENCODING.len() - 1])?).ok()
}

impl ResultSink for ReplyQueue {
    fn deliver_results(&self, results: Vec<Delivery>) {
        self.update_state(|state| {
            // Small results take over the memory of their requests, with one update of the shared budget.
            let mut released_bytes = 0;
            for Delivery { tag, mut result, trace } in results {
                if let Some(element_bytes) = parse_result_too_large(&result)
                    && state.repeat_read(tag, element_bytes)
                {
                    continue;
                }
                let request = state.pending_requests.get_value_mut(tag);
                let PendingRequest { size_bytes: request_bytes, is_write, is_repeated, .. } = *request;
                // Backpressure alone is no bound, because a small request in flight can have a large result.
                let mut can_repeat = is_write && is_ok_result(&result);
                let retained_bytes = if can_repeat { request.get_retained_bytes() } else { 0 };
                let mut size_bytes = state.measure_result(retained_bytes, result.len());
                // A stream whose client does not keep up makes bulk reservations, so that it cannot exclude small requests.
                let priority = MemoryPriority::from_size(state.result_bytes);
                if size_bytes <= request_bytes {
                    size_bytes = if is_repeated { request_bytes } else { size_bytes };
                    released_bytes += request_bytes - size_bytes;
                } else if let Err(refusal) =
                    state.reservation.add_bytes_within(size_bytes - request_bytes, priority)
                {
                    if (size_bytes > SMALL_RESULT_BYTES && state.repeat_read(tag, 0))
                        || state.repeat_write(tag, size_bytes)
                    {
                        continue;
                    }
                    let refusal = describe_discarded_result(refusal, is_write);
                    result = codec::encode::<OperationResult>(&Err(refusal.into()));
                    (size_bytes, can_repeat) = (request_bytes, false);
                }
                let mut request = state.pending_requests.remove_value(tag);
                request.retained.take_if(|_| !can_repeat);
                if result.len() > MAX_SHARED_RESULT_BYTES && !result.is_unique() {
                    result = Bytes::copy_from_slice(&result);
                }
                state.push_result(
                    PendingRequest { size_bytes, trace, ..request },
                    QueuedResult::Encoded(result),
                );
            }
            state.reservation.release_bytes(released_bytes);
        });
    }
}
