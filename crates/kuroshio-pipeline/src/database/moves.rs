//! The source and the target of a move (`docs/operating/moves.md`).
//!
//! ```text
//! source:  Resident -BeginExport-> Exporting -Seal-> Sealed -Release-> Departed
//!                   <----Abort----
//! target:  absent or Departed -BeginImport-> Importing -last chunk-> Resident
//!                             <---Discard---
//! ```
//!
//! After a loss of commits, `Yield` seals a copy that another one continues, and `Reclaim` ends a seal or a departure.
//! `ForceActivation` ends an import whose source is lost.
//!
//! A step waits here until the descriptors show that it has happened or cannot happen, and is then answered with
//! the committed status. The steps of a serving database pass through its sequencer. While a database forwards,
//! none of its stages runs, and the steps write their batches directly. The stages restart with empty caches
//! once the activation is applied, so no lookup or read ever sees a partial copy.

use bytes::Bytes;
use kuroshio_admission::{DiskPriority, ENTRY_SPACE_FACTOR};
use kuroshio_proto::{
    Forwarding, InvalidRequest, MoveAssignment, MoveChunk, MoveCursor, MoveStatus, MoveStep, Operation,
    Residence, Response, Route, SEQUENCES_PER_ACCEPTED_LOSS, ShardId, UnknownReason, codec,
};
use kuroshio_state::export::{ChunkRead, decode_export_history, validate_chunk};
use kuroshio_state::format::descriptor::{Contents, DatabaseState, Descriptor, Header};
use kuroshio_state::format::entry::{BatchKind, DatabasePosition};
use kuroshio_state::result_meter::encode_result;
use kuroshio_storage::StorageError;

use super::Database;
use crate::context::Context;
use crate::gate::{Query, QueryKind, Waiter, encode_closure, encode_unknown};
use crate::job::Task;
use crate::maintenance::Floors;
use crate::request_cost::estimate_cost_bytes;
use crate::resolved_batch::ResolvedBatch;
use crate::sequencer::{FinalEffect, Input};

/// The memory of the waiting steps of one database. Beyond it, the chunk that is needed last is refused.
const MAX_WAITING_STEP_BYTES: usize = 64 << 20;
/// The bound on the `max_bytes` of `ReadChunk`.
const MAX_CHUNK_BYTES: usize = 4 << 20;
/// The space above the disk reserve that large moves leave to the commits of other databases. It covers the unacknowledged
/// chunks of a transfer.
const MOVE_DISK_MARGIN_BYTES: u64 = 128 << 20;
/// The part of that margin that small moves leave too, because they add up.
const SMALL_MOVE_DISK_MARGIN_BYTES: u64 = MOVE_DISK_MARGIN_BYTES / 4;
/// A chunk up to this size takes no more space than a creation does. Tombstones and empty databases have no larger one.
const MAX_EMPTY_CHUNK_BYTES: usize = 1 << 10;

/// The state of a database that takes part in a move, or has requests that wait for one.
#[derive(Default)]
pub(super) struct MoveState {
    /// Chunks come last, in transfer order.
    steps: Vec<WaitingStep>,
    /// In arrival order.
    held_requests: Vec<HeldRequest>,
    /// The lowest generation of `held_requests`.
    min_held_generation: u64,
    assigned_generation: u64,
}

struct WaitingStep {
    generation: u64,
    step: MoveStep,
    query: Query,
    /// Whether the step is in the sequencer's queue or has passed it.
    is_queued: bool,
}

/// A forwarded request, which waits until the move of `generation` has activated this shard.
struct HeldRequest {
    generation: u64,
    operation: Operation,
    waiter: Waiter,
    cost_bytes: usize,
}

fn encode_invalid_request(message: String) -> Bytes {
    encode_result(&Err(InvalidRequest::new(message).into()))
}

fn is_near_disk_reserve(context: &Context) -> bool {
    context.disk.get_credit().get_bytes(DiskPriority::Growth) < MOVE_DISK_MARGIN_BYTES
}

fn has_chunk_space(chunk: &MoveChunk, context: &Context) -> bool {
    let (credit, size_bytes) = (context.disk.get_credit(), ENTRY_SPACE_FACTOR * chunk.writes.len() as u64);
    // A sealed move cannot be aborted, and has only the writes of about one round trip left.
    if chunk.is_sealed {
        return credit.permits_write(DiskPriority::Delete, size_bytes);
    }
    credit.permits_write(DiskPriority::Growth, size_bytes)
        && (chunk.writes.len() <= MAX_EMPTY_CHUNK_BYTES
            || credit.get_bytes(DiskPriority::Growth) >= SMALL_MOVE_DISK_MARGIN_BYTES)
}

impl Database {
    /// Accepts a step. Admission control does not apply, because held requests must not keep out the chunk that
    /// releases them.
    pub(super) fn admit_move_step(
        &mut self,
        waiter: Waiter,
        generation: u64,
        step: MoveStep,
        cost_bytes: usize,
        context: &mut Context,
    ) {
        let refusal = match &step {
            MoveStep::WriteChunk(chunk) => match validate_chunk(chunk) {
                Err(error) => Some(encode_invalid_request(format!("chunk is malformed: {error}"))),
                Ok(()) if !has_chunk_space(chunk, context) => {
                    let message = "the disk of a replica of the target is near its free-space reserve";
                    Some(encode_unknown(UnknownReason::DiskFull, message.to_owned()))
                }
                Ok(()) => None,
            },
            &MoveStep::BeginExport { target: peer } | &MoveStep::BeginImport { source: peer, .. } => {
                let message =
                    || format!("the source and the target are both shard {peer}, expected two shards");
                (peer == context.shard).then(|| encode_invalid_request(message()))
            }
            _ => None,
        };
        if let Some(reply) = refusal {
            return context.gate.send_reply(waiter, reply);
        }

        if let MoveStep::WriteChunk(chunk) = &step {
            context.gate.token_fences.merge_fences(&chunk.fences);
        }
        self.charge_memory(cost_bytes, context);
        let query =
            Query { waiter, kind: QueryKind::Describe { start_time_ms: 0 }, cost_bytes, is_confirmed: false };
        let steps = &mut self.move_state.get_or_insert_default().steps;
        let index = steps.partition_point(|other| get_chunk_start(&other.step) <= get_chunk_start(&step));
        steps.insert(index, WaitingStep { generation, step, query, is_queued: false });
        if steps.iter().map(|step| step.query.cost_bytes).sum::<usize>() > MAX_WAITING_STEP_BYTES {
            let query = steps.pop().expect("a step was inserted").query;
            let message = format!("the waiting steps of the move exceed {MAX_WAITING_STEP_BYTES} bytes");
            self.answer_query(query, encode_unknown(UnknownReason::Overloaded, message), context);
        }
    }

    /// Accepts a request that another shard forwarded to the database of `generation`.
    pub(super) fn admit_forwarded_request(
        &mut self,
        waiter: Waiter,
        generation: u64,
        encoded_operation: &[u8],
        context: &mut Context,
    ) {
        let operation = match codec::decode(encoded_operation) {
            Ok(Operation::Forwarded { .. }) | Err(_) => {
                let message = "the forwarded operation is malformed".to_owned();
                return context.gate.send_reply(waiter, encode_unknown(UnknownReason::Unavailable, message));
            }
            Ok(operation) => operation,
        };
        if generation <= self.applied.header.generation {
            return self.handle_request(waiter, operation, context);
        }
        self.expire_held_requests(context);
        let cost_bytes = estimate_cost_bytes(&operation);
        let Some(waiter) = self.reserve_memory(waiter, cost_bytes, context) else { return };
        let state = self.move_state.get_or_insert_default();
        if state.held_requests.is_empty() || generation < state.min_held_generation {
            state.min_held_generation = generation;
        }
        state.held_requests.push(HeldRequest { generation, operation, waiter, cost_bytes });
    }

    /// Returns where requests go, unless the stages serve them. A seal takes effect once it is committed, an
    /// import at once, and an activation once it is applied.
    fn get_forwarding(&self) -> Option<Forwarding> {
        let speculative =
            self.evaluated.header.get_forwarding().filter(|_| !self.evaluated.header.is_sealed());
        speculative.or(self.committed.header.get_forwarding()).or(self.applied.header.get_forwarding())
    }

    /// Performs the possible steps, and forwards the queued requests if the database is not served here.
    /// Returns whether it is.
    pub(super) fn advance_move(&mut self, context: &mut Context) -> Result<bool, StorageError> {
        if self.move_state.is_none() && self.committed.header.residence == Residence::Resident {
            return Ok(self.applied.header.get_forwarding().is_none());
        }
        self.expire_held_requests(context);
        self.release_held_requests(context);
        let mut state = self.move_state.take().unwrap_or_default();
        for step in std::mem::take(&mut state.steps) {
            state.steps.extend(self.advance_step(step, context)?);
        }

        let (header, is_served) = (&self.committed.header, self.get_forwarding().is_none());
        if header.is_moving() && state.assigned_generation < header.move_generation {
            state.assigned_generation = header.move_generation;
            let route = Route { shard: context.shard, database: self.id };
            let assignment = MoveAssignment { route, generation: header.move_generation, term: context.term };
            context.move_assignments.push(assignment);
        }
        let awaits_apply = !is_served && !self.evaluated_batches.is_empty();
        if header.is_moving() || awaits_apply || !state.steps.is_empty() || !state.held_requests.is_empty() {
            self.move_state = Some(state);
        }
        if let Some(forwarding) = self.get_forwarding() {
            self.forward_requests(forwarding, context);
        }
        Ok(is_served)
    }

    /// Drops what the stages have cached if `descriptor`, which is being applied, starts or ends a residence.
    pub(super) fn reset_moved_stages(
        &mut self,
        kind: BatchKind,
        descriptor: &Descriptor,
        context: &mut Context,
    ) {
        let is_activation =
            self.applied.header.get_forwarding().is_some() && descriptor.header.get_forwarding().is_none();
        if is_activation || kind == BatchKind::Removal {
            context.released_overlays.push(self.overlay.take_contents());
            (self.maintenance_floors, self.sweep_reservation) = (None, None);
            self.checkpoints.assigned_id = None;
        }
        if is_activation {
            self.start_stages(&descriptor.header);
        }
    }

    /// Frees the oldest held requests for which nobody waits any more. The activation may never come.
    fn expire_held_requests(&mut self, context: &mut Context) {
        let Some(state) = &mut self.move_state else { return };
        let is_expired =
            |held: &&HeldRequest| context.gate.get_deadline_us(&held.waiter) < context.now.monotonic_us;
        let expired_count = state.held_requests.iter().take_while(is_expired).count();
        for HeldRequest { waiter, cost_bytes, .. } in
            Vec::from_iter(state.held_requests.drain(..expired_count))
        {
            self.release_memory(cost_bytes, context);
            let message = "the move of the database has not activated its target".to_owned();
            context.gate.send_reply(waiter, encode_unknown(UnknownReason::Timeout, message));
        }
    }

    fn release_held_requests(&mut self, context: &mut Context) {
        let generation = self.applied.header.generation;
        let Some(state) = self.move_state.as_mut().filter(|state| state.min_held_generation <= generation)
        else {
            return;
        };
        let released: Vec<_> =
            state.held_requests.extract_if(.., |held| held.generation <= generation).collect();
        state.min_held_generation = state.held_requests.iter().map(|held| held.generation).min().unwrap_or(0);
        for HeldRequest { operation, waiter, cost_bytes, .. } in released {
            self.release_memory(cost_bytes, context);
            self.handle_request(waiter, operation, context);
        }
    }

    fn forward_requests(&mut self, forwarding: Forwarding, context: &mut Context) {
        self.requeue_deferred_lookups();
        let mut queries: Vec<_> =
            self.waiting_reads.drain_queries().chain(self.ready_queries.drain(..)).collect();
        self.arrivals.extend(
            self.parked.iter_mut().flat_map(|parked| parked.new_requests.drain(..)).map(Input::Request),
        );
        for input in self.sequencer.take_inputs().into_iter().chain(std::mem::take(&mut self.arrivals)) {
            match input {
                Input::Request(index) => {
                    for (waiter, _) in self.remove_request(index, context).waiters {
                        context.gate.forward_request(waiter, forwarding);
                    }
                }
                Input::Expiry(_, reads) => queries.extend(reads),
                Input::ExpiredLookup(_, query) => queries.push(*query),
                Input::Control(control) => queries.push(control.2),
                Input::Closure(_, waiter) => context.gate.send_reply(waiter, encode_closure(false)),
                Input::Trim(_) => self.sweep_reservation = None,
                Input::Move(..) => {}
            }
        }
        for query in queries {
            self.release_memory(query.cost_bytes, context);
            match query.kind {
                QueryKind::MoveReply(reply) => context.gate.send_reply(query.waiter, reply),
                _ => context.gate.forward_request(query.waiter, forwarding),
            }
        }
    }

    /// Starts or answers `waiting`, and returns it if it has to wait.
    fn advance_step(
        &mut self,
        mut waiting: WaitingStep,
        context: &mut Context,
    ) -> Result<Option<WaitingStep>, StorageError> {
        let generation = waiting.generation;
        let (committed, applied) = (&self.committed.header, &self.applied.header);
        let is_unfinished = match &waiting.step {
            MoveStep::Describe => false,
            MoveStep::Inspect => {
                let status = self.committed.get_copy_status(context.term);
                let kind = QueryKind::MoveReply(encode_result(&Ok(Response::Copy(Box::new(status)))));
                context.gate.hold_query(self.id, Query { kind, ..waiting.query });
                return Ok(None);
            }
            step @ MoveStep::Reclaim { .. } => committed.can_reclaim(generation, step),
            MoveStep::BeginExport { .. } => committed.can_begin_export(generation),
            MoveStep::Seal | MoveStep::Abort => committed.is_exporting(generation),
            MoveStep::Yield { last_event, .. } => committed.can_yield(generation, *last_event),
            MoveStep::SetConflict(shard) => committed.can_set_conflict(generation, *shard),
            MoveStep::ReadChunk { start, max_bytes } => {
                if committed.has_log_of(generation) && applied.has_log_of(generation) {
                    self.start_chunk_read(start.clone(), *max_bytes, waiting.query, context)?;
                    return Ok(None);
                }
                committed.has_log_of(generation)
            }
            MoveStep::Release => committed.move_generation == generation && committed.is_sealed(),
            MoveStep::BeginImport { .. } => applied.can_begin_import(generation),
            MoveStep::WriteChunk(chunk) => {
                applied.get_import_cursor(generation).is_some_and(|cursor| *cursor < chunk.end)
                    && !self.is_foreign_chunk(generation, chunk)?
            }
            MoveStep::Discard | MoveStep::ForceActivation { .. } => {
                applied.get_import_cursor(generation).is_some()
            }
        };
        if !is_unfinished {
            let is_disk_full = is_near_disk_reserve(context);
            let status = MoveStatus { is_disk_full, ..self.committed.get_move_status(context.term) };
            let reply = encode_result(&Ok(Response::Move(Box::new(status))));
            // The source of a complete copy is sealed on this reply alone, so it must prove a quorum.
            if matches!(waiting.step, MoveStep::BeginImport { .. })
                && matches!(self.committed.header.get_import_cursor(generation), Some(MoveCursor::Log(_)))
            {
                context
                    .gate
                    .hold_query(self.id, Query { kind: QueryKind::MoveReply(reply), ..waiting.query });
            } else {
                self.answer_query(waiting.query, reply, context);
            }
            return Ok(None);
        }
        // The target would not know the closure, and so would take commits that the deletion discards.
        if waiting.step == MoveStep::Seal
            && context.backup_leases.is_closed(self.id, context.now.monotonic_us)
        {
            let message =
                "the move cannot end, because the deletion of the database waits for a backup".to_owned();
            self.answer_query(waiting.query, encode_unknown(UnknownReason::Unavailable, message), context);
            return Ok(None);
        }
        self.start_step(&mut waiting, context)?;
        Ok(Some(waiting))
    }

    /// Returns whether the import continues in `chunk`.
    fn is_next_chunk(&self, generation: u64, chunk: &MoveChunk) -> bool {
        let cursor = self.evaluated.header.get_import_cursor(generation);
        cursor.is_some_and(|cursor| (&chunk.start..&chunk.end).contains(&cursor))
    }

    /// Returns whether `chunk` is the next one, and was read from a state that lacks a batch of the earlier chunks.
    fn is_foreign_chunk(&self, generation: u64, chunk: &MoveChunk) -> Result<bool, StorageError> {
        Ok(self.is_next_chunk(generation, chunk)
            && !decode_export_history(chunk)?.continues_history(&self.evaluated.contents.export_history))
    }

    /// Updates the export history for the batch that is being written.
    pub(super) fn record_export_batch(&mut self, context: &Context) {
        let Descriptor { batch_count, header, contents: Contents { export_history, .. } } =
            &mut self.evaluated;
        if !header.is_moving() {
            *export_history = Default::default();
        } else if header.has_move_log() {
            export_history.record_batch(context.wide_epoch_id, *batch_count);
        }
    }

    /// Starts an unfinished step, unless it is started or its precondition is missing.
    fn start_step(&mut self, waiting: &mut WaitingStep, context: &mut Context) -> Result<(), StorageError> {
        let (generation, header) = (waiting.generation, &self.evaluated.header);
        let cursor = header.get_import_cursor(generation);
        // The result of an earlier job must not reach the stages after an activation.
        let is_idle = !self.tasks.has_jobs()
            && !self.has_parked_tasks()
            && self.unresolved_batches.is_empty()
            && self.evaluated_batches.is_empty();
        match (&waiting.step, &header.residence) {
            (
                MoveStep::BeginExport { .. }
                | MoveStep::Seal
                | MoveStep::Abort
                | MoveStep::Yield { .. }
                | MoveStep::SetConflict(_)
                | MoveStep::Reclaim { previous_residence: Residence::Resident, .. },
                _,
            ) if !waiting.is_queued && self.get_forwarding().is_none() => {
                waiting.is_queued = true;
                self.sequencer.push_input(Input::Move(generation, Box::new(waiting.step.clone())), context);
            }
            (MoveStep::Release, &Residence::Sealed { target }) if header.move_generation == generation => {
                self.remove_data(generation, generation, Residence::Departed { successor: target }, context);
            }
            (MoveStep::Discard, &Residence::Importing { source, .. }) if cursor.is_some() => {
                self.discard_import(source, context);
            }
            (&MoveStep::ForceActivation { min_revision }, &Residence::Importing { source, .. })
                if cursor.is_some() =>
            {
                self.force_activation(source, min_revision, context)?;
            }
            (step, Residence::Sealed { .. } | Residence::Departed { .. })
                if is_idle && header.can_reclaim(generation, step) =>
            {
                self.reclaim_database(generation, context);
            }
            (&MoveStep::BeginImport { source, source_generation }, _)
                if is_idle && header.can_begin_import(generation) =>
            {
                let cursor = Box::new(MoveCursor::Snapshot(Bytes::new()));
                self.remove_data(
                    source_generation,
                    generation,
                    Residence::Importing { source, cursor },
                    context,
                );
            }
            // Repeating writes is harmless, so chunks that two drivers cut differently may overlap.
            (MoveStep::WriteChunk(chunk), &Residence::Importing { source, .. })
                if self.is_next_chunk(generation, chunk) =>
            {
                self.write_chunk(source, chunk, context)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn start_chunk_read(
        &mut self,
        start: MoveCursor,
        max_bytes: u32,
        query: Query,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let applied = self.applied.clone();
        let unapplied_batches = (self.evaluated_batches.range(..self.committed_batch_count))
            .filter_map(|batch| batch.logged_batch.as_deref())
            .filter(
                |batch| matches!(start, MoveCursor::Log(first_number) if first_number <= batch.batch_number),
            )
            .cloned()
            .collect();
        let read_count = (start > MoveCursor::Log(applied.batch_count)).then_some(0);
        let (max_bytes, committed) = ((max_bytes as usize).clamp(1, MAX_CHUNK_BYTES), self.committed.clone());
        let fences = context.gate.token_fences.get_fences().clone();
        let is_disk_full = is_near_disk_reserve(context);
        let read = Box::new(ChunkRead {
            start,
            max_bytes,
            applied,
            unapplied_batches,
            committed,
            fences,
            is_disk_full,
        });
        let task = Task::ReadChunk { query, read, term: context.term, reply: Bytes::new() };
        self.dispatch_task(task, read_count, context)
    }

    /// Replaces the database by a descriptor without data.
    fn remove_data(
        &mut self,
        generation: u64,
        move_generation: u64,
        residence: Residence,
        context: &mut Context,
    ) {
        let (previous, loss_count) = (&self.evaluated.header, context.get_loss_count());
        // Range deletions slow the store, so an empty database gets none. A reclaimed pointer has a sequence number, and only
        // a removal lets the overlay accept a lower one.
        let is_empty =
            !previous.is_moving() && previous.state == DatabaseState::Absent && previous.sequence == 0;
        // An earlier source may still have to learn that this shard has continued its copy.
        let lineage = previous.lineage.clone();
        let header =
            Header { generation, move_generation, residence, loss_count, lineage, ..Header::default() };
        let kind = if is_empty { BatchKind::Ordinary } else { BatchKind::Removal };
        self.write_move_batch(header, Contents::default(), FinalEffect::Step(kind), &[], context);
    }

    fn discard_import(&mut self, source: ShardId, context: &mut Context) {
        let Header { generation, move_generation, .. } = self.evaluated.header;
        self.remove_data(generation, move_generation, Residence::Departed { successor: source }, context);
    }

    /// Returns the state in which the import continues that of the `source`.
    fn build_activated_state(&self, source: Descriptor) -> (Header, Contents) {
        let Header { move_generation, loss_count, .. } = self.evaluated.header;
        let header = Header {
            generation: move_generation,
            move_generation,
            residence: Residence::Resident,
            loss_count,
            arrival_sequence: Some(source.header.sequence),
            ..source.header
        };
        (header, Contents { move_log_bytes: 0, ..source.contents })
    }

    fn force_activation(
        &mut self,
        source: ShardId,
        min_revision: u64,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let record = self.evaluated.contents.source_descriptor.as_deref();
        match record.map(Descriptor::decode_record).transpose()? {
            Some(mut descriptor) if descriptor.header.is_active_since(min_revision) => {
                descriptor.header.skip_sequences(1);
                let (header, contents) = self.build_activated_state(descriptor);
                self.write_move_batch(header, contents, FinalEffect::SequenceGap, &[], context);
            }
            _ => self.discard_import(source, context),
        }
        Ok(())
    }

    /// Ends a seal or a departure.
    fn reclaim_database(&mut self, generation: u64, context: &mut Context) {
        let (mut header, mut kind) = (self.evaluated.header.clone(), BatchKind::Ordinary);
        if header.is_sealed() {
            header.skip_sequences(1);
            let contents = self.evaluated.contents.clone();
            self.write_move_batch(header.clone(), contents, FinalEffect::SequenceGap, &[], context);
            kind = BatchKind::LogRemoval;
        } else {
            // A creation continues above the numbers of the lost copy. The clock covers the skips that no commit shows.
            let last_commit = std::mem::take(&mut header.lineage).commits.pop().unwrap_or_default();
            header.sequence =
                (last_commit.sequence + SEQUENCES_PER_ACCEPTED_LOSS).max(context.now.wall_ms * 1000);
            header.skipped_sequence_count = header.sequence;
        }
        let header =
            Header { generation, move_generation: generation, residence: Residence::Resident, ..header };
        self.write_move_batch(header, self.evaluated.contents.clone(), FinalEffect::Step(kind), &[], context);
    }

    fn write_chunk(
        &mut self,
        source: ShardId,
        chunk: &MoveChunk,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let kind = match chunk.start {
            MoveCursor::Snapshot(_) => BatchKind::SnapshotPage,
            _ if chunk.is_deletion => BatchKind::Deletion,
            _ => BatchKind::Ordinary,
        };
        let (header, contents) = if chunk.end == MoveCursor::End {
            self.build_activated_state(Descriptor::decode_record(&chunk.descriptor)?)
        } else {
            let residence = Residence::Importing { source, cursor: Box::new(chunk.end.clone()) };
            let mut header = Header { residence, ..self.evaluated.header.clone() };
            // A source is sealed only after its target has had the snapshot. So this shard has lost that, and maybe commits.
            if chunk.is_sealed && kind == BatchKind::SnapshotPage {
                header.loss_count = 0;
            }
            let export_history = decode_export_history(chunk)?;
            let is_exact = chunk.is_current && !export_history.is_empty();
            let source_descriptor = is_exact.then(|| chunk.descriptor[..].into());
            (header, Contents { export_history, source_descriptor, ..Contents::default() })
        };
        self.write_move_batch(header, contents, FinalEffect::Step(kind), &chunk.writes, context);
        Ok(())
    }

    fn write_move_batch(
        &mut self,
        header: Header,
        contents: Contents,
        effect: FinalEffect,
        writes: &[u8],
        context: &mut Context,
    ) {
        context.backup_leases.record_move(self.id, context.now.monotonic_us);
        let predecessor = DatabasePosition::from(&self.evaluated);
        (self.evaluated.header, self.evaluated.contents) = (header, contents);
        let batch = ResolvedBatch::from_writes(writes.to_vec());
        self.write_batch(predecessor, batch, Floors::default(), effect, Vec::new(), context);
    }
}

fn get_chunk_start(step: &MoveStep) -> Option<&MoveCursor> {
    if let MoveStep::WriteChunk(chunk) = step { Some(&chunk.start) } else { None }
}
