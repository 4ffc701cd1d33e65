//! The part of a replica that other threads use: its inbox and its latest report.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, Wake};

use bytes::Bytes;
use futures::channel::oneshot;
use futures::task::AtomicWaker;
use kuroshio_proto::{
    BaseResult, Grant, IncomingRequest, LivenessProbe, NodeId, Now, PeerLiveness, ReplyAddress, ShardId,
};
use kuroshio_replica::{JobResult, Replica, ReplicaMetrics, ReplicaStatus, Role};
use parking_lot::Mutex;

use crate::{NodeOutput, Outputs};

/// A rare command for a replica.
pub type ReplicaCall = Box<dyn FnOnce(&mut Replica, Now) + Send>;

/// An event for a [`ShardLoop`](crate::ShardLoop).
pub enum ShardInput {
    /// Requests that arrived at the monotonic time, each with the address for its reply.
    Requests(u64, Vec<(ReplyAddress, IncomingRequest)>),
    /// See [`RouterOutput::RequestQuery`](kuroshio_routing::RouterOutput::RequestQuery).
    RequestQuery(Vec<ReplyAddress>),
    /// A message from the shard's replica on the node.
    Message(NodeId, Bytes),
    /// The connection to the node was reset or refused.
    PeerDisconnected(NodeId),
    /// The records with this write id, and all earlier ones, are durable.
    LogDurable(u64),
    /// A liveness probe has its result.
    ProbeFinished(LivenessProbe, PeerLiveness),
    /// A job has finished.
    JobFinished(JobResult),
    /// Fetches of this Raft term have ended. Each result has the id of its fetch.
    BaseFetched(u64, Vec<(u64, BaseResult)>),
    /// See [`ShardInput::from_call`].
    Call(ReplicaCall),
}

impl ShardInput {
    /// Returns the input that runs `call` on the replica.
    pub fn from_call(call: impl FnOnce(&mut Replica, Now) + Send + 'static) -> Self {
        Self::Call(Box::new(call))
    }

    /// Returns an input that runs `query`, and the receiver of its result.
    pub fn from_query<T: Send + 'static>(
        query: impl FnOnce(&mut Replica) -> T + Send + 'static,
    ) -> (Self, oneshot::Receiver<T>) {
        let (sender, receiver) = oneshot::channel();
        (Self::from_call(move |replica, _| drop(sender.send(query(replica)))), receiver)
    }
}

/// The state of a replica, which its loop publishes periodically.
pub struct ShardReport {
    /// Its role and progress.
    pub status: ReplicaStatus,
    /// Its counters.
    pub metrics: ReplicaMetrics,
    /// Whether this or an earlier report since its opening shows it as ready.
    pub was_ready: bool,
}

/// The address of one opened replica. A shard that is closed and opened again has a new handle.
pub struct ShardHandle {
    /// The shard.
    pub shard: ShardId,
    /// The routers and the transport bound what they put in it.
    inbox: Mutex<Vec<ShardInput>>,
    waker: AtomicWaker,
    /// Whether the replica's waker has requested a turn.
    is_woken: AtomicBool,
    /// The monotonic time at which the running turn began, or at which the next one is due.
    pub(crate) turn_us: AtomicU64,
    /// The grant for the replies of the latest turn.
    pub(crate) grant: Mutex<Option<Grant>>,
    /// `None` while the replica is opening.
    report: Mutex<Option<Arc<ShardReport>>>,
    /// The CPU time of the turns and jobs since the last sample, or since the replica last reported as a follower.
    cpu_us: AtomicU64,
}

impl Wake for ShardHandle {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::SeqCst);
        self.wake_task();
    }
}

impl ShardHandle {
    pub(crate) fn new(shard: ShardId) -> Arc<Self> {
        Arc::new(Self {
            shard,
            inbox: Mutex::default(),
            waker: AtomicWaker::new(),
            is_woken: AtomicBool::new(false),
            turn_us: AtomicU64::new(u64::MAX),
            grant: Mutex::default(),
            report: Mutex::default(),
            cpu_us: AtomicU64::new(0),
        })
    }

    /// Queues `input` for the next turn.
    pub fn send_input(self: &Arc<Self>, input: ShardInput, outputs: &mut Outputs) {
        let mut inbox = self.inbox.lock();
        if inbox.is_empty() {
            outputs.actions.push(NodeOutput::WakeShard(self.clone()));
        }
        inbox.push(input);
    }

    /// Moves the whole backlog to `inputs`. The senders' credits bound it.
    pub fn take_inputs(&self, inputs: &mut Vec<ShardInput>) {
        inputs.append(&mut self.inbox.lock());
    }

    /// Returns whether an input is queued.
    pub fn has_inputs(&self) -> bool {
        !self.inbox.lock().is_empty()
    }

    /// Returns whether the replica's waker has requested a turn since the previous call.
    pub fn take_wakeup(&self) -> bool {
        self.is_woken.load(Ordering::SeqCst) && self.is_woken.swap(false, Ordering::SeqCst)
    }

    /// For a host that runs the loop as a task: is ready after a wakeup, or once an input is queued and [`Self::wake_task`]
    /// was called.
    pub fn poll_inputs(&self, context: &mut Context<'_>) -> Poll<()> {
        self.waker.register(context.waker());
        if self.has_inputs() || self.take_wakeup() { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Wakes the task that waits in [`Self::poll_inputs`].
    pub fn wake_task(&self) {
        self.waker.wake();
    }

    /// Records the CPU time of a turn or a job.
    pub fn record_cpu_time(&self, cpu_us: u64) {
        self.cpu_us.fetch_add(cpu_us, Ordering::Relaxed);
    }

    pub(crate) fn take_cpu_us(&self) -> u64 {
        self.cpu_us.swap(0, Ordering::Relaxed)
    }

    pub(crate) fn publish_report(&self, replica: &Replica) {
        let (status, metrics) = (replica.get_status(), replica.get_metrics());
        if status.role != Role::Leader {
            self.take_cpu_us();
        }
        let was_ready = status.is_ready || self.get_report().is_some_and(|report| report.was_ready);
        *self.report.lock() = Some(Arc::new(ShardReport { status, metrics, was_ready }));
    }

    pub(crate) fn get_report(&self) -> Option<Arc<ShardReport>> {
        self.report.lock().clone()
    }
}
