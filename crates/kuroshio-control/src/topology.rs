//! The current regions, nodes and shards. The catalog holds one record for each, so that changes to different
//! ones do not conflict.

use std::collections::BTreeMap;

use kuroshio_proto::{NodeId, RegionId, ShardId};
use serde::{Deserialize, Serialize};

use crate::record::Record;
use crate::{ClusterSpec, NodeSpec, RegionSpec, Survive};

/// What the catalog stores about one node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// The identity and addresses.
    pub spec: NodeSpec,
    /// Whether the node should hold no replicas.
    pub is_draining: bool,
}

/// What the catalog stores about one shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRecord {
    /// The id, which includes the home region.
    pub id: ShardId,
    /// The failure that the placement of the replicas tolerates.
    pub survive: Survive,
    /// The nodes that should be voters. The first is the preferred leader.
    pub members: Vec<NodeId>,
    /// The revision of `members`, for `ShardOperation::SetMembers`. The founders have revision 0.
    pub revision: u64,
    /// Whether new databases are placed here.
    pub accepts_databases: bool,
}

/// The cluster at one sequence number of the catalog.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Topology {
    /// The regions.
    pub regions: BTreeMap<RegionId, RegionSpec>,
    /// The nodes.
    pub nodes: BTreeMap<NodeId, NodeRecord>,
    /// The shards.
    pub shards: BTreeMap<ShardId, ShardRecord>,
}

impl Topology {
    /// Returns the topology with which the cluster is founded.
    pub fn from_spec(spec: &ClusterSpec) -> Self {
        Self::from_records(&list_founding_records(spec))
    }

    pub(crate) fn from_records<'a>(records: impl IntoIterator<Item = &'a Record>) -> Self {
        let mut topology = Self::default();
        for record in records {
            match record {
                Record::Region(id, region) => drop(topology.regions.insert(*id, region.clone())),
                Record::Node(node) => drop(topology.nodes.insert(node.spec.id, NodeRecord::clone(node))),
                Record::Shard(shard) => drop(topology.shards.insert(shard.id, shard.clone())),
                Record::Database(_) | Record::Token(_) => {}
            }
        }
        topology
    }

    /// Returns the id of the region with the given name.
    pub fn find_region(&self, name: &str) -> Option<RegionId> {
        self.regions.iter().find_map(|(&id, region)| (region.name == name).then_some(id))
    }

    /// Returns the name of a region, or its number if this topology predates it.
    pub fn get_region_name(&self, id: RegionId) -> String {
        self.regions.get(&id).map_or_else(|| id.0.to_string(), |region| region.name.clone())
    }

    /// Returns the name of a node, or its id if this topology predates it.
    pub fn get_node_name(&self, id: NodeId) -> String {
        self.nodes.get(&id).map_or_else(|| id.to_string(), |node| node.spec.name.clone())
    }

    /// Returns, in id order, the shards over which new databases with this placement are spread.
    pub(crate) fn list_open_shards(&self, home_region: RegionId, survive: Survive) -> Vec<ShardId> {
        self.shards
            .range(ShardId::new(home_region, 0)..=ShardId::new(home_region, u16::MAX))
            .filter(|(_, shard)| shard.accepts_databases && shard.survive == survive)
            .map(|(&id, _)| id)
            .collect()
    }
}

/// Returns the records with which the catalog is seeded.
pub(crate) fn list_founding_records(spec: &ClusterSpec) -> Vec<Record> {
    let regions =
        (0..).map(RegionId).zip(&spec.regions).map(|(id, region)| Record::Region(id, region.clone()));
    let nodes = spec.nodes.iter().map(|node| NodeRecord { spec: node.clone(), is_draining: false });
    let shards = spec.shards.iter().map(|shard| ShardRecord {
        id: shard.id,
        survive: shard.survive,
        members: shard.founders.clone(),
        revision: 0,
        accepts_databases: shard.id != ShardId::CATALOG,
    });
    regions.chain(nodes.map(Box::new).map(Record::Node)).chain(shards.map(Record::Shard)).collect()
}
