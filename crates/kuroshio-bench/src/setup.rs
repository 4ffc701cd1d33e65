//! The creation and the preload of a run's databases.

use std::num::NonZeroU64;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use kuroshio_client::{DatabaseDefinition, generate_request_id};
use kuroshio_progress::start_step_progress;
use kuroshio_proto::{Bundle, Mutation, Outcome};
use tokio::sync::Semaphore;

use crate::history::{History, Interval, Record};
use crate::plan::{DatabaseIndex, TransactionId};
use crate::run::RunContext;

const DATABASES_PER_REQUEST: usize = 2000;
const CONCURRENT_CREATION_COUNT: usize = 4;
const MAX_CONCURRENT_PRELOAD_COUNT: usize = 2048;

/// Creates `databases` in their home regions.
pub async fn create_databases(context: &RunContext, databases: &[DatabaseIndex]) -> Result<()> {
    let plan = &context.plan;
    let progress = start_step_progress("creating databases", databases.len() as u64);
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

/// Writes the preloaded keys of `databases` with at most `window_bytes` in flight, and returns the outcomes.
pub async fn preload_databases(
    context: &RunContext,
    databases: &[DatabaseIndex],
    window_bytes: u32,
) -> Result<History> {
    let plan = &context.plan;
    let count_bundles =
        |&database: &DatabaseIndex| (database, plan.get_tenant(database).count_preload_bundles());
    let bundle_counts: Vec<_> = databases.iter().map(count_bundles).collect();
    let progress =
        start_step_progress("preloading", bundle_counts.iter().map(|&(_, count)| u64::from(count)).sum());
    let window = Semaphore::new(window_bytes as usize);
    let commits = stream::iter(interleave_bundles(bundle_counts)).map(async |(database, bundle_index)| {
        let size_bytes = plan.get_tenant(database).get_preload_bundle_bytes() as u32;
        let _permit = window.acquire_many(size_bytes).await?;
        let record = tokio::spawn(commit_preload_bundle(context.clone(), database, bundle_index)).await??;
        anyhow::Ok((database, record))
    });
    let mut commits = commits.buffer_unordered(MAX_CONCURRENT_PRELOAD_COUNT);
    let mut history = History::new(plan);
    while let Some((database, record)) = commits.try_next().await? {
        history.get_records_mut(database).push(record);
        progress.inc(1);
    }
    Ok(history)
}

/// Returns each database with each of its bundle indexes, so that all databases advance at the same relative rate.
/// Consecutive bundles then go to different shards, and no large database is left to load alone at the end.
fn interleave_bundles(
    bundle_counts: Vec<(DatabaseIndex, u32)>,
) -> impl Iterator<Item = (DatabaseIndex, u32)> {
    let schedules = bundle_counts.into_iter().map(|(database, bundle_count)| {
        // Without different phases, databases of equal size would send their bundles in bursts.
        let phase = (f64::from(database) * std::f64::consts::SQRT_2).fract();
        (0..bundle_count)
            .map(move |index| ((f64::from(index) + phase) / f64::from(bundle_count), database, index))
    });
    schedules.kmerge_by(|left, right| left.0 < right.0).map(|(_, database, index)| (database, index))
}

async fn commit_preload_bundle(
    context: RunContext,
    database: DatabaseIndex,
    bundle_index: u32,
) -> Result<Record> {
    let tenant = context.plan.get_tenant(database);
    let mutations = tenant.list_preload_writes(database, bundle_index).map(|(key, value)| Mutation::Set {
        key: key.encode_key(),
        value: tenant.derive_value(value),
        expiry: None,
    });
    let bundle = Bundle { checks: Vec::new(), mutations: mutations.collect() };
    let name = context.plan.get_database_name(database);
    let outcome =
        context.get_home_connection(database).commit_bundle(name, generate_request_id(), bundle).await;
    let outcome = outcome.with_context(|| format!("preloading {name}"))?;
    if let Outcome::NotCommitted(rejection) = &outcome {
        bail!("preloading {name}: the bundle was rejected with {:?}", rejection.reason);
    }
    let interval = Interval { start_tick: 0, end_tick: context.clock.get_tick(std::time::Instant::now()) };
    Ok(Record::from_outcome(TransactionId::new_preload(bundle_index), &outcome, interval))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn databases_of_any_size_advance_at_the_same_relative_rate() {
        let bundles: Vec<_> = interleave_bundles(vec![(0, 1000), (1, 0), (2, 10), (3, 10)]).collect();
        assert_eq!((bundles.len(), bundles.iter().unique().count()), (1020, 1020));
        for tenth in bundles.chunks(102) {
            let counts = tenth.iter().counts_by(|&(database, _)| database);
            assert_eq!([0, 2, 3].map(|database| counts[&database]), [100, 1, 1]);
        }
    }
}
