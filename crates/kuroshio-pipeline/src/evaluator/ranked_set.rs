//! Evaluates `Mutation::SetScore` and `Mutation::RemoveScore` on the rows of a [`RankTree`].

use kuroshio_proto::rank_tree::{
    DamagedSet, MAX_ROW_BYTES, Position, RankTree, build_member_key, build_root_key,
};
use kuroshio_proto::{Key, Member, RejectionReason, ScoreMode};
use kuroshio_state::work::{OPERATION_NS, estimate_copy_ns};

use super::{Abort, RowSource, Transaction};

impl From<DamagedSet> for Abort {
    fn from(_: DamagedSet) -> Self {
        RejectionReason::TypeMismatch.into()
    }
}

/// Returns the score of a member at `old` after `operand` is submitted.
pub(crate) fn compute_score(
    old: Option<Position>,
    operand: i64,
    mode: ScoreMode,
) -> Result<i64, RejectionReason> {
    let old_score = old.map(|position| position.score);
    mode.build_operation(operand).map_or(Ok(operand), |operation| operation.compute_result(old_score))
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
        let mut score = operand;
        let sequence = self.versionstamp.sequence;
        self.move_member(prefix, member, |old| {
            score = compute_score(old, operand, mode)?;
            Ok(old.filter(|old| old.score == score).or(Some(Position::new(score, sequence, mutation_index))))
        })?;
        Ok(score)
    }

    pub(super) fn remove_score(&mut self, prefix: &Key, member: &Member) -> Result<(), Abort> {
        self.move_member(prefix, member, |_| Ok(None))
    }

    fn move_member(
        &mut self,
        prefix: &Key,
        member: &Member,
        compute_position: impl FnOnce(Option<Position>) -> Result<Option<Position>, RejectionReason>,
    ) -> Result<(), Abort> {
        self.prepare_score(prefix)?;
        let mut tree = RankTree::new(prefix, |key| -> Result<_, Abort> {
            self.scan_work.charge_work(OPERATION_NS + key.len() as u64)?;
            let Some(row) = self.get_live_row(key)? else { return Ok(None) };
            // The test precedes the fetch of an omitted value, so it also bounds the fetches of the bundle.
            if row.get_value_bytes() > MAX_ROW_BYTES {
                return Err(DamagedSet.into());
            }
            let value = row.get_value().ok_or_else(|| Abort::for_missing_key(key, true))?.clone();
            self.scan_work.charge_work(estimate_copy_ns(value.get_size_bytes()))?;
            Ok(Some(value))
        });
        let old = tree.get_position(member)?;
        let mut new = compute_position(old)?;
        if new == old {
            return Ok(());
        }
        let tree_writes = tree.move_member(member, old, new.as_mut())?;
        let member_write = (build_member_key(prefix, member), new.map(Position::to_value));
        if old.is_none() && self.get_live_row(&build_root_key(prefix))?.is_none() {
            self.require_absent_set(prefix)?;
        }
        tree_writes.into_iter().chain([member_write]).try_for_each(|(key, value)| match value {
            Some(value) => self.write_value(&key, value, None),
            None => self.write_row(&key, None),
        })
    }
}
