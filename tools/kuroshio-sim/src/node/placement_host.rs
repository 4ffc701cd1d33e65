//! What the production controller sees of a simulated process.

use std::collections::{BTreeMap, BTreeSet};

use futures::channel::oneshot;
use futures::future::{BoxFuture, FutureExt, join_all};
use kuroshio_core::ShardInput;
use kuroshio_placement::{NodeSample, PlacementHost};
use kuroshio_proto::{DatabaseId, DiskId, EntryPosition, NodeId, RegionId, ShardId};
use kuroshio_replica::Role;
use parking_lot::Mutex;

use super::{ProcessId, ProcessInput};
use crate::ClusterHandle;

type ReplicaSummary = (Role, Option<EntryPosition>, bool, bool);

pub(crate) struct SimulatedPlacementHost {
    pub process: ProcessId,
    pub disk: DiskId,
    pub handle: ClusterHandle,
    /// The `role`, `led_position`, `needs_remote_watermark` and `has_unconfirmed_routes` of each replica after its last turn.
    pub replicas: Mutex<BTreeMap<ShardId, ReplicaSummary>>,
}

impl PlacementHost for SimulatedPlacementHost {
    fn is_shard_leader(&self, shard: ShardId) -> bool {
        matches!(self.replicas.lock().get(&shard), Some((Role::Leader, ..)))
    }

    fn get_disk(&self) -> DiskId {
        self.disk
    }

    fn list_detoured_regions(&self) -> BoxFuture<'_, BTreeSet<RegionId>> {
        let (sender, receiver) = oneshot::channel();
        self.handle.send_input(self.process, ProcessInput::ListDetouredRegions(sender));
        receiver.map(Result::unwrap_or_default).boxed()
    }

    fn list_led_positions(&self) -> Vec<(ShardId, EntryPosition)> {
        self.replicas
            .lock()
            .iter()
            .filter_map(|(&shard, &(_, position, ..))| Some((shard, position?)))
            .collect()
    }

    fn list_unverified_shards(&self) -> Vec<ShardId> {
        let replicas = self.replicas.lock();
        replicas
            .iter()
            .filter(|(_, (.., needs_watermark, _))| *needs_watermark)
            .map(|(&shard, _)| shard)
            .collect()
    }

    fn list_connected_peers(&self) -> BoxFuture<'_, Vec<NodeId>> {
        let (sender, receiver) = oneshot::channel();
        self.handle.send_input(self.process, ProcessInput::ListConnectedPeers(sender));
        receiver.map(Result::unwrap_or_default).boxed()
    }

    fn deliver_remote_watermark(&self, shard: ShardId, position: Option<EntryPosition>, is_conclusive: bool) {
        let call =
            ShardInput::from_call(move |replica, _| replica.handle_remote_watermark(position, is_conclusive));
        self.handle.send_input(self.process, ProcessInput::Shard(shard, call));
    }

    fn verify_remote_watermark(&self, shard: ShardId, position: EntryPosition) -> BoxFuture<'_, bool> {
        let (call, result) = ShardInput::from_query(move |replica| replica.verify_remote_watermark(position));
        self.handle.send_input(self.process, ProcessInput::Shard(shard, call));
        Box::pin(async { result.await.unwrap_or(false) })
    }

    fn list_unconfirmed_routes(&self) -> BoxFuture<'_, Vec<(ShardId, Vec<DatabaseId>)>> {
        let replicas = self.replicas.lock();
        let queries = replicas.iter().filter(|(_, (.., has_routes))| *has_routes).map(|(&shard, _)| {
            let (call, result) =
                ShardInput::from_query(|replica| replica.iter_unconfirmed_routes().collect());
            self.handle.send_input(self.process, ProcessInput::Shard(shard, call));
            result.map(move |ids| (shard, ids.unwrap_or_default()))
        });
        join_all(queries).boxed()
    }

    fn confirm_routes(&self, shard: ShardId, results: Vec<(DatabaseId, bool)>) {
        let call = ShardInput::from_call(move |replica, _| replica.confirm_routes(&results));
        self.handle.send_input(self.process, ProcessInput::Shard(shard, call));
    }

    fn sample_node(&self) -> BoxFuture<'_, NodeSample> {
        let (sender, receiver) = oneshot::channel();
        self.handle.send_input(self.process, ProcessInput::SampleNode(sender));
        receiver
            .map(|sample| sample.expect("the sender is dropped only with the process that awaits it"))
            .boxed()
    }
}
