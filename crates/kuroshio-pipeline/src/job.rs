//! Work that reads the store or uses much CPU. Small tasks are first tried on the event loop, without
//! blocking; the others become jobs, which the host runs on any thread and in any order.

use std::sync::Arc;

use bytes::Bytes;
use kuroshio_admission::Reservation;
use kuroshio_proto::{
    CheckpointStep, DatabaseId, FenceSet, Flow, Key, MoveStatus, ProtocolVersion, ReadRequest, RequestClass,
    RequestId, Response,
};
use kuroshio_state::buffer_export::answer_checkpoint_step;
use kuroshio_state::export::ChunkRead;
use kuroshio_state::feed::{FeedRead, Selection};
use kuroshio_state::format::descriptor::Descriptor;
use kuroshio_state::format::erasure::ErasureFilter;
use kuroshio_state::format::layout::{KeySpace, Section, StoreView, convert_blocking_error};
use kuroshio_state::format::request_record::{RecordLookup, UnreservedOutcome, find_records};
use kuroshio_state::partitioned_snapshot::PartitionedSnapshot;
use kuroshio_state::read::{CapturedRead, LoadTicket, ReadOutput};
use kuroshio_state::result_meter::encode_result;
use kuroshio_state::state_reader::build_prefetch;
use kuroshio_storage::{Prefetch, ReadError, ReadMode, StorageError, StoreSnapshot};

use crate::database::Preload;
use crate::database::token_fences::load_fences;
use crate::fetch::Fetch;
use crate::gate::Query;
use crate::maintenance::{MaintenanceScan, ScheduleScan};
use crate::recent_ids::SliceLoad;
use crate::record_upload::{UploadedRecord, decode_chunks};
use crate::requests::{RequestIndex, WaiterKind, hide_deleted_record, select_reply};
use crate::writer::{EncodedEntry, EntryDraft};

/// The input of a piece of work, and after [`Task::execute_task`] its result.
pub(crate) enum Task {
    /// With `Some`, it also loads the shard's token fences.
    LoadDescriptor(Descriptor, Option<FenceSet>),
    LoadSlice(SliceLoad),
    FindRequests {
        ids: Vec<RequestId>,
        indexes: Vec<RequestIndex>,
        reservations: Vec<Reservation>,
        filter: ErasureFilter,
        records: Vec<RecordLookup>,
    },
    Fetch {
        batch_number: u64,
        fetch: Fetch,
    },
    Preload(Box<Preload>),
    DecodeUpload {
        chunks: Vec<Bytes>,
        sequence: u64,
        cluster_version: ProtocolVersion,
        record: UploadedRecord,
    },
    EncodeEntry {
        number: u64,
        draft: EntryDraft,
        entry: EncodedEntry,
    },
    FreeValues(Box<dyn Send>),
    Read {
        query: Query,
        request: Arc<ReadRequest>,
        read: CapturedRead,
        output: ReadOutput,
    },
    /// Reads without ranges that share a job.
    ReadGroup(Vec<Task>),
    ReadFeed {
        query: Query,
        read: FeedRead,
        reply: Bytes,
    },
    /// `reply` starts as the answer for an id without a record.
    Lookup {
        query: Query,
        id: RequestId,
        initial_sequence: u64,
        may_be_substitute: bool,
        reservation: Reservation,
        filter: ErasureFilter,
        reply: Result<Bytes, UnreservedOutcome>,
    },
    ReadChunk {
        query: Query,
        read: Box<ChunkRead>,
        term: u64,
        reply: Bytes,
    },
    /// Answers `ReadBuffer` with a page, and any other step with the status at the quorum time `now_ms`.
    ReadCheckpoint {
        query: Query,
        step: Box<CheckpointStep>,
        term: u64,
        now_ms: u64,
        reply: Bytes,
    },
    ScanForMaintenance(Box<MaintenanceScan>),
    ScanSchedule(ScheduleScan),
}

impl Task {
    /// Returns the keys of the rows that the task reads, if it reads nothing else.
    fn list_point_keys(&self) -> Vec<&Key> {
        match self {
            Self::Fetch { fetch, .. } => fetch.list_point_keys().into_iter().flatten().collect(),
            Self::Read { request, read, .. } => read.list_point_keys(request).into_iter().flatten().collect(),
            Self::ReadGroup(tasks)
                if tasks
                    .iter()
                    .all(|task| matches!(task, Self::Read { request, .. } if request.has_only_keys())) =>
            {
                tasks.iter().flat_map(Self::list_point_keys).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Returns whether the task reads the sections that a large database keeps in buffers and partitions, as one state.
    pub fn reads_partitioned_sections(&self) -> bool {
        match self {
            Self::FindRequests { ids, .. } => ids.iter().any(|id| id.get_time_ms().is_none()),
            Self::ReadFeed { read, .. } => matches!(read.selection, Selection::Export(_)),
            Self::Fetch { .. }
            | Self::Preload(_)
            | Self::Read { .. }
            | Self::ReadGroup(_)
            | Self::Lookup { .. }
            | Self::ScanForMaintenance(_) => true,
            Self::LoadDescriptor(..)
            | Self::LoadSlice(_)
            | Self::DecodeUpload { .. }
            | Self::EncodeEntry { .. }
            | Self::FreeValues(_)
            | Self::ReadChunk { .. }
            | Self::ReadCheckpoint { .. }
            | Self::ScanSchedule(_) => false,
        }
    }

    /// Performs one attempt. With `access`, `view` must read its snapshot. After `ReadError::NeedsBase`, that snapshot has
    /// then requested all records that the task is known to need, so that they take one round.
    pub fn attempt_task(
        &mut self,
        access: Option<&BaseAccess>,
        view: StoreView<'_>,
    ) -> Result<(), ReadError> {
        let Some(BaseAccess { snapshot, .. }) = access else { return self.execute_task(view) };
        // The scan consumes its input, so the next attempt starts from a copy.
        let original_scan = if let Self::ScanForMaintenance(scan) = self { Some(scan.clone()) } else { None };
        let result = self.execute_task(view);
        if result != Err(ReadError::NeedsBase) {
            return result;
        }
        match self {
            Self::Fetch { fetch, .. } => fetch.request_base_records(snapshot, view)?,
            Self::Preload(preload) => preload.fetch.request_base_records(snapshot, view)?,
            Self::Read { request, read, .. } => read.request_base_records(request, snapshot, view)?,
            Self::ReadFeed { read, .. } => read.request_base_records(view)?,
            Self::FindRequests { ids, .. } => {
                let texts = ids.iter().filter_map(|id| {
                    if let RequestId::Permanent(text) = id { Some(text.as_bytes()) } else { None }
                });
                view.request_records(Section::PermanentRequests, texts)?;
            }
            Self::ScanForMaintenance(scan) => *scan = original_scan.expect("the scan was copied"),
            _ => {}
        }
        result
    }

    /// Returns the size of the result that a read has built so far.
    pub fn measure_result(&self) -> usize {
        match self {
            Self::Read { read, output, .. } => output.reply.len() + read.measure_suspended_result(),
            Self::ReadFeed { reply, .. } | Self::Lookup { reply: Ok(reply), .. } => reply.len(),
            _ => 0,
        }
    }

    /// A task that was tried inline may be executed again after `ReadError::NotCached`, and any task after `NeedsBase`.
    fn execute_task(&mut self, view: StoreView<'_>) -> Result<(), ReadError> {
        match self {
            Self::LoadDescriptor(descriptor, fences) => {
                *descriptor = Descriptor::load_record(view)?;
                if let Some(fences) = fences {
                    *fences = load_fences(view)?;
                }
            }
            Self::LoadSlice(load) => load.read_fingerprints(view)?,
            Self::FindRequests { ids, reservations, filter, records, .. } => {
                *records = find_records(view, ids, reservations, filter)?
            }
            Self::Fetch { fetch, .. } => fetch.read_rows(view)?,
            Self::Preload(preload) => preload.fetch.read_rows(view)?,
            Self::DecodeUpload { chunks, sequence, cluster_version, record } => {
                *record = decode_chunks(std::mem::take(chunks), *sequence, *cluster_version)
            }
            Self::EncodeEntry { draft, entry, .. } => *entry = std::mem::take(draft).encode_entry(),
            Self::FreeValues(values) => *values = Box::new(()),
            Self::Read { request, read, output, .. } => {
                *output = read.execute_read(request, view)?;
            }
            Self::ReadGroup(tasks) => tasks.iter_mut().try_for_each(|task| task.execute_task(view))?,
            Self::ReadFeed { read, reply, .. } => {
                *reply = read.read_page(view)?.unwrap_or_else(|| read.encode_refusal())
            }
            Self::Lookup { id, initial_sequence, may_be_substitute, reservation, filter, reply, .. } => {
                match find_records(view, std::slice::from_ref(id), std::slice::from_mut(reservation), filter)?
                    .remove(0)
                {
                    Ok(record) => {
                        if let Some(record) = hide_deleted_record(id, record, *initial_sequence)? {
                            let record =
                                if *may_be_substitute { record.hide_substitute(None) } else { record };
                            *reply = Ok(select_reply(id, &record, WaiterKind::Lookup));
                        }
                    }
                    Err(outcome) => *reply = Err(outcome),
                }
            }
            Self::ReadChunk { read, term, reply, .. } => {
                let status = MoveStatus {
                    chunk: Some(read.read_chunk(view)?),
                    is_disk_full: read.is_disk_full,
                    ..read.committed.get_move_status(*term)
                };
                *reply = encode_result(&Ok(Response::Move(Box::new(status))));
            }
            Self::ReadCheckpoint { step, term, now_ms, reply, .. } => {
                *reply = encode_result(&answer_checkpoint_step(view, step, *term, *now_ms)?)
            }
            Self::ScanForMaintenance(scan) => scan.scan_records(view)?,
            Self::ScanSchedule(scan) => scan.scan_descriptors(view)?,
        }
        Ok(())
    }
}

/// What a task of a database with partitions keeps between its attempts.
pub(crate) struct BaseAccess {
    pub snapshot: Arc<PartitionedSnapshot>,
    /// It is as old as `snapshot`.
    pub ticket: LoadTicket,
    /// Whether the event loop may attempt the task.
    pub is_small: bool,
}

/// How a task continues that has no result after its job.
pub(crate) enum Continuation {
    /// A read has further slices on this snapshot.
    Slice(Arc<dyn StoreSnapshot>, Option<BaseAccess>),
    /// The task needs records of partitions.
    Fetch(BaseAccess),
}

/// Blocking or CPU-heavy work. Pass its result to the pipeline that created it, or drop both.
pub struct PipelineJob {
    key_space: KeySpace,
    /// It is `prefetch` or the snapshot of `access`, if there is one.
    snapshot: Arc<dyn StoreSnapshot>,
    prefetch: Option<Arc<Prefetch>>,
    access: Option<BaseAccess>,
    pub(crate) task: Box<Task>,
}

impl PipelineJob {
    pub(crate) fn new(key_space: KeySpace, snapshot: Arc<dyn StoreSnapshot>, task: Task) -> Self {
        let prefetch = build_prefetch(key_space.shard, &snapshot, key_space.database, task.list_point_keys());
        let snapshot = prefetch.clone().map_or(snapshot, |prefetch| prefetch);
        Self { key_space, snapshot, prefetch, access: None, task: Box::new(task) }
    }

    pub(crate) fn new_partitioned(key_space: KeySpace, access: BaseAccess, task: Task) -> Self {
        Self {
            key_space,
            snapshot: access.snapshot.clone(),
            prefetch: None,
            access: Some(access),
            task: Box::new(task),
        }
    }

    /// Returns the lookups after which the job is short. The host may perform any part of them beforehand.
    pub fn get_prefetch(&self) -> Option<Arc<Prefetch>> {
        self.prefetch.clone()
    }

    /// Returns the flow whose requests wait for the job, if they are those of one tenant. All reads count as strong ones.
    pub fn get_flow(&self) -> Option<Flow> {
        let class = match *self.task {
            Task::FindRequests { .. } | Task::Fetch { .. } | Task::Preload(_) | Task::DecodeUpload { .. } => {
                RequestClass::Commit
            }
            Task::Read { .. } | Task::ReadGroup(_) | Task::Lookup { .. } => RequestClass::Read,
            Task::ReadFeed { .. } => RequestClass::Feed,
            _ => return None,
        };
        let database = self.key_space.database;
        (!database.is_system()).then_some(Flow { database, class })
    }

    /// Returns whether a tenant's data and requests determine the duration of the job, so that it can take seconds on a
    /// healthy node. A range may hold millions of tombstones, and a time bucket hundreds of large outcomes.
    pub fn is_scan(&self) -> bool {
        match &*self.task {
            Task::Fetch { fetch, .. } => fetch.has_ranges(),
            Task::Read { request, .. } => !request.has_only_keys(),
            Task::FindRequests { .. }
            | Task::Lookup { .. }
            | Task::DecodeUpload { .. }
            | Task::LoadSlice(_)
            | Task::ScanForMaintenance(_)
            | Task::ReadCheckpoint { .. }
            | Task::ReadChunk { .. } => true,
            _ => false,
        }
    }

    /// Performs the work. It may block on the disk.
    pub fn perform_work(mut self) -> PipelineJobResult {
        let view =
            StoreView { snapshot: &*self.snapshot, key_space: self.key_space, mode: ReadMode::Blocking };
        let (result, continuation) = match (self.task.attempt_task(self.access.as_ref(), view), self.access) {
            (Err(ReadError::NeedsBase), Some(access)) => (Ok(()), Some(Continuation::Fetch(access))),
            (Ok(()), access) if matches!(&*self.task, Task::Read { read, .. } if read.is_suspended()) => {
                (Ok(()), Some(Continuation::Slice(self.snapshot, access)))
            }
            (result, _) => (result.map_err(convert_blocking_error), None),
        };
        PipelineJobResult {
            database: self.key_space.database,
            task: result.map(|()| self.task),
            continuation,
        }
    }
}

/// The result of a [`PipelineJob`].
pub struct PipelineJobResult {
    pub(crate) database: DatabaseId,
    pub(crate) task: Result<Box<Task>, StorageError>,
    pub(crate) continuation: Option<Continuation>,
}

impl std::fmt::Debug for PipelineJob {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("PipelineJob").field("key_space", &self.key_space).finish_non_exhaustive()
    }
}

impl std::fmt::Debug for PipelineJobResult {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("PipelineJobResult").field("database", &self.database).finish_non_exhaustive()
    }
}
