//! Lets a client tell whether an HTTP proxy may have sent its request more than once.
//!
//! A refusal excludes an effect only of the copy that gets it, and a node cannot detect every proxy. So it names the address
//! from which the request came. Unless that is the client's own, another copy may still apply.

use std::net::SocketAddr;

use axum::http::HeaderValue;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use kuroshio_grpc::CLIENT_ADDRESS_HEADER;

use super::refusal_pacer::is_refusal;
use crate::http::LINES_MEDIA_TYPE;

/// The remote address of a connection. It is `None` if the operator has declared that there is no HTTP proxy.
#[derive(Clone, Copy)]
pub(super) struct ClientAddress(pub Option<SocketAddr>);

impl ClientAddress {
    /// Adds the address to a refusal, and to the response to a batch, whose lines may be refusals.
    pub fn mark_response(self, mut response: Response) -> Response {
        if let Some(address) = self.0
            && (is_refusal(&response)
                || response.headers().get(CONTENT_TYPE).is_some_and(|value| value == LINES_MEDIA_TYPE))
        {
            let address = SocketAddr::new(address.ip().to_canonical(), address.port());
            let value = HeaderValue::try_from(address.to_string()).expect("an address is ASCII");
            response.headers_mut().insert(CLIENT_ADDRESS_HEADER, value);
        }
        response
    }
}
