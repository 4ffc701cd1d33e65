//! The changes that an operator makes: a region or a node joins, a node drains, a drained node leaves, a
//! destroyed region is retired.
//!
//! Each is a fenced write, planned from a current topology, and is safe to repeat. The controllers do the rest.
//! A controller never gives a replica to a draining node, so a node that is draining and in no shard stays so.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use kuroshio_proto::{DiskId, InvalidRequest, NodeId, RegionId, RequestError, Unknown, UnknownReason};
use serde::{Deserialize, Serialize};

use crate::fence::{Author, commit_fenced_records};
use crate::lifecycle::{MAX_ROUND_COUNT, build_contention_error};
use crate::plan::REPLICA_COUNT;
use crate::record::{Record, Table};
use crate::retirement::plan_retirement;
use crate::spec::{MAX_REGION_COUNT, validate_new_rtts, validate_nodes, validate_regions};
use crate::topology::{group_by_zone, validate_zone_name};
use crate::{
    Catalog, MIN_DOMAIN_COUNT, NodeRecord, NodeSpec, RegionSpec, ShardRecord, SpecError, Topology,
    get_control_shard,
};

/// The indexes from which a new node's is drawn, because an unnoticed loss of commits may have issued the next consecutive ones.
/// Those above remain for earlier releases.
const RANDOM_NODE_INDEXES: Range<u64> = 1 << 12..15 << 12;
/// The ids that a new region skips for each loss of the catalog's commits.
const REGION_IDS_PER_LOSS: u64 = 8;

/// A node that joins a running cluster. See [`NodeSpec`] for the fields.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields are those of NodeSpec")]
pub struct NodeDefinition {
    pub name: String,
    pub region: String,
    pub zone: String,
    pub peer_address: String,
    pub client_url: String,
    pub disk: DiskId,
    pub core_count: usize,
    /// Ids that have certificates, although the catalog has lost their records. The node gets none of them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_node_ids: BTreeSet<NodeId>,
}

/// A change to the regions and nodes.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MembershipChange {
    /// Adds a region without nodes. Its `rtt_ms` has one element for each existing region.
    AddRegion(RegionSpec),
    /// Adds a node.
    AddNode(NodeDefinition),
    /// Moves all replicas off the named node.
    DrainNode(String),
    /// Lets the named node hold replicas again.
    ResumeNode(String),
    /// Removes the named node, which must be drained.
    RemoveNode(String),
    /// Removes all nodes of the named region, which must be silent, and gives up its zone-survivable databases.
    RetireRegion(String),
}

pub(crate) fn build_conflict(message: String) -> RequestError {
    Unknown::new(UnknownReason::Conflict, message).into()
}

fn convert_spec_error(error: SpecError) -> RequestError {
    InvalidRequest::new(error.0).into()
}

fn get_named_node<'a>(topology: &'a Topology, name: &str) -> Result<&'a NodeRecord, InvalidRequest> {
    let build_error = || InvalidRequest::new(format!("name is {name:?}, expected the name of a node"));
    topology.find_node(name).ok_or_else(build_error)
}

impl MembershipChange {
    /// Returns the records to write, which are none if `topology` already reflects the change.
    pub fn plan_records(&self, topology: &Topology) -> Result<Vec<Record>, RequestError> {
        // An image of the catalog's only voter names no other node, so it would resume alone and without the later commits.
        let require_several_nodes = |records: Vec<Record>| {
            match topology.nodes.len() {
            1 if !records.is_empty() => Err(build_conflict(
                "the cluster has 1 node and cannot grow, because an earlier image of that node would resume without the \
                 others; found a cluster of 3 nodes, and copy the databases with `kuroshio backup` and `kuroshio restore`"
                    .into(),
            )),
            _ => Ok(records),
        }
        };
        match self {
            Self::AddRegion(region) => plan_region(topology, region).and_then(require_several_nodes),
            Self::AddNode(definition) => plan_node(topology, definition).and_then(require_several_nodes),
            Self::DrainNode(name) => plan_draining(topology, get_named_node(topology, name)?, true),
            Self::ResumeNode(name) => plan_draining(topology, get_named_node(topology, name)?, false),
            Self::RemoveNode(name) => {
                topology.find_node(name).map_or(Ok(Vec::new()), |node| plan_removal(topology, node))
            }
            Self::RetireRegion(name) => plan_retirement(topology, name),
        }
    }
}

fn plan_region(topology: &Topology, region: &RegionSpec) -> Result<Vec<Record>, RequestError> {
    let RegionSpec { name, rtt_ms } = region;
    if let Some(id) = topology.find_region(name) {
        return match topology.regions[&id].rtt_ms.starts_with(rtt_ms) {
            _ if topology.is_region_retired(id) => {
                Err(build_conflict(format!("region {name:?} is retired, expected a new name")))
            }
            true => Ok(Vec::new()),
            false => Err(build_conflict(format!("region {name:?} exists with other values of rtt_ms"))),
        };
    }
    let mut regions: Vec<_> = topology.regions.values().cloned().collect();
    if rtt_ms.len() != regions.len() {
        let message = format!("rtt_ms has {} elements, expected {}", rtt_ms.len(), regions.len());
        return Err(InvalidRequest::new(message).into());
    }
    for (existing, &rtt_ms) in regions.iter_mut().zip(rtt_ms) {
        existing.rtt_ms.push(rtt_ms);
    }
    regions.push(RegionSpec { name: name.clone(), rtt_ms: [rtt_ms, &[0.0][..]].concat() });
    validate_regions(&regions).and_then(|()| validate_new_rtts(region)).map_err(convert_spec_error)?;
    let next_id = topology.regions.keys().last().map_or(0, |id| id.0 + 1);
    if usize::from(next_id) >= MAX_REGION_COUNT {
        return Err(build_conflict(format!("the cluster has used all of its {MAX_REGION_COUNT} region ids")));
    }
    let ids = topology.regions.keys().copied().chain([RegionId(next_id)]);
    Ok(ids.zip(regions).map(|(id, region)| Record::Region(id, region)).collect())
}

fn iter_used_ids<'a>(
    topology: &'a Topology,
    lost_node_ids: &'a BTreeSet<NodeId>,
) -> impl Iterator<Item = NodeId> {
    topology.nodes.keys().chain(&topology.removed_nodes).chain(lost_node_ids).copied()
}

fn plan_node(topology: &Topology, definition: &NodeDefinition) -> Result<Vec<Record>, RequestError> {
    let NodeDefinition {
        name,
        region: region_name,
        zone,
        peer_address,
        client_url,
        disk,
        core_count,
        lost_node_ids,
    } = definition.clone();
    let region = topology.parse_current_region("region", &region_name)?;
    // The node would found shards under the ids of those that the lost nodes hold.
    if topology.iter_region_nodes(region).next().is_none()
        && let Some(lost_id) = lost_node_ids.iter().find(|id| id.get_region() == region)
    {
        return Err(build_conflict(format!(
            "region {region_name:?} has the id of a region whose nodes the catalog has lost, such as node {lost_id}; \
             start those nodes, which restores their records, or add a region with another name"
        )));
    }
    let used_ids = iter_used_ids(topology, &lost_node_ids);
    let last_index = used_ids.filter(|id| id.get_region() == region).map(|id| id.get_index()).max();
    let index = last_index.map_or(Some(0), |index| index.checked_add(1)).ok_or_else(|| {
        build_conflict(format!("region {region_name:?} has used all of its {} node ids", 1 << 16))
    })?;
    let id = NodeId::new(region, index);
    let spec = NodeSpec { id, name, zone, peer_address, client_url, disk, core_count };
    if let Some(NodeRecord { spec: existing, .. }) = topology.find_node(&spec.name) {
        let message = format!("node {:?} exists with another disk or other settings", spec.name);
        let is_repeat =
            existing.id.get_region() == region && *existing == NodeSpec { id: existing.id, ..spec };
        return if is_repeat { Ok(Vec::new()) } else { Err(build_conflict(message)) };
    }
    let specs = topology.nodes.values().map(|node| &node.spec).chain([&spec]);
    validate_nodes(MAX_REGION_COUNT, specs).map_err(convert_spec_error)?;
    validate_zone_name(&spec, topology.nodes.values().map(|node| &node.spec)).map_err(convert_spec_error)?;
    Ok(vec![Record::Node(Box::new(NodeRecord::new(spec)))])
}

fn plan_draining(
    topology: &Topology,
    node: &NodeRecord,
    is_draining: bool,
) -> Result<Vec<Record>, RequestError> {
    let NodeSpec { id, name, .. } = &node.spec;
    if node.is_draining == is_draining {
        return Ok(Vec::new());
    }
    let other_nodes = topology.iter_region_nodes(id.get_region()).filter(|other| other.spec.id != *id);
    let remaining_count = other_nodes.filter(|other| other.is_active()).count();
    // A node without replicas may be the only destination of those of a node that is still draining.
    let must_move_replicas = topology.iter_region_nodes(id.get_region()).any(|other| {
        (other.is_draining || other.spec.id == *id)
            && topology.iter_node_shards(other.spec.id).next().is_some()
    });
    if is_draining && remaining_count < REPLICA_COUNT && must_move_replicas {
        return Err(build_conflict(format!(
            "region {:?} has {remaining_count} active nodes besides {name:?}, expected at least \
             {REPLICA_COUNT}; add a node first",
            topology.get_region_name(id.get_region())
        )));
    }
    if is_draining && must_move_replicas {
        require_remaining_zones(topology, &node.spec)?;
    }
    Ok(vec![Record::Node(Box::new(NodeRecord { is_draining, ..node.clone() }))])
}

/// Fails if the region has enough zones only with `node`: among its active nodes, or after its dead ones return.
fn require_remaining_zones(topology: &Topology, node: &NodeSpec) -> Result<(), RequestError> {
    let region = node.id.get_region();
    for is_counted in [NodeRecord::is_active, |other: &NodeRecord| !other.is_draining] {
        let iter_nodes =
            || topology.iter_region_nodes(region).filter(|other| is_counted(other)).map(|other| &other.spec);
        let remaining_zones = group_by_zone(iter_nodes().filter(|other| other.id != node.id));
        if remaining_zones.len() < MIN_DOMAIN_COUNT && group_by_zone(iter_nodes()).len() >= MIN_DOMAIN_COUNT {
            let zone_names: Vec<_> = remaining_zones.iter().map(|nodes| &nodes[0].zone).collect();
            return Err(build_conflict(format!(
                "region {:?} has the zones {zone_names:?} without node {:?}, expected at least \
                 {MIN_DOMAIN_COUNT} zones; first add a node in zone {:?} or in a new zone",
                topology.get_region_name(region),
                node.name,
                node.zone
            )));
        }
    }
    Ok(())
}

fn plan_removal(topology: &Topology, node: &NodeRecord) -> Result<Vec<Record>, RequestError> {
    let NodeSpec { id, name, .. } = &node.spec;
    let shards: Vec<_> = topology.iter_node_shards(*id).map(|shard| shard.id.to_string()).collect();
    if !node.is_draining {
        Err(build_conflict(format!("node {name:?} is not draining; drain it first")))
    } else if !shards.is_empty() {
        Err(build_conflict(format!("node {name:?} still has replicas of shards {}", shards.join(", "))))
    } else {
        // Only a control shard that is still founding can list the node here.
        let control_shard = topology.shards.get(&get_control_shard(id.get_region()));
        let released_shard = control_shard
            .filter(|shard| shard.members.contains(id))
            .map(|shard| Record::Shard(Box::new(ShardRecord { members: Vec::new(), ..shard.clone() })));
        Ok([Record::RemovedNode(*id)].into_iter().chain(released_shard).collect())
    }
}

impl Catalog {
    /// Returns a topology that includes every change that was committed before the call.
    pub async fn fetch_topology(&self) -> Result<Arc<Topology>, Unknown> {
        let page = self.client.read_page(Table::Bootstrap.get_range(), 1).await?;
        self.wait_for_sequence(page.sequence).await
    }

    /// Gives the new node or region among `records` an id that a lost history of the catalog is unlikely to have issued.
    async fn avoid_lost_ids(
        &self,
        topology: &Topology,
        change: &MembershipChange,
        records: &mut [Record],
    ) -> Result<(), Unknown> {
        match (change, records) {
            (MembershipChange::AddNode(definition), [Record::Node(node)]) => {
                let Range { start, end } = RANDOM_NODE_INDEXES;
                let first_index = start + self.client.generate_random_below(end - start);
                let indexes = (first_index..end).chain(start..first_index);
                let mut ids = indexes.map(|index| NodeId::new(node.spec.id.get_region(), index as u16));
                let used_ids = BTreeSet::from_iter(iter_used_ids(topology, &definition.lost_node_ids));
                node.spec.id = ids.find(|id| !used_ids.contains(id)).unwrap_or(node.spec.id);
            }
            (MembershipChange::AddRegion(_), [.., Record::Region(id, _)]) => {
                let skipped_count = REGION_IDS_PER_LOSS * self.lifecycle.fetch_total_loss_count().await?;
                // Half of the free ids remain for later regions.
                id.0 += skipped_count.min((MAX_REGION_COUNT as u64 - u64::from(id.0)) / 2) as u16;
            }
            _ => {}
        }
        Ok(())
    }

    /// Makes `change`, and returns a topology that includes it.
    pub async fn change_membership(&self, change: &MembershipChange) -> Result<Arc<Topology>, RequestError> {
        if let MembershipChange::RetireRegion(name) = change {
            self.require_silent_region(name).await?;
        }
        for round_index in 0..MAX_ROUND_COUNT {
            let topology = self.fetch_topology().await?;
            let mut records = change.plan_records(&topology)?;
            if records.is_empty() {
                return Ok(topology);
            }
            self.avoid_lost_ids(&topology, change, &mut records).await?;
            match commit_fenced_records(&self.client, &topology, Author::Operator, &records).await? {
                Some(sequence) => {
                    tracing::info!(?change, "changed the membership");
                    let topology = self.wait_for_sequence(sequence).await?;
                    // The retirement of a large region takes several writes.
                    if !matches!(change, MembershipChange::RetireRegion(_)) {
                        return Ok(topology);
                    }
                }
                None => self.client.sleep_backoff(round_index).await,
            }
        }
        Err(build_contention_error().into())
    }
}

#[cfg(test)]
mod tests {
    use super::MembershipChange::*;
    use super::*;
    use crate::Survive;
    use crate::fixtures::build_topology;

    fn define_node(name: &str, region: &str) -> NodeDefinition {
        let (name, region, peer_address) = (name.into(), region.into(), format!("{name}:1"));
        NodeDefinition {
            name,
            region,
            zone: "a".into(),
            peer_address,
            client_url: String::new(),
            disk: DiskId(7),
            core_count: 1,
            lost_node_ids: BTreeSet::new(),
        }
    }

    /// Applies `change`, and checks that repeating it has no effect.
    fn apply_change(topology: &mut Topology, change: &MembershipChange) {
        let records = change.plan_records(topology).unwrap();
        assert!(!records.is_empty());
        records.iter().for_each(|record| topology.apply_record(record));
        assert_eq!(change.plan_records(topology), Ok(Vec::new()));
    }

    #[test]
    fn id_of_a_removed_node_is_not_used_again() {
        let mut topology = build_topology(&[1, 1]);
        let add_node = AddNode(define_node("new", "region-0"));
        for change in [&add_node, &DrainNode("new".into()), &RemoveNode("new".into()), &add_node] {
            apply_change(&mut topology, change);
        }
        assert_eq!(
            (topology.find_node("new").unwrap().spec.id, topology.removed_nodes),
            (NodeId(2), [NodeId(1)].into())
        );
    }

    #[test]
    fn region_with_the_id_of_a_lost_one_gets_no_node() {
        let mut topology = build_topology(&[3]);
        let add_node = |region| {
            let lost_node_ids = [NodeId::new(RegionId(1), 0)].into();
            AddNode(NodeDefinition { lost_node_ids, ..define_node("new", region) })
        };
        apply_change(&mut topology, &AddRegion(RegionSpec { name: "first".into(), rtt_ms: vec![7.0] }));
        let error = add_node("first").plan_records(&topology).unwrap_err().to_string();
        assert!(error.contains("the catalog has lost, such as node 1.0"), "{error}");
        apply_change(&mut topology, &AddRegion(RegionSpec { name: "second".into(), rtt_ms: vec![7.0; 2] }));
        apply_change(&mut topology, &add_node("second"));
    }

    #[test]
    fn first_running_node_of_a_region_founds_its_control_shard() {
        let mut topology = build_topology(&[1, 1]);
        apply_change(&mut topology, &AddRegion(RegionSpec { name: "new".into(), rtt_ms: vec![7.0, 9.0] }));
        assert_eq!(
            [(1, 2), (2, 0)].map(|(from, to)| topology.get_rtt_ms(RegionId(from), RegionId(to))),
            [9.0, 7.0]
        );
        apply_change(&mut topology, &AddNode(define_node("first", "new")));
        apply_change(&mut topology, &AddNode(define_node("second", "new")));
        let [first_node, second_node] = [0, 1].map(|index| NodeId::new(RegionId(2), index));
        let shard = topology.plan_control_shard(second_node, DiskId(8)).unwrap();
        assert_eq!((&shard.founders[..], shard.revision), (&[(second_node, DiskId(8))][..], 0));
        topology.apply_record(&Record::Shard(Box::new(shard)));
        assert_eq!(topology.list_open_shards(RegionId(2), Survive::Zone), []);

        // Neither another disk of the founder nor another node may replace it before its removal.
        assert_eq!(topology.plan_control_shard(second_node, DiskId(9)), None);
        apply_change(&mut topology, &DrainNode("second".into()));
        for node in [first_node, second_node] {
            assert_eq!(topology.plan_control_shard(node, DiskId(9)), None);
        }
        apply_change(&mut topology, &RemoveNode("second".into()));
        assert_eq!(topology.plan_control_shard(second_node, DiskId(9)), None);
        let shard = topology.plan_control_shard(first_node, DiskId(9)).unwrap();
        assert_eq!((&shard.founders[..], shard.revision), (&[(first_node, DiskId(9))][..], 1));
    }

    #[test]
    fn region_whose_nodes_never_ran_can_be_retired() {
        let mut topology = build_topology(&[3]);
        apply_change(&mut topology, &AddRegion(RegionSpec { name: "new".into(), rtt_ms: vec![7.0] }));
        apply_change(&mut topology, &AddNode(define_node("first", "new")));
        apply_change(&mut topology, &RetireRegion("new".into()));
        assert!(topology.is_region_retired(RegionId(1)) && topology.find_node("first").is_none());
    }

    #[test]
    fn only_destination_of_a_draining_node_cannot_be_drained() {
        let mut topology = build_topology(&[3]);
        apply_change(&mut topology, &AddNode(define_node("new", "region-0")));
        apply_change(&mut topology, &DrainNode("node-0.1".into()));
        let error = DrainNode("new".into()).plan_records(&topology).unwrap_err().to_string();
        assert!(error.contains("has 2 active nodes besides"), "{error}");
    }

    #[test]
    fn drain_must_leave_three_zones() {
        // Of 4 nodes, only the first and the last share a zone.
        for (dead_index, drained_index, expected_zones) in [
            (None, 0, None),
            (None, 1, Some(r#"["zone-0", "zone-2"]"#)),
            (Some(1), 1, Some(r#"["zone-0", "zone-2"]"#)),
            (Some(3), 0, Some(r#"["zone-1", "zone-2"]"#)),
            (Some(3), 3, None),
        ] {
            let mut topology = build_topology(&[4]);
            let spare_node = NodeDefinition { zone: "zone-2".into(), ..define_node("new", "region-0") };
            apply_change(&mut topology, &AddNode(spare_node));
            if let Some(index) = dead_index {
                topology.nodes.get_mut(&NodeId(index)).unwrap().is_dead = true;
            }
            let change = DrainNode(format!("node-0.{drained_index}"));
            let Some(zones) = expected_zones else {
                apply_change(&mut topology, &change);
                continue;
            };
            let error = change.plan_records(&topology).unwrap_err().to_string();
            assert!(error.contains(&format!(r#"region "region-0" has the zones {zones}"#)), "{error}");
        }
    }

    #[test]
    fn retirement_of_a_large_region_takes_several_writes_and_is_final() {
        let mut topology = build_topology(&[3, 300]);
        topology.shards.get_mut(&kuroshio_proto::ShardId::CATALOG).unwrap().members = vec![NodeId(0)];
        let retirement = RetireRegion("region-1".into());
        retirement.plan_records(&topology).unwrap().iter().for_each(|record| topology.apply_record(record));
        apply_change(&mut topology, &retirement);
        assert_eq!((topology.nodes.len(), topology.removed_nodes.len()), (3, 300));
        for (change, expected) in [
            (
                AddNode(define_node("new", "region-1")),
                r#"region is "region-1", expected one of ["region-0"]"#,
            ),
            (AddRegion(RegionSpec { name: "region-1".into(), rtt_ms: vec![50.0] }), "is retired"),
        ] {
            let error = change.plan_records(&topology).unwrap_err().to_string();
            assert!(error.contains(expected), "{change:?}: {error}");
        }
    }

    #[test]
    fn refusals_name_their_cause() {
        let mut topology = build_topology(&[4]);
        apply_change(&mut topology, &DrainNode("node-0.0".into()));
        let taken_address =
            NodeDefinition { peer_address: "node-0.1:1".into(), ..define_node("new", "region-0") };
        let add_in_zone =
            |zone: &str| AddNode(NodeDefinition { zone: zone.into(), ..define_node("new", "region-0") });
        for (change, expected) in [
            (add_in_zone(" "), "expected at least 1 letter or digit"),
            (add_in_zone("Zone_1"), r#"is "Zone_1", expected "zone-1""#),
            (DrainNode("node-0.1".into()), "has 2 active nodes besides"),
            (DrainNode("absent".into()), r#"name is "absent""#),
            (RemoveNode("node-0.1".into()), "is not draining"),
            (RemoveNode("node-0.0".into()), "still has replicas of shards 0."),
            (AddNode(define_node("node-0.1", "region-0")), "exists with another disk"),
            (AddNode(define_node("new", "mars")), r#"region is "mars""#),
            (RetireRegion("mars".into()), r#"name is "mars""#),
            (RetireRegion("region-0".into()), "shard 0.0 still has a replica"),
            (AddNode(taken_address), "occurs twice"),
            (AddRegion(RegionSpec { name: "new".into(), rtt_ms: vec![-1.0] }), "contains -1"),
            (AddRegion(RegionSpec { name: "new".into(), rtt_ms: vec![1001.0] }), "expected 0..=1000"),
            (
                AddRegion(RegionSpec { name: "region-0".into(), rtt_ms: vec![5.0] }),
                "exists with other values",
            ),
        ] {
            let error = change.plan_records(&topology).unwrap_err().to_string();
            assert!(error.contains(expected), "{change:?}: {error}");
        }
    }
}
