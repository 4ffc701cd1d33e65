//! The rows of a ranked set: one for each member, and a B-tree with counts, all under the set's prefix.
//!
//! | Key after the prefix | Value |
//! |---|---|
//! | `"$member", member` | Its [`Position`] |
//! | `"$rank", 2 * id` | A node: the members of a leaf, or the separators and ids of a branch's children |
//! | `"$rank", 2 * id + 1` | The number of members under each child of a branch |
//! | `"$rank", 2` | The next id, unless the root is a leaf |
//!
//! The root has the id 0. Every access is a point read, and the branches are few enough to stay in memory. A branch's counts
//! have a row of their own, because they change with every score, and its much larger node only with a split.
//!
//! Nodes are never merged, which would need the rows of their siblings. An empty one is removed, so there are no more leaves
//! than members, and the height is logarithmic in the number of insertions.

mod key_space;
mod node;
mod query;
#[cfg(test)]
mod tests;
mod update;

use std::ops::Range;

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

pub use self::key_space::{build_root_key, build_row_ranges, list_bound_prefixes, list_key_prefixes};
use self::node::Branch;
pub use self::node::MAX_ROW_BYTES;
pub(crate) use self::update::compute_max_written_bytes;
use crate::limits::MAX_MUTATION_COUNT;
use crate::tuple::encode_unsigned;
use crate::{Key, Member, Value, canonicalize_json_number};

const MEMBER_PART: &[u8] = b"\x02$member\x00";
const RANK_PART: &[u8] = b"\x02$rank\x00";
/// The number in the key of the root's node. A node's counts have the next number.
const ROOT_ROW: u64 = 0;
const NEXT_ID_ROW: u64 = 2;
/// The size of a member's row with the longest `order` and `score`.
const MAX_POSITION_BYTES: usize = r#"{"order":,"score":}"#.len() + 39 + 20;

/// The sort key of a member.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
pub struct Position {
    /// Orders equal scores. It is not the versionstamp of the member's row, which a restore replaces.
    #[serde(deserialize_with = "deserialize_order")]
    pub order: u128,
    /// The score.
    pub score: i64,
}

/// Also accepts the canonical form of an integer with many trailing zeros, such as `1.2e+22`.
fn deserialize_order<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u128, D::Error> {
    let text = <&RawValue>::deserialize(deserializer)?.get();
    let parse_exponential = || {
        let (mantissa, exponent) = text.split_once('e')?;
        let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let zero_count = exponent.parse::<u32>().ok()?.checked_sub(fraction.len() as u32)?;
        [integer, fraction].concat().parse::<u128>().ok()?.checked_mul(10_u128.checked_pow(zero_count)?)
    };
    let order = text.parse().ok().or_else(parse_exponential);
    order.ok_or_else(|| D::Error::custom(format!("order is {text}, expected an unsigned integer")))
}

impl Position {
    /// Returns the position that the mutation at `mutation_index` of bundle `sequence` gives to `score`.
    pub fn new(score: i64, sequence: u64, mutation_index: usize) -> Self {
        Self { order: u128::from(sequence) * MAX_MUTATION_COUNT as u128 + mutation_index as u128, score }
    }

    /// Returns the value of the member's row, which is canonical JSON.
    pub fn to_value(self) -> Value {
        let digits = self.order.to_string();
        let order = canonicalize_json_number(&digits).expect("an integer is a JSON number");
        Value::Json(format!(r#"{{"order":{order},"score":{}}}"#, self.score).into())
    }

    /// The member with the lowest sort key has rank 1.
    fn get_sort_key(self) -> (i64, u128) {
        (!self.score, self.order)
    }
}

/// The rows of the set contradict each other, or would after a mutation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DamagedSet;

/// Returns the key of the row of `member`.
pub fn build_member_key(prefix: &Key, member: &Member) -> Key {
    Key([prefix, MEMBER_PART, member.as_key()].concat().into())
}

/// Returns the typical size of `member` in a leaf.
pub fn estimate_entry_bytes(member: &Member) -> usize {
    10 + member.as_key().len()
}

/// One ranked set in one state of its database.
pub struct RankTree<'a, F> {
    prefix: &'a Key,
    get_value: F,
    /// The key that was last passed to `get_value`.
    key: Vec<u8>,
}

impl<'a, E: From<DamagedSet>, F: FnMut(&[u8]) -> Result<Option<Value>, E>> RankTree<'a, F> {
    /// `get_value` returns the value of a key. Its error ends the operation.
    pub fn new(prefix: &'a Key, get_value: F) -> Self {
        Self { prefix, get_value, key: Vec::with_capacity(prefix.len() + 64) }
    }

    /// Returns the position of `member`, if it is in the set.
    pub fn get_position(&mut self, member: &Member) -> Result<Option<Position>, E> {
        self.start_key(MEMBER_PART);
        self.key.extend_from_slice(member.as_key());
        match (self.get_value)(&self.key)? {
            None => Ok(None),
            Some(Value::Json(text)) if text.len() <= MAX_POSITION_BYTES => {
                Ok(Some(serde_json::from_slice(&text).map_err(|_| DamagedSet)?))
            }
            Some(_) => Err(DamagedSet.into()),
        }
    }

    /// Reads the branches above `position`, and adds the other keys that a member needs to take or leave it to `keys`.
    pub fn collect_path_keys(&mut self, position: Position, keys: &mut Vec<Key>) -> Result<(), E> {
        let (mut row, mut node) = (ROOT_ROW, self.load_root()?);
        for height in (0..node::get_height(&node)).rev() {
            keys.push(Key::copy_from_slice(self.build_row_key(row + 1)));
            let branch = Branch::new(&node)?;
            row = branch.get_child_row(branch.find_child(position));
            match height {
                0 => keys.push(Key::copy_from_slice(self.build_row_key(row))),
                _ => node = node::require_height(self.load_row(row)?, height)?,
            }
        }
        Ok(())
    }

    /// Requests the absent rows of the nodes that insertions will probably create, because a write needs its key's old row.
    /// `inserted_bytes` locates them among all pending insertions, as sums of [`estimate_entry_bytes`].
    pub fn visit_new_nodes(&mut self, inserted_bytes: Range<usize>) -> Result<(), E> {
        // Each half of a split leaf has room for half of its size. The margin covers the branches.
        let [start, end] = [inserted_bytes.start, inserted_bytes.end]
            .map(|bytes| (5 * bytes / (2 * node::MAX_LEAF_BYTES)) as u64);
        let id = node::decode_next_id(&self.load_row(NEXT_ID_ROW)?);
        for row in 2 * (id + start)..2 * (id + end + 1) {
            let _ = self.load_row(row);
        }
        Ok(())
    }

    fn start_key(&mut self, part: &[u8]) {
        self.key.clear();
        self.key.extend_from_slice(self.prefix);
        self.key.extend_from_slice(part);
    }

    fn build_row_key(&mut self, row: u64) -> &[u8] {
        self.start_key(RANK_PART);
        encode_unsigned(row, &mut self.key);
        &self.key
    }

    /// An absent row is empty.
    fn load_row(&mut self, row: u64) -> Result<Bytes, E> {
        self.build_row_key(row);
        match (self.get_value)(&self.key)? {
            None => Ok(Bytes::new()),
            Some(Value::Bytes(bytes)) if bytes.len() <= MAX_ROW_BYTES => Ok(bytes),
            Some(_) => Err(DamagedSet.into()),
        }
    }

    /// Returns the counts of the branch `node` at `row`.
    fn load_counts(&mut self, row: u64, node: &[u8]) -> Result<Bytes, E> {
        Ok(node::require_counts(self.load_row(row + 1)?, node)?)
    }

    fn load_root(&mut self) -> Result<Bytes, E> {
        let root = self.load_row(ROOT_ROW)?;
        if node::get_height(&root) <= node::MAX_HEIGHT { Ok(root) } else { Err(DamagedSet.into()) }
    }
}
