//! The set of replicas that a node hosts: which ones open and close, and the commands for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use kuroshio_catalog::{Catalog, Freshness, ReplicaAction, ShardRecord, Topology, get_control_shard};
use kuroshio_placement::list_watermark_regions;
use kuroshio_proto::{NodeId, Now, ShardId};
use kuroshio_replica::{
    CatalogView, OpeningCause, Placement, RemoteWatermarkPolicy, Replica, ReplicaConfig, Timing,
    get_opening_cause,
};
use kuroshio_storage::{RecoveredShard, StorageError};

use crate::replica_memory::MemoryShare;
use crate::{NodeCore, NodeOutput, Outputs, ShardHandle, ShardInput, ShardLoop, ShardReport, WatermarkTable};

/// The delay or duration of a turn from which the node counts as busy.
const LATE_TURN_US: u64 = 20_000;

/// What a node knows about the cluster.
#[derive(Clone, Default)]
pub struct TopologyView {
    /// The nodes and shards.
    pub topology: Arc<Topology>,
    /// Whether `topology` is from a copy of the catalog, and not from the node's specification.
    pub is_from_catalog: bool,
    /// Who has confirmed that `topology` is not older than this process.
    pub freshness: Freshness,
    /// The shards of the specification. Their records are stable before they have had a leader.
    pub initial_shards: Arc<BTreeSet<ShardId>>,
    /// Whether the host runs the placement, which writes and reads the remote watermarks, and confirms routes.
    pub has_remote_watermarks: bool,
}

impl TopologyView {
    /// Returns the current view of `catalog`.
    pub fn from_catalog(catalog: &Catalog) -> Self {
        // In this order, the topology is at least as new as the other fields state.
        Self {
            freshness: catalog.get_freshness(),
            is_from_catalog: catalog.is_ready(),
            topology: catalog.get_topology(),
            initial_shards: Arc::new(catalog.get_spec().shards.iter().map(|shard| shard.id).collect()),
            has_remote_watermarks: true,
        }
    }

    /// Returns the view of a host that runs no catalog, and whose `topology` is current.
    pub fn from_topology(topology: Arc<Topology>) -> Self {
        let initial_shards = Arc::new(topology.shards.keys().copied().collect());
        Self {
            topology,
            is_from_catalog: true,
            freshness: Freshness::Catalog,
            initial_shards,
            has_remote_watermarks: false,
        }
    }

    fn select_remote_watermark_policy(&self, shard: ShardId) -> RemoteWatermarkPolicy {
        let spans_regions = self.topology.shards.get(&shard).is_some_and(ShardRecord::spans_regions);
        let lacks_keeper = list_watermark_regions(&self.topology, shard).is_empty();
        // A cluster of several nodes may have gained a keeper since the time of this topology.
        if !self.has_remote_watermarks || (lacks_keeper && self.topology.nodes.len() == 1) {
            RemoteWatermarkPolicy::NotKept
        } else if lacks_keeper || spans_regions || shard == get_control_shard(shard.get_region()) {
            RemoteWatermarkPolicy::Attempted
        } else {
            RemoteWatermarkPolicy::Required
        }
    }

    fn build_catalog_view(&self, node: NodeId, shard: ShardId) -> CatalogView {
        let (record, is_catalog) = (self.topology.shards.get(&shard), shard == ShardId::CATALOG);
        let is_first_control_shard =
            self.topology.iter_current_regions().next().map(get_control_shard) == Some(shard);
        let count_cores = |node| self.topology.nodes.get(&node).map(|record| record.spec.core_count);
        let mut smaller_nodes = self.topology.list_replica_peers(shard, None);
        smaller_nodes.retain(|&peer| count_cores(peer) < count_cores(node));
        CatalogView {
            smaller_nodes,
            placement: Placement {
                revision: record.map_or(0, |record| record.revision),
                nodes: self.topology.list_replica_peers(shard, None),
            },
            failure_domains: record
                .map_or_else(Vec::new, |record| self.topology.list_failure_domains(record)),
            has_commits: record.is_some_and(ShardRecord::is_founded) && !self.initial_shards.contains(&shard),
            requires_second_voter: record
                .is_some_and(|record| !record.is_founded() || record.members.len() > 1),
            remote_watermark_policy: self.select_remote_watermark_policy(shard),
            // After a stop of the whole cluster, the control shards wait for each other. The first region's gives up first,
            // so that the second read of every other shard can succeed.
            max_remote_read_count: if is_first_control_shard { 1 } else { 2 },
            awaited_catalog_nodes: match is_catalog || self.freshness == Freshness::Catalog {
                true => Vec::new(),
                false => self.topology.list_replica_peers(ShardId::CATALOG, None),
            },
            drops_peer_requests: !is_catalog && !self.is_from_catalog,
            has_route_confirmation: self.has_remote_watermarks,
            cluster_version: self.topology.cluster_version.active,
        }
    }
}

/// A replica whose inbox exists, and which the host has yet to open.
pub struct ShardOpening {
    /// Its inbox.
    pub handle: Arc<ShardHandle>,
    /// Its content in the log.
    pub recovered: Option<RecoveredShard>,
    /// The view under which it opens.
    pub view: TopologyView,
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
        let topology = &view.topology;
        self.speed_monitor.lock().set_topology(self.config.node, topology);
        let mut warm_peers = BTreeSet::new();
        let active_nodes =
            topology.iter_region_nodes(self.config.node.get_region()).filter(|node| node.is_active());
        let read_replica_candidates = Vec::from_iter(
            active_nodes.map(|node| node.spec.id).filter(|&node| !topology.is_hot_leader(node)),
        );
        self.update_all_routers(now, outputs, |router, _| {
            router.set_knows_removed_nodes(view.is_from_catalog);
            router.set_cluster_version(topology.cluster_version.active);
            router.configure_read_offload(self.config.read_offload, read_replica_candidates.clone());
            warm_peers = topology.configure_router(self.config.node, router);
        });
        let open_shards = self.shards.load_full();
        for record in topology.shards.values() {
            match (record.select_replica_action(self.config.node), open_shards.get(&record.id)) {
                (_, None) => self.open_listed_shard(record, outputs),
                (ReplicaAction::Discard, Some(handle)) => {
                    handle.send_input(ShardInput::from_call(|replica, _| replica.discard_shard()), outputs)
                }
                (ReplicaAction::Open | ReplicaAction::AddPeers, Some(handle)) => {
                    let catalog_view = view.build_catalog_view(self.config.node, record.id);
                    let timing = self
                        .build_replica_config(record.id, topology, &catalog_view.placement.nodes, 0)
                        .timing;
                    let call = ShardInput::from_call(move |replica, _| {
                        replica.set_timing(timing);
                        replica.set_catalog_view(catalog_view);
                    });
                    handle.send_input(call, outputs);
                }
            }
        }
        self.has_verified_shards.store(view.freshness != Freshness::Unverified, Ordering::Release);
        warm_peers
    }

    /// Returns whether a later [`Self::list_shard_reports`] includes every shard that may count on this node. Until
    /// then the node is not ready, because an old disk may hide some.
    pub fn has_opened_all_shards(&self) -> bool {
        self.has_verified_shards.load(Ordering::Acquire)
            && self.shards.load().values().all(|handle| handle.get_report().is_some())
    }

    /// Returns the watermarks, which the host restores before [`Self::restore_shards`] and stores after each change.
    pub fn get_watermark_table(&self) -> &WatermarkTable {
        &self.watermarks
    }

    fn build_replica_config(
        &self,
        shard: ShardId,
        topology: &Topology,
        peers: &[NodeId],
        seed: u64,
    ) -> ReplicaConfig {
        let mut config = ReplicaConfig::new(shard, self.config.node, self.config.disk, seed);
        config.timing = Timing::for_round_trip(measure_max_rtt(topology, peers));
        if !self.config.has_several_cores() {
            config.pipeline.parallel_bundle_count = usize::MAX;
        }
        config.node_speed = self.node_speed.clone();
        (self.config.adjust_replica_config)(&mut config);
        config
    }

    /// Opens a replica, which reads the store and the log. `seed` is a random number.
    pub fn open_shard(&self, now: Now, opening: ShardOpening, seed: u64) -> Result<ShardLoop, StorageError> {
        let ShardOpening { handle, recovered, view, sender } = opening;
        let topology = &view.topology;
        let (founders, peers) =
            (topology.get_founders(handle.shard), topology.list_replica_peers(handle.shard, sender));
        let mut config = self.build_replica_config(handle.shard, topology, &peers, seed);
        config.waker = handle.clone().into();
        let (store, log_reader, budget) = (self.store.clone(), self.log_reader.clone(), self.budget.clone());
        let mut replica = Replica::open(config, founders, &peers, recovered, store, log_reader, budget, now)?;
        replica.set_catalog_view(view.build_catalog_view(self.config.node, handle.shard));
        let memory_share = self.replica_memory.clone().map(MemoryShare::new);
        Ok(ShardLoop::new(self.config.node, handle, replica, memory_share, self.watermarks.clone()))
    }

    /// Closes a removed replica. Its last records must be in the log's queue, because a successor may open at once.
    pub fn close_shard(&self, now: Now, shard_loop: ShardLoop, outputs: &mut Outputs) {
        let shard = shard_loop.get_handle().shard;
        drop(shard_loop);
        self.update_all_routers(now, outputs, |router, _| router.remove_local_group(shard));
        let topology = {
            let view = self.view.lock();
            self.change_shards(|shards| drop(shards.remove(&shard)));
            view.topology.clone()
        };
        // The record may have come to list this node during the removal.
        topology.shards.get(&shard).inspect(|record| self.open_listed_shard(record, outputs));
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

    /// Returns whether the turn of a replica is late or long, so that a liveness probe finds this node busy.
    pub fn has_late_turn(&self, now: Now) -> bool {
        let is_late = |handle: &Arc<ShardHandle>| {
            now.monotonic_us.saturating_sub(handle.turn_us.load(Ordering::Relaxed)) >= LATE_TURN_US
        };
        self.shards.load().values().any(is_late)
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
        } else if get_opening_cause(&message).is_some_and(|cause| self.permits_empty_replica(shard, cause)) {
            self.ensure_shard(shard, None, Some(sender), outputs);
            self.send_shard_input(shard, ShardInput::Message(sender, message), outputs);
        }
    }

    /// A node whose copy of the catalog lacks a new `shard` may be one of its founders, and must not answer as a replica
    /// that has lost its data.
    fn permits_empty_replica(&self, shard: ShardId, cause: OpeningCause) -> bool {
        let view = self.view.lock();
        let record = view.topology.shards.get(&shard);
        record.map_or(!view.is_from_catalog || cause == OpeningCause::ExistingShard, |record| {
            !record.is_discarded()
        })
    }

    fn open_listed_shard(&self, record: &ShardRecord, outputs: &mut Outputs) {
        let node = self.config.node;
        if record.select_replica_action(node) == ReplicaAction::Open
            && !self.watermarks.get_watermark(record.id).proves_departure(node, record.revision)
        {
            self.ensure_shard(record.id, None, None, outputs);
        }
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
            let handle = ShardHandle::new(shard);
            let opening = ShardOpening { handle: handle.clone(), recovered, view: view.clone(), sender };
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
