//! Tells whether a shard's commits are on two disks.
//!
//! After an override, a sole voter refuses tenants' commits. It still changes the catalog and its fences, because a revocation
//! is urgent, and the addition of a node needs the catalog. Such a change counts as confirmed only with a second voter.

use std::time::Duration;

use kuroshio_proto::{
    DatabaseId, Operation, Response, Route, ShardId, ShardOperation, ShardRequest, Unknown, UnknownReason,
};

use crate::Catalog;

/// Covers a failover and a new link between regions.
const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(6);

impl Catalog {
    /// Succeeds if all that `shard` has committed before the call is on two disks, or if the shard is meant to have one.
    pub async fn require_second_voter(&self, shard: ShardId) -> Result<(), Unknown> {
        if self.get_topology().shards.get(&shard).is_some_and(|record| record.members.len() == 1) {
            return Ok(());
        }
        // The leader describes the committed membership, whose voters have stored the earlier entries.
        let route = Route { shard, database: DatabaseId(0) };
        let request = ShardRequest::new(route, &Operation::Shard(ShardOperation::Describe));
        let message = match self.client.call_window(&[request], DESCRIPTION_TIMEOUT).await.remove(0) {
            Ok(Response::Shard(status)) if status.voters.len() > 1 => return Ok(()),
            Ok(_) => format!("shard {shard} has 1 voter, expected at least 2 to confirm a change"),
            Err(error) => format!("shard {shard} has not confirmed its voters: {error}"),
        };
        Err(Unknown::new(UnknownReason::Unavailable, message))
    }
}
