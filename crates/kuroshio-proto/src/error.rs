//! The answers that are not a recorded outcome.

use serde::{Deserialize, Serialize};

/// A request that violates a constant of the protocol. No copy of it can ever take effect.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct InvalidRequest {
    /// Names the field, its value and the limit.
    pub message: String,
    /// Whether the request exceeds a size limit (HTTP 413) and is not otherwise malformed (HTTP 400).
    pub is_too_large: bool,
    /// Whether another copy of the bundle may commit nevertheless, so that the [`RequestError`] is `Unknown`.
    pub is_inconclusive: bool,
}

impl InvalidRequest {
    /// Describes a malformed request.
    pub fn new(message: impl Into<String>) -> Self {
        Self { message: message.into(), is_too_large: false, is_inconclusive: false }
    }

    /// Describes a request that exceeds a size limit.
    pub fn new_too_large(message: impl Into<String>) -> Self {
        Self { is_too_large: true, ..Self::new(message) }
    }

    /// Marks an error that says nothing about the bundle: it concerns the encoding, another part of the request, or a form
    /// that a gateway of a later version may accept. Only a violated constant of the protocol is left unmarked.
    pub fn mark_inconclusive(self) -> Self {
        Self { is_inconclusive: true, ..self }
    }
}

/// The reason that a request has no final answer. Another copy of it may have committed or may still commit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnknownReason {
    /// Admission control refused this copy.
    Overloaded,
    /// The database's rate quota refused this copy.
    RateLimited,
    /// A replica's disk has reached its free-space reserve.
    DiskFull,
    /// No leader or gateway could be reached.
    Unavailable,
    /// No reply arrived before the deadline.
    Timeout,
    /// A lookup found no record of the request id.
    NotSeen,
    /// The token is missing or not valid.
    Unauthenticated,
    /// The token does not permit the operation.
    PermissionDenied,
    /// The database does not exist.
    DatabaseNotFound,
    /// The request id is recorded with a different bundle.
    RequestIdConflict,
    /// The request id has no record and is older than the database's horizon.
    RequestIdExpired,
    /// The requested feed position is no longer retained.
    FeedTrimmed,
    /// An administrative request contradicts the current state, or a request is bound to another incarnation.
    Conflict,
    /// The database's request records have reached a limit that its size quota sets.
    RequestIdQuotaExceeded,
    /// The name was deleted and created again, and the request does not say which of its databases it addresses.
    IncarnationRequired,
    /// This copy is [malformed](InvalidRequest::mark_inconclusive), or the result of a commit's read is too large.
    InvalidRequest,
}

impl UnknownReason {
    /// Returns whether sending the same request again can produce a final answer.
    pub fn is_retryable(self) -> bool {
        use UnknownReason::*;
        matches!(self, Overloaded | RateLimited | DiskFull | Unavailable | Timeout | NotSeen)
    }

    /// Returns whether the reason promises that the call which receives it has no effect, now or later.
    pub fn excludes_effect(self) -> bool {
        matches!(self, Self::Overloaded | Self::RateLimited)
    }
}

/// The memory for whose lack a node refused a request. A burst or a stall exhausts it too, so it proves no overload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortage {
    /// That of waiting requests. The gateway holds the request instead.
    Queue,
    /// That of results and other buffers.
    Buffers,
    /// That which the callers of a gateway's router hold for silent shards. The request must end to release it.
    Caller,
}

/// A request without a final answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Unknown {
    /// The cause.
    pub reason: UnknownReason,
    /// The details, for people.
    pub message: String,
    /// With `FeedTrimmed`, the sequence number of the oldest retained event.
    pub oldest_sequence: Option<u64>,
    /// If the refusal concerns the identity of the database, the incarnation that has its name or will have it next.
    pub incarnation: Option<u64>,
    /// For the router of the gateway. No client receives it.
    pub shortage: Option<Shortage>,
    /// With `Unavailable`, the reason that [`Self::mark_possible_effect`] has replaced: `Overloaded` or `RateLimited`. No
    /// message contains it.
    #[serde(skip)]
    pub refusal: Option<UnknownReason>,
}

impl Unknown {
    /// Combines a `reason` with its `message`.
    pub fn new(reason: UnknownReason, message: impl Into<String>) -> Self {
        let message = message.into();
        Self { reason, message, oldest_sequence: None, incarnation: None, shortage: None, refusal: None }
    }

    /// Returns `refusal`, or else `reason`. It tells why the call has failed, but not whether it may have an effect.
    pub fn get_original_reason(&self) -> UnknownReason {
        self.refusal.unwrap_or(self.reason)
    }

    /// Attributes this refusal to `shortage`.
    pub fn mark_shortage(self, shortage: Shortage) -> Self {
        Self { shortage: Some(shortage), ..self }
    }

    /// Returns the error for a call that may have an effect because of `cause`. A reason that
    /// [excludes one](UnknownReason::excludes_effect) becomes `Unavailable`.
    pub fn mark_possible_effect(self, cause: &str) -> Self {
        match self.reason.excludes_effect() {
            true => Self {
                reason: UnknownReason::Unavailable,
                message: format!("{cause}: {self}"),
                refusal: Some(self.reason),
                ..self
            },
            false => self,
        }
    }
}

/// The failure of any operation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    /// The request is invalid. For a bundle this is a final `not_committed`.
    #[error(transparent)]
    Invalid(InvalidRequest),
    /// The request has no final answer.
    #[error(transparent)]
    Unknown(#[from] Unknown),
}

impl From<InvalidRequest> for RequestError {
    fn from(error: InvalidRequest) -> Self {
        match error.is_inconclusive {
            true => Unknown::new(UnknownReason::InvalidRequest, error.message).into(),
            false => Self::Invalid(error),
        }
    }
}

impl RequestError {
    /// Returns this error in a form that states nothing about a bundle.
    pub fn into_unknown(self) -> Unknown {
        match self {
            Self::Invalid(error) => Unknown::new(UnknownReason::InvalidRequest, error.message),
            Self::Unknown(error) => error,
        }
    }
}
