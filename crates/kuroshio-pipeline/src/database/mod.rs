//! One database on the leader: it moves requests through the stages, and runs their tasks.
//!
//! Inputs only queue work. [`Database::advance_stages`] performs it, so that all requests of one loop
//! iteration share a batch. Nothing here blocks or waits for another database.

mod admission;
mod backlog;
mod batches;
mod checkpoints;
mod closures;
mod deferred_lookups;
mod expansion;
mod fetches;
mod key_prediction;
mod moves;
mod parked_tasks;
mod preloads;
mod purges;
mod queries;
mod reads;
mod score_prefetch;
mod tasks;
pub(crate) mod token_fences;
mod uploads;

use std::collections::{BTreeMap, VecDeque};

use kuroshio_admission::{DiskPriority, Reservation, release_bytes};
use kuroshio_proto::{DatabaseId, FenceSet, Key};
use kuroshio_state::format::descriptor::{Descriptor, Header};
use kuroshio_state::{DatabaseLoad, DatabaseUsage};
use kuroshio_storage::StorageError;

pub(crate) use self::backlog::ProgressClock;
use self::backlog::ProgressMeter;
use self::batches::{EvaluatedBatch, UnresolvedBatch};
use self::checkpoints::CheckpointState;
use self::deferred_lookups::{DeferredLookup, DeferredLookups};
use self::expansion::ExpansionState;
use self::moves::MoveState;
pub(crate) use self::parked_tasks::FetchOwner;
use self::parked_tasks::ParkedTasks;
pub(crate) use self::preloads::Preload;
pub(crate) use self::purges::PurgeSchedule;
use self::reads::WaitingReads;
use self::tasks::TaskState;
use self::uploads::UploadJob;
use crate::context::{Context, PollKey};
use crate::fetch::Fetch;
use crate::gate::Query;
use crate::job::Task;
use crate::maintenance::{EXPIRY_BUNDLE_KEY_COUNT, ExpiryGrant, Floors, MaintenanceScan};
use crate::overlay::Overlay;
use crate::recent_ids::RecentIds;
use crate::requests::{RequestTable, UnfilteredReply};
use crate::sequencer::{Input, Sequencer};

/// The memory of an idle database without rows, with the capacity that its queues keep.
const DATABASE_OVERHEAD_BYTES: usize = 8192;
/// Under memory pressure, the time after its last use at which a slice of recent ids is dropped.
const PRESSURE_SLICE_IDLE_US: u64 = 500_000;
/// The interval at which a database with overdue keys tests whether their removal is still paused.
const PAUSED_EXPIRY_INTERVAL_MS: u64 = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum LoadState {
    Unloaded,
    Loading,
    Loaded,
}

pub(crate) struct Database {
    id: DatabaseId,
    load_state: LoadState,
    /// The descriptors after the newest evaluated, committed and applied batch.
    evaluated: Descriptor,
    committed: Descriptor,
    applied: Descriptor,

    /// Admitted inputs before dedupe.
    arrivals: Vec<Input>,
    requests: RequestTable,
    deferred_lookups: DeferredLookups,
    unfiltered_replies: VecDeque<UnfilteredReply>,
    recent_ids: RecentIds,
    sequencer: Sequencer,
    /// The reorder buffer: fetches finish in any order, and only the first batch is resolved.
    unresolved_batches: VecDeque<UnresolvedBatch>,
    resolved_batch_count: u64,
    /// The bundles that were resolved since a key or a range was last missing from the overlay, or eviction last ran.
    cached_bundle_count: usize,
    /// The completed fetches of ranges that are not in the overlay yet, each with the number of its batch.
    range_fetches: VecDeque<(u64, Fetch)>,
    /// The memory of the rows that were fetched for unapplied batches.
    fetched_bytes: usize,
    overlay: Overlay,
    /// The unapplied batches, of which the first `committed_batch_count` are committed.
    evaluated_batches: VecDeque<EvaluatedBatch>,
    committed_batch_count: usize,
    /// The number of `evaluated_batches` whose entries were polled.
    encoded_batch_count: usize,
    unapplied_bytes: usize,
    expansion: ExpansionState,
    upload_job: UploadJob,
    progress: ProgressMeter,

    ready_queries: VecDeque<Query>,
    waiting_reads: WaitingReads,
    /// It also holds the reads of expired keys that a full disk delays.
    long_polls: BTreeMap<PollKey, Query>,
    tasks: TaskState,
    parked: Option<Box<ParkedTasks>>,
    checkpoints: CheckpointState,
    /// Set from the start of a maintenance run until its batch is applied. Covers the batches that were not
    /// applied at the start.
    maintenance_floors: Option<Floors>,
    /// The memory of the records that the active maintenance run decodes, and then of those that it rewrites.
    sweep_reservation: Option<Reservation>,
    /// Whether the latest maintenance run left overdue or purged keys for the next one.
    has_expiry_backlog: bool,
    /// Whether a system bundle of the active maintenance run was emptied, so that the run must advance no cursor.
    is_trim_plan_void: bool,
    /// The deadlines that were written during the latest maintenance run.
    written_deadline_count: usize,
    expiry_grants: VecDeque<ExpiryGrant>,
    move_state: Option<Box<MoveState>>,
    /// Whether the database is in `Context::databases_awaiting_apply`.
    awaits_apply: bool,

    in_flight_bytes: usize,
    accounted_cache_bytes: usize,
    usage: DatabaseUsage,
    is_referenced: bool,
    /// Whether the database is in the pipeline's ready queue.
    pub is_ready: bool,
    /// Its position among the databases with large steps. It lasts until a request is complete, so that a bundle continues
    /// directly after its fetches, whose rows hold memory.
    pub heavy_ticket: Option<u64>,
}

impl Database {
    pub fn new(id: DatabaseId) -> Self {
        Self {
            id,
            load_state: LoadState::Unloaded,
            evaluated: Descriptor::default(),
            committed: Descriptor::default(),
            applied: Descriptor::default(),
            arrivals: Vec::new(),
            requests: RequestTable::default(),
            deferred_lookups: DeferredLookups::default(),
            unfiltered_replies: VecDeque::new(),
            recent_ids: RecentIds::default(),
            sequencer: Sequencer::default(),
            unresolved_batches: VecDeque::new(),
            resolved_batch_count: 0,
            cached_bundle_count: 0,
            range_fetches: VecDeque::new(),
            fetched_bytes: 0,
            overlay: Overlay::default(),
            evaluated_batches: VecDeque::new(),
            committed_batch_count: 0,
            encoded_batch_count: 0,
            unapplied_bytes: 0,
            expansion: ExpansionState::default(),
            upload_job: UploadJob::Absent,
            progress: ProgressMeter::default(),
            ready_queries: VecDeque::new(),
            waiting_reads: WaitingReads::default(),
            long_polls: BTreeMap::new(),
            tasks: TaskState::default(),
            parked: None,
            checkpoints: CheckpointState::default(),
            maintenance_floors: None,
            sweep_reservation: None,
            has_expiry_backlog: false,
            is_trim_plan_void: false,
            written_deadline_count: 0,
            expiry_grants: VecDeque::new(),
            move_state: None,
            awaits_apply: false,
            in_flight_bytes: 0,
            accounted_cache_bytes: 0,
            usage: DatabaseUsage::default(),
            is_referenced: false,
            is_ready: false,
            heavy_ticket: None,
        }
    }

    /// Performs the work that is possible now. Returns `true` if it stopped early to let other databases run.
    pub fn advance_stages(&mut self, context: &mut Context) -> Result<bool, StorageError> {
        self.tasks.start_turn();
        if self.load_state == LoadState::Unloaded {
            self.load_state = LoadState::Loading;
            let fences = (!context.gate.token_fences.is_loaded()).then(FenceSet::default);
            self.dispatch_task(Task::LoadDescriptor(Descriptor::default(), fences), Some(1), context)?;
        }
        let mut has_more_work = self.parked.is_some() && self.resume_parked_tasks(context)?;
        self.release_checkpoint_steps(context);
        self.filter_replies(context);
        let is_served = self.load_state == LoadState::Loaded && self.advance_move(context)?;
        if is_served {
            self.write_token_fences(context);
            self.resume_deferred_lookups(context)?;
            self.deduplicate_arrivals(context)?;
            has_more_work |= self.preload_new_requests(context)?;
            has_more_work |= self.execute_queries(context)?;
            self.start_read_group(context);
            self.start_due_maintenance(context)?;
            has_more_work |= self.evaluate_batches(context)?;
            self.freeze_due_buffer(context);
            // A refusal admits the other waiters of its request id again.
            has_more_work |= !self.arrivals.is_empty() || !self.ready_queries.is_empty();
            has_more_work |= self.has_unclaimed_lookup();
        }
        let awaits_apply = !self.evaluated_batches.is_empty()
            && (!is_served
                || self.do_reads_need_apply(context)
                || self.has_expiry_backlog
                || !self.checkpoints.waiting_steps.is_empty()
                // Bundles count against admission until they are applied.
                || (self.committed_batch_count > 0 && self.is_memory_short(context))
                || self.expansion.get_reserved_bytes() > 0
                || self.is_fetch_memory_full(context));
        match (std::mem::replace(&mut self.awaits_apply, awaits_apply), awaits_apply) {
            (false, true) => _ = context.databases_awaiting_apply.insert(self.id),
            (true, false) => _ = context.databases_awaiting_apply.remove(&self.id),
            _ => {}
        }
        self.account_cache(context);
        Ok(has_more_work || !self.unfiltered_replies.is_empty())
    }

    /// Returns whether expired keys stay in the store, because a disk has no space for their removal or a partition has failed.
    fn is_expiry_paused(&self, context: &Context) -> bool {
        self.is_base_maintenance_paused(context)
            || (!context.has_disk_space(self.id, DiskPriority::Expiry)
                && (self.expiry_grants.is_empty() || !context.has_disk_space(self.id, DiskPriority::Delete)))
    }

    fn get_maintenance_time_ms(&self, context: &Context) -> Option<u64> {
        let retry_time_ms = context.quorum_time.estimate_ms + PAUSED_EXPIRY_INTERVAL_MS;
        let min_expiry_time_ms = if self.is_expiry_paused(context) { retry_time_ms } else { 0 };
        let time_ms = self.applied.get_maintenance_time_ms(
            self.id,
            min_expiry_time_ms,
            self.get_purge_time_ms(context),
        )?;
        // A removal would take a sequence number, for which the deletion would wait again.
        let is_closed = context.backup_leases.is_closed(self.id, context.now.monotonic_us);
        Some(if is_closed { time_ms.max(retry_time_ms) } else { time_ms })
    }

    /// Returns whether a maintenance run can start now.
    fn is_maintenance_due(&self, context: &Context) -> bool {
        self.maintenance_floors.is_none()
            && self
                .get_maintenance_time_ms(context)
                .is_some_and(|due_ms| due_ms <= context.quorum_time.confirmed_ms)
    }

    /// Returns whether [`Self::advance_stages`] may have work after a commit or an apply.
    pub fn has_queued_work(&self) -> bool {
        !self.arrivals.is_empty()
            || !self.ready_queries.is_empty()
            || !self.sequencer.is_empty()
            || !self.unresolved_batches.is_empty()
            || self.awaits_apply
            || !self.waiting_reads.is_empty()
            || self.move_state.is_some()
            || self.committed.header.is_moving()
            || !self.checkpoints.waiting_steps.is_empty()
            || self.find_unassigned_checkpoint().is_some()
    }

    /// Advances the CLOCK hand by one row. Returns `false` once the hand has passed the whole database.
    pub fn advance_clock(&mut self, context: &mut Context) -> bool {
        // Only pinning sets the reference bits.
        self.cached_bundle_count = 0;
        let has_more_rows = self.overlay.advance_clock();
        if !has_more_rows {
            self.recent_ids.drop_idle_slices(context.now.monotonic_us, PRESSURE_SLICE_IDLE_US);
        }
        self.account_cache(context);
        has_more_rows
    }

    /// Returns whether the caller must drop the database: it is unused, and the store holds its whole state.
    pub fn try_unload(&mut self, context: &mut Context) -> bool {
        let is_unused = !std::mem::take(&mut self.is_referenced)
            && !self.is_ready
            && self.overlay.is_empty()
            && self.in_flight_bytes == 0
            && !self.tasks.has_jobs()
            && !self.has_parked_tasks()
            && self.evaluated_batches.is_empty()
            && !self.has_queued_work();
        if is_unused {
            release_bytes(&mut context.budget.cache.own_bytes, self.accounted_cache_bytes);
        }
        is_unused
    }

    /// Returns the load since the previous call, or `None` until the descriptor is loaded.
    pub fn take_load(&mut self) -> Option<DatabaseLoad> {
        let is_loaded = self.load_state == LoadState::Loaded;
        is_loaded.then(|| self.committed.get_load(self.id, std::mem::take(&mut self.usage)))
    }

    /// Like [`Self::take_load`], without resetting the usage.
    pub fn get_load(&self) -> Option<DatabaseLoad> {
        (self.load_state == LoadState::Loaded).then(|| self.committed.get_load(self.id, self.usage))
    }

    fn complete_task(
        &mut self,
        task: Task,
        is_inline: bool,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        match task {
            Task::LoadDescriptor(descriptor, fences) => {
                if let Some(fences) = fences {
                    context.gate.token_fences.complete_load(&fences);
                }
                self.load_state = LoadState::Loaded;
                self.start_stages(&descriptor.header);
                context.backup_leases.restore_closure(
                    self.id,
                    &descriptor.header,
                    context.quorum_time.estimate_ms,
                );
                self.parked = descriptor.contents.buffers.as_ref().map(|_| Box::default());
                self.evaluated = descriptor.clone();
                self.committed = descriptor.clone();
                self.applied = descriptor;
                self.schedule_maintenance(context);
            }
            Task::LoadSlice(load) => self.recent_ids.complete_slice(load),
            Task::FindRequests { indexes, records, filter, .. } => {
                self.complete_id_lookups(indexes, records, &filter, context)?
            }
            Task::Fetch { batch_number, fetch } => self.complete_fetch(batch_number, fetch, context),
            Task::Preload(preload) => self.complete_preload(*preload, context),
            Task::DecodeUpload { record, .. } => self.upload_job = UploadJob::Finished(record),
            Task::Read { query, read, output, .. } => {
                self.complete_read(query, read, output, is_inline, context)
            }
            Task::ReadGroup(tasks) => {
                tasks.into_iter().try_for_each(|task| self.complete_task(task, is_inline, context))?
            }
            Task::Lookup { query, reply: Err(outcome), .. } => {
                self.defer_lookup(DeferredLookup::Query(query), outcome, context)
            }
            Task::ReadFeed { query, reply, .. }
            | Task::Lookup { query, reply: Ok(reply), .. }
            | Task::ReadCheckpoint { query, reply, .. }
            | Task::ReadChunk { query, reply, .. } => {
                self.answer_query(query, reply, context);
            }
            Task::ScanForMaintenance(scan) => {
                self.has_expiry_backlog = scan.has_expiry_backlog;
                if let Some(reservation) = &mut self.sweep_reservation {
                    reservation
                        .release_bytes(reservation.get_size_bytes().saturating_sub(scan.plan.writes.len()));
                }
                if let Some(grant) = scan.expiry_grant {
                    self.expiry_grants.push_front(grant);
                }
                for keys in scan.overdue_keys.chunks(EXPIRY_BUNDLE_KEY_COUNT).map(<[Key]>::to_vec) {
                    self.sequencer.raise_commit_time(scan.time_ms);
                    self.sequencer.push_input(Input::Expiry(keys, Vec::new()), context);
                }
                self.sequencer.push_input(Input::Trim(Box::new(scan.plan)), context);
            }
            Task::ScanSchedule(_) | Task::EncodeEntry { .. } | Task::FreeValues(_) => {
                unreachable!("the pipeline completes the tasks of the shard")
            }
        }
        Ok(())
    }

    /// Starts the dedupe filter and the sequencer on a store whose state has `header`.
    fn start_stages(&mut self, header: &Header) {
        self.recent_ids = RecentIds::new(header.id_time_limit_ms);
        self.sequencer.restart_after_header(header.clone());
    }

    fn start_due_maintenance(&mut self, context: &mut Context) -> Result<(), StorageError> {
        if !self.is_maintenance_due(context) {
            return Ok(());
        }
        if !self.reserve_sweep_memory(context) && !self.is_maintenance_due(context) {
            self.schedule_maintenance(context);
            return Ok(());
        }
        let floors = self.evaluated_batches.iter().map(|batch| batch.floors);
        self.maintenance_floors = Some(floors.fold(Floors::default(), Floors::merge_floors));
        let mut scan = MaintenanceScan::new(
            self.applied.clone(),
            context.quorum_time.confirmed_ms,
            std::mem::take(&mut self.written_deadline_count),
        );
        scan.max_purge_row_count = self.start_purge_run(context);
        self.is_trim_plan_void = false;
        if self.is_expiry_paused(context) {
            scan.max_overdue_key_count = 0;
        } else if context.has_disk_space(self.id, DiskPriority::Growth) {
            self.expiry_grants.clear();
        } else if context.has_disk_space(self.id, DiskPriority::Expiry) {
            // A started run is always completed, so it is small.
            scan.max_overdue_key_count = EXPIRY_BUNDLE_KEY_COUNT;
        } else {
            scan.expiry_grant = self.expiry_grants.pop_front();
        }
        self.dispatch_task(Task::ScanForMaintenance(Box::new(scan)), None, context)
    }

    /// Schedules the database again if the timer was early. The next turn starts a run that is due.
    pub fn handle_maintenance_timer(&mut self, context: &mut Context) {
        if !self.is_maintenance_due(context) {
            self.schedule_maintenance(context);
        }
    }

    /// An active maintenance run schedules the next one when its batch is applied, and a load when it is complete.
    fn schedule_maintenance(&mut self, context: &mut Context) {
        if self.maintenance_floors.is_some() || self.load_state != LoadState::Loaded {
            return;
        }
        self.reserve_purge_run(context);
        if let Some(time_ms) = self.get_maintenance_time_ms(context) {
            context.schedule.schedule_database(self.id, time_ms);
        }
    }

    fn charge_memory(&mut self, size_bytes: usize, context: &mut Context) {
        self.in_flight_bytes += size_bytes;
        context.budget.in_flight.own_bytes += size_bytes;
    }

    fn release_memory(&mut self, size_bytes: usize, context: &mut Context) {
        release_bytes(&mut self.in_flight_bytes, size_bytes);
        release_bytes(&mut context.budget.in_flight.own_bytes, size_bytes);
    }

    fn account_cache(&mut self, context: &mut Context) {
        let descriptor_sizes =
            [&self.evaluated, &self.committed, &self.applied].map(Descriptor::measure_lists);
        let size_bytes = DATABASE_OVERHEAD_BYTES
            + descriptor_sizes.iter().sum::<usize>()
            + self.overlay.get_memory_bytes()
            + self.measure_base_cache()
            + self.recent_ids.get_memory_bytes();
        context.budget.cache.own_bytes += size_bytes;
        release_bytes(
            &mut context.budget.cache.own_bytes,
            std::mem::replace(&mut self.accounted_cache_bytes, size_bytes),
        );
    }
}
