//! A hash map for keys that this process issues consecutively.
//!
//! Requests are answered in about the order of their tokens. Mapping consecutive tokens to neighboring buckets
//! makes those accesses sequential, where a mixing hash costs a cache miss each.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};

/// The bits of a hash from which the standard table takes the tag that it compares before a key.
const TAG_MASK: u64 = !0 << 57;
const MIXING_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

pub(crate) type TokenMap<V> = HashMap<u64, V, BuildHasherDefault<TokenHasher>>;

#[derive(Default)]
pub(crate) struct TokenHasher(u64);

impl Hasher for TokenHasher {
    fn write(&mut self, _: &[u8]) {
        unreachable!("a token is a u64");
    }

    fn write_u64(&mut self, token: u64) {
        // Every other bucket stays empty, which ends the probe for an absent token and avoids tombstones.
        self.0 = (token << 1) & !TAG_MASK | token.wrapping_mul(MIXING_MULTIPLIER) & TAG_MASK;
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
