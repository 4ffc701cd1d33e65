//! Tells the sender of a message whether the transport still holds it.
//!
//! The transport drops its reference to a message when it has sent it, or, on a stream between regions, when the peer has
//! acknowledged its last byte. It also drops the reference to every message that it loses. So a copy of a message that is
//! still referenced would only wait behind the original, and a retransmission timer starts at the release.

use std::sync::Arc;

use bytes::Bytes;

/// The size from which senders track a message. The copies of smaller ones cannot fill a link.
pub const MIN_TRACKED_BYTES: usize = 16 << 10;

/// How the host schedules a message among its other traffic to the same node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum MessagePriority {
    /// A small message whose delay looks like a failure: a heartbeat, a vote or an acknowledgment.
    Control,
    /// Log entries, or records of the catalog.
    Replication,
    /// A request or a result.
    Normal,
    /// A large request or result, which smaller messages may overtake.
    Large,
    /// Part of a snapshot or of a move.
    Bulk,
}

/// The sender's view of its messages.
#[derive(Debug, Default)]
pub struct TransitTracker(Arc<()>);

impl TransitTracker {
    /// Returns the guard of one message.
    pub fn create_guard(&self) -> TransitGuard {
        TransitGuard { _reference: self.0.clone() }
    }

    /// Returns whether any guard exists.
    pub fn is_in_transit(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

/// Marks a message as in transit until it is dropped.
#[derive(Debug)]
pub struct TransitGuard {
    _reference: Arc<()>,
}

impl TransitGuard {
    /// Returns `message` in a form that holds this guard until its last clone or slice is dropped.
    pub fn attach_to(self, message: Bytes) -> Bytes {
        Bytes::from_owner(TrackedMessage { message, _guard: self })
    }
}

struct TrackedMessage {
    message: Bytes,
    _guard: TransitGuard,
}

impl AsRef<[u8]> for TrackedMessage {
    fn as_ref(&self) -> &[u8] {
        &self.message
    }
}
