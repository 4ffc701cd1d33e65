//! The requests in flight on one batching stream, and the results that wait to be sent.
//!
//! The router delivers results from its own thread, so this does no more than move bytes under a lock. A request
//! leaves the node's byte budget when its result arrives, so a client that stops reading holds none of it.

use std::collections::VecDeque;
use std::task::Waker;

use bytes::Bytes;
use kuroshio_proto::{NodeId, OperationResult, Unknown, UnknownReason, codec};
use kuroshio_routing::ResultSink;
use parking_lot::Mutex;
use slab::Slab;

use crate::service::Reservation;

/// The stream is not read while this many requests are unanswered.
const MAX_UNANSWERED_COUNT: usize = 131_072;
/// The stream is not read while the requests in flight and the unsent results have this size.
const MAX_UNANSWERED_BYTES: usize = 64 << 20;
/// While the unsent results have this size, a further large result is replaced by a refusal. Backpressure alone
/// is no bound, because a small request in flight can have a large result.
const MAX_RESULT_QUEUE_BYTES: usize = 64 << 20;
const LARGE_RESULT_BYTES: usize = 1024;
/// A batch holds one result of any size, or several within this size.
const MAX_BATCH_BYTES: usize = 64 << 10;

/// A request that has no result yet.
#[derive(Clone, Copy)]
pub struct PendingRequest {
    /// The client's number for it.
    pub client_tag: u64,
    /// Its share of the node's byte budget.
    pub size_bytes: usize,
    /// The hint that its reply carries.
    pub preferred_gateway: Option<NodeId>,
}

pub struct ReplyQueue(Mutex<QueueState>);

struct QueueState {
    /// Indexed by the tag of the submission. Clients may repeat their own tags.
    pending_requests: Slab<PendingRequest>,
    /// Holds `request_bytes`, which is the size of `pending_requests`.
    reservation: Reservation,
    request_bytes: usize,
    /// Requests with their encoded results.
    results: VecDeque<(PendingRequest, Bytes)>,
    result_bytes: usize,
    waker: Option<Waker>,
}

impl ReplyQueue {
    /// `reservation` must be empty.
    pub fn new(reservation: Reservation) -> Self {
        Self(Mutex::new(QueueState {
            pending_requests: Slab::new(),
            reservation,
            request_bytes: 0,
            results: VecDeque::new(),
            result_bytes: 0,
            waker: None,
        }))
    }

    /// Admits all `requests` or none, and returns the tags under which their results must be delivered.
    pub fn admit_requests(&self, requests: &[PendingRequest]) -> Result<Vec<u64>, Unknown> {
        let size_bytes = requests.iter().map(|request| request.size_bytes).sum();
        let mut state = self.0.lock();
        state.reservation.add_bytes(size_bytes)?;
        state.request_bytes += size_bytes;
        Ok(requests.iter().map(|request| state.pending_requests.insert(*request) as u64).collect())
    }

    /// Returns the number of admitted requests whose results have not been taken.
    pub fn count_unanswered(&self) -> usize {
        let state = self.0.lock();
        state.pending_requests.len() + state.results.len()
    }

    /// Returns whether the stream may read more requests.
    pub fn has_capacity(&self) -> bool {
        let state = self.0.lock();
        state.pending_requests.len() + state.results.len() < MAX_UNANSWERED_COUNT
            && state.request_bytes + state.result_bytes < MAX_UNANSWERED_BYTES
    }

    /// Takes the results for one batch. If there are none, the next delivery wakes `waker`.
    pub fn take_results(&self, waker: &Waker) -> Vec<(PendingRequest, Bytes)> {
        let mut state = self.0.lock();
        let (mut result_count, mut batch_bytes) = (0, 0);
        for (_, result) in &state.results {
            if result_count > 0 && batch_bytes + result.len() > MAX_BATCH_BYTES {
                break;
            }
            result_count += 1;
            batch_bytes += result.len();
        }
        if result_count == 0 {
            state.waker = Some(waker.clone());
        }
        state.result_bytes -= batch_bytes;
        state.results.drain(..result_count).collect()
    }

    /// Delivers one `result` for each of `tags`, for requests that the router does not answer.
    pub fn deliver_result(&self, tags: impl IntoIterator<Item = u64>, result: &OperationResult) {
        let encoded_result = codec::encode(result);
        self.deliver_results(tags.into_iter().map(|tag| (tag, encoded_result.clone())).collect());
    }
}

impl ResultSink for ReplyQueue {
    fn deliver_results(&self, results: Vec<(u64, Bytes)>) {
        let mut state = self.0.lock();
        let mut released_bytes = 0;
        for (tag, mut result) in results {
            let request = state.pending_requests.remove(tag as usize);
            released_bytes += request.size_bytes;
            if state.result_bytes >= MAX_RESULT_QUEUE_BYTES && result.len() >= LARGE_RESULT_BYTES {
                let message =
                    format!("the stream has at least {MAX_RESULT_QUEUE_BYTES} bytes of unread replies");
                result =
                    codec::encode::<OperationResult>(&Err(
                        Unknown::new(UnknownReason::Overloaded, message).into()
                    ));
            }
            state.result_bytes += result.len();
            state.results.push_back((request, result));
        }
        state.request_bytes -= released_bytes;
        state.reservation.release_bytes(released_bytes);
        let waker = state.waker.take();
        drop(state);
        if let Some(waker) = waker {
            waker.wake();
        }
    }
}
