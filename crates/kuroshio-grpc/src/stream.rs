//! The messages of the batching stream.
//!
//! A batch holds its requests in encoded form, which is identical on the wire to the schema's nested
//! messages. A client therefore encodes a request once for all its attempts, and a gateway decodes one
//! request at a time, so that an invalid one fails alone.

use bytes::Bytes;
use kuroshio_proto::{
    InvalidRequest, Operation, OperationResult, OutcomeReply, Response, Unknown, UnknownReason,
};
use prost::Message;

use crate::decode::{decode_bounded, decode_request};
use crate::schema::HasSchema;
use crate::v1::{self, stream_reply};
use crate::{EncodedChanges, describe_malformed_reply, require_field};

/// The `RequestBatch` of the schema.
#[derive(Clone, PartialEq, prost::Message)]
pub struct RequestBatch {
    /// Each element is an encoded [`v1::StreamRequest`].
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub requests: Vec<Bytes>,
    /// The time after which the client waits for none of them.
    #[prost(uint32, optional, tag = "2")]
    pub timeout_ms: Option<u32>,
}

impl RequestBatch {
    /// Decodes a client's batch in bounded memory, and refuses unknown fields.
    pub fn decode_message(encoded_message: Bytes) -> Result<Self, InvalidRequest> {
        decode_request(encoded_message)
    }
}

/// A validated request from a client.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DatabaseOperation {
    /// The name of the database, which the catalog validates.
    pub database: String,
    /// The only database of that name that the request may reach.
    pub incarnation: Option<u64>,
    /// A commit, cancellation, lookup, read or feed request, or `Describe` for a request for the current incarnation.
    pub operation: Operation,
}

/// A [`v1::StreamRequest`] whose operation is still encoded.
#[derive(prost::Message)]
struct Envelope {
    #[prost(uint64, tag = "1")]
    tag: u64,
    #[prost(oneof = "EncodedOperation", tags = "2, 3, 4, 5, 6, 8")]
    operation: Option<EncodedOperation>,
}

#[derive(prost::Oneof)]
enum EncodedOperation {
    #[prost(bytes = "bytes", tag = "2")]
    Commit(Bytes),
    #[prost(bytes = "bytes", tag = "3")]
    Cancel(Bytes),
    #[prost(bytes = "bytes", tag = "4")]
    Lookup(Bytes),
    #[prost(bytes = "bytes", tag = "5")]
    Read(Bytes),
    #[prost(bytes = "bytes", tag = "6")]
    Changes(Bytes),
    #[prost(bytes = "bytes", tag = "8")]
    GetIncarnation(Bytes),
}

/// Decodes and validates one element of a [`RequestBatch`], and returns its tag and the result. The outer
/// error means that the tag is unreadable, so that no reply is possible.
pub fn decode_stream_request(
    encoded_request: Bytes,
) -> Result<(u64, Result<DatabaseOperation, InvalidRequest>), InvalidRequest> {
    let envelope: Envelope = decode_bounded(encoded_request.clone())?;
    let operation = v1::StreamRequest::SCHEMA
        .validate_fields(&encoded_request)
        .and_then(|()| require_field(envelope.operation, "operation"));
    Ok((envelope.tag, operation.and_then(decode_operation)))
}

fn decode_operation(operation: EncodedOperation) -> Result<DatabaseOperation, InvalidRequest> {
    match operation {
        EncodedOperation::Commit(bytes) => decode_bounded::<v1::CommitRequest>(bytes)?.try_into(),
        EncodedOperation::Cancel(bytes) => decode_bounded::<v1::OutcomeRequest>(bytes)?.parse_cancellation(),
        EncodedOperation::Lookup(bytes) => decode_bounded::<v1::OutcomeRequest>(bytes)?.parse_lookup(),
        EncodedOperation::Read(bytes) => decode_bounded::<v1::ReadRequest>(bytes)?.try_into(),
        EncodedOperation::Changes(bytes) => decode_bounded::<v1::ChangesRequest>(bytes)?.try_into(),
        EncodedOperation::GetIncarnation(bytes) => {
            let v1::IncarnationRequest { database } = decode_bounded(bytes)?;
            Ok(DatabaseOperation { database, incarnation: None, operation: Operation::Describe })
        }
    }
}

impl v1::OutcomeRequest {
    /// Validates the request of a `Cancel` call.
    pub fn parse_cancellation(self) -> Result<DatabaseOperation, InvalidRequest> {
        Ok(DatabaseOperation {
            operation: Operation::Cancel(self.request_id.parse().map_err(InvalidRequest::mark_inconclusive)?),
            database: self.database,
            incarnation: self.incarnation,
        })
    }

    /// Validates the request of a `Lookup` call.
    pub fn parse_lookup(self) -> Result<DatabaseOperation, InvalidRequest> {
        Ok(DatabaseOperation {
            operation: Operation::Lookup(self.request_id.parse().map_err(InvalidRequest::mark_inconclusive)?),
            database: self.database,
            incarnation: self.incarnation,
        })
    }
}

impl From<OperationResult> for stream_reply::Result {
    fn from(result: OperationResult) -> Self {
        match result {
            Ok(Response::Outcome(outcome)) => Self::Outcome(outcome.into()),
            Ok(Response::OutcomeWithRead(outcome, read)) => {
                Self::Outcome(OutcomeReply { outcome, read: Some(*read) }.into())
            }
            Ok(Response::Read(response)) => Self::Read(response.into()),
            Ok(Response::Changes(response)) => {
                Self::Changes(v1::ChangesResponse::from(response).encode_to_vec().into())
            }
            Ok(Response::Incarnation(incarnation)) => Self::Incarnation(incarnation),
            Ok(_) => {
                let message = "the shard answered a data operation with an administrative response";
                Self::from(Err(Unknown::new(UnknownReason::Unavailable, message).into()))
            }
            Err(error) => Self::Error(error.into()),
        }
    }
}

impl v1::StreamReply {
    /// Answers the request with `tag`.
    pub fn new(tag: u64, result: OperationResult) -> Self {
        Self { tag, result: Some(result.into()), ..Self::default() }
    }

    /// Returns the result.
    pub fn parse_result(self) -> OperationResult {
        let response = match require_field(self.result, "result") {
            Ok(stream_reply::Result::Outcome(outcome)) => OutcomeReply::try_from(outcome).map(Response::from),
            Ok(stream_reply::Result::Read(response)) => response.try_into().map(Response::Read),
            Ok(stream_reply::Result::Changes(page)) => {
                return EncodedChanges::split_message(page)?.decode_events().map(Response::Changes);
            }
            Ok(stream_reply::Result::Incarnation(incarnation)) => Ok(Response::Incarnation(incarnation)),
            Ok(stream_reply::Result::Error(error)) => return Err(error.into()),
            Err(error) => Err(error),
        };
        response.map_err(describe_malformed_reply)
    }
}
