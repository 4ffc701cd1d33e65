//! The blocking work that a replica hands to its host.

use std::fmt;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use kuroshio_pipeline::PipelineJobResult;
use kuroshio_proto::Flow;
use kuroshio_state::Applier;
use kuroshio_storage::{Prefetch, StorageError};

use crate::entry_log::{EntryPosition, TermBoundary};
use crate::membership::ReplicaId;
use crate::message::Chunk;
use crate::records::AppliedState;
use crate::replica::follower_reads::ServedReads;
use crate::snapshot::TransferId;

/// The purpose of a [`Job`], by which a host may choose a thread or a priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobKind {
    /// A job of the leader's pipeline. Commits wait for it.
    Evaluate,
    /// Writes committed entries to the store.
    Apply,
    /// Serves reads and feed pages on a follower.
    Read,
    /// Reads the log for a follower that lags.
    ReadLog,
    /// Makes the store durable. It may take seconds.
    Flush,
    /// Reads part of a snapshot, or measures the data that one would replace. No other job waits for it.
    ReadSnapshot,
    /// Writes part of a snapshot, or deletes the shard's data.
    Snapshot,
    /// Frees the caches and the speculative state of a former leader.
    Discard,
}

pub(crate) type Work = Box<dyn FnOnce() -> Result<Completion, StorageError> + Send>;

/// Receives the argument of [`Job::set_progress_probe`].
pub(crate) type ProbeSlot = Arc<OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>>;

/// Work that may block. Jobs may run on any threads and in any order, and each must run once.
pub struct Job {
    pub(crate) kind: JobKind,
    pub(crate) flow: Option<Flow>,
    pub(crate) prefetch: Option<Arc<Prefetch>>,
    pub(crate) probe: Option<ProbeSlot>,
    pub(crate) has_slack: bool,
    pub(crate) instance: u64,
    pub(crate) work: Work,
}

impl Job {
    pub(crate) fn new(kind: JobKind, instance: u64, work: Work) -> Self {
        Self { kind, flow: None, prefetch: None, probe: None, has_slack: false, instance, work }
    }

    /// Returns whether the job is an apply that may take several times as long, so that the host can lower its priority.
    pub fn has_slack(&self) -> bool {
        self.has_slack
    }

    /// Returns the purpose of the job.
    pub fn get_kind(&self) -> JobKind {
        self.kind
    }

    /// Returns the flow to which the host charges the job, or `None` if the job must not wait behind tenants.
    pub fn get_flow(&self) -> Option<Flow> {
        self.flow
    }

    /// Returns the lookups after which the job is short. The host may perform any part of them beforehand.
    pub fn get_prefetch(&self) -> Option<Arc<Prefetch>> {
        self.prefetch.clone()
    }

    /// Returns whether the job is a scan of a leader, which can take seconds on a healthy node.
    pub fn is_scan(&self) -> bool {
        self.probe.is_some()
    }

    /// Gives a scan a function whose result changes while it progresses. Without one, it is a stall as early as any job.
    pub fn set_progress_probe(&self, probe: impl Fn() -> u64 + Send + Sync + 'static) {
        if let Some(slot) = &self.probe {
            _ = slot.set(Box::new(probe));
        }
    }

    /// Performs the work. The host passes the result to `Replica::handle_job_result`.
    pub fn perform_work(self) -> JobResult {
        JobResult { instance: self.instance, completion: Box::new((self.work)()) }
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Job").field(&self.kind).finish()
    }
}

/// The result of a [`Job`].
pub struct JobResult {
    /// Identifies the `Replica` value that issued the job, because a shard may be closed and opened again.
    pub(crate) instance: u64,
    pub(crate) completion: Box<Result<Completion, StorageError>>,
}

pub(crate) enum Completion {
    Evaluated { term: u64, job_number: u64, result: PipelineJobResult },
    Applied { position: EntryPosition, applier: Applier },
    Flushed { install_count: u64, durable_index: u64 },
    ReadsServed(ServedReads),
    LogRead { term: u64, peer: ReplicaId, entries: Vec<(u64, Bytes)> },
    ChunkRead { peer: ReplicaId, transfer: TransferId, number: u64, chunk: Chunk },
    ChunksWritten { installed: Option<(AppliedState, Vec<TermBoundary>)>, has_backlog: bool },
    CopyMeasured { size_bytes: u64 },
    DataDeleted,
    Discarded,
}
