//! The identity of one database among those that have had the same name, and the binding of a request to it.
//!
//! A deletion discards the records of string ids, so a delayed copy of a request looks new to the next database. A
//! request that could take effect twice therefore names its incarnation, by a parameter or by its token. One that names
//! none reaches only the first. Equal requests thus never take effect in two databases, however long they are delayed.
//!
//! The record of a UUIDv7 outlasts a deletion, so such a commit applies once without an incarnation. Its time keeps a
//! first copy out of a database that was created after it was sent.

use kuroshio_proto::{
    INCARNATIONS_PER_CATALOG_LOSS, Operation, REVISIONS_PER_INCARNATION, RequestError, RequestId, Unknown,
    UnknownReason,
};
use serde::{Deserialize, Serialize};

use crate::Grant;
use crate::membership::build_conflict;

/// The number of times that a name was created again, plus [`INCARNATIONS_PER_CATALOG_LOSS`] for each loss of the catalog's
/// commits before the creation. Each incarnation owns an interval of revisions, so a shard tells incarnations apart by the
/// revision alone.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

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

    /// Returns whether it is that of a name's first database, which no recreation has.
    pub fn is_first(self) -> bool {
        self.0.is_multiple_of(INCARNATIONS_PER_CATALOG_LOSS)
    }

    /// Returns the losses of the catalog before the creation.
    pub(crate) fn get_loss_count(self) -> u64 {
        self.0 / INCARNATIONS_PER_CATALOG_LOSS
    }

    /// Returns the incarnation that a creation gets in place of this one after `loss_count` losses of the catalog.
    pub(crate) fn skip_losses(self, loss_count: u64) -> Self {
        Self(self.0 + loss_count.saturating_sub(self.get_loss_count()) * INCARNATIONS_PER_CATALOG_LOSS)
    }
}

/// The incarnations that a request may reach, within the limit of its token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Binding {
    /// Any, because the request changes no data, or names a load.
    Any,
    /// The one that the token implies, or else the first.
    Implied,
    /// That of a commit under this UUIDv7: any that was not created after the time of the id. Only
    /// [`Catalog::require_binding`](crate::Catalog::require_binding) decides that.
    Timed([u8; 16]),
    /// The one that the request names.
    Explicit(Incarnation),
}

impl Binding {
    /// Returns the binding of a request that changes nothing, and has the parameter `incarnation`.
    pub fn for_query(incarnation: Option<u64>) -> Self {
        incarnation.map(Incarnation).map_or(Self::Any, Self::Explicit)
    }

    /// Returns the binding of a change that a later database could not recognize as a copy.
    pub fn for_change(incarnation: Option<u64>) -> Self {
        incarnation.map(Incarnation).map_or(Self::Implied, Self::Explicit)
    }

    /// Returns the binding of a commit under `request_id`.
    pub fn for_commit(request_id: &RequestId, incarnation: Option<u64>) -> Self {
        match (request_id, incarnation) {
            (RequestId::Timed(bytes), None) => Self::Timed(*bytes),
            _ => Self::for_change(incarnation),
        }
    }

    /// Returns the binding of a client's `operation`.
    pub fn for_operation(operation: &Operation, incarnation: Option<u64>) -> Self {
        match operation {
            // Only the database with that unfinished load accepts the bundle, and a restored id precedes its creation.
            Operation::Commit { request_id: RequestId::Timed(_), bundle, .. }
                if bundle.get_load_id().is_some() =>
            {
                Self::for_query(incarnation)
            }
            Operation::Commit { request_id, .. } => Self::for_commit(request_id, incarnation),
            Operation::Cancel(RequestId::Permanent(_)) => Self::for_change(incarnation),
            _ => Self::for_query(incarnation),
        }
    }

    /// Refuses unless a request of `grant` with this binding may reach the `current` incarnation of `name`.
    pub fn require_match(self, grant: &Grant, name: &str, current: Incarnation) -> Result<(), Unknown> {
        let Incarnation(number) = current;
        let refusal = match self {
            Self::Implied if number > 0 && !grant.implies_incarnation(name) => Unknown::new(
                UnknownReason::IncarnationRequired,
                format!(
                    "database {name:?} was deleted and created again, expected incarnation {number} in a new request; \
                     a retry must keep the incarnation of its first attempt"
                ),
            ),
            Self::Explicit(Incarnation(bound)) if bound != number => Unknown::new(
                UnknownReason::Conflict,
                format!(
                    "the request is bound to incarnation {bound} of database {name:?}, expected {number}"
                ),
            ),
            _ => return Ok(()),
        };
        Err(Unknown { incarnation: Some(number), ..refusal })
    }
}

/// Refuses a change of the settings at `revision` that would leave no revision for the deletion.
pub(crate) fn require_spare_revision(name: &str, revision: u64) -> Result<(), RequestError> {
    if revision + 1 < Incarnation::from_revision(revision).get_max_revision() {
        return Ok(());
    }
    Err(build_conflict(format!("database {name:?} has revision {revision}, the last one for its settings")))
}
