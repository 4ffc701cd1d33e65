//! Connects the node's read replicas to its routers.

use kuroshio_proto::{Now, ReplyAddress, ShardRequest};
use kuroshio_read_replica::{ReadReplicaMetrics, ReadReplicaOutput};

use crate::{NodeCore, Outputs};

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
