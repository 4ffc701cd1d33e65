//! Work that reads the store or uses much CPU. Small tasks are first tried on the event loop, without
//! blocking; the others become jobs, which the host runs on any thread and in any order.

use std::sync::Arc;

use bytes::Bytes;
use kuroshio_admission::Reservation;
use kuroshio_proto::{
    DatabaseId, FenceSet, Flow, Key, MoveStatus, ReadRequest, RequestClass, RequestId, Response,
};
use kuroshio_state::export::ChunkRead;
use kuroshio_state::feed::FeedRead;
use kuroshio_state::format::descriptor::Descriptor;
use kuroshio_state::format::erasure::ErasureFilter;
use kuroshio_state::format::layout::{KeySpace, StoreView, convert_blocking_error};
use kuroshio_state::format::request_record::{RecordLookup, UnreservedOutcome, find_records};
use kuroshio_state::read::{CapturedRead, ReadOutput};
use kuroshio_state::result_meter::encode_result;
use kuroshio_state::state_reader::build_prefetch;
use kuroshio_storage::{Prefetch, ReadError, ReadMode, StorageError, StoreSnapshot};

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
    DecodeUpload {
        chunks: Vec<Bytes>,
        sequence: u64,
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

    /// Returns the size of the result that a read has built so far.
    pub fn measure_result(&self) -> usize {
        match self {
            Self::Read { read, output, .. } => output.reply.len() + read.measure_suspended_result(),
            Self::ReadFeed { reply, .. } | Self::Lookup { reply: Ok(reply), .. } => reply.len(),
            _ => 0,
        }
    }

    /// A task that was tried inline may be executed again after `ReadError::NotCached`.
    pub fn execute_task(&mut self, view: StoreView<'_>) -> Result<(), ReadError> {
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
            Self::DecodeUpload { chunks, sequence, record } => {
                *record = decode_chunks(std::mem::take(chunks), *sequence)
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
            Self::ScanForMaintenance(scan) => scan.scan_records(view)?,
            Self::ScanSchedule(scan) => scan.scan_descriptors(view)?,
        }
        Ok(())
    }
}

/// Blocking or CPU-heavy work. Pass its result to the pipeline that created it, or drop both.
pub struct PipelineJob {
    key_space: KeySpace,
    /// It is `prefetch`, if there is one.
    snapshot: Arc<dyn StoreSnapshot>,
    prefetch: Option<Arc<Prefetch>>,
    pub(crate) task: Box<Task>,
}

impl PipelineJob {
    pub(crate) fn new(key_space: KeySpace, snapshot: Arc<dyn StoreSnapshot>, task: Task) -> Self {
        let prefetch = build_prefetch(key_space.shard, &snapshot, key_space.database, task.list_point_keys());
        let snapshot = prefetch.clone().map_or(snapshot, |prefetch| prefetch);
        Self { key_space, snapshot, prefetch, task: Box::new(task) }
    }

    /// Returns the lookups after which the job is short. The host may perform any part of them beforehand.
    pub fn get_prefetch(&self) -> Option<Arc<Prefetch>> {
        self.prefetch.clone()
    }

    /// Returns the flow whose requests wait for the job, if they are those of one tenant. All reads count as strong ones.
    pub fn get_flow(&self) -> Option<Flow> {
        let class = match *self.task {
            Task::FindRequests { .. } | Task::Fetch { .. } | Task::DecodeUpload { .. } => {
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
            | Task::ReadChunk { .. } => true,
            _ => false,
        }
    }

    /// Performs the work. It may block on the disk.
    pub fn perform_work(mut self) -> PipelineJobResult {
        let view =
            StoreView { snapshot: &*self.snapshot, key_space: self.key_space, mode: ReadMode::Blocking };
        let task = self.task.execute_task(view).map(|()| self.task).map_err(convert_blocking_error);
        let is_suspended = matches!(task.as_deref(), Ok(Task::Read { read, .. }) if read.is_suspended());
        PipelineJobResult {
            database: self.key_space.database,
            task,
            snapshot: is_suspended.then_some(self.snapshot),
        }
    }
}

/// The result of a [`PipelineJob`].
pub struct PipelineJobResult {
    pub(crate) database: DatabaseId,
    pub(crate) task: Result<Box<Task>, StorageError>,
    /// The snapshot of a read that has further slices.
    pub(crate) snapshot: Option<Arc<dyn StoreSnapshot>>,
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
