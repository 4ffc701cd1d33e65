//! A serial server built on the model, which produces valid histories for the tests to corrupt.

use std::collections::BTreeMap;

use kuroshio_proto::*;

use crate::model::{Model, convert_to_changes};
use crate::{Call, ClockBounds, History, HistoryOptions};

pub(super) const ORIGIN_UNIX_MS: u64 = 1_800_000_000_000;

pub(super) struct SerialServer {
    model: Model,
    /// The bundle is `None` for a cancellation.
    pub(super) records: BTreeMap<RequestId, (Option<Bundle>, Outcome)>,
    events: Vec<FeedEvent>,
    pub(super) now_us: u64,
    pub(super) history: History,
}

impl SerialServer {
    pub(super) fn new() -> Self {
        let clock = ClockBounds { origin_unix_ms: ORIGIN_UNIX_MS, max_lead_ms: 10, max_lag_ms: Some(10_000) };
        let history = History::new(HistoryOptions { clock: Some(clock), ..HistoryOptions::default() });
        Self { model: Model::default(), records: BTreeMap::new(), events: Vec::new(), now_us: 0, history }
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
            Operation::Read(request) => Ok(Response::Read(self.serve_read(request))),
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
        let versionstamp = self.begin_sequence();
        self.append_event(
            versionstamp,
            convert_to_changes(keys.into_iter().map(|key| (key, None)).collect()),
        );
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

    fn begin_sequence(&mut self) -> Versionstamp {
        self.model.time_ms = ORIGIN_UNIX_MS + self.now_us / 1000;
        Versionstamp { sequence: self.events.len() as u64 + 1, term: 1 }
    }

    fn append_event(&mut self, versionstamp: Versionstamp, changes: Vec<Change>) {
        self.model.apply_changes(&changes, versionstamp);
        self.events.push(FeedEvent { versionstamp, time_ms: self.model.time_ms, changes });
    }

    fn sequence_request(&mut self, request_id: &RequestId, bundle: Option<&Bundle>) -> OperationResult {
        if let Some((recorded_bundle, outcome)) = self.records.get(request_id) {
            return match recorded_bundle.as_ref().zip(bundle) {
                Some((recorded, sent)) if recorded != sent => build_unknown(UnknownReason::RequestIdConflict),
                _ => Ok(Response::Outcome(outcome.clone())),
            };
        }
        let versionstamp = self.begin_sequence();
        let cancellation = Outcome::NotCommitted(Rejection {
            sequence: versionstamp.sequence,
            time_ms: self.model.time_ms,
            reason: RejectionReason::Cancelled,
            mutation_index: None,
            failed_checks: Vec::new(),
        });
        let (outcome, writes) = bundle.map_or((cancellation, BTreeMap::new()), |bundle| {
            self.model.evaluate_bundle(bundle, versionstamp)
        });
        self.append_event(versionstamp, convert_to_changes(writes));
        self.records.insert(request_id.clone(), (bundle.cloned(), outcome.clone()));
        Ok(Response::Outcome(outcome))
    }

    fn serve_read(&mut self, request: &ReadRequest) -> ReadResponse {
        ReadResponse {
            sequence: self.events.len() as u64,
            time_ms: self.model.time_ms,
            entries: request.keys.iter().map(|key| self.model.get_entry(key).cloned()).collect(),
            ranges: request.ranges.iter().map(|read| self.serve_range(read)).collect(),
        }
    }

    fn serve_range(&mut self, read: &RangeRead) -> RangeResult {
        let mut entries: Vec<_> = self.model.list_entries(&read.range).into_iter().cloned().collect();
        if read.reverse {
            entries.reverse();
        }
        let (mut covered, mut remainder) = (read.range.clone(), None);
        if entries.len() > read.limit as usize {
            entries.truncate(read.limit as usize);
            let last_key = &entries[entries.len() - 1].key;
            let boundary = if read.reverse { last_key.clone() } else { last_key.get_successor() };
            let low = KeyRange { start: read.range.start.clone(), end: boundary.clone() };
            let high = KeyRange { start: boundary, end: read.range.end.clone() };
            (covered, remainder) = if read.reverse { (high, Some(low)) } else { (low, Some(high)) };
        }
        let digest = u128::from(self.model.compute_content_hash(&covered)).to_le_bytes();
        let token = RangeToken { range: covered, digest };
        assert!(self.model.register_token(&token));
        let count = entries.len() as u32;
        RangeResult { entries: if read.count_only { Vec::new() } else { entries }, count, remainder, token }
    }

    fn serve_changes(&self, request: &ChangesRequest) -> ChangesResponse {
        let after = request.after.unwrap_or(self.events.len() as u64);
        let mut events: Vec<_> =
            self.events[after as usize..].iter().take(request.limit as usize).cloned().collect();
        if let Some(prefix) = &request.prefix {
            events.iter_mut().for_each(|event| event.changes.retain(|change| change.key.starts_with(prefix)));
        }
        ChangesResponse { next_after: after + events.len() as u64, events }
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
