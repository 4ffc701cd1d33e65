//! A serial server built on the model, which produces valid histories for the tests to corrupt.

use std::collections::BTreeMap;

use kuroshio_proto::*;

use crate::erasures::{covers_key, erase_values, iter_erased_ranges};
use crate::{Call, ClockBounds, History, HistoryOptions, SerialDatabase};

pub(super) const ORIGIN_UNIX_MS: u64 = 1_800_000_000_000;

pub(super) struct SerialServer {
    pub(super) database: SerialDatabase,
    /// The bundle is `None` for a cancellation.
    pub(super) records: BTreeMap<RequestId, (Option<Bundle>, Outcome)>,
    lowered_bundles: BTreeMap<RequestId, Bundle>,
    pub(super) now_us: u64,
    pub(super) history: History,
}

impl SerialServer {
    pub(super) fn new() -> Self {
        let clock = ClockBounds {
            max_lag_ms: Some(10_000),
            max_skew_ms: 0,
            ..ClockBounds::for_correct_majority(ORIGIN_UNIX_MS, 10)
        };
        let history = History::new(HistoryOptions { clock: Some(clock), ..HistoryOptions::default() });
        Self {
            database: SerialDatabase::new(1),
            records: BTreeMap::new(),
            lowered_bundles: BTreeMap::new(),
            now_us: 0,
            history,
        }
    }

    /// Executes and records `operation`, strictly after all earlier calls.
    pub(super) fn run_operation(&mut self, operation: Operation) -> OperationResult {
        self.now_us += 1000;
        let result = match &operation {
            Operation::Commit { request_id, bundle, .. } => self.sequence_request(request_id, Some(bundle)),
            Operation::Cancel(request_id) => self.sequence_request(request_id, None),
            Operation::Lookup(request_id) => match self.records.get(request_id) {
                Some((_, outcome)) => Ok(Response::Outcome(outcome.clone())),
                None => build_unknown(UnknownReason::NotSeen),
            },
            Operation::Read(request) => Ok(Response::Read(self.database.serve_read(request, None))),
            Operation::Changes(request) => Ok(Response::Changes(self.serve_changes(request))),
            _ => unreachable!("the tests send data operations only"),
        };
        let (start_us, end_us) = (self.now_us, self.now_us + 500);
        self.history.record_call(Call { operation, start_us, end_us, result: result.clone() });
        result
    }

    pub(super) fn commit_bundle(
        &mut self,
        request_id: &str,
        checks: Vec<Check>,
        mutations: Vec<Mutation>,
    ) -> Outcome {
        let operation = Operation::new_commit(request_id.parse().unwrap(), Bundle { checks, mutations });
        match self.run_operation(operation) {
            Ok(Response::Outcome(outcome)) => outcome,
            result => panic!("request {request_id} returned {result:?}, expected an outcome"),
        }
    }

    /// Sequences a system bundle that removes `keys`.
    pub(super) fn remove_keys(&mut self, keys: Vec<Key>) {
        self.database.remove_keys(keys, self.get_time_ms());
    }

    /// Records an answer by which every event so far is trimmed.
    pub(super) fn record_trimmed_feed(&mut self) {
        let oldest_sequence = Some(self.database.get_sequence() + 1);
        let request = ChangesRequest {
            after: Some(0),
            limit: 1,
            wait_ms: 0,
            prefix: None,
            ..ChangesRequest::default()
        };
        self.history.options.feed_retention_ms = 0;
        self.history.record_call(Call {
            operation: Operation::Changes(request),
            start_us: self.now_us + 600,
            end_us: self.now_us + 700,
            result: Err(
                Unknown { oldest_sequence, ..Unknown::new(UnknownReason::FeedTrimmed, "injected") }.into()
            ),
        });
    }

    /// Runs the closing operations, except for cancellations if `resolves_requests` is false.
    pub(super) fn close_history(mut self, resolves_requests: bool) -> History {
        let is_unanswered = |call: &mut Call| !resolves_requests && call.result.is_err();
        let unanswered_calls: Vec<_> = self.history.calls.extract_if(.., is_unanswered).collect();
        while let operations @ [_, ..] = &self.history.plan_closing_operations()[..] {
            for operation in operations {
                self.run_operation(operation.clone()).unwrap();
            }
        }
        self.history.calls.extend(unanswered_calls);
        self.history
    }

    fn get_time_ms(&self) -> u64 {
        ORIGIN_UNIX_MS + self.now_us / 1000
    }

    fn sequence_request(&mut self, request_id: &RequestId, bundle: Option<&Bundle>) -> OperationResult {
        if let Some((recorded_bundle, outcome)) = self.records.get(request_id) {
            return match recorded_bundle.as_ref().zip(bundle) {
                Some((recorded, sent)) if recorded != sent => build_unknown(UnknownReason::RequestIdConflict),
                _ => Ok(Response::Outcome(outcome.clone())),
            };
        }
        self.database.model.time_ms = self.get_time_ms();
        let lowered = bundle.map(|bundle| self.database.model.lower_bundle(bundle).into_owned());
        self.lowered_bundles.extend(lowered.map(|lowered| (request_id.clone(), lowered)));
        let outcome = self.database.execute_request(bundle, self.get_time_ms());
        if let (Some(bundle), Outcome::Committed(_)) = (bundle, &outcome) {
            iter_erased_ranges(bundle).for_each(|range| self.erase_range(range));
        }
        self.records.insert(request_id.clone(), (bundle.cloned(), outcome.clone()));
        Ok(Response::Outcome(outcome))
    }

    pub(super) fn erase_range(&mut self, range: &KeyRange) {
        for (request_id, (_, outcome)) in &mut self.records {
            if let Some(bundle) = self.lowered_bundles.get(request_id) {
                *outcome = erase_values(outcome, bundle, |_, key| covers_key(range, key));
            }
        }
    }

    fn serve_changes(&self, request: &ChangesRequest) -> ChangesResponse {
        let after = request.after.unwrap_or(self.database.get_sequence());
        let filter = request.build_filter();
        let events = self.database.feed[after as usize..].iter().take(request.limit as usize);
        let events = events.map(|event| filter.copy_selected_changes(event)).collect();
        let mut page = ChangesResponse::new(self.database.get_position(after), events);
        page.events.retain(|event| filter.selects_event(event));
        page
    }
}

pub(super) fn build_unknown(reason: UnknownReason) -> OperationResult {
    Err(Unknown::new(reason, "injected").into())
}

pub(super) fn build_add(key: Key, amount: i64) -> Mutation {
    Mutation::Counter { key, operation: CounterOperation::Add(amount, Bounds::default()), expiry: None }
}

pub(super) fn build_set(key: Key, value: impl Into<Value>, ttl_ms: Option<u64>) -> Mutation {
    Mutation::Set { key, value: value.into(), expiry: ttl_ms.map(Expiry::AfterMs) }
}

pub(super) fn build_range_read(prefix: Key, limit: u32) -> Operation {
    let read = RangeRead { range: KeyRange::from_prefix(&prefix), limit, reverse: false, count_only: false };
    Operation::Read(ReadRequest { ranges: vec![read], ..ReadRequest::default() })
}
