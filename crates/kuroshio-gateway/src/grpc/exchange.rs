//! The messages of the batching stream, around an [`Exchange`].

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use kuroshio_expression::compile_operation;
use kuroshio_grpc::{HEARTBEAT_INTERVAL, RequestBatch, convert_to_status, decode_stream_request, v1};
use kuroshio_proto::{Response, Unknown};
use kuroshio_service::exchange::{Call, CallBatch, EncodedCall, Exchange, Reply, ReplyBatch};
use kuroshio_service::{
    MAX_INLINE_RESULT_BYTES, MIN_REPLY_BYTES, MessageParts, Service, Session, StreamLimiter, convert_result,
    describe_discarded_result,
};
use parking_lot::Mutex;
use prost::Message;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::page_message::{PageMessage, encode_with_pages};
use super::reply_body::{encode_message, encode_message_parts, take_large_read};
use super::request_batches::{RequestBody, RequestMessage};
use super::set_paging;

/// A smaller call or batch counts as this size toward the limit on decoding. It also covers a call's element in a list.
const MIN_CALL_BYTES: usize = 64;
const REPLIES_FIELD_NUMBER: u32 = 1;
const READ_FIELD_NUMBER: u32 = 3;
const CHANGES_FIELD_NUMBER: u32 = 4;

/// One batch of a [`RequestMessage`].
struct MessagePart {
    batch: CallBatch<StreamCall>,
    /// The size that counts toward the limit on decoding.
    decoding_bytes: usize,
    /// The memory of the message that no reservation covers.
    unreserved_bytes: usize,
}

/// A [`v1::StreamRequest`].
enum StreamCall {
    Encoded(Bytes),
    /// A large one, with its encoding, which holds the reservation of its message.
    Decoded(Box<(Result<Call, Status>, Bytes)>),
}

impl EncodedCall for StreamCall {
    type Error = Status;

    fn decode_call(self) -> Result<Call, Status> {
        match self {
            Self::Encoded(request) => decode_request(&request),
            Self::Decoded(call) => call.0,
        }
    }

    fn convert_refusal(refusal: Unknown) -> Status {
        convert_to_status(refusal)
    }
}

pub fn open_exchange(
    service: Arc<Service>,
    session: Session,
    body: RequestBody,
    shutdown: CancellationToken,
) -> impl Stream<Item = Result<Bytes, Status>> {
    let reservation = service.create_request_reservation(&session);
    let upload_duration = Arc::<Mutex<Duration>>::default();
    let batches = body.read_batches(reservation.create_sibling(), upload_duration.clone());
    let report_service = service.clone();
    let parts = batches.map_ok(|message| split_message(message).map(Ok)).try_flatten();
    let batches = limit_decoding(parts, StreamLimiter::new(service.clone(), &session));
    let mut messages = Exchange::new(service.clone(), session, batches.boxed(), shutdown)
        .and_then(move |batch| {
            let is_unready = !service.readiness.is_ready();
            convert_result(batch.get_conversion_bytes(), move || encode_batch(batch, is_unready)).map(Ok)
        })
        .try_flatten()
        .boxed();
    // Only a poll of `messages` increases `upload_duration`, so it needs no waker.
    let take_upload_report = move || {
        let mut duration = upload_duration.lock();
        let upload_ms =
            (*duration >= HEARTBEAT_INTERVAL).then(|| std::mem::take(&mut *duration))?.as_millis();
        let is_unready = !report_service.readiness.is_ready();
        let report = v1::ReplyBatch { upload_ms: upload_ms as u32, is_unready, ..v1::ReplyBatch::default() };
        Some(Poll::Ready(Some(Ok(encode_message(&report, reservation.create_sibling())))))
    };
    stream::poll_fn(move |context| match messages.poll_next_unpin(context) {
        Poll::Pending => take_upload_report().unwrap_or(Poll::Pending),
        message => message,
    })
}

/// Decodes a copy, because the keys of a waiting call would otherwise retain its whole message.
fn decode_request(encoded_request: &[u8]) -> Result<Call, Status> {
    let encoded_bytes = encoded_request.len();
    let (client_tag, request) =
        decode_stream_request(Bytes::copy_from_slice(encoded_request)).map_err(convert_to_status)?;
    let request = request.and_then(|mut request| {
        set_paging(&mut request.operation);
        compile_operation(&mut request.operation).map(|()| request)
    });
    Ok(Call { client_tag, encoded_bytes, request })
}

/// Divides a message into batches that an event loop can decode without a pause. A larger request is decoded outside it.
fn split_message(message: RequestMessage) -> impl Stream<Item = MessagePart> {
    let RequestMessage { batch: RequestBatch { requests, timeout_ms }, unreserved_bytes } = message;
    let unreserved_bytes = unreserved_bytes + requests.len() * MIN_CALL_BYTES;
    let timeout = timeout_ms.map(|timeout_ms| Duration::from_millis(timeout_ms.into()));
    // An empty message yields a batch too, so that it counts as work.
    stream::unfold(Some(requests.into_iter().peekable()), move |requests| async move {
        let mut requests = requests?;
        let (mut calls, mut free_bytes, mut decoding_bytes) = (Vec::new(), MAX_INLINE_RESULT_BYTES, 0);
        while let Some(request) = requests.next_if(|request| request.len() <= free_bytes) {
            free_bytes -= request.len();
            decoding_bytes += request.len().max(MIN_CALL_BYTES);
            calls.push(StreamCall::Encoded(request));
        }
        if let Some(request) = requests.next_if(|_| calls.is_empty()) {
            let call = convert_result(request.len(), || Box::new((decode_request(&request), request)));
            calls.push(StreamCall::Decoded(Box::pin(call).await));
        }
        let batch = CallBatch { calls, timeout };
        let part =
            MessagePart { batch, decoding_bytes: decoding_bytes.max(MIN_CALL_BYTES), unreserved_bytes };
        Some((part, (requests.len() > 0).then_some(requests)))
    })
}

/// Yields the batch of each of `parts` once its token may decode it.
fn limit_decoding(
    parts: impl Stream<Item = Result<MessagePart, Status>>,
    limiter: StreamLimiter,
) -> impl Stream<Item = Result<CallBatch<StreamCall>, Status>> {
    stream::try_unfold((Box::pin(parts), limiter), |(mut parts, mut limiter)| async move {
        let Some(part) = parts.try_next().await? else { return Ok(None) };
        limiter
            .wait_for_permits(part.decoding_bytes, part.unreserved_bytes)
            .await
            .map_err(convert_to_status)?;
        Ok(Some((part.batch, (parts, limiter))))
    })
}

fn encode_batch(mut batch: ReplyBatch, is_unready: bool) -> impl Stream<Item = Result<Bytes, Status>> {
    // A large result is never batched with others.
    if let [reply] = &mut batch.replies[..]
        && let Ok(Response::Read(response)) = &mut reply.result
        && let Some(read) = take_large_read(response)
    {
        let reply = build_reply_header(reply);
        let reply = MessageParts::from_bytes(reply.encode_to_vec()).append_field(READ_FIELD_NUMBER, read);
        let message = v1::ReplyBatch {
            gateway_id: batch.local_gateway.map(|node| node.0),
            is_unready,
            ..Default::default()
        };
        let message =
            MessageParts::from_bytes(message.encode_to_vec()).append_field(REPLIES_FIELD_NUMBER, reply);
        return encode_message_parts(message, batch.reservation).left_stream();
    }
    stream::iter([Ok(encode_replies(batch, is_unready))]).right_stream()
}

fn encode_replies(mut batch: ReplyBatch, is_unready: bool) -> Bytes {
    let page_replies: Vec<_> = batch.replies.extract_if(.., |reply| !reply.events.is_empty()).collect();
    let mut batch_bytes = 0;
    let convert_reply = |reply: Reply| {
        let can_have_effect = reply.can_have_effect();
        let mut message = v1::StreamReply::new(reply.client_tag, reply.result);
        message.server_timing = reply.trace.map(|trace| trace.format_server_timing(None));
        let reply_bytes = message.encoded_len();
        if reply_bytes > MIN_REPLY_BYTES
            && batch_bytes + reply_bytes > batch.reservation.get_size_bytes()
            && let Err(refusal) = batch.reservation.resize_to(batch_bytes + reply_bytes)
        {
            if batch.queue.defer_reply(reply.client_tag, reply.write, reply_bytes) {
                return None;
            }
            let error = describe_discarded_result(refusal, can_have_effect);
            message = v1::StreamReply::new(reply.client_tag, Err(error.into()));
            batch_bytes += MIN_REPLY_BYTES;
        } else {
            batch_bytes += reply_bytes;
        }
        Some(v1::StreamReply { preferred_gateway_id: reply.preferred_gateway.map(|node| node.0), ..message })
    };
    let replies = batch.replies.into_iter().filter_map(convert_reply).collect();
    encode_with_pages(
        &v1::ReplyBatch {
            replies,
            gateway_id: batch.local_gateway.map(|node| node.0),
            upload_ms: 0,
            is_unready,
        },
        &Vec::from_iter(page_replies.iter().map(encode_page_reply)),
        batch.reservation,
    )
}

/// Returns a [`v1::ReplyBatch`] that has only `reply`. The reservation of a page exceeds its encoding.
fn encode_page_reply(reply: &Reply) -> PageMessage<'_> {
    let Ok(Response::Changes(page)) = &reply.result else { unreachable!("only a feed page has events") };
    PageMessage::take_events(&mut &reply.events[..], page.position)
        .wrap_in(&build_reply_header(reply), CHANGES_FIELD_NUMBER)
        .wrap_in(&v1::ReplyBatch::default(), REPLIES_FIELD_NUMBER)
}

fn build_reply_header(reply: &Reply) -> v1::StreamReply {
    v1::StreamReply {
        tag: reply.client_tag,
        preferred_gateway_id: reply.preferred_gateway.map(|node| node.0),
        ..Default::default()
    }
}
