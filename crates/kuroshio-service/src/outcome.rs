//! The memory of the outcomes of unary calls.
//!
//! The size of an outcome is known only once it arrives, and that of its reply once it is encoded. If either does not fit, the
//! gateway drops the outcome of a write, waits for the memory, and repeats the request, which returns the recorded outcome.

use std::task::{Poll, Waker};

use kuroshio_admission::MemoryPriority;
use kuroshio_catalog::Access;
use kuroshio_proto::limits::SMALL_RESULT_BYTES;
use kuroshio_proto::{FencedRoute, Operation, Outcome, OutcomeReply, RequestError};
use kuroshio_routing::{Delivery, decode_result};

use super::shortage::{describe_discarded_result, wait_for_memory};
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
        Ok(self.fetch_encoded_outcome(session, route, operation, |reply| (reply.outcome, 0)).await?.0)
    }

    /// Like [`Self::fetch_outcome`]. `encode` returns the reply and its size. A large outcome is encoded outside the event
    /// loops, and its reply has a reservation.
    pub async fn fetch_encoded_outcome<T: Send + 'static>(
        &self,
        session: &Session,
        route: FencedRoute,
        operation: &Operation,
        encode: impl FnOnce(OutcomeReply) -> (T, usize) + Clone + Send + 'static,
    ) -> Result<(T, Option<Reservation>), RequestError> {
        self.catalog.require_cluster_version(operation.get_required_version())?;
        let deadline = self.host.read_time() + self.request_timeout;
        let (mut timeout, mut reservation) = (self.request_timeout, None);
        loop {
            let Delivery { result, trace, .. } =
                self.fetch_delivery(session, route, operation, timeout, |_| ()).await;
            session.record_trace(trace);
            let (mut size_bytes, is_repeated) = (result.len(), reservation.is_some());
            if self.reserve_outcome(session, &mut reservation, size_bytes) {
                let (catalog, encode) = (self.catalog.clone(), encode.clone());
                let encode_result = move || {
                    let response = catalog.resolve_fenced_result(decode_result(&result));
                    (response.map(|response| response.into_outcome_reply().map(encode)), reservation)
                };
                let encoding;
                (encoding, reservation) = convert_result(size_bytes, encode_result).await;
                let (reply, reply_bytes) = match encoding {
                    Err(RequestError::Unknown(error)) => Err(describe_discarded_result(error, is_repeated))?,
                    encoding => encoding?.ok_or_else(|| describe_unexpected_response("an outcome"))?,
                };
                size_bytes = size_bytes.max(reply_bytes);
                if self.reserve_outcome(session, &mut reservation, size_bytes) {
                    return Ok((reply, reservation));
                }
            } else {
                drop(result);
            }
            // Outcomes that kept a part of their memory would wait for each other.
            let reservation = reservation.insert(self.create_request_reservation(session));
            let size_bytes = reservation.get_budget().measure_buffer(size_bytes);
            if get_required_access(operation) <= Access::Read {
                return Err(reservation.get_budget().build_refusal(size_bytes).into());
            }
            wait_for_memory(
                &*self.host,
                reservation,
                size_bytes,
                MemoryPriority::Bulk,
                session.received_us,
                deadline,
            )
            .await
            .map_err(|refusal| describe_discarded_result(refusal, true))?;
            timeout = deadline.saturating_duration_since(self.host.read_time());
        }
    }

    /// Returns whether an outcome of `size_bytes` is small, or now has a `reservation`.
    fn reserve_outcome(
        &self,
        session: &Session,
        reservation: &mut Option<Reservation>,
        size_bytes: usize,
    ) -> bool {
        if let Some(reservation) = reservation {
            return size_bytes <= reservation.get_size_bytes() || reservation.resize_to(size_bytes).is_ok();
        }
        if size_bytes <= SMALL_RESULT_BYTES {
            return true;
        }
        let share = self.create_request_reservation(session);
        let size_bytes = share.get_budget().measure_buffer(size_bytes);
        let mut claim = share.claim_bytes(size_bytes, MemoryPriority::Bulk, session.received_us);
        if let Poll::Ready(grant) = claim.poll_reservation(Waker::noop()) {
            *reservation = Some(grant);
        }
        reservation.is_some()
    }
}
