//! The creation and the preload of a run's databases.

use std::collections::HashMap;
use std::num::NonZeroU64;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use kuroshio_client::{DatabaseDefinition, generate_request_id};
use kuroshio_progress::start_step_progress;
use kuroshio_proto::{Bundle, Member, Mutation, Outcome, RequestError, ScoreMode};
use tokio::sync::{Mutex, Semaphore};

use crate::history::{History, Interval, Record};
use crate::keys::BOARD_PREFIX;
use crate::plan::{DatabaseIndex, TransactionId};
use crate::run::RunContext;

const DATABASES_PER_REQUEST: usize = 2000;
const CONCURRENT_CREATION_COUNT: usize = 4;
const MAX_CONCURRENT_PRELOAD_COUNT: usize = 2048;
/// Each attempt lasts a whole timeout. One overloaded shard should not end a load of many minutes.
const MAX_PRELOAD_ATTEMPT_COUNT: u32 = 4;
/// A database has one group of this many bundles in flight. With a continuous backlog, a slow shard would take the whole
/// window, and the SDK's throttle would prefer new bundles until the oldest timed out.
const GROUP_BUNDLE_COUNT: u32 = 4;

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
    let turns: HashMap<_, _> = databases.iter().map(|&database| (database, Mutex::new(()))).collect();
    let group_counts =
        bundle_counts.iter().map(|&(database, count)| (database, count.div_ceil(GROUP_BUNDLE_COUNT)));
    let groups =
        stream::iter(interleave_groups(group_counts.collect())).map(async |(database, group_index)| {
            let tenant = plan.get_tenant(database);
            let first_index = group_index * GROUP_BUNDLE_COUNT;
            let indexes = first_index..tenant.count_preload_bundles().min(first_index + GROUP_BUNDLE_COUNT);
            let _turn = turns[&database].lock().await;
            let _permit =
                window.acquire_many((tenant.get_preload_bundle_bytes() * indexes.len()) as u32).await?;
            let commits = indexes.map(async |index| {
                tokio::spawn(commit_preload_bundle(context.clone(), database, index)).await?
            });
            anyhow::Ok((database, try_join_all(commits).await?))
        });
    let mut groups = groups.buffer_unordered(MAX_CONCURRENT_PRELOAD_COUNT);
    let mut history = History::new(plan);
    while let Some((database, records)) = groups.try_next().await? {
        progress.inc(records.len() as u64);
        history.get_records_mut(database).extend(records);
    }
    Ok(history)
}

/// Returns each database with each of its group indexes, so that all databases advance at the same relative rate.
/// Consecutive groups then go to different shards, and no large database is left to load alone at the end.
fn interleave_groups(group_counts: Vec<(DatabaseIndex, u32)>) -> impl Iterator<Item = (DatabaseIndex, u32)> {
    let schedules = group_counts.into_iter().map(|(database, group_count)| {
        // Without different phases, databases of equal size would send their groups in bursts.
        let phase = (f64::from(database) * std::f64::consts::SQRT_2).fract();
        (0..group_count)
            .map(move |index| ((f64::from(index) + phase) / f64::from(group_count), database, index))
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
    let scores = tenant.list_preload_scores(bundle_index).map(|(member, score)| Mutation::SetScore {
        prefix: BOARD_PREFIX.clone(),
        member: Member::new(member),
        score,
        mode: ScoreMode::Set,
    });
    let bundle = Bundle { checks: Vec::new(), mutations: mutations.chain(scores).collect() };
    let name = context.plan.get_database_name(database);
    let (connection, id) = (context.get_home_connection(database), generate_request_id());
    let mut attempt_count = 0;
    let outcome = loop {
        attempt_count += 1;
        match connection.commit_bundle(name, id.clone(), bundle.clone(), None).await {
            Err(RequestError::Unknown(cause))
                if cause.reason.is_retryable() && attempt_count < MAX_PRELOAD_ATTEMPT_COUNT => {}
            result => break result.with_context(|| format!("preloading {name}"))?.outcome,
        }
    };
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
        let bundles: Vec<_> = interleave_groups(vec![(0, 1000), (1, 0), (2, 10), (3, 10)]).collect();
        assert_eq!((bundles.len(), bundles.iter().unique().count()), (1020, 1020));
        for tenth in bundles.chunks(102) {
            let counts = tenth.iter().counts_by(|&(database, _)| database);
            assert_eq!([0, 2, 3].map(|database| counts[&database]), [100, 1, 1]);
        }
    }
}
