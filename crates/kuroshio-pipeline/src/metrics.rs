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
    /// Counter: evaluated batches.
    pub batch_count: u64,
    /// Counter: batches whose dependency chains were resolved by concurrent jobs.
    pub parallel_batch_count: u64,
    /// Counter: Raft entries.
    pub entry_count: u64,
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
}

/// The recent load of one database.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DatabaseLoad {
    /// The database.
    pub database: DatabaseId,
    /// The requests since the previous report.
    pub request_count: u64,
    /// The size that counts toward its quota.
    pub size_bytes: u64,
}
