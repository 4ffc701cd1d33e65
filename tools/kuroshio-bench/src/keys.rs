//! The keys of a benchmark database, as integers that sort like their encodings.
//!
//! Counters are `["c", index]`, queue entries are `["q", versionstamp and mutation index]` and values are
//! `["v", index]`. The ranked set `["b"]` has the indexes as its members, and its rows have no codes.

use std::sync::LazyLock;

use kuroshio_proto::{Key, KeyPart, KeyRange, Versionstamp, key};

/// An upper bound on the size of an encoded key.
pub const MAX_ENCODED_KEY_BYTES: usize = 32;

/// The prefix of the ranked set.
pub static BOARD_PREFIX: LazyLock<Key> = LazyLock::new(|| key!["b"]);

/// The start of the keys of claimed entries, which have no codes.
pub static CLAIM_PREFIX: LazyLock<Key> = LazyLock::new(|| key!["$claim", 1, "q"]);

/// The three key spaces, in key order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeySpace {
    Counters,
    Queue,
    Values,
}

pub const KEY_SPACES: [KeySpace; 3] = [KeySpace::Counters, KeySpace::Queue, KeySpace::Values];
const SPACE_SHIFT: u32 = 62;

impl KeySpace {
    /// Returns the first part of the space's keys, which is also its letter in a workload file.
    pub fn get_name(self) -> &'static str {
        ["c", "q", "v"][self as usize]
    }

    /// Returns the tuple that every key of the space extends.
    pub fn get_prefix(self) -> &'static Key {
        static PREFIXES: LazyLock<[Key; 3]> =
            LazyLock::new(|| KEY_SPACES.map(|space| key![space.get_name()]));
        &PREFIXES[self as usize]
    }

    /// Returns the range of the space's keys.
    pub fn get_range(self) -> KeyRange {
        KeyRange::from_prefix(self.get_prefix())
    }

    /// Returns the inclusive lower bound of the space's codes.
    pub fn get_start_code(self) -> KeyCode {
        KeyCode((self as u64) << SPACE_SHIFT)
    }

    /// Returns the exclusive upper bound of the space's codes.
    pub fn get_end_code(self) -> KeyCode {
        KeyCode((self as u64 + 1) << SPACE_SHIFT)
    }
}

/// A key: 2 bits of key space, then an index, or a sequence number (32 bits), a term (16 bits) and a
/// mutation index (10 bits).
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyCode(pub u64);

impl KeyCode {
    /// Returns the code of a value or a counter.
    pub fn from_index(space: KeySpace, index: u32) -> Self {
        Self(space.get_start_code().0 | u64::from(index))
    }

    /// Returns the code of the key that a push creates.
    pub fn from_push(sequence: u32, term: u16, mutation_index: usize) -> Self {
        let offset = (u64::from(sequence) << 26) | (u64::from(term) << 10) | mutation_index as u64;
        Self(KeySpace::Queue.get_start_code().0 | offset)
    }

    /// Returns the code of `key`, or `None` if the benchmark cannot have written it.
    pub fn decode_key(key: &Key) -> Option<Self> {
        let space = KEY_SPACES.into_iter().find(|space| key.starts_with(space.get_prefix()))?;
        let code = match (space, key.decode_parts().ok()?.get(1)?) {
            (KeySpace::Queue, KeyPart::String(text)) => {
                let (versionstamp, mutation_index) = text.split_at_checked(20)?;
                let Versionstamp { sequence, term } = versionstamp.parse().ok()?;
                let mutation_index = u16::from_str_radix(mutation_index, 16).ok()?;
                Self::from_push(sequence as u32, term, mutation_index.into())
            }
            (_, &KeyPart::Number(index)) => Self::from_index(space, index as u32),
            _ => return None,
        };
        (code.encode_key() == *key).then_some(code)
    }

    /// Returns the index of a value or a counter.
    pub fn get_index(self) -> u32 {
        self.0 as u32
    }

    /// Returns the key space.
    pub fn get_space(self) -> KeySpace {
        KEY_SPACES[(self.0 >> SPACE_SHIFT) as usize]
    }

    /// Returns the key of this queue entry while it has a lease that ends at `deadline_ms`.
    pub fn encode_claimed_key(self, deadline_ms: u64) -> Key {
        let suffix = &self.encode_key()[KeySpace::Queue.get_prefix().len()..];
        CLAIM_PREFIX.append_bytes(&key![deadline_ms as f64]).append_bytes(suffix)
    }

    /// Like [`Self::encode_key`], for the bound of a range. It may be the start of a space, or the end of the last one.
    pub fn encode_bound(self) -> Key {
        if self == KeySpace::Values.get_end_code() {
            KeySpace::Values.get_range().end
        } else if self == self.get_space().get_start_code() {
            self.get_space().get_range().start
        } else {
            self.encode_key()
        }
    }

    /// Returns the key as the cluster stores it.
    pub fn encode_key(self) -> Key {
        let space = self.get_space();
        let offset = self.0 - space.get_start_code().0;
        let (part, part_bytes) = if space == KeySpace::Queue {
            let versionstamp = Versionstamp { sequence: offset >> 26, term: (offset >> 10) as u16 };
            (KeyPart::String(format!("{versionstamp}{:04x}", offset & 0x3ff)), 26)
        } else {
            (KeyPart::Number(offset as f64), 9)
        };
        // An exact capacity saves `Bytes` a second allocation.
        let mut bytes = Vec::with_capacity(space.get_prefix().len() + part_bytes);
        bytes.extend_from_slice(space.get_prefix());
        part.encode_into(&mut bytes);
        Key(bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_round_trip_and_sort_like_keys() {
        let codes = [
            KeyCode::from_index(KeySpace::Counters, 0),
            KeyCode::from_index(KeySpace::Counters, u32::MAX),
            KeyCode::from_push(9, 0xffff, 999),
            KeyCode::from_push(u32::MAX, 1, 0),
            KeyCode::from_index(KeySpace::Values, 9),
            KeyCode::from_index(KeySpace::Values, 10),
        ];
        assert!(codes.is_sorted());
        assert!(codes.map(KeyCode::encode_key).is_sorted());
        for code in codes {
            assert_eq!(KeyCode::decode_key(&code.encode_key()), Some(code));
            assert!(code.encode_key().len() <= MAX_ENCODED_KEY_BYTES);
        }
        assert_eq!(codes[2].encode_key(), key!["q", "0000000000000009ffff03e7"]);
        assert_eq!(KeyCode::decode_key(&key!["v", 1.5]), None);
    }
}
