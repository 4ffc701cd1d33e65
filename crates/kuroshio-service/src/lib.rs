//! The operations of the gateway, independent of the client's protocol.
//!
//! A request passes four steps: [`Service::open_session`] authenticates its token, [`Service::read_body`]
//! admits it, [`Service::resolve_database`] authorizes it for one database, and an operation validates it and
//! sends it to the database's shard. Only validation produces `RequestError::Invalid`. Every other refusal is
//! `Unknown`, because another copy of the request may be in flight.

mod admin;
mod authorization;
mod body;
mod connection_slots;
mod conversion;
mod creation_limits;
mod decoded_size;
mod decoding_limiter;
mod escapes;
pub mod exchange;
mod feed_share;
mod host;
mod limits;
mod message_parts;
mod outcome;
mod page_stream;
mod parsing;
pub mod query;
mod readiness;
mod reply_queue;
pub mod retry_hash;
mod route_changes;
mod send_window;
mod session;
mod shares;
mod shortage;
mod stream_pages;
mod submission;
mod subscription;
mod tag_table;
mod task_set;
pub mod v8;

use std::sync::Arc;
use std::time::Duration;

pub use kuroshio_admission::Reservation;
use kuroshio_catalog::{Access, AuthorizedDatabase, Binding, Catalog};
use kuroshio_feed::FeedHub;
use kuroshio_proto::{Operation, RequestError, Unknown, UnknownReason};
use kuroshio_routing::ClusterClient;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub use self::body::{DatabaseCharge, MAX_BODY_BYTES, get_body_bytes, read_chunk};
pub use self::connection_slots::{ConnectionSlot, OpenCall, SlotTable};
pub use self::conversion::{MAX_INLINE_RESULT_BYTES, convert_result};
pub use self::decoded_size::{measure_bundle_excess, measure_commit_excess};
use self::decoding_limiter::DecodingLimiter;
pub use self::decoding_limiter::StreamLimiter;
pub use self::escapes::{check_escape_bytes, reserve_escapes};
use self::feed_share::FeedShare;
use self::host::KeyedHasher;
pub use self::host::{ServiceHost, TokioHost};
pub use self::limits::{GatewayLimits, GatewayMemory};
pub use self::message_parts::{MessageParts, exceeds_page, take_large_entries};
pub use self::page_stream::PageStream;
pub use self::parsing::{BodyParser, ParsedBody};
pub use self::readiness::{NodeInspector, ReadinessCache};
pub use self::reply_queue::{MIN_REPLY_BYTES, ReplyQueue};
pub use self::send_window::SendWindow;
pub use self::session::Session;
pub use self::shortage::describe_discarded_result;
pub use self::stream_pages::StallPolicy;
pub use self::subscription::FeedPage;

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
    /// The administrative changes in flight. A shutdown closes it, and waits for them.
    pub changes: TaskTracker,
    /// The node's recent readiness.
    pub readiness: ReadinessCache,
    host: Arc<dyn ServiceHost>,
    memory: GatewayMemory,
    stream_stall_timeout: Duration,
    max_database_count: usize,
    name_scan_lock: tokio::sync::Mutex<()>,
    token_hasher: KeyedHasher,
    decoding_limiter: DecodingLimiter,
    feeds: Arc<FeedHub>,
    feed_share: FeedShare,
}

impl Service {
    /// Creates the service of one node.
    pub fn new(
        host: Arc<dyn ServiceHost>,
        cluster: Arc<dyn ClusterClient>,
        catalog: Arc<Catalog>,
        feeds: Arc<FeedHub>,
        inspector: Arc<dyn NodeInspector>,
        limits: &GatewayLimits,
    ) -> Self {
        Self {
            token_hasher: KeyedHasher::new(&*cluster),
            cluster,
            catalog,
            request_timeout: limits.request_timeout,
            shutdown: CancellationToken::new(),
            changes: TaskTracker::new(),
            readiness: ReadinessCache::new(host.clone(), inspector),
            memory: limits.memory.clone(),
            stream_stall_timeout: limits.stream_stall_timeout,
            max_database_count: limits.max_database_count,
            name_scan_lock: Default::default(),
            decoding_limiter: DecodingLimiter::new(host.clone()),
            feeds,
            feed_share: FeedShare::new(host.clone()),
            host,
        }
    }

    /// Returns whether the node is cut off, and then retires the HTTP/2 connection of `window`, so that a load balancer can
    /// choose another node. All of its streams end, because Node.js can hold a call until every stream of a connection with a
    /// GOAWAY has ended.
    pub fn retire_if_cut_off(&self, window: Option<&SendWindow>) -> bool {
        let is_cut_off = self.readiness.is_cut_off();
        if is_cut_off && let Some(window) = window {
            window.get_retirement_token().cancel();
        }
        is_cut_off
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
        let record = self.catalog.resolve_database_as(&session.grant, name).await?;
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

/// Returns the access that a token needs for `operation`.
pub fn get_required_access(operation: &Operation) -> Access {
    match operation {
        Operation::Lookup(_) | Operation::Read(_) | Operation::Changes(_) | Operation::Describe => {
            Access::Read
        }
        _ => Access::Write,
    }
}

fn describe_unexpected_response(expected: &str) -> RequestError {
    Unknown::new(UnknownReason::Unavailable, format!("the shard's reply is not {expected}")).into()
}
