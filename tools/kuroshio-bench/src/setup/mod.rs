//! The stages before the load: the databases are created, and get the rows that [`crate::plan`] defines.
//!
//! These stages record no history. The model takes a preloaded row from the plan, and knows of its version only that it
//! is at most the database's *base sequence*, which is read after them. So any method may write the rows, at any earlier time.

mod capacity;
mod dataset;
mod restore;
mod row_writer;
mod rows;

use std::num::NonZeroU64;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_client::{DatabaseDefinition, generate_request_id};
use kuroshio_proto::{
    Bundle, Entry, KeyRange, Member, Mutation, Outcome, RangeRead, ReadRequest, RequestError, ScoreMode,
};

pub use capacity::check_disk_capacity;
pub use dataset::{Dataset, RunDescription};
pub use restore::restore_databases;
pub use row_writer::preload_databases;

use crate::history::{History, Interval, Record};
use crate::keys::{BOARD_PREFIX, KeySpace};
use crate::plan::{DatabaseIndex, TransactionId};
use crate::progress::start_progress;
use crate::run::RunContext;

const DATABASES_PER_REQUEST: usize = 2000;
const CONCURRENT_CREATION_COUNT: usize = 4;
/// The databases or ranges for which a stage has small requests in flight.
const CONCURRENT_DATABASE_COUNT: usize = 1024;
const CONCURRENT_SCORE_BUNDLE_COUNT: usize = 4;
/// Each attempt lasts a whole timeout. One overloaded shard should not end a load of many minutes.
const MAX_ATTEMPT_COUNT: u32 = 4;
/// A record holds 32 bits of a sequence number. The other half of that range is left to the run.
const MAX_BASE_SEQUENCE: u64 = 1 << 31;

/// Creates `databases` in their home regions.
pub async fn create_databases(context: &RunContext, databases: &[DatabaseIndex]) -> Result<()> {
    let plan = &context.plan;
    let progress = start_progress("creating databases", databases.len() as u64);
    let creations = stream::iter(databases.chunks(DATABASES_PER_REQUEST)).map(async |databases| {
        let definitions = databases.iter().map(|&database| {
            let home_region = &plan.topology.region_names[plan.get_home_region(database)];
            let mut definition = DatabaseDefinition::new(plan.get_database_name(database), home_region);
            let retention_ms = plan.get_tenant(database).settings.retention_ms.map(NonZeroU64::get);
            definition.settings.request_retention_ms = retention_ms;
            definition.settings.feed_retention_ms = retention_ms;
            definition
        });
        context.connections.get_connection(0).create_databases(definitions.collect()).await?;
        progress.inc(databases.len() as u64);
        anyhow::Ok(())
    });
    creations
        .buffer_unordered(CONCURRENT_CREATION_COUNT)
        .try_collect()
        .await
        .context("creating the databases")
}

/// Returns the current sequence number of each of `databases`.
pub async fn read_base_sequences(
    context: &RunContext,
    databases: &[DatabaseIndex],
) -> Result<Vec<(DatabaseIndex, u32)>> {
    let reads = stream::iter(databases).map(async |&database| {
        let name = context.plan.get_database_name(database);
        let ranges = vec![RangeRead {
            range: KeySpace::Queue.get_range(),
            limit: 1,
            reverse: false,
            count_only: true,
        }];
        let request = ReadRequest { ranges, ..Default::default() };
        let response = context.get_home_connection(database).read_keys(name, request).await;
        let sequence = response.with_context(|| format!("reading {name}"))?.sequence;
        ensure!(
            sequence <= MAX_BASE_SEQUENCE,
            "{name} has sequence {sequence}, expected at most {MAX_BASE_SEQUENCE}"
        );
        Ok((database, sequence as u32))
    });
    reads.buffer_unordered(CONCURRENT_DATABASE_COUNT).try_collect().await
}

/// Fills the ranked sets of `databases`, and returns the outcomes, because the order of equal scores depends on them.
pub async fn preload_scores(context: &RunContext, databases: &[DatabaseIndex]) -> Result<History> {
    let plan = &context.plan;
    let count_bundles = |database| plan.get_tenant(database).count_score_bundles(database);
    let progress = start_progress(
        "preloading scores",
        databases.iter().map(|&database| u64::from(count_bundles(database))).sum(),
    );
    let commit_scores = async |database, bundle_index| {
        let scores = plan.get_tenant(database).list_preload_scores(database, bundle_index);
        let mutations = scores.map(|(member, score)| Mutation::SetScore {
            prefix: BOARD_PREFIX.clone(),
            member: Member::new(member),
            score,
            mode: ScoreMode::Set,
        });
        let outcome = commit_mutations(context, database, mutations.collect()).await?;
        progress.inc(1);
        let interval =
            Interval { start_tick: 0, end_tick: context.clock.get_tick(std::time::Instant::now()) };
        anyhow::Ok(Record::from_outcome(TransactionId::new_preload(bundle_index), &outcome, 0, interval))
    };
    let preloads = stream::iter(databases).map(async |&database| {
        let commits = stream::iter(0..count_bundles(database)).map(|index| commit_scores(database, index));
        anyhow::Ok((database, commits.buffer_unordered(CONCURRENT_SCORE_BUNDLE_COUNT).try_collect().await?))
    });
    let mut preloads = preloads.buffer_unordered(CONCURRENT_DATABASE_COUNT / CONCURRENT_SCORE_BUNDLE_COUNT);
    let mut history = History::new(plan);
    while let Some((database, records)) = preloads.try_next().await? {
        *history.get_records_mut(database) = records;
    }
    Ok(history)
}

/// Commits a bundle that has no reason to be rejected.
async fn commit_mutations(
    context: &RunContext,
    database: DatabaseIndex,
    mutations: Vec<Mutation>,
) -> Result<Outcome> {
    let bundle = Bundle { checks: Vec::new(), mutations };
    let name = context.plan.get_database_name(database);
    let (connection, id) = (context.get_home_connection(database), generate_request_id());
    let mut attempt_count = 0;
    let outcome = loop {
        attempt_count += 1;
        match connection.commit_bundle(name, id.clone(), bundle.clone(), None).await {
            Err(RequestError::Unknown(cause))
                if cause.reason.is_retryable() && attempt_count < MAX_ATTEMPT_COUNT => {}
            result => break result.with_context(|| format!("preloading {name}"))?.outcome,
        }
    };
    if let Outcome::NotCommitted(rejection) = &outcome {
        bail!("preloading {name}: the bundle was rejected with {:?}", rejection.reason);
    }
    Ok(outcome)
}

/// Returns up to `limit` of the last entries of `range`, in descending order.
async fn read_last_entries(
    context: &RunContext,
    database: DatabaseIndex,
    range: KeyRange,
    limit: u32,
) -> Result<Vec<Entry>> {
    let name = context.plan.get_database_name(database);
    let ranges = vec![RangeRead { range, limit, reverse: true, count_only: false }];
    let response = context
        .get_home_connection(database)
        .read_keys(name, ReadRequest { ranges, ..Default::default() })
        .await;
    let page = response.with_context(|| format!("reading {name}"))?.ranges.pop();
    Ok(page.with_context(|| format!("a read of {name} returned no range"))?.entries)
}
