//! The keys that belong to a ranked set. No catalog lists the sets, but a key among the rows of one names its prefix.

use super::{MEMBER_PART, RANK_PART, ROOT_ROW};
use crate::limits::MAX_RANKED_KEY_BYTES;
use crate::tuple::{encode_unsigned, iter_part_offsets};
use crate::{Key, KeyRange};

/// Returns the key of the root, which is live exactly while the set has a member.
pub fn build_root_key(prefix: &Key) -> Key {
    let mut key = [prefix, RANK_PART].concat();
    encode_unsigned(ROOT_ROW, &mut key);
    Key(key.into())
}

/// Returns the ranges of the member rows and of the tree.
pub fn build_row_ranges(prefix: &Key) -> [KeyRange; 2] {
    [MEMBER_PART, RANK_PART].map(|part| KeyRange::from_prefix(&prefix.append_bytes(part)))
}

/// Returns each prefix whose [row ranges](build_row_ranges) contain `key`.
#[inline]
pub fn list_key_prefixes(key: &[u8]) -> Vec<Key> {
    list_prefixes(key, |suffix| {
        let remainder = suffix.strip_prefix(MEMBER_PART).or(suffix.strip_prefix(RANK_PART));
        remainder.and_then(<[u8]>::first).is_some_and(|&tag| tag != 0xff)
    })
}

/// Returns each prefix that can have rows on both sides of `bound`, which need not be a tuple.
pub fn list_bound_prefixes(bound: &[u8]) -> Vec<Key> {
    list_prefixes(bound, |suffix| {
        suffix > MEMBER_PART && (suffix < RANK_PART || suffix.starts_with(RANK_PART))
    })
}

/// Returns the tuples that begin `key`, and for whose suffix `predicate` holds. Each such suffix begins like both parts.
#[inline]
fn list_prefixes(key: &[u8], predicate: impl Fn(&[u8]) -> bool) -> Vec<Key> {
    if !key.windows(2).take(MAX_RANKED_KEY_BYTES).any(|pair| pair == &RANK_PART[..2]) {
        return Vec::new();
    }
    iter_part_offsets(key)
        .take_while(|&offset| offset < MAX_RANKED_KEY_BYTES)
        .filter(|&offset| predicate(&key[offset..]))
        .map(|offset| Key::copy_from_slice(&key[..offset]))
        .collect()
}
