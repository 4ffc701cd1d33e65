//! Calls whose answers name no sequence number: those of stock Deno KV clients, and an SDK's transactions and lists.
//!
//! A committed write names its versionstamp, and is replayed there. Every other write joins the `matching`. Reads,
//! watch frames and failed checks become `observations`, for which the replay finds a sequence number.

use std::collections::BTreeMap;

use kuroshio_proto::{
    Bundle, Check, Commit, Entry, Mutation, Operation, Outcome, ReadRequest, RejectionReason, RequestId,
    Response, Unknown, UnknownReason, Versionstamp,
};

use crate::report::require;
use crate::requests::RequestIndex;
use crate::{Call, History, Model, Violation};

/// What an application passed to a client library and got back. The times are those of a [`Call`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ApplicationCall {
    /// The name of the library, for messages.
    pub client_name: &'static str,
    /// A time at or before the invocation. For a watch frame, that of the watch.
    pub start_us: u64,
    /// A time at or after the completion.
    pub end_us: u64,
    /// The request and its result.
    pub exchange: Exchange,
}

/// A request with its result.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Exchange {
    /// An atomic write, or one run of a transaction with a check for each value that it read.
    Write {
        /// The id that the application supplied.
        request_id: Option<RequestId>,
        /// The write.
        bundle: Bundle,
        /// What the library reported.
        result: WriteResult,
    },
    /// A read or a watch frame.
    Snapshot {
        /// The keys and ranges.
        request: ReadRequest,
        /// One element per key.
        entries: Vec<Option<Entry>>,
        /// One element per range.
        ranges: Vec<Vec<Entry>>,
        /// Equal for the frames of one watch, which must be recorded in order.
        watch_id: Option<u64>,
    },
    /// A transaction without writes, as a check for each value that it returned.
    ReadOnlyTransaction(Vec<Check>),
    /// The reads of a transaction that an SDK has appended to the bundle of others. That whole bundle is one `Write`.
    CombinedRun {
        /// That of the bundle.
        versionstamp: Versionstamp,
        /// The mutations of the transactions before it, which it must have seen.
        earlier_mutations: Vec<Mutation>,
        /// One check for each value that it read.
        checks: Vec<Check>,
    },
}

/// What a client library reports about a write.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WriteResult {
    /// `ok: true`.
    Committed(Versionstamp),
    /// `ok: false`.
    CheckFailed,
    /// An exception that promises no effect, or a discarded run of a transaction.
    NoEffect,
    /// Any other exception, or a timeout.
    Unknown,
}

impl From<&Outcome> for WriteResult {
    fn from(outcome: &Outcome) -> Self {
        match outcome {
            Outcome::Committed(commit) => Self::Committed(commit.versionstamp),
            Outcome::NotCommitted(rejection) if rejection.reason == RejectionReason::CheckFailed => {
                Self::CheckFailed
            }
            Outcome::NotCommitted(_) => Self::NoEffect,
        }
    }
}

impl History {
    /// Adds a call that has ended or was abandoned. The database's feed must not be trimmed.
    pub fn record_application_call(&mut self, call: ApplicationCall) {
        assert!(
            !self.options.has_short_feed_retention(),
            "feed_retention_ms is {}, expected at least the default",
            self.options.feed_retention_ms
        );
        if let Exchange::Write { request_id, bundle, result } = &call.exchange {
            let build_call = |result| {
                let request_id =
                    request_id.clone().unwrap_or_else(|| RequestId::Permanent(call.client_name.into()));
                let operation = Operation::new_commit(request_id, bundle.clone());
                Call { operation, start_us: call.start_us, end_us: call.end_us, result }
            };
            // The closing operations then fetch the id's complete outcome.
            if request_id.is_some() {
                let cause =
                    Unknown::new(UnknownReason::Unavailable, "the client reports no complete outcome");
                self.calls.push(build_call(Err(cause.into())));
            }
            if let WriteResult::Committed(versionstamp) = *result {
                let commit = Commit { versionstamp, time_ms: 0, results: Vec::new() };
                self.acknowledgments.push(build_call(Ok(Response::Outcome(Outcome::Committed(commit)))));
            }
        }
        self.application_calls.push(call);
    }

    /// Returns the recorded application calls.
    pub fn get_application_calls(&self) -> &[ApplicationCall] {
        &self.application_calls
    }
}

/// A write of which only a [`WriteResult`] is known.
#[derive(Clone, Copy)]
pub(crate) struct ApplicationWrite<'a> {
    pub(crate) call: &'a ApplicationCall,
    /// The start of the first call with its request id.
    pub(crate) start_us: u64,
    pub(crate) bundle: &'a Bundle,
    pub(crate) result: WriteResult,
}

/// Checks that all results for a request id agree. Returns each write without a complete outcome once, and removes
/// its id from `requests.unresolved`.
pub(crate) fn collect_writes<'a>(
    history: &'a History,
    requests: &mut RequestIndex<'a>,
) -> Result<Vec<ApplicationWrite<'a>>, Violation> {
    if history.application_calls.is_empty() {
        return Ok(Vec::new());
    }
    let requests_by_id: BTreeMap<_, _> =
        requests.resolved.values().chain(&requests.unresolved).map(|request| (request.id, request)).collect();
    let (mut writes, mut results_by_id) = (Vec::new(), BTreeMap::new());
    for call in &history.application_calls {
        let Exchange::Write { request_id, bundle, result } = &call.exchange else { continue };
        let write = ApplicationWrite { call, start_us: call.start_us, bundle, result: *result };
        let Some(request_id) = request_id else {
            writes.push(write);
            continue;
        };
        if *result == WriteResult::Unknown {
            continue;
        }
        let request = requests_by_id[request_id];
        let expected = request.outcome.map(WriteResult::from).unwrap_or_else(|| {
            *results_by_id.entry(request_id).or_insert_with(|| {
                writes.push(ApplicationWrite { start_us: request.find_start_us(), ..write });
                *result
            })
        });
        require!(*result == expected, UnstableOutcome, "{call:?} contradicts the id's result {expected:?}");
    }
    requests.unresolved.retain(|request| !results_by_id.contains_key(request.id));
    Ok(writes)
}

/// Returns the committed `writes` by sequence number.
pub(crate) fn index_commits<'a>(
    writes: &[ApplicationWrite<'a>],
    requests: &RequestIndex,
) -> Result<BTreeMap<u64, ApplicationWrite<'a>>, Violation> {
    let mut commits = BTreeMap::new();
    for write in writes {
        let WriteResult::Committed(Versionstamp { sequence, .. }) = write.result else { continue };
        require!(
            !requests.resolved.contains_key(&sequence) && commits.insert(sequence, *write).is_none(),
            SequenceReuse,
            "sequence {sequence} was given to {:?} and to another request",
            write.call
        );
    }
    Ok(commits)
}

/// Returns the calls with an [`Exchange::CombinedRun`] by sequence number.
pub(crate) fn index_combined_runs(history: &History) -> BTreeMap<u64, Vec<&ApplicationCall>> {
    let mut runs = BTreeMap::<_, Vec<_>>::new();
    for call in &history.application_calls {
        if let Exchange::CombinedRun { versionstamp, .. } = &call.exchange {
            runs.entry(versionstamp.sequence).or_default().push(call);
        }
    }
    runs
}

/// Checks the reads of an element of [`index_combined_runs`]. `model` has the state before its bundle.
pub(crate) fn check_combined_run(call: &ApplicationCall, model: &Model) -> Result<(), Violation> {
    let Exchange::CombinedRun { versionstamp, earlier_mutations, checks } = call.exchange.clone() else {
        unreachable!("{call:?} is no combined run")
    };
    let mut model = model.clone();
    model.execute_request(Some(&Bundle { checks: Vec::new(), mutations: earlier_mutations }), versionstamp);
    let (outcome, _) = model.evaluate_bundle(&Bundle { checks, mutations: Vec::new() }, versionstamp);
    require!(
        matches!(outcome, Outcome::Committed(_)),
        WrongRead,
        "{call:?} has not read the state after the earlier runs of its bundle: {outcome:?}"
    );
    Ok(())
}
