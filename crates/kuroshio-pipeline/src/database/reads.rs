//! Starts reads, and holds those that cannot finish within one slice of work.
//!
//! Reads beyond the database's slice or its jobs wait in a queue.
//!
//! A read whose ranges hold too many unapplied writes waits until those are applied, and then reads the store alone.
//! Reads that were interrupted by a long run of expired rows continue one at a time, so that the run is passed once.

use std::collections::VecDeque;
use std::sync::Arc;

use kuroshio_admission::{DequeueDecision, DiskPriority, FairQueue, ItemLimits};
use kuroshio_proto::UnknownReason;
use kuroshio_state::read::{CaptureCost, CapturedRead, ReadAttempt, ReadOutput, estimate_capture_ns};
use kuroshio_state::work::OPERATION_NS;
use kuroshio_storage::StorageError;

use super::Database;
use crate::context::Context;
use crate::gate::{Query, QueryKind, encode_unknown};
use crate::job::Task;

/// The slices of unapplied writes that reads pass in total before the apply becomes urgent. Each read of a queue's head
/// passes every unapplied pop, in the overlay and again in the store, which soon costs more than an early apply.
const MAX_PASSED_SLICE_COUNT: usize = 4;
/// The interval between the bundles that reads of expired keys write to a disk on which expiry is paused.
const FULL_DISK_BUNDLE_INTERVAL_US: u64 = 125_000;

#[derive(Default)]
pub(super) struct WaitingReads {
    /// The reads that have not started. Most databases never need it.
    queued: Option<Box<FairQueue<(), Query>>>,
    /// Each with the `batch_count` that must be applied first, in ascending order.
    unapplied: VecDeque<(u64, Query, ReadAttempt)>,
    interrupted: VecDeque<(Query, ReadAttempt)>,
    /// The reads that have loaded rows of ranked sets, or wait for a visit that permits their work.
    loaded: VecDeque<(Query, ReadAttempt)>,
    /// The running attempts that follow an interruption.
    resumed_count: usize,
    /// The rows of the overlay that reads passed while the applied `batch_count` was `passed_batch_count`.
    passed_row_count: usize,
    passed_batch_count: u64,
    /// The monotonic time at which a read last requested a bundle while expiry was paused.
    last_bundle_us: Option<u64>,
}

impl WaitingReads {
    pub fn is_empty(&self) -> bool {
        !self.has_queued_read()
            && self.unapplied.is_empty()
            && self.interrupted.is_empty()
            && self.loaded.is_empty()
    }

    fn has_queued_read(&self) -> bool {
        self.queued.as_ref().is_some_and(|queue| !queue.is_empty())
    }

    fn get_passed_row_count(&self, applied_batch_count: u64) -> usize {
        if self.passed_batch_count == applied_batch_count { self.passed_row_count } else { 0 }
    }

    fn record_passed_rows(&mut self, applied_batch_count: u64, row_count: usize) {
        self.passed_row_count = self.get_passed_row_count(applied_batch_count) + row_count;
        self.passed_batch_count = applied_batch_count;
    }

    /// Returns the next read that can continue.
    pub fn pop_read(&mut self, applied_batch_count: u64) -> Option<(Query, ReadAttempt)> {
        match self.unapplied.pop_front_if(|(batch_count, ..)| *batch_count <= applied_batch_count) {
            Some((_, query, attempt)) => {
                Some((query, ReadAttempt { is_applied_state_current: true, ..attempt }))
            }
            None => {
                self.loaded.pop_front().or_else(|| self.interrupted.pop_front_if(|_| self.resumed_count == 0))
            }
        }
    }

    pub fn drain_queries(&mut self) -> impl Iterator<Item = Query> {
        let interrupted = self.interrupted.drain(..).chain(self.loaded.drain(..)).map(|(query, _)| query);
        let queued = self.queued.iter_mut().flat_map(|queue| queue.drain_items());
        self.unapplied.drain(..).map(|(_, query, _)| query).chain(interrupted).chain(queued)
    }
}

impl Database {
    /// Each job has a successor, so that no thread waits for the event loop to prepare one.
    fn has_read_capacity(&self, context: &Context) -> bool {
        self.tasks.read_job_count < 2 * context.config.max_database_job_count
            && self.has_fetch_capacity(false)
    }

    /// Queues `query` if it is a read that is ready but cannot start now, and otherwise returns it.
    pub(super) fn try_queue_read(&mut self, query: Query, context: &Context) -> Option<Query> {
        let must_wait = context.work.is_slice_spent()
            || self.waiting_reads.has_queued_read()
            || !self.has_read_capacity(context);
        if !(query.is_ready_read(self.committed.header.sequence) && must_wait) {
            return Some(query);
        }
        let deadline_us = context.gate.get_deadline_us(&query.waiter);
        let limits = ItemLimits {
            cost_us: 0,
            size_bytes: 0,
            deadline_us,
            holder: None,
            source: context.gate.get_requester(&query.waiter).0.into(),
        };
        self.waiting_reads.queued.get_or_insert_default().push_item(
            context.now.monotonic_us,
            (),
            query,
            limits,
        );
        None
    }

    /// Returns the next queued read that can start, and answers those before it that will not.
    pub(super) fn pop_queued_read(&mut self, context: &mut Context) -> Option<Query> {
        let (now_us, has_capacity) = (context.now.monotonic_us, self.has_read_capacity(context));
        loop {
            let (query, decision) =
                self.waiting_reads.queued.as_mut()?.pop_item(now_us, |()| has_capacity)?;
            let reply = match decision {
                DequeueDecision::Serve => return Some(query),
                DequeueDecision::Expire => encode_unknown(
                    UnknownReason::Timeout,
                    "the read did not start before its deadline".to_owned(),
                ),
            };
            context.metrics.refused_count += 1;
            self.answer_query(query, reply, context);
        }
    }

    /// The first quorum that confirms a barrier may include a slow clock, by which an expired key would still exist.
    /// A query then repeats the barrier until a further voter has answered, or its `clock_round` ends without one.
    pub(super) fn awaits_clock_round(&self, clock_round: &mut Option<u64>, context: &Context) -> bool {
        !context.quorum_time.is_current
            && self.committed.contents.earliest_deadline_ms.is_some()
            && context.quorum_time.completed_round
                < *clock_round.get_or_insert(context.quorum_time.next_round)
    }

    /// Starts an attempt of the read in `query`, which the committed state may answer.
    pub(super) fn start_read(
        &mut self,
        mut query: Query,
        mut attempt: ReadAttempt,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let QueryKind::Read { request, start_time_ms, clock_round } = &mut query.kind else {
            unreachable!("the caller found a read")
        };
        if query.is_confirmed && start_time_ms.is_none() && self.awaits_clock_round(clock_round, context) {
            context.gate.hold_query(self.id, query);
            return Ok(());
        }
        let (request, header) = (Arc::clone(request), &self.committed.header);
        let current_time_ms = if query.is_confirmed {
            *start_time_ms.get_or_insert(context.quorum_time.estimate_ms)
        } else {
            0
        };
        let limit = context.build_result_limit(&query.waiter, request.max_result_bytes);
        // The caller has tested the request against the committed revision only.
        attempt.is_applied_state_current &= self.applied.header.is_active_since(header.revision);
        let mut read = CapturedRead::without_overlay(&request, &self.committed, current_time_ms, limit);
        read.attempt = attempt;
        let mut read = Some(read);
        if !attempt.is_applied_state_current {
            let work_ns = estimate_capture_ns(&request);
            if !context.work.admit_step(work_ns) {
                self.waiting_reads.loaded.push_front((query, attempt));
                return Ok(());
            }
            if work_ns > context.config.slice_work_ns {
                self.heavy_ticket = None;
            }
            let mut cost =
                CaptureCost { slice_row_count: context.config.slice_row_count, ..CaptureCost::default() };
            read = read.and_then(|read| read.capture_overlay(&request, &mut self.overlay, header, &mut cost));
            let row_count = (cost.live_row_count + cost.passed_row_count) as u64;
            context.metrics.scanned_row_count += row_count;
            context.work.charge_work(work_ns + 2 * OPERATION_NS * row_count);
            let unapplied_row_count = cost.passed_row_count - cost.indexed_key_count;
            self.waiting_reads.record_passed_rows(self.applied.batch_count, unapplied_row_count);
        }
        let Some(read) = read else {
            self.waiting_reads.unapplied.push_back((self.committed.batch_count, query, attempt));
            return Ok(());
        };
        self.waiting_reads.resumed_count += usize::from(attempt.interruption_count > 0);
        self.charge_memory(read.get_range_memory_bytes(), context);
        let read_count = read.count_reads(&request);
        let task = Task::Read { query, request, read, output: ReadOutput::default() };
        self.dispatch_task(task, Some(read_count), context)
    }

    pub(super) fn end_read_attempt(&mut self, read: &CapturedRead, context: &mut Context) {
        self.waiting_reads.resumed_count -= usize::from(read.attempt.interruption_count > 0);
        self.release_memory(read.get_range_memory_bytes(), context);
    }

    pub(super) fn complete_read(
        &mut self,
        mut query: Query,
        read: CapturedRead,
        output: ReadOutput,
        is_inline: bool,
        context: &mut Context,
    ) {
        let mut attempt = read.attempt;
        self.end_read_attempt(&read, context);
        // The result of a job, or of the store alone, may be older than a version that was written meanwhile.
        if is_inline && !attempt.is_applied_state_current {
            output.entries.iter().flatten().for_each(|entry| self.overlay.cache_entry(entry));
        }
        if read.is_suspended() {
            let message = "the read did not finish before its deadline".to_owned();
            self.answer_query(query, encode_unknown(UnknownReason::Timeout, message), context);
        } else if let Some(load) = read.into_rank_load() {
            load.insert_rows(&mut self.overlay);
            attempt.rank_load_count += 1;
            self.waiting_reads.loaded.push_back((query, attempt));
        } else if output.is_interrupted {
            attempt.interruption_count += 1;
            self.waiting_reads.interrupted.push_back((query, attempt));
        } else if output.overdue_keys.is_empty() {
            self.answer_reserved_query(query, output.reply, output.reservation, context);
        } else if !context.has_disk_space(self.id, DiskPriority::Read) {
            let message =
                "a strong read of a newly expired key needs a log entry, but a replica's disk is full"
                    .to_owned();
            context.metrics.refused_count += 1;
            self.answer_query(query, encode_unknown(UnknownReason::DiskFull, message), context);
        } else if let Some(deadline_us) = self.throttle_read_bundle(context) {
            let key = (deadline_us, context.gate.get_arrival_number(&query.waiter));
            context.poll_timers.insert((key, self.id));
            self.long_polls.insert(key, query);
        } else {
            // The commit time of the system bundle decides, so the read waits for only one even if the estimate was ahead.
            if let QueryKind::Read { start_time_ms, .. } = &mut query.kind {
                *start_time_ms = Some(0);
            }
            // Only maintenance runs limit what their removals write to a full disk.
            let keys = if context.has_disk_space(self.id, DiskPriority::Growth) {
                output.overdue_keys
            } else {
                Vec::new()
            };
            self.sequencer.push_overdue_read(keys, query, context);
        }
    }

    /// Returns the monotonic time until which a read of an expired key must wait, so that reads do not take the space of
    /// deletions. Without one, the read may request a bundle, which the reads of the same turn share.
    fn throttle_read_bundle(&mut self, context: &Context) -> Option<u64> {
        if context.has_disk_space(self.id, DiskPriority::Expiry) {
            return None;
        }
        let (now_us, last_bundle_us) = (context.now.monotonic_us, &mut self.waiting_reads.last_bundle_us);
        let deadline_us = (last_bundle_us.filter(|&last_us| last_us != now_us))
            .map(|last_us| last_us + FULL_DISK_BUNDLE_INTERVAL_US)
            .filter(|&deadline_us| now_us < deadline_us);
        if deadline_us.is_none() {
            *last_bundle_us = Some(now_us);
        }
        deadline_us
    }

    pub(super) fn do_reads_need_apply(&self, context: &Context) -> bool {
        !self.waiting_reads.unapplied.is_empty()
            || self.waiting_reads.get_passed_row_count(self.applied.batch_count)
                >= MAX_PASSED_SLICE_COUNT * context.config.slice_row_count
    }
}
