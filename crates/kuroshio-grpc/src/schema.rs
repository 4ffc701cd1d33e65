//! The refusal of unknown fields in requests. Protobuf skips them, which would drop a newer client's condition.

use kuroshio_proto::InvalidRequest;
use prost::DecodeError;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

use crate::{RequestBatch, v1};

/// The field numbers of a message, each with the schema of its type if that is a message.
pub(crate) struct Schema {
    name: &'static str,
    fields: &'static [(u32, Option<&'static Schema>)],
}

pub(crate) trait HasSchema {
    const SCHEMA: Schema;
}

include!(concat!(env!("OUT_DIR"), "/schemas.rs"));

/// Each element is validated when it is decoded, so that it fails alone.
impl HasSchema for RequestBatch {
    const SCHEMA: Schema = Schema { name: "RequestBatch", fields: &[(1, None)] };
}

pub(crate) fn convert_decode_error(error: DecodeError) -> InvalidRequest {
    InvalidRequest::new(error.to_string())
}

impl Schema {
    /// Refuses an encoded message with an unknown field at any depth.
    pub fn validate_fields(&self, mut input: &[u8]) -> Result<(), InvalidRequest> {
        while !input.is_empty() {
            let (field_number, wire_type) = decode_key(&mut input).map_err(convert_decode_error)?;
            let Some((_, nested_schema)) = self.fields.iter().find(|field| field.0 == field_number) else {
                return Err(InvalidRequest::new(format!(
                    "{} has the unknown field {field_number}",
                    self.name
                )));
            };
            let field_start = input;
            skip_field(wire_type, field_number, &mut input, DecodeContext::default())
                .map_err(convert_decode_error)?;
            if let (Some(nested_schema), WireType::LengthDelimited) = (nested_schema, wire_type) {
                let mut content = &field_start[..field_start.len() - input.len()];
                decode_varint(&mut content).map_err(convert_decode_error)?;
                nested_schema.validate_fields(content)?;
            }
        }
        Ok(())
    }
}
