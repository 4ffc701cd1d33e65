//! The creation and the preload of a run's databases.

use std::num::NonZeroU64;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_client::{DatabaseDefinition, generate_request_id};
use kuroshio_proto::{Bundle, Mutation, Outcome};

use crate::history::{History, Interval, Record};
use crate::plan::{DatabaseIndex, TransactionId};
use crate::progress::start_progress;
use crate::run::RunContext;

const DATABASES_PER_REQUEST: usize = 2000;
const CONCURRENT_CREATION_COUNT: usize = 4;
/// The bound on the preload bundles in flight, in bytes and as a count.
const PRELOAD_WINDOW_BYTES: usize = 32 << 20;
const MAX_CONCURRENT_PRELOAD_COUNT: usize = 2048;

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

/// Writes the preloaded keys of `databases`, and returns the outcomes.
pub async fn preload_databases(context: &RunContext, databases: &[DatabaseIndex]) -> Result<History> {
    let plan = &context.plan;
    let count_bundles =
        |&database: &DatabaseIndex| u64::from(plan.get_tenant(database).count_preload_bundles());
    let progress = start_progress("preloading", databases.iter().map(count_bundles).sum());
    let history = parking_lot::Mutex::new(History::new(plan));
    let preloading_tenants: Vec<_> =
        plan.tenants.iter().filter(|tenant| tenant.count_preload_bundles() > 0).collect();
    let window_bytes = PRELOAD_WINDOW_BYTES / preloading_tenants.len().max(1);
    let preloads = preloading_tenants.iter().map(async |tenant| {
        let concurrency =
            (window_bytes / tenant.get_preload_bundle_bytes()).clamp(1, MAX_CONCURRENT_PRELOAD_COUNT);
        // Consecutive bundles go to different databases, and so to different shards.
        let bundles = (0..tenant.count_preload_bundles()).flat_map(|bundle_index| {
            let databases = databases.iter().filter(|database| tenant.databases.contains(database));
            databases.map(move |&database| (database, bundle_index))
        });
        let commits = stream::iter(bundles).map(async |(database, bundle_index)| {
            let record =
                tokio::spawn(commit_preload_bundle(context.clone(), database, bundle_index)).await??;
            history.lock().get_records_mut(database).push(record);
            progress.inc(1);
            anyhow::Ok(())
        });
        commits.buffer_unordered(concurrency).try_collect::<()>().await
    });
    try_join_all(preloads).await?;
    Ok(history.into_inner())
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
