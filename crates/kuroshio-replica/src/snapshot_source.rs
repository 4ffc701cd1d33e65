//! Serves the chunks that the recipient of a snapshot requests, in any role, from a view at the transfer's index.
//!
//! A chunk is never repeated on a timeout, because on a saturated link the copies would displace the transfer. A source
//! instead sends offers behind its chunks, from which the recipient learns which ones were lost. While an offer waits
//! there, both sides exchange `KeepAlive`, so a chunk may take any time.
//!
//! A view retains the deleted data of its whole node. A source whose full disk needs that space ends its part of the
//! transfer, unless commits wait for it. A later transfer has a view without that data.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use kuroshio_proto::TransitTracker;
use kuroshio_storage::StoreSnapshot;

use crate::context::Context;
use crate::job::{Completion, JobKind};
use crate::membership::{Address, ReplicaId};
use crate::message::{Body, Chunk, ChunkRequest, SnapshotMessage, SnapshotOffer, SnapshotReply};
use crate::records::AppliedState;
use crate::snapshot::{ABANDON_TIMEOUT_US, ChunkReader, TransferId, WINDOW_CHUNK_COUNT};

/// The chunks of one transfer that a source reads at the same time.
const MAX_READ_JOB_COUNT: usize = 2;
/// Ends a transfer whose bulk messages are all lost while `KeepAlive` passes.
const MAX_UNANSWERED_OFFER_COUNT: u32 = 100;
/// The time for which a view may retain space that the disk needs. Without a view, deleted data is released sooner.
const MAX_PINNED_US: u64 = 10_000_000;

/// The transfers for which a replica is a source, by recipient.
#[derive(Default)]
pub(crate) struct OutgoingSnapshots(BTreeMap<ReplicaId, OutgoingSnapshot>);

impl OutgoingSnapshots {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the index of the transfer to `recipient`, if this replica began it.
    pub fn find_initiated_index(&self, recipient: ReplicaId) -> Option<u64> {
        self.0
            .get(&recipient)
            .filter(|snapshot| snapshot.is_initiator)
            .map(|snapshot| snapshot.transfer.index)
    }

    /// Returns the lowest index at which a view has yet to be taken. No apply may pass it.
    pub fn find_awaited_index(&self) -> Option<u64> {
        self.0
            .values()
            .filter(|snapshot| snapshot.view.is_none())
            .map(|snapshot| snapshot.transfer.index)
            .min()
    }
}

struct OutgoingSnapshot {
    transfer: TransferId,
    recipient: Address,
    is_initiator: bool,
    /// Absent until the store has reached the transfer's index.
    view: Option<(Arc<dyn StoreSnapshot>, AppliedState)>,
    queued_requests: VecDeque<ChunkRequest>,
    /// The numbers of the requests that jobs are reading, and that of the last accepted one.
    running_numbers: BTreeSet<u64>,
    accepted_number: u64,
    /// The time of the next offer, and that of the recipient's last message.
    offer_us: u64,
    contact_us: u64,
    unanswered_offer_count: u32,
    /// The time since which the disk needs the space that views retain.
    pinned_since_us: Option<u64>,
    offer_tracker: TransitTracker,
    chunk_tracker: TransitTracker,
}

impl OutgoingSnapshot {
    /// Returns whether the transfer continues.
    fn advance_transfer(&mut self, context: &mut Context) -> bool {
        let (store, time_us) = (&context.store, context.clock.time_us);
        let is_pinning = context.config.disk_budget.needs_pinned_space() && !context.throttle.is_bypassed;
        self.pinned_since_us = is_pinning.then(|| self.pinned_since_us.unwrap_or(time_us));
        if time_us - self.contact_us >= ABANDON_TIMEOUT_US
            || self.pinned_since_us.is_some_and(|since_us| time_us - since_us >= MAX_PINNED_US)
            || self.unanswered_offer_count >= MAX_UNANSWERED_OFFER_COUNT
            || (self.is_initiator && context.membership.find_member(self.recipient.id).is_none())
            || (self.view.is_none() && (store.is_installing || store.applied.index > self.transfer.index))
        {
            return false;
        }
        // A view reflects exactly `store.applied` only while no job writes to the store.
        if self.view.is_none()
            && store.applied.index == self.transfer.index
            && store.write_started_us.is_none()
        {
            let applied =
                AppliedState { position: store.applied, membership: context.history.committed.clone() };
            self.view = Some((store.handle.take_shard_snapshot(context.config.shard), applied));
        }
        let Some((view, applied)) = &self.view else { return true };
        let (shard, max_bytes) = (context.config.shard, context.config.snapshot_chunk_bytes);
        while self.running_numbers.len() < MAX_READ_JOB_COUNT
            && let Some(request) = self.queued_requests.pop_front_if(|_| context.permits_bulk_message())
        {
            context.record_bulk_message(max_bytes as u64);
            let (view, peer, transfer, number) =
                (view.clone(), self.recipient.id, self.transfer, request.number);
            self.running_numbers.insert(number);
            context.outbox.start_job(JobKind::ReadSnapshot, move || {
                let chunk = ChunkReader { view: &*view, shard }.read_chunk(request, max_bytes)?;
                Ok(Completion::ChunkRead { peer, transfer, number, chunk })
            });
        }
        if time_us >= self.offer_us {
            self.offer_us = time_us + 2 * context.config.timing.retransmit_timeout_us;
            if self.offer_tracker.is_in_transit() {
                let message =
                    SnapshotMessage::KeepAlive { has_chunk_in_transit: self.chunk_tracker.is_in_transit() };
                context.outbox.send_message(
                    self.recipient,
                    context.raft.term,
                    &Body::Snapshot(self.transfer, message),
                );
                return true;
            }
            self.unanswered_offer_count += 1;
            let queued_number = self.queued_requests.front().map(|request| &request.number);
            let unsent_number = self.running_numbers.first().or(queued_number);
            let offer = SnapshotOffer {
                applied: self.is_initiator.then(|| applied.clone()),
                sent_number: unsent_number.map_or(self.accepted_number, |number| number - 1),
                is_idle: unsent_number.is_none(),
                log_bytes: context.raft.store().measure_bytes(self.transfer.index, u64::MAX),
            };
            let body = Body::Snapshot(self.transfer, SnapshotMessage::Offer(offer));
            let guard = self.offer_tracker.create_guard();
            context.outbox.send_tracked_message(self.recipient, context.raft.term, &body, Some(guard));
        }
        true
    }
}

impl Context {
    /// Makes this replica a source of `transfer`, unless its store has passed that index when the current write ends.
    pub fn begin_outgoing_snapshot(&mut self, transfer: TransferId, recipient: Address, is_initiator: bool) {
        let snapshots = &mut self.outgoing_snapshots.0;
        if snapshots.get(&recipient.id).is_some_and(|snapshot| snapshot.transfer >= transfer) {
            return;
        }
        let snapshot = OutgoingSnapshot {
            transfer,
            recipient,
            is_initiator,
            view: None,
            queued_requests: VecDeque::new(),
            running_numbers: BTreeSet::new(),
            accepted_number: 0,
            offer_us: self.clock.time_us,
            contact_us: self.clock.time_us,
            unanswered_offer_count: 0,
            pinned_since_us: None,
            offer_tracker: TransitTracker::default(),
            chunk_tracker: TransitTracker::default(),
        };
        snapshots.insert(recipient.id, snapshot);
    }

    /// Continues the transfers. It precedes `advance_store`, whose next apply would pass the index of a view.
    pub fn advance_outgoing_snapshots(&mut self) {
        let mut snapshots = std::mem::take(&mut self.outgoing_snapshots);
        snapshots.0.retain(|_, snapshot| snapshot.advance_transfer(self));
        self.outgoing_snapshots = snapshots;
    }

    pub fn handle_chunk_read(&mut self, id: ReplicaId, transfer: TransferId, number: u64, chunk: Chunk) {
        self.record_chunk_size(chunk.items.len());
        let snapshot = self.outgoing_snapshots.0.get_mut(&id);
        let Some(snapshot) = snapshot.filter(|snapshot| snapshot.transfer == transfer) else { return };
        snapshot.running_numbers.remove(&number);
        self.metrics.sent_snapshot_bytes += chunk.items.len() as u64;
        let body = Body::Snapshot(transfer, SnapshotMessage::Chunk(chunk));
        let guard = snapshot.chunk_tracker.create_guard();
        self.outbox.send_tracked_message(snapshot.recipient, self.raft.term, &body, Some(guard));
    }

    /// Returns whether the reply ends a transfer that this replica began.
    pub fn handle_snapshot_reply(
        &mut self,
        sender: Address,
        transfer: TransferId,
        reply: SnapshotReply,
    ) -> bool {
        let snapshots = &mut self.outgoing_snapshots.0;
        let Some(snapshot) = snapshots.get_mut(&sender.id).filter(|snapshot| snapshot.transfer == transfer)
        else {
            return false;
        };
        snapshot.contact_us = self.clock.time_us;
        let requests = match reply {
            SnapshotReply::Requests(requests) => requests,
            SnapshotReply::Finished => {
                return snapshots.remove(&sender.id).is_some_and(|snapshot| snapshot.is_initiator);
            }
            SnapshotReply::KeepAlive => return false,
        };
        snapshot.unanswered_offer_count = 0;
        for request in requests {
            if request.number > snapshot.accepted_number
                && snapshot.queued_requests.len() < WINDOW_CHUNK_COUNT
            {
                snapshot.accepted_number = request.number;
                snapshot.queued_requests.push_back(request);
            }
        }
        false
    }
}
