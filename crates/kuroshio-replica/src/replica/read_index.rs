//! Holds a follower's reads until its committed state includes a read index.
//!
//! A read waits for a request that is sent after its arrival: a reply to an earlier one could omit a commit that was
//! acknowledged in between. One request covers the reads of all databases, and several may be in flight. A reply also
//! answers all earlier requests, so a busy follower needs no retransmission.

use std::collections::VecDeque;

use kuroshio_proto::FenceSet;

use crate::Replica;
use crate::context::Context;
use crate::entry_log::EntryPosition;
use crate::membership::Address;
use crate::message::{Body, ReadIndexRequest, ShardReadIndex};

/// The least interval between two requests while one is unanswered. It bounds the leader's work per follower.
const REQUEST_INTERVAL_US: u64 = 500;

/// The part of a [`ShardReadIndex`] that each read keeps.
#[derive(Clone, Copy)]
pub(super) struct Confirmation {
    pub committed: EntryPosition,
    pub current_time_ms: u64,
}

/// The reads of one request.
struct Round<T> {
    nonce: u64,
    /// The monotonic time at which they are left to the leader.
    timeout_us: u64,
    confirmation: Option<Confirmation>,
    reads: Vec<T>,
}

pub(super) struct ReadIndexQueue<T> {
    unrequested: Vec<T>,
    /// In the order of their requests. Those with a confirmation come first.
    rounds: VecDeque<Round<T>>,
    request_count: u64,
    next_request_us: u64,
    /// The union of the fences of all replies, and the checksum of the last set among them.
    fences: FenceSet,
    fence_checksum: u64,
}

impl<T> Default for ReadIndexQueue<T> {
    fn default() -> Self {
        Self {
            unrequested: Vec::new(),
            rounds: VecDeque::new(),
            request_count: 0,
            next_request_us: 0,
            fences: FenceSet::default(),
            fence_checksum: 0,
        }
    }
}

impl<T> ReadIndexQueue<T> {
    pub fn push_read(&mut self, read: T) {
        self.unrequested.push(read);
    }

    pub fn get_fences(&self) -> &FenceSet {
        &self.fences
    }

    /// Returns the monotonic time of the next request or timeout.
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        let request_us = (!self.unrequested.is_empty()).then_some(self.next_request_us);
        request_us.into_iter().chain(self.rounds.front().map(|round| round.timeout_us)).min()
    }

    /// Sends a request for the new reads. Without a `leader`, they time out at once.
    pub fn send_request(&mut self, context: &mut Context, leader: Option<Address>) {
        let now_us = context.clock.now.monotonic_us;
        let awaits_reply = self.rounds.back().is_some_and(|round| round.confirmation.is_none());
        if self.unrequested.is_empty() || (awaits_reply && now_us < self.next_request_us) {
            return;
        }
        // The instance is random, so no reply to an earlier process matches.
        let nonce = context.outbox.instance.wrapping_add(self.request_count);
        self.request_count += 1;
        let mut timeout_us = now_us;
        if let Some(leader) = leader {
            let request = ReadIndexRequest { nonce, known_fence_checksum: self.fence_checksum };
            context.outbox.send_message(leader, context.raft.term, &Body::ReadIndexRequest(request));
            context.metrics.read_index_count += 1;
            timeout_us += context.config.timing.retransmit_timeout_us;
        }
        self.next_request_us = now_us + REQUEST_INTERVAL_US;
        let reads = std::mem::take(&mut self.unrequested);
        self.rounds.push_back(Round { nonce, timeout_us, confirmation: None, reads });
    }

    pub fn handle_reply(&mut self, nonce: u64, index: Option<ShardReadIndex>) {
        let Some(last_index) = self.rounds.iter().rposition(|round| round.nonce == nonce) else { return };
        let rounds = self.rounds.range_mut(..=last_index).filter(|round| round.confirmation.is_none());
        let Some(ShardReadIndex { committed, current_time_ms, fences }) = index else {
            return rounds.for_each(|round| round.timeout_us = 0);
        };
        rounds.for_each(|round| round.confirmation = Some(Confirmation { committed, current_time_ms }));
        if fences != FenceSet::default() {
            self.fences.merge_fences(&fences);
            self.fence_checksum = fences.compute_checksum();
        }
    }

    /// Returns the next reads whose read index is at most `commit_index`, or that have timed out without one.
    pub fn pop_reads(&mut self, commit_index: u64, now_us: u64) -> Option<(Option<Confirmation>, Vec<T>)> {
        let round = self.rounds.front()?;
        let confirmation =
            round.confirmation.filter(|confirmation| confirmation.committed.index <= commit_index);
        let round = self.rounds.pop_front_if(|round| confirmation.is_some() || round.timeout_us <= now_us)?;
        Some((confirmation, round.reads))
    }
}

impl Replica {
    /// Raises the commit index to the last read index that the log contains. Otherwise that would take a further message.
    pub(super) fn commit_read_indexes(&mut self) {
        let rounds = self.follower_reads.read_indexes.rounds.iter().rev();
        let mut positions = rounds.filter_map(|round| Some(round.confirmation?.committed));
        if let Some(position) =
            positions.find(|&position| self.context.raft.store().contains_position(position))
            && position.index > self.context.raft.raft_log.committed
            && self.role.as_follower_mut().is_some()
            && !self.context.store.is_installing
        {
            self.context.raft.raft_log.commit_to(position.index);
            self.process_raft_changes();
        }
    }
}
