//! The batch route: independent calls as lines of JSON, whose replies are streamed in the order of their completion.
//! It is an [`Exchange`] with a single batch of requests.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::{Ready, ready};
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::Version;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use futures::future::Either;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use kuroshio_expression::compile_operation;
use kuroshio_grpc::DatabaseOperation;
use kuroshio_json::{
    CommitReply, CommitRequest, Element, ErrorReply, FromJson, MemoryMeter, ReadReply, ToJson,
    parse_metered_json, write_object,
};
use kuroshio_proto::{
    InvalidRequest, Operation, RangeRead, ReadRequest, RequestError, Response, Unknown, UnknownReason, codec,
};
use kuroshio_service::exchange::{Call, CallBatch, EncodedCall, Exchange, Reply, ReplyBatch};
use kuroshio_service::{
    MIN_REPLY_BYTES, ParsedBody, ReplyQueue, Reservation, Service, check_escape_bytes, convert_result,
    describe_discarded_result, reserve_escapes, take_large_entries,
};

use super::data::{IncarnationReply, OutcomeRequest, require_request_id};
use super::extract::{Authenticated, parse_body};
use super::read_text::insert_entries;
use super::reply::{GATEWAY_HEADER, HttpError, HttpResult, LINES_MEDIA_TYPE, add_node_header};
use crate::connection::{HalfCloseState, StreamFormat, UNBUFFERED_HEADER};

const MAX_CALL_COUNT: usize = 1024;
/// All calls of a batch are parsed before any starts, and a parsed call can have many times the size of its text.
const MAX_BATCH_BYTES: usize = 1 << 20;
const EXPECTED_LINE_BYTES: usize = 256;
const HEARTBEAT: Bytes = Bytes::from_static(b"\n");
/// All but the first two name an operation.
const LINE_FIELDS: &[&str] =
    &["database", "incarnation", "commit", "cancel", "lookup", "read", "get_incarnation"];

/// The text of the replies that were ready together.
type Chunks = Either<stream::Once<Ready<Bytes>>, BoxStream<'static, Bytes>>;

fn wrap_chunk(text: Bytes) -> Chunks {
    Either::Left(stream::once(ready(text)))
}

pub async fn run_batch(
    State(service): State<Arc<Service>>,
    Authenticated(mut session): Authenticated,
    version: Version,
    half_close: Option<Extension<Arc<HalfCloseState>>>,
    body: Body,
) -> HttpResult {
    session.can_pause_upload = false;
    // An invalid batch says nothing about its bundles, which may have committed through another request.
    let ParsedBody { value: (calls, writer), mut reservation, mut excess_reservation } =
        parse_body(&service, &session, body, MAX_BATCH_BYTES, parse_batch)
            .await
            .map_err(HttpError::into_unknown)?;
    // The exchange reserves each call until it is answered, so a slow call holds no memory of the others.
    reservation.resize_to(writer.get_size_bytes())?;
    let reserve_call = |(call, size_bytes): (Call, usize)| ReservedCall {
        call,
        _reservation: excess_reservation.split_off(size_bytes.min(excess_reservation.get_size_bytes())),
    };
    let calls = calls.into_iter().map(reserve_call).collect();
    drop(excess_reservation);
    let shutdown = service.shutdown.clone();
    let mut exchange = Exchange::<ReservedCall>::new(
        service,
        session,
        stream::iter([Ok(CallBatch { calls, timeout: None })]).boxed(),
        shutdown,
    );
    // The head waits for the first replies or the first heartbeat, so that they share a packet.
    let first_batch = exchange.next().await.expect("the exchange answers each call, and there is one")?;
    let local_gateway = first_batch.local_gateway;
    let (first_chunks, writer) = match first_batch.replies.is_empty() {
        true => (wrap_chunk(HEARTBEAT), writer),
        false => writer.format_batch(first_batch).await,
    };
    // Later heartbeats are omitted: a client can have thousands of batches that wait for an unreachable shard.
    let later_chunks = stream::unfold(Some((exchange, writer, reservation, half_close)), async |state| {
        let (mut exchange, mut writer, reservation, half_close) = state?;
        Some(match exchange.next().await? {
            Ok(batch) => {
                let (chunk, writer) = match &half_close {
                    Some(state) if batch.replies.is_empty() && state.has_input_ended() => {
                        (wrap_chunk(HEARTBEAT), writer)
                    }
                    _ => writer.format_batch(batch).await,
                };
                (chunk, Some((exchange, writer, reservation, half_close)))
            }
            Err(refusal) => {
                (writer.format_replies(writer.refuse_unanswered(&refusal), reservation, None), None)
            }
        })
    })
    .flatten()
    .filter(|chunk| ready(!chunk.is_empty()));
    let pad_chunk = move |chunk| Ok::<_, Infallible>(StreamFormat::JsonLines.pad_chunk(version, chunk));
    let body = Body::from_stream(first_chunks.chain(later_chunks).map(pad_chunk));
    let mut response = ([(CONTENT_TYPE, LINES_MEDIA_TYPE), UNBUFFERED_HEADER], body).into_response();
    add_node_header(&mut response, GATEWAY_HEADER, local_gateway);
    Ok(response)
}

/// A call with its part of the memory of the parsed batch, which it holds until the exchange takes it.
struct ReservedCall {
    call: Call,
    _reservation: Reservation,
}

impl EncodedCall for ReservedCall {
    type Error = Unknown;

    fn decode_call(self) -> Result<Call, Unknown> {
        Ok(self.call)
    }

    fn convert_refusal(refusal: Unknown) -> Unknown {
        refusal
    }
}

/// A line that names a database and one operation. An invalid bundle, read or request id fails only this call. Any
/// other error fails the batch, because the status `not_committed` would be wrong for it.
struct RequestLine(Result<DatabaseOperation, InvalidRequest>);

impl FromJson for RequestLine {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        let object = element.parse_object(LINE_FIELDS)?;
        let database = object.parse_required("database")?;
        let incarnation = object.parse_optional("incarnation")?;
        let mut operations =
            LINE_FIELDS[2..].iter().filter_map(|&name| Some((name, object.find_field(name)?)));
        let (Some((name, body)), None) = (operations.next(), operations.next()) else {
            return Err(element.describe_mismatch(
                "exactly one of the fields commit, cancel, lookup, read and get_incarnation",
            ));
        };
        let operation = match name {
            "commit" => parse_commit(body.into_root()),
            "cancel" => OutcomeRequest::from_json(body)?.parse_id().map(Operation::Cancel),
            "lookup" => OutcomeRequest::from_json(body)?.parse_id().map(Operation::Lookup),
            "get_incarnation" => {
                element.parse_object(&["database", "get_incarnation"])?;
                body.parse_object(&[])?;
                Ok(Operation::Describe)
            }
            _ => parse_read(body.into_root()),
        };
        Ok(Self(operation.map(|operation| DatabaseOperation { database, incarnation, operation })))
    }
}

fn parse_commit(body: Element) -> Result<Operation, InvalidRequest> {
    let CommitRequest { request_id, bundle, read } = CommitRequest::from_json(body)?;
    bundle.validate_limits()?;
    let mut operation = Operation::new_commit_with_read(require_request_id(request_id)?, bundle, read);
    compile_operation(&mut operation).map(|()| operation)
}

fn parse_read(body: Element) -> Result<Operation, InvalidRequest> {
    let request = ReadRequest::from_json(body)?;
    request.validate_limits()?;
    Ok(Operation::Read(request))
}

/// Returns at least one call, each with its metered size. The tag of each is its index.
fn parse_batch(
    content: &[u8],
    meter: MemoryMeter,
) -> Result<(Vec<(Call, usize)>, ReplyWriter), InvalidRequest> {
    let text = str::from_utf8(content)
        .map_err(|error| InvalidRequest::new(format!("the batch is not UTF-8: {error}")))?;
    let (mut calls, mut unanswered_ranges) = (Vec::new(), Vec::new());
    let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines());
    for (line_number, line) in lines.filter(|(_, line)| !line.trim_ascii().is_empty()) {
        if calls.len() == MAX_CALL_COUNT {
            return Err(InvalidRequest::new_too_large(format!(
                "the batch has more than {MAX_CALL_COUNT} calls"
            )));
        }
        let call_bytes = Cell::new(0);
        let meter = |size_bytes| {
            call_bytes.set(call_bytes.get() + size_bytes);
            meter(size_bytes)
        };
        let RequestLine(request) = parse_metered_json(line.as_bytes(), &meter)
            .map_err(|error| InvalidRequest::new(format!("line {line_number}: {}", error.message)))?;
        let read = request.as_ref().ok().and_then(|request| request.operation.get_read());
        let ranges = read.map(|read| read.ranges.clone()).unwrap_or_default();
        if !meter(2 * size_of::<Call>() + size_of_val(&*ranges)) {
            return Err(InvalidRequest::new(format!("line {line_number} exceeds the free memory")));
        }
        let encoded_bytes = line.len() + size_of_val(&*ranges) + codec::measure_encoding(&ranges);
        calls.push((Call { client_tag: calls.len() as u64, encoded_bytes, request }, call_bytes.get()));
        unanswered_ranges.push(Some(ranges));
    }
    if calls.is_empty() {
        return Err(InvalidRequest::new("the batch is empty, expected one call per line"));
    }
    Ok((calls, ReplyWriter { unanswered_ranges }))
}

struct ReplyWriter {
    /// For each call, the ranges that decide the form of its reply, or `None` once it is answered.
    unanswered_ranges: Vec<Option<Vec<RangeRead>>>,
}

impl ReplyWriter {
    /// Returns the memory that a batch holds until its last reply.
    fn get_size_bytes(&self) -> usize {
        size_of::<Exchange<ReservedCall>>() + size_of_val(&*self.unanswered_ranges)
    }

    fn refuse_unanswered(&self, refusal: &Unknown) -> Vec<Reply> {
        let unanswered_calls = (0..).zip(&self.unanswered_ranges).filter(|(_, ranges)| ranges.is_some());
        unanswered_calls.map(|(index, _)| Reply::new_refusal(index, refusal.clone())).collect()
    }

    async fn format_batch(mut self, batch: ReplyBatch) -> (Chunks, Self) {
        convert_result(batch.get_conversion_bytes(), move || {
            (self.format_replies(batch.replies, batch.reservation, Some(&batch.queue)), self)
        })
        .await
    }

    /// Returns one line per reply, in chunks that hold `reservation`. A write whose line does not fit returns to `queue`.
    fn format_replies(
        &mut self,
        replies: Vec<Reply>,
        mut reservation: Reservation,
        queue: Option<&ReplyQueue>,
    ) -> Chunks {
        let (is_single_reply, mut large_entries) = (replies.len() == 1, None);
        let mut output = Vec::with_capacity(replies.len() * EXPECTED_LINE_BYTES);
        for mut reply in replies {
            if let Ok(Response::Read(response)) = &reply.result
                && let Err(error) = check_escape_bytes(response)
                    .map_err(RequestError::from)
                    .and_then(|()| Ok(reserve_escapes(response, &mut reservation)?))
            {
                reply.result = Err(error);
            }
            let ranges =
                self.unanswered_ranges[reply.client_tag as usize].take().expect("a call has one reply");
            // A large result is never batched with others.
            if is_single_reply && let Ok(Response::Read(response)) = &mut reply.result {
                large_entries = take_large_entries(response);
            }
            let line_start = output.len();
            write_reply(&reply, &ranges, &mut output);
            if output.len() - line_start > MIN_REPLY_BYTES
                && output.len() > reservation.get_size_bytes()
                && let Err(refusal) = reservation.resize_to(output.len())
            {
                let line_bytes = output.drain(line_start..).len();
                if queue
                    .is_some_and(|queue| queue.defer_reply(reply.client_tag, reply.write.take(), line_bytes))
                {
                    self.unanswered_ranges[reply.client_tag as usize] = Some(ranges);
                    continue;
                }
                large_entries = None;
                let error = describe_discarded_result(refusal, reply.can_have_effect());
                write_reply(&Reply::new_refusal(reply.client_tag, error), &[], &mut output);
            }
        }
        match large_entries {
            Some(entries) => Either::Right(insert_entries(reservation.attach_to(output), entries).boxed()),
            None => wrap_chunk(reservation.hold_buffer(output)),
        }
    }
}

fn write_reply(reply: &Reply, ranges: &[RangeRead], output: &mut Vec<u8>) {
    let mut write_line = |status_code: u16, body: &dyn ToJson| {
        write_object(output, |object| {
            object.add_field("index", &reply.client_tag);
            object.add_field("status_code", &u32::from(status_code));
            object.add_optional_field("preferred_gateway", &reply.preferred_gateway.map(|node| node.0));
            object.add_field("body", body);
        });
        output.push(b'\n');
    };
    let error = match &reply.result {
        Ok(Response::Outcome(outcome)) => return write_line(200, outcome),
        Ok(Response::OutcomeWithRead(outcome, read)) => {
            return write_line(200, &CommitReply { ranges, outcome, read: Some(read) });
        }
        Ok(Response::Read(response)) => return write_line(200, &ReadReply { ranges, response }),
        Ok(Response::Incarnation(incarnation)) => return write_line(200, &IncarnationReply(*incarnation)),
        Ok(_) => ErrorReply::Unknown(Unknown::new(
            UnknownReason::Unavailable,
            "the shard's reply is neither an outcome nor a read result",
        )),
        Err(error) => error.clone().into(),
    };
    write_line(error.get_status_code(), &error);
}
