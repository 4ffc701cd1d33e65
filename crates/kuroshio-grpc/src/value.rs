//! Conversions of keys, values, entries and ranges.

use bytes::Bytes;
use kuroshio_proto::{Entry, InvalidRequest, Key, KeyRange, RangeToken, Value, Versionstamp};

use crate::require_field;
use crate::v1::{self, value::Kind};

/// Accepts a checked or read key if it is a valid tuple. `Bundle::validate_limits` covers written keys.
pub(crate) fn parse_key(bytes: Bytes) -> Result<Key, InvalidRequest> {
    let key = Key(bytes);
    key.validate_tuple()?;
    Ok(key)
}

/// Accepts a value from a client, and makes JSON canonical.
pub(crate) fn parse_client_value(value: Option<v1::Value>) -> Result<Value, InvalidRequest> {
    match require_field(value, "value")? {
        v1::Value { kind: Some(Kind::Json(text)) } => Value::from_json_text(&text),
        value => value.try_into(),
    }
}

/// An unset `end` would make the range empty: a count check would always hold, and a deletion remove nothing.
pub(crate) fn parse_range(range: Option<v1::KeyRange>) -> Result<KeyRange, InvalidRequest> {
    let range = require_field(range, "range")?;
    if range.end.is_empty() {
        return Err(InvalidRequest::new(
            "range.end has 0 bytes, expected at least 1; the byte 0xff follows every key",
        ));
    }
    Ok(range.into())
}

pub(crate) fn encode_versionstamp(versionstamp: Versionstamp) -> Bytes {
    Bytes::copy_from_slice(&versionstamp.to_bytes())
}

impl From<Value> for v1::Value {
    fn from(value: Value) -> Self {
        // Gateways store only valid UTF-8 in these variants, and the SDK refuses anything else.
        let convert_text = |text: Bytes| {
            String::from_utf8(text.into())
                .unwrap_or_else(|error| String::from_utf8_lossy(error.as_bytes()).into_owned())
        };
        let kind = match value {
            Value::Int(number) => Kind::Int(number),
            Value::Bytes(bytes) => Kind::Bytes(bytes),
            Value::String(text) => Kind::String(convert_text(text)),
            Value::Json(text) => Kind::Json(convert_text(text)),
            Value::V8(bytes) => Kind::V8(bytes),
        };
        Self { kind: Some(kind) }
    }
}

/// Takes JSON text as canonical, which holds for a value from a gateway.
impl TryFrom<v1::Value> for Value {
    type Error = InvalidRequest;

    fn try_from(value: v1::Value) -> Result<Self, InvalidRequest> {
        Ok(match require_field(value.kind, "value.kind")? {
            Kind::Int(number) => Self::Int(number),
            Kind::Bytes(bytes) => Self::Bytes(bytes),
            Kind::String(text) => Self::String(text.into()),
            Kind::Json(text) => Self::Json(text.into()),
            Kind::V8(bytes) => Self::V8(bytes),
        })
    }
}

impl From<Entry> for v1::Entry {
    fn from(entry: Entry) -> Self {
        Self {
            key: entry.key.0,
            value: Some(entry.value.into()),
            versionstamp: encode_versionstamp(entry.versionstamp),
            expires_at_ms: entry.expires_at_ms,
        }
    }
}

impl TryFrom<v1::Entry> for Entry {
    type Error = InvalidRequest;

    fn try_from(entry: v1::Entry) -> Result<Self, InvalidRequest> {
        Ok(Self {
            key: Key(entry.key),
            value: require_field(entry.value, "value")?.try_into()?,
            versionstamp: Versionstamp::from_bytes(&entry.versionstamp)?,
            expires_at_ms: entry.expires_at_ms,
        })
    }
}

impl From<KeyRange> for v1::KeyRange {
    fn from(range: KeyRange) -> Self {
        Self { start: range.start.0, end: range.end.0 }
    }
}

impl From<v1::KeyRange> for KeyRange {
    fn from(range: v1::KeyRange) -> Self {
        Self { start: Key(range.start), end: Key(range.end) }
    }
}

impl From<RangeToken> for v1::RangeToken {
    fn from(token: RangeToken) -> Self {
        Self { range: Some(token.range.into()), digest: Bytes::copy_from_slice(&token.digest) }
    }
}

impl TryFrom<v1::RangeToken> for RangeToken {
    type Error = InvalidRequest;

    fn try_from(token: v1::RangeToken) -> Result<Self, InvalidRequest> {
        let digest = (*token.digest).try_into().map_err(|_| {
            InvalidRequest::new(format!("digest has {} bytes, expected 16", token.digest.len()))
        })?;
        Ok(Self { range: require_field(token.range, "range")?.into(), digest })
    }
}
