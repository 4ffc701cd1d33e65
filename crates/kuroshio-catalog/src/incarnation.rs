//! The identity of one database among those that have had the same name.

use kuroshio_proto::{REVISIONS_PER_INCARNATION, RequestError};
use serde::{Deserialize, Serialize};

use crate::membership::build_conflict;

/// The number of times that a name was created again. Each incarnation owns an interval of revisions, so a shard
/// tells incarnations apart by the revision alone.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(u64);

impl Incarnation {
    /// The binding of a token whose database cannot be identified. No revision belongs to it.
    pub(crate) const UNKNOWN: Self = Self(u64::MAX);

    /// Returns the incarnation that owns `revision`.
    pub fn from_revision(revision: u64) -> Self {
        Self(revision / REVISIONS_PER_INCARNATION)
    }

    /// Returns the revision of the creation.
    pub(crate) fn get_first_revision(self) -> u64 {
        self.0 * REVISIONS_PER_INCARNATION + 1
    }

    /// Returns the highest revision of the interval.
    pub fn get_max_revision(self) -> u64 {
        (self.0 + 1) * REVISIONS_PER_INCARNATION - 1
    }

    pub(crate) fn get_successor(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Refuses a change of the settings at `revision` that would leave no revision for the deletion.
pub(crate) fn require_spare_revision(name: &str, revision: u64) -> Result<(), RequestError> {
    if revision + 1 < Incarnation::from_revision(revision).get_max_revision() {
        return Ok(());
    }
    Err(build_conflict(format!("database {name:?} has revision {revision}, the last one for its settings")))
}
