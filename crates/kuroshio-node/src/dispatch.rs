//! Runs the router for the gateway, the transport and the shard tasks, and performs its outputs in batches.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use kuroshio_pipeline::UNRESERVED_RESULT_BYTES;
use kuroshio_proto::limits::SMALL_RESULT_BYTES;
use kuroshio_proto::{NodeId, Now};
use kuroshio_replica::Replica;
use kuroshio_routing::{
    ClusterClient, GatewayAffinity, ResultSink, Router, RouterOutput, Submission, encode_control_message,
    is_bulk_request, is_result_message,
};
use kuroshio_transport::{MessageHandler, Priority, Transport};
use rand::RngCore;

use crate::activity::CommitStart;
use crate::node::Node;
use crate::shard_task::ShardInput;

/// The number of recent groups that [`push_to_group`] searches, which keeps grouping linear.
const GROUP_SEARCH_COUNT: usize = 32;
/// The age at which the router's copy of the state of the links is renewed before its next input.
const LINK_POLL_INTERVAL_US: u64 = 100_000;
/// The same while a link has an allowance. It must be well below the time in which that link sends its backlog.
const FAST_LINK_POLL_INTERVAL_US: u64 = 10_000;

/// A local caller: its sink, its tag for the request, and the start of a commit.
pub(crate) type Caller = (Arc<dyn ResultSink>, u64, Option<CommitStart>);

pub(crate) struct RouterState {
    pub router: Router<Caller>,
    /// The time at which the timer task next wakes.
    pub timer_deadline_us: u64,
    pub next_link_poll_us: u64,
}

impl RouterState {
    fn poll_links(&mut self, now_us: u64, transport: &Transport) {
        let links = transport.list_links();
        let has_bottleneck = links.iter().any(|(_, link)| link.allowance_bytes.is_some());
        self.next_link_poll_us =
            now_us + if has_bottleneck { FAST_LINK_POLL_INTERVAL_US } else { LINK_POLL_INTERVAL_US };
        for (peer, link) in links {
            self.router.set_link_status(peer, link.rtt.as_micros() as u64, link.is_congested);
            self.router.set_link_allowance(peer, link.allowance_bytes);
        }
    }
}

/// Appends `item` to the latest group whose key `is_match` accepts, or starts a group with `key`.
pub(crate) fn push_to_group<K, T>(
    groups: &mut Vec<(K, Vec<T>)>,
    key: K,
    item: T,
    is_match: fn(&K, &K) -> bool,
) {
    match groups.iter_mut().rev().take(GROUP_SEARCH_COUNT).find(|(group_key, _)| is_match(group_key, &key)) {
        Some((_, items)) => items.push(item),
        None => groups.push((key, vec![item])),
    }
}

/// Keeps large requests and results from delaying replication, the control plane and small requests.
fn select_priority(message: &[u8]) -> Priority {
    if message.len() > SMALL_RESULT_BYTES { Priority::Large } else { Priority::Normal }
}

impl Node {
    /// Gives inputs to the router, then performs its outputs outside the lock.
    pub(crate) fn update_router<T>(&self, update: impl FnOnce(&mut Router<Caller>, Now) -> T) -> T {
        let mut state = self.router_state.lock();
        let now = self.clock.read_now();
        if now.monotonic_us >= state.next_link_poll_us
            && let Some(transport) = self.transport.get()
        {
            state.poll_links(now.monotonic_us, transport);
        }
        let result = update(&mut state.router, now);
        let outputs = state.router.take_outputs();
        if let Some(deadline_us) = state.router.get_next_deadline_us()
            && deadline_us < state.timer_deadline_us
        {
            state.timer_deadline_us = deadline_us;
            self.router_timer.notify_one();
        }
        drop(state);
        let commit_results = outputs.iter().filter_map(|output| match output {
            RouterOutput::Result((_, _, Some(start)), result) => Some((*start, &result[..])),
            _ => None,
        });
        self.activity.record_commits(now.monotonic_us, commit_results);
        self.perform_router_outputs(outputs);
        result
    }

    pub(crate) async fn run_router_timer(&self) {
        loop {
            self.update_router(Router::handle_timeout);
            let deadline_us = {
                let mut state = self.router_state.lock();
                state.timer_deadline_us = state.router.get_next_deadline_us().unwrap_or(u64::MAX);
                state.timer_deadline_us
            };
            let deadline = self.clock.convert_deadline(self.clock.read_now(), deadline_us);
            // Either event only causes another iteration.
            let _ = tokio::time::timeout_at(deadline, self.router_timer.notified()).await;
        }
    }

    /// Counts a result toward the share of `peer` until the transport drops it, so that reads are refused before they
    /// run, and not dropped from a full send queue.
    fn reserve_unsent_result(&self, peer: NodeId, message: Bytes) -> Bytes {
        let mut reservation = self.budget.get_result_budget().create_reservation(Some(peer.0.into()));
        reservation.force_bytes(message.len());
        reservation.attach_to(message)
    }

    fn perform_router_outputs(&self, outputs: Vec<RouterOutput<Caller>>) {
        let (mut messages, mut requests, mut results) = (Vec::new(), Vec::new(), Vec::new());
        for output in outputs {
            match output {
                RouterOutput::Send(peer, message) if is_bulk_request(&message) => {
                    self.get_transport().send_messages(peer, Priority::Bulk, vec![message]);
                }
                RouterOutput::Send(peer, message)
                    if message.len() > UNRESERVED_RESULT_BYTES && is_result_message(&message) =>
                {
                    let message = self.reserve_unsent_result(peer, message);
                    push_to_group(&mut messages, (peer, select_priority(&message)), message, PartialEq::eq);
                }
                RouterOutput::Send(peer, message) => {
                    push_to_group(&mut messages, (peer, select_priority(&message)), message, PartialEq::eq)
                }
                RouterOutput::Request(address, request) => {
                    push_to_group(&mut requests, request.route.shard, (address, request), PartialEq::eq);
                }
                RouterOutput::ReplicaMessage(sender, shard, message) => {
                    self.deliver_replica_message(sender, shard, message);
                }
                RouterOutput::ControlMessage(sender, message) => {
                    self.get_catalog().handle_control_message(sender, message);
                }
                RouterOutput::LeaderQuery(shard) => {
                    self.send_shard_input(shard, ShardInput::Call(Box::new(Replica::handle_leader_query)));
                }
                RouterOutput::Result((sink, tag, _), result) => {
                    push_to_group(&mut results, sink, (tag, result), Arc::ptr_eq);
                }
            }
        }
        for (shard, requests) in requests {
            self.send_shard_input(shard, ShardInput::Requests(requests));
        }
        for ((peer, priority), messages) in messages {
            self.get_transport().send_messages(peer, priority, messages);
        }
        for (sink, results) in results {
            sink.deliver_results(results);
        }
    }
}

impl ClusterClient for Node {
    fn submit_requests(&self, submissions: Vec<Submission>, timeout: Duration, sink: Arc<dyn ResultSink>) {
        self.update_router(|router, now| {
            for Submission { tag, request } in submissions {
                let caller = (sink.clone(), tag, CommitStart::from_request(&request, now.monotonic_us));
                router.submit_request(now, caller, request, timeout.as_micros() as u64);
            }
        });
    }

    fn send_control_message(&self, peer: NodeId, message: Bytes) {
        self.get_transport().send_messages(
            peer,
            select_priority(&message),
            vec![encode_control_message(&message)],
        );
    }

    fn get_gateway_affinity(&self) -> Option<Arc<GatewayAffinity>> {
        let topology = self.get_catalog().get_topology();
        let mut cached = self.gateway_affinity.lock();
        cached.take_if(|(source, _)| !Arc::ptr_eq(source, &topology));
        let (_, affinity) =
            cached.get_or_insert_with(|| (topology.clone(), topology.build_gateway_affinity(self.id).into()));
        Some(affinity.clone())
    }

    fn read_clock(&self) -> Now {
        self.clock.read_now()
    }

    fn sleep_for(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn fill_random(&self, output: &mut [u8]) {
        rand::rng().fill_bytes(output);
    }
}

impl MessageHandler for Node {
    fn handle_messages(&self, from: NodeId, messages: Vec<Bytes>) {
        self.update_router(|router, now| {
            for message in messages {
                router.handle_message(now, from, message);
            }
        });
    }

    fn handle_disconnect(&self, peer: NodeId) {
        self.broadcast_shard_input(|| ShardInput::PeerDisconnected(peer));
        self.get_catalog().handle_peer_disconnected(peer);
        self.update_router(|router, now| router.handle_peer_disconnected(now, peer));
    }
}
