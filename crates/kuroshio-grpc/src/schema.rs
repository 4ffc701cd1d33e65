//! The refusal of request fields that protobuf would skip, which would drop a condition: an unknown field, as from
//! a newer client, and all but the last member of a oneof, of which some libraries encode several.

use kuroshio_proto::InvalidRequest;
use prost::DecodeError;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

use crate::{MAX_FIELD_COUNT, RequestBatch, v1};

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
    is_repeated: bool,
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
            Field { number: 1, schema: None, is_in_oneof: false, is_repeated: true },
            Field { number: 2, schema: None, is_in_oneof: false, is_repeated: false },
        ],
    };
}

pub(crate) fn convert_decode_error(error: DecodeError) -> InvalidRequest {
    InvalidRequest::new(error.to_string()).mark_inconclusive()
}

impl Schema {
    /// Refuses an encoded message with an unknown field, or two members of a oneof, at any depth, or with more than
    /// [`MAX_FIELD_COUNT`] elements in nested lists. The error is inconclusive, because another encoding of the bundle may be
    /// valid, and a later version may know the field.
    pub fn validate_fields(&self, input: &[u8]) -> Result<(), InvalidRequest> {
        self.validate_level(input, false, &mut 0).map_err(InvalidRequest::mark_inconclusive)
    }

    fn validate_level(
        &self,
        mut input: &[u8],
        is_nested: bool,
        element_count: &mut usize,
    ) -> Result<(), InvalidRequest> {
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
            *element_count += usize::from(is_nested && field.is_repeated);
            if *element_count > MAX_FIELD_COUNT {
                return Err(InvalidRequest::new_too_large(format!(
                    "{} has list element {element_count} of the request, expected at most {MAX_FIELD_COUNT}",
                    self.name
                )));
            }
            let field_start = input;
            skip_field(wire_type, field_number, &mut input, DecodeContext::default())
                .map_err(convert_decode_error)?;
            if let (Some(nested_schema), WireType::LengthDelimited) = (field.schema, wire_type) {
                let mut content = &field_start[..field_start.len() - input.len()];
                decode_varint(&mut content).map_err(convert_decode_error)?;
                if nested_schema.name == v1::CommitRead::SCHEMA.name {
                    nested_schema.validate_level(content, true, &mut 0)?;
                } else {
                    nested_schema.validate_level(content, true, element_count)?;
                }
            }
        }
        Ok(())
    }
}
