//! Deno KV Connect, versions 2 and 3, on the same data as the native API (`docs/guides/deno-kv.md`).
//!
//! Stock clients send no request id and re-send a write after a network error or a 5xx status. [`write`] keeps
//! them at most once. An error is plain text, which the clients show to the application.

mod bundle;
mod metadata;
mod read;
mod resend_guard;
mod type_check;
mod v8_sum;
mod watch;
mod write;

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::header::{CONNECTION, CONTENT_TYPE};
use axum::http::{HeaderValue, StatusCode, Version};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use denokv_proto::datapath::{KvEntry, ValueEncoding};
use kuroshio_catalog::{Access, AuthorizedDatabase};
use kuroshio_json::ErrorReply;
use kuroshio_proto::limits::{MAX_CHECK_COUNT, MAX_MUTATION_COUNT};
use kuroshio_proto::{Consistency, Entry, InvalidRequest, RequestError, Value};
use kuroshio_service::{DatabaseCharge, Reservation, Service, Session, convert_result, v8};
use prost::Message;
use prost::encoding::{DecodeContext, decode_key, skip_field};

pub use self::resend_guard::KvWritePolicy;
use crate::connection::UNBUFFERED_HEADER;

/// The elements of the largest valid request.
const MAX_FIELD_COUNT: usize = MAX_CHECK_COUNT + MAX_MUTATION_COUNT;

/// Builds the routes under `/kv`. npm's client sends eventual reads and watches to the eventual endpoint.
pub fn build_router(service: Arc<Service>, write_policy: KvWritePolicy) -> Router {
    let write = move |service, name, request| write::write_atomically(service, name, write_policy, request);
    let read_with = |consistency| {
        post(move |service, name, request| read::read_snapshot(service, name, consistency, request))
    };
    let watch = post(watch::watch_keys).layer(map_response(async |version: Version, response: Response| {
        // The client's next attempt may then reach another node.
        ([UNBUFFERED_HEADER], (version == Version::HTTP_11).then_some([(CONNECTION, "close")]), response)
    }));
    let strong_endpoint = Router::new()
        .route("/atomic_write", post(write))
        .route("/snapshot_read", read_with(Consistency::Strong))
        .route("/watch", watch.clone());
    Router::new()
        .route("/kv/{name}", post(metadata::exchange_metadata))
        .route("/kv/{name}/incarnations/{incarnation}", post(metadata::exchange_metadata))
        .route("/kv/{name}/", post(metadata::exchange_metadata))
        .route("/kv/{name}/incarnations/{incarnation}/", post(metadata::exchange_metadata))
        .nest("/kv/{name}", strong_endpoint.clone())
        .nest("/kv/{name}/incarnations/{incarnation}", strong_endpoint)
        .route("/kv/{name}/eventual/snapshot_read", read_with(Consistency::Eventual))
        .route("/kv/{name}/eventual/watch", watch)
        .with_state(service)
}

/// The parameters in the path of an endpoint.
#[derive(serde::Deserialize)]
struct EndpointPath {
    name: String,
    /// Binds the writes that have a request id.
    incarnation: Option<u64>,
}

/// An error response.
pub(crate) struct KvError {
    status: StatusCode,
    message: String,
}

/// A retryable error becomes 503, which makes stock clients re-send. A write that has been submitted without a
/// request id of the client's must not use this conversion.
impl<E: Into<RequestError>> From<E> for KvError {
    fn from(error: E) -> Self {
        let error = error.into();
        let message = error.to_string();
        let status = match ErrorReply::from(error) {
            ErrorReply::Invalid(_) => StatusCode::BAD_REQUEST,
            reply if reply.is_retryable() => StatusCode::SERVICE_UNAVAILABLE,
            reply => StatusCode::from_u16(reply.get_status_code()).expect("the status code is valid"),
        };
        Self { status, message }
    }
}

impl IntoResponse for KvError {
    fn into_response(self) -> Response {
        (self.status, self.message).into_response()
    }
}

/// A request that has been authorized, admitted and decoded.
struct AdmittedRequest<M> {
    session: Session,
    database: AuthorizedDatabase,
    message: M,
    reservation: Reservation,
    charge: DatabaseCharge,
}

async fn admit_request<M: Message + Default + 'static>(
    service: &Service,
    name: &str,
    access: Access,
    request: Request,
) -> Result<AdmittedRequest<M>, KvError> {
    let (head, body) = request.into_parts();
    let mut session = service.open_session(&head.headers, &head.extensions).await?;
    session.can_pause_upload = head.version < Version::HTTP_2;
    let database = service.resolve_database(&session, name, access).await?;
    let (content, reservation) = service.read_body(&session, body).await?;
    let charge = service.charge_database(&session, database.route, content.len())?;
    let (message, reservation) =
        convert_result(content.len(), move || (decode_message(&content), reservation)).await;
    Ok(AdmittedRequest { session, database, message: message?, reservation, charge })
}

/// Counts the fields first, because a field of two bytes occupies more than 100 once it is decoded.
fn decode_message<M: Message + Default>(content: &[u8]) -> Result<M, InvalidRequest> {
    let describe_error = |error| InvalidRequest::new(format!("the request body is invalid: {error}"));
    let mut remainder = content;
    for _ in 0..=MAX_FIELD_COUNT {
        if remainder.is_empty() {
            return M::decode(content).map_err(describe_error);
        }
        let (tag, wire_type) = decode_key(&mut remainder).map_err(describe_error)?;
        skip_field(wire_type, tag, &mut remainder, DecodeContext::default()).map_err(describe_error)?;
    }
    Err(InvalidRequest::new_too_large(format!("the request has more than {MAX_FIELD_COUNT} elements")))
}

fn reply_with_protobuf(body: impl Into<axum::body::Body>) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/x-protobuf"));
    response
}

/// Returns `value` as a stock client reads it.
fn encode_value(value: Value) -> (ValueEncoding, Vec<u8>) {
    match value {
        Value::Int(integer) => (ValueEncoding::VeLe64, integer.to_le_bytes().into()),
        Value::Bytes(bytes) => (ValueEncoding::VeBytes, bytes.into()),
        Value::String(text) => (ValueEncoding::VeV8, v8::encode_string(&String::from_utf8_lossy(&text))),
        Value::Json(text) => match v8::encode_json(&text) {
            Ok(serialized) => (ValueEncoding::VeV8, serialized),
            Err(_) => (ValueEncoding::VeBytes, text.into()),
        },
        Value::V8(serialized) => (ValueEncoding::VeV8, v8::lower_format_version(serialized.into())),
    }
}

/// Returns the `size_bytes` with which [`convert_result`](kuroshio_service::convert_result) judges the encoding of `entries`.
fn measure_conversion<'a>(entries: impl Iterator<Item = &'a Entry>) -> usize {
    /// A document is parsed, whereas any other value is copied.
    const JSON_COST_FACTOR: usize = 64;
    let get_factor = |entry: &Entry| if matches!(entry.value, Value::Json(_)) { JSON_COST_FACTOR } else { 1 };
    entries.map(|entry| entry.key.len() + get_factor(entry) * entry.value.get_size_bytes()).sum()
}

fn encode_entry(entry: Entry) -> KvEntry {
    let (encoding, value) = encode_value(entry.value);
    let versionstamp = entry.versionstamp.to_bytes().into();
    KvEntry { key: entry.key.0.into(), value, encoding: encoding.into(), versionstamp }
}

#[cfg(test)]
mod tests {
    use super::bundle::AtomicWrite;
    use super::*;

    #[test]
    fn excess_fields_are_refused_before_decoding() {
        let decode_mutations = |count| decode_message::<AtomicWrite>(&[0x12, 0x00].repeat(count));
        assert_eq!(decode_mutations(MAX_FIELD_COUNT).unwrap().mutations.len(), MAX_FIELD_COUNT);
        assert!(decode_mutations(MAX_FIELD_COUNT + 1).unwrap_err().is_too_large);
        assert!(decode_message::<AtomicWrite>(&[0x12, 0x05, 0x00]).is_err());
    }
}
