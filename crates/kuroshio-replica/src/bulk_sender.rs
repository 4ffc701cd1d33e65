//! Sends snapshots to followers that the log no longer reaches, at a limited rate and within a window.
//!
//! A chunk is never repeated on a timeout, because on a saturated link the copies would displace the transfer. The
//! sender queries the receiver behind its chunks, and repeats those that are reported missing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_storage::StoreSnapshot;

use crate::context::Context;
use crate::job::{Completion, JobKind};
use crate::membership::{Address, ReplicaId};
use crate::message::{Body, Chunk, SnapshotContent, SnapshotMessage, SnapshotReply};
use crate::records::AppliedState;
use crate::snapshot::{ABANDON_TIMEOUT_US, Cursor, TransferId, WINDOW_CHUNK_COUNT, read_chunk};
use crate::throttle::Throttle;

/// What a replica sends to members that lag. A transfer outlives the leadership that began it.
pub(crate) struct BulkSender {
    /// By recipient.
    snapshots: BTreeMap<ReplicaId, OutgoingSnapshot>,
    /// Shared by the snapshots and by a leader's old entries.
    pub throttle: Throttle,
}

impl BulkSender {
    pub fn new(bytes_per_s: u64) -> Self {
        Self { snapshots: BTreeMap::new(), throttle: Throttle::new(bytes_per_s) }
    }

    pub fn is_sending_snapshot(&self) -> bool {
        !self.snapshots.is_empty()
    }

    pub fn find_snapshot_index(&self, recipient: ReplicaId) -> Option<u64> {
        self.snapshots.get(&recipient).map(|snapshot| snapshot.applied.position.index)
    }
}

struct OutgoingSnapshot {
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

impl Context {
    /// Begins a transfer of the store as it is now. No job may be writing to it.
    pub fn begin_outgoing_snapshot(&mut self, term: u64, recipient: Address) {
        assert_eq!(self.store.write_started_us, None, "a job is writing beyond {:?}", self.store.applied);
        let applied =
            AppliedState { position: self.store.applied, membership: self.history.committed.clone() };
        tracing::info!(shard = %self.config.shard, to = %recipient.node, ?applied.position, "sending a snapshot");
        self.metrics.sent_snapshot_count += 1;
        let (number, time_us) = (self.metrics.sent_snapshot_count, self.clock.time_us);
        let snapshot = OutgoingSnapshot {
            transfer: TransferId { term, number, instance: self.outbox.instance },
            recipient,
            view: self.store.handle.take_snapshot(),
            applied,
            cursor: Some(Cursor::default()),
            chunk_count: 0,
            unacknowledged_chunks: VecDeque::new(),
            query_count: 0,
            activity_us: time_us,
            contact_us: time_us,
        };
        self.bulk_sender.snapshots.insert(recipient.id, snapshot);
    }

    /// Continues the transfers, in any role.
    pub fn advance_outgoing_snapshots(&mut self) {
        let (config, time_us) = (&self.config, self.clock.time_us);
        self.bulk_sender.snapshots.retain(|&id, snapshot| {
            time_us - snapshot.contact_us < ABANDON_TIMEOUT_US && self.membership.find_member(id).is_some()
        });
        for (&peer, snapshot) in &mut self.bulk_sender.snapshots {
            if (snapshot.unacknowledged_chunks.len() as u64) < WINDOW_CHUNK_COUNT
                && let Some(cursor) = snapshot
                    .cursor
                    .take_if(|_| self.bulk_sender.throttle.permits_sending(time_us, self.raft.store()))
            {
                let (shard, max_bytes) = (config.shard, config.snapshot_chunk_bytes);
                self.bulk_sender.throttle.record_sending(time_us, self.raft.store(), max_bytes as u64);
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

    pub fn handle_chunk_read(
        &mut self,
        id: ReplicaId,
        transfer: TransferId,
        items: Bytes,
        cursor: Option<Cursor>,
    ) {
        let snapshot = self.bulk_sender.snapshots.get_mut(&id);
        let Some(snapshot) = snapshot.filter(|snapshot| snapshot.transfer == transfer) else { return };
        let chunk = Chunk { number: snapshot.chunk_count, is_last: cursor.is_none(), items };
        let message = snapshot.build_message(SnapshotContent::Chunk(chunk.clone()));
        self.outbox.send_message(snapshot.recipient, self.raft.term, &message);
        snapshot.unacknowledged_chunks.push_back((chunk, snapshot.query_count));
        snapshot.chunk_count += 1;
        snapshot.cursor = cursor;
    }

    /// Returns whether the reply ends the transfer.
    pub fn handle_snapshot_reply(
        &mut self,
        sender: Address,
        transfer: TransferId,
        reply: SnapshotReply,
    ) -> bool {
        let snapshot = self.bulk_sender.snapshots.get_mut(&sender.id);
        let Some(snapshot) = snapshot.filter(|snapshot| snapshot.transfer == transfer) else { return false };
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
                self.bulk_sender.snapshots.remove(&sender.id);
                return true;
            }
        };
        while snapshot.unacknowledged_chunks.pop_front_if(|(chunk, _)| chunk.number < written_count).is_some()
        {
            snapshot.activity_us = self.clock.time_us;
        }
        false
    }
}
