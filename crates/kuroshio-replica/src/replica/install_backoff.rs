//! Decides when a replica asks again for a snapshot that did not fit on its disk.
//!
//! Each attempt takes the disk to its reserve, where the node's other shards refuse growth. So the next one waits until
//! the shard is smaller or the disk has more space, and otherwise for an increasing delay.

use kuroshio_pipeline::DiskState;

use crate::context::Context;

const MIN_DELAY_US: u64 = 10_000_000;
const MAX_DELAY_US: u64 = 640_000_000;
const DELAY_FACTOR: u64 = 4;
/// A size has changed once it differs by this fraction, and the available space by `MIN_SPACE_CHANGE_BYTES` as well.
const CHANGE_DIVISOR: u64 = 8;
const MIN_SPACE_CHANGE_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub(super) struct InstallBackoff {
    /// The available disk space at the start of the last attempt.
    initial_available_bytes: u64,
    /// The largest and the latest size of the shard that a leader has reported since then.
    max_shard_bytes: u64,
    shard_bytes: u64,
    delay_us: u64,
    suspension: Option<Suspension>,
}

struct Suspension {
    pausing_state: DiskState,
    retry_us: u64,
}

impl InstallBackoff {
    pub fn is_suspended(&self) -> bool {
        self.suspension.is_some()
    }

    pub fn begin_attempt(&mut self, context: &Context) {
        let initial_available_bytes = context.budget.get_available_disk_bytes();
        *self = Self { initial_available_bytes, delay_us: self.delay_us, ..Self::default() };
    }

    pub fn record_shard_bytes(&mut self, shard_bytes: u64) {
        (self.shard_bytes, self.max_shard_bytes) = (shard_bytes, self.max_shard_bytes.max(shard_bytes));
    }

    /// Records that an attempt was abandoned in `pausing_state`.
    pub fn suspend_attempts(&mut self, time_us: u64, pausing_state: DiskState) {
        self.delay_us = (DELAY_FACTOR * self.delay_us).clamp(MIN_DELAY_US, MAX_DELAY_US);
        self.suspension = Some(Suspension { pausing_state, retry_us: time_us + self.delay_us });
    }

    /// Ends the suspension if another attempt may succeed, is due, or is needed for commits.
    pub fn advance_suspension(&mut self, context: &Context) {
        self.suspension.take_if(|suspension| {
            let added_bytes =
                context.budget.get_available_disk_bytes().saturating_sub(self.initial_available_bytes);
            let has_more_space =
                added_bytes > MIN_SPACE_CHANGE_BYTES.max(self.initial_available_bytes / CHANGE_DIVISOR);
            let has_shrunk = self.max_shard_bytes - self.shard_bytes > self.max_shard_bytes / CHANGE_DIVISOR;
            let is_due = context.clock.time_us >= suspension.retry_us || context.throttle.is_bypassed;
            context.budget.get_disk_state() < suspension.pausing_state
                && (has_more_space || has_shrunk || is_due)
        });
    }
}
