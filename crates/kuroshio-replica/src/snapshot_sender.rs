//! Sends snapshots to followers that the log no longer reaches, at a limited rate and within a window.
//!
//! A chunk is never repeated on a timeout, because on a saturated link the copies would displace the transfer. The
//! sender queries the receiver behind its chunks, and repeats those that are reported missing.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_storage::StoreSnapshot;

use crate::Replica;
use crate::job::{Completion, JobKind};
use crate::membership::{Address, ReplicaId};
use crate::message::{Body, Chunk, InstallState, SnapshotContent, SnapshotMessage, SnapshotReply};
use crate::records::AppliedState;
use crate::replication::Peer;
use crate::snapshot::{ABANDON_TIMEOUT_US, Cursor, TransferId, WINDOW_CHUNK_COUNT, read_chunk};

pub(crate) struct OutgoingSnapshot {
    transfer: TransferId,
    recipient: Address,
    view: Arc<dyn StoreSnapshot>,
    applied: AppliedState,
    /// Absent while a job reads a chunk, and after the last chunk.
    cursor: Option<Cursor>,
    chunk_count: u64,
    /// Each with `query_count` at its last transmission.
    unacknowledged_chunks: VecDeque<(Chunk, u64)>,
    query_count: u64,
    /// The time of the last query or acknowledged chunk, and that of the last reply.
    activity_us: u64,
    contact_us: u64,
}

impl OutgoingSnapshot {
    fn build_message(&self, content: SnapshotContent) -> Body {
        let acknowledged_count = self.chunk_count - self.unacknowledged_chunks.len() as u64;
        let (transfer, applied) = (self.transfer, self.applied.clone());
        Body::Snapshot(SnapshotMessage { transfer, applied, acknowledged_count, content })
    }
}

impl Replica {
    /// Returns the index of the snapshot that `peer` is receiving, from this replica or from an earlier leader.
    pub(crate) fn find_snapshot_index(&self, peer: &Peer) -> Option<u64> {
        match (self.outgoing_snapshots.get(&peer.address.id), peer.install) {
            (Some(snapshot), _) => Some(snapshot.applied.position.index),
            (None, InstallState::Receiving { index, .. }) => Some(index),
            (None, InstallState::None | InstallState::Interrupted) => None,
        }
    }

    /// Begins a transfer to each follower that needs one, on a leader.
    pub(crate) fn begin_outgoing_snapshots(&mut self) {
        let Some(mut leadership) = self.leadership.take() else { return };
        let (time_us, base_index) = (self.clock.time_us, self.raft.store().get_base().index);
        let last_index = self.get_last_position().index;
        for (&id, peer) in &mut leadership.peers {
            let snapshot_index = self.find_snapshot_index(peer);
            let progress = self.raft.mut_prs().get_mut(id).expect("every peer has a progress");
            if let Some(index) = snapshot_index {
                progress.become_probe();
                progress.next_idx = index.min(last_index).max(progress.matched) + 1;
            }
            let is_interrupted = snapshot_index.is_none() && peer.install == InstallState::Interrupted;
            // The view reflects exactly `store.applied` only while no job writes to the store.
            // It may be empty: a follower with an interrupted install accepts no entry until it has completed one.
            if (is_interrupted || progress.next_idx <= base_index)
                && self.store.write_started_us.is_none()
                && peer.is_reachable(time_us, self.detector.timeout_us)
            {
                let applied =
                    AppliedState { position: self.store.applied, membership: self.history.committed.clone() };
                tracing::info!(shard = %self.config.shard, to = %peer.address.node, ?applied.position, "sending a snapshot");
                self.metrics.sent_snapshot_count += 1;
                let (term, number) = (leadership.term, self.metrics.sent_snapshot_count);
                peer.record_catch_up(time_us, 0);
                let snapshot = OutgoingSnapshot {
                    transfer: TransferId { term, number, instance: self.outbox.instance },
                    recipient: peer.address,
                    view: self.store.handle.take_snapshot(),
                    applied,
                    cursor: Some(Cursor::default()),
                    chunk_count: 0,
                    unacknowledged_chunks: VecDeque::new(),
                    query_count: 0,
                    activity_us: time_us,
                    contact_us: time_us,
                };
                self.outgoing_snapshots.insert(id, snapshot);
            }
        }
        self.leadership = Some(leadership);
    }

    /// Continues the transfers, in any role.
    pub(crate) fn advance_outgoing_snapshots(&mut self) {
        let (config, time_us) = (&self.config, self.clock.time_us);
        self.outgoing_snapshots.retain(|&id, snapshot| {
            time_us - snapshot.contact_us < ABANDON_TIMEOUT_US && self.membership.find_member(id).is_some()
        });
        for (&peer, snapshot) in &mut self.outgoing_snapshots {
            if (snapshot.unacknowledged_chunks.len() as u64) < WINDOW_CHUNK_COUNT
                && let Some(cursor) =
                    snapshot.cursor.take_if(|_| self.throttle.permits_sending(time_us, self.raft.store()))
            {
                let (shard, max_bytes) = (config.shard, config.snapshot_chunk_bytes);
                self.throttle.record_sending(time_us, self.raft.store(), max_bytes as u64);
                let (view, transfer) = (snapshot.view.clone(), snapshot.transfer);
                self.outbox.start_job(JobKind::Snapshot, move || {
                    let (items, cursor) = read_chunk(&*view, shard, cursor, max_bytes)?;
                    Ok(Completion::ChunkRead { peer, transfer, items, cursor })
                });
            }
            if time_us - snapshot.activity_us >= 2 * config.timing.retransmit_timeout_us {
                (snapshot.activity_us, snapshot.query_count) = (time_us, snapshot.query_count + 1);
                let query = SnapshotContent::Query {
                    number: snapshot.query_count,
                    chunk_count: snapshot.chunk_count,
                };
                self.outbox.send_message(snapshot.recipient, self.raft.term, &snapshot.build_message(query));
            }
        }
    }

    pub(crate) fn handle_chunk_read(
        &mut self,
        id: ReplicaId,
        transfer: TransferId,
        items: Bytes,
        cursor: Option<Cursor>,
    ) {
        let snapshot = self.outgoing_snapshots.get_mut(&id);
        let Some(snapshot) = snapshot.filter(|snapshot| snapshot.transfer == transfer) else { return };
        let chunk = Chunk { number: snapshot.chunk_count, is_last: cursor.is_none(), items };
        let message = snapshot.build_message(SnapshotContent::Chunk(chunk.clone()));
        self.outbox.send_message(snapshot.recipient, self.raft.term, &message);
        snapshot.unacknowledged_chunks.push_back((chunk, snapshot.query_count));
        snapshot.chunk_count += 1;
        snapshot.cursor = cursor;
    }

    pub(crate) fn handle_snapshot_reply(
        &mut self,
        sender: Address,
        transfer: TransferId,
        reply: SnapshotReply,
    ) {
        let snapshot = self.outgoing_snapshots.get_mut(&sender.id);
        let Some(snapshot) = snapshot.filter(|snapshot| snapshot.transfer == transfer) else { return };
        snapshot.contact_us = self.clock.time_us;
        let written_count = match reply {
            SnapshotReply::Written { written_count } => written_count,
            SnapshotReply::Missing { written_count, query_number, chunk_numbers } => {
                let mut chunks = Vec::new();
                for (chunk, query_count) in &mut snapshot.unacknowledged_chunks {
                    if *query_count < query_number && chunk_numbers.contains(&chunk.number) {
                        *query_count = snapshot.query_count;
                        chunks.push(chunk.clone());
                    }
                }
                for chunk in chunks {
                    let message = snapshot.build_message(SnapshotContent::Chunk(chunk));
                    self.outbox.send_message(snapshot.recipient, self.raft.term, &message);
                }
                written_count
            }
            SnapshotReply::Finished => {
                self.outgoing_snapshots.remove(&sender.id);
                if let Some(leadership) = &mut self.leadership
                    && let Some(peer) = leadership.peers.get_mut(&sender.id)
                {
                    (peer.install, peer.installed_round) = (InstallState::None, leadership.round);
                }
                return;
            }
        };
        while snapshot.unacknowledged_chunks.pop_front_if(|(chunk, _)| chunk.number < written_count).is_some()
        {
            snapshot.activity_us = self.clock.time_us;
        }
    }
}
