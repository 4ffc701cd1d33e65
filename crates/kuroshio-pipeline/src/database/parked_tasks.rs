//! Runs the tasks of a database with partitions, and *parks* each with its snapshot while it waits for fetches.
//!
//! A parked task holds no thread and no position among the database's jobs. It runs again once all its fetches have returned.
//! If one has failed, the task ends without a result, so a record that cannot be fetched is never taken for absent. Its
//! requests start again if a checkpoint has outdated the snapshot, and otherwise get `unavailable`.

use std::collections::VecDeque;
use std::sync::Arc;

use kuroshio_proto::{BaseError, BaseResult, DatabaseId, OrderedSlab, UnknownReason};
use kuroshio_state::partitioned_snapshot::{BaseCache, PartitionedSnapshot};
use kuroshio_state::read::UnappliedRows;
use kuroshio_state::work::OPERATION_NS;
use kuroshio_storage::{ReadError, StorageError};

use super::Database;
use crate::context::Context;
use crate::gate::{Query, encode_unknown};
use crate::job::{BaseAccess, PipelineJob, Task};
use crate::requests::RequestIndex;
use crate::sequencer::Input;

/// The timeout of a fetch for a stamped bundle, for which all later ones wait.
const STAMPED_TIMEOUT_MS: u32 = 250;
/// The timeout of any other fetch.
const FETCH_TIMEOUT_MS: u32 = 2000;
/// The time after a failed maintenance run for which later runs only trim the history.
const MAINTENANCE_PAUSE_US: u64 = 1_000_000;
/// The estimated size of the awaited pages at which a database starts no further read, or takes no further bundle.
const MAX_AWAITED_BYTES: usize = 32 << 20;

struct ParkedTask {
    task: Box<Task>,
    access: BaseAccess,
    unfinished_fetch_count: usize,
    /// The first failure, with the name of its partition.
    failure: Option<(Arc<str>, BaseError)>,
    /// Its part of [`ParkedTasks::awaited_bytes`].
    awaited_bytes: usize,
    /// The memory of its fetched records, which is charged to the database.
    charged_bytes: usize,
}

/// The task that waits for a fetch.
pub(crate) struct FetchOwner {
    pub database: DatabaseId,
    task_index: usize,
    /// The index of the fetch in its round.
    fetch_index: usize,
    partition_name: Arc<str>,
}

/// A database has it from the first moment at which one of its snapshots can have partitions.
#[derive(Default)]
pub(super) struct ParkedTasks {
    cache: Arc<BaseCache>,
    tasks: OrderedSlab<ParkedTask>,
    /// The tasks whose fetches have all returned.
    ready_indexes: VecDeque<usize>,
    /// The requests whose ids have no record, and whose preloads have yet to start.
    pub new_requests: VecDeque<RequestIndex>,
    /// By whether the tasks serve bundles.
    awaited_bytes: [usize; 2],
    /// The monotonic time until which maintenance reads no partition.
    maintenance_pause_end_us: u64,
}

fn serves_bundles(task: &Task) -> bool {
    matches!(task, Task::Preload(_) | Task::FindRequests { .. } | Task::Fetch { .. })
}

impl Database {
    pub(super) fn has_parked_tasks(&self) -> bool {
        self.parked.as_ref().is_some_and(|parked| !parked.tasks.is_empty() || !parked.new_requests.is_empty())
    }

    pub(super) fn measure_base_cache(&self) -> usize {
        self.parked.as_ref().map_or(0, |parked| parked.cache.get_memory_bytes())
    }

    /// Returns whether further bundles, or further reads, may add their fetches.
    pub(super) fn has_fetch_capacity(&self, is_bundle: bool) -> bool {
        self.parked
            .as_ref()
            .is_none_or(|parked| parked.awaited_bytes[usize::from(is_bundle)] < MAX_AWAITED_BYTES)
    }

    /// Returns whether maintenance must neither expire, purge nor erase, because a partition has failed it.
    pub(super) fn is_base_maintenance_paused(&self, context: &Context) -> bool {
        self.parked.as_ref().is_some_and(|parked| context.now.monotonic_us < parked.maintenance_pause_end_us)
    }

    pub(super) fn pause_base_maintenance(&mut self, context: &Context) {
        self.parked.get_or_insert_default().maintenance_pause_end_us =
            context.now.monotonic_us + MAINTENANCE_PAUSE_US;
    }

    /// Like [`Self::dispatch_task`], for a task that reads partitioned sections.
    pub(super) fn dispatch_partitioned_task(
        &mut self,
        mut task: Task,
        read_count: Option<usize>,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let cache = self.parked.get_or_insert_default().cache.clone();
        let snapshot =
            PartitionedSnapshot::new(context.get_snapshot().clone(), context.get_key_space(self.id), cache);
        let read_count = read_count.filter(|read_count| *read_count <= context.config.job_read_count);
        let access = BaseAccess {
            snapshot: Arc::new(snapshot),
            ticket: self.overlay.start_load(),
            is_small: read_count.is_some(),
        };
        let result = read_count.map_or(Err(ReadError::NotCached), |read_count| {
            self.try_execute_inline(&mut task, read_count, Some(&access), context)
        });
        self.continue_partitioned_task(task, access, result, context)
    }

    /// Continues `task` after an attempt on the event loop with `result`.
    fn continue_partitioned_task(
        &mut self,
        task: Task,
        access: BaseAccess,
        result: Result<(), ReadError>,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        match result {
            Ok(()) => return self.complete_task(task, self.overlay.is_load_current(access.ticket), context),
            Err(ReadError::Storage(error)) => return Err(error),
            Err(ReadError::NeedsBase) => self.park_task(Box::new(task), access, context),
            Err(ReadError::NotCached) => {
                let job = PipelineJob::new_partitioned(context.get_key_space(self.id), access, task);
                self.queue_job(job, context);
            }
        }
        Ok(())
    }

    /// Starts the fetches of what `task` has lacked in its last attempt.
    pub(super) fn park_task(&mut self, task: Box<Task>, access: BaseAccess, context: &mut Context) {
        let timeout_ms =
            if matches!(*task, Task::Fetch { .. }) { STAMPED_TIMEOUT_MS } else { FETCH_TIMEOUT_MS };
        let (fetches, awaited_bytes) =
            access.snapshot.plan_fetches(context.metrics.base_fetch_count, timeout_ms);
        context.metrics.base_fetch_count += fetches.len() as u64;
        context.work.charge_work(OPERATION_NS * fetches.len() as u64);
        let charged_bytes = access.snapshot.get_fetched_bytes();
        self.charge_memory(charged_bytes, context);
        let parked = self.parked.get_or_insert_default();
        parked.awaited_bytes[usize::from(serves_bundles(&task))] += awaited_bytes;
        let unfinished_fetch_count = fetches.len();
        let task_index = parked.tasks.insert(ParkedTask {
            task,
            access,
            unfinished_fetch_count,
            failure: None,
            awaited_bytes,
            charged_bytes,
        });
        for (fetch_index, fetch) in fetches.into_iter().enumerate() {
            let partition_name = fetch.partition.name.clone();
            context
                .fetch_owners
                .insert(fetch.id, FetchOwner { database: self.id, task_index, fetch_index, partition_name });
            context.base_fetches.push(fetch);
        }
    }

    pub fn handle_base_result(&mut self, owner: FetchOwner, result: BaseResult, context: &mut Context) {
        let parked = self.parked.as_mut().expect("a database with a parked task stays loaded");
        let task = &mut parked.tasks[owner.task_index];
        match result {
            Ok(page) => task.access.snapshot.insert_page(owner.fetch_index, page),
            Err(error) => _ = task.failure.get_or_insert((owner.partition_name, error)),
        }
        task.unfinished_fetch_count -= 1;
        if task.unfinished_fetch_count == 0 {
            parked.ready_indexes.push_back(owner.task_index);
        }
        let fetched_bytes = task.access.snapshot.get_fetched_bytes();
        let added_bytes = fetched_bytes - std::mem::replace(&mut task.charged_bytes, fetched_bytes);
        self.charge_memory(added_bytes, context);
    }

    /// Continues a slice of the tasks whose fetches have returned. Returns whether some remain.
    pub(super) fn resume_parked_tasks(&mut self, context: &mut Context) -> Result<bool, StorageError> {
        context.work.start_slice();
        while let Some(parked) = self.parked.as_mut().filter(|parked| !parked.ready_indexes.is_empty()) {
            let Some(index) = parked.ready_indexes.pop_front_if(|_| !context.work.is_slice_spent()) else {
                return Ok(true);
            };
            let ParkedTask { mut task, access, failure, awaited_bytes, charged_bytes, .. } =
                parked.tasks.remove(index);
            parked.awaited_bytes[usize::from(serves_bundles(&task))] -= awaited_bytes;
            self.release_memory(charged_bytes, context);
            context.work.charge_work(OPERATION_NS);
            if let Some((name, error)) = failure {
                let is_outdated = access.snapshot.get_layout() != self.committed.get_buffer_layout();
                let message = (!is_outdated)
                    .then(|| format!("partition {name} of the database is unavailable: {error}"));
                context.metrics.failed_task_count += u64::from(!is_outdated);
                self.abandon_task(*task, message, context)?;
                continue;
            }
            // Most records are now in memory, so the attempt counts no store read.
            let result = match access.is_small {
                true => self.try_execute_inline(&mut task, 0, Some(&access), context),
                false => Err(ReadError::NotCached),
            };
            self.continue_partitioned_task(*task, access, result, context)?;
        }
        Ok(false)
    }

    /// Ends `task` after a failed fetch. Its requests fail with `message`, or start again without one.
    fn abandon_task(
        &mut self,
        task: Task,
        message: Option<String>,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        match task {
            Task::Fetch { batch_number, fetch } => {
                self.handle_failed_fetch(batch_number, message.filter(|_| fetch.is_required()), context);
                self.complete_fetch(batch_number, fetch, context);
            }
            Task::Preload(preload) => self.abandon_preload(*preload, message, context)?,
            // The failure of one id must not fail the others.
            Task::FindRequests { ids, indexes, .. } if ids.len() > 1 && message.is_some() => {
                self.progress.lookup_count -= ids.len();
                ids.into_iter()
                    .zip(indexes)
                    .try_for_each(|request| self.start_id_lookups(vec![request], context))?;
            }
            Task::FindRequests { indexes, .. } => {
                self.progress.lookup_count -= indexes.len();
                for index in indexes {
                    match message.clone() {
                        Some(message) => self.fail_request(
                            index,
                            &encode_unknown(UnknownReason::Unavailable, message),
                            context,
                        ),
                        None => self.arrivals.push(Input::Request(index)),
                    }
                }
            }
            Task::Read { query, read, .. } => {
                self.end_read_attempt(&read, context);
                self.abandon_query(query, message, context);
            }
            Task::ReadFeed { query, .. } | Task::Lookup { query, .. } => {
                self.abandon_query(query, message, context)
            }
            Task::ScanForMaintenance(scan) => {
                (self.maintenance_floors, self.sweep_reservation) = (None, None);
                scan.expiry_grant.into_iter().for_each(|grant| self.expiry_grants.push_front(grant));
                if message.is_some() {
                    self.pause_base_maintenance(context);
                }
                self.schedule_maintenance(context);
            }
            _ => unreachable!("the task reads no partitioned section"),
        }
        Ok(())
    }

    fn abandon_query(&mut self, query: Query, message: Option<String>, context: &mut Context) {
        match message {
            Some(message) => {
                self.answer_query(query, encode_unknown(UnknownReason::Unavailable, message), context)
            }
            None => self.queue_query(query),
        }
    }
}
