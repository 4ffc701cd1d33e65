//! The operations of a JSON patch (RFC 6902), and the further operation `increment`.
//!
//! Each `path` and `from` is a JSON pointer (RFC 6901), such as `/items/0/level`.

use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::InvalidRequest;
use crate::decimal::{are_json_numbers_ordered, is_supported_number};
use crate::json::{canonicalize_json, quote_json_string};
use crate::limits::MAX_DECIMAL_DIGIT_COUNT;

/// JSON text in the canonical form of [`crate::Value::Json`]. `parse` converts any JSON text.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct JsonText(#[serde(deserialize_with = "crate::codec::deserialize_bytes")] Bytes);

impl JsonText {
    /// Returns the JSON string with `content`.
    pub fn from_string(content: &str) -> Self {
        Self(quote_json_string(content).into())
    }

    /// Returns the text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or_default()
    }

    /// Returns whether the text is a number that an `increment` accepts.
    pub fn is_supported_number(&self) -> bool {
        is_supported_number(self.as_str())
    }
}

impl FromStr for JsonText {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        canonicalize_json(text).map(Self)
    }
}

impl From<i64> for JsonText {
    fn from(number: i64) -> Self {
        Self(number.to_string().into())
    }
}

/// One step of [`crate::Mutation::Patch`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PatchOperation {
    /// The target.
    pub path: String,
    /// The change or test of the target.
    pub action: PatchAction,
}

/// What a [`PatchOperation`] does at its `path`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PatchAction {
    /// Sets a field, or inserts an element. The index `-` appends. The parent must exist.
    Add(JsonText),
    /// Removes an existing field or element.
    Remove,
    /// Replaces an existing value.
    Replace(JsonText),
    /// Removes the value at this pointer, and adds it.
    MoveFrom(String),
    /// Adds the value at this pointer.
    CopyFrom(String),
    /// Requires an equal value.
    Test(JsonText),
    /// Adds exactly to an existing number.
    Increment {
        /// The addend.
        amount: JsonText,
        /// The inclusive lower bound of the sum.
        min: Option<JsonText>,
        /// The inclusive upper bound of the sum.
        max: Option<JsonText>,
    },
}

impl PatchOperation {
    /// Applies `action` at `path`.
    pub fn new(path: impl Into<String>, action: PatchAction) -> Self {
        Self { path: path.into(), action }
    }

    /// Returns the size of its pointers and values.
    pub fn get_size_bytes(&self) -> usize {
        use PatchAction::*;
        let operand_bytes = match &self.action {
            Add(value) | Replace(value) | Test(value) => value.0.len(),
            Remove => 0,
            MoveFrom(from) | CopyFrom(from) => from.len(),
            Increment { amount, min, max } => {
                min.iter().chain(max).chain([amount]).map(|text| text.0.len()).sum()
            }
        };
        self.path.len() + operand_bytes
    }

    pub(crate) fn validate_operands(&self) -> Result<(), InvalidRequest> {
        use PatchAction::*;
        validate_pointer("path", &self.path)?;
        match &self.action {
            Add(_) | Remove | Replace(_) | Test(_) => Ok(()),
            MoveFrom(from) | CopyFrom(from) => validate_pointer("from", from),
            Increment { amount, min, max } => {
                validate_number("amount", amount)?;
                min.iter().try_for_each(|min| validate_number("min", min))?;
                max.iter().try_for_each(|max| validate_number("max", max))?;
                match [min, max].map(|bound| bound.as_ref().map(JsonText::as_str)) {
                    [Some(min), Some(max)] if !are_json_numbers_ordered(min, max) => {
                        Err(InvalidRequest::new(format!("min is {min}, expected at most max {max}")))
                    }
                    _ => Ok(()),
                }
            }
        }
    }
}

fn validate_pointer(field: &str, pointer: &str) -> Result<(), InvalidRequest> {
    let has_valid_escapes = pointer.split('~').skip(1).all(|text| text.starts_with(['0', '1']));
    if pointer.is_empty() || (pointer.starts_with('/') && has_valid_escapes) {
        return Ok(());
    }
    Err(InvalidRequest::new(format!(
        "{field} is `{pointer:.64}`, expected a JSON pointer such as `/items/0`, with `~0` for `~` and `~1` for `/`"
    )))
}

fn validate_number(field: &str, number: &JsonText) -> Result<(), InvalidRequest> {
    if number.is_supported_number() {
        return Ok(());
    }
    Err(InvalidRequest::new(format!(
        "{field} is {:.64}, expected a number with at most {MAX_DECIMAL_DIGIT_COUNT} digits on each side of the point",
        number.as_str()
    )))
}
