//! Exact arithmetic on JSON numbers.

use num_bigint::BigInt;

use crate::canonicalize_json_number;
use crate::limits::MAX_DECIMAL_DIGIT_COUNT;

/// The number `mantissa * 10^exponent`.
struct Decimal {
    mantissa: BigInt,
    exponent: i64,
}

impl Decimal {
    /// Returns `None` unless the canonical JSON `text` is a number within `MAX_DECIMAL_DIGIT_COUNT`.
    fn parse_text(text: &str) -> Option<Self> {
        let (digits, exponent) = text.split_once('e').unwrap_or((text, "0"));
        let (integer_digits, fraction_digits) = digits.split_once('.').unwrap_or((digits, ""));
        let exponent = i64::from(exponent.parse::<i32>().ok()?);
        let integer_digit_count = integer_digits.trim_start_matches('-').len() as i64 + exponent;
        let fraction_digit_count = fraction_digits.len() as i64 - exponent;
        if integer_digit_count.max(fraction_digit_count) > MAX_DECIMAL_DIGIT_COUNT {
            return None;
        }
        let mantissa = [integer_digits, fraction_digits].concat().parse().ok()?;
        Some(Self { mantissa, exponent: -fraction_digit_count })
    }

    /// Returns both mantissas for a common exponent, and that exponent.
    fn align_with(&self, other: &Self) -> (BigInt, BigInt, i64) {
        let exponent = self.exponent.min(other.exponent);
        let scale_mantissa =
            |number: &Self| &number.mantissa * BigInt::from(10).pow((number.exponent - exponent) as u32);
        (scale_mantissa(self), scale_mantissa(other), exponent)
    }
}

/// Returns whether the canonical JSON `text` is a number that the functions of this module accept.
pub(crate) fn is_supported_number(text: &str) -> bool {
    text.parse::<i64>().is_ok() || Decimal::parse_text(text).is_some()
}

/// Returns the canonical text of a sum, or `None` if an operand is not a supported number.
pub fn add_json_numbers(left: &str, right: &str) -> Option<String> {
    if let (Ok(left), Ok(right)) = (left.parse::<i64>(), right.parse::<i64>()) {
        return Some((i128::from(left) + i128::from(right)).to_string());
    }
    let (left, right, exponent) = Decimal::parse_text(left)?.align_with(&Decimal::parse_text(right)?);
    Some(canonicalize_json_number(&format!("{}e{exponent}", left + right)).ok()?.into_owned())
}

/// Returns whether both texts are supported numbers, and `lower` is at most `upper`.
pub fn are_json_numbers_ordered(lower: &str, upper: &str) -> bool {
    if let (Ok(lower), Ok(upper)) = (lower.parse::<i64>(), upper.parse::<i64>()) {
        return lower <= upper;
    }
    Decimal::parse_text(lower).zip(Decimal::parse_text(upper)).is_some_and(|(lower, upper)| {
        let (lower, upper, _) = lower.align_with(&upper);
        lower <= upper
    })
}
