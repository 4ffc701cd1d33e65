//! The cluster version and the tuning parameters. No tuning parameter changes an outcome.

use kuroshio_proto::ProtocolVersion;

/// The tuning parameters of a [`Pipeline`](crate::Pipeline).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PipelineConfig {
    /// A version that every node supports. It gates each later message and format than [`ProtocolVersion::V8`].
    pub cluster_version: ProtocolVersion,
    /// Whether the host calls [`Pipeline::confirm_routes`](crate::Pipeline::confirm_routes). One without a catalog does not.
    pub has_route_confirmation: bool,
    /// Whether a database evaluates a batch before its previous batch is durable. Without speculation a
    /// bundle waits for up to two commit latencies; turn it off only to measure that.
    pub speculation: bool,
    /// The bundles in one batch.
    pub max_batch_bundle_count: usize,
    /// The size after which a batch, and a Raft entry, takes no further content.
    pub max_entry_bytes: usize,
    /// The batches of one database that fetch their keys at the same time.
    pub max_unresolved_batch_count: usize,
    /// The size of a database's evaluated, unapplied batches at which its evaluation pauses.
    pub max_unapplied_bytes: usize,
    /// The jobs of one database that run at the same time, so that it cannot occupy every worker thread. It applies
    /// to reads and to the other jobs separately.
    pub max_database_job_count: usize,
    /// The store reads in a typical job. Work of at most this size is first tried on the event loop.
    pub job_read_count: usize,
    /// The expired rows, or unapplied writes, that one step on the event loop passes or indexes; at least 1.
    pub slice_row_count: usize,
    /// The estimated work after which a database yields the event loop to others; at least 1. A turn has a few such slices.
    pub slice_work_ns: u64,
    /// The keys in memory up to which a database also caches large values that were written and never read.
    pub max_small_row_count: usize,
    /// The number of bundles from which a job encodes an entry, or frees applied values, while the event loop resolves
    /// later batches. A host without a second core sets `usize::MAX`. See `journal/decisions/serial-section.md`.
    pub parallel_bundle_count: usize,
    /// When databases freeze their buffers.
    pub buffers: BufferConfig,
}

/// The limits of the write buffers of large databases. See `journal/decisions/partitions.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BufferConfig {
    /// The `size_bytes` from which a database gets partitions. `u64::MAX` suits a host that drives no checkpoints.
    pub max_local_database_bytes: u64,
    /// The size at which the active buffer is frozen, once the previous one is dropped.
    pub freeze_bytes: u64,
    /// The age of its first write at which a smaller one is frozen.
    pub freeze_age_ms: u64,
    /// The size of the active buffer at which bundles are refused as `overloaded`. It is at least `freeze_bytes`.
    pub max_buffer_bytes: u64,
}

impl BufferConfig {
    /// Returns sizes that scale with `max_local_database_bytes`. With 0, which is for tests, every write soon leaves the owner.
    pub fn from_local_limit(max_local_database_bytes: u64) -> Self {
        /// It holds the writes of a checkpoint with the shortest delays.
        const MIN_MAX_BUFFER_BYTES: u64 = 256 << 20;
        let defaults = Self::default();
        Self {
            max_local_database_bytes,
            freeze_bytes: (max_local_database_bytes / 4).clamp(1 << 10, defaults.freeze_bytes),
            freeze_age_ms: if max_local_database_bytes == 0 { 1000 } else { defaults.freeze_age_ms },
            max_buffer_bytes: max_local_database_bytes.clamp(MIN_MAX_BUFFER_BYTES, defaults.max_buffer_bytes),
        }
    }
}

impl Default for BufferConfig {
    fn default() -> Self {
        Self {
            max_local_database_bytes: u64::MAX,
            freeze_bytes: 256 << 20,
            freeze_age_ms: 600_000,
            max_buffer_bytes: 4 << 30,
        }
    }
}

impl Default for PipelineConfig {
    fn default() -> Self {
        Self {
            cluster_version: ProtocolVersion::V8,
            has_route_confirmation: false,
            speculation: true,
            max_batch_bundle_count: 1024,
            max_entry_bytes: 1 << 20,
            max_unresolved_batch_count: 32,
            max_unapplied_bytes: 128 << 20,
            max_database_job_count: 8,
            job_read_count: 32,
            slice_row_count: 2048,
            slice_work_ns: 1_024_000,
            max_small_row_count: 16_384,
            parallel_bundle_count: 64,
            buffers: BufferConfig::default(),
        }
    }
}
