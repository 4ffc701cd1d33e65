//! Drives a checkpoint from the node of its owner's leader: it installs the next map, flushes the frozen buffer to the
//! partitions, drops it, and deletes the partitions that no map can name any more.
//!
//! The driver keeps no durable state. Each attempt reads the owner's status and the control rows, and continues from there.
//! Every step is conditional, so drivers that overlap are safe.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, ready};
use futures::{StreamExt, stream};
use kuroshio_catalog::{CatalogClient, PartitionName};
use kuroshio_proto::{
    CheckpointAssignment, CheckpointId, CheckpointStatus, CheckpointStep, DatabaseId, Operation,
    OperationResult, PartitionMap, RequestError, Response, Route, ShardId, TERMS_PER_ACCEPTED_LOSS, Unknown,
    UnknownReason,
};
use kuroshio_routing::ClusterClient;
use parking_lot::Mutex;

use crate::layout::{build_format_error, build_request};
use crate::{CheckpointConfig, PartitionDirectory};

/// The time for which one request is repeated, before its attempt fails.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// The failed attempts after which a checkpoint is reported as stalled. Their backoffs take at least 3 s.
const STALL_FAILURE_COUNT: u32 = 12;
/// The further delay between the attempts of a stalled checkpoint.
const STALL_RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Drives the checkpoints that the replicas of one node assign to it.
pub struct CheckpointDriver {
    pub(crate) client: CatalogClient,
    pub(crate) directory: Arc<dyn PartitionDirectory>,
    pub(crate) config: CheckpointConfig,
    pub(crate) metrics: Mutex<CheckpointMetrics>,
    /// By database, shard, term and frozen id.
    running: Mutex<BTreeMap<(DatabaseId, ShardId, u64, u64), RunningCheckpoint>>,
}

#[derive(Default)]
struct RunningCheckpoint {
    /// The monotonic time of the oldest write that only the buffers hold. It may precede the clock's origin.
    oldest_write_us: Option<i64>,
    frozen_bytes: u64,
    partition_count: u64,
    /// The error of the latest attempt, once [`STALL_FAILURE_COUNT`] have failed in a row.
    stall_cause: Option<String>,
}

/// What a [`CheckpointDriver`] does, and has done since its start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CheckpointMetrics {
    /// The checkpoints that it now drives.
    pub running_count: u64,
    /// The size of their frozen buffers.
    pub frozen_bytes: u64,
    /// The partitions of their maps.
    pub partition_count: u64,
    /// The age of the oldest write that one of those has yet to drop from its buffer.
    pub max_age_ms: u64,
    /// The checkpoints whose buffer it has dropped.
    pub completed_count: u64,
    /// The maps that it has installed.
    pub installed_map_count: u64,
    /// The size of the records that it has written from buffers.
    pub flushed_bytes: u64,
    /// The size of the records that its splits have copied.
    pub copied_bytes: u64,
    /// The partitions outside a map that it has deleted.
    pub collected_count: u64,
}

/// One attempt, with the state from which it starts.
pub(crate) struct Checkpoint<'a> {
    pub driver: &'a CheckpointDriver,
    pub owner: Route,
    /// Equals `status.frozen_id`.
    pub frozen_id: CheckpointId,
    pub status: CheckpointStatus,
}

pub(crate) fn build_conflict(message: String) -> RequestError {
    Unknown::new(UnknownReason::Conflict, message).into()
}

impl CheckpointDriver {
    /// Creates the driver of a node.
    pub fn new(
        cluster: Arc<dyn ClusterClient>,
        directory: Arc<dyn PartitionDirectory>,
        config: CheckpointConfig,
    ) -> Self {
        let (metrics, running) = Default::default();
        Self { client: CatalogClient::new(cluster), directory, config, metrics, running }
    }

    /// Returns once the frozen buffer is gone or has another owner or leader, and at once for a repeated `assignment`.
    pub async fn drive_checkpoint(&self, assignment: CheckpointAssignment) {
        let CheckpointAssignment { route, term, frozen_id } = assignment;
        let key = (route.database, route.shard, term, frozen_id.0);
        if self.running.lock().contains_key(&key) {
            return;
        }
        self.running.lock().insert(key, RunningCheckpoint::default());
        // The version of the map under which the flush has had its delay.
        let (mut delayed_version, mut failure_count) = (None, 0);
        loop {
            let result = match self.perform_step(route, CheckpointStep::Describe).await {
                Ok(status)
                    if (status.shard, status.term, status.frozen_id)
                        != (Some(route.shard), term, Some(frozen_id)) =>
                {
                    break;
                }
                Ok(status) => {
                    let oldest_write_us = self.read_time_us() - 1000 * status.checkpoint_age_ms as i64;
                    self.running.lock().entry(key).and_modify(|running| {
                        (running.oldest_write_us, running.frozen_bytes) =
                            (Some(oldest_write_us), status.frozen_bytes);
                        running.partition_count = status.map.partitions.len() as u64;
                    });
                    let checkpoint = Checkpoint { driver: self, owner: route, frozen_id, status };
                    checkpoint.run_attempt(&mut delayed_version).await
                }
                Err(RequestError::Unknown(error)) if error.reason == UnknownReason::DatabaseNotFound => break,
                Err(error) => Err(error),
            };
            failure_count = if result.is_ok() { 0 } else { failure_count + 1 };
            let stall_cause = result.as_ref().err().filter(|_| failure_count >= STALL_FAILURE_COUNT);
            self.running.lock().entry(key).or_default().stall_cause = stall_cause.map(ToString::to_string);
            if let Err(error) = result {
                tracing::info!(?route, ?frozen_id, %error, "a checkpoint is interrupted");
                self.client.sleep_backoff(failure_count - 1).await;
                if failure_count >= STALL_FAILURE_COUNT {
                    self.client.get_cluster().sleep_for(STALL_RETRY_INTERVAL).await;
                }
            }
        }
        self.running.lock().remove(&key);
    }

    /// Returns the counters and gauges.
    pub fn get_metrics(&self) -> CheckpointMetrics {
        let (now_us, running) = (self.read_time_us(), self.running.lock());
        let oldest_write_us = running.values().filter_map(|checkpoint| checkpoint.oldest_write_us).min();
        CheckpointMetrics {
            running_count: running.len() as u64,
            frozen_bytes: running.values().map(|checkpoint| checkpoint.frozen_bytes).sum(),
            partition_count: running.values().map(|checkpoint| checkpoint.partition_count).sum(),
            max_age_ms: oldest_write_us.map_or(0, |write_us| (now_us - write_us).max(0) as u64 / 1000),
            ..*self.metrics.lock()
        }
    }

    /// Returns the databases whose checkpoints keep failing, each with the latest error.
    pub fn list_stalled_checkpoints(&self) -> Vec<(DatabaseId, String)> {
        let running = self.running.lock();
        running
            .iter()
            .filter_map(|(key, checkpoint)| Some((key.0, checkpoint.stall_cause.clone()?)))
            .collect()
    }

    fn read_time_us(&self) -> i64 {
        self.client.get_cluster().read_clock().monotonic_us as i64
    }

    /// Performs `operation`, and repeats it after a retryable error.
    pub(crate) async fn call_operation(&self, route: Route, operation: &Operation) -> OperationResult {
        self.client.call_window(&[build_request(route, operation)], REQUEST_TIMEOUT).await.remove(0)
    }

    async fn perform_step(
        &self,
        owner: Route,
        step: CheckpointStep,
    ) -> Result<CheckpointStatus, RequestError> {
        match self.call_operation(owner, &Operation::Checkpoint(Box::new(step))).await? {
            Response::Checkpoint(status) => Ok(*status),
            _ => Err(build_format_error("expected the status of a checkpoint").into()),
        }
    }

    async fn wait_for_safety_delay(&self) {
        self.client.get_cluster().sleep_for(self.config.safety_delay).await;
    }
}

impl Checkpoint<'_> {
    /// Installs the next map, or else flushes and drops the buffer. The caller then reads the status again.
    async fn run_attempt(&self, delayed_version: &mut Option<u64>) -> Result<(), RequestError> {
        let (driver, frozen_id, map_version) = (self.driver, self.frozen_id, self.status.map.version);
        // The map is planned once: a partition that has no flush yet still has the same records.
        if *delayed_version != Some(map_version) {
            if let Some(partitions) = self.prepare_map().await? {
                let version = 1 + driver.client.generate_random_below(u64::MAX);
                let map = PartitionMap { version, partitions };
                let status =
                    self.change_owner(CheckpointStep::InstallMap { frozen_id, map_version, map }).await?;
                if status.map.version == version {
                    driver.metrics.lock().installed_map_count += 1;
                    driver.wait_for_safety_delay().await;
                    *delayed_version = Some(version);
                }
                return Ok(());
            }
            driver.wait_for_safety_delay().await;
            *delayed_version = Some(map_version);
        }
        self.repeat_until_stable(|| {
            self.status.map.partitions.iter().map(|entry| self.flush_partition(entry)).collect()
        })
        .await?;
        // A partition exists only after its checkpoint's freeze, so none of these belongs to a later one than the next status has.
        let partitions = driver.directory.list_partitions(self.owner.database);
        let status = self.change_owner(CheckpointStep::Drop { frozen_id, map_version }).await?;
        if status.base_id == frozen_id {
            driver.metrics.lock().completed_count += 1;
            self.collect_partitions(partitions, &status).await;
        }
        Ok(())
    }

    /// Performs `step` on the owner, and repeats it while a move keeps it from having an effect.
    async fn change_owner(&self, step: CheckpointStep) -> Result<CheckpointStatus, RequestError> {
        let get_identity =
            |status: &CheckpointStatus| (status.shard, status.term, status.frozen_id, status.map.version);
        let mut attempt_index = 0;
        loop {
            let status = self.driver.perform_step(self.owner, step.clone()).await?;
            if get_identity(&status) != get_identity(&self.status) {
                return Ok(status);
            }
            if !status.is_moving {
                return Err(build_conflict("the owner does not serve the database yet".into()));
            }
            self.driver.client.sleep_backoff(attempt_index).await;
            attempt_index += 1;
        }
    }

    /// Deletes those of `partitions` that are outside the map of `status`, and that no checkpoint can add to it any more.
    /// After a failure, the next checkpoint finds them again.
    async fn collect_partitions(&self, mut partitions: Vec<PartitionName>, status: &CheckpointStatus) {
        // An owner that has lost commits may have lost a map, and another copy of it may still use that one.
        if status.term >= TERMS_PER_ACCEPTED_LOSS {
            return;
        }
        let mapped = status.map.partitions.iter().filter_map(|entry| PartitionName::parse_name(&entry.name));
        let mapped = BTreeSet::from_iter(mapped);
        partitions.retain(|name| {
            !mapped.contains(name) && Some(CheckpointId(name.checkpoint_id)) != status.frozen_id
        });
        if partitions.is_empty() {
            return;
        }
        match self.driver.directory.delete_partitions(&partitions).await {
            Ok(()) => self.driver.metrics.lock().collected_count += partitions.len() as u64,
            Err(error) => tracing::warn!(%error, owner = ?self.owner, "cannot delete unused partitions"),
        }
    }

    /// Runs the writes of `build_writes`, which return whether they wrote anything, until a round after the safety delay
    /// writes nothing. So it repeats what a partition loses during the delay.
    pub(crate) async fn repeat_until_stable<F: Future<Output = Result<bool, RequestError>>>(
        &self,
        build_writes: impl Fn() -> Vec<F>,
    ) -> Result<(), RequestError> {
        self.run_concurrently(build_writes()).await?;
        loop {
            self.driver.wait_for_safety_delay().await;
            if !self.run_concurrently(build_writes()).await?.contains(&true) {
                return Ok(());
            }
        }
    }

    /// Returns the outputs of all `tasks` in order, or the first error. One task that fails or waits delays no other.
    pub(crate) async fn run_concurrently<T>(
        &self,
        tasks: Vec<impl Future<Output = Result<T, RequestError>>>,
    ) -> Result<Vec<T>, RequestError> {
        let tasks = Vec::from_iter((0..).zip(tasks).map(|(index, task)| join(ready::<usize>(index), task)));
        let results = stream::iter(tasks).buffer_unordered(self.driver.config.concurrent_partition_count);
        results.collect::<BTreeMap<_, _>>().await.into_values().collect()
    }
}
