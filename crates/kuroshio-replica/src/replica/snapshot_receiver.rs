//! Installs a snapshot. The follower writes in place:
//!
//! 1. The first write deletes the shard's tables and marks the store `Installing`.
//! 2. The last write records the applied position, and is flushed.
//! 3. The log is reset to that position.
//!
//! A crash leaves a prefix of these steps, each of which `startup` recognizes. The follower's old data is
//! redundant: the snapshot's position was committed by a quorum without it.
//!
//! Only the current leader can begin an install. Its later chunks are accepted in any term, and change neither the
//! term nor the leader.

use std::collections::BTreeMap;

use kuroshio_proto::NodeId;
use kuroshio_storage::WriteBatch;

use crate::Replica;
use crate::job::{Completion, JobKind};
use crate::membership::Address;
use crate::message::{Body, Chunk, InstallState, SnapshotContent, SnapshotMessage, SnapshotReply};
use crate::records::{self, AppliedState, StoreState};
use crate::snapshot::{ABANDON_TIMEOUT_US, TransferId, WINDOW_CHUNK_COUNT, iter_chunk_items};

pub(super) struct IncomingSnapshot {
    sender: Address,
    transfer: TransferId,
    applied: AppliedState,
    /// The time from which the leader is asked for another transfer, unless the sender is heard before.
    abandon_us: u64,
    received_chunks: BTreeMap<u64, Chunk>,
    /// The number and the size of the chunks that were passed to a job, and the number that are written.
    submitted_count: u64,
    submitted_bytes: u64,
    written_count: u64,
    /// Whether a job is writing the last chunk.
    is_completing: bool,
}

impl IncomingSnapshot {
    /// Buffers a chunk, or returns the answer to a query.
    fn handle_content(&mut self, content: SnapshotContent) -> Option<SnapshotReply> {
        let expected_numbers = self.submitted_count..self.written_count + WINDOW_CHUNK_COUNT;
        match content {
            SnapshotContent::Chunk(chunk) => {
                if expected_numbers.contains(&chunk.number) {
                    self.received_chunks.insert(chunk.number, chunk);
                }
                None
            }
            SnapshotContent::Query { number: query_number, chunk_count } => {
                let is_missing =
                    |number: &u64| *number < chunk_count && !self.received_chunks.contains_key(number);
                let chunk_numbers = expected_numbers.filter(is_missing).collect();
                Some(SnapshotReply::Missing {
                    written_count: self.written_count,
                    query_number,
                    chunk_numbers,
                })
            }
        }
    }
}

impl Replica {
    pub(super) fn get_install_state(&self) -> InstallState {
        match &self.incoming_snapshot {
            Some(incoming) if incoming.is_completing || self.context.clock.time_us < incoming.abandon_us => {
                let index = incoming.applied.position.index;
                InstallState::Receiving { index, received_bytes: incoming.submitted_bytes }
            }
            _ if self.context.store.is_installing => InstallState::Interrupted,
            _ => InstallState::None,
        }
    }

    /// Shortens the wait for the sender of a snapshot if it is on `node`, which may have stopped.
    pub(super) fn suspect_snapshot_sender(&mut self, node: NodeId) {
        if let Some(incoming) =
            self.incoming_snapshot.as_mut().filter(|incoming| incoming.sender.node == node)
        {
            incoming.abandon_us =
                incoming.abandon_us.min(self.context.clock.time_us + 2 * self.context.detector.timeout_us);
        }
    }

    pub(super) fn handle_snapshot_message(&mut self, sender: Address, term: u64, message: SnapshotMessage) {
        let SnapshotMessage { transfer, applied, acknowledged_count, content } = message;
        let is_newer = self.incoming_snapshot.as_ref().is_none_or(|incoming| incoming.transfer < transfer);
        if is_newer
            && acknowledged_count == 0
            && transfer.term == term
            && term >= self.context.raft.term
            && self.accept_leader(sender, term)
            && self.needs_snapshot(&applied)
        {
            // A transfer is replaced only between two jobs, so that each job's result belongs to the current one.
            if self.context.store.write_started_us.is_some() {
                return;
            }
            self.begin_incoming_snapshot(sender, transfer, applied);
        }
        let reply = match &mut self.incoming_snapshot {
            Some(incoming)
                if incoming.transfer == transfer && acknowledged_count <= incoming.written_count =>
            {
                incoming.abandon_us = self.context.clock.time_us + ABANDON_TIMEOUT_US;
                incoming.handle_content(content)
            }
            _ => Some(SnapshotReply::Finished),
        };
        if let Some(reply) = reply {
            self.context.outbox.send_message(
                sender,
                self.context.raft.term,
                &Body::SnapshotReply(transfer, reply),
            );
        }
    }

    fn needs_snapshot(&self, &AppliedState { position, .. }: &AppliedState) -> bool {
        self.context.store.is_installing
            || (position.index > self.context.raft.raft_log.committed
                && !self.context.raft.store().contains_position(position))
    }

    fn begin_incoming_snapshot(&mut self, sender: Address, transfer: TransferId, applied: AppliedState) {
        tracing::info!(shard = %self.context.config.shard, from = %sender.node, ?applied.position, "installing a snapshot");
        (self.context.store.is_installing, self.context.store.catch_up_index) = (true, None);
        self.apply = Default::default();
        self.flush.begin_install();
        self.incoming_snapshot = Some(IncomingSnapshot {
            sender,
            transfer,
            applied,
            abandon_us: self.context.clock.time_us + ABANDON_TIMEOUT_US,
            received_chunks: BTreeMap::new(),
            submitted_count: 0,
            submitted_bytes: 0,
            written_count: 0,
            is_completing: false,
        });
    }

    pub(super) fn advance_incoming_snapshot(&mut self) {
        let Some(incoming) =
            self.incoming_snapshot.as_mut().filter(|_| self.context.store.write_started_us.is_none())
        else {
            return;
        };
        let is_first = incoming.submitted_count == 0;
        let mut chunks = Vec::new();
        while !incoming.is_completing
            && let Some(chunk) = incoming.received_chunks.remove(&incoming.submitted_count)
        {
            incoming.submitted_count += 1;
            incoming.is_completing = chunk.is_last;
            incoming.submitted_bytes += chunk.items.len() as u64;
            chunks.push(chunk.items);
        }
        if chunks.is_empty() {
            return;
        }
        self.context.store.write_started_us = Some(self.context.clock.time_us);
        let installed = incoming.is_completing.then(|| incoming.applied.clone());
        let (shard, store) = (self.context.config.shard, self.context.store.handle.clone());
        self.context.outbox.start_job(JobKind::Snapshot, move || {
            let mut batch = WriteBatch::default();
            if is_first {
                records::delete_replicated_tables(&mut batch, shard);
            }
            let prefix = records::get_key_prefix(shard);
            let mut full_key = prefix.to_vec();
            for (table, key, value) in chunks.iter().flat_map(|items| iter_chunk_items(items)).flatten() {
                full_key.truncate(prefix.len());
                full_key.extend_from_slice(key);
                batch.put_key(table, &full_key, value);
            }
            records::put_store_state(
                &mut batch,
                shard,
                &installed.clone().map_or(StoreState::Installing, StoreState::Applied),
            );
            store.write_batch(&batch)?;
            if installed.is_some() {
                store.flush_writes()?;
            }
            Ok(Completion::ChunksWritten { installed })
        });
    }

    pub(super) fn handle_chunks_written(&mut self, installed: Option<AppliedState>) {
        self.context.store.write_started_us = None;
        let Some(incoming) = self.incoming_snapshot.as_mut().filter(|_| !self.role.is_removing()) else {
            return;
        };
        incoming.written_count = incoming.submitted_count;
        let reply = match installed {
            Some(_) => SnapshotReply::Finished,
            None => SnapshotReply::Written { written_count: incoming.written_count },
        };
        self.context.outbox.send_message(
            incoming.sender,
            self.context.raft.term,
            &Body::SnapshotReply(incoming.transfer, reply),
        );
        if let Some(AppliedState { position, membership }) = installed {
            self.context.metrics.installed_snapshot_count += 1;
            self.incoming_snapshot = None;
            // The discarded log may be newer than the snapshot, and a vote must still respect it.
            self.recovery.minimum_position =
                self.recovery.minimum_position.max(self.context.get_last_position());
            (self.context.store.is_installing, self.context.store.applied) = (false, position);
            self.flush.complete_install(position.index);
            self.context.history.adopt_committed(membership);
            self.reset_log(position);
        }
    }
}
