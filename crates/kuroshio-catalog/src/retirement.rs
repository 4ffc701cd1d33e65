//! The retirement of a destroyed region.
//!
//! Its nodes are removed and its zone-survivable shards become lost, both for ever. The id of the region stays in
//! use, and its region-survivable shards stay with the controllers that have adopted them.

use std::collections::BTreeSet;

use kuroshio_proto::{InvalidRequest, RegionId, RequestError, ShardId};
use serde::{Deserialize, Serialize};

use crate::membership::build_conflict;
use crate::plan::list_nearest_regions;
use crate::record::Record;
use crate::{
    Catalog, DatabaseState, MoveTarget, ShardPurpose, ShardRecord, ShardState, Survive, Topology,
    get_control_shard,
};

/// The records of one write. They fit in one bundle with the fences of their nodes, and the next write plans the others.
const MAX_RECORD_COUNT: usize = 400;
/// The probes, of 1 s each, that every node of a destroyed region must miss.
const PROBE_COUNT: usize = 3;

/// The names of the databases that the retirement of a region affects.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RegionDatabases {
    /// Those whose only replicas are in the region.
    pub lost: BTreeSet<String>,
    /// Those that are moving from or to a shard whose only replicas are in the region.
    pub moving: BTreeSet<String>,
    /// Those of `moving` whose source is such a shard. Nodes of earlier releases omit the field.
    #[serde(default)]
    pub outgoing: BTreeSet<String>,
    /// The region-survivable ones that have their home there, or are moving there.
    pub surviving: BTreeSet<String>,
}

impl Topology {
    /// Returns whether `shard` never answers again: it had all its replicas in a region that is now retired, or is removed.
    pub fn is_shard_lost(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_some_and(|record| record.state == ShardState::Lost)
            || self.is_shard_removed(shard)
    }

    pub(crate) fn is_shard_removed(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_some_and(|record| record.state == ShardState::Removed)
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

fn parse_founded_region(topology: &Topology, name: &str) -> Result<RegionId, InvalidRequest> {
    let mut nodes = topology.nodes.keys().chain(&topology.removed_nodes);
    let region = topology.find_region(name).filter(|&id| nodes.any(|node| node.get_region() == id));
    region.ok_or_else(|| {
        InvalidRequest::new(format!("name is {name:?}, expected the name of a region that has had a node"))
    })
}

/// Returns the next records to write. The nodes come last, because the shards' records name them.
pub(crate) fn plan_retirement(topology: &Topology, name: &str) -> Result<Vec<Record>, RequestError> {
    let region = parse_founded_region(topology, name)?;
    let (mut records, control_shard) = (Vec::new(), get_control_shard(region));
    // The record of the control shard marks the region as retired, also if it has no founder.
    if topology.list_replica_peers(control_shard, None).is_empty() && !topology.is_region_retired(region) {
        let shard =
            ShardRecord::from_founders(control_shard, Survive::Zone, ShardPurpose::Shared, Vec::new());
        records.push(Record::Shard(Box::new(ShardRecord { state: ShardState::Lost, ..shard })));
    }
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
    /// Fails if any node of the region with `name` answers.
    pub(crate) async fn require_silent_region(&self, name: &str) -> Result<(), RequestError> {
        let topology = self.fetch_topology().await?;
        let region = parse_founded_region(&topology, name)?;
        let nodes: BTreeSet<_> = topology.iter_region_nodes(region).map(|node| node.spec.id).collect();
        for _ in 0..PROBE_COUNT {
            let running_node = match nodes.get(&self.node) {
                Some(&node) => Some(node),
                None => self.peers.probe_peers(nodes.clone()).await.into_keys().next(),
            };
            if let Some(node_name) = running_node.map(|node| topology.get_node_name(node)) {
                return Err(build_conflict(describe_running_region(name, &node_name)));
            }
        }
        Ok(())
    }

    /// Returns the databases of the region with `name`, with every change that was committed before the call.
    pub async fn fetch_region_databases(&self, name: &str) -> Result<RegionDatabases, RequestError> {
        let region = parse_founded_region(&*self.fetch_topology().await?, name)?;
        let mut databases = RegionDatabases::default();
        let mut parents = BTreeSet::new();
        self.visit_databases(|record| parents.extend(record.get_parent()));
        let parent_names = self.find_database_names(&Vec::from_iter(parents));
        self.visit_databases(|record| {
            // What affects a partition affects its parent.
            let name =
                record.get_parent().and_then(|parent| parent_names.get(&parent)).unwrap_or(&record.name);
            let source = MoveTarget { shard: record.route.shard, survive: record.survive };
            let is_in_region =
                |side: MoveTarget, survive| (side.shard.get_region(), side.survive) == (region, survive);
            let has_shard = |survive| {
                [source].into_iter().chain(record.move_target).any(|side| is_in_region(side, survive))
            };
            let names = match record.move_target {
                _ if record.state.get_confirmed_state() != DatabaseState::Active => return,
                None if has_shard(Survive::Zone) => &mut databases.lost,
                Some(_) if has_shard(Survive::Zone) => {
                    databases.outgoing.extend(is_in_region(source, Survive::Zone).then(|| name.clone()));
                    &mut databases.moving
                }
                _ if has_shard(Survive::Region) => &mut databases.surviving,
                _ => return,
            };
            names.insert(name.clone());
        });
        Ok(databases)
    }
}

/// Returns the message that refuses the retirement of a region whose node `node_name` runs.
pub fn describe_running_region(region_name: &str, node_name: &str) -> String {
    format!("region {region_name:?} answers, expected all its nodes to be stopped; node {node_name:?} runs")
}
