//! Assigns feed events to unresolved requests. Each request may explain at most one event, so a history is
//! valid exactly if this bipartite graph has a matching that covers every event (Kuhn's algorithm).
//!
//! After a long outage, most of 100,000 unresolved requests can explain any event without changes. An event
//! with as many candidates as there are events is matched whatever the others take, so it is left out.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::{Bundle, FeedEvent, Mutation, Outcome};

use crate::WriteResult;
use crate::application::ApplicationWrite;
use crate::lifetimes::{Evaluation, Lifetimes};
use crate::model::Model;
use crate::requests::Request;

/// A bundle that an unresolved request may have executed. Without `bundle`, it changes nothing.
struct Attempt<'a> {
    start_us: u64,
    /// The time after which it can take no sequence number.
    end_us: u64,
    request_index: usize,
    bundle: Option<&'a Bundle>,
}

impl Attempt<'_> {
    fn can_explain(&self, event: &FeedEvent, model: &Model, lifetimes: &Lifetimes) -> bool {
        let Some(bundle) = self.bundle else { return event.changes.is_empty() };
        // This test only saves most evaluations.
        let can_write = |key: &[u8]| {
            bundle.mutations.iter().any(|mutation| match mutation.get_template() {
                Mutation::Set { key: written, .. }
                | Mutation::Counter { key: written, .. }
                | Mutation::Patch { key: written, .. } => {
                    **written == *key
                        || (matches!(mutation, Mutation::Computed(_)) && key.starts_with(written))
                }
                Mutation::Push { prefix, .. }
                | Mutation::SetScore { prefix, .. }
                | Mutation::RemoveScore { prefix, .. }
                | Mutation::SetVersionstamped { prefix, .. }
                | Mutation::Pop { into: Some(prefix), .. } => key.starts_with(prefix),
                Mutation::Claim { .. } | Mutation::DelayedPush { .. } => true,
                _ => false,
            })
        };
        event.changes.iter().all(|change| change.value.is_none() || can_write(&change.key))
            && lifetimes.list_evaluations(model, bundle, event.versionstamp, self.start_us).iter().any(
                |Evaluation { outcome, writes, .. }| match outcome {
                    Outcome::Committed(_) => model.find_wrong_change(writes, &event.changes).is_none(),
                    Outcome::NotCommitted(_) => event.changes.is_empty(),
                },
            )
    }
}

/// A matching that grows by one event at a time.
pub(crate) struct Matching<'a> {
    /// In the order of `start_us`.
    attempts: Vec<Attempt<'a>>,
    max_event_count: usize,
    /// For each event, the indexes of the requests that can explain it.
    candidates: Vec<Vec<usize>>,
    event_by_request: BTreeMap<usize, usize>,
}

impl<'a> Matching<'a> {
    /// Starts a matching to which at most `max_event_count` events are added.
    pub(crate) fn new(
        unresolved: &[Request<'a>],
        writes: &[ApplicationWrite<'a>],
        seal_count: usize,
        max_event_count: usize,
    ) -> Self {
        let build_seal =
            |request_index| Attempt { start_us: 0, end_us: u64::MAX, request_index, bundle: None };
        let mut attempts: Vec<_> = (unresolved.len()..).take(seal_count).map(build_seal).collect();
        for (request_index, request) in unresolved.iter().enumerate() {
            let commits = request.list_candidates().into_iter().map(|(bundle, call)| (Some(bundle), call));
            for (bundle, call) in commits.chain(request.find_first_cancellation().map(|call| (None, call))) {
                attempts.push(Attempt { start_us: call.start_us, end_us: u64::MAX, request_index, bundle });
            }
        }
        for (request_index, write) in (unresolved.len() + seal_count..).zip(writes) {
            let build_attempt =
                |end_us, bundle| Attempt { start_us: write.start_us, end_us, request_index, bundle };
            match write.result {
                WriteResult::Committed(_) => {}
                WriteResult::CheckFailed | WriteResult::NoEffect => {
                    attempts.push(build_attempt(write.call.end_us, None))
                }
                // A transaction can meet a conflict although the values that it read are current again.
                WriteResult::Unknown => {
                    attempts.extend([Some(write.bundle), None].map(|bundle| build_attempt(u64::MAX, bundle)))
                }
            }
        }
        attempts.sort_by_key(|attempt| attempt.start_us);
        Self { attempts, max_event_count, candidates: Vec::new(), event_by_request: BTreeMap::new() }
    }

    /// Adds `event`, which follows the state of `model` and became durable from `earliest_us` to `visible_us`.
    /// Returns whether all events still have distinct requests.
    pub(crate) fn add_event(
        &mut self,
        event: &FeedEvent,
        model: &Model,
        lifetimes: &Lifetimes,
        earliest_us: u64,
        visible_us: u64,
    ) -> bool {
        let started_count = self.attempts.partition_point(|attempt| attempt.start_us <= visible_us);
        let mut requests = BTreeSet::new();
        for attempt in self.attempts[..started_count]
            .iter()
            .filter(|attempt| attempt.end_us >= earliest_us && attempt.can_explain(event, model, lifetimes))
        {
            requests.insert(attempt.request_index);
            if requests.len() >= self.max_event_count {
                return true;
            }
        }
        self.candidates.push(requests.into_iter().collect());
        self.assign_event(self.candidates.len() - 1, &mut BTreeSet::new())
    }

    fn assign_event(&mut self, event: usize, visited_requests: &mut BTreeSet<usize>) -> bool {
        let mut requests = self.candidates[event].clone();
        // Trying free requests first keeps the recursion shallow.
        requests.sort_by_cached_key(|request| self.event_by_request.contains_key(request));
        for request in requests {
            let owner = self.event_by_request.get(&request).copied();
            if visited_requests.insert(request)
                && owner.is_none_or(|owner| self.assign_event(owner, visited_requests))
            {
                self.event_by_request.insert(request, event);
                return true;
            }
        }
        false
    }
}
