//! Memory accounting and admission.
//!
//! Admission uses a dynamic threshold: a database may hold at most twice the memory that is still free on
//! the node. One database can therefore use two thirds of the limit, `n` overloaded databases converge to
//! equal shares, and `1 / (2n + 1)` of the limit stays free for the others. Every request has a minimum
//! cost, so the byte limit also bounds the number of bundles.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};

use kuroshio_proto::{Authentication, NodeId};

use crate::{BulkRate, ByteBudget, TokenCharge, TokenShares, compute_free_bytes, compute_holder_bytes};

/// Fits more than 80,000 small bundles of one database.
const MIN_IN_FLIGHT_BYTES: usize = 64 << 20;

/// The memory and the bulk rate that the shards of one node share.
#[derive(Debug)]
pub struct NodeBudget {
    max_in_flight_bytes: usize,
    max_cache_bytes: usize,
    in_flight_bytes: AtomicUsize,
    /// The part of `in_flight_bytes` that the unanswered requests of each token hold.
    token_shares: TokenShares,
    cache_bytes: AtomicUsize,
    pipeline_count: AtomicUsize,
    results: Arc<ByteBudget>,
    copies: Arc<ByteBudget>,
    /// By whether a shard spans regions.
    expansions: [Arc<ByteBudget>; 2],
    move_chunks: Arc<ByteBudget>,
    swept_records: Arc<ByteBudget>,
    large_apply_lock: Mutex<Option<u64>>,
    bulk_rate: Arc<BulkRate>,
    log_stall_us: AtomicU64,
    next_log_probe_us: AtomicU64,
}

impl NodeBudget {
    /// Divides `memory_bytes` among requests in flight (at least 64 MiB), read results and caches, as 2 : 1 : 4.
    pub fn new(memory_bytes: usize) -> Arc<Self> {
        Self::with_limits((memory_bytes / 7 * 2).max(MIN_IN_FLIGHT_BYTES), memory_bytes / 7 * 4)
    }

    /// Sets the limits of requests in flight and of caches separately. Read results get half of the first.
    pub fn with_limits(max_in_flight_bytes: usize, max_cache_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            max_in_flight_bytes,
            max_cache_bytes,
            in_flight_bytes: AtomicUsize::new(0),
            token_shares: TokenShares::default(),
            cache_bytes: AtomicUsize::new(0),
            pipeline_count: AtomicUsize::new(0),
            bulk_rate: Arc::default(),
            results: ByteBudget::new("the read results of the replica's node", max_in_flight_bytes / 2),
            copies: ByteBudget::new("the read replicas", max_cache_bytes / 8 * 7),
            expansions: std::array::from_fn(|_| {
                ByteBudget::new("the expanded bundles of the leader's node", max_in_flight_bytes / 2)
            }),
            move_chunks: ByteBudget::new("the unacknowledged chunks of moves", max_in_flight_bytes / 4),
            swept_records: ByteBudget::new("the records of the sweeps of erasures", max_in_flight_bytes / 4),
            large_apply_lock: Mutex::default(),
            log_stall_us: AtomicU64::new(0),
            next_log_probe_us: AtomicU64::new(0),
        })
    }

    /// Returns the budget of the read results that the node is collecting or has not sent yet.
    pub fn get_result_budget(&self) -> &Arc<ByteBudget> {
        &self.results
    }

    /// Returns the budget of the rows of read replicas. They take their memory from the caches.
    pub fn get_copy_budget(&self) -> &Arc<ByteBudget> {
        &self.copies
    }

    /// Returns the budget of the bundles that need far more memory than their size. They count as in flight too.
    /// Shards that span regions have their own, because a slow link can keep it full for minutes.
    pub fn get_expansion_budget(&self, spans_regions: bool) -> &Arc<ByteBudget> {
        &self.expansions[usize::from(spans_regions)]
    }

    /// Returns the budget of the chunks that the node's moves have read, until they are acknowledged. They count as in flight.
    pub fn get_move_budget(&self) -> &Arc<ByteBudget> {
        &self.move_chunks
    }

    /// Returns the budget of the request records that the sweeps of erasures are decoding, or have rewritten and not applied.
    pub fn get_sweep_budget(&self) -> &Arc<ByteBudget> {
        &self.swept_records
    }

    /// Blocks until no other replica of the node applies an unusually large entry. An apply holds several copies of it.
    /// The value is the monotonic time of the previous such apply.
    pub fn lock_large_apply(&self) -> MutexGuard<'_, Option<u64>> {
        self.large_apply_lock.lock().expect("a panic ends the process")
    }

    /// Returns the rate of the node's snapshots and moves.
    pub fn get_bulk_rate(&self) -> &Arc<BulkRate> {
        &self.bulk_rate
    }

    /// Returns the limit for the result of a read by `requester`.
    pub fn build_result_limit(&self, requester: NodeId, max_result_bytes: Option<usize>) -> ResultLimit {
        ResultLimit {
            budget: self.results.clone(),
            requester,
            max_result_bytes: max_result_bytes.unwrap_or(usize::MAX),
        }
    }

    /// Returns the time for which the node's log has completed none of its pending writes, or 0 if that is short.
    pub fn get_log_stall_us(&self) -> u64 {
        self.log_stall_us.load(Relaxed)
    }

    /// Takes one replica's measurement of that time.
    pub fn report_log_stall(&self, stall_us: u64) {
        self.log_stall_us.fetch_max(stall_us, Relaxed);
    }

    /// Returns true to one caller per `interval_us`, which then ensures that the log has a write.
    pub fn claim_log_probe(&self, now_us: u64, interval_us: u64) -> bool {
        let advance_deadline = |next_us| (now_us >= next_us).then_some(now_us + interval_us);
        self.next_log_probe_us.fetch_update(Relaxed, Relaxed, advance_deadline).is_ok()
    }

    /// Records that a stalled write is complete.
    pub fn clear_log_stall(&self) {
        self.log_stall_us.store(0, Relaxed);
    }

    /// Returns the memory charged to requests in flight on all pipelines.
    pub fn get_in_flight_bytes(&self) -> usize {
        self.in_flight_bytes.load(Relaxed)
    }

    /// Returns the memory of the caches of all pipelines.
    pub fn get_cache_bytes(&self) -> usize {
        self.cache_bytes.load(Relaxed)
    }
}

/// The memory that the result of one read may use.
#[derive(Clone)]
pub struct ResultLimit {
    /// The node's budget for read results.
    pub budget: Arc<ByteBudget>,
    /// The node that waits for the result, whose share of `budget` it uses.
    pub requester: NodeId,
    /// The size above which the result is replaced by `Response::ResultTooLarge`.
    pub max_result_bytes: usize,
}

/// One pipeline's use of one node-wide total.
#[derive(Default)]
pub struct Usage {
    /// The pipeline's current part.
    pub own_bytes: usize,
    published_bytes: usize,
}

impl Usage {
    fn publish_usage(&mut self, total: &AtomicUsize) {
        if self.own_bytes != self.published_bytes {
            total.fetch_add(self.own_bytes.wrapping_sub(self.published_bytes), Relaxed);
            self.published_bytes = self.own_bytes;
        }
    }

    fn get_node_bytes(&self, total: &AtomicUsize) -> usize {
        total.load(Relaxed) - self.published_bytes + self.own_bytes
    }
}

/// One pipeline's part of a [`NodeBudget`]. It writes the shared totals once per loop iteration.
pub struct BudgetShare {
    /// The whole budget.
    pub node: Arc<NodeBudget>,
    /// The memory of requests in flight.
    pub in_flight: Usage,
    /// The memory of caches.
    pub cache: Usage,
}

impl BudgetShare {
    /// Adds a pipeline to `node`.
    pub fn new(node: Arc<NodeBudget>) -> Self {
        node.pipeline_count.fetch_add(1, Relaxed);
        Self { node, in_flight: Usage::default(), cache: Usage::default() }
    }

    /// Returns whether a database may grow to `database_bytes` in flight.
    pub fn can_admit(&self, database_bytes: usize) -> bool {
        compute_free_bytes(self.node.max_in_flight_bytes, self.measure_node_bytes(), database_bytes) > 0
    }

    /// Counts a request of `cost_bytes` toward its token. Returns `None` if it exceeds the share of that token, or of its
    /// database, which has `database_bytes` in flight.
    pub fn admit_request(
        &self,
        authentication: Option<Authentication>,
        database_bytes: usize,
        cost_bytes: usize,
    ) -> Option<TokenCharge> {
        let (shares, max_bytes) = (&self.node.token_shares, self.node.max_in_flight_bytes);
        let node_bytes = self.measure_node_bytes();
        let token_bytes = shares.get_token_bytes(authentication, max_bytes, node_bytes);
        let holder_bytes = compute_holder_bytes(database_bytes, token_bytes) + cost_bytes;
        (compute_free_bytes(max_bytes, node_bytes, holder_bytes) > 0)
            .then(|| shares.charge_token(authentication, max_bytes, node_bytes, cost_bytes))
    }

    fn measure_node_bytes(&self) -> usize {
        // One oversized chunk for a stalled target must not refuse all databases.
        let chunk_bytes =
            self.node.move_chunks.get_reserved_bytes().min(self.node.move_chunks.get_max_bytes());
        self.in_flight.get_node_bytes(&self.node.in_flight_bytes) + chunk_bytes
    }

    /// Returns whether the node's caches are full and this pipeline holds more than an equal part.
    pub fn must_shrink_cache(&self) -> bool {
        let max_bytes = self.node.max_cache_bytes.saturating_sub(self.node.copies.get_reserved_bytes());
        self.cache.get_node_bytes(&self.node.cache_bytes) > max_bytes
            && self.cache.own_bytes > max_bytes / self.node.pipeline_count.load(Relaxed)
    }

    /// Updates the node's totals.
    pub fn publish_usage(&mut self) {
        self.in_flight.publish_usage(&self.node.in_flight_bytes);
        self.cache.publish_usage(&self.node.cache_bytes);
    }
}

impl Drop for BudgetShare {
    fn drop(&mut self) {
        self.in_flight.own_bytes = 0;
        self.cache.own_bytes = 0;
        self.publish_usage();
        self.node.pipeline_count.fetch_sub(1, Relaxed);
    }
}

/// Subtracts `size_bytes` from a counter to which they were added. A counter that wrapped would refuse every request.
#[track_caller]
pub fn release_bytes(charged_bytes: &mut usize, size_bytes: usize) {
    assert!(
        size_bytes <= *charged_bytes,
        "{size_bytes} bytes are released, but only {charged_bytes} are charged"
    );
    *charged_bytes -= size_bytes;
}
