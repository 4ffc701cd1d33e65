//! JSON responses and error responses.

use axum::Extension;
use axum::body::Body;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderName, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use kuroshio_json::{ErrorReply, ObjectWriter, ToJson, format_json, write_object};
use kuroshio_proto::{NodeId, RequestError, Unknown};
use kuroshio_service::Reservation;

use crate::connection::ReservedReply;

/// The id of the node that answers.
pub const GATEWAY_HEADER: HeaderName = HeaderName::from_static("kuroshio-gateway");
/// The id of the node of the same region through which the database's leader is closest.
pub const PREFERRED_GATEWAY_HEADER: HeaderName = HeaderName::from_static("kuroshio-preferred-gateway");

/// The media type of the response to a batch.
pub const LINES_MEDIA_TYPE: &str = "application/x-ndjson";

/// The result of a handler.
pub type HttpResult = Result<Response, HttpError>;

/// An error in its JSON form.
pub struct HttpError(pub ErrorReply);

impl<E: Into<RequestError>> From<E> for HttpError {
    fn from(error: E) -> Self {
        Self(error.into().into())
    }
}

impl HttpError {
    /// Replaces `not_committed` with `unknown`, for a malformed request that asks about another request's
    /// outcome: that other request may well have committed.
    pub fn into_unknown(self) -> Self {
        let status_code = self.0.get_status_code();
        match self.0 {
            ErrorReply::Invalid(invalid) => Self(ErrorReply::Misdirected {
                status_code,
                reason: "invalid_request",
                message: invalid.message,
            }),
            _ => self,
        }
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let mut response = reply_with_json(&self.0);
        *response.status_mut() =
            StatusCode::from_u16(self.0.get_status_code()).expect("the status code is valid");
        if self.0.is_retryable() {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        } else if response.status() == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

/// Sets the header `name` of `response` to the id of `node`, if there is one.
pub fn add_node_header(response: &mut Response, name: HeaderName, node: Option<NodeId>) {
    response.headers_mut().extend(node.map(|node| (name, HeaderValue::from(node.0))));
}

/// Answers 200 with `value`.
pub fn reply_with_json(value: &impl ToJson) -> Response {
    reply_with_text(format_json(value))
}

/// Answers 200 with an object that has the fields that `write_fields` adds.
pub fn reply_with_object(write_fields: impl FnOnce(&mut ObjectWriter)) -> Response {
    let mut json_text = Vec::new();
    write_object(&mut json_text, write_fields);
    reply_with_text(json_text)
}

/// Answers 200 with `json_text`, which counts toward `reservation` until it has been sent.
pub fn reply_within_budget(
    mut json_text: Vec<u8>,
    mut reservation: Reservation,
) -> Result<Response, Unknown> {
    json_text.push(b'\n');
    reservation.resize_to(json_text.len())?;
    Ok((Extension(ReservedReply), reply_with_body(reservation.attach_to(json_text).into())).into_response())
}

/// Answers 200 with `json_text`.
pub fn reply_with_text(mut json_text: Vec<u8>) -> Response {
    json_text.push(b'\n');
    reply_with_body(json_text.into())
}

pub fn reply_with_body(body: Body) -> Response {
    let mut response = Response::new(body);
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

/// Replies with an object that also has `unconfirmed_nodes`. The status is 202 unless that list is empty.
pub fn reply_with_confirmation(
    unconfirmed_nodes: Vec<String>,
    add_fields: impl FnOnce(&mut ObjectWriter),
) -> Response {
    let response = reply_with_object(|object| {
        add_fields(object);
        object.add_field("unconfirmed_nodes", &unconfirmed_nodes);
    });
    (if unconfirmed_nodes.is_empty() { StatusCode::OK } else { StatusCode::ACCEPTED }, response)
        .into_response()
}
