//! The repair of a zone in which most nodes are silent.
//!
//! Such a zone usually returns with its disks. A copy of its replicas into the other zones would have to be copied back, and
//! would meanwhile take half as much space again there. So that repair waits long, and then starts only if all of it fits.

use std::collections::BTreeMap;

use kuroshio_proto::NodeId;

use super::Planner;
use super::space::{FILL_TOLERANCE, add_copy_margin};
use crate::hysteresis::Condition;

/// The fewest silent nodes that count as the outage of a zone.
const MIN_SILENT_NODE_COUNT: usize = 2;

/// Why the replicas of a silent zone are not copied into other zones.
#[derive(Debug, Clone)]
pub(super) struct ZoneHold {
    pub reason: String,
    /// The space that the other zones lack for all of them.
    pub missing_bytes: u64,
}

impl Planner<'_> {
    /// Returns the silent nodes of each zone in which they are the majority, by the first node of that zone.
    fn list_silent_zones(&self) -> BTreeMap<NodeId, Vec<NodeId>> {
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for node in self.topology.iter_region_nodes(self.region).filter(|node| !node.is_draining) {
            zones.entry(self.zones[&node.spec.id]).or_default().push(node.spec.id);
        }
        zones.retain(|_, nodes| {
            let node_count = nodes.len();
            nodes.retain(|node| !self.observation.reports.contains_key(node));
            nodes.len() >= MIN_SILENT_NODE_COUNT && 2 * nodes.len() > node_count
        });
        zones
    }

    /// Returns the space that the available nodes lack for all replicas of `nodes`. Each keeps a margin for its writes.
    fn compute_zone_shortfall(&self, nodes: &[NodeId]) -> u64 {
        let shards = self.topology.shards.values();
        let shards = shards.filter(|shard| shard.members.iter().any(|member| nodes.contains(member)));
        let required_bytes =
            add_copy_margin(shards.map(|shard| self.get_shard_size(shard.id).disk_bytes).sum());
        let capacities = self.iter_available_nodes().map(|node| {
            self.compute_unclaimed_bytes(node)
                .saturating_sub((FILL_TOLERANCE * self.get_usable_bytes(node)) as u64)
        });
        required_bytes.saturating_sub(capacities.fold(0, u64::saturating_add))
    }

    /// Returns the silent nodes whose replicas stay in their zone.
    pub(super) fn list_zone_holds(&mut self) -> BTreeMap<NodeId, ZoneHold> {
        let mut holds = BTreeMap::new();
        for (first_node, nodes) in self.list_silent_zones() {
            let zone = &self.topology.nodes[&first_node].spec.zone;
            let delay_ms = self.config.zone_repair_delay_ms;
            let is_due = self.hysteresis.confirm_condition(Condition::SilentZone(first_node), delay_ms);
            let missing_bytes = self.compute_zone_shortfall(&nodes);
            let reason = match (missing_bytes, is_due) {
                (0, true) => continue,
                (0, false) => format!(
                    "most of zone {zone:?} is silent, and its replicas go to other zones only after zone_repair_delay_ms \
                     ({delay_ms}) or a drain"
                ),
                _ => format!(
                    "most of zone {zone:?} is silent, and the other zones cannot hold all of its replicas"
                ),
            };
            holds.extend(
                nodes.into_iter().map(|node| (node, ZoneHold { reason: reason.clone(), missing_bytes })),
            );
        }
        holds
    }
}
