//! The bytes that escapes add to the JSON form of a string.

use kuroshio_proto::Value;

/// The most that the escape of one byte adds.
pub const MAX_ESCAPE_BYTES: usize = 5;

/// Returns the bytes that escapes add to `text`.
pub fn count_escape_bytes(text: &[u8]) -> usize {
    let measure_escape = |byte: &u8| match byte {
        b'"' | b'\\' | b'\n' | b'\r' | b'\t' => 1,
        ..b' ' => MAX_ESCAPE_BYTES,
        _ => 0,
    };
    text.iter().map(measure_escape).sum()
}

/// Returns the part of `value` that JSON escapes.
pub fn get_escaped_text(value: &Value) -> &[u8] {
    if let Value::String(text) = value { text } else { &[] }
}
