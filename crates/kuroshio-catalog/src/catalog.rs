//! A node's access to the catalog: lookups from its copy, and the administration of databases.
//!
//! A stale copy cannot produce a wrong answer. A name keeps its id forever, and the shard, not the copy, decides
//! whether that id is deleted, so a stale hit reaches the right shard and gets its current answer. A miss is
//! never trusted: it causes a strong read, as does every answer that the shard does not confirm.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::future::{self, FutureExt};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use kuroshio_proto::limits::{MAX_BULK_DATABASE_COUNT, MAX_READ_ENTRY_COUNT};
use kuroshio_proto::{
    DatabaseId, InvalidRequest, KeyRange, NodeId, Operation, RegionId, RequestError, Response, ShardId,
    ShardOperation, Unknown, UnknownReason,
};
use kuroshio_routing::ClusterClient;
use parking_lot::{Mutex, RwLock};

use crate::authentication::AdminTokens;
use crate::cache::CatalogCache;
use crate::catalog_client::{CatalogClient, Stored, build_catalog_error};
use crate::change_finisher::FinishAttempts;
use crate::coalesced_reader::{CoalescedReader, Requester};
use crate::confirmation::ConfirmationQueue;
use crate::database::PlannedChange;
use crate::lifecycle::{Lifecycle, MAX_ROUND_COUNT, NameLimiter, build_contention_error};
use crate::lost_moves::StrayCopies;
use crate::membership::build_conflict;
use crate::moves::CONCURRENT_MOVE_COUNT;
use crate::partitions::PARTITION_NAME_PREFIX;
use crate::read_lease::ReadLeases;
use crate::record::{Record, Table};
use crate::replication::{Contacts, EventLog, PeerClient, PeerServer, get_initial_source, load_stored_copy};
use crate::shard_comparison::{ComparisonProgress, Correction, MissingDatabases, Presence};
use crate::succession::SuccessionLog;
use crate::token_lease::TokenLease;
use crate::{
    ClusterSpec, ControlStorage, DatabaseDefinition, DatabaseDescription, DatabaseRecord, DatabaseState,
    Grant, Incarnation, MAX_DATABASE_NAME_BYTES, Topology, is_partition_name, validate_database_name,
};

/// The databases in one page of [`Catalog::list_databases`].
const MAX_LIST_DATABASE_COUNT: usize = MAX_READ_ENTRY_COUNT as usize;
/// The definitions of a bulk creation that are applied together, which takes about 3 KiB of memory for each.
pub const CREATION_GROUP_LENGTH: usize = 10_000;
const REPLICATION_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The polls for 10 s, which covers the change from a silent parent to another.
const REPLICATION_POLL_COUNT: usize = 500;

/// The databases, tokens and topology of the cluster, as one node sees and changes them.
pub struct Catalog {
    pub(crate) node: NodeId,
    pub(crate) spec: Arc<ClusterSpec>,
    pub(crate) admin_tokens: RwLock<AdminTokens>,
    pub(crate) client: CatalogClient,
    pub(crate) cache: Arc<CatalogCache>,
    /// Separate from `database_reader`, so that invalid tokens cannot displace lookups of databases.
    pub(crate) token_reader: CoalescedReader,
    pub(crate) database_reader: CoalescedReader,
    pub(crate) finish_attempts: FinishAttempts,
    pub(crate) lifecycle: Lifecycle,
    pub(crate) missing_databases: MissingDatabases,
    pub(crate) comparison_progress: Mutex<ComparisonProgress>,
    pub(crate) stray_copies: StrayCopies,
    pub(crate) unlisted_databases: Mutex<BTreeSet<(DatabaseId, ShardId)>>,
    pub(crate) storage: Arc<dyn ControlStorage>,
    pub(crate) event_log: EventLog,
    pub(crate) peers: Arc<PeerClient>,
    pub(crate) server: PeerServer,
    pub(crate) announced_contacts: RwLock<Contacts>,
    /// See [`Self::set_connected_peers`].
    pub(crate) connected_peers: RwLock<Vec<NodeId>>,
    pub(crate) confirmations: ConfirmationQueue,
    pub(crate) read_leases: ReadLeases,
    pub(crate) token_lease: TokenLease,
    /// Whether this node was removed from the cluster.
    pub(crate) is_removed: AtomicBool,
    /// Whether another process runs as this node, and confirms deletions in its name.
    pub(crate) is_replaced: AtomicBool,
    /// Whether the catalog lacks this node, so that no deletion waits for it.
    pub(crate) is_unlisted: AtomicBool,
    /// See [`Self::require_legacy_revocations`].
    pub(crate) has_legacy_revocations: AtomicBool,
}

/// Returns the `DatabaseNotFound` of the database `name`.
pub fn build_not_found_error(name: &str) -> RequestError {
    build_absence_error(name, None)
}

/// Refuses a `name` that no client can have created, such as that of a partition, with `DatabaseNotFound`.
pub(crate) fn require_client_name(name: &str) -> Result<(), RequestError> {
    validate_database_name(name).map_err(|_| build_not_found_error(name))
}

/// Like [`build_not_found_error`], with the incarnation to which a client can bind the next creation.
fn build_absence_error(name: &str, next_incarnation: Option<Incarnation>) -> RequestError {
    let name = &name[..name.floor_char_boundary(MAX_DATABASE_NAME_BYTES)];
    let error = Unknown::new(UnknownReason::DatabaseNotFound, format!("database {name:?} does not exist"));
    Unknown { incarnation: next_incarnation.map(|incarnation| incarnation.0), ..error }.into()
}

/// Accepts the `limit` of a page of the list of databases.
pub fn validate_list_limit(limit: usize) -> Result<(), InvalidRequest> {
    if (1..=MAX_LIST_DATABASE_COUNT).contains(&limit) {
        return Ok(());
    }
    Err(InvalidRequest::new(format!("limit is {limit}, expected 1..={MAX_LIST_DATABASE_COUNT}")))
}

impl Catalog {
    /// Loads the stored copy of `node`, which serves lookups at once. Spawn [`Self::run_replication`] next.
    pub fn new(
        node: NodeId,
        spec: Arc<ClusterSpec>,
        cluster: Arc<dyn ClusterClient>,
        storage: Arc<dyn ControlStorage>,
    ) -> Arc<Self> {
        let client = CatalogClient::new(cluster);
        let mut cache = CatalogCache::new(Topology::from_spec(&spec));
        load_stored_copy(&*storage, &cache);
        // No request to this process precedes a deletion in the stored copy.
        let cluster = client.cluster.clone();
        cache.successions = SuccessionLog::new(move || cluster.read_clock().monotonic_us);
        let cache = Arc::new(cache);
        let peers =
            Arc::new(PeerClient::new(client.clone(), get_initial_source(&cache.get_topology(), node)));
        Arc::new(Self {
            node,
            has_legacy_revocations: AtomicBool::new(!AdminTokens::from_spec(&spec).is_legacy),
            token_reader: CoalescedReader::new(client.clone(), peers.clone()),
            database_reader: CoalescedReader::new(client.clone(), peers.clone()),
            finish_attempts: FinishAttempts::default(),
            missing_databases: MissingDatabases::default(),
            comparison_progress: Mutex::default(),
            stray_copies: StrayCopies::default(),
            unlisted_databases: Mutex::default(),
            event_log: EventLog::new(cache.get_sequence()),
            lifecycle: Lifecycle { client: client.clone(), cache: cache.clone() },
            admin_tokens: AdminTokens::from_spec(&spec).into(),
            spec,
            client,
            cache,
            storage,
            peers,
            server: PeerServer::new(),
            announced_contacts: RwLock::default(),
            connected_peers: RwLock::default(),
            confirmations: ConfirmationQueue::new(),
            read_leases: ReadLeases::default(),
            token_lease: TokenLease::default(),
            is_removed: AtomicBool::new(false),
            is_replaced: AtomicBool::new(false),
            is_unlisted: AtomicBool::new(false),
        })
    }

    /// Bootstraps the catalog, follows, persists and serves it, and finishes abandoned changes. It never returns, and
    /// must run once per `Catalog`.
    pub async fn run_replication(&self) {
        future::join5(
            self.run_bootstrap(),
            future::join3(self.watch_own_record(), self.migrate_tokens(), self.fetch_legacy_revocations()),
            self.replicate_copy(),
            self.lifecycle.run_reconciliation(),
            future::join(self.run_move_reconciliation(), self.run_partition_reconciliation()),
        )
        .await;
    }

    /// Returns the specification from which the cluster was founded.
    pub fn get_spec(&self) -> &ClusterSpec {
        &self.spec
    }

    /// Returns the client through which this node reaches the system databases.
    pub fn get_client(&self) -> &CatalogClient {
        &self.client
    }

    /// Returns whether this node has a complete copy of the catalog, which may be stale.
    pub fn is_ready(&self) -> bool {
        self.get_replicated_sequence().is_some()
    }

    /// Returns the catalog's sequence number that this node's copy has reached.
    pub fn get_replicated_sequence(&self) -> Option<u64> {
        self.cache.get_sequence()
    }

    /// Returns the topology once this node's copy has reached `sequence`.
    pub async fn wait_for_sequence(&self, sequence: u64) -> Result<Arc<Topology>, Unknown> {
        for _ in 0..REPLICATION_POLL_COUNT {
            if self.get_replicated_sequence() >= Some(sequence) {
                return Ok(self.get_topology());
            }
            self.client.cluster.sleep_for(REPLICATION_POLL_INTERVAL).await;
        }
        Err(build_catalog_error(format_args!("this node's copy has not reached sequence number {sequence}")))
    }

    /// Returns the latest known topology. Without a copy of the catalog it is the founding one.
    pub fn get_topology(&self) -> Arc<Topology> {
        self.cache.get_topology()
    }

    /// Returns the topology of this node's copy, or that of the catalog itself if the copy lacks one of `region_names`.
    pub(crate) async fn resolve_topology(&self, region_names: &[&str]) -> Result<Arc<Topology>, Unknown> {
        let topology = self.get_topology();
        if region_names.iter().all(|name| topology.find_region(name).is_some()) {
            return Ok(topology);
        }
        self.fetch_topology().await
    }

    /// Yields the current topology, and then the latest one after each change. A slow reader skips versions.
    pub fn subscribe_topology(&self) -> BoxStream<'static, Arc<Topology>> {
        let cache = self.cache.clone();
        let changes = cache.subscribe_topology_changes();
        stream::iter([()]).chain(changes).map(move |()| cache.get_topology()).boxed()
    }

    /// Returns the region of this node.
    pub fn get_own_region(&self) -> RegionId {
        self.node.get_region()
    }

    /// Returns the name of a region.
    pub fn get_region_name(&self, region: RegionId) -> String {
        self.get_topology().get_region_name(region)
    }

    /// Looks `name` up in this node's copy. `None` does not prove that the database is absent. It omits partitions.
    pub fn get_cached_database(&self, name: &str) -> Option<Arc<DatabaseRecord>> {
        self.cache.get_visible_database(name).filter(|_| !is_partition_name(name))
    }

    /// Completes when this node's copy names another shard for `name` than at this call.
    pub fn wait_for_route_change<'a>(&'a self, name: &'a str) -> impl Future<Output = ()> + 'a {
        let first_shard = self.cache.get_database(name).map(|record| record.route.shard);
        async move {
            while let Some((route, replacement)) = self.cache.watch_route(name) {
                if first_shard.is_some_and(|shard| shard != route.shard) {
                    return;
                }
                replacement.await.ok();
            }
            std::future::pending().await
        }
    }

    /// Calls `visit` for every database, partition and tombstone in this node's copy, in random order.
    pub fn visit_databases(&self, visit: impl FnMut(&Arc<DatabaseRecord>)) {
        self.cache.visit_databases(visit);
    }

    /// Returns the number of databases and tombstones in this node's copy.
    pub fn count_database_names(&self) -> usize {
        self.cache.count_database_names()
    }

    /// Returns whether this node's copy has a database or a tombstone of `name`.
    pub fn has_database_name(&self, name: &str) -> bool {
        self.cache.get_database(name).is_some()
    }

    /// Returns the names of those `ids` that this node's copy has. It scans all databases.
    pub fn find_database_names(&self, ids: &[DatabaseId]) -> BTreeMap<DatabaseId, String> {
        self.cache.find_database_names(ids)
    }

    /// Looks `name` up in this node's copy, and then in the catalog itself.
    pub async fn resolve_database(&self, name: &str) -> Result<Arc<DatabaseRecord>, RequestError> {
        self.resolve_database_as(&Grant::ClusterAdmin, name).await
    }

    /// Like [`Self::resolve_database`], within the share of lookups of `grant`. It does not authorize.
    pub async fn resolve_database_as(
        &self,
        grant: &Grant,
        name: &str,
    ) -> Result<Arc<DatabaseRecord>, RequestError> {
        match self.get_cached_database(name) {
            Some(record) => Ok(record),
            // Boxed, so that the future of every request on the hot path stays small.
            None => Box::pin(self.fetch_database_as(grant, name))
                .await?
                .ok_or_else(|| self.describe_absence(name)),
        }
    }

    /// Returns the error for a `name` that a strong read has just found unused or deleted.
    fn describe_absence(&self, name: &str) -> RequestError {
        let tombstone = self.cache.get_database(name);
        build_absence_error(name, tombstone.map(|record| record.get_current_or_next_incarnation()))
    }

    /// Reads `name` with strong consistency.
    pub async fn fetch_database(&self, name: &str) -> Result<Option<Arc<DatabaseRecord>>, RequestError> {
        self.fetch_database_as(&Grant::ClusterAdmin, name).await
    }

    async fn fetch_database_as(
        &self,
        grant: &Grant,
        name: &str,
    ) -> Result<Option<Arc<DatabaseRecord>>, RequestError> {
        if validate_database_name(name).is_err() {
            return Ok(None);
        }
        let stored = self
            .database_reader
            .read_record(Requester::from_grant(grant), Table::Database.build_key(name))
            .await?;
        let Some(Stored { record, versionstamp }) =
            stored.and_then(|stored| stored.convert_record(Record::into_database))
        else {
            return Ok(None);
        };
        self.cache.merge_database(&record, versionstamp.sequence);
        if matches!(record.state, DatabaseState::Creating | DatabaseState::Deleting)
            || record.is_ending_load()
        {
            // Other nodes may be routing to the shard, so this answer must agree with the shard's.
            let finished = self.finish_change(name.into(), record.revision).await?;
            self.cache.merge_database(&finished.record, finished.versionstamp.sequence);
        }
        if let Some(tombstone) = self.cache.get_database(name)
            && tombstone.state == DatabaseState::Deleted
            && self.lifecycle.probe_catalog_loss().await?
            && self.lifecycle.adopt_lost_changes(&[&tombstone]).await.remove(0)?
        {
            self.lifecycle.read_compared_database(name, None).await?;
        }
        Ok(self.get_cached_database(name))
    }

    /// Creates the databases that do not exist, and updates the given settings of the others. Returns, for each,
    /// whether this call created it. They are then usable through every node.
    ///
    /// The call is not atomic. After an error some databases may exist, and repeating the call is safe.
    pub async fn create_databases(
        &self,
        definitions: Vec<DatabaseDefinition>,
    ) -> Result<Vec<bool>, RequestError> {
        self.create_databases_as(&Grant::ClusterAdmin, u64::MAX, &definitions, |_| async { Ok(usize::MAX) })
            .await
    }

    /// Like [`Self::create_databases`], only for the incarnations that `grant` reaches. The request was received at the
    /// monotonic time `received_us`. Before each insertion, `count_free_names` refuses the remaining
    /// definitions, or returns the number of names that may be added to those in this node's copy.
    pub async fn create_databases_as<'a, F: Future<Output = Result<usize, Unknown>> + Send + 'a>(
        &self,
        grant: &Grant,
        received_us: u64,
        definitions: &'a [DatabaseDefinition],
        count_free_names: impl Fn(&'a [DatabaseDefinition]) -> F + Sync,
    ) -> Result<Vec<bool>, RequestError> {
        let region_names: Vec<_> = definitions.iter().map(|definition| &*definition.home_region).collect();
        let home_regions = validate_definitions(definitions, &*self.resolve_topology(&region_names).await?)?;
        let (mut grant, mut recreated_indexes) = (grant.clone(), Vec::new());
        for (index, definition) in definitions.iter().enumerate() {
            if self.begin_own_recreation(&mut grant, received_us, definition, home_regions[index]).await? {
                recreated_indexes.push(index);
            }
        }
        let mut created_flags = Vec::with_capacity(definitions.len());
        for (group, regions) in
            definitions.chunks(CREATION_GROUP_LENGTH).zip(home_regions.chunks(CREATION_GROUP_LENGTH))
        {
            let remaining = &definitions[created_flags.len()..];
            let limiter = || count_free_names(remaining).boxed();
            created_flags
                .extend(self.apply_definitions(&grant, received_us, group, regions, &limiter).await?);
        }
        if !recreated_indexes.is_empty() {
            // An unconfirmed node answers `Unavailable` until its copy has the new binding.
            self.collect_confirmations(self.request_confirmation().await?).await?;
        }
        recreated_indexes.into_iter().for_each(|index| created_flags[index] = true);
        Ok(created_flags)
    }

    async fn apply_definitions(
        &self,
        grant: &Grant,
        received_us: u64,
        definitions: &[DatabaseDefinition],
        home_regions: &[RegionId],
        count_free_names: NameLimiter<'_>,
    ) -> Result<Vec<bool>, RequestError> {
        let mut created_flags = vec![false; definitions.len()];
        let mut indexes: Vec<usize> = (0..definitions.len()).collect();
        // By index, the incarnation and the definition of each missing database that this call has created again.
        let mut repaired = BTreeMap::<usize, (Incarnation, DatabaseDefinition)>::new();
        for _ in 0..MAX_ROUND_COUNT {
            let select_definition = |index: usize, current: Option<&DatabaseRecord>| {
                let current = current.filter(|record| record.state.is_visible());
                let is_current =
                    |incarnation| current.is_some_and(|record| record.get_incarnation() == incarnation);
                let entry = repaired.get(&index).filter(|(incarnation, _)| is_current(*incarnation));
                entry.map_or(&definitions[index], |(_, definition)| definition)
            };
            let names: Vec<&str> = indexes.iter().map(|&index| definitions[index].name.as_str()).collect();
            let plan_change = |position: usize, current: Option<&DatabaseRecord>| {
                let (name, definition) = (names[position], select_definition(indexes[position], current));
                let incarnation = self.lifecycle.select_incarnation(current);
                grant.authorize_incarnation(name, incarnation)?;
                if current.is_some_and(|record| definition.presumes_deletion(record)) {
                    // The comparison with the shard decides.
                    return Ok(PlannedChange::Keep);
                }
                let change = definition.plan_change(home_regions[indexes[position]], current)?;
                definition.get_binding(&change, incarnation).require_match(grant, name, incarnation)?;
                if let Some(record) = current {
                    self.require_receipt_after_deletion(definition, record, received_us)?;
                }
                Ok(change)
            };
            let progress =
                self.lifecycle.change_limited_databases(&names, &plan_change, Some(count_free_names)).await?;
            let (mut tombstone_moves, mut kept_indexes, mut kept_records) =
                (Vec::new(), Vec::new(), Vec::new());
            for (index, name) in std::mem::take(&mut indexes).into_iter().zip(&progress) {
                created_flags[index] = matches!(name.own_write, Some((_, DatabaseState::Creating)));
                let Some(record) = name.get_record().filter(|_| name.own_write.is_none()) else { continue };
                if record.state.is_visible() {
                    kept_indexes.push(index);
                    kept_records.push(record);
                } else {
                    let DatabaseDefinition { name, survive, .. } = &definitions[index];
                    tombstone_moves.push(self.move_tombstone(
                        name,
                        home_regions[index],
                        survive.unwrap_or_default(),
                    ));
                    indexes.push(index);
                }
            }
            let authorize_repair = |position: usize| {
                let (index, record) = (kept_indexes[position], kept_records[position]);
                self.authorize_repair(grant, &definitions[index], home_regions[index], record)
            };
            let corrections = self.lifecycle.correct_kept_records(&kept_records, authorize_repair).await?;
            let mut new_repairs = Vec::new();
            for ((index, record), correction) in kept_indexes.into_iter().zip(kept_records).zip(corrections) {
                let (definition, incarnation) =
                    (select_definition(index, Some(record)), record.get_incarnation());
                if correction == Correction::Creation && definition.revision == Some(0) {
                    let (revision, definition) = (Some(record.revision), definition.clone());
                    let definition = DatabaseDefinition { revision, incarnation: None, ..definition };
                    new_repairs.push((index, (incarnation, definition)));
                }
                if correction != Correction::None {
                    indexes.push(index);
                } else if definition.presumes_deletion(record) {
                    definition.get_creation_binding(incarnation).require_match(
                        grant,
                        &definition.name,
                        incarnation,
                    )?;
                }
            }
            repaired.extend(new_repairs);
            if indexes.is_empty() {
                return Ok(created_flags);
            }
            stream::iter(tombstone_moves).buffer_unordered(CONCURRENT_MOVE_COUNT).try_collect::<()>().await?;
        }
        Err(build_contention_error().into())
    }

    /// Deletes a database and returns once its shard has done so. It also succeeds if the database is already
    /// deleted, so that a retry does; a name that never existed is `DatabaseNotFound`. With `revision`, a database of
    /// another revision is a `Conflict`, so a delayed copy of the request cannot delete a later database of that name.
    pub async fn delete_database(&self, name: &str, revision: Option<u64>) -> Result<(), RequestError> {
        self.delete_record(&Grant::ClusterAdmin, name, revision).await
    }

    /// Like [`Self::delete_database`], only for an incarnation that `grant` reaches. It returns once no node can
    /// return the database's rows, even a node that is cut off.
    pub async fn delete_database_as(
        &self,
        grant: &Grant,
        name: &str,
        revision: u64,
    ) -> Result<(), RequestError> {
        self.delete_record(grant, name, Some(revision)).await?;
        Ok(self.wait_for_read_leases().await?)
    }

    async fn delete_record(
        &self,
        grant: &Grant,
        name: &str,
        mut revision: Option<u64>,
    ) -> Result<(), RequestError> {
        require_client_name(name)?;
        let record = self.lifecycle.read_compared_database(name, revision).await?.record;
        // Revision 0 follows a description that found no database, as does that of one which its shard has lost.
        if revision == Some(0)
            && record.state.is_visible()
            && self.client.fetch_presences([record.route]).await == [Presence::Missing]
        {
            revision = Some(record.revision);
        }
        let plan_deletion = |_, current: Option<&DatabaseRecord>| match current {
            None => Err(build_not_found_error(name)),
            Some(record) if record.state == DatabaseState::Deleted => Ok(PlannedChange::Keep),
            Some(record)
                if let Err(refusal) = grant.authorize_incarnation(name, record.get_incarnation()) =>
            {
                Err(refusal.into())
            }
            Some(record) if let Some(expected) = revision.filter(|&expected| expected != record.revision) => {
                let message =
                    format!("database {name:?} has revision {}, expected {expected}", record.revision);
                Err(build_conflict(message))
            }
            Some(record) => Ok(PlannedChange::Replace(
                record.build_next_revision(DatabaseState::Deleting, record.settings.clone()),
            )),
        };
        if self.begin_own_deletion(grant, name, &plan_deletion).await? {
            let progress = self.lifecycle.finish_changes(&[name]).await?.remove(0);
            // The deletion is discarded if the shard has a later revision.
            return match progress.get_record().filter(|record| record.state.is_visible()) {
                Some(record) if grant.get_incarnation(name) == Some(record.get_incarnation()) => Err(
                    build_conflict(format!("database {name:?} has the later revision {}", record.revision)),
                ),
                _ => Ok(()),
            };
        }
        self.lifecycle.change_databases(&[name], &plan_deletion).await.map(drop)
    }

    /// Describes a database. It asks the catalog only during a move, or if the shard reports a later change or
    /// does not answer. It then fails without the catalog, because the copy may be stale.
    pub async fn describe_database(&self, name: &str) -> Result<DatabaseDescription, RequestError> {
        self.describe_database_as(&Grant::ClusterAdmin, name, false).await
    }

    /// Like [`Self::describe_database`], only for an incarnation that `grant` reaches. With `allows_stale_record`, the
    /// copy suffices if the leader confirms its incarnation.
    pub async fn describe_database_as(
        &self,
        grant: &Grant,
        name: &str,
        allows_stale_record: bool,
    ) -> Result<DatabaseDescription, RequestError> {
        let mut record = self.resolve_database_as(grant, name).await?;
        let authorized = self.authorize_database(grant, &record)?;
        let (cluster, timeout) = (&self.client.cluster, self.compute_query_timeout());
        let (checkpoint, database_result, mut shard_result, read_replica_result) = future::join4(
            self.fetch_checkpoint_status(authorized.route, timeout),
            cluster.call_operation(authorized.route, &Operation::Describe, timeout),
            cluster.call_operation(record.route, &Operation::Shard(ShardOperation::Describe), timeout),
            cluster.call_operation(
                record.route,
                &Operation::Shard(ShardOperation::ListReadReplicas),
                timeout,
            ),
        )
        .await;
        let mut database = match database_result {
            Ok(Response::Database(status)) => Some(status),
            Err(RequestError::Unknown(error)) if error.reason == UnknownReason::DatabaseNotFound => {
                return Err(build_absence_error(name, Some(authorized.get_incarnation().get_successor())));
            }
            Err(_) => None,
            result => self.resolve_fenced_result(result).map(|_| None)?,
        };
        if allows_stale_record
            && record.settings.load_id.is_none()
            && let Some(status) = &mut database
            && Incarnation::from_revision(status.revision) == record.get_incarnation()
        {
            // A later count would present the record's placement as the result of that move.
            status.move_count = record.move_count;
        } else if record.move_target.is_some()
            || record.is_ending_load()
            || database.as_ref().is_none_or(|status| {
                (status.revision, status.move_count) != (record.revision, record.move_count)
            })
        {
            let described_route = record.route;
            record = self.fetch_database_as(grant, name).await?.ok_or_else(|| self.describe_absence(name))?;
            if let Some(status) = &database
                && (status.revision > record.revision || status.move_count > record.move_count)
                && !record.state.is_pending()
                && self.lifecycle.adopt_lost_changes(&[&record]).await.remove(0)?
            {
                record =
                    self.fetch_database_as(grant, name).await?.ok_or_else(|| self.describe_absence(name))?;
            }
            grant.authorize_incarnation(name, record.get_incarnation())?;
            // The name may have been deleted and created since the shard answered.
            database.take_if(|status| status.revision < record.get_incarnation().get_first_revision());
            if record.route != described_route {
                let operation = Operation::Shard(ShardOperation::Describe);
                shard_result = cluster.call_operation(record.route, &operation, timeout).await;
            }
        }

        let topology = self.get_topology();
        let (leader, replicas) = match shard_result {
            Ok(Response::Shard(status)) => (Some(status.leader), status.voters),
            _ => (
                None,
                topology
                    .shards
                    .get(&record.route.shard)
                    .map(|shard| shard.members.clone())
                    .unwrap_or_default(),
            ),
        };
        let read_replicas = match read_replica_result {
            Ok(Response::ReadReplicas(nodes)) if record.route == authorized.route.route => nodes,
            _ => Vec::new(),
        };
        let checkpoint = checkpoint.filter(|_| database.is_some());
        // A move includes those of the partitions, which may end later.
        let has_partitions = checkpoint.as_ref().is_some_and(|status| status.is_partitioned);
        let destination = (record.move_target.map(|target| target.shard.get_region())).or_else(|| {
            (has_partitions && self.has_displaced_partition(&record)).then_some(record.home_region)
        });
        Ok(DatabaseDescription {
            partition_count: checkpoint.as_ref().map(|status| status.map.partitions.len() as u64),
            buffer_bytes: checkpoint.as_ref().map(|status| status.active_bytes + status.frozen_bytes),
            checkpoint_age_ms: checkpoint.map(|status| status.checkpoint_age_ms),
            name: record.name.clone(),
            home_region: topology.get_region_name(record.home_region),
            survive: record.survive,
            settings: record.settings.clone(),
            moving_to: destination.map(|region| topology.get_region_name(region)),
            move_count: record.move_count.max(database.as_ref().map_or(0, |status| status.move_count)),
            revision: record.revision,
            leader: leader.map(|node| topology.get_node_name(node)),
            replicas: replicas.into_iter().map(|node| topology.get_node_name(node)).collect(),
            read_replicas: read_replicas.into_iter().map(|node| topology.get_node_name(node)).collect(),
            sequence: database.as_ref().map(|status| status.sequence),
            size_bytes: database.as_ref().map(|status| status.size_bytes),
            request_bytes: database.as_ref().map(|status| status.request_bytes),
            feed_bytes: database.as_ref().map(|status| status.feed_bytes),
            purge_count: database.as_ref().map(|status| status.purge_count),
            erasure_count: database.as_ref().map(|status| status.erasure_count),
            min_next_time_ms: database.as_ref().map_or(0, |status| status.min_next_time_ms),
            feed_trimmed_time_ms: database.as_ref().and_then(|status| status.feed_trimmed_time_ms),
            effective_feed_retention_ms: database.map(|status| status.effective_feed_retention_ms),
        })
    }

    /// Returns, from the catalog itself, the databases that have one of `names`.
    pub async fn list_named_databases(&self, names: &[&str]) -> Result<Vec<Arc<DatabaseRecord>>, Unknown> {
        let keys: Vec<_> = names.iter().map(|name| Table::Database.build_key(name)).collect();
        let stored_records = self.client.read_records(&keys).await?.into_iter();
        let records = stored_records.filter_map(|stored| stored?.record.into_database());
        Ok(records.filter(|record| record.state.is_visible()).collect())
    }

    /// Returns, from the catalog itself and in name order, up to `limit` databases whose names follow `after`,
    /// and the `after` of the next page if there is one.
    pub async fn list_databases(
        &self,
        after: Option<&str>,
        limit: usize,
    ) -> Result<(Vec<Arc<DatabaseRecord>>, Option<String>), RequestError> {
        validate_list_limit(limit)?;
        let mut range =
            KeyRange { end: Table::Database.build_key(PARTITION_NAME_PREFIX), ..Table::Database.get_range() };
        if let Some(after) = after.filter(|after| !after.is_empty()) {
            validate_database_name(after)?;
            range.start = Table::Database.build_key(after).get_successor();
        }
        let (mut records, mut remainder, mut page_limit) = (Vec::new(), Some(range), limit + 1);
        while records.len() <= limit
            && let Some(range) = remainder
        {
            page_limit = page_limit.min(MAX_LIST_DATABASE_COUNT);
            let page = self.client.read_page(range, page_limit as u32).await?;
            for entry in &page.entries {
                let record = Record::decode_value(&entry.value)?.and_then(Record::into_database);
                records.extend(record.filter(|record| record.state.is_visible()));
            }
            remainder = page.remainder;
            // Tombstones filled part of the page. Larger pages skip many of them in few round trips.
            page_limit *= 8;
        }
        let next_after = (records.len() > limit).then(|| records[limit - 1].name.clone());
        records.truncate(limit);
        Ok((records, next_after))
    }
}

/// Validates a request before its first write, and returns the id of each home region.
fn validate_definitions(
    definitions: &[DatabaseDefinition],
    topology: &Topology,
) -> Result<Vec<RegionId>, InvalidRequest> {
    if definitions.len() > MAX_BULK_DATABASE_COUNT {
        return Err(InvalidRequest::new_too_large(format!(
            "databases has {} elements, expected at most {MAX_BULK_DATABASE_COUNT}",
            definitions.len()
        )));
    }
    let mut names = BTreeSet::new();
    let home_regions =
        definitions.iter().map(|DatabaseDefinition { name, home_region, settings, .. }| {
            validate_database_name(name)?;
            let build_error = |problem: String| InvalidRequest::new(format!("database {name:?}: {problem}"));
            if !names.insert(name) {
                return Err(build_error("the name occurs twice, expected unique names".into()));
            }
            settings.validate_ranges().map_err(|error| build_error(error.message))?;
            topology
                .parse_current_region("home_region", home_region)
                .map_err(|error| build_error(error.message))
        });
    home_regions.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fails to compile if a multi-threaded runtime could not run one of the futures.
    const _: fn(&Catalog, crate::TokenDefinition) = |catalog, definition| {
        fn require_send(_: impl Send) {}
        require_send(catalog.run_replication());
        require_send(catalog.resolve_database(""));
        require_send(catalog.create_databases(Vec::new()));
        require_send(catalog.delete_database("", None));
        require_send(catalog.move_database("", "", None));
        require_send(catalog.describe_database(""));
        require_send(catalog.list_databases(None, 1));
        require_send(catalog.resolve_token(""));
        require_send(catalog.create_token(None, definition));
        require_send(catalog.list_tokens());
        require_send(catalog.rotate_token("", None));
        require_send(catalog.revoke_token(""));
    };

    #[test]
    fn validate_definitions_names_the_invalid_field() {
        let region = crate::RegionSpec { name: "japan".into(), rtt_ms: vec![0.0] };
        let topology = Topology { regions: [(RegionId(4), region)].into(), ..Topology::default() };
        let valid = DatabaseDefinition::new("a", "japan");
        assert_eq!(validate_definitions(std::slice::from_ref(&valid), &topology), Ok(vec![RegionId(4)]));

        let mut zero_quota = DatabaseDefinition::new("b", "japan");
        zero_quota.settings.max_commits_per_s = Some(Some(0));
        for (invalid, expected) in [
            (valid.clone(), "occurs twice"),
            (DatabaseDefinition::new("b", "mars"), r#"home_region is "mars", expected one of ["japan"]"#),
            (DatabaseDefinition::new("b/c", "japan"), r#"database name is "b/c""#),
            (zero_quota, "max_commits_per_s is 0, expected 1..="),
        ] {
            let error = validate_definitions(&[valid.clone(), invalid], &topology).unwrap_err();
            assert!(error.message.contains(expected), "{error}");
        }
        let too_many = vec![valid; MAX_BULK_DATABASE_COUNT + 1];
        assert!(validate_definitions(&too_many, &topology).unwrap_err().is_too_large);
    }
}
