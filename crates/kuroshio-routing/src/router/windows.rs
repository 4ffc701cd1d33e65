//! The windows that limit the commits and reads of this node's clients: one per shard, and one per home region.
//!
//! A shard's window isolates a saturated shard or node from the others. In a large cluster a gateway has only a few
//! requests in flight per shard, so the region's window detects an overload of the whole region, a link or this node.

use bytes::Bytes;
use kuroshio_budget::SHARE_COUNT;
use kuroshio_proto::{RegionId, RequestClass, ShardId, ShardRequest, UnknownReason};

use super::admission::get_share_index;
use super::encode_unknown;
use super::window::{Completion, Window};
use crate::DeterministicMap;

/// The presence of one request in the windows. It keeps the first shard of a request that is forwarded.
pub(super) struct Permit {
    shard: ShardId,
    share_index: u32,
    pub start_us: u64,
}

pub(super) struct Windows {
    shards: DeterministicMap<ShardId, Window>,
    regions: DeterministicMap<RegionId, Window>,
    /// The permits of the databases that map to each index.
    share_counts: Box<[u32]>,
    /// The encoded result of a refused request.
    refusal: Bytes,
}

impl Default for Windows {
    fn default() -> Self {
        let share_counts = vec![0; SHARE_COUNT].into();
        let message = "requests to the shard are queueing, and the gateway's window for it is full";
        let refusal = encode_unknown(UnknownReason::Overloaded, message.to_owned());
        Self {
            shards: DeterministicMap::default(),
            regions: DeterministicMap::default(),
            share_counts,
            refusal,
        }
    }
}

impl Windows {
    fn get_windows(&mut self, shard: ShardId) -> [&mut Window; 2] {
        [self.shards.entry(shard).or_default(), self.regions.entry(shard.get_region()).or_default()]
    }

    /// Adds `request` to its windows, or returns its refusal. Only a tenant's commits and reads need a permit:
    /// other operations are rare, wait by design, or are the means to end an overload.
    pub fn acquire_permit(&mut self, now_us: u64, request: &ShardRequest) -> Result<Option<Permit>, Bytes> {
        if matches!(request.class, RequestClass::Feed | RequestClass::Control) {
            return Ok(None);
        }
        let (shard, share_index) = (request.route.shard, get_share_index(request));
        let database_count = self.share_counts[share_index];
        let mut windows = self.get_windows(shard);
        if !windows.iter_mut().all(|window| window.check_capacity(now_us, database_count)) {
            return Err(self.refusal.clone());
        }
        windows.into_iter().for_each(|window| window.add_request(now_us));
        self.share_counts[share_index] += 1;
        Ok(Some(Permit { shard, share_index: share_index as u32, start_us: now_us }))
    }

    pub fn release_permit(&mut self, now_us: u64, permit: Permit, completion: Completion) {
        let database_count = self.share_counts[permit.share_index as usize];
        self.share_counts[permit.share_index as usize] -= 1;
        for window in self.get_windows(permit.shard) {
            window.remove_request(now_us, permit.start_us, database_count, completion);
        }
    }

    /// Returns the mean time by which the latest answers of `shard` were late.
    pub fn get_mean_delay_us(&self, now_us: u64, shard: ShardId) -> u64 {
        self.shards.get(&shard).map_or(0, |window| window.get_mean_delay_us(now_us))
    }

    /// Returns whether the requests to `shard` are limited.
    pub fn is_limited(&mut self, shard: ShardId) -> bool {
        self.get_windows(shard).iter().any(|window| window.is_limited())
    }
}
