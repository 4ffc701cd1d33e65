//! The cluster as it was founded. Every founding node holds the same specification, which never changes;
//! the catalog's topology starts as a copy of it.

use std::collections::BTreeSet;
use std::fmt;

use kuroshio_proto::{DiskId, NodeId, ProtocolVersion, RegionId, ShardId};
use serde::{Deserialize, Serialize};

use crate::{TokenHash, Topology};

/// The number of regions. It keeps the placement counters of a bulk creation within one bundle.
pub const MAX_REGION_COUNT: usize = 256;
/// The highest round-trip time of a new region. The timeouts of the catalog's requests and probes are fixed, and creations,
/// moves and revocations exceed them from about twice this value.
pub const MAX_NEW_RTT_MS: f64 = 1000.0;
/// The value to which readers clamp a stored round-trip time. Election timeouts grow with it.
pub(crate) const MAX_RTT_MS: f64 = 5000.0;
/// The length of a name or address. It keeps every topology record small.
const MAX_TEXT_BYTES: usize = 512;

/// The failure that a database keeps committing through.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Survive {
    /// The loss of one zone. All replicas are in the home region.
    #[default]
    Zone,
    /// The loss of one region. The replicas are in the home region and the two nearest others.
    Region,
}

impl fmt::Display for Survive {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Zone => "zone",
            Self::Region => "region",
        })
    }
}

/// A region. Its [`RegionId`] is its index in the region list.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionSpec {
    /// The name that clients use.
    pub name: String,
    /// The round-trip time to each region, indexed by [`RegionId`].
    pub rtt_ms: Vec<f64>,
}

/// A node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSpec {
    /// The id, which includes the region.
    pub id: NodeId,
    /// The name that operators see.
    pub name: String,
    /// The failure domain within the region.
    pub zone: String,
    /// The `host:port` at which other nodes reach this one.
    pub peer_address: String,
    /// The URL at which clients reach this node.
    pub client_url: String,
    /// The data directory with which the node was initialized.
    pub disk: DiskId,
    /// The number of CPU cores.
    pub core_count: usize,
}

/// A shard that exists from the start.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSpec {
    /// The id, which includes the home region.
    pub id: ShardId,
    /// The failure that the placement of the replicas tolerates.
    pub survive: Survive,
    /// The initial voters. The first is the first leader.
    pub founders: Vec<NodeId>,
}

/// The regions, nodes and shards with which a cluster is founded.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ClusterSpec {
    /// The regions, indexed by [`RegionId`].
    pub regions: Vec<RegionSpec>,
    /// The founding nodes.
    pub nodes: Vec<NodeSpec>,
    /// The founding shards, including [`ShardId::CATALOG`].
    pub shards: Vec<ShardSpec>,
    /// The hash of the token that is valid everywhere.
    pub admin_token_hash: TokenHash,
    /// The hash of the next or the previous admin token, which is also valid during a rotation.
    pub standby_admin_token_hash: Option<TokenHash>,
    /// The hashes of the earlier admin tokens. A confirmation fences them, so that no earlier specification revives one.
    /// It is `None` in the files of releases up to `08ba9a9b`, which listed none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retired_admin_token_hashes: Option<Vec<TokenHash>>,
    /// The number of zone-survivable shards that a region has for each of its nodes.
    pub shards_per_node: usize,
    /// The cluster version at the founding.
    #[serde(default)]
    pub cluster_version: ProtocolVersion,
    /// For a node that joins later, the topology at that time. It lists the node, and leads it to the catalog
    /// even if no founding node remains.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub later_topology: Option<Topology>,
}

/// The reason that a cluster specification is invalid. The message names the field and its value.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SpecError(pub String);

/// Returns a [`SpecError`] from the enclosing function unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(SpecError(format!($($message)+)));
        }
    };
}
pub(crate) use require;

impl ClusterSpec {
    /// Returns the founding node with the given id.
    pub fn get_node(&self, id: NodeId) -> Option<&NodeSpec> {
        self.nodes.iter().find(|node| node.id == id)
    }

    /// Checks the consistency of a specification that was read from a file.
    pub fn validate_spec(&self) -> Result<(), SpecError> {
        validate_regions(&self.regions)?;
        validate_founding_nodes(&self.regions, &self.nodes)?;
        let node_ids: BTreeSet<NodeId> = self.nodes.iter().map(|node| node.id).collect();
        let mut shard_ids = BTreeSet::new();
        for ShardSpec { id, founders, .. } in &self.shards {
            require!(shard_ids.insert(*id), "shard id {id} occurs twice, expected unique ids");
            require!(
                founders.first().is_some_and(|leader| leader.get_region() == id.get_region()),
                "shard {id} has no first founder in its home region, expected one"
            );
            for (index, founder) in founders.iter().enumerate() {
                require!(
                    node_ids.contains(founder),
                    "shard {id} has founder {founder}, which is not in nodes"
                );
                require!(!founders[..index].contains(founder), "shard {id} has founder {founder} twice");
            }
        }
        require!(
            shard_ids.contains(&ShardId::CATALOG),
            "shards lacks the catalog shard {}",
            ShardId::CATALOG
        );
        Ok(())
    }
}

fn require_short_text(field: &str, text: &str) -> Result<(), SpecError> {
    require!(
        text.len() <= MAX_TEXT_BYTES,
        "{field} has {} bytes, expected at most {MAX_TEXT_BYTES}",
        text.len()
    );
    Ok(())
}

pub(crate) fn validate_regions(regions: &[RegionSpec]) -> Result<(), SpecError> {
    let region_count = regions.len();
    require!(
        (1..=MAX_REGION_COUNT).contains(&region_count),
        "regions has {region_count} elements, expected 1..={MAX_REGION_COUNT}"
    );
    let mut names = BTreeSet::new();
    for (index, RegionSpec { name, rtt_ms }) in regions.iter().enumerate() {
        require!(!name.is_empty(), "regions[{index}].name is empty, expected at least 1 character");
        require_short_text(&format!("regions[{index}].name"), name)?;
        require!(names.insert(name), "region name {name:?} occurs twice, expected unique names");
        require!(
            rtt_ms.len() == region_count,
            "rtt_ms of region {name:?} has {} elements, expected {region_count}",
            rtt_ms.len()
        );
        for value in rtt_ms {
            require!(
                value.is_finite() && *value >= 0.0,
                "rtt_ms of region {name:?} contains {value}, expected a finite number of at least 0"
            );
        }
    }
    Ok(())
}

/// Accepts the round-trip times of a new region. An existing one may have higher ones.
pub(crate) fn validate_new_rtts(RegionSpec { name, rtt_ms }: &RegionSpec) -> Result<(), SpecError> {
    for value in rtt_ms {
        require!(
            *value <= MAX_NEW_RTT_MS,
            "rtt_ms of region {name:?} contains {value}, expected 0..={MAX_NEW_RTT_MS}"
        );
    }
    Ok(())
}

pub(crate) fn validate_nodes<'a>(
    region_count: usize,
    nodes: impl IntoIterator<Item = &'a NodeSpec>,
) -> Result<(), SpecError> {
    let (mut ids, mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for NodeSpec { id, name, zone, peer_address, client_url, core_count, .. } in nodes {
        for (field, text) in
            [("name", name), ("zone", zone), ("peer_address", peer_address), ("client_url", client_url)]
        {
            require_short_text(&format!("{field} of node {id}"), text)?;
        }
        let region_index = usize::from(id.get_region().0);
        require!(!name.is_empty(), "the name of node {id} is empty, expected at least 1 character");
        require!(
            region_index < region_count,
            "node {name:?} is in region {region_index}, expected less than {region_count}"
        );
        require!(ids.insert(*id), "node id {id} occurs twice, expected unique ids");
        require!(names.insert(name), "node name {name:?} occurs twice, expected unique names");
        require!(
            addresses.insert(peer_address),
            "peer_address {peer_address:?} occurs twice, expected unique addresses"
        );
        require!(*core_count > 0, "core_count of node {name:?} is 0, expected at least 1");
    }
    Ok(())
}

pub(crate) fn validate_founding_nodes(regions: &[RegionSpec], nodes: &[NodeSpec]) -> Result<(), SpecError> {
    validate_nodes(regions.len(), nodes)?;
    for (index, region) in (0..).zip(regions) {
        require!(
            nodes.iter().any(|node| node.id.get_region() == RegionId(index)),
            "region {:?} has 0 nodes, expected at least 1",
            region.name
        );
    }
    Ok(())
}
