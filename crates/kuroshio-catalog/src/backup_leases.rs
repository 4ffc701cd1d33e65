//! A deletion discards the change feed, so it first waits for the backups that follow its database.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kuroshio_proto::{
    BackupPass, DatabaseId, Operation, RequestError, Response, Route, ShardId, Unknown, UnknownReason,
};

use crate::{Catalog, DatabaseRecord, Grant, ShardPurpose};

/// The longest delay of a deletion at any round-trip time. A client must still get the reply within its default of 30 s.
const MAX_BACKUP_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Catalog {
    /// Stops the commits of the database `name` if backups follow it, and waits until they have stored the last one. It does
    /// nothing unless `grant` reaches the database, and that has `revision`.
    ///
    /// It fails if the catalog or the shard does not answer. The deletion must not begin then: the shard would perform it
    /// later, with the commits that it has taken meanwhile.
    pub async fn wait_for_backups(
        &self,
        grant: &Grant,
        name: &str,
        revision: u64,
    ) -> Result<(), RequestError> {
        crate::catalog::require_client_name(name)?;
        // Without the catalog, each attempt would stop the commits for a deletion that cannot follow.
        self.lifecycle.read_compared_database(name, Some(revision)).await?;
        let is_deletable = |record: &Arc<DatabaseRecord>| {
            record.revision == revision
                && record.settings.load_id.is_none()
                && grant.authorize_incarnation(name, record.get_incarnation()).is_ok()
                && !self.get_topology().is_shard_lost(record.route.shard)
        };
        let query_timeout = self.compute_query_timeout();
        // At least 7 s, which exceeds the 4 s between two listings. A confirmation takes three listings and a fetch.
        let timeout = MAX_BACKUP_TIMEOUT.min(query_timeout * 7 / 2);
        let read_time = || Duration::from_micros(self.client.cluster.read_clock().monotonic_us);
        let start_time = read_time();
        // The ends of the latest request that the shard has answered, and of the latest that it has not.
        let (mut answer_time, mut failure_time) = (start_time, start_time);
        let mut previous_closure = None;
        // The database may move or get a new leader meanwhile.
        while let Some(record) = self.get_cached_database(name).filter(is_deletable) {
            let route = Route { shard: record.route.shard, database: DatabaseId::TOKEN_FENCES };
            let operation = Operation::Close { database: record.route.database, name: name.into(), revision };
            match self.client.cluster.call_operation(route, &operation, query_timeout).await {
                Ok(response @ (Response::PendingClosure { .. } | Response::Closure { is_stored: false })) => {
                    answer_time = read_time();
                    // Another leader or shard may have taken commits, and lacks the leases. So `timeout` starts again.
                    let closure = (route.shard, response);
                    if previous_closure.as_ref().is_some_and(|previous| *previous != closure) {
                        failure_time = answer_time;
                    }
                    previous_closure = Some(closure);
                }
                Err(RequestError::Unknown(cause)) if cause.reason.is_retryable() => {
                    failure_time = read_time()
                }
                _ => break,
            }
            if answer_time >= failure_time + timeout {
                tracing::warn!(
                    database = name,
                    "deleting a database whose last commits a backup has not confirmed"
                );
                break;
            }
            if failure_time >= answer_time + timeout || read_time() >= start_time + MAX_BACKUP_TIMEOUT {
                let message = format!(
                    "shard {} has not confirmed that backups have the last commit of database {name:?}, so the deletion \
                     has not begun",
                    route.shard
                );
                return Err(Unknown::new(UnknownReason::Unavailable, message).into());
            }
            self.client.cluster.sleep_for(POLL_INTERVAL).await;
        }
        Ok(())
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
