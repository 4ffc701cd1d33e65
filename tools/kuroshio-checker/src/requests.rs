//! Groups calls by request id, and checks that all answers for one id describe one outcome.

use std::collections::BTreeMap;

use kuroshio_proto::UnknownReason::{NotSeen, RequestIdConflict, RequestIdExpired};
use kuroshio_proto::{Bundle, Operation, Outcome, RejectionReason, RequestError, RequestId, Response};

use crate::report::{build_violation, require};
use crate::timeline::{Timeline, describe_call};
use crate::{Call, History, HistoryOptions, Summary, Violation};

/// All calls that name one request id.
pub(crate) struct Request<'a> {
    pub(crate) id: &'a RequestId,
    calls: Vec<&'a Call>,
    /// The outcome that every final answer returned, apart from erasures. It is erased only if all were.
    pub(crate) outcome: Option<&'a Outcome>,
}

/// The requests of a history.
pub(crate) struct RequestIndex<'a> {
    /// Requests with a known outcome, by its sequence number.
    pub(crate) resolved: BTreeMap<u64, Request<'a>>,
    /// Requests that may or may not have taken a sequence number.
    pub(crate) unresolved: Vec<Request<'a>>,
}

impl<'a> RequestIndex<'a> {
    pub(crate) fn build_checked(
        history: &'a History,
        timeline: &Timeline,
        summary: &mut Summary,
    ) -> Result<Self, Violation> {
        let mut calls_by_id = BTreeMap::<_, Vec<_>>::new();
        for call in &history.calls {
            check_response_type(call)?;
            if let Some(request_id) = call.get_request_id() {
                calls_by_id.entry(request_id).or_default().push(call);
            }
        }
        let mut index = Self { resolved: BTreeMap::new(), unresolved: Vec::new() };
        for (id, calls) in calls_by_id {
            let request = Request { id, outcome: find_common_outcome(&calls, summary)?, calls };
            request.check_refusals(&history.options, timeline)?;
            let Some(sequence) = request.outcome.map(Outcome::get_sequence) else {
                if request.calls.iter().any(|call| !matches!(call.operation, Operation::Lookup(_))) {
                    index.unresolved.push(request);
                }
                continue;
            };
            require!(
                sequence > history.options.initial_sequence,
                SequenceReuse,
                "request {id} took sequence {sequence}, expected more than initial_sequence {}",
                history.options.initial_sequence
            );
            if let Some(other) = index.resolved.get(&sequence) {
                return Err(build_violation!(
                    SequenceReuse,
                    "sequence {sequence} was given to request {id} with {:?} and to request {} with {:?}",
                    request.outcome,
                    other.id,
                    other.outcome
                ));
            }
            index.resolved.insert(sequence, request);
        }
        summary.unresolved_count = index.unresolved.len() as u64;
        Ok(index)
    }
}

impl<'a> Request<'a> {
    pub(crate) fn is_cancelled(&self) -> bool {
        matches!(self.outcome, Some(Outcome::NotCommitted(rejection)) if rejection.reason == RejectionReason::Cancelled)
    }

    /// Returns the start of the first call.
    pub(crate) fn find_start_us(&self) -> u64 {
        self.calls.iter().map(|call| call.start_us).min().expect("a request has a call")
    }

    /// Returns the first `Cancel` call that can have an effect.
    pub(crate) fn find_first_cancellation(&self) -> Option<&'a Call> {
        let cancellations = self.calls.iter().filter(|call| matches!(call.operation, Operation::Cancel(_)));
        cancellations.filter(|call| can_have_effect(call)).min_by_key(|call| call.start_us).copied()
    }

    /// Returns each bundle that the answers allow to be the recorded one, with its first call that can have an effect.
    /// A `Commit` call that returned the outcome identifies the bundle, and one that returned a conflict excludes it.
    pub(crate) fn list_candidates(&self) -> Vec<(&'a Bundle, &'a Call)> {
        let mut candidates: Vec<_> = self.iter_commits().filter(|(_, call)| can_have_effect(call)).collect();
        candidates.sort_by_key(|(_, call)| call.start_us);
        candidates.dedup_by_key(|(bundle, _)| *bundle);
        for (bundle, call) in self.iter_commits() {
            if call.result.is_ok() {
                candidates.retain(|(candidate, _)| *candidate == bundle);
            } else if call.get_unknown_reason().is_none_or(|reason| reason == RequestIdConflict) {
                candidates.retain(|(candidate, _)| *candidate != bundle);
            }
        }
        candidates
    }

    fn iter_commits(&self) -> impl Iterator<Item = (&'a Bundle, &'a Call)> {
        self.calls.iter().filter_map(|&call| match &call.operation {
            Operation::Commit { bundle, .. } => Some((bundle, call)),
            _ => None,
        })
    }

    /// Iterates over the calls that returned an outcome.
    pub(crate) fn iter_answers(&self) -> impl Iterator<Item = (&'a Call, &'a Outcome)> {
        iter_answers(&self.calls)
    }

    pub(crate) fn describe_calls(&self) -> String {
        self.calls.iter().map(|call| describe_call(call)).collect::<Vec<_>>().join(", ")
    }

    /// Checks the answers that are not outcomes but still state something about the request's record.
    fn check_refusals(&self, options: &HistoryOptions, timeline: &Timeline) -> Result<(), Violation> {
        for call in &self.calls {
            match (call.get_unknown_reason(), self.outcome) {
                (Some(NotSeen), Some(outcome)) => {
                    let Some(observer) =
                        timeline.find_earlier_observer(outcome.get_sequence(), call.start_us)
                    else {
                        continue;
                    };
                    return Err(build_violation!(
                        RealTimeOrder,
                        "{} missed the record at sequence {}, which was durable according to {}",
                        describe_call(call),
                        outcome.get_sequence(),
                        describe_call(observer)
                    ));
                }
                (Some(RequestIdConflict), _) => require!(
                    !self.is_cancelled() && !self.list_candidates().is_empty(),
                    UnstableOutcome,
                    "request {} had a conflict, but no different bundle can be the recorded one: {}",
                    self.id,
                    self.describe_calls()
                ),
                (Some(RequestIdExpired), outcome) => {
                    let commit_time_ms = outcome.map_or(0, Outcome::get_time_ms);
                    let max_time_ms =
                        options.clock.map_or(u64::MAX, |clock| clock.get_max_time_ms(call.end_us));
                    let can_be_expired = self.id.get_time_ms().is_some_and(|time_ms| {
                        time_ms.max(commit_time_ms).saturating_add(options.request_retention_ms)
                            <= max_time_ms
                    });
                    require!(
                        can_be_expired,
                        UnstableOutcome,
                        "{} expired the id within request_retention_ms {} of its time or commit time {commit_time_ms}",
                        describe_call(call),
                        options.request_retention_ms
                    );
                }
                _ => {}
            }
        }
        Ok(())
    }
}

fn can_have_effect(call: &Call) -> bool {
    call.get_unknown_reason().is_none_or(|reason| !reason.excludes_effect())
}

fn iter_answers<'a>(calls: &[&'a Call]) -> impl Iterator<Item = (&'a Call, &'a Outcome)> {
    calls.iter().filter_map(|&call| match &call.result {
        Ok(Response::Outcome(outcome)) => Some((call, outcome)),
        _ => None,
    })
}

/// The replay compares the erased answers.
fn find_common_outcome<'a>(
    calls: &[&'a Call],
    summary: &mut Summary,
) -> Result<Option<&'a Outcome>, Violation> {
    let first_answer = iter_answers(calls).min_by_key(|(_, outcome)| outcome.is_erased());
    let Some((first_call, first_outcome)) = first_answer else { return Ok(None) };
    for (call, outcome) in iter_answers(calls).filter(|(call, _)| !std::ptr::eq(*call, first_call)) {
        require!(
            outcome == first_outcome || outcome.is_erased(),
            UnstableOutcome,
            "{} returned {first_outcome:?}, but {} returned {outcome:?}",
            describe_call(first_call),
            describe_call(call)
        );
        summary.repeated_outcome_count += 1;
    }
    Ok(Some(first_outcome))
}

/// Checks that the answer has the type of the request, and is `Invalid` only if the request breaks a limit.
fn check_response_type(call: &Call) -> Result<(), Violation> {
    let validation = match &call.operation {
        Operation::Commit { bundle, .. } => bundle.validate_limits(),
        Operation::Read(request) => request.validate_limits(),
        Operation::Changes(request) => request.validate_limits(),
        _ => Ok(()),
    };
    let is_expected = match (&call.result, &call.operation) {
        (Err(RequestError::Unknown(_)), _) => true,
        (Err(RequestError::Invalid(_)), _) => validation.is_err(),
        (Ok(Response::Read(_)), Operation::Read(_)) | (Ok(Response::Changes(_)), Operation::Changes(_)) => {
            validation.is_ok()
        }
        (Ok(Response::Outcome(_)), _) => call.get_request_id().is_some() && validation.is_ok(),
        (Ok(_), _) => false,
    };
    require!(
        is_expected,
        WrongResponse,
        "{} has the wrong type of answer for a request whose validation is {validation:?}",
        describe_call(call)
    );
    Ok(())
}
