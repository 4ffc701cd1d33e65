//! The execution of one transaction: its attempts, each a read and a bundle, and its duplicates.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, Either, select};
use kuroshio_client::generate_request_id;
use kuroshio_proto::{
    Bundle, Outcome, OutcomeReply, ReadRequest, ReadResponse, RejectionReason, RequestError, RequestId,
    UnknownReason,
};
use tokio::sync::OwnedSemaphorePermit;
use xxhash_rust::xxh3::xxh3_64;

use super::feed_delay::{SAMPLE_INTERVAL, get_one_way_us};
use super::schedule::Arrival;
use super::{Generator, UnknownBundle};
use crate::connection::{Connection, SERVER_TIMING};
use crate::history::{Record, RecordKind};
use crate::plan::{Target, Transaction, TransactionId};
use crate::report::statistics::{RequestKind, Sample};
use crate::run::RunContext;

const MAX_DUPLICATE_DELAY: Duration = Duration::from_secs(2);

type PendingOutcome<'a> = BoxFuture<'a, Result<OutcomeReply, RequestError>>;

/// A transaction in progress.
struct Execution<'a> {
    generator: &'a Generator,
    target: Target,
    connection: &'a dyn Connection,
    sample: Sample,
    /// The current attempt.
    id: TransactionId,
    /// The time from which the next request's latency runs: the scheduled time, then each answer's.
    ready_time: Instant,
    base_sequence: u32,
    /// The reason of the latest request without an answer.
    last_error_name: String,
    /// For each duplicated bundle, its outcome and the copy that has not been answered yet.
    pending_copies: Vec<(TransactionId, Outcome, PendingOutcome<'a>)>,
}

impl Generator {
    /// Returns how the latencies of `arrival` are classified.
    pub(super) fn describe_sample(&self, arrival: &Arrival) -> Sample {
        let plan = &self.context.plan;
        let Target { database, client_region } = arrival.target;
        let home_region = plan.get_home_region(database);
        let rtt_us = (plan.topology.rtt_ms[client_region][home_region] * 1000.0) as u64;
        Sample {
            tenant: plan.get_tenant_index(database),
            home_region,
            scheduled_offset: arrival.offset,
            remote_rtt_us: (client_region != home_region).then_some(rtt_us),
        }
    }

    /// Runs the transaction of `arrival`, and holds `_permit` until its last request has ended.
    pub(super) async fn execute_transaction(
        self: Arc<Self>,
        arrival: Arrival,
        _permit: OwnedSemaphorePermit,
    ) {
        let hash = xxh3_64(&arrival.id.0.to_le_bytes());
        let connections = if hash % 100 < self.trace_percent.into() {
            &self.traced_connections
        } else {
            &self.context.connections
        };
        let mut execution = Execution {
            generator: &self,
            target: arrival.target,
            connection: &**connections.select_connection(arrival.target.client_region, hash / 100),
            sample: self.describe_sample(&arrival),
            id: arrival.id,
            ready_time: self.start + arrival.offset,
            base_sequence: self.context.get_base_sequence(arrival.target.database),
            last_error_name: String::new(),
            pending_copies: Vec::new(),
        };
        let send_delay = execution.ready_time.elapsed();
        self.observations.lock().statistics.record_send_delay(arrival.offset, send_delay);
        let transaction = self.context.plan.tenants[execution.sample.tenant]
            .derive_transaction(arrival.target.database, arrival.id);
        execution.run_attempts(&transaction).await;
        execution.compare_duplicates().await;
    }
}

impl<'a> Execution<'a> {
    async fn run_attempts(&mut self, transaction: &Transaction<'_>) {
        let program = transaction.program;
        let mut is_rejected = false;
        for attempt in 0..program.max_attempts {
            self.id = self.id.with_attempt(attempt);
            let mut read = None;
            if program.has_separate_read() {
                read = self.send_read(transaction).await;
                if read.is_none() {
                    return self.record_unknown(true, program.has_commit());
                }
            }
            if !program.has_commit() {
                break;
            }
            let bundle = transaction.build_bundle(self.id, read.as_ref());
            drop(read);
            let commit_read = program.is_read_in_commit.then(|| transaction.build_read());
            let Some(OutcomeReply { outcome, read }) = self.send_bundle(bundle, commit_read).await else {
                return self.record_unknown(program.is_read_in_commit, true);
            };
            if let Some(Err(error)) = read {
                self.record_error(&error.into());
                return self.record_unknown(true, false);
            }
            is_rejected = matches!(outcome, Outcome::NotCommitted(_));
            if !matches!(outcome, Outcome::NotCommitted(rejection) if rejection.reason == RejectionReason::CheckFailed)
            {
                break;
            }
        }
        let offset = self.ready_time - self.generator.start;
        self.generator.observations.lock().statistics.record_completion(&self.sample, offset, is_rejected);
    }

    async fn send_read(&mut self, transaction: &Transaction<'_>) -> Option<ReadResponse> {
        let context = &self.generator.context;
        let name = context.plan.get_database_name(self.target.database);
        let send_time = Instant::now();
        let result = self.connection.read_keys(name, transaction.build_read()).await;
        let response = result.inspect_err(|error| self.record_error(error)).ok()?;
        let now = Instant::now();
        let record = Record::from_read(
            self.id,
            &response,
            self.base_sequence,
            context.clock.get_interval(send_time, now),
        );
        self.record_answer(RequestKind::Read, record, now);
        Some(response)
    }

    async fn send_bundle(&mut self, bundle: Bundle, read: Option<ReadRequest>) -> Option<OutcomeReply> {
        let context = &self.generator.context;
        let request_id = generate_request_id();
        let send_time = Instant::now();
        let duplicate_fraction = context.plan.workload.client.duplicate_fraction;
        let has_duplicate = duplicate_fraction > 0.0 && rand::random_bool(duplicate_fraction);
        let result = if has_duplicate {
            Box::pin(self.send_two_copies(request_id.clone(), bundle, read)).await
        } else {
            self.send_copy(request_id.clone(), bundle, read).await
        };
        match result {
            Ok(reply) => {
                let (now, ready_time) = (Instant::now(), self.ready_time);
                let interval = context.clock.get_interval(send_time, now);
                self.record_answer(
                    RequestKind::Commit,
                    Record::from_outcome(self.id, &reply.outcome, self.base_sequence, interval),
                    now,
                );
                if let Some(Ok(response)) = &reply.read {
                    self.ready_time = ready_time;
                    self.record_answer(
                        RequestKind::Read,
                        Record::from_read(self.id, response, self.base_sequence, interval),
                        now,
                    );
                    let is_ordered = response.sequence >= reply.outcome.get_sequence();
                    let findings = &mut self.generator.observations.lock().findings;
                    findings.record_check(&context.plan, self.target.database, is_ordered, || {
                        format!(
                            "the read of {} has sequence {}, before its bundle",
                            self.id, response.sequence
                        )
                    });
                }
                Some(reply)
            }
            Err(error) => {
                self.record_error(&error);
                let is_refused = !has_duplicate
                    && matches!(&error, RequestError::Unknown(unknown) if unknown.reason == UnknownReason::Overloaded);
                let bundle = UnknownBundle {
                    database: self.target.database,
                    id: self.id,
                    request_id,
                    send_time,
                    is_refused,
                };
                self.generator.observations.lock().unknown_bundles.push(bundle);
                None
            }
        }
    }

    fn send_copy(
        &self,
        request_id: RequestId,
        bundle: Bundle,
        read: Option<ReadRequest>,
    ) -> PendingOutcome<'a> {
        let context = &self.generator.context;
        let name = context.plan.get_database_name(self.target.database);
        self.connection.commit_bundle(name, request_id, bundle, read)
    }

    /// Sends `bundle` now and again after a random delay, and returns the first outcome.
    async fn send_two_copies(
        &mut self,
        request_id: RequestId,
        bundle: Bundle,
        read: Option<ReadRequest>,
    ) -> Result<OutcomeReply, RequestError> {
        let original = self.send_copy(request_id.clone(), bundle.clone(), read.clone());
        let duplicate = self.send_copy(request_id, bundle, read);
        let delay = tokio::time::sleep(MAX_DUPLICATE_DELAY.mul_f64(rand::random()));
        let duplicate: PendingOutcome<'a> = Box::pin(async move {
            delay.await;
            duplicate.await
        });
        let (Either::Left((result, other_copy)) | Either::Right((result, other_copy))) =
            select(original, duplicate).await;
        match result {
            Ok(reply) => {
                self.pending_copies.push((self.id, reply.outcome.clone(), other_copy));
                Ok(reply)
            }
            Err(error) => {
                self.record_error(&error);
                other_copy.await
            }
        }
    }

    async fn compare_duplicates(&mut self) {
        for (id, expected, copy) in std::mem::take(&mut self.pending_copies) {
            let result = copy.await.map(|reply| reply.outcome);
            let Ok(actual) = result.inspect_err(|error| self.record_error(error)) else { continue };
            let plan = &self.generator.context.plan;
            let findings = &mut self.generator.observations.lock().findings;
            findings.record_check(plan, self.target.database, actual == expected, || {
                format!("two copies of {id} have different outcomes: {expected:?} and {actual:?}")
            });
        }
    }

    fn record_answer(&mut self, kind: RequestKind, record: Record, now: Instant) {
        let mut observations = self.generator.observations.lock();
        observations.statistics.record_latency(&self.sample, kind, now - self.ready_time);
        if let (Some(timing), RequestKind::Commit) = (SERVER_TIMING.with(RefCell::take), kind) {
            observations.statistics.record_trace(&self.sample, now - self.ready_time, &timing);
        }
        if record.kind == RecordKind::Committed {
            observations.statistics.record_commit(self.sample.tenant, now - self.generator.start);
            let RunContext { plan, clock, .. } = &self.generator.context;
            if record.sequence.is_multiple_of(SAMPLE_INTERVAL)
                && observations.statistics.get_measured_time(now - self.generator.start).is_some()
            {
                let commit_us = clock
                    .convert_to_us(record.interval.end_tick)
                    .saturating_sub(get_one_way_us(plan, self.target));
                observations.commit_samples.push((self.target.database, (record.sequence.into(), commit_us)));
            }
        }
        observations.history.push_record(self.target.database, record);
        self.ready_time = now;
    }

    fn record_unknown(&self, lacks_read: bool, lacks_commit: bool) {
        let statistics = &mut self.generator.observations.lock().statistics;
        statistics.unknown_delay.record_latency(self.ready_time.elapsed().as_micros() as u64, 1);
        statistics.record_unknown(&self.sample, &self.last_error_name, lacks_read, lacks_commit);
    }

    /// Counts the reason of `error`. Every request is valid and has its own id, so some errors are violations.
    fn record_error(&mut self, error: &RequestError) {
        let mut observations = self.generator.observations.lock();
        match error {
            RequestError::Unknown(unknown) if unknown.reason != UnknownReason::RequestIdConflict => {
                let name = serde_json::to_value(unknown.reason).expect("a reason is a JSON string");
                self.last_error_name = name.as_str().unwrap_or_default().to_owned();
                *observations.statistics.error_counts.entry(self.last_error_name.clone()).or_default() += 1;
            }
            _ => {
                self.last_error_name = "violation".to_owned();
                observations.findings.record_violation(
                    &self.generator.context.plan,
                    self.target.database,
                    || format!("{} is valid, but was refused: {error}", self.id),
                )
            }
        }
    }
}
