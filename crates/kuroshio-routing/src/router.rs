//! The state machine that tracks each request from its arrival to its result.

use std::collections::HashSet;

use bytes::Bytes;
use foldhash::fast::FixedState;
use kuroshio_proto::{
    Forwarding, NodeId, Now, OperationResult, RegionId, ReplyAddress, ShardId, ShardReply, ShardRequest,
    Unknown, UnknownReason, codec,
};
use serde::{Deserialize, Serialize};

use crate::ingress_table::IngressTable;
use crate::leader_table::LeaderTable;
use crate::message::{GroupView, Header, Relay, decode_message, encode_reply, encode_request};
use crate::retry_budget::RetryBudget;
use crate::timer_queue::TimerQueue;
use crate::token_map::TokenMap;

/// The time beyond the round trip after which a relayed request is sent again, and a peer counts as silent.
const RELAY_MARGIN_US: u64 = 100_000;
/// The additional retransmission timeout on a link with a bottleneck, for the send queues in both directions.
const BOTTLENECK_MARGIN_US: u64 = 200_000;
/// The first retransmission timeout of a direct request. Only a broken connection or a full queue loses one.
const DIRECT_RESEND_US: u64 = 1_000_000;
/// The bound on the exponential growth of a retransmission timeout, as a power of two.
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// The interval at which a request that waits by design, such as a feed poll, checks its path.
const LONG_POLL_CHECK_US: u64 = 2_000_000;
/// The silence of a leader after which a router with unanswered requests asks who leads.
const LEADER_SILENCE_US: u64 = 80_000;
/// The interval between queries about one shard, beyond the round trip to its members.
const QUERY_INTERVAL_US: u64 = 10_000;
/// The average time between two checks for a silent leader, which bounds their CPU time under a large backlog.
const CHECK_SPACING_US: u64 = 5;
/// The interval between pings to a suspect ingress.
const PING_INTERVAL_US: u64 = 250_000;
/// The time allowed for each byte of a large message: 2 MB/s.
const TRANSFER_NS_PER_BYTE: u64 = 500;
/// The size above which a result leaves the redundant datagram path, and is announced by `ResultFollows`.
const LARGE_RESULT_BYTES: usize = 100 * 1024;
/// The time that `ResultFollows` adds before the next retransmission.
const LARGE_RESULT_US: u64 = 3_000_000;
/// The bound on relays, which ends a loop between routers with stale views.
const MAX_HOP_COUNT: u8 = 8;
/// The memory of a pending request beyond its operation.
const PENDING_OVERHEAD_BYTES: usize = 256;
/// Databases are hashed to a fixed number of counters of pending bytes, so that a request costs no map entry.
const SHARE_INDEX_BITS: u32 = 12;

/// The settings of a [`Router`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RouterConfig {
    /// The number of nodes in each other region to which this node keeps a link.
    pub ingress_count: usize,
    /// Whether a request goes to the shard's leader if that is one of the ingresses, which saves the hop
    /// inside the home region, 0.3 to 0.7 ms. It is off because it spreads a gateway's traffic over three times
    /// as many links, whose emptier packets cost more CPU; turn it on where CPU is plentiful
    /// (`journal/routing.md`).
    pub prefers_leader: bool,
    /// The memory of pending requests above which new ones are refused. A database may hold twice the memory that
    /// is still free, so an overloaded one leaves a third to the others.
    #[serde(skip)]
    pub max_pending_bytes: usize,
}

impl Default for RouterConfig {
    fn default() -> Self {
        Self { ingress_count: 3, prefers_leader: false, max_pending_bytes: 256 << 20 }
    }
}

/// An action that the router's host performs. `C` identifies a local caller.
#[derive(Debug, PartialEq, Eq)]
pub enum RouterOutput<C> {
    /// Send the message to the router of the node.
    Send(NodeId, Bytes),
    /// Give the request to this node's replica of its shard.
    Request(ReplyAddress, ShardRequest),
    /// Give a message from the node to this node's replica of the shard, and open one if there is none.
    ReplicaMessage(NodeId, ShardId, Bytes),
    /// Give the encoded `OperationResult` to the caller.
    Result(C, Bytes),
}

/// Counters since the start, and the current number of pending requests.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RouterMetrics {
    /// Requests of local callers.
    pub submitted_count: u64,
    /// Requests that this node handled as an ingress.
    pub relayed_count: u64,
    /// Transmissions after the first of a request.
    pub retransmitted_count: u64,
    /// Requests refused because of memory or link congestion.
    pub refused_count: u64,
    /// Requests that reached their deadline.
    pub timeout_count: u64,
    /// Messages that could not be decoded.
    pub malformed_count: u64,
    /// Requests without a result.
    pub pending_count: u64,
}

enum Origin<C> {
    Caller(C),
    Gateway(ReplyAddress),
}

/// The latest transmission of a request.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Target {
    /// The request waits for a leader or an ingress to be known.
    Parked,
    Replica(NodeId),
    Ingress(NodeId),
}

struct Pending<C> {
    origin: Origin<C>,
    request: ShardRequest,
    hop_count: u8,
    deadline_us: u64,
    target: Target,
    send_count: u32,
    resend_at_us: u64,
    /// The time of the request's live timer. A timer that fires earlier is stale.
    check_at_us: u64,
}

/// Routes the requests of one node. See the crate documentation.
pub struct Router<C> {
    node: NodeId,
    config: RouterConfig,
    /// Tokens increase in arrival order.
    next_token: u64,
    pending: TokenMap<Pending<C>>,
    /// The sum of `get_memory_bytes` over `pending`.
    pending_bytes: usize,
    /// The same sum for the databases that map to each index.
    share_bytes: Box<[usize]>,
    /// The gateways' addresses of the pending requests, which identify retransmissions.
    relayed_addresses: HashSet<ReplyAddress, FixedState>,
    timers: TimerQueue,
    retry_budget: RetryBudget,
    shards: LeaderTable,
    ingresses: IngressTable,
    outputs: Vec<RouterOutput<C>>,
    metrics: RouterMetrics,
}

fn get_memory_bytes(request: &ShardRequest) -> usize {
    request.operation.len() + PENDING_OVERHEAD_BYTES
}

fn get_share_index(request: &ShardRequest) -> usize {
    (request.route.database.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SHARE_INDEX_BITS)) as usize
}

fn encode_unknown(reason: UnknownReason, message: String) -> Bytes {
    codec::encode(&OperationResult::Err(Unknown::new(reason, message).into()))
}

impl<C> Router<C> {
    /// Creates the router of `node`. `seed` must be random on every start: it keeps a late reply to the
    /// previous process from matching a request of this one.
    pub fn new(node: NodeId, config: RouterConfig, seed: u64) -> Self {
        Self {
            node,
            config,
            next_token: seed >> 1,
            pending: TokenMap::default(),
            pending_bytes: 0,
            share_bytes: vec![0; 1 << SHARE_INDEX_BITS].into(),
            relayed_addresses: HashSet::default(),
            timers: TimerQueue::default(),
            retry_budget: RetryBudget::default(),
            shards: LeaderTable::default(),
            ingresses: IngressTable::default(),
            outputs: Vec::new(),
            metrics: RouterMetrics::default(),
        }
    }

    /// Sets the `nodes` of `region`, and returns those to which the host should keep a warm link.
    pub fn set_region(&mut self, region: RegionId, rtt_us: u64, nodes: &[NodeId]) -> Vec<NodeId> {
        let is_local = region == self.node.get_region();
        let ingress_count = if is_local { 0 } else { self.config.ingress_count };
        self.ingresses.set_region(self.node, region, if is_local { 0 } else { rtt_us }, nodes, ingress_count)
    }

    /// Sets the nodes with a replica of `shard`. The first is presumed to lead until a replica says otherwise.
    pub fn set_shard_members(&mut self, shard: ShardId, members: &[NodeId]) {
        let state = self.shards.entry(shard).or_default();
        if state.members.is_empty() && state.leader.is_none() {
            state.leader = members.first().copied();
        }
        (state.members, state.configured_members) = (members.to_vec(), members.to_vec());
    }

    /// Records the view of this node's replica of `shard`. The host calls it when it opens the replica, and
    /// whenever the view changes.
    pub fn set_local_group(
        &mut self,
        now: Now,
        shard: ShardId,
        term: u64,
        leader: Option<NodeId>,
        members: Vec<NodeId>,
    ) {
        let view = GroupView { term, leader, members };
        self.shards.entry(shard).or_default().local_view = Some(view.clone());
        self.handle_group(now.monotonic_us, self.node, shard, &view);
    }

    /// Records that this node no longer has a replica of `shard`.
    pub fn remove_local_group(&mut self, shard: ShardId) {
        self.shards.entry(shard).or_default().local_view = None;
    }

    /// Records the measured round-trip time to `peer` (0 if unknown) and whether the link is congested. New
    /// requests for a congested link are refused.
    pub fn set_link_status(&mut self, peer: NodeId, rtt_us: u64, is_congested: bool) {
        let state = self.ingresses.get_peer(peer);
        (state.measured_rtt_us, state.is_congested) = (rtt_us, is_congested);
    }

    /// Sets the bytes of requests that the link to `peer` takes until the next call. Further new requests are
    /// refused. `None` is no limit.
    pub fn set_link_allowance(&mut self, peer: NodeId, allowance_bytes: Option<usize>) {
        self.ingresses.get_peer(peer).allowance_bytes = allowance_bytes;
    }

    /// Accepts a request of a local `caller`, which gets exactly one [`RouterOutput::Result`].
    pub fn submit_request(&mut self, now: Now, caller: C, request: ShardRequest, timeout_us: u64) {
        self.metrics.submitted_count += 1;
        let timeout_us = timeout_us + u64::from(request.wait_ms) * 1000;
        self.admit_request(now.monotonic_us, Origin::Caller(caller), request, timeout_us, 0);
    }

    /// Handles a message from the router of `sender`.
    pub fn handle_message(&mut self, now: Now, sender: NodeId, message: Bytes) {
        let now_us = now.monotonic_us;
        let Ok((header, payload)) = decode_message(message) else {
            self.metrics.malformed_count += 1;
            return;
        };
        let peer = self.ingresses.get_peer(sender);
        (peer.last_message_us, peer.is_suspect) = (now_us, false);
        match header {
            Header::Replica(shard) => self.outputs.push(RouterOutput::ReplicaMessage(sender, shard, payload)),
            Header::Request { token, relay, route, allows_follower, wait_ms } => {
                let request = ShardRequest { route, allows_follower, wait_ms, operation: payload };
                self.handle_request(now_us, ReplyAddress { node: sender, token }, relay, request);
            }
            Header::Done { token, leader } => self.handle_result(now_us, sender, token, leader, payload),
            Header::NotLeader { token, leader } => self.handle_not_leader(now_us, sender, token, leader),
            Header::Moved { token, forwarding } => self.handle_moved(now_us, sender, token, forwarding),
            Header::ResultFollows { token } => {
                if let Some(pending) = self.pending.get_mut(&token) {
                    pending.resend_at_us = now_us + LARGE_RESULT_US;
                }
            }
            Header::QueryGroup(shard) => {
                if let Some(view) = self.shards.get(&shard).and_then(|state| state.local_view.clone()) {
                    self.send_header(sender, &Header::Group(shard, view));
                }
            }
            Header::Group(shard, view) => self.handle_group(now_us, sender, shard, &view),
            Header::Ping => self.send_header(sender, &Header::Pong),
            Header::Pong => {}
        }
    }

    /// Handles the `reply` of this node's replica to the request from `address`.
    pub fn handle_replica_reply(&mut self, now: Now, address: ReplyAddress, reply: ShardReply) {
        let (now_us, ReplyAddress { node, token }) = (now.monotonic_us, address);
        match reply {
            _ if node != self.node => {
                self.outputs.push(RouterOutput::Send(node, encode_reply(token, &reply)))
            }
            ShardReply::Done(result) => self.handle_result(now_us, node, token, None, result),
            ShardReply::NotLeader(leader) => self.handle_not_leader(now_us, node, token, leader),
            ShardReply::Moved(forwarding) => self.handle_moved(now_us, node, token, forwarding),
        }
    }

    /// Handles the loss of the connection to `peer`, and with it the loss of the requests sent there.
    pub fn handle_peer_disconnected(&mut self, now: Now, peer: NodeId) {
        let now_us = now.monotonic_us;
        if peer.get_region() != self.node.get_region() {
            self.suspect_ingress(now_us, peer);
        }
        let tokens = self.find_tokens(|pending| pending.target == Target::Replica(peer));
        for token in tokens {
            self.handle_not_leader(now_us, peer, token, None);
        }
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Now) {
        while let Some(tokens) = self.timers.pop_due_tokens(now.monotonic_us) {
            for token in tokens {
                self.check_request(now.monotonic_us, token);
            }
        }
        for peer in self.ingresses.take_ping_targets(now.monotonic_us, PING_INTERVAL_US) {
            self.send_header(peer, &Header::Ping);
        }
    }

    /// Returns the time at which [`Self::handle_timeout`] has work.
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        self.timers.get_next_deadline_us()
    }

    /// Returns the actions that the inputs so far require, in order.
    pub fn take_outputs(&mut self) -> Vec<RouterOutput<C>> {
        std::mem::take(&mut self.outputs)
    }

    /// Returns the counters.
    pub fn get_metrics(&self) -> RouterMetrics {
        RouterMetrics { pending_count: self.pending.len() as u64, ..self.metrics }
    }

    fn handle_request(
        &mut self,
        now_us: u64,
        address: ReplyAddress,
        relay: Option<Relay>,
        request: ShardRequest,
    ) {
        let Some(Relay { timeout_ms, hop_count }) = relay else {
            if self.shards.get(&request.route.shard).is_some_and(|state| state.local_view.is_some()) {
                self.outputs.push(RouterOutput::Request(address, request));
            } else {
                self.send_header(address.node, &Header::NotLeader { token: address.token, leader: None });
            }
            return;
        };
        if hop_count <= MAX_HOP_COUNT && self.relayed_addresses.insert(address) {
            self.metrics.relayed_count += 1;
            self.admit_request(
                now_us,
                Origin::Gateway(address),
                request,
                u64::from(timeout_ms) * 1000,
                hop_count,
            );
        }
    }

    fn admit_request(
        &mut self,
        now_us: u64,
        origin: Origin<C>,
        request: ShardRequest,
        timeout_us: u64,
        hop_count: u8,
    ) {
        let target = self.choose_target(request.route.shard, request.allows_follower, 0);
        let gateway = if let Origin::Gateway(address) = origin { Some(address.node) } else { None };
        let ingress = if let Target::Ingress(peer) = target { Some(peer) } else { None };
        let congested_peer = gateway.into_iter().chain(ingress).find(|&peer| {
            let state = self.ingresses.get_peer(peer);
            state.is_congested || (ingress == Some(peer) && state.allowance_bytes == Some(0))
        });
        let share_bytes = self.share_bytes[get_share_index(&request)];
        let refusal = match congested_peer {
            _ if self.pending_bytes + share_bytes / 2 >= self.config.max_pending_bytes => Some(format!(
                "node {} holds {} bytes of pending requests, and the database's {share_bytes} are its whole \
                 share of max_pending_bytes {}",
                self.node, self.pending_bytes, self.config.max_pending_bytes
            )),
            Some(peer) => Some(format!("the link from node {} to node {peer} is congested", self.node)),
            None => None,
        };
        if let Some(message) = refusal {
            self.metrics.refused_count += 1;
            return self.deliver_result(origin, None, encode_unknown(UnknownReason::Overloaded, message));
        }
        let token = self.next_token;
        self.next_token += 1;
        self.pending_bytes += get_memory_bytes(&request);
        self.share_bytes[get_share_index(&request)] += get_memory_bytes(&request);
        let deadline_us = now_us + timeout_us;
        let (send_count, resend_at_us, check_at_us) = (0, 0, u64::MAX);
        let pending = Pending {
            origin,
            request,
            hop_count,
            deadline_us,
            target,
            send_count,
            resend_at_us,
            check_at_us,
        };
        self.pending.insert(token, pending);
        self.retry_budget.record_request();
        self.transmit_request(now_us, token, target);
    }

    fn choose_target(&mut self, shard: ShardId, allows_follower: bool, send_count: u32) -> Target {
        let state = self.shards.entry(shard).or_default();
        let rotation = send_count as usize;
        if shard.get_region() != self.node.get_region() && state.local_view.is_none() {
            let ingress = self.ingresses.choose_ingress(shard, state, self.config.prefers_leader, rotation);
            return ingress.map_or(Target::Parked, Target::Ingress);
        }
        // The leader's state is the freshest, so an eventual read uses a follower only if it is in another
        // region or does not answer.
        let is_leader_near = state.leader.is_some_and(|leader| leader.get_region() == self.node.get_region());
        let replica = match (allows_follower, send_count) {
            (true, 0) if !is_leader_near && state.local_view.is_some() => Some(self.node),
            (true, _) if state.leader.is_none() || send_count % 2 == 1 => {
                (rotation / 2).checked_rem(state.members.len()).map(|index| state.members[index])
            }
            _ => state.leader,
        };
        match replica {
            Some(node) if node != self.node || state.local_view.is_some() => Target::Replica(node),
            _ => Target::Parked,
        }
    }

    fn resend_request(&mut self, now_us: u64, token: u64) {
        let Pending { ref request, send_count, .. } = self.pending[&token];
        let target = self.choose_target(request.route.shard, request.allows_follower, send_count);
        self.transmit_request(now_us, token, target);
    }

    fn transmit_request(&mut self, now_us: u64, token: u64, target: Target) {
        let pending = self.pending.get_mut(&token).expect("only a pending request is transmitted");
        let request = &pending.request;
        let wait_us = u64::from(request.wait_ms) * 1000;
        let (peer, relay, base_timeout_us, hold_us) = match target {
            Target::Parked => return self.park_request(now_us, token),
            Target::Replica(peer) if request.allows_follower => (peer, None, RELAY_MARGIN_US, 0),
            Target::Replica(peer) if peer.get_region() == self.node.get_region() => {
                (peer, None, DIRECT_RESEND_US, wait_us)
            }
            Target::Replica(peer) => (peer, None, DIRECT_RESEND_US / 2, wait_us),
            Target::Ingress(peer) => {
                let timeout_ms =
                    u32::try_from(pending.deadline_us.saturating_sub(now_us) / 1000).unwrap_or(u32::MAX);
                let relay = Relay { timeout_ms, hop_count: pending.hop_count + 1 };
                let mut hold_us = wait_us.min(LONG_POLL_CHECK_US);
                if let Some(allowance_bytes) = &mut self.ingresses.get_peer(peer).allowance_bytes {
                    *allowance_bytes = allowance_bytes.saturating_sub(request.operation.len());
                    hold_us += BOTTLENECK_MARGIN_US;
                }
                (peer, Some(relay), RELAY_MARGIN_US, hold_us)
            }
        };
        self.outputs.push(if peer == self.node {
            RouterOutput::Request(ReplyAddress { node: peer, token }, request.clone())
        } else {
            RouterOutput::Send(peer, encode_request(token, relay, request))
        });
        let rtt_us = self.ingresses.get_rtt_us(peer);
        let transfer_us = request.operation.len() as u64 * TRANSFER_NS_PER_BYTE / 1000;
        let backoff_us = (base_timeout_us + transfer_us) << pending.send_count.min(MAX_BACKOFF_EXPONENT);
        self.metrics.retransmitted_count += u64::from(pending.send_count > 0);
        pending.send_count += 1;
        pending.target = target;
        pending.resend_at_us = now_us + rtt_us + hold_us + backoff_us;
        self.schedule_check(now_us, token);
    }

    fn park_request(&mut self, now_us: u64, token: u64) {
        let pending = self.pending.get_mut(&token).expect("only a pending request is parked");
        let shard = pending.request.route.shard;
        pending.target = Target::Parked;
        pending.resend_at_us =
            now_us + if pending.request.allows_follower { QUERY_INTERVAL_US } else { DIRECT_RESEND_US };
        self.schedule_check(now_us, token);
        self.query_group(now_us, shard);
    }

    /// Ensures that a timer fires when the request next needs attention.
    fn schedule_check(&mut self, now_us: u64, token: u64) {
        let min_check_us = now_us + self.pending.len() as u64 * CHECK_SPACING_US;
        let pending = self.pending.get_mut(&token).expect("only a pending request has a timer");
        let next_query_us = match pending.target {
            Target::Ingress(_) => u64::MAX,
            Target::Replica(_) if pending.request.wait_ms > 0 => now_us + LONG_POLL_CHECK_US,
            Target::Replica(peer) => now_us + self.ingresses.get_rtt_us(peer) + LEADER_SILENCE_US / 2,
            Target::Parked => now_us + 2 * QUERY_INTERVAL_US,
        };
        let check_at_us = next_query_us.max(min_check_us).min(pending.resend_at_us).min(pending.deadline_us);
        if check_at_us < pending.check_at_us {
            pending.check_at_us = check_at_us;
            self.timers.schedule_token(check_at_us, token);
        }
    }

    fn check_request(&mut self, now_us: u64, token: u64) {
        let Some(pending) = self.pending.get_mut(&token).filter(|pending| pending.check_at_us <= now_us)
        else {
            return;
        };
        pending.check_at_us = u64::MAX;
        let (shard, target) = (pending.request.route.shard, pending.target);
        if pending.deadline_us <= now_us {
            return self.expire_request(token);
        }
        if pending.resend_at_us > now_us {
            self.schedule_check(now_us, token);
        } else if let Target::Ingress(peer) = target
            && let state = self.ingresses.get_peer(peer)
            && !state.is_suspect
            && let margin_us = RELAY_MARGIN_US + state.allowance_bytes.map_or(0, |_| 2 * BOTTLENECK_MARGIN_US)
            && state.last_message_us + margin_us <= now_us
        {
            self.suspect_ingress(now_us, peer);
        } else if let Target::Ingress(peer) | Target::Replica(peer) = target
            && let state = self.ingresses.get_peer(peer)
            && !state.is_suspect
            && (state.is_congested
                || state.allowance_bytes == Some(0)
                || !self.retry_budget.try_acquire_retry(now_us))
        {
            // The request is probably still queued. Copies would sustain the overload after its cause ends.
            pending.resend_at_us = now_us + RELAY_MARGIN_US;
            self.schedule_check(now_us, token);
        } else if let Some(neighbor) = self.choose_detour(token) {
            self.transmit_request(now_us, token, Target::Ingress(neighbor));
        } else {
            self.resend_request(now_us, token);
        }
        let is_leader_silent =
            self.shards.entry(shard).or_default().last_reply_us + LEADER_SILENCE_US <= now_us;
        if target == Target::Parked || (matches!(target, Target::Replica(_)) && is_leader_silent) {
            self.query_group(now_us, shard);
        }
    }

    /// Returns a neighbor through which to repeat an unanswered request to a system database. This node learns the
    /// topology from such requests, so its own may be too old to name any node of their shard.
    fn choose_detour(&mut self, token: u64) -> Option<NodeId> {
        let Pending { origin, request, target, .. } = &self.pending[&token];
        let is_unanswered = match *target {
            Target::Ingress(peer) => {
                peer.get_region() != self.node.get_region() && self.ingresses.get_peer(peer).is_suspect
            }
            Target::Parked | Target::Replica(_) => true,
        };
        let is_eligible =
            is_unanswered && matches!(origin, Origin::Caller(_)) && request.route.database.is_system();
        is_eligible.then(|| self.ingresses.choose_neighbor())?
    }

    fn expire_request(&mut self, token: u64) {
        let Pending { origin, request, target, .. } =
            self.remove_request(token).expect("the request is pending");
        self.metrics.timeout_count += 1;
        let shard = request.route.shard;
        let result = match target {
            Target::Parked => {
                encode_unknown(UnknownReason::Unavailable, format!("shard {shard} has no reachable leader"))
            }
            Target::Replica(peer) | Target::Ingress(peer) => encode_unknown(
                UnknownReason::Timeout,
                format!("shard {shard} did not answer through node {peer} before the deadline"),
            ),
        };
        self.deliver_result(origin, None, result);
    }

    /// Avoids `peer` until it sends a message, and sends its requests through another ingress.
    fn suspect_ingress(&mut self, now_us: u64, peer: NodeId) {
        if !std::mem::replace(&mut self.ingresses.get_peer(peer).is_suspect, true) {
            for token in self.find_tokens(|pending| pending.target == Target::Ingress(peer)) {
                self.resend_request(now_us, token);
            }
        }
    }

    /// Asks the members of `shard` who leads, unless a query is recent.
    fn query_group(&mut self, now_us: u64, shard: ShardId) {
        let state = self.shards.entry(shard).or_default();
        if now_us < state.next_query_us {
            return;
        }
        let min_rtt_us = state.members.iter().map(|&member| self.ingresses.get_rtt_us(member)).min();
        state.next_query_us = now_us + QUERY_INTERVAL_US + min_rtt_us.unwrap_or(0);
        let (members, local_view) = (state.list_query_targets(), state.local_view.clone());
        for member in members {
            if member != self.node {
                self.send_header(member, &Header::QueryGroup(shard));
            }
        }
        if let Some(view) = local_view {
            self.handle_group(now_us, self.node, shard, &view);
        }
    }

    fn handle_group(&mut self, now_us: u64, sender: NodeId, shard: ShardId, view: &GroupView) {
        let state = self.shards.entry(shard).or_default();
        if state.merge_view(sender, view) {
            self.redirect_requests(now_us, shard);
        }
    }

    /// Sends the direct requests of `shard` to its new leader, in arrival order.
    fn redirect_requests(&mut self, now_us: u64, shard: ShardId) {
        let state = self.shards.entry(shard).or_default();
        let new_target = state.leader.map_or(Target::Parked, Target::Replica);
        let tokens = self.find_tokens(|pending| {
            let is_direct = !matches!(pending.target, Target::Ingress(_));
            pending.request.route.shard == shard && is_direct && pending.target != new_target
        });
        for token in tokens {
            // A resend can learn of yet another leader, which redirects the remaining requests itself.
            if self.pending[&token].target != new_target {
                self.resend_request(now_us, token);
            }
        }
    }

    fn handle_result(
        &mut self,
        now_us: u64,
        sender: NodeId,
        token: u64,
        leader: Option<NodeId>,
        result: Bytes,
    ) {
        let Some(Pending { origin, request, target, .. }) = self.remove_request(token) else { return };
        let state = self.shards.entry(request.route.shard).or_default();
        match target {
            Target::Ingress(_) if state.local_view.is_none() => state.leader = leader.or(state.leader),
            _ if state.leader == Some(sender) => state.last_reply_us = now_us,
            _ => {}
        }
        let known_leader = state.leader;
        self.deliver_result(origin, known_leader, result);
    }

    fn handle_not_leader(&mut self, now_us: u64, sender: NodeId, token: u64, leader: Option<NodeId>) {
        let Some(pending) =
            self.pending.get(&token).filter(|pending| pending.target == Target::Replica(sender))
        else {
            return;
        };
        let state = self.shards.entry(pending.request.route.shard).or_default();
        if state.leader == Some(sender) {
            state.leader = None;
            // The hint of a replica in another region saves a slow query. In the region, a query is quick and
            // its term prevents a loop between two stale hints.
            if sender.get_region() != self.node.get_region() && leader.is_some_and(|leader| leader != sender)
            {
                state.leader = leader;
                return self.redirect_requests(now_us, pending.request.route.shard);
            }
        }
        if state.leader.is_some() {
            let target = state.leader.filter(|&node| node != self.node || state.local_view.is_some());
            self.transmit_request(now_us, token, target.map_or(Target::Parked, Target::Replica));
        } else {
            self.park_request(now_us, token);
        }
    }

    fn handle_moved(&mut self, now_us: u64, sender: NodeId, token: u64, forwarding: Forwarding) {
        let Some(pending) =
            self.pending.get_mut(&token).filter(|pending| pending.target == Target::Replica(sender))
        else {
            return;
        };
        self.pending_bytes -= get_memory_bytes(&pending.request);
        self.share_bytes[get_share_index(&pending.request)] -= get_memory_bytes(&pending.request);
        pending.request.follow_forwarding(forwarding);
        self.pending_bytes += get_memory_bytes(&pending.request);
        self.share_bytes[get_share_index(&pending.request)] += get_memory_bytes(&pending.request);
        pending.send_count = 0;
        pending.hop_count = pending.hop_count.saturating_add(1).min(MAX_HOP_COUNT);
        if pending.hop_count < MAX_HOP_COUNT {
            self.resend_request(now_us, token)
        } else {
            self.expire_request(token)
        }
    }

    fn remove_request(&mut self, token: u64) -> Option<Pending<C>> {
        let pending = self.pending.remove(&token)?;
        self.pending_bytes -= get_memory_bytes(&pending.request);
        self.share_bytes[get_share_index(&pending.request)] -= get_memory_bytes(&pending.request);
        Some(pending)
    }

    fn deliver_result(&mut self, origin: Origin<C>, leader: Option<NodeId>, result: Bytes) {
        match origin {
            Origin::Caller(caller) => self.outputs.push(RouterOutput::Result(caller, result)),
            Origin::Gateway(address @ ReplyAddress { node, token }) => {
                self.relayed_addresses.remove(&address);
                if result.len() > LARGE_RESULT_BYTES {
                    self.send_header(node, &Header::ResultFollows { token });
                }
                self.outputs
                    .push(RouterOutput::Send(node, Header::Done { token, leader }.encode_message(&result)));
            }
        }
    }

    fn send_header(&mut self, peer: NodeId, header: &Header) {
        self.outputs.push(RouterOutput::Send(peer, header.encode_message(&[])));
    }

    /// Returns, in arrival order, the tokens of the pending requests that satisfy `predicate`.
    fn find_tokens(&self, predicate: impl Fn(&Pending<C>) -> bool) -> Vec<u64> {
        let mut tokens: Vec<u64> =
            self.pending.iter().filter(|(_, pending)| predicate(pending)).map(|(&token, _)| token).collect();
        tokens.sort_unstable();
        tokens
    }
}
