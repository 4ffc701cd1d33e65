//! The three outcomes of a commit.

use kuroshio_proto::{Commit, InvalidRequest, Outcome, Rejection, RequestError, RequestId, Unknown};

/// What is known about a bundle when a call ends.
#[must_use]
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CommitOutcome {
    /// The mutations applied, and are durable.
    Committed(Commit),
    /// Nothing applied, and no copy of the request can ever commit.
    NotCommitted(NotCommitted),
    /// The bundle may have committed, or may still commit. Resolve it with `commit_with_id` or `cancel`.
    Unknown {
        /// The id under which the bundle was sent.
        request_id: RequestId,
        /// The reason that there is no final answer.
        cause: Unknown,
    },
}

/// The cause of a final failure.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum NotCommitted {
    /// The bundle took a sequence number, and its rejection is recorded.
    #[error("rejected with reason {:?} at sequence {}", .0.reason, .0.sequence)]
    Rejected(Rejection),
    /// The bundle violates a constant of the protocol.
    #[error(transparent)]
    Invalid(InvalidRequest),
}

impl CommitOutcome {
    pub(crate) fn from_result(request_id: RequestId, result: Result<Outcome, RequestError>) -> Self {
        match result {
            Ok(Outcome::Committed(commit)) => Self::Committed(commit),
            Ok(Outcome::NotCommitted(rejection)) => Self::NotCommitted(NotCommitted::Rejected(rejection)),
            Err(RequestError::Invalid(error)) => Self::NotCommitted(NotCommitted::Invalid(error)),
            Err(RequestError::Unknown(cause)) => Self::Unknown { request_id, cause },
        }
    }
}
