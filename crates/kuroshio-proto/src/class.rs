//! The classes by which routers and schedulers treat a request without decoding it, and the grants that bound its sender.

use serde::{Deserialize, Serialize};

use crate::{DatabaseId, Operation};

/// The kind of work that a request causes. The classes of one database wait separately.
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
    /// Any other operation, and every operation on a system database. It has reserved credits.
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

/// The *target delay* that a leader's result grants: the sender may have as many requests in flight as it gets answered in that time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    target_delay_ms: u16,
}

impl Grant {
    /// The delay of the leader's queues. A shorter one would shrink the batches of a saturated leader.
    const QUEUE_DELAY_US: u64 = 100_000;
    /// Bounds the backlog that a stall of the log can attract.
    const MAX_COMMIT_LATENCY_US: u64 = 1_000_000;

    /// Returns the grant of a leader whose entries commit in `latency_us`. A bundle may also wait for the previous entry.
    pub fn from_commit_latency(latency_us: u64) -> Self {
        let target_delay_us = Self::QUEUE_DELAY_US + 2 * latency_us.min(Self::MAX_COMMIT_LATENCY_US);
        Self { target_delay_ms: (target_delay_us / 1000) as u16 }
    }

    /// Returns the target delay.
    pub fn get_target_delay_us(self) -> u64 {
        u64::from(self.target_delay_ms) * 1000
    }
}
