//! Keys and key ranges. A key is ordered bytes, normally a tuple in the Deno KV encoding.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// An encoded key. Keys compare bytewise.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(#[serde(deserialize_with = "crate::codec::deserialize_bytes")] pub Bytes);

impl Key {
    /// Returns a key that shares no memory with `bytes`.
    pub fn copy_from_slice(bytes: &[u8]) -> Self {
        Self(Bytes::copy_from_slice(bytes))
    }

    /// Returns this key followed by `suffix`.
    pub fn append_bytes(&self, suffix: &[u8]) -> Self {
        Self([&self.0, suffix].concat().into())
    }

    /// Returns the smallest key that is greater than this one.
    pub fn get_successor(&self) -> Self {
        self.append_bytes(&[0])
    }
}

impl std::ops::Deref for Key {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl std::borrow::Borrow<[u8]> for Key {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

/// The keys in `start..end`. The range is empty if `start >= end`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    /// The inclusive lower bound.
    pub start: Key,
    /// The exclusive upper bound.
    pub end: Key,
}

impl KeyRange {
    /// Returns the range of the tuples that extend `prefix`. It excludes `prefix` itself.
    pub fn from_prefix(prefix: &Key) -> Self {
        Self { start: prefix.append_bytes(&[0x00]), end: prefix.append_bytes(&[0xff]) }
    }

    /// Returns whether `key` lies in the range.
    pub fn contains_key(&self, key: &[u8]) -> bool {
        &*self.start <= key && key < &*self.end
    }

    /// Returns the size of both bounds.
    pub fn get_size_bytes(&self) -> usize {
        self.start.len() + self.end.len()
    }

    /// Returns the keys that lie in both ranges, if there are any.
    pub fn intersect_range(&self, other: &Self) -> Option<Self> {
        let (start, end) = ((&self.start).max(&other.start), (&self.end).min(&other.end));
        (start < end).then(|| Self { start: start.clone(), end: end.clone() })
    }

    /// Returns whether no key can lie in the range.
    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }
}
