//! Connects the node's read replicas to its routers.

use kuroshio_proto::{
    NodeId, Now, Operation, ReplyAddress, RequestClass, Response, Route, ShardOperation, ShardReply,
    ShardRequest, codec,
};
use kuroshio_read_replica::{ReadReplicaMetrics, ReadReplicaOutput};

use crate::{NodeCore, Outputs};

/// The size of an encoded `ListReadReplicas`. No larger operation is decoded here.
const LIST_OPERATION_BYTES: usize = 2;

impl NodeCore {
    /// Handles an output of the task of a [`NodeOutput::RunReadReplica`](crate::NodeOutput::RunReadReplica).
    pub fn handle_read_replica_output(&self, now: Now, output: ReadReplicaOutput, outputs: &mut Outputs) {
        match output {
            ReadReplicaOutput::Replies(shard, replies) => self.route_replies(now, shard, replies, outputs),
            ReadReplicaOutput::Report(route, state) => {
                self.update_router(now, self.routers.get_shard_index(route.shard), outputs, |router, now| {
                    router.report_read_replica(now, route, state)
                })
            }
        }
    }

    /// Returns the totals of the node's read replicas.
    pub fn get_read_replica_metrics(&self) -> ReadReplicaMetrics {
        self.read_replicas.get_metrics()
    }

    /// Returns the nodes whose read replicas of `route` have caught up, if this node leads its shard.
    pub fn list_read_replicas(&self, now: Now, route: Route, outputs: &mut Outputs) -> Option<Vec<NodeId>> {
        let mut nodes = None;
        self.update_router(now, self.routers.get_shard_index(route.shard), outputs, |router, now| {
            nodes = router.list_read_replicas(now, route)
        });
        nodes
    }

    /// Answers `request` if it is a `ListReadReplicas` and this node leads its shard. Returns whether it did.
    pub(crate) fn try_list_read_replicas(
        &self,
        now: Now,
        address: ReplyAddress,
        request: &ShardRequest,
        outputs: &mut Outputs,
    ) -> bool {
        if request.class == RequestClass::Control
            && request.operation.len() == LIST_OPERATION_BYTES
            && codec::decode(&request.operation) == Ok(Operation::Shard(ShardOperation::ListReadReplicas))
            && let Some(nodes) = self.list_read_replicas(now, request.route, outputs)
        {
            let reply = ShardReply::from_result(&Ok(Response::ReadReplicas(nodes)));
            self.route_replies(now, request.route.shard, vec![(address, reply)], outputs);
            return true;
        }
        false
    }

    pub(crate) fn submit_replica_read(
        &self,
        now: Now,
        address: ReplyAddress,
        request: ShardRequest,
        outputs: &mut Outputs,
    ) {
        let shard = request.route.shard;
        if let Err(refusal) = self.read_replicas.submit_read(address, request) {
            self.route_replies(now, shard, vec![(address, refusal)], outputs);
        }
    }
}
