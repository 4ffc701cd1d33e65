//! The record of the calls to one database, and the operations that complete it.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::limits::{MAX_FEED_EVENT_COUNT, MAX_READ_ENTRY_COUNT};
use kuroshio_proto::{
    ChangesRequest, DatabaseSettings, FeedFilter, Key, KeyRange, Operation, OperationResult, RangeRead,
    ReadRequest, RequestError, RequestId, Response, UnknownReason,
};

use crate::ApplicationCall;

/// One invocation and its completion. Times come from one monotonic clock that all clients share.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Call {
    /// A `Commit`, `Cancel`, `Lookup`, `Read` or `Changes`.
    pub operation: Operation,
    /// A time at or before the first transmission.
    pub start_us: u64,
    /// A time at or after the arrival of `result`.
    pub end_us: u64,
    /// The answer. An abandoned call has an `Unknown` error, and may take effect after `end_us`.
    pub result: OperationResult,
}

impl Call {
    pub(crate) fn get_request_id(&self) -> Option<&RequestId> {
        match &self.operation {
            Operation::Commit { request_id, .. }
            | Operation::Cancel(request_id)
            | Operation::Lookup(request_id) => Some(request_id),
            _ => None,
        }
    }

    pub(crate) fn get_unknown_reason(&self) -> Option<UnknownReason> {
        match &self.result {
            Err(RequestError::Unknown(unknown)) => Some(unknown.reason),
            _ => None,
        }
    }

    /// Returns the highest sequence number that the answer shows to be durable.
    pub fn get_observed_sequence(&self) -> Option<u64> {
        match self.result.as_ref().ok()? {
            Response::Outcome(outcome) | Response::OutcomeWithRead(outcome, _) => {
                Some(outcome.get_sequence())
            }
            Response::Read(response) => Some(response.sequence),
            Response::Changes(page) => match &self.operation {
                Operation::Changes(ChangesRequest { after: None, .. }) => Some(page.next_after),
                Operation::Changes(request) if request.filter.omits_empty_events() => {
                    Some(page.next_after).filter(|&sequence| Some(sequence) > request.after)
                }
                _ => page.events.last().map(|event| event.versionstamp.sequence),
            },
            Response::Database(_)
            | Response::Shard(_)
            | Response::Move(_)
            | Response::Copy(_)
            | Response::ResultTooLarge { .. }
            | Response::Fences(_)
            | Response::Heads(_)
            | Response::FollowedHeads { .. }
            | Response::Closure { .. }
            | Response::PendingClosure { .. }
            | Response::Checkpoint(_)
            | Response::Buffer(_)
            | Response::ReadIndex(_)
            | Response::Incarnation(_)
            | Response::ReadReplicas(_)
            | Response::Superseded { .. } => None,
        }
    }

    fn can_take_sequence(&self) -> bool {
        matches!(self.operation, Operation::Commit { .. } | Operation::Cancel(_))
    }
}

/// What is known about the clocks of a quorum, relative to the clock of [`Call::start_us`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ClockBounds {
    /// The Unix time at which `start_us` is 0.
    pub origin_unix_ms: u64,
    /// The most by which a commit time may be ahead.
    pub max_lead_ms: u64,
    /// The most by which a commit time may be behind, if the faults bound it.
    pub max_lag_ms: Option<u64>,
    /// The most by which the clocks of a majority of the voters are ahead.
    pub max_majority_lead_ms: u64,
    /// The most by which they are behind. The other clocks and pauses must not shorten a key's lifetime.
    pub max_majority_lag_ms: u64,
    /// The most by which any two clocks differ, and thus by which a TTL may start after its commit time.
    pub max_skew_ms: u64,
}

impl ClockBounds {
    /// Returns the bounds if a majority of the clocks is within `max_error_ms`, and no two clocks differ by more
    /// than twice that. [`History::add_clock_skew`] allows for a minority with a larger error.
    pub fn for_correct_majority(origin_unix_ms: u64, max_error_ms: u64) -> Self {
        Self {
            origin_unix_ms,
            max_lead_ms: max_error_ms,
            max_lag_ms: None,
            max_majority_lead_ms: max_error_ms,
            max_majority_lag_ms: max_error_ms,
            max_skew_ms: 2 * max_error_ms,
        }
    }

    pub(crate) fn get_max_majority_time_ms(&self, time_us: u64) -> u64 {
        Self { max_lead_ms: self.max_majority_lead_ms, ..*self }.get_max_time_ms(time_us)
    }

    pub(crate) fn get_min_majority_time_ms(&self, time_us: u64) -> u64 {
        Self { max_lag_ms: Some(self.max_majority_lag_ms), ..*self }.get_min_time_ms(time_us)
    }

    pub(crate) fn get_max_time_ms(&self, time_us: u64) -> u64 {
        (self.origin_unix_ms + time_us.div_ceil(1000)).saturating_add(self.max_lead_ms)
    }

    pub(crate) fn get_min_time_ms(&self, time_us: u64) -> u64 {
        self.max_lag_ms.map_or(0, |lag_ms| (self.origin_unix_ms + time_us / 1000).saturating_sub(lag_ms))
    }
}

/// The facts about a database that its calls do not show.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HistoryOptions {
    /// The sequence number at which the database was empty and the history began.
    pub initial_sequence: u64,
    /// The database's setting.
    pub request_retention_ms: u64,
    /// The database's setting, or 0 if the feed can reach `max_feed_bytes`. If events are trimmed, every request
    /// id must be resolved, because the effects of an unresolved one could not be recovered from the feed.
    pub feed_retention_ms: u64,
    /// `None` skips the checks that compare commit times with real time.
    pub clock: Option<ClockBounds>,
    /// A bound on the moves of the database. The seal of each takes a sequence number and changes nothing.
    pub max_move_count: usize,
}

impl HistoryOptions {
    /// Returns whether events can be trimmed while the clocks are correct. No history lasts the default retention.
    pub fn has_short_feed_retention(&self) -> bool {
        self.feed_retention_ms < Self::default().feed_retention_ms
    }
}

impl Default for HistoryOptions {
    fn default() -> Self {
        let DatabaseSettings { request_retention_ms, feed_retention_ms, .. } = DatabaseSettings::default();
        Self { initial_sequence: 0, request_retention_ms, feed_retention_ms, clock: None, max_move_count: 0 }
    }
}

/// All calls to one database, in any order.
#[derive(Debug, Clone, Default)]
pub struct History {
    pub(crate) options: HistoryOptions,
    pub(crate) calls: Vec<Call>,
    /// The request id of each commit with a read, the sequence number of its outcome and that of its read.
    pub(crate) commit_reads: Vec<(RequestId, u64, u64)>,
    pub(crate) application_calls: Vec<ApplicationCall>,
    /// The committed writes among `application_calls`, for the timeline. Their outcomes hold only a versionstamp.
    pub(crate) acknowledgments: Vec<Call>,
    pub(crate) written_deadlines_ms: BTreeMap<u64, BTreeSet<u64>>,
    pub(crate) has_accepted_loss: bool,
    pub(crate) has_failed_fetch: bool,
    pub(crate) has_cluster_version_8: bool,
}

impl History {
    /// Starts the history of an empty database.
    pub fn new(options: HistoryOptions) -> Self {
        Self { options, ..Self::default() }
    }

    /// Adds a call that has ended or was abandoned. The read of a commit becomes a strong read with the same interval.
    pub fn record_call(&mut self, mut call: Call) {
        if let Operation::Commit { request_id, read, .. } = &mut call.operation
            && let Some(request) = read.take()
            && let Ok(Response::OutcomeWithRead(outcome, result)) = call.result
        {
            if let Ok(response) = *result {
                self.commit_reads.push((request_id.clone(), outcome.get_sequence(), response.sequence));
                let (operation, result) = (Operation::Read(*request), Ok(Response::Read(response)));
                self.calls.push(Call { operation, start_us: call.start_us, end_us: call.end_us, result });
            }
            call.result = Ok(Response::Outcome(outcome));
        }
        self.calls.push(call);
    }

    /// Records that `sequence` wrote a key with `deadline_ms`, which no answer may show if the feed is trimmed.
    pub fn record_written_deadline(&mut self, sequence: u64, deadline_ms: u64) {
        self.written_deadlines_ms.entry(sequence).or_default().insert(deadline_ms);
    }

    /// Raises [`HistoryOptions::max_move_count`] by one.
    pub fn record_move(&mut self) {
        self.options.max_move_count += 1;
    }

    /// Records `--accept-data-loss` on the database's shard, which may skip sequence numbers and trim the feed up to them.
    /// Every commit must still have survived.
    pub fn record_accepted_loss(&mut self) {
        self.has_accepted_loss = true;
    }

    /// Records that a fetch from a partition may have failed, which turns its stamped bundle into an empty system bundle.
    pub fn record_failed_fetch(&mut self) {
        self.has_failed_fetch = true;
    }

    /// Records that the cluster may have had version 8, whose outcomes do not describe a failed patch.
    pub fn record_cluster_version_8(&mut self) {
        self.has_cluster_version_8 = true;
    }

    /// Sets [`HistoryOptions::clock`], for a caller that knows the bounds only after the last call.
    pub fn set_clock_bounds(&mut self, clock: ClockBounds) {
        self.options.clock = Some(clock);
    }

    /// Increases [`ClockBounds::max_skew_ms`] by `skew_ms`, if the history has clock bounds.
    pub fn add_clock_skew(&mut self, skew_ms: u64) {
        if let Some(clock) = &mut self.options.clock {
            clock.max_skew_ms += skew_ms;
        }
    }

    /// Returns the recorded calls.
    pub fn get_calls(&self) -> &[Call] {
        &self.calls
    }

    /// Returns the operations that the history still lacks: first a cancellation of each unresolved request
    /// id, then retries that identify a reused id's bundle, then a strong read of the whole database, then the
    /// missing feed pages. Once all other calls are recorded,
    /// run and record these, in any order, until the list is empty.
    pub fn plan_closing_operations(&self) -> Vec<Operation> {
        let cancellations = self.plan_cancellations();
        if !cancellations.is_empty() {
            return cancellations;
        }
        let retries = self.plan_identifying_retries();
        if !retries.is_empty() {
            return retries;
        }
        if !self.has_final_read() {
            return vec![build_full_read()];
        }
        let build_request = |after| {
            let limit = MAX_FEED_EVENT_COUNT;
            Operation::Changes(ChangesRequest {
                after: Some(after),
                limit,
                wait_ms: 1000,
                prefix: None,
                ..ChangesRequest::default()
            })
        };
        let feed_end = self.find_contiguous_feed_end();
        (feed_end < self.find_last_sequence()).then(|| build_request(feed_end)).into_iter().collect()
    }

    fn plan_cancellations(&self) -> Vec<Operation> {
        let mut settled_flags = BTreeMap::new();
        for call in &self.calls {
            let Some(request_id) = call.get_request_id() else { continue };
            let is_settled =
                call.result.is_ok() || call.get_unknown_reason() == Some(UnknownReason::RequestIdExpired);
            if is_settled || call.can_take_sequence() {
                *settled_flags.entry(request_id).or_insert(false) |= is_settled;
            }
        }
        let unsettled = settled_flags.into_iter().filter(|(_, is_settled)| !is_settled);
        unsettled.map(|(request_id, _)| Operation::Cancel(request_id.clone())).collect()
    }

    /// Without the feed, only a retry tells which of several bundles under one request id took effect.
    fn plan_identifying_retries(&self) -> Vec<Operation> {
        let mut commits_by_id = BTreeMap::<_, Vec<&Call>>::new();
        let can_lack_events = self.options.has_short_feed_retention()
            || self.find_trimmed_sequence() > self.options.initial_sequence;
        for call in self.calls.iter().filter(|_| can_lack_events) {
            if let Operation::Commit { request_id, .. } = &call.operation {
                commits_by_id.entry(request_id).or_default().push(call);
            }
        }
        let plan_retry = |mut commits: Vec<&Call>| {
            let is_expired = |call: &Call| call.get_unknown_reason() == Some(UnknownReason::RequestIdExpired);
            if commits.iter().any(|call| call.result.is_ok() || is_expired(call)) {
                return None;
            }
            let is_conflict =
                |call: &Call| call.get_unknown_reason() == Some(UnknownReason::RequestIdConflict);
            let conflicts: Vec<_> = commits.extract_if(.., |call| is_conflict(call)).collect();
            commits.retain(|call| conflicts.iter().all(|conflict| conflict.operation != call.operation));
            let first = &commits.first()?.operation;
            commits.iter().any(|call| call.operation != *first).then(|| first.clone())
        };
        commits_by_id.into_values().filter_map(plan_retry).collect()
    }

    pub(crate) fn has_final_read(&self) -> bool {
        let writes = self.calls.iter().filter(|call| call.can_take_sequence());
        let last_end_us = writes.map(|call| call.end_us).max().unwrap_or(0);
        let final_read = build_full_read();
        let mut later_calls = self.calls.iter().filter(|call| call.start_us >= last_end_us);
        later_calls.any(|call| call.result.is_ok() && call.operation == final_read)
    }

    /// Returns the highest sequence number that an answer has shown.
    pub fn find_last_sequence(&self) -> u64 {
        self.calls
            .iter()
            .filter_map(Call::get_observed_sequence)
            .fold(self.options.initial_sequence, u64::max)
    }

    /// Returns the highest sequence number that the feed has reported as trimmed.
    pub(crate) fn find_trimmed_sequence(&self) -> u64 {
        let oldest_sequences = self.calls.iter().filter_map(|call| match &call.result {
            Err(RequestError::Unknown(unknown)) => unknown.oldest_sequence,
            _ => None,
        });
        oldest_sequences.map(|oldest| oldest.saturating_sub(1)).fold(self.options.initial_sequence, u64::max)
    }

    /// Returns the sequence number up to which every event is recorded without a filter, or trimmed.
    fn find_contiguous_feed_end(&self) -> u64 {
        let get_interval = |call: &Call| match &call.operation {
            Operation::Changes(ChangesRequest { after: Some(after), prefix: None, filter, .. })
                if *filter == FeedFilter::default() =>
            {
                Some((*after, call.get_observed_sequence()?))
            }
            _ => None,
        };
        let mut intervals: Vec<_> = self.calls.iter().filter_map(get_interval).collect();
        intervals.sort_unstable();
        let extend_end = |end: u64, (after, last): (u64, u64)| if after <= end { end.max(last) } else { end };
        intervals.into_iter().fold(self.find_trimmed_sequence(), extend_end)
    }
}

/// Returns a strong read of the whole database.
pub fn build_full_read() -> Operation {
    let range = KeyRange::from_prefix(&Key::default());
    let read = RangeRead { range, limit: MAX_READ_ENTRY_COUNT, reverse: false, count_only: false };
    Operation::Read(ReadRequest { ranges: vec![read], ..ReadRequest::default() })
}
