//! The owner's part of a checkpoint: it freezes the active buffer, and performs the steps of the driver.
//!
//! ```text
//! accumulating -freeze-> frozen -InstallMap-> frozen -Drop-> accumulating
//! ```
//!
//! Each change is a batch without a sequence number or a feed event. It may lie between any two bundles, so it is written at
//! once, and never waits behind a bundle that waits for a partition. None happens during an export, whose log holds only writes.

use kuroshio_proto::{
    CheckpointAssignment, CheckpointId, CheckpointStep, PARTITION_LOAD_ID, ProtocolVersion, Residence, Route,
    codec,
};
use kuroshio_state::format::buffers::{Buffer, BufferState};
use kuroshio_state::format::descriptor::{Contents, Descriptor};
use kuroshio_state::format::entry::{BatchKind, DatabasePosition, append_write};
use kuroshio_state::format::layout::Section;
use kuroshio_state::result_meter::encode_result;
use kuroshio_storage::StorageError;
use xxhash_rust::xxh3::xxh3_64;

use super::Database;
use crate::context::{Context, PollKey};
use crate::gate::{Query, QueryKind, Waiter, encode_database_not_found};
use crate::job::Task;
use crate::maintenance::Floors;
use crate::resolved_batch::ResolvedBatch;
use crate::sequencer::FinalEffect;

#[derive(Default)]
pub(super) struct CheckpointState {
    /// The frozen buffer for which the host has an assignment.
    pub assigned_id: Option<CheckpointId>,
    freeze_timer: Option<PollKey>,
    /// The steps that are answered once this `batch_count` is applied.
    pub waiting_steps: Vec<(u64, Query)>,
}

impl Database {
    /// Accepts a step. Admission control does not apply, because waiting bundles must not keep out the drop that frees them.
    pub(super) fn admit_checkpoint_step(
        &mut self,
        waiter: Waiter,
        step: Box<CheckpointStep>,
        cost_bytes: usize,
        context: &mut Context,
    ) {
        if let CheckpointStep::InstallMap { map, .. } = &*step
            && let Err(error) = map.validate_map()
        {
            return context.gate.send_reply(waiter, encode_result(&Err(error.into())));
        }
        self.charge_memory(cost_bytes, context);
        self.queue_query(Query {
            waiter,
            kind: QueryKind::Checkpoint(Some(step)),
            cost_bytes,
            is_confirmed: false,
        });
    }

    /// Performs the step of `query`, and answers it once the applied state shows its effect.
    pub(super) fn execute_checkpoint_step(
        &mut self,
        mut query: Query,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let QueryKind::Checkpoint(step) = &mut query.kind else { unreachable!("the caller found a step") };
        // A frozen buffer never changes, so any leader that has its id may read it.
        if let Some(step) = step.take_if(|step| matches!(**step, CheckpointStep::ReadBuffer { .. })) {
            return self.dispatch_task(
                Task::ReadCheckpoint {
                    query,
                    step,
                    term: context.term,
                    now_ms: 0,
                    reply: Default::default(),
                },
                None,
                context,
            );
        }
        if !query.is_confirmed {
            context.gate.hold_query(self.id, query);
            return Ok(());
        }
        if let Some(step) = step.take() {
            self.apply_checkpoint_step(*step, context);
            let get_identity = |state: &Descriptor| (state.header.revision, state.get_buffer_layout());
            if get_identity(&self.applied) != get_identity(&self.evaluated) {
                self.checkpoints.waiting_steps.push((self.evaluated.batch_count, query));
                return Ok(());
            }
        }
        if !self.committed.header.is_active() {
            self.answer_query(query, encode_database_not_found(), context);
            return Ok(());
        }
        let (step, now_ms) = (Box::new(CheckpointStep::Describe), context.quorum_time.estimate_ms);
        self.dispatch_task(
            Task::ReadCheckpoint { query, step, term: context.term, now_ms, reply: Default::default() },
            None,
            context,
        )
    }

    fn apply_checkpoint_step(&mut self, step: CheckpointStep, context: &mut Context) {
        let (CheckpointStep::InstallMap { frozen_id, map_version, .. }
        | CheckpointStep::Drop { frozen_id, map_version }) = step
        else {
            return;
        };
        let may_change = self.may_change_buffers(context);
        let Some(buffers) = (self.evaluated.contents.buffers.as_mut()).filter(|buffers| {
            may_change
                && (buffers.layout.frozen_id, buffers.layout.map_version) == (Some(frozen_id), map_version)
        }) else {
            return;
        };
        let mut writes = Vec::new();
        let kind = match step {
            // Readers cache a map by its version.
            CheckpointStep::InstallMap { map, .. } if map.version == map_version => return,
            CheckpointStep::InstallMap { map, .. } => {
                buffers.layout.map_version = map.version;
                append_write((Section::PartitionMap, &[], Some(&codec::encode(&map))), &mut writes);
                BatchKind::Ordinary
            }
            _ => BatchKind::BufferRemoval(buffers.drop_buffer()),
        };
        self.write_checkpoint_batch(kind, writes, context);
    }

    /// Returns whether this copy serves the database, and is not being exported.
    fn may_change_buffers(&self, context: &Context) -> bool {
        let header = &self.evaluated.header;
        header.is_active()
            && header.residence == Residence::Resident
            && header.conflicting_shard.is_none()
            && !header.has_unconfirmed_route
            && header.loss_count >= context.get_loss_count()
    }

    /// Returns the time until the active buffer is frozen, if it can be.
    fn get_freeze_delay_ms(&self, context: &Context) -> Option<u64> {
        let (Descriptor { header, contents, .. }, config) = (&self.evaluated, &context.config.buffers);
        let delay_ms = match contents.buffers.as_deref() {
            None => (contents.size_bytes >= config.max_local_database_bytes.max(1)
                && context.config.cluster_version >= ProtocolVersion::V9
                && header.settings.load_id != Some(PARTITION_LOAD_ID)
                && !self.id.is_system())
            .then_some(0)?,
            Some(buffers) if buffers.layout.frozen_id.is_some() => return None,
            Some(BufferState { active, .. }) if active.purge_count + active.erasure_count > 0 => 0,
            Some(BufferState { active, .. }) if active.size_bytes >= config.freeze_bytes.max(1) => 0,
            // A start in the future shows that a clock was wrong.
            Some(BufferState { active, .. }) => {
                (context.quorum_time.estimate_ms.checked_sub(active.start_time_ms?))
                    .map_or(0, |age_ms| config.freeze_age_ms.saturating_sub(age_ms))
            }
        };
        self.may_change_buffers(context).then_some(delay_ms)
    }

    /// Returns the frozen buffer that the host has yet to learn of. Every new snapshot of this leader includes it.
    pub(super) fn find_unassigned_checkpoint(&self) -> Option<CheckpointId> {
        let frozen_id = self.applied.get_buffer_layout()?.frozen_id;
        frozen_id.filter(|_| frozen_id != self.checkpoints.assigned_id && self.applied.header.is_active())
    }

    /// Returns the steps whose batches are applied to the queue of queries, and assigns a new frozen buffer.
    pub(super) fn release_checkpoint_steps(&mut self, context: &mut Context) {
        let applied_count = self.applied.batch_count;
        let steps =
            self.checkpoints.waiting_steps.extract_if(.., |(batch_count, _)| *batch_count <= applied_count);
        self.ready_queries.extend(steps.map(|(_, query)| query));
        if let Some(frozen_id) = self.find_unassigned_checkpoint() {
            self.checkpoints.assigned_id = Some(frozen_id);
            let route = Route { shard: context.shard, database: self.id };
            context.checkpoint_assignments.push(CheckpointAssignment {
                route,
                term: context.term,
                frozen_id,
            });
        }
    }

    /// Freezes the active buffer if that is due, and otherwise sets a monotonic timer, which no correction of the clocks delays.
    pub(super) fn freeze_due_buffer(&mut self, context: &mut Context) {
        let (delay_ms, now_us) = (self.get_freeze_delay_ms(context), context.now.monotonic_us);
        let is_due = delay_ms.is_some_and(|delay_ms| {
            delay_ms == 0 || self.checkpoints.freeze_timer.is_some_and(|(time_us, _)| time_us <= now_us)
        });
        if let Some(delay_ms) = delay_ms.filter(|_| !is_due && self.checkpoints.freeze_timer.is_none()) {
            // No request has the arrival number 0.
            let key = (now_us.saturating_add(delay_ms.saturating_mul(1000)), 0);
            self.checkpoints.freeze_timer = Some(key);
            context.poll_timers.insert((key, self.id));
        } else if let Some(key) = self.checkpoints.freeze_timer.take_if(|_| is_due || delay_ms.is_none()) {
            context.poll_timers.remove(&(key, self.id));
        }
        if !is_due {
            return;
        }
        // No other history of any database derives the same id.
        let hash = xxh3_64(&codec::encode(&(context.wide_epoch_id, self.id, self.evaluated.batch_count)));
        let Contents { buffers, size_bytes, .. } = &mut self.evaluated.contents;
        let buffers = buffers.get_or_insert_with(|| {
            let start_time_ms = Some(context.quorum_time.estimate_ms);
            Box::new(BufferState {
                active: Buffer { size_bytes: *size_bytes, start_time_ms, ..Buffer::default() },
                ..BufferState::default()
            })
        });
        buffers.freeze_buffer(CheckpointId(hash.max(1)));
        self.write_checkpoint_batch(BatchKind::Ordinary, Vec::new(), context);
    }

    fn write_checkpoint_batch(&mut self, kind: BatchKind, writes: Vec<u8>, context: &mut Context) {
        let (predecessor, batch) =
            (DatabasePosition::from(&self.evaluated), ResolvedBatch::from_writes(writes));
        self.write_batch(predecessor, batch, Floors::default(), FinalEffect::Step(kind), Vec::new(), context);
    }
}
