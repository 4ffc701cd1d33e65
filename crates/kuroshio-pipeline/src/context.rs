//! The state that all databases of one pipeline share.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use kuroshio_admission::{BudgetShare, ByteBudget, DiskPriority, Reservation, ResultLimit};
use kuroshio_proto::{
    BaseFetch, CheckpointAssignment, DatabaseId, MoveAssignment, NodeId, Now, ShardId, Value,
};
use kuroshio_state::feed_retention::EarlyTrims;
use kuroshio_state::format::layout::KeySpace;
use kuroshio_state::work::WorkMeter;
use kuroshio_storage::{StateStore, StoreSnapshot};

use crate::backup_leases::BackupLeases;
use crate::database::{FetchOwner, ProgressClock, PurgeSchedule};
use crate::disk_share::DiskShare;
use crate::gate::{Gate, Waiter};
use crate::job::{PipelineJob, Task};
use crate::maintenance::Schedule;
use crate::memory_waiters::MemoryWaiters;
use crate::overlay::Overlay;
use crate::route_confirmation::RouteConfirmations;
use crate::writer::Writer;
use crate::{PipelineConfig, PipelineMetrics, QuorumTime};

/// The deadline of a long poll, and its arrival number.
pub(crate) type PollKey = (u64, u64);

pub(crate) struct Context {
    pub shard: ShardId,
    pub term: u64,
    /// It is random, because a shard that resumes from old disks repeats its terms. See [`derive_epoch_id`].
    pub epoch_id: u16,
    /// A hash of `epoch_id` and the start of the epoch, for the identities that have more space than a versionstamp.
    pub wide_epoch_id: u64,
    pub config: PipelineConfig,
    pub now: Now,
    pub progress_clock: ProgressClock,
    /// That of the running visit of a database.
    pub work: WorkMeter,
    /// It decreases when clocks are corrected.
    pub quorum_time: QuorumTime,
    /// The databases whose sequencer waits for a clock round, and the last round that any of their inputs needs.
    pub databases_awaiting_round: BTreeSet<(u64, DatabaseId)>,
    pub requested_round: u64,
    pub store: Arc<dyn StateStore>,
    /// Shared by the tasks of one call of `advance_stages`, so it lies between the applied and the committed state.
    pub snapshot: Option<Arc<dyn StoreSnapshot>>,
    pub budget: BudgetShare,
    /// The fetched rows of all databases, and the most that their unfinished prefetches can add.
    pub fetched_bytes: usize,
    pub expansion_budget: Arc<ByteBudget>,
    /// Whether a commit needs a replica in another region.
    pub spans_regions: bool,
    /// The state of the fullest disk of the shard at the last call of `advance_stages`.
    pub disk: DiskShare,
    pub gate: Gate,
    pub writer: Writer,
    /// The values of applied writes, which the next call of `advance_stages` frees or passes to a job.
    pub released_values: Vec<Value>,
    /// Likewise, the overlays of deleted and moved databases.
    pub released_overlays: Vec<Overlay>,
    pub schedule: Schedule,
    pub purge_schedule: PurgeSchedule,
    pub early_trims: EarlyTrims,
    pub backup_leases: BackupLeases,
    pub poll_timers: BTreeSet<(PollKey, DatabaseId)>,
    pub ready_jobs: VecDeque<PipelineJob>,
    /// The jobs that are ready or running.
    pub unfinished_job_count: usize,
    pub move_assignments: Vec<MoveAssignment>,
    pub checkpoint_assignments: Vec<CheckpointAssignment>,
    /// The fetches that the host has yet to take, and the owners of all unfinished ones.
    pub base_fetches: Vec<BaseFetch>,
    pub fetch_owners: foldhash::HashMap<u64, FetchOwner>,
    pub routes: RouteConfirmations,
    /// The databases in which a move, a read, evaluation or expiry continues only after their batches are applied.
    pub databases_awaiting_apply: BTreeSet<DatabaseId>,
    pub memory_waiters: MemoryWaiters,
    pub metrics: PipelineMetrics,
}

/// Returns the nonzero epoch id in the versionstamps of `database`. It differs between the databases of a shard, whose
/// commits can have equal sequence numbers and times, so that none accepts the feed position of another.
pub(crate) fn derive_epoch_id(shard_epoch_id: u16, database: DatabaseId) -> u16 {
    const ID_COUNT: u64 = u16::MAX as u64;
    let offset = database.0.wrapping_sub(DatabaseId::FIRST_TENANT.0) % ID_COUNT;
    ((u64::from(shard_epoch_id) - 1 + offset) % ID_COUNT + 1) as u16
}

impl Context {
    /// Returns the number of losses of commits that the operator has accepted for this shard.
    pub fn get_loss_count(&self) -> u64 {
        self.term / kuroshio_proto::TERMS_PER_ACCEPTED_LOSS
    }

    pub fn get_key_space(&self, database: DatabaseId) -> KeySpace {
        KeySpace { shard: self.shard, database }
    }

    /// Returns whether the disk of every replica has space for writes of `database` with `priority`. The catalog is
    /// exempt, because it must be able to record the deletion of a database.
    pub fn has_disk_space(&self, database: DatabaseId, priority: DiskPriority) -> bool {
        database.is_system() || self.disk.get_credit().has_space(priority)
    }

    pub fn get_snapshot(&mut self) -> &Arc<dyn StoreSnapshot> {
        self.snapshot.get_or_insert_with(|| self.store.take_snapshot())
    }

    pub fn build_result_limit(&self, waiter: &Waiter, max_result_bytes: Option<usize>) -> ResultLimit {
        self.budget.node.build_result_limit(self.gate.get_requester(waiter), max_result_bytes)
    }

    /// Returns an empty reservation in the share of the read results that `requester` has.
    pub fn create_result_reservation(&self, requester: NodeId) -> Reservation {
        self.budget.node.get_result_budget().create_reservation(Some(requester.0.into()))
    }

    pub fn build_job(&mut self, database: DatabaseId, task: Task) -> PipelineJob {
        let snapshot = Arc::clone(self.get_snapshot());
        PipelineJob::new(self.get_key_space(database), snapshot, task)
    }

    pub fn start_job(&mut self, job: PipelineJob) {
        self.metrics.job_count += 1;
        self.unfinished_job_count += 1;
        self.ready_jobs.push_back(job);
    }
}
