//! The HTTP/JSON API (`docs/reference/api.md`). Every reply under `/v1`, and every error, is a JSON object.

mod batch;
mod changes;
mod data;
mod databases;
mod extract;
mod monitoring;
mod page_text;
mod read_text;
mod reply;
mod status_page;
mod tokens;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{Method, Uri};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::IntoResponse;
use axum::routing::{delete, get, post, put};
use kuroshio_grpc::PENALTY_HEADER;
use kuroshio_json::ErrorReply;
use kuroshio_proto::{Unknown, UnknownReason};
use kuroshio_service::{NodeInspector, Service};

pub use self::extract::QueryParameters;
use self::extract::{Authenticated, require_empty_query};
pub use self::monitoring::NODE_NONCE_HEADER;
use self::monitoring::{is_monitoring_request, reply_with_metrics, run_monitoring_request};
pub use self::reply::{HttpError, LINES_MEDIA_TYPE, reply_with_confirmation};
use self::reply::{HttpResult, reply_with_object};

/// The route of an override. It needs a token lease, unless the request has [`NODE_PROOF_HEADER`].
pub const FORCE_RECOVERY_PATH: &str = "/v1/node/force-recovery";
/// Below the 5 s after which a command line without [`NODE_PROOF_HEADER`] gives up.
const OVERRIDE_LEASE_TIMEOUT: Duration = Duration::from_secs(3);
/// Proves that the sender of an override, or of a request for a status, has the node's private key.
pub const NODE_PROOF_HEADER: &str = "kuroshio-node-proof";
const METRICS_PATH: &str = "/metrics";
/// The only route of the node that has a query string.
pub const DATABASE_RANKING_PATH: &str = "/v1/cluster/databases/status";

/// Builds the routes of the API and of the node's probes.
pub fn build_router(
    service: Arc<Service>,
    inspector: Arc<dyn NodeInspector>,
    allows_anonymous_metrics: bool,
) -> Router {
    let mut metrics = Router::new().route(METRICS_PATH, get(get_metrics)).with_state(inspector.clone());
    if !allows_anonymous_metrics {
        metrics = require_cluster_admin(metrics, service.clone());
    }
    let probes = Router::new()
        .route("/healthz", get(get_liveness))
        .route("/readyz", get(get_readiness))
        .with_state(inspector);
    Router::new()
        .route("/v1/batch", post(batch::run_batch))
        .route("/v1/databases", post(databases::create_databases))
        .route("/v1/databases/{name}", get(databases::describe_database))
        .route("/v1/databases/{name}/incarnation", get(data::get_incarnation))
        .route("/v1/tokens", get(tokens::list_tokens).post(tokens::create_token))
        .route("/v1/tokens/confirm", post(tokens::confirm_tokens))
        .route("/v1/tokens/{id}", delete(tokens::revoke_token).get(tokens::describe_token))
        .route("/v1/tokens/{id}/rotate", post(tokens::rotate_token))
        .route_layer(from_fn(async |request: Request, next: Next| {
            require_empty_query(request.uri())?;
            HttpResult::Ok(next.run(request).await)
        }))
        // The following handlers parse their query string.
        .route("/v1/databases/{name}/commit", post(data::commit_bundle::<kuroshio_json::CommitRequest>))
        .route("/v1/databases/{name}/erase", post(data::commit_bundle::<data::EraseRequest>))
        .route("/v1/databases/{name}/cancel", post(data::cancel_request))
        .route("/v1/databases/{name}/requests/{*request_id}", get(data::look_up_request))
        .route("/v1/databases/{name}/read", post(data::read_entries))
        .route("/v1/databases", get(databases::list_databases))
        .route("/v1/databases/{name}", put(databases::put_database).delete(databases::delete_database))
        .route("/v1/databases/{name}/move", post(databases::move_database))
        .route("/v1/databases/{name}/changes", get(changes::get_changes).post(changes::get_changes))
        .with_state(service)
        .merge(probes)
        .merge(metrics)
        .merge(status_page::build_router())
}

/// Refuses the requests to `router` that do not carry the admin token. A token that may monitor every database
/// suffices to get a status or the metrics, so that a dashboard needs no access to data.
pub fn require_cluster_admin(router: Router, service: Arc<Service>) -> Router {
    if !router.has_routes() {
        return router;
    }
    router.route_layer(from_fn_with_state(service, run_admin_request))
}

async fn run_admin_request(
    State(service): State<Arc<Service>>,
    session: Result<Authenticated, HttpError>,
    request: Request,
    next: Next,
) -> HttpResult {
    let session = session.map(|Authenticated(session)| session);
    if is_monitoring_request(&request) {
        return run_monitoring_request(&service, session, request, next).await;
    }
    let (session, path) = (session?, request.uri().path());
    session.authorize_cluster_admin()?;
    if path != METRICS_PATH && path != DATABASE_RANKING_PATH {
        require_empty_query(request.uri())?;
    }
    if request.method().is_safe() {
        let response = next.run(request).await;
        service.verify_session(&session)?;
        return Ok(service.authorize_result(&session, Ok(response)).await?);
    }
    // An operator must be able to recover a node that reaches no quorum, and a test to heal it. The route verifies the proof.
    let needs_lease = match path {
        FORCE_RECOVERY_PATH => !request.headers().contains_key(NODE_PROOF_HEADER),
        _ => !path.starts_with("/v1/node/"),
    };
    if needs_lease && path == FORCE_RECOVERY_PATH {
        let lease = service.verify_leased_session(&session);
        tokio::time::timeout(OVERRIDE_LEASE_TIMEOUT, lease).await.unwrap_or_else(|_| {
            let message = format!(
                "this node reaches no shard with a quorum, so an override needs {NODE_PROOF_HEADER}; use the \
                 `kuroshio force-recovery` of this node's release"
            );
            Err(Unknown::new(UnknownReason::Unavailable, message))
        })?;
    }
    let (head, body) = request.into_parts();
    let (content, _reservation) = service.read_body(&session, body).await?;
    let change = async { Ok(next.run(Request::from_parts(head, content.into())).await) };
    Ok(if needs_lease { service.perform_change(&session, change).await } else { change.await }?)
}

/// Answers unknown paths and methods of `router` in the JSON form of errors.
pub fn add_error_fallbacks(router: Router) -> Router {
    let refuse_with = |status_code, reason| {
        move |method: Method, uri: Uri| async move {
            let message = format!("the API has no operation {method} {:.256}", uri.path());
            HttpError(ErrorReply::Misdirected { status_code, reason, message })
        }
    };
    router
        .method_not_allowed_fallback(refuse_with(405, "method_not_allowed"))
        .fallback(refuse_with(404, "route_not_found"))
}

async fn get_liveness(State(inspector): State<Arc<dyn NodeInspector>>) -> impl IntoResponse {
    let headers = [(PENALTY_HEADER, inspector.get_client_penalty_ms())];
    (headers, reply_with_object(|object| object.add_field("status", "ok")))
}

async fn get_readiness(State(inspector): State<Arc<dyn NodeInspector>>) -> HttpResult {
    inspector.get_readiness().map_err(|cause| Unknown::new(UnknownReason::Unavailable, cause))?;
    Ok(reply_with_object(|object| object.add_field("status", "ready")))
}

async fn get_metrics(State(inspector): State<Arc<dyn NodeInspector>>) -> impl IntoResponse {
    reply_with_metrics(inspector.render_metrics())
}
