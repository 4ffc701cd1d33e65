//! The specified meaning of a purge: its keys are absent at once, and later system bundles remove them in the feed.

use kuroshio_proto::{Bundle, Key, KeyRange, key};

use super::claim::find_queue_key;
use super::{Model, Transaction};
use crate::erasures::iter_erased_ranges;

impl Model {
    /// Makes the keys absent that the committed `bundle` purges. It precedes the changes of that bundle.
    pub(crate) fn purge_ranges(&mut self, bundle: &Bundle) {
        for (_, range) in bundle.iter_purges() {
            let entries = self.entries.values().filter(|entry| range.contains_key(&entry.key));
            self.purged_versions.extend(entries.map(|entry| (entry.key.clone(), entry.versionstamp)));
        }
    }

    /// Returns the number of purged keys that the feed has not removed yet.
    pub fn count_purged_keys(&self) -> usize {
        self.purged_versions.len()
    }
}

impl Transaction<'_> {
    pub(super) fn purge_range(&mut self, range: &KeyRange) {
        self.writes
            .iter_mut()
            .filter(|(key, _)| range.contains_key(key))
            .for_each(|(_, entry)| *entry = None);
        self.purged_ranges.push(range.clone());
    }

    /// Deletes the claimed entries that had a key in both `purged_range` and an erased range of `bundle`. No workload has the
    /// number of leases from which the server purges them instead.
    pub(super) fn remove_erased_leases(&mut self, bundle: &Bundle, purged_range: &KeyRange) {
        let is_erased = |key: Key| {
            purged_range.contains_key(&key)
                && iter_erased_ranges(bundle).any(|range| range.contains_key(&key))
        };
        let mut leases = self.list_entries(&KeyRange::from_prefix(&key!["$claim"]));
        leases
            .retain(|entry| std::iter::successors(find_queue_key(&entry.key), find_queue_key).any(is_erased));
        self.remove_entries(&leases);
    }
}
