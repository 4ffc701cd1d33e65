//! Records what identifies each recently deleted database of a name. A catalog that has lost commits can issue an incarnation
//! twice, so `restore --keep-tokens` needs more than that number to tell whether its source is a database of this history.
//!
//! The records are in a table that no release copies or decodes.

use kuroshio_proto::limits::MAX_MUTATION_COUNT;
use kuroshio_proto::{
    Bundle, DatabaseId, DatabaseStatus, Entry, Key, Mutation, ReadRequest, RequestError, Response, Unknown,
    UnknownReason, Value, codec,
};
use serde::{Deserialize, Serialize};

use crate::catalog_client::{CatalogClient, build_catalog_error};
use crate::record::Table;
use crate::{Catalog, DatabaseRecord, DatabaseState, Incarnation};

/// The number of deleted databases that are recorded for one name.
const MAX_RECORDED_DATABASE_COUNT: u64 = 16;
/// The longest time from the allocation of an id to the creation on the shard that shows both times to be from running clocks.
const MAX_CREATION_DELAY_MS: u64 = 60_000;

/// The fields of the gRPC message of this name.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseIdentity {
    /// The `creation_time_ms` on its shard, or 0 if that is unknown.
    pub creation_time_ms: u64,
    /// The `initial_sequence` that its creation has requested. It is not 0 for a restore or import.
    pub initial_sequence: u64,
    /// The sequence number of its deletion, or 0 if that is unknown.
    pub deletion_sequence: u64,
}

impl DatabaseIdentity {
    /// `status` is the shard's answer to the deletion of `record`.
    pub(crate) fn new(record: &DatabaseRecord, status: Option<&DatabaseStatus>) -> Self {
        let status = status.filter(|status| status.revision == record.revision);
        let (creation_time_ms, deletion_sequence) =
            status.map_or((0, 0), |status| (status.creation_time_ms, status.sequence));
        Self { creation_time_ms, initial_sequence: record.settings.initial_sequence, deletion_sequence }
    }
}

impl DatabaseRecord {
    /// Returns the id of this database, whose shard reports `creation_time_ms`, if no other database of any history has it.
    /// Unlike that time, it survives a loss of the shard and a correction of the clocks.
    pub fn find_unique_id(&self, creation_time_ms: u64) -> Option<DatabaseId> {
        // The time in an id stands still after the clocks were set back, and the first releases have allocated ids without one.
        let delay_ms =
            creation_time_ms.checked_sub(self.route.database.0 >> DatabaseId::COUNTER_BIT_COUNT)?;
        (self.get_incarnation().is_first() && creation_time_ms > 0 && delay_ms <= MAX_CREATION_DELAY_MS)
            .then_some(self.route.database)
    }
}

fn build_identity_key(name: &str, incarnation: Incarnation) -> Key {
    Table::TokenFence.build_key(format!("deleted/{}/{name}", incarnation.0 % MAX_RECORDED_DATABASE_COUNT))
}

/// Returns the mutation that records `identity` for the database of `record`.
pub(crate) fn build_identity_mutation(record: &DatabaseRecord, identity: DatabaseIdentity) -> Mutation {
    let incarnation = record.get_incarnation();
    let value = Value::Bytes(codec::encode(&(incarnation, identity)));
    Mutation::Set { key: build_identity_key(&record.name, incarnation), value, expiry: None }
}

impl CatalogClient {
    /// Commits results of [`build_identity_mutation`]. A failure does not fail a deletion, because the tombstone has the same
    /// information until the name's next creation.
    pub(crate) async fn record_identities(&self, mutations: &[Mutation]) {
        // Each bundle gets further mutations for the digest.
        for mutations in mutations.chunks(MAX_MUTATION_COUNT / 2) {
            let bundle = Bundle { checks: Vec::new(), mutations: mutations.to_vec() };
            if let Err(error) = self.commit_bundle(bundle).await {
                tracing::warn!(%error, "cannot record the identities of deleted databases");
                return;
            }
        }
    }

    async fn read_identity(
        &self,
        name: &str,
        incarnation: Incarnation,
    ) -> Result<Option<DatabaseIdentity>, Unknown> {
        let keys = vec![build_identity_key(name, incarnation)];
        let entries = self.read_catalog(ReadRequest { keys, ..ReadRequest::default() }).await?.entries;
        let [Some(Entry { value: Value::Bytes(bytes), .. })] = &entries[..] else { return Ok(None) };
        let (recorded, identity): (Incarnation, _) = codec::decode(bytes).map_err(build_catalog_error)?;
        Ok((recorded == incarnation).then_some(identity))
    }
}

impl Catalog {
    /// Returns the id of `name` and the identity of its `incarnation`, or the defaults if no database has had that number yet.
    pub async fn identify_database(
        &self,
        name: &str,
        incarnation: Incarnation,
    ) -> Result<(Option<DatabaseId>, Option<DatabaseIdentity>), RequestError> {
        match self.lifecycle.read_database(name).await {
            Ok(stored) if stored.record.get_incarnation() >= incarnation => Ok((
                Some(stored.record.route.database),
                self.fetch_identity(&stored.record, incarnation).await?,
            )),
            Err(RequestError::Unknown(error)) if error.reason != UnknownReason::DatabaseNotFound => {
                Err(error.into())
            }
            _ => Ok((None, Some(DatabaseIdentity::default()))),
        }
    }

    /// Returns `None` if the database of `record` has replaced `incarnation` without a record of its identity. If an earlier
    /// release has deleted it, the call records what its tombstone shows, so the result outlasts the next creation.
    async fn fetch_identity(
        &self,
        record: &DatabaseRecord,
        incarnation: Incarnation,
    ) -> Result<Option<DatabaseIdentity>, RequestError> {
        let recorded = self.client.read_identity(&record.name, incarnation).await?;
        if recorded.is_some() || record.get_incarnation() > incarnation {
            return Ok(recorded);
        }
        if record.state != DatabaseState::Deleted {
            return Ok(Some(DatabaseIdentity::new(record, None)));
        }
        // A repetition of the deletion describes the tombstone, and changes nothing.
        let operation = record.build_shard_operation();
        let identity = match self
            .client
            .cluster
            .call_operation(record.route, &operation, self.compute_query_timeout())
            .await
        {
            Ok(Response::Database(status)) => DatabaseIdentity::new(record, Some(&status)),
            _ => DatabaseIdentity::new(record, None),
        };
        self.client.record_identities(&[build_identity_mutation(record, identity)]).await;
        Ok(Some(identity))
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::REVISIONS_PER_INCARNATION;

    use super::*;
    use crate::fixtures::build_record;

    #[test]
    fn only_the_id_of_a_first_database_with_its_own_time_is_unique() {
        let time_ms = 1 << 40;
        for (id_time_ms, creation_time_ms, revision, is_unique) in [
            (time_ms, time_ms + 5, 2, true),
            (time_ms, time_ms + 5, REVISIONS_PER_INCARNATION + 1, false),
            (time_ms + 1, time_ms, 1, false),
            (0, time_ms, 1, false),
            (0, 0, 1, false),
        ] {
            let mut record = build_record(revision, DatabaseState::Active);
            record.route.database.0 += id_time_ms << DatabaseId::COUNTER_BIT_COUNT;
            assert_eq!(record.find_unique_id(creation_time_ms), is_unique.then_some(record.route.database));
        }
    }
}
