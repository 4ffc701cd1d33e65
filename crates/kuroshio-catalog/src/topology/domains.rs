//! The rule for failure domains: after the loss of any one domain, a majority of a shard's voters remains.
//!
//! The domain is the region for a region-survivable shard, and for the catalog of a cluster with at least 3 regions.
//! Otherwise it is the zone. [`Topology::find_domain_deficit`] is the only implementation of the rule: `init`, the
//! controllers, the status and the metrics call it (`journal/decisions/failure-domains.md`).

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::{InvalidRequest, NodeId, RegionId, ShardId};
use serde::{Deserialize, Serialize};

use crate::spec::require;
use crate::{
    Catalog, ClusterSpec, NodeRecord, NodeSpec, ShardPurpose, ShardRecord, SpecError, Survive, Topology,
};

/// With fewer domains, one of them has at least half of any set of voters.
pub(crate) const MIN_DOMAIN_COUNT: usize = 3;
/// The shards that one message lists.
const MAX_LISTED_SHARD_COUNT: usize = 8;

/// A failure domain whose loss would leave a shard without a majority of its voters.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DomainDeficit {
    /// The name of the region.
    pub region: String,
    /// The zone in that region, or `None` if the domain is the whole region.
    pub zone: Option<String>,
    /// The names of the domains that have an active node which the shard could use.
    pub active_domains: Vec<String>,
}

impl DomainDeficit {
    /// Returns whether the active nodes permit a placement without a deficit.
    pub fn is_avoidable(&self) -> bool {
        self.active_domains.len() >= MIN_DOMAIN_COUNT
    }

    fn format_message(&self, shards: &[String]) -> String {
        let Self { region, zone, active_domains } = self;
        let (domain, kind) = match zone {
            Some(zone) => (format!("zone {zone:?}"), Survive::Zone),
            None => ("the region".into(), Survive::Region),
        };
        let mut shard_list = shards[..shards.len().min(MAX_LISTED_SHARD_COUNT)].join(", ");
        if shards.len() > MAX_LISTED_SHARD_COUNT {
            shard_list += &format!(" and {} more", shards.len() - MAX_LISTED_SHARD_COUNT);
        }
        let remedy = if self.is_avoidable() {
            format!(
                "the replicas move once {MIN_DOMAIN_COUNT} {kind}s have a running node with free disk space"
            )
        } else {
            format!(
                "the active nodes are in the {kind}s {active_domains:?}, expected at least {MIN_DOMAIN_COUNT} \
                 {kind}s; add nodes in another {kind}"
            )
        };
        format!(
            "region {region}: the loss of {domain} would leave shards {shard_list} without a majority of their \
             voters; {remedy}"
        )
    }
}

/// Returns one message for each distinct deficit. Each element of `deficits` has the name of its shard.
pub fn describe_domain_deficits(deficits: impl IntoIterator<Item = (String, DomainDeficit)>) -> Vec<String> {
    let mut shards_by_deficit: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (shard, deficit) in deficits {
        shards_by_deficit.entry(deficit).or_default().push(shard);
    }
    shards_by_deficit.iter().map(|(deficit, shards)| deficit.format_message(shards)).collect()
}

impl NodeSpec {
    /// Case, whitespace and punctuation do not distinguish zones, so a second spelling is never a further domain.
    fn iter_zone_characters(&self) -> impl Iterator<Item = char> {
        self.zone.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase)
    }

    fn get_zone_key(&self) -> (RegionId, String) {
        (self.id.get_region(), self.iter_zone_characters().collect())
    }

    /// Returns whether `other` is in the same zone or region, as `kind` selects.
    pub fn shares_domain(&self, other: &Self, kind: Survive) -> bool {
        self.id.get_region() == other.id.get_region()
            && (kind == Survive::Region
                || self.zone == other.zone
                || self.iter_zone_characters().eq(other.iter_zone_characters()))
    }
}

/// Returns one list of nodes for each zone of `nodes`.
pub(crate) fn group_by_zone<'a>(nodes: impl IntoIterator<Item = &'a NodeSpec>) -> Vec<Vec<&'a NodeSpec>> {
    let mut zones: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for node in nodes {
        zones.entry(node.get_zone_key()).or_default().push(node);
    }
    zones.into_values().collect()
}

/// Checks that the zone of the new `node` has a name, with a spelling that `existing_nodes` use if they have the zone.
pub(crate) fn validate_zone_name<'a>(
    node: &NodeSpec,
    existing_nodes: impl IntoIterator<Item = &'a NodeSpec>,
) -> Result<(), SpecError> {
    let NodeSpec { name, zone, .. } = node;
    require!(
        node.iter_zone_characters().next().is_some(),
        "zone of node {name:?} is {zone:?}, expected at least 1 letter or digit"
    );
    let zone_nodes = existing_nodes.into_iter().filter(|other| other.shares_domain(node, Survive::Zone));
    let spellings: BTreeSet<_> = zone_nodes.map(|other| &other.zone).collect();
    if let Some(expected) = spellings.first() {
        require!(
            spellings.contains(zone),
            "zone of node {name:?} is {zone:?}, expected {expected:?} as for other nodes of its region, or a name \
             that differs in a letter or digit"
        );
    }
    Ok(())
}

impl Topology {
    /// Iterates over the regions that have a node.
    fn iter_populated_regions(&self) -> impl Iterator<Item = RegionId> {
        self.iter_current_regions().filter(|&region| self.iter_region_nodes(region).next().is_some())
    }

    fn supports_region_survival(&self) -> bool {
        self.iter_populated_regions().nth(MIN_DOMAIN_COUNT - 1).is_some()
    }

    /// Fails if the cluster has too few regions for a database to get the mode `survive`.
    pub(crate) fn require_enough_regions(&self, survive: Survive) -> Result<(), InvalidRequest> {
        if survive == Survive::Zone || self.supports_region_survival() {
            return Ok(());
        }
        let names: Vec<_> =
            self.iter_populated_regions().map(|region| self.get_region_name(region)).collect();
        Err(InvalidRequest::new(format!(
            "survive \"region\" requires {MIN_DOMAIN_COUNT} regions, and the cluster has nodes in {names:?}; add a \
             region, or use survive \"zone\""
        )))
    }

    /// Iterates over the nodes of the regions in which `shard` may have replicas.
    fn iter_eligible_nodes(&self, shard: &ShardRecord) -> impl Iterator<Item = &NodeRecord> {
        let regions =
            self.regions.keys().filter(|&&region| shard.spans_regions() || region == shard.id.get_region());
        regions.flat_map(|&region| self.iter_region_nodes(region))
    }

    fn list_active_domains(&self, shard: &ShardRecord, kind: Survive) -> Vec<String> {
        let nodes = self.iter_eligible_nodes(shard).filter(|node| node.is_active());
        let has_several_regions = shard.spans_regions() && self.iter_populated_regions().count() > 1;
        let names = group_by_zone(nodes.map(|node| &node.spec)).into_iter().map(|nodes| {
            let (region, zone) = (self.get_region_name(nodes[0].id.get_region()), &nodes[0].zone);
            match kind {
                Survive::Region => region,
                Survive::Zone if has_several_regions => format!("{region}/{zone}"),
                Survive::Zone => zone.clone(),
            }
        });
        names.collect::<BTreeSet<_>>().into_iter().collect()
    }

    fn get_domain_kind(&self, shard: &ShardRecord) -> Survive {
        match shard.purpose {
            // The catalog's record keeps the mode with which it was founded.
            ShardPurpose::Catalog if self.supports_region_survival() => Survive::Region,
            ShardPurpose::Catalog => Survive::Zone,
            _ => shard.survive,
        }
    }

    /// Returns the members and the departing nodes of `shard`, grouped by the domains whose loss it must survive.
    pub fn list_failure_domains(&self, shard: &ShardRecord) -> Vec<Vec<NodeId>> {
        let kind = self.get_domain_kind(shard);
        let iter_nodes = || shard.iter_nodes().filter_map(|node| Some(&self.nodes.get(&node)?.spec));
        let list_domain_nodes = |node| {
            iter_nodes().filter(|other| other.shares_domain(node, kind)).map(|other| other.id).collect()
        };
        iter_nodes().map(list_domain_nodes).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Returns a domain whose loss `shard` must survive, and would not survive with `voters`. A voter that this
    /// topology lacks counts as lost with every domain.
    pub fn find_domain_deficit(&self, shard: &ShardRecord, voters: &[NodeId]) -> Option<DomainDeficit> {
        let kind = self.get_domain_kind(shard);
        let iter_voters = || voters.iter().filter_map(|voter| Some(&self.nodes.get(voter)?.spec));
        let critical_voters = iter_voters().filter(|lost_voter| {
            let remaining_count =
                iter_voters().filter(|voter| !voter.shares_domain(lost_voter, kind)).count();
            2 * remaining_count <= voters.len()
        });
        let voter = critical_voters.min_by_key(|voter| (voter.id.get_region(), &voter.zone))?;
        Some(DomainDeficit {
            region: self.get_region_name(voter.id.get_region()),
            zone: (kind == Survive::Zone).then(|| voter.zone.clone()),
            active_domains: self.list_active_domains(shard, kind),
        })
    }
}

impl ClusterSpec {
    /// Returns whether the operator has chosen to run `shard` with `deficit`. That requires nodes in too few zones,
    /// and either `allow_fewer_zones` or regions that were founded with a single node and still have only one.
    pub fn accepts_domain_deficit(
        &self,
        topology: &Topology,
        shard: &ShardRecord,
        deficit: &DomainDeficit,
        allow_fewer_zones: bool,
    ) -> bool {
        let iter_nodes = || topology.iter_eligible_nodes(shard).map(|node| &node.spec);
        let has_single_node = |region: RegionId| {
            topology.iter_region_nodes(region).count() == 1
                && self.nodes.iter().filter(|founder| founder.id.get_region() == region).count() == 1
        };
        deficit.zone.is_some()
            && group_by_zone(iter_nodes()).len() < MIN_DOMAIN_COUNT
            && (allow_fewer_zones || iter_nodes().all(|node| has_single_node(node.id.get_region())))
    }

    /// Fails if a founding shard has a deficit that is not accepted. Returns the descriptions of the accepted ones.
    pub fn validate_failure_domains(&self, allow_fewer_zones: bool) -> Result<Vec<String>, SpecError> {
        let topology = Topology::from_spec(self);
        let (mut accepted_deficits, mut refused_deficits) = (Vec::new(), Vec::new());
        for shard in topology.shards.values() {
            let Some(deficit) = topology.find_domain_deficit(shard, &shard.members) else { continue };
            match self.accepts_domain_deficit(&topology, shard, &deficit, allow_fewer_zones) {
                true => accepted_deficits.push((shard.id.to_string(), deficit)),
                false => refused_deficits.push((shard.id.to_string(), deficit)),
            }
        }
        require!(
            refused_deficits.is_empty(),
            "the plan has too few zones:\n  {}\nTo accept that the loss of one zone can destroy databases, set \
             allow_fewer_zones = true under [config]",
            describe_domain_deficits(refused_deficits).join("\n  ")
        );
        Ok(describe_domain_deficits(accepted_deficits))
    }
}

/// Returns the limitation of a cluster whose nodes are in `node_regions`, if those are exactly 2 regions. A
/// second region suggests a tolerance that no placement of the catalog can provide.
pub fn describe_region_limit<'a>(node_regions: impl IntoIterator<Item = &'a String>) -> Option<String> {
    let names = Vec::from_iter(BTreeSet::from_iter(node_regions));
    (names.len() == 2).then(|| {
        format!(
            "catalog: one of the regions {names:?} has at least half of the voters of shard {}, so the loss of that \
             region would stop the catalog; add a third region",
            ShardId::CATALOG
        )
    })
}

/// A deficit of the current voters of a shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeficitReport {
    /// The domain.
    #[serde(flatten)]
    pub deficit: DomainDeficit,
    /// The result of [`ClusterSpec::accepts_domain_deficit`]. If it is false, the cluster is unhealthy.
    pub is_accepted: bool,
}

impl Catalog {
    /// Applies the rule to the current `voters` of `shard`, with this node's copy of the catalog.
    pub fn assess_voters(
        &self,
        shard: ShardId,
        voters: &[NodeId],
        allow_fewer_zones: bool,
    ) -> Option<DeficitReport> {
        let topology = self.get_topology();
        let record = topology.shards.get(&shard)?;
        // A member that the leader has removed as dead stays in the record, and is reported as unhealthy.
        let has_departing_voter = voters.iter().any(|voter| !record.members.contains(voter));
        let voters = if has_departing_voter { voters } else { &record.members };
        let deficit = topology.find_domain_deficit(record, voters)?;
        // Shards are never removed, so a retirement can leave empty ones that cannot receive a database.
        let is_closed = deficit.zone.is_none() && !topology.supports_region_survival();
        if is_closed && !self.has_database_on_shard(shard) {
            return None;
        }
        let is_accepted = self.spec.accepts_domain_deficit(&topology, record, &deficit, allow_fewer_zones);
        Some(DeficitReport { deficit, is_accepted })
    }

    fn has_database_on_shard(&self, shard: ShardId) -> bool {
        let mut has_database = false;
        self.cache.visit_databases(|record| {
            has_database |= record.state.is_visible() && record.route.shard == shard
        });
        has_database
    }
}
