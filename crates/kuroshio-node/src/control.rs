//! The node's part in the control plane: it follows the topology, and measures itself for its region's controller.

use std::time::Duration;

use futures::StreamExt;
use futures::future::{self, BoxFuture};
use kuroshio_control::{DatabaseSample, NodeSample, PlacementHost, ReplicaAction, ShardSample, Topology};
use kuroshio_pipeline::DatabaseLoad;
use kuroshio_proto::ShardId;
use kuroshio_replica::Role;
use tokio::sync::oneshot;

use crate::node::Node;
use crate::shard_task::ShardInput;

/// The time for which a sample waits for a shard task. A stalled one must not make the whole node look dead.
const SHARD_SAMPLE_TIMEOUT: Duration = Duration::from_millis(500);

impl Node {
    /// Tells the router and the transport about the nodes and shards of `topology`, and opens and closes replicas.
    pub(crate) fn apply_topology(&self, topology: &Topology) {
        let transport = self.get_transport();
        transport.set_revoked_peers(topology.removed_nodes.clone());
        for (&id, record) in &topology.nodes {
            transport.set_peer_address(id, record.spec.peer_address.clone());
        }
        transport.set_warm_peers(&self.update_router(|router, _| topology.configure_router(self.id, router)));
        for shard in topology.shards.values() {
            match shard.select_replica_action(self.id) {
                ReplicaAction::Open => self.open_replica(shard.id, None, None),
                _ if !self.shards.read().contains_key(&shard.id) => {}
                ReplicaAction::Discard => self.send_shard_input(shard.id, ShardInput::Discard),
                ReplicaAction::AddPeers => {
                    let members = shard.members.clone();
                    self.send_shard_input(
                        shard.id,
                        ShardInput::Call(Box::new(move |replica, _| replica.add_peers(&members))),
                    );
                }
            }
        }
    }

    pub(crate) async fn follow_topology(&self) {
        let mut topologies = self.get_catalog().subscribe_topology();
        while topologies.next().await.is_some() {
            // Read first, so that the topology is from the copy if there is one.
            let has_catalog_copy = self.get_catalog().is_ready();
            self.apply_topology(&self.get_catalog().get_topology());
            self.update_router(|router, _| router.set_knows_removed_nodes(has_catalog_copy));
        }
    }

    async fn sample_shard(&self, shard: ShardId) -> Option<ShardSample> {
        let (sender, receiver) = oneshot::channel();
        // The receiver is gone after its timeout.
        let call = ShardInput::Call(Box::new(|replica, _| drop(sender.send(replica.take_database_loads()))));
        self.send_shard_input(shard, call);
        let loads = tokio::time::timeout(SHARD_SAMPLE_TIMEOUT, receiver).await.ok()?.ok()??;
        let databases =
            loads.into_iter().map(|DatabaseLoad { database, request_count, size_bytes, feed_bytes }| {
                DatabaseSample { database, request_count, size_bytes, feed_bytes }
            });
        let size_bytes =
            self.store.estimate_range_bytes(&shard.0.to_be_bytes(), &(shard.0 + 1).to_be_bytes());
        Some(ShardSample { shard, size_bytes, databases: databases.collect() })
    }
}

impl PlacementHost for Node {
    fn is_shard_leader(&self, shard: ShardId) -> bool {
        self.shards.read().get(&shard).is_some_and(|handle| handle.get_report().status.role == Role::Leader)
    }

    fn sample_node(&self) -> BoxFuture<'_, NodeSample> {
        Box::pin(async {
            let led_shards =
                self.list_shard_reports().into_keys().filter(|&shard| self.is_shard_leader(shard));
            let shards = future::join_all(led_shards.map(|shard| self.sample_shard(shard))).await;
            let samples = shards.iter().flatten().flat_map(|shard| shard.databases.iter().copied());
            self.activity.record_database_samples(samples.filter(|sample| sample.request_count > 0));
            // The fixed part of the reserve counts twice, so that replicas leave a filling disk before it refuses writes.
            let disk = *self.disk.lock();
            let spare_bytes = disk.free_bytes.saturating_sub(2 * disk.reserve_bytes - disk.compaction_bytes);
            NodeSample {
                disk: self.directory.get_disk(),
                spare_bytes,
                used_cores: self.activity.get_recent_window().compute_used_cores(),
                shards: shards.into_iter().flatten().collect(),
            }
        })
    }
}
