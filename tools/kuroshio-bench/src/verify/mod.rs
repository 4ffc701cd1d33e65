//! The verification of every answer, after the run and in parallel over databases.
//!
//! 1. Each worker resolves its unknown outcomes, and checks real-time order on its own clock.
//! 2. The workers exchange records, so that a database's owner has all of them.
//! 3. The owner reads the final state, and the feed events of the sequence numbers that no client took.
//! 4. The owner replays the records against a serial model.

mod board;
mod board_rows;
mod evidence;
mod feed_log;
mod final_state;
mod findings;
mod model;
mod replay;
mod ttl_delays;

use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use tokio::sync::{Semaphore, oneshot};

pub use evidence::resolve_unknown_bundles;
pub use feed_log::FeedLog;
pub use findings::{Findings, TenantFindings};

use crate::history::{History, Record, RecordKind};
use crate::plan::{DatabaseIndex, Plan};
use crate::progress::start_progress;
use crate::run::RunContext;
use evidence::{CircuitBreaker, EvidenceCollector};
use final_state::FinalSample;

/// The databases whose evidence is collected at a time, and their reads in flight, each of up to 4 MiB.
const CONCURRENT_DATABASE_COUNT: usize = 512;

/// What the verifications of all databases share.
struct Verifier {
    context: RunContext,
    circuit_breaker: CircuitBreaker,
    read_permits: Semaphore,
    /// The size of the preload, if it is too large to be scanned whole.
    sampled_bytes: Option<u64>,
}

fn sort_records(records: &mut [Record]) {
    records.par_sort_unstable_by_key(|record| (u64::from(record.sequence) << 8) | record.kind as u64);
}

/// Checks that no request of this process is ordered before one that had ended when it started.
pub fn check_real_time_order(plan: &Plan, history: &mut History) -> Findings {
    let databases = history.databases.par_iter_mut().enumerate();
    let findings = databases.fold(Findings::default, |mut findings, (database, records)| {
        sort_records(records);
        // A bundle and its feed event come before the reads of its sequence number; those reads have no order.
        let get_position = |record: &Record| (record.sequence, record.kind >= RecordKind::Read);
        let mut latest_started: Option<&Record> = None;
        for group in records.chunk_by(|left, right| get_position(left) == get_position(right)) {
            if let Some(earlier) = latest_started {
                for later in group.iter().filter(|later| later.interval.end_tick < earlier.interval.start_tick) {
                    findings.record_violation(plan, database as DatabaseIndex, || {
                        format!("real-time order: {earlier:?} started after {later:?} had ended, but is ordered before it")
                    });
                }
            }
            latest_started = group.iter().chain(latest_started).max_by_key(|record| record.interval.start_tick);
        }
        findings
    });
    findings.reduce(Findings::default, |mut left, right| {
        left.merge_from(right);
        left
    })
}

/// Runs `work` on the thread pool for computation.
async fn run_on_thread_pool<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    let (sender, receiver) = oneshot::channel();
    rayon::spawn(move || drop(sender.send(work())));
    Ok(receiver.await?)
}

/// Verifies `databases`, of which `history` holds every worker's records. A preload above `full_scan_bytes` is sampled.
pub async fn verify_databases(
    context: &RunContext,
    mut databases: Vec<DatabaseIndex>,
    mut history: History,
    full_scan_bytes: u64,
) -> Result<Findings> {
    let progress = start_progress("verifying", databases.len() as u64);
    // The longest replay bounds the total time, so it starts first.
    databases.sort_by_key(|&database| std::cmp::Reverse(history.databases[database as usize].len()));
    let verifier = Arc::new(Verifier {
        context: context.clone(),
        circuit_breaker: CircuitBreaker::default(),
        read_permits: Semaphore::new(CONCURRENT_DATABASE_COUNT),
        sampled_bytes: Some(context.plan.estimate_preloaded_bytes())
            .filter(|&size_bytes| size_bytes > full_scan_bytes),
    });
    let verifications = stream::iter(databases).map(|database| {
        let records = std::mem::take(history.get_records_mut(database));
        let task = tokio::spawn(verify_database(verifier.clone(), database, records));
        async { task.await? }
    });
    let mut verifications = verifications.buffer_unordered(CONCURRENT_DATABASE_COUNT);
    let mut findings = Findings::default();
    while let Some(database_findings) = verifications.try_next().await? {
        findings.merge_from(database_findings);
        progress.inc(1);
    }
    Ok(findings)
}

async fn verify_database(
    verifier: Arc<Verifier>,
    database: DatabaseIndex,
    mut records: Vec<Record>,
) -> Result<Findings> {
    let (plan, sampled_bytes) = (verifier.context.plan.clone(), verifier.sampled_bytes);
    let (mut records, sample) = run_on_thread_pool(move || {
        sort_records(&mut records);
        let sample = sampled_bytes
            .and_then(|total_bytes| FinalSample::select_keys(&plan, database, &records, total_bytes));
        (records, sample)
    })
    .await?;
    let mut findings = Findings { sampled_database_count: sample.is_some().into(), ..Findings::default() };
    let Verifier { context, circuit_breaker, read_permits, .. } = &*verifier;
    let collector = EvidenceCollector { context, circuit_breaker, read_permits, database };
    let evidence = collector.collect_evidence(&mut records, sample.as_ref(), &mut findings).await;
    run_on_thread_pool(move || {
        sort_records(&mut records);
        replay::replay_database(
            &verifier.context,
            database,
            &records,
            evidence,
            sample.as_ref(),
            &mut findings,
        );
        findings
    })
    .await
}
