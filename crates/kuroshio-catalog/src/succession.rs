//! Keeps a request for a deleted database from reaching the successor.
//!
//! A request can be delayed after or before its gateway reads it:
//! - The gateway binds each request to one incarnation, and the shard refuses it in any later one. The gateway then
//!   answers `Unavailable`, and binds later requests to the incarnation that the shard has reported.
//! - A paused gateway reads its sockets and the catalog's feed in any order when it resumes. So for [`DRAIN_DURATION`]
//!   after a node has learned of a succession, it refuses changes to the successor. A deletion returns only
//!   after that time, so the next call of its caller is not refused.
//!
//! A gateway never binds a refused request again, because only the client knows whether it still waits for it.
//!
//! A client's retry is a new request, and names the time since the start of its call. It is refused for good if the node has
//! learned of a deletion since that start, under a read lease. The lease proves that the deletion had not returned then, so
//! no call that began after the deletion is refused. A node that has learned of it without a lease, after a stall or in an
//! earlier process uses the time of the deletion in the catalog.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use dashmap::DashMap;
use foldhash::fast::RandomState;
use kuroshio_proto::{DatabaseId, FencedRoute, Operation, OperationResult, Response, Unknown, UnknownReason};
use parking_lot::Mutex;

use crate::stall_detector::{StallDetector, TICK_INTERVAL};
use crate::{Catalog, DatabaseRecord, Grant, Incarnation};

/// The time within which a running gateway reads the requests that are in its sockets.
pub(crate) const DRAIN_DURATION: Duration = Duration::from_secs(1);
/// The transit time of a retry, which its elapsed time omits. It is less than [`DRAIN_DURATION`].
const MAX_TRANSIT_US: u64 = 500_000;

#[derive(Clone, Copy, Default)]
struct Succession {
    /// The first incarnation that is not known to be deleted.
    incarnation: Incarnation,
    drain_end_us: u64,
    /// A call that began before this time was concurrent with a deletion, or preceded it.
    min_call_start_us: u64,
    /// The time at which this process last learned of a step of a deletion, with or without a lease.
    learned_us: u64,
}

/// The latest deletion of each name of which this process has learned.
pub(crate) struct SuccessionLog {
    read_monotonic_us: Box<dyn Fn() -> u64 + Send + Sync>,
    databases: DashMap<DatabaseId, Succession, RandomState>,
    lease_end_us: AtomicU64,
    stalls: Mutex<StallDetector>,
    /// The time at which this process loaded its stored copy.
    start_us: u64,
}

impl SuccessionLog {
    pub(crate) fn new(read_monotonic_us: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        let (databases, lease_end_us) = Default::default();
        let start_us = read_monotonic_us();
        Self {
            read_monotonic_us: Box::new(read_monotonic_us),
            databases,

            lease_end_us,
            stalls: Mutex::default(),
            start_us,
        }
    }

    fn compute_drain_end_us(&self) -> u64 {
        (self.read_monotonic_us)() + DRAIN_DURATION.as_micros() as u64
    }

    /// Records that every incarnation of `database` before `incarnation` is deleted.
    pub(crate) fn record_deletion(&self, database: DatabaseId, incarnation: Incarnation) {
        let mut current = self.databases.entry(database).or_default();
        if current.incarnation < incarnation {
            (current.incarnation, current.drain_end_us) = (incarnation, self.compute_drain_end_us());
            self.fence_earlier_calls(&mut current);
        }
    }

    /// Records that the shard has confirmed a pending deletion. Until then, other nodes could reach the database.
    pub(crate) fn record_confirmed_deletion(&self, database: DatabaseId) {
        self.fence_earlier_calls(&mut self.databases.entry(database).or_default());
    }

    fn fence_earlier_calls(&self, succession: &mut Succession) {
        let now_us = (self.read_monotonic_us)();
        succession.learned_us = now_us;
        if now_us < self.lease_end_us.load(Ordering::Acquire)
            && self.stalls.lock().measure_stall_us(now_us) == 0
        {
            succession.min_call_start_us = now_us + MAX_TRANSIT_US;
        }
    }

    /// Records that no deletion which this node does not know can return before `end_us`.
    pub(crate) fn record_lease(&self, end_us: u64) {
        self.lease_end_us.store(end_us, Ordering::Release);
    }

    /// Forgets the deletions of `incarnation` and of later ones, which the catalog has lost.
    pub(crate) fn revert_deletions(&self, database: DatabaseId, incarnation: Incarnation) {
        if let Some(mut current) = self.databases.get_mut(&database) {
            current.incarnation = current.incarnation.min(incarnation);
        }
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
    /// It never returns.
    pub(crate) async fn detect_stalls(&self) {
        loop {
            self.cache.successions.stalls.lock().record_tick(self.client.cluster.read_clock().monotonic_us);
            self.client.cluster.sleep_for(TICK_INTERVAL).await;
        }
    }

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

    /// Refuses a commit or cancellation under a string id, if the name of `database` was deleted during its call. That
    /// began `elapsed_ms` before `received_us`. It must follow [`Self::authorize_database`].
    pub fn require_start_after_deletion(
        &self,
        database: &AuthorizedDatabase,
        operation: &Operation,
        received_us: u64,
        elapsed_ms: u32,
    ) -> Result<(), Unknown> {
        if elapsed_ms > 0
            && let Operation::Commit { request_id, .. } | Operation::Cancel(request_id) = operation
            && request_id.get_time_ms().is_none()
        {
            let elapsed_us = u64::from(elapsed_ms) * 1000;
            if self.is_deleted_during_call(database, received_us, elapsed_us)? {
                let message = format!(
                    "a database of this name was deleted within elapsed_ms {elapsed_ms}, and may have executed an earlier attempt"
                );
                return Err(Unknown::new(UnknownReason::Conflict, message));
            }
            // The next attempt does not wait in a socket, and gets a final answer.
            let stall_us = self.cache.successions.stalls.lock().measure_stall_us(received_us);
            if stall_us > 0 && self.is_deleted_during_call(database, received_us, elapsed_us + stall_us)? {
                return Err(build_succession_error("deletion of a database of this name"));
            }
        }
        Ok(())
    }

    /// Fails retryably if the answer depends on a time that the feed has not delivered, or that is in the future.
    fn is_deleted_during_call(
        &self,
        database: &AuthorizedDatabase,
        received_us: u64,
        elapsed_us: u64,
    ) -> Result<bool, Unknown> {
        let (id, incarnation) = (database.route.route.database, database.get_incarnation());
        let succession = self.cache.successions.find_succession(id);
        if succession
            .is_some_and(|succession| received_us.saturating_sub(elapsed_us) < succession.min_call_start_us)
        {
            return Ok(true);
        }
        // A wrong wall clock thus affects only the calls that began before this process learned of the deletion.
        let learned_us =
            succession.map_or(self.cache.successions.start_us, |succession| succession.learned_us);
        if incarnation == Incarnation::default() || received_us >= learned_us + elapsed_us + MAX_TRANSIT_US {
            return Ok(false);
        }
        match self.cache.find_deletion_time_ms(id, incarnation) {
            Some(deletion_ms) if deletion_ms > self.estimate_time_ms() + MAX_TRANSIT_US / 1000 => {
                Err(build_succession_error(
                    "deletion of a database of this name, whose time is ahead of this node's clock",
                ))
            }
            Some(deletion_ms) => {
                let queued_us = self.client.cluster.read_clock().monotonic_us.saturating_sub(received_us);
                Ok(self.estimate_time_ms() < deletion_ms + (queued_us + elapsed_us + MAX_TRANSIT_US) / 1000)
            }
            None if succession.is_some() => {
                Err(build_succession_error("deletion of a database of this name"))
            }
            // An earlier release has deleted it.
            None => Ok(false),
        }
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
