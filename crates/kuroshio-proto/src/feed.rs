//! The change feed: one event per sequence number, in order and without gaps.

use serde::{Deserialize, Serialize};

use crate::limits::DEFAULT_FEED_EVENT_COUNT;
use crate::{Key, Value, Versionstamp};

/// A request for one page of the change feed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangesRequest {
    /// The exclusive start. `None` returns at once, with no events and with the database's latest sequence
    /// number in `next_after`, so that a repeated request cannot skip events.
    pub after: Option<u64>,
    /// The maximum number of events. It is at least 1.
    pub limit: u32,
    /// The time to wait if there is no event after `after`.
    pub wait_ms: u32,
    /// Omits the changes of keys that do not extend this tuple. It never omits an event.
    pub prefix: Option<Key>,
    /// See [`crate::ReadRequest::min_revision`].
    pub min_revision: u64,
    /// See [`crate::ReadRequest::max_result_bytes`].
    pub max_result_bytes: Option<usize>,
}

impl Default for ChangesRequest {
    fn default() -> Self {
        Self {
            after: None,
            limit: DEFAULT_FEED_EVENT_COUNT,
            wait_ms: 0,
            prefix: None,
            min_revision: 0,
            max_result_bytes: None,
        }
    }
}

/// One page of the change feed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangesResponse {
    /// The events, with consecutive sequence numbers.
    pub events: Vec<FeedEvent>,
    /// The `after` of the next request.
    pub next_after: u64,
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
