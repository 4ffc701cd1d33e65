//! The retirement of a destroyed region.
//!
//! Its nodes are removed and its zone-survivable shards become lost, both for ever. The id of the region stays in
//! use, and its region-survivable shards stay with the controllers that have adopted them.

use std::time::Duration;

use kuroshio_proto::{
    DatabaseId, InvalidRequest, Operation, RegionId, RequestError, Route, ShardId, ShardOperation,
};

use crate::membership::build_conflict;
use crate::plan::list_nearest_regions;
use crate::record::Record;
use crate::{Catalog, ShardRecord, ShardState, Topology, get_control_shard};

/// The records of one write. They fit in one bundle, and the next write plans the others.
const MAX_RECORD_COUNT: usize = 512;
/// The time within which a running region answers.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

impl Topology {
    /// Returns whether `shard` had all its replicas in a region that is now retired.
    pub fn is_shard_lost(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_some_and(|record| record.state == ShardState::Lost)
    }

    /// Returns whether an operator has retired `region`.
    pub fn is_region_retired(&self, region: RegionId) -> bool {
        self.is_shard_lost(get_control_shard(region))
    }

    /// Iterates over the regions that are not retired.
    pub fn iter_current_regions(&self) -> impl Iterator<Item = RegionId> {
        self.regions.keys().copied().filter(|&region| !self.is_region_retired(region))
    }

    /// Returns `home` and up to two other regions that are not retired, nearest first.
    pub fn list_nearest_current_regions(&self, home: RegionId) -> Vec<RegionId> {
        let rtts_ms = self.iter_current_regions().map(|region| (region, self.get_rtt_ms(home, region)));
        list_nearest_regions(rtts_ms, home)
    }

    /// Returns the region with `name`, which is the value of `field`, unless it is unknown or retired.
    pub(crate) fn parse_current_region(&self, field: &str, name: &str) -> Result<RegionId, InvalidRequest> {
        self.find_region(name).filter(|&region| !self.is_region_retired(region)).ok_or_else(|| {
            let expected: Vec<_> = self.iter_current_regions().map(|id| self.get_region_name(id)).collect();
            InvalidRequest::new(format!("{field} is {name:?}, expected one of {expected:?}"))
        })
    }
}

/// Returns the next records to write. The nodes come last, because the shards' records name them.
pub(crate) fn plan_retirement(topology: &Topology, name: &str) -> Result<Vec<Record>, RequestError> {
    let region =
        topology.find_region(name).filter(|&id| topology.shards.contains_key(&get_control_shard(id)));
    let region = region.ok_or_else(|| {
        InvalidRequest::new(format!("name is {name:?}, expected the name of a region that has had a node"))
    })?;
    let mut records = Vec::new();
    for shard in topology.shards.values() {
        if shard.iter_nodes().all(|node| node.get_region() != region) {
            continue;
        }
        let state = match shard.spans_regions() {
            false => ShardState::Lost,
            true if shard.id.get_region() == region && !shard.is_founded() => ShardState::Abandoned,
            true => {
                return Err(build_conflict(format!(
                    "shard {} still has a replica in region {name:?}, expected the other regions to have \
                     replaced it; they begin after repair_delay_ms",
                    shard.id
                )));
            }
        };
        let (members, departing_nodes) = (Vec::new(), Vec::new());
        records.push(Record::Shard(Box::new(ShardRecord {
            state,
            members,
            departing_nodes,
            ..shard.clone()
        })));
    }
    records.extend(topology.iter_region_nodes(region).map(|node| Record::RemovedNode(node.spec.id)));
    records.truncate(MAX_RECORD_COUNT);
    Ok(records)
}

impl Catalog {
    /// Fails if the control shard of the region with `name` answers.
    pub(crate) async fn require_silent_region(&self, name: &str) -> Result<(), RequestError> {
        let topology = self.fetch_topology().await?;
        let Some(region) = topology.iter_current_regions().find(|&id| topology.regions[&id].name == name)
        else {
            return Ok(());
        };
        let route = Route { shard: get_control_shard(region), database: DatabaseId::CATALOG };
        let operation = Operation::Shard(ShardOperation::Describe);
        match self.client.cluster.call_operation(route, &operation, PROBE_TIMEOUT).await {
            Ok(_) => {
                Err(build_conflict(format!("region {name:?} answers, expected all its nodes to be stopped")))
            }
            Err(_) => Ok(()),
        }
    }
}
