//! The inputs of handlers. Their refusals have the JSON form of errors, unlike those of `axum`.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequestParts, Path, Query};
use axum::http::header::CONTENT_ENCODING;
use axum::http::request::Parts;
use axum::http::{HeaderMap, Uri, Version};
use kuroshio_json::{FromJson, parse_metered_json};
use kuroshio_proto::InvalidRequest;
use kuroshio_service::{BodyParser, MAX_BODY_BYTES, ParsedBody, Service, Session};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::reply::HttpError;

/// The session of a request's bearer token.
pub struct Authenticated(pub Session);

impl FromRequestParts<Arc<Service>> for Authenticated {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<Service>) -> Result<Self, HttpError> {
        let mut session = service.open_session(&parts.headers, &parts.extensions).await?;
        session.can_pause_upload = parts.version < Version::HTTP_2;
        require_uncompressed_body(&parts.headers)?;
        Ok(Self(session))
    }
}

/// An uncompressed copy of the request can commit, so the status of the refusal is `unknown`.
fn require_uncompressed_body(headers: &HeaderMap) -> Result<(), HttpError> {
    // Some clients put a character set in this header.
    const COMPRESSION_NAMES: [&str; 5] = ["gzip", "deflate", "br", "zstd", "compress"];
    let Some(encoding) = headers.get(CONTENT_ENCODING) else { return Ok(()) };
    let encoding = String::from_utf8_lossy(encoding.as_bytes()).to_lowercase();
    if !COMPRESSION_NAMES.iter().any(|name| encoding.contains(name)) {
        return Ok(());
    }
    let message = format!("Content-Encoding is `{encoding:.64}`, expected an uncompressed body");
    Err(HttpError::from(InvalidRequest::new(message)).into_unknown())
}

/// The query string of a call on the data of one database.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CallParameters {
    pub incarnation: Option<u64>,
    #[serde(default)]
    pub trace: bool,
}

impl<S: Sync> FromRequestParts<S> for CallParameters {
    type Rejection = HttpError;

    /// A copy of the request with another query string may have committed, so the status of a refusal is `unknown`.
    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, HttpError> {
        Ok(QueryParameters::from_request_parts(parts, state).await.map_err(HttpError::into_unknown)?.0)
    }
}

/// The percent-decoded parameters of the path.
pub struct PathParameters<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for PathParameters<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, HttpError> {
        let path = Path::from_request_parts(parts, state).await;
        Ok(Self(
            path.map_err(|error| HttpError::from(InvalidRequest::new(error.body_text())).into_unknown())?.0,
        ))
    }
}

/// The parameters of the query string.
pub struct QueryParameters<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for QueryParameters<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        Ok(Self(Query::try_from_uri(&parts.uri).map_err(|error| InvalidRequest::new(error.body_text()))?.0))
    }
}

/// Refuses a query string on a route that has no parameters. A copy of the request without it may have committed,
/// so the status is `unknown`.
pub fn require_empty_query(uri: &Uri) -> Result<(), HttpError> {
    let Some(query) = uri.query().filter(|query| !query.is_empty()) else { return Ok(()) };
    let name = query.split(['=', '&']).next().unwrap_or_default();
    let message = format!("the query string has the unknown parameter `{name:.64}`, expected none");
    Err(HttpError::from(InvalidRequest::new(message)).into_unknown())
}

/// Reads and parses `body`, whatever its content type.
pub async fn read_json<T: FromJson + Send + 'static>(
    service: &Service,
    session: &Session,
    body: Body,
) -> Result<ParsedBody<T>, HttpError> {
    parse_body(service, session, body, MAX_BODY_BYTES, parse_metered_json).await
}

/// Like [`read_json`], for a body of at most `max_bytes` in the format that `parse_format` accepts.
pub async fn parse_body<T: Send + 'static>(
    service: &Service,
    session: &Session,
    body: Body,
    max_bytes: usize,
    parse_format: BodyParser<T>,
) -> Result<ParsedBody<T>, HttpError> {
    // The size of a body depends on its spelling, so a shorter copy of the same bundle can commit.
    let content = service
        .read_limited_body(session, body, max_bytes)
        .await
        .map_err(|error| HttpError::from(error).into_unknown())?;
    Ok(service.parse_content(session, content, parse_format).await?)
}
