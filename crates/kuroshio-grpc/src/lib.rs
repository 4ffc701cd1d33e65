//! The gRPC protocol `kuroshio.v1`: the generated messages, client and server, and the conversions between
//! the messages and the types of `kuroshio-proto`.
//!
//! A conversion to a message is a `From` and cannot fail. A conversion from a message is a `TryFrom`. Those
//! of requests validate everything that the data model assumes: required fields, tuple keys, canonical JSON
//! and the limits of the protocol.

/// Defines both conversions between an enum of the data model and the protobuf enum of the same name. The caller
/// converts the details of the variants after the `;`.
macro_rules! convert_enumeration {
    ($name:ident { $($variant:ident,)* $(; $($detailed_variant:ident,)*)? }) => {
        impl From<$name> for v1::$name {
            fn from(value: $name) -> Self {
                match value {
                    $($name::$variant => Self::$variant,)*
                    $($($name::$detailed_variant(_) => Self::$detailed_variant,)*)?
                }
            }
        }

        impl v1::$name {
            fn convert_to_model(self) -> Option<$name> {
                match self {
                    Self::Unspecified $($(| Self::$detailed_variant)*)? => None,
                    $(Self::$variant => Some($name::$variant),)*
                }
            }
        }
    };
}

mod admin;
mod bundle;
mod decode;
mod error;
mod expression;
mod feed;
mod outcome;
mod patch;
mod ranked_set;
mod read;
mod schema;
mod stream;
mod value;

use kuroshio_proto::{InvalidRequest, RequestError, Unknown, UnknownReason};

pub use error::{convert_to_status, parse_status};
pub use feed::EncodedChanges;
pub use generated_server::kuroshio_server::{Kuroshio, KuroshioServer};
pub use stream::{DatabaseOperation, RequestBatch, decode_stream_request};
pub use v1::kuroshio_client::KuroshioClient;

/// The messages of `kuroshio.proto`.
#[allow(missing_docs, clippy::large_enum_variant)]
pub mod v1 {
    include!(concat!(env!("OUT_DIR"), "/kuroshio.v1.rs"));
}

#[allow(missing_docs)]
mod generated_server {
    include!(concat!(env!("OUT_DIR"), "/server/kuroshio.v1.rs"));
}

/// The encoded `FileDescriptorSet` of `kuroshio.proto`, without comments.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
/// The size of a message from a client. Every valid request fits.
pub const MAX_REQUEST_MESSAGE_BYTES: usize = 4 << 20;
/// The size of a message from a gateway. Every reply fits.
pub const MAX_REPLY_MESSAGE_BYTES: usize = 80 << 20;
/// The fields of a message from a client, where each element of a repeated field counts.
pub const MAX_FIELD_COUNT: usize = 16_384;
/// The header of a refusal that names the address from which the node got the request, unless it has `no_http_proxy`.
pub const CLIENT_ADDRESS_HEADER: &str = "kuroshio-client-address";
/// The longest time for which a gateway sends nothing on an `Exchange` stream that has requests in flight.
pub const HEARTBEAT_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);
/// The response header of `/healthz` with the milliseconds that a client adds to the latency of that request.
pub const PENALTY_HEADER: &str = "kuroshio-penalty-ms";

/// With the value `true` on an `Exchange`, its replies have a `server_timing`.
pub const TRACE_HEADER: &str = "kuroshio-trace";

fn require_field<T>(field: Option<T>, name: &str) -> Result<T, InvalidRequest> {
    field.ok_or_else(|| {
        InvalidRequest::new(format!("{name} is missing or has an unknown variant")).mark_inconclusive()
    })
}

/// A malformed reply says nothing about the request, so it leaves the outcome unknown.
fn describe_malformed_reply(error: impl std::fmt::Display) -> RequestError {
    Unknown::new(UnknownReason::Unavailable, format!("the gateway's reply is malformed: {error}")).into()
}

fn convert_list<S, T: From<S>>(elements: Vec<S>) -> Vec<T> {
    elements.into_iter().map(T::from).collect()
}

/// Converts each element of the repeated field `name`, and adds the element's index to an error.
fn parse_list<S, T>(
    elements: Vec<S>,
    name: &str,
    parse_element: impl Fn(S) -> Result<T, InvalidRequest>,
) -> Result<Vec<T>, InvalidRequest> {
    let mut parsed_elements = Vec::with_capacity(elements.len());
    for (index, element) in elements.into_iter().enumerate() {
        let add_path = |error: InvalidRequest| error.prepend_path(format_args!("{name}[{index}]"));
        parsed_elements.push(parse_element(element).map_err(add_path)?);
    }
    Ok(parsed_elements)
}
