//! The log writer of a process, in virtual time: group commit, with one fsync at a time.
//!
//! A submission is written either at once or when the next fsync begins, and is reported durable by the first
//! fsync that begins after it. So a crash finds records in memory, in the page cache and on the disk.

use std::sync::Arc;

use kuroshio_core::ShardHandle;
use kuroshio_storage::{Log, LogReader, LogRecord, StorageError};
use rand::Rng;

use super::{ProcessId, ProcessInput};
use crate::RarePath;
use crate::environment::Environment;

/// The interval at which a stalled operation checks whether its fault has ended early.
pub(super) const MAX_STALL_POLL_US: u64 = 500_000;

struct Submission {
    records: Vec<LogRecord>,
    waiter: Option<(Arc<ShardHandle>, u64)>,
}

pub(crate) struct LogHost {
    process: ProcessId,
    log: Log,
    /// The submissions that are not known to be durable.
    submissions: Vec<Submission>,
    /// The numbers of leading submissions that are written, and that the running fsync covers.
    written_count: usize,
    syncing_count: usize,
    /// The time before which no fsync completes.
    pub stalled_until_us: u64,
    /// The time that a fault adds to each fsync.
    pub sync_delay_us: u64,
    sync_start_us: u64,
    /// The number and the total duration of the completed fsyncs.
    pub sync_count: u64,
    pub sync_time_us: u64,
}

impl LogHost {
    pub fn new(process: ProcessId, log: Log) -> Self {
        Self {
            process,
            log,
            submissions: Vec::new(),
            written_count: 0,
            syncing_count: 0,
            stalled_until_us: 0,
            sync_delay_us: 0,
            sync_start_us: 0,
            sync_count: 0,
            sync_time_us: 0,
        }
    }

    pub fn get_reader(&self) -> LogReader {
        self.log.get_reader()
    }

    /// Queues `records`. `waiter` names the replica and the write id to report once they are durable.
    pub fn submit_records(
        &mut self,
        records: Vec<LogRecord>,
        waiter: Option<(Arc<ShardHandle>, u64)>,
        environment: &mut Environment,
    ) -> Result<(), StorageError> {
        self.submissions.push(Submission { records, waiter });
        if environment.random.random() {
            self.write_submissions()?;
        }
        self.begin_sync(environment)
    }

    /// Completes the running fsync unless it is stalled, and returns the waiters that it covers.
    pub fn finish_sync(
        &mut self,
        environment: &mut Environment,
    ) -> Result<Vec<(Arc<ShardHandle>, u64)>, StorageError> {
        if environment.time_us < self.stalled_until_us {
            environment.schedule_input(
                MAX_STALL_POLL_US.min(self.stalled_until_us - environment.time_us),
                self.process,
                ProcessInput::FinishSync,
            );
            return Ok(Vec::new());
        }
        self.sync_count += 1;
        self.sync_time_us += environment.time_us - self.sync_start_us;
        let relocation_count = self.log.get_relocation_count();
        self.log.sync_records()?;
        if self.log.get_relocation_count() > relocation_count {
            environment.coverage.record_path(RarePath::LogRelocated);
        }
        self.written_count -= self.syncing_count;
        let mut waiters = Vec::new();
        for submission in self.submissions.drain(..std::mem::take(&mut self.syncing_count)) {
            for record in submission.records {
                if let LogRecord::Entry { shard, index, payload } = record {
                    environment.auditor.get_shard(shard).record_durable_entry(
                        self.process.node,
                        index,
                        payload,
                    );
                }
            }
            waiters.extend(submission.waiter);
        }
        self.begin_sync(environment)?;
        Ok(waiters)
    }

    fn begin_sync(&mut self, environment: &mut Environment) -> Result<(), StorageError> {
        if self.syncing_count == 0 && self.submissions.iter().any(|submission| submission.waiter.is_some()) {
            self.write_submissions()?;
            self.syncing_count = self.written_count;
            let max_sync_us = environment.config.max_sync_us;
            let duration_us = environment.random.random_range(max_sync_us / 8..=max_sync_us);
            self.sync_start_us = environment.time_us;
            environment.schedule_input(
                duration_us + self.sync_delay_us,
                self.process,
                ProcessInput::FinishSync,
            );
        }
        Ok(())
    }

    fn write_submissions(&mut self) -> Result<(), StorageError> {
        while let Some(submission) = self.submissions.get(self.written_count) {
            self.log.append_records(&submission.records)?;
            self.written_count += 1;
        }
        Ok(())
    }
}
