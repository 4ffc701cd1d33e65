//! The authentication of a request at the moment when it takes effect. Every protocol passes through here.
//!
//! A client can delay a request for any time after its head was authenticated. So a change is authenticated when it
//! starts, and holds a [`ChangePermit`] until it has ended. A query is authenticated when its result is known.

use std::sync::Arc;
use std::time::Duration;

use kuroshio_catalog::ChangePermit;
use kuroshio_proto::{OperationResult, RequestError, codec};
use kuroshio_routing::{CallerMemory, Delivery, ResultSink, Submission};

use super::exchange::MIN_REPLY_BYTES;
use super::{Service, Session};

/// The router holds it until it has delivered the last result, even if the client has disconnected.
struct PermittedSink {
    sink: Arc<dyn ResultSink>,
    caller_memory: CallerMemory,
    _permit: ChangePermit,
}

impl ResultSink for PermittedSink {
    fn deliver_results(&self, results: Vec<Delivery>) {
        self.sink.deliver_results(results);
    }

    fn get_caller_memory(&self) -> CallerMemory {
        self.caller_memory
    }
}

/// Delivers `error` as the result of each of `tags`.
pub(super) fn deliver_error(sink: &dyn ResultSink, tags: impl Iterator<Item = u64>, error: RequestError) {
    let result = codec::encode::<OperationResult>(&Err(error));
    sink.deliver_results(tags.map(|tag| Delivery::new(tag, result.clone())).collect());
}

impl Service {
    /// Like [`Self::submit_limited_requests`], for the calls of a batch.
    pub(super) fn submit_requests(
        &self,
        session: &Session,
        submissions: Vec<Submission>,
        timeout: Duration,
        sink: Arc<dyn ResultSink>,
    ) {
        let caller_memory = self.measure_session_memory(session, MIN_REPLY_BYTES);
        self.submit_limited_requests(session, submissions, timeout, sink, caller_memory);
    }

    /// Routes `submissions`, which may change a database, or refuses each if the token has become invalid.
    pub(super) fn submit_limited_requests(
        &self,
        session: &Session,
        submissions: Vec<Submission>,
        timeout: Duration,
        sink: Arc<dyn ResultSink>,
        caller_memory: CallerMemory,
    ) {
        let _permit = self.catalog.acquire_change_permit(&session.credential);
        match self.verify_session(session) {
            Ok(()) => self.cluster.submit_requests(
                submissions,
                timeout,
                Arc::new(PermittedSink { sink, caller_memory, _permit }),
            ),
            Err(error) => {
                deliver_error(&*sink, submissions.iter().map(|submission| submission.tag), error.into())
            }
        }
    }

    /// Runs an administrative `change`, unless the token has become invalid.
    pub async fn perform_change<T>(
        &self,
        session: &Session,
        change: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        match self.catalog.run_change(&session.credential, change).await? {
            Err(RequestError::Unknown(error)) => Err(error
                .mark_possible_effect("the change may have begun, and one of its steps was refused")
                .into()),
            result => result,
        }
    }

    /// Returns the `result` of a query, unless the token has become invalid.
    pub fn authorize_result<T>(
        &self,
        session: &Session,
        result: Result<T, RequestError>,
    ) -> Result<T, RequestError> {
        self.verify_session(session)?;
        result
    }
}
