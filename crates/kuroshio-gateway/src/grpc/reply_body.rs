//! The bodies of the calls that can return large messages.
//!
//! `tonic` encodes the messages of a call into one buffer, which keeps the capacity of the largest until the call
//! ends, and which no reservation can follow. These calls therefore give `tonic` a placeholder, and their actual body in
//! an extension of the response. Each message of that body has its own buffer, which holds its reservation.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::http::header::USER_AGENT;
use axum::http::{HeaderMap, Version};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyExt, BodyStream, StreamBody};
use kuroshio_admission::Reservation;
use kuroshio_grpc::v1;
use kuroshio_proto::{ReadResponse, Unknown};
use kuroshio_service::{MessageParts, describe_discarded_result, take_large_entries};
use parking_lot::Mutex;
use prost::Message;
use tonic::{Response, Status};

use crate::connection::{MAX_UNRESERVED_REPLY_BYTES, StreamFormat};

/// The compression flag and the length.
pub const MESSAGE_PREFIX_BYTES: usize = 5;

/// The placeholder of a stream of messages.
pub type EmptyStream<M> = stream::Empty<Result<M, Status>>;

/// One message with its prefix. Every chunk is ready at once, so no other message can come between them.
pub type MessageChunks = BoxStream<'static, Result<Bytes, Status>>;

#[derive(Clone)]
struct ReplyBody(Arc<Mutex<Body>>);

/// Answers a unary call with `message`, an `M` from [`encode_message`].
pub fn reply_with_message<M: Default>(message: Bytes) -> Response<M> {
    build_response(M::default(), stream::iter([Ok(message)]))
}

/// Like [`reply_with_message`], for an `M` from [`encode_message_parts`].
pub fn reply_with_parts<M: Default>(parts: MessageChunks) -> Response<M> {
    build_response(M::default(), parts)
}

/// Answers a streaming call with `messages`, which an error ends. Each is an `M` from [`encode_message`].
pub fn reply_with_stream<M>(
    messages: impl Stream<Item = Result<Bytes, Status>> + Send + 'static,
) -> Response<EmptyStream<M>> {
    build_response(stream::empty(), messages)
}

/// Replaces the placeholder in the `response` of the generated server. The message of any other call counts toward
/// the empty `reservation`.
pub async fn install_reply_body(
    response: &mut axum::response::Response,
    mut reservation: Reservation,
) -> Result<(), Unknown> {
    if let Some(ReplyBody(body)) = response.extensions_mut().remove() {
        *response.body_mut() = std::mem::take(&mut body.lock());
    } else if let Some(Ok(mut frame)) = response.body_mut().frame().await {
        if let Some(message) = frame.data_mut().filter(|message| message.len() > MAX_UNRESERVED_REPLY_BYTES) {
            reservation
                .resize_by_size_class(message.len())
                .map_err(|refusal| describe_discarded_result(refusal, true))?;
            *message = reservation.attach_to(std::mem::take(message));
        }
        let later_frames = BodyStream::new(std::mem::take(response.body_mut()));
        *response.body_mut() = Body::new(StreamBody::new(stream::iter([Ok(frame)]).chain(later_frames)));
    }
    Ok(())
}

/// Returns whether the client may be built on `h2`. Other libraries name themselves, and some expose unknown fields.
pub fn needs_padding(headers: &HeaderMap) -> bool {
    headers.get(USER_AGENT).is_none_or(|agent| agent.to_str().is_ok_and(|agent| agent.contains("tonic/")))
}

/// Pads the first chunk of `body`, and the later ones if the call `has_whole_messages` in them.
pub fn pad_reply_body(body: Body, has_whole_messages: bool) -> Body {
    let mut is_message_start = true;
    Body::new(body.map_frame(move |frame| {
        match std::mem::replace(&mut is_message_start, has_whole_messages) {
            true => frame.map_data(|chunk| StreamFormat::Grpc.pad_chunk(Version::HTTP_2, chunk)),
            false => frame,
        }
    }))
}

/// Returns the frame that ends a call with `status`.
pub fn build_trailers(status: &Status) -> Frame<Bytes> {
    let mut trailers = HeaderMap::new();
    status.add_header(&mut trailers).expect("the message and the details are percent-encoded and in base64");
    Frame::trailers(trailers)
}

fn build_response<T>(
    placeholder: T,
    buffers: impl Stream<Item = Result<Bytes, Status>> + Send + 'static,
) -> Response<T> {
    let frames = stream::unfold(Some(Box::pin(buffers)), async |buffers| {
        let mut buffers = buffers?;
        let status = match buffers.next().await {
            Some(Ok(buffer)) => return Some((Frame::data(buffer), Some(buffers))),
            Some(Err(status)) => status,
            None => Status::ok(""),
        };
        Some((build_trailers(&status), None))
    });
    let body = Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>)));
    let mut response = Response::new(placeholder);
    response.extensions_mut().insert(ReplyBody(Arc::new(Mutex::new(body))));
    response
}

/// Takes the contents of `response` if it has many large values.
pub fn take_large_read(response: &mut ReadResponse) -> Option<MessageParts> {
    let entries = MessageParts::from_items(take_large_entries(response)?, |entry| v1::ReadResponse {
        entries: vec![v1::KeyResult { entry: entry.map(Into::into) }],
        ..v1::ReadResponse::default()
    });
    let other_fields = ReadResponse {
        entries: Vec::new(),
        ranges: std::mem::take(&mut response.ranges),
        ranks: std::mem::take(&mut response.ranks),
        ..*response
    };
    Some(MessageParts::from_bytes(v1::ReadResponse::from(other_fields).encode_to_vec()).append_parts(entries))
}

pub fn encode_prefix(message_bytes: usize) -> [u8; MESSAGE_PREFIX_BYTES] {
    let mut prefix = [0; MESSAGE_PREFIX_BYTES];
    prefix[1..].copy_from_slice(&(message_bytes as u32).to_be_bytes());
    prefix
}

/// Like [`encode_message`].
pub fn encode_message_parts(message: MessageParts, reservation: Reservation) -> MessageChunks {
    let prefix = encode_prefix(message.size_bytes).to_vec();
    stream::iter(MessageParts::from_bytes(prefix).append_parts(message).encode_parts(reservation).map(Ok))
        .boxed()
}

/// Returns `message` with its prefix, in a buffer that holds `reservation`.
pub fn encode_message(message: &impl Message, reservation: Reservation) -> Bytes {
    frame_message(message.encoded_len(), reservation, |buffer| message.encode_raw(buffer))
}

/// Like [`encode_message`], for the `message_bytes` that `write_message` appends.
pub fn frame_message(
    message_bytes: usize,
    reservation: Reservation,
    write_message: impl FnOnce(&mut Vec<u8>),
) -> Bytes {
    let mut buffer = Vec::with_capacity(MESSAGE_PREFIX_BYTES + message_bytes);
    buffer.extend(encode_prefix(message_bytes));
    write_message(&mut buffer);
    reservation.hold_buffer(buffer)
}
