//! Authorizes the requests for a status or the metrics.
//!
//! A node without a token lease cannot tell a current token from one that was revoked or retired since. It then reveals only
//! what `/readyz` tells everyone, unless the admin token comes with a proof of the node's key.

use std::time::Duration;

use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderValue, Method};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use kuroshio_catalog::Access;
use kuroshio_proto::{Unknown, UnknownReason};
use kuroshio_service::{NodeInspector, Service, Session};
use tokio::time::timeout;

use super::extract::require_empty_query;
use super::reply::{HttpError, HttpResult};
use super::{DATABASE_RANKING_PATH, METRICS_PATH, NODE_PROOF_HEADER};

/// In the refusal of a status, the nonce for [`NODE_PROOF_HEADER`].
pub const NODE_NONCE_HEADER: &str = "kuroshio-node-nonce";
/// Below the timeouts of `kuroshio status` and of a scrape.
const LEASE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn is_monitoring_request(request: &Request) -> bool {
    let path = request.uri().path();
    request.method() == Method::GET && (path == METRICS_PATH || path.ends_with("/status"))
}

pub(super) fn reply_with_metrics(text: String) -> Response {
    ([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text).into_response()
}

/// Returns the reply to a token that the node cannot verify.
fn reply_with_health(inspector: &dyn NodeInspector, path: &str) -> Response {
    if path == METRICS_PATH {
        return reply_with_metrics(inspector.render_health_metrics());
    }
    let causes = inspector.get_readiness().err().map(|causes| format!(": {causes}")).unwrap_or_default();
    let message = format!(
        "this node reaches no shard with a quorum{causes}. It cannot verify the token, so its status needs the admin token \
         and a {NODE_PROOF_HEADER} from the node's current key"
    );
    let mut response = HttpError::from(Unknown::new(UnknownReason::Unavailable, message)).into_response();
    let nonce = HeaderValue::from_str(inspector.get_proof_nonce()).expect("the nonce is ASCII");
    response.headers_mut().insert(NODE_NONCE_HEADER, nonce);
    response
}

pub(super) async fn run_monitoring_request(
    service: &Service,
    session: Result<Session, HttpError>,
    request: Request,
    next: Next,
) -> HttpResult {
    let (inspector, path) = (service.readiness.get_inspector(), request.uri().path());
    let session = match session {
        // A node without a quorum may also lack a copy of the catalog, or a confirmed time for an expiry.
        Err(error) if path == METRICS_PATH && error.0.get_status_code() == 503 => {
            return Ok(reply_with_health(inspector, path));
        }
        session => session?,
    };
    session.authorize_access("*", Access::Monitor)?;
    if path != METRICS_PATH && path != DATABASE_RANKING_PATH {
        require_empty_query(request.uri())?;
    }
    let proof = request.headers().get(NODE_PROOF_HEADER).map(HeaderValue::as_bytes);
    if session.grant.is_cluster_admin() && inspector.permits_inspection(proof) {
        let response = next.run(request).await;
        service.verify_session(&session)?;
        return Ok(response);
    }
    // The sender of a proof has the key, and needs only the nonce.
    let lease_timeout = if proof.is_some() { Duration::ZERO } else { LEASE_TIMEOUT };
    match timeout(lease_timeout, service.verify_leased_session(&session)).await {
        Ok(Ok(())) => Ok(service.authorize_result(&session, Ok(next.run(request).await)).await?),
        Ok(Err(error)) => Err(error.into()),
        Err(_) => Ok(reply_with_health(inspector, path)),
    }
}
