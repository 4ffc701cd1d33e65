//! The client-facing side of a node: HTTP/JSON, gRPC and Deno KV Connect on one port.
//!
//! `connection` terminates TLS, HTTP/1.1 and HTTP/2. Each protocol module translates its requests into calls
//! of [`service`], which authenticates, admits, validates and routes them. The gateway stores nothing durable,
//! so a client may send any request, and any retry, to any node.

mod connection;
mod grpc;
mod http;
mod kv_connect;
mod readiness;
pub mod service;

use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderName;
use kuroshio_budget::ByteBudget;
use kuroshio_catalog::Catalog;
use kuroshio_feed::{FeedHub, FeedMemory};
use kuroshio_routing::ClusterClient;
use tokio::net::TcpListener;

pub use crate::http::{HttpError, reply_with_confirmation};
pub use crate::kv_connect::KvWritePolicy;
use crate::service::Service;

/// The header of every response that streams events. Without it, nginx holds them until its buffer is full.
const UNBUFFERED_HEADER: (HeaderName, &str) = (HeaderName::from_static("x-accel-buffering"), "no");
/// Holds the reservation of a full page of the feed beside the pages of other streams.
const MIN_STREAM_PAGE_BUDGET_BYTES: usize = 24 << 20;
/// Holds 3,500 concurrent calls of one token, or the unread input of a whole HTTP/2 connection.
const MIN_OPEN_REQUEST_BUDGET_BYTES: usize = 32 << 20;
/// Holds a full page of the feed with its encodings.
const MIN_FEED_TAIL_BUDGET_BYTES: usize = 16 << 20;
const ANONYMOUS_BUDGET_BYTES: usize = 4 << 20;

/// The node's view of itself, for `/readyz` and `/metrics`.
pub trait NodeInspector: Send + Sync {
    /// Returns the cause if the node is not ready to serve.
    fn get_readiness(&self) -> Result<(), String>;

    /// Returns whether neither the node nor any of its replicas is ready, so that its clients should use another node.
    fn is_cut_off(&self) -> bool;

    /// Returns the time that the SDKs add to this gateway's measured latency. They avoid one that is 20 ms slower than others.
    fn get_client_penalty_ms(&self) -> u32 {
        0
    }

    /// Returns the node's metrics in the Prometheus text format.
    fn render_metrics(&self) -> String;
}

/// The memory budgets of one gateway.
#[derive(Debug, Clone)]
pub struct GatewayMemory {
    /// Requests in flight, and results that are expected or unsent. Further requests are refused with `overloaded`.
    pub in_flight: Arc<ByteBudget>,
    /// The pages of event streams and watches that are expected or unsent. Pages shrink as it fills, and then wait.
    pub stream_pages: Arc<ByteBudget>,
    /// The feed events that subscribers share. Further subscribers read from the shards.
    pub feed_tails: Arc<ByteBudget>,
    /// The heads, tasks, unread input and other unsent replies of open requests. Further requests are refused.
    pub open_requests: Arc<ByteBudget>,
    /// The same for event streams, watches and feed polls, which can stay open indefinitely.
    pub feed_requests: Arc<ByteBudget>,
    /// The same for all requests without a token that this node knows.
    pub anonymous_requests: Arc<ByteBudget>,
}

impl GatewayMemory {
    /// Gives `stream_pages`, `open_requests` and `feed_requests` half of `max_in_flight_bytes` each, and `feed_tails` a quarter.
    pub fn new(max_in_flight_bytes: usize) -> Self {
        let stream_page_bytes = (max_in_flight_bytes / 2).max(MIN_STREAM_PAGE_BUDGET_BYTES);
        let open_request_bytes = (max_in_flight_bytes / 2).max(MIN_OPEN_REQUEST_BUDGET_BYTES);
        Self {
            in_flight: ByteBudget::new("the gateway's requests and results", max_in_flight_bytes),
            stream_pages: ByteBudget::new("the gateway's unsent stream pages", stream_page_bytes),
            feed_tails: ByteBudget::new(
                "the gateway's feed tails",
                (max_in_flight_bytes / 4).max(MIN_FEED_TAIL_BUDGET_BYTES),
            ),
            open_requests: ByteBudget::new("the gateway's open requests", open_request_bytes),
            feed_requests: ByteBudget::new("the gateway's open feed requests", open_request_bytes),
            anonymous_requests: ByteBudget::new(
                "the gateway's requests without a known token",
                ANONYMOUS_BUDGET_BYTES,
            ),
        }
    }

    /// Returns the budgets that the node's [`FeedHub`] uses.
    pub fn share_feed_memory(&self) -> FeedMemory {
        FeedMemory { windows: self.feed_tails.clone(), pages: self.stream_pages.clone() }
    }

    /// Returns the sum of all reservations.
    pub fn get_reserved_bytes(&self) -> usize {
        let budgets = [
            &self.in_flight,
            &self.stream_pages,
            &self.feed_tails,
            &self.open_requests,
            &self.feed_requests,
            &self.anonymous_requests,
        ];
        budgets.into_iter().map(|budget| budget.get_reserved_bytes()).sum()
    }
}

/// The resource limits of one gateway.
#[derive(Debug, Clone)]
pub struct GatewayLimits {
    /// The memory beyond that of idle connections.
    pub memory: GatewayMemory,
    /// The number of open client connections at which a new one evicts the oldest that no token protects.
    pub max_connection_count: usize,
    /// The database names, with those of deleted databases, that tokens other than the admin token share.
    pub max_database_count: usize,
    /// The time after which a request that no shard has answered is `unknown`.
    pub request_timeout: Duration,
    /// The time for which a shutdown waits for requests in flight.
    pub shutdown_timeout: Duration,
}

impl Default for GatewayLimits {
    fn default() -> Self {
        Self {
            memory: GatewayMemory::new(256 << 20),
            max_connection_count: 100_000,
            max_database_count: 200_000,
            request_timeout: Duration::from_secs(10),
            shutdown_timeout: Duration::from_secs(3),
        }
    }
}

/// What a gateway needs from its node.
pub struct GatewayContext {
    /// The random id that the cluster got at its founding.
    pub cluster_id: String,
    /// Routes requests to shards.
    pub cluster: Arc<dyn ClusterClient>,
    /// Maps names to databases and tokens to grants.
    pub catalog: Arc<Catalog>,
    /// Follows change feeds for all subscribers of the node.
    pub feeds: Arc<FeedHub>,
    /// Answers `/readyz` and `/metrics`.
    pub inspector: Arc<dyn NodeInspector>,
    /// Whether `/metrics` needs no token.
    pub allows_anonymous_metrics: bool,
    /// The clients from which KV Connect accepts a write without a request id.
    pub kv_write_policy: KvWritePolicy,
    /// If set, clients must use TLS. The gateway sets the ALPN protocols.
    pub tls: Option<Arc<rustls::ServerConfig>>,
    /// More routes for the same port, for the admin token. A token that may monitor every database can also
    /// `GET` those that end in `/status`.
    pub admin_routes: axum::Router,
    /// The resource limits.
    pub limits: GatewayLimits,
}

/// Serves clients on `listener` until `shutdown` completes. It then stops accepting, ends open streams cleanly,
/// and returns once the requests in flight are answered or `shutdown_timeout` has passed.
pub async fn serve_clients(
    listener: TcpListener,
    context: GatewayContext,
    shutdown: impl Future<Output = ()>,
) {
    let GatewayContext {
        cluster_id,
        cluster,
        catalog,
        feeds,
        inspector,
        allows_anonymous_metrics,
        kv_write_policy,
        tls,
        admin_routes,
        limits,
    } = context;
    let service = Arc::new(Service::new(cluster, catalog, feeds, &limits));
    let readiness = Arc::new(readiness::ReadinessCache::new(inspector.clone()));
    let router = http::build_router(service.clone(), inspector, allows_anonymous_metrics)
        .merge(grpc::build_router(service.clone(), cluster_id, readiness.clone()))
        .merge(kv_connect::build_router(service.clone(), kv_write_policy, readiness))
        .merge(http::require_cluster_admin(admin_routes, service.clone()));
    // This converts the handlers to routes once, instead of once per request.
    let router = http::add_error_fallbacks(router).with_state(());
    let handler = Arc::new(connection::RequestHandler::new(router, service.clone(), &limits.memory));
    let server = connection::serve_connections(listener, handler, tls, &service.shutdown, &limits);
    let signal_shutdown = async {
        shutdown.await;
        service.shutdown.cancel();
    };
    let renew_lease = service.shutdown.run_until_cancelled(service.catalog.run_lease_renewal());
    tokio::join!(server, signal_shutdown, renew_lease);
}
