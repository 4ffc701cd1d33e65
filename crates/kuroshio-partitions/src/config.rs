//! The sizes and delays of checkpoints.

use std::time::Duration;

const GIB: u64 = 1 << 30;
/// The [`CheckpointConfig::safety_delay`] of a database that converts at 1 GiB or more.
const MAX_SAFETY_DELAY: Duration = Duration::from_secs(30);
const MIN_SAFETY_DELAY: Duration = Duration::from_secs(1);

/// The limits of the checkpoints whose owner a node leads.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CheckpointConfig {
    /// A partition that would exceed this size is split into parts of about half of it.
    pub max_partition_bytes: u64,
    /// The size after which a page, and so a bundle, takes no further record.
    pub page_bytes: u32,
    /// The partitions that one checkpoint reads or writes at the same time.
    pub concurrent_partition_count: usize,
    /// The time for which a record keeps its old location after it has a new one. Running reads finish meanwhile, and
    /// either shard may lose that much of its commits. No answer's correctness depends on it.
    pub safety_delay: Duration,
}

impl CheckpointConfig {
    /// Returns the limits for databases that convert at `max_local_database_bytes`. The owner holds the writes of several
    /// delays, so the delay shrinks with the size. With 0, which offloads everything for tests, there is none.
    pub fn from_local_limit(max_local_database_bytes: u64) -> Self {
        let (page_bytes, concurrent_partition_count) = (512 << 10, 16);
        if max_local_database_bytes == 0 {
            let safety_delay = Duration::ZERO;
            return Self {
                max_partition_bytes: 16 << 10,
                page_bytes: 2 << 10,
                concurrent_partition_count,
                safety_delay,
            };
        }
        let share = max_local_database_bytes.min(GIB) as f64 / GIB as f64;
        Self {
            max_partition_bytes: max_local_database_bytes.min(2 * GIB),
            page_bytes,
            concurrent_partition_count,
            safety_delay: MAX_SAFETY_DELAY.mul_f64(share).max(MIN_SAFETY_DELAY),
        }
    }
}
