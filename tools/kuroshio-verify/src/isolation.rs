//! The checks during a lasting fault: unaffected databases keep committing, and no healthy node's log grows without bound.
//!
//! The log is truncated by size, so a bulk database overwrites its keys until that has happened. No check requires a rate.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use kuroshio_client::{BundleBuilder, Client, CommitOutcome, DatabaseDefinition, Survive, key};
use kuroshio_proto::{Bundle, Value};
use tokio::task::block_in_place;

use crate::disk::measure_directory_bytes;
use crate::nodes::NodeControl;
use crate::run::Run;

/// A bulk commit writes half a MiB. The log does not compress it.
const VALUE_BYTES: usize = 32 << 10;
const VALUE_COUNT: u32 = 16;
const CONCURRENT_COMMIT_COUNT: u64 = 8;
const STEP_MIB: u64 = (CONCURRENT_COMMIT_COUNT * VALUE_COUNT as u64 * VALUE_BYTES as u64) >> 20;
/// The 1 GiB that a node retains for members without progress, 320 MiB of spare segments, and a margin.
const MAX_LOG_MIB: u64 = 1536;
/// A log that is this much smaller than the bulk writes has dropped entries that are newer than the fault.
const MIN_TRUNCATED_MIB: u64 = 64;
/// The time after which a slow machine ends the fault without a truncation.
const MAX_WRITE_DURATION: Duration = Duration::from_secs(300);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// The databases of one lasting fault.
pub(crate) struct IsolationCheck<'a> {
    run: &'a Run,
    region: &'a str,
    /// The client of `region`.
    client: &'a Client,
    /// Whether the fault separates `region` from the other regions.
    is_region_partitioned: bool,
    bulk_name: String,
    /// A database that loses its quorum in a partition of `region`, so that its last entries stay uncommitted.
    quiet_name: String,
}

impl<'a> IsolationCheck<'a> {
    /// Creates the databases in `region`. Call it before the fault.
    pub(crate) async fn create(run: &'a Run, region: &str, is_region_partitioned: bool) -> Result<Self> {
        let (region, client) = (run.regions.iter().zip(&run.clients).find(|(name, _)| *name == region))
            .with_context(|| format!("region {region} is not in the cluster file"))?;
        let prefix = format!("{}-{:08x}", run.database_prefix, rand::random::<u32>());
        let [mut bulk, mut quiet] =
            ["bulk", "quiet"].map(|suffix| DatabaseDefinition::new(format!("{prefix}-{suffix}"), region));
        bulk.settings.max_feed_bytes = Some(1 << 20);
        quiet.survive = run.can_survive_region().then_some(Survive::Region);
        let (bulk_name, quiet_name) = (bulk.name.clone(), quiet.name.clone());
        run.create_databases(vec![bulk, quiet]).await?;
        let check = Self { run, region, client, is_region_partitioned, bulk_name, quiet_name };
        for name in [&check.bulk_name, &check.quiet_name] {
            check.commit_bundle(client, name, &Bundle::default()).await?;
        }
        Ok(check)
    }

    /// Returns the names of the nodes that have the bulk database.
    pub(crate) async fn list_bulk_replicas(&self) -> Result<Vec<String>> {
        Ok(self.run.retry_until_recovered(|client| client.describe_database(&self.bulk_name)).await?.replicas)
    }

    /// Awaits `injection` while a commit to the quiet database is always in flight.
    pub(crate) async fn inject_during_commits<T>(&self, injection: impl Future<Output = T>) -> T {
        let send_commits = async {
            loop {
                let _ = self.client.get_database(&self.quiet_name).commit(Bundle::default()).await;
            }
        };
        let inject_fault = async {
            let result = injection.await;
            tokio::time::sleep(PROBE_INTERVAL).await;
            result
        };
        tokio::select! {
            result = inject_fault => result,
            result = send_commits => result,
        }
    }

    /// Checks both properties until the log of each node at `healthy_indexes` has been truncated.
    pub(crate) async fn check_until_truncation(
        &self,
        nodes: &NodeControl,
        healthy_indexes: &[usize],
    ) -> Result<()> {
        let repeat_probes = async {
            loop {
                self.probe_unaffected_databases().await?;
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
        };
        tokio::select! {
            result = self.write_until_truncation(nodes, healthy_indexes) => result?,
            result = repeat_probes => return result,
        }
        self.probe_unaffected_databases().await
    }

    async fn write_until_truncation(&self, nodes: &NodeControl, healthy_indexes: &[usize]) -> Result<()> {
        let value = Value::Bytes(vec![7; VALUE_BYTES].into());
        let add_write = |builder: BundleBuilder, index: u32| builder.set_value(key![index], value.clone());
        let bundle = Bundle::from((0..VALUE_COUNT).fold(BundleBuilder::new(), add_write));
        let measure_log = |&index: &usize| {
            (
                measure_directory_bytes(&nodes.get_data_directory(index).join("log")) >> 20,
                nodes.get_name(index),
            )
        };
        let (start_time, timeout) = (Instant::now(), self.run.get_recovery_timeout());
        let (mut written_mib, mut last_write_time) = (0, start_time);
        loop {
            let (log_mib, name) = block_in_place(|| healthy_indexes.iter().map(measure_log).max())
                .context("healthy_indexes is empty")?;
            let summary =
                format!("node {name} has {log_mib} MiB of log after {written_mib} MiB of overwrites");
            // The writes pause, so a node whose truncation only lags can catch up.
            if log_mib > MAX_LOG_MIB {
                ensure!(
                    last_write_time.elapsed() < timeout,
                    "{summary} and a pause of {timeout:?}, expected at most {MAX_LOG_MIB} MiB"
                );
                tokio::time::sleep(PROBE_INTERVAL).await;
                continue;
            }
            let is_truncated = log_mib + MIN_TRUNCATED_MIB <= written_mib;
            if is_truncated || start_time.elapsed() > MAX_WRITE_DURATION {
                self.run.count_event(if is_truncated { "log truncations" } else { "missed truncations" });
                self.run.clock.print_event(summary);
                return Ok(());
            }
            let commits = (0..CONCURRENT_COMMIT_COUNT)
                .map(|_| self.commit_bundle(self.client, &self.bulk_name, &bundle));
            try_join_all(commits).await?;
            (written_mib, last_write_time) = (written_mib + STEP_MIB, Instant::now());
        }
    }

    /// Commits from each region to the probe databases of every region that it can reach.
    pub(crate) async fn probe_unaffected_databases(&self) -> Result<()> {
        let is_separated = |region: &str| self.is_region_partitioned && region == self.region;
        let (definitions, bundle, mut probes) =
            (self.run.list_probe_databases(), Bundle::default(), Vec::new());
        for (region, client) in self.run.regions.iter().zip(&self.run.clients) {
            for definition in &definitions {
                if is_separated(region) == is_separated(&definition.home_region) {
                    probes.push(self.commit_bundle(client, &definition.name, &bundle));
                }
            }
        }
        try_join_all(probes).await.map(drop)
    }

    /// Repeats `bundle` until it commits. The time of the fault counts toward the recovery timeout.
    async fn commit_bundle(&self, client: &Client, name: &str, bundle: &Bundle) -> Result<()> {
        let (start_time, timeout) = (Instant::now(), self.run.get_recovery_timeout());
        loop {
            match client.get_database(name).commit(bundle.clone()).await {
                CommitOutcome::Committed(_) => return Ok(()),
                CommitOutcome::Unknown { cause, .. }
                    if cause.reason.is_retryable() && start_time.elapsed() < timeout => {}
                outcome => {
                    bail!("the unaffected database {name} did not commit within {timeout:?}: {outcome:?}")
                }
            }
        }
    }

    /// Call it after the fault.
    pub(crate) async fn delete_databases(self) -> Result<()> {
        self.run.delete_database(&self.bulk_name).await?;
        self.run.delete_database(&self.quiet_name).await
    }
}
