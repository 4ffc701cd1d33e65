//! Answers the followers' requests for a read index.
//!
//! The commit index includes every acknowledged commit if no later leader was elected before the request was sent. That
//! holds once a quorum was in this term at or after that time. The request itself shows this of its sender, so with three
//! voters the reply needs no heartbeat round. No clock takes part.

use super::Leader;
use crate::context::Context;
use crate::membership::Address;
use crate::message::{Body, Header, ReadIndexRequest, ShardReadIndex};

/// Further requests are dropped. A later one, or the follower's timeout, covers their reads.
const MAX_WAITING_REQUEST_COUNT: usize = 4096;

pub(super) struct WaitingReadIndex {
    sender: Address,
    request: ReadIndexRequest,
    /// See `Now::get_later_time_ms`.
    sender_time_ms: u64,
    /// The first heartbeat round after its arrival.
    round: u64,
}

impl Leader {
    pub fn handle_read_index_request(&mut self, sender: Address, header: Header, request: ReadIndexRequest) {
        if self.find_peer(header.term, sender.id).is_some_and(|peer| peer.address == sender)
            && self.read_indexes.len() < MAX_WAITING_REQUEST_COUNT
        {
            let (sender_time_ms, round) = (header.get_later_time_ms(), self.round + 1);
            self.read_indexes.push(WaitingReadIndex { sender, request, sender_time_ms, round });
        }
    }

    /// Answers the confirmed requests, and schedules the round that the others need.
    pub fn answer_read_indexes(&mut self, context: &mut Context) {
        let mut read_indexes = std::mem::take(&mut self.read_indexes);
        read_indexes.retain(|waiting| !self.try_answer_read_index(context, waiting));
        if read_indexes.last().is_some_and(|waiting| waiting.round > self.round) {
            self.schedule_barrier_round(read_indexes[0].round <= self.round);
        }
        self.read_indexes = read_indexes;
    }

    fn try_answer_read_index(&self, context: &mut Context, waiting: &WaitingReadIndex) -> bool {
        // Each reading was taken in this term after the reads arrived, so a bound also proves the quorum.
        let current_time_ms =
            self.find_upper_bound_ms(context, context.clock.now.get_later_time_ms(), |peer| {
                if peer.address == waiting.sender {
                    return Some(waiting.sender_time_ms);
                }
                (peer.answered_round >= waiting.round).then_some(peer.answered_reading.later_time_ms)
            });
        if current_time_ms == u64::MAX {
            return false;
        }
        // A pipeline exists only once an entry of this term is committed.
        let fences = self.get_pipeline().and_then(|pipeline| pipeline.get_token_fences());
        let fences = fences.filter(|_| !context.has_conflicting_history());
        let index = fences.map(|fences| ShardReadIndex {
            committed: context.get_commit_position(),
            current_time_ms,
            fences: fences.select_unknown_fences(waiting.request.known_fence_checksum),
        });
        let reply = Body::ReadIndexReply { nonce: waiting.request.nonce, index };
        context.outbox.send_message(waiting.sender, self.term, &reply);
        true
    }
}
