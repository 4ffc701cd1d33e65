//! The division of `memory_mib`, and the release of freed memory. `docs/reference/configuration.md` explains each share.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use crate::activity::read_memory_bytes;
use crate::node::Node;

/// The program, the threads' stacks and allocator pages, and the buffers of the log, of flushes and of compactions.
const FIXED_BYTES: usize = 192 << 20;
/// Holds the smallest budget of read results, so that none is dropped.
const MIN_SEND_QUEUE_BYTES: usize = 32 << 20;
/// The memory of an idle client connection with TLS.
const CONNECTION_BYTES: usize = 24 << 10;
/// The memory of a database name in the copy of the catalog.
const DATABASE_BYTES: usize = 200;
/// One token's share of these names holds the largest bulk creation.
const MIN_DATABASE_COUNT: usize = 200_000;
/// The part of `memory_mib` above which freed memory is returned to the operating system.
const RELEASE_PERCENT: usize = 75;
/// The intervals between two measurements below half of `memory_mib`, and above it.
const SLOW_POLL_INTERVAL: Duration = Duration::from_secs(1);
const FAST_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// `RELEASE_PERCENT` of the `memory_mib` of the node that this process runs.
static RELEASE_THRESHOLD_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Sets the resident memory that [`must_release_memory`] protects.
pub fn set_memory_limit(total_bytes: usize) {
    RELEASE_THRESHOLD_BYTES.store(total_bytes / 100 * RELEASE_PERCENT, Relaxed);
}

/// Returns whether freed memory must be released before `size_bytes` more become resident. A few large allocations can take a
/// node beyond `memory_mib` between two measurements, so the allocator calls it before each.
pub fn must_release_memory(size_bytes: usize) -> bool {
    (read_memory_bytes() as usize).saturating_add(size_bytes) >= RELEASE_THRESHOLD_BYTES.load(Relaxed)
}

/// The bytes of each consumer. The remaining 1% are for the catalog, the links and fragmentation.
#[derive(Debug, Clone, Copy)]
pub(crate) struct MemoryShares {
    pub total_bytes: usize,
    pub store_bytes: usize,
    pub pipeline_bytes: usize,
    pub replica_bytes: usize,
    /// The gateway's other budgets add seven quarters of this.
    pub gateway_in_flight_bytes: usize,
    pub router_bytes: usize,
    pub send_queue_bytes: usize,
    pub max_connection_count: usize,
    pub max_database_count: usize,
}

impl MemoryShares {
    pub fn new(memory_mib: usize) -> Self {
        let total_bytes = memory_mib << 20;
        let get_share = |percent: usize| (total_bytes - FIXED_BYTES) / 100 * percent;
        Self {
            total_bytes,
            store_bytes: get_share(25),
            pipeline_bytes: get_share(25),
            replica_bytes: get_share(10),
            gateway_in_flight_bytes: get_share(8),
            router_bytes: get_share(5),
            send_queue_bytes: get_share(5).max(MIN_SEND_QUEUE_BYTES),
            max_connection_count: get_share(7) / CONNECTION_BYTES,
            max_database_count: (get_share(2) / DATABASE_BYTES).max(MIN_DATABASE_COUNT),
        }
    }
}

impl Node {
    /// Calls `release_freed_memory` while the resident memory is near `memory_mib`. The allocator keeps freed memory
    /// otherwise, so the resident memory would be the sum of the peaks of all sizes of allocations.
    pub(crate) async fn monitor_memory(&self, release_freed_memory: fn()) {
        set_memory_limit(self.memory.total_bytes);
        loop {
            let used_percent = read_memory_bytes() as usize / (self.memory.total_bytes / 100);
            if must_release_memory(0) {
                self.background_pool
                    .spawn_blocking(release_freed_memory)
                    .await
                    .expect("a panic ends the process");
            }
            tokio::time::sleep(if used_percent < 50 { SLOW_POLL_INTERVAL } else { FAST_POLL_INTERVAL }).await;
        }
    }
}
