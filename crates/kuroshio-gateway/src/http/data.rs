//! Commits, their recorded outcomes, and reads.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use kuroshio_control::Access;
use kuroshio_json::{CommitRequest, Element, FromJson, ReadReply, format_json};
use kuroshio_proto::{InvalidRequest, Operation, ReadRequest};

use super::extract::{PathParameters, read_json};
use super::reply::{HttpError, HttpResult, reply_with_json, reply_within_budget};
use crate::service::{Service, Session};

pub async fn commit_bundle(
    State(service): State<Arc<Service>>,
    session: Session,
    PathParameters(name): PathParameters<String>,
    body: Body,
) -> HttpResult {
    let route = service.resolve_database(&session, &name, Access::Write).await?.route;
    let (CommitRequest { request_id, bundle }, _reservation) = read_json(&service, &session, body).await?;
    let request_id = request_id
        .ok_or_else(|| InvalidRequest::new("the document lacks the required field `request_id`"))?;
    Ok(reply_with_json(&service.commit_bundle(route, request_id, bundle).await?))
}

struct CancelRequest {
    request_id: String,
}

impl FromJson for CancelRequest {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        Ok(Self { request_id: element.parse_object(&["request_id"])?.parse_required("request_id")? })
    }
}

pub async fn cancel_request(
    State(service): State<Arc<Service>>,
    session: Session,
    PathParameters(name): PathParameters<String>,
    body: Body,
) -> HttpResult {
    let route = service.resolve_database(&session, &name, Access::Write).await?.route;
    let (CancelRequest { request_id }, _reservation) =
        read_json(&service, &session, body).await.map_err(HttpError::into_unknown)?;
    Ok(reply_with_json(&service.fetch_outcome(route, &Operation::Cancel(request_id.parse()?)).await?))
}

pub async fn look_up_request(
    State(service): State<Arc<Service>>,
    session: Session,
    PathParameters((name, request_id)): PathParameters<(String, String)>,
) -> HttpResult {
    let route = service.resolve_database(&session, &name, Access::Read).await?.route;
    Ok(reply_with_json(&service.fetch_outcome(route, &Operation::Lookup(request_id.parse()?)).await?))
}

pub async fn read_entries(
    State(service): State<Arc<Service>>,
    session: Session,
    PathParameters(name): PathParameters<String>,
    body: Body,
) -> HttpResult {
    let database = service.resolve_database(&session, &name, Access::Read).await?;
    let (request, mut reservation) = read_json::<ReadRequest>(&service, &session, body).await?;
    let ranges = request.ranges.clone();
    let response = service.read_entries(&database, request, &mut reservation).await?;
    reply_within_budget(format_json(&ReadReply { ranges: &ranges, response: &response }), reservation)
}
