//! The question whether a node of the same region is running, which its event loops need not answer.

use crate::NodeId;

/// A request for the [`PeerLiveness`] of a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LivenessProbe {
    /// The node to ask.
    pub node: NodeId,
    /// The time without an answer after which it is silent.
    pub timeout_us: u64,
    /// Tells this probe from the requester's earlier ones.
    pub started_us: u64,
}

/// The result of a [`LivenessProbe`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PeerLiveness {
    /// The process is paused or unreachable, or its machine has failed.
    Silent,
    /// Its event loops are late. The number changes while they compute, and not while they are blocked.
    Busy(u64),
    /// Its event loops are on time, or there is no connection on which to ask.
    Inconclusive,
}
