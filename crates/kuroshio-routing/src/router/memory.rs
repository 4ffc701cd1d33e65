//! Divides the memory of the pending requests.
//!
//! A database holds at most twice the free memory. That leaves nothing if thousands fail together, so the same rule also
//! applies to all requests for the silent shards of one region.

use kuroshio_budget::{SHARE_COUNT, compute_free_bytes, compute_share_index};
use kuroshio_proto::{RegionId, ShardId, ShardRequest};

use crate::DeterministicMap;

/// A shard is silent once it has answered nothing for this long after a request.
const SILENCE_TIMEOUT_US: u64 = 500_000;
/// A system database may always hold one part in this many of the limit.
const SYSTEM_SHARE_DIVISOR: usize = 64;

fn get_share_index(request: &ShardRequest) -> usize {
    compute_share_index(request.route.database.get_counter())
}

/// The share that a request would exceed.
pub(super) enum FullShare {
    Database,
    SilentShards,
}

/// What one pending request counts toward.
pub(super) struct MemoryCharge {
    size_bytes: usize,
    silent_region: Option<RegionId>,
}

pub(super) struct PendingMemory {
    max_bytes: usize,
    pub total_bytes: usize,
    /// The `total_bytes` of the node's other routers.
    pub other_router_bytes: usize,
    /// The bytes of the databases that map to each index.
    database_bytes: Box<[usize]>,
    /// The bytes of the requests that arrived while their shards were silent.
    silent_bytes: DeterministicMap<RegionId, usize>,
    /// The arrival of each shard's first request since its last result, by `allows_follower`: those need no quorum.
    unanswered_since_us: DeterministicMap<(ShardId, bool), u64>,
}

impl PendingMemory {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            total_bytes: 0,
            other_router_bytes: 0,
            database_bytes: vec![0; SHARE_COUNT].into(),
            silent_bytes: DeterministicMap::default(),
            unanswered_since_us: DeterministicMap::default(),
        }
    }

    pub fn get_database_bytes(&self, request: &ShardRequest) -> usize {
        self.database_bytes[get_share_index(request)]
    }

    pub fn get_node_bytes(&self) -> usize {
        self.total_bytes + self.other_router_bytes
    }

    fn is_share_full(&self, holder_bytes: usize) -> bool {
        compute_free_bytes(self.max_bytes, self.get_node_bytes(), holder_bytes) == 0
    }

    /// Returns the time for which the shard of `request` has had such requests and answered none.
    pub fn measure_silence_us(&self, now_us: u64, request: &ShardRequest) -> u64 {
        let since_us = self.unanswered_since_us.get(&(request.route.shard, request.allows_follower));
        since_us.map_or(0, |&since_us| now_us.saturating_sub(since_us))
    }

    pub fn charge_request(&mut self, now_us: u64, request: &ShardRequest) -> Result<MemoryCharge, FullShare> {
        // Later chunks and the requests of a sealed database stay pending until a step of the move arrives, so a
        // refusal of that step would last until their deadline. The driver's window bounds the memory of its steps.
        if request.is_move_step() {
            return Ok(MemoryCharge { size_bytes: 0, silent_region: None });
        }
        let (shard, database_bytes) = (request.route.shard, self.get_database_bytes(request));
        let is_silent = self.measure_silence_us(now_us, request) > SILENCE_TIMEOUT_US;
        let silent_region = is_silent.then_some(shard.get_region());
        if !request.route.database.is_system() || database_bytes >= self.max_bytes / SYSTEM_SHARE_DIVISOR {
            if self.is_share_full(database_bytes) {
                return Err(FullShare::Database);
            }
            let silent_bytes = silent_region.and_then(|region| self.silent_bytes.get(&region));
            if silent_bytes.is_some_and(|&bytes| self.is_share_full(bytes)) {
                return Err(FullShare::SilentShards);
            }
        }
        if request.wait_ms == 0 {
            self.unanswered_since_us.entry((shard, request.allows_follower)).or_insert(now_us);
        }
        let size_bytes = request.get_memory_bytes();
        self.total_bytes += size_bytes;
        self.database_bytes[get_share_index(request)] += size_bytes;
        if let Some(region) = silent_region {
            *self.silent_bytes.entry(region).or_default() += size_bytes;
        }
        Ok(MemoryCharge { size_bytes, silent_region })
    }

    pub fn release_charge(&mut self, request: &ShardRequest, charge: &MemoryCharge) {
        self.total_bytes -= charge.size_bytes;
        self.database_bytes[get_share_index(request)] -= charge.size_bytes;
        if let Some(region) = charge.silent_region {
            *self.silent_bytes.entry(region).or_default() -= charge.size_bytes;
        }
    }

    /// Records that the shard of `request` has served it.
    pub fn record_answer(&mut self, request: &ShardRequest) {
        self.unanswered_since_us.remove(&(request.route.shard, request.allows_follower));
    }
}
