//! The operations of the gateway, independent of the client's protocol.
//!
//! A request passes four steps: [`Service::open_session`] authenticates its token, [`Service::reserve_bytes`]
//! admits it, [`Service::resolve_database`] authorizes it for one database, and an operation validates it and
//! sends it to the database's shard. Only validation produces `RequestError::Invalid`. Every other refusal is
//! `Unknown`, because another copy of the request may be in flight.

mod admin;
mod authorization;
mod body;
mod caller_memory;
mod conversion;
mod creation_limits;
mod decoded_size;
mod decoding_limiter;
mod escapes;
pub(crate) mod exchange;
mod message_parts;
mod open_requests;
mod outcome;
mod outcome_queue;
mod page_stream;
pub mod query;
mod reply_queue;
mod route_changes;
mod session;
mod stream_pages;
mod submission;
mod subscription;
mod tag_table;
mod task_set;

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use kuroshio_budget::ByteBudget;
pub use kuroshio_budget::Reservation;
use kuroshio_catalog::{Access, AuthorizedDatabase, Binding, Catalog, Grant};
use kuroshio_feed::FeedHub;
use kuroshio_proto::{Operation, RequestError, Unknown, UnknownReason};
use kuroshio_routing::ClusterClient;
use tokio_util::sync::CancellationToken;

pub(crate) use self::body::{DatabaseCharge, MAX_BODY_BYTES, get_body_bytes, read_chunk};
pub use self::conversion::{MAX_INLINE_RESULT_BYTES, convert_result};
pub(crate) use self::decoded_size::{measure_bundle_excess, measure_commit_excess};
use self::decoding_limiter::DecodingLimiter;
pub(crate) use self::decoding_limiter::StreamLimiter;
pub(crate) use self::escapes::{check_escape_bytes, reserve_escapes};
pub(crate) use self::message_parts::{MessageParts, exceeds_page, take_large_entries};
use self::outcome_queue::OutcomeQueues;
pub use self::page_stream::PageStream;
use self::query::WaitQueues;
pub use self::session::Session;
use self::stream_pages::StreamMemory;
pub use self::subscription::FeedPage;
use crate::limits::GatewayLimits;

/// The writes whose outcomes wait for memory hold at most one part in this many of it, so that they do not block each other.
const DEFERRED_WRITE_DIVISOR: usize = 8;

/// The state that all client connections of a node share.
pub struct Service {
    /// Routes requests to shards.
    pub cluster: Arc<dyn ClusterClient>,
    /// Maps names to databases and tokens to grants.
    pub catalog: Arc<Catalog>,
    /// The `timeout` of every submission to `cluster`.
    pub request_timeout: Duration,
    /// Cancelled when the node begins to shut down. Open streams then end cleanly.
    pub shutdown: CancellationToken,
    budget: Arc<ByteBudget>,
    /// Limits the part of `budget` that the writes of batches hold while their outcomes wait.
    deferred_writes: Arc<ByteBudget>,
    open_requests: Arc<ByteBudget>,
    feed_requests: Arc<ByteBudget>,
    anonymous_requests: Arc<ByteBudget>,
    max_database_count: usize,
    name_scan_lock: tokio::sync::Mutex<()>,
    token_hasher: RandomState,
    decoding_limiter: DecodingLimiter,
    wait_queues: WaitQueues,
    outcome_queues: OutcomeQueues,
    stream_memory: StreamMemory,
    feeds: Arc<FeedHub>,
}

impl Service {
    /// Creates the service of one node.
    pub fn new(
        cluster: Arc<dyn ClusterClient>,
        catalog: Arc<Catalog>,
        feeds: Arc<FeedHub>,
        limits: &GatewayLimits,
    ) -> Self {
        Self {
            cluster,
            catalog,
            request_timeout: limits.request_timeout,
            shutdown: CancellationToken::new(),
            budget: limits.memory.in_flight.clone(),
            deferred_writes: ByteBudget::new(
                "the deferred writes",
                limits.memory.in_flight.get_max_bytes() / DEFERRED_WRITE_DIVISOR,
            ),
            open_requests: limits.memory.open_requests.clone(),
            feed_requests: limits.memory.feed_requests.clone(),
            anonymous_requests: limits.memory.anonymous_requests.clone(),
            max_database_count: limits.max_database_count,
            name_scan_lock: Default::default(),
            token_hasher: RandomState::new(),
            decoding_limiter: DecodingLimiter::new(),
            wait_queues: WaitQueues::new(),
            outcome_queues: OutcomeQueues::default(),
            stream_memory: StreamMemory::new(limits.memory.stream_pages.clone()),
            feeds,
        }
    }

    /// Counts `size_bytes` against the session's share of the bytes in flight until the result is dropped.
    pub fn reserve_bytes(&self, session: &Session, size_bytes: usize) -> Result<Reservation, Unknown> {
        let mut reservation = self.create_reservation(session);
        reservation.add_bytes(size_bytes)?;
        Ok(reservation)
    }

    /// Returns an empty reservation in the session's share. Only the whole budget limits the admin token.
    pub fn create_reservation(&self, session: &Session) -> Reservation {
        self.budget.create_reservation(self.identify_holder(&session.grant))
    }

    fn identify_holder(&self, grant: &Grant) -> Option<u64> {
        match grant {
            Grant::ClusterAdmin => None,
            // The requests of a replaced secret must not use the share of its successor.
            Grant::Scoped(token) => Some(self.token_hasher.hash_one((&token.id, token.issued_at_ms))),
        }
    }

    /// Authorizes `access` to the database `name` and locates it. It waits only if the name is not cached, or to
    /// confirm a refusal.
    pub async fn resolve_database(
        &self,
        session: &Session,
        name: &str,
        access: Access,
    ) -> Result<AuthorizedDatabase, RequestError> {
        session.authorize_access(name, access)?;
        let record = self.catalog.resolve_database(name).await?;
        let result = self.authorize_database(session, &record);
        self.catalog.confirm_refusal(&session.grant, result.map_err(RequestError::from)).await
    }

    /// Like [`Self::resolve_database`], only for an incarnation that `binding` reaches.
    pub async fn resolve_bound_database(
        &self,
        session: &Session,
        name: &str,
        access: Access,
        binding: Binding,
    ) -> Result<AuthorizedDatabase, RequestError> {
        let database = self.resolve_database(session, name, access).await?;
        self.require_binding(session, name, &database, binding).await?;
        Ok(database)
    }

    /// Refuses unless `binding` reaches the `database` that [`Self::resolve_database`] has returned for `name`.
    pub async fn require_binding(
        &self,
        session: &Session,
        name: &str,
        database: &AuthorizedDatabase,
        binding: Binding,
    ) -> Result<(), RequestError> {
        self.catalog.require_binding(&session.grant, name, database, binding, self.request_timeout).await
    }

    /// Returns a database whose deletion has not returned, so that a client can bind its next calls to it. It asks the
    /// leader only if this node has no read lease.
    pub async fn resolve_current_database(
        &self,
        session: &Session,
        name: &str,
    ) -> Result<AuthorizedDatabase, RequestError> {
        let database = self.resolve_database(session, name, Access::Read).await?;
        let result = self.catalog.acquire_read_lease(&database, self.request_timeout).await;
        self.authorize_result(session, result.map(|()| database)).await
    }
}

pub(crate) fn get_required_access(operation: &Operation) -> Access {
    match operation {
        Operation::Lookup(_) | Operation::Read(_) | Operation::Changes(_) => Access::Read,
        _ => Access::Write,
    }
}

fn describe_unexpected_response(expected: &str) -> RequestError {
    Unknown::new(UnknownReason::Unavailable, format!("the shard's reply is not {expected}")).into()
}
