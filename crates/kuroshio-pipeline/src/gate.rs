//! The output gate: every waiting party, and the only path by which a reply leaves the pipeline.
//!
//! A reply that depends on a batch is sent when that batch's entry is committed. A reply that depends on the
//! absence of newer commits waits here for a read barrier, which proves that this node was still the leader
//! after the request arrived.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::commit_read::{CommitRead, PendingRead, combine_results, extract_outcome};
use crate::database::token_fences::ShardFences;
use crate::quorum_waits::QuorumWaits;

use bytes::Bytes;
use kuroshio_admission::{Reservation, ShareCharge, TokenCharge};
use kuroshio_proto::{
    Authentication, BackupPass, ChangesRequest, CheckpointStep, DatabaseId, FeedPosition, FencedRoute,
    Forwarding, NodeId, OrderedSlab, ReadRequest, ReplyAddress, RequestId, Response, SecretId, ShardId,
    ShardReply, Shortage, StateEvidence, Unknown, UnknownReason,
};
use kuroshio_state::format::descriptor::Header;
use kuroshio_state::result_meter::encode_result;

/// The right to send one reply.
#[derive(Debug)]
pub(crate) struct Waiter(usize);

/// A request that takes no sequence number.
pub(crate) struct Query {
    pub waiter: Waiter,
    pub kind: QueryKind,
    /// The memory charged to the database until the reply.
    pub cost_bytes: usize,
    /// Whether a read barrier was confirmed since the query arrived.
    pub is_confirmed: bool,
}

impl Query {
    /// Returns whether this is a read that the committed state at `sequence` may answer now.
    pub fn is_ready_read(&self, sequence: u64) -> bool {
        let evidence = StateEvidence { sequence, is_confirmed: self.is_confirmed };
        matches!(&self.kind, QueryKind::Read { request, .. } if request.get_freshness().is_satisfied_by(evidence))
    }
}

pub(crate) enum QueryKind {
    /// `start_time_ms` is the quorum time of the first execution, or 0 once the read has waited for an expiry.
    Read {
        request: Arc<ReadRequest>,
        start_time_ms: Option<u64>,
        /// The clock round whose completion ends its wait for a current quorum time.
        clock_round: Option<u64>,
    },
    ReadIndex {
        /// The revision and the position before the barrier. They include every earlier acknowledgment, and the feed carries that
        /// position to a read replica during the barrier.
        start: Option<(u64, FeedPosition)>,
        known_fence_checksum: u64,
        clock_round: Option<u64>,
    },
    Changes {
        request: ChangesRequest,
        deadline_us: u64,
    },
    /// It has a reservation once it has waited for the memory of its outcome.
    Lookup(RequestId, Option<Reservation>),
    /// `start_time_ms` is the quorum time before the read barrier.
    Describe {
        start_time_ms: u64,
    },
    /// The pipeline answers it. `start_time_ms` is as in `Describe`.
    Heads {
        request: Box<HeadRequest>,
        start_time_ms: u64,
        /// 0 once `start_time_ms` is set. See [`MAX_SPARE_BARRIER_COUNT`].
        spare_barrier_count: u8,
    },
    /// A `MergeFences` whose fences, if it has any, are merged.
    Fences {
        known_checksum: u64,
        has_fences: bool,
    },
    /// `None` once the step is performed.
    Checkpoint(Option<Box<CheckpointStep>>),
    /// A reply that is already decided, and needs only the barrier.
    Decided(Bytes),
    /// The same for a step of a move, which is never forwarded.
    MoveReply(Bytes),
}

/// An operation on the heads of databases, which loads none of them.
pub(crate) enum HeadRequest {
    List(Vec<DatabaseId>, Option<BackupPass>),
    Close { database: DatabaseId, name: String, revision: u64 },
}

struct WaiterState {
    arrival_number: u64,
    address: ReplyAddress,
    max_revision: u64,
    authentication: Option<Authentication>,
    deadline_us: u64,
    is_write: bool,
    commit_read: Option<Box<CommitRead>>,
    /// A commit with a read has two. It allocates only while tokens are counted.
    token_charges: Vec<ShareCharge<SecretId>>,
}

#[derive(Default)]
pub(crate) struct Gate {
    pub token_fences: ShardFences,
    pub quorum_waits: QuorumWaits,
    waiters: OrderedSlab<WaiterState>,
    arrival_count: u64,
    replies: Vec<(ReplyAddress, ShardReply)>,
    /// In barrier order.
    held_queries: VecDeque<(u64, DatabaseId, Query)>,
    polled_barrier: u64,
    /// The reads of answered commits. One without a waiter follows a refusal, and only releases its memory.
    due_reads: Vec<(PendingRead, Option<Waiter>)>,
}

/// The quorum time at a request's arrival is that of the previous turn, which on an idle shard is long ago. So a `Heads` takes
/// its start after one barrier, or after two if the first has yet to renew the clock readings.
const MAX_SPARE_BARRIER_COUNT: u8 = 2;

impl Gate {
    pub fn register_waiter(&mut self, address: ReplyAddress, route: FencedRoute, deadline_us: u64) -> Waiter {
        self.arrival_count += 1;
        Waiter(self.waiters.insert(WaiterState {
            arrival_number: self.arrival_count,
            address,
            max_revision: route.max_revision.unwrap_or(u64::MAX),
            authentication: route.authentication,
            deadline_us,
            is_write: false,
            commit_read: None,
            token_charges: Vec::new(),
        }))
    }

    /// Records that the request of `waiter` can change a database until it is answered.
    pub fn mark_write(&mut self, waiter: &Waiter) {
        self.waiters[waiter.0].is_write = true;
    }

    pub fn get_authentication(&self, waiter: &Waiter) -> Option<Authentication> {
        self.waiters[waiter.0].authentication
    }

    /// Holds `charge` until `waiter` is answered.
    pub fn attach_charge(&mut self, waiter: &Waiter, charge: TokenCharge) {
        self.waiters[waiter.0].token_charges.extend(charge);
    }

    /// Refuses if a token fence applies to `waiter`.
    pub fn check_token(&self, waiter: &Waiter) -> Result<(), Unknown> {
        self.check_waiter_token(&self.waiters[waiter.0])
    }

    fn check_waiter_token(&self, waiter: &WaiterState) -> Result<(), Unknown> {
        let fences = self.token_fences.get_fences();
        waiter
            .authentication
            .map_or(Ok(()), |authentication| fences.check_request(authentication, waiter.address.node))
    }

    /// Returns whether a token fence applies to an unanswered write. It scans all waiters.
    pub fn has_fenced_writes(&self) -> bool {
        self.waiters.iter_values().any(|waiter| waiter.is_write && self.check_waiter_token(waiter).is_err())
    }

    /// Returns whether `waiter` addresses a later database than the active one of `header`, whose deletion this shard
    /// has yet to perform or has lost.
    pub fn awaits_deletion(&self, waiter: &Waiter, header: &Header) -> bool {
        let max_revision = self.waiters[waiter.0].max_revision;
        max_revision != u64::MAX && header.is_active_predecessor(max_revision)
    }

    /// Returns whether `waiter` may neither observe nor change a database at `revision`.
    pub fn is_fenced(&self, waiter: &Waiter, revision: u64) -> bool {
        revision > self.waiters[waiter.0].max_revision
    }

    pub fn get_arrival_number(&self, waiter: &Waiter) -> u64 {
        self.waiters[waiter.0].arrival_number
    }

    /// Returns the monotonic time from which nobody waits for the reply.
    pub fn get_deadline_us(&self, waiter: &Waiter) -> u64 {
        self.waiters[waiter.0].deadline_us
    }

    pub fn get_address(&self, waiter: &Waiter) -> ReplyAddress {
        self.waiters[waiter.0].address
    }

    pub fn get_requester(&self, waiter: &Waiter) -> NodeId {
        self.waiters[waiter.0].address.node
    }

    /// Sends an encoded `OperationResult`.
    pub fn send_reply(&mut self, waiter: Waiter, reply: Bytes) {
        self.send_shard_reply(waiter, ShardReply::Done(reply));
    }

    pub fn send_shard_reply(&mut self, waiter: Waiter, reply: ShardReply) {
        if !self.quorum_waits.is_empty() {
            self.quorum_waits.record_outcome(self.get_address(&waiter));
        }
        let reply = match self.waiters[waiter.0].commit_read.take().map(|state| *state) {
            None => reply,
            Some(CommitRead::AwaitingResult(outcome)) => combine_results(outcome, reply),
            Some(CommitRead::AwaitingOutcome(read)) => {
                if let Some(outcome) = extract_outcome(&reply) {
                    self.waiters[waiter.0].commit_read = Some(Box::new(CommitRead::AwaitingResult(outcome)));
                    return self.due_reads.push((read, Some(waiter)));
                }
                self.due_reads.push((read, None));
                reply
            }
        };
        self.replies.push((self.waiters.remove(waiter.0).address, reply));
    }

    /// Makes `read` due once the commit of `waiter` is answered.
    pub fn attach_read(&mut self, waiter: &Waiter, read: PendingRead) {
        self.waiters[waiter.0].commit_read = Some(Box::new(CommitRead::AwaitingOutcome(read)));
    }

    pub fn take_due_reads(&mut self) -> Vec<(PendingRead, Option<Waiter>)> {
        std::mem::take(&mut self.due_reads)
    }

    pub fn forward_request(&mut self, waiter: Waiter, forwarding: Forwarding) {
        self.send_shard_reply(waiter, ShardReply::Moved(forwarding));
    }

    pub fn take_replies(&mut self) -> Vec<(ReplyAddress, ShardReply)> {
        std::mem::take(&mut self.replies)
    }

    /// Holds `query` until a barrier that has not been polled yet is confirmed.
    pub fn hold_query(&mut self, database: DatabaseId, query: Query) {
        self.held_queries.push_back((self.polled_barrier + 1, database, query));
    }

    /// Sends `reply`, which a newer leader could have contradicted, once the leadership is confirmed.
    pub fn hold_reply(&mut self, database: DatabaseId, waiter: Waiter, reply: Bytes) {
        let kind = QueryKind::Decided(reply);
        self.hold_query(database, Query { waiter, kind, cost_bytes: 0, is_confirmed: false });
    }

    pub fn hold_head_request(&mut self, database: DatabaseId, waiter: Waiter, request: HeadRequest) {
        // A `Close` needs no start time, and its timeout must also cover a commit.
        let spare_barrier_count =
            if let HeadRequest::List(..) = request { MAX_SPARE_BARRIER_COUNT } else { 0 };
        let kind = QueryKind::Heads { request: request.into(), start_time_ms: 0, spare_barrier_count };
        self.hold_query(database, Query { waiter, kind, cost_bytes: 0, is_confirmed: false });
    }

    pub fn poll_barrier(&mut self, now_us: u64) -> Option<u64> {
        let barrier = self.held_queries.back()?.0;
        let is_new = barrier > std::mem::replace(&mut self.polled_barrier, barrier);
        if is_new && !self.quorum_waits.is_empty() {
            for (_, _, query) in self.held_queries.iter().rev().take_while(|held| held.0 == barrier) {
                self.quorum_waits.record_barrier_start(self.waiters[query.waiter.0].address, now_us);
            }
        }
        is_new.then_some(barrier)
    }

    /// Returns the next query that `confirmed_barrier` releases.
    pub fn release_query(&mut self, confirmed_barrier: u64, now_us: u64) -> Option<(DatabaseId, Query)> {
        let confirmed_barrier = confirmed_barrier.min(self.polled_barrier);
        let (_, database, query) = self.held_queries.pop_front_if(|held| held.0 <= confirmed_barrier)?;
        if !self.quorum_waits.is_empty() {
            self.quorum_waits.record_barrier_end(self.get_address(&query.waiter), now_us);
        }
        Some((database, Query { is_confirmed: true, ..query }))
    }

    pub fn get_waiter_count(&self) -> usize {
        self.waiters.len()
    }

    /// Returns the addresses of the replies that were not taken, then the other waiters in arrival order.
    pub fn into_addresses(self) -> Vec<ReplyAddress> {
        let mut waiters: Vec<_> = self.waiters.iter_values().collect();
        waiters.sort_unstable_by_key(|waiter| waiter.arrival_number);
        let answered = self.replies.into_iter().map(|(address, _)| address);
        answered.chain(waiters.into_iter().map(|waiter| waiter.address)).collect()
    }
}

pub(crate) fn encode_unknown(reason: UnknownReason, message: String) -> Bytes {
    encode_result(&Err(Unknown::new(reason, message).into()))
}

pub(crate) fn encode_full_queue(message: String) -> Bytes {
    encode_result(&Err(Unknown::new(UnknownReason::Overloaded, message)
        .mark_shortage(Shortage::Queue)
        .into()))
}

pub(crate) fn encode_closure(is_stored: bool) -> Bytes {
    encode_result(&Ok(Response::Closure { is_stored }))
}

pub(crate) fn encode_database_not_found() -> Bytes {
    encode_unknown(UnknownReason::DatabaseNotFound, "the database does not exist".to_owned())
}

pub(crate) fn encode_diverged_copy(shard: ShardId) -> Bytes {
    let message = format!(
        "shard {shard} has another copy of the database; an operator selects one with `kuroshio cluster select-copy`"
    );
    encode_unknown(UnknownReason::Unavailable, message)
}

pub(crate) fn encode_load_mismatch(is_loading: bool) -> Bytes {
    let message = if is_loading {
        "the database is incomplete: a restore or import is running, or was interrupted and must be run again"
    } else {
        "the bundle checks a reserved \"$load\" key, but the database has no unfinished load"
    };
    encode_unknown(UnknownReason::Unavailable, message.to_owned())
}

pub(crate) fn encode_request_id_expired(request_id: &RequestId, horizon_ms: u64) -> Bytes {
    let message = format!(
        "request_id {request_id} has no record and is older than the horizon {horizon_ms} ms; if it is new, check the \
         clock of its client"
    );
    encode_unknown(UnknownReason::RequestIdExpired, message)
}
