//! The binary encoding of internal messages and stored records.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The reason that bytes are not a valid encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input is truncated or holds an invalid field.
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    /// The input continues after the value.
    #[error("{0} bytes follow the encoded value, expected 0")]
    TrailingBytes(usize),
}

/// Appends the encoding of `value` to `output`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("writing to a Vec cannot fail");
}

/// Returns the size of the encoding of `value`.
pub fn measure_encoding<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::experimental::serialized_size(value).expect("every length is known")
}

/// Returns the encoding of `value`, in a buffer of exactly its size.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut output = Vec::with_capacity(measure_encoding(value));
    encode_into(value, &mut output);
    output.into()
}

/// Decodes one value from the start of `input`, and returns it with the remaining bytes.
pub fn decode_prefix<'a, T: Deserialize<'a>>(input: &'a [u8]) -> Result<(T, &'a [u8]), DecodeError> {
    Ok(postcard::take_from_bytes(input)?)
}

/// Decodes a value that occupies all of `input`.
pub fn decode<'a, T: Deserialize<'a>>(input: &'a [u8]) -> Result<T, DecodeError> {
    match decode_prefix(input)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
    }
}
