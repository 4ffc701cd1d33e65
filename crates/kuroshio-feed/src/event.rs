//! Events and pages that many subscribers share.

use std::sync::{Arc, OnceLock};

use kuroshio_json::{count_escape_bytes, get_escaped_text};
use kuroshio_proto::limits::FEED_PAGE_BYTES;
use kuroshio_proto::{FeedEvent, FeedFilter, FeedPosition, Value};

/// A form in which clients receive events.
#[derive(Debug, Clone, Copy)]
pub enum Encoding {
    /// That of the HTTP API.
    Json,
    /// That of the gRPC API.
    Protobuf,
}

/// A feed event that many subscribers deliver.
pub struct SharedEvent {
    /// The event.
    pub event: FeedEvent,
    size_bytes: usize,
    encodings: [OnceLock<Option<Box<[u8]>>>; 2],
}

impl SharedEvent {
    /// Shares `event`.
    pub fn new(event: FeedEvent) -> Arc<Self> {
        let change_bytes = event.changes.iter().map(|change| {
            let measure_value =
                |value: &Value| value.get_size_bytes() + count_escape_bytes(get_escaped_text(value));
            size_of_val(change)
                + change.key.len()
                + count_escape_bytes(&change.key)
                + change.value.as_ref().map_or(0, measure_value)
        });
        let size_bytes = size_of::<Self>() + change_bytes.sum::<usize>();
        Arc::new(Self { event, size_bytes, encodings: Default::default() })
    }

    /// Returns the result of `encode`, which runs once for all subscribers. It is `None` if the event is larger than a page.
    pub fn get_encoding(
        &self,
        encoding: Encoding,
        encode: impl FnOnce() -> Option<Vec<u8>>,
    ) -> Option<&[u8]> {
        if self.size_bytes > FEED_PAGE_BYTES {
            return None;
        }
        self.encodings[encoding as usize].get_or_init(|| encode().map(Vec::into_boxed_slice)).as_deref()
    }

    /// Returns about the largest of the sizes of the event and of its encodings.
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns the event as `filter` shows it. It is copied only if it loses a change.
    pub fn apply_filter(self: Arc<Self>, filter: &FeedFilter) -> Option<Arc<Self>> {
        filter.selects_event(&self.event).then(|| {
            if filter.selects_all_keys()
                || self.event.changes.iter().all(|change| filter.selects_key(&change.key))
            {
                self
            } else {
                Self::new(filter.copy_selected_changes(&self.event))
            }
        })
    }
}

/// The events that a subscriber has selected, up to a position.
pub struct EventPage {
    /// The events.
    pub events: Vec<Arc<SharedEvent>>,
    /// The position after the last event, selected or not.
    pub position: FeedPosition,
}

/// Returns whether `known` proves that `position` belongs to its history.
pub(crate) fn confirms_position(known: FeedPosition, position: FeedPosition) -> bool {
    let (expected, actual) = (known.history_id, position.history_id);
    known.sequence == position.sequence
        && [0, expected.time_ms].contains(&actual.time_ms)
        && [0, expected.epoch_id].contains(&actual.epoch_id)
}
