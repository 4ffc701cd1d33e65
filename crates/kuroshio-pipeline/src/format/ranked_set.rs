//! The rows of a ranked set: a counted skip list in ordinary rows under the set's prefix.
//!
//! | Key after the prefix | Value |
//! |---|---|
//! | `"$member", member` | `{"order": ORDER, "score": SCORE}` |
//! | `"$rank", 0, -score, order, member` | The score |
//! | `"$rank", level, -score, order`, for each level from 1 to the member's height | A count |
//! | `"$rank", level, true`, unless its count is 0 | A count |
//!
//! The integers in keys are bigints. `order` is 1,000 times the sequence number that set the score, plus the mutation's
//! index. It is not the row's versionstamp, which a restore replaces. A count is the number of members after the level's
//! previous row, up to and including its own position. So every lookup scans forward, and no row is a root.

use kuroshio_proto::limits::MAX_MUTATION_COUNT;
use kuroshio_proto::{Key, KeyPart, KeyRange, Member, Value};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

/// The highest level. It has one row per million members.
pub(crate) const TOP_LEVEL: u8 = 4;
/// A level has 1/32 of the rows of the one below.
const LEVEL_BIT_COUNT: u32 = 5;
const MEMBER_PART: &[u8] = b"\x02$member\x00";
const RANK_PART: &[u8] = b"\x02$rank\x00";
/// The key part `true`, which sorts after every bigint.
const END_PART: &[u8] = &[0x27];
/// Sorts after every key part.
const AFTER_PARTS: &[u8] = &[0xff];

/// The sort key of a member.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Position {
    order: u128,
    pub score: i64,
}

impl Position {
    pub fn new(score: i64, sequence: u64, mutation_index: usize) -> Self {
        Self { order: u128::from(sequence) * MAX_MUTATION_COUNT as u128 + mutation_index as u128, score }
    }

    /// Decodes the value of a member row.
    pub fn from_value(value: &Value) -> Option<Self> {
        if let Value::Json(text) = value { serde_json::from_slice(text).ok() } else { None }
    }

    pub fn to_value(self) -> Value {
        Value::Json(format!(r#"{{"order":{},"score":{}}}"#, self.order, self.score).into())
    }

    /// Returns the highest level in which the member has a row. It depends on neither its name nor its score.
    pub fn compute_height(self) -> u8 {
        TOP_LEVEL.min((xxh3_64(&self.order.to_le_bytes()).trailing_zeros() / LEVEL_BIT_COUNT) as u8)
    }

    /// Returns the key parts that follow the level.
    pub fn encode_suffix(self) -> Key {
        Key::from_parts(&[
            KeyPart::BigInt((-i128::from(self.score)).into()),
            KeyPart::BigInt(self.order.into()),
        ])
    }
}

pub(crate) fn build_member_key(prefix: &Key, member: &Member) -> Key {
    Key([prefix, MEMBER_PART, member.as_key()].concat().into())
}

/// Returns a range with all rows of the set.
pub(crate) fn build_set_range(prefix: &Key) -> KeyRange {
    KeyRange {
        start: prefix.append_bytes(MEMBER_PART),
        end: Key([prefix, RANK_PART, AFTER_PARTS].concat().into()),
    }
}

/// The keys of one level. A `suffix` is what follows the level in a key.
pub(crate) struct Level(Key);

impl Level {
    pub fn new(prefix: &Key, level: u8) -> Self {
        let mut bytes = [prefix, RANK_PART].concat();
        KeyPart::BigInt(level.into()).encode_into(&mut bytes);
        Self(Key(bytes.into()))
    }

    pub fn build_key(&self, suffix: &[u8]) -> Key {
        self.0.append_bytes(suffix)
    }

    /// Returns the key of `member` in level 0.
    pub fn build_leaf_key(&self, suffix: &[u8], member: &Member) -> Key {
        Key([&self.0, suffix, member.as_key()].concat().into())
    }

    /// Returns the key of the count of the members after the last position.
    pub fn build_end_key(&self) -> Key {
        self.build_key(END_PART)
    }

    /// Returns the rows whose suffix is above `lower` and at most `upper`.
    pub fn build_range(&self, lower: Option<&[u8]>, upper: Option<&[u8]>) -> KeyRange {
        let build_bound = |suffix: &[u8]| Key([&self.0[..], suffix, AFTER_PARTS].concat().into());
        KeyRange {
            start: lower.map_or_else(|| self.0.clone(), build_bound),
            end: build_bound(upper.unwrap_or_default()),
        }
    }

    pub fn get_suffix<'a>(&self, key: &'a [u8]) -> &'a [u8] {
        &key[self.0.len()..]
    }
}

/// Returns the member of the `suffix` of a key in level 0.
pub(crate) fn decode_leaf_member(suffix: &[u8]) -> Option<Member> {
    let [_, _, member] = <[KeyPart; 3]>::try_from(Key::copy_from_slice(suffix).decode_parts().ok()?).ok()?;
    Some(Member::new(member))
}

/// Returns the number of members that a row of `level` stands for, or `None` if a client has overwritten it.
pub(crate) fn decode_member_count(level: u8, value: Option<&Value>) -> Option<i64> {
    const MAX_MEMBER_COUNT: i64 = 1 << 40;
    match value? {
        Value::Int(_) if level == 0 => Some(1),
        &Value::Int(count @ 1..MAX_MEMBER_COUNT) => Some(count),
        _ => None,
    }
}
