//! Splits objects and arrays into the text of their members, with `serde_json`.
//!
//! Splitting one level scans all text below it. Most bytes of a large bundle lie in `mutations[].value`, so the
//! levels on that path are split in a single scan. A document of any other shape is split level by level.

use std::borrow::Cow;
use std::fmt;

use kuroshio_proto::limits::MAX_MUTATION_COUNT;
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use crate::MaskedJson;

/// More fields than any object of the API has.
const MAX_FIELD_COUNT: usize = 16;
const BULK_PATH: &[&str] = &["mutations", "value"];

/// A string that borrows from the document unless it contains an escape.
#[derive(serde::Deserialize)]
pub struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// A field of an object, or an element of an array.
#[derive(Clone, Default)]
pub struct Member<'a> {
    /// Empty for an element.
    pub name: Cow<'a, str>,
    /// The unparsed value, or an abbreviation if `members` is set.
    pub text: &'a str,
    /// The value's own members, if they were split in the same scan.
    pub members: Option<Vec<Member<'a>>>,
}

/// Returns the fields of the object `text`. More than `MAX_FIELD_COUNT` are omitted: so many include an unknown
/// or duplicate one, which the caller refuses.
pub fn split_object(text: &str) -> serde_json::Result<Vec<Member<'_>>> {
    split_along_path(text, BULK_PATH, MAX_FIELD_COUNT).or_else(|_| split_one_level(text, MAX_FIELD_COUNT))
}

/// Returns the first `max_field_count` fields of the object `text`, which may have any names and values.
pub fn split_one_level(text: &str, max_field_count: usize) -> serde_json::Result<Vec<Member<'_>>> {
    let masked = MaskedJson::new(text);
    let fields = split_along_path(masked.get_text(), &[], max_field_count)?.into_iter().map(|field| {
        let name = match field.name {
            Cow::Borrowed(name) => masked.get_original(name).into(),
            // A name with `$` or `#` is unknown to the API, so the mask changes only its error message.
            Cow::Owned(name) => name.into(),
        };
        Member { name, text: masked.get_original(field.text), members: None }
    });
    Ok(fields.collect())
}

fn split_along_path<'a>(
    text: &'a str,
    path: &'static [&'static str],
    max_field_count: usize,
) -> serde_json::Result<Vec<Member<'a>>> {
    let mut deserializer = serde_json::Deserializer::from_str(text);
    let object = deserializer.deserialize_map(Splitter { path, is_array: false, max_field_count })?;
    deserializer.end().map(|()| object.members.unwrap_or_default())
}

/// Calls `visit_element` with each element of the array `text` and its index, until that fails.
pub fn visit_array<E>(
    text: &str,
    visit_element: &mut impl FnMut((usize, &Member)) -> Result<(), E>,
) -> serde_json::Result<Result<(), E>> {
    let (masked, mut element_result) = (MaskedJson::new(text), Ok(()));
    let visitor = ElementVisitor(|index, text| {
        element_result =
            visit_element((index, &Member { text: masked.get_original(text), ..Member::default() }));
        element_result.is_ok()
    });
    let mut deserializer = serde_json::Deserializer::from_str(masked.get_text());
    let syntax_result = deserializer.deserialize_seq(visitor).and_then(|()| deserializer.end());
    if element_result.is_ok() { syntax_result.map(Ok) } else { Ok(element_result) }
}

/// Splits an object or an array of objects, and within an object the field that `path` names first.
#[derive(Clone, Copy)]
struct Splitter {
    path: &'static [&'static str],
    is_array: bool,
    max_field_count: usize,
}

impl<'a> DeserializeSeed<'a> for Splitter {
    type Value = Member<'a>;

    fn deserialize<D: Deserializer<'a>>(self, deserializer: D) -> Result<Member<'a>, D::Error> {
        if self.is_array { deserializer.deserialize_seq(self) } else { deserializer.deserialize_map(self) }
    }
}

impl<'a> Visitor<'a> for Splitter {
    type Value = Member<'a>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object or array")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Member<'a>, A::Error> {
        let mut fields = Vec::new();
        while let Some(Text(name)) = map.next_key()? {
            let field = if self.path.first() == Some(&&*name) {
                // Taking the path leaves a duplicate field unsplit, which bounds the memory.
                let path = &std::mem::take(&mut self.path)[1..];
                Member { name, ..map.next_value_seed(Self { path, is_array: !path.is_empty(), ..self })? }
            } else {
                Member { name, text: map.next_value::<&RawValue>()?.get(), members: None }
            };
            if fields.len() < self.max_field_count {
                fields.push(field);
            }
        }
        Ok(Member { text: "{...}", members: Some(fields), ..Member::default() })
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut sequence: A) -> Result<Member<'a>, A::Error> {
        let mut elements = Vec::new();
        while let Some(element) = sequence.next_element_seed(Self { is_array: false, ..self })? {
            if elements.len() == MAX_MUTATION_COUNT {
                return Err(de::Error::custom("the array has too many elements"));
            }
            elements.push(element);
        }
        Ok(Member { text: "[...]", members: Some(elements), ..Member::default() })
    }
}

/// Passes each index and element text to a function, until it returns false.
struct ElementVisitor<F>(F);

impl<'a, F: FnMut(usize, &'a str) -> bool> Visitor<'a> for ElementVisitor<F> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'a>>(mut self, mut sequence: A) -> Result<(), A::Error> {
        let mut index = 0;
        while let Some(element) = sequence.next_element::<&RawValue>()? {
            if !self.0(index, element.get()) {
                return Err(de::Error::custom("an element is invalid"));
            }
            index += 1;
        }
        Ok(())
    }
}
