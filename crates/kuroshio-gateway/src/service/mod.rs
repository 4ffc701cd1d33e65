//! The operations of the gateway, independent of the client's protocol.
//!
//! A request passes four steps: [`Service::open_session`] authenticates its token, [`Service::reserve_bytes`]
//! admits it, [`Service::resolve_route`] authorizes it for one database, and an operation validates it and
//! sends it to the database's shard. Only validation produces `RequestError::Invalid`. Every other refusal is
//! `Unknown`, because another copy of the request may be in flight.

mod admin;
mod body;
mod budget;
mod feed_tail;
mod session;
mod subscription;

use std::sync::Arc;
use std::time::Duration;

use kuroshio_control::{Access, Catalog};
use kuroshio_proto::{
    Bundle, ChangesRequest, ChangesResponse, Operation, Outcome, ReadRequest, ReadResponse, RequestError,
    RequestId, Response, Route, Unknown, UnknownReason,
};
use kuroshio_routing::ClusterClient;
use tokio_util::sync::CancellationToken;

use self::budget::ByteBudget;
pub use self::budget::Reservation;
use self::feed_tail::FeedTails;
pub use self::feed_tail::SharedEvent;
pub use self::session::Session;
pub use self::subscription::{FeedPage, Subscription};
use crate::GatewayLimits;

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
    feed_tails: FeedTails,
}

impl Service {
    /// Creates the service of one node.
    pub fn new(cluster: Arc<dyn ClusterClient>, catalog: Arc<Catalog>, limits: &GatewayLimits) -> Self {
        Self {
            cluster,
            catalog,
            request_timeout: limits.request_timeout,
            shutdown: CancellationToken::new(),
            budget: Arc::new(ByteBudget::new(limits.max_in_flight_bytes)),
            feed_tails: FeedTails::default(),
        }
    }

    /// Counts `size_bytes` against the session's share of the bytes in flight until the result is dropped.
    pub fn reserve_bytes(&self, session: &Session, size_bytes: usize) -> Result<Reservation, Unknown> {
        Reservation::new(self.budget.clone(), &session.grant, size_bytes)
    }

    /// Authorizes `access` to the database `name` and locates it. It waits only if the name is not cached.
    pub async fn resolve_route(
        &self,
        session: &Session,
        name: &str,
        access: Access,
    ) -> Result<Route, RequestError> {
        session.authorize_access(name, access)?;
        Ok(self.catalog.resolve_database(name).await?.route)
    }

    /// Validates and commits `bundle`, or returns the recorded outcome of `request_id`.
    pub async fn commit_bundle(
        &self,
        route: Route,
        request_id: RequestId,
        bundle: Bundle,
    ) -> Result<Outcome, RequestError> {
        bundle.validate_limits()?;
        self.fetch_outcome(route, &Operation::new_commit(request_id, bundle)).await
    }

    /// Performs an `operation` that an outcome answers: a validated `Commit`, a `Cancel` or a `Lookup`.
    pub async fn fetch_outcome(&self, route: Route, operation: &Operation) -> Result<Outcome, RequestError> {
        match self.cluster.call_operation(route, operation, self.request_timeout).await? {
            Response::Outcome(outcome) => Ok(outcome),
            _ => Err(describe_unexpected_response("an outcome")),
        }
    }

    /// Validates and performs a read.
    pub async fn read_entries(
        &self,
        route: Route,
        request: ReadRequest,
    ) -> Result<ReadResponse, RequestError> {
        request.validate_limits()?;
        match self.cluster.call_operation(route, &Operation::Read(request), self.request_timeout).await? {
            Response::Read(response) => Ok(response),
            _ => Err(describe_unexpected_response("a read result")),
        }
    }

    /// Reads one page of the change feed from the shard itself.
    async fn fetch_changes(
        &self,
        name: &str,
        request: ChangesRequest,
    ) -> Result<ChangesResponse, RequestError> {
        let route = self.catalog.resolve_database(name).await?.route;
        match self.cluster.call_operation(route, &Operation::Changes(request), self.request_timeout).await? {
            Response::Changes(response) => Ok(response),
            _ => Err(describe_unexpected_response("a page of changes")),
        }
    }
}

fn describe_unexpected_response(expected: &str) -> RequestError {
    Unknown::new(UnknownReason::Unavailable, format!("the shard's reply is not {expected}")).into()
}
