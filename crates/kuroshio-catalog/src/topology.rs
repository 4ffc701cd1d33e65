//! The current regions, nodes and shards. The catalog holds one record for each, and they change rarely:
//! health and load stay in the regions.

mod domains;
mod ingresses;

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::{DiskId, InvalidRequest, NodeId, RegionId, ShardId};
use serde::{Deserialize, Serialize};

pub use self::domains::*;
use crate::record::Record;
use crate::{ClusterSpec, NodeSpec, RegionSpec, Survive, VersionRecord};

/// What the catalog stores about one node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// The identity and addresses.
    pub spec: NodeSpec,
    /// Whether the node should hold no replicas.
    pub is_draining: bool,
    /// Whether the controller of its region has had no report for the repair delay.
    pub is_dead: bool,
}

impl NodeRecord {
    pub(crate) fn new(spec: NodeSpec) -> Self {
        Self { spec, is_draining: false, is_dead: false }
    }

    /// Returns whether the node should receive replicas and requests from other regions.
    pub fn is_active(&self) -> bool {
        !self.is_draining && !self.is_dead
    }
}

/// The stage of a shard's life.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardState {
    /// No leader has been seen yet, and no database is placed here.
    Founding,
    /// The voters are among `members`.
    Stable,
    /// The leader is working toward `members`.
    Changing,
    /// The founding did not finish. The shard never held a database, and nodes discard its replicas.
    Abandoned,
    /// All replicas were in a region that is now retired.
    Lost,
    /// The shard was sealed while no record named it, and nodes delete its replicas. It requires cluster version 9.
    Removed,
}

/// The databases that a shard is for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardPurpose {
    /// The catalog alone.
    Catalog,
    /// Any database.
    Shared,
    /// The hot or large database with this name.
    Dedicated(String),
    /// None. The shard forwards the requests for the databases that have left it, until a hot or large database needs a
    /// shard, or it is removed.
    Vacant,
}

/// What the catalog stores about one shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRecord {
    /// The id, which includes the home region.
    pub id: ShardId,
    /// The failure that the placement of the replicas tolerates.
    pub survive: Survive,
    /// The databases that it is for.
    pub purpose: ShardPurpose,
    /// The stage of its life.
    pub state: ShardState,
    /// The initial voters, each with the only disk that may found the shard. They change only
    /// as [`Topology::plan_control_shard`] describes.
    pub founders: Vec<(NodeId, DiskId)>,
    /// The nodes that should be voters. The first is the preferred leader.
    pub members: Vec<NodeId>,
    /// The former members that may still be voters.
    pub departing_nodes: Vec<NodeId>,
    /// The revision of `members`, for `ShardOperation::SetMembers`. The founders have revision 0.
    pub revision: u64,
}

/// What a node does with its replica of a shard when it has a new topology.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReplicaAction {
    /// Open it, unless it is open or the node knows that it has left.
    Open,
    /// Remove it, if it is open.
    Discard,
    /// If it is open, tell it the members, from whom it learns that it has left.
    AddPeers,
}

impl ShardRecord {
    /// Returns the record of a new shard whose members are `founders`.
    pub fn from_founders(
        id: ShardId,
        survive: Survive,
        purpose: ShardPurpose,
        founders: Vec<(NodeId, DiskId)>,
    ) -> Self {
        let members = founders.iter().map(|&(node, _)| node).collect();
        let state = ShardState::Founding;
        Self { id, survive, purpose, state, founders, members, departing_nodes: Vec::new(), revision: 0 }
    }

    /// Iterates over the nodes that may be voters.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().chain(&self.departing_nodes).copied()
    }

    /// Returns what `node` does with its replica.
    pub fn select_replica_action(&self, node: NodeId) -> ReplicaAction {
        match self.state {
            _ if self.is_discarded() => ReplicaAction::Discard,
            _ if self.iter_nodes().any(|other| other == node) => ReplicaAction::Open,
            _ => ReplicaAction::AddPeers,
        }
    }

    /// Returns whether the shard has ended, and no node may keep a replica of it.
    pub fn is_discarded(&self) -> bool {
        matches!(self.state, ShardState::Abandoned | ShardState::Removed)
    }

    /// Returns whether the shard has had a leader, and so may hold databases.
    pub fn is_founded(&self) -> bool {
        matches!(self.state, ShardState::Stable | ShardState::Changing)
    }

    /// Returns whether the replicas belong in different regions.
    pub fn spans_regions(&self) -> bool {
        self.survive == Survive::Region || self.purpose == ShardPurpose::Catalog
    }
}

/// The cluster at one sequence number of the catalog.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    /// The regions.
    pub regions: BTreeMap<RegionId, RegionSpec>,
    /// The nodes.
    pub nodes: BTreeMap<NodeId, NodeRecord>,
    /// The nodes that have left. Their ids are never used again, and their certificates are refused.
    pub removed_nodes: BTreeSet<NodeId>,
    /// The shards.
    pub shards: BTreeMap<ShardId, ShardRecord>,
    /// The number of changes that operators have made to the regions, the nodes and the cluster version.
    pub membership_version: u64,
    /// The number of changes that the controllers of each region have made.
    pub placement_versions: BTreeMap<RegionId, u64>,
    /// The hot shards, each with the node that leads it. See [`Self::is_hot_leader`].
    #[serde(default)]
    pub hot_leaders: BTreeMap<ShardId, NodeId>,
    /// The cluster version.
    #[serde(default)]
    pub cluster_version: VersionRecord,
    /// What the controller of each region has published about its disks.
    #[serde(default)]
    pub region_spaces: BTreeMap<RegionId, RegionSpace>,
}

/// The disk space of a region, as far as other nodes than its controller need it. It requires cluster version 9.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionSpace {
    /// The size on disk that a shard on the region's smallest disk may have.
    pub shard_limit_bytes: u64,
    /// The shared shards that get new databases only if no other can.
    pub full_shards: BTreeSet<ShardId>,
}

/// Returns the shard that holds a region's own system databases. Its leader runs the region's controller.
pub const fn get_control_shard(region: RegionId) -> ShardId {
    ShardId::new(region, 1)
}

impl Topology {
    /// Returns the topology that a node with `spec` uses until it has a copy of the catalog.
    pub fn from_spec(spec: &ClusterSpec) -> Self {
        spec.later_topology.clone().unwrap_or_else(|| Self::from_records(&list_founding_records(spec)))
    }

    pub(crate) fn from_records<'a>(records: impl IntoIterator<Item = &'a Record>) -> Self {
        let mut topology = Self::default();
        for record in records {
            topology.apply_record(record);
        }
        topology
    }

    /// Stores `record` if it is a part of the topology.
    pub fn apply_record(&mut self, record: &Record) {
        match record {
            Record::Region(id, region) => drop(self.regions.insert(*id, region.clone())),
            Record::Node(node) => drop(self.nodes.insert(node.spec.id, NodeRecord::clone(node))),
            Record::RemovedNode(id) => {
                self.nodes.remove(id);
                self.hot_leaders.retain(|_, leader| leader != id);
                self.removed_nodes.insert(*id);
            }
            Record::Shard(shard) => drop(self.shards.insert(shard.id, ShardRecord::clone(shard))),
            Record::Fence(None, version) => self.membership_version = *version,
            Record::Fence(Some(region), version) => drop(self.placement_versions.insert(*region, *version)),
            Record::HotLeaders(region, leaders) => {
                self.hot_leaders.retain(|shard, _| shard.get_region() != *region);
                self.hot_leaders.extend(leaders);
            }
            Record::ClusterVersion(record) => self.cluster_version = *record,
            Record::RegionSpace(region, space) => drop(self.region_spaces.insert(*region, space.clone())),
            Record::Database(_)
            | Record::Token(_)
            | Record::RevokedToken(_)
            | Record::RetiredToken(_)
            | Record::RetiredAdminToken(_)
            | Record::ConfirmationRequest
            | Record::Digest(_)
            | Record::DigestIncrement(_)
            | Record::MaxTime(_)
            | Record::InsertedNameCount(_)
            | Record::Deletion(..) => {}
        }
    }

    /// Returns the id of the region with the given name.
    pub fn find_region(&self, name: &str) -> Option<RegionId> {
        self.regions.iter().find_map(|(&id, region)| (region.name == name).then_some(id))
    }

    /// Returns the node with the given name.
    pub fn find_node(&self, name: &str) -> Option<&NodeRecord> {
        self.nodes.values().find(|node| node.spec.name == name)
    }

    /// Returns the name of a region, or its number if this topology predates it.
    pub fn get_region_name(&self, id: RegionId) -> String {
        self.regions.get(&id).map_or_else(|| id.0.to_string(), |region| region.name.clone())
    }

    /// Returns the name of a node, or its id if this topology predates it.
    pub fn get_node_name(&self, id: NodeId) -> String {
        self.nodes.get(&id).map_or_else(|| id.to_string(), |node| node.spec.name.clone())
    }

    /// Returns the configured round-trip time between two regions, or 0 if either is unknown.
    pub fn get_rtt_ms(&self, from: RegionId, to: RegionId) -> f64 {
        // The ids have gaps after a loss of commits.
        let index = self.regions.keys().position(|&id| id == to);
        let rtt_ms = self.regions.get(&from).and_then(|region| region.rtt_ms.get(index?));
        rtt_ms.copied().filter(|_| from != to).unwrap_or_default().min(crate::spec::MAX_RTT_MS)
    }

    /// Iterates over the nodes of `region`, in id order.
    pub fn iter_region_nodes(&self, region: RegionId) -> impl Iterator<Item = &NodeRecord> {
        self.nodes.range(NodeId::new(region, 0)..=NodeId::new(region, u16::MAX)).map(|(_, node)| node)
    }

    /// Iterates over the shards whose home is `region`, in id order.
    pub fn iter_region_shards(&self, region: RegionId) -> impl Iterator<Item = &ShardRecord> {
        self.shards.range(ShardId::new(region, 0)..=ShardId::new(region, u16::MAX)).map(|(_, shard)| shard)
    }

    /// Iterates over the shards that may hold databases.
    pub(crate) fn iter_founded_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.values().filter(|shard| shard.is_founded()).map(|shard| shard.id)
    }

    /// Returns the size on disk that every shard of `region` may have, once its controller has published it.
    pub fn get_shard_limit_bytes(&self, region: RegionId) -> Option<u64> {
        self.region_spaces.get(&region).map(|space| space.shard_limit_bytes)
    }

    /// Returns the founders of `shard`, or none if this topology lacks it.
    pub fn get_founders(&self, shard: ShardId) -> &[(NodeId, DiskId)] {
        self.shards.get(&shard).map_or(&[], |record| &record.founders)
    }

    /// Returns the nodes that a starting replica of `shard` contacts. `sender` is a node that has a replica of it.
    pub fn list_replica_peers(&self, shard: ShardId, sender: Option<NodeId>) -> Vec<NodeId> {
        let mut peers: Vec<_> =
            self.shards.get(&shard).into_iter().flat_map(ShardRecord::iter_nodes).collect();
        peers.extend(sender.filter(|sender| !peers.contains(sender)));
        peers
    }

    /// Iterates over the shards in which `node` is, or may still be, a voter. It omits a control shard that is still
    /// founding, which holds no database and has no controller that could move it.
    pub fn iter_node_shards(&self, node: NodeId) -> impl Iterator<Item = &ShardRecord> {
        self.shards.values().filter(move |shard| {
            shard.iter_nodes().any(|member| member == node)
                && (shard.id, shard.state) != (get_control_shard(node.get_region()), ShardState::Founding)
        })
    }

    /// Returns the record that makes `node` with `disk` the founder of its region's control shard, if that has none.
    ///
    /// An earlier founder may have committed entries. So it is replaced only after its removal, which makes every node
    /// refuse it, and under a higher revision.
    pub fn plan_control_shard(&self, node: NodeId, disk: DiskId) -> Option<ShardRecord> {
        self.nodes.get(&node).filter(|record| !record.is_draining)?;
        let id = get_control_shard(node.get_region());
        let revision = match self.shards.get(&id) {
            None => 0,
            Some(shard) if shard.state == ShardState::Founding && shard.members.is_empty() => {
                shard.revision + 1
            }
            Some(_) => return None,
        };
        let shard = ShardRecord::from_founders(id, Survive::Zone, ShardPurpose::Shared, vec![(node, disk)]);
        Some(ShardRecord { revision, ..shard })
    }

    /// Like [`Self::list_open_shards`], but fails if there is none.
    pub(crate) fn require_open_shards(
        &self,
        home_region: RegionId,
        survive: Survive,
    ) -> Result<Vec<ShardId>, InvalidRequest> {
        let shards = self.list_open_shards(home_region, survive);
        if shards.is_empty() {
            self.require_enough_regions(survive)?;
            return Err(InvalidRequest::new(format!(
                "home_region {:?} has no shard with survive \"{survive}\" yet; it gets one once 2 of its nodes run",
                self.get_region_name(home_region)
            )));
        }
        Ok(shards)
    }

    /// Returns, in id order, the shards over which new databases with this placement are spread.
    pub(crate) fn list_open_shards(&self, home_region: RegionId, survive: Survive) -> Vec<ShardId> {
        let space = self.region_spaces.get(&home_region);
        let (full_shards, other_shards): (Vec<_>, Vec<_>) = (self.iter_region_shards(home_region))
            .filter(|shard| shard.is_founded() && shard.purpose == ShardPurpose::Shared)
            .filter(|shard| shard.survive == survive)
            .map(|shard| shard.id)
            .partition(|shard| space.is_some_and(|space| space.full_shards.contains(shard)));
        if other_shards.is_empty() { full_shards } else { other_shards }
    }
}

/// Returns the records with which the catalog is seeded.
pub(crate) fn list_founding_records(spec: &ClusterSpec) -> Vec<Record> {
    let regions =
        (0..).map(RegionId).zip(&spec.regions).map(|(id, region)| Record::Region(id, region.clone()));
    let nodes = spec.nodes.iter().map(|node| Record::Node(Box::new(NodeRecord::new(node.clone()))));
    let disks: BTreeMap<_, _> = spec.nodes.iter().map(|node| (node.id, node.disk)).collect();
    let shards = spec.shards.iter().map(|shard| {
        let purpose = if shard.id == ShardId::CATALOG { ShardPurpose::Catalog } else { ShardPurpose::Shared };
        let founders = shard.founders.iter().filter_map(|&id| Some((id, *disks.get(&id)?))).collect();
        let record = ShardRecord::from_founders(shard.id, shard.survive, purpose, founders);
        Record::Shard(Box::new(ShardRecord { state: ShardState::Stable, ..record }))
    });
    let version = Some(VersionRecord::from_founding_version(spec.cluster_version));
    let version = version.filter(|&record| record != VersionRecord::default()).map(Record::ClusterVersion);
    regions.chain(nodes).chain(shards).chain(version).collect()
}
