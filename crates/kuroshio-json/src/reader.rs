//! Strict access to a JSON document, one level at a time.
//!
//! An object or array is split into the unparsed text of its members, so no number is rounded and no nesting
//! causes recursion. Each member carries its path, so that every error names the field that caused it.
//!
//! An error of the syntax, of a field's name or of its type is inconclusive. Another spelling of the request may be valid, and
//! a later version may accept this one.

use std::borrow::Cow;
use std::fmt::{self, Display};

use kuroshio_proto::limits::MAX_NAME_BYTES;
use kuroshio_proto::{InvalidRequest, canonicalize_json_number};

use crate::MaskedJson;
use crate::split::{Member, Text, split_object, split_one_level, visit_array};

/// A type that has a JSON form in requests.
pub trait FromJson: Sized {
    /// Converts `element`, or describes why it is invalid.
    fn from_json(element: Element) -> Result<Self, InvalidRequest>;
}

/// Takes the size of each allocation that the size of the text does not bound. Parsing fails once it returns `false`.
pub type MemoryMeter<'a> = &'a dyn Fn(usize) -> bool;

/// The allocations of the key and the value of a list element, besides their bytes.
const ELEMENT_OVERHEAD_BYTES: usize = 48;
/// The size of an array up to which its masked copy is not metered.
const MAX_UNMETERED_COPY_BYTES: usize = 16 << 10;

/// Parses a whole UTF-8 document, which may start with a byte-order mark.
pub fn parse_json<T: FromJson>(document: &[u8]) -> Result<T, InvalidRequest> {
    parse_metered_json(document, &|_| true)
}

/// Like [`parse_json`], within the memory that `meter` grants.
pub fn parse_metered_json<T: FromJson>(document: &[u8], meter: MemoryMeter) -> Result<T, InvalidRequest> {
    let text = str::from_utf8(document)
        .map_err(|error| describe_form_error(format!("the document is not UTF-8: {error}")))?;
    let text = text.strip_prefix('\u{feff}').unwrap_or(text).trim_ascii();
    T::from_json(Element { text, members: None, path: Path::Root, meter })
}

fn describe_form_error(message: String) -> InvalidRequest {
    InvalidRequest::new(message).mark_inconclusive()
}

#[derive(Clone, Copy)]
enum Path<'a> {
    Root,
    Field(&'a Path<'a>, &'a str),
    Index(&'a Path<'a>, usize),
}

impl Display for Path<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Root => formatter.write_str("the document"),
            Self::Field(Self::Root, name) => formatter.write_str(name),
            Self::Field(parent, name) => write!(formatter, "{parent}.{name}"),
            Self::Index(Self::Root, index) => write!(formatter, "[{index}]"),
            Self::Index(parent, index) => write!(formatter, "{parent}[{index}]"),
        }
    }
}

/// An unparsed JSON value and its position in the document.
#[derive(Clone, Copy)]
pub struct Element<'a> {
    pub(crate) text: &'a str,
    /// See [`Member::members`].
    members: Option<&'a [Member<'a>]>,
    path: Path<'a>,
    meter: MemoryMeter<'a>,
}

impl<'a> Element<'a> {
    fn from_member(member: &'a Member<'a>, path: Path<'a>, meter: MemoryMeter<'a>) -> Self {
        Self { text: member.text, members: member.members.as_deref(), path, meter }
    }

    pub(crate) fn reserve_bytes(&self, size_bytes: usize) -> Result<(), InvalidRequest> {
        let describe_refusal = || describe_form_error(format!("{} exceeds the free memory", self.path));
        (self.meter)(size_bytes).then_some(()).ok_or_else(describe_refusal)
    }

    /// Meters the `canonical_bytes` of this JSON value, as far as they exceed its text.
    pub(crate) fn reserve_canonical_text(&self, canonical_bytes: usize) -> Result<(), InvalidRequest> {
        self.reserve_bytes(canonical_bytes.saturating_sub(self.text.len()))
    }

    /// Returns this element as a document of its own, so that the paths in errors start at it.
    pub fn into_root(self) -> Self {
        Self { path: Path::Root, ..self }
    }

    /// Builds the error "PATH is VALUE, expected `expected`".
    pub fn describe_mismatch(&self, expected: impl Display) -> InvalidRequest {
        let ellipsis = if self.text.chars().nth(48).is_some() { "..." } else { "" };
        let text = if self.text.is_empty() { "empty" } else { self.text };
        describe_form_error(format!("{} is {text:.48}{ellipsis}, expected {expected}", self.path))
    }

    /// Prepends the path to the message of `error`.
    pub(crate) fn locate_error(&self, error: InvalidRequest) -> InvalidRequest {
        InvalidRequest { message: format!("{}: {}", self.path, error.message), ..error }
    }

    fn describe_syntax_error(&self, error: serde_json::Error) -> InvalidRequest {
        describe_form_error(format!("{} is not valid JSON: {error}", self.path))
    }

    pub(crate) fn is_number(&self) -> bool {
        self.text.starts_with(|first: char| first == '-' || first.is_ascii_digit())
    }

    /// Returns the content of a string.
    pub fn parse_string(&self) -> Result<Cow<'a, str>, InvalidRequest> {
        if !self.text.starts_with('"') {
            return Err(self.describe_mismatch("a string"));
        }
        serde_json::from_str(self.text)
            .map(|Text(text)| text)
            .map_err(|error| self.describe_syntax_error(error))
    }

    /// Returns the fields of an object, all of which must be among `field_names`.
    pub fn parse_object(&self, field_names: &[&str]) -> Result<Object<'a>, InvalidRequest> {
        let object = self.parse_any_object()?;
        object.check_field_names(field_names)?;
        Ok(object)
    }

    /// Returns the fields of an object. The caller must call [`Object::check_field_names`].
    pub(crate) fn parse_any_object(&self) -> Result<Object<'a>, InvalidRequest> {
        if !self.text.starts_with('{') {
            return Err(self.describe_mismatch("a JSON object"));
        }
        let fields = match self.members {
            Some(members) => members.into(),
            None => split_object(self.text).map_err(|error| self.describe_syntax_error(error))?.into(),
        };
        Ok(Object { fields, path: self.path, meter: self.meter })
    }

    /// Calls `visit_element` for each element of an array of at most `max_count` elements.
    pub(crate) fn visit_elements(
        &self,
        max_count: usize,
        mut visit_element: impl FnMut(Element) -> Result<(), InvalidRequest>,
    ) -> Result<(), InvalidRequest> {
        if !self.text.starts_with('[') {
            return Err(self.describe_mismatch("an array"));
        }
        let mut visit_member = |(index, member): (usize, &Member)| {
            if index == max_count {
                return Err(InvalidRequest::new_too_large(format!(
                    "{} has more than {max_count} elements",
                    self.path
                )));
            }
            visit_element(Element::from_member(member, Path::Index(&self.path, index), self.meter))
        };
        self.reserve_masked_copy()?;
        match self.members {
            Some(members) => members.iter().enumerate().try_for_each(visit_member),
            None => visit_array(self.text, &mut visit_member)
                .map_err(|error| self.describe_syntax_error(error))?,
        }
    }

    /// Converts each element of an array of at most `max_count` elements.
    pub fn parse_array<T: FromJson>(&self, max_count: usize) -> Result<Vec<T>, InvalidRequest> {
        let mut elements = Vec::new();
        self.visit_elements(max_count, |element| element.append_to(&mut elements, T::from_json))?;
        Ok(elements)
    }

    /// Converts each field of an object of at most `max_count` fields, whose names the client has chosen.
    pub(crate) fn parse_map<T: FromJson>(
        &self,
        max_count: usize,
    ) -> Result<Vec<(String, T)>, InvalidRequest> {
        if !self.text.starts_with('{') {
            return Err(self.describe_mismatch("a JSON object"));
        }
        self.reserve_masked_copy()?;
        let fields =
            split_one_level(self.text, max_count + 1).map_err(|error| self.describe_syntax_error(error))?;
        if fields.len() > max_count {
            return Err(InvalidRequest::new_too_large(format!(
                "{} has more than {max_count} fields",
                self.path
            )));
        }
        let mut pairs = Vec::new();
        for field in &fields {
            let name = &field.name[..field.name.floor_char_boundary(MAX_NAME_BYTES)];
            Element::from_member(field, Path::Field(&self.path, name), self.meter)
                .append_to(&mut pairs, |value| Ok((field.name.to_string(), T::from_json(value)?)))?;
        }
        Ok(pairs)
    }

    fn reserve_masked_copy(&self) -> Result<(), InvalidRequest> {
        let is_metered = self.text.len() > MAX_UNMETERED_COPY_BYTES && MaskedJson::needs_copy(self.text);
        if is_metered { self.reserve_bytes(self.text.len()) } else { Ok(()) }
    }

    /// Converts this element of an array with `parse`, and appends it to the earlier `elements`.
    pub(crate) fn append_to<T>(
        self,
        elements: &mut Vec<T>,
        parse: impl FnOnce(Self) -> Result<T, InvalidRequest>,
    ) -> Result<(), InvalidRequest> {
        let added_count = if elements.len() == elements.capacity() { elements.len().max(2) } else { 0 };
        self.reserve_bytes(added_count * size_of::<T>() + ELEMENT_OVERHEAD_BYTES)?;
        elements.reserve_exact(added_count);
        elements.push(parse(self)?);
        Ok(())
    }
}

/// The fields of a JSON object. A field that is `null` is not absent, except in [`Object::parse_nullable`]:
/// JavaScript writes NaN as `null`, and a miscomputed TTL, bound or limit must not be ignored.
pub struct Object<'a> {
    fields: Cow<'a, [Member<'a>]>,
    path: Path<'a>,
    meter: MemoryMeter<'a>,
}

impl Object<'_> {
    /// Refuses a duplicate field and a field that is not among `field_names`.
    pub(crate) fn check_field_names(&self, field_names: &[&str]) -> Result<(), InvalidRequest> {
        for (index, Member { name, .. }) in self.fields.iter().enumerate() {
            if !field_names.contains(&&**name) {
                let expected = if field_names.is_empty() { "none".into() } else { field_names.join(", ") };
                return Err(
                    self.describe_error(format!("has the unknown field `{name:.64}`, expected: {expected}"))
                );
            }
            if self.fields[..index].iter().any(|earlier| earlier.name == *name) {
                return Err(self.describe_error(format!("has the duplicate field `{name}`")));
            }
        }
        Ok(())
    }

    /// Hides the first field `name`, which the caller has converted. A second one remains, as an unknown field.
    pub(crate) fn remove_field(&mut self, name: &str) {
        if let Some(index) = self.fields.iter().position(|field| field.name == name) {
            self.fields.to_mut().remove(index);
        }
    }

    /// Adds the field `name` with the value `text`, in place of the `computed_field`.
    pub(crate) fn add_placeholder(
        &mut self,
        name: &'static str,
        text: &'static str,
        computed_field: impl Display,
    ) -> Result<(), InvalidRequest> {
        if self.find_field(name).is_some() {
            return Err(
                self.describe_error(format_args!("has both `{name}` and `{computed_field}`, expected one"))
            );
        }
        self.fields.to_mut().push(Member { name: name.into(), text, members: None });
        Ok(())
    }

    /// Builds the error "PATH `predicate`".
    pub(crate) fn describe_error(&self, predicate: impl Display) -> InvalidRequest {
        describe_form_error(format!("{} {predicate}", self.path))
    }

    /// Returns the name and value of the only field.
    pub(crate) fn get_only_field(&self) -> Result<(&str, Element<'_>), InvalidRequest> {
        match &self.fields[..] {
            [field] => Ok((
                &field.name,
                Element::from_member(field, Path::Field(&self.path, &field.name), self.meter),
            )),
            fields => Err(self.describe_error(format!("has {} fields, expected exactly 1", fields.len()))),
        }
    }

    /// Returns the field `name`, even if it is `null`.
    pub fn find_field(&self, name: &str) -> Option<Element<'_>> {
        let field = self.fields.iter().find(|field| field.name == name)?;
        Some(Element::from_member(field, Path::Field(&self.path, &field.name), self.meter))
    }

    /// Returns the field `name`, which is required.
    pub fn get_field(&self, name: &str) -> Result<Element<'_>, InvalidRequest> {
        self.find_field(name).ok_or_else(|| self.describe_error(format!("lacks the required field `{name}`")))
    }

    /// Converts the field `name`, which is required.
    pub fn parse_required<T: FromJson>(&self, name: &str) -> Result<T, InvalidRequest> {
        T::from_json(self.get_field(name)?)
    }

    /// Converts the field `name` if it is present.
    pub fn parse_optional<T: FromJson>(&self, name: &str) -> Result<Option<T>, InvalidRequest> {
        self.find_field(name).map(T::from_json).transpose()
    }

    /// Converts the field `name` unless it is absent or `null`.
    pub fn parse_nullable<T: FromJson>(&self, name: &str) -> Result<Option<T>, InvalidRequest> {
        self.find_non_null(name).map(T::from_json).transpose()
    }

    pub(crate) fn find_non_null(&self, name: &str) -> Option<Element<'_>> {
        self.find_field(name).filter(|element| element.text != "null")
    }
}

/// Converts an array of at most `max_count` elements, which is empty if it is absent.
pub(crate) fn parse_list<T: FromJson>(
    array: Option<Element>,
    max_count: usize,
) -> Result<Vec<T>, InvalidRequest> {
    array.map_or(Ok(Vec::new()), |element| element.parse_array(max_count))
}

impl FromJson for String {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        element.parse_string().map(Cow::into_owned)
    }
}

impl FromJson for bool {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        element.text.parse().map_err(|_| element.describe_mismatch("true or false"))
    }
}

macro_rules! implement_integer_parsing {
    ($($integer:ty),*) => {$(
        /// Accepts any spelling of a number whose value is an integer, and a decimal string.
        impl FromJson for $integer {
            fn from_json(element: Element) -> Result<Self, InvalidRequest> {
                let digits =
                    if element.is_number() { canonicalize_json_number(element.text) } else { element.parse_string() };
                digits.ok().and_then(|digits| digits.parse().ok()).ok_or_else(|| {
                    element.describe_mismatch(format_args!("an integer in {}..={}", Self::MIN, Self::MAX))
                })
            }
        }
    )*};
}

implement_integer_parsing!(i64, u64, u32);
