//! Atomic writes that take effect at most once, although stock clients re-send them without a request id.
//!
//! A write is submitted only when its client can no longer re-send it:
//!
//! - Deno (HTTP/2) re-sends after any failure that precedes the response headers, and never after them. The
//!   gateway sends the 200 headers first, submits once a PING acknowledgment proves that they arrived, and sends
//!   the outcome as the body. Without the acknowledgment it never submits.
//! - npm's client (HTTP/1.1) re-sends only after certain statuses, so a submitted write fails with 400 or 409.
//! - A write that carries a request id is idempotent. It is submitted at once, and may be answered with 503.
//! - [`super::resend_guard`] refuses every other write.
//!
//! The gateway retries under one request id until `WRITE_TIMEOUT`. It uses another id for the same write only
//! after a recorded rejection. See `journal/decisions/kv-connect.md` for the alternatives.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::StatusCode;
use axum::response::Response;
use bytes::Bytes;
use denokv_proto::datapath::{AtomicWriteOutput, AtomicWriteStatus};
use futures::future::BoxFuture;
use http_body::Frame;
use kuroshio_catalog::{Access, AuthorizedDatabase, Binding};
use kuroshio_proto::{
    Bundle, InvalidRequest, Operation, Outcome, ReadRequest, RejectionReason, RequestError, RequestId,
    Shortage, Unknown,
};
use kuroshio_service::retry_hash::compute_retry_hash;
use kuroshio_service::{Service, Session, measure_bundle_excess};
use prost::Message;
use tokio::time::{Instant, sleep, timeout};

use super::bundle::{AtomicWrite, KvWrite};
use super::type_check::find_type_error;
use super::{AdmittedRequest, EndpointPath, KvError, KvWritePolicy, admit_request, reply_with_protobuf};
use crate::connection::HeaderReceipt;

/// The time after which a write starts no further attempt.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The reason that a write neither committed nor failed a check.
enum WriteError {
    /// The write certainly had no effect.
    Rejected(String),
    /// The write may have committed.
    Unknown(RequestError),
}

/// A body of one chunk, which is sent with END_STREAM. Deno closes its connection after a burst of small frames without it.
struct DeferredBody(Option<BoxFuture<'static, Vec<u8>>>);

impl http_body::Body for DeferredBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let Some(future) = &mut self.0 else { return Poll::Ready(None) };
        let content = ready!(future.as_mut().poll(context));
        self.0 = None;
        Poll::Ready(Some(Ok(Frame::data(content.into()))))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_none()
    }
}

pub(super) async fn write_atomically(
    State(service): State<Arc<Service>>,
    Path(EndpointPath { name, incarnation }): Path<EndpointPath>,
    policy: KvWritePolicy,
    mut request: Request,
) -> Result<Response, KvError> {
    let resend_check = policy.check_write_without_id(&request);
    let receipt = request.extensions_mut().remove::<HeaderReceipt>();
    let AdmittedRequest { session, database, message, reservation, charge } =
        admit_request::<AtomicWrite>(&service, &name, Access::Write, request).await?;
    let write = KvWrite::try_from(message)?;
    let is_idempotent = write.request_id.is_some();
    if !is_idempotent {
        resend_check.map_err(InvalidRequest::from)?;
    }
    if let Some(request_id) = &write.request_id {
        let result = service
            .require_binding(&session, &name, &database, Binding::for_commit(request_id, incarnation))
            .await;
        result.map_err(|error| describe_binding_error(&name, error))?;
    }
    // Each attempt has a copy of the bundle. V8 sums add their operands and the evaluated bundle.
    let copy_count = if write.v8_sums.keys.is_empty() { 2 } else { 5 };
    let excess_bytes = copy_count * measure_bundle_excess(&write.bundle, reservation.get_size_bytes());
    let charge = (charge, service.charge_decoded_commit(&session, database.route, excess_bytes)?);

    if let Some(receipt) = receipt.filter(|_| !is_idempotent) {
        // Boxed, so that the future of every other write stays small.
        if let Some(error) = Box::pin(find_type_error(&service, &session, &name, &database, &write)).await {
            return Err(describe_rejection(&error.message));
        }
        let confirmation = receipt.request_confirmation();
        return Ok(reply_with_protobuf(Body::new(DeferredBody(Some(Box::pin(async move {
            let result = match timeout(WRITE_TIMEOUT, confirmation).await {
                Ok(()) => perform_write(&service, &session, &database, write).await,
                Err(_) => Err(WriteError::Rejected(format!("no PING was acknowledged in {WRITE_TIMEOUT:?}"))),
            };
            let output = result.unwrap_or_else(describe_error_in_body);
            drop((reservation, charge));
            output.encode_to_vec()
        }))))));
    }
    match perform_write(&service, &session, &database, write).await {
        Ok(output) => Ok(reply_with_protobuf(output.encode_to_vec())),
        Err(WriteError::Rejected(cause)) => Err(describe_rejection(&cause)),
        Err(WriteError::Unknown(error)) if is_idempotent => Err(error.into()),
        Err(WriteError::Unknown(error)) => Err(KvError {
            status: StatusCode::CONFLICT,
            message: format!("the outcome of the write is unknown: {error}"),
        }),
    }
}

/// A stock client has no parameter `incarnation`, so it names one in its URL.
fn describe_binding_error(name: &str, error: RequestError) -> KvError {
    let RequestError::Unknown(Unknown { incarnation: Some(incarnation), .. }) = error else {
        return error.into();
    };
    let message = format!(
        "database {name:?} was deleted and created again, so the outcome of the write is unknown; open \
         /kv/{name}/incarnations/{incarnation} for new writes under a request id"
    );
    KvError { status: StatusCode::CONFLICT, message }
}

fn describe_rejection(cause: &str) -> KvError {
    KvError { status: StatusCode::BAD_REQUEST, message: format!("the write had no effect: {cause}") }
}

/// After the headers, only a status remains to report an error. The only other one says that writes are disabled.
fn describe_error_in_body(error: WriteError) -> AtomicWriteOutput {
    match error {
        WriteError::Rejected(cause) => tracing::debug!(cause, "a KV Connect write was rejected"),
        WriteError::Unknown(error) => tracing::debug!(%error, "the outcome of a KV Connect write is unknown"),
    }
    AtomicWriteOutput { status: AtomicWriteStatus::AwUnspecified.into(), ..Default::default() }
}

async fn perform_write(
    service: &Service,
    session: &Session,
    database: &AuthorizedDatabase,
    write: KvWrite,
) -> Result<AtomicWriteOutput, WriteError> {
    let writer = Writer { service, session, database, deadline: Instant::now() + WRITE_TIMEOUT };
    if write.v8_sums.keys.is_empty() {
        describe_outcome(writer.commit_bundle(write.request_id, write.bundle).await?)
    } else {
        // Boxed, so that the future of every other write stays small.
        Box::pin(writer.commit_with_v8_sums(write)).await
    }
}

fn describe_outcome(outcome: Outcome) -> Result<AtomicWriteOutput, WriteError> {
    match outcome {
        Outcome::Committed(commit) => Ok(AtomicWriteOutput {
            status: AtomicWriteStatus::AwSuccess.into(),
            versionstamp: commit.versionstamp.to_bytes().into(),
            failed_checks: Vec::new(),
        }),
        Outcome::NotCommitted(rejection) if rejection.reason == RejectionReason::CheckFailed => {
            Ok(AtomicWriteOutput {
                status: AtomicWriteStatus::AwCheckFailure.into(),
                versionstamp: Vec::new(),
                failed_checks: rejection.failed_checks.iter().map(|check| check.index).collect(),
            })
        }
        Outcome::NotCommitted(rejection) => {
            let reason = serde_json::to_string(&rejection.reason).expect("a reason is a string");
            let location = rejection.mutation_index.map(|index| format!(" at mutations[{index}]"));
            Err(WriteError::Rejected(format!("the reason is {reason}{}", location.unwrap_or_default())))
        }
    }
}

struct Writer<'a> {
    service: &'a Service,
    session: &'a Session,
    database: &'a AuthorizedDatabase,
    deadline: Instant,
}

impl Writer<'_> {
    /// Repeats the idempotent `send_request` until its result is final, the deadline has passed or the database is deleted.
    /// A write that the router has never admitted also ends at `Shortage::Caller`, because it would wait in the missing memory.
    async fn retry_request<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        send_request: impl Fn() -> F,
    ) -> Result<T, RequestError> {
        let (mut delay, mut was_admitted) = (FIRST_RETRY_DELAY, false);
        loop {
            match send_request().await {
                Err(RequestError::Unknown(unknown))
                    if unknown.reason.is_retryable()
                        && (was_admitted || unknown.shortage != Some(Shortage::Caller))
                        && Instant::now() + delay < self.deadline
                        && !self.service.catalog.is_database_deleted(self.database) =>
                {
                    was_admitted |= unknown.shortage.is_none();
                }
                result => return result,
            }
            sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }

    /// Commits a valid `bundle` under `request_id`, or under a new id.
    async fn commit_bundle(
        &self,
        request_id: Option<RequestId>,
        bundle: Bundle,
    ) -> Result<Outcome, WriteError> {
        match request_id {
            Some(request_id) => self.commit_under_client_id(request_id, bundle).await,
            None => self.commit_under_new_id(bundle).await,
        }
        .map_err(WriteError::Unknown)
    }

    async fn fetch_outcome(&self, operation: Operation) -> Result<Outcome, RequestError> {
        self.retry_request(|| self.service.fetch_outcome(self.session, self.database.route, &operation)).await
    }

    async fn commit_under_client_id(
        &self,
        request_id: RequestId,
        bundle: Bundle,
    ) -> Result<Outcome, RequestError> {
        let bundle_hash = Some(compute_retry_hash(bundle.clone()));
        self.fetch_outcome(Operation::Commit { request_id, bundle_hash, bundle, read: None }).await
    }

    async fn commit_under_new_id(&self, bundle: Bundle) -> Result<Outcome, RequestError> {
        loop {
            let mut random_bytes = [0; 10];
            self.service.cluster.fill_random(&mut random_bytes);
            let request_id = RequestId::from_time(self.service.catalog.estimate_time_ms(), &random_bytes);
            match self.fetch_outcome(Operation::new_commit(request_id, bundle.clone())).await? {
                // A versionstamped key exists. The next attempt has another versionstamp.
                Outcome::NotCommitted(rejection)
                    if rejection.reason == RejectionReason::KeyExists && Instant::now() < self.deadline => {}
                outcome => return Ok(outcome),
            }
        }
    }

    /// Commits `write` with guards (see [`super::v8_sum`]), again after each attempt in which only guards fail.
    async fn commit_with_v8_sums(&self, write: KvWrite) -> Result<AtomicWriteOutput, WriteError> {
        let KvWrite { bundle, v8_sums, .. } = write;
        let read = ReadRequest { keys: v8_sums.keys.clone(), ..ReadRequest::default() };
        let snapshot = self
            .retry_request(async || {
                self.service
                    .read_entries(
                        self.session,
                        self.database,
                        read.clone(),
                        &mut self.service.create_reservation(self.session),
                    )
                    .await
            })
            .await;
        let mut entries = snapshot.map_err(|error| WriteError::Rejected(error.to_string()))?.entries;
        while Instant::now() < self.deadline {
            let checks = v8_sums.build_checks(&bundle, &entries);
            let attempt = v8_sums.build_mutations(&bundle, &entries).and_then(|mutations| {
                let attempt = Bundle { checks: checks.clone(), mutations };
                attempt.validate_limits().map(|()| attempt)
            });
            // An evaluation error counts only if the checks pass, so they are then committed alone.
            let (attempt, error): (_, Option<InvalidRequest>) = match attempt {
                Ok(attempt) => (attempt, None),
                Err(error) => (Bundle { checks, mutations: Vec::new() }, Some(error)),
            };
            match (self.commit_bundle(None, attempt).await?, error) {
                (Outcome::NotCommitted(mut rejection), _)
                    if rejection.reason == RejectionReason::CheckFailed =>
                {
                    let is_guard = |index: u32| index as usize >= bundle.checks.len();
                    for guard in rejection.failed_checks.extract_if(.., |check| is_guard(check.index)) {
                        entries[guard.index as usize - bundle.checks.len()] = guard.entry;
                    }
                    if !rejection.failed_checks.is_empty() {
                        return describe_outcome(Outcome::NotCommitted(rejection));
                    }
                }
                (_, Some(error)) => return Err(WriteError::Rejected(error.message)),
                (outcome, None) => return describe_outcome(outcome),
            }
        }
        Err(WriteError::Rejected(format!("other writes kept changing the summed keys for {WRITE_TIMEOUT:?}")))
    }
}
