//! Chooses between datagrams and a stream for the messages of the large queues.
//!
//! A large message travels in redundant datagrams, so that a lost packet costs it no round trip. It takes a stream, which is
//! reliable, if it is behind a backlog or if the path has recently been too slow for a burst.

use std::time::{Duration, Instant};

use quinn_proto::Connection;

use super::congestion::DelayController;
use crate::MAX_REDUNDANT_MESSAGE_BYTES;
use crate::peer::{PeerState, QueueKind};

/// A longer queue of large messages uses its stream, which takes at most half of the window.
const MAX_REDUNDANT_BACKLOG_BYTES: usize = 4 << 20;
/// The time for which later messages follow such a backlog, which their datagrams would otherwise overtake.
const BACKLOG_DURATION: Duration = Duration::from_secs(1);
/// The time after a sign of congestion for which large messages use streams.
const STREAM_FALLBACK_DURATION: Duration = Duration::from_secs(30);

/// Returns whether the next message of the queue `kind` is a large one that datagrams can carry.
pub(super) fn has_redundant_message(kind: QueueKind, state: &mut PeerState) -> bool {
    let size_bytes = state.get_queue(kind).get_first_message_bytes();
    !matches!(kind, QueueKind::Bulk)
        && size_bytes.is_some_and(|size_bytes| size_bytes <= MAX_REDUNDANT_MESSAGE_BYTES)
}

pub(super) struct LargeMessagePolicy {
    backlog_ends_at: Instant,
}

impl LargeMessagePolicy {
    pub fn new(now: Instant) -> Self {
        Self { backlog_ends_at: now }
    }

    /// Returns the queue from which datagrams may take a large message.
    pub fn select_large_queue(
        &mut self,
        now: Instant,
        connection: &Connection,
        state: &mut PeerState,
    ) -> Option<QueueKind> {
        let kinds = [QueueKind::LargeReplication, QueueKind::Large];
        if kinds.into_iter().any(|kind| state.get_queue(kind).get_size_bytes() > MAX_REDUNDANT_BACKLOG_BYTES)
        {
            self.backlog_ends_at = now + BACKLOG_DURATION;
        }
        let kind = kinds
            .into_iter()
            .find(|&kind| now >= self.backlog_ends_at && has_redundant_message(kind, state))?;
        let congested_at = DelayController::get_last_congestion_time(connection.congestion_state());
        congested_at.is_none_or(|time| now >= time + STREAM_FALLBACK_DURATION).then_some(kind)
    }
}
