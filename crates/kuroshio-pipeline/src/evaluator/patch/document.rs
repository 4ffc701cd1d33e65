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
    /// The quoted name and the colon, followed by the value unless that is in `value`. Most fields stay one slice.
    text: Cow<'a, str>,
    value: Option<Box<Node<'a>>>,
}

impl<'a> Field<'a> {
    fn decode_name(&self) -> Option<Cow<'_, str>> {
        let quoted_name = self.text.get(..measure_string(self.text.as_bytes()))?;
        let content = quoted_name.strip_prefix('"')?.strip_suffix('"')?;
        match content.bytes().any(|byte| byte == b'\\') {
            true => serde_json::from_str(quoted_name).ok().map(Cow::Owned),
            false => Some(Cow::Borrowed(content)),
        }
    }

    fn parse_value(&mut self) -> Option<&mut Node<'a>> {
        if let (&Cow::Borrowed(text), None) = (&self.text, &self.value) {
            let (label, value) = text.split_at_checked(measure_string(text.as_bytes()) + 1)?;
            *self = Self { text: label.into(), value: Some(Box::new(Node::Text(value))) };
        }
        self.value.as_deref_mut()
    }
}

impl<'a> Node<'a> {
    pub fn find_node(&mut self, pointer: &str) -> Option<&mut Self> {
        pointer.split('/').skip(1).try_fold(self, |node, token| match node.parse_members()? {
            Self::Array(elements) => elements.get_mut(parse_index(token)?),
            Self::Object(fields) => {
                search_field(fields, &decode_token(token)).ok().and_then(|index| fields[index].parse_value())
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
                    Ok(index) => *fields[index].parse_value()? = value,
                    Err(index) => {
                        let text = (serde_json::to_string(&name).ok()? + ":").into();
                        fields.insert(index, Field { text, value: Some(Box::new(value)) });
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
                let index = search_field(fields, &decode_token(token)).ok()?;
                fields.remove(index).parse_value().map(|value| std::mem::replace(value, Self::Text("")))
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
    fn parse_members(&mut self) -> Option<&mut Self> {
        let Self::Text(text) = *self else { return Some(self) };
        if let Some(content) = text.strip_prefix('[') {
            *self = Self::Array(split_members(content.strip_suffix(']')?, Self::Text));
        } else if let Some(content) = text.strip_prefix('{') {
            let build_field = |text| Field { text: Cow::Borrowed(text), value: None };
            *self = Self::Object(split_members(content.strip_suffix('}')?, build_field));
        }
        Some(self)
    }
}

fn search_field(fields: &[Field<'_>], name: &str) -> Result<usize, usize> {
    fields.binary_search_by(|field| field.decode_name().as_deref().cmp(&Some(name)))
}

fn decode_token(token: &str) -> Cow<'_, str> {
    if token.contains('~') { token.replace("~1", "/").replace("~0", "~").into() } else { token.into() }
}

/// RFC 6901 permits neither a sign nor a leading zero.
fn parse_index(token: &str) -> Option<usize> {
    token.parse().ok().filter(|_| token == "0" || !token.starts_with(['+', '0']))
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
fn measure_string(text: &[u8]) -> usize {
    let mut index = 1;
    while let Some(offset) = text.get(index..).and_then(find_quote_or_backslash) {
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
fn split_members<'a, T>(content: &'a str, build_member: impl Fn(&'a str) -> T) -> Vec<T> {
    const TYPICAL_MEMBER_BYTES: usize = 20;
    let (mut members, mut start) = (Vec::with_capacity((content.len() / TYPICAL_MEMBER_BYTES).min(64)), 0);
    for (index, depth) in iter_depths(content.as_bytes()) {
        if depth == 0 && content.as_bytes()[index] == b',' {
            members.push(build_member(&content[start..index]));
            start = index + 1;
        }
    }
    members.extend((start < content.len()).then(|| build_member(&content[start..])));
    members
}
