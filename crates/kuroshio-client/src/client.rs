//! The handle to a cluster.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use kuroshio_grpc::MAX_REQUEST_MESSAGE_BYTES;
use kuroshio_grpc::v1::{Consistency, StreamReply, StreamRequest, stream_request};
use kuroshio_proto::{InvalidRequest, OperationResult, RequestClass, RequestError, Unknown};
use parking_lot::Mutex;
use prost::Message;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;

use crate::backlog::FlowKey;
use crate::binding::BindingTable;
use crate::connection::{Connection, GatewayStub, SharedState, run_timers};
use crate::dispatcher::{CallOptions, Deadline};
use crate::feed_groups::FeedGroups;
use crate::pause_detection::detect_pauses;
use crate::ranking::run_comparisons;
use crate::sequence_table::SequenceTable;
use crate::transaction::{TransactionQueues, ValueCache};
use crate::{ClientConfig, ClientMetrics, Database};

/// The field number and length that precede a request in a batch.
const BATCH_FRAMING_BYTES: usize = 5;
/// The size of a request from which its call is a bulk call.
const MIN_BULK_REQUEST_BYTES: usize = 4096;

/// The reason that [`Client::connect`] failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ConnectError {
    /// A URL, the token or the certificate authority is malformed.
    #[error("{0}")]
    InvalidConfig(String),
    /// Each gateway was unreachable or refused the token. The list has one cause per gateway.
    #[error("no gateway accepted a connection: {}", .0.iter().map(Unknown::to_string).collect::<Vec<_>>().join("; "))]
    NoGateway(Vec<Unknown>),
}

/// A connection to a cluster. Clones share it, and it closes when the last clone and [`Database`] is dropped.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<ClientState>);

pub(crate) struct ClientState {
    pub(crate) config: ClientConfig,
    pub(crate) shared: Arc<SharedState>,
    pub(crate) stubs: Vec<watch::Receiver<GatewayStub>>,
    pub(crate) cache: ValueCache,
    pub(crate) transaction_queues: TransactionQueues,
    pub(crate) bindings: Mutex<BindingTable>,
    pub(crate) sequences: Arc<SequenceTable>,
    pub(crate) feed_groups: Mutex<FeedGroups>,
    next_tag: AtomicU64,
    /// Dropping the set aborts the tasks.
    _background_tasks: JoinSet<()>,
}

impl Client {
    /// Connects to all gateways, and returns once one has accepted the token. The others connect in the
    /// background. The client's tasks run on the current Tokio runtime, which must outlive its calls.
    pub async fn connect(config: ClientConfig) -> Result<Self, ConnectError> {
        if config.gateway_urls.is_empty() {
            return Err(ConnectError::InvalidConfig("gateway_urls is empty, expected at least 1 URL".into()));
        }
        let shared = Arc::new(SharedState::new(config.clone()));
        let (stubs, connection_tasks): (Vec<_>, Vec<_>) = (0..config.gateway_urls.len())
            .map(|index| Connection::prepare_task(shared.clone(), &config, index))
            .collect::<Result<_, _>>()?;
        let mut background_tasks = JoinSet::from_iter(connection_tasks);
        background_tasks.spawn(run_timers(shared.clone()));
        let comparisons = shared.dispatcher.lock().subscribe_comparisons();
        background_tasks.spawn(run_comparisons(shared.clone(), comparisons));
        if config.detects_pauses && stubs.len() > 1 {
            for index in 0..stubs.len() {
                background_tasks.spawn(detect_pauses(shared.clone(), index, stubs.len()));
            }
        }
        loop {
            shared.connection_signal.notified().await;
            let dispatcher = shared.dispatcher.lock();
            if let Some(failures) = dispatcher.get_total_failure() {
                return Err(ConnectError::NoGateway(failures));
            }
            if dispatcher.choose_gateway(0).is_some() {
                break;
            }
        }
        let cache = ValueCache::new(config.transaction_cache_bytes);
        let next_tag = AtomicU64::new(0);
        Ok(Self(Arc::new(ClientState {
            config,
            shared,
            stubs,
            cache,
            transaction_queues: TransactionQueues::new(),
            bindings: Mutex::default(),
            sequences: Arc::default(),
            feed_groups: Mutex::default(),
            next_tag,
            _background_tasks: background_tasks,
        })))
    }

    /// Returns a handle to the database `name`. It sends no request.
    pub fn get_database(&self, name: impl AsRef<str>) -> Database {
        Database { client: self.clone(), name: name.as_ref().into(), incarnation: None }
    }

    /// Returns the argument of [`Client::connect`].
    #[doc(hidden)]
    pub fn get_config(&self) -> &ClientConfig {
        &self.0.config
    }

    /// Returns the counters of the data operations.
    pub fn get_metrics(&self) -> ClientMetrics {
        self.0.shared.dispatcher.lock().get_metrics()
    }

    pub(crate) fn read_clock_ms(&self) -> u64 {
        self.0.shared.read_clock_ms()
    }

    /// Like [`Self::send_operation`], and parses the reply. Eventual reads start at the latest sequence number of such a reply.
    pub(crate) fn start_call(
        &self,
        database: &Arc<str>,
        mut operation: stream_request::Operation,
        deadline: Deadline,
    ) -> Result<impl Future<Output = OperationResult> + use<>, RequestError> {
        let (sequences, name) = (self.0.sequences.clone(), database.clone());
        let mut min_sequence = None;
        if let stream_request::Operation::Read(request) = &mut operation
            && request.consistency() == Consistency::Eventual
        {
            min_sequence = request.min_sequence.or_else(|| sequences.get_sequence(database));
            request.min_sequence = min_sequence;
        }
        let handle_server_timing = self.0.config.handle_server_timing;
        Ok(self.send_operation(database, operation, deadline)?.map(move |reply| {
            let reply = reply?;
            if let (Some(handle_timing), Some(timing)) = (handle_server_timing, &reply.server_timing) {
                handle_timing(timing);
            }
            reply.parse_result().inspect(|response| sequences.record_response(&name, response, min_sequence))
        }))
    }

    /// Sends `operation` until it is answered or its deadline passes. The returned future does not hold
    /// `operation`, which keeps the future of a call small.
    pub(crate) fn send_operation(
        &self,
        database: &Arc<str>,
        operation: stream_request::Operation,
        deadline: Deadline,
    ) -> Result<impl Future<Output = Result<StreamReply, RequestError>> + use<>, RequestError> {
        let wait_ms =
            if let stream_request::Operation::Changes(request) = &operation { request.wait_ms } else { 0 };
        let class = match &operation {
            stream_request::Operation::Commit(_) => RequestClass::Commit,
            stream_request::Operation::Cancel(_) => RequestClass::Cancel,
            stream_request::Operation::Read(request) if request.consistency() == Consistency::Eventual => {
                RequestClass::EventualRead
            }
            stream_request::Operation::Read(_) | stream_request::Operation::Lookup(_) => RequestClass::Read,
            stream_request::Operation::Changes(_) => RequestClass::Feed,
            stream_request::Operation::GetIncarnation(_) => RequestClass::Control,
        };
        let can_have_large_reply = match &operation {
            stream_request::Operation::Read(request) => {
                request.keys.len() > 1 || request.ranges.len() + request.ranks.len() > 0
            }
            stream_request::Operation::Commit(request) => request
                .read
                .as_ref()
                .is_some_and(|read| read.keys.len() > 1 || read.ranges.len() + read.ranks.len() > 0),
            _ => class == RequestClass::Feed,
        };
        let tag = self.0.next_tag.fetch_add(1, Ordering::Relaxed);
        let request = StreamRequest { tag, operation: Some(operation), ..Default::default() }.encode_to_vec();
        let max_bytes = MAX_REQUEST_MESSAGE_BYTES - BATCH_FRAMING_BYTES;
        if request.len() > max_bytes {
            let message = format!("the request has {} bytes, expected at most {max_bytes}", request.len());
            // Every valid bundle fits, so the cause is the read of a commit.
            let is_inconclusive = class.can_have_effect();
            return Err(InvalidRequest { is_inconclusive, ..InvalidRequest::new_too_large(message) }.into());
        }
        let is_bulk = can_have_large_reply || request.len() >= MIN_BULK_REQUEST_BYTES;
        let (sender, receiver) = oneshot::channel();
        let shared = &self.0.shared;
        let now_ms = shared.read_clock_ms();
        let start_result = shared.dispatcher.lock().start_call(
            now_ms,
            tag,
            FlowKey { database: database.clone(), class },
            request.into(),
            CallOptions { wait_ms, is_bulk, deadline },
            sender,
        );
        if start_result == Ok(true) {
            shared.timer_signal.notify_one();
        }
        let refusal = start_result.err().map(Box::new);
        Ok(async move {
            if let Some(refusal) = refusal {
                // A caller that retries at once would otherwise keep the pending calls of its thread from completing.
                tokio::task::yield_now().await;
                return Err((*refusal).into());
            }
            Ok(receiver.await.expect("the dispatcher answers each call, and outlives it")?)
        })
    }
}
