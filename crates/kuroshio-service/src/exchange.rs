//! The batching stream of gRPC and the batch route of HTTP. It is one state machine that the task of the response
//! polls for reply batches.
//!
//! Each batch of requests is validated, authorized and routed from the node's copy of the catalog, and then
//! submitted in one call. Each poll sends whatever results have arrived. So a request costs no task, future,
//! timer or lock, and batches grow with load without a batching delay. Only a feed request, a large read, a commit
//! in the form of KV Connect and a database name that is not cached get a task, so that they do not delay the stream.
//!
//! Backpressure: requests are read only while replies can be sent and the [`ReplyQueue`] has capacity.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use kuroshio_admission::MemoryPriority;
use kuroshio_catalog::{Access, AuthorizedDatabase, Binding, DatabaseRecord};
use kuroshio_feed::SharedEvent;
use kuroshio_grpc::{DatabaseOperation, HEARTBEAT_INTERVAL};
use kuroshio_proto::limits::MAX_BUNDLE_BYTES;
use kuroshio_proto::{
    ChangesRequest, FencedRoute, InvalidRequest, NodeId, Operation, OperationResult, ReadRequest,
    ReadResponse, RequestError, Response, ShardRequest, Trace, Unknown, UnknownReason, codec,
};
use kuroshio_routing::{Delivery, ResultSink, Submission};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use super::authorization::deliver_error;
use super::query::{
    QueryAttempts, bind_read, build_read_operation, can_be_large, is_leaderless_read, is_probably_large,
};
use super::reply_queue::{
    Deliveries, MAX_BATCH_BYTES, MIN_REPLY_BYTES, PendingRequest, Repetition, RepetitionKind, ReplyQueue,
    RetainedRequest, TASK_OVERHEAD_BYTES,
};
use super::shortage::{describe_discarded_result, wait_for_memory};
use super::task_set::TaskSet;
use super::{
    MAX_INLINE_RESULT_BYTES, Reservation, Service, Session, get_required_access, measure_commit_excess,
};
use crate::host::Timer;
use crate::retry_hash::has_request_id_check;

/// The memory that a routed request holds, here and in the router, besides its encoding.
const ROUTED_OVERHEAD_BYTES: usize = MIN_REPLY_BYTES;
/// From this number of tasks, the polls of a stream are bulk reservations, which leave memory to the feed requests of others.
const MIN_LIMITED_TASK_COUNT: usize = 1024;
/// The requests and replies after which the task lets others on its thread run.
const YIELD_WORK_COUNT: usize = 512;
/// The size of a request that counts as one more.
const WORK_UNIT_BYTES: usize = MAX_INLINE_RESULT_BYTES / YIELD_WORK_COUNT;
/// The interval at which an idle stream authenticates its token again.
const IDLE_AUTHENTICATION_INTERVAL: Duration = Duration::from_secs(5);

/// One request of a batch.
pub struct Call {
    /// The client's number for it.
    pub client_tag: u64,
    /// The size that the budget counts for it while it is in flight.
    pub encoded_bytes: usize,
    /// An invalid request fails alone.
    pub request: Result<DatabaseOperation, InvalidRequest>,
}

/// A request in the form of one protocol. Decoding one at a time bounds the memory of a batch.
pub trait EncodedCall {
    /// Ends the stream.
    type Error;

    /// Decodes and validates the request.
    fn decode_call(self) -> Result<Call, Self::Error>;

    /// Converts the refusal of the stream's token.
    fn convert_refusal(refusal: Unknown) -> Self::Error;
}

/// The answer to the [`Call`] with `client_tag`.
pub struct Reply {
    /// The client's number for the call.
    pub client_tag: u64,
    /// The result, without the events of a feed page.
    pub result: OperationResult,
    /// The events of a feed page, which `result` lacks.
    pub events: Vec<Arc<SharedEvent>>,
    /// The gateway with the shortest path to the database.
    pub preferred_gateway: Option<NodeId>,
    /// For [`ReplyQueue::defer_reply`].
    pub write: Option<Box<RetainedRequest>>,
    /// Where the request waited, if the stream is traced.
    pub trace: Option<Box<Trace>>,
}

impl Reply {
    /// Returns the reply to a call that was not admitted.
    pub fn new_refusal(client_tag: u64, error: impl Into<RequestError>) -> Self {
        Self {
            client_tag,
            result: Err(error.into()),
            events: Vec::new(),
            preferred_gateway: None,
            write: None,
            trace: None,
        }
    }

    /// Returns `false` if the result shows that its request wrote nothing.
    pub fn can_have_effect(&self) -> bool {
        !matches!(self.result, Ok(Response::Read(_) | Response::Changes(_)))
    }
}

/// The replies that were ready together. A heartbeat has none.
pub struct ReplyBatch {
    /// In the order of their arrival.
    pub replies: Vec<Reply>,
    /// This node, while its replies name preferred gateways.
    pub local_gateway: Option<NodeId>,
    /// Covers `replies`.
    pub reservation: Reservation,
    /// The queue of the stream, for [`ReplyQueue::defer_reply`].
    pub queue: Arc<ReplyQueue>,
}

impl ReplyBatch {
    /// Returns the `size_bytes` for [`convert_result`](super::convert_result). It is 0 unless one reply has many
    /// entries, because a change of threads delays all later replies of the stream.
    pub fn get_conversion_bytes(&self) -> usize {
        const MIN_ENTRY_COUNT: usize = 1000;
        let count_entries = |reply: &Reply| match &reply.result {
            Ok(Response::Changes(_)) => {
                reply.events.iter().map(|shared| shared.event.changes.len().max(1)).sum()
            }
            Ok(response) => response.get_read().map_or(0, ReadResponse::count_entries),
            Err(_) => 0,
        };
        let has_large_reply = self.replies.iter().any(|reply| count_entries(reply) >= MIN_ENTRY_COUNT);
        if has_large_reply { self.reservation.get_size_bytes() } else { 0 }
    }
}

/// The way in which an authorized request gets its result.
enum Dispatch {
    Routed(ShardRequest),
    /// Routed with `max_result_bytes`.
    LimitedRead(ShardRequest),
    /// With the reservation of its lists.
    Read(Box<(String, Binding, ReadRequest, Reservation)>),
    /// A commit that may retry a write of KV Connect, and then needs a second submission.
    KvCommit(Box<(FencedRoute, Operation)>),
    Unresolved(Box<DatabaseOperation>),
    /// A request for the current incarnation of this name.
    Incarnation(String),
    Feed(Box<(String, ChangesRequest)>),
}

impl Dispatch {
    /// Returns the memory beyond `encoded_bytes` of a commit that stays decoded.
    fn measure_excess(&self, encoded_bytes: usize) -> usize {
        match self {
            Self::KvCommit(request) => measure_commit_excess(&request.1, encoded_bytes),
            Self::Unresolved(request) => measure_commit_excess(&request.operation, encoded_bytes),
            _ => 0,
        }
    }

    fn identify_database(&self, hasher: &impl BuildHasher) -> u64 {
        match self {
            Self::Routed(request) | Self::LimitedRead(request) => request.route.database.0,
            Self::Read(request) => hasher.hash_one(&request.0),
            Self::KvCommit(request) => request.0.route.database.0,
            Self::Unresolved(request) => hasher.hash_one(&request.database),
            Self::Incarnation(name) => hasher.hash_one(name),
            Self::Feed(request) => hasher.hash_one(&request.0),
        }
    }
}

/// The calls that a client sent together.
pub struct CallBatch<C> {
    /// In the order of the client's message.
    pub calls: Vec<C>,
    /// The time after which the client waits for none of them.
    pub timeout: Option<Duration>,
}

type CallBatches<C> = BoxStream<'static, Result<CallBatch<C>, <C as EncodedCall>::Error>>;

/// The reply batches to the calls of one stream.
pub struct Exchange<C: EncodedCall> {
    service: Arc<Service>,
    session: Session,
    /// `None` once the client has ended its side.
    request_batches: Option<CallBatches<C>>,
    queue: Arc<ReplyQueue>,
    /// The replies to the requests of the latest batch that were not admitted.
    refusals: Vec<Reply>,
    /// Covers `refusals`, in the budget of open requests, because that of requests in flight may be their cause.
    refusal_reservation: Reservation,
    /// The error that ended `request_batches`. It ends the stream once all admitted requests are answered.
    final_error: Option<Box<C::Error>>,
    /// Aborted when the stream is dropped.
    tasks: TaskSet,
    heartbeat_timer: Timer,
    authentication_timer: Timer,
    /// `None` once the node or the connection is shutting down.
    shutdown_signal: Option<Pin<Box<WaitForCancellationFutureOwned>>>,
    work_count: usize,
    /// This node, while its replies name preferred gateways.
    local_gateway: Option<NodeId>,
}

impl<C: EncodedCall> Exchange<C> {
    /// Once `shutdown` is cancelled, the stream admits no call, and ends after its last reply.
    pub fn new(
        service: Arc<Service>,
        session: Session,
        batches: CallBatches<C>,
        shutdown: CancellationToken,
    ) -> Self {
        let (request_share, now) = (service.create_request_reservation(&session), service.host.read_time());
        Self {
            queue: Arc::new(ReplyQueue::new(
                service.host.clone(),
                service.create_reservation(&session),
                request_share.create_sibling(),
            )),
            refusal_reservation: request_share,
            final_error: None,
            session,
            request_batches: Some(batches),
            refusals: Vec::new(),
            tasks: TaskSet::new(service.host.clone()),
            heartbeat_timer: Timer::new(now + HEARTBEAT_INTERVAL),
            authentication_timer: Timer::new(now + IDLE_AUTHENTICATION_INTERVAL),
            shutdown_signal: Some(Box::pin(shutdown.cancelled_owned())),
            work_count: 0,
            local_gateway: None,
            service,
        }
    }

    /// Handles at most one batch of requests, and returns whether there was one.
    fn read_batch(&mut self, context: &mut Context<'_>) -> bool {
        let Some(batches) = self.request_batches.as_mut().filter(|_| self.queue.has_capacity()) else {
            return false;
        };
        match batches.poll_next_unpin(context) {
            Poll::Ready(Some(batch)) => {
                if let Err(error) = batch.and_then(|batch| self.handle_batch(batch)) {
                    (self.request_batches, self.final_error) = (None, Some(Box::new(error)));
                }
                return true;
            }
            Poll::Ready(None) => self.request_batches = None,
            Poll::Pending => {}
        }
        false
    }

    /// After an error, no call of the batch has started.
    fn handle_batch(&mut self, CallBatch { calls, timeout }: CallBatch<C>) -> Result<(), C::Error> {
        self.work_count += calls.len() + 1;
        if self.queue.count_unanswered() == 0 {
            self.restart_heartbeat_timer();
        }
        let affinity = self.service.cluster.get_gateway_affinity();
        self.local_gateway = affinity.as_ref().and_then(|affinity| affinity.get_local_gateway());
        let mut pending_requests = Vec::with_capacity(calls.len());
        let mut dispatches = Vec::with_capacity(calls.len());
        let (mut previous_database, mut refusals) = (None, Vec::new());
        let timeout = timeout.unwrap_or(Duration::MAX).min(self.service.request_timeout);
        let deadline = self.service.host.read_time() + timeout;
        for encoded_call in calls {
            let Call { client_tag, encoded_bytes, request } = encoded_call.decode_call()?;
            self.work_count += encoded_bytes / WORK_UNIT_BYTES;
            let is_write =
                request.as_ref().is_ok_and(|request| get_required_access(&request.operation) > Access::Read);
            match request
                .map_err(RequestError::from)
                .and_then(|request| self.plan_dispatch(request, &mut previous_database))
            {
                Ok((dispatch, needs_token_lease)) => {
                    let (overhead_bytes, preferred_gateway) = match &dispatch {
                        Dispatch::Routed(request) | Dispatch::LimitedRead(request) => (
                            ROUTED_OVERHEAD_BYTES,
                            affinity.as_ref().and_then(|affinity| affinity.choose_gateway(request.route)),
                        ),
                        Dispatch::Unresolved(_)
                        | Dispatch::Incarnation(_)
                        | Dispatch::Read(_)
                        | Dispatch::KvCommit(_) => (TASK_OVERHEAD_BYTES, None),
                        // `spawn_feed_request` reserves the rest.
                        Dispatch::Feed(_) => (MIN_REPLY_BYTES, None),
                    };
                    let size_bytes = encoded_bytes + overhead_bytes + dispatch.measure_excess(encoded_bytes);
                    let retained = match &dispatch {
                        Dispatch::Routed(write) if is_write => Some(write),
                        Dispatch::LimitedRead(read) => Some(read),
                        _ => None,
                    };
                    pending_requests.push(PendingRequest {
                        client_tag,
                        size_bytes,
                        partition: dispatch.identify_database(&self.service.token_hasher),
                        charge: None,
                        is_write,
                        needs_token_lease,
                        preferred_gateway,
                        retained: retained
                            .map(|request| Box::new(RetainedRequest { request: request.clone(), deadline })),
                        is_repeated: false,
                        trace: None,
                    });
                    dispatches.push(dispatch);
                }
                Err(error) => refusals.push(Reply::new_refusal(client_tag, error)),
            }
        }
        let mut admitted_requests = Vec::with_capacity(dispatches.len());
        for (admission, dispatch) in self.queue.admit_requests(pending_requests).into_iter().zip(dispatches) {
            match admission {
                Ok(tag) => admitted_requests.push((tag, dispatch)),
                Err((client_tag, refusal)) => refusals.push(Reply::new_refusal(client_tag, refusal)),
            }
        }
        self.reserve_refusals(&refusals)
            .inspect_err(|_| self.queue.remove_requests(admitted_requests.iter().map(|(tag, _)| *tag)))?;
        self.dispatch_requests(admitted_requests, timeout);
        self.refusals = refusals;
        Ok(())
    }

    fn reserve_refusals(&mut self, refusals: &[Reply]) -> Result<(), C::Error> {
        self.refusal_reservation
            .resize_to(refusals.iter().map(measure_refusal).sum())
            .map_err(C::convert_refusal)
    }

    /// Takes the refusals for one batch.
    fn take_refusals(&mut self) -> (Vec<Reply>, Reservation) {
        let mut batch_bytes = 0;
        for (index, size_bytes) in self.refusals.iter().map(measure_refusal).enumerate() {
            if index > 0 && batch_bytes + size_bytes > MAX_BATCH_BYTES {
                return (
                    self.refusals.drain(..index).collect(),
                    self.refusal_reservation.split_off(batch_bytes),
                );
            }
            batch_bytes += size_bytes;
        }
        (std::mem::take(&mut self.refusals), self.refusal_reservation.take_all())
    }

    /// `previous_database` is that of the batch's previous call. Every thread would otherwise contend for a hot database's.
    /// Also returns [`PendingRequest::needs_token_lease`].
    fn plan_dispatch(
        &self,
        request: DatabaseOperation,
        previous_database: &mut Option<(Arc<DatabaseRecord>, AuthorizedDatabase)>,
    ) -> Result<(Dispatch, bool), RequestError> {
        if self.shutdown_signal.is_none() {
            return Err(Unknown::new(
                UnknownReason::Unavailable,
                "the gateway or its connection is shutting down",
            )
            .into());
        }
        let DatabaseOperation { database, incarnation, operation } = request;
        let (catalog, access) = (&self.service.catalog, get_required_access(&operation));
        self.session.authorize_access(&database, access)?;
        catalog.require_cluster_version(operation.get_required_version())?;
        previous_database.take_if(|(record, _)| record.name != database);
        if previous_database.is_none()
            && let Some(record) = catalog.get_cached_database(&database)
        {
            match self.service.authorize_database(&self.session, &record) {
                // The call is dispatched as unresolved, so that `resolve_database` confirms the refusal.
                Err(refusal) if refusal.reason == UnknownReason::PermissionDenied => {}
                result => *previous_database = Some((record, result?)),
            }
        }
        let binding = Binding::for_operation(&operation, incarnation);
        // A call that is bound to another incarnation is unresolved too, because this node's may be the outdated one.
        let record = previous_database.as_ref().map(|(_, authorized)| *authorized).filter(|authorized| {
            catalog.is_binding_satisfied(&self.session.grant, &database, authorized, binding)
        });
        let mut needs_token_lease = false;
        let mut build_read_request = |route: FencedRoute, operation: Operation| {
            needs_token_lease = is_leaderless_read(&operation);
            ShardRequest::new(route, &operation)
        };
        let dispatch = match (operation, record) {
            (Operation::Describe, _) => Dispatch::Incarnation(database),
            (Operation::Changes(changes), _) => Dispatch::Feed(Box::new((database, changes))),
            (Operation::Read(read), Some(record)) if !can_be_large(&read) => Dispatch::Routed(
                build_read_request(record.route, Operation::Read(bind_read(catalog, &record, read)?)),
            ),
            (Operation::Read(read), Some(record)) if !is_probably_large(&read) => {
                let operation = build_read_operation(catalog, &record, read)?;
                Dispatch::LimitedRead(build_read_request(record.route, operation))
            }
            (Operation::Read(read), _) => {
                let reservation = self.service.reserve_unresolved_read(&self.session, &read)?;
                Dispatch::Read(Box::new((database, binding, read, reservation)))
            }
            (operation, Some(record)) if has_request_id_check(&operation) => {
                Dispatch::KvCommit(Box::new((record.route, operation)))
            }
            (operation, Some(record)) => Dispatch::Routed(ShardRequest::new(record.route, &operation)),
            (operation, None) => {
                Dispatch::Unresolved(Box::new(DatabaseOperation { database, incarnation, operation }))
            }
        };
        Ok((dispatch, needs_token_lease))
    }

    fn dispatch_requests(&mut self, requests: Vec<(u64, Dispatch)>, timeout: Duration) {
        let mut submissions = Vec::with_capacity(requests.len());
        let mut unresolved_operations = BTreeMap::<_, Vec<_>>::new();
        for (tag, dispatch) in requests {
            match dispatch {
                Dispatch::Read(request) => self.spawn_read(tag, *request, timeout),
                Dispatch::Incarnation(name) => self.spawn_incarnation_request(tag, name),
                Dispatch::Routed(request) | Dispatch::LimitedRead(request) => {
                    submissions.push(Submission { tag, request })
                }
                Dispatch::KvCommit(request) => {
                    let (service, session, queue) =
                        (self.service.clone(), self.session.clone(), self.queue.clone());
                    self.tasks.spawn_task(async move {
                        run_kv_commit(&service, &session, &queue, request.0, (tag, request.1), timeout).await;
                    });
                }
                Dispatch::Unresolved(request) => {
                    let DatabaseOperation { database, incarnation, operation } = *request;
                    let binding = Binding::for_operation(&operation, incarnation);
                    unresolved_operations.entry((database, binding)).or_default().push((tag, operation));
                }
                Dispatch::Feed(request) => self.spawn_feed_request(tag, request.0, request.1),
            }
        }
        if !submissions.is_empty() {
            self.service.submit_requests(&self.session, submissions, timeout, self.queue.clone());
        }
        for ((name, binding), operations) in unresolved_operations {
            self.spawn_resolution(name, binding, operations, timeout);
        }
    }

    fn spawn_feed_request(&mut self, tag: u64, name: String, request: ChangesRequest) {
        let (service, session, queue) = (self.service.clone(), self.session.clone(), self.queue.clone());
        let reservation = service.create_reservation(&session);
        let mut task_reservation = service.create_feed_reservation(&session);
        let is_limited = self.tasks.count_tasks() >= MIN_LIMITED_TASK_COUNT;
        let priority = if is_limited { MemoryPriority::Bulk } else { MemoryPriority::Medium };
        if let Err(refusal) =
            task_reservation.add_bytes_within(TASK_OVERHEAD_BYTES - MIN_REPLY_BYTES, priority)
        {
            return queue.deliver_result(tag, Err(refusal.into()), reservation);
        }
        self.tasks.spawn_task(async move {
            let result = service.poll_changes(session, &name, request).await;
            drop(task_reservation);
            match result {
                Ok(page) => queue.deliver_page(tag, page),
                Err(error) => queue.deliver_result(tag, Err(error), reservation),
            }
        });
    }

    fn spawn_incarnation_request(&mut self, tag: u64, name: String) {
        let (service, session, queue) = (self.service.clone(), self.session.clone(), self.queue.clone());
        self.tasks.spawn_task(async move {
            let result = service.resolve_current_database(&session, &name).await;
            let result = result.map(|database| Response::Incarnation(database.get_incarnation().0));
            queue.deliver_result(tag, result, service.create_reservation(&session));
        });
    }

    fn spawn_read(
        &mut self,
        tag: u64,
        (name, binding, request, list_reservation): (String, Binding, ReadRequest, Reservation),
        timeout: Duration,
    ) {
        let (service, session, queue) = (self.service.clone(), self.session.clone(), self.queue.clone());
        let mut reservation = service.create_reservation(&self.session);
        self.tasks.spawn_task(async move {
            let admission = service
                .resolve_bound_database(&session, &name, Access::Read, binding)
                .await
                .and_then(|database| {
                    drop(list_reservation);
                    let charge = service.charge_decoded_read(&session, database.route, &request)?;
                    Ok((database, charge, build_read_operation(&service.catalog, &database, request)?))
                });
            let (database, _charge, operation) = match admission {
                Ok(admission) => admission,
                Err(error) => return queue.deliver_result(tag, Err(error), reservation),
            };
            let mut attempts = QueryAttempts::new(database.route, timeout);
            attempts.exceeds_connection_share = session.exceeds_connection_share;
            let result = service.run_query(&mut attempts, operation, &mut reservation).await;
            queue.deliver_result(tag, result, reservation);
        });
    }

    /// Repeats a request once its result has memory. The shard answers a write with its recorded outcome.
    fn spawn_repetition(&mut self, Repetition { tag, retained, kind }: Repetition) {
        let (service, queue) = (self.service.clone(), self.queue.clone());
        let mut reservation = service.create_reservation(&self.session);
        match kind {
            RepetitionKind::Read { element_bytes } => self.tasks.spawn_task(async move {
                let operation =
                    codec::decode(&retained.request.operation).expect("this gateway encoded the operation");
                let mut attempts =
                    QueryAttempts::new(retained.request.get_fenced_route(), service.request_timeout);
                drop(retained);
                let result = service
                    .fetch_large_result(&mut attempts, operation, element_bytes, &mut reservation)
                    .await;
                queue.deliver_result(tag, result, reservation);
            }),
            RepetitionKind::Write { missing_bytes, charge } => {
                let session = self.session.clone();
                let priority = if missing_bytes > MAX_BUNDLE_BYTES {
                    MemoryPriority::Bulk
                } else {
                    MemoryPriority::Medium
                };
                self.tasks.spawn_task(async move {
                    let (request, deadline, _charge) = (retained.request.clone(), retained.deadline, charge);
                    if let Err(refusal) = wait_for_memory(
                        &*service.host,
                        &mut reservation,
                        missing_bytes,
                        priority,
                        0,
                        deadline,
                    )
                    .await
                    {
                        return deliver_error(&*queue, [tag].into_iter(), refusal.into());
                    }
                    queue.resume_write(tag, retained, reservation);
                    let timeout = deadline.saturating_duration_since(service.host.read_time());
                    service.submit_requests(&session, vec![Submission { tag, request }], timeout, queue);
                })
            }
        }
    }

    fn spawn_resolution(
        &mut self,
        name: String,
        binding: Binding,
        operations: Vec<(u64, Operation)>,
        timeout: Duration,
    ) {
        let (service, session, queue) = (self.service.clone(), self.session.clone(), self.queue.clone());
        self.tasks.spawn_task(async move {
            let access = operations
                .iter()
                .map(|(_, operation)| get_required_access(operation))
                .fold(Access::Read, Ord::max);
            match service.resolve_bound_database(&session, &name, access, binding).await {
                Ok(record) => {
                    let build_submission = |(tag, operation)| Submission {
                        tag,
                        request: ShardRequest::new(record.route, &operation),
                    };
                    let (kv_commits, operations): (Vec<_>, Vec<_>) =
                        operations.into_iter().partition(|(_, operation)| has_request_id_check(operation));
                    let submissions: Vec<_> = operations.into_iter().map(build_submission).collect();
                    for Submission { tag, request } in &submissions {
                        queue.retain_write(*tag, request, service.host.read_time() + timeout);
                    }
                    service.submit_requests(&session, submissions, timeout, queue.clone());
                    let run_commit =
                        |commit| run_kv_commit(&service, &session, &queue, record.route, commit, timeout);
                    join_all(kv_commits.into_iter().map(run_commit)).await;
                }
                Err(error) => deliver_error(&*queue, operations.iter().map(|(tag, ..)| *tag), error),
            }
        });
    }

    fn take_replies(&mut self, context: &mut Context<'_>) -> (Vec<Reply>, Reservation) {
        let Deliveries { results, reservation, repetitions } = self.queue.take_deliveries(context.waker());
        repetitions.into_iter().for_each(|repetition| self.spawn_repetition(repetition));
        let has_token_lease = || self.service.catalog.has_token_lease(Some(self.session.authentication));
        let replies = results.into_iter().map(|(request, mut result)| Reply {
            client_tag: request.client_tag,
            events: result.take_events(),
            result: match self.service.catalog.resolve_fenced_result(result.into_result()) {
                Err(RequestError::Unknown(refusal)) => {
                    Err(describe_discarded_result(refusal, request.is_repeated).into())
                }
                Ok(_) if request.needs_token_lease && !has_token_lease() => {
                    Err(build_expired_lease_error().into())
                }
                result => result,
            },
            preferred_gateway: request.preferred_gateway,
            write: request.retained,
            trace: request.trace,
        });
        (replies.collect(), reservation)
    }

    fn restart_heartbeat_timer(&mut self) {
        self.heartbeat_timer.deadline = self.service.host.read_time() + HEARTBEAT_INTERVAL;
    }
}

fn measure_refusal(refusal: &Reply) -> usize {
    MIN_REPLY_BYTES + codec::measure_encoding(&refusal.result)
}

/// Waiting for a renewal would delay the stream's other replies. [`bind_read`] sends the client's retry to the leader.
fn build_expired_lease_error() -> Unknown {
    let message = "this node cannot rule out that the token was revoked during the read";
    Unknown::new(UnknownReason::Unavailable, message)
}

async fn run_kv_commit(
    service: &Service,
    session: &Session,
    queue: &ReplyQueue,
    route: FencedRoute,
    (tag, operation): (u64, Operation),
    timeout: Duration,
) {
    let retain_write = |request: &_| queue.retain_write(tag, request, service.host.read_time() + timeout);
    let delivery = service.fetch_delivery(session, route, &operation, timeout, retain_write).await;
    queue.deliver_results(vec![Delivery { tag, ..delivery }]);
}

impl<C: EncodedCall> Stream for Exchange<C> {
    type Item = Result<ReplyBatch, C::Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let this = &mut *self;
        this.shutdown_signal.take_if(|signal| signal.as_mut().poll(context).is_ready());
        let (replies, reservation) = loop {
            if this.work_count >= YIELD_WORK_COUNT {
                this.work_count = 0;
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            this.service.refresh_session(&mut this.session).map_err(C::convert_refusal)?;
            if !this.refusals.is_empty() {
                break this.take_refusals();
            }
            let has_read_batch = this.read_batch(context);
            let (replies, reservation) = this.take_replies(context);
            if !replies.is_empty() {
                break (replies, reservation);
            }
            if !this.refusals.is_empty() {
                continue;
            }
            if this.queue.count_unanswered() == 0 {
                if this.request_batches.is_none() || this.shutdown_signal.is_none() {
                    return Poll::Ready(this.final_error.take().map(|error| Err(*error)));
                }
            } else if this.heartbeat_timer.poll_deadline(&*this.service.host, context).is_ready() {
                break (replies, reservation);
            }
            if !has_read_batch {
                if this.authentication_timer.poll_deadline(&*this.service.host, context).is_pending() {
                    this.work_count = 0;
                    return Poll::Pending;
                }
                this.authentication_timer.deadline =
                    this.service.host.read_time() + IDLE_AUTHENTICATION_INTERVAL;
            }
        };
        this.work_count += replies.len();
        this.restart_heartbeat_timer();
        Poll::Ready(Some(Ok(ReplyBatch {
            replies,
            local_gateway: this.local_gateway,
            reservation,
            queue: this.queue.clone(),
        })))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::hash::RandomState;

    use kuroshio_proto::{DatabaseId, Route, ShardId};

    use super::*;

    #[test]
    fn databases_with_different_creation_times_share_no_partition() {
        let indexes = (0..1000).map(|number| {
            let time_bits = (number * number) << DatabaseId::COUNTER_BIT_COUNT;
            let database = DatabaseId(time_bits + DatabaseId::FIRST_TENANT.0 + number);
            let request =
                ShardRequest::new(Route { shard: ShardId::CATALOG, database }, &Operation::Describe);
            Dispatch::Routed(request).identify_database(&RandomState::new())
        });
        assert_eq!(indexes.collect::<HashSet<_>>().len(), 1000);
    }
}
