//! The databases that a round may move. In a region with negligible load and without a dedicated shard, the
//! inventory is empty and costs nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kuroshio_catalog::{DatabaseRecord, DatabaseState, ShardPurpose, Topology};
use kuroshio_proto::{DatabaseId, NodeId, RegionId, ShardId};

use super::report::NodeReport;

#[derive(Debug, Default)]
pub(super) struct Inventory {
    /// The region's databases that a report or a dedicated shard names, or that are not on a shared shard, and the tombstones
    /// on its vacant shards.
    pub records: BTreeMap<DatabaseId, Arc<DatabaseRecord>>,
    /// The number of databases on each of the region's shards that has any.
    pub counts: BTreeMap<ShardId, usize>,
    /// The sources and targets of unfinished moves.
    pub moving_shards: BTreeSet<ShardId>,
    /// The shards that a record names, whatever its state. It is complete if the region has a vacant shard.
    pub referenced_shards: BTreeSet<ShardId>,
}

impl Inventory {
    /// `visit_records` passes every record of the catalog to its argument.
    pub fn from_records(
        visit_records: impl FnOnce(&mut dyn FnMut(&Arc<DatabaseRecord>)),
        topology: &Topology,
        region: RegionId,
        reports: &BTreeMap<NodeId, NodeReport>,
    ) -> Self {
        let shard_reports = reports.values().flat_map(|report| report.shards.values());
        let reported_ids: BTreeSet<_> =
            shard_reports.flat_map(|report| &report.databases).map(|load| load.database).collect();
        let (mut reserved_shards, mut dedicated_names) = (BTreeSet::new(), BTreeSet::new());
        for shard in topology.iter_region_shards(region).filter(|shard| !shard.is_discarded()) {
            match &shard.purpose {
                ShardPurpose::Dedicated(name) => drop(dedicated_names.insert(name)),
                ShardPurpose::Vacant => {}
                ShardPurpose::Catalog | ShardPurpose::Shared => continue,
            }
            reserved_shards.insert(shard.id);
        }
        let mut inventory = Self::default();
        if reported_ids.is_empty() && reserved_shards.is_empty() {
            return inventory;
        }
        visit_records(&mut |record| {
            let shard = record.route.shard;
            inventory.referenced_shards.extend(record.iter_shards());
            inventory
                .moving_shards
                .extend(record.move_target.iter().flat_map(|target| [shard, target.shard]));
            // The copy's databases can be ahead of `topology`.
            let Some(shard_record) = topology.shards.get(&shard).filter(|_| shard.get_region() == region)
            else {
                return;
            };
            let is_listed = if record.state.is_visible() {
                *inventory.counts.entry(shard).or_default() += 1;
                reported_ids.contains(&record.route.database)
                    || reserved_shards.contains(&shard)
                    || dedicated_names.contains(&record.name)
            } else {
                record.state == DatabaseState::Deleted && shard_record.purpose == ShardPurpose::Vacant
            };
            if is_listed {
                inventory.records.insert(record.route.database, record.clone());
            }
        });
        inventory
    }
}
