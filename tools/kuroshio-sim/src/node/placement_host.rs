//! What the production controller sees of a simulated process.

use std::collections::{BTreeMap, BTreeSet};

use futures::channel::oneshot;
use futures::future::{BoxFuture, FutureExt};
use kuroshio_core::ShardInput;
use kuroshio_placement::{NodeSample, PlacementHost};
use kuroshio_proto::{DiskId, EntryPosition, NodeId, RegionId, ShardId};
use kuroshio_replica::Role;
use parking_lot::Mutex;

use super::{ProcessId, ProcessInput};
use crate::ClusterHandle;

type ReplicaSummary = (Role, Option<EntryPosition>, bool);

pub(crate) struct SimulatedPlacementHost {
    pub process: ProcessId,
    pub disk: DiskId,
    pub handle: ClusterHandle,
    /// The `role`, the `led_position` and `needs_remote_watermark` of each replica after its last turn.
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
            .filter_map(|(&shard, &(_, position, _))| Some((shard, position?)))
            .collect()
    }

    fn list_unverified_shards(&self) -> Vec<ShardId> {
        let replicas = self.replicas.lock();
        replicas
            .iter()
            .filter(|(_, (.., needs_watermark))| *needs_watermark)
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

    fn sample_node(&self) -> BoxFuture<'_, NodeSample> {
        let (sender, receiver) = oneshot::channel();
        self.handle.send_input(self.process, ProcessInput::SampleNode(sender));
        receiver
            .map(|sample| sample.expect("the sender is dropped only with the process that awaits it"))
            .boxed()
    }
}
