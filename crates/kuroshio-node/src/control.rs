//! The node's part in the control plane: it follows the topology, and measures itself for its region's controller.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{self, BoxFuture};
use kuroshio_core::{ShardInput, TopologyView};
use kuroshio_placement::{DiskCapacity, NodeSample, PlacementHost, PlacementStatus, ShardSample};
use kuroshio_proto::{DatabaseId, DiskId, EntryPosition, NodeId, RegionId, ShardId};
use kuroshio_replica::Role;

use crate::node::Node;

/// The time for which a sample waits for a shard task. A stalled one must not make the whole node look dead.
const SHARD_SAMPLE_TIMEOUT: Duration = Duration::from_millis(500);

impl Node {
    /// Tells the transport and the core about the nodes and shards.
    pub(crate) fn apply_topology(&self) {
        let (view, transport) = (TopologyView::from_catalog(self.get_catalog()), self.get_transport());
        // The fences and the watermarks add the removals that the copy of the catalog on an old or empty disk lacks.
        let removed_nodes = &view.topology.removed_nodes | &self.get_catalog().list_fenced_nodes();
        let removed_nodes = self.core.get_watermark_table().record_removed_nodes(&removed_nodes);
        if removed_nodes.contains(&self.id) {
            self.get_catalog().record_own_removal();
        }
        transport.set_revoked_peers(removed_nodes.clone());
        transport.set_protocol_versions(self.list_protocol_versions(&view.topology));
        for (id, address) in self.get_catalog().list_contacts(&view.topology) {
            transport.set_peer_address(id, address);
        }
        for (&id, record) in &view.topology.nodes {
            transport.set_peer_address(id, record.spec.peer_address.clone());
        }
        // Any node of the region may lead the database of a request, so the status must know whether it is reachable.
        let local_peers = view
            .topology
            .nodes
            .keys()
            .filter(|&&id| id != self.id && id.get_region() == self.id.get_region());
        let local_peers: Vec<_> = local_peers.filter(|id| !removed_nodes.contains(id)).copied().collect();
        let mut warm_peers = self.update_core(|core, now, outputs| core.apply_topology(now, view, outputs));
        warm_peers.extend(local_peers);
        transport.set_warm_peers(&warm_peers);
    }

    pub(crate) async fn follow_topology(&self) {
        let mut topologies = self.get_catalog().subscribe_topology();
        while topologies.next().await.is_some() {
            self.apply_topology();
        }
    }

    pub(crate) fn iter_connected_peers(&self) -> impl Iterator<Item = NodeId> {
        let links = self.get_transport().list_links().into_iter();
        links.filter(|(_, link)| link.is_connected).map(|(peer, _)| peer)
    }

    async fn sample_shard(&self, shard: ShardId) -> Option<ShardSample> {
        let receiver = self.update_core(|core, _, outputs| core.sample_databases(shard, outputs));
        let databases = tokio::time::timeout(SHARD_SAMPLE_TIMEOUT, receiver).await.ok()?.ok()?;
        let size_bytes = self.store.estimate_shard_bytes(shard);
        Some(ShardSample { shard, size_bytes, databases })
    }
}

impl PlacementHost for Node {
    fn is_shard_leader(&self, shard: ShardId) -> bool {
        self.core.get_shard_report(shard).is_some_and(|report| report.status.role == Role::Leader)
    }

    fn get_disk(&self) -> DiskId {
        self.directory.get_disk()
    }

    fn list_detoured_regions(&self) -> BoxFuture<'_, BTreeSet<RegionId>> {
        Box::pin(std::future::ready(self.core.list_detoured_regions(self.clock.read_now())))
    }

    fn list_led_positions(&self) -> Vec<(ShardId, EntryPosition)> {
        let reports = self.core.list_shard_reports().into_iter();
        reports.filter_map(|(shard, report)| Some((shard, report.status.led_position?))).collect()
    }

    fn list_unverified_shards(&self) -> Vec<ShardId> {
        let reports = self.core.list_shard_reports().into_iter();
        reports.filter(|(_, report)| report.status.needs_remote_watermark).map(|(shard, _)| shard).collect()
    }

    fn list_connected_peers(&self) -> BoxFuture<'_, Vec<NodeId>> {
        Box::pin(std::future::ready(self.iter_connected_peers().collect()))
    }

    fn deliver_remote_watermark(&self, shard: ShardId, position: Option<EntryPosition>, is_conclusive: bool) {
        let call =
            ShardInput::from_call(move |replica, _| replica.handle_remote_watermark(position, is_conclusive));
        self.update_core(|core, _, outputs| core.send_shard_input(shard, call, outputs));
    }

    fn verify_remote_watermark(&self, shard: ShardId, position: EntryPosition) -> BoxFuture<'_, bool> {
        let (call, result) = ShardInput::from_query(move |replica| replica.verify_remote_watermark(position));
        self.update_core(|core, _, outputs| core.send_shard_input(shard, call, outputs));
        Box::pin(async { result.await.unwrap_or(false) })
    }

    fn list_unconfirmed_routes(&self) -> BoxFuture<'_, Vec<(ShardId, Vec<DatabaseId>)>> {
        let reports = self.core.list_shard_reports().into_iter();
        let queries = reports.filter(|(_, report)| report.status.has_unconfirmed_routes).map(|(shard, _)| {
            let (call, result) =
                ShardInput::from_query(|replica| replica.iter_unconfirmed_routes().collect());
            self.update_core(|core, _, outputs| core.send_shard_input(shard, call, outputs));
            async move {
                let ids = tokio::time::timeout(SHARD_SAMPLE_TIMEOUT, result).await.ok().and_then(Result::ok);
                (shard, ids.unwrap_or_default())
            }
        });
        Box::pin(future::join_all(queries))
    }

    fn confirm_routes(&self, shard: ShardId, results: Vec<(DatabaseId, bool)>) {
        let call = ShardInput::from_call(move |replica, _| replica.confirm_routes(&results));
        self.update_core(|core, _, outputs| core.send_shard_input(shard, call, outputs));
    }

    fn found_shard_without(&self, shard: ShardId, absent_nodes: Vec<NodeId>) {
        let input = ShardInput::from_absent_founders(absent_nodes);
        self.update_core(|core, _, outputs| core.send_shard_input(shard, input, outputs));
    }

    fn publish_status(&self, status: Option<PlacementStatus>) {
        *self.placement_status.lock() = status;
    }

    fn sample_node(&self) -> BoxFuture<'_, NodeSample> {
        Box::pin(async {
            let led_shards =
                self.core.list_shard_reports().into_keys().filter(|&shard| self.is_shard_leader(shard));
            let mut shards = future::join_all(led_shards.map(|shard| self.sample_shard(shard))).await;
            self.activity.record_database_samples(shards.iter_mut().flatten());
            let disk = *self.disk.lock();
            let usable_bytes =
                (self.store.measure_file_bytes() + disk.free_bytes).saturating_sub(disk.reserve_bytes);
            NodeSample {
                disk: self.directory.get_disk(),
                spare_bytes: disk.free_bytes.saturating_sub(disk.reserve_bytes),
                capacity: DiskCapacity { total_bytes: disk.total_bytes, usable_bytes },
                replicas: self.core.sample_replicas(|shard| self.store.estimate_shard_bytes(shard)),
                used_cores: self.activity.get_recent_window().compute_used_cores(),
                log_stall_us: self.budget.get_log_stall_us(),
                shards: shards.into_iter().flatten().collect(),
            }
        })
    }
}
