//! What an operator or a placement controller does to a running cluster.

use std::time::Duration;

use kuroshio_core::ShardInput;
use kuroshio_proto::{DatabaseId, NodeId, Now, Operation, Route, ShardId, ShardOperation};
use kuroshio_replica::{MissingEvidence, Replica};

use crate::environment::Environment;
use crate::node::ProcessInput;
use crate::random::Draw;
use crate::{RarePath, Simulation, TaskResult};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Environment {
    /// Confirms the disk of `node` until its replica of `shard` no longer waits for that. The operator does not examine the disk,
    /// because within the fault model the other conditions of the survivor must suffice.
    pub fn schedule_confirmation(&mut self, shard: ShardId, node: NodeId) {
        let delay_us = self.random.draw_logarithmic(1_000..=1_000_000);
        self.schedule_action(delay_us, move |simulation| {
            let status = simulation.get_status(shard, node);
            if status.is_some_and(|status| status.missing_evidence == Some(MissingEvidence::Confirmation)) {
                simulation.environment.coverage.record_path(RarePath::SurvivorConfirmed);
                simulation.force_recovery(shard, node, Vec::new());
                simulation.environment.schedule_confirmation(shard, node);
            }
        });
    }
}

impl Simulation {
    /// Sets the target members of `shard`, repeats the request until it is acknowledged, and then tells every
    /// node. It keeps the shard's record as a controller does. A shard has one such request at a time.
    pub fn set_members(&mut self, shard: ShardId, nodes: Vec<NodeId>) {
        tracing::info!(%shard, ?nodes, "setting the members");
        let previous = self.environment.fault_model.requested_targets.insert(shard, nodes.clone());
        assert_eq!(previous, None, "shard {shard} has an unacknowledged SetMembers");
        let (revision, environment) = (self.get_time_us() + 1, &mut self.environment);
        let founding_record = &environment.founding_topology.shards[&shard];
        let record = environment.announced_shards.entry(shard).or_insert_with(|| founding_record.clone());
        record.departing_nodes = record.iter_nodes().filter(|node| !nodes.contains(node)).collect();
        (record.revision, record.members) = (revision, nodes.clone());
        let operation = Operation::Shard(ShardOperation::SetMembers { revision, nodes });
        let (handle, gateways) = (self.get_handle(), self.list_nodes());
        let task = self.spawn_task(None, async move {
            let (route, mut random) = (Route { shard, database: DatabaseId(0) }, handle.fork_random());
            while handle
                .call_operation(random.choose_value(&gateways), route, &operation, ATTEMPT_TIMEOUT)
                .await
                .is_err()
            {
                handle.sleep_for(POLL_INTERVAL).await;
            }
        });
        self.announce_members(shard, task);
    }

    /// Returns whether every [`Self::set_members`] has been acknowledged.
    pub fn are_members_acknowledged(&self) -> bool {
        self.environment.fault_model.requested_targets.is_empty()
    }

    /// Asks the leader of `shard`, once and through `successor`, to transfer the leadership to `successor`.
    pub fn transfer_leadership(&mut self, shard: ShardId, successor: NodeId) {
        tracing::info!(%shard, %successor, "requesting a leadership transfer");
        let (handle, route) = (self.get_handle(), Route { shard, database: DatabaseId(0) });
        let operation = Operation::Shard(ShardOperation::TransferLeadership(successor));
        self.spawn_task(None, async move {
            handle.call_operation(successor, route, &operation, ATTEMPT_TIMEOUT).await
        });
    }

    /// Begins a graceful shutdown of `node`. The caller then kills it.
    pub fn begin_handover(&mut self, node: NodeId) {
        for shard in self.nodes[&node].list_opened_shards() {
            self.call_replica(shard, node, Replica::begin_handover);
        }
        self.send_input(node, ProcessInput::AnnounceStop);
        self.get_node(node).0.needs_restart = true;
        tracing::info!("beginning a handover");
    }

    /// Overrides the restart rule for the replica of `shard` on `node`, which no longer waits for `absent`.
    pub fn force_recovery(&mut self, shard: ShardId, node: NodeId, absent: Vec<NodeId>) {
        self.call_replica(shard, node, move |replica, now| replica.force_recovery(now, &absent));
    }

    /// The same, even if commits are lost.
    pub fn accept_data_loss(&mut self, shard: ShardId, node: NodeId, absent: Vec<NodeId>) {
        self.call_replica(shard, node, move |replica, now| replica.accept_data_loss(now, &absent));
    }

    /// Lets the replica of `shard` on `node` continue without any of its voters.
    pub fn replace_lost_voters(&mut self, shard: ShardId, node: NodeId, absent: Vec<NodeId>) {
        self.call_replica(shard, node, move |replica, now| replica.replace_lost_voters(now, &absent));
    }

    pub(super) fn call_replica(
        &mut self,
        shard: ShardId,
        node: NodeId,
        call: impl FnOnce(&mut Replica, Now) + Send + 'static,
    ) {
        let (node, environment) = self.get_node(node);
        node.handle_input(ProcessInput::Shard(shard, ShardInput::from_call(call)), environment);
    }

    fn announce_members(&mut self, shard: ShardId, request: TaskResult<()>) {
        if request.take_result().is_none() {
            return self.schedule_action(POLL_INTERVAL, move |simulation| {
                simulation.announce_members(shard, request)
            });
        }
        self.environment.fault_model.requested_targets.remove(&shard).expect("the request is recorded");
        self.broadcast_topology();
        self.announce_departures(shard, self.environment.announced_shards[&shard].revision);
    }

    /// Removes the departing nodes from the record with `revision`, once they have all left.
    fn announce_departures(&mut self, shard: ShardId, revision: u64) {
        let record = self.environment.announced_shards.get_mut(&shard);
        let Some(record) =
            record.filter(|record| record.revision == revision && !record.departing_nodes.is_empty())
        else {
            return;
        };
        let audit = self.environment.auditor.get_shard(shard);
        if audit.voters.iter().chain(&audit.learners).all(|node| record.members.contains(node)) {
            record.departing_nodes.clear();
            self.broadcast_topology();
        } else {
            self.schedule_action(POLL_INTERVAL, move |simulation| {
                simulation.announce_departures(shard, revision)
            });
        }
    }

    fn broadcast_topology(&mut self) {
        for node in self.list_nodes() {
            self.send_input(node, ProcessInput::ApplyTopology);
        }
    }
}
