//! An index of mutations, which lets a run read its own writes and those of the earlier runs of its batch.

use std::collections::BTreeMap;

use kuroshio_proto::{CounterOperation, Entry, Key, KeyRange, Mutation, Value};

/// The keys by which a first page is extended if it may reach into a deleted range.
const ESTIMATED_RANGE_KEY_COUNT: usize = 64;

/// The combined effect of a run's mutations on one key.
#[derive(Clone)]
enum PendingWrite {
    Replace(Option<Value>),
    /// Depends on the stored value.
    Update(Vec<CounterOperation>),
}

#[derive(Clone, Default)]
pub(super) struct WriteSet {
    /// Takes precedence over `deleted_ranges`.
    writes: BTreeMap<Key, PendingWrite>,
    deleted_ranges: Vec<KeyRange>,
}

/// An update that fails rejects the bundle, so the unchanged value that it leaves here is never committed.
fn update_value(value: Option<Value>, operation: CounterOperation) -> Option<Value> {
    let counter = match value {
        None => None,
        Some(Value::Int(counter)) => Some(counter),
        other_type => return other_type,
    };
    operation.compute_result(counter).ok().or(counter).map(Value::Int)
}

impl WriteSet {
    pub(super) fn record_mutation(&mut self, mutation: &Mutation) {
        match mutation {
            Mutation::Set { key, value, .. } => {
                self.writes.insert(key.clone(), PendingWrite::Replace(Some(value.clone())));
            }
            Mutation::Delete { key } => {
                self.writes.insert(key.clone(), PendingWrite::Replace(None));
            }
            Mutation::DeleteRange { range } => {
                self.writes.retain(|key, _| !range.contains_key(key));
                self.deleted_ranges.push(range.clone());
            }
            Mutation::Counter { key, operation, .. } => {
                let mut write = self.find_write(key).unwrap_or(PendingWrite::Update(Vec::new()));
                match &mut write {
                    PendingWrite::Replace(value) => *value = update_value(value.take(), *operation),
                    PendingWrite::Update(operations) => operations.push(*operation),
                }
                self.writes.insert(key.clone(), write);
            }
            // The key of a push does not exist before the commit.
            _ => {}
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.deleted_ranges.is_empty()
    }

    /// Returns whether a run would take some keys of `range` to be absent without reading them.
    pub(super) fn has_deletion_in(&self, range: &KeyRange) -> bool {
        self.count_deleted_keys(range) > 0
    }

    fn find_write(&self, key: &Key) -> Option<PendingWrite> {
        let is_deleted = || self.deleted_ranges.iter().any(|range| range.contains_key(key));
        self.writes.get(key).cloned().or_else(|| is_deleted().then_some(PendingWrite::Replace(None)))
    }

    /// Returns whether the run's view of `key` is independent of the stored value.
    pub(super) fn is_replaced(&self, key: &Key) -> bool {
        matches!(self.find_write(key), Some(PendingWrite::Replace(_)))
    }

    /// Returns the run's view of `key`, given its `stored_value`.
    pub(super) fn apply_to_value(&self, key: &Key, stored_value: Option<Value>) -> Option<Value> {
        match self.find_write(key) {
            None => stored_value,
            Some(PendingWrite::Replace(value)) => value,
            Some(PendingWrite::Update(operations)) => operations.into_iter().fold(stored_value, update_value),
        }
    }

    /// Returns the run's view of `range` in ascending order, given all its `stored_entries`.
    pub(super) fn apply_to_range(&self, range: &KeyRange, stored_entries: Vec<Entry>) -> Vec<(Key, Value)> {
        let written_keys = self.writes.keys().filter(|key| range.contains_key(key));
        let mut stored_values: BTreeMap<_, _> = written_keys.map(|key| (key.clone(), None)).collect();
        stored_values.extend(stored_entries.into_iter().map(|entry| (entry.key, Some(entry.value))));
        let apply_writes =
            |(key, stored_value)| self.apply_to_value(&key, stored_value).map(|value| (key, value));
        stored_values.into_iter().filter_map(apply_writes).collect()
    }

    /// Returns the number of keys in `range` that the run has deleted, with an estimate for its range deletions.
    pub(super) fn count_deleted_keys(&self, range: &KeyRange) -> usize {
        let overlaps_range = |deleted: &KeyRange| deleted.start < range.end && range.start < deleted.end;
        let is_deletion = |(key, write): &(&Key, &PendingWrite)| {
            range.contains_key(key) && matches!(write, PendingWrite::Replace(None))
        };
        self.writes.iter().filter(is_deletion).count()
            + usize::from(self.deleted_ranges.iter().any(overlaps_range)) * ESTIMATED_RANGE_KEY_COUNT
    }

    /// Returns `range` without the deleted ranges at which a read of it would begin.
    pub(super) fn skip_deleted_ranges(&self, mut range: KeyRange, reverse: bool) -> KeyRange {
        loop {
            let is_next = |deleted: &&KeyRange| match reverse {
                true => deleted.start < range.end && range.end <= deleted.end,
                false => deleted.contains_key(&range.start),
            };
            match self.deleted_ranges.iter().find(is_next) {
                Some(deleted) if reverse => range.end = deleted.start.clone(),
                Some(deleted) => range.start = deleted.end.clone(),
                None => return range,
            }
        }
    }
}
