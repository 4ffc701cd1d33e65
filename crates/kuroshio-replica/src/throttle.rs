//! Paces a replica's snapshots and old entries: at its part of the node's [`BulkRate`](kuroshio_admission::BulkRate),
//! plus twice the rate at which the log grows.

use crate::context::Context;
use crate::snapshot::WINDOW_CHUNK_COUNT;

/// The bytes that a follower receives for each byte that is added to the log, at least.
pub(crate) const CATCH_UP_FACTOR: u64 = 2;

/// Shared by the chunks and old entries that a replica sends, and by the chunks that it requests.
#[derive(Default)]
pub(crate) struct Throttle {
    /// Whether the shard's commits wait for a follower that lags. Every message is then permitted.
    pub is_bypassed: bool,
    /// The time at which the last reservation of the node's rate ends.
    reserved_until_us: u64,
    /// The bytes by which earlier chunks exceeded their charge. The next message is charged for them.
    excess_bytes: u64,
    /// The bytes that the growth of the log permits in addition, and the last index that they include.
    credit_bytes: u64,
    credited_index: Option<u64>,
    /// The time from which a message that was refused in this iteration is permitted.
    pub resume_us: Option<u64>,
}

impl Context {
    /// Returns whether the shard survives no failure until a transfer has added a voter.
    pub fn lacks_voter(&self) -> bool {
        self.membership.voters.len() < self.membership.target.len().min(3)
    }

    /// Returns whether a chunk may be sent or requested.
    pub fn permits_bulk_message(&mut self) -> bool {
        let last_index = self.get_last_position().index;
        let credited_index = self.throttle.credited_index.replace(last_index).unwrap_or(last_index);
        self.credit_log_growth(self.raft.store().measure_bytes(credited_index, last_index));
        let throttle = &mut self.throttle;
        let is_permitted = throttle.is_bypassed
            || self.clock.time_us >= throttle.reserved_until_us
            || throttle.credit_bytes >= self.config.snapshot_chunk_bytes as u64;
        throttle.resume_us = (!is_permitted).then_some(throttle.reserved_until_us);
        is_permitted
    }

    pub fn credit_log_growth(&mut self, size_bytes: u64) {
        let max_bytes = (WINDOW_CHUNK_COUNT * self.config.snapshot_chunk_bytes) as u64;
        self.throttle.credit_bytes =
            max_bytes.min(self.throttle.credit_bytes + CATCH_UP_FACTOR * size_bytes.min(max_bytes));
    }

    /// Charges a message that `permits_bulk_message` has permitted.
    pub fn record_bulk_message(&mut self, size_bytes: u64) {
        let (throttle, time_us) = (&mut self.throttle, self.clock.time_us);
        let size_bytes = size_bytes + std::mem::take(&mut throttle.excess_bytes);
        if time_us < throttle.reserved_until_us {
            throttle.credit_bytes = throttle.credit_bytes.saturating_sub(size_bytes);
            return;
        }
        let (rate, now_us) = (self.budget.get_bulk_rate(), self.clock.now.monotonic_us);
        let delay_us = match self.lacks_voter() {
            true => rate.reserve_urgent_bytes(now_us, size_bytes),
            false => rate.reserve_repair_bytes(now_us, size_bytes),
        };
        self.throttle.reserved_until_us =
            time_us + delay_us.max(size_bytes * 1_000_000 / self.config.max_snapshot_bytes_per_s);
    }

    /// Records the size of a chunk that was charged at the configured size, which its last item exceeds.
    pub fn record_chunk_size(&mut self, size_bytes: usize) {
        self.throttle.excess_bytes += size_bytes.saturating_sub(self.config.snapshot_chunk_bytes) as u64;
    }

    /// Tells the node's bulk rate the latency of a commit or a sync.
    pub fn report_latency(&self, latency_us: u64) {
        self.budget.get_bulk_rate().record_latency(self.clock.now.monotonic_us, latency_us);
    }

    /// Begins an iteration of the event loop.
    pub fn advance_throttle(&mut self) {
        self.throttle.resume_us = None;
        // The last write of an install includes a flush, so its duration shows no backlog.
        if !self.store.is_installing && self.get_storage_delay_us() >= self.config.timing.stall_timeout_us / 4
        {
            self.budget.get_bulk_rate().record_backlog(self.clock.now.monotonic_us);
        }
    }
}
