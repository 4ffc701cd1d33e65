//! What the shards know about the latest deleted database of each name. A backup learns from it what it lacks.

use std::sync::Arc;

use futures::future::join;
use futures::stream::{self, StreamExt};
use kuroshio_proto::{DatabaseHead, Operation, RequestError, Response};

use crate::{Catalog, DatabaseRecord, DatabaseState, Incarnation};

/// A description loads its database.
const MAX_CONCURRENT_DESCRIPTION_COUNT: usize = 32;

/// The fields of the gRPC message of this name that a shard provides.
#[derive(Debug, Clone, Copy, Default)]
pub struct DatabaseDeletion {
    /// It is 0 if it is unknown.
    pub creation_time_ms: u64,
    /// Known while the shard has the tombstone.
    pub deletion_time_ms: Option<u64>,
    /// Known once the shard has the next database of the name.
    pub recreation_time_ms: Option<u64>,
    /// The sequence number before that of the deletion.
    pub last_sequence: Option<u64>,
    /// The incarnation that was deleted, if the next creation has skipped the listed one after a loss of the catalog.
    pub earlier_incarnation: Option<Incarnation>,
    /// The consecutive incarnations, up to the deleted one, that are known to have been unfinished loads.
    pub incomplete_count: u64,
}

impl DatabaseRecord {
    /// Returns the latest incarnation of the name whose deletion has begun. After a recreation, that is the number before
    /// the record's, also if a loss of the catalog has made it skip numbers.
    pub fn get_deleted_incarnation(&self) -> Option<Incarnation> {
        let next = self.get_current_or_next_incarnation();
        (!next.is_first()).then(|| Incarnation(next.0 - 1))
    }

    /// Returns whether the record is the tombstone of an unfinished restore or import.
    pub fn is_deleted_load(&self) -> bool {
        self.state == DatabaseState::Deleted && self.settings.load_id.is_some()
    }
}

impl Catalog {
    /// Returns the database or the tombstone of `name` in this node's copy.
    pub fn get_cached_record(&self, name: &str) -> Option<Arc<DatabaseRecord>> {
        self.cache.get_database(name)
    }

    /// Describes the [deleted incarnation](DatabaseRecord::get_deleted_incarnation) of each of `records`, which have one shard.
    pub async fn fetch_deletions(&self, records: &[Arc<DatabaseRecord>]) -> Vec<DatabaseDeletion> {
        let is_lost = self.get_topology().is_shard_lost(records[0].route.shard);
        let heads = if is_lost { None } else { self.list_shard_heads(records, None).await.0 };
        let heads = heads.unwrap_or_else(|| vec![None; records.len()]);
        let fetch_evidence = async |(record, head): (&Arc<DatabaseRecord>, _)| {
            let count = self
                .client
                .run_with_timeout(self.compute_query_timeout(), self.client.count_incomplete_loads(record));
            match join(Box::pin(count), self.fetch_deletion(record, head)).await {
                (Some(Ok(incomplete_count)), deletion) => DatabaseDeletion { incomplete_count, ..deletion },
                // A backup asks again about a deletion without evidence.
                _ => DatabaseDeletion::default(),
            }
        };
        let fetches: Vec<_> = records.iter().zip(heads).map(fetch_evidence).collect();
        stream::iter(fetches).buffered(MAX_CONCURRENT_DESCRIPTION_COUNT).collect().await
    }

    async fn fetch_deletion(&self, record: &DatabaseRecord, head: Option<DatabaseHead>) -> DatabaseDeletion {
        let incarnation = head.map(|head| Incarnation::from_revision(head.revision));
        match head {
            Some(head) if incarnation == record.get_deleted_incarnation() && head.is_deleted() => {
                DatabaseDeletion {
                    creation_time_ms: head.creation_time_ms,
                    deletion_time_ms: Some(head.position.history_id.time_ms),
                    recreation_time_ms: None,
                    last_sequence: head.position.sequence.checked_sub(1),
                    incomplete_count: 0,
                    earlier_incarnation: None,
                }
            }
            Some(head) if incarnation > record.get_deleted_incarnation() => {
                let Ok(earlier_incarnation) = Box::pin(self.fetch_earlier_incarnation(record)).await else {
                    return DatabaseDeletion::default();
                };
                DatabaseDeletion {
                    recreation_time_ms: Some(head.creation_time_ms),
                    last_sequence: Box::pin(self.fetch_preceding_sequence(record)).await,
                    earlier_incarnation,
                    ..DatabaseDeletion::default()
                }
            }
            _ => DatabaseDeletion::default(),
        }
    }

    /// See [`DatabaseDeletion::earlier_incarnation`].
    async fn fetch_earlier_incarnation(
        &self,
        record: &DatabaseRecord,
    ) -> Result<Option<Incarnation>, RequestError> {
        let current = record.get_current_or_next_incarnation();
        if current.get_loss_count() == 0 {
            return Ok(None);
        }
        let deletion = self.lifecycle.fetch_last_deletion(record.route, self.compute_query_timeout()).await?;
        Ok(deletion.map(|deletion| Incarnation::from_revision(deletion.revision)).filter(|deleted| {
            let next = deleted.get_successor();
            next < current && next.skip_losses(current.get_loss_count()) == current
        }))
    }

    /// Returns the last sequence number of the predecessor of `record`. A database starts at the number of that deletion,
    /// unless its creation has requested a higher one.
    async fn fetch_preceding_sequence(&self, record: &DatabaseRecord) -> Option<u64> {
        let result = self
            .client
            .cluster
            .call_operation(record.route, &Operation::Describe, self.compute_query_timeout())
            .await;
        let Ok(Response::Database(status)) = result else { return None };
        let is_continued = Incarnation::from_revision(status.revision) == record.get_incarnation()
            && status.settings.initial_sequence > record.settings.initial_sequence;
        is_continued.then(|| status.settings.initial_sequence - 1)
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::INCARNATIONS_PER_CATALOG_LOSS;

    use super::*;
    use crate::fixtures::build_record;

    #[test]
    fn first_database_of_a_name_has_no_deleted_predecessor_after_a_loss_of_the_catalog() {
        for first in [0, INCARNATIONS_PER_CATALOG_LOSS].map(Incarnation) {
            let find_deletion = |incarnation: Incarnation, state| {
                build_record(incarnation.get_first_revision(), state).get_deleted_incarnation()
            };
            assert_eq!(find_deletion(first, DatabaseState::Active), None);
            assert_eq!(find_deletion(first, DatabaseState::Deleting), Some(first));
            assert_eq!(find_deletion(first.get_successor(), DatabaseState::Active), Some(first));
        }
    }
}
