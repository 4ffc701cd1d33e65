//! A deletion discards the change feed, so it first waits for the backups that follow its database.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kuroshio_proto::{
    BackupPass, DatabaseId, Operation, ProtocolVersion, RequestError, Response, Route, ShardId,
};

use crate::{Catalog, DatabaseRecord, Grant, ShardPurpose};

/// The longest delay of a deletion at any round-trip time. A client must still get the reply within its default of 30 s.
const MAX_BACKUP_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Catalog {
    /// Stops the commits of the database `name` if backups follow it, and waits until they have stored the last one. It does
    /// nothing unless `grant` reaches the database, and that has `revision`.
    pub async fn wait_for_backups(&self, grant: &Grant, name: &str, revision: u64) {
        if self.get_cluster_version() < ProtocolVersion::V8 {
            return;
        }
        let query_timeout = self.compute_query_timeout();
        let close_database = async {
            if self.get_cached_record(name).is_none_or(|record| record.revision < revision) {
                self.synchronize_copy().await;
            }
            let is_deletable = |record: &Arc<DatabaseRecord>| {
                record.revision == revision
                    && record.settings.load_id.is_none()
                    && grant.authorize_incarnation(name, record.get_incarnation()).is_ok()
                    && !self.get_topology().is_shard_lost(record.route.shard)
            };
            // The database may move or get a new leader meanwhile.
            while let Some(record) = self.get_cached_database(name).filter(is_deletable) {
                let route = Route { shard: record.route.shard, database: DatabaseId::TOKEN_FENCES };
                let operation =
                    Operation::Close { database: record.route.database, name: name.into(), revision };
                match self.client.cluster.call_operation(route, &operation, query_timeout).await {
                    Ok(Response::Closure { is_stored: false }) => {}
                    Err(RequestError::Unknown(cause)) if cause.reason.is_retryable() => {}
                    _ => return,
                }
                self.client.cluster.sleep_for(POLL_INTERVAL).await;
            }
        };
        // At least 7 s, which exceeds the 4 s between two listings. A confirmation takes three listings and a fetch.
        let timeout = MAX_BACKUP_TIMEOUT.min(query_timeout * 7 / 2);
        if self.client.run_with_timeout(timeout, close_database).await.is_none() {
            tracing::warn!(
                database = name,
                "deleting a database whose last commits a backup has not confirmed"
            );
        }
    }

    /// Renews the lease of `pass` on its partition at the shards that none of `groups` has, and that may get a new database.
    pub fn renew_partition_leases(
        &self,
        pass: BackupPass,
        groups: &[Vec<Arc<DatabaseRecord>>],
    ) -> impl Future<Output = ()> + use<> {
        let listed_shards: BTreeSet<ShardId> = groups.iter().map(|records| records[0].route.shard).collect();
        let shards: Vec<_> = (self.get_topology().shards.values())
            .filter(|shard| shard.is_founded() && shard.purpose == ShardPurpose::Shared)
            .filter(|shard| !listed_shards.contains(&shard.id))
            .map(|shard| shard.id)
            .collect();
        let (client, operation) =
            (self.client.clone(), Operation::FollowHeads { databases: Vec::new(), pass });
        let timeout = self.compute_query_timeout();
        async move {
            let renew_lease = |shard| {
                let route = Route { shard, database: DatabaseId::TOKEN_FENCES };
                client.cluster.call_operation(route, &operation, timeout)
            };
            join_all(shards.into_iter().map(renew_lease)).await;
        }
    }
}
