//! Directs each request to the pipeline, to a bounded queue, to a follower's read or back to its router.

use std::sync::Arc;

use bytes::Bytes;
use kuroshio_pipeline::{ResultLimit, exceeds_revision, serve_eventual_read, serve_follower_changes};
use kuroshio_proto::{
    ChangesRequest, Consistency, FencedRoute, NodeId, Now, Operation, ReadRequest, ReplyAddress, ShardReply,
    ShardRequest, Unknown, UnknownReason, codec,
};
use raft::StateRole;

use crate::Replica;
use crate::entry_log::collect_entries;
use crate::job::{Completion, JobKind};
use crate::request_queue::{DelayLimit, QueuedRequest, RequestQueue, measure_request_bytes};

/// The size of the requests that enter the pipeline between two calls of `advance`: about 1 ms of CPU time. It
/// keeps a backlog from delaying acknowledgments, heartbeats and replies.
const MAX_ITERATION_BYTES: usize = 128 << 10;
/// The share of `MAX_ITERATION_BYTES` that the refusal of a request uses.
const REFUSAL_COST_BYTES: usize = 16;
const MAX_READ_COUNT: usize = 1 << 13;
const READS_PER_JOB: usize = 64;

/// A request that a follower may answer.
enum FollowerRead {
    Keys(ReadRequest),
    Changes(ChangesRequest),
}

impl FollowerRead {
    /// Returns the read in `operation`, with whether its result must be small.
    fn from_operation(operation: Operation) -> Option<(Self, bool)> {
        let is_small_only = matches!(operation, Operation::SmallRead(_) | Operation::SmallChanges(_));
        match operation {
            Operation::Read(read) | Operation::SmallRead(read)
                if read.consistency == Consistency::Eventual =>
            {
                Some((Self::Keys(read), is_small_only))
            }
            Operation::Changes(changes) | Operation::SmallChanges(changes) => {
                Some((Self::Changes(changes), is_small_only))
            }
            _ => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Requests {
    /// The requests that wait for a later iteration, for the result of an election or a transfer, or for the
    /// pipeline to start.
    held: RequestQueue,
    /// The size of the requests that entered the pipeline since the last call of `advance`.
    iteration_bytes: usize,
    /// The last time at which the replica did not serve. Earlier waiting is no sign of overload.
    interrupted_us: u64,
    delay_limit: DelayLimit,
    /// A follower's reads that are not yet in a job.
    reads: Vec<(ReplyAddress, FencedRoute, FollowerRead, ResultLimit)>,
    /// A follower's reads that are not yet answered.
    read_count: usize,
}

pub(crate) fn build_unknown_reply(reason: UnknownReason, message: String) -> ShardReply {
    ShardReply::from_result(&Err(Unknown::new(reason, message).into()))
}

impl Replica {
    /// Accepts a request. Its reply appears in a later `ReplicaOutput::Replies`.
    pub fn handle_request(&mut self, now: Now, address: ReplyAddress, request: ShardRequest) {
        self.update_time(now);
        if self.is_serving() && self.requests.held.is_empty() && self.has_iteration_capacity() {
            self.serve_request(address, &request);
        } else if self.should_hold_requests() {
            self.hold_request(address, request);
        } else if request.allows_follower
            && self.requests.read_count < MAX_READ_COUNT
            && let Ok(operation) = codec::decode(&request.operation)
            && let Some((read, is_small_only)) = FollowerRead::from_operation(operation)
        {
            self.requests.read_count += 1;
            let limit = self.budget.build_result_limit(address.node, is_small_only);
            let route = FencedRoute { route: request.route, max_revision: request.max_revision };
            self.requests.reads.push((address, route, read, limit));
        } else {
            self.redirect_requests([address]);
        }
    }

    fn is_serving(&self) -> bool {
        self.leadership
            .as_ref()
            .is_some_and(|leadership| leadership.pipeline.is_some() && leadership.transfer.is_none())
    }

    fn has_iteration_capacity(&self) -> bool {
        self.requests.iteration_bytes < MAX_ITERATION_BYTES
    }

    /// Returns whether the next call of `advance` would serve held requests.
    pub(crate) fn has_request_backlog(&self) -> bool {
        self.is_serving() && !self.requests.held.is_empty()
    }

    fn should_hold_requests(&self) -> bool {
        self.leadership.is_some() || (self.raft.state == StateRole::Candidate && !self.is_storage_stalled())
    }

    fn serve_request(&mut self, address: ReplyAddress, request: &ShardRequest) {
        self.requests.iteration_bytes += measure_request_bytes(request);
        match codec::decode(&request.operation) {
            Ok(Operation::Shard(operation)) => self.handle_shard_operation(address, operation),
            Ok(operation) => {
                let pipeline = self.leadership.as_mut().and_then(|leadership| leadership.pipeline.as_mut());
                let pipeline = pipeline.expect("a serving replica has a pipeline");
                let ShardRequest { route, max_revision, .. } = *request;
                pipeline.handle_fenced_request(
                    self.clock.now,
                    address,
                    route.database,
                    max_revision,
                    operation,
                );
            }
            // Not `Invalid`, which is final: a leader with a newer version might decode another copy.
            Err(error) => {
                let reply = build_unknown_reply(UnknownReason::Unavailable, format!("operation: {error}"));
                self.outbox.replies.push((address, reply));
            }
        }
    }

    fn hold_request(&mut self, address: ReplyAddress, request: ShardRequest) {
        if !self.has_request_backlog() {
            self.requests.delay_limit.idle_us = self.clock.time_us;
        }
        let queued = QueuedRequest { address, request, arrival_us: self.clock.time_us };
        if let Err(queued_bytes) =
            self.requests.held.push_request(queued, self.config.max_request_queue_bytes)
        {
            let message =
                format!("the database has {queued_bytes} bytes of queued requests, its whole share");
            self.outbox.replies.push((address, build_unknown_reply(UnknownReason::Overloaded, message)));
        }
    }

    pub(crate) fn serve_held_requests(&mut self) {
        let mut refusal = None;
        while self.is_serving()
            && self.has_iteration_capacity()
            && let Some(QueuedRequest { address, request, arrival_us }) = self.requests.held.pop_request()
        {
            let delay_us = self.clock.time_us - arrival_us.max(self.requests.interrupted_us);
            let Err(max_delay_us) = self.requests.delay_limit.check_delay(self.clock.time_us, delay_us)
            else {
                self.serve_request(address, &request);
                continue;
            };
            let refusal = refusal.get_or_insert_with(|| {
                let message =
                    format!("the request waited more than {} ms for the leader", max_delay_us / 1000);
                build_unknown_reply(UnknownReason::Overloaded, message)
            });
            self.outbox.replies.push((address, refusal.clone()));
            self.requests.iteration_bytes += REFUSAL_COST_BYTES;
            self.metrics.shed_request_count += 1;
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
        let mut held = std::mem::take(&mut self.requests.held);
        self.redirect_requests(std::iter::from_fn(|| held.pop_request()).map(|queued| queued.address));
    }

    pub(crate) fn advance_requests(&mut self) {
        self.requests.iteration_bytes = 0;
        if !self.is_serving() {
            self.requests.interrupted_us = self.clock.time_us;
            self.requests.delay_limit.idle_us = self.clock.time_us;
        }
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
        let has_feed_read = reads.iter().any(|(_, _, read, _)| matches!(read, FollowerRead::Changes(_)));
        let entries = if has_feed_read { self.list_unapplied_data() } else { Arc::default() };
        while !reads.is_empty() {
            let reads = reads.split_off(reads.len().saturating_sub(READS_PER_JOB));
            let (view, entries) = (view.clone(), entries.clone());
            self.outbox.start_job(JobKind::Read, move || {
                let replies = reads.into_iter().map(|(address, route, read, limit)| {
                    let database = route.route.database;
                    if let Some(max_revision) = route.max_revision
                        && exceeds_revision(shard, &*view, database, max_revision)?
                    {
                        // The leader sends the refusal.
                        return Ok((address, None));
                    }
                    let reply = match read {
                        FollowerRead::Keys(read) => {
                            serve_eventual_read(shard, &*view, database, &read, limit)
                        }
                        FollowerRead::Changes(changes) => {
                            serve_follower_changes(shard, &*view, &entries, database, &changes, limit)
                        }
                    };
                    reply.map(|reply| (address, reply))
                });
                replies.collect::<Result<_, _>>().map(Completion::ReadsServed)
            });
        }
    }

    /// Returns the terms and the data of the first committed entries that are not applied.
    fn list_unapplied_data(&self) -> Arc<[(u64, Bytes)]> {
        let applied_index = self.store.applied.index;
        let entries = self.raft.store().iter_cached(applied_index + 1).expect("unapplied entries are cached");
        let entries = entries.take(self.raft.raft_log.committed.saturating_sub(applied_index) as usize);
        let entries = collect_entries(entries, 2 * self.config.apply_threshold_bytes);
        entries.iter().filter_map(|entry| Some((entry.get_term(), entry.get_data()?))).collect()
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
