//! Keys as arrays of parts, and ranges of keys.

use kuroshio_proto::limits::{MAX_BOUND_BYTES, MAX_KEY_BYTES};
use kuroshio_proto::{BigInt, InvalidRequest, Key, KeyPart, KeyRange, MAX_BIGINT_BYTES};

use crate::value::parse_base64;
use crate::writer::{Base64, write_serialized};
use crate::{Element, FromJson, MAX_SAFE_INTEGER, Object, ToJson, write_object};

/// More decimal digits than a bigint of `MAX_BIGINT_BYTES` has. Parsing takes time quadratic in them.
const MAX_BIGINT_DIGIT_COUNT: usize = 3 * MAX_BIGINT_BYTES;
/// A key keeps all 64 bits of a NaN. Any other than these is `NAN_BITS_PREFIX` and 16 hex digits.
const NAMED_NANS: [(&str, u64); 2] = [("NaN", 0x7ff8 << 48), ("-NaN", 0xfff8 << 48)];
const NAN_BITS_PREFIX: &str = "NaN:";

impl FromJson for Key {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        let mut encoded_key = Vec::with_capacity(32);
        element.visit_elements(MAX_BOUND_BYTES, |part| {
            KeyPart::from_json(part)?.encode_into(&mut encoded_key);
            if encoded_key.len() > MAX_BOUND_BYTES {
                let message = format!("the encoded key has more than {MAX_KEY_BYTES} bytes");
                return Err(element.locate_error(InvalidRequest::new_too_large(message)));
            }
            Ok(())
        })?;
        Ok(Self(encoded_key.into_boxed_slice().into()))
    }
}

impl FromJson for KeyPart {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        match element.text.as_bytes().first() {
            Some(b'"') => String::from_json(element).map(Self::String),
            Some(b't' | b'f') => bool::from_json(element).map(Self::Boolean),
            Some(b'{') => match element.parse_object(&["bigint", "bytes", "number"])?.get_only_field()? {
                ("bigint", digits) => parse_bigint(digits).map(Self::BigInt),
                ("bytes", text) => parse_base64(text).map(Self::Bytes),
                (_, text) => parse_float(text).map(Self::Number),
            },
            _ if element.is_number() => {
                match element.text.parse::<f64>() {
                    // Adding zero turns -0 into 0, so that both spellings name one key.
                    Ok(number) if is_safe_number(number + 0.0) => Ok(Self::Number(number + 0.0)),
                    _ => Err(element
                        .describe_mismatch(r#"a magnitude of at most 2^53 - 1; use {"bigint": "DIGITS"}"#)),
                }
            }
            _ => {
                Err(element
                    .describe_mismatch(r#"a string, number, boolean, {"bigint": ...} or {"bytes": ...}"#))
            }
        }
    }
}

/// Returns whether a bare JSON number can denote `number` in a key.
fn is_safe_number(number: f64) -> bool {
    number.abs() <= MAX_SAFE_INTEGER as f64 && number.to_bits() != (-0.0f64).to_bits()
}

fn parse_float(element: Element) -> Result<f64, InvalidRequest> {
    let text = element.parse_string()?;
    if let Some((_, bits)) = NAMED_NANS.into_iter().find(|(name, _)| *name == text) {
        return Ok(f64::from_bits(bits));
    }
    if let Some(digits) = text.strip_prefix(NAN_BITS_PREFIX) {
        let number =
            u64::from_str_radix(digits, 16).ok().map(f64::from_bits).filter(|number| number.is_nan());
        return number.ok_or_else(|| element.describe_mismatch("the 16 hex digits of a NaN after `NaN:`"));
    }
    let number: f64 = text.parse().map_err(|_| element.describe_mismatch("a float in a string"))?;
    // A float is printed with either all its digits or the fewest that identify it. Any other integer is an id.
    let is_printed_form = || {
        let printed_forms = [number.to_string(), format!("{number:.0}")];
        printed_forms
            .map(|form| extract_significant_digits(&form))
            .contains(&extract_significant_digits(&text))
    };
    if number.abs() > MAX_SAFE_INTEGER as f64 && !is_printed_form() {
        return Err(
            element.describe_mismatch(r#"an integer that a float holds exactly; use {"bigint": "DIGITS"}"#)
        );
    }
    Ok(number)
}

fn extract_significant_digits(text: &str) -> String {
    let mantissa = text.chars().take_while(|character| !matches!(character, 'e' | 'E'));
    mantissa.filter(char::is_ascii_digit).collect::<String>().trim_matches('0').to_owned()
}

fn format_float(number: f64) -> String {
    match NAMED_NANS.into_iter().find(|(_, bits)| *bits == number.to_bits()) {
        Some((name, _)) => name.to_owned(),
        None if number.is_nan() => format!("{NAN_BITS_PREFIX}{:016x}", number.to_bits()),
        None => format!("{number:?}").replace("inf", "Infinity"),
    }
}

fn parse_bigint(element: Element) -> Result<BigInt, InvalidRequest> {
    let text = if element.is_number() {
        i64::from_json(element)?.to_string().into()
    } else {
        element.parse_string()?
    };
    let digits = text.strip_prefix('-').unwrap_or(&text);
    let is_decimal =
        digits.len() <= MAX_BIGINT_DIGIT_COUNT && digits.bytes().all(|byte| byte.is_ascii_digit());
    let integer = is_decimal.then(|| text.parse::<BigInt>().ok()).flatten();
    integer.filter(|integer| integer.bits() <= 8 * MAX_BIGINT_BYTES as u64).ok_or_else(|| {
        element.describe_mismatch(format_args!("a decimal integer of at most {MAX_BIGINT_BYTES} bytes"))
    })
}

/// Every stored key is a tuple. Any other key is shown as `{"raw": BASE64}`.
impl ToJson for Key {
    fn write_json(&self, output: &mut Vec<u8>) {
        match self.decode_parts() {
            Ok(parts) => parts.write_json(output),
            Err(_) => write_object(output, |object| object.add_field("raw", &Base64(self))),
        }
    }
}

impl ToJson for KeyPart {
    fn write_json(&self, output: &mut Vec<u8>) {
        match self {
            Self::String(text) => text.write_json(output),
            Self::Boolean(boolean) => boolean.write_json(output),
            Self::Bytes(bytes) => write_object(output, |object| object.add_field("bytes", &Base64(bytes))),
            Self::BigInt(integer) => {
                write_object(output, |object| object.add_field("bigint", &integer.to_string()))
            }
            Self::Number(number) if !is_safe_number(*number) => {
                write_object(output, |object| object.add_field("number", &format_float(*number)));
            }
            Self::Number(number) if number.fract() == 0.0 => (*number as i64).write_json(output),
            Self::Number(number) => write_serialized(number, output),
        }
    }
}

impl FromJson for KeyRange {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        parse_range_fields(&element.parse_object(&["prefix", "start", "end"])?)
    }
}

/// Converts the fields `prefix`, `start` and `end`. Beside `prefix`, the other two narrow its range.
pub(crate) fn parse_range_fields(object: &Object) -> Result<KeyRange, InvalidRequest> {
    let (start, end) = (object.parse_optional::<Key>("start")?, object.parse_optional::<Key>("end")?);
    match (object.parse_optional("prefix")?, start, end) {
        (Some(prefix), start, end) => {
            let range = KeyRange::from_prefix(&prefix);
            Ok(KeyRange {
                start: start.into_iter().fold(range.start, Ord::max),
                end: end.into_iter().fold(range.end, Ord::min),
            })
        }
        (None, Some(start), Some(end)) => Ok(KeyRange { start, end }),
        _ => Err(object.describe_error("is not a range, expected `prefix`, or both `start` and `end`")),
    }
}
