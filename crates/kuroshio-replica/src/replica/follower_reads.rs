//! Serves reads and pages of the change feed from the committed state of a replica that does not lead.
//!
//! A strong read, and one whose `min_sequence` the state has not reached, first waits for a read index. Small reads of
//! cached rows run on the event loop. A long read takes one job per slice, so that other databases get their turns, and it
//! ends at its deadline. A read of a large database fetches from its partitions. Every request without a result here, including each refusal, is left to the leader.

use std::collections::BTreeMap;
use std::mem::take;
use std::task::Poll;

use kuroshio_admission::ResultLimit;
use kuroshio_proto::{
    Authentication, BaseResult, DatabaseId, Flow, Operation, ReplyAddress, RequestClass, Route, ShardReply,
    ShardRequest,
};
use kuroshio_state::{CommittedView, ReadProgress, SnapshotRead};
use kuroshio_storage::StorageError;

use super::follower_fetches::FollowerFetches;
use super::read_index::{Confirmation, ReadIndexQueue};
use super::unapplied_entries::UnappliedEntries;
use crate::context::Context;
use crate::job::{Completion, JobKind};
use crate::{Replica, ReplicaOutput};

const MAX_READ_COUNT: usize = 1 << 13;
const READS_PER_JOB: usize = 64;
/// Each read of ranges may take a whole slice.
const RANGE_READS_PER_JOB: usize = 8;
/// The reads of one database that continue after their first slice. The leader, which has a queue, gets the others.
const MAX_LONG_READ_COUNT: usize = 16;
/// The store reads that one turn performs on the event loop, in units of `job_read_count`. More would delay the
/// acknowledgments of entries. See `journal/measurements/follower-reads.md`.
const TURN_INLINE_TASK_COUNT: usize = 4;
/// The number by which a database's suspended reads may exceed its answered ones, before a turn tries no more of them.
const MAX_INLINE_FAILURE_COUNT: usize = 4;
/// The time for which a long poll waits here for an event. Only the leader can tell that there is none.
const POLL_TIMEOUT_US: u64 = 20_000;

pub(super) struct QueuedRead {
    address: ReplyAddress,
    database: DatabaseId,
    /// The class of its jobs. The host limits and demotes those of clients, whatever their consistency, but not the pages of a
    /// read replica, which will end the overload.
    job_class: RequestClass,
    authentication: Option<Authentication>,
    read: SnapshotRead,
    limit: ResultLimit,
    arrival_us: u64,
    deadline_us: u64,
    /// The log index of its read index, once the commit index has reached that.
    read_index: Option<u64>,
    /// Whether it counts in `long_read_counts`.
    is_long: bool,
}

impl AsRef<SnapshotRead> for QueuedRead {
    fn as_ref(&self) -> &SnapshotRead {
        &self.read
    }
}

/// The reads of a job, each with the result of its slice, and with its view if it has further ones.
pub(crate) struct ServedReads(Vec<(QueuedRead, ReadProgress, Option<CommittedView>)>);

#[derive(Default)]
pub(super) struct FollowerReads {
    /// The reads that the next view of their database may serve.
    ready: BTreeMap<DatabaseId, Vec<QueuedRead>>,
    pub read_indexes: ReadIndexQueue<QueuedRead>,
    /// The long polls that wait for the next batch of their database.
    held_polls: BTreeMap<DatabaseId, Vec<QueuedRead>>,
    unanswered_count: usize,
    long_read_counts: BTreeMap<DatabaseId, usize>,
    unapplied_entries: UnappliedEntries,
    fetches: FollowerFetches<QueuedRead>,
    /// The reads whose fetches have returned.
    resumed: Vec<(QueuedRead, CommittedView)>,
}

impl FollowerReads {
    /// Returns whether the next turn would continue to prepare or to serve reads.
    pub fn has_backlog(&self) -> bool {
        !self.ready.is_empty() || !self.resumed.is_empty()
    }

    /// Returns the monotonic time at which a waiting read needs a turn.
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        let timeouts_us = self.held_polls.values().flatten().map(|poll| poll.arrival_us + POLL_TIMEOUT_US);
        timeouts_us.chain(self.read_indexes.get_next_deadline_us()).min()
    }

    fn push_ready_read(&mut self, read: QueuedRead) {
        self.ready.entry(read.database).or_default().push(read);
    }

    /// Makes the held polls of the changed databases ready. Returns whether the index has reached the commit index.
    fn index_committed_entries(&mut self, context: &Context) -> Result<bool, StorageError> {
        self.unapplied_entries.index_committed_entries(context, |database| {
            if let Some(polls) = self.held_polls.remove(&database) {
                self.ready.entry(database).or_default().extend(polls);
            }
        })
    }

    /// Returns whether the indexed state may have a fence for the token of `read`. The gateway's token lease covers a read
    /// without a read index.
    fn may_be_fenced(&self, read: &QueuedRead) -> bool {
        let (Some(read_index), Some(authentication)) = (read.read_index, read.authentication) else {
            return false;
        };
        read_index < self.unapplied_entries.last_fence_index
            || self.read_indexes.get_fences().check_request(authentication, read.address.node).is_err()
    }
}

impl Replica {
    /// Queues `request` if a follower may answer it, and redirects it otherwise.
    pub(super) fn handle_follower_request(&mut self, address: ReplyAddress, request: &ShardRequest) {
        if request.allows_follower
            && self.context.is_caught_up()
            && self.follower_reads.unanswered_count < MAX_READ_COUNT
            && let Ok(operation) = Operation::decode_request(&request.operation)
            && let max_result_bytes = operation.get_max_result_bytes()
            && let Some(mut read) = SnapshotRead::from_operation(operation, request.max_revision)
        {
            read.require_current_history(request.route.database, self.context.raft.term);
            read.attach_base_cache(&self.follower_reads.fetches.cache);
            let arrival_us = self.context.clock.now.monotonic_us;
            let queued = QueuedRead {
                address,
                database: request.route.database,
                job_class: if request.class == RequestClass::Control {
                    request.class
                } else {
                    RequestClass::EventualRead
                },
                authentication: request.authentication,
                read,
                limit: self.context.budget.build_result_limit(address.node, max_result_bytes),
                arrival_us,
                deadline_us: arrival_us + u64::from(request.timeout_ms) * 1000,
                read_index: None,
                is_long: false,
            };
            self.follower_reads.unanswered_count += 1;
            match queued.read.requires_read_index() {
                true => self.follower_reads.read_indexes.push_read(queued),
                false => self.follower_reads.push_ready_read(queued),
            }
        } else {
            self.redirect_requests([address]);
        }
    }

    pub(super) fn advance_follower_reads(&mut self) -> Result<(), StorageError> {
        self.follower_reads.unapplied_entries.remove_applied_entries(&self.context);
        if self.follower_reads.unanswered_count == 0 {
            return Ok(());
        }
        self.release_waiting_reads();
        self.resume_fetched_reads()?;
        if !self.context.is_caught_up() || self.role.is_removing() {
            let reads = take(&mut self.follower_reads.ready).into_values().flatten();
            reads.for_each(|read| self.finish_follower_read(&read, None));
        } else if self.follower_reads.index_committed_entries(&self.context)?
            && self.follower_reads.has_backlog()
        {
            self.start_ready_reads()?;
        }
        let leader =
            self.election.last_leader.filter(|_| self.get_leader().is_some() && !self.role.is_leader());
        self.follower_reads.read_indexes.send_request(&mut self.context, leader);
        Ok(())
    }

    fn release_waiting_reads(&mut self) {
        let (commit_index, now_us) =
            (self.context.raft.raft_log.committed, self.context.clock.now.monotonic_us);
        while let Some((confirmation, reads)) =
            self.follower_reads.read_indexes.pop_reads(commit_index, now_us)
        {
            for mut queued in reads {
                let Some(Confirmation { committed, current_time_ms }) = confirmation else {
                    self.finish_follower_read(&queued, None);
                    continue;
                };
                queued.read_index = Some(committed.index);
                queued.read.confirm_state(current_time_ms);
                self.follower_reads.push_ready_read(queued);
            }
        }
        let mut expired_polls = Vec::new();
        self.follower_reads.held_polls.retain(|_, polls| {
            expired_polls.extend(polls.extract_if(.., |poll| now_us >= poll.arrival_us + POLL_TIMEOUT_US));
            !polls.is_empty()
        });
        expired_polls.iter().for_each(|poll| self.finish_follower_read(poll, None));
    }

    fn start_ready_reads(&mut self) -> Result<(), StorageError> {
        // The snapshot is taken here, so that an install or a removal that begins later does not affect it.
        let (shard, base) = (self.context.config.shard, self.context.store.handle.take_snapshot());
        let mut allowed_row_count = self.context.config.pipeline.slice_row_count;
        let mut allowed_read_count = TURN_INLINE_TASK_COUNT * self.context.config.pipeline.job_read_count;
        let mut pages = Vec::new();
        for (database, reads) in take(&mut self.follower_reads.ready) {
            let applied = CommittedView::from_snapshot(shard, database, base.clone());
            let index = &mut self.follower_reads.unapplied_entries.index;
            let mut committed = Poll::Ready(None);
            if reads.iter().any(|queued| !queued.read.is_feed_request()) {
                let budget = self.context.budget.get_result_budget();
                committed =
                    index.build_view(Route { shard, database }, &base, budget, &mut allowed_row_count)?;
            }
            let Poll::Ready(committed) = committed else {
                self.follower_reads.ready.insert(database, reads);
                continue;
            };
            // The rows of one database may be cold, so its reads share no job with those of another. Feed pages are recent.
            let (mut lookups, mut scans, mut allowed_failure_count) =
                (Vec::new(), Vec::new(), MAX_INLINE_FAILURE_COUNT);
            for mut queued in reads {
                if (queued.read_index.is_some() && committed.is_none())
                    || self.follower_reads.may_be_fenced(&queued)
                {
                    self.finish_follower_read(&queued, None);
                    continue;
                }
                queued.read.capture_unapplied_events(&self.follower_reads.unapplied_entries.index, database);
                let is_page = queued.read.is_feed_request();
                let view = committed.as_ref().filter(|_| !is_page).unwrap_or(&applied);
                let mut progress = ReadProgress::Suspended;
                if is_page || allowed_failure_count > 0 {
                    progress = self.read_inline(&mut queued, view, &mut allowed_read_count)?;
                }
                match progress {
                    ReadProgress::Suspended if is_page => pages.push((queued, view.clone())),
                    ReadProgress::Suspended if queued.job_class == RequestClass::Control => {
                        self.start_read_jobs(vec![(queued, view.clone())], 1)
                    }
                    ReadProgress::Suspended => {
                        allowed_failure_count = allowed_failure_count.saturating_sub(1);
                        if queued.read.is_scan() { &mut scans } else { &mut lookups }
                            .push((queued, view.clone()));
                    }
                    progress => {
                        allowed_failure_count += 1;
                        let view = (progress == ReadProgress::NeedsBase).then(|| view.clone());
                        self.handle_read_progress(queued, progress, view);
                    }
                }
            }
            self.start_read_jobs(lookups, READS_PER_JOB);
            self.start_read_jobs(scans, RANGE_READS_PER_JOB);
        }
        self.start_read_jobs(pages, READS_PER_JOB);
        Ok(())
    }

    /// Tries `queued` on the event loop, if it is small and `allowed_read_count` covers it.
    fn read_inline(
        &self,
        queued: &mut QueuedRead,
        view: &CommittedView,
        allowed_read_count: &mut usize,
    ) -> Result<ReadProgress, StorageError> {
        let mut read_count = self.context.config.pipeline.job_read_count.min(*allowed_read_count);
        *allowed_read_count -= read_count;
        let progress = queued.read.read_cached_slice(view, &queued.limit, &mut read_count);
        *allowed_read_count += read_count;
        progress
    }

    /// Unless they are feed requests, all `reads` have the same view.
    fn start_read_jobs(&mut self, mut reads: Vec<(QueuedRead, CommittedView)>, job_read_count: usize) {
        while !reads.is_empty() {
            let reads = reads.split_off(reads.len().saturating_sub(job_read_count));
            let (first, mut prefetched) = (&reads[0].0, reads[0].1.clone());
            let flow = (!first.database.is_system() && !first.read.is_feed_request())
                .then_some(Flow { database: first.database, class: first.job_class });
            let prefetch =
                flow.and_then(|_| prefetched.attach_prefetch(reads.iter().map(|(queued, _)| &queued.read)));
            let prefetched = prefetch.is_some().then_some(prefetched);
            self.context.outbox.start_flow_job(JobKind::Read, flow, prefetch, None, move || {
                let mut results = Vec::with_capacity(reads.len());
                for (mut queued, view) in reads {
                    let progress =
                        queued.read.read_slice(prefetched.as_ref().unwrap_or(&view), &queued.limit)?;
                    let view =
                        matches!(progress, ReadProgress::Suspended | ReadProgress::NeedsBase).then_some(view);
                    results.push((queued, progress, view));
                }
                Ok(Completion::ReadsServed(ServedReads(results)))
            });
        }
    }

    pub(super) fn handle_reads_served(&mut self, ServedReads(results): ServedReads) {
        results
            .into_iter()
            .for_each(|(read, progress, view)| self.handle_read_progress(read, progress, view));
    }

    fn handle_read_progress(
        &mut self,
        mut read: QueuedRead,
        progress: ReadProgress,
        view: Option<CommittedView>,
    ) {
        match progress {
            ReadProgress::Answered(reply) => self.finish_follower_read(&read, Some(reply)),
            ReadProgress::Stale => self.hold_stale_read(read),
            ReadProgress::Suspended
                if self.context.clock.now.monotonic_us < read.deadline_us
                    && self.admit_long_read(&mut read) =>
            {
                self.start_read_jobs(vec![(read, view.expect("a suspended read has a view"))], 1)
            }
            ReadProgress::NeedsBase
                if self.context.clock.now.monotonic_us < read.deadline_us
                    && self.follower_reads.fetches.has_capacity() =>
            {
                let view = view.expect("a read that needs the base has a view");
                let fetches =
                    self.follower_reads.fetches.park_read(read, view, self.context.clock.now.monotonic_us);
                // The host merges the fetches of one output by partition.
                match self.context.outbox.outputs.last_mut() {
                    Some(ReplicaOutput::FetchBase(term, earlier)) if *term == self.context.raft.term => {
                        earlier.extend(fetches)
                    }
                    _ => self
                        .context
                        .outbox
                        .outputs
                        .push(ReplicaOutput::FetchBase(self.context.raft.term, fetches)),
                }
            }
            ReadProgress::Suspended | ReadProgress::NeedsBase | ReadProgress::NeedsLeader => {
                self.finish_follower_read(&read, None)
            }
        }
    }

    pub(super) fn handle_follower_fetch_result(&mut self, id: u64, result: BaseResult) {
        match self.follower_reads.fetches.insert_result(id, result) {
            Some((read, Some(view))) => self.follower_reads.resumed.push((read, view)),
            Some((read, None)) => self.finish_follower_read(&read, None),
            None => {}
        }
    }

    fn resume_fetched_reads(&mut self) -> Result<(), StorageError> {
        let mut allowed_read_count = TURN_INLINE_TASK_COUNT * self.context.config.pipeline.job_read_count;
        for (mut queued, view) in take(&mut self.follower_reads.resumed) {
            match self.read_inline(&mut queued, &view, &mut allowed_read_count)? {
                ReadProgress::Suspended => self.start_read_jobs(vec![(queued, view)], 1),
                progress => self.handle_read_progress(queued, progress, Some(view)),
            }
        }
        Ok(())
    }

    fn hold_stale_read(&mut self, read: QueuedRead) {
        if !read.read.is_feed_request() {
            self.follower_reads.read_indexes.push_read(read);
        } else if self.context.clock.now.monotonic_us < read.arrival_us + POLL_TIMEOUT_US {
            self.follower_reads.held_polls.entry(read.database).or_default().push(read);
        } else {
            self.finish_follower_read(&read, None);
        }
    }

    fn admit_long_read(&mut self, read: &mut QueuedRead) -> bool {
        let read_count = self.follower_reads.long_read_counts.entry(read.database).or_default();
        if !read.is_long && *read_count < MAX_LONG_READ_COUNT {
            *read_count += 1;
            read.is_long = true;
        }
        read.is_long
    }

    /// Sends `reply`, or else a redirection.
    fn finish_follower_read(&mut self, read: &QueuedRead, reply: Option<ShardReply>) {
        let FollowerReads { unanswered_count, long_read_counts, .. } = &mut self.follower_reads;
        *unanswered_count = unanswered_count.checked_sub(1).expect("each read is answered once");
        if read.is_long {
            long_read_counts.entry(read.database).and_modify(|read_count| *read_count -= 1);
            long_read_counts.retain(|_, read_count| *read_count > 0);
        }
        let metrics = &mut self.context.metrics;
        let Some(reply) = reply else {
            metrics.redirected_follower_read_count += 1;
            return self.redirect_requests([read.address]);
        };
        metrics.follower_read_count += 1;
        metrics.confirmed_follower_read_count += u64::from(read.read_index.is_some());
        self.context.outbox.replies.push((read.address, reply));
    }
}
