//! Retries, cancellations and lookups that wait for the memory of their recorded outcome.
//!
//! An outcome can have 6 MB, and counts toward the node's read results until it is sent. If that budget is full, the
//! request waits without the outcome, and then reads the record again. Each requester has its own share of the budget,
//! and therefore its own queue.

use std::collections::{BTreeMap, VecDeque};

use kuroshio_proto::{NodeId, UnknownReason};
use kuroshio_storage::StorageError;

use super::Database;
use crate::context::Context;
use crate::format::request_record::UnreservedOutcome;
use crate::gate::{Query, QueryKind, Waiter, encode_unknown};
use crate::job::Task;
use crate::requests::RequestIndex;
use crate::sequencer::Input;

pub(super) enum DeferredLookup {
    /// A commit or a cancellation. It stays in the request table, so its copies join it.
    Request(RequestIndex),
    Query(Query),
}

/// No queue is empty.
pub(super) type DeferredLookups = BTreeMap<NodeId, VecDeque<(DeferredLookup, UnreservedOutcome)>>;

impl Database {
    pub(super) fn defer_lookup(
        &mut self,
        lookup: DeferredLookup,
        outcome: UnreservedOutcome,
        context: &mut Context,
    ) {
        let requester = context.gate.get_requester(self.find_last_waiter(&lookup, context));
        self.deferred_lookups.entry(requester).or_default().push_back((lookup, outcome));
        context.databases_awaiting_results.insert(self.id);
    }

    /// Repeats the lookups whose outcomes now fit in the budget, and ends those that are past their deadline.
    pub(super) fn resume_deferred_lookups(&mut self, context: &mut Context) -> Result<(), StorageError> {
        if self.deferred_lookups.is_empty() {
            return Ok(());
        }
        let (mut requests, mut queues) = (Vec::new(), std::mem::take(&mut self.deferred_lookups));
        for (&requester, queue) in &mut queues {
            while let Some((lookup, outcome)) = queue.pop_front() {
                if context.now.monotonic_us
                    >= context.gate.get_deadline_us(self.find_last_waiter(&lookup, context))
                {
                    self.expire_lookup(lookup, outcome, context);
                    continue;
                }
                let mut reservation = context.create_result_reservation(requester);
                if reservation.resize_by_size_class(outcome.size_bytes).is_err() {
                    queue.push_front((lookup, outcome));
                    context.databases_awaiting_results.insert(self.id);
                    break;
                }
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
        for (lookup, _) in std::mem::take(&mut self.deferred_lookups).into_values().flatten() {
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
