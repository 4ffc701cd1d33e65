//! The set of replicas that a node hosts: which ones open and close, and the commands for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kuroshio_catalog::{Catalog, ReplicaAction, ShardState, Topology};
use kuroshio_proto::{NodeId, Now, ShardId};
use kuroshio_replica::{Replica, ReplicaConfig, Timing, should_open_replica};
use kuroshio_storage::{RecoveredShard, StorageError};

use crate::replica_memory::MemoryShare;
use crate::{NodeCore, NodeOutput, Outputs, ShardHandle, ShardInput, ShardLoop, ShardReport};

/// What a node knows about the cluster.
#[derive(Clone, Default)]
pub struct TopologyView {
    /// The nodes and shards.
    pub topology: Arc<Topology>,
    /// Whether `topology` is from a copy of the catalog, and not from the node's specification.
    pub is_from_catalog: bool,
}

impl TopologyView {
    /// Returns the current view of `catalog`.
    pub fn from_catalog(catalog: &Catalog) -> Self {
        // In this order, the topology is from the copy if there is one.
        Self { is_from_catalog: catalog.is_ready(), topology: catalog.get_topology() }
    }
}

/// A replica whose inbox exists, and which the host has yet to open.
pub struct ShardOpening {
    /// Its inbox.
    pub handle: Arc<ShardHandle>,
    /// Its content in the log.
    pub recovered: Option<RecoveredShard>,
    /// The topology under which it opens.
    pub topology: Arc<Topology>,
    /// A node that has a replica of the shard.
    sender: Option<NodeId>,
}

impl NodeCore {
    /// Opens the replicas in the log. It precedes every message, which would open them as empty.
    pub fn restore_shards(
        &self,
        recovered_shards: BTreeMap<ShardId, RecoveredShard>,
        view: TopologyView,
        outputs: &mut Outputs,
    ) {
        *self.view.lock() = view;
        for (shard, recovered) in recovered_shards {
            self.ensure_shard(shard, Some(recovered), None, outputs);
        }
    }

    /// Tells the routers about the nodes and shards, and opens and discards replicas. The host must already refuse the
    /// removed nodes of `view`. Returns the peers that need a warm link.
    pub fn apply_topology(&self, now: Now, view: TopologyView, outputs: &mut Outputs) -> BTreeSet<NodeId> {
        *self.view.lock() = view.clone();
        let TopologyView { topology, is_from_catalog } = view;
        let mut warm_peers = BTreeSet::new();
        self.update_all_routers(now, outputs, |router, _| {
            router.set_knows_removed_nodes(is_from_catalog);
            warm_peers = topology.configure_router(self.config.node, router);
        });
        let open_shards = self.shards.load_full();
        for record in topology.shards.values() {
            match (record.select_replica_action(self.config.node), open_shards.get(&record.id)) {
                (ReplicaAction::Open, _) => self.ensure_shard(record.id, None, None, outputs),
                (_, None) => {}
                (ReplicaAction::Discard, Some(handle)) => handle.send_input(ShardInput::Discard, outputs),
                (ReplicaAction::AddPeers, Some(handle)) => {
                    let members = record.members.clone();
                    handle.send_input(
                        ShardInput::from_call(move |replica, _| replica.add_peers(&members)),
                        outputs,
                    );
                }
            }
        }
        warm_peers
    }

    /// Opens a replica, which reads the store and the log. `seed` is a random number.
    pub fn open_shard(&self, now: Now, opening: ShardOpening, seed: u64) -> Result<ShardLoop, StorageError> {
        let ShardOpening { handle, recovered, topology, sender } = opening;
        let (founders, peers) =
            (topology.get_founders(handle.shard), topology.list_replica_peers(handle.shard, sender));
        let mut config = ReplicaConfig::new(handle.shard, self.config.node, self.config.disk, seed);
        config.timing = Timing::for_round_trip(measure_max_rtt(&topology, &peers));
        if !self.config.has_several_cores() {
            config.pipeline.parallel_bundle_count = usize::MAX;
        }
        (self.config.adjust_replica_config)(&mut config);
        let (store, log_reader, budget) = (self.store.clone(), self.log_reader.clone(), self.budget.clone());
        let replica = Replica::open(config, founders, &peers, recovered, store, log_reader, budget, now)?;
        Ok(ShardLoop::new(handle, replica, self.replica_memory.clone().map(MemoryShare::new)))
    }

    /// Closes a removed replica. Its last records must be in the log's queue, because a successor may open at once.
    pub fn close_shard(&self, now: Now, shard_loop: ShardLoop, outputs: &mut Outputs) {
        let shard = shard_loop.get_handle().shard;
        drop(shard_loop);
        self.update_all_routers(now, outputs, |router, _| router.remove_local_group(shard));
        let _view = self.view.lock();
        self.change_shards(|shards| drop(shards.remove(&shard)));
    }

    /// Drops `input` if the shard has no replica here; routers send requests again.
    pub fn send_shard_input(&self, shard: ShardId, input: ShardInput, outputs: &mut Outputs) {
        if let Some(handle) = self.shards.load().get(&shard) {
            handle.send_input(input, outputs);
        }
    }

    /// Sends an input to every replica.
    pub fn broadcast_shard_input(&self, build_input: impl Fn() -> ShardInput, outputs: &mut Outputs) {
        self.shards.load().values().for_each(|handle| handle.send_input(build_input(), outputs));
    }

    /// Flushes the replicas that keep the log from shrinking, or all if `is_disk_full`: a flush also starts the
    /// compactions that release deleted data. The host calls it periodically.
    pub fn release_disk_space(&self, is_disk_full: bool, outputs: &mut Outputs) {
        let build_input = || ShardInput::from_call(|replica, _| replica.request_compaction());
        if is_disk_full {
            return self.broadcast_shard_input(build_input, outputs);
        }
        for shard in self.log_reader.get_pinning_shards() {
            self.send_shard_input(shard, build_input(), outputs);
        }
    }

    /// Returns the latest report of the replica of `shard`.
    pub fn get_shard_report(&self, shard: ShardId) -> Option<Arc<ShardReport>> {
        self.shards.load().get(&shard)?.get_report()
    }

    /// Returns the latest report of each replica.
    pub fn list_shard_reports(&self) -> BTreeMap<ShardId, Arc<ShardReport>> {
        self.shards.load().iter().filter_map(|(&shard, handle)| Some((shard, handle.get_report()?))).collect()
    }

    /// A message for an unknown shard opens an empty replica, which takes part in recovery or is admitted as a learner.
    pub(crate) fn deliver_replica_message(
        &self,
        sender: NodeId,
        shard: ShardId,
        message: Bytes,
        outputs: &mut Outputs,
    ) {
        if let Some(handle) = self.shards.load().get(&shard) {
            handle.send_input(ShardInput::Message(sender, message), outputs);
        } else if should_open_replica(&message) && self.permits_empty_replica(shard) {
            self.ensure_shard(shard, None, Some(sender), outputs);
            self.send_shard_input(shard, ShardInput::Message(sender, message), outputs);
        }
    }

    /// A node whose copy of the catalog lacks `shard` may be one of its founders, and must not answer as a replica that
    /// has lost its data.
    fn permits_empty_replica(&self, shard: ShardId) -> bool {
        let view = self.view.lock();
        let state = view.topology.shards.get(&shard).map(|record| record.state);
        state.map_or(!view.is_from_catalog, |state| state != ShardState::Abandoned)
    }

    fn ensure_shard(
        &self,
        shard: ShardId,
        recovered: Option<RecoveredShard>,
        sender: Option<NodeId>,
        outputs: &mut Outputs,
    ) {
        let view = self.view.lock();
        if !self.shards.load().contains_key(&shard) {
            let (handle, topology) = (ShardHandle::new(shard), view.topology.clone());
            let opening = ShardOpening { handle: handle.clone(), recovered, topology, sender };
            outputs.actions.push(NodeOutput::OpenShard(Box::new(opening)));
            self.change_shards(|shards| drop(shards.insert(shard, handle)));
        }
    }

    /// Changes the set of replicas. The caller holds the lock of `view`.
    fn change_shards(&self, change: impl FnOnce(&mut BTreeMap<ShardId, Arc<ShardHandle>>)) {
        let mut shards = BTreeMap::clone(&self.shards.load());
        change(&mut shards);
        self.shards.store(Arc::new(shards));
    }
}

/// Returns the highest configured round-trip time between two of `nodes`.
fn measure_max_rtt(topology: &Topology, nodes: &[NodeId]) -> Duration {
    let pairs = nodes.iter().flat_map(|from| nodes.iter().map(|to| (from.get_region(), to.get_region())));
    let rtts = pairs.map(|(from, to)| topology.get_rtt_ms(from, to));
    Duration::from_secs_f64(rtts.fold(0.0, f64::max) / 1000.0)
}
