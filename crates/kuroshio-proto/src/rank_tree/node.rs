//! The encodings of a rank tree's rows. They are searched and changed without being decoded as a whole.
//!
//! A node begins with its height, which is 0 for a leaf. A load can write any row, so none is trusted.

use std::ops::Range;

use bytes::Bytes;

use super::{DamagedSet, Position};
use crate::codec;
use crate::limits::MAX_RANKED_KEY_BYTES;

/// A larger leaf is split. A score writes two leaves, so they are small.
pub(super) const MAX_LEAF_BYTES: usize = 448;
/// A leaf with fewer members is not split, however long their names are.
pub(super) const MIN_SPLIT_MEMBER_COUNT: usize = 4;
/// A larger branch is split. 10,000,000 members then have 3 levels of branches.
pub(super) const MAX_CHILD_COUNT: usize = 128;
/// Each level needs 64 times the insertions of the one below, so this takes over 10^13.
pub(super) const MAX_HEIGHT: u8 = 7;
/// A child's separator, as a score of 8 bytes and an order of 10, and the row of its node in 6. All are little-endian.
pub(super) const CHILD_BYTES: usize = 24;
/// A separator stores 10 bytes of an order.
pub(super) const MAX_ORDER: u128 = (1 << 80) - 1;
/// A count is below 2^49.
pub(super) const MAX_COUNT_BYTES: usize = 7;
/// The score, order and length that precede the name of a member in a leaf.
const MAX_MEMBER_HEADER_BYTES: usize = 10 + 11 + 2;
/// The size of the largest row of a set, which is a leaf.
pub const MAX_ROW_BYTES: usize = {
    // Each insertion beyond `MAX_LEAF_BYTES` halves the members of a leaf, which are at most 112.
    let excess_member_count = 6 + MIN_SPLIT_MEMBER_COUNT;
    MAX_LEAF_BYTES + excess_member_count * (MAX_MEMBER_HEADER_BYTES + MAX_RANKED_KEY_BYTES)
};

/// The absent root of an empty set is a leaf.
pub(super) fn get_height(node: &[u8]) -> u8 {
    node.first().copied().unwrap_or(0)
}

pub(super) fn require_height(node: Bytes, height: u8) -> Result<Bytes, DamagedSet> {
    if node.len() > 1 && node[0] == height { Ok(node) } else { Err(DamagedSet) }
}

/// Returns `row` with `replacement` in place of `range`.
pub(super) fn splice_row(row: &[u8], range: Range<usize>, replacement: &[u8]) -> Bytes {
    [&row[..range.start], replacement, &row[range.end..]].concat().into()
}

/// A member in a leaf.
pub(super) struct LeafEntry<'a> {
    pub position: Position,
    pub member: &'a [u8],
    /// Its bytes in the leaf.
    pub range: Range<usize>,
}

pub(super) fn encode_entry(position: Position, member: &[u8]) -> Bytes {
    codec::encode(&(position.score, position.order, Bytes::copy_from_slice(member)))
}

/// Iterates over the members of `leaf` in the order of their ranks. The caller stops at an error.
pub(super) fn iter_entries(leaf: &[u8]) -> impl Iterator<Item = Result<LeafEntry<'_>, DamagedSet>> {
    let mut end = 1;
    std::iter::from_fn(move || {
        let start = Some(end).filter(|&start| start < leaf.len())?;
        let Ok(((score, order, member), remainder)) = postcard::take_from_bytes(&leaf[start..]) else {
            return Some(Err(DamagedSet));
        };
        end = leaf.len() - remainder.len();
        Some(Ok(LeafEntry { position: Position { score, order }, member, range: start..end }))
    })
}

/// Returns the number of members of `leaf` before `position`, and the first one that is not before it.
pub(super) fn search_leaf(
    leaf: &[u8],
    position: Position,
) -> Result<(u64, Option<LeafEntry<'_>>), DamagedSet> {
    let mut earlier_count = 0;
    for entry in iter_entries(leaf) {
        let entry = entry?;
        if entry.position.get_sort_key() >= position.get_sort_key() {
            return Ok((earlier_count, Some(entry)));
        }
        earlier_count += 1;
    }
    Ok((earlier_count, None))
}

/// Like [`search_leaf`], for a `member` that must be at `position`.
pub(super) fn find_member(
    leaf: &[u8],
    position: Position,
    member: &[u8],
) -> Result<(u64, Range<usize>), DamagedSet> {
    let (earlier_count, entry) = search_leaf(leaf, position)?;
    let entry =
        entry.filter(|entry| entry.position == position && entry.member == member).ok_or(DamagedSet)?;
    Ok((earlier_count, entry.range))
}

/// The children of a branch. Each has the positions from its separator on, and the first also all earlier ones.
pub(super) struct Branch<'a>(pub &'a [[u8; CHILD_BYTES]]);

impl<'a> Branch<'a> {
    pub fn new(node: &'a [u8]) -> Result<Self, DamagedSet> {
        match node.get(1..).map(<[u8]>::as_chunks) {
            Some((children, [])) if (1..=MAX_CHILD_COUNT).contains(&children.len()) => Ok(Self(children)),
            _ => Err(DamagedSet),
        }
    }

    /// Returns the index of the child that covers `position`.
    pub fn find_child(&self, position: Position) -> usize {
        self.0[1..].partition_point(|child| decode_separator(child).get_sort_key() <= position.get_sort_key())
    }

    pub fn get_child_row(&self, index: usize) -> u64 {
        decode_integer(&self.0[index][18..]) as u64
    }
}

/// Returns the offset of the child at `index` in its branch.
pub(super) fn get_child_offset(index: usize) -> usize {
    1 + index * CHILD_BYTES
}

#[inline]
fn decode_integer(bytes: &[u8]) -> u128 {
    let mut padded = [0; 16];
    padded[..bytes.len()].copy_from_slice(bytes);
    u128::from_le_bytes(padded)
}

#[inline]
pub(super) fn decode_separator(child: &[u8]) -> Position {
    Position { score: decode_integer(&child[..8]) as i64, order: decode_integer(&child[8..18]) }
}

pub(super) fn encode_child(separator: Position, row: u64) -> Vec<u8> {
    [&separator.score.to_le_bytes()[..], &separator.order.to_le_bytes()[..10], &row.to_le_bytes()[..6]]
        .concat()
}

/// Iterates over the LEB128 numbers of a row of counts, each with the offset of its end. It stops at a malformed one.
pub(super) fn iter_counts(counts: &[u8]) -> impl Iterator<Item = (u64, usize)> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let mut count = 0;
        for index in 0..MAX_COUNT_BYTES {
            let byte = *counts.get(end + index)?;
            count |= u64::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                end += index + 1;
                return Some((count, end));
            }
        }
        None
    })
}

/// Returns `counts` if it has one count for each child of the branch `node`.
pub(super) fn require_counts(counts: Bytes, node: &[u8]) -> Result<Bytes, DamagedSet> {
    let child_count = Branch::new(node)?.0.len();
    let is_last_byte = |byte: &u8| *byte < 0x80;
    let is_valid = counts.len() <= child_count * MAX_COUNT_BYTES
        && counts.last().is_some_and(is_last_byte)
        && counts.iter().filter(|byte| is_last_byte(byte)).count() == child_count;
    if is_valid { Ok(counts) } else { Err(DamagedSet) }
}

/// The count of one child.
pub(super) struct ChildCount {
    /// The sum of the counts before it.
    pub earlier_count: u64,
    pub count: u64,
    /// Its bytes in the row.
    pub range: Range<usize>,
}

pub(super) fn find_count(counts: &[u8], index: usize) -> Result<ChildCount, DamagedSet> {
    let mut elements = iter_counts(counts);
    let (earlier_count, start) =
        elements.by_ref().take(index).fold((0, 0), |(sum, _), (count, end)| (sum + count, end));
    let (count, end) = elements.next().filter(|&(count, _)| count > 0).ok_or(DamagedSet)?;
    Ok(ChildCount { earlier_count, count, range: start..end })
}

/// Returns `counts` with up to two `replacements` in place of `range`. Those that are 0 are left out.
pub(super) fn splice_counts(counts: &[u8], range: Range<usize>, replacements: &[u64]) -> Bytes {
    let (mut buffer, mut length) = ([0; 20], 0);
    for count in replacements.iter().filter(|&&count| count > 0) {
        length += postcard::to_slice(count, &mut buffer[length..]).expect("two counts fit in 20 bytes").len();
    }
    splice_row(counts, range, &buffer[..length])
}

/// Decodes the row of the next id. The ids 0 and 1 belong to the root and to that row.
pub(super) fn decode_next_id(content: &[u8]) -> u64 {
    iter_counts(content).next().map_or(0, |(id, _)| id).max(2)
}
