//! Paces snapshots and old entries at the configured rate plus twice the rate at which the log grows.

use crate::entry_log::EntryLog;

/// The bytes that a follower receives for each byte that is added to the log, at least.
pub(crate) const CATCH_UP_FACTOR: u64 = 2;

/// Paces the chunks and the old entries that a replica sends to all of its peers.
#[derive(Default)]
pub(crate) struct Throttle {
    bytes_per_s: u64,
    is_bypassed: bool,
    /// The time and the size of the last message, and the last index of the log at that time.
    sent_us: u64,
    sent_bytes: u64,
    sent_last_index: u64,
    /// The time from which a message that was refused in this iteration may be sent.
    pub resume_us: Option<u64>,
}

impl Throttle {
    pub fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, ..Self::default() }
    }

    pub fn permits_sending(&mut self, time_us: u64, log: &EntryLog) -> bool {
        let credit_bytes = CATCH_UP_FACTOR * log.measure_bytes(self.sent_last_index, u64::MAX);
        let resume_us =
            self.sent_us + self.sent_bytes.saturating_sub(credit_bytes) * 1_000_000 / self.bytes_per_s;
        self.resume_us = Some(resume_us).filter(|&resume_us| time_us < resume_us && !self.is_bypassed);
        self.resume_us.is_none()
    }

    pub fn record_sending(&mut self, time_us: u64, log: &EntryLog, sent_bytes: u64) {
        (self.sent_us, self.sent_bytes, self.sent_last_index) = (time_us, sent_bytes, log.get_last().index);
    }

    /// Begins an iteration of the event loop. While `is_bypassed` holds, every message is permitted.
    pub fn begin_iteration(&mut self, is_bypassed: bool) {
        (self.resume_us, self.is_bypassed) = (None, is_bypassed);
    }
}
