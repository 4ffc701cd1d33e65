//! Writes to the topology, which are safe without leases or an exclusive writer.
//!
//! The catalog holds one version for the membership and one for each region's placement. An operator's change
//! checks and increments the first. A controller's change checks it too. Both check and increment the version of
//! each region whose placement they write. A change therefore commits only if it was planned from the current records,
//! however stale or numerous the writers are.

use std::collections::BTreeSet;

use kuroshio_proto::{Bundle, Check, FenceSubject, RegionId, Unknown};

use crate::catalog_client::CatalogClient;
use crate::record::Record;
use crate::token_fences::build_fence_mutations;
use crate::{ShardRecord, Topology};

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

/// Who has planned a write.
#[derive(Debug, Clone, Copy)]
pub enum Author {
    /// A caller of the admin API, who changes the membership.
    Operator,
    /// The controller of the region.
    Controller(RegionId),
}

fn build_fenced_bundle(topology: &Topology, author: Author, records: &[Record]) -> Bundle {
    let author_scope = match author {
        Author::Operator => None,
        Author::Controller(region) => Some(region),
    };
    let get_home = |record: &Record| match record {
        Record::Shard(shard) => Some(shard.id.get_region()),
        _ => None,
    };
    let scopes: BTreeSet<_> = records.iter().filter_map(get_home).map(Some).chain([author_scope]).collect();
    let checked_scopes = [None].into_iter().chain(scopes.iter().copied().filter(Option::is_some));
    let checks = checked_scopes.map(|scope| build_check(topology, scope)).collect();
    let fences: Vec<_> =
        scopes.into_iter().map(|scope| Record::Fence(scope, get_version(topology, scope) + 1)).collect();
    let mut mutations: Vec<_> = records.iter().chain(&fences).map(Record::build_mutation).collect();
    mutations.extend(build_fence_mutations(records.iter().filter_map(|record| match record {
        &Record::RemovedNode(node) => Some(FenceSubject::RemovedNode(node)),
        _ => None,
    })));
    Bundle { checks, mutations }
}

/// Writes `records`, which `author` has planned from `topology`. Returns the sequence number of the write, or
/// `None` if `topology` is outdated, or a token fence has overtaken the founding of a shard.
pub async fn commit_fenced_records(
    client: &CatalogClient,
    topology: &Topology,
    author: Author,
    records: &[Record],
) -> Result<Option<u64>, Unknown> {
    let mut bundle = build_fenced_bundle(topology, author, records);
    let new_shards: Vec<_> = (records.iter())
        .filter_map(|record| if let Record::Shard(shard) = record { Some(shard) } else { None })
        .filter(|shard| {
            shard.is_founded() && !topology.shards.get(&shard.id).is_some_and(ShardRecord::is_founded)
        })
        .map(|shard| shard.id)
        .collect();
    if !new_shards.is_empty() {
        bundle.checks.push(client.fence_new_shards(&new_shards).await?);
    }
    let commit = client.commit_bundle(bundle).await?;
    Ok(commit.map(|commit| commit.versionstamp.sequence))
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::ShardId;

    use super::*;
    use crate::fixtures::build_topology;

    #[test]
    fn write_of_an_adopted_shard_checks_and_increments_the_version_of_its_home() {
        let mut topology = build_topology(&[1, 1, 1]);
        let (home, adopter) = (RegionId(0), RegionId(2));
        topology.placement_versions.extend([(home, 7), (adopter, 3)]);
        let record = Record::Shard(Box::new(topology.shards[&ShardId::CATALOG].clone()));
        let bundle =
            build_fenced_bundle(&topology, Author::Controller(adopter), std::slice::from_ref(&record));
        assert_eq!(
            bundle.checks,
            [None, Some(home), Some(adopter)].map(|scope| build_check(&topology, scope))
        );
        let expected = [record, Record::Fence(Some(home), 8), Record::Fence(Some(adopter), 4)];
        assert_eq!(bundle.mutations, expected.each_ref().map(Record::build_mutation));
    }
}
