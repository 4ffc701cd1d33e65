//! Rejects a bundle whose other mutations would damage a ranked set.
//!
//! A set is protected while its root is live. Only scores write its rows, and other mutations must remove all of them or none.
//! That may take several mutations, so a removal is verified before the next write into the set, or at the end of the bundle.
//! A load is exempt, because it writes the rows of a set in many bundles.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::rank_tree::{
    DamagedSet, build_root_key, build_row_ranges, list_bound_prefixes, list_key_prefixes,
};
use kuroshio_proto::{Key, KeyRange};
use kuroshio_state::format::lease_key::parse_lease_end_ms;
use kuroshio_state::work::OPERATION_NS;

use super::{Abort, RowSource, Transaction};

/// The effects of one bundle on ranked sets, by their prefixes.
#[derive(Default)]
pub(super) struct SetProtection {
    pub is_load: bool,
    /// The sets that have lost a row, each with the index of the first mutation that removed one.
    removal_indexes: BTreeMap<Key, Option<u32>>,
    /// The sets whose root the bundle has written by its key. It may write their other rows too, and so copy a set.
    copied_prefixes: BTreeSet<Key>,
}

impl<S: RowSource> Transaction<'_, S> {
    /// Precedes a write of `key` that is no score.
    pub(super) fn require_unprotected_key(&mut self, key: &Key) -> Result<(), Abort> {
        for prefix in list_key_prefixes(key) {
            self.verify_removal(&prefix)?;
            if self.is_set_protected(&prefix)? {
                return Err(DamagedSet.into());
            }
        }
        Ok(())
    }

    /// Precedes a write of `key` by a mutation that names it.
    pub(super) fn prepare_key_write(&mut self, key: &Key) -> Result<(), Abort> {
        self.require_unprotected_key(key)?;
        let root_prefix = list_key_prefixes(key).pop().filter(|prefix| build_root_key(prefix) == *key);
        self.set_protection.copied_prefixes.extend(root_prefix);
        Ok(())
    }

    /// Precedes the removal of `key` by a mutation that is no score.
    pub(super) fn record_key_removal(&mut self, key: &Key) -> Result<(), Abort> {
        for prefix in list_key_prefixes(key) {
            if self.is_set_protected(&prefix)? && self.get_live_row(key)?.is_some() {
                self.set_protection.removal_indexes.insert(prefix, self.mutation_index);
            }
        }
        Ok(())
    }

    /// Precedes the purge of `range`. A set that neither bound divides loses all of its rows or none.
    pub(super) fn record_range_removal(&mut self, range: &KeyRange) -> Result<(), Abort> {
        for prefix in [&range.start, &range.end].into_iter().flat_map(|bound| list_bound_prefixes(bound)) {
            let ranges = build_row_ranges(&prefix).into_iter().filter_map(|rows| rows.intersect_range(range));
            if self.is_set_protected(&prefix)? && self.has_live_row(ranges)? {
                self.set_protection.removal_indexes.insert(prefix, self.mutation_index);
            }
        }
        Ok(())
    }

    /// Follows the removal of all rows that a pop moves. If `new_key` is the key of a set's row, the pop must have removed
    /// the whole set of `key`, or it would leave a partial set at its destination.
    pub(super) fn verify_key_move(&mut self, key: &Key, new_key: &Key) -> Result<(), Abort> {
        if list_key_prefixes(new_key).is_empty() {
            return Ok(());
        }
        for prefix in list_key_prefixes(key) {
            match self.set_protection.removal_indexes.get(&prefix) {
                Some(&mutation_index) if mutation_index != self.mutation_index => {
                    self.mutation_index = mutation_index;
                    return Err(DamagedSet.into());
                }
                _ => self.verify_removal(&prefix)?,
            }
        }
        Ok(())
    }

    /// Precedes a score of the set under `prefix`.
    pub(super) fn prepare_score(&mut self, prefix: &Key) -> Result<(), Abort> {
        self.set_protection.copied_prefixes.remove(prefix);
        self.verify_removal(prefix)
    }

    /// Precedes the first member of a set. Any row would be left from a damaged set, or belong to the application.
    pub(super) fn require_absent_set(&mut self, prefix: &Key) -> Result<(), Abort> {
        if self.has_live_row(build_row_ranges(prefix))? { Err(DamagedSet.into()) } else { Ok(()) }
    }

    /// Follows the last mutation. A rejection names the earliest mutation that has removed only a part of a set.
    pub(super) fn verify_removals(&mut self) -> Result<(), Abort> {
        let mut removals = Vec::from_iter(self.set_protection.removal_indexes.clone());
        removals.sort_by_key(|(_, mutation_index)| *mutation_index);
        removals.iter().try_for_each(|(prefix, _)| self.verify_removal(prefix))
    }

    fn verify_removal(&mut self, prefix: &Key) -> Result<(), Abort> {
        let Some(mutation_index) = self.set_protection.removal_indexes.remove(prefix) else { return Ok(()) };
        self.require_absent_set(prefix).inspect_err(|_| self.mutation_index = mutation_index)
    }

    /// Returns `false` for a set whose removal has begun, and for claimed entries, which are acknowledged one by one.
    fn is_set_protected(&mut self, prefix: &Key) -> Result<bool, Abort> {
        self.scan_work.charge_work(OPERATION_NS + prefix.len() as u64)?;
        let SetProtection { is_load, removal_indexes, copied_prefixes } = &self.set_protection;
        if *is_load || removal_indexes.contains_key(prefix) || copied_prefixes.contains(prefix) {
            return Ok(false);
        }
        let root_key = build_root_key(prefix);
        let has_root =
            self.collect_missing(|transaction| Ok(transaction.get_live_row(&root_key)?.is_some()))?;
        Ok(has_root && parse_lease_end_ms(prefix).is_none())
    }

    fn has_live_row(&mut self, ranges: impl IntoIterator<Item = KeyRange>) -> Result<bool, Abort> {
        for range in ranges {
            if !self.list_live_rows(&range, 1, false)?.0.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
