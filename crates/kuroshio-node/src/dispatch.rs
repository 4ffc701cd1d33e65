//! Passes the events of the gateway and the transport to the core, and performs its outputs.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use kuroshio_catalog::Topology;
use kuroshio_core::{LinkState, NodeCore, NodeOutput, Outputs, ShardHandle, ShardInput};
use kuroshio_feed::FeedHost;
use kuroshio_proto::{NodeId, Now};
use kuroshio_read_replica::ReadReplicaOutput;
use kuroshio_replica::{JobKind, MessagePriority};
use kuroshio_routing::{ClusterClient, GatewayAffinity, ResultSink, ServiceId, Submission};
use kuroshio_storage::DurableCallback;
use kuroshio_transport::{MessageHandler, Priority, Transport};
use rand::RngCore;
use tokio::runtime::Handle;

use crate::cpu_time::{charge_job, charge_task};
use crate::loop_threads::read_loop_progress;
use crate::node::Node;
use crate::shard_task::run_shard_task;
use crate::tick::record_requests;
use crate::watchdog::monitor_job;

impl Node {
    /// Gives inputs to the core, and performs its outputs.
    pub(crate) fn update_core<T>(&self, update: impl FnOnce(&NodeCore, Now, &mut Outputs) -> T) -> T {
        let (now, mut outputs) = (self.clock.read_now(), Outputs::default());
        self.core.refresh_links(now, || self.transport.get().map(list_link_states).unwrap_or_default());
        let result = update(&self.core, now, &mut outputs);
        outputs.into_outputs().for_each(|output| self.perform_output(now, output));
        result
    }

    pub(crate) fn broadcast_shard_input(&self, build_input: impl Fn() -> ShardInput) {
        self.update_core(|core, _, outputs| core.broadcast_shard_input(build_input, outputs));
    }

    pub(crate) fn send_service_message(&self, peer: NodeId, service: ServiceId, message: &[u8]) {
        self.update_core(|core, _, outputs| core.send_service_message(peer, service, message, outputs));
    }

    pub(crate) async fn run_router_timer(&self) {
        loop {
            self.update_core(NodeCore::handle_router_timeout);
            let deadline =
                self.clock.convert_deadline(self.clock.read_now(), self.core.get_router_deadline_us());
            // Either event only causes another iteration.
            let _ = tokio::time::timeout_at(deadline, self.router_timer.notified()).await;
        }
    }

    fn send_shard_input(&self, handle: &Arc<ShardHandle>, input: ShardInput) {
        self.update_core(|_, _, outputs| handle.send_input(input, outputs));
    }

    fn perform_output(&self, now: Now, output: NodeOutput) {
        match output {
            NodeOutput::Send(peer, priority, messages) => {
                self.get_transport().send_messages(peer, convert_priority(priority), messages);
            }
            NodeOutput::Withdraw(peer, id) => {
                self.get_transport().withdraw_messages(peer, |message| id.matches_message(message))
            }
            NodeOutput::DeliverResults(sink, results) => self.ticker.deliver_results(sink, results),
            NodeOutput::RecordRequests(samples) => self.activity.record_requests(&samples),
            NodeOutput::DeliverMessage(ServiceId::Catalog, sender, message) => {
                self.get_catalog().handle_control_message(sender, message)
            }
            NodeOutput::DeliverMessage(ServiceId::Clock, sender, message) => {
                self.handle_clock_message(sender, &message)
            }
            NodeOutput::DeliverMessage(ServiceId::Feed, sender, message) => {
                self.feeds.wait().handle_message(sender, message)
            }
            NodeOutput::DeliverMessage(ServiceId::Speed, ..) => unreachable!("the core handles this service"),
            NodeOutput::DeliverMessage(ServiceId::Status, sender, message) => {
                self.handle_survey_message(sender, &message)
            }
            // The replica would begin no handover, and could become a voter just before the process ends.
            NodeOutput::OpenShard(_) if self.is_stopping.load(Ordering::SeqCst) => {}
            NodeOutput::OpenShard(opening) => match self.core.open_shard(now, *opening, rand::random()) {
                Ok(shard_loop) => drop(tokio::spawn(run_shard_task(self.share_node(), shard_loop))),
                Err(error) => self.stop_on_storage_error(&error),
            },
            NodeOutput::WakeShard(handle) => handle.wake_task(),
            NodeOutput::WakeRouterTimer => self.router_timer.notify_one(),
            NodeOutput::AppendLog { records, waiter } => {
                let build_callback = |(handle, write_id)| -> DurableCallback {
                    let node = self.share_node();
                    Box::new(move || node.send_shard_input(&handle, ShardInput::LogDurable(write_id)))
                };
                self.log_writer.submit_records(records, waiter.map(build_callback));
            }
            NodeOutput::RunJob(handle, job) => {
                let pool = match job.get_kind() {
                    JobKind::Evaluate | JobKind::Read => &Handle::current(),
                    JobKind::ReadSnapshot => self.demoted_pool.handle(),
                    JobKind::Apply if job.has_slack() => self.demoted_pool.handle(),
                    _ => self.background_pool.handle(),
                };
                let node = self.share_node();
                let (kind, flow, prefetch) = (job.get_kind(), job.get_flow(), job.get_prefetch());
                let is_counted = self.ticker.handle_job_start(flow.is_some());
                // The range reads of followers use the same threads as the scans of leaders.
                let is_scan = job.is_scan() || (kind == JobKind::Read && prefetch.is_none());
                let scan = is_scan.then(|| self.scan_monitor.register_scan());
                if let Some(scan) = scan.clone() {
                    job.set_progress_probe(move || scan.read_progress());
                }
                let work = move || {
                    let run_job = || charge_job(&node.activity, &handle, job);
                    let result = monitor_job(|| match scan {
                        Some(scan) => scan.run_scan(run_job),
                        None => run_job(),
                    });
                    node.send_shard_input(&handle, ShardInput::JobFinished(result));
                    if is_counted {
                        node.ticker.handle_job_end();
                    }
                };
                match flow {
                    Some(flow) => self.job_pool.submit_job(flow, prefetch, work),
                    None if kind == JobKind::Apply => self.store.apply_queue.submit_job(pool, work),
                    None if kind == JobKind::Snapshot => self.store.snapshot_queue.submit_job(pool, work),
                    None => drop(pool.spawn_blocking(work)),
                }
            }
            NodeOutput::PrepareProbes(peer) => self.get_transport().prepare_probes(peer),
            NodeOutput::ProbeLiveness(handle, probe) => {
                let node = self.share_node();
                tokio::spawn(async move {
                    let result = node.get_transport().probe_liveness(probe).await;
                    node.send_shard_input(&handle, ShardInput::ProbeFinished(probe, result));
                });
            }
            NodeOutput::RunReadReplica(task) => {
                let (node, database) = (self.share_node(), task.route.database);
                let replica = task.run_replica(node.clone(), self.feeds.wait().clone(), move |output| {
                    if let ReadReplicaOutput::Replies(_, replies) = &output {
                        record_requests(replies.len());
                    }
                    node.update_core(|core, now, outputs| {
                        core.handle_read_replica_output(now, output, outputs)
                    })
                });
                let node = self.share_node();
                tokio::spawn(async move { charge_task(&node.activity, database, replica).await });
            }
            NodeOutput::DriveCheckpoint(assignment) => {
                let node = self.share_node();
                tokio::spawn(async move { node.checkpoint_driver.wait().drive_checkpoint(assignment).await });
            }
            NodeOutput::FetchBase(handle, term, fetches) => {
                let node = self.share_node();
                tokio::spawn(async move {
                    let deliver_results =
                        |results| node.send_shard_input(&handle, ShardInput::BaseFetched(term, results));
                    node.base_fetcher.wait().perform_fetches(fetches, deliver_results).await
                });
            }
            NodeOutput::DriveMove(assignment) => {
                let node = self.share_node();
                tokio::spawn(async move { node.move_driver.wait().drive_move(assignment).await });
            }
        }
    }
}

fn convert_priority(priority: MessagePriority) -> Priority {
    match priority {
        MessagePriority::Control => Priority::Control,
        MessagePriority::Replication => Priority::Replication,
        MessagePriority::Normal => Priority::Normal,
        MessagePriority::Large => Priority::Large,
        MessagePriority::Bulk => Priority::Bulk,
    }
}

fn list_link_states(transport: &Transport) -> Vec<LinkState> {
    let states = transport.list_links().into_iter().map(|(peer, link)| LinkState {
        peer,
        rtt_us: link.rtt.as_micros() as u64,
        is_congested: link.is_congested,
        allowance_bytes: link.allowance_bytes,
    });
    states.collect()
}

impl ClusterClient for Node {
    fn submit_requests(&self, submissions: Vec<Submission>, timeout: Duration, sink: Arc<dyn ResultSink>) {
        record_requests(submissions.len());
        self.update_core(|core, now, outputs| {
            core.submit_requests(now, submissions, timeout, &sink, outputs)
        });
    }

    fn send_control_message(&self, peer: NodeId, message: Bytes) {
        self.send_service_message(peer, ServiceId::Catalog, &message);
    }

    fn is_region_cut_off(&self) -> bool {
        self.core.is_region_cut_off()
    }

    fn get_gateway_affinity(&self) -> Option<Arc<GatewayAffinity>> {
        let topology = self.get_catalog().get_topology();
        let mut cached = self.gateway_affinity.lock();
        cached.take_if(|(source, _)| !Arc::ptr_eq(source, &topology));
        let (_, affinity) =
            cached.get_or_insert_with(|| (topology.clone(), topology.build_gateway_affinity(self.id).into()));
        Some(affinity.clone())
    }

    fn defer_acknowledgment(&self, waker: Waker) -> bool {
        self.ticker.defer_acknowledgment(waker)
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

impl FeedHost for Node {
    fn get_topology(&self) -> Arc<Topology> {
        self.get_catalog().get_topology()
    }

    fn send_feed_message(&self, peer: NodeId, priority: MessagePriority, message: Bytes) {
        self.get_transport().send_messages(peer, convert_priority(priority), vec![message]);
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

impl MessageHandler for Node {
    fn handle_messages(&self, from: NodeId, messages: Vec<Bytes>) {
        self.update_core(|core, now, outputs| {
            self.record_peer_contact(now);
            core.handle_messages(now, from, messages, outputs)
        });
    }

    fn read_busy_progress(&self) -> Option<u64> {
        self.core.has_late_turn(self.clock.read_now()).then(read_loop_progress)
    }

    fn defer_acknowledgment(&self, waker: Waker) -> bool {
        self.ticker.defer_acknowledgment(waker)
    }

    fn defer_write(&self, waker: &Waker) -> bool {
        self.ticker.defer_write(waker)
    }

    fn handle_own_removal(&self, _peer: NodeId) {
        self.get_catalog().record_own_removal();
    }

    fn handle_own_replacement(&self, is_replaced: bool) {
        self.get_catalog().set_replaced(is_replaced);
    }

    fn handle_disconnect(&self, peer: NodeId) {
        self.get_catalog().handle_peer_disconnected(peer);
        self.update_core(|core, now, outputs| core.handle_disconnect(now, peer, outputs));
    }
}
