//! The form in which the overlay holds a key.

use std::ops::Deref;

use bytes::Bytes;
use kuroshio_proto::Key;

const MAX_INLINE_BYTES: usize = 32;
/// The size up to which a copy of a key is cheaper than a lookup of an existing one.
pub(super) const MAX_COPIED_KEY_BYTES: usize = 256;

#[derive(Clone)]
pub(crate) enum InlineKey {
    /// A short key is stored in its entry, which saves a cache miss per lookup.
    Short { size_bytes: u8, buffer: [u8; MAX_INLINE_BYTES] },
    /// Clones share the memory.
    Long(Bytes),
}

impl InlineKey {
    pub fn from_slice(key: &[u8]) -> Self {
        let mut buffer = [0; MAX_INLINE_BYTES];
        let Some(prefix) = buffer.get_mut(..key.len()) else {
            return Self::Long(Bytes::copy_from_slice(key));
        };
        prefix.copy_from_slice(key);
        Self::Short { size_bytes: key.len() as u8, buffer }
    }

    pub fn to_key(&self) -> Key {
        if let Self::Long(bytes) = self { Key(bytes.clone()) } else { Key::copy_from_slice(self) }
    }
}

impl Deref for InlineKey {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Short { size_bytes, buffer } => &buffer[..usize::from(*size_bytes)],
            Self::Long(bytes) => bytes,
        }
    }
}
