//! Administration, through unary calls that are retried on the next gateway until `total_timeout`.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use kuroshio_grpc::v1;
use kuroshio_proto::{DatabaseSettings, RequestError, Unknown, UnknownReason};
use tokio::time::sleep;

pub use kuroshio_grpc::v1::{DatabaseSettings as SettingsUpdate, Survive};

use crate::Client;
use crate::connection::GatewayStub;

const CREATION_CHUNK_LENGTH: usize = 1000;
const CONCURRENT_DESCRIPTION_COUNT: usize = 64;
const MOVE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A request that a database exist.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DatabaseDefinition {
    /// The name.
    pub name: String,
    /// The name of the region in which the database commits.
    pub home_region: String,
    /// If `None`, a new database survives the loss of a zone and an existing one keeps its value.
    pub survive: Option<Survive>,
    /// The quotas and retentions to set.
    pub settings: SettingsUpdate,
}

/// What the catalog stores about a database.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DatabaseRecord {
    /// The name.
    pub name: String,
    /// The name of the region in which the database commits.
    pub home_region: String,
    /// The replica placement.
    pub survive: Survive,
    /// The quotas and retentions.
    pub settings: DatabaseSettings,
}

/// The current state of a database.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DatabaseDescription {
    /// The catalog's record.
    pub record: DatabaseRecord,
    /// The name of the leader's node, if there is a leader.
    pub leader: Option<String>,
    /// The names of the nodes that hold a replica.
    pub replicas: Vec<String>,
    /// The names of the nodes whose read replicas have caught up.
    pub read_replicas: Vec<String>,
    /// The latest durable sequence number, if there is a leader.
    pub sequence: Option<u64>,
    /// The size that counts toward `max_size_bytes`, if there is a leader.
    pub size_bytes: Option<u64>,
    /// The size of the retained outcomes of UUIDv7s, or `None` while there is no leader.
    pub request_bytes: Option<u64>,
    /// The `request_bytes` at which bundles are refused. It follows from `max_size_bytes`.
    pub max_request_bytes: u64,
    /// The size that counts toward `max_feed_bytes`, if a leader answered.
    pub feed_bytes: Option<u64>,
    /// The purges that have rows left to remove, if a leader answered.
    pub purge_count: Option<u64>,
    /// The erasures that have stored records left to rewrite.
    pub erasure_count: Option<u64>,
    /// The partitions that hold its records, or 0 for a database without any.
    pub partition_count: Option<u64>,
    /// The size of the writes that its partitions do not have yet.
    pub buffer_bytes: Option<u64>,
    /// The age of the oldest of those writes, or 0.
    pub checkpoint_age_ms: Option<u64>,
    /// `feed_retention_ms`, or the shorter time that `max_feed_bytes` leaves, if a leader answered.
    pub effective_feed_retention_ms: Option<u64>,
    /// The home region that an unfinished move leads to.
    pub moving_to: Option<String>,
    /// The moves that have begun under this name, also automatic ones. Each that completes takes one sequence number.
    pub move_count: u64,
    /// Increases with every creation, deletion and change of the settings under this name.
    pub revision: u64,
    /// 0 for the first database of the name. Each later one has a higher number.
    pub incarnation: u64,
    /// Differs between any two databases of one name, also in different clusters.
    pub instance_id: String,
    /// The leader gives no bundle after `sequence` an earlier commit time. It is 0 if there is no leader.
    pub min_next_time_ms: u64,
    /// The commit time of the latest trimmed event, if a leader knows it.
    pub feed_trimmed_time_ms: Option<u64>,
}

/// The state of a name to which all attempts of a change are bound.
#[derive(Clone, Copy, Default)]
struct NameVersion {
    /// 0, which no database has, if the name is unused or deleted.
    revision: u64,
    /// The incarnation that has the name, or that will have it next.
    incarnation: u64,
}

impl DatabaseDefinition {
    /// Defines a database without a preference for its placement and settings.
    pub fn new(name: impl Into<String>, home_region: impl Into<String>) -> Self {
        let settings = SettingsUpdate::default();
        Self { name: name.into(), home_region: home_region.into(), survive: None, settings }
    }
}

impl From<DatabaseDefinition> for v1::DatabaseDefinition {
    fn from(DatabaseDefinition { name, home_region, survive, settings }: DatabaseDefinition) -> Self {
        Self {
            name,
            home_region,
            survive: survive.map(Into::into),
            settings: Some(settings),
            ..Self::default()
        }
    }
}

impl From<v1::DatabaseDefinition> for DatabaseRecord {
    fn from(definition: v1::DatabaseDefinition) -> Self {
        Self {
            survive: definition.survive(),
            name: definition.name,
            home_region: definition.home_region,
            settings: definition.settings.unwrap_or_default().into(),
        }
    }
}

/// Fails unless `unconfirmed_nodes` is empty. `risk` says what those nodes may still do.
pub(crate) fn require_confirmation(unconfirmed_nodes: &[String], risk: &str) -> Result<(), RequestError> {
    if unconfirmed_nodes.is_empty() {
        return Ok(());
    }
    let message = format!(
        "the change is recorded, but these nodes have not confirmed it and may still {risk}: {}; repeat the \
         call once they are reachable",
        unconfirmed_nodes.join(", ")
    );
    Err(Unknown::new(UnknownReason::Unavailable, message).into())
}

/// Returns whether the request of `status` got no connection, so that no gateway has received it.
fn is_connect_failure(status: &tonic::Status) -> bool {
    let mut causes = std::iter::successors(std::error::Error::source(status), |error| error.source());
    causes.any(|cause| cause.is::<tonic::ConnectError>())
}

impl Client {
    /// Creates a database, or updates the given settings of an existing one. Returns false if it existed, which
    /// includes its creation by an earlier attempt of this call. No attempt changes a later database of the name: a retry
    /// that follows a deletion is a `Conflict`.
    pub async fn create_database(&self, definition: DatabaseDefinition) -> Result<bool, RequestError> {
        Ok(self.create_databases(vec![definition]).await? == [true])
    }

    /// Like [`Client::create_database`], for any number of databases, 1,000 per request. After an error some
    /// may exist; repeating the call is safe.
    pub async fn create_databases(
        &self,
        definitions: Vec<DatabaseDefinition>,
    ) -> Result<Vec<bool>, RequestError> {
        let mut created_flags = Vec::with_capacity(definitions.len());
        for chunk in definitions.chunks(CREATION_CHUNK_LENGTH) {
            created_flags.extend(self.create_chunk(chunk).await?);
        }
        Ok(created_flags)
    }

    /// Binds every attempt to a version of each name, so none can create or change a later database.
    async fn create_chunk(&self, definitions: &[DatabaseDefinition]) -> Result<Vec<bool>, RequestError> {
        let attempt_count = &AtomicU32::new(0);
        let send_request = async |versions: &[NameVersion]| {
            let databases =
                definitions.iter().zip(versions).map(|(definition, version)| v1::DatabaseDefinition {
                    revision: Some(version.revision),
                    incarnation: Some(version.incarnation),
                    ..definition.clone().into()
                });
            let send = |mut stub: GatewayStub, request| {
                attempt_count.fetch_add(1, Ordering::Relaxed);
                async move {
                    let result = stub.create_databases(request).await;
                    attempt_count
                        .fetch_sub(result.as_ref().is_err_and(is_connect_failure).into(), Ordering::Relaxed);
                    result
                }
            };
            Ok(self
                .call_unary(v1::CreateDatabasesRequest { databases: databases.collect() }, send)
                .await?
                .created)
        };
        // The descriptions of a long list would take many round trips, so its names are presumed to be new.
        let first_versions = match definitions.len() <= CONCURRENT_DESCRIPTION_COUNT {
            true => self.fetch_versions(definitions).await?,
            false => vec![NameVersion::default(); definitions.len()],
        };
        match send_request(&first_versions).await {
            Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::Conflict => {
                let versions = self.fetch_versions(definitions).await?;
                let has_new_incarnation = versions
                    .iter()
                    .zip(&first_versions)
                    .any(|(last, first)| last.incarnation != first.incarnation);
                // An earlier attempt may have taken effect before a deletion.
                if has_new_incarnation && attempt_count.load(Ordering::Relaxed) > 1 {
                    return Err(cause.into());
                }
                send_request(&versions).await
            }
            result => result,
        }
    }

    async fn fetch_versions(
        &self,
        definitions: &[DatabaseDefinition],
    ) -> Result<Vec<NameVersion>, RequestError> {
        let mut versions = Vec::with_capacity(definitions.len());
        for chunk in definitions.chunks(CONCURRENT_DESCRIPTION_COUNT) {
            let fetches = Vec::from_iter(chunk.iter().map(|definition| self.fetch_version(&definition.name)));
            versions.extend(try_join_all(fetches).await?);
        }
        Ok(versions)
    }

    /// Changes the given settings of the database in `description`. If that database has been deleted since, the
    /// call is a `Conflict`: it neither creates the name again nor changes a later database.
    pub async fn update_database(
        &self,
        description: &DatabaseDescription,
        settings: SettingsUpdate,
    ) -> Result<(), RequestError> {
        let DatabaseRecord { name, home_region, .. } = &description.record;
        let definition = DatabaseDefinition { settings, ..DatabaseDefinition::new(name, home_region) };
        let request = v1::DatabaseDefinition { revision: Some(description.revision), ..definition.into() };
        let send = |mut stub: GatewayStub, request| async move { stub.create_database(request).await };
        self.call_unary(request, send).await.map(drop)
    }

    async fn fetch_version(&self, name: &str) -> Result<NameVersion, RequestError> {
        match self.describe_database(name).await {
            Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::DatabaseNotFound => {
                Ok(NameVersion { revision: 0, incarnation: cause.incarnation.unwrap_or(0) })
            }
            result => result.map(|DatabaseDescription { revision, incarnation, .. }| NameVersion {
                revision,
                incarnation,
            }),
        }
    }

    /// Returns the definition, placement and size of a database.
    pub async fn describe_database(&self, name: &str) -> Result<DatabaseDescription, RequestError> {
        self.request_description(name, false).await
    }

    /// For `kuroshio backup`. `allows_stale_record` is the field of [`v1::DatabaseName`].
    #[doc(hidden)]
    pub async fn request_description(
        &self,
        name: &str,
        allows_stale_record: bool,
    ) -> Result<DatabaseDescription, RequestError> {
        let send = |mut stub: GatewayStub, request| async move { stub.describe_database(request).await };
        let v1::DatabaseDescription {
            definition,
            leader,
            replicas,
            read_replicas,
            sequence,
            size_bytes,
            request_bytes,
            max_request_bytes,
            feed_bytes,
            purge_count,
            erasure_count,
            partition_count,
            buffer_bytes,
            checkpoint_age_ms,
            effective_feed_retention_ms,
            moving_to,
            move_count,
            revision,
            incarnation,
            instance_id,
            min_next_time_ms,
            feed_trimmed_time_ms,
        } = self
            .run_attempts(Duration::ZERO, v1::DatabaseName { name: name.into(), allows_stale_record }, send)
            .await?;
        let record = definition.unwrap_or_default().into();
        Ok(DatabaseDescription {
            record,
            leader,
            replicas,
            read_replicas,
            sequence,
            size_bytes,
            request_bytes,
            max_request_bytes,
            feed_bytes,
            purge_count,
            erasure_count,
            partition_count,
            buffer_bytes,
            checkpoint_age_ms,
            effective_feed_retention_ms,
            moving_to,
            move_count,
            revision,
            incarnation,
            instance_id,
            min_next_time_ms,
            feed_trimmed_time_ms,
        })
    }

    /// Returns up to `limit` databases whose names follow `after`, and the `after` of the next page if there is one.
    pub async fn list_databases(
        &self,
        after: Option<&str>,
        limit: u32,
    ) -> Result<(Vec<DatabaseRecord>, Option<String>), RequestError> {
        let request = v1::ListDatabasesRequest { after: after.map(Into::into), limit: Some(limit) };
        let send = |mut stub: GatewayStub, request| async move { stub.list_databases(request).await };
        let page = self.run_attempts(Duration::ZERO, request, send).await?;
        Ok((page.databases.into_iter().map(Into::into).collect(), page.next_after))
    }

    /// Returns a Unix time that the clocks of a majority of the catalog's voters have reached.
    pub async fn get_cluster_time_ms(&self) -> Result<u64, RequestError> {
        let send = |mut stub: GatewayStub, request| async move { stub.get_cluster_time(request).await };
        Ok(self.run_attempts(Duration::ZERO, v1::Empty {}, send).await?.time_ms)
    }

    /// Starts an online move of a database, unless it has that placement or is on its way there. With `survive`
    /// `None` the database keeps its value. Another unfinished move is a `Conflict`. No delayed attempt moves a later
    /// database of the name.
    pub async fn move_database(
        &self,
        name: &str,
        home_region: &str,
        survive: Option<Survive>,
    ) -> Result<(), RequestError> {
        let request = v1::MoveDatabaseRequest {
            name: name.into(),
            home_region: home_region.into(),
            survive: survive.map(Into::into),
            revision: Some(self.fetch_version(name).await?.revision),
            incarnation: None,
        };
        let send = |mut stub: GatewayStub, request| async move { stub.move_database(request).await };
        self.call_unary(request, send).await.map(drop)
    }

    /// Waits until a database has no unfinished move, and describes it. After an aborted move it has its old home.
    pub async fn wait_for_move(&self, name: &str) -> Result<DatabaseDescription, RequestError> {
        loop {
            let description = self.describe_database(name).await?;
            if description.moving_to.is_none() {
                return Ok(description);
            }
            sleep(MOVE_POLL_INTERVAL).await;
        }
    }

    /// Deletes a database with all its keys. It succeeds if the database is already deleted. All attempts name the
    /// revision that the database has now, so none can delete a later one, and a concurrent change is a `Conflict`.
    /// Another call could, so after an error use [`Client::delete_database_at_revision`] with the revision in its message.
    pub async fn delete_database(&self, name: &str) -> Result<(), RequestError> {
        // With revision 0, the request still finishes an interrupted deletion.
        self.delete_database_at_revision(name, self.fetch_version(name).await?.revision).await
    }

    /// Like [`Client::delete_database`], for the `revision` of a description on which the caller based its decision.
    pub async fn delete_database_at_revision(&self, name: &str, revision: u64) -> Result<(), RequestError> {
        let request = v1::DeleteDatabaseRequest { name: name.into(), revision: Some(revision) };
        let send = |mut stub: GatewayStub, request| async move { stub.delete_database(request).await };
        match self.call_unary(request, send).await {
            Err(RequestError::Unknown(cause)) if cause.reason.is_retryable() => {
                let message = format!(
                    "{cause}; database {name:?} may be deleted, so send a further deletion only with revision {revision}, \
                     which no later database of this name has"
                );
                Err(Unknown { message, ..cause }.into())
            }
            result => result.map(drop),
        }
    }
}
