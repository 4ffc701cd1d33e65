//! The tuple encoding of keys, shared with Deno KV and FoundationDB. Encoded keys sort like their tuples:
//! part by part, and across types as bytes < string < bigint < number < boolean.

pub use num_bigint::BigInt;
use num_bigint::Sign;

use crate::{InvalidRequest, Key};

const BYTES_TAG: u8 = 0x01;
const STRING_TAG: u8 = 0x02;
const LONG_NEGATIVE_TAG: u8 = 0x0b;
/// An integer of n <= 8 bytes has the tag `ZERO_TAG + n`, or `ZERO_TAG - n` if it is negative.
const ZERO_TAG: u8 = 0x14;
const LONG_POSITIVE_TAG: u8 = 0x1d;
const NUMBER_TAG: u8 = 0x21;
const FALSE_TAG: u8 = 0x26;
const TRUE_TAG: u8 = 0x27;
const SIGN_BIT: u64 = 1 << 63;

/// The magnitude of a bigint key part, whose length is encoded in one byte.
pub const MAX_BIGINT_BYTES: usize = 255;

/// One element of a key tuple.
#[derive(Debug, Clone, PartialEq)]
pub enum KeyPart {
    /// Opaque bytes.
    Bytes(Vec<u8>),
    /// Text.
    String(String),
    /// An integer of at most [`MAX_BIGINT_BYTES`] bytes.
    BigInt(BigInt),
    /// A JavaScript number.
    Number(f64),
    /// A boolean.
    Boolean(bool),
}

macro_rules! convert_to_key_part {
    ($($source:ty => $variant:ident),* $(,)?) => {
        $(impl From<$source> for KeyPart {
            fn from(source: $source) -> Self {
                Self::$variant(source.into())
            }
        })*
    };
}

// There is no conversion from 64-bit integers: a number would round them, and a bigint is a different key.
convert_to_key_part!(
    &[u8] => Bytes, Vec<u8> => Bytes, &str => String, &String => String, String => String, BigInt => BigInt,
    u32 => Number, i32 => Number, bool => Boolean,
);

/// `-0.0` becomes `0.0`, as in JSON keys. `KeyPart::Number(-0.0)` names the separate key that Deno clients can write.
impl From<f64> for KeyPart {
    fn from(number: f64) -> Self {
        Self::Number(if number == 0.0 { 0.0 } else { number })
    }
}

/// Builds a [`Key`] from parts, as in `key!["gold", 42]`.
#[macro_export]
macro_rules! key {
    ($($part:expr),* $(,)?) => {
        $crate::Key::from_parts(&[$($crate::KeyPart::from($part)),*])
    };
}

impl KeyPart {
    /// Appends the encoded part to `output`. A bigint above [`MAX_BIGINT_BYTES`] has no encoding: it is
    /// written as a byte that begins no part, so that the key fails validation.
    pub fn encode_into(&self, output: &mut Vec<u8>) {
        match self {
            Self::Bytes(bytes) => encode_escaped(BYTES_TAG, bytes, output),
            Self::String(text) => encode_escaped(STRING_TAG, text.as_bytes(), output),
            Self::BigInt(integer) => encode_bigint(integer, output),
            Self::Number(number) => {
                let bits = number.to_bits();
                let ordered_bits = if bits & SIGN_BIT == 0 { bits ^ SIGN_BIT } else { !bits };
                output.push(NUMBER_TAG);
                output.extend_from_slice(&ordered_bits.to_be_bytes());
            }
            Self::Boolean(boolean) => output.push(if *boolean { TRUE_TAG } else { FALSE_TAG }),
        }
    }
}

impl Key {
    /// Encodes a tuple.
    pub fn from_parts(parts: &[KeyPart]) -> Self {
        let mut output = Vec::with_capacity(32);
        for part in parts {
            part.encode_into(&mut output);
        }
        Self(output.into())
    }

    /// Decodes the tuple. Only the bytes that [`Key::from_parts`] produces are accepted.
    pub fn decode_parts(&self) -> Result<Vec<KeyPart>, InvalidRequest> {
        let mut parts = Vec::new();
        visit_parts(self, |part, payload| parts.push(decode_part(part[0], payload)))?;
        Ok(parts)
    }

    /// Checks, without allocating, that the key is an encoded tuple.
    pub fn validate_tuple(&self) -> Result<(), InvalidRequest> {
        visit_parts(self, |_, _| {})
    }
}

/// Returns the encoding of each part of the tuple `key`.
pub fn split_encoded_parts(key: &[u8]) -> Result<Vec<&[u8]>, InvalidRequest> {
    let mut parts = Vec::new();
    visit_parts(key, |part, _| parts.push(part))?;
    Ok(parts)
}

/// Iterates over the lengths of the tuples that begin `key`, including the empty one. The rest of `key` may be any bytes.
pub fn iter_part_offsets(key: &[u8]) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(0), |&offset| {
        let (&tag, body) = key[offset..].split_first()?;
        Some(key.len() - split_payload(tag, body)?.1.len())
    })
}

/// Visits the encoding and the payload of each part of `key`.
fn visit_parts<'a>(key: &'a [u8], mut visitor: impl FnMut(&'a [u8], &'a [u8])) -> Result<(), InvalidRequest> {
    let mut input = key;
    while let Some((&tag, body)) = input.split_first() {
        let (payload, remainder) = split_payload(tag, body).ok_or_else(|| {
            let offset = key.len() - input.len();
            InvalidRequest::new(format!("key has an invalid tuple part with tag {tag:#04x} at byte {offset}"))
        })?;
        visitor(&input[..input.len() - remainder.len()], payload);
        input = remainder;
    }
    Ok(())
}

fn encode_escaped(tag: u8, bytes: &[u8], output: &mut Vec<u8>) {
    output.push(tag);
    for &byte in bytes {
        output.push(byte);
        if byte == 0 {
            output.push(0xff);
        }
    }
    output.push(0);
}

/// Negative integers invert their length and magnitude, so that larger magnitudes sort first.
fn get_inversion_mask(is_negative: bool) -> u8 {
    if is_negative { 0xff } else { 0 }
}

/// Appends the part `KeyPart::BigInt(integer)`, without an allocation.
pub(crate) fn encode_unsigned(integer: u64, output: &mut Vec<u8>) {
    let magnitude = &integer.to_be_bytes()[integer.leading_zeros() as usize / 8..];
    output.push(ZERO_TAG + magnitude.len() as u8);
    output.extend_from_slice(magnitude);
}

fn encode_bigint(integer: &BigInt, output: &mut Vec<u8>) {
    let (sign, magnitude) = integer.to_bytes_be();
    let mask = get_inversion_mask(sign == Sign::Minus);
    match (sign, u8::try_from(magnitude.len())) {
        (Sign::NoSign, _) => return output.push(ZERO_TAG),
        (_, Err(_)) => return output.push(LONG_POSITIVE_TAG + 1),
        (Sign::Plus, Ok(length @ ..=8)) => output.push(ZERO_TAG + length),
        (Sign::Minus, Ok(length @ ..=8)) => output.push(ZERO_TAG - length),
        (Sign::Plus, Ok(length)) => output.extend([LONG_POSITIVE_TAG, length]),
        (Sign::Minus, Ok(length)) => output.extend([LONG_NEGATIVE_TAG, !length]),
    }
    output.extend(magnitude.iter().map(|byte| byte ^ mask));
}

/// Splits `body` into the payload of a valid part with `tag` and the following parts.
fn split_payload(tag: u8, body: &[u8]) -> Option<(&[u8], &[u8])> {
    match tag {
        BYTES_TAG | STRING_TAG => {
            let end =
                (0..body.len()).find(|&index| body[index] == 0 && body.get(index + 1) != Some(&0xff))?;
            let payload = &body[..end];
            let is_valid =
                tag == BYTES_TAG || iter_unescaped(payload).all(|text| str::from_utf8(text).is_ok());
            is_valid.then_some((payload, &body[end + 1..]))
        }
        LONG_NEGATIVE_TAG..=LONG_POSITIVE_TAG => {
            let mask = get_inversion_mask(tag < ZERO_TAG);
            let (length, body) = match tag {
                LONG_NEGATIVE_TAG | LONG_POSITIVE_TAG => {
                    let (length, body) = body.split_first().filter(|(length, _)| *length ^ mask > 8)?;
                    (length ^ mask, body)
                }
                _ => (tag.abs_diff(ZERO_TAG), body),
            };
            // A leading zero would give one integer two encodings.
            body.split_at_checked(length.into()).filter(|(magnitude, _)| magnitude.first() != Some(&mask))
        }
        NUMBER_TAG => body.split_at_checked(8),
        FALSE_TAG | TRUE_TAG => Some((&[], body)),
        _ => None,
    }
}

/// Iterates over the segments of `payload` between its escape bytes.
fn iter_unescaped(payload: &[u8]) -> impl Iterator<Item = &[u8]> {
    let segments = payload.split_inclusive(|&byte| byte == 0).enumerate();
    segments.map(|(index, segment)| if index == 0 { segment } else { &segment[1..] })
}

fn decode_part(tag: u8, payload: &[u8]) -> KeyPart {
    let unescape_payload = || iter_unescaped(payload).flatten().copied().collect::<Vec<u8>>();
    match tag {
        BYTES_TAG => KeyPart::Bytes(unescape_payload()),
        STRING_TAG => KeyPart::String(String::from_utf8(unescape_payload()).expect("validated as UTF-8")),
        NUMBER_TAG => {
            let bits = u64::from_be_bytes(payload.try_into().expect("validated as 8 bytes"));
            KeyPart::Number(f64::from_bits(if bits & SIGN_BIT == 0 { !bits } else { bits ^ SIGN_BIT }))
        }
        FALSE_TAG | TRUE_TAG => KeyPart::Boolean(tag == TRUE_TAG),
        _ => {
            let mask = get_inversion_mask(tag < ZERO_TAG);
            let magnitude: Vec<u8> = payload.iter().map(|byte| byte ^ mask).collect();
            KeyPart::BigInt(BigInt::from_bytes_be(
                if tag < ZERO_TAG { Sign::Minus } else { Sign::Plus },
                &magnitude,
            ))
        }
    }
}
