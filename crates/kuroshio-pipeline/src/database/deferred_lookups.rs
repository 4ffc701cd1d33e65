//! Retries, cancellations and lookups that wait for the memory of their recorded outcome.
//!
//! An outcome can have 6 MB, and counts toward the node's read results until it is sent. If that budget is full, the
//! request waits without the outcome, and then reads the record again. Each requester has its own share of the budget,
//! so each has one claim, for its first request.

use std::collections::{BTreeMap, VecDeque};

use kuroshio_admission::{MemoryClaim, MemoryPriority};
use kuroshio_proto::{NodeId, UnknownReason};
use kuroshio_state::format::request_record::UnreservedOutcome;
use kuroshio_storage::StorageError;

use super::Database;
use crate::context::Context;
use crate::gate::{Query, QueryKind, Waiter, encode_unknown};
use crate::job::Task;
use crate::requests::RequestIndex;
use crate::sequencer::Input;

pub(super) enum DeferredLookup {
    /// A commit or a cancellation. It stays in the request table, so its copies join it.
    Request(RequestIndex),
    Query(Query),
}

/// No queue is empty, and only its first element has a claim.
pub(super) type DeferredLookups =
    BTreeMap<NodeId, VecDeque<(DeferredLookup, UnreservedOutcome, Option<MemoryClaim>)>>;

impl Database {
    pub(super) fn defer_lookup(
        &mut self,
        lookup: DeferredLookup,
        outcome: UnreservedOutcome,
        context: &mut Context,
    ) {
        let requester = context.gate.get_requester(self.find_last_waiter(&lookup, context));
        self.deferred_lookups.entry(requester).or_default().push_back((lookup, outcome, None));
    }

    /// Returns whether [`Self::resume_deferred_lookups`] has a claim to make.
    pub(super) fn has_unclaimed_lookup(&self) -> bool {
        self.deferred_lookups.values().any(|queue| queue[0].2.is_none())
    }

    /// Repeats the lookups whose outcomes now fit in the budget, and ends those that are past their deadline.
    pub(super) fn resume_deferred_lookups(&mut self, context: &mut Context) -> Result<(), StorageError> {
        if self.deferred_lookups.is_empty() {
            return Ok(());
        }
        let (mut requests, mut queues) = (Vec::new(), std::mem::take(&mut self.deferred_lookups));
        for (&requester, queue) in &mut queues {
            while let Some((lookup, outcome, claim)) = queue.pop_front() {
                let deadline_us = context.gate.get_deadline_us(self.find_last_waiter(&lookup, context));
                if context.now.monotonic_us >= deadline_us {
                    self.expire_lookup(lookup, outcome, context);
                    continue;
                }
                let mut claim = claim.unwrap_or_else(|| {
                    let share = context.create_result_reservation(requester);
                    let size_bytes = share.get_budget().measure_buffer(outcome.size_bytes);
                    share.claim_bytes(size_bytes, MemoryPriority::from_size(outcome.size_bytes), 0)
                });
                let Some(reservation) =
                    context.memory_waiters.poll_claim(self.id, &mut claim, Some(deadline_us))
                else {
                    queue.push_front((lookup, outcome, Some(claim)));
                    break;
                };
                match lookup {
                    DeferredLookup::Request(index) => {
                        requests.push((self.requests[index].id.clone(), index, reservation))
                    }
                    DeferredLookup::Query(mut query) => {
                        if let QueryKind::Lookup(_, query_reservation) = &mut query.kind {
                            *query_reservation = Some(reservation);
                        }
                        self.queue_query(query);
                    }
                }
            }
        }
        queues.retain(|_, queue| !queue.is_empty());
        self.deferred_lookups = queues;
        if requests.is_empty() {
            return Ok(());
        }
        requests.sort_unstable_by(|first, second| first.0.cmp(&second.0));
        self.progress.lookup_count += requests.len();
        let (ids, indexes, reservations) = requests.into_iter().collect();
        self.dispatch_task(
            Task::FindRequests {
                ids,
                indexes,
                reservations,
                filter: self.build_erasure_filter(),
                records: Vec::new(),
            },
            None,
            context,
        )
    }

    /// Returns the lookups to the queues of new requests.
    pub(super) fn requeue_deferred_lookups(&mut self) {
        for (lookup, ..) in std::mem::take(&mut self.deferred_lookups).into_values().flatten() {
            match lookup {
                DeferredLookup::Request(index) => self.arrivals.push(Input::Request(index)),
                DeferredLookup::Query(query) => self.queue_query(query),
            }
        }
    }

    /// Returns the waiter of `lookup` with the latest deadline.
    fn find_last_waiter<'a>(&'a self, lookup: &'a DeferredLookup, context: &Context) -> &'a Waiter {
        match lookup {
            DeferredLookup::Request(index) => self.requests[*index].find_last_waiter(&context.gate),
            DeferredLookup::Query(query) => &query.waiter,
        }
    }

    fn expire_lookup(&mut self, lookup: DeferredLookup, outcome: UnreservedOutcome, context: &mut Context) {
        let message = format!(
            "the request id has an outcome of {} bytes, for which the leader had no memory before the deadline",
            outcome.size_bytes
        );
        let reply = encode_unknown(UnknownReason::Timeout, message);
        match lookup {
            DeferredLookup::Request(index) => self.fail_request(index, &reply, context),
            DeferredLookup::Query(query) => self.answer_query(query, reply, context),
        }
    }
}
