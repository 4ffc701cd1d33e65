//! Finds the shard that has a database, by following the pointers that its moves have left.
//!
//! Without a loss of commits they lead to the one copy. With one, they may also lead to a shard that lacks the database, or
//! form a cycle. The database is then missing from the last shard, where a creation or a deletion reaches it.
//! A removed shard has no pointers, so its successor is found by a search of the other shards.

use std::collections::BTreeMap;
use std::time::Duration;

use kuroshio_proto::{
    CopyStatus, LastDeletion, MoveStep, RequestError, Residence, Response, Route, ShardId, Unknown,
    UnknownReason,
};

use crate::catalog_client::{CatalogClient, build_response_type_error};
use crate::lifecycle::Lifecycle;
use crate::shard_comparison::PRESENCE_TIMEOUT;
use crate::{DatabaseRecord, MoveTarget, build_step_request, get_control_shard};

impl CatalogClient {
    /// Returns the status of the copy at `route`.
    pub async fn inspect_copy(&self, route: Route) -> Result<CopyStatus, RequestError> {
        match self.call_requests(&[build_step_request(route, 0, MoveStep::Inspect)]).await.remove(0)? {
            Response::Copy(status) => Ok(*status),
            _ => Err(build_response_type_error().into()),
        }
    }

    /// Makes the shard of `route` resident in `generation`, unless its moves have changed since `status`.
    pub(crate) async fn reclaim_copy(
        &self,
        route: Route,
        status: &CopyStatus,
        generation: u64,
        min_revision: u64,
    ) -> Result<(), RequestError> {
        let (previous_generation, previous_residence) =
            (status.moves.move_generation, status.moves.residence.clone());
        let step = MoveStep::Reclaim { previous_generation, previous_residence, min_revision };
        let result = self.call_step(build_step_request(route, generation, step)).await?;
        if result.generation == generation && result.residence == Residence::Resident {
            return Ok(());
        }
        let message = format!("shard {} has changed its copy to {:?}", route.shard, result.residence);
        Err(Unknown::new(UnknownReason::Unavailable, message).into())
    }
}

fn get_pointer(status: &CopyStatus) -> Option<ShardId> {
    match status.moves.residence {
        Residence::Departed { successor: shard } | Residence::Importing { source: shard, .. } => Some(shard),
        _ => None,
    }
}

impl Lifecycle {
    /// Like [`CatalogClient::inspect_copy`]. A lost shard lacks every database.
    pub(crate) async fn inspect_copy(&self, route: Route) -> Result<CopyStatus, RequestError> {
        match self.cache.get_topology().is_shard_lost(route.shard) {
            true => Ok(CopyStatus::default()),
            false => self.client.inspect_copy(route).await,
        }
    }

    /// Returns the shard that replaces the pointer of the removed shard of `route`: the one with the latest copy or tombstone.
    /// Without one, it fails unless every shard has answered.
    async fn find_successor(&self, route: Route) -> Result<ShardId, RequestError> {
        let topology = self.cache.get_topology();
        let shards =
            topology.shards.values().filter(|shard| shard.is_founded() && shard.id != ShardId::CATALOG);
        let shards = Vec::from_iter(shards.map(|shard| shard.id));
        let build_request = |&shard| build_step_request(Route { shard, ..route }, 0, MoveStep::Inspect);
        let requests = Vec::from_iter(shards.iter().map(build_request));
        let (mut copies, mut silent_shards) = (BTreeMap::new(), Vec::new());
        for (shard, result) in
            shards.into_iter().zip(self.client.call_window(&requests, PRESENCE_TIMEOUT).await)
        {
            match result {
                Ok(Response::Copy(status)) => drop(copies.insert(shard, status)),
                _ => silent_shards.push(shard),
            }
        }
        let holders = copies.iter().filter(|(_, copy)| copy.revision > 0 && get_pointer(copy).is_none());
        if let Some((&shard, _)) = holders.max_by_key(|(_, copy)| copy.moves.generation) {
            return Ok(shard);
        }
        if !silent_shards.is_empty() {
            let message = format!(
                "shard {} is removed, and the shards {silent_shards:?} have not answered",
                route.shard
            );
            return Err(Unknown::new(UnknownReason::Unavailable, message).into());
        }
        // The search may have missed a database that moved meanwhile. Otherwise a shard has lost it, and any open one can replace that.
        let latest_copy = copies.values().max_by_key(|copy| copy.moves.move_generation);
        let move_target =
            latest_copy.and_then(|copy| get_pointer(copy)).filter(|shard| copies.contains_key(shard));
        let region = route.shard.get_region();
        let open_shards = topology.list_open_shards(region, topology.shards[&route.shard].survive);
        let has_no_pointer =
            |shard: &ShardId| copies.get(shard).is_some_and(|copy| get_pointer(copy).is_none());
        let lost_shard = topology.is_region_retired(region).then(|| get_control_shard(region));
        Ok(move_target.or(lost_shard).or(open_shards.into_iter().find(has_no_pointer)).unwrap_or(route.shard))
    }

    /// Returns the copies from `route` on, and the shard at which their pointers end or begin to repeat.
    async fn trace_pointers(
        &self,
        mut route: Route,
    ) -> Result<(BTreeMap<ShardId, CopyStatus>, ShardId), RequestError> {
        let mut copies = BTreeMap::new();
        while !copies.contains_key(&route.shard) {
            let status = self.inspect_copy(route).await?;
            let next_shard = match self.cache.get_topology().is_shard_removed(route.shard) {
                true => self.find_successor(route).await?,
                false => get_pointer(&status).unwrap_or(route.shard),
            };
            copies.insert(route.shard, status);
            route.shard = next_shard;
        }
        Ok((copies, route.shard))
    }

    /// Returns the first shard from `route` on that is no mere pointer, with its status. It ends a cycle.
    pub(crate) async fn follow_pointers(&self, route: Route) -> Result<(ShardId, CopyStatus), RequestError> {
        let (pointers, shard) = self.trace_pointers(route).await?;
        let (route, status) = (Route { shard, ..route }, &pointers[&shard]);
        if get_pointer(status).is_none() {
            return Ok((shard, status.clone()));
        }
        // Concurrent moves can look like a cycle, but they would have changed its first pointer. An import is discarded first.
        if matches!(status.moves.residence, Residence::Departed { .. }) {
            let generations = pointers.values().map(|pointer| pointer.moves.move_generation);
            self.client.reclaim_copy(route, status, generations.fold(0, u64::max) + 1, 0).await?;
            tracing::warn!(
                ?route,
                "shards have forwarded a database to each other, because they have lost a move"
            );
            return Ok((route.shard, self.inspect_copy(route).await?));
        }
        let message = format!("the shards {:?} forward the database to each other", pointers.keys());
        Err(Unknown::new(UnknownReason::Unavailable, message).into())
    }

    /// Returns the latest deletion under the id of `route`, if its shard knows it.
    pub(crate) async fn fetch_last_deletion(
        &self,
        route: Route,
        timeout: Duration,
    ) -> Result<Option<LastDeletion>, RequestError> {
        let result = self.client.run_with_timeout(timeout, self.follow_pointers(route)).await;
        let build_error = || {
            Unknown::new(
                UnknownReason::Unavailable,
                format!("shard {} has not described its copy", route.shard),
            )
        };
        Ok(result.ok_or_else(build_error)??.1.last_deletion)
    }

    pub(crate) fn build_move_target(&self, shard: ShardId) -> Result<MoveTarget, Unknown> {
        let survive = self.cache.get_topology().shards.get(&shard).map(|record| record.survive);
        let build_error =
            || Unknown::new(UnknownReason::Unavailable, format!("the catalog lacks shard {shard}"));
        Ok(MoveTarget { shard, survive: survive.ok_or_else(build_error)? })
    }

    /// Returns `record` at rest on `shard`, which has taken part in the move `generation`.
    pub(crate) fn reroute_record(
        &self,
        record: &DatabaseRecord,
        shard: ShardId,
        generation: u64,
    ) -> Result<DatabaseRecord, Unknown> {
        let is_rerouted = shard != record.route.shard;
        let target = is_rerouted.then(|| self.build_move_target(shard)).transpose()?;
        // The copies of the catalog take only a record with a higher version.
        let min_count = record.move_count + u64::from(is_rerouted && record.move_target.is_none());
        Ok(DatabaseRecord { move_count: generation.max(min_count), ..record.end_move(target) })
    }

    /// Returns `record` after the moves that its shards report, which the catalog may have lost.
    pub(crate) async fn locate_database(
        &self,
        record: &DatabaseRecord,
    ) -> Result<DatabaseRecord, RequestError> {
        let (shard, CopyStatus { moves, .. }) = self.follow_pointers(record.route).await?;
        let mut located = self.reroute_record(record, shard, moves.move_generation)?;
        if let Residence::Exporting { target } | Residence::Sealed { target } = moves.residence
            && moves.move_generation > record.move_count
        {
            located.move_target = Some(self.build_move_target(target)?);
        }
        Ok(located)
    }

    /// Routes `record` to the shard to which its pointers lead, even if a change is pending. It has no effect during a move
    /// that the catalog knows, or if the record is no longer current.
    pub(crate) async fn correct_route(&self, record: &DatabaseRecord) -> Result<(), RequestError> {
        if record.move_target.is_some() {
            return Ok(());
        }
        let located = self.locate_database(record).await?;
        self.replace_record(record, located).await.map(drop)
    }

    /// Replaces `expected` by `corrected`, and returns false if it is no longer current.
    pub(crate) async fn replace_record(
        &self,
        expected: &DatabaseRecord,
        corrected: DatabaseRecord,
    ) -> Result<bool, RequestError> {
        if corrected == *expected {
            return Ok(true);
        }
        let stored = self.read_database(&expected.name).await?;
        if *stored.record != *expected {
            return Ok(false);
        }
        tracing::warn!(?expected, ?corrected, "the catalog or a shard has lost a move of a database");
        Ok(self.swap_database(&stored, corrected).await?.is_some())
    }
}
