//! Keeps a request that a gateway has admitted for one incarnation from reaching a later one.
//!
//! The gateway fences each request with the latest incarnation that it knows, and the shard refuses it in any later one.
//! The gateway then answers `Unavailable`, and admits later requests for the incarnation that the shard has reported, so
//! it needs no catalog. It never sends a refused request again, because only the client knows whether it still waits.
//!
//! A commit under a UUIDv7 names no incarnation, and can be delayed before it reaches a gateway. An id that is later than
//! this process's knowledge of the deletion passes at once. For an earlier one, the shard tells the times of the deletion
//! and of the creation.

use std::time::Duration;

use dashmap::DashMap;
use foldhash::fast::RandomState;
use kuroshio_proto::DELETION_MARGIN;
use kuroshio_proto::{
    DatabaseId, FencedRoute, Operation, OperationResult, RequestError, RequestId, Response, Unknown,
    UnknownReason,
};

use crate::{Binding, Catalog, DatabaseDefinition, DatabaseRecord, DatabaseState, Grant, Incarnation};

const MARGIN_MS: u64 = DELETION_MARGIN.as_millis() as u64;

#[derive(Clone, Copy, Default)]
struct Succession {
    /// The first incarnation that is not known to be deleted.
    incarnation: Incarnation,
    /// The monotonic time at which this process learned of it.
    learned_us: u64,
    /// The time from which a UUIDv7 belongs to `incarnation`, once its shard has been asked.
    min_id_time_ms: Option<u64>,
}

/// The latest deletion of each name of which this process has learned, from the catalog or from a shard.
pub(crate) struct SuccessionLog {
    read_monotonic_us: Box<dyn Fn() -> u64 + Send + Sync>,
    /// The monotonic time at which this process knew of the deletions in its stored copy, which have no entry.
    started_us: u64,
    databases: DashMap<DatabaseId, Succession, RandomState>,
}

impl SuccessionLog {
    pub(crate) fn new(read_monotonic_us: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        let started_us = read_monotonic_us();
        Self { read_monotonic_us: Box::new(read_monotonic_us), started_us, databases: DashMap::default() }
    }

    /// Records that every incarnation of `database` before `incarnation` is deleted.
    pub(crate) fn record_deletion(&self, database: DatabaseId, incarnation: Incarnation) {
        let mut current = self.databases.entry(database).or_default();
        if current.incarnation < incarnation {
            *current =
                Succession { incarnation, learned_us: (self.read_monotonic_us)(), min_id_time_ms: None };
        }
    }

    /// Forgets the deletions of `incarnation` and of later ones, which the catalog has lost.
    pub(crate) fn revert_deletions(&self, database: DatabaseId, incarnation: Incarnation) {
        if let Some(mut current) = self.databases.get_mut(&database) {
            current.incarnation = current.incarnation.min(incarnation);
            current.min_id_time_ms = None;
        }
    }

    fn record_min_id_time(&self, database: &AuthorizedDatabase, time_ms: u64) {
        let entry = self.databases.entry(database.route.route.database);
        let mut current = entry.or_insert(self.build_stored_succession(database));
        if current.incarnation == database.get_incarnation() {
            current.min_id_time_ms = Some(time_ms);
        }
    }

    /// Returns the succession of a `database` whose predecessor was deleted before this process started.
    fn build_stored_succession(&self, database: &AuthorizedDatabase) -> Succession {
        Succession {
            incarnation: database.get_incarnation(),
            learned_us: self.started_us,
            min_id_time_ms: None,
        }
    }

    fn find_succession(&self, database: DatabaseId) -> Option<Succession> {
        self.databases.get(&database).as_deref().copied()
    }
}

/// What a request needs to reach one incarnation of a database.
#[derive(Debug, Clone, Copy)]
pub struct AuthorizedDatabase {
    /// The location, fenced against later databases of the name.
    pub route: FencedRoute,
    /// See [`DatabaseRecord::get_confirmed_revision`].
    pub min_revision: u64,
}

impl AuthorizedDatabase {
    /// Returns the incarnation to which requests are bound.
    pub fn get_incarnation(&self) -> Incarnation {
        Incarnation::from_revision(self.min_revision)
    }
}

impl Catalog {
    /// Binds a request to the latest known incarnation of the name of `record`, which may be stale. It refuses if
    /// `grant` is limited to another.
    pub fn authorize_database(
        &self,
        grant: &Grant,
        record: &DatabaseRecord,
    ) -> Result<AuthorizedDatabase, Unknown> {
        self.require_membership()?;
        let succession = self.cache.successions.find_succession(record.route.database);
        let first_revision = succession.map_or(0, |succession| succession.incarnation.get_first_revision());
        let min_revision = record.get_confirmed_revision().max(first_revision);
        let incarnation = Incarnation::from_revision(min_revision);
        grant.authorize_incarnation(&record.name, incarnation)?;
        let route = FencedRoute { max_revision: Some(incarnation.get_max_revision()), ..record.route.into() };
        Ok(AuthorizedDatabase { route, min_revision })
    }

    /// Like [`Binding::require_match`], for the `database` that this node knows as `name`. If `binding` names a later
    /// one, the shard decides within `timeout` whether the refusal is final.
    pub async fn require_binding(
        &self,
        grant: &Grant,
        name: &str,
        database: &AuthorizedDatabase,
        binding: Binding,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        if matches!(binding, Binding::Explicit(bound) if bound > database.get_incarnation()) {
            self.confirm_existence(database, timeout).await?;
        }
        if let Some(request_id) = self.find_early_id(grant, name, database, binding)
            && Box::pin(self.is_commit_from_predecessor(database, request_id, timeout)).await?
        {
            Binding::Implied.require_match(grant, name, database.get_incarnation())?;
        }
        Ok(binding.require_match(grant, name, database.get_incarnation())?)
    }

    /// Returns whether [`Self::require_binding`] would succeed without asking the shard.
    pub fn is_binding_satisfied(
        &self,
        grant: &Grant,
        name: &str,
        database: &AuthorizedDatabase,
        binding: Binding,
    ) -> bool {
        binding.require_match(grant, name, database.get_incarnation()).is_ok()
            && self.find_early_id(grant, name, database, binding).is_none()
    }

    /// Returns the UUIDv7 of `binding` if its commit may have been sent to a predecessor of `database`.
    fn find_early_id(
        &self,
        grant: &Grant,
        name: &str,
        database: &AuthorizedDatabase,
        binding: Binding,
    ) -> Option<RequestId> {
        let Binding::Timed(bytes) = binding else { return None };
        if database.get_incarnation() == Incarnation::default() || grant.implies_incarnation(name) {
            return None;
        }
        let successions = &self.cache.successions;
        let succession = (successions.find_succession(database.route.route.database))
            .unwrap_or_else(|| successions.build_stored_succession(database));
        let age_ms = (successions.read_monotonic_us)().saturating_sub(succession.learned_us) / 1000;
        let learned_ms = self.estimate_time_ms().saturating_sub(age_ms);
        let min_time_ms = learned_ms.min(succession.min_id_time_ms.unwrap_or(u64::MAX));
        Some(RequestId::Timed(bytes)).filter(|request_id| request_id.get_time_ms() < Some(min_time_ms))
    }

    /// Returns whether the UUIDv7 `request_id` precedes the deletion before `database`, and would nevertheless execute there.
    async fn is_commit_from_predecessor(
        &self,
        database: &AuthorizedDatabase,
        request_id: RequestId,
        timeout: Duration,
    ) -> Result<bool, RequestError> {
        let creation_time_ms = match self
            .call_fenced_operation(database, &Operation::Describe, timeout)
            .await?
        {
            // A time in the future is from a wrong clock, and must not refuse the retries of later calls.
            Response::Database(status) if status.creation_time_ms <= self.estimate_time_ms() + MARGIN_MS => {
                status.creation_time_ms
            }
            _ => 0,
        };
        // A deletion takes the margin. So a later id overlaps or follows it, and a slightly slow client is not refused.
        let mut min_time_ms = creation_time_ms.saturating_sub(MARGIN_MS);
        // Incarnations that the shard or the catalog has lost may have been deleted later.
        if request_id.get_time_ms() < Some(min_time_ms)
            && let Some(deletion) = self.lifecycle.fetch_last_deletion(database.route.route, timeout).await?
            && Incarnation::from_revision(deletion.revision).get_successor() == database.get_incarnation()
        {
            min_time_ms = min_time_ms.min(deletion.time_ms);
        }
        self.cache.successions.record_min_id_time(database, min_time_ms);
        if request_id.get_time_ms() >= Some(min_time_ms) {
            return Ok(false);
        }
        // The shard answers an id that it knows, as from a restore, without executing it.
        match self.call_fenced_operation(database, &Operation::Lookup(request_id), timeout).await {
            Ok(_) => Ok(false),
            Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::NotSeen => Ok(true),
            Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::RequestIdExpired => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Fails unless `database` exists at a read barrier that its leader passes within `timeout`.
    pub(crate) async fn confirm_existence(
        &self,
        database: &AuthorizedDatabase,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        self.call_fenced_operation(database, &Operation::Describe, timeout).await.map(drop)
    }

    async fn call_fenced_operation(
        &self,
        database: &AuthorizedDatabase,
        operation: &Operation,
        timeout: Duration,
    ) -> OperationResult {
        // Boxed, so that the futures of requests and idle streams stay small.
        let call = Box::pin(self.client.cluster.call_operation(database.route, operation, timeout));
        self.resolve_fenced_result(call.await)
    }

    /// Refuses retryably if `definition` would undo the deletion in `record`, and may have waited in a socket of this node
    /// since before it. Such a request names no incarnation, so it equals a new creation, which must succeed. A deletion
    /// returns only after this interval.
    pub(crate) fn require_receipt_after_deletion(
        &self,
        definition: &DatabaseDefinition,
        record: &DatabaseRecord,
        received_us: u64,
    ) -> Result<(), Unknown> {
        if definition.incarnation.is_none()
            && record.state == DatabaseState::Deleted
            && let Some(succession) = self.cache.successions.find_succession(record.route.database)
            && received_us < succession.learned_us + DELETION_MARGIN.as_micros() as u64
        {
            return Err(build_succession_error());
        }
        Ok(())
    }

    /// Returns whether this node has learned that `database` is deleted.
    pub fn is_database_deleted(&self, database: &AuthorizedDatabase) -> bool {
        let succession = self.cache.successions.find_succession(database.route.route.database);
        succession.is_some_and(|succession| succession.incarnation > database.get_incarnation())
    }

    /// Returns the `result` of a fenced request in the form for its client, and learns from a refusal by the fence.
    pub fn resolve_fenced_result(&self, result: OperationResult) -> OperationResult {
        let Ok(Response::Superseded { database, revision }) = result else { return result };
        self.cache.successions.record_deletion(database, Incarnation::from_revision(revision));
        Err(build_succession_error().into())
    }
}

fn build_succession_error() -> Unknown {
    let message = "the request may have been sent before the latest deletion of a database of this name, so this copy \
                   was refused";
    Unknown::new(UnknownReason::Unavailable, message)
}
