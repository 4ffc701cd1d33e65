//! Commits, their recorded outcomes, and reads.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use kuroshio_catalog::{Access, Binding};
use kuroshio_expression::compile_operation;
use kuroshio_json::{
    CommitReply, CommitRequest, Element, FromJson, ReadReply, ToJson, format_json, write_object,
};
use kuroshio_proto::{
    Bundle, FencedRoute, InvalidRequest, KeyRange, Operation, OutcomeReply, ReadRequest, RequestId,
};
use kuroshio_service::{
    ParsedBody, Service, Session, check_escape_bytes, convert_result, get_body_bytes, measure_commit_excess,
    reserve_escapes, take_large_entries,
};

use super::extract::{Authenticated, CallParameters, PathParameters, read_json};
use super::read_text::insert_entries;
use super::reply::{
    GATEWAY_HEADER, HttpError, HttpResult, PREFERRED_GATEWAY_HEADER, add_node_header, reply_with_body,
    reply_with_json, reply_with_text, reply_within_budget,
};

/// Names this gateway and the preferred one for `route` in the headers of `response`.
fn add_gateway_hint(service: &Service, route: FencedRoute, mut response: Response) -> Response {
    if let Some(affinity) = service.cluster.get_gateway_affinity() {
        add_node_header(&mut response, GATEWAY_HEADER, affinity.get_local_gateway());
        add_node_header(&mut response, PREFERRED_GATEWAY_HEADER, affinity.choose_gateway(route.route));
    }
    response
}

/// Adds the header of `?trace=true`, also to a failure: a timeout shows where the request waited.
fn add_server_timing(service: &Service, session: &Session, result: HttpResult) -> HttpResult {
    let Some(timing) = service.format_server_timing(session) else { return result };
    Ok(([("server-timing", timing)], result).into_response())
}

pub fn require_request_id(request_id: Option<RequestId>) -> Result<RequestId, InvalidRequest> {
    request_id.ok_or_else(|| {
        InvalidRequest::new("the document lacks the required field `request_id`").mark_inconclusive()
    })
}

/// The short form of a commit whose only mutation is an erasure.
pub struct EraseRequest {
    request_id: Option<RequestId>,
    range: KeyRange,
}

impl FromJson for EraseRequest {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        let object = element.parse_object(&["request_id", "range"])?;
        Ok(Self { request_id: object.parse_optional("request_id")?, range: object.parse_required("range")? })
    }
}

impl From<EraseRequest> for CommitRequest {
    fn from(EraseRequest { request_id, range }: EraseRequest) -> Self {
        Self { request_id, bundle: Bundle::from_erased_range(range), read: None }
    }
}

pub async fn commit_bundle<Form: FromJson + Into<CommitRequest> + Send + 'static>(
    State(service): State<Arc<Service>>,
    Authenticated(mut session): Authenticated,
    PathParameters(name): PathParameters<String>,
    CallParameters { incarnation, trace }: CallParameters,
    body: Body,
) -> HttpResult {
    session.enable_traces_if(trace);
    let database = service.resolve_database(&session, &name, Access::Write).await?;
    let route = database.route;
    let ParsedBody { value: form, reservation, excess_reservation } =
        read_json::<Form>(&service, &session, body).await?;
    let CommitRequest { request_id, bundle, read } = form.into();
    let request_id = require_request_id(request_id)?;
    bundle.validate_limits()?;
    let mut operation = Operation::new_commit_with_read(request_id, bundle, read);
    compile_operation(&mut operation)?;
    let excess_bytes = measure_commit_excess(&operation, get_body_bytes(&reservation));
    let _decoded_charge = service.charge_decoded_commit(&session, route, excess_bytes)?;
    drop(excess_reservation);
    let _charge = service.charge_database(&session, route, get_body_bytes(&reservation))?;
    service
        .require_binding(&session, &name, &database, Binding::for_operation(&operation, incarnation))
        .await?;
    let result = reply_with_outcome(&service, &session, route, operation).await;
    result.map(|response| add_gateway_hint(&service, route, response))
}

async fn reply_with_outcome(
    service: &Service,
    session: &Session,
    route: FencedRoute,
    operation: Operation,
) -> HttpResult {
    let ranges = operation.get_read().map(|read| read.ranges.clone()).unwrap_or_default();
    let format_outcome = move |OutcomeReply { outcome, read }| {
        let text = format_json(&CommitReply { ranges: &ranges, outcome: &outcome, read: read.as_ref() });
        let line_bytes = text.len() + 1;
        (text, line_bytes)
    };
    let result = match service.fetch_encoded_outcome(session, route, &operation, format_outcome).await {
        Ok((text, Some(reservation))) => reply_within_budget(text, reservation).map_err(HttpError::from),
        Ok((text, None)) => Ok(reply_with_text(text)),
        Err(error) => Err(error.into()),
    };
    add_server_timing(service, session, result)
}

/// Names the request that a cancellation or a lookup is about.
pub struct OutcomeRequest {
    request_id: String,
}

impl OutcomeRequest {
    pub fn parse_id(&self) -> Result<RequestId, InvalidRequest> {
        self.request_id.parse().map_err(InvalidRequest::mark_inconclusive)
    }
}

impl FromJson for OutcomeRequest {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        Ok(Self { request_id: element.parse_object(&["request_id"])?.parse_required("request_id")? })
    }
}

pub async fn cancel_request(
    State(service): State<Arc<Service>>,
    Authenticated(mut session): Authenticated,
    PathParameters(name): PathParameters<String>,
    CallParameters { incarnation, trace }: CallParameters,
    body: Body,
) -> HttpResult {
    session.enable_traces_if(trace);
    let database = service.resolve_database(&session, &name, Access::Write).await?;
    let route = database.route;
    let ParsedBody { value: request, reservation, .. } =
        read_json::<OutcomeRequest>(&service, &session, body).await.map_err(HttpError::into_unknown)?;
    let _charge = service.charge_database(&session, route, get_body_bytes(&reservation))?;
    let operation = Operation::Cancel(request.parse_id()?);
    service
        .require_binding(&session, &name, &database, Binding::for_operation(&operation, incarnation))
        .await?;
    reply_with_outcome(&service, &session, route, operation).await
}

pub async fn look_up_request(
    State(service): State<Arc<Service>>,
    Authenticated(mut session): Authenticated,
    PathParameters((name, request_id)): PathParameters<(String, String)>,
    CallParameters { incarnation, trace }: CallParameters,
) -> HttpResult {
    session.enable_traces_if(trace);
    let binding = Binding::for_query(incarnation);
    let route = service.resolve_bound_database(&session, &name, Access::Read, binding).await?.route;
    let _charge = service.charge_database(&session, route, 0)?;
    let operation = Operation::Lookup(OutcomeRequest { request_id }.parse_id()?);
    reply_with_outcome(&service, &session, route, operation).await
}

pub struct IncarnationReply(pub u64);

impl ToJson for IncarnationReply {
    fn write_json(&self, output: &mut Vec<u8>) {
        write_object(output, |object| object.add_field("incarnation", &self.0));
    }
}

pub async fn get_incarnation(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
    PathParameters(name): PathParameters<String>,
) -> HttpResult {
    let database = service.resolve_current_database(&session, &name).await?;
    Ok(reply_with_json(&IncarnationReply(database.get_incarnation().0)))
}

pub async fn read_entries(
    State(service): State<Arc<Service>>,
    Authenticated(mut session): Authenticated,
    PathParameters(name): PathParameters<String>,
    CallParameters { incarnation, trace }: CallParameters,
    body: Body,
) -> HttpResult {
    session.enable_traces_if(trace);
    let binding = Binding::for_query(incarnation);
    let database = service.resolve_bound_database(&session, &name, Access::Read, binding).await?;
    // `read_entries` reserves the lists of the request.
    let ParsedBody { value: request, mut reservation, .. } =
        read_json::<ReadRequest>(&service, &session, body).await?;
    let _charge = service.charge_database(&session, database.route, get_body_bytes(&reservation))?;
    let ranges = request.ranges.clone();
    let result = service.read_entries(&session, &database, request, &mut reservation).await;
    let reply = convert_result(reservation.get_size_bytes(), move || {
        let mut response = result?;
        check_escape_bytes(&response)?;
        reserve_escapes(&response, &mut reservation)?;
        let large_entries = take_large_entries(&mut response);
        let mut text = format_json(&ReadReply { ranges: &ranges, response: &response });
        let Some(entries) = large_entries else { return Ok(reply_within_budget(text, reservation)?) };
        text.push(b'\n');
        let parts = insert_entries(reservation.attach_to(text), entries);
        HttpResult::Ok(reply_with_body(Body::from_stream(parts.map(Ok::<_, Infallible>))))
    });
    add_server_timing(
        &service,
        &session,
        reply.await.map(|response| add_gateway_hint(&service, database.route, response)),
    )
}
