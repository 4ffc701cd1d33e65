//! The memory that escapes add to the JSON form of a result: up to five bytes for each byte of a string.

use kuroshio_proto::{InvalidRequest, ReadResponse, Value};

const MAX_ESCAPE_BYTES: usize = 5;
/// The escapes of one read. A short escape fits for every byte of the largest result.
const MAX_READ_ESCAPE_BYTES: usize = 64 << 20;

pub(super) fn count_escape_bytes(text: &[u8]) -> usize {
    let measure_escape = |byte: &u8| match byte {
        b'"' | b'\\' | b'\n' | b'\r' | b'\t' => 1,
        ..b' ' => MAX_ESCAPE_BYTES,
        _ => 0,
    };
    text.iter().map(measure_escape).sum()
}

/// Returns the part of `value` that JSON escapes.
pub(super) fn get_escaped_text(value: &Value) -> &[u8] {
    if let Value::String(text) = value { text } else { &[] }
}

/// Refuses a `response` whose JSON form could exceed the memory of a node. Only its keys count, because ranges are paged.
pub fn check_escape_bytes(response: &ReadResponse) -> Result<(), InvalidRequest> {
    let texts = response.entries.iter().flatten().map(|entry| get_escaped_text(&entry.value));
    if texts.clone().map(|text| MAX_ESCAPE_BYTES * text.len()).sum::<usize>() > MAX_READ_ESCAPE_BYTES
        && let escape_bytes = texts.map(count_escape_bytes).sum::<usize>()
        && escape_bytes > MAX_READ_ESCAPE_BYTES
    {
        return Err(InvalidRequest::new_too_large(format!(
            "JSON escapes add {escape_bytes} bytes to the result, expected at most {MAX_READ_ESCAPE_BYTES}; read fewer keys"
        )));
    }
    Ok(())
}
