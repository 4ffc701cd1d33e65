//! The classes by which routers and schedulers treat a request without decoding it.

use serde::{Deserialize, Serialize};

use crate::{DatabaseId, Operation};

/// The kind of work that a request causes. The classes of one database wait, and are refused, separately.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RequestClass {
    /// A commit.
    Commit,
    /// A cancellation.
    Cancel,
    /// A strong read or a lookup.
    Read,
    /// An eventual read.
    EventualRead,
    /// A poll of the change feed.
    Feed,
    /// Any other operation, and every operation on a system database. An overload does not refuse it.
    Control,
}

/// The requests of one class to one database.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Flow {
    /// The database.
    pub database: DatabaseId,
    /// The class.
    pub class: RequestClass,
}

impl RequestClass {
    /// Returns whether a request of this class can change a database.
    pub fn can_have_effect(self) -> bool {
        matches!(self, Self::Commit | Self::Cancel | Self::Control)
    }

    /// Returns the class of `operation` on `database`.
    pub fn from_operation(database: DatabaseId, operation: &Operation) -> Self {
        match operation {
            _ if database.is_system() => Self::Control,
            Operation::Commit { .. } => Self::Commit,
            Operation::Cancel(_) => Self::Cancel,
            Operation::Read(read) if !read.get_freshness().requires_read_index() => Self::EventualRead,
            Operation::Read(_) | Operation::Lookup(_) => Self::Read,
            Operation::Changes(_) => Self::Feed,
            Operation::Describe
            | Operation::MergeFences { .. }
            | Operation::ReadIndex { .. }
            | Operation::ListHeads(_)
            | Operation::FollowHeads { .. }
            | Operation::Close { .. }
            | Operation::Configure { .. }
            | Operation::Delete { .. }
            | Operation::Shard(_)
            | Operation::Move { .. }
            | Operation::Checkpoint(_)
            | Operation::Forwarded { .. } => Self::Control,
        }
    }
}
