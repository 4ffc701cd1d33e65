//! Records the calls to one database for the checker, and sends them through the SDK.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail};
use futures::stream::{self, StreamExt};
use kuroshio_checker::{Call, ClockBounds, History, HistoryOptions, Summary, Violation, check_history};
use kuroshio_client::{Client, CommitOutcome, Database, NotCommitted};
use kuroshio_proto::limits::MAX_FEED_EVENT_COUNT;
use kuroshio_proto::{
    ChangesRequest, FeedFilter, Operation, OperationResult, Outcome, OutcomeReply, RequestError, Response,
    Unknown,
};
use parking_lot::{Mutex, MutexGuard};
use rand::seq::IteratorRandom;

const CLOSING_CONCURRENCY: usize = 10_000;
const SAMPLED_COMMIT_COUNT: usize = 100;
/// The pause between feed pages, and between repetitions of a closing operation.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The clock of all histories and messages of one run.
#[derive(Debug, Clone, Copy)]
pub struct RunClock {
    origin: Instant,
    origin_unix_ms: u64,
}

impl RunClock {
    /// Starts at 0.
    pub fn start() -> Self {
        let origin_unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { origin: Instant::now(), origin_unix_ms }
    }

    /// Returns the bounds for a cluster in which a majority of the clocks is within `max_error_ms` of this one.
    pub fn build_bounds(&self, max_error_ms: u64) -> ClockBounds {
        ClockBounds::for_correct_majority(self.origin_unix_ms, max_error_ms)
    }

    pub(crate) fn read_elapsed_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    pub(crate) fn read_unix_ms(&self) -> u64 {
        self.origin_unix_ms + self.read_elapsed_us() / 1000
    }

    pub(crate) fn print_event(&self, message: impl std::fmt::Display) {
        println!("{:8.1} s  {message}", self.origin.elapsed().as_secs_f64());
    }
}

/// A new database and the history of all calls to it.
pub struct RecordedDatabase {
    name: String,
    pub(crate) clock: RunClock,
    initial_sequence: u64,
    history: Mutex<History>,
}

impl RecordedDatabase {
    /// Starts the history of the empty database `name`.
    pub fn new(name: impl Into<String>, clock: RunClock, options: HistoryOptions) -> Self {
        Self {
            name: name.into(),
            clock,
            initial_sequence: options.initial_sequence,
            history: Mutex::new(History::new(options)),
        }
    }

    /// Returns the name of the database.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Permits TTLs to start a further `skew_ms` after their commit time, because a clock offset was injected.
    pub fn add_clock_skew(&self, skew_ms: u64) {
        self.history.lock().add_clock_skew(skew_ms);
    }

    pub(crate) fn get_initial_sequence(&self) -> u64 {
        self.initial_sequence
    }

    /// Returns the history, which is locked until the guard is dropped.
    pub fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    /// Returns some of the commits that have an outcome at or before `max_sequence`.
    pub(crate) fn sample_recorded_commits(&self, max_sequence: u64) -> Vec<Call> {
        let history = self.history.lock();
        let commits = history.get_calls().iter().filter(|call| {
            matches!(call.operation, Operation::Commit { .. })
                && call.get_observed_sequence().is_some_and(|sequence| sequence <= max_sequence)
        });
        let sample = commits.choose_multiple(&mut rand::rng(), SAMPLED_COMMIT_COUNT);
        sample.into_iter().cloned().collect()
    }

    /// Runs and records `operation`. The future of a commit or cancellation must not be dropped.
    pub async fn run_operation(&self, client: &Client, operation: Operation) -> OperationResult {
        let start_us = self.clock.read_elapsed_us();
        let result = send_operation(client.get_database(&self.name), operation.clone()).await;
        self.record_call(operation, start_us, result)
    }

    /// Records a call that has just ended, and returns the recorded result.
    pub(crate) fn record_call(
        &self,
        operation: Operation,
        start_us: u64,
        result: OperationResult,
    ) -> OperationResult {
        let call = Call { operation, start_us, end_us: self.clock.read_elapsed_us(), result: result.clone() };
        self.history.lock().record_call(call);
        result
    }

    /// Records each feed event that `filter` selects as soon as it is visible, through each of `clients` in turn. It never returns.
    pub async fn follow_feed(&self, clients: &[Client], filter: FeedFilter) {
        let mut request = ChangesRequest {
            after: Some(self.initial_sequence),
            limit: MAX_FEED_EVENT_COUNT,
            wait_ms: 1000,
            filter,
            ..ChangesRequest::default()
        };
        for client in clients.iter().cycle() {
            match self.run_operation(client, Operation::Changes(request.clone())).await {
                Ok(Response::Changes(page)) => request.after = Some(page.next_after),
                Err(RequestError::Unknown(Unknown { oldest_sequence: Some(oldest), .. })) => {
                    request.after = Some(oldest.saturating_sub(1));
                }
                _ => {}
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Resolves every request id, and reads the final state and the rest of the feed. All other calls must
    /// have ended. Fails if that takes longer than `timeout`.
    pub async fn close_history(&self, client: &Client, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        loop {
            let operations = self.history.lock().plan_closing_operations();
            let Some(operation) = operations.first().cloned() else { return Ok(()) };
            let calls = stream::iter(operations).map(|operation| self.run_operation(client, operation));
            let results: Vec<_> = calls.buffer_unordered(CLOSING_CONCURRENCY).collect().await;
            if Instant::now() > deadline {
                let error = results.into_iter().find_map(Result::err);
                bail!(
                    "database {} did not complete {operation:?} within {timeout:?}; last error: {error:?}",
                    self.name
                );
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Checks the closed history. It blocks, for a time proportional to the number of calls.
    pub fn check_history(&self) -> Result<Summary, Violation> {
        check_history(&self.history.lock())
    }

    /// Writes one line per call, in the order of completion, and then one per application call.
    pub(crate) fn write_history(&self, path: &Path) -> std::io::Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        let history = self.history.lock();
        for call in history.get_calls() {
            writeln!(file, "{call:?}")?;
        }
        for call in history.get_application_calls() {
            writeln!(file, "{call:?}")?;
        }
        file.flush()
    }
}

pub(crate) async fn send_operation(database: Database, operation: Operation) -> OperationResult {
    let mut read_result = None;
    let outcome = match operation {
        Operation::Commit { request_id, bundle, read: Some(read), .. } => {
            let (outcome, result) = database.commit_and_read_with_id(request_id, bundle, *read).await;
            read_result = Some(result.map_err(RequestError::into_unknown));
            outcome
        }
        Operation::Commit { request_id, bundle, .. } => database.commit_with_id(request_id, bundle).await,
        Operation::Cancel(request_id) => database.cancel(request_id).await,
        Operation::Lookup(request_id) => database.lookup(request_id).await,
        Operation::Read(request) => return database.read(request).await.map(Response::Read),
        Operation::Changes(request) => return database.get_changes(request).await.map(Response::Changes),
        _ => panic!("operation is {operation:?}, expected one that a history can hold"),
    };
    let build_response = |outcome| Ok(OutcomeReply { outcome, read: read_result }.into());
    match outcome {
        CommitOutcome::Committed(commit) => build_response(Outcome::Committed(commit)),
        CommitOutcome::NotCommitted(NotCommitted::Rejected(rejection)) => {
            build_response(Outcome::NotCommitted(rejection))
        }
        CommitOutcome::NotCommitted(NotCommitted::Invalid(error)) => Err(error.into()),
        CommitOutcome::Unknown { cause, .. } => Err(cause.into()),
    }
}
