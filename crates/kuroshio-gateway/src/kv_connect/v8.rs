//! The part of V8's value serialization format that the gateway needs: it writes JSON values, and reads and
//! writes numbers and bigints. The format is defined by V8's `src/objects/value-serializer.cc`.

use std::collections::BTreeMap;

use kuroshio_json::MAX_SAFE_INTEGER;
use num_bigint::{BigInt, Sign};
use prost::encoding::{decode_varint, encode_varint};
use serde_json::value::RawValue;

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

pub fn encode_string(text: &str) -> Vec<u8> {
    let mut output = HEADER.to_vec();
    write_string(text, &mut output);
    output
}

/// Serializes the value that `JSON.parse` gives for `json_text`, whose depth is at most `MAX_JSON_DEPTH`, except that
/// an integer beyond 2^53 - 1 without an exponent is a bigint.
pub fn encode_json(json_text: &[u8]) -> serde_json::Result<Vec<u8>> {
    let mut output = HEADER.to_vec();
    write_json(serde_json::from_slice(json_text)?, &mut output)?;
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

fn write_json(value: &RawValue, output: &mut Vec<u8>) -> serde_json::Result<()> {
    let text = value.get();
    match text.as_bytes()[0] {
        b'n' => output.push(NULL_TAG),
        b't' => output.push(TRUE_TAG),
        b'f' => output.push(FALSE_TAG),
        b'"' => write_string(&serde_json::from_str::<String>(text)?, output),
        b'[' => {
            let elements: Vec<&RawValue> = serde_json::from_str(text)?;
            write_tagged_integer(BEGIN_ARRAY_TAG, elements.len(), output);
            elements.iter().try_for_each(|element| write_json(element, output))?;
            // The number of named properties, and the length again.
            write_tagged_integer(END_ARRAY_TAG, 0, output);
            encode_varint(elements.len() as u64, output);
        }
        b'{' => {
            let fields: BTreeMap<String, &RawValue> = serde_json::from_str(text)?;
            output.push(BEGIN_OBJECT_TAG);
            for (name, field) in &fields {
                write_string(name, output);
                write_json(field, output)?;
            }
            write_tagged_integer(END_OBJECT_TAG, fields.len(), output);
        }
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
    Number(f64),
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
            (INT32_TAG, []) => Some(Self::Number(((integer >> 1) as i32 ^ -((integer & 1) as i32)).into())),
            (UINT32_TAG, []) => Some(Self::Number(integer.into())),
            // `integer` holds the length of the magnitude above the sign bit.
            (BIGINT_TAG, magnitude) if magnitude.len() == (integer >> 1) as usize => {
                let sign = if integer & 1 == 1 { Sign::Minus } else { Sign::Plus };
                Some(Self::BigInt(BigInt::from_bytes_le(sign, magnitude)))
            }
            _ => None,
        }
    }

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
