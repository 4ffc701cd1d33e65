//! A canonical JSON document that is parsed only along the visited pointers.
//!
//! Everything else stays text, and is copied unchanged. So a number keeps its digits, the result is canonical, and the
//! operations of a patch share one pass over each visited container. Malformed text has no members.

use std::borrow::Cow;
use std::cell::OnceCell;

use super::members::Members;
use kuroshio_proto::measure_json_string;

use super::scanner::Scanner;

#[derive(Clone)]
pub(super) enum Node<'a> {
    Text(&'a str),
    /// The result of an increment.
    Number(String),
    Array(Box<Members<Node<'a>>>),
    /// In the order of the names.
    Object(Box<Members<Field<'a>>>),
}

#[derive(Clone)]
pub(super) struct Field<'a> {
    /// The quoted name and the colon, followed by the value unless that is in `value`. Most fields stay one slice.
    text: Cow<'a, str>,
    /// Decoded by the first comparison, because a name can be as long as the document. `None` if it is malformed.
    name: OnceCell<Option<Cow<'a, str>>>,
    value: Option<Box<Node<'a>>>,
}

impl<'a> Field<'a> {
    fn get_name(&self) -> Option<&str> {
        self.name.get_or_init(|| self.decode_name()).as_deref()
    }

    /// An inserted field has its name from the start.
    fn decode_name(&self) -> Option<Cow<'a, str>> {
        let Cow::Borrowed(text) = self.text else { return None };
        let quoted_name = text.get(..measure_json_string(text.as_bytes()))?;
        let content = quoted_name.strip_prefix('"')?.strip_suffix('"')?;
        match content.bytes().any(|byte| byte == b'\\') {
            true => serde_json::from_str(quoted_name).ok().map(Cow::Owned),
            false => Some(Cow::Borrowed(content)),
        }
    }

    fn parse_value(&mut self) -> Option<&mut Node<'a>> {
        if let (&Cow::Borrowed(text), None) = (&self.text, &self.value) {
            let (label, value) = text.split_at_checked(measure_json_string(text.as_bytes()) + 1)?;
            (self.text, self.value) = (label.into(), Some(Box::new(Node::Text(value))));
        }
        self.value.as_deref_mut()
    }
}

impl<'a> Node<'a> {
    pub fn find_node(&mut self, pointer: &str, scanner: &mut Scanner<'a>) -> Option<&mut Self> {
        pointer.split('/').skip(1).try_fold(self, |node, token| match node.parse_members(scanner)? {
            Self::Array(elements) => elements.get_member(parse_index(token)?),
            Self::Object(fields) => search_field(fields, &decode_token(token))
                .ok()
                .and_then(|index| fields.get_member(index)?.parse_value()),
            Self::Text(_) | Self::Number(_) => None,
        })
    }

    /// Sets the root or a field, or inserts an element.
    pub fn insert_node(&mut self, pointer: &'a str, value: Self, scanner: &mut Scanner<'a>) -> Option<()> {
        let Some((parent, token)) = pointer.rsplit_once('/') else {
            *self = value;
            return Some(());
        };
        match self.find_node(parent, scanner)?.parse_members(scanner)? {
            Self::Array(elements) if token == "-" => elements.push_member(value),
            Self::Array(elements) => elements.insert_member(parse_index(token)?, value)?,
            Self::Object(fields) => {
                let name = decode_token(token);
                match search_field(fields, &name) {
                    Ok(index) => *fields.get_member(index)?.parse_value()? = value,
                    Err(index) => {
                        let text = (serde_json::to_string(&name).ok()? + ":").into();
                        fields.insert_member(
                            index,
                            Field { text, name: Some(name).into(), value: Some(Box::new(value)) },
                        )?;
                    }
                }
            }
            Self::Text(_) | Self::Number(_) => return None,
        }
        Some(())
    }

    /// Removes a field or an element.
    pub fn remove_node(&mut self, pointer: &str, scanner: &mut Scanner<'a>) -> Option<Self> {
        let (parent, token) = pointer.rsplit_once('/')?;
        match self.find_node(parent, scanner)?.parse_members(scanner)? {
            Self::Array(elements) => elements.remove_member(parse_index(token)?),
            Self::Object(fields) => {
                let index = search_field(fields, &decode_token(token)).ok()?;
                fields
                    .remove_member(index)?
                    .parse_value()
                    .map(|value| std::mem::replace(value, Self::Text("")))
            }
            Self::Text(_) | Self::Number(_) => None,
        }
    }

    pub fn format_text(&self) -> String {
        let mut size_bytes = 0;
        self.visit_text(&mut |part| size_bytes += part.len());
        let mut text = String::with_capacity(size_bytes);
        self.visit_text(&mut |part| text.push_str(part));
        text
    }

    fn visit_text(&self, visitor: &mut impl FnMut(&str)) {
        match self {
            Self::Text(text) => visitor(text),
            Self::Number(text) => visitor(text),
            Self::Array(elements) => {
                visitor("[");
                for (index, element) in elements.iter_members().enumerate() {
                    if index > 0 {
                        visitor(",");
                    }
                    element.visit_text(visitor);
                }
                visitor("]");
            }
            Self::Object(fields) => {
                visitor("{");
                for (index, field) in fields.iter_members().enumerate() {
                    if index > 0 {
                        visitor(",");
                    }
                    visitor(&field.text);
                    if let Some(value) = &field.value {
                        value.visit_text(visitor);
                    }
                }
                visitor("}");
            }
        }
    }

    /// Splits the text of an array or object into its members.
    fn parse_members(&mut self, scanner: &mut Scanner<'a>) -> Option<&mut Self> {
        let Self::Text(text) = *self else { return Some(self) };
        if let Some(content) = text.strip_prefix('[') {
            *self = Self::Array(scanner.split_members(content.strip_suffix(']')?, Self::Text).into());
        } else if let Some(content) = text.strip_prefix('{') {
            let build_field = |text| Field { text: Cow::Borrowed(text), name: OnceCell::new(), value: None };
            *self = Self::Object(scanner.split_members(content.strip_suffix('}')?, build_field).into());
        }
        Some(self)
    }
}

fn search_field(fields: &Members<Field<'_>>, name: &str) -> Result<usize, usize> {
    fields.search_member(|field| field.get_name().cmp(&Some(name)))
}

fn decode_token(token: &str) -> Cow<'_, str> {
    if token.contains('~') { token.replace("~1", "/").replace("~0", "~").into() } else { token.into() }
}

/// RFC 6901 permits neither a sign nor a leading zero.
fn parse_index(token: &str) -> Option<usize> {
    token.parse().ok().filter(|_| token == "0" || !token.starts_with(['+', '0']))
}
