//! The replies that are not a recorded outcome, with their HTTP status codes.

use kuroshio_proto::{InvalidRequest, RequestError, Unknown, UnknownReason};

use crate::{ToJson, write_object};

/// The body and status code of an error.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ErrorReply {
    /// A complete request that is invalid. This is the only error with the status `not_committed`.
    Invalid(InvalidRequest),
    /// A request without a final answer.
    Unknown(Unknown),
    /// An HTTP request that names no operation or no bundle, and therefore says nothing about any outcome.
    Misdirected {
        /// The HTTP status code.
        status_code: u16,
        /// The `reason` field.
        reason: &'static str,
        /// The `message` field.
        message: String,
    },
}

impl From<RequestError> for ErrorReply {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Invalid(invalid) => Self::Invalid(invalid),
            RequestError::Unknown(unknown) => Self::Unknown(unknown),
        }
    }
}

impl ErrorReply {
    /// Returns whether the client should send the same request again.
    pub fn is_retryable(&self) -> bool {
        matches!(self.get_status_code(), 429 | 503)
    }

    /// Returns the HTTP status code.
    pub fn get_status_code(&self) -> u16 {
        use UnknownReason::*;
        match self {
            Self::Invalid(invalid) if invalid.is_too_large => 413,
            Self::Invalid(_) => 400,
            Self::Misdirected { status_code, .. } => *status_code,
            Self::Unknown(unknown) => match unknown.reason {
                UnknownReason::InvalidRequest => 400,
                Unauthenticated => 401,
                PermissionDenied | RequestIdQuotaExceeded => 403,
                DatabaseNotFound | NotSeen => 404,
                RequestIdConflict | Conflict | IncarnationRequired => 409,
                RequestIdExpired | FeedTrimmed => 410,
                Overloaded | RateLimited => 429,
                DiskFull | Unavailable | Timeout => 503,
            },
        }
    }
}

impl ToJson for ErrorReply {
    fn write_json(&self, output: &mut Vec<u8>) {
        write_object(output, |object| match self {
            Self::Invalid(invalid) => {
                object.add_field("status", "not_committed");
                object.add_field("reason", "invalid_request");
                object.add_field("message", &invalid.message);
            }
            Self::Unknown(unknown) => {
                object.add_field("status", "unknown");
                object.add_field("retryable", &self.is_retryable());
                object.add_serialized_field("reason", &unknown.reason);
                object.add_field("message", &unknown.message);
                object.add_optional_field("oldest_sequence", &unknown.oldest_sequence);
                object.add_optional_field("incarnation", &unknown.incarnation);
            }
            Self::Misdirected { reason, message, .. } => {
                object.add_field("status", "unknown");
                object.add_field("retryable", &false);
                object.add_field("reason", *reason);
                object.add_field("message", message);
            }
        });
    }
}
