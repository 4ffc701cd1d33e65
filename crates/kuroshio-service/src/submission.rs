//! Submits a single operation, and recognizes the retry of a commit that another API has recorded.

use std::time::Duration;

use kuroshio_proto::{FencedRoute, Operation, RequestError, ShardRequest, UnknownReason};
use kuroshio_routing::{Delivery, Submission, create_oneshot_sink, decode_result};

use super::body::REQUEST_OVERHEAD_BYTES;
use super::{Service, Session};
use crate::retry_hash::{has_request_id_check, switch_bundle_hash};

/// A larger result is not a `RequestIdConflict`, whose message contains only the request id.
const MAX_CONFLICT_BYTES: usize = 1024;

impl Service {
    /// Returns the encoded result of a validated `Commit`, a `Cancel` or a `Lookup`. Each submission may take `timeout`.
    /// `observe_request` sees each before it is sent.
    pub(crate) async fn fetch_delivery(
        &self,
        session: &Session,
        route: FencedRoute,
        operation: &Operation,
        timeout: Duration,
        observe_request: impl Fn(&ShardRequest),
    ) -> Delivery {
        let submit_operation = |operation: &Operation| {
            let caller_memory = self.measure_session_memory(session, REQUEST_OVERHEAD_BYTES);
            let (sink, delivery) = create_oneshot_sink(caller_memory);
            let submission = Submission { tag: 0, request: ShardRequest::new(route, operation) };
            observe_request(&submission.request);
            self.submit_limited_requests(session, vec![submission], timeout, sink, caller_memory);
            delivery
        };
        let delivery = submit_operation(operation).await;
        if has_request_id_check(operation) && is_conflict(&delivery) {
            let delivery = submit_operation(&switch_bundle_hash(operation.clone()));
            return delivery.await;
        }
        delivery
    }
}

fn is_conflict(Delivery { result, .. }: &Delivery) -> bool {
    result.len() <= MAX_CONFLICT_BYTES
        && matches!(decode_result(result), Err(RequestError::Unknown(error)) if error.reason == UnknownReason::RequestIdConflict)
}
