//! The binary encoding of internal messages and stored records.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};

thread_local! {
    /// The input of the running [`decode_shared`]. Serde passes no context to the decoder of a field.
    static SHARED_INPUT: RefCell<Option<Bytes>> = const { RefCell::new(None) };
    /// The buffer of [`encode`], which nested calls find empty.
    static SCRATCH_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Up to this size, copying an encoding is cheaper than measuring it first.
const MAX_SCRATCH_BYTES: usize = 4096;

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
    postcard::serialize_with_flavor(value, Appender { output, max_bytes: usize::MAX })
        .expect("writing to a Vec cannot fail");
}

/// The output of [`encode_into`]. The flavors of `postcard` call `memcpy` for every tag and length.
struct Appender<'a> {
    output: &'a mut Vec<u8>,
    /// The size of `output` above which the encoding fails.
    max_bytes: usize,
}

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            _ if self.output.len() + bytes.len() > self.max_bytes => {
                return Err(postcard::Error::SerializeBufferFull);
            }
            &[byte] => self.output.push(byte),
            _ => self.output.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Returns the size of the encoding of `value`.
pub fn measure_encoding<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::experimental::serialized_size(value).expect("every length is known")
}

/// Returns the encoding of `value`, in a buffer of exactly its size.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut scratch = SCRATCH_BUFFER.take();
    scratch.clear();
    let result = postcard::serialize_with_flavor(
        value,
        Appender { output: &mut scratch, max_bytes: MAX_SCRATCH_BYTES },
    );
    let encoding = result.map(|()| Bytes::copy_from_slice(&scratch));
    SCRATCH_BUFFER.set(scratch);
    if let Ok(encoding) = encoding {
        return encoding;
    }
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

/// The input of [`decode_bounded`].
struct BoundedInput<'a> {
    input: postcard::de_flavors::Slice<'a>,
    remaining_count: usize,
}

impl<'a> postcard::de_flavors::Flavor<'a> for BoundedInput<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.remaining_count =
            self.remaining_count.checked_sub(1).ok_or(postcard::Error::DeserializeBadEncoding)?;
        self.input.pop()
    }

    fn try_take_n(&mut self, length: usize) -> postcard::Result<&'a [u8]> {
        self.input.try_take_n(length)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.input.finalize()
    }
}

/// Like [`decode`], but fails after `max_structure_bytes` of tags, lengths and numbers. Every element has at least one such
/// byte, so this bounds the memory of the result beyond its keys and values.
pub fn decode_bounded<'a, T: Deserialize<'a>>(
    input: &'a [u8],
    max_structure_bytes: usize,
) -> Result<T, DecodeError> {
    let input =
        BoundedInput { input: postcard::de_flavors::Slice::new(input), remaining_count: max_structure_bytes };
    let mut deserializer = postcard::Deserializer::from_flavor(input);
    let value = T::deserialize(&mut deserializer)?;
    match deserializer.finalize()? {
        [] => Ok(value),
        remainder => Err(DecodeError::TrailingBytes(remainder.len())),
    }
}

/// Like [`decode`], but keys and values are slices of `input`, so each of them retains all of its memory.
pub fn decode_shared<'a, T: Deserialize<'a>>(input: &'a Bytes) -> Result<T, DecodeError> {
    SHARED_INPUT.set(Some(input.clone()));
    let result = decode(input);
    SHARED_INPUT.set(None);
    result
}

/// Decodes a field as a slice of the input of [`decode_shared`], and otherwise as a copy.
pub fn deserialize_bytes<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Bytes, D::Error> {
    SHARED_INPUT.with_borrow(|input| match input {
        Some(input) => <&[u8]>::deserialize(deserializer).map(|bytes| input.slice_ref(bytes)),
        None => Bytes::deserialize(deserializer),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_has_its_exact_capacity_on_both_sides_of_the_scratch_limit() {
        for size_bytes in (MAX_SCRATCH_BYTES - 8..MAX_SCRATCH_BYTES + 8).chain([0, 100_000, 1]) {
            // `Bytes` is one slice, and a `Vec` consists of single bytes.
            let content = vec![7_u8; size_bytes];
            for encoding in [encode(&(Bytes::from(content.clone()), 300_u32)), encode(&(&content, 300_u32))] {
                assert_eq!(decode(&encoding), Ok((content.clone(), 300_u32)));
                assert_eq!(Vec::from(encoding).capacity(), measure_encoding(&(&content, 300_u32)));
            }
            assert!(SCRATCH_BUFFER.with_borrow(Vec::capacity) <= 2 * MAX_SCRATCH_BYTES);
        }
    }
}
