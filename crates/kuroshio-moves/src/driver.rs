//! Drives a move from the node of its source's leader, and cleans up after an abort from that of its target's.
//!
//! The driver keeps no durable state: each attempt reads the status of both shards and continues from there, and
//! a new leader starts a new driver. Every step is idempotent, so drivers that overlap are safe. It needs the
//! catalog only to publish the result, and after the other shard was lost with a retired region or has lost commits.
//!
//! Either shard may have resumed from old disks. So the driver continues an import, and frees a source, only after comparing
//! the histories of both.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use kuroshio_admission::{BulkRate, ByteBudget};
use kuroshio_catalog::{Catalog, CatalogClient, build_step_request};
use kuroshio_proto::{
    DatabaseId, MoveAssignment, MoveCursor, MoveStatus, MoveStep, RequestError, Residence, Route, ShardId,
    TargetState, Unknown, UnknownReason,
};
use kuroshio_routing::ClusterClient;
use parking_lot::Mutex;

use crate::transfer::Transfer;

/// The interval at which a target asks whether its source has aborted.
const IMPORT_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The time for which the status names a move that lacked disk space. It exceeds the delay of the alert.
const BLOCKED_MOVE_RETENTION: Duration = Duration::from_secs(15 * 60);
const SLOT_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The interval at which a move without a slot checks that its target still answers.
const TARGET_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The limits of the moves whose source a node leads.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MoveConfig {
    /// The most that their snapshots together take of the node's bulk rate, which does not see a queue between regions.
    pub max_snapshot_bytes_per_s: u64,
    /// The number of them that transfer data at the same time.
    pub max_transfer_count: usize,
    /// The size of a chunk.
    pub chunk_bytes: u32,
    /// The time without progress after which an unsealed move is aborted.
    pub stall_timeout: Duration,
    /// The size of the move log at which an unsealed move is aborted, because writes are faster than the transfer.
    pub max_log_bytes: u64,
    /// The size that an unsealed move may add to a source near its disk reserve. Beyond it, the move is aborted.
    pub max_full_source_bytes: u64,
    /// The same for the target. It is small, because the sizes of finished moves add up there.
    pub max_full_target_bytes: u64,
}

impl Default for MoveConfig {
    fn default() -> Self {
        Self {
            max_snapshot_bytes_per_s: 24 << 20,
            max_transfer_count: 8,
            chunk_bytes: 512 << 10,
            stall_timeout: Duration::from_secs(60),
            max_log_bytes: 16 << 30,
            max_full_source_bytes: 16 << 20,
            max_full_target_bytes: 64 << 10,
        }
    }
}

/// Drives the moves that the replicas of one node assign to it.
pub struct MoveDriver {
    pub(crate) client: CatalogClient,
    pub(crate) config: MoveConfig,
    catalog: Option<Arc<Catalog>>,
    bulk_rate: Arc<BulkRate>,
    /// The memory of the unacknowledged chunks of all transfers.
    pub(crate) chunk_budget: Arc<ByteBudget>,
    /// The time up to which `max_snapshot_bytes_per_s` is used.
    reserved_until_us: AtomicU64,
    transfer_count: AtomicUsize,
    pub(crate) metrics: Mutex<MoveMetrics>,
    blocked_moves: Mutex<BTreeMap<DatabaseId, BlockedMove>>,
}

/// A move that was aborted for lack of disk space.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockedMove {
    /// Its target.
    pub target: ShardId,
    /// The size that the target had taken.
    pub copied_bytes: u64,
    time_us: u64,
}

/// What a [`MoveDriver`] has done since its start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct MoveMetrics {
    /// The moves that now transfer data.
    pub transfer_count: u64,
    /// The size of the chunks that targets have acknowledged.
    pub transferred_bytes: u64,
    /// The moves whose source it released.
    pub completed_count: u64,
    /// The moves that it aborted.
    pub aborted_count: u64,
}

/// One of the `max_transfer_count` transfers.
struct TransferSlot<'a>(&'a AtomicUsize);

impl Drop for TransferSlot<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

fn build_refusal(target: ShardId, generation: u64) -> RequestError {
    Unknown::new(UnknownReason::Conflict, format!("shard {target} has refused move {generation}")).into()
}

impl MoveDriver {
    /// Creates the driver of a node. It publishes the result of each move in `catalog`, if there is one.
    pub fn new(
        cluster: Arc<dyn ClusterClient>,
        catalog: Option<Arc<Catalog>>,
        bulk_rate: Arc<BulkRate>,
        chunk_budget: Arc<ByteBudget>,
        config: MoveConfig,
    ) -> Self {
        let (reserved_until_us, transfer_count, metrics, blocked_moves) = Default::default();
        Self {
            client: CatalogClient::new(cluster),
            config,
            catalog,
            bulk_rate,
            chunk_budget,
            reserved_until_us,
            transfer_count,
            metrics,
            blocked_moves,
        }
    }

    /// Returns once the move has ended on the assigned shard, or that shard has a later leader.
    pub async fn drive_move(&self, assignment: MoveAssignment) {
        let MoveAssignment { route, generation, term } = assignment;
        let (mut slot, mut progress_us, mut failure_count) = (None, self.read_time_us(), 0);
        let (mut known_cursor, mut has_requested_slot) = (None, false);
        loop {
            let (previous_progress_us, start_us) = (progress_us, self.read_time_us());
            let result = match self.perform_step(route, generation, MoveStep::Describe).await {
                Ok(status) if status.term > term || status.move_generation > generation => return,
                Ok(status) if status.term < term => {
                    Err(Unknown::new(UnknownReason::Unavailable, "a deposed leader answered").into())
                }
                Ok(status) => match status.residence {
                    Residence::Sealed { target } if self.is_shard_lost(target) => {
                        Err(self.report_sealed_source(route, target))
                    }
                    Residence::Exporting { target } if !has_requested_slot && !self.is_shard_lost(target) => {
                        (slot, has_requested_slot) = (self.acquire_slot().await, true);
                        progress_us = self.read_time_us();
                        Ok(())
                    }
                    Residence::Exporting { target }
                        if self.is_shard_lost(target) || self.should_abort(&status, progress_us) =>
                    {
                        tracing::warn!(
                            ?route,
                            generation,
                            status.log_bytes,
                            "aborting a move that does not progress"
                        );
                        self.abort_move(assignment).await
                    }
                    Residence::Exporting { target } if slot.is_none() => {
                        let result = self
                            .perform_step(Route { shard: target, ..route }, generation, MoveStep::Describe)
                            .await;
                        if result.is_ok() {
                            slot = self.acquire_slot().await;
                            // A wait for other moves does not count toward `stall_timeout`.
                            progress_us += self.read_time_us() - start_us;
                        }
                        result.map(drop)
                    }
                    Residence::Exporting { target } | Residence::Sealed { target } => {
                        // A sealed move cannot be aborted, so an unavailable target would occupy its slot forever.
                        slot.take_if(|_| matches!(status.residence, Residence::Sealed { .. }));
                        self.export_database(assignment, target, &status, &mut known_cursor, &mut progress_us)
                            .await
                    }
                    Residence::Importing { source, .. } => {
                        self.discard_aborted_import(assignment, source).await
                    }
                    Residence::Resident | Residence::Departed { .. } => break,
                },
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                tracing::info!(?route, generation, %error, "a move is interrupted");
                failure_count = if progress_us > previous_progress_us { 0 } else { failure_count + 1 };
                // A move that does not progress must not delay those to other targets.
                slot.take_if(|_| failure_count > 0);
                self.client.sleep_backoff(failure_count).await;
            }
        }
        drop(slot);
        if let Some(catalog) = &self.catalog {
            catalog.publish_ended_move(route, generation).await;
        }
    }

    /// Returns the counters and gauges.
    pub fn get_metrics(&self) -> MoveMetrics {
        MoveMetrics {
            transfer_count: self.transfer_count.load(Ordering::Relaxed) as u64,
            ..*self.metrics.lock()
        }
    }

    /// Returns the databases whose last move has recently been aborted for lack of disk space.
    pub fn list_blocked_moves(&self) -> BTreeMap<DatabaseId, BlockedMove> {
        let (mut moves, now_us) = (self.blocked_moves.lock(), self.read_time_us());
        moves.retain(|_, blocked| Duration::from_micros(now_us - blocked.time_us) < BLOCKED_MOVE_RETENTION);
        moves.clone()
    }

    pub(crate) fn read_time_us(&self) -> u64 {
        self.client.get_cluster().read_clock().monotonic_us
    }

    pub(crate) async fn perform_step(
        &self,
        route: Route,
        generation: u64,
        step: MoveStep,
    ) -> Result<MoveStatus, RequestError> {
        self.client.call_step(build_step_request(route, generation, step)).await
    }

    /// Reserves `size_bytes` of the snapshot rate, and returns the time to wait before sending them.
    pub(crate) fn reserve_rate(&self, size_bytes: usize) -> Duration {
        let now_us = self.read_time_us();
        let duration_us = size_bytes as u64 * 1_000_000 / self.config.max_snapshot_bytes_per_s.max(1);
        self.reserved_until_us.fetch_max(now_us, Ordering::Relaxed);
        let delay_us = self.reserved_until_us.fetch_add(duration_us, Ordering::Relaxed) - now_us;
        Duration::from_micros(delay_us.max(self.bulk_rate.reserve_bytes(now_us, size_bytes as u64)))
    }

    fn is_shard_lost(&self, shard: ShardId) -> bool {
        self.catalog.as_ref().is_some_and(|catalog| catalog.get_topology().is_shard_lost(shard))
    }

    /// It has no effect on a sealed source.
    async fn abort_move(
        &self,
        MoveAssignment { route, generation, .. }: MoveAssignment,
    ) -> Result<(), RequestError> {
        let status = self.perform_step(route, generation, MoveStep::Abort).await?;
        self.metrics.lock().aborted_count += u64::from(status.has_export_ended(generation));
        Ok(())
    }

    /// Leaves the source at `route` to the catalog, which alone knows whether another shard serves the database.
    fn report_sealed_source(&self, route: Route, target: ShardId) -> RequestError {
        if let Some(catalog) = &self.catalog {
            catalog.report_sealed_copy(route);
        }
        Unknown::new(UnknownReason::Conflict, format!("shard {target} cannot continue the sealed source"))
            .into()
    }

    fn should_abort(&self, status: &MoveStatus, progress_us: u64) -> bool {
        status.log_bytes > self.config.max_log_bytes
            || Duration::from_micros(self.read_time_us() - progress_us) > self.config.stall_timeout
    }

    /// Returns `None` after `TARGET_CHECK_INTERVAL`.
    async fn acquire_slot(&self) -> Option<TransferSlot<'_>> {
        for _ in 0..TARGET_CHECK_INTERVAL.as_millis() / SLOT_POLL_INTERVAL.as_millis() {
            let has_room =
                self.transfer_count.fetch_add(1, Ordering::Relaxed) < self.config.max_transfer_count;
            if let Some(slot) = Some(TransferSlot(&self.transfer_count)).filter(|_| has_room) {
                return Some(slot);
            }
            self.client.get_cluster().sleep_for(SLOT_POLL_INTERVAL).await;
        }
        None
    }

    /// Brings the target from wherever it is to its activation, and then frees the source. `known_cursor` is the
    /// last cursor that the target acknowledged in an earlier attempt.
    async fn export_database(
        &self,
        assignment: MoveAssignment,
        target: ShardId,
        source_status: &MoveStatus,
        known_cursor: &mut Option<MoveCursor>,
        progress_us: &mut u64,
    ) -> Result<(), RequestError> {
        let MoveAssignment { route, generation, .. } = assignment;
        let (target, start_us) = (Route { shard: target, ..route }, self.read_time_us());
        let step = MoveStep::BeginImport { source: route.shard, source_generation: source_status.generation };
        let status = self.perform_step(target, generation, step).await?;
        if let Residence::Importing { cursor, .. } = status.residence
            && status.move_generation == generation
        {
            let latency_us = self.read_time_us() - start_us;
            // The target would refuse the next chunk of another history, but that may follow the seal.
            let has_chunk = *cursor > MoveCursor::Snapshot(Default::default());
            if has_chunk && !self.advance_source(assignment, target).await? {
                return Ok(());
            }
            // The target may have written chunks whose acknowledgments came too late.
            if known_cursor.take().is_some_and(|previous| previous < *cursor) {
                *progress_us = self.read_time_us();
            }
            let mut transfer = Transfer::new(self, assignment, target, *cursor, latency_us, progress_us);
            let result = transfer.run_to_end().await;
            let copied_bytes = transfer.acknowledged_bytes;
            *known_cursor = Some(transfer.acknowledged_cursor);
            if let Err(RequestError::Unknown(cause)) = &result
                && cause.reason == UnknownReason::DiskFull
            {
                tracing::warn!(?route, generation, %cause, "aborting a move that would fill a disk");
                let time_us = self.read_time_us();
                let blocked_move = BlockedMove { target: target.shard, copied_bytes, time_us };
                self.blocked_moves.lock().insert(route.database, blocked_move);
                self.abort_move(assignment).await?;
            }
            result?;
        }
        match self.advance_source(assignment, target).await? {
            true => Err(build_refusal(target.shard, generation)),
            false => Ok(()),
        }
    }

    /// Returns whether `target` can import from the source. Otherwise it releases the source or aborts the move, or fails.
    async fn advance_source(&self, assignment: MoveAssignment, target: Route) -> Result<bool, RequestError> {
        let MoveAssignment { route, generation, .. } = assignment;
        let target_status = self.client.inspect_copy(target).await?;
        let source = self.client.inspect_copy(route).await?;
        if source.moves.has_export_ended(generation) {
            return Ok(false);
        }
        match (source.classify_target(&target_status), &source.moves.residence) {
            (TargetState::Importable, _) => return Ok(true),
            (TargetState::Activated, _) => {
                tracing::info!(?route, generation, target = %target.shard, "activated the target of a move");
                self.perform_step(route, generation, MoveStep::Release).await?;
                self.metrics.lock().completed_count += 1;
                self.blocked_moves.lock().remove(&route.database);
            }
            (_, Residence::Sealed { .. }) => return Err(self.report_sealed_source(route, target.shard)),
            // Its copy may soon be released.
            (TargetState::Occupied, _) => return Err(build_refusal(target.shard, generation)),
            (TargetState::Diverged, _) => {
                tracing::warn!(
                    ?route,
                    generation,
                    "aborting a move whose target has another history of the source"
                );
                self.abort_move(assignment).await?;
            }
        }
        Ok(false)
    }

    /// Only the source decides that a move is aborted, so the target keeps its copy until the source says so, or has lost the
    /// export. If the source is lost, the catalog ends the move.
    async fn discard_aborted_import(
        &self,
        assignment: MoveAssignment,
        source: ShardId,
    ) -> Result<(), RequestError> {
        let MoveAssignment { route, generation, .. } = assignment;
        self.client.get_cluster().sleep_for(IMPORT_CHECK_INTERVAL).await;
        let is_ended = if self.is_shard_lost(source) {
            !self
                .catalog
                .as_ref()
                .is_some_and(|catalog| catalog.is_move_unfinished(route.database, generation))
        } else {
            let status = self.client.inspect_copy(Route { shard: source, ..route }).await?.moves;
            status.has_export_ended(generation) || status.move_generation < generation
        };
        if is_ended {
            self.perform_step(route, generation, MoveStep::Discard).await?;
        }
        Ok(())
    }
}
