//! The read that a commit may carry. The leader performs it once the outcome is final.
//!
//! It is in neither the bundle's hash, the log nor the request record. So each copy of a commit reads again, and an
//! invalid read says nothing about the other copies.

use crate::{
    Bundle, InvalidRequest, Operation, Outcome, ReadRequest, ReadResponse, RequestId, Response, Unknown,
};

/// The result of the read of a commit. Its failure does not affect the outcome.
pub type CommitReadResult = Result<ReadResponse, Unknown>;

/// A final outcome, with the result of the read if the request had one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OutcomeReply {
    /// The recorded outcome.
    pub outcome: Outcome,
    /// A state at or after the outcome's sequence number.
    pub read: Option<CommitReadResult>,
}

impl ReadRequest {
    /// Like [`Self::validate_limits`], for the read of a commit.
    pub fn validate_in_commit(&self) -> Result<(), InvalidRequest> {
        let result = match self.get_freshness().requires_read_index() {
            true => self.validate_limits(),
            false => Err(InvalidRequest::new("consistency is eventual, expected strong")),
        };
        result.map_err(|error| error.prepend_path("read").mark_inconclusive())
    }
}

impl Operation {
    /// Builds a commit of `bundle` that `read` follows. The caller has validated both.
    pub fn new_commit_with_read(request_id: RequestId, bundle: Bundle, read: Option<ReadRequest>) -> Self {
        Self::Commit { request_id, bundle_hash: None, read: read.map(Box::new), bundle }
    }

    /// Returns the read that this operation is or carries.
    pub fn get_read(&self) -> Option<&ReadRequest> {
        match self {
            Self::Read(read) => Some(read),
            Self::Commit { read, .. } => read.as_deref(),
            _ => None,
        }
    }
}

impl Response {
    /// Returns the outcome, with or without a read.
    pub fn get_outcome(&self) -> Option<&Outcome> {
        match self {
            Self::Outcome(outcome) | Self::OutcomeWithRead(outcome, _) => Some(outcome),
            _ => None,
        }
    }

    /// Returns the result of a read, alone or in a commit.
    pub fn get_read(&self) -> Option<&ReadResponse> {
        match self {
            Self::Read(read) => Some(read),
            Self::OutcomeWithRead(_, read) => read.as_ref().as_ref().ok(),
            _ => None,
        }
    }

    /// Returns `None` unless this response has an outcome.
    pub fn into_outcome_reply(self) -> Option<OutcomeReply> {
        match self {
            Self::Outcome(outcome) => Some(outcome.into()),
            Self::OutcomeWithRead(outcome, read) => Some(OutcomeReply { outcome, read: Some(*read) }),
            _ => None,
        }
    }
}

impl From<Outcome> for OutcomeReply {
    fn from(outcome: Outcome) -> Self {
        Self { outcome, read: None }
    }
}

impl From<OutcomeReply> for Response {
    fn from(OutcomeReply { outcome, read }: OutcomeReply) -> Self {
        match read {
            Some(read) => Self::OutcomeWithRead(outcome, Box::new(read)),
            None => Self::Outcome(outcome),
        }
    }
}
