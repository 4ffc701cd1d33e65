//! Writes to the topology, which are safe without leases or an exclusive writer.
//!
//! The catalog holds one version for the membership and one for each region's placement. An operator's change
//! checks and increments the first. A controller's change checks both, and increments its region's. A change
//! therefore commits only if it was planned from the current records, however stale or numerous the writers are.

use kuroshio_proto::{Bundle, Check, RegionId, Unknown};

use crate::Topology;
use crate::catalog_client::CatalogClient;
use crate::record::Record;

fn get_version(topology: &Topology, scope: Option<RegionId>) -> u64 {
    scope.map_or(topology.membership_version, |region| {
        topology.placement_versions.get(&region).copied().unwrap_or(0)
    })
}

fn build_check(topology: &Topology, scope: Option<RegionId>) -> Check {
    let version = get_version(topology, scope);
    let fence = Record::Fence(scope, version);
    match version {
        0 => Check::Versionstamp { key: fence.build_key(), expected: None },
        _ => Check::Equals { key: fence.build_key(), expected: fence.encode_value() },
    }
}

/// Writes `records`, which were planned from `topology` by the controller of `region`, or by an operator if
/// `region` is `None`. Returns the sequence number of the write, or `None` if `topology` is outdated.
pub(crate) async fn commit_fenced_records(
    client: &CatalogClient,
    topology: &Topology,
    region: Option<RegionId>,
    records: &[Record],
) -> Result<Option<u64>, Unknown> {
    let scopes = [None].into_iter().chain(region.map(Some));
    let checks = scopes.map(|scope| build_check(topology, scope)).collect();
    let next_fence = Record::Fence(region, get_version(topology, region) + 1);
    let mutations = records.iter().chain([&next_fence]).map(Record::build_mutation).collect();
    let commit = client.commit_bundle(Bundle { checks, mutations }).await?;
    Ok(commit.map(|commit| commit.versionstamp.sequence))
}
