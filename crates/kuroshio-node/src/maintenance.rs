//! The background tasks that keep the router, the transport and the replicas informed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use kuroshio_control::{Survive, Topology};
use kuroshio_proto::{NodeId, RegionId};

use crate::node::Node;
use crate::shard_task::ShardInput;

const LINK_POLL_INTERVAL: Duration = Duration::from_millis(100);
const DISK_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Growth is refused below this much free space, which compaction and the log need to keep deletes working.
const DISK_RESERVE_PERCENT: u64 = 10;
const MAX_DISK_RESERVE_BYTES: u64 = 4 << 30;

impl Node {
    /// Tells the router and the transport about the nodes and shards of `topology`.
    pub(crate) fn apply_topology(&self, topology: &Topology) {
        let local_region = self.id.get_region();
        let mut region_nodes: BTreeMap<RegionId, Vec<NodeId>> = BTreeMap::new();
        for (&id, record) in &topology.nodes {
            self.get_transport().set_peer_address(id, record.spec.peer_address.clone());
            region_nodes.entry(id.get_region()).or_default().push(id);
        }
        let local_rtts_ms = topology.regions.get(&local_region).map_or(&[][..], |region| &region.rtt_ms);
        let mut warm_peers = BTreeSet::new();
        self.update_router(|router, _| {
            for (&region, nodes) in &region_nodes {
                let rtt_ms = local_rtts_ms.get(usize::from(region.0)).copied().unwrap_or_default();
                warm_peers.extend(router.set_region(region, (rtt_ms * 1000.0) as u64, nodes));
            }
            for (&shard, record) in &topology.shards {
                if shard.get_region() == local_region
                    || record.survive == Survive::Region
                    || record.members.contains(&self.id)
                {
                    router.set_shard_members(shard, &record.members);
                }
            }
        });
        for peer in warm_peers {
            self.get_transport().keep_warm(peer);
        }
    }

    /// Opens a replica of each shard of which `topology` makes this node a member.
    pub(crate) fn open_member_replicas(&self, topology: &Topology) {
        for record in topology.shards.values().filter(|record| record.members.contains(&self.id)) {
            self.open_replica(record.id, None, None);
        }
    }

    pub(crate) async fn follow_topology(&self) {
        let mut topologies = self.get_catalog().subscribe_topology();
        while let Some(topology) = topologies.next().await {
            self.apply_topology(&topology);
            self.open_member_replicas(&topology);
        }
    }

    pub(crate) async fn monitor_links(&self) {
        loop {
            tokio::time::sleep(LINK_POLL_INTERVAL).await;
            let links = self.get_transport().list_links();
            self.update_router(|router, _| {
                for (peer, link) in links {
                    router.set_link_status(peer, link.rtt.as_micros() as u64, link.is_congested);
                }
            });
        }
    }

    pub(crate) async fn monitor_disk(&self) {
        loop {
            match self.is_disk_full() {
                Ok(is_full) => self.budget.set_disk_full(is_full),
                Err(error) => tracing::warn!(%error, "cannot measure the free disk space"),
            }
            for shard in self.log_writer.get_reader().get_pinning_shards() {
                self.send_shard_input(
                    shard,
                    ShardInput::Call(Box::new(|replica, _| replica.request_compaction())),
                );
            }
            tokio::time::sleep(DISK_POLL_INTERVAL).await;
        }
    }

    pub(crate) fn is_disk_full(&self) -> anyhow::Result<bool> {
        let (free_bytes, total_bytes) = self.directory.measure_space()?;
        Ok(free_bytes < (total_bytes / 100 * DISK_RESERVE_PERCENT).min(MAX_DISK_RESERVE_BYTES))
    }
}
