//! The selection of the changes and events that a subscriber receives.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::MAX_KEY_BYTES;
use crate::validation::{validate_list, validate_size};
use crate::{FeedEvent, InvalidRequest, Key};

/// Selects changes by their keys. The default selects every change and every event. It is cheap to clone.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedFilter(Option<Arc<Selection>>);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Selection {
    /// If it is set, `keys` and `prefixes` are empty.
    selects_all_keys: bool,
    /// Sorted and distinct.
    keys: Vec<Key>,
    /// Sorted, and their ranges are disjoint.
    prefixes: Vec<Key>,
    omits_empty_events: bool,
    selects_purges: bool,
}

/// Returns whether `key` is in [`crate::KeyRange::from_prefix`] of `prefix`.
fn extends_prefix(key: &[u8], prefix: &[u8]) -> bool {
    matches!(key.strip_prefix(prefix), Some([..=0xfe, ..]))
}

impl FeedFilter {
    /// The most keys of one request, and the most prefixes.
    pub const MAX_KEY_COUNT: usize = 1000;
    /// The total size of the keys and prefixes of one request.
    pub const MAX_BYTES: usize = 64 * 1024;

    /// Selects the changes of `keys`, and of the keys that extend one of `prefixes`. A request without any key or
    /// prefix is invalid. With `omit_empty`, it omits the events that have no selected change.
    pub fn new(mut keys: Vec<Key>, mut prefixes: Vec<Key>, omit_empty: bool) -> Self {
        keys.sort_unstable();
        keys.dedup();
        prefixes.sort_unstable();
        prefixes.dedup_by(|later, earlier| later == earlier || extends_prefix(later, earlier));
        Self(Some(Arc::new(Selection {
            keys,
            prefixes,
            omits_empty_events: omit_empty,
            ..Selection::default()
        })))
    }

    /// Selects every change. With `omit_empty`, it omits the events that have none.
    pub fn for_all_keys(omit_empty: bool) -> Self {
        let selection =
            Selection { selects_all_keys: true, omits_empty_events: true, ..Selection::default() };
        Self(omit_empty.then(|| Arc::new(selection)))
    }

    /// Also selects the purges of the exact keys. Only a gateway receives purges.
    pub fn with_purges(mut self) -> Self {
        if let Some(selection) = &mut self.0 {
            Arc::make_mut(selection).selects_purges = true;
        }
        self
    }

    /// Returns whether [`Self::with_purges`] applies.
    pub fn selects_purges(&self) -> bool {
        self.0.as_ref().is_some_and(|selection| selection.selects_purges)
    }

    /// Returns the exact keys.
    pub fn get_keys(&self) -> &[Key] {
        self.0.as_ref().map_or(&[], |selection| &selection.keys)
    }

    /// Returns the prefixes, of which none extends another.
    pub fn get_prefixes(&self) -> &[Key] {
        self.0.as_ref().map_or(&[], |selection| &selection.prefixes)
    }

    /// Returns whether the events without a selected change are omitted.
    pub fn omits_empty_events(&self) -> bool {
        self.0.as_ref().is_some_and(|selection| selection.omits_empty_events)
    }

    /// Returns whether every change is selected.
    pub fn selects_all_keys(&self) -> bool {
        self.0.as_ref().is_none_or(|selection| selection.selects_all_keys)
    }

    /// Returns whether only the events with certain keys are delivered.
    pub fn is_selective(&self) -> bool {
        self.omits_empty_events() && !self.selects_all_keys()
    }

    /// Returns whether a change of `key` is selected.
    pub fn selects_key(&self, key: &[u8]) -> bool {
        let prefixes = self.get_prefixes();
        self.selects_all_keys()
            || self.get_keys().binary_search_by(|other| (**other).cmp(key)).is_ok()
            || prefixes[..prefixes.partition_point(|prefix| &**prefix < key)]
                .last()
                .is_some_and(|prefix| extends_prefix(key, prefix))
    }

    /// Returns whether `event` is delivered, with or without changes.
    pub fn selects_event(&self, event: &FeedEvent) -> bool {
        !self.omits_empty_events() || event.changes.iter().any(|change| self.selects_key(&change.key))
    }

    /// Returns a copy of `event` that has only the selected changes.
    pub fn copy_selected_changes(&self, event: &FeedEvent) -> FeedEvent {
        let changes = event.changes.iter().filter(|change| self.selects_key(&change.key)).cloned().collect();
        FeedEvent { changes, ..*event }
    }

    /// Returns the first violated limit.
    pub fn validate_limits(&self) -> Result<(), InvalidRequest> {
        if !self.selects_all_keys() && self.get_keys().is_empty() && self.get_prefixes().is_empty() {
            return Err(InvalidRequest::new(
                "keys and prefixes have 0 elements, expected at least 1; omit both to select every change",
            ));
        }
        let validate_key = |key: &Key| validate_size("key", key.len(), MAX_KEY_BYTES);
        let size_bytes = validate_list("keys", self.get_keys(), Self::MAX_KEY_COUNT, validate_key)?
            + validate_list("prefixes", self.get_prefixes(), Self::MAX_KEY_COUNT, validate_key)?;
        validate_size("the filter", size_bytes, Self::MAX_BYTES).map(drop)
    }
}

impl From<Option<Key>> for FeedFilter {
    /// Selects the changes under `prefix`, or all, and omits no event.
    fn from(prefix: Option<Key>) -> Self {
        prefix.map_or_else(Self::default, |prefix| Self::new(Vec::new(), vec![prefix], false))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::{Change, KeyRange, SubscriberIndex, Versionstamp};

    fn generate_keys() -> impl Strategy<Value = Vec<Key>> {
        vec(vec(prop::sample::select(vec![0, 1, 0xff]), 0..4).prop_map(|bytes| Key(bytes.into())), 0..4)
    }

    proptest! {
        #[test]
        fn filters_and_their_index_agree_with_key_ranges(
            selections in vec((generate_keys(), generate_keys(), any::<bool>()), 1..6),
            changed_keys in generate_keys(),
        ) {
            let changes = changed_keys.iter().map(|key| Change { key: key.clone(), value: None, expires_at_ms: None });
            let versionstamp = Versionstamp { sequence: 1, term: 1 };
            let event = FeedEvent { versionstamp, time_ms: 1, changes: changes.collect() };
            let (mut index, mut expected_ids) = (SubscriberIndex::default(), BTreeSet::new());
            for (id, (keys, prefixes, omit_empty)) in (0..).zip(selections) {
                let filter = FeedFilter::new(keys.clone(), prefixes.clone(), omit_empty);
                let is_selected = |key: &Key| {
                    keys.contains(key)
                        || prefixes.iter().any(|prefix| KeyRange::from_prefix(prefix).contains_key(key))
                };
                for key in &changed_keys {
                    prop_assert_eq!(filter.selects_key(key), is_selected(key));
                }
                index.insert_subscriber(id, &filter);
                if id == 1 {
                    index.remove_subscriber(id, &filter);
                } else if !omit_empty || changed_keys.iter().any(is_selected) {
                    expected_ids.insert(id);
                }
            }
            prop_assert_eq!(index.find_subscribers(&event), Vec::from_iter(expected_ids));
        }
    }
}
