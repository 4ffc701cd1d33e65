//! The bounded queue between the reader and the writes to the backup's location. It lets the source trim its feeds during an
//! outage of that location.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::overlap::{ExtensionListing, RecordFilter, Replacement};
use crate::chain::{ChainId, ListedIdentity};
use crate::record::Record;

const MAX_QUEUED_BYTES: usize = 256 << 20;

/// The starts of the listings behind a [`Record::Progress`].
#[derive(Clone, Copy)]
pub(crate) struct PassTimes {
    /// That of its heads.
    pub listed_at: Option<Instant>,
    /// That of its `catalog_time_ms`.
    pub covered_at: Option<Instant>,
}

/// Records, which count toward [`MAX_QUEUED_BYTES`] until the batch is dropped.
#[derive(Default)]
pub(crate) struct Batch {
    pub records: Vec<Record>,
    /// If set, every commit that was acknowledged before this time is in this batch or an earlier one.
    pub current_at: Option<Instant>,
    /// Those of the first [`Record::Progress`].
    pub first_pass: Option<PassTimes>,
    /// Those for the stored chains that lack one. No record has them. Each precedes the events up to its position.
    pub identities: Vec<(ChainId, ListedIdentity)>,
    memory: Option<OwnedSemaphorePermit>,
    /// The [`QueueSender::replacement_count`] when it was sent.
    replacement_count: usize,
}

/// A message to the reader. All but `ReplaceCursors` and `ConfirmStorage` start the next pass without a delay.
pub(super) enum Command {
    SetInterval(Duration),
    StartPass,
    StartLastExtension(Instant),
    ReplaceCursors(Vec<Replacement>),
    ConfirmStorage(Instant),
}

#[derive(Clone)]
pub(super) struct QueueSender {
    batches: mpsc::UnboundedSender<Batch>,
    memory: Arc<Semaphore>,
    /// The [`Command::ReplaceCursors`] that the reader has handled.
    pub replacement_count: usize,
}

impl QueueSender {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Batch>) {
        let (batches, receiver) = mpsc::unbounded_channel();
        (Self { batches, memory: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)), replacement_count: 0 }, receiver)
    }

    pub async fn reserve_memory(&self, size_bytes: usize) -> Result<OwnedSemaphorePermit> {
        Ok(self.memory.clone().acquire_many_owned(size_bytes.min(MAX_QUEUED_BYTES) as u32).await?)
    }

    pub fn send_record(&self, record: Record, memory: Option<OwnedSemaphorePermit>) {
        // The receiver is dropped only together with the reader.
        _ = self.batches.send(Batch {
            records: vec![record],
            memory,
            replacement_count: self.replacement_count,
            ..Batch::default()
        });
    }

    pub fn send_identity(&self, chain: ChainId, identity: ListedIdentity) {
        _ = self.batches.send(Batch {
            identities: vec![(chain, identity)],
            replacement_count: self.replacement_count,
            ..Batch::default()
        });
    }

    /// Drops `record` if the queue is full, because a later one replaces it.
    pub fn send_progress(&self, record: Record, pass: PassTimes, current_at: Option<Instant>) {
        if let Ok(memory) = self.memory.clone().try_acquire_many_owned(record.measure_memory() as u32) {
            _ = self.batches.send(Batch {
                records: vec![record],
                current_at,
                first_pass: Some(pass),
                identities: Vec::new(),
                memory: Some(memory),
                replacement_count: self.replacement_count,
            });
        }
    }
}

/// The output of a reader.
pub(crate) struct RecordQueue {
    pub(super) batches: mpsc::UnboundedReceiver<Batch>,
    /// It precedes `batches`.
    pub(super) next_batch: Batch,
    pub(super) max_batch_bytes: usize,
    pub(super) commands: mpsc::UnboundedSender<Command>,
    /// One for each [`Command::ReplaceCursors`] that the next of `batches` may precede.
    pub(super) filters: VecDeque<RecordFilter>,
    /// It includes the removed ones.
    pub(super) filter_count: usize,
    pub(super) extension_listing: watch::Receiver<Option<ExtensionListing>>,
    /// Dropping the set aborts the reader.
    pub(super) reader_task: JoinSet<anyhow::Error>,
}

impl RecordQueue {
    /// Sets the time between the starts of two passes.
    pub fn set_interval(&self, interval: Duration) {
        self.send_command(Command::SetInterval(interval));
    }

    /// Starts the next pass without a delay.
    pub fn request_pass(&self) {
        self.send_command(Command::StartPass);
    }

    /// Like [`Self::request_pass`]. The databases that appear after a complete listing from `start_time` on are omitted.
    pub fn request_last_extension(&self, start_time: Instant) {
        self.send_command(Command::StartLastExtension(start_time));
    }

    /// Reports that the batch with this [`Batch::current_at`] is stored.
    pub fn confirm_storage(&self, current_at: Instant) {
        self.send_command(Command::ConfirmStorage(current_at));
    }

    pub(super) fn send_command(&self, command: Command) {
        // `take_batch` returns the error of a reader that has ended.
        _ = self.commands.send(command);
    }

    /// Returns the records up to the end of a pass or `max_batch_bytes`. Cancellation loses none.
    pub async fn take_batch(&mut self) -> Result<Batch> {
        let (batch, mut has_ended_pass) = (&mut self.next_batch, false);
        while batch.memory.as_ref().is_none_or(|memory| memory.num_permits() < self.max_batch_bytes) {
            let next = if has_ended_pass { self.batches.try_recv().ok() } else { self.batches.recv().await };
            let Some(mut next) = next else { break };
            self.filters.drain(..self.filters.len() - (self.filter_count - next.replacement_count));
            self.filters.iter_mut().for_each(|filter| filter.filter_batch(&mut next));
            let Batch { records, current_at, first_pass, identities, memory, .. } = next;
            has_ended_pass |= matches!(records[..], [Record::Progress(_)]);
            batch.records.extend(records);
            batch.identities.extend(identities);
            batch.current_at = current_at.or(batch.current_at);
            batch.first_pass = batch.first_pass.or(first_pass);
            match (&mut batch.memory, memory) {
                (Some(total), Some(memory)) => total.merge(memory),
                (total, memory) => *total = total.take().or(memory),
            }
        }
        if batch.records.is_empty() && batch.memory.is_none() {
            return Err(self.reader_task.join_next().await.context("the reader has ended")??);
        }
        Ok(std::mem::take(batch))
    }
}
