//! Values, versionstamps and entries.

use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use kuroshio_proto::{Entry, InvalidRequest, Value, Versionstamp};

use crate::writer::Base64;
use crate::{Element, FromJson, ToJson, write_object};

const BASE64_WITH_OPTIONAL_PADDING: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

pub(crate) fn parse_base64(element: Element) -> Result<Vec<u8>, InvalidRequest> {
    BASE64_WITH_OPTIONAL_PADDING
        .decode(&*element.parse_string()?)
        .map_err(|error| element.describe_mismatch(format_args!("standard Base64 ({error})")))
}

impl FromJson for Value {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        match element.parse_object(&["int", "string", "json", "bytes", "v8"])?.get_only_field()? {
            ("int", content) => i64::from_json(content).map(Self::Int),
            ("string", content) => String::from_json(content).map(|text| Self::String(text.into())),
            ("json", content) => {
                let value =
                    Self::from_json_text(content.text).map_err(|error| content.locate_error(error))?;
                content.reserve_canonical_text(value.get_size_bytes()).map(|()| value)
            }
            ("bytes", content) => parse_base64(content).map(|bytes| Self::Bytes(bytes.into())),
            (_, content) => parse_base64(content).map(|bytes| Self::V8(bytes.into())),
        }
    }
}

impl ToJson for Value {
    fn write_json(&self, output: &mut Vec<u8>) {
        write_object(output, |object| match self {
            Self::Int(integer) => object.add_field("int", integer),
            Self::String(text) => match str::from_utf8(text) {
                Ok(text) => object.add_field("string", text),
                Err(_) => object.add_field("bytes", &Base64(text)),
            },
            Self::Json(text) => object.begin_field("json").extend_from_slice(text),
            Self::Bytes(bytes) => object.add_field("bytes", &Base64(bytes)),
            Self::V8(bytes) => object.add_field("v8", &Base64(bytes)),
        });
    }
}

impl FromJson for Versionstamp {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        element.parse_string()?.parse().map_err(|_| element.describe_mismatch("20 hex digits"))
    }
}

impl ToJson for Versionstamp {
    fn write_json(&self, output: &mut Vec<u8>) {
        let mut text = [b'"'; 22];
        hex::encode_to_slice(self.to_bytes(), &mut text[1..21]).expect("10 bytes are 20 hex digits");
        output.extend_from_slice(&text);
    }
}

impl ToJson for Entry {
    fn write_json(&self, output: &mut Vec<u8>) {
        write_object(output, |object| {
            object.add_field("key", &self.key);
            object.add_field("value", &self.value);
            object.add_field("versionstamp", &self.versionstamp);
            object.add_optional_field("expires_at_ms", &self.expires_at_ms);
        });
    }
}
