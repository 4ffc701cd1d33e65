//! The client-facing side of a node: HTTP/JSON, gRPC and Deno KV Connect on one port.
//!
//! `connection` terminates TLS, HTTP/1.1 and HTTP/2. Each protocol module translates its requests into calls
//! of [`kuroshio_service`], which authenticates, admits, validates and routes them. The gateway stores nothing durable,
//! so a client may send any request, and any retry, to any node.

mod connection;
mod grpc;
mod http;
mod kv_connect;

use std::sync::Arc;

use axum::response::{IntoResponse, Response};
use kuroshio_catalog::Catalog;
use kuroshio_feed::FeedHub;
use kuroshio_proto::Unknown;
use kuroshio_routing::ClusterClient;
pub use kuroshio_service::{GatewayLimits, GatewayMemory, NodeInspector};
use kuroshio_service::{Service, TokioHost};
use tokio::net::TcpListener;

use crate::connection::{Protocol, RequestHandler};
pub use crate::http::{
    DATABASE_RANKING_PATH, FORCE_RECOVERY_PATH, HttpError, NODE_NONCE_HEADER, NODE_PROOF_HEADER,
    QueryParameters, reply_with_confirmation,
};
pub use crate::kv_connect::KvWritePolicy;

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
/// and returns once the requests in flight are answered or [`GatewayLimits::shutdown_timeout`] has passed.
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
    let service =
        Arc::new(Service::new(Arc::new(TokioHost), cluster, catalog, feeds, inspector.clone(), &limits));
    let router = http::build_router(service.clone(), inspector, allows_anonymous_metrics)
        .merge(grpc::build_router(service.clone(), cluster_id))
        .merge(kv_connect::build_router(service.clone(), kv_write_policy))
        .merge(http::require_cluster_admin(admin_routes, service.clone()));
    // This converts the handlers to routes once, instead of once per request.
    let router = http::add_error_fallbacks(router).with_state(());
    let handler = Arc::new(RequestHandler::new(router, build_refusal, service.clone(), &limits.memory));
    let may_have_proxy = kv_write_policy == KvWritePolicy::RequireRequestId;
    let server =
        connection::serve_connections(listener, handler, tls, may_have_proxy, &service.shutdown, &limits);
    let signal_shutdown = async {
        shutdown.await;
        service.shutdown.cancel();
    };
    let renew_lease = service.shutdown.run_until_cancelled(service.catalog.run_lease_renewal());
    tokio::join!(server, signal_shutdown, renew_lease);
}

fn build_refusal(protocol: Protocol, refusal: Unknown) -> Response {
    match protocol {
        Protocol::Json => HttpError::from(refusal).into_response(),
        Protocol::Grpc => kuroshio_grpc::convert_to_status(refusal).into_http(),
        Protocol::KvConnect => kv_connect::KvError::from(refusal).into_response(),
    }
}
