//! Accepts or refuses new requests, and removes finished ones.

use bytes::Bytes;
use kuroshio_proto::{
    MIN_TRACKED_BYTES, NodeId, Now, OperationResult, ProtocolVersion, ReplyAddress, ShardRequest, Shortage,
    Unknown, UnknownReason, codec,
};

use super::memory::FullShare;
use super::{MAX_HOP_COUNT, Origin, Pending, Router, RouterOutput, Target};
use crate::CallerMemory;
use crate::attempts::Attempts;
use crate::message::{Header, Relay, RelayReport};
use crate::path_table::{PathRequest, RelayScope};

impl<C> Router<C> {
    /// Accepts a request of a local `caller`, which gets exactly one [`RouterOutput::Result`].
    pub fn submit_request(&mut self, now: Now, caller: C, request: ShardRequest, timeout_us: u64) {
        self.submit_limited_request(now, caller, request, timeout_us, CallerMemory::UNLIMITED);
    }

    /// Like [`Self::submit_request`], for a request that also holds a part of `caller_memory`.
    pub fn submit_limited_request(
        &mut self,
        now: Now,
        caller: C,
        mut request: ShardRequest,
        timeout_us: u64,
        caller_memory: CallerMemory,
    ) {
        self.metrics.submitted_count += 1;
        request.is_traced &= self.cluster_version >= ProtocolVersion::V9;
        let timeout_us = timeout_us + u64::from(request.wait_ms) * 1000;
        self.admit_request(
            now.monotonic_us,
            Origin::Caller(caller),
            request,
            timeout_us,
            None,
            caller_memory,
        );
    }

    pub(super) fn handle_request(
        &mut self,
        now_us: u64,
        address: ReplyAddress,
        relay: Option<Relay>,
        request: ShardRequest,
    ) {
        if self.outgoing_results.is_in_transit(address) {
            return;
        }
        let Some(Relay { hop_count, .. }) = relay else {
            if self.shards.get(&request.route.shard).is_some_and(|state| state.local_view.is_some()) {
                self.outputs.push(RouterOutput::Request(address, request));
            } else if request.allows_follower && request.allows_read_server {
                self.outputs.push(RouterOutput::ReadReplicaRequest(address, request));
            } else {
                self.send_header(address.node, &Header::NotLeader { token: address.token, leader: None });
            }
            return;
        };
        if hop_count <= MAX_HOP_COUNT && self.relayed_addresses.insert(address) {
            self.metrics.relayed_count += 1;
            let timeout_us = u64::from(request.timeout_ms) * 1000;
            self.admit_request(
                now_us,
                Origin::Gateway(address),
                request,
                timeout_us,
                relay,
                CallerMemory::UNLIMITED,
            );
        }
    }

    fn admit_request(
        &mut self,
        now_us: u64,
        origin: Origin<C>,
        request: ShardRequest,
        timeout_us: u64,
        relay: Option<Relay>,
        caller_memory: CallerMemory,
    ) {
        let (hop_count, scope) = match relay {
            None => (0, RelayScope::All),
            Some(Relay { hop_count, replaces_leader: false }) => (hop_count, RelayScope::Members),
            Some(Relay { hop_count, replaces_leader: true }) => (hop_count, RelayScope::None),
        };
        let charge = match self.memory.charge_request(now_us, &request, caller_memory) {
            Ok(charge) => charge,
            Err(share) => {
                self.metrics.refused_count += 1;
                let path_request = PathRequest {
                    request: &request,
                    attempts: &Attempts::default(),
                    scope,
                    arrival_us: now_us,
                    token: self.next_token,
                    needs_leader: false,
                };
                let state = self.shards.entry(request.route.shard).or_default();
                let has_hop = self.paths.choose_hop(now_us, state, &path_request).is_some();
                let refusal = self.encode_memory_refusal(&request, has_hop, share);
                return self.deliver_result(now_us, origin, &request, RelayReport::default(), refusal);
            }
        };
        let token = self.next_token;
        self.next_token += 1;
        self.memory.silences.add_request(now_us, token, &request);
        self.retry_budget.record_request(request.operation.len());
        if let Origin::Gateway(address) = origin
            && request.wait_ms == 0
        {
            self.unacknowledged_requests.add_request(now_us, token, address);
        }
        let deadline_us = now_us + timeout_us;
        let pending = Pending {
            origin,
            wait_end_us: now_us + u64::from(request.wait_ms) * 1000,
            request,
            charge,
            hop_count,
            arrival_us: now_us,
            deadline_us,
            scope,
            target: Target::Parked,
            attempts: Attempts::default(),
            read_server: None,
            is_refused: false,
            resend_at_us: 0,
            check_at_us: u64::MAX,
            outgoing: None,
            announcement: None,
            trace: None,
        };
        self.pending.insert(token, pending);
        if self.has_queued_predecessor(token) {
            self.queue_request(now_us, token);
        } else {
            self.send_request(now_us, token);
        }
    }

    fn encode_memory_refusal(&self, request: &ShardRequest, has_hop: bool, share: FullShare) -> Bytes {
        let database_bytes = self.memory.get_database_bytes(request);
        let (node, node_bytes, max_bytes) =
            (self.node, self.memory.get_node_bytes(), self.config.max_pending_bytes);
        // A gateway must not take the backlog of a failover for an overload of the database.
        let backlog_reason = if has_hop { UnknownReason::Overloaded } else { UnknownReason::Unavailable };
        let (reason, shortage, cause) = match share {
            FullShare::Token => (
                backlog_reason,
                Shortage::Queue,
                format!("the token's databases have their whole share of max_pending_bytes {max_bytes}"),
            ),
            FullShare::Database => (
                backlog_reason,
                Shortage::Queue,
                format!(
                    "the database's {database_bytes} are its whole share of max_pending_bytes {max_bytes}"
                ),
            ),
            FullShare::SilentShards => (
                UnknownReason::Unavailable,
                Shortage::Queue,
                format!(
                    "silent shards such as {} have their whole share of max_pending_bytes {max_bytes}",
                    request.route.shard
                ),
            ),
            FullShare::SilentShardsOfCaller => (
                UnknownReason::Unavailable,
                Shortage::Caller,
                format!(
                    "silent shards such as {} have their whole share of the gateway's memory",
                    request.route.shard
                ),
            ),
        };
        let message = format!("node {node} holds {node_bytes} bytes of pending requests, and {cause}");
        codec::encode(&OperationResult::Err(Unknown::new(reason, message).mark_shortage(shortage).into()))
    }

    /// Removes the pending request `token`, and returns `result` to its origin.
    pub(super) fn finish_request(&mut self, now_us: u64, token: u64, leader: Option<NodeId>, result: Bytes) {
        self.release_read_server(now_us, token, false);
        let mut pending = self.pending.remove(&token).expect("the request is pending");
        self.outputs.extend(pending.withdraw_request(token));
        self.memory.release_charge(&pending.request, &pending.charge);
        self.memory.silences.remove_request(now_us, token, &pending.request);
        let result = pending.qualify_refusal(result);
        // A large result arrives too late to replace the acknowledgment.
        if let Origin::Gateway(address) = pending.origin
            && pending.request.wait_ms == 0
            && result.len() < MIN_TRACKED_BYTES
        {
            self.unacknowledged_requests.record_result(token, address);
        }
        let has_read_servers =
            pending.request.allows_read_server && self.paths.has_read_servers(pending.request.route);
        let is_read_replica = has_read_servers
            && (self.paths.find_read_server(pending.request.route, self.node))
                .is_some_and(|server| server.is_read_replica);
        let report = RelayReport {
            leader,
            has_read_servers,
            is_read_replica,
            hold_us: now_us.saturating_sub(pending.arrival_us),
        };
        let result = pending.attach_trace(now_us, self.node.get_region(), result);
        self.deliver_result(now_us, pending.origin, &pending.request, report, result);
    }
}
