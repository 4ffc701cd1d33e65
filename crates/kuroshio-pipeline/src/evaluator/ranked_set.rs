//! Evaluates `Mutation::SetScore` and `Mutation::RemoveScore` on the rows of [`crate::format::ranked_set`].
//!
//! A member leaves one position and takes another. In each level, that changes the count of the next row after each
//! position, and nothing if both have the same next row. Only the 1/32 of the positions that get a row of their own in a
//! level scan the level below, to divide the next row's count.

use kuroshio_proto::RejectionReason::{ResultTooLarge, TypeMismatch};
use kuroshio_proto::limits::MAX_RANGE_KEY_COUNT;
use kuroshio_proto::{Key, KeyRange, Member, ScoreMode, Value};

use super::{Abort, Access, Missing, RangeAccess, RowSource, Transaction};
use crate::format::ranked_set::{Level, Position, TOP_LEVEL, build_member_key, decode_member_count};

/// The rows that the scores of one bundle visit. The largest bundle needs about 9,000, unless a client has written rows
/// of the set directly, or has removed just the members that have counts.
const MAX_RANK_ROW_COUNT: usize = 100_000;

/// Visits the accesses of a score that do not depend on the member's old position. `position` is the new one, if it is known.
pub(super) fn visit_score_accesses(
    prefix: &Key,
    member: &Member,
    position: Option<Position>,
    mut visitor: impl FnMut(Access<'_>),
) {
    visitor(Access::Key { key: &build_member_key(prefix, member), needs_value: true });
    let suffix = position.map(Position::encode_suffix);
    if let Some(suffix) = &suffix {
        visitor(Access::Key {
            key: &Level::new(prefix, 0).build_leaf_key(suffix, member),
            needs_value: false,
        });
    }
    for level in 1..=TOP_LEVEL {
        let range = Level::new(prefix, level).build_range(suffix.as_deref(), None);
        visitor(Access::Range(RangeAccess { range, row_count: 1, needs_values: false }));
    }
}

/// The form of a [`Position`] in the levels.
struct IndexedPosition {
    suffix: Key,
    height: u8,
}

impl<S: RowSource> Transaction<'_, S> {
    /// Returns the member's resulting score.
    pub(super) fn set_score(
        &mut self,
        mutation_index: usize,
        prefix: &Key,
        member: &Member,
        operand: i64,
        mode: ScoreMode,
    ) -> Result<i64, Abort> {
        let member_key = build_member_key(prefix, member);
        let old = self.get_position(&member_key)?;
        let old_score = old.map(|position| position.score);
        let score = mode
            .build_operation(operand)
            .map_or(Ok(operand), |operation| operation.compute_result(old_score))?;
        if old_score != Some(score) {
            let new = Position::new(score, self.versionstamp.sequence, mutation_index);
            self.write_value(&member_key, new.to_value(), None)?;
            self.move_member(prefix, member, old, Some(new))?;
        }
        Ok(score)
    }

    pub(super) fn remove_score(&mut self, prefix: &Key, member: &Member) -> Result<(), Abort> {
        let member_key = build_member_key(prefix, member);
        let Some(old) = self.get_position(&member_key)? else { return Ok(()) };
        self.write_row(&member_key, None)?;
        self.move_member(prefix, member, Some(old), None)
    }

    fn get_position(&self, member_key: &Key) -> Result<Option<Position>, Abort> {
        let Some(row) = self.get_live_row(member_key)? else { return Ok(None) };
        let value = row.get_value().ok_or_else(|| Abort::for_missing_key(member_key, true))?;
        Ok(Some(Position::from_value(value).ok_or(TypeMismatch)?))
    }

    /// Each step reports its own missing rows, so that one round of fetches serves all levels.
    fn move_member(
        &mut self,
        prefix: &Key,
        member: &Member,
        old: Option<Position>,
        new: Option<Position>,
    ) -> Result<(), Abort> {
        let index_position = |position: Position| IndexedPosition {
            suffix: position.encode_suffix(),
            height: position.compute_height(),
        };
        let score = new.map(|position| position.score);
        let (old, new, leaves) = (old.map(index_position), new.map(index_position), Level::new(prefix, 0));
        if let Some(old) = &old {
            let key = leaves.build_leaf_key(&old.suffix, member);
            self.collect_missing(|transaction| transaction.remove_rank_row(0, &key))?;
        }
        if let (Some(new), Some(score)) = (&new, score) {
            let key = leaves.build_leaf_key(&new.suffix, member);
            self.collect_missing(|transaction| transaction.write_value(&key, Value::Int(score), None))?;
        }
        (1..=TOP_LEVEL).try_for_each(|level| {
            self.collect_missing(|transaction| {
                transaction.update_counts(prefix, level, old.as_ref(), new.as_ref())
            })
        })
    }

    /// Writes the counts of `level` that change. The level below is already updated.
    fn update_counts(
        &mut self,
        prefix: &Key,
        level: u8,
        old: Option<&IndexedPosition>,
        new: Option<&IndexedPosition>,
    ) -> Result<(), Abort> {
        let keys = Level::new(prefix, level);
        let mut after_old = None;
        if let Some(old) = old {
            let mut next = self.find_next_count(&keys, level, &old.suffix)?;
            next.count -= 1;
            if old.height >= level {
                next.count += self.remove_rank_row(level, &keys.build_key(&old.suffix))?;
            }
            after_old = Some(next);
        }
        if let Some(new) = new {
            let next = self.find_next_count(&keys, level, &new.suffix)?;
            let mut next = after_old.take_if(|row| row.key == next.key).unwrap_or(next);
            next.count += 1;
            if new.height >= level {
                let range = Level::new(prefix, level - 1)
                    .build_range(Some(&new.suffix), Some(keys.get_suffix(&next.key)));
                let later_count =
                    self.list_counts(level - 1, &range, usize::MAX)?.iter().map(|row| row.count).sum();
                let count = std::mem::replace(&mut next.count, later_count) - later_count;
                self.write_count(CountRow { key: keys.build_key(&new.suffix), stored_count: 0, count })?;
            }
            self.write_count(next)?;
        }
        after_old.map_or(Ok(()), |row| self.write_count(row))
    }

    fn find_next_count(&mut self, keys: &Level, level: u8, suffix: &[u8]) -> Result<CountRow, Abort> {
        let next = self.list_counts(level, &keys.build_range(Some(suffix), None), 1)?.pop();
        Ok(next.unwrap_or_else(|| CountRow { key: keys.build_end_key(), stored_count: 0, count: 0 }))
    }

    fn list_counts(&mut self, level: u8, range: &KeyRange, limit: usize) -> Result<Vec<CountRow>, Abort> {
        let missing_range_count = self.missing.ranges.len();
        let (rows, _) = self.list_live_rows(range, limit, false)?;
        if self.missing.ranges.len() > missing_range_count {
            let ranges = self.missing.ranges.split_off(missing_range_count);
            return Err(Abort::Missing(Missing { keys: Vec::new(), ranges }));
        }
        self.rank_row_count += rows.len();
        if rows.len() > MAX_RANGE_KEY_COUNT as usize || self.rank_row_count > MAX_RANK_ROW_COUNT {
            return Err(ResultTooLarge.into());
        }
        let counts = rows.into_iter().map(|(key, row)| {
            let count = decode_member_count(level, row.get_value()).ok_or(TypeMismatch)?;
            Ok(CountRow { key, stored_count: count, count })
        });
        counts.collect()
    }

    /// Returns the count of the row, which must exist.
    fn remove_rank_row(&mut self, level: u8, key: &Key) -> Result<i64, Abort> {
        let count = self.get_live_row(key)?.and_then(|row| decode_member_count(level, row.get_value()));
        self.require_consistency(count.is_some())?;
        self.write_row(key, None).map(|()| count.unwrap_or(1))
    }

    fn write_count(&mut self, CountRow { key, stored_count, count }: CountRow) -> Result<(), Abort> {
        self.require_consistency(count >= 0)?;
        match count {
            _ if count == stored_count => Ok(()),
            ..=0 => self.write_row(&key, None),
            _ => self.write_value(&key, Value::Int(count), None),
        }
    }

    /// A void evaluation has skipped steps, so its rows may contradict each other.
    fn require_consistency(&self, is_consistent: bool) -> Result<(), Abort> {
        if is_consistent || !self.missing.is_empty() { Ok(()) } else { Err(TypeMismatch.into()) }
    }
}

/// A row of a level. An absent one has a `stored_count` of 0.
struct CountRow {
    key: Key,
    stored_count: i64,
    count: i64,
}
