//! Directs each request to the pipeline, to a bounded queue, to a follower's read or back to its router.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use kuroshio_pipeline::{ResultLimit, exceeds_revision, serve_eventual_read, serve_follower_changes};
use kuroshio_proto::{
    ChangesRequest, Consistency, FencedRoute, Flow, NodeId, Now, Operation, ReadRequest, ReplyAddress,
    RequestClass, ShardReply, ShardRequest, Unknown, UnknownReason, codec,
};
use kuroshio_scheduler::{FairQueue, TARGET_DELAY_US, Terms, Verdict};
use raft::StateRole;

use crate::Replica;
use crate::entry_log::collect_entries;
use crate::job::{Completion, JobKind};
use crate::leader::Leadership;

/// The cost of the requests that enter the pipeline between two calls of `advance`. It keeps a backlog from delaying
/// acknowledgments, heartbeats and replies.
const MAX_TURN_COST_US: u32 = 1000;
const REQUEST_OVERHEAD_BYTES: usize = 256;
/// The size of the requests that the event loop serves in a microsecond.
const BYTES_PER_US: usize = 128;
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
    held: FairQueue<Flow, (ReplyAddress, ShardRequest)>,
    /// The cost of the requests that entered the pipeline since the last call of `advance`.
    turn_cost_us: u32,
    /// A follower's reads that are not yet in a job.
    reads: Vec<(ReplyAddress, FencedRoute, FollowerRead, ResultLimit)>,
    /// A follower's reads that are not yet answered.
    read_count: usize,
}

fn measure_request_bytes(request: &ShardRequest) -> usize {
    REQUEST_OVERHEAD_BYTES + request.operation.len()
}

fn estimate_cost_us(request: &ShardRequest) -> u32 {
    (measure_request_bytes(request) / BYTES_PER_US) as u32
}

/// Returns whether the pipeline takes a request of `flow`. A backlog of bundles stays in the queue, where it is unstamped
/// and can still be refused.
fn is_flow_ready(leadership: Option<&Leadership>, Flow { database, class }: Flow) -> bool {
    let pipeline = leadership.and_then(|leadership| leadership.pipeline.as_ref());
    !matches!(class, RequestClass::Commit | RequestClass::Cancel)
        || pipeline.is_some_and(|pipeline| pipeline.has_bundle_capacity(database))
}

static REFUSAL: LazyLock<ShardReply> = LazyLock::new(|| {
    let message =
        format!("the request waited more than {} ms for an overloaded leader", TARGET_DELAY_US / 1000);
    build_unknown_reply(UnknownReason::Overloaded, message)
});

pub(crate) fn build_unknown_reply(reason: UnknownReason, message: String) -> ShardReply {
    ShardReply::from_result(&Err(Unknown::new(reason, message).into()))
}

impl Replica {
    /// Accepts a request. Its reply appears in a later `ReplicaOutput::Replies`.
    pub fn handle_request(&mut self, now: Now, address: ReplyAddress, request: ShardRequest) {
        self.update_time(now);
        // Half of a turn is left to the queue, so that a database need not wait behind the burst of another.
        let may_bypass_queue =
            self.requests.held.is_empty() && self.requests.turn_cost_us < MAX_TURN_COST_US / 2;
        if may_bypass_queue
            && self.is_serving()
            && is_flow_ready(self.leadership.as_ref(), request.get_flow())
        {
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

    /// Returns whether the next call of `advance` would serve held requests.
    pub(crate) fn has_request_backlog(&self) -> bool {
        self.is_serving()
            && self.requests.held.iter_keys().any(|flow| is_flow_ready(self.leadership.as_ref(), flow))
    }

    fn should_hold_requests(&self) -> bool {
        self.leadership.is_some() || (self.raft.state == StateRole::Candidate && !self.is_storage_stalled())
    }

    fn serve_request(&mut self, address: ReplyAddress, request: &ShardRequest) {
        self.requests.turn_cost_us += estimate_cost_us(request);
        match codec::decode_shared(&request.operation) {
            Ok(Operation::Shard(operation)) => self.handle_shard_operation(address, operation),
            Ok(operation) => {
                let pipeline = self.leadership.as_mut().and_then(|leadership| leadership.pipeline.as_mut());
                let pipeline = pipeline.expect("a serving replica has a pipeline");
                let ShardRequest { route, max_revision, timeout_ms, .. } = *request;
                pipeline.handle_fenced_request(
                    self.clock.now,
                    address,
                    route.database,
                    max_revision,
                    timeout_ms,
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
        let (flow, max_bytes) = (request.get_flow(), self.config.max_request_queue_bytes);
        if !self.requests.held.check_capacity(flow, max_bytes) {
            let reason =
                if self.is_serving() { UnknownReason::Overloaded } else { UnknownReason::Unavailable };
            let message = format!("the database's queued requests fill its share of {max_bytes} bytes");
            return self.outbox.replies.push((address, build_unknown_reply(reason, message)));
        }
        let terms = Terms {
            cost_us: estimate_cost_us(&request),
            size_bytes: measure_request_bytes(&request),
            deadline_us: self.clock.time_us + u64::from(request.timeout_ms) * 1000,
            is_refusable: flow.class != RequestClass::Control,
        };
        self.requests.held.push_item(self.clock.time_us, flow, (address, request), terms);
    }

    pub(crate) fn serve_held_requests(&mut self) {
        if self.requests.held.is_empty() || !self.is_serving() {
            return;
        }

        for ((address, request), verdict) in self.requests.held.sweep_items(self.clock.time_us) {
            self.apply_verdict(address, &request, verdict);
        }
        while self.is_serving()
            && self.requests.turn_cost_us < MAX_TURN_COST_US
            && let Some(((address, request), verdict)) = self
                .requests
                .held
                .pop_item(self.clock.time_us, |flow| is_flow_ready(self.leadership.as_ref(), flow))
        {
            if let Some((_, later)) = self.requests.held.peek_item(ShardRequest::PREFETCH_DISTANCE) {
                later.prefetch_operation();
            }
            self.apply_verdict(address, &request, verdict);
        }
    }

    fn apply_verdict(&mut self, address: ReplyAddress, request: &ShardRequest, verdict: Verdict) {
        let reply = match verdict {
            Verdict::Serve => return self.serve_request(address, request),
            Verdict::Refuse => REFUSAL.clone(),
            Verdict::Expire => {
                let message =
                    format!("the request waited for the leader beyond its timeout_ms {}", request.timeout_ms);
                build_unknown_reply(UnknownReason::Timeout, message)
            }
        };
        self.outbox.replies.push((address, reply));
        self.metrics.shed_request_count += 1;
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
        let requests = self.requests.held.drain_items();
        self.redirect_requests(requests.map(|(address, _)| address));
    }

    pub(crate) fn advance_requests(&mut self) {
        self.requests.turn_cost_us = 0;
        if !self.is_serving() {
            self.requests.held.record_interruption(self.clock.time_us);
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
