//! Directs each request to the pipeline, to a bounded queue, to an eventual read or back to its router.

use kuroshio_pipeline::serve_eventual_read;
use kuroshio_proto::{
    Consistency, DatabaseId, NodeId, Now, Operation, ReadRequest, ReplyAddress, ShardReply, ShardRequest,
    Unknown, UnknownReason, codec,
};
use raft::StateRole;

use crate::Replica;
use crate::job::{Completion, JobKind};

const MAX_HELD_COUNT: usize = 1 << 16;
const MAX_HELD_BYTES: usize = 32 << 20;
const MAX_READ_COUNT: usize = 1 << 13;
const READS_PER_JOB: usize = 64;

#[derive(Default)]
pub(crate) struct Requests {
    /// The requests that wait for the result of an election or a transfer, or for the pipeline to start.
    held: Vec<(ReplyAddress, ShardRequest)>,
    held_bytes: usize,
    /// The eventual reads that are not yet in a job.
    reads: Vec<(ReplyAddress, DatabaseId, ReadRequest)>,
    /// The eventual reads that are not yet answered.
    read_count: usize,
}

pub(crate) fn build_unknown_reply(reason: UnknownReason, message: String) -> ShardReply {
    ShardReply::from_result(&Err(Unknown::new(reason, message).into()))
}

impl Replica {
    /// Accepts a request. Its reply appears in a later `ReplicaOutput::Replies`.
    pub fn handle_request(&mut self, now: Now, address: ReplyAddress, request: ShardRequest) {
        self.update_time(now);
        if self.is_serving() && self.requests.held.is_empty() {
            self.serve_request(address, &request);
        } else if self.should_hold_requests() {
            self.hold_request(address, request);
        } else if request.allows_follower
            && self.requests.read_count < MAX_READ_COUNT
            && let Ok(Operation::Read(read)) = codec::decode(&request.operation)
            && read.consistency == Consistency::Eventual
        {
            self.requests.read_count += 1;
            self.requests.reads.push((address, request.route.database, read));
        } else {
            self.redirect_requests([address]);
        }
    }

    fn is_serving(&self) -> bool {
        self.leadership
            .as_ref()
            .is_some_and(|leadership| leadership.pipeline.is_some() && leadership.transfer.is_none())
    }

    fn should_hold_requests(&self) -> bool {
        self.leadership.is_some() || (self.raft.state == StateRole::Candidate && !self.is_storage_stalled())
    }

    fn serve_request(&mut self, address: ReplyAddress, request: &ShardRequest) {
        match codec::decode(&request.operation) {
            Ok(Operation::Shard(operation)) => self.handle_shard_operation(address, operation),
            Ok(operation) => {
                let pipeline = self.leadership.as_mut().and_then(|leadership| leadership.pipeline.as_mut());
                let pipeline = pipeline.expect("a serving replica has a pipeline");
                pipeline.handle_request(self.clock.now, address, request.route.database, operation);
            }
            // Not `Invalid`, which is final: a leader with a newer version might decode another copy.
            Err(error) => {
                let reply = build_unknown_reply(UnknownReason::Unavailable, format!("operation: {error}"));
                self.outbox.replies.push((address, reply));
            }
        }
    }

    fn hold_request(&mut self, address: ReplyAddress, request: ShardRequest) {
        let (held_count, held_bytes) = (self.requests.held.len(), self.requests.held_bytes);
        if held_count < MAX_HELD_COUNT && held_bytes < MAX_HELD_BYTES {
            self.requests.held_bytes += request.operation.len();
            self.requests.held.push((address, request));
        } else {
            let message = format!(
                "shard {} holds {held_count} requests of {held_bytes} bytes during a leader change, \
                 expected fewer than {MAX_HELD_COUNT} and {MAX_HELD_BYTES}",
                self.config.shard
            );
            self.outbox.replies.push((address, build_unknown_reply(UnknownReason::Overloaded, message)));
        }
    }

    fn take_held_requests(&mut self) -> Vec<(ReplyAddress, ShardRequest)> {
        self.requests.held_bytes = 0;
        std::mem::take(&mut self.requests.held)
    }

    pub(crate) fn serve_held_requests(&mut self) {
        if self.is_serving() {
            for (address, request) in self.take_held_requests() {
                self.serve_request(address, &request);
            }
        }
    }

    /// Returns the leader, or else the candidate that has this replica's vote.
    fn get_leader_hint(&self) -> Option<NodeId> {
        let candidate = || self.membership.find_member(self.raft.vote).map(|member| member.node);
        let is_election_recent = self.election.last_leader.is_none_or(|leader| leader.id != self.raft.vote)
            && self.election.pre_vote_count == 0;
        let hint = self.get_leader().or_else(|| candidate().filter(|_| is_election_recent));
        hint.filter(|&node| node != self.config.node)
    }

    pub(crate) fn redirect_requests(&mut self, addresses: impl IntoIterator<Item = ReplyAddress>) {
        let hint = self.get_leader_hint();
        self.outbox
            .replies
            .extend(addresses.into_iter().map(|address| (address, ShardReply::NotLeader(hint))));
    }

    pub(crate) fn redirect_held_requests(&mut self) {
        let held = self.take_held_requests();
        self.redirect_requests(held.into_iter().map(|(address, _)| address));
    }

    pub(crate) fn advance_requests(&mut self) {
        if !self.requests.held.is_empty() && !self.should_hold_requests() {
            self.redirect_held_requests();
        }
        if self.requests.reads.is_empty() {
            return;
        }
        let mut reads = std::mem::take(&mut self.requests.reads);
        if !self.is_caught_up() {
            return self
                .handle_reads_served(reads.into_iter().map(|(address, ..)| (address, None)).collect());
        }
        // The view is taken here, so that an install or a removal that begins later does not affect it.
        let (shard, view) = (self.config.shard, self.store.handle.take_snapshot());
        while !reads.is_empty() {
            let (reads, view) = (reads.split_off(reads.len().saturating_sub(READS_PER_JOB)), view.clone());
            self.outbox.start_job(JobKind::Read, move || {
                let replies = reads.into_iter().map(|(address, database, read)| {
                    serve_eventual_read(shard, &*view, database, &read).map(|reply| (address, reply))
                });
                replies.collect::<Result<_, _>>().map(Completion::ReadsServed)
            });
        }
    }

    pub(crate) fn handle_reads_served(&mut self, replies: Vec<(ReplyAddress, Option<ShardReply>)>) {
        self.requests.read_count -= replies.len();
        for (address, reply) in replies {
            match reply {
                Some(reply) => self.outbox.replies.push((address, reply)),
                None => self.redirect_requests([address]),
            }
        }
    }
}
