//! Decoding of client messages in bounded memory.
//!
//! An empty element of a repeated field takes 2 bytes on the wire and up to 200 in memory, so a limit on the
//! message size is not enough. The decoder first counts the top-level fields without allocating. The
//! validation against the schema counts the nested ones, and the elements of a
//! [`RequestBatch`](crate::RequestBatch) are decoded one at a time.

use std::any::TypeId;
use std::marker::PhantomData;

use bytes::{Buf, Bytes};
use kuroshio_proto::InvalidRequest;
use kuroshio_proto::limits::MAX_BULK_DATABASE_COUNT;
use prost::encoding::{DecodeContext, decode_key, skip_field};
use prost::{DecodeError, Message};
use tonic::Status;
use tonic::codec::{BufferSettings, Codec, DecodeBuf, Decoder};
use tonic_prost::ProstEncoder;

use crate::schema::{HasSchema, convert_decode_error};
use crate::{MAX_FIELD_COUNT, convert_to_status, v1};

/// A definition with a name and a region of one character each.
const MIN_DEFINITION_BYTES: usize = 8;

/// Decodes a message that has at most [`MAX_FIELD_COUNT`] top-level fields.
pub(crate) fn decode_bounded<M: Message + Default>(encoded_message: Bytes) -> Result<M, InvalidRequest> {
    decode_with_limit(encoded_message, MAX_FIELD_COUNT)
}

fn decode_with_limit<M: Message + Default>(
    encoded_message: Bytes,
    max_field_count: usize,
) -> Result<M, InvalidRequest> {
    // Every field takes at least 2 bytes.
    if encoded_message.len() > 2 * max_field_count {
        let field_count = count_fields(&encoded_message).map_err(convert_decode_error)?;
        if field_count > max_field_count {
            let message = format!(
                "the message has {field_count} fields and list elements, expected at most {max_field_count}"
            );
            return Err(InvalidRequest::new_too_large(message).mark_inconclusive());
        }
    }
    M::decode(encoded_message).map_err(convert_decode_error)
}

/// Like [`decode_bounded`], and refuses unknown fields.
pub(crate) fn decode_request<M: Message + Default + HasSchema + 'static>(
    encoded_message: Bytes,
) -> Result<M, InvalidRequest> {
    let max_field_count = if TypeId::of::<M>() == TypeId::of::<v1::CreateDatabasesRequest>() {
        (encoded_message.len() / MIN_DEFINITION_BYTES).clamp(MAX_FIELD_COUNT, MAX_BULK_DATABASE_COUNT)
    } else {
        MAX_FIELD_COUNT
    };
    M::SCHEMA.validate_fields(&encoded_message)?;
    decode_with_limit(encoded_message, max_field_count)
}

fn count_fields(mut input: &[u8]) -> Result<usize, DecodeError> {
    let mut field_count = 0;
    while !input.is_empty() {
        let (field_number, wire_type) = decode_key(&mut input)?;
        skip_field(wire_type, field_number, &mut input, DecodeContext::default())?;
        field_count += 1;
    }
    Ok(field_count)
}

/// The codec of the generated server.
#[derive(Default)]
pub(crate) struct ServerCodec<Reply, Request>(PhantomData<(Reply, Request)>);

impl<Reply: Message + 'static, Request: Message + Default + HasSchema + 'static> Codec
    for ServerCodec<Reply, Request>
{
    type Encode = Reply;
    type Decode = Request;
    type Encoder = ProstEncoder<Reply>;
    type Decoder = BoundedDecoder<Request>;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(BufferSettings::default())
    }

    fn decoder(&mut self) -> Self::Decoder {
        BoundedDecoder(PhantomData)
    }
}

/// Applies [`decode_request`] to each message of a call.
pub(crate) struct BoundedDecoder<Request>(PhantomData<Request>);

impl<Request: Message + Default + HasSchema + 'static> Decoder for BoundedDecoder<Request> {
    type Item = Request;
    type Error = Status;

    fn decode(&mut self, input: &mut DecodeBuf<'_>) -> Result<Option<Request>, Status> {
        decode_request(input.copy_to_bytes(input.remaining())).map(Some).map_err(convert_to_status)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_creation_has_its_own_limit_unless_its_definitions_are_empty() {
        let is_accepted = |name: &str, definition_count| {
            let definition =
                v1::DatabaseDefinition { name: name.into(), home_region: name.into(), ..Default::default() };
            let request = v1::CreateDatabasesRequest { databases: vec![definition; definition_count] };
            decode_request::<v1::CreateDatabasesRequest>(request.encode_to_vec().into()).is_ok()
        };
        assert!(is_accepted("a", MAX_BULK_DATABASE_COUNT) && !is_accepted("a", MAX_BULK_DATABASE_COUNT + 1));
        assert!(!is_accepted("", MAX_FIELD_COUNT + 1));
    }
}
