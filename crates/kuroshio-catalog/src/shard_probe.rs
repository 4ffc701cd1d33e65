//! Probes of shards: the choice of those that receive new and moved databases.
//!
//! The topology lists a shard that has lost its quorum like any other, and a record that names it could not be
//! confirmed. So a shard must pass a read barrier just before it is chosen.

use std::time::Duration;

use kuroshio_proto::{
    DatabaseId, Operation, RequestError, Route, ShardId, ShardRequest, Unknown, UnknownReason,
};

use crate::catalog_client::CatalogClient;

/// Covers a failover and a new link between regions.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_ROUND_COUNT: u32 = 5;

/// Returns at least one of `shards` that has a quorum. It tries `count` of them from the round-robin `position`, and
/// later ones only if none of those answers.
pub(crate) async fn select_available_shards(
    client: &CatalogClient,
    shards: &[ShardId],
    position: u64,
    count: usize,
) -> Result<Vec<ShardId>, Unknown> {
    let mut candidates = shards.iter().copied().cycle().skip((position % shards.len() as u64) as usize);
    for round_index in 0..MAX_ROUND_COUNT {
        let round_candidates = candidates.by_ref().take((count << round_index).min(shards.len()));
        let available_shards = probe_shards(client, round_candidates).await;
        if !available_shards.is_empty() {
            return Ok(available_shards);
        }
    }
    Err(Unknown::new(UnknownReason::Unavailable, "no shard of home_region has answered with a quorum"))
}

/// Returns those of `shards` that prove a quorum in time.
pub(crate) async fn probe_shards(
    client: &CatalogClient,
    shards: impl IntoIterator<Item = ShardId>,
) -> Vec<ShardId> {
    // No tenant shard holds this database, and a leader reports that only after a read barrier.
    let build_probe =
        |shard| ShardRequest::new(Route { shard, database: DatabaseId::CATALOG }, &Operation::Describe);
    let probes: Vec<_> = shards.into_iter().map(build_probe).collect();
    let mut available_shards = Vec::new();
    for (probe, result) in probes.iter().zip(client.call_window(&probes, PROBE_TIMEOUT).await) {
        if matches!(result, Err(RequestError::Unknown(error)) if error.reason == UnknownReason::DatabaseNotFound)
        {
            available_shards.push(probe.route.shard);
        }
    }
    available_shards
}
