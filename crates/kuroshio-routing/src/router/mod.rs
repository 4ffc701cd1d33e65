//! The state machine that tracks each request from its arrival to its result.

mod acknowledgments;
mod admission;
mod backlog;
mod credits;
mod hedging;
mod leaders;
mod memory;
mod read_offload;
mod replies;
mod request_queries;
mod silence;
mod timeouts;
mod traces;
mod transit;
mod transmission;

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use kuroshio_admission::{ByteBudget, TokenShares};
use kuroshio_proto::{
    NodeId, Now, OperationResult, ProtocolVersion, RegionId, ReplyAddress, Route, ShardId, ShardRequest,
    Unknown, UnknownReason, codec,
};
use serde::{Deserialize, Serialize};

use self::acknowledgments::UnacknowledgedRequests;
use self::backlog::Backlog;
use self::credits::Credits;
pub use self::memory::SilentTotals;
use self::memory::{MemoryCharge, PendingMemory};
use self::request_queries::RequestQueries;
use self::traces::PendingTrace;
use self::transit::{Announcement, OutgoingRequest, OutgoingResults};
use crate::attempts::{Attempts, Hop};
use crate::leader_table::LeaderTable;
use crate::message::{Header, MessageId, OutgoingMessage, RouterMessage};
use crate::path_table::{Detour, PathTable, RelayScope};
use crate::read_meter::ReadMeter;
use crate::read_planner::{ReadOffloadConfig, ReadPlanner};
use crate::retry_budget::RetryBudget;
use crate::timer_queue::TimerQueue;
use crate::token_map::TokenMap;

/// The time beyond the round trip after which a relayed request is sent again.
const RELAY_MARGIN_US: u64 = 100_000;
/// The additional retransmission timeout on a link with a bottleneck, for its queue.
const OVERLOAD_MARGIN_US: u64 = 200_000;
/// The interval at which a request that waits by design, such as a feed poll, checks its path.
const LONG_POLL_CHECK_US: u64 = 2_000_000;
/// The time beyond its wait for the read barrier of a system database's poll, which may cross regions.
const SYSTEM_POLL_MARGIN_US: u64 = 500_000;
/// The interval between queries about one shard, beyond the round trip to its members.
const QUERY_INTERVAL_US: u64 = 10_000;
/// The bound on relays, which ends a loop between routers with stale views.
const MAX_HOP_COUNT: u8 = 8;

/// The settings of a [`Router`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RouterConfig {
    /// The number of nodes in each other region to which this node keeps a link.
    pub ingress_count: usize,
    /// Whether a request goes to the shard's leader if that is one of the ingresses, which saves the hop
    /// inside the home region, 0.3 to 0.7 ms. It is off because it spreads a gateway's traffic over three times
    /// as many links, whose emptier packets cost more CPU; turn it on where CPU is plentiful
    /// (`journal/decisions/routing.md`).
    pub prefers_leader: bool,
    /// The memory of pending requests above which new ones are refused. A database may hold twice the memory that
    /// is still free, so an overloaded one leaves a third to the others.
    #[serde(skip)]
    pub max_pending_bytes: usize,
    /// Raises the credits of an idle flow. It is 0, except in tests that need many requests on a leader that answers none.
    #[serde(skip)]
    pub min_allowance: u32,
}

impl Default for RouterConfig {
    fn default() -> Self {
        Self { ingress_count: 3, prefers_leader: false, max_pending_bytes: 256 << 20, min_allowance: 0 }
    }
}

/// An action that the router's host performs. `C` identifies a local caller.
#[derive(Debug, PartialEq, Eq)]
pub enum RouterOutput<C> {
    /// Send the message to the router of the node.
    Send(NodeId, OutgoingMessage),
    /// Remove the message from the send queue to the node, unless its transfer has begun.
    Withdraw(NodeId, MessageId),
    /// Give the request to this node's replica of its shard.
    Request(ReplyAddress, ShardRequest),
    /// Tell this node's replica of the shard that a router has requests which the leader has not answered.
    LeaderQuery(ShardId),
    /// Answer each of these requests that this node's replica of the shard does not hold, with a `NotLeader` that names this node.
    RequestQuery(ShardId, Vec<ReplyAddress>),
    /// Start a read replica of the database on this node, or extend its life.
    KeepReadReplica(Route),
    /// Give the request to this node's read replica of its database, or answer `NotLeader`.
    ReadReplicaRequest(ReplyAddress, ShardRequest),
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
    /// Requests that were answered through a [`Detour`].
    pub detoured_count: u64,
    /// Reads that a read server answered in place of the leader.
    pub offloaded_read_count: u64,
    /// Reads that a read server refused, or did not answer in time.
    pub returned_read_count: u64,
    /// Probes sent.
    pub probe_count: u64,
    /// Transmissions after the first of a request.
    pub retransmitted_count: u64,
    /// Those that were copies of an attempt through a late relay.
    pub hedged_count: u64,
    /// Requests refused for lack of memory.
    pub refused_count: u64,
    /// Requests that got no credit before their deadline.
    pub shed_count: u64,
    /// Requests that waited for a credit.
    pub queued_count: u64,
    /// Requests that reached their deadline.
    pub timeout_count: u64,
    /// Requests without a result.
    pub pending_count: u64,
}

impl std::iter::Sum for RouterMetrics {
    fn sum<I: Iterator<Item = Self>>(metrics: I) -> Self {
        metrics.fold(Self::default(), |sum, addend| Self {
            submitted_count: sum.submitted_count + addend.submitted_count,
            relayed_count: sum.relayed_count + addend.relayed_count,
            detoured_count: sum.detoured_count + addend.detoured_count,
            offloaded_read_count: sum.offloaded_read_count + addend.offloaded_read_count,
            returned_read_count: sum.returned_read_count + addend.returned_read_count,
            probe_count: sum.probe_count + addend.probe_count,
            retransmitted_count: sum.retransmitted_count + addend.retransmitted_count,
            hedged_count: sum.hedged_count + addend.hedged_count,
            refused_count: sum.refused_count + addend.refused_count,
            shed_count: sum.shed_count + addend.shed_count,
            queued_count: sum.queued_count + addend.queued_count,
            timeout_count: sum.timeout_count + addend.timeout_count,
            pending_count: sum.pending_count + addend.pending_count,
        })
    }
}

enum Origin<C> {
    Caller(C),
    Gateway(ReplyAddress),
}

impl<C> Origin<C> {
    /// Returns the node to which the router of `node` returns the result.
    fn get_gateway(&self, node: NodeId) -> NodeId {
        match self {
            Self::Caller(_) => node,
            Self::Gateway(address) => address.node,
        }
    }
}

/// The latest transmission of a request.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Target {
    /// The request waits for a credit or a link.
    Queued,
    /// The request waits for a leader or an ingress to be known.
    Parked,
    Sent(Hop),
}

impl Target {
    fn from_replica(node: NodeId) -> Self {
        Self::Sent(Hop::Replica(node))
    }
}

struct Pending<C> {
    origin: Origin<C>,
    request: ShardRequest,
    charge: MemoryCharge,
    hop_count: u8,
    scope: RelayScope,
    arrival_us: u64,
    deadline_us: u64,
    /// The time at which a poll's `wait_ms` ends.
    wait_end_us: u64,
    target: Target,
    attempts: Attempts,
    /// The node of `target`, while the request counts among the unanswered reads of that read server.
    read_server: Option<NodeId>,
    /// Whether `target` had no memory for the request, so that `resend_at_us` is the end of a backoff.
    is_refused: bool,
    /// For a queued request, the time at which it ends.
    resend_at_us: u64,
    /// The time of the request's live timer. A timer that fires earlier is stale.
    check_at_us: u64,
    outgoing: Option<Box<OutgoingRequest>>,
    announcement: Option<Announcement>,
    /// `None` unless the request `is_traced`, and has been sent.
    trace: Option<Box<PendingTrace>>,
}

/// Routes the requests of one node. See the crate documentation.
pub struct Router<C> {
    node: NodeId,
    config: RouterConfig,
    /// See [`Self::set_knows_removed_nodes`].
    knows_removed_nodes: bool,
    cluster_version: ProtocolVersion,
    /// Tokens increase in arrival order.
    next_token: u64,
    pending: TokenMap<Pending<C>>,
    memory: PendingMemory,
    /// The gateways' addresses of the pending requests, which identify retransmissions.
    relayed_addresses: HashSet<ReplyAddress, FixedState>,
    unacknowledged_requests: UnacknowledgedRequests,
    outgoing_results: OutgoingResults,
    result_budget: Option<Arc<ByteBudget>>,
    is_caller_cancelled: fn(&C) -> bool,
    timers: TimerQueue,
    retry_budget: RetryBudget,
    credits: Credits,
    backlog: Backlog,
    request_queries: RequestQueries,
    shards: LeaderTable,
    paths: PathTable,
    read_offload: ReadOffloadConfig,
    read_meter: ReadMeter,
    read_planner: ReadPlanner,
    read_replica_candidates: Vec<NodeId>,
    outputs: Vec<RouterOutput<C>>,
    metrics: RouterMetrics,
}

/// Returns the time for which `request` may be unanswered by design before its path is checked. The polls of system
/// databases are short and never stop, so a check during each would be most of an idle cluster's traffic.
fn get_poll_check_us(request: &ShardRequest) -> u64 {
    let wait_us = u64::from(request.wait_ms) * 1000;
    match wait_us > 0 && request.route.database.is_system() {
        true => wait_us + SYSTEM_POLL_MARGIN_US,
        false => wait_us.min(LONG_POLL_CHECK_US),
    }
}

fn encode_unknown(reason: UnknownReason, message: String) -> Bytes {
    codec::encode(&OperationResult::Err(Unknown::new(reason, message).into()))
}

impl<C> Router<C> {
    /// Creates the router of `node`. `first_token` must be random on every start: it keeps a late reply to the
    /// previous process from matching a request of this one.
    pub fn new(node: NodeId, config: RouterConfig, first_token: u64) -> Self {
        let mut router = Self {
            node,
            memory: PendingMemory::new(config.max_pending_bytes),
            paths: PathTable::new(node, &config),
            config,
            knows_removed_nodes: true,
            cluster_version: ProtocolVersion::LATEST,
            next_token: first_token,
            pending: TokenMap::default(),
            relayed_addresses: HashSet::default(),
            unacknowledged_requests: UnacknowledgedRequests::default(),
            outgoing_results: OutgoingResults::default(),
            result_budget: None,
            is_caller_cancelled: |_| false,
            timers: TimerQueue::default(),
            retry_budget: RetryBudget::default(),
            credits: Credits::default(),
            backlog: Backlog::default(),
            request_queries: RequestQueries::default(),
            shards: LeaderTable::default(),
            read_offload: ReadOffloadConfig::default(),
            read_meter: ReadMeter::default(),
            read_planner: ReadPlanner::default(),
            read_replica_candidates: Vec::new(),
            outputs: Vec::new(),
            metrics: RouterMetrics::default(),
        };
        router.configure_read_offload(ReadOffloadConfig::default(), Vec::new());
        router
    }

    /// Sets the `nodes` of `region`, and returns those to which the host should keep a warm link.
    pub fn set_region(&mut self, region: RegionId, nodes: &[NodeId]) -> Vec<NodeId> {
        self.paths.set_region(region, nodes)
    }

    /// Sets the configured round-trip time between two regions.
    pub fn set_region_rtt(&mut self, from: RegionId, to: RegionId, rtt_us: u64) {
        self.paths.set_region_rtt(from, to, rtt_us);
    }

    /// Records the measured round-trip time to `peer` (0 if unknown) and whether the link is congested. New
    /// requests for a congested link wait.
    pub fn set_link_status(&mut self, peer: NodeId, rtt_us: u64, is_congested: bool) {
        let state = self.paths.get_peer(peer);
        (state.measured_rtt_us, state.is_congested) = (rtt_us, is_congested);
    }

    /// Sets the bytes of requests that the link to `peer` takes until the next call. Further new requests wait.
    /// `None` is no limit.
    pub fn set_link_allowance(&mut self, peer: NodeId, allowance_bytes: Option<usize>) {
        self.paths.get_peer(peer).allowance_bytes = allowance_bytes;
    }

    /// Sets whether the host refuses the connections of all removed nodes, which it learns from the catalog. Until it
    /// does, any peer may be one. The router then relays nothing and answers no ping, so gateways use another ingress. Of
    /// its replicas, only that of the catalog gets peers' requests, because a new cluster starts from there.
    pub fn set_knows_removed_nodes(&mut self, knows_removed_nodes: bool) {
        self.knows_removed_nodes = knows_removed_nodes;
    }

    /// Sets the version whose messages all nodes understand.
    pub fn set_cluster_version(&mut self, version: ProtocolVersion) {
        self.cluster_version = version;
    }

    /// Handles a message from the router of `sender`.
    pub fn handle_message(
        &mut self,
        now: Now,
        sender: NodeId,
        RouterMessage(header, payload): RouterMessage,
    ) {
        let now_us = now.monotonic_us;
        if let Header::Group(shard, _) = header
            && self.paths.has_failed(sender)
        {
            // A member that was paused too must show anew that it reaches the leader.
            self.shards.entry(shard).or_default().paths.record_member_view(now_us, sender, None);
        }
        if matches!(header, Header::NotLeader { .. } | Header::Moved { .. } | Header::Group(..)) {
            self.paths.get_peer(sender).record_answer(now_us);
        }
        match header {
            Header::Request { relay, request: ShardRequest { route, .. }, .. }
                if !self.knows_removed_nodes && (relay.is_some() || route.shard != ShardId::CATALOG) => {}
            Header::Ping(_) | Header::ReadServers(..) if !self.knows_removed_nodes => {}
            Header::Request { token, relay, request } => {
                let request = ShardRequest { operation: payload, ..request };
                self.handle_request(now_us, ReplyAddress { node: sender, token }, relay, request);
            }
            Header::Done { token, report } => self.handle_result(now_us, sender, token, report, payload),
            Header::DoneWithGrant { token, report, grant } => {
                self.record_grant(sender, token, grant);
                self.handle_result(now_us, sender, token, report, payload)
            }
            Header::QueryRequests(shard, tokens) => self.handle_request_query(sender, shard, tokens),
            Header::NotLeader { token, leader } => self.handle_not_leader(now_us, sender, token, leader),
            Header::Moved { token, forwarding } => self.handle_moved(now_us, sender, token, forwarding),
            Header::Acknowledgment { token } => self.handle_acknowledgment(now_us, sender, token),
            Header::ResultFollows { token } => self.handle_announcement(now_us, sender, token),
            Header::CancelResult { token } => {
                self.outputs.push(RouterOutput::Withdraw(sender, MessageId::Result(token)))
            }
            Header::QueryGroup(shard) => self.handle_group_query(now_us, sender, shard),
            Header::Group(shard, view) => self.handle_group(now_us, sender, shard, &view),
            Header::ReadReport(route, report) => self.handle_read_report(now_us, sender, route, report),
            Header::ReadServers(route, replicas) => self.handle_read_servers(now_us, route, &replicas),
            Header::Stopping => self.paths.get_peer(sender).stopping_us = Some(now_us),
            Header::Ping(probe) => {
                let onward_path =
                    probe.destination.and_then(|region| self.paths.report_onward_path(now_us, region));
                self.send_header(sender, &Header::Pong(probe, onward_path));
            }
            Header::Pong(probe, onward_path) => {
                let lacks_path = |paths: &PathTable| {
                    probe.destination.is_some_and(|region| paths.lacks_onward_path(now_us, sender, region))
                };
                let lacked_path = lacks_path(&self.paths);
                self.paths.handle_pong(now_us, sender, probe, onward_path);
                if !lacked_path && lacks_path(&self.paths) {
                    self.reroute_requests(now_us);
                }
            }
        }
    }

    /// Tells `peer` to prefer other relays, because this process ends soon.
    pub fn announce_stop(&mut self, peer: NodeId) {
        self.send_header(peer, &Header::Stopping);
    }

    /// Handles the loss of the connection to `peer`, and with it the loss of the requests sent there.
    pub fn handle_peer_disconnected(&mut self, now: Now, peer: NodeId) {
        let now_us = now.monotonic_us;
        let is_announced = |pending: &Pending<C>| {
            pending.announcement.is_some_and(|announcement| announcement.sender == peer)
        };
        for token in self.find_tokens(is_announced) {
            self.pending.get_mut(&token).expect("found above").announcement = None;
            self.schedule_check(now_us, token);
        }
        // In the region, the cause is usually the end of the process, and an election is quicker than another path.
        if peer.get_region() != self.node.get_region() {
            self.avoid_peer(now_us, peer);
        }
        let tokens = self.find_tokens(|pending| pending.target == Target::from_replica(peer));
        for token in tokens {
            self.handle_not_leader(now_us, peer, token, None);
        }
    }

    /// Returns the actions that the inputs so far require, in order.
    pub fn take_outputs(&mut self) -> Vec<RouterOutput<C>> {
        self.serve_credited_queues();
        for (peer, probe) in self.paths.take_probes() {
            self.metrics.probe_count += 1;
            self.send_header(peer, &Header::Ping(probe));
        }
        std::mem::take(&mut self.outputs)
    }

    /// Sets the pending bytes of the other routers that share [`RouterConfig::max_pending_bytes`].
    pub fn set_other_router_bytes(&mut self, size_bytes: usize) {
        self.memory.other_router_bytes = size_bytes;
    }

    /// Shares `totals` with the node's other routers. It must precede the first request.
    pub fn set_silent_totals(&mut self, totals: Arc<SilentTotals>) {
        self.memory.silent_totals = totals;
    }

    /// Shares `token_shares` with the node's other routers. It must precede the first request.
    pub fn set_token_shares(&mut self, token_shares: TokenShares) {
        self.memory.token_shares = token_shares;
    }

    /// Makes the router refuse the relayed reads whose results exceed their gateway's share of `budget`.
    pub fn set_result_budget(&mut self, budget: Arc<ByteBudget>) {
        self.result_budget = Some(budget);
    }

    /// Returns the memory of the pending requests.
    pub fn get_pending_bytes(&self) -> usize {
        self.memory.total_bytes
    }

    /// Returns the counters.
    pub fn get_metrics(&self) -> RouterMetrics {
        RouterMetrics { pending_count: self.pending.len() as u64, ..self.metrics }
    }

    /// Returns the detours that have recently returned a result.
    pub fn list_detours(&self, now: Now) -> Vec<Detour> {
        self.paths.list_detours(now.monotonic_us)
    }

    /// Returns the other regions with an ingress that has not failed.
    pub fn list_reachable_regions(&self) -> BTreeSet<RegionId> {
        self.paths.list_reachable_regions()
    }

    fn send_header(&mut self, peer: NodeId, header: &Header) {
        self.outputs.push(RouterOutput::Send(peer, OutgoingMessage::from_header(header)));
    }

    /// Returns, in arrival order, the tokens of the pending requests that satisfy `predicate`.
    fn find_tokens(&self, predicate: impl Fn(&Pending<C>) -> bool) -> Vec<u64> {
        let mut tokens: Vec<u64> =
            self.pending.iter().filter(|(_, pending)| predicate(pending)).map(|(&token, _)| token).collect();
        tokens.sort_unstable();
        tokens
    }
}
