//! The change feed: one event per sequence number, in order and without gaps.

use serde::{Deserialize, Serialize};

use crate::limits::DEFAULT_FEED_EVENT_COUNT;
use crate::{FeedFilter, FeedPosition, HistoryId, Key, Value, Versionstamp};

/// A request for one page of the change feed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangesRequest {
    /// The exclusive start. `None` returns at once, with no events and with the database's latest sequence
    /// number in `next_after`, so that a repeated request cannot skip events.
    pub after: Option<u64>,
    /// The history that `after` belongs to. Set both with [`Self::with_position`].
    pub history_id: HistoryId,
    /// The maximum number of events. It is at least 1.
    pub limit: u32,
    /// The time to wait if there is no event after `after`.
    pub wait_ms: u32,
    /// Omits the changes of keys that do not extend this tuple. It counts as one more prefix of `filter`.
    pub prefix: Option<Key>,
    /// Selects changes and events. Omitted events may count toward `limit`.
    pub filter: FeedFilter,
    /// Whether a follower is asked before the leader. Only nodes set it, for a busy feed.
    pub prefers_follower: bool,
    /// Whether events begin with the pseudo changes of their purges. See [`crate::transfer`]. Only a node sets it.
    pub includes_purges: bool,
    /// See [`crate::ReadRequest::min_revision`].
    pub min_revision: u64,
    /// See [`crate::ReadRequest::max_result_bytes`].
    pub max_result_bytes: Option<usize>,
}

impl Default for ChangesRequest {
    fn default() -> Self {
        Self {
            after: None,
            history_id: HistoryId::UNKNOWN,
            limit: DEFAULT_FEED_EVENT_COUNT,
            wait_ms: 0,
            prefix: None,
            filter: FeedFilter::default(),
            prefers_follower: false,
            includes_purges: false,
            min_revision: 0,
            max_result_bytes: None,
        }
    }
}

impl ChangesRequest {
    /// Starts the request after `position`. It gets `FeedTrimmed` if the database's history lacks that position.
    pub fn with_position(self, FeedPosition { sequence, history_id }: FeedPosition) -> Self {
        Self { after: Some(sequence), history_id, ..self }
    }

    /// Returns `filter` together with `prefix`.
    pub fn build_filter(&self) -> FeedFilter {
        let Self { prefix: Some(prefix), filter, .. } = self else { return self.filter.clone() };
        let prefixes = filter.get_prefixes().iter().chain([prefix]).cloned().collect();
        FeedFilter::new(filter.get_keys().to_vec(), prefixes, filter.omits_empty_events())
    }

    /// Returns the exclusive start.
    pub fn get_position(&self) -> Option<FeedPosition> {
        Some(FeedPosition { sequence: self.after?, history_id: self.history_id })
    }
}

/// One page of the change feed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangesResponse {
    /// The events, with consecutive sequence numbers unless the filter omits some.
    pub events: Vec<FeedEvent>,
    /// The sequence number of `position`.
    pub next_after: u64,
    /// The start of the next request.
    pub position: FeedPosition,
}

impl ChangesResponse {
    /// Returns the page of `events`, which follow `start`.
    pub fn new(start: FeedPosition, events: Vec<FeedEvent>) -> Self {
        let position = events.last().map_or(start, FeedEvent::get_position);
        Self { events, next_after: position.sequence, position }
    }
}

/// The effects of one sequence number.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedEvent {
    /// The versionstamp, which includes the sequence number.
    pub versionstamp: Versionstamp,
    /// The commit time.
    pub time_ms: u64,
    /// The final state of each key that was written or removed, in key order. A deletion of an absent key
    /// may appear as a removal. A rejected bundle has no changes.
    pub changes: Vec<Change>,
}

impl FeedEvent {
    /// Returns the position after this event.
    pub fn get_position(&self) -> FeedPosition {
        FeedPosition::from_event(self.versionstamp, self.time_ms)
    }
}

/// The new state of one key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The key.
    pub key: Key,
    /// The resulting value, or `None` if the key was removed.
    pub value: Option<Value>,
    /// The resulting expiry.
    pub expires_at_ms: Option<u64>,
}
