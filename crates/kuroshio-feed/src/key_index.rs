//! Finds the events of a page that change a filter's keys, so that many subscribers need not each test every event.

use std::sync::Arc;

use kuroshio_proto::{FeedFilter, Key};

use crate::SharedEvent;

/// An index of one list of events. It takes 8 bytes per change, which the estimate of an event's memory covers.
pub(crate) struct KeyIndex {
    /// The indexes of each change's event and of the change in that event, in the order of the keys.
    changes: Vec<(u32, u32)>,
    /// The events that have a purge.
    purge_indexes: Vec<usize>,
}

fn get_key(events: &[Arc<SharedEvent>], (event_index, change_index): (u32, u32)) -> &Key {
    &events[event_index as usize].event.changes[change_index as usize].key
}

impl KeyIndex {
    pub fn new(events: &[Arc<SharedEvent>]) -> Self {
        let mut changes = Vec::from_iter((0..).zip(events).flat_map(|(event_index, shared)| {
            (0..shared.event.changes.len() as u32).map(move |change_index| (event_index, change_index))
        }));
        changes.sort_unstable_by_key(|&change| get_key(events, change));
        let has_purge = |&index: &usize| events[index].iter_purged_ranges().next().is_some();
        Self { changes, purge_indexes: (0..events.len()).filter(has_purge).collect() }
    }

    /// Returns ascending indexes of `events` from `first_index` on, which include those that the selective `filter` delivers.
    pub fn find_candidates(
        &self,
        events: &[Arc<SharedEvent>],
        filter: &FeedFilter,
        first_index: usize,
    ) -> Vec<usize> {
        let mut indexes = self.purge_indexes.clone();
        let keys = filter.get_keys().iter().map(|key| (key, false));
        for (start, is_prefix) in keys.chain(filter.get_prefixes().iter().map(|prefix| (prefix, true))) {
            let changes =
                &self.changes[self.changes.partition_point(|&change| get_key(events, change) < start)..];
            let is_selected = |key: &Key| if is_prefix { key.starts_with(start) } else { key == start };
            let changes = changes.iter().take_while(|&&change| is_selected(get_key(events, change)));
            indexes.extend(changes.map(|&(event_index, _)| event_index as usize));
        }
        indexes.retain(|&index| index >= first_index);
        indexes.sort_unstable();
        indexes.dedup();
        indexes
    }
}
