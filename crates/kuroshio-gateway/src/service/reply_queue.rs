//! The requests in flight on one batching stream, and the results that wait to be sent.
//!
//! The router delivers results from its own thread, so this does no more than move bytes under a lock. One
//! reservation covers the requests and the results. The part for a result passes to the message that carries it.
//!
//! The outcome of a write that does not fit is deferred: it is dropped, and the write is repeated once its size is reserved.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::LazyLock;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use kuroshio_budget::PartitionCharge;
use kuroshio_feed::{EventPage, SharedEvent};
use kuroshio_proto::limits::SMALL_RESULT_BYTES;
use kuroshio_proto::{ChangesResponse, NodeId, OperationResult, Response, ShardRequest, Unknown, codec};
use kuroshio_routing::{Delivery, ResultSink, Submission};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::exchange::{MIN_REPLY_BYTES, describe_discarded_result};
use super::query::decode_shared_result;
use super::tag_table::{TagTable, is_sparse};
use super::{FeedPage, Reservation};

/// The stream is not read while its unsent results have this size. Requests in flight do not count, because those of an
/// unreachable shard would delay all others. The node's budget and the router refuse their excess.
const MAX_UNSENT_RESULT_BYTES: usize = 64 << 20;
/// A larger result is copied if it can hold a reservation of a local replica, which must not wait for the client.
const MAX_SHARED_RESULT_BYTES: usize = 1024;
/// The memory of a queued result besides its encoding.
const RESULT_OVERHEAD_BYTES: usize = size_of::<(PendingRequest, QueuedResult)>();
/// A batch holds one result of any size, or several within this size.
const MAX_BATCH_BYTES: usize = 128 << 10;

/// A request that has no result yet.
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
    /// The credits that its result returns.
    pub credit_count: Option<u8>,
    /// A read with `max_result_bytes`, which is repeated if its result is too large.
    pub limited_read: Option<Box<ShardRequest>>,
    /// A routed write, which is repeated if its outcome does not fit.
    pub write: Option<Box<RoutedWrite>>,
    /// Whether it was repeated for a deferred outcome, which `size_bytes` then covers.
    pub is_repeated: bool,
}

pub struct RoutedWrite {
    /// Shares its operation with the router's copy.
    request: ShardRequest,
    deadline: Instant,
}

/// A pending write whose outcome waits for memory.
struct DeferredOutcome {
    write: Box<RoutedWrite>,
    /// The answer at the deadline.
    refusal: Bytes,
    _deferral_charge: Reservation,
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
    /// The tag, request and `element_bytes` of the reads that need a reservation for their results. They are still pending.
    pub large_reads: Vec<(u64, Box<ShardRequest>, usize)>,
    pub has_deferred_outcomes: bool,
}

pub struct ReplyQueue(Mutex<QueueState>);

struct QueueState {
    /// Indexed by the tag of the submission. Clients may repeat their own tags.
    pending_requests: TagTable<PendingRequest>,
    /// Holds the `size_bytes` of `pending_requests` and of `results`.
    reservation: Reservation,
    /// Requests with their results. `size_bytes` is now that of the result.
    results: VecDeque<(PendingRequest, QueuedResult)>,
    result_bytes: usize,
    large_reads: Vec<(u64, Box<ShardRequest>, usize)>,
    /// By size and tag, so that no outcome waits behind a larger one.
    deferred_outcomes: BTreeMap<(usize, u64), DeferredOutcome>,
    /// An empty reservation in the limit of the requests of `deferred_outcomes`.
    deferral_share: Reservation,
    /// The `size_bytes` of the repeated writes in flight.
    repeated_bytes: usize,
    waker: Option<Waker>,
}

impl ReplyQueue {
    /// Both reservations must be empty.
    pub fn new(reservation: Reservation, deferral_share: Reservation) -> Self {
        Self(Mutex::new(QueueState {
            pending_requests: TagTable::new(),
            reservation,
            results: VecDeque::new(),
            result_bytes: 0,
            large_reads: Vec::new(),
            deferred_outcomes: BTreeMap::new(),
            deferral_share,
            repeated_bytes: 0,
            waker: None,
        }))
    }

    /// Returns for each of `requests` the tag under which its result must be delivered, or its client's tag and its refusal.
    pub fn admit_requests(&self, requests: Vec<PendingRequest>) -> Vec<Result<u64, (u64, Unknown)>> {
        let size_bytes = requests.iter().map(|request| request.size_bytes).sum();
        let QueueState { pending_requests, reservation, .. } = &mut *self.0.lock();
        let is_reserved =
            !reservation.needs_partition_charge(size_bytes) && reservation.add_bulk_bytes(size_bytes).is_ok();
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

    /// Keeps the writes among `submissions`, so that they can be repeated within `timeout`.
    pub fn retain_writes(&self, submissions: &[Submission], timeout: Duration) {
        let (deadline, mut state) = (Instant::now() + timeout, self.0.lock());
        for Submission { tag, request } in submissions {
            let pending = state.pending_requests.get_value_mut(*tag);
            pending.write =
                pending.is_write.then(|| Box::new(RoutedWrite { request: request.clone(), deadline }));
        }
    }

    /// Reserves the smallest deferred outcome if it fits, and returns its write with the rest of its timeout.
    pub fn reserve_deferred_outcome(&self) -> Option<(Submission, Duration)> {
        let state = &mut *self.0.lock();
        let (&(size_bytes, tag), outcome) = state.deferred_outcomes.first_key_value()?;
        let timeout = outcome.write.deadline.checked_duration_since(Instant::now())?;
        let missing_bytes = size_bytes - state.pending_requests.get_value_mut(tag).size_bytes;
        state.reserve_result(missing_bytes).ok()?;
        state.repeated_bytes += size_bytes;
        let request = state.pending_requests.get_value_mut(tag);
        (request.size_bytes, request.is_repeated) = (size_bytes, true);
        let (_, outcome) = state.deferred_outcomes.pop_first()?;
        Some((Submission { tag, request: outcome.write.request }, timeout))
    }

    /// Refuses the writes of the deferred outcomes whose deadlines have passed.
    pub fn expire_deferred_outcomes(&self) {
        let now = Instant::now();
        self.update_state(|state| {
            let expired: Vec<_> =
                state.deferred_outcomes.extract_if(.., |_, outcome| outcome.write.deadline <= now).collect();
            for ((_, tag), outcome) in expired {
                let request = state.pending_requests.remove_value(tag);
                let size_bytes = request.size_bytes;
                state.push_result(request, QueuedResult::Encoded(outcome.refusal), size_bytes);
            }
        });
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
        let (mut result_count, mut batch_bytes) = (0, 0);
        for (request, _) in &state.results {
            if result_count > 0 && batch_bytes + request.size_bytes > MAX_BATCH_BYTES {
                break;
            }
            result_count += 1;
            batch_bytes += request.size_bytes;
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
            reservation: state.reservation.split_off(batch_bytes),
            large_reads: std::mem::take(&mut state.large_reads),
            has_deferred_outcomes: !state.deferred_outcomes.is_empty(),
        }
    }

    /// Delivers the `result` of a task, whose memory `reservation` covers.
    pub fn deliver_result(
        &self,
        tag: u64,
        result: OperationResult,
        credit_count: Option<u8>,
        mut reservation: Reservation,
    ) {
        if result.is_err() {
            reservation.release_bytes(reservation.get_size_bytes());
        }
        self.queue_result(tag, QueuedResult::Decoded(Box::new(result)), credit_count, reservation);
    }

    pub fn deliver_page(&self, tag: u64, FeedPage { events, position, reservation }: FeedPage) {
        self.queue_result(
            tag,
            QueuedResult::Page(Box::new(EventPage { events, position })),
            None,
            reservation,
        );
    }

    fn queue_result(
        &self,
        tag: u64,
        result: QueuedResult,
        credit_count: Option<u8>,
        mut reservation: Reservation,
    ) {
        reservation.force_bytes(MIN_REPLY_BYTES.max(RESULT_OVERHEAD_BYTES + size_of::<OperationResult>()));
        self.update_state(|state| {
            let (request, size_bytes) =
                (state.pending_requests.remove_value(tag), reservation.get_size_bytes());
            state.reservation.merge_from(reservation);
            state.reservation.release_bytes(request.size_bytes);
            state.push_result(PendingRequest { credit_count, ..request }, result, size_bytes);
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
    fn push_result(&mut self, request: PendingRequest, result: QueuedResult, size_bytes: usize) {
        self.result_bytes += size_bytes;
        self.results
            .push_back((PendingRequest { size_bytes, limited_read: None, write: None, ..request }, result));
    }

    /// Returns whether the request with `tag` is a read that will be repeated with a reservation.
    fn repeat_read(&mut self, tag: u64, element_bytes: usize) -> bool {
        let read = self.pending_requests.get_value_mut(tag).limited_read.take();
        read.map(|read| self.large_reads.push((tag, read, element_bytes))).is_some()
    }

    /// Returns whether the request with `tag` stays pending until its outcome of `size_bytes` fits.
    fn defer_outcome(&mut self, tag: u64, size_bytes: usize, refusal: &Bytes) -> bool {
        let request = self.pending_requests.get_value_mut(tag);
        let mut charge = self.deferral_share.create_sibling();
        let Some(write) = request.write.take_if(|_| charge.add_bytes(request.size_bytes).is_ok()) else {
            return false;
        };
        let outcome = DeferredOutcome { write, refusal: refusal.clone(), _deferral_charge: charge };
        self.deferred_outcomes.insert((size_bytes, tag), outcome);
        true
    }

    /// A stream whose client does not keep up makes bulk reservations, so that it cannot exclude small requests.
    fn reserve_result(&mut self, size_bytes: usize) -> Result<(), Unknown> {
        if self.result_bytes + self.repeated_bytes > SMALL_RESULT_BYTES {
            self.reservation.add_bulk_bytes(size_bytes)
        } else {
            self.reservation.add_bytes(size_bytes)
        }
    }
}

fn reserve_request(
    reservation: &mut Reservation,
    &PendingRequest { size_bytes, partition, .. }: &PendingRequest,
) -> Result<Option<PartitionCharge>, Unknown> {
    let is_bulk = size_bytes > SMALL_RESULT_BYTES;
    if is_bulk { reservation.add_bulk_bytes(size_bytes) } else { reservation.add_bytes(size_bytes) }?;
    reservation
        .charge_partition(partition, size_bytes, is_bulk)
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
            for Delivery { tag, mut result, credit_count } in results {
                if let Some(element_bytes) = parse_result_too_large(&result)
                    && state.repeat_read(tag, element_bytes)
                {
                    continue;
                }
                let PendingRequest { size_bytes: request_bytes, is_write, is_repeated, .. } =
                    *state.pending_requests.get_value_mut(tag);
                if is_repeated {
                    state.repeated_bytes -= request_bytes;
                }
                // Backpressure alone is no bound, because a small request in flight can have a large result.
                let mut size_bytes = MIN_REPLY_BYTES.max(result.len() + RESULT_OVERHEAD_BYTES);
                if size_bytes <= request_bytes {
                    released_bytes += request_bytes - size_bytes;
                } else if let Err(refusal) = state.reserve_result(size_bytes - request_bytes) {
                    if size_bytes > SMALL_RESULT_BYTES && state.repeat_read(tag, 0) {
                        continue;
                    }
                    let refusal = describe_discarded_result(refusal, is_write);
                    result = codec::encode::<OperationResult>(&Err(refusal.into()));
                    if state.defer_outcome(tag, size_bytes, &result) {
                        state.pending_requests.get_value_mut(tag).credit_count = credit_count;
                        continue;
                    }
                    size_bytes = request_bytes;
                }
                let request = state.pending_requests.remove_value(tag);
                if result.len() > MAX_SHARED_RESULT_BYTES && !result.is_unique() {
                    result = Bytes::copy_from_slice(&result);
                }
                state.push_result(
                    PendingRequest { credit_count, ..request },
                    QueuedResult::Encoded(result),
                    size_bytes,
                );
            }
            state.reservation.release_bytes(released_bytes);
        });
    }
}
