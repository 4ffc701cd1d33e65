//! Directs each request to the pipeline, to a bounded queue, to a follower's read or back to its router.

use kuroshio_admission::{DequeueDecision, FairQueue, ItemLimits, TurnBudget};
use kuroshio_proto::{
    Flow, Grant, IncomingRequest, MoveStep, NodeId, Now, Operation, ProtocolVersion, ReplyAddress,
    RequestClass, ShardReply, ShardRequest, Shortage, Unknown, UnknownReason, is_revision_sealed,
};

use crate::Replica;
use crate::leader::Leader;
use crate::outbox::build_unknown_reply;

const REQUEST_OVERHEAD_BYTES: usize = 256;
/// The size of the requests that the event loop serves in a microsecond.
const BYTES_PER_US: usize = 128;

struct HeldRequest {
    address: ReplyAddress,
    request: IncomingRequest,
    /// The monotonic time from which nobody waits for the result.
    deadline_us: u64,
}

#[derive(Default)]
pub(super) struct Requests {
    /// The requests that wait for a later iteration, for the result of an election or a transfer, or for the
    /// pipeline to start.
    held: FairQueue<Flow, HeldRequest>,
    /// Bounds the requests that enter the pipeline between two calls of `poll_outputs`.
    turn_budget: TurnBudget,
}

fn measure_request_bytes(request: &ShardRequest) -> usize {
    REQUEST_OVERHEAD_BYTES + request.operation.len()
}

fn estimate_cost_us(request: &ShardRequest) -> u32 {
    (measure_request_bytes(request) / BYTES_PER_US) as u32
}

/// Returns whether the pipeline takes a request of `flow`. A backlog of bundles stays in the queue, where it is unstamped
/// and can still expire.
fn is_flow_ready(leader: Option<&Leader>, Flow { database, class }: Flow) -> bool {
    let pipeline = leader.and_then(|leader| leader.get_pipeline());
    !matches!(class, RequestClass::Commit | RequestClass::Cancel)
        || pipeline.is_some_and(|pipeline| pipeline.has_bundle_capacity(database))
}

/// Returns whether `operation` stores an outcome or a change of a database that a client relies on.
fn stores_outcome(operation: &Operation) -> bool {
    let is_sequenced = |operation: &Operation| {
        matches!(
            operation,
            Operation::Commit { .. }
                | Operation::Cancel { .. }
                | Operation::Configure { .. }
                | Operation::Delete { .. }
        )
    };
    match operation {
        Operation::Move { step: MoveStep::WriteChunk(_), .. } => true,
        Operation::Forwarded { operation, .. } => {
            Operation::decode_request(operation).as_ref().is_ok_and(is_sequenced)
        }
        operation => is_sequenced(operation),
    }
}

impl Replica {
    /// Accepts a request. Its reply appears in a later `ReplicaOutput::Replies`.
    pub fn handle_request(&mut self, now: Now, address: ReplyAddress, request: impl Into<IncomingRequest>) {
        let request = request.into();
        self.context.update_time(now);
        if request.is_traced {
            self.trace_arrival(address);
        }
        // Half of a turn is left to the queue, so that a database need not wait behind the burst of another.
        let may_bypass_queue = request.timeout_ms > 0
            && self.requests.held.is_empty()
            && !self.requests.turn_budget.is_half_spent();
        if may_bypass_queue && self.is_serving() && is_flow_ready(self.role.as_leader(), request.get_flow()) {
            self.serve_request(address, request);
        } else if self.should_hold_requests() {
            self.hold_request(address, request);
        } else {
            self.handle_follower_request(address, &request);
        }
    }

    /// Records the time that the latest call of `poll_outputs` took, with the inputs before it.
    pub fn record_turn_duration(&mut self, duration_us: u64) {
        self.requests.turn_budget.record_duration(self.context.clock.now.monotonic_us, duration_us);
    }

    /// Returns the grant that the results of a leader carry, if the cluster version has grants.
    pub fn get_grant(&self) -> Option<Grant> {
        let has_grants = self.context.config.pipeline.cluster_version >= ProtocolVersion::V9;
        let leader = self.role.as_leader().filter(|_| has_grants)?;
        Some(Grant::from_commit_latency(leader.estimate_base_latency_us(&self.context)))
    }

    fn is_serving(&self) -> bool {
        self.role.as_leader().is_some_and(Leader::is_serving)
    }

    /// Returns whether the next call of `poll_outputs` would serve held requests.
    pub(super) fn has_request_backlog(&self) -> bool {
        self.is_serving()
            && self.requests.held.iter_keys().any(|flow| is_flow_ready(self.role.as_leader(), flow))
    }

    fn should_hold_requests(&self) -> bool {
        self.role.is_leader() || (self.role.is_candidate() && !self.context.is_storage_stalled())
    }

    fn serve_request(&mut self, address: ReplyAddress, request: IncomingRequest) {
        if request.is_traced {
            self.trace_service(address);
        }
        let leader = self.role.as_leader_mut().expect("only a leader serves requests");
        self.requests.turn_budget.charge_cost(estimate_cost_us(&request));
        let ShardRequest { route, timeout_ms, .. } = *request;
        let fenced_route = request.get_fenced_route();
        match request.into_operation() {
            // The addition of a second voter may need commits to the system databases.
            Ok(operation)
                if self.context.lacks_second_voter()
                    && !route.database.is_system()
                    && stores_outcome(&operation) =>
            {
                let message = format!("shard {} has 1 voter, expected at least 2 for a commit", route.shard);
                self.context
                    .outbox
                    .replies
                    .push((address, build_unknown_reply(UnknownReason::Unavailable, message)));
            }
            Ok(Operation::Shard(operation)) => {
                leader.handle_shard_operation(&mut self.context, address, operation)
            }
            Ok(_) if is_revision_sealed(self.context.membership.revision) => {
                let message = format!("shard {} is empty, and is being removed", route.shard);
                self.context
                    .outbox
                    .replies
                    .push((address, build_unknown_reply(UnknownReason::Unavailable, message)));
            }
            Ok(_) if self.context.has_conflicting_history() && !route.database.is_system() => {
                let message =
                    format!("shard {} has 2 histories with separate voters, expected 1", route.shard);
                self.context
                    .outbox
                    .replies
                    .push((address, build_unknown_reply(UnknownReason::Unavailable, message)));
            }
            Ok(operation) => {
                let pipeline = leader.get_pipeline_mut().expect("a serving replica has a pipeline");
                pipeline.handle_fenced_request(
                    self.context.clock.now,
                    address,
                    fenced_route,
                    timeout_ms,
                    operation,
                );
            }
            // Not `Invalid`, which is final: a leader with a newer version might decode another copy.
            Err(error) => {
                let reply = build_unknown_reply(UnknownReason::Unavailable, format!("operation: {error}"));
                self.context.outbox.replies.push((address, reply));
            }
        }
    }

    fn hold_request(&mut self, address: ReplyAddress, request: IncomingRequest) {
        let (flow, max_bytes) = (request.get_flow(), self.context.config.max_request_queue_bytes);
        if !self.requests.held.check_capacity(flow, request.get_holder(), max_bytes) {
            let reason =
                if self.is_serving() { UnknownReason::Overloaded } else { UnknownReason::Unavailable };
            let message = format!(
                "the queued requests of the database or the token fill its share of {max_bytes} bytes"
            );
            let refusal = Unknown::new(reason, message).mark_shortage(Shortage::Queue);
            return self
                .context
                .outbox
                .replies
                .push((address, ShardReply::from_result(&Err(refusal.into()))));
        }
        let (now_us, timeout_us) =
            (self.context.clock.now.monotonic_us, u64::from(request.timeout_ms) * 1000);
        // Otherwise a long queue would serve only requests whose results arrive too late.
        let commit_us = self.role.as_leader().map_or(0, |leader| 2 * leader.commit_latency_us);
        let limits = ItemLimits {
            cost_us: estimate_cost_us(&request),
            size_bytes: measure_request_bytes(&request) + request.measure_decoded_bytes(),
            deadline_us: now_us + timeout_us - commit_us.min(timeout_us / 2),
            holder: request.get_holder(),
            source: address.node.0.into(),
        };
        self.requests.held.push_item(
            now_us,
            flow,
            HeldRequest { address, request, deadline_us: now_us + timeout_us },
            limits,
        );
    }

    pub(super) fn serve_held_requests(&mut self) {
        if self.requests.held.is_empty() || !self.is_serving() {
            return;
        }
        let now_us = self.context.clock.now.monotonic_us;
        for (held, decision) in self.requests.held.sweep_items(now_us) {
            self.apply_decision(held, decision);
        }
        while self.is_serving()
            && !self.requests.turn_budget.is_spent()
            && let Some((held, decision)) =
                self.requests.held.pop_item(now_us, |flow| is_flow_ready(self.role.as_leader(), flow))
        {
            if let Some(later) = self.requests.held.peek_item(IncomingRequest::PREFETCH_DISTANCE) {
                later.request.prefetch_operation();
            }
            self.apply_decision(held, decision);
        }
    }

    fn apply_decision(&mut self, held: HeldRequest, decision: DequeueDecision) {
        let HeldRequest { address, mut request, deadline_us } = held;
        if decision == DequeueDecision::Serve {
            request.set_timeout_ms((deadline_us - self.context.clock.now.monotonic_us).div_ceil(1000) as u32);
            return self.serve_request(address, request);
        }
        let message =
            format!("the request waited for the leader beyond its timeout_ms {}", request.timeout_ms);
        self.context.outbox.replies.push((address, build_unknown_reply(UnknownReason::Timeout, message)));
        self.context.metrics.shed_request_count += 1;
    }

    /// Returns the leader, or else the candidate that has this replica's vote.
    fn get_leader_hint(&self) -> Option<NodeId> {
        let candidate =
            || self.context.membership.find_member(self.context.raft.vote).map(|member| member.node);
        let is_election_recent =
            self.election.last_leader.is_none_or(|leader| leader.id != self.context.raft.vote)
                && self.election.pre_vote_count == 0;
        let hint = self.get_leader().or_else(|| candidate().filter(|_| is_election_recent));
        hint.filter(|&node| node != self.context.config.node)
    }

    pub(super) fn redirect_requests(&mut self, addresses: impl IntoIterator<Item = ReplyAddress>) {
        let hint = self.get_leader_hint();
        self.context
            .outbox
            .replies
            .extend(addresses.into_iter().map(|address| (address, ShardReply::NotLeader(hint))));
    }

    pub(super) fn redirect_held_requests(&mut self) {
        let requests = self.requests.held.drain_items();
        self.redirect_requests(requests.map(|held| held.address));
    }

    pub(super) fn advance_requests(&mut self) {
        self.requests.turn_budget.finish_turn();
        if !self.requests.held.is_empty() && !self.should_hold_requests() {
            self.redirect_held_requests();
        }
    }
}
