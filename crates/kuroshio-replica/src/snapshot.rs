//! Transfers the store's content to a follower that the log no longer reaches.
//!
//! The leader reads numbered chunks from one view of the store, at a limited rate and within a window, and
//! retains the log after that view, so the transfer converges under load. The follower writes in place:
//!
//! 1. The first write deletes the shard's tables and marks the store `Installing`.
//! 2. The last write records the applied position, and is flushed.
//! 3. The log is reset to that position.
//!
//! A crash leaves a prefix of these steps, each of which `startup` recognizes. The follower's old data is
//! redundant: the snapshot's position was committed by a quorum without it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_proto::{ShardId, codec};
use kuroshio_storage::{Direction, ReadMode, StorageError, StoreSnapshot, Table, WriteBatch};
use raft::ProgressState;

use crate::Replica;
use crate::job::{Completion, JobKind};
use crate::membership::{Address, ReplicaId};
use crate::message::{Body, SnapshotChunk, SnapshotReply};
use crate::records::{self, AppliedState, REPLICATED_TABLES, StoreState};

/// The number of chunks that may be sent and not yet written.
const WINDOW_CHUNK_COUNT: usize = 16;
/// The time without a reply from the follower after which a transfer is abandoned.
const ABANDON_TIMEOUT_US: u64 = 10_000_000;

/// The next item to read: an index into `REPLICATED_TABLES`, and a key without the shard's prefix.
#[derive(Default)]
pub(crate) struct Cursor {
    table_index: usize,
    key: Vec<u8>,
}

pub(crate) struct OutgoingSnapshot {
    transfer: u64,
    view: Arc<dyn StoreSnapshot>,
    applied: AppliedState,
    /// Absent while a job reads a chunk, and after the last chunk.
    cursor: Option<Cursor>,
    chunk_count: u64,
    unacknowledged_chunks: VecDeque<SnapshotChunk>,
    retransmit_us: u64,
    retransmit_count: u32,
}

impl OutgoingSnapshot {
    pub fn get_index(&self) -> u64 {
        self.applied.position.index
    }

    pub fn can_read_chunk(&self) -> bool {
        self.cursor.is_some() && self.unacknowledged_chunks.len() < WINDOW_CHUNK_COUNT
    }
}

pub(crate) struct IncomingSnapshot {
    leader: Address,
    term: u64,
    transfer: u64,
    applied: AppliedState,
    received_chunks: BTreeMap<u64, SnapshotChunk>,
    /// The number of chunks that were passed to a job, and the number that are written.
    submitted_count: u64,
    written_count: u64,
    /// Whether a job is writing the last chunk.
    is_completing: bool,
}

/// Iterates over the tables, keys and values of a chunk. `None` marks a malformed item, and is the last.
pub(crate) fn iter_chunk_items(mut items: &[u8]) -> impl Iterator<Item = Option<(Table, &[u8], &[u8])>> {
    std::iter::from_fn(move || {
        if items.is_empty() {
            return None;
        }
        let decoded = codec::decode_prefix::<(usize, &[u8], &[u8])>(std::mem::take(&mut items)).ok();
        Some(decoded.and_then(|((table_index, key, value), remainder)| {
            let table = *REPLICATED_TABLES.get(table_index)?;
            items = remainder;
            Some((table, key, value))
        }))
    })
}

/// Returns about `max_bytes` of items from `cursor` on, and the cursor of the next chunk if there is one.
fn read_chunk(
    view: &dyn StoreSnapshot,
    shard: ShardId,
    mut cursor: Cursor,
    max_bytes: usize,
) -> Result<(Bytes, Option<Cursor>), StorageError> {
    let (prefix, end) = (records::get_key_prefix(shard), records::get_key_limit(shard));
    let mut items = Vec::new();
    for (table_index, &table) in REPLICATED_TABLES.iter().enumerate().skip(cursor.table_index) {
        let start = [&prefix[..], &std::mem::take(&mut cursor.key)].concat();
        let mut next_cursor = None;
        let mut visit_item = |key: &[u8], value: &[u8]| {
            let key = &key[prefix.len()..];
            if items.len() >= max_bytes.max(1) {
                next_cursor = Some(Cursor { table_index, key: key.to_vec() });
                return ControlFlow::Break(());
            }
            codec::encode_into(&table_index, &mut items);
            for bytes in [key, value] {
                // The encoding of a byte string, without serde's call per byte.
                codec::encode_into(&bytes.len(), &mut items);
                items.extend_from_slice(bytes);
            }
            ControlFlow::Continue(())
        };
        view.scan_range(table, &start, &end, Direction::Forward, ReadMode::Blocking, &mut visit_item)
            .map_err(records::convert_read_error)?;
        if next_cursor.is_some() {
            return Ok((items.into(), next_cursor));
        }
    }
    Ok((items.into(), None))
}

impl Replica {
    pub(crate) fn advance_outgoing_snapshots(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        let (config, term, time_us) = (&self.config, leadership.term, self.clock.time_us);
        let base_index = self.raft.store().get_base().index;
        // The view reflects exactly `store.applied` only while no job writes to the store.
        // It may be empty: a follower with an interrupted install accepts no entry until it has completed one.
        let can_take_view = self.store.write_started_us.is_none();
        for (&id, peer) in &mut leadership.peers {
            let progress = self.raft.mut_prs().get_mut(id).expect("every peer has a progress");
            let is_silent = time_us - peer.contact_us >= ABANDON_TIMEOUT_US;
            let is_unneeded = progress.state != ProgressState::Snapshot;
            if peer
                .snapshot
                .take_if(|snapshot| is_silent || is_unneeded || snapshot.get_index() < base_index)
                .is_some()
            {
                progress.become_probe();
            }
            let is_needed = peer.needs_snapshot || progress.next_idx <= base_index;
            if peer.snapshot.is_none()
                && is_needed
                && can_take_view
                && peer.is_reachable(time_us, self.detector.timeout_us)
            {
                let applied =
                    AppliedState { position: self.store.applied, membership: self.history.committed.clone() };
                tracing::info!(shard = %config.shard, to = %peer.address.node, ?applied.position, "sending a snapshot");
                progress.become_snapshot(applied.position.index);
                leadership.snapshot_count += 1;
                self.metrics.sent_snapshot_count += 1;
                peer.snapshot = Some(OutgoingSnapshot {
                    transfer: leadership.snapshot_count,
                    view: self.store.handle.take_snapshot(),
                    applied,
                    cursor: Some(Cursor::default()),
                    chunk_count: 0,
                    unacknowledged_chunks: VecDeque::new(),
                    retransmit_us: u64::MAX,
                    retransmit_count: 0,
                });
            }
            let Some(snapshot) = &mut peer.snapshot else { continue };
            if snapshot.can_read_chunk()
                && time_us >= leadership.snapshot_read_us
                && let Some(cursor) = snapshot.cursor.take()
            {
                let (shard, max_bytes) = (config.shard, config.snapshot_chunk_bytes);
                // A transfer starts over once the log after its view exceeds the bound, so it accelerates earlier.
                if self.raft.store().measure_bytes(snapshot.applied.position.index, u64::MAX)
                    < config.max_log_bytes / 8
                {
                    leadership.snapshot_read_us =
                        time_us + max_bytes as u64 * 1_000_000 / config.snapshot_bytes_per_s;
                }
                let (view, transfer) = (snapshot.view.clone(), snapshot.transfer);
                self.outbox.start_job(JobKind::Snapshot, move || {
                    let (items, cursor) = read_chunk(&*view, shard, cursor, max_bytes)?;
                    Ok(Completion::ChunkRead { term, peer: id, transfer, items, cursor })
                });
            }
            if time_us >= snapshot.retransmit_us {
                snapshot.retransmit_count = (snapshot.retransmit_count + 1).min(4);
                snapshot.retransmit_us =
                    time_us + ((2 * config.timing.retransmit_timeout_us) << snapshot.retransmit_count);
                for chunk in &snapshot.unacknowledged_chunks {
                    self.outbox.send_message(peer.address, term, &Body::SnapshotChunk(chunk.clone()));
                }
            }
        }
    }

    pub(crate) fn handle_chunk_read(
        &mut self,
        term: u64,
        id: ReplicaId,
        transfer: u64,
        items: Bytes,
        cursor: Option<Cursor>,
    ) {
        let Some(peer) = self.leadership.as_mut().and_then(|leadership| leadership.find_peer(term, id))
        else {
            return;
        };
        let Some(snapshot) = peer.snapshot.as_mut().filter(|snapshot| snapshot.transfer == transfer) else {
            return;
        };
        let (number, applied) = (snapshot.chunk_count, snapshot.applied.clone());
        let chunk = SnapshotChunk { transfer, number, is_last: cursor.is_none(), applied, items };
        self.outbox.send_message(peer.address, term, &Body::SnapshotChunk(chunk.clone()));
        if snapshot.unacknowledged_chunks.is_empty() {
            snapshot.retransmit_us = self.clock.time_us + 2 * self.config.timing.retransmit_timeout_us;
        }
        snapshot.unacknowledged_chunks.push_back(chunk);
        snapshot.chunk_count += 1;
        snapshot.cursor = cursor;
    }

    pub(crate) fn handle_snapshot_reply(&mut self, sender: Address, reply: SnapshotReply) {
        let Some(leadership) = &mut self.leadership else { return };
        let Some(peer) = leadership.peers.get_mut(&sender.id) else { return };
        let Some(snapshot) = peer.snapshot.as_mut().filter(|snapshot| snapshot.transfer == reply.transfer)
        else {
            return;
        };
        if let Some(written_count) = reply.written_count {
            while snapshot.unacknowledged_chunks.pop_front_if(|chunk| chunk.number < written_count).is_some()
            {
                snapshot.retransmit_us = self.clock.time_us + 2 * self.config.timing.retransmit_timeout_us;
                snapshot.retransmit_count = 0;
            }
        } else {
            (peer.snapshot, peer.needs_snapshot, peer.installed_round) = (None, false, leadership.round);
            self.raft.mut_prs().get_mut(sender.id).expect("every peer has a progress").become_probe();
        }
    }

    pub(crate) fn handle_snapshot_chunk(&mut self, leader: Address, chunk: SnapshotChunk) {
        let (term, transfer, position) = (self.raft.term, chunk.transfer, chunk.applied.position);
        if !self.store.is_installing
            && (position.index <= self.raft.raft_log.committed
                || self.raft.store().contains_position(position))
        {
            let reply = SnapshotReply { transfer, written_count: None };
            return self.outbox.send_message(leader, term, &Body::SnapshotReply(reply));
        }
        // A transfer is replaced only between two jobs, so that each job's result belongs to the current one.
        let is_newer = self.incoming_snapshot.as_ref().is_none_or(|incoming| {
            (incoming.term, incoming.transfer) < (term, transfer) && self.store.write_started_us.is_none()
        });
        if is_newer {
            tracing::info!(shard = %self.config.shard, from = %leader.node, ?position, "installing a snapshot");
            self.store.begin_install();
            self.incoming_snapshot = Some(IncomingSnapshot {
                leader,
                term,
                transfer,
                applied: chunk.applied.clone(),
                received_chunks: BTreeMap::new(),
                submitted_count: 0,
                written_count: 0,
                is_completing: false,
            });
        }
        let incoming = self.incoming_snapshot.as_mut();
        let Some(incoming) =
            incoming.filter(|incoming| (incoming.term, incoming.transfer) == (term, transfer))
        else {
            return;
        };
        if chunk.number < incoming.written_count {
            let reply = SnapshotReply { transfer, written_count: Some(incoming.written_count) };
            self.outbox.send_message(leader, term, &Body::SnapshotReply(reply));
        } else if (incoming.submitted_count..incoming.written_count + WINDOW_CHUNK_COUNT as u64)
            .contains(&chunk.number)
        {
            incoming.received_chunks.insert(chunk.number, chunk);
        }
    }

    pub(crate) fn advance_incoming_snapshot(&mut self) {
        let Some(incoming) =
            self.incoming_snapshot.as_mut().filter(|_| self.store.write_started_us.is_none())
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
            chunks.push(chunk.items);
        }
        if chunks.is_empty() {
            return;
        }
        self.store.write_started_us = Some(self.clock.time_us);
        let installed = incoming.is_completing.then(|| incoming.applied.clone());
        let (shard, store) = (self.config.shard, self.store.handle.clone());
        self.outbox.start_job(JobKind::Snapshot, move || {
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

    pub(crate) fn handle_chunks_written(&mut self, installed: Option<AppliedState>) {
        self.store.write_started_us = None;
        let Some(incoming) = self.incoming_snapshot.as_mut().filter(|_| self.admission.removal.is_none())
        else {
            return;
        };
        incoming.written_count = incoming.submitted_count;
        let written_count = installed.is_none().then_some(incoming.written_count);
        let reply = Body::SnapshotReply(SnapshotReply { transfer: incoming.transfer, written_count });
        self.outbox.send_message(incoming.leader, incoming.term, &reply);
        if let Some(AppliedState { position, membership }) = installed {
            self.metrics.installed_snapshot_count += 1;
            self.incoming_snapshot = None;
            // The discarded log may be newer than the snapshot, and a vote must still respect it.
            self.recovery.minimum_position = self.recovery.minimum_position.max(self.get_last_position());
            self.store.complete_install(position);
            self.history.adopt_committed(membership);
            self.reset_log(position);
        }
    }
}
