//! The latest events that a node has applied to its copy. Its children and its own storage follow them.

use std::collections::VecDeque;

use bytes::Bytes;
use kuroshio_proto::{Unknown, UnknownReason, codec};
use parking_lot::Mutex;

use crate::catalog_client::build_catalog_error;
use crate::notifier::Notifier;
use crate::record::{CatalogUpdate, RecordChange};

/// Holds the events of about 35,000 creations. A reader that is further behind takes a snapshot.
const MAX_LOG_BYTES: usize = 4 << 20;
/// The memory of an event beyond its encoding.
const EVENT_OVERHEAD_BYTES: usize = 64;

/// The encoded `Vec<RecordChange>` of one sequence number.
pub(super) type EncodedEvent = Bytes;

pub(crate) struct EventLog {
    /// `None` before the first copy.
    state: Mutex<Option<LogState>>,
    /// Notified by every page that originates from the catalog, also an empty one.
    pub(super) progress: Notifier,
}

struct LogState {
    /// The sequence number that precedes the first of `events`.
    after: u64,
    events: VecDeque<EncodedEvent>,
    size_bytes: usize,
}

impl LogState {
    fn new(after: u64) -> Self {
        Self { after, events: VecDeque::new(), size_bytes: 0 }
    }
}

/// Collects `items` until their size reaches `target_bytes`, so the page is empty only if `items` is.
pub(super) fn collect_page<'a, T: Clone + 'a>(
    items: impl Iterator<Item = &'a T>,
    target_bytes: usize,
    measure_item: impl Fn(&T) -> usize,
) -> Vec<T> {
    let mut size_bytes = 0;
    let page = items.take_while(|item| {
        let has_room = size_bytes < target_bytes;
        size_bytes += measure_item(item);
        has_room
    });
    page.cloned().collect()
}

impl CatalogUpdate {
    /// Decodes the consecutive `events` that follow the sequence number `after`.
    pub(super) fn from_events(after: u64, events: &[EncodedEvent]) -> Result<Self, Unknown> {
        let mut changes = Vec::new();
        for event in events {
            changes.extend(codec::decode::<Vec<RecordChange>>(event).map_err(build_catalog_error)?);
        }
        Ok(Self { sequence: after + events.len() as u64, is_snapshot: false, changes })
    }
}

impl EventLog {
    /// Creates the empty log of a copy at `sequence`.
    pub(crate) fn new(sequence: Option<u64>) -> Self {
        Self { state: Mutex::new(sequence.map(LogState::new)), progress: Notifier::default() }
    }

    /// Discards all events, because a snapshot at `sequence` has replaced the copy.
    pub(super) fn reset_events(&self, sequence: u64) {
        *self.state.lock() = Some(LogState::new(sequence));
        self.progress.notify_subscribers();
    }

    pub(super) fn append_events(&self, events: Vec<EncodedEvent>) {
        let mut guard = self.state.lock();
        let state = guard.as_mut().expect("events follow a snapshot");
        state.size_bytes += events.iter().map(|event| event.len() + EVENT_OVERHEAD_BYTES).sum::<usize>();
        state.events.extend(events);
        while state.size_bytes > MAX_LOG_BYTES
            && let Some(event) = state.events.pop_front()
        {
            state.size_bytes -= event.len() + EVENT_OVERHEAD_BYTES;
            state.after += 1;
        }
        drop(guard);
        self.progress.notify_subscribers();
    }

    /// Returns about `target_bytes` of the events that follow `after`, or `FeedTrimmed`.
    pub(super) fn read_events(&self, after: u64, target_bytes: usize) -> Result<Vec<EncodedEvent>, Unknown> {
        let guard = self.state.lock();
        let Some(state) = &*guard else { return Ok(Vec::new()) };
        let Some(skipped_count) = after.checked_sub(state.after) else {
            let message = format!("after is {after}, expected at least {}", state.after);
            return Err(Unknown::new(UnknownReason::FeedTrimmed, message));
        };
        Ok(collect_page(state.events.iter().skip(skipped_count as usize), target_bytes, |event| {
            event.len() + 1
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_continues_at_any_retained_sequence_number_and_reports_a_gap() {
        let log = EventLog::new(Some(10));
        let events: Vec<_> = (11..=15).map(|sequence| Bytes::from(vec![sequence; 1 << 20])).collect();
        log.append_events(events.clone());
        assert_eq!(log.read_events(11, 1).unwrap_err().reason, UnknownReason::FeedTrimmed);
        assert_eq!(log.read_events(12, 1).unwrap(), events[2..3]);
        assert_eq!(log.read_events(13, usize::MAX).unwrap(), events[3..]);
        assert!(log.read_events(15, 1).unwrap().is_empty() && log.read_events(16, 1).unwrap().is_empty());
        log.reset_events(20);
        assert_eq!(log.read_events(15, 1).unwrap_err().reason, UnknownReason::FeedTrimmed);
    }
}
