//! The description of a failed evaluation. It holds no stored data, so no erasure concerns it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::ComputedField;
use crate::InvalidRequest;

/// The cause of [`crate::RejectionReason::ExpressionFailed`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExpressionFailure {
    /// The expression. The error of a `let` belongs to the first expression that needs its value.
    pub location: ExpressionLocation,
    /// The reason that it has no value.
    pub error: ExpressionError,
}

/// The reason that an expression has no value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExpressionError {
    /// An operand or the result has a type that its use does not permit. An absent row is null.
    WrongType,
    /// A map lacks the field, or a list the index.
    NoSuchField,
    /// A result left the signed 64-bit range, or a compared number has too many digits.
    Overflow,
    /// A division or remainder has the divisor 0.
    DivisionByZero,
    /// The bundle has processed, computed or returned too many bytes.
    TooLarge,
    /// A computed key, value or number exceeds the limit of a literal one.
    InvalidOperand,
}

/// The position of an expression in its bundle. Its text is the path in the JSON form.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ExpressionLocation {
    /// The check with this index.
    Check(u32),
    /// The condition of the mutation with this index.
    Condition(u32),
    /// A field of the mutation with this index.
    Field(u32, ComputedField),
}

impl fmt::Display for ComputedField {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Self::PatchOperand(index) = self {
            return write!(formatter, "patch[{index}].compute");
        }
        let (name, _) = Self::NAMED_FIELDS.iter().find(|(_, field)| field == self).ok_or(fmt::Error)?;
        write!(formatter, "compute.{name}")
    }
}

impl fmt::Display for ExpressionLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Check(index) => write!(formatter, "checks[{index}].expression"),
            Self::Condition(index) => write!(formatter, "mutations[{index}].if"),
            Self::Field(index, field) => write!(formatter, "mutations[{index}].{field}"),
        }
    }
}

impl FromStr for ExpressionLocation {
    type Err = InvalidRequest;

    fn from_str(path: &str) -> Result<Self, InvalidRequest> {
        let mut indexes = path.split(['[', ']']).filter_map(|part| part.parse().ok());
        let (index, patch_index) = (indexes.next().unwrap_or(0), indexes.next().unwrap_or(0));
        let fields = ComputedField::NAMED_FIELDS.into_iter().map(|(_, field)| field);
        let fields = fields.chain([ComputedField::PatchOperand(patch_index)]);
        let mut locations =
            fields.map(|field| Self::Field(index, field)).chain([Self::Check(index), Self::Condition(index)]);
        locations.find(|location| location.to_string() == path).ok_or_else(|| {
            InvalidRequest::new(format!("expression is `{path:.64}`, expected the path of an expression"))
        })
    }
}
