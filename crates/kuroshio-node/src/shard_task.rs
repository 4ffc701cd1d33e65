//! The event loop of one shard replica. Each iteration takes all waiting inputs and then advances the replica
//! once, so batches grow with the load and need no batching delay.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use kuroshio_proto::{NodeId, Now, ReplyAddress, ShardId, ShardReply, ShardRequest};
use kuroshio_replica::{
    JobKind, JobResult, MessagePriority, Replica, ReplicaMetrics, ReplicaOutput, ReplicaStatus,
};
use kuroshio_routing::encode_replica_message;
use kuroshio_storage::{DurableCallback, LogRecord, StorageError};
use kuroshio_transport::Priority;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::dispatch::push_to_group;
use crate::load_meter::{LoadMeter, ThreadMode};
use crate::node::Node;

/// This many requests fill an entry well enough, so they do not wait for more.
const MAX_HELD_REQUEST_COUNT: usize = 512;
const DEFAULT_MAX_REQUEST_INTERVAL_US: u16 = 1500;
/// Routing this many replies costs more than waking another thread.
const MIN_OFFLOADED_REPLY_COUNT: usize = 64;
/// The replies that are routed under one hold of the router's lock, for which all other shards wait.
const MAX_ROUTED_REPLY_COUNT: usize = 512;
const REPORT_INTERVAL_US: u64 = 20_000;
/// A loop that may wait longer than this, as a quiescent one does, reports first.
const MAX_REPORT_AGE_US: u64 = 500_000;

pub(crate) type ReplicaCall = Box<dyn FnOnce(&mut Replica, Now) + Send>;

pub(crate) enum ShardInput {
    Requests(Vec<(ReplyAddress, ShardRequest)>),
    Message(NodeId, Bytes),
    PeerDisconnected(NodeId),
    LogDurable(u64),
    JobFinished(JobResult),
    /// The shard's founding was abandoned.
    Discard,
    /// A rare command.
    Call(ReplicaCall),
}

/// The inbox of a shard task. The routers and the transport bound what they put in it.
#[derive(Clone)]
pub(crate) struct ShardHandle {
    inbox: mpsc::UnboundedSender<ShardInput>,
    report: Arc<Mutex<Arc<ShardReport>>>,
}

impl ShardHandle {
    pub fn send_input(&self, input: ShardInput) {
        // The task ends only when its replica is removed, and the input then has no purpose.
        let _ = self.inbox.send(input);
    }

    pub fn get_report(&self) -> Arc<ShardReport> {
        self.report.lock().clone()
    }
}

/// The state of a replica, which its task publishes for other tasks.
pub(crate) struct ShardReport {
    pub status: ReplicaStatus,
    pub metrics: ReplicaMetrics,
}

impl ShardReport {
    fn from_replica(replica: &Replica) -> Arc<Self> {
        Arc::new(Self { status: replica.get_status(), metrics: replica.get_metrics() })
    }
}

struct ShardTask {
    node: Arc<Node>,
    shard: ShardId,
    replica: Replica,
    handle: ShardHandle,
    inbox: mpsc::UnboundedReceiver<ShardInput>,
    is_removed: bool,
    is_discarded: bool,
    /// The requests that arrived before `next_release_us`.
    held_requests: Vec<(ReplyAddress, ShardRequest)>,
    next_release_us: u64,
}

pub(crate) fn spawn_shard_task(node: Arc<Node>, shard: ShardId, replica: Replica) -> ShardHandle {
    let (sender, inbox) = mpsc::unbounded_channel();
    let handle =
        ShardHandle { inbox: sender, report: Arc::new(Mutex::new(ShardReport::from_replica(&replica))) };
    let task = ShardTask {
        node: node.clone(),
        shard,
        replica,
        handle: handle.clone(),
        inbox,
        is_removed: false,
        is_discarded: false,
        held_requests: Vec::new(),
        next_release_us: 0,
    };
    tokio::spawn(async move {
        if let Err(error) = task.run_replica().await {
            node.stop_on_storage_error(&error);
        }
        node.update_router(|router, _| router.remove_local_group(shard));
        node.shards.write().remove(&shard);
        node.divide_replica_memory();
    });
    handle
}

fn route_replies(node: &Node, replies: Vec<(ReplyAddress, ShardReply)>) {
    let mut replies = replies.into_iter();
    while replies.len() > 0 {
        node.update_router(|router, now| {
            for (address, reply) in replies.by_ref().take(MAX_ROUTED_REPLY_COUNT) {
                router.handle_replica_reply(now, address, reply);
            }
        });
    }
}

impl ShardTask {
    /// Runs the event loop until the replica is removed, on a thread of its own while it is busy.
    async fn run_replica(mut self) -> Result<(), StorageError> {
        while self.run_loop(ThreadMode::Shared).await?.is_continue() {
            let run_dedicated =
                move || (Handle::current().block_on(self.run_loop(ThreadMode::Dedicated)), self);
            let flow;
            (flow, self) =
                tokio::task::spawn_blocking(run_dedicated).await.expect("a panic ends the process");
            if flow?.is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Returns `Continue` when the load calls for the other mode, and `Break` when the replica is removed.
    async fn run_loop(&mut self, mode: ThreadMode) -> Result<ControlFlow<()>, StorageError> {
        let mut meter = LoadMeter::new(mode, self.node.clock.read_now().monotonic_us);
        let (mut inputs, mut outputs) = (Vec::new(), Vec::new());
        let mut next_report_us = 0;
        let mut timer = std::pin::pin!(tokio::time::sleep_until(tokio::time::Instant::now()));
        loop {
            let now = self.node.clock.read_now();
            for input in inputs.drain(..) {
                self.handle_input(now, input)?;
            }
            if self.is_discarded {
                self.node.log_writer.submit_records(vec![LogRecord::Remove { shard: self.shard }], None);
                return Ok(ControlFlow::Break(()));
            }
            self.release_requests(now);
            self.replica.advance(now, &mut outputs)?;
            self.perform_outputs(&mut outputs, mode);
            if self.is_removed {
                return Ok(ControlFlow::Break(()));
            }
            // A node with one thread has no core to spare, and would count its preemption as load.
            if self.node.config.worker_thread_count.get() > 1 && meter.choose_mode(now.monotonic_us) != mode {
                return Ok(ControlFlow::Continue(()));
            }
            let release_us = if self.held_requests.is_empty() { u64::MAX } else { self.next_release_us };
            let deadline_us = self.replica.get_next_deadline_us().min(release_us);
            if now.monotonic_us >= next_report_us || deadline_us > now.monotonic_us + MAX_REPORT_AGE_US {
                next_report_us = now.monotonic_us + REPORT_INTERVAL_US;
                *self.handle.report.lock() = ShardReport::from_replica(&self.replica);
            }
            if deadline_us <= now.monotonic_us || !self.inbox.is_empty() {
                // The tasks that send this iteration's outputs may be queued on this thread.
                tokio::task::yield_now().await;
                // The whole backlog is taken, because only the replica can refuse requests. Any fixed number could stay
                // below what many connections deliver per turn, and the inbox would grow without a bound.
                let input_count = self.inbox.len();
                inputs.extend(std::iter::from_fn(|| self.inbox.try_recv().ok()).take(input_count));
                continue;
            }
            // A timer that fires early costs one iteration, which is cheaper than moving it on every iteration.
            let deadline = self.node.clock.convert_deadline(now, deadline_us);
            if deadline < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
            let idle_start = Instant::now();
            tokio::select! {
                biased;
                _ = self.inbox.recv_many(&mut inputs, usize::MAX) => {}
                () = &mut timer => {}
            }
            meter.record_idle_time(idle_start.elapsed().as_micros() as u64);
        }
    }

    /// Gives the held requests to the replica, at most once per overlapped fsync. Entries at a higher rate
    /// would only wait for the same fsync, after costing their own messages and wake-ups on every replica.
    fn release_requests(&mut self, now: Now) {
        let is_due =
            now.monotonic_us >= self.next_release_us || self.held_requests.len() >= MAX_HELD_REQUEST_COUNT;
        if !is_due || self.held_requests.is_empty() {
            return;
        }
        let max_interval_us =
            self.node.config.tuning.max_request_interval_us.unwrap_or(DEFAULT_MAX_REQUEST_INTERVAL_US);
        let interval_us =
            (self.node.log_writer.get_sync_interval().as_micros() as u64).min(max_interval_us.into());
        self.next_release_us = now.monotonic_us + interval_us;
        let mut requests = self.held_requests.drain(..);
        while let Some((address, request)) = requests.next() {
            if let Some((_, later)) = requests.as_slice().get(ShardRequest::PREFETCH_DISTANCE) {
                later.prefetch_operation();
            }
            self.replica.handle_request(now, address, request);
        }
    }

    fn handle_input(&mut self, now: Now, input: ShardInput) -> Result<(), StorageError> {
        match input {
            ShardInput::Requests(requests) => self.held_requests.extend(requests),
            ShardInput::Message(sender, message) => self.replica.handle_message(now, sender, message),
            ShardInput::PeerDisconnected(peer) => self.replica.handle_peer_disconnected(now, peer),
            ShardInput::LogDurable(write_id) => self.replica.handle_log_durable(now, write_id),
            ShardInput::JobFinished(result) => self.replica.handle_job_result(now, result)?,
            ShardInput::Discard => self.is_discarded = true,
            ShardInput::Call(call) => call(&mut self.replica, now),
        }
        Ok(())
    }

    fn perform_outputs(&mut self, outputs: &mut Vec<ReplicaOutput>, mode: ThreadMode) {
        let (node, shard) = (&self.node, &self.shard);
        let mut messages = Vec::new();
        for output in outputs.drain(..) {
            match output {
                ReplicaOutput::Send { to, priority, message } => {
                    let priority = match priority {
                        MessagePriority::Urgent => Priority::Urgent,
                        MessagePriority::Normal => Priority::Normal,
                        MessagePriority::Bulk => Priority::Bulk,
                    };
                    let message = encode_replica_message(*shard, &message);
                    push_to_group(&mut messages, (to, priority), message, PartialEq::eq);
                }
                ReplicaOutput::AppendLog { write_id, records, needs_sync } => {
                    let handle = self.handle.clone();
                    let on_durable: DurableCallback =
                        Box::new(move || handle.send_input(ShardInput::LogDurable(write_id)));
                    node.log_writer.submit_records(records, needs_sync.then_some(on_durable));
                }
                // A busy loop leaves the routing of results to another thread. Redirects stay in order.
                ReplicaOutput::Replies(replies)
                    if mode == ThreadMode::Dedicated
                        && replies.len() >= MIN_OFFLOADED_REPLY_COUNT
                        && replies.iter().all(|(_, reply)| matches!(reply, ShardReply::Done(_))) =>
                {
                    let node = node.clone();
                    tokio::spawn(async move { route_replies(&node, replies) });
                }
                ReplicaOutput::Replies(replies) => route_replies(node, replies),
                ReplicaOutput::RunJob(job) => {
                    let (handle, owner) = (self.handle.clone(), node.clone());
                    let is_awaited = matches!(job.get_kind(), JobKind::Evaluate | JobKind::Read);
                    let pool = if is_awaited { &Handle::current() } else { node.background_pool.handle() };
                    pool.spawn_blocking(move || {
                        handle.send_input(ShardInput::JobFinished(owner.activity.run_job(job)))
                    });
                }
                ReplicaOutput::GroupChanged { term, leader, members } => {
                    node.update_router(|router, now| {
                        router.set_local_group(now, *shard, term, leader, members)
                    });
                }
                ReplicaOutput::DriveMove(assignment) => {
                    let node = node.clone();
                    tokio::spawn(async move { node.move_driver.wait().drive_move(assignment).await });
                }
                ReplicaOutput::Removed => self.is_removed = true,
            }
        }
        for ((peer, priority), messages) in messages {
            self.node.get_transport().send_messages(peer, priority, messages);
        }
    }
}
