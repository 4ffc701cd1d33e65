//! Decides where the tasks of a database run: on the event loop if they are small and cached, and otherwise in a job.

use std::collections::VecDeque;
use std::mem::take;
use std::sync::LazyLock;

use bytes::Bytes;
use itertools::izip;
use kuroshio_proto::UnknownReason;
use kuroshio_state::format::layout::StoreView;
use kuroshio_state::inline_snapshot::InlineSnapshot;
use kuroshio_state::work::estimate_copy_ns;
use kuroshio_storage::{ReadError, ReadMode, StorageError, StoreSnapshot};

use super::Database;
use crate::context::Context;
use crate::gate::{Waiter, encode_unknown};
use crate::job::{BaseAccess, Continuation, PipelineJob, Task};

/// The inline store reads of one turn, in units of `job_read_count`. Further reads become jobs.
const TURN_INLINE_TASK_COUNT: usize = 2;
/// The work of a cached read of both buffers of a database with partitions.
const BUFFER_READ_NS: u64 = 4000;
/// After this many consecutive tasks whose rows were not cached, only one in this many is tried on the event loop.
const COLD_TASK_COUNT: usize = 8;

static EXPIRED_REPLY: LazyLock<Bytes> = LazyLock::new(|| {
    encode_unknown(
        UnknownReason::Timeout,
        "the request's store read did not start before its deadline".to_owned(),
    )
});

#[derive(Default)]
struct JobQueue {
    /// The jobs beyond `max_database_job_count`.
    waiting_jobs: VecDeque<PipelineJob>,
    running_job_count: usize,
}

#[derive(Default)]
pub(super) struct TaskState {
    /// By [`get_queue_index`].
    job_queues: [JobQueue; 3],
    /// The waiting and running jobs that are reads.
    pub read_job_count: usize,
    /// The waiting and running jobs that are fetches, and the time since which none of them has finished.
    fetch_job_count: usize,
    fetch_progress_us: u64,
    /// The reads of the current turn that will share a job, and their store reads.
    read_group: Vec<Task>,
    group_read_count: usize,
    /// The store reads that the current turn performed on the event loop, and their size.
    inline_read_count: usize,
    inline_read_bytes: usize,
    /// The tasks that needed stored rows since one found them all cached.
    cold_task_count: usize,
}

impl TaskState {
    pub fn start_turn(&mut self) {
        (self.inline_read_count, self.inline_read_bytes) = (0, 0);
    }

    /// Returns the time for which fetches have been waiting without any result.
    pub fn get_fetch_delay_us(&self, now_us: u64) -> u64 {
        if self.fetch_job_count == 0 { 0 } else { now_us.saturating_sub(self.fetch_progress_us) }
    }

    pub fn has_jobs(&self) -> bool {
        self.job_queues.iter().any(|queue| queue.running_job_count > 0)
    }
}

fn is_read(task: &Task) -> bool {
    matches!(task, Task::Read { .. } | Task::ReadGroup(_))
}

fn is_fetch(task: &Task) -> bool {
    matches!(task, Task::Fetch { .. } | Task::Preload(_))
}

/// Reads and feed pages may run at a low priority, so each has a queue of its own, and a commit waits behind neither.
fn get_queue_index(task: &Task) -> usize {
    if matches!(task, Task::ReadFeed { .. }) { 2 } else { usize::from(is_read(task)) }
}

impl Database {
    /// Completes `task` now if `read_count` is small and its data is cached, and otherwise passes it to a job.
    pub(super) fn dispatch_task(
        &mut self,
        mut task: Task,
        read_count: Option<usize>,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        if self.parked.is_some() && task.reads_partitioned_sections() {
            return self.dispatch_partitioned_task(task, read_count, context);
        }
        let max_read_count = context.config.job_read_count;
        if let Some(read_count) = read_count.filter(|read_count| *read_count <= max_read_count) {
            match self.try_execute_inline(&mut task, read_count, None, context) {
                Ok(()) => return self.complete_task(task, true, context),
                Err(ReadError::NotCached) => {}
                Err(error) => return Err(error.into_storage_error()),
            }
            if matches!(&task, Task::Read { request, .. } if request.ranges.is_empty()) {
                self.tasks.read_group.push(task);
                self.tasks.group_read_count += read_count.max(1);
                if self.tasks.group_read_count >= max_read_count {
                    self.start_read_group(context);
                }
                return Ok(());
            }
        }
        self.start_job(task, context);
        Ok(())
    }

    /// Fails with `NotCached` if `task` needs a job.
    pub(super) fn try_execute_inline(
        &mut self,
        task: &mut Task,
        read_count: usize,
        access: Option<&BaseAccess>,
        context: &mut Context,
    ) -> Result<(), ReadError> {
        let state = &mut self.tasks;
        // These tasks share no job, so they would be slow as jobs. The slices of their stages bound them instead.
        let is_sliced = access.is_some() && matches!(task, Task::Preload(_) | Task::Read { .. });
        if read_count > 0
            && !is_sliced
            && state.inline_read_count >= context.config.job_read_count * TURN_INLINE_TASK_COUNT
        {
            return Err(ReadError::NotCached);
        }
        let needs_rows =
            read_count > 0 && matches!(task, Task::Fetch { .. } | Task::Preload(_) | Task::Read { .. });
        if needs_rows {
            state.cold_task_count += 1;
            if state.cold_task_count > COLD_TASK_COUNT
                && !state.cold_task_count.is_multiple_of(COLD_TASK_COUNT)
            {
                return Err(ReadError::NotCached);
            }
        }
        match is_sliced {
            true => context.work.charge_work(BUFFER_READ_NS * read_count as u64),
            false => state.inline_read_count += read_count,
        }
        let key_space = context.get_key_space(self.id);
        let snapshot: &dyn StoreSnapshot = match access {
            Some(access) => &*access.snapshot,
            None => &**context.get_snapshot(),
        };
        let snapshot = InlineSnapshot::new(snapshot, state.inline_read_bytes);
        let result = task
            .attempt_task(access, StoreView { snapshot: &snapshot, key_space, mode: ReadMode::CachedOnly });
        let read_bytes = snapshot.into_read_bytes() - state.inline_read_bytes;
        state.inline_read_bytes += read_bytes;
        context.work.charge_work(estimate_copy_ns(read_bytes + task.measure_result()));
        if needs_rows && result != Err(ReadError::NotCached) {
            state.cold_task_count = 0;
        }
        result
    }

    /// Must follow the reads of a turn, because they were captured for its snapshot.
    pub(super) fn start_read_group(&mut self, context: &mut Context) {
        if take(&mut self.tasks.group_read_count) > 0 {
            let tasks = take(&mut self.tasks.read_group);
            self.start_job(Task::ReadGroup(tasks), context);
        }
    }

    pub(super) fn start_job(&mut self, task: Task, context: &mut Context) {
        let job = context.build_job(self.id, task);
        self.queue_job(job, context);
    }

    pub(super) fn queue_job(&mut self, job: PipelineJob, context: &mut Context) {
        self.tasks.read_job_count += usize::from(is_read(&job.task));
        if is_fetch(&job.task) {
            if self.tasks.fetch_job_count == 0 {
                self.tasks.fetch_progress_us = context.now.monotonic_us;
            }
            self.tasks.fetch_job_count += 1;
        }
        let queue = &mut self.tasks.job_queues[get_queue_index(&job.task)];
        if queue.running_job_count < context.config.max_database_job_count {
            queue.running_job_count += 1;
            context.start_job(job);
        } else {
            queue.waiting_jobs.push_back(job);
        }
    }

    /// A suspended read continues on its snapshot until its deadline. It keeps its position among the running jobs.
    pub fn handle_job_result(
        &mut self,
        task: Task,
        mut continuation: Option<Continuation>,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        if let Task::Read { query, read, .. } = &task {
            continuation.take_if(|_| {
                read.is_suspended() && context.now.monotonic_us >= context.gate.get_deadline_us(&query.waiter)
            });
        }
        if let Some(Continuation::Slice(snapshot, access)) = continuation {
            let key_space = context.get_key_space(self.id);
            context.start_job(match access {
                Some(access) => PipelineJob::new_partitioned(key_space, access, task),
                None => PipelineJob::new(key_space, snapshot, task),
            });
            return Ok(());
        }
        self.tasks.read_job_count -= usize::from(is_read(&task));
        if is_fetch(&task) {
            self.tasks.fetch_job_count -= 1;
            self.tasks.fetch_progress_us = context.now.monotonic_us;
        }
        self.start_next_job(get_queue_index(&task), context);
        let Some(Continuation::Fetch(access)) = continuation else {
            return self.complete_task(task, false, context);
        };
        self.park_task(Box::new(task), access, context);
        Ok(())
    }

    /// Replaces a finished job of the queue at `queue_index` with the first waiting one that still has work.
    fn start_next_job(&mut self, queue_index: usize, context: &mut Context) {
        while let Some(job) = self.tasks.job_queues[queue_index].waiting_jobs.pop_front() {
            if let Some(job) = self.drop_expired_requests(job, context) {
                return context.start_job(job);
            }
        }
        self.tasks.job_queues[queue_index].running_job_count -= 1;
    }

    /// Ends the id lookups and feed reads of `job` that are past their deadline, and returns the job if it still has work.
    /// Their replies would reach nobody, and their retries would wait behind them and expire too.
    fn drop_expired_requests(&mut self, mut job: PipelineJob, context: &mut Context) -> Option<PipelineJob> {
        let is_expired = |waiter: &Waiter, context: &Context| {
            context.now.monotonic_us >= context.gate.get_deadline_us(waiter)
        };
        match *job.task {
            Task::FindRequests { ref mut ids, ref mut indexes, ref mut reservations, .. } => {
                for (id, index, reservation) in izip!(take(ids), take(indexes), take(reservations)) {
                    if is_expired(self.requests[index].find_last_waiter(&context.gate), context) {
                        self.progress.lookup_count -= 1;
                        context.metrics.refused_count += 1;
                        self.fail_request(index, &EXPIRED_REPLY, context);
                    } else {
                        ids.push(id);
                        indexes.push(index);
                        reservations.push(reservation);
                    }
                }
                (!ids.is_empty()).then_some(job)
            }
            Task::Lookup { query, .. } | Task::ReadFeed { query, .. }
                if is_expired(&query.waiter, context) =>
            {
                context.metrics.refused_count += 1;
                self.answer_query(query, EXPIRED_REPLY.clone(), context);
                None
            }
            _ => Some(job),
        }
    }
}
