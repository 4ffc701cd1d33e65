//! Truncates the log up to the position that a flush has made durable, except for what other members still need.

use kuroshio_admission::DiskPriority;
use kuroshio_storage::LogRecord;

use crate::Replica;
use crate::snapshot::ABANDON_TIMEOUT_US;

/// The time for which a requested compaction retains the log for an absent member, so that a restart needs no snapshot.
const MAX_SHORT_ABSENCE_US: u64 = 60_000_000;

#[derive(Default)]
pub(super) struct Truncation {
    /// The last `Store::replicated_index`, and the last age at which it changed or covered everything that is applied.
    observed_replicated_index: u64,
    replication_progress_us: u64,
    pub is_requested: bool,
    /// The size of the log of all shards of the node at the request, or 0 without one.
    node_log_bytes: u64,
}

impl Replica {
    /// Flushes the store and truncates the log as far as the other members permit, because the shard's old
    /// records keep the node from reusing a log segment.
    pub fn request_compaction(&mut self) {
        self.truncation.is_requested = true;
        self.truncation.node_log_bytes = self.log_reader.get_size_bytes();
    }

    /// Returns whether the disk is at its reserve, or would be if the node's log doubled.
    fn is_disk_space_low(&self) -> bool {
        self.truncation.node_log_bytes
            >= self.context.config.disk_budget.get_credit().get_bytes(DiskPriority::Growth)
    }

    pub(super) fn advance_truncation(&mut self) {
        let index = self.context.store.replicated_index;
        // A member that returns before its replacement has caught up needs only the log.
        let is_replacing = !self.context.membership.learners.is_empty() && self.context.lacks_voter();
        if index != self.truncation.observed_replicated_index
            || index >= self.context.store.applied.index
            || is_replacing
        {
            self.truncation.observed_replicated_index = index;
            self.truncation.replication_progress_us = self.context.clock.age_us;
        }
        // A flush releases nothing while the log is retained for another member, and the host keeps asking.
        if self.truncation.is_requested
            && !self.context.config.disk_budget.is_full()
            && self.find_compaction_index() <= self.flush.get_durable_index()
        {
            self.compact_log();
        }
    }

    /// Returns the index up to which the log may be truncated once the store is durable.
    fn find_compaction_index(&self) -> u64 {
        let is_absence_long =
            self.context.clock.age_us - self.truncation.replication_progress_us >= MAX_SHORT_ABSENCE_US;
        let retained_bytes = if self.truncation.is_requested && (is_absence_long || self.is_disk_space_low())
        {
            0
        } else {
            self.context.config.log_retention_bytes
        };
        let retained_index = self.context.raft.store().find_suffix_start(retained_bytes);
        self.context.store.replicated_index.max(retained_index).min(self.get_releasable_index())
    }

    pub(super) fn compact_log(&mut self) {
        let index = self.find_compaction_index().min(self.flush.get_durable_index());
        (self.truncation.is_requested, self.truncation.node_log_bytes) = (false, 0);
        if index > self.context.raft.store().get_base().index {
            self.context.metrics.compaction_count += 1;
            self.context.raft.mut_store().compact_through(index);
            self.write_hard_state();
            self.context.writes.push_record(LogRecord::Compact { shard: self.context.config.shard, index });
        }
    }

    /// Returns the index up to which this replica may truncate its log without harming a follower's catch-up.
    fn get_releasable_index(&self) -> u64 {
        let is_urgent =
            self.is_disk_space_low() || self.truncation.node_log_bytes > self.context.config.max_log_bytes;
        match self.role.as_leader() {
            Some(leader) => leader.get_releasable_index(&self.context, is_urgent),
            None if self.context.config.disk_budget.is_full()
                || self.get_leaderless_us() >= ABANDON_TIMEOUT_US =>
            {
                u64::MAX
            }
            None if is_urgent => self.context.store.urgent_releasable_index,
            None => self.context.store.releasable_index,
        }
    }
}
