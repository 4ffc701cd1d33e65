//! The memory of the outcomes of unary calls.
//!
//! The size of an outcome is known only once it arrives. If a write's does not fit, the gateway drops it, waits for the
//! memory, and repeats the request, which returns the recorded outcome.

use kuroshio_catalog::Access;
use kuroshio_proto::limits::SMALL_RESULT_BYTES;
use kuroshio_proto::{FencedRoute, Operation, Outcome, OutcomeReply, RequestError, Response, Unknown};
use kuroshio_routing::decode_result;
use tokio::time::Instant;

use super::exchange::describe_discarded_result;
use super::{
    Reservation, Service, Session, convert_result, describe_unexpected_response, get_required_access,
};

impl Service {
    /// Performs an `operation` that an outcome answers: a validated `Commit`, a `Cancel` or a `Lookup`.
    pub async fn fetch_outcome(
        &self,
        session: &Session,
        route: FencedRoute,
        operation: &Operation,
    ) -> Result<Outcome, RequestError> {
        self.fetch_converted_outcome(session, route, operation, |reply, _| Ok(reply.outcome)).await
    }

    /// Like [`Self::fetch_outcome`], and applies `convert`. A large outcome is converted outside the event loops, and has
    /// a reservation that its reply takes over.
    pub async fn fetch_converted_outcome<T: Send + 'static>(
        &self,
        session: &Session,
        route: FencedRoute,
        operation: &Operation,
        convert: impl FnOnce(OutcomeReply, Option<Reservation>) -> Result<T, Unknown> + Send + 'static,
    ) -> Result<T, RequestError> {
        self.catalog.require_cluster_version(operation.get_required_version())?;
        let deadline = Instant::now() + self.request_timeout;
        let is_write = get_required_access(operation) > Access::Read;
        let describe_refusal = move |refusal| describe_discarded_result(refusal, is_write);
        let mut result = self.fetch_delivery(session, route, operation, self.request_timeout).await.result;
        let mut reservation =
            (result.len() > SMALL_RESULT_BYTES).then(|| self.create_request_reservation(session));
        let mut is_repeated = false;
        if let Some(reservation) = &mut reservation
            && let Err(refusal) =
                self.outcome_queues.try_reserve(reservation, result.len(), session.received_us)
        {
            if !is_write {
                return Err(refusal.into());
            }
            let size_bytes = std::mem::take(&mut result).len();
            // Boxed, so that the future of every other call stays small.
            let repetition = Box::pin(async {
                if !self
                    .outcome_queues
                    .wait_for_memory(reservation, size_bytes, session.received_us, deadline)
                    .await
                {
                    return Err(refusal);
                }
                let timeout = deadline.saturating_duration_since(Instant::now());
                Ok(self.fetch_delivery(session, route, operation, timeout).await.result)
            });
            (result, is_repeated) = (repetition.await.map_err(describe_refusal)?, true);
        }
        let catalog = self.catalog.clone();
        convert_result(result.len(), move || {
            match catalog.resolve_fenced_result(decode_result(&result)).map(Response::into_outcome_reply) {
                Ok(Some(reply)) => Ok(convert(reply, reservation).map_err(describe_refusal)?),
                Ok(None) => Err(describe_unexpected_response("an outcome")),
                Err(RequestError::Unknown(refusal)) if is_repeated => Err(describe_refusal(refusal).into()),
                Err(error) => Err(error),
            }
        })
        .await
    }
}
