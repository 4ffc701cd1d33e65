//! Starts reads, and holds those that cannot finish within one slice of work.
//!
//! A read whose ranges hold too many unapplied writes waits until those are applied, and then reads the store alone.
//! Reads that were interrupted by a long run of expired rows continue one at a time, so that the run is passed once.

use std::collections::VecDeque;
use std::sync::Arc;

use kuroshio_proto::Consistency;
use kuroshio_storage::StorageError;

use super::Database;
use crate::context::Context;
use crate::gate::{Query, QueryKind};
use crate::job::Task;
use crate::read::{CaptureCost, CapturedRead, ReadAttempt, ReadOutput};

#[derive(Default)]
pub(super) struct WaitingReads {
    /// Each with the `batch_count` that must be applied first, in ascending order.
    unapplied: VecDeque<(u64, Query, ReadAttempt)>,
    interrupted: VecDeque<(Query, ReadAttempt)>,
    /// The running attempts that follow an interruption.
    resumed_count: usize,
}

impl WaitingReads {
    pub fn is_empty(&self) -> bool {
        self.unapplied.is_empty() && self.interrupted.is_empty()
    }

    /// Returns the next read that can continue.
    pub fn pop_read(&mut self, applied_batch_count: u64) -> Option<(Query, ReadAttempt)> {
        match self.unapplied.pop_front_if(|(batch_count, ..)| *batch_count <= applied_batch_count) {
            Some((_, query, attempt)) => {
                Some((query, ReadAttempt { is_applied_state_current: true, ..attempt }))
            }
            None => self.interrupted.pop_front_if(|_| self.resumed_count == 0),
        }
    }

    pub fn drain_queries(&mut self) -> impl Iterator<Item = Query> {
        let interrupted = self.interrupted.drain(..).map(|(query, _)| query);
        self.unapplied.drain(..).map(|(_, query, _)| query).chain(interrupted)
    }
}

impl Database {
    /// Starts an attempt of the read in `query`, which the committed state may answer.
    pub(super) fn start_read(
        &mut self,
        mut query: Query,
        mut attempt: ReadAttempt,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let QueryKind::Read { request, start_time_ms, is_small_only } = &mut query.kind else {
            unreachable!("the caller found a read")
        };
        let (request, header) = (Arc::clone(request), &self.committed.header);
        // A repeated read keeps its start time, so it waits for at most one system bundle.
        let current_time_ms = match request.consistency {
            Consistency::Strong => *start_time_ms.get_or_insert(context.quorum_time_ms),
            Consistency::Eventual => 0,
        };
        let limit =
            context.budget.node.build_result_limit(context.gate.get_requester(&query.waiter), *is_small_only);
        // The caller has tested the request against the committed revision only.
        attempt.is_applied_state_current &= self.applied.header.is_active_since(header.revision);
        let mut read = Some(CapturedRead::without_overlay(&request, header, current_time_ms, limit));
        if !attempt.is_applied_state_current {
            let mut cost =
                CaptureCost { slice_row_count: context.config.slice_row_count, ..CaptureCost::default() };
            read = read.and_then(|read| read.capture_overlay(&request, &mut self.overlay, header, &mut cost));
            context.metrics.scanned_row_count += (cost.live_row_count + cost.passed_row_count) as u64;
        }
        let Some(mut read) = read else {
            self.waiting_reads.unapplied.push_back((self.committed.batch_count, query, attempt));
            return Ok(());
        };
        read.attempt = attempt;
        self.waiting_reads.resumed_count += usize::from(attempt.interruption_count > 0);
        self.charge_memory(read.get_range_memory_bytes(), context);
        let read_count = read.count_reads(&request);
        let task = Task::Read { query, request, read, output: ReadOutput::default() };
        self.dispatch_task(task, Some(read_count), context)
    }

    pub(super) fn complete_read(
        &mut self,
        query: Query,
        read: &CapturedRead,
        output: ReadOutput,
        is_inline: bool,
        context: &mut Context,
    ) {
        let mut attempt = read.attempt;
        self.waiting_reads.resumed_count -= usize::from(attempt.interruption_count > 0);
        self.release_memory(read.get_range_memory_bytes(), context);
        // The result of a job, or of the store alone, may be older than a version that was written meanwhile.
        if is_inline && !attempt.is_applied_state_current {
            output.entries.iter().flatten().for_each(|entry| self.overlay.cache_entry(entry));
        }
        if output.is_interrupted {
            attempt.interruption_count += 1;
            self.waiting_reads.interrupted.push_back((query, attempt));
        } else if output.overdue_keys.is_empty() {
            self.answer_query(query, output.reply, context);
        } else {
            self.sequencer.push_overdue_read(output.overdue_keys, query);
        }
    }

    pub(super) fn has_read_awaiting_apply(&self) -> bool {
        !self.waiting_reads.unapplied.is_empty()
    }
}
