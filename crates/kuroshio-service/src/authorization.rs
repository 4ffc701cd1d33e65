//! The authentication of a request at the moment when it takes effect. Every protocol passes through here.
//!
//! A client can delay a request for any time after its head was authenticated. So a change is authenticated when it
//! starts, and again by the fences of the leader that sequences it. A query is authenticated when its result is known, and
//! needs the node's token lease unless a leader has checked it.

use std::sync::Arc;
use std::time::Duration;

use kuroshio_catalog::{AuthorizedDatabase, DatabaseRecord, run_authenticated_change};
use kuroshio_proto::{OperationResult, RequestError, Unknown, UnknownReason, codec};
use kuroshio_routing::{CallerMemory, Delivery, ResultSink, Submission};
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::reply_queue::MIN_REPLY_BYTES;
use super::{Service, Session};

/// The router holds it until it has delivered the last result, even if the client has disconnected.
struct ChangeSink {
    sink: Arc<dyn ResultSink>,
    caller_memory: CallerMemory,
}

impl ResultSink for ChangeSink {
    fn deliver_results(&self, results: Vec<Delivery>) {
        self.sink.deliver_results(results);
    }

    fn get_caller_memory(&self) -> CallerMemory {
        self.caller_memory
    }
}

/// Delivers `error` as the result of each of `tags`.
pub(crate) fn deliver_error(sink: &dyn ResultSink, tags: impl Iterator<Item = u64>, error: RequestError) {
    let result = codec::encode::<OperationResult>(&Err(error));
    sink.deliver_results(tags.map(|tag| Delivery::new(tag, result.clone())).collect());
}

impl Service {
    /// Binds the requests of `session` to the database of `record`, and subjects them to its leader's token fences.
    pub(crate) fn authorize_database(
        &self,
        session: &Session,
        record: &DatabaseRecord,
    ) -> Result<AuthorizedDatabase, Unknown> {
        let mut database = self.catalog.authorize_database(&session.grant, record)?;
        database.route.authentication = Some(session.authentication);
        Ok(database)
    }

    /// Like [`Self::submit_limited_requests`], for the calls of a batch.
    pub(crate) fn submit_requests(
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
    pub(crate) fn submit_limited_requests(
        &self,
        session: &Session,
        mut submissions: Vec<Submission>,
        timeout: Duration,
        sink: Arc<dyn ResultSink>,
        caller_memory: CallerMemory,
    ) {
        if session.is_traced() {
            submissions.iter_mut().for_each(|submission| submission.request.is_traced = true);
        }
        match self.verify_session(session) {
            Ok(()) => self.cluster.submit_requests(
                submissions,
                timeout,
                Arc::new(ChangeSink { sink, caller_memory }),
            ),
            Err(error) => {
                deliver_error(&*sink, submissions.iter().map(|submission| submission.tag), error.into())
            }
        }
    }

    /// Delays the end of a shutdown until the result is dropped, unless it is too late for that.
    fn track_change(&self) -> Result<TaskTrackerToken, Unknown> {
        let token = self.changes.token();
        if self.changes.is_closed() {
            return Err(Unknown::new(UnknownReason::Unavailable, "the gateway is shutting down"));
        }
        Ok(token)
    }

    /// Performs [`kuroshio_catalog::Catalog::confirm_fences`] for the admin token.
    pub async fn confirm_tokens(&self, session: &Session) -> Result<Vec<String>, RequestError> {
        session.authorize_cluster_admin()?;
        let _change = self.track_change()?;
        self.verify_leased_session(session).await?;
        // This can raise the floor above the authentication of `session`, so the confirmation runs as the node.
        self.catalog.confirm_fences().await
    }

    /// Runs an administrative `change`, unless the token has become invalid.
    pub async fn perform_change<T>(
        &self,
        session: &Session,
        change: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let _change = self.track_change()?;
        self.verify_leased_session(session).await?;
        match run_authenticated_change(session.authentication, change).await {
            Err(RequestError::Unknown(error)) => Err(error
                .mark_possible_effect("the change may have begun, and one of its steps was refused")
                .into()),
            result => result,
        }
    }

    /// Returns the `result` of a query that no leader has checked, unless the token has become invalid.
    pub async fn authorize_result<T>(
        &self,
        session: &Session,
        result: Result<T, RequestError>,
    ) -> Result<T, RequestError> {
        match result {
            Ok(_) => self.verify_leased_session(session).await?,
            Err(_) => self.verify_session(session)?,
        }
        result
    }

    /// Like [`Self::verify_session`], once this node has a token lease.
    pub async fn verify_leased_session(&self, session: &Session) -> Result<(), Unknown> {
        self.catalog.acquire_token_lease(Some(session.authentication), None).await?;
        self.verify_session(session)
    }
}
