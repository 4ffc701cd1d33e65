//! What placement learns about a database: its size, and the work of its requests.

use kuroshio_proto::{DatabaseHead, DatabaseId, Operation};

/// A request counts one unit, and another for about two keys or for a value of this size.
const BYTES_PER_WORK_UNIT: usize = 320;
const ROWS_PER_WORK_UNIT: u32 = 2;
/// A higher limit says little about the rows that a range has.
const MAX_EXPECTED_ROW_COUNT: u32 = 100;

/// The requests of one database since the previous report.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct DatabaseUsage {
    /// Their number.
    pub request_count: u64,
    /// An estimate of their work, which is comparable between the databases of a shard.
    pub work_unit_count: u64,
}

impl DatabaseUsage {
    /// Counts `operation`, which reserves `cost_bytes` of memory. A forwarded one counts once it is decoded.
    pub fn record_request(&mut self, operation: &Operation, cost_bytes: usize) {
        let row_count = match operation {
            Operation::Forwarded { .. } => return,
            Operation::Read(read) => {
                read.ranges.iter().map(|range| range.limit.min(MAX_EXPECTED_ROW_COUNT)).sum()
            }
            _ => 0,
        };
        self.request_count += 1;
        self.work_unit_count +=
            (cost_bytes / BYTES_PER_WORK_UNIT) as u64 + u64::from(row_count / ROWS_PER_WORK_UNIT);
    }
}

/// The recent load of one database.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DatabaseLoad {
    /// The database.
    pub database: DatabaseId,
    /// Its requests.
    pub usage: DatabaseUsage,
    /// The size that counts toward its quota, or that of its buffers if it has partitions.
    pub size_bytes: u64,
    /// The size that counts toward its quota, which includes its partitions.
    pub total_bytes: u64,
    /// The size of its retained feed.
    pub feed_bytes: u64,
    /// Its latest commit time.
    pub time_ms: u64,
    /// Its head, if the shard serves it or has its tombstone. `min_next_time_ms` is 0 unless it is deleted.
    pub head: Option<DatabaseHead>,
}
