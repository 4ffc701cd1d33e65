//! Installs a snapshot. The follower writes in place:
//!
//! 1. The first write deletes the shard's tables and marks the store `Installing`. It is flushed before any row is ingested.
//! 2. The last write records the applied position, and is flushed.
//! 3. The log is reset to that position.
//!
//! A crash leaves a prefix of these steps, each of which `startup` recognizes. The follower's old data is
//! redundant: the snapshot's position was committed by a quorum without it.
//!
//! Only the current leader can begin an install. Later messages of that transfer are accepted from any source and in any
//! term, and change neither the term nor the leader.
//!
//! The view of a source retains the deleted data of its whole node. A follower that cannot write therefore answers no
//! offer, so that the sources abandon the transfer. If it lacks disk space, it then deletes its partial copy.

use std::sync::{Arc, Mutex};

use kuroshio_admission::{DiskPriority, SpaceKind};
use kuroshio_proto::NodeId;
use kuroshio_storage::WriteBatch;

use crate::Replica;
use crate::entry_log::TermBoundary;
use crate::job::{Completion, JobKind};
use crate::membership::{Address, ReplicaId};
use crate::message::{Body, Chunk, InstallState, SnapshotMessage, SnapshotOffer, SnapshotReply};
use crate::records::{self, AppliedState};
use crate::snapshot::{ABANDON_TIMEOUT_US, TransferId, WINDOW_CHUNK_COUNT};
use crate::snapshot_download::Download;
use crate::snapshot_writer::SnapshotWriter;
use crate::term_gaps::read_term_gaps;

/// The election timeouts without a chunk after which another source gets the requests of a source.
const OVERDUE_TIMEOUT_COUNT: u64 = 4;
/// The duration of a write to the store from which the follower answers no offer.
const MAX_WRITE_US: u64 = 20_000_000;
/// The disk space of a chunk, as a multiple of its size. Files add an index, and a header to each small row.
const CHUNK_SPACE_FACTOR: u64 = 2;

pub(super) struct IncomingSnapshot {
    transfer: TransferId,
    applied: AppliedState,
    download: Download,
    /// The time from which the leader is asked for another transfer, unless a source is heard before.
    abandon_us: u64,
    /// The chunks that no job has taken yet.
    received_chunks: Vec<Chunk>,
    /// Only jobs lock it.
    writer: Arc<Mutex<SnapshotWriter>>,
    /// The size of the chunks that were passed to a job, once there has been one.
    submitted_bytes: Option<u64>,
    /// The largest size of the log after the snapshot that a source has reported.
    log_bytes: u64,
    /// The time since which the install waits for disk space.
    paused_since_us: Option<u64>,
}

impl IncomingSnapshot {
    /// A voter may use most of the reserve, because the commits that free space may need it.
    fn get_priority(&self, recipient: ReplicaId) -> DiskPriority {
        if self.applied.membership.has_voter(recipient) { DiskPriority::Repair } else { DiskPriority::Growth }
    }
}

impl Replica {
    pub(super) fn get_install_state(&self) -> InstallState {
        match &self.incoming_snapshot {
            Some(incoming)
                if incoming.download.is_complete() || self.context.clock.time_us < incoming.abandon_us =>
            {
                let received_bytes = incoming.submitted_bytes.unwrap_or(0);
                InstallState::Receiving { index: incoming.transfer.index, received_bytes }
            }
            _ if self.install_backoff.is_suspended() => InstallState::Suspended,
            _ if self.context.store.is_installing => InstallState::Interrupted,
            _ => InstallState::None,
        }
    }

    /// Stops waiting for a source on `node`, which may have stopped.
    pub(super) fn suspect_snapshot_source(&mut self, node: NodeId) {
        let Some(incoming) = &mut self.incoming_snapshot else { return };
        if !incoming.download.remove_source(node) {
            return;
        }
        if incoming.download.iter_sources().len() > 0 {
            self.context.metrics.replaced_source_count += 1;
        } else {
            incoming.abandon_us =
                incoming.abandon_us.min(self.context.clock.time_us + 2 * self.context.detector.timeout_us);
        }
    }

    pub(super) fn handle_snapshot_message(
        &mut self,
        sender: Address,
        term: u64,
        transfer: TransferId,
        message: SnapshotMessage,
    ) {
        if self.install_backoff.is_suspended() {
            return;
        }
        if let SnapshotMessage::Offer(SnapshotOffer { applied, .. }) = &message
            && self.incoming_snapshot.as_ref().is_none_or(|incoming| incoming.transfer < transfer)
            && transfer.term == term
            && term >= self.context.raft.term
        {
            match applied {
                // A follower's offer may overtake the leader's, and is repeated.
                None if self.context.store.is_installing
                    || transfer.index > self.context.raft.raft_log.committed =>
                {
                    return;
                }
                Some(applied) if self.accept_leader(sender, term) && self.needs_snapshot(applied) => {
                    // A transfer is replaced only between two jobs, so that each job's result belongs to the current one.
                    // On an exhausted disk, the deletion of the old data would start a flush that ends the process.
                    if self.context.store.write_started_us.is_some() || self.context.is_disk_exhausted() {
                        return;
                    }
                    self.begin_incoming_snapshot(sender, transfer, applied.clone());
                }
                _ => {}
            }
        }
        let (context, incoming) = (&mut self.context, self.incoming_snapshot.as_mut());
        let incoming = incoming.filter(|incoming| incoming.transfer == transfer);
        let reply = match message {
            // It may have overtaken the first offer.
            SnapshotMessage::KeepAlive { .. } => Some(SnapshotReply::KeepAlive),
            _ => incoming.is_none().then_some(SnapshotReply::Finished),
        };
        if let Some(reply) = reply {
            context.outbox.send_message(sender, context.raft.term, &Body::SnapshotReply(transfer, reply));
        }
        let Some(incoming) = incoming else { return };
        incoming.abandon_us = context.clock.time_us + ABANDON_TIMEOUT_US;
        match message {
            SnapshotMessage::Offer(SnapshotOffer { sent_number, is_idle, log_bytes, .. }) => {
                incoming.download.handle_offer(sender, sent_number, is_idle);
                context.credit_log_growth(log_bytes.saturating_sub(incoming.log_bytes));
                incoming.log_bytes = incoming.log_bytes.max(log_bytes);
            }
            SnapshotMessage::KeepAlive { has_chunk_in_transit: true } => {
                incoming.download.restart_timeout(sender, context.clock.time_us)
            }
            SnapshotMessage::KeepAlive { has_chunk_in_transit: false } => {}
            SnapshotMessage::Chunk(chunk) => {
                context.record_chunk_size(chunk.items.len());
                if incoming.download.accept_chunk(sender, &chunk, context.clock.time_us) {
                    context.metrics.received_snapshot_bytes += chunk.items.len() as u64;
                    incoming.received_chunks.push(chunk);
                }
            }
        }
    }

    fn needs_snapshot(&self, &AppliedState { position, .. }: &AppliedState) -> bool {
        self.context.store.is_installing
            || (position.index > self.context.raft.raft_log.committed
                && !self.context.raft.store().contains_position(position))
    }

    fn begin_incoming_snapshot(&mut self, leader: Address, transfer: TransferId, applied: AppliedState) {
        tracing::info!(shard = %self.context.config.shard, leader = %leader.node, ?applied.position, "installing a snapshot");
        (self.context.store.is_installing, self.context.store.catch_up_index) = (true, None);
        self.apply = Default::default();
        self.flush.begin_install();
        self.install_backoff.begin_attempt(&self.context);
        if let Some(IncomingSnapshot { writer, .. }) = self.incoming_snapshot.take() {
            self.context.outbox.start_job(JobKind::Discard, move || {
                drop(writer);
                Ok(Completion::Discarded)
            });
        }
        let writer = SnapshotWriter::new(self.context.store.handle.clone(), self.context.config.shard);
        self.incoming_snapshot = Some(IncomingSnapshot {
            writer: Arc::new(Mutex::new(writer)),
            transfer,
            applied,
            download: Download::new(),
            abandon_us: self.context.clock.time_us + ABANDON_TIMEOUT_US,
            received_chunks: Vec::new(),
            submitted_bytes: None,
            log_bytes: 0,
            paused_since_us: None,
        });
    }

    pub(super) fn advance_incoming_snapshot(&mut self) {
        self.install_backoff.advance_suspension(&self.context);
        self.write_received_chunks();
        self.abandon_paused_install();
        self.request_chunks();
    }

    /// Returns whether the install waits for disk space.
    pub(super) fn is_install_paused(&self) -> bool {
        self.incoming_snapshot.as_ref().is_some_and(|incoming| incoming.paused_since_us.is_some())
    }

    /// Returns whether the install is paused, or was abandoned and is not yet repeated.
    pub(super) fn lacks_snapshot_space(&self) -> bool {
        self.is_install_paused() || self.install_backoff.is_suspended()
    }

    /// Deletes the partial copy once the install has been paused for as long as its sources wait.
    fn abandon_paused_install(&mut self) {
        let time_us = self.context.clock.time_us;
        let Some(incoming) = self.incoming_snapshot.take_if(|incoming| {
            incoming.paused_since_us.is_some_and(|since_us| time_us - since_us >= ABANDON_TIMEOUT_US)
                && self.context.store.write_started_us.is_none()
        }) else {
            return;
        };
        let (shard, store) = (self.context.config.shard, self.context.store.handle.clone());
        tracing::warn!(%shard, received_bytes = incoming.submitted_bytes, "abandoning a snapshot for lack of disk space");
        self.install_backoff.suspend_attempts(time_us, incoming.get_priority(self.context.raft.id));
        let budget = self.context.config.disk_budget.clone();
        self.context.store.write_started_us = Some(time_us);
        self.context.outbox.start_job(JobKind::Snapshot, move || {
            drop(incoming.writer);
            let mut batch = WriteBatch::default();
            records::delete_replicated_tables(&mut batch, shard);
            store.write_batch(&batch)?;
            // The flush only returns the space earlier: the store is marked `Installing` with or without this write.
            if budget.can_flush() {
                store.flush_writes()?;
            }
            Ok(Completion::ChunksWritten { installed: None, has_backlog: false })
        });
    }

    fn request_chunks(&mut self) {
        let write_us =
            self.context.store.write_started_us.map(|start_us| self.context.clock.time_us - start_us);
        if self.is_install_paused() || write_us >= Some(MAX_WRITE_US) {
            return;
        }
        let (Some(incoming), context) = (&mut self.incoming_snapshot, &mut self.context) else { return };
        let (download, time_us) = (&mut incoming.download, context.clock.time_us);
        let overdue_us = time_us.saturating_sub(OVERDUE_TIMEOUT_COUNT * context.detector.timeout_us);
        context.metrics.replaced_source_count +=
            u64::from(download.withdraw_overdue_requests(overdue_us) > 0);
        while download.can_request()
            && download.count_requests() + incoming.received_chunks.len() < WINDOW_CHUNK_COUNT
            && context.permits_bulk_message()
        {
            context.record_bulk_message(context.config.snapshot_chunk_bytes as u64);
            download.add_request(self.election.last_leader.map(|leader| leader.node), time_us, overdue_us);
        }
        for (source, requests) in download.take_messages() {
            let reply = Body::SnapshotReply(incoming.transfer, SnapshotReply::Requests(requests));
            context.outbox.send_message(source, context.raft.term, &reply);
        }
    }

    /// Writes the chunks if they get a reservation. The first write runs without them too, because it deletes the old data.
    fn write_received_chunks(&mut self) {
        let Some(incoming) = &mut self.incoming_snapshot else { return };
        if incoming.received_chunks.is_empty() || self.context.store.write_started_us.is_some() {
            return;
        }
        let size_bytes: u64 = incoming.received_chunks.iter().map(|chunk| chunk.items.len() as u64).sum();
        let (priority, time_us) = (incoming.get_priority(self.context.raft.id), self.context.clock.time_us);
        let reservation = self.context.config.disk_budget.try_reserve(
            SpaceKind::Data,
            priority,
            CHUNK_SPACE_FACTOR * size_bytes,
        );
        let (is_paused, is_first) = (reservation.is_none(), incoming.submitted_bytes.is_none());
        incoming.paused_since_us = is_paused.then(|| incoming.paused_since_us.unwrap_or(time_us));
        if is_paused && !is_first {
            return;
        }
        let (chunks, size_bytes) = if is_paused {
            (Vec::new(), 0)
        } else {
            (std::mem::take(&mut incoming.received_chunks), size_bytes)
        };
        *incoming.submitted_bytes.get_or_insert(0) += size_bytes;
        self.context.store.write_started_us = Some(time_us);
        let installed = (incoming.download.is_complete() && !is_paused).then(|| incoming.applied.clone());
        let (shard, store) = (self.context.config.shard, self.context.store.handle.clone());
        let writer = incoming.writer.clone();
        self.context.outbox.start_job(JobKind::Snapshot, move || {
            writer.lock().expect("a panic ends the process").write_chunks(&chunks, installed.clone())?;
            drop(reservation);
            let installed = match installed {
                Some(applied) => Some((applied, read_term_gaps(&*store.take_snapshot(), shard)?)),
                None => None,
            };
            Ok(Completion::ChunksWritten { installed, has_backlog: store.has_write_backlog()? })
        });
    }

    pub(super) fn handle_chunks_written(
        &mut self,
        installed: Option<(AppliedState, Vec<TermBoundary>)>,
        has_backlog: bool,
    ) {
        if has_backlog {
            self.context.budget.get_bulk_rate().record_backlog(self.context.clock.now.monotonic_us);
        }
        self.context.store.write_started_us = None;
        let Some((AppliedState { position, membership }, term_gaps)) = installed else { return };
        let Some(incoming) = self.incoming_snapshot.take_if(|_| !self.role.is_removing()) else { return };
        for source in incoming.download.iter_sources() {
            let reply = Body::SnapshotReply(incoming.transfer, SnapshotReply::Finished);
            self.context.outbox.send_message(source, self.context.raft.term, &reply);
        }
        tracing::info!(shard = %self.context.config.shard, size_bytes = incoming.submitted_bytes, "installed a snapshot");
        self.context.metrics.installed_snapshot_count += 1;
        self.install_backoff = Default::default();
        // The discarded log may be newer than the snapshot, and a vote must still respect it.
        self.recovery.minimum_position = self.recovery.minimum_position.max(self.context.get_last_position());
        (self.context.store.is_installing, self.context.store.applied) = (false, position);
        self.context.store.term_gaps = term_gaps;
        self.flush.complete_install(position.index);
        self.context.history.adopt_committed(membership);
        self.context.history.overridden = None;
        self.reset_log(position);
    }
}
