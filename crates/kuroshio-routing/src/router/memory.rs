//! Divides the memory of the pending requests.
//!
//! A database holds at most twice the free memory, and a token eight times. That leaves nothing if thousands of both fail
//! together, so a database's rule also applies to all requests for the silent shards of one region. Those also leave a part
//! of their callers' memory free, because a request can cost a gateway ten times what it costs here.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use kuroshio_admission::{ShareTable, TokenCharge, TokenShares, compute_free_bytes, compute_holder_bytes};
use kuroshio_proto::{DatabaseId, RegionId, ShardRequest};

use super::silence::SilenceTable;
use crate::{CallerMemory, DeterministicMap};

/// A shard is silent once it has answered nothing for this long after a request.
const SILENCE_TIMEOUT_US: u64 = 500_000;
/// A longer silence is an outage, in which requests time out. A shorter one may be a failover or a pause.
const OUTAGE_TIMEOUT_US: u64 = 10_000_000;
/// Before an outage, the silent shards of a region may hold this multiple of their caller's free memory. That is about as
/// much as one database gets, and leaves memory for small requests.
const SILENCE_FREE_FACTOR: usize = 32;
/// In an outage those of all regions together hold this fraction of it, which
/// leaves memory for large requests and for the failover of another shard.
const OUTAGE_FREE_DIVISOR: usize = 2;
/// A system database may always hold 1/64 of the limit.
const SYSTEM_SHARE_DIVISOR: usize = 64;

/// The share that a request would exceed.
pub(super) enum FullShare {
    Database,
    Token,
    SilentShards,
    SilentShardsOfCaller,
}

/// What one pending request counts toward.
#[derive(Default)]
pub(super) struct MemoryCharge {
    size_bytes: usize,
    caller_bytes: usize,
    silent_region: Option<RegionId>,
    _token_charge: TokenCharge,
}

/// The pending requests to one region that arrived while their shards were silent.
#[derive(Default)]
struct SilentRequests {
    size_bytes: usize,
    /// This and `request_count` cover only callers with a limited memory.
    caller_bytes: usize,
    request_count: usize,
}

/// The callers' memory that requests to silent shards hold, summed over all regions and all routers of a node.
#[derive(Default)]
pub struct SilentTotals {
    caller_bytes: AtomicUsize,
    request_count: AtomicUsize,
}

pub(super) struct PendingMemory {
    max_bytes: usize,
    pub total_bytes: usize,
    /// The `total_bytes` of the node's other routers.
    pub other_router_bytes: usize,
    database_bytes: ShareTable<DatabaseId>,
    /// Includes the requests of the node's other routers.
    pub token_shares: TokenShares,
    silent_requests: DeterministicMap<RegionId, SilentRequests>,
    pub silent_totals: Arc<SilentTotals>,
    pub silences: SilenceTable,
}

impl PendingMemory {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            total_bytes: 0,
            other_router_bytes: 0,
            database_bytes: ShareTable::default(),
            token_shares: TokenShares::default(),
            silent_requests: DeterministicMap::default(),
            silent_totals: Arc::default(),
            silences: SilenceTable::default(),
        }
    }

    pub fn get_database_bytes(&self, request: &ShardRequest) -> usize {
        self.database_bytes.get_bytes(request.route.database)
    }

    pub fn get_node_bytes(&self) -> usize {
        self.total_bytes + self.other_router_bytes
    }

    fn is_share_full(&self, holder_bytes: usize) -> bool {
        compute_free_bytes(self.max_bytes, self.get_node_bytes(), holder_bytes) == 0
    }

    /// Returns whether `caller` has no memory for a shard that has been silent for `silence_us`, in a region with `requests`.
    fn is_caller_share_full(&self, requests: &SilentRequests, caller: CallerMemory, silence_us: u64) -> bool {
        if silence_us > OUTAGE_TIMEOUT_US {
            let SilentTotals { caller_bytes, request_count } = &*self.silent_totals;
            caller_bytes.load(Relaxed) > caller.free_bytes / OUTAGE_FREE_DIVISOR
                || request_count.load(Relaxed) > caller.free_request_count / OUTAGE_FREE_DIVISOR
        } else {
            requests.caller_bytes > caller.free_bytes.saturating_mul(SILENCE_FREE_FACTOR)
                || requests.request_count > caller.free_request_count.saturating_mul(SILENCE_FREE_FACTOR)
        }
    }

    pub fn charge_request(
        &mut self,
        now_us: u64,
        request: &ShardRequest,
        caller: CallerMemory,
    ) -> Result<MemoryCharge, FullShare> {
        // Later chunks and the requests of a sealed database stay pending until a step of the move arrives, so a
        // refusal of that step would last until their deadline. The driver's window bounds the memory of its steps.
        if request.is_move_step() {
            return Ok(MemoryCharge::default());
        }
        let (shard, database_bytes) = (request.route.shard, self.get_database_bytes(request));
        let (authentication, node_bytes) = (request.authentication, self.get_node_bytes());
        let silence_us = self.silences.measure_silence_us(now_us, request);
        let silent_region = (silence_us > SILENCE_TIMEOUT_US).then_some(shard.get_region());
        if !request.route.database.is_system() || database_bytes >= self.max_bytes / SYSTEM_SHARE_DIVISOR {
            if self.is_share_full(database_bytes) {
                return Err(FullShare::Database);
            }
            if let Some(requests) = silent_region.and_then(|region| self.silent_requests.get(&region))
                && self.silences.has_pending_request(request)
            {
                if self.is_caller_share_full(requests, caller, silence_us) {
                    return Err(FullShare::SilentShardsOfCaller);
                }
                if self.is_share_full(requests.size_bytes) {
                    return Err(FullShare::SilentShards);
                }
            }
            let token_bytes = self.token_shares.get_token_bytes(authentication, self.max_bytes, node_bytes);
            if self.is_share_full(compute_holder_bytes(database_bytes, token_bytes)) {
                return Err(FullShare::Token);
            }
        }
        let size_bytes = request.get_memory_bytes();
        let is_limited = caller != CallerMemory::UNLIMITED;
        let caller_bytes = if is_limited { caller.overhead_bytes + request.operation.len() } else { 0 };
        self.total_bytes += size_bytes;
        self.database_bytes.add_bytes(request.route.database, size_bytes);
        if let Some(region) = silent_region {
            let requests = self.silent_requests.entry(region).or_default();
            requests.size_bytes += size_bytes;
            requests.caller_bytes += caller_bytes;
            requests.request_count += usize::from(caller_bytes > 0);
            self.silent_totals.caller_bytes.fetch_add(caller_bytes, Relaxed);
            self.silent_totals.request_count.fetch_add(usize::from(caller_bytes > 0), Relaxed);
        }
        let _token_charge =
            self.token_shares.charge_token(authentication, self.max_bytes, node_bytes, size_bytes);
        Ok(MemoryCharge { size_bytes, caller_bytes, silent_region, _token_charge })
    }

    pub fn release_charge(&mut self, request: &ShardRequest, charge: &MemoryCharge) {
        self.total_bytes -= charge.size_bytes;
        self.database_bytes.release_bytes(request.route.database, charge.size_bytes);
        if let Some(region) = charge.silent_region {
            let requests = self.silent_requests.entry(region).or_default();
            requests.size_bytes -= charge.size_bytes;
            requests.caller_bytes -= charge.caller_bytes;
            requests.request_count -= usize::from(charge.caller_bytes > 0);
            self.silent_totals.caller_bytes.fetch_sub(charge.caller_bytes, Relaxed);
            self.silent_totals.request_count.fetch_sub(usize::from(charge.caller_bytes > 0), Relaxed);
        }
    }
}
