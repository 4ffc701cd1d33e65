//! Keeps pseudo-header fields out of the HPACK table of `h2`.
//!
//! `h2` stores the value of such a field as a slice of its read buffer, so its table of 4 KiB can retain 100 buffers. This
//! table keeps those entries instead, still encoded, and `h2` gets a literal without indexing for each use of one. All
//! other entries stay in `h2`, under adjusted indexes. Neither table evicts an entry before the client does, because
//! each counts at most the client's sizes. RFC 7541 defines the representations.

use std::collections::VecDeque;

const MAX_TABLE_BYTES: usize = 4096;
const ENTRY_OVERHEAD_BYTES: usize = 32;
/// The longest Huffman code has 30 bits.
const MAX_CODE_BYTES: usize = 4;
/// A valid header block has each pseudo-header at most once, so it grows by less than this.
pub(super) const MAX_GROWTH_BYTES: usize = 64 << 10;
const LAST_STATIC_PSEUDO_INDEX: usize = 14;
const FIRST_DYNAMIC_INDEX: usize = 62;
/// The longest continuation of an integer that `h2` accepts.
const MAX_CONTINUATION_BYTES: usize = 4;
const HUFFMAN_FLAG: u8 = 0x80;
/// The Huffman code of `:`, which has 7 bits.
const COLON_CODE: u8 = 0x5c;

/// The first byte of a representation: the bits of its type, and the mask of its integer.
#[derive(Clone, Copy, PartialEq)]
struct Prefix(u8, u8);

const INDEXED: Prefix = Prefix(0x80, 0x7f);
const WITH_INDEXING: Prefix = Prefix(0x40, 0x3f);
const SIZE_UPDATE: Prefix = Prefix(0x20, 0x1f);
const NEVER_INDEXED: Prefix = Prefix(0x10, 0x0f);
const WITHOUT_INDEXING: Prefix = Prefix(0x00, 0x0f);

/// An index and the encoded strings that follow it. A string that the representation lacks is empty.
#[derive(Clone, Copy)]
struct Field<S> {
    index: usize,
    name: S,
    value: S,
}

/// The client's dynamic table, newest first.
#[derive(Default)]
pub struct PseudoTable {
    entries: VecDeque<Entry>,
    /// At most the size that the client counts for `entries`.
    size_bytes: usize,
}

/// `None` stands for an entry that `h2` has.
type Entry = Option<Box<Field<Box<[u8]>>>>;

impl PseudoTable {
    /// Appends the form for `h2` of the fields of `input` to `output`. Returns the rest of `input` from the first field
    /// that is incomplete or invalid.
    pub fn rewrite_fields<'a>(&mut self, mut input: &'a [u8], output: &mut Vec<u8>) -> &'a [u8] {
        let max_output_bytes = output.len() + input.len() + MAX_GROWTH_BYTES;
        while output.len() < max_output_bytes
            && let Some(remainder) = self.rewrite_field(input, output)
        {
            input = remainder;
        }
        input
    }

    fn rewrite_field<'a>(&mut self, mut input: &'a [u8], output: &mut Vec<u8>) -> Option<&'a [u8]> {
        let (prefix, mut field) = parse_field(&mut input)?;
        let is_pseudo = match field.index {
            _ if prefix == SIZE_UPDATE => false,
            0 => is_pseudo_name(field.name)?,
            1..FIRST_DYNAMIC_INDEX => field.index <= LAST_STATIC_PSEUDO_INDEX && prefix != INDEXED,
            index => match self.entries.get(index - FIRST_DYNAMIC_INDEX)? {
                Some(entry) => {
                    let value = if prefix == INDEXED { &entry.value } else { field.value };
                    field = Field { index: entry.index, name: &entry.name, value };
                    true
                }
                None => {
                    field.index -= self.entries.range(..index - FIRST_DYNAMIC_INDEX).flatten().count();
                    false
                }
            },
        };
        let Field { index, name, value } = field;
        write_integer(if is_pseudo { WITHOUT_INDEXING } else { prefix }, index, output);
        output.extend_from_slice(name);
        output.extend_from_slice(value);
        if prefix == WITH_INDEXING {
            self.insert_entry(
                is_pseudo.then(|| Box::new(Field { index, name: name.into(), value: value.into() })),
            );
        }
        Some(input)
    }

    fn insert_entry(&mut self, entry: Entry) {
        let measure_entry = |entry: &Entry| {
            ENTRY_OVERHEAD_BYTES
                + entry.as_ref().map_or(0, |field| (field.name.len() + field.value.len()) / MAX_CODE_BYTES)
        };
        self.size_bytes += measure_entry(&entry);
        self.entries.push_front(entry);
        while self.size_bytes > MAX_TABLE_BYTES {
            self.size_bytes -= measure_entry(&self.entries.pop_back().expect("size_bytes is above 0"));
        }
    }
}

fn parse_field<'a>(input: &mut &'a [u8]) -> Option<(Prefix, Field<&'a [u8]>)> {
    let first_byte = *input.first()?;
    let prefix = [INDEXED, WITH_INDEXING, SIZE_UPDATE, NEVER_INDEXED, WITHOUT_INDEXING]
        .into_iter()
        .find(|Prefix(type_bits, mask)| first_byte & !mask == *type_bits)?;
    let index = parse_integer(prefix.1, input)?;
    let is_literal = prefix != INDEXED && prefix != SIZE_UPDATE;
    let name = if is_literal && index == 0 { split_string(input)? } else { &[] };
    let value = if is_literal { split_string(input)? } else { &[] };
    Some((prefix, Field { index, name, value }))
}

/// Returns a string with its length.
fn split_string<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let mut content = *input;
    let content_bytes = parse_integer(!HUFFMAN_FLAG, &mut content)?;
    input.split_off(..input.len() - content.len() + content_bytes)
}

/// Returns `None` for an empty `name`, which is invalid.
fn is_pseudo_name(mut name: &[u8]) -> Option<bool> {
    let is_huffman_coded = name.first()? & HUFFMAN_FLAG != 0;
    parse_integer(!HUFFMAN_FLAG, &mut name)?;
    name.first().map(|&byte| if is_huffman_coded { byte >> 1 == COLON_CODE } else { byte == b':' })
}

fn parse_integer(mask: u8, input: &mut &[u8]) -> Option<usize> {
    let mut integer = usize::from(input.split_off_first()? & mask);
    if integer < mask.into() {
        return Some(integer);
    }
    for byte_index in 0..MAX_CONTINUATION_BYTES {
        let byte = *input.split_off_first()?;
        integer += usize::from(byte & 0x7f) << (7 * byte_index);
        if byte < 0x80 {
            return Some(integer);
        }
    }
    None
}

fn write_integer(Prefix(type_bits, mask): Prefix, integer: usize, output: &mut Vec<u8>) {
    output.push(type_bits | integer.min(mask.into()) as u8);
    if let Some(remainder) = integer.checked_sub(mask.into()) {
        // The continuation is the same as a varint of protobuf.
        prost::encoding::encode_varint(remainder as u64, output);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_form_of_a_pseudo_header_is_indexed() {
        let mut table = PseudoTable::default();
        let cases: [(&[u8], &[u8]); 10] = [
            (b"\x3f\xe1\x1f\x82", b"\x3f\xe1\x1f\x82"),
            (b"\x40\x01x\x01y", b"\x40\x01x\x01y"),
            (b"\x41\x01a", b"\x01\x01a"),
            (b"\x40\x05:path\x01/", b"\x00\x05:path\x01/"),
            // `:path` in Huffman code.
            (b"\x40\x84\xb9\x58\xd3\x3f\x01/", b"\x00\x84\xb9\x58\xd3\x3f\x01/"),
            // The name of the entry 64, which is `:authority`.
            (b"\x7f\x01\x01b", b"\x01\x01b"),
            (b"\xbe\xc1", b"\x01\x01b\x01\x01a"),
            (b"\xc2\x1f\x33\x01z", b"\xbe\x1f\x2f\x01z"),
            (b"\x7f\x03\x01z", b"\x7e\x01z"),
            (b"\xbe\xc3", b"\xbe\xbf"),
        ];
        for (input, expected) in cases {
            let mut output = Vec::new();
            assert_eq!(table.rewrite_fields(input, &mut output), b"");
            assert_eq!(output, expected, "input {input:x?}");
        }
        for input in [&b"\x80"[..], b"\xc4", b"\x40\x00\x00", b"\x41\x02a", b"\x3f\x80\x80\x80\x80\x00"] {
            assert_eq!(table.rewrite_fields(input, &mut Vec::new()), input);
        }
    }

    #[test]
    fn table_and_output_are_bounded() {
        let (mut table, mut output) = (PseudoTable::default(), Vec::new());
        table.rewrite_fields(&[&b"\x44\x7e"[..], &[b'/'; 126]].concat().repeat(1000), &mut Vec::new());
        assert_eq!(table.entries.len(), 65);
        assert!(!table.rewrite_fields(&[0xbe; 10_000], &mut output).is_empty());
        assert!(output.len() < 2 * MAX_GROWTH_BYTES, "output has {} bytes", output.len());
    }
}
