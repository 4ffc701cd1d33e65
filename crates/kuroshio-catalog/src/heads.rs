//! The latest feed position of many databases, with one request per shard. A backup finds the changed databases by it.

use std::iter::repeat;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kuroshio_proto::{BackupPass, ChangesRequest, DatabaseHead, DatabaseId, Operation, Response, Route};

use crate::catalog_client::CATALOG_ROUTE;
use crate::{Catalog, DatabaseRecord, Grant, Incarnation};

const MIN_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// A listing of heads takes one round trip, and one for each of up to 3 read barriers. The rest is a margin.
const QUERY_TIMEOUT_RTT_COUNT: f64 = 6.0;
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
    /// Returns the time after which the catalog or a shard counts as unavailable for a description or a listing.
    pub(crate) fn compute_query_timeout(&self) -> Duration {
        let topology = self.get_topology();
        let pairs = (topology.iter_current_regions())
            .flat_map(|from| repeat(from).zip(topology.iter_current_regions()));
        let max_rtt_ms = pairs.map(|(from, to)| topology.get_rtt_ms(from, to)).fold(0.0, f64::max);
        MIN_QUERY_TIMEOUT.max(Duration::from_millis((QUERY_TIMEOUT_RTT_COUNT * max_rtt_ms) as u64))
    }

    /// Waits until this node's copy has every change that returned before the call. Returns a Unix time before which the
    /// copy lacks no change, or `None` if the catalog is unavailable.
    pub async fn synchronize_copy(&self) -> Option<u64> {
        let timeout = self.compute_query_timeout();
        let synchronize = async {
            let result =
                self.client.cluster.call_operation(CATALOG_ROUTE, &Operation::Describe, timeout).await;
            let Ok(Response::Database(status)) = result else { return None };
            self.wait_for_copy(status.sequence).await.ok().map(|()| status.min_next_time_ms)
        };
        self.client.run_with_timeout(timeout, synchronize).await.flatten()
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
        match self.client.cluster.call_operation(route, &operation, self.compute_query_timeout()).await {
            Ok(Response::Heads(heads)) if heads.len() == records.len() => (Some(heads), Vec::new()),
            Ok(Response::FollowedHeads { heads, closed_databases }) if heads.len() == records.len() => {
                (Some(heads), closed_databases)
            }
            _ => (None, Vec::new()),
        }
    }

    /// Returns the head of each of `records`, which have one shard, or `None` unless a leader confirms its incarnation.
    /// With `pass`, it renews that backup's leases, and also returns the databases whose deletion waits for it.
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
        let status =
            cluster.call_operation(database.route, &Operation::Describe, self.compute_query_timeout()).await;
        let Ok(Response::Database(status)) = status else { return None };
        let operation =
            Operation::Changes(ChangesRequest { min_revision: database.min_revision, ..Default::default() });
        let page = cluster.call_operation(database.route, &operation, self.compute_query_timeout()).await;
        let Ok(Response::Changes(page)) = page else { return None };
        Some(DatabaseHead {
            revision: status.revision,
            position: page.position,
            creation_time_ms: status.creation_time_ms,
            min_next_time_ms: status.min_next_time_ms,
        })
    }
}
