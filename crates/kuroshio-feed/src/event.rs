//! Events and pages that many subscribers share.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use kuroshio_json::{count_escape_bytes, get_escaped_text};
use kuroshio_proto::limits::FEED_PAGE_BYTES;
use kuroshio_proto::transfer::{parse_purge_change, parse_purge_key};
use kuroshio_proto::{Change, FeedEvent, FeedFilter, FeedPosition, KeyRange, Value};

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
    /// The pseudo changes of its purges, which no subscriber sees.
    purges: Box<[Change]>,
    size_bytes: usize,
    encodings: [OnceLock<Option<Box<[u8]>>>; 2],
}

impl SharedEvent {
    /// Shares `event`, and hides its purges from subscribers.
    pub fn new(event: FeedEvent) -> Arc<Self> {
        let mut shared = Self::from_visible_changes(event);
        shared.purges =
            shared.event.changes.extract_if(.., |change| parse_purge_key(&change.key).is_some()).collect();
        Arc::new(shared)
    }

    /// Wraps an event that the shard has selected for one client. A backup needs its purges.
    pub fn from_visible_changes(event: FeedEvent) -> Self {
        let change_bytes = event.changes.iter().map(|change| {
            let measure_value =
                |value: &Value| value.get_size_bytes() + count_escape_bytes(get_escaped_text(value));
            size_of_val(change)
                + change.key.len()
                + count_escape_bytes(&change.key)
                + change.value.as_ref().map_or(0, measure_value)
        });
        let size_bytes = size_of::<Self>() + change_bytes.sum::<usize>();
        Self { event, purges: Box::default(), size_bytes, encodings: Default::default() }
    }

    /// Iterates over the ranges that the event has purged before its changes.
    pub fn iter_purged_ranges(&self) -> impl Iterator<Item = KeyRange> {
        self.purges.iter().filter_map(parse_purge_change)
    }

    /// Returns the argument of [`Self::new`].
    pub(crate) fn restore_event(&self) -> Cow<'_, FeedEvent> {
        let mut event = Cow::Borrowed(&self.event);
        if !self.purges.is_empty() {
            event.to_mut().changes.splice(..0, self.purges.iter().cloned());
        }
        event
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

    /// Returns about the memory of the event together with both encodings.
    pub(crate) fn get_memory_bytes(&self) -> usize {
        const FRAMING_BYTES: usize = 64;
        let content_bytes = self.size_bytes - size_of::<Self>() - size_of_val(&self.event.changes[..]);
        self.size_bytes + self.encodings.len() * (FRAMING_BYTES + content_bytes)
    }

    /// Returns whether the event has a purge that `filter` selects.
    pub(crate) fn has_selected_purge(&self, filter: &FeedFilter) -> bool {
        filter.selects_purges()
            && self
                .iter_purged_ranges()
                .any(|range| filter.get_keys().iter().any(|key| range.contains_key(key)))
    }

    /// Returns whether `filter` delivers the event.
    pub(crate) fn matches_filter(&self, filter: &FeedFilter) -> bool {
        filter.selects_event(&self.event) || self.has_selected_purge(filter)
    }

    /// Returns the event as `filter` shows it. It is copied only if it loses a change.
    pub fn apply_filter(self: Arc<Self>, filter: &FeedFilter) -> Option<Arc<Self>> {
        self.matches_filter(filter).then(|| {
            if filter.selects_all_keys()
                || self.event.changes.iter().all(|change| filter.selects_key(&change.key))
            {
                self
            } else {
                let selected = Self::from_visible_changes(filter.copy_selected_changes(&self.event));
                Arc::new(Self { purges: self.purges.clone(), ..selected })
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

/// Selects the events of one page.
pub(crate) struct PageBuilder<'a> {
    pub page: EventPage,
    filter: &'a FeedFilter,
    limit: u32,
    max_bytes: usize,
    size_bytes: usize,
}

impl<'a> PageBuilder<'a> {
    /// The page gets at most `limit` events, and beyond the first only those that fit in `max_bytes`.
    pub fn new(after: FeedPosition, filter: &'a FeedFilter, limit: u32, max_bytes: usize) -> Self {
        Self {
            page: EventPage { events: Vec::new(), position: after },
            filter,
            limit,
            max_bytes,
            size_bytes: 0,
        }
    }

    /// Passes the `events` that follow the position of the page. Returns whether all of them fit.
    pub fn append_events(&mut self, events: impl ExactSizeIterator<Item = Arc<SharedEvent>>) -> bool {
        let page = &mut self.page;
        if !self.filter.omits_empty_events() {
            page.events.reserve(events.len());
        }
        for shared in events {
            let position = shared.event.get_position();
            if let Some(selected) = shared.apply_filter(self.filter) {
                self.size_bytes += selected.get_size_bytes();
                if page.events.len() == self.limit as usize
                    || (self.size_bytes > self.max_bytes && !page.events.is_empty())
                {
                    return false;
                }
                page.events.push(selected);
            }
            page.position = position;
        }
        true
    }
}

/// Returns whether `known` proves that `position` belongs to its history.
pub(crate) fn confirms_position(known: FeedPosition, position: FeedPosition) -> bool {
    let (expected, actual) = (known.history_id, position.history_id);
    known.sequence == position.sequence
        && [0, expected.time_ms].contains(&actual.time_ms)
        && [0, expected.epoch_id].contains(&actual.epoch_id)
}
