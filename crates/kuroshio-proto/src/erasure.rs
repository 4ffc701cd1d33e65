//! Erasures, which remove the values of a key range from recorded outcomes.

use serde::{Deserialize, Serialize};

use crate::{Bundle, KeyRange, Mutation, MutationResult, Outcome};

/// A sequenced [`Mutation::Erase`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    /// The keys whose values are removed.
    pub range: KeyRange,
    /// It applies to the outcomes with a lower sequence number.
    pub before_sequence: u64,
}

impl From<Erasure> for Mutation {
    fn from(Erasure { range, before_sequence }: Erasure) -> Self {
        Self::Erase { range, before_sequence: Some(before_sequence) }
    }
}

impl Bundle {
    /// Returns the bundle that only erases `range`.
    pub fn from_erased_range(range: KeyRange) -> Self {
        Self { checks: Vec::new(), mutations: vec![Mutation::Erase { range, before_sequence: None }] }
    }

    /// Iterates over the parts of `purged_range` that the bundle erases. It also removes their claimed entries. The erasures of
    /// a load repeat those of its source, whose feed already has these removals.
    pub fn iter_erased_parts(&self, purged_range: &KeyRange) -> impl Iterator<Item = KeyRange> {
        self.mutations.iter().filter_map(move |mutation| match mutation {
            Mutation::Erase { range, .. } if self.get_load_id().is_none() => {
                range.intersect_range(purged_range)
            }
            _ => None,
        })
    }

    /// Iterates over the erasures that the bundle begins if it commits as `sequence`.
    pub fn iter_erasures(&self, sequence: u64) -> impl Iterator<Item = Erasure> {
        self.mutations.iter().filter_map(move |mutation| match mutation {
            Mutation::Erase { range, before_sequence } => Some(Erasure {
                range: range.clone(),
                before_sequence: before_sequence.unwrap_or(u64::MAX).min(sequence),
            }),
            _ => None,
        })
    }
}

impl MutationResult {
    /// Returns whether an erasure has removed a value from this result.
    pub fn is_erased(&self) -> bool {
        matches!(self, Self::Erased | Self::RemainingEntries(_))
    }
}

impl Outcome {
    /// Returns whether an erasure has removed a value from this outcome.
    pub fn is_erased(&self) -> bool {
        match self {
            Self::Committed(commit) => commit.results.iter().any(MutationResult::is_erased),
            Self::NotCommitted(rejection) => rejection.failed_checks.iter().any(|check| check.is_erased),
        }
    }
}
