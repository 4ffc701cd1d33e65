//! A canonical JSON document that is parsed only along the visited pointers.
//!
//! Everything else stays text, and is copied unchanged. So a number keeps its digits, the result is canonical, and the
//! operations of a patch share one pass over each visited container. Malformed text has no members.

use std::borrow::Cow;

#[derive(Clone)]
pub(super) enum Node<'a> {
    Text(&'a str),
    /// The result of an increment.
    Number(String),
    Array(Vec<Node<'a>>),
    /// In the order of the names.
    Object(Vec<Field<'a>>),
}

#[derive(Clone)]
pub(super) struct Field<'a> {
    name: Cow<'a, str>,
    quoted_name: Cow<'a, str>,
    value: Node<'a>,
}

impl<'a> Node<'a> {
    pub fn find_node(&mut self, pointer: &str) -> Option<&mut Self> {
        pointer.split('/').skip(1).try_fold(self, |node, token| match node.parse_members()? {
            Self::Array(elements) => elements.get_mut(parse_index(token)?),
            Self::Object(fields) => {
                search_field(fields, &decode_token(token)).ok().map(|index| &mut fields[index].value)
            }
            Self::Text(_) | Self::Number(_) => None,
        })
    }

    /// Sets the root or a field, or inserts an element.
    pub fn insert_node(&mut self, pointer: &'a str, value: Self) -> Option<()> {
        let Some((parent, token)) = pointer.rsplit_once('/') else {
            *self = value;
            return Some(());
        };
        match self.find_node(parent)?.parse_members()? {
            Self::Array(elements) if token == "-" => elements.push(value),
            Self::Array(elements) => {
                elements.insert(parse_index(token).filter(|&index| index <= elements.len())?, value)
            }
            Self::Object(fields) => {
                let name = decode_token(token);
                match search_field(fields, &name) {
                    Ok(index) => fields[index].value = value,
                    Err(index) => {
                        let quoted_name = serde_json::to_string(&name).ok()?.into();
                        fields.insert(index, Field { name, quoted_name, value });
                    }
                }
            }
            Self::Text(_) | Self::Number(_) => return None,
        }
        Some(())
    }

    /// Removes a field or an element.
    pub fn remove_node(&mut self, pointer: &str) -> Option<Self> {
        let (parent, token) = pointer.rsplit_once('/')?;
        match self.find_node(parent)?.parse_members()? {
            Self::Array(elements) => {
                parse_index(token).filter(|&index| index < elements.len()).map(|index| elements.remove(index))
            }
            Self::Object(fields) => {
                search_field(fields, &decode_token(token)).ok().map(|index| fields.remove(index).value)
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
                for (index, element) in elements.iter().enumerate() {
                    if index > 0 {
                        visitor(",");
                    }
                    element.visit_text(visitor);
                }
                visitor("]");
            }
            Self::Object(fields) => {
                visitor("{");
                for (index, field) in fields.iter().enumerate() {
                    if index > 0 {
                        visitor(",");
                    }
                    visitor(&field.quoted_name);
                    visitor(":");
                    field.value.visit_text(visitor);
                }
                visitor("}");
            }
        }
    }

    /// Splits the text of an array or object into its members.
    fn parse_members(&mut self) -> Option<&mut Self> {
        let Self::Text(text) = *self else { return Some(self) };
        if let Some(content) = text.strip_prefix('[') {
            *self = Self::Array(split_members(content.strip_suffix(']')?).map(Self::Text).collect());
        } else if let Some(content) = text.strip_prefix('{') {
            *self = Self::Object(
                split_members(content.strip_suffix('}')?).map(parse_field).collect::<Option<_>>()?,
            );
        }
        Some(self)
    }
}

fn parse_field(text: &str) -> Option<Field<'_>> {
    let (quoted_name, value) = text.split_at_checked(measure_string(text.as_bytes()))?;
    let content = quoted_name.strip_prefix('"')?.strip_suffix('"')?;
    let name = match content.bytes().any(|byte| byte == b'\\') {
        true => Cow::Owned(serde_json::from_str(quoted_name).ok()?),
        false => Cow::Borrowed(content),
    };
    Some(Field { name, quoted_name: quoted_name.into(), value: Node::Text(value.strip_prefix(':')?) })
}

fn search_field(fields: &[Field<'_>], name: &str) -> Result<usize, usize> {
    fields.binary_search_by(|field| (*field.name).cmp(name))
}

fn decode_token(token: &str) -> Cow<'_, str> {
    if token.contains('~') { token.replace("~1", "/").replace("~0", "~").into() } else { token.into() }
}

/// RFC 6901 permits neither a sign nor a leading zero.
fn parse_index(token: &str) -> Option<usize> {
    token.parse().ok().filter(|_| token == "0" || !token.starts_with(['+', '0']))
}

/// Returns the length, with both quotes, of the string at the start of `text`.
fn measure_string(text: &[u8]) -> usize {
    let mut index = 1;
    while let Some(offset) = text.get(index..).and_then(|remainder| memchr::memchr2(b'"', b'\\', remainder)) {
        if text[index + offset] == b'"' {
            return index + offset + 1;
        }
        index += offset + 2;
    }
    text.len()
}

/// Iterates over the bytes of `text` outside its strings. Yields the index of each, and the nesting depth after it.
fn iter_depths(text: &[u8]) -> impl Iterator<Item = (usize, usize)> {
    let (mut next_index, mut depth) = (0, 0_usize);
    std::iter::from_fn(move || {
        let index = next_index;
        next_index += 1;
        match text.get(index)? {
            b'"' => next_index = index + measure_string(&text[index..]),
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth = depth.saturating_sub(1),
            _ => {}
        }
        Some((index, depth))
    })
}

pub(super) fn measure_depth(text: &str) -> usize {
    iter_depths(text.as_bytes()).map(|(_, depth)| depth).max().unwrap_or(0)
}

/// Splits the `content` of an array or object at its own commas.
fn split_members(mut content: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let bytes = content.as_bytes();
        let comma = iter_depths(bytes).find(|&(index, depth)| depth == 0 && bytes[index] == b',');
        let member = &content[..comma.map_or(bytes.len(), |(index, _)| index)];
        content = content.get(member.len() + 1..).unwrap_or_default();
        (!member.is_empty()).then_some(member)
    })
}
