//! Estimates the CPU time that the reads of each database cost their server, from the results that pass one router.
//!
//! Results are sampled in proportion to their size, so an ordinary read costs one addition here.

use kuroshio_proto::{Response, Route, ShardRequest};

use crate::{DeterministicMap, decode_result};

/// The interval at which a router reports its reads.
pub const READ_REPORT_INTERVAL_US: u64 = 500_000;
/// The cost of a read, including its packets: a fixed part, and parts for its bytes and rows.
const READ_COST_US: u64 = 10;
const BYTES_PER_US: usize = 128;
const ROW_COST_US: u64 = 1;
/// The rows that the descent to one rank visits.
const ROWS_PER_RANK: u64 = 100;
/// The bytes of a larger result outweigh its rows, so it is not decoded.
const MAX_DECODED_BYTES: usize = 16 << 10;
/// The samples per interval of a database whose work is just worth a report.
const MIN_SAMPLE_COUNT: u64 = 4;

#[derive(Default)]
pub(crate) struct ReadMeter {
    sample_interval_us: u64,
    unsampled_us: u64,
    interval_start_us: u64,
    /// The work of each database in the current interval.
    totals_us: DeterministicMap<Route, u64>,
}

/// Returns the rows that were returned, counted or ranked for the encoded `result`.
fn count_rows(result: &[u8]) -> u64 {
    let Some(Ok(Response::Read(read))) = (result.len() <= MAX_DECODED_BYTES).then(|| decode_result(result))
    else {
        return 0;
    };
    let range_row_count: u64 = read.ranges.iter().map(|range| u64::from(range.count)).sum();
    read.entries.len() as u64 + range_row_count + read.ranks.len() as u64 * ROWS_PER_RANK
}

impl ReadMeter {
    /// Sets the lowest work of one database that the samples must resolve.
    pub fn set_resolution(&mut self, work_us_per_s: u64) {
        self.sample_interval_us = work_us_per_s / (1_000_000 / READ_REPORT_INTERVAL_US * MIN_SAMPLE_COUNT);
    }

    /// Adds one answered read. At the end of an interval, it returns the microseconds per second of each sampled database.
    pub fn record_read(&mut self, now_us: u64, request: &ShardRequest, result: &[u8]) -> Vec<(Route, u64)> {
        let cost_us = READ_COST_US + ((request.operation.len() + result.len()) / BYTES_PER_US) as u64;
        self.unsampled_us += cost_us;
        if self.unsampled_us < self.sample_interval_us {
            return Vec::new();
        }
        let remainder_us = self.unsampled_us.checked_rem(self.sample_interval_us).unwrap_or(0);
        let sampled_us = std::mem::replace(&mut self.unsampled_us, remainder_us) - remainder_us;
        *self.totals_us.entry(request.route).or_default() +=
            sampled_us * (cost_us + count_rows(result) * ROW_COST_US) / cost_us;
        let elapsed_us = now_us - self.interval_start_us;
        if elapsed_us < READ_REPORT_INTERVAL_US {
            return Vec::new();
        }
        self.interval_start_us = now_us;
        self.totals_us.drain().map(|(route, work_us)| (route, work_us * 1_000_000 / elapsed_us)).collect()
    }
}
