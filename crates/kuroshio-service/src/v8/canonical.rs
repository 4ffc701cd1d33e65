//! One serialization for each JavaScript value.
//!
//! V8 writes a value as the engine represents it at that moment: a number as an integer or a double, a string with one or
//! two bytes per character, and an array as dense or sparse. The canonical form is a serialization of the same value, so
//! different values have different forms. It keeps what a reader can observe, such as the order of properties.

use prost::encoding::{decode_varint, encode_varint};

use super::*;

/// The nesting beyond which a value is compared by its bytes. It bounds the stack.
const MAX_DEPTH: usize = 1000;

const PADDING_TAG: u8 = 0;
const UNDEFINED_TAG: u8 = b'_';
const HOLE_TAG: u8 = b'-';
const UTF8_STRING_TAG: u8 = b'S';
const REFERENCE_TAG: u8 = b'^';
const BEGIN_SPARSE_ARRAY_TAG: u8 = b'a';
const END_SPARSE_ARRAY_TAG: u8 = b'@';
const DATE_TAG: u8 = b'D';
const TRUE_OBJECT_TAG: u8 = b'y';
const FALSE_OBJECT_TAG: u8 = b'x';
const NUMBER_OBJECT_TAG: u8 = b'n';
const BIGINT_OBJECT_TAG: u8 = b'z';
const STRING_OBJECT_TAG: u8 = b's';
const REGEXP_TAG: u8 = b'R';
const BEGIN_MAP_TAG: u8 = b';';
const END_MAP_TAG: u8 = b':';
const BEGIN_SET_TAG: u8 = b'\'';
const END_SET_TAG: u8 = b',';
const BUFFER_TAG: u8 = b'B';
const RESIZABLE_BUFFER_TAG: u8 = b'~';
const VIEW_TAG: u8 = b'V';
const HOST_OBJECT_TAG: u8 = b'\\';
const BEGIN_ERROR_TAG: u8 = b'r';
const END_ERROR_TAG: u8 = b'.';
/// Within an error, the tags of its message, stack and cause. Every other tag names its prototype.
const ERROR_FIELD_TAGS: &[u8] = b"msc";

/// Returns the canonical form of `serialized`. Anything other than a known serialization keeps its payload.
pub fn canonicalize_value(serialized: &[u8]) -> Vec<u8> {
    if let [VERSION_TAG, 15 | 16, input @ ..] = serialized {
        let mut canonicalizer = Canonicalizer { input, output: HEADER.to_vec() };
        if canonicalizer.convert_value(0).is_some() && canonicalizer.input.is_empty() {
            return canonicalizer.output;
        }
    }
    lower_format_version(serialized.into())
}

/// Each method returns `None` if `input` is malformed.
struct Canonicalizer<'a> {
    input: &'a [u8],
    output: Vec<u8>,
}

impl<'a> Canonicalizer<'a> {
    fn peek_tag(&mut self) -> Option<u8> {
        while let [PADDING_TAG, remainder @ ..] = self.input {
            self.input = remainder;
        }
        self.input.first().copied()
    }

    fn read_tag(&mut self) -> Option<u8> {
        self.peek_tag()?;
        self.input.split_off_first().copied()
    }

    /// Reads the next tag only if it is `expected_tag`.
    fn accept_tag(&mut self, expected_tag: u8) -> bool {
        self.peek_tag() == Some(expected_tag) && self.read_tag().is_some()
    }

    fn read_integer(&mut self) -> Option<u32> {
        decode_varint(&mut self.input).ok()?.try_into().ok()
    }

    fn read_bytes(&mut self, length: u32) -> Option<&'a [u8]> {
        self.input.split_off(..length as usize)
    }

    fn read_double(&mut self) -> Option<f64> {
        let number = f64::from_le_bytes(self.read_bytes(8)?.try_into().ok()?);
        Some(if number.is_nan() { f64::NAN } else { number })
    }

    /// Copies `count` integers, and returns the last.
    fn copy_integers(&mut self, count: usize) -> Option<u32> {
        (0..count).try_fold(0, |_, _| {
            self.read_integer().inspect(|&integer| encode_varint(integer.into(), &mut self.output))
        })
    }

    fn copy_bytes(&mut self, length: u32) -> Option<()> {
        self.read_bytes(length).map(|bytes| self.output.extend_from_slice(bytes))
    }

    fn convert_value(&mut self, depth: usize) -> Option<()> {
        let number = match self.read_tag().filter(|_| depth <= MAX_DEPTH)? {
            INT32_TAG => decode_zigzag(self.read_integer()?).into(),
            UINT32_TAG => self.read_integer()?.into(),
            DOUBLE_TAG => self.read_double()?,
            tag @ (ONE_BYTE_STRING_TAG | TWO_BYTE_STRING_TAG | UTF8_STRING_TAG) => {
                return self.convert_string(tag);
            }
            tag @ (BEGIN_ARRAY_TAG | BEGIN_SPARSE_ARRAY_TAG) => return self.convert_array(tag, depth + 1),
            tag => return self.convert_payload(tag, depth + 1),
        };
        write_number(number, &mut self.output);
        Some(())
    }

    /// Converts a value whose type has only one `tag`.
    fn convert_payload(&mut self, tag: u8, depth: usize) -> Option<()> {
        self.output.push(tag);
        match tag {
            UNDEFINED_TAG | NULL_TAG | TRUE_TAG | FALSE_TAG | TRUE_OBJECT_TAG | FALSE_OBJECT_TAG => Some(()),
            REFERENCE_TAG => self.copy_integers(1).map(drop),
            DATE_TAG | NUMBER_OBJECT_TAG => {
                self.read_double().map(|number| self.output.extend(number.to_le_bytes()))
            }
            BIGINT_TAG | BIGINT_OBJECT_TAG => {
                self.copy_integers(1).and_then(|length_and_sign| self.copy_bytes(length_and_sign >> 1))
            }
            STRING_OBJECT_TAG => self.convert_value(depth),
            REGEXP_TAG => self.convert_value(depth).and_then(|()| self.copy_integers(1)).map(drop),
            BEGIN_OBJECT_TAG => self.convert_collection(END_OBJECT_TAG, depth),
            BEGIN_MAP_TAG => self.convert_collection(END_MAP_TAG, depth),
            BEGIN_SET_TAG => self.convert_collection(END_SET_TAG, depth),
            BUFFER_TAG | RESIZABLE_BUFFER_TAG => {
                let length = self.copy_integers(1)?;
                self.copy_integers(usize::from(tag == RESIZABLE_BUFFER_TAG))?;
                self.copy_bytes(length)?;
                if self.accept_tag(VIEW_TAG) {
                    self.output.push(VIEW_TAG);
                    // The type, offset, length and flags.
                    self.copy_integers(4)?;
                }
                Some(())
            }
            // Node.js writes a typed array as its type, length and bytes.
            HOST_OBJECT_TAG => self.copy_integers(2).and_then(|length| self.copy_bytes(length)),
            BEGIN_ERROR_TAG => loop {
                let field_tag = self.read_tag()?;
                self.output.push(field_tag);
                if field_tag == END_ERROR_TAG {
                    return Some(());
                } else if ERROR_FIELD_TAGS.contains(&field_tag) {
                    self.convert_value(depth)?;
                }
            },
            _ => None,
        }
    }

    fn convert_string(&mut self, tag: u8) -> Option<()> {
        let bytes = self.read_integer().and_then(|length| self.read_bytes(length))?;
        let code_units: Vec<u16> = match (tag, bytes.as_chunks()) {
            (ONE_BYTE_STRING_TAG, _) => bytes.iter().copied().map(u16::from).collect(),
            (TWO_BYTE_STRING_TAG, (pairs, [])) => pairs.iter().copied().map(u16::from_le_bytes).collect(),
            (UTF8_STRING_TAG, _) => str::from_utf8(bytes).ok()?.encode_utf16().collect(),
            _ => return None,
        };
        if code_units.iter().all(|&unit| unit <= u8::MAX.into()) {
            write_tagged_integer(ONE_BYTE_STRING_TAG, code_units.len(), &mut self.output);
            self.output.extend(code_units.into_iter().map(|unit| unit as u8));
        } else {
            write_tagged_integer(TWO_BYTE_STRING_TAG, 2 * code_units.len(), &mut self.output);
            self.output.extend(code_units.into_iter().flat_map(u16::to_le_bytes));
        }
        Some(())
    }

    /// Converts values up to `end_tag`, which it omits, and returns their number.
    fn convert_values(&mut self, end_tag: u8, depth: usize) -> Option<usize> {
        let mut value_count = 0;
        while !self.accept_tag(end_tag) {
            self.convert_value(depth)?;
            value_count += 1;
        }
        Some(value_count)
    }

    fn convert_collection(&mut self, end_tag: u8, depth: usize) -> Option<()> {
        self.convert_values(end_tag, depth)?;
        self.output.push(end_tag);
        self.copy_integers(1).map(drop)
    }

    /// Writes the sparse form, in which each element is a property. The dense form of a sparse array has no size limit.
    fn convert_array(&mut self, tag: u8, depth: usize) -> Option<()> {
        self.output.push(BEGIN_SPARSE_ARRAY_TAG);
        let length = self.copy_integers(1)?;
        let (dense_length, end_tag) =
            if tag == BEGIN_ARRAY_TAG { (length, END_ARRAY_TAG) } else { (0, END_SPARSE_ARRAY_TAG) };
        let mut element_count = 0;
        for index in 0..dense_length {
            if !self.accept_tag(HOLE_TAG) {
                write_number(index.into(), &mut self.output);
                self.convert_value(depth)?;
                element_count += 1;
            }
        }
        let value_count = self.convert_values(end_tag, depth)?;
        let property_count = self.read_integer().filter(|&count| 2 * count as usize == value_count)?;
        write_tagged_integer(END_SPARSE_ARRAY_TAG, element_count + property_count as usize, &mut self.output);
        self.copy_integers(1).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use proptest::sample::{Index, select};

    use super::*;

    /// Each group has the payloads of one value.
    const GROUPS: &[&[&[u8]]] = &[
        &[b"I\xc8\x01", b"Ud", b"N\0\0\0\0\0\0\x59\x40"],
        &[b"I\xc7\x01", b"N\0\0\0\0\0\0\x59\xc0"],
        &[b"U\x80\x80\x80\x80\x08", b"N\0\0\0\0\0\0\xe0\x41"],
        &[b"I\0", b"N\0\0\0\0\0\0\0\0"],
        &[b"N\0\0\0\0\0\0\0\x80"],
        &[b"N\0\0\0\0\0\0\xf8\x7f", b"N\0\0\0\0\0\0\xf8\xff"],
        &[b"Z\x10d\0\0\0\0\0\0\0"],
        &[b"\"\x03100"],
        &[b"\"\x01\xe9", b"c\x02\xe9\0", b"\0c\x02\xe9\0", b"S\x02\xc3\xa9"],
        &[b"c\x02\xe9\x01"],
        &[b"c\x02\0\xd8"],
        &[b"c\x02\x01\xd8"],
        &[b"A\x02TF$\0\x02", b"a\x02I\0TI\x02F@\x02\x02"],
        &[b"A\x02-F$\0\x02", b"a\x02I\x02F@\x01\x02"],
        &[b"A\x02_F$\0\x02"],
        &[b"A\x01T\"\x01aF$\x01\x01", b"a\x01I\0T\"\x01aF@\x02\x01"],
        &[b"A\x02B\x01aVB\0\x01\0^\x01$\0\x02", b"a\x02I\0B\x01aVB\0\x01\0I\x02^\x01@\x02\x02"],
        &[b"A\x02\\\x01\x01aD\0\0\0\0\0\0\0\0$\0\x02", b"a\x02I\0\\\x01\x01aI\x02D\0\0\0\0\0\0\0\0@\x02\x02"],
        &[b"R\"\x01a\x01", b"Rc\x02a\0\x01"],
        // The content of a buffer is not converted.
        &[b"B\x02I\0"],
        &[b"B\x02U\0"],
    ];
    /// The prefix and suffix of a value alone, and in an object, array, map, set and error.
    const CONTAINERS: &[(&[u8], &[u8])] = &[
        (b"", b""),
        (b"o\"\x01a", b"{\x01"),
        (b"A\x01", b"$\0\x01"),
        (b";0", b":\x02"),
        (b"'", b",\x01"),
        (b"rTm\"\x01ac", b"."),
    ];

    #[test]
    fn forms_are_equal_exactly_if_the_values_are() {
        let mut distinct_forms = BTreeSet::new();
        for (prefix, suffix) in CONTAINERS {
            for group in GROUPS {
                let convert_payload = |version, payload| {
                    canonicalize_value(&[&[VERSION_TAG, version], *prefix, payload, suffix].concat())
                };
                let expected = convert_payload(15, group[0]);
                group
                    .iter()
                    .for_each(|payload| assert_eq!(convert_payload(16, payload), expected, "{payload:x?}"));
                assert!(distinct_forms.insert(expected), "{group:x?}");
            }
        }
    }

    #[test]
    fn excessive_nesting_keeps_the_payload() {
        let serialized = [&HEADER[..], &[BEGIN_SET_TAG; 65_000]].concat();
        assert_eq!(canonicalize_value(&serialized), serialized);
    }

    proptest! {
        #[test]
        fn form_of_a_damaged_value_is_stable(payload in select(GROUPS.concat()), index: Index, byte: u8) {
            let mut serialized = [&HEADER, payload].concat();
            *index.get_mut(&mut serialized) = byte;
            let form = canonicalize_value(&serialized);
            prop_assert_eq!(canonicalize_value(&form), form);
        }
    }
}
