//! Decides when a replica asks again for a snapshot that did not fit on its disk.
//!
//! Each attempt takes the disk to its reserve, where the node's other shards refuse growth. So the next one waits until
//! the shard is smaller or the disk has more space, and otherwise for an increasing delay.

use kuroshio_admission::DiskPriority;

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
    /// The priority of the abandoned attempt, and the time of the next one.
    suspension: Option<(DiskPriority, u64)>,
}

impl InstallBackoff {
    pub fn is_suspended(&self) -> bool {
        self.suspension.is_some()
    }

    pub fn begin_attempt(&mut self, context: &Context) {
        let initial_available_bytes = context.config.disk_budget.get_credit().get_bytes(DiskPriority::Repair);
        *self = Self { initial_available_bytes, delay_us: self.delay_us, ..Self::default() };
    }

    pub fn record_shard_bytes(&mut self, shard_bytes: u64) {
        (self.shard_bytes, self.max_shard_bytes) = (shard_bytes, self.max_shard_bytes.max(shard_bytes));
    }

    /// Records that an attempt with `priority` was abandoned.
    pub fn suspend_attempts(&mut self, time_us: u64, priority: DiskPriority) {
        self.delay_us = (DELAY_FACTOR * self.delay_us).clamp(MIN_DELAY_US, MAX_DELAY_US);
        self.suspension = Some((priority, time_us + self.delay_us));
    }

    /// Ends the suspension if another attempt may succeed, is due, or is needed for commits.
    pub fn advance_suspension(&mut self, context: &Context) {
        self.suspension.take_if(|&mut (priority, retry_us)| {
            let credit = context.config.disk_budget.get_credit();
            let added_bytes =
                credit.get_bytes(DiskPriority::Repair).saturating_sub(self.initial_available_bytes);
            let has_more_space =
                added_bytes > MIN_SPACE_CHANGE_BYTES.max(self.initial_available_bytes / CHANGE_DIVISOR);
            let has_shrunk = self.max_shard_bytes - self.shard_bytes > self.max_shard_bytes / CHANGE_DIVISOR;
            let is_due = context.clock.time_us >= retry_us || context.throttle.is_bypassed;
            credit.has_space(priority) && (has_more_space || has_shrunk || is_due)
        });
    }
}
