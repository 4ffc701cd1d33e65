//! The bounded cache of values that earlier transactions read or committed. An item may be stale: it is only
//! a guess, which a check or a validating read confirms before anything depends on it.

use std::sync::Arc;

use bytes::Bytes;
use kuroshio_proto::{Entry, Key, Value, Versionstamp};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

/// An estimate of the memory of an item besides its key and value.
const ITEM_OVERHEAD_BYTES: u64 = 200;

/// The durable state of a key at some sequence number. `None` means that it was absent.
pub(crate) type KeyState = Option<(Value, Versionstamp)>;

pub(crate) fn convert_to_state(entry: Option<Entry>) -> KeyState {
    entry.map(|entry| (entry.value, entry.versionstamp))
}

/// The name of a database, and a key in it.
type CacheKey = (Arc<str>, Key);

#[derive(Clone)]
struct SizeWeighter;

impl Weighter<CacheKey, KeyState> for SizeWeighter {
    fn weight(&self, (_, key): &CacheKey, state: &KeyState) -> u64 {
        let value_bytes = state.as_ref().map_or(0, |(value, _)| value.get_size_bytes());
        ITEM_OVERHEAD_BYTES + (key.len() + value_bytes) as u64
    }
}

pub(crate) struct ValueCache(Cache<CacheKey, KeyState, SizeWeighter>);

impl ValueCache {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        let estimated_item_count = (capacity_bytes / (4 * ITEM_OVERHEAD_BYTES)).clamp(1, 1 << 20);
        Self(Cache::with_weighter(estimated_item_count as usize, capacity_bytes, SizeWeighter))
    }

    pub(crate) fn get_state(&self, database_name: &Arc<str>, key: &Key) -> Option<KeyState> {
        self.0.get(&(database_name.clone(), key.clone()))
    }

    pub(crate) fn remove_state(&self, database_name: &Arc<str>, key: &Key) {
        self.0.remove(&(database_name.clone(), key.clone()));
    }

    /// Stores copies, because a slice of a reply would keep the buffer of its whole batch alive.
    pub(crate) fn insert_state(&self, database_name: &Arc<str>, key: &Key, mut state: KeyState) {
        if let Some((Value::Bytes(bytes) | Value::V8(bytes), _)) = &mut state {
            *bytes = Bytes::copy_from_slice(bytes);
        }
        self.0.insert((database_name.clone(), Key(Bytes::copy_from_slice(key))), state);
    }
}
