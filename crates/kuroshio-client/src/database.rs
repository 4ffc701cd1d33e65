//! The operations on one database.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::SystemTime;

use futures::future::Either;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use kuroshio_grpc::v1::{self, stream_request::Operation};
use kuroshio_proto::{
    Bundle, ChangesRequest, ChangesResponse, Check, Entry, FeedEvent, FeedFilter, FeedPosition,
    InvalidRequest, Key, KeyRange, Mutation, OperationResult, Outcome, RangeRead, RangeResult, ReadRequest,
    ReadResponse, RequestError, RequestId, Response, Unknown, UnknownReason, Value,
};

use crate::dispatcher::Deadline;
use crate::transaction::CacheUpdate;
use crate::{Client, CommitOutcome, EncodedChanges};

const LIST_PAGE_ENTRY_COUNT: u32 = 1000;

/// A handle to one database. It is cheap to clone. Dropping the future of a call stops its retries, but a
/// commit that was already sent can still take effect.
#[derive(Clone)]
pub struct Database {
    pub(crate) client: Client,
    pub(crate) name: Arc<str>,
    /// See [`Self::bind_incarnation`].
    pub(crate) incarnation: Option<u64>,
}

/// Returns a new UUIDv7.
pub fn generate_request_id() -> RequestId {
    RequestId::from_time(read_unix_time_ms(), &rand::random())
}

pub(crate) fn read_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

impl Database {
    /// Returns the name of the database.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Commits `bundle` under a new request id.
    pub async fn commit(&self, bundle: impl Into<Bundle>) -> CommitOutcome {
        self.commit_with_id(generate_request_id(), bundle).await
    }

    /// Commits `bundle`, or returns the recorded outcome of `request_id`.
    pub async fn commit_with_id(&self, request_id: RequestId, bundle: impl Into<Bundle>) -> CommitOutcome {
        let bundle = bundle.into();
        let cache_update = CacheUpdate::for_commit(self, &bundle);
        let result = match self.start_commit(&request_id, bundle, None) {
            Ok(call) => call.await.and_then(extract_outcome),
            Err(error) => Err(error),
        };
        if let (Some(update), Ok(outcome)) = (cache_update, &result) {
            update.record_outcome(outcome);
        }
        CommitOutcome::from_result(request_id, result)
    }

    /// Removes the values of `range` from the recorded outcomes, under a new request id. It changes no key.
    pub async fn erase_range(&self, range: KeyRange) -> CommitOutcome {
        self.commit(Bundle::from_erased_range(range)).await
    }

    /// Commits `bundle` under a new request id, and performs the strong `read` after its outcome, in one round trip.
    pub async fn commit_and_read(
        &self,
        bundle: impl Into<Bundle>,
        read: ReadRequest,
    ) -> (CommitOutcome, Result<ReadResponse, RequestError>) {
        self.commit_and_read_with_id(generate_request_id(), bundle, read).await
    }

    /// Like [`Self::commit_and_read`]. The read follows a rejection too. It is no part of the bundle, so a retry reads again.
    /// Without a recorded outcome, its error is that of the commit.
    pub async fn commit_and_read_with_id(
        &self,
        request_id: RequestId,
        bundle: impl Into<Bundle>,
        read: ReadRequest,
    ) -> (CommitOutcome, Result<ReadResponse, RequestError>) {
        let bundle = bundle.into();
        let cache_updates = CacheUpdate::for_commit(self, &bundle).zip(CacheUpdate::for_read(self, &read));
        let call = async {
            read.validate_in_commit()?;
            require_client_fields(&read).map_err(InvalidRequest::mark_inconclusive)?;
            let response = self.start_commit(&request_id, bundle, Some(read.clone().into()))?.await?;
            response.into_outcome_reply().ok_or_else(describe_mismatched_reply)
        };
        let reply = match call.await {
            Ok(reply) => reply,
            Err(error) => return (CommitOutcome::from_result(request_id, Err(error.clone())), Err(error)),
        };
        if let Some((commit_update, read_update)) = cache_updates {
            commit_update.record_outcome(&reply.outcome);
            if let Some(Ok(response)) = &reply.read {
                read_update.record_response(response);
            }
        }
        let result = match reply.read {
            Some(Ok(response)) => Ok(response),
            Some(Err(error)) if !error.reason.is_retryable() => Err(error.into()),
            _ => self.read_after_outcome(&request_id, &reply.outcome, read).await,
        };
        (CommitOutcome::from_result(request_id, Ok(reply.outcome)), result)
    }

    /// Performs `read` in the database that has recorded `outcome`.
    async fn read_after_outcome(
        &self,
        request_id: &RequestId,
        outcome: &Outcome,
        read: ReadRequest,
    ) -> Result<ReadResponse, RequestError> {
        let response = self.read(read).await?;
        // A database that still has the outcome was not deleted before the read.
        if self.incarnation.is_none() {
            let sequence = match self.send_lookup(request_id).await {
                Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::NotSeen => None,
                result => Some(extract_outcome(result?)?.get_sequence()),
            };
            if sequence != Some(outcome.get_sequence()) {
                let message = format!("database {:?} was deleted between the commit and its read", self.name);
                return Err(Unknown::new(UnknownReason::Conflict, message).into());
            }
        }
        Ok(response)
    }

    fn start_commit(
        &self,
        request_id: &RequestId,
        bundle: Bundle,
        read: Option<v1::CommitRead>,
    ) -> Result<impl Future<Output = OperationResult>, RequestError> {
        bundle.validate_limits()?;
        validate_text_values(&bundle)?;
        let request = v1::CommitRequest::new(self.name.to_string(), request_id, bundle);
        self.start_change(request_id, |incarnation| {
            Operation::Commit(v1::CommitRequest { incarnation, read, ..request })
        })
    }

    /// Starts the commit or cancellation that `build_operation` returns for its incarnation.
    fn start_change(
        &self,
        request_id: &RequestId,
        build_operation: impl FnOnce(Option<u64>) -> Operation,
    ) -> Result<impl Future<Output = OperationResult>, RequestError> {
        if self.requires_binding(request_id) {
            // Boxed, so that the future of a commit under a UUIDv7 stays small.
            return Ok(Either::Left(Box::pin(self.send_bound_call(request_id, build_operation))));
        }
        self.client
            .start_call(&self.name, build_operation(self.incarnation), Deadline::FromNow)
            .map(Either::Right)
    }

    /// Returns the recorded outcome of `request_id`. If there is none, records a cancellation, after which no
    /// copy of that request can commit.
    pub async fn cancel(&self, request_id: RequestId) -> CommitOutcome {
        let build_operation =
            |incarnation| Operation::Cancel(self.build_outcome_request(&request_id, incarnation));
        let result = async { self.start_change(&request_id, build_operation)?.await }.await;
        CommitOutcome::from_result(request_id, result.and_then(extract_outcome).map_err(convert_to_unknown))
    }

    /// Returns the recorded outcome of `request_id`, or `Unknown` with the reason `NotSeen`. Changes nothing.
    pub async fn lookup(&self, request_id: RequestId) -> CommitOutcome {
        let result = self.send_lookup(&request_id).await;
        CommitOutcome::from_result(request_id, result.and_then(extract_outcome).map_err(convert_to_unknown))
    }

    pub(crate) fn build_outcome_request(
        &self,
        request_id: &RequestId,
        incarnation: Option<u64>,
    ) -> v1::OutcomeRequest {
        v1::OutcomeRequest {
            database: self.name.to_string(),
            request_id: request_id.to_string(),
            incarnation,
        }
    }

    /// Reads keys and one page of each range, from one snapshot.
    pub async fn read(&self, request: ReadRequest) -> Result<ReadResponse, RequestError> {
        request.validate_limits()?;
        require_client_fields(&request)?;
        let expected_lengths = (request.keys.len(), request.ranges.len(), request.ranks.len());
        let cache_update = CacheUpdate::for_read(self, &request);
        let request = v1::ReadRequest::new(self.name.to_string(), request);
        let operation = Operation::Read(v1::ReadRequest { incarnation: self.incarnation, ..request });
        let call = self.client.start_call(&self.name, operation, Deadline::FromNow)?;
        match call.await? {
            Response::Read(response)
                if (response.entries.len(), response.ranges.len(), response.ranks.len())
                    == expected_lengths =>
            {
                if let Some(update) = cache_update {
                    update.record_response(&response);
                }
                Ok(response)
            }
            _ => Err(describe_mismatched_reply()),
        }
    }

    /// Reads one key, with strong consistency.
    pub async fn get_entry(&self, key: Key) -> Result<Option<Entry>, RequestError> {
        Ok(self.read(ReadRequest { keys: vec![key], ..ReadRequest::default() }).await?.entries.remove(0))
    }

    /// Reads one page of one range with strong consistency, and returns it with the snapshot's sequence number.
    pub(crate) async fn read_page(&self, read: RangeRead) -> Result<(RangeResult, u64), RequestError> {
        let mut response = self.read(ReadRequest { ranges: vec![read], ..ReadRequest::default() }).await?;
        Ok((response.ranges.remove(0), response.sequence))
    }

    /// Streams all entries of `range`, in descending order if `reverse`. Each page of 1,000 entries is a strong
    /// read of its own snapshot. The stream ends after an error.
    pub fn list_entries(
        &self,
        range: KeyRange,
        reverse: bool,
    ) -> impl Stream<Item = Result<Entry, RequestError>> + Send + Unpin + use<> {
        let pages = stream::try_unfold((self.clone(), Some(range)), move |(database, range)| async move {
            let Some(range) = range else { return Ok::<_, RequestError>(None) };
            let read = RangeRead { range, limit: LIST_PAGE_ENTRY_COUNT, reverse, count_only: false };
            let (page, _) = database.read_page(read).await?;
            Ok(Some((stream::iter(page.entries).map(Ok), (database, page.remainder))))
        });
        pages.try_flatten().boxed()
    }

    /// Reads one page of the change feed.
    pub async fn get_changes(&self, request: ChangesRequest) -> Result<ChangesResponse, RequestError> {
        self.get_encoded_changes(request).await?.decode_events()
    }

    /// Like [`Self::get_changes`], without decoding the events.
    pub async fn get_encoded_changes(&self, request: ChangesRequest) -> Result<EncodedChanges, RequestError> {
        self.request_changes(request, Deadline::FromNow).await
    }

    pub(crate) async fn request_changes(
        &self,
        request: ChangesRequest,
        deadline: Deadline,
    ) -> Result<EncodedChanges, RequestError> {
        request.validate_limits()?;
        require_default("min_revision", request.min_revision)?;
        let operation = Operation::Changes(v1::ChangesRequest::new(self.name.to_string(), request));
        let reply = self.client.send_operation(&self.name, operation, deadline)?.await?;
        let Some(v1::stream_reply::Result::Changes(message)) = reply.result else {
            return Err(reply.parse_result().err().unwrap_or_else(describe_mismatched_reply));
        };
        let page = EncodedChanges::split_message(message)?;
        self.client.0.sequences.record_sequence(&self.name, page.position.sequence, None);
        Ok(page)
    }

    /// Streams every event after `start`, once each and in order. `filter` is a [`FeedFilter`] or an optional prefix.
    ///
    /// The stream resumes through any outage. It ends only after an error that is not retryable, such as
    /// `FeedTrimmed`. The streams of one client that have caught up share their polls.
    pub fn watch_changes<S: Into<FeedStart>, F: Into<FeedFilter>>(
        &self,
        start: S,
        filter: F,
    ) -> impl Stream<Item = Result<FeedEvent, RequestError>> + Send + Unpin + use<S, F> {
        self.clone().open_feed_stream(start.into().0, filter.into()).boxed()
    }
}

/// The start of [`Database::watch_changes`]: a [`FeedPosition`], `Some` sequence number, or `None` for the latest position
/// at the time of the first poll.
#[derive(Debug, Clone, Copy)]
pub struct FeedStart(Option<FeedPosition>);

impl From<FeedPosition> for FeedStart {
    fn from(position: FeedPosition) -> Self {
        Self(Some(position))
    }
}

impl From<Option<u64>> for FeedStart {
    fn from(sequence: Option<u64>) -> Self {
        Self(sequence.map(FeedPosition::from))
    }
}

fn extract_outcome(response: Response) -> Result<Outcome, RequestError> {
    match response {
        Response::Outcome(outcome) => Ok(outcome),
        _ => Err(describe_mismatched_reply()),
    }
}

/// For the error of a request other than the commit, whose invalidity proves nothing about the commit.
pub(crate) fn convert_to_unknown(error: RequestError) -> RequestError {
    error.into_unknown().into()
}

pub(crate) fn describe_mismatched_reply() -> RequestError {
    Unknown::new(UnknownReason::Unavailable, "the gateway's reply does not match the request").into()
}

fn require_client_fields(request: &ReadRequest) -> Result<(), InvalidRequest> {
    require_default("paging", request.paging)?;
    require_default("max_result_bytes", request.max_result_bytes.unwrap_or(0))?;
    require_default("min_revision", request.min_revision)
}

/// Refuses a value in a field that only gateways set, and that the gRPC request therefore lacks.
fn require_default<T: Default + PartialEq + Debug>(field: &str, value: T) -> Result<(), InvalidRequest> {
    if value != T::default() {
        return Err(InvalidRequest::new(format!("{field} is {value:?}, expected {:?}", T::default())));
    }
    Ok(())
}

/// Refuses text that a protobuf string cannot carry unchanged.
fn validate_text_values(bundle: &Bundle) -> Result<(), InvalidRequest> {
    let validate_text = |list_name: &str, index: usize, value: &Value| match value {
        Value::String(text) | Value::Json(text) => str::from_utf8(text).map(drop).map_err(|error| {
            InvalidRequest::new(format!("{list_name}[{index}].value is not UTF-8: {error}"))
        }),
        _ => Ok(()),
    };
    for (index, check) in bundle.checks.iter().enumerate() {
        if let Check::Equals { expected, .. } = check {
            validate_text("checks", index, expected)?;
        }
    }
    for (index, mutation) in bundle.mutations.iter().enumerate() {
        if let Mutation::Set { value, .. }
        | Mutation::Push { value, .. }
        | Mutation::DelayedPush { value, .. }
        | Mutation::SetVersionstamped { value, .. } = mutation.get_template()
        {
            validate_text("mutations", index, value)?;
        }
    }
    Ok(())
}
