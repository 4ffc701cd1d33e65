//! The read replicas of one node.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::channel::mpsc;
use kuroshio_admission::NodeBudget;
use kuroshio_proto::{DatabaseId, ReplyAddress, Route, ShardReply, ShardRequest};
use parking_lot::Mutex;

use crate::ReadReplicaTask;

pub(crate) enum Input {
    Keep(Route),
    Request(ReplyAddress, ShardRequest),
}

/// The totals of a node's read replicas.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ReadReplicaMetrics {
    /// The read replicas that are running.
    pub replica_count: u64,
    /// The memory of their rows.
    pub memory_bytes: u64,
    /// The copies that were loaded completely.
    pub loaded_copy_count: u64,
    /// The copies that were discarded before their read replica was due to end.
    pub discarded_copy_count: u64,
    /// The answered reads.
    pub read_count: u64,
}

/// The inboxes of a node's read replicas.
pub struct ReadReplicas {
    budget: Arc<NodeBudget>,
    inboxes: Mutex<BTreeMap<DatabaseId, mpsc::UnboundedSender<Input>>>,
    metrics: Arc<Mutex<ReadReplicaMetrics>>,
}

impl ReadReplicas {
    /// Creates an empty set, whose copies and results count toward `budget`.
    pub fn new(budget: Arc<NodeBudget>) -> Self {
        Self { budget, inboxes: Mutex::default(), metrics: Arc::default() }
    }

    /// Extends the life of the read replica of `route`. If there is none, it returns a new one, which the host must run.
    pub fn keep_replica(&self, route: Route) -> Option<ReadReplicaTask> {
        let (mut inboxes, key) = (self.inboxes.lock(), route.database);
        if inboxes.get(&key).is_some_and(|inbox| inbox.unbounded_send(Input::Keep(route)).is_ok()) {
            return None;
        }
        let (inbox, inputs) = mpsc::unbounded();
        inboxes.retain(|_, inbox| !inbox.is_closed());
        inboxes.insert(key, inbox);
        Some(ReadReplicaTask { route, inputs, budget: self.budget.clone(), metrics: self.metrics.clone() })
    }

    /// Passes `request` to its read replica. Without one, it returns the reply.
    pub fn submit_read(&self, address: ReplyAddress, request: ShardRequest) -> Result<(), ShardReply> {
        let inboxes = self.inboxes.lock();
        let inbox = inboxes.get(&request.route.database);
        inbox
            .and_then(|inbox| inbox.unbounded_send(Input::Request(address, request)).ok())
            .ok_or(ShardReply::NotLeader(None))
    }

    /// Returns the totals.
    pub fn get_metrics(&self) -> ReadReplicaMetrics {
        let replica_count = self.inboxes.lock().values().filter(|inbox| !inbox.is_closed()).count() as u64;
        let memory_bytes = self.budget.get_copy_budget().get_reserved_bytes() as u64;
        ReadReplicaMetrics { replica_count, memory_bytes, ..*self.metrics.lock() }
    }
}
