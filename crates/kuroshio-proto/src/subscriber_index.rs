//! Finds the subscribers that select a feed event, in a time that does not depend on the number of the others.

use std::collections::{BTreeMap, BTreeSet};

use crate::{FeedEvent, FeedFilter, Key};

type IdsByKey = BTreeMap<Key, BTreeSet<u64>>;

/// The ids of subscribers, by the keys and prefixes of their filters.
#[derive(Debug, Default)]
pub struct SubscriberIndex {
    /// The subscribers of every event.
    unfiltered_ids: BTreeSet<u64>,
    /// The subscribers of every event that has a change.
    any_change_ids: BTreeSet<u64>,
    keys: IdsByKey,
    /// By the length of the prefix.
    prefixes: BTreeMap<usize, IdsByKey>,
}

fn remove_id(ids_by_key: &mut IdsByKey, key: &Key, id: u64) {
    if ids_by_key.get_mut(key).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
        ids_by_key.remove(key);
    }
}

impl SubscriberIndex {
    /// Returns the set for a `filter` whose keys do not decide which events it selects.
    fn get_keyless_ids(&mut self, filter: &FeedFilter) -> Option<&mut BTreeSet<u64>> {
        match filter.omits_empty_events() {
            false => Some(&mut self.unfiltered_ids),
            true => filter.selects_all_keys().then_some(&mut self.any_change_ids),
        }
    }

    /// Adds the subscriber `id`.
    pub fn insert_subscriber(&mut self, id: u64, filter: &FeedFilter) {
        if let Some(ids) = self.get_keyless_ids(filter) {
            ids.insert(id);
            return;
        }
        for key in filter.get_keys() {
            self.keys.entry(key.clone()).or_default().insert(id);
        }
        for prefix in filter.get_prefixes() {
            self.prefixes.entry(prefix.len()).or_default().entry(prefix.clone()).or_default().insert(id);
        }
    }

    /// Removes the subscriber `id`, which was added with `filter`.
    pub fn remove_subscriber(&mut self, id: u64, filter: &FeedFilter) {
        if let Some(ids) = self.get_keyless_ids(filter) {
            ids.remove(&id);
            return;
        }
        filter.get_keys().iter().for_each(|key| remove_id(&mut self.keys, key, id));
        for prefix in filter.get_prefixes() {
            remove_id(self.prefixes.entry(prefix.len()).or_default(), prefix, id);
        }
        self.prefixes.retain(|_, ids_by_prefix| !ids_by_prefix.is_empty());
    }

    /// Returns, in ascending order, the subscribers for which [`FeedFilter::selects_event`] holds.
    pub fn find_subscribers(&self, event: &FeedEvent) -> Vec<u64> {
        let mut ids = Vec::from_iter(self.unfiltered_ids.iter().copied());
        if !event.changes.is_empty() {
            ids.extend(&self.any_change_ids);
        }
        for key in event.changes.iter().map(|change| &*change.key) {
            ids.extend(self.keys.get(key).into_iter().flatten());
            for (&length, ids_by_prefix) in self.prefixes.range(..key.len()) {
                if key[length] != 0xff {
                    ids.extend(ids_by_prefix.get(&key[..length]).into_iter().flatten());
                }
            }
        }
        ids.sort_unstable();
        ids.dedup();
        ids
    }
}
