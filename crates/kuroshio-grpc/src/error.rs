//! Conversions of errors, to a message and to a gRPC status.
//!
//! An error counts as invalid, and hence as final, only if a gateway said so in an `Error` message. Proxies
//! and HTTP/2 libraries produce statuses too, so a status code alone always leaves the outcome unknown.

use kuroshio_proto::{InvalidRequest, RequestError, Unknown, UnknownReason};
use prost::Message;
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use crate::v1::{self, error::Kind};

const ERROR_METADATA_KEY: &str = "kuroshio-error-bin";
/// A status travels in HTTP/2 headers, which clients limit to 8 KiB or more.
const MAX_STATUS_MESSAGE_BYTES: usize = 1024;

convert_enumeration!(UnknownReason {
    InvalidRequest,
    Overloaded,
    RateLimited,
    DiskFull,
    Unavailable,
    Timeout,
    NotSeen,
    Unauthenticated,
    PermissionDenied,
    DatabaseNotFound,
    RequestIdConflict,
    RequestIdExpired,
    FeedTrimmed,
    Conflict,
    RequestIdQuotaExceeded,
    IncarnationRequired,
});

impl From<RequestError> for v1::Error {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Invalid(InvalidRequest { message, is_too_large, .. }) => {
                Self { message, kind: Some(Kind::Invalid(v1::InvalidRequest { is_too_large })) }
            }
            RequestError::Unknown(Unknown { reason, message, oldest_sequence, incarnation, .. }) => {
                let retryable = reason.is_retryable();
                let reason = v1::UnknownReason::from(reason).into();
                Self {
                    message,
                    kind: Some(Kind::Unknown(v1::Unknown {
                        reason,
                        retryable,
                        oldest_sequence,
                        incarnation,
                    })),
                }
            }
        }
    }
}

/// A kind or reason from a newer protocol version becomes `Unavailable`.
impl From<v1::Error> for RequestError {
    fn from(v1::Error { message, kind }: v1::Error) -> Self {
        match kind {
            Some(Kind::Invalid(invalid)) => {
                InvalidRequest { is_too_large: invalid.is_too_large, ..InvalidRequest::new(message) }.into()
            }
            Some(Kind::Unknown(unknown)) => {
                let reason = unknown.reason().convert_to_model().unwrap_or(UnknownReason::Unavailable);
                let v1::Unknown { oldest_sequence, incarnation, .. } = unknown;
                Unknown { oldest_sequence, incarnation, ..Unknown::new(reason, message) }.into()
            }
            None => Unknown::new(UnknownReason::Unavailable, message).into(),
        }
    }
}

/// Returns the status with which a call fails. Its metadata holds the whole `error`.
pub fn convert_to_status(error: impl Into<RequestError>) -> Status {
    use UnknownReason::*;
    let error = error.into();
    let code = match &error {
        RequestError::Invalid(_) => Code::InvalidArgument,
        RequestError::Unknown(unknown) => match unknown.reason {
            Overloaded | RateLimited | DiskFull => Code::ResourceExhausted,
            UnknownReason::InvalidRequest => Code::InvalidArgument,
            Unavailable => Code::Unavailable,
            Timeout => Code::DeadlineExceeded,
            NotSeen | DatabaseNotFound => Code::NotFound,
            Unauthenticated => Code::Unauthenticated,
            PermissionDenied => Code::PermissionDenied,
            RequestIdConflict => Code::AlreadyExists,
            RequestIdExpired | Conflict | RequestIdQuotaExceeded | IncarnationRequired => {
                Code::FailedPrecondition
            }
            FeedTrimmed => Code::OutOfRange,
        },
    };
    let mut error = v1::Error::from(error);
    error.message.truncate(error.message.floor_char_boundary(MAX_STATUS_MESSAGE_BYTES));
    let metadata = MetadataValue::from_bytes(&error.encode_to_vec());
    let mut status = Status::new(code, error.message);
    status.metadata_mut().insert_bin(ERROR_METADATA_KEY, metadata);
    status
}

/// Returns the error that `status` carries, or `Unavailable` if a gateway did not produce it.
pub fn parse_status(status: &Status) -> RequestError {
    let metadata = status.metadata().get_bin(ERROR_METADATA_KEY).and_then(|value| value.to_bytes().ok());
    if let Some(error) = metadata.and_then(|bytes| v1::Error::decode(bytes).ok()) {
        return error.into();
    }
    let root_cause = std::iter::successors(std::error::Error::source(status), |error| error.source()).last();
    let message = match root_cause {
        Some(cause) => format!("{}: {cause}", status.message()),
        None => format!("gRPC status {:?}: {}", status.code(), status.message()),
    };
    Unknown::new(UnknownReason::Unavailable, message).into()
}
