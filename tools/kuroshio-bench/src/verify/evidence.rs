//! The requests after the run: the outcomes of unknown bundles, the final state, and the feed events of the
//! sequence numbers that no client took.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use kuroshio_proto::{ChangesRequest, Outcome, RejectionReason, RequestError, Unknown};
use tokio::sync::Semaphore;

use super::final_state::FinalSample;
use super::replay::Evidence;
use super::{FeedLog, Findings};
use crate::history::{Interval, Record, RecordKind};
use crate::load::Observations;
use crate::plan::DatabaseIndex;
use crate::progress::start_progress;
use crate::run::RunContext;

const CONCURRENT_CANCELLATION_COUNT: usize = 8192;
/// Gaps that are at most this far apart are fetched with one feed request.
const MAX_GAP_DISTANCE: u64 = 64;
const MAX_FEED_REQUEST_LENGTH: u64 = 10_000;

/// Stops a series of requests once many have failed, because each failure takes a whole timeout.
#[derive(Debug, Default)]
pub struct CircuitBreaker {
    failure_count: AtomicUsize,
}

impl CircuitBreaker {
    const MAX_FAILURE_COUNT: usize = 200;

    /// Awaits `request`, unless too many requests have failed. Returns `None` for a failure.
    pub async fn send_request<T>(&self, request: impl Future<Output = Result<T, RequestError>>) -> Option<T> {
        if self.failure_count.load(Ordering::Relaxed) >= Self::MAX_FAILURE_COUNT {
            return None;
        }
        let report_failure = |error: &RequestError| {
            if self.failure_count.fetch_add(1, Ordering::Relaxed) == 0 {
                eprintln!("a request that the verification needs failed: {error}");
            }
        };
        request.await.inspect_err(report_failure).ok()
    }
}

/// Cancels each bundle without an outcome, which returns its recorded outcome or ensures that it never commits.
pub async fn resolve_unknown_bundles(context: &RunContext, observations: &mut Observations) {
    let mut bundles = std::mem::take(&mut observations.unknown_bundles);
    // An expired id cannot be cancelled. The replay then holds the cluster to its promise that a refused bundle has no effect.
    bundles.retain(|bundle| {
        let retention_ms = context.plan.get_tenant(bundle.database).settings.retention_ms;
        let may_expire = retention_ms.is_some_and(|retention_ms| {
            bundle.send_time.elapsed() > Duration::from_millis(retention_ms.get() / 2)
        });
        !(bundle.is_refused && may_expire)
    });
    let progress = start_progress("resolving unknowns", bundles.len() as u64);
    let circuit_breaker = CircuitBreaker::default();
    let cancellations = stream::iter(bundles).map(async |bundle| {
        let name = context.plan.get_database_name(bundle.database);
        let request = context.get_home_connection(bundle.database).cancel_request(name, bundle.request_id);
        let Some(outcome) = circuit_breaker.send_request(request).await else {
            return (bundle.database, Record::new(RecordKind::Unresolved, bundle.id.0, 0, 0));
        };
        let interval = context.clock.get_interval(bundle.send_time, Instant::now());
        let mut record = Record::from_outcome(bundle.id, &outcome, context.get_base_sequence(bundle.database), interval);
        if matches!(outcome, Outcome::NotCommitted(rejection) if rejection.reason == RejectionReason::Cancelled) {
            record.kind = RecordKind::Cancelled;
        }
        (bundle.database, record)
    });
    let mut cancellations = cancellations.buffer_unordered(CONCURRENT_CANCELLATION_COUNT);
    while let Some((database, record)) = cancellations.next().await {
        observations.history.get_records_mut(database).push(record);
        progress.inc(1);
    }
}

/// Collects the evidence of one database.
pub struct EvidenceCollector<'a> {
    pub context: &'a RunContext,
    pub circuit_breaker: &'a CircuitBreaker,
    /// Bounds the reads of the final state over all databases.
    pub read_permits: &'a Semaphore,
    pub database: DatabaseIndex,
}

impl EvidenceCollector<'_> {
    /// Appends the final state and the feed events of all gaps to `records`, which are in sequence order.
    pub async fn collect_evidence(
        &self,
        records: &mut Vec<Record>,
        sample: Option<&FinalSample>,
        findings: &mut Findings,
    ) -> Evidence {
        let mut evidence = Evidence::default();
        let pages = self.read_final_state(sample).await;
        let has_final_state = pages.is_some();
        let mut pages = pages.unwrap_or_default();
        pages.sort_by_key(|page| page.sequence);
        let gaps = list_gaps(self.context.get_base_sequence(self.database), records.iter().chain(&pages));
        records.extend(pages);
        let mut log = FeedLog::default();
        let has_events =
            self.read_feed(&gaps, &mut log, &mut evidence.oldest_retained_sequence).await.is_some();
        log.move_records_into(records, findings);
        evidence.is_incomplete = !has_final_state || !has_events;
        evidence
    }

    async fn read_feed(
        &self,
        gaps: &[Range<u64>],
        log: &mut FeedLog,
        oldest_retained_sequence: &mut u64,
    ) -> Option<()> {
        let connection = self.context.get_home_connection(self.database);
        let name = self.context.plan.get_database_name(self.database);
        for gap in gaps {
            let mut after = gap.start.max(*oldest_retained_sequence) - 1;
            while after + 1 < gap.end {
                let limit = (gap.end - 1 - after).min(MAX_FEED_REQUEST_LENGTH) as u32;
                let request = ChangesRequest {
                    after: Some(after),
                    limit,
                    wait_ms: 2000,
                    prefix: None,
                    ..ChangesRequest::default()
                };
                let result = self.circuit_breaker.send_request(async {
                    match connection.get_changes(name, request).await {
                        Err(RequestError::Unknown(Unknown { oldest_sequence: Some(oldest), .. })) => {
                            Ok(Err(oldest))
                        }
                        result => result?.decode_events().map(Ok),
                    }
                });
                let next_after = match result.await? {
                    Ok(page) => log.record_page(
                        &self.context.plan,
                        self.database,
                        after,
                        &page,
                        Interval::default().end_tick,
                    ),
                    Err(oldest_sequence) => {
                        *oldest_retained_sequence = oldest_sequence;
                        oldest_sequence.saturating_sub(1)
                    }
                };
                if next_after <= after {
                    // The feed ends early. The replay reports the remaining gaps.
                    return Some(());
                }
                after = next_after;
            }
        }
        Some(())
    }
}

/// Returns ranges that cover every sequence number of the run that has no outcome and no feed event.
fn list_gaps<'a>(base_sequence: u32, sorted_records: impl Iterator<Item = &'a Record>) -> Vec<Range<u64>> {
    let mut gaps: Vec<Range<u64>> = Vec::new();
    let mut next_sequence = u64::from(base_sequence) + 1;
    for record in sorted_records {
        let end = u64::from(record.sequence) + u64::from(record.kind > RecordKind::FeedEvent);
        if next_sequence < end {
            match gaps.last_mut() {
                Some(gap) if next_sequence - gap.end <= MAX_GAP_DISTANCE => gap.end = end,
                _ => gaps.push(next_sequence..end),
            }
        }
        next_sequence = next_sequence.max(u64::from(record.sequence) + 1);
    }
    gaps
}
