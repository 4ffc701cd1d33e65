//! The outputs that accumulate until the next `Replica::poll_outputs`.

use std::collections::BTreeMap;
use std::sync::Arc;

pub use kuroshio_proto::MessagePriority;
use kuroshio_proto::{
    BaseFetch, CheckpointAssignment, Flow, LivenessProbe, MoveAssignment, NodeId, Now, ReplyAddress,
    ShardReply, TransitGuard, Unknown, UnknownReason, codec,
};
use kuroshio_storage::{LogRecord, Prefetch, StorageError};

use crate::job::{Completion, Job, JobKind, ProbeSlot};
use crate::membership::{Address, ReplicaId};
use crate::message::{Body, Header, OutgoingMessage, SnapshotMessage};

/// An action that the host performs for a replica.
#[derive(Debug)]
pub enum ReplicaOutput {
    /// Passes `message` to `Replica::handle_message` of the same shard on another node, at best effort.
    Send {
        /// The destination.
        to: NodeId,
        /// The scheduling class.
        priority: MessagePriority,
        /// The message.
        message: OutgoingMessage,
    },
    /// Appends to the node's log, in the order of the outputs.
    AppendLog {
        /// The argument for `Replica::handle_log_durable`.
        write_id: u64,
        /// The records.
        records: Vec<LogRecord>,
        /// Whether the replica waits for the records to become durable.
        needs_sync: bool,
    },
    /// Answers requests.
    Replies(Vec<(ReplyAddress, ShardReply)>),
    /// Passes the result of the probe to `Replica::handle_probe_result`.
    ProbeLiveness(LivenessProbe),
    /// Runs blocking work.
    RunJob(Job),
    /// Reports a change that routers should know.
    GroupChanged {
        /// The Raft term.
        term: u64,
        /// The leader's node, if it is known.
        leader: Option<NodeId>,
        /// The nodes of the voters and learners.
        members: Vec<NodeId>,
    },
    /// Starts a task on this node that drives a move (`MoveDriver::drive_move` of `kuroshio-moves`).
    DriveMove(MoveAssignment),
    /// Starts a task on this node that drives a checkpoint (`CheckpointDriver::drive_checkpoint` of `kuroshio-partitions`).
    DriveCheckpoint(CheckpointAssignment),
    /// Passes one result of each fetch to `Replica::handle_base_results`, with the Raft term.
    FetchBase(u64, Vec<BaseFetch>),
    /// The replica is no member and holds no data. The host drops it.
    Removed,
}

impl ReplicaOutput {
    /// Returns the size of the records that the output appends to the log.
    pub fn measure_log_bytes(&self) -> usize {
        let Self::AppendLog { records, .. } = self else { return 0 };
        records.iter().map(LogRecord::get_size_bytes).sum()
    }
}

pub(crate) fn build_unknown_reply(reason: UnknownReason, message: String) -> ShardReply {
    ShardReply::from_result(&Err(Unknown::new(reason, message).into()))
}

pub(crate) struct Outbox {
    pub instance: u64,
    node: NodeId,
    /// For each node whose link may be cut, the node that gets a copy of the messages of recoveries.
    pub relays: BTreeMap<NodeId, NodeId>,
    /// The header fields of the messages that are sent next.
    pub sender: ReplicaId,
    pub now: Now,
    pub outputs: Vec<ReplicaOutput>,
    pub replies: Vec<(ReplyAddress, ShardReply)>,
    pub sent_message_count: u64,
}

impl Outbox {
    pub fn new(instance: u64, node: NodeId, sender: ReplicaId, now: Now) -> Self {
        Self {
            instance,
            node,
            relays: BTreeMap::new(),
            sender,
            now,
            outputs: Vec::new(),
            replies: Vec::new(),
            sent_message_count: 0,
        }
    }

    pub fn send_message(&mut self, to: Address, term: u64, body: &Body) {
        self.send_message_as(self.sender, to, term, body);
    }

    /// Sends `body` to whichever replica of the shard `node` hosts.
    pub fn send_to_node(&mut self, node: NodeId, term: u64, body: &Body) {
        self.send_message(Address { node, id: raft::INVALID_ID }, term, body);
    }

    pub fn send_message_as(&mut self, sender: ReplicaId, to: Address, term: u64, body: &Body) {
        self.push_message(sender, to, term, body, None);
    }

    /// Sends `body` in a message that holds `guard` while it is in transit.
    pub fn send_tracked_message(&mut self, to: Address, term: u64, body: &Body, guard: Option<TransitGuard>) {
        self.push_message(self.sender, to, term, body, guard);
    }

    fn push_message(
        &mut self,
        sender: ReplicaId,
        to: Address,
        term: u64,
        body: &Body,
        guard: Option<TransitGuard>,
    ) {
        let priority = match body {
            Body::Snapshot(_, SnapshotMessage::KeepAlive { .. }) => MessagePriority::Control,
            Body::Snapshot(..) => MessagePriority::Bulk,
            Body::Append(_) => MessagePriority::Replication,
            _ => MessagePriority::Control,
        };
        let header = Header::new(sender, to.id, term, self.now);
        if matches!(body, Body::Recover(_) | Body::RecoverReply(_))
            && let Some(&relay) = self.relays.get(&to.node).filter(|&&relay| relay != to.node)
        {
            let message = codec::encode(&OutgoingMessage::new(header, body, None));
            self.send_to_node(relay, term, &Body::Relay { origin: self.node, destination: to.node, message });
        }
        self.sent_message_count += 1;
        self.outputs.push(ReplicaOutput::Send {
            to: to.node,
            priority,
            message: OutgoingMessage::new(header, body, guard),
        });
    }

    pub fn start_job(
        &mut self,
        kind: JobKind,
        work: impl FnOnce() -> Result<Completion, StorageError> + Send + 'static,
    ) {
        self.start_flow_job(kind, None, None, None, work);
    }

    pub fn start_flow_job(
        &mut self,
        kind: JobKind,
        flow: Option<Flow>,
        prefetch: Option<Arc<Prefetch>>,
        probe: Option<ProbeSlot>,
        work: impl FnOnce() -> Result<Completion, StorageError> + Send + 'static,
    ) {
        let job = Job::new(kind, self.instance, Box::new(work));
        self.outputs.push(ReplicaOutput::RunJob(Job { flow, prefetch, probe, ..job }));
    }

    pub fn start_apply_job(
        &mut self,
        has_slack: bool,
        work: impl FnOnce() -> Result<Completion, StorageError> + Send + 'static,
    ) {
        let job = Job::new(JobKind::Apply, self.instance, Box::new(work));
        self.outputs.push(ReplicaOutput::RunJob(Job { has_slack, ..job }));
    }
}
