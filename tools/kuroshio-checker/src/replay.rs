//! Replays a history on the model, one sequence number at a time.
//!
//! A number that a known outcome names must reproduce that outcome and its feed event. Any other number must
//! be a system bundle, which only removes expired or purged keys, the seal of a move, or the only effect of an
//! unresolved request.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::{
    Bundle, Change, Consistency, FeedEvent, Key, Operation, Outcome, ReadRequest, ReadResponse, Rejection,
    RejectionReason, Response, Versionstamp,
};

use crate::application::{
    ApplicationWrite, check_combined_run, collect_writes, index_combined_runs, index_commits,
};
use crate::erasures::{ErasureIndex, Explanations, erase_values, lacks_value};
use crate::feed::{check_empty_pages, check_feed_retention, merge_feed_pages};
use crate::lifetimes::{Evaluation, Lifetimes};
use crate::matching::Matching;
use crate::model::{Model, Writes, convert_to_changes};
use crate::observations::Observations;
use crate::positions::PositionIndex;
use crate::purges::index_marked_purges;
use crate::reads::compare_read;
use crate::report::{build_violation, require};
use crate::requests::{Request, RequestIndex};
use crate::terms::TermIndex;
use crate::timeline::{Timeline, describe_call};
use crate::{Call, ClockBounds, History, Summary, Violation, WriteResult};

/// Checks every promise, and returns the first violation. `history` must hold a final read and the feed up to
/// its last sequence number, which [`History::plan_closing_operations`] provides.
pub fn check_history(history: &History) -> Result<Summary, Violation> {
    replay_history(history, |_, _| Ok(()))
}

/// Like [`check_history`], and then passes the erasures and the model's outcomes to `check_outcomes`.
pub(crate) fn replay_history(
    history: &History,
    check_outcomes: impl FnOnce(&ErasureIndex, &Explanations) -> Result<(), Violation>,
) -> Result<Summary, Violation> {
    let mut summary = Summary { call_count: history.calls.len() as u64, ..Summary::default() };
    let timeline = Timeline::new(history);
    let mut requests = RequestIndex::build_checked(history, &timeline, &mut summary)?;
    let writes = collect_writes(history, &mut requests)?;
    let mut commits = index_commits(&writes, &requests)?;
    let combined_runs = index_combined_runs(history);
    let positions = PositionIndex::new(history, &timeline);
    check_feed_retention(history, &requests, &positions)?;
    // A wrong outcome or event also shows a wrong position, and is the more exact finding.
    let position_result = positions.check_positions();
    let events = merge_feed_pages(history, &mut summary)?;
    check_empty_pages(history, &timeline)?;
    for (request_id, outcome_sequence, read_sequence) in &history.commit_reads {
        require!(
            read_sequence >= outcome_sequence,
            WrongRead,
            "the read of request {request_id} has sequence {read_sequence}, expected at least {outcome_sequence}"
        );
    }
    let mut reads = BTreeMap::<_, Vec<_>>::new();
    for call in &history.calls {
        summary.unknown_call_count += u64::from(call.get_unknown_reason().is_some());
        if let (Operation::Read(request), Ok(Response::Read(response))) = (&call.operation, &call.result) {
            check_read_freshness(call, request, response, &timeline, history)?;
            reads.entry(response.sequence).or_default().push((call, request, response));
        }
    }
    let unclaimed_count = events
        .keys()
        .filter(|sequence| !requests.resolved.contains_key(sequence) && !commits.contains_key(sequence))
        .count();
    let mut replay = Replay {
        model: Model::default(),
        explanations: BTreeMap::new(),
        observations: Observations::new(history, &writes, &timeline),
        timeline,
        latest_start_us: 0,
        clock: history.options.clock,
        lifetimes: Lifetimes::new(history, &events),
        matching: Matching::new(
            &requests.unresolved,
            &writes,
            history.options.max_move_count,
            unclaimed_count,
        ),
        has_used_expiry: history.has_failed_fetch,
        has_cluster_version_8: history.has_cluster_version_8,
        term: None,
        terms: TermIndex::new(
            &requests,
            events.values().map(|event| event.versionstamp),
            history.options.max_move_count > 0,
        ),
        summary,
    };
    let purges = index_marked_purges(history, &events);
    let trimmed_sequence = history.find_trimmed_sequence();
    // The numbers that an accepted loss skips are too many to visit.
    let shown_sequences = history.has_accepted_loss.then(|| {
        let sequences =
            events.keys().chain(requests.resolved.keys()).chain(reads.keys()).chain(commits.keys());
        BTreeSet::from_iter(sequences.copied().chain([trimmed_sequence]))
    });
    let sequences =
        std::iter::successors(Some(history.options.initial_sequence), |&sequence| match &shown_sequences {
            Some(shown) if sequence < trimmed_sequence => shown.range(sequence + 1..).next().copied(),
            _ => Some(sequence + 1),
        });
    let last_sequence = history.find_last_sequence();
    for sequence in sequences.take_while(|&sequence| sequence <= last_sequence) {
        let (event, request) = (events.get(&sequence).copied(), requests.resolved.get(&sequence));
        let reads = reads.remove(&sequence).unwrap_or_default();
        require!(
            event.is_some() || sequence <= trimmed_sequence,
            SequenceGap,
            "no feed page has sequence {sequence}, although later answers show that it is durable"
        );
        let time_ms = (event.map(|event| event.time_ms))
            .or(request.and_then(|request| request.outcome).map(Outcome::get_time_ms))
            .or(reads.first().map(|(_, _, response)| response.time_ms));
        let is_initial = sequence == history.options.initial_sequence;
        if let Some(time_ms) = time_ms.filter(|_| !is_initial) {
            replay.advance_time(sequence, time_ms)?;
        }
        for call in combined_runs.get(&sequence).into_iter().flatten() {
            check_combined_run(call, &replay.model)?;
        }
        match (request, event) {
            (Some(request), _) => replay.replay_request(request, event)?,
            (None, Some(event)) => match commits.remove(&sequence) {
                Some(write) => replay.replay_application_commit(write, event)?,
                None => replay.replay_unclaimed_event(event, purges.get(&sequence).copied())?,
            },
            (None, None) => {}
        }
        replay.observations.assign_sequence(sequence, &replay.model);
        for (call, request, response) in reads {
            if request.consistency == Consistency::Strong {
                replay.observations.check_assigned_before(call.start_us)?;
            }
            require!(
                is_initial || response.time_ms == replay.model.time_ms,
                WrongRead,
                "{} has time_ms {}, expected {}",
                describe_call(call),
                response.time_ms,
                replay.model.time_ms
            );
            compare_read(&mut replay.model, request, response)
                .map_err(|cause| build_violation!(WrongRead, "{}: {cause}", describe_call(call)))?;
            replay.summary.read_count += 1;
        }
    }
    let erasures = ErasureIndex::new(&requests, &replay.explanations);
    for (sequence, originals) in &replay.explanations {
        let request = &requests.resolved[sequence];
        let results = (originals.iter())
            .map(|(_, bundle, original)| erasures.check_answers(request, bundle, original, &replay.timeline));
        results.reduce(Result::or).expect("a replayed request has an explanation")?;
        replay.summary.erased_outcome_count +=
            request.iter_answers().filter(|(_, answer)| answer.is_erased()).count() as u64;
    }
    require!(history.has_final_read(), IncompleteHistory, "no read of all keys follows the last commit");
    if let Some(write) = commits.values().next() {
        return Err(build_violation!(SequenceGap, "the feed has no event for {:?}", write.call));
    }
    replay.observations.check_assigned_before(u64::MAX)?;
    position_result?;
    check_outcomes(&erasures, &replay.explanations).map(|()| replay.summary)
}

fn check_read_freshness(
    call: &Call,
    request: &ReadRequest,
    response: &ReadResponse,
    timeline: &Timeline,
    history: &History,
) -> Result<(), Violation> {
    let initial_sequence = history.options.initial_sequence;
    require!(
        response.sequence >= initial_sequence,
        WrongRead,
        "{} precedes initial_sequence {initial_sequence}",
        describe_call(call)
    );
    // Below its `min_sequence`, an eventual read must be a valid strong one.
    if request.consistency == Consistency::Eventual && Some(response.sequence) >= request.min_sequence {
        return Ok(());
    }
    if let Some(observer) = timeline.find_earlier_observer(response.sequence + 1, call.start_us) {
        let (read, observer) = (describe_call(call), describe_call(observer));
        return Err(build_violation!(
            RealTimeOrder,
            "the strong read {read} is older than the earlier {observer}"
        ));
    }
    let min_time_ms = history.options.clock.map_or(0, |clock| clock.get_min_time_ms(call.start_us));
    for entry in
        response.entries.iter().flatten().chain(response.ranges.iter().flat_map(|range| &range.entries))
    {
        require!(
            entry.expires_at_ms.is_none_or(|deadline_ms| deadline_ms > min_time_ms),
            CommitTime,
            "the strong read {} returned {entry:?}, which was overdue at time_ms {min_time_ms}",
            describe_call(call)
        );
    }
    Ok(())
}

struct Replay<'a> {
    model: Model,
    /// Later requests decide what was erased from their outcomes.
    explanations: Explanations<'a>,
    timeline: Timeline<'a>,
    clock: Option<ClockBounds>,
    lifetimes: Lifetimes,
    matching: Matching<'a>,
    observations: Observations<'a>,
    /// The latest start of a replayed request. No later sequence number was durable before it.
    latest_start_us: u64,
    /// Until a key has had a deadline or was purged, or a fetch has failed, the server has no cause for a system bundle.
    has_used_expiry: bool,
    has_cluster_version_8: bool,
    term: Option<u16>,
    terms: TermIndex<'a>,
    summary: Summary,
}

impl<'a> Replay<'a> {
    fn get_visible_us(&self, sequence: u64) -> u64 {
        self.timeline.find_first_observer(sequence).expect("a call observed the last sequence").end_us
    }

    fn advance_time(&mut self, sequence: u64, time_ms: u64) -> Result<(), Violation> {
        let max_time_ms =
            self.clock.map_or(u64::MAX, |clock| clock.get_max_time_ms(self.get_visible_us(sequence)));
        require!(
            (self.model.time_ms..=max_time_ms).contains(&time_ms),
            CommitTime,
            "sequence {sequence} has time_ms {time_ms}, expected {}..={max_time_ms}",
            self.model.time_ms
        );
        self.model.time_ms = time_ms;
        self.lifetimes.check_expiries(
            self.model.entries.values(),
            sequence,
            time_ms,
            self.get_visible_us(sequence),
        )
    }

    /// Orders a request that started at `start_us` after everything that was replayed.
    fn order_request(&mut self, start_us: u64) -> Result<(), Violation> {
        self.latest_start_us = self.latest_start_us.max(start_us);
        self.observations.check_assigned_before(start_us)
    }

    fn replay_application_commit(
        &mut self,
        write: ApplicationWrite,
        event: &FeedEvent,
    ) -> Result<(), Violation> {
        let ApplicationWrite { call, start_us, bundle, result } = write;
        if let Some(observer) = self.timeline.find_earlier_observer(event.versionstamp.sequence, start_us) {
            let observer = describe_call(observer);
            return Err(build_violation!(RealTimeOrder, "{call:?} is ordered before the earlier {observer}"));
        }
        self.order_request(start_us)?;
        let evaluations = self.lifetimes.list_evaluations(&self.model, bundle, event.versionstamp, start_us);
        let results = evaluations.into_iter().map(|evaluation| {
            let expected = &evaluation.outcome;
            require!(result == WriteResult::from(expected), WrongOutcome, "{call:?}, expected {expected:?}");
            match self.model.find_wrong_change(&evaluation.writes, &event.changes).map(format_key) {
                Some(key) => Err(build_violation!(WrongFeed, "{event:?} is wrong for key {key} of {call:?}")),
                None => Ok(evaluation),
            }
        });
        let evaluation = results.reduce(Result::or).expect("a bundle has an evaluation")?;
        self.lifetimes.check_evaluation(
            &evaluation,
            start_us,
            self.get_visible_us(event.versionstamp.sequence),
        )?;
        self.apply_changes(&event.changes, event.versionstamp);
        self.summary.committed_count += 1;
        Ok(())
    }

    fn replay_request(&mut self, request: &Request<'a>, event: Option<&FeedEvent>) -> Result<(), Violation> {
        let outcome = request.outcome.expect("the request is resolved");
        let sequence = outcome.get_sequence();
        let terms = match (event, outcome) {
            (Some(event), _) => vec![event.versionstamp.term],
            (None, Outcome::Committed(commit)) => vec![commit.versionstamp.term],
            (None, Outcome::NotCommitted(_)) => self.terms.list_possible_terms(sequence),
        };
        let versionstamp = Versionstamp { sequence, term: terms[0] };
        let explanations =
            terms.iter().flat_map(|&term| self.list_explanations(request, Versionstamp { sequence, term }));
        // The request is correct if any one explanation is.
        let results = explanations.map(|(call, mut expected)| {
            if self.has_cluster_version_8 && lacks_only_patch_failure(outcome, &expected.outcome) {
                expected.outcome = outcome.clone();
            }
            self.check_explanation(call, outcome, &expected.outcome, &expected.writes, event)
                .map(|()| (call, expected))
        });
        let results = Vec::from_iter(results);
        let originals = results.iter().flatten().map(|(call, expected)| {
            (get_bundle(call), self.model.lower_bundle(get_bundle(call)), expected.outcome.clone())
        });
        let originals = originals.collect();
        self.explanations.insert(sequence, originals);
        let result = results.into_iter().reduce(Result::or).unwrap_or_else(|| {
            let (id, calls) = (request.id, request.describe_calls());
            Err(build_violation!(
                UnstableOutcome,
                "no single call of request {id} can have caused {outcome:?}: {calls}"
            ))
        });
        let (call, evaluation) = result?;
        self.lifetimes.check_evaluation(&evaluation, call.start_us, self.get_visible_us(sequence))?;
        self.order_request(request.find_start_us())?;
        if let (Operation::Commit { bundle, .. }, Outcome::Committed(_)) = (&call.operation, outcome) {
            self.purge_ranges(bundle);
        }
        match event {
            Some(event) => self.apply_changes(&event.changes, versionstamp),
            None => self.apply_changes(&convert_to_changes(evaluation.writes), versionstamp),
        }
        match outcome {
            Outcome::Committed(_) => self.summary.committed_count += 1,
            Outcome::NotCommitted(rejection) => {
                let name = match rejection.reason {
                    RejectionReason::ExpressionFailed(_) => "ExpressionFailed".to_owned(),
                    reason => format!("{reason:?}"),
                };
                *self.summary.rejection_counts.entry(name).or_default() += 1;
            }
        }
        Ok(())
    }

    /// Returns the calls of `request` that can have taken `versionstamp`, with what each would have produced.
    fn list_explanations(
        &self,
        request: &Request<'a>,
        versionstamp: Versionstamp,
    ) -> Vec<(&'a Call, Evaluation)> {
        if !request.is_cancelled() {
            let evaluate_candidate = |(bundle, call): (_, &'a Call)| {
                let evaluations =
                    self.lifetimes.list_evaluations(&self.model, bundle, versionstamp, call.start_us);
                evaluations.into_iter().map(move |evaluation| (call, evaluation))
            };
            return request.list_candidates().into_iter().flat_map(evaluate_candidate).collect();
        }
        let outcome = Outcome::NotCommitted(
            self.model.build_rejection(versionstamp.sequence, RejectionReason::Cancelled),
        );
        let evaluation = Evaluation { outcome, writes: Writes::new(), ttl_start_ms: None };
        Vec::from_iter(request.find_first_cancellation().map(|call| (call, evaluation)))
    }

    fn check_explanation(
        &self,
        call: &Call,
        outcome: &Outcome,
        expected: &Outcome,
        writes: &Writes,
        event: Option<&FeedEvent>,
    ) -> Result<(), Violation> {
        let sequence = expected.get_sequence();
        if let Some(observer) = self.timeline.find_earlier_observer(sequence, call.start_us) {
            let (call, observer) = (describe_call(call), describe_call(observer));
            return Err(build_violation!(
                RealTimeOrder,
                "{call} took sequence {sequence} after the end of {observer}"
            ));
        }
        require!(
            outcome == expected
                || *outcome
                    == erase_values(expected, &self.model.lower_bundle(get_bundle(call)), |index, key| {
                        lacks_value(outcome, index, key)
                    }),
            WrongOutcome,
            "{} has {outcome:?}, expected {expected:?}",
            describe_call(call)
        );
        let min_time_ms = self.clock.map_or(0, |clock| clock.get_min_time_ms(call.start_us));
        require!(
            self.model.time_ms >= min_time_ms,
            CommitTime,
            "{} has time_ms {}, expected at least {min_time_ms}",
            describe_call(call),
            self.model.time_ms
        );
        let Some(event) = event else { return Ok(()) };
        require!(
            matches!(expected, Outcome::Committed(_)) || event.changes.is_empty(),
            UnexplainedEffect,
            "{} was not committed, but the feed has {event:?}",
            describe_call(call)
        );
        match self.model.find_wrong_change(writes, &event.changes) {
            None => Ok(()),
            Some(key) => Err(build_violation!(
                WrongFeed,
                "{event:?} is wrong for key {}: {} wrote {:?} over {:?}",
                format_key(key),
                describe_call(call),
                writes.get(key),
                self.model.get_entry(key)
            )),
        }
    }

    /// `purge` is the bundle whose marker `event` has.
    fn replay_unclaimed_event(&mut self, event: &FeedEvent, purge: Option<&Bundle>) -> Result<(), Violation> {
        if self.has_used_expiry && self.model.find_wrong_change(&Writes::new(), &event.changes).is_none() {
            self.summary.system_bundle_count += 1;
        } else {
            let visible_us = self.get_visible_us(event.versionstamp.sequence);
            let is_matched = self.matching.add_event(
                event,
                &self.model,
                &self.lifetimes,
                self.latest_start_us,
                visible_us,
            );
            require!(
                is_matched || !event.changes.is_empty(),
                SequenceGap,
                "{event:?} belongs to no request and no key has had a deadline: a duplicate took a number"
            );
            require!(
                is_matched,
                UnexplainedEffect,
                "{event:?} belongs to no request: a bundle applied twice, or a key was removed before its deadline"
            );
        }
        purge.into_iter().for_each(|bundle| self.purge_ranges(bundle));
        self.apply_changes(&event.changes, event.versionstamp);
        Ok(())
    }

    fn purge_ranges(&mut self, bundle: &Bundle) {
        self.model.purge_ranges(bundle);
        self.has_used_expiry |= self.model.count_purged_keys() > 0;
    }

    fn apply_changes(&mut self, changes: &[Change], versionstamp: Versionstamp) {
        self.model.apply_changes(changes, versionstamp);
        self.has_used_expiry |= changes.iter().any(|change| change.expires_at_ms.is_some());
        let previous_term = self.term.replace(versionstamp.term);
        self.summary.term_change_count +=
            u64::from(previous_term.is_some_and(|term| term != versionstamp.term));
    }
}

/// Returns an empty bundle for a cancellation.
fn get_bundle(call: &Call) -> &Bundle {
    static EMPTY_BUNDLE: Bundle = Bundle { checks: Vec::new(), mutations: Vec::new() };
    if let Operation::Commit { bundle, .. } = &call.operation { bundle } else { &EMPTY_BUNDLE }
}

fn format_key(key: &Key) -> String {
    key.decode_parts().map_or_else(|_| format!("{key:?}"), |parts| format!("{parts:?}"))
}

/// An outcome from before cluster version 9 does not describe its failed patch.
fn lacks_only_patch_failure(outcome: &Outcome, expected: &Outcome) -> bool {
    matches!((outcome, expected), (Outcome::NotCommitted(rejection), Outcome::NotCommitted(expected))
        if *rejection == Rejection { patch_failure: None, ..expected.clone() })
}
