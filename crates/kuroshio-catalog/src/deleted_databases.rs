//! Records what identifies each recently deleted database of a name. A catalog that has lost commits can issue an incarnation
//! twice, so `restore --keep-tokens` needs more than that number to tell whether its source is a database of this history.
//!
//! The records are in a table that no release copies or decodes.

use kuroshio_proto::limits::MAX_MUTATION_COUNT;
use kuroshio_proto::{
    Bundle, DatabaseStatus, Entry, Key, Mutation, ReadRequest, RequestError, Response, Unknown,
    UnknownReason, Value, codec,
};
use serde::{Deserialize, Serialize};

use crate::catalog_client::{CatalogClient, build_catalog_error};
use crate::record::Table;
use crate::{Catalog, DatabaseRecord, DatabaseState, Incarnation};

/// The number of deleted databases that are recorded for one name.
const MAX_RECORDED_DATABASE_COUNT: u64 = 16;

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
    /// Returns the identity of `incarnation` of `name`, which is the default if no database has had that number yet. Returns
    /// `None` if a later database has replaced it without a record. If an earlier release has deleted it, the call records
    /// what its tombstone shows, so the result outlasts the next creation.
    pub async fn fetch_identity(
        &self,
        name: &str,
        incarnation: Incarnation,
    ) -> Result<Option<DatabaseIdentity>, RequestError> {
        let record = match self.lifecycle.read_database(name).await {
            Ok(stored) if stored.record.get_incarnation() >= incarnation => stored.record,
            Err(RequestError::Unknown(error)) if error.reason != UnknownReason::DatabaseNotFound => {
                return Err(error.into());
            }
            _ => return Ok(Some(DatabaseIdentity::default())),
        };
        let recorded = self.client.read_identity(name, incarnation).await?;
        if recorded.is_some() || record.get_incarnation() > incarnation {
            return Ok(recorded);
        }
        if record.state != DatabaseState::Deleted {
            return Ok(Some(DatabaseIdentity::new(&record, None)));
        }
        // Before cluster version 8, only a repetition of the deletion describes a tombstone. It changes nothing.
        let operation = record.build_shard_operation();
        let identity = match self
            .client
            .cluster
            .call_operation(record.route, &operation, self.compute_query_timeout())
            .await
        {
            Ok(Response::Database(status)) => DatabaseIdentity::new(&record, Some(&status)),
            _ => DatabaseIdentity::new(&record, None),
        };
        self.client.record_identities(&[build_identity_mutation(&record, identity)]).await;
        Ok(Some(identity))
    }
}
