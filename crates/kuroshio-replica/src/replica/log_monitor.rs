//! Detects a log whose writes no longer complete.
//!
//! Such a replica answers heartbeats, but no vote and no `Recover`. The replicas of a node share the log, so those that
//! write report a stall to the idle ones. If all are idle, one of them writes a record periodically.

use crate::Replica;

/// A quiescent replica runs about as often.
const PROBE_INTERVAL_US: u64 = 2_000_000;

#[derive(Default)]
pub(super) struct LogMonitor {
    /// The age at which a write last completed, or none was pending.
    progress_us: u64,
    has_reported_stall: bool,
    probe_write_id: Option<u64>,
}

impl Replica {
    /// It precedes the submission of new writes.
    pub(super) fn check_log_progress(&mut self) {
        let stall_us = self.context.clock.age_us - self.log_monitor.progress_us;
        if self.context.writes.get_oldest_submission_us().is_none() {
            self.record_log_progress();
        } else if stall_us >= self.context.config.timing.stall_timeout_us / 2 {
            self.log_monitor.has_reported_stall = true;
            self.context.budget.report_log_stall(stall_us);
        }
        // No other replica depends on a sole voter's log, and on a full disk the write would wait for space.
        let context = &self.context;
        if context.is_voter()
            && context.membership.voters.len() > 1
            && context.budget.claim_log_probe(context.clock.now.monotonic_us, PROBE_INTERVAL_US)
            && context.writes.is_durable()
            && !context.config.disk_budget.is_full()
        {
            self.rewrite_hard_state();
        }
    }

    fn rewrite_hard_state(&mut self) {
        self.written_state = None;
        self.write_hard_state();
    }

    pub(super) fn record_log_progress(&mut self) {
        self.log_monitor.progress_us = self.context.clock.age_us;
        if std::mem::take(&mut self.log_monitor.has_reported_stall) {
            self.context.budget.clear_log_stall();
        }
    }

    /// Writes one record when `is_requested` becomes true, and returns whether that record is durable.
    pub(super) fn probe_log(&mut self, is_requested: bool) -> bool {
        if !is_requested {
            self.log_monitor.probe_write_id = None;
        } else if self.log_monitor.probe_write_id.is_none() {
            self.rewrite_hard_state();
            self.log_monitor.probe_write_id = Some(self.context.writes.get_covering_id());
        }
        self.log_monitor.probe_write_id.is_some_and(|write_id| write_id <= self.context.writes.durable_id)
    }
}
