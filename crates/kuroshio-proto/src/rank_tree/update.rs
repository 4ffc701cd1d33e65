//! Moves one member of a ranked set: it is inserted at its new position, and then removed from its old one.
//!
//! In that order, the two paths are all that it reads. A removal first could free a leaf, whose neighbor would then be needed.

use std::cmp::Ordering;

use bytes::Bytes;

use super::node::*;
use super::{DamagedSet, NEXT_ID_ROW, Position, ROOT_ROW, RankTree};
use crate::{Key, Member, Value};

/// Returns an upper bound of the rows of the tree that one move writes, if each has `row_overhead_bytes` besides its value.
pub(crate) fn compute_max_written_bytes(row_overhead_bytes: usize, has_insertion: bool) -> usize {
    let level_count = usize::from(MAX_HEIGHT);
    let (branch_bytes, count_bytes) =
        (get_child_offset(MAX_CHILD_COUNT + 2), (MAX_CHILD_COUNT + 1) * MAX_COUNT_BYTES);
    let path_bytes = MAX_ROW_BYTES + (level_count + 1) * (count_bytes + 4 * row_overhead_bytes);
    // A removal changes one branch and the root. An insertion can split a branch in every level.
    path_bytes + 2 * branch_bytes + usize::from(has_insertion) * (path_bytes + level_count * branch_bytes)
}

impl<E: From<DamagedSet>, F: FnMut(&[u8]) -> Result<Option<Value>, E>> RankTree<'_, F> {
    /// Returns the rows of the tree that change if `member` leaves `old` and takes `new`. `None` removes a row.
    ///
    /// The member ranks below all others of its score. If the set was copied from a database with higher sequence numbers,
    /// the call raises the order of `new` for that.
    pub fn move_member(
        &mut self,
        member: &Member,
        old: Option<Position>,
        new: Option<&mut Position>,
    ) -> Result<Vec<(Key, Option<Value>)>, E> {
        let (root, mut rows) = (self.load_root()?, Vec::with_capacity(16));
        rows.push(VisitedRow { row: ROOT_ROW, stored: root, written: None });
        let mut update = Update { tree: self, member: member.as_key(), rows };
        if let Some(position) = new {
            *position = update.find_last_position(*position)?;
            update.insert_member(*position)?;
        }
        if let Some(position) = old {
            update.remove_member(position)?;
        }
        let mut writes = Vec::with_capacity(update.rows.len());
        for VisitedRow { row, stored, written } in update.rows {
            if let Some(content) = written.filter(|content| *content != stored) {
                let key = Key::copy_from_slice(self.build_row_key(row));
                writes.push((key, (!content.is_empty()).then_some(Value::Bytes(content))));
            }
        }
        Ok(writes)
    }
}

/// The content of an absent row is empty.
struct VisitedRow {
    row: u64,
    stored: Bytes,
    written: Option<Bytes>,
}

/// The later half of a node, which has no rows yet.
struct Split {
    separator: Position,
    member_count: u64,
    node: Bytes,
    /// Empty for a leaf.
    counts: Bytes,
}

struct Update<'a, 'b, F> {
    tree: &'a mut RankTree<'b, F>,
    member: &'a [u8],
    rows: Vec<VisitedRow>,
}

fn count_members(node: &[u8], counts: &[u8]) -> u64 {
    match get_height(node) {
        0 => iter_entries(node).take_while(Result::is_ok).count() as u64,
        _ => iter_counts(counts).map(|(count, _)| count).sum(),
    }
}

impl<E: From<DamagedSet>, F: FnMut(&[u8]) -> Result<Option<Value>, E>> Update<'_, '_, F> {
    fn visit_row(&mut self, row: u64) -> Result<&mut VisitedRow, E> {
        let index = self.rows.iter().position(|visited| visited.row == row).unwrap_or(self.rows.len());
        if index == self.rows.len() {
            self.rows.push(VisitedRow { row, stored: self.tree.load_row(row)?, written: None });
        }
        Ok(&mut self.rows[index])
    }

    fn read_row(&mut self, row: u64) -> Result<Bytes, E> {
        self.visit_row(row).map(|visited| visited.written.as_ref().unwrap_or(&visited.stored).clone())
    }

    /// Returns the counts of the branch `node` at `row`.
    fn read_counts(&mut self, row: u64, node: &[u8]) -> Result<Bytes, E> {
        Ok(require_counts(self.read_row(row + 1)?, node)?)
    }

    fn write_row(&mut self, row: u64, content: Bytes) -> Result<(), E> {
        self.visit_row(row).map(|visited| visited.written = Some(content))
    }

    /// Removes and returns the node at `row`, with its counts.
    fn take_node(&mut self, row: u64) -> Result<(Bytes, Bytes), E> {
        let (node, mut counts) = (self.read_row(row)?, Bytes::new());
        if get_height(&node) > 0 {
            counts = self.read_counts(row, &node)?;
            self.write_row(row + 1, Bytes::new())?;
        }
        self.write_row(row, Bytes::new()).map(|()| (node, counts))
    }

    fn write_node(&mut self, row: u64, node: Bytes, counts: Bytes) -> Result<(), E> {
        if !counts.is_empty() {
            self.write_row(row + 1, counts)?;
        }
        self.write_row(row, node)
    }

    /// Writes a node under a new id, and returns its encoding as a child.
    fn create_child(&mut self, separator: Position, node: Bytes, counts: Bytes) -> Result<Vec<u8>, E> {
        let id = decode_next_id(&self.read_row(NEXT_ID_ROW)?);
        self.write_row(NEXT_ID_ROW, splice_counts(&[], 0..0, &[id + 1]))?;
        self.write_node(2 * id, node, counts)?;
        Ok(encode_child(separator, 2 * id))
    }

    /// Returns `position` with the least order that is not lower, and that exceeds those of all members of its score.
    fn find_last_position(&mut self, mut position: Position) -> Result<Position, E> {
        let mut node = self.read_row(ROOT_ROW)?;
        for child_height in (0..get_height(&node)).rev() {
            let branch = Branch::new(&node)?;
            let index = branch.find_child(Position { order: u128::MAX, ..position });
            // The members of the earlier children precede this separator.
            let separator = decode_separator(&branch.0[index]);
            if index > 0 && separator.score == position.score {
                position.order = position.order.max(separator.order);
            }
            node = require_height(self.read_row(branch.get_child_row(index))?, child_height)?;
        }
        for entry in iter_entries(&node) {
            let Position { score, order } = entry?.position;
            match score.cmp(&position.score) {
                Ordering::Greater => {}
                Ordering::Equal => position.order = position.order.max(order.saturating_add(1)),
                Ordering::Less => break,
            }
        }
        if position.order <= MAX_ORDER { Ok(position) } else { Err(DamagedSet.into()) }
    }

    fn insert_member(&mut self, position: Position) -> Result<(), E> {
        let root = Some(self.read_row(ROOT_ROW)?)
            .filter(|root| !root.is_empty())
            .unwrap_or(Bytes::from_static(&[0]));
        let Some(split) = self.insert_below(ROOT_ROW, &root, position)? else { return Ok(()) };
        let (node, counts) = self.take_node(ROOT_ROW)?;
        let root_counts = splice_counts(&[], 0..0, &[count_members(&node, &counts), split.member_count]);
        let first_child = self.create_child(Position { score: i64::MAX, order: 0 }, node, counts)?;
        let second_child = self.create_child(split.separator, split.node, split.counts)?;
        self.write_node(ROOT_ROW, [vec![root[0] + 1], first_child, second_child].concat().into(), root_counts)
    }

    fn insert_below(&mut self, row: u64, node: &[u8], position: Position) -> Result<Option<Split>, E> {
        let Some(child_height) = get_height(node).checked_sub(1) else {
            return self.insert_in_leaf(row, node, position);
        };
        let (branch, counts) = (Branch::new(node)?, self.read_counts(row, node)?);
        let index = branch.find_child(position);
        let (child_row, ChildCount { count, range, .. }) =
            (branch.get_child_row(index), find_count(&counts, index)?);
        let child = require_height(self.read_row(child_row)?, child_height)?;
        let Some(split) = self.insert_below(child_row, &child, position)? else {
            return self.write_row(row + 1, splice_counts(&counts, range, &[count + 1])).map(|()| None);
        };
        let remaining_count = count.checked_sub(split.member_count).ok_or(DamagedSet)? + 1;
        let counts = splice_counts(&counts, range, &[remaining_count, split.member_count]);
        let offset = get_child_offset(index + 1);
        let node =
            splice_row(node, offset..offset, &self.create_child(split.separator, split.node, split.counts)?);
        if branch.0.len() < MAX_CHILD_COUNT {
            return self.write_node(row, node, counts).map(|()| None);
        }
        let (offset, count_offset) =
            (get_child_offset(MAX_CHILD_COUNT / 2), find_count(&counts, MAX_CHILD_COUNT / 2)?.range.start);
        self.split_node(row, decode_separator(&node[offset..]), (node, offset), (counts, count_offset))
    }

    fn insert_in_leaf(&mut self, row: u64, leaf: &[u8], position: Position) -> Result<Option<Split>, E> {
        let offset = match search_leaf(leaf, position)?.1 {
            Some(next) if next.position == position => return Err(DamagedSet.into()),
            next => next.map_or(leaf.len(), |next| next.range.start),
        };
        let leaf = splice_row(leaf, offset..offset, &encode_entry(position, self.member));
        if leaf.len() > MAX_LEAF_BYTES {
            let entries = iter_entries(&leaf).collect::<Result<Vec<_>, _>>()?;
            if entries.len() >= MIN_SPLIT_MEMBER_COUNT {
                let middle = &entries[entries.len() / 2];
                return self.split_node(
                    row,
                    middle.position,
                    (leaf.clone(), middle.range.start),
                    (Bytes::new(), 0),
                );
            }
        }
        self.write_row(row, leaf).map(|()| None)
    }

    /// Writes `node` and `counts` up to their offsets, and returns the remainder.
    fn split_node(
        &mut self,
        row: u64,
        separator: Position,
        (node, offset): (Bytes, usize),
        (counts, count_offset): (Bytes, usize),
    ) -> Result<Option<Split>, E> {
        self.write_node(row, node.slice(..offset), counts.slice(..count_offset))?;
        let (node, counts) = (splice_row(&node, 1..offset, &[]), counts.slice(count_offset..));
        Ok(Some(Split { separator, member_count: count_members(&node, &counts), node, counts }))
    }

    fn remove_member(&mut self, position: Position) -> Result<(), E> {
        let root = self.read_row(ROOT_ROW)?;
        self.remove_below(ROOT_ROW, &root, position)?;
        // A root with one child is replaced by that child.
        for child_height in (0..get_height(&root)).rev() {
            let root = self.read_row(ROOT_ROW)?;
            let branch @ Branch([_]) = Branch::new(&root)? else { return Ok(()) };
            self.take_node(ROOT_ROW)?;
            let (node, counts) = self.take_node(branch.get_child_row(0))?;
            self.write_node(ROOT_ROW, require_height(node, child_height)?, counts)?;
            if child_height == 0 {
                self.write_row(NEXT_ID_ROW, Bytes::new())?;
            }
        }
        Ok(())
    }

    /// Returns whether `node` became empty, and was removed.
    fn remove_below(&mut self, row: u64, node: &[u8], position: Position) -> Result<bool, E> {
        let removed_range = if let Some(child_height) = get_height(node).checked_sub(1) {
            let (branch, counts) = (Branch::new(node)?, self.read_counts(row, node)?);
            let index = branch.find_child(position);
            let (child_row, ChildCount { count, range, .. }) =
                (branch.get_child_row(index), find_count(&counts, index)?);
            let child = require_height(self.read_row(child_row)?, child_height)?;
            self.write_row(row + 1, splice_counts(&counts, range, &[count - 1]))?;
            match (self.remove_below(child_row, &child, position)?, count) {
                (true, 1) => get_child_offset(index)..get_child_offset(index + 1),
                (false, 2..) => return Ok(false),
                _ => return Err(DamagedSet.into()),
            }
        } else {
            find_member(node, position, self.member)?.1
        };
        let is_empty = removed_range.len() + 1 == node.len();
        self.write_row(row, if is_empty { Bytes::new() } else { splice_row(node, removed_range, &[]) })?;
        Ok(is_empty)
    }
}
