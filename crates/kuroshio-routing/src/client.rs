//! The interface through which gateways and controllers reach any shard. It names no async runtime, so the
//! simulator can implement it on a virtual clock.

use std::sync::{Arc, Mutex};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use kuroshio_proto::{
    FencedRoute, NodeId, Now, Operation, OperationResult, ShardRequest, Trace, Unknown, UnknownReason, codec,
};

use crate::GatewayAffinity;

/// A request with the caller's number for it.
#[derive(Debug, Clone)]
pub struct Submission {
    /// Returned with the result.
    pub tag: u64,
    /// The request.
    pub request: ShardRequest,
}

/// The result of a [`Submission`].
#[derive(Debug, Clone)]
pub struct Delivery {
    /// The submission's tag.
    pub tag: u64,
    /// See [`decode_result`].
    pub result: Bytes,
    /// Where the request waited, if it `is_traced`.
    pub trace: Option<Box<Trace>>,
}

impl Delivery {
    /// Takes the `result` of a router, which may include a trace.
    pub fn new(tag: u64, mut result: Bytes) -> Self {
        Self { tag, trace: Trace::detach_from(&mut result), result }
    }
}

/// The memory that requests hold at their caller while they are pending. Those for silent shards get only a share of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CallerMemory {
    /// The bytes of each request besides its operation.
    pub overhead_bytes: usize,
    /// The bytes that are still free for the caller.
    pub free_bytes: usize,
    /// The number of further requests that the caller can keep open, whatever their size.
    pub free_request_count: usize,
}

impl CallerMemory {
    /// The memory of a caller that bounds its requests itself.
    pub const UNLIMITED: Self =
        Self { overhead_bytes: 0, free_bytes: usize::MAX, free_request_count: usize::MAX };
}

/// Receives the results of submissions. The router calls it from its event loop, so it must not block.
pub trait ResultSink: Send + Sync {
    /// Takes the results of some submissions.
    fn deliver_results(&self, results: Vec<Delivery>);

    /// Returns whether nobody awaits the results any more, so that large ones need not be transferred.
    fn is_cancelled(&self) -> bool {
        false
    }

    /// Returns whether results that are delivered together share a write to a client, so that they should wait for each other.
    fn batches_results(&self) -> bool {
        true
    }

    /// Returns the caller's memory at the time of the submission.
    fn get_caller_memory(&self) -> CallerMemory {
        CallerMemory::UNLIMITED
    }
}

/// A node's access to the whole cluster, its clock and its source of randomness.
pub trait ClusterClient: Send + Sync + 'static {
    /// Routes `submissions`, with retransmission and through failovers. `sink` receives exactly one result
    /// for each, at the latest `timeout` (plus the request's `wait_ms`) later. The transfer of a large result, or of a
    /// chunk of a move, does not count toward that time.
    fn submit_requests(&self, submissions: Vec<Submission>, timeout: Duration, sink: Arc<dyn ResultSink>);

    /// Sends `message` to the control plane of `peer`, without retransmission.
    fn send_control_message(&self, peer: NodeId, message: Bytes);

    /// Returns the gateways that clients should prefer, if this node serves clients and knows the topology.
    fn get_gateway_affinity(&self) -> Option<Arc<GatewayAffinity>> {
        None
    }

    /// Returns whether the ingresses of all other regions have failed.
    fn is_region_cut_off(&self) -> bool {
        false
    }

    /// Called before a read of a TCP socket. If this returns `true`, the acknowledgment of the input waits until the
    /// node wakes `waker`, so that a write can carry it.
    fn defer_acknowledgment(&self, _waker: Waker) -> bool {
        false
    }

    /// Reads the node's clocks.
    fn read_clock(&self) -> Now;

    /// Completes after `duration`.
    fn sleep_for(&self, duration: Duration) -> BoxFuture<'static, ()>;

    /// Fills `output` with unpredictable bytes.
    fn fill_random(&self, output: &mut [u8]);
}

impl dyn ClusterClient {
    /// Performs one operation.
    pub async fn call_operation(
        &self,
        route: impl Into<FencedRoute>,
        operation: &Operation,
        timeout: Duration,
    ) -> OperationResult {
        decode_result(
            &self
                .fetch_delivery(ShardRequest::new(route, operation), timeout, CallerMemory::UNLIMITED)
                .await
                .result,
        )
    }

    /// Like [`Self::call_operation`], and leaves the result encoded.
    pub async fn fetch_delivery(
        &self,
        request: ShardRequest,
        timeout: Duration,
        caller_memory: CallerMemory,
    ) -> Delivery {
        let (sink, delivery) = create_oneshot_sink(caller_memory);
        let submission = Submission { tag: 0, request };
        self.submit_requests(vec![submission], timeout, sink);
        delivery.await
    }
}

/// Returns a sink for one submission, and its result.
pub fn create_oneshot_sink(
    caller_memory: CallerMemory,
) -> (Arc<dyn ResultSink>, impl Future<Output = Delivery>) {
    let (sender, receiver) = oneshot::channel();
    let delivery = receiver.unwrap_or_else(|_| {
        let error = Unknown::new(UnknownReason::Unavailable, "the node is shutting down");
        Delivery::new(0, codec::encode::<OperationResult>(&Err(error.into())))
    });
    (Arc::new(OneshotSink(Mutex::new(Some(sender)), caller_memory)), delivery)
}

/// Decodes a result that a [`ResultSink`] received. An undecodable result leaves the outcome unknown.
pub fn decode_result(encoded_result: &[u8]) -> OperationResult {
    codec::decode(encoded_result).unwrap_or_else(|error| {
        Err(Unknown::new(UnknownReason::Unavailable, format!("the shard's reply is invalid: {error}")).into())
    })
}

/// Returns whether an encoded `OperationResult` is `Ok`, without decoding its content.
pub fn is_ok_result(encoded_result: &[u8]) -> bool {
    matches!(codec::decode_prefix::<Result<(), ()>>(encoded_result), Ok((Ok(()), _)))
}

struct OneshotSink(Mutex<Option<oneshot::Sender<Delivery>>>, CallerMemory);

impl ResultSink for OneshotSink {
    fn batches_results(&self) -> bool {
        false
    }

    fn deliver_results(&self, mut results: Vec<Delivery>) {
        let sender = self.0.lock().expect("no panic occurs under this lock").take();
        if let (Some(sender), Some(delivery)) = (sender, results.pop()) {
            // The caller may have been cancelled.
            let _ = sender.send(delivery);
        }
    }

    fn is_cancelled(&self) -> bool {
        self.0
            .lock()
            .expect("no panic occurs under this lock")
            .as_ref()
            .is_none_or(oneshot::Sender::is_canceled)
    }

    fn get_caller_memory(&self) -> CallerMemory {
        self.1
    }
}
