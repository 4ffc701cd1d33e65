//! The upper bounds of what a mutation holds, returns and writes, which are known before its evaluation.
//!
//! Memory, quota and disk admission derive from [`Mutation::get_footprint`] alone. It has no wildcard arm, so a new
//! mutation does not compile without its bounds.

use crate::limits::*;
use crate::rank_tree::compute_max_written_bytes;
use crate::{Bundle, Check, ComputedField, ComputedMutation, Mutation, PatchOperation};

/// An upper bound of an encoded result, entry or change without its key and value.
pub const MAX_ELEMENT_BYTES: usize = 48;

/// The effect of a mutation on the size of its database, from the least to the most demanding.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum SpaceEffect {
    /// It removes rows, and returns none.
    Deletes,
    /// It removes rows, and returns them or updates their counts.
    Consumes,
    /// It returns rows, and stores them under other keys.
    Relocates,
    /// It may add or enlarge rows.
    Grows,
}

/// The bounds of one mutation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Footprint {
    /// The size of the keys and values in the mutation itself.
    pub request_bytes: usize,
    /// An upper bound of its result in the request record, without the keys and values of stored entries.
    pub max_result_bytes: usize,
    /// An upper bound of the stored entries in its result.
    pub max_entry_count: usize,
    /// An upper bound of the size by which it grows the rows of its database, beyond `request_bytes`.
    pub max_growth_bytes: usize,
    /// An upper bound of the keys and values in its feed event that are in neither its request nor its result.
    pub max_feed_bytes: usize,
    /// Its effect on the size of the database.
    pub effect: SpaceEffect,
}

impl Footprint {
    /// Returns whether the result holds stored entries.
    pub fn returns_entries(&self) -> bool {
        matches!(self.effect, SpaceEffect::Consumes | SpaceEffect::Relocates)
    }

    /// Describes a change of one member of a ranked set.
    fn for_score(request_bytes: usize, effect: SpaceEffect) -> Self {
        /// The member's row and its entry in a leaf, a node with counts in each level, and a new root.
        const MAX_NEW_ROW_COUNT: usize = 2 + 2 * 8 + 2;
        let row_bytes = request_bytes + 2 * MAX_ELEMENT_BYTES;
        Self {
            max_result_bytes: request_bytes + MAX_ELEMENT_BYTES,
            max_growth_bytes: MAX_NEW_ROW_COUNT * row_bytes,
            max_feed_bytes: row_bytes + compute_max_written_bytes(row_bytes, effect == SpaceEffect::Grows),
            ..Self::from_request(request_bytes, effect)
        }
    }

    /// Describes a mutation that writes only what its request holds, and returns nothing.
    fn from_request(request_bytes: usize, effect: SpaceEffect) -> Self {
        Self {
            request_bytes,
            max_result_bytes: MAX_ELEMENT_BYTES,
            max_entry_count: 0,
            max_growth_bytes: 0,
            max_feed_bytes: 0,
            effect,
        }
    }
}

impl Mutation {
    /// Returns the bounds of this mutation in any state.
    #[inline]
    pub fn get_footprint(&self) -> Footprint {
        use SpaceEffect::*;
        match self {
            Self::Set { key, value, .. } => {
                Footprint::from_request(key.len() + value.get_size_bytes(), Grows)
            }
            Self::Computed(computed) => computed.compute_footprint(),
            Self::Return { .. } => Footprint {
                max_result_bytes: MAX_RETURNED_BYTES + MAX_ELEMENT_BYTES,
                ..Footprint::from_request(0, Consumes)
            },
            Self::Delete { key } => Footprint::from_request(key.len(), Deletes),
            Self::DeleteRange { range } => Footprint {
                max_feed_bytes: MAX_RANGE_KEY_BYTES,
                ..Footprint::from_request(range.get_size_bytes(), Deletes)
            },
            Self::PurgeRange { range } | Self::Erase { range, .. } => {
                Footprint::from_request(range.get_size_bytes(), Deletes)
            }
            Self::Counter { key, .. } => Footprint {
                max_result_bytes: key.len() + MAX_ELEMENT_BYTES,
                ..Footprint::from_request(key.len(), Grows)
            },
            Self::Push { prefix, value, .. } | Self::SetVersionstamped { prefix, value, .. } => Footprint {
                max_result_bytes: MAX_KEY_BYTES + MAX_ELEMENT_BYTES,
                ..Footprint::from_request(prefix.len() + value.get_size_bytes(), Grows)
            },
            Self::DelayedPush { prefix, value, .. } => Footprint {
                max_result_bytes: MAX_KEY_BYTES + MAX_ELEMENT_BYTES,
                max_growth_bytes: CLAIM_KEY_BYTES,
                max_feed_bytes: CLAIM_KEY_BYTES,
                ..Footprint::from_request(prefix.len() + value.get_size_bytes(), Grows)
            },
            Self::Patch { key, operations } => {
                let operand_bytes: usize = operations.iter().map(PatchOperation::get_size_bytes).sum();
                Footprint {
                    max_growth_bytes: MAX_VALUE_BYTES,
                    max_feed_bytes: MAX_VALUE_BYTES,
                    ..Footprint::from_request(key.len() + size_of_val(&operations[..]) + operand_bytes, Grows)
                }
            }
            Self::SetScore { prefix, member, .. } => {
                Footprint::for_score(prefix.len() + member.as_key().len(), Grows)
            }
            Self::RemoveScore { prefix, member } => {
                Footprint::for_score(prefix.len() + member.as_key().len(), Consumes)
            }
            Self::Claim { prefix, count, .. } => {
                let count = *count as usize;
                Footprint {
                    request_bytes: prefix.len(),
                    max_result_bytes: (count + 1) * MAX_ELEMENT_BYTES + count * CLAIM_KEY_BYTES,
                    max_entry_count: count,
                    max_growth_bytes: count * CLAIM_KEY_BYTES,
                    max_feed_bytes: count * MAX_KEY_BYTES,
                    effect: Relocates,
                }
            }
            Self::Pop { prefix, count, into, .. } => {
                let (count, into_bytes) = (*count as usize, into.as_ref().map_or(0, |into| into.len()));
                Footprint {
                    request_bytes: prefix.len() + into_bytes,
                    max_result_bytes: (count + 1) * MAX_ELEMENT_BYTES,
                    max_entry_count: count,
                    max_growth_bytes: count * into_bytes,
                    max_feed_bytes: count * into_bytes,
                    effect: if into.is_some() { Relocates } else { Consumes },
                }
            }
        }
    }
}

impl ComputedMutation {
    /// Returns whether it writes a value of any size, which counts toward [`MAX_PATCHED_BYTES`] like a patched document.
    fn writes_computed_value(&self) -> bool {
        let has_any_size = |field: ComputedField| field.is_value() && field != ComputedField::Int;
        !matches!(self.template, Mutation::Return { .. })
            && self.fields.iter().any(|(field, _)| has_any_size(*field))
    }

    /// Assumes the largest key and the largest value.
    fn compute_footprint(&self) -> Footprint {
        let mut footprint = self.template.get_footprint();
        let expression_bytes: usize =
            self.iter_expressions().map(|expression| expression.get_size_bytes()).sum();
        let request_bytes = footprint.request_bytes + self.measure_structure() + expression_bytes;
        match self.template {
            _ if !self.has_computed_key() => {}
            Mutation::SetScore { .. } | Mutation::RemoveScore { .. } => {
                footprint = Footprint::for_score(MAX_RANKED_KEY_BYTES, footprint.effect);
            }
            // They write only stored keys, or keys that follow from them.
            Mutation::Pop { .. } | Mutation::Claim { .. } => {}
            Mutation::Delete { .. } => footprint.max_feed_bytes += MAX_KEY_BYTES,
            _ => {
                footprint.max_result_bytes = MAX_KEY_BYTES + MAX_ELEMENT_BYTES;
                footprint.max_growth_bytes += MAX_KEY_BYTES;
                footprint.max_feed_bytes += MAX_KEY_BYTES;
            }
        }
        if self.writes_computed_value() {
            footprint.max_growth_bytes += MAX_VALUE_BYTES;
            footprint.max_feed_bytes += MAX_VALUE_BYTES;
        }
        Footprint { request_bytes, ..footprint }
    }
}

/// The size of the keys that the range operations of one bundle visit.
const MAX_RANGE_KEY_BYTES: usize = MAX_RANGE_KEY_COUNT as usize * MAX_KEY_BYTES;

impl Bundle {
    /// Iterates over the footprints of the mutations.
    pub fn iter_footprints(&self) -> impl Iterator<Item = Footprint> {
        self.mutations.iter().map(Mutation::get_footprint)
    }

    /// Returns the most demanding effect of the mutations. A bundle without any only adds a record.
    pub fn get_space_effect(&self) -> SpaceEffect {
        let effects = self.iter_footprints().map(|footprint| footprint.effect);
        match self.get_load_id() {
            // The first mutation replaces the control row. A full partition must still receive its parent's deletions.
            Some(crate::PARTITION_LOAD_ID) => effects.skip(1).max().unwrap_or(SpaceEffect::Deletes),
            _ => effects.max().unwrap_or(SpaceEffect::Grows),
        }
    }

    /// Returns an upper bound of the sum of `select_bytes` over the mutations, each of which has its own bound. The patches
    /// and computed values of a bundle together write at most [`MAX_PATCHED_BYTES`], and its pops and claims take at most
    /// [`MAX_RANGE_KEY_COUNT`] entries.
    fn sum_bounds(&self, mut select_bytes: impl FnMut(&Mutation, &Footprint) -> usize) -> usize {
        let (mut patch_bytes, mut entry_bytes, mut max_bytes_per_entry, mut other_bytes) = (0, 0, 0, 0);
        for mutation in &self.mutations {
            let footprint = mutation.get_footprint();
            let size_bytes = select_bytes(mutation.get_template(), &footprint);
            let is_patched = matches!(mutation.get_template(), Mutation::Patch { .. })
                || matches!(mutation, Mutation::Computed(computed) if computed.writes_computed_value());
            if is_patched && let Some(key_bytes) = size_bytes.checked_sub(MAX_VALUE_BYTES) {
                patch_bytes += MAX_VALUE_BYTES;
                other_bytes += key_bytes;
            } else if footprint.max_entry_count > 0 {
                entry_bytes += size_bytes;
                max_bytes_per_entry = max_bytes_per_entry.max(size_bytes.div_ceil(footprint.max_entry_count));
            } else {
                other_bytes += size_bytes;
            }
        }
        // A result has a fixed part, which takes no more than one entry does.
        let max_entry_count = MAX_RANGE_KEY_COUNT as usize + self.mutations.len();
        patch_bytes.min(MAX_PATCHED_BYTES)
            + entry_bytes.min(max_entry_count * max_bytes_per_entry)
            + other_bytes
    }

    /// Returns an upper bound of the results or failed checks, if no stored key has more than `entry_bytes` with its value.
    pub fn compute_max_outcome_bytes(&self, entry_bytes: usize) -> usize {
        // The record of a return has the keys of the named rows.
        let row_keys = self.get_scope().into_iter().flat_map(|scope| scope.iter_row_keys());
        let result_bytes = self.sum_bounds(|_, footprint| footprint.max_result_bytes)
            + row_keys.map(|key| key.len() + size_of::<u16>()).sum::<usize>();
        let entry_count: usize = self.iter_footprints().map(|footprint| footprint.max_entry_count).sum();
        let checks =
            self.checks.iter().filter(|check| !matches!(check, Check::Expression(_) | Check::Scope(_)));
        let check_bytes = (checks.count() * entry_bytes).min(MAX_FAILED_CHECK_BYTES);
        (result_bytes + (entry_count * entry_bytes).min(MAX_RESULT_BYTES))
            .max(check_bytes + self.checks.len() * MAX_ELEMENT_BYTES)
    }

    /// Returns an upper bound of the size by which the rows grow, beyond the size of the request.
    pub fn compute_max_growth_bytes(&self) -> usize {
        self.sum_bounds(|_, footprint| footprint.max_growth_bytes)
    }

    /// Returns an upper bound of the keys and values in the feed event that are in neither the request nor the outcome, if no
    /// stored key has more than `key_bytes`.
    pub fn compute_max_feed_bytes(&self, key_bytes: usize) -> usize {
        let deletions = self.iter_footprints().filter(|footprint| footprint.effect == SpaceEffect::Deletes);
        let mut deleted_bytes: usize = deletions.map(|footprint| footprint.max_feed_bytes).sum();
        // A purge and an erasure together delete claimed entries.
        if self.iter_purges().any(|(_, range)| self.iter_erased_parts(range).next().is_some()) {
            deleted_bytes += MAX_RANGE_KEY_BYTES;
        }
        deleted_bytes.min(MAX_RANGE_KEY_COUNT as usize * key_bytes) + self.compute_max_written_feed_bytes()
    }

    /// Returns the part of [`Self::compute_max_feed_bytes`] that is not caused by deletions.
    pub fn compute_max_written_feed_bytes(&self) -> usize {
        let mut claimed_key_bytes = 0;
        let other_bytes = self.sum_bounds(|mutation, footprint| match mutation {
            Mutation::Claim { .. } => {
                claimed_key_bytes += footprint.max_feed_bytes;
                0
            }
            _ if footprint.effect == SpaceEffect::Deletes => 0,
            _ => footprint.max_feed_bytes,
        });
        // The former keys of claimed entries count toward the limit of the results.
        other_bytes + claimed_key_bytes.min(MAX_RESULT_BYTES)
    }
}
