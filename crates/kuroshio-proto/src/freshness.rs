//! Decides which committed state may answer a read. Routers, followers, read replicas and leaders all ask here.

use serde::{Deserialize, Serialize};

use crate::{Consistency, FeedPosition, FenceSet, ReadRequest};

/// What a replica knows about the committed state from which it would answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StateEvidence {
    /// The sequence number of the state.
    pub sequence: u64,
    /// Whether the state includes a read index, or on a leader a read barrier, that was requested after the read arrived.
    pub is_confirmed: bool,
}

/// The requirement of a read on the state that answers it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Freshness {
    /// The state includes every commit that was acknowledged, and every expiry that was due, before the read began.
    Latest,
    /// Any committed state with at least this sequence number, or else the latest one.
    AtLeast(u64),
}

impl Freshness {
    /// Returns whether a state with `evidence` may answer.
    pub fn is_satisfied_by(self, evidence: StateEvidence) -> bool {
        evidence.is_confirmed || matches!(self, Self::AtLeast(sequence) if evidence.sequence >= sequence)
    }

    /// Returns whether only a confirmed state can answer.
    pub fn requires_read_index(self) -> bool {
        self == Self::Latest
    }
}

impl ReadRequest {
    /// Returns the requirement on the state that answers this read.
    pub fn get_freshness(&self) -> Freshness {
        match self.consistency {
            Consistency::Strong => Freshness::Latest,
            Consistency::Eventual => Freshness::AtLeast(self.min_sequence.unwrap_or(0)),
        }
    }
}

/// What a copy of a database needs to answer the strong reads that arrived before it sent [`crate::Operation::ReadIndex`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadIndex {
    /// The committed position, which the copy must have reached.
    pub position: FeedPosition,
    /// The revision at `position`.
    pub revision: u64,
    /// A live key with a deadline at or before this time is overdue. Only the leader answers a read that meets one.
    pub current_time_ms: u64,
    /// The result of [`FenceSet::select_unknown_fences`] for the shard's fences.
    pub fences: FenceSet,
}
