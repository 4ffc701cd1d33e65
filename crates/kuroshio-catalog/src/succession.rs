//! Keeps a request for a deleted database, or for a replaced secret, from reaching the successor.
//!
//! A request can be delayed after or before its gateway reads it:
//! - The gateway binds each request to one incarnation, and the shard refuses it in any later one. The gateway then
//!   answers `Unavailable`, and binds later requests to the incarnation that the shard has reported.
//! - A paused gateway reads its sockets and the catalog's feed in any order when it resumes. So for [`DRAIN_DURATION`]
//!   after a node has learned of a succession, it refuses changes to the successor. A deletion or rotation returns only
//!   after that time, so the next call of its caller is not refused.
//!
//! A gateway never binds a refused request again, because only the client knows whether it still waits for it.

use std::time::Duration;

use dashmap::DashMap;
use foldhash::fast::RandomState;
use kuroshio_proto::{DatabaseId, FencedRoute, OperationResult, Response, Unknown, UnknownReason};

use crate::{Catalog, DatabaseRecord, Grant, Incarnation};

/// The time within which a running gateway reads the requests that are in its sockets.
pub(crate) const DRAIN_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Succession {
    /// The first incarnation that is not known to be deleted.
    incarnation: Incarnation,
    drain_end_us: u64,
}

/// The latest deletion of each name and rotation of each token of which this process has learned.
pub(crate) struct SuccessionLog {
    read_monotonic_us: Box<dyn Fn() -> u64 + Send + Sync>,
    databases: DashMap<DatabaseId, Succession, RandomState>,
    token_drain_ends_us: DashMap<String, u64, RandomState>,
}

impl SuccessionLog {
    pub(crate) fn new(read_monotonic_us: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        let (databases, token_drain_ends_us) = Default::default();
        Self { read_monotonic_us: Box::new(read_monotonic_us), databases, token_drain_ends_us }
    }

    fn compute_drain_end_us(&self) -> u64 {
        (self.read_monotonic_us)() + DRAIN_DURATION.as_micros() as u64
    }

    /// Records that every incarnation of `database` before `incarnation` is deleted.
    pub(crate) fn record_deletion(&self, database: DatabaseId, incarnation: Incarnation) {
        let succession = Succession { incarnation, drain_end_us: self.compute_drain_end_us() };
        let mut current = self.databases.entry(database).or_insert(succession);
        if current.incarnation < incarnation {
            *current = succession;
        }
    }

    /// Forgets the deletions of `incarnation` and of later ones, which the catalog has lost.
    pub(crate) fn revert_deletions(&self, database: DatabaseId, incarnation: Incarnation) {
        if let Some(mut current) = self.databases.get_mut(&database) {
            current.incarnation = current.incarnation.min(incarnation);
        }
    }

    pub(crate) fn record_rotation(&self, token_id: &str) {
        self.token_drain_ends_us.insert(token_id.into(), self.compute_drain_end_us());
    }

    pub(crate) fn remove_token(&self, token_id: &str) {
        self.token_drain_ends_us.remove(token_id);
    }

    /// Refuses a rotation that was received at `received_us`, if it may have been sent before the latest one.
    pub(crate) fn require_receipt_after_rotation(
        &self,
        token_id: &str,
        received_us: u64,
    ) -> Result<(), Unknown> {
        if self.token_drain_ends_us.get(token_id).is_some_and(|end_us| received_us < *end_us) {
            return Err(build_succession_error(&format!("rotation of token {token_id}")));
        }
        Ok(())
    }

    fn find_succession(&self, database: DatabaseId) -> Option<Succession> {
        self.databases.get(&database).as_deref().copied()
    }
}

fn build_succession_error(event: &str) -> Unknown {
    let message =
        format!("the request may have been sent before the latest {event}, so this copy was refused");
    Unknown::new(UnknownReason::Unavailable, message)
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
        let route = FencedRoute { route: record.route, max_revision: Some(incarnation.get_max_revision()) };
        Ok(AuthorizedDatabase { route, min_revision })
    }

    /// Refuses a change to the name of `record` that was received at the monotonic time `received_us`, if it may have
    /// been sent before the latest deletion. It must follow [`Self::authorize_database`].
    pub fn require_receipt_after_deletion(
        &self,
        record: &DatabaseRecord,
        received_us: u64,
    ) -> Result<(), Unknown> {
        let succession = self.cache.successions.find_succession(record.route.database);
        if succession.is_some_and(|succession| received_us < succession.drain_end_us) {
            return Err(build_succession_error(&format!("deletion of database {:?}", record.name)));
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
        Err(build_succession_error("deletion of a database of this name").into())
    }
}
