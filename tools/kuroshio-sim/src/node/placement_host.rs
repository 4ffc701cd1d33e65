//! What the production controller sees of a simulated process.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use futures::channel::oneshot;
use futures::future::{BoxFuture, FutureExt, join_all};
use kuroshio_core::{Outputs, ShardInput};
use kuroshio_placement::{
    DiskCapacity, NodeSample, PlacementHost, PlacementStatus, ReplicaSample, ShardSample,
};
use kuroshio_proto::{DatabaseId, DiskId, EntryPosition, NodeId, RegionId, ShardId};
use kuroshio_replica::Role;
use kuroshio_storage::{Direction, ReadMode, StateStore, Table};
use parking_lot::Mutex;

use super::{Process, ProcessId, ProcessInput};
use crate::environment::Environment;
use crate::{ClusterHandle, PlacementDisk};

type ReplicaSummary = (Role, Option<EntryPosition>, bool, bool);

pub(crate) struct SimulatedPlacementHost {
    pub process: ProcessId,
    pub disk: DiskId,
    pub handle: ClusterHandle,
    /// The `role`, `led_position`, `needs_remote_watermark` and `has_unconfirmed_routes` of each replica after its last turn.
    pub replicas: Mutex<BTreeMap<ShardId, ReplicaSummary>>,
    /// The result of the last round, while the process is its region's controller.
    pub status: Mutex<Option<PlacementStatus>>,
}

/// Returns the size of the rows of `shard` in `store`.
fn measure_row_bytes(store: &dyn StateStore, ShardId(shard): ShardId) -> u64 {
    let (start, end, mut size_bytes) = (shard.to_be_bytes(), (shard + 1).to_be_bytes(), 0);
    let mut add_row = |key: &[u8], value: &[u8]| {
        size_bytes += (key.len() + value.len()) as u64;
        ControlFlow::Continue(())
    };
    // An injected read error only makes one sample too small.
    _ = store.take_snapshot().scan_range(
        Table::Data,
        &start,
        &end,
        Direction::Forward,
        ReadMode::Blocking,
        &mut add_row,
    );
    size_bytes
}

impl Process {
    pub fn sample_replicas(&self, model: Option<PlacementDisk>) -> BTreeMap<ShardId, ReplicaSample> {
        self.core.sample_replicas(|shard| {
            model.map_or(0, |model| model.size_factor * measure_row_bytes(&*self.store, shard))
        })
    }

    pub(super) fn sample_node(
        &self,
        sender: oneshot::Sender<NodeSample>,
        outputs: &mut Outputs,
        environment: &mut Environment,
    ) {
        let model = environment.config.placement_disk;
        let size_factor = model.map_or(1, |model| model.size_factor);
        let replicas = self.sample_replicas(model);
        let led_replicas = replicas.iter().filter(|(shard, _)| self.placement_host.is_shard_leader(**shard));
        let samples = led_replicas.map(|(&shard, &ReplicaSample { size_bytes, .. })| {
            self.core.sample_databases(shard, outputs).map(move |databases| {
                let mut databases = databases.ok()?;
                databases.iter_mut().for_each(|sample| sample.size_bytes *= size_factor);
                Some(ShardSample { shard, size_bytes, databases })
            })
        });
        let samples = join_all(Vec::from_iter(samples));
        let total_bytes = model.map_or(1 << 50, |model| model.total_bytes);
        let capacity = DiskCapacity { total_bytes, usable_bytes: total_bytes / 10 * 9 };
        let used_bytes = replicas.values().map(|replica| replica.size_bytes).sum();
        let spare_bytes =
            if self.disk_budget.is_full() { 0 } else { capacity.usable_bytes.saturating_sub(used_bytes) };
        let (disk, log_stall_us) = (self.disk, self.budget.get_log_stall_us());
        let task = samples.map(move |shards| {
            let shards = shards.into_iter().flatten().collect();
            drop(sender.send(NodeSample {
                disk,
                spare_bytes,
                capacity,
                used_cores: 0.0,
                log_stall_us,
                shards,
                replicas,
            }));
        });
        environment.executor.spawn_task(Some(self.id.node), task.boxed_local());
    }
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

    fn found_shard_without(&self, shard: ShardId, absent_nodes: Vec<NodeId>) {
        self.handle.send_input(
            self.process,
            ProcessInput::Shard(shard, ShardInput::from_absent_founders(absent_nodes)),
        );
    }

    fn publish_status(&self, status: Option<PlacementStatus>) {
        *self.status.lock() = status;
    }

    fn sample_node(&self) -> BoxFuture<'_, NodeSample> {
        let (sender, receiver) = oneshot::channel();
        self.handle.send_input(self.process, ProcessInput::SampleNode(sender));
        receiver
            .map(|sample| sample.expect("the sender is dropped only with the process that awaits it"))
            .boxed()
    }
}
