//! The read of a commit, which waits at the output gate for the outcome.
//!
//! The gate keeps an outcome that is about to leave, queues the read as a query of the same waiter, and sends both
//! results together. The read needs no barrier of its own: the commit of the bundle's batch, or the barrier of a retry,
//! has confirmed the leadership after the request arrived, and the committed state includes the outcome.

use std::sync::Arc;

use bytes::Bytes;
use kuroshio_proto::limits::MAX_COMMIT_READ_BYTES;
use kuroshio_proto::{
    DatabaseId, OperationResult, Outcome, ReadRequest, Response, ShardReply, Unknown, UnknownReason, codec,
};
use kuroshio_state::result_meter::encode_result;

use crate::gate::QueryKind;

/// The state of a waiter whose commit has a read.
pub(crate) enum CommitRead {
    AwaitingOutcome(PendingRead),
    AwaitingResult(Outcome),
}

/// A read that has not started.
pub(crate) struct PendingRead {
    pub database: DatabaseId,
    pub request: ReadRequest,
    /// The memory that is charged to `database`.
    pub cost_bytes: usize,
}

impl PendingRead {
    pub fn into_query_kind(self) -> QueryKind {
        let request = ReadRequest { max_result_bytes: Some(MAX_COMMIT_READ_BYTES), ..self.request };
        QueryKind::Read { request: Arc::new(request), start_time_ms: None, clock_round: None }
    }
}

fn decode_reply(reply: &Bytes) -> OperationResult {
    codec::decode_shared(reply).unwrap_or_else(|error| {
        Err(Unknown::new(UnknownReason::Unavailable, format!("reply: {error}")).into())
    })
}

/// Returns `None` if `reply` is a refusal or a redirection.
pub(crate) fn extract_outcome(reply: &ShardReply) -> Option<Outcome> {
    let ShardReply::Done(reply) = reply else { return None };
    Some(decode_reply(reply).ok()?.into_outcome_reply()?.outcome)
}

/// Keeps the reservation of the read's own result until the combined one has been sent.
struct CombinedResult {
    encoding: Bytes,
    _read_reply: ShardReply,
}

impl AsRef<[u8]> for CombinedResult {
    fn as_ref(&self) -> &[u8] {
        &self.encoding
    }
}

/// Returns the final reply. It is never `Moved`, from which a router would conclude that the commit had no effect.
pub(crate) fn combine_results(outcome: Outcome, read_reply: ShardReply) -> ShardReply {
    let read = match &read_reply {
        ShardReply::Done(result) | ShardReply::DoneInPlace { result, .. } => match decode_reply(result) {
            Ok(Response::Read(response)) => Ok(response),
            Ok(Response::ResultTooLarge { .. }) => Err(Unknown::new(
                UnknownReason::InvalidRequest,
                format!(
                    "the result of read exceeds {MAX_COMMIT_READ_BYTES} bytes; send it as a separate read"
                ),
            )),
            Ok(_) => Err(Unknown::new(
                UnknownReason::DatabaseNotFound,
                "the database was deleted after the commit",
            )),
            Err(error) => Err(error.into_unknown()),
        },
        ShardReply::Moved(_) | ShardReply::NotLeader(_) => Err(Unknown::new(
            UnknownReason::Unavailable,
            "the database moved between the commit and its read",
        )),
    };
    let encoding = encode_result(&Ok(Response::OutcomeWithRead(outcome, Box::new(read))));
    ShardReply::Done(Bytes::from_owner(CombinedResult { encoding, _read_reply: read_reply }))
}
