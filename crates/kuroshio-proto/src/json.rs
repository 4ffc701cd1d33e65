//! The canonical form of JSON values, in which equal documents have equal bytes.
//!
//! `serde_json` validates the syntax. One pass over the valid text then removes whitespace, sorts the fields
//! of each object by their UTF-8 bytes, and respells strings and numbers. A number is handled as decimal
//! digits and never as a float, so no digit is lost. The pass stops at the first exceeded limit.

use std::borrow::Cow;

use bytes::Bytes;
use serde::de::IgnoredAny;

use crate::limits::{MAX_JSON_DEPTH, MAX_VALUE_BYTES};
use crate::{InvalidRequest, Value};

/// The number of zeros after the last significant digit above which a number is written with an exponent.
const MAX_TRAILING_ZERO_COUNT: i64 = 20;
/// The number of zeros after `0.` above which a number is written with an exponent.
const MAX_LEADING_ZERO_COUNT: i64 = 5;

impl Value {
    /// Converts JSON `text` to a canonical [`Value::Json`]. It refuses invalid syntax, a duplicate field, an
    /// unpaired surrogate, nesting beyond `MAX_JSON_DEPTH` and a result beyond `MAX_VALUE_BYTES`.
    pub fn from_json_text(text: &str) -> Result<Self, InvalidRequest> {
        canonicalize_json(text).map(Self::Json)
    }
}

pub(crate) fn canonicalize_json(text: &str) -> Result<Bytes, InvalidRequest> {
    serde_json::from_str::<IgnoredAny>(text).map_err(describe_syntax_error)?;
    let mut writer =
        CanonicalWriter { input: text, output: Vec::with_capacity(text.len().min(MAX_VALUE_BYTES)) };
    writer.write_value(0)?;
    Ok(writer.output.into())
}

/// Returns the one spelling of the value of `number_text`, which must be a valid JSON number. `100`, `100.0`
/// and `1e2` all become `100`, and `-0` becomes `0`.
pub fn canonicalize_json_number(number_text: &str) -> Result<Cow<'_, str>, InvalidRequest> {
    let (sign, magnitude) = number_text.split_at(usize::from(number_text.starts_with('-')));
    if is_plain_and_canonical(magnitude) && number_text != "-0" {
        return Ok(number_text.into());
    }
    let (mantissa, exponent) = magnitude.split_once(['e', 'E']).unwrap_or((magnitude, "0"));
    let (integer_part, fraction_part) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let all_digits = [integer_part, fraction_part].concat();
    let unpadded_digits = all_digits.trim_start_matches('0');
    let digits = unpadded_digits.trim_end_matches('0');
    if digits.is_empty() {
        return Ok("0".into());
    }
    // The exponent with one digit before the decimal point.
    let scientific_exponent = exponent
        .parse::<i64>()
        .ok()
        .and_then(|exponent| {
            exponent.checked_add(unpadded_digits.len() as i64 - fraction_part.len() as i64 - 1)
        })
        .and_then(|exponent| i32::try_from(exponent).ok())
        .ok_or_else(|| {
            InvalidRequest::new(format!("the exponent {exponent:.24} of a JSON number exceeds 32 bits"))
        })?;
    let point_index = i64::from(scientific_exponent) + 1;
    let trailing_zero_count = point_index - digits.len() as i64;
    Ok(Cow::Owned(if (0..=MAX_TRAILING_ZERO_COUNT).contains(&trailing_zero_count) {
        [sign, digits, &"0".repeat(trailing_zero_count as usize)].concat()
    } else if point_index > 0 && trailing_zero_count < 0 {
        let (before_point, after_point) = digits.split_at(point_index as usize);
        [sign, before_point, ".", after_point].concat()
    } else if (0..=MAX_LEADING_ZERO_COUNT).contains(&-point_index) {
        [sign, "0.", &"0".repeat(-point_index as usize), digits].concat()
    } else {
        let (first_digit, other_digits) = digits.split_at(1);
        let point = if other_digits.is_empty() { "" } else { "." };
        format!("{sign}{first_digit}{point}{other_digits}e{scientific_exponent:+}")
    }))
}

/// Recognizes, without allocating, the common numbers that need no change.
fn is_plain_and_canonical(magnitude: &str) -> bool {
    let has_exponent = magnitude.bytes().any(|byte| byte.is_ascii_alphabetic());
    let has_padded_fraction = magnitude.ends_with('0') && magnitude.bytes().any(|byte| byte == b'.');
    let is_short = magnitude.len() <= MAX_TRAILING_ZERO_COUNT as usize;
    is_short && !has_exponent && !has_padded_fraction && !magnitude.starts_with("0.00")
}

/// Returns the canonical text of the JSON string with `content`.
pub fn quote_json_string(content: &str) -> String {
    serde_json::to_string(content).expect("every string has a JSON form")
}

/// Most strings are short, and end sooner than a call of `memchr2` would, so their words are tested first.
#[inline]
fn find_quote_or_backslash(text: &[u8]) -> Option<usize> {
    const LOW_BITS: u64 = u64::MAX / 0xff;
    // The lowest byte that equals `byte` is the lowest one with its high bit set.
    let match_byte = |word: u64, byte: u8| {
        let difference = word ^ (LOW_BITS * u64::from(byte));
        difference.wrapping_sub(LOW_BITS) & !difference & (LOW_BITS << 7)
    };
    for (index, word) in text.as_chunks().0.iter().take(4).map(|word| u64::from_le_bytes(*word)).enumerate() {
        let matches = match_byte(word, b'"') | match_byte(word, b'\\');
        if matches != 0 {
            return Some(8 * index + matches.trailing_zeros() as usize / 8);
        }
    }
    memchr::memchr2(b'"', b'\\', text)
}

/// Returns the length, with both quotes, of the string at the start of `text`.
#[inline]
pub fn measure_json_string(text: &[u8]) -> usize {
    let mut index = 1;
    while let Some(offset) = text.get(index..).and_then(find_quote_or_backslash) {
        if text[index + offset] == b'"' {
            return index + offset + 1;
        }
        index += offset + 2;
    }
    text.len()
}

fn describe_syntax_error(error: serde_json::Error) -> InvalidRequest {
    InvalidRequest::new(format!("the JSON value is invalid: {error}"))
}

/// Consumes `input`, whose syntax is valid, and appends its canonical form to `output`.
struct CanonicalWriter<'a> {
    input: &'a str,
    output: Vec<u8>,
}

impl<'a> CanonicalWriter<'a> {
    fn take_prefix(&mut self, length: usize) -> &'a str {
        let (prefix, remainder) = self.input.split_at(length);
        self.input = remainder;
        prefix
    }

    /// Skips whitespace and separators, and returns the first byte of the next token.
    fn peek_token(&mut self) -> u8 {
        let is_separator = |byte: &u8| matches!(byte, b' ' | b'\t' | b'\r' | b'\n' | b',' | b':');
        self.take_prefix(self.input.bytes().take_while(is_separator).count());
        self.input.as_bytes()[0]
    }

    fn write_value(&mut self, depth: usize) -> Result<(), InvalidRequest> {
        match self.peek_token() {
            b'[' | b'{' if depth == MAX_JSON_DEPTH => {
                return Err(InvalidRequest::new(format!(
                    "the nesting depth of the JSON value exceeds {MAX_JSON_DEPTH}"
                )));
            }
            b'[' => self.write_array(depth + 1)?,
            b'{' => self.write_object(depth + 1)?,
            b'"' => drop(self.write_string()?),
            first_byte => {
                let is_in_token = |byte: &u8| byte.is_ascii_alphanumeric() || b"+-.".contains(byte);
                let token = self.take_prefix(self.input.bytes().take_while(is_in_token).count());
                let is_keyword = first_byte.is_ascii_alphabetic();
                let spelling = if is_keyword { token.into() } else { canonicalize_json_number(token)? };
                self.output.extend_from_slice(spelling.as_bytes());
            }
        }
        if self.output.len() > MAX_VALUE_BYTES {
            return Err(InvalidRequest::new_too_large(format!(
                "the JSON value has more than {MAX_VALUE_BYTES} bytes in canonical form"
            )));
        }
        Ok(())
    }

    /// Writes the string at the start of `input`, and returns its content.
    fn write_string(&mut self) -> Result<Cow<'a, str>, InvalidRequest> {
        let after_quote = &self.input[1..];
        let length = after_quote.bytes().take_while(|byte| !matches!(byte, b'"' | b'\\')).count();
        if after_quote.as_bytes()[length] == b'"' {
            let content = &after_quote[..length];
            let token = self.take_prefix(content.len() + 2);
            self.output.extend_from_slice(token.as_bytes());
            return Ok(content.into());
        }
        let mut strings = serde_json::Deserializer::from_str(self.input).into_iter::<String>();
        let content = strings.next().expect("input starts with a quote").map_err(describe_syntax_error)?;
        self.take_prefix(strings.byte_offset());
        serde_json::to_writer(&mut self.output, &content).expect("writing to a Vec cannot fail");
        Ok(content.into())
    }

    fn write_array(&mut self, depth: usize) -> Result<(), InvalidRequest> {
        self.take_prefix(1);
        self.output.push(b'[');
        let start = self.output.len();
        while self.peek_token() != b']' {
            if self.output.len() > start {
                self.output.push(b',');
            }
            self.write_value(depth)?;
        }
        self.take_prefix(1);
        self.output.push(b']');
        Ok(())
    }

    fn write_object(&mut self, depth: usize) -> Result<(), InvalidRequest> {
        self.take_prefix(1);
        self.output.push(b'{');
        let start = self.output.len();
        // Each field's name, and the position of its text relative to `start`.
        let mut fields = Vec::new();
        while self.peek_token() != b'}' {
            if !fields.is_empty() {
                self.output.push(b',');
            }
            let field_start = self.output.len() - start;
            let name = self.write_string()?;
            self.output.push(b':');
            self.write_value(depth)?;
            fields.push((name, field_start..self.output.len() - start));
        }
        if !fields.is_sorted_by(|left, right| left.0 < right.0) {
            fields.sort_unstable_by(|left, right| left.0.cmp(&right.0));
            if let Some(pair) = fields.windows(2).find(|pair| pair[0].0 == pair[1].0) {
                let name = &pair[0].0;
                return Err(InvalidRequest::new(format!(
                    "the JSON value has the duplicate field `{name:.64}`"
                )));
            }
            let unsorted_text = self.output.split_off(start);
            for (_, range) in fields {
                if self.output.len() > start {
                    self.output.push(b',');
                }
                self.output.extend_from_slice(&unsorted_text[range]);
            }
        }
        self.take_prefix(1);
        self.output.push(b'}');
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn canonicalize_text(text: &str) -> Result<String, InvalidRequest> {
        let Value::Json(bytes) = Value::from_json_text(text)? else { panic!("expected Value::Json") };
        Ok(String::from_utf8(bytes.to_vec()).unwrap())
    }

    #[test]
    fn equal_documents_have_one_spelling() {
        for (expected, spellings) in [
            ("100", &["100", "100.0", "1e2", "1E+2", "0.001e5", "10000e-2", " 100\r\n"][..]),
            ("0", &["-0", "0.0", "-0e99999999999999999999"]),
            ("-1.5", &["-1.50", "-15e-1"]),
            ("0.000001", &["1e-6"]),
            ("1.2e-7", &["0.00000012"]),
            ("100000000000000000000", &["1e20"]),
            ("1e+21", &["1000000000000000000000", "10e20"]),
            ("123456789012345678901234567890", &["1.2345678901234567890123456789e29"]),
            ("0.1000000000000000000000001", &["1.000000000000000000000001E-1"]),
            ("\"é/\\n\\\"😀\"", &[r#""\u00e9\/\u000A\"\ud83d\ude00""#]),
            (
                r#"{"a":[true,null,{}],"b":{"c":[],"d":1}}"#,
                &[r#"{"b":{"d":1.0, "c":[ ]}, "\u0061" : [true,null,{ }]}"#],
            ),
        ] {
            for spelling in spellings.iter().chain([&expected]) {
                assert_eq!(canonicalize_text(spelling).unwrap(), expected, "input {spelling}");
            }
        }
    }

    #[test]
    fn invalid_documents_name_the_cause() {
        let nest_arrays = |depth| "[".repeat(depth) + &"]".repeat(depth);
        let quote_letters = |length| format!("\"{}\"", "a".repeat(length));
        assert!(canonicalize_text(&nest_arrays(MAX_JSON_DEPTH)).is_ok());
        assert!(canonicalize_text(&quote_letters(MAX_VALUE_BYTES - 2)).is_ok());
        for (text, expected) in [
            (r#"{"a":1,"\u0061":2}"#.to_owned(), "duplicate field `a`"),
            (r#""\ud83d""#.to_owned(), "is invalid"),
            ("[1,]".to_owned(), "is invalid"),
            ("1 2".to_owned(), "trailing characters"),
            (String::new(), "EOF"),
            ("1e99999999999".to_owned(), "exponent 99999999999"),
            (nest_arrays(MAX_JSON_DEPTH + 1), "nesting depth"),
            (nest_arrays(1_000_000), "nesting depth"),
            (quote_letters(MAX_VALUE_BYTES - 1), "more than 262144 bytes"),
        ] {
            let message = canonicalize_text(&text).unwrap_err().message;
            assert!(message.contains(expected), "message {message:?} lacks {expected:?}");
        }
    }

    fn generate_document() -> impl Strategy<Value = serde_json::Value> {
        let leaf = prop_oneof![
            any::<Option<bool>>().prop_map(serde_json::Value::from),
            any::<i64>().prop_map(serde_json::Value::from),
            "(?s).{0,8}".prop_map(serde_json::Value::from),
        ];
        leaf.prop_recursive(4, 32, 6, |inner| {
            prop_oneof![
                prop::collection::vec(inner.clone(), 0..6).prop_map(serde_json::Value::from),
                prop::collection::btree_map("(?s).{0,4}", inner, 0..6).prop_map(serde_json::Value::from_iter),
            ]
        })
    }

    proptest! {
        #[test]
        fn canonical_form_equals_sorted_compact_json(document in generate_document()) {
            prop_assert_eq!(canonicalize_text(&format!("{document:#}")).unwrap(), document.to_string());
        }

        #[test]
        fn numbers_keep_their_value(text in r"-?(0|[1-9][0-9]{0,25})(\.[0-9]{1,25})?([eE][-+]?[0-9]{1,2})?") {
            let canonical_text = canonicalize_text(&text).unwrap();
            prop_assert_eq!(canonical_text.parse::<f64>(), text.parse::<f64>());
            prop_assert_eq!(canonicalize_text(&canonical_text).unwrap(), canonical_text);
        }

        #[test]
        fn accepted_text_is_a_fixed_point(text in r#"[\[\]{}",:\\ 01e.u-]{0,10}"#) {
            if let Ok(canonical_text) = canonicalize_text(&text) {
                prop_assert_eq!(canonicalize_text(&canonical_text).unwrap(), canonical_text);
            }
        }
    }
}
