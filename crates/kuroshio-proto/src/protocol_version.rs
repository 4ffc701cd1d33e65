//! The version of everything that nodes exchange or store. `docs/reference/formats.md` describes how to add one.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::transfer::{ExportedOutcome, RETURN_KEY_TAG};
use crate::{Check, Mutation, MutationResult, Operation, Outcome, RejectionReason};

/// A set of messages, stored formats and operations. A program supports its own version and the previous one, and uses
/// only those of the *cluster version*, which the catalog holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u16);

impl ProtocolVersion {
    /// The version of a cluster that has recorded none. Such a cluster runs only after `kuroshio migrate`.
    pub const FIRST: Self = Self(7);
    /// The version of release `a86b05b0`.
    pub const V8: Self = Self(8);
    /// The successor of [`Self::V8`]. `docs/reference/formats.md` lists what it adds.
    pub const V9: Self = Self(9);
    /// The version of this program.
    pub const LATEST: Self = Self::V9;

    /// Returns the successor.
    pub const fn get_next(self) -> Self {
        Self(self.0 + 1)
    }

    /// Returns the lowest cluster version under which a program of this version runs.
    pub fn get_oldest_supported(self) -> Self {
        Self(self.0 - 1).max(Self::FIRST)
    }
}

impl Default for ProtocolVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Operation {
    /// Returns the cluster version below which a gateway must not submit this operation of a client.
    #[inline]
    pub fn get_required_version(&self) -> ProtocolVersion {
        let Self::Commit { bundle, .. } = self else { return ProtocolVersion::FIRST };
        let versions = bundle.mutations.iter().map(Mutation::get_required_version);
        versions.chain(bundle.checks.iter().map(Check::get_required_version)).max().unwrap_or_default()
    }
}

impl ExportedOutcome {
    /// Returns the cluster version below which a restore must not record this outcome.
    pub fn get_required_version(&self) -> ProtocolVersion {
        let (outcome, result_keys) = match self {
            Self::Status(_) => return ProtocolVersion::FIRST,
            Self::Original { outcome, .. } => (outcome, &[][..]),
            Self::OriginalWithKeys { outcome, result_keys, .. } => (outcome, &result_keys[..]),
        };
        let has_new_form = match outcome {
            Outcome::Committed(commit) => {
                commit.results.contains(&MutationResult::Skipped)
                    || result_keys.iter().any(|key| key.starts_with(&[RETURN_KEY_TAG]))
            }
            Outcome::NotCommitted(rejection) => {
                matches!(rejection.reason, RejectionReason::ExpressionFailed(_))
                    || rejection.patch_failure.is_some()
            }
        };
        if has_new_form { ProtocolVersion::V9 } else { ProtocolVersion::FIRST }
    }
}

impl Check {
    /// The match has no wildcard, so that a new variant does not compile without a version.
    #[inline]
    fn get_required_version(&self) -> ProtocolVersion {
        match self {
            Self::Versionstamp { .. }
            | Self::Equals { .. }
            | Self::Counter { .. }
            | Self::RangeUnchanged(_)
            | Self::CountAtMost { .. } => ProtocolVersion::FIRST,
            Self::Expression(_) | Self::Scope(_) => ProtocolVersion::V9,
        }
    }
}

impl Mutation {
    /// The match has no wildcard, so that a new variant does not compile without a version.
    #[inline]
    fn get_required_version(&self) -> ProtocolVersion {
        match self {
            Self::Set { .. }
            | Self::Delete { .. }
            | Self::DeleteRange { .. }
            | Self::Counter { .. }
            | Self::Push { .. }
            | Self::Pop { .. }
            | Self::SetVersionstamped { .. }
            | Self::Patch { .. }
            | Self::SetScore { .. }
            | Self::RemoveScore { .. }
            | Self::Claim { .. }
            | Self::Erase { .. }
            | Self::PurgeRange { .. } => ProtocolVersion::FIRST,
            Self::Computed(_) | Self::Return { .. } | Self::DelayedPush { .. } => ProtocolVersion::V9,
        }
    }
}
