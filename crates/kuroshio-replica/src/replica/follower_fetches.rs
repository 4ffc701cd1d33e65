//! Holds the reads of a follower while it fetches their rows from partitions.
//!
//! Any failure leaves the read to the leader, which knows whether its view was merely outdated.

use std::collections::BTreeMap;
use std::sync::Arc;

use kuroshio_proto::{BaseFetch, BaseResult};
use kuroshio_state::{CommittedView, ShardBaseCache, SnapshotRead};

/// The ids from here on are those of a follower's fetches, and lower ones those of a pipeline.
pub(super) const FIRST_FOLLOWER_FETCH_ID: u64 = 1 << 63;
/// It leaves most of a client's deadline to the leader.
const FETCH_TIMEOUT_MS: u32 = 1000;
/// The estimated size of the awaited and the fetched pages at which further reads go to the leader.
const MAX_PARKED_BYTES: usize = 32 << 20;

struct ParkedRead<T> {
    read: T,
    view: CommittedView,
    unfinished_fetch_count: usize,
    has_failed: bool,
    size_bytes: usize,
}

/// The parked reads of one replica.
pub(super) struct FollowerFetches<T> {
    /// By the id of their first fetch.
    parked: BTreeMap<u64, ParkedRead<T>>,
    parked_bytes: usize,
    next_id: u64,
    pub cache: Arc<ShardBaseCache>,
}

impl<T> Default for FollowerFetches<T> {
    fn default() -> Self {
        Self { parked: BTreeMap::new(), parked_bytes: 0, next_id: 0, cache: Arc::default() }
    }
}

impl<T: AsRef<SnapshotRead>> FollowerFetches<T> {
    pub fn has_capacity(&self) -> bool {
        self.parked_bytes < MAX_PARKED_BYTES
    }

    /// Holds `read`, whose last slice on `view` has needed the base, and returns its fetches.
    pub fn park_read(&mut self, read: T, view: CommittedView, now_us: u64) -> Vec<BaseFetch> {
        // The time keeps the ids distinct from those of an earlier replica of the shard in this process.
        let first_id = self.next_id.max(FIRST_FOLLOWER_FETCH_ID + now_us * 16);
        let (fetches, size_bytes) = read.as_ref().plan_fetches(first_id, FETCH_TIMEOUT_MS);
        (self.next_id, self.parked_bytes) = (first_id + fetches.len() as u64, self.parked_bytes + size_bytes);
        self.parked.insert(
            first_id,
            ParkedRead { read, view, unfinished_fetch_count: fetches.len(), has_failed: false, size_bytes },
        );
        fetches
    }

    /// Accepts the result of the fetch `id`. If that was the last of its read, it returns the read, with its view unless a
    /// fetch has failed.
    pub fn insert_result(&mut self, id: u64, result: BaseResult) -> Option<(T, Option<CommittedView>)> {
        let (&first_id, parked) = self.parked.range_mut(..=id).next_back()?;
        match result {
            Ok(page) => parked.read.as_ref().insert_page((id - first_id) as usize, page),
            Err(_) => parked.has_failed = true,
        }
        parked.unfinished_fetch_count -= 1;
        if parked.unfinished_fetch_count > 0 {
            return None;
        }
        let ParkedRead { read, view, has_failed, size_bytes, .. } = self.parked.remove(&first_id)?;
        self.parked_bytes -= size_bytes;
        Some((read, (!has_failed).then_some(view)))
    }
}
