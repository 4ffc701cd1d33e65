//! The bounded cache of the values that the client has read or committed. An item may be stale: it is only a guess, which a
//! check or a validating read confirms before anything depends on it. Those compare only versionstamps, so the value of an item
//! must be the one that the key had under the item's versionstamp.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use kuroshio_proto::{
    Bundle, Check, Consistency, Entry, InvalidRequest, Key, Mutation, MutationResult, Outcome, ReadRequest,
    ReadResponse, Value, Versionstamp,
};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::Database;

/// An estimate of the memory of an item besides its key and value.
const ITEM_OVERHEAD_BYTES: u64 = 200;

/// The durable state of a key at some sequence number. `None` means that it was absent.
pub(crate) type KeyState = Option<(Value, Versionstamp)>;

pub(crate) fn convert_to_state(entry: Option<Entry>) -> KeyState {
    entry.map(|entry| (entry.value, entry.versionstamp))
}

/// Returns `value` as a gateway stores it, or the reason that a gateway refuses its content.
pub(super) fn parse_value(value: &Value) -> Result<Value, InvalidRequest> {
    let decode_text = |text| {
        str::from_utf8(text).map_err(|error| InvalidRequest::new(format!("the text is not UTF-8: {error}")))
    };
    match value {
        Value::Json(text) => Value::from_json_text(decode_text(text)?),
        Value::String(text) => decode_text(text).map(|_| value.clone()),
        _ => Ok(value.clone()),
    }
}

/// The name of a database, and a key in it.
type CacheKey = (Arc<str>, Key);

#[derive(Clone)]
struct Item {
    state: KeyState,
    /// The sequence number at which the key had `state`.
    sequence: u64,
    insertion_time: Instant,
    /// False for a value from a bundle. Most items are never read, so they are converted only then.
    is_canonical: bool,
}

#[derive(Clone)]
struct SizeWeighter;

impl Weighter<CacheKey, Item> for SizeWeighter {
    fn weight(&self, (_, key): &CacheKey, item: &Item) -> u64 {
        let value_bytes = item.state.as_ref().map_or(0, |(value, _)| value.get_size_bytes());
        ITEM_OVERHEAD_BYTES + (key.len() + value_bytes) as u64
    }
}

pub(crate) struct ValueCache(Cache<CacheKey, Item, SizeWeighter>);

impl ValueCache {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        let estimated_item_count = (capacity_bytes / (4 * ITEM_OVERHEAD_BYTES)).clamp(1, 1 << 20);
        Self(Cache::with_weighter(estimated_item_count as usize, capacity_bytes, SizeWeighter))
    }

    pub(crate) fn get_state(&self, database_name: &Arc<str>, key: &Key) -> Option<KeyState> {
        let Item { state, is_canonical, .. } = self.0.get(&(database_name.clone(), key.clone()))?;
        Some(state.map(|(value, versionstamp)| {
            (if is_canonical { value } else { parse_value(&value).unwrap_or(value) }, versionstamp)
        }))
    }

    /// Returns whether the cache has a version of `key` other than that of `state`.
    pub(crate) fn has_other_version(&self, database_name: &Arc<str>, key: &Key, state: &KeyState) -> bool {
        let get_versionstamp = |state: &KeyState| state.as_ref().map(|(_, versionstamp)| *versionstamp);
        let item = self.0.peek(&(database_name.clone(), key.clone()));
        item.is_some_and(|item| get_versionstamp(&item.state) != get_versionstamp(state))
    }

    pub(crate) fn remove_state(&self, database_name: &Arc<str>, key: &Key) {
        self.0.remove(&(database_name.clone(), key.clone()));
    }
}

/// What a committed bundle leaves under a key.
enum Effect {
    Value(Value),
    Absent,
    /// The result of the mutation with this index.
    Counter(usize),
    Unknown,
}

/// The parts of a request that the cache needs to learn from its reply.
pub(crate) struct CacheUpdate<'a> {
    database: &'a Database,
    /// The start of a request whose reply is at least as recent as every earlier one.
    start_time: Option<Instant>,
    /// The keys of a read, or one element per check.
    keys: Vec<Option<Key>>,
    /// A later element replaces an earlier one of its key.
    effects: Vec<(Key, Effect)>,
}

impl<'a> CacheUpdate<'a> {
    /// Returns `None` if the client has no cache.
    pub(crate) fn for_read(database: &'a Database, request: &ReadRequest) -> Option<Self> {
        (database.client.0.config.transaction_cache_bytes > 0).then(|| Self {
            database,
            start_time: (request.consistency == Consistency::Strong).then(Instant::now),
            keys: request.keys.iter().cloned().map(Some).collect(),
            effects: Vec::new(),
        })
    }

    /// Returns `None` if the client has no cache.
    pub(crate) fn for_commit(database: &'a Database, bundle: &Bundle) -> Option<Self> {
        if database.client.0.config.transaction_cache_bytes == 0 {
            return None;
        }
        let keys = Vec::from_iter(bundle.checks.iter().map(|check| match check {
            Check::Versionstamp { key, .. } | Check::Equals { key, .. } | Check::Counter { key, .. } => {
                Some(key.clone())
            }
            Check::RangeUnchanged(_) | Check::CountAtMost { .. } | Check::Expression(_) | Check::Scope(_) => {
                None
            }
        }));
        let mut effects = Vec::<(Key, _)>::new();
        for (index, mutation) in bundle.mutations.iter().enumerate() {
            match mutation {
                Mutation::Set { key, value, .. } => effects.push((key.clone(), Effect::Value(value.clone()))),
                Mutation::Delete { key } => effects.push((key.clone(), Effect::Absent)),
                Mutation::Counter { key, .. } => effects.push((key.clone(), Effect::Counter(index))),
                Mutation::Patch { key, .. } => effects.push((key.clone(), Effect::Unknown)),
                Mutation::DeleteRange { range } => {
                    let earlier_effects = effects.iter_mut().filter(|(key, _)| range.contains_key(key));
                    earlier_effects.for_each(|(_, effect)| *effect = Effect::Absent);
                    let checked_keys = keys.iter().flatten().filter(|key| range.contains_key(key));
                    effects.extend(checked_keys.map(|key| (key.clone(), Effect::Absent)));
                }
                // It overwrites no key.
                Mutation::Push { .. } => {}
                // It may overwrite keys that it does not name.
                _ => effects.iter_mut().for_each(|(_, effect)| *effect = Effect::Unknown),
            }
        }
        Some(Self { database, start_time: Some(Instant::now()), keys, effects })
    }

    pub(crate) fn record_response(self, response: &ReadResponse) {
        for (key, entry) in self.keys.iter().flatten().zip(&response.entries) {
            self.insert_state(key, convert_to_state(entry.clone()), response.sequence, true);
        }
        // A scan adds no items, because it would evict all others.
        for entry in response.ranges.iter().flat_map(|range| &range.entries) {
            if self.database.client.0.cache.0.contains_key(&(self.database.name.clone(), entry.key.clone())) {
                self.insert_state(
                    &entry.key,
                    Some((entry.value.clone(), entry.versionstamp)),
                    response.sequence,
                    true,
                );
            }
        }
    }

    pub(crate) fn record_outcome(self, outcome: &Outcome) {
        let commit = match outcome {
            Outcome::Committed(commit) => commit,
            Outcome::NotCommitted(rejection) => {
                for check in rejection.failed_checks.iter().filter(|check| !check.is_erased) {
                    if let Some(Some(key)) = self.keys.get(check.index as usize) {
                        self.insert_state(
                            key,
                            convert_to_state(check.entry.clone()),
                            rejection.sequence,
                            true,
                        );
                    }
                }
                return;
            }
        };
        // Another thread must never see an intermediate value under the commit's versionstamp.
        let mut effects = Vec::from_iter(self.effects.iter().rev());
        effects.sort_by_key(|(key, _)| key);
        effects.dedup_by_key(|(key, _)| key);
        for (key, effect) in effects {
            let value = match effect {
                Effect::Value(value) => Some(Some(value)),
                Effect::Absent => Some(None),
                Effect::Counter(index) => match commit.results.get(*index) {
                    Some(MutationResult::Value(value)) => Some(Some(value)),
                    _ => None,
                },
                Effect::Unknown => None,
            };
            match value.map(|value| value.map(|value| (value.clone(), commit.versionstamp))) {
                Some(state) => self.insert_state(key, state, commit.versionstamp.sequence, false),
                None => self.database.client.0.cache.remove_state(&self.database.name, key),
            }
        }
    }

    fn insert_state(&self, key: &Key, mut state: KeyState, sequence: u64, is_canonical: bool) {
        // It stores copies, because a slice of a reply would keep the buffer of its whole batch alive.
        let cache_key = (self.database.name.clone(), Key(Bytes::copy_from_slice(key)));
        let cache = &self.database.client.0.cache.0;
        // Replies overtake each other. Sequence numbers order only concurrent ones, because a new database of this name starts anew.
        let is_newer = |item: Item| {
            item.sequence > sequence
                && self.start_time.is_none_or(|start_time| item.insertion_time >= start_time)
        };
        if cache.peek(&cache_key).is_some_and(is_newer) {
            return;
        }
        if let Some((Value::Bytes(bytes) | Value::V8(bytes), _)) = &mut state {
            *bytes = Bytes::copy_from_slice(bytes);
        }
        cache.insert(cache_key, Item { state, sequence, insertion_time: Instant::now(), is_canonical });
    }
}
