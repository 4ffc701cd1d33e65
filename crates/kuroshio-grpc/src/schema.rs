//! The refusal of request fields that protobuf would skip, which would drop a condition: an unknown field, as from
//! a newer client, and all but the last member of a oneof, of which some libraries encode several.

use kuroshio_proto::InvalidRequest;
use prost::DecodeError;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

use crate::{RequestBatch, v1};

/// The fields of a message.
pub(crate) struct Schema {
    name: &'static str,
    fields: &'static [Field],
}

struct Field {
    number: u32,
    /// The schema of its type, if that is a message.
    schema: Option<&'static Schema>,
    is_in_oneof: bool,
}

pub(crate) trait HasSchema {
    const SCHEMA: Schema;
}

include!(concat!(env!("OUT_DIR"), "/schemas.rs"));

/// Each element is validated when it is decoded, so that it fails alone.
impl HasSchema for RequestBatch {
    const SCHEMA: Schema = Schema {
        name: "RequestBatch",
        fields: &[
            Field { number: 1, schema: None, is_in_oneof: false },
            Field { number: 2, schema: None, is_in_oneof: false },
        ],
    };
}

pub(crate) fn convert_decode_error(error: DecodeError) -> InvalidRequest {
    InvalidRequest::new(error.to_string())
}

impl Schema {
    /// Refuses an encoded message with an unknown field, or two members of a oneof, at any depth.
    pub fn validate_fields(&self, mut input: &[u8]) -> Result<(), InvalidRequest> {
        let mut oneof_number = None;
        while !input.is_empty() {
            let (field_number, wire_type) = decode_key(&mut input).map_err(convert_decode_error)?;
            let Some(field) = self.fields.iter().find(|field| field.number == field_number) else {
                return Err(InvalidRequest::new(format!(
                    "{} has the unknown field {field_number}",
                    self.name
                )));
            };
            if field.is_in_oneof
                && let Some(earlier_number) = oneof_number.replace(field_number)
            {
                return Err(InvalidRequest::new(format!(
                    "{} has the fields {earlier_number} and {field_number} of a oneof, expected only one",
                    self.name
                )));
            }
            let field_start = input;
            skip_field(wire_type, field_number, &mut input, DecodeContext::default())
                .map_err(convert_decode_error)?;
            if let (Some(nested_schema), WireType::LengthDelimited) = (field.schema, wire_type) {
                let mut content = &field_start[..field_start.len() - input.len()];
                decode_varint(&mut content).map_err(convert_decode_error)?;
                nested_schema.validate_fields(content)?;
            }
        }
        Ok(())
    }
}
