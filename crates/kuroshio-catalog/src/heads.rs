//! The latest feed position of many databases, with one request per shard. A backup finds the changed databases by it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kuroshio_proto::{BackupPass, ChangesRequest, DatabaseHead, DatabaseId, Operation, Response, Route};

use crate::{Catalog, DatabaseRecord, Grant, Incarnation};

/// The time after which the catalog or a shard counts as unavailable.
pub(crate) const HEAD_TIMEOUT: Duration = Duration::from_secs(2);
/// It bounds the time for which one request occupies the event loops of the leader and the gateway.
const MAX_GROUP_LENGTH: usize = 256;

/// Splits `records` into the arguments of [`Catalog::fetch_heads`].
pub fn group_by_shard(mut records: Vec<Arc<DatabaseRecord>>) -> Vec<Vec<Arc<DatabaseRecord>>> {
    records.sort_by_cached_key(|record| record.route.shard);
    let shards = records.chunk_by(|first, second| first.route.shard == second.route.shard);
    let mut groups: Vec<_> =
        shards.flat_map(|records| records.chunks(MAX_GROUP_LENGTH).enumerate()).collect();
    // Concurrent requests then go to different shards.
    groups.sort_by_key(|&(index, _)| index);
    groups.into_iter().map(|(_, records)| records.to_vec()).collect()
}

impl Catalog {
    /// Waits until this node's copy has every change that returned before the call. Returns a Unix time before which the
    /// copy lacks no change, or `None` if the catalog is unavailable.
    pub async fn synchronize_copy(&self) -> Option<u64> {
        let synchronize = async {
            let status = self.fetch_own_status().await.ok()?;
            self.wait_for_copy(status.sequence).await.ok().map(|()| status.min_next_time_ms)
        };
        self.client.run_with_timeout(HEAD_TIMEOUT, synchronize).await.flatten()
    }

    /// Returns the heads that the shard of `records` has, and the databases whose deletion waits for the backup of `pass`.
    pub(crate) async fn list_shard_heads(
        &self,
        records: &[Arc<DatabaseRecord>],
        pass: Option<BackupPass>,
    ) -> (Option<Vec<Option<DatabaseHead>>>, Vec<DatabaseId>) {
        let route = Route { shard: records[0].route.shard, database: DatabaseId::TOKEN_FENCES };
        let databases = records.iter().map(|record| record.route.database).collect();
        let operation = match pass {
            Some(pass) => Operation::FollowHeads { databases, pass },
            None => Operation::ListHeads(databases),
        };
        match self.client.cluster.call_operation(route, &operation, HEAD_TIMEOUT).await {
            Ok(Response::Heads(heads)) if heads.len() == records.len() => (Some(heads), Vec::new()),
            Ok(Response::FollowedHeads { heads, closed_databases }) if heads.len() == records.len() => {
                (Some(heads), closed_databases)
            }
            _ => (None, Vec::new()),
        }
    }

    /// Returns the head of each of `records`, which have one shard, or `None` unless a leader confirms its incarnation.
    /// With `pass`, which needs cluster version 8, it renews that backup's leases, and also returns the databases whose deletion waits for it.
    pub async fn fetch_heads(
        &self,
        records: &[Arc<DatabaseRecord>],
        pass: Option<BackupPass>,
    ) -> (Vec<Option<DatabaseHead>>, Vec<DatabaseId>) {
        let (Some(mut heads), closed_databases) = self.list_shard_heads(records, pass).await else {
            return (vec![None; records.len()], Vec::new());
        };
        heads.iter_mut().for_each(|head| _ = head.take_if(|head| head.is_deleted()));
        let moved_records = records.iter().zip(&heads).filter(|(_, head)| head.is_none());
        let fetches: Vec<_> = moved_records.map(|(record, _)| self.fetch_moved_head(record)).collect();
        let mut moved_heads = join_all(fetches).await.into_iter();
        let select_head = |(record, head): (&Arc<DatabaseRecord>, Option<DatabaseHead>)| {
            head.or_else(|| moved_heads.next()?)
                .filter(|head| Incarnation::from_revision(head.revision) == record.get_incarnation())
        };
        (records.iter().zip(heads).map(select_head).collect(), closed_databases)
    }

    /// Uses operations that follow a move. The time bound is read first, so it also holds for the position.
    async fn fetch_moved_head(&self, record: &DatabaseRecord) -> Option<DatabaseHead> {
        let (cluster, database) =
            (&self.client.cluster, self.authorize_database(&Grant::ClusterAdmin, record).ok()?);
        let status = cluster.call_operation(database.route, &Operation::Describe, HEAD_TIMEOUT).await;
        let Ok(Response::Database(status)) = status else { return None };
        let operation =
            Operation::Changes(ChangesRequest { min_revision: database.min_revision, ..Default::default() });
        let page = cluster.call_operation(database.route, &operation, HEAD_TIMEOUT).await;
        let Ok(Response::Changes(page)) = page else { return None };
        Some(DatabaseHead {
            revision: status.revision,
            position: page.position,
            creation_time_ms: status.creation_time_ms,
            min_next_time_ms: status.min_next_time_ms,
        })
    }
}
