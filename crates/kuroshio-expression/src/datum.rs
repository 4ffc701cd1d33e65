//! The values of expressions, and the operations on them. Each operation takes time linear in the text of its operands.

use std::borrow::Cow;
use std::cmp::Ordering;

use kuroshio_proto::ExpressionError::{self, NoSuchField, Overflow, WrongType};
use kuroshio_proto::{Value, are_json_numbers_ordered, measure_json_string, quote_json_string};

pub(crate) type DatumResult<'a> = Result<Datum<'a>, ExpressionError>;

/// Equal values have equal forms.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Datum<'a> {
    Null,
    Bool(bool),
    Int(i64),
    /// The canonical text of a string, a list, a map, or a number that is no `i64`.
    Json(Cow<'a, str>),
    /// A row of bytes or V8, which can only be compared with null.
    Opaque,
}

impl<'a> Datum<'a> {
    pub fn from_text(text: &'a str) -> Self {
        match text {
            "null" => Self::Null,
            "true" => Self::Bool(true),
            "false" => Self::Bool(false),
            _ => text.parse().map_or(Self::Json(text.into()), Self::Int),
        }
    }

    pub fn from_row(value: Option<&'a Value>) -> Self {
        match value {
            None => Self::Null,
            Some(Value::Int(counter)) => Self::Int(*counter),
            Some(Value::Json(text)) => str::from_utf8(text).map_or(Self::Opaque, Self::from_text),
            Some(Value::String(text)) => {
                str::from_utf8(text).map_or(Self::Opaque, |text| Self::Json(quote_json_string(text).into()))
            }
            Some(Value::Bytes(_) | Value::V8(_)) => Self::Opaque,
        }
    }

    fn into_owned(self) -> Datum<'static> {
        match self {
            Self::Null => Datum::Null,
            Self::Bool(value) => Datum::Bool(value),
            Self::Int(value) => Datum::Int(value),
            Self::Json(text) => Datum::Json(text.into_owned().into()),
            Self::Opaque => Datum::Opaque,
        }
    }

    /// Returns the size of the text that the value holds.
    pub fn get_text_bytes(&self) -> usize {
        if let Self::Json(text) = self { text.len() } else { 0 }
    }

    /// Returns the canonical JSON text.
    pub fn format_text(&self) -> Result<Cow<'_, str>, ExpressionError> {
        Ok(match self {
            Self::Null => "null".into(),
            Self::Bool(value) => if *value { "true" } else { "false" }.into(),
            Self::Int(value) => value.to_string().into(),
            Self::Json(text) => Cow::Borrowed(text),
            Self::Opaque => return Err(WrongType),
        })
    }

    pub fn get_int(&self) -> Result<i64, ExpressionError> {
        if let Self::Int(value) = self { Ok(*value) } else { Err(WrongType) }
    }

    pub fn get_bool(&self) -> Result<bool, ExpressionError> {
        if let Self::Bool(value) = self { Ok(*value) } else { Err(WrongType) }
    }

    /// Returns the text of a string, a list or a map between its `delimiters`.
    fn get_content(&self, [first, last]: [char; 2]) -> Option<&str> {
        let Self::Json(text) = self else { return None };
        text.strip_prefix(first)?.strip_suffix(last)
    }

    pub fn is_list(&self) -> bool {
        self.get_content(LIST).is_some()
    }

    /// Returns whether this is a number that is no `i64`.
    pub fn is_decimal(&self) -> bool {
        matches!(self, Self::Json(text) if text.starts_with(|first: char| first == '-' || first.is_ascii_digit()))
    }

    pub fn is_number(&self) -> bool {
        matches!(self, Self::Int(_)) || self.is_decimal()
    }

    pub fn decode_string(&self) -> Result<Cow<'_, str>, ExpressionError> {
        match self.get_content(STRING).ok_or(WrongType)? {
            content if !content.contains('\\') => Ok(content.into()),
            _ => serde_json::from_str(&self.format_text()?).map(Cow::Owned).map_err(|_| WrongType),
        }
    }

    /// Values of different types are unequal.
    pub fn test_equality(&self, other: &Self) -> Result<bool, ExpressionError> {
        match (self, other) {
            (Self::Opaque, Self::Null) | (Self::Null, Self::Opaque) => Ok(false),
            (Self::Opaque, _) | (_, Self::Opaque) => Err(WrongType),
            _ => Ok(self == other),
        }
    }

    /// Orders two numbers, two booleans or two strings.
    pub fn compare_with(&self, other: &Self) -> Result<Ordering, ExpressionError> {
        match (self, other) {
            (Self::Int(left), Self::Int(right)) => Ok(left.cmp(right)),
            (Self::Bool(left), Self::Bool(right)) => Ok(left.cmp(right)),
            _ if self.is_number() && other.is_number() => {
                let (left, right) = (self.format_text()?, other.format_text()?);
                match (are_json_numbers_ordered(&left, &right), are_json_numbers_ordered(&right, &left)) {
                    (false, false) => Err(Overflow),
                    (is_at_most, is_at_least) => Ok(is_at_least.cmp(&is_at_most)),
                }
            }
            _ => Ok(self.decode_string()?.cmp(&other.decode_string()?)),
        }
    }

    /// Adds two integers, or concatenates two strings or two lists.
    pub fn compute_sum(&self, other: &Self) -> DatumResult<'static> {
        if let (Some(left), Some(right)) = (self.get_content(STRING), other.get_content(STRING)) {
            return Ok(Datum::Json(["\"", left, right, "\""].concat().into()));
        }
        if let (Some(left), Some(right)) = (self.get_content(LIST), other.get_content(LIST)) {
            let separator = if left.is_empty() || right.is_empty() { "" } else { "," };
            return Ok(Datum::Json(["[", left, separator, right, "]"].concat().into()));
        }
        self.get_int()?.checked_add(other.get_int()?).map(Datum::Int).ok_or(Overflow)
    }

    /// Counts the code points of a string, or the members of a list or a map.
    pub fn count_members(&self) -> Result<usize, ExpressionError> {
        match self.get_content(LIST).or_else(|| self.get_content(MAP)) {
            Some(content) => Ok(iter_members(content).count()),
            None => Ok(self.decode_string()?.chars().count()),
        }
    }

    /// Returns the element of a list, or the field of a map.
    pub fn select_member(self, index: &Datum<'_>) -> DatumResult<'a> {
        match self {
            Self::Json(Cow::Borrowed(text)) => find_member(text, index),
            Self::Json(Cow::Owned(text)) => find_member(&text, index).map(Datum::into_owned),
            _ => Err(WrongType),
        }
    }

    /// Returns whether this map has the field `name`.
    pub fn has_field(&self, name: &Datum<'_>) -> Result<bool, ExpressionError> {
        let (content, name) = (self.get_content(MAP).ok_or(WrongType)?, name.format_text()?);
        Ok(find_field(content, &name).is_some())
    }

    /// Returns whether `member` is an element of this list, or the name of a field of this map.
    pub fn contains_member(&self, member: &Datum<'_>) -> Result<bool, ExpressionError> {
        let Some(content) = self.get_content(LIST) else { return self.has_field(member) };
        let member = member.format_text()?;
        Ok(iter_members(content).any(|element| element == member))
    }
}

const STRING: [char; 2] = ['"', '"'];
const LIST: [char; 2] = ['[', ']'];
const MAP: [char; 2] = ['{', '}'];

fn find_member<'a>(container: &'a str, index: &Datum<'_>) -> DatumResult<'a> {
    let content = container.get(1..container.len().saturating_sub(1)).ok_or(WrongType)?;
    let member = match (container.as_bytes()[0], index) {
        (b'{', Datum::Json(name)) if name.starts_with('"') => find_field(content, name),
        (b'[', Datum::Int(index)) => {
            usize::try_from(*index).ok().and_then(|index| iter_members(content).nth(index))
        }
        _ => return Err(WrongType),
    };
    member.map(Datum::from_text).ok_or(NoSuchField)
}

/// Returns the value of the field whose name has the text `name`, in the `content` of a map.
fn find_field<'a>(content: &'a str, name: &str) -> Option<&'a str> {
    iter_members(content).find_map(|member| member.strip_prefix(name)?.strip_prefix(':'))
}

/// Iterates over the elements in the `content` of a list, or over the `"name":value` members in that of a map.
fn iter_members(mut content: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let (text, mut index, mut depth) = (content.as_bytes(), 0, 0_usize);
        while let Some(byte) = text.get(index) {
            match byte {
                b',' if depth == 0 => break,
                b'"' => index += measure_json_string(&text[index..]) - 1,
                b'[' | b'{' => depth += 1,
                b']' | b'}' => depth = depth.saturating_sub(1),
                _ => {}
            }
            index += 1;
        }
        let member = &content[..index];
        content = content.get(index + 1..).unwrap_or_default();
        (index > 0).then_some(member)
    })
}
