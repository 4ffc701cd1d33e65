//! The data path: requests, messages and replies on their way between peers, routers and replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use kuroshio_admission::NodeBudget;
use kuroshio_proto::limits::UNRESERVED_RESULT_BYTES;
use kuroshio_proto::{
    Grant, IncomingRequest, MIN_TRACKED_BYTES, NodeId, Now, RegionId, ReplyAddress, ShardId, ShardReply,
};
use kuroshio_read_replica::ReadReplicas;
use kuroshio_replica::{MessagePriority, Replica, ReplicaOutput, SharedNodeSpeed};
use kuroshio_routing::{
    Delivery, Detour, Message, OutgoingMessage, ResultSink, Router, RouterMetrics, RouterOutput, ServiceId,
    Subject, Submission, decode_message, encode_replica_message, encode_service_message, take_reply_message,
};
use kuroshio_storage::{LogReader, StateStore};
use parking_lot::Mutex;

use crate::output::Groups;
use crate::replica_memory::ReplicaMemory;
use crate::request_sample::SampleStart;
use crate::routers::{Caller, Routers};
use crate::shard_loop::build_missing_replies;
use crate::shards::TopologyView;
use crate::speed_monitor::SpeedMonitor;
use crate::{CoreConfig, LinkState, NodeOutput, Outputs, ShardHandle, ShardInput, WatermarkTable};

/// The replies that are routed under one hold of a router's lock.
const MAX_ROUTED_REPLY_COUNT: usize = 512;
/// The size of a shard's requests from which the thread that has received them also decodes them. For less, the cache
/// misses on the decoded form would outweigh what the shard's loop saves.
const MIN_DECODED_AHEAD_BYTES: usize = 1024;

/// The state that all threads of a node share. See the crate documentation.
pub struct NodeCore {
    pub(crate) config: CoreConfig,
    pub(crate) store: Arc<dyn StateStore>,
    pub(crate) log_reader: LogReader,
    pub(crate) budget: Arc<NodeBudget>,
    pub(crate) replica_memory: Option<Arc<ReplicaMemory>>,
    /// Its lock also serializes the changes of `shards`. The data path does not take it.
    pub(crate) view: Mutex<TopologyView>,
    pub(crate) shards: ArcSwap<BTreeMap<ShardId, Arc<ShardHandle>>>,
    /// Whether every replica of a verified view has been opened.
    pub(crate) has_verified_shards: AtomicBool,
    pub(crate) watermarks: Arc<WatermarkTable>,
    pub(crate) speed_monitor: Mutex<SpeedMonitor>,
    pub(crate) node_speed: Arc<SharedNodeSpeed>,
    /// The messages and requests since the last round of `speed_monitor`.
    pub(crate) input_count: AtomicU64,
    pub(crate) routers: Routers,
    pub(crate) read_replicas: ReadReplicas,
    malformed_message_count: AtomicU64,
}

impl NodeCore {
    /// Creates a core without replicas. The host then calls [`Self::restore_shards`] and [`Self::apply_topology`].
    pub fn new(
        config: CoreConfig,
        store: Arc<dyn StateStore>,
        log_reader: LogReader,
        budget: Arc<NodeBudget>,
    ) -> Self {
        Self {
            routers: Routers::new(&config, budget.get_result_budget()),
            replica_memory: config.replica_memory_bytes.map(ReplicaMemory::new),
            read_replicas: ReadReplicas::new(budget.clone()),
            view: Mutex::default(),
            shards: ArcSwap::default(),
            has_verified_shards: AtomicBool::new(false),
            watermarks: Arc::default(),
            speed_monitor: Mutex::default(),
            node_speed: Arc::default(),
            input_count: AtomicU64::new(0),
            malformed_message_count: AtomicU64::new(0),
            config,
            store,
            log_reader,
            budget,
        }
    }

    /// Accepts requests of a local caller. `sink` gets exactly one result for each.
    pub fn submit_requests(
        &self,
        now: Now,
        submissions: Vec<Submission>,
        timeout: Duration,
        sink: &Arc<dyn ResultSink>,
        outputs: &mut Outputs,
    ) {
        let get_index =
            |submission: &Submission| self.routers.get_shard_index(submission.request.route.shard);
        self.input_count.fetch_add(submissions.len() as u64, Ordering::Relaxed);
        let caller_memory = sink.get_caller_memory();
        for (index, submissions) in group_by_index(submissions, get_index) {
            self.update_router(now, index, outputs, |router, now| {
                for Submission { tag, request } in submissions {
                    let sample_start = SampleStart::from_request(now, &request);
                    let caller = Caller { sink: sink.clone(), tag, sample_start };
                    router.submit_limited_request(
                        now,
                        caller,
                        request,
                        timeout.as_micros() as u64,
                        caller_memory,
                    );
                }
            });
        }
    }

    /// Handles messages from the authenticated node `sender`. Those between replicas pass no router.
    pub fn handle_messages(&self, now: Now, sender: NodeId, messages: Vec<Bytes>, outputs: &mut Outputs) {
        self.input_count.fetch_add(messages.len() as u64, Ordering::Relaxed);
        let mut groups = Groups::default();
        for message in messages {
            match decode_message(message) {
                Ok(Message::Replica(shard, payload)) => {
                    self.deliver_replica_message(sender, shard, payload, outputs)
                }
                Ok(Message::Service(ServiceId::Speed, payload)) => {
                    self.handle_speed_message(now, sender, &payload, outputs)
                }
                Ok(Message::Service(service, payload)) => {
                    outputs.actions.push(NodeOutput::DeliverMessage(service, sender, payload))
                }
                Ok(Message::Router(message)) => match message.get_subject() {
                    Subject::Shard(shard) => {
                        groups.push_item(self.routers.get_shard_index(shard), message, usize::eq)
                    }
                    Subject::Token(token) => {
                        groups.push_item(self.routers.get_token_index(token), message, usize::eq)
                    }
                    Subject::Cluster => {
                        self.routers
                            .iter_indexes()
                            .for_each(|index| groups.push_item(index, message.clone(), usize::eq));
                    }
                    Subject::Node => groups.push_item(0, message, usize::eq),
                },
                Err(_) => _ = self.malformed_message_count.fetch_add(1, Ordering::Relaxed),
            }
        }
        for (index, messages) in groups.0 {
            self.update_router(now, index, outputs, |router, now| {
                messages.into_iter().for_each(|message| router.handle_message(now, sender, message));
            });
        }
    }

    /// Sends `message` to the `service` of `peer`.
    pub fn send_service_message(
        &self,
        peer: NodeId,
        service: ServiceId,
        message: &[u8],
        outputs: &mut Outputs,
    ) {
        outputs.send_message(peer, MessagePriority::Replication, encode_service_message(service, message));
    }

    /// Makes those `peers` that are in other regions use other ingresses. The host then runs for their round-trip time.
    pub fn announce_stop(&self, now: Now, peers: impl Iterator<Item = NodeId>, outputs: &mut Outputs) {
        let peers = peers.filter(|peer| peer.get_region() != self.config.node.get_region());
        self.update_router(now, 0, outputs, |router, _| peers.for_each(|peer| router.announce_stop(peer)));
    }

    /// Handles the reset, the refusal or the timeout of the connection to `peer`.
    pub fn handle_disconnect(&self, now: Now, peer: NodeId, outputs: &mut Outputs) {
        self.broadcast_shard_input(|| ShardInput::PeerDisconnected(peer), outputs);
        self.update_all_routers(now, outputs, |router, now| router.handle_peer_disconnected(now, peer));
    }

    /// Calls `list_links` if the routers' copy of the links' state is old. The host calls this before each input.
    pub fn refresh_links(&self, now: Now, list_links: impl FnOnce() -> Vec<LinkState>) {
        self.routers.refresh_links(now, list_links);
    }

    /// Returns the monotonic time at which [`Self::handle_router_timeout`] has work, or `u64::MAX`.
    pub fn get_router_deadline_us(&self) -> u64 {
        self.routers.get_deadline_us()
    }

    /// Runs the routers' timers that are due.
    pub fn handle_router_timeout(&self, now: Now, outputs: &mut Outputs) {
        if self.routers.take_deadline(now) {
            self.update_all_routers(now, outputs, |router, now| router.handle_timeout(now));
        }
    }

    /// Returns the sums of the routers' counters.
    pub fn get_router_metrics(&self) -> RouterMetrics {
        self.routers.sum_metrics()
    }

    /// Returns the destinations of [`Self::list_detours`].
    pub fn list_detoured_regions(&self, now: Now) -> BTreeSet<RegionId> {
        self.list_detours(now).into_iter().map(|detour| detour.destination).collect()
    }

    /// Returns the detours that have recently returned a result.
    pub fn list_detours(&self, now: Now) -> BTreeSet<Detour> {
        self.routers.list_detours(now)
    }

    /// Returns whether the ingresses of all other regions have failed.
    pub fn is_region_cut_off(&self) -> bool {
        self.routers.is_region_cut_off()
    }

    /// Returns the number of messages whose header could not be decoded.
    pub fn get_malformed_message_count(&self) -> u64 {
        self.malformed_message_count.load(Ordering::Relaxed)
    }

    /// Consumes the outputs of a turn. After `Break`, the host performs `outputs` and then calls [`Self::close_shard`].
    pub fn handle_replica_outputs(
        &self,
        now: Now,
        handle: &Arc<ShardHandle>,
        replica_outputs: &mut Vec<ReplicaOutput>,
        outputs: &mut Outputs,
    ) -> ControlFlow<()> {
        let (shard, mut flow) = (handle.shard, ControlFlow::Continue(()));
        for output in replica_outputs.drain(..) {
            match output {
                ReplicaOutput::Send { to, priority, message } => {
                    let mut encoded_message = encode_replica_message(shard, &message);
                    if let Some(guard) = message.transit_guard {
                        encoded_message = guard.attach_to(encoded_message);
                    }
                    outputs.send_message(to, priority, encoded_message);
                }
                ReplicaOutput::AppendLog { write_id, records, needs_sync } => {
                    let waiter = needs_sync.then(|| (handle.clone(), write_id));
                    outputs.actions.push(NodeOutput::AppendLog { records, waiter });
                }
                ReplicaOutput::Replies(replies) => {
                    let grant = *handle.grant.lock();
                    self.route_granting_replies(now, shard, replies, grant, outputs)
                }
                ReplicaOutput::RunJob(job) => outputs.actions.push(NodeOutput::RunJob(handle.clone(), job)),
                ReplicaOutput::ProbeLiveness(probe) => {
                    outputs.actions.push(NodeOutput::ProbeLiveness(handle.clone(), probe))
                }
                ReplicaOutput::GroupChanged { term, leader, members } => {
                    let node = self.config.node;
                    let local_leader =
                        leader.filter(|&leader| leader != node && leader.get_region() == node.get_region());
                    outputs.actions.extend(local_leader.map(NodeOutput::PrepareProbes));
                    self.update_all_routers(now, outputs, |router, now| {
                        router.set_local_group(now, shard, term, leader, members.clone());
                    })
                }
                ReplicaOutput::DriveMove(assignment) => {
                    outputs.actions.push(NodeOutput::DriveMove(assignment))
                }
                ReplicaOutput::DriveCheckpoint(assignment) => {
                    outputs.actions.push(NodeOutput::DriveCheckpoint(assignment))
                }
                ReplicaOutput::FetchBase(term, fetches) => {
                    outputs.actions.push(NodeOutput::FetchBase(handle.clone(), term, fetches))
                }
                ReplicaOutput::Removed => flow = ControlFlow::Break(()),
            }
        }
        flow
    }

    /// Returns the `replies` of `shard` to the routers of their requests, on this node and on others.
    pub fn route_replies(
        &self,
        now: Now,
        shard: ShardId,
        replies: Vec<(ReplyAddress, ShardReply)>,
        outputs: &mut Outputs,
    ) {
        self.route_granting_replies(now, shard, replies, None, outputs);
    }

    fn route_granting_replies(
        &self,
        now: Now,
        shard: ShardId,
        mut replies: Vec<(ReplyAddress, ShardReply)>,
        grant: Option<Grant>,
        outputs: &mut Outputs,
    ) {
        for (address, mut reply) in replies.extract_if(.., |(address, _)| address.node != self.config.node) {
            let message = take_reply_message(shard, address.token, &mut reply, grant);
            if message.content.len() >= MIN_TRACKED_BYTES {
                self.update_router(now, self.routers.get_shard_index(shard), outputs, |router, now| {
                    router.send_replica_result(now, address, message);
                });
            } else {
                self.send_router_message(address.node, message, outputs);
            }
        }
        for (index, replies) in
            group_by_index(replies, |(address, _)| self.routers.get_token_index(address.token))
        {
            let mut replies = replies.into_iter();
            while replies.len() > 0 {
                self.update_router(now, index, outputs, |router, now| {
                    grant.into_iter().for_each(|grant| router.set_local_grant(shard, grant));
                    for (address, reply) in replies.by_ref().take(MAX_ROUTED_REPLY_COUNT) {
                        router.handle_local_reply(now, address.token, reply);
                    }
                });
            }
        }
    }

    pub(crate) fn update_all_routers(
        &self,
        now: Now,
        outputs: &mut Outputs,
        mut update: impl FnMut(&mut Router<Caller>, Now),
    ) {
        self.routers.iter_indexes().for_each(|index| self.update_router(now, index, outputs, &mut update));
    }

    pub(crate) fn update_router(
        &self,
        now: Now,
        index: usize,
        outputs: &mut Outputs,
        update: impl FnOnce(&mut Router<Caller>, Now),
    ) {
        let mut requests = Groups::default();
        for output in self.routers.update_router(now, index, outputs, update) {
            match output {
                RouterOutput::Send(peer, message) => self.send_router_message(peer, message, outputs),
                RouterOutput::Withdraw(peer, id) => outputs.actions.push(NodeOutput::Withdraw(peer, id)),
                RouterOutput::Request(address, request)
                    if self.try_list_read_replicas(now, address, &request, outputs) => {}
                RouterOutput::Request(address, request) => {
                    requests.push_item(
                        request.route.shard,
                        (address, IncomingRequest::from(request)),
                        ShardId::eq,
                    );
                }
                RouterOutput::RequestQuery(shard, addresses) => match self.shards.load().get(&shard) {
                    Some(handle) => handle.send_input(ShardInput::RequestQuery(addresses), outputs),
                    None => self.route_replies(
                        now,
                        shard,
                        build_missing_replies(self.config.node, addresses),
                        outputs,
                    ),
                },
                RouterOutput::KeepReadReplica(route) => outputs
                    .actions
                    .extend(self.read_replicas.keep_replica(route).map(NodeOutput::RunReadReplica)),
                RouterOutput::ReadReplicaRequest(address, request) => {
                    self.submit_replica_read(now, address, request, outputs)
                }
                RouterOutput::LeaderQuery(shard) => {
                    self.send_shard_input(
                        shard,
                        ShardInput::from_call(Replica::handle_leader_query),
                        outputs,
                    );
                }
                RouterOutput::Result(Caller { sink, tag, sample_start }, result) => {
                    let delivery = Delivery::new(tag, result);
                    outputs
                        .request_samples
                        .extend(sample_start.map(|start| start.finish_sample(now, &delivery.result)));
                    outputs.results.push_item(sink, delivery, Arc::ptr_eq);
                }
            }
        }
        for (shard, mut requests) in requests.0 {
            let size_bytes: usize = requests.iter().map(|(_, request)| request.operation.len()).sum();
            if self.config.has_several_cores() && size_bytes >= MIN_DECODED_AHEAD_BYTES {
                IncomingRequest::decode_commits(&mut requests);
            }
            self.send_shard_input(shard, ShardInput::Requests(now.monotonic_us, requests), outputs);
        }
    }

    fn send_router_message(&self, peer: NodeId, message: OutgoingMessage, outputs: &mut Outputs) {
        let OutgoingMessage { priority, is_result, mut content } = message;
        if is_result && content.len() > UNRESERVED_RESULT_BYTES {
            // The result counts toward the peer's share until it is sent, so that reads are refused before they run,
            // and not dropped from a full send queue.
            let mut reservation = self.budget.get_result_budget().create_reservation(Some(peer.0.into()));
            reservation.force_bytes(content.len());
            content = reservation.attach_to(content);
        }
        outputs.send_message(peer, priority, content);
    }
}

/// Divides `items` by the index of their router, in order. The items of the last group are not moved.
fn group_by_index<T>(
    mut items: Vec<T>,
    get_index: impl Fn(&T) -> usize,
) -> impl Iterator<Item = (usize, Vec<T>)> {
    std::iter::from_fn(move || {
        let index = get_index(items.first()?);
        Some(match items.iter().all(|item| get_index(item) == index) {
            true => (index, std::mem::take(&mut items)),
            false => (index, items.extract_if(.., |item| get_index(item) == index).collect()),
        })
    })
}
