//! The credits that this router has from its next hops.
//!
//! Each transmission spends credits of two [`CreditWindow`]s. That of its flow divides the receiver's capacity by database. That of its
//! connection bounds the sum of many light flows, and is larger, so that one overloaded flow leaves credits to the others.
//! A copy through the same hop reuses the credits of the original. Control requests have windows of their own, which never shrink.
//! Feed polls and other requests that wait by design need no credit.
//!
//! The end of a request returns no credit, because the receiver may still hold it. Its reply does. If that was lost, any later answer
//! of the receiver does.

use kuroshio_admission::{CreditReturn, CreditWindow, WindowBounds};
use kuroshio_proto::{Flow, Grant, NodeId, RequestClass, ShardId, ShardRequest};

use super::{Pending, Router, Target};
use crate::DeterministicMap;
use crate::attempts::Hop;

/// A request spends one more credit for each multiple of this size.
const BYTES_PER_CREDIT: usize = 16 << 10;
/// The initial windows of one flow on all nodes of a region together, and the bounds on that of one node.
const REGION_ALLOWANCE: u32 = 2048;
const MIN_NODE_ALLOWANCE: u32 = 2;
const MAX_NODE_ALLOWANCE: u32 = 256;
/// Late answers reduce a flow's window to at least its node's allowance, divided by this.
const MIN_SIZE_DIVISOR: u32 = 32;
/// The initial window of a flow whose answers cross regions, so that no burst below a leader's capacity waits for that round trip.
const REMOTE_ALLOWANCE: u32 = 4096;
const MIN_REMOTE_SIZE: u32 = 4;
/// The bounds of a connection's window, as multiples of those of a flow.
const CONNECTION_INITIAL_FACTOR: u32 = 4;
const CONNECTION_MIN_FACTOR: u32 = 8;
/// The fixed window of a connection's control requests. One flow gets half.
const RESERVED_SIZE: u32 = 1024;
/// The interval at which idle windows are removed, and the credits of ended requests are reclaimed.
const CHECK_INTERVAL_US: u64 = 500_000;

/// The requests of one shard through one hop.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Connection {
    hop: Hop,
    shard: ShardId,
    is_reserved: bool,
}

impl Connection {
    fn new(hop: Hop, request: &ShardRequest) -> Self {
        Self { hop, shard: request.route.shard, is_reserved: request.class == RequestClass::Control }
    }
}

/// Without a flow, it names the window of the whole connection.
type WindowKey = (Connection, Option<Flow>);

/// The credits of one request at one node.
struct SpentCredits {
    connection: Connection,
    flow: Flow,
    credit_count: u32,
    sent_us: u64,
    /// The time of the latest transmission.
    copied_us: u64,
    deadline_us: u64,
    /// The time at which a check first found that the request no longer waits for this node.
    abandoned_us: Option<u64>,
}

/// The window that lacks a credit for a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CreditShortage {
    Flow,
    Connection,
}

#[derive(Default)]
pub(super) struct Credits {
    /// An absent window has its initial size.
    windows: DeterministicMap<WindowKey, CreditWindow>,
    /// By token and receiver. The sum for each window is its `count_spent_credits`.
    spent: DeterministicMap<(u64, NodeId), SpentCredits>,
    pub next_check_us: Option<u64>,
}

impl Credits {
    fn assert_balance(&self) {
        let spent_count: u32 = self.spent.values().map(|spent| spent.credit_count).sum();
        let window_count: u32 = self.windows.values().map(CreditWindow::count_spent_credits).sum();
        assert!(
            window_count == 2 * spent_count,
            "credits: window_count is {window_count}, expected twice spent_count {spent_count}"
        );
    }
}

pub(super) fn needs_credit(request: &ShardRequest) -> bool {
    request.wait_ms == 0 && request.class != RequestClass::Feed
}

impl<C> Router<C> {
    /// Returns whether the pending request `token` may be sent through `hop`.
    pub(super) fn has_credit(&mut self, token: u64, hop: Hop) -> bool {
        self.find_credit_shortage(token, hop).is_none()
    }

    /// Returns why the pending request `token` may not be sent through `hop`. A full link counts like a full connection.
    pub(super) fn find_credit_shortage(&mut self, token: u64, hop: Hop) -> Option<CreditShortage> {
        let request = &self.pending[&token].request;
        if !needs_credit(request) {
            return None;
        }
        let connection = Connection::new(hop, request);
        let is_full =
            |flow| self.credits.windows.get(&(connection, flow)).is_some_and(|window| !window.has_credit());
        let is_link_full = matches!(hop, Hop::Relay(peer) if !connection.is_reserved && self.paths.get_peer(peer).is_link_full());
        let shortage = match is_link_full || is_full(None) {
            true => Some(CreditShortage::Connection),
            false => is_full(Some(request.get_flow())).then_some(CreditShortage::Flow),
        };
        shortage.filter(|_| !self.credits.spent.contains_key(&(token, hop.get_node())))
    }

    /// Spends the credits of a transmission for which [`Self::has_credit`] holds.
    pub(super) fn spend_credits(&mut self, now_us: u64, token: u64, hop: Hop) {
        let Pending { ref request, deadline_us, .. } = self.pending[&token];
        if let Some(spent) = self.credits.spent.get_mut(&(token, hop.get_node())) {
            spent.copied_us = now_us;
            return;
        } else if !needs_credit(request) {
            return;
        }
        let (connection, flow) = (Connection::new(hop, request), request.get_flow());
        let credit_count = 1 + (request.operation.len() / BYTES_PER_CREDIT) as u32;
        for key in [(connection, None), (connection, Some(flow))] {
            if let Some(window) = self.credits.windows.get_mut(&key) {
                window.spend_credits(credit_count);
            } else {
                let mut window = CreditWindow::new(self.choose_bounds(key));
                window.spend_credits(credit_count);
                self.credits.windows.insert(key, window);
            }
        }
        let spent = SpentCredits {
            connection,
            flow,
            credit_count,
            sent_us: now_us,
            copied_us: now_us,
            deadline_us,
            abandoned_us: None,
        };
        self.credits.spent.insert((token, hop.get_node()), spent);
        self.credits.next_check_us.get_or_insert(now_us + CHECK_INTERVAL_US);
    }

    fn choose_bounds(&self, (Connection { hop, shard, is_reserved }, flow): WindowKey) -> WindowBounds {
        let region = hop.get_node().get_region();
        let node_count = self.paths.count_region_nodes(region).max(1) as u32;
        let allowance = (REGION_ALLOWANCE / node_count).clamp(MIN_NODE_ALLOWANCE, MAX_NODE_ALLOWANCE);
        let is_remote = region != self.node.get_region() || self.get_quorum_rtt_us(shard) > 0;
        let min_size = allowance.div_ceil(MIN_SIZE_DIVISOR);
        let (min_size, initial_size) =
            if is_remote { (min_size.max(MIN_REMOTE_SIZE), REMOTE_ALLOWANCE) } else { (min_size, allowance) };
        let initial_size = initial_size.max(self.config.min_allowance);
        let (min_size, initial_size) = match (is_reserved, flow) {
            (true, None) => (RESERVED_SIZE, RESERVED_SIZE),
            (true, Some(_)) => (RESERVED_SIZE / 2, RESERVED_SIZE / 2),
            (false, None) => (CONNECTION_MIN_FACTOR * min_size, CONNECTION_INITIAL_FACTOR * initial_size),
            (false, Some(_)) => (min_size, initial_size),
        };
        WindowBounds { min_size, initial_size }
    }

    /// Returns the longest round trip from the leader of `shard` to a member.
    fn get_quorum_rtt_us(&self, shard: ShardId) -> u64 {
        let Some(state) = self.shards.get(&shard) else { return 0 };
        let get_rtt_us = |member: &NodeId| {
            self.paths.get_region_rtt_us(state.get_leader_region(shard), member.get_region())
        };
        state.members.iter().map(get_rtt_us).max().unwrap_or(0)
    }

    /// Records the `grant` that the result of the request `token` from `sender` carries.
    pub(super) fn record_grant(&mut self, sender: NodeId, token: u64, grant: Grant) {
        if let Some(spent) = self.credits.spent.get(&(token, sender)) {
            self.shards.entry(spent.connection.shard).or_default().grant = Some(grant);
        }
    }

    /// Records that the relay `sender` has held the request `token` for `hold_us`. If the latest copy explains that, the original was
    /// lost, and its delay shows no queue.
    pub(super) fn record_hold_time(&mut self, now_us: u64, sender: NodeId, token: u64, hold_us: u64) {
        if let Some(spent) = self.credits.spent.get_mut(&(token, sender))
            && now_us.saturating_sub(spent.copied_us)
                >= hold_us.saturating_add(self.paths.get_rtt_us(sender) * 3 / 4)
        {
            spent.sent_us = spent.copied_us;
        }
    }

    /// Returns the latency at which a flow's window stays constant. A relay adds a queue as long as that of the leader.
    fn get_target_us(&self, Connection { hop, shard, .. }: Connection) -> u64 {
        let grant = self.shards.get(&shard).and_then(|state| state.grant);
        let grant = grant.unwrap_or_else(|| Grant::from_commit_latency(self.get_quorum_rtt_us(shard)));
        let queue_count = if matches!(hop, Hop::Relay(_)) { 2 } else { 1 };
        self.get_path_rtt_us(shard, hop) + queue_count * grant.get_target_delay_us()
    }

    /// Handles a reply of `sender` to the request `token`, which may have ended.
    pub(super) fn return_credits(&mut self, now_us: u64, sender: NodeId, token: u64, is_served: bool) {
        let Some(SpentCredits { connection, flow, credit_count, sent_us, deadline_us, .. }) =
            self.credits.spent.remove(&(token, sender))
        else {
            return;
        };
        let target_us = self.get_target_us(connection);
        // A result after the deadline is useless, however short the timeout was.
        let flow_target_us =
            if now_us < deadline_us { target_us } else { target_us.min((now_us - sent_us) / 2) };
        // The connection's window shrinks only if those of its flows cannot hold their target.
        for (flow, target_us) in [(None, 2 * target_us), (Some(flow), flow_target_us)] {
            let window =
                self.credits.windows.get_mut(&(connection, flow)).expect("only idle windows are removed");
            window.return_credits(now_us, CreditReturn { credit_count, sent_us, target_us, is_served });
            if flow.is_some() && window.is_initial(now_us) {
                self.credits.windows.remove(&(connection, flow));
            }
        }
        self.backlog.record_credit(now_us, connection.shard);
    }

    fn iter_windows(&self, request: &ShardRequest, hop: Hop) -> impl Iterator<Item = &CreditWindow> {
        let connection = Connection::new(hop, request);
        [None, Some(request.get_flow())]
            .into_iter()
            .filter_map(move |flow| self.credits.windows.get(&(connection, flow)))
    }

    /// Returns the time within which `hop` has recently answered requests like `request`, or 0.
    pub(super) fn estimate_answer_us(&self, now_us: u64, request: &ShardRequest, hop: Hop) -> u64 {
        let get_latency_us = |window: &CreditWindow| match window.is_reduced(now_us) {
            true => window.get_latency_us().max(self.get_target_us(Connection::new(hop, request))),
            false => window.get_latency_us(),
        };
        self.iter_windows(request, hop).map(get_latency_us).max().unwrap_or(0)
    }

    /// Returns the time by which recent answers like that of `pending` have exceeded the round trips. The timeout of a read
    /// server already includes it.
    pub(super) fn get_queue_delay_us(&self, now_us: u64, pending: &Pending<C>) -> u64 {
        let (Target::Sent(hop), None) = (pending.target, pending.read_server) else { return 0 };
        let shard = pending.request.route.shard;
        let latency_us = self.estimate_answer_us(now_us, &pending.request, hop);
        latency_us.saturating_sub(self.get_path_rtt_us(shard, hop) + self.get_quorum_rtt_us(shard))
    }

    /// Like [`Self::get_queue_delay_us`], for all clients' requests to the `leader` of `shard`.
    pub(super) fn get_leader_delay_us(&self, shard: ShardId, leader: NodeId) -> u64 {
        let window = self
            .credits
            .windows
            .get(&(Connection { hop: Hop::Replica(leader), shard, is_reserved: false }, None));
        window
            .map_or(0, CreditWindow::get_latency_us)
            .saturating_sub(self.paths.get_rtt_us(leader) + self.get_quorum_rtt_us(shard))
    }

    /// Returns whether the hop of `pending` has recently been too slow for requests like it.
    pub(super) fn is_window_reduced(&self, now_us: u64, pending: &Pending<C>) -> bool {
        matches!(pending.target, Target::Sent(hop) if self.iter_windows(&pending.request, hop).any(|window| window.is_reduced(now_us)))
    }

    /// Removes idle windows, and reclaims the credits of the requests that no longer wait for a node that has answered since.
    pub(super) fn check_credits(&mut self, now_us: u64) {
        if self.credits.next_check_us.is_none_or(|check_us| now_us < check_us) {
            return;
        }
        let mut reclaimed_keys = Vec::new();
        for (&(token, node), spent) in &mut self.credits.spent {
            let is_awaited =
                |pending: &Pending<C>| matches!(pending.target, Target::Sent(hop) if hop.get_node() == node);
            if self.pending.get(&token).is_some_and(is_awaited) {
                spent.abandoned_us = None;
            } else if spent.abandoned_us.is_some_and(|abandoned_us| {
                node == self.node || self.paths.get_peer(node).answered_us > Some(abandoned_us)
            }) {
                // A loss shows no queue, so the size stays.
                (spent.sent_us, spent.deadline_us) = (now_us, u64::MAX);
                reclaimed_keys.push((token, node));
            } else {
                spent.abandoned_us.get_or_insert(now_us);
                if node != self.node {
                    self.paths.probe_peer(now_us, node, CHECK_INTERVAL_US);
                }
            }
        }
        reclaimed_keys.into_iter().for_each(|(token, node)| self.return_credits(now_us, node, token, false));
        self.credits.windows.retain(|_, window| !window.is_idle(now_us));
        self.credits.assert_balance();
        self.credits.next_check_us = (!self.credits.windows.is_empty()).then_some(now_us + CHECK_INTERVAL_US);
    }
}
