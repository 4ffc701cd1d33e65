//! The part of V8's value serialization format that the gateway needs: it writes JSON values, and reads and
//! writes numbers and bigints. The format is defined by V8's `src/objects/value-serializer.cc`.

use kuroshio_json::MAX_SAFE_INTEGER;
use num_bigint::{BigInt, Sign};
use prost::encoding::{decode_varint, encode_varint};
use serde::de::IgnoredAny;

pub use self::canonical::canonicalize_value;

mod canonical;

const VERSION_TAG: u8 = 0xff;
/// The newest format that every stock client reads.
const FORMAT_VERSION: u8 = 15;
const HEADER: [u8; 2] = [VERSION_TAG, FORMAT_VERSION];

const NULL_TAG: u8 = b'0';
const TRUE_TAG: u8 = b'T';
const FALSE_TAG: u8 = b'F';
const INT32_TAG: u8 = b'I';
const UINT32_TAG: u8 = b'U';
const DOUBLE_TAG: u8 = b'N';
const BIGINT_TAG: u8 = b'Z';
const ONE_BYTE_STRING_TAG: u8 = b'"';
const TWO_BYTE_STRING_TAG: u8 = b'c';
const BEGIN_OBJECT_TAG: u8 = b'o';
const END_OBJECT_TAG: u8 = b'{';
const BEGIN_ARRAY_TAG: u8 = b'A';
const END_ARRAY_TAG: u8 = b'$';

/// Relabels format 16, which Deno writes and Node.js refuses, as 15. They differ only for buffers above 4 GB.
pub fn lower_format_version(mut serialized: Vec<u8>) -> Vec<u8> {
    if let [VERSION_TAG, version @ 16, ..] = &mut serialized[..] {
        *version = FORMAT_VERSION;
    }
    serialized
}

/// Returns the serialization of the string `text`.
pub fn encode_string(text: &str) -> Vec<u8> {
    let mut output = HEADER.to_vec();
    write_string(text, &mut output);
    output
}

/// Serializes the value that `JSON.parse` gives for the canonical `json_text`, whose depth is at most `MAX_JSON_DEPTH`, except that
/// an integer beyond 2^53 - 1 without an exponent is a bigint.
pub fn encode_json(json_text: &[u8]) -> serde_json::Result<Vec<u8>> {
    let mut output = HEADER.to_vec();
    let text = str::from_utf8(json_text).map_err(serde::de::Error::custom)?;
    serde_json::from_str::<IgnoredAny>(text)?;
    write_json(&mut text.trim_ascii_start(), &mut output)?;
    Ok(output)
}

fn write_tagged_integer(tag: u8, integer: usize, output: &mut Vec<u8>) {
    output.push(tag);
    encode_varint(integer as u64, output);
}

fn write_string(text: &str, output: &mut Vec<u8>) {
    if text.is_ascii() {
        write_tagged_integer(ONE_BYTE_STRING_TAG, text.len(), output);
        output.extend_from_slice(text.as_bytes());
    } else {
        write_tagged_integer(TWO_BYTE_STRING_TAG, 2 * text.encode_utf16().count(), output);
        output.extend(text.encode_utf16().flat_map(u16::to_le_bytes));
    }
}

fn decode_zigzag(zigzag: u32) -> i32 {
    (zigzag >> 1) as i32 ^ -((zigzag & 1) as i32)
}

fn write_number(number: f64, output: &mut Vec<u8>) {
    let integer = number as i32;
    if f64::from(integer).to_bits() == number.to_bits() {
        let zigzag = ((integer << 1) ^ (integer >> 31)) as u32;
        write_tagged_integer(INT32_TAG, zigzag as usize, output);
    } else {
        output.push(DOUBLE_TAG);
        output.extend(number.to_le_bytes());
    }
}

fn write_bigint(integer: &BigInt, output: &mut Vec<u8>) {
    let (sign, digits) = integer.to_u64_digits();
    let length_and_sign = (8 * digits.len()) << 1 | usize::from(sign == Sign::Minus);
    write_tagged_integer(BIGINT_TAG, length_and_sign, output);
    output.extend(digits.into_iter().flat_map(u64::to_le_bytes));
}

/// Converts the value at the start of the valid JSON `text` in one pass, and advances `text` beyond it. A `serde` visitor
/// would lose the digits of large integers.
fn write_json(text: &mut &str, output: &mut Vec<u8>) -> serde_json::Result<()> {
    let first_byte = text.as_bytes()[0];
    if matches!(first_byte, b'[' | b'{') {
        let (start_offset, mut value_count) = (output.len(), 0);
        *text = &text[1..];
        loop {
            *text = text.trim_start_matches(is_separator);
            if let Some(remainder) = text.strip_prefix([']', '}']) {
                *text = remainder;
                break;
            }
            write_json(text, output)?;
            value_count += 1;
        }
        let mut prefix = Vec::new();
        if first_byte == b'[' {
            write_tagged_integer(BEGIN_ARRAY_TAG, value_count, &mut prefix);
            // The number of named properties, and the length again.
            write_tagged_integer(END_ARRAY_TAG, 0, output);
            encode_varint(value_count as u64, output);
        } else {
            prefix.push(BEGIN_OBJECT_TAG);
            write_tagged_integer(END_OBJECT_TAG, value_count / 2, output);
        }
        output.splice(start_offset..start_offset, prefix);
    } else if first_byte == b'"' {
        let mut strings = serde_json::Deserializer::from_str(text).into_iter::<String>();
        write_string(&strings.next().expect("text starts with a string")?, output);
        *text = &text[strings.byte_offset()..];
    } else {
        let length = text.find(|character| is_separator(character) || matches!(character, ']' | '}'));
        let literal;
        (literal, *text) = text.split_at(length.unwrap_or(text.len()));
        write_literal(literal, output)?;
    }
    Ok(())
}

fn is_separator(character: char) -> bool {
    matches!(character, ',' | ':') || character.is_ascii_whitespace()
}

fn write_literal(text: &str, output: &mut Vec<u8>) -> serde_json::Result<()> {
    match text {
        "null" => output.push(NULL_TAG),
        "true" => output.push(TRUE_TAG),
        "false" => output.push(FALSE_TAG),
        _ => {
            // Unlike `serde_json`, this rounds a number beyond the range of f64 to infinity, as JavaScript does.
            let number: f64 = text.parse().map_err(serde::de::Error::custom)?;
            // A finite integer has at most 309 digits, which bounds the quadratic conversion.
            let is_large = number.is_finite() && number.abs() > MAX_SAFE_INTEGER as f64;
            match is_large.then(|| text.parse()) {
                Some(Ok(integer)) => write_bigint(&integer, output),
                _ => write_number(number, output),
            }
        }
    }
    Ok(())
}

/// A JavaScript value that can be summed.
#[derive(Debug, Clone, PartialEq, PartialOrd)]
pub enum Numeric {
    /// A `number`.
    Number(f64),
    /// A `bigint`.
    BigInt(BigInt),
}

impl Numeric {
    /// Returns `None` if `serialized` is any other value.
    pub fn decode_value(serialized: &[u8]) -> Option<Self> {
        let [VERSION_TAG, 13..=16, tag, payload @ ..] = serialized else { return None };
        if *tag == DOUBLE_TAG {
            return Some(Self::Number(f64::from_le_bytes(payload.try_into().ok()?)));
        }
        let mut remainder = payload;
        let integer = u32::try_from(decode_varint(&mut remainder).ok()?).ok()?;
        match (*tag, remainder) {
            (INT32_TAG, []) => Some(Self::Number(decode_zigzag(integer).into())),
            (UINT32_TAG, []) => Some(Self::Number(integer.into())),
            // `integer` holds the length of the magnitude above the sign bit.
            (BIGINT_TAG, magnitude) if magnitude.len() == (integer >> 1) as usize => {
                let sign = if integer & 1 == 1 { Sign::Minus } else { Sign::Plus };
                Some(Self::BigInt(BigInt::from_bytes_le(sign, magnitude)))
            }
            _ => None,
        }
    }

    /// Returns the serialization.
    pub fn encode_value(&self) -> Vec<u8> {
        let mut output = HEADER.to_vec();
        match self {
            Self::Number(number) => write_number(*number, &mut output),
            Self::BigInt(integer) => write_bigint(integer, &mut output),
        }
        output
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The expected bytes are the output of `v8.serialize` in Node.js 20.
    #[test]
    fn encodings_equal_those_of_v8() {
        let document = r#"{"a":[-1,1.5,null,true],"bc":"€"}"#;
        assert_eq!(
            hex::encode(encode_json(document.as_bytes()).unwrap()),
            "ff0f6f220161410449014e000000000000f83f3054240004220262636302ac207b02"
        );
        for (numeric, expected) in [
            (Numeric::Number(-2147483648.0), "ff0f49ffffffff0f"),
            (Numeric::Number(-0.0), "ff0f4e0000000000000080"),
            (Numeric::BigInt(0.into()), "ff0f5a00"),
            (Numeric::BigInt((-1i128 << 64).into()), "ff0f5a2100000000000000000100000000000000"),
        ] {
            assert_eq!(hex::encode(numeric.encode_value()), expected);
        }
    }

    #[test]
    fn nesting_does_not_multiply_the_conversion_time() {
        let measure_time = |depth: usize| {
            let text = "[".repeat(depth) + &["0"; 32_000].join(",") + &"]".repeat(depth);
            let started_at = std::time::Instant::now();
            encode_json(text.as_bytes()).unwrap();
            started_at.elapsed()
        };
        // The minimum excludes the runs that were preempted.
        let runs: Vec<_> = (0..30).map(|_| [1, 64].map(measure_time)).collect();
        let [flat_time, nested_time] =
            [0, 1].map(|index| runs.iter().map(|times| times[index]).min().unwrap());
        assert!(nested_time < 4 * flat_time, "depth 64 took {nested_time:?}, and depth 1 {flat_time:?}");
    }

    #[test]
    fn delimiters_in_strings_and_empty_containers_are_converted() {
        let serialized = encode_json(br#"{"":[[],{}],"]":",\"}"}"#).unwrap();
        assert_eq!(serialized, b"\xff\x0fo\"\0A\x02A\0$\0\0o{\0$\0\x02\"\x01]\"\x03,\"}{\x02");
    }

    #[test]
    fn field_name_that_serde_json_reserves_is_converted() {
        let serialized = encode_json(br#"{"$serde_json::private::RawValue":null}"#).unwrap();
        assert_eq!(serialized, b"\xff\x0fo\"\x1e$serde_json::private::RawValue0{\x01");
    }

    proptest! {
        #[test]
        fn numerics_survive_a_round_trip(numeric in prop_oneof![
            any::<f64>().prop_map(Numeric::Number),
            any::<i32>().prop_map(|integer| Numeric::Number(integer.into())),
            any::<i128>().prop_map(|integer| Numeric::BigInt(integer.into())),
        ]) {
            prop_assert_eq!(Numeric::decode_value(&numeric.encode_value()), Some(numeric));
        }

        #[test]
        fn decoded_bytes_have_a_stable_encoding(
            tag in prop::sample::select(b"IUNZ_".to_vec()),
            payload in prop::collection::vec(any::<u8>(), 0..10),
        ) {
            if let Some(numeric) = Numeric::decode_value(&[&HEADER[..], &[tag], &payload].concat()) {
                let encoded = numeric.encode_value();
                prop_assert_eq!(Numeric::decode_value(&encoded).unwrap().encode_value(), encoded);
            }
        }
    }
}
