//! Counters and gauges of a pipeline.

use kuroshio_proto::DatabaseId;

/// The activity of a pipeline. Counters start at zero in every epoch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PipelineMetrics {
    /// Counter: sequence numbers that became durable, whatever their outcome.
    pub durable_bundle_count: u64,
    /// Counter: evaluated bundles that were rejected.
    pub rejected_bundle_count: u64,
    /// Counter: requests whose id was already in flight or recorded.
    pub duplicate_count: u64,
    /// Counter: requests refused by admission, the rate quota or a full disk.
    pub refused_count: u64,
    /// Counter: request ids that were looked up in the store.
    pub id_lookup_count: u64,
    /// Counter: keys that evaluation read from the store.
    pub fetched_key_count: u64,
    /// Counter: reads of partitions.
    pub base_fetch_count: u64,
    /// Counter: tasks that ended because a partition was unavailable.
    pub failed_task_count: u64,
    /// Counter: rows in memory, live or not, that range operations and range reads visited on the event loop.
    pub scanned_row_count: u64,
    /// Counter: the estimated work of the turns on the event loop.
    pub work_ns: u64,
    /// Counter: evaluated batches.
    pub batch_count: u64,
    /// Counter: batches that a job encoded, concurrently with the resolution of later ones.
    pub parallel_batch_count: u64,
    /// Counter: Raft entries.
    pub entry_count: u64,
    /// Counter: Raft entries that were committed.
    pub committed_entry_count: u64,
    /// Counter: the total time from the proposal of those entries to their commit.
    pub replication_us: u64,
    /// Counter: jobs.
    pub job_count: u64,
    /// Counter: keys that system bundles removed after their deadline.
    pub expired_key_count: u64,
    /// Gauge: bundles that are evaluated and not yet durable.
    pub speculated_bundle_count: u64,
    /// Gauge: requests without a reply.
    pub waiter_count: u64,
    /// Gauge: the memory charged to admitted requests and unapplied batches.
    pub in_flight_bytes: u64,
    /// Gauge: the memory of cached rows, request ids and descriptors.
    pub cache_bytes: u64,
    /// Gauge: databases in memory.
    pub loaded_database_count: u64,
    /// Gauge: databases whose feed `max_feed_bytes` keeps shorter than `feed_retention_ms`.
    pub shortened_feed_count: u64,
    /// Gauge: the lowest effective retention among them.
    pub shortest_feed_retention_ms: Option<u64>,
    /// Gauge, as of the latest loads: the largest lead of a tenant's commit time over the quorum's clocks, with its database.
    pub max_time_lead_ms: Option<(u64, DatabaseId)>,
}

impl PipelineMetrics {
    /// Returns the gauges of `self`, with the sum of the counters of `self` and `earlier`.
    pub fn add_counters(self, earlier: &Self) -> Self {
        Self {
            durable_bundle_count: self.durable_bundle_count + earlier.durable_bundle_count,
            rejected_bundle_count: self.rejected_bundle_count + earlier.rejected_bundle_count,
            duplicate_count: self.duplicate_count + earlier.duplicate_count,
            refused_count: self.refused_count + earlier.refused_count,
            id_lookup_count: self.id_lookup_count + earlier.id_lookup_count,
            fetched_key_count: self.fetched_key_count + earlier.fetched_key_count,
            base_fetch_count: self.base_fetch_count + earlier.base_fetch_count,
            failed_task_count: self.failed_task_count + earlier.failed_task_count,
            scanned_row_count: self.scanned_row_count + earlier.scanned_row_count,
            work_ns: self.work_ns + earlier.work_ns,
            batch_count: self.batch_count + earlier.batch_count,
            parallel_batch_count: self.parallel_batch_count + earlier.parallel_batch_count,
            entry_count: self.entry_count + earlier.entry_count,
            committed_entry_count: self.committed_entry_count + earlier.committed_entry_count,
            replication_us: self.replication_us + earlier.replication_us,
            job_count: self.job_count + earlier.job_count,
            expired_key_count: self.expired_key_count + earlier.expired_key_count,
            ..self
        }
    }
}
