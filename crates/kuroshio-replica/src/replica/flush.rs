//! Makes the store durable, periodically and on request, so that the log can be truncated.

use kuroshio_proto::ShardId;
use kuroshio_storage::{StateStore, StorageError, Table};

use crate::Replica;
use crate::job::{Completion, JobKind};
use crate::records::{StoreState, decode_record, get_store_state_key};

pub(super) struct Flush {
    /// The applied index that survives a crash. It is at most `Store::applied`.
    durable_index: u64,
    /// The number of installs begun, which invalidates the result of an earlier flush.
    install_count: u64,
    is_running: bool,
    /// The age at the next flush, and the applied index at the previous one.
    due_us: u64,
    previous_index: u64,
}

impl Flush {
    pub fn new(applied_index: u64, durable_index: u64, due_us: u64) -> Self {
        let durable_index = durable_index.min(applied_index);
        Self { durable_index, install_count: 0, is_running: false, due_us, previous_index: applied_index }
    }

    pub fn get_durable_index(&self) -> u64 {
        self.durable_index
    }

    pub fn begin_install(&mut self) {
        self.install_count += 1;
    }

    /// Records that the store durably holds the snapshot at `index`.
    pub fn complete_install(&mut self, index: u64) {
        (self.durable_index, self.previous_index) = (index, index);
    }
}

pub(super) fn read_durable_index(store: &dyn StateStore, shard: ShardId) -> Result<u64, StorageError> {
    match decode_record(store.get_durable_value(Table::Replica, &get_store_state_key(shard))?)? {
        Some(StoreState::Applied(applied)) => Ok(applied.position.index),
        Some(StoreState::Installing) | None => Ok(0),
    }
}

impl Replica {
    pub(super) fn start_flush(&mut self) {
        let (flush, applied_index) = (&mut self.flush, self.context.store.applied.index);
        let unflushed_bytes = self.context.raft.store().measure_bytes(flush.previous_index, applied_index);
        let is_due = self.truncation.is_requested
            || self.context.clock.age_us >= flush.due_us
            || unflushed_bytes >= self.context.config.flush_threshold_bytes;
        if !is_due || flush.is_running {
            return;
        }
        // A flush covers every shard of the node. Requiring only what was applied one period ago lets a flush
        // by another shard, or by the store itself, make this one unnecessary.
        let required_index = match self.truncation.is_requested {
            false => flush.previous_index,
            true if self.context.config.disk_budget.is_full() => applied_index,
            // Any flush since the last truncation suffices, because the host asks again if the log is still too large.
            true => applied_index.min(self.context.raft.store().get_base().index + 1),
        };
        flush.due_us = self.context.clock.age_us + self.context.config.flush_interval_us;
        flush.previous_index = applied_index;
        if required_index <= flush.durable_index || !self.context.config.disk_budget.can_flush() {
            return self.compact_log();
        }
        flush.is_running = true;
        let (shard, install_count, store) =
            (self.context.config.shard, flush.install_count, self.context.store.handle.clone());
        let is_urgent = self.context.config.disk_budget.is_full();
        self.context.outbox.start_job(JobKind::Flush, move || {
            if read_durable_index(&*store, shard)? < required_index {
                if is_urgent { store.flush_writes()? } else { store.flush_writes_gradually()? }
            }
            Ok(Completion::Flushed { install_count, durable_index: read_durable_index(&*store, shard)? })
        });
    }

    pub(super) fn handle_flushed(&mut self, install_count: u64, durable_index: u64) {
        self.flush.is_running = false;
        if install_count == self.flush.install_count
            && !self.context.store.is_installing
            && !self.role.is_removing()
        {
            self.flush.durable_index = durable_index.min(self.context.store.applied.index);
            self.compact_log();
        }
    }
}
