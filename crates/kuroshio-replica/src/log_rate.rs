//! Decides whether a shard is *busy*, from the growth of its log.
//!
//! A new leader's cache is empty, which halves the capacity of a busy shard for seconds. Such a shard therefore waits longer for a
//! leader that is paused or slow. Every replica sees the same entries, so the leader and its followers agree.

const PERIOD_US: u64 = 2_000_000;
const BUSY_BYTES_PER_S: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct LogRate {
    period_number: u64,
    period_bytes: u64,
    busy_until_us: u64,
}

impl LogRate {
    pub fn record_entry(&mut self, age_us: u64, size_bytes: usize) {
        if age_us / PERIOD_US != self.period_number {
            (self.period_number, self.period_bytes) = (age_us / PERIOD_US, 0);
        }
        self.period_bytes += size_bytes as u64;
        if self.period_bytes >= BUSY_BYTES_PER_S * PERIOD_US / 1_000_000 {
            self.busy_until_us = age_us + 2 * PERIOD_US;
        }
    }

    pub fn is_busy(&self, age_us: u64) -> bool {
        age_us < self.busy_until_us
    }
}
