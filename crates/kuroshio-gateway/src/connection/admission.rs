//! The path that all requests share, whatever their route and HTTP version. It reserves the head and the task of a
//! request until its response ends, and a reply until it is sent.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::http::header::{CONNECTION, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, Request};
use axum::response::Response;
use axum::{BoxError, Router};
use bytes::Bytes;
use http_body_util::BodyExt;
use kuroshio_admission::{ByteBudget, MemoryPriority, Reservation};
use kuroshio_proto::Unknown;
use kuroshio_service::{GatewayMemory, SendWindow, Service, describe_discarded_result};
use tokio::time::{Instant, timeout_at};
use tower::Service as _;

use super::refusal_pacer::{RefusalPacer, is_refusal};

/// The task of a request, the future of its handler and a reply of up to `MAX_UNRESERVED_REPLY_BYTES`.
const REQUEST_BYTES: usize = 4096;
/// The memory of a decoded header besides its name and value.
const HEADER_OVERHEAD_BYTES: usize = 112;
/// The share of a connection covers one request of this size. So no other connection can exclude a health probe or the
/// first request of a new token.
const MAX_UNRESERVED_REQUEST_BYTES: usize = 2 * REQUEST_BYTES;
pub const MAX_UNRESERVED_REPLY_BYTES: usize = 2048;
/// Unused stream tables may keep 1/4 of the budget of open requests.
const UNUSED_TABLE_DIVISOR: usize = 4;

/// The extension of a response whose body holds a reservation already.
#[derive(Clone)]
pub struct ReservedReply;

type RefusalBuilder = fn(Protocol, Unknown) -> Response;

pub struct RequestHandler {
    router: Router,
    pub(super) build_refusal: RefusalBuilder,
    pub service: Arc<Service>,
    /// Limits the part of the other budgets that the unused tables of HTTP/2 connections hold.
    pub(super) unused_stream_tables: Arc<ByteBudget>,
    pub(super) refusal_pacer: RefusalPacer,
}

/// Decides the form of a refusal.
#[derive(Clone, Copy)]
pub enum Protocol {
    Json,
    Grpc,
    KvConnect,
}

impl Protocol {
    pub fn from_head(head: &Parts) -> Self {
        if head
            .headers
            .get(CONTENT_TYPE)
            .is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"))
        {
            Self::Grpc
        } else if head.uri.path().starts_with("/kv/") {
            Self::KvConnect
        } else {
            Self::Json
        }
    }
}

/// Returns whether `path` serves event streams, watches or long polls.
pub fn is_feed_route(path: &str) -> bool {
    match path.rsplit_once('/') {
        Some((parent, "changes")) => parent.starts_with("/v1/databases/"),
        Some((parent, "watch")) => parent.starts_with("/kv/"),
        Some(("/kuroshio.v1.Kuroshio", "GetChanges" | "WatchChanges")) => true,
        _ => false,
    }
}

/// Returns whether `path` serves a health probe.
pub(super) fn is_probe_route(path: &str) -> bool {
    matches!(path, "/healthz" | "/readyz")
}

impl RequestHandler {
    pub fn new(
        router: Router,
        build_refusal: RefusalBuilder,
        service: Arc<Service>,
        memory: &GatewayMemory,
    ) -> Self {
        let max_bytes = memory.open_requests.get_max_bytes() / UNUSED_TABLE_DIVISOR;
        let unused_stream_tables = ByteBudget::new("the unused stream tables", max_bytes);
        Self { router, build_refusal, service, unused_stream_tables, refusal_pacer: RefusalPacer::default() }
    }

    /// Returns the reservation to hold until the response to `head` ends.
    pub(super) fn admit_request(
        &self,
        head: &Parts,
        is_connection_idle: bool,
    ) -> Result<Reservation, Unknown> {
        let header_bytes = head
            .headers
            .iter()
            .map(|(name, value)| HEADER_OVERHEAD_BYTES + name.as_str().len() + value.len());
        let uri_bytes = head.uri.path_and_query().map_or(0, |target| target.as_str().len())
            + head.uri.authority().map_or(0, |authority| authority.as_str().len());
        let size_bytes = REQUEST_BYTES + head.method.as_str().len() + uri_bytes + header_bytes.sum::<usize>();
        let is_feed_request = is_feed_route(head.uri.path());
        let mut reservation = self.service.identify_sender(&head.headers, is_feed_request);
        if !is_connection_idle || size_bytes > MAX_UNRESERVED_REQUEST_BYTES {
            // New feed requests leave memory to the input and the replies of admitted ones.
            let priority = if is_feed_request { MemoryPriority::Medium } else { MemoryPriority::Small };
            reservation.add_bytes_within(size_bytes, priority)?;
        }
        Ok(reservation)
    }

    /// Routes an admitted request. A reply of known size counts toward the empty `reservation`. A streamed one
    /// reserves each of its parts itself.
    pub(super) fn handle_request<B: HttpBody<Data = Bytes, Error: Into<BoxError>> + Send + 'static>(
        &self,
        head: Parts,
        body: B,
        mut reservation: Reservation,
    ) -> impl Future<Output = Response> + use<B> {
        let (protocol, build_refusal) = (Protocol::from_head(&head), self.build_refusal);
        let can_have_effect = head.method != Method::GET;
        let (service, is_probe) = (self.service.clone(), is_probe_route(head.uri.path()));
        let window = head.extensions.get::<Arc<SendWindow>>().cloned();
        let routed_request = self.router.clone().call(Request::from_parts(head, body));
        let (refusal_pacer, deadline) =
            (self.refusal_pacer.clone(), Instant::now() + self.service.request_timeout);
        async move {
            let Ok(mut response) = routed_request.await;
            // A KV Connect write that has timed out has a status that invites no retry.
            let has_failed =
                is_refusal(&response) || (!response.status().is_success() && Instant::now() >= deadline);
            if has_failed && !is_probe && service.retire_if_cut_off(window.as_deref()) && window.is_none() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            if is_refusal(&response) {
                // Boxed, so that the future of every request stays small.
                Box::pin(timeout_at(deadline, refusal_pacer.wait_for_turn())).await.ok();
            }
            let size_bytes = response.body().size_hint().exact().unwrap_or(0) as usize;
            if size_bytes <= MAX_UNRESERVED_REPLY_BYTES
                || response.extensions().get::<ReservedReply>().is_some()
            {
                return response;
            }
            if let Err(refusal) = reservation.resize_by_size_class(size_bytes) {
                return build_refusal(protocol, describe_discarded_result(refusal, can_have_effect));
            }
            let (head, body) = response.into_parts();
            let content = body.collect().await.expect("a body of known size is in memory").to_bytes();
            Response::from_parts(head, Body::from(reservation.attach_to(content)))
        }
    }
}
