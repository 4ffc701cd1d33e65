//! Counts the work of a process, and converts it to CPU time on a core of nominal speed.
//!
//! The costs have the magnitudes of profiles of the server. They are meant to make queues form in the same places, and
//! predict no throughput.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use kuroshio_core::NodeOutput;
use kuroshio_storage::{
    Direction, LiveScan, ReadError, ReadMode, ScanEnd, ScanVisitor, SortedRun, StateStore, StorageError,
    StoreSnapshot, SummaryVisitor, Table, TimeDecoder, WriteBatch,
};

/// A unit of work.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Work {
    /// The wake-up of a task that has other work, or a write to a socket or to the log.
    SystemCall,
    /// A message, request or result that is received or sent.
    Message,
    /// A byte of a message, or of a row that is read or written.
    Byte,
    /// A turn of a replica.
    Turn,
    /// A request that reaches a replica, whether or not it is admitted.
    ReplicaRequest,
    /// The evaluation and encoding of a bundle.
    Bundle,
    /// A row of a scan, a cached point read, or a written row.
    Row,
    /// A point read that may block.
    UncachedRead,
}

impl Work {
    fn get_cost_ns(self) -> u64 {
        match self {
            Self::SystemCall => 5_000,
            Self::Message | Self::ReplicaRequest => 200,
            Self::Byte => 1,
            Self::Turn => 2_000,
            Self::Bundle => 6_000,
            Self::Row => 1_000,
            Self::UncachedRead => 40_000,
        }
    }
}

/// The work that has not been converted to virtual time yet. Clones share one total.
#[derive(Clone, Default)]
pub(crate) struct WorkMeter(Arc<AtomicU64>);

impl WorkMeter {
    pub fn record_work(&self, work: Work, count: usize) {
        self.0.fetch_add(work.get_cost_ns() * count as u64, Ordering::Relaxed);
    }

    /// Records one unit of `work` that handles `size_bytes`.
    pub fn record_item(&self, work: Work, size_bytes: usize) {
        self.record_work(work, 1);
        self.record_work(Work::Byte, size_bytes);
    }

    /// Records the work with which a host performs `output`.
    pub fn record_output(&self, output: &NodeOutput) {
        match output {
            NodeOutput::Send(_, _, messages) => {
                messages.iter().for_each(|message| self.record_item(Work::Message, message.len()))
            }
            NodeOutput::DeliverResults(_, results) => {
                results.iter().for_each(|delivery| self.record_item(Work::Message, delivery.result.len()))
            }
            NodeOutput::AppendLog { .. } => {}
            _ => return,
        }
        self.record_work(Work::SystemCall, 1);
    }

    pub fn get_cost_ns(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    /// Returns the total, and resets it.
    pub fn take_cost_ns(&self) -> u64 {
        self.0.swap(0, Ordering::Relaxed)
    }

    /// Returns a store that records the reads and writes of `store` here.
    pub fn wrap_store(&self, store: Arc<dyn StateStore>) -> Arc<dyn StateStore> {
        Arc::new(Metered { inner: store, meter: self.clone() })
    }
}

struct Metered<T: ?Sized> {
    inner: Arc<T>,
    meter: WorkMeter,
}

impl StateStore for Metered<dyn StateStore> {
    fn take_snapshot(&self) -> Arc<dyn StoreSnapshot> {
        Arc::new(Metered { inner: self.inner.take_snapshot(), meter: self.meter.clone() })
    }

    fn take_shard_snapshot(&self, shard: kuroshio_proto::ShardId) -> Arc<dyn StoreSnapshot> {
        Arc::new(Metered { inner: self.inner.take_shard_snapshot(shard), meter: self.meter.clone() })
    }

    fn write_batch(&self, batch: &WriteBatch) -> Result<(), StorageError> {
        self.meter.record_work(Work::Row, batch.iter_operations().count());
        self.meter.record_work(Work::Byte, batch.get_size_bytes());
        self.inner.write_batch(batch)
    }

    fn begin_sorted_run(self: Arc<Self>) -> Box<dyn SortedRun> {
        Box::new(MeteredRun { inner: self.inner.clone().begin_sorted_run(), meter: self.meter.clone() })
    }

    fn flush_writes(&self) -> Result<(), StorageError> {
        self.inner.flush_writes()
    }

    fn get_durable_value(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        self.inner.get_durable_value(table, key)
    }
}

struct MeteredRun {
    inner: Box<dyn SortedRun>,
    meter: WorkMeter,
}

impl SortedRun for MeteredRun {
    fn add_row(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        self.meter.record_item(Work::Row, key.len() + value.len());
        self.inner.add_row(key, value)
    }

    fn finish_run(self: Box<Self>) -> Result<(), StorageError> {
        self.inner.finish_run()
    }
}

impl StoreSnapshot for Metered<dyn StoreSnapshot> {
    fn get_value(&self, table: Table, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        self.meter.record_work(if mode == ReadMode::CachedOnly { Work::Row } else { Work::UncachedRead }, 1);
        self.inner.get_value(table, key, mode)
    }

    fn scan_range(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        mode: ReadMode,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<(), ReadError> {
        self.inner.scan_range(table, start, end, direction, mode, &mut |key, value| {
            self.meter.record_item(Work::Row, value.len());
            visitor(key, value)
        })
    }

    fn scan_summaries(
        &self,
        start: &[u8],
        end: &[u8],
        mode: ReadMode,
        decode_time_ms: TimeDecoder,
        visitor: &mut SummaryVisitor<'_>,
    ) -> Result<(), ReadError> {
        self.inner.scan_summaries(start, end, mode, decode_time_ms, &mut |key, summary| {
            self.meter.record_work(Work::Row, 1);
            visitor(key, summary)
        })
    }

    fn scan_live_rows(
        &self,
        scan: LiveScan<'_>,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<ScanEnd, ReadError> {
        self.inner.scan_live_rows(scan, &mut |key, value| {
            self.meter.record_item(Work::Row, value.len());
            visitor(key, value)
        })
    }
}
