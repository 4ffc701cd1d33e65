//! The actions that a host performs for the core, in batches.

use std::sync::Arc;

use bytes::Bytes;
use kuroshio_proto::{BaseFetch, CheckpointAssignment, LivenessProbe, MoveAssignment, NodeId};
use kuroshio_read_replica::ReadReplicaTask;
use kuroshio_replica::{Job, MessagePriority};
use kuroshio_routing::{Delivery, MessageId, ResultSink, ServiceId};
use kuroshio_storage::LogRecord;

use crate::{RequestSample, ShardHandle, ShardOpening};

/// The number of recent groups that a new item may join, which keeps grouping linear.
const GROUP_SEARCH_COUNT: usize = 32;

/// An action of the host.
pub enum NodeOutput {
    /// Send the messages to [`NodeCore::handle_messages`](crate::NodeCore::handle_messages) of the peer, at best effort.
    Send(NodeId, MessagePriority, Vec<Bytes>),
    /// Remove the message from the send queue to the peer, at best effort.
    Withdraw(NodeId, MessageId),
    /// Give the tagged results to their caller.
    DeliverResults(Arc<dyn ResultSink>, Vec<Delivery>),
    /// Record the finished commits and reads of local callers.
    RecordRequests(Vec<RequestSample>),
    /// Give the peer's message to the service.
    DeliverMessage(ServiceId, NodeId, Bytes),
    /// Call [`NodeCore::open_shard`](crate::NodeCore::open_shard), and run the loop that it returns.
    OpenShard(Box<ShardOpening>),
    /// Run a turn of the shard's loop soon.
    WakeShard(Arc<ShardHandle>),
    /// Read [`NodeCore::get_router_deadline_us`](crate::NodeCore::get_router_deadline_us) again: it is now earlier.
    WakeRouterTimer,
    /// Append to the node's log, in the order of the outputs.
    AppendLog {
        /// The records.
        records: Vec<LogRecord>,
        /// The shard and the write id for [`ShardInput::LogDurable`](crate::ShardInput::LogDurable).
        waiter: Option<(Arc<ShardHandle>, u64)>,
    },
    /// Run the blocking work, and give its result to the shard.
    RunJob(Arc<ShardHandle>, Job),
    /// Open the connection for the liveness probes of the peer, which leads a shard of this node.
    PrepareProbes(NodeId),
    /// Perform the probe, and give [`ShardInput::ProbeFinished`](crate::ShardInput::ProbeFinished) to the shard.
    ProbeLiveness(Arc<ShardHandle>, LivenessProbe),
    /// Start a task that drives the move.
    DriveMove(MoveAssignment),
    /// Start a task that drives the checkpoint.
    DriveCheckpoint(CheckpointAssignment),
    /// Start a task that performs the fetches, and gives [`ShardInput::BaseFetched`](crate::ShardInput::BaseFetched) with
    /// this Raft term to the shard.
    FetchBase(Arc<ShardHandle>, u64, Vec<BaseFetch>),
    /// Start a task that runs the read replica.
    RunReadReplica(ReadReplicaTask),
}

/// Items in order, grouped by a key.
pub(crate) struct Groups<K, T>(pub Vec<(K, Vec<T>)>);

impl<K, T> Default for Groups<K, T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K, T> Groups<K, T> {
    /// Appends `item` to the latest group whose key `is_equal` to `key`, or starts a group.
    pub fn push_item(&mut self, key: K, item: T, is_equal: fn(&K, &K) -> bool) {
        match self
            .0
            .iter_mut()
            .rev()
            .take(GROUP_SEARCH_COUNT)
            .find(|(group_key, _)| is_equal(group_key, &key))
        {
            Some((_, items)) => items.push(item),
            None => self.0.push((key, vec![item])),
        }
    }
}

/// The outputs of one or more calls. The messages to one peer, and the results for one caller, form one output.
#[derive(Default)]
pub struct Outputs {
    pub(crate) actions: Vec<NodeOutput>,
    pub(crate) results: Groups<Arc<dyn ResultSink>, Delivery>,
    pub(crate) request_samples: Vec<RequestSample>,
    messages: Groups<(NodeId, MessagePriority), Bytes>,
}

impl Outputs {
    pub(crate) fn send_message(&mut self, peer: NodeId, priority: MessagePriority, message: Bytes) {
        self.messages.push_item((peer, priority), message, PartialEq::eq);
    }

    /// Returns the outputs in the order in which the host performs them.
    pub fn into_outputs(self) -> impl Iterator<Item = NodeOutput> {
        let Self { actions, results, request_samples, messages } = self;
        let sends =
            messages.0.into_iter().map(|((peer, priority), items)| NodeOutput::Send(peer, priority, items));
        let samples = (!request_samples.is_empty()).then_some(NodeOutput::RecordRequests(request_samples));
        let deliveries = results.0.into_iter().map(|(sink, items)| NodeOutput::DeliverResults(sink, items));
        actions.into_iter().chain(sends).chain(samples).chain(deliveries)
    }
}
