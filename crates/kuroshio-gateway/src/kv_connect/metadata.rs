//! The metadata exchange, with which a client learns the endpoints and the token of the data path.
//!
//! The data path uses the client's own token, so any gateway accepts it and a revocation applies to it. The
//! endpoint URLs are relative, so a client stays with the address and the path prefix that it was given.
//!
//! The endpoint of the writes names an incarnation only if that address does. A client repeats the exchange on its own, and
//! re-sends a write to the new endpoint, so the current incarnation would let a write follow a recreation.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{Extensions, HeaderMap, Uri};
use chrono::DateTime;
use denokv_proto::{DatabaseMetadata, EndpointInfo, MetadataExchangeRequest};
use kuroshio_proto::InvalidRequest;
use kuroshio_service::Service;

use super::{EndpointPath, KvError};

/// The protocol versions, in order of preference.
const SUPPORTED_VERSIONS: [u64; 2] = [3, 2];
/// Clients send about 30 bytes, which are parsed on the event loop.
const MAX_REQUEST_BYTES: usize = 32 << 10;
/// The announced lifetime of the metadata. Clients misbehave with short ones, and nothing expires with it.
const METADATA_LIFETIME_S: u64 = 24 * 3600;

pub(super) async fn exchange_metadata(
    State(service): State<Arc<Service>>,
    Path(EndpointPath { name, incarnation }): Path<EndpointPath>,
    uri: Uri,
    headers: HeaderMap,
    extensions: Extensions,
    body: Body,
) -> Result<Json<DatabaseMetadata>, KvError> {
    let session = service.open_session(&headers, &extensions).await?;
    let database = service.resolve_current_database(&session, &name).await?;
    let route = database.route.route;
    let (content, _reservation) = service.read_limited_body(&session, body, MAX_REQUEST_BYTES).await?;
    let request = serde_json::from_slice::<MetadataExchangeRequest>(&content);
    let client_versions = request.map(|request| request.supported_versions).unwrap_or_default();
    let version = SUPPORTED_VERSIONS
        .into_iter()
        .find(|version| client_versions.contains(version))
        .ok_or_else(|| {
            InvalidRequest::new(format!(
                "expected a JSON body whose supportedVersions has one of {SUPPORTED_VERSIONS:?}"
            ))
        })?;
    let expires_at_s = service.catalog.estimate_time_ms() / 1000 + METADATA_LIFETIME_S;
    let root = vec![".."; uri.path().matches('/').count() - 1].join("/");
    let strong_url = match incarnation {
        None => format!("{root}/kv/{name}"),
        Some(incarnation) => format!("{root}/kv/{name}/incarnations/{incarnation}"),
    };
    Ok(Json(DatabaseMetadata {
        version,
        database_id: uuid::Builder::from_random_bytes(u128::from(route.database.0).to_be_bytes()).into_uuid(),
        endpoints: vec![
            EndpointInfo { url: strong_url.into(), consistency: "strong".into() },
            EndpointInfo { url: format!("{root}/kv/{name}/eventual").into(), consistency: "eventual".into() },
        ],
        token: session.get_token().to_owned().into(),
        expires_at: DateTime::from_timestamp(expires_at_s as i64, 0).unwrap_or_default(),
    }))
}
