//! Decides which committed state may answer a read. Routers, followers and leaders all ask here.

use crate::{Consistency, ReadRequest};

/// What a replica knows about the committed state from which it would answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StateEvidence {
    /// Whether a read barrier that began after the read arrived has shown that no later commit was acknowledged before.
    pub is_confirmed: bool,
}

/// The requirement of a read on the state that answers it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Freshness {
    /// The state includes every commit that was acknowledged, and every expiry that was due, before the read began.
    Latest,
    /// Any committed state.
    Committed,
}

impl Freshness {
    /// Returns whether a state with `evidence` may answer.
    pub fn is_satisfied_by(self, evidence: StateEvidence) -> bool {
        match self {
            Self::Latest => evidence.is_confirmed,
            Self::Committed => true,
        }
    }

    /// Returns whether only the leader can answer, after a read barrier and at the current time.
    pub fn requires_leader(self) -> bool {
        !self.is_satisfied_by(StateEvidence { is_confirmed: false })
    }
}

impl ReadRequest {
    /// Returns the requirement on the state that answers this read.
    pub fn get_freshness(&self) -> Freshness {
        match self.consistency {
            Consistency::Strong => Freshness::Latest,
            Consistency::Eventual => Freshness::Committed,
        }
    }
}
